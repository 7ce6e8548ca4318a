//! Limits bulk transfers to the bandwidth that the store and the network have to spare.
//!
//! Freshness probes and commits wait in the same queues as those transfers. So while any are in
//! flight, the pacer times a request like a probe. A late one halves the limit on concurrent
//! transfers, and a prompt one raises it. Nodes that transfer at the same time share the bandwidth.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::Store;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A prompt request adds one part in this many to the limit, and at least one.
const INCREASE_DIVISOR: usize = 8;
const INITIAL_IDLE_LATENCY: Duration = Duration::from_millis(40);
/// Added to the idle latency with each sample, in case the store has become slower for good.
const IDLE_LATENCY_DRIFT: Duration = Duration::from_micros(200);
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
        initial_limit: 32,
        max_limit: 512,
        max_queue_delay: Duration::from_millis(50),
    };

    /// For single rows of data files. A store may move a whole block of its own for each, as MinIO
    /// does between its machines.
    pub const POINT_READS: Self = Self {
        metric_name: "vlake_query_point_read_limit",
        min_limit: 2,
        initial_limit: 64,
        max_limit: 1024,
        max_queue_delay: Duration::from_millis(80),
    };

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
    /// Zero stops optional transfers. Others always get one.
    limit: usize,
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
        self.pacer.has_changed.notify_one();
    }
}

impl Pacer {
    pub fn new(pacing: Pacing) -> Self {
        Self {
            pacing,
            state: Mutex::new(State {
                permit_count: 0,
                admitted_weight: 0,
                limit: pacing.initial_limit,
            }),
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
        self.state.lock().permit_count += 1;
        let mut permit = PacerPermit { pacer: self, weight: 0 };
        self.first_request.notify_one();
        let _turn = self.queue.lock().await;
        loop {
            {
                let mut state = self.state.lock();
                if state.admitted_weight < state.limit.max(usize::from(!is_optional)) {
                    state.admitted_weight += weight;
                    permit.weight = weight;
                    return permit;
                }
            }
            self.has_changed.notified().await;
        }
    }

    pub async fn run_sampling(&self, store: &dyn Store) {
        let Pacing { min_limit, max_limit, max_queue_delay, .. } = self.pacing;
        let mut idle_latency = INITIAL_IDLE_LATENCY;
        loop {
            self.first_request.notified().await;
            sleep(SAMPLE_INTERVAL).await;
            while self.state.lock().permit_count > 0 {
                let started_at = Instant::now();
                let response =
                    timeout(idle_latency + max_queue_delay, store.head(SAMPLE_PATH)).await;
                idle_latency += IDLE_LATENCY_DRIFT;
                if let Ok(Ok(_)) = response {
                    idle_latency = idle_latency.min(started_at.elapsed());
                }
                self.adjust_limit(|limit| match response {
                    Err(_late) => min_limit.max(limit / 2),
                    Ok(_) => max_limit.min(limit + (limit / INCREASE_DIVISOR).max(1)),
                });
                sleep(SAMPLE_INTERVAL).await;
            }
        }
    }

    fn adjust_limit(&self, adjust: impl FnOnce(usize) -> usize) {
        let limit = &mut self.state.lock().limit;
        *limit = adjust(*limit);
        metrics::gauge!(self.pacing.metric_name).set(*limit as f64);
        self.has_changed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use vlake_core::Environment;

    use super::*;
    use crate::{Fault, InstrumentedStore, MemoryStore};

    /// Returns the permits that are free now.
    fn acquire_all(pacer: &Pacer, is_optional: bool) -> Vec<PacerPermit<'_>> {
        std::iter::from_fn(|| pacer.acquire_permit(is_optional).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_store_stops_optional_reads() {
        let store = InstrumentedStore::new(Arc::new(MemoryStore::new()), Environment::for_test(0));
        let pacer = Pacer::new(Pacing::SHARD_LOADS);
        let Pacing { max_limit, max_queue_delay, .. } = pacer.pacing;
        let count_permits_after_loading = async || {
            let permit = pacer.acquire_permit(false).await;
            sleep(20 * SAMPLE_INTERVAL).await;
            drop(permit);
            [false, true].map(|is_optional| acquire_all(&pacer, is_optional).len())
        };
        let change_latency = async {
            assert_eq!(count_permits_after_loading().await, [max_limit; 2]);
            store.set_fault_hook(move |_| {
                Some(Fault::PauseBefore(Box::pin(sleep(2 * max_queue_delay))))
            });
            assert_eq!(count_permits_after_loading().await, [1, 0]);
            store.set_fault_hook(|_| None);
            assert_eq!(count_permits_after_loading().await, [max_limit; 2]);
        };
        tokio::select! {
            biased;
            () = pacer.run_sampling(&store) => {}
            () = change_latency => {}
        }
    }
}
