//! Data files: ingest, validation, streaming reads and the exact scan.
#![allow(unused)]

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use vlake_core::{
    Environment, FileId, IdType, MemoryBudget, Metric, Neighbor, Result, RowId, RowIdRef,
    SnapshotId,
};
use vlake_storage::Store;

use vlake_catalog::{DataFile, Table, TableSettings};

#[derive(Clone, Debug, Default)]
pub struct TableOptions {}

/// Checks the length, that all values are finite, and that the vector is not zero under cosine.
pub fn validate_vector(settings: &TableSettings, vector: &[f32]) -> Result<()> {
    todo!()
}

/// Reads the data files of one table. Cheap to create and to clone. Every read is verified.
#[derive(Clone)]
pub struct Reader {}

impl Reader {
    pub fn new(environment: Environment, store: Arc<dyn Store>, settings: &TableSettings) -> Self {
        todo!()
    }

    /// Streams any range of rows in batches of at most `batch_size_bytes` of `f32` values. Only
    /// the pages that hold `rows` are read, and a small file takes one request.
    pub fn stream_rows(
        &self,
        file: &DataFile,
        rows: Range<u32>,
        batch_size_bytes: usize,
    ) -> Result<RowStream> {
        todo!()
    }

    /// Loads a file for [`ExactSearch::scan_file`]. `Residency::Codes` reads the file index, and
    /// the data file if that is missing or damaged.
    pub async fn load_file(&self, file: &DataFile, residency: Residency) -> Result<LoadedFile> {
        todo!()
    }

    /// Loads a file, with its vectors, from the `content` that its writer sent.
    pub async fn load_content(&self, file: &DataFile, content: Bytes) -> Result<LoadedFile> {
        todo!()
    }

    /// The value of [`LoadedFile::get_size_bytes`], apart from the text of string ids.
    pub fn estimate_loaded_size_bytes(&self, row_count: u64, residency: Residency) -> usize {
        todo!()
    }

    /// Brute force in bounded memory: returns the `k` nearest live rows of `file` for each query,
    /// in one pass.
    pub async fn search_file(
        &self,
        file_id: FileId,
        file: &DataFile,
        queries: Arc<Vec<Vec<f32>>>,
        k: usize,
        is_hidden: Arc<dyn Fn(RowIdRef<'_>, u32) -> bool + Send + Sync>,
    ) -> Result<Vec<Vec<Neighbor>>> {
        todo!()
    }

    /// Returns the exact distance from `query` to each of `rows`, which may be in any order.
    pub async fn compute_distances(
        &self,
        file: &DataFile,
        rows: &[u32],
        query: &[f32],
    ) -> Result<Vec<f64>> {
        todo!()
    }

    /// Returns `columns` of each of `rows`. A column that the file lacks is null.
    pub async fn read_columns(
        &self,
        file: &DataFile,
        rows: &[u32],
        columns: &[String],
    ) -> Result<Vec<serde_json::Map<String, serde_json::Value>>> {
        todo!()
    }

    /// Reads the whole file, and its file index, and checks their checksums.
    pub async fn verify_file(&self, file: &DataFile) -> Result<()> {
        todo!()
    }
}

pub struct RowStream {}

impl RowStream {
    /// The most memory that the stream and one decoded batch hold together.
    pub fn estimate_memory_bytes(&self) -> usize {
        todo!()
    }

    /// Does the I/O of the next batch, and no CPU work.
    pub async fn fetch_next(&mut self) -> Result<Option<EncodedBatch>> {
        todo!()
    }
}

pub struct EncodedBatch {}

impl EncodedBatch {
    /// Verifies and decodes the batch. CPU work.
    pub fn decode(self) -> Result<VectorBatch> {
        todo!()
    }
}

/// Consecutive rows of a data file.
pub struct VectorBatch {}

impl VectorBatch {
    /// The positions of the rows in their file.
    pub fn get_rows(&self) -> Range<u32> {
        todo!()
    }

    /// Row-major.
    pub fn get_vectors(&self) -> &[f32] {
        todo!()
    }

    /// Yields each row's position in its file, id and vector.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u32, RowIdRef<'_>, &[f32])> {
        std::iter::empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Residency {
    /// About 1 byte a dimension. A search leaves a few rows to [`Reader::compute_distances`].
    Codes,
    /// About 5 bytes a dimension. A search needs no read.
    CodesAndVectors,
}

pub struct LoadedFile {}

impl LoadedFile {
    pub fn get_size_bytes(&self) -> usize {
        todo!()
    }
}

/// The exact top `k` over any number of loaded files. Synchronous.
pub struct ExactSearch<'a> {
    query: &'a [f32],
}

pub struct ExactResult {
    /// At most `k`, nearest first, with exact distances.
    pub neighbors: Vec<Neighbor>,
    /// Rows of files without resident vectors that may be among the `k` nearest. Their distances
    /// are lower bounds.
    pub unscored: Vec<Neighbor>,
}

impl<'a> ExactSearch<'a> {
    /// Rows farther than `max_distance`, which may be infinite, are left out.
    pub fn new(metric: Metric, query: &'a [f32], k: usize, max_distance: f64) -> Self {
        todo!()
    }

    /// `is_hidden` gets a row's id and position, only for rows that could enter the result.
    pub fn scan_file(
        &mut self,
        file_id: FileId,
        file: &'a LoadedFile,
        is_hidden: impl Fn(RowIdRef<'_>, u32) -> bool,
    ) {
        todo!()
    }

    pub fn finish(self) -> ExactResult {
        todo!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFormat {
    Parquet,
    /// An Arrow IPC stream.
    Arrow,
    /// `{"rows": [{...}, ...]}`.
    Json,
}

#[derive(Clone, Debug)]
pub enum Write {
    Append { format: RowFormat, content: Bytes },
    Upsert { format: RowFormat, content: Bytes },
    AddFiles { paths: Vec<String> },
    Delete { ids: Vec<RowId> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteOutcome {
    pub snapshot: SnapshotId,
    pub row_count: u64,
}

/// Receives hints, which may be lost.
#[async_trait]
pub trait WriteObserver: Send + Sync + 'static {
    /// Runs while `file` is being stored, before its commit, and is cancelled after a short
    /// timeout. The file has no id yet, so caches key it by path.
    async fn observe_file(&self, table: &Table, file: &DataFile, content: Bytes);
}

/// The write path of a node, for all tables.
pub struct Writer {}

impl Writer {
    /// Decoding draws on `memory_budget`; the caller accounts for the request's own bytes.
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        memory_budget: MemoryBudget,
        observer: Option<Arc<dyn WriteObserver>>,
        options: TableOptions,
    ) -> Self {
        todo!()
    }

    /// Validates, stages and commits `write`, and starts again if it is fenced.
    pub async fn write(
        &self,
        table: &Table,
        write: Write,
        idempotency_key: Option<String>,
    ) -> Result<WriteOutcome> {
        todo!()
    }
}
