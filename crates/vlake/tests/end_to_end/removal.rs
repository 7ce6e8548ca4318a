//! Files that leave a table: compactions, and the recovery from a lost file.

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use serde_json::{Value, json};

use crate::support::*;

const DIMENSION: usize = 8;

fn write_export(server: &Server, name: &str, vectors: &[Vec<f32>], ids: Range<usize>) {
    let rows = create_rows(ids.start as i64, &vectors[ids]);
    server.write_file(&format!("store/lake/{name}.parquet"), encode_parquet(&rows));
}

fn delete_export(server: &Server, name: &str) {
    fs::remove_file(server.get_directory().join(format!("store/lake/{name}.parquet"))).unwrap();
}

fn change_files(server: &Server, paths: &[&str], remove: &[&str]) -> Reply {
    let format_paths =
        |names: &[&str]| Vec::from_iter(names.iter().map(|name| format!("lake/{name}.parquet")));
    let request = json!({"paths": format_paths(paths), "remove": format_paths(remove)});
    server.post("/v1/tables/t/files", request)
}

fn delete_ids(server: &Server, ids: &[i64]) {
    server.post("/v1/tables/t/delete", json!({"ids": ids})).expect_status(200);
}

#[track_caller]
fn assert_ids(server: &Server, expected: impl Iterator<Item = i64>) {
    let expected: Vec<i64> = expected.collect();
    for is_exact in [false, true] {
        let ids =
            server.search_ids(json!({"vector": vec![0; DIMENSION], "k": 1000, "exact": is_exact}));
        let mut ids: Vec<i64> = ids.iter().filter_map(Value::as_i64).collect();
        ids.sort();
        assert_eq!(ids, expected, "exact is {is_exact}");
    }
}

/// Returns a node whose table has the ids 0..100 in `a`, and 100..200 in `b`.
fn create_table() -> (Server, Vec<Vec<f32>>) {
    let (server, vectors) = (Server::start(&[]), generate_vectors(3, 300, DIMENSION));
    server.create_table(DIMENSION);
    write_export(&server, "a", &vectors, 0..100);
    write_export(&server, "b", &vectors, 100..200);
    change_files(&server, &["a", "b"], &[]).expect_status(200);
    (server, vectors)
}

#[test]
fn compaction_keeps_deleted_and_replaced_rows_deleted() {
    let (server, vectors) = create_table();
    delete_ids(&server, &[5, 150]);
    server.build_index();
    assert_eq!(server.get_status()["tombstone_count"], 0);
    delete_ids(&server, &[6, 250]);
    let row = json!({"id": 7, "vector": vectors[299]});
    let before = server.post("/v1/tables/t/upsert", json!({"rows": [row]})).expect_status(200);

    // It also has new rows, and an earlier delete of the id 250 does not concern them.
    write_export(&server, "c", &vectors, 0..260);
    let line = "add-files t lake/c.parquet --remove lake/a.parquet --remove ./lake/b.parquet";
    let summary = server.run_json_command(line);
    assert_eq!([&summary["row_count"], &summary["removed_file_count"]], [260, 2]);
    let pinned = json!({"vector": vectors[0], "k": 1000, "snapshot": before["snapshot"]});
    assert_eq!(server.search_ids(pinned).len(), 197);
    delete_export(&server, "a");
    delete_export(&server, "b");
    for _ in 0..2 {
        assert_ids(&server, (0..260).filter(|id| ![5, 6, 150].contains(id)));
        assert_eq!(server.search_ids(json!({"vector": vectors[299], "k": 1})), [7]);
        let files = server.run_json_command("files t");
        assert_eq!(files["files"][1]["deleted_rows"], json!([5, 6, 7, 150]));
        let status = server.get_status();
        assert_eq!([&status["file_count"], &status["row_count"]], [2, 261]);
        server.run_json_command("verify t");
        server.build_index();
    }
}

