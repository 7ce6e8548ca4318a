//! Refuses a server that evaluates the condition of a put without a lock.
//!
//! Such a server accepts two puts of one key only if they overlap, so one race often misses it. The
//! races here run below the limiter, which would start the puts of a race at different times. A server
//! that has failed once stays refused, so a restart loop cannot get through. See journal/store-check.md.

use std::time::Duration;

use futures::future::{join, join_all};
use object_store::{ObjectStore, PutMode};
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{Error, Result};

use super::S3Store;
use super::errors::{convert_error, get_status};
use crate::Store;

/// A server that fails a quarter of all races passes once in 100 million starts.
const RACE_COUNT: usize = 64;
/// On SeaweedFS, each further put of a race waits seconds for the lock.
const WRITER_COUNT: u8 = 2;
/// A put without a response by then counts as failed.
const PUT_TIMEOUT: Duration = Duration::from_secs(10);
/// Between the rounds of races, and of deletes. Servers limit their requests by the second.
const ROUND_DELAY: Duration = Duration::from_secs(1);

/// Exists once the server has failed a race.
const FAILURE_PATH: &str = "_checks/not-atomic";
const FAILURE_CONTENT: &str = "This server has accepted two put-if-absent requests for one key.\n";

#[derive(Clone, Copy, PartialEq)]
enum RaceOutcome {
    TwoWinners,
    /// The key existed, or another put of it was in flight.
    RejectedLoser,
    /// The server limits the writes to one key, or all writes.
    ThrottledLoser,
}

impl S3Store {
    pub(super) async fn run_races(&self) -> Result<()> {
        let (is_atomic, record) = join(self.is_atomic(), self.get_if_present(FAILURE_PATH)).await;
        if is_atomic? && record?.is_none() {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "store has accepted two concurrent put-if-absent requests (If-None-Match: *) for one \
             key, so it would lose commits. After an upgrade of the server, delete the object \
             {FAILURE_PATH:?} to repeat this check"
        )))
    }

    async fn is_atomic(&self) -> Result<bool> {
        let mut paths = Vec::new();
        let is_atomic = self.run_rounds(&mut paths).await;
        if matches!(is_atomic, Ok(false)) {
            // The races may have used up the server's limit on writes.
            sleep(ROUND_DELAY).await;
            record_failed_race(self).await;
        }
        self.delete_objects(paths).await;
        is_atomic
    }

    /// Repeats the races that have no outcome, at about the rate that the server has accepted. Fails if
    /// none has had one for `PUT_TIMEOUT`. Adds the paths of all races to `paths`.
    async fn run_rounds(&self, paths: &mut Vec<String>) -> Result<bool> {
        let (mut remaining_count, mut round_size) = (RACE_COUNT, RACE_COUNT);
        let mut deadline = Instant::now() + PUT_TIMEOUT;
        loop {
            let start = paths.len();
            paths.extend((0..round_size).map(|_| generate_check_path()));
            let results = join_all(paths[start..].iter().map(|path| self.run_race(path))).await;
            let mut outcomes = Vec::from_iter(results.iter().flatten().copied());
            if outcomes.contains(&RaceOutcome::TwoWinners) {
                return Ok(false);
            }
            // A limit on all writes also leaves races without a winner. A put that it stops proves nothing.
            if outcomes.len() < results.len() {
                outcomes.retain(|outcome| *outcome == RaceOutcome::RejectedLoser);
            }
            let passed_count = outcomes.len();
            remaining_count -= passed_count;
            if remaining_count == 0 {
                return Ok(true);
            } else if passed_count > 0 {
                deadline = Instant::now() + PUT_TIMEOUT;
            } else if Instant::now() >= deadline {
                results.into_iter().try_for_each(|result| result.map(drop))?;
            }
            round_size = remaining_count.min(passed_count + 1);
            sleep(ROUND_DELAY).await;
        }
    }

    /// Gives up after two rounds in a row without a deletion. Objects that remain only take space.
    async fn delete_objects(&self, mut paths: Vec<String>) {
        let mut has_failed_round = false;
        loop {
            let deletes = paths.iter().map(|path| timeout(PUT_TIMEOUT, self.delete(path)));
            let mut results = join_all(deletes).await.into_iter();
            let previous_count = paths.len();
            paths.retain(|_| !matches!(results.next(), Some(Ok(Ok(())))));
            let is_failed = paths.len() == previous_count;
            if paths.is_empty() || is_failed && has_failed_round {
                return;
            }
            has_failed_round = is_failed;
            sleep(ROUND_DELAY).await;
        }
    }

    /// Fails if no put has succeeded, or if no other put has met it.
    async fn run_race(&self, path: &str) -> Result<RaceOutcome> {
        let key = self.get_key(path)?;
        let put = |writer: u8| {
            let put = self.client.put_opts(&key, vec![writer].into(), PutMode::Create.into());
            timeout(PUT_TIMEOUT, put)
        };
        let results = join_all((0..WRITER_COUNT).map(put)).await;
        let (mut winner_count, mut status, mut failure) = (0, None, None);
        for result in results.into_iter().flatten() {
            match result {
                Ok(_) => winner_count += 1,
                Err(error) => {
                    status = get_status(&error);
                    failure = Some(convert_error(path, error));
                }
            }
        }
        match (winner_count, status) {
            (2.., _) => return Ok(RaceOutcome::TwoWinners),
            (1, Some(304 | 409 | 412)) => return Ok(RaceOutcome::RejectedLoser),
            (1, Some(429 | 503)) => return Ok(RaceOutcome::ThrottledLoser),
            _ => {}
        }
        Err(failure.unwrap_or_else(|| Error::unavailable(format!("puts of {path:?} timed out"))))
    }
}

/// Makes the later checks of `store` fail too.
pub(crate) async fn record_failed_race(store: &dyn Store) {
    if let Err(error) = store.put(FAILURE_PATH, FAILURE_CONTENT.into()).await {
        tracing::warn!(%error, "cannot record that the store has failed its check");
    }
}

/// The path of a temporary object.
pub(super) fn generate_check_path() -> String {
    #[expect(clippy::disallowed_methods, reason = "the simulator never runs an S3 store")]
    let id = rand::random::<u128>();
    format!("_checks/{id:032x}")
}
