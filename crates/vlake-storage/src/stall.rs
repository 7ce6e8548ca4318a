//! Cancels work while its store does not answer, so that the memory and the request permits that it
//! holds do not block the calls that use another store.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use vlake_core::{Error, ErrorKind, InactivityTimer, MemoryBudget, Result, Stall, TimerSet};

use crate::{Store, StoreClass};

/// Work that ends sooner causes no probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The work's own requests may be silent for this many times the timeout of a probe. That exceeds the timeout of
/// a call, so a call that must not outlast a stall fails before its work is suspended.
const TRANSFER_TIMEOUT_FACTOR: u32 = 3;

/// Ends when the work may start again.
type Recovery<'a> = BoxFuture<'a, Result<()>>;

/// For the concurrent tasks of one call.
pub struct StallMonitor {
    /// Its requests neither wait for a permit nor hold one.
    store: Arc<dyn Store>,
    /// Doubles with each stall, so that the work also ends on a store that is only slow.
    probe_timeout: Mutex<Duration>,
    /// The longest wait for a [`Recovery`].
    recovery_timeout: Duration,
    /// If set, stalled transfers are cancelled only while a request waits for this memory.
    memory: Option<MemoryBudget>,
    /// Of the last stalled transfer. It suspends all tasks, because those that wait for memory would stall in turn.
    transfer_recovery: watch::Sender<Shared<Recovery<'static>>>,
}

impl StallMonitor {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self {
            store: store.with_class(StoreClass::Commit),
            probe_timeout: INITIAL_PROBE_TIMEOUT.into(),
            recovery_timeout: InactivityTimer::LONG_TIMEOUT,
            memory: None,
            transfer_recovery: watch::Sender::new(future::ok(()).boxed().shared()),
        }
    }

    /// For work whose requests hold no permits that other calls need, but a part of `memory`.
    pub fn for_destination(store: Arc<dyn Store>, memory: MemoryBudget, timeout: Duration) -> Self {
        Self { recovery_timeout: timeout, memory: Some(memory), ..Self::new(store) }
    }

    /// Reads one byte of `probe_path` periodically, while `should_probe` holds. If that read times out, or a
    /// transfer of the work stalls, drops the future of `start_work`, and starts another once the store has answered.
    pub async fn run_restartable<T, Work: Future<Output = Result<T>>>(
        &self,
        probe_path: &str,
        should_probe: impl Fn() -> bool,
        start_work: impl Fn() -> Work,
    ) -> Result<T> {
        let mut transfer_recoveries = self.transfer_recovery.subscribe();
        loop {
            let transfer_recovery = transfer_recoveries.borrow_and_update().clone();
            self.wait_for_recovery(transfer_recovery.boxed()).await?;
            let probe_timeout = *self.probe_timeout.lock();
            let transfer_timeout = TRANSFER_TIMEOUT_FACTOR * probe_timeout;
            let should_stop =
                || should_probe() && self.memory.as_ref().is_none_or(MemoryBudget::has_waiter);
            let work =
                InactivityTimer::run_until_stall(transfer_timeout, should_stop, start_work());
            // The answers to probes are no progress of the call.
            let probes =
                TimerSet::default().attach(self.find_stalled_probe(probe_path, &should_probe));
            let stalled_probe = tokio::select! {
                biased;
                _ = transfer_recoveries.changed() => continue,
                result = work => match result {
                    Ok(result) => return result,
                    Err(stall) => {
                        let recovery = plan_recovery(stall, transfer_timeout).shared();
                        drop(self.transfer_recovery.send_replace(recovery));
                        None
                    }
                },
                probe = probes => Some(probe),
            };
            tracing::debug!(probe_path, ?probe_timeout, "suspending work until its store answers");
            if let Some(probe) = stalled_probe {
                TimerSet::default().attach(self.wait_for_recovery(probe)).await?;
            }
            let mut shared_timeout = self.probe_timeout.lock();
            *shared_timeout = (*shared_timeout).max(2 * probe_timeout);
        }
    }

    /// Returns the first probe that has timed out.
    async fn find_stalled_probe<'a>(
        &'a self,
        probe_path: &'a str,
        should_probe: impl Fn() -> bool,
    ) -> Recovery<'a> {
        loop {
            sleep(PROBE_INTERVAL).await;
            if !should_probe() {
                continue;
            }
            let probe_timeout = *self.probe_timeout.lock();
            let mut probe = self.store.get_range(probe_path, 0..1);
            if timeout(probe_timeout, &mut probe).await.is_err() {
                let check_answer = |answer: Result<_>| match answer {
                    Err(error) if error.kind() == ErrorKind::Unavailable => Err(error),
                    _ => Ok(()),
                };
                return probe.map(check_answer).boxed();
            }
        }
    }

    async fn wait_for_recovery(&self, recovery: Recovery<'_>) -> Result<()> {
        let result = timeout(self.recovery_timeout, recovery).await;
        result.unwrap_or_else(|_| Err(create_stall_error(self.recovery_timeout)))
    }
}

/// A read is repeated without the work's memory. Only the work itself can repeat an upload, so it pauses for as long as
/// it has held its memory in vain.
fn plan_recovery(stall: Stall, transfer_timeout: Duration) -> Recovery<'static> {
    match stall.repeat {
        Some(repeat) => repeat.map(Ok).boxed(),
        None if transfer_timeout < InactivityTimer::LONG_TIMEOUT => {
            sleep(transfer_timeout).map(Ok).boxed()
        }
        None => future::err(create_stall_error(stall.silence_time)).boxed(),
    }
}

fn create_stall_error(silence_time: Duration) -> Error {
    Error::unavailable(format!(
        "a transfer has had no answer from its store for {silence_time:.0?}"
    ))
}
