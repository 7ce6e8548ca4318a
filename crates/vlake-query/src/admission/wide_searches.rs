//! Bounds the memory of the searches that open more than `min_wide_cluster_count` clusters. Their state grows with
//! the table, beyond what the node allows for each search in flight.

use tokio::sync::Semaphore;
use vlake_core::{Error, MemoryBudget, Priority, Resource, Result};

/// A cluster's score, its probe, its masks and the priorities of its cells.
const STATE_BYTES_PER_CLUSTER: usize = 1 << 10;
/// More than the searches that one batch runs at once, so that it does not refuse itself.
const MAX_SEARCH_COUNT_PER_THREAD: usize = 8;

pub(crate) struct WideSearches {
    /// Apart for each priority, so that a client's search never waits for background work.
    foreground_budget: MemoryBudget,
    background_budget: MemoryBudget,
    /// Counts the foreground searches that run or wait.
    search_permits: Semaphore,
}

impl WideSearches {
    pub fn new(capacity_bytes: usize, thread_count: usize) -> Self {
        Self {
            foreground_budget: MemoryBudget::new(capacity_bytes),
            background_budget: MemoryBudget::new(capacity_bytes / 2),
            search_permits: Semaphore::new(MAX_SEARCH_COUNT_PER_THREAD * thread_count),
        }
    }

    /// Reserves the state for `cluster_count` clusters until the result is dropped. A search that exceeds the
    /// capacity runs alone. Only one that `may_shed` fails.
    pub async fn admit_search(
        &self,
        priority: Priority,
        may_shed: bool,
        cluster_count: usize,
    ) -> Result<impl Sized> {
        let (budget, permit) = match priority {
            Priority::Foreground => {
                (&self.foreground_budget, self.search_permits.try_acquire().ok())
            }
            Priority::Background => (&self.background_budget, None),
        };
        if may_shed && permit.is_none() {
            let message = format!(
                "search must open up to {cluster_count} clusters, and this node already has \
                 {MAX_SEARCH_COUNT_PER_THREAD} such searches for each thread"
            );
            return Err(Error::overloaded(Resource::Cpu, message));
        }
        Ok((permit, budget.reserve(cluster_count * STATE_BYTES_PER_CLUSTER).await))
    }
}
