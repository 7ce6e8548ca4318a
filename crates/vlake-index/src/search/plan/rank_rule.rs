//! How much of the index a query needs.
//!
//! The best rows found so far show how well centroids predict this query's neighbors: if they come
//! from the first few nodes of a level, later nodes hold few more. So at each level the search visits
//! a multiple of those rows' mean rank. The [`super::signals`] of the query raise that multiple.

use super::parameters::{ByDistribution, FilterRule, LevelRule, StopParameters};
use super::signals::{MatchSignals, RowSignals, compute_ramp};
use crate::search::query::Query;
use crate::search::ranking::{Node, Ranking};

/// The added cells use up a part of the target, so full growth counts as this much drift.
const GROWTH_DRIFT: f32 = 0.5;

/// The share of the rows that a search misses falls as the effort to the power of minus one over this.
const HIDDEN_EXPONENT: f32 = 0.75;
/// This many deleted rows per k halve the growth that a further round needs. Otherwise the last clusters
/// of a table would never be opened, however many of their rows have stayed behind.
const HIDDEN_GROWTH_RATIO: f32 = 10.0;
/// Over this range of the deleted rows per k, the loss that the codes' order may cause falls by up to the factor.
const HIDDEN_ORDER_START: f32 = 2.0;
const HIDDEN_ORDER_END: f32 = 16.0;
const MAX_HIDDEN_STRICTNESS: f32 = 3.0;

/// The best rows lie at least this many deviations above their cells' means, if the rows vary alike in all
/// directions. A lower bonus comes from cells that are narrower than the errors of their scores.
const MIN_BONUS_DEVIATION_COUNT: f32 = 4.0;

/// Only a table on which the cells or the codes fail needs more than this effort. Beyond it, each doubling
/// halves the loss that the codes may cause, and adds this many deviations to the bound.
const MAX_USUAL_EFFORT: f32 = 2.0;
const STRICT_DEVIATION_COUNT: f32 = 0.3;
/// The bound gets this many more deviations if all results are in one cell.
const CONCENTRATED_DEVIATION_COUNT: f32 = 1.0;
/// In that case a better cell would replace them all, so a further round needs only this share of the growth.
const CONCENTRATED_GROWTH_FACTOR: f32 = 0.2;

/// The inputs of the rule. All its methods are functions of them.
#[derive(Clone, Copy)]
pub(super) struct RankRule<'a> {
    pub parameters: &'a StopParameters,
    /// The work is about proportional to it.
    pub effort: ByDistribution,
    /// The number of rows that the search keeps. A smaller `k` is searched as the calibrated one.
    pub k: usize,
    pub is_dot: bool,
    /// The number of clusters that the search routes among.
    pub cluster_count: f32,
    /// Multiplies all targets. It grows while the search has fewer than `k` live rows.
    pub probe_expansion_factor: f32,
    pub rows: RowSignals,
    pub matches: MatchSignals,
}

