//! Reads the entries of a run object in cluster order.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::RemoteHandle;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use vlake_catalog::{ObjectRef, RunObject};
use vlake_core::envelope::PathTag;
use vlake_core::{Environment, Priority, Result};
use vlake_index::{
    BlockDirectory, CellMap, ClusterId, Entries, IndexedColumn, Model, RefineSection, ScanSection,
    SegmentDirectory, SegmentInfo,
};
use vlake_storage::{Store, read_envelopes};

use super::{BlockRun, Slice};
use crate::resources::Resources;
use crate::task_memory::READS_PER_SOURCE;

/// Smaller reads cost mostly their requests, so a source makes one at a time, with most of its memory.
const MIN_PARALLEL_READ_SIZE_BYTES: usize = 1 << 20;
/// Such a read starts when the previous one has one part in this many of that memory left.
const TAIL_DIVISOR: usize = 4;
/// A larger object is read in ranges of this size.
const RANGE_SIZE_BYTES: u64 = 4 << 20;
const CONCURRENT_RANGE_COUNT: usize = 16;

/// Yields the entries of at most one store read at a time. Each slice lies within one cluster.
pub(super) type Source = BoxStream<'static, Result<Vec<Slice>>>;

/// One request would have the rate of one connection, and each hedge or retry would transfer the whole object again.
async fn read_whole_object(store: &dyn Store, object: &ObjectRef) -> Result<Bytes> {
    let ObjectRef { path, size_bytes, .. } = object;
    if *size_bytes <= RANGE_SIZE_BYTES {
        return store.get(path).await;
    }
    let read_range =
        |start| store.get_range(path, start..(start + RANGE_SIZE_BYTES).min(*size_bytes));
    let starts = stream::iter((0..*size_bytes).step_by(RANGE_SIZE_BYTES as usize));
    let mut reads = starts.map(read_range).buffered(CONCURRENT_RANGE_COUNT).boxed();
    let mut content = Vec::with_capacity(*size_bytes as usize);
    while let Some(bytes) = reads.try_next().await? {
        content.extend_from_slice(&bytes);
    }
    Ok(content.into())
}

/// For an object whose size is only known to be at most `max_size_bytes`.
pub(crate) async fn read_bounded_object(
    store: &dyn Store,
    path: &Arc<str>,
    max_size_bytes: u64,
) -> Result<Bytes> {
    if max_size_bytes > RANGE_SIZE_BYTES
        && let Some(metadata) = store.head(path).await?
    {
        let object = ObjectRef { path: path.clone(), size_bytes: metadata.size_bytes };
        return read_whole_object(store, &object).await;
    }
    store.get(path).await
}

pub async fn read_model(
    environment: &Environment,
    store: &dyn Store,
    object: &ObjectRef,
) -> Result<Arc<Model>> {
    let bytes = read_whole_object(store, object).await?;
    PathTag::check_read(&object.path, &bytes)?;
    let model =
        environment.get_compute().run(Priority::Foreground, move || Model::decode(&bytes)).await;
    Ok(Arc::new(model.map_err(|error| error.with_context(&object.path))?))
}

pub async fn read_cell_map(
    environment: &Environment,
    store: &dyn Store,
    model: &Arc<Model>,
    object: &ObjectRef,
) -> Result<Arc<CellMap>> {
    let (model, bytes) = (model.clone(), read_whole_object(store, object).await?);
    let decode = move || CellMap::decode(&model, bytes);
    let cell_map = environment.get_compute().run(Priority::Foreground, decode).await;
    Ok(Arc::new(cell_map.map_err(|error| error.with_context(&object.path))?))
}

pub async fn read_segment_directory(
    store: &dyn Store,
    run: &RunObject,
) -> Result<SegmentDirectory> {
    let bytes = read_envelopes(store, &run.path, get_directory_range(run)).await?;
    SegmentDirectory::decode(&bytes).map_err(|error| error.with_context(&run.path))
}

fn get_directory_range(run: &RunObject) -> Range<u64> {
    run.size_bytes.saturating_sub(run.directory_size_bytes)..run.size_bytes
}

