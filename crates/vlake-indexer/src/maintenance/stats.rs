//! The facts about a table from which its maintenance is planned.

use std::time::Duration;

use tokio::time::Instant;
use vlake_catalog::{BacklogLimits, Generation, Snapshot};
use vlake_core::{FileId, SnapshotId};

use super::task::{RunningTasks, Work};
use crate::IndexerOptions;
use crate::backlog::{FilePrefix, compute_backlog_limits, has_bulk_backlog, is_delta_due};
use crate::context::Context;
use crate::merge::{Candidate, list_candidates};
use crate::rebuild::{Survey, needs_more_precision};

/// One snapshot as one index node sees it.
#[derive(Clone)]
pub struct TableStats<'a> {
    pub options: &'a IndexerOptions,
    pub limits: BacklogLimits,
    /// The number of runs that a task of this node can merge at once.
    pub max_fan_in: usize,
    pub is_leader: bool,
    pub dimension: usize,
    pub file_count: FileId,
    /// Of the visible files, deleted rows included.
    pub row_count: u64,
    /// Whether the table has no row, visible, pending or removed, and no tombstone.
    pub is_empty: bool,
    pub has_pending_rows: bool,
    pub has_deferred_rows: bool,
    pub is_covered: bool,
    pub is_delta_due: bool,
    pub has_bulk_backlog: bool,
    /// Of removed files and deletion vectors, which the runs still hold.
    pub hidden_row_count: u64,
    pub tombstones: TombstoneStats,
    pub is_rebuild_requested: bool,
    pub has_build: bool,
    pub generation: Option<GenerationStats>,
    /// Whether files follow the id index that no task has found too few.
    pub has_unindexed_ids: bool,
    pub id_run_entry_counts: Vec<u64>,
}

#[derive(Clone, Default)]
pub struct TombstoneStats {
    pub count: u64,
    pub size_bytes: usize,
    /// Of the oldest one, from when this node first saw it.
    pub age: Duration,
    /// Whether the tombstones of all tables near their limit, and this table should retire its own.
    pub is_over_budget: bool,
    /// The same for the rows that were deleted by position, which only a fold or a rebuild retires.
    pub are_positions_over_budget: bool,
}

#[derive(Clone, Default)]
pub struct GenerationStats {
    pub trained_row_count: u64,
    pub added_row_count: u64,
    pub added_squared_error_sum: f64,
    pub base_row_count: u64,
    pub delta_row_count: u64,
    /// The deltas that no running fold round includes.
    pub deltas: Vec<Candidate>,
    pub is_folding: bool,
    /// Those of the fold round that this node leads. Empty while it is folding some.
    pub unfolded_shards: Vec<usize>,
    pub needs_more_precision: bool,
    pub survey: Survey,
}

/// What a node has learned about a table that its snapshots do not record.
#[derive(Default)]
pub struct Observations {
    /// A snapshot that included the oldest tombstone, and when it was the head.
    oldest_tombstone: Option<(SnapshotId, Instant)>,
    /// The last head whose rows after the id index were too few for a run.
    pub id_check_snapshot: Option<SnapshotId>,
    pub survey: crate::rebuild::Surveyor,
}

impl Observations {
    fn measure_tombstone_age(&mut self, head: &Snapshot) -> Duration {
        self.oldest_tombstone = head.get_oldest_tombstone_snapshot().map(|oldest| {
            let current = self.oldest_tombstone.filter(|(snapshot, _)| *snapshot >= oldest);
            current.unwrap_or((head.get_id(), Instant::now()))
        });
        self.oldest_tombstone.map(|(_, observed_at)| observed_at.elapsed()).unwrap_or_default()
    }
}

/// Does no I/O.
pub fn collect_stats<'a>(
    context: &'a Context,
    head: &Snapshot,
    running: &RunningTasks,
) -> TableStats<'a> {
    let (options, pending) = (&context.node.options, head.get_pending_writes());
    let mut observations = context.observations.lock();
    let tombstones = TombstoneStats {
        count: head.get_tombstone_count() as u64,
        size_bytes: head.get_tombstone_size_bytes(),
        age: observations.measure_tombstone_age(head),
        is_over_budget: context.node.catalog.should_retire_tombstones(head),
        are_positions_over_budget: context.node.catalog.should_retire_positions(head),
    };
    let describe_generation = |generation: &Generation| {
        let round = generation.fold_round.filter(|_| !running.has_work(Work::Fold));
        let is_unfolded = |&shard: &usize| {
            round.is_some_and(|round| !round.is_folded(&generation.bases[shard]))
                && context.is_shard_leader(shard)
        };
        GenerationStats {
            trained_row_count: generation.trained_row_count,
            added_row_count: generation.added_row_count,
            added_squared_error_sum: generation.added_squared_error_sum,
            base_row_count: generation.count_base_rows(),
            delta_row_count: generation.count_delta_rows(),
            deltas: list_candidates(generation),
            is_folding: generation.fold_round.is_some(),
            unfolded_shards: (0..generation.bases.len()).filter(is_unfolded).collect(),
            needs_more_precision: needs_more_precision(generation),
            survey: observations.survey.get_survey(generation),
        }
    };
    let row_count = FilePrefix::from_all_files(head).row_count + head.get_removed_row_count();
    TableStats {
        options,
        limits: compute_backlog_limits(options, head),
        max_fan_in: context.node.get_max_fan_in(),
        is_leader: context.is_leader(),
        dimension: head.get_settings().dimension,
        file_count: head.get_next_file_id(),
        row_count: head.get_row_count(),
        is_empty: row_count + tombstones.count == 0,
        has_pending_rows: pending.get_row_count() > 0,
        has_deferred_rows: pending.get_deferred_row_count() > 0,
        is_covered: head.get_covered_end() == head.get_next_file_id(),
        is_delta_due: is_delta_due(options, head),
        has_bulk_backlog: has_bulk_backlog(options, head),
        hidden_row_count: head.get_hidden_row_count(),
        tombstones,
        is_rebuild_requested: head.is_rebuild_requested(),
        has_build: head.get_build().is_some(),
        generation: head.get_generation().map(|generation| describe_generation(generation)),
        has_unindexed_ids: head.get_id_index_end().file_id < head.get_next_file_id()
            && observations.id_check_snapshot != Some(head.get_id()),
        id_run_entry_counts: head.get_id_runs().iter().map(|run| run.entry_count).collect(),
    }
}
