//! Copies a table to another store. The copy's log is a prefix of the table's, so a further backup
//! only adds to it. A backup takes these steps, and the copy changes for its readers only in the fourth:
//!
//! 1. It takes a lease, so that GC keeps the objects of the snapshots that are retained now.
//! 2. It decides whether to refuse the destination, without writing to it.
//! 3. It reads each object of those snapshots in the copy against its checksums, and copies the ones
//!    that fail.
//! 4. It adds the new entries to the copy's log, [atomically](import).
//! 5. It deletes from the copy what the table no longer retains.

mod content;
mod entries;
mod import;
mod losses;
mod orphans;
mod registered;
mod verify;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future};
use parking_lot::Mutex;
use vlake_core::{Error, ErrorKind, FileId, MemoryBudget, Result, SnapshotId};
use vlake_storage::{StallMonitor, Store, is_damaged_or_unreadable};

pub use self::content::{ContentCheck, CreateFileCheck};
use self::content::{RetainedObject, stream_retained_objects};
pub(crate) use self::import::BackupRecord;
use self::losses::Losses;
use crate::gc::lease::BackupLease;
use crate::gc::reachability::Reachability;
use crate::log::Log;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::{Catalog, CatalogOptions, Snapshot, Table};

/// A round fails if its lease has lapsed, or if another backup has extended the copy meanwhile.
const MAX_ROUND_COUNT: usize = 3;
/// A backup reads most catalog objects of the copy once.
const CACHE_SIZE_BYTES: usize = 1 << 20;
/// No object has this path, so its reads lock no key that a backup writes.
const PROBE_PATH: &str = "_checks/probe";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupReport {
    pub snapshot: SnapshotId,
    pub oldest_snapshot: SnapshotId,
    /// What this call has written, with the log entries.
    pub object_count: u64,
    pub size_bytes: u64,
    /// Objects that the table has lost, and without which the copy's snapshots can be read.
    pub damaged_paths: Vec<Arc<str>>,
}

impl BackupReport {
    fn add_object(&mut self, size_bytes: u64) {
        self.object_count += 1;
        self.size_bytes += size_bytes;
    }
}

/// Fails if a backup must not write a registered file to this path of its destination.
type CheckPath = dyn Fn(&str) -> Result<()> + Send + Sync;

pub struct BackupDestination {
    pub store: Arc<dyn Store>,
    pub check_path: Box<CheckPath>,
}

/// What the rounds of a backup share.
struct Backup {
    destination: BackupDestination,
    create_check: CreateFileCheck,
    shared_memory: MemoryBudget,
    stall_monitor: StallMonitor,
    report: Mutex<BackupReport>,
}

/// One attempt, with one head.
struct Round<'a> {
    backup: &'a Backup,
    source: &'a Log,
    destination: &'a Log,
    /// Its oldest snapshot is the first from which the log can be replayed.
    head: &'a Snapshot,
    reachability: Reachability,
    /// The last entry of the copy.
    copied_id: SnapshotId,
    /// An earlier backup has checked the paths of the files before this one.
    copied_file_id_end: FileId,
    losses: Mutex<Losses>,
}

