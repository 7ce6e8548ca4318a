//! Plans the rounds of one search, and collects their results.
//!
//! The *seed round* scans the best cells of the best shard. Its rows give a bound on the k-th score
//! and the inputs of the stop rule. The next round scans all that the rule then asks for, and a
//! further one runs only if the rows of that round raise a target by much.

mod filtered;

use std::cmp::Reverse;

use vlake_core::{Neighbor, OutlyingClusters};
use vlake_vector::{
    find_selection_threshold, get_sort_key, select_greater, sort_by_integer, visit_bits,
};

use self::filtered::FilterState;
use super::ambiguity::{is_ambiguous, retain_ambiguous};
use super::bound::{compute_hidden_deviation_count, widen_failed_bound};
use super::calibration::PROMISED_K;
use super::cell_ranks::CellRanks;
use super::estimate::Estimate;
use super::forecast::{CellMoments, Forecast};
use super::frontier::Frontier;
use super::parameters::StopParameters;
use super::query::Query;
use super::ranking::{Node, Ranking};
use super::round::{
    Candidate, CellMask, Probe, Round, RoundResult, Sample, WorkCounts, concatenate,
    select_candidates,
};
use super::round_filter::RowOptions;
use super::router::Router;
use super::routes::Routes;
use super::stop_rule::StopRule;
use super::stretch::{MIN_STRETCHED_DISTANCE, choose_stretch};
use super::unexplained::UnexplainedPart;
use crate::ClusterId;
use crate::model::{DistanceScale, MAX_RELIABLE_NORM};

/// The stop rule needs this many samples, even for a smaller `k`.
const MIN_SAMPLE_COUNT: usize = 48;
/// This many of the best clusters choose the shards of the seed round.
const SEED_VOTE_COUNT: usize = 64;
/// The seed round suffices if no target exceeds its work by more than this share.
const NEGLIGIBLE_GROWTH: f32 = 0.12;
/// A round reports this many to twice as many of its cells, from which ranks are estimated.
const SAMPLED_CELL_COUNT: f32 = 128.0;
/// A round that a check of the cells requires scans this times the required number, which grows with it.
const REQUIRED_CELL_FACTOR: f32 = 1.5;
/// The unopened clusters are negligible if the later half of the opened ones has at most this share of the cells that
/// can hold a result.
const MAX_LATE_CELL_SHARE: f32 = 0.01;
/// However wrong the forecast is, a shard scans no more cells than the whole search still lacks, or
/// than this share of the target.
const MIN_SHARD_SHARE: f32 = 0.3;
/// For the targets, this many rows that a filter singles out count as one deleted row. The scan bound counts them
/// all. See journal/bug-not-in-paging-loses-recall.md.
const EXCLUDED_ROWS_PER_DELETED_ROW: usize = 5;
/// See [`Search::add_dense_clusters`].
const DENSE_RADIUS_RATIO: f32 = 0.25;
/// The targets grow by this factor for each round that ends with fewer than `k` live rows.
const SHORTAGE_GROWTH: f32 = 3.0;
/// A bound that was this many deviations narrower than the deleted rows require is not worth a new search.
const MAX_DEVIATION_SHORTFALL: f32 = 0.7;
/// The seed round meets about this share of the deleted rows that a whole search does.
const SEED_HIDDEN_SHARE: f32 = 0.3;

/// A row with a clamped norm scores that norm times its cosine with the query. Up to this k-th score it is a result
/// from a cosine of 0.001, which is about the error of its code.
const MAX_LAST_DOT_SCORE: f64 = MAX_RELIABLE_NORM / 100.0;
/// The score of such a row at a cosine of 0.000001.
const MIN_CLAMPED_DOT_SCORE: f64 = MAX_LAST_DOT_SCORE / 1000.0;
/// Under dot, rows of the typical norm score up to about this.
const MAX_TYPICAL_DOT_SCORE: f64 = 1.0;
/// Only a row that is many times longer than those has an error with this deviation in its score.
const MIN_LONG_ROW_DEVIATION: f32 = 0.05;
/// Such a row's true score may be a typical one if its estimate is within this many deviations of them.
const LONG_ROW_DEVIATION_COUNT: f32 = 6.0;