#[test]
fn id_that_was_deleted_and_added_again_keeps_its_new_row() {
    let (server, vectors) = create_table();
    delete_ids(&server, &[99]);
    let new_row = create_rows(99, &vectors[299..]);
    server.write_file("store/lake/c.parquet", encode_parquet(&new_row));
    change_files(&server, &["c"], &[]).expect_status(200);

    server.write_file("store/lake/d.parquet", encode_parquet(&new_row));
    write_export(&server, "e", &vectors, 0..100);
    change_files(&server, &["d", "e"], &["a", "c"]).expect_status(200);
    assert_ids(&server, 0..200);
    assert_eq!(server.search_ids(json!({"vector": vectors[299], "k": 1})), [99]);
}

#[test]
fn table_recovers_from_a_lost_file() {
    let (server, vectors) = create_table();
    delete_ids(&server, &[5]);
    server.build_index();
    delete_ids(&server, &[6, 106]);
    delete_export(&server, "a");
    delete_export(&server, "b");
    let files = server.run_json_command("files t");
    assert!(files["files"][0]["problem"].as_str().unwrap().contains("lake/a.parquet"));
    expect_failure(server.run_command("rebuild t --wait"), 1, &["lake/"]);

    // Only the file itself tells the id of the row whose tombstone is retired.
    write_export(&server, "reexported", &vectors, 0..101);
    change_files(&server, &["reexported"], &["a"]).expect_error(
        400,
        "invalid_argument",
        "exact copy",
    );
    write_export(&server, "restored", &vectors, 0..100);
    change_files(&server, &["restored"], &["a"]).expect_status(200);
    // The tombstone does not tell whether the lost file had its id.
    write_export(&server, "half", &vectors, 100..150);
    change_files(&server, &["half"], &["b"]).expect_error(400, "invalid_argument", "id 106");
    write_export(&server, "half", &vectors, 107..150);
    change_files(&server, &["half"], &["b"]).expect_status(200);
    server.build_index();
    assert_ids(&server, (0..100).chain(107..150).filter(|id| ![5, 6].contains(id)));
    assert_eq!(server.get_status()["rebuild_error"], Value::Null);

    delete_export(&server, "half");
    server.run_json_command("add-files t --remove lake/half.parquet");
    server.run_json_command("verify t");
    change_files(&server, &[], &["restored"]).expect_status(200);
    server.build_index();
    assert_ids(&server, 0..0);
}

/// Returns a node whose id index covers the ids 0..100 in `a`, 100..200 in `b`, and one id each up to 230.
fn create_table_with_id_index() -> (Server, Vec<Vec<f32>>) {
    let (server, vectors) = create_table();
    let names = Vec::from_iter((200..230).map(|id| format!("single-{id}")));
    for (name, id) in names.iter().zip(200..) {
        write_export(&server, name, &vectors, id..id + 1);
    }
    change_files(&server, &Vec::from_iter(names.iter().map(String::as_str)), &[])
        .expect_status(200);
    server.build_index();
    wait_until("the id index has a run", || {
        let snapshots = server.get("/v1/tables/t/snapshots?limit=1000").expect_status(200);
        snapshots.to_string().contains("add_id_run")
    });
    (server, vectors)
}

#[test]
fn id_index_tells_the_deleted_rows_of_a_lost_file_from_the_new_rows_of_its_export() {
    for name in ["b", "export"] {
        let (server, vectors) = create_table_with_id_index();
        // Only `a` has the id 99, and no file has the id 240.
        delete_ids(&server, &[99, 106, 240]);
        let row = json!({"id": 107, "vector": vectors[299]});
        server.post("/v1/tables/t/upsert", json!({"rows": [row]})).expect_status(200);
        delete_export(&server, "b");
        write_export(&server, name, &vectors, 99..150);
        write_export(&server, "new", &vectors, 240..241);
        write_export(&server, "duplicate", &vectors, 106..107);
        let reply = change_files(&server, &[name, "duplicate"], &["b"]);
        reply.expect_error(400, "invalid_argument", "id 106");
        change_files(&server, &[name, "new"], &["b"]).expect_status(200);
        for _ in 0..2 {
            assert_ids(&server, (0..150).chain(200..230).chain([240]).filter(|id| *id != 106));
            assert_eq!(server.search_ids(json!({"vector": vectors[299], "k": 1})), [107]);
            server.build_index();
        }
        server.run_json_command("verify t");
    }
}

