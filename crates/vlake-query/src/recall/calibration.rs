//! Finds the smallest `search_effort` at which each class of queries keeps the recall promise.
//!
//! A calibration is bounded by its work and has no timeout, so it takes longer on a busy node and
//! has the same result: at most eight searches for each query.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use vlake_catalog::{
    ClassRecall, Generation, MeasuredRecall, ObjectKind, ObjectRef, Operation, QueryClass, Snapshot,
};
use vlake_cluster::{Member, Role, Service};
use vlake_core::{Error, Priority, Result};
use vlake_index::{Calibration, StopParameters, Trial, compute_recall_margin};
use vlake_table::{GroundTruth, TestQuery};

use super::brute_force::scan_new_files;
use super::evaluator::{Evaluator, MIN_CLASS_SIZE, list_classes};
use super::{READ_COST, RecallMonitor};
use crate::admission::Context;
use crate::cache::hints::Origin;
use crate::cache::{IndexView, TableState};
use crate::fan_out::{LongService, Peers};

const CALIBRATE: LongService<(Origin, Generation), MeasuredRecall> =
    Service::new("query.calibrate.v2");

/// The searches in flight for each thread of the cluster's query nodes, and their limit. On a busy
/// cluster each round of a search waits for the background threads of its slowest owner.
const SEARCHES_PER_THREAD: usize = 2;
const MAX_CONCURRENT_SEARCH_COUNT: usize = 128;

/// A class passes if its recall lies one standard error above the target.
const ERROR_COUNT: f64 = -1.0;

/// Why the current generation is calibrated again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    TableChanged,
    /// Of the monitor's samples. The ground truth's older live queries would dilute them.
    LowRecall,
}

/// The query node that calibrates the table, and the one that replaces it.
fn select_calibrating_nodes(peers: &Peers, snapshot: &Snapshot) -> Vec<Member> {
    let members = peers.cluster.get_view();
    members.select_owners(Role::Query, snapshot.get_uuid() as u64, 2).into_iter().cloned().collect()
}

