//! The plan on a year of ingest into a table of 4 billion rows, whose tasks only change its counts.

use std::time::Duration;

use vlake_catalog::BacklogLimits;
use vlake_core::FileId;

use super::plan::plan_maintenance;
use super::stats::{GenerationStats, TableStats, TombstoneStats};
use super::task::{Measurement, RunningTasks, Task, Work};
use crate::IndexerOptions;
use crate::merge::Candidate;
use crate::rebuild::{ModelSummary, Survey};

const STEP_SECONDS: u64 = 300;
const DAY_STEP_COUNT: u64 = 86_400 / STEP_SECONDS;
const INITIAL_ROW_COUNT: u64 = 4_000_000_000;
/// 30,000 files a day.
const STEP_FILE_COUNT: FileId = 104;
const STEP_ROW_COUNT: u64 = 1000 * STEP_FILE_COUNT as u64;
const DELTA_ENTRY_SIZE_BYTES: u64 = 1560;
const TOMBSTONE_SIZE_BYTES: usize = 37;

/// The writes and searches of one step.
#[derive(Clone, Copy)]
struct Load {
    is_upsert: bool,
    /// The squared distance of the written rows to their centroids, over that of the training rows.
    error_factor: f64,
    /// The cores that conservative searches keep busy while the generation has such added rows.
    search_core_count: f64,
}

const APPENDS: Load = Load { is_upsert: false, error_factor: 1.05, search_core_count: 20.0 };
const UPSERTS: Load = Load { is_upsert: true, ..APPENDS };

#[derive(Default)]
struct Report {
    /// The day and the reason of each.
    rebuilds: Vec<(u64, &'static str)>,
    fold_count: u64,
    max_delta_count: usize,
    max_tombstone_share: f64,
}

struct Simulation<'a> {
    stats: TableStats<'a>,
    running: RunningTasks,
    /// For each running task, the step in which it ends.
    end_steps: Vec<u64>,
    step: u64,
    uncovered_file_start: FileId,
    uncovered_error_sum: f64,
    /// The delta rows and the tombstones when the fold round began.
    folded_counts: (u64, u64),
    build_file_end: FileId,
    search_time: Duration,
    report: Report,
}

impl<'a> Simulation<'a> {
    fn new(options: &'a IndexerOptions) -> Self {
        let stats = TableStats {
            options,
            limits: BacklogLimits {
                max_uncovered_row_count: 0,
                max_delta_row_count: 0,
                is_acknowledged: false,
            },
            max_fan_in: 1024,
            is_leader: true,
            dimension: 768,
            file_count: 0,
            row_count: INITIAL_ROW_COUNT,
            is_empty: false,
            has_pending_rows: false,
            has_deferred_rows: false,
            is_covered: true,
            is_delta_due: false,
            has_bulk_backlog: false,
            hidden_row_count: 0,
            tombstones: TombstoneStats::default(),
            is_rebuild_requested: false,
            has_build: false,
            generation: Some(create_generation(INITIAL_ROW_COUNT)),
            has_unindexed_ids: false,
            id_run_entry_counts: Vec::new(),
        };
        Self {
            stats,
            running: RunningTasks::default(),
            end_steps: Vec::new(),
            step: 0,
            uncovered_file_start: 0,
            uncovered_error_sum: 0.0,
            folded_counts: (0, 0),
            build_file_end: 0,
            search_time: Duration::ZERO,
            report: Report::default(),
        }
    }

    fn run_step(&mut self, load: Load) {
        let stats = &mut self.stats;
        stats.file_count += STEP_FILE_COUNT;
        stats.row_count += STEP_ROW_COUNT;
        stats.tombstones.count += u64::from(load.is_upsert) * STEP_ROW_COUNT;
        (stats.is_delta_due, stats.is_covered, stats.has_unindexed_ids) = (true, false, true);
        self.uncovered_error_sum += load.error_factor * STEP_ROW_COUNT as f64;
        self.search_time += Duration::from_secs(STEP_SECONDS).mul_f64(load.search_core_count);
        stats.generation.as_mut().unwrap().survey.search_time = None;
        loop {
            self.start_tasks();
            let Some(index) = self.end_steps.iter().position(|&end| end <= self.step) else {
                break;
            };
            self.end_steps.remove(index);
            let task = self.running.tasks.remove(index);
            self.finish_task(task);
        }
        let (stats, report) = (&self.stats, &mut self.report);
        let generation = stats.generation.as_ref().unwrap();
        assert!(stats.is_covered && !stats.has_unindexed_ids);
        assert!(generation.delta_row_count <= stats.limits.max_delta_row_count, "writes wait");
        assert!(stats.id_run_entry_counts.len() <= 40, "{:?}", stats.id_run_entry_counts);
        report.max_delta_count = report.max_delta_count.max(generation.deltas.len());
        let tombstone_share = stats.tombstones.count as f64 / stats.row_count as f64;
        report.max_tombstone_share = report.max_tombstone_share.max(tombstone_share);
        self.step += 1;
    }

