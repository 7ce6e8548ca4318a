//! The rounds that only a search with a filter has. See journal/filtered-search.md.
//!
//! Such a search begins like any other. If most clusters of its seed round have no match, it starts again
//! with a [`MatchRouter`], and *listing* rounds tell that which clusters have one.

use std::cmp::Reverse;

use vlake_vector::get_sort_key;

use super::Search;
use crate::search::filtered_scan::BEST_CELL_COUNT;
use crate::search::match_router::{Listing, MatchRouter};
use crate::search::query::Query;
use crate::search::ranking::Node;
use crate::search::round::{Probe, Round};
use crate::search::round_filter::{MatchReport, OVERLAY_ORDINAL, RoundFilter};
use crate::search::routes::Routes;
use crate::{ClusterId, IndexOptions};

/// What a search has learned about its filter. It outlives a restart.
#[derive(Default)]
pub(super) struct FilterState {
    /// The clusters of the last round, in the order in which rounds have opened them. `None` for a listing.
    probed_clusters: Option<Vec<ClusterId>>,
    /// The share of those that have matches.
    cluster_share: f32,
    /// The share of matching rows among those nearest to the query, from the first round.
    near_share: Option<f32>,
}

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
    /// Returns whether the round was a listing, which has no other result.
    pub(super) fn add_matches(&mut self, mut report: MatchReport) -> bool {
        let state = &mut self.filter_state;
        let Some(clusters) = &state.probed_clusters else {
            if let Routes::Matches(router) = &mut self.router {
                router.listing.add_report(report);
            }
            return true;
        };
        // The sum must not depend on the order of the owners' answers.
        report.clusters.sort_by_key(|count| count.cluster);
        let share =
            report.clusters.iter().map(|it| it.base_share).sum::<f32>() / clusters.len() as f32;
        state.cluster_share = report.clusters.len() as f32 / clusters.len() as f32;
        let near_share =
            *state.near_share.get_or_insert_with(|| measure_near_share(clusters, &report));
        let near_row_count = NEAR_CELL_COUNT * IndexOptions::default().cell_row_count;
        self.rule.measure_matches(share, near_share, near_row_count as f32);
        false
    }

    /// `probes` are in the order in which rounds have opened them. Drops those with nothing left to scan.
    pub(super) fn create_round_filter(&mut self, probes: &mut Vec<Probe>) -> Option<RoundFilter> {
        let predicate = self.options.filter.clone()?;
        if self.count_unscanned_cells() == 0 {
            probes.retain(|probe| probe.is_new);
        }
        self.filter_state.probed_clusters =
            Some(probes.iter().map(|probe| probe.cluster).collect());
        let mut listed_rows = Vec::new();
        if let Routes::Matches(router) = &self.router {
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

    /// Starts again among the clusters with matches, if the last round has shown that they are rare.
    pub(super) fn check_match_share(&mut self, query: &mut Query<'_>) {
        if self.options.filter.is_none()
            || self.round_count == 0
            || matches!(self.router, Routes::Matches(_))
        {
            return;
        }
        let is_rare = self.round_count == 1
            && self.filter_state.cluster_share < self.rule.parameters.filter.min_cluster_share;
        if is_rare || self.candidates.len() < self.rule.k {
            self.router = Routes::Matches(MatchRouter::new(Listing::new(
                query,
                &self.rule,
                &self.outlying_clusters,
            )));
            self.restart(query, 1.0);
        }
    }

    /// Returns the round that lists further shards, if the stop rule needs them.
    pub(super) fn plan_listing_round(
        &mut self,
        query: &Query<'_>,
        sample_count: usize,
    ) -> Option<Round> {
        let Routes::Matches(router) = &mut self.router else { return None };
        let samples = &self.samples[..sample_count.min(self.samples.len())];
        let create_probe = |shard| Probe {
            cluster: query.model.get_shard_clusters(shard).start,
            node: 0,
            centroid: Node { score: 0.0, radius: 0.0 },
            is_new: false,
            has_listed_rows: false,
        };
        let probes = Vec::from_iter(
            router.take_pending_shards(query, &self.rule, samples).into_iter().map(create_probe),
        );
        let predicate = self.options.filter.clone().filter(|_| !probes.is_empty())?;
        self.filter_state.probed_clusters = None;
        Some(Round {
            probes,
            filter: Some(RoundFilter {
                predicate,
                is_listing: true,
                listed_rows: Vec::new(),
                matches: None,
            }),
            scanned_masks: Vec::new(),
            stretch: self.stretch,
            projection: query.projection.clone(),
            ranking: self.rule.measure_ranking(&[], f32::MIN),
            min_priority: f32::INFINITY,
            max_shard_cell_count: 0,
            cell_sample_stride: 1,
            measures_cells: false,
            candidate_count: self.rule.k,
            sample_count: self.get_sample_count(),
            deviation_count: 0.0,
            best_keys: Vec::new(),
            returns_attributes: false,
        })
    }

    /// Under a [`MatchRouter`], the seed round has the best clusters of any shard, until their matches
    /// suffice for the stop rule. It has all matches if they are few.
    pub(super) fn plan_matching_seed_round(&mut self, query: &Query<'_>) -> Option<Round> {
        let Routes::Matches(MatchRouter { listing, clusters }) = &self.router else { return None };
        let (rule, parameters) = (&self.rule, &self.rule.parameters.filter);
        let count_matches = |node: &u32| listing.clusters[*node as usize].match_count as f32;
        let mut nodes = Vec::from_iter(0..listing.clusters.len() as u32);
        let mut cell_count = f32::MAX;
        if nodes.iter().map(count_matches).sum::<f32>() > parameters.exhaustive_row_count {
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
            cell_count = rule.interpolate(rule.parameters.seed_cell_count);
        }
        let ranking = rule.measure_ranking(&[], f32::MIN);
        Some(self.create_round(query, &nodes, ranking, f32::NEG_INFINITY, cell_count))
    }
}
