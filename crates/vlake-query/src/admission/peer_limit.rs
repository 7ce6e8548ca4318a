//! Limits the rounds that a node has in flight on its peers, like a congestion window.
//!
//! Calls beyond the capacity of the network or of the owners queue there, and so do the commits,
//! probes and heartbeats that share the links. The limit therefore follows the queue delay of the
//! calls: their latency above the least that the peer has shown. The other rounds wait here, and new
//! searches wait in the start queue until none does. See journal/peer-limit.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use vlake_core::StandingDelay;

/// These two bounds are for a node with up to [`THREADS_PER_BOUND`] threads, and grow with further ones, as its rate does.
const MIN_LIMIT: usize = 8;
/// The limit grows beyond this only while more than half of it is in use. It absorbs a short stall of an owner.
const IDLE_LIMIT: usize = 64;
const THREADS_PER_BOUND: usize = 2;
/// The change of the limit for all calls of one round, and so its relative change in a round trip.
const LIMIT_STEP: f64 = 0.125;
/// A call whose delay is a multiple of the target lowers the limit by up to this many steps.
const MAX_STEP_FACTOR: f64 = 4.0;
/// The peers count as overloaded once all calls of this long were late.
const OVERLOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct PeerLimit {
    permits: Semaphore,
    /// Signals that `permits` may have a free one.
    release: Notify,
    state: Mutex<State>,
    min_limit: usize,
    idle_limit: usize,
}

struct State {
    limit: f64,
    /// Free and taken permits. It exceeds `limit` until enough rounds have ended.
    permit_count: usize,
    detector: StandingDelay,
}

pub(crate) struct RoundPermit<'a>(&'a PeerLimit);

impl Drop for RoundPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        match state.permit_count > state.limit as usize {
            true => state.permit_count -= 1,
            false => self.0.add_permit(),
        }
    }
}

impl PeerLimit {
    /// In an overload, the median call has a queue delay of `target_delay`.
    pub fn new(target_delay: Duration, thread_count: usize) -> Self {
        let [min_limit, idle_limit] =
            [MIN_LIMIT, IDLE_LIMIT].map(|limit| limit * thread_count.div_ceil(THREADS_PER_BOUND));
        let detector = StandingDelay::new(target_delay, OVERLOAD_INTERVAL);
        let state = State { limit: idle_limit as f64, permit_count: idle_limit, detector };
        Self {
            permits: Semaphore::new(idle_limit),
            release: Notify::new(),
            state: state.into(),
            min_limit,
            idle_limit,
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

    /// Whether the calls stay late. The limit has then not fallen yet, or other traffic fills the links.
    pub fn is_overloaded(&self) -> bool {
        self.state.lock().detector.is_overloaded()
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

    /// `weight` is the call's share of its round. A refused call has a delay of `Duration::MAX`. The
    /// delay of a call that `has_read_store` is the store's, so it lowers the limit only to its idle value.
    pub fn record_call(&self, queue_delay: Duration, weight: f64, has_read_store: bool) {
        let mut state = self.state.lock();
        if !has_read_store {
            state.detector.record_delay(queue_delay.min(OVERLOAD_INTERVAL));
        }
        let lateness = queue_delay.div_duration_f64(state.detector.get_target());
        let used_count = state.permit_count.saturating_sub(self.permits.available_permits());
        let (step, limit) = (LIMIT_STEP * weight, state.limit);
        if lateness > 1.0 {
            let min_limit =
                limit.min(if has_read_store { self.idle_limit } else { self.min_limit } as f64);
            state.limit = min_limit.max(limit - step * lateness.min(MAX_STEP_FACTOR));
        } else if limit < self.idle_limit.max(2 * used_count) as f64 {
            state.limit += step;
        }
        if state.permit_count < state.limit as usize {
            state.permit_count += 1;
            self.add_permit();
        } else if state.permit_count > state.limit as usize {
            state.permit_count -= self.permits.forget_permits(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bounds_of_the_limit_grow_with_the_threads() {
        for (thread_count, expected) in [(1, [8, 64]), (2, [8, 64]), (8, [32, 256])] {
            let limit = PeerLimit::new(Duration::from_millis(20), thread_count);
            let settle_limit = |queue_delay| {
                (0..10_000).for_each(|_| limit.record_call(queue_delay, 1.0, false));
                limit.permits.available_permits()
            };
            assert_eq!([Duration::MAX, Duration::ZERO].map(settle_limit), expected);
        }
    }

    #[tokio::test]
    async fn one_free_permit_ends_the_wait_of_all_searches_that_take_none() {
        let limit = PeerLimit::new(Duration::from_millis(20), 1);
        let mut permits = future::join_all((0..IDLE_LIMIT).map(|_| limit.acquire_permit())).await;
        let mut waits = future::join_all((0..3).map(|_| limit.wait_for_capacity()));
        assert!((&mut waits).now_or_never().is_none());
        permits.pop();
        assert!(waits.now_or_never().is_some());
    }
}
