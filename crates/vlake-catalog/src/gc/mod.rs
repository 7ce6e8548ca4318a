//! A GC round: raise the watermarks by a commit, then delete what that has made unreachable.
//!
//! The commit orders the round against every writer. A round lists the index objects and only those
//! data files that the fence has just passed, so its cost does not depend on the number of files.

mod checkpoint_repair;
mod deletions;
pub(crate) mod lease;
mod orphans;
mod purge;
pub(crate) mod schedule;
pub(crate) mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{TryStreamExt, future};
use vlake_core::{Deadline, ErrorKind, Result, SnapshotId};

use crate::commit::lifecycle::DroppedTable;
use crate::gc::deletions::Deletions;
use crate::gc::lease::Leases;
use crate::inspection::reachability::{Extent, Reachability};
use crate::log::applied_entries::ReplayPurpose;
use crate::log::head::Head;
use crate::reader::age::Ages;
use crate::state::Watermarks;
use crate::state::command::Change;
use crate::state::paths::{BUCKET_SNAPSHOT_COUNT, Namespace, Scope, find_file_object_kind};
use crate::{Load, ObjectKind, Snapshot, TableWriter};
use tokio::sync::Mutex;

/// A round that overlaps with another node's can find its checkpoint deleted.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The least number of rounds in the time after which an idle load expires.
const LOAD_CHECK_COUNT: u32 = 24;
const DELETION_PAGE_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GcReport {
    pub oldest_snapshot: SnapshotId,
    pub deleted_object_count: u64,
}

/// What a node remembers between rounds. It only saves requests.
#[derive(Default)]
pub(crate) struct Collector {
    /// The fence below which this node has left no data bucket unswept.
    swept_fence: Option<SnapshotId>,
    /// `dropped_tables` has all tables that were dropped up to this entry.
    lifecycle_snapshot: SnapshotId,
    dropped_tables: Vec<DroppedTable>,
    /// The creation snapshots of those that this node has emptied.
    emptied_tables: BTreeSet<SnapshotId>,
}

impl Collector {
    /// The dropped tables whose objects this node has not deleted yet.
    fn list_waiting_tables(&self) -> impl Iterator<Item = &DroppedTable> {
        self.dropped_tables.iter().filter(|it| !self.emptied_tables.contains(&it.created_snapshot))
    }
}

pub(crate) struct Round {
    pub deleted_count: u64,
    /// The last change that the round has seen.
    pub last_change: SnapshotId,
    /// Without another change, nothing but the objects of failed writes becomes garbage for this long.
    pub idle_time: Duration,
}

impl TableWriter {
    /// The time from one round to the next on a table that changes.
    pub(crate) async fn get_gc_interval(&self, collector: &Mutex<Collector>) -> Duration {
        let collector = collector.lock().await;
        let options = self.get_options();
        // The next round reads the retention of a table that was dropped since the last one.
        if self.inner.head.get().get_lifecycle_snapshot() > collector.lifecycle_snapshot {
            return options.min_gc_interval;
        }
        let current = self.get_cached_head().ok();
        let current =
            current.map(|head| Duration::from_secs(head.get_settings().retention_seconds));
        let retention = collector.list_waiting_tables().map(|it| it.retention).chain(current).min();
        (retention.unwrap_or(Duration::MAX) / 10)
            .min(options.max_gc_interval)
            .max(options.min_gc_interval)
    }

