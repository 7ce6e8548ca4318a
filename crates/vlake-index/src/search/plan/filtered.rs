//! The rounds that only a search with a filter has. See journal/filtered-search.md.
//!
//! Such a search begins like any other. If too few of the clusters that it opens have a match, a *listing*
//! round finds all that have one, and the search starts again with a [`MatchRouter`].

use std::cmp::Reverse;

use vlake_core::OutlyingClusters;
use vlake_filter::{Predicate, RangeSet, Test};
use vlake_vector::get_sort_key;

use super::remote_matches::RemoteMatchTest;
use super::signals::{MatchSignals, measure_in_distribution_score};
use super::{Phase, SEED_HIDDEN_SHARE, Search};
use crate::classes::FilterRegime;
use crate::search::execute::BEST_CELL_COUNT;
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::{Probe, Round};
use crate::search::round_filter::{MatchReport, OVERLAY_ORDINAL, RoundFilter};
use crate::search::route::{Listing, MatchRouter, Routes};
use crate::{ClusterId, Model, ShardId};

/// What a search has learned about its filter. It outlives a restart.
#[derive(Default)]
pub(super) struct FilterState {
    /// The clusters of the last round, in the order in which rounds have opened them.
    probed_clusters: Vec<ClusterId>,
    /// The share of those that have matches. It is never zero.
    last_cluster_share: f32,
    /// The highest such share of any round, less its standard deviation. Matches that surround the query
    /// keep it high, however rare they are elsewhere.
    min_cluster_share: f32,
    /// The share of matching rows among those nearest to the query, from the first round.
    near_share: Option<f32>,
    /// See [`MatchSignals::in_distribution_score`]. It is measured on the clusters of the first round.
    in_distribution_score: Option<f32>,
    /// The rows that the filter may have singled out among the nearest. A client that excludes what searches have
    /// returned keeps the rows that they have missed, so these count like deleted rows.
    pub excluded_row_count: usize,
    /// See [`count_excluded_values`].
    excluded_value_count: usize,
    remote_test: RemoteMatchTest,
}

impl FilterState {
    pub fn new(filter: Option<&Predicate>) -> Self {
        let excluded_value_count = filter.map_or(0, count_excluded_values);
        Self { excluded_row_count: excluded_value_count, excluded_value_count, ..Self::default() }
    }

    /// See [`RemoteMatchTest::choose_sample`].
    pub fn choose_sample(&mut self, model: &Model) -> Option<OutlyingClusters> {
        self.remote_test.choose_sample(model.get_cluster_count(), *self.probed_clusters.first()?)
    }

    /// Estimates the excluded values whose rows lie around the query. The share `opened_share` of all clusters has
    /// `unmatched_count` rows that fail the filter, and the share `seen_share` of those around the query. Returns `None`
    /// if the two shares are too alike.
    fn estimate_near_value_count(
        &self,
        unmatched_count: f32,
        opened_share: f32,
        seen_share: f32,
    ) -> Option<usize> {
        /// The counts are noisy and leave out the overlays, so a list of up to this length always counts whole.
        const MIN_VALUE_COUNT: usize = 100;
        let excess = unmatched_count - opened_share * self.excluded_value_count as f32;
        let near_count = (excess / (seen_share - opened_share)) as usize;
        (2.0 * opened_share <= seen_share)
            .then(|| near_count.max(MIN_VALUE_COUNT).min(self.excluded_value_count))
    }
}

/// A wider gap between two ranges of numbers is a condition on a quantity, not a run of consecutive ids.
const MAX_EXCLUDED_RUN_LENGTH: u128 = 16;

/// The number of single values that `predicate` excludes, as `NOT IN` does. Each may be one row.
fn count_excluded_values(predicate: &Predicate) -> usize {
    fn sum_gaps<T>(set: &RangeSet<T>, measure_gap: impl Fn(&T, &T) -> usize) -> usize {
        let is_unbounded = set.iterate_ranges().last().is_some_and(|(_, end)| end.is_none());
        let pairs = set.iterate_ranges().zip(set.iterate_ranges().skip(1)).filter(|_| is_unbounded);
        pairs.filter_map(|((_, end), (start, _))| Some(measure_gap(end?, start))).sum()
    }
    match predicate {
        Predicate::And(operands) => operands.iter().map(count_excluded_values).sum(),
        Predicate::Or(operands) => operands.iter().map(count_excluded_values).max().unwrap_or(0),
        Predicate::Condition { test: Test::Numbers(set), .. } => {
            sum_gaps(set, |start, end| end.abs_diff(*start).min(MAX_EXCLUDED_RUN_LENGTH) as usize)
        }
        Predicate::Condition { test: Test::Strings(set), .. } => sum_gaps(set, |_, _| 1),
        Predicate::Condition { .. } | Predicate::Comparison(_) => 0,
    }
}

/// Reporting and scoring a cluster with matches costs this many times as much as listing one without.
const LISTED_CLUSTER_COST: f32 = 3.0;

/// [`FilterState::near_share`] is about as precise as the share in this many cells.
const NEAR_CELL_COUNT: usize = 7 * BEST_CELL_COUNT;

