//! A write's side of the row locks: when it takes one, how it waits for those of others, and their release.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};
use vlake_core::{Deadline, FileId, Result, SnapshotId};

use crate::state::row_locks::RowLock;
use crate::{
    DeletionVectors, FileSet, LockedRows, Operation, RowLockRequest, Snapshot, TableWriter,
};

/// A row change takes a lock when other writes have changed its selected rows this often.
const LOCK_CONFLICT_COUNT: u32 = 2;
/// A lock lasts for twice the age of its write, within these bounds.
const MIN_LOCK_TIMEOUT: Duration = Deadline::CALL_TIMEOUT;
const MAX_LOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// For a node that gets no announcements.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// By snapshot and owner, when each lock of a table expires. Its timeout begins when this node first sees it, so
/// a later call waits only for the remainder.
#[derive(Default)]
pub(crate) struct LockExpiries(Mutex<BTreeMap<(SnapshotId, u64), Instant>>);

impl LockExpiries {
    fn get_expiry(&self, lock: &RowLock) -> Instant {
        let expiry = Instant::now() + Duration::from_millis(lock.timeout_ms.into());
        *self.0.lock().entry((lock.snapshot, lock.owner)).or_insert(expiry)
    }

    /// Also forgets the locks that were released up to `head`.
    fn list_expired_owners(&self, head: &Snapshot) -> Vec<u64> {
        let locks = &head.get_state().row_locks;
        let mut expiries = self.0.lock().split_off(&(head.get_id() + 1, 0));
        expiries.extend(locks.iter().map(|it| ((it.snapshot, it.owner), self.get_expiry(it))));
        let now = Instant::now();
        let is_expired = |lock: &&RowLock| expiries[&(lock.snapshot, lock.owner)] <= now;
        let owners = locks.iter().filter(is_expired).map(|lock| lock.owner).collect();
        *self.0.lock() = expiries;
        owners
    }
}

/// The lock of one write. Dropping it releases the lock, unless the write's commit has done that.
pub struct RowLocker {
    table: TableWriter,
    owner: u64,
    started_at: Instant,
    conflict_count: u32,
    /// A snapshot of the table in which it has requested a lock.
    locked_head: Option<Snapshot>,
}

impl RowLocker {
    pub fn new(table: &TableWriter) -> Self {
        let owner = table.get_environment().generate_u64();
        let started_at = Instant::now();
        Self { table: table.clone(), owner, started_at, conflict_count: 0, locked_head: None }
    }

    /// For [`crate::Replacement::lock_owner`].
    pub fn get_owner(&self) -> u64 {
        self.owner
    }

    /// Follows a selection of `rows` on `head` that lacks rows of the previous one. Locks them after repeated
    /// conflicts, and then returns a head that has the lock. A wait for a lock is no conflict.
    pub async fn record_conflict(
        &mut self,
        head: &Snapshot,
        rows: &DeletionVectors,
    ) -> Result<Option<Snapshot>> {
        self.conflict_count += 1;
        let own_lock = self.find_own_lock(head);
        if self.conflict_count < LOCK_CONFLICT_COUNT
            || rows.is_empty()
            || own_lock.is_some_and(|lock| lock.locked_rows.contains_all_rows(rows))
        {
            return Ok(None);
        }
        // New rows keep matching the filter, and each could be changed before a renewal covers it.
        let later_files = own_lock.map(|_| head.get_next_file_id()..FileId::MAX);
        let rows =
            LockedRows { rows: Arc::new(rows.clone()), files: FileSet::from_iter(later_files) };
        self.acquire_lock(head, rows).await.map(Some)
    }

    /// Keeps all row changes out of `files`. Returns a head that has the lock.
    pub async fn lock_files(&mut self, head: &Snapshot, files: FileSet) -> Result<Snapshot> {
        match self.find_own_lock(head) {
            Some(_) => Ok(head.clone()),
            None => self.acquire_lock(head, LockedRows { files, ..LockedRows::default() }).await,
        }
    }

