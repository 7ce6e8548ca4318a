//! Routes a query among the clusters that have a match, when most clusters near it have none.
//!
//! The owners *list* those clusters, a shard at a time, and only their centroids are scored. The stop rule
//! then sees an index of the matching rows alone, however few they are and wherever they lie.

use std::cmp::Reverse;
use std::ops::Range;

use vlake_core::OutlyingClusters;
use vlake_vector::{QuantizedQuery, get_sort_key};

use super::frontier::Frontier;
use super::query::Query;
use super::round::Sample;
use super::round_filter::{ListedRow, MatchReport};
use super::stop_rule::StopRule;
use crate::{ClusterId, ShardId};

/// A shard is ranked by the best of this many of its centroids.
const SHARD_SAMPLE_COUNT: usize = 16;
/// A further listing covers this many times the shards that seem necessary, so that it is the last.
const LISTING_MARGIN: f32 = 1.5;
const MAX_LISTING_GROWTH: f32 = 16.0;
/// The loads of this many centroids overlap.
const PREFETCH_DISTANCE: usize = 8;

/// What the listing rounds have returned. It does not depend on the length of the query.
#[derive(Default)]
pub(super) struct Listing {
    /// All shards, best first.
    shards: Vec<ShardId>,
    /// How many of `shards` have been listed.
    shard_count: usize,
    /// By their nodes.
    pub clusters: Vec<ListedCluster>,
    rows: Vec<ListedRow>,
}

pub(super) struct ListedCluster {
    pub cluster: ClusterId,
    pub match_count: u32,
    rows: Range<u32>,
}

pub(super) struct MatchRouter {
    pub listing: Listing,
    /// Scored when they are first needed.
    pub clusters: Frontier,
}

impl Listing {
    pub fn new(
        query: &Query<'_>,
        rule: &StopRule<'_>,
        outlying_clusters: &OutlyingClusters,
    ) -> Self {
        let model = query.model;
        let mut shards = Vec::from_iter(0..model.get_shard_count() as ShardId);
        if shards.len() > count_first_shards(query, rule) {
            let quantized_query = QuantizedQuery::new(&query.point);
            shards.sort_by_cached_key(|&shard| {
                let (clusters, mut nodes) = (model.get_shard_clusters(shard), Frontier::default());
                let is_outlying =
                    outlying_clusters.iter().any(|(cluster, _)| clusters.contains(&cluster));
                let step = clusters.len().div_ceil(SHARD_SAMPLE_COUNT);
                append_nodes(query, &quantized_query, clusters.step_by(step), &mut nodes);
                Reverse((is_outlying, nodes.scores.into_iter().map(get_sort_key).max()))
            });
        }
        Self { shards, ..Self::default() }
    }

    pub fn is_complete(&self) -> bool {
        self.shard_count == self.shards.len()
    }

    pub fn add_report(&mut self, MatchReport { mut clusters, mut listed_rows, .. }: MatchReport) {
        clusters.sort_by_key(|count| count.cluster);
        listed_rows.sort_by_key(|row| row.cluster);
        let mut rows = listed_rows.into_iter().peekable();
        for count in clusters {
            let start = self.rows.len() as u32;
            self.rows
                .extend(std::iter::from_fn(|| rows.next_if(|row| row.cluster == count.cluster)));
            let rows = start..self.rows.len() as u32;
            self.clusters.push(ListedCluster {
                cluster: count.cluster,
                match_count: count.match_count,
                rows,
            });
        }
    }

    /// All matches of a cluster, or none if they are too many.
    pub fn get_rows(&self, node: u32) -> &[ListedRow] {
        let Range { start, end } = self.clusters[node as usize].rows;
        &self.rows[start as usize..end as usize]
    }
}

fn count_first_shards(query: &Query<'_>, rule: &StopRule<'_>) -> usize {
    let (parameters, model) = (&rule.parameters.filter, query.model);
    let share = parameters.listed_cluster_count / model.get_cluster_count() as f32;
    round_shard_count(
        query,
        (share * model.get_shard_count() as f32).max(parameters.listed_shard_count),
    )
}

/// Listing the lesser half of the shards too costs less than another round for them.
fn round_shard_count(query: &Query<'_>, count: f32) -> usize {
    let shard_count = query.model.get_shard_count();
    if 2.0 * count > shard_count as f32 { shard_count } else { count.ceil() as usize }
}

fn append_nodes(
    query: &Query<'_>,
    quantized_query: &QuantizedQuery,
    clusters: impl Iterator<Item = ClusterId>,
    nodes: &mut Frontier,
) {
    let locations = Vec::from_iter(clusters.map(|cluster| query.model.locations[cluster as usize]));
    let runs = locations.chunk_by(|left, right| (left.0, left.1 + 1) == *right).map(|run| {
        let (branch, first_child) = (run[0].0 as usize, run[0].1 as usize);
        (&query.model.branches[branch].clusters.centroids, first_child..first_child + run.len())
    });
    let mut upcoming = runs.clone().skip(PREFETCH_DISTANCE);
    for (centroids, children) in runs {
        if let Some((centroids, children)) = upcoming.next() {
            centroids.prefetch(children);
        }
        centroids.append_scores(
            children.clone(),
            quantized_query,
            query.half_squared_norm,
            &mut nodes.scores,
        );
        nodes.radii.extend_from_slice(&centroids.radii[children]);
    }
}

