//! Indexes uncovered files as soon as their commit is seen.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::time::Instant;
use vlake_catalog::{DeltaRun, Generation, ObjectKind, Operation, Snapshot};
use vlake_core::{FileId, Result};

use crate::context::Context;
use crate::resources::Resources;
use crate::rows::{Boundary, RowRange, split_rows};
use crate::run::{Encoder, EntryUse, encode_rows, get_all_clusters, merge_block_runs};

/// A query node that loads a delta more slowly than this gets it after its commit.
const MIN_WARM_BYTES_PER_SECOND: f64 = 20e6;

/// Names a new delta object, given the head.
pub trait CreatePath: Fn(&Snapshot) -> Arc<str> + Copy + Send + Sync + 'static {}
impl<F: Fn(&Snapshot) -> Arc<str> + Copy + Send + Sync + 'static> CreatePath for F {}

/// Publishes deltas for the files that are uncovered or queued now.
pub async fn cover_files(context: &Arc<Context>) -> Result<()> {
    let started_at = Instant::now();
    let head = context.get_head()?;
    let Some(generation) = head.get_generation() else { return Ok(()) };
    let _lease = context.table.hold_fence(&head);
    let encoder = context.get_encoder(generation).await?;
    let (file_ids, pending) =
        (head.get_covered_end()..head.get_next_file_id(), head.get_pending_writes());
    let create_path = |head: &Snapshot| head.create_staged_path(ObjectKind::DeltaRun);
    let row_count = head.get_uncovered_row_count() + pending.get_queued_row_count();
    let mut built = build_deltas(context, &encoder, file_ids, row_count, create_path).await?;
    let mut deltas = Vec::new();
    while let Some(delta) = built.try_next().await? {
        let head = context.get_head()?;
        let current = head.get_generation().filter(|current| current.number == generation.number);
        let Some(current) = current else { break };
        announce_delta(context, &head, current, &delta).await;
        let file_id_end = delta.file_ids.end;
        deltas.push(delta);
        if pending.is_split_at(file_id_end) {
            continue;
        }
        let mut _guard = None;
        if pending.get_queued_row_count() > 0 {
            _guard = Some(context.swap_lock.lock().await);
        }
        let deltas = std::mem::take(&mut deltas);
        context.commit(Operation::PublishDeltas { generation: generation.number, deltas }).await?;
        metrics::histogram!("vlake_indexer_delta_seconds").record(started_at.elapsed());
    }
    Ok(())
}

pub async fn announce_delta(
    context: &Context,
    head: &Snapshot,
    generation: &Generation,
    delta: &DeltaRun,
) {
    // Another node's delta of these files is published. This one may lack the values of rows that the
    // first snapshots with that delta still have.
    let covers_files = |current: &Arc<Generation>| {
        current.model == generation.model && current.get_covered_end() > delta.file_ids.start
    };
    if context.get_head().is_ok_and(|head| head.get_generation().is_some_and(covers_files)) {
        return;
    }
    let load_time =
        Duration::from_secs_f64(delta.object.size_bytes as f64 / MIN_WARM_BYTES_PER_SECOND);
    let timeout = context.node.options.delta_warm_timeout + load_time;
    context
        .notify_observer(timeout, |observer| observer.observe_delta(head, generation, delta))
        .await;
}

/// Builds deltas for `file_ids`, which hold about `row_count` rows. A backlog becomes several
/// deltas, which are built in parallel and yielded in file order.
pub async fn build_deltas(
    context: &Arc<Context>,
    encoder: &Encoder,
    file_ids: Range<FileId>,
    row_count: u64,
    create_path: impl CreatePath,
) -> Result<BoxStream<'static, Result<DeltaRun>>> {
    let entry_size_bytes = encoder.model.get_entry_size_bytes() as u64;
    let backlog_size_bytes = row_count * entry_size_bytes;
    let pool = context.node.select_pool(backlog_size_bytes);
    let max_row_count = pool.get_task_memory().get_spill_row_count(entry_size_bytes);
    let ranges = split_rows(context, file_ids, max_row_count, Boundary::File).await?;
    let concurrency = pool.get_task_concurrency();
    let (context, encoder) = (context.clone(), encoder.clone());
    let tasks = stream::iter(ranges).map(move |range| {
        let (owner, encoder) = (context.clone(), encoder.clone());
        context.node.environment.spawn_scoped(async move {
            let pool = owner.node.select_pool(backlog_size_bytes);
            let resources = pool.reserve(range.row_count * entry_size_bytes).await;
            build_delta(&owner, &resources, &encoder, range, create_path).await
        })
    });
    Ok(tasks.buffered(concurrency).boxed())
}

pub async fn build_delta(
    context: &Arc<Context>,
    resources: &Arc<Resources>,
    encoder: &Encoder,
    range: RowRange,
    create_path: impl CreatePath,
) -> Result<DeltaRun> {
    let (file_ids, row_count) = (range.file_ids.clone(), range.row_count);
    let head = context.get_head()?;
    let omitted_files = head.get_removed_files().intersect(&file_ids);
    let range = range.skip_files(&omitted_files);
    let create_run_path = || create_path(&head);
    let (entry_use, block_size_bytes) = (EntryUse::Delta, context.node.options.block_size_bytes);
    let encoded = encode_rows(
        context,
        resources,
        encoder,
        range,
        entry_use,
        block_size_bytes,
        create_run_path,
    );
    let encoded = encoded.await?;

    // A delta holds whole files, so a file that exceeds the buffer needs an external sort.
    let max_fan_in = resources.memory.get_max_fan_in(block_size_bytes);
    let mut runs = Vec::from_iter(encoded.runs.into_iter().map(|run| run.object));
    while runs.len() > 1 {
        let mut merged_runs = Vec::new();
        for inputs in runs.chunks(max_fan_in) {
            // Under a later head, the rows would outlast a purge that has begun since.
            let path = create_path(&head);
            merged_runs.push(
                merge_block_runs(
                    resources,
                    &encoder.model,
                    inputs,
                    get_all_clusters(&encoder.model),
                    path,
                    block_size_bytes,
                )
                .await?,
            );
        }
        runs = merged_runs;
    }
    let (squared_error_sum, outlying_clusters) =
        (encoded.squared_error_sum, encoded.outlying_clusters);
    Ok(DeltaRun {
        object: runs.remove(0),
        file_ids,
        omitted_files,
        row_count,
        squared_error_sum,
        outlying_clusters,
    })
}
