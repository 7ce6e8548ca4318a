//! Plans a *wide round*, which scans all that the rank rule and the checks ask for.

use super::cell_ranks::CellRanks;
use super::common_checks::add_dense_clusters;
use super::findings::Findings;
use super::forecast::Forecast;
use super::rank_rule::RankRule;
use super::residual::QueryResidual;
use super::route_targets::TreeTargets;
use super::signals::RowSignals;
use super::{Attempt, Phase, Search};
use crate::SearchFeatures;
use crate::search::query::Query;
use crate::search::ranking::{Node, Ranking};
use crate::search::round::{Round, Sample};
use crate::search::route::Frontier;

/// A round that a check of the cells requires scans this times the required number, which grows with it.
pub(super) const REQUIRED_CELL_FACTOR: f32 = 1.5;
/// However wrong the forecast is, a shard scans no more cells than the whole search still lacks, or
/// than this share of the target.
const MIN_SHARD_SHARE: f32 = 0.3;
/// Under dot, a class also admits queries that need more cells than its samples did. So a calibrated search requires this
/// times the highest rank of its results' cells, up to the rank rule's target. A trial does not, or the measured
/// effort would fall by as much. See journal/bugs/recall/unmeasured-queries-lose-recall-under-dot.md.
const LAST_RESULT_RANK_FACTOR: f32 = 1.6;

/// What the rounds so far show. It is the input of the checks.
pub(super) struct Evidence<'a> {
    pub query: &'a Query<'a>,
    /// Has the signals of `samples`.
    pub rule: RankRule<'a>,
    findings: &'a Findings,
    /// Best first.
    pub samples: &'a [Sample],
    /// The keys and cells of those of `samples` that are in cells.
    pub cell_rows: Vec<(f32, Node)>,
    /// The k-th key, or `f32::MIN`.
    pub threshold: f32,
    /// The order of the cells.
    pub ranking: Ranking,
    /// The mean of the opened clusters.
    pub cells_per_cluster: f32,
}

impl<'a> Evidence<'a> {
    /// `hidden_count` deleted or excluded rows are nearer than the k-th.
    fn measure(
        query: &'a Query<'a>,
        mut rule: RankRule<'a>,
        clusters: &Frontier,
        findings: &'a Findings,
        phase: Phase,
        hidden_count: usize,
    ) -> Self {
        let samples = findings.get_best_samples(match phase {
            Phase::Seed => rule.k.max(rule.parameters.seed_sample_count as usize),
            _ => findings.sample_count,
        });
        let cells_per_cluster =
            findings.work.opened_cell_count as f32 / clusters.get_visited_nodes().len() as f32;
        rule.rows =
            RowSignals::measure(&rule, query, clusters, samples, hidden_count, cells_per_cluster);
        let cell_rows = Vec::from_iter(samples.iter().filter_map(|row| Some((row.key, row.cell?))));
        let threshold = findings.get_threshold().unwrap_or(f32::MIN);
        let ranking = rule.measure_cell_ranking(query, &cell_rows, threshold);
        Self { query, rule, findings, samples, cell_rows, threshold, ranking, cells_per_cluster }
    }

    /// The squared distance of the k-th row, relative to that of the table's center. It is 0 under dot.
    pub fn compute_center_ratio(&self) -> f32 {
        self.query.half_squared_norm.map_or(0.0, |center_gap| -self.threshold / center_gap)
    }

    /// Predicts the priorities under `ranking` of the cells of the clusters at `nodes`.
    pub fn create_forecast(
        &self,
        clusters: &Frontier,
        ranking: Ranking,
        nodes: &[u32],
    ) -> Option<Forecast> {
        let nodes = nodes.iter().map(|&node| clusters.get_node(node));
        Forecast::new(self.query, &self.findings.moments, self.cells_per_cluster, &ranking, nodes)
    }
}

