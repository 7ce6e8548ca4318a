//! Plans the rounds of one search, and collects their results.
//!
//! A search makes one or more *attempts*, each with a `seed_round` and usually one `wide_round`. It starts another
//! attempt when it changes the query's scale, finds its scan bound too narrow, needs the repeated
//! cells of copies, or lists the matches of a filter.
//!
//! The `rank_rule` turns the `signals` of the rows found so far into a target for each level of the index. Two sets of
//! checks raise those targets: the `common_checks`, whose cost does not grow with the table, and the `conservative`
//! ones, which may read the whole index. A query that `classify` admits takes the `calibrated` path, without the latter.
//! In the margin of a class it has those of them that open no cluster.

mod bound_check;
mod calibrated;
mod cell_ranks;
mod classify;
mod common_checks;
mod conservative;
mod filtered;
mod findings;
mod forecast;
mod hidden_rows;
mod parameters;
mod query_scale;
mod rank_rule;
mod remote_matches;
mod residual;
mod results;
mod route_targets;
mod seed_round;
mod signals;
mod wide_round;

use vlake_core::OutlyingClusters;
use vlake_vector::sort_by_integer;

use self::bound_check::{check_bound, compute_hidden_deviation_count};
use self::calibrated::PendingAdmission;
pub use self::calibrated::{CalibratedPath, compute_min_stratum_effort};
use self::common_checks::MEAN_DEVIATION_COUNT;
use self::conservative::Opening;
use self::filtered::FilterState;
use self::findings::Findings;
pub(super) use self::parameters::ByDistribution;
pub use self::parameters::StopParameters;
use self::query_scale::MIN_SCALED_DISTANCE;
use self::rank_rule::RankRule;
use self::residual::QueryResidual;
use self::route_targets::TreeTargets;
use self::signals::{MatchSignals, RowSignals};
use super::calibration::PROMISED_K;
use super::query::Query;
use super::ranking::Ranking;
use super::round::{CellMask, Probe, Round, RoundResult, WorkCounts};
use super::round_filter::RowOptions;
use super::route::{Listing, MatchRouter, Routes, TreeRouter};
use crate::model::DistanceScale;
use crate::{ClusterId, IndexOptions, Membership, SearchFeatures};

/// The seed round suffices if no target exceeds its work by more than this share.
const NEGLIGIBLE_GROWTH: f32 = 0.12;
/// A round reports this many to twice as many of its cells, from which ranks are estimated.
const SAMPLED_CELL_COUNT: f32 = 128.0;
/// For conservative targets, this many rows that a filter singles out count as one deleted row. The scan bound counts them
/// all. See journal/bugs/recall/not-in-paging-loses-recall.md.
const EXCLUDED_ROWS_PER_DELETED_ROW: usize = 5;
/// The targets grow by this factor for each round that ends with fewer than `k` live rows.
const PROBE_EXPANSION_STEP: f32 = 3.0;
/// The seed round meets about this share of the deleted rows that a whole search does.
const SEED_HIDDEN_SHARE: f32 = 0.3;

/// The last round that an attempt has planned.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// None yet.
    Start,
    /// One that lists the clusters with matches. Its result starts a new attempt.
    Listing,
    Seed,
    Wide,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SearchPath {
    Conservative,
    Calibrated(Membership),
    /// See [`Search::into_trial`].
    Trial,
}

