//! The contract of `docs/api.md`.

use std::io::{Read, Write};

use arrow_ipc::writer::StreamWriter;
use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

fn append_row(server: &Server, call: &str, id: i64, vector: [f32; 2]) -> Value {
    let rows = json!({"rows": [{"id": id, "vector": vector}]});
    server.post(&format!("/v1/tables/t/{call}"), rows).expect_status(200)["snapshot"].clone()
}

#[test]
fn table_is_created_listed_dropped_and_created_again_empty() {
    let server = Server::start(&[]);
    server.create_table(2);
    append_row(&server, "append", 1, [1.0, 0.0]);
    server.post("/v1/tables", json!({"name": "t", "dimension": 3})).expect_error(
        409,
        "table_exists",
        "t",
    );
    assert_eq!(server.get("/v1/tables").expect_status(200), json!(["t"]));
    let status = server.get_status();
    for field in ["file_count", "uncovered_file_count", "uncovered_row_count"] {
        assert_eq!(status[field], 1, "{field}");
    }
    assert_eq!([status.get("generation"), status.get("rebuild")], [Some(&Value::Null); 2]);

    let update =
        |body| send_request(server.create_request(Method::PATCH, "/v1/tables/t").json(&body));
    assert_eq!(
        update(json!({"retention_seconds": 77})).expect_status(200)["retention_seconds"],
        77
    );
    assert_eq!(server.get_status()["retention_seconds"], 77);
    update(json!({"dimension": 3})).expect_error(400, "invalid_argument", "dimension");

    send_request(server.create_request(Method::DELETE, "/v1/tables/t")).expect_status(200);
    assert_eq!(server.get("/v1/tables").expect_status(200), json!([]));
    server.get("/v1/tables/t").expect_error(404, "table_not_found", "t");
    server.post("/v1/tables/t/search", json!({"vector": [1, 0]})).expect_error(
        404,
        "table_not_found",
        "t",
    );
    server.create_table(3);
    assert!(server.search_ids(json!({"vector": [1, 0, 0]})).is_empty());
}

#[test]
fn every_format_gives_the_same_rows_with_their_columns() {
    let server = Server::start(&[]);
    server.create_table(2);
    let ids = [i64::MIN, (1 << 53) + 1, i64::MAX - 1, 4];
    server.append_parquet(&create_rows(ids[0], &[vec![0.0, 0.0]])).expect_status(200);
    let rows = create_rows(ids[1], &[vec![1.0, 0.0]]);
    let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema()).unwrap();
    writer.write(&rows).unwrap();
    let request = server.create_request(Method::POST, "/v1/tables/t/append");
    let request = request.header("content-type", "application/vnd.apache.arrow.stream");
    send_request(request.body(writer.into_inner().unwrap())).expect_status(200);
    let row = json!({"id": ids[2], "vector": [2, 0], "title": format!("title {}", ids[2])});
    server.post("/v1/tables/t/append", json!({"rows": [row]})).expect_status(200);
    server
        .write_file("store/raw/a.parquet", encode_parquet(&create_rows(ids[3], &[vec![3.0, 0.0]])));
    let response = server.post("/v1/tables/t/files", json!({"paths": ["raw/a.parquet"]}));
    assert_eq!(response.expect_status(200)["row_count"], 1);

    let request = json!({"vector": [0, 0], "columns": ["title"]});
    let response = server.post("/v1/tables/t/search", request).expect_status(200);
    for (index, id) in ids.into_iter().enumerate() {
        let result = &response["results"][index];
        assert_eq!((&result["id"], &result["row"]), (&json!(id), &json!(0)));
        assert_eq!(result["distance"], (index * index) as f64);
        assert_eq!(result["columns"], json!({"title": format!("title {id}")}));
        let file = result["file"].as_str().unwrap();
        assert!(file.starts_with(if index < 3 { "t/data/" } else { "raw/" }), "{file}");
        assert!(server.get_directory().join("store").join(file).is_file());
    }
    assert_eq!(response["stats"]["uncovered_file_count"], 4);
}

