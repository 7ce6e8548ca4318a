//! Refuses new queries while the node is out of capacity, so that admitted ones stay fast.
//!
//! A count of queries in flight cannot show overload: most of them only wait for the freshness
//! probe or for a peer. The signal is therefore delay. While work arrives at the runtime or at the
//! compute pool, an empty job passes through its queue again and again.
//!
//! Once the runtime lags, new queries wait in the [`StartQueue`], which bounds their wait. A lasting
//! delay of the pool, or of the runtime in spite of that, refuses queries and then peers' requests.
//! One stall also delays a probe, but the node then catches up by itself. So those refusals begin
//! only when two probes in a row are very late, and from then on hold the delay at its limit.
//!
//! A third probe passes through the queue for read buffers. While that is long, the store or the
//! disk is the bottleneck, and only a few queries are in flight. A queue in the network or at the peers,
//! which no probe of this node sees, fills the [`RoundWindow`], and so moves into the start queue too.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_core::{Error, ErrorKind, Priority, Result};

use super::Resources;
use super::round_window::RoundWindow;
use super::start_queue::StartQueue;
use crate::QueryOptions;

const PROBE_INTERVAL: Duration = Duration::from_millis(5);

const SERVING_DURATION: Duration = Duration::from_secs(1);

/// The value of `due_micros` while no probe is scheduled.
const IDLE: u64 = u64::MAX;

/// A late probe means overload only if this much work arrived meanwhile. A pause of the process,
/// or one long job, also delays the probe.
const MIN_ARRIVAL_COUNT: usize = 32;

/// Two probes must be this many times later than the limit before the first refusal.
const ONSET_DELAY_FACTOR: u32 = 2;

/// New queries wait in the start queue while the runtime's probe is later than this.
const MAX_IDLE_DELAY: Duration = Duration::from_millis(3);

/// A node counts as overloaded for this long after a refusal. It is shorter than the interval between
/// commits, whose bursts of work would otherwise keep a node below its capacity refusing.
pub(crate) const OVERLOAD_DURATION: Duration = Duration::from_millis(250);

/// A peer's query has already cost work, so it is refused later than a new one.
const PEER_DELAY_FACTOR: u32 = 3;

/// Reads queue for buffers if the probe waits this long.
const MAX_READ_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// With fewer queries in flight, slow calls to peers are no sign of overload.
const MIN_REFUSING_QUERY_COUNT: usize = 32;
/// A sudden overload of the peers queues more queries than can start. They leave after this.
const MAX_START_DELAY: Duration = Duration::from_millis(400);
/// While the peers are overloaded, a query that is unanswered for this long is refused, whatever it
/// waits for. The rest of the promised 3 s is for the request and the response on full links.
const MAX_CONGESTED_LATENCY: Duration = Duration::from_secs(2);
/// This many queries may run while reads queue.
const MAX_CONGESTED_QUERY_COUNT: usize = 64;

/// Times are in microseconds since `started_at`.
struct DelayProbe {
    started_at: Instant,
    /// When the current probe would complete on an idle node.
    due_micros: AtomicU64,
    previous_delay_micros: AtomicU64,
    overloaded_until_micros: AtomicU64,
    /// Since the previous probe completed.
    arrival_count: AtomicUsize,
    first_arrival: Notify,
    /// When the latest probe started, which an arrival causes.
    probed_at: Mutex<Option<Instant>>,
}

fn convert_to_micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}

impl DelayProbe {
    fn new() -> Self {
        Self {
            started_at: Instant::now(),
            due_micros: AtomicU64::new(IDLE),
            previous_delay_micros: AtomicU64::new(0),
            overloaded_until_micros: AtomicU64::new(0),
            arrival_count: AtomicUsize::new(0),
            first_arrival: Notify::new(),
            probed_at: Mutex::default(),
        }
    }

    fn record_arrival(&self) {
        if self.arrival_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.first_arrival.notify_one();
        }
    }

    fn is_later_than(&self, max_delay: Duration) -> bool {
        let now = convert_to_micros(self.started_at.elapsed());
        let delay = now.saturating_sub(self.due_micros.load(Ordering::Relaxed));
        delay.max(self.previous_delay_micros.load(Ordering::Relaxed)) > convert_to_micros(max_delay)
    }

    fn detect_overload(&self, max_delay: Duration) -> bool {
        let now = convert_to_micros(self.started_at.elapsed());
        let delay = match self.arrival_count.load(Ordering::Relaxed) {
            ..MIN_ARRIVAL_COUNT => 0,
            _ => now.saturating_sub(self.due_micros.load(Ordering::Relaxed)),
        };
        let is_overloaded = if now < self.overloaded_until_micros.load(Ordering::Relaxed) {
            delay > convert_to_micros(max_delay)
        } else {
            let previous_delay = self.previous_delay_micros.load(Ordering::Relaxed);
            delay.min(previous_delay) > convert_to_micros(max_delay * ONSET_DELAY_FACTOR)
        };
        if is_overloaded {
            let until = now + convert_to_micros(OVERLOAD_DURATION);
            self.overloaded_until_micros.store(until, Ordering::Relaxed);
        }
        is_overloaded
    }

    /// The timer itself measures the runtime's queue, and `pass_queue` may add another.
    async fn run<Pass: Future<Output = ()>>(&self, pass_queue: impl Fn() -> Pass) {
        loop {
            self.first_arrival.notified().await;
            *self.probed_at.lock() = Some(Instant::now());
            let due_at = Instant::now() + PROBE_INTERVAL;
            self.due_micros.store(convert_to_micros(due_at - self.started_at), Ordering::Relaxed);
            sleep_until(due_at).await;
            pass_queue().await;
            self.previous_delay_micros
                .store(convert_to_micros(due_at.elapsed()), Ordering::Relaxed);
            self.due_micros.store(IDLE, Ordering::Relaxed);
            self.arrival_count.store(0, Ordering::Relaxed);
        }
    }
}

