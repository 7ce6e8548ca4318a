//! The time by which a call must be answered.

use std::future::pending;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Result;
use crate::slow_store::wait_for_timeout;

/// Set when a call arrives, and applied to each of its waits. It is serialized as the remaining
/// time, so it reaches a peer without relying on any clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<Duration>", into = "Option<Duration>")]
pub struct Deadline(Option<Instant>);

impl Deadline {
    /// For background work, and for a load that several calls share.
    pub const NONE: Self = Self(None);

    /// The timeout of a call whose work is small. The rest of the promised 3 s is for the transfer
    /// of the request and the response.
    pub const CALL_TIMEOUT: Duration = Duration::from_millis(2900);

    /// The deadline of a client's call that arrives now.
    pub fn start_call() -> Self {
        Self::expire_after(Self::CALL_TIMEOUT)
    }

    pub fn expire_after(timeout: Duration) -> Self {
        Self(Instant::now().checked_add(timeout))
    }

    /// Returns a later deadline, for work that is larger by itself.
    #[must_use]
    pub fn extend_by(self, duration: Duration) -> Self {
        Self(self.0.and_then(|end| end.checked_add(duration)))
    }

    /// Returns the earlier of this deadline and `timeout` from now, for one step of the call.
    #[must_use]
    pub fn limit_to(self, timeout: Duration) -> Self {
        Self(self.0.into_iter().chain(Self::expire_after(timeout).0).min())
    }

    /// Zero once the deadline has passed, and `Duration::MAX` for [`Self::NONE`].
    pub fn get_remaining_time(self) -> Duration {
        self.0.map_or(Duration::MAX, |end| end.saturating_duration_since(Instant::now()))
    }

    pub fn is_expired(self) -> bool {
        self.get_remaining_time().is_zero()
    }

    /// Returns the output of `future`, or drops it at the deadline. The future is polled first, so
    /// one that is ready costs no timer.
    pub async fn wait_for<T>(self, future: impl Future<Output = T>) -> Option<T> {
        match self.0 {
            Some(end) => timeout_at(end, future).await.ok(),
            None => Some(future.await),
        }
    }

    /// Runs `future`, and fails with `Unavailable` at the deadline, because the outcome of
    /// `operation` is then unknown. A [`crate::SlowStorePolicy`] can change that.
    pub async fn run_operation<T>(
        self,
        operation: &str,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let expiry = async { _ = self.wait_for(pending::<()>()).await };
        tokio::select! {
            biased;
            result = future => result,
            error = wait_for_timeout(operation, expiry) => Err(error),
        }
    }
}

impl From<Option<Duration>> for Deadline {
    fn from(remaining_time: Option<Duration>) -> Self {
        remaining_time.map_or(Self::NONE, Self::expire_after)
    }
}

impl From<Deadline> for Option<Duration> {
    fn from(deadline: Deadline) -> Self {
        deadline.0.map(|_| deadline.get_remaining_time())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::ErrorKind;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn consecutive_waits_share_one_deadline() {
        let (started_at, deadline) = (Instant::now(), Deadline::expire_after(3 * SECOND));
        assert_eq!(deadline.wait_for(sleep(2 * SECOND)).await, Some(()));
        assert_eq!(deadline.limit_to(2 * SECOND), deadline);
        let error = deadline.run_operation::<()>("commit", pending()).await.unwrap_err();
        assert_eq!((error.kind(), started_at.elapsed()), (ErrorKind::Unavailable, 3 * SECOND));
        assert!(deadline.is_expired() && !deadline.extend_by(SECOND).is_expired());
        assert_eq!(Deadline::NONE.limit_to(SECOND).get_remaining_time(), SECOND);
    }

    #[tokio::test(start_paused = true)]
    async fn peer_receives_the_remaining_time() {
        let deadlines = [Deadline::expire_after(3 * SECOND), Deadline::NONE];
        sleep(SECOND).await;
        let received: [Deadline; 2] =
            postcard::from_bytes(&postcard::to_stdvec(&deadlines).unwrap()).unwrap();
        assert_eq!(received.map(Deadline::get_remaining_time), [2 * SECOND, Duration::MAX]);
    }
}