    pub(crate) async fn run_gc_round(&self, collector: &Mutex<Collector>) -> Result<Round> {
        let mut collector = collector.lock().await;
        self.refresh_head().await?;
        self.ensure_writable().await?;
        let head = self.inner.head.get();
        let ages = self.read_ages(head.id).await?;
        let leases =
            Leases::from_listing(&ages.listing, ages.now, self.get_options().staging_grace);
        // These do not count as objects.
        let mut marker_deletions = self.attempt_deletions(leases.expired_paths).await;
        let (mut deletions, mut idle_time) = (Deletions::default(), Duration::MAX);
        if let Some(head) = &head.snapshot {
            let swept_fence = *collector.swept_fence.get_or_insert(head.get_fence());
            let head = self.raise_watermarks(head, &ages, leases.max_fence).await?;
            let (head, swept) = self.attempt_sweep(head, swept_fence).await?;
            deletions.merge(swept);
            if !deletions.has_failure() {
                collector.swept_fence = Some(head.get_fence());
            }
            self.delete_removed_files(&head, &mut deletions).await?;
            let markers = self.list_expired_markers(&ages, head.get_oldest_snapshot()).await?;
            marker_deletions.merge(self.attempt_deletions(markers).await);
            // Later snapshots have the rows and the index of the oldest, so their expiry frees nothing.
            if head.get_oldest_snapshot() < head.get_state().last_operation_snapshot {
                idle_time = self.estimate_time_until_expiry(&ages, &head).await?;
            }
            if head.iterate_loads().any(|(_, load)| !head.is_load_inactive(load)) {
                idle_time = idle_time.min(self.get_options().key_retention / LOAD_CHECK_COUNT);
            }
        }
        // After the sweep, so that the loss of an old entry does not stop that.
        self.find_dropped_tables(&mut collector, &head).await?;
        deletions.merge(self.empty_dropped_tables(&mut collector, &ages).await?);
        let deleted_count = marker_deletions.into_result().and(deletions.into_result())?;
        metrics::counter!("vlake_gc_rounds_total").increment(1);
        metrics::counter!("vlake_gc_deleted_objects_total").increment(deleted_count);
        if collector.list_waiting_tables().next().is_some() {
            idle_time = Duration::ZERO;
        }
        Ok(Round { deleted_count, last_change: head.get_last_change(), idle_time })
    }

    /// Returns a head that has the raised watermarks, unless the retention has risen meanwhile.
    async fn raise_watermarks(
        &self,
        head: &Snapshot,
        ages: &Ages,
        max_fence: SnapshotId,
    ) -> Result<Snapshot> {
        let (options, old) = (self.get_options(), head.get_state().watermarks);
        let retention = Duration::from_secs(head.get_settings().retention_seconds);
        let (oldest_snapshot, fence, oldest_key_snapshot) = future::try_join3(
            self.find_snapshot_older_than(ages, retention, old.oldest_snapshot),
            self.find_snapshot_older_than(ages, options.staging_grace, old.fence),
            self.find_snapshot_older_than(ages, options.key_retention, old.oldest_key_snapshot),
        )
        .await?;
        let mut fence = fence.min(max_fence).max(old.fence);
        // What was staged up to a purge's publication must go with its snapshots, however young it is.
        fence = fence.max(head.get_state().find_expired_purge(oldest_snapshot).unwrap_or(0));
        // A load that made the head expires only by a later round, because a watermark precedes its commit.
        let is_idle =
            |load: &Load| !head.is_load_inactive(load) && load.last_snapshot <= oldest_key_snapshot;
        let has_idle_load = oldest_key_snapshot > old.oldest_key_snapshot
            && head.iterate_loads().any(|(_, load)| is_idle(load));
        // This commit is a snapshot that the fence will pass too. If that alone caused another, an
        // idle table would get a commit in every round.
        if oldest_snapshot == old.oldest_snapshot
            && fence < old.fence + options.checkpoint_interval
            && !has_idle_load
        {
            return Ok(head.clone());
        }
        let watermarks = Watermarks { oldest_snapshot, fence, oldest_key_snapshot };
        let change = Change::RaiseWatermarks { watermarks, retention_seconds: retention.as_secs() };
        match self.submit(head, change, None, Deadline::NONE).await {
            Err(error) if error.kind() != ErrorKind::Conflict => Err(error),
            _ => self.get_cached_head(),
        }
    }

