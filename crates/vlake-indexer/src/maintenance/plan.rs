//! Decides which tasks a node starts for a table. It does no I/O and reads no clock.

use std::time::Duration;

use super::stats::{GenerationStats, TableStats};
use super::task::{Measurement, RunningTasks, Task, Work};
use crate::IndexerOptions;
use crate::id_index::select_id_merge;
use crate::merge::{needs_merge_before_fold, select_merge};
use crate::rows::FILE_COST_ROW_COUNT;

/// Tombstones begin a fold round when they take one part in this many of the indexer's memory.
const TOMBSTONE_MEMORY_DIVISOR: usize = 8;
/// Rounds that a tombstone's age begins rewrite at most this many rows in `max_tombstone_age`.
const AGED_FOLD_ROW_COUNT: f64 = 16e6;
/// In a large table, tombstones begin a round at one for this many rows. So a round writes no more
/// entries for each deleted id, and their memory grows with the table like the index's.
const ROWS_PER_TOMBSTONE: u64 = 100;

/// Rows far from their centroids count as up to this many towards `min_rebuild_growth_factor`.
const MAX_DRIFT_WEIGHT: f64 = 4.0;
/// They count as this many once the conservative searches have taken as much CPU time as a rebuild. So
/// such rebuilds at most double the CPU time of those searches, even if they gain nothing.
const COSTLY_DRIFT_WEIGHT: f64 = 200.0;
/// The CPU time of a rebuild for each row and each vector component, from docs/performance/build.md.
const REBUILD_ROW_SECONDS: f64 = 5e-6;
const REBUILD_COMPONENT_SECONDS: f64 = 73e-9;
/// Stands for a rebuild's calibration and store requests, so that a small table is not rebuilt every few seconds.
const REBUILD_FIXED_TIME: Duration = Duration::from_secs(60);

/// Returns the tasks to start now. Only merges of deltas run beside others of their kind.
pub fn plan_maintenance(stats: &TableStats, running: &RunningTasks) -> Vec<Task> {
    let lacks_fold = stats.has_build || stats.has_deferred_rows;
    let leader_tasks = [
        stats.is_delta_due.then_some(Task::BuildDeltas),
        (lacks_fold && stats.tombstones.is_over_budget).then_some(Task::ResolveTombstones),
        stats.has_unindexed_ids.then_some(Task::AppendIdRun),
        select_id_merge(&stats.id_run_entry_counts).map(Task::MergeIdRuns),
    ];
    let leader_tasks = leader_tasks.into_iter().filter(|_| stats.is_leader);
    let tasks = leader_tasks.chain([plan_fold(stats), plan_rebuild(stats)]).flatten();
    let mut tasks: Vec<_> = tasks.filter(|task| !running.has_work(task.get_work())).collect();
    tasks.extend(plan_merges(stats, running));
    tasks
}

/// Merges of disjoint deltas run at once, so that small deltas do not pile up behind a large merge.
fn plan_merges(stats: &TableStats, running: &RunningTasks) -> Vec<Task> {
    let may_merge = stats.is_leader && !running.delayed_work.contains(&Work::Merge);
    let Some(generation) = stats.generation.as_ref().filter(|_| may_merge) else {
        return Vec::new();
    };
    let get_file_ids = |task: &Task| match task {
        Task::MergeDeltas(file_ids) => Some(file_ids.clone()),
        _ => None,
    };
    let mut busy_file_ids: Vec<_> = running.tasks.iter().filter_map(get_file_ids).collect();
    let running_count = busy_file_ids.len();
    while let Some(file_ids) =
        select_merge(stats.options, &generation.deltas, &busy_file_ids, stats.max_fan_in)
    {
        busy_file_ids.push(file_ids);
    }
    busy_file_ids.drain(running_count..).map(Task::MergeDeltas).collect()
}

