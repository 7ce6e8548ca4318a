//! Derives each row's life from the acknowledged writes, and compares all counts and scans with that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use vlake_core::SnapshotId;

use crate::history::{History, WriteRecord};
use crate::selections::{compute_group, compute_label};
use crate::{Replacement, Row, Write};

#[derive(Clone, Debug)]
pub enum Condition {
    All,
    Groups(Range<i64>),
    Mark(i64),
    Unmarked,
}

#[derive(Clone, Debug)]
pub enum Action {
    Delete(Condition),
    Mark(Condition, Option<i64>),
    /// The updates of one column do not overlap in time.
    SetColumn {
        ids: Vec<i64>,
        column: String,
        value: i64,
    },
}

pub(super) struct ChangeRecord {
    pub action: Action,
    /// The newest snapshot when the change was first sent, or that of a write that had failed by then.
    pub seen_snapshot: SnapshotId,
    pub filter_snapshot: Option<SnapshotId>,
    pub snapshot: SnapshotId,
    pub row_count: u64,
}

pub(super) struct Observation {
    pub condition: Condition,
    /// The newest snapshot when the read was sent.
    pub min_snapshot: SnapshotId,
    pub snapshot: SnapshotId,
    pub answer: Answer,
}

pub(super) enum Answer {
    Count(u64),
    /// The id, the vector and the columns of each.
    Rows(Vec<(Option<i64>, Vec<f32>, Value)>),
}

impl Condition {
    pub(super) fn format_filter(&self) -> String {
        match self {
            Self::All => "true".to_owned(),
            Self::Groups(Range { start, end }) => format!("group >= {start} AND group < {end}"),
            Self::Mark(mark) => format!("mark = {mark}"),
            Self::Unmarked => "mark IS NULL".to_owned(),
        }
    }
}

impl Action {
    pub(super) fn get_name(&self) -> &'static str {
        match self {
            Self::Delete(_) => "delete",
            Self::Mark(..) => "mark",
            Self::SetColumn { .. } => "set_column",
        }
    }
}

/// Its vector identifies it.
struct ModelRow {
    row: Row,
    /// The snapshots in which it is live.
    lifetime: Range<SnapshotId>,
    /// Each with the snapshot that has set it, in order.
    marks: Vec<(SnapshotId, Option<i64>)>,
    /// By column: the snapshot, the value, and whether the update has certainly selected the row.
    values: BTreeMap<String, Vec<(SnapshotId, i64, bool)>>,
}

impl ModelRow {
    fn get_mark(&self, snapshot: SnapshotId) -> Option<i64> {
        self.marks.iter().rfind(|(first, _)| *first <= snapshot)?.1
    }

    fn matches(&self, condition: &Condition, snapshot: SnapshotId) -> bool {
        self.lifetime.contains(&snapshot)
            && match condition {
                Condition::All => true,
                Condition::Groups(groups) => {
                    compute_group(&self.row.vector).is_some_and(|it| groups.contains(&it))
                }
                Condition::Mark(mark) => self.get_mark(snapshot) == Some(*mark),
                Condition::Unmarked => self.get_mark(snapshot).is_none(),
            }
    }

    fn check_values(&self, snapshot: SnapshotId, actual: &Value) -> Result<()> {
        let vector = &self.row.vector;
        let expected = [
            ("group", json!(compute_group(vector))),
            ("label", json!(compute_label(vector))),
            ("mark", json!(self.get_mark(snapshot))),
        ];
        for (name, value) in expected {
            ensure!(actual[name] == value, "{name} is not {value}");
        }
        let names = actual
            .as_object()
            .into_iter()
            .flat_map(|it| it.keys())
            .filter(|it| it.starts_with("column"));
        for name in names.chain(self.values.keys()) {
            let updates = self.values.get(name).into_iter().flatten().filter(|it| it.0 <= snapshot);
            let mut possible = vec![Value::Null];
            for (_, value, is_certain) in updates {
                possible.retain(|_| !is_certain);
                possible.push(json!(value));
            }
            ensure!(possible.contains(&actual[name]), "{name} is none of {possible:?}");
        }
        Ok(())
    }
}

