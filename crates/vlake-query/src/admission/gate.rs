//! Admits new searches: counts them, and passes them through the queues of the peers and the CPU.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use vlake_core::{Environment, Error, Resource, Result, SearchActivity, StartQueue};

use super::batch_schedule::BatchSchedule;
use super::cost_budget::CostBudget;
use super::cpu_queue::CpuQueue;
use super::peer_limit::PeerLimit;
use crate::QueryOptions;

/// Searches that take longer than this are stalled: it is twice the 99th percentile of a read from S3.
const MAX_USUAL_LATENCY: Duration = Duration::from_millis(200);

pub(crate) struct Admission {
    pub cost_budget: CostBudget,
    pub cpu_queue: CpuQueue,
    pub peer_limit: PeerLimit,
    peer_queue: StartQueue,
    batch_schedule: BatchSchedule,
    running_count: AtomicUsize,
    max_running_count: usize,
    started_at: Instant,
    /// The sum of the running searches' arrival times since `started_at`. It wraps around.
    arrival_micros: AtomicU64,
    /// Of the search that has ended last.
    last_latency_micros: AtomicU64,
    /// See [`Self::admit_full_scan`].
    full_scan_permits: Semaphore,
    pub activity: Arc<SearchActivity>,
}

/// Counts a search until it is dropped.
pub(crate) struct Permit<'a> {
    admission: &'a Admission,
    arrival_micros: u64,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let Self { admission, arrival_micros } = *self;
        admission.running_count.fetch_sub(1, Ordering::Relaxed);
        admission.arrival_micros.fetch_sub(arrival_micros, Ordering::Relaxed);
        let latency_micros = admission.read_clock_micros().saturating_sub(arrival_micros);
        admission.last_latency_micros.store(latency_micros, Ordering::Relaxed);
        admission.batch_schedule.record_search(Duration::from_micros(latency_micros));
    }
}

impl Admission {
    pub fn new(environment: &Environment, options: &QueryOptions) -> Self {
        let compute = environment.get_compute().clone();
        let (detector, thread_count) =
            (options.create_delay_detector(), compute.get_thread_count());
        Self {
            cost_budget: CostBudget::new(options, thread_count),
            peer_queue: StartQueue::new(Resource::Peers, thread_count, detector),
            cpu_queue: CpuQueue::new(compute, options),
            // A search waits in the peers' queues twice: in its seed round and in the next.
            peer_limit: PeerLimit::new(options.max_queue_delay / 2, thread_count),
            batch_schedule: BatchSchedule::new(options.max_batch_delay),
            running_count: AtomicUsize::new(0),
            max_running_count: options.max_concurrent_query_count,
            started_at: Instant::now(),
            arrival_micros: AtomicU64::new(0),
            last_latency_micros: AtomicU64::new(0),
            full_scan_permits: Semaphore::new(
                options.max_concurrent_query_count.div_ceil(2).min(Semaphore::MAX_PERMITS),
            ),
            activity: environment.get_search_activity().clone(),
        }
    }

    pub fn check_capacity(&self) -> Result<()> {
        if self.get_running_count() >= self.max_running_count {
            return Err(self.create_limit_refusal());
        }
        self.peer_queue.check_capacity()?;
        self.cpu_queue.check_capacity()
    }

    /// More memory helps only if the running searches take their usual time. Otherwise this names what they wait for.
    fn create_limit_refusal(&self) -> Error {
        let count = self.get_running_count().max(1) as u64;
        let age_sum_micros = (count.wrapping_mul(self.read_clock_micros()))
            .wrapping_sub(self.arrival_micros.load(Ordering::Relaxed));
        // A concurrent arrival or end can make the sum wrong by a whole uptime, and so change one label.
        let mean_age_micros = (age_sum_micros as i64).max(0) as u64 / count;
        let latency_micros = mean_age_micros.max(self.last_latency_micros.load(Ordering::Relaxed));
        let max_count = self.max_running_count;
        if max_count == 0 || Duration::from_micros(latency_micros) <= MAX_USUAL_LATENCY {
            let message = format!("node already runs the {max_count} searches that fit its memory");
            return Error::overloaded(Resource::Memory, message);
        }
        let resource = self.find_shortage().unwrap_or(Resource::Store);
        let message = format!(
            "node already runs its limit of {max_count} searches, which wait {} ms for the {}",
            latency_micros / 1000,
            resource.get_label()
        );
        Error::overloaded(resource, message)
    }

    /// The peers or the CPU, if searches queue for them.
    pub fn find_shortage(&self) -> Option<Resource> {
        let lacks_cpu = self.cpu_queue.has_backlog();
        let lacks_peers = self.are_peers_overloaded();
        lacks_peers.then_some(Resource::Peers).or(lacks_cpu.then_some(Resource::Cpu))
    }

    fn read_clock_micros(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    pub fn admit_query(&self) -> Result<Permit<'_>> {
        self.check_capacity()?;
        self.running_count.fetch_add(1, Ordering::Relaxed);
        let arrival_micros = self.read_clock_micros();
        self.arrival_micros.fetch_add(arrival_micros, Ordering::Relaxed);
        self.activity.record_arrival();
        Ok(Permit { admission: self, arrival_micros })
    }

    /// Admits a running search that reads all data files. Those take at most half of `max_running_count`,
    /// however slowly the store serves them.
    pub fn admit_full_scan(&self) -> Result<SemaphorePermit<'_>> {
        self.full_scan_permits.try_acquire().map_err(|_| {
            let message = format!(
                "searches with exact or a filter that the index lacks read all data files, and \
                 already take half of the {} that fit this node's memory",
                self.max_running_count
            );
            Error::overloaded(Resource::Store, message)
        })
    }

    /// Waits until a search may start. Only one that `may_shed` fails.
    pub async fn wait_for_admission(&self, may_shed: bool) -> Result<()> {
        if !self.peer_queue.is_empty() || self.peer_limit.is_full() {
            let has_capacity = async {
                self.peer_limit.wait_for_capacity().await;
                // The search before this one takes its permit meanwhile.
                tokio::task::yield_now().await;
            };
            self.peer_queue.wait_for_turn(may_shed, has_capacity).await?;
        }
        self.cpu_queue.wait_for_admission(may_shed).await
    }

    /// See [`BatchSchedule::select_send_time`].
    pub(super) fn select_send_time(&self, started_at: Instant) -> Option<Instant> {
        self.batch_schedule.select_send_time(started_at, self.get_running_count())
    }

    pub fn get_running_count(&self) -> usize {
        self.running_count.load(Ordering::Relaxed)
    }

    /// Whether the owners, or the links to them, are out of capacity.
    fn are_peers_overloaded(&self) -> bool {
        !self.peer_queue.is_empty() || self.peer_limit.is_overloaded()
    }
}
