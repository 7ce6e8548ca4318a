//! Slows the planner's transfers while the node is busy with searches, and further if those get slower.
//!
//! Receiving a read takes CPU time and page faults at the priority of searches, and mass deletions stall the disk. The
//! background priority of the rest of that work does not protect searches. See journal/failover.md.

use std::ops::Range;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::fan_out::SearchLoad;

/// Between these utilizations, the pauses grow from zero to their full length.
const UTILIZATION_RANGE: Range<f32> = 0.2..0.4;
/// The same for a takeover. A search waits for the slowest of its owners, so a load delays it long before the node lacks
/// CPU time, and no search waits for that load. See journal/bugs/searches/moved-shards-load-unpaced.md.
const TAKEOVER_UTILIZATION_RANGE: Range<f32> = 0.02..0.1;
/// The rates of a busy node. It keeps the lower one in any case, so that a takeover or a swap ends.
const MIN_BYTES_PER_THREAD_SECOND: f32 = 4e6;
const MAX_BYTES_PER_THREAD_SECOND: f32 = 12e6;
/// The rate of a busy node that has called no peer. A delay there holds up only the searches on one core, and not all
/// that need one of its shards. See journal/main-job.md.
const UNSHARDED_BYTES_PER_THREAD_SECOND: f32 = 48e6;
/// The lowest rate applies when the calls to peers are slower by this share than before the transfers. All nodes
/// load a generation at once, so that also shows the delay that this node causes.
const MAX_SLOWDOWN: f32 = 0.2;
/// A transfer after a pause of this length takes a new baseline.
const BASELINE_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TransferKind {
    /// The load of a shard that has moved to this node, and that a replica serves meanwhile.
    Takeover,
    Other,
}

pub(super) struct TransferPacer {
    thread_count: usize,
    /// The latency before the transfers, and its last use. The lock is held during a pause, which spaces all
    /// transfers evenly.
    baseline: Mutex<Option<(f32, Instant)>>,
}

impl TransferPacer {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, baseline: Mutex::new(None) }
    }

    /// Returns when a transfer of `size_bytes` may start.
    pub async fn wait_for_transfer(
        &self,
        kind: TransferKind,
        size_bytes: u64,
        measure_load: impl Fn() -> SearchLoad,
    ) {
        let mut baseline = self.baseline.lock().await;
        let SearchLoad { utilization, recent_call_seconds, usual_call_seconds } = measure_load();
        let baseline_seconds = baseline
            .filter(|(seconds, used_at)| *seconds > 0.0 && used_at.elapsed() < BASELINE_LIFETIME)
            .map_or(usual_call_seconds, |(seconds, _)| seconds);
        *baseline = Some((baseline_seconds, Instant::now()));
        let is_takeover = kind == TransferKind::Takeover;
        let range = if is_takeover { TAKEOVER_UTILIZATION_RANGE } else { UTILIZATION_RANGE };
        let weight = (utilization - range.start) / (range.end - range.start);
        if weight > 0.0 {
            let slowdown = recent_call_seconds / baseline_seconds.max(f32::MIN_POSITIVE) - 1.0;
            let max_rate = match is_takeover || usual_call_seconds > 0.0 {
                true => MAX_BYTES_PER_THREAD_SECOND,
                false => UNSHARDED_BYTES_PER_THREAD_SECOND,
            };
            let byte_seconds = (slowdown / MAX_SLOWDOWN / MIN_BYTES_PER_THREAD_SECOND)
                .clamp(max_rate.recip(), MIN_BYTES_PER_THREAD_SECOND.recip());
            let thread_bytes = size_bytes as f32 / self.thread_count as f32;
            sleep(Duration::from_secs_f32(weight.min(1.0) * byte_seconds * thread_bytes)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// The seconds that 240 MB take on two threads. The latencies are in milliseconds.
    async fn time_transfers(pacer: &TransferPacer, utilization: f32, latencies: [f32; 2]) -> f32 {
        time_transfers_of_kind(pacer, TransferKind::Other, utilization, latencies).await
    }

    async fn time_transfers_of_kind(
        pacer: &TransferPacer,
        kind: TransferKind,
        utilization: f32,
        latencies: [f32; 2],
    ) -> f32 {
        let [recent_call_seconds, usual_call_seconds] = latencies.map(|it| it / 1000.0);
        let load = || SearchLoad { utilization, recent_call_seconds, usual_call_seconds };
        let started_at = Instant::now();
        join_all((0..30).map(|_| pacer.wait_for_transfer(kind, 8_000_000, load))).await;
        started_at.elapsed().as_secs_f32().round()
    }

    #[tokio::test(start_paused = true)]
    async fn takeover_is_paced_on_a_node_with_spare_cores() {
        for (utilization, latencies, expected_seconds) in [
            (0.01, [5.0, 5.0], 0.0),
            (0.06, [5.0, 5.0], 5.0),
            (0.2, [5.0, 5.0], 10.0),
            // A node that only serves its peers has no calls of its own.
            (0.2, [0.0, 0.0], 10.0),
            (0.2, [9.0, 5.0], 30.0),
        ] {
            let (pacer, kind) = (TransferPacer::new(2), TransferKind::Takeover);
            let seconds = time_transfers_of_kind(&pacer, kind, utilization, latencies).await;
            assert_eq!(seconds, expected_seconds, "{utilization} {latencies:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rate_falls_with_the_utilization_and_with_the_latency_of_calls() {
        let pacer = TransferPacer::new(2);
        for (utilization, latencies, expected_seconds) in [
            (0.1, [0.0, 0.0], 0.0),
            (0.36, [0.0, 0.0], 2.0),
            (1.0, [5.0, 5.0], 10.0),
            (0.3, [5.0, 5.0], 5.0),
            (0.5, [5.5, 5.0], 15.0),
            (0.1, [9.0, 5.0], 0.0),
            // The usual latency follows a long load, and the baseline does not.
            (0.5, [9.0, 9.0], 30.0),
        ] {
            assert_eq!(time_transfers(&pacer, utilization, latencies).await, expected_seconds);
        }
        sleep(BASELINE_LIFETIME).await;
        assert_eq!(time_transfers(&pacer, 0.5, [9.0, 9.0]).await, 10.0);
    }
}
