//! Routes a query among the clusters that have a match, when most clusters near it have none.
//!
//! The owners *list* those clusters, and only their centroids are scored. The rank rule then sees an index
//! of the matching rows alone, however few they are and wherever they lie.

use std::ops::Range;

use vlake_core::OutlyingClusters;
use vlake_vector::QuantizedQuery;

use super::frontier::Frontier;
use super::{RouteTargets, TreeLevel};
use crate::ClusterId;
use crate::search::query::Query;
use crate::search::round::Sample;
use crate::search::round_filter::{ListedRow, MatchReport};

/// The loads of this many centroids overlap.
const PREFETCH_DISTANCE: usize = 8;

/// The result of a listing round. It does not depend on the length of the query.
#[derive(Default)]
pub(crate) struct Listing {
    /// Ascending. The index is the cluster's node.
    pub clusters: Vec<ListedCluster>,
    rows: Vec<ListedRow>,
}

pub(crate) struct ListedCluster {
    pub cluster: ClusterId,
    pub match_count: u32,
    rows: Range<u32>,
}

impl Listing {
    pub fn new(MatchReport { mut clusters, listed_rows: mut rows, .. }: MatchReport) -> Self {
        clusters.sort_by_key(|count| count.cluster);
        rows.sort_by_key(|row| row.cluster);
        let mut end = 0;
        let clusters = clusters.into_iter().map(|count| {
            let start = end;
            end += rows[start as usize..]
                .iter()
                .take_while(|row| row.cluster == count.cluster)
                .count() as u32;
            ListedCluster {
                cluster: count.cluster,
                match_count: count.match_count,
                rows: start..end,
            }
        });
        Self { clusters: clusters.collect(), rows }
    }

    pub fn count_matches(&self) -> f32 {
        self.clusters.iter().map(|it| u64::from(it.match_count)).sum::<u64>() as f32
    }

    /// All matches of a cluster, or none if they are too many.
    pub fn get_rows(&self, node: u32) -> &[ListedRow] {
        let Range { start, end } = self.clusters[node as usize].rows;
        &self.rows[start as usize..end as usize]
    }
}

/// The methods are those of [`super::tree_router::TreeRouter`].
pub(crate) struct MatchRouter {
    pub listing: Listing,
    /// Empty until [`Self::find_seed_clusters`].
    pub clusters: Frontier,
}

impl MatchRouter {
    pub fn new(listing: Listing) -> Self {
        Self { listing, clusters: Frontier::default() }
    }

    pub fn find_seed_clusters(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
    ) -> Vec<u32> {
        let (model, quantized_query) = (query.model, QuantizedQuery::new(&query.point));
        let locations = Vec::from_iter(
            self.listing.clusters.iter().map(|it| model.locations[it.cluster as usize]),
        );
        let runs = locations.chunk_by(|left, right| (left.0, left.1 + 1) == *right).map(|run| {
            let (branch, first_child) = (run[0].0 as usize, run[0].1 as usize);
            (&model.branches[branch].clusters.centroids, first_child..first_child + run.len())
        });
        let (mut upcoming, Frontier { scores, radii, .. }) =
            (runs.clone().skip(PREFETCH_DISTANCE), &mut self.clusters);
        for (centroids, children) in runs {
            if let Some((centroids, children)) = upcoming.next() {
                centroids.prefetch(children);
            }
            centroids.append_scores(
                children.clone(),
                &quantized_query,
                query.half_squared_norm,
                scores,
            );
            radii.extend_from_slice(&centroids.radii[children]);
        }
        self.find_pending_clusters(targets, &[])
    }

    pub fn find_pending_clusters(
        &mut self,
        targets: &impl RouteTargets,
        samples: &[Sample],
    ) -> Vec<u32> {
        let rows: Vec<_> =
            samples.iter().map(|row| (row.key, self.clusters.get_node(row.cluster_node))).collect();
        let mean_rank =
            self.clusters.rank_nodes(targets.measure_ranking(&rows), rows.iter().copied());
        self.clusters.find_pending(targets.count_nodes(TreeLevel::Cluster, mean_rank))
    }

    pub fn find_outlying_nodes(
        &self,
        outlying_clusters: &OutlyingClusters,
        threshold: f32,
    ) -> Vec<u32> {
        let find_node = |(cluster, excess): (ClusterId, f32)| {
            let node =
                self.listing.clusters.binary_search_by_key(&cluster, |it| it.cluster).ok()?;
            let is_reachable =
                self.clusters.scores[node] + self.clusters.radii[node] + excess > threshold;
            (is_reachable && !self.clusters.is_visited(node as u32)).then_some(node as u32)
        };
        outlying_clusters.iter().filter_map(find_node).collect()
    }
}
