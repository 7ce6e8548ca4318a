//! SIMD kernels, quantization, rotation and k-means. No I/O.
#![allow(unused)]

/// Accumulates in `f64`, so that no finite input overflows.
pub fn compute_dot_f64(left: &[f32], right: &[f32]) -> f64 {
    todo!()
}
pub fn compute_squared_distance_f64(left: &[f32], right: &[f32]) -> f64 {
    todo!()
}
/// Codes have a length that is a multiple of this; pad vectors with zeros.
pub const DIMENSION_ALIGNMENT: usize = 64;
/// Writes `round(vector / scale)` to `code`, zero-padded, and returns the scale.
pub fn quantize_i8(vector: &[f32], code: &mut [i8]) -> f32 {
    todo!()
}

/// A vector in 16-bit fixed point, zero-padded, for exact integer products with 8-bit rows.
#[derive(Default)]
pub struct QuantizedQuery {}
impl QuantizedQuery {
    pub fn new(vector: &[f32]) -> Self {
        todo!()
    }
    /// Each component is within `scale / 2` of `scale * value`.
    pub fn get_scale(&self) -> f32 {
        todo!()
    }
    /// Writes the exact integer dot product with each row of the row-major `codes`.
    pub fn multiply_rows(&self, codes: &[i8], products: &mut [i32]) {
        todo!()
    }
}

/// The result of k-means: at most the requested number of clusters, none of them empty.
pub struct Clustering {
    pub centroids: Vec<f32>,
    pub assignments: Vec<u32>,
}
/// Balanced k-means on row-major `points`.
pub fn train_kmeans(
    points: &[f32],
    dimension: usize,
    cluster_count: usize,
    iteration_count: usize,
    seed: u64,
) -> Clustering {
    todo!()
}
/// Returns the index of the nearest centroid for each point.
pub fn assign_points(points: &[f32], centroids: &[f32], dimension: usize) -> Vec<u32> {
    todo!()
}
