//! Row-major matrices.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    DIMENSION_ALIGNMENT, QuantizedQuery, ScaledCode, kernels, prefetch, quantize_i8, vectorize,
};

/// The processor itself prefetches the rest of a matrix.
const PREFETCH_SIZE_BYTES: usize = 2048;

/// Rows of 8-bit codes, each with its own scale.
#[derive(Clone, Serialize, Deserialize)]
pub struct CodeMatrix {
    dimension: usize,
    scales: Vec<f32>,
    codes: Vec<i8>,
    /// The sum of each code, for instructions that multiply unsigned by signed bytes.
    sums: Vec<i32>,
}

/// Consecutive rows of a [`CodeMatrix`].
pub(crate) struct Tile<'a> {
    pub first_row: usize,
    pub scales: &'a [f32],
    pub codes: &'a [i8],
    pub sums: &'a [i32],
}

impl CodeMatrix {
    /// Codes will have `dimension` values, padded to the alignment.
    pub fn new(dimension: usize) -> Self {
        let dimension = dimension.next_multiple_of(DIMENSION_ALIGNMENT);
        Self { dimension, scales: Vec::new(), codes: Vec::new(), sums: Vec::new() }
    }

    pub fn quantize(rows: &[f32], dimension: usize) -> Self {
        let (row_count, padded_dimension) =
            (rows.len() / dimension, dimension.next_multiple_of(DIMENSION_ALIGNMENT));
        let mut codes = vec![0; row_count * padded_dimension];
        let pairs = rows.chunks_exact(dimension).zip(codes.chunks_exact_mut(padded_dimension));
        let scales = pairs.map(|(row, code)| quantize_i8(row, code)).collect();
        let sums = codes.chunks_exact(padded_dimension).map(sum_code).collect();
        Self { dimension: padded_dimension, scales, codes, sums }
    }

    pub fn push(&mut self, row: ScaledCode<'_>) {
        assert_eq!(row.code.len(), self.dimension);
        self.scales.push(row.scale);
        self.codes.extend_from_slice(row.code);
        self.sums.push(sum_code(row.code));
    }

    /// Replaces all rows by `rows` of `source`.
    #[inline(always)]
    pub fn gather_rows(&mut self, source: &Self, rows: impl ExactSizeIterator<Item = usize>) {
        self.dimension = source.dimension;
        self.scales.resize(rows.len(), 0.0);
        self.sums.resize(rows.len(), 0);
        self.codes.resize(rows.len() * self.dimension, 0);
        for (index, (code, row)) in
            self.codes.chunks_exact_mut(self.dimension).zip(rows).enumerate()
        {
            (self.scales[index], self.sums[index]) = (source.scales[row], source.sums[row]);
            let chunks = source.locate_row(row).0.as_chunks::<DIMENSION_ALIGNMENT>().0;
            code.as_chunks_mut().0.iter_mut().zip(chunks).for_each(|(to, from)| *to = *from);
        }
    }

    /// The length of a code.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    pub fn clear(&mut self) {
        self.scales.clear();
        self.codes.clear();
        self.sums.clear();
    }

    pub fn compute_half_squared_norms(&self) -> Vec<f32> {
        (0..self.get_row_count())
            .map(|row| self.get_row(row).compute_squared_norm() / 2.0)
            .collect()
    }

    pub(crate) fn iterate_tiles(
        &self,
        rows: Range<usize>,
        max_row_count: usize,
    ) -> impl Iterator<Item = Tile<'_>> {
        rows.clone().step_by(max_row_count).map(move |start| {
            let end = rows.end.min(start + max_row_count);
            Tile {
                first_row: start,
                scales: &self.scales[start..end],
                codes: &self.codes[start * self.dimension..end * self.dimension],
                sums: &self.sums[start..end],
            }
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.scales.len()
    }

    /// Checks a deserialized matrix.
    pub fn has_shape(&self, row_count: usize, dimension: usize) -> bool {
        (self.dimension, self.scales.len(), self.sums.len()) == (dimension, row_count, row_count)
            && self.codes.len() == row_count * dimension
    }

    pub fn get_size_bytes(&self) -> usize {
        self.codes.len() + size_of_val(self.scales.as_slice()) + size_of_val(self.sums.as_slice())
    }

    #[inline]
    pub fn get_row(&self, row: usize) -> ScaledCode<'_> {
        let (code, &scale) = self.locate_row(row);
        ScaledCode { scale, code }
    }

    /// The code and the scale of `row`, of which it reads neither.
    #[inline]
    pub fn locate_row(&self, row: usize) -> (&[i8], &f32) {
        (&self.codes[row * self.dimension..][..self.dimension], &self.scales[row])
    }

    /// Starts to load what [`Self::multiply`] reads first of `rows`.
    #[inline]
    pub fn prefetch(&self, rows: Range<usize>) {
        let size_bytes = PREFETCH_SIZE_BYTES.min(rows.len() * self.dimension);
        prefetch(bytemuck::cast_slice(&self.codes[rows.start * self.dimension..][..size_bytes]));
        prefetch(bytemuck::cast_slice(&self.scales[rows]));
    }

    /// Writes the integer product of `query` with the code of each of `rows`, and returns their scales.
    #[inline]
    pub fn multiply_codes(
        &self,
        query: &QuantizedQuery,
        rows: Range<usize>,
        products: &mut [i32],
    ) -> &[f32] {
        query.multiply_rows(
            &self.codes[rows.start * self.dimension..rows.end * self.dimension],
            products,
        );
        &self.scales[rows]
    }

    /// Writes the dot product of `query` with the rows from `first_row` on.
    pub fn multiply(&self, query: &QuantizedQuery, first_row: usize, products: &mut [f32]) {
        let rows = first_row..first_row + products.len();
        let scales = self.multiply_codes(query, rows, bytemuck::cast_slice_mut(products));
        let query_scale = query.get_scale();
        vectorize(
            #[inline(always)]
            || {
                for (product, scale) in products.iter_mut().zip(scales) {
                    *product = product.to_bits() as i32 as f32 * query_scale * scale;
                }
            },
        );
    }
}

fn sum_code(code: &[i8]) -> i32 {
    // A sum of unsigned bytes vectorizes to one instruction for 64 of them.
    let sum_chunk = |chunk: &[i8; 64]| -> i32 {
        chunk.iter().map(|&value| i32::from(value as u8 ^ 0x80)).sum::<i32>() - 64 * 0x80
    };
    vectorize(
        #[inline(always)]
        || code.as_chunks().0.iter().map(sum_chunk).sum(),
    )
}

/// The mean of the rows, accumulated in `f64`. There must be at least one.
pub fn compute_mean(rows: &[f32], dimension: usize) -> Vec<f32> {
    compute_row_mean(rows.chunks_exact(dimension), dimension)
}

pub(crate) fn compute_row_mean<'a>(
    rows: impl ExactSizeIterator<Item = &'a [f32]>,
    dimension: usize,
) -> Vec<f32> {
    let (mut sums, weight) = (vec![0.0; dimension], 1.0 / rows.len() as f64);
    vectorize(
        #[inline(always)]
        || {
            for row in rows {
                add_point(&mut sums, row, 1.0);
            }
            sums.iter().map(|sum| (sum * weight) as f32).collect()
        },
    )
}

/// Adds `weight` times `point` to the start of `sums`.
#[inline(always)]
pub(crate) fn add_point(sums: &mut [f64], point: &[f32], weight: f64) {
    for (sum, &value) in sums.iter_mut().zip(point) {
        *sum += weight * f64::from(value);
    }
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
