//! Which rows are live in which snapshot.
//!
//! The snapshot of a write is known exactly if it was acknowledged, and otherwise lies between two
//! bounds. Answers narrow the bounds: a returned row proves its write, and a row that an exact
//! search omits disproves it. A write that took effect in part, or was undone, therefore makes a
//! later answer contradict the model.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::timeline::{TableHistory, WriteHistory};
use crate::history::{Compaction, Neighbor, Response, Row, WriteKind};

pub struct ModelWrite {
    /// The newest snapshot that certainly lacks the write.
    last_absent: u64,
    /// The oldest snapshot that certainly has the write; `u64::MAX` if there is none.
    first_present: u64,
    /// For a deferred write, the same two bounds on its commit, which orders it among the others.
    deferred_commit: Option<(u64, u64)>,
    sent_at: Duration,
    acknowledged_at: Option<Duration>,
    /// Indexes into [`Model::rows`].
    pub rows: Range<usize>,
}

impl ModelWrite {
    fn new(table: &TableHistory, write: &WriteHistory, rows: Range<usize>) -> Self {
        let acknowledgement = write.get_acknowledgement();
        let (last_absent, first_present) =
            match acknowledgement.and_then(|call| call.response.get_snapshot()) {
                Some(snapshot) => (snapshot.saturating_sub(1), snapshot),
                None if acknowledgement.is_none() && is_rejected(write) => (u64::MAX, u64::MAX),
                None => (
                    table.newest_snapshot.get_before(write.first_sent_at).unwrap_or(0),
                    table.find_snapshot_after(write).unwrap_or(u64::MAX),
                ),
            };
        let deferred_commit = write.write.is_deferred.then_some((last_absent, first_present));
        let first_present = match deferred_commit {
            Some(_) => table.find_snapshot_after(write).unwrap_or(u64::MAX),
            None => first_present,
        };
        let (sent_at, acknowledged_at) =
            (write.first_sent_at, acknowledgement.map(|call| call.returned_at));
        Self { last_absent, first_present, deferred_commit, sent_at, acknowledged_at, rows }
    }

    /// Returns `None` if the history does not tell.
    pub fn is_in_snapshot(&self, snapshot: u64) -> Option<bool> {
        if snapshot <= self.last_absent {
            return Some(false);
        }
        (snapshot >= self.first_present).then_some(true)
    }

    pub fn is_acknowledged(&self) -> bool {
        self.acknowledged_at.is_some()
    }

    /// Concurrent writes that share a snapshot have no known order.
    fn precedes(&self, other: &Self) -> bool {
        let [(_, first_present), (last_absent, _)] = [self, other]
            .map(|write| write.deferred_commit.unwrap_or((write.last_absent, write.first_present)));
        first_present <= last_absent
            || self.acknowledged_at.is_some_and(|time| time < other.sent_at)
    }
}

/// A 429 also says that the attempt has committed nothing, and never will.
fn is_rejected(write: &WriteHistory) -> bool {
    write.calls.iter().all(|call| matches!(call.response, Response::Error { status: 400..500, .. }))
}

pub struct ModelRow {
    pub row: Row,
    /// An index into [`Model::writes`] and [`TableHistory::writes`].
    pub write: usize,
    /// An index into the write's files.
    pub file: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Visibility {
    Live,
    /// The row's own write is not in the snapshot.
    Uncommitted,
    /// This later delete, upsert or drop is in the snapshot.
    HiddenBy(usize),
    Unknown,
}

pub struct Model {
    pub writes: Vec<ModelWrite>,
    pub rows: Vec<ModelRow>,
    rows_by_id_and_position: FxHashMap<(u64, usize), usize>,
    /// By path, the compaction that adds a file, and the file's indexes into `rows`.
    pub compacted_files: FxHashMap<String, (usize, Vec<usize>)>,
    /// By path, the compaction that removes a file.
    removals: FxHashMap<String, usize>,
    hiding_writes_by_id: FxHashMap<u64, Vec<usize>>,
    drops: Vec<usize>,
}

impl Model {
    pub fn new(table: &TableHistory) -> Self {
        let mut model = Self {
            writes: Vec::new(),
            rows: Vec::new(),
            rows_by_id_and_position: FxHashMap::default(),
            compacted_files: FxHashMap::default(),
            removals: FxHashMap::default(),
            hiding_writes_by_id: FxHashMap::default(),
            drops: Vec::new(),
        };
        for (write_index, write) in table.writes.iter().enumerate() {
            let first_row = model.rows.len();
            for (file_index, file) in write.write.files.iter().enumerate() {
                for (position, &row) in file.rows.iter().enumerate() {
                    let key = (row.id, position);
                    let previous = model.rows_by_id_and_position.insert(key, model.rows.len());
                    assert!(previous.is_none(), "two rows have the id and position {key:?}");
                    model.rows.push(ModelRow { row, write: write_index, file: file_index });
                }
            }
            for &id in &write.write.hidden_ids {
                model.hiding_writes_by_id.entry(id).or_default().push(write_index);
            }
            if write.write.kind == WriteKind::Drop {
                model.drops.push(write_index);
            }
            model.writes.push(ModelWrite::new(table, write, first_row..model.rows.len()));
        }
        let rows_by_serial: FxHashMap<_, _> =
            model.rows.iter().map(|it| it.row.serial).zip(0..).collect();
        for (index, write) in table.writes.iter().enumerate() {
            let Some(Compaction { path, rows, removed_paths }) = &write.write.compaction else {
                continue;
            };
            let rows = rows.iter().map(|row| rows_by_serial[&row.serial]).collect();
            model.compacted_files.insert(path.clone(), (index, rows));
            model.removals.extend(removed_paths.iter().map(|path| (path.clone(), index)));
        }
        model
    }

