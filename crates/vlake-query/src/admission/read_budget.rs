//! The memory for the buffers of cold reads, and the queue of the searches that need them.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::Instant;
use vlake_core::{
    Backlog, MemoryBudget, Priority, Reservation, Resource, Result, StandingDelay, StartQueue,
};

/// The first read of a search waits while this many others wait for a read. They take turns, so each
/// then takes at most about this many times as long as it would alone.
const MAX_WAITING_SEARCH_COUNT: usize = 2;
/// The target delay and the interval of that queue. A cold search takes several reads of the store.
const QUEUE_DELAY: Duration = Duration::from_millis(400);

/// Held while one of a query's reads waits. Its value tells whether the query has passed the queue.
pub(crate) type ReadTurn = Mutex<bool>;

/// Background work can be starved of CPU while it holds buffers. It therefore gets at most half of
/// the budget, and no request counts as more than the other half, so that a search never has to
/// wait for it.
pub(crate) struct ReadBudget {
    total: MemoryBudget,
    background_share: MemoryBudget,
    background_turn: Mutex<()>,
    /// For the columns of filters. Their loads hold it while they wait for their slices.
    column_share: MemoryBudget,
    /// For ordinary and for costly searches. The few reads of the former must not wait behind the thousands of the latter.
    queues: [SearchQueue; 2],
    /// The end of the latest wait of a read.
    queued_at: parking_lot::Mutex<Option<Instant>>,
}

struct SearchQueue {
    waiting_searches: Backlog,
    new_searches: StartQueue,
}

impl SearchQueue {
    fn new() -> Self {
        let detector = StandingDelay::new(QUEUE_DELAY, QUEUE_DELAY);
        Self {
            waiting_searches: Backlog::new(MAX_WAITING_SEARCH_COUNT),
            new_searches: StartQueue::new(Resource::Store, 1, detector),
        }
    }
}

impl ReadBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        // Whole KiB, because a budget rounds each request up to one.
        let half_bytes = (capacity_bytes / 2).next_multiple_of(1 << 10);
        Self {
            total: MemoryBudget::new(2 * half_bytes),
            background_share: MemoryBudget::new(half_bytes),
            background_turn: Mutex::default(),
            column_share: MemoryBudget::new(half_bytes),
            queues: [SearchQueue::new(), SearchQueue::new()],
            queued_at: None.into(),
        }
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.total.get_capacity_bytes()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.total.get_reserved_bytes()
    }

    /// Whether searches wait for their reads, or a read has had to queue since `time`.
    pub fn has_backlog_since(&self, time: Instant) -> bool {
        self.queues.iter().any(|queue| queue.waiting_searches.is_full())
            || *self.queued_at.lock() >= Some(time)
    }

    /// Runs `reserve` with one read at a time in the queue for each `turn`, so that queries take turns
    /// however many reads each has. All background rounds count as one query: there are hundreds,
    /// and the shared scan of `exact` searches has only one read in the queue.
    ///
    /// Only the first read of a query that `may_shed` fails. If later ones did, no query would get all
    /// its reads in an overload.
    pub async fn queue_read<T>(
        &self,
        turn: &ReadTurn,
        priority: Priority,
        may_shed: bool,
        is_costly: bool,
        reserve: impl Future<Output = T>,
    ) -> Result<T> {
        if priority == Priority::Background {
            let _turn = self.background_turn.lock().await;
            return Ok(reserve.await);
        }
        let mut has_started = turn.lock().await;
        if may_shed && !*has_started {
            let SearchQueue { waiting_searches, new_searches } =
                &self.queues[usize::from(is_costly)];
            new_searches.check_capacity()?;
            new_searches.wait_for_turn(true, waiting_searches.wait_for_room()).await?;
            *has_started = true;
        }
        Ok(self.count_backlog(is_costly, reserve).await)
    }

    /// Counts a started search's `wait` for the store, so that new searches wait behind it.
    pub async fn count_backlog<T>(&self, is_costly: bool, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(self.queues[usize::from(is_costly)].waiting_searches.count_work(wait));
        if let Poll::Ready(output) = futures::poll!(&mut wait) {
            return output;
        }
        let output = wait.await;
        *self.queued_at.lock() = Some(Instant::now());
        output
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

    /// As [`Self::reserve`], for the columns of a filter. They take at most half of the budget.
    pub async fn reserve_columns(
        &self,
        priority: Priority,
        size_bytes: usize,
    ) -> impl Sized + use<> {
        let share = match priority {
            Priority::Foreground => {
                let size_bytes = size_bytes.min(self.column_share.get_capacity_bytes());
                Some(self.column_share.reserve(size_bytes).await)
            }
            Priority::Background => None,
        };
        (share, self.reserve(priority, size_bytes).await)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ordinary_read_does_not_wait_behind_the_columns_of_costly_searches() {
        const SIZE_BYTES: usize = 1 << 10;
        let (budget, started_at) = (ReadBudget::new(8 * SIZE_BYTES), Instant::now());
        let load_column = async |_| {
            let (turn, reserve) =
                (Mutex::default(), budget.reserve_columns(Priority::Foreground, SIZE_BYTES));
            let buffers = budget.queue_read(&turn, Priority::Foreground, true, true, reserve).await;
            sleep(QUEUE_DELAY).await;
            buffers.is_err()
        };
        let read_row = async {
            let (turn, reserve) =
                (Mutex::default(), budget.reserve(Priority::Foreground, SIZE_BYTES));
            budget.queue_read(&turn, Priority::Foreground, true, false, reserve).await.unwrap();
            started_at.elapsed()
        };
        let (refusals, read_time) =
            future::join(future::join_all((0..30).map(load_column)), read_row).await;
        assert_eq!(read_time, Duration::ZERO);
        assert!(refusals.contains(&true));
    }

    #[tokio::test(start_paused = true)]
    async fn shared_scan_gets_every_second_read_beside_many_background_rounds() {
        const READ_TIME: Duration = Duration::from_millis(10);
        const SIZE_BYTES: usize = 4 << 10;
        let (budget, started_at) = (ReadBudget::new(SIZE_BYTES), Instant::now());
        let run_round = async |_| {
            let turn = Mutex::default();
            let reserve = budget.reserve(Priority::Background, SIZE_BYTES);
            let _buffers =
                budget.queue_read(&turn, Priority::Background, false, false, reserve).await;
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