/// Also adds the deletes by filter to `history`, whose own check then covers the searches.
pub(super) fn check_row_changes(
    history: &mut History,
    changes: &[ChangeRecord],
    observations: &[Observation],
) -> Result<()> {
    let mut rows = replay_writes(history);
    let mut changes = Vec::from_iter(changes);
    changes.sort_by_key(|change| change.snapshot);
    for change in changes {
        let ChangeRecord { action, snapshot, filter_snapshot, .. } = change;
        let dropped_rows = apply_change(&mut rows, change).with_context(|| {
            format!("{action:?} in snapshot {snapshot}, on {filter_snapshot:?}")
        })?;
        let write =
            Arc::new(Write::Replace(Replacement { dropped_rows, ..Replacement::default() }));
        history.writes.push(WriteRecord {
            snapshot: Some(*snapshot),
            visible_snapshot: Some(*snapshot),
            ..WriteRecord::new(write, change.seen_snapshot)
        });
    }
    observations.iter().try_for_each(|observation| {
        check_observation(&rows, observation).with_context(|| {
            format!("read of {:?} on snapshot {}", observation.condition, observation.snapshot)
        })
    })
}

/// The writes of one id do not overlap in time.
fn replay_writes(history: &History) -> Vec<ModelRow> {
    let mut rows = Vec::<ModelRow>::new();
    for record in &history.writes {
        let Some(snapshot) = record.snapshot else { continue };
        let deleted_ids = record.write.list_deleted_ids();
        for row in rows.iter_mut().filter(|it| deleted_ids.contains(&it.row.id)) {
            row.lifetime.end = row.lifetime.end.min(snapshot);
        }
        rows.extend(record.write.get_added_rows().iter().map(|row| ModelRow {
            row: row.clone(),
            lifetime: snapshot..SnapshotId::MAX,
            marks: Vec::new(),
            values: BTreeMap::new(),
        }));
    }
    rows
}

/// Returns the rows that it deletes.
fn apply_change(rows: &mut [ModelRow], change: &ChangeRecord) -> Result<Vec<Row>> {
    let &ChangeRecord { ref action, seen_snapshot, filter_snapshot, snapshot, row_count } = change;
    ensure!(seen_snapshot < snapshot, "it precedes the earlier write of snapshot {seen_snapshot}");
    let condition = match action {
        Action::Delete(condition) | Action::Mark(condition, _) => condition,
        Action::SetColumn { ids, column, value } => {
            let (mut min_count, mut max_count) = (0, 0);
            for row in rows
                .iter_mut()
                .filter(|it| ids.contains(&it.row.id) && it.lifetime.start < snapshot)
            {
                let is_certain = row.lifetime.start <= seen_snapshot;
                row.values.entry(column.clone()).or_default().push((snapshot, *value, is_certain));
                min_count += u64::from(is_certain && row.lifetime.end > snapshot);
                max_count += u64::from(row.lifetime.end > seen_snapshot);
            }
            ensure!((min_count..=max_count).contains(&row_count), "row_count is {row_count}");
            return Ok(Vec::new());
        }
    };
    let filter_snapshot = filter_snapshot.context("it has no filter_snapshot")?;
    ensure!(
        (seen_snapshot..snapshot).contains(&filter_snapshot),
        "it misses the earlier write of snapshot {seen_snapshot}"
    );
    let selected =
        Vec::from_iter(rows.iter_mut().filter(|row| row.matches(condition, filter_snapshot)));
    ensure!(row_count == selected.len() as u64, "row_count is {row_count}, not {}", selected.len());
    let mut dropped_rows = Vec::new();
    for row in selected {
        if let Action::Mark(_, mark) = action {
            row.marks.push((snapshot, *mark));
        } else {
            row.lifetime.end = row.lifetime.end.min(snapshot);
            dropped_rows.push(row.row.clone());
        }
    }
    Ok(dropped_rows)
}

fn check_observation(rows: &[ModelRow], observation: &Observation) -> Result<()> {
    let &Observation { ref condition, min_snapshot, snapshot, ref answer } = observation;
    ensure!(snapshot >= min_snapshot, "stale: snapshot {min_snapshot} had been returned before");
    let mut expected = Vec::from_iter(rows.iter().filter(|row| row.matches(condition, snapshot)));
    let actual = match answer {
        Answer::Rows(rows) => rows,
        Answer::Count(count) => {
            ensure!(
                *count == expected.len() as u64,
                "the count is {count}, not {}",
                expected.len()
            );
            return Ok(());
        }
    };
    for (id, vector, values) in actual {
        let index =
            expected.iter().position(|it| Some(it.row.id) == *id && it.row.vector == *vector);
        let index =
            index.with_context(|| format!("row {values} is deleted, repeated or no match"))?;
        expected
            .swap_remove(index)
            .check_values(snapshot, values)
            .with_context(|| format!("row {values}"))?;
    }
    let missing_ids = Vec::from_iter(expected.iter().map(|it| it.row.id));
    ensure!(missing_ids.is_empty(), "rows with the ids {missing_ids:?} are missing");
    Ok(())
}
