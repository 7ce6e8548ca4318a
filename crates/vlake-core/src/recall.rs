//! The definition of recall, which the product, its tests and its benchmarks share.

use crate::Metric;

/// The typical largest cosine distance between two `f32` roundings of one direction.
const COSINE_RESOLUTION: f64 = (f32::EPSILON * f32::EPSILON) as f64 / 4.0;

impl Metric {
    /// The largest distance that ties with `distance`: rounding to `f32` could hide the difference.
    pub fn compute_tie_limit(self, distance: f64) -> f64 {
        let resolution = if self == Self::Cosine { COSINE_RESOLUTION } else { 0.0 };
        distance + distance.abs() * f64::from(f32::EPSILON) + resolution
    }

    /// The share of the true `k` nearest rows that a search has matched with rows as near.
    ///
    /// `expected_distances` are those of the true neighbors, nearest first, and `result_distances`
    /// the exact distances of the search's distinct results. Without any true neighbor, recall is 1.
    pub fn compute_recall(
        self,
        k: usize,
        expected_distances: impl IntoIterator<Item = f64>,
        result_distances: impl IntoIterator<Item = f64>,
    ) -> f64 {
        let last = (1..=k).zip(expected_distances).last();
        let Some((expected_count, max_distance)) = last else { return 1.0 };
        let tie_limit = self.compute_tie_limit(max_distance);
        let hits = result_distances.into_iter().filter(|distance| *distance <= tie_limit);
        hits.count().min(expected_count) as f64 / expected_count as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tie_is_relative_to_the_distance_at_any_scale_and_sign() {
        for (metric, distance) in [(Metric::L2, 1e-60), (Metric::L2, 1e70), (Metric::Dot, -4e12)] {
            let compute_recall = |relative_excess: f64| {
                let result_distance = distance + relative_excess * f64::abs(distance);
                metric.compute_recall(1, [distance], [result_distance])
            };
            assert_eq!((compute_recall(1e-7), compute_recall(2e-7)), (1.0, 0.0));
        }
    }

    #[test]
    fn recall_is_a_share_of_the_rows_that_exist() {
        assert_eq!(Metric::L2.compute_recall(2, [1.0, 2.0, 3.0], [1.0, 3.0]), 0.5);
        assert_eq!(Metric::L2.compute_recall(10, [1.0, 2.0], [2.0]), 0.5);
        assert_eq!(Metric::L2.compute_recall(10, [], []), 1.0);
    }
}
