//! The views of one table's snapshots, and the task that follows its head.
//!
//! Cached objects belong to views. The head's view, recently used views and the views of pending
//! changes are retained here; whatever none of them refers to is freed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures::future;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use vlake_catalog::{Operation, Snapshot, Table};
use vlake_core::{Error, InactivityTimer, Priority, Result, SnapshotId, WaitingCalls};
use vlake_storage::is_damaged_or_unreadable;
use vlake_table::Reader;

use super::Cache;
use super::index_view::IndexView;
use super::loader::Loader;
use super::residency::Swap;
use super::uncovered_files::{self, FileSlot, UncoveredFile};
use crate::admission::{Context, Resources};
use crate::fan_out::PlacementCache;

/// After a swap, the searches in flight have this long before the memory of their generation may go
/// to the shards of the new one that did not fit beside it.
const HANDOVER_DELAY: Duration = Duration::from_millis(250);

/// A superseded view may keep one part in this many of the limit for tombstones.
const RETIRED_TOMBSTONE_DIVISOR: usize = 8;

/// The most views that are retained of snapshots that were never this node's head. Together they may
/// keep as many tombstones as one superseded view.
const MAX_EARLIER_VIEW_COUNT: usize = 8;

/// The most snapshots for which the pending generation has a view for measurements. A new leader's measurement can
/// overlap that of its predecessor.
const MAX_MEASURED_VIEW_COUNT: usize = 2;

/// A snapshot with the cached objects that its queries need.
#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: Snapshot,
    pub reader: Reader,
    pub loader: Arc<Loader>,
    pub index: Option<Arc<IndexView>>,
    /// The first `max_cached_file_count` uncovered files.
    pub uncovered_files: OnceCell<Vec<UncoveredFile>>,
    /// An estimate of the mean text of an id, for the memory of results.
    pub id_size_bytes: OnceCell<usize>,
    /// The same for the long attribute values of a row.
    pub attribute_size_bytes: OnceCell<usize>,
    /// The size of the longest value that a search has needed, and that its candidates had omitted.
    pub needed_value_bytes: Arc<AtomicUsize>,
}

pub(crate) struct TableState {
    pub handle: Table,
    head: ArcSwapOption<View>,
    retained: Mutex<Retained>,
    pub placement_cache: PlacementCache,
    is_repair_in_progress: AtomicBool,
    /// Whether the table was searched since the last plan.
    is_used: AtomicBool,
    head_load_calls: WaitingCalls,
}

#[derive(Default)]
struct Retained {
    /// With the time of their last use.
    views: BTreeMap<SnapshotId, (Arc<View>, Instant)>,
    /// Those of `views` that were created after a later head, in the order of their creation.
    earlier_ids: VecDeque<SnapshotId>,
    /// Unpublished folds by shard, and under `None` the generation of the registered build.
    pending: BTreeMap<Option<usize>, Arc<IndexView>>,
    /// The pending generation with the tombstones of the snapshots on which peers measure its recall, oldest first.
    measured_indexes: Vec<Arc<IndexView>>,
    /// The latest one that was announced.
    swap: Option<Arc<Swap>>,
    /// Files that a writer sent before their commit, with the time of their arrival.
    pushed_files: Vec<(Arc<FileSlot>, Instant)>,
    /// The first plan after the last search.
    used_at: Option<Instant>,
}

impl Retained {
    /// Records the new view `id`, and returns the earlier views that no longer fit beside it.
    fn add_earlier_view(&mut self, id: SnapshotId, max_size_bytes: usize) -> Vec<Arc<View>> {
        let Self { views, earlier_ids, .. } = self;
        earlier_ids.retain(|other| *other != id && views.contains_key(other));
        let measure_view = |view: &View| view.snapshot.get_delete_size_bytes();
        let mut size_bytes: usize =
            earlier_ids.iter().chain([&id]).map(|id| measure_view(&views[id].0)).sum();
        let mut evicted = Vec::new();
        while (earlier_ids.len() >= MAX_EARLIER_VIEW_COUNT || size_bytes > max_size_bytes)
            && let Some((view, _)) = earlier_ids.pop_front().and_then(|id| views.remove(&id))
        {
            size_bytes = size_bytes.saturating_sub(measure_view(&view));
            evicted.push(view);
        }
        earlier_ids.push_back(id);
        evicted
    }
}

