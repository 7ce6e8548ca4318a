//! The known nodes of one level of the tree (branches, clusters or cells), and which to visit next.
//!
//! A node's priority is the mean score of its rows plus `bonus * radius`. The bonus is how far, in
//! radii, this query's best rows lie above the means of their nodes.

use vlake_vector::{count_greater_pairs, select_largest, vectorize, visit_bits};

const DEFAULT_DOT_BONUS: f32 = 0.3;
/// A smaller relative change of the bonus is not worth new priorities.
const MIN_BONUS_CHANGE: f32 = 0.15;
/// Ranks are estimated from this many to twice as many visited nodes.
const RANK_SAMPLE_COUNT: usize = 128;

pub(super) struct Frontier {
    /// The score of each node's centroid.
    pub scores: Vec<f32>,
    pub radii: Vec<f32>,
    /// The rows' mean score lies this times the squared radius below the centroid's.
    variance_weight: f32,
    /// The one that `priorities` have.
    bonus: Option<f32>,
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
            bonus: None,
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

    /// Returns the bonus that `best_rows`, given as (score, node), suggest.
    pub fn measure_bonus(&self, best_rows: impl Iterator<Item = (f32, u32)>) -> Option<f32> {
        let (mut excess_sum, mut radius_sum) = (0.0, 0.0);
        for (score, node) in best_rows {
            excess_sum += self.compute_excess(score, node);
            radius_sum += self.radii[node as usize];
        }
        (radius_sum > 0.0).then(|| (excess_sum / radius_sum).clamp(0.0, 1e15))
    }

    /// Without a measured bonus, nodes are ranked by their centroids; but under dot, where a wide node
    /// has no penalty to offset, by a typical bonus.
    pub fn update_priorities(&mut self, bonus: Option<f32>) {
        self.visited_masks.resize(self.scores.len().div_ceil(64), 0);
        let bonus = bonus.or((self.variance_weight == 0.0).then_some(DEFAULT_DOT_BONUS));
        let is_similar = match (bonus, self.bonus) {
            (Some(new), Some(old)) => (new - old).abs() <= MIN_BONUS_CHANGE * old,
            (new, old) => new == old,
        };
        if !is_similar {
            self.bonus = bonus;
            self.priorities.clear();
        }
        let start = self.priorities.len();
        let (bonus, weight) = self.bonus.map_or((0.0, 0.0), |bonus| (bonus, self.variance_weight));
        let nodes = self.scores[start..].iter().zip(&self.radii[start..]);
        self.priorities.resize(self.scores.len(), 0.0);
        vectorize(
            #[inline(always)]
            || {
                for (priority, (score, radius)) in self.priorities[start..].iter_mut().zip(nodes) {
                    // A NaN would never be selected, and the search would not end.
                    *priority = (score + (bonus - weight * radius) * radius).max(f32::MIN);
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
