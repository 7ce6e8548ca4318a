//! The queue in which appends and upserts wait for the CPU, behind those that are being decoded.

use std::time::Duration;

use vlake_core::{Backlog, Resource, Result, StandingDelay, StartQueue};

/// The target delay and the interval of the queue. It leaves a write 2 s for its staging and commit.
const QUEUE_DELAY: Duration = Duration::from_millis(400);
/// A write passes through the compute pool several times, so one for each thread would leave gaps.
const WRITES_PER_THREAD: usize = 2;
/// Smaller writes have their own lane, so that a bulk load does not get them refused.
const MAX_SMALL_SIZE_BYTES: usize = 1 << 20;

/// On a node that serves searches, large writes take at most one thread in this many. Their jobs
/// run for tens of milliseconds. See journal/bulk-load.md.
const THREADS_PER_LARGE_WRITE: usize = 2;

pub(super) struct CpuQueue {
    /// For small writes and for large ones.
    lanes: [Lane; 2],
}

struct Lane {
    new_writes: StartQueue,
    /// Both count the writes that are being decoded: against the limit of a node without searches,
    /// and against that of one with them.
    backlogs: [Backlog; 2],
}

impl CpuQueue {
    pub fn new(thread_count: usize) -> Self {
        let max_count = WRITES_PER_THREAD * thread_count;
        let create_lane = |max_serving_count| {
            let detector = StandingDelay::new(QUEUE_DELAY, QUEUE_DELAY);
            let new_writes = StartQueue::new(Resource::Cpu, 1, detector);
            Lane { new_writes, backlogs: [max_count, max_serving_count].map(Backlog::new) }
        };
        Self { lanes: [max_count, thread_count.div_ceil(THREADS_PER_LARGE_WRITE)].map(create_lane) }
    }

    /// Runs `decode` when it is the turn of a body of `size_bytes`, unless the queue sheds it.
    pub async fn run_in_turn<T>(
        &self,
        size_bytes: usize,
        is_serving: bool,
        decode: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Lane { new_writes, backlogs } =
            &self.lanes[usize::from(size_bytes > MAX_SMALL_SIZE_BYTES)];
        new_writes.check_capacity()?;
        new_writes.wait_for_turn(true, backlogs[usize::from(is_serving)].wait_for_room()).await?;
        backlogs[0].count_work(backlogs[1].count_work(decode)).await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_large_writes_on_a_serving_node_are_limited_to_half_of_the_threads() {
        const DURATION: Duration = Duration::from_millis(50);
        let large_size_bytes = MAX_SMALL_SIZE_BYTES + 1;
        for (size_bytes, is_serving, expected_batch_count) in
            [(1, true, 1), (large_size_bytes, false, 1), (large_size_bytes, true, 4)]
        {
            let (queue, started_at) = (CpuQueue::new(4), Instant::now());
            let decode = async || {
                sleep(DURATION).await;
                Ok(())
            };
            let writes = (0..8).map(|_| queue.run_in_turn(size_bytes, is_serving, decode()));
            try_join_all(writes).await.unwrap();
            assert_eq!(started_at.elapsed(), expected_batch_count * DURATION);
        }
    }
}
