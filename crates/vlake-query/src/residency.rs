//! Decides which sections of which shards stay in memory, and loads them.
//!
//! Memory is granted in this order, in each step to current base runs before pending ones:
//!
//! 1. the scan sections of the shards that this node owns or is about to own;
//! 2. their refine sections, which otherwise come from the disk cache;
//! 3. all other shards, if every table's whole index fits, so that no query needs a peer;
//! 4. what is loaded already for superseded snapshots that are still in use.
//!
//! The section cache gets the rest, and serves whatever is not resident.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vlake_core::{Priority, Result};
use vlake_index::SegmentInfo;

use crate::engine::{Context, Engine};
use crate::fan_out::{compute_shard_key, is_holder};
use crate::index_view::IndexView;
use crate::loader::{CONCURRENT_READ_COUNT, get_range_size, split_by_size};
use crate::shard::{Shard, ShardSlot};
use crate::table::TableState;

/// Requests for a plan are numbered, so that a caller can wait for one that began after its own.
#[derive(Default)]
pub(crate) struct Planner {
    requested: watch::Sender<u64>,
    completed: watch::Sender<u64>,
}

impl Planner {
    pub fn request_plan(&self) {
        self.requested.send_modify(|number| *number += 1);
    }

    /// Returns when nothing is left to load, apart from what has just failed.
    pub async fn wait_until_loaded(&self) {
        self.request_plan();
        let requested = *self.requested.borrow();
        drop(self.completed.subscribe().wait_for(|completed| *completed >= requested).await);
    }
}

/// The memory of the index on one node, over all tables and generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    /// Centroids, and the directories of base runs.
    pub routing_bytes: u64,
    pub overlay_bytes: u64,
    pub scan_bytes: u64,
    pub refine_bytes: u64,
}

pub(crate) fn measure_memory(engine: &Engine) -> MemoryUsage {
    let mut usage = MemoryUsage::default();
    for slot in engine.models.list_values() {
        usage.routing_bytes += slot.get().map_or(0, |model| model.get_size_bytes() as u64);
    }
    for shard in engine.shards.list_values().iter().filter_map(|slot| slot.get()) {
        usage.routing_bytes += size_of_val(shard.directory.get_segments()) as u64;
        usage.overlay_bytes += shard.overlays.size_bytes;
        usage.scan_bytes += u64::from(shard.scans.is_some()) * shard.scan_bytes;
        usage.refine_bytes += u64::from(shard.refines.is_some()) * shard.refine_bytes;
    }
    usage
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Directory,
    Scan,
    ScanAndRefine,
}

impl Level {
    fn get_current(shard: &Shard) -> Self {
        match (&shard.scans, &shard.refines) {
            (Some(_), Some(_)) => Self::ScanAndRefine,
            (Some(_), None) => Self::Scan,
            (None, _) => Self::Directory,
        }
    }

    fn get_size_bytes(self, shard: &Shard) -> u64 {
        match self {
            Self::Directory => 0,
            Self::Scan => shard.scan_bytes,
            Self::ScanAndRefine => shard.scan_bytes + shard.refine_bytes,
        }
    }
}

/// A shard that this node should hold.
struct Demand {
    table: Arc<TableState>,
    index: Arc<IndexView>,
    shard: usize,
    is_owned: bool,
}

impl Demand {
    fn get_slot(&self) -> &Arc<ShardSlot> {
        &self.index.slots[self.shard]
    }
}

/// Slots are compared by identity.
fn get_slot_id(slot: &Arc<ShardSlot>) -> usize {
    Arc::as_ptr(slot).addr()
}