impl Table {
    /// Replaces only objects of `destination` that an earlier backup of this table has written. Files
    /// in read-only sources are not copied.
    pub async fn back_up(
        &self,
        destination: BackupDestination,
        create_check: CreateFileCheck,
        shared_memory: MemoryBudget,
    ) -> Result<BackupReport> {
        let environment = self.get_environment().clone();
        let options =
            CatalogOptions { cache_size_bytes: CACHE_SIZE_BYTES, ..self.get_options().clone() };
        let catalog = Catalog::new(environment, destination.store.clone(), None, options);
        let copy = catalog.insert_table(self.get_name());
        let (stall_monitor, report) =
            (StallMonitor::new(destination.store.clone()), Mutex::default());
        let backup = Backup { destination, create_check, shared_memory, stall_monitor, report };
        let mut round_count = 0;
        loop {
            round_count += 1;
            copy.inner.log.complete_last_import(0).await?;
            let copied_id = entries::find_last_entry(&copy.inner.log).await?;
            let (head, lease) = self.lease_retained_snapshots().await?;
            let is_last = round_count == MAX_ROUND_COUNT;
            let round = backup.run_round(self, &copy, copied_id, &head, &lease, is_last);
            let result = Box::pin(round).await;
            lease.release().await;
            let Err(error) = result else { return Ok(backup.report.into_inner()) };
            let has_changed = error.kind() == ErrorKind::Conflict
                || error.is_damage() && self.get_fresh_head().await?.get_id() > head.get_id();
            if has_changed && !is_last {
                continue;
            }
            return Err(match error.kind() {
                ErrorKind::Conflict => Error::unavailable(error.to_string()),
                _ if error.is_damage() => Error::corrupt(format!(
                    "{error}. Verify and repair table {}, and repeat the backup",
                    self.get_name()
                )),
                _ => error,
            });
        }
    }
}

impl Backup {
    /// A large request may wait for the memory, so it is held for one object at a time, and not while
    /// the destination stalls.
    async fn run_with_memory<T, Work: Future<Output = Result<T>>>(
        &self,
        object: &RetainedObject,
        start_work: impl Fn() -> Work,
    ) -> Result<T> {
        let run_work = || async {
            let size_bytes = object.estimate_memory_bytes();
            let _reservations = self.shared_memory.reserve_background(size_bytes).await;
            start_work().await
        };
        self.stall_monitor.run_restartable(PROBE_PATH, || true, run_work).await
    }

    async fn run_round(
        &self,
        table: &Table,
        copy: &Table,
        copied_id: SnapshotId,
        head: &Snapshot,
        lease: &BackupLease,
        is_last: bool,
    ) -> Result<()> {
        let (source, destination) = (&table.inner.log, &copy.inner.log);
        table.check_log_end(head.get_id()).await?;
        // A damaged copy may not open until this backup has repaired it.
        let copied_head = match copy.get_fresh_head().await {
            Err(error) if error.is_damage() || error.kind() == ErrorKind::TableNotFound => None,
            copied_head => Some(copied_head?),
        };
        let mut losses = Losses::default();
        let (replayable_head, reachability) = losses.skip_lost_history(source, head).await?;
        let round = Round {
            backup: self,
            source,
            destination,
            head: &replayable_head,
            reachability,
            copied_id,
            copied_file_id_end: copied_head.as_ref().map_or(0, Snapshot::get_next_file_id),
            losses: losses.into(),
        };
        if copied_head.is_some_and(|it| it.get_uuid() != head.get_uuid()) {
            return Err(round.create_history_error(copied_id));
        }
        let damaged_entries = round.compare_entries().await?;
        round.check_registered_files().await?;

        round.repair_entries(damaged_entries).await?;
        round.copy_objects().await?;
        let mut losses = std::mem::take(&mut *round.losses.lock());
        // If the lease has lapsed, as during a pause of the node, GC has deleted what seems lost.
        let leased_id = head.get_oldest_snapshot();
        if !is_last
            && (losses.has_objects() || round.head.get_oldest_snapshot() > leased_id)
            && table.get_fresh_head().await?.get_oldest_snapshot() > leased_id
        {
            return Err(Error::conflict(format!("snapshot {leased_id} expired during the backup")));
        }
        let (snapshot, oldest_snapshot) =
            (head.get_id(), losses.find_oldest_snapshot(source, round.head).await?);
        let record = BackupRecord { placeholder_id: copied_id + 1, snapshot, oldest_snapshot };
        let import = round.stage_entries(record).await?;
        lease.release().await;
        if copied_id < snapshot {
            import.commit().await?;
        } else {
            destination.write_backup_record(record).await?;
        }

        // An earlier backup may have stopped before its sweep, so this one lists all buckets.
        let sweep_from =
            |id| copy.sweep_with_retries(destination.override_oldest_snapshot(head, id), 0);
        // The copy keeps the objects of earlier snapshots if it can, since a repair of the table needs them.
        match sweep_from(head.get_oldest_snapshot()).await {
            Err(error) if error.is_damage() && oldest_snapshot > head.get_oldest_snapshot() => {
                sweep_from(oldest_snapshot).await?
            }
            result => result?,
        };
        destination.delete_bundles(snapshot).await?;
        let mut report = self.report.lock();
        (report.snapshot, report.oldest_snapshot) = (snapshot, oldest_snapshot);
        round.losses.into_inner().reported_paths.iter().for_each(|path| losses.report_path(path));
        report.damaged_paths = losses.reported_paths;
        Ok(())
    }
}

