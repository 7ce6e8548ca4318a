//! Moves the deltas' entries into the base runs, and drops deleted entries.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use vlake_catalog::{BaseRun, FoldRound, Generation, ObjectKind, Operation, Snapshot};
use vlake_core::{Error, Result};
use vlake_index::ShardId;

use crate::backlog::estimate_table_size_bytes;
use crate::context::Context;
use crate::run::{Merger, write_base_run};

/// Query nodes hold both base runs of a shard until its commit. All index nodes together keep at
/// most one in this many shards in that state.
const SHARDS_PER_LOADING_SHARD: usize = 16;
/// The observer ends a load that makes no progress. This rate only bounds one that hangs.
const MIN_WARM_BYTES_PER_SECOND: u64 = 1 << 20;

/// Folds `shards` in the round of `generation`.
pub async fn fold_shards(
    context: Arc<Context>,
    generation: Arc<Generation>,
    shards: Vec<usize>,
) -> Result<()> {
    let Some(round) = generation.fold_round else { return Ok(()) };
    let loading_count =
        compute_loading_shard_count(generation.bases.len(), context.node.count_index_nodes());
    let loads = Arc::new(Semaphore::new(loading_count));
    let folds = stream::iter(shards).map(|shard| {
        let fold = fold_shard(context.clone(), round, shard, loads.clone());
        context.node.environment.spawn_scoped(fold)
    });
    folds.buffer_unordered(context.node.background.get_task_concurrency()).try_collect().await
}

pub async fn begin_fold(context: &Context, generation: &Generation) -> Result<()> {
    context.commit(Operation::BeginFold { generation: generation.number }).await
}

/// The shards that one index node may have announced to the query nodes and not yet committed.
pub fn compute_loading_shard_count(shard_count: usize, index_node_count: usize) -> usize {
    (shard_count / SHARDS_PER_LOADING_SHARD / index_node_count.max(1)).max(1)
}

async fn fold_shard(
    context: Arc<Context>,
    round: FoldRound,
    shard: usize,
    loads: Arc<Semaphore>,
) -> Result<()> {
    let get_pending_generation = |head: &Snapshot| {
        let generation = head.get_generation().filter(|generation| {
            generation.fold_round == Some(round) && !round.is_folded(&generation.bases[shard])
        });
        generation
            .cloned()
            .ok_or_else(|| Error::conflict(format!("shard {shard} is folded already")))
    };
    let resources =
        context.node.background.reserve(estimate_table_size_bytes(&context.get_head()?)).await;
    let head = context.get_head()?;
    let generation = get_pending_generation(&head)?;
    let _lease = context.table.hold_fence(&head);
    let model = context.get_model(&generation.model).await?;
    let base = &generation.bases[shard].object;
    let deltas = generation.get_shard_deltas(shard).iter();
    let deltas = deltas.take_while(|delta| delta.file_ids.end <= round.file_id_end);
    let deltas: Vec<_> = deltas.map(|delta| delta.object.clone()).collect();

    let write_base = async {
        let clusters = model.get_shard_clusters(shard as ShardId);
        let merger = Merger::open(&resources, &model, Some(base), &deltas, clusters).await?;
        let path = head.create_staged_path(ObjectKind::BaseRun);
        write_base_run(&resources, &model, merger, Some(head.clone()), path).await
    };
    let written = write_base.await;
    drop(resources);
    let input_paths: Vec<_> = deltas.iter().chain([base]).map(|run| run.path.clone()).collect();
    let mut written = context.check_damage(written, &input_paths).await?;

    written.hidden_rows.retain(|file_id, _| !head.get_removed_files().contains(*file_id));
    let mut deletion_vectors = None;
    if !written.hidden_rows.is_empty() {
        let path = head.create_staged_path(ObjectKind::DeletionVectors);
        deletion_vectors = Some(head.write_deletion_vectors(path, &written.hidden_rows).await?);
    }
    let base = BaseRun {
        object: written.object,
        row_count: written.row_count,
        file_id_end: round.file_id_end,
        applied_snapshot: head.get_id(),
    };
    let _load = loads.acquire().await;
    let load_time = Duration::from_secs(base.object.size_bytes / MIN_WARM_BYTES_PER_SECOND);
    let timeout = context.node.options.base_warm_timeout + load_time;
    let load =
        context.notify_observer(timeout, |observer| observer.observe_base(&head, shard, &base));
    if load.await.is_none() {
        // The other shards must not wait for the same timeout in turn.
        loads.close();
    }
    let operation = Operation::FoldShard {
        generation: generation.number,
        round: round.snapshot,
        shard,
        applied_snapshot: base.applied_snapshot,
        object: base.object,
        row_count: base.row_count,
        deletion_vectors,
    };
    context.commit(operation).await
}
