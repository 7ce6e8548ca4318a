//! How much of the index a query needs.
//!
//! The best rows found so far show how well centroids predict this query's neighbors: if they come
//! from the first few nodes of a level, later nodes hold few more. So at each level the search visits
//! a multiple of those rows' mean rank. A *novel* query, one that lies farther from its neighbors than
//! a stored row would, gets larger targets. So does a *flat* one, whose results are hardly nearer than
//! the other rows from which the rank comes, and one among deleted rows or among rows that have
//! *drifted* from the training rows.

use super::calibration::PROMISED_K;
use super::frontier::Frontier;
use super::parameters::{ByNovelty, FilterRule, LevelRule, StopParameters};
use super::query::Query;
use super::ranking::{Node, Ranking};
use super::round::{Sample, measure_concentration};
use super::unexplained::UnexplainedPart;

/// A cell counts with at least this share of its cluster's radius, or every query near a cell of
/// duplicates would be novel.
const MIN_CELL_RADIUS_RATIO: f32 = 0.5;
/// A row of an overlay has no cell, and counts with this share.
const TYPICAL_CELL_RADIUS_RATIO: f32 = 0.85;

/// Drift rises from 0 to 1 over this range of the squared radius of cells, relative to the radius that
/// their clusters had in training. Rows of new topics fill such wide cells.
const DRIFT_START: f32 = 0.9;
const DRIFT_END: f32 = 1.15;

/// A node's score says little about its outliers. Drift therefore rises up to this with the query's
/// rarity, and over this range of their share of the best rows. See journal/scan-bound.md.
const MAX_OUTLIER_DRIFT: f32 = 2.0;
const OUTLIER_START: f32 = 0.1;
const OUTLIER_END: f32 = 0.5;

/// A search scans overlays whole. If they hold most of the best rows, these have drifted or the scanned cells were
/// the wrong ones, and no rank shows that. Drift rises from 0 to 1 over this range of their share.
const OVERLAY_START: f32 = 0.4;
const OVERLAY_END: f32 = 0.8;

/// Growth rises from 0 to 1 over this range of the opened clusters' size, relative to that in training.
const GROWTH_START: f32 = 1.4;
const GROWTH_END: f32 = 1.9;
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

/// Uncertainty rises from 0 to 1 over this range of the k-th row's squared distance from the query, relative to
/// that of the table's center. Every cluster may have a few rows near the center.
const CENTER_RATIO_START: f32 = 0.9;
const CENTER_RATIO_END: f32 = 1.1;
/// It also rises over this range of [`UnexplainedPart::tangent_ratio`].
const TANGENT_RATIO_START: f32 = 1.6;
const TANGENT_RATIO_END: f32 = 2.8;
/// Any cell may have a row that extends this many of its radii along the query's unexplained part. Most longer
/// ones are extreme rows.
const MAX_ALIGNED_RADIUS_RATIO: f32 = 1.25;
/// If one of the best rows lies farther above its cell than the others do, unscanned rows may have this times that
/// lead. It raises the bonus by at most the second factor.
const OBSERVED_BONUS_FACTOR: f32 = 2.0;
const MAX_BONUS_GROWTH: f32 = 2.0;
/// Over this range of the novelty, the least norm of the unexplained part rises from 0 to this many radii of the
/// results' cells.
const NOVEL_NORM_START: f32 = 0.25;
const NOVEL_NORM_END: f32 = 0.8;
const NOVEL_RADIUS_RATIO: f32 = 1.2;
/// A filter singles out the rows next to the query, and not their topic, over this range of its share in the
/// clusters around them.
const SINGLED_OUT_START: f32 = 0.5;
const SINGLED_OUT_END: f32 = 0.9;
/// An uncertain query opens up to this many clusters at first, which are all of 8 million rows. See
/// [`StopRule::widen_for_late_clusters`].
const FIRST_UNCERTAIN_CLUSTER_COUNT: f32 = 4096.0;
/// A round multiplies the opened clusters by this, for as long as the unopened ones can hold results.
const UNCERTAIN_GROWTH: f32 = 4.0;

