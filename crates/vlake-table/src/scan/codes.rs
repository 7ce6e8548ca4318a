//! The 8-bit form of a data file's rows, which is also the content of its file index.
//!
//! A row's *point* is its vector, normalized under cosine. Its *residual* is
//! `(point - center) / unit`, where the center and the unit belong to a block of rows. That keeps
//! the codes precise for offset data, and keeps every `f32` in range for tiny and huge values.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, Metric, Result};
use vlake_vector::{
    DIMENSION_ALIGNMENT, ScaledCode, compute_dot_f64, compute_mean, compute_squared_distance_f64,
    quantize_i8, vectorize,
};

use crate::VectorBatch;
use crate::ids::Ids;

const FILE_INDEX_FORMAT: Format = Format { name: "file index", magic: *b"VLFI", version: 1 };

/// The rows whose mean is the center of a block.
const CENTER_SAMPLE_ROW_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residency {
    /// About 1 byte a dimension. A search leaves a few rows to `Reader::read_vectors`.
    Codes,
    /// About 5 bytes a dimension. A search needs no read.
    CodesAndVectors,
}

/// A data file in memory, for `ExactSearch::scan_file`.
pub struct LoadedFile {
    pub(crate) blocks: Vec<CodeBlock>,
}

/// Consecutive rows.
#[derive(Serialize, Deserialize)]
pub(crate) struct CodeBlock {
    pub first_row: u32,
    pub ids: Ids,
    pub center: Vec<f32>,
    pub center_norm: f64,
    /// No residual has a norm much above 2.
    pub unit: f64,
    /// For each row, `residual ~ scale * code`.
    pub scales: Vec<f32>,
    /// For each row, the norm of the residual.
    pub norms: Vec<f32>,
    /// For each row, the norm of `residual - scale * code`.
    pub errors: Vec<f32>,
    /// Row-major `i8` values, each row padded to a multiple of [`DIMENSION_ALIGNMENT`].
    pub codes: Bytes,
    #[serde(skip)]
    pub vectors: Option<Vec<f32>>,
}

impl Residency {
    /// The size of a loaded row, apart from the text of a string id.
    pub fn get_row_size_bytes(self, dimension: usize) -> usize {
        let vector_size_bytes = if self == Self::Codes { 0 } else { dimension * size_of::<f32>() };
        let factors_size_bytes = 3 * size_of::<f32>();
        get_code_size_bytes(dimension) + factors_size_bytes + size_of::<i64>() + vector_size_bytes
    }
}

pub(crate) fn get_code_size_bytes(dimension: usize) -> usize {
    dimension.next_multiple_of(DIMENSION_ALIGNMENT)
}

impl LoadedFile {
    pub fn get_size_bytes(&self) -> usize {
        let measure_block = |block: &CodeBlock| {
            let vector_value_count = block.vectors.as_ref().map_or(0, Vec::len);
            let float_count = block.center.len() + 3 * block.scales.len() + vector_value_count;
            let fixed_size_bytes = size_of::<CodeBlock>() + block.ids.get_size_bytes();
            fixed_size_bytes + block.codes.len() + float_count * size_of::<f32>()
        };
        size_of::<Self>() + self.blocks.iter().map(measure_block).sum::<usize>()
    }

    pub(crate) fn encode_index(&self) -> Bytes {
        FILE_INDEX_FORMAT.encode(&self.blocks)
    }

    pub(crate) fn decode_index(index: &[u8], dimension: usize, row_count: u32) -> Result<Self> {
        let blocks: Vec<CodeBlock> = FILE_INDEX_FORMAT.decode(index)?;
        let mut row_end = 0;
        let are_blocks_consistent = blocks.iter().all(|block| {
            let count = block.ids.len();
            let first_row = std::mem::replace(&mut row_end, block.first_row as usize + count);
            block.first_row as usize == first_row
                && block.ids.is_consistent()
                && block.center.len() == dimension
                && block.codes.len() == count * get_code_size_bytes(dimension)
                && [&block.scales, &block.norms, &block.errors].map(Vec::len) == [count; 3]
        });
        if !are_blocks_consistent || row_end != row_count as usize {
            return Err(Error::corrupt("file index does not match its data file"));
        }
        Ok(Self { blocks })
    }
}

impl CodeBlock {
    pub fn encode(metric: Metric, batch: VectorBatch, residency: Residency) -> Self {
        let dimension = batch.get_dimension();
        let VectorBatch { rows, ids, vectors, .. } = batch;
        let mut sample = Vec::new();
        for vector in vectors.chunks_exact(dimension).take(CENTER_SAMPLE_ROW_COUNT) {
            let factor = get_point_factor(metric, vector);
            sample.extend(vector.iter().map(|&value| (f64::from(value) * factor) as f32));
        }
        let center = compute_mean(&sample, dimension);
        let unit = if metric == Metric::Cosine { 1.0 } else { measure_radius(&vectors, &center) };

        let code_size_bytes = get_code_size_bytes(dimension);
        let mut codes = vec![0; rows.len() * code_size_bytes];
        let [mut scales, mut norms, mut errors] = [(); 3].map(|()| Vec::with_capacity(rows.len()));
        let mut residual = vec![0.0; dimension];
        let code_rows = bytemuck::cast_slice_mut(&mut codes).chunks_exact_mut(code_size_bytes);
        for (vector, code) in vectors.chunks_exact(dimension).zip(code_rows) {
            subtract_center(
                vector,
                get_point_factor(metric, vector),
                &center,
                1.0 / unit,
                &mut residual,
            );
            let scale = quantize_i8(&residual, code);
            scales.push(scale);
            norms.push(compute_dot_f64(&residual, &residual).sqrt() as f32);
            ScaledCode { scale, code }.negate().add_to(&mut residual);
            errors.push(compute_dot_f64(&residual, &residual).sqrt() as f32);
        }
        Self {
            first_row: rows.start,
            ids,
            center_norm: compute_dot_f64(&center, &center).sqrt(),
            center,
            unit,
            scales,
            norms,
            errors,
            codes: codes.into(),
            vectors: (residency == Residency::CodesAndVectors).then_some(vectors),
        }
    }
}

/// Turns `vector` into its point.
pub(crate) fn get_point_factor(metric: Metric, vector: &[f32]) -> f64 {
    match metric {
        Metric::Cosine => 1.0 / compute_dot_f64(vector, vector).sqrt(),
        Metric::L2 | Metric::Dot => 1.0,
    }
}

/// The largest distance from `center` to a row, or a tiny value if all rows equal it.
fn measure_radius(vectors: &[f32], center: &[f32]) -> f64 {
    let rows = vectors.chunks_exact(center.len());
    let squared_distances = rows.map(|vector| compute_squared_distance_f64(vector, center));
    squared_distances.fold(1e-100, f64::max).sqrt()
}

/// Writes `(vector * vector_factor - center) * output_factor`, which is computed in `f64`.
pub(crate) fn subtract_center(
    vector: &[f32],
    vector_factor: f64,
    center: &[f32],
    output_factor: f64,
    output: &mut [f32],
) {
    vectorize(
        #[inline(always)]
        || {
            for ((output, &value), &center) in output.iter_mut().zip(vector).zip(center) {
                let difference = f64::from(value) * vector_factor - f64::from(center);
                *output = (difference * output_factor) as f32;
            }
        },
    );
}
