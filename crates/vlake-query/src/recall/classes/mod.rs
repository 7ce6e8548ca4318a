//! Learns the classes of a table's live traffic, and keeps them true. See journal/search-paths.md.
//!
//! Each coordinator reports samples of its searches to the table's calibrating node. There, the `learner` collects the
//! rejected queries in its `pool`, has the `measurer` find the recall of each `sample` of a stratum, and commits the
//! result (`stored`). The admitted queries go to the `audit`, which disables a stratum that has changed.

mod audit;
mod learner;
mod measurer;
mod pool;
mod sample;
mod schedule;
mod stored;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{Generation, LearnedClasses, Snapshot};
use vlake_cluster::Service;
use vlake_core::{Error, Result};
use vlake_index::Membership;

use self::learner::Learner;
use self::measurer::Measurer;
use self::sample::{MeasureCurve, Observe, Validate};
use self::schedule::Schedule;
use super::RecallMonitor;
use super::calibration::{call_calibrating_node, select_calibrating_nodes};
use super::tasks::register_task;
use crate::cache::hints::Origin;
use crate::cache::{IndexView, TableState};
use crate::fan_out::{LongService, Peers};
use crate::search::Searcher;
use crate::search::traffic::{LiveQuery, REPORT_INTERVAL, TrafficReport};

const REPORT_TRAFFIC: Service<(Origin, TrafficReport), ()> =
    Service::new("query.report_traffic.v2");
const MEASURE_CLASSES: LongService<(Origin, Generation), Option<LearnedClasses>> =
    Service::new("query.measure_classes.v1");
/// Returns the number of distinct queries that wait for more of their kind.
const LEARN_QUERIES: LongService<(Origin, Vec<LiveQuery>), usize> =
    Service::new("query.learn_queries.v1");

/// A node learns for this many tables, whose classes and queries take about one part in this many of the engine's memory.
/// A table that is evicted loads its classes again.
const MAX_TABLE_COUNT: usize = 16;
const MEMORY_DIVISOR: usize = 6;
/// One step of learning observes at most this many of the reported queries.
const MAX_STEP_QUERY_COUNT: usize = 3072;
/// Further reports are dropped while a table's learner is busy.
const MAX_WAITING_REPORT_COUNT: usize = 16;
/// A burst ends an interval early, but not before this.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after an urgent report, measurements have the priority of searches.
const URGENCY_DURATION: Duration = Duration::from_secs(3);

/// What a calibrating node holds for one table.
#[derive(Default)]
struct TableLearning {
    /// Held during each measurement and commit of the table's classes.
    learner: tokio::sync::Mutex<Learner>,
    inbox: Mutex<Inbox>,
    /// Ends the pause between two audits.
    burst_handled: tokio::sync::Notify,
}

#[derive(Default)]
struct Inbox {
    reports: Vec<TrafficReport>,
    /// The latest admitted queries of each stratum.
    audit_queries: BTreeMap<Membership, Vec<LiveQuery>>,
    is_learning: bool,
    is_auditing: bool,
    urgent_until: Option<Instant>,
    /// See [`TableLearning::start_full_measurement`].
    schedule: Weak<Schedule>,
    used_at: Option<Instant>,
    /// Of the learner, after its last step.
    size_bytes: usize,
}

impl TableLearning {
    /// Until the result is dropped, all of the learner's work is overdue while the measurement is behind it.
    fn start_full_measurement(&self) -> Arc<Schedule> {
        let mut inbox = self.inbox.lock();
        let schedule = inbox.schedule.upgrade().unwrap_or_else(|| Arc::new(Schedule::start()));
        inbox.schedule = Arc::downgrade(&schedule);
        schedule
    }

    fn record_measured_sample(&self) {
        self.inbox.lock().schedule.upgrade().inspect(|schedule| schedule.record_sample());
    }

    fn is_overdue(&self) -> bool {
        self.inbox.lock().schedule.upgrade().is_some_and(|schedule| schedule.is_overdue())
    }

    fn is_urgent(&self) -> bool {
        self.inbox.lock().urgent_until.is_some_and(|end| Instant::now() < end)
    }
}

/// By the table's uuid.
#[derive(Default)]
pub(super) struct Learners(Mutex<BTreeMap<u128, Arc<TableLearning>>>);

impl Learners {
    fn get_or_insert(&self, searcher: &Searcher, snapshot: &Snapshot) -> Arc<TableLearning> {
        let mut tables = self.0.lock();
        let learning = tables.entry(snapshot.get_uuid()).or_default().clone();
        learning.inbox.lock().used_at = Some(Instant::now());
        let size_bytes: usize = tables.values().map(|it| it.inbox.lock().size_bytes).sum();
        if tables.len() > MAX_TABLE_COUNT
            || size_bytes > searcher.resources.options.memory_bytes / MEMORY_DIVISOR
        {
            let others = tables.iter().filter(|(uuid, _)| **uuid != snapshot.get_uuid());
            let oldest =
                others.min_by_key(|(_, it)| it.inbox.lock().used_at).map(|(uuid, _)| *uuid);
            tables.retain(|uuid, _| Some(*uuid) != oldest);
        }
        learning
    }

