//! The head and the snapshots of one table name: probes, announcements, replays and ages. Nothing here commits.

pub(crate) mod activation;
pub(crate) mod age;
pub(crate) mod delete_history;
pub(crate) mod entry_locks;
pub(crate) mod peers;
pub(crate) mod polling;
pub(crate) mod probe;
pub(crate) mod role;

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::time::Instant;
use vlake_cluster::Cluster;
use vlake_core::{Environment, Error, ErrorKind, FileId, Result, SnapshotId, catch_panic};

use crate::log::applied_entries::ReplayPurpose;
use crate::log::head::HeadCache;
use crate::log::objects::{Objects, REQUEST_CONCURRENCY};
use crate::log::replay_queue::ReplayQueue;
use crate::log::snapshot_caches::{SnapshotCache, exceeds_size};
use crate::log::{Body, Log, files};
use crate::reader::activation::Activation;
use crate::reader::age::ExpiryCache;
use crate::reader::entry_locks::EntryLocks;
use crate::reader::peers::Peers;
use crate::reader::polling::PollSchedule;
use crate::reader::probe::Prober;
use crate::state::State;
use crate::{CatalogOptions, DeletionVectors, Snapshot};

/// The most replayed snapshots that stay in memory for pinned queries.
const OLD_SNAPSHOT_COUNT: usize = 16;

/// Longer than the calls in flight, which may name a snapshot that has just been superseded.
const HISTORY_RELEASE_DELAY: Duration = Duration::from_secs(5);
/// The same for replayed snapshots while they have spare memory. A client pauses between its pinned searches.
const SPARE_MEMORY_RELEASE_DELAY: Duration = Duration::from_secs(60);

/// The calls of a table that never commit. Cheap to clone.
#[derive(Clone)]
pub struct TableReader {
    pub(crate) inner: Arc<ReaderInner>,
}

pub(crate) struct ReaderInner {
    pub log: Log,
    pub activation: Activation,
    pub peers: Option<Peers>,
    pub head: HeadCache,
    pub prober: Prober,
    pub entry_locks: EntryLocks,
    pub expiry_cache: ExpiryCache,
    old_snapshots: Arc<SnapshotCache>,
    replay_queue: ReplayQueue,
    old_snapshot_read_at: Mutex<Instant>,
    pub is_polling: AtomicBool,
    pub poll_schedule: PollSchedule,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SnapshotSummary {
    pub snapshot: SnapshotId,
    /// Since the Unix epoch, on the store's clock.
    pub written_at: Duration,
    pub operations: Vec<&'static str>,
}

impl TableReader {
    pub(crate) fn new(name: &str, objects: Arc<Objects>, cluster: Option<Cluster>) -> Self {
        objects.table_count.fetch_add(1, Ordering::Relaxed);
        let log = Log::new(name, objects);
        let replay_queue = ReplayQueue::new(log.objects.replay_limits.clone());
        let inner = ReaderInner {
            peers: cluster.map(|cluster| Peers::new(cluster, name)),
            head: HeadCache::new(log.clone()),
            log,
            activation: Activation::default(),
            prober: Prober::new(),
            entry_locks: EntryLocks::default(),
            expiry_cache: ExpiryCache::default(),
            old_snapshots: Arc::default(),
            replay_queue,
            old_snapshot_read_at: Instant::now().into(),
            is_polling: false.into(),
            poll_schedule: PollSchedule::default(),
        };
        Self { inner: Arc::new(inner) }
    }

    pub fn get_environment(&self) -> &Environment {
        &self.inner.log.objects.environment
    }

    pub fn get_options(&self) -> &CatalogOptions {
        &self.inner.log.objects.options
    }

    pub fn get_name(&self) -> &str {
        &self.inner.log.table
    }

    /// The newest snapshot that this node has read. It may be stale.
    pub fn get_cached_head(&self) -> Result<Snapshot> {
        self.inner.head.get_snapshot()
    }

