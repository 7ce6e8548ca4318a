//! Executes a round, or some of its shards, on this node: for its own searches and for its peers'.
//!
//! `resident` borrows what the node holds. If that lacks anything, `cold` loads it. Before either,
//! `filter` finds the rows that match a round's filter. The round of a costly search runs in `slices`.

mod cold;
mod filter;
mod resident;
mod slices;

use std::sync::Arc;
use std::time::Duration;

use vlake_core::{FileId, ReadMode, Result, RowIdRef};
use vlake_filter::Exclusions;
use vlake_index::{ListCache, Model, Query, Round, RoundResult};

use crate::admission::Context;
use crate::cache::IndexView;

/// The vector components that the scan of the index passes in a nanosecond. It skips most cells of a cluster.
const INDEX_VALUES_PER_NANO: u64 = 85;
/// The CPU time of reading one refined row from the disk cache, if the page cache has it.
const DISK_READ_NANOS: u64 = 1500;

/// One query on one index. A clone can move to the compute pool.
#[derive(Clone)]
pub(super) struct Executor {
    pub index: Arc<IndexView>,
    pub model: Arc<Model>,
    pub vector: Arc<[f32]>,
    pub exclusions: Exclusions,
    lists: Arc<ListCache>,
}

impl Executor {
    pub async fn load(
        context: &Context<'_>,
        index: &Arc<IndexView>,
        vector: &[f32],
        exclusions: Exclusions,
    ) -> Result<Self> {
        let model = index.load_model(context).await?;
        Ok(Self {
            index: index.clone(),
            model,
            vector: vector.into(),
            exclusions,
            lists: Arc::default(),
        })
    }

    pub fn predict_cpu_time(&self, round: &Round) -> Duration {
        let matching_nanos = self.estimate_matching_work(round) / INDEX_VALUES_PER_NANO;
        round.predict_cpu_time(&self.model) + Duration::from_nanos(matching_nanos)
    }

    /// As [`Self::predict_cpu_time`], with the reads from the disk cache. They are most of a round with a large `k`.
    pub fn predict_total_cpu_time(&self, round: &Round) -> Duration {
        let read_count = match self.refines_from_disk(round) {
            true => round.predict_work(&self.model).refined_row_count,
            false => 0,
        };
        self.predict_cpu_time(round) + Duration::from_nanos(DISK_READ_NANOS * read_count)
    }

    /// Returns `None` unless the round is short enough for the calling task, and all in memory.
    pub fn execute_in_memory(
        &self,
        context: &Context<'_>,
        query: &mut Query<'_>,
        round: &Round,
    ) -> Option<RoundResult> {
        let result = match round.filter {
            _ if context.is_sliced() => None,
            Some(_) => self.execute_filtered_in_memory(context, query, round),
            None => {
                self.is_inline(context, round).then(|| self.execute_resident(query, round, None))?
            }
        };
        result.inspect(|_| context.record_ordinary_round(self.predict_cpu_time(round)))
    }

    pub async fn execute_round(&self, context: &Context<'_>, round: Round) -> Result<RoundResult> {
        if !context.is_sliced() {
            context.record_ordinary_round(self.predict_cpu_time(&round));
        } else if self.is_resident(&round) {
            return Box::pin(self.execute_in_slices(context, round)).await;
        }
        self.execute_whole(context, round).await
    }

    async fn execute_whole(&self, context: &Context<'_>, round: Round) -> Result<RoundResult> {
        match round.filter {
            Some(_) => Box::pin(self.execute_filtered(context, round)).await,
            None => self.scan_round(context, round).await,
        }
    }

    async fn scan_round(&self, context: &Context<'_>, round: Round) -> Result<RoundResult> {
        match self.scan_resident(context, &mut None, &round, self.predict_cpu_time(&round)).await {
            Some(result) => Ok(result),
            None => Box::pin(self.execute_cold(context, round)).await,
        }
    }

    /// Returns `None` if the round needs something that is neither in memory nor in the disk cache. It creates `query`
    /// if the calling task needs one.
    async fn scan_resident<'a>(
        &'a self,
        context: &Context<'_>,
        query: &mut Option<Query<'a>>,
        round: &Round,
        cpu_time: Duration,
    ) -> Option<RoundResult> {
        if !self.is_resident(round) {
            return None;
        }
        if self.is_inline(context, round)
            && (self.index.loader.disk_misses.allows_inline_scans()
                || !self.refines_from_disk(round))
        {
            let _turn = context.wait_for_turn(cpu_time).await;
            let query = query.get_or_insert_with(|| self.create_query(round));
            if let Some(result) = self.execute_resident(query, round, Some(ReadMode::NonBlocking)) {
                return Some(result);
            }
        }
        let (executor, round) = (self.clone(), round.clone());
        let job = move || {
            let query = &mut executor.create_query(&round);
            executor.execute_resident(query, &round, Some(ReadMode::Blocking))
        };
        self.index.loader.run_disk_reads(context.compute(job)).await?
    }

    fn create_query(&self, round: &Round) -> Query<'_> {
        Query::for_round(&self.model, &self.vector, round)
    }

    /// Has two bounds on the work: the vector components in the round's clusters, and its predicted CPU time. The
    /// first overstates a round that scans few cells of each cluster, and grows with the dimension as the time does not.
    fn is_inline(&self, context: &Context<'_>, round: &Round) -> bool {
        let row_count = self.index.snapshot.get_row_count() / self.model.get_cluster_count() as u64;
        let row_count = round.count_matches().unwrap_or(round.probes.len() as u64 * row_count);
        let predicted_nanos = round.predict_cpu_time(&self.model).as_nanos() as u64;
        let value_count = self.vector.len() as u64 * row_count;
        context.is_inline(value_count.min(predicted_nanos.saturating_mul(INDEX_VALUES_PER_NANO)))
    }

    fn is_hidden(&self, id: RowIdRef<'_>, file_id: FileId, row: u32) -> bool {
        self.index.snapshot.is_hidden(id, file_id, row)
            || self.exclusions.contains(id, file_id, row)
    }
}
