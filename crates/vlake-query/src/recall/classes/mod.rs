//! Learns the classes of a table's live traffic, and keeps them true. See journal/search-paths.md.
//!
//! Each coordinator reports samples of its searches to the table's calibrating node, which has its state in `learners`.
//! There, the `learner` collects queries in its `pool`, has the `measurer` find the recall of each `sample` of a stratum,
//! derives its effort (`measured`), and commits the result (`stored`). The admitted queries also go to the `audit`, whose
//! `history` leads to `corrections`, which stay in memory on a `read_only` table. A generation that can keep no classes learns its `first_classes` before its publication.

mod admitted_samples;
mod audit;
mod corrections;
mod first_classes;
mod history;
mod learner;
mod learners;
mod margin;
mod measured;
mod measurer;
mod pool;
mod read_only;
mod sample;
mod schedule;
mod stored;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use vlake_api::ClassAudit;
use vlake_catalog::{Generation, LearnedClasses, Snapshot};
use vlake_cluster::Service;
use vlake_core::{Error, Result};

use self::learner::{Learner, QuerySource};
pub(super) use self::learners::Learners;
use self::learners::TableLearning;
use self::measured::MeasuredClasses;
use self::measurer::Measurer;
use self::read_only::EncodedCorrection;
use self::sample::{MeasureCurve, Observe, Validate};
use self::stored::{copy_classes, read_classes, write_classes};
use super::RecallMonitor;
use super::calibration::{call_calibrating_node, select_calibrating_nodes};
use super::tasks::{count_query_nodes, register_task};
use crate::cache::hints::Origin;
use crate::cache::{IndexView, TableState};
use crate::fan_out::{LongService, Peers};
use crate::search::Searcher;
use crate::search::sampler::{PurgeEpoch, get_purge_epoch, is_purging};
use crate::search::traffic::{LiveQuery, MAX_REJECTED_QUERY_COUNT, REPORT_INTERVAL, TrafficReport};

const REPORT_TRAFFIC: Service<(Origin, TrafficReport), Option<EncodedCorrection>> =
    Service::new("query.report_traffic.v4");
const MEASURE_CLASSES: LongService<PendingGeneration, Option<LearnedClasses>> =
    Service::new("query.measure_classes.v2");
/// Returns the number of distinct queries that wait for more of their kind.
const LEARN_QUERIES: LongService<(Origin, PurgeEpoch, Vec<LiveQuery>), usize> =
    Service::new("query.learn_queries.v1");
/// Takes a table's uuid, and returns the audits of its classes by their indexes.
const GET_AUDITS: Service<u128, BTreeMap<usize, ClassAudit>> = Service::new("query.get_audits.v1");
const GET_AUDITS_TIMEOUT: Duration = Duration::from_millis(250);

/// One step of learning observes at most this many of the reported queries. Further reports are dropped while it waits.
const MAX_STEP_QUERY_COUNT: usize = 3072;
const MAX_WAITING_REPORT_COUNT: usize = 16;
/// A burst ends an interval early, but not before this.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after an urgent report, measurements have the priority of searches.
const URGENCY_DURATION: Duration = Duration::from_secs(3);
/// After this long, which includes any wait for the learner, a generation is published with the curves of the last one.
const CARRY_TIMEOUT: Duration = Duration::from_secs(90);
/// On a new generation, for a stratum whose samples are no evidence.
const NEW_GENERATION_EFFORT_FACTOR: f32 = 1.25;

/// With the path of a sample of its rows, if it is large.
type PendingGeneration = (Origin, Generation, Option<Arc<str>>);

/// Has the classes of `head` measured on the pending `generation`. If no node can, the result has them unmeasured, because
/// a generation without classes has only conservative searches.
pub(crate) async fn request_class_measurement(
    searcher: &Searcher,
    head: &Snapshot,
    generation: &Generation,
    row_sample_path: Option<Arc<str>>,
) -> Result<Option<LearnedClasses>> {
    let classes = head.get_generation().and_then(|it| it.calibration.classes.as_ref());
    if classes.is_none() && row_sample_path.is_none() {
        return Ok(None);
    }
    let request = (Origin::new(head), generation.clone(), row_sample_path);
    let result = call_calibrating_node(&searcher.peers, head, &MEASURE_CLASSES, request).await;
    let can_copy = !is_purging(head) && !generation.calibration.misses_target();
    match (result, classes.zip(head.get_build()).filter(|_| can_copy)) {
        (Err(error), Some((classes, build))) => {
            let table = head.get_table_name();
            tracing::warn!(table, %error, "query classes are measured after the publication");
            let create_path = |kind| head.create_build_path(build.id, kind);
            copy_classes(&**searcher.cache.loader.get_store(), classes, create_path).await.map(Some)
        }
        (result, _) => result,
    }
}

