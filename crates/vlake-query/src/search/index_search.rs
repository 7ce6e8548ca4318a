//! Drives the rounds of one index search.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use vlake_core::{Error, Neighbor, Priority, Result};
use vlake_filter::{ExcludedIds, Exclusions};
use vlake_index::{
    CalibratedPath, Estimate, MAX_AMBIGUOUS_ROW_COUNT, Membership, Query, RowOptions, Search,
    SearchFeatures, StopParameters,
};

use super::executor::Executor;
use super::remote_round::distribute_round;
use crate::admission::{Context, Stage};
use crate::cache::{IndexView, TableState};
use crate::fan_out::Peers;

/// A trial or a calibrated search has no check that opens all clusters, so it reserves the state for this times those of its
/// round. It reserves again if it exceeds them.
const RESERVED_CLUSTER_FACTOR: usize = 4;
/// Calibrated searches up to this `k` are the traffic whose latency the scheduler protects.
const MAX_TYPICAL_K: usize = 100;

pub(crate) enum PathChoice {
    Conservative,
    /// The calibrated path if its classes admit the query.
    Auto(CalibratedPath),
    /// See [`Search::into_trial`].
    Trial,
}

pub(crate) struct IndexPlan {
    pub k: usize,
    /// A search that a class admits has the effort of its stratum instead.
    pub effort: f32,
    pub parameters: &'static StopParameters,
    pub options: RowOptions,
    pub path: PathChoice,
}

#[derive(Default)]
pub(crate) struct Answer {
    /// Nearest first.
    pub neighbors: Vec<Neighbor>,
    pub probed_cluster_count: u64,
    pub scanned_row_count: u64,
    pub estimated_cpu_time: Duration,
    /// `None` unless the search took the calibrated path.
    pub membership: Option<Membership>,
    /// Whether all covered files were scanned exactly.
    pub is_exact: bool,
    pub features: SearchFeatures,
    /// If so, `neighbors` has more than `k` rows. See [`Search::finish`].
    pub is_ambiguous: bool,
    /// See [`Search::compute_certain_distance`].
    pub certain_distance: f64,
    /// If so, even a rescoring of `neighbors` may miss the nearest rows.
    pub is_inconclusive: bool,
    /// See [`Search::list_imprecise_rows`].
    pub imprecise_rows: Vec<Neighbor>,
    /// See [`Search::list_estimates`]. It lacks the `neighbors` that have got exact distances.
    pub estimates: Vec<Estimate>,
    /// Bounds the errors in the distances of `neighbors`, once `estimates` have been taken.
    pub max_distance_error: f64,
}

/// A search in a margin can scan as many rows as a conservative one, so the scheduler treats both alike.
fn is_cheap_path(membership: Option<Membership>) -> bool {
    membership.is_some_and(|it| !it.is_margin())
}