impl Search<'_> {
    /// Returns `None` if no check needs a round, and no target exceeds the work so far by the share `min_growth`.
    pub(super) fn plan_wide_round(&mut self, query: &Query<'_>, min_growth: f32) -> Option<Round> {
        let (hidden_count, checks) = (self.count_hidden_rows(), self.get_conservative_checks());
        let hidden_row_rule = self.create_hidden_row_rule();
        let checks_last_result = query.is_dot() && self.get_membership().is_some();
        let Attempt {
            phase,
            routes,
            rule,
            findings,
            opening,
            dense_clusters,
            has_threshold_round,
            requested_cell_count,
            features,
            ..
        } = &mut self.attempt;
        let has_dense_cluster = add_dense_clusters(query.model, routes, findings, dense_clusters);
        let evidence =
            Evidence::measure(query, *rule, routes.get_clusters(), findings, *phase, hidden_count);
        let Evidence { samples, threshold, ranking, .. } = evidence;
        rule.rows = evidence.rule.rows;

        let opening_checks = checks.filter(|it| !it.is_bounded);
        match opening_checks {
            Some(it) => *opening = it.plan_opening(&evidence, routes.get_clusters(), *opening),
            None => hidden_row_rule.set_effort(rule),
        }
        let targets = TreeTargets { model: query.model, rule, opening: *opening };
        // Only dot has outlying clusters, and only the other metrics have nearest ones.
        let nearest_clusters =
            self.nearest_clusters.iter().map(|&cluster| (cluster, f32::INFINITY)).collect();
        let outlying_clusters =
            if query.is_dot() { &self.outlying_clusters } else { &nearest_clusters };
        let mut outlying_nodes =
            routes.find_outlying_nodes(query, &targets, outlying_clusters, threshold);
        // A conservative search opens as many clusters as its checks ask for, wherever the matches are.
        if opening_checks.is_none()
            && let Some(sample) = self.filter_state.choose_sample(query.model)
        {
            let mut nodes = routes.find_outlying_nodes(query, &targets, &sample, threshold);
            nodes.retain(|node| !outlying_nodes.contains(node));
            outlying_nodes.extend(nodes);
        }
        let mut new_nodes = routes.find_pending_clusters(query, &targets, samples);
        new_nodes.retain(|node| !outlying_nodes.contains(node));
        new_nodes.extend(&outlying_nodes);
        let clusters = routes.get_clusters();
        let opened_nodes = clusters.get_visited_nodes();
        let min_new_count = (1.0 - opening.uncertainty) * min_growth * opened_nodes.len() as f32;
        let needs_clusters = !outlying_nodes.is_empty() || new_nodes.len() as f32 > min_new_count;

        let all_nodes = [opened_nodes, &new_nodes].concat();
        let forecast = evidence.create_forecast(clusters, ranking, &new_nodes);
        let ranks = CellRanks::new(ranking, &findings.sampled_cells, forecast);
        let mean_rank = ranks.estimate_mean_rank(&evidence.cell_rows, 0.0);
        *features = SearchFeatures::measure(
            &evidence,
            self.residual.unwrap_or(QueryResidual::ZERO),
            mean_rank,
        );
        let rule_count = rule.compute_target(&rule.parameters.cell, mean_rank);
        let last_result_count = match checks_last_result {
            true => (LAST_RESULT_RANK_FACTOR * ranks.estimate_max_rank(&evidence.cell_rows))
                .min(rule_count),
            false => 0.0,
        };
        let required_count =
            (ranks.count_required_cells(query, clusters, &findings.moments, samples))
                .max(last_result_count)
                .max(
                    checks
                        .map_or(0.0, |it| it.count_required_cells(&evidence, clusters, &all_nodes)),
                );
        let target_count = rule_count.max(REQUIRED_CELL_FACTOR * required_count);
        let scanned_count = findings.work.scanned_cell_count as f32;
        let ranked_count = scanned_count - findings.work.required_cell_count as f32;
        // Under dot no nearest cluster is scanned whole, so only a round with a k-th key finds narrow cells.
        let needs_threshold_round = query.is_dot() && threshold > f32::MIN && !*has_threshold_round;
        let needs_cells = (has_dense_cluster
            || needs_threshold_round
            || required_count > scanned_count
            || target_count > (1.0 + min_growth) * ranked_count)
            && findings.count_unscanned_cells() > 0;
        if !needs_cells && !needs_clusters {
            return None;
        }

        // If the last round found fewer cells than predicted, this one asks for as many more.
        let correction = (*requested_cell_count / ranked_count.max(1.0)).max(1.0);
        *requested_cell_count = requested_cell_count.max(correction * target_count);
        let forecast = evidence.create_forecast(clusters, ranking, &all_nodes);
        let min_priority =
            forecast.map_or(f32::NEG_INFINITY, |it| it.find_priority(*requested_cell_count));
        let max_cell_count = (target_count - ranked_count).max(MIN_SHARD_SHARE * target_count);
        Some(self.create_round(query, &new_nodes, ranking, min_priority, max_cell_count))
    }
}
