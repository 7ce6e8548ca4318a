//! Decides which sections of which shards stay in memory, and loads them.
//!
//! Memory is granted in this order, in each step to current base runs before pending ones:
//!
//! 1. the scan sections of the shards that are assigned to this node, and of those that it has
//!    loaded and serves until their assignees are ready. With a disk cache, all of them first get the
//!    heads of these sections;
//! 2. their refine sections, which otherwise come from the disk cache;
//! 3. all other shards, if every table's whole index fits, so that no query needs a peer;
//! 4. what is loaded already for superseded snapshots that are still in use.
//!
//! The section cache gets the rest, and serves whatever is not resident. Assigned shards are loaded
//! first, and all loads are paced (`pacer`).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vlake_core::{Priority, Result};
use vlake_index::{ScanSection, SegmentInfo};

use crate::engine::{Context, Engine};
use crate::index_view::IndexView;
use crate::loader::{CONCURRENT_READ_COUNT, format_disk_key, get_range_size, split_by_size};
use crate::shard::{Shard, ShardSlot};
use crate::table::TableState;
use crate::weak_map::ObjectKey;

/// Why a node holds a shard, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// Other nodes depend on it.
    Owned,
    /// It only saves calls to its owners.
    Optional,
}

/// Requests for a plan are numbered, so that a caller can wait for one that began after its own.
#[derive(Default)]
pub(crate) struct Planner {
    requested: watch::Sender<u64>,
    /// By [`Need`].
    completed: [watch::Sender<u64>; 2],
    /// Until all tables are open, the disk cache may hold objects that no view refers to yet.
    knows_all_tables: AtomicBool,
    is_current_index_loading: AtomicBool,
}

impl Planner {
    pub fn request_plan(&self) {
        self.requested.send_modify(|number| *number += 1);
    }

    /// Returns when nothing as urgent as `need` is left to load, apart from what has just failed.
    pub async fn wait_until_loaded(&self, need: Need) {
        self.request_plan();
        let requested = *self.requested.borrow();
        let mut completions = self.completed[need as usize].subscribe();
        drop(completions.wait_for(|completed| *completed >= requested).await);
    }

    /// Such loads add capacity, so they do not yield to a backlog of queries.
    pub fn is_current_index_loading(&self) -> bool {
        self.is_current_index_loading.load(Ordering::Relaxed)
    }

    pub fn record_table_listing(&self, is_complete: bool) {
        self.knows_all_tables.store(is_complete, Ordering::Relaxed);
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
        usage.scan_bytes += u64::from(shard.heads.is_some()) * shard.head_bytes;
        usage.scan_bytes += u64::from(shard.scans.is_some()) * shard.scan_bytes;
        usage.refine_bytes += u64::from(shard.refines.is_some()) * shard.refine_bytes;
    }
    usage
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Directory,
    /// Searches read the cells that they select from the disk cache.
    Heads,
    Scan,
    ScanAndRefine,
}

impl Level {
    fn get_current(shard: &Shard) -> Self {
        match (&shard.scans, &shard.refines) {
            (Some(_), Some(_)) => Self::ScanAndRefine,
            (Some(_), None) => Self::Scan,
            (None, _) if shard.heads.is_some() => Self::Heads,
            (None, _) => Self::Directory,
        }
    }

    fn get_size_bytes(self, shard: &Shard) -> u64 {
        match self {
            Self::Directory => 0,
            Self::Heads => shard.head_bytes,
            Self::Scan => shard.scan_bytes,
            Self::ScanAndRefine => shard.scan_bytes + shard.refine_bytes,
        }
    }

    /// Frees what `shard` holds above this level, which is lower than its current one.
    fn release_sections(self, shard: &mut Shard) {
        shard.refines = None;
        let scans = shard.scans.take_if(|_| self < Self::Scan);
        shard.heads = scans
            .filter(|_| self == Self::Heads)
            .map(|scans| scans.iter().map(ScanSection::copy_head).collect());
    }
}

impl ShardSlot {
    fn get_level(&self) -> Level {
        self.get().map_or(Level::Directory, |shard| Level::get_current(&shard))
    }
}

/// A shard that this node should hold.
struct Demand {
    table: Arc<TableState>,
    index: Arc<IndexView>,
    shard: usize,
    need: Need,
    /// False if the node only keeps what it has loaded.
    is_loadable: bool,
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
    let retry_interval = engine.options.retry_interval;
    let mut running_loads = FuturesUnordered::new();
    let mut abort_handles: Vec<(usize, AbortHandle)> = Vec::new();
    let mut cached_objects = None;
    loop {
        let request_number = *requests.borrow_and_update();
        members.mark_unchanged();
        let mut loads = plan_loads(&engine);
        remove_superseded_objects(&engine, &mut cached_objects);
        let missing_count = loads.len();
        loads.retain(|(demand, _)| {
            demand.get_slot().failed_at.lock().is_none_or(|time| time.elapsed() >= retry_interval)
        });
        let has_failed_loads = loads.len() < missing_count;
        let first_need = loads.iter().map(|(demand, _)| demand.need).min();
        for need in [Need::Owned, Need::Optional] {
            if first_need.is_none_or(|first_need| first_need > need) {
                engine.planner.completed[need as usize].send_replace(request_number);
            }
        }
        loads.retain(|(demand, _)| Some(demand.need) == first_need);
        let is_current = loads.iter().any(|(demand, _)| !demand.index.is_pending);
        engine.planner.is_current_index_loading.store(is_current, Ordering::Relaxed);
        // A member that joins takes shards away, perhaps while they are being loaded.
        abort_handles.retain(|(slot_id, handle)| {
            let is_planned = loads.iter().any(|(it, _)| get_slot_id(it.get_slot()) == *slot_id);
            if !is_planned {
                handle.abort();
            }
            is_planned
        });
        for load in loads {
            let slot_id = get_slot_id(load.0.get_slot());
            if abort_handles.len() < CONCURRENT_READ_COUNT
                && abort_handles.iter().all(|(running_id, _)| *running_id != slot_id)
            {
                let (load, handle) = abortable(run_load(&context, load));
                running_loads.push(load);
                abort_handles.push((slot_id, handle));
            }
        }
        tokio::select! {
            biased;
            Some(outcome) = running_loads.next() => {
                abort_handles.retain(|(slot_id, _)| Ok(*slot_id) != outcome);
            }
            _ = requests.changed() => {}
            _ = members.changed() => {}
            () = sleep(retry_interval), if has_failed_loads => {}
        }
    }
}