/// The coordinator's state of one search:
/// `while let Some(round) = search.plan_round(&mut query) { search.add_result(result of the round) }`.
pub struct Search<'a> {
    k: usize,
    rule: StopRule<'a>,
    stretch: f32,
    distance_scale: DistanceScale,
    router: Routes,
    outlying_clusters: OutlyingClusters,
    /// See [`Round::nearest_cluster`]. The ranking may put it far behind wider clusters, or those of a stretched query.
    nearest_cluster: Option<ClusterId>,
    /// Measured once, on the first clusters of the search.
    unexplained_part: Option<UnexplainedPart>,
    /// See [`Self::add_dense_clusters`].
    dense_clusters: Vec<ClusterId>,
    /// The rounds that were planned since the start or the last restart.
    round_count: usize,
    /// Whether one of them had a k-th key, without which a round requires no cell for its mean or its extreme rows.
    has_threshold_round: bool,
    /// Best first.
    candidates: Vec<Candidate>,
    /// Rows whose bound reaches the last candidate's key; the best are sorted to the front.
    samples: Vec<Sample>,
    /// The keys of the rows with tombstones that reach the last candidate's key.
    hidden_keys: Vec<f32>,
    scanned_masks: Vec<CellMask>,
    /// For each round, how many of its scanned cells each sampled one stands for, and those.
    sampled_cells: Vec<(f32, Vec<Node>)>,
    moments: CellMoments,
    /// The number of cells for which the last minimum priority was predicted.
    requested_cell_count: f32,
    /// The width of the bound that an attempt before a restart has found necessary.
    min_deviation_count: f32,
    /// Of the bounds of the rounds since then.
    narrowest_deviation_count: f32,
    work: WorkCounts,
    /// The work before a restart.
    discarded_work: WorkCounts,
    options: RowOptions,
    filter_state: FilterState,
}

impl Search<'static> {
    /// `effort` is the generation's `search_effort`; the work is about proportional to it.
    pub fn new(query: &Query<'_>, k: usize, effort: f32) -> Self {
        Self::with_parameters(query, k, effort, &StopParameters::FITTED)
    }
}

impl<'a> Search<'a> {
    pub fn with_parameters(
        query: &Query<'_>,
        k: usize,
        effort: f32,
        parameters: &'a StopParameters,
    ) -> Self {
        Self {
            k,
            rule: StopRule::new(parameters, query, effort, k),
            stretch: query.stretch,
            distance_scale: query.distance_scale,
            router: Routes::Tree(Router::new(query)),
            outlying_clusters: OutlyingClusters::default(),
            nearest_cluster: None,
            unexplained_part: None,
            dense_clusters: Vec::new(),
            round_count: 0,
            has_threshold_round: false,
            candidates: Vec::new(),
            samples: Vec::new(),
            hidden_keys: Vec::new(),
            scanned_masks: Vec::new(),
            sampled_cells: Vec::new(),
            moments: CellMoments::default(),
            requested_cell_count: 0.0,
            min_deviation_count: 0.0,
            narrowest_deviation_count: f32::INFINITY,
            work: WorkCounts::default(),
            discarded_work: WorkCounts::default(),
            options: RowOptions::default(),
            filter_state: FilterState::default(),
        }
    }

    /// `outlying_clusters` are those of the generation.
    pub fn with_outlying_clusters(self, outlying_clusters: OutlyingClusters) -> Self {
        Self { outlying_clusters, ..self }
    }

    pub fn with_row_options(self, options: RowOptions) -> Self {
        Self { filter_state: FilterState::new(options.filter.as_deref()), options, ..self }
    }

