//! Refuses new queries while the node is out of capacity, so that admitted ones stay fast.
//!
//! A count of queries in flight cannot show overload: short searches run in their own task, so
//! they queue in the runtime before they are counted, and most counted ones only wait for the
//! freshness probe. The signal is therefore the queue delay itself. While queries arrive, a probe
//! passes through the runtime's queue and the compute pool's, and a late probe closes admission.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use vlake_core::{Error, ErrorKind, Priority, Result};

use crate::QueryOptions;
use crate::engine::Engine;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);

/// The value of `probe_due_micros` while no probe is scheduled.
const IDLE: u64 = u64::MAX;

/// Queries that are admitted during one probe however late it is. A pause of the process also
/// delays the probe, and must not cause refusals.
const MIN_ADMITTED_COUNT: usize = 32;

pub(crate) struct Admission {
    max_queue_delay: Duration,
    max_concurrent_query_count: usize,
    started_at: Instant,
    /// When the current probe would complete on an idle node, since `started_at`.
    probe_due_micros: AtomicU64,
    /// Since the current probe was scheduled.
    admitted_count: AtomicUsize,
    running_count: AtomicUsize,
    first_arrival: Notify,
    refusals: metrics::Counter,
}

pub(crate) struct Permit<'a>(&'a Admission);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.running_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Admission {
    pub fn new(options: &QueryOptions) -> Self {
        Self {
            max_queue_delay: options.max_queue_delay,
            max_concurrent_query_count: options.max_concurrent_query_count,
            started_at: Instant::now(),
            probe_due_micros: AtomicU64::new(IDLE),
            admitted_count: AtomicUsize::new(0),
            running_count: AtomicUsize::new(0),
            first_arrival: Notify::new(),
            refusals: metrics::counter!("vlake_query_refusals_total"),
        }
    }

    pub fn check(&self) -> Result<()> {
        let message =
            if self.running_count.load(Ordering::Relaxed) >= self.max_concurrent_query_count {
                "node runs as many searches as max_concurrent_query_count allows"
            } else if self.admitted_count.load(Ordering::Relaxed) >= MIN_ADMITTED_COUNT
                && self.get_queue_delay() > self.max_queue_delay
            {
                "searches wait longer than max_queue_delay for a thread"
            } else {
                return Ok(());
            };
        self.refusals.increment(1);
        Err(Error::new(ErrorKind::Overloaded, message))
    }

    pub fn admit(&self) -> Result<Permit<'_>> {
        self.check()?;
        self.running_count.fetch_add(1, Ordering::Relaxed);
        if self.admitted_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.first_arrival.notify_one();
        }
        Ok(Permit(self))
    }

    fn get_queue_delay(&self) -> Duration {
        let due = Duration::from_micros(self.probe_due_micros.load(Ordering::Relaxed));
        self.started_at.elapsed().saturating_sub(due)
    }
}

pub(crate) async fn run_delay_probe(engine: Arc<Engine>) {
    let admission = &engine.admission;
    loop {
        admission.first_arrival.notified().await;
        let due_at = Instant::now() + PROBE_INTERVAL;
        let due_micros = (due_at - admission.started_at).as_micros() as u64;
        admission.probe_due_micros.store(due_micros, Ordering::Relaxed);
        sleep_until(due_at).await;
        engine.environment.compute().run(Priority::Foreground, || ()).await;
        admission.probe_due_micros.store(IDLE, Ordering::Relaxed);
        admission.admitted_count.store(0, Ordering::Relaxed);
    }
}
