//! What this node has seen of its calls to each peer, and its budget for repeating them.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vlake_cluster::Address;
use vlake_core::Priority;

use super::utilization::UtilizationMeter;

/// Each call moves the estimate of the median towards its latency, by one part in this many. So the
/// estimate follows a burst before most of its calls are late.
const LATENCY_STEP_DIVISOR: u32 = 16;
const MIN_LATENCY_STEP: Duration = Duration::from_micros(10);

/// Each answer changes its peer's cost factor by this ratio: up if it took longer than the median, and
/// else down. The shares of the peers thus move until their calls are equally fast.
const COST_FACTOR_STEP: f64 = 1.0 + 1.0 / 256.0;
const MAX_COST_FACTOR: f64 = 4.0;
/// A peer's cost factor, utilization and silence are forgotten after this long without an answer or a call.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(1);

/// A late peer is the last choice for this many times as long as it has been silent.
const PENALTY_FACTOR: u32 = 4;

/// An owner that has declined a shard, because it is still loading it, is not asked for this long.
const DECLINE_DURATION: Duration = Duration::from_millis(250);

/// The retry budget allows a burst of this many repeated calls, and then one for so many answers.
const MAX_RETRY_COUNT: u32 = 128;
const ANSWERS_PER_RETRY: u32 = 20;

/// The moving averages of [`SearchLoad`] span about this many calls.
const RECENT_CALL_COUNT: u32 = 512;
const USUAL_CALL_COUNT: u32 = 16_384;

/// How the searches of this node fare.
#[derive(Clone, Copy, Default)]
pub(crate) struct SearchLoad {
    pub utilization: f32,
    /// Two moving averages of the median latency of a call. Zero before the first call.
    pub recent_call_seconds: f32,
    pub usual_call_seconds: f32,
}

#[derive(Default)]
pub(crate) struct PeerLoads(Mutex<LoadState>);

#[derive(Default)]
pub(crate) struct LoadState {
    peers: FxHashMap<Address, PeerLoad>,
    /// Of foreground calls to all peers. One slow peer cannot raise it.
    pub median_latency: Duration,
    /// Of the last foreground call to any peer.
    pub last_latency: Duration,
    /// The answers that must arrive before the retry budget is full again, for ordinary and for costly calls. With one
    /// budget, the ordinary answers would pay for a repeat of every costly call, and leave none for a hedge.
    retry_debts: [u32; 2],
    /// Its utilization comes from `meter`.
    search_load: SearchLoad,
    averaged_call_count: u32,
    meter: RefCell<UtilizationMeter>,
    /// See [`Self::draw_fraction`].
    last_fraction: Cell<f32>,
}

struct PeerLoad {
    call_count: usize,
    penalized_until: Option<Instant>,
    /// The last answer, or the first call after a pause in the calls.
    silent_since: Instant,
    /// When the last call was answered or given up.
    ended_at: Instant,
    /// The latest start of a call that the peer has answered.
    answered_start: Option<Instant>,
    min_latency: Duration,
    cost_factor: f64,
    /// As the peer last reported it, with the time of that report.
    utilization: (f32, Instant),
    /// When the peer last reported that it runs slices of costly searches.
    sliced_at: Option<Instant>,
    /// When the peer last declined the item with each placement key.
    declines: FxHashMap<u64, Instant>,
}

impl PeerLoad {
    fn new(now: Instant) -> Self {
        Self {
            call_count: 0,
            penalized_until: None,
            silent_since: now,
            ended_at: now,
            answered_start: None,
            min_latency: Duration::MAX,
            cost_factor: 1.0,
            utilization: (0.0, now),
            sliced_at: None,
            declines: FxHashMap::default(),
        }
    }

    fn record_reply(&mut self, started_at: Instant, now: Instant) {
        (self.cost_factor, self.silent_since) = (self.get_cost_factor(now), now);
        self.answered_start = self.answered_start.max(Some(started_at));
    }

    fn get_cost_factor(&self, now: Instant) -> f64 {
        if now - self.silent_since < OBSERVATION_LIFETIME { self.cost_factor } else { 1.0 }
    }
}

/// What [`LoadState`] knows of one peer, for the choice between replicas.
pub(super) struct PeerStatus<'a> {
    pub is_penalized: bool,
    /// Zero if it is unknown.
    pub utilization: f32,
    call_count: usize,
    cost_factor: f64,
    declines: Option<&'a FxHashMap<u64, Instant>>,
    now: Instant,
}

