//! Thread pools for CPU work, which must not delay the I/O threads.

mod worker_pool;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use self::worker_pool::WorkerPool;
use crate::{Error, measure_cpu_work};

/// The niceness of background threads: they get about a tenth of a contended core.
const BACKGROUND_NICENESS: i32 = 10;
/// That of the threads for costly searches, which get a quarter.
const COSTLY_NICENESS: i32 = 5;
/// The idle threads are starved if a job waits this long and they complete too few meanwhile.
const STARVATION_INTERVAL: Duration = Duration::from_millis(250);
const MIN_COMPLETED_COUNT: u64 = 4;
/// How long idle work then runs on the background threads.
const FALLBACK_DURATION: Duration = Duration::from_secs(5);
/// A background job waits at most this long for the end of a backlog, and checks for it at this interval.
const MAX_BACKGROUND_PAUSE: Duration = Duration::from_millis(100);
const PAUSE_INTERVAL: Duration = Duration::from_millis(5);
/// With fewer cores, the idle threads have only background priority. Other processes easily saturate
/// so few, and a killed process keeps its ports until its starved threads have run. See
/// journal/starved-nodes.md.
const MIN_IDLE_POLICY_CORE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client waits for the result, or index lag depends on it.
    Foreground,
    /// Loading, calibration and training. The operating system prefers other threads.
    Background,
}

#[derive(Clone)]
pub struct Compute {
    pools: Option<Arc<Pools>>,
    job_delay: Option<Arc<JobDelay>>,
    /// Overrides the priority of every job.
    fixed_priority: Option<Priority>,
    /// While the [`PriorityBoost`] exists, every job has foreground priority.
    boost: Weak<()>,
}

/// See [`Compute::with_boost`].
#[derive(Default)]
pub struct PriorityBoost(Arc<()>);

/// Takes the simulated time of a job that has recorded this much work.
type JobDelay = dyn Fn(Priority, u64) -> BoxFuture<'static, ()> + Send + Sync;

struct Pools {
    foreground: WorkerPool,
    costly: WorkerPool,
    background: WorkerPool,
    idle: WorkerPool,
    disk: WorkerPool,
    /// The jobs that the idle threads have completed.
    idle_completed_count: AtomicU64,
    fallback_end: Mutex<Option<Instant>>,
    /// See [`Compute::pause_background_jobs`].
    pause_end: Mutex<Option<Instant>>,
}

impl Pools {
    fn wait_for_pause_end(&self) {
        for _ in 0..MAX_BACKGROUND_PAUSE.div_duration_f64(PAUSE_INTERVAL) as usize {
            if self.pause_end.lock().is_none_or(|end| end <= Instant::now()) {
                return;
            }
            std::thread::sleep(PAUSE_INTERVAL);
        }
    }

    fn extend_fallback(&self, duration: Duration) {
        let mut end = self.fallback_end.lock();
        *end = (*end).max(Some(Instant::now() + duration));
    }
}

impl Compute {
    /// Runs all work in the calling task, which keeps a simulation deterministic.
    pub fn inline() -> Self {
        Self { pools: None, job_delay: None, fixed_priority: None, boost: Weak::new() }
    }

