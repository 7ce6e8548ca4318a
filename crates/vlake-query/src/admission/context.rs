//! The priority, deadline, counters and compute pool of one query or background task.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use vlake_core::{CallTimer, Deadline, Error, Priority, Reservation, Resource, Result};

use super::Resources;
use super::cost_budget::{CostPermit, estimate_scan_time};
use super::progress::CallProgress;
use super::read_budget::ReadTurn;
use super::shortages::Shortages;
use super::slice_queue::Turn;
use super::stages::StageTimer;

/// What a search's own work may take before it counts as larger by itself: the 99th percentile of a
/// read from S3, and the rate of one such read. Streamed vectors have 4 bytes a component.
const TIME_PER_READ: Duration = Duration::from_millis(100);
const READ_BYTES_PER_SECOND: f64 = 64e6;
/// The same for the vector components of the opened clusters, on one thread.
const INDEX_VALUES_PER_SECOND: f64 = 5e8;
/// A search without competition keeps about this many reads in flight, if their buffers fit.
const OVERLAPPING_READ_COUNT: u32 = 16;
/// What a pass of a search counts as work: this many times its predicted CPU time, the round trips of its rounds, and
/// their consecutive reads.
const PASS_CPU_TIME_FACTOR: u32 = 8;
const TIME_PER_PASS: Duration = Duration::from_millis(20);
const READ_COUNT_PER_PASS: u64 = 4;
/// A costly search is due this many times its CPU time after its arrival. So the search with the least CPU time runs
/// first, equal ones run in arrival order, and none starves.
const DUE_TIME_FACTOR: u32 = 4;
/// A typical search is costly only at this many times the CPU time of another. Otherwise the longest percent of a
/// table's usual traffic would wait behind all costly searches, and set the p99.
const TYPICAL_COST_DIVISOR: u32 = 4;
/// A costly search that has no turn after this long is refused, while it has cost little.
const MAX_FIRST_TURN_DELAY: Duration = Duration::from_secs(1);
/// The same for a wide search without memory for its state. On a large table those run one at a time, however many the
/// cost budget admits.
const MAX_WIDE_STATE_DELAY: Duration = Duration::from_secs(5);

/// How a measurement of recall shares the CPU with searches. See journal/main-job.md.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum MeasurementPriority {
    Background,
    /// Takes most of a saturated node.
    Foreground,
    /// Runs in slices, in turn with the costly searches.
    Sliced,
    /// Runs in slices, and gets most of the turns before the costly searches.
    SlicedFirst,
}

/// One query's, or one background task's, access to the node's resources.
pub(crate) struct Context<'a> {
    pub resources: &'a Arc<Resources>,
    pub priority: Priority,
    pub started_at: Instant,
    pub stages: StageTimer,
    timer: CallTimer,
    shortages: Shortages,
    /// Whether a queue may refuse the query. False for work that has started elsewhere.
    may_shed: AtomicBool,
    is_client_search: bool,
    /// The predicted CPU time of a costly search, and zero for any other.
    costly_nanos: AtomicU64,
    /// Whether its index search has planned a round on the conservative path, or in the margin of a class.
    is_conservative: AtomicBool,
    /// `None` unless the work is a measurement.
    pub measurement_priority: Option<MeasurementPriority>,
    read_turn: ReadTurn,
    read_count: AtomicU64,
    cpu_nanos: AtomicU64,
    progress: OnceLock<CallProgress>,
    /// The predicted CPU time of the index searches that have ended, and of those before the current pass.
    searched_nanos: AtomicU64,
    earlier_pass_nanos: AtomicU64,
}

impl<'a> Context<'a> {
    /// For work that has no deadline, and that no queue refuses.
    pub fn new(resources: &'a Arc<Resources>, priority: Priority) -> Self {
        let (costly_nanos, read_count, cpu_nanos) = Default::default();
        let started_at = Instant::now();
        Self {
            resources,
            priority,
            started_at,
            stages: StageTimer::new(started_at),
            timer: CallTimer::new(Deadline::NONE),
            shortages: Shortages::new(resources),
            may_shed: AtomicBool::new(false),
            is_client_search: false,
            costly_nanos,
            is_conservative: AtomicBool::new(false),
            measurement_priority: None,
            read_turn: ReadTurn::default(),
            read_count,
            cpu_nanos,
            progress: OnceLock::new(),
            searched_nanos: AtomicU64::new(0),
            earlier_pass_nanos: AtomicU64::new(0),
        }
    }

