//! Tokens, TLS, paths and size limits.

use std::fs::File;
use std::io::{Cursor, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;

use reqwest::Method;
use reqwest::blocking::Body;
use serde_json::json;
use tempfile::TempDir;

use crate::support::*;

#[test]
fn tokens_decide_access_and_stay_out_of_the_log() {
    let directory = Arc::new(TempDir::new().unwrap());
    let log_path = directory.path().join("log");
    let flags =
        ["--token", "old-secret,new-secret", "--read-token", "read-secret", "--log-level", "trace"];
    let server = Server::start_in(directory, &flags, File::create(&log_path).unwrap().into());
    let send = |token: &str, method: Method, path: &str, body: &'static str| {
        send_request(server.create_request(method, path).bearer_auth(token).body(body))
    };
    let settings = r#"{"name": "t", "dimension": 1}"#;

    server.get("/healthz").expect_status(200);
    server.get("/readyz").expect_status(200);
    for path in ["/v1/tables", "/metrics", "/v1/cluster"] {
        server.get(path).expect_error(401, "unauthenticated", "Authorization");
        send("wrong-secret", Method::GET, path, "").expect_error(401, "unauthenticated", "token");
        send("read-secret", Method::GET, path, "").expect_status(200);
    }
    send("read-secret", Method::POST, "/v1/tables", settings).expect_error(
        403,
        "permission_denied",
        "read-only",
    );
    send("old-secret", Method::POST, "/v1/tables", settings).expect_status(201);
    send("read-secret", Method::POST, "/v1/tables/t/search", r#"{"vector": [1]}"#)
        .expect_status(200);
    for call in ["append", "upsert", "files", "delete", "rebuild", "gc", "verify", "activate"] {
        send("read-secret", Method::POST, &format!("/v1/tables/t/{call}"), "{}").expect_status(403);
    }
    send("read-secret", Method::PATCH, "/v1/tables/t", "{}").expect_status(403);
    send("read-secret", Method::DELETE, "/v1/tables/t", "").expect_status(403);
    send("new-secret", Method::DELETE, "/v1/tables/t", "").expect_status(200);
    for (path, body) in [("/v1/node/faults", "{}"), ("/v1/node/latency", r#"{"profile": "s3"}"#)] {
        let response = send("new-secret", Method::PUT, path, body);
        response.expect_error(403, "permission_denied", "--allow-fault-injection");
    }

    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(log.contains("listening") && !log.contains("-secret"), "{log}");
}

#[test]
fn store_latency_needs_the_flag_for_fault_injection() {
    let directory = TempDir::new().unwrap();
    let flags = ["serve", "--store", "store", "--store-latency", "s3", "--exit-on-stdin-close"];
    let output = create_command(&flags).current_dir(&directory).output().unwrap();
    expect_failure(output, 1, &["--allow-fault-injection"]);
}

#[test]
fn node_off_loopback_needs_a_token() {
    let directory = TempDir::new().unwrap();
    let flags = ["serve", "--store", "store", "--listen", "0.0.0.0:0", "--exit-on-stdin-close"];
    let output = create_command(&flags).current_dir(&directory).output().unwrap();
    expect_failure(output, 1, &["--token"]);
}

#[test]
fn node_without_tokens_refuses_web_pages() {
    let server = Server::start(&[]);
    let request =
        server.create_request(Method::POST, "/v1/tables").header("origin", "http://localhost:8000");
    send_request(request.body(r#"{"name": "t", "dimension": 1}"#)).expect_error(
        403,
        "permission_denied",
        "Origin",
    );
}

#[test]
fn node_without_tokens_refuses_a_foreign_host() {
    let server = Server::start(&[]);
    let send = |server: &Server, path, host| {
        let request = server.create_request(Method::GET, path).header("host", host);
        send_request(request.bearer_auth("secret"))
    };
    for host in ["localhost", "LOCALHOST.:1", "a.localhost", "127.0.0.1:1", "[::1]:1"] {
        send(&server, "/v1/tables", host).expect_status(200);
    }
    for host in ["rebound.test:7700", "localhost.rebound.test", "127.0.0.1.rebound.test", "a b"] {
        for path in ["/v1/tables", "/metrics"] {
            send(&server, path, host).expect_error(403, "permission_denied", "Host");
        }
        send(&server, "/healthz", host).expect_status(200);
    }
    send(&Server::start(&["--token", "secret"]), "/v1/tables", "rebound.test").expect_status(200);
}

/// Answers a HEAD request with 404, and any other with 403 and `body`. Returns its address.
fn start_refusing_server(body: &'static str) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut method = [0; 4];
            stream.read_exact(&mut method).ok();
            let (status, body) = if &method == b"HEAD" { (404, "") } else { (403, body) };
            let headers = format!("connection: close\r\ncontent-length: {}", body.len());
            write!(stream, "HTTP/1.1 {status} Error\r\n{headers}\r\n\r\n{body}").ok();
            std::io::copy(&mut stream, &mut std::io::sink()).ok();
        }
    });
    address
}

#[test]
fn errors_hold_no_credential_of_the_store_or_of_a_catalog() {
    let address = start_refusing_server(
        "<?xml version=\"1.0\"?><Error><Code>ExpiredToken</Code><Message>expired</Message>\
         <AWSAccessKeyId>key-secret</AWSAccessKeyId><Token-0>token-secret</Token-0></Error>",
    );
    let url = format!("http://user:url-secret@{address}");
    let server = Server::start(&[]);
    server.create_table(1);
    let sync = server.run_command(&format!("sync t --iceberg {url}/v1/namespaces/a/tables/b"));
    let serve = create_command(&["serve", "--store", "s3://bucket", "--listen", "127.0.0.1:0"])
        .env("AWS_ENDPOINT_URL", &url)
        .envs([("AWS_ACCESS_KEY_ID", "key-secret"), ("AWS_SECRET_ACCESS_KEY", "secret")])
        .output();
    for (output, expected) in [(sync, "403"), (serve.unwrap(), "ExpiredToken")] {
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(expected) && !message.contains("secret"), "{message}");
    }
}