    /// The cached head, if this node reaches all its peers. Their announcements then keep it nearly fresh.
    pub fn find_announced_head(&self) -> Option<Snapshot> {
        let peers = self.inner.peers.as_ref()?;
        self.get_cached_head().ok().filter(|_| peers.cluster.is_connected())
    }

    /// A snapshot that includes every commit that returned before the future's first poll, which
    /// requests the probe.
    pub async fn get_fresh_head(&self) -> Result<Snapshot> {
        self.refresh_head().await?;
        self.get_cached_head()
    }

    /// Returns once the cached head is newer than snapshot `id`. It starts no probe.
    pub async fn wait_for_newer_head(&self, id: SnapshotId) {
        self.inner.head.wait_for_id(id + 1).await;
    }

    /// Frees the snapshots other than the head that exceed this table's share of the memory and have
    /// not been needed lately.
    pub(crate) fn release_history(&self) {
        let objects = &self.inner.log.objects;
        let kept_count = objects.compute_snapshot_share();
        self.inner.head.release_snapshots(kept_count, HISTORY_RELEASE_DELAY);
        self.inner.log.trim_applied_entries();
        let mut old_snapshots = self.inner.old_snapshots.lock();
        let exceeds_size_share = exceeds_size(&old_snapshots, objects.compute_table_share_bytes());
        let exceeds_share =
            exceeds_size_share || kept_count < objects.options.recent_snapshot_count;
        let has_spare_memory =
            exceeds_size_share && objects.large_snapshot_caches.has_spare_memory();
        let delay =
            if has_spare_memory { SPARE_MEMORY_RELEASE_DELAY } else { HISTORY_RELEASE_DELAY };
        if exceeds_share && self.inner.old_snapshot_read_at.lock().elapsed() > delay {
            let evicted = std::mem::take(&mut *old_snapshots);
            drop((old_snapshots, evicted));
        }
    }

    /// The memory that the tombstones and deleted positions of the head and of the snapshots just before it take.
    pub fn measure_tombstone_bytes(&self) -> usize {
        self.inner.head.measure_tombstone_bytes()
    }

    /// For a snapshot that a client names. Fails with `SnapshotExpired` if it is past the retention,
    /// also where no GC round has expired it.
    pub async fn check_snapshot_age(&self, id: SnapshotId) -> Result<()> {
        let head = self.get_cached_head()?;
        if id >= head.get_id() {
            return Ok(());
        }
        check_unexpired(id, Box::pin(self.find_oldest_unexpired_snapshot(&head, id)).await?)
    }

    /// Fails with `SnapshotNotFound` or `SnapshotExpired`. Probes only if `id` is above the cached
    /// head, so a caller that must see a recent expiry calls [`Self::get_fresh_head`] first.
    pub async fn get_snapshot(&self, id: SnapshotId) -> Result<Snapshot> {
        if id > self.inner.head.get_id() {
            self.refresh_head().await?;
        }
        let head = self.get_cached_head()?;
        check_retained(&head, id)?;
        if id == head.get_id() {
            return Ok(head);
        }
        if let Some(snapshot) = self.inner.head.find_recent(id) {
            return Ok(snapshot);
        }
        *self.inner.old_snapshot_read_at.lock() = Instant::now();
        if let Some(snapshot) = self.find_old_snapshot(id) {
            return Ok(snapshot);
        }
        // A replay that has begun outlives a caller whose deadline passes, so that a later one finds its result.
        let (table, (sender, snapshot)) = (self.clone(), oneshot::channel());
        let (head_id, head_size_bytes) = (head.get_id(), head.get_delete_size_bytes());
        let delivery = self.inner.replay_queue.request_delivery(id);
        self.get_environment().spawn(async move {
            let queue = &table.inner.replay_queue;
            let _guard = queue.lock_snapshot(id).await;
            let replay = async || match sender.is_closed() {
                true => None,
                false => Some(catch_panic(table.replay_snapshot(id, head_id)).await.flatten()),
            };
            let result = match table.find_old_snapshot(id) {
                Some(snapshot) => Some(Ok(snapshot)),
                None => queue.run_replay(head_size_bytes, replay()).await,
            };
            if let Some(result) = result {
                sender.send(result).ok();
            }
        });
        tokio::select! {
            biased;
            snapshot = delivery.wait() => Ok(snapshot.clone()),
            result = snapshot => result.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down"))),
        }
    }

