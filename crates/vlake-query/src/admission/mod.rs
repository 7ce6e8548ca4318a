//! The lowest layer: decides which work a node accepts, and shares its CPU and read buffers.

mod batch_schedule;
mod context;
mod cost_budget;
mod cpu_queue;
mod gate;
mod peer_limit;
mod progress;
mod read_budget;
mod shortages;
mod slice_queue;
mod stages;
mod wide_searches;

use std::sync::Arc;

use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use vlake_core::{Deadline, Environment, Error, Resource};

pub(crate) use self::context::{Context, MeasurementPriority};
use self::gate::Admission;
pub(crate) use self::peer_limit::RoundPermit;
pub(crate) use self::progress::CallProgress;
use self::read_budget::ReadBudget;
use self::shortages::Shortages;
pub(crate) use self::stages::Stage;
use self::wide_searches::WideSearches;
use crate::QueryOptions;

/// What all queries and background tasks of a node compete for.
pub(crate) struct Resources {
    pub environment: Environment,
    pub options: QueryOptions,
    pub admission: Admission,
    pub read_budget: ReadBudget,
    wide_searches: WideSearches,
    shutdown: CancellationToken,
}

impl Resources {
    /// The background tasks of all layers end when the guard is dropped.
    pub fn start(environment: Environment, options: QueryOptions) -> (Arc<Self>, DropGuard) {
        let resources = Arc::new(Self {
            admission: Admission::new(&environment, &options),
            read_budget: ReadBudget::new(options.split_memory().read_buffer_bytes),
            wide_searches: WideSearches::new(options.split_memory().read_buffer_bytes),
            shutdown: CancellationToken::new(),
            environment,
            options,
        });
        let shutdown_guard = resources.shutdown.clone().drop_guard();
        (resources, shutdown_guard)
    }

    pub fn get_thread_count(&self) -> usize {
        self.environment.get_compute().get_thread_count()
    }

    /// The deadline of a search that arrives now.
    pub fn start_call(&self) -> Deadline {
        Deadline::expire_after(self.options.call_timeout)
    }

    /// The error of a search that has missed its deadline: 429 if a resource is short, and else 503.
    fn create_timeout_error(
        &self,
        started_at: Instant,
        stage: Stage,
        shortages: &Shortages,
    ) -> Error {
        const MESSAGE: &str = "search did not complete before its deadline";
        let lacks_store = self.read_budget.has_backlog_since(started_at);
        let lacks_cpu = !matches!(stage, Stage::Probe) && !self.admission.cpu_queue.is_empty();
        let shortage = lacks_store.then_some(Resource::Store).or(self.admission.find_shortage());
        match shortage.or(shortages.find_shortage(self)).or(lacks_cpu.then_some(Resource::Cpu)) {
            Some(resource) => Error::overloaded(resource, MESSAGE),
            None => Error::unavailable(MESSAGE),
        }
    }

    pub fn spawn_background(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.shutdown.clone().run_until_cancelled_owned(task);
        self.environment.spawn(async move {
            task.await;
        });
    }

    /// Returns `None` if the background tasks have ended, on which `wait` may depend.
    pub async fn run_until_shutdown<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        self.shutdown.run_until_cancelled(wait).await
    }
}
