//! Divides a table's rows into ranges, and streams a range through the thread pool.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, DeletionVectors};
use vlake_core::{FileId, Reservation, Result};
use vlake_table::{Reader, VectorBatch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;
use crate::resources::{Job, Resources};

/// The file list is read from the catalog in pages of this many files.
const FILE_PAGE_SIZE: usize = 1024;
/// Decoded vectors are processed in batches of this size, which stay in the L2 cache.
const DECODE_SIZE_BYTES: usize = 512 << 10;
/// Jobs are small enough that this many fit in memory at once.
const MIN_JOB_COUNT: usize = 6;
/// Opening a file costs about as much as this many rows.
pub const FILE_COST_ROW_COUNT: u64 = 16;

/// Consecutive rows: `start_row..` of the first file, whole files, and `..end_row` of the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowRange {
    pub file_ids: Range<FileId>,
    start_row: u32,
    end_row: u32,
    pub row_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundary {
    /// A file with more rows than the limit is a range by itself.
    File,
    Row,
}

/// Divides the files `file_ids` into ranges of about `max_row_count` rows. The result depends only
/// on the arguments, so all nodes get the same.
pub async fn split_rows(
    context: &Arc<Context>,
    file_ids: Range<FileId>,
    max_row_count: u64,
    boundary: Boundary,
) -> Result<Vec<RowRange>> {
    let mut ranges: Vec<RowRange> = Vec::new();
    let mut cost = u64::MAX;
    let mut files = pin!(stream_files(context.clone(), file_ids, Deletes::Ignore));
    while let Some(File { id, record, .. }) = files.try_next().await? {
        let piece_count = match boundary {
            Boundary::File => 1,
            Boundary::Row => u64::from(record.row_count).div_ceil(max_row_count).max(1),
        };
        for rows in divide_evenly(0..record.row_count, piece_count) {
            let row_count = rows.len() as u64;
            let piece_cost = row_count.max(FILE_COST_ROW_COUNT);
            if cost.saturating_add(piece_cost) > max_row_count {
                let start_row = rows.start;
                ranges.push(RowRange { file_ids: id..id, start_row, end_row: 0, row_count: 0 });
                cost = 0;
            }
            let range = ranges.last_mut().expect("the first piece starts a range");
            (range.file_ids.end, range.end_row) = (id + 1, rows.end);
            range.row_count += row_count;
            cost += piece_cost;
        }
    }
    Ok(ranges)
}

fn divide_evenly(rows: Range<u32>, piece_count: u64) -> impl Iterator<Item = Range<u32>> {
    let get_start = move |index| rows.start + (rows.len() as u64 * index / piece_count) as u32;
    (0..piece_count).map(move |index| get_start(index)..get_start(index + 1))
}

/// Whether to read deletion vectors. Deltas keep deleted rows, and rebuilds drop them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Deletes {
    Ignore,
    Apply,
}

pub struct File {
    pub id: FileId,
    record: DataFile,
    /// The file's deletion vector. Tombstones may hide further rows.
    pub deleted_rows: RoaringBitmap,
}

fn stream_files(
    context: Arc<Context>,
    file_ids: Range<FileId>,
    deletes: Deletes,
) -> impl Stream<Item = Result<File>> + Send {
    let end = file_ids.end;
    let pages =
        stream::iter(file_ids.step_by(FILE_PAGE_SIZE)).then(move |start| {
            let context = context.clone();
            let page = start..end.min(start.saturating_add(FILE_PAGE_SIZE as FileId));
            async move {
                Ok(stream::iter(read_files(&context, page, deletes).await?).map(Ok)) as Result<_>
            }
        });
    pages.try_flatten()
}

async fn read_files(context: &Context, ids: Range<FileId>, deletes: Deletes) -> Result<Vec<File>> {
    let ids = &ids;
    context
        .read_head(|head| async move {
            let records = head.get_files(ids.clone()).await?;
            let mut vectors = match deletes {
                Deletes::Ignore => DeletionVectors::new(),
                Deletes::Apply => head.get_deletion_vectors(ids.clone()).await?,
            };
            let create_file = |(id, record)| File {
                id,
                record,
                deleted_rows: vectors.remove(&id).unwrap_or_default(),
            };
            Ok(ids.clone().zip(records).map(create_file).collect())
        })
        .await
}

