//! Clients that would take a node above its `--memory-limit`.

mod large_reads;
mod slow_clients;

use std::io::{Cursor, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use arrow_array::{RecordBatch, StringArray};
use reqwest::Method;
use reqwest::blocking::{Body, RequestBuilder, Response};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use vlake_api::MAX_GET_ROW_COUNT;

use crate::support::*;

const LIMIT_MIB: usize = 128;

fn start_small_node() -> Server {
    let server = Server::start(&["--memory-limit", &format!("{LIMIT_MIB}MiB"), "--threads", "2"]);
    server.create_table(4);
    server.append_parquet(&create_rows(0, &generate_vectors(0, 1000, 4))).expect_status(200);
    server
}

/// Waits until the node has refused a call for lack of memory, and checks its peak resident set.
fn check_peak_memory(server: &Server, refusal_metric: &str) {
    wait_for_refusal(server, refusal_metric);
    check_resident_set(server, LIMIT_MIB);
}

fn wait_for_refusal(server: &Server, refusal_metric: &str) {
    wait_until("a call is refused", || {
        let metrics = server.create_request(Method::GET, "/metrics").send().unwrap();
        let prefix = format!("{refusal_metric}{{reason=\"memory\"}} ");
        metrics.text().unwrap().lines().any(|line| line.strip_prefix(&prefix) > Some("0"))
    });
}

fn read_peak_kib(server: &Server) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.child.id())).unwrap();
    status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

fn check_resident_set(server: &Server, limit_mib: usize) {
    let peak_kib = read_peak_kib(server);
    assert!(peak_kib < limit_mib << 10, "the peak is {peak_kib} KiB");
}

#[test]
fn stalled_uploads_stay_within_the_limit_and_leave_searches_their_memory() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    let server = start_small_node();
    let start_upload = |_| start_request(&server, "append", 130_000, &[b' '; 60_000]);
    let _streams: Vec<_> = (0..900).map(start_upload).collect();
    check_peak_memory(&server, "vlake_write_refusals_total");
    let body = format!("{}{}", json!({"vector": [1, 2, 3, 4]}), " ".repeat(100_000));
    let path = "/v1/tables/t/search";
    send_request(server.create_request(Method::POST, path).body(body)).expect_status(200);
}

#[test]
fn unread_responses_stay_within_the_limit() {
    let server = start_small_node();
    let body = json!({"vectors": vec![[1, 2, 3, 4]; 60], "k": 1000}).to_string();
    let send_batch = |_| {
        let stream = start_request(&server, "search-batch", body.len(), body.as_bytes());
        // The response begins, or the request is refused.
        stream.peek(&mut [0]).unwrap();
        stream
    };
    let _streams: Vec<_> = (0..4).map(send_batch).collect();
    check_peak_memory(&server, "vlake_query_refusals_total");
}

/// Its next request would wait behind the unread body.
#[test]
fn connection_of_a_refused_upload_delivers_the_error_and_is_not_reused() {
    let (server, content) = (start_small_node(), vec![b' '; 40 << 20]);
    let mut response = String::new();
    start_request(&server, "append", content.len(), &content)
        .read_to_string(&mut response)
        .unwrap();
    assert!(
        response.starts_with("HTTP/1.1 413") && response.contains("connection: close"),
        "{response}"
    );
}

/// One JSON row with `id`, padded to `size_bytes`.
fn create_append_body(id: usize, size_bytes: usize) -> Vec<u8> {
    let mut content =
        json!({"rows": [{"id": id, "vector": [1, 2, 3, 4]}]}).to_string().into_bytes();
    content.resize(size_bytes, b' ');
    content
}

fn send_append(server: &Server, body: impl Into<Body>) -> Reply {
    send_request(server.create_request(Method::POST, "/v1/tables/t/append").body(body))
}

/// Repeats a request while it gets 429 or 503.
fn send_until_admitted(create_request: impl Fn() -> RequestBuilder) -> Response {
    let mut response = None;
    wait_until("the request is admitted", || {
        let status = response.insert(create_request().send().unwrap()).status();
        !matches!(status.as_u16(), 429 | 503)
    });
    response.unwrap().error_for_status().unwrap()
}

