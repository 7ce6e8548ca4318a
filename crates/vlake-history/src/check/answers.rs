//! Compares every search answer with brute force on the model.

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::FxHashSet;

use super::model::{Model, Visibility};
use super::timeline::TableHistory;
use super::{Guarantee, Report};
use crate::history::{Answer, Call, Request, Response, Search, Selection, WriteKind};
use crate::vectors::{Metric, Query};

const MINIMUM_RECALL: f64 = 0.95;
/// The mean of fewer queries is reported but too noisy to be judged.
pub const MINIMUM_RECALL_QUERY_COUNT: usize = 100;
// The tolerances are relative to `Metric::get_distance_scale`.
const EXACT_DISTANCE_TOLERANCE: f32 = 1e-5;
const ESTIMATED_DISTANCE_TOLERANCE: f32 = 1e-2;

/// An answer with the true distances that are needed to check it.
struct ScoredAnswer<'a> {
    call: &'a Call,
    search: Search,
    answer: &'a Answer,
    distance_scale: f32,
    /// The model row and the true distance of each result; `None` for a row that nobody wrote.
    results: Vec<Option<(usize, f32)>>,
    /// The true distance of the farthest result; infinite if there are fewer than `k`.
    radius: f32,
    /// The rows within `radius` that the snapshot may have and the answer omits.
    omitted_rows: Vec<(usize, f32)>,
}

pub fn check_answers(table: &TableHistory, model: &mut Model, report: &mut Report) {
    let answers = score_answers(table, model);
    let indexed_rows = list_indexed_rows(model, &answers);
    for answer in &answers {
        check_returned_rows(table, model, answer, report);
        check_omitted_rows(table, model, answer, &indexed_rows, report);
        check_values(model, answer, report);
        let Search { snapshot, exact, .. } = answer.search;
        report.add_count("answers", 1);
        let kind = match answer.search.selection {
            Selection::All => "unfiltered",
            Selection::GroupsBelow(_) | Selection::Id(_) => "filtered",
            Selection::Get(_) => "rows by id",
            Selection::SimilarTo(_) => "searched by id",
        };
        report.add_count(&format!("answers, {kind}"), 1);
        report.add_count("answers, exact", usize::from(exact));
        report.add_count("answers, pinned", usize::from(snapshot.is_some()));
    }
    check_recall(table, model, &answers, report);
}

fn score_answers<'a>(table: &TableHistory<'a>, model: &Model) -> Vec<ScoredAnswer<'a>> {
    let (metric, dimension) = (table.table.metric, table.table.dimension);
    let row_vectors: Vec<f32> = (model.rows.par_iter())
        .flat_map_iter(|row| metric.prepare_vector(table.table.generate_row_vector(row.row.serial)))
        .collect();
    let score_answer = |&call: &&'a Call| {
        let (Request::Search(search), Response::Answer(answer)) = (call.request, &call.response)
        else {
            return None;
        };
        let query = metric.prepare_vector(table.table.generate_query_vector(search.query));
        let score_row = |row: usize| {
            (row, metric.compute_distance(&query, &row_vectors[row * dimension..][..dimension]))
        };
        let results: Vec<_> =
            answer.results.iter().map(|result| model.find_row(result).map(score_row)).collect();
        let distances = results.iter().flatten().map(|&(_, distance)| distance);
        let is_full = results.len() >= search.k;
        let radius = if is_full { distances.fold(f32::MIN, f32::max) } else { f32::INFINITY };
        let returned_rows: FxHashSet<_> = results.iter().flatten().map(|&(row, _)| row).collect();
        let omitted_rows = (model.writes.iter())
            .filter(|write| write.is_in_snapshot(answer.snapshot) != Some(false))
            .flat_map(|write| write.rows.clone())
            .filter(|&row| search.selection.matches(model.rows[row].row))
            .map(score_row)
            .filter(|(row, distance)| *distance <= radius && !returned_rows.contains(row))
            .collect();
        let distance_scale = metric.get_distance_scale(&query);
        Some(ScoredAnswer { call, search, answer, distance_scale, results, radius, omitted_rows })
    };
    table.calls.par_iter().filter_map(score_answer).collect()
}

fn describe_row(table: &TableHistory, model: &Model, row: usize) -> String {
    let row = &model.rows[row];
    format!("{:?} of {}", row.row, describe_write(table, row.write))
}