/// The coordinator's state of one search:
/// `while let Some(round) = search.plan_round(&mut query) { search.add_result(result of the round) }`.
pub struct Search<'a> {
    /// The number of results.
    k: usize,
    path: SearchPath,
    /// On a path other than the conservative one, the effort of a query without hidden rows.
    base_effort: f32,
    /// The first `base_effort`, which only the query's vector has decided.
    vector_effort: f32,
    pending_admission: Option<PendingAdmission<'a>>,
    /// Whether a calibrated search has the conservative checks too, within the clusters that the rank rule opens.
    has_bounded_checks: bool,
    options: RowOptions,
    index_options: IndexOptions,
    outlying_clusters: OutlyingClusters,
    /// A row that equals the query is in one of these, so the search opens them. The nearest is first.
    nearest_clusters: Vec<ClusterId>,
    /// Measured once, on the first clusters of the search.
    residual: Option<QueryResidual>,
    filter_state: FilterState,
    /// The width of the bound that an earlier attempt has found necessary.
    min_deviation_count: f32,
    /// Whether an earlier attempt has needed the cells that [`Round::skips_repeated_cells`] leaves out.
    needs_repeated_cells: bool,
    /// The work of the earlier attempts.
    discarded_work: WorkCounts,
    attempt: Attempt<'a>,
}

/// The part of a search's state that a restart discards.
struct Attempt<'a> {
    phase: Phase,
    query_scale: f32,
    distance_scale: DistanceScale,
    routes: Routes,
    rule: RankRule<'a>,
    findings: Findings,
    opening: Opening,
    /// As of the last application of the rank rule.
    features: SearchFeatures,
    /// See [`common_checks::add_dense_clusters`].
    dense_clusters: Vec<ClusterId>,
    /// Whether a round had a k-th key, without which it requires no cell for its mean or its extreme rows.
    has_threshold_round: bool,
    /// The number of cells for which the last minimum priority was predicted.
    requested_cell_count: f32,
    /// The width of the narrowest bound of the rounds.
    narrowest_deviation_count: f32,
}

impl<'a> Attempt<'a> {
    fn new(
        query: &Query<'_>,
        routes: Routes,
        parameters: &'a StopParameters,
        effort: ByDistribution,
        k: usize,
    ) -> Self {
        // Only a query that is far from all rows is scaled.
        let out_of_distribution_score = f32::from(query.scale != 1.0);
        Self {
            phase: Phase::Start,
            query_scale: query.scale,
            distance_scale: query.distance_scale,
            rule: RankRule {
                parameters,
                effort,
                k,
                is_dot: query.is_dot(),
                cluster_count: routes.count_clusters(query.model) as f32,
                probe_expansion_factor: 1.0,
                rows: RowSignals { out_of_distribution_score, ..RowSignals::default() },
                matches: MatchSignals::default(),
            },
            routes,
            findings: Findings::new(k),
            opening: Opening::default(),
            features: SearchFeatures::default(),
            dense_clusters: Vec::new(),
            has_threshold_round: false,
            requested_cell_count: 0.0,
            narrowest_deviation_count: f32::INFINITY,
        }
    }

    /// Returns the nodes of the clusters that the seed round chooses from.
    fn find_seed_clusters(&mut self, query: &Query<'_>) -> Vec<u32> {
        let targets = TreeTargets { model: query.model, rule: &self.rule, opening: self.opening };
        self.routes.find_seed_clusters(query, &targets)
    }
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
        let (routes, effort) =
            (Routes::Tree(TreeRouter::new()), conservative::compute_effort(parameters, effort));
        Self {
            k,
            path: SearchPath::Conservative,
            base_effort: effort.0,
            vector_effort: effort.0,
            pending_admission: None,
            has_bounded_checks: false,
            options: RowOptions::default(),
            index_options: query.model.options.clone(),
            outlying_clusters: OutlyingClusters::default(),
            nearest_clusters: Vec::new(),
            residual: None,
            filter_state: FilterState::default(),
            min_deviation_count: 0.0,
            needs_repeated_cells: false,
            discarded_work: WorkCounts::default(),
            attempt: Attempt::new(query, routes, parameters, effort, k.max(PROMISED_K)),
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
        self.plan_path_round(query).or_else(|| self.plan_escalation(query))
    }