pub(crate) async fn run_planner(engine: Arc<Engine>) {
    let mut requests = engine.planner.requested.subscribe();
    let mut members = engine.cluster.watch_view();
    let context = Context::new(&engine, Priority::Background);
    loop {
        let request_number = *requests.borrow_and_update();
        members.mark_unchanged();
        let mut loads = plan_loads(&engine);
        let missing_count = loads.len();
        let retry_interval = engine.options.retry_interval;
        loads.retain(|(demand, _)| {
            demand.get_slot().failed_at.lock().is_none_or(|time| time.elapsed() >= retry_interval)
        });
        if !loads.is_empty() {
            // Only a few, so that a more urgent demand does not wait for a whole generation.
            loads.truncate(CONCURRENT_READ_COUNT);
            future::join_all(loads.into_iter().map(|load| run_load(&context, load))).await;
            continue;
        }
        engine.planner.completed.send_replace(request_number);
        tokio::select! {
            biased;
            _ = requests.changed() => {}
            _ = members.changed() => {}
            () = sleep(retry_interval), if missing_count > 0 => {}
        }
    }
}

/// Current base runs come before pending ones.
fn list_demands(engine: &Engine, capacity_bytes: u64) -> Vec<Demand> {
    let (mut current, mut pending) = (Vec::new(), Vec::new());
    for table in engine.list_open_tables().into_iter().filter(|_| engine.is_query_node) {
        let head_index = table.get_head_view(engine).and_then(|view| view.index.clone());
        current.extend(head_index.map(|index| (table.clone(), index)));
        pending
            .extend(table.list_pending_indexes().into_iter().map(|index| (table.clone(), index)));
    }
    let measure_index = |(_, index): &(_, Arc<IndexView>)| {
        index.generation.bases.iter().map(|base| base.object.size_bytes).sum::<u64>()
    };
    let current_bytes: u64 = current.iter().map(measure_index).sum();
    let members = engine.cluster.get_view();
    let (mut demands, mut listed_slots) = (Vec::new(), FxHashSet::default());
    for entry in current.iter().chain(&pending) {
        let holds_all = current_bytes.max(measure_index(entry)) <= capacity_bytes;
        let (table, index) = entry;
        for (shard, slot) in index.slots.iter().enumerate() {
            if !listed_slots.insert(get_slot_id(slot)) {
                continue;
            }
            let key = compute_shard_key(index.snapshot.get_uuid(), shard);
            let is_owned = is_holder(engine, &members, key);
            if is_owned || holds_all {
                demands.push(Demand {
                    table: table.clone(),
                    index: index.clone(),
                    shard,
                    is_owned,
                });
            }
        }
    }
    demands
}

/// Frees the sections that are no longer granted, and returns the missing ones, most urgent first.
fn plan_loads(engine: &Engine) -> Vec<(Demand, Level)> {
    let (shares, usage) = (engine.options.split_memory(), measure_memory(engine));
    let mut free_bytes = ((shares.index_bytes - shares.min_section_cache_bytes) as u64)
        .saturating_sub(usage.routing_bytes + usage.overlay_bytes);
    let demands = list_demands(engine, free_bytes);
    let slots = engine.shards.list_values();

    let mut levels: FxHashMap<usize, Level> =
        demands.iter().map(|demand| (get_slot_id(demand.get_slot()), Level::Directory)).collect();
    for slot in &slots {
        slot.set_held(levels.contains_key(&get_slot_id(slot)));
    }
    let mut grant_level = |slot: &Arc<ShardSlot>, level: Level| {
        let Some(shard) = slot.get() else { return };
        let granted = levels.entry(get_slot_id(slot)).or_insert(Level::Directory);
        let added_bytes =
            level.get_size_bytes(&shard).saturating_sub(granted.get_size_bytes(&shard));
        if level > *granted && added_bytes <= free_bytes {
            free_bytes -= added_bytes;
            *granted = level;
        }
    };
    for (is_owned, level) in
        [(true, Level::Scan), (true, Level::ScanAndRefine), (false, Level::ScanAndRefine)]
    {
        for demand in demands.iter().filter(|demand| demand.is_owned == is_owned) {
            grant_level(demand.get_slot(), level);
        }
    }
    for slot in slots.iter().filter(|slot| !slot.is_held()) {
        grant_level(slot, slot.get().map_or(Level::Directory, |shard| Level::get_current(&shard)));
    }
    engine.loader.sections.set_capacity(shares.min_section_cache_bytes as u64 + free_bytes);

    let mut has_released = false;
    for slot in &slots {
        let Some(&level) = levels.get(&get_slot_id(slot)) else { continue };
        if slot.get().is_some_and(|shard| Level::get_current(&shard) > level) {
            has_released = true;
            slot.update(|shard| {
                shard.refines = None;
                shard.scans.take_if(|_| level == Level::Directory);
            });
        }
    }
    if has_released {
        reset_resolved_shards(engine);
    }
    record_metrics(usage);

    let mut loads: Vec<_> = demands
        .into_iter()
        .map(|demand| (levels[&get_slot_id(demand.get_slot())], demand))
        .filter(|(level, demand)| {
            demand.get_slot().get().is_none_or(|shard| Level::get_current(&shard) < *level)
        })
        .map(|(level, demand)| (demand, level))
        .collect();
    // Directories first: the plan is complete only when the sizes of all sections are known.
    loads.sort_by_key(|(demand, level)| (*level > Level::Directory, !demand.is_owned));
    loads
}

