//! Finds the rows that match a round's filter, and then executes the round on those.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_core::{Error, Result};
use vlake_filter::{AttributeId, ID_ATTRIBUTE};
use vlake_index::{ColumnInfo, IndexedColumn, Matches, Query, Round, RoundResult, ShardId};

use super::Executor;
use crate::admission::Context;
use crate::cache::{Overlays, Shard, estimate_column_load_time};

/// The most work of one job on resident columns, in vector components. A search can be cancelled only
/// between its jobs, and a shard that exceeds this takes one job for each group.
const MAX_JOB_VALUE_COUNT: u64 = 1 << 30;
/// A round loads the columns of this many shards at once. Each load wakes the search's task, which polls the others.
const MAX_LOADING_SHARD_COUNT: usize = 32;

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
        if !(round.list_shards(&self.model).all(is_whole)
            && context.is_inline(self.estimate_matching_work(round)))
        {
            return None;
        }
        self.initialize_lists(context, round);
        let (matches, missing_shards) =
            self.match_resident_shards(round, &self.list_matched_shards(round));
        let mut round = missing_shards.is_empty().then(|| round.clone())?;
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
        self.initialize_lists(context, &round);
        let round = Arc::new(round);
        let (mut matches, mut missing_shards) =
            (Matches::default(), self.list_matched_shards(&round));
        let shard_work = self.estimate_matching_work(&round) / missing_shards.len().max(1) as u64;
        if let job_shard_count @ 1.. = (MAX_JOB_VALUE_COUNT / shard_work.max(1)) as usize {
            for shards in std::mem::take(&mut missing_shards).chunks(job_shard_count) {
                let shards = shards.to_vec();
                let job = move |executor: &Self, round: &Round| {
                    executor.match_resident_shards(round, &shards)
                };
                let (more_matches, more_shards) = self.run_matching(context, &round, job).await;
                matches.merge(more_matches);
                missing_shards.extend(more_shards);
            }
        }
        matches.merge(self.load_matches(context, &round, missing_shards).await?);
        let mut round = Arc::unwrap_or_clone(round);
        let mut result = round.apply_matches(matches);
        if !round.probes.is_empty() {
            result.merge(self.scan_round(context, round).await?);
        }
        Ok(result)
    }

    fn initialize_lists(&self, context: &Context<'_>, round: &Round) {
        let Some(filter) = &round.filter else { return };
        let get_index = |attribute_id| self.index.get_value_index(context.resources, attribute_id);
        self.lists.initialize(&filter.predicate, get_index);
    }

    fn create_matches(&self) -> Matches {
        Matches::new(self.lists.clone())
    }

    /// The shards on which `round` evaluates its filter.
    fn list_matched_shards(&self, round: &Round) -> Vec<ShardId> {
        let is_matched =
            |&shard: &ShardId| round.matches_clusters(self.model.get_shard_clusters(shard));
        round.list_shards(&self.model).filter(is_matched).collect()
    }

    /// At most, in vector components.
    pub(super) fn estimate_matching_work(&self, round: &Round) -> u64 {
        let Some(filter) = &round.filter else { return 0 };
        let part_count = if round.is_listing() {
            self.model.get_shard_count()
        } else {
            self.model.get_cluster_count()
        };
        let row_count =
            self.index.snapshot.get_row_count() / part_count as u64 * round.probes.len() as u64;
        row_count.saturating_mul(filter.estimate_row_work())
    }

    /// Runs `job` in the calling task if it is short.
    async fn run_matching<T: Send + 'static>(
        &self,
        context: &Context<'_>,
        round: &Arc<Round>,
        job: impl FnOnce(&Self, &Round) -> T + Send + 'static,
    ) -> T {
        if context.is_inline(self.estimate_matching_work(round)) {
            let _turn = context.wait_for_turn(context.resources.options.get_slice_time()).await;
            return job(self, round);
        }
        let (executor, round) = (self.clone(), round.clone());
        context.compute(move || job(&executor, &round)).await
    }

    /// Also returns the shards of which a column or an overlay is not in memory, and which it has left out.
    fn match_resident_shards(
        &self,
        round: &Round,
        shard_ids: &[ShardId],
    ) -> (Matches, Vec<ShardId>) {
        let (resolved, attribute_ids) = (self.index.resolved.load(), list_attribute_ids(round));
        let (mut matches, mut groups) = (self.create_matches(), Vec::new());
        let mut match_shard = |shard_id: ShardId| {
            let shard =
                self.resolve_shard(&resolved, self.model.get_shard_clusters(shard_id).start);
            let shard = shard.filter(|shard| self.has_usable_overlays(shard, &attribute_ids))?;
            groups.clear();
            for group_index in list_groups(shard, round).ok()? {
                let (group, missing) =
                    shard.resolve_group(&self.index.loader, group_index, &attribute_ids);
                groups.push(missing.is_empty().then_some((group_index, group))?);
            }
            for (group_index, group) in &groups {
                matches.add_group(round, shard.get_group_segments(*group_index), group);
            }
            self.match_overlays(round, &shard.overlays, &mut matches);
            Some(())
        };
        let missing_shards =
            shard_ids.iter().copied().filter(|&shard_id| match_shard(shard_id).is_none()).collect();
        (matches, missing_shards)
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
    async fn load_matches(
        &self,
        context: &Context<'_>,
        round: &Arc<Round>,
        shard_ids: Vec<ShardId>,
    ) -> Result<Matches> {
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
        let shards: Vec<_> = shard_ids.into_iter().map(match_shard).collect();
        let mut merged = Matches::default();
        stream::iter(shards)
            .buffered(MAX_LOADING_SHARD_COUNT)
            .try_collect::<Vec<_>>()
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
        let size_bytes: u64 = columns.map(ColumnInfo::get_memory_bytes).sum();
        // A search that loads columns is costly already in the queue for their buffers.
        let (_, missing) = shard.resolve_group(loader, group_index, attribute_ids);
        if !missing.is_empty() {
            context.mark_costly(estimate_column_load_time(missing));
        }
        let reserve =
            context.resources.read_budget.reserve_columns(context.priority, size_bytes as usize);
        let _reservation = context.queue_read(size_bytes as usize, reserve).await?;
        let (group, missing) = shard.resolve_group(loader, group_index, attribute_ids);
        let (mut group, mut loads) = (group.into_owned(), Vec::new());
        if !missing.is_empty() {
            // A filter can need the columns of all groups, whose loads must not start in one burst.
            let cpu_time = estimate_column_load_time(missing.iter().copied());
            drop(context.wait_for_turn(cpu_time).await);
        }
        for &info in &missing {
            loads.push(loader.load_section::<IndexedColumn>(
                context,
                &self.model,
                &shard.key,
                info,
                None,
            ));
        }
        for (info, column) in missing.iter().zip(future::try_join_all(loads).await?) {
            group.add_column(info.attribute_id, column);
        }
        let shard = shard.clone();
        let job = move |executor: &Self, round: &Round| {
            let mut matches = executor.create_matches();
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
            let mut matches = executor.create_matches();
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
