//! Searches every byte of the store and of the disk caches for the values of purged rows.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

const DIMENSION: usize = 16;
/// Catalog objects hold the ids of deletes. Anywhere else, an id stands for the row's index entry.
const ID_HOLDERS: [&str; 4] = ["log", "change", "checkpoint", "tombstones"];

struct Row {
    id: String,
    vector: Vec<f32>,
    note: String,
}

/// Random text, which no compression hides.
fn generate_rows(row_count: usize) -> Vec<Row> {
    let format_text = |values: &[f32]| {
        values.iter().map(|it| format!("{:06x}", it.to_bits() & 0xff_ffff)).collect()
    };
    let create_row = |values: Vec<f32>| Row {
        id: format_text(&values[..3]),
        note: format_text(&values[3..6]),
        vector: values[6..].to_vec(),
    };
    generate_vectors(11, row_count, 6 + DIMENSION).into_iter().map(create_row).collect()
}

fn write_rows(server: &Server, call: &str, rows: &[Row]) {
    let rows = rows.iter().map(|row| json!({"id": row.id, "vector": row.vector, "note": row.note}));
    server
        .post(&format!("/v1/tables/t/{call}"), json!({"rows": Vec::from_iter(rows)}))
        .expect_status(200);
}

fn delete_rows(server: &Server, rows: &[&Row]) {
    let ids = Vec::from_iter(rows.iter().map(|row| &row.id));
    server.post("/v1/tables/t/delete", json!({"ids": ids})).expect_status(200);
}

/// Returns the kinds of the files below `directory` that hold a value of `rows`.
fn find_values(directory: &Path, rows: &[&Row]) -> BTreeSet<String> {
    let mut kinds = BTreeSet::new();
    for path in fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path()) {
        kinds.extend(find_values(&path, rows));
        let (content, name) = (fs::read(&path).unwrap_or_default(), path.to_str().unwrap());
        let kind = match path.extension() {
            _ if name.contains("/vlake-blocks") => "cache",
            _ if name.contains("/log/") => "log",
            extension => extension.map_or("other", |it| it.to_str().unwrap()),
        };
        let contains = |bytes: &[u8]| memchr::memmem::find(&content, bytes).is_some();
        let has_row = |row: &&Row| {
            let vector =
                Vec::from_iter(row.vector[..4].iter().flat_map(|value| value.to_le_bytes()));
            contains(&vector)
                || contains(row.note.as_bytes())
                || contains(row.id.as_bytes()) && !ID_HOLDERS.contains(&kind)
        };
        kinds.extend(rows.iter().any(has_row).then(|| kind.to_owned()));
    }
    kinds
}

fn create_table(server: &Server, retention_seconds: u64) {
    let settings = json!({
        "name": "t", "dimension": DIMENSION, "metric": "l2", "id_type": "string",
        "retention_seconds": retention_seconds, "attributes": ["note"],
    });
    server.post("/v1/tables", settings).expect_status(201);
}

