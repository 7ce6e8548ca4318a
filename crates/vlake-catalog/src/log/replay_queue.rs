//! Admits the replays of one table's earlier snapshots, as many at once as their tombstones allow.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OnceCell, OwnedMutexGuard, SetOnce};
use tokio::time::{Instant, timeout};
use vlake_core::{MemoryBudget, Result, SnapshotId};

use crate::Snapshot;

const MAX_CONCURRENT_REPLAY_COUNT: usize = 16;
/// After an inspection has held its lock for this long, it releases it before the next log entry.
const INSPECTION_TIME_SLICE: Duration = Duration::from_millis(250);
/// An inspection or an opening that has loaded no object for this long releases its lock, and queues again.
/// Twice this is within the deadline of a call that waits for the lock.
const STALL_TIMEOUT: Duration = Duration::from_millis(1200);

tokio::task_local! {
    /// Of the replay that the task is running.
    static REPLAY_USAGE: Arc<ReplayUsage>;
}

/// A lock's guard, and when it was acquired.
type TimedGuard = (OwnedMutexGuard<()>, Instant);

struct ReplayUsage {
    reserved_bytes: usize,
    loaded_bytes: AtomicUsize,
    overrun_lock: Arc<AsyncMutex<()>>,
    overrun_guard: Mutex<Arc<OnceCell<TimedGuard>>>,
    /// See [`yield_inspection_lock`]. `None` for a replay, which keeps what it has loaded.
    time_slice: Option<Duration>,
}

impl ReplayUsage {
    fn new(
        reserved_bytes: usize,
        overrun_lock: &Arc<AsyncMutex<()>>,
        time_slice: Option<Duration>,
    ) -> Arc<Self> {
        let (loaded_bytes, overrun_guard) = Default::default();
        let overrun_lock = overrun_lock.clone();
        Arc::new(Self { reserved_bytes, loaded_bytes, overrun_lock, overrun_guard, time_slice })
    }

    /// Runs `step`, but keeps the lock only while that makes progress, so a stalled table blocks no other one.
    async fn run_unless_stalled<T>(self: Arc<Self>, step: impl Future<Output = T>) -> T {
        let mut step = pin!(REPLAY_USAGE.scope(self.clone(), step));
        loop {
            let loaded_bytes = self.loaded_bytes.load(Ordering::Relaxed);
            if let Ok(output) = timeout(STALL_TIMEOUT, &mut step).await {
                return output;
            }
            let mut guard = self.overrun_guard.lock();
            if self.loaded_bytes.load(Ordering::Relaxed) == loaded_bytes
                && guard.get().is_some_and(|(_, time)| time.elapsed() >= STALL_TIMEOUT)
            {
                *guard = Arc::default();
            }
        }
    }
}

/// Counts an object that takes `size_bytes` when decoded against the task's replay, if it runs one. Beyond its
/// reservation, that replay waits until no other one exceeds its own.
pub(crate) async fn charge_replay(size_bytes: usize) {
    REPLAY_USAGE.try_with(|usage| usage.loaded_bytes.fetch_add(size_bytes, Ordering::Relaxed)).ok();
    wait_for_replay_memory(0).await;
}

/// Waits as [`charge_replay`] does, but before the load of objects whose `size_bytes` is known.
pub(crate) async fn wait_for_replay_memory(size_bytes: usize) {
    let Ok(usage) = REPLAY_USAGE.try_with(Arc::clone) else { return };
    if usage.loaded_bytes.load(Ordering::Relaxed) + size_bytes > usage.reserved_bytes {
        let guard = usage.overrun_guard.lock().clone();
        let acquire_lock = async || (usage.overrun_lock.clone().lock_owned().await, Instant::now());
        Box::pin(guard.get_or_init(acquire_lock)).await;
    }
}

/// If the task runs an inspection whose time slice has ended, releases its lock once all of `budget` is free.
/// The caller holds no reservation of `budget`, and each loaded log entry holds one until it is consumed.
pub(crate) async fn yield_inspection_lock(budget: &MemoryBudget) {
    let Ok(usage) = REPLAY_USAGE.try_with(Arc::clone) else { return };
    let held_duration = usage.overrun_guard.lock().get().map(|(_, time)| time.elapsed());
    if held_duration.zip(usage.time_slice).is_some_and(|(held, limit)| held >= limit) {
        drop(Box::pin(budget.reserve(budget.get_capacity_bytes())).await);
        usage.loaded_bytes.store(0, Ordering::Relaxed);
        *usage.overrun_guard.lock() = Arc::default();
    }
}

/// What the replays of all tables share. Small replays need none of it, and so never wait for another table.
#[derive(Clone)]
pub(crate) struct ReplayLimits {
    large_replay_budget: MemoryBudget,
    /// See [`charge_replay`].
    overrun_lock: Arc<AsyncMutex<()>>,
    /// The same for [`Self::run_inspection`], so that no search waits for it.
    inspection_lock: Arc<AsyncMutex<()>>,
    /// The same for [`Self::run_opening`].
    opening_lock: Arc<AsyncMutex<()>>,
}