fn plan_fold(stats: &TableStats) -> Option<Task> {
    let generation = stats.generation.as_ref()?;
    if generation.is_folding {
        let shards = &generation.unfolded_shards;
        return (!shards.is_empty()).then(|| Task::FoldShards(shards.clone()));
    }
    let is_ready = stats.is_leader
        && is_fold_due(stats, generation)
        && !needs_merge_before_fold(stats.options, &generation.deltas, stats.max_fan_in);
    is_ready.then_some(Task::BeginFold)
}

fn is_fold_due(stats: &TableStats, generation: &GenerationStats) -> bool {
    let TableStats { options, tombstones, .. } = stats;
    let &GenerationStats { base_row_count, delta_row_count, .. } = generation;
    // Writes wait for a fold once the deltas exceed their limit.
    let threshold = compute_fold_row_count(options, base_row_count)
        .min(stats.limits.max_delta_row_count.saturating_add(1));
    if stats.has_build {
        // A fold retires no tombstone during a build, and deltas that outgrow the bases take about as
        // long to fold as the build takes to replace them.
        return (threshold..=base_row_count).contains(&delta_row_count);
    }
    if stats.has_deferred_rows {
        // A build is about to begin, and only it applies the tombstones to these rows.
        return false;
    }
    // Tombstones on uncovered files retire only after those files' delta has been folded.
    let can_retire = !generation.deltas.is_empty() || stats.is_covered;
    let has_many_tombstones = tombstones.count
        >= compute_fold_tombstone_count(options, base_row_count)
        || tombstones.size_bytes >= options.memory_bytes / TOMBSTONE_MEMORY_DIVISOR
        || tombstones.is_over_budget
        || tombstones.are_positions_over_budget;
    let has_many_hidden_rows =
        stats.hidden_row_count >= compute_fold_row_count(options, base_row_count);
    let has_old_tombstone = tombstones.age >= compute_max_tombstone_age(options, base_row_count);
    delta_row_count >= threshold
        || (can_retire && (has_many_tombstones || has_many_hidden_rows || has_old_tombstone))
}

/// The number of delta rows that begins a fold round.
pub fn compute_fold_row_count(options: &IndexerOptions, base_row_count: u64) -> u64 {
    ((options.fold_ratio * base_row_count as f64) as u64).max(options.min_fold_row_count)
}

/// The number of tombstones that begins a fold round, unless they exceed their share of the memory.
pub fn compute_fold_tombstone_count(options: &IndexerOptions, base_row_count: u64) -> u64 {
    let max_count = options.max_tombstone_count.max(base_row_count / ROWS_PER_TOMBSTONE);
    compute_fold_row_count(options, base_row_count).min(max_count)
}

/// A round rewrites the whole index, so a few old tombstones must not begin one often.
fn compute_max_tombstone_age(options: &IndexerOptions, base_row_count: u64) -> Duration {
    options.max_tombstone_age.mul_f64((base_row_count as f64 / AGED_FOLD_ROW_COUNT).max(1.0))
}

fn plan_rebuild(stats: &TableStats) -> Option<Task> {
    if stats.has_build {
        return Some(Task::JoinBuild);
    }
    // Deletes alone can cause a generation. A purge or a repair waits until it is replaced.
    let must_replace_generation = stats.generation.is_some() && stats.is_rebuild_requested;
    if !stats.is_leader || stats.is_empty && !must_replace_generation {
        return None;
    }
    match &stats.generation {
        _ if stats.is_rebuild_requested => Some(Task::BeginBuild("request")),
        _ if stats.has_deferred_rows => Some(Task::BeginBuild("load")),
        None => is_first_build_due(stats).then_some(Task::BeginBuild("first")),
        Some(generation) => plan_next_generation(stats, generation),
    }
}

fn is_first_build_due(stats: &TableStats) -> bool {
    // Tombstones count too, because they retire only through a generation.
    let scan_cost = stats.row_count
        + FILE_COST_ROW_COUNT * u64::from(stats.file_count)
        + stats.tombstones.count;
    // The scan budget of a small node may end sooner, and then writes wait.
    scan_cost >= stats.options.first_generation_row_count
        || stats.tombstones.is_over_budget
        || stats.tombstones.are_positions_over_budget
        || stats.has_pending_rows
        || stats.row_count > stats.limits.max_uncovered_row_count
}

