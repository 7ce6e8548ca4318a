//! Finds the rows that match a round's filter, and then executes the round on those.

use std::sync::Arc;

use futures::future;
use vlake_core::{Error, Result};
use vlake_filter::{AttributeId, ID_ATTRIBUTE};
use vlake_index::{IndexedColumn, Matches, Query, Round, RoundResult, ShardId};

use super::Executor;
use crate::admission::Context;
use crate::cache::{Overlays, Shard, get_range_size};

/// Evaluating one condition for a row costs at most as much as scanning this many vector components.
const ROW_COST_VALUE_COUNT: u64 = 4;

impl Executor {
    /// See [`Self::execute_in_memory`].
    pub(super) fn execute_filtered_in_memory(
        &self,
        context: &Context<'_>,
        query: &mut Query<'_>,
        round: &Round,
    ) -> Option<RoundResult> {
        let resolved = self.index.resolved.load();
        let is_whole = |shard: ShardId| {
            let shard = self.resolve_shard(&resolved, self.model.get_shard_clusters(shard).start);
            shard.is_some_and(|shard| round.is_listing() || shard.refines.is_some())
        };
        if !(round.list_shards(&self.model).all(is_whole) && self.is_matched_inline(context, round))
        {
            return None;
        }
        let (matches, mut round) = (self.find_resident_matches(round)?, round.clone());
        let mut result = round.apply_matches(matches);
        if !round.probes.is_empty() {
            result.merge(
                self.is_inline(context, &round)
                    .then(|| self.execute_resident(query, &round, None))??,
            );
        }
        Some(result)
    }

    pub(super) async fn execute_filtered(
        &self,
        context: &Context<'_>,
        round: Round,
    ) -> Result<RoundResult> {
        let round = Arc::new(round);
        let find_matches = |executor: &Self, round: &Round| executor.find_resident_matches(round);
        let matches = match self.run_matching(context, &round, find_matches).await {
            Some(matches) => matches,
            None => self.load_matches(context, &round).await?,
        };
        let mut round = Arc::unwrap_or_clone(round);
        let mut result = round.apply_matches(matches);
        if !round.probes.is_empty() {
            result.merge(self.scan_round(context, round).await?);
        }
        Ok(result)
    }

    /// The shards on which `round` evaluates its filter.
    fn list_matched_shards(&self, round: &Round) -> impl Iterator<Item = ShardId> {
        let is_matched =
            |&shard: &ShardId| round.matches_clusters(self.model.get_shard_clusters(shard));
        round.list_shards(&self.model).filter(is_matched)
    }

    fn is_matched_inline(&self, context: &Context<'_>, round: &Round) -> bool {
        let (model, filter) = (&self.model, round.filter.as_ref());
        let part_count =
            if round.is_listing() { model.get_shard_count() } else { model.get_cluster_count() };
        let row_count =
            self.index.snapshot.get_row_count() * round.probes.len() as u64 / part_count as u64;
        let leaf_count = filter.map_or(0, |filter| filter.count_leaves() as u64);
        context.is_inline(ROW_COST_VALUE_COUNT * leaf_count * row_count)
    }