/// Reads only one of `stride` equal parts, chosen at random, of each stretch of a file's rows.
#[derive(Clone, Copy)]
pub struct Subsample {
    pub stride: u32,
    pub stretch_row_count: u32,
    pub seed: u64,
}

impl Subsample {
    pub const ALL_ROWS: Self = Self { stride: 1, stretch_row_count: u32::MAX, seed: 0 };

    fn select_part(&self, file_id: FileId, stretch: Range<u32>) -> Option<Range<u32>> {
        let index = hash_position(file_id, stretch.start, self.seed) % u64::from(self.stride);
        divide_evenly(stretch, self.stride.into())
            .nth(index as usize)
            .filter(|rows| !rows.is_empty())
    }
}

pub fn hash_position(file_id: FileId, row: u32, seed: u64) -> u64 {
    xxh3_64_with_seed(&(u64::from(file_id) << 32 | u64::from(row)).to_le_bytes(), seed)
}

/// The outputs of one job at a time, with the memory that they hold.
type Outputs<T> = BoxStream<'static, Result<(Vec<T>, Reservation)>>;

/// Calls `process` on every batch of `range`, in parallel, and yields its outputs in row order. An
/// output may take `output_row_size_bytes` for each row.
pub fn map_batches<T: Send + 'static>(
    context: &Arc<Context>,
    resources: &Arc<Resources>,
    range: RowRange,
    deletes: Deletes,
    subsample: Subsample,
    output_row_size_bytes: usize,
    process: impl Fn(&File, &VectorBatch) -> T + Send + Sync + 'static,
) -> Result<Outputs<T>> {
    let settings = context.get_head()?.get_settings().clone();
    let reader = Reader::new(resources.environment.clone(), resources.store.clone(), &settings);
    let vector_size_bytes = settings.dimension * size_of::<f32>();
    let job_row_size_bytes = vector_size_bytes + output_row_size_bytes;
    let capacity_bytes = resources.memory.get_row_job_size_bytes();
    let job_row_count = (capacity_bytes / MIN_JOB_COUNT / job_row_size_bytes)
        .min(context.node.options.batch_size_bytes / vector_size_bytes)
        .max(1) as u32;
    let stretch_row_count = (job_row_count * subsample.stride).min(subsample.stretch_row_count);

    let files = stream_files(context.clone(), range.file_ids.clone(), deletes);
    let splitter = reader.clone();
    let pieces = files.map(move |file: Result<File>| -> Result<_> {
        let file = Arc::new(file?);
        let start = if file.id == range.file_ids.start { range.start_row } else { 0 };
        let is_last = file.id + 1 == range.file_ids.end;
        let end = if is_last { range.end_row } else { file.record.row_count };
        let stretches = splitter.split_rows(&file.record, start..end, stretch_row_count)?;
        let select_part =
            move |stretch| Some(Ok((file.clone(), subsample.select_part(file.id, stretch)?)));
        Ok(stream::iter(stretches.into_iter().filter_map(select_part)))
    });

    let (process, owner) = (Arc::new(process), resources.clone());
    let jobs = pieces.try_flatten().map(move |piece: Result<(Arc<File>, Range<u32>)>| {
        let (file, rows) = piece?;
        let row_count = rows.len();
        let mut batches = reader.stream_rows(&file.record, rows, DECODE_SIZE_BYTES)?;
        let size_bytes = batches.estimate_memory_bytes() + row_count * output_row_size_bytes;
        let (process, resources) = (process.clone(), owner.clone());
        let future = async move {
            let mut outputs = Vec::new();
            while let Some(batch) = batches.fetch_next().await? {
                let (process, file) = (process.clone(), file.clone());
                let process_batch = move || batch.decode().map(|batch| process(&file, &batch));
                outputs.push(resources.compute(process_batch).await?);
            }
            Ok(outputs)
        };
        Ok(Job { size_bytes, future })
    });
    Ok(resources.run_jobs(capacity_bytes, jobs).boxed())
}
