//! The handle of one table name, and its reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::time::Instant;
use vlake_cluster::Cluster;
use vlake_core::{Environment, Error, ErrorKind, Result, SnapshotId};

use crate::age::ExpiryReading;
use crate::committer::Committer;
use crate::entry_locks::EntryLocks;
use crate::gc::Collector;
use crate::head::HeadCache;
use crate::lifecycle::dropped_keys::DroppedKeys;
use crate::log::{Body, Log};
use crate::objects::{Objects, REQUEST_CONCURRENCY};
use crate::peers::Peers;
use crate::polling::PollSchedule;
use crate::probe::Prober;
use crate::{CatalogOptions, Snapshot};

/// The number of replayed snapshots that stay in memory for pinned queries.
const OLD_SNAPSHOT_COUNT: usize = 16;

/// Longer than the calls in flight, which may name a snapshot that has just been superseded.
const HISTORY_RELEASE_DELAY: Duration = Duration::from_secs(5);

/// The log of one table name, across drops. Cheap to clone. Calls fail with `TableNotFound` while
/// the table is dropped; a table created again has another uuid.
#[derive(Clone)]
pub struct Table {
    pub(crate) inner: Arc<TableInner>,
}

pub(crate) struct TableInner {
    pub log: Log,
    pub peers: Option<Peers>,
    pub head: HeadCache,
    pub prober: Prober,
    pub entry_locks: EntryLocks,
    pub committer: Committer,
    pub collector: tokio::sync::Mutex<Collector>,
    pub dropped_keys: tokio::sync::Mutex<DroppedKeys>,
    pub expiry_reading: tokio::sync::Mutex<Option<ExpiryReading>>,
    old_snapshots: Cache<SnapshotId, Snapshot, UnitWeighter, FxBuildHasher>,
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

impl Table {
    pub(crate) fn new(name: &str, objects: Arc<Objects>, cluster: Option<Cluster>) -> Self {
        objects.table_count.fetch_add(1, Ordering::Relaxed);
        let log = Log {
            table: name.into(),
            objects,
            backup_record: Arc::default(),
            copy_progress: Arc::default(),
        };
        let (count, lifecycle) = (OLD_SNAPSHOT_COUNT, DefaultLifecycle::default());
        let inner = TableInner {
            peers: cluster.map(|cluster| Peers::new(cluster, name)),
            head: HeadCache::new(log.clone()),
            log,
            prober: Prober::new(),
            entry_locks: EntryLocks::default(),
            committer: Committer::new(),
            collector: Collector::default().into(),
            dropped_keys: DroppedKeys::default().into(),
            expiry_reading: None.into(),
            old_snapshots: Cache::with(count, count as u64, UnitWeighter, FxBuildHasher, lifecycle),
            old_snapshot_read_at: Instant::now().into(),
            is_polling: false.into(),
            poll_schedule: PollSchedule::default(),
        };
        Self { inner: Arc::new(inner) }
    }

    pub(crate) fn get_environment(&self) -> &Environment {
        &self.inner.log.objects.environment
    }

    pub(crate) fn get_options(&self) -> &CatalogOptions {
        &self.inner.log.objects.options
    }

    pub fn get_name(&self) -> &str {
        &self.inner.log.table
    }

    /// The newest snapshot that this node has read. It may be stale.
    pub fn get_cached_head(&self) -> Result<Snapshot> {
        self.inner.head.get_snapshot()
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
        let (objects, old_snapshots) = (&self.inner.log.objects, &self.inner.old_snapshots);
        let kept_count = objects.compute_snapshot_share();
        self.inner.head.release_snapshots(kept_count, HISTORY_RELEASE_DELAY);
        if kept_count < objects.options.recent_snapshot_count
            && self.inner.old_snapshot_read_at.lock().elapsed() > HISTORY_RELEASE_DELAY
        {
            old_snapshots.clear();
        }
    }

    /// The memory that the tombstones of the head and of the snapshots just before it take.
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
        check_unexpired(id, Box::pin(self.find_oldest_unexpired_snapshot(&head)).await?)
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
        if let Some(snapshot) = self.inner.old_snapshots.get(&id) {
            return Ok(snapshot);
        }
        // The replay outlives a caller whose deadline passes, so that a later one finds its result.
        let (table, (sender, snapshot)) = (self.clone(), oneshot::channel());
        self.get_environment().spawn(async move {
            let replay = table.replay_snapshot(id);
            sender.send(table.inner.old_snapshots.get_or_insert_async(&id, replay).await).ok();
        });
        snapshot.await.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down")))
    }

    async fn replay_snapshot(&self, id: SnapshotId) -> Result<Snapshot> {
        let (log, cached) = (&self.inner.log, self.inner.old_snapshots.iter());
        // A replay from a cached snapshot also shares its tombstones' memory.
        let nearest = cached.filter(|(other, _)| *other < id).max_by_key(|(other, _)| *other);
        let nearest = nearest.map(|(_, snapshot)| snapshot.get_state().clone());
        match log.load_state(id, nearest).await {
            Ok(state) => Ok(Snapshot::new(state, log.objects.clone())),
            Err(error) => Err(self.explain_missing_object(id, error).await),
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

    /// Summaries of up to `limit` readable snapshots below `end`, newest first.
    pub async fn list_snapshots(
        &self,
        end: Option<SnapshotId>,
        limit: usize,
    ) -> Result<Vec<SnapshotSummary>> {
        let head = self.get_fresh_head().await?;
        let ids = head.get_oldest_snapshot()..end.unwrap_or(SnapshotId::MAX).min(head.get_id() + 1);
        let summaries = stream::iter(ids.rev().take(limit)).map(|id| self.summarize_snapshot(id));
        summaries.buffered(REQUEST_CONCURRENCY).boxed().try_collect().await
    }

    async fn summarize_snapshot(&self, id: SnapshotId) -> Result<SnapshotSummary> {
        let log = &self.inner.log;
        let (entry, written_at) = future::try_join(log.read(id), log.get_write_time(id)).await?;
        let operations = match &entry.body {
            Body::CreateTable { .. } => vec!["create_table"],
            Body::DropTable { .. } => vec!["drop_table"],
            Body::Commands { .. } => match log.load_entry(entry).await {
                Ok(loaded) => loaded.commands.iter().map(|it| it.change.get_name()).collect(),
                Err(error) => return Err(self.explain_missing_object(id, error).await),
            },
        };
        Ok(SnapshotSummary { snapshot: id, written_at, operations })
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