    /// Returns `None` when the search is complete.
    pub fn plan_round(&mut self, query: &mut Query<'_>) -> Option<Round> {
        query.set_stretch(self.stretch);
        if let Some(round) = self.plan_listing_round(query) {
            return Some(round);
        }
        if self.round_count == 0 {
            let mut clusters = self.router.find_seed_clusters(query, &self.rule);
            let ids = clusters.iter().map(|&node| self.router.get_cluster_id(query.model, node));
            self.unexplained_part.get_or_insert_with(|| UnexplainedPart::measure(query, ids));
            let scores = &self.router.get_clusters().scores;
            let nearest = (0..scores.len()).max_by_key(|&node| get_sort_key(scores[node]));
            self.nearest_cluster = nearest
                .filter(|_| !query.is_dot())
                .map(|node| self.router.get_cluster_id(query.model, node as u32));
            if let Some(stretch) =
                choose_stretch(query.model, self.router.get_clusters(), &clusters)
            {
                clusters = self.restart(query, stretch);
            }
            return Some(self.plan_seed_round(query, clusters));
        }
        let nearest = self.candidates.first().filter(|_| self.stretch != 1.0);
        if nearest
            .is_some_and(|row| self.distance_scale.get_distance(row.score) < MIN_STRETCHED_DISTANCE)
        {
            let clusters = self.restart(query, 1.0);
            return Some(self.plan_seed_round(query, clusters));
        }
        if self.candidates.len() >= self.rule.k {
            let is_seeded = self.round_count == 1;
            let min_growth = if is_seeded {
                NEGLIGIBLE_GROWTH
            } else {
                self.rule.get_min_growth(self.count_hidden_rows())
            };
            return self.check_bound(query).or_else(|| self.plan_wide_round(query, min_growth));
        }
        // Too few live rows so far: the rest of the index may hold more.
        while !(self.router.is_exhausted() && self.count_unscanned_cells() == 0) {
            self.rule.shortage_factor *= SHORTAGE_GROWTH;
            if let Some(round) = self.plan_wide_round(query, 0.0) {
                return Some(round);
            }
        }
        None
    }

    /// Takes the merged result of all shards of the last round.
    pub fn add_result(&mut self, result: RoundResult) {
        if self.options.filter.is_some() && self.add_matches(result.matches) {
            return;
        }
        self.work += result.work;
        self.moments.merge(result.moments);
        let weight =
            result.work.scanned_cell_count as f32 / result.sampled_cells.len().max(1) as f32;
        self.sampled_cells.push((weight, result.sampled_cells));
        concatenate(&mut self.scanned_masks, result.scanned_masks);
        concatenate(&mut self.hidden_keys, result.hidden_keys);
        concatenate(&mut self.candidates, result.candidates);
        concatenate(&mut self.samples, result.samples);
        let keeps_equal_codes = self.options.keeps_equal_codes;
        let threshold =
            select_candidates(&mut self.candidates, self.rule.k, f32::MIN, keeps_equal_codes);
        self.samples.retain(|sample| sample.bound >= threshold);
        self.hidden_keys.retain(|key| *key >= threshold);
        self.sort_best_samples();
    }

    pub fn get_probed_cluster_count(&self) -> usize {
        self.router.get_clusters().get_visited_nodes().len()
    }

    /// The centroids that were scored from their 8-bit form, and from their scan code.
    pub fn count_centroids(&self) -> [usize; 2] {
        self.router.count_centroids()
    }

    pub fn get_work(&self) -> WorkCounts {
        let mut work = self.work;
        work += self.discarded_work;
        work
    }

    /// Whether the query or the results are so large that their norms may have been clamped. The estimates then
    /// do not tell which rows are the nearest, and only an exact scan finds them.
    pub fn is_out_of_range(&self, query: &Query<'_>) -> bool {
        if query.is_dot() && !query.model.transform.scan_space.is_before_v3 {
            let last = self.candidates.iter().take(self.rule.k).next_back();
            return last.is_some_and(|row| row.score.abs() > MAX_LAST_DOT_SCORE);
        }
        let mut results = self.candidates.iter().take(self.k);
        let max_score = if query.is_dot() { MAX_RELIABLE_NORM } else { MAX_RELIABLE_NORM.powi(2) };
        query.half_squared_norm.is_some_and(|it| f64::from(it) > max_score)
            || results.any(|row| row.score.abs() > max_score)
    }

    /// Under dot, the long candidates whose distances must come from the data files: their norms may have been
    /// clamped, or their scores may be mostly the error of their codes. They need not be among the results.
    pub fn list_imprecise_rows(&self, query: &Query<'_>) -> Vec<Neighbor> {
        let is_imprecise = |row: &&Candidate| {
            let max_error = f64::from(LONG_ROW_DEVIATION_COUNT * row.deviation);
            row.score > MIN_CLAMPED_DOT_SCORE
                || row.deviation > MIN_LONG_ROW_DEVIATION
                    && row.score.abs() < MAX_TYPICAL_DOT_SCORE + max_error
        };
        let rows = self.candidates.iter().filter(|row| query.is_dot() && is_imprecise(row));
        rows.map(|row| self.create_neighbor(row.clone())).collect()
    }

