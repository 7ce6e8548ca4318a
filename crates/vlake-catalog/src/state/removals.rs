//! The files that have left a table, and the rows that were deleted by position.
//!
//! Like a tombstone, a removal hides index entries until every base run has dropped them, and then
//! retires. Only the ids of removed files stay forever.

use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use vlake_core::{FileId, SnapshotId};

use crate::state::deleted_positions::DeletedPositions;
use crate::{DeletionVectors, FileSet, RemovedFile, is_managed_path};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Removals {
    pub files: FileSet,
    /// The sum of the row counts of `files`.
    pub row_count: u64,
    pub rows: DeletedPositions,
    /// Those that are not retired, in commit order.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    batches: imbl::Vector<Batch>,
    /// The files that vlake wrote and GC has yet to delete, with the snapshot that removed them.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    garbage: imbl::Vector<(SnapshotId, FileSet)>,
    /// See [`crate::Snapshot::get_deleted_skipped_positions`]. They stay for as long as their file does.
    #[serde(default, deserialize_with = "crate::state::collections::deserialize_map")]
    pub deleted_skipped_positions: imbl::OrdMap<FileId, Arc<RoaringBitmap>>,
    /// An earlier release may have synced the files below this id, and did not record those positions.
    #[serde(default)]
    pub unrecorded_file_id_end: FileId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Batch {
    snapshot: SnapshotId,
    /// All of its rows are in files below this id.
    file_id_end: FileId,
    row_count: u64,
    /// Whether it is of removed files, or else of rows that were deleted by position.
    has_files: bool,
}

impl Removals {
    pub fn is_hidden(&self, file_id: FileId, row: u32) -> bool {
        self.files.contains(file_id)
            || self.rows.get_file(file_id).is_some_and(|it| it.1.contains(row))
    }

    /// The rows that runs may still hold.
    pub fn count_hidden_rows(&self) -> u64 {
        self.batches.iter().map(|batch| batch.row_count).sum()
    }

    pub fn get_oldest_snapshot(&self) -> Option<SnapshotId> {
        self.batches.front().map(|batch| batch.snapshot)
    }

    pub fn has_rows_after(&self, file_id: FileId, snapshot: SnapshotId) -> bool {
        self.rows.get_file(file_id).is_some_and(|(last_snapshot, _)| *last_snapshot > snapshot)
    }

    /// Whether one of `rows` is deleted by position, and not retired.
    pub fn has_any_row(&self, file_id: FileId, rows: &RoaringBitmap) -> bool {
        let file = self.rows.get_file(file_id);
        file.is_some_and(|(_, positions)| {
            positions.iterate_layers().any(|it| !it.is_disjoint(rows))
        })
    }

    /// Adds the rows of `file_ids` that are not retired to `vectors`.
    pub fn add_rows_to(&self, vectors: &mut DeletionVectors, file_ids: Range<FileId>) {
        for (file_id, _, positions) in self.rows.iterate_files(file_ids) {
            let rows = vectors.entry(file_id).or_default();
            positions.iterate_layers().for_each(|layer| *rows |= layer);
        }
    }

    /// Returns whether there was any row.
    pub fn add_rows<'a>(
        &mut self,
        snapshot: SnapshotId,
        rows: impl Iterator<Item = (FileId, &'a RoaringBitmap)>,
    ) -> bool {
        let (mut file_id_end, mut row_count) = (0, 0);
        for (file_id, rows) in rows.filter(|(_, rows)| !rows.is_empty()) {
            row_count += self.rows.add_rows(snapshot, file_id, rows);
            file_id_end = file_id_end.max(file_id + 1);
        }
        let has_rows = file_id_end > 0;
        self.batches.extend(has_rows.then_some(Batch {
            snapshot,
            file_id_end,
            row_count,
            has_files: false,
        }));
        has_rows
    }

    /// Replaces the positions of each file. The keys of `positions` are relative to `first_file_id`.
    pub fn set_deleted_skipped_positions(
        &mut self,
        first_file_id: FileId,
        positions: &DeletionVectors,
    ) {
        for (index, positions) in positions {
            let file_id = first_file_id + index;
            match positions.is_empty() {
                true => self.deleted_skipped_positions.remove(&file_id),
                false => {
                    self.deleted_skipped_positions.insert(file_id, Arc::new(positions.clone()))
                }
            };
        }
    }

    /// Also deletes the rows of `file_ids` in the same files under their ids from `new_start` on.
    pub fn copy_rows(&mut self, snapshot: SnapshotId, file_ids: Range<FileId>, new_start: FileId) {
        let files = self.rows.iterate_files(file_ids.clone());
        let mut copies = Vec::from_iter(
            files.map(|(id, _, rows)| (id - file_ids.start + new_start, rows.merge_layers())),
        );
        // A replacement has deleted its own rows again.
        copies.retain(|(id, copy)| {
            self.rows.get_file(*id).is_none_or(|(_, rows)| !rows.find_missing_rows(copy).is_empty())
        });
        self.add_rows(snapshot, copies.iter().map(|(id, copy)| (*id, copy)));
    }

    /// `files` are in ascending order of id. Returns whether there was any.
    pub fn add_files(&mut self, snapshot: SnapshotId, files: &[RemovedFile]) -> bool {
        let Some(file_id_end) = files.last().map(|file| file.id + 1) else { return false };
        let row_count = files.iter().map(|file| u64::from(file.row_count)).sum();
        self.batches.push_back(Batch { snapshot, file_id_end, row_count, has_files: true });
        self.row_count += row_count;
        self.files = self.files.join_files(files);
        for file in files {
            self.rows.remove_file(file.id);
            self.deleted_skipped_positions.remove(&file.id);
        }
        let managed_files =
            FileSet::default().join_files(files.iter().filter(|it| is_managed_path(&it.path)));
        self.garbage.extend((!managed_files.is_empty()).then_some((snapshot, managed_files)));
        true
    }

    /// Retires the removals of the files that a published build has skipped. It has skipped all files
    /// of a replacement, or none.
    pub fn retire_files(&mut self, skipped_files: &FileSet) {
        self.batches
            .retain(|batch| !batch.has_files || !skipped_files.contains(batch.file_id_end - 1));
    }

    /// Retires what was removed up to `snapshot` from the files below `file_id_end`. Returns the
    /// last snapshot and the end of the files of the retired rows.
    pub fn retire(
        &mut self,
        snapshot: SnapshotId,
        file_id_end: FileId,
    ) -> Option<(SnapshotId, FileId)> {
        self.batches.retain(|batch| batch.snapshot > snapshot || batch.file_id_end > file_id_end);
        let rows = self.rows.iterate_files(..file_id_end).map(|(file_id, last, _)| (file_id, last));
        let retired: Vec<_> = rows.filter(|(_, last)| *last <= snapshot).collect();
        for (file_id, _) in &retired {
            self.rows.remove_file(*file_id);
        }
        Some((retired.iter().map(|(_, last)| *last).max()?, retired.last()?.0 + 1))
    }

    /// The files that GC has yet to delete, and that no snapshot from `oldest_snapshot` on has.
    pub fn list_garbage(&self, oldest_snapshot: SnapshotId) -> FileSet {
        let expired = self.garbage.iter().take_while(|(snapshot, _)| *snapshot <= oldest_snapshot);
        expired.flat_map(|(_, files)| files.iterate_ranges()).collect()
    }

    pub fn forget_garbage(&mut self, oldest_snapshot: SnapshotId) {
        self.garbage.retain(|(snapshot, _)| *snapshot > oldest_snapshot);
    }
}
