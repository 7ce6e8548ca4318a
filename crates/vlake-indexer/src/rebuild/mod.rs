//! Builds a new generation while the table keeps changing.
//!
//! ```text
//! BeginBuild -> sample -> train -> train cells -> assign -> extend -> finish -> catch up -> warm, publish
//! ```
//!
//! Each step but the last is a set of [`tasks`] that all index nodes share. A node that joins late
//! runs the same steps and finds their outputs in the store.

mod activity;
mod catch_up;
mod cell_map;
mod claims;
#[cfg(test)]
mod decoder_tests;
mod failures;
mod ground_truth;
mod plan;
mod progress;
mod publish;
mod routes;
mod sample;
#[cfg(test)]
mod scale_tests;
mod shards;
mod shuffle;
#[cfg(test)]
mod shuffle_tests;
mod spill_merge;
mod spill_store;
mod tasks;
mod train;
mod trigger;

use std::collections::BTreeSet;
use std::fmt::Arguments;
use std::sync::Arc;

pub(crate) use activity::Activity;
pub use ground_truth::TaskScan;
use parking_lot::Mutex;
pub use progress::{Phase, Progress, read_progress};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};
#[cfg(test)]
pub use trigger::ModelSummary;
pub use trigger::{
    Survey, Surveyor, begin_build, needs_more_precision, request_repair, run_survey,
};
use vlake_catalog::{
    BaseExtension, Build, BuildOutput, Calibration, ObjectKind, Operation, Snapshot,
};
use vlake_core::{Error, Result};

use self::failures::{FailureTracker, WORK};
use self::plan::Plan;
use self::progress::ProgressReporter;
use self::spill_store::SpillStore;
use self::tasks::Step;
use self::trigger::is_outgrown;
use crate::backlog::FilePrefix;
use crate::context::{Backoff, Context, catch_panic};
use crate::resources::HeldMemory;
use crate::rows::{Boundary, split_rows};

/// One node's part in a registered build.
struct Rebuild {
    context: Arc<Context>,
    build: Build,
    plan: Plan,
    /// A head in which the build is registered. Only names objects, so it may have expired.
    snapshot: Snapshot,
    /// Part of the paths of claims and markers. A copy of the table can have those of its original, for a build
    /// with the same id, and they depend on log entries that the copy lacks.
    activation_id: u128,
    progress: ProgressReporter,
    failures: Arc<FailureTracker>,
    activity: Activity,
    /// Present if the build is not shared.
    _permit: Option<OwnedSemaphorePermit>,
    spills: SpillStore,
    /// For the models and the cell map.
    held_memory: Mutex<HeldMemory>,
    /// The parts for which [`Self::report_quality_loss`] has logged a warning.
    reported_losses: Mutex<BTreeSet<&'static str>>,
}

/// What a node remembers from one build of a table to the next.
pub struct BuildAttempts {
    context: Arc<Context>,
    failures: Mutex<Arc<FailureTracker>>,
    /// A generation's number, and the time after which its builds are no longer restarted.
    restart_limit: Mutex<Option<(u64, Instant)>>,
}

impl BuildAttempts {
    pub fn new(context: Arc<Context>) -> Self {
        let failures = Mutex::new(Arc::new(FailureTracker::new(context.clone())));
        // The age of a running build is unknown. A new time limit at each start of a node could prevent its publication.
        let generation =
            context.get_head().ok().and_then(|head| Some(head.get_build()?.generation));
        let restart_limit = Mutex::new(generation.map(|number| (number, Instant::now())));
        Self { context, failures, restart_limit }
    }

    /// Works on the build of `head`.
    pub async fn join_build(self: Arc<Self>, head: Snapshot) -> Result<()> {
        let (context, Some(build)) = (&self.context, head.get_build()) else { return Ok(()) };
        let (_, restart_deadline) = {
            let mut limit = self.restart_limit.lock();
            limit.take_if(|(number, _)| *number != build.generation);
            let deadline = Instant::now() + context.node.options.max_restart_duration;
            *limit.get_or_insert((build.generation, deadline))
        };
        let failures = self.failures.lock().clone();
        join_build(context, &head, build, restart_deadline, &failures).await?;
        *self.failures.lock() = Arc::new(FailureTracker::new(context.clone()));
        Ok(())
    }
}

