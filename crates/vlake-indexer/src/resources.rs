//! The memory and CPU of indexing work.
//!
//! A task reserves its whole working set from a [`ResourcePool`] before it starts and never reserves from
//! a pool again, so tasks cannot deadlock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::future::RemoteHandle;
use futures::{Stream, TryStreamExt};
use vlake_catalog::ObjectRef;
use vlake_core::{Environment, MemoryBudget, Priority, Reservation, Result};
use vlake_storage::{Store, Upload};

use crate::rebuild::Activity;
use crate::task_memory::TaskMemory;

/// Below this size, without its upload, a task's reads and spills are too small to be efficient.
const MIN_TASK_SIZE_BYTES: usize = 56 << 20;
/// Tasks that only overlap their uploads are added while each keeps this size. Smaller ones would
/// write more spills, and need a merge pass sooner.
const MIN_OVERLAPPED_TASK_SIZE_BYTES: usize = 192 << 20;
/// One upload to S3 carries about half of what a thread produces. See journal/build-overlap.md.
const UPLOADS_PER_THREAD: usize = 2;
/// The parts that an upload has in flight take this share of a task, up to the size below.
const UPLOAD_MEMORY_DIVISOR: usize = 8;
const MAX_UPLOAD_SIZE_BYTES: usize = 128 << 20;
/// Above this size a task is no faster, unless it is part of a large shuffle, and a crash loses more work.
const MAX_TASK_SIZE_BYTES: usize = 1 << 30;
/// A pool holds at least this many [`LargeTasks`], so that one computes while another uploads.
const MIN_LARGE_TASK_COUNT: usize = 2;
/// The row jobs of a task are small enough that this many fit in its memory at once.
const MIN_JOB_COUNT: usize = 6;
/// Smaller jobs read the blocks at their ends again, and route too few rows together.
const MIN_JOB_SIZE_BYTES: usize = 8 << 20;
/// A job also waits for its read and for the jobs before it.
const JOBS_PER_THREAD: usize = 2;
/// Spills in memory take at most three quarters of a pool's capacity beyond this size.
const MIN_TASK_CAPACITY_BYTES: usize = 512 << 20;
/// Verifying and parsing this many bytes takes about 50 µs.
const MAX_INLINE_SIZE_BYTES: usize = 512 << 10;
/// The most store requests or jobs that one task keeps in flight. Its memory and the node's store
/// limiter often allow fewer.
pub const REQUEST_CONCURRENCY: usize = 128;
/// The merges of a node have this many bytes of reads in flight for each thread, and a read counts at least
/// [`MIN_READ_COST_BYTES`]. Each has a connection, and a merge of 1,000 runs would start 2,000 at once.
const THREAD_READ_SIZE_BYTES: usize = 16 << 20;
const MIN_READ_COST_BYTES: usize = 1 << 20;
/// Fewer threads count as this many, because small merges wait mostly for the store's latency.
const MIN_READ_THREAD_COUNT: usize = 4;

/// A division of a pool into tasks that have more memory than its ordinary ones. See journal/shuffle-sizing.md.
#[derive(Clone, Copy, Debug)]
pub struct LargeTasks {
    /// The tasks that fit in the pool at once.
    pub count: usize,
    /// What the held memory leaves of each task's reservation.
    usable_size_bytes: usize,
}

/// The share of the node's budget for the work of one priority.
pub struct ResourcePool {
    environment: Environment,
    pub store: Arc<dyn Store>,
    priority: Priority,
    budget: MemoryBudget,
    /// The part of `budget` that samples and spills in memory may take from the tasks.
    spill_budget: MemoryBudget,
    /// See [`Resources::reserve_threads`].
    encoding_budget: MemoryBudget,
    /// See [`Resources::read_run`].
    read_budget: MemoryBudget,
    /// The sum of all [`HeldMemory`].
    held_size_bytes: Arc<AtomicUsize>,
}