/// Returns when all that `queries` teach is committed. See [`LEARN_QUERIES`].
pub(crate) async fn request_learning(
    peers: &Peers,
    head: &Snapshot,
    queries: Vec<LiveQuery>,
) -> Result<usize> {
    call_calibrating_node(
        peers,
        head,
        &LEARN_QUERIES,
        (Origin::new(head), get_purge_epoch(head), queries),
    )
    .await
}

/// The result is empty if the table's calibrating node does not answer in time.
pub(crate) async fn request_audits(peers: &Peers, head: &Snapshot) -> BTreeMap<usize, ClassAudit> {
    let Some(member) = select_calibrating_nodes(peers, head).into_iter().next() else {
        return BTreeMap::new();
    };
    let table_uuid = head.get_uuid();
    let call = peers.cluster.call(&member.address, &GET_AUDITS, &table_uuid, GET_AUDITS_TIMEOUT);
    call.await.unwrap_or_default()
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
    peers.register_handler(&GET_AUDITS, monitor, |monitor, table_uuid| async move {
        let learning = monitor.learners.find_table(table_uuid);
        Ok(learning.map(|it| it.audits.lock().summarize_classes()).unwrap_or_default())
    });
}

impl RecallMonitor {
    pub(super) async fn run_traffic_reports(self: Arc<Self>) {
        let (peers, traffic) = (&self.searcher.peers, &self.searcher.traffic);
        let send_report = async |(table, mut report): (Arc<TableState>, TrafficReport)| {
            let head = table.handle.get_cached_head().ok()?;
            let member = select_calibrating_nodes(peers, &head).into_iter().next()?;
            if is_purging(&head) {
                // A purge samples all searches of all nodes, for as long as its rebuild takes.
                let max_count =
                    MAX_REJECTED_QUERY_COUNT.div_ceil(count_query_nodes(&self.searcher));
                report.rejected_queries.truncate(max_count);
            }
            let get_index = || table.get_head_view(&self.searcher.cache)?.index.clone();
            report.correction_hash =
                get_index().and_then(|index| index.get_corrected_classes()).map(|it| it.hash);
            let request = (Origin::new(&head), report);
            let call =
                peers.cluster.call(&member.address, &REPORT_TRAFFIC, &request, REPORT_INTERVAL);
            let correction = call.await.ok()??;
            self.apply_correction(&*get_index()?, correction).await.ok()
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
    ) -> Result<Option<EncodedCorrection>> {
        let (table, view) = origin.load_head(&self.searcher.cache).await?;
        let learning = self.learners.get_or_insert(&table, &view.snapshot);
        if report.purge_epoch != learning.purge_epoch {
            return Ok(None);
        }
        if is_purging(&view.snapshot) {
            self.record_purge_queries(&learning, report.rejected_queries);
            return Ok(None);
        }
        let correction =
            self.encode_correction(view.index.as_deref(), report.correction_hash).await;
        learning.audits.lock().record_report(&report);
        self.learners.audit_query_added.notify_one();
        // A table that only has new queries waits until its learner fits the budget.
        let needs_step = !report.bursts.is_empty()
            || view.index.as_ref().is_some_and(|index| index.unmeasured_change.needs_measurement)
            || learning.is_loaded()
            || self.learners.evict_other_learners(&learning, false);
        let mut inbox = learning.inbox.lock();
        let used_classes = report.admitted_queries.keys().map(|it| (it.class, Instant::now()));
        inbox.class_used_at.extend(used_classes);
        if report.is_urgent {
            inbox.urgent_until = Some(Instant::now() + URGENCY_DURATION);
        }
        if report.is_overloaded {
            inbox.overloaded_until = inbox.urgent_until;
        }
        let waiting_count: usize = inbox.reports.iter().map(|it| it.rejected_queries.len()).sum();
        let has_room =
            inbox.reports.len() < MAX_WAITING_REPORT_COUNT && waiting_count < MAX_STEP_QUERY_COUNT;
        if needs_step && (has_room || !report.bursts.is_empty()) {
            inbox.reports.truncate(MAX_WAITING_REPORT_COUNT);
            inbox.reports.push(report);
            if !std::mem::replace(&mut inbox.is_learning, true) {
                let process = self.clone().process_reports(table, learning.clone());
                self.searcher.resources.spawn_background(process);
            }
        }
        Ok(correction)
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
            self.learners.enforce_budget(&learning);
        }
    }