impl ReplayLimits {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            large_replay_budget: MemoryBudget::new(capacity_bytes),
            overrun_lock: Arc::default(),
            inspection_lock: Arc::default(),
            opening_lock: Arc::default(),
        }
    }

    /// Runs a step of a listing or a verification. Of all tables' steps, one at a time may load more than a
    /// small replay does. `step` must not refresh a head, whose other readers would then wait too.
    pub async fn run_inspection<T>(&self, step: impl Future<Output = T>) -> T {
        let usage = ReplayUsage::new(
            self.get_small_size_bytes(),
            &self.inspection_lock,
            Some(INSPECTION_TIME_SLICE),
        );
        usage.run_unless_stalled(Box::pin(step)).await
    }

    /// Runs the first load of a table's head. One at a time may load more than a small replay does.
    pub async fn run_opening<T>(&self, load: impl Future<Output = T>) -> T {
        let usage = ReplayUsage::new(self.get_small_size_bytes(), &self.opening_lock, None);
        usage.run_unless_stalled(load).await
    }

    fn get_small_size_bytes(&self) -> usize {
        self.large_replay_budget.get_capacity_bytes() / MAX_CONCURRENT_REPLAY_COUNT
    }
}

pub(crate) struct ReplayQueue {
    budget: MemoryBudget,
    shared_limits: ReplayLimits,
    /// Is held while a replay waits for the budget, and throughout the first one.
    admission_lock: AsyncMutex<()>,
    /// The largest tombstones that a replay has returned.
    max_size_bytes: Mutex<Option<usize>>,
    snapshot_locks: Mutex<BTreeMap<SnapshotId, Weak<AsyncMutex<()>>>>,
    /// The snapshots that callers wait for. Any replay that passes one delivers it.
    deliveries: Mutex<BTreeMap<SnapshotId, Weak<SetOnce<Snapshot>>>>,
}

impl ReplayQueue {
    pub fn new(shared_limits: ReplayLimits) -> Self {
        let (admission_lock, max_size_bytes, snapshot_locks, deliveries) = Default::default();
        let budget = MemoryBudget::new(shared_limits.large_replay_budget.get_capacity_bytes());
        Self { budget, shared_limits, admission_lock, max_size_bytes, snapshot_locks, deliveries }
    }

    pub fn request_delivery(&self, id: SnapshotId) -> Arc<SetOnce<Snapshot>> {
        let mut deliveries = self.deliveries.lock();
        deliveries.retain(|_, delivery| delivery.strong_count() > 0);
        let delivery = deliveries.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        deliveries.insert(id, Arc::downgrade(&delivery));
        delivery
    }

    /// The last of `ids` for which a caller still waits.
    pub fn find_last_delivery(
        &self,
        ids: RangeInclusive<SnapshotId>,
    ) -> Option<(SnapshotId, Arc<SetOnce<Snapshot>>)> {
        let deliveries = self.deliveries.lock();
        let mut requested =
            deliveries.range(ids).rev().filter_map(|(id, it)| Some((*id, it.upgrade()?)));
        requested.find(|(_, delivery)| !delivery.initialized())
    }

    /// Makes the callers for one snapshot wait for the first, whose result they then find in the cache.
    pub async fn lock_snapshot(&self, id: SnapshotId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.snapshot_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(id, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// A snapshot's tombstones are unknown before its replay. So the first `replay` runs alone, and a
    /// later one reserves the largest size so far, or `head_size_bytes` if that is more.
    pub async fn run_replay(
        &self,
        head_size_bytes: usize,
        replay: impl Future<Output = Option<Result<Snapshot>>>,
    ) -> Option<Result<Snapshot>> {
        let guard = self.admission_lock.lock().await;
        let max_size_bytes = *self.max_size_bytes.lock();
        let min_size_bytes = self.budget.get_capacity_bytes() / MAX_CONCURRENT_REPLAY_COUNT;
        let size_bytes = max_size_bytes.unwrap_or(0).max(head_size_bytes).max(min_size_bytes);
        let _reservation = self.budget.reserve(size_bytes).await;
        let _shared_reservation = match size_bytes > min_size_bytes {
            true => Some(self.shared_limits.large_replay_budget.reserve(size_bytes).await),
            false => None,
        };
        let _guard = max_size_bytes.is_none().then_some(guard);
        let usage = ReplayUsage::new(size_bytes, &self.shared_limits.overrun_lock, None);
        let result = REPLAY_USAGE.scope(usage, replay).await;
        if let Some(Ok(snapshot)) = &result {
            let mut max_size_bytes = self.max_size_bytes.lock();
            *max_size_bytes = max_size_bytes.max(Some(snapshot.get_delete_size_bytes()));
        }
        result
    }
}