pub(super) struct StopRule<'a> {
    pub parameters: &'a StopParameters,
    pub effort: f32,
    /// The number of rows that the search keeps. A smaller `k` is searched as the calibrated one.
    pub k: usize,
    pub novelty: f32,
    /// From 0 to 1: how little the centroids' scores exclude that a cluster's extreme rows are results.
    pub uncertainty: f32,
    /// The part of `uncertainty` that is due to rows that can be results in any cluster, whatever its score.
    unranked_uncertainty: f32,
    /// The least share of the clusters that the search opens.
    min_cluster_share: f32,
    /// Multiplies all targets. It grows while the search has fewer than `k` live rows.
    pub shortage_factor: f32,
    /// The share of the routed clusters that have a match for the search's filter.
    pub cluster_share: f32,
    /// From 0 to 1: how much rarer a filter's matches are next to the query than in the opened clusters.
    skew: f32,
    /// From 0 to 1: how rare they are in those.
    sparsity: f32,
    /// From 0 to 1: how much a query with a filter resembles the stored rows, matching or not.
    pub familiarity: f32,
    is_dot: bool,
    has_projection: bool,
    /// Of the clusters that the search routes among.
    pub cluster_count: f32,
    /// The target sizes of a cluster and of a cell.
    row_counts: (usize, usize),
    flatness: f32,
    drift: f32,
    growth: f32,
    concentration: f32,
    /// The number of deleted rows that are nearer than the k-th, per k.
    hidden_ratio: f32,
}

impl<'a> StopRule<'a> {
    pub fn new(parameters: &'a StopParameters, query: &Query<'_>, effort: f32, k: usize) -> Self {
        Self {
            parameters,
            effort,
            k: k.max(PROMISED_K),
            novelty: 0.0,
            uncertainty: 0.0,
            unranked_uncertainty: 0.0,
            min_cluster_share: 0.0,
            shortage_factor: 1.0,
            cluster_share: 1.0,
            skew: 0.0,
            sparsity: 0.0,
            familiarity: 0.0,
            is_dot: query.is_dot(),
            has_projection: query.model.transform.scan_space.get_outside_share() > 0.0,
            cluster_count: query.model.get_cluster_count() as f32,
            row_counts: (query.model.options.cluster_row_count, query.model.options.cell_row_count),
            flatness: 1.0,
            drift: 0.0,
            growth: 0.0,
            concentration: 0.0,
            hidden_ratio: 0.0,
        }
    }

    /// `best_samples` are sorted best first. `hidden_count` rows with tombstones are nearer than the k-th.
    pub fn measure_samples(
        &mut self,
        query: &Query<'_>,
        clusters: &Frontier,
        best_samples: &[Sample],
        hidden_count: usize,
    ) {
        let parameters = self.parameters;
        let get_distance = |score| query.distance_scale.get_squared_point_distance(score);
        let (mut distances, mut spreads) = (RadiusRatio::default(), RadiusRatio::default());
        let mut excess_sum = 0.0;
        for &Sample { key, cluster_node, cell, .. } in best_samples {
            let (distance, cluster) = (get_distance(key), clusters.get_node(cluster_node));
            let (radius, squared_spread) = match cell {
                Some(Node { radius, .. }) => {
                    (radius.max(MIN_CELL_RADIUS_RATIO * cluster.radius), radius.powi(2))
                }
                // A row of an overlay has drifted if the query is near it and far from its centroid.
                None => (
                    TYPICAL_CELL_RADIUS_RATIO * cluster.radius,
                    get_distance(cluster.score) - distance,
                ),
            };
            distances.add(distance, radius);
            spreads.add(squared_spread, cluster.radius);
            excess_sum += cluster.compute_excess(key, self.is_dot);
        }
        let (start, end) = parameters.novelty_range;
        // Sparse matches lie far from any query, so their distance overstates its novelty.
        let discount = parameters.filter.novelty_discount
            * self.sparsity
            * self.familiarity
            * (1.0 - self.skew);
        self.novelty = compute_ramp(distances.get_ratio(), start, end).min(1.0 - discount);
        self.flatness = self.compute_flatness(best_samples, excess_sum);
        let compute_share = |is_counted: fn(&&Sample) -> bool| {
            best_samples.iter().filter(is_counted).count() as f32 / best_samples.len() as f32
        };
        let outlier_share = compute_share(|sample| sample.is_outlier);
        let overlay_share = compute_share(|sample| sample.cell.is_none());
        let rarity = compute_ramp(outlier_share, OUTLIER_START, OUTLIER_END).max(query.rarity);
        self.drift = compute_ramp(spreads.get_ratio(), DRIFT_START, DRIFT_END)
            .max(compute_ramp(overlay_share, OVERLAY_START, OVERLAY_END))
            .max(MAX_OUTLIER_DRIFT * rarity);
        self.concentration = measure_concentration(best_samples);
        self.hidden_ratio = hidden_count as f32 / self.k as f32;
    }

