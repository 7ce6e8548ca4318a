//! Streams entries into run objects.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use vlake_catalog::{DeletionVectors, RunObject, Snapshot};
use vlake_core::envelope::PathTag;
use vlake_core::{FileId, Reservation, Result};
use vlake_index::{
    BlockDirectory, BlockWriter, CellMapPart, Entries, Model, Segment, SegmentDirectory,
};
use vlake_storage::Upload;

use super::groups::{EncodedGroup, GroupEncoder};
use super::{BlockIndex, BlockRun, Merger, Slice, get_all_clusters};
use crate::resources::{Job, Resources};

/// Building a segment takes this many times the size of its entries.
const SEGMENT_MEMORY_FACTOR: usize = 5;
/// The attribute groups take this share of the memory that builds a base run.
const GROUP_MEMORY_DIVISOR: usize = 3;
const MAX_SEGMENT_ID_SIZE_BYTES: usize = 2 << 20;
/// Each write to a directory store changes threads, so blocks and segments are written together.
const WRITE_SIZE_BYTES: usize = 1 << 20;
/// The entries of a sorted buffer are scattered, so they are loaded this many entries ahead.
const PREFETCH_DISTANCE: usize = 8;

struct RunUpload {
    upload: Upload,
    path: Arc<str>,
    size_bytes: u64,
    /// Follows the first `size_bytes` of the object.
    buffer: Vec<u8>,
}

impl RunUpload {
    fn new(upload: Upload) -> Self {
        Self { path: upload.get_path().into(), upload, size_bytes: 0, buffer: Vec::new() }
    }

    async fn write(&mut self, content: Bytes) -> Result<()> {
        if content.is_empty() {
            return Ok(());
        }
        self.size_bytes += content.len() as u64;
        self.upload.write(content).await
    }

    /// Joins small parts into writes of up to [`WRITE_SIZE_BYTES`]. `content` ends with an envelope, which
    /// gets the tag of the path.
    async fn write_buffered(&mut self, content: Bytes) -> Result<()> {
        let content = PathTag::from_path(&self.path).bind_envelope(content);
        if self.buffer.len() + content.len() > WRITE_SIZE_BYTES {
            self.flush_buffer().await?;
        }
        if content.len() > WRITE_SIZE_BYTES / 2 && self.buffer.is_empty() {
            return self.write(content).await;
        }
        self.buffer.reserve_exact(WRITE_SIZE_BYTES - self.buffer.len());
        self.buffer.extend_from_slice(&content);
        Ok(())
    }

    async fn flush_buffer(&mut self) -> Result<()> {
        let content = std::mem::take(&mut self.buffer);
        self.write(content.into()).await
    }

    async fn finish(mut self, content: Bytes, directory_size_bytes: u64) -> Result<RunObject> {
        self.write_buffered(content).await?;
        self.flush_buffer().await?;
        self.upload.finish().await?;

        Ok(RunObject { path: self.path, size_bytes: self.size_bytes, directory_size_bytes })
    }
}

/// Writes `batches`, whose entries are in (cluster, file, row) order, as a spill or delta.
pub(super) async fn write_block_run(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    batches: impl Stream<Item = Result<Vec<Slice>>>,
    path: Arc<str>,
    block_size_bytes: usize,
) -> Result<BlockRun> {
    let mut upload = RunUpload::new(resources.create_upload(&resources.spill_store, &path));
    let mut writer = BlockWriter::new(block_size_bytes, PathTag::from_path(&path));
    let mut batches = pin!(batches);
    let mut content = Bytes::new();
    while let Some(batch) = batches.try_next().await? {
        let mut slices = VecDeque::from(batch);
        while !slices.is_empty() {
            let model = model.clone();
            let encode = move || {
                let content = encode_blocks(&model, &mut writer, &mut slices);
                (writer, slices, content)
            };
            // The previous blocks are written while the next ones are encoded.
            let outcome;
            ((writer, slices, content), outcome) =
                futures::join!(resources.compute(encode), upload.write(content));
            outcome?;
        }
    }
    let (tail, directory_size_bytes) = writer.finish();
    let directory = BlockDirectory::decode(&tail[tail.len() - directory_size_bytes as usize..])?;
    let index = BlockIndex::new(model, directory.get_blocks(get_all_clusters(model)));
    let object = upload.finish([content, tail].concat().into(), directory_size_bytes).await?;
    Ok(BlockRun { object, index: Some(Arc::new(index)) })
}

