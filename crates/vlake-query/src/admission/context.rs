//! The priority, counters and compute pool of one query or background task.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use vlake_core::Priority;

use super::Resources;

/// One query's, or one background task's, access to the node's resources.
pub(crate) struct Context<'a> {
    pub resources: &'a Arc<Resources>,
    pub priority: Priority,
    pub has_started_point_read: AtomicBool,
    /// Held while one of the query's reads waits for buffers.
    read_turn: tokio::sync::Mutex<()>,
    read_count: AtomicU64,
    cpu_nanos: AtomicU64,
    fan_out_time: Mutex<Option<Duration>>,
}

impl<'a> Context<'a> {
    pub fn new(resources: &'a Arc<Resources>, priority: Priority) -> Self {
        let (has_started_point_read, read_turn, read_count, cpu_nanos, fan_out_time) =
            Default::default();
        Self {
            resources,
            priority,
            has_started_point_read,
            read_turn,
            read_count,
            cpu_nanos,
            fan_out_time,
        }
    }

    /// The bytes are reserved until the result is dropped.
    pub async fn reserve_read_buffers(&self, size_bytes: usize) -> impl Sized + use<> {
        self.resources.read_budget.reserve_in_turn(&self.read_turn, self.priority, size_bytes).await
    }

    /// Counts store reads that the query waited for, on this node or another.
    pub fn count_reads(&self, read_count: u64) {
        self.read_count.fetch_add(read_count, Ordering::Relaxed);
    }

    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    /// How long the query's rounds have waited for owners. `None` until one of them has ended.
    pub fn get_fan_out_time(&self) -> Option<Duration> {
        *self.fan_out_time.lock()
    }

    pub fn add_fan_out_time(&self, duration: Duration) {
        *self.fan_out_time.lock().get_or_insert_default() += duration;
    }

    /// Whether a scan of `value_count` vector components should run in the calling task.
    pub fn is_inline(&self, value_count: u64) -> bool {
        self.priority == Priority::Foreground
            && value_count <= self.resources.options.max_inline_value_count
    }

    pub async fn compute<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let compute = self.resources.environment.get_compute();
        if self.priority == Priority::Foreground {
            self.resources.admission.record_pool_job();
            return compute.run(self.priority, job).await;
        }
        let (job, has_backlog) = (compute.add_timer(job), self.resources.admission.has_backlog());
        let (output, cpu_time) =
            match self.resources.backlog_history.record_observation(has_backlog) {
                true => compute.run(Priority::Background, job).await,
                false => compute.run_when_idle(job).await,
            };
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