    fn start_tasks(&mut self) {
        let stats = &mut self.stats;
        let base_row_count = stats.generation.as_ref().unwrap().base_row_count;
        stats.limits.max_delta_row_count =
            (stats.options.max_delta_ratio * base_row_count as f64) as u64;
        stats.tombstones.size_bytes = TOMBSTONE_SIZE_BYTES * stats.tombstones.count as usize;
        for task in plan_maintenance(stats, &self.running) {
            assert!(task.get_work() == Work::Merge || !self.running.has_work(task.get_work()));
            self.end_steps.push(match task {
                Task::JoinBuild => self.step + 8,
                Task::FoldShards(_) => self.step + 4,
                Task::MergeDeltas(_) => self.step + 1,
                _ => self.step,
            });
            self.running.tasks.push(task);
        }
        assert_eq!(plan_maintenance(stats, &self.running), []);
    }

    fn finish_task(&mut self, task: Task) {
        let stats = &mut self.stats;
        let generation = stats.generation.as_mut().unwrap();
        let create_delta = |file_ids: std::ops::Range<FileId>| {
            let row_count = 1000 * file_ids.len() as u64;
            Candidate { file_ids, row_count, size_bytes: row_count * DELTA_ENTRY_SIZE_BYTES }
        };
        match task {
            Task::BuildDeltas => {
                let delta = create_delta(self.uncovered_file_start..stats.file_count);
                generation.delta_row_count += delta.row_count;
                generation.added_row_count += delta.row_count;
                generation.added_squared_error_sum += std::mem::take(&mut self.uncovered_error_sum);
                generation.deltas.push(delta);
                self.uncovered_file_start = stats.file_count;
                (stats.is_delta_due, stats.is_covered) = (false, true);
            }
            // A fold or a build may have taken the inputs.
            Task::MergeDeltas(file_ids) => {
                let deltas = &mut generation.deltas;
                if let Some(start) =
                    deltas.iter().position(|it| it.file_ids.start == file_ids.start)
                {
                    let end = deltas.partition_point(|it| it.file_ids.end <= file_ids.end);
                    deltas.splice(start..end, [create_delta(file_ids)]);
                }
            }
            Task::BeginFold => {
                self.folded_counts = (generation.delta_row_count, stats.tombstones.count);
                (generation.is_folding, generation.unfolded_shards) = (true, vec![0]);
                generation.deltas.clear();
            }
            Task::FoldShards(_) if generation.is_folding => {
                let (row_count, tombstone_count) = self.folded_counts;
                generation.delta_row_count -= row_count;
                generation.base_row_count += row_count - tombstone_count;
                stats.row_count -= tombstone_count;
                stats.tombstones.count -= tombstone_count;
                (generation.is_folding, generation.survey.cluster_row_count) = (false, None);
                self.report.fold_count += 1;
            }
            Task::FoldShards(_) => {}
            Task::ResolveTombstones => panic!("the tombstones are within their budget"),
            Task::AppendIdRun => {
                stats.id_run_entry_counts.push(STEP_ROW_COUNT);
                stats.has_unindexed_ids = false;
            }
            Task::MergeIdRuns(indexes) => {
                let entry_count = stats.id_run_entry_counts[indexes.clone()].iter().sum();
                stats.id_run_entry_counts.splice(indexes, [entry_count]);
            }
            Task::Survey(Measurement::Model) => {
                generation.survey.model =
                    Some(ModelSummary { training_error: 1.0, is_outdated: false });
            }
            Task::Survey(Measurement::ClusterSizes) => {
                let factor = generation.base_row_count as f64 / generation.trained_row_count as f64;
                let row_count = stats.options.build.index.cluster_row_count as f64;
                generation.survey.cluster_row_count = Some(factor * row_count);
            }
            Task::Survey(Measurement::SearchTime) => {
                generation.survey.search_time = Some(self.search_time)
            }
            Task::BeginBuild(reason) => {
                (stats.has_build, self.build_file_end) = (true, stats.file_count);
                self.report.rebuilds.push((self.step / DAY_STEP_COUNT, reason));
            }
            // The files that arrived during the build need deltas of the new generation.
            Task::JoinBuild => {
                stats.row_count -= std::mem::take(&mut stats.tombstones.count);
                let added_row_count = create_delta(self.build_file_end..stats.file_count).row_count;
                *generation = create_generation(stats.row_count - added_row_count);
                (self.uncovered_file_start, self.uncovered_error_sum) =
                    (self.build_file_end, added_row_count as f64);
                (stats.has_build, stats.is_delta_due, self.search_time) =
                    (false, true, Duration::ZERO);
            }
        }
    }
}