pub(crate) async fn search_index(
    peers: &Peers,
    context: &Context<'_>,
    table: &Arc<TableState>,
    index: &Arc<IndexView>,
    vector: &[f32],
    IndexPlan { k, effort, parameters, mut options, path }: IndexPlan,
) -> Result<Answer> {
    let report_error = |error: &Error| table.report_index_error(context.resources, index, error);
    let ids = ExcludedIds::take_from(&mut options.filter);
    let exclusions = Exclusions { ids, rows: options.excluded_rows.take() };
    let executor = Executor::load(context, index, vector, exclusions);
    let executor = executor.await.inspect_err(report_error)?;
    let mut query = Query::new(&executor.model, vector);
    let search = Search::with_parameters(&query, k, effort, parameters)
        .with_outlying_clusters(index.generation.outlying_clusters.clone())
        .with_row_options(options);
    let is_trial = matches!(path, PathChoice::Trial);
    let mut search = match path {
        PathChoice::Conservative => search,
        PathChoice::Auto(path) => search.with_calibrated_path(&query, path),
        PathChoice::Trial => search.into_trial(),
    };
    context.stages.start_stage(Stage::Local);
    let (mut wide_permit, mut costly_permit, mut reserved_cluster_count) = (None, None, 0);
    let (mut used_cpu_time, mut max_cpu_time) = (Duration::ZERO, Duration::ZERO);
    for stage in iter::once(Stage::SeedRound).chain(iter::repeat(Stage::LaterRounds)) {
        let next_round;
        if context.priority == Priority::Foreground && wide_permit.is_none() {
            next_round = search.plan_round(&mut query);
        } else {
            // A wide or reference search plans for many times as long as the searches that it would delay.
            let Executor { model, vector, .. } = executor.clone();
            let plan = move || (search.plan_round(&mut Query::new(&model, &vector)), search);
            (next_round, search) = context.compute(plan).await;
        }
        let Some(round) = next_round else { break };
        let is_wide =
            search.get_probed_cluster_count() >= context.resources.options.min_wide_cluster_count;
        let cpu_time = used_cpu_time + executor.predict_total_cpu_time(&round);
        max_cpu_time = max_cpu_time.max(cpu_time);
        let is_cheap = is_cheap_path(search.get_membership());
        if !is_cheap {
            context.mark_conservative();
        }
        let is_typical = is_cheap && k <= MAX_TYPICAL_K;
        if context.expect_cpu_time(cpu_time, is_wide, is_typical) && costly_permit.is_none() {
            // A wide search also waits for memory, so it counts like one of any size.
            let admit = context.admit_costly_rounds(if is_wide { Duration::MAX } else { cpu_time });
            let permit = Box::pin(admit).await;
            costly_permit =
                Some(permit.inspect_err(|_| context.record_search_cost(cpu_time, is_typical))?);
        }
        if is_wide {
            let cluster_count = executor.model.get_cluster_count();
            let cluster_row_count = index.snapshot.get_row_count() / cluster_count as u64;
            context
                .expect_index_scan(cluster_row_count * (round.probes.len() * vector.len()) as u64);
            if reserved_cluster_count < round.probes.len().min(cluster_count) {
                let is_calibrated = search.get_membership().is_some();
                reserved_cluster_count = match is_trial || is_calibrated {
                    true => cluster_count.min(RESERVED_CLUSTER_FACTOR * round.probes.len()),
                    false => cluster_count,
                };
                // A search that waits holds no reservation, so two cannot wait for each other.
                drop(wide_permit.take());
                let reserve = context.reserve_wide_state(reserved_cluster_count, is_calibrated);
                wide_permit = Some(Box::pin(reserve).await?);
            }
        }
        let result = match executor.execute_in_memory(context, &mut query, &round) {
            Some(result) => result,
            None => {
                context.stages.start_stage(stage);
                let result =
                    Box::pin(distribute_round(peers, context, table, &executor, round)).await;
                context.stages.start_stage(Stage::Local);
                result.inspect_err(report_error)?
            }
        };
        search.add_result(result);
        used_cpu_time =
            search.get_work().estimate_cpu_time(&executor.model, search.get_probed_cluster_count());
    }
    let probed_cluster_count = search.get_probed_cluster_count() as u64;
    let (work, membership, features) =
        (search.get_work(), search.get_membership(), search.get_features());
    context.record_search_cost(max_cpu_time, is_cheap_path(membership) && k <= MAX_TYPICAL_K);
    if membership.is_none() && context.priority == Priority::Foreground {
        index.model.search_time.add_search(used_cpu_time);
    }
    let is_out_of_range = search.is_out_of_range(&query);
    let imprecise_rows = search.list_imprecise_rows(&query);
    let estimates = search.list_estimates(&query);
    let certain_distance = search.compute_certain_distance(&query, &estimates);
    let neighbors = search.finish(&mut query);
    let is_ambiguous = neighbors.len() > k;
    let is_inconclusive =
        is_out_of_range || neighbors.len().max(imprecise_rows.len()) > MAX_AMBIGUOUS_ROW_COUNT;
    Ok(Answer {
        neighbors,
        probed_cluster_count,
        scanned_row_count: work.scanned_row_count,
        estimated_cpu_time: used_cpu_time,
        membership,
        is_exact: false,
        features,
        is_ambiguous,
        certain_distance,
        is_inconclusive,
        imprecise_rows,
        estimates,
        max_distance_error: 0.0,
    })
}
