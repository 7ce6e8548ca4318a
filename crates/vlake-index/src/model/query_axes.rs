//! Learns the directions in which queries share an offset that rows lack, as those of another modality do.
//!
//! A code's error in a score is proportional to the norms of the row's residual and of the query. The
//! scan space multiplies rows by a weight along such an axis, and divides queries by it. Scores stay the
//! same, and the offset no longer multiplies the error. See journal/query-axes.md.

use vlake_vector::{compute_dot, compute_principal_axes, measure_axis_variances};

/// The offset, and under cosine the direction in which it turns as a query is lengthened.
const MAX_AXIS_COUNT: usize = 2;
const MIN_QUERY_COUNT: usize = 32;
/// Queries with a higher cosine are repetitions of one, whose direction is no axis of a class.
const MAX_DISTINCT_COSINE: f32 = 0.97;
/// An axis needs this times the rows' share of the variance in the queries, and this squared weight.
const MIN_SHARE_RATIO: f32 = 5.0;
const MIN_SQUARED_WEIGHT: f32 = 4.0;
const MAX_SQUARED_WEIGHT: f32 = 64.0;
/// An axis may raise the variance of the error of every other query by this share.
const MAX_ADDED_VARIANCE: f32 = 0.06;

pub(super) struct WeightedAxis {
    /// A unit vector of the point space.
    pub direction: Vec<f32>,
    pub squared_weight: f32,
}

/// Each of `queries` has the points of one query at some lengths. `residuals` are row-major unit vectors.
pub(super) fn learn_query_axes(
    mut queries: Vec<Vec<Vec<f32>>>,
    residuals: &[f32],
    seed: u64,
) -> Vec<WeightedAxis> {
    for point in queries.iter_mut().flatten() {
        let norm = compute_dot(point, point).sqrt().max(f32::MIN_POSITIVE);
        point.iter_mut().for_each(|value| *value /= norm);
    }
    let mut distinct: Vec<Vec<Vec<f32>>> = Vec::new();
    for query in queries {
        if distinct.iter().all(|other| compute_dot(&other[0], &query[0]) < MAX_DISTINCT_COSINE) {
            distinct.push(query);
        }
    }
    if distinct.len() < MIN_QUERY_COUNT {
        return Vec::new();
    }
    let (dimension, points) = (distinct[0][0].len(), distinct.concat());
    let axes = compute_principal_axes(&points.concat(), dimension, MAX_AXIS_COUNT, seed);
    let row_variances = measure_axis_variances(residuals, &axes, dimension);
    let create_axis = |(direction, row_variance): (&[f32], f32)| {
        let row_share = (row_variance / (residuals.len() / dimension) as f32).max(1e-6);
        let shares = points.iter().map(|point| compute_dot(point, direction).powi(2));
        let mean_share = shares.clone().sum::<f32>() / points.len() as f32;
        // The queries that have the offset count most, because they are the costly ones.
        let share =
            shares.map(|share| share * share).sum::<f32>() / points.len() as f32 / mean_share;
        // This minimizes the product of the two squared norms.
        let best = (share * (1.0 - row_share) / (row_share * (1.0 - share).max(1e-6))).sqrt();
        let squared_weight = best.min(1.0 + MAX_ADDED_VARIANCE / row_share).min(MAX_SQUARED_WEIGHT);
        (mean_share >= MIN_SHARE_RATIO * row_share && squared_weight >= MIN_SQUARED_WEIGHT)
            .then(|| WeightedAxis { direction: direction.to_vec(), squared_weight })
    };
    axes.chunks_exact(dimension).zip(row_variances).filter_map(create_axis).collect()
}