    /// Returns whether the classes have changed, so that a further step may be possible.
    async fn run_learning_step(
        &self,
        table: &Arc<TableState>,
        learning: &Arc<TableLearning>,
        reports: Vec<TrafficReport>,
    ) -> Result<bool> {
        let (mut learner, Some(measurer)) = self.lock_learner(table, learning).await? else {
            return Ok(false);
        };
        if learner.commit_local_corrections(&measurer).await? {
            return Ok(true);
        }
        let bursts = learner.record_shares(&reports);
        if !bursts.is_empty() {
            learner.handle_bursts(&measurer, bursts).await?;
            self.learners.burst_handled.notify_waiters();
            return Ok(true);
        }
        let mut queries = learner.select_needed_queries(reports);
        queries.truncate(MAX_STEP_QUERY_COUNT);
        // A correction or a publication must not wait for the steps of other tables.
        drop((learner, measurer));
        let _permit = self.learners.acquire_step_permit(learning.is_urgent()).await;
        let (mut learner, Some(measurer)) = self.try_lock_learner(table, learning).await? else {
            return Ok(false);
        };
        let has_changed = learner.measure_changed_index(&measurer).await?;
        learner.add_samples(&measurer, queries).await?;
        Ok(has_changed || learner.run_step(&measurer, QuerySource::LiveSearches).await?)
    }

