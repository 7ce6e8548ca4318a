//! The full-rank Mahalanobis distance. A few rare directions separate an unusual query from a class, so a covariance of
//! lower rank would admit it.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_vector::{CodeMatrix, DIMENSION_ALIGNMENT, QuantizedQuery, compute_dot};

/// Added to each conditional variance, relative to the mean variance of a dimension.
const VARIANCE_REGULARIZATION: f32 = 0.01;
/// The covariance is block-diagonal with blocks of this many dimensions, so its size is linear beyond that.
const BLOCK_DIMENSION: usize = 1024;
/// The triangular factor of a block is stored in bands of this many rows, without the zeros to their right.
const BAND_ROW_COUNT: usize = 128;

/// The bands of the inverse of the Cholesky factor of a covariance, up to a constant factor.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Whitening(Arc<[CodeMatrix]>);

/// The rows and the columns of each band.
fn list_bands(dimension: usize) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
    (0..dimension).step_by(BAND_ROW_COUNT).map(move |start| {
        let end = dimension.min(start + BAND_ROW_COUNT);
        (start..end, start - start % BLOCK_DIMENSION..end)
    })
}

/// Returns the row-major inverse Cholesky factor of the products of `columns`, with `added_variance` on their diagonal.
fn invert_cholesky_factor(columns: &[Vec<f32>], added_variance: f32) -> Vec<f32> {
    let dimension = columns.len();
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
    matrix
}

impl Whitening {
    /// `vectors` have the `mean`, and the positive mean squared distance `variance` from it.
    pub fn fit(vectors: &[&[f32]], mean: &[f32], variance: f32) -> Self {
        let (dimension, scale) = (mean.len(), variance.sqrt().recip());
        let list_offsets =
            |axis: usize| Vec::from_iter(vectors.iter().map(|it| (it[axis] - mean[axis]) * scale));
        let added_variance = VARIANCE_REGULARIZATION * vectors.len() as f32 / dimension as f32;
        let (mut block, mut block_dimension) = (Vec::new(), 0);
        let create_band = |(rows, columns): (Range<usize>, Range<usize>)| {
            if rows.start == columns.start {
                block_dimension = BLOCK_DIMENSION.min(dimension - rows.start);
                let axes = rows.start..rows.start + block_dimension;
                block =
                    invert_cholesky_factor(&Vec::from_iter(axes.map(list_offsets)), added_variance);
            }
            let block_rows = block.chunks_exact(block_dimension).skip(rows.start - columns.start);
            let values = block_rows.take(rows.len()).flat_map(|row| &row[..columns.len()]);
            CodeMatrix::quantize(&Vec::from_iter(values.map(|it| it * scale)), columns.len())
        };
        Self(list_bands(dimension).map(create_band).collect())
    }

    pub fn has_dimension(&self, dimension: usize) -> bool {
        self.0.len() == list_bands(dimension).count()
            && self.0.iter().zip(list_bands(dimension)).all(|(band, (rows, columns))| {
                band.has_shape(rows.len(), columns.len().next_multiple_of(DIMENSION_ALIGNMENT))
            })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.iter().map(CodeMatrix::get_size_bytes).sum()
    }

    /// What isotropic noise with a norm of 1 adds to a squared distance, on average.
    pub fn compute_noise_gain(&self, dimension: usize) -> f32 {
        let half_squared_norms = self.0.iter().flat_map(CodeMatrix::compute_half_squared_norms);
        2.0 * half_squared_norms.sum::<f32>() / dimension as f32
    }

    pub fn compute_distance(&self, vector: &[f32], mean: &[f32]) -> f32 {
        let offset = Vec::from_iter(vector.iter().zip(mean).map(|(value, mean)| value - mean));
        let measure_band =
            |(band, (rows, columns)): (&CodeMatrix, (Range<usize>, Range<usize>))| {
                let coordinates = &mut [0.0; BAND_ROW_COUNT][..rows.len()];
                band.multiply(&QuantizedQuery::new(&offset[columns]), 0, coordinates);
                compute_dot(coordinates, coordinates)
            };
        self.0.iter().zip(list_bands(mean.len())).map(measure_band).sum::<f32>().sqrt()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn whitening_of_many_dimensions_has_a_linear_size_and_finds_outliers_in_each_block() {
        const DIMENSION: usize = 2 * BLOCK_DIMENSION + 70;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        // Each vector repeats eight values.
        let mut draw_vector = || {
            let values: [f32; 8] = std::array::from_fn(|_| rng.random_range(-1.0..1.0));
            Vec::from_iter(values.into_iter().cycle().take(DIMENSION))
        };
        let (vectors, mean) = (Vec::from_iter((0..64).map(|_| draw_vector())), [0.0; DIMENSION]);
        let rows = Vec::from_iter(vectors.iter().map(Vec::as_slice));
        let whitening = Whitening::fit(&rows, &mean, DIMENSION as f32 / 3.0);
        assert!(whitening.has_dimension(DIMENSION) && !whitening.has_dimension(DIMENSION + 64));
        assert!(whitening.get_size_bytes() < 600 * DIMENSION);
        let usual = draw_vector();
        for axis in [5, BLOCK_DIMENSION + 300, DIMENSION - 1] {
            let mut outlier = usual.clone();
            outlier[axis] += 10.0;
            let [usual, outlier] =
                [&usual, &outlier].map(|it| whitening.compute_distance(it, &mean));
            assert!(outlier > 2.0 * usual, "axis {axis}: {outlier} against {usual}");
        }
    }
}
