//! Aliases. The second node of each test is standalone, so it learns of changes only from the store.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};

use reqwest::Method;
use serde_json::{Value, json};

use crate::support::*;

/// Creates the tables `v1` and `v2`, each with one row whose id is its number.
fn start_nodes() -> (Server, Server) {
    let server = Server::start(&["--small-thresholds"]);
    for number in [1, 2] {
        let settings = json!({"name": format!("v{number}"), "dimension": 1});
        server.post("/v1/tables", settings).expect_status(201);
        let rows = json!({"rows": [{"id": number, "vector": [1]}]});
        server.post(&format!("/v1/tables/v{number}/append"), rows).expect_status(200);
    }
    let peer = server.start_peer(&["--standalone"]);
    (server, peer)
}

fn set_alias(server: &Server, alias: &str, table: &str) -> Reply {
    let request = server.create_request(Method::PUT, &format!("/v1/aliases/{alias}"));
    send_request(request.json(&json!({"table": table})))
}

fn send_delete(server: &Server, path: &str) -> Reply {
    send_request(server.create_request(Method::DELETE, path))
}

#[test]
fn change_is_seen_by_the_next_call_on_any_node_and_fails_no_search() {
    let (server, peer) = start_nodes();
    set_alias(&server, "t", "v1").expect_status(200);
    let search = json!({"vector": [1]});
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let switch_tables = scope.spawn(|| {
            // Enough changes for a checkpoint.
            for number in [2, 1].into_iter().cycle().take(200) {
                set_alias(&server, "t", &format!("v{number}")).expect_status(200);
                assert_eq!(peer.search_ids(search.clone()), [number]);
            }
            set_alias(&server, "t", "v2").expect_status(200);
            assert_eq!(peer.get_status()["name"], "v2");
        });
        let search_constantly = || {
            while !is_done.load(Ordering::Relaxed) {
                let reply = server.post("/v1/tables/t/search", search.clone());
                let table = reply.headers["vlake-table"].to_str().unwrap().to_owned();
                assert_eq!(format!("v{}", reply.expect_status(200)["results"][0]["id"]), table);
            }
        };
        scope.spawn(search_constantly);
        let result = switch_tables.join();
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    let new_node = server.start_peer(&["--standalone"]);
    assert_eq!(new_node.search_ids(search), [2]);
    assert_eq!(new_node.get("/v1/tables").expect_status(200), json!(["v1", "v2"]));
}

#[test]
fn name_can_pass_between_a_table_and_an_alias() {
    let (server, peer) = start_nodes();
    let count_rows = |name| peer.post(&format!("/v1/tables/{name}/count"), json!({}));
    server.create_table(1);
    assert_eq!(count_rows("t").body["row_count"], 0);
    set_alias(&server, "t", "v1").expect_error(409, "table_exists", "name of a table");

    send_delete(&server, "/v1/tables/t").expect_status(200);
    set_alias(&server, "t", "v1").expect_status(200);
    let rows = json!({"rows": [{"id": 3, "vector": [1]}]});
    peer.post("/v1/tables/t/append", rows).expect_status(200);
    assert_eq!(count_rows("v1").body["row_count"], 2);
    peer.post("/v1/tables", json!({"name": "t", "dimension": 1})).expect_error(
        409,
        "table_exists",
        "alias",
    );

    send_delete(&server, "/v1/aliases/t").expect_status(200);
    server.create_table(1);
    assert_eq!(peer.search_ids(json!({"vector": [1]})), [Value::Null; 0]);
}

