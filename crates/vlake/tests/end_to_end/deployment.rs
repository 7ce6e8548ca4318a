//! Sources, backups, peer addresses and standalone nodes.

use std::process::Stdio;
use std::sync::Arc;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

fn list_files(directory: &std::path::Path) -> Vec<std::path::PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter();
    entries.map(|entry| entry.unwrap().into_path()).collect()
}

fn list_nodes(server: &Server) -> Vec<Value> {
    server.get("/v1/cluster").expect_status(200)["nodes"].as_array().unwrap().clone()
}

#[test]
fn files_of_a_source_are_indexed_and_searched_and_the_source_is_only_read() {
    let warehouse = TempDir::new().unwrap();
    let root = warehouse.path().to_str().unwrap();
    std::fs::create_dir(format!("{root}/allowed")).unwrap();
    let server = Server::start(&["--source", &format!("{root}/allowed")]);
    let vectors = generate_vectors(1, 200, 4);
    for path in ["allowed/day=1/a.parquet", "allowed/delta/a.parquet", "allowed-not/a.parquet"] {
        server.write_file(&format!("{root}/{path}"), encode_parquet(&create_rows(0, &vectors)));
    }
    server.write_file(&format!("{root}/allowed/delta/_delta_log/0.json"), "{}");
    let files_before = list_files(warehouse.path());
    server.create_table(4);
    for (path, expected_text) in [
        ("allowed-not/a.parquet", "below no --source"),
        ("allowed/../allowed-not/a.parquet", "\"..\""),
        ("allowed/delta/a.parquet", "Delta Lake"),
        ("allowed", "Delta Lake"),
    ] {
        expect_failure(
            server.run_command(&format!("add-files t {root}/{path}")),
            1,
            &[expected_text],
        );
    }
    assert_eq!(
        server.run_json_command(&format!("add-files t file://{root}/allowed//day=1"))["row_count"],
        200
    );
    server.build_index();
    let request = json!({"vector": vectors[7], "k": 1, "rescore": true, "columns": ["day"]});
    let result = &server.post("/v1/tables/t/search", request).expect_status(200)["results"][0];
    let file = format!("{root}/allowed/day=1/a.parquet");
    assert_eq!(
        result,
        &json!({"id": 7, "distance": 0.0, "file": file, "row": 7, "columns": {"day": 1}})
    );
    assert_eq!(server.run_json_command("verify t")["problems"], json!([]));
    assert_eq!(list_files(warehouse.path()), files_before);
}

#[test]
fn store_inside_a_source_is_not_reachable_through_it() {
    let server = Server::start(&["--source", "."]);
    server.create_table(4);
    server.append_parquet(&create_rows(0, &generate_vectors(1, 5, 4))).expect_status(200);
    let root = server.get_directory().canonicalize().unwrap();
    let own_file = server.run_json_command("files t")["files"][0]["path"].take();
    let path = format!("{}/store/{}", root.display(), own_file.as_str().unwrap());
    server.post("/v1/tables/t/files", json!({"paths": [path]})).expect_error(
        400,
        "invalid_argument",
        "--source",
    );
    expect_failure(
        server.run_command(&format!("add-files t {}", root.display())),
        1,
        &["no Parquet file"],
    );
}

#[test]
fn backup_is_incremental_and_a_node_serves_it_without_the_original() {
    let server = Server::start(&["--small-thresholds"]);
    server
        .post(
            "/v1/tables",
            json!({"name": "t", "dimension": 4, "metric": "l2", "retention_seconds": 0}),
        )
        .expect_status(201);
    let vectors = generate_vectors(2, 600, 4);
    server.write_file("store/export/a.parquet", encode_parquet(&create_rows(0, &vectors[..100])));
    server.run_json_command("add-files t export");
    let append_rows = |starts: std::ops::Range<usize>| {
        for start in starts.step_by(5) {
            server
                .append_parquet(&create_rows(start as i64, &vectors[start..start + 5]))
                .expect_status(200);
        }
    };
    append_rows(100..500);
    server.build_index();
    let copy_directory = Arc::new(TempDir::new().unwrap());
    let command = format!("backup t --to {}/store", copy_directory.path().display());
    let first = server.run_json_command(&command);

    append_rows(500..600);
    server.run_json_command("delete t 3");
    server.build_index();
    server.run_json_command("gc t");
    let second = server.run_json_command(&command);
    assert!(
        second["copied_object_count"].as_u64() < first["copied_object_count"].as_u64(),
        "{first} {second}"
    );
    expect_failure(server.run_command("backup t --to store/copy"), 1, &["inside the node's store"]);

    let copy = Server::start_in(copy_directory, &["--roles", "query,ingest"], Stdio::inherit());
    let status = copy.get_status();
    assert_eq!(
        (&status["snapshot"], &status["uncovered_file_count"]),
        (&second["snapshot"], &json!(0))
    );
    assert_eq!(copy.run_json_command("verify t")["problems"], json!([]));
    let mut ids = copy.search_ids(json!({"vector": vectors[3], "k": 1000, "rescore": true}));
    ids.sort_by_key(Value::as_i64);
    assert_eq!(ids, (0..600).filter(|id| *id != 3).map(Value::from).collect::<Vec<_>>());

    expect_failure(copy.run_command("delete t 4"), 1, &["vlake activate t"]);
    assert_eq!(copy.run_json_command("activate t")["snapshot"], status["snapshot"]);
    // The copy now has a history of its own, which a backup must not mix with the original's.
    copy.run_json_command("delete t 4");
    server.run_json_command("delete t 5");
    expect_failure(server.run_command(&command), 1, &["a node has committed to the copy"]);
}

