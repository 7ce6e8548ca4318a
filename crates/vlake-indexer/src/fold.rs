//! Moves the deltas' entries into the base runs, and drops deleted entries.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use vlake_catalog::{BaseRun, FoldRound, Generation, ObjectKind, Operation, Snapshot};
use vlake_core::{Error, Result, SnapshotId};
use vlake_index::ShardId;

use crate::IndexerOptions;
use crate::backlog::compute_backlog_limits;
use crate::backlog::estimate_table_size_bytes;
use crate::context::{Backoff, Context, NodeContext};
use crate::merge::plan_merge;
use crate::run::{Merger, write_base_run};
use crate::tombstones::run_tombstone_resolution;

/// Tombstones begin a round when they take one part in this many of the indexer's memory.
const TOMBSTONE_MEMORY_DIVISOR: usize = 8;
/// Rounds that a tombstone's age begins rewrite at most this many rows in `max_tombstone_age`.
const AGED_FOLD_ROW_COUNT: f64 = 16e6;
/// In a large table, tombstones begin a round at one for this many rows. So a round writes no more
/// entries for each deleted id, and their memory grows with the table like the index's.
const ROWS_PER_TOMBSTONE: u64 = 100;
/// Query nodes hold both base runs of a shard until its commit. All index nodes together keep at
/// most one in this many shards in that state.
const SHARDS_PER_LOADING_SHARD: usize = 16;
/// The observer ends a load that makes no progress. This rate only bounds one that hangs.
const MIN_WARM_BYTES_PER_SECOND: u64 = 1 << 20;

/// Also retires the tombstones that no fold can, which must not wait for a round to end.
pub async fn run_folds(context: Arc<Context>) {
    futures::join!(repeat_folds(context.clone()), run_tombstone_resolution(context));
}

async fn repeat_folds(context: Arc<Context>) {
    let mut backoff = Backoff::new(&context, "fold");
    let mut changes = context.watch_changes();
    let mut tombstone_clock = TombstoneClock::default();
    loop {
        match advance_fold(&context, &mut tombstone_clock).await {
            Ok(false) => {
                backoff.record_outcome(Ok(())).await;
                changes.wait_for_change().await;
            }
            outcome => backoff.record_outcome(outcome.map(drop)).await,
        }
    }
}

/// Begins a round that is due, or folds this node's shards. Returns whether there was work.
async fn advance_fold(
    context: &Arc<Context>,
    tombstone_clock: &mut TombstoneClock,
) -> Result<bool> {
    let head = context.get_head()?;
    let tombstone_age = tombstone_clock.measure_age(&head);
    let Some(generation) = head.get_generation() else { return Ok(false) };
    let Some(round) = generation.fold_round else {
        let is_due = is_fold_due(&context.node, &head, generation, tombstone_age);
        return Ok(is_due && begin_fold(context, generation).await?);
    };

    let shards: Vec<usize> = (0..generation.bases.len())
        .filter(|&shard| {
            !round.is_folded(&generation.bases[shard]) && context.is_shard_leader(shard)
        })
        .collect();
    let has_work = !shards.is_empty();
    let loading_count =
        compute_loading_shard_count(generation.bases.len(), context.node.count_index_nodes());
    let loads = Arc::new(Semaphore::new(loading_count));
    let folds = stream::iter(shards).map(|shard| {
        let fold = fold_shard(context.clone(), round, shard, loads.clone());
        context.node.environment.spawn_scoped(fold)
    });
    folds
        .buffer_unordered(context.node.background.get_task_concurrency())
        .try_collect::<()>()
        .await?;
    Ok(has_work)
}

/// Returns false if this node is not the leader, or if merges must first reduce a backlog of deltas
/// to what one task can read at once.
pub async fn begin_fold(context: &Context, generation: &Generation) -> Result<bool> {
    let is_ready = context.is_leader()
        && (generation.deltas.len() <= context.node.get_max_fan_in()
            || plan_merge(context, generation, &[]).is_none());
    if is_ready {
        context.commit(Operation::BeginFold { generation: generation.number }).await?;
    }
    Ok(is_ready)
}

/// The shards that one index node may have announced to the query nodes and not yet committed.
pub fn compute_loading_shard_count(shard_count: usize, index_node_count: usize) -> usize {
    (shard_count / SHARDS_PER_LOADING_SHARD / index_node_count.max(1)).max(1)
}

