//! Searches the files that the index covers. Where its codes cannot order the best rows, it reads the data
//! files: those rows, or in the last resort all.

use std::sync::Arc;

use vlake_catalog::{Generation, QueryClass};
use vlake_core::{Neighbor, Result};
use vlake_index::{MIN_EFFORT, PROMISED_K, RowOptions, StopParameters};

use super::Searcher;
use super::calibrated_path::load_calibrated_path;
use super::criteria::SearchSpec;
use super::index_search::{Answer, IndexPlan, PathChoice, search_index};
use super::rescore::{
    estimate_min_pruned_distance, merge_rescored, rescore_ambiguous, rescore_imprecise,
};
use super::shared_scan::search_file_range;
use crate::admission::{Context, Stage};
use crate::cache::{TableState, View};

/// For a generation whose stored rows no calibration has measured. Few tables need more.
const UNMEASURED_EFFORT: f32 = 2.0;
/// For a generation that has missed the target at every calibrated effort. It scans a few million rows, and
/// rescores every near tie.
const MISSED_TARGET_EFFORT: f32 = 256.0;
/// If imprecise rows displace more results than this, a search scans exactly.
const MAX_EXTRA_ROW_COUNT: usize = 1000;
/// A search whose threshold was too high starts again with this many times the results.
const RESULT_COUNT_GROWTH: usize = 4;

/// The generation's `search_effort`, or a higher one unless a calibration has shown that it meets the target.
pub(crate) fn select_effort(generation: &Generation) -> f32 {
    let min_effort = match &generation.calibration.recall {
        Some(recall) if !recall.meets_target => MISSED_TARGET_EFFORT,
        Some(recall) if recall.classes.iter().any(|it| it.class == QueryClass::Stored) => {
            // Earlier versions calibrated efforts below the minimum.
            if recall.stop_rule_version == StopParameters::VERSION { 0.0 } else { MIN_EFFORT }
        }
        _ => UNMEASURED_EFFORT,
    };
    generation.search_effort.max(min_effort)
}

pub(super) async fn search_covered_files(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &View,
    vector: &[f32],
    spec: &SearchSpec,
) -> Result<Answer> {
    let Some(index) = &view.index else { return Ok(Answer::default()) };
    let mut options = RowOptions {
        filter: spec.selection.get_filter().cloned(),
        excluded_rows: spec.selection.get_excluded_rows().cloned(),
        returns_attributes: spec.selection.returns_attributes(),
        max_value_bytes: spec.selection.get_max_value_bytes(),
        keeps_equal_codes: false,
    };
    // The results beyond `spec.k` replace imprecise rows that turn out to be none.
    let (mut extra_count, mut needs_rescoring) = (0, false);
    let calibrated_path =
        load_calibrated_path(context, index, spec.recall_target, spec.allows_local_correction)
            .await?;
    let mut path = calibrated_path.clone().map_or(PathChoice::Conservative, PathChoice::Auto);
    loop {
        // No class has measured a search that must start again.
        let path = std::mem::replace(&mut path, PathChoice::Conservative);
        let (k, effort) = (spec.k + extra_count, select_effort(&index.generation));
        let plan = IndexPlan {
            k,
            effort,
            parameters: &StopParameters::FITTED,
            options: options.clone(),
            path,
        };
        let mut answer = search_index(&searcher.peers, context, table, index, vector, plan).await?;
        if !answer.is_inconclusive && !answer.imprecise_rows.is_empty() {
            context.stages.start_stage(Stage::Rescoring);
            let rescore = rescore_imprecise(context, view, vector, k, &mut answer);
            if Box::pin(rescore).await? > extra_count {
                extra_count = answer.imprecise_rows.len().max(2 * extra_count);
                answer.is_inconclusive = extra_count > MAX_EXTRA_ROW_COUNT;
                if !answer.is_inconclusive {
                    context.stages.start_stage(Stage::Local);
                    continue;
                }
            }
        }
        if !answer.is_inconclusive && (answer.is_ambiguous || needs_rescoring) {
            let certain_distance = answer.certain_distance;
            answer.estimates.retain(|it| it.get_neighbor().distance < certain_distance);
            context.stages.start_stage(Stage::Rescoring);
            let (metric, neighbors) = (view.snapshot.get_settings().metric, &mut answer.neighbors);
            let min_pruned_distance =
                estimate_min_pruned_distance(metric, vector.len(), k, neighbors);
            let rescore = rescore_ambiguous(context, view, vector, k, certain_distance, neighbors);
            if !Box::pin(rescore).await? && !options.keeps_equal_codes {
                options.keeps_equal_codes = true;
                continue;
            }
            if neighbors.get(spec.k - 1).is_some_and(|last| last.distance > min_pruned_distance) {
                // The next search judges the order of the codes only at its own `k`.
                needs_rescoring = true;
                extra_count = RESULT_COUNT_GROWTH * k.max(PROMISED_K) - spec.k;
                answer.is_inconclusive =
                    extra_count > MAX_EXTRA_ROW_COUNT.max(RESULT_COUNT_GROWTH * spec.k);
                if !answer.is_inconclusive {
                    continue;
                }
            }
        }
        let offered_path = calibrated_path.as_ref();
        searcher.traffic.record_search(table, &view.snapshot, offered_path, vector, spec, &answer);
        if answer.is_inconclusive {
            (answer.membership, answer.is_exact) = (None, true);
            answer.estimates.clear();
            context.stages.start_stage(Stage::Rescoring);
            answer.neighbors =
                Box::pin(scan_exactly(searcher, context, view, vector, spec)).await?;
        } else {
            merge_rescored(&mut answer.neighbors, std::mem::take(&mut answer.imprecise_rows));
            answer.neighbors.truncate(spec.k);
        }
        context.stages.start_stage(Stage::UncoveredFiles);
        return Ok(answer);
    }
}

async fn scan_exactly(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    spec: &SearchSpec,
) -> Result<Vec<Neighbor>> {
    let _cost_permit =
        context.admit_scans(view.snapshot.get_row_count() * vector.len() as u64, 1)?;
    metrics::counter!("vlake_query_exact_fallbacks_total").increment(1);
    let (file_ids, vectors) = (0..view.snapshot.get_covered_end(), Arc::new(vec![vector.to_vec()]));
    Ok(search_file_range(searcher, context, view, file_ids, &vectors, spec).await?.remove(0))
}
