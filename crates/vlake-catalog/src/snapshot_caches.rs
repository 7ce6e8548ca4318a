//! Bounds the tombstones of the replayed snapshots that all tables of a catalog keep.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::Snapshot;
use crate::tombstones::Tombstones;

/// The replayed snapshots of one table. The least recently used is first.
pub(crate) type SnapshotCache = Mutex<VecDeque<Snapshot>>;

/// The caches that exceed their table's share of the memory. The one with the latest replay is first.
#[derive(Default)]
pub(crate) struct LargeSnapshotCaches(Mutex<VecDeque<Weak<SnapshotCache>>>);

impl LargeSnapshotCaches {
    /// Makes `cache` the first one, and empties those of the others that do not fit `capacity_bytes` together.
    /// The caller holds the lock of no cache.
    pub fn add_cache(&self, cache: &Arc<SnapshotCache>, capacity_bytes: usize) {
        let (mut caches, mut evicted) = (self.0.lock(), Vec::new());
        let mut free_bytes = capacity_bytes;
        caches.retain(|other| {
            let Some(other) = other.upgrade().filter(|other| !Arc::ptr_eq(other, cache)) else {
                return false;
            };
            let mut snapshots = other.lock();
            let size_bytes = measure_distinct_bytes(&snapshots);
            match free_bytes.checked_sub(size_bytes) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => evicted.extend(snapshots.drain(..)),
            }
            !snapshots.is_empty()
        });
        caches.push_front(Arc::downgrade(cache));
        // Freeing a snapshot can take long, so it happens outside the lock.
        drop((caches, evicted));
    }
}

/// Whether the tombstones of `snapshots` exceed `max_size_bytes`. The first sum is a cheap upper bound.
pub(crate) fn exceeds_size(snapshots: &VecDeque<Snapshot>, max_size_bytes: usize) -> bool {
    snapshots.iter().map(Snapshot::get_tombstone_size_bytes).sum::<usize>() > max_size_bytes
        && measure_distinct_bytes(snapshots) > max_size_bytes
}

fn measure_distinct_bytes(snapshots: &VecDeque<Snapshot>) -> usize {
    Tombstones::measure_distinct_bytes(snapshots.iter().map(|it| &it.get_state().tombstones))
}
