//! Runs the in-process benchmarks on a small data set, and checks their output, not their speed.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use vlake_core::Metric;
use vlake_workload::ndarray::Array2;
use vlake_workload::{Dataset, GroundTruth, QueryClass, npy};

/// Returns the JSON objects that the command printed.
fn run_command(directory: &Path, arguments: &str) -> Vec<Value> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vlake-bench"));
    let output = command.current_dir(directory).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
}

#[test]
fn static_reports_the_recall_of_the_ids_that_it_writes() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_command(
        directory,
        "generate --rows 20000 --dimension 32 --queries 200 --output-directory .",
    );
    let reports =
        run_command(directory, "static --data . --threads 2 --results ids.npy --seconds 0");

    let ids: Array2<i64> = npy::read_array(&directory.join("ids.npy")).unwrap();
    assert_eq!(ids.dim(), (200, 10));
    let dataset = Dataset::load(directory).unwrap();
    let queries = dataset.read_queries(QueryClass::InDistribution, 200);
    let truth = GroundTruth::compute(&dataset, &queries, Metric::Cosine, 10, |_, _| true);
    let recall = truth.compute_mean_recall(ids.outer_iter().map(|row| row.to_vec()));
    // Shows that the ids belong to their queries. vlake-node's tests check the recall promise.
    assert!(recall > 0.5, "recall {recall}");
    assert!((reports[0]["recall"].as_f64().unwrap() - recall).abs() < 1e-9);
    for name in ["qps", "build_seconds", "ram_bytes_per_row"] {
        assert!(reports[0][name].as_f64().unwrap() > 0.0, "{name}");
    }
}

#[test]
fn static_calibrates_on_queries_that_it_does_not_measure() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    run_command(
        directory,
        "generate --rows 20000 --dimension 32 --queries 1100 --output-directory .",
    );
    let reports = run_command(
        directory,
        "static --data . --threads 2 --calibration-queries 1000 --cross-modal-results ids.npy --seconds 0",
    );

    let ids: Array2<i64> = npy::read_array(&directory.join("ids.npy")).unwrap();
    assert_eq!(ids.dim(), (100, 10));
    assert!(reports[0]["calibrated_share"].as_f64().unwrap() > 0.0, "{}", reports[0]);
}

#[test]
fn cold_reads_grow_with_the_number_of_pieces() {
    let directory = tempfile::tempdir().unwrap();
    let reports =
        run_command(directory.path(), "cold-reads --rows 40000 --dimension 16 --queries 4");
    let get_field = |index: usize, name: &str| reports[index][name].as_f64().unwrap();
    let compute_cluster_reads =
        |index| get_field(index, "read_count") / get_field(index, "probed_cluster_count");
    let [per_file, split, contiguous] = [0, 1, 2];
    assert_eq!(get_field(per_file, "read_count"), 40.0);
    // Training is not seeded here, so a small cluster may miss a piece, and a large one have two.
    assert!(compute_cluster_reads(split) > 20.0, "{reports:?}");
    assert!(compute_cluster_reads(contiguous) < 2.0, "{reports:?}");
    assert!(get_field(split, "recall") > 0.5, "{reports:?}");
}

#[test]
fn files_indexes_a_table_in_which_most_files_have_no_rows() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "files --files 300 --rows 100 --seconds 1 --search-rate 20";
    let reports = run_command(directory.path(), arguments);
    assert!(reports[0]["file_count"].as_u64().unwrap() >= 300, "{reports:?}");
}

#[test]
fn lifetime_follows_the_appends_upserts_and_deletes_of_each_day() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "lifetime --rows 20000 --dimension 16 --days 2 --day-seconds 0 --query-nodes 2 \
                     --upsert-share 0.5 --delete-share 0.2 --queries 20 --threads 1 --index-threads 1";
    let report = &run_command(directory.path(), arguments)[0];
    // Each day has 30 commits of 5 rows. Half of them are upserts, and each deletes one row.
    let last_day = &report["days"][2];
    assert_eq!(last_day["live_row_count"], 20_000 + 2 * (75 - 30));
    // The runs hold each live row, and no row twice. A fold drops deleted ones.
    let row_counts = ["base_row_count", "delta_row_count"].map(|it| last_day[it].as_u64().unwrap());
    assert!((20_090..=20_300).contains(&row_counts.iter().sum::<u64>()), "{last_day}");
    assert!(last_day["recall"].as_f64().unwrap() > 0.5, "{last_day}");
    assert_eq!(report["indexing_failure_count"], 0);
}
