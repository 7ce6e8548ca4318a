//! What a calibrating node holds for each of its tables, within one memory budget.
//!
//! Only a table's [`Learner`] is large, and only that is evicted. The evidence of its audits stays.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::Instant;
use vlake_catalog::Snapshot;
use vlake_core::SnapshotId;

use super::history::AuditHistory;
use super::learner::Learner;
use super::schedule::Schedule;
use crate::cache::TableState;
use crate::search::sampler::{PurgeEpoch, get_purge_epoch};
use crate::search::traffic::TrafficReport;

/// The learners take about one part in this many of the engine's memory.
const MEMORY_DIVISOR: usize = 6;
/// Live traffic evicts no learner sooner than this after it was loaded. Otherwise many busy tables would evict each
/// other's queries before any has enough.
const MIN_RESIDENCE_DURATION: Duration = Duration::from_secs(120);
/// A table without a learner is forgotten this long after its last report.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long a learner waits for the publication of a generation on which its classes were measured.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Of all tables: the urgent steps that run at once, and as many others.
const CONCURRENT_STEP_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct TableLearning {
    /// That of all its queries. It commits nothing in another one.
    pub purge_epoch: PurgeEpoch,
    /// Whether it learns the classes of a pending generation, so that its work must not wait for idle cores.
    pub delays_publication: bool,
    /// Held during each measurement and commit of the table's classes.
    pub learner: tokio::sync::Mutex<Learner>,
    pub inbox: Mutex<Inbox>,
    pub audits: Mutex<AuditHistory>,
}

#[derive(Default)]
pub(super) struct Inbox {
    pub table: Weak<TableState>,
    pub reports: Vec<TrafficReport>,
    pub is_learning: bool,
    pub urgent_until: Option<Instant>,
    pub overloaded_until: Option<Instant>,
    /// The build to which the classes were carried, and when.
    pub carried_build: Option<(SnapshotId, Instant)>,
    /// When each class last admitted a search, or else when it was first seen.
    pub class_used_at: BTreeMap<usize, Instant>,
    /// See [`TableLearning::start_full_measurement`].
    schedule: Weak<Schedule>,
    used_at: Option<Instant>,
    /// Of the learner. They are `None` and 0 while it is evicted.
    loaded_at: Option<Instant>,
    size_bytes: usize,
}

impl TableLearning {
    pub fn for_publication() -> Self {
        Self { delays_publication: true, ..Self::default() }
    }

    /// Until the result is dropped, all of the learner's work is overdue while the measurement is behind it.
    pub fn start_full_measurement(&self) -> Arc<Schedule> {
        let mut inbox = self.inbox.lock();
        let schedule = inbox.schedule.upgrade().unwrap_or_else(|| Arc::new(Schedule::start()));
        inbox.schedule = Arc::downgrade(&schedule);
        schedule
    }

    pub fn record_measured_sample(&self) {
        self.inbox.lock().schedule.upgrade().inspect(|schedule| schedule.record_sample());
    }

    pub fn is_overdue(&self) -> bool {
        self.inbox.lock().schedule.upgrade().is_some_and(|schedule| schedule.is_overdue())
    }

    pub fn is_urgent(&self) -> bool {
        self.inbox.lock().urgent_until.is_some_and(|end| Instant::now() < end)
    }

    /// Whether searches are refused until learning has made them cheap.
    pub fn is_overloaded(&self) -> bool {
        self.inbox.lock().overloaded_until.is_some_and(|end| Instant::now() < end)
    }

    /// Whether a publication would undo a change of the classes of `head`.
    pub fn awaits_publication(&self, head: &Snapshot) -> bool {
        self.inbox.lock().carried_build.is_some_and(|(build_id, carried_at)| {
            head.get_build().is_some_and(|build| build.id == build_id)
                && carried_at.elapsed() < PUBLICATION_TIMEOUT
        })
    }

    pub fn is_loaded(&self) -> bool {
        self.inbox.lock().loaded_at.is_some()
    }

    pub fn record_learner_size(&self, size_bytes: usize) {
        let mut inbox = self.inbox.lock();
        inbox.loaded_at.get_or_insert_with(Instant::now);
        inbox.size_bytes = size_bytes;
    }