/// Works on `build` until it is published or abandoned.
async fn join_build(
    context: &Arc<Context>,
    head: &Snapshot,
    build: &Build,
    restart_deadline: Instant,
    failures: &Arc<FailureTracker>,
) -> Result<()> {
    let is_registered = |head: Snapshot| head.get_build().is_some_and(|other| other.id == build.id);
    let started_at = Instant::now();
    let scratch_directory = head.get_scratch_directory(build.id);
    let activity = Activity::default();
    let work = run_with_retries(context, head, build, restart_deadline, failures, &activity);
    let error = tokio::select! {
        biased;
        () = context.wait_until(|| !context.get_head().is_ok_and(is_registered)) => None,
        outcome = work => outcome.err(),
        error = activity.wait_for_stall(&context.node, &scratch_directory) => Some(error),
    };
    context.adopt_built_encoder();
    *context.built_encoder.lock() = None;
    let Some(error) = error else {
        let (table, generation) = (context.table.get_name(), build.generation);
        tracing::info!(table, generation, elapsed = ?started_at.elapsed(), "rebuild ended");
        // Another node may have abandoned it. Waiting writes ask only the leader about failures.
        let head = context.get_head()?;
        let failure = head.get_build_failure().filter(|failure| failure.snapshot > build.id);
        return failure.map_or(Ok(()), |failure| Err(Error::unavailable(&*failure.message)));
    };
    failures.report_failure(build.id, &error).await;
    context.commit(Operation::AbandonBuild { build_id: build.id }).await?;
    Err(error.with_context(format_args!("abandoned build {}", build.id)))
}

/// Fails only if an object that the build needs is lost.
async fn run_with_retries(
    context: &Arc<Context>,
    head: &Snapshot,
    build: &Build,
    restart_deadline: Instant,
    failures: &Arc<FailureTracker>,
    activity: &Activity,
) -> Result<()> {
    let mut backoff = Backoff::new(context, WORK);
    loop {
        let attempt = async {
            let rebuild = Rebuild::start(context, head, build, failures, activity).await?;
            rebuild.run_steps(restart_deadline).await
        };
        match catch_panic(attempt).await.flatten() {
            Err(error) if !error.is_damage() => {
                activity.record_failure();
                failures.report_if_lasting(build.id, &error).await;
                sleep(backoff.compute_delay(Err(error))).await;
            }
            outcome => return outcome,
        }
    }
}

impl Rebuild {
    /// Waits until this node is the leader, unless the build is shared.
    async fn start(
        context: &Arc<Context>,
        head: &Snapshot,
        build: &Build,
        failures: &Arc<FailureTracker>,
        activity: &Activity,
    ) -> Result<Arc<Self>> {
        let plan = Plan::new(build, head.get_settings())?;
        let mut permit = None;
        if !plan.is_shared {
            context.wait_until(|| context.is_leader()).await;
            permit =
                activity.run_wait(context.node.local_builds.clone().acquire_owned()).await.ok();
        }
        let activation_id = context.table.read_activation_id().await?;
        // The plan does not know the size of attribute values.
        let memory_size_bytes =
            plan.spill_size_bytes.filter(|_| !plan.is_shared && head.get_attributes().is_empty());
        let spills = SpillStore::new(context.clone(), memory_size_bytes).await;
        // Training holds the models of two rounds, and then one with its encoded form.
        let (index, dimension) = (&plan.parameters.options.index, head.get_settings().dimension);
        let model_size_bytes = index.estimate_model_size_bytes(build.row_count, dimension);
        Ok(Arc::new(Self {
            held_memory: context.node.background.hold_memory(2 * model_size_bytes).into(),
            reported_losses: Mutex::default(),
            context: context.clone(),
            build: build.clone(),
            plan,
            snapshot: head.clone(),
            activation_id,
            progress: ProgressReporter::start(
                context.clone(),
                head.get_scratch_directory(build.id),
            ),
            failures: failures.clone(),
            activity: activity.clone(),
            _permit: permit,
            spills,
        }))
    }

