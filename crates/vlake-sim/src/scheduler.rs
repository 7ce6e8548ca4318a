//! Runs all tasks of a simulation in a seeded order. Tokio supplies only the timers.
//!
//! Each round polls the woken tasks in a random order, which explores interleavings. It also hides
//! the order in which they were woken: tokio's watch channel draws that from an unseeded generator.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::host::SimulatedHost;
use crate::trace;

const MAIN_TASK_ID: u64 = 0;

/// More rounds at one instant mean a busy loop, which would keep the paused clock from advancing.
const MAX_ROUND_COUNT_PER_INSTANT: u32 = 100_000;

#[derive(Default)]
pub struct Scheduler {
    state: Mutex<State>,
    woken: Arc<WokenTasks>,
}

#[derive(Default)]
struct State {
    tasks: BTreeMap<u64, Task>,
    last_id: u64,
}

struct Task {
    host: SimulatedHost,
    future: BoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Default)]
struct WokenTasks {
    ids: Mutex<BTreeSet<u64>>,
    runtime_waker: AtomicWaker,
}

struct TaskWaker {
    id: u64,
    woken: Arc<WokenTasks>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.woken.ids.lock().insert(self.id);
        self.woken.runtime_waker.wake();
    }
}

impl Scheduler {
    pub fn spawn(&self, host: SimulatedHost, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        state.tasks.insert(id, Task { host, future, waker: self.create_woken_waker(id) });
    }

    /// Makes the next round visit the tasks of `host`, which has crashed or resumed.
    pub fn wake_tasks(&self, host: &SimulatedHost) {
        let state = self.state.lock();
        state
            .tasks
            .values()
            .filter(|task| task.host == *host)
            .for_each(|task| task.waker.wake_by_ref());
    }

    /// Runs the tasks until `main` ends. Panics if they never let time pass.
    pub async fn run<T>(&self, main: impl Future<Output = T>, mut rng: impl RngExt) -> T {
        let (mut main, main_waker) = (pin!(main), self.create_woken_waker(MAIN_TASK_ID));
        let (mut instant, mut round_count) = (Instant::now(), 0);
        let rounds = poll_fn(|context| {
            loop {
                let mut ids = Vec::from_iter(std::mem::take(&mut *self.woken.ids.lock()));
                if ids.is_empty() {
                    self.woken.runtime_waker.register(context.waker());
                    return Poll::Pending;
                }
                round_count = if instant == Instant::now() { round_count + 1 } else { 0 };
                instant = Instant::now();
                assert!(round_count < MAX_ROUND_COUNT_PER_INSTANT, "a task is in a busy loop");
                ids.shuffle(&mut rng);
                for id in ids {
                    if id != MAIN_TASK_ID {
                        self.dispatch_task(id);
                    } else if let output @ Poll::Ready(_) =
                        main.as_mut().poll(&mut Context::from_waker(&main_waker))
                    {
                        return output;
                    }
                }
            }
        });
        tokio::task::unconstrained(rounds).await
    }

    /// Tasks and hosts refer to each other, so they must be dropped explicitly.
    pub fn drop_tasks(&self) {
        loop {
            let Some(task) = self.state.lock().tasks.pop_first() else { return };
            drop(task);
        }
    }

    fn create_woken_waker(&self, id: u64) -> Waker {
        let waker = Waker::from(Arc::new(TaskWaker { id, woken: self.woken.clone() }));
        waker.wake_by_ref();
        waker
    }

    /// Polls the task now, unless it must wait for the CPU of its machine.
    fn dispatch_task(&self, id: u64) {
        let cpu = self.state.lock().tasks.get(&id).and_then(|task| task.host.cpu.clone());
        match cpu {
            Some(cpu) => cpu.enqueue_task(id),
            None => self.poll_task(id),
        }
    }

    pub fn poll_task(&self, id: u64) {
        let Some(mut task) = self.state.lock().tasks.remove(&id) else { return };
        let mut is_pending = true;
        if task.host.is_running() {
            trace::set_machine(task.host.get_machine_index());
            is_pending =
                task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_pending();
            trace::set_machine(None);
        }
        if is_pending && !task.host.is_crashed() {
            self.state.lock().tasks.insert(id, task);
        }
    }
}
