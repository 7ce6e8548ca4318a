//! The definition of each metric's distance.

use vlake_core::Metric;

use crate::{compute_dot_f64, compute_scaled_squared_distance_f64, compute_squared_distance_f64};

/// Below this, `1 - cos` in `f64` has fewer correct digits than an `f32`.
const MIN_SUBTRACTED_COSINE_DISTANCE: f64 = 1e-6;

/// Exact distances from one query, in `f64`.
pub struct DistanceFunction<'a> {
    pub metric: Metric,
    pub query: &'a [f32],
    pub query_norm: f64,
}

impl<'a> DistanceFunction<'a> {
    pub fn new(metric: Metric, query: &'a [f32]) -> Self {
        Self { metric, query, query_norm: compute_dot_f64(query, query).sqrt() }
    }

    pub fn compute_distance(&self, vector: &[f32]) -> f64 {
        match self.metric {
            Metric::L2 => compute_squared_distance_f64(self.query, vector),
            // Unlike a negation, the subtraction never gives -0.
            Metric::Dot => 0.0 - compute_dot_f64(self.query, vector),
            Metric::Cosine => {
                let norm = compute_dot_f64(vector, vector).sqrt();
                let distance = 1.0 - compute_dot_f64(self.query, vector) / (self.query_norm * norm);
                if distance >= MIN_SUBTRACTED_COSINE_DISTANCE {
                    return distance.min(2.0);
                }
                // Half the squared distance of the unit vectors is equal, and does not cancel.
                let factors = [self.query_norm.recip(), norm.recip()];
                compute_scaled_squared_distance_f64(self.query, vector, factors) / 2.0
            }
        }
    }
}