/// Removes entries from `slices` until their blocks are large enough for one write.
fn encode_blocks(model: &Model, writer: &mut BlockWriter, slices: &mut VecDeque<Slice>) -> Bytes {
    let (mut blocks, mut size_bytes) = (Vec::new(), 0);
    while size_bytes < WRITE_SIZE_BYTES
        && let Some(Slice { entries, range, .. }) = slices.front_mut()
    {
        let Some(index) = range.next() else {
            slices.pop_front();
            continue;
        };
        entries.prefetch(index + PREFETCH_DISTANCE);
        if let Some(block) = writer.push(model, entries.get(index)) {
            size_bytes += block.len();
            blocks.push(block);
        }
    }
    blocks.concat().into()
}

pub struct WrittenBase {
    pub object: RunObject,
    pub row_count: u64,
    /// The entries that were dropped because a tombstone hides them.
    pub hidden_rows: DeletionVectors,
    /// Whether a cluster has further segments only because the task had too little memory.
    pub has_split_cluster: bool,
}

/// Writes the entries of `merger` that `tombstones` does not hide as a base run.
pub async fn write_base_run(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    merger: Merger,
    tombstones: Option<Snapshot>,
    path: Arc<str>,
) -> Result<WrittenBase> {
    let capacity_bytes = resources.memory.get_segment_job_size_bytes(merger.get_source_count());
    let mut groups = GroupEncoder::new(resources.clone(), capacity_bytes / GROUP_MEMORY_DIVISOR);
    let capacity_bytes = capacity_bytes - capacity_bytes / GROUP_MEMORY_DIVISOR;
    let shared_model = model.clone();
    let build = move |batch| build_segments(&shared_model, batch, tombstones.as_ref());
    let mut outputs = pin!(map_clusters(resources, model, merger, capacity_bytes, build));

    let mut upload = RunUpload::new(resources.create_upload(&resources.store, &path));
    let mut directory = SegmentDirectory::default();
    let (mut row_count, mut hidden_rows) = (0, DeletionVectors::new());
    let is_memory_short = get_max_segment_size_bytes(model, capacity_bytes)
        < get_max_segment_size_bytes(model, usize::MAX);
    let (mut open_cluster, mut has_split_cluster) = (None, false);
    while let Some(((segments, positions), _reservation)) = outputs.try_next().await? {
        for segment in segments {
            has_split_cluster |= is_memory_short && open_cluster == Some(segment.cluster);
            let is_full = segment.row_count as usize == model.get_max_segment_row_count();
            open_cluster = (!is_full).then_some(segment.cluster);
            directory.push(&segment);
            row_count += u64::from(segment.row_count);
            upload.write_buffered(segment.scan).await?;
            upload.write_buffered(segment.refine).await?;
            if let Some(group) = groups.push_segment(segment.values).await {
                write_group(&mut upload, &mut directory, group).await?;
            }
        }
        for (file_id, row) in positions {
            hidden_rows.entry(file_id).or_default().insert(row);
        }
    }
    for group in groups.finish().await {
        write_group(&mut upload, &mut directory, group).await?;
    }
    let directory = directory.encode();
    let directory_size_bytes = directory.len() as u64;
    let object = upload.finish(directory, directory_size_bytes).await?;
    Ok(WrittenBase { object, row_count, hidden_rows, has_split_cluster })
}

