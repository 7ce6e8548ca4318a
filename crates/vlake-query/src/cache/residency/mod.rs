//! The background task that decides what stays in memory (`plan`), and loads it (`load`). Assigned
//! shards are loaded first, on idle cores, and all loads yield to a congested store.

mod grants;
mod load;
mod pacer;
mod plan;
mod release;
mod swap;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{Error, MemoryBudget, Priority, Result};
use vlake_storage::{CacheKey, DiskCache};

use self::grants::get_slot_id;
pub(super) use self::grants::{Grant, Level, SlotHistory};
use self::pacer::{TransferKind, TransferPacer};
use self::plan::{Load, plan_loads};
pub(super) use self::swap::Swap;
use super::loader::{CONCURRENT_READ_COUNT, format_disk_key, split_by_size};
use super::memory_usage::{measure_memory, record_metrics};
use super::shard::ShardSlot;
use super::{Cache, ObjectKey};
use crate::admission::{Context, Resources};

/// A wait for the planner's loads fails if none of them completes a read for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A load that runs out of memory tells the next plan the true size. Further ones in a row get the delay of a failure,
/// so that the planner cannot repeat them without end.
const MAX_SHORT_LOAD_COUNT: u32 = 3;

/// Why a node holds a shard, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ResidencyPriority {
    /// Other nodes depend on it.
    Owned,
    /// The refine sections of an owned shard, which its earlier owners serve meanwhile.
    Refines,
    /// It only saves calls to its owners.
    Optional,
}

/// What the latest plan has left to load, apart from what has just failed.
#[derive(Default)]
struct Backlog {
    request_number: u64,
    /// By the id of the slot.
    needs: FxHashMap<usize, ResidencyPriority>,
    /// The most urgent need among the current shards that the node does not serve yet.
    cold_need: Option<ResidencyPriority>,
}

/// Requests for a plan are numbered, so that a caller can wait for one that began after its own.
pub(super) struct Planner {
    requested: watch::Sender<u64>,
    backlog: watch::Sender<Backlog>,
    /// Until all tables are open, the disk cache may hold objects that no view refers to yet.
    knows_all_tables: AtomicBool,
    /// Bounds the bytes that are being read or verified while the node serves searches.
    load_budget: MemoryBudget,
    load_pacer: TransferPacer,
    removal_pacer: TransferPacer,
}

impl Planner {
    pub fn new(resources: &Resources) -> Self {
        let thread_count = resources.get_thread_count();
        let max_load_bytes = resources.options.max_load_bytes_per_thread * thread_count;
        let (requested, backlog, knows_all_tables) = Default::default();
        Self {
            requested,
            backlog,
            knows_all_tables,
            load_budget: MemoryBudget::new(max_load_bytes),
            load_pacer: TransferPacer::new(thread_count),
            removal_pacer: TransferPacer::new(thread_count),
        }
    }

    pub fn request_plan(&self) {
        self.requested.send_modify(|number| *number += 1);
    }

    /// Returns when nothing as urgent as `need` is left to load.
    pub async fn wait_until_loaded(&self, need: ResidencyPriority) {
        self.wait_for_backlog(|it| it.needs.values().all(|other| *other > need)).await;
    }

    /// Returns when the node serves each current shard that is as urgent as `need`. Other loads may never end:
    /// those of pending runs, and those that follow each change of the grants.
    pub async fn wait_until_serving(&self, need: ResidencyPriority) {
        self.wait_for_backlog(|it| it.cold_need.is_none_or(|other| other > need)).await;
    }

    pub fn record_table_listing(&self, is_complete: bool) {
        self.knows_all_tables.store(is_complete, Ordering::Relaxed);
    }

    pub fn knows_all_tables(&self) -> bool {
        self.knows_all_tables.load(Ordering::Relaxed)
    }

    async fn wait_for_backlog(&self, is_done: impl Fn(&Backlog) -> bool) {
        self.request_plan();
        let (requested, mut backlogs) = (*self.requested.borrow(), self.backlog.subscribe());
        drop(backlogs.wait_for(|it| it.request_number >= requested && is_done(it)).await);
    }
}

impl Cache {
    /// Returns when nothing is left to load of `slots`, however long that takes while loads progress.
    pub(super) async fn wait_for_slots(&self, slots: &[Arc<ShardSlot>]) -> Result<()> {
        let is_done = |backlog: &Backlog| {
            slots.iter().all(|slot| !backlog.needs.contains_key(&get_slot_id(slot)))
        };
        loop {
            let progress = self.loader.get_progress();
            if timeout(STALL_TIMEOUT, self.planner.wait_for_backlog(is_done)).await.is_ok() {
                return Ok(());
            }
            if self.loader.get_progress() == progress {
                let message = format!("no load of a shard has progressed for {STALL_TIMEOUT:?}");
                return Err(Error::unavailable(message));
            }
        }
    }
}

