//! Measures for how long a resource has been short.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The total time during which at least one recorded wait was running. A wait counts once it has ended, so a
/// resource that hangs adds nothing.
#[derive(Debug, Default)]
pub struct WaitTime {
    total_micros: AtomicU64,
    /// The end of the latest wait.
    ended_at: Mutex<Option<Instant>>,
}

impl WaitTime {
    /// A resource that was short for this part of a call's timeout counts as the cause of its expiry.
    pub const MIN_SHORTAGE: Duration = Duration::from_secs(1);

    /// Records a wait that ends now.
    pub fn record_wait(&self, duration: Duration) {
        let (mut ended_at, now) = (self.ended_at.lock(), Instant::now());
        let new_time = ended_at.replace(now).map_or(duration, |time| duration.min(now - time));
        self.total_micros.fetch_add(new_time.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_micros(self.total_micros.load(Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn overlapping_waits_count_once() {
        let (time, second) = (WaitTime::default(), Duration::from_secs(1));
        for (pause, duration, expected_total) in [(2, 2, 2), (1, 3, 3), (0, 1, 3), (5, 1, 4)] {
            sleep(pause * second).await;
            time.record_wait(duration * second);
            assert_eq!(time.get_total(), expected_total * second);
        }
    }
}
