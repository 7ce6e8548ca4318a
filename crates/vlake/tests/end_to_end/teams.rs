//! What several teams need of one cluster: tokens for some tables, and logs and metrics that tell them apart.

use std::fs::File;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

/// A node with the tables `news-1` and `ads`. Each token is its name and `-secret`.
struct Cluster(Server);

fn create_entry(name: &str, tables: &[&str], access: &str) -> Value {
    let hash = digest(&SHA256, format!("{name}-secret").as_bytes());
    let hash: String = hash.as_ref().iter().map(|byte| format!("{byte:02x}")).collect();
    json!({"name": name, "token_sha256": hash, "tables": tables, "access": access})
}

impl Cluster {
    fn start(flags: &[&str]) -> Self {
        let directory = Arc::new(TempDir::new().unwrap());
        let mut entries = Vec::from_iter(
            ["read", "write", "admin"].map(|access| create_entry(access, &["news*"], access)),
        );
        let copy_directory = directory.path().join("copies/news");
        entries[2]["paths"] = json!(["incoming/news/", copy_directory]);
        entries.push(create_entry("root", &["*"], "admin"));
        entries.push(create_entry("suffix", &["*es"], "admin"));
        std::fs::write(directory.path().join("tokens.json"), json!(entries).to_string()).unwrap();
        let log = File::create(directory.path().join("log")).unwrap();
        let common = ["--token-file", "tokens.json", "--log-level", "info", "--log-format", "json"];
        let cluster = Self(Server::start_in(directory, &[&common, flags].concat(), log.into()));
        for name in ["news-1", "ads"] {
            let settings = json!({"name": name, "dimension": 1, "metric": "l2"});
            cluster.send("root", "POST /v1/tables", settings).expect_status(201);
        }
        cluster
    }

    /// `call` is a method and a path.
    fn send(&self, token_name: &str, call: &str, body: Value) -> Reply {
        let (method, path) = call.split_once(' ').unwrap();
        let request = self.0.create_request(method.to_uppercase().parse().unwrap(), path);
        send_request(request.bearer_auth(format!("{token_name}-secret")).json(&body))
    }

    fn read_log(&self, message: &str) -> Vec<Value> {
        let log = std::fs::read_to_string(self.0.get_directory().join("log")).unwrap();
        assert!(!log.contains("-secret"), "{log}");
        let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines.filter(|line| line["message"].as_str().unwrap().starts_with(message)).collect()
    }
}

#[test]
fn no_documented_call_lets_a_token_reach_another_table() {
    let cluster = Cluster::start(&[]);
    let document = cluster.send("read", "GET /openapi.json", Value::Null).expect_status(200);
    let mut open_calls = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let send = |table| {
                let path = path.replace("{table}", table).replace("{alias}", table);
                // No call accepts this body, so none changes anything.
                cluster.send(
                    "admin",
                    &format!("{method} {}", path.replace("{key}", "k")),
                    json!([]),
                )
            };
            if ["ads", "%61ds"].iter().any(|it| send(it).status != 403) {
                open_calls.push(format!("{method} {path}"));
            } else if path.contains("{table}") {
                assert!(![403, 500].contains(&send("news-1").status), "{method} {path}");
            }
        }
    }
    open_calls.sort();
    let expected = [
        "get /healthz",
        "get /readyz",
        "get /v1/aliases",
        "get /v1/cluster",
        "get /v1/store/files",
        "get /v1/tables",
        "post /v1/tables",
    ];
    assert_eq!(open_calls, expected);

    let names = cluster.send("read", "GET /v1/tables", Value::Null).expect_status(200);
    assert_eq!(names, json!(["news-1"]));
    for name in ["ads", "ads-2"] {
        let reply = cluster.send("admin", "POST /v1/tables", json!({"name": name, "dimension": 1}));
        reply.expect_error(403, "permission_denied", "token \"admin\"");
    }
}

