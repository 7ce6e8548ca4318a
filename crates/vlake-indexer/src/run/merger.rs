//! The k-way merge of runs, in memory that depends on neither their sizes nor their skew.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use vlake_catalog::RunObject;
use vlake_core::{FileId, Result};
use vlake_index::{ClusterId, Model};

use super::reader::{Source, open_base_run, open_block_run};
use super::writer::write_block_run;
use super::{BlockRun, Slice};
use crate::resources::{REQUEST_CONCURRENCY, Resources};

/// Small clusters are batched up to this size, which amortizes the cost of a job.
const MIN_BATCH_SIZE_BYTES: usize = 512 << 10;

pub fn get_all_clusters(model: &Model) -> Range<ClusterId> {
    0..model.get_cluster_count() as ClusterId
}

/// Writes the entries of `clusters` in `runs`, which are in file order, as one block run.
pub async fn merge_block_runs(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    runs: &[impl Clone + Into<BlockRun>],
    clusters: Range<ClusterId>,
    path: Arc<str>,
    block_size_bytes: usize,
) -> Result<RunObject> {
    let merger = Merger::open(resources, model, None, runs, clusters).await?;
    let batches = merger.into_batches(usize::MAX, MIN_BATCH_SIZE_BYTES);
    Ok(write_block_run(resources, model, batches, path, block_size_bytes).await?.object)
}

/// Orders entries by cluster, and within a cluster by run.
pub struct Merger {
    cursors: Vec<Cursor>,
    /// The next cluster of each cursor that has entries left, with the cursor's index.
    heap: BinaryHeap<Reverse<(ClusterId, usize)>>,
}

struct Cursor {
    source: Source,
    slices: VecDeque<Slice>,
}

impl Cursor {
    async fn peek_cluster(&mut self) -> Result<Option<ClusterId>> {
        while self.slices.is_empty() {
            let Some(slices) = self.source.try_next().await? else { return Ok(None) };
            self.slices = slices.into();
        }
        Ok(Some(self.slices[0].first_cluster))
    }

    /// Removes at most `max_row_count` entries of the next slice.
    fn take_slice(&mut self, max_row_count: usize) -> Slice {
        let first = &mut self.slices[0];
        if first.range.len() <= max_row_count {
            return self.slices.pop_front().expect("the first slice exists");
        }
        let start = first.range.start;
        first.range.start += max_row_count;
        Slice { range: start..first.range.start, ..first.clone() }
    }
}

impl Merger {
    /// Opens `base` and the entries of `clusters` in `block_runs`.
    pub async fn open(
        resources: &Arc<Resources>,
        model: &Arc<Model>,
        base: Option<&RunObject>,
        block_runs: &[impl Clone + Into<BlockRun>],
        clusters: Range<ClusterId>,
    ) -> Result<Self> {
        let source_count = (block_runs.len() + usize::from(base.is_some())).max(1);
        let read_size_bytes = resources.memory.get_read_size_bytes(source_count);
        let mut sources: Vec<BoxFuture<'static, Result<Source>>> = Vec::new();
        sources.extend(base.map(|run| {
            open_base_run(resources.clone(), model.clone(), run.clone(), read_size_bytes).boxed()
        }));
        sources.extend(block_runs.iter().map(|run| {
            let (resources, model) = (resources.clone(), model.clone());
            open_block_run(resources, model, run.clone().into(), clusters.clone(), read_size_bytes)
                .boxed()
        }));
        let cursors: Vec<_> = sources.into_iter().map(open_cursor).collect();
        let cursors: Vec<Cursor> =
            stream::iter(cursors).buffered(REQUEST_CONCURRENCY).try_collect().await?;
        let heap = cursors
            .iter()
            .enumerate()
            .filter_map(|(index, cursor)| {
                Some(Reverse((cursor.slices.front()?.first_cluster, index)))
            })
            .collect();
        Ok(Self { cursors, heap })
    }

    pub fn get_source_count(&self) -> usize {
        self.cursors.len()
    }

    /// Returns the numbers of entries within `file_ids` and outside them.
    pub async fn count_entries(self, file_ids: Range<FileId>) -> Result<(u64, u64)> {
        let batches = self.into_batches(usize::MAX, MIN_BATCH_SIZE_BYTES);
        let add_batch = move |mut counts: (u64, u64), batch: Vec<Slice>| {
            for entry in batch.iter().flat_map(Slice::iter) {
                match file_ids.contains(&entry.file_id) {
                    true => counts.0 += 1,
                    false => counts.1 += 1,
                }
            }
            std::future::ready(Ok(counts))
        };
        batches.try_fold((0, 0), add_batch).await
    }

    /// A batch holds whole clusters. Only a cluster with more than `max_cluster_row_count` entries
    /// or `max_cluster_size_bytes` continues in the next batch.
    pub(super) fn into_batches(
        self,
        max_cluster_row_count: usize,
        max_cluster_size_bytes: usize,
    ) -> impl Stream<Item = Result<Vec<Slice>>> + Send {
        stream::try_unfold(self, move |mut merger| async move {
            let batch = merger.take_batch(max_cluster_row_count, max_cluster_size_bytes).await?;
            Ok((!batch.is_empty()).then_some((batch, merger)))
        })
    }

    async fn take_batch(
        &mut self,
        max_cluster_row_count: usize,
        max_cluster_size_bytes: usize,
    ) -> Result<Vec<Slice>> {
        let mut batch: Vec<Slice> = Vec::new();
        let (mut size_bytes, mut cluster_size_bytes, mut cluster_row_count) = (0, 0, 0);
        while let Some(&Reverse((cluster, index))) = self.heap.peek() {
            if batch.last().is_some_and(|last| last.first_cluster != cluster) {
                if size_bytes >= MIN_BATCH_SIZE_BYTES {
                    break;
                }
                (cluster_size_bytes, cluster_row_count) = (0, 0);
            }
            let cursor = &mut self.cursors[index];
            let free_bytes = max_cluster_size_bytes.saturating_sub(cluster_size_bytes);
            let free_row_count = free_bytes
                .div_ceil(cursor.slices[0].get_entry_size_bytes())
                .min(max_cluster_row_count - cluster_row_count);
            if free_row_count == 0 {
                break;
            }
            let slice = cursor.take_slice(free_row_count);
            size_bytes += slice.get_size_bytes();
            cluster_size_bytes += slice.get_size_bytes();
            cluster_row_count += slice.range.len();
            batch.push(slice);
            self.heap.pop();
            self.heap.extend(cursor.peek_cluster().await?.map(|next| Reverse((next, index))));
        }
        Ok(batch)
    }
}

async fn open_cursor(source: BoxFuture<'static, Result<Source>>) -> Result<Cursor> {
    let mut cursor = Cursor { source: source.await?.fuse().boxed(), slices: VecDeque::new() };
    cursor.peek_cluster().await?;
    Ok(cursor)
}
