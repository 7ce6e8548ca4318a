//! Reads of committed data files. Every byte is checked against the file's layout before its use.

mod attributes;
mod columns;
mod file;
mod ids;
mod matches;
mod points;
mod stream;
mod survey;
mod window;

use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, future};
use rustc_hash::FxHashMap;
use vlake_api::ColumnValues;
use vlake_catalog::{Column, DataFile, ObjectRef, TableSettings};
use vlake_core::{Environment, Error, FileId, Metric, Neighbor, Priority, Result, RowIdRef};
use vlake_filter::{Attribute, AttributeBatch};
use vlake_storage::{Store, StoreClass};

use crate::attributes::FileSurvey;
use crate::errors::{add_file_context, catch_decoder_panic};
use crate::inspect::decode_footer;
use crate::layout::FileLayout;
use crate::scan::CodeBlock;
use crate::schema::FileSchema;
use crate::{ExactSearch, LoadedFile, Residency, Selection, merge_neighbors};
use attributes::AttributeRead;
pub use columns::{ColumnBudgets, ColumnRead, expand_columns};
pub(crate) use columns::{LeafDecoder, LeafEntries, StoredRows, measure_vector_value};
pub(crate) use file::{FetchedRange, OpenFile, Source};
pub use stream::{EncodedBatch, RowStream, VectorBatch};
pub use survey::SurveyBudget;

/// The `f32` size of a block of a loaded file.
const CODE_BLOCK_SIZE_BYTES: usize = 4 << 20;
/// The `f32` size of a batch of a brute-force search, which fits the L2 cache.
const SEARCH_BATCH_SIZE_BYTES: usize = 512 << 10;
/// From this many queries on, quantizing a batch costs less than the distances that it avoids.
const MIN_QUANTIZED_QUERY_COUNT: usize = 3;
/// The most batches of one file that are decoded at once.
const MAX_CONCURRENT_BATCH_COUNT: usize = 8;
/// What reads of a file with ordinary pages hold at most.
const MAX_STREAM_MEMORY_BYTES: u64 = 16 << 20;
const VERIFY_READ_BLOCK_COUNT: u64 = 32;

