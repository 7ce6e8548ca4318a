//! A fixed set of random runs. `cargo run --release -p vlake-sim -- --help` runs any other.

use std::collections::BTreeMap;

use rayon::prelude::*;
use vlake_sim::{Config, CrashMode, CrashPoint, run_crash_scenario, run_random_scenario};

use crate::support::assert_recall;

/// Each must be above zero, or the runs have stopped reaching what they are meant to test.
const REQUIRED_COUNTERS: [&str; 29] = [
    "compactions",
    "deferred_writes",
    "erased_rows",
    "failed_calls/Corrupt",
    "failed_calls/SnapshotExpired",
    "failed_calls/TableNotFound",
    "filtered_searches/false",
    "filtered_searches/true",
    "lost_unsynced_objects",
    "recall_results",
    "repeated_searches",
    "rows_by_id",
    "store_faults/applied_but_failed",
    "store_faults/failed_but_applied_later",
    "store_faults/rejected_by_own_unsynced_object",
    "store_faults/rejected_without_object",
    "vacuumed_files",
    "vlake_catalog_checkpoints_total",
    "vlake_catalog_commit_retries_total",
    "vlake_catalog_forward_failures_total",
    "vlake_fenced_writes_total",
    "vlake_gc_deleted_objects_total",
    "vlake_indexer_commits_total/abandon_build",
    "vlake_indexer_commits_total/add_id_run",
    "vlake_indexer_commits_total/fold_shard",
    "vlake_indexer_commits_total/merge_deltas",
    "vlake_query_failovers_total",
    "vlake_query_hedges_total",
    "vlake_query_peer_scans_total",
];

#[test]
fn promises_hold_under_random_faults() {
    let reports: Vec<_> =
        (0..200).into_par_iter().map(|seed| run_random_scenario(Config::generate(seed))).collect();
    let mut totals = BTreeMap::<String, u64>::new();
    for (seed, report) in reports.iter().enumerate() {
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
        // The mean of all runs would hide one table with a low recall.
        if report.counters.get("recall_results") >= Some(&300) {
            assert_recall(&report.counters);
        }
        report
            .counters
            .iter()
            .for_each(|(name, count)| *totals.entry(name.clone()).or_default() += count);
    }
    for name in REQUIRED_COUNTERS {
        assert!(totals.get(name) > Some(&0), "no run reached {name}");
    }
    assert_recall(&totals);
}

#[test]
fn promises_hold_for_pending_writes_under_random_faults() {
    let run_seed = |seed: u64| {
        let report = run_random_scenario(Config::generate(seed).with_small_scan_budget());
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
        report.counters
    };
    let counters: Vec<_> = (1000..1040).into_par_iter().map(run_seed).collect();
    for name in ["vlake_released_rows_total", "vlake_indexer_rebuilds_total/load"] {
        assert!(counters.iter().any(|it| it.get(name) > Some(&0)), "no run reached {name}");
    }
}

#[test]
fn promises_hold_on_machines_of_different_sizes() {
    let run_seed = |seed: u64| {
        let report = run_random_scenario(Config::generate(seed).with_mixed_sizes());
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
        report.counters
    };
    let counters: Vec<_> = (2000..2040).into_par_iter().map(run_seed).collect();
    let name = "vlake_indexer_rebuilds_total/load";
    assert!(counters.iter().any(|it| it.get(name) > Some(&0)), "no run reached {name}");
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
