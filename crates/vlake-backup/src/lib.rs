//! Copies a table to another store. The copy's log is a prefix of the table's, so a further backup
//! only adds to it. A backup takes these steps, and the copy changes for its readers only in the fourth:
//!
//! 1. It takes a lease, so that GC keeps the objects of the snapshots that are retained now.
//! 2. It decides whether to refuse the destination, without writing to it.
//! 3. It reads each object of those snapshots in the copy against its checksums, and copies the ones
//!    that fail.
//! 4. It syncs the copy, and adds the new entries to the copy's log, [atomically](vlake_catalog::copy::Import).
//! 5. It deletes from the copy what the table no longer retains, and syncs the deletions.

mod content;
mod entries;
mod registered;
mod verify;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future};
use parking_lot::Mutex;
use vlake_catalog::copy::{
    BackupLease, BackupRecord, CreateFileCheck, Export, Replica, RetainedObject,
};
use vlake_catalog::{Snapshot, Table};
use vlake_core::{Error, ErrorKind, FileId, MemoryBudget, Result, SnapshotId};
use vlake_storage::{StallMonitor, Store, reject_failed_writeback};

use crate::content::{
    check_content, confirm_miss, copy_content, estimate_memory_bytes, is_loss, read_trailer,
};
use crate::registered::is_replaceable;
pub use crate::verify::{verify_checksums, verify_copied_snapshots};

/// For how long a backup waits for a destination that does not answer.
pub const DESTINATION_TIMEOUT: Duration = Duration::from_secs(600);
const REQUEST_CONCURRENCY: usize = 32;
/// A round fails if its lease has lapsed, or if another backup has extended the copy meanwhile.
const MAX_ROUND_COUNT: usize = 3;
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
    replica: Replica,
    check_path: Box<CheckPath>,
    create_check: CreateFileCheck,
    shared_memory: MemoryBudget,
    stall_monitor: StallMonitor,
    report: Mutex<BackupReport>,
    /// The objects that were in the copy before the round read its head, and that it has not found in a
    /// retained snapshot. An interrupted backup of a lost history leaves those that no fence passes.
    orphan_paths: Mutex<BTreeSet<String>>,
}

/// One attempt, with one head.
struct Round<'a> {
    backup: &'a Backup,
    source: &'a Table,
    destination: &'a Table,
    export: Export,
    /// The last entry of the copy.
    copied_id: SnapshotId,
    /// An earlier backup has checked the paths of the files before this one.
    copied_file_id_end: FileId,
}

