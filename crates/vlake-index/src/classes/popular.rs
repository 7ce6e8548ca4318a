//! Single queries with so many copies that a class treats them apart from its strata.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_vector::compute_squared_distance;

/// A query, and the vectors around it that count as its copies.
#[derive(Clone, Serialize, Deserialize)]
pub struct QueryRegion {
    /// See [`super::normalize_query`].
    pub vector: Arc<[f32]>,
    /// It comes from the searches that had the results of `vector`.
    pub max_squared_distance: f32,
}

impl QueryRegion {
    pub fn contains(&self, vector: &[f32]) -> bool {
        is_within_distance(&self.vector, vector, self.max_squared_distance)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PopularQueries {
    /// No stratum admits them, so each has an effort that was measured for it. Oldest first.
    pub measured: Vec<(QueryRegion, f32)>,
    /// No effort finds their neighbors, so they are conservative although a stratum admits them. Oldest first.
    pub excluded: Vec<QueryRegion>,
}

impl PopularQueries {
    pub fn find_effort(&self, vector: &[f32]) -> Option<f32> {
        self.measured.iter().find(|(region, _)| region.contains(vector)).map(|(_, effort)| *effort)
    }

    pub fn is_excluded(&self, vector: &[f32]) -> bool {
        self.excluded.iter().any(|region| region.contains(vector))
    }

    pub(super) fn count_vectors(&self) -> usize {
        self.measured.len() + self.excluded.len()
    }

    pub(super) fn is_consistent(&self, dimension: usize) -> bool {
        let mut regions = self.measured.iter().map(|(region, _)| region).chain(&self.excluded);
        regions.all(|region| region.vector.len() == dimension)
            && self.measured.iter().all(|(_, effort)| *effort > 0.0)
    }
}

pub(super) fn is_within_distance(left: &[f32], right: &[f32], max_squared_distance: f32) -> bool {
    // Most pairs exceed the limit in their first dimensions.
    const CHUNK_LENGTH: usize = 128;
    let mut sum = 0.0;
    left.chunks(CHUNK_LENGTH).zip(right.chunks(CHUNK_LENGTH)).all(|(left, right)| {
        sum += compute_squared_distance(left, right);
        sum <= max_squared_distance
    })
}
