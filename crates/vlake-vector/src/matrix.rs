//! Row-major matrices.

use serde::{Deserialize, Serialize};

use crate::{QuantizedQuery, ScaledCode, kernels, quantize_i8, vectorize};

/// Rows of 8-bit codes, each with its own scale.
#[derive(Clone, Serialize, Deserialize)]
pub struct CodeMatrix {
    dimension: usize,
    scales: Vec<f32>,
    codes: Vec<i8>,
}

impl CodeMatrix {
    pub fn quantize(rows: &[f32], dimension: usize) -> Self {
        let mut codes = vec![0; rows.len()];
        let pairs = rows.chunks_exact(dimension).zip(codes.chunks_exact_mut(dimension));
        let scales = pairs.map(|(row, code)| quantize_i8(row, code)).collect();
        Self { dimension, scales, codes }
    }

    pub fn get_row_count(&self) -> usize {
        self.scales.len()
    }

    pub fn get_size_bytes(&self) -> usize {
        self.codes.len() + size_of_val(self.scales.as_slice())
    }

    pub fn get_row(&self, row: usize) -> ScaledCode<'_> {
        let code = &self.codes[row * self.dimension..][..self.dimension];
        ScaledCode { scale: self.scales[row], code }
    }

    /// Writes the dot product of `query` with each row.
    pub fn multiply(&self, query: &QuantizedQuery, products: &mut [f32]) {
        query.multiply_rows(&self.codes, bytemuck::cast_slice_mut(products));
        let query_scale = query.get_scale();
        vectorize(
            #[inline(always)]
            || {
                for (product, scale) in products.iter_mut().zip(&self.scales) {
                    *product = product.to_bits() as i32 as f32 * query_scale * scale;
                }
            },
        );
    }
}

/// The mean of the rows, accumulated in `f64`. There must be at least one.
pub fn compute_mean(rows: &[f32], dimension: usize) -> Vec<f32> {
    let mut sums = vec![0.0; dimension];
    for row in rows.chunks_exact(dimension) {
        sums.iter_mut().zip(row).for_each(|(sum, &value)| *sum += f64::from(value));
    }
    let row_count = (rows.len() / dimension) as f64;
    sums.iter().map(|sum| (sum / row_count) as f32).collect()
}

/// Returns the dot product of each row of `left` with each row of `right`, row-major.
pub(crate) fn multiply_row_pairs(left: &[f32], right: &[f32], dimension: usize) -> Vec<f32> {
    let shape = [left.len() / dimension, dimension, right.len() / dimension];
    kernels::multiply_matrices(shape, (left, [dimension, 1]), (right, [1, dimension]))
}

/// Returns the dot product of each column of `rows` with each column.
pub(crate) fn multiply_column_pairs(rows: &[f32], dimension: usize) -> Vec<f32> {
    let shape = [dimension, rows.len() / dimension, dimension];
    kernels::multiply_matrices(shape, (rows, [1, dimension]), (rows, [dimension, 1]))
}
