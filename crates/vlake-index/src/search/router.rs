//! Finds a query's clusters in the centroid tree.

use vlake_core::OutlyingClusters;
use vlake_vector::{QuantizedQuery, compute_dot};

use super::frontier::Frontier;
use super::query::Query;
use super::round::Sample;
use super::stop_rule::StopRule;
use crate::{ClusterId, Model};

pub(super) struct Router {
    quantized_query: QuantizedQuery,
    branches: Frontier,
    /// The children of the visited branches.
    pub clusters: Frontier,
    /// Each visited branch, with the node of its first cluster, in that order.
    opened_branches: Vec<(u32, u32)>,
}

impl Router {
    pub fn new(query: &Query<'_>) -> Self {
        let (root, quantized_query) = (&query.model.root, QuantizedQuery::new(&query.point));
        let mut branches = Frontier::with_capacity(root.len());
        root.append_scores(&quantized_query, query.half_squared_norm, &mut branches.scores);
        branches.radii.extend_from_slice(&root.radii);
        let (clusters, opened_branches) = (Frontier::with_capacity(1024), Vec::with_capacity(64));
        Self { quantized_query, branches, clusters, opened_branches }
    }

    /// Opens the branches that `rule` asks for, and returns the nodes of the unvisited clusters that it
    /// asks for. `samples` are sorted best first.
    pub fn find_pending_clusters(
        &mut self,
        query: &Query<'_>,
        rule: &StopRule<'_>,
        samples: &[Sample],
    ) -> Vec<u32> {
        if !self.branches.is_exhausted() {
            let get_branch = |node| self.branches.get_node(self.locate_cluster(node).0);
            let rows: Vec<_> =
                samples.iter().map(|row| (row.key, get_branch(row.cluster_node))).collect();
            let pending = rule.find_pending(&rule.parameters.branch, &mut self.branches, &rows);
            self.open_branches(query, &pending);
        }
        let rows: Vec<_> =
            samples.iter().map(|row| (row.key, self.clusters.get_node(row.cluster_node))).collect();
        rule.find_pending(&rule.parameters.cluster, &mut self.clusters, &rows)
    }

    /// Returns the nodes of the unvisited `outlying_clusters` whose farthest row could score above
    /// `threshold`, and opens their branches. The query is one under dot, and has a norm of 1.
    pub fn find_outlying_nodes(
        &mut self,
        query: &Query<'_>,
        outlying_clusters: &OutlyingClusters,
        threshold: f32,
    ) -> Vec<u32> {
        let (model, mut nodes) = (query.model, Vec::new());
        for (cluster, excess) in outlying_clusters.iter() {
            let Some(&(branch, child)) = model.locations.get(cluster as usize) else { continue };
            let score = compute_dot(&query.point, &model.get_centroid(cluster).decode());
            if score + model.get_radius(cluster) + excess <= threshold {
                continue;
            }
            if !self.branches.is_visited(branch) {
                self.open_branches(query, &[branch]);
            }
            let first_node = self.opened_branches.iter().find(|opened| opened.0 == branch);
            nodes.extend(
                first_node
                    .map(|opened| opened.1 + child)
                    .filter(|&node| !self.clusters.is_visited(node)),
            );
        }
        nodes
    }

    pub fn is_exhausted(&self) -> bool {
        self.branches.is_exhausted() && self.clusters.is_exhausted()
    }

    pub fn count_scored_centroids(&self) -> usize {
        self.branches.scores.len() + self.clusters.scores.len()
    }

    pub fn get_cluster_id(&self, model: &Model, node: u32) -> ClusterId {
        let (branch, child) = self.locate_cluster(node);
        model.cluster_ids[branch as usize][child as usize]
    }

    fn open_branches(&mut self, query: &Query<'_>, branches: &[u32]) {
        self.branches.mark_visited(branches);
        for (index, &branch) in branches.iter().enumerate() {
            if let Some(&next) = branches.get(index + 1) {
                query.model.branches[next as usize].clusters.prefetch();
            }
            self.opened_branches.push((branch, self.clusters.scores.len() as u32));
            let centroids = &query.model.branches[branch as usize].clusters;
            let scores = &mut self.clusters.scores;
            centroids.append_scores(&self.quantized_query, query.half_squared_norm, scores);
            self.clusters.radii.extend_from_slice(&centroids.radii);
        }
    }

    /// Returns the branch of a node of the clusters, and its index among that branch's children.
    fn locate_cluster(&self, node: u32) -> (u32, u32) {
        let index = self.opened_branches.partition_point(|&(_, first_node)| first_node <= node);
        let (branch, first_node) = self.opened_branches[index - 1];
        (branch, node - first_node)
    }
}
