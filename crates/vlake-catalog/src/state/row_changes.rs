//! The rules of an update and of a delete by filter. See journal/row-changes.md.
//!
//! Both are a [`Replacement`] that deletes the selected rows by position, and an update adds their changed
//! copies. Tombstones that commit meanwhile are carried over to the copies, so appends, deletes by id and
//! upserts never cause a conflict. Any other change of a selected row does, and the writer selects again on a
//! newer snapshot. A writer that keeps losing locks its rows.

use serde::{Deserialize, Serialize};
use vlake_core::{Error, FileId, Result, SnapshotId};

use crate::state::State;
use crate::state::apply::require;
use crate::state::keys::{Key, KeyRecord};
use crate::{DeletionVectors, PendingWrite, Receipt, Replacement};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowChange {
    Delete,
    Update,
}

/// The writes whose calls may have ended before a [`RowChange`] began, and that are not visible in its
/// `checked_snapshot`. The change is rejected if one of them has taken effect since.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EarlierWrites {
    /// Whether the entry after `checked_snapshot` may hold one. The state has only the snapshot of the last
    /// write, so any later write counts.
    pub includes_next_entry: bool,
    /// The first file ids of the pending ones. One that is still pending at the commit has an open call, because
    /// the committer has the others released first.
    pub pending_file_ids: Vec<FileId>,
}

impl EarlierWrites {
    pub(crate) fn has_effect_after(&self, state: &State, checked_snapshot: SnapshotId) -> bool {
        self.includes_next_entry && state.last_write_snapshot > checked_snapshot
            || self.pending_file_ids.iter().any(|id| state.pending.find_write(*id).is_none())
    }
}

/// What a repeat of a [`RowChange`] reports besides its [`Receipt`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowChangeSummary {
    /// The snapshot on which the rows were selected.
    pub checked_snapshot: SnapshotId,
    pub row_count: u64,
}

impl RowChangeSummary {
    /// The key index has only receipts, so `first_file_id` holds the age of `checked_snapshot`.
    fn encode(self, snapshot: SnapshotId) -> Receipt {
        let age = (snapshot - self.checked_snapshot).try_into().unwrap_or(u32::MAX);
        Receipt { snapshot, row_count: self.row_count, first_file_id: age }
    }

    pub(crate) fn decode(Receipt { snapshot, row_count, first_file_id: age }: Receipt) -> Self {
        Self { checked_snapshot: snapshot - SnapshotId::from(age), row_count }
    }
}

impl Replacement {
    /// `None` unless it is a [`RowChange`].
    pub fn summarize_row_change(&self) -> Option<RowChangeSummary> {
        let carried = self.row_change.and(self.carried_deletes.as_ref())?;
        let row_count = self.deleted_rows.values().map(|rows| rows.len()).sum();
        Some(RowChangeSummary { checked_snapshot: carried.checked_snapshot, row_count })
    }

    fn changes_any_row(&self, rows: &DeletionVectors) -> bool {
        self.removed_files.iter().any(|file| rows.contains_key(&file.id))
            || (self.deleted_rows.iter())
                .any(|(file_id, own)| rows.get(file_id).is_some_and(|rows| !rows.is_disjoint(own)))
    }

    /// The selected rows were live in `checked_snapshot`, and no later delete has retired. So the state has
    /// each of them that was deleted by position since.
    pub(crate) fn check_row_change(&self, state: &State) -> Result<()> {
        let checked_snapshot =
            self.summarize_row_change().map_or(state.id, |it| it.checked_snapshot);
        require!(
            checked_snapshot < state.id,
            "the change has no checked_snapshot below {}",
            state.id
        );
        require!(
            !self
                .earlier_writes
                .as_ref()
                .is_some_and(|it| it.has_effect_after(state, checked_snapshot)),
            "an earlier write may have taken effect after checked_snapshot {checked_snapshot}"
        );
        let mut locks = state.row_locks.iterate_blocking_locks(self.lock_owner, &self.deleted_rows);
        require!(locks.next().is_none(), "another write has locked a selected row");
        for (file_id, rows) in &self.deleted_rows {
            let is_changed = state.removals.has_any_row(*file_id, rows);
            require!(!is_changed, "another write has changed a row of file_id {file_id}");
        }
        let is_claimed = state.pending.iter().any(|it| it.changes_any_row(&self.deleted_rows));
        require!(!is_claimed, "a pending write changes a selected row");
        Ok(())
    }

    /// Runs with the commit of the command with `key`, which has added the files from `first_file_id` on.
    pub(crate) fn record_commit(&self, state: &mut State, key: Key, first_file_id: FileId) {
        state.row_lock.take_if(|lock| Some(lock.owner) == self.lock_owner);
        state.row_locks.release_locks(self.lock_owner.as_slice(), state.id);
        if self.row_change == Some(RowChange::Update) {
            state.row_locks.follow_copies(&self.deleted_rows, first_file_id..state.next_file_id);
        }
        if let Some(summary) = self.summarize_row_change() {
            let record = KeyRecord::Commit { content_hash: 0, receipt: summary.encode(state.id) };
            state.recent_keys.insert(Key::for_row_change(key), record);
        }
    }
}

impl PendingWrite {
    /// Whether it deletes one of `rows` by position, or removes its file.
    pub fn changes_any_row(&self, rows: &DeletionVectors) -> bool {
        self.replacement.as_ref().is_some_and(|replacement| replacement.changes_any_row(rows))
    }

    pub fn is_update(&self) -> bool {
        self.replacement.as_ref().is_some_and(|replacement| replacement.row_change.is_some())
    }

    /// Whether it is an update of a row in one of the files that `replacement` removes.
    pub fn updates_removed_file(&self, replacement: &Replacement) -> bool {
        let update = self.replacement.as_ref().filter(|_| self.is_update());
        update.is_some_and(|update| replacement.changes_any_row(&update.deleted_rows))
    }
}