impl Round<'_> {
    async fn copy_objects(&self) -> Result<()> {
        let copy = |it: RetainedObject| async move {
            match self.backup.run_with_memory(&it, || self.copy_object(&it)).await {
                Err(error) if it.is_loss(&error) => {
                    self.losses.lock().add_object(self.head, it, error)
                }
                result => result,
            }
        };
        let copies = stream_retained_objects(&self.reachability).map_ok(copy);
        copies.try_buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
    }

    /// Fails with [a loss](RetainedObject::is_loss) if the copy lacks the content, and cannot get it.
    async fn copy_object(&self, object: &RetainedObject) -> Result<()> {
        let (source, destination) = (&*self.source.objects, &*self.destination.objects);
        let create_check = self.backup.create_check;
        let is_intact = match self.check_copy(object).await {
            Err(error) if !error.is_damage() && !object.is_replaceable(&error) => {
                return Err(error);
            }
            Err(error) if error.kind() == ErrorKind::Corrupt => {
                self.check_replacement(object, error).map(|()| false)?
            }
            result => result.is_ok(),
        };
        let copy = async {
            if is_intact {
                let trailers = [source, destination].map(|it| object.read_trailer(it));
                if let [left, right] = &future::try_join_all(trailers).await?[..]
                    && left == right
                {
                    return Ok(None);
                }
            }
            let start_copy = || object.copy(source, destination, create_check);
            object.confirm_miss(&*source.store, start_copy).await.map(Some)
        };
        let size_bytes = match copy.await {
            Err(error) if object.is_loss(&error) && is_intact => None,
            size_bytes => size_bytes?,
        };
        let Some(size_bytes) = size_bytes else { return Ok(()) };
        self.backup.report.lock().add_object(size_bytes);
        match object.check(destination, create_check).await {
            Err(error) if object.is_loss(&error) => Err(Error::unavailable(format!(
                "the destination does not return what the backup has written: {error}"
            ))),
            result => result.map(drop),
        }
    }
}

impl RetainedObject {
    /// A read begins with a lookup of metadata, for which MinIO also misses an object that too few of its
    /// drives hold. So this fails with `ObjectNotFound` only if `store` does not list the object either.
    async fn confirm_miss<Read: Future<Output = Result<u64>>>(
        &self,
        store: &dyn Store,
        start_read: impl Fn() -> Read,
    ) -> Result<u64> {
        let is_miss = |error: &Error| error.kind() == ErrorKind::ObjectNotFound;
        match start_read().await {
            Err(error) if is_miss(&error) && store.has_blocking_reads() => {}
            result => return result,
        }
        // Unlike `Store::get`, a range read confirms its miss without rewriting the object.
        store.get_range(self.get_path(), 0..1).await?;
        match start_read().await {
            Err(error) if is_miss(&error) => Err(create_intermittent_miss_error(error)),
            result => result,
        }
    }

    /// Whether the backup treats the object as lost after `error`. An unreadable data file or index object
    /// can stay so, whereas the read of a catalog object repairs it once its drives are online.
    fn is_loss(&self, error: &Error) -> bool {
        let cause = error.get_source::<Error>().unwrap_or(error);
        error.is_damage() || self.object.size_bytes.is_some() && is_damaged_or_unreadable(cause)
    }
}

fn create_intermittent_miss_error(damage: Error) -> Error {
    Error::unavailable("only some reads of the store find an object").with_source(damage)
}