/// Asks for a measurement only when the decision depends on it.
fn plan_next_generation(stats: &TableStats, generation: &GenerationStats) -> Option<Task> {
    let (options, survey) = (stats.options, &generation.survey);
    let (begin_build, measure) = (|it| Some(Task::BeginBuild(it)), |it| Some(Task::Survey(it)));
    let growth = compute_growth(stats, generation);
    if 1.0 + growth >= options.rebuild_growth_factor {
        return begin_build("growth");
    } else if stats.has_bulk_backlog {
        return begin_build("backlog");
    }
    let Some(model) = survey.model else { return measure(Measurement::Model) };
    if model.is_outdated {
        return begin_build("format");
    } else if generation.needs_more_precision {
        return begin_build("recall");
    }

    // The error of a few rows says little, and they cost a search little.
    let has_weight = generation.added_row_count >= options.first_generation_row_count;
    let is_enough = |weight: f64| {
        let weight = if has_weight { weight } else { 1.0 };
        1.0 + weight * growth >= options.min_rebuild_growth_factor
    };
    let training_error_sum = model.training_error * generation.added_row_count as f64;
    let error_factor = generation.added_squared_error_sum / training_error_sum;
    if error_factor > options.max_drift_factor {
        let weight = (error_factor - 1.0) / (options.max_drift_factor - 1.0);
        if is_enough(weight.clamp(1.0, MAX_DRIFT_WEIGHT)) {
            return begin_build("drift");
        } else if is_enough(COSTLY_DRIFT_WEIGHT) {
            let Some(time) = survey.search_time else { return measure(Measurement::SearchTime) };
            return (time >= estimate_rebuild_time(stats)).then_some(Task::BeginBuild("cost"));
        }
    }
    if !is_enough(1.0) || generation.is_folding {
        return None;
    }
    let Some(row_count) = survey.cluster_row_count else {
        return measure(Measurement::ClusterSizes);
    };
    let max_row_count = options.max_imbalance_factor * options.build.index.cluster_row_count as f64;
    (row_count > max_row_count).then_some(Task::BeginBuild("imbalance"))
}

/// The rows that the generation was not trained on, as a share of those that it was trained on.
fn compute_growth(stats: &TableStats, generation: &GenerationStats) -> f64 {
    let min_row_count = stats.options.first_generation_row_count;
    // Where rows also leave the table, the added ones count against the trained ones that remain.
    let remaining_row_count = (generation.base_row_count + generation.delta_row_count)
        .saturating_sub(generation.added_row_count)
        .max(min_row_count);
    let table_factor =
        stats.row_count as f64 / generation.trained_row_count.max(min_row_count) as f64;
    (table_factor - 1.0).max(generation.added_row_count as f64 / remaining_row_count as f64)
}

/// In CPU time.
fn estimate_rebuild_time(stats: &TableStats) -> Duration {
    let row_seconds = REBUILD_ROW_SECONDS + REBUILD_COMPONENT_SECONDS * stats.dimension as f64;
    REBUILD_FIXED_TIME + Duration::from_secs_f64(row_seconds * stats.row_count as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bounds that docs/performance/build.md states for the default options.
    #[test]
    fn entries_written_for_deletes_are_bounded_at_any_size() {
        let options = IndexerOptions::default();
        for row_count in (4..=10).flat_map(|exponent| [1, 3].map(|it| it * 10u64.pow(exponent))) {
            let entry_count = row_count as f64;
            let tombstone_count = compute_fold_tombstone_count(&options, row_count) as f64;
            let max_entry_count = (entry_count / 2e6).clamp(12.5, 100.0);
            assert!(entry_count / tombstone_count <= max_entry_count, "{row_count}");
            let day_count = compute_max_tombstone_age(&options, row_count).as_secs_f64() / 86_400.0;
            assert!((entry_count / day_count).round() <= 16e6, "{row_count}");
        }
    }
}