#[test]
fn writes_are_visible_on_every_node_and_old_snapshots_stay_readable() {
    let writer = Server::start(&["--roles", "ingest"]);
    let reader = writer.start_peer(&["--roles", "query"]);
    writer.create_table(2);
    append_row(&writer, "append", 1, [1.0, 0.0]);
    let appended = append_row(&reader, "append", 2, [2.0, 0.0]);
    let upserted = append_row(&writer, "upsert", 1, [3.0, 0.0]);
    let deleted = writer.post("/v1/tables/t/delete", json!({"ids": [2]})).expect_status(200);
    for server in [&reader, &writer] {
        assert_eq!(server.search_ids(json!({"vector": [0, 0]})), [1]);
        assert_eq!(server.search_ids(json!({"vector": [0, 0], "snapshot": appended})), [1, 2]);
        assert_eq!(server.search_ids(json!({"vector": [0, 0], "snapshot": upserted})), [2, 1]);
    }
    let request = json!({"vector": [0, 0], "snapshot": 9999});
    reader.post("/v1/tables/t/search", request).expect_error(404, "snapshot_not_found", "9999");
    let newest = &reader.get("/v1/tables/t/snapshots?limit=1").expect_status(200)["snapshots"];
    assert_eq!(newest[0]["snapshot"], deleted["snapshot"]);
    assert_eq!(newest[0]["operations"], json!(["delete"]));
}

#[test]
fn expired_snapshot_is_refused() {
    let server = Server::start(&[]);
    let settings = json!({"name": "t", "dimension": 2, "retention_seconds": 1});
    server.post("/v1/tables", settings).expect_status(201);
    let snapshot = append_row(&server, "append", 1, [1.0, 0.0]);
    append_row(&server, "append", 2, [0.0, 1.0]);
    wait_until("the snapshot expires", || {
        let report = server.post("/v1/tables/t/gc", json!({})).expect_status(200);
        report["oldest_snapshot"].as_u64() > snapshot.as_u64()
    });
    let request = json!({"vector": [1, 0], "snapshot": snapshot});
    server.post("/v1/tables/t/search", request).expect_error(410, "snapshot_expired", "oldest");
    assert_eq!(server.search_ids(json!({"vector": [1, 0]})), [1, 2]);
}

#[test]
fn idempotency_key_commits_once_across_nodes() {
    let first = Server::start(&[]);
    let second = first.start_peer(&[]);
    let post = |server: &Server, path: &str, body: &Value| {
        let request = server.create_request(Method::POST, path).json(body);
        send_request(request.header("idempotency-key", path))
    };
    let rows = json!({"rows": [{"id": 1, "vector": [1, 0]}]});
    let calls = [
        ("/v1/tables", json!({"name": "t", "dimension": 2})),
        ("/v1/tables/t/append", rows.clone()),
        ("/v1/tables/t/upsert", rows),
        ("/v1/tables/t/delete", json!({"ids": [5]})),
    ];
    for (path, body) in &calls {
        let replies = std::thread::scope(|scope| {
            let threads = [&first, &second].map(|server| scope.spawn(|| post(server, path, body)));
            threads.map(|thread| thread.join().unwrap())
        });
        assert!(replies[0].status < 300, "{path}: {}", replies[0].body);
        assert_eq!(replies[0].body, replies[1].body, "{path}");
    }
    assert_eq!(first.get_status()["file_count"], 2);
    post(&second, "/v1/tables/t/delete", &json!({"ids": [6]})).expect_error(
        409,
        "idempotency_key_reused",
        "Idempotency-Key",
    );
}