    fn find_old_snapshot(&self, id: SnapshotId) -> Option<Snapshot> {
        let mut snapshots = self.inner.old_snapshots.lock();
        let index = snapshots.iter().position(|snapshot| snapshot.get_id() == id)?;
        let snapshot = snapshots.remove(index)?;
        snapshots.push_back(snapshot.clone());
        Some(snapshot)
    }

    /// Also delivers the nearby snapshots that other callers wait for. They share most of its memory.
    async fn replay_snapshot(&self, id: SnapshotId, head_id: SnapshotId) -> Result<Snapshot> {
        let ReaderInner { log, old_snapshots, replay_queue, .. } = &*self.inner;
        // A replay from a cached snapshot also shares its tombstones' memory.
        let nearest = (old_snapshots.lock().iter())
            .filter(|snapshot| snapshot.get_id() < id)
            .max_by_key(|snapshot| snapshot.get_id())
            .map(|snapshot| snapshot.get_state().clone());
        let (log, own_snapshot) = (&log.with_purpose(ReplayPurpose::Read), &OnceLock::new());
        let deliver_state = move |state: &State| {
            let delivery = replay_queue.find_last_delivery(state.id..=state.id);
            let state = (state.id == id || delivery.is_some()).then(|| state.clone());
            async move {
                let Some(state) = state else { return };
                log.build_tombstone_tables(&state).await;
                let snapshot = Snapshot::new(state, log.objects.clone());
                self.insert_old_snapshot(&snapshot);
                if snapshot.get_id() == id {
                    own_snapshot.get_or_init(|| snapshot.clone());
                }
                if let Some((_, delivery)) = delivery {
                    delivery.set(snapshot).ok();
                }
            }
        };
        let replay = async {
            let start =
                log.load_start(id, nearest).await?.ok_or_else(|| log.create_order_error(id))?;
            if start.id == id {
                deliver_state(&start).await;
            }
            // A further snapshot has a later checkpoint, and one after `head_id` may belong to another table.
            let max_id = head_id.min(id + log.objects.options.checkpoint_interval).max(id);
            let last_id =
                replay_queue.find_last_delivery(id..=max_id).map_or(id, |(last_id, _)| last_id);
            log.replay_and_visit(start, last_id, deliver_state).await
        };
        match (replay.await.map(drop), own_snapshot.get()) {
            // After an error behind `id`, the other callers run their own replays.
            (_, Some(snapshot)) => Ok(snapshot.clone()),
            (result, None) => {
                let error = result.expect_err("a complete replay has passed `id`");
                Err(self.explain_missing_object(id, error).await)
            }
        }
    }

    fn insert_old_snapshot(&self, snapshot: &Snapshot) {
        let ReaderInner { log, old_snapshots, .. } = &*self.inner;
        let (mut snapshots, mut evicted) = (old_snapshots.lock(), Vec::new());
        evicted.extend(
            snapshots
                .iter()
                .position(|it| it.get_id() == snapshot.get_id())
                .and_then(|index| snapshots.remove(index)),
        );
        snapshots.push_back(snapshot.clone());
        while snapshots.len() > OLD_SNAPSHOT_COUNT
            || snapshots.len() > 1 && exceeds_size(&snapshots, log.objects.options.cache_size_bytes)
        {
            evicted.extend(snapshots.pop_front());
        }
        let exceeds_share = exceeds_size(&snapshots, log.objects.compute_table_share_bytes());
        // Freeing a snapshot can take long, so it happens outside the lock.
        drop((snapshots, evicted));
        if exceeds_share {
            let Objects { large_snapshot_caches, options, .. } = &*log.objects;
            large_snapshot_caches.add_cache(old_snapshots, options.cache_size_bytes);
        }
    }

