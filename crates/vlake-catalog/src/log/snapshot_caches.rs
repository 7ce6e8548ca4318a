//! Bounds the tombstones and deleted positions of the replayed snapshots that all tables of a catalog keep.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};

use crate::Snapshot;
use crate::state::deleted_positions::DeletedPositions;
use crate::state::tombstones::Tombstones;

/// The replayed snapshots of one table. The least recently used is first.
pub(crate) type SnapshotCache = Mutex<VecDeque<Snapshot>>;

/// The caches that exceed their table's share of the memory.
#[derive(Default)]
pub(crate) struct LargeSnapshotCaches {
    /// The one with the latest replay is first.
    caches: Mutex<VecDeque<Weak<SnapshotCache>>>,
    /// See [`crate::Catalog::offer_spare_memory`].
    spare_bytes: AtomicUsize,
}

impl LargeSnapshotCaches {
    /// Makes `cache` the first one, and evicts as [`Self::evict_caches`] does.
    pub fn add_cache(&self, cache: &Arc<SnapshotCache>, capacity_bytes: usize) {
        let (mut caches, cache) = (self.caches.lock(), Arc::downgrade(cache));
        caches.retain(|other| !other.ptr_eq(&cache));
        caches.push_front(cache);
        self.evict_caches(caches, capacity_bytes);
    }

    /// Adds `spare_bytes` to `capacity_bytes`, in place of an earlier offer, unless no cache is large.
    /// Returns the accepted bytes.
    pub fn offer_spare_memory(&self, spare_bytes: usize, capacity_bytes: usize) -> usize {
        let mut caches = self.caches.lock();
        caches.retain(|cache| cache.upgrade().is_some_and(|cache| !cache.lock().is_empty()));
        let spare_bytes = if caches.is_empty() { 0 } else { spare_bytes };
        if self.spare_bytes.swap(spare_bytes, Ordering::Relaxed) > spare_bytes {
            self.evict_caches(caches, capacity_bytes);
        }
        spare_bytes
    }

    pub fn has_spare_memory(&self) -> bool {
        self.spare_bytes.load(Ordering::Relaxed) > 0
    }

    /// Empties those caches after the first that do not fit `capacity_bytes` and the spare memory together.
    /// The caller holds the lock of no cache.
    fn evict_caches(
        &self,
        caches: MutexGuard<'_, VecDeque<Weak<SnapshotCache>>>,
        capacity_bytes: usize,
    ) {
        let mut free_bytes = capacity_bytes + self.spare_bytes.load(Ordering::Relaxed);
        let (mut caches, mut evicted) = (caches, Vec::new());
        let first = caches.pop_front();
        caches.retain(|cache| {
            let Some(cache) = cache.upgrade() else { return false };
            let mut snapshots = cache.lock();
            match free_bytes.checked_sub(measure_distinct_bytes(&snapshots)) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => evicted.extend(snapshots.drain(..)),
            }
            !snapshots.is_empty()
        });
        first.into_iter().for_each(|first| caches.push_front(first));
        // Freeing a snapshot can take long, so it happens outside the lock.
        drop((caches, evicted));
    }
}

/// Whether the deletes of `snapshots` exceed `max_size_bytes`. The first sum is a cheap upper bound.
pub(crate) fn exceeds_size(snapshots: &VecDeque<Snapshot>, max_size_bytes: usize) -> bool {
    snapshots.iter().map(Snapshot::get_delete_size_bytes).sum::<usize>() > max_size_bytes
        && measure_distinct_bytes(snapshots) > max_size_bytes
}

fn measure_distinct_bytes(snapshots: &VecDeque<Snapshot>) -> usize {
    let states = snapshots.iter().map(Snapshot::get_state);
    Tombstones::measure_distinct_bytes(states.clone().map(|state| &state.tombstones))
        + DeletedPositions::measure_distinct_bytes(states.map(|state| &state.removals.rows))
}
