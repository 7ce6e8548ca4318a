//! The acknowledged writes to a table, which determine the rows of every snapshot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vlake_core::SnapshotId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// The table's row count after each append, and that append's snapshot. Both ascend.
    appends: Vec<(usize, SnapshotId)>,
    /// The first snapshot that hides each deleted id.
    deletes: BTreeMap<i64, SnapshotId>,
}

impl History {
    /// Records that `snapshot` holds all ids below `row_count`.
    pub fn record_append(&mut self, row_count: usize, snapshot: SnapshotId) {
        self.appends.push((row_count, snapshot));
    }

    pub fn record_delete(&mut self, id: i64, snapshot: SnapshotId) {
        self.deletes.entry(id).or_insert(snapshot);
    }

    /// Deleted rows included.
    pub fn get_row_count(&self) -> usize {
        self.appends.last().map_or(0, |&(row_count, _)| row_count)
    }

    pub fn get_last_snapshot(&self) -> SnapshotId {
        let last_append = self.appends.last().map(|(_, snapshot)| snapshot);
        self.deletes.values().chain(last_append).copied().max().unwrap_or(0)
    }

    pub fn list_deleted_ids(&self) -> impl Iterator<Item = i64> {
        self.deletes.keys().copied()
    }

    pub fn is_appended(&self, id: i64, snapshot: SnapshotId) -> bool {
        let index = self.appends.partition_point(|&(row_count, _)| row_count as i64 <= id);
        id >= 0 && self.appends.get(index).is_some_and(|&(_, appended)| appended <= snapshot)
    }

    pub fn is_deleted(&self, id: i64, snapshot: SnapshotId) -> bool {
        self.deletes.get(&id).is_some_and(|&deleted| deleted <= snapshot)
    }

    pub fn is_visible(&self, id: i64, snapshot: SnapshotId) -> bool {
        self.is_appended(id, snapshot) && !self.is_deleted(id, snapshot)
    }
}
