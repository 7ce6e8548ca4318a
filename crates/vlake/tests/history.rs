//! Short runs of the black-box history check. See docs/testing.md.

use std::path::Path;

use clap::Parser;
use tempfile::TempDir;
use tokio::sync::Mutex;
use vlake_history::check::{MINIMUM_RECALL_QUERY_COUNT, Report, check_history};
use vlake_history::run::{RunOptions, record_corruption_histories, record_history};

/// Each run keeps two cores busy, so the runs take turns.
static RUN_LOCK: Mutex<()> = Mutex::const_new(());

/// Makes the index too large for one node, so that searches fan out to shard owners.
const FAN_OUT_ARGUMENTS: [&str; 2] = ["--index-cache-limit", "1MiB"];

fn parse_options(directory: &Path, arguments: &[&str], serve_arguments: &[&str]) -> RunOptions {
    let binary = env!("CARGO_BIN_EXE_vlake");
    let common = ["history", "--binary", binary, "--output-directory", directory.to_str().unwrap()];
    let parts = [&common, arguments, &["--", "--small-thresholds"], serve_arguments];
    RunOptions::parse_from(parts.concat())
}

/// Creates an output directory that is kept if the test fails.
fn create_output_directory() -> TempDir {
    let mut directory = TempDir::with_prefix("vlake-history-").unwrap();
    directory.disable_cleanup(true);
    println!("history and logs: {}", directory.path().display());
    directory
}

async fn run_check(arguments: &[&str], serve_arguments: &[&str]) -> Report {
    let _turn = RUN_LOCK.lock().await;
    let directory = create_output_directory();
    let options = parse_options(directory.path(), arguments, serve_arguments);
    let report = check_history(&record_history(&options).await.unwrap(), None);
    assert!(report.violations.is_empty(), "{report}");
    // Without a latency limit the rules accept any single 429, so these bound the totals.
    let answer_count = report.get_count("answers");
    assert!(4 * report.get_count("errors, 429 overloaded") < answer_count, "{report}");
    let miss_count = report.get_count("rows that only a wider search for their own vector found");
    assert!(200 * miss_count <= answer_count, "{report}");
    let is_judged = |&(_, query_count): &(f64, usize)| query_count >= MINIMUM_RECALL_QUERY_COUNT;
    assert!(report.recalls.values().any(is_judged), "no recall was judged:\n{report}");
    for situation in [
        "answers, exact",
        "answers, filtered",
        "answers, pinned",
        "answers, repeated",
        "answers, rows by id",
        "answers, searched by id",
        "data files read twice",
        "errors, 400 invalid_argument",
        "errors, 409 idempotency_key_reused",
        "generations",
        "listed files",
        "listed files, pinned",
        "listed snapshots",
        "objects deleted by requested GC rounds",
        "reads refused as expired",
        "results from compacted files",
        "sampled rows",
        "scans after row changes",
        "verifications during the faults",
        "writes, Compact",
        "writes, Delete",
        "writes, Drop",
        "writes, Register",
        "writes, acknowledged repeatedly",
        "writes, deferred",
        "writes, unacknowledged",
    ] {
        assert!(report.get_count(situation) > 0, "the run had no {situation:?}:\n{report}");
    }
    directory.close().unwrap();
    report
}

#[tokio::test(flavor = "multi_thread")]
async fn guarantees_hold_under_faults_on_a_directory_with_fan_out() {
    let report = run_check(&["--seed", "1"], &FAN_OUT_ARGUMENTS).await;
    assert!(report.get_count("scans sent to peers") > 0, "{report}");
}

async fn run_check_on_s3(endpoint_variable: &str, seed: &str) {
    let endpoint = std::env::var(endpoint_variable).expect(endpoint_variable);
    let store = format!("s3://lake/history-{}", std::process::id());
    let keys = ["--s3-access-key", "testkey", "--s3-secret-key", "testsecret"];
    let arguments =
        ["--seed", seed, "--store", &store, "--s3-endpoint", &endpoint, "--store-proxy"];
    run_check(&[&arguments[..], &keys].concat(), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs MinIO; run it through .ci/with-minio"]
async fn guarantees_hold_under_faults_on_minio() {
    run_check_on_s3("VLAKE_TEST_S3_ENDPOINT", "2").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs Ceph; run it through .ci/with-ceph"]
async fn guarantees_hold_under_faults_on_ceph() {
    run_check_on_s3("VLAKE_TEST_CEPH_ENDPOINT", "3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_objects_give_right_answers_or_clear_errors() {
    let _turn = RUN_LOCK.lock().await;
    let directory = create_output_directory();
    let options = parse_options(directory.path(), &["--initial-row-count", "3000"], &[]);
    let mut error_count = 0;
    for history in record_corruption_histories(&options).await.unwrap() {
        let report = check_history(&history, None);
        assert!(report.violations.is_empty(), "{report}");
        error_count += report.get_count("errors, 500 data_loss");
    }
    assert!(error_count > 0, "no damage was noticed");
    directory.close().unwrap();
}
