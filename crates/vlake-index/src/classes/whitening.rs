//! The full-rank Mahalanobis distance. A few rare directions separate an unusual query from a class, so a covariance of
//! lower rank would admit it.

use serde::{Deserialize, Serialize};
use vlake_vector::{CodeMatrix, DIMENSION_ALIGNMENT, QuantizedQuery, compute_dot};

/// Added to each conditional variance, relative to the mean variance of a dimension.
const VARIANCE_REGULARIZATION: f32 = 0.01;

/// The inverse of the Cholesky factor of a covariance, up to a constant factor.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Whitening(CodeMatrix);

impl Whitening {
    /// `vectors` have the `mean`, and the positive mean squared distance `variance` from it.
    pub fn fit(vectors: &[&[f32]], mean: &[f32], variance: f32) -> Self {
        let (dimension, scale) = (mean.len(), variance.sqrt().recip());
        let list_offsets =
            |axis: usize| Vec::from_iter(vectors.iter().map(|it| (it[axis] - mean[axis]) * scale));
        let columns = Vec::from_iter((0..dimension).map(list_offsets));
        let added_variance = VARIANCE_REGULARIZATION * vectors.len() as f32 / dimension as f32;
        let (mut matrix, mut covariances) = (vec![0.0; dimension * dimension], Vec::new());
        for (axis, column) in columns.iter().enumerate() {
            covariances.clear();
            covariances.extend(columns[..axis].iter().map(|other| compute_dot(column, other)));
            let (earlier_rows, rows) = matrix.split_at_mut(axis * dimension);
            let (row, mut residual_variance) = (&mut rows[..=axis], compute_dot(column, column));
            row[axis] = 1.0;
            for (earlier_axis, earlier_row) in earlier_rows.chunks_exact(dimension).enumerate() {
                let earlier_row = &earlier_row[..=earlier_axis];
                let factor = compute_dot(earlier_row, &covariances[..=earlier_axis]);
                row.iter_mut().zip(earlier_row).for_each(|(value, other)| *value -= factor * other);
                residual_variance -= factor * factor;
            }
            let weight = (residual_variance.max(0.0) + added_variance).sqrt().recip();
            row.iter_mut().for_each(|value| *value *= weight);
        }
        matrix.iter_mut().for_each(|value| *value *= scale);
        Self(CodeMatrix::quantize(&matrix, dimension))
    }

    pub fn has_dimension(&self, dimension: usize) -> bool {
        self.0.has_shape(dimension, dimension.next_multiple_of(DIMENSION_ALIGNMENT))
    }

    pub fn compute_distance(&self, vector: &[f32], mean: &[f32]) -> f32 {
        let mut offset = Vec::from_iter(vector.iter().zip(mean).map(|(value, mean)| value - mean));
        offset.resize(mean.len().next_multiple_of(DIMENSION_ALIGNMENT), 0.0);
        let mut coordinates = vec![0.0; mean.len()];
        self.0.multiply(&QuantizedQuery::new(&offset), 0, &mut coordinates);
        compute_dot(&coordinates, &coordinates).sqrt()
    }
}