fn create_generation(row_count: u64) -> GenerationStats {
    GenerationStats {
        trained_row_count: row_count,
        base_row_count: row_count,
        survey: Survey::default(),
        ..GenerationStats::default()
    }
}

/// `get_load` gets the day and the number of rebuilds so far.
fn simulate_year(get_load: impl Fn(u64, usize) -> Load) -> Report {
    let options = IndexerOptions { memory_bytes: 64 << 30, ..IndexerOptions::default() };
    let mut simulation = Simulation::new(&options);
    for step in 0..365 * DAY_STEP_COUNT {
        simulation.run_step(get_load(step / DAY_STEP_COUNT, simulation.report.rebuilds.len()));
    }
    let report = simulation.report;
    let Report { rebuilds, fold_count, max_delta_count, .. } = &report;
    println!("{fold_count} folds, at most {max_delta_count} deltas, rebuilds {rebuilds:?}");
    report
}

#[test]
fn appends_are_folded_and_rebuild_the_table_when_it_has_doubled() {
    let report = simulate_year(|_, _| APPENDS);
    // The table grows from 4 to 15 billion rows, and each fold adds 8%.
    assert_eq!(report.rebuilds, [(133, "growth")]);
    assert!((15..=17).contains(&report.fold_count));
    assert!(report.max_delta_count <= 400);
}

#[test]
fn upserts_keep_the_tombstones_near_a_hundredth_of_the_rows() {
    let report = simulate_year(|_, _| UPSERTS);
    assert!(report.max_tombstone_share < 0.0105, "{}", report.max_tombstone_share);
    assert!(report.fold_count <= 365 * 3 / 4);
    // Half of the trained rows are replaced after 67 days.
    assert_eq!(report.rebuilds.len(), 5);
}

#[test]
fn rows_of_another_model_start_a_rebuild_without_growth_or_searches() {
    let report = simulate_year(|_, rebuild_count| Load {
        error_factor: if rebuild_count == 0 { 3.0 } else { 1.05 },
        search_core_count: 0.0,
        ..UPSERTS
    });
    // They are 5% of the table on the seventh day.
    assert_eq!(report.rebuilds[0], (6, "drift"));
    assert_eq!(report.rebuilds.len(), 6);
}

#[test]
fn costly_searches_start_a_rebuild_long_before_the_drift_alone_does() {
    let simulate_searches = |search_core_count| {
        let load = Load { error_factor: 1.4, search_core_count, ..APPENDS };
        simulate_year(|_, rebuild_count| if rebuild_count == 0 { load } else { APPENDS }).rebuilds
            [0]
    };
    assert_eq!(simulate_searches(0.0), (20, "drift"));
    // A rebuild takes 68 core hours.
    assert_eq!(simulate_searches(1.0), (2, "cost"));
    assert_eq!(simulate_searches(100.0), (0, "cost"));
}

#[test]
fn rebuilds_that_gain_nothing_take_no_more_cpu_time_than_the_searches() {
    let report =
        simulate_year(|_, _| Load { error_factor: 1.4, search_core_count: 0.5, ..UPSERTS });
    let (rebuild_core_hours, search_core_hours) = (68 * report.rebuilds.len(), 365 * 12);
    assert!((search_core_hours * 9 / 10..=search_core_hours).contains(&rebuild_core_hours));
}

#[test]
fn other_nodes_only_fold_their_shards_and_join_builds() {
    let options = IndexerOptions::default();
    let mut stats = TableStats {
        is_leader: false,
        is_delta_due: true,
        is_rebuild_requested: true,
        has_unindexed_ids: true,
        id_run_entry_counts: vec![1; 8],
        ..Simulation::new(&options).stats
    };
    assert_eq!(plan_maintenance(&stats, &RunningTasks::default()), []);
    let generation = stats.generation.as_mut().unwrap();
    (generation.is_folding, generation.unfolded_shards, stats.has_build) = (true, vec![3], true);
    let mut running = RunningTasks::default();
    assert_eq!(plan_maintenance(&stats, &running), [Task::FoldShards(vec![3]), Task::JoinBuild]);
    running.delayed_work.push(Work::Fold);
    assert_eq!(plan_maintenance(&stats, &running), [Task::JoinBuild]);
}
