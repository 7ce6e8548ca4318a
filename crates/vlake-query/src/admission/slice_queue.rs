//! Orders the slices of costly searches, and gives them the CPU time that ordinary searches leave.
//!
//! A slice runs when it has one of the node's turns, and the runtime has no ordinary work. On a saturated node it runs
//! after three times its own CPU time of ordinary work, so costly searches keep a quarter of the CPU. See
//! journal/search-scheduling.md.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::Instant;

/// The ratio of ordinary to costly CPU time on a saturated node.
const ORDINARY_WORK_RATIO: u64 = 3;

/// A queue that advances ends a slice at least this often.
const MAX_SLICE_INTERVAL: Duration = Duration::from_millis(250);

/// A client's slice gets the turn after this many consecutive ones of measurements.
const MAX_MEASUREMENT_TURN_COUNT: usize = 3;

/// The time at which a slice is due, which is `None` for an urgent measurement, and its arrival number.
type Key = (Option<Instant>, u64);

pub(crate) struct SliceQueue {
    turn_count: usize,
    state: Mutex<State>,
    /// The predicted CPU time of all ordinary rounds that have started.
    ordinary_nanos: AtomicU64,
}

#[derive(Default)]
struct State {
    running_count: usize,
    slice_ended_at: Option<Instant>,
    arrival_count: u64,
    /// Since the last turn of a client's slice.
    measurement_turn_count: usize,
    waiters: BTreeMap<Key, Waker>,
}

impl State {
    fn find_next_waiter(&self) -> Option<(&Key, &Waker)> {
        let mut client_waiters = self.waiters.range((None, u64::MAX)..);
        let is_client_due = self.measurement_turn_count >= MAX_MEASUREMENT_TURN_COUNT;
        client_waiters.next().filter(|_| is_client_due).or(self.waiters.first_key_value())
    }
}

/// A position in the queue, and then the permission to run one slice.
pub(crate) struct Turn<'a> {
    queue: &'a SliceQueue,
    /// `None` once the slice may run.
    key: Option<Key>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        match self.key {
            Some(key) => drop(state.waiters.remove(&key)),
            None => {
                (state.running_count, state.slice_ended_at) =
                    (state.running_count - 1, Some(Instant::now()))
            }
        }
        self.queue.wake_next_waiter(&state);
    }
}

