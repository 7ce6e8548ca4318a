//! Runs one request to its end: hedges it while it is silent, and repeats it after a passing failure.

use std::fmt;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::poll_fn;
use tokio::time::{Instant, timeout, timeout_at};
use vlake_core::{ErrorKind, Result};

use super::StoreClass;
use super::limits::{Limiter, Signal, StorePermit, can_stall};
use crate::progress::{MIN_UPLOAD_BYTES_PER_SECOND, Progress};

/// The first attempt is never cancelled, because it may only be slow. Further hedges replace older ones.
const MAX_ATTEMPT_COUNT: usize = 3;
/// How often a silent request asks whether it may be hedged.
const HEDGE_POLL_INTERVAL: Duration = Duration::from_millis(25);
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);

#[derive(Clone, Copy)]
pub(super) enum Direction {
    Read,
    Write,
}

#[derive(Clone, Copy)]
pub(super) struct RequestShape {
    pub direction: Direction,
    /// Zero if it is unknown.
    pub size_bytes: u64,
    pub reads_content: bool,
    /// Whether it is a page of a listing, for which a directory store may read a whole directory.
    pub lists_objects: bool,
    pub is_hedged: bool,
}

impl RequestShape {
    pub fn get_transfer_time(self, bytes_per_second: f64) -> Duration {
        Duration::from_secs_f64(self.size_bytes.min(1 << 40) as f64 / bytes_per_second)
    }
}

/// The source of an error after which the same request may succeed.
#[derive(Debug)]
pub(crate) struct TransientFailure {
    /// Whether the store has asked for fewer requests.
    pub is_throttling: bool,
    pub cause: Box<dyn std::error::Error + Send + Sync>,
}

impl fmt::Display for TransientFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.fmt(formatter)
    }
}

impl std::error::Error for TransientFailure {}

/// The attempts in flight and their start times, oldest first.
struct Attempts<F>(Vec<(Pin<Box<F>>, Instant)>);

impl<F: Future> Attempts<F> {
    fn start_attempt(&mut self, attempt: F) {
        if self.0.len() == MAX_ATTEMPT_COUNT {
            self.0.remove(1);
        }
        self.0.push((Box::pin(attempt), Instant::now()));
    }

    /// Is pending while there is no attempt.
    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<(F::Output, Instant)> {
        for index in 0..self.0.len() {
            if let Poll::Ready(output) = self.0[index].0.as_mut().poll(context) {
                return Poll::Ready((output, self.0.remove(index).1));
            }
        }
        Poll::Pending
    }
}

/// Returns the first result that is not a [`TransientFailure`], or the last failure.
///
/// An unhedged request releases `permit` when another would be hedged, because a lost response
/// would block its class until the request's timeout.
pub(super) async fn run_attempts<T, F: Future<Output = Result<T>>>(
    limiter: &Limiter,
    class: StoreClass,
    shape: RequestShape,
    permit: Option<StorePermit>,
    progress: Progress,
    create_attempt: impl Fn() -> F,
) -> Result<T> {
    let (started_at, may_release_permit) = (Instant::now(), !shape.is_hedged && permit.is_some());
    let late_delay = limiter.get_late_request_delay(class, shape);
    let mut request = pin!(repeat_request(limiter, class, shape, permit, progress, create_attempt));
    let result = timeout(late_delay, &mut request).await;
    if result.is_err() && can_stall(class, shape) {
        let _guard = limiter.record_stall(class, shape);
        let result = request.await;
        // Without it, the limit could never grow on a store that is this slow at any load.
        limiter.record_signal(class, shape.direction, Signal::Prompt);
        return result;
    }
    let signal = if result.is_ok() { Signal::Prompt } else { Signal::Congested };
    // A lost response is no congestion, and only a hedge would have ended the request in time.
    if result.is_ok() || !may_release_permit || !limiter.latencies.lock().is_lost(shape, started_at)
    {
        limiter.record_signal(class, shape.direction, signal);
    }
    match result {
        Ok(result) => result,
        Err(_) => request.await,
    }
}

async fn repeat_request<T, F: Future<Output = Result<T>>>(
    limiter: &Limiter,
    class: StoreClass,
    shape: RequestShape,
    mut permit: Option<StorePermit>,
    progress: Progress,
    create_attempt: impl Fn() -> F,
) -> Result<T> {
    let parameters = class.get_parameters();
    let (mut retry_deadline, mut backoff) = (None, INITIAL_BACKOFF);
    let (mut attempts, mut hedge_count, mut hedge_permits) = (Attempts(Vec::new()), 0, Vec::new());
    loop {
        attempts.start_attempt(progress.attach(create_attempt()));
        let hedge_delay = limiter.latencies.lock().get_hedge_delay(shape, hedge_count);
        let mut next_attempt_at = Instant::now() + hedge_delay;
        loop {
            let next_result = poll_fn(|context| attempts.poll_next(context));
            let Ok((result, started_at)) = timeout_at(next_attempt_at, next_result).await else {
                let Some(&(_, started_at)) = attempts.0.last() else { break };
                let now = Instant::now();
                let is_silent =
                    progress.get_latest_time().is_none_or(|time| time + hedge_delay <= now);
                // An upload shows no progress, and its copy would add to a full link.
                let may_be_uploading = matches!(shape.direction, Direction::Write)
                    && now < started_at + shape.get_transfer_time(MIN_UPLOAD_BYTES_PER_SECOND)
                    && class != StoreClass::Commit
                    && limiter.is_link_full();
                let is_limited = can_stall(class, shape);
                let is_probe_only =
                    is_limited && limiter.background_hedges.available_permits() == 0;
                if (shape.is_hedged || permit.is_some())
                    && !may_be_uploading
                    && is_silent
                    && limiter.latencies.lock().allow_hedge(shape, started_at, is_probe_only)
                {
                    if shape.is_hedged {
                        metrics::counter!("vlake_store_hedges_total").increment(1);
                        hedge_count += 1;
                        if is_limited && limiter.latencies.lock().is_lost(shape, started_at) {
                            hedge_permits.extend(limiter.background_hedges.try_acquire());
                        }
                        break;
                    }
                    drop(permit.take());
                }
                next_attempt_at = now + HEDGE_POLL_INTERVAL;
                continue;
            };
            let error =
                result.as_ref().err().filter(|error| error.kind() == ErrorKind::Unavailable);
            limiter.record_availability(error.is_none());
            let Some(error) = error else {
                let is_slow = limiter.latencies.lock().record_completion(shape, started_at);
                // Other reads may be those of a distant source.
                if is_slow
                    && (class == StoreClass::Commit || matches!(shape.direction, Direction::Write))
                {
                    limiter.environment.get_slow_store_time().record_wait(started_at.elapsed());
                }
                return result;
            };
            let Some(failure) = error.get_source::<TransientFailure>() else { return result };
            if failure.is_throttling {
                metrics::counter!("vlake_store_throttled_requests_total").increment(1);
                limiter.record_signal(class, shape.direction, Signal::Congested);
            }
            // From the first failure on, so that an attempt that fails slowly is repeated too.
            let now = Instant::now();
            if now >= *retry_deadline.get_or_insert(now + parameters.retry_timeout) {
                return result;
            }
            if attempts.0.is_empty() {
                let jitter = limiter.environment.generate_u64() as f64 / u64::MAX as f64;
                next_attempt_at = Instant::now() + backoff.mul_f64(0.5 + jitter / 2.0);
                backoff = parameters.max_backoff.min(2 * backoff);
            }
        }
    }
}