fn read_status_line(stream: &mut TcpStream) -> String {
    let mut line = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut line).unwrap();
    String::from_utf8_lossy(&line).into_owned()
}

#[test]
fn slow_bodies_hold_only_the_memory_of_their_received_bytes() {
    let server = start_small_node();
    for received_bytes in [1, 20_000] {
        let content = vec![b' '; received_bytes];
        let start_search = |size| start_request(&server, "search-batch", size, &content);
        let _streams = [12_000_000, 270_000, 270_000].map(start_search);
        for size_bytes in [500_000, 8_000_000] {
            send_append(&server, create_append_body(0, size_bytes)).expect_status(200);
        }
    }
}

#[test]
fn chunked_append_passes_a_slow_upload_which_then_completes() {
    let (server, content) = (start_small_node(), create_append_body(0, 8_000_000));
    let (head, tail) = content.split_at(1_000_000);
    let mut upload = start_request(&server, "append", content.len(), head);
    for size_bytes in [9_000, 186_000, 5_000_000] {
        let body = Body::new(Cursor::new(create_append_body(1, size_bytes)));
        send_append(&server, body).expect_status(200);
    }
    upload.write_all(tail).unwrap();
    assert_eq!(read_status_line(&mut upload), "HTTP/1.1 200");
}

/// Starts more uploads than fit, each of which lacks its last byte.
fn fill_body_budget(server: &Server, size_bytes: usize) -> Vec<TcpStream> {
    let content = vec![b' '; size_bytes - 1];
    let start_upload = |_| start_request(server, "append", size_bytes, &content);
    let streams = (0..16_000_000 / size_bytes).map(start_upload).collect();
    wait_for_refusal(server, "vlake_write_refusals_total");
    streams
}

#[test]
fn small_append_succeeds_beside_a_burst() {
    let server = start_small_node();
    let _burst = fill_body_budget(&server, 916_000);
    send_append(&server, create_append_body(0, 400_000)).expect_status(200);
}

#[test]
fn repeat_of_a_committed_write_waits_for_memory_while_a_new_write_is_refused() {
    let server = start_small_node();
    let send_write = |key| {
        let request = server.create_request(Method::POST, "/v1/tables/t/append");
        send_request(request.header("idempotency-key", key).body(create_append_body(0, 2_000_000)))
    };
    let receipt = send_write("committed").expect_status(200);
    let burst = fill_body_budget(&server, 2_000_000);
    std::thread::scope(|scope| {
        let repeat = scope.spawn(|| send_write("committed"));
        for key in ["first", "second"] {
            send_write(key).expect_error(429, "overloaded", "memory");
        }
        drop(burst);
        assert_eq!(repeat.join().unwrap().expect_status(200), receipt);
    });
}

#[test]
fn bulk_append_that_waits_for_a_rebuild_holds_no_body_memory() {
    let indexer = Server::start(&["--roles", "index", "--max-rebuild-row-rate", "1"]);
    let server = indexer.start_peer(&["--roles", "query,ingest", "--memory-limit", "256MiB"]);
    server.create_table(64);
    let content = encode_parquet(&create_rows(0, &generate_vectors(0, 24_000, 64)));
    let mut stream = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST /v1/tables/t/append HTTP/1.1\r\nhost: localhost\r\n\
         content-type: application/vnd.apache.parquet\r\ncontent-length: {}\r\n\r\n",
        content.len()
    );
    stream.write_all(&[head.as_bytes(), &content].concat()).unwrap();
    wait_until("the rows are pending", || server.get_status()["pending_row_count"] == 24_000);
    // This reserves the whole budget for bodies.
    let body = format!("{}{}", json!({"vectors": [vec![1; 64]]}), " ".repeat(12_000_000));
    let request = server.create_request(Method::POST, "/v1/tables/t/search-batch").body(body);
    send_request(request).expect_status(200);
    assert_eq!(server.get_status()["pending_row_count"], 24_000);
}

