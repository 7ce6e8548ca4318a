//! The known nodes of one level of the tree (branches, clusters or cells), and which to visit next.
//!
//! A node's priority is the mean score of its rows plus `bonus * radius`. The bonus is how far, in
//! radii, this query's best rows lie above the means of their nodes.
//!
//! That order suits nodes of similar radii. A far narrower node cannot hold a result unless its
//! priority almost reaches the k-th score, so its gap to that score counts several times.

use vlake_vector::{count_greater_pairs, select_largest, vectorize, visit_bits};

const DEFAULT_DOT_BONUS: f32 = 0.3;
/// A smaller relative change of the bonus is not worth new priorities.
const MIN_BONUS_CHANGE: f32 = 0.15;
/// A node is narrow below this share of the mean radius of the best rows' nodes.
const NARROW_RADIUS_RATIO: f32 = 0.05;
/// A smaller rise of the k-th score, relative to the bonus of such a node, is not worth new priorities.
const MIN_THRESHOLD_CHANGE: f32 = 0.03;
/// Ranks are estimated from this many to twice as many visited nodes.
const RANK_SAMPLE_COUNT: usize = 128;

/// What the best rows so far say about the nodes of one level.
#[derive(Clone, Copy)]
pub(super) struct Ranking {
    pub bonus: f32,
    /// Of the best rows' nodes.
    pub mean_radius: f32,
    /// The k-th score, or `f32::MIN` if no node is to count as narrow.
    pub threshold: f32,
}

impl Ranking {
    fn is_similar(&self, old: &Self) -> bool {
        (self.bonus - old.bonus).abs() <= MIN_BONUS_CHANGE * old.bonus
            && self.threshold - old.threshold <= MIN_THRESHOLD_CHANGE * old.bonus * old.mean_radius
    }
}

pub(super) struct Frontier {
    /// The score of each node's centroid.
    pub scores: Vec<f32>,
    pub radii: Vec<f32>,
    /// The rows' mean score lies this times the squared radius below the centroid's.
    variance_weight: f32,
    /// The one that `priorities` have.
    ranking: Option<Ranking>,
    priorities: Vec<f32>,
    /// One bit for each node.
    visited_masks: Vec<u64>,
    visited_nodes: Vec<u32>,
    /// How many of the best nodes the search has asked for.
    pub target_count: usize,
}

impl Frontier {
    pub fn new(is_dot: bool, capacity: usize) -> Self {
        Self {
            scores: Vec::with_capacity(capacity),
            radii: Vec::with_capacity(capacity),
            variance_weight: if is_dot { 0.0 } else { 0.5 },
            priorities: Vec::with_capacity(capacity),
            ranking: None,
            visited_masks: Vec::with_capacity(capacity / 64),
            visited_nodes: Vec::with_capacity(capacity / 4),
            target_count: 0,
        }
    }

    pub fn get_visited_count(&self) -> usize {
        self.visited_nodes.len()
    }

    pub fn is_exhausted(&self) -> bool {
        self.visited_nodes.len() == self.scores.len()
    }

    /// How far a row's `score` lies above the mean score of the rows of `node`.
    pub fn compute_excess(&self, score: f32, node: u32) -> f32 {
        let radius = self.radii[node as usize];
        score - self.scores[node as usize] + self.variance_weight * radius * radius
    }

    /// Returns the ranking that `best_rows`, given as (score, node), suggest.
    pub fn measure_ranking(
        &self,
        best_rows: impl Iterator<Item = (f32, u32)>,
        threshold: f32,
    ) -> Option<Ranking> {
        let (mut excess_sum, mut radius_sum, mut count) = (0.0, 0.0, 0.0);
        for (score, node) in best_rows {
            excess_sum += self.compute_excess(score, node);
            radius_sum += self.radii[node as usize];
            count += 1.0;
        }
        let bonus = (excess_sum / radius_sum).clamp(0.0, 1e15);
        (radius_sum > 0.0).then_some(Ranking { bonus, mean_radius: radius_sum / count, threshold })
    }

