//! Executes the round of a costly search in slices, between which other searches run.
//!
//! A slice consists of whole shards, like an owner's part of a round, so the answer does not depend on the slices.
//! A round that reads the store is not sliced: its parts share a threshold, which saves reads.

use std::time::Duration;

use vlake_core::Result;
use vlake_index::{Round, RoundResult};

use super::Executor;
use crate::admission::Context;

impl Executor {
    pub(super) async fn execute_in_slices(
        &self,
        context: &Context<'_>,
        round: Round,
    ) -> Result<RoundResult> {
        let (mut query, mut merged) = (None, RoundResult::default());
        let probe_time = self.predict_total_cpu_time(&round) / round.probes.len().max(1) as u32;
        let (mut parts, mut cold_shards) = (vec![round.clone()], Vec::new());
        while let Some(part) = parts.pop() {
            let cpu_time = probe_time * part.probes.len() as u32;
            if let Some(halves) = self.split_round(context, &part, cpu_time) {
                parts.extend(halves);
                continue;
            }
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
                None => cold_shards.extend(part.list_shards(&self.model)),
            }
        }
        // Their loads must overlap.
        if !cold_shards.is_empty() {
            let part = round.select(&self.model, &cold_shards);
            merged.merge(Box::pin(self.execute_whole(context, part)).await?);
        }
        Ok(merged)
    }

    /// Returns the later and the earlier half of the shards, unless `round` fits a slice or has only one shard.
    fn split_round(
        &self,
        context: &Context<'_>,
        round: &Round,
        cpu_time: Duration,
    ) -> Option<[Round; 2]> {
        // The halves then have a mean of about one slice.
        if cpu_time <= context.resources.options.get_slice_time() * 3 / 2 {
            return None;
        }
        let shards = Vec::from_iter(round.list_shards(&self.model));
        let (earlier, later) = shards.split_at(shards.len() / 2);
        (!earlier.is_empty()).then(|| [later, earlier].map(|half| round.select(&self.model, half)))
    }
}
