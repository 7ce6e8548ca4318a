//! How much of the index a query needs.
//!
//! The best rows found so far show how well centroids predict this query's neighbors: if they come
//! from the first few nodes of a level, later nodes hold few more. So at each level the search
//! visits a multiple of those rows' mean rank, and repeats until that target stops growing. A *novel*
//! query, one that lies farther from its neighbors than a stored row would, gets larger targets.
//! journal/stop-rule.md has the measurements behind the constants.

use super::frontier::Frontier;
use super::query::Query;
use super::round::Sample;

/// Of one level: `target = max(initial * clusters ^ size_exponent, multiplier * rank ^ 0.7)`, times
/// `effort ^ effort_exponent`.
pub(super) struct LevelRule {
    initial: f32,
    size_exponent: f32,
    multiplier: f32,
    effort_exponent: f32,
}

pub(super) const BRANCH_RULE: LevelRule =
    LevelRule { initial: 4.0, size_exponent: 0.1, multiplier: 12.0, effort_exponent: 0.5 };
pub(super) const CLUSTER_RULE: LevelRule =
    LevelRule { initial: 4.0, size_exponent: 0.3, multiplier: 15.0, effort_exponent: 0.5 };
pub(super) const CELL_RULE: LevelRule =
    LevelRule { initial: 8.0, size_exponent: 0.35, multiplier: 22.0, effort_exponent: 1.0 };

/// Below 1, because rows that are hard to find are worth less effort each.
const RANK_EXPONENT: f32 = 0.7;
/// The rows at the end of a scan lie farther above their nodes' means than the best rows do.
const BONUS_FACTOR: f32 = 1.25;
const BONUS_SAMPLE_COUNT: usize = 10;

/// Novelty rises from 0 to 1 over this range of the best rows' squared distance, in squared radii of
/// their cells.
const NOVELTY_START: f32 = 1.45;
const NOVELTY_END: f32 = 2.0;
/// At full novelty, the effort of the initial target is multiplied by this.
const NOVEL_INITIAL_FACTOR: f32 = 8.0;
/// At full novelty, this is added to the rank's exponent.
const NOVEL_RANK_EXPONENT: f32 = 0.2;

/// A row's bound lies this many standard deviations above its estimate.
const DEVIATION_COUNT: f32 = 2.1;
/// A novel query has thousands of rows near its threshold. If their codes are longer than
/// `MAX_CHEAP_REFINE_DIMENSION`, scanning more cells is a cheaper way to recall than refining them.
const NOVEL_DEVIATION_COUNT: f32 = 1.7;
const MAX_CHEAP_REFINE_DIMENSION: usize = 128;

/// Codes may cost this much recall before a query is rescored.
const MAX_CODE_RECALL_LOSS: f32 = 0.04;
const MIN_DENSITY_SAMPLE_COUNT: usize = 32;
const MAX_AMBIGUOUS_ROW_COUNT: f32 = 2000.0;

pub(super) struct StopRule {
    effort: f32,
    cluster_count: f32,
    novelty: f32,
}

impl StopRule {
    pub fn new(effort: f32, cluster_count: usize) -> Self {
        Self { effort, cluster_count: cluster_count as f32, novelty: 0.0 }
    }

    /// `best_rows` are (score, node of `cells`).
    pub fn measure_novelty(
        &mut self,
        query: &Query<'_>,
        cells: &Frontier,
        best_rows: impl Iterator<Item = (f32, u32)>,
    ) {
        let (mut distance_sum, mut radius_sum) = (0.0, f32::MIN_POSITIVE);
        for (score, node) in best_rows {
            distance_sum += query.distance_scale.get_squared_point_distance(score);
            radius_sum += cells.radii[node as usize].powi(2);
        }
        let novelty = (distance_sum / radius_sum - NOVELTY_START) / (NOVELTY_END - NOVELTY_START);
        self.novelty = if novelty > 0.0 { novelty.min(1.0) } else { 0.0 };
    }

    pub fn get_deviation_count(&self, dimension: usize) -> f32 {
        let weight = if dimension > MAX_CHEAP_REFINE_DIMENSION { self.novelty } else { 0.0 };
        DEVIATION_COUNT + weight * (NOVEL_DEVIATION_COUNT - DEVIATION_COUNT)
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
        let mean_rank = frontier.compute_mean_rank(best_rows.map(|(_, node)| node)).unwrap_or(0.0);
        let ranked_count =
            rule.multiplier * mean_rank.powf(RANK_EXPONENT + NOVEL_RANK_EXPONENT * self.novelty);
        let initial_factor = NOVEL_INITIAL_FACTOR.powf(self.novelty * rule.effort_exponent);
        let initial_count =
            rule.initial * self.cluster_count.powf(rule.size_exponent) * initial_factor;
        // Calibration on stored rows does not show that a novel query can do with less.
        let effort = self.effort.max(self.effort.powf(1.0 - self.novelty));
        let target_count = ranked_count.max(initial_count) * effort.powf(rule.effort_exponent);
        frontier.target_count = frontier.target_count.max(target_count.ceil() as usize);
    }
}

/// Returns how many rows beyond the top `k` could belong to it within the error of their codes, if
/// that error costs too much recall. `samples` are sorted best first.
pub(super) fn count_ambiguous_rows(
    query: &Query<'_>,
    samples: &[Sample],
    k: usize,
) -> Option<usize> {
    let coarse_steps = samples.iter().map(|sample| sample.code_step).filter(|&step| step > 0.0);
    let (step_sum, coarse_count) =
        coarse_steps.fold((0.0, 0), |(sum, count), step| (sum + step, count + 1));
    if coarse_count < MIN_DENSITY_SAMPLE_COUNT.max(k / 2 + 1) {
        return None;
    }
    // The span starts at the middle of the top k, so that a few much nearer rows do not hide it.
    let (first, last) = (samples[k / 2].key, samples[samples.len() - 1].key);
    let deviation =
        step_sum / coarse_count as f32 * (query.get_squared_error_scale(last) / 12.0).sqrt();
    let rows_per_deviation = deviation * (samples.len() - k / 2) as f32 / (first - last);
    // With normal errors, 1 / sqrt(2 pi) of the rows in one deviation cross a threshold each way.
    let is_ambiguous = 0.4 * rows_per_deviation > MAX_CODE_RECALL_LOSS * k as f32;
    is_ambiguous.then(|| (8.0 * rows_per_deviation).clamp(8.0, MAX_AMBIGUOUS_ROW_COUNT) as usize)
}
