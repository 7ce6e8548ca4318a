//! Whether a node serves searches, so that its bulk work leaves them capacity.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

const SERVING_DURATION: Duration = Duration::from_secs(1);

pub struct SearchActivity {
    started_at: Instant,
    /// In milliseconds since `started_at`.
    serving_until_millis: AtomicU64,
}

impl Default for SearchActivity {
    fn default() -> Self {
        Self { started_at: Instant::now(), serving_until_millis: AtomicU64::new(0) }
    }
}

impl SearchActivity {
    /// Records that a search or the call of a peer has arrived.
    pub fn record_arrival(&self) {
        let until_millis = (self.started_at.elapsed() + SERVING_DURATION).as_millis() as u64;
        // Most arrivals only read the shared cache line.
        if self.serving_until_millis.load(Ordering::Relaxed) < until_millis {
            self.serving_until_millis.store(until_millis, Ordering::Relaxed);
        }
    }

    /// Whether a search or the call of a peer has arrived within the last second.
    pub fn is_serving(&self) -> bool {
        (self.started_at.elapsed().as_millis() as u64)
            < self.serving_until_millis.load(Ordering::Relaxed)
    }
}
