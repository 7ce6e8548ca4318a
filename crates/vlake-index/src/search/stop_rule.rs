//! How much of the index a query needs.
//!
//! The best rows found so far show how well centroids predict this query's neighbors: if they come
//! from the first few nodes of a level, later nodes hold few more. So at each level the search
//! visits a multiple of those rows' mean rank, and repeats until that target stops growing. A *novel*
//! query, one that lies farther from its neighbors than a stored row would, gets larger targets. So
//! does a *flat* one, whose results are hardly nearer than the other rows from which the rank comes,
//! and one among deleted rows or among rows that have *drifted* from the training rows.
//! journal/stop-rule.md, journal/flat-queries.md and journal/search-cost.md have the measurements
//! behind the constants.

use super::calibration::PROMISED_K;
use super::frontier::{Frontier, Ranking};
use super::query::Query;
use super::round::Sample;

/// Of one level: `target = max(initial * clusters ^ size_exponent, multiplier * rank ^ exponent)`,
/// times `effort ^ effort_exponent`, `flatness ^ flatness_exponent` and `DRIFT_FACTOR ^ drift`.
pub(super) struct LevelRule {
    initial: ByNovelty,
    /// As a table grows, a novel query's neighbors spread over more nodes than those of others do.
    size_exponent: ByNovelty,
    multiplier: ByNovelty,
    effort_exponent: f32,
    flatness_exponent: f32,
}

/// A constant's value at novelty 0 and at novelty 1.
#[derive(Clone, Copy)]
struct ByNovelty(f32, f32);

pub(super) const BRANCH_RULE: LevelRule = LevelRule {
    initial: ByNovelty(8.0, 31.0),
    size_exponent: ByNovelty(0.1, 0.1),
    multiplier: ByNovelty(8.0, 39.0),
    effort_exponent: 0.5,
    flatness_exponent: 0.2,
};
pub(super) const CLUSTER_RULE: LevelRule = LevelRule {
    initial: ByNovelty(13.0, 38.0),
    size_exponent: ByNovelty(0.175, 0.3),
    multiplier: ByNovelty(15.0, 17.0),
    effort_exponent: 0.5,
    flatness_exponent: 0.65,
};
pub(super) const CELL_RULE: LevelRule = LevelRule {
    initial: ByNovelty(48.0, 95.0),
    size_exponent: ByNovelty(0.2, 0.35),
    multiplier: ByNovelty(26.0, 30.0),
    effort_exponent: 1.0,
    flatness_exponent: 0.75,
};

/// Below 1, because rows that are hard to find are worth less effort each.
const RANK_EXPONENT: ByNovelty = ByNovelty(0.7, 0.85);
/// The rows at the end of a scan lie farther above their nodes' means than the best rows do.
const BONUS_FACTOR: f32 = 1.35;
const BONUS_SAMPLE_COUNT: usize = 10;
/// The constants of a novel query suffice up to this effort, which stored rows need in wide tables.
const NOVEL_BASE_EFFORT: f32 = 1.3;
/// A novel query uses the effort over that, to this power.
const NOVEL_EFFORT_EXPONENT: f32 = 0.8;

/// Novelty rises from 0 to 1 over this range of the best rows' squared distance, in squared radii of
/// their cells.
const NOVELTY_START: f32 = 1.45;
const NOVELTY_END: f32 = 2.6;
/// A cell counts with at least this share of its cluster's radius, or every query near a cell of
/// duplicates would be novel.
const MIN_CELL_RADIUS_RATIO: f32 = 0.5;
/// A row of an overlay has no cell, and counts with this share.
const TYPICAL_CELL_RADIUS_RATIO: f32 = 0.85;

/// Flatness is above 1 if the best rows' scores fall by less than this for each e-fold of their rank,
/// in units of how far they lie above the means of their clusters. Deleting a query's nearest rows
/// does that.
const FLAT_SLOPE: f32 = 0.145;
const MAX_FLATNESS: f32 = 4.5;
/// A larger `k` takes more of the rows from which the rank comes, so its flatness is at least the
/// square root of `k` over the calibrated one, up to this.
const MAX_FLATNESS_OF_K: f32 = 2.4;
/// Every novel query is flat, so its constants already allow for most of that.
const NOVEL_FLATNESS_WEIGHT: f32 = 0.22;

/// Drift rises from 0 to 1 over this range of the squared radius of the best rows' cells, relative to
/// the radius that their clusters had in training. Rows of new topics fill such wide cells.
const DRIFT_START: f32 = 0.9;
const DRIFT_END: f32 = 1.15;
/// An overlay's drift rises over this range of its rows' largest share outside the scan space. Training
/// rows have at most 7% there on average, and a row in a random direction at least a third.
const OVERLAY_DRIFT_START: f32 = 0.15;
const OVERLAY_DRIFT_END: f32 = 0.3;
const DRIFT_FACTOR: f32 = 2.5;
/// Drifted rows vary outside the scan space too, so their bound is this much wider, times the share of
/// the query that lies there.
const DRIFT_DEVIATION_COUNT: f32 = 2.4;

