//! The scored nodes of one level of the centroid tree, and which of them to visit next.

use vlake_vector::{
    get_sort_key, list_greater, select_greater, select_largest, sort_by_integer, vectorize,
    visit_bits,
};

use crate::search::ranking::{Node, Ranking, count_mean_greater};

/// A smaller relative change of the bonus is not worth new priorities.
const MIN_BONUS_CHANGE: f32 = 0.15;

#[derive(Default)]
pub(crate) struct Frontier {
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
    pub fn clear(&mut self) {
        self.scores.clear();
        self.radii.clear();
        self.ranking = None;
        self.visited_masks.clear();
        self.visited_nodes.clear();
    }

    /// For `node_count` more nodes. It leaves room for as many again, because a larger target often follows.
    pub fn reserve(&mut self, node_count: usize) {
        if self.scores.capacity() < self.scores.len() + node_count {
            for values in [&mut self.scores, &mut self.radii, &mut self.priorities] {
                values.reserve(2 * node_count);
            }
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

    /// Computes the priorities of all nodes. Returns `ranking`, or the previous one if they are alike.
    pub fn apply_ranking(&mut self, ranking: Ranking) -> Ranking {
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
                    *priority = match ranking.has_narrow_nodes(0.0) {
                        true => ranking.compute_priority(Node { score, radius }),
                        false => ranking.compute_wide_priority(Node { score, radius }),
                    };
                }
            },
        );
        ranking
    }

    /// Ranks all nodes, and returns the mean rank of the nodes of `best_rows`, counted from 1. That is
    /// 0 without rows.
    pub fn rank_nodes(
        &mut self,
        ranking: Ranking,
        best_rows: impl Iterator<Item = (f32, Node)>,
    ) -> f32 {
        let row_priorities = self.apply_ranking(ranking).list_priorities(best_rows);
        let Some(lowest) = row_priorities.iter().copied().reduce(f32::min) else { return 0.0 };
        let mut nodes = Vec::with_capacity(256);
        list_greater(&self.priorities, lowest, 0, &mut nodes);
        let higher_priorities =
            Vec::from_iter(nodes.into_iter().map(|node| self.get_priority(node)));
        1.0 + count_mean_greater(&higher_priorities, &row_priorities)
    }

    /// The half of the visited nodes that has the lowest priorities.
    pub fn list_late_nodes(&self) -> Vec<u32> {
        let mut nodes = self.visited_nodes.clone();
        sort_by_integer(&mut nodes, |&node| get_sort_key(self.get_priority(node)));
        nodes.truncate(nodes.len() / 2);
        nodes
    }

    /// The unvisited nodes among the best `target_count`, in increasing order.
    pub fn find_pending(&self, target_count: usize) -> Vec<u32> {
        let masks = select_largest(&self.priorities, target_count);
        self.list_unvisited(masks, target_count.min(self.scores.len()))
    }

    /// The unvisited nodes with more than `priority`, in increasing order, and their priorities.
    pub fn list_pending_above(&self, priority: f32) -> (Vec<u32>, Vec<f32>) {
        let nodes = self.list_unvisited(select_greater(&self.priorities, priority), 64);
        let priorities = nodes.iter().map(|&node| self.get_priority(node)).collect();
        (nodes, priorities)
    }

    /// The lowest priority of about the best `count` nodes.
    pub fn find_lowest_priority(&self, count: usize) -> f32 {
        let mut lowest = f32::INFINITY;
        let masks = select_largest(&self.priorities, count);
        visit_bits(masks, |node| {
            let priority = self.priorities[node];
            lowest = if priority < lowest { priority } else { lowest }
        });
        lowest
    }

    fn list_unvisited(&self, masks: impl Iterator<Item = u64>, expected_count: usize) -> Vec<u32> {
        let mut nodes = Vec::with_capacity(expected_count);
        let masks = masks.zip(&self.visited_masks).map(|(mask, visited)| mask & !visited);
        visit_bits(masks, |node| nodes.push(node as u32));
        nodes
    }

    pub fn mark_visited(&mut self, nodes: &[u32]) {
        self.visited_masks.resize(self.scores.len().div_ceil(64), 0);
        nodes.iter().for_each(|node| self.visited_masks[*node as usize / 64] |= 1 << (node % 64));
        self.visited_nodes.extend_from_slice(nodes);
    }
}
