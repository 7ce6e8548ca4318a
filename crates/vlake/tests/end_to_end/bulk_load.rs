//! Loads that are indexed before they are visible, and rebuilds that fail.

use std::fs;
use std::process::Stdio;

use serde_json::json;

use crate::support::*;

const DIMENSION: usize = 1024;
/// Above the 64 MiB from which the commands defer a load.
const FILE_COUNT: usize = 17;
const FILE_ROW_COUNT: usize = 1000;

#[test]
fn large_load_is_never_uncovered_and_a_repeat_adds_nothing() {
    let server = Server::start(&[]);
    server.create_table(DIMENSION);
    for index in 0..FILE_COUNT {
        let vectors = generate_vectors(index as u64, FILE_ROW_COUNT, DIMENSION);
        let rows = create_rows((index * FILE_ROW_COUNT) as i64, &vectors);
        server.write_file(&format!("store/raw/{index}.parquet"), encode_parquet(&rows));
    }
    let summary = server.run_json_command("add-files t raw");
    assert_eq!(summary["row_count"], FILE_COUNT * FILE_ROW_COUNT);
    let request = json!({"vector": vec![1.0; DIMENSION], "snapshot": summary["snapshot"]});
    let response = server.post("/v1/tables/t/search", request).expect_status(200);
    assert_eq!(response["stats"]["uncovered_file_count"], 0);
    assert_eq!(response["results"].as_array().unwrap().len(), 10);
    assert_eq!(server.run_json_command("add-files t raw")["skipped_file_count"], FILE_COUNT);
    assert_eq!(server.get_status()["row_count"], FILE_COUNT * FILE_ROW_COUNT);
}

#[test]
fn ingest_whose_node_dies_during_the_final_wait_resumes() {
    // The rebuild cannot end before the node is killed.
    let mut server = Server::start(&["--max-rebuild-row-rate", "100"]);
    server.create_table(DIMENSION);
    let row_count = FILE_COUNT * FILE_ROW_COUNT;
    let rows = create_rows(0, &generate_vectors(1, row_count, DIMENSION));
    server.write_file("rows.parquet", encode_parquet(&rows));
    let mut command = server.create_client_command("ingest t rows.parquet --batch-size 1GiB");
    let child = command.env("VLAKE_RETRY_SECONDS", "0").stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the command waits for the rebuild", || {
        let metrics = server.get("/metrics").body;
        let is_append = |line: &str| line.contains("/append") && line.contains("\"200\"");
        metrics.as_str().unwrap().lines().any(is_append)
    });
    server.child.kill().unwrap();
    expect_failure(child.wait_with_output().unwrap(), 3, &["to resume, add --idempotency-key"]);
    let server = server.start_peer(&[]);
    server.run_json_command("ingest t rows.parquet --batch-size 1GiB");
    let status = server.get_status();
    assert_eq!([&status["row_count"], &status["pending_row_count"]], [row_count, 0]);
}

#[test]
fn deferred_rows_are_invisible_until_an_index_node_has_built_them() {
    let server = Server::start(&["--roles", "query,ingest"]);
    server.create_table(2);
    for (query, id) in [("?defer=true", 1), ("", 2)] {
        let rows = json!({"rows": [{"id": id, "vector": [id, 1]}]});
        server.post(&format!("/v1/tables/t/append{query}"), rows).expect_status(200);
    }
    let status = server.get_status();
    let counts = ["row_count", "file_count", "pending_row_count"].map(|name| &status[name]);
    assert_eq!(counts, [1, 1, 1]);
    for exact in [false, true] {
        assert_eq!(server.search_ids(json!({"vector": [1, 1], "exact": exact})), [2]);
    }
    assert_eq!(server.run_json_command("files t")["files"].as_array().unwrap().len(), 1);
    let sample = server.get("/v1/tables/t/sample").expect_status(200);
    assert!(
        sample["rows"]
            .as_array()
            .unwrap()
            .iter()
            .all(|row| row["vector"] == sample["rows"][0]["vector"])
    );

    let _indexer = server.start_peer(&["--roles", "index"]);
    let snapshot = &server.post("/v1/tables/t/flush", json!({})).expect_status(200)["snapshot"];
    assert_eq!(server.search_ids(json!({"vector": [1, 1], "snapshot": snapshot})), [1, 2]);
    assert_eq!(server.get_status()["generation"], 1);
}

#[test]
fn failing_rebuild_shows_its_error_and_ends_the_wait() {
    let server = Server::start(&[]);
    server.create_table(4);
    let content = encode_parquet(&create_rows(0, &generate_vectors(1, 100, 4)));
    let path = server.write_file("store/raw/lost.parquet", &content);
    server.run_json_command("add-files t raw");
    fs::remove_file(&path).unwrap();
    expect_failure(server.run_command("rebuild t --wait"), 1, &["raw/lost.parquet"]);
    let output = server.run_command("status t");
    assert!(String::from_utf8_lossy(&output.stdout).contains("raw/lost.parquet"));
    assert_eq!(server.run_command("verify t").status.code(), Some(4));

    server.write_file("store/raw/lost.parquet", &content);
    wait_until("a generation is published", || server.get_status()["generation"].is_u64());
    assert!(server.get_status()["rebuild_error"].is_null());
}

#[test]
fn add_files_commits_many_megabytes_at_once() {
    let server = Server::start(&["--roles", "ingest"]);
    server.create_table(DIMENSION);
    for index in 0..4 {
        let vectors = generate_vectors(index as u64, FILE_ROW_COUNT, DIMENSION);
        let rows = create_rows((index * FILE_ROW_COUNT) as i64, &vectors);
        server.write_file(&format!("store/raw/{index}.parquet"), encode_parquet(&rows));
    }
    let snapshot = server.run_json_command("add-files t raw")["snapshot"].as_u64().unwrap();
    let earlier_files = server.run_json_command(&format!("files t --snapshot {}", snapshot - 1));
    assert_eq!(earlier_files["files"], json!([]));
    assert_eq!(server.get_status()["row_count"], 4 * FILE_ROW_COUNT);
}