/// When users delete what searches return, the rows that those missed stay behind as the nearest. So
/// the effort grows by itself for each of this many deleted rows that are nearer than the k-th, per k.
const HIDDEN_ROWS_PER_EFFORT: f32 = 6.0;
const MAX_HIDDEN_FACTOR: f32 = 4.0;

/// A row's bound lies this many standard deviations above its estimate. A novel query has thousands of
/// rows near its threshold, and more cells are a cheaper way to recall than refining them.
const DEVIATION_COUNT: ByNovelty = ByNovelty(2.3, 1.85);
/// Added for each doubling of the effort, so that a reference search finds the rows that the usual
/// bound misses.
const DEVIATION_COUNT_PER_DOUBLING: f32 = 0.2;

/// Codes may cost this much recall before a query is rescored. The scores of a novel query are always
/// close together, and most such queries must not wait for the store.
const MAX_CODE_RECALL_LOSS: ByNovelty = ByNovelty(0.022, 0.04);
const MIN_DENSITY_SAMPLE_COUNT: usize = 32;

pub(super) struct StopRule {
    pub effort: f32,
    /// The number of rows that the search keeps. A smaller `k` is searched as the calibrated one.
    pub k: usize,
    cluster_count: f32,
    novelty: f32,
    flatness: f32,
    /// `None` until there are samples.
    drift: Option<f32>,
    /// Multiplies `effort`.
    hidden_factor: f32,
}

impl StopRule {
    pub fn new(effort: f32, k: usize, cluster_count: usize) -> Self {
        Self {
            effort,
            k,
            cluster_count: cluster_count as f32,
            novelty: 0.0,
            flatness: 1.0,
            drift: None,
            hidden_factor: 1.0,
        }
    }

    /// Sets the novelty, the flatness and the drift. `best_samples` are sorted best first.
    pub fn measure_samples(
        &mut self,
        query: &Query<'_>,
        [clusters, cells]: [&Frontier; 2],
        best_samples: &[Sample],
    ) {
        let get_distance = |score| query.distance_scale.get_squared_point_distance(score);
        let (mut distances, mut spreads) = (RadiusRatio::default(), RadiusRatio::default());
        let mut excess_sum = 0.0;
        for &Sample { key, cluster_node, cell_node, .. } in best_samples {
            let (distance, cluster_radius) =
                (get_distance(key), clusters.radii[cluster_node as usize]);
            let (radius, squared_spread) = match cell_node.map(|node| cells.radii[node as usize]) {
                Some(radius) => {
                    (radius.max(MIN_CELL_RADIUS_RATIO * cluster_radius), radius.powi(2))
                }
                // A row of an overlay has no cell. It has drifted if the query is near it and far
                // from its centroid.
                None => (
                    TYPICAL_CELL_RADIUS_RATIO * cluster_radius,
                    get_distance(clusters.scores[cluster_node as usize]) - distance,
                ),
            };
            distances = distances.add((distance, radius));
            spreads = spreads.add((squared_spread, cluster_radius));
            excess_sum += clusters.compute_excess(key, cluster_node);
        }
        self.novelty = distances.compute_ramp(NOVELTY_START, NOVELTY_END);
        self.flatness = self.compute_flatness(best_samples, excess_sum);
        self.drift = (!best_samples.is_empty()).then(|| compute_drift(spreads));
    }

    pub fn record_hidden_count(&mut self, hidden_count: usize) {
        let hidden_ratio = hidden_count as f32 / self.k as f32;
        self.hidden_factor = MAX_HIDDEN_FACTOR.min(1.0 + hidden_ratio / HIDDEN_ROWS_PER_EFFORT);
    }

    /// `excess_sum` is how far the samples lie above the means of their clusters.
    fn compute_flatness(&self, best_samples: &[Sample], excess_sum: f32) -> f32 {
        let min_flatness = (self.k as f32 / PROMISED_K as f32).sqrt().min(MAX_FLATNESS_OF_K);
        let Some([middle, .., last]) = best_samples.get(self.k / 2..) else { return min_flatness };
        let count = best_samples.len() as f32;
        let slope = (middle.key - last.key) / (count / (self.k / 2 + 1) as f32).ln();
        // Identical rows have no slope, and any of them is a right result.
        let flatness = if slope > 0.0 { FLAT_SLOPE * excess_sum / count / slope } else { 0.0 };
        min_flatness.max(MAX_FLATNESS.min(flatness))
    }

    /// Returns the width of a round's bound, and the width at a drift of 1. `cell_spreads` has the
    /// squared radius of each of the round's cells, with the radius of its cluster.
    pub fn get_deviation_counts(
        &self,
        query: &Query<'_>,
        cell_spreads: impl Iterator<Item = (f32, f32)>,
    ) -> [f32; 2] {
        // A row that the bound excludes is lost, so the first scan cannot wait for samples.
        let drift = self.drift.unwrap_or_else(|| {
            compute_drift(cell_spreads.fold(RadiusRatio::default(), RadiusRatio::add))
        });
        let doubling_count = (self.effort * self.hidden_factor).log2().max(0.0);
        let count =
            self.interpolate(DEVIATION_COUNT) + DEVIATION_COUNT_PER_DOUBLING * doubling_count;
        let drift_count = DRIFT_DEVIATION_COUNT * query.get_outside_share();
        [count + drift * drift_count, count + drift_count]
    }