#[test]
fn client_accepts_only_the_certificate_that_it_trusts() {
    let directory = Arc::new(TempDir::new().unwrap());
    for name in ["node", "other"] {
        let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let path = directory.path().join(name);
        std::fs::write(path.with_extension("pem"), pair.cert.pem()).unwrap();
        std::fs::write(path.with_extension("key"), pair.signing_key.serialize_pem()).unwrap();
    }
    let flags = ["--tls-certificate", "node.pem", "--tls-key", "node.key"];
    let server = Server::start_in(directory, &flags, std::process::Stdio::inherit());
    assert!(server.url.starts_with("https://"));
    assert_eq!(server.run_json_command("status --ca-certificate node.pem")["tables"], json!([]));
    let output = server.run_command("status --ca-certificate other.pem --retry-seconds 0");
    expect_failure(output, 3, &["certificate"]);
}

#[test]
fn renewed_certificate_is_served_once_its_key_has_arrived() {
    let directory = Arc::new(TempDir::new().unwrap());
    let write_file = |name: &str, text| std::fs::write(directory.path().join(name), text).unwrap();
    let [old, new] = ["old.pem", "new.pem"].map(|name| {
        let pair = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        write_file(name, pair.cert.pem());
        pair
    });
    write_file("node.pem", old.cert.pem());
    write_file("node.key", old.signing_key.serialize_pem());
    let log_path = directory.path().join("log");
    let log = std::fs::File::create(&log_path).unwrap();
    let flags = ["--tls-certificate", "node.pem", "--tls-key", "node.key"];
    let server = Server::start_in(directory.clone(), &flags, log.into());
    let is_served = |name| {
        let line = format!("status --ca-certificate {name} --retry-seconds 0");
        server.run_command(&line).status.success()
    };

    write_file("node.pem", new.cert.pem());
    wait_until("the node reports the mismatch", || {
        std::fs::read_to_string(&log_path).unwrap().contains("is not the key of")
    });
    assert!(is_served("old.pem"));
    write_file("node.key", new.signing_key.serialize_pem());
    wait_until("the new certificate is served", || is_served("new.pem"));
}

#[test]
fn command_line_prints_no_control_character_of_a_column_name() {
    let server = Server::start(&[]);
    let name = "note\u{1b}[2J\u{9b}31m";
    let settings = json!({"name": "t", "dimension": 1, "metric": "l2"});
    server.post("/v1/tables", settings).expect_status(201);
    let rows = json!({"rows": [{"id": 1, "vector": [1.0], name: 1}]});
    server.post("/v1/tables/t/append", rows).expect_status(200);
    for line in ["scan t --columns *", "get t 1 --columns *", "scan t --columns * --json"] {
        let text = String::from_utf8(server.run_command(line).stdout).unwrap();
        assert!(text.to_lowercase().contains("note"), "{line}: {text:?}");
        assert!(!text.contains(['\u{1b}', '\u{9b}']), "{line}: {text:?}");
    }
}

#[test]
fn names_and_paths_cannot_leave_the_store() {
    let server = Server::start(&[]);
    server.create_table(1);
    let outside =
        server.write_file("outside.parquet", encode_parquet(&create_rows(0, &[vec![1.0]])));
    for name in ["../x", "a/b", "..", ".", "", "_cluster", "a\nb"] {
        server.post("/v1/tables", json!({"name": name, "dimension": 1})).expect_error(
            400,
            "invalid_argument",
            "name",
        );
    }
    for path in [
        "../outside.parquet",
        "a/../../outside.parquet",
        outside.to_str().unwrap(),
        "_cluster/secret",
    ] {
        server.post("/v1/tables/t/files", json!({"paths": [path]})).expect_status(400);
        server.get(&format!("/v1/store/files?prefix={path}")).expect_status(400);
    }
    assert!(matches!(server.get("/v1/tables/..%2Fstore%2Ft").status, 400 | 404));
    assert_eq!(server.get_status()["file_count"], 0);
}

#[test]
fn oversized_body_is_refused_before_it_is_sent() {
    let server = Server::start(&[]);
    let mut stream = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
    let head = "POST /v1/tables/t/append HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n";
    write!(stream, "{head}Content-Length: 268435457\r\nExpect: 100-continue\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 413") && response.contains("too_large"), "{response}");
}

#[test]
fn requests_above_the_limits_get_their_error() {
    let server = Server::start(&["--memory-limit", "128MiB"]);
    server.create_table(1);
    let content = vec![b' '; 40 << 20];
    for body in [Body::from(content.clone()), Body::new(Cursor::new(content))] {
        let request = server.create_request(Method::POST, "/v1/tables/t/append").body(body);
        send_request(request).expect_error(413, "too_large", "--memory-limit");
    }
    let server = server.start_peer(&[]);
    server.post("/v1/tables/t/delete", json!({"ids": vec![0; 1_000_001]})).expect_error(
        413,
        "too_large",
        "1000000",
    );
    let reply = server.post("/v1/tables/t/search-batch", json!({"vectors": vec![[1]; 1001]}));
    reply.expect_error(400, "invalid_argument", "1000");
    let reply =
        server.post("/v1/tables/t/search-batch", json!({"vectors": vec![[1]; 101], "k": 1000}));
    reply.expect_error(400, "invalid_argument", "100 elements that k 1000");
}