impl TableState {
    pub fn new(handle: Table) -> Self {
        Self {
            handle,
            head: ArcSwapOption::empty(),
            retained: Mutex::default(),
            placement_cache: PlacementCache::default(),
            is_repair_in_progress: AtomicBool::new(false),
            is_used: AtomicBool::new(false),
            head_load_calls: WaitingCalls::default(),
        }
    }

    pub(super) fn record_use(&self) {
        // An unconditional store would move the cache line between cores.
        if !self.is_used.load(Ordering::Relaxed) {
            self.is_used.store(true, Ordering::Relaxed);
        }
    }

    /// Returns about when the table was last searched.
    pub(super) fn update_last_use(&self) -> Option<Instant> {
        let mut retained = self.retained.lock();
        if self.is_used.swap(false, Ordering::Relaxed) {
            retained.used_at = Some(Instant::now());
        }
        retained.used_at
    }

    pub fn get_view(&self, cache: &Cache, snapshot: &Snapshot) -> Arc<View> {
        let id = snapshot.get_id();
        if let Some(head) = &*self.head.load()
            && head.snapshot.get_id() == id
        {
            return head.clone();
        }
        let now = Instant::now();
        let mut retained = self.retained.lock();
        let is_new = !retained.views.contains_key(&id);
        let (view, used_at) = retained.views.entry(id).or_insert_with(|| {
            let store = cache.loader.get_store().clone();
            let view = View {
                snapshot: snapshot.clone(),
                reader: Reader::new(
                    cache.resources.environment.clone(),
                    store,
                    snapshot.get_settings(),
                ),
                index: snapshot.get_generation().map(|generation| {
                    Arc::new(IndexView::new(cache, snapshot, generation.clone(), false))
                }),
                loader: cache.loader.clone(),
                uncovered_files: OnceCell::new(),
                id_size_bytes: OnceCell::new(),
                attribute_size_bytes: OnceCell::new(),
                needed_value_bytes: Arc::default(),
            };
            (Arc::new(view), now)
        });
        *used_at = now;
        let view = view.clone();
        let head_id = self.head.load().as_ref().map_or(0, |head| head.snapshot.get_id());
        if head_id < id
            && let Some(previous) = self.head.swap(Some(view.clone()))
        {
            retained.views.insert(previous.snapshot.get_id(), (previous, now));
        } else if is_new && id < head_id {
            let max_size_bytes = compute_max_retired_bytes(cache);
            let evicted = retained.add_earlier_view(id, max_size_bytes);
            drop((retained, evicted));
            // Only one table of the node may exceed `max_size_bytes`.
            if snapshot.get_delete_size_bytes() > max_size_bytes {
                let tables = cache.list_open_tables();
                let others = tables.iter().filter(|table| !std::ptr::eq(&***table, self));
                others.for_each(|table| table.release_large_earlier_view(max_size_bytes));
            }
        }
        view
    }

    /// Only the latest of the earlier views can exceed `max_size_bytes`.
    fn release_large_earlier_view(&self, max_size_bytes: usize) {
        let mut retained = self.retained.lock();
        if let Some(&id) = retained.earlier_ids.back()
            && let Some((view, _)) = retained.views.get(&id)
            && view.snapshot.get_delete_size_bytes() > max_size_bytes
        {
            let evicted = retained.views.remove(&id);
            drop((retained, evicted));
        }
    }

    /// For a peer's request. Waits for the store only if this node has not seen the snapshot yet.
    pub async fn load_view(&self, cache: &Cache, id: SnapshotId) -> Result<Arc<View>> {
        if let Some(head) = self.head.load_full().filter(|head| head.snapshot.get_id() == id) {
            return Ok(head);
        }
        Ok(self.get_view(cache, &Box::pin(self.handle.get_snapshot(id)).await?))
    }