    /// Returns `None` when the search's current path asks for nothing more.
    fn plan_path_round(&mut self, query: &mut Query<'_>) -> Option<Round> {
        let is_conservative = self.path == SearchPath::Conservative;
        query.configure_scan(self.attempt.query_scale, self.has_conservative_checks());
        if let Some(round) = self.plan_listing_round(query) {
            return Some(round);
        }
        if !is_conservative {
            self.create_hidden_row_rule().set_effort(&mut self.attempt.rule);
        }
        let Attempt { phase, query_scale, ref findings, ref rule, .. } = self.attempt;
        let min_growth = match phase {
            Phase::Start | Phase::Listing => return Some(self.plan_first_round(query)),
            Phase::Seed => NEGLIGIBLE_GROWTH,
            Phase::Wide => rule.compute_min_growth(self.count_hidden_rows()),
        };
        let nearest_distance =
            findings.candidates.first().map(|row| query.distance_scale.get_distance(row.score));
        if query_scale != 1.0 && nearest_distance.is_some_and(|it| it < MIN_SCALED_DISTANCE) {
            return Some(self.restart_search(query, 1.0));
        }
        if findings.needs_repeated_cells() {
            self.needs_repeated_cells = true;
            return Some(self.restart_search(query, query_scale));
        }
        let Some(results) = findings.candidates.get(..rule.k) else {
            return self.plan_expanded_round(query);
        };
        let used_count = self.attempt.narrowest_deviation_count;
        if let Some(count) = check_bound(results, used_count, self.compute_hidden_deviation_count())
        {
            self.min_deviation_count = count;
            return Some(self.restart_search(query, query_scale));
        }
        self.plan_wide_round(query, min_growth)
    }

    /// Takes the merged result of all shards of the last round.
    pub fn add_result(&mut self, mut result: RoundResult) {
        let report = std::mem::take(&mut result.matches);
        if self.attempt.phase == Phase::Listing {
            return self.set_listing(Listing::new(report));
        }
        if self.options.filter.is_some() {
            self.add_matches(report);
        }
        self.attempt.findings.add_result(result, self.options.keeps_equal_codes);
    }

    /// For a search with fewer than `k` live rows: the rest of the index may hold more.
    fn plan_expanded_round(&mut self, query: &Query<'_>) -> Option<Round> {
        while !self.attempt.routes.is_exhausted()
            || self.attempt.findings.count_unscanned_cells() > 0
        {
            self.attempt.rule.probe_expansion_factor *= PROBE_EXPANSION_STEP;
            if let Some(round) = self.plan_wide_round(query, 0.0) {
                return Some(round);
            }
        }
        None
    }

    /// Starts a new attempt, in which the query has the length `query_scale`. It keeps a listing of matches.
    fn discard_attempt(&mut self, query: &mut Query<'_>, query_scale: f32) {
        query.set_scale(query_scale);
        let routes = match &mut self.attempt.routes {
            Routes::Tree(_) => Routes::Tree(TreeRouter::new()),
            Routes::Matches(router) => {
                Routes::Matches(MatchRouter::new(std::mem::take(&mut router.listing)))
            }
        };
        let RankRule { parameters, effort, k, .. } = self.attempt.rule;
        self.discarded_work += self.attempt.findings.work;
        self.attempt = Attempt::new(query, routes, parameters, effort, k);
    }

    /// The rows that are nearer than the k-th, and that are deleted or that the filter singles out.
    fn count_hidden_rows(&self) -> usize {
        let divisor =
            if self.path == SearchPath::Conservative { EXCLUDED_ROWS_PER_DELETED_ROW } else { 1 };
        self.attempt.findings.hidden_keys.len() + self.filter_state.excluded_row_count / divisor
    }

    /// An estimate of all rows that are nearer than the k-th and that are deleted or singled out, per `k`.
    fn estimate_hidden_ratio(&self) -> f32 {
        let seen_share = if self.attempt.phase == Phase::Seed { SEED_HIDDEN_SHARE } else { 1.0 };
        let hidden_count = self.attempt.findings.hidden_keys.len() as f32 / seen_share
            + self.filter_state.excluded_row_count as f32;
        hidden_count / self.attempt.rule.k as f32
    }