#[test]
fn large_write_is_repeatable_on_a_node_that_missed_the_drop_of_its_table() {
    let (server, _peer) = start_nodes();
    let stale_node = server.start_peer(&["--standalone", "--roles", "ingest"]);
    let rows = json!({"rows": [{"id": 3, "vector": [1], "text": "x".repeat(200_000)}]});
    for name in ["a", "b", "c"] {
        server.post("/v1/tables", json!({"name": name, "dimension": 1})).expect_status(201);
        stale_node.get(&format!("/v1/tables/{name}")).expect_status(200);
        send_delete(&server, &format!("/v1/tables/{name}")).expect_status(200);
        set_alias(&server, name, "v1").expect_status(200);
        let append = || stale_node.post(&format!("/v1/tables/{name}/append"), rows.clone());
        // The node may also have read the drop in the background.
        Some(append()).filter(|it| it.status != 503).unwrap_or_else(append).expect_status(200);
    }
    assert_eq!(server.post("/v1/tables/v1/count", json!({})).body["row_count"], 4);
}

#[test]
fn only_reads_in_flight_follow_the_alias_when_their_table_is_dropped() {
    let (server, peer) = start_nodes();
    set_alias(&server, "t", "v1").expect_status(200);
    let rows = json!({"rows": [{"id": 3, "vector": [1]}]});
    let calls = [
        ("count", json!({}).to_string(), "200"),
        ("search-batch", json!({"vectors": [[1]]}).to_string(), "200"),
        ("count", format!("{{{}}}", " ".repeat(200_000)), "503"),
        ("append", rows.to_string(), "404"),
    ];
    // The node resolves the alias before it asks for the body.
    let streams = calls.each_ref().map(|(call, body, _)| {
        let mut stream = TcpStream::connect(peer.url.trim_start_matches("http://")).unwrap();
        let headers = "host: localhost\r\ncontent-type: application/json\r\nconnection: close";
        let size = format!("content-length: {}\r\nexpect: 100-continue", body.len());
        write!(stream, "POST /v1/tables/t/{call} HTTP/1.1\r\n{headers}\r\n{size}\r\n\r\n").unwrap();
        let mut response = *b"HTTP/1.1 ??? Continue\r\n\r\n";
        stream.read_exact(&mut response).unwrap();
        assert!(response.starts_with(b"HTTP/1.1 100"));
        stream
    });
    set_alias(&server, "t", "v2").expect_status(200);
    send_delete(&server, "/v1/tables/v1").expect_status(200);
    for (mut stream, (call, body, status)) in streams.into_iter().zip(calls) {
        stream.write_all(body.as_bytes()).unwrap();
        let response = std::io::read_to_string(stream).unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{call}: {response}");
        assert_eq!(response.contains("vlake-table: v2"), status == "200", "{call}: {response}");
    }
    assert_eq!(server.post("/v1/tables/v2/count", json!({})).body["row_count"], 1);
}

#[test]
fn idempotency_key_is_scoped_to_its_alias() {
    let (server, _peer) = start_nodes();
    for alias in ["a", "b"] {
        let send = |table| {
            let request = server.create_request(Method::PUT, &format!("/v1/aliases/{alias}"));
            send_request(request.header("idempotency-key", "deploy").json(&json!({"table": table})))
        };
        assert_eq!(["v1", "v1", "v2"].map(|table| send(table).status), [200, 200, 409]);
    }
}

#[test]
fn invalid_calls_change_nothing() {
    let (server, peer) = start_nodes();
    send_delete(&server, "/v1/aliases/t").expect_error(404, "table_not_found", "alias");
    set_alias(&server, "t", "v1").expect_status(200);
    set_alias(&peer, "t", "absent").expect_error(404, "table_not_found", "absent");
    set_alias(&peer, "u", "t").expect_error(400, "invalid_argument", "is an alias");
    set_alias(&peer, "a%20b", "v1").expect_error(400, "invalid_argument", "alias");
    set_alias(&peer, "u", "_aliases").expect_status(404);
    send_delete(&peer, "/v1/tables/t").expect_error(400, "invalid_argument", "is an alias");
    send_delete(&peer, "/v1/tables/v1").expect_error(400, "invalid_argument", "set-alias");
    send_delete(&peer, "/v1/tables/_aliases").expect_status(404);
    peer.post("/v1/tables/_aliases/search", json!({"vector": [1]})).expect_status(404);
    let expected = json!({"aliases": [{"alias": "t", "table": "v1"}]});
    assert_eq!(peer.run_json_command("aliases"), expected);
    assert_eq!(peer.search_ids(json!({"vector": [1]})), [1]);
}