    /// Without a measured ranking, nodes are ranked by their centroids; but under dot, where a wide node
    /// has no penalty to offset, by a typical bonus.
    pub fn update_priorities(&mut self, ranking: Option<Ranking>) {
        self.visited_masks.resize(self.scores.len().div_ceil(64), 0);
        let is_similar = match (&ranking, &self.ranking) {
            (Some(new), Some(old)) => new.is_similar(old),
            (new, old) => new.is_none() && old.is_none(),
        };
        if !is_similar {
            self.ranking = ranking;
            self.priorities.clear();
        }
        let start = self.priorities.len();
        let default_bonus = if self.variance_weight == 0.0 { DEFAULT_DOT_BONUS } else { 0.0 };
        let default = Ranking { bonus: default_bonus, mean_radius: 0.0, threshold: f32::MIN };
        let Ranking { bonus, mean_radius, threshold } = self.ranking.unwrap_or(default);
        let weight = self.ranking.map_or(0.0, |_| self.variance_weight);
        let narrow_radius = NARROW_RADIUS_RATIO * mean_radius;
        let nodes = self.scores[start..].iter().zip(&self.radii[start..]);
        self.priorities.resize(self.scores.len(), 0.0);
        let priorities = &mut self.priorities[start..];
        vectorize(
            #[inline(always)]
            move || {
                for (output, (score, &radius)) in priorities.iter_mut().zip(nodes) {
                    let priority = score + (bonus - weight * radius) * radius;
                    let narrow_priority =
                        threshold - (threshold - priority) * (narrow_radius / radius);
                    let is_demoted = (radius < narrow_radius) & (priority < threshold);
                    // A NaN would never be selected, and the search would not end.
                    *output = if is_demoted { narrow_priority } else { priority }.max(f32::MIN);
                }
            },
        );
    }

    /// The mean position of the nodes of `rows` among the visited nodes by priority, counted from 1.
    /// `rows` are (score, node), best first. Rows with one score count once, at their best position,
    /// or a run of duplicates would raise the target until all of it is scanned.
    pub fn compute_mean_rank(&self, rows: impl Iterator<Item = (f32, u32)>) -> Option<f32> {
        let get_priority = |node: u32| self.priorities[node as usize];
        let stride = (self.visited_nodes.len() / RANK_SAMPLE_COUNT).max(1);
        let visited_nodes = self.visited_nodes.iter().step_by(stride);
        let visited: Vec<f32> = visited_nodes.copied().map(get_priority).collect();
        let mut ranked: Vec<f32> = Vec::with_capacity(rows.size_hint().1.unwrap_or(0));
        let mut previous_score = f32::NAN;
        for (score, node) in rows {
            match ranked.last_mut() {
                Some(best) if score == previous_score => *best = best.max(get_priority(node)),
                _ => ranked.push(get_priority(node)),
            }
            previous_score = score;
        }
        (!ranked.is_empty()).then(|| {
            1.0 + (stride * count_greater_pairs(&visited, &ranked)) as f32 / ranked.len() as f32
        })
    }

    /// The unvisited nodes among the best `share` of `target_count`, in increasing order.
    pub fn find_pending(&self, share: f32) -> Vec<u32> {
        let count = (share * self.target_count as f32).ceil() as usize;
        let mut pending = Vec::with_capacity(count.min(self.scores.len()));
        let masks = select_largest(&self.priorities, count).zip(&self.visited_masks);
        visit_bits(masks.map(|(best, visited)| best & !visited), |node| pending.push(node as u32));
        pending
    }

    pub fn mark_visited(&mut self, nodes: &[u32]) {
        nodes.iter().for_each(|node| self.visited_masks[*node as usize / 64] |= 1 << (node % 64));
        self.visited_nodes.extend_from_slice(nodes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Under dot, with a bonus of 1, so that the priority of a node is its score plus its radius.
    fn select_best_node(nodes: [(f32, f32); 2], threshold: f32) -> Vec<u32> {
        let mut frontier = Frontier::new(true, nodes.len());
        (frontier.scores, frontier.radii) = nodes.into_iter().unzip();
        frontier.target_count = 1;
        for threshold in [f32::MIN, threshold] {
            frontier.update_priorities(Some(Ranking { bonus: 1.0, mean_radius: 1.0, threshold }));
        }
        frontier.find_pending(1.0)
    }

    #[test]
    fn narrow_node_below_the_threshold_ranks_behind_a_wide_one() {
        let nodes = [(0.0, 1e-6), (-1.2, 1.0)];
        assert_eq!(select_best_node(nodes, 0.1), [1]);
        assert_eq!(select_best_node(nodes, -0.1), [0]);
        assert_eq!(select_best_node([(-0.5, 0.5), (-1.2, 1.0)], 0.1), [0]);
    }
}
