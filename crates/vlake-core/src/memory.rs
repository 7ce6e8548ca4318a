//! A byte budget that large buffers draw on.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A semaphore acquires at most `u32::MAX` permits at once, so a permit stands for several bytes.
const BYTES_PER_PERMIT: usize = 1024;

#[derive(Clone, Debug)]
pub struct MemoryBudget {
    semaphore: Arc<Semaphore>,
    capacity_bytes: usize,
}

/// Returns its bytes to the budget when dropped.
#[derive(Debug)]
pub struct Reservation {
    _permit: OwnedSemaphorePermit,
}

impl MemoryBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let semaphore = Arc::new(Semaphore::new(count_permits(capacity_bytes) as usize));
        Self { semaphore, capacity_bytes }
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Waits, first come first served, until `size_bytes` are free. A request above the capacity
    /// waits for the whole budget. A task that reserves while it holds a reservation can deadlock.
    pub async fn reserve(&self, size_bytes: usize) -> Reservation {
        let permit_count = count_permits(size_bytes.min(self.capacity_bytes));
        let permit = self.semaphore.clone().acquire_many_owned(permit_count).await;
        Reservation { _permit: permit.expect("the semaphore is never closed") }
    }

    pub fn try_reserve(&self, size_bytes: usize) -> Option<Reservation> {
        let permit = self.semaphore.clone().try_acquire_many_owned(count_permits(size_bytes));
        Some(Reservation { _permit: permit.ok()? })
    }
}

fn count_permits(size_bytes: usize) -> u32 {
    u32::try_from(size_bytes.div_ceil(BYTES_PER_PERMIT)).unwrap_or(u32::MAX)
}