#[test]
fn id_index_does_not_decide_for_a_lost_file_after_its_end() {
    let (server, vectors) = create_table_with_id_index();
    write_export(&server, "c", &vectors, 230..260);
    change_files(&server, &["c"], &[]).expect_status(200);
    delete_ids(&server, &[235]);
    delete_export(&server, "c");
    write_export(&server, "export", &vectors, 230..250);
    change_files(&server, &["export"], &["c"]).expect_error(400, "invalid_argument", "id 235");
}

#[test]
fn path_can_be_registered_again_with_other_content() {
    let (server, vectors) = create_table();
    assert_ids(&server, 0..200);
    let backup = format!("backup t --to {}", server.get_directory().join("backup").display());
    server.run_json_command(&backup);
    write_export(&server, "a", &vectors, 200..300);
    change_files(&server, &["a"], &[]).expect_error(400, "invalid_argument", "already registered");
    change_files(&server, &["a"], &["a"]).expect_status(200);
    assert_ids(&server, 100..300);
    expect_failure(server.run_command(&backup), 1, &["lake/a.parquet", "another file"]);
    fs::remove_file(server.get_directory().join("backup/lake/a.parquet")).unwrap();
    server.run_json_command(&backup);
    let read_export = |store| fs::read(server.get_directory().join(store).join("lake/a.parquet"));
    assert_eq!(read_export("backup").unwrap(), read_export("store").unwrap());

    change_files(&server, &[], &["b"]).expect_status(200);
    change_files(&server, &[], &["b"]).expect_error(400, "invalid_argument", "not a file of table");
    change_files(&server, &["absent"], &["a"]).expect_error(400, "invalid_argument", "absent");
    assert_ids(&server, 200..300);
    change_files(&server, &["b"], &[]).expect_status(200);
    assert_ids(&server, 100..300);
}

/// Each row is an id, the value of all components of its vector, and a label.
fn write_labeled_rows(server: &Server, name: &str, rows: &[(i64, f32, &str)]) {
    let vectors = Vec::from_iter(rows.iter().map(|row| vec![row.1; DIMENSION]));
    let columns: [(_, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0)))),
        ("vector", create_rows(0, &vectors)["vector"].clone()),
        ("label", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| row.2)))),
    ];
    let content = encode_parquet(&RecordBatch::try_from_iter(columns).unwrap());
    server.write_file(&format!("store/lake/{name}.parquet"), content);
}

fn register_labeled_rows(
    server: &Server,
    name: &str,
    rows: &[(i64, f32, &str)],
    remove: &[&str],
) -> Reply {
    write_labeled_rows(server, name, rows);
    change_files(server, &[name], remove)
}

fn get_labels(server: &Server, ids: &[i64]) -> String {
    let reply = server.post("/v1/tables/t/get", json!({"ids": ids, "columns": ["label"]}));
    let reply = reply.expect_status(200);
    let rows = reply["rows"].as_array().unwrap().iter();
    Vec::from_iter(rows.map(|row| row["columns"]["label"].as_str().unwrap())).join(" ")
}

#[test]
fn file_that_is_rewritten_in_place_loses_no_row_to_a_delete_in_another_file() {
    let (server, vectors) = create_table();
    delete_ids(&server, &[100]);
    write_export(&server, "a", &vectors, 0..101);
    change_files(&server, &["a"], &["a"]).expect_error(400, "invalid_argument", "id 100");
    change_files(&server, &[], &["a"]).expect_status(200);
    change_files(&server, &["a"], &[]).expect_status(200);
    assert_ids(&server, 0..200);
}

