//! How much of the index a query needs.
//!
//! The best rows found so far show how well centroids predict this query's neighbors: if they come
//! from the first few nodes of a level, later nodes hold few more. So at each level the search
//! visits a multiple of those rows' mean rank, and repeats until that target stops growing. A *novel*
//! query, one that lies farther from its neighbors than a stored row would, gets larger targets. So
//! does a *flat* one, whose results are hardly nearer than the other rows from which the rank comes,
//! and one among deleted rows or among rows that have *drifted* from the training rows.
//! journal/stop-rule.md and journal/flat-queries.md have the measurements behind the constants.

use super::calibration::PROMISED_K;
use super::frontier::Frontier;
use super::query::Query;
use super::round::Sample;

/// Of one level: `target = max(initial * clusters ^ size_exponent, multiplier * rank ^ exponent)`,
/// times `effort ^ effort_exponent`, `flatness ^ flatness_exponent` and `DRIFT_FACTOR ^ drift`.
pub(super) struct LevelRule {
    initial: ByNovelty,
    size_exponent: f32,
    multiplier: ByNovelty,
    effort_exponent: f32,
    flatness_exponent: f32,
}

/// A constant's value at novelty 0 and at novelty 1.
#[derive(Clone, Copy)]
struct ByNovelty(f32, f32);

pub(super) const BRANCH_RULE: LevelRule = LevelRule {
    initial: ByNovelty(8.0, 31.0),
    size_exponent: 0.1,
    multiplier: ByNovelty(8.0, 39.0),
    effort_exponent: 0.5,
    flatness_exponent: 0.2,
};
pub(super) const CLUSTER_RULE: LevelRule = LevelRule {
    initial: ByNovelty(6.0, 38.0),
    size_exponent: 0.3,
    multiplier: ByNovelty(15.0, 17.0),
    effort_exponent: 0.5,
    flatness_exponent: 0.65,
};
pub(super) const CELL_RULE: LevelRule = LevelRule {
    initial: ByNovelty(19.0, 95.0),
    size_exponent: 0.35,
    multiplier: ByNovelty(26.0, 30.0),
    effort_exponent: 1.0,
    flatness_exponent: 0.75,
};

