//! What this node has seen of its calls to each peer: their number, their latency and their failures.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vlake_cluster::Address;
use vlake_core::Priority;

/// Each call moves the estimate of the median towards its latency, by one part in this many. So the
/// estimate follows a burst before most of its calls are late.
const LATENCY_STEP_DIVISOR: u32 = 16;
const MIN_LATENCY_STEP: Duration = Duration::from_micros(10);

/// For this long, a much faster answer does not replace a slow one as the measure of the queue.
const SLOW_ANSWER_DURATION: Duration = Duration::from_millis(125);

#[derive(Default)]
pub(crate) struct PeerLoads(Mutex<LoadState>);

#[derive(Default)]
pub(crate) struct LoadState {
    pub peers: FxHashMap<Address, PeerLoad>,
    /// Of foreground calls to all peers. One slow peer cannot raise it.
    pub median_latency: Duration,
    /// The time and the latency of a recent one.
    slow_answer: Option<(Instant, Duration)>,
}

#[derive(Default)]
pub(crate) struct PeerLoad {
    pub call_count: usize,
    pub penalized_until: Option<Instant>,
    answered_at: Option<Instant>,
}

/// Counts as a call in flight until it is dropped.
pub(crate) struct Call<'a> {
    loads: &'a PeerLoads,
    peer: &'a Address,
    pub started_at: Instant,
}

impl PeerLoads {
    pub fn lock_state(&self) -> MutexGuard<'_, LoadState> {
        self.0.lock()
    }

    pub fn start_call<'a>(&'a self, peer: &'a Address) -> Call<'a> {
        self.0.lock().peers.entry(peer.clone()).or_default().call_count += 1;
        Call { loads: self, peer, started_at: Instant::now() }
    }
}

impl Call<'_> {
    /// Returns the call's latency.
    pub fn record_answer(&self, priority: Priority) -> Duration {
        let (mut state, now) = (self.loads.0.lock(), Instant::now());
        let latency = now - self.started_at;
        if priority == Priority::Foreground {
            let median = &mut state.median_latency;
            let step = MIN_LATENCY_STEP.max(*median / LATENCY_STEP_DIVISOR);
            *median = latency.clamp(median.saturating_sub(step), *median + step);
            let is_faster = |(time, slow_latency)| {
                now - time < SLOW_ANSWER_DURATION && 2 * latency < slow_latency
            };
            if !state.slow_answer.is_some_and(is_faster) {
                state.slow_answer = Some((now, latency));
            }
        }
        if let Some(peer) = state.peers.get_mut(self.peer) {
            peer.answered_at = Some(now);
        }
        latency
    }

    /// Whether the peer has answered another call within the last `interval`.
    pub fn is_peer_answering(&self, interval: Duration) -> bool {
        let answered_at = self.loads.0.lock().peers.get(self.peer).and_then(|it| it.answered_at);
        answered_at.is_some_and(|time| time.elapsed() < interval)
    }

    /// Whether the call waits in a queue that advances: other answers arrive, and are about as late.
    /// Those of any peer count, because the queue may be on this node's link. The answers to
    /// abandoned calls are not seen, so a gap may be as long as the queue.
    pub fn is_queued(&self) -> bool {
        self.loads.0.lock().slow_answer.is_some_and(|(time, latency)| {
            time.elapsed() < latency && 2 * latency >= time - self.started_at
        })
    }

    pub fn penalize_peer(&self, penalty: Duration) {
        if let Some(peer) = self.loads.0.lock().peers.get_mut(self.peer) {
            peer.penalized_until = Some(Instant::now() + penalty);
        }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if let Some(peer) = self.loads.0.lock().peers.get_mut(self.peer) {
            peer.call_count -= 1;
        }
    }
}
