//! The checks for a query whose recall nothing has measured. Ranks say nothing about a few unusual rows, so these
//! checks read every part of the index in which such a row could be a result. That can be the whole index.
//!
//! | Check | Effect |
//! | --- | --- |
//! | [`compute_effort`] | An out-of-distribution query never gets less effort than its constants were fitted for |
//! | [`Checks::plan_opening`] | A query that the centroids cannot place opens up to 4,096 clusters |
//! | [`Checks::can_late_clusters_hold_results`] | It opens further ones, for as long as those can hold results |
//! | [`Checks::count_reaching_cells`] | It scans each cell in which a row along its residual would be a result |
//! | [`Checks::count_required_cells`] | A query on a rare dimension scans all cells of the opened clusters |
//! | [`Checks::compute_outside_deviation_count`] | The scan bound allows for rows along the residual outside the scan space |

use super::parameters::{ByDistribution, StopParameters};
use super::residual::QueryResidual;
use super::signals::compute_ramp;
use super::wide_round::{Evidence, REQUIRED_CELL_FACTOR};
use crate::search::calibration::PROMISED_K;
use crate::search::query::Query;
use crate::search::route::Frontier;

/// An uncertain query opens up to this many clusters at first, which are all of 8 million rows.
const FIRST_UNCERTAIN_CLUSTER_COUNT: f32 = 4096.0;

/// Calibration on stored rows, which has found `effort`, says little about an out-of-distribution query, and never
/// that it needs less.
pub(super) fn compute_effort(parameters: &StopParameters, effort: f32) -> ByDistribution {
    let ratio = (effort / parameters.out_of_distribution_base_effort).max(1.0);
    ByDistribution(effort, ratio.powf(parameters.out_of_distribution_effort_exponent))
}

/// How far a search opens clusters beyond the rank rule's target. The default adds none.
#[derive(Clone, Copy, Default)]
pub(super) struct Opening {
    /// From 0 to 1: how little the centroids' scores exclude that a cluster's extreme rows are results.
    pub uncertainty: f32,
    /// The least share of the clusters that the search opens.
    min_cluster_share: f32,
}

impl Opening {
    /// Raises the `target` of a level that has `node_count` nodes above `cluster_count` clusters. At an uncertainty of 1
    /// the result includes all of them, or in a larger table their share of [`FIRST_UNCERTAIN_CLUSTER_COUNT`].
    pub fn raise_target(self, target: f32, node_count: f32, cluster_count: f32) -> f32 {
        let share = (FIRST_UNCERTAIN_CLUSTER_COUNT / cluster_count).min(1.0);
        let target = target * (share * node_count / target).max(1.0).powf(self.uncertainty);
        target.max(self.min_cluster_share * node_count)
    }
}

/// What the checks know of a search, apart from its [`Evidence`].
#[derive(Clone, Copy)]
pub(super) struct Checks {
    /// If so, the search leaves out [`Self::plan_opening`], and so reads only the clusters that the rank rule opens.
    pub is_bounded: bool,
    pub residual: QueryResidual,
    /// See [`vlake_core::OutlyingClusters::is_long`].
    pub has_long_outlier_list: bool,
    /// See [`crate::RowOptions::keeps_equal_codes`].
    pub keeps_equal_codes: bool,
}

impl Checks {
    /// `previous` is the opening of the attempt's last round.
    pub fn plan_opening(
        &self,
        evidence: &Evidence<'_>,
        clusters: &Frontier,
        previous: Opening,
    ) -> Opening {
        /// Uncertainty rises from 0 to 1 over this range of [`QueryResidual::tangent_ratio`].
        const TANGENT_RATIO_START: f32 = 1.6;
        const TANGENT_RATIO_END: f32 = 2.8;
        /// A round multiplies the opened clusters by this, for as long as the unopened ones can hold results.
        const UNCERTAIN_GROWTH: f32 = 4.0;

        let (rule, unranked_uncertainty) =
            (&evidence.rule, self.measure_unranked_uncertainty(evidence));
        let uncertainty =
            compute_ramp(self.residual.tangent_ratio, TANGENT_RATIO_START, TANGENT_RATIO_END)
                .max(rule.rows.out_of_distribution_score)
                .max(unranked_uncertainty)
                * rule.effort.0.min(1.0);
        let opened_ratio =
            clusters.get_visited_nodes().len() as f32 / FIRST_UNCERTAIN_CLUSTER_COUNT;
        let table_ratio = rule.cluster_count / FIRST_UNCERTAIN_CLUSTER_COUNT;
        let is_limited = uncertainty > 0.0
            && table_ratio > 1.0
            && opened_ratio > 0.5
            && opened_ratio < table_ratio;
        let needs_unranked_rows = opened_ratio.max(1.0) < table_ratio.powf(unranked_uncertainty);
        let mut min_cluster_share = previous.min_cluster_share;
        if is_limited
            && (needs_unranked_rows || self.can_late_clusters_hold_results(evidence, clusters))
        {
            min_cluster_share = (UNCERTAIN_GROWTH * opened_ratio / table_ratio).min(1.0);
        }
        Opening { uncertainty, min_cluster_share }
    }