impl SliceQueue {
    pub fn new(turn_count: usize) -> Self {
        Self { turn_count, state: Mutex::default(), ordinary_nanos: AtomicU64::new(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().waiters.is_empty()
    }

    /// Whether the queue advances. It does not if all slices hang on the disk.
    pub fn has_running_slices(&self) -> bool {
        self.state.lock().slice_ended_at.is_some_and(|time| time.elapsed() < MAX_SLICE_INTERVAL)
    }

    pub fn record_ordinary_work(&self, cpu_time: Duration) {
        self.ordinary_nanos.fetch_add(cpu_time.as_nanos() as u64, Ordering::Relaxed);
    }

    /// The slice with the earliest `due_at` gets the next turn. Urgent measurements have none, and get three turns in four.
    pub async fn acquire_turn(&self, due_at: impl Into<Option<Instant>>) -> Turn<'_> {
        let key = {
            let mut state = self.state.lock();
            state.arrival_count += 1;
            (due_at.into(), state.arrival_count)
        };
        let mut turn = Turn { queue: self, key: Some(key) };
        poll_fn(|context| {
            let mut state = self.state.lock();
            state.waiters.insert(key, context.waker().clone());
            let is_next = state.find_next_waiter().is_some_and(|(next, _)| *next == key);
            if !is_next || state.running_count == self.turn_count {
                return Poll::Pending;
            }
            state.waiters.remove(&key);
            state.measurement_turn_count =
                if key.0.is_none() { state.measurement_turn_count + 1 } else { 0 };
            (state.running_count, turn.key) = (state.running_count + 1, None);
            self.wake_next_waiter(&state);
            Poll::Ready(())
        })
        .await;
        turn
    }

    /// For the holder of a turn, before a slice of `cpu_time`. The runtime counts as idle after `idle_pass_count`
    /// consecutive passes through its queue in which no ordinary round starts.
    pub async fn yield_to_ordinary_work(&self, cpu_time: Duration, idle_pass_count: usize) {
        let running_count = self.state.lock().running_count as u64;
        let read_nanos = || self.ordinary_nanos.load(Ordering::Relaxed);
        let (mut nanos, mut pass_count) = (read_nanos(), 0);
        let end_nanos = nanos + ORDINARY_WORK_RATIO * running_count * cpu_time.as_nanos() as u64;
        while pass_count < idle_pass_count && nanos < end_nanos {
            yield_now().await;
            let previous_nanos = std::mem::replace(&mut nanos, read_nanos());
            pass_count = if nanos == previous_nanos { pass_count + 1 } else { 0 };
        }
    }

    fn wake_next_waiter(&self, state: &State) {
        if state.running_count < self.turn_count {
            state.find_next_waiter().inspect(|(_, waker)| waker.wake_by_ref());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    const SLICE_TIME: Duration = Duration::from_micros(500);

    #[tokio::test(start_paused = true)]
    async fn earliest_search_runs_all_its_slices_first() {
        let (queue, order) = (SliceQueue::new(1), RefCell::new(Vec::new()));
        let run_search = async |due_seconds: u64| {
            for _ in 0..2 {
                let due_at = Instant::now() + Duration::from_secs(due_seconds);
                let _turn = queue.acquire_turn(due_at).await;
                queue.yield_to_ordinary_work(SLICE_TIME, 1).await;
                order.borrow_mut().push(due_seconds);
            }
        };
        join_all([3, 2, 1].map(run_search)).await;
        assert_eq!(*order.borrow(), [3, 1, 1, 2, 2, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn measurements_get_three_turns_in_four() {
        let (queue, order) = (SliceQueue::new(1), RefCell::new(String::new()));
        let run_slice = async |name: char| {
            let _turn = queue.acquire_turn((name == 'c').then(Instant::now)).await;
            yield_now().await;
            order.borrow_mut().push(name);
        };
        join_all("cccmmmmmmmm".chars().map(run_slice)).await;
        assert_eq!(*order.borrow(), "cmmmcmmmcmm");
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiter_passes_its_turn_on() {
        let queue = SliceQueue::new(1);
        let turn = queue.acquire_turn(Instant::now()).await;
        let mut first_wait = Box::pin(queue.acquire_turn(Instant::now()));
        assert!(first_wait.as_mut().now_or_never().is_none());
        let cancel = async move {
            drop(turn);
            yield_now().await;
            drop(first_wait);
        };
        let second_wait = tokio::time::timeout(SLICE_TIME, queue.acquire_turn(Instant::now()));
        let started_at = Instant::now();
        assert!(tokio::join!(biased; second_wait, cancel).0.is_ok());
        assert!(started_at.elapsed().is_zero() && queue.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn slices_get_a_quarter_of_a_saturated_thread() {
        let (queue, slice_count) = (SliceQueue::new(1), Cell::new(0));
        let run_ordinary_rounds = async {
            for _ in 0..300 {
                queue.record_ordinary_work(SLICE_TIME);
                yield_now().await;
            }
        };
        let run_slices = async {
            loop {
                let _turn = queue.acquire_turn(Instant::now()).await;
                queue.yield_to_ordinary_work(SLICE_TIME, 1).await;
                slice_count.update(|count| count + 1);
            }
        };
        tokio::select! {
            biased;
            () = run_ordinary_rounds => {}
            () = run_slices => {}
        }
        assert!((99..=100).contains(&slice_count.get()), "{slice_count:?}");
    }
}