    /// The familiarity of a query whose nearest `clusters` these are.
    pub fn compute_familiarity(
        &self,
        query: &Query<'_>,
        clusters: impl Iterator<Item = Node>,
    ) -> f32 {
        let measure = |node: Node| {
            query.distance_scale.get_squared_point_distance(node.score) / node.radius.powi(2)
        };
        let (start, end) = self.parameters.filter.familiar_range;
        1.0 - compute_ramp(clusters.map(measure).fold(f32::INFINITY, f32::min), start, end)
    }

    /// A filter matches `share` of the rows of the opened clusters, and `near_share` of those of the
    /// `near_cell_count` cells that are nearest to the query. Returns how many rows it singles out in these.
    pub fn measure_matches(
        &mut self,
        share: f32,
        near_share: f32,
        near_cell_count: usize,
    ) -> usize {
        let FilterRule { noise_deviation_count, max_deficit, sparse_range, .. } =
            self.parameters.filter;
        let (cluster_row_count, cell_row_count) = self.row_counts;
        let deviation = (share * (1.0 - share) / (near_cell_count * cell_row_count) as f32).sqrt();
        let deficit = (share - near_share - noise_deviation_count * deviation) / share;
        self.skew = compute_ramp(deficit, 0.0, max_deficit);
        let match_count = share * cluster_row_count as f32;
        self.sparsity = compute_ramp(-match_count.ln(), -sparse_range.0.ln(), -sparse_range.1.ln());
        let missing_count = deficit * share * (near_cell_count * cell_row_count) as f32;
        (missing_count * compute_ramp(share, SINGLED_OUT_START, SINGLED_OUT_END)) as usize
    }

    /// Call it after [`Self::measure_samples`]. `threshold` is the k-th key. With `has_unlisted_rows`, any cluster
    /// may hold an outlying row.
    pub fn measure_uncertainty(
        &mut self,
        query: &Query<'_>,
        threshold: f32,
        has_unlisted_rows: bool,
        UnexplainedPart { tangent_ratio, .. }: UnexplainedPart,
    ) {
        let center_ratio =
            query.half_squared_norm.map_or(0.0, |center_gap| -threshold / center_gap);
        self.unranked_uncertainty =
            compute_ramp(center_ratio, CENTER_RATIO_START, CENTER_RATIO_END)
                .max(query.rarity)
                .max(f32::from(has_unlisted_rows));
        let uncertainty = compute_ramp(tangent_ratio, TANGENT_RATIO_START, TANGENT_RATIO_END)
            .max(self.novelty)
            .max(self.unranked_uncertainty);
        self.uncertainty = uncertainty * self.effort.min(1.0);
    }

    /// Call it after [`Self::measure_uncertainty`]. An uncertain query opens more than `opened_count` clusters if the
    /// later half of them `can_hold_results`, because the unopened ones then can too. No count of clusters ends that.
    pub fn widen_for_late_clusters(
        &mut self,
        opened_count: usize,
        can_hold_results: impl FnOnce() -> bool,
    ) {
        let opened_ratio = opened_count as f32 / FIRST_UNCERTAIN_CLUSTER_COUNT;
        let table_ratio = self.cluster_count / FIRST_UNCERTAIN_CLUSTER_COUNT;
        let is_limited = self.uncertainty > 0.0 && table_ratio > 1.0 && opened_ratio > 0.5;
        let needs_unranked_rows =
            opened_ratio.max(1.0) < table_ratio.powf(self.unranked_uncertainty);
        if is_limited && opened_ratio < table_ratio && (needs_unranked_rows || can_hold_results()) {
            self.min_cluster_share = (UNCERTAIN_GROWTH * opened_ratio / table_ratio).min(1.0);
        }
    }

