//! Shares the tasks of one step among the index nodes, through the store.
//!
//! A node claims a task by put-if-absent. If it sees a claim unchanged for `claim_timeout` on its
//! own clock, it claims the next attempt. Every attempt writes objects of its own and the first
//! marker wins, so a task that runs twice costs only time, and all nodes use the same output.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, OptionFuture, RemoteHandle};
use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};
use vlake_catalog::Snapshot;
use vlake_cluster::Role;
use vlake_core::Result;
use vlake_core::envelope::Format;

use super::claims::{Claim, Listing, read_listing};
use super::{Phase, Rebuild, WORK};
use crate::backlog::{FilePrefix, estimate_table_size_bytes};
use crate::resources::{LargeTasks, Resources};
use crate::task_memory::TaskMemory;

pub(super) const MARKER_FORMAT: Format =
    Format { name: "task marker", magic: *b"VLTM", version: 1 };
/// A node that waits for others lists the step at intervals that grow between these bounds.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(3);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A node begins the next step late by up to this factor, less 1, of the time that it waited.
const POLL_GROWTH_FACTOR: f64 = 1.2;
/// In a step of this many tasks, each node begins with a share of its own. Its claims then collide with none, so
/// it lists the step only at `OWN_SHARE_POLL_INTERVAL`, for the progress and the markers.
const MIN_DIVIDED_TASK_COUNT: usize = 128;
const OWN_SHARE_POLL_INTERVAL: Duration = Duration::from_secs(20);

pub(super) struct Step {
    pub name: String,
    pub phase: Phase,
    /// The step's part of the rebuild's duration.
    pub fractions: Range<f64>,
    pub task_count: usize,
    /// A node runs fewer tasks at once if its ordinary ones have less.
    pub task_memory: TaskMemory,
}

impl Step {
    pub fn new(
        name: impl Into<String>,
        phase: Phase,
        fractions: Range<f64>,
        task_count: usize,
    ) -> Self {
        Self { name: name.into(), phase, fractions, task_count, task_memory: TaskMemory::default() }
    }

    pub fn with_task_memory(self, task_memory: TaskMemory) -> Self {
        Self { task_memory, ..self }
    }
}

pub(super) trait Output: Serialize + DeserializeOwned + Send + 'static {}
impl<T: Serialize + DeserializeOwned + Send + 'static> Output for T {}

impl Rebuild {
    /// Returns the outputs of all tasks of `step`, wherever they ran.
    pub(super) async fn run_step<T: Output, F>(
        self: &Arc<Self>,
        step: Step,
        create_task: impl Fn(usize, Arc<Resources>) -> F + Send + Sync,
    ) -> Result<Vec<T>>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let started_at = Instant::now();
        self.progress.record(step.phase, &step.fractions, 0.0);
        let create_task = |index, resources| create_task(index, resources).boxed();
        let outputs = StepRunner::new(self, &step).run(&create_task).await?;
        let elapsed = started_at.elapsed();
        tracing::debug!(step = step.name, task_count = step.task_count, ?elapsed, "step ended");
        metrics::histogram!("vlake_indexer_step_seconds", "step" => step.name).record(elapsed);
        Ok(outputs)
    }

    /// As [`Self::run_step`], and returns the files that the next step should reach. Each task
    /// records `select_files` of its head when it ends, so all nodes derive the same maximum.
    pub(super) async fn run_step_and_select_files<T: Output, F>(
        self: &Arc<Self>,
        step: Step,
        select_files: impl Fn(&Rebuild, &Snapshot) -> FilePrefix + Copy + Send + Sync + 'static,
        create_task: impl Fn(usize, Arc<Resources>) -> F + Send + Sync,
    ) -> Result<(Vec<T>, FilePrefix)>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let create_task = |index, resources| {
            let (rebuild, task) = (self.clone(), create_task(index, resources));
            async move { Ok((task.await?, select_files(&rebuild, &rebuild.context.get_head()?))) }
        };
        let outputs = self.run_step(step, create_task).await?;
        let (outputs, selections): (Vec<T>, Vec<FilePrefix>) = outputs.into_iter().unzip();
        let files = selections.into_iter().fold(self.get_trained_files(), FilePrefix::max);
        if self.context.get_head()?.get_next_file_id() < files.file_id_end {
            self.context.table.get_fresh_head().await?;
        }
        Ok((outputs, files))
    }
}