    /// Turns an `ObjectNotFound` from a read on `snapshot` into `SnapshotExpired` or
    /// `TableNotFound` if a fresh head explains it. Returns any other error unchanged.
    pub async fn explain_read_error(&self, snapshot: &Snapshot, error: Error) -> Error {
        self.explain_missing_object(snapshot.get_id(), error).await
    }

    pub(crate) async fn explain_missing_object(&self, id: SnapshotId, error: Error) -> Error {
        if error.kind() != ErrorKind::ObjectNotFound {
            return error;
        }
        let head = self.get_fresh_head().await;
        head.and_then(|head| check_retained(&head, id)).err().unwrap_or(error)
    }

    /// The rows of `file_ids` that the folds and builds of `snapshot` have dropped, also where their
    /// tombstones are live.
    pub async fn get_dropped_rows(
        &self,
        snapshot: &Snapshot,
        file_ids: Range<FileId>,
    ) -> Result<DeletionVectors> {
        files::load_deletion_vectors(&self.inner.log.objects, snapshot.get_state(), file_ids).await
    }

    /// Fails with `Corrupt` if a marker proves that the log has lost the entry after `head_id`.
    pub async fn check_log_end(&self, head_id: SnapshotId) -> Result<()> {
        self.inner.log.check_end(head_id).await
    }

    /// Summaries of up to `limit` readable snapshots below `end`, newest first.
    pub async fn list_snapshots(
        &self,
        end: Option<SnapshotId>,
        limit: usize,
    ) -> Result<Vec<SnapshotSummary>> {
        let head = self.get_fresh_head().await?;
        let end = end.unwrap_or(SnapshotId::MAX).clamp(1, head.get_id() + 1);
        let ids = end.saturating_sub(limit as u64).max(head.get_oldest_snapshot())..=end - 1;
        let log = &self.inner.log;
        let write_times = stream::iter(ids.clone()).map(|id| log.get_write_time(id));
        let write_times = write_times.buffered(REQUEST_CONCURRENCY).boxed().try_collect::<Vec<_>>();
        // A zip of the streams would not poll the requests of one, whose timeouts run, while it awaits the other.
        let (operations, write_times) =
            future::try_join(self.list_operation_names(ids.clone()), write_times).await?;
        let mut summaries = Vec::new();
        for ((snapshot, written_at), operations) in ids.zip(write_times).zip(operations) {
            summaries.push(SnapshotSummary { snapshot, written_at, operations });
        }
        summaries.reverse();
        Ok(summaries)
    }

    async fn list_operation_names(
        &self,
        ids: RangeInclusive<SnapshotId>,
    ) -> Result<Vec<Vec<&'static str>>> {
        let (log, mut names) = (self.inner.log.with_purpose(ReplayPurpose::Read), Vec::new());
        let listing = log.stream_entries(ids.clone()).try_for_each(|loaded| {
            names.push(match loaded.entry.body {
                Body::CreateTable { .. } => vec!["create_table"],
                Body::DropTable { .. } => vec!["drop_table"],
                Body::Commands { .. } => {
                    loaded.commands.iter().map(|it| it.change.get_name()).collect()
                }
            });
            future::ok(())
        });
        match log.objects.replay_limits.run_inspection(listing).await {
            Ok(()) => Ok(names),
            Err(error) => {
                Err(self.explain_missing_object(ids.start() + names.len() as u64, error).await)
            }
        }
    }
}

fn check_retained(head: &Snapshot, id: SnapshotId) -> Result<()> {
    let (oldest, newest) = (head.get_oldest_snapshot(), head.get_id());
    if id > newest {
        let message = format!("snapshot {id} is newer than the newest snapshot, {newest}");
        return Err(Error::new(ErrorKind::SnapshotNotFound, message));
    }
    check_unexpired(id, oldest)
}

fn check_unexpired(id: SnapshotId, oldest: SnapshotId) -> Result<()> {
    if id < oldest {
        let message = format!("snapshot {id} has expired: oldest_snapshot is {oldest}");
        return Err(Error::new(ErrorKind::SnapshotExpired, message));
    }
    Ok(())
}
