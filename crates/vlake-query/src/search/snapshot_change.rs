//! Decides what a search can keep when the head has moved under it. See journal/kept-answers.md.

use vlake_catalog::{Generation, Snapshot};
use vlake_core::Neighbor;

use super::long_values::measure_omitted_id;

/// How a newer snapshot differs from the one that was searched.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum SnapshotChange {
    /// Only appends and merges. The answer, merged with a scan of the new files, equals that of a new search.
    Appends,
    /// Also deletes, removed files, deltas or folds. That merged answer is valid if none of its rows is hidden, but a new
    /// search may find other approximate results.
    Checkable,
    /// The search must start again.
    Incompatible,
}

impl SnapshotChange {
    pub fn classify(searched: &Snapshot, newer: &Snapshot) -> Self {
        if searched.get_id() == newer.get_id() {
            return Self::Appends;
        }
        let is_compatible = searched.get_id() < newer.get_id()
            && searched.get_uuid() == newer.get_uuid()
            && searched.get_attributes() == newer.get_attributes()
            // The first rows can make a filter invalid, if they lack one of its attributes.
            && (searched.get_row_count() > 0 || newer.get_row_count() == 0)
            && describe_calibration(searched) == describe_calibration(newer);
        if !is_compatible {
            Self::Incompatible
        } else if searched.get_last_delete_snapshot() == newer.get_last_delete_snapshot()
            && describe_runs(searched) == describe_runs(newer)
        {
            Self::Appends
        } else if newer.get_last_retired_snapshot() <= searched.get_id()
            && has_only_uncovered_new_files(searched, newer)
        {
            Self::Checkable
        } else {
            Self::Incompatible
        }
    }
}

/// Whether `newer` hides one of `rows`. They come from an earlier snapshot, to which its change is not
/// [`SnapshotChange::Incompatible`], so it still has the tombstone or the removal of each hidden row.
/// A row whose id is omitted counts as hidden.
pub(super) fn has_hidden_row<'a>(
    newer: &Snapshot,
    mut rows: impl Iterator<Item = &'a Neighbor>,
) -> bool {
    rows.any(|row| {
        measure_omitted_id(newer, &row.id).is_some()
            || newer.is_hidden((&row.id).into(), row.file_id, row.row)
    })
}

fn describe_calibration(snapshot: &Snapshot) -> Option<impl PartialEq> {
    let Generation { model, search_effort, calibration, .. } = &**snapshot.get_generation()?;
    Some((model, search_effort, &calibration.classes))
}

/// A merge of deltas does not change the result.
fn describe_runs(snapshot: &Snapshot) -> Option<impl PartialEq> {
    Some((&snapshot.get_generation()?.bases, snapshot.get_covered_end()))
}

/// Whether a scan of the uncovered files of `newer`, from the next file id of `searched` on, finds every row that
/// `searched` lacks. The files of a pending write have earlier ids, and may be covered when they become visible.
fn has_only_uncovered_new_files(searched: &Snapshot, newer: &Snapshot) -> bool {
    let mut pending_files = searched.get_pending_writes().get_invisible_files().iterate_ranges();
    newer.get_covered_end() <= searched.get_next_file_id()
        && pending_files.all(|file_ids| newer.list_visible_ranges(file_ids).is_empty())
}