type CreateTask<'a, T> =
    dyn Fn(usize, Arc<Resources>) -> BoxFuture<'static, Result<T>> + Send + Sync + 'a;

enum TaskState<T> {
    Unclaimed,
    /// Claimed by another node, or by a failed attempt of this one.
    Claimed {
        attempt: u32,
        modified_at: Duration,
        observed_at: Instant,
    },
    Running,
    Done(T),
}

struct StepRunner<'a, T> {
    rebuild: &'a Rebuild,
    step: &'a Step,
    directory: String,
    states: Vec<TaskState<T>>,
    done_count: usize,
    /// The tasks to claim, with their attempts.
    queue: Vec<(usize, u32)>,
    /// The tasks at the front of `queue` that are not in this node's share.
    foreign_count: usize,
}

impl<'a, T: Output> StepRunner<'a, T> {
    fn new(rebuild: &'a Rebuild, step: &'a Step) -> Self {
        let (scratch, activation_id) = (rebuild.get_scratch_directory(), rebuild.activation_id);
        let directory = format!("{scratch}/tasks/{}/{activation_id:032x}", step.name);
        let states = (0..step.task_count).map(|_| TaskState::Unclaimed).collect();
        Self {
            rebuild,
            step,
            directory,
            states,
            done_count: 0,
            queue: Vec::new(),
            foreign_count: 0,
        }
    }

    async fn run(mut self, create_task: &CreateTask<'_, T>) -> Result<Vec<T>> {
        let node = &self.rebuild.context.node;
        let is_shared = self.rebuild.plan.is_shared;
        let start_interval = self.compute_start_interval();
        let mut running: FuturesUnordered<RemoteHandle<_>> = FuturesUnordered::new();
        let (mut reservation, mut poll) = (None, None::<RemoteHandle<_>>);
        let (mut next_poll, mut poll_interval) = (Instant::now(), MIN_POLL_INTERVAL);
        let mut next_start = Instant::now();
        self.fill_queue();
        while self.done_count < self.step.task_count {
            if self.queue.is_empty() || running.len() >= self.compute_concurrency() {
                reservation = None;
            } else if reservation.is_none() {
                let (start, spill_store) = (next_start, self.rebuild.spills.get_store());
                let size_bytes = estimate_table_size_bytes(&self.rebuild.context.get_head()?);
                let (activity, is_idle) = (&self.rebuild.activity, running.is_empty());
                let large_tasks = self.plan_large_tasks();
                reservation = Some(Box::pin(async move {
                    if !start_interval.is_zero() {
                        activity.run_wait(sleep_until(start + start_interval)).await;
                    }
                    let (pool, task_activity) = (&node.background, activity.clone());
                    let resources = async move {
                        match large_tasks {
                            Some(tasks) => pool.reserve_large_task(tasks, task_activity).await,
                            None => {
                                pool.reserve_for_build(size_bytes, spill_store, task_activity).await
                            }
                        }
                    };
                    // A task of this build that hangs also holds memory.
                    if is_idle { activity.run_wait(resources).await } else { resources.await }
                }));
            }
            tokio::select! {
                biased;
                Some((index, outcome)) = running.next() => {
                    // A lost claim shows that the queue is out of date.
                    let is_claim_lost = matches!(outcome, Ok(None));
                    self.record_outcome(index, outcome).await?;
                    if self.queue.is_empty() || is_claim_lost {
                        poll_interval = MIN_POLL_INTERVAL;
                        next_poll = next_poll.min(Instant::now() + poll_interval);
                    }
                }
                () = wait_until(next_poll), if is_shared && poll.is_none() => {
                    let is_done = self.states.iter().map(|state| matches!(state, TaskState::Done(_)));
                    let read = read_listing(node.store.clone(), self.directory.clone(), is_done.collect());
                    let started_at = Instant::now();
                    poll = Some(node.environment.spawn_scoped(async move { (read.await, started_at) }));
                }
                Some((listing, started_at)) = OptionFuture::from(poll.as_mut()) => {
                    poll = None;
                    self.record_listing(listing)?;
                    let has_queue = !self.queue.is_empty();
                    poll_interval = match has_queue {
                        true if self.queue.len() > self.foreign_count => OWN_SHARE_POLL_INTERVAL,
                        true => MAX_POLL_INTERVAL,
                        false => poll_interval.mul_f64(POLL_GROWTH_FACTOR).min(MAX_POLL_INTERVAL),
                    };
                    // Only the listings of a large step burden a slow store. A small one would mostly wait for them.
                    let is_large = self.step.task_count >= MIN_DIVIDED_TASK_COUNT;
                    let min_interval = started_at.elapsed().mul_f64(if is_large { 2.0 } else { 0.25 });
                    next_poll = Instant::now() + poll_interval.max(min_interval);
                }
                Some(resources) = OptionFuture::from(reservation.as_mut()) => {
                    (reservation, next_start) = (None, Instant::now());
                    let (index, attempt) = self.queue.pop().expect("a reservation needs a queued task");
                    if self.queue.len() == self.foreign_count {
                        next_poll = next_start;
                    }
                    running.push(self.start_task(index, attempt, create_task(index, resources)));
                }
            }
        }
        let get_output = |state| match state {
            TaskState::Done(output) => output,
            _ => unreachable!("done_count counts the tasks that are done"),
        };
        Ok(self.states.into_iter().map(get_output).collect())
    }

