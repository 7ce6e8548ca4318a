//! The operating system under one simulated process.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use vlake_core::Host;
use vlake_storage::MemoryStore;

use crate::cpu::Cpu;
use crate::scheduler::Scheduler;

/// Clones are equal, and control the same process.
#[derive(Clone)]
pub struct SimulatedHost {
    /// `None` for the tasks of the simulator itself.
    machine_index: Option<usize>,
    scheduler: Arc<Scheduler>,
    /// Its clock is the true time.
    store: MemoryStore,
    /// Without one, tasks take no time.
    pub cpu: Option<Arc<Cpu>>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    is_crashed: bool,
    pause_count: usize,
    clock_offset_seconds: i64,
}

impl PartialEq for SimulatedHost {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.state, &other.state)
    }
}

impl SimulatedHost {
    pub fn new(
        machine_index: Option<usize>,
        scheduler: Arc<Scheduler>,
        store: MemoryStore,
    ) -> Self {
        Self { machine_index, scheduler, store, cpu: None, state: Arc::default() }
    }

    pub fn get_machine_index(&self) -> Option<usize> {
        self.machine_index
    }

    /// No task is polled again.
    pub fn crash(&self) {
        self.state.lock().is_crashed = true;
        self.scheduler.wake_tasks(self);
    }

    /// No task is polled until each pause has had its [`Self::resume`].
    pub fn pause(&self) {
        self.state.lock().pause_count += 1;
    }

    pub fn resume(&self) {
        self.state.lock().pause_count -= 1;
        self.scheduler.wake_tasks(self);
    }

    pub fn is_crashed(&self) -> bool {
        self.state.lock().is_crashed
    }

    pub fn is_running(&self) -> bool {
        let state = self.state.lock();
        !state.is_crashed && state.pause_count == 0
    }

    pub fn set_clock_offset(&self, offset_seconds: i64) {
        self.state.lock().clock_offset_seconds = offset_seconds;
    }
}

impl Host for SimulatedHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.scheduler.spawn(self.clone(), task);
    }

    fn get_unix_time(&self) -> Duration {
        let offset_seconds = self.state.lock().clock_offset_seconds as f64;
        Duration::from_secs_f64(self.store.get_time().as_secs_f64() + offset_seconds)
    }
}