impl ResourcePool {
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        priority: Priority,
        capacity_bytes: usize,
    ) -> Self {
        let spill_capacity_bytes = capacity_bytes.saturating_sub(MIN_TASK_CAPACITY_BYTES) / 4 * 3;
        let thread_count = environment.get_compute().get_thread_count().max(MIN_READ_THREAD_COUNT);
        let mut pool = Self {
            read_budget: MemoryBudget::new(thread_count * THREAD_READ_SIZE_BYTES),
            environment,
            store,
            priority,
            budget: MemoryBudget::new(capacity_bytes),
            spill_budget: MemoryBudget::new(spill_capacity_bytes),
            encoding_budget: MemoryBudget::new(capacity_bytes),
            held_size_bytes: Arc::default(),
        };
        pool.encoding_budget =
            MemoryBudget::new(pool.get_computing_task_count() * pool.get_task_size_bytes());
        pool
    }

    /// This many tasks keep all threads busy.
    fn get_computing_task_count(&self) -> usize {
        2 + self.environment.get_compute().get_thread_count() / 4
    }

    /// A task spreads its jobs over all threads. Several run at once so that the serial part of
    /// one overlaps with the parallel parts of the others. A task has one upload, which is slower
    /// than a thread on an object store, so spare memory goes to further tasks.
    pub fn get_task_concurrency(&self) -> usize {
        let thread_count = self.environment.get_compute().get_thread_count();
        let capacity_bytes = self.budget.get_capacity_bytes();
        let useful_count = (capacity_bytes / MIN_OVERLAPPED_TASK_SIZE_BYTES)
            .min(UPLOADS_PER_THREAD * thread_count)
            .max(self.get_computing_task_count());
        let min_size_bytes = MIN_TASK_SIZE_BYTES + get_min_upload_size_bytes(&*self.store);
        (capacity_bytes / min_size_bytes).clamp(1, useful_count)
    }

    fn get_task_size_bytes(&self) -> usize {
        (self.budget.get_capacity_bytes() / self.get_task_concurrency())
            .min(MAX_TASK_SIZE_BYTES)
            .min(self.get_min_task_capacity_bytes())
    }

    /// What the largest spills leave to the tasks.
    fn get_min_task_capacity_bytes(&self) -> usize {
        self.budget.get_capacity_bytes() - self.get_spill_capacity_bytes()
    }

    /// The memory of a task with a large input.
    pub fn get_task_memory(&self) -> TaskMemory {
        self.subtract_upload(self.get_usable_task_size_bytes())
    }

    /// The memory of the largest task that [`Self::plan_large_tasks`] allows.
    pub fn get_max_task_memory(&self) -> TaskMemory {
        let tasks = self.plan_large_tasks(TaskMemory { size_bytes: usize::MAX });
        tasks.map_or(self.get_task_memory(), |tasks| self.subtract_upload(tasks.usable_size_bytes))
    }

    /// Divides the pool into tasks that have `memory`, or as much of it as fits. `None` if an ordinary task has that.
    pub fn plan_large_tasks(&self, memory: TaskMemory) -> Option<LargeTasks> {
        let (capacity_bytes, mut max_count) =
            (self.budget.get_capacity_bytes(), self.get_task_concurrency());
        // Such tasks are long, and no idle node can take over those that wait here for their turn.
        if memory.size_bytes > MAX_TASK_SIZE_BYTES {
            max_count = max_count.min(self.get_computing_task_count());
        }
        let free_bytes =
            capacity_bytes.saturating_sub(self.held_size_bytes.load(Ordering::Relaxed));
        let upload_size_bytes =
            self.clamp_upload_size(memory.size_bytes.div_ceil(UPLOAD_MEMORY_DIVISOR - 1));
        let count = (free_bytes / memory.size_bytes.saturating_add(upload_size_bytes).max(1))
            .clamp(MIN_LARGE_TASK_COUNT.min(max_count), max_count);
        let usable_size_bytes = free_bytes / count;
        let is_larger = memory > self.get_task_memory()
            && usable_size_bytes > self.get_usable_task_size_bytes();
        is_larger.then_some(LargeTasks { count, usable_size_bytes })
    }

    /// What the held memory leaves of a task's reservation: at least a quarter.
    fn get_usable_task_size_bytes(&self) -> usize {
        let held_size_bytes = self.held_size_bytes.load(Ordering::Relaxed);
        let size_bytes = self.get_task_size_bytes();
        // The tasks that run beside the largest spills must make room for all of it.
        let capacity_bytes = self.get_min_task_capacity_bytes();
        let task_count = (capacity_bytes / size_bytes.max(1)).clamp(1, self.get_task_concurrency());
        (capacity_bytes.saturating_sub(held_size_bytes) / task_count)
            .clamp(size_bytes / 4, size_bytes)
    }

    pub fn get_spill_capacity_bytes(&self) -> usize {
        self.spill_budget.get_capacity_bytes()
    }

    /// Waits until tasks have released `size_bytes`. `None` if the spills do not fit in memory.
    pub async fn reserve_spills(&self, size_bytes: u64) -> Option<SpillReservation> {
        let size_bytes = usize::try_from(size_bytes).ok()?;
        Some([self.spill_budget.try_reserve(size_bytes)?, self.budget.reserve(size_bytes).await])
    }

    /// Counts `size_bytes` that are already allocated, such as tombstones, against later tasks.
    pub fn hold_memory(&self, size_bytes: usize) -> HeldMemory {
        self.held_size_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        HeldMemory { total_size_bytes: self.held_size_bytes.clone(), size_bytes }
    }

    /// The most held memory for which the tasks make room.
    pub fn get_max_held_size_bytes(&self) -> usize {
        self.budget.get_capacity_bytes() / 4 * 3
    }

    fn clamp_upload_size(&self, size_bytes: usize) -> usize {
        size_bytes.min(MAX_UPLOAD_SIZE_BYTES).max(get_min_upload_size_bytes(&*self.store))
    }

    /// A small task writes too little to fill the upload's buffer.
    fn subtract_upload(&self, size_bytes: usize) -> TaskMemory {
        let upload_size_bytes =
            self.clamp_upload_size(size_bytes / UPLOAD_MEMORY_DIVISOR).min(size_bytes / 3);
        TaskMemory { size_bytes: size_bytes - upload_size_bytes }
    }

    /// Waits for the memory of one task that reads about `input_size_bytes`.
    pub async fn reserve(&self, input_size_bytes: u64) -> Arc<Resources> {
        self.reserve_for_build(input_size_bytes, self.store.clone(), Activity::default()).await
    }

    /// The task records its jobs in `activity`.
    pub async fn reserve_for_build(
        &self,
        input_size_bytes: u64,
        spill_store: Arc<dyn Store>,
        activity: Activity,
    ) -> Arc<Resources> {
        let input_size_bytes = usize::try_from(input_size_bytes).unwrap_or(usize::MAX);
        let size_bytes = input_size_bytes.saturating_mul(16).saturating_add(1 << 20);
        let size_bytes = size_bytes.min(self.get_task_size_bytes());
        let reservations = vec![self.budget.reserve(size_bytes).await];
        let usable_size_bytes = size_bytes.min(self.get_usable_task_size_bytes());
        let resources = self.create_resources(reservations, usable_size_bytes, activity);
        Arc::new(Resources { encoding_size_bytes: size_bytes, spill_store, ..resources })
    }

    /// Waits for the memory of one of `tasks`. The caller must not hold a [`SpillReservation`].
    pub async fn reserve_large_task(
        &self,
        tasks: LargeTasks,
        activity: Activity,
    ) -> Arc<Resources> {
        // Spills in memory can leave less than the task needs. If it then waited in the queue of `budget`, it would
        // block the tasks of the build that has those spills.
        let reserve_share =
            async |budget: &MemoryBudget| budget.reserve(divide_budget(budget, tasks.count)).await;
        let reservations =
            vec![reserve_share(&self.spill_budget).await, reserve_share(&self.budget).await];
        let job_count = JOBS_PER_THREAD * self.environment.get_compute().get_thread_count();
        // Half of the tasks encode while the others upload, unless the jobs of so few would be too small.
        let memory_bytes = self.subtract_upload(tasks.usable_size_bytes).get_row_job_size_bytes();
        let computing_count = (job_count * MIN_JOB_SIZE_BYTES)
            .div_ceil(memory_bytes.max(1))
            .clamp(tasks.count / 2, tasks.count)
            .min(self.get_computing_task_count());
        Arc::new(Resources {
            encoding_size_bytes: divide_budget(&self.encoding_budget, computing_count),
            min_job_count: job_count.div_ceil(computing_count).max(MIN_JOB_COUNT),
            ..self.create_resources(reservations, tasks.usable_size_bytes, activity)
        })
    }

    fn create_resources(
        &self,
        reservations: Vec<Reservation>,
        usable_size_bytes: usize,
        activity: Activity,
    ) -> Resources {
        let memory = self.subtract_upload(usable_size_bytes);
        Resources {
            _reservations: reservations,
            encoding_size_bytes: usable_size_bytes,
            upload_size_bytes: usable_size_bytes - memory.size_bytes,
            min_job_count: MIN_JOB_COUNT,
            encoding_budget: self.encoding_budget.clone(),
            read_budget: self.read_budget.clone(),
            environment: self.environment.clone(),
            store: self.store.clone(),
            spill_store: self.store.clone(),
            activity,
            priority: self.priority,
            memory,
        }
    }
}