/// Tells from its id and its position in the file whether a row is hidden.
pub type RowFilter = Arc<dyn Fn(RowIdRef<'_>, u32) -> bool + Send + Sync>;

/// A search for the `k` nearest live rows of each of `queries`, in one file.
pub struct FileSearch {
    pub queries: Arc<Vec<Vec<f32>>>,
    pub k: usize,
    pub is_hidden: RowFilter,
    /// The reader has the attributes that it needs.
    pub selection: Selection,
}

/// Up to this file size, a stream reads the vectors and the attributes with one request.
const MAX_SHARED_REQUEST_SIZE_BYTES: u64 = 1 << 20;

/// Reads the data files of one table. Cheap to create and to clone.
#[derive(Clone)]
pub struct Reader {
    environment: Environment,
    store: Arc<dyn Store>,
    metric: Metric,
    dimension: usize,
    /// Of the jobs that decode a whole file.
    priority: Priority,
    attributes: Option<Arc<AttributeRead>>,
}

impl Reader {
    pub fn new(environment: Environment, store: Arc<dyn Store>, settings: &TableSettings) -> Self {
        let TableSettings { metric, dimension, .. } = *settings;
        Self {
            environment,
            store,
            metric,
            dimension,
            priority: Priority::Foreground,
            attributes: None,
        }
    }

    /// Sets the priority of loads and of [`Self::search_file`], which is `Foreground` by default.
    /// `Background` also moves the reads to the store's background class.
    pub fn with_priority(self, priority: Priority) -> Self {
        let store = match priority {
            Priority::Foreground => self.store,
            Priority::Background => self.store.with_class(StoreClass::Background),
        };
        Self { store, priority, ..self }
    }

    /// Makes streams also decode `attributes`, which are those of a snapshot that has the files.
    pub fn with_attributes(self, attributes: &[Attribute]) -> Self {
        Self { attributes: AttributeRead::new(attributes, self.environment.get_compute()), ..self }
    }

    /// Streams any range of rows in batches of at most `batch_size_bytes` of `f32` values. Only
    /// the pages that hold `rows` are read, and a small file takes one request.
    pub fn stream_rows(
        &self,
        file: &DataFile,
        rows: Range<u32>,
        batch_size_bytes: usize,
    ) -> Result<RowStream> {
        let (store, size_bytes) = (self.store.clone(), file.size_bytes);
        let source = match self.attributes.is_some() && size_bytes <= MAX_SHARED_REQUEST_SIZE_BYTES
        {
            true => Source::SharedRequest { store, size_bytes, content: Default::default() },
            false => Source::Store(store),
        };
        self.open_stream(OpenFile::new(file, source)?, rows, batch_size_bytes)
    }

    fn open_stream(
        &self,
        file: Arc<OpenFile>,
        rows: Range<u32>,
        batch_size_bytes: usize,
    ) -> Result<RowStream> {
        let attributes = self.attributes.as_ref().map(|it| (it.open_file(&file), self.priority));
        RowStream::new(file, rows, batch_size_bytes, attributes)
    }

    /// Splits `rows` into ranges of about `row_count` rows, to be streamed in parallel. A range is
    /// longer where its end would cut a compressed page, which both streams would have to decode.
    /// It is shorter where its ids and attributes would take over `max_id_size_bytes` besides their first pages.
    pub fn split_rows(
        &self,
        file: &DataFile,
        rows: Range<u32>,
        row_count: u32,
        max_id_size_bytes: usize,
    ) -> Result<Vec<Range<u32>>> {
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let layout = &self.open_file(file)?.layout;
        let sizes =
            self.attributes.as_ref().map(|it| it.measure_columns(layout)).unwrap_or_default();
        let (mut ranges, mut start) = (Vec::new(), rows.start);
        while start < rows.end {
            let remaining_count = rows.end - start;
            let min_end = start + remaining_count / remaining_count.div_ceil(row_count.max(1));
            let mut end = layout.vectors.find_split_row(min_end).min(rows.end);
            let estimate_ids = |end| {
                layout.estimate_id_size_bytes(&(start..end))
                    + sizes.estimate_value_bytes(&(start..end))
            };
            while estimate_ids(end) > estimate_ids(start + 1) + max_id_size_bytes {
                end -= (end - start) / 2;
            }
            ranges.push(start..end);
            start = end;
        }
        Ok(ranges)
    }

    /// Loads a file for [`ExactSearch::scan_file`]. `Residency::Codes` reads the file index, and
    /// the data file if that is missing or damaged.
    pub async fn load_file(&self, file: &DataFile, residency: Residency) -> Result<LoadedFile> {
        if let (Residency::Codes, Some(index)) = (residency, &file.index) {
            match self.load_index(index, file.row_count).await {
                Ok(loaded) => return Ok(loaded),
                Err(error) => tracing::warn!(%error, "reading the data file in place of its index"),
            }
        }
        self.encode_file(self.open_file(file)?, residency).await
    }

    /// Loads a file, with its vectors, from the `content` that its writer sent.
    pub async fn load_content(&self, file: &DataFile, content: Bytes) -> Result<LoadedFile> {
        let file = OpenFile::new(file, Source::Memory(content))?;
        self.encode_file(file, Residency::CodesAndVectors).await
    }

    /// The attributes of all rows of `file`, from `content` if its writer has sent that.
    pub async fn load_attributes(
        &self,
        file: &DataFile,
        content: Option<Bytes>,
    ) -> Result<AttributeBatch> {
        let Some(attributes) = self.attributes.as_ref().filter(|_| file.row_count > 0) else {
            return Ok(AttributeBatch::new(file.row_count as usize, Vec::new()));
        };
        let source = content.map_or_else(|| Source::Store(self.store.clone()), Source::Memory);
        let (rows, file) = (0..file.row_count, OpenFile::new(file, source)?);
        let window =
            attributes.open_file(&file).fetch_window(&rows, rows.end, self.priority).await?;
        let job = self.environment.get_compute().run(self.priority, move || window.decode_batch(0));
        job.await.map_err(|error| file.add_context(error))
    }

    /// What reading `attributes` of `row_count` rows of `file` at once takes.
    pub fn estimate_attribute_memory_bytes(
        file: &DataFile,
        attributes: &[Attribute],
        row_count: u32,
    ) -> usize {
        let rows = 0..row_count.min(file.row_count);
        FileLayout::decode(file).map_or(0, |layout| {
            layout.attribute_sizes.sum_columns(attributes).estimate_memory_bytes(&rows)
        })
    }

    /// About the size of one row's values of those `attributes` that have 256 bytes or more.
    pub fn estimate_long_attribute_bytes(file: &DataFile, attributes: &[Attribute]) -> usize {
        FileLayout::decode(file).map_or(0, |layout| {
            let sizes = &layout.attribute_sizes;
            (sizes.sum_columns(attributes).row_size_bytes - sizes.unlisted.row_size_bytes) as usize
        })
    }

    /// The buffers of one search, point read or load of `file`, apart from its result.
    pub fn estimate_read_memory_bytes(file: &DataFile) -> usize {
        let stream_bytes = (2 * file.size_bytes).min(MAX_STREAM_MEMORY_BYTES) as usize;
        // The read itself reports a damaged layout.
        let layout = FileLayout::decode(file);
        let page_bytes = layout.map_or(0, |layout| layout.vectors.get_max_pages_memory_bytes());
        // The next pages are fetched while the last batches of these are decoded.
        stream_bytes.max(page_bytes + page_bytes / 2)
    }

    /// The buffers of [`Self::read_vectors`]. For a few rows they are a small part of
    /// [`Self::estimate_read_memory_bytes`].
    pub fn estimate_vector_read_memory_bytes(file: &DataFile, rows: &[u32]) -> usize {
        let Ok(layout) = FileLayout::decode(file) else { return 0 };
        let rows = Vec::from_iter(rows.iter().copied().filter(|row| *row < file.row_count));
        let size_bytes = points::estimate_memory_bytes(&layout, &rows);
        size_bytes.min(Self::estimate_read_memory_bytes(file))
    }

    /// The value of [`LoadedFile::get_size_bytes`], apart from the text of string ids.
    pub fn estimate_loaded_size_bytes(&self, row_count: u64, residency: Residency) -> usize {
        row_count as usize * residency.get_row_size_bytes(self.dimension)
    }

    /// Brute force in bounded memory: one pass over `file` serves all `searches`. Returns the nearest
    /// live rows for each of their queries, in order.
    pub async fn search_file(
        &self,
        file_id: FileId,
        file: &DataFile,
        searches: Vec<FileSearch>,
    ) -> Result<Vec<Vec<Neighbor>>> {
        let limits: Vec<usize> =
            searches.iter().flat_map(|search| repeat_n(search.k, search.queries.len())).collect();
        let (metric, query_count) = (self.metric, limits.len());
        let search_batch = move |batch: VectorBatch| -> Vec<Vec<Neighbor>> {
            let (rows, attributes) = (batch.get_rows(), batch.attributes.clone());
            let (block, batch) = if query_count >= MIN_QUANTIZED_QUERY_COUNT {
                (Some(CodeBlock::encode(metric, batch, Residency::CodesAndVectors)), None)
            } else {
                (None, Some(batch))
            };
            let mut results = Vec::with_capacity(query_count);
            // By row and limit. The pass has reserved the memory of one copy, whatever `query_count` is, and a
            // search that of the values within its limit.
            let mut encoded_attributes = FxHashMap::default();
            for FileSearch { queries, k, is_hidden, selection } in &searches {
                let Some(is_match) =
                    selection.create_matcher(file_id, &attributes, rows.start, rows.len())
                else {
                    results.extend(repeat_n(Vec::new(), queries.len()));
                    continue;
                };
                let is_excluded = |id: RowIdRef<'_>, row| !is_match(id, row) || is_hidden(id, row);
                for query in queries.iter() {
                    let mut search = ExactSearch::new(metric, query, *k, f64::INFINITY)
                        .with_max_id_bytes(selection.get_max_value_bytes());
                    block.iter().for_each(|block| search.scan_block(file_id, block, &is_excluded));
                    batch.iter().for_each(|batch| search.scan_batch(file_id, batch, &is_excluded));
                    let mut neighbors = search.finish().neighbors;
                    for neighbor in neighbors.iter_mut().filter(|_| selection.returns_attributes())
                    {
                        let key = (neighbor.row, selection.get_max_value_bytes());
                        let encoded = encoded_attributes.entry(key).or_insert_with(|| {
                            selection.attach_attributes(neighbor, &attributes, rows.start);
                            neighbor.attributes.take()
                        });
                        neighbor.attributes.clone_from(encoded);
                    }
                    results.push(neighbors);
                }
            }
            results
        };
        let batch_results =
            self.map_batches(self.open_file(file)?, SEARCH_BATCH_SIZE_BYTES, search_batch)?;
        let merge = |mut results: Vec<Vec<Neighbor>>, batch_results: Vec<Vec<Neighbor>>| {
            for ((neighbors, others), &k) in results.iter_mut().zip(batch_results).zip(&limits) {
                merge_neighbors(neighbors, others, k);
            }
            future::ok(results)
        };
        batch_results.try_fold(vec![Vec::new(); query_count], merge).await
    }

    /// Returns the vector of each of `rows`, which may be in any order.
    pub async fn read_vectors(&self, file: &DataFile, rows: &[u32]) -> Result<Vec<Vec<f32>>> {
        points::read_vectors(self.environment.get_compute(), &self.open_file(file)?, rows).await
    }

    /// Returns the columns of `read` for each of `rows`. A column that the file lacks is null. Each
    /// round of requests to the store holds the result of `reserve_buffers` for its size.
    pub async fn read_columns<Buffers: Future<Output = Result<impl Sized>>>(
        &self,
        file: &DataFile,
        rows: &[u32],
        read: &ColumnRead,
        reserve_buffers: impl Fn(usize) -> Buffers,
    ) -> Result<Vec<ColumnValues>> {
        let compute = self.environment.get_compute();
        read.read_file(compute, &self.open_file(file)?, rows, reserve_buffers).await
    }

    /// Reads the columns of `file` from its footer and its path.
    pub async fn list_columns(&self, file: &DataFile) -> Result<Vec<Column>> {
        let open_file = self.open_file(file)?;
        let footer = open_file.fetch_range(open_file.layout.footer.clone()).await?;
        let file = file.clone();
        let list = move || {
            let metadata = decode_footer(&footer.verify()?)?;
            let schema = FileSchema::for_committed_file(metadata.file_metadata());
            let survey = FileSurvey::new(&schema, metadata.file_metadata().schema_descr());
            Ok(survey.assume_declared_types().finish(&file).0)
        };
        let job = self.environment.get_compute().run(self.priority, || catch_decoder_panic(list));
        job.await.map_err(|error| open_file.add_context(error))
    }

    /// Reads the whole file, and its file index, and checks their checksums.
    pub async fn verify_file(&self, file: &DataFile) -> Result<()> {
        let open_file = self.open_file(file)?;
        let read_size_bytes = VERIFY_READ_BLOCK_COUNT * open_file.layout.blocks.max_size_bytes;
        for start in (0..file.size_bytes).step_by(read_size_bytes as usize) {
            let fetched =
                open_file.fetch_range(start..file.size_bytes.min(start + read_size_bytes)).await?;
            let verification =
                self.environment.get_compute().run(Priority::Background, move || fetched.verify());
            verification.await.map_err(|error| open_file.add_context(error))?;
        }
        self.verify_index(file).await
    }

    pub async fn verify_index(&self, file: &DataFile) -> Result<()> {
        let Some(index) = &file.index else { return Ok(()) };
        self.load_index(index, file.row_count).await.map(drop)
    }

    /// Stores the file index of `file` again. Fails if another release has encoded it with another size.
    pub async fn restore_index(&self, file: &DataFile, index: &ObjectRef) -> Result<()> {
        let loaded = self.encode_file(self.open_file(file)?, Residency::Codes).await?;
        let compute = self.environment.get_compute();
        let content = compute.run(self.priority, move || loaded.encode_index()).await;
        if content.len() as u64 != index.size_bytes {
            let message = format!(
                "{} would have {} bytes, not {}",
                index.path,
                content.len(),
                index.size_bytes
            );
            return Err(Error::corrupt(message));
        }
        self.store.restore(&index.path, content).await
    }

    pub(crate) fn get_store(&self) -> &Arc<dyn Store> {
        &self.store
    }

    fn open_file(&self, file: &DataFile) -> Result<Arc<OpenFile>> {
        OpenFile::new(file, Source::Store(self.store.clone()))
    }

    async fn load_index(&self, index: &ObjectRef, row_count: u32) -> Result<LoadedFile> {
        let (content, dimension) = (self.store.get(&index.path).await?, self.dimension);
        let decode = move || LoadedFile::decode_index(&content, dimension, row_count);
        let loaded = self.environment.get_compute().run(self.priority, decode).await;
        loaded.map_err(|error| add_file_context(error, &index.path))
    }

    pub(crate) async fn encode_file(
        &self,
        file: Arc<OpenFile>,
        residency: Residency,
    ) -> Result<LoadedFile> {
        let metric = self.metric;
        let encode = move |batch| CodeBlock::encode(metric, batch, residency);
        let blocks = self.map_batches(file, CODE_BLOCK_SIZE_BYTES, encode)?.try_collect().await?;
        Ok(LoadedFile { blocks })
    }

    /// Decodes all rows of `file` and applies `map` to each batch, on several threads and in order.
    pub(crate) fn map_batches<
        T: Send + 'static,
        F: Fn(VectorBatch) -> T + Send + Sync + 'static,
    >(
        &self,
        file: Arc<OpenFile>,
        batch_size_bytes: usize,
        map: F,
    ) -> Result<impl Stream<Item = Result<T>> + Send + use<T, F>> {
        let stream = self.open_stream(file.clone(), 0..file.row_count, batch_size_bytes)?;
        let batches = futures::stream::try_unfold(stream, |mut stream| async move {
            Ok(stream.fetch_next().await?.map(|batch| (batch, stream)))
        });
        let (compute, map) = (self.environment.get_compute().clone(), Arc::new(map));
        let priority = self.priority;
        // One more than the threads, so that a fetch overlaps the decoding.
        let concurrency = (compute.get_thread_count() + 1).min(MAX_CONCURRENT_BATCH_COUNT);
        let jobs = batches.map_ok(move |batch: EncodedBatch| {
            let (compute, map) = (compute.clone(), map.clone());
            async move { compute.run(priority, move || batch.decode().map(&*map)).await }
        });
        Ok(jobs.try_buffered(concurrency))
    }
}