    /// A node runs at most its share of the unfinished tasks, so that it leaves the others theirs.
    fn compute_concurrency(&self) -> usize {
        let node = &self.rebuild.context.node;
        let node_count = if self.rebuild.plan.is_shared { node.count_index_nodes() } else { 1 };
        let share = (self.step.task_count - self.done_count).div_ceil(node_count.max(1));
        let count = self.plan_large_tasks().map(|tasks| tasks.count);
        count.unwrap_or(node.background.get_task_concurrency()).min(share)
    }

    /// A build that is not shared is small, and may have its spills in memory.
    fn plan_large_tasks(&self) -> Option<LargeTasks> {
        let Rebuild { context, plan, .. } = self.rebuild;
        context.node.background.plan_large_tasks(self.step.task_memory).filter(|_| plan.is_shared)
    }

    /// The delay before each task that keeps this node within `max_rebuild_row_rate`.
    fn compute_start_interval(&self) -> Duration {
        let Some(row_rate) = self.rebuild.context.node.options.max_rebuild_row_rate else {
            return Duration::ZERO;
        };
        let Step { fractions, task_count, .. } = self.step;
        let task_fraction = (fractions.end - fractions.start) / (*task_count).max(1) as f64;
        Duration::from_secs_f64(task_fraction * self.rebuild.build.row_count as f64 / row_rate)
    }

    fn start_task(
        &mut self,
        index: usize,
        attempt: u32,
        task: BoxFuture<'static, Result<T>>,
    ) -> RemoteHandle<(usize, Result<Option<T>>)> {
        self.states[index] = TaskState::Running;
        let node = &self.rebuild.context.node;
        if !self.rebuild.plan.is_shared {
            return node.environment.spawn_scoped(async move { (index, task.await.map(Some)) });
        }
        let claim = Claim::new(
            node.store.clone(),
            &self.directory,
            index,
            attempt,
            node.options.claim_timeout,
        );
        node.environment.spawn_scoped(async move { (index, claim.run_task(task).await) })
    }

