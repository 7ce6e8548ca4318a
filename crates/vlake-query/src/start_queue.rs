//! Starts new queries only when the runtime has done its other work.
//!
//! A query passes through the runtime's queue many times: for its request, its freshness probe and
//! each call to a peer. A backlog there would delay it on every pass. Here it waits once, behind the
//! queries that have started and the requests of peers, and the length of the wait is known.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::admission::OVERLOAD_DURATION;

/// The queries that a thread starts between two polls of the sockets.
const STARTS_PER_THREAD: usize = 2;

/// Before the first refusal the wait may be this many times the limit, so that the backlog of a
/// burst or a stall is answered.
const ONSET_DELAY_FACTOR: u32 = 6;

/// The mean interval between starts is a moving average over about this many.
const INTERVAL_WINDOW_SIZE: u32 = 256;

/// A longer interval is a pause of the process, which says nothing about its speed.
const MAX_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct StartQueue {
    max_delay: Duration,
    turns: Semaphore,
    waiter_count: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    /// The last start, or the arrival at an empty queue.
    advanced_at: Instant,
    mean_interval: Duration,
    interval_count: u32,
    overloaded_until: Instant,
}

struct Waiter<'a>(&'a StartQueue);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl StartQueue {
    pub fn new(thread_count: usize, max_delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            max_delay,
            turns: Semaphore::new(STARTS_PER_THREAD * thread_count),
            waiter_count: AtomicUsize::new(0),
            state: Mutex::new(State {
                advanced_at: now,
                mean_interval: Duration::ZERO,
                interval_count: 0,
                overloaded_until: now,
            }),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) == 0
    }

    /// Whether a further query would wait too long. The caller then refuses it.
    pub fn is_full(&self) -> bool {
        let waiter_count = self.waiter_count.load(Ordering::Relaxed);
        if waiter_count == 0 {
            return false;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let factor = if now < state.overloaded_until { 1 } else { ONSET_DELAY_FACTOR };
        let is_full = state.mean_interval * waiter_count as u32 > self.max_delay * factor;
        if is_full {
            state.overloaded_until = now + OVERLOAD_DURATION;
        }
        is_full
    }

    pub async fn wait_for_turn(&self) {
        if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.state.lock().advanced_at = Instant::now();
        }
        let _waiter = Waiter(self);
        let _turn = self.turns.acquire().await;
        // The runtime resumes a task that yields after its ready tasks and a poll of the sockets.
        yield_now().await;
        let (mut state, now) = (self.state.lock(), Instant::now());
        let interval = (now - state.advanced_at).min(MAX_INTERVAL);
        let count = INTERVAL_WINDOW_SIZE.min(state.interval_count + 1);
        state.mean_interval = (state.mean_interval * (count - 1) + interval) / count;
        (state.advanced_at, state.interval_count) = (now, count);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn burst_may_wait_longer_than_a_standing_queue() {
        let queue = StartQueue::new(1, Duration::from_millis(10));
        let mut first_waiter = Box::pin(queue.wait_for_turn());
        assert!((&mut first_waiter).now_or_never().is_none());
        advance(Duration::from_millis(1)).await;
        first_waiter.await;
        let count_admitted = || {
            let mut waiters = Vec::new();
            while !queue.is_full() {
                let mut waiter = Box::pin(queue.wait_for_turn());
                assert!((&mut waiter).now_or_never().is_none());
                waiters.push(waiter);
            }
            waiters.len()
        };
        assert_eq!([count_admitted(), count_admitted()], [61, 11]);
        assert!(queue.is_empty());
        advance(OVERLOAD_DURATION).await;
        assert_eq!(count_admitted(), 61);
    }
}
