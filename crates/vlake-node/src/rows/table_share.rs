//! Divides a resource among tables, so that those whose reads stall leave a part of it to the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Counts what the tables hold of a resource. It admits the first request of every table, so the resource needs its
/// own limit.
pub(super) struct SharedResource {
    capacity: usize,
    /// A table may hold this many times the amount that its request leaves free.
    max_held_ratio: usize,
    held_amount: Mutex<usize>,
    releases: Notify,
}

pub(super) struct TableShare {
    resource: Arc<SharedResource>,
    /// Changes under the lock of the resource's sum.
    held_amount: AtomicUsize,
    /// Only the first request of a table waits for releases.
    queue: tokio::sync::Mutex<()>,
}

pub(super) struct SharePermit {
    share: Arc<TableShare>,
    amount: usize,
}

impl SharedResource {
    pub fn new(capacity: usize, max_held_ratio: usize) -> Arc<Self> {
        let (held_amount, releases) = Default::default();
        Arc::new(Self { capacity, max_held_ratio, held_amount, releases })
    }

    pub fn create_share(self: &Arc<Self>) -> Arc<TableShare> {
        let (held_amount, queue) = Default::default();
        Arc::new(TableShare { resource: self.clone(), held_amount, queue })
    }
}

impl TableShare {
    pub async fn acquire_permit(self: &Arc<Self>, amount: usize) -> SharePermit {
        let amount = amount.min(self.resource.capacity);
        let _turn = self.queue.lock().await;
        loop {
            let release = self.resource.releases.notified();
            if self.try_add_amount(amount) {
                return SharePermit { share: self.clone(), amount };
            }
            release.await;
        }
    }

    fn try_add_amount(&self, amount: usize) -> bool {
        let SharedResource { capacity, max_held_ratio, held_amount, .. } = &*self.resource;
        let mut total_amount = held_amount.lock();
        let free_amount = capacity.saturating_sub(*total_amount + amount);
        let is_admitted = self.held_amount.load(Ordering::Relaxed) <= max_held_ratio * free_amount;
        if is_admitted {
            *total_amount += amount;
            self.held_amount.fetch_add(amount, Ordering::Relaxed);
        }
        is_admitted
    }
}

impl Drop for SharePermit {
    fn drop(&mut self) {
        let TableShare { resource, held_amount, .. } = &*self.share;
        let mut total_amount = resource.held_amount.lock();
        *total_amount -= self.amount;
        held_amount.fetch_sub(self.amount, Ordering::Relaxed);
        drop(total_amount);
        resource.releases.notify_waiters();
    }
}