impl RankRule<'_> {
    /// The number of nodes to visit at a level where the best rows' nodes have `mean_rank`.
    pub fn compute_target(&self, level: &LevelRule, mean_rank: f32) -> f32 {
        let Self { parameters, rows, matches, .. } = *self;
        let rank_exponent = self.interpolate(parameters.rank_exponent);
        let node_share = if level.counts_matching_nodes { matches.cluster_share } else { 1.0 };
        let mean_rank = mean_rank * node_share;
        let ranked_count = self.interpolate(level.multiplier) * mean_rank.powf(rank_exponent);
        let initial_count = self.compute_initial_count(level, node_share);
        let hidden_factor = self.compute_hidden_factor(rows.hidden_ratio);
        let FilterRule { rank_multiple, sparse_rank_multiple, .. } = parameters.filter;
        let min_multiple =
            f32::max(matches.skew * rank_multiple, matches.sparsity * sparse_rank_multiple);
        let hidden_count =
            ranked_count.max(initial_count) * hidden_factor.powf(level.effort_exponent);
        hidden_count.max(min_multiple * mean_rank)
            * self.interpolate(self.effort).powf(level.effort_exponent)
            * parameters.drift_factor.powf(rows.drift.max(GROWTH_DRIFT * rows.growth))
            * self.compute_flatness_factor(level)
            * self.probe_expansion_factor
            / node_share
    }

    /// The least target of `level` at an effort of 1, if the search routes among `node_share` of the clusters.
    fn compute_initial_count(&self, level: &LevelRule, node_share: f32) -> f32 {
        let ByDistribution(min_exponent, max_exponent) = level.size_exponent;
        let size_exponent =
            min_exponent + self.rows.out_of_distribution_score * (max_exponent - min_exponent);
        self.interpolate(level.initial) * (self.cluster_count * node_share).powf(size_exponent)
    }

    /// The effort at which the easiest search needs the cells that its seed round scans at any effort.
    pub fn compute_seed_effort(&self) -> f32 {
        self.interpolate(self.parameters.seed_cell_count)
            / self.compute_initial_count(&self.parameters.cell, 1.0)
    }

    /// The factor on the target of `level` for the flatness of the results.
    pub fn compute_flatness_factor(&self, level: &LevelRule) -> f32 {
        let discount = 1.0 - self.parameters.out_of_distribution_flatness_weight;
        let weight = 1.0 - discount * self.rows.out_of_distribution_score;
        self.rows.flatness.powf(level.flatness_exponent * weight)
    }

    /// The factor on the effort if `hidden_ratio` times k deleted rows are nearer than the k-th.
    pub fn compute_hidden_factor(&self, hidden_ratio: f32) -> f32 {
        (1.0 + hidden_ratio / self.parameters.hidden_rows_per_effort).powf(HIDDEN_EXPONENT)
    }

    /// The share by which a target must exceed the work so far for a further round. `hidden_count` includes the
    /// deleted rows of the last round, which the signals lack.
    pub fn compute_min_growth(&self, hidden_count: usize) -> f32 {
        self.parameters.min_growth * CONCENTRATED_GROWTH_FACTOR.powf(self.rows.concentration)
            / (1.0 + hidden_count as f32 / self.k as f32 / HIDDEN_GROWTH_RATIO)
    }

    /// The width of the next round's bound, in standard deviations.
    pub fn compute_deviation_count(&self, query: &Query<'_>) -> f32 {
        // Only outside a projection does the bound overstate the error of an out-of-distribution query.
        let has_projection = query.model.transform.scan_space.get_outside_share() > 0.0;
        let score = if has_projection { self.rows.out_of_distribution_score } else { 0.0 };
        self.parameters.deviation_count.interpolate(score)
            + self.parameters.deviation_count_per_doubling * self.effort.0.log2().max(0.0)
            + STRICT_DEVIATION_COUNT * self.compute_strictness().log2()
            + CONCENTRATED_DEVIATION_COUNT * self.rows.concentration
    }

    /// By this factor, the codes may lose fewer results than on a usual table.
    pub fn compute_strictness(&self) -> f32 {
        (self.effort.0 / MAX_USUAL_EFFORT).max(1.0)
    }

    /// As [`Self::compute_strictness`], for the order of the results. Each deleted row near the query has given the
    /// codes one more chance to leave a row behind.
    pub fn compute_order_strictness(&self) -> f32 {
        let weight = compute_ramp(self.rows.hidden_ratio, HIDDEN_ORDER_START, HIDDEN_ORDER_END);
        self.compute_strictness() * MAX_HIDDEN_STRICTNESS.powf(weight)
    }

    /// `best_rows` are scores with their nodes, best first. `threshold` is that of [`Ranking`].
    pub fn measure_ranking(&self, best_rows: &[(f32, Node)], threshold: f32) -> Ranking {
        let bonus_factor = self.parameters.bonus_factor;
        Ranking::measure(best_rows.iter().copied(), self.is_dot, bonus_factor, threshold)
    }

    /// As [`Self::measure_ranking`], for rows with their cells.
    pub fn measure_cell_ranking(
        &self,
        query: &Query<'_>,
        best_rows: &[(f32, Node)],
        threshold: f32,
    ) -> Ranking {
        let dimension = query.model.transform.get_scan_codec().get_dimension() as f32;
        let variance = best_rows.last().map_or(0.0, |row| query.get_squared_error_scale(row.0));
        self.measure_ranking(best_rows, threshold)
            .with_min_bonus(MIN_BONUS_DEVIATION_COUNT * (variance / dimension).sqrt())
    }

    pub fn interpolate(&self, values: ByDistribution) -> f32 {
        values.interpolate(self.rows.out_of_distribution_score)
    }
}
