//! Loads what the plan has granted to one shard.

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Priority, Result};
use vlake_index::{ScanSection, SegmentInfo};

use super::grants::Level;
use super::plan::Load;
use crate::admission::Context;
use crate::cache::loader::{CONCURRENT_READ_COUNT, SegmentLoad, get_range_size, split_by_size};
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
    }
    Ok(())
}

async fn load_sections(
    cache: &Cache,
    context: &Context<'_>,
    Load { demand, grant, .. }: &Load,
    shard: &Shard,
) -> Result<()> {
    let Cache { resources, loader, planner, .. } = cache;
    let (model, level) = (demand.index.load_model(context).await?, grant.level);
    let segment_load = SegmentLoad {
        model: &model,
        key: &shard.key,
        keeps_refine: level == Level::ScanAndRefine,
        may_evict: !demand.index.is_pending,
    };
    let get_size = |info: &SegmentInfo| get_range_size(&info.scan) + get_range_size(&info.refine);
    let segments = shard.directory.get_segments();
    let mut loads = Vec::new();
    for infos in split_by_size(segments, resources.options.get_read_size_bytes(), get_size) {
        loads.push(async move {
            let size_bytes = infos.iter().map(get_size).sum::<u64>();
            let mut _load_reservation = None;
            if resources.admission.activity.is_serving() {
                _load_reservation = Some(planner.load_budget.reserve(size_bytes as usize).await);
            }
            // The read and the copy of its sections.
            let _buffers = loader.reserve_buffers(context.priority, 2 * size_bytes).await;
            let (mut scans, refines) = loader.load_segments(context, segment_load, infos).await?;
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
        shard.refines = segment_load.keeps_refine.then(|| refines.into());
    });
    Ok(())
}