    /// Returns `None` while the table is dropped.
    pub fn get_head_view(&self, cache: &Cache) -> Option<Arc<View>> {
        Some(self.get_view(cache, &self.handle.get_cached_head().ok()?))
    }

    /// `shard` names the folded shard, and is `None` for a new generation.
    pub fn retain_pending_index(&self, shard: Option<usize>, index: Arc<IndexView>) {
        self.retained.lock().pending.insert(shard, index);
    }

    pub fn retain_pushed_file(&self, slot: Arc<FileSlot>) {
        self.retained.lock().pushed_files.push((slot, Instant::now()));
    }

    /// Never a pending fold, which has the model of a published generation but other base runs.
    pub fn get_pending_generation(&self) -> Option<Arc<IndexView>> {
        self.retained.lock().pending.get(&None).cloned()
    }

    /// Returns the pending generation with the tombstones of snapshot `id`, or `None` unless it has `model_path`.
    ///
    /// A measurement counts each row that is deleted in its snapshot as a miss, so the tombstones of the hint do not
    /// suffice. The view is retained, because the measurement can outlast the snapshot.
    pub async fn load_measured_index(
        &self,
        cache: &Cache,
        model_path: &str,
        id: SnapshotId,
    ) -> Result<Option<Arc<IndexView>>> {
        let pending = self.get_pending_generation();
        let Some(pending) = pending.filter(|it| *it.generation.model.path == *model_path) else {
            return Ok(None);
        };
        let find_index = |indexes: &[Arc<IndexView>]| {
            let is_match = |index: &&Arc<IndexView>| {
                index.snapshot.get_id() == id && Arc::ptr_eq(&index.generation, &pending.generation)
            };
            indexes.iter().chain([&pending]).find(is_match).cloned()
        };
        if let Some(index) = find_index(&self.retained.lock().measured_indexes) {
            return Ok(Some(index));
        }
        let snapshot = &self.load_view(cache, id).await?.snapshot;
        let indexes = &mut self.retained.lock().measured_indexes;
        Ok(Some(find_index(indexes).unwrap_or_else(|| {
            let index = Arc::new(IndexView::new(cache, snapshot, pending.generation.clone(), true));
            indexes.drain(..(indexes.len() + 1).saturating_sub(MAX_MEASURED_VIEW_COUNT));
            indexes.push(index.clone());
            index
        })))
    }

    pub(super) fn begin_swap(&self, swap: Swap) {
        self.retained.lock().swap = Some(Arc::new(swap));
    }

    /// Returns `None` unless the pending generation is about to be published.
    pub(super) fn get_swap(&self) -> Option<Arc<Swap>> {
        let Retained { swap, pending, .. } = &*self.retained.lock();
        swap.clone().filter(|swap| pending.get(&None).is_some_and(|index| swap.is_active(index)))
    }

    pub fn list_pending_indexes(&self) -> Vec<Arc<IndexView>> {
        self.retained.lock().pending.values().cloned().collect()
    }

    /// With the shard of each.
    pub(super) fn list_pending_folds(&self) -> Vec<(usize, Arc<IndexView>)> {
        let pending = &self.retained.lock().pending;
        pending.iter().filter_map(|(shard, index)| Some(((*shard)?, index.clone()))).collect()
    }

    pub fn list_indexes(&self) -> Vec<Arc<IndexView>> {
        let retained = self.retained.lock();
        let published = retained.views.values().filter_map(|(view, _)| view.index.as_ref());
        published.chain(retained.pending.values()).cloned().collect()
    }

    pub(super) fn reset_resolved_shards(&self) {
        let mut indexes = self.list_indexes();
        indexes.extend_from_slice(&self.retained.lock().measured_indexes);
        indexes.iter().for_each(|index| index.reset_resolved_shards());
    }

    /// Replaces the head's view by one that has loaded no uncovered file.
    pub(super) fn release_uncovered_files(&self) {
        let mut retained = self.retained.lock();
        let has_files =
            |head: &Arc<View>| head.uncovered_files.get().is_some_and(|it| !it.is_empty());
        let Some(head) = self.head.load_full().filter(has_files) else { return };
        let view = Arc::new(View { uncovered_files: OnceCell::new(), ..View::clone(&head) });
        retained.views.insert(view.snapshot.get_id(), (view.clone(), Instant::now()));
        self.head.store(Some(view));
    }

