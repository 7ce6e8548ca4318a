//! Finds the best nodes of each level of the centroid tree, for a search and for the assignment of a row.

use super::children::{Children, Parent, Position, Scorer, Target};
use super::frontier::Frontier;
use crate::model::Branch;
use crate::{ClusterId, Model};

pub(crate) struct Descent {
    pub branches: Children,
    pub groups: Children,
    pub clusters: Children,
}

impl Descent {
    pub fn new() -> Self {
        Self {
            branches: Children::new(|model, _| &model.root),
            groups: Children::new(|model, branch| {
                model.branches[branch as usize].groups.as_ref().expect("the branch has groups")
            }),
            clusters: Children::new(|model, branch| &model.branches[branch as usize].clusters),
        }
    }

    /// Forgets the previous query, and opens the root.
    pub fn start(&mut self, scorer: &Scorer<'_>) {
        [&mut self.branches, &mut self.groups, &mut self.clusters]
            .into_iter()
            .for_each(Children::clear);
        let score = -scorer.half_squared_norm.unwrap_or(0.0);
        self.branches.open_parents(scorer, &[Parent { score, ..Parent::default() }]);
    }

    /// Returns the node of a scored cluster's branch, and that of its group if it has one.
    pub fn get_ancestors(&self, model: &Model, cluster_node: u32) -> (u32, Option<u32>) {
        let Position { branch, parent_node, .. } = self.clusters.get_position(cluster_node);
        match model.branches[branch as usize].groups {
            Some(_) => (self.groups.get_position(parent_node).parent_node, Some(parent_node)),
            None => (parent_node, None),
        }
    }

    #[inline]
    pub fn get_cluster_id(&self, model: &Model, cluster_node: u32) -> ClusterId {
        *self.locate_cluster_id(model, cluster_node)
    }

    #[inline]
    pub fn locate_cluster_id<'a>(&self, model: &'a Model, cluster_node: u32) -> &'a ClusterId {
        let Position { branch, index, .. } = self.clusters.get_position(cluster_node);
        &model.cluster_ids[branch as usize][index as usize]
    }

    pub fn open_branches(&mut self, scorer: &Scorer<'_>, nodes: &[u32]) {
        let (model, parents) = (scorer.model, self.branches.visit_nodes(scorer.model, nodes));
        let branches = parents.into_iter().map(|it| Parent { branch: it.family, family: 0, ..it });
        let has_groups = |parent: &Parent| model.branches[parent.branch as usize].groups.is_some();
        let (large, small): (Vec<_>, Vec<_>) = branches.partition(has_groups);
        self.groups.open_parents(scorer, &large);
        self.clusters.open_parents(scorer, &small);
    }

    /// Whether every cluster of the opened branches has been scored.
    pub fn has_all_clusters(&self) -> bool {
        self.groups.is_exhausted() && self.clusters.coded.is_exhausted()
    }

    /// Opens the best groups of the opened branches, and scores the best clusters.
    pub fn score_best(&mut self, scorer: &Scorer<'_>, groups: Target, clusters: Target) {
        self.groups.rescore_best(scorer, groups);
        let nodes = self.groups.scored.find_pending(groups.count);
        self.open_groups(scorer, &nodes);
        self.clusters.rescore_best(scorer, clusters);
    }

    /// Returns the node of the cluster at `index` in `branch`, and opens its ancestors.
    pub fn score_cluster(&mut self, scorer: &Scorer<'_>, branch: u32, index: u32) -> u32 {
        let node = self.branches.score_child(scorer, 0, branch);
        if !self.branches.scored.is_visited(node) {
            self.open_branches(scorer, &[node]);
        }
        let Branch { groups, clusters, .. } = &scorer.model.branches[branch as usize];
        if groups.is_some() {
            let node = self.groups.score_child(scorer, branch, clusters.find_family(index));
            if !self.groups.scored.is_visited(node) {
                self.open_groups(scorer, &[node]);
            }
        }
        self.clusters.score_child(scorer, branch, index)
    }

    /// The centroids that were scored from their 8-bit form, and from their scan code.
    pub fn count_centroids(&self) -> [usize; 2] {
        let levels = [&self.branches, &self.groups, &self.clusters];
        let count =
            |get: fn(&Children) -> &Frontier| levels.iter().map(|it| get(it).scores.len()).sum();
        [count(|level| &level.scored), count(|level| &level.coded)]
    }

    fn open_groups(&mut self, scorer: &Scorer<'_>, nodes: &[u32]) {
        let parents = self.groups.visit_nodes(scorer.model, nodes);
        self.clusters.open_parents(scorer, &parents);
    }
}