impl MatchRouter {
    pub fn new(listing: Listing) -> Self {
        Self { listing, clusters: Frontier::default() }
    }

    /// Returns the shards to list next, in order, and counts them as listed. `samples` are sorted best first.
    pub fn take_pending_shards(
        &mut self,
        query: &Query<'_>,
        rule: &StopRule<'_>,
        samples: &[Sample],
    ) -> Vec<ShardId> {
        let count = match self.listing.shard_count {
            0 => count_first_shards(query, rule),
            _ if self.listing.is_complete() => return Vec::new(),
            listed_count => {
                let growth = self.compute_listing_growth(query, rule, samples);
                if growth <= 1.0 {
                    return Vec::new();
                }
                round_shard_count(
                    query,
                    listed_count as f32 * (LISTING_MARGIN * growth).min(MAX_LISTING_GROWTH),
                )
            }
        };
        let start = std::mem::replace(&mut self.listing.shard_count, count);
        let mut pending = self.listing.shards[start..count].to_vec();
        pending.sort_unstable();
        pending
    }

    /// By which factor the listed shards are too few: for the rank of the shards of `samples`, or for the
    /// clusters that the stop rule asks for. Shards without a match do not count.
    fn compute_listing_growth(
        &mut self,
        query: &Query<'_>,
        rule: &StopRule<'_>,
        samples: &[Sample],
    ) -> f32 {
        let cluster_count = self.rank_clusters(query, rule, samples);
        let (Listing { shards, shard_count, clusters, .. }, parameters) =
            (&self.listing, &rule.parameters.filter);
        let get_shard = |listed: &ListedCluster| query.model.get_shard(listed.cluster) as usize;
        let (mut ranks, mut matching_count) = (vec![0.0; shards.len()], 0.0);
        clusters.iter().for_each(|listed| ranks[get_shard(listed)] = 1.0);
        for &shard in &shards[..*shard_count] {
            matching_count += ranks[shard as usize];
            ranks[shard as usize] = matching_count;
        }
        let rank_sum: f32 =
            samples.iter().map(|row| ranks[get_shard(&clusters[row.cluster_node as usize])]).sum();
        let ranked_count = parameters.shard_rank_multiple * rank_sum / samples.len().max(1) as f32;
        let needed_count =
            ranked_count.max(parameters.listed_shard_count) * rule.effort.max(1.0).sqrt();
        f32::max(
            needed_count / matching_count,
            parameters.listed_clusters_per_probe * cluster_count / clusters.len() as f32,
        )
    }

    /// See [`super::router::Router::find_pending_clusters`].
    pub fn find_pending_clusters(
        &mut self,
        query: &Query<'_>,
        rule: &StopRule<'_>,
        samples: &[Sample],
    ) -> Vec<u32> {
        let count = self.rank_clusters(query, rule, samples);
        self.clusters.find_pending(count.ceil() as usize)
    }

    /// See [`super::router::Router::find_outlying_nodes`].
    pub fn find_outlying_nodes(
        &self,
        outlying_clusters: &OutlyingClusters,
        threshold: f32,
    ) -> Vec<u32> {
        let find_node = |(cluster, excess): (ClusterId, f32)| {
            let node = self.listing.clusters.iter().position(|listed| listed.cluster == cluster)?;
            let is_reachable =
                self.clusters.scores.get(node)? + self.clusters.radii[node] + excess > threshold;
            (is_reachable && !self.clusters.is_visited(node as u32)).then_some(node as u32)
        };
        outlying_clusters.iter().filter_map(find_node).collect()
    }

    pub fn is_exhausted(&self) -> bool {
        self.listing.is_complete()
            && self.clusters.get_visited_nodes().len() == self.listing.clusters.len()
    }

    /// Returns how many clusters the stop rule asks for.
    fn rank_clusters(&mut self, query: &Query<'_>, rule: &StopRule<'_>, samples: &[Sample]) -> f32 {
        let unscored = &self.listing.clusters[self.clusters.scores.len()..];
        if !unscored.is_empty() {
            let clusters = unscored.iter().map(|listed| listed.cluster);
            append_nodes(query, &QuantizedQuery::new(&query.point), clusters, &mut self.clusters);
        }
        let rows: Vec<_> =
            samples.iter().map(|row| (row.key, self.clusters.get_node(row.cluster_node))).collect();
        let ranking = rule.measure_ranking(&rows, f32::MIN);
        let mean_rank = self.clusters.rank_nodes(ranking, rows.iter().copied());
        rule.compute_target(&rule.parameters.cluster, mean_rank)
    }
}