fn describe_write(table: &TableHistory, write: usize) -> String {
    let write = &table.writes[write];
    let outcome = write.get_acknowledgement().map(|call| &call.response);
    format!("write {} ({:?}, acknowledged: {outcome:?})", write.index, write.write.kind)
}

/// A contradiction about an unacknowledged write shows that it was not atomic.
fn select_guarantee(model: &Model, write: usize, if_acknowledged: Guarantee) -> Guarantee {
    if model.writes[write].is_acknowledged() { if_acknowledged } else { Guarantee::AtomicWrite }
}

fn check_returned_rows(
    table: &TableHistory,
    model: &mut Model,
    answer: &ScoredAnswer,
    report: &mut Report,
) {
    let isolation = Guarantee::SnapshotIsolation;
    let snapshot = answer.answer.snapshot;
    let (mut rows, mut upserted_ids) = (FxHashSet::default(), FxHashSet::default());
    for (result, scored_row) in answer.answer.results.iter().zip(&answer.results) {
        let Some((row, _)) = *scored_row else {
            report.add_call_violation(isolation, answer.call, format!("no write has {result:?}"));
            continue;
        };
        let own_write = model.rows[row].write;
        let is_upserted = table.writes[own_write].write.kind == WriteKind::Upsert;
        let (guarantee, problem) = match model.get_visibility(row, snapshot) {
            _ if !rows.insert(row) => (isolation, "twice".to_owned()),
            _ if model.lacks_file(&result.file, snapshot) => {
                (isolation, format!("from {}, which the snapshot lacks", result.file))
            }
            Visibility::Uncommitted => {
                (select_guarantee(model, own_write, isolation), "before its commit".to_owned())
            }
            Visibility::HiddenBy(write) => (
                select_guarantee(model, write, isolation),
                format!("after {}", describe_write(table, write)),
            ),
            // Whatever the order of two upserts, one of them hides the other's row.
            _ if is_upserted && !upserted_ids.insert(result.id) => {
                (isolation, "beside another upsert of its id".to_owned())
            }
            Visibility::Unknown => {
                model.infer_from_presence(row, snapshot);
                continue;
            }
            Visibility::Live => continue,
        };
        let problem = format!("returned {} {problem}", describe_row(table, model, row));
        report.add_call_violation(guarantee, answer.call, problem);
    }
}

/// Returns the snapshots and rows for which an approximate search for the row's vector found it.
fn list_indexed_rows(model: &Model, answers: &[ScoredAnswer]) -> FxHashSet<(u64, usize)> {
    let find_own_row = |answer: &ScoredAnswer| {
        let mut rows = answer.results.iter().flatten().map(|&(row, _)| row);
        let row =
            rows.find(|&row| answer.search.query == Query::Row(model.rows[row].row.serial))?;
        Some((answer.answer.snapshot, row))
    };
    answers.iter().filter(|answer| !answer.search.exact).filter_map(find_own_row).collect()
}

/// An exact search, and any search with fewer than `k` results, must return every live row within
/// its radius. Under `cosine` and `l2`, a search for a row's own vector must return that row, unless
/// another approximate search shows that the snapshot's index has it: mean recall would not reveal
/// a few rows that are missing from the index.
fn check_omitted_rows(
    table: &TableHistory,
    model: &mut Model,
    answer: &ScoredAnswer,
    indexed_rows: &FxHashSet<(u64, usize)>,
    report: &mut Report,
) {
    let snapshot = answer.answer.snapshot;
    let is_exhaustive = answer.search.exact || answer.radius.is_infinite();
    let certain_radius = answer.radius - EXACT_DISTANCE_TOLERANCE * answer.distance_scale;
    for &(row, distance) in &answer.omitted_rows {
        let is_query = table.table.metric != Metric::Dot
            && answer.search.query == Query::Row(model.rows[row].row.serial);
        if distance >= certain_radius || !(is_exhaustive || is_query) {
            continue;
        }
        if !is_exhaustive && indexed_rows.contains(&(snapshot, row)) {
            report.add_count("rows that only a wider search for their own vector found", 1);
            continue;
        }
        match model.get_visibility(row, snapshot) {
            Visibility::Unknown => model.infer_from_absence(row, snapshot),
            Visibility::Live => report.add_call_violation(
                select_guarantee(model, model.rows[row].write, Guarantee::NoLostRow),
                answer.call,
                format!("omitted {} at distance {distance}", describe_row(table, model, row)),
            ),
            Visibility::Uncommitted | Visibility::HiddenBy(_) => {}
        }
    }
}

