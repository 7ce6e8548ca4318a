//! The background task that loads what `plan` grants. Assigned shards are loaded first, and all loads
//! are paced (`Pacer`).

mod plan;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use vlake_core::{MemoryBudget, Priority, Result};
use vlake_index::{ScanSection, SegmentInfo};

use self::plan::{Demand, Level, get_slot_id, plan_loads, reset_resolved_shards};
use crate::admission::Context;
use crate::cache::Cache;
use crate::cache::loader::{CONCURRENT_READ_COUNT, format_disk_key, get_range_size, split_by_size};
use crate::cache::weak_map::ObjectKey;

/// Why a node holds a shard, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// Other nodes depend on it.
    Owned,
    /// It only saves calls to its owners.
    Optional,
}

/// Requests for a plan are numbered, so that a caller can wait for one that began after its own.
pub(crate) struct Planner {
    requested: watch::Sender<u64>,
    /// By [`Need`].
    completed: [watch::Sender<u64>; 2],
    /// Until all tables are open, the disk cache may hold objects that no view refers to yet.
    knows_all_tables: AtomicBool,
    /// Bounds the bytes that are being read or verified while the node serves searches.
    load_budget: MemoryBudget,
}

impl Planner {
    pub fn new(max_load_bytes: usize) -> Self {
        let (requested, completed, knows_all_tables) = Default::default();
        Self {
            requested,
            completed,
            knows_all_tables,
            load_budget: MemoryBudget::new(max_load_bytes),
        }
    }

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

    pub fn record_table_listing(&self, is_complete: bool) {
        self.knows_all_tables.store(is_complete, Ordering::Relaxed);
    }
}

pub(crate) async fn run_planner(cache: Arc<Cache>) {
    let mut requests = cache.planner.requested.subscribe();
    let mut members = cache.peers.cluster.watch_view();
    let context = Context::new(&cache.resources, Priority::Background);
    let retry_interval = cache.resources.options.retry_interval;
    let mut running_loads = FuturesUnordered::new();
    let mut abort_handles: Vec<(usize, AbortHandle)> = Vec::new();
    let mut cached_objects = None;
    loop {
        let request_number = *requests.borrow_and_update();
        members.mark_unchanged();
        let mut loads = plan_loads(&cache);
        remove_superseded_objects(&cache, &mut cached_objects);
        let missing_count = loads.len();
        loads.retain(|(demand, _)| {
            demand.get_slot().failed_at.lock().is_none_or(|time| time.elapsed() >= retry_interval)
        });
        let has_failed_loads = loads.len() < missing_count;
        let first_need = loads.iter().map(|(demand, _)| demand.need).min();
        for need in [Need::Owned, Need::Optional] {
            if first_need.is_none_or(|first_need| first_need > need) {
                cache.planner.completed[need as usize].send_replace(request_number);
            }
        }
        loads.retain(|(demand, _)| Some(demand.need) == first_need);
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
                let (load, handle) = abortable(run_load(&cache, &context, load));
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
fn remove_superseded_objects(cache: &Cache, cached_objects: &mut Option<FxHashSet<ObjectKey>>) {
    let Some(disk) = &cache.loader.disk else { return };
    if !cache.planner.knows_all_tables.load(Ordering::Relaxed) {
        return;
    }
    let objects: FxHashSet<_> = cache.shards.list_keys().into_iter().map(|(key, _)| key).collect();
    if cached_objects.as_ref().is_none_or(|previous| !previous.is_subset(&objects)) {
        let keys: Vec<_> = objects.iter().map(|key| format_disk_key(key, &(0..0))).collect();
        // After a swap all nodes delete thousands of files at once, which must not delay searches.
        let (compute, job) =
            (cache.resources.environment.get_compute().clone(), disk.prepare_removal(&keys));
        cache
            .resources
            .spawn_background(async move { compute.run(Priority::Background, job).await });
    }
    *cached_objects = Some(objects);
}

/// Returns the id of the demand's slot.
async fn run_load(cache: &Cache, context: &Context<'_>, (demand, level): (Demand, Level)) -> usize {
    if let Err(error) = load_level(cache, context, &demand, level).await {
        let (table, shard) = (demand.table.handle.get_name(), demand.shard);
        tracing::warn!(table, shard, %error, "could not load a shard");
        *demand.get_slot().failed_at.lock() = Some(Instant::now());
        demand.table.report_index_error(context.resources, &demand.index, &error);
    }
    get_slot_id(demand.get_slot())
}

async fn load_level(
    cache: &Cache,
    context: &Context<'_>,
    demand: &Demand,
    level: Level,
) -> Result<()> {
    // Queries may wait for the overlays, so those do not get the background priority.
    let foreground = Context::new(&cache.resources, Priority::Foreground);
    let shard = demand.index.load_shard(&foreground, demand.shard).await?;
    if level == Level::Directory {
        return Ok(());
    }
    let model = demand.index.load_model(context).await?;
    let keeps_refine = level == Level::ScanAndRefine;
    let get_size = |info: &SegmentInfo| get_range_size(&info.scan) + get_range_size(&info.refine);
    let segments = shard.directory.get_segments();
    let mut loads = Vec::new();
    for infos in split_by_size(segments, cache.resources.options.get_read_size_bytes(), get_size) {
        let key = &shard.key;
        loads.push(async move {
            let size_bytes = infos.iter().map(get_size).sum::<u64>() as usize;
            let mut _load_reservation = None;
            if cache.resources.admission.is_serving() {
                _load_reservation = Some(cache.planner.load_budget.reserve(size_bytes).await);
            }
            let _permit = cache.pacer.acquire_permit(demand.need == Need::Optional).await;
            // The read and the copy of its sections.
            let _reservation = cache.loader.warm_up_budget.reserve(2 * size_bytes).await;
            cache.loader.load_segments(context, model, key, infos, keeps_refine).await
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
        reset_resolved_shards(cache);
    }
    Ok(())
}
