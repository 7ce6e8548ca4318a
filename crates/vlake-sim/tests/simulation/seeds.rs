//! A fixed set of random runs. `cargo run --release -p vlake-sim -- --help` runs any other.

use std::collections::BTreeMap;

use rayon::prelude::*;
use vlake_sim::{
    Config, CrashMode, CrashPoint, Report, run_crash_scenario, run_failed_write_scenario,
    run_random_scenario, run_row_change_scenario,
};

use crate::support::{RECALL_PHASES, assert_recall, count_recall_results};

/// A run, and each of its phases, is judged by itself if it has this many results.
const MIN_RECALL_RESULT_COUNT: u64 = 100;

/// Each must be above zero, or the runs have stopped reaching what they are meant to test.
const REQUIRED_COUNTERS: [&str; 32] = [
    "committed_keys",
    "compactions",
    "deferred_writes",
    "erased_rows",
    "failed_calls/Corrupt",
    "failed_calls/SnapshotExpired",
    "failed_calls/TableNotFound",
    "filtered_searches/false",
    "filtered_searches/true",
    "lost_unsynced_objects",
    "repeated_searches",
    "rows_by_id",
    "store_faults/applied_but_failed",
    "store_faults/failed_but_applied_later",
    "store_faults/rejected_by_own_unsynced_object",
    "store_faults/rejected_without_object",
    "vacuumed_files",
    "vlake_catalog_checkpoints_total",
    "vlake_catalog_collected_commands_total",
    "vlake_catalog_commit_retries_total",
    "vlake_catalog_forward_failures_total",
    "vlake_catalog_role_claims_total",
    "vlake_fenced_writes_total",
    "vlake_gc_deleted_objects_total",
    "vlake_indexer_commits_total/abandon_build",
    "vlake_indexer_commits_total/add_id_run",
    "vlake_indexer_commits_total/fold_shard",
    "vlake_indexer_commits_total/merge_deltas",
    "vlake_query_failovers_total",
    "vlake_query_hedges_total",
    "vlake_query_kept_answers_total",
    "vlake_query_peer_scans_total",
];

/// Runs each of `configs`, and checks its promises and the recall. Each of `required_counters` must
/// be above zero in a run.
fn check_random_runs(configs: impl Iterator<Item = Config>, required_counters: &[&str]) {
    check_scenario_runs(run_random_scenario, configs, required_counters);
}

fn check_scenario_runs(
    run_scenario: fn(Config) -> Report,
    configs: impl Iterator<Item = Config>,
    required_counters: &[&str],
) {
    let run_config = |config: Config| (config.seed, run_scenario(config));
    let reports: Vec<_> = Vec::from_iter(configs).into_par_iter().map(run_config).collect();
    let mut totals = BTreeMap::<String, u64>::new();
    for (seed, report) in reports {
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
        // The mean of all runs would hide one table with a low recall.
        for phases in RECALL_PHASES.chunks(1).chain([&RECALL_PHASES[..]]) {
            if count_recall_results(&report.counters, phases) >= MIN_RECALL_RESULT_COUNT {
                assert_recall(&report.counters, phases);
            }
        }
        for (name, count) in report.counters {
            *totals.entry(name).or_default() += count;
        }
    }
    for name in required_counters {
        assert!(totals.get(*name) > Some(&0), "no run reached {name}");
    }
    RECALL_PHASES.into_iter().for_each(|phase| assert_recall(&totals, &[phase]));
}

#[test]
fn promises_hold_under_random_faults() {
    check_random_runs((0..200).map(Config::generate), &REQUIRED_COUNTERS);
}

#[test]
fn promises_hold_for_pending_writes_under_random_faults() {
    let configs = (1000..1040).map(|seed| Config::generate(seed).with_small_scan_budget());
    let large_configs = configs.clone().filter(|config| config.seed % 3 == 2);
    check_random_runs(
        configs.chain(large_configs.map(Config::with_large_index_machines)),
        &["vlake_released_rows_total", "vlake_indexer_rebuilds_total/load"],
    );
}

#[test]
fn promises_hold_on_machines_of_different_sizes() {
    let configs = (2000..2040).map(|seed| Config::generate(seed).with_mixed_sizes());
    check_random_runs(configs, &["vlake_indexer_rebuilds_total/load"]);
}

#[test]
fn promises_hold_for_swaps_without_memory_for_two_generations() {
    let configs = (3000..3040).map(|seed| Config::generate(seed).with_small_index_memory());
    check_random_runs(configs, &["vlake_query_yielded_shards_total"]);
}

#[test]
fn promises_hold_for_updates_and_deletes_by_filter_under_random_faults() {
    let pending_configs = (4040..4060).map(|seed| Config::generate(seed).with_small_scan_budget());
    let required_counters = [
        "changed_rows/delete",
        "changed_rows/mark",
        "changed_rows/set_column",
        "checked_row_reads",
        "compactions",
        "erased_rows",
        "vlake_released_rows_total",
        "vlake_replanned_replacements_total",
        "vlake_row_change_conflicts_total",
        "vlake_row_locks_total",
    ];
    let configs = (4000..4040).map(Config::generate).chain(pending_configs);
    check_scenario_runs(run_row_change_scenario, configs, &required_counters);
}

#[test]
fn row_changes_see_the_writes_that_have_failed_before_them() {
    let pending_configs = (5020..5040).map(|seed| Config::generate(seed).with_small_scan_budget());
    let configs = (5000..5020).map(Config::generate).chain(pending_configs);
    let required_counters = ["failed_writes_with_effect", "vlake_released_rows_total"];
    check_scenario_runs(run_failed_write_scenario, configs, &required_counters);
}

#[test]
fn one_seed_reproduces_one_run() {
    let compute_digests = || -> Vec<u64> {
        (0..16)
            .into_par_iter()
            .map(|seed| run_random_scenario(Config::generate(seed)).digest)
            .collect()
    };
    let digests = compute_digests();
    assert_eq!(digests, compute_digests());
    assert!(digests.windows(2).all(|pair| pair[0] != pair[1]));
}

/// A sample of what `--crash-at-every-write` covers.
#[test]
fn promises_hold_after_a_crash_during_a_store_write() {
    (0..32).into_par_iter().for_each(|index| {
        let point = CrashPoint { write_index: 7 * index, mode: CrashMode::ALL[index as usize % 4] };
        let report = run_crash_scenario(Config::new(0), point);
        assert!(report.violations.is_empty(), "{point:?}: {:#?}", report.violations);
        assert_eq!(report.counters["crash_points"], 1);
    });
}

#[test]
fn replacement_beside_updates_commits_within_the_deadline() {
    let report = run_row_change_scenario(Config::generate(911_000_051));
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

/// An open bug: see journal/bugs/updates/writes-beside-row-changes-miss-deadline.md. Any change of the
/// schedule can hide it, and then this test needs another seed.
#[test]
#[should_panic(expected = "write did not complete before its deadline")]
fn write_beside_row_changes_commits_within_the_deadline() {
    let report = run_row_change_scenario(Config::generate(951_003_740));
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}
