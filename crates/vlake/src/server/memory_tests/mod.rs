//! Checks for each operation of the OpenAPI document that a node allocates at most its reserved bytes and a
//! constant. The bodies are the large valid ones of `requests`, and one for each field and kind of JSON value.

mod allocator;
mod requests;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};

use clap::Parser;
use serde_json::Value;

use self::allocator::{get_reserved_bytes, measure_unreserved_bytes, start_counting};
use self::requests::{Request, list_generated_bodies, list_valid_requests};
use super::*;

const MAX_UNRESERVED_BYTES: usize = 4 << 20;
/// Is set in the process that runs a scenario alone.
const CHILD_VARIABLE: &str = "VLAKE_TEST_COUNTS_ALLOCATIONS";

#[test]
fn each_operation_allocates_at_most_its_reservations_and_a_constant() {
    match std::env::var(CHILD_VARIABLE).as_deref() {
        Err(_) => run_in_child_process("all operations"),
        Ok("all operations") => check_allocations("2GiB", list_all_requests),
        Ok(_) => check_allocations("256MiB", |_| list_exact_batch_requests()),
    }
}

/// An open bug: see journal/bugs/memory/exact-batch-blocks-appends.md.
#[test]
#[should_panic(expected = "unreserved bytes, status 200: POST /v1/tables/t/search-batch")]
fn exact_batch_on_a_small_node_allocates_at_most_its_reservations_and_a_constant() {
    run_in_child_process("exact batch");
}

fn run_in_child_process(scenario: &str) {
    let test_name = "::each_operation_allocates_at_most_its_reservations_and_a_constant";
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command.arg(test_name).env(CHILD_VARIABLE, scenario).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

fn list_exact_batch_requests() -> Vec<Request> {
    let is_needed = |it: &Request| {
        matches!(&*it.path, "/v1/tables" | "/v1/tables/t/append")
            || it.body.ends_with(r#""exact":true}"#)
    };
    list_valid_requests().into_iter().filter(is_needed).collect()
}

fn list_all_requests(address: SocketAddr) -> Vec<Request> {
    let (_, document) = send_request(address, &Request::new("GET", "/openapi.json", ""));
    let document: Value = serde_json::from_slice(&document).unwrap();
    // The deletions come last, because other calls need the table, and would replay its tombstones.
    let is_deletion = |it: &Request| it.method == "DELETE" || it.path.ends_with("/delete");
    let mut requests = list_valid_requests();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{table}", "t").replace("{alias}", "a").replace("{key}", "k");
        for (method, operation) in operations.as_object().unwrap() {
            let create_request = |body| Request::new(&method.to_uppercase(), &path, body);
            requests.extend(
                list_generated_bodies(&document, operation).into_iter().map(create_request),
            );
        }
    }
    requests.sort_by_key(|it| (is_deletion(it), it.method == "DELETE"));
    requests
}

fn check_allocations(memory_limit: &str, list_requests: fn(SocketAddr) -> Vec<Request>) {
    let store = tempfile::tempdir().unwrap();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
    let runtime = runtime.unwrap();
    let (address, gauge) =
        runtime.block_on(start_server(store.path().to_str().unwrap(), memory_limit));
    start_counting(gauge);

    let mut failures = Vec::new();
    for request in &list_requests(address) {
        let mut response = (0, Vec::new());
        let unreserved_bytes = measure_unreserved_bytes(|| {
            response = send_request(address, request);
            wait_for_release();
        });
        let (status, content) = (response.0, String::from_utf8_lossy(&response.1));
        assert!(!request.is_valid || status < 300, "{request}: {status} {content:.300}");
        if unreserved_bytes > MAX_UNRESERVED_BYTES {
            failures
                .push(format!("{unreserved_bytes} unreserved bytes, status {status}: {request}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

async fn start_server(
    store: &str,
    memory_limit: &str,
) -> (SocketAddr, allocator::ReservationGauge) {
    let flags = "vlake serve --listen 127.0.0.1:0 --roles ingest --threads 2 --store";
    let crate::Command::Serve(arguments) =
        crate::Command::parse_from(flags.split(' ').chain([store, "--memory-limit", memory_limit]))
    else {
        unreachable!("the command is serve");
    };
    let limits = Limits::new(&arguments.node).unwrap();
    let sockets = Sockets::bind(&arguments).await.unwrap();
    let (address, node_address) = (sockets.http.local_addr(), sockets.get_node_address(&arguments));
    let services = start_services(&arguments, &limits, &node_address.unwrap(), sockets.peer).await;
    let services = services.unwrap();
    let budgets = BodyBudgets::new(&MemoryPlan::new(&arguments.roles, limits.memory_bytes));
    let (node, measure_bodies) = (services.node.clone(), budgets.create_reservation_gauge());
    node.wait_until_ready().await;
    let authorizer = Authorizer::new(Tokens::load(&[], &[], None).unwrap(), Vec::new());
    let api = Api::new(services, authorizer, budgets, Duration::MAX);
    let listener = Listener { socket: sockets.http, tls: None, max_connection_count: 16 };
    tokio::spawn(listener.serve(api, CancellationToken::new()));
    (
        address.unwrap(),
        Box::new(move || Some(measure_bodies()? + node.get_reserved_request_bytes())),
    )
}

/// Returns the status and the body. With HTTP/1.0, that is never chunked.
fn send_request(address: SocketAddr, request: &Request) -> (u16, Vec<u8>) {
    let Request { method, path, headers, body, .. } = request;
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), Vec::new());
    let length = body.len();
    let head = format!(
        "{method} {path} HTTP/1.0\r\nhost: {address}\r\n{headers}content-length: {length}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), body.as_bytes()].concat()).unwrap();
    stream.read_to_end(&mut response).unwrap();
    let body_start = response.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4;
    let status = str::from_utf8(&response["HTTP/1.0 ".len()..][..3]).unwrap().parse().unwrap();
    (status, response.split_off(body_start))
}

/// No reservation outlives its request.
fn wait_for_release() {
    let started_at = Instant::now();
    while get_reserved_bytes() != Some(0) {
        assert!(
            started_at.elapsed() < Duration::from_secs(60),
            "{:?} bytes stay reserved",
            get_reserved_bytes()
        );
        std::thread::sleep(Duration::from_millis(1));
    }
}