#[test]
fn no_object_and_no_cache_holds_a_purged_row() {
    let flags = |name| ["--small-thresholds", "--index-cache-limit", "64KiB", "--cache-dir", name];
    let server = Server::start(&flags("cache-1"));
    let peer = server.start_peer(&flags("cache-2"));
    create_table(&server, 3600);
    let rows = generate_rows(3400);
    rows[..3000].chunks(500).for_each(|rows| write_rows(&server, "append", rows));
    let mut purged: Vec<&Row> = rows[..3200].iter().step_by(9).collect();
    // The ground truth takes sampled rows and these queries.
    let search_row = |row: &Row| peer.search_ids(json!({"vector": row.vector, "rescore": true}));
    purged.iter().take(50).for_each(|row| assert_eq!(search_row(row)[0], row.id));
    server.build_index();
    write_rows(&server, "append", &rows[3000..3100]);
    wait_until("a delta is published", || server.get_status()["uncovered_file_count"] == 0);
    write_rows(&server, "append?defer=true", &rows[3100..3200]);
    delete_rows(&server, &purged);
    // An upsert deletes the earlier version of a row.
    let (id, Row { vector, note, .. }) = (rows[1].id.clone(), &rows[3300]);
    write_rows(&server, "upsert", &[Row { id, vector: vector.clone(), note: note.clone() }]);
    let old_version = Row {
        id: rows[3301].id.clone(),
        vector: rows[1].vector.clone(),
        note: rows[1].note.clone(),
    };
    purged.push(&old_version);
    // The upload of a write that failed before its commit.
    server.write_file("store/t/data/1/0/2-0123456789abcdef.parquet", &purged[0].note);
    let kinds = find_values(server.get_directory(), &purged);
    for kind in ["base", "cache", "delta", "file-index", "ground-truth", "parquet"] {
        assert!(kinds.contains(kind), "{kind} is not in {kinds:?}");
    }

    assert_eq!(server.get("/v1/tables/t/purge").expect_status(200)["phase"], "none");
    server.run_json_command("update-table t --retention-seconds 0");
    let is_done = AtomicBool::new(false);
    let report = std::thread::scope(|scope| {
        let searches = scope.spawn(|| {
            let mut concurrent_search_count = 0;
            for row in purged.iter().cycle().take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let request = json!({"vector": row.vector, "rescore": true});
                wait_until("a search ends within the retention of 0", || {
                    let reply = peer.post("/v1/tables/t/search", request.clone());
                    if reply.status == 503 {
                        reply.expect_error(503, "unavailable", "retention_seconds");
                        return false;
                    }
                    let results = reply.expect_status(200)["results"].take();
                    assert!(results.as_array().unwrap().iter().all(|it| it["id"] != row.id));
                    true
                });
                concurrent_search_count += usize::from(!is_done.load(Ordering::Relaxed));
                std::thread::sleep(std::time::Duration::from_millis(20));
            }
            concurrent_search_count
        });
        let output = server.run_command("purge t --wait --json");
        is_done.store(true, Ordering::Relaxed);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        // The first search may have ended before the purge began.
        let search_count = searches.join().unwrap();
        assert!(search_count > 1, "only {search_count} searches succeeded during the purge");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    });
    assert_eq!(find_values(server.get_directory(), &purged), BTreeSet::new());
    assert_eq!([&report["rewritten_file_count"], &report["erased_row_count"]], [8, purged.len()]);
    assert_eq!(server.get_status()["row_count"], 3201 - purged.len());
    for row in [&rows[2], &rows[3098], &rows[3199]] {
        let request = json!({"vector": row.vector, "k": 1, "columns": ["note"]});
        let result = &peer.post("/v1/tables/t/search", request).expect_status(200)["results"][0];
        assert_eq!([&result["id"], &result["columns"]["note"]], [&json!(row.id), &json!(row.note)]);
    }
    server.run_json_command("verify t");
}

#[test]
fn purge_of_all_rows_leaves_none_in_the_model() {
    let server = Server::start(&[]);
    create_table(&server, 0);
    let rows = generate_rows(2);
    write_rows(&server, "append", &rows[..1]);
    server.build_index();
    delete_rows(&server, &[&rows[0]]);
    // The mean of the training rows is this row.
    assert!(find_values(server.get_directory(), &[&rows[0]]).contains("model"));
    send_request(server.create_request(Method::POST, "/v1/tables/t/purge?wait=true"))
        .expect_status(200);
    assert_eq!(find_values(server.get_directory(), &[&rows[0]]), BTreeSet::new());
    write_rows(&server, "append", &rows[1..]);
    wait_until("a delta is published", || server.get_status()["uncovered_file_count"] == 0);
    assert_eq!(server.search_ids(json!({"vector": rows[0].vector})), [rows[1].id.as_str()]);
}

#[test]
fn purge_of_a_table_without_an_index_lists_its_registered_files_and_reaches_its_backup() {
    let server = Server::start(&[]);
    let settings = json!({"name": "t", "dimension": DIMENSION, "retention_seconds": 0});
    server.post("/v1/tables", settings).expect_status(201);
    let vectors = generate_vectors(5, 30, DIMENSION);
    let exports =
        [0, 10].map(|start| encode_parquet(&create_rows(start as i64, &vectors[start..][..10])));
    let paths = [0, 1]
        .map(|index| server.write_file(&format!("store/lake/{index}.parquet"), &exports[index]));
    server.run_json_command("add-files t lake");
    server.append_parquet(&create_rows(20, &vectors[20..])).expect_status(200);
    let backup = format!("backup t --to {}", server.get_directory().join("backup").display());
    server.run_json_command(&backup);
    server.post("/v1/tables/t/delete", json!({"ids": [11, 12, 25]})).expect_status(200);

    let report = server.run_json_command("purge t --wait");
    assert_eq!(
        report["registered_files"],
        json!([{"path": "lake/1.parquet", "deleted_row_count": 2}])
    );
    assert_eq!(paths.map(|path| fs::read(path).unwrap()), exports);
    let row = Row { id: "no text id".into(), vector: vectors[25].clone(), note: "title 25".into() };
    assert!(!find_values(server.get_directory(), &[&row]).is_empty());
    server.run_json_command(&backup);
    assert_eq!(find_values(server.get_directory(), &[&row]), BTreeSet::new());
    assert_eq!(server.search_ids(json!({"vector": vectors[0], "k": 100})).len(), 27);
    assert_eq!(server.get_status()["generation"], Value::Null);
}
