//! Notices a filter whose matches are *remote*: few of them lie around the query, and most elsewhere.
//!
//! The few are the rows of their clusters that least resemble the query, so the ranks of their clusters say little, and
//! the rank rule stops far too early. Nothing in the opened clusters tells such a filter from one with few matches
//! overall. So a search also opens a sample of all clusters. See journal/bugs/recall/filters-share-a-stratum.md.

use vlake_core::OutlyingClusters;

use crate::ClusterId;
use crate::search::round_filter::MatchCount;

const SAMPLED_CLUSTER_COUNT: usize = 32;
/// The matches are remote if they are this many times as frequent elsewhere as in the nearest clusters, beyond this
/// many standard deviations.
const MIN_SHARE_RATIO: f32 = 1.5;
const NOISE_DEVIATION_COUNT: f32 = 3.0;
/// As [`MIN_SHARE_RATIO`], for the counts of a listing, which also vary with the clusters' sizes.
const MIN_COUNT_RATIO: f32 = 2.0;

/// The default is that of a search without a filter, or with a listing.
#[derive(Default)]
pub(super) struct RemoteMatchTest {
    /// The share of matches in the clusters of the first round, and about how many rows those have.
    seed: Option<(f32, f32)>,
    /// Whether a round was sparse or skewed.
    pub needs_sample: bool,
    /// Ascending. It is empty until a round opens the sample.
    sampled_clusters: Vec<ClusterId>,
    pub is_remote: bool,
}

impl RemoteMatchTest {
    pub fn for_seed(share: f32, row_count: f32) -> Self {
        Self { seed: Some((share, row_count)), ..Self::default() }
    }

    /// Returns the clusters that the next round must open, at most once. They are evenly spaced, from `first_cluster` on.
    pub fn choose_sample(
        &mut self,
        cluster_count: usize,
        first_cluster: ClusterId,
    ) -> Option<OutlyingClusters> {
        self.seed
            .filter(|_| self.needs_sample && self.sampled_clusters.is_empty() && !self.is_remote)?;
        let stride = cluster_count.div_ceil(SAMPLED_CLUSTER_COUNT);
        let clusters = (first_cluster as usize % stride..cluster_count).step_by(stride);
        self.sampled_clusters = clusters.map(|cluster| cluster as ClusterId).collect();
        Some(self.sampled_clusters.iter().map(|&cluster| (cluster, f32::INFINITY)).collect())
    }

    /// Takes the `counts` of a later round, whose clusters have the mean `share` of matches.
    pub fn add_round(&mut self, share: f32, counts: &[MatchCount]) {
        let Some((seed_share, seed_row_count)) = self.seed else { return };
        let is_sampled =
            |it: &&MatchCount| self.sampled_clusters.binary_search(&it.cluster).is_ok();
        let sampled_sum: f32 = counts.iter().filter(is_sampled).map(|it| it.base_share).sum();
        let share = share.max(sampled_sum / self.sampled_clusters.len().max(1) as f32);
        let max_seed_share = seed_share + NOISE_DEVIATION_COUNT * (share / seed_row_count).sqrt();
        self.is_remote |= share > MIN_SHARE_RATIO * max_seed_share;
    }

    /// Takes the mean matches of the nearest listed clusters, and those of all.
    pub fn add_listing(&mut self, near_match_count: f32, mean_match_count: f32) {
        self.is_remote |= mean_match_count > MIN_COUNT_RATIO * near_match_count;
    }
}
