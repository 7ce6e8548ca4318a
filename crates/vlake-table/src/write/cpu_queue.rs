//! The queue in which appends and upserts wait for the CPU, behind those that are being decoded.

use std::time::Duration;

use vlake_core::{Backlog, Resource, Result, StandingDelay, StartQueue};

/// The target delay and the interval of the queue. It leaves a write 2 s for its staging and commit.
const QUEUE_DELAY: Duration = Duration::from_millis(400);
/// A write passes through the compute pool several times, so one for each thread would leave gaps.
const WRITES_PER_THREAD: usize = 2;
/// Smaller writes have their own lane, so that a bulk load does not get them refused.
const MAX_SMALL_SIZE_BYTES: usize = 1 << 20;

pub(super) struct CpuQueue {
    /// For small writes and for large ones: the new writes, and those that are being decoded.
    lanes: [(StartQueue, Backlog); 2],
}

impl CpuQueue {
    pub fn new(thread_count: usize) -> Self {
        let create_lane = |()| {
            let detector = StandingDelay::new(QUEUE_DELAY, QUEUE_DELAY);
            let queue = StartQueue::new(Resource::Cpu, 1, detector);
            (queue, Backlog::new(WRITES_PER_THREAD * thread_count))
        };
        Self { lanes: [(); 2].map(create_lane) }
    }

    /// Runs `decode` when it is the turn of a body of `size_bytes`, unless the queue sheds it.
    pub async fn run_in_turn<T>(
        &self,
        size_bytes: usize,
        decode: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (queue, backlog) = &self.lanes[usize::from(size_bytes > MAX_SMALL_SIZE_BYTES)];
        queue.check_capacity()?;
        queue.wait_for_turn(true, backlog.wait_for_room()).await?;
        backlog.count_work(decode).await
    }
}