#[test]
fn columns_tell_a_deleted_row_from_a_live_one_with_its_id_and_vector() {
    let server = Server::start(&[]);
    server.create_table(DIMENSION);
    let (deleted, live, new) = ((1, 1.0, "deleted"), (1, 1.0, "live"), (1, 2.0, "new"));
    register_labeled_rows(&server, "a", &[deleted], &[]).expect_status(200);
    delete_ids(&server, &[1]);
    register_labeled_rows(&server, "b", &[live], &[]).expect_status(200);
    for rows in [[live, new], [(1, 1.0, "changed"), live]] {
        let reply = register_labeled_rows(&server, "c", &rows, &["a", "b"]);
        reply.expect_error(400, "invalid_argument", "changed copy of a deleted row");
    }
    register_labeled_rows(&server, "c", &[new, live, deleted], &["a", "b"]).expect_status(200);
    assert_eq!(get_labels(&server, &[1]), "live new");
}

#[test]
fn replacements_keep_the_order_of_rows_that_share_an_id() {
    let server = Server::start(&[]);
    server.create_table(DIMENSION);
    let a = [(1, 1.0, "a1"), (3, 1.0, "a3"), (4, 1.0, "a4")];
    let b = [(1, 2.0, "b1"), (2, 2.0, "b2")];
    let c = [(2, 3.0, "c2"), (3, 3.0, "c3"), (4, 1.0, "c4")];
    let d = [(1, 4.0, "d1"), (2, 4.0, "d2"), (3, 4.0, "d3")];
    for (name, rows) in [("a", &a[..]), ("b", &b), ("c", &c), ("d", &d)] {
        register_labeled_rows(&server, name, rows, &[]).expect_status(200);
    }
    let (ca, db) = ([&c[..], &a].concat(), [&d[..], &b].concat());
    let all = [&db[..], &ca].concat();
    let steps: [(_, &[_], &[_]); 4] = [
        ("b2", &b, &["b"]),
        ("ca", &ca, &["a", "c"]),
        ("db", &db, &["b2", "d"]),
        ("all", &all, &["ca", "db"]),
    ];
    for (name, rows, remove) in steps {
        register_labeled_rows(&server, name, rows, remove).expect_status(200);
        assert_eq!(
            get_labels(&server, &[1, 2, 3, 4]),
            "a1 b1 d1 b2 c2 d2 a3 c3 d3 a4 c4",
            "{name}"
        );
    }
}

#[test]
fn purge_keeps_the_row_that_a_search_by_id_uses() {
    let (server, vectors) = (Server::start(&[]), generate_vectors(3, 2, DIMENSION));
    server.create_table(DIMENSION);
    for (ids, vector) in [[1, 10, 11, 12], [1, 20, 21, 22]].iter().zip(&vectors) {
        let rows = ids.map(|id| json!({"id": id, "vector": vector}));
        server.post("/v1/tables/t/append", json!({"rows": rows})).expect_status(200);
    }
    for id in [11, 12] {
        delete_ids(&server, &[id]);
        assert_eq!(server.run_json_command("purge t")["rewritten_file_count"], 1);
        assert_eq!(server.search_ids(json!({"id": 1, "k": 1, "exact": true})), [20]);
    }
}

#[test]
fn released_write_stays_before_the_later_rows_of_its_ids() {
    let server = Server::start(&["--roles", "query,ingest"]);
    server.create_table(2);
    for (call, label) in
        [("append?defer=true", "first"), ("append?defer=true", "second"), ("append", "third")]
    {
        let rows = json!({"rows": [{"id": 1, "vector": [1, 0], "label": label}]});
        server.post(&format!("/v1/tables/t/{call}"), rows).expect_status(200);
    }
    server.post("/v1/tables/t/flush", json!({})).expect_status(200);
    assert_eq!(get_labels(&server, &[1]), "first second third");
}