/// Trains the cells of the entries of `merger`. Each cell gets about `cell_row_count` of them.
pub async fn train_cell_map_part(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    merger: Merger,
    cell_row_count: usize,
) -> Result<CellMapPart> {
    let capacity_bytes = resources.memory.get_segment_job_size_bytes(merger.get_source_count());
    let shared_model = model.clone();
    let train = move |batch| {
        let train_cluster = |entries| CellMapPart::train(&shared_model, &entries, cell_row_count);
        gather_clusters(batch, None).0.into_iter().map(train_cluster).collect::<Vec<_>>()
    };
    let mut outputs = pin!(map_clusters(resources, model, merger, capacity_bytes, train));
    let mut part = CellMapPart::default();
    while let Some((clusters, _reservation)) = outputs.try_next().await? {
        clusters.into_iter().for_each(|cluster| part.append(cluster));
    }
    Ok(part)
}

/// Calls `process` on the batches of `merger`, in parallel, and yields its outputs in order. A cluster in a batch
/// fits in one segment.
fn map_clusters<T: Send + 'static>(
    resources: &Arc<Resources>,
    model: &Model,
    merger: Merger,
    capacity_bytes: usize,
    process: impl FnOnce(Vec<Slice>) -> T + Clone + Send + 'static,
) -> impl Stream<Item = Result<(T, Reservation)>> + Send {
    let max_segment_size_bytes = get_max_segment_size_bytes(model, capacity_bytes);
    let batches = merger.into_batches(model.get_max_segment_row_count(), max_segment_size_bytes);
    let jobs = batches.map_ok(move |batch| {
        let size_bytes = batch.iter().map(Slice::get_size_bytes).sum::<usize>();
        let (resources, process) = (resources.clone(), process.clone());
        let future = async move { Ok(resources.compute(move || process(batch)).await) };
        Job { size_bytes: SEGMENT_MEMORY_FACTOR * size_bytes, future }
    });
    resources.run_jobs(capacity_bytes, jobs)
}

/// A fold reads whole segments, so long string ids must not make them much larger.
fn get_max_segment_size_bytes(model: &Model, capacity_bytes: usize) -> usize {
    (model.get_max_segment_row_count() * model.get_entry_size_bytes())
        .saturating_add(MAX_SEGMENT_ID_SIZE_BYTES)
        .min(capacity_bytes / SEGMENT_MEMORY_FACTOR)
}

async fn write_group(
    upload: &mut RunUpload,
    directory: &mut SegmentDirectory,
    EncodedGroup { segment_count, columns }: EncodedGroup,
) -> Result<()> {
    directory.push_group(segment_count, &columns);
    for (_, section) in columns {
        upload.write_buffered(section).await?;
    }
    Ok(())
}

/// Returns a segment for each cluster of `batch` that has live entries, and the hidden positions.
fn build_segments(
    model: &Model,
    batch: Vec<Slice>,
    tombstones: Option<&Snapshot>,
) -> (Vec<Segment>, Vec<(FileId, u32)>) {
    let (clusters, hidden_positions) = gather_clusters(batch, tombstones);
    let segments = clusters.into_iter().map(|entries| Segment::build(model, &entries)).collect();
    (segments, hidden_positions)
}

/// Returns the live entries of each cluster of `batch` that has some, and the hidden positions.
fn gather_clusters(
    batch: Vec<Slice>,
    tombstones: Option<&Snapshot>,
) -> (Vec<Entries>, Vec<(FileId, u32)>) {
    let mut hidden_positions = Vec::new();
    let mut clusters = Vec::new();
    for slices in batch.chunk_by(|left, right| left.first_cluster == right.first_cluster) {
        let mut entries = Entries::with_capacity(slices.iter().map(Slice::get_size_bytes).sum());
        for entry in slices.iter().flat_map(Slice::iter) {
            if tombstones
                .is_some_and(|snapshot| snapshot.is_hidden(entry.id, entry.file_id, entry.row))
            {
                hidden_positions.push((entry.file_id, entry.row));
            } else {
                entries.push(entry);
            }
        }
        clusters.extend((!entries.is_empty()).then_some(entries));
    }
    (clusters, hidden_positions)
}
