//! A thread pool whose threads can be replaced while they are blocked. See journal/hung-cache-reads.md.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// Empty once its job has started, or has moved to other threads.
type JobSlot = Mutex<Option<Box<dyn FnOnce() + Send>>>;

pub(super) struct WorkerPool {
    name: &'static str,
    thread_count: usize,
    initialize_thread: fn(),
    /// The pool's threads never lock it, because one of low priority could starve while it holds the lock.
    state: Mutex<State>,
}

struct State {
    /// Includes every job that has not started. Rayon cannot move those to another pool.
    jobs: VecDeque<Weak<JobSlot>>,
    threads: Arc<ThreadPool>,
}

impl WorkerPool {
    pub fn new(name: &'static str, thread_count: usize, initialize_thread: fn()) -> Self {
        let threads =
            start_threads(name, thread_count, initialize_thread).expect("threads can be created");
        let thread_count = threads.current_num_threads();
        let state = Mutex::new(State { jobs: VecDeque::new(), threads });
        Self { name, thread_count, initialize_thread, state }
    }

    pub fn get_thread_count(&self) -> usize {
        self.thread_count
    }

    pub fn spawn_fifo(&self, job: impl FnOnce() + Send + 'static) {
        let slot: Arc<JobSlot> = Arc::new(Mutex::new(Some(Box::new(job))));
        let threads = {
            let State { jobs, threads } = &mut *self.state.lock();
            while jobs.front().is_some_and(|job| job.strong_count() == 0) {
                jobs.pop_front();
            }
            jobs.push_back(Arc::downgrade(&slot));
            threads.clone()
        };
        threads.spawn_fifo(move || run_job(slot));
    }

    pub fn broadcast_job(&self, job: fn()) {
        let threads = self.state.lock().threads.clone();
        threads.spawn_broadcast(move |_| job());
    }

    /// New threads run the queued jobs and all later ones. The old threads end after their current work.
    pub fn replace_threads(&self) -> Result<(), ThreadPoolBuildError> {
        let threads = start_threads(self.name, self.thread_count, self.initialize_thread)?;
        let mut state = self.state.lock();
        // Blocked threads keep their queued slots, so each job moves to a new one.
        for slot in state.jobs.drain(..).filter_map(|job| job.upgrade()).collect::<Vec<_>>() {
            let slot = Arc::new(Mutex::new(slot.try_lock().and_then(|mut job| job.take())));
            state.jobs.push_back(Arc::downgrade(&slot));
            threads.spawn_fifo(move || run_job(slot));
        }
        let _old_threads = std::mem::replace(&mut state.threads, threads);
        drop(state);
        Ok(())
    }
}

fn start_threads(
    name: &'static str,
    thread_count: usize,
    initialize_thread: fn(),
) -> Result<Arc<ThreadPool>, ThreadPoolBuildError> {
    let builder = ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .thread_name(move |_| name.to_owned())
        .start_handler(move |_| initialize_thread());
    builder.build().map(Arc::new)
}

fn run_job(slot: Arc<JobSlot>) {
    let job = slot.lock().take();
    drop(slot);
    if let Some(job) = job {
        job();
    }
}

#[test]
fn new_threads_run_the_jobs_behind_a_blocked_one_in_order() {
    let pool = WorkerPool::new("test", 1, || ());
    let (sender, receiver) = std::sync::mpsc::channel();
    let (_release, block) = std::sync::mpsc::channel::<()>();
    let spawn_job = |index| {
        let sender = sender.clone();
        pool.spawn_fifo(move || sender.send(index).unwrap());
    };
    let start_sender = sender.clone();
    pool.spawn_fifo(move || _ = (start_sender.send(0), block.recv()));
    assert_eq!(receiver.recv(), Ok(0));
    (1..3).for_each(spawn_job);
    pool.replace_threads().unwrap();
    spawn_job(3);
    assert_eq!(Vec::from_iter(receiver.iter().take(3)), [1, 2, 3]);
}
