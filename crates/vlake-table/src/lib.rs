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

mod arrow_rows;
mod attributes;
mod blocks;
mod dataset;
mod descriptions;
mod errors;
mod foreign_parquet;
mod ground_truth;
mod id_run;
mod ids;
mod inspect;
mod json_arrays;
mod json_text;
mod lake_file;
mod lake_table;
mod layout;
mod legacy;
mod options;
mod page;
mod positions;
mod read;
mod scan;
mod schema;
mod write;

pub use arrow_rows::{ArrowBatch, ArrowRowEncoder};
pub use attributes::{ConstantColumn, create_constant_columns};
pub use dataset::{Partition, is_dataset_file, is_directory, parse_partitions};
pub use foreign_parquet::{ParquetFooter, measure_largest_batch_bytes, measure_largest_page_bytes};
pub use ground_truth::{GroundTruth, NeighborScan, TestQuery};
pub use id_run::{
    IdBranch, IdChild, IdEntry, IdLeaf, IdRunEncoder, IdRunSummary, compute_id_key, select_keys,
};
pub use ids::{MAX_ID_SIZE_BYTES, convert_ids};
pub use inspect::{InputRules, validate_vector};
pub use lake_file::{FieldNames, LakeFile};
pub use lake_table::{
    EnclosingTableProbe, reject_local_table_files, reject_metadata_file, reject_table_files,
};
pub use layout::measure_footer_size_bytes;
pub use options::TableOptions;
pub use positions::RowPositions;
pub use read::{
    ColumnBudgets, ColumnRead, EncodedBatch, FileSearch, Reader, RowFilter, RowStream,
    SurveyBudget, VectorBatch, expand_columns,
};
pub use scan::{
    DistanceFunction, ExactResult, ExactSearch, LoadedFile, Residency, Selection, merge_neighbors,
};
pub use schema::{DeclaredSchema, DeclaredType};
pub use vlake_catalog::{PartitionValue, SourceChange};
pub use vlake_core::RowFormat;
pub use write::{
    AddedFile, AssignedValues, Assignment, AttributeColumns, ColumnTypes, CommitPermit, FileChange,
    NewValues, ParquetSplitter, PurgedFile, RowCounts, StagedCopy, ValidationPeers,
    ValidationRequest, Write, WriteGate, WriteObserver, WriteOptions, Writer, convert_rows,
    is_result_row, parse_new_values, validate_rows,
};
