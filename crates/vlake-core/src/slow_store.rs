//! What the expiry of a deadline means on a store that answers, but slowly. See journal/congested-store.md.
//!
//! A read has had no effect, so it is refused as an overload. A write may have an entry in flight. It gets as much more
//! time as the store has been slow, because its outcome would otherwise be unknown, and its repeat would add load.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::{Environment, Error, Resource, WaitTime};

/// The most that one step of a write exceeds its deadline.
const MAX_EXTENSION: Duration = Duration::from_secs(12);

tokio::task_local! {
    static CURRENT_POLICY: SlowStorePolicy;
}

/// Applies to the deadlines of one call.
#[derive(Clone)]
pub struct SlowStorePolicy {
    slow_time: Arc<WaitTime>,
    is_read: bool,
}

impl SlowStorePolicy {
    pub fn new(environment: &Environment, is_read: bool) -> Self {
        Self { slow_time: environment.get_slow_store_time().clone(), is_read }
    }

    pub fn attach<F: Future>(self, call: F) -> impl Future<Output = F::Output> {
        CURRENT_POLICY.scope(self, call)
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
        {
            sleep_until(end).await;
        }
    } else if get_slow_time() >= WaitTime::MIN_SHORTAGE {
        return Error::overloaded(Resource::Store, format!("{message}: the store answers slowly"));
    }
    Error::unavailable(message)
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::{CallTimer, Deadline, ErrorKind};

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
}
