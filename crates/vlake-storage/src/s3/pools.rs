//! Refuses a MinIO deployment with several server pools.
//!
//! MinIO selects the pool of a new object at random, and evaluates a condition only in that pool. So
//! two conditional writes of one key can both succeed. No response names the pools, so a store runs
//! trials of that race. A pool can be added under a running node, so each conditional write also sends
//! a probe, a read that MinIO answers differently once it has several pools.
//! See journal/bugs/s3-servers/minio-with-two-pools-loses-acknowledged-appends.md.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use object_store::{GetOptions, ObjectStore};
use tokio::sync::Mutex;
use tokio::time::Instant;
use vlake_core::{Error, Result};

use super::atomicity::generate_check_path;
use super::errors::{convert_error, get_status, is_transient};
use super::key_locks::Condition;
use super::multipart::S3Multipart;
use super::{RANGE_NOT_SATISFIABLE, S3Store};
use crate::{Multipart, Part, PutOutcome, Store};

/// A trial detects two pools with the probability 2p(1 - p), where p is one pool's share of the free
/// space. These miss equal pools once in 10^19 starts, and p = 0.1 once in 300,000.
const INITIAL_TRIAL_COUNT: usize = 64;
const MAX_CONCURRENT_TRIAL_COUNT: usize = 32;
/// For a version of MinIO whose answer to the probe does not depend on its pools.
const PERIODIC_TRIAL_COUNT: usize = 4;
const TRIAL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_DELETE_COUNT: usize = 8;

/// An empty object.
const PROBE_PATH: &str = "_checks/empty";
const NOT_MODIFIED: u16 = 304;

const REFUSAL: &str = "store replaced an object on a put-if-absent (If-None-Match: *), as MinIO does \
                       if it has several server pools, so it would lose commits";

#[derive(Default)]
pub struct PoolCheck {
    progress: Mutex<Progress>,
    has_failed: AtomicBool,
    /// The answer to the probe before the initial trials.
    initial_answer: OnceLock<ProbeAnswer>,
}

#[derive(PartialEq)]
enum ProbeAnswer {
    OnePool,
    SeveralPools,
    Unknown,
}

#[derive(Default)]
struct Progress {
    passed_count: usize,
    last_trial_at: Option<Instant>,
}

impl S3Store {
    /// The first call waits for the initial trials. Fails once any trial has failed.
    pub(super) async fn check_pools(&self) -> Result<()> {
        let mut progress = self.pool_check.progress.lock().await;
        let has_failed = || self.pool_check.has_failed.load(Ordering::Relaxed);
        if self.pool_check.initial_answer.get().is_none() {
            self.pool_check.initial_answer.set(self.probe_pools().await?).ok();
        }
        while progress.passed_count < INITIAL_TRIAL_COUNT {
            if has_failed() {
                return Err(Error::invalid_argument(REFUSAL));
            }
            let count = MAX_CONCURRENT_TRIAL_COUNT.min(INITIAL_TRIAL_COUNT - progress.passed_count);
            progress.passed_count += self.run_trials(count).await?;
        }
        if has_failed() {
            return Err(Error::unavailable(REFUSAL));
        }
        if progress.last_trial_at.get_or_insert_with(Instant::now).elapsed() >= TRIAL_INTERVAL {
            progress.last_trial_at = Some(Instant::now());
            let store = self.clone();
            tokio::runtime::Handle::current()
                .spawn(async move { store.run_trials(PERIODIC_TRIAL_COUNT).await });
        }
        Ok(())
    }

    /// Fails if the server has got a second pool. An upload stays in the pool in which it was started,
    /// so all uploads that were started before a successful call are in the first pool.
    pub(super) async fn check_no_pool_is_added(&self) -> Result<()> {
        if self.pool_check.initial_answer.get() == Some(&ProbeAnswer::OnePool)
            && self.probe_pools().await? == ProbeAnswer::SeveralPools
        {
            return Err(Error::unavailable(
                "MinIO now answers as it does with several server pools, on which it would lose \
                 commits. If it has one pool, restart the node",
            ));
        }
        Ok(())
    }

    /// Writes the probe's object if it is absent or unreadable.
    async fn probe_pools(&self) -> Result<ProbeAnswer> {
        let store = self.clone();
        self.run_to_completion(async move {
            if let Ok(answer) = store.send_probe().await {
                return Ok(answer);
            }
            if !matches!(store.get_if_present(PROBE_PATH).await, Ok(Some(_))) {
                store.put(PROBE_PATH, Bytes::new()).await?;
            }
            store.send_probe().await
        })
        .await
    }

    /// The request has a false condition and an invalid range. MinIO checks the range first if it has
    /// one pool, and the condition first if it has several.
    async fn send_probe(&self) -> Result<ProbeAnswer> {
        let options = GetOptions::new().with_if_none_match(Some("*")).with_range(Some(0..1));
        let Err(error) = self.client.get_opts(&self.get_key(PROBE_PATH)?, options).await else {
            return Ok(ProbeAnswer::Unknown);
        };
        match get_status(&error) {
            Some(RANGE_NOT_SATISFIABLE) => Ok(ProbeAnswer::OnePool),
            Some(NOT_MODIFIED) => Ok(ProbeAnswer::SeveralPools),
            // The client rejects a successful response that ignores the range.
            None if !is_transient(&error) => Ok(ProbeAnswer::Unknown),
            _ => Err(convert_error(PROBE_PATH, error)),
        }
    }

    /// Returns the number of trials that passed. Fails if none had an outcome.
    async fn run_trials(&self, count: usize) -> Result<usize> {
        // A cancelled trial would leave its object.
        let run_trial =
            |store: Self| self.run_to_completion(async move { store.run_trial().await });
        let results = join_all(std::iter::repeat_n(self.clone(), count).map(run_trial)).await;
        if results.iter().any(|result| matches!(result, Ok(PutOutcome::Created))) {
            tracing::error!(REFUSAL);
            self.pool_check.has_failed.store(true, Ordering::Relaxed);
            return Ok(0);
        }
        match results.iter().filter(|result| result.is_ok()).count() {
            0 => results.into_iter().try_for_each(|result| result.map(drop)).map(|()| 0),
            passed_count => Ok(passed_count),
        }
    }

    /// Completes an upload conditionally, after a plain put of its key. Each selects a pool by itself.
    async fn run_trial(&self) -> Result<PutOutcome> {
        let path = generate_check_path();
        let upload = S3Multipart::start(self.clone(), &path).await?;
        let complete = async {
            let part = Part { index: 0, offset: 0, content: Bytes::from_static(b"upload") };
            let put = self.put(&path, Bytes::from_static(b"put"));
            futures::try_join!(upload.put_part(part), put)?;
            upload.complete_if(Condition::IsAbsent).await
        };
        let outcome = complete.await;
        // MinIO closes the connection after a failed condition, which can fail the next request.
        for _ in 0..MAX_DELETE_COUNT {
            if self.delete(&path).await.is_ok() {
                break;
            }
        }
        outcome
    }
}
