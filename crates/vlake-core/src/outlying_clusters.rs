//! The clusters of a generation that hold rows far outside their trained radius, or longer than their other rows.

use serde::{Deserialize, Serialize};

/// Bounds the clusters that a search opens for this reason, and the size of a log entry.
const MAX_CLUSTER_COUNT: usize = 256;
/// Earlier releases listed only this many.
const MIN_LONG_LIST_LENGTH: usize = 16;

/// Under dot, such a row can be the best result of a query that its cluster's centroid does not attract.
/// Only the farthest are listed, and they stay listed when their rows are deleted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutlyingClusters {
    /// Each cluster's id and the largest distance of its rows beyond the radius, farthest first.
    distances: Vec<(u32, f32)>,
}

impl OutlyingClusters {
    pub fn iter(&self) -> impl Iterator<Item = (u32, f32)> {
        self.distances.iter().copied()
    }

    /// If so, the conservative path assumes that any other cluster has such a row too.
    pub fn is_long(&self) -> bool {
        self.distances.len() >= MIN_LONG_LIST_LENGTH
    }
}

impl Extend<(u32, f32)> for OutlyingClusters {
    /// The result does not depend on the order of the items, nor on how they are divided among calls.
    fn extend<I: IntoIterator<Item = (u32, f32)>>(&mut self, distances: I) {
        let list = &mut self.distances;
        list.extend(distances);
        list.sort_by(|left, right| left.0.cmp(&right.0).then(right.1.total_cmp(&left.1)));
        list.dedup_by_key(|(cluster, _)| *cluster);
        list.sort_by(|left, right| right.1.total_cmp(&left.1));
        list.truncate(MAX_CLUSTER_COUNT);
    }
}

impl FromIterator<(u32, f32)> for OutlyingClusters {
    fn from_iter<I: IntoIterator<Item = (u32, f32)>>(distances: I) -> Self {
        let mut clusters = Self::default();
        clusters.extend(distances);
        clusters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_keeps_the_largest_distance_of_the_farthest_clusters() {
        let mut clusters: OutlyingClusters = (0..400).map(|id| (id, id as f32)).collect();
        clusters.extend([(3, 500.0), (399, 1.0), (3, 450.0)]);
        let expected = [(3, 500.0)].into_iter().chain((145..400).rev().map(|id| (id, id as f32)));
        assert!(clusters.iter().eq(expected));
    }
}
