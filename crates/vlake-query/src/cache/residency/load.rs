//! Loads what the plan has granted to one shard.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_cluster::MemberState;
use vlake_core::{Priority, Result};
use vlake_index::{ScanSection, SectionKind};

use super::ResidencyPriority;
use super::grants::Level;
use super::pacer::TransferKind;
use super::plan::{Demand, Load};
use crate::admission::Context;
use crate::cache::loader::CONCURRENT_READ_COUNT;
use crate::cache::remote_refines::RefineSources;
use crate::cache::shard::{Group, GroupLoader, RefineUse};
use crate::cache::{Cache, Shard};

pub(super) async fn load_grant(cache: &Cache, context: &Context<'_>, load: &Load) -> Result<()> {
    let Load { demand, grant, overlay_bytes } = load;
    let shard = demand.index.load_shard(context, demand.shard).await?;
    let loaded = shard.get_grant();
    if grant.level >= Level::Overlays
        && (loaded.level < Level::Overlays || grant.has_entries && !loaded.has_entries)
    {
        // The view of a pending fold lacks the later deltas, whose entries must come out of this grant too.
        let head = demand.table.get_head_view(cache).and_then(|view| view.index.clone());
        let generation = &head
            .as_ref()
            .filter(|head| demand.index.is_pending_fold_of(head))
            .unwrap_or(&demand.index)
            .generation;
        let deltas = generation.get_shard_deltas(demand.shard);
        demand.index.load_resident_overlays(context, demand.shard, deltas, *overlay_bytes).await?;
        demand.table.reset_resolved_shards();
        // Deltas may have been published meanwhile.
        if let Some(index) = demand.table.get_head_view(cache).and_then(|view| view.index.clone()) {
            let foreground = Context::new(context.resources, Priority::Foreground);
            demand.table.load_deltas(&foreground, &index).await;
        }
    }
    if grant.level > loaded.level.max(Level::Overlays) {
        load_sections(cache, context, load, &shard).await?;
        demand.table.reset_resolved_shards();
    } else if demand.need == ResidencyPriority::Refines {
        store_refines(cache, context, load, &shard).await?;
        demand.get_slot().update(|shard| shard.refine_sources = None);
        demand.table.reset_resolved_shards();
    }
    Ok(())
}

/// A node that joins can serve a shard without its refine sections, if the shard's owners have them.
async fn find_refine_sources(
    cache: &Cache,
    Load { demand, grant, .. }: &Load,
    shard: &Shard,
) -> Option<RefineSources> {
    let (cluster, index) = (&cache.peers.cluster, &demand.index);
    let is_joining =
        cluster.get_view().find_member(cluster.get_address())?.state == MemberState::Warming;
    let lacks_refines = !shard.files.has_all_refines(cache.loader.disk.as_ref()?);
    if !is_joining || !lacks_refines || index.is_pending || grant.level == Level::ScanAndRefine {
        return None;
    }
    let owners = demand.table.placement_cache.get_map(
        &cache.peers,
        index.snapshot.get_uuid(),
        index.slots.len(),
    );
    RefineSources::find(cluster, shard, owners.placements[demand.shard].get_remote_owners()).await
}

fn classify_transfer(cache: &Cache, demand: &Demand) -> TransferKind {
    let Demand { table, index, shard, .. } = demand;
    let (table_uuid, shard_count) = (index.snapshot.get_uuid(), index.slots.len());
    let owners = table.placement_cache.get_map(&cache.peers, table_uuid, shard_count);
    let is_takeover = !index.is_pending
        && !demand.get_slot().is_warm()
        && owners.placements[*shard].is_shared_with_serving_replica(&cache.peers);
    if is_takeover { TransferKind::Takeover } else { TransferKind::Other }
}

/// Waits until the node may read the sections of `kinds` of `group`, and has the memory for them and for a copy.
async fn reserve_load(
    cache: &Cache,
    demand: &Demand,
    groups: GroupLoader<'_>,
    group: &Group,
    kinds: &[SectionKind],
) -> impl Send + use<> {
    let size_bytes: u64 = kinds.iter().map(|&kind| groups.measure_bytes(group, kind)).sum();
    let mut load_reservation = None;
    if cache.resources.admission.activity.is_serving() {
        load_reservation = Some(cache.planner.load_budget.reserve(size_bytes as usize).await);
        // Until then, searches scan the shard from the disk or on a peer, which costs more than its load.
        let is_urgent = (demand.need == ResidencyPriority::Optional
            || groups.shard.scans.is_none())
            && kinds.iter().all(|&kind| groups.is_on_disk(group, kind));
        if !is_urgent {
            let measure_load = || cache.peers.measure_search_load();
            let kind = classify_transfer(cache, demand);
            cache.planner.load_pacer.wait_for_transfer(kind, size_bytes, measure_load).await;
        }
    }
    (load_reservation, cache.loader.reserve_buffers(groups.context.priority, 2 * size_bytes).await)
}

async fn store_refines(
    cache: &Cache,
    context: &Context<'_>,
    load: &Load,
    shard: &Shard,
) -> Result<()> {
    let (model, loader) = (&load.demand.index.load_model(context).await?, &cache.loader);
    let groups = GroupLoader { context, loader, model, shard, may_evict: true };
    let mut loads = Vec::new();
    for group in &shard.files.groups {
        loads.push(async move {
            let _reservation =
                reserve_load(cache, &load.demand, groups, group, &[SectionKind::Refine]).await;
            groups.store_refines(group).await.inspect(|()| loader.record_progress(context.priority))
        });
    }
    stream::iter(loads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await
}

async fn load_sections(
    cache: &Cache,
    context: &Context<'_>,
    load: &Load,
    shard: &Shard,
) -> Result<()> {
    let (Load { demand, grant, .. }, loader) = (load, &cache.loader);
    let (model, level) = (demand.index.load_model(context).await?, grant.level);
    let refine_sources = find_refine_sources(cache, load, shard).await.map(Arc::new);
    let refine_use = match level {
        Level::ScanAndRefine => RefineUse::Keep,
        _ if refine_sources.is_some() => RefineUse::Skip,
        _ => RefineUse::Store,
    };
    let groups =
        GroupLoader { context, loader, model: &model, shard, may_evict: !demand.index.is_pending };
    let mut loads = Vec::new();
    for group in &shard.files.groups {
        loads.push(async move {
            let _reservation =
                reserve_load(cache, demand, groups, group, refine_use.list_kinds()).await;
            let (mut scans, refines) = groups.load_group(group, refine_use).await?;
            if level == Level::Heads {
                scans = scans.iter().map(ScanSection::copy_head).collect();
            }
            loader.record_progress(context.priority);
            Result::<_>::Ok((scans, refines))
        });
    }
    let (mut scans, mut refines) = (Vec::new(), Vec::new());
    let mut loads = stream::iter(loads).buffered(CONCURRENT_READ_COUNT);
    while let Some((more_scans, more_refines)) = loads.try_next().await? {
        scans.extend(more_scans);
        refines.extend(more_refines);
    }
    let groups = shard.warm_groups(context, loader, &model, level >= Level::Attributes).await?;
    demand.get_slot().update(|shard| {
        shard.groups = groups;
        let sections = Some(scans.into());
        (shard.heads, shard.scans) =
            if level == Level::Heads { (sections, None) } else { (None, sections) };
        shard.refines = (refine_use == RefineUse::Keep).then(|| refines.into());
        shard.refine_sources = refine_sources;
    });
    Ok(())
}