/// Opens the entries of `clusters`, which are those of whole shards, in a delta or spill.
pub(super) async fn open_block_run(
    resources: Arc<Resources>,
    model: Arc<Model>,
    BlockRun { object: run, index }: BlockRun,
    clusters: Range<ClusterId>,
    read_size_bytes: usize,
) -> Result<Source> {
    let store = resources.spill_store.clone();
    let list_blocks = async {
        if let Some(index) = index {
            return index.list_blocks(&model, &clusters);
        }
        let read_range = |range| resources.read_run(&store, &run.path, range);
        let directory =
            BlockDirectory::read(get_directory_range(&run), clusters.clone(), read_range).await?;
        Ok(directory.get_blocks(clusters).iter().map(|block| block.range.clone()).collect())
    };
    let blocks = list_blocks.await.map_err(|error| error.with_context(&run.path))?;
    let blocks = blocks.into_iter().map(|range| (range, ()));
    let decode = move |(): &(), bytes| Entries::decode_block(&model, bytes);
    Ok(stream_sections(resources, store, run, blocks.collect(), read_size_bytes, decode))
}

enum BasePart {
    Segment(SegmentInfo),
    /// With its row count.
    Column(usize),
}

pub(super) async fn open_base_run(
    resources: Arc<Resources>,
    model: Arc<Model>,
    run: RunObject,
    read_size_bytes: usize,
) -> Result<Source> {
    let store = resources.store.clone();
    let directory = read_segment_directory(&*store, &run).await?;
    let segments = directory.get_segments().iter();
    let segments = segments.map(|it| (it.scan.start..it.refine.end, BasePart::Segment(it.clone())));
    let columns = directory.get_groups().iter().flat_map(|group| &group.columns);
    let columns = columns.map(|it| (it.range.clone(), BasePart::Column(it.row_count as usize)));
    let mut sections: Vec<_> = segments.chain(columns).collect();
    sections.sort_by_key(|(range, _)| range.start);
    let decode = move |part: &BasePart, mut bytes: Bytes| {
        // The entries are all in the refine sections, but damage to any section needs a repair.
        let segment = match part {
            BasePart::Segment(segment) => segment,
            BasePart::Column(row_count) => {
                return IndexedColumn::open(*row_count, bytes).map(|_| Entries::default());
            }
        };
        let scan_size_bytes = (segment.scan.end - segment.scan.start) as usize;
        let scan = ScanSection::open(&model, segment, bytes.split_to(scan_size_bytes))?;
        let mut entries = Entries::with_capacity(bytes.len());
        let refine = RefineSection::open(&model, segment, bytes)?;
        scan.label_entries(refine.iter()).for_each(|entry| entries.push(entry));
        Ok(entries)
    };
    Ok(stream_sections(resources, store, run, sections, read_size_bytes, decode))
}

/// Reads `sections`, which are in ascending order, into the memory of [`READS_PER_SOURCE`] reads of `read_size_bytes`.
fn stream_sections<Info: Send + 'static>(
    resources: Arc<Resources>,
    store: Arc<dyn Store>,
    run: RunObject,
    sections: Vec<(Range<u64>, Info)>,
    read_size_bytes: usize,
    decode: impl Fn(&Info, Bytes) -> Result<Entries> + Clone + Send + 'static,
) -> Source {
    // Sections that fit in the memory of all reads take one request.
    let size_bytes: u64 = sections.iter().map(|(range, _)| range.end - range.start).sum();
    let window_size_bytes = READS_PER_SOURCE * read_size_bytes;
    let is_serial =
        size_bytes <= window_size_bytes as u64 || read_size_bytes < MIN_PARALLEL_READ_SIZE_BYTES;
    let tail_size_bytes = window_size_bytes / TAIL_DIVISOR;
    let (mut max_size_bytes, later_size_bytes) = match is_serial {
        true => (window_size_bytes, window_size_bytes - tail_size_bytes),
        false => (read_size_bytes, read_size_bytes),
    };
    let mut sections = sections.into_iter().peekable();
    let reads = std::iter::from_fn(move || {
        let mut group = vec![sections.next()?];
        let start = group[0].0.start;
        let max_end = start + std::mem::replace(&mut max_size_bytes, later_size_bytes) as u64;
        group.extend(std::iter::from_fn(|| sections.next_if(|(range, _)| range.end <= max_end)));
        let end = group.iter().map(|(range, _)| range.end).fold(start, u64::max);
        let (owner, store) = (resources.clone(), store.clone());
        let (path, decode) = (run.path.clone(), decode.clone());
        Some(resources.environment.spawn_scoped(async move {
            let bytes = owner.read_run(&store, &path, start..end).await?;
            let decode_group = move || -> Result<_> {
                let mut slices = Vec::new();
                for (range, info) in group {
                    let range = (range.start - start) as usize..(range.end - start) as usize;
                    split_by_cluster(decode(&info, bytes.slice(range))?, &mut slices);
                }
                Ok(slices)
            };
            owner
                .compute_unless_small((end - start) as usize, decode_group)
                .await
                .map_err(|error| error.with_context(&path))
        }))
    });
    match is_serial {
        true => stream_serial_reads(reads, tail_size_bytes),
        false => stream::iter(reads).buffered(READS_PER_SOURCE).boxed(),
    }
}