    /// All candidates, best first, for [`super::list_unresolved_rows`].
    pub fn list_estimates(&self, query: &Query<'_>) -> Vec<Estimate> {
        let convert_error = |error: f32| self.distance_scale.convert_score_difference(error);
        let create_estimate = |row: &Candidate| Estimate {
            neighbor: self.create_neighbor(row.clone()),
            bias: convert_error(query.compute_code_bias(row.deviation, row.score as f32)),
            deviation: convert_error(row.deviation),
        };
        self.candidates.iter().map(create_estimate).collect()
    }

    fn create_neighbor(&self, candidate: Candidate) -> Neighbor {
        let Candidate { score, id, file_id, row, attributes, .. } = candidate;
        Neighbor { attributes, id, file_id, row, distance: self.distance_scale.get_distance(score) }
    }

    /// The nearest `k` live rows, or all if the index has fewer, with estimated distances.
    ///
    /// Around a deleted region the best rows lie too close together for their codes to order them.
    /// The result then has more than `k` rows, which must be rescored from the data files.
    pub fn finish(mut self, query: &mut Query<'_>) -> Vec<Neighbor> {
        query.set_stretch(self.stretch);
        let samples = &self.samples[..self.get_sample_count().min(self.samples.len())];
        // Deleted neighbors make any query look novel.
        let novelty = if self.count_hidden_rows() < self.rule.k { self.rule.novelty } else { 0.0 };
        let is_ambiguous = is_ambiguous(query, samples, &self.candidates, &self.rule, novelty);
        if is_ambiguous {
            retain_ambiguous(query, &mut self.candidates, self.rule.k);
        }
        let candidates = std::mem::take(&mut self.candidates).into_iter();
        let mut neighbors: Vec<Neighbor> =
            candidates.map(|row| self.create_neighbor(row)).collect();
        neighbors.sort_by(Neighbor::compare_distance);
        neighbors.truncate(if is_ambiguous { usize::MAX } else { self.k });
        neighbors
    }

    /// The rows that are nearer than the k-th, and that are deleted or that the filter singles out.
    fn count_hidden_rows(&self) -> usize {
        self.hidden_keys.len()
            + self.filter_state.excluded_row_count / EXCLUDED_ROWS_PER_DELETED_ROW
    }

    fn compute_hidden_deviation_count(&self) -> f32 {
        let seen_share = if self.round_count == 1 { SEED_HIDDEN_SHARE } else { 1.0 };
        let hidden_count = self.hidden_keys.len() as f32 / seen_share
            + self.filter_state.excluded_row_count as f32;
        compute_hidden_deviation_count(hidden_count / self.rule.k as f32)
    }

    fn get_unexplained_part(&self) -> UnexplainedPart {
        self.unexplained_part.unwrap_or(UnexplainedPart::ZERO)
    }

    /// What the bound needs for rows that point along the query outside the scan space, and are no outliers.
    fn compute_outside_deviation_count(&self, query: &Query<'_>) -> f32 {
        let space = &query.model.transform.scan_space;
        if space.get_outside_share() == 0.0 {
            return 0.0;
        }
        // Before version 3, a row's offset under dot lacked its gain along the centroid.
        let norm = match query.model.may_omit_outlying_clusters() {
            true => 1.0,
            false => self.stretch * self.get_unexplained_part().norm,
        };
        let best_score = self.router.get_clusters().scores.iter().copied().fold(f32::MIN, f32::max);
        let squared_distance = query.get_squared_error_scale(best_score);
        query.errors.compute_outside_deviation_count(space, norm, squared_distance)
    }

    /// Starts again if the results, or the deleted rows among them, show that the bound was too narrow.
    fn check_bound(&mut self, query: &mut Query<'_>) -> Option<Round> {
        let used_count = self.narrowest_deviation_count;
        let required_count = self.compute_hidden_deviation_count();
        let widened_count = widen_failed_bound(&self.candidates[..self.rule.k], used_count);
        let is_too_narrow = required_count > used_count + MAX_DEVIATION_SHORTFALL;
        self.min_deviation_count = widened_count.or(is_too_narrow.then_some(required_count))?;
        let clusters = self.restart(query, self.stretch);
        Some(self.plan_seed_round(query, clusters))
    }

