//! The queue in which new work waits for the CPU. Started work and the calls of peers go first.
//!
//! A count of searches in flight cannot show whether the CPU has room, because most of them wait for
//! the freshness probe or for a peer. So a search starts when the runtime has run its other ready
//! tasks and few jobs of other searches wait for the compute pool. That feedback comes too late for a
//! scan of seconds, whose predicted cost is therefore counted from its start.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::task::yield_now;
use vlake_core::{Backlog, Compute, Error, Priority, Resource, Result, StartQueue};

use crate::QueryOptions;

/// For each thread: the searches that start at once, and the jobs that close the compute pool to them.
const TURNS_PER_THREAD: usize = 2;

/// A search starts after this many passes through the runtime's queue. One that fans out leaves more
/// work than one pass completes. See journal/fan-out-overload.md.
const PASS_COUNT: usize = 2;

/// While nothing waits, one in this many searches of each thread passes through the queue, to find
/// out whether the runtime lags.
const SAMPLE_INTERVAL: usize = 16;

/// A search that scans more than one part in this many of `max_scanned_value_count` is long.
const LONG_SCAN_DIVISOR: u64 = 64;

pub(crate) struct CpuQueue {
    compute: Compute,
    queue: StartQueue,
    target_delay: Duration,
    pool_jobs: Backlog,
    /// The searches that have bypassed the queue, and how many make one sample.
    bypass_count: AtomicUsize,
    sample_interval: usize,
    /// The vector components of the long scans in flight, and their limit.
    scanned_value_count: AtomicU64,
    max_scanned_value_count: u64,
    max_short_value_count: u64,
}

/// Counts the predicted cost of a long scan until it is dropped.
pub(crate) struct CostPermit<'a> {
    queue: &'a CpuQueue,
    value_count: u64,
}

impl Drop for CostPermit<'_> {
    fn drop(&mut self) {
        self.queue.scanned_value_count.fetch_sub(self.value_count, Ordering::Relaxed);
    }
}

impl CpuQueue {
    pub fn new(compute: Compute, options: &QueryOptions) -> Self {
        let (thread_count, target_delay) = (compute.get_thread_count(), options.max_queue_delay);
        let detector = options.create_delay_detector();
        Self {
            compute,
            queue: StartQueue::new(Resource::Cpu, TURNS_PER_THREAD * thread_count, detector),
            target_delay,
            pool_jobs: Backlog::new(TURNS_PER_THREAD * thread_count),
            bypass_count: AtomicUsize::new(0),
            sample_interval: SAMPLE_INTERVAL * thread_count,
            scanned_value_count: AtomicU64::new(0),
            max_scanned_value_count: options.max_scanned_value_count * thread_count as u64,
            max_short_value_count: options.max_scanned_value_count / LONG_SCAN_DIVISOR,
        }
    }

    pub fn check_capacity(&self) -> Result<()> {
        self.queue.check_capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns whether the wait was so long that the CPU is saturated.
    pub async fn wait_for_admission(&self, may_shed: bool) -> Result<bool> {
        let is_sample = || {
            let count = self.bypass_count.fetch_add(1, Ordering::Relaxed) + 1;
            count.is_multiple_of(self.sample_interval)
        };
        if self.queue.is_empty() && !self.pool_jobs.is_full() && !is_sample() {
            self.queue.record_bypass();
            return Ok(false);
        }
        let has_capacity = async {
            self.pool_jobs.wait_for_room().await;
            for _ in 0..PASS_COUNT {
                // The runtime resumes a task that yields after its ready tasks and a poll of the sockets.
                yield_now().await;
            }
        };
        // A short queue also forms on a node that has idle time.
        let is_saturated =
            self.queue.wait_for_turn(may_shed, has_capacity).await? > self.target_delay / 4;
        if is_saturated {
            self.compute.report_saturation();
        }
        Ok(is_saturated)
    }

    /// Runs a job of a search on the compute pool. Jobs of a long scan are counted by its
    /// [`CostPermit`] instead, so that one such scan does not stop all other searches.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_long_scan: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let job = self.compute.run(Priority::Foreground, job);
        if is_long_scan { job.await } else { self.pool_jobs.count_work(job).await }
    }

    pub fn is_long_scan(&self, value_count: u64) -> bool {
        value_count > self.max_short_value_count
    }

    /// Admits a long scan of `value_count` vector components unless those in flight exceed the limit.
    /// An idle node admits one of any size.
    pub fn admit_cost(&self, value_count: u64) -> Result<CostPermit<'_>> {
        let add_values = |sum: u64| (sum < self.max_scanned_value_count).then(|| sum + value_count);
        let sum =
            self.scanned_value_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_values);
        sum.map(|_| CostPermit { queue: self, value_count }).map_err(|sum| {
            let message = format!(
                "search must scan {value_count} vector components that the index does not cover \
                 yet, and the searches in flight on this node already scan {sum}"
            );
            Error::overloaded(Resource::Cpu, message)
        })
    }
}