    pub fn for_measurement(resources: &'a Arc<Resources>, priority: MeasurementPriority) -> Self {
        let thread_priority = match priority {
            MeasurementPriority::Background => Priority::Background,
            _ => Priority::Foreground,
        };
        Self { measurement_priority: Some(priority), ..Self::new(resources, thread_priority) }
    }

    /// The inverse of [`Self::for_measurement`].
    pub fn get_measurement_priority(&self) -> MeasurementPriority {
        self.measurement_priority.unwrap_or(match self.priority {
            Priority::Background => MeasurementPriority::Background,
            Priority::Foreground => MeasurementPriority::Foreground,
        })
    }

    /// For a client's search, or a part of one.
    pub fn for_search(resources: &'a Arc<Resources>, deadline: Deadline, may_shed: bool) -> Self {
        let context = Self::new(resources, Priority::Foreground);
        let may_shed = AtomicBool::new(may_shed);
        Self { timer: CallTimer::new(deadline), may_shed, is_client_search: true, ..context }
    }

    /// For the part of a search that a peer coordinates, with the peer's [`Self::get_costly_cpu_time`].
    pub fn for_peer(
        resources: &'a Arc<Resources>,
        deadline: Deadline,
        costly_cpu_time: Option<Duration>,
    ) -> Self {
        let context = Self::for_search(resources, deadline, false);
        costly_cpu_time.inspect(|cpu_time| context.mark_costly(*cpu_time));
        context
    }

    fn may_shed(&self) -> bool {
        self.may_shed.load(Ordering::Relaxed)
    }

    /// Runs a further pass of the search, with the search's arrival time and deadline. Only the work of the passes
    /// extends that deadline, and their CPU times add up to the cost of the search. It can be refused when it becomes
    /// costly, but not later, when that would waste most of its work.
    pub async fn run_pass<T>(&self, pass: impl Future<Output = T>) -> T {
        self.may_shed.fetch_and(!self.is_costly(), Ordering::Relaxed);
        let nanos = self.searched_nanos.load(Ordering::Relaxed);
        let last_nanos = nanos - self.earlier_pass_nanos.swap(nanos, Ordering::Relaxed);
        self.timer
            .add_work(TIME_PER_PASS + PASS_CPU_TIME_FACTOR * Duration::from_nanos(last_nanos));
        let initial_read_count = self.get_read_count();
        let output = pass.await;
        let read_count = (self.get_read_count() - initial_read_count).min(READ_COUNT_PER_PASS);
        self.timer.add_work(TIME_PER_READ * read_count as u32);
        output
    }

    /// Records the progress of the work from now on.
    pub fn track_progress(&self) -> &CallProgress {
        self.progress.get_or_init(CallProgress::default)
    }

    pub fn get_deadline(&self) -> Deadline {
        self.timer.get_deadline()
    }

