//! Drives the rounds of one index search.

use std::sync::Arc;

use vlake_core::{Error, Neighbor, Result};
use vlake_index::{Model, Query, Round, RoundResult, Search};

use crate::engine::Context;
use crate::index_view::IndexView;
use crate::remote_round::distribute_round;
use crate::resident_scan::DiskReaders;
use crate::table::TableState;

#[derive(Default)]
pub(crate) struct Answer {
    /// Nearest first.
    pub neighbors: Vec<Neighbor>,
    pub probed_cluster_count: u64,
    pub scanned_row_count: u64,
    /// If so, `neighbors` has more than `k` rows. See [`Search::is_ambiguous`].
    pub is_ambiguous: bool,
}

pub(crate) async fn search_index(
    context: &Context<'_>,
    table: &Arc<TableState>,
    index: &Arc<IndexView>,
    vector: &[f32],
    k: usize,
    effort: f32,
) -> Result<Answer> {
    let report_error = |error: &Error| table.report_index_error(context.engine, index, error);
    let model = index.load_model(context).await.inspect_err(report_error)?;
    let mut query = Query::new(model, vector);
    let mut search = Search::new(&query, k, effort);
    while let Some(mut round) = search.plan_round(&mut query) {
        if context.is_inline(index.estimate_value_count(model, &round))
            && let Some(result) = index.scan_resident(model, &mut query, &round, None)
        {
            search.absorb(result);
            continue;
        }
        if index.is_round_resident(model, &round, context.engine.loader.disk.is_some()) {
            let job = PoolJob::new(context, index, model, vector);
            let remaining_round;
            (remaining_round, search) =
                context.compute(move || (job.continue_search(&mut search, round), search)).await;
            let Some(remaining_round) = remaining_round else { break };
            round = remaining_round;
        }
        let scan = Box::pin(distribute_round(context, table, index, model, vector, round));
        search.absorb(scan.await.inspect_err(report_error)?);
    }
    Ok(Answer {
        probed_cluster_count: search.get_probed_cluster_count() as u64,
        scanned_row_count: search.get_scanned_row_count(),
        is_ambiguous: search.is_ambiguous(&query),
        neighbors: search.finish(&query),
    })
}

/// A scan of resident sections that is too long for an I/O thread, or reads the disk cache.
struct PoolJob {
    index: Arc<IndexView>,
    model: Arc<Model>,
    vector: Vec<f32>,
    disk: DiskReaders,
}

impl PoolJob {
    fn new(
        context: &Context<'_>,
        index: &Arc<IndexView>,
        model: &Arc<Model>,
        vector: &[f32],
    ) -> Self {
        let disk = DiskReaders::new(context.engine.loader.disk.clone());
        Self { index: index.clone(), model: model.clone(), vector: vector.to_vec(), disk }
    }

    fn scan_round(self, round: &Round) -> Option<RoundResult> {
        let mut query = Query::for_round(&self.model, &self.vector, round);
        self.index.scan_resident(&self.model, &mut query, round, Some(&self.disk))
    }

    /// Runs `round` and all that follow. Returns the first one that this node cannot complete.
    fn continue_search(self, search: &mut Search, mut round: Round) -> Option<Round> {
        let mut query = Query::for_round(&self.model, &self.vector, &round);
        while let Some(result) =
            self.index.scan_resident(&self.model, &mut query, &round, Some(&self.disk))
        {
            search.absorb(result);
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
    let result;
    if context.is_inline(index.estimate_value_count(model, &round))
        && index.is_round_resident(model, &round, false)
    {
        result =
            index.scan_resident(model, &mut Query::for_round(model, vector, &round), &round, None);
    } else if index.is_round_resident(model, &round, context.engine.loader.disk.is_some()) {
        let job = PoolJob::new(context, index, model, vector);
        (result, round) = context.compute(move || (job.scan_round(&round), round)).await;
    } else {
        result = None;
    }
    match result {
        Some(result) => Ok(result),
        None => Box::pin(index.load_and_scan(context, vector, round)).await,
    }
}