#[test]
fn backup_that_would_write_into_a_source_is_refused() {
    let warehouse = TempDir::new().unwrap();
    let root = warehouse.path().to_str().unwrap();
    let sources = ["first/t", "second/export", "third/t/data/1"].map(|it| format!("{root}/{it}"));
    sources.iter().for_each(|source| std::fs::create_dir_all(source).unwrap());
    let flags = Vec::from_iter(sources.iter().flat_map(|source| ["--source", source.as_str()]));
    let server = Server::start(&flags);
    server.create_table(4);
    let rows = create_rows(0, &generate_vectors(1, 10, 4));
    server.write_file("store/export/a.parquet", encode_parquet(&rows));
    server.run_json_command("add-files t export");
    let back_up = |to| server.post("/v1/tables/t/backup", json!({"to": format!("{root}/{to}")}));
    for to in ["first", "absent/../first/t/copy", "second", "third"] {
        back_up(to).expect_error(400, "invalid_argument", "one of its sources");
    }
    back_up("first/t/absent/../../../copy").expect_status(200);
    for source in &sources {
        assert_eq!(list_files(source.as_ref()).len(), 1, "{source}");
    }
}

#[test]
fn nodes_with_their_own_peer_addresses_form_a_cluster_and_report_their_version() {
    let first = Server::start(&["--peer-listen", "127.0.0.1:0"]);
    let second = first.start_peer(&["--peer-listen", "127.0.0.1:0"]);
    wait_until("both nodes are ready", || {
        list_nodes(&first).iter().filter(|node| node["state"] == "ready").count() == 2
    });
    let nodes = list_nodes(&second);
    for server in [&first, &second] {
        let node =
            nodes.iter().find(|node| node["address"] == server.url["http://".len()..]).unwrap();
        assert_eq!(node["version"], env!("CARGO_PKG_VERSION"));
    }
    let metrics =
        first.create_request(reqwest::Method::GET, "/metrics").send().unwrap().text().unwrap();
    assert!(
        metrics
            .contains(&format!("vlake_build_info{{version=\"{}\"}} 1", env!("CARGO_PKG_VERSION")))
    );
}

#[test]
fn standalone_node_stays_outside_the_cluster_and_indexes_only_without_one() {
    let mut member = Server::start(&["--roles", "query,ingest"]);
    let standalone = member.start_peer(&["--standalone"]);
    standalone.create_table(4);
    let vectors = generate_vectors(3, 100, 4);
    standalone.append_parquet(&create_rows(0, &vectors)).expect_status(200);
    standalone.post("/v1/tables/t/rebuild", json!({})).expect_status(202);
    assert_eq!(member.search_ids(json!({"vector": vectors[9], "k": 1})), [9]);
    assert_eq!((list_nodes(&member).len(), list_nodes(&standalone).len()), (1, 1));
    assert_eq!(standalone.get_status()["rebuild"]["phase"], "requested");
    // The node leaves its cluster when its standard input closes.
    member.child.wait().unwrap();
    wait_until("the standalone node has built the index", || {
        standalone.get_status()["generation"] == 1
    });
}

#[test]
fn status_reports_an_unreadable_table_beside_the_others() {
    let server = Server::start(&[]);
    server.create_table(4);
    let first_entry = std::fs::read(server.get_directory().join("store/t/log/0/000/1")).unwrap();
    server.write_file("store/renamed/log/0/000/1", first_entry);
    let status = server.run_json_command("status");
    assert_eq!(status["tables"].as_array().unwrap().len(), 1);
    assert_eq!(status["tables"][0]["name"], "t");
    let message = status["table_errors"]["renamed"].as_str().unwrap();
    assert!(message.contains("is a copy of table"), "{message}");
    let text = String::from_utf8(server.run_command("status").stdout).unwrap();
    assert!(text.contains("is a copy of table") && text.contains("ready"), "{text}");
}
