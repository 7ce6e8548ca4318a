//! The order in which a search visits the nodes of one level: branches, clusters or cells.
//!
//! A node's priority is the mean score of its rows plus `bonus * radius`. The bonus is how far, in
//! radii, this query's best rows lie above the means of their nodes.
//!
//! That order suits nodes of similar radii. A far narrower node cannot hold a result unless its
//! priority almost reaches the k-th score, so its gap to that score counts several times.

use serde::{Deserialize, Serialize};
use vlake_vector::{Bf16, count_greater_pairs};

/// Under dot, a wide node has no penalty that a missing bonus would offset.
const DEFAULT_DOT_BONUS: f32 = 0.3;
/// A node is narrow below this share of the mean radius of the best rows' nodes.
const NARROW_RADIUS_RATIO: f32 = 0.05;
/// The number of best rows from which the bonus is measured.
const BONUS_SAMPLE_COUNT: usize = 10;

/// The score of a node's centroid, and the root mean square distance of its rows from that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub score: f32,
    pub radius: f32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Ranking {
    pub bonus: f32,
    /// The rows' mean score lies this times the squared radius below the centroid's.
    pub variance_weight: f32,
    narrow_radius: f32,
    /// The k-th score, or `f32::MIN` if no node counts as narrow.
    threshold: f32,
}

pub(crate) fn get_variance_weight(is_dot: bool) -> f32 {
    if is_dot { 0.0 } else { 0.5 }
}

impl Node {
    #[inline(always)]
    pub fn with_min_radius(score: f32, radius: Bf16, min_radius: f32) -> Self {
        // The order of positive floats is that of their bits.
        Self { score, radius: f32::from_bits(radius.widen().to_bits().max(min_radius.to_bits())) }
    }

    /// How far a row's `score` lies above the mean score of the node's rows.
    pub fn compute_excess(self, score: f32, is_dot: bool) -> f32 {
        score - self.score + get_variance_weight(is_dot) * self.radius * self.radius
    }
}

impl Ranking {
    /// Ranks by `best_rows`, which are scores with their nodes, best first. Without any, it ranks by
    /// the centroids. The measured bonus is multiplied by `bonus_factor`.
    pub fn measure(
        best_rows: impl Iterator<Item = (f32, Node)>,
        is_dot: bool,
        bonus_factor: f32,
        threshold: f32,
    ) -> Self {
        let (mut excess_sum, mut radius_sum, mut count) = (0.0, 0.0, 0.0);
        for (score, node) in best_rows.take(BONUS_SAMPLE_COUNT) {
            excess_sum += node.compute_excess(score, is_dot);
            radius_sum += node.radius;
            count += 1.0;
        }
        if radius_sum > 0.0 {
            return Self {
                bonus: bonus_factor * (excess_sum / radius_sum).clamp(0.0, 1e15),
                variance_weight: get_variance_weight(is_dot),
                narrow_radius: NARROW_RADIUS_RATIO * radius_sum / count,
                threshold,
            };
        }
        let bonus = if is_dot { DEFAULT_DOT_BONUS } else { 0.0 };
        Self { bonus, variance_weight: 0.0, narrow_radius: 0.0, threshold: f32::MIN }
    }

    pub fn with_bonus(self, bonus: f32) -> Self {
        Self { bonus, ..self }
    }

    pub fn with_min_bonus(self, min_bonus: f32) -> Self {
        self.with_bonus(self.bonus.max(min_bonus))
    }

    /// The result is at least `f32::MIN`. A NaN would never be selected, and a search would not end.
    #[inline(always)]
    pub fn compute_priority(&self, Node { score, radius }: Node) -> f32 {
        let priority = self.add_bonus(Node { score, radius });
        let narrow_priority =
            self.threshold - (self.threshold - priority) * (self.narrow_radius / radius);
        let is_demoted = (radius < self.narrow_radius) & (priority < self.threshold);
        if is_demoted { narrow_priority } else { priority }.max(f32::MIN)
    }

    /// Whether a node with at least `min_radius` can be narrow.
    #[inline(always)]
    pub fn has_narrow_nodes(&self, min_radius: f32) -> bool {
        min_radius < self.narrow_radius && self.threshold > f32::MIN
    }

    /// As [`Self::compute_priority`], without a division, for a node that is not narrow.
    #[inline(always)]
    pub fn compute_wide_priority(&self, node: Node) -> f32 {
        let priority = self.add_bonus(node);
        if priority > f32::MIN { priority } else { f32::MIN }
    }

    #[inline(always)]
    fn add_bonus(&self, Node { score, radius }: Node) -> f32 {
        score + (self.bonus - self.variance_weight * radius) * radius
    }

    /// The priorities of the nodes of `best_rows`. Rows with one score count once, with their highest
    /// priority, or a run of duplicates would raise the target until all of it is scanned.
    pub fn list_priorities(&self, best_rows: impl Iterator<Item = (f32, Node)>) -> Vec<f32> {
        let mut priorities: Vec<f32> = Vec::with_capacity(best_rows.size_hint().1.unwrap_or(0));
        let mut previous_score = f32::NAN;
        for (score, node) in best_rows {
            let priority = match self.has_narrow_nodes(node.radius) {
                true => self.compute_priority(node),
                false => self.compute_wide_priority(node),
            };
            match priorities.last_mut() {
                Some(best) if score == previous_score => *best = best.max(priority),
                _ => priorities.push(priority),
            }
            previous_score = score;
        }
        priorities
    }
}

/// The mean, over `priorities`, of the number of `others` that are greater.
pub(crate) fn count_mean_greater(others: &[f32], priorities: &[f32]) -> f32 {
    count_greater_pairs(others, priorities) as f32 / priorities.len().max(1) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Under dot, with a bonus of 1, so that the priority of a node is its score plus its radius.
    fn select_best_node(nodes: [(f32, f32); 2], threshold: f32) -> usize {
        let best_row = (1.0, Node { score: 0.0, radius: 1.0 });
        let ranking = Ranking::measure([best_row].into_iter(), true, 1.0, threshold);
        let [first, second] =
            nodes.map(|(score, radius)| ranking.compute_priority(Node { score, radius }));
        usize::from(second > first)
    }

    #[test]
    fn narrow_node_below_the_threshold_ranks_behind_a_wide_one() {
        let nodes = [(0.0, 1e-6), (-1.2, 1.0)];
        assert_eq!(select_best_node(nodes, 0.1), 1);
        assert_eq!(select_best_node(nodes, -0.1), 0);
        assert_eq!(select_best_node([(-0.5, 0.5), (-1.2, 1.0)], 0.1), 0);
    }
}