    /// Runs `job` in the calling task if it is short.
    async fn run_matching<T: Send + 'static>(
        &self,
        context: &Context<'_>,
        round: &Arc<Round>,
        job: impl FnOnce(&Self, &Round) -> T + Send + 'static,
    ) -> T {
        if self.is_matched_inline(context, round) {
            return job(self, round);
        }
        let (executor, round) = (self.clone(), round.clone());
        context.compute(move || job(&executor, &round)).await
    }

    /// Returns `None` if a column or an overlay is not in memory.
    fn find_resident_matches(&self, round: &Round) -> Option<Matches> {
        let (resolved, attribute_ids) = (self.index.resolved.load(), list_attribute_ids(round));
        let mut matches = Matches::default();
        for shard in self.list_matched_shards(round) {
            let shard =
                self.resolve_shard(&resolved, self.model.get_shard_clusters(shard).start)?;
            for group_index in list_groups(shard, round).ok()? {
                let (group, missing) =
                    shard.resolve_group(&self.index.loader, group_index, &attribute_ids);
                if !missing.is_empty() {
                    return None;
                }
                matches.add_group(round, shard.get_group_segments(group_index), &group);
            }
            if !self.has_usable_overlays(shard, &attribute_ids) {
                return None;
            }
            self.match_overlays(round, &shard.overlays, &mut matches);
        }
        Some(matches)
    }

    /// Resident overlays have no column of ids.
    fn has_usable_overlays(&self, shard: &Shard, attribute_ids: &[AttributeId]) -> bool {
        match attribute_ids.contains(&ID_ATTRIBUTE) {
            true => shard.overlays.file_ids.start >= self.index.covered_end,
            false => self.index.is_covered_by(&shard.overlays),
        }
    }

    fn match_overlays(&self, round: &Round, overlays: &Overlays, matches: &mut Matches) {
        let count_rows =
            |cluster| overlays.get(cluster).map_or(0, |it| it.count_rows(self.index.covered_end));
        matches.add_overlays(round, &overlays.attributes, count_rows);
    }

    /// Holds the columns of a group only while it evaluates them, within the read budget.
    async fn load_matches(&self, context: &Context<'_>, round: &Arc<Round>) -> Result<Matches> {
        let attribute_ids = &list_attribute_ids(round);
        let match_shard = async |shard_id: ShardId| {
            let shard = &self.index.load_shard(context, shard_id as usize).await?;
            let groups = list_groups(shard, round)?.map(|group_index| {
                self.load_group_matches(context, round, shard, group_index, attribute_ids)
            });
            let groups = future::try_join_all(groups.collect::<Vec<_>>());
            let overlays = self.load_overlay_matches(context, round, shard, shard_id);
            let (groups, overlays) = future::try_join(groups, overlays).await?;
            Result::<_>::Ok(groups.into_iter().chain([overlays]))
        };
        let shards: Vec<_> = self.list_matched_shards(round).map(match_shard).collect();
        let mut merged = Matches::default();
        future::try_join_all(shards)
            .await?
            .into_iter()
            .flatten()
            .for_each(|part| merged.merge(part));
        Ok(merged)
    }

    async fn load_group_matches(
        &self,
        context: &Context<'_>,
        round: &Arc<Round>,
        shard: &Arc<Shard>,
        group_index: usize,
        attribute_ids: &[AttributeId],
    ) -> Result<Matches> {
        let loader = &self.index.loader;
        // Cached columns count too, because the cache may replace them while they are held.
        let columns = shard.directory.get_groups()[group_index].columns.iter();
        let columns = columns.filter(|column| attribute_ids.contains(&column.attribute_id));
        let size_bytes: u64 = columns.map(|column| get_range_size(&column.range)).sum();
        let _reservation = context.reserve_read_buffers(size_bytes as usize).await?;
        let (group, missing) = shard.resolve_group(loader, group_index, attribute_ids);
        let (mut group, mut loads) = (group.into_owned(), Vec::new());
        for &info in &missing {
            loads.push(loader.load_section::<IndexedColumn>(
                context,
                &self.model,
                &shard.key,
                info,
            ));
        }
        for (info, column) in missing.iter().zip(future::try_join_all(loads).await?) {
            group.add_column(info.attribute_id, column);
        }
        let shard = shard.clone();
        let job = move |_: &Self, round: &Round| {
            let mut matches = Matches::default();
            matches.add_group(round, shard.get_group_segments(group_index), &group);
            matches
        };
        Ok(self.run_matching(context, round, job).await)
    }

    async fn load_overlay_matches(
        &self,
        context: &Context<'_>,
        round: &Arc<Round>,
        shard: &Shard,
        shard_id: ShardId,
    ) -> Result<Matches> {
        let (index, mut overlays, mut _reservation) = (&self.index, shard.overlays.clone(), None);
        if !self.has_usable_overlays(shard, &list_attribute_ids(round)) {
            let size_bytes = index.estimate_overlay_size_bytes(&self.model);
            _reservation = Some(context.reserve_read_buffers(size_bytes).await?);
            overlays = index
                .load_cached_overlays(context, self.model.get_shard_clusters(shard_id))
                .await?;
        }
        let job = move |executor: &Self, round: &Round| {
            let mut matches = Matches::default();
            executor.match_overlays(round, &overlays, &mut matches);
            matches
        };
        Ok(self.run_matching(context, round, job).await)
    }
}

fn list_attribute_ids(round: &Round) -> Vec<AttributeId> {
    round.filter.as_ref().map(|filter| filter.predicate.list_attribute_ids()).unwrap_or_default()
}

/// The indexes of the shard's groups that `round` reads.
fn list_groups(shard: &Shard, round: &Round) -> Result<impl Iterator<Item = usize>> {
    let group_count = shard.directory.get_groups().len();
    if group_count == 0 && !shard.directory.get_segments().is_empty() {
        return Err(Error::unavailable(format!(
            "base run {:?} has format version 1, so filters work only after the next rebuild",
            shard.key.path
        )));
    }
    Ok((0..group_count).filter(|&index| round.matches_group(shard.get_group_segments(index))))
}
