//! Admits new searches: counts them, and passes them through the queues of the peers and the CPU.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::{Semaphore, SemaphorePermit};
use vlake_core::{Environment, Error, Resource, Result, SearchActivity, StartQueue};

use super::cpu_queue::CpuQueue;
use super::peer_limit::PeerLimit;
use crate::QueryOptions;

pub(crate) struct Admission {
    pub cpu_queue: CpuQueue,
    pub peer_limit: PeerLimit,
    peer_queue: StartQueue,
    running_count: AtomicUsize,
    max_running_count: usize,
    /// See [`Self::admit_full_scan`].
    full_scan_permits: Semaphore,
    pub activity: Arc<SearchActivity>,
}

/// Counts a search until it is dropped.
pub(crate) struct Permit<'a>(&'a Admission);

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.running_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Admission {
    pub fn new(environment: &Environment, options: &QueryOptions) -> Self {
        let compute = environment.get_compute().clone();
        let detector = options.create_delay_detector();
        Self {
            peer_queue: StartQueue::new(Resource::Peers, compute.get_thread_count(), detector),
            cpu_queue: CpuQueue::new(compute, options),
            // A search waits in the peers' queues twice: in its seed round and in the next.
            peer_limit: PeerLimit::new(options.max_queue_delay / 2),
            running_count: AtomicUsize::new(0),
            max_running_count: options.max_concurrent_query_count,
            full_scan_permits: Semaphore::new(
                options.max_concurrent_query_count.div_ceil(2).min(Semaphore::MAX_PERMITS),
            ),
            activity: environment.get_search_activity().clone(),
        }
    }

    pub fn check_capacity(&self) -> Result<()> {
        let max_count = self.max_running_count;
        if self.get_running_count() >= max_count {
            let message = format!("node already runs the {max_count} searches that fit its memory");
            return Err(Error::overloaded(Resource::Memory, message));
        }
        self.peer_queue.check_capacity()?;
        self.cpu_queue.check_capacity()
    }

    pub fn admit_query(&self) -> Result<Permit<'_>> {
        self.check_capacity()?;
        self.running_count.fetch_add(1, Ordering::Relaxed);
        self.activity.record_arrival();
        Ok(Permit(self))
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

    /// Waits until a search may start, and returns whether the CPU is saturated. Only one that `may_shed` fails.
    pub async fn wait_for_admission(&self, may_shed: bool) -> Result<bool> {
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

    pub fn get_running_count(&self) -> usize {
        self.running_count.load(Ordering::Relaxed)
    }

    /// Whether the owners, or the links to them, are out of capacity.
    pub fn are_peers_overloaded(&self) -> bool {
        !self.peer_queue.is_empty() || self.peer_limit.is_overloaded()
    }
}
