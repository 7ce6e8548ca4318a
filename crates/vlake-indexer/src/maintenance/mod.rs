//! The one loop of a table: after each change it collects the table's `stats`, and starts each `task` that
//! the `plan` returns. See journal/maintenance-plan.md.

mod plan;
mod stats;
mod task;
#[cfg(test)]
mod year_tests;

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
#[cfg(test)]
pub use plan::{compute_fold_row_count, compute_fold_tombstone_count};
pub use stats::Observations;
pub use task::{Measurement, Work};
use tokio::time::{Instant, sleep};
use vlake_catalog::Snapshot;
use vlake_core::Result;

use self::plan::plan_maintenance;
use self::stats::collect_stats;
use self::task::{RunningTasks, Task};
use crate::context::{Backoff, Context, catch_panic};
use crate::rebuild::BuildAttempts;
use crate::{delta, fold, id_index, merge, rebuild, tombstones};

pub async fn run_maintenance(context: Arc<Context>) {
    let mut changes = context.watch_changes();
    let mut backoffs = Work::ALL.map(|work| Backoff::new(&context, work.get_name()));
    let attempts = Arc::new(BuildAttempts::new(context.clone()));
    let mut running = RunningTasks::default();
    let (mut outcomes, mut delays) = (FuturesUnordered::new(), FuturesUnordered::new());
    let mut held_memory = None;
    loop {
        drop(held_memory.take());
        if let Ok(head) = context.get_head() {
            held_memory =
                Some(context.node.background.hold_memory(count_held_memory(&context, &head)));
            for task in plan_maintenance(&collect_stats(&context, &head, &running), &running) {
                running.tasks.push(task.clone());
                let run = start_task(&context, &head, task.clone(), &attempts);
                let started_at = Instant::now();
                outcomes.push(context.node.environment.spawn_scoped(
                    catch_panic(run).map(move |outcome| (task, started_at, outcome.flatten())),
                ));
            }
        }
        // What a failed task was to do may have been done, or be no longer due.
        for work in Work::ALL.into_iter().filter(|&work| !running.has_work(work)) {
            backoffs[work as usize].compute_delay(Ok(()));
        }
        tokio::select! {
            biased;
            Some((task, started_at, outcome)) = outcomes.next() => {
                running.tasks.retain(|other| *other != task);
                // A build that fails each time must not look healthy when the next one begins.
                if outcome.is_ok() && matches!(task, Task::Survey(_) | Task::BeginBuild(_)) {
                    continue;
                }
                let work = task.get_work();
                let mut delay = backoffs[work as usize].compute_delay(outcome);
                if work == Work::Delta {
                    let interval = context.node.options.delta_interval;
                    delay = delay.max(interval.saturating_sub(started_at.elapsed()));
                }
                if !delay.is_zero() && !running.delayed_work.contains(&work) {
                    running.delayed_work.push(work);
                    delays.push(sleep(delay).map(move |()| work));
                }
            }
            Some(work) = delays.next() => running.delayed_work.retain(|other| *other != work),
            () = changes.wait_for_change() => {}
        }
    }
}

/// `task` was planned for `head`. A snapshot keeps its tombstones in memory, so only the tasks that read it keep it.
fn start_task(
    context: &Arc<Context>,
    head: &Snapshot,
    task: Task,
    attempts: &Arc<BuildAttempts>,
) -> BoxFuture<'static, Result<()>> {
    let context = context.clone();
    let get_generation =
        || head.get_generation().expect("the task is planned for a generation").clone();
    let head = head.clone();
    match task {
        Task::BuildDeltas => async move { delta::cover_files(&context).await }.boxed(),
        Task::MergeDeltas(file_ids) => {
            let generation = get_generation();
            async move { merge::merge_deltas(&context, &generation, file_ids).await }.boxed()
        }
        Task::BeginFold => {
            let generation = get_generation();
            async move { fold::begin_fold(&context, &generation).await }.boxed()
        }
        Task::FoldShards(shards) => fold::fold_shards(context, get_generation(), shards).boxed(),
        Task::ResolveTombstones => {
            async move { tombstones::resolve_tombstones(&context).await }.boxed()
        }
        Task::AppendIdRun => async move { id_index::append_run(&context, head).await }.boxed(),
        Task::MergeIdRuns(indexes) => {
            async move { id_index::merge_runs(&context, head, indexes).await }.boxed()
        }
        Task::Survey(measurement) => rebuild::run_survey(context, head, measurement).boxed(),
        Task::BeginBuild(reason) => rebuild::begin_build(context, head, reason).boxed(),
        Task::JoinBuild => attempts.clone().join_build(head).boxed(),
    }
}

/// The bytes of the table's tasks, deletes and current model, which count against the memory of background work.
fn count_held_memory(context: &Context, head: &Snapshot) -> usize {
    if let Some(current) = head.get_generation() {
        context.node.models.remove_replaced_model(head.get_uuid(), &current.model);
    }
    // A commit can rebuild the tombstones' hash table, and GC can decode their ids again.
    // Each is half of their size. GC also decodes the deleted positions again.
    context.node.catalog.compute_table_charge_bytes()
        + context.table.measure_tombstone_bytes()
        + head.get_tombstone_size_bytes() / 2
        + head.get_position_size_bytes()
        + context.node.models.get_model_size_bytes(head.get_uuid()) as usize
}
