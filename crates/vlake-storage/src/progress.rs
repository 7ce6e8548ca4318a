//! Lets a store tell the hedging and the timeouts above it that a request is slow, not lost.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The progress of a request body cannot be observed, so it gets its transfer time at this rate.
pub(crate) const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 250e3;

tokio::task_local! {
    static CURRENT: Progress;
}

/// Shared by the attempts of one request.
#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    recorded_at: Option<Instant>,
    /// The steps in flight that cannot be lost, such as calls of the local file system.
    reliable_step_count: usize,
    /// Whether the request waits for its permit.
    is_queued: bool,
}

impl Progress {
    /// Of the request that the calling task runs, if any.
    pub fn get_current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Makes this the current progress of `attempt`.
    pub fn attach<F: Future>(&self, attempt: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), attempt)
    }

    /// Records that bytes have arrived.
    pub fn record(&self) {
        self.0.lock().recorded_at = Some(Instant::now());
    }

    /// Counts the whole duration of `step` as progress.
    pub async fn run_reliable_step<T>(self, step: impl Future<Output = T>) -> T {
        struct Step(Progress);
        impl Drop for Step {
            fn drop(&mut self) {
                self.0.record();
                self.0.0.lock().reliable_step_count -= 1;
            }
        }
        self.0.lock().reliable_step_count += 1;
        let _step = Step(self);
        step.await
    }

    pub fn set_queued(&self, is_queued: bool) {
        self.0.lock().is_queued = is_queued;
    }

    pub fn is_queued(&self) -> bool {
        self.0.lock().is_queued
    }

    pub fn has_reliable_step(&self) -> bool {
        self.0.lock().reliable_step_count > 0
    }

    /// As [`Self::get_latest_time`], but a reliable step counts only at its end, because a disk can hang.
    pub fn get_recorded_time(&self) -> Option<Instant> {
        self.0.lock().recorded_at
    }

    pub fn get_latest_time(&self) -> Option<Instant> {
        let state = self.0.lock();
        if state.reliable_step_count > 0 { Some(Instant::now()) } else { state.recorded_at }
    }
}
