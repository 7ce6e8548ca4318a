//! What the rows that a search has found, and the matches of its filter, show about its query.
//!
//! An *out-of-distribution* query lies farther from its neighbors than a stored row would. The results of a *flat*
//! one are hardly nearer than the rows after them. Rows have *drifted* if they are unlike the training rows.

use super::parameters::{FilterRule, StopParameters};
use super::rank_rule::RankRule;
use crate::IndexOptions;
use crate::search::calibration::PROMISED_K;
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::Sample;
use crate::search::route::Frontier;

/// A cell counts with at least this share of its cluster's radius, or every query near a cell of
/// duplicates would be out of distribution.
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

/// A filter singles out the rows next to the query, and not their topic, over this range of its share in the
/// clusters around them.
const SINGLED_OUT_START: f32 = 0.5;
const SINGLED_OUT_END: f32 = 0.9;

/// What the best rows show. The default is that of a search without rows.
#[derive(Clone, Copy)]
pub(super) struct RowSignals {
    /// The squared distance of the best rows, in squared radii of their cells.
    pub distance_ratio: f32,
    /// From 0 to 1.
    pub out_of_distribution_score: f32,
    /// At least 1.
    pub flatness: f32,
    /// From 0 to [`MAX_OUTLIER_DRIFT`].
    pub drift: f32,
    /// From 0 to 1: how much larger the opened clusters are than they were in training.
    pub growth: f32,
    /// See [`measure_concentration`].
    pub concentration: f32,
    /// The number of deleted rows that are nearer than the k-th, per k.
    pub hidden_ratio: f32,
}

impl Default for RowSignals {
    fn default() -> Self {
        Self {
            distance_ratio: 0.0,
            out_of_distribution_score: 0.0,
            flatness: 1.0,
            drift: 0.0,
            growth: 0.0,
            concentration: 0.0,
            hidden_ratio: 0.0,
        }
    }
}

impl RowSignals {
    /// `best_samples` are sorted best first. `hidden_count` rows with tombstones are nearer than the k-th, and the
    /// opened clusters have a mean of `cells_per_cluster`. The earlier row signals of `rule` have no influence.
    pub fn measure(
        rule: &RankRule<'_>,
        query: &Query<'_>,
        clusters: &Frontier,
        best_samples: &[Sample],
        hidden_count: usize,
        cells_per_cluster: f32,
    ) -> Self {
        let (parameters, matches) = (rule.parameters, rule.matches);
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
            excess_sum += cluster.compute_excess(key, query.is_dot());
        }
        let (start, end) = parameters.out_of_distribution_range;
        // Sparse matches lie far from any query, so their distance overstates its score.
        let discount = parameters.filter.out_of_distribution_discount
            * matches.sparsity
            * matches.in_distribution_score
            * (1.0 - matches.skew);
        let compute_share = |is_counted: fn(&&Sample) -> bool| {
            best_samples.iter().filter(is_counted).count() as f32 / best_samples.len() as f32
        };
        let outlier_share = compute_share(|sample| sample.is_outlier);
        let overlay_share = compute_share(|sample| sample.cell.is_none());
        let rarity =
            compute_ramp(outlier_share, OUTLIER_START, OUTLIER_END).max(query.errors.rarity);
        let IndexOptions { cluster_row_count, cell_row_count, .. } = query.model.options;
        let trained_cell_count = (cluster_row_count as f32 / cell_row_count as f32).max(1.0);
        let concentration = measure_concentration(best_samples);
        Self {
            distance_ratio: distances.get_ratio(),
            out_of_distribution_score: compute_ramp(distances.get_ratio(), start, end)
                .min(1.0 - discount),
            flatness: compute_flatness(parameters, rule.k, best_samples, excess_sum),
            drift: compute_ramp(spreads.get_ratio(), DRIFT_START, DRIFT_END)
                .max(compute_ramp(overlay_share, OVERLAY_START, OVERLAY_END))
                .max(MAX_OUTLIER_DRIFT * rarity),
            // Results in one cell, such as copies that make a cluster large, are not harder to find.
            growth: compute_ramp(cells_per_cluster / trained_cell_count, GROWTH_START, GROWTH_END)
                * (1.0 - concentration),
            concentration,
            hidden_ratio: hidden_count as f32 / rule.k as f32,
        }
    }
}