    /// Drops `work` at the deadline.
    pub async fn run_until_deadline<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.timer.wait_for(work).await;
        result.unwrap_or_else(|| {
            let stage = self.stages.get_stage();
            Err(self.resources.create_timeout_error(self.started_at, stage, &self.shortages))
        })
    }

    /// Records that an owner has kept the search waiting for long, while it answered other calls.
    pub fn record_busy_owner(&self) {
        self.shortages.has_busy_owner.store(true, Ordering::Relaxed);
    }

    /// See [`CallTimer::run_as_work`].
    pub async fn run_as_work<T>(&self, step: impl Future<Output = T>) -> T {
        self.timer.run_as_work(step).await
    }

    /// Waits behind the work that has started on this node.
    pub async fn wait_for_admission(&self) -> Result<()> {
        self.resources.admission.wait_for_admission(self.may_shed()).await
    }

    /// Declares that the query will wait for a transfer of `size_bytes`, which may extend its deadline.
    pub fn expect_transfer(&self, size_bytes: u64) {
        self.timer.add_work(Duration::from_secs_f64(size_bytes as f64 / READ_BYTES_PER_SECOND));
    }

    /// Declares that the query will scan `value_count` vector components without the index. Returns
    /// whether that is a long scan.
    pub fn expect_scan(&self, value_count: u64) -> bool {
        self.expect_transfer(value_count * size_of::<f32>() as u64);
        let is_long_scan = self.resources.admission.cost_budget.is_long_scan(value_count);
        if is_long_scan {
            self.mark_costly(estimate_scan_time(value_count));
        }
        is_long_scan
    }

    /// As [`Self::expect_scan`], and admits `search_count` such scans at once if they are long.
    pub fn admit_scans(
        &self,
        value_count: u64,
        search_count: usize,
    ) -> Result<Option<CostPermit<'a>>> {
        let admit =
            || self.resources.admission.cost_budget.admit_scan(value_count * search_count as u64);
        self.expect_scan(value_count).then(admit).transpose()
    }

    /// See [`super::wide_searches`]. The wait does not count against the deadline, because each search before this one
    /// may take longer than that. Only a search that may be shed fails, after [`MAX_WIDE_STATE_DELAY`].
    pub async fn reserve_wide_state(
        &self,
        cluster_count: usize,
        is_calibrated: bool,
    ) -> Result<Reservation> {
        let searches = &self.resources.wide_searches;
        // An urgent measurement must not wait behind the conservative searches that it will end.
        let priority = if self.is_client_search { self.priority } else { Priority::Background };
        let reserve =
            self.run_as_work(searches.reserve_state(priority, cluster_count, is_calibrated));
        if !self.may_shed() {
            return Ok(reserve.await);
        }
        timeout(MAX_WIDE_STATE_DELAY, reserve).await.map_err(|_| {
            let message = format!(
                "search opens many clusters, and has waited {MAX_WIDE_STATE_DELAY:?} behind others that do; a \
                 calibration of the table for such queries avoids that"
            );
            Error::overloaded(Resource::Cpu, message)
        })
    }

    /// Whether the search's work runs in slices, behind that of ordinary searches. See [`super::slice_queue`].
    pub fn is_costly(&self) -> bool {
        self.get_costly_cpu_time().is_some()
    }

    /// Whether the work runs in slices: that of a costly search, or of a measurement.
    pub fn is_sliced(&self) -> bool {
        use MeasurementPriority::{Sliced, SlicedFirst};
        self.is_costly() || matches!(self.measurement_priority, Some(Sliced | SlicedFirst))
    }

    /// The predicted CPU time of a costly search.
    pub fn get_costly_cpu_time(&self) -> Option<Duration> {
        let nanos = self.costly_nanos.load(Ordering::Relaxed);
        (nanos > 0).then(|| Duration::from_nanos(nanos))
    }

    pub fn mark_conservative(&self) {
        self.is_conservative.store(true, Ordering::Relaxed);
    }

    /// The predicted CPU time of a search that is costly on the conservative path.
    pub fn get_conservative_cpu_time(&self) -> Option<Duration> {
        self.get_costly_cpu_time().filter(|_| self.is_conservative.load(Ordering::Relaxed))
    }

    /// Background work has its own threads.
    pub fn mark_costly(&self, cpu_time: Duration) {
        if self.priority == Priority::Foreground {
            self.costly_nanos.fetch_max((cpu_time.as_nanos() as u64).max(1), Ordering::Relaxed);
        }
    }

    /// Declares that the index search will have taken `cpu_time` after its next round. Returns whether it is costly.
    /// The node's own measurements never are: they have their own limits.
    pub fn expect_cpu_time(&self, cpu_time: Duration, is_wide: bool, is_typical: bool) -> bool {
        let cpu_time =
            cpu_time + Duration::from_nanos(self.earlier_pass_nanos.load(Ordering::Relaxed));
        let judged_time = if is_typical { cpu_time / TYPICAL_COST_DIVISOR } else { cpu_time };
        let budget = &self.resources.admission.cost_budget;
        let exceeds_threshold = match self.is_conservative.load(Ordering::Relaxed) {
            true => budget.is_costly_conservative(cpu_time),
            false => budget.is_costly(judged_time),
        };
        let is_costly = self.is_client_search && (is_wide || exceeds_threshold);
        if is_costly {
            self.mark_costly(cpu_time);
        }
        is_costly
    }

    /// Admits rounds of `cpu_time` of a costly search.
    pub async fn admit_costly_rounds(&self, cpu_time: Duration) -> Result<CostPermit<'a>> {
        let permit =
            self.resources.admission.cost_budget.admit_rounds(cpu_time, self.may_shed())?;
        if self.may_shed()
            && timeout(MAX_FIRST_TURN_DELAY, self.wait_for_turn(Duration::ZERO)).await.is_err()
        {
            let message = format!("costly searches wait {MAX_FIRST_TURN_DELAY:?} for this node");
            return Err(Error::overloaded(Resource::Cpu, message));
        }
        Ok(permit)
    }

    /// Admits a peer's round of `cpu_time`. Only that of a costly search can be refused.
    pub fn admit_peer_round(&self, cpu_time: Duration) -> Result<Option<CostPermit<'a>>> {
        let budget = &self.resources.admission.cost_budget;
        self.is_costly().then(|| budget.admit_peer_round(cpu_time)).transpose()
    }

    /// The time at which the requests of a round with many calls should leave, together with those of other searches.
    /// The calls of a costly search wait for their turns, and so would not share a response's write.
    pub fn select_send_time(&self) -> Option<Instant> {
        let is_batched = self.is_client_search && !self.is_costly();
        is_batched.then(|| self.resources.admission.select_send_time(self.started_at))?
    }

    /// Records the predicted CPU time of an index search that has ended.
    pub fn record_search_cost(&self, cpu_time: Duration, is_typical: bool) {
        self.searched_nanos.fetch_add(cpu_time.as_nanos() as u64, Ordering::Relaxed);
        if self.is_client_search {
            self.resources.admission.cost_budget.record_search(cpu_time, is_typical);
        }
    }

    /// Records that this node starts a round of `cpu_time` for a search that is not costly.
    pub fn record_ordinary_round(&self, cpu_time: Duration) {
        if self.priority == Priority::Foreground {
            self.resources.admission.cpu_queue.slices.record_ordinary_work(cpu_time);
        }
    }

    /// Call it before work of `cpu_time` in the calling task, and drop the result after it. Only sliced work waits.
    pub async fn wait_for_turn(&self, cpu_time: Duration) -> Option<Turn<'a>> {
        let due_at = match self.measurement_priority {
            Some(MeasurementPriority::SlicedFirst) => None,
            Some(MeasurementPriority::Sliced) => Some(self.started_at),
            _ => Some(self.started_at + DUE_TIME_FACTOR * self.get_costly_cpu_time()?),
        };
        let _wait = self.progress.get().map(CallProgress::start_wait);
        Some(Box::pin(self.resources.admission.cpu_queue.wait_for_slice(due_at, cpu_time)).await)
    }

    /// Declares that the query will open clusters with `value_count` vector components.
    pub fn expect_index_scan(&self, value_count: u64) {
        self.timer.add_work(Duration::from_secs_f64(value_count as f64 / INDEX_VALUES_PER_SECOND));
    }

    /// The bytes are reserved until the result is dropped.
    pub async fn reserve_read_buffers(&self, size_bytes: usize) -> Result<impl Sized + use<>> {
        let reserve = self.resources.read_budget.reserve(self.priority, size_bytes);
        self.queue_read(size_bytes, reserve).await
    }

    /// Runs `reserve`, which waits for what a read with buffers of `size_bytes` needs, in turn with the
    /// reads of other queries.
    pub async fn queue_read<T>(
        &self,
        size_bytes: usize,
        reserve: impl Future<Output = T>,
    ) -> Result<T> {
        let budget = &self.resources.read_budget;
        // Reads that fill the budget cannot overlap.
        let budget_share = size_bytes as f64 / budget.get_capacity_bytes().max(1) as f64;
        self.timer.add_work(TIME_PER_READ.mul_f64(budget_share.min(1.0)));
        let _wait = self.progress.get().map(CallProgress::start_wait);
        budget
            .queue_read(&self.read_turn, self.priority, self.may_shed(), self.is_costly(), reserve)
            .await
    }

    /// Counts store reads that the query waited for, on this node or another.
    pub fn count_reads(&self, read_count: u64) {
        self.read_count.fetch_add(read_count, Ordering::Relaxed);
        self.timer.add_work(TIME_PER_READ.mul_f64(read_count as f64) / OVERLAPPING_READ_COUNT);
    }

    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    /// Whether a scan of `value_count` vector components should run in the calling task.
    pub fn is_inline(&self, value_count: u64) -> bool {
        self.priority == Priority::Foreground
            && value_count <= self.resources.options.max_inline_value_count
    }

    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let compute = self.resources.environment.get_compute();
        if self.priority == Priority::Foreground {
            return match self.wait_for_turn(self.resources.options.get_slice_time()).await {
                Some(_turn) => compute.run_costly(job).await,
                None => self.resources.admission.cpu_queue.run_job(job).await,
            };
        }
        let (output, cpu_time) = compute.run_when_idle(compute.add_timer(job)).await;
        self.add_cpu_time(cpu_time);
        output
    }

    pub fn add_cpu_time(&self, cpu_time: Duration) {
        self.cpu_nanos.fetch_add(cpu_time.as_nanos() as u64, Ordering::Relaxed);
    }

    /// The CPU time of a background context's pool jobs, on this node and on its peers.
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.load(Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use vlake_core::Environment;

    use super::*;
    use crate::QueryOptions;

    #[tokio::test(start_paused = true)]
    async fn only_reads_that_cannot_overlap_extend_the_deadline() {
        let (resources, _guard) =
            Resources::start(Environment::for_test(0), QueryOptions::default());
        let capacity_bytes = resources.read_budget.get_capacity_bytes();
        for (size_bytes, expected_seconds) in [(1 << 10, 2), (capacity_bytes, 21)] {
            let context = Context::for_search(&resources, Deadline::start_call(), true);
            for _ in 0..200 {
                drop(context.reserve_read_buffers(size_bytes).await.unwrap());
                context.count_reads(1);
            }
            assert_eq!(context.get_deadline().get_remaining_time().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_is_an_overload_only_if_a_resource_was_short_during_the_search() {
        let (resources, _guard) =
            Resources::start(Environment::for_test(0), QueryOptions::default());
        let time_out = async |wait: &dyn Fn(&Context<'_>), wait_seconds| {
            let context = Context::for_search(&resources, Deadline::start_call(), true);
            let work = async {
                let turns = [0; 2]
                    .map(|_| resources.admission.cpu_queue.wait_for_slice(None, Duration::ZERO));
                let [first_turn, second_turn] = turns;
                let first_turn = first_turn.await;
                let release = async {
                    tokio::time::sleep(Duration::from_secs(wait_seconds)).await;
                    drop(first_turn);
                };
                drop(tokio::join!(release, second_turn));
                tokio::time::sleep(Duration::from_secs(2 - wait_seconds)).await;
                wait(&context);
                std::future::pending::<Result<()>>().await
            };
            context.run_until_deadline(work).await.unwrap_err().get_exhausted_resource()
        };
        let record_slow_store = |_: &Context<'_>| {
            resources.environment.get_slow_store_time().record_wait(Duration::from_secs(2));
        };
        assert_eq!(time_out(&|_| {}, 2).await, Some(Resource::Cpu));
        assert_eq!(time_out(&record_slow_store, 0).await, Some(Resource::Store));
        assert_eq!(time_out(&|it| it.record_busy_owner(), 0).await, Some(Resource::Peers));
        assert_eq!(time_out(&|_| {}, 0).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_urgent_measurement_overtakes_a_costly_search_that_is_due() {
        let (resources, _guard) =
            Resources::start(Environment::for_test(0), QueryOptions::default());
        for (priority, expected_order) in [
            (MeasurementPriority::Sliced, ["search", "measurement"]),
            (MeasurementPriority::SlicedFirst, ["measurement", "search"]),
        ] {
            let search = Context::for_search(&resources, Deadline::start_call(), true);
            search.mark_costly(Duration::from_millis(1));
            tokio::time::sleep(Duration::from_secs(1)).await;
            let measurement = Context::for_measurement(&resources, priority);
            // Its owners must not refuse its rounds.
            assert!(measurement.is_sliced() && !measurement.is_costly());
            let (first_turn, order) =
                (search.wait_for_turn(Duration::ZERO).await, RefCell::new(Vec::new()));
            let run_slice = async |context: &Context<'_>, name| {
                let _turn = context.wait_for_turn(Duration::ZERO).await.unwrap();
                order.borrow_mut().push(name);
            };
            let slices = (run_slice(&search, "search"), run_slice(&measurement, "measurement"));
            tokio::join!(biased; slices.0, slices.1, async { drop(first_turn) });
            assert_eq!(*order.borrow(), expected_order);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn new_wide_search_is_refused_after_a_bounded_wait_for_its_state() {
        const CLUSTER_COUNT: usize = 2_000_000;
        let (resources, _guard) =
            Resources::start(Environment::for_test(0), QueryOptions::default());
        let run_search = async |may_shed| {
            let context = Context::for_search(&resources, Deadline::start_call(), may_shed);
            let reservation = context.reserve_wide_state(CLUSTER_COUNT, false).await;
            tokio::time::sleep(Duration::from_secs(3)).await;
            reservation.is_ok()
        };
        let outcomes = futures::future::join_all([true, true, true, false].map(run_search)).await;
        assert_eq!(outcomes, [true, true, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn calibrated_wide_search_does_not_wait_for_conservative_ones() {
        let (resources, _guard) =
            Resources::start(Environment::for_test(0), QueryOptions::default());
        let create_context = || Context::for_search(&resources, Deadline::start_call(), true);
        let _reservation = create_context().reserve_wide_state(2_000_000, false).await.unwrap();
        assert!(create_context().reserve_wide_state(40_000, false).await.is_err());
        assert!(create_context().reserve_wide_state(40_000, true).await.is_ok());
    }
}
