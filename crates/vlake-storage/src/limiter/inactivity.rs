//! Tells a call's [`InactivityTimer`] whether a pending request is slow or stalled.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use vlake_core::{Deadline, InactivityTimer, RequestActivity, RequestRepeat, Result};

use super::StoreClass;
use super::attempts::{Direction, RequestShape};
use super::limits::Limiter;
use crate::progress::{MIN_UPLOAD_BYTES_PER_SECOND, Progress};

/// A request may be silent for this many times the measured latency.
const LATENCY_FACTOR: u32 = 2;
const LATENCY_LIFETIME: Duration = Duration::from_secs(600);
/// The read of a cold object, as behind a caching gateway, ends at most this long after its call's timeout.
const MAX_COLD_REPEAT_TIME: Duration = Duration::from_secs(10);
/// No memory is reserved for a repeat.
const MAX_REPEATED_SIZE_BYTES: u64 = 8 << 20;

/// The latency of a read that has made a call time out. If the store is only slow, the next call waits longer.
#[derive(Default)]
pub(super) struct SlowReads {
    is_measuring: AtomicBool,
    /// With the time of its measurement.
    latency: Mutex<Option<(Duration, Instant)>>,
    /// The time of the last measurement, if its first repeat took less than [`MAX_COLD_REPEAT_TIME`].
    cold_read_at: Mutex<Option<Instant>>,
}

impl SlowReads {
    fn get_latency(&self) -> Duration {
        let measurement = self.latency.lock().filter(|it| it.1.elapsed() < LATENCY_LIFETIME);
        measurement.map_or(Duration::ZERO, |(latency, _)| latency)
    }

    /// The first repeat may have waited for the end of a stall, so the second one gives the latency. But that one finds
    /// a cold object cached, so the first one counts if it ends soon in two measurements in a row.
    async fn measure_latency(&self, repeat_read: impl Fn() -> RequestRepeat) {
        let time_repeat = async || {
            let started_at = Instant::now();
            let result = timeout(InactivityTimer::LONG_TIMEOUT, repeat_read()).await;
            result.ok().map(|()| started_at.elapsed())
        };
        let call_timeout = Deadline::CALL_TIMEOUT.max(LATENCY_FACTOR * self.get_latency());
        let first_time = time_repeat().await;
        let cold_time = first_time.filter(|time| *time < MAX_COLD_REPEAT_TIME);
        let previous =
            std::mem::replace(&mut *self.cold_read_at.lock(), cold_time.map(|_| Instant::now()));
        let cold_time =
            cold_time.filter(|_| previous.is_some_and(|it| it.elapsed() < LATENCY_LIFETIME));
        if first_time.is_some()
            && let Some(latency) = time_repeat().await
        {
            let cold_latency = cold_time.map_or(Duration::ZERO, |time| call_timeout + time);
            let latency = latency.max(cold_latency.min(MAX_COLD_REPEAT_TIME));
            *self.latency.lock() = Some((latency, Instant::now()));
        }
        self.is_measuring.store(false, Ordering::Relaxed);
    }
}

/// One request of a [`LimitedStore`](super::LimitedStore).
pub(super) struct RequestMonitor<'a> {
    pub limiter: &'a Arc<Limiter>,
    pub class: StoreClass,
    pub shape: RequestShape,
    pub progress: Progress,
    /// See [`LimitedStore::with_inactivity_timeout`](super::LimitedStore::with_inactivity_timeout).
    pub min_timeout: Duration,
}

impl RequestMonitor<'_> {
    /// `attempt` sends `request` once.
    pub async fn run_request<T: 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self,
        request: impl Future<Output = Result<T>> + Unpin,
        attempt: Arc<impl Fn() -> F + Send + Sync + 'static>,
    ) -> Result<T> {
        let mut observed_at = Instant::now();
        let observe_activity =
            || self.observe_activity(std::mem::replace(&mut observed_at, Instant::now()));
        let handle_stall = |ends_call| {
            let attempt = attempt.clone();
            self.handle_stall(ends_call, move || attempt().map(drop).boxed())
        };
        InactivityTimer::monitor_request(request, observe_activity, handle_stall).await
    }

    fn observe_activity(&self, observed_at: Instant) -> RequestActivity {
        let Self { limiter, class, shape, progress, min_timeout } = self;
        let is_queued = progress.is_queued();
        let progressed_at = if is_queued {
            Some(limiter.get_release_time(*class))
        } else {
            progress.get_recorded_time()
        };
        let has_advanced = progressed_at > Some(observed_at);
        if has_advanced && !is_queued {
            return RequestActivity::Progress;
        }
        // An upload and a call of the local file system show no progress before their end.
        let is_write = matches!(shape.direction, Direction::Write);
        let is_local = progress.has_reliable_step();
        let mut expected_duration = LATENCY_FACTOR * limiter.slow_reads.get_latency();
        if is_write || is_local {
            let transfer_time = shape.get_transfer_time(MIN_UPLOAD_BYTES_PER_SECOND);
            expected_duration = expected_duration.max(transfer_time);
        }
        if is_write || is_local && shape.lists_objects || is_queued {
            expected_duration = expected_duration.max(InactivityTimer::LONG_TIMEOUT);
        }
        let expected_duration = expected_duration.max(*min_timeout);
        match is_queued {
            true => RequestActivity::Queued { has_advanced, expected_duration },
            false => RequestActivity::Silence { expected_duration },
        }
    }

    /// Returns a repeat of the request, if that is safe.
    fn handle_stall(
        &self,
        ends_call: bool,
        repeat_read: impl Fn() -> RequestRepeat + Send + Sync + 'static,
    ) -> Option<RequestRepeat> {
        let RequestShape { direction, size_bytes, .. } = self.shape;
        if matches!(direction, Direction::Write) || size_bytes > MAX_REPEATED_SIZE_BYTES {
            return None;
        }
        let (limiter, repeat_read) = (self.limiter.clone(), Arc::new(repeat_read));
        if ends_call && !limiter.slow_reads.is_measuring.swap(true, Ordering::Relaxed) {
            let repeat_read = repeat_read.clone();
            let measure = async move { limiter.slow_reads.measure_latency(&*repeat_read).await };
            self.limiter.environment.spawn(measure);
        }
        let transfer_time = self.shape.get_transfer_time(MIN_UPLOAD_BYTES_PER_SECOND);
        let expected_duration = transfer_time.max(self.min_timeout);
        let observe_activity = move || RequestActivity::Silence { expected_duration };
        let repeat = async move {
            InactivityTimer::monitor_request(repeat_read(), observe_activity, |_| None).await
        };
        Some(repeat.boxed())
    }
}
