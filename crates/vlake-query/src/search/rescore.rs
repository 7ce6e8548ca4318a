//! Replaces estimated distances by exact ones from the data files, for the rows that the index cannot order.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use vlake_core::{Metric, Neighbor, Result};
use vlake_index::PROMISED_K;

use super::Searcher;
use super::criteria::SearchSpec;
use super::data_files::rescore_neighbors;
use super::index_search::Answer;
use super::uncovered_scan::scan_uncovered_files;
use crate::admission::{Context, Stage};
use crate::cache::View;

/// About three deviations of the error in an 8-bit code, relative to the root mean square of its values.
const RELATIVE_CODE_ERROR: f64 = 0.02;

/// The least true distance of the rows that a search has pruned by the estimates of its sorted `neighbors`.
///
/// A search keeps a row within the error of that row's own code. Under dot, the rows that have set the threshold can be
/// far longer, and so have far larger errors. Only its dot product bounds the length of a pruned row from below.
pub(super) fn estimate_min_pruned_distance(
    metric: Metric,
    dimension: usize,
    k: usize,
    neighbors: &[Neighbor],
) -> f64 {
    let last = neighbors.get(k.max(PROMISED_K) - 1).filter(|_| metric == Metric::Dot);
    last.map_or(f64::INFINITY, |Neighbor { distance, .. }| {
        distance + distance.abs() * RELATIVE_CODE_ERROR / (dimension as f64).sqrt()
    })
}

/// Gives `answer.imprecise_rows` their exact distances. Returns by how many that reduces the rows up to the
/// estimated distance of the `k`-th result. Beyond it, the search may have pruned nearer rows.
pub(super) async fn rescore_imprecise(
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    k: usize,
    answer: &mut Answer,
) -> Result<usize> {
    let max_distance = answer.neighbors.get(k - 1).map_or(f64::INFINITY, |last| last.distance);
    let count_results =
        |rows: &[Neighbor]| rows.iter().filter(|row| row.distance <= max_distance).count();
    let estimated_count = count_results(&answer.imprecise_rows);
    rescore_neighbors(context, view, vector, &mut answer.imprecise_rows).await?;
    Ok(estimated_count.saturating_sub(count_results(&answer.imprecise_rows)))
}

/// Adds `rescored_rows` to the sorted `neighbors`, where they replace their estimates.
pub(super) fn merge_rescored(neighbors: &mut Vec<Neighbor>, rescored_rows: Vec<Neighbor>) {
    if !rescored_rows.is_empty() {
        let positions: FxHashSet<_> = rescored_rows.iter().map(|it| (it.file_id, it.row)).collect();
        neighbors.retain(|it| !positions.contains(&(it.file_id, it.row)));
        neighbors.extend(rescored_rows);
        neighbors.sort_by(Neighbor::compare_distance);
    }
}

/// Gives the sorted `neighbors` from `certain_distance` on their exact distances, and sorts them again. Of many rows with
/// equal codes, a search returns only some. Returns whether those of each such group tie, as copies do.
pub(super) async fn rescore_ambiguous(
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    k: usize,
    certain_distance: f64,
    neighbors: &mut [Neighbor],
) -> Result<bool> {
    let groups = neighbors.chunk_by(|left, right| left.distance == right.distance);
    let mut group_indexes = FxHashMap::default();
    for (index, rows) in groups.filter(|rows| rows.len() > k.max(PROMISED_K)).enumerate() {
        group_indexes.extend(rows.iter().map(|row| ((row.file_id, row.row), index)));
    }
    let certain_count = neighbors.partition_point(|row| row.distance < certain_distance);
    rescore_neighbors(context, view, vector, &mut neighbors[certain_count..]).await?;
    neighbors.sort_by(Neighbor::compare_distance);
    let (metric, mut tie_limits) = (view.snapshot.get_settings().metric, FxHashMap::default());
    Ok(neighbors.iter().all(|row| {
        group_indexes.get(&(row.file_id, row.row)).is_none_or(|index| {
            row.distance
                <= *tie_limits.entry(index).or_insert(metric.compute_tie_limit(row.distance))
        })
    }))
}

/// Corrects `neighbors`, the results of covered and uncovered files, by the exact distances of `unresolved_rows`.
pub(super) async fn rescore_unresolved(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &Arc<View>,
    vector: &[f32],
    spec: &SearchSpec,
    neighbors: &mut Vec<Neighbor>,
    mut unresolved_rows: Vec<Neighbor>,
) -> Result<()> {
    context.stages.start_stage(Stage::Rescoring);
    rescore_neighbors(context, view, vector, &mut unresolved_rows).await?;
    // The estimates may have displaced uncovered rows, so their scan is repeated.
    let file_ids = view.snapshot.get_covered_end()..view.snapshot.get_next_file_id();
    neighbors.retain(|row| row.file_id < file_ids.start);
    merge_rescored(neighbors, unresolved_rows);
    neighbors.truncate(spec.k);
    context.stages.start_stage(Stage::UncoveredFiles);
    scan_uncovered_files(searcher, context, view, file_ids, vector, spec, neighbors).await
}
