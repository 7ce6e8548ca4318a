//! What a copy of rows keeps from its originals, although its file has a new id: their order among the
//! rows with the same id, and the deletes that commit while it is made.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use vlake_core::{FileId, SnapshotId};

use crate::{DataFile, RowPosition};

/// Where the rows of a file that replaced others were first committed. Origins only order the rows that
/// share an id, so a row that shares its id with none may have an approximate one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowOrigins {
    /// The origin of row 0. Those of the other rows follow it.
    pub start: RowPosition,
    /// The rows with another origin, in ascending order.
    pub exceptions: Vec<(u32, RowPosition)>,
    /// The rows that are no copies. Their origin is their own position.
    pub new_rows: Arc<RoaringBitmap>,
    /// Replaces the file's id in the positions of `new_rows`, after a release has given it a new one.
    pub first_file_id: Option<FileId>,
}

impl RowOrigins {
    pub fn from_start(start: RowPosition) -> Self {
        Self { start, ..Self::default() }
    }
}

impl DataFile {
    /// Of two rows with one id, the one whose origin has the greater [`crate::RowOrder`] rank is the later one.
    pub fn find_origin(&self, position: RowPosition) -> RowPosition {
        let row = position.row;
        let Some(origins) = &self.origins else { return position };
        if origins.new_rows.contains(row) {
            return RowPosition { file_id: origins.first_file_id.unwrap_or(position.file_id), row };
        }
        match origins.exceptions.binary_search_by_key(&row, |(row, _)| *row) {
            Ok(index) => origins.exceptions[index].1,
            Err(_) => RowPosition { row: origins.start.row.saturating_add(row), ..origins.start },
        }
    }

    /// Covers the file ids of all its rows' origins, given its own `file_id`.
    pub fn compute_origin_files(&self, file_id: FileId) -> RangeInclusive<FileId> {
        let Some(origins) = &self.origins else { return file_id..=file_id };
        let (start, exceptions) = (origins.start.file_id, origins.exceptions.iter());
        let first = exceptions.map(|(_, origin)| origin.file_id).fold(start, FileId::min);
        first..=if origins.new_rows.is_empty() { start } else { file_id }
    }
}

/// By file, the [`RowOrigins::new_rows`] of a replacement, and the snapshot in which it took effect. The
/// tombstones up to that snapshot hide only the file's other rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NewRows(
    #[serde(deserialize_with = "crate::state::collections::deserialize_map")]
    imbl::OrdMap<FileId, (SnapshotId, Arc<RoaringBitmap>)>,
);

impl NewRows {
    /// Stands for the snapshot of a write that takes effect when it becomes visible.
    pub const PENDING: SnapshotId = SnapshotId::MAX;

    /// The snapshot in which the row was added, if it is a new one.
    pub fn find_snapshot(&self, file_id: FileId, row: u32) -> Option<SnapshotId> {
        self.0.get(&file_id).filter(|(_, rows)| rows.contains(row)).map(|(snapshot, _)| *snapshot)
    }

    /// Whether a file in `file_ids` has new rows that take effect when it becomes visible.
    pub fn has_pending_rows(&self, file_ids: Range<FileId>) -> bool {
        self.0.range(file_ids).any(|(_, (snapshot, _))| *snapshot == Self::PENDING)
    }

    pub fn has_rows_of_snapshot(&self, snapshot: SnapshotId) -> bool {
        self.0.values().any(|(added_snapshot, _)| *added_snapshot == snapshot)
    }

    pub fn add_files(&mut self, file_ids: Range<FileId>, files: &[DataFile], snapshot: SnapshotId) {
        for (file_id, file) in file_ids.zip(files) {
            let origins = file.origins.iter().filter(|origins| !origins.new_rows.is_empty());
            self.0.extend(origins.map(|origins| (file_id, (snapshot, origins.new_rows.clone()))));
        }
    }

    pub fn reveal_files(&mut self, file_ids: Range<FileId>, snapshot: SnapshotId) {
        for file_id in file_ids {
            if let Some((added_snapshot, _)) = self.0.get_mut(&file_id) {
                *added_snapshot = snapshot.min(*added_snapshot);
            }
        }
    }

    pub fn move_files(&mut self, old_ids: Range<FileId>, new_ids: Range<FileId>) {
        for (old_id, new_id) in old_ids.zip(new_ids) {
            let rows = self.0.remove(&old_id);
            self.0.extend(rows.map(|rows| (new_id, rows)));
        }
    }

    /// Forgets the files that have taken effect before `oldest_snapshot`, that of the oldest tombstone.
    pub fn retire(&mut self, oldest_snapshot: Option<SnapshotId>) {
        let oldest_snapshot = oldest_snapshot.unwrap_or(Self::PENDING);
        let files = self.0.iter().filter(|(_, (snapshot, _))| *snapshot >= oldest_snapshot);
        self.0 = files.map(|(file_id, rows)| (*file_id, rows.clone())).collect();
    }
}
