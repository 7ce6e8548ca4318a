//! Plans the *seed round*, which scans the best cells of the best shard. Its rows give a bound on the k-th score and
//! the inputs of the rank rule.

use vlake_vector::{get_sort_key, sort_by_integer};

use super::Search;
use super::common_checks::list_nearest_clusters;
use super::query_scale::choose_query_scale;
use super::residual::QueryResidual;
use crate::search::calibration::PROMISED_K;
use crate::search::query::Query;
use crate::search::round::Round;

/// This many of the best clusters choose the shards of the seed round.
const SEED_VOTE_COUNT: usize = 64;

impl Search<'_> {
    /// Routes the query, which has a scale of 1, and chooses its scale.
    pub(super) fn plan_first_round(&mut self, query: &mut Query<'_>) -> Round {
        let nodes = self.attempt.find_seed_clusters(query);
        let routes = &self.attempt.routes;
        let clusters = nodes.iter().map(|&node| routes.get_cluster_id(query.model, node));
        self.residual.get_or_insert_with(|| QueryResidual::measure(query, clusters));
        self.nearest_clusters = list_nearest_clusters(query, routes);
        match choose_query_scale(query.model, routes.get_clusters(), &nodes) {
            Some(query_scale) => self.restart_search(query, query_scale),
            None => self.plan_seed_round(query, nodes),
        }
    }

    /// Routes the query again with the length `query_scale`, and returns its seed round.
    pub(super) fn restart_search(&mut self, query: &mut Query<'_>, query_scale: f32) -> Round {
        self.discard_attempt(query, query_scale);
        let nodes = self.attempt.find_seed_clusters(query);
        self.plan_seed_round(query, nodes)
    }

    /// Keeps the best of `nodes` in the shards that have most of the best ones.
    fn plan_seed_round(&mut self, query: &Query<'_>, mut nodes: Vec<u32>) -> Round {
        if let Some(round) = self.plan_matching_seed_round(query) {
            return round;
        }
        let (routes, rule, model) = (&self.attempt.routes, &self.attempt.rule, query.model);
        let clusters = routes.get_clusters();
        sort_by_integer(&mut nodes, |&node| !get_sort_key(clusters.get_priority(node)));
        let cluster_ids: Vec<_> =
            nodes.iter().map(|&node| routes.get_cluster_id(model, node)).collect();
        let mut shard_weights: Vec<(u32, f32)> = Vec::with_capacity(SEED_VOTE_COUNT);
        for (rank, &cluster) in (1..=SEED_VOTE_COUNT).zip(&cluster_ids) {
            let shard = model.get_shard(cluster);
            match shard_weights.iter_mut().find(|(other, _)| *other == shard) {
                Some((_, weight)) => *weight += 1.0 / rank as f32,
                None => shard_weights.push((shard, 1.0 / rank as f32)),
            }
        }
        shard_weights.sort_by(|left, right| right.1.total_cmp(&left.1));
        let get_count = |values| rule.interpolate(values).round().max(1.0) as usize;
        shard_weights.truncate(get_count(rule.parameters.seed_shard_count));
        let ranges: Vec<_> =
            shard_weights.iter().map(|&(shard, _)| model.get_shard_clusters(shard)).collect();
        let mut is_kept =
            cluster_ids.iter().map(|id| ranges.iter().any(|range| range.contains(id)));
        nodes.retain(|_| is_kept.next() == Some(true));
        nodes.truncate(get_count(rule.parameters.seed_cluster_count));
        let cell_count = get_count(rule.parameters.seed_cell_count) as f32
            * (rule.k as f32 / PROMISED_K as f32).sqrt();
        let ranking = rule.measure_ranking(&[], f32::MIN);
        self.create_round(query, &nodes, ranking, f32::NEG_INFINITY, cell_count)
    }
}
