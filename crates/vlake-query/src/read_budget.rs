//! The memory for the buffers of cold reads.

use vlake_core::{MemoryBudget, Priority, Reservation};

/// Background work can be starved of CPU while it holds buffers. It therefore gets at most half of
/// the budget, and no request counts as more than the other half, so that a search never has to
/// wait for it.
pub(crate) struct ReadBudget {
    total: MemoryBudget,
    background_share: MemoryBudget,
}

impl ReadBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        // Whole KiB, because a budget rounds each request up to one.
        let half_bytes = (capacity_bytes / 2).next_multiple_of(1 << 10);
        Self {
            total: MemoryBudget::new(2 * half_bytes),
            background_share: MemoryBudget::new(half_bytes),
        }
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.total.get_capacity_bytes()
    }

    /// The bytes are reserved until the result is dropped.
    pub async fn reserve(&self, priority: Priority, size_bytes: usize) -> [Option<Reservation>; 2] {
        let size_bytes = size_bytes.min(self.background_share.get_capacity_bytes());
        let share = match priority {
            Priority::Background => Some(self.background_share.reserve(size_bytes).await),
            Priority::Foreground => None,
        };
        [share, Some(self.total.reserve(size_bytes).await)]
    }
}