pub(super) async fn run_planner(cache: Arc<Cache>) {
    let mut requests = cache.planner.requested.subscribe();
    let mut members = cache.peers.cluster.watch_view();
    let context = Context::new(&cache.resources, Priority::Background);
    let options = &cache.resources.options;
    let mut running_loads = FuturesUnordered::new();
    let mut abort_handles: Vec<(usize, Grant, AbortHandle)> = Vec::new();
    let mut cached_objects = None;
    loop {
        let request_number = *requests.borrow_and_update();
        members.mark_unchanged();
        cache.list_open_tables().iter().for_each(|table| table.release_unused(&cache));
        let (releases, mut loads) = plan_loads(&cache);
        release::release_memory(&cache, releases).await;
        record_metrics(measure_memory(&cache));
        remove_superseded_objects(&cache, &mut cached_objects);
        let missing_count = loads.len();
        loads.retain(|load| {
            let failed_at = load.demand.get_slot().history.lock().failed_at;
            failed_at.is_none_or(|time| time.elapsed() >= options.retry_interval)
        });
        let interval = match loads.len() < missing_count {
            true => options.retry_interval,
            false => options.release_delay,
        };
        let get_id = |load: &Load| get_slot_id(load.demand.get_slot());
        let needs = loads.iter().map(|load| (get_id(load), load.demand.need)).collect();
        let demands = loads.iter().map(|load| &load.demand);
        let cold_demands = demands.filter(|it| !it.index.is_pending && !it.get_slot().is_warm());
        let cold_need = cold_demands.map(|demand| demand.need).min();
        cache.planner.backlog.send_replace(Backlog { request_number, needs, cold_need });

        let first_need = loads.iter().map(|load| load.demand.need).min();
        loads.retain(|load| Some(load.demand.need) == first_need);
        // A member that joins takes shards away, and other grants may take their memory.
        abort_handles.retain(|(slot_id, grant, handle)| {
            let is_planned =
                loads.iter().any(|it| get_id(it) == *slot_id && it.grant.includes(*grant));
            if !is_planned {
                handle.abort();
            }
            is_planned
        });
        for load in loads {
            let (slot_id, grant) = (get_id(&load), load.grant);
            if abort_handles.len() < CONCURRENT_READ_COUNT
                && abort_handles.iter().all(|(running_id, ..)| *running_id != slot_id)
            {
                let (load, handle) = abortable(run_load(&cache, &context, load));
                running_loads.push(load);
                abort_handles.push((slot_id, grant, handle));
            }
        }
        tokio::select! {
            biased;
            Some(outcome) = running_loads.next() => {
                abort_handles.retain(|(slot_id, ..)| Ok(*slot_id) != outcome);
            }
            _ = requests.changed() => {}
            _ = members.changed() => {}
            () = cache.loader.wait_for_shortage() => {}
            () = sleep(interval) => {}
        }
    }
}

/// Removes the base runs that no view refers to from the disk cache. `cached_objects` holds those
/// that were in use at the previous call.
fn remove_superseded_objects(
    cache: &Arc<Cache>,
    cached_objects: &mut Option<FxHashSet<ObjectKey>>,
) {
    let Some(disk) = &cache.loader.disk else { return };
    if !cache.planner.knows_all_tables() {
        return;
    }
    let objects: FxHashSet<_> = cache.shards.list_keys().into_iter().map(|(key, _)| key).collect();
    if cached_objects.as_ref().is_none_or(|previous| !previous.is_subset(&objects)) {
        let keys: Vec<_> = objects.iter().map(|key| format_disk_key(key, &(0..0))).collect();
        let values = disk.list_other_values(&keys);
        cache.resources.spawn_background(remove_values(cache.clone(), disk.clone(), values));
    }
    *cached_objects = Some(objects);
}

/// After a swap all nodes delete thousands of files at once, which must not delay searches.
async fn remove_values(cache: Arc<Cache>, disk: DiskCache, values: Vec<(CacheKey, u64)>) {
    const BATCH_SIZE_BYTES: u64 = 8 << 20;
    for batch in split_by_size(&values, BATCH_SIZE_BYTES, |(_, size_bytes)| *size_bytes) {
        // An earlier removal that is still running has listed some of them too.
        let batch: Vec<_> = batch.iter().filter(|(key, _)| disk.contains(key)).copied().collect();
        let size_bytes = batch.iter().map(|(_, size_bytes)| size_bytes).sum();
        let disk = disk.clone();
        let remove = move || batch.iter().for_each(|(key, _)| disk.remove(key));
        cache.resources.environment.get_compute().run_disk_job(remove).await;
        let measure_load = || cache.peers.measure_search_load();
        cache
            .planner
            .removal_pacer
            .wait_for_transfer(TransferKind::Other, size_bytes, measure_load)
            .await;
    }
}

/// Returns the id of the demand's slot.
async fn run_load(cache: &Cache, context: &Context<'_>, load: Load) -> usize {
    let demand = &load.demand;
    if let Err(error) = load::load_grant(cache, context, &load).await {
        let (table, shard) = (demand.table.handle.get_name(), demand.shard);
        tracing::warn!(table, shard, %error, "could not load a shard");
        demand.get_slot().history.lock().failed_at = Some(Instant::now());
        demand.table.report_index_error(context.resources, &demand.index, &error);
    } else {
        let slot = demand.get_slot();
        let is_short = slot.get().is_some_and(|shard| !shard.get_grant().includes(load.grant));
        let mut history = slot.history.lock();
        history.short_load_count = u32::from(is_short) * (history.short_load_count + 1);
        if history.short_load_count > MAX_SHORT_LOAD_COUNT {
            history.failed_at = Some(Instant::now());
        }
    }
    get_slot_id(demand.get_slot())
}