/// The size of which `count` reservations fit in `budget`. It rounds each up to a whole KiB.
fn divide_budget(budget: &MemoryBudget, count: usize) -> usize {
    budget.get_capacity_bytes() / count / 1024 * 1024
}

/// Two parts in flight, and one that is being filled.
fn get_min_upload_size_bytes(store: &dyn Store) -> usize {
    3 * store.get_min_part_size_bytes()
}

pub type SpillReservation = [Reservation; 2];

pub struct HeldMemory {
    total_size_bytes: Arc<AtomicUsize>,
    size_bytes: usize,
}

impl Drop for HeldMemory {
    fn drop(&mut self) {
        self.total_size_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

/// What one task may use. The memory returns to the pool when the task's last job has ended.
pub struct Resources {
    _reservations: Vec<Reservation>,
    /// What the task takes of `encoding_budget`.
    encoding_size_bytes: usize,
    upload_size_bytes: usize,
    /// This many row jobs at once keep the task's share of the threads busy.
    pub min_job_count: usize,
    encoding_budget: MemoryBudget,
    read_budget: MemoryBudget,
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    /// Holds block runs and samples. It is `store`, unless a rebuild keeps them in memory.
    pub spill_store: Arc<dyn Store>,
    activity: Activity,
    priority: Priority,
    pub memory: TaskMemory,
}

/// Work that holds at most `size_bytes`, its output included.
pub struct Job<F> {
    pub size_bytes: usize,
    pub future: F,
}

impl Resources {
    /// Waits until few other tasks fill their buffers. Tasks that all shared the threads would end together, and
    /// then upload together while the threads are idle. Drop the result before the upload.
    pub async fn reserve_threads(&self) -> Reservation {
        self.encoding_budget.reserve(self.encoding_size_bytes).await
    }

    /// Reads `range` of an input of a merge, when the node has few such reads in flight. The read is a task, because
    /// it would keep its turn while a buffered stream is not polled.
    pub fn read_run(
        &self,
        store: &Arc<dyn Store>,
        path: &Arc<str>,
        range: Range<u64>,
    ) -> RemoteHandle<Result<Bytes>> {
        let (budget, store, path) = (self.read_budget.clone(), store.clone(), path.clone());
        let cost_bytes = (range.end.saturating_sub(range.start) as usize).max(MIN_READ_COST_BYTES);
        self.environment.spawn_scoped(async move {
            let _turn = budget.reserve(cost_bytes).await;
            vlake_storage::read_envelopes(&*store, &path, range).await
        })
    }

    pub fn create_upload(&self, store: &Arc<dyn Store>, path: &str) -> Upload {
        Upload::new(&self.environment, store.clone(), path, self.upload_size_bytes)
    }

    /// Stores the concatenation of `pieces`, which may exceed what one request to S3 can carry.
    pub async fn write_object(
        &self,
        path: Arc<str>,
        pieces: impl IntoIterator<Item = Bytes>,
    ) -> Result<ObjectRef> {
        let (mut upload, mut size_bytes) = (self.create_upload(&self.store, &path), 0);
        for piece in pieces {
            size_bytes += piece.len() as u64;
            upload.write(piece).await?;
        }
        upload.finish().await?;
        Ok(ObjectRef { path, size_bytes })
    }

    /// For a job of milliseconds. Background work yields to every other thread of the machine.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if self.priority == Priority::Foreground {
            return self.compute_long(function).await;
        }
        self.environment.get_compute().run_when_idle(self.attach_reservation(function)).await
    }