    /// Removes the views of the snapshots that have expired in `head`, and the pushed files.
    pub(super) fn take_expired_views(&self, head: &Snapshot) -> impl Send + use<> {
        let mut retained = self.retained.lock();
        let kept_views = retained.views.split_off(&head.get_oldest_snapshot());
        (
            std::mem::replace(&mut retained.views, kept_views),
            std::mem::take(&mut retained.pushed_files),
        )
    }

    /// The next search or plan creates the head's view again.
    pub(super) fn take_all_views(&self) -> impl Send + use<> {
        let mut retained = self.retained.lock();
        let empty = Retained { used_at: retained.used_at, ..Retained::default() };
        (self.head.swap(None), std::mem::replace(&mut *retained, empty))
    }

    /// Drops the views that have gone unused, and the pending changes that were published or can
    /// no longer be.
    pub(super) fn release_unused(&self, cache: &Arc<Cache>) {
        let delay = cache.resources.options.release_delay;
        // Read under the lock: an older head could predate the build of a pending generation.
        let mut retained = self.retained.lock();
        let Some(head) = self.head.load_full() else { return };
        let head = &head.snapshot;
        // Tombstones that the head has retired count against no budget, so many of them go at once.
        let max_retired_bytes = compute_max_retired_bytes(cache);
        let is_unused = |id: &SnapshotId, (view, used_at): &mut (Arc<View>, Instant)| {
            let is_large = view.snapshot.measure_unshared_tombstone_bytes(head) > max_retired_bytes;
            *id != head.get_id() && (is_large || used_at.elapsed() >= delay)
        };
        let views: Vec<_> = retained.views.extract_if(.., is_unused).collect();
        retained.pushed_files.retain(|(_, pushed_at)| pushed_at.elapsed() < delay);
        retained.pending.retain(|shard, index| match *shard {
            None => head.get_build().map(|build| build.id) == index.get_build_id(),
            Some(shard) => head.get_generation().is_some_and(|current| {
                current.model == index.generation.model
                    && current.fold_round == index.generation.fold_round
                    && current.bases[shard] != index.generation.bases[shard]
            }),
        });
        let Retained { pending, measured_indexes, .. } = &mut *retained;
        measured_indexes.retain(|index| {
            pending.get(&None).is_some_and(|it| Arc::ptr_eq(&it.generation, &index.generation))
        });
        drop(retained);
        // Freeing a generation takes long, so it must not hold the lock or an I/O thread.
        let is_replaced = |view: &View| {
            view.snapshot.get_generation().map(|generation| &generation.bases)
                != head.get_generation().map(|generation| &generation.bases)
        };
        if views.iter().any(|(_, (view, _))| is_replaced(view)) {
            let task_cache = cache.clone();
            cache.resources.spawn_background(async move {
                task_cache
                    .resources
                    .environment
                    .get_compute()
                    .run(Priority::Background, || drop(views))
                    .await;
                task_cache.planner.request_plan();
            });
        }
    }

    /// Returns when [`Self::load_head`] has ended or stalled. [`follow_head`] then goes on with it.
    pub(super) async fn wait_for_head_load(self: &Arc<Self>, cache: &Cache) {
        let load = async {
            let _caller = self.head_load_calls.add_caller();
            self.load_head(cache).await;
            Ok(())
        };
        if let Err(error) = InactivityTimer::run_call("the load of the head", load).await {
            tracing::warn!(table = self.handle.get_name(), %error, "a table is still cold");
        }
    }

