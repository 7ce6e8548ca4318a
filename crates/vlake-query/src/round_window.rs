//! Limits the rounds that a node has in flight on its peers, like a congestion window.
//!
//! Calls beyond the capacity of the network or of the owners queue there, and so do the commits,
//! probes and heartbeats that share the links. So a late call shrinks the window and a prompt one
//! widens it, which holds the median call at [`TARGET_CALL_LATENCY`] in overload. The other rounds
//! wait here, and new searches wait in the start queue until none does. See
//! journal/fan-out-overload.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

const TARGET_CALL_LATENCY: Duration = Duration::from_millis(40);
const MIN_SIZE: usize = 8;
/// The window grows beyond this only while more than half of it is in use.
const IDLE_SIZE: usize = 64;
/// The change of the size for all calls of one round, and so its relative change in a round trip.
const SIZE_STEP: f64 = 0.125;
/// A call that takes a multiple of the target shrinks the window by up to this many steps.
const MAX_STEP_FACTOR: f64 = 4.0;

pub(crate) struct RoundWindow {
    permits: Semaphore,
    /// Signals that `permits` may have a free one.
    release: Notify,
    state: Mutex<State>,
}

struct State {
    size: f64,
    /// Free and taken permits. It exceeds `size` until enough rounds have ended.
    permit_count: usize,
}

pub(crate) struct RoundPermit<'a>(&'a RoundWindow);

impl Drop for RoundPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        match state.permit_count > state.size as usize {
            true => state.permit_count -= 1,
            false => self.0.add_permit(),
        }
    }
}

impl RoundWindow {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(IDLE_SIZE),
            release: Notify::new(),
            state: Mutex::new(State { size: IDLE_SIZE as f64, permit_count: IDLE_SIZE }),
        }
    }

    pub async fn acquire_permit(&self) -> RoundPermit<'_> {
        self.permits.acquire().await.map(SemaphorePermit::forget).expect("it is never closed");
        RoundPermit(self)
    }

    fn add_permit(&self) {
        self.permits.add_permits(1);
        self.release.notify_one();
    }

    pub fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }

    /// Rounds that wait for a permit go first, so that started searches end before new ones start.
    pub async fn wait_for_capacity(&self) {
        while self.is_full() {
            self.release.notified().await;
        }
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
            self.add_permit();
        } else if state.permit_count > state.size as usize {
            state.permit_count -= self.permits.forget_permits(1);
        }
    }
}