    /// Does nothing while the learner is in use. It later loads its classes again.
    fn evict_learner(&self) {
        if let Ok(mut learner) = self.learner.try_lock() {
            *learner = Learner::default();
            let mut inbox = self.inbox.lock();
            (inbox.loaded_at, inbox.size_bytes) = (None, 0);
        }
    }
}

pub(in crate::recall) struct Learners {
    /// By the table's uuid.
    tables: Mutex<BTreeMap<u128, Arc<TableLearning>>>,
    max_size_bytes: usize,
    /// For the steps that are not urgent, and for those that are.
    step_permits: [Semaphore; 2],
    pub audit_query_added: Notify,
    /// Ends the pause between two audits.
    pub burst_handled: Notify,
}

impl Learners {
    pub fn new(engine_memory_bytes: usize) -> Self {
        Self {
            tables: Mutex::default(),
            max_size_bytes: engine_memory_bytes / MEMORY_DIVISOR,
            step_permits: [(); 2].map(|()| Semaphore::new(CONCURRENT_STEP_COUNT)),
            audit_query_added: Notify::new(),
            burst_handled: Notify::new(),
        }
    }

    pub(super) fn get_or_insert(
        &self,
        table: &Arc<TableState>,
        snapshot: &Snapshot,
    ) -> Arc<TableLearning> {
        let mut tables = self.tables.lock();
        tables.retain(|_, learning| {
            let inbox = learning.inbox.lock();
            inbox.loaded_at.is_some() || inbox.used_at.is_some_and(|it| it.elapsed() < IDLE_TIMEOUT)
        });
        let learning = tables.entry(snapshot.get_uuid()).or_default();
        let purge_epoch = get_purge_epoch(snapshot);
        if learning.purge_epoch < purge_epoch {
            *learning = Arc::new(TableLearning { purge_epoch, ..TableLearning::default() });
        }
        let learning = learning.clone();
        let mut inbox = learning.inbox.lock();
        (inbox.table, inbox.used_at) = (Arc::downgrade(table), Some(Instant::now()));
        drop(inbox);
        learning
    }

    pub(super) fn find_table(&self, table_uuid: u128) -> Option<Arc<TableLearning>> {
        self.tables.lock().get(&table_uuid).cloned()
    }

    pub(super) fn list_tables(&self) -> Vec<Arc<TableLearning>> {
        self.tables.lock().values().cloned().collect()
    }

    pub fn remove_table(&self, snapshot: &Snapshot) {
        self.tables.lock().remove(&snapshot.get_uuid());
    }

    pub async fn acquire_step_permit(&self, is_urgent: bool) -> SemaphorePermit<'_> {
        let permit = self.step_permits[usize::from(is_urgent)].acquire().await;
        permit.expect("the semaphore is never closed")
    }

    /// Evicts the oldest learners of tables other than `learning`, until all fit the budget. Returns whether they do.
    /// Only with `is_forced` does it evict those within [`MIN_RESIDENCE_DURATION`].
    pub(super) fn evict_other_learners(
        &self,
        learning: &Arc<TableLearning>,
        is_forced: bool,
    ) -> bool {
        let mut others = self.list_tables();
        others.retain(|other| !Arc::ptr_eq(other, learning) && other.is_loaded());
        others.sort_by_cached_key(|other| other.inbox.lock().loaded_at);
        let get_size_bytes = |learning: &Arc<TableLearning>| learning.inbox.lock().size_bytes;
        let mut other_bytes: usize = others.iter().map(get_size_bytes).sum();
        // A single learner may exceed the budget.
        let max_other_bytes = self.max_size_bytes.saturating_sub(get_size_bytes(learning));
        for other in &others {
            let loaded_at = other.inbox.lock().loaded_at;
            let is_old = loaded_at.is_some_and(|time| time.elapsed() >= MIN_RESIDENCE_DURATION);
            if other_bytes > max_other_bytes && (is_old || is_forced) {
                other_bytes = other_bytes.saturating_sub(get_size_bytes(other));
                other.evict_learner();
                other_bytes += get_size_bytes(other);
            }
        }
        other_bytes <= max_other_bytes
    }

    /// Call it after a step of `learning`, whose own learner is evicted if no other can be.
    pub(super) fn enforce_budget(&self, learning: &Arc<TableLearning>) {
        if !self.evict_other_learners(learning, false) {
            learning.evict_learner();
        }
    }
}
