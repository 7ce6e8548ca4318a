//! Starts new queries only when the runtime has done its other work, and their calls have room.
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
use vlake_core::Result;

use super::gate::OVERLOAD_DURATION;

/// The queries that a thread starts at once.
const STARTS_PER_THREAD: usize = 2;

/// A query starts after this many passes through the runtime's queue. One that fans out leaves more
/// work than one pass completes. See journal/fan-out-overload.md.
const PASS_COUNT: usize = 2;

/// Before the first refusal the wait may be this many times the limit, so that the backlog of a
/// burst or a stall is answered.
const ONSET_DELAY_FACTOR: u32 = 6;

/// For `RECOVERY_DURATION` after an overload, the wait may be this many times the limit. That admits
/// the burst of work after a commit, and keeps the queue short at a load just above the capacity.
const RECOVERY_DELAY_FACTOR: u32 = 2;
const RECOVERY_DURATION: Duration = Duration::from_secs(2);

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
    /// Of the last start since the queue was empty.
    last_wait: Duration,
    refused_at: Option<Instant>,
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
                last_wait: Duration::ZERO,
                refused_at: None,
            }),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) == 0
    }

    pub fn is_longer_than(&self, delay: Duration) -> bool {
        !self.is_empty() && self.state.lock().last_wait > delay
    }

    /// Whether a further query would wait too long. The caller then refuses it.
    pub fn is_full(&self) -> bool {
        let waiter_count = self.waiter_count.load(Ordering::Relaxed);
        if waiter_count == 0 {
            return false;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let estimated_wait = state.mean_interval * waiter_count as u32;
        let recovery_delay = self.max_delay * RECOVERY_DELAY_FACTOR;
        // A stall inflates the estimate, so outside an overload a query must also have waited long.
        let has_waited = state.last_wait > recovery_delay;
        let is_full = match state.refused_at.map(|time| now - time) {
            Some(elapsed) if elapsed < OVERLOAD_DURATION => estimated_wait > self.max_delay,
            Some(elapsed) if elapsed < RECOVERY_DURATION => {
                has_waited && estimated_wait > recovery_delay
            }
            _ => has_waited && estimated_wait > self.max_delay * ONSET_DELAY_FACTOR,
        };
        if is_full {
            state.refused_at = Some(now);
        }
        is_full
    }

    /// `wait_for_peers` gets the time that the query has waited, once it is at the head of the queue.
    pub async fn wait_for_turn<Wait: Future<Output = Result<()>>>(
        &self,
        wait_for_peers: impl FnOnce(Duration) -> Wait,
    ) -> Result<()> {
        let arrived_at = Instant::now();
        if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
            let mut state = self.state.lock();
            (state.advanced_at, state.last_wait) = (arrived_at, Duration::ZERO);
        }
        let _waiter = Waiter(self);
        let _turn = self.turns.acquire().await;
        wait_for_peers(arrived_at.elapsed()).await?;
        for _ in 0..PASS_COUNT {
            // The runtime resumes a task that yields after its ready tasks and a poll of the sockets.
            yield_now().await;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let interval = (now - state.advanced_at).min(MAX_INTERVAL);
        let count = INTERVAL_WINDOW_SIZE.min(state.interval_count + 1);
        state.mean_interval = (state.mean_interval * (count - 1) + interval) / count;
        (state.advanced_at, state.interval_count) = (now, count);
        state.last_wait = now - arrived_at;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures::FutureExt;
    use futures::future::LocalBoxFuture;
    use tokio::time::advance;

    use super::*;

    const MAX_DELAY: Duration = Duration::from_millis(10);

    /// Each millisecond, offers `arrival_count` queries and starts one. Returns the refusals.
    async fn count_refusals<'a>(
        queue: &'a StartQueue,
        waiters: &mut VecDeque<LocalBoxFuture<'a, ()>>,
        arrival_count: usize,
        duration_millis: usize,
    ) -> usize {
        let mut refused_count = 0;
        for _ in 0..duration_millis {
            for _ in 0..arrival_count {
                if queue.is_full() {
                    refused_count += 1;
                } else {
                    let mut waiter =
                        queue.wait_for_turn(|_| async { Ok(()) }).map(Result::unwrap).boxed_local();
                    assert!((&mut waiter).now_or_never().is_none());
                    waiters.push_back(waiter);
                }
            }
            advance(Duration::from_millis(1)).await;
            if let Some(waiter) = waiters.pop_front() {
                waiter.await;
            }
        }
        refused_count
    }

    #[tokio::test(start_paused = true)]
    async fn burst_may_wait_longer_than_a_standing_queue() {
        let (queue, mut waiters) = (StartQueue::new(1, MAX_DELAY), VecDeque::new());
        for (burst_size, idle_time) in
            [(60, OVERLOAD_DURATION), (40, RECOVERY_DURATION), (60, Duration::ZERO)]
        {
            assert_eq!(count_refusals(&queue, &mut waiters, 2, burst_size).await, 0);
            assert!(count_refusals(&queue, &mut waiters, 2, 3).await > 0);
            assert!(count_refusals(&queue, &mut waiters, 3, 200).await > 400);
            assert_eq!(waiters.len(), 10);
            count_refusals(&queue, &mut waiters, 0, 10).await;
            assert!(queue.is_empty());
            advance(idle_time).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn short_stall_causes_no_refusal() {
        let (queue, mut waiters) = (StartQueue::new(1, MAX_DELAY), VecDeque::new());
        count_refusals(&queue, &mut waiters, 2, 1).await;
        advance(MAX_DELAY * 3 / 2).await;
        count_refusals(&queue, &mut waiters, 0, 1).await;
        assert_eq!(count_refusals(&queue, &mut waiters, 30, 1).await, 0);
    }
}
