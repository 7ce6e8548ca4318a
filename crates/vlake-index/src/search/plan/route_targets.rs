//! The plan's targets for the levels of the centroid tree.

use super::conservative::Opening;
use super::rank_rule::RankRule;
use crate::Model;
use crate::search::ranking::{Node, Ranking};
use crate::search::route::{RouteTargets, TreeLevel};

/// The seed round keeps the clusters of few shards, so it chooses from this many times more.
const SEED_CHOICE_FACTOR: f32 = 3.0;
/// A branch with groups costs little to open, so a search opens this many times more of them.
const GROUPED_BRANCH_FACTOR: usize = 2;

pub(super) struct TreeTargets<'a> {
    pub model: &'a Model,
    pub rule: &'a RankRule<'a>,
    pub opening: Opening,
}

impl RouteTargets for TreeTargets<'_> {
    fn measure_ranking(&self, best_rows: &[(f32, Node)]) -> Ranking {
        // A radius from training may not describe the present rows, so no such node counts as narrow.
        self.rule.measure_ranking(best_rows, f32::MIN)
    }

    fn count_nodes(&self, level: TreeLevel, mean_rank: f32) -> usize {
        let Self { model, rule, opening } = *self;
        let (level_rule, node_count, factor) = match level {
            TreeLevel::Branch => {
                let factor = if model.has_groups() { GROUPED_BRANCH_FACTOR } else { 1 };
                (&rule.parameters.branch, model.branches.len() as f32, factor)
            }
            TreeLevel::Cluster => (&rule.parameters.cluster, rule.cluster_count, 1),
        };
        let target = rule.compute_target(level_rule, mean_rank);
        (opening.raise_target(target, node_count, rule.cluster_count).ceil() as usize)
            .saturating_mul(factor)
    }

    fn count_groups(&self, cluster_count: usize) -> usize {
        let groups_per_cluster = self.rule.interpolate(self.rule.parameters.groups_per_cluster);
        (cluster_count as f32 * groups_per_cluster).ceil() as usize
    }

    fn count_seed_choices(&self) -> usize {
        (SEED_CHOICE_FACTOR * self.rule.interpolate(self.rule.parameters.seed_cluster_count))
            as usize
    }

    fn get_centroid_deviation_count(&self) -> f32 {
        self.rule.parameters.centroid_deviation_count
    }
}
