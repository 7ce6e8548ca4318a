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
use tokio::time::Instant;

const TARGET_CALL_LATENCY: Duration = Duration::from_millis(40);
const MIN_SIZE: usize = 8;
/// The window grows beyond this only while more than half of it is in use.
const IDLE_SIZE: usize = 64;
/// The change of the size for all calls of one round, and so its relative change in a round trip.
const SIZE_STEP: f64 = 0.125;
/// A call that takes a multiple of the target shrinks the window by up to this many steps.
const MAX_STEP_FACTOR: f64 = 4.0;
/// The links count as congested for `CONGESTION_DURATION` after this many of the last 32 calls were late.
const MIN_CONGESTED_CALL_COUNT: u32 = 24;
const CONGESTION_DURATION: Duration = Duration::from_secs(1);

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
    /// One bit for each call that did not read the store, with the newest one lowest.
    late_calls: u32,
    congested_at: Option<Instant>,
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
            state: Mutex::new(State {
                size: IDLE_SIZE as f64,
                permit_count: IDLE_SIZE,
                late_calls: 0,
                congested_at: None,
            }),
        }
    }

    pub async fn acquire_permit(&self) -> RoundPermit<'_> {
        self.permits.acquire().await.map(SemaphorePermit::forget).expect("it is never closed");
        RoundPermit(self)
    }

    fn add_permit(&self) {
        self.permits.add_permits(1);
        self.release.notify_waiters();
    }

    pub fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }

    /// Whether most calls are late. The window has then not shrunk yet, or other traffic fills the links.
    pub fn is_congested(&self) -> bool {
        self.state.lock().congested_at.is_some_and(|time| time.elapsed() < CONGESTION_DURATION)
    }

    /// Rounds that wait for a permit go first, so that started searches end before new ones start.
    pub async fn wait_for_capacity(&self) {
        loop {
            // Created first, so that it sees any release after the check.
            let release = self.release.notified();
            if !self.is_full() {
                return;
            }
            release.await;
        }
    }

    /// `weight` is the call's share of its round. The latency of a call that `has_read_store` is the
    /// store's, so it shrinks the window only to its idle size.
    pub fn record_call(&self, latency: Duration, weight: f64, has_read_store: bool) {
        let mut state = self.state.lock();
        if !has_read_store {
            state.late_calls = state.late_calls << 1 | u32::from(latency > TARGET_CALL_LATENCY);
            if state.late_calls.count_ones() >= MIN_CONGESTED_CALL_COUNT {
                state.congested_at = Some(Instant::now());
            }
        }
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

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future};

    use super::*;

    #[tokio::test]
    async fn one_free_permit_ends_the_wait_of_all_searches_that_take_none() {
        let window = RoundWindow::new();
        let mut permits = future::join_all((0..IDLE_SIZE).map(|_| window.acquire_permit())).await;
        let mut waits = future::join_all((0..3).map(|_| window.wait_for_capacity()));
        assert!((&mut waits).now_or_never().is_none());
        permits.pop();
        assert!(waits.now_or_never().is_some());
    }
}
