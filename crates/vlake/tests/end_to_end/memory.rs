//! Clients that would take a node above its `--memory-limit`.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::support::*;

const LIMIT_MIB: usize = 128;

fn start_small_node() -> Server {
    let server = Server::start(&["--memory-limit", &format!("{LIMIT_MIB}MiB"), "--threads", "2"]);
    server.create_table(4);
    server.append_parquet(&create_rows(0, &generate_vectors(0, 1000, 4))).expect_status(200);
    server
}

/// Sends a request that declares `size_bytes` and has only `content`, and reads nothing.
fn start_request(server: &Server, call: &str, size_bytes: usize, content: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST /v1/tables/t/{call} HTTP/1.1\r\nhost: localhost\r\n\
         content-type: application/json\r\ncontent-length: {size_bytes}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), content].concat()).unwrap();
    stream
}

/// Waits until the node has refused a call for lack of memory, and checks its peak resident set.
fn check_peak_memory(server: &Server, refusal_metric: &str) {
    wait_until("a call is refused", || {
        let metrics = server.create_request(reqwest::Method::GET, "/metrics").send().unwrap();
        let prefix = format!("{refusal_metric}{{reason=\"memory\"}} ");
        metrics.text().unwrap().lines().any(|line| line.strip_prefix(&prefix) > Some("0"))
    });
    let status = std::fs::read_to_string(format!("/proc/{}/status", server.child.id())).unwrap();
    let peak_kib = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    assert!(peak_kib.parse::<usize>().unwrap() < LIMIT_MIB << 10, "the peak is {peak_kib} KiB");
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
    send_request(server.create_request(reqwest::Method::POST, path).body(body)).expect_status(200);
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
