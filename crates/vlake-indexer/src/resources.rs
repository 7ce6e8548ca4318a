//! The memory and CPU of indexing work.
//!
//! A task reserves its whole working set from a [`Lane`] before it starts and never reserves from
//! a lane again, so tasks cannot deadlock. It divides the reservation as follows:
//!
//! ```text
//! | buffer: a spill, or the read-ahead of a merge | jobs in flight | upload |
//! ```

use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use vlake_core::{Environment, MemoryBudget, Priority, Reservation, Result};
use vlake_storage::Store;

/// What an upload to S3 buffers.
const UPLOAD_SIZE_BYTES: usize = 24 << 20;
/// Below this size a task's reads and spills are too small to be efficient.
const MIN_TASK_SIZE_BYTES: usize = 80 << 20;
/// Above this size a task is no faster, and a crash loses more work.
const MAX_TASK_SIZE_BYTES: usize = 1 << 30;
/// Store requests that one task keeps in flight.
pub const REQUEST_CONCURRENCY: usize = 32;

/// The share of the node's budget for the work of one priority.
pub struct Lane {
    environment: Environment,
    store: Arc<dyn Store>,
    priority: Priority,
    budget: MemoryBudget,
}

impl Lane {
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        priority: Priority,
        capacity_bytes: usize,
    ) -> Self {
        Self { environment, store, priority, budget: MemoryBudget::new(capacity_bytes) }
    }

    /// A task spreads its jobs over all threads. Several run at once so that the serial part of
    /// one overlaps with the parallel parts of the others.
    pub fn get_task_concurrency(&self) -> usize {
        let useful_count = 2 + self.environment.compute().get_thread_count() / 4;
        (self.budget.get_capacity_bytes() / MIN_TASK_SIZE_BYTES).clamp(1, useful_count)
    }

    fn get_task_size_bytes(&self) -> usize {
        (self.budget.get_capacity_bytes() / self.get_task_concurrency()).min(MAX_TASK_SIZE_BYTES)
    }

    /// The size of [`Resources::buffer_size_bytes`] for a task with a large input.
    pub fn get_buffer_size_bytes(&self) -> usize {
        divide_reservation(self.get_task_size_bytes()).0
    }

    /// The rows that fit in one buffer, with room for their sort keys and for short string ids.
    pub fn get_spill_row_count(&self, entry_size_bytes: u64) -> u64 {
        (self.get_buffer_size_bytes() as u64 / (entry_size_bytes + 24)).max(1)
    }

    /// Waits for the memory of one task that reads about `input_size_bytes`.
    pub async fn reserve(&self, input_size_bytes: u64) -> Arc<Resources> {
        self.reserve_with_spill_store(input_size_bytes, self.store.clone()).await
    }

    pub async fn reserve_with_spill_store(
        &self,
        input_size_bytes: u64,
        spill_store: Arc<dyn Store>,
    ) -> Arc<Resources> {
        let input_size_bytes = usize::try_from(input_size_bytes).unwrap_or(usize::MAX);
        let size_bytes = input_size_bytes.saturating_mul(8).saturating_add(1 << 20);
        let size_bytes = size_bytes.min(self.get_task_size_bytes());
        let (buffer_size_bytes, job_size_bytes) = divide_reservation(size_bytes);
        Arc::new(Resources {
            _reservation: self.budget.reserve(size_bytes).await,
            environment: self.environment.clone(),
            store: self.store.clone(),
            spill_store,
            priority: self.priority,
            buffer_size_bytes,
            job_budget: MemoryBudget::new(job_size_bytes.max(1)),
        })
    }
}

/// Returns the sizes of the buffer and of the jobs in flight.
fn divide_reservation(size_bytes: usize) -> (usize, usize) {
    let available_bytes = size_bytes - UPLOAD_SIZE_BYTES.min(size_bytes / 3);
    (available_bytes / 2, available_bytes / 2)
}

/// What one task may use. The memory returns to the lane when the task's last job has ended.
pub struct Resources {
    _reservation: Reservation,
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    /// Holds block runs and samples. It is `store`, unless a rebuild keeps them in memory.
    pub spill_store: Arc<dyn Store>,
    priority: Priority,
    pub buffer_size_bytes: usize,
    job_budget: MemoryBudget,
}

/// Work that holds at most `size_bytes`, its output included.
pub struct Job<F> {
    pub size_bytes: usize,
    pub future: F,
}

impl Resources {
    /// The largest job that stays within the reservation.
    pub fn get_max_job_size_bytes(&self) -> usize {
        self.job_budget.get_capacity_bytes()
    }

    /// The size of job that leaves room for four.
    pub fn get_target_job_size_bytes(&self) -> usize {
        self.job_budget.get_capacity_bytes() / 4
    }

    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let resources = self.clone();
        let function = move || {
            let _resources = resources;
            function()
        };
        self.environment.compute().run(self.priority, function).await
    }

    /// Runs as many of `jobs` at once as fit in memory, and yields their outputs in order. Drop
    /// each output's reservation before polling for the next.
    pub fn run_jobs<T, F, S>(
        &self,
        jobs: S,
    ) -> impl Stream<Item = Result<(T, Reservation)>> + Send + use<T, F, S>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
        S: Stream<Item = Result<Job<F>>> + Send,
    {
        let concurrency = REQUEST_CONCURRENCY.max(self.environment.compute().get_thread_count());
        let (environment, budget) = (self.environment.clone(), self.job_budget.clone());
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
