//! Limits bulk transfers to the bandwidth that the store and the network have to spare.
//!
//! Freshness probes and commits wait in the same queues as those transfers. So while any are in
//! flight, [`run_pacers`] times a request like a probe. A late one halves the limit on concurrent
//! transfers, and a prompt one raises it. Nodes that transfer at the same time share the bandwidth.

use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Store;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A prompt request adds one part in this many to the limit, and at least one.
const INCREASE_DIVISOR: usize = 8;
const INITIAL_IDLE_LATENCY: Duration = Duration::from_millis(40);
/// Added to the idle latency with each sample that is late although all limits are at their minimum,
/// in case the store has become slower for good.
const IDLE_LATENCY_DRIFT: Duration = Duration::from_micros(200);
/// After this long without a transfer, a limit no longer describes the store and starts afresh.
const LIMIT_LIFETIME: Duration = Duration::from_secs(10);
/// The store counts as congested for this long after a decrease of a limit.
const CONGESTION_DURATION: Duration = Duration::from_secs(5);
/// No such object exists.
const SAMPLE_PATH: &str = "_cluster/latency-sample";

#[derive(Clone, Copy)]
pub struct Pacing {
    /// Of the gauge that reports the limit.
    pub metric_name: &'static str,
    pub min_limit: usize,
    pub initial_limit: usize,
    pub max_limit: usize,
    /// A request is late if it takes this much longer than on an idle store.
    pub max_queue_delay: Duration,
}

impl Pacing {
    /// At most about 1 GB/s from S3, which leaves a part of the warm-up buffers to deltas.
    pub const SHARD_LOADS: Self = Self {
        metric_name: "vlake_query_warm_up_read_limit",
        min_limit: 0,
        initial_limit: 4,
        max_limit: 12,
        max_queue_delay: Duration::from_millis(40),
    };

    /// For the rebuilds and folds of one node, in MiB. The minimum lets them end on a store that
    /// is always late. See journal/store-pacing.md.
    pub const BUILDS: Self = Self {
        metric_name: "vlake_indexer_transfer_limit",
        min_limit: 4,
        initial_limit: 8,
        max_limit: 512,
        max_queue_delay: Duration::from_millis(50),
    };

    /// For single rows of data files. On Amazon S3 and on a directory, all reads of one search start
    /// at once. Another store may move a whole block for each, as MinIO does between its machines.
    pub fn for_point_reads(store: &dyn Store) -> Self {
        Self {
            metric_name: "vlake_query_point_read_limit",
            min_limit: 2,
            initial_limit: if store.has_blocking_reads() { 16 } else { 64 },
            max_limit: 1024,
            max_queue_delay: Duration::from_millis(80),
        }
    }

    /// Small files are bound by the latency of the store, so many are read at once. Scans can go on
    /// without end, so they keep the queue shorter than loads do.
    pub const fn for_file_scans(metric_name: &'static str) -> Self {
        Self {
            metric_name,
            min_limit: 4,
            initial_limit: 16,
            max_limit: 64,
            max_queue_delay: Duration::from_millis(20),
        }
    }
}

pub struct Pacer {
    pacing: Pacing,
    state: Mutex<State>,
    /// Admits transfers in the order of their arrival. Its holder waits for `has_changed`.
    queue: tokio::sync::Mutex<()>,
    has_changed: Notify,
    first_request: Notify,
}

struct State {
    /// Includes the transfers that wait.
    permit_count: usize,
    admitted_weight: usize,
    /// The highest `admitted_weight` since the last sample.
    peak_weight: usize,
    /// Of the transfers that have ended since the last sample.
    released_weight: usize,
    /// Until its first decrease, the limit grows by `released_weight` and at most doubles, as in the
    /// slow start of TCP. So it can start low enough for a slow store.
    last_decrease: Option<Instant>,
    /// Zero stops optional transfers. Others always get one.
    limit: usize,
    last_release: Instant,
    /// The operations in flight that have exceeded their expected duration.
    overdue_count: usize,
    /// Whether an operation has become overdue since the last sample.
    has_new_overdue: bool,
}

impl State {
    fn new(pacing: Pacing) -> Self {
        Self {
            permit_count: 0,
            admitted_weight: 0,
            peak_weight: 0,
            released_weight: 0,
            last_decrease: None,
            limit: pacing.initial_limit,
            last_release: Instant::now(),
            overdue_count: 0,
            has_new_overdue: false,
        }
    }
}

/// Counts as a transfer until it is dropped.
pub struct PacerPermit<'a> {
    pacer: &'a Pacer,
    /// The transfers that it counts as. Zero while it waits.
    weight: usize,
}

impl Drop for PacerPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.pacer.state.lock();
        state.permit_count -= 1;
        state.admitted_weight -= self.weight;
        state.released_weight += self.weight;
        state.last_release = Instant::now();
        self.pacer.has_changed.notify_one();
    }
}

struct Overdue<'a>(&'a Pacer);