    /// Deletes the files that vlake wrote and that no retained snapshot has, and records the sweep, so
    /// that no later round or other node repeats it, unless one of the round's `deletions` has failed.
    async fn delete_removed_files(&self, head: &Snapshot, deletions: &mut Deletions) -> Result<()> {
        let oldest_snapshot = head.get_oldest_snapshot();
        let garbage = head.get_state().removals.list_garbage(oldest_snapshot);
        let mut file_ids = garbage.iterate_ranges().flatten().peekable();
        while file_ids.peek().is_some() {
            let paths = file_ids.by_ref().take(DELETION_PAGE_SIZE).map(|id| head.get_file_path(id));
            let mut paths = future::try_join_all(paths).await?;
            paths.retain(|path| head.get_state().get_namespace().parse_scope(path).is_some());
            deletions.merge(self.attempt_deletions(paths).await);
        }
        if !deletions.has_failure() && (!garbage.is_empty() || is_purge_expired(head)) {
            self.submit(head, Change::RecordSweep { oldest_snapshot }, None, Deadline::NONE)
                .await?;
        }
        Ok(())
    }

    /// Also returns the head that it has swept by. Its oldest snapshot may be one that a backup has leased.
    pub(crate) async fn sweep_with_retries(
        &self,
        head: Snapshot,
        swept_fence: SnapshotId,
    ) -> Result<(Snapshot, u64)> {
        let (head, deletions) = self.attempt_sweep(head, swept_fence).await?;
        Ok((head, deletions.into_result()?))
    }

    async fn attempt_sweep(
        &self,
        mut head: Snapshot,
        swept_fence: SnapshotId,
    ) -> Result<(Snapshot, Deletions)> {
        for _ in 1..MAX_ATTEMPT_COUNT {
            let error = match self.sweep_beside_backups(&head, swept_fence).await {
                Ok(swept) => return Ok(swept),
                Err(error) => self.explain_missing_object(head.get_oldest_snapshot(), error).await,
            };
            if error.kind() != ErrorKind::SnapshotExpired {
                return Err(error);
            }
            head = self.get_cached_head()?;
        }
        self.sweep_beside_backups(&head, swept_fence).await
    }

    async fn sweep_beside_backups(
        &self,
        head: &Snapshot,
        swept_fence: SnapshotId,
    ) -> Result<(Snapshot, Deletions)> {
        for id in self.list_leased_snapshots(head).await? {
            let head = self.inner.log.override_oldest_snapshot(head, id);
            match self.sweep_objects(&head, swept_fence).await {
                // Its holder was paused, and has renewed it after a round had swept that snapshot.
                Err(error) if error.is_damage() => tracing::info!(id, %error, "ignoring a lease"),
                result => return Ok((head, result?)),
            }
        }
        Ok((head.clone(), self.sweep_objects(head, swept_fence).await?))
    }

    async fn sweep_objects(&self, head: &Snapshot, swept_fence: SnapshotId) -> Result<Deletions> {
        let log = self.inner.log.with_purpose(ReplayPurpose::Collection);
        let reachability = Reachability::compute(&log, head, Extent::Fence).await?;
        let namespace = head.get_state().get_namespace();
        let directory = namespace.get_object_directory();
        let mut deletions = self.sweep_directory(head, &reachability, &directory).await?;

        // The uploads of failed writes may hold purged rows, in any bucket.
        let swept_fence = if is_purge_expired(head) { 0 } else { swept_fence };
        let get_bucket =
            |id: SnapshotId| id.max(namespace.created_snapshot) / BUCKET_SNAPSHOT_COUNT;
        let (first, last) = (get_bucket(0), get_bucket(head.get_fence()));
        let mut buckets: BTreeSet<u64> = (get_bucket(swept_fence)..=last).collect();
        // One more at random, for uploads that ended after their bucket was swept.
        buckets.insert(first + self.get_environment().generate_u64() % (last - first + 1));
        for bucket in buckets {
            let directory = namespace.get_bucket_directory(bucket);
            deletions.merge(self.sweep_directory(head, &reachability, &directory).await?);
        }
        Ok(deletions)
    }