#[test]
fn index_covers_the_rows_and_never_returns_a_deleted_one() {
    let server = Server::start(&["--small-thresholds"]);
    let peer = server.start_peer(&["--small-thresholds", "--roles", "query"]);
    server.create_table(16);
    let vectors = generate_vectors(1, 6000, 16);
    for (index, chunk) in vectors.chunks(1000).enumerate() {
        server.append_parquet(&create_rows(index as i64 * 1000, chunk)).expect_status(200);
    }
    server.post("/v1/tables/t/delete", json!({"ids": [1007]})).expect_status(200);
    server.build_index();
    server.post("/v1/tables/t/delete", json!({"ids": [1009]})).expect_status(200);

    let request = json!({"vectors": vectors[1005..1010], "k": 3, "rescore": true});
    let response = peer.post("/v1/tables/t/search-batch", request).expect_status(200);
    assert!(response["generation"].is_u64() && response["stats"]["uncovered_file_count"] == 0);
    for (id, results) in (1005..).zip(response["results"].as_array().unwrap()) {
        let is_live = id != 1007 && id != 1009;
        assert_eq!(results.as_array().unwrap().len(), 3);
        assert_eq!((results[0]["id"] == id, results[0]["distance"] == 0.0), (is_live, is_live));
    }
    let page = peer.get("/v1/tables/t/files?offset=1&limit=1").expect_status(200);
    assert_eq!(
        (&page["files"][0]["deleted_rows"], &page["next_offset"]),
        (&json!([7, 9]), &json!(2))
    );
    assert_eq!(
        peer.post("/v1/tables/t/verify", json!({})).expect_status(200)["problems"],
        json!([])
    );
}

