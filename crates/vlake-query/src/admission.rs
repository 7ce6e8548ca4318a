//! Refuses new queries while the node is out of capacity, so that admitted ones stay fast.
//!
//! A count of queries in flight cannot show overload: short searches run in their own task, so
//! they queue in the runtime before they are counted, and most counted ones only wait for the
//! freshness probe. The signal is therefore the queue delay itself. While work arrives at a queue,
//! an empty job passes through it again and again, and a late one closes admission.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use vlake_core::{Error, ErrorKind, Priority, Result};

use crate::QueryOptions;
use crate::engine::Engine;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);

/// The value of `due_micros` while no probe is scheduled.
const IDLE: u64 = u64::MAX;

/// A late probe means overload only if this much work arrived meanwhile. A pause of the process,
/// or one long job, also delays the probe.
const MIN_ARRIVAL_COUNT: usize = 32;

/// A peer's query has already cost work, so it is refused later than a new one.
const PEER_DELAY_FACTOR: u32 = 3;

struct DelayProbe {
    started_at: Instant,
    /// When the current probe would complete on an idle node, since `started_at`.
    due_micros: AtomicU64,
    /// Since the previous probe completed.
    arrival_count: AtomicUsize,
    first_arrival: Notify,
}

impl DelayProbe {
    fn new() -> Self {
        Self {
            started_at: Instant::now(),
            due_micros: AtomicU64::new(IDLE),
            arrival_count: AtomicUsize::new(0),
            first_arrival: Notify::new(),
        }
    }

    fn record_arrival(&self) {
        if self.arrival_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.first_arrival.notify_one();
        }
    }

    fn is_later_than(&self, max_delay: Duration) -> bool {
        self.arrival_count.load(Ordering::Relaxed) >= MIN_ARRIVAL_COUNT && {
            let due = Duration::from_micros(self.due_micros.load(Ordering::Relaxed));
            self.started_at.elapsed().saturating_sub(due) > max_delay
        }
    }

    /// The timer itself measures the runtime's queue, and `pass_queue` may add another.
    async fn run<Pass: Future<Output = ()>>(&self, pass_queue: impl Fn() -> Pass) {
        loop {
            self.first_arrival.notified().await;
            let due_at = Instant::now() + PROBE_INTERVAL;
            self.due_micros.store((due_at - self.started_at).as_micros() as u64, Ordering::Relaxed);
            sleep_until(due_at).await;
            pass_queue().await;
            self.due_micros.store(IDLE, Ordering::Relaxed);
            self.arrival_count.store(0, Ordering::Relaxed);
        }
    }
}

pub(crate) struct Admission {
    max_queue_delay: Duration,
    max_concurrent_query_count: usize,
    runtime_probe: DelayProbe,
    pool_probe: DelayProbe,
    running_count: AtomicUsize,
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
            runtime_probe: DelayProbe::new(),
            pool_probe: DelayProbe::new(),
            running_count: AtomicUsize::new(0),
            refusals: metrics::counter!("vlake_query_refusals_total"),
        }
    }

    pub fn check_capacity(&self) -> Result<()> {
        let max_count = self.max_concurrent_query_count;
        if self.running_count.load(Ordering::Relaxed) >= max_count {
            return Err(self.create_refusal(format!("node already runs {max_count} searches")));
        }
        self.check_delay(self.max_queue_delay)
    }

    pub fn admit_query(&self) -> Result<Permit<'_>> {
        self.check_capacity()?;
        self.running_count.fetch_add(1, Ordering::Relaxed);
        self.runtime_probe.record_arrival();
        Ok(Permit(self))
    }

    pub fn admit_peer_request(&self) -> Result<()> {
        self.check_delay(self.max_queue_delay * PEER_DELAY_FACTOR)?;
        self.runtime_probe.record_arrival();
        Ok(())
    }

    pub fn record_pool_job(&self) {
        self.pool_probe.record_arrival();
    }

    fn check_delay(&self, max_delay: Duration) -> Result<()> {
        if self.runtime_probe.is_later_than(max_delay) || self.pool_probe.is_later_than(max_delay) {
            let message = format!("searches wait longer than {max_delay:?} for a thread");
            return Err(self.create_refusal(message));
        }
        Ok(())
    }

    fn create_refusal(&self, message: String) -> Error {
        self.refusals.increment(1);
        Error::new(ErrorKind::Overloaded, message)
    }
}

pub(crate) async fn run_delay_probes(engine: Arc<Engine>) {
    let Admission { runtime_probe, pool_probe, .. } = &engine.admission;
    let pass_pool = || engine.environment.compute().run(Priority::Foreground, || ());
    future::join(runtime_probe.run(|| future::ready(())), pool_probe.run(pass_pool)).await;
}