#[test]
fn alias_gives_no_access_to_its_table() {
    let cluster = Cluster::start(&[]);
    let set_alias = |token_name, alias, table: &str| {
        cluster
            .send(token_name, &format!("PUT /v1/aliases/{alias}"), json!({"table": table}))
            .status
    };
    let search = || cluster.send("read", "POST /v1/tables/news/search", json!({"vector": [1]}));
    let list_aliases =
        || cluster.send("read", "GET /v1/aliases", Value::Null).body["aliases"].take();
    assert_eq!(set_alias("admin", "news", "ads"), 403);
    assert_eq!(set_alias("write", "news", "news-1"), 403);
    assert_eq!(set_alias("root", "other", "news-1"), 200);
    let drop_table = || cluster.send("admin", "DELETE /v1/tables/news-1", json!({}));
    assert!(!drop_table().body.to_string().contains("other"));
    drop_table().expect_error(400, "invalid_argument", "has an alias");
    assert_eq!(set_alias("admin", "news", "news-1"), 200);
    drop_table().expect_error(400, "invalid_argument", "the alias \"news\"");
    search().expect_status(200);
    assert_eq!(list_aliases(), json!([{"alias": "news", "table": "news-1"}]));
    cluster.send("write", "POST /v1/tables/news/delete", json!({"ids": [1]})).expect_status(200);
    assert_eq!(cluster.read_log("audit").pop().unwrap()["table"], "news-1");

    assert_eq!(set_alias("root", "news", "ads"), 200);
    assert_eq!(list_aliases(), json!([]));
    assert_eq!(set_alias("admin", "news", "news-1"), 403);
    cluster.send("admin", "DELETE /v1/aliases/news", json!({})).expect_status(403);
    let calls = ["GET /v1/tables/news", "GET /v1/store/files?prefix=incoming/news&table=news"];
    for reply in
        calls.map(|call| cluster.send("admin", call, Value::Null)).into_iter().chain([search()])
    {
        assert!(!format!("{:?} {}", reply.headers, reply.body).contains("ads"));
        reply.expect_status(403);
    }
}

#[test]
fn activation_of_the_aliases_needs_a_token_for_all_tables() {
    let cluster = Cluster::start(&[]);
    cluster.send("root", "PUT /v1/aliases/a", json!({"table": "ads"})).expect_status(200);
    let activate = |token_name| {
        cluster.send(token_name, "POST /v1/tables/_aliases/activate", json!({})).status
    };
    assert_eq!(["suffix", "root"].map(activate), [403, 200]);
}

#[test]
fn each_access_level_includes_the_lower_ones() {
    let cluster = Cluster::start(&[]);
    let calls = [
        ("POST /v1/tables/news-1/search", json!({"vector": [1]}), [200, 200, 200]),
        ("POST /v1/tables/news-1/delete", json!({"ids": [1]}), [403, 200, 200]),
        ("POST /v1/tables/news-1/purge", json!({}), [403, 403, 200]),
        ("POST /v1/tables", json!({"name": "news-2", "dimension": 1}), [403, 403, 201]),
        ("DELETE /v1/tables/news-1", json!({}), [403, 403, 200]),
    ];
    for (call, body, expected) in calls {
        let send = |token_name| cluster.send(token_name, call, body.clone()).status;
        assert_eq!(["read", "write", "admin"].map(send), expected, "{call}");
    }
}