/// Below 1, because rows that are hard to find are worth less effort each.
const RANK_EXPONENT: ByNovelty = ByNovelty(0.7, 0.85);
/// The rows at the end of a scan lie farther above their nodes' means than the best rows do.
const BONUS_FACTOR: f32 = 1.35;
const BONUS_SAMPLE_COUNT: usize = 10;
/// A novel query uses an effort above 1 to this power.
const NOVEL_EFFORT_EXPONENT: f32 = 0.7;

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
const DEVIATION_COUNT: ByNovelty = ByNovelty(2.3, 1.7);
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
    drift: f32,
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
            drift: 0.0,
            hidden_factor: 1.0,
        }
    }

    pub fn measure_drift(
        &mut self,
        query: &Query<'_>,
        [clusters, cells]: [&Frontier; 2],
        best_samples: &[Sample],
    ) {
        let get_distance = |score| query.distance_scale.get_squared_point_distance(score);
        self.record_spreads(best_samples.iter().map(|sample| {
            let cluster_node = sample.cluster_node as usize;
            let squared_spread = match sample.cell_node {
                Some(node) => cells.radii[node as usize].powi(2),
                // A row of an overlay has no cell. It has drifted if the query is near it and far
                // from its centroid.
                None => get_distance(clusters.scores[cluster_node]) - get_distance(sample.key),
            };
            (squared_spread, clusters.radii[cluster_node])
        }));
    }

    /// Sets the drift from the squared radii of cells, each with the radius of its cluster.
    pub fn record_spreads(&mut self, spreads: impl Iterator<Item = (f32, f32)>) {
        let (mut spread_sum, mut radius_sum) = (0.0, f32::MIN_POSITIVE);
        for (squared_spread, cluster_radius) in spreads {
            spread_sum += squared_spread;
            radius_sum += cluster_radius.powi(2);
        }
        self.drift = compute_ramp(spread_sum / radius_sum, DRIFT_START, DRIFT_END);
    }

    pub fn record_hidden_count(&mut self, hidden_count: usize) {
        let hidden_ratio = hidden_count as f32 / self.k as f32;
        self.hidden_factor = MAX_HIDDEN_FACTOR.min(1.0 + hidden_ratio / HIDDEN_ROWS_PER_EFFORT);
    }

    pub fn measure_flatness(&mut self, clusters: &Frontier, best_samples: &[Sample]) {
        self.flatness = (self.k as f32 / PROMISED_K as f32).sqrt().min(MAX_FLATNESS_OF_K);
        let Some([middle, .., last]) = best_samples.get(self.k / 2..) else { return };
        let count = best_samples.len() as f32;
        let slope = (middle.key - last.key) / (count / (self.k / 2 + 1) as f32).ln();
        let get_excess = |sample: &Sample| clusters.compute_excess(sample.key, sample.cluster_node);
        let mean_excess = best_samples.iter().map(get_excess).sum::<f32>() / count;
        // Identical rows have no slope, and any of them is a right result.
        if slope > 0.0 {
            self.flatness = self.flatness.max(MAX_FLATNESS.min(FLAT_SLOPE * mean_excess / slope));
        }
    }

    pub fn measure_novelty(
        &mut self,
        query: &Query<'_>,
        [clusters, cells]: [&Frontier; 2],
        best_samples: &[Sample],
    ) {
        let (mut distance_sum, mut radius_sum) = (0.0, f32::MIN_POSITIVE);
        for sample in best_samples {
            let cluster_radius = clusters.radii[sample.cluster_node as usize];
            let radius = match sample.cell_node {
                Some(node) => {
                    cells.radii[node as usize].max(MIN_CELL_RADIUS_RATIO * cluster_radius)
                }
                None => TYPICAL_CELL_RADIUS_RATIO * cluster_radius,
            };
            distance_sum += query.distance_scale.get_squared_point_distance(sample.key);
            radius_sum += radius.powi(2);
        }
        self.novelty = compute_ramp(distance_sum / radius_sum, NOVELTY_START, NOVELTY_END);
    }

    /// Returns the width of the bound for cells and for overlays, whose drift no radius shows.
    pub fn get_deviation_counts(&self, query: &Query<'_>) -> [f32; 2] {
        let doubling_count = (self.effort * self.hidden_factor).log2().max(0.0);
        let count =
            self.interpolate(DEVIATION_COUNT) + DEVIATION_COUNT_PER_DOUBLING * doubling_count;
        let drift_count = DRIFT_DEVIATION_COUNT * query.get_outside_share();
        [count + self.drift * drift_count, count + drift_count]
    }

    /// Ranks the level's nodes and raises its target. `best_rows` are (score, node), best first.
    pub fn update_target(
        &self,
        rule: &LevelRule,
        frontier: &mut Frontier,
        best_rows: impl Iterator<Item = (f32, u32)> + Clone,
    ) {
        let bonus = frontier.measure_bonus(best_rows.clone().take(BONUS_SAMPLE_COUNT));
        frontier.update_priorities(bonus.map(|bonus| BONUS_FACTOR * bonus));
        let mean_rank = frontier.compute_mean_rank(best_rows).unwrap_or(0.0);
        let ranked_count =
            self.interpolate(rule.multiplier) * mean_rank.powf(self.interpolate(RANK_EXPONENT));
        let initial_count =
            self.interpolate(rule.initial) * self.cluster_count.powf(rule.size_exponent);
        // Calibration on stored rows says little about a novel query, and never that it needs less.
        let novel_exponent = if self.effort > 1.0 { NOVEL_EFFORT_EXPONENT } else { 0.0 };
        let effort = self.effort.powf(1.0 + self.novelty * (novel_exponent - 1.0));
        let flatness_weight = 1.0 - (1.0 - NOVEL_FLATNESS_WEIGHT) * self.novelty;
        let target_count = ranked_count.max(initial_count)
            * (effort * self.hidden_factor).powf(rule.effort_exponent)
            * DRIFT_FACTOR.powf(self.drift)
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

/// Rises from 0 at `start` to 1 at `end`. A NaN gives 0.
fn compute_ramp(value: f32, start: f32, end: f32) -> f32 {
    if value > start { ((value - start) / (end - start)).min(1.0) } else { 0.0 }
}