    /// `outcome` is `Ok(None)` if another node has the claim or has written the marker.
    async fn record_outcome(&mut self, index: usize, outcome: Result<Option<T>>) -> Result<()> {
        match outcome {
            Ok(Some(output)) => self.record_output(index, output),
            Err(error) if error.is_damage() || !self.rebuild.plan.is_shared => return Err(error),
            outcome => {
                if let Err(error) = outcome {
                    let Rebuild { context, build, failures, activity, .. } = self.rebuild;
                    activity.record_failure();
                    let error =
                        error.with_context(format_args!("task {index} of step {}", self.step.name));
                    context.record_failure(WORK, &error);
                    failures.report_if_lasting(build.id, &error).await;
                }
                if matches!(self.states[index], TaskState::Running) {
                    self.states[index] = TaskState::Unclaimed;
                }
            }
        }
        Ok(())
    }

    fn record_output(&mut self, index: usize, output: T) {
        if !matches!(self.states[index], TaskState::Done(_)) {
            self.states[index] = TaskState::Done(output);
            self.done_count += 1;
            let completed_share = self.done_count as f64 / self.step.task_count as f64;
            let Rebuild { progress, failures, activity, .. } = self.rebuild;
            let fraction = progress.record(self.step.phase, &self.step.fractions, completed_share);
            failures.record_progress(fraction);
            activity.record_progress(fraction);
        }
    }

    /// A transient failure leaves the other nodes' claims and markers to the next poll.
    fn record_listing(&mut self, listing: Result<Listing<T>>) -> Result<()> {
        let (claims, markers) = match listing {
            Ok(Listing { claims, markers }) => (claims, markers),
            Err(error) => (BTreeMap::new(), vec![Err(error)]),
        };
        for (index, (attempt, modified_at)) in claims {
            match self.states[index] {
                TaskState::Running | TaskState::Done(_) => {}
                TaskState::Claimed { attempt: known_attempt, modified_at: known_time, .. }
                    if (known_attempt, known_time) == (attempt, modified_at) => {}
                _ => {
                    let observed_at = Instant::now();
                    self.states[index] = TaskState::Claimed { attempt, modified_at, observed_at };
                }
            }
        }
        for marker in markers {
            match marker {
                Ok((index, output)) => self.record_output(index, output),
                Err(error) if error.is_damage() => return Err(error),
                Err(error) => {
                    tracing::warn!(step = self.step.name, %error, "cannot read the rebuild's tasks")
                }
            }
        }
        self.fill_queue();
        Ok(())
    }

    /// Queues the tasks without a live claim in random order, so that nodes rarely collide.
    fn fill_queue(&mut self) {
        let node = &self.rebuild.context.node;
        let get_attempt = |(index, state): (usize, &TaskState<T>)| match state {
            TaskState::Unclaimed => Some((index, 0)),
            TaskState::Claimed { attempt, observed_at, .. } => (observed_at.elapsed()
                >= node.options.claim_timeout)
                .then_some((index, attempt + 1)),
            TaskState::Running | TaskState::Done(_) => None,
        };
        self.queue = self.states.iter().enumerate().filter_map(get_attempt).collect();
        self.queue.shuffle(&mut node.environment.create_rng());
        self.foreign_count = self.queue.len();
        if self.step.task_count >= MIN_DIVIDED_TASK_COUNT {
            let view = node.cluster.get_view();
            let mut members = view.filter_members(Role::Index);
            let node_count = members.clone().count();
            let rank = members.position(|member| member.address == *node.cluster.get_address());
            let is_own = |(index, _): &(usize, u32)| index.checked_rem(node_count) == rank;
            self.queue.sort_by_key(is_own);
            self.foreign_count = self.queue.partition_point(|task| !is_own(task));
        }
    }
}

/// Unlike `sleep_until`, is ready at once for a deadline in the current timer tick.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}
