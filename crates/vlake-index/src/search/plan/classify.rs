//! Decides which path a query takes. A new kind of query with low recall is a reason to change this decision, or the
//! features that it reads, and never to add work to the calibrated path.

use super::calibrated::CalibratedPath;
use super::residual::QueryResidual;
use super::wide_round::Evidence;
use crate::classes::{Membership, OutlierScores, SearchFeatures};
use crate::search::calibration::PROMISED_K;

/// Keeps the logarithm of a ratio finite.
const MAX_RATIO: f32 = 1e6;
const DISTANCE_RATIO_INDEX: usize = 0;

/// The reason and the effort with which a query takes the calibrated path.
#[derive(Clone, Copy)]
pub(super) struct Admission {
    pub membership: Membership,
    pub effort: f32,
    /// [`OutlierScores::vector`] in the class of `membership`.
    pub vector_score: f32,
    /// Whether it is in the margin for another reason than a little noise.
    pub needs_bounded_checks: bool,
}

/// Returns `None` for the conservative path. The normalized `vector` has `vector_score` in its `class`, and only a complete
/// search has `features`. Each stratum counts with at least `min_effort`, before any factor.
pub(super) fn classify_query(
    path: &CalibratedPath,
    min_effort: f32,
    (class, vector_score): (usize, f32),
    features: Option<&SearchFeatures>,
    vector: &[f32],
) -> Option<Admission> {
    let score_query = |class: usize, vector_score| OutlierScores {
        vector: vector_score,
        features: features.map_or(0.0, |it| path.classes.classes[class].score_features(it)),
    };
    let scores = score_query(class, vector_score);
    admit_query(path, min_effort, class, scores, vector).or_else(|| {
        // A stratum that has the query is disabled.
        if path.classes.classes[class].find_stratum(scores).is_some() {
            return None;
        }
        let (class, vector_score) =
            (path.classes.find_previous_class(class, vector)).filter(|&(class, _)| {
                !path.classes.classes[class].popular_queries.is_excluded(vector)
            })?;
        admit_query(path, min_effort, class, score_query(class, vector_score), vector)
    })
}

fn admit_query(
    path: &CalibratedPath,
    min_effort: f32,
    class: usize,
    scores: OutlierScores,
    vector: &[f32],
) -> Option<Admission> {
    let CalibratedPath { ref classes, recall_target, effort_factor } = *path;
    let nearest = &classes.classes[class];
    let create_admission = |membership, effort: f32| Admission {
        membership,
        effort: effort_factor * effort,
        vector_score: scores.vector,
        needs_bounded_checks: false,
    };
    let admit_by_stratum = |index: usize| {
        let (effort, _) = nearest.strata[index].curve.find_effort(recall_target)?;
        Some(create_admission(Membership { class, stratum: Some(index) }, effort.max(min_effort)))
    };
    let admit_as_copy = || {
        let queries = Some(&nearest.popular_queries);
        let effort =
            queries.filter(|_| recall_target <= crate::PROMISED_RECALL)?.find_effort(vector)?;
        Some(create_admission(Membership { class, stratum: None }, effort))
    };
    let admit_by_margin = || {
        let effort = nearest.find_margin_effort(scores, recall_target, min_effort)?;
        let needs_bounded_checks = nearest.find_noiseless_stratum(scores).is_none();
        Some(Admission {
            needs_bounded_checks,
            ..create_admission(Membership::for_margin(class), effort)
        })
    };
    match nearest.find_stratum(scores) {
        Some(index) => admit_by_stratum(index).or_else(admit_as_copy),
        None => admit_as_copy().or_else(admit_by_margin),
    }
}

impl SearchFeatures {
    /// `mean_cell_rank` is that of the cells of the best rows.
    pub(super) fn measure(
        evidence: &Evidence<'_>,
        residual: QueryResidual,
        mean_cell_rank: f32,
    ) -> Self {
        let Evidence { query, rule, cell_rows, .. } = evidence;
        let results = &cell_rows[..cell_rows.len().min(PROMISED_K)];
        let mean_radius =
            results.iter().map(|(_, cell)| cell.radius).sum::<f32>() / results.len() as f32;
        let max_excess = results
            .iter()
            .map(|&(key, cell)| cell.compute_excess(key, rule.is_dot))
            .fold(0.0, f32::max);
        let compute_log = |ratio: f32| ratio.clamp(MAX_RATIO.recip(), MAX_RATIO).ln();
        let values = [
            rule.rows.distance_ratio,
            compute_log(residual.tangent_ratio),
            evidence.compute_center_ratio(),
            max_excess / mean_radius,
            query.rarity,
            compute_log(mean_cell_rank),
            rule.matches.sparsity,
            // See `Search::get_features`.
            0.0,
        ];
        Self(
            values
                .map(|value| if value.is_nan() { 0.0 } else { value.clamp(-MAX_RATIO, MAX_RATIO) }),
        )
    }

    /// See [`super::signals::RowSignals::distance_ratio`].
    pub(crate) fn get_distance_ratio(&self) -> f32 {
        self.0[DISTANCE_RATIO_INDEX]
    }
}
