//! Decides whether uncovered files become deltas or wait for a rebuild.
//!
//! A delta's entry takes 7 to 30 times the query nodes' memory of a base run's, and a search scans
//! all delta entries of a cluster. So a bulk load goes into base runs. See journal/bulk-load.md.

use serde::{Deserialize, Serialize};
use vlake_catalog::{Snapshot, TableSettings};
use vlake_core::FileId;
use vlake_vector::DIMENSION_ALIGNMENT;

use crate::IndexerOptions;

/// An upper bound on what an entry holds besides its code, with its sort key.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// An upper bound on the size of an entry with an int64 id in a delta or spill.
pub fn estimate_entry_size_bytes(settings: &TableSettings) -> u64 {
    let point_dimension = settings.dimension.next_multiple_of(DIMENSION_ALIGNMENT);
    (point_dimension * size_of::<i16>() + ENTRY_OVERHEAD_BYTES) as u64
}

/// The files below `file_id_end`, and the sum of their row counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FilePrefix {
    pub file_id_end: FileId,
    pub row_count: u64,
}

impl FilePrefix {
    pub fn from_all_files(head: &Snapshot) -> Self {
        Self { file_id_end: head.get_next_file_id(), row_count: head.get_row_count() }
    }

    pub fn from_covered_files(head: &Snapshot) -> Self {
        let row_count = head.get_row_count() - head.get_uncovered_row_count();
        Self { file_id_end: head.get_covered_end(), row_count }
    }
}

/// The rows of a table, by their position in a current or future generation.
pub struct RowCounts {
    pub base: u64,
    pub delta: u64,
    pub uncovered: u64,
}

impl RowCounts {
    /// Deltas alone never make a backlog bulk, so slow folds cannot stop the deltas of small commits.
    pub fn is_bulk_backlog(&self, options: &IndexerOptions, settings: &TableSettings) -> bool {
        self.uncovered * estimate_entry_size_bytes(settings) >= options.min_bulk_size_bytes
            && (self.delta + self.uncovered) as f64 > options.max_delta_ratio * self.base as f64
    }
}

/// Whether the uncovered files of `head` are too many for deltas.
pub fn has_bulk_backlog(options: &IndexerOptions, head: &Snapshot) -> bool {
    let generation = head.get_generation();
    let row_counts = RowCounts {
        base: generation.map_or(0, |generation| generation.count_base_rows()),
        delta: generation.map_or(0, |generation| generation.count_delta_rows()),
        uncovered: head.get_uncovered_row_count(),
    };
    row_counts.is_bulk_backlog(options, head.get_settings())
}