#[test]
fn invalid_request_names_its_cause_and_commits_nothing() {
    let server = Server::start(&[]);
    server.post("/v1/tables", json!({"name": "t", "dimension": 2})).expect_status(201);
    let snapshot = server.get_status()["snapshot"].clone();
    let cases = [
        ("", r#"{"name": "u", "dimension": 4097}"#, "4097"),
        ("", r#"{"name": "u", "dimension": 2, "metric": "manhattan"}"#, "manhattan"),
        ("", r#"{"name": "u"}"#, "dimension"),
        ("/t/search", r#"{"vector": [1, 2, 3]}"#, "3"),
        ("/t/search", r#"{"vector": [0, 0]}"#, "zero"),
        ("/t/search", r#"{"vector": [1, NaN]}"#, "vector"),
        ("/t/search", r#"{"vector": [1, 1e39]}"#, "vector"),
        ("/t/search", r#"{"vector": [1, 0], "k": 0}"#, "k 0"),
        ("/t/search", r#"{"vector": [1, 0], "k": 1001}"#, "1001"),
        ("/t/search", r#"{"vector": [1, 0], "k": -1}"#, "k: "),
        ("/t/search", r#"{"vector": [1, 0], "filter": "a"}"#, "filter"),
        ("/t/search", r#"{"vector": [1, 0]} x"#, "trailing"),
        ("/t/search", r#"[[1, 0]]"#, "object"),
        ("/t/search?k=1", r#"{"vector": [1, 0]}"#, "k=1"),
        (
            "/t/append",
            r#"{"rows": [{"id": 1, "vector": [1, 0]}, {"id": null, "vector": [1, 0]}]}"#,
            "id",
        ),
        ("/t/append", r#"{"rows": [{"id": 1, "vector": [1, 0]}], "mode": "x"}"#, "mode"),
        (
            "/t/upsert",
            r#"{"rows": [{"id": 7, "vector": [1, 0]}, {"id": 7, "vector": [0, 1]}]}"#,
            "7",
        ),
        ("/t/append", "PAR1", "application/vnd.apache.parquet"),
        ("/t/delete", r#"{"ids": ["a"]}"#, "\"a\""),
        ("/t/files", r#"{"paths": ["absent.parquet"]}"#, "absent.parquet"),
        ("/t/rebuild", r#"{"force": true}"#, "force"),
    ];
    for (path, body, message_part) in cases {
        let request = server.create_request(Method::POST, &format!("/v1/tables{path}")).body(body);
        send_request(request).expect_error(400, "invalid_argument", message_part);
    }
    let request = server.create_request(Method::POST, "/v1/tables/t/append").body("a,b");
    send_request(request.header("content-type", "text/csv")).expect_error(
        400,
        "invalid_argument",
        "text/csv",
    );
    server.get("/v1/tables/t?snapshot=1").expect_error(400, "invalid_argument", "snapshot");
    server.get("/v1/tables/t/files?limit=0").expect_error(400, "invalid_argument", "limit 0");
    server.get("/v2/tables").expect_error(404, "route_not_found", "/v2/tables");
    server.get("/v1/tables/t/search").expect_error(405, "method_not_allowed", "GET");
    assert_eq!(server.get_status()["snapshot"], snapshot);
}

#[test]
fn node_without_its_store_answers_503_and_recovers() {
    let server = Server::start(&["--allow-fault-injection"]);
    server.create_table(2);
    append_row(&server, "append", 1, [1.0, 0.0]);
    let set_faults = |faults: Value| {
        send_request(server.create_request(Method::PUT, "/v1/node/faults").json(&faults))
            .expect_status(200)
    };
    set_faults(json!({"store_unreachable": true}));
    let reply = server.post("/v1/tables/t/search", json!({"vector": [1, 0]}));
    assert_eq!(reply.headers["retry-after"], "1");
    reply.expect_error(503, "unavailable", "");
    set_faults(json!({}));
    assert_eq!(server.search_ids(json!({"vector": [1, 0]})), [1]);
}

#[test]
fn metrics_and_openapi_describe_the_calls() {
    let server = Server::start(&[]);
    server.create_table(2);
    server.search_ids(json!({"vector": [1, 0]}));
    let metrics = server.get("/metrics").expect_status(200);
    let labels = r#"{route="POST /v1/tables/{table}/search",status="200"}"#;
    let expected = format!("vlake_http_request_seconds_count{labels} 1\n");
    for line in [&expected, "vlake_gc_failures_total 0\n"] {
        assert!(metrics.as_str().unwrap().contains(line), "{metrics}");
    }
    let text = metrics.as_str().unwrap();
    for (name, kind) in
        text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split_once(' '))
    {
        assert!(text.contains(&format!("# HELP {name} ")), "{name} has no description");
        assert_eq!(name.ends_with("_total"), kind == "counter", "{name} is a {kind}");
    }

    let document = server.get("/openapi.json").expect_status(200);
    assert!(document["paths"]["/v1/tables/{table}/search"]["post"].is_object());
    let text = document.to_string();
    for reference in text.split("\"#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"][name].is_object(), "schema {name} is missing");
    }
}

#[test]
fn snapshot_past_its_retention_is_refused_without_an_index_node() {
    let server = Server::start(&["--roles", "query,ingest"]);
    let table = json!({"name": "t", "dimension": 2, "retention_seconds": 1});
    server.post("/v1/tables", table).expect_status(201);
    let snapshots = [1, 2].map(|id| append_row(&server, "append", id, [1.0, 0.0]));
    let search = |snapshot| json!({"vector": [1, 0], "snapshot": snapshot});
    wait_until("the first snapshot is refused", || {
        server.post("/v1/tables/t/search", search(&snapshots[0])).status == 410
    });
    assert_eq!(server.search_ids(search(&snapshots[1])).len(), 2);
}

#[test]
fn write_whose_body_arrives_after_a_drop_commits_nothing_to_the_new_table() {
    let server = Server::start(&[]);
    server.create_table(2);
    let rows = r#"{"rows": [{"id": 1, "vector": [1, 0]}]}"#;
    let (ids, values) = (r#"{"ids": [2]}"#, r#"{"rows": [{"id": 2, "year": 2024}]}"#);
    for (call, body) in [("append", rows), ("upsert", rows), ("delete", ids), ("update", values)] {
        let (start, end) = body.as_bytes().split_at(5);
        let mut stream = start_request(&server, call, body.len(), start);
        std::thread::sleep(std::time::Duration::from_secs(1));
        send_request(server.create_request(Method::DELETE, "/v1/tables/t")).expect_status(200);
        server.create_table(2);
        server.append_parquet(&create_rows(2, &[vec![0.0, 1.0]])).expect_status(200);
        stream.write_all(end).unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 404", "{call}");
        assert_eq!(server.search_ids(json!({"vector": [1, 0]})), [2]);
    }
}
