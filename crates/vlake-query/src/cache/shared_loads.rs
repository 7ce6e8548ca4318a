//! Runs each load once for all tasks that need its result at the same time.
//!
//! A load is a task of its own, so a waiter that is cancelled does not restart it for the others. It
//! has the priority of its waiters: a foreground task never joins a background load, which an idle
//! thread may hold for any time, but starts a second one.

use std::any::Any;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{self, BoxFuture, Shared};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{oneshot, watch};
use vlake_core::{Error, MemoryBudget, Priority, Result};

use super::memory_cache::Key;
use crate::admission::Context;

/// The value, and the store reads that it took.
type Outcome = Result<(Arc<dyn Any + Send + Sync>, u64)>;

/// With whether the load runs in the foreground.
type LoadKey = (Key, bool);

struct RunningLoad {
    /// Wakes its waiters in a fixed order, which a simulation needs and a watch channel does not have.
    outcome: Shared<oneshot::Receiver<Outcome>>,
    /// Each waiter holds a receiver.
    waiters: watch::Sender<()>,
}

pub(super) struct SharedLoads {
    running: Mutex<FxHashMap<LoadKey, RunningLoad>>,
    /// Waiters reserve the buffers of a load. When the last one is gone, the load goes on only if it
    /// can reserve them here.
    abandoned_budget: MemoryBudget,
}

/// Removes a load from the running ones, however its task ends.
struct Registration {
    loads: Arc<SharedLoads>,
    key: LoadKey,
    waiters: watch::Sender<()>,
}

impl SharedLoads {
    pub fn new(abandoned_budget: MemoryBudget) -> Arc<Self> {
        Arc::new(Self { running: Mutex::default(), abandoned_budget })
    }

    /// `load` must leave its result where later callers find it. Its reads count for every waiter.
    /// `buffer_bytes` is what the caller has reserved for it.
    pub async fn run<T: Any + Send + Sync>(
        self: &Arc<Self>,
        context: &Context<'_>,
        key: Key,
        buffer_bytes: u64,
        load: impl for<'a> FnOnce(&'a Context<'a>) -> BoxFuture<'a, Result<Arc<T>>> + Send + 'static,
    ) -> Result<Arc<T>> {
        let (outcome, _waiter, new_load) = {
            let (mut running, mut key) = (self.running.lock(), (key, true));
            if context.priority == Priority::Background && !running.contains_key(&key) {
                key.1 = false;
            }
            let mut new_load = None;
            let RunningLoad { outcome, waiters } =
                running.entry(key.clone()).or_insert_with(|| {
                    let ((sender, receiver), waiters) =
                        (oneshot::channel(), watch::Sender::new(()));
                    let registration =
                        Registration { loads: self.clone(), key, waiters: waiters.clone() };
                    new_load = Some((sender, registration));
                    RunningLoad { outcome: receiver.shared(), waiters }
                });
            (outcome.clone(), waiters.subscribe(), new_load)
        };
        if let Some((sender, registration)) = new_load {
            let (resources, priority) = (context.resources.clone(), context.priority);
            context.resources.spawn_background(async move {
                let context = Context::new(&resources, priority);
                let result = tokio::select! {
                    biased;
                    result = load(&context) => result,
                    () = registration.wait_until_cancelled(buffer_bytes as usize) => return,
                };
                // First, so that an error does not reach a caller who repeats the load after it.
                drop(registration);
                sender.send(result.map(|value| (value as _, context.get_read_count()))).ok();
            });
        }
        let outcome = outcome.await.map_err(|_| Error::unavailable("node is shutting down"));
        let (value, read_count) = outcome??;
        context.count_reads(read_count);
        Ok(value.downcast().expect("a key always has a value of one type"))
    }
}

impl Registration {
    async fn wait_until_cancelled(&self, buffer_bytes: usize) {
        loop {
            self.waiters.closed().await;
            if let Some(_buffers) = self.loads.abandoned_budget.try_reserve(buffer_bytes) {
                return future::pending().await;
            }
            // Under the lock, so that no waiter joins a load that is being cancelled.
            let mut running = self.loads.running.lock();
            if self.waiters.is_closed() {
                running.remove(&self.key);
                return;
            }
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut running = self.loads.running.lock();
        if running.get(&self.key).is_some_and(|load| load.waiters.same_channel(&self.waiters)) {
            running.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use tokio::time::{Instant, sleep, timeout};
    use tokio_util::sync::DropGuard;
    use vlake_core::Environment;

    use super::*;
    use crate::QueryOptions;
    use crate::admission::Resources;
    use crate::cache::{Item, ObjectKey};

    const LOAD_TIME: Duration = Duration::from_secs(1);
    const BUDGET_BYTES: usize = 4 << 10;

    struct Fixture {
        resources: Arc<Resources>,
        loads: Arc<SharedLoads>,
        completed_count: Arc<AtomicUsize>,
        _shutdown_guard: DropGuard,
    }

    impl Fixture {
        fn new() -> Self {
            let (resources, _shutdown_guard) =
                Resources::start(Environment::for_test(0), QueryOptions::default());
            let loads = SharedLoads::new(MemoryBudget::new(BUDGET_BYTES));
            Self { resources, loads, completed_count: Arc::default(), _shutdown_guard }
        }

        /// A background load takes a hundred times as long. Returns the time of the wait.
        async fn load(&self, offset: u64, priority: Priority) -> Duration {
            let (context, started_at) = (Context::new(&self.resources, priority), Instant::now());
            let key = (ObjectKey { table_uuid: 0, path: "run".into() }, Item::Offset(offset));
            let completed_count = self.completed_count.clone();
            let load = self.loads.run(&context, key, BUDGET_BYTES as u64 / 2, |context| {
                let factor = if context.priority == Priority::Background { 100 } else { 1 };
                async move {
                    sleep(LOAD_TIME * factor).await;
                    Ok(Arc::new(completed_count.fetch_add(1, Ordering::Relaxed)))
                }
                .boxed()
            });
            load.await.unwrap();
            started_at.elapsed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn foreground_waiter_never_waits_for_a_background_load() {
        let fixture = Fixture::new();
        let priorities = [Priority::Background, Priority::Foreground, Priority::Background];
        let waits = future::join_all(priorities.map(|priority| fixture.load(0, priority))).await;
        assert_eq!(waits, [100 * LOAD_TIME, LOAD_TIME, LOAD_TIME]);
        assert_eq!(fixture.completed_count.load(Ordering::Relaxed), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn load_outlives_its_caller() {
        let fixture = Fixture::new();
        timeout(LOAD_TIME / 4, fixture.load(0, Priority::Foreground)).await.unwrap_err();
        sleep(LOAD_TIME / 4).await;
        assert_eq!(fixture.load(0, Priority::Foreground).await, LOAD_TIME / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_loads_beyond_the_budget_are_cancelled() {
        let fixture = Fixture::new();
        let loads =
            future::join_all((0..10).map(|offset| fixture.load(offset, Priority::Foreground)));
        timeout(LOAD_TIME / 2, loads).await.unwrap_err();
        sleep(LOAD_TIME).await;
        assert_eq!(fixture.completed_count.load(Ordering::Relaxed), 2);
        assert!(fixture.loads.running.lock().is_empty());
    }
}