fn is_fold_due(
    NodeContext { options, catalog, .. }: &NodeContext,
    head: &Snapshot,
    generation: &Generation,
    tombstone_age: Duration,
) -> bool {
    let (base_row_count, delta_row_count) =
        (generation.count_base_rows(), generation.count_delta_rows());
    // Writes wait for a fold once the deltas exceed their limit.
    let max_delta_row_count = compute_backlog_limits(options, head).max_delta_row_count;
    let threshold =
        compute_fold_row_count(options, base_row_count).min(max_delta_row_count.saturating_add(1));
    if head.get_build().is_some() {
        // A fold retires no tombstone during a build, and deltas that outgrow the bases take about as
        // long to fold as the build takes to replace them.
        return (threshold..=base_row_count).contains(&delta_row_count);
    }
    if head.get_pending_writes().get_deferred_row_count() > 0 {
        // A build is about to begin, and only it applies the tombstones to these rows.
        return false;
    }
    // Tombstones on uncovered files retire only after those files' delta has been folded.
    let can_retire =
        !generation.deltas.is_empty() || head.get_covered_end() == head.get_next_file_id();
    let has_many_tombstones = head.get_tombstone_count() as u64
        >= compute_fold_tombstone_count(options, base_row_count)
        || head.get_tombstone_size_bytes() >= options.memory_bytes / TOMBSTONE_MEMORY_DIVISOR
        || catalog.should_retire_tombstones(head);
    let has_many_hidden_rows =
        head.get_hidden_row_count() >= compute_fold_row_count(options, base_row_count);
    let has_old_tombstone = tombstone_age >= compute_max_tombstone_age(options, base_row_count);
    delta_row_count >= threshold
        || (can_retire && (has_many_tombstones || has_many_hidden_rows || has_old_tombstone))
}

/// The number of delta rows that begins a fold round.
pub fn compute_fold_row_count(options: &IndexerOptions, base_row_count: u64) -> u64 {
    ((options.fold_ratio * base_row_count as f64) as u64).max(options.min_fold_row_count)
}

/// The number of tombstones that begins a fold round, unless they exceed their share of the memory.
pub fn compute_fold_tombstone_count(options: &IndexerOptions, base_row_count: u64) -> u64 {
    let max_count = options.max_tombstone_count.max(base_row_count / ROWS_PER_TOMBSTONE);
    compute_fold_row_count(options, base_row_count).min(max_count)
}

/// A round rewrites the whole index, so a few old tombstones must not begin one often.
fn compute_max_tombstone_age(options: &IndexerOptions, base_row_count: u64) -> Duration {
    options.max_tombstone_age.mul_f64((base_row_count as f64 / AGED_FOLD_ROW_COUNT).max(1.0))
}

/// Measures ages on this node's monotonic clock, from when it first saw a tombstone.
#[derive(Default)]
struct TombstoneClock {
    /// A snapshot that included the oldest tombstone, and when it was the head.
    observation: Option<(SnapshotId, Instant)>,
}

impl TombstoneClock {
    fn measure_age(&mut self, head: &Snapshot) -> Duration {
        let oldest = head.get_oldest_tombstone_snapshot();
        self.observation = oldest.map(|oldest| {
            let current = self.observation.filter(|(snapshot, _)| *snapshot >= oldest);
            current.unwrap_or((head.get_id(), Instant::now()))
        });
        self.observation.map(|(_, observed_at)| observed_at.elapsed()).unwrap_or_default()
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The bounds that docs/performance/build.md states for the default options.
    #[test]
    fn entries_written_for_deletes_are_bounded_at_any_size() {
        let options = IndexerOptions::default();
        for row_count in (4..=10).flat_map(|exponent| [1, 3].map(|it| it * 10u64.pow(exponent))) {
            let entry_count = row_count as f64;
            let tombstone_count = compute_fold_tombstone_count(&options, row_count) as f64;
            let max_entry_count = (entry_count / 2e6).clamp(12.5, 100.0);
            assert!(entry_count / tombstone_count <= max_entry_count, "{row_count}");
            let day_count = compute_max_tombstone_age(&options, row_count).as_secs_f64() / 86_400.0;
            assert!((entry_count / day_count).round() <= 16e6, "{row_count}");
        }
    }
}
