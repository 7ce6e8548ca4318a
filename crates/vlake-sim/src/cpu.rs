//! The one core of a simulated machine, on which tasks and pool jobs take time.
//!
//! Tasks wait in one queue, like those of an I/O thread, and each compute pool has another. The
//! queues share the core as the kernel's scheduler shares it among their threads. The effects of a
//! poll appear when it starts, and the output of a job when it ends.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};
use vlake_core::{Compute, Priority, measure_cpu_work};

/// The resolution of the simulated clock. The core runs up to this far ahead of it.
const TICK: Duration = Duration::from_millis(1);
const TIME_SLICE: Duration = Duration::from_micros(250);

/// The indexes of the queues.
const TASKS: usize = 0;
const FOREGROUND_JOBS: usize = 1;
const BACKGROUND_JOBS: usize = 2;
/// The inverse of each queue's share of a contended core.
const STRIDES: [u32; 3] = [1, 1, 9];

#[derive(Clone, Copy, Debug)]
pub struct CpuCosts {
    /// Of each poll of a task, and of each pool job.
    pub fixed_time: Duration,
    /// Of each vector component or byte that the code passes to [`vlake_core::record_cpu_work`].
    pub value_time: Duration,
}

pub(crate) struct Cpu {
    costs: CpuCosts,
    queues: Mutex<Queues>,
    arrival: Notify,
}

#[derive(Default)]
struct Queues {
    work: [VecDeque<Work>; 3],
    task_ids: BTreeSet<u64>,
    /// The time that each queue has used, multiplied by its stride. The lowest runs next.
    virtual_times: [Duration; 3],
}

enum Work {
    Task { id: u64 },
    Job { remaining_time: Duration, completion: oneshot::Sender<()> },
}

impl Cpu {
    pub fn new(costs: CpuCosts) -> Arc<Self> {
        Arc::new(Self { costs, queues: Mutex::default(), arrival: Notify::new() })
    }

    pub fn create_compute(self: Arc<Self>) -> Compute {
        Compute::simulated(move |priority, value_count| {
            let index = match priority {
                Priority::Foreground => FOREGROUND_JOBS,
                Priority::Background => BACKGROUND_JOBS,
            };
            let (completion, completed) = oneshot::channel();
            let job = Work::Job { remaining_time: self.compute_time(value_count), completion };
            self.queues.lock().work[index].push_back(job);
            self.arrival.notify_one();
            completed.map(drop).boxed()
        })
    }

    pub fn enqueue_task(&self, id: u64) {
        let mut queues = self.queues.lock();
        if queues.task_ids.insert(id) {
            queues.work[TASKS].push_back(Work::Task { id });
            self.arrival.notify_one();
        }
    }

    /// Runs the queued work forever.
    pub async fn run(&self, poll_task: impl Fn(u64)) {
        let mut busy_until = Instant::now();
        loop {
            if busy_until >= Instant::now() + TICK {
                sleep_until(busy_until - TICK + Duration::from_nanos(1)).await;
            }
            if self.queues.lock().work[TASKS].is_empty() {
                // The tasks that have yielded or were just woken arrive meanwhile.
                yield_now().await;
                yield_now().await;
            }
            let Some((index, work)) = self.pop_work() else {
                self.arrival.notified().await;
                continue;
            };
            let time = match work {
                Work::Task { id } => self.compute_time(measure_cpu_work(|| poll_task(id)).1),
                Work::Job { completion, .. } if completion.is_closed() => Duration::ZERO,
                Work::Job { remaining_time, completion } if remaining_time > TIME_SLICE => {
                    let job = Work::Job { remaining_time: remaining_time - TIME_SLICE, completion };
                    self.queues.lock().work[index].push_front(job);
                    TIME_SLICE
                }
                Work::Job { remaining_time, completion } => {
                    completion.send(()).ok();
                    remaining_time
                }
            };
            self.queues.lock().virtual_times[index] += time * STRIDES[index];
            busy_until = busy_until.max(Instant::now()) + time;
        }
    }

    fn pop_work(&self) -> Option<(usize, Work)> {
        let Queues { work, task_ids, virtual_times } = &mut *self.queues.lock();
        let indexes = (0..work.len()).filter(|index| !work[*index].is_empty());
        let index = indexes.min_by_key(|index| virtual_times[*index])?;
        // An idle queue saves up no time.
        let min_time = virtual_times[index];
        virtual_times.iter_mut().for_each(|time| *time = min_time.max(*time));
        let next = work[index].pop_front()?;
        if let Work::Task { id } = &next {
            task_ids.remove(id);
        }
        Some((index, next))
    }

    fn compute_time(&self, value_count: u64) -> Duration {
        self.costs.fixed_time + self.costs.value_time.mul_f64(value_count as f64)
    }
}
