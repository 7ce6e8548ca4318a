//! The lowest layer: decides which work a node accepts, and shares its CPU and read buffers.

mod backlog_history;
mod context;
mod gate;
mod read_budget;
mod round_window;
mod start_queue;

use std::sync::Arc;

use tokio_util::sync::{CancellationToken, DropGuard};
use vlake_core::Environment;

use self::backlog_history::BacklogHistory;
pub(crate) use self::context::Context;
use self::gate::Admission;
pub(crate) use self::gate::{Permit, ScanPermit};
use self::read_budget::ReadBudget;
pub(crate) use self::round_window::RoundPermit;
use crate::QueryOptions;

/// What all queries and background tasks of a node compete for.
pub(crate) struct Resources {
    pub environment: Environment,
    pub options: QueryOptions,
    pub admission: Admission,
    pub read_budget: ReadBudget,
    backlog_history: BacklogHistory,
    shutdown: CancellationToken,
}

impl Resources {
    /// The background tasks of all layers end when the guard is dropped.
    pub fn start(environment: Environment, options: QueryOptions) -> (Arc<Self>, DropGuard) {
        let resources = Arc::new(Self {
            admission: Admission::new(&options, environment.get_compute().get_thread_count()),
            read_budget: ReadBudget::new(options.split_memory().read_buffer_bytes),
            backlog_history: BacklogHistory::default(),
            shutdown: CancellationToken::new(),
            environment,
            options,
        });
        resources.spawn_background(gate::run_delay_probes(resources.clone()));
        let shutdown_guard = resources.shutdown.clone().drop_guard();
        (resources, shutdown_guard)
    }

    pub fn get_thread_count(&self) -> usize {
        self.environment.get_compute().get_thread_count()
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