    /// As [`Self::inline`], but a job returns only after `job_delay`, which gets its priority and
    /// what it has passed to [`crate::record_cpu_work`].
    pub fn simulated(
        job_delay: impl Fn(Priority, u64) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Self {
        Self { job_delay: Some(Arc::new(job_delay)), ..Self::inline() }
    }

    pub fn with_threads(thread_count: usize) -> Self {
        let lower_to_background = || lower_thread_priority(BACKGROUND_NICENESS);
        let foreground = WorkerPool::new("foreground", thread_count, || ());
        let costly =
            WorkerPool::new("costly", thread_count, || lower_thread_priority(COSTLY_NICENESS));
        let background = WorkerPool::new("background", thread_count, lower_to_background);
        let idle = WorkerPool::new("idle", thread_count, select_idle_policy);
        let disk = WorkerPool::new("disk", thread_count, lower_to_background);
        let (idle_completed_count, fallback_end, pause_end) = Default::default();
        let pools = Pools {
            foreground,
            costly,
            background,
            idle,
            disk,
            idle_completed_count,
            fallback_end,
            pause_end,
        };
        Self { pools: Some(Arc::new(pools)), ..Self::inline() }
    }

    /// Runs `job` once on each thread, when that has no other work.
    pub fn broadcast_job(&self, job: fn()) {
        if let Some(Pools { foreground, costly, background, idle, disk, .. }) =
            self.pools.as_deref()
        {
            for pool in [foreground, costly, background, idle, disk] {
                pool.broadcast_job(job);
            }
        }
    }

    /// Gives new threads to the pools whose jobs read the cache disk, because those reads hang.
    pub fn replace_threads(&self) -> Result<(), Error> {
        let Some(Pools { foreground, costly, background, idle, .. }) = self.pools.as_deref() else {
            return Ok(());
        };
        let result = [foreground, costly, background, idle]
            .into_iter()
            .try_for_each(WorkerPool::replace_threads);
        result.map_err(|error| Error::internal("cannot start compute threads").with_source(error))
    }

    /// The same pools, on which every job has `priority`.
    pub fn with_priority(&self, priority: Priority) -> Self {
        Self { fixed_priority: Some(priority), ..self.clone() }
    }

    /// The same pools, on which every job has foreground priority until `boost` is dropped.
    pub fn with_boost(&self, boost: &PriorityBoost) -> Self {
        Self { boost: Arc::downgrade(&boost.0), ..self.clone() }
    }

    fn is_boosted(&self) -> bool {
        self.boost.strong_count() > 0
    }

    /// The number of jobs of one priority that run at once.
    pub fn get_thread_count(&self) -> usize {
        self.pools.as_ref().map_or(1, |pools| pools.foreground.get_thread_count())
    }

    /// Runs `job` on a pool thread. The job is skipped if the future is dropped before it starts.
    pub async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let priority = match self.is_boosted() {
            true => Priority::Foreground,
            false => self.fixed_priority.unwrap_or(priority),
        };
        let Some(pools) = &self.pools else {
            let Some(job_delay) = &self.job_delay else { return job() };
            let (output, value_count) = measure_cpu_work(job);
            job_delay(priority, value_count).await;
            return output;
        };
        let (job, receiver) = attach_channel(job);
        match priority {
            Priority::Foreground => pools.foreground.spawn_fifo(job),
            Priority::Background => {
                let shared_pools = pools.clone();
                pools.background.spawn_fifo(move || {
                    shared_pools.wait_for_pause_end();
                    job();
                });
            }
        }
        unwrap_outcome(receiver.await)
    }

    /// Runs a job of a costly search on threads of their own, which the operating system preempts for those of other
    /// searches. So its length need not be known. See journal/search-scheduling.md.
    pub async fn run_costly<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pools) = &self.pools else { return self.run(Priority::Foreground, job).await };
        let (job, receiver) = attach_channel(job);
        pools.costly.spawn_fifo(job);
        unwrap_outcome(receiver.await)
    }

    /// Runs a job that changes files of the cache disk at background priority, on threads that no other work needs.
    pub async fn run_disk_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pools) = &self.pools else { return self.run(Priority::Background, job).await };
        let ((job, receiver), shared_pools) = (attach_channel(job), pools.clone());
        pools.disk.spawn_fifo(move || {
            shared_pools.wait_for_pause_end();
            job();
        });
        unwrap_outcome(receiver.await)
    }

    /// Makes `job` also return its CPU time. On a busy machine a background job's elapsed time is ten
    /// times that. Work that runs in the calling task counts as zero.
    pub fn add_timer<T, Job: FnOnce() -> T>(
        &self,
        job: Job,
    ) -> impl FnOnce() -> (T, Duration) + use<T, Job> {
        let read_time = if self.pools.is_some() { read_thread_cpu_time } else { Duration::default };
        move || {
            let start = read_time();
            (job(), read_time() - start)
        }
    }

    /// Keeps new jobs off the idle threads for a while. A job cannot leave such a thread, which gets
    /// 0.3% of a saturated core. See journal/busy-rebuild.md.
    pub fn report_saturation(&self) {
        self.pools.as_ref().inspect(|pools| pools.extend_fallback(STARVATION_INTERVAL));
    }

    /// Delays the background jobs that would start in the next milliseconds. They take a tenth of a contended core,
    /// which a node near its capacity needs to drain a backlog. See journal/search-scheduling.md.
    pub fn pause_background_jobs(&self) {
        if let Some(pools) = &self.pools {
            *pools.pause_end.lock() = Some(Instant::now() + PAUSE_INTERVAL);
        }
    }

    /// Runs a job of milliseconds on a core that no other thread of any process needs. If there is
    /// none, it runs at background priority. See journal/build-priority.md.
    pub async fn run_when_idle<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pools = self
            .pools
            .as_ref()
            .filter(|_| !self.is_boosted())
            .filter(|pools| pools.fallback_end.lock().is_none_or(|end| end <= Instant::now()));
        let Some(pools) = pools else { return self.run(Priority::Background, job).await };
        let (job, mut receiver) = attach_channel(job);
        let slot = Arc::new(Mutex::new(Some(job)));
        let (shared_slot, shared_pools) = (slot.clone(), pools.clone());
        pools.idle.spawn_fifo(move || {
            let job = shared_slot.lock().take();
            if let Some(job) = job {
                job();
                shared_pools.idle_completed_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        loop {
            let min_count =
                pools.idle_completed_count.load(Ordering::Relaxed) + MIN_COMPLETED_COUNT;
            if let Ok(outcome) = timeout(STARVATION_INTERVAL, &mut receiver).await {
                return unwrap_outcome(outcome);
            }
            if pools.idle_completed_count.load(Ordering::Relaxed) < min_count {
                pools.extend_fallback(FALLBACK_DURATION);
                // A starved thread that holds the lock is taking the job.
                if let Some(job) = slot.try_lock().and_then(|mut slot| slot.take()) {
                    pools.background.spawn_fifo(job);
                }
            }
        }
    }
}

type Outcome<T> = std::thread::Result<T>;

/// Returns a job that sends the outcome of `job`, or does nothing once the receiver is dropped.
fn attach_channel<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> (impl FnOnce() + Send + 'static, oneshot::Receiver<Outcome<T>>) {
    let (sender, receiver) = oneshot::channel();
    let job = move || {
        if !sender.is_closed() {
            sender.send(catch_unwind(AssertUnwindSafe(job))).ok();
        }
    };
    (job, receiver)
}

fn unwrap_outcome<T>(outcome: Result<Outcome<T>, oneshot::error::RecvError>) -> T {
    outcome.expect("the pool runs every job").unwrap_or_else(|panic| resume_unwind(panic))
}

fn read_thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.try_into().expect("CPU time is not negative")
}