pub(crate) struct Admission {
    max_queue_delay: Duration,
    max_concurrent_query_count: usize,
    max_scanned_value_count: u64,
    /// The vector components of the long scans in flight.
    scanned_value_count: AtomicU64,
    runtime_probe: DelayProbe,
    pool_probe: DelayProbe,
    read_probe: DelayProbe,
    pub round_window: RoundWindow,
    start_queue: StartQueue,
    running_count: AtomicUsize,
    /// The last refusal of a new query while the round window was full.
    peer_refusal_at: Mutex<Option<Instant>>,
    refusals: metrics::Counter,
}

pub(crate) struct Permit<'a>(&'a Admission);

impl Permit<'_> {
    /// Waits in the start queue, if the runtime lags or the round window is full.
    pub async fn wait_for_turn(&self) -> Result<()> {
        let Admission { runtime_probe, round_window, start_queue, .. } = self.0;
        if !(runtime_probe.is_later_than(MAX_IDLE_DELAY)
            || !start_queue.is_empty()
            || round_window.is_full())
        {
            return Ok(());
        }
        let wait_for_peers = |delay| async move {
            let is_late = delay > MAX_START_DELAY && round_window.is_full();
            if is_late && (self.0.has_many_queries() || round_window.is_congested()) {
                return Err(self.0.create_peer_refusal());
            }
            round_window.wait_for_capacity().await;
            Ok(())
        };
        start_queue.wait_for_turn(wait_for_peers).await
    }

    /// Runs `query`, and refuses it if it is late while the peers are overloaded.
    pub async fn limit_latency<T>(&self, query: impl Future<Output = Result<T>>) -> Result<T> {
        let wait_until_late = async {
            sleep(MAX_CONGESTED_LATENCY).await;
            while !self.0.are_peers_overloaded() {
                sleep(OVERLOAD_DURATION).await;
            }
        };
        tokio::select! {
            biased;
            result = query => result,
            () = wait_until_late => Err(self.0.create_refusal(format!(
                "search took over {MAX_CONGESTED_LATENCY:?} while calls to peers are slow"
            ))),
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.running_count.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) struct ScanPermit<'a> {
    admission: &'a Admission,
    value_count: u64,
}

impl Drop for ScanPermit<'_> {
    fn drop(&mut self) {
        self.admission.scanned_value_count.fetch_sub(self.value_count, Ordering::Relaxed);
    }
}

impl Admission {
    pub fn new(options: &QueryOptions, thread_count: usize) -> Self {
        Self {
            max_queue_delay: options.max_queue_delay,
            max_concurrent_query_count: options.max_concurrent_query_count,
            max_scanned_value_count: options.max_scanned_value_count * thread_count as u64,
            scanned_value_count: AtomicU64::new(0),
            runtime_probe: DelayProbe::new(),
            pool_probe: DelayProbe::new(),
            read_probe: DelayProbe::new(),
            round_window: RoundWindow::new(),
            start_queue: StartQueue::new(thread_count, options.max_queue_delay),
            running_count: AtomicUsize::new(0),
            peer_refusal_at: Mutex::default(),
            refusals: metrics::counter!("vlake_query_refusals_total"),
        }
    }

    pub fn check_capacity(&self) -> Result<()> {
        let max_count = self.max_concurrent_query_count;
        let running_count = self.get_running_count();
        if running_count >= max_count {
            return Err(self.create_refusal(format!("node already runs {max_count} searches")));
        }
        if running_count >= MAX_CONGESTED_QUERY_COUNT
            && self.read_probe.is_later_than(MAX_READ_QUEUE_DELAY)
        {
            let message = format!("searches wait longer than {MAX_READ_QUEUE_DELAY:?} to read");
            return Err(self.create_refusal(message));
        }
        let (max_delay, is_window_full) = (self.max_queue_delay, self.round_window.is_full());
        if is_window_full && self.has_many_queries() && self.start_queue.is_full() {
            return Err(self.create_peer_refusal());
        }
        if !is_window_full && self.start_queue.is_full()
            || self.runtime_probe.detect_overload(max_delay * PEER_DELAY_FACTOR)
            || self.pool_probe.detect_overload(max_delay)
        {
            return Err(self.create_delay_refusal(max_delay));
        }
        Ok(())
    }

