//! Checks the updates and the deletes by filter against the scans of their table.

use super::{Guarantee, Report};
use crate::history::{ROW_CHANGE_ID_COUNT, RowChange, RowChangeHistory, RowChangeKind};

pub(super) fn check_row_changes(history: &RowChangeHistory, report: &mut Report) {
    let RowChangeHistory { writes, scans, refusals, has_unknown_write } = history;
    refusals.iter().for_each(|it| report.add_violation(Guarantee::Protocol, it.clone()));
    if *has_unknown_write {
        return report.add_count("row changes, unacknowledged", 1);
    }
    report.add_count("row changes", writes.len());
    report.add_count("scans after row changes", scans.len());
    for write in writes {
        let Some(snapshot) = write.filter_snapshot else { continue };
        let count =
            write.ids.clone().filter_map(|id| derive_values(writes, id, snapshot, 0)).count();
        if write.row_count != Some(count as u64) {
            report.add_violation(
                Guarantee::RowChanges,
                format!("{write:?} has selected {count} rows"),
            );
        }
    }
    for (snapshot, rows) in scans {
        let column_count = rows.first().map_or(0, |(_, values)| values.len());
        let derive_row = |id| Some((id, derive_values(writes, id, *snapshot, column_count)?));
        let (expected, mut actual) =
            (Vec::from_iter((0..ROW_CHANGE_ID_COUNT).filter_map(derive_row)), rows.clone());
        actual.sort();
        if actual != expected {
            report.add_violation(
                Guarantee::RowChanges,
                format!("snapshot {snapshot} has {actual:?}, not {expected:?}"),
            );
        }
    }
}

/// The values of the row with `id` in `snapshot`, or `None` if it is deleted there.
fn derive_values(
    writes: &[RowChange],
    id: u64,
    snapshot: u64,
    column_count: usize,
) -> Option<Vec<Option<u64>>> {
    let writes =
        writes.iter().filter(|write| write.ids.contains(&id) && write.snapshot <= snapshot);
    let upserts = writes.clone().filter(|write| write.kind == RowChangeKind::Upsert);
    let upsert_snapshot = upserts.map(|write| write.snapshot).max().unwrap_or(0);
    let mut values = vec![None; column_count];
    // A filter selects the row that is live in `filter_snapshot`.
    for write in writes.filter(|write| write.filter_snapshot.is_none_or(|it| it >= upsert_snapshot))
    {
        match write.kind {
            RowChangeKind::Delete => return None,
            // The values of a column rise.
            RowChangeKind::Update { column, value } if column < column_count => {
                values[column] = values[column].max(Some(value));
            }
            _ => {}
        }
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_row_and_undone_update_are_detected() {
        let create_write = |kind, ids, snapshot, row_count| RowChange {
            kind,
            ids,
            snapshot,
            filter_snapshot: Some(3),
            row_count: Some(row_count),
        };
        let writes = vec![
            create_write(RowChangeKind::Delete, 1..ROW_CHANGE_ID_COUNT, 4, ROW_CHANGE_ID_COUNT - 1),
            create_write(RowChangeKind::Update { column: 0, value: 7 }, 0..2, 5, 2),
        ];
        let cases = [
            (vec![(0, vec![Some(7)])], 0),
            (vec![(0, vec![None])], 1),
            (vec![(0, vec![Some(7)]), (1, vec![Some(7)])], 1),
        ];
        for (rows, expected_count) in cases {
            let history = RowChangeHistory {
                writes: writes.clone(),
                scans: vec![(5, rows)],
                ..Default::default()
            };
            let mut report = Report::default();
            check_row_changes(&history, &mut report);
            assert_eq!(report.violations.len(), expected_count, "{report}");
        }
    }
}
