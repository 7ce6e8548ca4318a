//! The id index, which finds the rows with an id. It does not depend on a generation.
//!
//! Its runs tile the rows of the table from the first on, in commit order, and a lookup reads the ids
//! of the rows after them from the data files. A run has every row of its range that is live in any
//! snapshot that lists the run, also the rows of pending writes.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, FileId, Result};

use crate::RunObject;

/// A row of a table. Positions are ordered as the rows were committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowPosition {
    pub file_id: FileId,
    pub row: u32,
}

impl RowPosition {
    pub fn at_file(file_id: FileId) -> Self {
        Self { file_id, row: 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRun {
    pub object: RunObject,
    pub positions: Range<RowPosition>,
    pub entry_count: u64,
    /// The least and the greatest key of its entries.
    pub keys: RangeInclusive<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct IdRuns(pub Arc<Vec<IdRun>>);

impl IdRuns {
    pub fn get_end(&self) -> RowPosition {
        self.0.last().map_or_else(RowPosition::default, |run| run.positions.end)
    }

    /// Appends `run`, or replaces the runs whose positions it has.
    pub fn add_run(&mut self, run: &IdRun, next_file_id: FileId) -> Result<()> {
        let Range { start, end } = run.positions;
        let find_boundary = |position| match position == self.get_end() {
            true => Some(self.0.len()),
            false => self.0.binary_search_by_key(&position, |run| run.positions.start).ok(),
        };
        let replaced = match (find_boundary(start), find_boundary(end)) {
            (Some(first), _) if first == self.0.len() => Some(first..first),
            (Some(first), Some(last)) => Some(first..last),
            _ => None,
        };
        let is_valid = start < end && end <= RowPosition::at_file(next_file_id);
        let replaced = replaced.filter(|_| is_valid).ok_or_else(|| {
            Error::conflict(format!("positions {:?} do not fit the id runs", run.positions))
        })?;
        Arc::make_mut(&mut self.0).splice(replaced, [run.clone()]);
        Ok(())
    }

    /// Removes the run at `path` and all later ones.
    pub fn truncate(&mut self, path: &str) -> Result<()> {
        let index = self.0.iter().position(|run| *run.object.path == *path);
        let index = index.ok_or_else(|| Error::conflict(format!("{path} is not an id run")))?;
        Arc::make_mut(&mut self.0).truncate(index);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_run(start: FileId, end: FileId) -> IdRun {
        let path = format!("{start}-{end}").into();
        IdRun {
            object: RunObject { path, size_bytes: 0, directory_size_bytes: 0 },
            positions: RowPosition::at_file(start)..RowPosition::at_file(end),
            entry_count: 0,
            keys: 0..=0,
        }
    }

    #[test]
    fn runs_always_tile_a_prefix_of_the_rows() {
        let mut runs = IdRuns::default();
        for (start, end) in [(0, 2), (2, 4), (4, 6), (6, 8), (2, 6)] {
            runs.add_run(&create_run(start, end), 10).unwrap();
        }
        for (start, end) in [(9, 10), (8, 11), (8, 8), (2, 4), (4, 8), (6, 9), (6, 2)] {
            assert!(runs.add_run(&create_run(start, end), 10).is_err(), "{start}..{end}");
        }
        assert_eq!(*runs.0, [create_run(0, 2), create_run(2, 6), create_run(6, 8)]);
        assert!(runs.truncate("2-4").is_err());
        runs.truncate("2-6").unwrap();
        assert_eq!(runs.get_end(), RowPosition::at_file(2));
    }
}
