//! Finds the clusters of a query: among all of them, or among those with a match for its filter.
//!
//! A router decides nothing: a [`RouteTargets`] tells it how many nodes each level needs, and in which order.

mod assignment;
mod children;
mod descent;
mod frontier;
mod match_router;
mod tree_router;

use vlake_core::OutlyingClusters;

pub(crate) use self::assignment::find_nearest_clusters;
pub(super) use self::frontier::Frontier;
pub(super) use self::match_router::{Listing, MatchRouter};
pub(super) use self::tree_router::TreeRouter;
use super::query::Query;
use super::ranking::{Node, Ranking};
use super::round::Sample;
use crate::{ClusterId, Model};

#[derive(Clone, Copy)]
pub(crate) enum TreeLevel {
    Branch,
    Cluster,
}

/// The part of a search's plan that a router needs.
pub(crate) trait RouteTargets {
    /// The order of a level's nodes. `best_rows` are scores with their nodes, best first.
    fn measure_ranking(&self, best_rows: &[(f32, Node)]) -> Ranking;
    /// The number of nodes to visit at `level`, where the nodes of the best rows have `mean_rank`.
    fn count_nodes(&self, level: TreeLevel, mean_rank: f32) -> usize;
    /// The number of groups among whose children the best `cluster_count` clusters are chosen.
    fn count_groups(&self, cluster_count: usize) -> usize;
    /// The number of clusters that the seed round chooses from.
    fn count_seed_choices(&self) -> usize;
    /// The bound of a centroid's scan code lies this many standard deviations above its estimate.
    fn get_centroid_deviation_count(&self) -> f32;
}

/// The methods are those of [`TreeRouter`].
#[allow(clippy::large_enum_variant)]
pub(crate) enum Routes {
    Tree(TreeRouter),
    Matches(MatchRouter),
}

impl Routes {
    pub fn get_clusters(&self) -> &Frontier {
        match self {
            Self::Tree(router) => router.get_clusters(),
            Self::Matches(router) => &router.clusters,
        }
    }

    pub fn mark_visited(&mut self, nodes: &[u32]) {
        match self {
            Self::Tree(router) => router.mark_visited(nodes),
            Self::Matches(router) => router.clusters.mark_visited(nodes),
        }
    }

    pub fn find_pending_clusters(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
        samples: &[Sample],
    ) -> Vec<u32> {
        match self {
            Self::Tree(router) => router.find_pending_clusters(query, targets, samples),
            Self::Matches(router) => router.find_pending_clusters(targets, samples),
        }
    }

    pub fn find_outlying_nodes(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
        outlying_clusters: &OutlyingClusters,
        threshold: f32,
    ) -> Vec<u32> {
        match self {
            Self::Tree(router) => {
                router.find_outlying_nodes(query, targets, outlying_clusters, threshold)
            }
            Self::Matches(router) => router.find_outlying_nodes(outlying_clusters, threshold),
        }
    }

    pub fn is_exhausted(&self) -> bool {
        match self {
            Self::Tree(router) => router.is_exhausted(),
            Self::Matches(router) => router.clusters.is_exhausted(),
        }
    }

    pub fn count_centroids(&self) -> [usize; 2] {
        match self {
            Self::Tree(router) => router.count_centroids(),
            Self::Matches(router) => [router.clusters.scores.len(), 0],
        }
    }

    pub fn find_seed_clusters(
        &mut self,
        query: &Query<'_>,
        targets: &impl RouteTargets,
    ) -> Vec<u32> {
        match self {
            Self::Tree(router) => router.find_seed_clusters(query, targets),
            Self::Matches(router) => router.find_seed_clusters(query, targets),
        }
    }

    /// The number of clusters that the search routes among.
    pub fn count_clusters(&self, model: &Model) -> usize {
        match self {
            Self::Tree(_) => model.get_cluster_count(),
            Self::Matches(router) => router.listing.clusters.len(),
        }
    }

    pub fn get_cluster_id(&self, model: &Model, node: u32) -> ClusterId {
        match self {
            Self::Tree(router) => router.get_cluster_id(model, node),
            Self::Matches(router) => router.listing.clusters[node as usize].cluster,
        }
    }
}
