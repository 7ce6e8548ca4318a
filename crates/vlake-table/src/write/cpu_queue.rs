//! The queue in which appends and upserts wait for the CPU, behind those that are being decoded.

use std::time::Duration;

use vlake_core::{Backlog, Priority, Resource, Result, StandingDelay, StartQueue};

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

    /// Runs `decode` when it is the turn of a body of `size_bytes`, unless the queue sheds it. On a
    /// node that `is_serving` searches, a write that finds others in its lane belongs to a load, and
    /// gets the background priority. See journal/bulk-load.md.
    pub async fn run_in_turn<T, Decode: Future<Output = Result<T>>>(
        &self,
        size_bytes: usize,
        is_serving: bool,
        decode: impl FnOnce(Priority) -> Decode,
    ) -> Result<T> {
        let (queue, backlog) = &self.lanes[usize::from(size_bytes > MAX_SMALL_SIZE_BYTES)];
        queue.check_capacity()?;
        queue.wait_for_turn(true, backlog.wait_for_room()).await?;
        let is_load = is_serving && !backlog.is_empty();
        let priority = if is_load { Priority::Background } else { Priority::Foreground };
        backlog.count_work(decode(priority)).await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_concurrent_writes_on_a_serving_node_get_the_background_priority() {
        use Priority::{Background, Foreground};
        let decode = async |priority| {
            sleep(Duration::from_millis(50)).await;
            Ok(priority)
        };
        for (is_serving, later_priority) in [(false, Foreground), (true, Background)] {
            let queue = CpuQueue::new(4);
            let sizes = [MAX_SMALL_SIZE_BYTES + 1, MAX_SMALL_SIZE_BYTES + 1, 1];
            let writes = sizes.map(|size_bytes| queue.run_in_turn(size_bytes, is_serving, decode));
            assert_eq!(
                try_join_all(writes).await.unwrap(),
                [Foreground, later_priority, Foreground]
            );
        }
    }
}
