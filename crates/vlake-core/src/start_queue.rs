//! The queue in which new work waits for a resource, behind all work that has started.
//!
//! Started work passes a resource many times, so a backlog there would delay it on every pass, and
//! refusing it would waste what it has cost. New work therefore waits once, here, until the resource
//! has room. The queue sheds when its delay stands above the target and requests arrive faster than
//! they start. So it answers a burst, or the backlog of a stall, and keeps the delay short in an
//! overload. See journal/overload-control.md.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::{Error, Resource, Result, StandingDelay};

/// The mean interval between starts is a moving average over about this many.
const INTERVAL_WINDOW_SIZE: u32 = 64;
/// Until that average is known, a queue of this many requests for each turn counts as late.
const INITIAL_LENGTH_PER_TURN: u32 = 16;
/// Shedding begins at this multiple of the target, so that a node near its capacity can queue.
const ONSET_FACTOR: u32 = 2;
/// The growth is measured over at least this many starts, and must exceed half as many requests.
/// Over fewer, random arrivals would look like an overload.
const MIN_GROWTH_WINDOW_SIZE: u32 = 8;
const MIN_GROWTH: f64 = MIN_GROWTH_WINDOW_SIZE as f64 / 2.0;
/// Near the capacity a backlog drains slowly, and the growth is mostly noise. So a queue that has shed nothing for
/// `TOLERATED_DURATION` tolerates a delay of up to this multiple of the target for that long, unless the arrivals
/// exceed the starts by `CLEAR_GROWTH_SHARE`.
const TOLERATED_DELAY_FACTOR: u32 = 6;
const TOLERATED_DURATION: Duration = Duration::from_secs(2);
const CLEAR_GROWTH_SHARE: f64 = 0.5;
/// A standing delay above this is shed even if the queue drains. It leaves a call 2 s for its work.
const MAX_DELAY: Duration = Duration::from_secs(1);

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
    /// The arrivals less the starts. Its time constant is at least half the target delay.
    growth: f64,
    growth_updated_at: Instant,
    shed_at: Option<Instant>,
}

impl State {
    fn get_growth_window(&self) -> Duration {
        (self.detector.get_target() / 2).max(self.mean_interval * MIN_GROWTH_WINDOW_SIZE)
    }

    fn add_growth(&mut self, change: f64) {
        let now = Instant::now();
        let age = (now - self.growth_updated_at).div_duration_f64(self.get_growth_window());
        (self.growth, self.growth_updated_at) = (self.growth * (-age).exp() + change, now);
    }

    /// Decides on a request that has waited for `delay`, or would, while `waiter_count` are queued.
    fn should_shed(&mut self, delay: Duration, waiter_count: usize) -> bool {
        let queue_delay = delay.max(self.mean_interval * waiter_count as u32);
        let divisor = if self.detector.is_overloaded() { 1 } else { ONSET_FACTOR };
        let should_shed = self.detector.record_delay(queue_delay / divisor)
            && delay > self.detector.get_target()
            && (self.growth > self.compute_max_growth(delay) || delay >= MAX_DELAY);
        if should_shed {
            self.shed_at = Some(Instant::now());
        }
        should_shed
    }

    fn has_shed_recently(&self) -> bool {
        self.shed_at.is_some_and(|time| time.elapsed() < TOLERATED_DURATION)
    }

    fn compute_max_growth(&self, delay: Duration) -> f64 {
        let is_tolerated = delay < TOLERATED_DELAY_FACTOR * self.detector.get_target()
            && self.detector.get_late_duration() < TOLERATED_DURATION
            && !self.has_shed_recently();
        let start_count = self.get_growth_window().div_duration_f64(self.mean_interval);
        MIN_GROWTH + if is_tolerated { CLEAR_GROWTH_SHARE * start_count } else { 0.0 }
    }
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
        let now = Instant::now();
        let state = State {
            detector,
            advanced_at: now,
            mean_interval,
            growth: 0.0,
            growth_updated_at: now,
            shed_at: None,
        };
        Self {
            resource,
            turns: Semaphore::new(turn_count),
            waiter_count: AtomicUsize::new(0),
            state: Mutex::new(state),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.count_waiters() == 0
    }

    /// Whether a request that arrives now would wait for longer than the target delay.
    pub fn is_late(&self) -> bool {
        let state = self.state.lock();
        state.mean_interval * self.count_waiters() as u32 > state.detector.get_target()
    }

    /// Whether the queue has refused a request recently.
    pub fn is_shedding(&self) -> bool {
        self.state.lock().has_shed_recently()
    }

    fn count_waiters(&self) -> usize {
        self.waiter_count.load(Ordering::Relaxed)
    }

