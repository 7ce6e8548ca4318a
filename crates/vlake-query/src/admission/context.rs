//! The priority, deadline, counters and compute pool of one query or background task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;
use vlake_core::{CallTimer, Deadline, Priority, Result};

use super::Resources;
use super::cpu_queue::CostPermit;
use super::read_budget::ReadTurn;
use super::stages::StageTimer;

/// What a search's own work may take before it counts as larger by itself: the 99th percentile of a
/// read from S3, and the rate of one such read. Streamed vectors have 4 bytes a component.
const TIME_PER_READ: Duration = Duration::from_millis(100);
const READ_BYTES_PER_SECOND: f64 = 64e6;
/// The same for the vector components of the opened clusters, on one thread.
const INDEX_VALUES_PER_SECOND: f64 = 5e8;
/// A search without competition keeps about this many reads in flight, if their buffers fit.
const OVERLAPPING_READ_COUNT: u32 = 16;

/// One query's, or one background task's, access to the node's resources.
pub(crate) struct Context<'a> {
    pub resources: &'a Arc<Resources>,
    pub priority: Priority,
    pub started_at: Instant,
    pub stages: StageTimer,
    timer: CallTimer,
    /// Whether a queue may refuse the query. False for work that has started elsewhere.
    may_shed: bool,
    is_client_search: bool,
    /// Whether its wait for admission showed that the node has no idle cores.
    has_waited: AtomicBool,
    is_long_scan: AtomicBool,
    read_turn: ReadTurn,
    read_count: AtomicU64,
    cpu_nanos: AtomicU64,
}

impl<'a> Context<'a> {
    /// For work that has no deadline, and that no queue refuses.
    pub fn new(resources: &'a Arc<Resources>, priority: Priority) -> Self {
        let (is_long_scan, read_count, cpu_nanos) = Default::default();
        let started_at = Instant::now();
        Self {
            resources,
            priority,
            started_at,
            stages: StageTimer::new(started_at),
            timer: CallTimer::new(Deadline::NONE),
            may_shed: false,
            is_client_search: false,
            has_waited: AtomicBool::new(false),
            is_long_scan,
            read_turn: ReadTurn::default(),
            read_count,
            cpu_nanos,
        }
    }

    /// For a client's search, or a part of one.
    pub fn for_search(resources: &'a Arc<Resources>, deadline: Deadline, may_shed: bool) -> Self {
        let context = Self::new(resources, Priority::Foreground);
        Self { timer: CallTimer::new(deadline), may_shed, is_client_search: true, ..context }
    }

    pub fn get_deadline(&self) -> Deadline {
        self.timer.get_deadline()
    }

    /// Drops `work` at the deadline.
    pub async fn run_until_deadline<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = self.timer.wait_for(work).await;
        result.unwrap_or_else(|| Err(self.resources.create_timeout_error(self.started_at)))
    }

    /// See [`CallTimer::run_as_work`].
    pub async fn run_as_work<T>(&self, step: impl Future<Output = T>) -> T {
        self.timer.run_as_work(step).await
    }

    /// Waits behind the work that has started on this node.
    pub async fn wait_for_admission(&self) -> Result<()> {
        let has_waited = self.resources.admission.wait_for_admission(self.may_shed).await?;
        self.has_waited.store(has_waited, Ordering::Relaxed);
        Ok(())
    }

    /// Declares that the query will wait for a transfer of `size_bytes`, which may extend its deadline.
    pub fn expect_transfer(&self, size_bytes: u64) {
        self.timer.add_work(Duration::from_secs_f64(size_bytes as f64 / READ_BYTES_PER_SECOND));
    }

    /// Declares that the query will scan `value_count` vector components without the index. Returns
    /// whether that is a long scan.
    pub fn expect_scan(&self, value_count: u64) -> bool {
        self.expect_transfer(value_count * size_of::<f32>() as u64);
        let is_long_scan = self.resources.admission.cpu_queue.is_long_scan(value_count);
        self.is_long_scan.store(is_long_scan, Ordering::Relaxed);
        is_long_scan
    }

    /// As [`Self::expect_scan`], and admits `search_count` such scans at once if they are long.
    pub fn admit_scans(
        &self,
        value_count: u64,
        search_count: usize,
    ) -> Result<Option<CostPermit<'a>>> {
        let admit =
            || self.resources.admission.cpu_queue.admit_cost(value_count * search_count as u64);
        self.expect_scan(value_count).then(admit).transpose()
    }

    /// See [`super::wide_searches`]. The wait does not count against the deadline, because each search before this one
    /// may take longer than that.
    pub async fn admit_wide_search(&self, cluster_count: usize) -> Result<impl Sized> {
        let searches = &self.resources.wide_searches;
        self.run_as_work(searches.admit_search(self.priority, self.may_shed, cluster_count)).await
    }

    /// For a client's search that has taken the calibrated path.
    pub fn record_calibrated_search(&self) {
        if self.is_client_search {
            self.resources
                .costly_searches
                .record_calibrated_search(self.has_waited.load(Ordering::Relaxed));
        }
    }

    /// See [`super::costly_searches`]. The node's own measurements have their own limits.
    pub async fn admit_costly_search(&self) -> Result<Option<impl Sized>> {
        match self.is_client_search {
            true => self.resources.costly_searches.admit_search(self.may_shed).await.map(Some),
            false => Ok(None),
        }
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
        budget.queue_read(&self.read_turn, self.priority, self.may_shed, reserve).await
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
        if self.priority == Priority::Foreground {
            let is_long_scan = self.is_long_scan.load(Ordering::Relaxed);
            return self.resources.admission.cpu_queue.run_job(is_long_scan, job).await;
        }
        let compute = self.resources.environment.get_compute();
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
}