fn check_values(model: &Model, answer: &ScoredAnswer, report: &mut Report) {
    let mut add_problem =
        |problem| report.add_call_violation(Guarantee::ResultValues, answer.call, problem);
    let (search, results) = (answer.search, &answer.answer.results);
    if results.len() > search.k {
        add_problem(format!("returned {} results", results.len()));
    }
    if !results.is_sorted_by_key(|result| result.distance) {
        add_problem("the results are not sorted by distance".to_owned());
    }
    let is_estimate = !search.exact && !search.rescore && answer.answer.generation.is_some();
    let tolerance = answer.distance_scale
        * if is_estimate { ESTIMATED_DISTANCE_TOLERANCE } else { EXACT_DISTANCE_TOLERANCE };
    for (result, scored_row) in results.iter().zip(&answer.results) {
        let Some((row, distance)) = *scored_row else { continue };
        if (result.distance - distance).abs() > tolerance {
            add_problem(format!("{result:?} has the true distance {distance}"));
        }
        if !search.selection.matches(model.rows[row].row) {
            add_problem(format!("{result:?} is not selected"));
        }
        let expected_serial = search.reads_serial_column.then_some(model.rows[row].row.serial);
        if result.serial != expected_serial {
            add_problem(format!("{result:?} must have the serial {expected_serial:?}"));
        }
    }
}

fn check_recall(
    table: &TableHistory,
    model: &Model,
    answers: &[ScoredAnswer],
    report: &mut Report,
) {
    let mut recalls_by_class: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    for answer in answers {
        let is_approximate = !answer.search.exact && answer.answer.generation.is_some();
        if is_approximate && answer.search.k == 10 && answer.radius.is_finite() {
            let class = match answer.search.query {
                _ if matches!(answer.search.selection, Selection::GroupsBelow(_)) => "filtered",
                Query::Row(_) => "written or deleted rows",
                Query::Similar(_) => "similar to the rows",
                Query::CrossModal(_) => "cross-modal",
                Query::Popular { is_cross_modal: false, .. } => "popular",
                Query::Popular { is_cross_modal: true, .. } => "popular cross-modal",
            };
            recalls_by_class.entry(class).or_default().push(compute_recall(table, model, answer));
        }
    }
    for (class, recalls) in recalls_by_class {
        let class = format!("table {}, {class}", table.table.name);
        let recall = recalls.iter().sum::<f64>() / recalls.len() as f64;
        if recall < MINIMUM_RECALL && recalls.len() >= MINIMUM_RECALL_QUERY_COUNT {
            report.add_violation(Guarantee::Recall, format!("recall@10 is {recall:.4}: {class}"));
        }
        report.recalls.insert(class, (recall, recalls.len()));
    }
}

/// Scores the rows within the answer's radius again in `f64`, because `f32` distances cannot tell ties.
fn compute_recall(table: &TableHistory, model: &Model, answer: &ScoredAnswer) -> f64 {
    let query = table.table.generate_query_vector(answer.search.query);
    let score_row = |&(row, _): &(usize, f32)| {
        let vector = table.table.generate_row_vector(model.rows[row].row.serial);
        table.table.metric.compute_exact_distance(&query, &vector)
    };
    let returned: Vec<f64> = answer.results.iter().flatten().map(score_row).collect();
    let omitted = (answer.omitted_rows.iter())
        .filter(|&&(row, _)| model.get_visibility(row, answer.answer.snapshot) == Visibility::Live);
    let mut distances: Vec<f64> = omitted.map(score_row).chain(returned.clone()).collect();
    distances.sort_by(f64::total_cmp);
    let k = answer.search.k;
    let max_distance = distances.get(k - 1).copied().unwrap_or(answer.radius.into());
    let tie_limit = max_distance + max_distance.abs() * f64::from(f32::EPSILON);
    returned.iter().filter(|&&distance| distance <= tie_limit).count() as f64 / k as f64
}
