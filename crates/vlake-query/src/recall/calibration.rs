//! Calibrates a generation: before it is published, at intervals while its table changes, and when the
//! monitor finds its recall too low.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use vlake_catalog::{Generation, MeasuredRecall, ObjectKind, ObjectRef, Operation, Snapshot};
use vlake_cluster::{Member, Role, Service};
use vlake_core::{Error, Priority, Result};
use vlake_index::{MIN_EFFORT, StopParameters};
use vlake_table::GroundTruth;

use super::brute_force::scan_new_files;
use super::evaluator::Evaluator;
use super::{READ_COST, RecallMonitor};
use crate::admission::Context;
use crate::cache::hints::Origin;
use crate::cache::{IndexView, TableState};
use crate::fan_out::{LongService, Peers};

const CALIBRATE: LongService<(Origin, Generation), MeasuredRecall> =
    Service::new("query.calibrate.v2");

/// Why the current generation is calibrated again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reason {
    TableChanged,
    /// Of the monitor's samples. The ground truth's older live queries would dilute them.
    LowRecall,
}

/// The query node that calibrates the table, and the one that replaces it.
pub(super) fn select_calibrating_nodes(peers: &Peers, snapshot: &Snapshot) -> Vec<Member> {
    let members = peers.cluster.get_view();
    members.select_owners(Role::Query, snapshot.get_uuid() as u64, 2).into_iter().cloned().collect()
}

pub(crate) async fn request_calibration(
    peers: &Peers,
    seen: &Snapshot,
    generation: &Generation,
) -> Result<MeasuredRecall> {
    call_calibrating_node(peers, seen, &CALIBRATE, (Origin::new(seen), generation.clone())).await
}

/// Calls the node that replaces it if the first one fails.
pub(super) async fn call_calibrating_node<
    Request: Clone + Serialize,
    Response: DeserializeOwned,
>(
    peers: &Peers,
    snapshot: &Snapshot,
    service: &LongService<Request, Response>,
    request: Request,
) -> Result<Response> {
    let mut result = Err(Error::unavailable("no query node is alive to calibrate the generation"));
    for member in select_calibrating_nodes(peers, snapshot) {
        result = peers.call_until_done(&member.address, service, request.clone()).await;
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
        let (searcher, _permit) = (&self.searcher, self.calibration_permits.acquire().await);
        let context = &Context::new(&searcher.resources, Priority::Background);
        let (table, view) = &origin.load_head(&searcher.cache).await?;
        let mut queries =
            self.read_ground_truth(context, &view.snapshot, &generation).await?.queries;
        queries.extend(self.samples.lock().list_measured_queries(&view.snapshot));
        let current = view.snapshot.get_generation();
        let initial_effort = current.map_or(MIN_EFFORT, |it| it.search_effort);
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
        if !table.handle.is_writable().await? {
            return Ok(());
        }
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

    pub(super) async fn read_ground_truth(
        &self,
        context: &Context<'_>,
        snapshot: &Snapshot,
        generation: &Generation,
    ) -> Result<GroundTruth> {
        match &generation.calibration.ground_truth {
            Some(object) => self.read_test_queries(context, snapshot, &object.path).await,
            None => Ok(GroundTruth::default()),
        }
    }

    pub(super) async fn read_test_queries(
        &self,
        context: &Context<'_>,
        snapshot: &Snapshot,
        path: &str,
    ) -> Result<GroundTruth> {
        let (bytes, snapshot) = (self.get_background_store().get(path).await?, snapshot.clone());
        let truth = context.compute(move || GroundTruth::decode(&bytes, snapshot.get_settings()));
        truth.await.map_err(|error| error.with_context(path))
    }
}
