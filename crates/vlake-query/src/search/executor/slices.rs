//! Executes the round of a costly search in slices, between which other searches run.
//!
//! A slice consists of whole shards, like an owner's part of a round, so the answer does not depend on the slices.
//! A round that reads the store is not sliced: its parts share a threshold, which saves reads.

use std::time::Duration;

use vlake_core::Result;
use vlake_index::{Probe, Round, RoundResult, ShardId};

use super::Executor;
use crate::admission::Context;
use crate::cache::split_by_size;

impl Executor {
    pub(super) async fn execute_in_slices(
        &self,
        context: &Context<'_>,
        round: Round,
    ) -> Result<RoundResult> {
        let (mut query, mut merged) = (None, RoundResult::default());
        let probe_time = self.predict_total_cpu_time(&round) / round.probes.len().max(1) as u32;
        let (slices, mut cold_shards) = (self.list_slices(context, &round, probe_time), Vec::new());
        for shards in slices {
            let part = round.select(&self.model, &shards);
            let cpu_time = probe_time * part.probes.len() as u32;
            let result = match part.filter {
                Some(_) => {
                    let _turn = context.wait_for_turn(cpu_time).await;
                    let query = query.get_or_insert_with(|| self.create_query(&round));
                    self.execute_filtered_in_memory(context, query, &part)
                }
                None => self.scan_resident(context, &mut query, &part, cpu_time).await,
            };
            match result {
                Some(result) => {
                    merged.merge(result);
                    merged.prune_candidates(&round);
                }
                None => cold_shards.extend(shards),
            }
        }
        // Their loads must overlap.
        if !cold_shards.is_empty() {
            let part = round.select(&self.model, &cold_shards);
            merged.merge(Box::pin(self.execute_whole(context, part)).await?);
        }
        Ok(merged)
    }

    /// The shards of each slice, in increasing order. Each probe of `round` takes `probe_time`.
    fn list_slices(
        &self,
        context: &Context<'_>,
        round: &Round,
        probe_time: Duration,
    ) -> Vec<Vec<ShardId>> {
        let get_shard = |probe: &Probe| self.model.get_shard(probe.cluster);
        let shards = Vec::from_iter(
            round.probes.chunk_by(|left, right| get_shard(left) == get_shard(right)),
        );
        let slice_nanos = context.resources.options.get_slice_time().as_nanos() as u64;
        let get_nanos = |probes: &&[Probe]| probe_time.as_nanos() as u64 * probes.len() as u64;
        let slices = split_by_size(&shards, slice_nanos, get_nanos).into_iter();
        slices.map(|slice| slice.iter().map(|probes| get_shard(&probes[0])).collect()).collect()
    }
}
