//! Drives the rounds of one index search.

use std::iter;
use std::sync::Arc;

use vlake_core::{Error, Neighbor, Priority, Result};
use vlake_index::{Estimate, MAX_AMBIGUOUS_ROW_COUNT, Query, RowOptions, Search, StopParameters};

use super::executor::Executor;
use super::remote_round::distribute_round;
use crate::admission::{Context, Stage};
use crate::cache::{IndexView, TableState};
use crate::fan_out::Peers;

#[derive(Default)]
pub(crate) struct Answer {
    /// Nearest first.
    pub neighbors: Vec<Neighbor>,
    pub probed_cluster_count: u64,
    pub scanned_row_count: u64,
    /// If so, `neighbors` has more than `k` rows. See [`Search::finish`].
    pub is_ambiguous: bool,
    /// If so, even a rescoring of `neighbors` may miss the nearest rows.
    pub is_inconclusive: bool,
    /// See [`Search::list_imprecise_rows`].
    pub imprecise_rows: Vec<Neighbor>,
    /// See [`Search::list_estimates`]. Empty once `neighbors` have exact distances.
    pub estimates: Vec<Estimate>,
}

pub(crate) async fn search_index(
    peers: &Peers,
    context: &Context<'_>,
    table: &Arc<TableState>,
    index: &Arc<IndexView>,
    vector: &[f32],
    k: usize,
    (effort, parameters, options): (f32, &'static StopParameters, RowOptions),
) -> Result<Answer> {
    let report_error = |error: &Error| table.report_index_error(context.resources, index, error);
    let executor = Executor::load(context, index, vector).await.inspect_err(report_error)?;
    let mut query = Query::new(&executor.model, vector);
    let mut search = Search::with_parameters(&query, k, effort, parameters)
        .with_outlying_clusters(index.generation.outlying_clusters.clone())
        .with_row_options(options);
    context.stages.start_stage(Stage::Local);
    let mut wide_permit = None;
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
        if search.get_probed_cluster_count() >= context.resources.options.min_wide_cluster_count {
            let cluster_count = executor.model.get_cluster_count();
            let cluster_row_count = index.snapshot.get_row_count() / cluster_count as u64;
            context
                .expect_index_scan(cluster_row_count * (round.probes.len() * vector.len()) as u64);
            if wide_permit.is_none() {
                wide_permit = Some(Box::pin(context.admit_wide_search(cluster_count)).await?);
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
    }
    let probed_cluster_count = search.get_probed_cluster_count() as u64;
    let scanned_row_count = search.get_work().scanned_row_count;
    let is_out_of_range = search.is_out_of_range(&query);
    let imprecise_rows = search.list_imprecise_rows(&query);
    let estimates = search.list_estimates(&query);
    let neighbors = search.finish(&mut query);
    let is_ambiguous = neighbors.len() > k;
    let is_inconclusive =
        is_out_of_range || neighbors.len().max(imprecise_rows.len()) > MAX_AMBIGUOUS_ROW_COUNT;
    Ok(Answer {
        neighbors,
        probed_cluster_count,
        scanned_row_count,
        is_ambiguous,
        is_inconclusive,
        imprecise_rows,
        estimates,
    })
}
