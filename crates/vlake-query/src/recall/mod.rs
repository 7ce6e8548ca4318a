//! Measures recall against exact neighbors, and keeps it above the promise.
//!
//! - `calibration` finds a generation's search effort from its stored ground truth: before it is
//!   published, at intervals while the table changes, and when the monitor finds recall too low.
//! - `classes` learns which live queries can take the calibrated path, and audits those.
//! - `monitor` measures live queries, which `samples` keeps.
//! - `purge` drops those queries, and the cached objects, after a purge.
//! - `effort` tries efforts until each class of queries passes.
//! - `evaluator` runs the searches of all these, and `brute_force` scans data files for them.
//! - `tasks` spreads those searches over the query nodes.

mod brute_force;
mod calibration;
mod classes;
mod effort;
mod evaluator;
mod monitor;
mod purge;
mod samples;
mod tasks;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;
use vlake_storage::{Store, StoreClass};

pub(crate) use self::calibration::request_calibration;
use self::classes::Learners;
pub(crate) use self::classes::{request_audits, request_class_measurement, request_learning};
use self::samples::Samples;
pub(crate) use self::samples::request_live_queries;
use crate::admission::Context;
use crate::search::Searcher;

/// In the monitor's budget, a read of up to 1 MiB from the store counts as this much CPU time.
const READ_COST: Duration = Duration::from_millis(5);

/// Of pending generations. Each holds a ground truth of a few megabytes.
const MAX_CONCURRENT_CALIBRATION_COUNT: usize = 4;

pub(crate) struct RecallMonitor {
    searcher: Arc<Searcher>,
    samples: Mutex<Samples>,
    learners: Learners,
    sample_added: Notify,
    calibration_permits: Semaphore,
}

impl RecallMonitor {
    pub fn start(searcher: Arc<Searcher>) -> Arc<Self> {
        let (samples, sample_added) = Default::default();
        let learners = Learners::new(searcher.resources.options.memory_bytes);
        let calibration_permits = Semaphore::new(MAX_CONCURRENT_CALIBRATION_COUNT);
        let monitor =
            Arc::new(Self { searcher, samples, learners, sample_added, calibration_permits });
        calibration::register_service(&monitor);
        tasks::register_task::<effort::MeasureRecall>(&monitor.searcher);
        classes::register_services(&monitor);
        samples::register_service(&monitor);
        let resources = &monitor.searcher.resources;
        if resources.options.monitor_cpu_share > 0.0 {
            resources.spawn_background(monitor.clone().run_sampler());
            resources.spawn_background(monitor.clone().run_monitor());
            resources.spawn_background(monitor.clone().run_traffic_reports());
            resources.spawn_background(monitor.clone().run_audits());
            resources.spawn_background(monitor.clone().run_periodic_calibrations());
        }
        monitor
    }

    fn get_background_store(&self) -> Arc<dyn Store> {
        self.searcher.cache.loader.get_store().clone().with_class(StoreClass::Background)
    }

    /// The number of cores that the monitor may use, and the periodic calibrations too.
    fn get_core_budget(&self) -> f64 {
        let resources = &self.searcher.resources;
        let thread_count = resources.environment.get_compute().get_thread_count();
        resources.options.monitor_cpu_share * thread_count as f64
    }

    /// Sleeps until the work of `context` has taken `share_factor` times the budget. On a busy node
    /// the elapsed time is mostly a wait for a core, so it does not count.
    async fn wait_for_budget(&self, context: Context<'_>, share_factor: f64) {
        let cost = context.get_cpu_time() + READ_COST.mul_f64(context.get_read_count() as f64);
        sleep(cost.div_f64(share_factor * self.get_core_budget())).await;
    }
}