#[test]
fn token_names_only_files_below_its_paths() {
    let cluster = Cluster::start(&[]);
    let content = encode_parquet(&create_rows(0, &[vec![1.0]]));
    for directory in ["news", "news-ads"] {
        cluster.0.write_file(&format!("store/incoming/{directory}/a.parquet"), &content);
    }
    let register = |token_name, path| {
        cluster.send(token_name, "POST /v1/tables/news-1/files", json!({"paths": [path]}))
    };
    let list = |query| cluster.send("admin", &format!("GET /v1/store/files?{query}"), Value::Null);
    for path in
        ["incoming/news-ads/a.parquet", "incoming/news/../news-ads/a.parquet", "incoming", "."]
    {
        register("admin", path).expect_error(403, "permission_denied", "paths");
        list(format!("prefix={path}")).expect_status(403);
    }
    list("prefix=incoming/news&table=ads".to_owned()).expect_status(403);
    list("prefix=incoming/news&table=news-1".to_owned()).expect_status(200);
    register("write", "incoming/news/a.parquet").expect_status(403);
    register("admin", "./incoming//news/a.parquet").expect_status(200);

    for (directory, expected) in [("news/1", 200), ("ads", 403), ("news/../ads", 403)] {
        let body = json!({"to": cluster.0.get_directory().join("copies").join(directory)});
        cluster.send("admin", "POST /v1/tables/news-1/backup", body).expect_status(expected);
    }
    assert!(!cluster.0.get_directory().join("copies/ads").exists());
}

#[test]
fn symbolic_link_gives_no_access_outside_the_paths_of_a_token() {
    let cluster = Cluster::start(&[]);
    let content = encode_parquet(&create_rows(0, &[vec![1.0]]));
    for path in ["news/own/a.parquet", "ads/private.parquet"] {
        cluster.0.write_file(&format!("store/incoming/{path}"), &content);
    }
    cluster.0.write_file("copies/ads/marker", "");
    let links = [
        ("store/incoming/news/inner", "own"),
        ("store/incoming/news/own/notes.txt", "/absent"),
        ("store/incoming/news/file.parquet", "../ads/private.parquet"),
        ("store/incoming/news/lake", "../ads"),
        ("store/incoming/news/mixed/export.parquet", "../../ads/private.parquet"),
        ("copies/news/daily", "../ads"),
        ("copies/news/weekly/news-1", "../../ads"),
    ];
    for (link, target) in links {
        let link = cluster.0.get_directory().join(link);
        std::fs::create_dir_all(link.parent().unwrap()).unwrap();
        std::os::unix::fs::symlink(target, link).unwrap();
    }
    let register = |token_name, path: &str| {
        let body = json!({"paths": [format!("incoming/news/{path}")]});
        cluster.send(token_name, "POST /v1/tables/news-1/files", body)
    };
    let list = |path| {
        let call = format!("GET /v1/store/files?prefix=incoming/news/{path}");
        cluster.send("admin", &call, Value::Null)
    };
    let mut replies = Vec::from_iter(["file.parquet", "lake", "mixed"].map(list));
    replies.extend(["file.parquet", "lake/private.parquet"].map(|path| register("admin", path)));
    let source = json!({"delta": "incoming/news/lake"});
    replies.push(cluster.send("admin", "POST /v1/tables/news-1/sync", source));
    for name in ["daily", "weekly"] {
        let body = json!({"to": cluster.0.get_directory().join("copies/news").join(name)});
        replies.push(cluster.send("admin", "POST /v1/tables/news-1/backup", body));
    }
    replies.into_iter().for_each(|it| it.expect_error(403, "permission_denied", "symbolic link"));
    assert_eq!(cluster.0.get_directory().join("copies/ads").read_dir().unwrap().count(), 1);

    assert_eq!(list("inner").expect_status(200)["files"].as_array().unwrap().len(), 1);
    register("admin", "inner/a.parquet").expect_status(200);
    register("root", "file.parquet").expect_status(200);
}

