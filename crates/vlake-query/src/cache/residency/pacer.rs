//! Slows the planner's store reads while the node's I/O threads are busy.
//!
//! Receiving a read takes CPU time and page faults at the priority of searches, so the background priority of the
//! rest of a load does not protect them. See journal/failover.md.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;

/// Between these utilizations, the pause after each byte grows from zero to its maximum.
const MIN_UTILIZATION: f32 = 0.6;
const MAX_UTILIZATION: f32 = 0.8;
/// The rate that a saturated node keeps, so that it still completes a takeover or a swap.
const MIN_BYTES_PER_THREAD_SECOND: f32 = 12e6;

pub(super) struct LoadPacer {
    min_bytes_per_second: f32,
    /// Held during a pause, which spaces the reads of all loads evenly.
    lock: Mutex<()>,
}

impl LoadPacer {
    pub fn new(thread_count: usize) -> Self {
        let min_bytes_per_second = MIN_BYTES_PER_THREAD_SECOND * thread_count as f32;
        Self { min_bytes_per_second, lock: Mutex::new(()) }
    }

    /// Returns when a read of `size_bytes` may start.
    pub async fn wait_for_read(&self, size_bytes: u64, measure_utilization: impl Fn() -> f32) {
        let _guard = self.lock.lock().await;
        let pressure =
            (measure_utilization() - MIN_UTILIZATION) / (MAX_UTILIZATION - MIN_UTILIZATION);
        if pressure > 0.0 {
            let seconds = pressure.min(1.0) * size_bytes as f32 / self.min_bytes_per_second;
            sleep(Duration::from_secs_f32(seconds)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rate_falls_with_the_utilization_to_its_minimum() {
        let pacer = LoadPacer::new(2);
        for (utilization, expected_seconds) in [(0.5, 0), (0.7, 5), (0.8, 10), (1.0, 10)] {
            let started_at = Instant::now();
            join_all((0..30).map(|_| pacer.wait_for_read(8_000_000, || utilization))).await;
            assert_eq!(started_at.elapsed().as_secs_f32().round(), expected_seconds as f32);
        }
    }
}
