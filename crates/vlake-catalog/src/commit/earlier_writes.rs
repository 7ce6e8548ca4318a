//! Finds the writes whose calls may have ended before a row change began, and that its selection must therefore
//! see although the head at its start does not show them.
//!
//! The commit of such a write is in that head or, after a failure, in the next entry: a committer puts it only into
//! an entry whose predecessor existed during its call. It may also still be pending. See
//! journal/bugs/updates/failed-write-undoes-later-update.md.

use vlake_core::{FileId, SnapshotId};

use crate::commit::open_writes::is_ordered_by_visibility;
use crate::{EarlierWrites, PendingWrite, Snapshot};

pub struct EarlierWriteTracker {
    start_snapshot: SnapshotId,
    /// The next file id of the first later head that it has seen. No earlier write has a file from there on.
    file_id_end: FileId,
}

impl EarlierWriteTracker {
    /// `head` was read after the call began.
    pub fn new(head: &Snapshot) -> Self {
        Self { start_snapshot: head.get_id(), file_id_end: FileId::MAX }
    }

    pub fn observe_head(&mut self, head: &Snapshot) {
        if head.get_id() > self.start_snapshot {
            self.file_id_end = self.file_id_end.min(head.get_next_file_id());
        }
    }

    fn iterate_pending_writes<'a>(
        &self,
        head: &'a Snapshot,
    ) -> impl Iterator<Item = &'a PendingWrite> {
        head.get_pending_writes().iter().filter(|write| write.file_ids.start < self.file_id_end)
    }

    /// The earlier writes that are invisible in `head`, but are ordered by their commits.
    pub fn list_acknowledged_writes<'a>(&self, head: &'a Snapshot) -> Vec<&'a PendingWrite> {
        let writes = self.iterate_pending_writes(head);
        writes.filter(|write| !is_ordered_by_visibility(write, head.get_state())).collect()
    }

    /// Whether a selection on `checked` would be rejected in a commit that follows `head`.
    pub fn is_selection_outdated(&self, checked: &Snapshot, head: &Snapshot) -> bool {
        self.create_condition(checked).has_effect_after(head.get_state(), checked.get_id())
    }

    /// For a selection on `head`.
    pub fn create_condition(&self, head: &Snapshot) -> EarlierWrites {
        let writes = self.iterate_pending_writes(head);
        let writes = writes.filter(|write| is_ordered_by_visibility(write, head.get_state()));
        EarlierWrites {
            includes_next_entry: head.get_id() == self.start_snapshot,
            pending_file_ids: writes.map(|write| write.file_ids.start).collect(),
        }
    }
}