/// Removes the base runs that no view refers to from the disk cache. `cached_objects` holds those
/// that were in use at the previous call.
fn remove_superseded_objects(engine: &Engine, cached_objects: &mut Option<FxHashSet<ObjectKey>>) {
    let Some(disk) = &engine.loader.disk else { return };
    if !engine.planner.knows_all_tables.load(Ordering::Relaxed) {
        return;
    }
    let objects: FxHashSet<_> = engine.shards.list_keys().into_iter().map(|(key, _)| key).collect();
    if cached_objects.as_ref().is_none_or(|previous| !previous.is_subset(&objects)) {
        let keys: Vec<_> = objects.iter().map(|key| format_disk_key(key, &(0..0))).collect();
        engine.spawn_background(disk.retain_objects(&keys));
    }
    *cached_objects = Some(objects);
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
    let (mut demands, mut listed_slots) = (Vec::new(), FxHashSet::default());
    for entry in current.iter().chain(&pending) {
        let holds_all = current_bytes.max(measure_index(entry)) <= capacity_bytes;
        let (table, index) = entry;
        let owners = table.shard_owners.get(engine, index.snapshot.get_uuid(), index.slots.len());
        for (shard, (slot, placement)) in index.slots.iter().zip(&owners.placements).enumerate() {
            let is_owned = placement.is_assignee || placement.is_owner && slot.is_warm();
            if listed_slots.insert(get_slot_id(slot)) && (is_owned || holds_all) {
                demands.push(Demand {
                    table: table.clone(),
                    index: index.clone(),
                    shard,
                    need: if is_owned { Need::Owned } else { Need::Optional },
                    is_loadable: placement.is_assignee || holds_all,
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
    let heads = engine.loader.disk.as_ref().map(|_| (Need::Owned, Level::Heads));
    for (need, level) in heads.into_iter().chain([
        (Need::Owned, Level::Scan),
        (Need::Owned, Level::ScanAndRefine),
        (Need::Optional, Level::ScanAndRefine),
    ]) {
        for demand in demands.iter().filter(|demand| demand.need == need) {
            let slot = demand.get_slot();
            grant_level(slot, if demand.is_loadable { level } else { level.min(slot.get_level()) });
        }
    }
    for slot in slots.iter().filter(|slot| !slot.is_held()) {
        grant_level(slot, slot.get_level());
    }
    engine.loader.sections.set_capacity(shares.min_section_cache_bytes as u64 + free_bytes);

    let mut has_released = false;
    for slot in &slots {
        let Some(&level) = levels.get(&get_slot_id(slot)) else { continue };
        if slot.get_level() > level {
            has_released = true;
            slot.update(|shard| level.release_sections(shard));
        }
    }
    if has_released {
        reset_resolved_shards(engine);
    }
    record_metrics(usage);

    let mut loads = Vec::new();
    for demand in demands {
        let (slot, level) = (demand.get_slot(), levels[&get_slot_id(demand.get_slot())]);
        if slot.get().is_none() || slot.get_level() < level {
            loads.push((demand, level));
        } else {
            slot.mark_warm();
        }
    }
    // Directories first: the plan is complete only when the sizes of all sections are known.
    loads.sort_by_key(|(_, level)| *level > Level::Directory);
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

/// Returns the id of the demand's slot.
async fn run_load(context: &Context<'_>, (demand, level): (Demand, Level)) -> usize {
    if let Err(error) = load_level(context, &demand, level).await {
        let (table, shard) = (demand.table.handle.get_name(), demand.shard);
        tracing::warn!(table, shard, %error, "could not load a shard");
        *demand.get_slot().failed_at.lock() = Some(Instant::now());
        demand.table.report_index_error(context.engine, &demand.index, &error);
    }
    get_slot_id(demand.get_slot())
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
            let _permit = engine.pacer.acquire_permit(demand.need == Need::Optional).await;
            // The read and the copy of its sections.
            let _reservation = engine.warm_up_budget.reserve(2 * size_bytes).await;
            engine.loader.load_segments(context, model, key, infos, keeps_refine).await
        });
    }
    let (mut scans, mut refines) = (Vec::new(), Vec::new());
    let mut loads = stream::iter(loads).buffered(CONCURRENT_READ_COUNT);
    while let Some((more_scans, more_refines)) = loads.try_next().await? {
        match level {
            Level::Heads => scans.extend(more_scans.iter().map(ScanSection::copy_head)),
            _ => scans.extend(more_scans),
        }
        refines.extend(more_refines);
    }
    demand.get_slot().update(|shard| {
        let sections = Some(scans.into());
        (shard.heads, shard.scans) =
            if level == Level::Heads { (sections, None) } else { (None, sections) };
        shard.refines = keeps_refine.then(|| refines.into());
    });
    if Level::get_current(&shard) > Level::Directory {
        reset_resolved_shards(engine);
    }
    Ok(())
}
