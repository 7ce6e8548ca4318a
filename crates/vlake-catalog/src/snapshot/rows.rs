//! What a snapshot records about its files' rows: id runs, row changes, purges and verified tags.

use std::ops::Range;

use roaring::RoaringBitmap;
use vlake_core::{FileId, Result, SnapshotId};

use crate::log::keys;
use crate::state::keys::{Key, KeyRecord};
use crate::{IdRun, Purge, RowPosition, Snapshot};

impl Snapshot {
    /// In the order of their positions.
    pub fn get_id_runs(&self) -> &[IdRun] {
        &self.get_state().id_runs.0
    }

    /// The first row that no id run has.
    pub fn get_id_index_end(&self) -> RowPosition {
        self.get_state().id_runs.get_end()
    }

    /// The last snapshot in which an update or a delete by filter took effect, or 0.
    pub fn get_last_row_change_snapshot(&self) -> SnapshotId {
        self.get_state().last_row_change_snapshot
    }

    /// The snapshot of the last `Operation::BeginPurge`, or 0.
    pub fn get_purge_start_snapshot(&self) -> SnapshotId {
        self.get_state().purge_start_snapshot
    }

    /// Fails with `InvalidArgument` if the table follows a lake table.
    pub fn check_no_source(&self) -> Result<()> {
        crate::state::source::check_no_source(self.get_state())
    }

    /// The positions of the file's skipped rows that its source has deleted. Such a row has no row number,
    /// so no deletion vector has it, but a purge must list its file.
    pub fn get_deleted_skipped_positions(&self, file_id: FileId) -> RoaringBitmap {
        let positions = self.get_state().removals.deleted_skipped_positions.get(&file_id);
        positions.map(|it| RoaringBitmap::clone(it)).unwrap_or_default()
    }

    /// Removes from `rows` those of file `file_id` that were deleted by position and are not retired.
    pub fn remove_deleted_positions(&self, file_id: FileId, rows: &mut RoaringBitmap) {
        if let Some((_, positions)) = self.get_state().removals.rows.get_file(file_id) {
            positions.iterate_layers().for_each(|layer| *rows -= layer);
        }
    }

    /// The latest purge whose objects GC has deleted, with those of all earlier ones.
    pub fn get_collected_purge(&self) -> Option<Purge> {
        self.get_state().find_collected_purge()
    }

    /// The snapshot of the latest purge that is done. It never decreases.
    pub fn get_completed_purge(&self) -> Option<SnapshotId> {
        self.get_state().find_completed_purge()
    }

    /// The latest tag that `Operation::UpdateFileTags` has recorded for each of `file_ids`.
    pub async fn find_file_tags(&self, file_ids: &[FileId]) -> Result<Vec<Option<u64>>> {
        let keys = Vec::from_iter(file_ids.iter().copied().map(Key::for_file_tag));
        let records = keys::find_records(self.get_objects(), self.get_state(), &keys, 0).await?;
        let get_tag = |key| match records.get(key) {
            Some(KeyRecord::FileTag { version_tag, .. }) => Some(*version_tag),
            _ => None,
        };
        Ok(keys.iter().map(get_tag).collect())
    }

    /// Divides the visible files into ranges whose records are stored together. Each has an upper bound on
    /// its visible rows, if that is known without a read.
    pub fn list_file_groups(&self) -> Vec<(Range<FileId>, Option<u64>)> {
        let state = self.get_state();
        let chunks = state.file_chunks.iter().map(|it| (it.file_ids.clone(), it.row_count));
        let groups = chunks.chain([(state.get_tail_start()..state.next_file_id, None)]);
        groups
            .filter(|(file_ids, _)| !self.list_visible_ranges(file_ids.clone()).is_empty())
            .collect()
    }
}
