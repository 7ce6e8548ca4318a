//! Executes a round, or some of its shards, on this node: for its own searches and for its peers'.
//!
//! `resident` borrows what the node holds. If that lacks anything, `cold` loads it. Before either,
//! `filter` finds the rows that match a round's filter.

mod cold;
mod filter;
mod resident;

use std::sync::Arc;

use vlake_core::{FileId, ReadMode, Result, RowIdRef};
use vlake_filter::ExcludedIds;
use vlake_index::{ListCache, Model, Query, Round, RoundResult};

use crate::admission::Context;
use crate::cache::IndexView;

/// One query on one index. A clone can move to the compute pool.
#[derive(Clone)]
pub(super) struct Executor {
    pub index: Arc<IndexView>,
    pub model: Arc<Model>,
    pub vector: Arc<[f32]>,
    /// Their rows count as deleted ones.
    pub excluded_ids: Option<ExcludedIds>,
    lists: Arc<ListCache>,
}

impl Executor {
    pub async fn load(
        context: &Context<'_>,
        index: &Arc<IndexView>,
        vector: &[f32],
        excluded_ids: Option<ExcludedIds>,
    ) -> Result<Self> {
        let model = index.load_model(context).await?;
        Ok(Self {
            index: index.clone(),
            model,
            vector: vector.into(),
            excluded_ids,
            lists: Arc::default(),
        })
    }

    /// Returns `None` unless the round is short enough for the calling task, and all in memory.
    pub fn execute_in_memory(
        &self,
        context: &Context<'_>,
        query: &mut Query<'_>,
        round: &Round,
    ) -> Option<RoundResult> {
        if round.filter.is_some() {
            return self.execute_filtered_in_memory(context, query, round);
        }
        self.is_inline(context, round).then(|| self.execute_resident(query, round, None))?
    }

    pub async fn execute_round(&self, context: &Context<'_>, round: Round) -> Result<RoundResult> {
        match round.filter {
            Some(_) => Box::pin(self.execute_filtered(context, round)).await,
            None => self.scan_round(context, round).await,
        }
    }

    async fn scan_round(&self, context: &Context<'_>, mut round: Round) -> Result<RoundResult> {
        if self.is_resident(&round) {
            if self.is_inline(context, &round) {
                let (query, mode) = (&mut self.create_query(&round), Some(ReadMode::NonBlocking));
                if let Some(result) = self.execute_resident(query, &round, mode) {
                    return Ok(result);
                }
            }
            let executor = self.clone();
            let result;
            let job = move || {
                let (query, mode) = (&mut executor.create_query(&round), Some(ReadMode::Blocking));
                (executor.execute_resident(query, &round, mode), round)
            };
            (result, round) = context.compute(job).await;
            if let Some(result) = result {
                return Ok(result);
            }
        }
        Box::pin(self.execute_cold(context, round)).await
    }

    fn create_query(&self, round: &Round) -> Query<'_> {
        Query::for_round(&self.model, &self.vector, round)
    }

    /// Estimates the work by the vector components in the round's clusters.
    fn is_inline(&self, context: &Context<'_>, round: &Round) -> bool {
        let row_count = self.index.snapshot.get_row_count() / self.model.get_cluster_count() as u64;
        let row_count = round.count_matches().unwrap_or(round.probes.len() as u64 * row_count);
        context.is_inline(self.vector.len() as u64 * row_count)
    }

    fn is_hidden(&self, id: RowIdRef<'_>, file_id: FileId, row: u32) -> bool {
        self.index.snapshot.is_hidden(id, file_id, row)
            || self.excluded_ids.as_ref().is_some_and(|ids| ids.contains(id))
    }
}
