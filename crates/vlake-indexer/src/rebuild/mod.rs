//! Builds a new generation while the table keeps changing.
//!
//! ```text
//! BeginBuild -> sample -> train -> assign -> finish -> catch up, warm -> PublishGeneration
//! ```
//!
//! Each step but the last is a set of [`tasks`] that all index nodes share. A node that joins late
//! runs the same steps and finds their outputs in the store.

#[cfg(test)]
mod decoder_tests;
mod plan;
mod progress;
mod publish;
mod sample;
mod shards;
mod tasks;
mod train;
mod trigger;

use std::sync::Arc;

pub use progress::{Phase, Progress, read_progress};
use tokio::time::{Instant, sleep};
pub use trigger::request_repair;
use vlake_catalog::{Build, ObjectKind, Operation, Snapshot};
use vlake_core::{Error, Reservation, Result};
use vlake_storage::{MemoryStore, Store};

use self::plan::Plan;
use self::progress::ProgressReporter;
use self::trigger::Trigger;
use crate::context::{Backoff, Context, is_damage};
use crate::rows::{Boundary, split_rows};

/// One node's part in a registered build.
struct Rebuild {
    context: Arc<Context>,
    build: Build,
    plan: Plan,
    /// A head in which the build is registered. Only names objects, so it may have expired.
    snapshot: Snapshot,
    progress: ProgressReporter,
    spill_store: Arc<dyn Store>,
    /// Present if `spill_store` is in memory.
    spill_reservation: Option<Reservation>,
}

pub async fn run_rebuilds(context: Arc<Context>) {
    let mut backoff = Backoff::new(&context, "rebuild");
    let mut changes = context.watch_changes();
    let mut trigger = Trigger::default();
    loop {
        let Ok(head) = context.get_head() else {
            changes.wait_for_change().await;
            continue;
        };
        if let Some(build) = head.get_build() {
            backoff.record_outcome(join_build(&context, &head, build).await).await;
            continue;
        }
        match trigger.begin_build_if_due(&context, &head).await {
            Ok(true) => {}
            Ok(false) => changes.wait_for_change().await,
            Err(error) => backoff.record_outcome(Err(error)).await,
        }
    }
}

/// Works on `build` until it is published or abandoned.
async fn join_build(context: &Arc<Context>, head: &Snapshot, build: &Build) -> Result<()> {
    let is_registered = |head: Snapshot| head.get_build().is_some_and(|other| other.id == build.id);
    let started_at = Instant::now();
    let scratch_directory = head.get_scratch_directory(build.id);
    let error = tokio::select! {
        biased;
        () = context.wait_until(|| !context.get_head().is_ok_and(is_registered)) => None,
        outcome = run_with_retries(context, head, build) => outcome.err(),
        error = wait_for_stall(context, &scratch_directory) => Some(error),
    };
    let Some(error) = error else {
        let (table, generation) = (context.table.get_name(), build.generation);
        tracing::info!(table, generation, elapsed = ?started_at.elapsed(), "rebuild ended");
        return Ok(());
    };
    context.commit(Operation::AbandonBuild { build_id: build.id }).await?;
    Err(error.with_context(format_args!("abandoned build {}", build.id)))
}

/// Fails only if an object that the build needs is lost.
async fn run_with_retries(context: &Arc<Context>, head: &Snapshot, build: &Build) -> Result<()> {
    let mut backoff = Backoff::new(context, "rebuild");
    loop {
        match run_steps(context, head, build).await {
            Err(error) if !is_damage(&error) => backoff.record_outcome(Err(error)).await,
            outcome => return outcome,
        }
    }
}

async fn run_steps(context: &Arc<Context>, head: &Snapshot, build: &Build) -> Result<()> {
    let plan = Plan::new(build, head.get_settings())?;
    let mut spill_reservation = None;
    if !plan.is_shared {
        context.wait_until(|| context.is_leader()).await;
        let budget = &context.node.spill_budget;
        spill_reservation =
            plan.spill_size_bytes.and_then(|size| budget.try_reserve(size as usize));
    }
    let spill_store = match spill_reservation {
        Some(_) => Arc::new(MemoryStore::new()),
        None => context.node.store.clone(),
    };
    let progress = ProgressReporter::start(context.clone(), head.get_scratch_directory(build.id));
    let (context, build, snapshot) = (context.clone(), build.clone(), head.clone());
    let rebuild = Arc::new(Rebuild {
        context,
        build,
        plan,
        snapshot,
        progress,
        spill_store,
        spill_reservation,
    });

    let file_ids = 0..rebuild.build.file_id_end;
    let task_row_count = rebuild.plan.task_row_count;
    let ranges = split_rows(&rebuild.context, file_ids, task_row_count, Boundary::Row).await?;
    let samples = rebuild.sample_rows(&ranges).await?;
    let model_object = rebuild.train_model(&samples).await?;
    rebuild.release_samples(&samples).await?;
    let model = rebuild.context.read_model(&model_object).await?;
    let (spills, deletion_vectors) = rebuild.assign_rows(&model, &ranges).await?;
    let spills = rebuild.merge_spills(&model, spills).await?;
    let bases = rebuild.finish_shards(&model, spills).await?;
    rebuild.publish_generation(&model, model_object, bases, deletion_vectors).await
}

/// Returns when no node has completed a task for `stall_timeout`. It compares the store's markers,
/// so a node that was itself paused or cut off does not mistake that for a stall.
async fn wait_for_stall(context: &Context, scratch_directory: &str) -> Error {
    let stall_timeout = context.node.options.stall_timeout;
    let mut previous_count = None;
    loop {
        sleep(stall_timeout).await;
        let count = tasks::count_markers(&*context.node.store, scratch_directory).await.ok();
        if count.is_some() && count == previous_count {
            return Error::unavailable(format!("no task completed in {stall_timeout:?}"));
        }
        previous_count = count;
    }
}

impl Rebuild {
    /// A new path for an object that the generation will reference.
    fn create_output_path(&self, kind: ObjectKind) -> Arc<str> {
        self.snapshot.create_build_path(self.build.id, kind)
    }

    /// A new path for an object that only the build reads.
    fn create_scratch_path(&self, extension: &str) -> Arc<str> {
        let id = self.context.node.environment.generate_id();
        format!("{}/spills/{id:032x}.{extension}", self.get_scratch_directory()).into()
    }

    fn get_scratch_directory(&self) -> String {
        self.snapshot.get_scratch_directory(self.build.id)
    }
}
