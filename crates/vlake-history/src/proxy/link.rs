//! The server's network link, which all connections share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Clones share the capacity.
#[derive(Clone)]
pub struct Link {
    pub(super) upload: Arc<LinkDirection>,
    pub(super) download: Arc<LinkDirection>,
}

/// A first-in, first-out queue. Each connection keeps one chunk in it, so the delay of a small request
/// grows with the number of transfers, as it does behind a router with a deep buffer.
pub(super) struct LinkDirection {
    megabits_per_second: Option<f64>,
    idle_at: Mutex<Instant>,
}

impl Link {
    /// `None` is unlimited.
    pub fn new(megabits_per_second: Option<f64>) -> Self {
        let create_direction =
            || Arc::new(LinkDirection { megabits_per_second, idle_at: Mutex::new(Instant::now()) });
        Self { upload: create_direction(), download: create_direction() }
    }
}

impl LinkDirection {
    pub async fn transmit(&self, size_bytes: usize) {
        let Some(megabits_per_second) = self.megabits_per_second else { return };
        let duration = Duration::from_secs_f64(size_bytes as f64 * 8e-6 / megabits_per_second);
        let delivered_at = {
            let mut idle_at = self.idle_at.lock();
            *idle_at = Instant::now().max(*idle_at) + duration;
            *idle_at
        };
        sleep_until(delivered_at).await;
    }
}
