//! The memory for the buffers of cold reads.

use tokio::sync::Mutex;
use vlake_core::{MemoryBudget, Priority, Reservation};

/// Background work can be starved of CPU while it holds buffers. It therefore gets at most half of
/// the budget, and no request counts as more than the other half, so that a search never has to
/// wait for it.
pub(crate) struct ReadBudget {
    total: MemoryBudget,
    background_share: MemoryBudget,
    background_turn: Mutex<()>,
}

impl ReadBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        // Whole KiB, because a budget rounds each request up to one.
        let half_bytes = (capacity_bytes / 2).next_multiple_of(1 << 10);
        Self {
            total: MemoryBudget::new(2 * half_bytes),
            background_share: MemoryBudget::new(half_bytes),
            background_turn: Mutex::default(),
        }
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.total.get_capacity_bytes()
    }

    /// As [`Self::reserve`], with one read at a time in the queue for each `query_turn`, so that queries
    /// take turns however many reads each has. All background rounds count as one query: there are
    /// hundreds, and the shared scan of `exact` searches has only one read in the queue.
    pub async fn reserve_in_turn(
        &self,
        query_turn: &Mutex<()>,
        priority: Priority,
        size_bytes: usize,
    ) -> [Option<Reservation>; 2] {
        let _turn = match priority {
            Priority::Foreground => query_turn.lock().await,
            Priority::Background => self.background_turn.lock().await,
        };
        self.reserve(priority, size_bytes).await
    }

    /// The bytes are reserved until the result is dropped.
    pub async fn reserve(&self, priority: Priority, size_bytes: usize) -> [Option<Reservation>; 2] {
        let size_bytes = size_bytes.min(self.background_share.get_capacity_bytes());
        let share = match priority {
            Priority::Background => Some(self.background_share.reserve(size_bytes).await),
            Priority::Foreground => None,
        };
        [share, Some(self.total.reserve(size_bytes).await)]
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn shared_scan_gets_every_second_read_beside_many_background_rounds() {
        const READ_TIME: Duration = Duration::from_millis(10);
        const SIZE_BYTES: usize = 4 << 10;
        let (budget, started_at) = (ReadBudget::new(SIZE_BYTES), Instant::now());
        let run_round = async |_| {
            let turn = Mutex::default();
            let _buffers = budget.reserve_in_turn(&turn, Priority::Background, SIZE_BYTES).await;
            sleep(READ_TIME).await;
        };
        let scan_files = async {
            for _ in 0..10 {
                let _buffers = budget.reserve(Priority::Background, SIZE_BYTES).await;
                sleep(READ_TIME).await;
            }
            started_at.elapsed()
        };
        let (_, scan_time) =
            future::join(future::join_all((0..100).map(run_round)), scan_files).await;
        assert!(scan_time <= 21 * READ_TIME, "{scan_time:?}");
    }
}