impl LoadState {
    pub(super) fn measure_local_utilization(&self, now: Instant) -> f32 {
        self.meter.borrow_mut().measure_utilization(now)
    }

    pub(super) fn measure_search_load(&self) -> SearchLoad {
        SearchLoad {
            utilization: self.measure_local_utilization(Instant::now()),
            ..self.search_load
        }
    }

    fn update_latency_averages(&mut self) {
        self.averaged_call_count = USUAL_CALL_COUNT.min(self.averaged_call_count + 1);
        let SearchLoad { recent_call_seconds, usual_call_seconds, .. } = &mut self.search_load;
        for (average, call_count) in
            [(recent_call_seconds, RECENT_CALL_COUNT), (usual_call_seconds, USUAL_CALL_COUNT)]
        {
            let divisor = call_count.min(self.averaged_call_count) as f32;
            *average += (self.median_latency.as_secs_f32() - *average) / divisor;
        }
    }

    pub(super) fn record_utilization(&mut self, peer: &Address, utilization: f32) {
        let now = Instant::now();
        match self.peers.get_mut(peer) {
            Some(load) => load.utilization = (utilization, now),
            None => {
                let load = PeerLoad { utilization: (utilization, now), ..PeerLoad::new(now) };
                self.peers.insert(peer.clone(), load);
            }
        }
    }

    /// For a peer that has a call of this node.
    pub(super) fn record_running_slices(&mut self, peer: &Address) {
        if let Some(load) = self.peers.get_mut(peer) {
            load.sliced_at = Some(Instant::now());
        }
    }

    /// Returns the next number of a sequence that fills the interval from 0 to 1 evenly.
    pub(super) fn draw_fraction(&self) -> f32 {
        const GOLDEN_RATIO_FRACTION: f32 = 0.618_034;
        self.last_fraction.update(|fraction| (fraction + GOLDEN_RATIO_FRACTION).fract());
        self.last_fraction.get()
    }

    pub(super) fn get_status(&self, peer: &Address, now: Instant) -> PeerStatus<'_> {
        let load = self.peers.get(peer);
        let report = load.map(|it| it.utilization).filter(|it| now - it.1 < OBSERVATION_LIFETIME);
        PeerStatus {
            utilization: report.map_or(0.0, |(utilization, _)| utilization),
            is_penalized: load.is_some_and(|load| load.penalized_until > Some(now)),
            call_count: load.map_or(0, |load| load.call_count),
            cost_factor: load.map_or(1.0, |load| load.get_cost_factor(now)),
            declines: load.map(|load| &load.declines),
            now,
        }
    }
}

impl PeerStatus<'_> {
    /// Whether the peer is expected to decline the item with the placement key `key`.
    pub fn is_cold(&self, key: u64) -> bool {
        let declined_at = self.declines.and_then(|declines| declines.get(&key));
        declined_at.is_some_and(|time| self.now - *time < DECLINE_DURATION)
    }

    /// The relative cost of one more item for the peer. It is doubled if the item `needs_call` of its
    /// own, which keeps the fan-out small.
    pub fn estimate_cost(&self, needs_call: bool) -> u64 {
        let cost = if needs_call { 2 * self.call_count + 4 } else { self.call_count + 1 };
        (1024.0 * self.cost_factor * cost as f64) as u64
    }
}

/// Counts as a call in flight until it is dropped.
pub(crate) struct Call<'a> {
    loads: &'a PeerLoads,
    pub peer: &'a Address,
    /// Whether `peer` is this node.
    pub is_local: bool,
    pub is_costly: bool,
    pub started_at: Instant,
}

impl PeerLoads {
    pub fn lock_state(&self) -> MutexGuard<'_, LoadState> {
        self.0.lock()
    }

    pub fn start_call<'a>(&'a self, peer: &'a Address, is_local: bool) -> Call<'a> {
        let (now, mut state) = (Instant::now(), self.0.lock());
        let load = state.peers.entry(peer.clone()).or_insert_with(|| PeerLoad::new(now));
        let has_answered_all = load.silent_since >= load.ended_at;
        if load.call_count == 0 && (has_answered_all || now - load.ended_at >= OBSERVATION_LIFETIME)
        {
            (load.cost_factor, load.silent_since) = (load.get_cost_factor(now), now);
        }
        load.call_count += 1;
        Call { loads: self, peer, is_local, is_costly: false, started_at: now }
    }
}

