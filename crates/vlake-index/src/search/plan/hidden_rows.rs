//! The effort of a calibrated search among *hidden* rows, which are deleted or singled out by a filter.
//!
//! When a client deletes what its searches return, each row that they have missed stays behind as one of the nearest.
//! So a search must find nearly all rows up to its last result, hidden or not. See journal/deleted-neighbors.md.

use super::parameters::ByDistribution;
use super::rank_rule::RankRule;

/// The work grows at most as this power of one plus the hidden rows per `k`.
const MAX_WORK_EXPONENT: f32 = 0.5;
/// Deleted rows also make a search flat and its features unusual, so the product of all factors counts them three times.
/// The product of effort and flatness that suffices is this times the root of the vector's effort, times a power of one
/// plus the hidden rows per `k`. Real texts need this value, and generated rows 1.7.
const SUFFICIENT_EFFORT_FACTOR: f32 = 2.3;
/// The rows that are hardest to find lie in later cells the larger a table is. So the exponent of that power is the
/// first value up to [`BASE_CLUSTER_COUNT`], and grows by the second for each e-fold of the clusters.
const MIN_WORK_EXPONENT: f32 = 0.14;
const WORK_EXPONENT_SLOPE: f32 = 0.06;
const BASE_CLUSTER_COUNT: f32 = 500.0;

#[derive(Clone, Copy)]
pub(super) struct HiddenRowRule {
    /// The effort of the search without hidden rows. The rule never lowers it.
    pub base_effort: f32,
    /// The effort that its vector alone has got. `None` with a filter, whose features count fully.
    pub vector_effort: Option<f32>,
    /// The hidden rows that are nearer than the k-th, per `k`: those that the search has met, and an estimate of all.
    pub met_ratio: f32,
    pub estimated_ratio: f32,
}

impl HiddenRowRule {
    /// The highest factor on the base effort.
    pub fn compute_max_factor(&self) -> f32 {
        (1.0 + self.estimated_ratio).powf(MAX_WORK_EXPONENT)
    }

    /// Sets the effort of `rule`, for its present signals.
    pub fn set_effort(&self, rule: &mut RankRule<'_>) {
        let mut effort = self.base_effort;
        if self.estimated_ratio > 0.0 {
            effort = (effort * self.compute_max_factor())
                .min(self.compute_sufficient_effort(rule).max(effort));
            // The rule applies this factor itself. It is that of the conservative path.
            effort /= rule.compute_hidden_factor(self.met_ratio);
        }
        rule.effort = ByDistribution(effort, effort);
    }

    fn compute_sufficient_effort(&self, rule: &RankRule<'_>) -> f32 {
        let Some(vector_effort) = self.vector_effort else { return f32::INFINITY };
        let size_ratio = (rule.cluster_count / BASE_CLUSTER_COUNT).max(1.0);
        let exponent = MIN_WORK_EXPONENT + WORK_EXPONENT_SLOPE * size_ratio.ln();
        // An effort above 1 is that of a correction or of a reference search, and counts fully.
        SUFFICIENT_EFFORT_FACTOR
            * vector_effort.sqrt().max(vector_effort)
            * (1.0 + self.estimated_ratio).powf(exponent)
            / rule.compute_flatness_factor(&rule.parameters.cell)
    }
}