    /// Loads what a commit has added: uncovered files, and the deltas of resident overlays.
    pub async fn load_head(self: &Arc<Self>, cache: &Cache) {
        let Some(view) = self.get_head_view(cache).filter(|_| cache.peers.is_query_node) else {
            return;
        };
        let context = Context::new(&cache.resources, Priority::Foreground);
        let load_overlays = async {
            if let Some(index) = &view.index {
                self.load_deltas(&context, index).await;
            }
        };
        let (files, ()) =
            future::join(uncovered_files::load_held_files(cache, &context, &view), load_overlays)
                .await;
        if let Err(error) = files {
            tracing::warn!(table = self.handle.get_name(), %error, "could not load uncovered files");
        }
    }

    pub(super) async fn load_deltas(
        self: &Arc<Self>,
        context: &Context<'_>,
        index: &Arc<IndexView>,
    ) {
        let folds = self.list_pending_folds();
        if let Err(error) = index.extend_resident_overlays(context, &folds, None).await {
            tracing::warn!(table = self.handle.get_name(), %error, "could not load deltas");
            self.report_index_error(context.resources, index, &error);
        }
    }

    /// Requests a rebuild from the data files if `error` means that the current index is damaged.
    pub fn report_index_error(
        self: &Arc<Self>,
        resources: &Resources,
        index: &Arc<IndexView>,
        error: &Error,
    ) {
        if !is_damaged_or_unreadable(error)
            || self.is_repair_in_progress.swap(true, Ordering::AcqRel)
        {
            return;
        }
        let (table, index, error) = (self.clone(), index.clone(), error.clone());
        resources.spawn_background(async move {
            if let Err(error) = table.request_repair(&index, error).await {
                tracing::warn!(table = table.handle.get_name(), %error, "could not request a repair");
            }
            table.is_repair_in_progress.store(false, Ordering::Release);
        });
    }

    async fn request_repair(&self, index: &IndexView, error: Error) -> Result<()> {
        let error = self.handle.explain_read_error(&index.snapshot, error).await;
        let head = self.handle.get_fresh_head().await?;
        let is_current =
            head.get_generation().is_some_and(|current| current.model == index.generation.model);
        let is_rebuilding = head.is_rebuild_requested() || head.get_build().is_some();
        if is_damaged_or_unreadable(&error)
            && is_current
            && !is_rebuilding
            && self.handle.is_writable().await?
        {
            tracing::error!(table = head.get_table_name(), %error, "rebuilding a damaged index");
            metrics::counter!("vlake_query_index_repairs_total").increment(1);
            self.handle.commit(&head, Operation::RequestRebuild).await?;
        }
        Ok(())
    }
}

fn compute_max_retired_bytes(cache: &Cache) -> usize {
    cache.peers.cluster.get_view().get_tombstone_limit_bytes() / RETIRED_TOMBSTONE_DIVISOR
}

/// Runs until the table is dropped.
pub(crate) async fn follow_head(cache: Arc<Cache>, table: Arc<TableState>) {
    let mut heads = table.handle.watch_head();
    let mut planned_generation = None;
    let first_head = heads.borrow().clone().filter(|_| cache.peers.is_query_node);
    // After a failure, queries read the paths that they need.
    let _prefetch = first_head.map(|head| {
        cache
            .resources
            .environment
            .spawn_scoped(async move { head.prefetch_file_paths().await.ok() })
    });
    loop {
        let Some(head) = heads.borrow_and_update().clone() else { break };
        table.get_view(&cache, &head);
        // Deltas borrow their memory until the next plan.
        let generation = head.get_generation().map(|it| (it.model.clone(), it.bases.clone()));
        if generation != planned_generation {
            let pending_model =
                table.get_pending_generation().map(|it| it.generation.model.clone());
            if generation.as_ref().is_some_and(|(model, _)| Some(model) == pending_model.as_ref()) {
                let task_cache = cache.clone();
                cache.resources.spawn_background(async move {
                    sleep(HANDOVER_DELAY).await;
                    task_cache.planner.request_plan();
                });
            } else {
                cache.planner.request_plan();
            }
            planned_generation = generation;
        }
        // An idle table keeps only a small future.
        table.head_load_calls.run_task(Box::pin(table.load_head(&cache))).await;
        table.release_unused(&cache);
        if heads.changed().await.is_err() {
            break;
        }
    }
    cache.close_table(table.handle.get_name());
    cache.planner.request_plan();
}
