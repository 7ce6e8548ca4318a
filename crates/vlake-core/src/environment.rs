//! Everything nondeterministic that node code uses, apart from the store and the peer transport.
//!
//! Durations and timeouts use `tokio::time` directly: the simulator pauses that clock.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};

use crate::{
    Compute, Priority, PriorityBoost, SearchActivity, WaitTime, abort_on_panic, catch_panic,
};

const RESTART_DELAY: Duration = Duration::from_secs(10);

/// The machine that a node runs on. The simulator's host can pause or end all of a node's tasks
/// and skew its clock.
pub trait Host: Send + Sync + 'static {
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// The wall clock. It may be wrong by any amount, so safety must not depend on it.
    fn get_unix_time(&self) -> Duration;

    /// The total time for which the machine was suspended, which `tokio::time` does not count.
    fn get_suspended_duration(&self) -> Duration {
        Duration::ZERO
    }
}

struct SystemHost {
    /// A test reports a panic through its own assertions.
    aborts_on_panic: bool,
}

#[allow(clippy::disallowed_methods)]
impl Host for SystemHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match self.aborts_on_panic {
            true => tokio::spawn(abort_on_panic(task)),
            false => tokio::spawn(task),
        };
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

#[derive(Clone)]
pub struct Environment {
    host: Arc<dyn Host>,
    rng: Arc<Mutex<Xoshiro256PlusPlus>>,
    compute: Compute,
    search_activity: Arc<SearchActivity>,
    slow_store_time: Arc<WaitTime>,
}

impl Environment {
    pub fn new(host: Arc<dyn Host>, seed: u64, compute: Compute) -> Self {
        let rng = Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)));
        Self {
            host,
            rng,
            compute,
            search_activity: Arc::default(),
            slow_store_time: Arc::default(),
        }
    }

    /// The environment of a real process, with `thread_count` CPU threads of each priority.
    #[allow(clippy::disallowed_methods)]
    pub fn for_system(thread_count: usize) -> Self {
        Self::new(
            Arc::new(SystemHost { aborts_on_panic: true }),
            rand::random(),
            Compute::with_threads(thread_count),
        )
    }

    /// Seeded, with CPU work run in the calling task.
    pub fn for_test(seed: u64) -> Self {
        Self::new(Arc::new(SystemHost { aborts_on_panic: false }), seed, Compute::inline())
    }

    /// Runs `task` until it ends or the node stops. Its panic ends the process, so work that decodes a
    /// table's files belongs in [`catch_panic`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn(task.boxed());
    }

    /// Runs `task` concurrently. Awaiting the handle gives its output; dropping it cancels the task.
    pub fn spawn_scoped<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, handle) = task.remote_handle();
        self.spawn(task);
        handle
    }

    /// As [`Self::spawn_scoped`], for a handle that nobody awaits. A panic of `task` ends the process.
    pub fn spawn_critical(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> RemoteHandle<()> {
        let host = self.host.clone();
        self.spawn_scoped(AssertUnwindSafe(task.boxed()).catch_unwind().map(move |result| {
            if let Err(payload) = result {
                host.spawn(async move { resume_unwind(payload) }.boxed());
            }
        }))
    }

    /// As [`Self::spawn_critical`], for the loop of one table. After a panic it starts again, because the
    /// same table would end the next process too.
    pub fn spawn_restartable<Task: Future<Output = ()> + Send + 'static>(
        &self,
        create_task: impl Fn() -> Task + Send + 'static,
    ) -> RemoteHandle<()> {
        self.spawn_scoped(async move {
            while catch_panic(create_task().boxed()).await.is_err() {
                tokio::time::sleep(RESTART_DELAY).await;
            }
        })
    }

    pub fn get_unix_time(&self) -> Duration {
        self.host.get_unix_time()
    }

    /// See [`Host::get_suspended_duration`].
    pub fn get_suspended_duration(&self) -> Duration {
        self.host.get_suspended_duration()
    }

    pub fn generate_u64(&self) -> u64 {
        self.rng.lock().next_u64()
    }

    /// An identifier that is unique across nodes. Not a secret.
    pub fn generate_id(&self) -> u128 {
        u128::from(self.generate_u64()) << 64 | u128::from(self.generate_u64())
    }

    pub fn create_rng(&self) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(self.generate_u64())
    }

    pub fn get_compute(&self) -> &Compute {
        &self.compute
    }

    /// See [`Compute::with_priority`].
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { compute: self.compute.with_priority(priority), ..self.clone() }
    }

    /// See [`Compute::with_boost`].
    pub fn with_boost(&self, boost: &PriorityBoost) -> Self {
        Self { compute: self.compute.with_boost(boost), ..self.clone() }
    }

    pub fn get_search_activity(&self) -> &Arc<SearchActivity> {
        &self.search_activity
    }

    /// For the limiter of a store that is not the node's own, whose slowness must change no call's deadline.
    pub fn with_separate_store_time(&self) -> Self {
        Self { slow_store_time: Arc::default(), ..self.clone() }
    }

    /// The time during which the store has answered this node's small requests slowly.
    pub fn get_slow_store_time(&self) -> &Arc<WaitTime> {
        &self.slow_store_time
    }
}