    pub fn admit_query(&self) -> Result<Permit<'_>> {
        self.check_capacity()?;
        self.running_count.fetch_add(1, Ordering::Relaxed);
        self.runtime_probe.record_arrival();
        self.read_probe.record_arrival();
        Ok(Permit(self))
    }

    /// A delay shows too late that scans of seconds pile up, but their work is known in advance. One
    /// of any size is admitted on an idle node.
    pub fn admit_scan(&self, row_count: u64, value_count: u64) -> Result<ScanPermit<'_>> {
        let add_values = |sum: u64| (sum < self.max_scanned_value_count).then(|| sum + value_count);
        match self.scanned_value_count.fetch_update(
            Ordering::Relaxed,
            Ordering::Relaxed,
            add_values,
        ) {
            Ok(_) => Ok(ScanPermit { admission: self, value_count }),
            Err(_) => Err(self.create_refusal(format!(
                "search must scan {row_count} rows that the index does not cover yet, \
                 and the node runs as many such scans as it can"
            ))),
        }
    }

    pub fn admit_peer_request(&self) -> Result<()> {
        let max_delay = self.max_queue_delay * PEER_DELAY_FACTOR;
        if self.runtime_probe.detect_overload(max_delay)
            || self.pool_probe.detect_overload(max_delay)
        {
            return Err(self.create_delay_refusal(max_delay));
        }
        self.runtime_probe.record_arrival();
        Ok(())
    }

    /// Whether the node has no idle time. A short queue also forms well below that load.
    pub fn has_backlog(&self) -> bool {
        self.start_queue.is_longer_than(self.max_queue_delay / 2)
    }

    /// Whether a query or a peer's request has arrived within [`SERVING_DURATION`].
    pub fn is_serving(&self) -> bool {
        self.runtime_probe.probed_at.lock().is_some_and(|time| time.elapsed() < SERVING_DURATION)
    }

    pub fn get_running_count(&self) -> usize {
        self.running_count.load(Ordering::Relaxed)
    }

    pub fn record_pool_job(&self) {
        self.pool_probe.record_arrival();
    }

    fn has_many_queries(&self) -> bool {
        self.get_running_count() >= MIN_REFUSING_QUERY_COUNT
    }

    /// Whether the owners, or the links to them, are out of capacity.
    pub fn are_peers_overloaded(&self) -> bool {
        self.has_many_queries() && self.round_window.is_full() && !self.start_queue.is_empty()
            || self.peer_refusal_at.lock().is_some_and(|time| time.elapsed() < MAX_START_DELAY)
            || self.round_window.is_congested()
    }

    fn create_peer_refusal(&self) -> Error {
        *self.peer_refusal_at.lock() = Some(Instant::now());
        self.create_refusal("searches queue for their calls to peers".into())
    }

    fn create_delay_refusal(&self, max_delay: Duration) -> Error {
        self.create_refusal(format!("searches wait longer than {max_delay:?} for a thread"))
    }

    pub fn create_refusal(&self, message: String) -> Error {
        self.refusals.increment(1);
        Error::new(ErrorKind::Overloaded, message)
    }
}

pub(crate) async fn run_delay_probes(resources: Arc<Resources>) {
    let Admission { runtime_probe, pool_probe, read_probe, .. } = &resources.admission;
    let pass_pool = || resources.environment.get_compute().run(Priority::Foreground, || ());
    let pass_reads = || resources.read_budget.reserve(Priority::Foreground, 1).map(drop);
    let runtime_probe = runtime_probe.run(|| future::ready(()));
    future::join3(runtime_probe, pool_probe.run(pass_pool), read_probe.run(pass_reads)).await;
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    const MAX_DELAY: Duration = Duration::from_millis(20);

    /// Offers 100 queries a millisecond, and returns how many of them are refused.
    async fn count_refusals(probe: &DelayProbe, duration_millis: usize) -> usize {
        let mut refused_count = 0;
        for _ in 0..duration_millis {
            for _ in 0..100 {
                match probe.detect_overload(MAX_DELAY) {
                    true => refused_count += 1,
                    false => probe.record_arrival(),
                }
            }
            sleep(Duration::from_millis(1)).await;
        }
        refused_count
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_delay_causes_refusals() {
        let (probe, queue_delay) = (DelayProbe::new(), Cell::new(Duration::ZERO));
        let offer_queries = async {
            queue_delay.set(10 * MAX_DELAY);
            assert_eq!(count_refusals(&probe, 100).await, 0);
            queue_delay.set(Duration::ZERO);
            assert_eq!(count_refusals(&probe, 300).await, 0, "one stall caused refusals");

            queue_delay.set(3 * MAX_DELAY);
            assert!(count_refusals(&probe, 1000).await > 50_000);
            queue_delay.set(Duration::ZERO);
            count_refusals(&probe, 70).await;
            assert_eq!(count_refusals(&probe, 300).await, 0, "refusals outlasted the overload");
        };
        tokio::select! {
            biased;
            () = probe.run(|| sleep(queue_delay.get())) => {}
            () = offer_queries => {}
        }
    }
}