/// `excess_sum` is how far the samples lie above the means of their clusters.
fn compute_flatness(
    parameters: &StopParameters,
    k: usize,
    best_samples: &[Sample],
    excess_sum: f32,
) -> f32 {
    let StopParameters { flat_slope, max_flatness, max_flatness_of_k, .. } = *parameters;
    let min_flatness = (k as f32 / PROMISED_K as f32).sqrt().min(max_flatness_of_k);
    let Some([middle, .., last]) = best_samples.get(k / 2..) else { return min_flatness };
    let count = best_samples.len() as f32;
    let slope = (middle.key - last.key) / (count / (k / 2 + 1) as f32).ln();
    // Identical rows have no slope, and any of them is a right result.
    let flatness = if slope > 0.0 { flat_slope * excess_sum / count / slope } else { 0.0 };
    min_flatness.max(max_flatness.min(flatness))
}

/// The share of the pairs of the best `samples` that are in one cell. Such rows share the errors of the
/// codes, so a search finds or misses them together.
pub(super) fn measure_concentration(samples: &[Sample]) -> f32 {
    let results = &samples[..samples.len().min(PROMISED_K)];
    let count_partners = |(index, row): (usize, &Sample)| {
        results[..index].iter().filter(|other| row.cell.is_some() && other.cell == row.cell).count()
    };
    let pair_count: usize = results.iter().enumerate().map(count_partners).sum();
    pair_count as f32 / (PROMISED_K * (PROMISED_K - 1) / 2) as f32
}

/// What the matches of a filter show. The default is that of a search without a filter.
#[derive(Clone, Copy)]
pub(super) struct MatchSignals {
    /// The share of the routed clusters that have a match.
    pub cluster_share: f32,
    /// From 0 to 1: how much rarer the matches are next to the query than in the opened clusters.
    pub skew: f32,
    /// From 0 to 1: how rare they are in those.
    pub sparsity: f32,
    /// From 0 to 1: how much the query resembles the stored rows, matching or not.
    pub in_distribution_score: f32,
    /// The number of rows next to the query that the filter singles out.
    pub excluded_row_count: usize,
}

impl Default for MatchSignals {
    fn default() -> Self {
        Self {
            cluster_share: 1.0,
            skew: 0.0,
            sparsity: 0.0,
            in_distribution_score: 0.0,
            excluded_row_count: 0,
        }
    }
}

impl MatchSignals {
    /// The filter matches `share` of the rows of the opened clusters, and `near_share` of those of the
    /// `near_cell_count` cells that are nearest to the query. The other fields have their defaults.
    pub fn measure(
        rule: &FilterRule,
        options: &IndexOptions,
        share: f32,
        near_share: f32,
        near_cell_count: usize,
    ) -> Self {
        let FilterRule { noise_deviation_count, max_deficit, sparse_range, .. } = *rule;
        let near_row_count = (near_cell_count * options.cell_row_count) as f32;
        let deviation = (share * (1.0 - share) / near_row_count).sqrt();
        let deficit = (share - near_share - noise_deviation_count * deviation) / share;
        let match_count = share * options.cluster_row_count as f32;
        let missing_count = deficit * share * near_row_count;
        Self {
            skew: compute_ramp(deficit, 0.0, max_deficit),
            sparsity: compute_ramp(-match_count.ln(), -sparse_range.0.ln(), -sparse_range.1.ln()),
            excluded_row_count: (missing_count
                * compute_ramp(share, SINGLED_OUT_START, SINGLED_OUT_END))
                as usize,
            ..Self::default()
        }
    }
}

/// The [`MatchSignals::in_distribution_score`] of a query whose nearest `clusters` these are.
pub(super) fn measure_in_distribution_score(
    rule: &FilterRule,
    query: &Query<'_>,
    clusters: impl Iterator<Item = Node>,
) -> f32 {
    let measure_cluster = |node: Node| {
        query.distance_scale.get_squared_point_distance(node.score) / node.radius.powi(2)
    };
    let (start, end) = rule.in_distribution_range;
    1.0 - compute_ramp(clusters.map(measure_cluster).fold(f32::INFINITY, f32::min), start, end)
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
pub(super) fn compute_ramp(value: f32, start: f32, end: f32) -> f32 {
    if value > start { ((value - start) / (end - start)).min(1.0) } else { 0.0 }
}
