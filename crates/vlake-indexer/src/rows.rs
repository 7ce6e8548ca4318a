//! Divides a table's rows into ranges, and streams a range through the thread pool.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use futures::future;
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, DeletionVectors, FileSet, is_managed_path};
use vlake_core::{Error, FileId, Reservation, Result, RowIdRef};
use vlake_table::{EncodedBatch, Reader, RowStream, VectorBatch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;
use crate::resources::{Job, Resources};

/// The file list is read from the catalog in pages of this many files.
const FILE_PAGE_SIZE: usize = 1024;
/// The pieces of files that one job fetches at once.
const PIECE_CONCURRENCY: usize = 32;
/// What a job holds for each piece besides its bytes: the file's record, its layout and a stream.
const PIECE_OVERHEAD_BYTES: usize = 2 << 10;
/// The text of an id or an attribute value is decoded, and then copied to the output.
const ID_COPY_COUNT: usize = 2;
/// Opening a file costs about as much as this many rows.
pub const FILE_COST_ROW_COUNT: u64 = 16;

/// The work of reading the files `file_ids`, which hold `row_count` rows, counted in rows.
pub fn estimate_cost(file_ids: &Range<FileId>, row_count: u64) -> u64 {
    row_count.max(FILE_COST_ROW_COUNT * file_ids.len() as u64)
}

/// Consecutive rows: `start_row..` of the first file, whole files, and `..end_row` of the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowRange {
    pub file_ids: Range<FileId>,
    /// Not part of the range, although `file_ids` may span them.
    skipped_files: FileSet,
    start_row: u32,
    end_row: u32,
    pub row_count: u64,
}

