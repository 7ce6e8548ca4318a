//! Drives the rounds of one index search.

use std::sync::Arc;

use vlake_core::{Error, Neighbor, Priority, ReadMode, Result};
use vlake_index::{Model, Query, Round, RoundResult, Search};

use super::remote_round::distribute_round;
use crate::admission::Context;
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
}

pub(crate) async fn search_index(
    peers: &Peers,
    context: &Context<'_>,
    table: &Arc<TableState>,
    index: &Arc<IndexView>,
    vector: &[f32],
    k: usize,
    effort: f32,
) -> Result<Answer> {
    let report_error = |error: &Error| table.report_index_error(context.resources, index, error);
    let model = index.load_model(context).await.inspect_err(report_error)?;
    let mut query = Query::new(model, vector);
    let mut search = Search::new(&query, k, effort);
    let disk = index.loader.disk.as_ref();
    let mut next_round = search.plan_round(&mut query);
    while let Some(mut round) = next_round {
        if context.is_inline(index.estimate_value_count(model, &round))
            && let Some(result) =
                index.scan_resident(model, &mut query, &round, disk, ReadMode::NonBlocking)
        {
            search.add_result(result);
            next_round = search.plan_round(&mut query);
            continue;
        }
        // A round that waits for the disk is hedged, if other nodes have its shards.
        let get_owners =
            || table.shard_owners.get(peers, index.snapshot.get_uuid(), index.slots.len());
        if index.is_round_resident(model, &round, disk.is_some() && !get_owners().has_replicas()) {
            let job = PoolJob::new(index, model, vector);
            let remaining_round;
            (remaining_round, search) =
                context.compute(move || (job.continue_search(&mut search, round), search)).await;
            let Some(remaining_round) = remaining_round else { break };
            round = remaining_round;
        }
        let scan = Box::pin(distribute_round(peers, context, table, index, model, vector, round));
        let result = scan.await.inspect_err(report_error)?;
        if context.priority == Priority::Foreground {
            search.add_result(result);
            next_round = search.plan_round(&mut query);
        } else {
            // A reference search plans for many times as long as the searches that it would delay.
            let job = PoolJob::new(index, model, vector);
            (next_round, search) =
                context.compute(move || (job.plan_round(&mut search, result), search)).await;
        }
    }
    let probed_cluster_count = search.get_probed_cluster_count() as u64;
    let scanned_row_count = search.get_scanned_row_count();
    let neighbors = search.finish(&query);
    let is_ambiguous = neighbors.len() > k;
    Ok(Answer { neighbors, probed_cluster_count, scanned_row_count, is_ambiguous })
}

/// Work on resident sections that is too long for an I/O thread, or waits for the disk.
struct PoolJob {
    index: Arc<IndexView>,
    model: Arc<Model>,
    vector: Vec<f32>,
}

impl PoolJob {
    fn new(index: &Arc<IndexView>, model: &Arc<Model>, vector: &[f32]) -> Self {
        Self { index: index.clone(), model: model.clone(), vector: vector.to_vec() }
    }

    /// `result` is that of the previous round.
    fn plan_round(self, search: &mut Search, result: RoundResult) -> Option<Round> {
        search.add_result(result);
        search.plan_round(&mut Query::new(&self.model, &self.vector))
    }

    fn scan_round(self, round: &Round) -> Option<RoundResult> {
        self.scan_blocking(&mut Query::for_round(&self.model, &self.vector, round), round)
    }

    fn scan_blocking(&self, query: &mut Query<'_>, round: &Round) -> Option<RoundResult> {
        self.index.scan_resident(
            &self.model,
            query,
            round,
            self.index.loader.disk.as_ref(),
            ReadMode::Blocking,
        )
    }

    /// Runs `round` and all that follow. Returns the first one that this node cannot complete.
    fn continue_search(self, search: &mut Search, mut round: Round) -> Option<Round> {
        let mut query = Query::for_round(&self.model, &self.vector, &round);
        while let Some(result) = self.scan_blocking(&mut query, &round) {
            search.add_result(result);
            round = search.plan_round(&mut query)?;
        }
        Some(round)
    }
}

/// Scans on this node, and loads what is missing.
pub(crate) async fn scan_round(
    context: &Context<'_>,
    index: &Arc<IndexView>,
    vector: &[f32],
    mut round: Round,
) -> Result<RoundResult> {
    let model = index.load_model(context).await?;
    let disk = index.loader.disk.as_ref();
    let mut result = None;
    if index.is_round_resident(model, &round, disk.is_some()) {
        if context.is_inline(index.estimate_value_count(model, &round)) {
            let query = &mut Query::for_round(model, vector, &round);
            result = index.scan_resident(model, query, &round, disk, ReadMode::NonBlocking);
        }
        if result.is_none() {
            let job = PoolJob::new(index, model, vector);
            (result, round) = context.compute(move || (job.scan_round(&round), round)).await;
        }
    }
    match result {
        Some(result) => Ok(result),
        None => Box::pin(index.load_and_scan(context, vector, round)).await,
    }
}
