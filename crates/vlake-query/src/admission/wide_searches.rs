//! Bounds the memory of the searches that open more than `min_wide_cluster_count` clusters. Their state grows with
//! the table, beyond what the node allows for each search in flight.

use vlake_core::{MemoryBudget, Priority, Reservation};

/// A cluster's score, its probe, its masks and the priorities of its cells.
const STATE_BYTES_PER_CLUSTER: usize = 1 << 10;

pub(crate) struct WideSearches {
    /// Apart for each priority, so that a client's search never waits for background work.
    foreground_budget: MemoryBudget,
    background_budget: MemoryBudget,
    /// Of clients' calibrated searches. One conservative search of a very large table fills its budget for seconds.
    calibrated_budget: MemoryBudget,
}

impl WideSearches {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            foreground_budget: MemoryBudget::new(capacity_bytes - capacity_bytes / 4),
            calibrated_budget: MemoryBudget::new(capacity_bytes / 4),
            background_budget: MemoryBudget::new(capacity_bytes / 2),
        }
    }

    /// A search that exceeds the capacity runs alone.
    pub async fn reserve_state(
        &self,
        priority: Priority,
        cluster_count: usize,
        is_calibrated: bool,
    ) -> Reservation {
        let budget = match priority {
            Priority::Foreground if is_calibrated => &self.calibrated_budget,
            Priority::Foreground => &self.foreground_budget,
            Priority::Background => &self.background_budget,
        };
        budget.reserve(cluster_count * STATE_BYTES_PER_CLUSTER).await
    }
}