#[test]
fn long_string_in_a_numeric_field_stays_within_the_limit() {
    let server = start_small_node();
    let templates = [
        ("search", r#"{"vector": [1, 2, 3, 4], "k": "TEXT"}"#),
        ("append", r#"{"rows": "TEXT"}"#),
        ("append", r#"{"rows": [{"id": 1, "vector": ["TEXT"]}]}"#),
    ];
    for (call, template) in templates {
        let request = server.create_request(Method::POST, &format!("/v1/tables/t/{call}"));
        let body = template.replace("TEXT", &"\x7f".repeat(11_000_000));
        send_request(request.body(body)).expect_error(400, "invalid_argument", "string");
    }
    check_resident_set(&server, LIMIT_MIB);
}

const WIDE_DIMENSION: usize = 1024;

/// Returns a node that has written `row_count` wide rows, and a small one that only reads them.
fn start_small_reader(row_count: usize) -> [Server; 2] {
    let writer = Server::start(&["--roles", "ingest"]);
    writer.create_table(WIDE_DIMENSION);
    let rows = create_rows(0, &generate_vectors(0, row_count, WIDE_DIMENSION));
    writer.append_parquet(&rows).expect_status(200);
    let reader = writer.start_peer(&["--memory-limit", &format!("{LIMIT_MIB}MiB"), "--standalone"]);
    [writer, reader]
}

#[test]
fn get_above_the_memory_limit_is_complete_and_stays_within_the_limit() {
    const ROW_COUNT: usize = 1000;
    let [writer, server] = start_small_reader(ROW_COUNT);
    let expected_vectors = generate_vectors(0, ROW_COUNT, WIDE_DIMENSION);
    for start in (ROW_COUNT..MAX_GET_ROW_COUNT).step_by(ROW_COUNT) {
        writer.append_parquet(&create_rows(start as i64, &expected_vectors)).expect_status(200);
    }
    for ids in [0..MAX_GET_ROW_COUNT, 0..ROW_COUNT, 9990..19_990, 10_000..20_000] {
        let request = json!({"ids": Vec::from_iter(ids.clone().rev())});
        let rows = server.post("/v1/tables/t/get", request).expect_status(200)["rows"].take();
        let expected_ids = (ids.start..ids.end.min(MAX_GET_ROW_COUNT)).rev();
        assert_eq!(rows.as_array().unwrap().len(), expected_ids.len());
        for (row, id) in rows.as_array().unwrap().iter().zip(expected_ids) {
            let vector: Vec<f32> = serde_json::from_value(row["vector"].clone()).unwrap();
            assert!(row["id"] == id && vector == expected_vectors[id % ROW_COUNT], "id is {id}");
        }
    }
    check_resident_set(&server, LIMIT_MIB);
}

#[test]
fn concurrent_samples_stay_within_the_limit() {
    let [_writer, server] = start_small_reader(100);
    let statuses = std::thread::scope(|scope| {
        let request_sample = || server.get("/v1/tables/t/sample?limit=1000").status;
        [(); 48].map(|()| scope.spawn(request_sample)).map(|thread| thread.join().unwrap())
    });
    assert!(statuses.contains(&200) && statuses.iter().all(|it| matches!(it, 200 | 429)));
    check_resident_set(&server, LIMIT_MIB);
}

/// Returns a node of `limit_mib` with an indexed table whose ids have 16,000 bytes.
fn start_node_with_long_ids(limit_mib: usize, row_count: usize) -> Server {
    let server = Server::start(&["--memory-limit", &format!("{limit_mib}MiB")]);
    let settings = json!({"name": "t", "dimension": 4, "metric": "l2", "id_type": "string"});
    server.post("/v1/tables", settings).expect_status(201);
    let create_row = |(id, vector)| json!({"id": format!("{id:>16000}"), "vector": vector});
    let rows = Vec::from_iter((0..).zip(generate_vectors(0, row_count, 4)).map(create_row));
    for rows in rows.chunks(100) {
        server.post("/v1/tables/t/append", json!({"rows": rows})).expect_status(200);
    }
    server.build_index();
    server
}

#[test]
fn build_with_long_ids_stays_within_the_limit() {
    check_resident_set(&start_node_with_long_ids(512, 1000), 512);
}

#[test]
fn batch_of_searches_with_long_ids_stays_within_the_limit() {
    let server = start_node_with_long_ids(256, 100);
    let body = json!({"vectors": vec![[1, 2, 3, 4]; 120], "k": 100});
    server.create_request(Method::POST, "/v1/tables/t/search-batch").json(&body).send().unwrap();
    assert!(read_peak_kib(&server) < 256 << 10, "the batch exceeds the limit");
}

#[test]
fn replay_of_large_deletes_stays_within_the_limit() {
    let writer = Server::start(&["--memory-limit", "256MiB"]);
    writer.create_table(4);
    writer.append_parquet(&create_rows(0, &generate_vectors(0, 1000, 4))).expect_status(200);
    writer.build_index();
    let body = json!({"ids": Vec::from_iter(1_000_000..2_000_000)}).to_string();
    for _ in 0..16 {
        wait_until("the delete is accepted", || {
            let request = writer.create_request(Method::POST, "/v1/tables/t/delete");
            send_request(request.body(body.clone())).status == 200
        });
    }
    wait_until("the tombstones retire", || writer.get_status()["tombstone_count"] == 0);
    let reader = writer.start_peer(&["--memory-limit", &format!("{LIMIT_MIB}MiB"), "--standalone"]);
    wait_until("the log is replayed", || reader.get("/v1/tables/t").status == 200);
    assert!(read_peak_kib(&reader) < LIMIT_MIB << 10, "the replay exceeds the limit");
}

/// Appends a file with ids of 16 kB for each of `row_counts`. Returns the writer, and a node of [`LIMIT_MIB`].
fn start_nodes_with_large_file_indexes(
    row_counts: impl IntoIterator<Item = usize>,
) -> (Server, Server) {
    let writer = Server::start(&["--roles", "ingest"]);
    let settings = json!({"name": "t", "dimension": 4, "id_type": "string"});
    writer.post("/v1/tables", settings).expect_status(201);
    for row_count in row_counts {
        let vectors = create_rows(0, &generate_vectors(0, row_count, 4)).column(1).clone();
        let ids = (0..row_count).map(|row| format!("{row:>16000}"));
        let ids = Arc::new(StringArray::from_iter_values(ids));
        let rows = RecordBatch::try_from_iter([("vector", vectors), ("id", ids)]).unwrap();
        writer.append_parquet(&rows).expect_status(200);
    }
    let limit = format!("{LIMIT_MIB}MiB");
    let server =
        writer.start_peer(&["--memory-limit", &limit, "--roles", "ingest", "--standalone"]);
    (writer, server)
}

/// An open bug: see journal/bugs/memory/verify-exceeds-memory-limit.md.
#[test]
#[should_panic(expected = "the peak is")]
fn repair_of_a_large_file_index_stays_within_the_limit() {
    let (_writer, server) = start_nodes_with_large_file_indexes([3500]);
    std::fs::remove_dir_all(server.get_directory().join("store/t/objects/1/staged")).unwrap();
    let problems =
        server.post("/v1/tables/t/verify", json!({})).expect_status(200)["problems"].take();
    assert!(problems[0].as_str().unwrap().contains(".file-index"));
    check_resident_set(&server, LIMIT_MIB);
}

#[test]
fn verify_of_large_file_indexes_stays_within_the_limit() {
    // The first file index exceeds the small node's memory for writes.
    let (_writer, server) =
        start_nodes_with_large_file_indexes([3500].into_iter().chain([500; 16]));
    let list_problems =
        || server.post("/v1/tables/t/verify", json!({})).expect_status(200)["problems"].take();
    assert_eq!(list_problems(), json!([]));
    check_resident_set(&server, LIMIT_MIB);

    let entries = server.get_directory().join("store/t/objects/1/staged").read_dir().unwrap();
    let path = entries.flatten().max_by_key(|it| it.metadata().unwrap().len()).unwrap().path();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 30_000_000).unwrap();
    assert!(list_problems()[0].as_str().unwrap().contains(".file-index"));
    assert_eq!(list_problems(), json!([]), "the file index is not restored");
}
