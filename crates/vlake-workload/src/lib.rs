//! Test data, ground truth and the checked live load.
//!
//! A row's id is its row number. Nothing here shares code with vlake's search, so that a defect
//! in a kernel cannot cancel out in a recall measurement.
//!
//! ```
//! use vlake_core::Metric;
//! use vlake_workload::{Generator, GroundTruth, Stream};
//!
//! let generator = Generator::new(7, 64);
//! let rows = generator.generate_rows(Stream::Base, 0..5000);
//! let queries = generator.generate_rows(Stream::CrossModalQuery, 0..20);
//! let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_query, _id| true);
//! assert_eq!(truth.compute_recall(3, truth.get_ids(3)), 1.0);
//! ```

mod dataset;
mod generator;
mod ground_truth;
#[cfg(feature = "live")]
pub mod live;
pub mod npy;

pub use dataset::{Dataset, QueryClass, RowSource};
pub use generator::{CHUNK_ROW_COUNT, Generator, Stream};
pub use ground_truth::{GroundTruth, compute_distance};
pub use ndarray;

/// One vector in each row, in row-major order: `as_slice` always succeeds.
pub type Vectors = ndarray::Array2<f32>;