    pub fn remove_table(&self, snapshot: &Snapshot) {
        self.0.lock().remove(&snapshot.get_uuid());
    }
}

/// A purge replaces the generation by one without classes: their queries may be the vectors of purged rows.
fn is_purging(snapshot: &Snapshot) -> bool {
    snapshot.get_purge().is_some_and(|purge| purge.indexed_snapshot.is_none())
}

/// Has the classes of `head` measured on the pending `generation`.
pub(crate) async fn request_class_measurement(
    peers: &Peers,
    head: &Snapshot,
    generation: &Generation,
) -> Result<Option<LearnedClasses>> {
    if is_purging(head) || head.get_generation().is_none_or(|it| it.calibration.classes.is_none()) {
        return Ok(None);
    }
    call_calibrating_node(peers, head, &MEASURE_CLASSES, (Origin::new(head), generation.clone()))
        .await
}

/// Returns when all that `queries` teach is committed. See [`LEARN_QUERIES`].
pub(crate) async fn request_learning(
    peers: &Peers,
    head: &Snapshot,
    queries: Vec<LiveQuery>,
) -> Result<usize> {
    call_calibrating_node(peers, head, &LEARN_QUERIES, (Origin::new(head), queries)).await
}

pub(super) fn register_services(monitor: &Arc<RecallMonitor>) {
    register_task::<Observe>(&monitor.searcher);
    register_task::<Validate>(&monitor.searcher);
    register_task::<MeasureCurve>(&monitor.searcher);
    let peers = &monitor.searcher.peers;
    peers.register_handler(&REPORT_TRAFFIC, monitor, RecallMonitor::accept_report);
    peers.register_long_handler(
        &MEASURE_CLASSES,
        monitor,
        RecallMonitor::measure_pending_generation,
    );
    peers.register_long_handler(&LEARN_QUERIES, monitor, RecallMonitor::learn_sample_queries);
}

impl RecallMonitor {
    pub(super) async fn run_traffic_reports(self: Arc<Self>) {
        let (peers, traffic) = (&self.searcher.peers, &self.searcher.traffic);
        let send_report = async |(table, report): (Arc<TableState>, TrafficReport)| {
            let head = table.handle.get_cached_head().ok()?;
            let member = select_calibrating_nodes(peers, &head).into_iter().next()?;
            let request = (Origin::new(&head), report);
            peers
                .cluster
                .call(&member.address, &REPORT_TRAFFIC, &request, REPORT_INTERVAL)
                .await
                .ok()
        };
        let mut started_at = None;
        loop {
            traffic.wait_for_searches().await;
            let interval_start = started_at
                .filter(|it: &Instant| it.elapsed() <= 2 * REPORT_INTERVAL)
                .unwrap_or_else(Instant::now);
            sleep(MIN_REPORT_INTERVAL).await;
            timeout(REPORT_INTERVAL - MIN_REPORT_INTERVAL, traffic.burst_found.notified())
                .await
                .ok();
            started_at = Some(Instant::now());
            // A lost report only delays the learning.
            let reports = Vec::from_iter(
                traffic.take_reports(interval_start.elapsed()).into_iter().map(send_report),
            );
            future::join_all(reports).await;
        }
    }

    async fn accept_report(
        self: Arc<Self>,
        (origin, report): (Origin, TrafficReport),
    ) -> Result<()> {
        let (table, view) = origin.load_head(&self.searcher.cache).await?;
        if is_purging(&view.snapshot) {
            return Ok(());
        }
        let (learning, resources) =
            (self.learners.get_or_insert(&self.searcher, &view.snapshot), &self.searcher.resources);
        let mut inbox = learning.inbox.lock();
        if report.is_urgent {
            inbox.urgent_until = Some(Instant::now() + URGENCY_DURATION);
        }
        inbox.audit_queries.extend(
            report.admitted_queries.iter().map(|(key, (_, queries))| (*key, queries.clone())),
        );
        if inbox.reports.len() < MAX_WAITING_REPORT_COUNT || !report.bursts.is_empty() {
            inbox.reports.truncate(MAX_WAITING_REPORT_COUNT);
            inbox.reports.push(report);
        }
        if !std::mem::replace(&mut inbox.is_learning, true) {
            resources
                .spawn_background(self.clone().process_reports(table.clone(), learning.clone()));
        }
        if !inbox.audit_queries.is_empty() && !std::mem::replace(&mut inbox.is_auditing, true) {
            resources.spawn_background(self.clone().run_audits(table, learning.clone()));
        }
        Ok(())
    }

    /// Runs until the inbox is empty.
    async fn process_reports(
        self: Arc<Self>,
        table: Arc<TableState>,
        learning: Arc<TableLearning>,
    ) {
        let mut has_changed = false;
        loop {
            let reports = {
                let mut inbox = learning.inbox.lock();
                inbox.is_learning = has_changed || !inbox.reports.is_empty();
                if !inbox.is_learning {
                    return;
                }
                std::mem::take(&mut inbox.reports)
            };
            has_changed = self.run_learning_step(&table, &learning, reports).await.unwrap_or_else(|error| {
                tracing::warn!(table = table.handle.get_name(), %error, "learning of query classes failed");
                false
            });
        }
    }