    fn find_own_lock<'a>(&self, head: &'a Snapshot) -> Option<&'a RowLock> {
        head.get_state().row_locks.iter().find(|lock| lock.owner == self.owner)
    }

    async fn acquire_lock(&mut self, head: &Snapshot, locked_rows: LockedRows) -> Result<Snapshot> {
        let timeout = (2 * self.started_at.elapsed()).clamp(MIN_LOCK_TIMEOUT, MAX_LOCK_TIMEOUT);
        let first_copy_file_id = (head.get_state().iterate_pending_updates(&locked_rows.rows))
            .next()
            .map_or(head.get_next_file_id(), |write| write.file_ids.start);
        let (owner, timeout_ms) = (self.owner, timeout.as_millis() as u32);
        let request = RowLockRequest { owner, timeout_ms, locked_rows, first_copy_file_id };
        self.locked_head = Some(head.clone());
        let head =
            commit_lock_change(&self.table, head, Operation::AcquireRowLock(request)).await?;
        metrics::counter!("vlake_row_locks_total").increment(1);
        self.locked_head = Some(head.clone());
        Ok(head)
    }

    /// Waits until no earlier lock covers one of `rows`, and releases the expired locks. Returns a newer head
    /// if `head` has such a lock.
    pub async fn wait_for_turn(
        &self,
        seen: &Snapshot,
        rows: &DeletionVectors,
    ) -> Result<Option<Snapshot>> {
        let (table, mut head) = (&self.table, seen.clone());
        loop {
            let mut owners = table.lock_expiries.list_expired_owners(&head);
            owners.retain(|owner| *owner != self.owner);
            if !owners.is_empty() {
                let release = Operation::ReleaseRowLocks { owners, snapshot: head.get_id() };
                head = commit_lock_change(table, &head, release).await?;
                continue;
            }
            let locks = head.get_state().row_locks.iterate_blocking_locks(Some(self.owner), rows);
            let Some(expiry) = locks.map(|lock| table.lock_expiries.get_expiry(lock)).min() else {
                return Ok(Some(head).filter(|head| head.get_id() > seen.get_id()));
            };
            if let Ok(newer_head) = timeout_at(expiry, wait_for_newer_head(table, &head)).await {
                head = newer_head?;
            }
        }
    }
}

impl Drop for RowLocker {
    fn drop(&mut self) {
        let Some(seen) = self.locked_head.take() else { return };
        // A head from before the lock's commit does not show whether the lock exists.
        let has_seen_lock = self.find_own_lock(&seen).is_some();
        let head = self.table.get_cached_head();
        if has_seen_lock && head.is_ok_and(|head| self.find_own_lock(&head).is_none()) {
            return;
        }
        let release =
            Operation::ReleaseRowLocks { owners: vec![self.owner], snapshot: SnapshotId::MAX };
        let table = self.table.clone();
        self.table.get_environment().spawn(async move {
            // After a failure, the lock expires.
            drop(timeout(MAX_LOCK_TIMEOUT, table.commit(&seen, release)).await);
        });
    }
}

/// Returns a head that includes `operation`.
async fn commit_lock_change(
    table: &TableWriter,
    seen: &Snapshot,
    operation: Operation,
) -> Result<Snapshot> {
    let receipt = table.commit_with_deadline(seen, operation, None, Deadline::start_call()).await?;
    if table.inner.head.get_id() < receipt.snapshot {
        table.refresh_head().await?;
    }
    table.get_head_of(seen).await
}

async fn wait_for_newer_head(table: &TableWriter, head: &Snapshot) -> Result<Snapshot> {
    while timeout(POLL_INTERVAL, table.wait_for_newer_head(head.get_id())).await.is_err() {
        table.refresh_head().await?;
    }
    table.get_head_of(head).await
}