#[test]
fn revoked_token_ends_its_stream() {
    let cluster = Cluster::start(&[]);
    let settings = json!({"name": "news-2", "dimension": 1024, "metric": "l2"});
    cluster.send("root", "POST /v1/tables", settings).expect_status(201);
    // The sockets cannot buffer that much.
    let rows = encode_parquet(&create_rows(0, &generate_vectors(1, 8000, 1024)));
    cluster.0.write_file("store/incoming/a.parquet", rows);
    let paths = json!({"paths": ["incoming/a.parquet"]});
    cluster.send("root", "POST /v1/tables/news-2/files", paths).expect_status(200);
    let [kept, revoked] = ["write-secret", "read-secret"].map(|token| {
        let request = cluster.0.create_request(Method::POST, "/v1/tables/news-2/scan");
        let request = request.header("accept", "application/vnd.apache.arrow.stream");
        let response = request.bearer_auth(token).json(&json!({"include_vectors": true})).send();
        response.unwrap().error_for_status().unwrap()
    });

    let entries = json!([create_entry("write", &["news-2"], "read")]);
    cluster.0.write_file("tokens.json", entries.to_string());
    wait_until("the token is revoked", || {
        cluster.send("read", "GET /v1/tables", Value::Null).status == 401
    });
    assert!(kept.bytes().unwrap().len() > 8000 * 1024 * 4);
    assert!(revoked.bytes().is_err());
}