    /// As [`Self::compute_target`], for a level of the centroid tree that has `node_count` nodes. At an uncertainty of
    /// 1 the target includes all of them, or in a larger table their share of [`FIRST_UNCERTAIN_CLUSTER_COUNT`].
    pub fn compute_tree_target(&self, rule: &LevelRule, mean_rank: f32, node_count: f32) -> usize {
        let target = self.compute_target(rule, mean_rank);
        let share = (FIRST_UNCERTAIN_CLUSTER_COUNT / self.cluster_count).min(1.0);
        let target = target * (share * node_count / target).max(1.0).powf(self.uncertainty);
        target.max(self.min_cluster_share * node_count).ceil() as usize
    }

    /// `cells_per_cluster` is the mean of the opened clusters.
    pub fn measure_growth(&mut self, query: &Query<'_>, cells_per_cluster: f32) {
        let options = &query.model.options;
        let trained_count =
            (options.cluster_row_count as f32 / options.cell_row_count as f32).max(1.0);
        // Results in one cell, such as copies that make a cluster large, are not harder to find.
        self.growth = compute_ramp(cells_per_cluster / trained_count, GROWTH_START, GROWTH_END)
            * (1.0 - self.concentration);
    }

    /// `excess_sum` is how far the samples lie above the means of their clusters.
    fn compute_flatness(&self, best_samples: &[Sample], excess_sum: f32) -> f32 {
        let StopParameters { flat_slope, max_flatness, max_flatness_of_k, .. } = *self.parameters;
        let min_flatness = (self.k as f32 / PROMISED_K as f32).sqrt().min(max_flatness_of_k);
        let Some([middle, .., last]) = best_samples.get(self.k / 2..) else { return min_flatness };
        let count = best_samples.len() as f32;
        let slope = (middle.key - last.key) / (count / (self.k / 2 + 1) as f32).ln();
        // Identical rows have no slope, and any of them is a right result.
        let flatness = if slope > 0.0 { flat_slope * excess_sum / count / slope } else { 0.0 };
        min_flatness.max(max_flatness.min(flatness))
    }

    /// The width of the next round's bound, in standard deviations.
    pub fn get_deviation_count(&self) -> f32 {
        // Only outside a projection does the bound overstate the error of a novel query.
        let novelty = if self.has_projection { self.novelty } else { 0.0 };
        self.parameters.deviation_count.interpolate(novelty)
            + self.parameters.deviation_count_per_doubling * self.effort.log2().max(0.0)
            + STRICT_DEVIATION_COUNT * self.get_strictness().log2()
            + CONCENTRATED_DEVIATION_COUNT * self.concentration
    }

    /// As [`Self::get_strictness`], for the order of the results. Each deleted row near the query has given the codes
    /// one more chance to leave a row behind.
    pub fn get_order_strictness(&self) -> f32 {
        let weight = compute_ramp(self.hidden_ratio, HIDDEN_ORDER_START, HIDDEN_ORDER_END);
        self.get_strictness() * MAX_HIDDEN_STRICTNESS.powf(weight)
    }

