//! What the expiry of a deadline means on a store that answers, but slowly. See journal/congested-store.md.
//!
//! A read has had no effect, so it is refused as an overload. A write may have an entry in flight. It gets as much more
//! time as the store has been slow, because its outcome would otherwise be unknown, and its repeat would add load.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{Environment, Error, Resource, WaitTime};

/// The most that one step of a write exceeds its deadline.
const MAX_EXTENSION: Duration = Duration::from_secs(12);
/// A request that is silent for this long hangs, however slowly the store answers others.
const MIN_HUNG_TIME: Duration = Duration::from_millis(2500);
/// A call checks that at this interval, which exceeds that of a pending request's reports.
const CHECK_INTERVAL: Duration = Duration::from_millis(300);

tokio::task_local! {
    static CURRENT_POLICY: SlowStorePolicy;
}

/// Applies to the deadlines of one call.
#[derive(Clone)]
pub struct SlowStorePolicy {
    slow_time: Arc<WaitTime>,
    is_read: bool,
    /// When a request of the call was last found hung.
    hung_at: Cell<Option<Instant>>,
}

impl SlowStorePolicy {
    pub fn new(environment: &Environment, is_read: bool) -> Self {
        Self {
            slow_time: environment.get_slow_store_time().clone(),
            is_read,
            hung_at: Cell::default(),
        }
    }

    pub fn attach<F: Future>(self, call: F) -> impl Future<Output = F::Output> {
        CURRENT_POLICY.scope(self, call)
    }

    /// Whether a request that the calling task awaits hangs. Those of shared loads and commits are not visible here.
    pub fn has_hung_request() -> bool {
        let hung_at = CURRENT_POLICY.try_with(|it| it.hung_at.get()).ok().flatten();
        hung_at.is_some_and(|time| time.elapsed() < CHECK_INTERVAL)
    }

    pub(crate) fn record_silence(silence_time: Duration) {
        if silence_time >= MIN_HUNG_TIME {
            CURRENT_POLICY.try_with(|it| it.hung_at.set(Some(Instant::now()))).ok();
        }
    }
}

/// Returns the error of `operation` after `expiry`, or later if the calling task's policy extends its deadline.
pub(crate) async fn wait_for_timeout(operation: &str, expiry: impl Future<Output = ()>) -> Error {
    let read_total = || CURRENT_POLICY.try_with(|it| it.slow_time.get_total()).unwrap_or_default();
    let initial_total = read_total();
    expiry.await;
    let (expired_at, get_slow_time) = (Instant::now(), || read_total() - initial_total);
    let message = format!("{operation} did not complete before its deadline");
    if !CURRENT_POLICY.try_with(|it| it.is_read).unwrap_or(false) {
        while let end = expired_at + get_slow_time().min(MAX_EXTENSION)
            && Instant::now() < end
            && !SlowStorePolicy::has_hung_request()
        {
            sleep_until(end.min(Instant::now() + CHECK_INTERVAL)).await;
        }
    } else if get_slow_time() >= WaitTime::MIN_SHORTAGE && !SlowStorePolicy::has_hung_request() {
        return Error::overloaded(Resource::Store, format!("{message}: the store answers slowly"));
    }
    Error::unavailable(message)
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::sleep;

    use super::*;
    use crate::{CallTimer, Deadline, ErrorKind, InactivityTimer, RequestActivity, Result};

    const REQUEST_TIME: Duration = Duration::from_millis(500);

    /// Runs a call of `request_count` requests in sequence, of which the store answers `answered_count`. Returns its
    /// error and its duration in milliseconds.
    async fn run_call(
        is_read: bool,
        request_count: usize,
        answered_count: usize,
    ) -> (Option<ErrorKind>, u128) {
        let (environment, started_at) = (Environment::for_test(0), Instant::now());
        let send_requests = async {
            for index in 0..request_count {
                sleep(if index < answered_count { REQUEST_TIME } else { Duration::MAX }).await;
                environment.get_slow_store_time().record_wait(REQUEST_TIME);
            }
            Ok(())
        };
        let timer = CallTimer::new(Deadline::start_call());
        let call = timer.run_operation("the call", send_requests);
        let result = SlowStorePolicy::new(&environment, is_read).attach(call).await;
        (result.err().map(|error| error.kind()), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn read_is_refused_at_its_deadline_only_if_the_store_answers() {
        assert_eq!(run_call(true, 10, 10).await, (Some(ErrorKind::Overloaded), 2900));
        assert_eq!(run_call(true, 10, 1).await, (Some(ErrorKind::Unavailable), 2900));
    }

    #[tokio::test(start_paused = true)]
    async fn write_gets_the_time_in_which_the_store_has_answered_slowly() {
        assert_eq!(run_call(false, 10, 10).await, (None, 5000));
        assert_eq!(run_call(false, 10, 0).await, (Some(ErrorKind::Unavailable), 2900));
        assert_eq!(run_call(false, 10, 2).await, (Some(ErrorKind::Unavailable), 3900));
        assert_eq!(run_call(false, 100, 100).await, (Some(ErrorKind::Unavailable), 14_900));
    }

    #[tokio::test(start_paused = true)]
    async fn call_with_a_hung_request_fails_at_its_deadline_on_a_slow_store() {
        for is_read in [true, false] {
            let (environment, started_at) = (Environment::for_test(0), Instant::now());
            let answer_other_requests = async {
                loop {
                    sleep(REQUEST_TIME).await;
                    environment.get_slow_store_time().record_wait(REQUEST_TIME);
                }
            };
            let observe_activity =
                || RequestActivity::Silence { expected_duration: Duration::ZERO };
            let request =
                InactivityTimer::monitor_request(pending::<Result<()>>(), observe_activity, |_| {
                    None
                });
            let call = Deadline::start_call().run_operation("the call", request);
            let error = tokio::select! {
                result = SlowStorePolicy::new(&environment, is_read).attach(call) => result.unwrap_err(),
                never = answer_other_requests => never,
            };
            assert_eq!(
                (error.kind(), started_at.elapsed()),
                (ErrorKind::Unavailable, Deadline::CALL_TIMEOUT)
            );
        }
    }
}
