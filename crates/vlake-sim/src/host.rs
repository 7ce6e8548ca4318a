//! The operating system under one simulated process.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use vlake_core::Host;
use vlake_storage::MemoryStore;

use crate::trace;

/// More polls at one instant mean a busy loop, which would keep the paused clock from advancing.
const MAX_POLL_COUNT_PER_INSTANT: u32 = 1_000_000;

#[derive(Clone)]
pub struct SimulatedHost {
    machine_index: usize,
    /// Its clock is the true time.
    store: MemoryStore,
    crash: CancellationToken,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    pause_count: usize,
    paused_tasks: Vec<Waker>,
    clock_offset_seconds: i64,
    polled_at: Option<Instant>,
    poll_count: u32,
}

impl SimulatedHost {
    pub fn new(machine_index: usize, store: MemoryStore) -> Self {
        Self { machine_index, store, crash: CancellationToken::new(), state: Arc::default() }
    }

    /// No task is polled again.
    pub fn crash(&self) {
        self.crash.cancel();
    }

    pub fn is_crashed(&self) -> bool {
        self.crash.is_cancelled()
    }

    /// No task is polled until each pause has had its [`Self::resume`].
    pub fn pause(&self) {
        self.state.lock().pause_count += 1;
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        state.pause_count = state.pause_count.saturating_sub(1);
        state.paused_tasks.drain(..).for_each(Waker::wake);
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().pause_count > 0
    }

    pub fn set_clock_offset(&self, offset_seconds: i64) {
        self.state.lock().clock_offset_seconds = offset_seconds;
    }

    /// Returns whether a task may run now, and otherwise keeps its `waker`.
    fn admit_poll(&self, waker: &Waker) -> bool {
        let mut state = self.state.lock();
        if state.pause_count > 0 {
            state.paused_tasks.push(waker.clone());
            return false;
        }
        let is_same_instant = state.polled_at.replace(Instant::now()) == Some(Instant::now());
        state.poll_count = if is_same_instant { state.poll_count + 1 } else { 0 };
        if state.poll_count == MAX_POLL_COUNT_PER_INSTANT {
            trace::report_violation(format_args!(
                "machine {} is in a busy loop",
                self.machine_index
            ));
            self.crash();
        }
        true
    }
}

impl Host for SimulatedHost {
    #[allow(clippy::disallowed_methods)]
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let host = self.clone();
        tokio::spawn(async move {
            let mut crash = pin!(host.crash.cancelled());
            poll_fn(|context| {
                if crash.as_mut().poll(context).is_ready() {
                    return Poll::Ready(());
                }
                if !host.admit_poll(context.waker()) {
                    return Poll::Pending;
                }
                trace::set_machine(Some(host.machine_index));
                let poll = task.as_mut().poll(context);
                trace::set_machine(None);
                poll
            })
            .await;
        });
    }

    fn get_unix_time(&self) -> Duration {
        let offset_seconds = self.state.lock().clock_offset_seconds as f64;
        Duration::from_secs_f64(self.store.get_time().as_secs_f64() + offset_seconds)
    }
}