    fn compute_hidden_deviation_count(&self) -> f32 {
        let is_conservative = self.path == SearchPath::Conservative;
        compute_hidden_deviation_count(self.estimate_hidden_ratio(), is_conservative)
    }

    /// The width of the next round's bound, in standard deviations.
    fn compute_deviation_count(&self, query: &Query<'_>) -> f32 {
        let Attempt { phase, ref rule, ref routes, .. } = self.attempt;
        let mut count = rule.compute_deviation_count(query);
        if let Some(checks) = self.get_conservative_checks() {
            count += checks.compute_outside_deviation_count(query, routes.get_clusters());
        }
        if phase == Phase::Start {
            count += rule.parameters.seed_deviation_count;
        }
        count.max(self.compute_hidden_deviation_count()).max(self.min_deviation_count)
    }

    fn has_conservative_checks(&self) -> bool {
        self.path == SearchPath::Conservative || self.has_bounded_checks
    }

    fn get_conservative_checks(&self) -> Option<conservative::Checks> {
        self.has_conservative_checks().then(|| conservative::Checks {
            is_bounded: self.has_bounded_checks,
            residual: self.residual.unwrap_or(QueryResidual::ZERO),
            has_long_outlier_list: self.outlying_clusters.is_long(),
            keeps_equal_codes: self.options.keeps_equal_codes,
        })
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
        let (old_count, routes) = (self.get_probed_cluster_count(), &mut self.attempt.routes);
        routes.mark_visited(new_nodes);
        let create_probe = |(index, &node): (usize, &u32)| Probe {
            cluster: routes.get_cluster_id(query.model, node),
            node,
            centroid: routes.get_clusters().get_node(node),
            is_new: index >= old_count,
            has_listed_rows: false,
        };
        let nodes = routes.get_clusters().get_visited_nodes().iter().enumerate();
        let mut probes: Vec<_> = nodes.map(create_probe).collect();
        let filter = self.create_round_filter(query, &mut probes);
        sort_by_integer(&mut probes, |probe| probe.cluster as i32);

        let deviation_count = self.compute_deviation_count(query);
        let allows_for_rarity = self.has_conservative_checks();
        let (attempt, k) = (&mut self.attempt, self.k.max(PROMISED_K));
        attempt.narrowest_deviation_count = attempt.narrowest_deviation_count.min(deviation_count);
        attempt.phase = if attempt.phase == Phase::Start { Phase::Seed } else { Phase::Wide };
        let findings = &mut attempt.findings;
        attempt.has_threshold_round |= findings.get_threshold().is_some();
        findings.scanned_masks.sort_unstable_by_key(CellMask::get_key);
        let stride = (attempt.requested_cell_count / SAMPLED_CELL_COUNT).clamp(1.0, 1e6) as u32;
        Round {
            probes,
            scanned_masks: findings.scanned_masks.clone(),
            query_scale: attempt.query_scale,
            projection: query.projection.clone(),
            ranking,
            min_priority,
            max_shard_cell_count: max_shard_cell_count.ceil() as usize,
            nearest_cluster: (self.nearest_clusters.first().copied())
                .filter(|_| attempt.rule.parameters.scans_nearest_cluster),
            dense_clusters: attempt.dense_clusters.clone(),
            // A filter can exclude the copies in any cell.
            skips_repeated_cells: !(self.needs_repeated_cells
                || self.options.keeps_equal_codes
                || filter.is_some()),
            mean_deviation_count: MEAN_DEVIATION_COUNT,
            cell_sample_stride: 1 << stride.ilog2(),
            measures_cells: findings.moments.is_empty(),
            candidate_count: k,
            sample_count: findings.sample_count,
            deviation_count,
            allows_for_rarity,
            best_keys: findings.candidates.iter().take(k).map(|row| row.key).collect(),
            filter,
            returns_attributes: self.options.returns_attributes,
            max_value_bytes: self.options.max_value_bytes,
            keeps_equal_codes: self.options.keeps_equal_codes,
        }
    }
}
