//! Descends the centroid tree until each level has the nodes that a [`RouteTargets`] asks for.

use vlake_core::OutlyingClusters;
use vlake_vector::prefetch_line;

use super::children::{Children, Scorer, Target};
use super::descent::Descent;
use super::frontier::Frontier;
use super::{RouteTargets, TreeLevel};
use crate::search::query::Query;
use crate::search::round::Sample;
use crate::{ClusterId, Model};

/// Newly scored nodes raise the ranks of the best rows, and so the target. Up to this share of it may
/// come from the nodes that were rescored beyond the previous target.
const SLACK_DIVISOR: usize = 6;

pub(crate) struct TreeRouter {
    descent: Descent,
}

impl TreeRouter {
    pub fn new() -> Self {
        Self { descent: Descent::new() }
    }

    /// The scored clusters.
    pub fn get_clusters(&self) -> &Frontier {
        &self.descent.clusters.scored
    }

    pub fn mark_visited(&mut self, cluster_nodes: &[u32]) {
        self.descent.clusters.scored.mark_visited(cluster_nodes);
    }

    /// Opens the branches and groups that `targets` asks for, and returns the nodes of the unvisited
    /// clusters that it asks for. `samples` are sorted best first.
    pub fn find_pending_clusters(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
        samples: &[Sample],
    ) -> Vec<u32> {
        self.find_best_clusters(query, targets, samples, usize::MAX)
    }

    /// Starts the search, and returns the clusters that its seed round chooses from.
    pub fn find_seed_clusters(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
    ) -> Vec<u32> {
        self.descent.start(&create_scorer(query, targets));
        self.find_best_clusters(query, targets, &[], targets.count_seed_choices())
    }

    /// Scores enough of the tree for the best `max_count` clusters, if `targets` asks for more.
    fn find_best_clusters(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
        samples: &[Sample],
        max_count: usize,
    ) -> Vec<u32> {
        let (descent, scorer) = (&mut self.descent, create_scorer(query, targets));
        let [mut branch_rows, mut group_rows, mut rows] =
            [(); 3].map(|()| Vec::with_capacity(samples.len()));
        for &Sample { key, cluster_node, .. } in samples {
            let (branch_node, group_node) = descent.get_ancestors(query.model, cluster_node);
            branch_rows.push((key, descent.branches.scored.get_node(branch_node)));
            group_rows.extend(group_node.map(|node| (key, descent.groups.scored.get_node(node))));
            rows.push((key, descent.clusters.scored.get_node(cluster_node)));
        }
        let [branch_ranking, group_ranking, ranking] =
            [&branch_rows, &group_rows, &rows].map(|rows| targets.measure_ranking(rows));
        let compute_count = |level, children: &mut Children, ranking, rows: &[_]| {
            let mean_rank = children.scored.rank_nodes(ranking, rows.iter().copied());
            targets.count_nodes(level, mean_rank)
        };
        let is_covered =
            |count: usize, scored_count: usize| count - count / SLACK_DIVISOR <= scored_count;

        let mut scored_count = 0;
        while !descent.branches.is_exhausted() {
            let branches = &mut descent.branches;
            let count = compute_count(TreeLevel::Branch, branches, branch_ranking, &branch_rows);
            if branches.coded.is_exhausted() || is_covered(count, scored_count) {
                let nodes = branches.scored.find_pending(count);
                descent.open_branches(&scorer, &nodes);
                break;
            }
            scored_count = count;
            branches.rescore_best(&scorer, Target { ranking: branch_ranking, count });
        }

        let mut scored_count = 0;
        loop {
            let count = compute_count(TreeLevel::Cluster, &mut descent.clusters, ranking, &rows);
            if descent.has_all_clusters() || is_covered(count.min(max_count), scored_count) {
                let nodes = descent.clusters.scored.find_pending(count);
                // The plan reads these ids next, and each is on a cache line of its own in a large model.
                let ids = nodes.iter().map(|&node| descent.locate_cluster_id(query.model, node));
                ids.for_each(prefetch_line);
                return nodes;
            }
            scored_count = count.min(max_count);
            let groups =
                Target { ranking: group_ranking, count: targets.count_groups(scored_count) };
            descent.score_best(&scorer, groups, Target { ranking, count: scored_count });
        }
    }

    /// Returns the nodes of the unvisited `outlying_clusters` whose farthest row could score above
    /// `threshold`, and opens their ancestors. Unless their excess is infinite, the query is one under dot.
    pub fn find_outlying_nodes(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
        outlying_clusters: &OutlyingClusters,
        threshold: f32,
    ) -> Vec<u32> {
        let (descent, scorer) = (&mut self.descent, create_scorer(query, targets));
        let (model, mut nodes) = (query.model, Vec::new());
        for (cluster, excess) in outlying_clusters.iter() {
            let Some(&(branch, child)) = model.locations.get(cluster as usize) else { continue };
            let compute_score = || query.quantized_point.multiply_code(model.get_centroid(cluster));
            if excess.is_finite()
                && compute_score() + model.get_radius(cluster) + excess <= threshold
            {
                continue;
            }
            nodes.push(descent.score_cluster(&scorer, branch, child));
        }
        nodes.retain(|&node| !descent.clusters.scored.is_visited(node));
        nodes
    }

    pub fn is_exhausted(&self) -> bool {
        let Descent { branches, groups, clusters } = &self.descent;
        [branches, groups, clusters].into_iter().all(Children::is_exhausted)
    }

    /// The centroids that were scored from their 8-bit form, and from their scan code.
    pub fn count_centroids(&self) -> [usize; 2] {
        self.descent.count_centroids()
    }

    pub fn get_cluster_id(&self, model: &Model, node: u32) -> ClusterId {
        self.descent.get_cluster_id(model, node)
    }
}

fn create_scorer<'a>(query: &'a Query<'a>, targets: &impl RouteTargets) -> Scorer<'a> {
    let deviation_count = targets.get_centroid_deviation_count();
    let Query { model, half_squared_norm, row_tables: ref tables, ref errors, .. } = *query;
    let quantized_query = &query.quantized_point;
    Scorer { model, quantized_query, half_squared_norm, tables, errors, deviation_count }
}