    /// Routes the query again with the length `stretch`, and returns its first clusters.
    fn restart(&mut self, query: &mut Query<'_>, stretch: f32) -> Vec<u32> {
        self.discard_rounds(query, stretch);
        self.router.find_seed_clusters(query, &self.rule)
    }

    fn discard_rounds(&mut self, query: &mut Query<'_>, stretch: f32) {
        query.set_stretch(stretch);
        let mut search =
            Self::with_parameters(query, self.k, self.rule.effort, self.rule.parameters)
                .with_outlying_clusters(self.outlying_clusters.clone())
                .with_row_options(self.options.clone());
        if let Routes::Matches(router) = &mut self.router {
            search.route_among(std::mem::take(&mut router.listing));
        }
        let min_deviation_count = self.min_deviation_count;
        *self = Self {
            discarded_work: self.get_work(),
            min_deviation_count,
            nearest_cluster: self.nearest_cluster,
            unexplained_part: self.unexplained_part,
            filter_state: std::mem::take(&mut self.filter_state),
            ..search
        };
        // Only a query that is far from all rows is stretched.
        self.rule.novelty = f32::from(stretch != 1.0);
    }

    fn get_sample_count(&self) -> usize {
        self.k.max(MIN_SAMPLE_COUNT)
    }

    fn count_unscanned_cells(&self) -> u64 {
        self.work.opened_cell_count.saturating_sub(self.work.scanned_cell_count)
    }

    /// Rows with equal keys are ordered by their other fields, so the order does not depend on who
    /// scanned them. The best cell comes first.
    fn sort_best_samples(&mut self) {
        let describe =
            |&Sample { bound, code_step, is_outlier, cluster_node, cell, .. }: &Sample| {
                let Node { score, radius } = cell.unwrap_or(Node { score: f32::MIN, radius: 0.0 });
                Reverse((
                    [score, radius, bound, code_step].map(get_sort_key),
                    cluster_node,
                    is_outlier,
                ))
            };
        let (keys, mut count): (Vec<_>, _) = (self.samples.iter().map(|it| it.key).collect(), 0);
        let threshold = find_selection_threshold(&keys, f32::NEG_INFINITY, self.get_sample_count());
        visit_bits(select_greater(&keys, threshold), |index| {
            self.samples.swap(count, index);
            count += 1;
        });
        let samples = &mut self.samples[..count];
        sort_by_integer(samples, |sample| !get_sort_key(sample.key));
        let ties = samples.chunk_by_mut(|left, right| left.key.to_bits() == right.key.to_bits());
        ties.for_each(|samples| samples.sort_unstable_by_key(describe));
    }

