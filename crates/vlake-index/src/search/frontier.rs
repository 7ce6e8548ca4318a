//! The scored nodes of one level of the centroid tree, and which of them to visit next.

use vlake_vector::{select_greater, select_largest, vectorize, visit_bits};

use super::ranking::{Node, Ranking, count_mean_greater};

/// A smaller relative change of the bonus is not worth new priorities.
const MIN_BONUS_CHANGE: f32 = 0.15;

pub(super) struct Frontier {
    /// The score of each node's centroid.
    pub scores: Vec<f32>,
    pub radii: Vec<f32>,
    /// The ranking by which `priorities` were computed.
    ranking: Option<Ranking>,
    priorities: Vec<f32>,
    /// One bit for each node.
    visited_masks: Vec<u64>,
    visited_nodes: Vec<u32>,
}

impl Frontier {
    pub fn with_capacity(node_count: usize) -> Self {
        Self {
            scores: Vec::with_capacity(node_count),
            radii: Vec::with_capacity(node_count),
            priorities: Vec::with_capacity(node_count),
            ranking: None,
            visited_masks: Vec::with_capacity(node_count / 64),
            visited_nodes: Vec::with_capacity(node_count / 4),
        }
    }

    pub fn get_node(&self, node: u32) -> Node {
        Node { score: self.scores[node as usize], radius: self.radii[node as usize] }
    }

    pub fn get_priority(&self, node: u32) -> f32 {
        self.priorities[node as usize]
    }

    pub fn get_visited_nodes(&self) -> &[u32] {
        &self.visited_nodes
    }

    pub fn is_visited(&self, node: u32) -> bool {
        self.visited_masks.get(node as usize / 64).is_some_and(|mask| mask >> (node % 64) & 1 == 1)
    }

    pub fn is_exhausted(&self) -> bool {
        self.visited_nodes.len() == self.scores.len()
    }

    /// Ranks all nodes, and returns the mean rank of the nodes of `best_rows`, counted from 1. That is
    /// 0 without rows.
    pub fn rank_nodes(
        &mut self,
        ranking: Ranking,
        best_rows: impl Iterator<Item = (f32, Node)>,
    ) -> f32 {
        self.visited_masks.resize(self.scores.len().div_ceil(64), 0);
        self.ranking.take_if(|old| {
            (ranking.bonus - old.bonus).abs() > MIN_BONUS_CHANGE * old.bonus
                || ranking.variance_weight != old.variance_weight
        });
        let start = self.ranking.map_or(0, |_| self.priorities.len());
        let ranking = *self.ranking.get_or_insert(ranking);
        let nodes = self.scores[start..].iter().zip(&self.radii[start..]);
        self.priorities.resize(self.scores.len(), 0.0);
        let priorities = &mut self.priorities[start..];
        vectorize(
            #[inline(always)]
            move || {
                for (priority, (&score, &radius)) in priorities.iter_mut().zip(nodes) {
                    *priority = ranking.compute_priority(Node { score, radius });
                }
            },
        );
        let row_priorities = ranking.list_priorities(best_rows);
        let Some(lowest) = row_priorities.iter().copied().reduce(f32::min) else { return 0.0 };
        let mut higher_priorities = Vec::with_capacity(64);
        visit_bits(select_greater(&self.priorities, lowest), |node| {
            higher_priorities.push(self.priorities[node]);
        });
        1.0 + count_mean_greater(&higher_priorities, &row_priorities)
    }

    /// The unvisited nodes among the best `target_count`, in increasing order.
    pub fn find_pending(&self, target_count: usize) -> Vec<u32> {
        let mut pending = Vec::with_capacity(target_count.min(self.scores.len()));
        let masks = select_largest(&self.priorities, target_count).zip(&self.visited_masks);
        visit_bits(masks.map(|(best, visited)| best & !visited), |node| pending.push(node as u32));
        pending
    }

    pub fn mark_visited(&mut self, nodes: &[u32]) {
        nodes.iter().for_each(|node| self.visited_masks[*node as usize / 64] |= 1 << (node % 64));
        self.visited_nodes.extend_from_slice(nodes);
    }
}
