//! The locks by which a write that keeps conflicting with updates and deletes by filter gets its turn.
//!
//! A lock covers only the rows of its write, and follows them into the copies of an update. Overlapping locks
//! form a queue in the order of their commits. Locks affect only progress: any writer may release one after its
//! timeout. See journal/row-locks.md.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, SnapshotId};

use crate::state::State;
use crate::{DeletionVectors, FileSet, PendingWrite};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LockedRows {
    pub rows: Arc<DeletionVectors>,
    /// All rows of these files are locked too.
    pub files: FileSet,
}

impl LockedRows {
    pub(crate) fn contains_any_row(&self, rows: &DeletionVectors) -> bool {
        rows.iter().any(|(file_id, rows)| {
            self.files.contains(*file_id)
                || self.rows.get(file_id).is_some_and(|locked| !locked.is_disjoint(rows))
        })
    }

    pub(crate) fn contains_all_rows(&self, rows: &DeletionVectors) -> bool {
        rows.iter().all(|(file_id, rows)| {
            self.files.contains(*file_id)
                || self.rows.get(file_id).is_some_and(|locked| rows.is_subset(locked))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowLockRequest {
    pub owner: u64,
    pub timeout_ms: u32,
    pub locked_rows: LockedRows,
    /// An update that has moved one of the rows since their selection has its copy in a file from this id on.
    pub first_copy_file_id: FileId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowLock {
    pub owner: u64,
    /// The snapshot that took or renewed it.
    pub snapshot: SnapshotId,
    pub timeout_ms: u32,
    pub locked_rows: LockedRows,
}

/// The lock of format version 4, which covered the table. It has no effect, and only a replay sets it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LegacyRowLock {
    pub owner: u64,
    pub snapshot: SnapshotId,
    pub timeout_ms: u32,
}

/// In the order of the queue. An owner has at most one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowLocks(Arc<Vec<RowLock>>);

impl RowLocks {
    pub fn iter(&self) -> impl Iterator<Item = &RowLock> {
        self.0.iter()
    }

    /// The locks on one of `rows` that precede the lock of `owner`, or all of them if it has none.
    pub fn iterate_blocking_locks(
        &self,
        owner: Option<u64>,
        rows: &DeletionVectors,
    ) -> impl Iterator<Item = &RowLock> {
        let earlier_locks = self.iter().take_while(move |lock| Some(lock.owner) != owner);
        earlier_locks.filter(|lock| lock.locked_rows.contains_any_row(rows))
    }

    /// Releases the locks of `owners`, except those that were taken or renewed after `snapshot`.
    pub fn release_locks(&mut self, owners: &[u64], snapshot: SnapshotId) {
        let is_kept = |lock: &RowLock| lock.snapshot > snapshot || !owners.contains(&lock.owner);
        if !self.iter().all(is_kept) {
            Arc::make_mut(&mut self.0).retain(is_kept);
        }
    }

    /// Extends each lock on one of `rows` to `file_ids`, which hold their copies.
    pub fn follow_copies(&mut self, rows: &DeletionVectors, file_ids: Range<FileId>) {
        for index in 0..self.0.len() {
            if self.0[index].locked_rows.contains_any_row(rows) {
                let files = &mut Arc::make_mut(&mut self.0)[index].locked_rows.files;
                *files = files.join([file_ids.clone()]);
            }
        }
    }
}

impl State {
    /// A renewed lock keeps its position in the queue. That of a replacement, which has only files, goes first: a
    /// replacement waits for no lock, and each row change before it would make it compare its files again.
    pub(crate) fn acquire_row_lock(&mut self, request: &RowLockRequest) {
        let RowLockRequest { owner, timeout_ms, first_copy_file_id, .. } = *request;
        let LockedRows { rows, files } = &request.locked_rows;
        let is_moved = rows.iter().any(|(file_id, rows)| self.removals.has_any_row(*file_id, rows));
        let pending_copies = self.iterate_pending_updates(rows).map(|it| it.file_ids.clone());
        let copies = is_moved.then_some(first_copy_file_id..self.next_file_id);
        let files = files.join(pending_copies.chain(copies));
        let locked_rows = LockedRows { rows: rows.clone(), files };
        let lock = RowLock { owner, snapshot: self.id, timeout_ms, locked_rows };
        let locks = Arc::make_mut(&mut self.row_locks.0);
        match locks.iter_mut().find(|other| other.owner == owner) {
            Some(own_lock) => *own_lock = lock,
            None if rows.is_empty() => locks.insert(0, lock),
            None => locks.push(lock),
        }
    }

    /// Those that change one of `rows`, in file order.
    pub(crate) fn iterate_pending_updates(
        &self,
        rows: &DeletionVectors,
    ) -> impl Iterator<Item = &PendingWrite> {
        self.pending.iter().filter(|write| write.is_update() && write.changes_any_row(rows))
    }
}
