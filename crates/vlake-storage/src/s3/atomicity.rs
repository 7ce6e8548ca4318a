//! Refuses a server that evaluates the condition of a put without a lock.
//!
//! Such a server accepts two puts of one key only if they overlap, so one race often misses it. The
//! races here run below the limiter, which would start the puts of a race at different times. A server
//! that has failed once stays refused, so a restart loop cannot get through. See journal/store-check.md.

use std::time::Duration;

use futures::future::{join, join_all};
use object_store::{ObjectStore, PutMode};
use tokio::time::timeout;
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
/// The key exists, another put of it is in flight, or the server limits the writes to one key.
const LOSER_STATUSES: [u16; 5] = [304, 409, 412, 429, 503];

/// Exists once the server has failed a race.
const FAILURE_PATH: &str = "_checks/not-atomic";
const FAILURE_CONTENT: &str = "This server has accepted two put-if-absent requests for one key.\n";

impl S3Store {
    pub(super) async fn run_races(&self) -> Result<()> {
        let (is_atomic, record) = join(self.is_atomic(), self.get_if_present(FAILURE_PATH)).await;
        let is_atomic = is_atomic?;
        if is_atomic && record?.is_none() {
            return Ok(());
        }
        if !is_atomic {
            record_failed_race(self).await;
        }
        Err(Error::invalid_argument(format!(
            "store has accepted two concurrent put-if-absent requests (If-None-Match: *) for one \
             key, so it would lose commits. After an upgrade of the server, delete the object \
             {FAILURE_PATH:?} to repeat this check"
        )))
    }

    /// Repeats the races that have no outcome. Fails if no race of a round has one.
    async fn is_atomic(&self) -> Result<bool> {
        let mut passed_count = 0;
        while passed_count < RACE_COUNT {
            let results = join_all((passed_count..RACE_COUNT).map(|_| self.run_race())).await;
            if results.iter().any(|result| matches!(result, Ok(2..))) {
                return Ok(false);
            }
            match results.iter().filter(|result| result.is_ok()).count() {
                0 => results.into_iter().try_for_each(|result| result.map(drop))?,
                count => passed_count += count,
            }
        }
        Ok(true)
    }

    /// Returns the number of puts that succeeded. Fails if that is none, or if no other put has met it.
    async fn run_race(&self) -> Result<usize> {
        let path = generate_check_path();
        let key = self.get_key(&path)?;
        let put = |writer: u8| {
            let put = self.client.put_opts(&key, vec![writer].into(), PutMode::Create.into());
            timeout(PUT_TIMEOUT, put)
        };
        let results = join_all((0..WRITER_COUNT).map(put)).await;
        timeout(PUT_TIMEOUT, self.delete(&path)).await.ok();
        let (mut winner_count, mut has_loser, mut failure) = (0, false, None);
        for result in results.into_iter().flatten() {
            match result {
                Ok(_) => winner_count += 1,
                Err(error) => {
                    has_loser |= get_status(&error).is_some_and(|it| LOSER_STATUSES.contains(&it));
                    failure = Some(convert_error(&path, error));
                }
            }
        }
        if winner_count > 1 || winner_count == 1 && has_loser {
            return Ok(winner_count);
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