/// Starts each of `reads` when all but `tail_size_bytes` of the previous one are consumed.
fn stream_serial_reads(
    mut reads: impl Iterator<Item = RemoteHandle<Result<Vec<Slice>>>> + Send + 'static,
    tail_size_bytes: usize,
) -> Source {
    let first_read = reads.next();
    let state = (reads, first_read, None);
    let take_slices = move |(mut reads, read, tail): (_, Option<RemoteHandle<_>>, _)| async move {
        if let Some(tail) = tail {
            let read = Iterator::next(&mut reads);
            return Ok(Some((tail, (reads, read, None))));
        }
        let Some(read) = read else { return Ok(None) };
        let mut slices: Vec<Slice> = read.await?;
        let mut size_bytes = 0;
        let exceeds_tail = |slice: &Slice| {
            size_bytes += slice.get_size_bytes();
            size_bytes > tail_size_bytes
        };
        let tail = slices.split_off(slices.iter().rposition(exceeds_tail).map_or(0, |it| it + 1));
        slices.shrink_to_fit();
        Result::<_>::Ok(Some((slices, (reads, None, Some(tail)))))
    };
    stream::try_unfold(state, take_slices).boxed()
}

fn split_by_cluster(entries: Entries, slices: &mut Vec<Slice>) {
    let entries = Arc::new(entries);
    let mut start = 0;
    for end in 1..=entries.len() {
        if end == entries.len() || entries.get_cluster(end) != entries.get_cluster(start) {
            slices.push(Slice::new(&entries, start..end));
            start = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::Instant;
    use vlake_storage::{InstrumentedStore, LatencyProfile, MemoryStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_object_is_read_faster_than_one_connection_allows() {
        let store = InstrumentedStore::new(Arc::new(MemoryStore::new()), Environment::for_test(0));
        let content = Bytes::from_iter((0..10_000_001_u32).flat_map(u32::to_le_bytes));
        let mut object = ObjectRef { path: "cell-map".into(), size_bytes: content.len() as u64 };
        store.put(&object.path, content.clone()).await.unwrap();
        // One request takes 40 s.
        store.set_latency(Some(LatencyProfile { bytes_per_second: 1e6, ..LatencyProfile::S3 }));
        let started_at = Instant::now();
        assert!(read_whole_object(&store, &object).await.unwrap() == content);
        assert!(started_at.elapsed() < Duration::from_secs(5), "{:?}", started_at.elapsed());
        let (started_at, max_size_bytes) = (Instant::now(), 2 * object.size_bytes);
        assert!(
            read_bounded_object(&store, &object.path, max_size_bytes).await.unwrap() == content
        );
        assert!(started_at.elapsed() < Duration::from_secs(5), "{:?}", started_at.elapsed());
        object.size_bytes += 1;
        assert!(read_whole_object(&store, &object).await.map(drop).unwrap_err().is_damage());
    }
}
