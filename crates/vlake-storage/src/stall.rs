//! Cancels work while its store does not answer, so that the memory and the request permits that it
//! holds do not block the calls that use another store.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use vlake_core::{ErrorKind, Result};

use crate::{Store, StoreClass};

/// Work that ends sooner causes no probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// For the concurrent tasks of one call.
pub struct StallMonitor {
    /// Its requests neither wait for a permit nor hold one.
    store: Arc<dyn Store>,
    /// Doubles with each stall, so that the work also ends on a store that is only slow.
    probe_timeout: Mutex<Duration>,
}

impl StallMonitor {
    pub fn new(store: Arc<dyn Store>) -> Self {
        let store = store.with_class(StoreClass::Commit);
        Self { store, probe_timeout: INITIAL_PROBE_TIMEOUT.into() }
    }

    /// Reads one byte of `probe_path` periodically, while `should_probe` holds. If that read times out,
    /// drops the future of `start_work`, and starts another once the store has answered.
    pub async fn run_restartable<T, Work: Future<Output = Result<T>>>(
        &self,
        probe_path: &str,
        should_probe: impl Fn() -> bool,
        start_work: impl Fn() -> Work,
    ) -> Result<T> {
        loop {
            let wait_for_stall = async {
                loop {
                    sleep(PROBE_INTERVAL).await;
                    if !should_probe() {
                        continue;
                    }
                    let probe_timeout = *self.probe_timeout.lock();
                    let mut probe = self.store.get_range(probe_path, 0..1);
                    if timeout(probe_timeout, &mut probe).await.is_err() {
                        return (probe, probe_timeout);
                    }
                }
            };
            let (probe, probe_timeout) = tokio::select! {
                biased;
                result = Box::pin(start_work()) => return result,
                stall = wait_for_stall => stall,
            };
            tracing::debug!(probe_path, ?probe_timeout, "suspending work until its store answers");
            if let Err(error) = probe.await
                && error.kind() == ErrorKind::Unavailable
            {
                return Err(error);
            }
            let mut shared_timeout = self.probe_timeout.lock();
            *shared_timeout = (*shared_timeout).max(2 * probe_timeout);
        }
    }
}
