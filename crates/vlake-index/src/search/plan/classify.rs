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
    /// Whether it is in the margin for another reason than a little noise.
    pub needs_bounded_checks: bool,
}

/// Returns `None` for the conservative path. The normalized `vector` has `scores` in its `class`.
pub(super) fn classify_query(
    path: &CalibratedPath,
    class: usize,
    scores: OutlierScores,
    vector: &[f32],
) -> Option<Admission> {
    let CalibratedPath { ref classes, recall_target, effort_factor } = *path;
    let nearest = &classes.classes[class];
    let admit_by_stratum = |index: usize| {
        let (effort, _) = nearest.strata[index].curve.find_effort(recall_target)?;
        Some(Admission {
            membership: Membership { class, stratum: Some(index) },
            effort,
            needs_bounded_checks: false,
        })
    };
    let admit_as_copy = || {
        let queries = Some(&nearest.popular_queries);
        let effort =
            queries.filter(|_| recall_target <= crate::PROMISED_RECALL)?.find_effort(vector)?;
        Some(Admission {
            membership: Membership { class, stratum: None },
            effort,
            needs_bounded_checks: false,
        })
    };
    let admit_by_margin = || {
        let effort = nearest.find_margin_effort(scores, recall_target)?;
        let needs_bounded_checks = nearest.find_noiseless_stratum(scores).is_none();
        Some(Admission { membership: Membership::for_margin(class), effort, needs_bounded_checks })
    };
    let admission = match nearest.find_stratum(scores) {
        Some(index) => admit_by_stratum(index).or_else(admit_as_copy),
        None => admit_as_copy().or_else(admit_by_margin),
    }?;
    Some(Admission { effort: effort_factor * admission.effort, ..admission })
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