impl Drop for Overdue<'_> {
    fn drop(&mut self) {
        self.0.state.lock().overdue_count -= 1;
    }
}

impl Pacer {
    pub fn new(pacing: Pacing) -> Self {
        Self {
            pacing,
            state: Mutex::new(State::new(pacing)),
            queue: Default::default(),
            has_changed: Notify::new(),
            first_request: Notify::new(),
        }
    }

    pub async fn acquire_permit(&self, is_optional: bool) -> PacerPermit<'_> {
        self.acquire_weighted_permit(is_optional, 1).await
    }

    /// Counts as `weight` transfers, which may take the count beyond the limit.
    pub async fn acquire_weighted_permit(
        &self,
        is_optional: bool,
        weight: usize,
    ) -> PacerPermit<'_> {
        {
            let mut state = self.state.lock();
            if state.permit_count == 0 && state.last_release.elapsed() > LIMIT_LIFETIME {
                *state = State { overdue_count: state.overdue_count, ..State::new(self.pacing) };
            }
            state.permit_count += 1;
        }
        let mut permit = PacerPermit { pacer: self, weight: 0 };
        self.first_request.notify_one();
        let _turn = self.queue.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.admitted_weight < state.limit.max(usize::from(!is_optional)) {
                    state.admitted_weight += weight;
                    state.peak_weight = state.peak_weight.max(state.admitted_weight);
                    permit.weight = weight;
                    return permit;
                }
            }
            self.has_changed.notified().await;
        }
    }

    /// Runs `operation`. If it outlasts `expected_duration`, the limit is halved and does not grow
    /// until it ends: a store whose disks or locks are saturated can answer the samples promptly.
    pub async fn watch_operation<T>(
        &self,
        expected_duration: Duration,
        operation: impl Future<Output = T>,
    ) -> T {
        let mut operation = pin!(operation);
        if let Ok(output) = timeout(expected_duration, &mut operation).await {
            return output;
        }
        let _overdue = {
            let mut state = self.state.lock();
            state.overdue_count += 1;
            state.has_new_overdue = true;
            Overdue(self)
        };
        operation.await
    }

    /// Returns once the store has shown a queue. Until then, transfers wait only for the limit to grow.
    pub async fn wait_for_congestion(&self) {
        let is_congested = |state: &State| {
            state.overdue_count > 0
                || state.last_decrease.is_some_and(|time| time.elapsed() < CONGESTION_DURATION)
        };
        while !is_congested(&self.state.lock()) {
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    fn is_active(&self) -> bool {
        self.state.lock().permit_count > 0
    }

    /// Returns whether the sample was late although the limit could fall no further.
    fn record_sample(&self, is_late: bool) -> bool {
        let Pacing { metric_name, min_limit, initial_limit, max_limit, .. } = self.pacing;
        let mut state = self.state.lock();
        let limit = state.limit;
        // Prompt samples say nothing about a limit that is far from used.
        let is_used = limit < initial_limit || limit <= 2 * state.peak_weight;
        if std::mem::take(&mut state.has_new_overdue) || is_late {
            (state.limit, state.last_decrease) = (min_limit.max(limit / 2), Some(Instant::now()));
        } else if is_used && state.overdue_count == 0 {
            let start_increase =
                if state.last_decrease.is_none() { state.released_weight.min(limit) } else { 0 };
            state.limit =
                max_limit.min(limit + start_increase.max(limit / INCREASE_DIVISOR).max(1));
        }
        (state.peak_weight, state.released_weight) = (state.admitted_weight, 0);
        metrics::gauge!(metric_name).set(state.limit as f64);
        self.has_changed.notify_one();
        is_late && limit == min_limit
    }
}

/// Adjusts the limits of `pacers`, with one series of samples for all of them. Never returns.
pub async fn run_pacers(store: &dyn Store, pacers: &[&Pacer]) {
    let mut idle_latency = INITIAL_IDLE_LATENCY;
    loop {
        future::select_all(pacers.iter().map(|it| Box::pin(it.first_request.notified()))).await;
        sleep(SAMPLE_INTERVAL).await;
        while pacers.iter().any(|pacer| pacer.is_active()) {
            let started_at = Instant::now();
            let sample = store.head(SAMPLE_PATH).map(|it| it.ok().map(|_| started_at.elapsed()));
            let sample = sample.shared();
            let adjustments = pacers.iter().filter(|pacer| pacer.is_active()).map(|pacer| {
                let response = timeout(idle_latency + pacer.pacing.max_queue_delay, sample.clone());
                response.map(|response| pacer.record_sample(response.is_err()))
            });
            // While a limit can still fall, a late sample is a queue and must not become the norm.
            if future::join_all(adjustments).await.into_iter().all(|is_stuck| is_stuck) {
                idle_latency += IDLE_LATENCY_DRIFT;
            }
            if let Some(&Some(latency)) = sample.peek() {
                idle_latency = idle_latency.min(latency);
            }
            drop(sample);
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests;