    /// As [`Self::try_lock_learner`], but waits for the publication of a generation on which the classes have been measured.
    async fn lock_learner<'a>(
        &self,
        table: &Arc<TableState>,
        learning: &'a Arc<TableLearning>,
    ) -> Result<(tokio::sync::MutexGuard<'a, Learner>, Option<Measurer>)> {
        const POLL_INTERVAL: Duration = Duration::from_millis(100);
        loop {
            let learner = learning.learner.lock().await;
            let head = table.handle.get_cached_head()?;
            if !learning.awaits_publication(&head) {
                return self.load_learner(table, learning, learner, &head).await;
            }
            drop(learner);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the learner, which has the classes of the head, with a measurer if that head can learn. It has none while
    /// a publication would undo a change.
    async fn try_lock_learner<'a>(
        &self,
        table: &Arc<TableState>,
        learning: &'a Arc<TableLearning>,
    ) -> Result<(tokio::sync::MutexGuard<'a, Learner>, Option<Measurer>)> {
        let learner = learning.learner.lock().await;
        let head = table.handle.get_cached_head()?;
        match learning.awaits_publication(&head) {
            true => Ok((learner, None)),
            false => self.load_learner(table, learning, learner, &head).await,
        }
    }

    async fn load_learner<'a>(
        &self,
        table: &Arc<TableState>,
        learning: &Arc<TableLearning>,
        mut learner: tokio::sync::MutexGuard<'a, Learner>,
        head: &Snapshot,
    ) -> Result<(tokio::sync::MutexGuard<'a, Learner>, Option<Measurer>)> {
        let Some(measurer) = self.create_measurer(table, learning, head).await? else {
            return Ok((learner, None));
        };
        learner.load_committed_classes(&measurer).await?;
        learning.record_learner_size(learner.estimate_size_bytes());
        let is_allowed = measurer.allows_calibrated_path().await?;
        Ok((learner, is_allowed.then_some(measurer)))
    }

    /// Returns `None` if `head` has no index, or cannot commit classes.
    async fn create_measurer(
        &self,
        table: &Arc<TableState>,
        learning: &Arc<TableLearning>,
        head: &Snapshot,
    ) -> Result<Option<Measurer>> {
        let can_learn = !is_purging(head)
            && get_purge_epoch(head) == learning.purge_epoch
            && table.handle.is_writable().await?;
        let view = table.get_view(&self.searcher.cache, head);
        Ok(view.index.clone().filter(|_| can_learn).map(|index| Measurer {
            searcher: self.searcher.clone(),
            learning: learning.clone(),
            table: table.clone(),
            view,
            index,
        }))
    }

    async fn learn_sample_queries(
        self: Arc<Self>,
        (origin, purge_epoch, queries): (Origin, PurgeEpoch, Vec<LiveQuery>),
    ) -> Result<usize> {
        /// A commit conflicts if a generation was published during its measurement.
        const MAX_CONFLICT_COUNT: usize = 3;
        let (table, view) = origin.load_head(&self.searcher.cache).await?;
        let (learning, mut queries, mut conflict_count) =
            (self.learners.get_or_insert(&table, &view.snapshot), queries, 0);
        drop(view);
        loop {
            let (mut learner, measurer) = self.lock_learner(&table, &learning).await?;
            let measurer = measurer.filter(|_| purge_epoch == learning.purge_epoch).ok_or_else(|| {
                Error::invalid_argument(
                    "table has no calibrated path now: it lacks a current index, is read-only, or is being purged",
                )
            })?;
            let run_step = async {
                let has_changed = learner.measure_changed_index(&measurer).await?;
                learner.add_request_queries(&measurer, std::mem::take(&mut queries)).await?;
                self.learners.evict_other_learners(&learning, true);
                Result::<_>::Ok(
                    has_changed
                        || learner.run_step(&measurer, QuerySource::CalibrateRequest).await?
                        || learner.check_admitted_samples(&measurer).await?,
                )
            };
            match run_step.await {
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

    /// Measures all samples on the `generation` of the current build, or else learns new classes there, and stores them.
    async fn measure_pending_generation(
        self: Arc<Self>,
        (origin, generation, row_sample_path): PendingGeneration,
    ) -> Result<Option<LearnedClasses>> {
        let (table, view) = origin.load_head(&self.searcher.cache).await?;
        let learning = self.learners.get_or_insert(&table, &view.snapshot);
        drop(view);
        // It includes the wait for a step of the learner.
        let (_schedule, deadline) =
            (learning.start_full_measurement(), Instant::now() + CARRY_TIMEOUT);
        let mut learner = timeout_at(deadline, learning.learner.lock()).await.ok();
        let (cache, head) = (&self.searcher.cache, table.handle.get_cached_head()?);
        let build = head.get_build().filter(|_| get_purge_epoch(&head) == learning.purge_epoch);
        let Some(build) = build else { return Ok(None) };
        let pending = Measurer {
            searcher: self.searcher.clone(),
            learning: learning.clone(),
            view: table.get_view(cache, &head),
            table: table.clone(),
            index: Arc::new(IndexView::new(cache, &head, Arc::new(generation), true)),
        };
        if !pending.allows_calibrated_path().await? {
            return Ok(None);
        }
        let mut measured = match self.create_measurer(&table, &learning, &head).await? {
            Some(current) => {
                carry_classes(learner.as_deref_mut(), &current, &pending, deadline).await?
            }
            None => MeasuredClasses::default(),
        };
        if measured.classes.classes.is_empty() {
            let queries = learner.iter().flat_map(|it| &it.purge_queries).cloned().collect();
            measured = self.learn_first_classes(&pending, queries, row_sample_path, deadline).await;
        }
        if measured.classes.classes.is_empty() {
            return Ok(None);
        }
        let classes =
            write_classes(&pending, &measured, |kind| head.create_build_path(build.id, kind))
                .await?;
        learning.inbox.lock().carried_build = Some((build.id, Instant::now()));
        drop(learner);
        self.learners.enforce_budget(&learning);
        Ok(Some(classes))
    }
}

/// Returns the classes of `current` for `pending`. They are unmeasured without a `learner`, or after `deadline`.
async fn carry_classes(
    learner: Option<&mut Learner>,
    current: &Measurer,
    pending: &Measurer,
    deadline: Instant,
) -> Result<MeasuredClasses> {
    if !current.allows_calibrated_path().await? {
        return Ok(MeasuredClasses::default());
    }
    let effort_factor =
        NEW_GENERATION_EFFORT_FACTOR * current.index.unmeasured_change.effort_factor;
    let measure_samples = async {
        let learner = learner?;
        learner.load_committed_classes(current).await.ok()?;
        current.learning.record_learner_size(learner.estimate_size_bytes());
        learner.measure_stored_samples(pending, effort_factor).await.ok()
    };
    if let Ok(Some(measured)) = timeout_at(deadline, measure_samples).await {
        return Ok(measured);
    }
    let table = current.table.handle.get_name();
    tracing::warn!(table, "query classes are measured after the publication");
    Ok(MeasuredClasses { index_state: None, ..read_classes(current).await? })
}
