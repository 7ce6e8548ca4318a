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

/// Each answer changes its peer's cost factor by this ratio: up if it took longer than the median, and
/// else down. The shares of the peers thus move until their calls are equally fast.
const COST_FACTOR_STEP: f64 = 1.0 + 1.0 / 256.0;
const MAX_COST_FACTOR: f64 = 4.0;
/// A peer without an answer for this long has the factor 1 again.
const COST_FACTOR_LIFETIME: Duration = Duration::from_secs(1);

/// A late peer is the last choice for this many times as long as it has been silent.
const PENALTY_FACTOR: u32 = 4;

#[derive(Default)]
pub(crate) struct PeerLoads(Mutex<LoadState>);

#[derive(Default)]
pub(crate) struct LoadState {
    peers: FxHashMap<Address, PeerLoad>,
    /// Of foreground calls to all peers. One slow peer cannot raise it.
    pub median_latency: Duration,
    /// The time and the latency of a recent one.
    slow_answer: Option<(Instant, Duration)>,
}

#[derive(Default)]
struct PeerLoad {
    call_count: usize,
    penalized_until: Option<Instant>,
    answered_at: Option<Instant>,
    cost_factor: f64,
}

impl PeerLoad {
    fn get_cost_factor(&self, now: Instant) -> f64 {
        let is_current = self.answered_at.is_some_and(|time| now - time < COST_FACTOR_LIFETIME);
        if is_current { self.cost_factor } else { 1.0 }
    }
}

impl LoadState {
    pub fn is_penalized(&self, peer: &Address, now: Instant) -> bool {
        self.peers.get(peer).is_some_and(|load| load.penalized_until > Some(now))
    }

    /// The relative cost of one more item for `peer`. It is doubled if the item `needs_call` of its
    /// own, which keeps the fan-out small.
    pub fn estimate_cost(&self, peer: &Address, needs_call: bool, now: Instant) -> u64 {
        let (call_count, factor) =
            self.peers.get(peer).map_or((0, 1.0), |it| (it.call_count, it.get_cost_factor(now)));
        let cost = if needs_call { 2 * call_count + 4 } else { call_count + 1 };
        (1024.0 * factor * cost as f64) as u64
    }
}

/// Counts as a call in flight until it is dropped.
pub(crate) struct Call<'a> {
    loads: &'a PeerLoads,
    pub peer: &'a Address,
    /// Whether `peer` is this node.
    pub is_local: bool,
    pub started_at: Instant,
}

impl PeerLoads {
    pub fn lock_state(&self) -> MutexGuard<'_, LoadState> {
        self.0.lock()
    }

    pub fn start_call<'a>(&'a self, peer: &'a Address, is_local: bool) -> Call<'a> {
        self.0.lock().peers.entry(peer.clone()).or_default().call_count += 1;
        Call { loads: self, peer, is_local, started_at: Instant::now() }
    }
}

impl Call<'_> {
    /// Returns the call's latency.
    pub fn record_answer(&self, priority: Priority) -> Duration {
        let (mut state, now) = (self.loads.0.lock(), Instant::now());
        let latency = now - self.started_at;
        let is_slow = latency > state.median_latency;
        // Most local scans run inline, and say nothing about the latency of a call.
        let is_measured = priority == Priority::Foreground && (is_slow || !self.is_local);
        if is_measured {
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
            let step = if is_slow { COST_FACTOR_STEP } else { COST_FACTOR_STEP.recip() };
            let factor = peer.get_cost_factor(now) * if is_measured { step } else { 1.0 };
            peer.cost_factor = factor.clamp(MAX_COST_FACTOR.recip(), MAX_COST_FACTOR);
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

    /// A short stall must not shift the peer's share to the other nodes for all of `max_penalty`.
    pub fn penalize_late_peer(&self, max_penalty: Duration) {
        let answered_at = self.loads.0.lock().peers.get(self.peer).and_then(|it| it.answered_at);
        let silence = answered_at.map_or(max_penalty, |time| time.min(self.started_at).elapsed());
        self.penalize_peer(max_penalty.min(silence * PENALTY_FACTOR));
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
