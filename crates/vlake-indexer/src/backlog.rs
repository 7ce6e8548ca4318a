//! Bounds what searches carry besides the base runs: uncovered files and deltas.
//!
//! A search scans all uncovered rows, and all delta entries of a cluster. So writes beyond these
//! limits wait for the index, and a bulk load goes into base runs. See journal/bulk-load.md.

use serde::{Deserialize, Serialize};
use vlake_catalog::{BacklogLimits, Snapshot, TableSettings};
use vlake_core::FileId;
use vlake_vector::DIMENSION_ALIGNMENT;

use crate::IndexerOptions;

/// An upper bound on what an entry holds besides its code, with its sort key.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// During a first build, the gate admits rows until the uncovered ones exceed this many scan budgets.
const MAX_FIRST_BUILD_BUDGET_COUNT: u64 = 8;

/// An upper bound on the size of an entry with an int64 id in a delta or spill.
pub fn estimate_entry_size_bytes(settings: &TableSettings) -> u64 {
    let point_dimension = settings.dimension.next_multiple_of(DIMENSION_ALIGNMENT);
    (point_dimension * size_of::<i16>() + ENTRY_OVERHEAD_BYTES) as u64
}

/// The size of the entries of all rows. No task reads more, so the tasks of a small table can run
/// beside each other on a node whose memory holds only one large task.
pub fn estimate_table_size_bytes(head: &Snapshot) -> u64 {
    let row_count = head.get_row_count() + head.get_pending_writes().get_row_count();
    (row_count + head.get_removed_row_count()) * estimate_entry_size_bytes(head.get_settings())
}

/// The files below `file_id_end`, and the rows of them that a build puts into its runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FilePrefix {
    pub file_id_end: FileId,
    pub row_count: u64,
}

impl FilePrefix {
    /// Visible or pending. A registered build also counts the files that were removed after it began,
    /// so that its counts never fall.
    pub fn from_all_files(head: &Snapshot) -> Self {
        let mut row_count = head.get_row_count() + head.get_pending_writes().get_row_count();
        if let Some(build) = head.get_build() {
            row_count = row_count + head.get_removed_row_count() - build.skipped_row_count;
        }
        Self { file_id_end: head.get_next_file_id(), row_count }
    }
}

pub fn compute_backlog_limits(options: &IndexerOptions, head: &Snapshot) -> BacklogLimits {
    let base_row_count = head.get_generation().map_or(0, |it| it.count_base_rows());
    let max_delta_row_count = compute_max_delta_rows(options, head.get_settings(), base_row_count);
    BacklogLimits {
        is_acknowledged: false,
        max_uncovered_row_count: compute_scan_budget(options, head),
        max_delta_row_count: max_delta_row_count.min(compute_model_capacity(options, head)),
    }
}

fn compute_scan_budget(options: &IndexerOptions, head: &Snapshot) -> u64 {
    options.max_uncovered_value_count / head.get_settings().dimension as u64
}

/// The rows beyond which the current clusters are too large to search. A rebuild is due at half of
/// them at the latest, and further bulk writes wait for it.
pub fn compute_model_capacity(options: &IndexerOptions, head: &Snapshot) -> u64 {
    let Some(generation) = head.get_generation() else { return u64::MAX };
    let trained_row_count = generation.trained_row_count.max(options.first_generation_row_count);
    let row_count = 2.0 * options.rebuild_growth_factor * trained_row_count as f64;
    (row_count as u64).max(compute_scan_budget(options, head))
}

pub fn compute_max_delta_rows(
    options: &IndexerOptions,
    settings: &TableSettings,
    base_row_count: u64,
) -> u64 {
    let min_row_count = options.min_bulk_size_bytes / estimate_entry_size_bytes(settings);
    min_row_count.max((options.max_delta_ratio * base_row_count as f64) as u64)
}

/// Whether the uncovered files of `head` are too many for deltas. Only writes that did not wait for the
/// index leave as many. Writers and index nodes must agree on this, so it ignores the node's memory.
pub fn has_bulk_backlog(options: &IndexerOptions, head: &Snapshot) -> bool {
    let base_row_count = head.get_generation().map_or(0, |it| it.count_base_rows());
    head.get_uncovered_row_count()
        > compute_max_delta_rows(options, head.get_settings(), base_row_count)
}

/// Whether the table's first build is running, and searches can scan no further rows until it ends.
pub fn is_first_build_full(options: &IndexerOptions, head: &Snapshot) -> bool {
    let row_count =
        head.get_uncovered_row_count() + head.get_pending_writes().get_queued_row_count();
    head.get_generation().is_none()
        && head.get_build().is_some()
        && row_count > compute_first_build_capacity(options, head)
}

pub fn compute_first_build_capacity(options: &IndexerOptions, head: &Snapshot) -> u64 {
    compute_scan_budget(options, head).saturating_mul(MAX_FIRST_BUILD_BUDGET_COUNT)
}

/// Whether the table's leader has a delta to build. A write gets `Overloaded` for the index only then,
/// or while [`is_first_build_full`] holds.
pub fn is_delta_due(options: &IndexerOptions, head: &Snapshot) -> bool {
    let skipped_files = head.get_pending_writes().list_files_without_deltas();
    head.get_generation().is_some()
        && skipped_files.list_gaps(head.get_covered_end()..head.get_next_file_id()).next().is_some()
        && !has_bulk_backlog(options, head)
}