    /// Keeps the best of `nodes` in the shards that have most of the best ones.
    fn plan_seed_round(&mut self, query: &Query<'_>, mut nodes: Vec<u32>) -> Round {
        if let Some(round) = self.plan_matching_seed_round(query) {
            return round;
        }
        let (router, rule, model) = (&self.router, &self.rule, query.model);
        let clusters = router.get_clusters();
        sort_by_integer(&mut nodes, |&node| !get_sort_key(clusters.get_priority(node)));
        let cluster_ids: Vec<_> =
            nodes.iter().map(|&node| router.get_cluster_id(model, node)).collect();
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

    /// A cluster is *dense* if a result lies in a cell that is far narrower than it. The codes of such cells cannot
    /// tell them apart, and a group of near-duplicates can fill any number. Returns whether it has found a new one.
    fn add_dense_clusters(&mut self, query: &Query<'_>) -> bool {
        let (samples, old_count) = (&self.samples, self.dense_clusters.len());
        // Rows that tie with the last sample are copies, of which the search has enough.
        let last_key = samples.get(self.get_sample_count() - 1).map_or(f32::MIN, |last| last.key);
        for row in samples.iter().take(PROMISED_K).filter(|row| row.key > last_key) {
            let max_radius =
                DENSE_RADIUS_RATIO * self.router.get_clusters().get_node(row.cluster_node).radius;
            let cluster = self.router.get_cluster_id(query.model, row.cluster_node);
            if row.cell.is_some_and(|cell| cell.radius < max_radius)
                && !self.dense_clusters.contains(&cluster)
            {
                self.dense_clusters.push(cluster);
            }
        }
        self.dense_clusters.len() > old_count
    }

    /// Applies the stop rule. Returns `None` if no target exceeds the work so far by `min_growth`.
    fn plan_wide_round(&mut self, query: &Query<'_>, min_growth: f32) -> Option<Round> {
        let (is_seeded, has_dense_cluster) =
            (self.round_count == 1, self.add_dense_clusters(query));
        let sample_count = match is_seeded {
            true => self.rule.k.max(self.rule.parameters.seed_sample_count as usize),
            false => self.get_sample_count(),
        };
        let samples = &self.samples[..sample_count.min(self.samples.len())];
        let hidden_count = self.count_hidden_rows();
        self.rule.measure_samples(query, self.router.get_clusters(), samples, hidden_count);
        let cells_per_cluster =
            self.work.opened_cell_count as f32 / self.get_probed_cluster_count() as f32;
        self.rule.measure_growth(query, cells_per_cluster);
        let threshold = self.candidates.get(self.rule.k - 1).map_or(f32::MIN, |last| last.key);
        let has_unlisted_rows =
            self.outlying_clusters.is_full() || query.model.may_omit_outlying_clusters();
        let unexplained_part = self.get_unexplained_part();
        self.rule.measure_uncertainty(query, threshold, has_unlisted_rows, unexplained_part);

        let rows: Vec<_> = samples.iter().filter_map(|row| Some((row.key, row.cell?))).collect();
        let ranking = self.rule.measure_cell_ranking(query, &rows, threshold);
        let create_forecast = |clusters: &Frontier, ranking: Ranking, nodes: &[u32]| {
            let nodes = nodes.iter().map(|&node| clusters.get_node(node));
            Forecast::new(query, &self.moments, cells_per_cluster, &ranking, nodes)
        };
        let bonus = self.rule.compute_unexplained_bonus(query, unexplained_part, &rows);
        // The cells in which a row reaches `threshold` if it points along the unexplained part.
        let count_reaching_cells = |clusters: &Frontier, nodes: &[u32]| {
            (bonus > 0.0 && threshold > f32::MIN)
                .then(|| create_forecast(clusters, ranking.with_bonus(bonus), nodes))
                .flatten()
                .map_or(0.0, |forecast| forecast.count_cells_above(threshold))
        };
        let clusters = self.router.get_clusters();
        self.rule.widen_for_late_clusters(clusters.get_visited_nodes().len(), || {
            let late_nodes = clusters.list_late_nodes();
            let [late_count, total_count] = [&late_nodes, clusters.get_visited_nodes()]
                .map(|nodes| count_reaching_cells(clusters, nodes));
            late_count > (MAX_LATE_CELL_SHARE * total_count).max(1.0)
                || samples.iter().take(PROMISED_K).any(|row| late_nodes.contains(&row.cluster_node))
        });

        let mut outlying_clusters = self.outlying_clusters.clone();
        outlying_clusters.extend(self.nearest_cluster.map(|cluster| (cluster, f32::INFINITY)));
        let outlying_nodes =
            self.router.find_outlying_nodes(query, &self.rule, &outlying_clusters, threshold);
        let mut new_nodes = self.router.find_pending_clusters(query, &self.rule, samples);
        new_nodes.retain(|node| !outlying_nodes.contains(node));
        new_nodes.extend(&outlying_nodes);
        let clusters = self.router.get_clusters();
        let opened_nodes = clusters.get_visited_nodes();

        let all_nodes = [opened_nodes, &new_nodes].concat();
        let ranks = CellRanks::new(
            ranking,
            &self.sampled_cells,
            create_forecast(clusters, ranking, &new_nodes),
        );
        let mean_rank = ranks.estimate_mean_rank(&rows, 0.0);
        let required_count = ranks.count_required_cells(query, clusters, &self.moments, samples);
        let target_count = self.rule.compute_target(&self.rule.parameters.cell, mean_rank);
        // Nothing but a row's own code shows that it uses a rare dimension, or is a near-duplicate.
        let blindness = if self.options.keeps_equal_codes { 1.0 } else { query.rarity };
        let cell_count = cells_per_cluster * all_nodes.len() as f32;
        let reaching_count = count_reaching_cells(clusters, &all_nodes);
        let required_count = required_count
            .max(blindness.powi(3) * cell_count)
            .max(reaching_count / REQUIRED_CELL_FACTOR);
        let target_count = target_count.max(REQUIRED_CELL_FACTOR * required_count);

        let scanned_count = self.work.scanned_cell_count as f32;
        let ranked_count = scanned_count - self.work.required_cell_count as f32;
        // Under dot no nearest cluster is scanned whole, so only a round with a k-th key finds narrow cells.
        let needs_threshold_round =
            query.is_dot() && threshold > f32::MIN && !self.has_threshold_round;
        let needs_cells = (has_dense_cluster
            || needs_threshold_round
            || required_count > scanned_count
            || target_count > (1.0 + min_growth) * ranked_count)
            && self.count_unscanned_cells() > 0;
        let min_new_count = (1.0 - self.rule.uncertainty) * min_growth * opened_nodes.len() as f32;
        let needs_clusters = !outlying_nodes.is_empty() || new_nodes.len() as f32 > min_new_count;
        if !needs_cells && !needs_clusters {
            return None;
        }
        // If the last round found fewer cells than predicted, this one asks for as many more.
        let correction = (self.requested_cell_count / ranked_count.max(1.0)).max(1.0);
        let requested_count = self.requested_cell_count.max(correction * target_count);
        let forecast = create_forecast(clusters, ranking, &all_nodes);
        let min_priority =
            forecast.map_or(f32::NEG_INFINITY, |forecast| forecast.find_priority(requested_count));
        self.requested_cell_count = requested_count;
        let max_cell_count = (target_count - ranked_count).max(MIN_SHARD_SHARE * target_count);
        Some(self.create_round(query, &new_nodes, ranking, min_priority, max_cell_count))
    }

    /// The round opens the clusters of all earlier rounds again, and `new_nodes`.
    fn create_round(
        &mut self,
        query: &Query<'_>,
        new_nodes: &[u32],
        ranking: Ranking,
        min_priority: f32,
        max_shard_cell_count: f32,
    ) -> Round {
        let old_count = self.get_probed_cluster_count();
        self.router.mark_visited(new_nodes);
        let create_probe = |(index, &node): (usize, &u32)| Probe {
            cluster: self.router.get_cluster_id(query.model, node),
            node,
            centroid: self.router.get_clusters().get_node(node),
            is_new: index >= old_count,
            has_listed_rows: false,
        };
        let nodes = self.router.get_clusters().get_visited_nodes().iter().enumerate();
        let mut probes: Vec<_> = nodes.map(create_probe).collect();
        let filter = self.create_round_filter(query, &mut probes);
        sort_by_integer(&mut probes, |probe| probe.cluster as i32);
        self.scanned_masks.sort_unstable_by_key(CellMask::get_key);
        let mut deviation_count =
            self.rule.get_deviation_count() + self.compute_outside_deviation_count(query);
        if self.round_count == 0 {
            deviation_count += self.rule.parameters.seed_deviation_count;
        }
        let hidden_count = self.compute_hidden_deviation_count();
        deviation_count = deviation_count.max(hidden_count).max(self.min_deviation_count);
        self.narrowest_deviation_count = self.narrowest_deviation_count.min(deviation_count);
        self.round_count += 1;
        self.has_threshold_round |= self.candidates.len() >= self.rule.k;
        let stride = (self.requested_cell_count / SAMPLED_CELL_COUNT).clamp(1.0, 1e6) as u32;
        Round {
            probes,
            scanned_masks: self.scanned_masks.clone(),
            stretch: self.stretch,
            projection: query.projection.clone(),
            ranking,
            min_priority,
            max_shard_cell_count: max_shard_cell_count.ceil() as usize,
            nearest_cluster: self.nearest_cluster,
            dense_clusters: self.dense_clusters.clone(),
            cell_sample_stride: 1 << stride.ilog2(),
            measures_cells: self.moments.is_empty(),
            candidate_count: self.rule.k,
            sample_count: self.get_sample_count(),
            deviation_count,
            best_keys: self.candidates.iter().take(self.rule.k).map(|row| row.key).collect(),
            filter,
            returns_attributes: self.options.returns_attributes,
            keeps_equal_codes: self.options.keeps_equal_codes,
        }
    }
}
