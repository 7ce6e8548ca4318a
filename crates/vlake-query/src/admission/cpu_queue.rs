//! The queue in which new work waits for the CPU. Started work and the calls of peers go first.
//!
//! A count of searches in flight cannot show whether the CPU has room, because most of them wait for
//! the freshness probe or for a peer. So a search starts when the runtime has run its other ready
//! tasks and few jobs of ordinary searches wait for the compute pool. The work of costly searches does not count: it
//! waits in the slice queue.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::Instant;
use vlake_core::{Backlog, Compute, Priority, Resource, Result, StartQueue, WaitTime};

use super::slice_queue::{SliceQueue, Turn};
use crate::QueryOptions;

/// For each thread: the searches that start at once, and the jobs that close the compute pool to them.
const TURNS_PER_THREAD: usize = 2;

/// A search starts after this many passes through the runtime's queue. One that fans out leaves more
/// work than one pass completes. See journal/fan-out-overload.md.
const PASS_COUNT: usize = 2;

/// While nothing waits, one in this many searches of each thread passes through the queue, to find
/// out whether the runtime lags.
const SAMPLE_INTERVAL: usize = 16;

pub(crate) struct CpuQueue {
    compute: Compute,
    queue: StartQueue,
    target_delay: Duration,
    pool_jobs: Backlog,
    /// The searches that have bypassed the queue, and how many make one sample.
    bypass_count: AtomicUsize,
    sample_interval: usize,
    pub slices: SliceQueue,
    /// Of the slices and the pool jobs of started searches.
    pub wait_time: WaitTime,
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
            slices: SliceQueue::new(thread_count),
            wait_time: WaitTime::default(),
        }
    }

    pub fn check_capacity(&self) -> Result<()> {
        self.queue.check_capacity()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.slices.is_empty()
    }

    /// Unlike [`Self::is_empty`], it ignores the short queue that an idle node has at times.
    pub fn has_backlog(&self) -> bool {
        self.queue.is_late() || self.queue.is_shedding() || !self.slices.is_empty()
    }

    pub async fn wait_for_admission(&self, may_shed: bool) -> Result<()> {
        let is_sample = || {
            let count = self.bypass_count.fetch_add(1, Ordering::Relaxed) + 1;
            count.is_multiple_of(self.sample_interval)
        };
        if self.queue.is_empty() && !self.pool_jobs.is_full() && !is_sample() {
            return Ok(());
        }
        let has_capacity = async {
            self.pool_jobs.wait_for_room().await;
            for _ in 0..PASS_COUNT {
                // The runtime resumes a task that yields after its ready tasks and a poll of the sockets.
                yield_now().await;
            }
        };
        let delay = self.queue.wait_for_turn(may_shed, has_capacity).await?;
        // A short queue also forms on a node that has idle time.
        if delay > self.target_delay / 4 {
            self.compute.report_saturation();
        }
        // In an overload, a pause would prevent no refusal, and delay each publication.
        if delay > self.target_delay / 2 && !self.queue.is_shedding() {
            self.compute.pause_background_jobs();
        }
        Ok(())
    }

    /// Runs a job of an ordinary search on the compute pool.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let queued_at = Instant::now();
        let job = self.compute.run(Priority::Foreground, move || (queued_at.elapsed(), job()));
        let (delay, output) = self.pool_jobs.count_work(job).await;
        self.record_delay(delay);
        output
    }

    /// A short queue also forms on a node that has idle time.
    fn record_delay(&self, delay: Duration) {
        if delay > self.target_delay / 4 {
            self.wait_time.record_wait(delay);
        }
    }

    /// Waits until a costly search may run a slice of `cpu_time`.
    pub async fn wait_for_slice(&self, due_at: Option<Instant>, cpu_time: Duration) -> Turn<'_> {
        let queued_at = Instant::now();
        let turn = self.slices.acquire_turn(due_at).await;
        // A queued search starts its first round only after its own passes.
        let idle_pass_count = if self.queue.is_empty() { 1 } else { PASS_COUNT + 1 };
        self.slices.yield_to_ordinary_work(cpu_time, idle_pass_count).await;
        self.record_delay(queued_at.elapsed());
        turn
    }
}
