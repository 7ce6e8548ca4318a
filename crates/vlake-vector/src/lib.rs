//! Vector arithmetic without I/O: SIMD kernels, quantization, rotation, principal components and
//! k-means.
//!
//! The instruction set is chosen at run time. Search kernels give identical results on all of them,
//! so an answer does not depend on the processor of the node that computed it.

mod distance;
mod float;
mod hits;
#[allow(unsafe_code)]
mod kernels;
mod kmeans;
mod matrix;
mod nearest_lists;
mod panel;
mod principal;
mod quantize;
mod rotation;
mod scan_code;
mod scanner;
mod select;

pub use distance::DistanceFunction;
pub use float::{
    ScaledCode, compute_decoded_dot, compute_decoded_squared_distance, compute_dot,
    compute_dot_f64, compute_fine_squared_distance, compute_scaled_squared_distance_f64,
    compute_squared_distance, compute_squared_distance_f64, get_sort_key, sum_lanes,
};
pub use hits::{Hit, Hits, find_max_lane};
pub use kernels::{InstructionSet, prefetch, prefetch_ends, prefetch_line, vectorize};
pub use kmeans::{Clustering, assign_points, refine_kmeans, train_kmeans, train_small_clusters};
pub use matrix::{CodeMatrix, compute_mean};
pub use nearest_lists::{CentroidRange, NearestLists};
pub use panel::{Match, Panels, ProductBound};
pub use principal::{compute_principal_axes, measure_axis_variances, orthonormalize};
pub use quantize::{QuantizedQuery, find_max_magnitude, quantize_i8, quantize_two_levels};
pub use rotation::Rotation;
pub use scan_code::{BLOCK_ROW_COUNT, Bf16, LookupTables, ScanCodec, ScanJob};
pub use scanner::Scanner;
pub use select::{
    ValueRange, count_greater, count_greater_pairs, find_selection_threshold, list_greater,
    measure_values, select_greater, select_largest, sort_by_integer, visit_bits,
};

/// The length of every code is a multiple of this, so that no kernel has a remainder loop.
pub const DIMENSION_ALIGNMENT: usize = 64;