    /// For a job that passes once over `size_bytes`. A short one runs in the calling task, because a
    /// change of threads would cost more.
    pub async fn compute_unless_small<T: Send + 'static>(
        self: &Arc<Self>,
        size_bytes: usize,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if size_bytes <= MAX_INLINE_SIZE_BYTES { function() } else { self.compute(function).await }
    }

    /// For a job that would take minutes if it began on an idle core and then lost it.
    pub async fn compute_long<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.environment.get_compute().run(self.priority, self.attach_reservation(function)).await
    }

    fn attach_reservation<T, F: FnOnce() -> T>(
        self: &Arc<Self>,
        function: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let resources = self.clone();
        move || {
            let output = function();
            resources.activity.record_job();
            output
        }
    }

    /// Runs as many of `jobs` at once as fit in `capacity_bytes`, and yields their outputs in
    /// order. Drop each output's reservation before polling for the next.
    pub fn run_jobs<T, F, S>(
        &self,
        capacity_bytes: usize,
        jobs: S,
    ) -> impl Stream<Item = Result<(T, Reservation)>> + Send + use<T, F, S>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
        S: Stream<Item = Result<Job<F>>> + Send,
    {
        let concurrency =
            REQUEST_CONCURRENCY.max(self.environment.get_compute().get_thread_count());
        let (environment, budget) = (self.environment.clone(), MemoryBudget::new(capacity_bytes));
        let started_jobs = jobs.and_then(move |job| {
            let (environment, budget) = (environment.clone(), budget.clone());
            async move {
                let reservation = budget.reserve(job.size_bytes).await;
                Ok(environment.spawn_scoped(async move { Ok((job.future.await?, reservation)) }))
            }
        });
        started_jobs.try_buffered(concurrency)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use vlake_storage::MemoryStore;

    use super::*;

    #[tokio::test]
    async fn held_memory_shrinks_tasks_by_up_to_three_quarters() {
        let store = Arc::new(MemoryStore::new());
        let pool =
            ResourcePool::new(Environment::for_test(0), store, Priority::Background, 240 << 20);
        let measure_task = async || {
            let resources = pool.reserve(u64::MAX).await;
            (resources.memory.size_bytes + resources.upload_size_bytes) >> 20
        };
        let held = pool.hold_memory(40 << 20);
        assert_eq!(measure_task().await, 100);
        let excess = pool.hold_memory(1 << 30);
        assert_eq!(measure_task().await, 30);
        drop((held, excess));
        assert_eq!(measure_task().await, 120);
    }

    #[tokio::test]
    async fn large_tasks_divide_the_free_memory_and_block_no_build_with_spills_in_memory() {
        let (environment, store) = (Environment::for_system(8), Arc::new(MemoryStore::new()));
        let pool = ResourcePool::new(environment, store, Priority::Background, 2240 << 20);
        let _held = pool.hold_memory(440 << 20);
        assert!(pool.plan_large_tasks(pool.get_task_memory()).is_none());
        for (size_bytes, expected_count) in [(300 << 20, 5), (1 << 40, 2)] {
            let memory = TaskMemory { size_bytes };
            let tasks = pool.plan_large_tasks(memory).unwrap();
            let reserve = || pool.reserve_large_task(tasks, Activity::default());
            let running = Vec::from_iter(std::iter::from_fn(|| reserve().now_or_never()));
            assert_eq!([running.len(), tasks.count], [expected_count; 2]);
            assert!(running[0].memory >= memory.min(pool.get_max_task_memory()));
            let task_size_bytes = running[0].memory.size_bytes + running[0].upload_size_bytes;
            assert_eq!(expected_count * task_size_bytes, 1800 << 20);
            let turns = running.iter().map_while(|task| task.reserve_threads().now_or_never());
            assert_eq!(Vec::from_iter(turns).len(), expected_count / 2);
            drop(running);

            let spills = pool.reserve_spills(pool.get_spill_capacity_bytes() as u64).await;
            let mut waiting_task = std::pin::pin!(reserve());
            assert!(waiting_task.as_mut().now_or_never().is_none());
            assert!(pool.reserve(u64::MAX).now_or_never().is_some());
            drop(spills);
            assert!(waiting_task.now_or_never().is_some());
        }
    }

    #[tokio::test]
    async fn tasks_use_the_memory_that_no_spills_take() {
        for (thread_count, expected_counts) in [(1, [2, 1]), (4, [8, 3])] {
            let (environment, store) =
                (Environment::for_system(thread_count), Arc::new(MemoryStore::new()));
            let pool = ResourcePool::new(environment, store, Priority::Background, 2 << 30);
            let count_tasks = || {
                let tasks = std::iter::from_fn(|| pool.reserve(u64::MAX).now_or_never());
                tasks.collect::<Vec<_>>().len()
            };
            let initial_count = count_tasks();
            let _spills = pool.reserve_spills(pool.get_spill_capacity_bytes() as u64).await;
            assert_eq!([initial_count, count_tasks()], expected_counts);
            assert!(pool.reserve_spills(1).await.is_none());
        }
    }
}