/// The mean of the shares in `report`, in which the `n`-th of `clusters` has the weight `1 / n`.
fn measure_near_share(clusters: &[ClusterId], report: &MatchReport) -> f32 {
    let (mut share_sum, mut weight_sum) = (0.0, 0.0);
    for (rank, cluster) in (1..).zip(clusters) {
        let share = report.best_cell_shares.iter().find(|(other, _)| other == cluster);
        share_sum += share.map_or(0.0, |(_, share)| *share) / rank as f32;
        weight_sum += 1.0 / rank as f32;
    }
    share_sum / weight_sum
}

impl Search<'_> {
    pub(super) fn get_filter_regime(&self) -> FilterRegime {
        if self.filter_state.remote_test.is_remote {
            return FilterRegime::REMOTE;
        }
        let (rule, routes) = (&self.attempt.rule, &self.attempt.routes);
        let MatchSignals { sparsity, skew, .. } = rule.matches;
        let Routes::Matches(MatchRouter { listing, .. }) = routes else {
            return FilterRegime::for_tree(sparsity, skew);
        };
        let match_ratio = listing.count_matches() / rule.parameters.filter.exhaustive_row_count;
        FilterRegime::for_listing(match_ratio, skew)
    }

    /// Makes the current attempt, which has scanned nothing, route among the clusters of `listing`.
    pub(super) fn set_listing(&mut self, listing: Listing) {
        self.attempt.rule.cluster_count = listing.clusters.len() as f32;
        self.attempt.routes = Routes::Matches(MatchRouter::new(listing));
        self.attempt.phase = Phase::Start;
        // The listing has all counts, so it needs no sample.
        self.filter_state.remote_test = RemoteMatchTest::default();
    }

    /// Continues with the listing of the same search on another path, if it has one.
    pub(super) fn take_listing(&mut self, other: &mut Self) {
        if let Routes::Matches(router) = &mut other.attempt.routes {
            self.set_listing(std::mem::take(&mut router.listing));
            self.filter_state = std::mem::take(&mut other.filter_state);
        }
    }

    /// Measures the filter's signals on the `report` of a round that was no listing.
    pub(super) fn add_matches(&mut self, mut report: MatchReport) {
        let (state, rule) = (&mut self.filter_state, &mut self.attempt.rule);
        let (clusters, mut cluster_share) = (&state.probed_clusters, 1.0);
        // The sum must not depend on the order of the owners' answers.
        report.clusters.sort_by_key(|count| count.cluster);
        let share =
            report.clusters.iter().map(|it| it.base_share).sum::<f32>() / clusters.len() as f32;
        if let Routes::Tree(_) = self.attempt.routes {
            let (matching_count, count) = (report.clusters.len() as f32, clusters.len() as f32);
            state.last_cluster_share = (matching_count + 0.5) / (count + 0.5);
            state.min_cluster_share =
                state.min_cluster_share.max((matching_count - matching_count.sqrt()) / count);
            cluster_share = state.last_cluster_share.max(state.min_cluster_share);
        }
        let is_first_round = state.near_share.is_none();
        let near_share =
            *state.near_share.get_or_insert_with(|| measure_near_share(clusters, &report));
        let (parameters, options) = (&rule.parameters.filter, &self.index_options);
        rule.matches = MatchSignals {
            cluster_share,
            in_distribution_score: state.in_distribution_score.unwrap_or_default(),
            ..MatchSignals::measure(parameters, options, share, near_share, NEAR_CELL_COUNT)
        };
        let count = clusters.len() as f32;
        if is_first_round {
            let row_count = count * options.cluster_row_count as f32;
            state.remote_test = RemoteMatchTest::for_seed(share, row_count);
        } else {
            state.remote_test.add_round(share, &report.clusters);
        }
        state.remote_test.needs_sample |=
            FilterRegime::for_tree(rule.matches.sparsity, rule.matches.skew)
                != FilterRegime::default();
        let near_value_count = state.estimate_near_value_count(
            (1.0 - share) * count * options.cluster_row_count as f32,
            count / rule.cluster_count,
            if self.attempt.phase == Phase::Seed { SEED_HIDDEN_SHARE } else { 1.0 },
        );
        let listed_count = match near_value_count {
            Some(count) if is_first_round => count,
            count => state.excluded_row_count.max(count.unwrap_or(0)),
        };
        state.excluded_row_count = listed_count.max(rule.matches.excluded_row_count);
    }

    /// `probes` are in the order in which rounds have opened them. Drops those with nothing left to scan.
    pub(super) fn create_round_filter(
        &mut self,
        query: &Query<'_>,
        probes: &mut Vec<Probe>,
    ) -> Option<RoundFilter> {
        let predicate = self.options.filter.clone()?;
        let clusters = probes.iter().map(|probe| probe.centroid);
        let parameters = &self.attempt.rule.parameters.filter;
        let measure_score = || measure_in_distribution_score(parameters, query, clusters);
        self.filter_state.in_distribution_score.get_or_insert_with(measure_score);
        if self.attempt.findings.count_unscanned_cells() == 0 {
            probes.retain(|probe| probe.is_new);
        }
        self.filter_state.probed_clusters = probes.iter().map(|probe| probe.cluster).collect();
        let mut listed_rows = Vec::new();
        if let Routes::Matches(router) = &self.attempt.routes {
            for probe in probes {
                let rows = router.listing.get_rows(probe.node);
                probe.has_listed_rows = !rows.is_empty();
                listed_rows.extend(
                    rows.iter().filter(|row| probe.is_new || row.ordinal != OVERLAY_ORDINAL),
                );
            }
        }
        Some(RoundFilter { predicate, is_listing: false, listed_rows, matches: None })
    }

    /// Whether listing the clusters with matches costs less than opening others on the way to them.
    fn should_list_clusters(&self, query: &Query<'_>) -> bool {
        let is_early = match self.attempt.phase {
            Phase::Start | Phase::Listing => return false,
            Phase::Seed => true,
            // A search that has its rows after a wide round is nearly complete.
            Phase::Wide => self.attempt.findings.get_threshold().is_none(),
        };
        let (state, parameters) = (&self.filter_state, &self.attempt.rule.parameters.filter);
        let share = state.last_cluster_share;
        let listing_cost =
            query.model.get_cluster_count() as f32 * (1.0 + LISTED_CLUSTER_COST * share);
        is_early
            && matches!(self.attempt.routes, Routes::Tree(_))
            && share < parameters.min_cluster_share
            && listing_cost < parameters.opening_cost / share
    }

    /// Starts again with a listing round, if the last round has shown that few clusters have matches.
    pub(super) fn plan_listing_round(&mut self, query: &mut Query<'_>) -> Option<Round> {
        let predicate =
            self.options.filter.as_ref().filter(|_| self.should_list_clusters(query))?.clone();
        self.discard_attempt(query, 1.0);
        self.attempt.phase = Phase::Listing;
        let create_probe = |shard| Probe {
            cluster: query.model.get_shard_clusters(shard).start,
            node: 0,
            centroid: Node { score: 0.0, radius: 0.0 },
            is_new: false,
            has_listed_rows: false,
        };
        Some(Round {
            probes: (0..query.model.get_shard_count() as ShardId).map(create_probe).collect(),
            filter: Some(RoundFilter {
                predicate,
                is_listing: true,
                listed_rows: Vec::new(),
                matches: None,
            }),
            scanned_masks: Vec::new(),
            query_scale: query.scale,
            projection: query.projection.clone(),
            ranking: self.attempt.rule.measure_ranking(&[], f32::MIN),
            min_priority: f32::INFINITY,
            max_shard_cell_count: 0,
            nearest_cluster: None,
            dense_clusters: Vec::new(),
            skips_repeated_cells: false,
            mean_deviation_count: 0.0,
            cell_sample_stride: 1,
            measures_cells: false,
            candidate_count: self.attempt.rule.k,
            sample_count: self.attempt.findings.sample_count,
            deviation_count: 0.0,
            allows_for_rarity: false,
            best_keys: Vec::new(),
            returns_attributes: false,
            max_value_bytes: None,
            keeps_equal_codes: false,
        })
    }

    /// Under a [`MatchRouter`], the seed round has the best clusters of any shard, until their matches
    /// suffice for the rank rule. It has all matches if they are few.
    pub(super) fn plan_matching_seed_round(&mut self, query: &Query<'_>) -> Option<Round> {
        let Routes::Matches(MatchRouter { listing, clusters }) = &self.attempt.routes else {
            return None;
        };
        let (rule, parameters) = (&self.attempt.rule, &self.attempt.rule.parameters.filter);
        let count_matches = |node: &u32| listing.clusters[*node as usize].match_count as f32;
        let mut nodes = Vec::from_iter(0..listing.clusters.len() as u32);
        let mut cell_count = f32::MAX;
        if listing.count_matches() > parameters.exhaustive_row_count {
            let get_key = |&node: &u32| (Reverse(get_sort_key(clusters.get_priority(node))), node);
            let max_count = parameters.seed_row_count as usize;
            if nodes.len() > max_count {
                nodes.select_nth_unstable_by_key(max_count, get_key);
                nodes.truncate(max_count);
            }
            nodes.sort_unstable_by_key(get_key);
            let mut row_count = 0.0;
            let is_needed = |node: &&u32| {
                row_count += count_matches(node);
                row_count <= parameters.seed_row_count
            };
            let min_count = rule.interpolate(rule.parameters.seed_cluster_count) as usize;
            nodes.truncate(nodes.iter().take_while(is_needed).count().max(min_count));
            self.filter_state.remote_test.add_listing(
                nodes.iter().map(count_matches).sum::<f32>() / nodes.len() as f32,
                listing.count_matches() / listing.clusters.len() as f32,
            );
            cell_count = rule.interpolate(rule.parameters.seed_cell_count);
        }
        let ranking = rule.measure_ranking(&[], f32::MIN);
        Some(self.create_round(query, &nodes, ranking, f32::NEG_INFINITY, cell_count))
    }
}