    /// Ends with the build's publication, or with its abandonment if the table outgrows it.
    async fn run_steps(self: Arc<Self>, restart_deadline: Instant) -> Result<()> {
        let train_and_assign = async {
            let file_ids = 0..self.build.file_id_end;
            let task_row_count = self.plan.compute_task_row_count(self.build.row_count);
            let ranges = split_rows(&self.context, file_ids, task_row_count, Boundary::Row).await?;
            let samples = self.sample_rows(&ranges).await?;
            let (model_object, scan, row_sample_path) = futures::try_join!(
                self.train_model(&samples),
                self.select_queries(&samples),
                self.write_row_sample(&samples)
            )?;
            self.release_samples(&samples).await;
            let model = self.context.read_model(&model_object).await?;
            self.spills.fit_next_step(self.measure_spills(&model, self.build.row_count)).await;
            let (encoder, routes) = self.train_cell_map(model, &ranges).await?;
            let step = Step::new("assign", Phase::Assign, 0.42..0.68, ranges.len());
            let assignment = self.assign_rows(step, &encoder, &scan, &ranges, &routes).await?;
            self.release_routes(routes).await;
            Result::<_>::Ok((assignment, model_object, encoder, scan, row_sample_path))
        };
        let ((mut assignment, files), model_object, encoder, scan, row_sample_path) = tokio::select! {
            biased;
            () = self.wait_until_outgrown(restart_deadline) => return self.abandon_outgrown_build().await,
            outcome = train_and_assign => outcome?,
        };
        let extension = self.extend_assignment(&encoder, &scan, &mut assignment, files).await?;
        let truth = scan.create_ground_truth(
            assignment.found_rows,
            self.get_base_files(&extension).file_id_end,
        );
        let model = &encoder.model;
        let partitions =
            self.merge_spills(("merge", Phase::Assign, 0.68), model, assignment.spills).await?;
        let (bases, files) =
            self.finish_shards(model, partitions, self.get_base_files(&extension)).await?;
        let mut output = BuildOutput {
            model: model_object,
            cell_map: None,
            search_effort: 1.0,
            calibration: Calibration {
                precision: self.plan.parameters.options.index.precision,
                ..Calibration::default()
            },
            bases,
            extension,
            outlying_clusters: assignment.outlying_clusters,
            deltas: Vec::new(),
            deletion_vectors: assignment.deletion_vectors,
        };
        self.catch_up_on_all_nodes(&encoder, &mut output, files).await?;
        self.publish_generation(&encoder, output, truth, row_sample_path).await
    }

    /// Never returns after `deadline`, so a build is published even under endless ingest.
    async fn wait_until_outgrown(&self, deadline: Instant) {
        let Self { context, build, .. } = self;
        let is_outgrown = |head: Snapshot| is_outgrown(&context.node.options, &head, build);
        let is_due = || {
            Instant::now() < deadline
                && context.get_head().is_ok_and(is_outgrown)
                && context.is_leader()
        };
        context.wait_until(is_due).await;
    }

    async fn abandon_outgrown_build(&self) -> Result<()> {
        let (table, row_count) = (self.context.table.get_name(), self.build.row_count);
        tracing::info!(table, row_count, "restarting a build that the table has outgrown");
        self.context.commit(Operation::AbandonBuild { build_id: self.build.id }).await
    }

    /// Warns, once for each `part` of the index, that a lack of memory makes searches scan more rows.
    fn report_quality_loss(&self, part: &'static str, action: Arguments<'_>) {
        if self.reported_losses.lock().insert(part) {
            tracing::warn!(
                table = self.context.table.get_name(),
                part,
                "the build {action}, so searches will scan more rows: raise --memory-limit of the \
                 index nodes, or give them only the index role, and rebuild"
            );
        }
    }

    fn get_trained_files(&self) -> FilePrefix {
        FilePrefix { file_id_end: self.build.file_id_end, row_count: self.build.row_count }
    }

    fn get_base_files(&self, extension: &BaseExtension) -> FilePrefix {
        FilePrefix {
            file_id_end: self.build.file_id_end + extension.file_count,
            row_count: self.build.row_count + extension.row_count,
        }
    }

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
