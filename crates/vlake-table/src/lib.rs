//! Data files: ingest, validation, streaming reads and the exact scan.
//!
//! - [`Writer`] turns a request into Parquet, validates it, stages it and commits it. Uploaded and
//!   registered files pass the same validation (`inspect`), which records each file's checksums and
//!   page positions in the catalog (`layout`).
//! - [`Reader`] uses that layout for verified streaming reads and point reads.
//! - [`ExactSearch`] scans the files that no index covers.
//! - [`GroundTruth`] holds the exact neighbors of the queries that measure recall.
//!
//! docs/format/table.md specifies the stored objects.

mod errors;
mod ground_truth;
mod ids;
mod inspect;
mod layout;
mod options;
mod page;
mod read;
mod scan;
mod write;

pub use ground_truth::{GroundTruth, NeighborScan, TestQuery};
pub use ids::MAX_ID_SIZE_BYTES;
pub use inspect::validate_vector;
pub use options::TableOptions;
pub use read::{EncodedBatch, FileSearch, Reader, RowFilter, RowStream, VectorBatch};
pub use scan::{
    DistanceFunction, ExactResult, ExactSearch, LoadedFile, Residency, merge_neighbors,
};
pub use vlake_core::RowFormat;
pub use write::{Write, WriteObserver, WriteOutcome, Writer, validate_rows};