/// Replaces only objects of `destination` that an earlier backup of this table has written. Files
/// in read-only sources are not copied.
pub async fn back_up_table(
    table: &Table,
    destination: BackupDestination,
    create_check: CreateFileCheck,
    shared_memory: MemoryBudget,
) -> Result<BackupReport> {
    let BackupDestination { store, check_path } = destination;
    let replica = Replica::new(table, store.clone());
    let stall_monitor =
        StallMonitor::for_destination(store, shared_memory.clone(), DESTINATION_TIMEOUT);
    let (report, orphan_paths) = Default::default();
    let backup = Backup {
        replica,
        check_path,
        create_check,
        shared_memory,
        stall_monitor,
        report,
        orphan_paths,
    };
    let mut round_count = 0;
    loop {
        round_count += 1;
        let copied_id = backup.replica.find_last_entry().await?;
        let unfenced_paths =
            backup.replica.list_unfenced_objects(&table.get_cached_head()?).await?;
        *backup.orphan_paths.lock() = unfenced_paths;
        let (head, lease) = table.lease_retained_snapshots().await?;
        let is_last = round_count == MAX_ROUND_COUNT;
        let round = backup.run_round(table, copied_id, &head, &lease, is_last);
        let result = Box::pin(round).await;
        lease.release().await;
        let Err(error) = result else { return Ok(backup.report.into_inner()) };
        let has_changed = error.kind() == ErrorKind::Conflict
            || error.is_damage() && table.get_fresh_head().await?.get_id() > head.get_id();
        if has_changed && !is_last {
            continue;
        }
        return Err(match error.kind() {
            ErrorKind::Conflict => Error::unavailable(error.to_string()),
            _ if error.is_damage() => Error::corrupt(format!(
                "{error}. Verify and repair table {}, and repeat the backup",
                table.get_name()
            )),
            _ => error,
        });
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
            let size_bytes = estimate_memory_bytes(object);
            let _reservations = self.shared_memory.reserve_background(size_bytes).await;
            start_work().await
        };
        self.stall_monitor.run_restartable(PROBE_PATH, || true, run_work).await
    }

    async fn run_round(
        &self,
        table: &Table,
        copied_id: SnapshotId,
        head: &Snapshot,
        lease: &BackupLease,
        is_last: bool,
    ) -> Result<()> {
        let (copy, export) = (self.replica.get_table(), Export::new(table, head).await?);
        // A damaged copy may not open until this backup has repaired it.
        let copied_head = match copy.get_fresh_head().await {
            Err(error) if error.is_damage() || error.kind() == ErrorKind::TableNotFound => None,
            copied_head => Some(copied_head?),
        };
        let round = Round {
            backup: self,
            source: table,
            destination: copy,
            export,
            copied_id,
            copied_file_id_end: copied_head.as_ref().map_or(0, Snapshot::get_next_file_id),
        };
        if copied_head.is_some_and(|it| it.get_uuid() != head.get_uuid()) {
            return Err(round.create_history_error(copied_id));
        }
        let damaged_entries = round.compare_entries().await?;
        self.replica.check_inactive().await?;
        round.check_registered_files().await?;

        round.repair_entries(damaged_entries).await?;
        round.copy_objects().await?;
        // If the lease has lapsed, as during a pause of the node, GC has deleted what seems lost.
        let leased_id = head.get_oldest_snapshot();
        if !is_last
            && (round.export.has_lost_objects()
                || round.export.get_head().get_oldest_snapshot() > leased_id)
            && table.get_fresh_head().await?.get_oldest_snapshot() > leased_id
        {
            return Err(Error::conflict(format!("snapshot {leased_id} expired during the backup")));
        }
        let (snapshot, oldest_snapshot) =
            (head.get_id(), round.export.find_oldest_snapshot().await?);
        let record = BackupRecord { placeholder_id: copied_id + 1, snapshot, oldest_snapshot };
        let import = round.stage_entries(record).await?;
        lease.release().await;
        let lost_paths = round.export.list_lost_paths();
        self.replica.record_omissions(head, &lost_paths).await?;
        // Another program may have written the objects that were intact, without syncing them.
        copy.get_store().sync_all().await.map_err(reject_failed_writeback)?;
        if copied_id < snapshot {
            import.commit(self.replica.check_inactive()).await?;
        } else {
            self.replica.write_record(record).await?;
        }

        self.replica.delete_garbage(head, oldest_snapshot).await?;
        // A concurrent backup may need them if it has another history, which the commit has excluded, or if
        // it has a later head, which no table has but the original of an inactive one.
        if copied_id < snapshot
            && oldest_snapshot == head.get_oldest_snapshot()
            && table.accepts_repairs().await?
        {
            let orphan_paths = std::mem::take(&mut *self.orphan_paths.lock());
            self.replica.delete_orphans(head, orphan_paths).await?;
        }
        // A power loss must not bring back the rows of a purge.
        copy.get_store().sync_all().await.map_err(reject_failed_writeback)?;
        let mut report = self.report.lock();
        (report.snapshot, report.oldest_snapshot) = (snapshot, oldest_snapshot);
        report.damaged_paths = lost_paths;
        Ok(())
    }
}

impl Round<'_> {
    async fn copy_objects(&self) -> Result<()> {
        let copy = |it: RetainedObject| async move {
            self.backup.orphan_paths.lock().remove(&**it.get_path());
            match self.backup.run_with_memory(&it, || self.copy_object(&it)).await {
                Err(error) if is_loss(&it, &error) => self.export.add_lost_object(it, error),
                result => result,
            }
        };
        let copies = self.export.stream_objects().map_ok(copy);
        copies.try_buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
    }

    /// Fails with [a loss](is_loss) if the copy lacks the content, and cannot get it.
    async fn copy_object(&self, object: &RetainedObject) -> Result<()> {
        let (source, destination) = (self.source, self.destination);
        let create_check = self.backup.create_check;
        let is_intact = match self.check_copy(object).await {
            Err(error) if !error.is_damage() && !is_replaceable(object, &error) => {
                return Err(error);
            }
            Err(error) if error.kind() == ErrorKind::Corrupt => {
                self.check_replacement(object, error).map(|()| false)?
            }
            result => result.is_ok(),
        };
        let copy = async {
            if is_intact {
                let trailers = [source, destination].map(|it| read_trailer(object, it));
                if let [left, right] = &future::try_join_all(trailers).await?[..]
                    && left == right
                {
                    return Ok(None);
                }
            }
            // A purge of the activated copy may be the reason why the object is absent.
            self.backup.replica.check_inactive().await?;
            let start_copy = || copy_content(object, source, destination, create_check);
            confirm_miss(object, &**source.get_store(), start_copy).await.map(Some)
        };
        let size_bytes = match copy.await {
            Err(error) if is_loss(object, &error) && is_intact => None,
            size_bytes => size_bytes?,
        };
        let Some(size_bytes) = size_bytes else { return Ok(()) };
        self.backup.report.lock().add_object(size_bytes);
        match check_content(object, destination, create_check).await {
            Err(error) if is_loss(object, &error) => Err(Error::unavailable(format!(
                "the destination does not return what the backup has written: {error}"
            ))),
            result => result.map(drop),
        }
    }
}
