//! Selects the times at which the rounds of concurrent searches leave the node together.
//!
//! The system calls, packets and wake-ups of a call cost more than its scan if a table has many owners. The requests of
//! one time share them. A search usually waits longer for its freshness probe anyway. See journal/call-batches.md.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A round waits for at most the mean latency of a search over this.
const MIN_LATENCY_DIVISOR: u32 = 4;
/// It waits for at most the time in which this many further searches arrive, because more would save little.
const EXPECTED_ARRIVAL_COUNT: u32 = 4;
/// With fewer running searches, most rounds would wait alone.
const MIN_RUNNING_COUNT: usize = 3;
/// The resolution of the runtime's timers.
const MIN_DELAY: Duration = Duration::from_millis(1);
/// The mean latency is a moving average over about this many searches, each of which counts with at most `MAX_LATENCY`.
const MEAN_WINDOW_SIZE: u64 = 64;
const MAX_LATENCY: Duration = Duration::from_millis(100);

pub(super) struct BatchSchedule {
    max_delay: Duration,
    mean_latency_nanos: AtomicU64,
    /// Of the latest batch.
    send_at: Mutex<Option<Instant>>,
}

impl BatchSchedule {
    pub fn new(max_delay: Duration) -> Self {
        Self { max_delay, mean_latency_nanos: AtomicU64::new(0), send_at: Mutex::new(None) }
    }

    /// Concurrent updates may overwrite each other, which only drops samples.
    pub fn record_search(&self, latency: Duration) {
        let sum_nanos = self.mean_latency_nanos.load(Ordering::Relaxed) * (MEAN_WINDOW_SIZE - 1)
            + latency.min(MAX_LATENCY).as_nanos() as u64;
        self.mean_latency_nanos.store(sum_nanos / MEAN_WINDOW_SIZE, Ordering::Relaxed);
    }

    /// For a round of a search that arrived at `started_at`, and is one of `running_count`. `None` sends it at once, as
    /// for a search that is already slower than the mean.
    pub fn select_send_time(&self, started_at: Instant, running_count: usize) -> Option<Instant> {
        let mean_latency = Duration::from_nanos(self.mean_latency_nanos.load(Ordering::Relaxed));
        let (now, mut send_at) = (Instant::now(), self.send_at.lock());
        if now - started_at >= mean_latency {
            return None;
        }
        if *send_at <= Some(now) {
            // By Little's law, `running_count` searches arrive in `mean_latency`.
            let divisor = MIN_LATENCY_DIVISOR.max(running_count as u32 / EXPECTED_ARRIVAL_COUNT);
            let delay = self.max_delay.min(mean_latency / divisor);
            *send_at =
                (running_count >= MIN_RUNNING_COUNT && delay >= MIN_DELAY).then(|| now + delay);
        }
        *send_at
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn create_schedule(latency: Duration) -> BatchSchedule {
        let schedule = BatchSchedule::new(8 * MILLISECOND);
        (0..2000).for_each(|_| schedule.record_search(latency));
        schedule
    }

    #[tokio::test(start_paused = true)]
    async fn delay_is_a_bounded_share_of_the_latency_and_needs_concurrent_searches() {
        for (latency_millis, running_count, expected_millis) in [
            (20, 2, None),
            (20, 3, Some(5.0)),
            (20, 40, Some(2.0)),
            (20, 100, None),
            (3, 10, None),
            (5000, 10, Some(8.0)),
        ] {
            let (schedule, now) = (create_schedule(latency_millis * MILLISECOND), Instant::now());
            let send_at = schedule.select_send_time(now, running_count);
            let millis = send_at.map(|time| (time - now).div_duration_f64(MILLISECOND).round());
            assert_eq!(millis, expected_millis, "{running_count} searches of {latency_millis} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rounds_share_a_time_unless_their_search_is_slower_than_the_mean() {
        let (schedule, started_at) = (create_schedule(20 * MILLISECOND), Instant::now());
        advance(18 * MILLISECOND).await;
        let send_at = schedule.select_send_time(started_at, 10).unwrap();
        advance(3 * MILLISECOND).await;
        assert_eq!(schedule.select_send_time(Instant::now(), 1), Some(send_at));
        assert_eq!(schedule.select_send_time(started_at, 10), None);
        advance(3 * MILLISECOND).await;
        assert!(schedule.select_send_time(Instant::now(), 10) > Some(Instant::now()));
    }
}