#[test]
fn sync_reads_no_file_outside_the_paths_of_its_token() {
    let cluster = Cluster::start(&[]);
    let content = encode_parquet(&create_rows(0, &[vec![1.0]]));
    let foreign_file = cluster.0.write_file("store/incoming/ads/a.parquet", &content);
    let vector_type = json!({"type": "array", "elementType": "float", "containsNull": true});
    let fields = [("id", json!("long")), ("vector", vector_type)].map(
        |(name, field_type)| json!({"name": name, "type": field_type, "nullable": true, "metadata": {}}),
    );
    let actions = [
        json!({"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}),
        json!({"metaData": {
            "id": "1", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [],
            "schemaString": json!({"type": "struct", "fields": fields}).to_string(), "configuration": {},
        }}),
        json!({"add": {
            "path": format!("file://{}", foreign_file.display()), "size": content.len(),
            "partitionValues": {}, "modificationTime": 0, "dataChange": true,
        }}),
    ];
    let log = actions.map(|action| action.to_string()).join("\n");
    cluster.0.write_file(&format!("store/incoming/news/_delta_log/{:020}.json", 0), log);
    let sync = |token_name, location: &str| {
        cluster.send(token_name, "POST /v1/tables/news-1/sync", json!({"delta": location}))
    };
    sync("admin", "incoming/ads").expect_error(403, "permission_denied", "incoming/ads");
    sync("admin", "incoming/news").expect_error(403, "permission_denied", "incoming/ads/a.parquet");
    assert_eq!(sync("root", "incoming/news").expect_status(200)["added_file_count"], 1);
}

#[test]
fn token_file_is_reloaded_unless_it_is_invalid() {
    let cluster = Cluster::start(&[]);
    let get_status =
        |token_name| cluster.send(token_name, "GET /v1/tables/ads", Value::Null).status;
    cluster.0.write_file("tokens.json", "[{");
    wait_until("the node reports the file", || !cluster.read_log("cannot reload").is_empty());
    assert_eq!(["root", "new"].map(get_status), [200, 401]);

    cluster.0.write_file("tokens.json", json!([create_entry("new", &["ads"], "read")]).to_string());
    wait_until("the new token works", || get_status("new") == 200);
    assert_eq!(get_status("root"), 401);

    cluster.0.write_file("tokens.json", "[]");
    wait_until("the last token is revoked", || get_status("new") == 401);
    cluster.0.get("/v1/tables").expect_status(401);

    cluster.0.write_file("tokens.json", "{}");
    let output =
        cluster.0.run_command("serve --store store --token-file tokens.json --listen 127.0.0.1:0");
    expect_failure(output, 1, &["--token-file", "JSON array"]);
}

#[test]
fn log_names_the_token_of_each_destructive_call() {
    let cluster = Cluster::start(&[]);
    let calls = [
        ("write", "POST /v1/tables/news-1/delete", json!({"ids": [1]}), "news-1", "200"),
        ("admin", "POST /v1/tables/news-1/purge", json!({}), "news-1", "200"),
        ("admin", "DELETE /v1/tables/ads", json!({}), "ads", "403"),
        ("root", "DELETE /v1/tables/ads", json!({}), "ads", "200"),
        ("admin", "POST /v1/tables", json!({"name": "news-2", "dimension": 1}), "news-2", "201"),
        ("admin", "PUT /v1/aliases/news", json!({"table": "news-2"}), "news-2", "200"),
        ("admin", "POST /v1/tables", json!({"name": "ads", "dimension": 1}), "ads", "403"),
        ("admin", "PUT /v1/aliases/news", json!({"table": "ads"}), "ads", "403"),
    ];
    for (token_name, call, body, table, status) in calls {
        let reply = cluster.send(token_name, call, body);
        let line = cluster.read_log("audit").pop().unwrap();
        let request_id = reply.headers["x-request-id"].to_str().unwrap();
        let fields = ["token", "call", "table", "status", "request_id"].map(|name| &line[name]);
        assert_eq!(fields, [token_name, call, table, status, request_id]);
    }

    let mut stream = TcpStream::connect(cluster.0.url.trim_start_matches("http://")).unwrap();
    let headers = "authorization: Bearer write-secret\r\nx-request-id: cut\r\ncontent-length: 9";
    write!(stream, "POST /v1/tables/news-1/delete HTTP/1.1\r\n{headers}\r\n\r\n{{").unwrap();
    drop(stream);
    wait_until("the log has the call of the client that disconnected", || {
        cluster.read_log("audit").iter().any(|line| line["request_id"] == "cut")
    });
}

#[test]
fn slow_search_is_logged_with_its_request_id_and_stages() {
    let cluster = Cluster::start(&["--slow-search-ms", "0"]);
    let search = |table: &str, request_id: &str| {
        let request = cluster.0.create_request(Method::POST, &format!("/v1/tables/{table}/search"));
        let request = request.bearer_auth("root-secret").header("x-request-id", request_id);
        send_request(request.json(&json!({"vector": [1]})))
    };
    assert_eq!(search("news-1", "a \"1\"").headers["x-request-id"], "a \"1\"");
    let line = cluster.read_log("slow search").pop().unwrap();
    let fields =
        ["request_id", "table", "search_path", "query_class", "status"].map(|it| &line[it]);
    assert_eq!(fields, ["a \"1\"", "news-1", "exact", "none", "200"]);
    let stages = line["stage_ms"].as_str().unwrap();
    let parse_stage = |stage: &str| stage.split_once(':').unwrap().1.parse::<f64>().unwrap();
    let stage_sum: f64 = stages.split(',').map(parse_stage).sum();
    assert!(
        stages.contains("queue:")
            && (stage_sum - line["elapsed_ms"].as_f64().unwrap()).abs() < 0.01,
        "{line}"
    );

    let request_ids =
        ["ads", "absent"].map(|it| search(it, &"x".repeat(129)).headers["x-request-id"].clone());
    assert!(request_ids[0].len() == 16 && request_ids[0] != request_ids[1], "{request_ids:?}");
    search("ads", "2").expect_status(200);
    let metrics = cluster.send("root", "GET /metrics", Value::Null).expect_status(200);
    let lines = metrics.as_str().unwrap().lines();
    let mut counts =
        Vec::from_iter(lines.filter_map(|it| it.strip_prefix("vlake_table_search_seconds_count")));
    counts.sort();
    assert_eq!(counts, [r#"{table="ads"} 2"#, r#"{table="news-1"} 1"#]);

    let cluster = Cluster::start(&["--slow-search-ms", "3600000"]);
    cluster
        .send("read", "POST /v1/tables/news-1/search", json!({"vector": [1]}))
        .expect_status(200);
    assert_eq!(cluster.read_log("slow search"), [Value::Null; 0]);
}