    /// Refuses a request at its arrival if it would be shed after its wait, which costs less. The
    /// estimate uses the queue's length, so a stall with few requests refuses none.
    pub fn check_capacity(&self) -> Result<()> {
        let waiter_count = self.count_waiters();
        if waiter_count == 0 {
            return Ok(());
        }
        let mut state = self.state.lock();
        let expected_delay = state.mean_interval * waiter_count as u32;
        if expected_delay <= state.detector.get_target()
            || !state.should_shed(expected_delay, waiter_count)
        {
            return Ok(());
        }
        state.add_growth(1.0);
        drop(state);
        Err(self.create_refusal(expected_delay))
    }

    /// Waits in arrival order, and then for `has_room`. Returns the time until its turn. Only a
    /// request that `may_shed` fails.
    pub async fn wait_for_turn(
        &self,
        may_shed: bool,
        has_room: impl Future<Output = ()>,
    ) -> Result<Duration> {
        let arrived_at = Instant::now();
        {
            let mut state = self.state.lock();
            state.add_growth(1.0);
            if self.waiter_count.fetch_add(1, Ordering::Relaxed) == 0 {
                state.advanced_at = arrived_at;
            }
        }
        let _waiter = Waiter(self);
        // A resource that has stalled gives no turn at which the request could be shed.
        let wait_until_shed = async {
            loop {
                sleep(MAX_DELAY).await;
                let delay = arrived_at.elapsed();
                if self.state.lock().should_shed(delay, self.count_waiters()) {
                    return self.create_refusal(delay);
                }
            }
        };
        tokio::select! {
            biased;
            result = self.take_turn(arrived_at, may_shed, has_room) => result,
            refusal = wait_until_shed, if may_shed => Err(refusal),
        }
    }

    async fn take_turn(
        &self,
        arrived_at: Instant,
        may_shed: bool,
        has_room: impl Future<Output = ()>,
    ) -> Result<Duration> {
        let _turn = self.turns.acquire().await;
        let delay = arrived_at.elapsed();
        if self.state.lock().should_shed(delay, self.count_waiters()) && may_shed {
            return Err(self.create_refusal(delay));
        }
        has_room.await;
        let (mut state, now) = (self.state.lock(), Instant::now());
        let (target, total_delay) = (state.detector.get_target(), now - arrived_at);
        // The resource has stalled, so the request is late although its turn came in time.
        if total_delay - delay > target
            && state.should_shed(total_delay, self.count_waiters())
            && may_shed
        {
            return Err(self.create_refusal(total_delay));
        }
        // A stall says nothing about the rate of the resource.
        let interval = (now - state.advanced_at).min(target);
        state.mean_interval =
            (state.mean_interval * (INTERVAL_WINDOW_SIZE - 1) + interval) / INTERVAL_WINDOW_SIZE;
        state.advanced_at = now;
        state.add_growth(-1.0);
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
    async fn burst_is_shed_only_beyond_the_maximum_delay() {
        let queue = create_queue();
        let (burst, steady_load) = (
            offer_requests(&queue, 500, Duration::ZERO),
            offer_requests(&queue, 700, 2 * MILLISECOND),
        );
        let (burst_delays, steady_delays) = tokio::join!(burst, steady_load);
        assert!(burst_delays.iter().chain(&steady_delays).all(Option::is_some));
        let delays = offer_requests(&queue, 3000, Duration::ZERO).await;
        assert_eq!(delays.into_iter().flatten().max(), Some(MAX_DELAY - MILLISECOND));
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_near_the_capacity_drains_without_refusals() {
        let queue = create_queue();
        // 93% of the capacity in groups, as random arrivals form them, behind a backlog of 4 times the target.
        let offer_group = async |index| {
            sleep(14 * MILLISECOND * index).await;
            offer_requests(&queue, if index == 0 { 80 } else { 13 }, Duration::ZERO).await
        };
        let delays = join_all((0..150).map(offer_group)).await;
        assert!(delays.iter().flatten().all(Option::is_some));
    }

    /// The first request that finds the queue empty ends the standing delay.
    #[tokio::test(start_paused = true)]
    async fn stalls_between_which_the_queue_empties_shed_nothing() {
        let queue = create_queue();
        for _ in 0..50 {
            let wait_for_stall = queue.wait_for_turn(false, sleep(3 * TARGET));
            let wait_behind = async {
                sleep(3 * TARGET - MILLISECOND).await;
                join_all((0..16).map(|_| queue.wait_for_turn(true, async {}))).await
            };
            let wait_early = join_all((0..4).map(|_| queue.wait_for_turn(true, async {})));
            let (_, early_results, results) =
                tokio::join!(biased; wait_for_stall, wait_early, wait_behind);
            assert!(early_results.iter().chain(&results).all(Result::is_ok));
            sleep(TARGET).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slight_overload_is_shed_at_a_bounded_delay() {
        let delays = offer_requests(&create_queue(), 6000, MILLISECOND * 2 / 3).await;
        let max_delay = *delays.iter().flatten().max().unwrap();
        assert!(max_delay <= TOLERATED_DELAY_FACTOR * TARGET, "{max_delay:?}");
        assert!(delays[3000..].iter().flatten().all(|delay| *delay < 2 * TARGET));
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