    /// By this factor, the codes may lose fewer results than on a usual table.
    pub fn get_strictness(&self) -> f32 {
        (self.effort / MAX_USUAL_EFFORT).max(1.0)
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

    /// How far, in radii, a row can score above the mean of its cell by pointing along the query's unexplained
    /// `part`. Among wide clusters some centroid is at a small angle by chance, so the novelty gives a second estimate
    /// of that part. `best_rows` are scores with their cells.
    pub fn compute_unexplained_bonus(
        &self,
        query: &Query<'_>,
        part: UnexplainedPart,
        best_rows: &[(f32, Node)],
    ) -> f32 {
        let row_count = best_rows.len().max(1) as f32;
        let radius = best_rows.iter().map(|(_, cell)| cell.radius).sum::<f32>() / row_count;
        let weight = compute_ramp(self.novelty, NOVEL_NORM_START, NOVEL_NORM_END).sqrt();
        let slope = query.distance_scale.compute_score_slope(NOVEL_RADIUS_RATIO * weight * radius);
        let effort_factor = self.effort.min(1.0) * self.get_strictness().sqrt();
        let bonus = MAX_ALIGNED_RADIUS_RATIO * effort_factor * slope.max(query.stretch * part.norm);
        let excesses = best_rows.iter().map(|&(key, cell)| cell.compute_excess(key, self.is_dot));
        let lead = excesses.clone().fold(0.0, f32::max) - excesses.sum::<f32>() / row_count;
        (OBSERVED_BONUS_FACTOR * lead / radius).min(MAX_BONUS_GROWTH * bonus).max(bonus)
    }

    /// `best_rows` are scores with their nodes, best first. `threshold` is that of [`Ranking`].
    pub fn measure_ranking(&self, best_rows: &[(f32, Node)], threshold: f32) -> Ranking {
        let bonus_factor = self.parameters.bonus_factor;
        Ranking::measure(best_rows.iter().copied(), self.is_dot, bonus_factor, threshold)
    }

    /// The number of nodes to visit at a level where the best rows' nodes have `mean_rank`.
    pub fn compute_target(&self, rule: &LevelRule, mean_rank: f32) -> f32 {
        let parameters = self.parameters;
        let rank_exponent = self.interpolate(parameters.rank_exponent);
        let node_share = if rule.counts_matching_nodes { self.cluster_share } else { 1.0 };
        let mean_rank = mean_rank * node_share;
        let ranked_count = self.interpolate(rule.multiplier) * mean_rank.powf(rank_exponent);
        let ByNovelty(familiar, novel) = rule.size_exponent;
        let size_exponent = familiar + self.novelty * (novel - familiar);
        let initial_count =
            self.interpolate(rule.initial) * (self.cluster_count * node_share).powf(size_exponent);
        // Calibration on stored rows says little about a novel query, and never that it needs less.
        let novel_effort = (self.effort / parameters.novel_base_effort).max(1.0);
        let novel_effort = novel_effort.powf(parameters.novel_effort_exponent);
        let effort = self.interpolate(ByNovelty(self.effort, novel_effort));
        let flatness_weight = 1.0 - (1.0 - parameters.novel_flatness_weight) * self.novelty;
        let hidden_factor =
            (1.0 + self.hidden_ratio / parameters.hidden_rows_per_effort).powf(HIDDEN_EXPONENT);
        let FilterRule { rank_multiple, sparse_rank_multiple, .. } = parameters.filter;
        let min_multiple =
            f32::max(self.skew * rank_multiple, self.sparsity * sparse_rank_multiple);
        let hidden_count =
            ranked_count.max(initial_count) * hidden_factor.powf(rule.effort_exponent);
        hidden_count.max(min_multiple * mean_rank)
            * effort.powf(rule.effort_exponent)
            * parameters.drift_factor.powf(self.drift.max(GROWTH_DRIFT * self.growth))
            * self.flatness.powf(rule.flatness_exponent * flatness_weight)
            * self.shortage_factor
            / node_share
    }

    /// A round after the second runs only if a target exceeds the work so far by this share.
    /// `hidden_count` includes the deleted rows of the last round, which has not been measured yet.
    pub fn get_min_growth(&self, hidden_count: usize) -> f32 {
        self.parameters.min_growth * CONCENTRATED_GROWTH_FACTOR.powf(self.concentration)
            / (1.0 + hidden_count as f32 / self.k as f32 / HIDDEN_GROWTH_RATIO)
    }

    pub fn interpolate(&self, values: ByNovelty) -> f32 {
        values.interpolate(self.novelty)
    }
}

/// The sum of some squared lengths, over the sum of the squares of their radii.
#[derive(Default)]
struct RadiusRatio {
    squared_length_sum: f32,
    squared_radius_sum: f32,
}

impl RadiusRatio {
    fn add(&mut self, squared_length: f32, radius: f32) {
        self.squared_length_sum += squared_length;
        self.squared_radius_sum += radius.powi(2);
    }

    fn get_ratio(&self) -> f32 {
        self.squared_length_sum / self.squared_radius_sum.max(f32::MIN_POSITIVE)
    }
}

/// Rises from 0 at `start` to 1 at `end`. A NaN gives 0.
fn compute_ramp(value: f32, start: f32, end: f32) -> f32 {
    if value > start { ((value - start) / (end - start)).min(1.0) } else { 0.0 }
}