impl Call<'_> {
    /// Takes a repeat of this call from the retry budget. Returns false if that is empty.
    pub fn try_retry(&self) -> bool {
        let retry_debt = &mut self.loads.0.lock().retry_debts[usize::from(self.is_costly)];
        let has_budget = *retry_debt < MAX_RETRY_COUNT * ANSWERS_PER_RETRY;
        *retry_debt += u32::from(has_budget) * ANSWERS_PER_RETRY;
        has_budget
    }

    fn update_load<T>(&self, update: impl FnOnce(&mut PeerLoad) -> T) -> T {
        update(self.loads.0.lock().peers.get_mut(self.peer).expect("no peer is removed"))
    }

    /// Returns how much longer the call took than the peer's fastest one.
    pub fn record_answer(&self, priority: Priority) -> Duration {
        let (now, state) = (Instant::now(), &mut *self.loads.0.lock());
        let latency = now - self.started_at;
        let (median, load) = (&mut state.median_latency, state.peers.get_mut(self.peer));
        let (is_slow, load) = (latency > *median, load.expect("no peer is removed"));
        load.record_reply(self.started_at, now);
        // Most local scans run inline, and say nothing about the latency of a call.
        if priority == Priority::Foreground && (is_slow || !self.is_local) {
            state.last_latency = latency;
            let step = MIN_LATENCY_STEP.max(*median / LATENCY_STEP_DIVISOR);
            *median = latency.clamp(median.saturating_sub(step), *median + step);
            load.cost_factor *= if is_slow { COST_FACTOR_STEP } else { COST_FACTOR_STEP.recip() };
            load.cost_factor = load.cost_factor.clamp(MAX_COST_FACTOR.recip(), MAX_COST_FACTOR);
        }
        let retry_debt = &mut state.retry_debts[usize::from(self.is_costly)];
        *retry_debt = retry_debt.saturating_sub(1);
        load.min_latency = load.min_latency.min(latency);
        let queue_delay = latency - load.min_latency;
        if priority == Priority::Foreground && !self.is_local {
            state.update_latency_averages();
        }
        queue_delay
    }

    /// An error ends the peer's silence, but says nothing about its latency.
    pub fn record_error(&self) {
        self.update_load(|load| load.record_reply(self.started_at, Instant::now()));
    }

    /// Records that the peer has not loaded the items with the placement keys `keys`.
    pub fn record_declines(&self, keys: impl Iterator<Item = u64>) {
        let now = Instant::now();
        self.update_load(|load| {
            load.declines.retain(|_, time| now - *time < DECLINE_DURATION);
            load.declines.extend(keys.map(|key| (key, now)));
        });
    }

    /// How long this node has waited for any answer from the peer.
    pub fn get_peer_silence(&self) -> Duration {
        self.update_load(|load| load.silent_since.elapsed())
    }

    /// Whether the peer has answered a later call. If not, this one may only be in a queue. Ordinary calls pass the
    /// queue of costly ones, so they say nothing about a costly call while the peer works on that queue.
    pub fn is_overtaken(&self) -> bool {
        self.update_load(|load| {
            let is_queued = self.is_costly
                && load.sliced_at.is_some_and(|time| time.elapsed() < OBSERVATION_LIFETIME);
            !is_queued && load.answered_start > Some(self.started_at)
        })
    }

    /// A short stall must not shift the peer's share to the other nodes for all of `max_penalty`.
    pub fn penalize_late_peer(&self, max_penalty: Duration) {
        let delay = self.get_peer_silence().max(self.started_at.elapsed());
        self.penalize_peer(max_penalty.min(delay * PENALTY_FACTOR));
    }

    pub fn penalize_peer(&self, penalty: Duration) {
        self.update_load(|load| load.penalized_until = Some(Instant::now() + penalty));
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.update_load(|load| {
            load.call_count -= 1;
            // An answered call ends with its answer.
            let is_answered = load.answered_start >= Some(self.started_at);
            load.ended_at = if is_answered { load.silent_since } else { Instant::now() };
        });
    }
}