    pub fn find_row(&self, result: &Neighbor) -> Option<usize> {
        match self.compacted_files.get(&result.file) {
            Some((_, rows)) => {
                rows.get(result.row).copied().filter(|&row| self.rows[row].row.id == result.id)
            }
            None => self.rows_by_id_and_position.get(&(result.id, result.row)).copied(),
        }
    }

    /// Whether a compaction has certainly removed the file in `snapshot`, or has not added it yet.
    pub fn lacks_file(&self, path: &str, snapshot: u64) -> bool {
        let is_applied = |write: usize| self.writes[write].is_in_snapshot(snapshot);
        self.removals.get(path).is_some_and(|&write| is_applied(write) == Some(true))
            || self
                .compacted_files
                .get(path)
                .is_some_and(|&(write, _)| is_applied(write) == Some(false))
    }

    pub fn get_visibility(&self, row: usize, snapshot: u64) -> Visibility {
        let is_committed = self.writes[self.rows[row].write].is_in_snapshot(snapshot);
        if is_committed == Some(false) {
            return Visibility::Uncommitted;
        }
        let mut is_certain = is_committed.is_some();
        for (write, is_later) in self.iterate_hiding_writes(row, snapshot) {
            if is_later && self.writes[write].is_in_snapshot(snapshot) == Some(true) {
                return Visibility::HiddenBy(write);
            }
            is_certain = false;
        }
        if is_certain { Visibility::Live } else { Visibility::Unknown }
    }

    /// Narrows the bounds, given that a row of unknown visibility is live in `snapshot`.
    pub fn infer_from_presence(&mut self, row: usize, snapshot: u64) {
        let own_write = &mut self.writes[self.rows[row].write];
        own_write.first_present = own_write.first_present.min(snapshot);
        let hiding_writes: Vec<_> = self.iterate_hiding_writes(row, snapshot).collect();
        for (write, is_later) in hiding_writes {
            if is_later && self.writes[write].is_in_snapshot(snapshot).is_none() {
                self.writes[write].last_absent = snapshot;
            }
        }
    }

    /// Narrows the bounds, given that a row of unknown visibility is not live in `snapshot`, if
    /// only one write can be the reason.
    pub fn infer_from_absence(&mut self, row: usize, snapshot: u64) {
        let own_write = self.rows[row].write;
        let hiding_writes: Vec<_> = self.iterate_hiding_writes(row, snapshot).collect();
        match (self.writes[own_write].is_in_snapshot(snapshot), hiding_writes.as_slice()) {
            (None, []) => self.writes[own_write].last_absent = snapshot,
            (Some(true), &[(write, _)]) => {
                let write = &mut self.writes[write];
                write.first_present = write.first_present.min(snapshot);
            }
            _ => {}
        }
    }

    /// Returns the writes that may hide `row` in `snapshot`, each with whether it is certainly
    /// later than the row's own write.
    fn iterate_hiding_writes(
        &self,
        row: usize,
        snapshot: u64,
    ) -> impl Iterator<Item = (usize, bool)> {
        let ModelRow { row, write: own_index, .. } = self.rows[row];
        let writes_with_id = self.hiding_writes_by_id.get(&row.id).into_iter().flatten();
        writes_with_id.chain(&self.drops).filter_map(move |&index| {
            let (own_write, write) = (&self.writes[own_index], &self.writes[index]);
            let may_hide = index != own_index
                && write.is_in_snapshot(snapshot) != Some(false)
                && !write.precedes(own_write);
            may_hide.then(|| (index, own_write.precedes(write)))
        })
    }
}
