//! The clusters that a search chooses from: all of them, or only those with a match for its filter.

use vlake_core::OutlyingClusters;

use super::frontier::Frontier;
use super::match_router::MatchRouter;
use super::query::Query;
use super::round::Sample;
use super::router::Router;
use super::stop_rule::StopRule;
use crate::{ClusterId, Model};

/// The methods are those of [`Router`].
#[allow(clippy::large_enum_variant)]
pub(super) enum Routes {
    Tree(Router),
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
        rule: &StopRule<'_>,
        samples: &[Sample],
    ) -> Vec<u32> {
        match self {
            Self::Tree(router) => router.find_pending_clusters(query, rule, samples),
            Self::Matches(router) => router.find_pending_clusters(rule, samples),
        }
    }

    pub fn find_outlying_nodes(
        &mut self,
        query: &Query<'_>,
        rule: &StopRule<'_>,
        outlying_clusters: &OutlyingClusters,
        threshold: f32,
    ) -> Vec<u32> {
        match self {
            Self::Tree(router) => {
                router.find_outlying_nodes(query, rule, outlying_clusters, threshold)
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

    pub fn find_seed_clusters(&mut self, query: &Query<'_>, rule: &StopRule<'_>) -> Vec<u32> {
        match self {
            Self::Tree(router) => router.find_seed_clusters(query, rule),
            Self::Matches(router) => router.find_seed_clusters(query, rule),
        }
    }

    pub fn get_cluster_id(&self, model: &Model, node: u32) -> ClusterId {
        match self {
            Self::Tree(router) => router.get_cluster_id(model, node),
            Self::Matches(router) => router.listing.clusters[node as usize].cluster,
        }
    }
}
