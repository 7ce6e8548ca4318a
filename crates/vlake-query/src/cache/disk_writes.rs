//! Writes what a load has read to the disk cache, without letting a stalled disk stall a search.
//!
//! All values share one directory, so one thread that is descheduled or waits for the file system's
//! journal while it holds that directory's lock stops every write of the node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use vlake_core::{Environment, MemoryBudget, Priority};
use vlake_index::Model;
use vlake_storage::{CacheKey, DiskCache};

use super::Loader;
use crate::admission::Context;

/// A healthy disk is faster, so the next search finds the values.
const MAX_WAIT: Duration = Duration::from_millis(10);
/// The foreground writes that go on after their search, whatever the budget.
const MAX_CONCURRENT_WRITE_COUNT: usize = 4;

pub(super) struct DiskWrites {
    permits: Arc<Semaphore>,
    /// For the values of writes that no search waits for any more.
    late_write_budget: MemoryBudget,
    /// Each of those writes holds a clone.
    late_write_token: Arc<()>,
}

impl DiskWrites {
    pub fn new(late_write_budget: MemoryBudget) -> Self {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_WRITE_COUNT));
        Self { permits, late_write_budget, late_write_token: Arc::default() }
    }

    /// Returns after at most [`MAX_WAIT`], and at once while earlier writes are late: a load has many writes in sequence.
    /// A late `write` is dropped if it has not started and its `size_bytes` exceed the budget.
    async fn run_write(
        &self,
        environment: &Environment,
        size_bytes: usize,
        write: impl Future<Output = ()> + Send + 'static,
    ) {
        let (permits, task_environment) = (self.permits.clone(), environment.clone());
        let mut write = Box::pin(async move {
            let permit = permits.acquire_owned().await;
            run_detached(&task_environment, write.map(|()| drop(permit))).await;
        });
        let has_late_writes = Arc::strong_count(&self.late_write_token) > 1;
        if (has_late_writes || timeout(MAX_WAIT, &mut write).await.is_err())
            && let Some(buffers) = self.late_write_budget.try_reserve(size_bytes)
        {
            let token = self.late_write_token.clone();
            environment.spawn(write.map(|()| drop((buffers, token))));
        }
    }
}

/// A started write cannot be cancelled, so it keeps what it has captured if this future is dropped.
async fn run_detached(environment: &Environment, write: impl Future<Output = ()> + Send + 'static) {
    let (sender, receiver) = oneshot::channel::<()>();
    environment.spawn(write.map(|()| drop(sender)));
    receiver.await.ok();
}

impl Loader {
    /// The write holds `model`, so that the eviction after a purge waits for it.
    pub(super) async fn write_to_disk(
        &self,
        context: &Context<'_>,
        model: &Arc<Model>,
        values: Vec<(CacheKey, Bytes)>,
    ) {
        let Some(disk) = self.disk.clone().filter(|_| !values.is_empty()) else { return };
        let (model, size_bytes) = (model.clone(), values.iter().map(|it| it.1.len()).sum());
        let environment = &context.resources.environment;
        let write = put_values(environment.clone(), disk, values, model);
        match context.priority {
            Priority::Background => write.await,
            Priority::Foreground => {
                self.disk_writes.run_write(environment, size_bytes, write).await
            }
        }
    }
}

/// Ends early if the disk is hung. `guard` is dropped only when the write has ended, or will not start.
async fn put_values(
    environment: Environment,
    disk: DiskCache,
    values: Vec<(CacheKey, Bytes)>,
    guard: impl Send + 'static,
) {
    let task_disk = disk.clone();
    let write = async move {
        for (key, value) in values {
            task_disk.put(&key, value).await;
        }
        drop(guard);
    };
    disk.run_unless_hung(run_detached(&environment, write)).await;
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test]
    async fn writes_to_a_hung_disk_release_their_budget() {
        const SIZE_BYTES: usize = 1 << 10;
        let (directory, environment) = (tempfile::tempdir().unwrap(), Environment::for_test(0));
        let disk = DiskCache::open(directory.path(), 1 << 20).unwrap();
        let write_count = 2 * MAX_CONCURRENT_WRITE_COUNT;
        let budget = MemoryBudget::new(write_count * SIZE_BYTES);
        let writes = DiskWrites::new(budget.clone());
        disk.set_write_hang(true);
        for offset in 0..write_count as u64 {
            let values = vec![(CacheKey::new(0, "run", offset), vec![0; SIZE_BYTES].into())];
            let write = put_values(environment.clone(), disk.clone(), values, ());
            writes.run_write(&environment, SIZE_BYTES, write).await;
        }
        let reservation =
            timeout(Duration::from_secs(60), budget.reserve(write_count * SIZE_BYTES)).await;
        disk.set_write_hang(false);
        assert!(reservation.is_ok(), "the writes keep their memory");
    }

    #[tokio::test(start_paused = true)]
    async fn load_waits_for_only_the_first_of_its_late_writes() {
        let (writes, environment) =
            (DiskWrites::new(MemoryBudget::new(1 << 20)), Environment::for_test(0));
        let time_writes = async |duration| {
            let started_at = Instant::now();
            for _ in 0..20 {
                writes.run_write(&environment, 1 << 10, async move { sleep(duration).await }).await;
            }
            started_at.elapsed()
        };
        assert_eq!(time_writes(10 * MAX_WAIT).await, MAX_WAIT);
        sleep(200 * MAX_WAIT).await;
        assert_eq!(time_writes(MAX_WAIT / 2).await, 10 * MAX_WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_writes_delay_no_search_and_complete_within_the_budget() {
        const STALL: Duration = Duration::from_secs(60);
        const SIZE_BYTES: usize = 1 << 10;
        let budgeted_count = MAX_CONCURRENT_WRITE_COUNT + 3;
        let writes = DiskWrites::new(MemoryBudget::new(budgeted_count * SIZE_BYTES));
        let (environment, completed_count) =
            (Environment::for_test(0), Arc::<AtomicUsize>::default());
        let write_value = |duration| {
            let completed_count = completed_count.clone();
            writes.run_write(&environment, SIZE_BYTES, async move {
                sleep(duration).await;
                completed_count.fetch_add(1, Ordering::Relaxed);
            })
        };
        write_value(MAX_WAIT / 2).await;
        assert_eq!(completed_count.swap(0, Ordering::Relaxed), 1);

        let started_at = Instant::now();
        join_all((0..20).map(|_| write_value(STALL))).await;
        assert_eq!(started_at.elapsed(), MAX_WAIT);
        sleep(STALL).await;
        assert_eq!(completed_count.load(Ordering::Relaxed), MAX_CONCURRENT_WRITE_COUNT);
        sleep(10 * STALL).await;
        assert_eq!(completed_count.load(Ordering::Relaxed), budgeted_count);
    }
}