fn reset_resolved_shards(engine: &Engine) {
    for table in engine.list_open_tables() {
        table.list_indexes().iter().for_each(|index| index.reset_resolved_shards());
    }
}

fn record_metrics(usage: MemoryUsage) {
    for (kind, size_bytes) in [
        ("routing", usage.routing_bytes),
        ("overlay", usage.overlay_bytes),
        ("scan", usage.scan_bytes),
        ("refine", usage.refine_bytes),
    ] {
        metrics::gauge!("vlake_query_index_memory_bytes", "kind" => kind).set(size_bytes as f64);
    }
}

async fn run_load(context: &Context<'_>, (demand, level): (Demand, Level)) {
    if let Err(error) = load_level(context, &demand, level).await {
        let (table, shard) = (demand.table.handle.get_name(), demand.shard);
        tracing::warn!(table, shard, %error, "could not load a shard");
        *demand.get_slot().failed_at.lock() = Some(Instant::now());
        demand.table.report_index_error(context.engine, &demand.index, &error);
    }
}

async fn load_level(context: &Context<'_>, demand: &Demand, level: Level) -> Result<()> {
    let engine = context.engine;
    // Queries may wait for the overlays, so those do not get the background priority.
    let foreground = Context::new(engine, Priority::Foreground);
    let shard = demand.index.load_shard(&foreground, demand.shard).await?;
    if level == Level::Directory {
        return Ok(());
    }
    let model = demand.index.load_model(context).await?;
    let keeps_refine = level == Level::ScanAndRefine;
    let get_size = |info: &SegmentInfo| get_range_size(&info.scan) + get_range_size(&info.refine);
    let segments = shard.directory.get_segments();
    let mut loads = Vec::new();
    for infos in split_by_size(segments, engine.options.get_read_size_bytes(), get_size) {
        let key = &shard.key;
        loads.push(async move {
            let size_bytes = infos.iter().map(get_size).sum::<u64>() as usize;
            // The read and the copy of its sections.
            let _reservation = engine.warm_up_budget.reserve(2 * size_bytes).await;
            engine.loader.load_segments(context, model, key, infos, keeps_refine).await
        });
    }
    let (mut scans, mut refines) = (Vec::new(), Vec::new());
    let mut loads = stream::iter(loads).buffered(CONCURRENT_READ_COUNT);
    while let Some((more_scans, more_refines)) = loads.try_next().await? {
        scans.extend(more_scans);
        refines.extend(more_refines);
    }
    demand.get_slot().update(|shard| {
        shard.scans = Some(scans.into());
        shard.refines = keeps_refine.then(|| refines.into());
    });
    if shard.scans.is_some() {
        reset_resolved_shards(engine);
    }
    Ok(())
}
