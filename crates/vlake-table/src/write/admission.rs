//! Limits the appends and upserts that a node stages at once to what it and the store can carry, and
//! refuses the excess. See journal/write-admission.md.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, RemoteHandle, select};
use tokio::time::{Instant, sleep_until};
use vlake_core::{Environment, Error, Resource, Result};
use vlake_storage::{Pacer, PacerPermit, Pacing, Store, run_pacers};

/// Leaves a write 2 s of the promised 3 s for its staging and its commit.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Staging that takes longer than this, plus its size at the rate below, shows a queue.
const EXPECTED_STAGING_TIME: Duration = Duration::from_millis(500);
const EXPECTED_BYTES_PER_SECOND: f64 = 32e6;
/// Longer than a commit that first waits for a committer that does not answer, which is no lack of
/// capacity.
const EXPECTED_COMMIT_TIME: Duration = Duration::from_millis(1500);
/// The put of a log entry crosses the store's queues several times, and must end well within the
/// timeout of a forwarded commit.
const MAX_STORE_QUEUE_DELAY: Duration = Duration::from_millis(40);

/// Smaller writes have their own queue, so that a bulk load does not get them refused.
const MAX_SMALL_SIZE_BYTES: usize = 1 << 20;
const SMALL_UNIT_BYTES: usize = 128 << 10;
const SMALL_WRITES: Pacing = Pacing {
    metric_name: "vlake_small_write_limit",
    min_limit: 16,
    initial_limit: 128,
    max_limit: 2048,
    max_queue_delay: MAX_STORE_QUEUE_DELAY,
};

const LARGE_UNIT_BYTES: usize = 1 << 20;
/// An upload has about this much in flight, whatever its size.
const MAX_COUNTED_SIZE_BYTES: usize = 16 << 20;
const LARGE_WRITES: Pacing = Pacing {
    metric_name: "vlake_large_write_limit",
    min_limit: 1,
    initial_limit: 12,
    max_limit: 1024,
    max_queue_delay: MAX_STORE_QUEUE_DELAY,
};

pub(super) struct Admission {
    /// For small writes and for large ones.
    pacers: Arc<[Pacer; 2]>,
    _sampling: RemoteHandle<()>,
}

impl Admission {
    pub fn new(environment: &Environment, store: Arc<dyn Store>) -> Self {
        let pacers = Arc::new([SMALL_WRITES, LARGE_WRITES].map(Pacer::new));
        let task_pacers = pacers.clone();
        let sampling = async move { run_pacers(&*store, &task_pacers.each_ref()).await };
        Self { pacers, _sampling: environment.spawn_scoped(sampling) }
    }

    /// Waits until a body of `size_bytes` may be staged. Fails with `Overloaded` if it still waits
    /// [`MAX_QUEUE_DELAY`] after `received_at`, or its own transfer time, and the store is congested.
    pub async fn admit_write(
        &self,
        received_at: Instant,
        size_bytes: usize,
    ) -> Result<AdmittedWrite<'_>> {
        let (pacer, unit_bytes) = match size_bytes <= MAX_SMALL_SIZE_BYTES {
            true => (&self.pacers[0], SMALL_UNIT_BYTES),
            false => (&self.pacers[1], LARGE_UNIT_BYTES),
        };
        let weight = size_bytes.clamp(1, MAX_COUNTED_SIZE_BYTES).div_ceil(unit_bytes);
        let permit = pacer.acquire_weighted_permit(false, weight);
        let transfer_time = Duration::from_secs_f64(size_bytes as f64 / EXPECTED_BYTES_PER_SECOND);
        let max_delay = MAX_QUEUE_DELAY.max(transfer_time);
        let wait_for_overload = async {
            sleep_until(received_at + max_delay).await;
            pacer.wait_for_congestion().await;
        };
        let Either::Left((permit, _)) = select(pin!(permit), pin!(wait_for_overload)).await else {
            let message = format!(
                "a write of {size_bytes} bytes waited {:.1?} for earlier writes to reach the store",
                received_at.elapsed()
            );
            return Err(Error::overloaded(Resource::Store, message));
        };
        Ok(AdmittedWrite { pacer, permit, transfer_time })
    }
}

pub(super) struct AdmittedWrite<'a> {
    pacer: &'a Pacer,
    permit: PacerPermit<'a>,
    transfer_time: Duration,
}

impl AdmittedWrite<'_> {
    /// Only `staging` counts against the limit, but the duration of either step can lower it.
    pub async fn run_steps<Staged, T, Commit: Future<Output = Result<T>>>(
        self,
        staging: impl Future<Output = Result<Staged>>,
        commit: impl FnOnce(Staged) -> Commit,
    ) -> Result<T> {
        let Self { pacer, permit, transfer_time } = self;
        let staged = pacer.watch_operation(EXPECTED_STAGING_TIME + transfer_time, staging).await?;
        drop(permit);
        pacer.watch_operation(EXPECTED_COMMIT_TIME, commit(staged)).await
    }
}