    /// Returns whether the classes have changed, so that a further step may be possible.
    async fn run_learning_step(
        &self,
        table: &Arc<TableState>,
        learning: &Arc<TableLearning>,
        reports: Vec<TrafficReport>,
    ) -> Result<bool> {
        let (mut learner, measurer) = self.lock_learner(table, learning).await?;
        let Some(measurer) = measurer else { return Ok(false) };
        let bursts = learner.record_shares(&reports);
        if !bursts.is_empty() {
            learner.handle_bursts(&measurer, bursts).await?;
            learning.burst_handled.notify_waiters();
            return Ok(true);
        }
        let mut queries = Vec::new();
        for TrafficReport { rejected_queries, admitted_queries, .. } in reports {
            queries.extend(rejected_queries);
            for (membership, (_, admitted)) in admitted_queries {
                queries.extend(admitted.into_iter().filter(|_| learner.lacks_samples(membership)));
            }
        }
        queries.truncate(MAX_STEP_QUERY_COUNT);
        learner.add_queries(&measurer, queries).await?;
        learner.enabled_stratum = None;
        let has_changed = learner.run_step(&measurer).await?;
        if let Some(membership) = learner.enabled_stratum {
            learner.audits.record_enabling(membership);
        }
        Ok(has_changed)
    }

    /// Returns the learner, which has the classes of the head, with a measurer if that head can learn. It waits for the
    /// publication of a generation on which the classes have been measured, because that would undo a change.
    async fn lock_learner<'a>(
        &self,
        table: &Arc<TableState>,
        learning: &'a Arc<TableLearning>,
    ) -> Result<(tokio::sync::MutexGuard<'a, Learner>, Option<Measurer>)> {
        const POLL_INTERVAL: Duration = Duration::from_millis(100);
        loop {
            let (mut learner, head) =
                (learning.learner.lock().await, table.handle.get_cached_head()?);
            if learner.awaits_publication(&head) {
                drop(learner);
                sleep(POLL_INTERVAL).await;
                continue;
            }
            let view = table.get_view(&self.searcher.cache, &head);
            let can_learn = !is_purging(&head) && table.handle.is_writable().await?;
            let Some(index) = view.index.clone().filter(|_| can_learn) else {
                return Ok((learner, None));
            };
            let measurer = Measurer {
                searcher: self.searcher.clone(),
                learning: learning.clone(),
                table: table.clone(),
                view,
                index,
            };
            learner.load_committed_classes(&measurer).await?;
            learning.inbox.lock().size_bytes = learner.estimate_size_bytes();
            let is_allowed = measurer.allows_calibrated_path().await?;
            return Ok((learner, is_allowed.then_some(measurer)));
        }
    }

    async fn learn_sample_queries(
        self: Arc<Self>,
        (origin, queries): (Origin, Vec<LiveQuery>),
    ) -> Result<usize> {
        /// A commit conflicts if a generation was published during its measurement.
        const MAX_CONFLICT_COUNT: usize = 3;
        let (table, view) = origin.load_head(&self.searcher.cache).await?;
        let (learning, mut queries, mut conflict_count) =
            (self.learners.get_or_insert(&self.searcher, &view.snapshot), queries, 0);
        drop(view);
        loop {
            let (mut learner, measurer) = self.lock_learner(&table, &learning).await?;
            let measurer = measurer.ok_or_else(|| {
                Error::invalid_argument(
                    "table has no calibrated path now: it lacks a current index, is read-only, or is being purged",
                )
            })?;
            learner.add_queries(&measurer, std::mem::take(&mut queries)).await?;
            match learner.run_step(&measurer).await {
                Ok(true) => {}
                Ok(false) => return Ok(learner.count_pending_queries()),
                Err(error)
                    if error.kind() == vlake_core::ErrorKind::Conflict
                        && conflict_count < MAX_CONFLICT_COUNT =>
                {
                    conflict_count += 1
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn measure_pending_generation(
        self: Arc<Self>,
        (origin, generation): (Origin, Generation),
    ) -> Result<Option<LearnedClasses>> {
        let (table, view) = origin.load_head(&self.searcher.cache).await?;
        let learning = self.learners.get_or_insert(&self.searcher, &view.snapshot);
        // It includes the wait for a step of the learner.
        let _measurement = learning.start_full_measurement();
        let (mut learner, Some(current)) = self.lock_learner(&table, &learning).await? else {
            return Ok(None);
        };
        let snapshot = current.view.snapshot.clone();
        let index =
            Arc::new(IndexView::new(&self.searcher.cache, &snapshot, Arc::new(generation), true));
        let pending = Measurer { index, ..current };
        match snapshot.get_build() {
            Some(build) if pending.allows_calibrated_path().await? => {
                learner.carry_to_build(&pending, build.id).await
            }
            _ => Ok(None),
        }
    }
}