/// Linux wakes other threads on the core of a `SCHED_IDLE` thread as if it were free, which it does
/// for no niceness. A failure leaves the background priority.
fn select_idle_policy() {
    lower_thread_priority(BACKGROUND_NICENESS);
    if std::thread::available_parallelism().is_ok_and(|it| it.get() < MIN_IDLE_POLICY_CORE_COUNT) {
        return;
    }
    // SAFETY: `sched_param` holds only integers, and the call only reads it.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

/// Only Linux has a niceness for each thread. A failure leaves the default priority.
fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        rustix::process::setpriority_process(None, niceness).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_thread_name() -> String {
        std::thread::current().name().unwrap_or_default().to_owned()
    }

    #[test]
    fn timed_job_reports_its_own_cpu_time() {
        const DURATION: Duration = Duration::from_millis(5);
        let spin = || {
            let end = read_thread_cpu_time() + DURATION;
            while read_thread_cpu_time() < end {}
        };
        assert!(Compute::with_threads(1).add_timer(spin)().1 >= DURATION);
        assert_eq!(Compute::inline().add_timer(spin)().1, Duration::ZERO);
    }

    #[tokio::test]
    async fn jobs_have_foreground_priority_until_the_boost_is_dropped() {
        let boost = PriorityBoost::default();
        let compute = Compute::with_threads(1).with_boost(&boost);
        assert_eq!(compute.run_when_idle(get_thread_name).await, "foreground");
        assert_eq!(compute.run(Priority::Background, get_thread_name).await, "foreground");
        drop(boost);
        assert_eq!(compute.run(Priority::Background, get_thread_name).await, "background");
    }

    #[tokio::test]
    async fn costly_job_occupies_no_foreground_thread() {
        let (compute, (sender, receiver)) = (Compute::with_threads(1), std::sync::mpsc::channel());
        let costly_job = compute.run_costly(move || receiver.recv().map(|()| get_thread_name()));
        let release = compute.run(Priority::Foreground, move || sender.send(()));
        assert_eq!(tokio::join!(biased; costly_job, release).0.unwrap(), "costly");
    }

    #[tokio::test]
    async fn pause_delays_a_background_job_by_a_bounded_time() {
        let (compute, started_at) = (Compute::with_threads(1), Instant::now());
        compute.pause_background_jobs();
        compute.run(Priority::Background, || ()).await;
        assert!(started_at.elapsed() >= PAUSE_INTERVAL);
        let pause_end = &compute.pools.as_ref().unwrap().pause_end;
        *pause_end.lock() = Some(started_at + Duration::from_secs(3600));
        compute.run(Priority::Background, || ()).await;
        assert!(started_at.elapsed() >= MAX_BACKGROUND_PAUSE);
    }

    #[tokio::test]
    async fn idle_work_moves_to_the_background_threads_when_starved() {
        let compute = Compute::with_threads(1);
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        compute.pools.as_ref().unwrap().idle.spawn_fifo(move || _ = receiver.recv());
        for _ in 0..2 {
            assert_eq!(compute.run_when_idle(get_thread_name).await, "background");
        }
        drop(sender);
    }
}