    /// From 0 to 1: the uncertainty that is due to rows that can be results in any cluster, whatever its score. Those
    /// are rows near the table's center, rows on a rare dimension, and under dot outlying rows that no list names.
    fn measure_unranked_uncertainty(&self, evidence: &Evidence<'_>) -> f32 {
        /// The first rises over this range of [`Evidence::compute_center_ratio`].
        const CENTER_RATIO_START: f32 = 0.9;
        const CENTER_RATIO_END: f32 = 1.1;

        let (query, center_ratio) = (evidence.query, evidence.compute_center_ratio());
        let has_unlisted_rows =
            self.has_long_outlier_list || query.model.limitations.omits_long_rows;
        compute_ramp(center_ratio, CENTER_RATIO_START, CENTER_RATIO_END)
            .max(query.rarity)
            .max(f32::from(has_unlisted_rows))
    }

    /// Whether the later half of the opened clusters can hold results, so that the unopened ones can too.
    fn can_late_clusters_hold_results(&self, evidence: &Evidence<'_>, clusters: &Frontier) -> bool {
        /// That half is negligible if it has at most this share of the cells that can hold a result.
        const MAX_LATE_CELL_SHARE: f32 = 0.01;

        let late_nodes = clusters.list_late_nodes();
        let [late_count, total_count] = [&late_nodes, clusters.get_visited_nodes()]
            .map(|nodes| self.count_reaching_cells(evidence, clusters, nodes));
        let mut results = evidence.samples.iter().take(PROMISED_K);
        late_count > (MAX_LATE_CELL_SHARE * total_count).max(1.0)
            || results.any(|row| late_nodes.contains(&row.cluster_node))
    }

    /// The least number of cells that the search must scan in the clusters at `nodes`.
    pub fn count_required_cells(
        &self,
        evidence: &Evidence<'_>,
        clusters: &Frontier,
        nodes: &[u32],
    ) -> f32 {
        // Nothing but a row's own code shows that it uses a rare dimension, or is a near-duplicate.
        let exhaustive_scan_weight =
            if self.keeps_equal_codes { 1.0 } else { evidence.query.rarity };
        let cell_count = evidence.cells_per_cluster * nodes.len() as f32;
        (exhaustive_scan_weight.powi(3) * cell_count)
            .max(self.count_reaching_cells(evidence, clusters, nodes) / REQUIRED_CELL_FACTOR)
    }

    /// The cells of the clusters at `nodes` in which a row reaches the k-th key if it points along the residual.
    fn count_reaching_cells(
        &self,
        evidence: &Evidence<'_>,
        clusters: &Frontier,
        nodes: &[u32],
    ) -> f32 {
        let (bonus, threshold) = (self.compute_residual_bonus(evidence), evidence.threshold);
        (bonus > 0.0 && threshold > f32::MIN)
            .then(|| evidence.create_forecast(clusters, evidence.ranking.with_bonus(bonus), nodes))
            .flatten()
            .map_or(0.0, |forecast| forecast.count_cells_above(threshold))
    }

    /// How far, in radii, a row can score above the mean of its cell by pointing along the residual.
    fn compute_residual_bonus(
        &self,
        Evidence { query, rule, cell_rows, .. }: &Evidence<'_>,
    ) -> f32 {
        /// Any cell may have a row that extends this many of its radii along the residual. Most longer ones are
        /// extreme rows.
        const MAX_ALIGNED_RADIUS_RATIO: f32 = 1.25;
        /// If one of the best rows lies farther above its cell than the others do, unscanned rows may have this times
        /// that lead. It raises the bonus by at most the second factor.
        const OBSERVED_BONUS_FACTOR: f32 = 2.0;
        const MAX_BONUS_GROWTH: f32 = 2.0;
        /// Among wide clusters some centroid is at a small angle by chance. So over this range of the
        /// out-of-distribution score, the least norm of the residual rises from 0 to this many radii of the results' cells.
        const MIN_NORM_START: f32 = 0.25;
        const MIN_NORM_END: f32 = 0.8;
        const MIN_NORM_RADIUS_RATIO: f32 = 1.2;

        let row_count = cell_rows.len().max(1) as f32;
        let radius = cell_rows.iter().map(|(_, cell)| cell.radius).sum::<f32>() / row_count;
        let weight =
            compute_ramp(rule.rows.out_of_distribution_score, MIN_NORM_START, MIN_NORM_END).sqrt();
        let slope =
            query.distance_scale.compute_score_slope(MIN_NORM_RADIUS_RATIO * weight * radius);
        let effort_factor = rule.effort.0.min(1.0) * rule.compute_strictness().sqrt();
        let bonus =
            MAX_ALIGNED_RADIUS_RATIO * effort_factor * slope.max(query.scale * self.residual.norm);
        let excesses = cell_rows.iter().map(|&(key, cell)| cell.compute_excess(key, rule.is_dot));
        let lead = excesses.clone().fold(0.0, f32::max) - excesses.sum::<f32>() / row_count;
        (OBSERVED_BONUS_FACTOR * lead / radius).min(MAX_BONUS_GROWTH * bonus).max(bonus)
    }

    /// What the bound needs for rows that point along the residual outside the scan space, and are no outliers.
    pub fn compute_outside_deviation_count(&self, query: &Query<'_>, clusters: &Frontier) -> f32 {
        let space = &query.model.transform.scan_space;
        if space.get_outside_share() == 0.0 {
            return 0.0;
        }
        // The offset of an omitted row may point along the whole query, which has a norm of 1 under dot.
        let norm = if query.model.limitations.omits_long_rows {
            1.0
        } else {
            query.scale * self.residual.norm
        };
        let best_score = clusters.scores.iter().copied().fold(f32::MIN, f32::max);
        let squared_distance = query.get_squared_error_scale(best_score);
        query.errors.compute_outside_deviation_count(space, norm, squared_distance)
    }
}