    /// Ranks the level's nodes and raises its target. `best_rows` are (score, node), best first.
    /// `threshold` is that of [`Ranking`].
    pub fn update_target(
        &self,
        rule: &LevelRule,
        frontier: &mut Frontier,
        best_rows: impl Iterator<Item = (f32, u32)> + Clone,
        threshold: f32,
    ) {
        let ranking =
            frontier.measure_ranking(best_rows.clone().take(BONUS_SAMPLE_COUNT), threshold);
        frontier
            .update_priorities(ranking.map(|it| Ranking { bonus: BONUS_FACTOR * it.bonus, ..it }));
        let mean_rank = frontier.compute_mean_rank(best_rows).unwrap_or(0.0);
        let ranked_count =
            self.interpolate(rule.multiplier) * mean_rank.powf(self.interpolate(RANK_EXPONENT));
        let ByNovelty(familiar, novel) = rule.size_exponent;
        let size_exponent = familiar + self.novelty * (novel - familiar);
        let initial_count = self.interpolate(rule.initial) * self.cluster_count.powf(size_exponent);
        // Calibration on stored rows says little about a novel query, and never that it needs less.
        let novel_effort = (self.effort / NOVEL_BASE_EFFORT).max(1.0).powf(NOVEL_EFFORT_EXPONENT);
        let effort = self.interpolate(ByNovelty(self.effort, novel_effort));
        let flatness_weight = 1.0 - (1.0 - NOVEL_FLATNESS_WEIGHT) * self.novelty;
        let target_count = ranked_count.max(initial_count)
            * (effort * self.hidden_factor).powf(rule.effort_exponent)
            * DRIFT_FACTOR.powf(self.drift.unwrap_or(0.0))
            * self.flatness.powf(rule.flatness_exponent * flatness_weight);
        frontier.target_count = frontier.target_count.max(target_count.ceil() as usize);
    }

    /// Whether the error of the 8-bit codes costs the top `k` too much recall. `samples` are sorted
    /// best first.
    pub fn is_ambiguous(&self, query: &Query<'_>, samples: &[Sample]) -> bool {
        let k = self.k;
        let coarse_steps = samples.iter().map(|sample| sample.code_step).filter(|&step| step > 0.0);
        let (step_sum, coarse_count) =
            coarse_steps.fold((0.0, 0), |(sum, count), step| (sum + step, count + 1));
        if coarse_count < MIN_DENSITY_SAMPLE_COUNT.max(k / 2 + 1) {
            return false;
        }
        // The span starts at the middle of the top k, so that a few much nearer rows do not hide it.
        let (first, last) = (samples[k / 2].key, samples[samples.len() - 1].key);
        let deviation = query.compute_code_deviation(step_sum / coarse_count as f32, last);
        let rows_per_deviation = deviation * (samples.len() - k / 2) as f32 / (first - last);
        // With normal errors, 1 / sqrt(2 pi) of the rows in one deviation cross a threshold each way.
        0.4 * rows_per_deviation > self.interpolate(MAX_CODE_RECALL_LOSS) * k as f32
    }

    /// Geometrically.
    fn interpolate(&self, ByNovelty(familiar, novel): ByNovelty) -> f32 {
        familiar * (novel / familiar).powf(self.novelty)
    }
}

/// The sum of some squared lengths, over the sum of the squares of their radii.
#[derive(Clone, Copy, Default)]
struct RadiusRatio {
    squared_length_sum: f32,
    squared_radius_sum: f32,
}

impl RadiusRatio {
    fn add(self, (squared_length, radius): (f32, f32)) -> Self {
        Self {
            squared_length_sum: self.squared_length_sum + squared_length,
            squared_radius_sum: self.squared_radius_sum + radius.powi(2),
        }
    }

    fn compute_ramp(self, start: f32, end: f32) -> f32 {
        let ratio = self.squared_length_sum / self.squared_radius_sum.max(f32::MIN_POSITIVE);
        compute_ramp(ratio, start, end)
    }
}

fn compute_drift(spreads: RadiusRatio) -> f32 {
    spreads.compute_ramp(DRIFT_START, DRIFT_END)
}

/// The drift of an overlay whose rows have at most `outside_share` of their squared distance from the
/// centroid outside the scan space.
pub(super) fn compute_overlay_drift(outside_share: f32) -> f32 {
    compute_ramp(outside_share, OVERLAY_DRIFT_START, OVERLAY_DRIFT_END)
}

/// Rises from 0 at `start` to 1 at `end`. A NaN gives 0.
fn compute_ramp(value: f32, start: f32, end: f32) -> f32 {
    if value > start { ((value - start) / (end - start)).min(1.0) } else { 0.0 }
}