pub(crate) async fn request_calibration(
    peers: &Peers,
    seen: &Snapshot,
    generation: &Generation,
) -> Result<MeasuredRecall> {
    let mut result = Err(Error::unavailable("no query node is alive to calibrate the generation"));
    for member in select_calibrating_nodes(peers, seen) {
        let request = (Origin::new(seen), generation.clone());
        result = peers.call_until_done(&member.address, &CALIBRATE, request).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

pub(super) fn register_service(monitor: &Arc<RecallMonitor>) {
    let calibrate = |monitor: Arc<RecallMonitor>, (origin, generation)| async move {
        monitor.calibrate_pending_generation(origin, generation).await
    };
    monitor.searcher.peers.register_long_handler(&CALIBRATE, monitor, calibrate);
}

impl RecallMonitor {
    async fn calibrate_pending_generation(
        &self,
        origin: Origin,
        generation: Generation,
    ) -> Result<MeasuredRecall> {
        let searcher = &self.searcher;
        let context = &Context::new(&searcher.resources, Priority::Background);
        let (table, view) = &origin.load_head(&searcher.cache).await?;
        let mut queries =
            self.read_ground_truth(context, &view.snapshot, &generation).await?.queries;
        queries.extend(self.samples.lock().list_measured_queries(&view.snapshot));
        let current = view.snapshot.get_generation();
        let initial_effort = current.map_or(generation.search_effort, |it| it.search_effort);
        let index =
            &Arc::new(IndexView::new(&searcher.cache, &view.snapshot, Arc::new(generation), true));
        let evaluator = Evaluator { searcher, context, table, view, index };
        evaluator.find_effort(queries, initial_effort, true).await
    }

    /// Calibrates this node's tables when their generation is unmeasured, and at intervals while rows
    /// are added or deleted. It reads nothing for an idle table.
    pub(super) async fn run_periodic_calibrations(self: Arc<Self>) {
        let (searcher, mut due_times) = (&self.searcher, BTreeMap::new());
        let options = &searcher.resources.options;
        loop {
            sleep(options.table_discovery_interval).await;
            let previous_due_times = std::mem::take(&mut due_times);
            for table in searcher.cache.list_open_tables() {
                let Ok(head) = table.handle.get_cached_head() else { continue };
                let Some(generation) = head.get_generation() else { continue };
                let (key, recall) = (&generation.model.path, &generation.calibration.recall);
                let mut due_time = previous_due_times.get(key).copied().unwrap_or_else(|| {
                    Instant::now() + options.calibration_interval * u32::from(recall.is_some())
                });
                if due_time <= Instant::now() && self.is_measurement_outdated(&head, generation) {
                    let context = Context::new(&searcher.resources, Priority::Background);
                    let outcome = self.recalibrate_table(&context, &table, Reason::TableChanged);
                    if let Err(error) = outcome.await {
                        tracing::warn!(table = head.get_table_name(), %error, "calibration failed");
                    }
                    due_time = Instant::now() + options.calibration_interval;
                    self.wait_for_budget(context, 1.0).await;
                }
                due_times.insert(key.clone(), due_time);
            }
        }
    }

    /// Whether this node should measure `generation` again.
    fn is_measurement_outdated(&self, head: &Snapshot, generation: &Generation) -> bool {
        let is_outdated = |recall: &MeasuredRecall| {
            recall.snapshot < head.get_last_delete_snapshot()
                || recall.stop_rule_version != StopParameters::VERSION
                || recall.file_id_end < generation.get_covered_end()
        };
        let (peers, calibration) = (&self.searcher.peers, &generation.calibration);
        let is_this_node = |member: &Member| member.address == *peers.cluster.get_address();
        calibration.ground_truth.is_some()
            && calibration.recall.as_ref().is_none_or(is_outdated)
            && select_calibrating_nodes(peers, head).first().is_some_and(is_this_node)
    }

    /// Brings the ground truth up to date, measures the current generation and commits the result.
    /// It only raises the effort: another node may see harder queries.
    pub(super) async fn recalibrate_table(
        &self,
        context: &Context<'_>,
        table: &Arc<TableState>,
        reason: Reason,
    ) -> Result<()> {
        let (searcher, snapshot) = (&self.searcher, table.handle.get_cached_head()?);
        let Some(generation) = snapshot.get_generation() else { return Ok(()) };
        let mut truth = self.read_ground_truth(context, &snapshot, generation).await?;
        let store = self.get_background_store();
        let budget =
            searcher.resources.options.calibration_interval.mul_f64(self.get_core_budget());
        let max_read_count = budget.div_duration_f64(READ_COST) as u64;
        let is_extended = reason == Reason::TableChanged
            && scan_new_files(context, &snapshot, &store, &mut truth.queries, max_read_count)
                .await?;
        let extended_truth = is_extended.then(|| truth.encode());

        let mut queries = truth.queries;
        queries.retain(|query| query.is_stored_row || reason == Reason::TableChanged);
        queries.extend(self.samples.lock().list_measured_queries(&snapshot));
        let view = &table.get_view(&searcher.cache, &table.handle.get_cached_head()?);
        let is_same = |other: &Generation| other.model == generation.model;
        let Some(index) = view.index.as_ref().filter(|it| is_same(&it.generation)) else {
            return Ok(());
        };
        let previous_effort = index.generation.search_effort;
        let evaluator = Evaluator { searcher, context, table, view, index };
        let recall = evaluator.find_effort(queries, previous_effort, false).await?;

        let (head, search_effort) = (table.handle.get_fresh_head().await?, recall.search_effort);
        if !head.get_generation().is_some_and(|it| is_same(it) && it.search_effort <= search_effort)
        {
            return Ok(());
        }
        let mut ground_truth = None;
        if let Some(bytes) = extended_truth {
            let (path, size_bytes) =
                (head.create_staged_path(ObjectKind::GroundTruth), bytes.len() as u64);
            store.put(&path, bytes).await?;
            ground_truth = Some(ObjectRef { path, size_bytes });
        }
        if search_effort > previous_effort || !recall.meets_target {
            tracing::info!(table = head.get_table_name(), previous_effort, ?recall, "recalibrated");
            metrics::counter!("vlake_query_recalibrations_total").increment(1);
        }
        let (generation, recall) = (generation.number, Some(recall));
        let operation =
            Operation::SetSearchEffort { generation, search_effort, recall, ground_truth };
        table.handle.commit(&head, operation).await.map(drop)
    }

    async fn read_ground_truth(
        &self,
        context: &Context<'_>,
        snapshot: &Snapshot,
        generation: &Generation,
    ) -> Result<GroundTruth> {
        let Some(object) = &generation.calibration.ground_truth else {
            return Ok(GroundTruth::default());
        };
        let (bytes, snapshot) =
            (self.get_background_store().get(&object.path).await?, snapshot.clone());
        let truth = context.compute(move || GroundTruth::decode(&bytes, snapshot.get_settings()));
        truth.await.map_err(|error| error.with_context(&object.path))
    }
}

impl Evaluator<'_> {
    /// With `may_decrease`, the result is below `initial_effort` if enough live queries have shown
    /// that this suffices.
    async fn find_effort(
        &self,
        mut queries: Vec<TestQuery>,
        initial_effort: f32,
        may_decrease: bool,
    ) -> Result<MeasuredRecall> {
        self.retain_indexed_rows(&mut queries).await?;
        let scanned_ends = queries.iter().filter(|query| query.is_stored_row);
        let file_id_end = scanned_ends.map(TestQuery::get_file_id_end).max().unwrap_or(0);
        let first_effort = Calibration::<()>::new(initial_effort, false).get_trial_effort();
        let first_effort = first_effort.expect("a calibration has a first trial");
        let (stored, live) = queries.into_iter().partition(|query| query.is_stored_row);
        let (mut queries, mut recalls) = self.select_queries(stored, first_effort).await?;
        let (live_queries, live_recalls) = self.select_queries(live, first_effort).await?;
        queries.extend(live_queries);
        recalls.extend(live_recalls);

        let classes = list_classes(queries.iter());
        let has_live_classes = classes.iter().any(|(class, _)| *class == QueryClass::LiveDistant);
        let mut calibration = Calibration::new(initial_effort, may_decrease && has_live_classes);
        loop {
            let measure_class = |(class, indexes): &(QueryClass, Vec<usize>)| ClassRecall {
                class: *class,
                query_count: indexes.len(),
                recall: indexes.iter().map(|&i| recalls[i]).sum::<f64>() / indexes.len() as f64,
            };
            let measurement: Vec<ClassRecall> = classes.iter().map(measure_class).collect();
            let margins = measurement
                .iter()
                .map(|class| compute_recall_margin(class.recall, class.query_count, ERROR_COUNT));
            let (effort, read_count) =
                (calibration.get_trial_effort(), self.context.get_read_count());
            tracing::debug!(effort, read_count, ?measurement, "calibration trial ended");
            calibration.record_trial(margins.fold(1.0, f64::min), measurement);
            let Some(effort) = calibration.get_trial_effort() else { break };
            let searches = queries.iter_mut().map(|query| self.measure_recall(query, effort));
            recalls = self.run_searches(searches.collect()).await?;
        }
        let Trial { effort, recall_margin, measurement } = calibration.finish();
        Ok(MeasuredRecall {
            snapshot: self.index.snapshot.get_id(),
            file_id_end,
            search_effort: effort,
            stop_rule_version: StopParameters::VERSION,
            meets_target: recall_margin >= 0.0,
            classes: measurement,
        })
    }

    /// Measures `queries` at `effort`, and leaves out those that would begin after
    /// `max_calibration_read_count` reads of the store.
    async fn select_queries(
        &self,
        queries: Vec<TestQuery>,
        effort: f32,
    ) -> Result<(Vec<TestQuery>, Vec<f64>)> {
        let max_read_count = self.context.get_read_count()
            + self.context.resources.options.max_calibration_read_count;
        let measure_within_budget = |(index, mut query): (usize, TestQuery)| async move {
            if index >= MIN_CLASS_SIZE && self.context.get_read_count() > max_read_count {
                return Ok(None);
            }
            let recall = self.measure_recall(&mut query, effort).await?;
            Ok(Some((query, recall)))
        };
        let searches = queries.into_iter().enumerate().map(measure_within_budget).collect();
        Ok(self.run_searches(searches).await?.into_iter().flatten().unzip())
    }

    /// Returns the results in the order of `searches`. A slow one does not delay the start of others.
    async fn run_searches<T>(
        &self,
        searches: Vec<impl Future<Output = Result<T>>>,
    ) -> Result<Vec<T>> {
        let members = self.searcher.peers.cluster.get_view();
        let node_count = members.filter_members(Role::Query).count().max(1);
        let thread_count = self.context.resources.environment.get_compute().get_thread_count();
        let concurrency =
            MAX_CONCURRENT_SEARCH_COUNT.min(SEARCHES_PER_THREAD * node_count * thread_count);
        let mut indexed_searches = Vec::new();
        for (index, search) in searches.into_iter().enumerate() {
            indexed_searches.push(async move { Result::<_>::Ok((index, search.await?)) });
        }
        let results = stream::iter(indexed_searches).buffer_unordered(concurrency);
        Ok(results.try_collect::<BTreeMap<_, _>>().await?.into_values().collect())
    }
}
