//! The queue in which new work waits for a resource, behind all work that has started.
//!
//! Started work passes a resource many times, so a backlog there would delay it on every pass, and
//! refusing it would waste what it has cost. New work therefore waits once, here, until the resource
//! has room. The queue sheds when its delay stands above the target. See journal/overload-control.md.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Error, Resource, Result, StandingDelay};

/// The mean interval between starts is a moving average over about this many.
const INTERVAL_WINDOW_SIZE: u32 = 64;
/// Until that average is known, a queue of this many requests for each turn counts as late.
const INITIAL_LENGTH_PER_TURN: u32 = 16;

pub struct StartQueue {
    resource: Resource,
    /// The holders of a turn wait for the resource, and the others for a turn.
    turns: Semaphore,
    waiter_count: AtomicUsize,
    state: Mutex<State>,
}

struct State {
    detector: StandingDelay,
    /// The last start, or the arrival at an empty queue.
    advanced_at: Instant,
    mean_interval: Duration,
}

struct Waiter<'a>(&'a StartQueue);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl StartQueue {
    /// `turn_count` is the number of requests that may start at once.
    pub fn new(resource: Resource, turn_count: usize, detector: StandingDelay) -> Self {
        let mean_interval = detector.get_target() / (INITIAL_LENGTH_PER_TURN * turn_count as u32);
        let state = State { detector, advanced_at: Instant::now(), mean_interval };
        Self {
            resource,
            turns: Semaphore::new(turn_count),
            waiter_count: AtomicUsize::new(0),
            state: Mutex::new(state),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) == 0
    }

    /// Refuses a request at its arrival if it would be shed after its wait, which costs less. The
    /// estimate uses the queue's length, so a stall with few requests refuses none.
    pub fn check_capacity(&self) -> Result<()> {
        let waiter_count = self.waiter_count.load(Ordering::Relaxed) as u32;
        if waiter_count == 0 {
            return Ok(());
        }
        let mut state = self.state.lock();
        let expected_delay = state.mean_interval * waiter_count;
        let is_shed = expected_delay > state.detector.get_target()
            && state.detector.record_delay(expected_delay);
        drop(state);
        if is_shed { Err(self.create_refusal(expected_delay)) } else { Ok(()) }
    }

    /// Waits in arrival order, and then for `has_room`. Returns the time until its turn. Only a
    /// request that `may_shed` fails.
    pub async fn wait_for_turn(
        &self,
        may_shed: bool,
        has_room: impl Future<Output = ()>,
    ) -> Result<Duration> {
        let arrived_at = Instant::now();
        if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.state.lock().advanced_at = arrived_at;
        }
        let _waiter = Waiter(self);
        let _turn = self.turns.acquire().await;
        let delay = arrived_at.elapsed();
        if self.state.lock().detector.record_delay(delay) && may_shed {
            return Err(self.create_refusal(delay));
        }
        has_room.await;
        let (mut state, now) = (self.state.lock(), Instant::now());
        let (target, total_delay) = (state.detector.get_target(), now - arrived_at);
        // The resource has stalled, so the request is late although its turn came in time.
        if total_delay - delay > target && state.detector.record_delay(total_delay) && may_shed {
            return Err(self.create_refusal(total_delay));
        }
        // A stall says nothing about the rate of the resource.
        let interval = (now - state.advanced_at).min(target);
        state.mean_interval =
            (state.mean_interval * (INTERVAL_WINDOW_SIZE - 1) + interval) / INTERVAL_WINDOW_SIZE;
        state.advanced_at = now;
        Ok(delay)
    }

    fn create_refusal(&self, delay: Duration) -> Error {
        let (label, delay_millis) = (self.resource.get_label(), delay.as_millis());
        let message = format!("requests wait {delay_millis} ms in the {label} queue of this node");
        Error::overloaded(self.resource, message)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const TARGET: Duration = Duration::from_millis(20);
    const INTERVAL: Duration = Duration::from_millis(100);

    /// Offers `count` requests to a resource that starts one each millisecond. Returns the delay of
    /// each, or `None` if it was shed.
    async fn offer_requests(
        queue: &StartQueue,
        count: u32,
        interval: Duration,
    ) -> Vec<Option<Duration>> {
        let send_request = async |index| {
            sleep(interval * index).await;
            queue.check_capacity().ok()?;
            queue.wait_for_turn(true, async { sleep(MILLISECOND).await }).await.ok()
        };
        join_all((0..count).map(send_request)).await
    }

    fn create_queue() -> StartQueue {
        StartQueue::new(Resource::Cpu, 1, StandingDelay::new(TARGET, INTERVAL))
    }

    #[tokio::test(start_paused = true)]
    async fn burst_that_drains_within_the_interval_is_not_shed() {
        let queue = create_queue();
        for _ in 0..3 {
            assert!(offer_requests(&queue, 110, Duration::ZERO).await.iter().all(Option::is_some));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_the_resource_busy_and_the_delay_at_the_target() {
        for load_factor in [2, 3, 25] {
            let queue = create_queue();
            let count = 1000 * load_factor;
            let delays = offer_requests(&queue, count, MILLISECOND / load_factor).await;
            assert!(delays.iter().flatten().count() >= 1000);
            let later_delays = &delays[count as usize / 5..];
            assert!(later_delays.iter().flatten().all(|delay| *delay <= TARGET));
            let delays = offer_requests(&queue, 100, 2 * MILLISECOND).await;
            assert!(delays.iter().all(Option::is_some), "refusals outlasted the overload");
        }
    }
}