    async fn sweep_directory(
        &self,
        head: &Snapshot,
        reachability: &Reachability,
        directory: &str,
    ) -> Result<Deletions> {
        let (namespace, fence) = (head.get_state().get_namespace(), head.get_fence());
        let mut garbage = Vec::new();
        let mut file_objects: BTreeMap<String, SnapshotId> = BTreeMap::new();
        let mut listing = self.inner.log.objects.store.list(directory);
        while let Some(object) = listing.try_next().await? {
            let path = object.path;
            let Some(scope) = namespace.parse_scope(&path) else { continue };
            match (find_file_object_kind(&path), scope) {
                // A file index goes when its watermark expires, which need not wait for the fence.
                (Some(kind), Scope::Staged(seen)) => {
                    let is_index = kind == ObjectKind::FileIndex;
                    if seen < if is_index { head.get_oldest_snapshot() } else { fence } {
                        file_objects.insert(path, seen);
                    }
                }
                _ if reachability.is_garbage(&path, scope) => garbage.push(path),
                _ => {}
            }
        }
        if !file_objects.is_empty() {
            let staged_snapshots = file_objects.values().copied().collect();
            let mut chunks = reachability.stream_file_objects(Some(&staged_snapshots));
            while let Some(chunk) = chunks.try_next().await? {
                for (object, is_retained) in chunk {
                    let listed = file_objects.remove_entry(&*object.path);
                    garbage.extend(listed.filter(|_| !is_retained).map(|(path, _)| path));
                }
            }
        }
        // The rest was never committed, and below the fence it never will be.
        garbage.extend(file_objects.into_iter().filter(|(_, seen)| *seen < fence).map(|it| it.0));
        Ok(self.attempt_deletions(garbage).await)
    }

    /// Reads only the drops. Each creation but the first directly follows one.
    async fn find_dropped_tables(&self, collector: &mut Collector, head: &Head) -> Result<()> {
        let last = head.get_lifecycle_snapshot();
        let (mut id, mut found) = (last - u64::from(head.snapshot.is_some()), Vec::new());
        while id > collector.lifecycle_snapshot {
            let (_, created_snapshot, dropped) = self.read_lifecycle_entry(id).await?;
            found.extend(dropped);
            id = created_snapshot.saturating_sub(1);
        }
        collector.dropped_tables.extend(found);
        collector.lifecycle_snapshot = last;
        Ok(())
    }

    /// Deletes the objects of the tables that were dropped longer ago than their retention. No
    /// snapshot of them can be read and no operation on them can commit, so this needs no commit.
    async fn empty_dropped_tables(
        &self,
        collector: &mut Collector,
        ages: &Ages,
    ) -> Result<Deletions> {
        let tables = &collector.dropped_tables;
        // One is listed again at random, for uploads that ended after it was emptied.
        let repeated_index = self.get_environment().generate_u64() as usize % tables.len().max(1);
        let mut deletions = Deletions::default();
        for (index, table) in tables.iter().enumerate() {
            let DroppedTable { created_snapshot, dropped_snapshot, retention } = *table;
            let is_due = if collector.emptied_tables.contains(&created_snapshot) {
                index == repeated_index
            } else {
                let floor = dropped_snapshot - 1;
                self.find_snapshot_older_than(ages, retention, floor).await? > floor
            };
            if is_due {
                let namespace = Namespace { table: self.get_name(), created_snapshot };
                let table_deletions = self.empty_namespace(namespace).await?;
                if !table_deletions.has_failure() {
                    collector.emptied_tables.insert(created_snapshot);
                }
                deletions.merge(table_deletions);
            }
        }
        Ok(deletions)
    }

    pub(crate) async fn empty_namespace(&self, namespace: Namespace<'_>) -> Result<Deletions> {
        let mut deletions = Deletions::default();
        for directory in [namespace.get_object_directory(), namespace.get_data_directory()] {
            let mut pages = self.inner.log.objects.store.list(&directory).try_chunks(1024);
            while let Some(page) = pages.try_next().await.map_err(|error| error.1)? {
                let paths = page.into_iter().map(|object| object.path);
                let paths = paths.filter(|path| namespace.parse_scope(path).is_some());
                deletions.merge(self.attempt_deletions(paths.collect()).await);
            }
        }
        Ok(deletions)
    }
}

/// Whether a purge waits only for a sweep.
fn is_purge_expired(head: &Snapshot) -> bool {
    head.get_state().find_expired_purge(head.get_oldest_snapshot()).is_some()
}