impl RowRange {
    pub fn skip_files(self, files: &FileSet) -> Self {
        Self { skipped_files: files.join(self.skipped_files.iterate_ranges()), ..self }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundary {
    /// For deltas, whose ranges tile the file ids. A file with more rows than the limit is a range
    /// by itself, and deferred files are skipped.
    File,
    /// For base runs.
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
    // Only the end of a build changes these among existing files. Those that are removed later still
    // belong to their ranges, and are left out when they are read.
    let head = context.get_head()?;
    let skipped_files = match boundary {
        Boundary::File => head.get_pending_writes().list_files_without_deltas(),
        Boundary::Row => {
            let removed =
                head.get_build().into_iter().flat_map(|it| it.skipped_files.iterate_ranges());
            head.get_pending_writes().get_void_files().join(removed)
        }
    };
    let mut files = pin!(stream_files(context.clone(), &file_ids, &skipped_files, Deletes::Ignore));
    while let Some(File { id, record, .. }) = files.try_next().await? {
        let piece_count = match boundary {
            Boundary::File => 1,
            Boundary::Row => u64::from(record.row_count).div_ceil(max_row_count).max(1),
        };
        for rows in divide_evenly(0..record.row_count, piece_count) {
            let row_count = rows.len() as u64;
            let piece_cost = row_count.max(FILE_COST_ROW_COUNT);
            if cost.saturating_add(piece_cost) > max_row_count {
                let start =
                    ranges.last().map_or(file_ids.start, |range| range.file_ids.end).min(id);
                ranges.push(RowRange {
                    file_ids: start..id,
                    skipped_files: skipped_files.clone(),
                    start_row: rows.start,
                    end_row: 0,
                    row_count: 0,
                });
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
    pub record: DataFile,
    is_removed: bool,
    /// The file's deletion vector. Tombstones may hide further rows.
    pub deleted_rows: RoaringBitmap,
}

impl File {
    pub fn is_registered(&self) -> bool {
        !is_managed_path(&self.record.path)
    }
}

pub fn stream_files(
    context: Arc<Context>,
    file_ids: &Range<FileId>,
    skipped_files: &FileSet,
    deletes: Deletes,
) -> impl Stream<Item = Result<File>> + Send + use<> {
    let split_pages = |ids: Range<FileId>| {
        let create_page =
            move |start: FileId| start..ids.end.min(start.saturating_add(FILE_PAGE_SIZE as FileId));
        ids.step_by(FILE_PAGE_SIZE).map(create_page)
    };
    let pages: Vec<_> = skipped_files.list_gaps(file_ids.clone()).flat_map(split_pages).collect();
    let pages =
        stream::iter(pages).then(move |page| {
            let context = context.clone();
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
                Deletes::Apply => head.get_stored_deletion_vectors(ids.clone()).await?,
            };
            let create_file = |(id, record)| File {
                id,
                record,
                is_removed: head.get_removed_files().contains(id),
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

/// Decoded rows of one file.
pub type FileRows = (Arc<File>, VectorBatch);

/// Yields each row's file, and its position there, id and vector.
pub fn iterate_rows(
    batch: &[FileRows],
) -> impl Iterator<Item = (&File, (u32, RowIdRef<'_>, &[f32]))> {
    batch.iter().flat_map(|(file, rows)| rows.iter().map(move |row| (&**file, row)))
}

/// What the function that [`map_batches`] calls needs.
#[derive(Clone, Copy)]
pub struct BatchSizes {
    /// The preferred number of rows of one call.
    pub row_count: usize,
    /// For each row, during the call.
    pub scratch_row_size_bytes: usize,
    /// For each row, without the text of its id and its attribute values.
    pub output_row_size_bytes: usize,
    /// Whether the batches have the values of the table's attributes.
    pub has_attributes: bool,
}

/// Consecutive rows of one file.
struct Piece {
    file: Arc<File>,
    stream: RowStream,
    row_count: usize,
    /// Of the fetched rows and their outputs.
    size_bytes: usize,
}

/// The outputs of one job at a time, with the memory that they hold.
type Outputs<T> = BoxStream<'static, Result<(Vec<T>, Reservation)>>;

/// Calls `process` on all rows of `range`, in parallel, and yields its outputs in row order. Small
/// files share a job and a call, because each change of threads costs as much as tens of rows.
pub fn map_batches<T: Send + 'static>(
    context: &Arc<Context>,
    resources: &Arc<Resources>,
    range: RowRange,
    deletes: Deletes,
    subsample: Subsample,
    sizes: BatchSizes,
    process: impl Fn(&[FileRows]) -> T + Send + Sync + 'static,
) -> Result<Outputs<T>> {
    let head = context.get_head()?;
    let (settings, attributes) = (head.get_settings(), head.get_attributes());
    let reader = Reader::new(resources.environment.clone(), resources.store.clone(), settings)
        .with_attributes(if sizes.has_attributes { attributes } else { &[] });
    let vector_size_bytes = settings.dimension * size_of::<f32>();
    let capacity_bytes = resources.memory.get_row_job_size_bytes();
    let max_job_size_bytes = capacity_bytes / resources.min_job_count;
    let scratch_row_size_bytes = vector_size_bytes + sizes.scratch_row_size_bytes;
    let batch_row_count =
        sizes.row_count.min(max_job_size_bytes / 2 / scratch_row_size_bytes).max(1);
    let scratch_size_bytes = batch_row_count * scratch_row_size_bytes;
    let max_input_size_bytes = max_job_size_bytes.saturating_sub(scratch_size_bytes);
    let job_row_count = (context.node.options.batch_size_bytes / vector_size_bytes)
        .max(batch_row_count)
        .min(max_input_size_bytes / (vector_size_bytes + sizes.output_row_size_bytes))
        .max(1);
    let stretch_row_count =
        (job_row_count as u32 * subsample.stride).min(subsample.stretch_row_count);

    let files = stream_files(context.clone(), &range.file_ids, &range.skipped_files, deletes);
    let files =
        files.try_filter(move |file| future::ready(deletes == Deletes::Ignore || !file.is_removed));
    let pieces = files.map(move |file: Result<File>| -> Result<_> {
        let (file, reader) = (Arc::new(file?), reader.clone());
        let start = if file.id == range.file_ids.start { range.start_row } else { 0 };
        let is_last = file.id + 1 == range.file_ids.end;
        let end = if is_last { range.end_row } else { file.record.row_count };
        let max_id_size_bytes = max_input_size_bytes / (1 + ID_COPY_COUNT);
        let stretches =
            reader.split_rows(&file.record, start..end, stretch_row_count, max_id_size_bytes)?;
        let file_id = file.id;
        let parts =
            stretches.into_iter().filter_map(move |rows| subsample.select_part(file_id, rows));
        Ok(stream::iter(parts).map(move |rows| -> Result<Piece> {
            let row_count = rows.len();
            let stream =
                reader.stream_rows(&file.record, rows, batch_row_count * vector_size_bytes)?;
            let size_bytes = PIECE_OVERHEAD_BYTES
                + stream.estimate_memory_bytes()
                + ID_COPY_COUNT
                    * (stream.estimate_id_size_bytes() + stream.estimate_attribute_size_bytes())
                + row_count * sizes.output_row_size_bytes;
            Ok(Piece { file: file.clone(), stream, row_count, size_bytes })
        }))
    });

    let (process, owner, context) = (Arc::new(process), resources.clone(), context.clone());
    let groups = group_pieces(pieces.try_flatten().boxed(), job_row_count, max_input_size_bytes);
    let jobs = groups.map_ok(move |pieces| {
        let input_size_bytes: usize = pieces.iter().map(|piece| piece.size_bytes).sum();
        let (process, resources, context) = (process.clone(), owner.clone(), context.clone());
        let future = async move {
            let fetches = stream::iter(pieces).map(|piece| fetch_piece(&context, piece, deletes));
            let batches = fetches.buffered(PIECE_CONCURRENCY).boxed().try_concat().await?;
            resources.compute(move || process_batches(batches, batch_row_count, &*process)).await
        };
        Job { size_bytes: input_size_bytes + scratch_size_bytes, future }
    });
    Ok(resources.run_jobs(capacity_bytes, jobs).boxed())
}

/// Only a group of one piece exceeds a limit.
fn group_pieces(
    pieces: BoxStream<'static, Result<Piece>>,
    max_row_count: usize,
    max_size_bytes: usize,
) -> impl Stream<Item = Result<Vec<Piece>>> + Send {
    stream::try_unfold((pieces.fuse(), Vec::new()), move |(mut pieces, mut group)| async move {
        let measure =
            |piece: &Piece| (piece.row_count.max(FILE_COST_ROW_COUNT as usize), piece.size_bytes);
        let (mut row_count, mut size_bytes) = group.first().map_or((0, 0), measure);
        while let Some(piece) = pieces.try_next().await? {
            let (added_row_count, added_size_bytes) = measure(&piece);
            (row_count, size_bytes) = (row_count + added_row_count, size_bytes + added_size_bytes);
            if !group.is_empty() && (row_count > max_row_count || size_bytes > max_size_bytes) {
                return Ok(Some((group, (pieces, vec![piece]))));
            }
            group.push(piece);
        }
        Ok((!group.is_empty()).then_some((group, (pieces, Vec::new()))))
    })
}

async fn fetch_piece(
    context: &Context,
    mut piece: Piece,
    deletes: Deletes,
) -> Result<Vec<(Arc<File>, EncodedBatch)>> {
    let mut batches = Vec::new();
    loop {
        match piece.stream.fetch_next().await {
            Ok(Some(batch)) => batches.push((piece.file.clone(), batch)),
            Ok(None) => return Ok(batches),
            Err(error) if error.is_damage() => {
                // A file may be deleted as soon as it has left the table.
                let head = context.table.get_fresh_head().await?;
                return match (head.get_removed_files().contains(piece.file.id), deletes) {
                    (false, _) => Err(error),
                    (true, Deletes::Apply) => Ok(Vec::new()),
                    // A delta has all rows of a file, or none.
                    (true, Deletes::Ignore) => {
                        Err(Error::conflict("a file was removed").with_source(error))
                    }
                };
            }
            Err(error) => return Err(error),
        }
    }
}

fn process_batches<T>(
    batches: Vec<(Arc<File>, EncodedBatch)>,
    max_row_count: usize,
    process: &impl Fn(&[FileRows]) -> T,
) -> Result<Vec<T>> {
    let (mut outputs, mut decoded, mut row_count) = (Vec::new(), Vec::new(), 0);
    let mut batches = batches.into_iter().peekable();
    while let Some((file, batch)) = batches.next() {
        row_count += batch.get_rows().len();
        decoded.push((file, batch.decode()?));
        if batches.peek().is_none_or(|(_, next)| row_count + next.get_rows().len() > max_row_count)
        {
            outputs.push(process(&decoded));
            decoded.clear();
            row_count = 0;
        }
    }
    Ok(outputs)
}
