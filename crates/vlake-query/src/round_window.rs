//! Limits the rounds that a node has in flight on its peers, like a congestion window.
//!
//! Calls beyond the capacity of the network or of the owners queue there, and so do the commits,
//! probes and heartbeats that share the links. So a late call shrinks the window and a prompt one
//! widens it, which holds the median call at [`TARGET_CALL_LATENCY`] in overload. The other rounds
//! wait here, where a burst drains and a standing queue refuses new searches. See
//! journal/fan-out-overload.md.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

const TARGET_CALL_LATENCY: Duration = Duration::from_millis(40);
const MIN_SIZE: usize = 8;
/// The window grows beyond this only while more than half of it is in use.
const IDLE_SIZE: usize = 64;
/// The change of the size for all calls of one round, and so its relative change in a round trip.
const SIZE_STEP: f64 = 0.125;
/// A call that takes a multiple of the target shrinks the window by up to this many steps.
const MAX_STEP_FACTOR: f64 = 4.0;
/// A queue causes no first refusal before its oldest search has waited this long.
const ONSET_WAIT: Duration = Duration::from_millis(150);
/// A sudden overload queues more searches in [`ONSET_WAIT`] than can start. They leave after this.
const MAX_WAIT: Duration = Duration::from_millis(400);

pub(crate) struct RoundWindow {
    permits: Semaphore,
    /// Lets one new search at a time wait for `permits`, so that started searches end first.
    entrance: tokio::sync::Mutex<()>,
    /// The searches that wait for their first round.
    waiter_count: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    size: f64,
    /// Free and taken permits. It exceeds `size` until enough rounds have ended.
    permit_count: usize,
    /// The arrival of the search that holds `entrance`, or held it last.
    oldest_arrival: Instant,
    refused_at: Option<Instant>,
}

impl State {
    fn has_refused_recently(&self) -> bool {
        self.refused_at.is_some_and(|time| time.elapsed() < MAX_WAIT)
    }
}

pub(crate) struct RoundPermit<'a> {
    window: &'a RoundWindow,
    permit: Option<SemaphorePermit<'a>>,
}

impl Drop for RoundPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        if let Some(permit) = self.permit.take_if(|_| state.permit_count > state.size as usize) {
            state.permit_count -= 1;
            permit.forget();
        }
    }
}

struct Waiter<'a>(&'a RoundWindow);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl RoundWindow {
    pub fn new() -> Self {
        let (size, oldest_arrival) = (IDLE_SIZE as f64, Instant::now());
        Self {
            permits: Semaphore::new(IDLE_SIZE),
            entrance: Default::default(),
            waiter_count: AtomicUsize::new(0),
            state: Mutex::new(State {
                size,
                permit_count: IDLE_SIZE,
                oldest_arrival,
                refused_at: None,
            }),
        }
    }

    /// Returns `None` if the search must be refused.
    pub async fn acquire_permit(
        &self,
        is_first_round: bool,
        may_refuse: impl Fn() -> bool,
    ) -> Option<RoundPermit<'_>> {
        let create_permit = |permit| Some(RoundPermit { window: self, permit });
        if let Ok(permit) = self.permits.try_acquire() {
            return create_permit(Some(permit));
        }
        if !is_first_round {
            return create_permit(self.permits.acquire().await.ok());
        }
        let arrived_at = Instant::now();
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        let _waiter = Waiter(self);
        let _turn = self.entrance.lock().await;
        if arrived_at.elapsed() > MAX_WAIT && may_refuse() {
            self.state.lock().refused_at = Some(Instant::now());
            return None;
        }
        self.state.lock().oldest_arrival = arrived_at;
        create_permit(self.permits.acquire().await.ok())
    }

    /// `weight` is the call's share of its round. The latency of a call that `has_read_store` is the
    /// store's, so it shrinks the window only to its idle size.
    pub fn record_call(&self, latency: Duration, weight: f64, has_read_store: bool) {
        let mut state = self.state.lock();
        let used_count = state.permit_count.saturating_sub(self.permits.available_permits());
        let (step, size) = (SIZE_STEP * weight, state.size);
        if latency > TARGET_CALL_LATENCY {
            let min_size = if has_read_store { IDLE_SIZE } else { MIN_SIZE };
            let lateness = latency.div_duration_f64(TARGET_CALL_LATENCY).min(MAX_STEP_FACTOR);
            state.size = (size - step * lateness).max(size.min(min_size as f64));
        } else if size < IDLE_SIZE.max(2 * used_count) as f64 {
            state.size += step;
        }
        if state.permit_count < state.size as usize {
            state.permit_count += 1;
            self.permits.add_permits(1);
        } else if state.permit_count > state.size as usize {
            state.permit_count -= self.permits.forget_permits(1);
        }
    }

    pub fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    pub fn has_refused_recently(&self) -> bool {
        self.state.lock().has_refused_recently()
    }

    /// Whether a further search would wait too long. The caller then refuses it.
    pub fn is_full(&self) -> bool {
        let waiter_count = self.waiter_count.load(Ordering::Relaxed);
        if waiter_count == 0 {
            return false;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let is_lasting = state.has_refused_recently() || now - state.oldest_arrival > ONSET_WAIT;
        let is_full = is_lasting && waiter_count >= state.size as usize;
        if is_full {
            state.refused_at = Some(now);
        }
        is_full
    }
}