#[test]
fn repeated_request_does_not_undo_a_later_change() {
    let (server, peer) = start_nodes();
    let send = |server: &Server, method, key: &str, body: Value| {
        let request = server.create_request(method, "/v1/aliases/t").header("idempotency-key", key);
        send_request(request.json(&body)).expect_status(200);
    };
    send(&server, Method::PUT, "first", json!({"table": "v1"}));
    send(&server, Method::DELETE, "second", json!({}));
    send(&peer, Method::DELETE, "second", json!({}));
    send(&server, Method::PUT, "third", json!({"table": "v2"}));
    send(&peer, Method::PUT, "first", json!({"table": "v1"}));
    send(&peer, Method::DELETE, "second", json!({}));
    assert_eq!(server.get_status()["name"], "v2");
}

#[test]
fn copied_aliases_resolve_and_change_after_their_activation() {
    let (server, _peer) = start_nodes();
    set_alias(&server, "t", "v1").expect_status(200);
    let copy = Server::start(&[]);
    let directories =
        ["v1", "v2", "_aliases"].map(|it| server.get_directory().join("store").join(it));
    let mut command = std::process::Command::new("cp");
    let status =
        command.arg("-r").args(directories).arg(copy.get_directory().join("store")).status();
    assert!(status.unwrap().success());
    assert_eq!(copy.search_ids(json!({"vector": [1]})), [1]);
    set_alias(&copy, "t", "v2").expect_error(409, "table_inactive", "vlake activate _aliases");
    copy.run_json_command("activate _aliases");
    set_alias(&copy, "t", "v2").expect_status(200);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_of_a_command_keeps_to_the_first_table_of_an_alias() {
    let (server, _peer) = tokio::task::block_in_place(start_nodes);
    let client = vlake_client::Client::new(&server.url).unwrap();
    let pinned_client = client.clone().with_pinned_aliases();
    for table in ["v1", "v2"] {
        client.set_alias("t", table).await.unwrap();
        assert_eq!(client.get_table_status("t").await.unwrap().name, table);
        assert_eq!(pinned_client.get_table_status("t").await.unwrap().name, "v1");
    }
    tokio::task::block_in_place(|| drop((server, _peer)));
}

#[test]
fn call_with_a_uuid_reaches_no_other_table() {
    let (server, peer) = start_nodes();
    let uuid = peer.get("/v1/tables/v1").expect_status(200)["uuid"].as_str().unwrap().to_owned();
    let rows = json!({"rows": [{"id": 3, "vector": [1]}]});
    let calls = [
        ("append", rows),
        ("delete", json!({"ids": [2]})),
        ("delete", json!({"filter": "id = 2"})),
        ("update", json!({"filter": "id = 2", "values": {"year": 1}})),
        ("search", json!({"vector": [1]})),
        ("count", json!({})),
        ("flush", json!({})),
    ];
    let send_calls = |node: &Server, name: &str| {
        calls.each_ref().map(|(call, body)| {
            let request = node.create_request(Method::POST, &format!("/v1/tables/{name}/{call}"));
            send_request(request.header("vlake-table-uuid", &uuid).json(body)).status
        })
    };
    set_alias(&server, "t", "v1").expect_status(200);
    assert_eq!(send_calls(&peer, "t"), [200; 7]);
    set_alias(&server, "t", "v2").expect_status(200);
    assert_eq!(send_calls(&peer, "t"), [404; 7]);
    send_delete(&server, "/v1/tables/v1").expect_status(200);
    let created =
        server.post("/v1/tables", json!({"name": "v1", "dimension": 1})).expect_status(201);
    assert_eq!([send_calls(&peer, "v1"), send_calls(&server, "v1")], [[404; 7]; 2]);
    assert_eq!(server.get("/v1/tables/v1").body["snapshot"], created["snapshot"]);
    assert_eq!(server.post("/v1/tables/v2/count", json!({})).body["row_count"], 1);
}

#[test]
fn drop_and_maintenance_with_a_uuid_reach_no_later_table_on_a_node_with_an_old_head() {
    let (server, peer) = start_nodes();
    let calls = [
        (Method::DELETE, "", None),
        (Method::POST, "/sync", Some(json!({"delta": "lake"}))),
        (Method::POST, "/gc", Some(json!({}))),
        (Method::POST, "/verify", Some(json!({}))),
        (Method::POST, "/activate", Some(json!({}))),
    ];
    for (method, call, body) in calls {
        let status = peer.get("/v1/tables/v1").expect_status(200);
        send_delete(&server, "/v1/tables/v1").expect_status(200);
        server.post("/v1/tables", json!({"name": "v1", "dimension": 1})).expect_status(201);
        let request = peer.create_request(method, &format!("/v1/tables/v1{call}"));
        let request = request.header("vlake-table-uuid", status["uuid"].as_str().unwrap());
        let reply = send_request(body.iter().fold(request, |request, body| request.json(body)));
        assert_eq!(reply.status, 404, "call {call:?}: {}", reply.body);
        assert!(reply.body.to_string().contains("Vlake-Table-Uuid"), "{}", reply.body);
        server.get("/v1/tables/v1").expect_status(200);
    }
}

#[test]
fn copy_of_a_store_creates_and_drops_tables_before_its_aliases_are_activated() {
    let (server, _peer) = start_nodes();
    set_alias(&server, "t", "v1").expect_status(200);
    let copy = Server::start(&[]);
    let mut command = std::process::Command::new("cp");
    command.arg("-r").arg(server.get_directory().join("store/_aliases"));
    assert!(command.arg(copy.get_directory().join("store")).status().unwrap().success());
    copy.post("/v1/tables", json!({"name": "t", "dimension": 1})).expect_status(409);
    copy.post("/v1/tables", json!({"name": "new", "dimension": 1})).expect_status(201);
    send_delete(&copy, "/v1/tables/new").expect_status(200);
}

#[test]
fn alias_hides_a_restored_table_of_its_name() {
    let origin = Server::start(&[]);
    origin.create_table(1);
    origin
        .post("/v1/tables/t/append", json!({"rows": [{"id": 9, "vector": [1]}]}))
        .expect_status(200);
    let (server, _peer) = start_nodes();
    set_alias(&server, "t", "v1").expect_status(200);
    let mut command = std::process::Command::new("cp");
    command.arg("-r").arg(origin.get_directory().join("store/t"));
    assert!(command.arg(server.get_directory().join("store")).status().unwrap().success());
    let new_node = server.start_peer(&["--standalone"]);
    for node in [&server, &new_node] {
        // The listing opens the copy.
        node.get("/v1/tables").expect_status(200);
        assert_eq!(node.search_ids(json!({"vector": [1]})), [1]);
        assert_eq!(node.get_status()["name"], "v1");
    }
    expect_failure(server.run_command("activate t"), 1, &["delete-alias"]);
    server.run_json_command("delete-alias t");
    server.run_json_command("activate t");
    assert_eq!(new_node.search_ids(json!({"vector": [1]})), [9]);
}

#[test]
fn keyed_repeat_does_not_reach_the_alias_that_has_replaced_its_table() {
    let (server, peer) = start_nodes();
    let append = |node: &Server, key: &str| {
        let request = node.create_request(Method::POST, "/v1/tables/v1/append");
        let rows = json!({"rows": [{"id": 3, "vector": [1]}]});
        send_request(request.header("idempotency-key", key).json(&rows))
    };
    append(&server, "used").expect_status(200);
    send_delete(&server, "/v1/tables/v1").expect_status(200);
    set_alias(&server, "v1", "v2").expect_status(200);
    for node in [&server, &peer] {
        append(node, "used").expect_error(409, "idempotency_key_reused", "dropped");
        append(node, "unused").expect_status(200);
    }
    assert_eq!(server.post("/v1/tables/v2/count", json!({})).body["row_count"], 2);
}
