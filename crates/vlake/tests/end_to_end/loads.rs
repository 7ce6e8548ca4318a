//! `ingest` and `add-files` leave each row in the table exactly once, also after a fault.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::process::Stdio;
use std::sync::Arc;
use std::{fs, thread};

use arrow_array::{ArrayRef, Int64Array, NullArray, RecordBatch, StringArray};
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value, json};
use vlake_workload::ndarray::Array2;
use vlake_workload::npy::write_array;

use crate::support::*;

/// Files with equally many ids of one length have the same size.
fn encode_rows(ids: Range<i64>) -> Vec<u8> {
    let vectors = generate_vectors(ids.start as u64, ids.clone().count(), 4);
    encode_parquet(&create_rows(ids.start, &vectors))
}

fn format_lines(rows: impl Iterator<Item = Value>) -> String {
    rows.map(|row| format!("{row}\n")).collect()
}

fn list_ids(server: &Server) -> Vec<i64> {
    let ids = server.search_ids(json!({"vector": [0, 0, 0, 0], "k": 1000, "exact": true}));
    let mut ids: Vec<i64> = ids.iter().map(|id| id.as_i64().unwrap()).collect();
    ids.sort();
    ids
}

/// Kills `ingest` after its first commit. Returns the flags that it has printed.
fn kill_ingest(server: &Server, line: &str) -> String {
    // Keeps the command from finishing before the signal.
    server.run_json_command("set-latency s3");
    let mut child = server.create_client_command(line).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("a row is committed", || server.get_status()["row_count"] != 0);
    child.kill().unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), None);
    server.run_json_command("set-latency none");
    let message = String::from_utf8(output.stderr).unwrap();
    message[message.find("--idempotency-key").unwrap()..].trim().to_owned()
}

const SLOW_INGEST: &str = "ingest t rows.npy --batch-size 1 --concurrency 1";

fn start_server_with_matrix() -> Server {
    let server = Server::start(&["--allow-fault-injection"]);
    server.create_table(4);
    let matrix = Array2::from_shape_vec((200, 4), generate_vectors(1, 200, 4).concat()).unwrap();
    write_array(&server.get_directory().join("rows.npy"), &matrix).unwrap();
    server
}

#[test]
fn killed_ingest_resumes_with_the_same_command_and_a_complete_one_does_not() {
    let server = start_server_with_matrix();
    kill_ingest(&server, SLOW_INGEST);
    server.run_json_command(SLOW_INGEST);
    assert_eq!(list_ids(&server), Vec::from_iter(0..200));
    server.run_json_command(&format!("{SLOW_INGEST} --first-id 0"));
    assert_eq!(server.get_status()["row_count"], 400);
}

#[test]
fn killed_ingest_resumes_on_another_machine_with_the_flags_that_it_printed() {
    let server = start_server_with_matrix();
    let flags = kill_ingest(&server, SLOW_INGEST);
    assert!(!server.get_directory().join(".local").exists());
    server.run_json_command(&format!("{SLOW_INGEST} {flags}"));
    assert_eq!(list_ids(&server), Vec::from_iter(0..200));
}

#[test]
fn killed_ingest_does_not_resume_by_itself_after_a_delete() {
    let server = start_server_with_matrix();
    let flags = kill_ingest(&server, SLOW_INGEST);
    server.run_json_command("delete t 0");
    expect_failure(server.run_command(SLOW_INGEST), 1, &["rows were deleted"]);
    server.run_json_command(&format!("{SLOW_INGEST} {flags}"));
    assert_eq!(list_ids(&server), Vec::from_iter(1..200));
}

#[test]
fn killed_ingest_is_not_repeated_from_a_copy_whose_ids_have_shifted() {
    let server = start_server_with_matrix();
    kill_ingest(&server, &format!("{SLOW_INGEST} --first-id 0"));
    let directory = server.get_directory();
    fs::rename(directory.join("rows.npy"), directory.join("copy.npy")).unwrap();
    write_array(&directory.join("added.npy"), &Array2::<f32>::ones((1, 4))).unwrap();
    let output = server.run_command("ingest t added.npy copy.npy --first-id 0");
    expect_failure(output, 1, &["has changed since"]);
}

#[test]
fn killed_upsert_resumes_by_itself_only_without_a_delete() {
    let line = format!("{SLOW_INGEST} --upsert");
    let server = start_server_with_matrix();
    kill_ingest(&server, &line);
    server.run_json_command(&line);
    assert_eq!(server.get_status()["row_count"], 200);

    let server = start_server_with_matrix();
    let flags = kill_ingest(&server, &line);
    server.run_json_command("delete t 0");
    expect_failure(server.run_command(&format!("{line} --first-id 0")), 1, &["rows were deleted"]);
    server.run_json_command(&format!("{line} {flags}"));
    assert_eq!(list_ids(&server), Vec::from_iter(1..200));
}

#[test]
fn ingest_warns_if_the_id_of_its_state_directory_cannot_be_synced() {
    let server = start_server_with_matrix();
    let directory = server.get_directory().join(".local/state/vlake/loads");
    fs::create_dir_all(&directory).unwrap();
    // It accepts writes, but no `fsync`.
    std::os::unix::fs::symlink("/dev/null", directory.join(".id")).unwrap();
    expect_failure(server.run_command("ingest t rows.npy"), 0, &["warning", "cannot write"]);
}

#[test]
fn killed_ingest_is_not_repeated_with_more_files_or_other_batches() {
    let server = start_server_with_matrix();
    (0..100)
        .for_each(|id| _ = server.write_file(&format!("in/{id}.parquet"), encode_rows(id..id + 1)));
    let line = "ingest t in --concurrency 1";
    kill_ingest(&server, line);
    server.write_file("in/100.parquet", encode_rows(100..101));
    expect_failure(server.run_command(line), 1, &["has changed since", "--upsert"]);
    fs::rename(server.get_directory().join("in"), server.get_directory().join("moved")).unwrap();
    expect_failure(server.run_command("ingest t moved"), 1, &["has changed since"]);
    expect_failure(server.run_command("ingest t moved --upsert"), 1, &["--abort-load"]);
    server.run_json_command("ingest t moved --upsert --abort-load");
    assert_eq!(list_ids(&server), Vec::from_iter(0..101));
    // The upsert has completed the load.
    server.run_json_command("ingest t moved/0.parquet");

    let server = start_server_with_matrix();
    kill_ingest(&server, SLOW_INGEST);
    expect_failure(server.run_command("ingest t rows.npy --first-id 0"), 1, &["--batch-size"]);
    server.run_json_command(SLOW_INGEST);
    assert_eq!(list_ids(&server), Vec::from_iter(0..200));
}

#[test]
fn npy_load_without_a_commit_does_not_resume_over_the_ids_of_other_rows() {
    let (token, read_token) = ("write-token-0123456789", "read-token-0123456789");
    let server = Server::start(&["--token", token, "--read-token", read_token]);
    let run_command = |line: &str, token| server.run_command(&format!("{line} --token {token}"));
    assert!(run_command("create-table t --dimension 4", token).status.success());
    write_array(&server.get_directory().join("a.npy"), &Array2::<f32>::ones((1, 4))).unwrap();
    server.write_file("b.parquet", encode_rows(0..1));
    expect_failure(run_command("ingest t a.npy", read_token), 1, &["stopped after 0"]);
    assert!(run_command("ingest t b.parquet", token).status.success());
    expect_failure(run_command("ingest t a.npy", token), 1, &["1 rows already"]);
}

#[test]
fn add_files_infers_a_partition_attribute_over_all_its_commits() {
    let server = Server::start(&[]);
    server.run_json_command("create-table t --dimension 4 --metric l2 --attributes month");
    for (id, partition) in (0..).zip(["2023/month=11", "2023/month=12", "2024/month=01"]) {
        server
            .write_file(&format!("store/raw/year={partition}/a.parquet"), encode_rows(id..id + 1));
    }
    let result = server.run_json_command("add-files t raw --batch-size 1 --concurrency 1");
    assert_eq!(result["row_count"], 3);
    assert_eq!(server.get_status()["attribute_types"]["month"], "string");
    assert_eq!(list_ids(&server), [0, 1, 2]);
}

#[test]
fn backup_that_outlasts_the_timeout_reports_its_first_attempt() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mock_node = thread::spawn(move || {
        let accept_request = || {
            let (stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            stream
        };
        let send_report = |mut stream: &TcpStream, object_count: u64| {
            let body = json!({
                "snapshot": 1, "oldest_snapshot": 1, "damaged_paths": [],
                "copied_object_count": object_count, "copied_size_bytes": object_count,
            })
            .to_string();
            let head = format!("connection: close\r\ncontent-length: {}", body.len());
            write!(stream, "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}").ok();
        };
        let (first, probe) = (accept_request(), accept_request());
        send_report(&probe, 0);
        let repeat = accept_request();
        send_report(&repeat, 0);
        send_report(&first, 7);
        [first, probe, repeat]
    });
    let arguments = ["backup", "t", "--to=/copy", "--json", "--url", &url, "--timeout-seconds=2"];
    let output = create_command(&arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["copied_object_count"], 7);
    mock_node.join().unwrap();
}

#[test]
fn npy_rows_are_not_numbered_over_pending_rows_or_those_of_another_file() {
    let server = Server::start(&["--roles", "query,ingest"]);
    server.create_table(4);
    write_array(&server.get_directory().join("a.npy"), &Array2::<f32>::ones((1, 4))).unwrap();
    server.write_file("a.parquet", encode_rows(0..1));
    expect_failure(server.run_command("ingest t a.parquet a.npy"), 1, &["--first-id"]);
    let rows = json!({"rows": [{"id": 0, "vector": [1, 1, 1, 1]}]});
    server.post("/v1/tables/t/append?defer=true", rows).expect_status(200);
    expect_failure(server.run_command("ingest t a.npy"), 1, &["--first-id"]);
    assert_eq!(server.get_status()["row_count"], 0);
}

#[test]
fn invalid_attribute_value_or_repeated_upsert_id_is_named_and_nothing_is_committed() {
    let server = Server::start(&[]);
    server.run_json_command(
        "create-table t --dimension 4 --attributes year,title --attribute-types year=integer",
    );
    let write_lines = |path, name: &str, value: Value| {
        let create_row = |id| {
            let mut row = json!({"id": id, "vector": [1, 2, 3, 4], "year": 2020, "title": 7});
            if id == 450 {
                row[name] = value.clone();
            }
            row
        };
        server.write_file(path, format!("\n{}", format_lines((0..500).map(create_row))));
    };
    write_lines("declared.jsonl", "year", json!("n/a"));
    write_lines("inferred.jsonl", "title", json!(1.5));
    write_lines("repeated.jsonl", "id", json!(449));
    let rows = create_rows(0, &generate_vectors(1, 500, 4));
    let write_column = |path, name, column: ArrayRef| {
        let mut columns = vec![("vector", rows.column(1).clone()), (name, column)];
        columns.extend((name != "id").then(|| ("id", rows.column(0).clone())));
        server.write_file(path, encode_parquet(&RecordBatch::try_from_iter(columns).unwrap()));
    };
    let years = StringArray::from_iter((0..500).map(|row| (row == 450).then_some("n/a")));
    write_column("declared.parquet", "year", Arc::new(years));
    let ids = Int64Array::from_iter_values((0..500).map(|row| row - i64::from(row == 450)));
    write_column("repeated.parquet", "id", Arc::new(ids));
    for (file, location) in [
        ("declared.jsonl", "line 452: attribute \"year\""),
        ("inferred.jsonl", "line 452: attribute \"title\""),
        ("repeated.jsonl", "line 452: its id is in line 451"),
        ("declared.parquet", "row 450: attribute \"year\""),
        ("repeated.parquet", "row 450: its id is in row 449"),
    ] {
        let output = server.run_command(&format!("ingest t {file} --upsert --batch-size 4KiB"));
        expect_failure(output, 1, &[file, location]);
    }
    assert_eq!(server.get_status()["file_count"], 0);
}

#[test]
fn concatenated_parquet_files_are_refused() {
    let server = Server::start(&[]);
    server.create_table(4);
    let content = [encode_rows(100..600), encode_rows(100..600)].concat();
    server.write_file("store/both.parquet", &content);
    for line in [
        "ingest t store/both.parquet",
        "ingest t store/both.parquet --batch-size 4KiB",
        "add-files t both.parquet",
    ] {
        expect_failure(server.run_command(line), 1, &["concatenation"]);
    }
    let request = server.create_request(Method::POST, "/v1/tables/t/append");
    let request = request.header("content-type", "application/vnd.apache.parquet");
    send_request(request.body(content)).expect_error(400, "invalid_argument", "concatenation");
}

#[test]
fn vector_column_of_the_type_null_is_skipped() {
    let server = Server::start(&[]);
    server.create_table(4);
    let columns: [(_, ArrayRef); 2] =
        [("id", Arc::new(Int64Array::from(vec![8, 9]))), ("vector", Arc::new(NullArray::new(2)))];
    let columns = columns.map(|(name, column)| (name, column, true));
    let rows = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
    server.write_file("store/raw/a.parquet", encode_parquet(&rows));
    server.write_file("store/raw/b.parquet", encode_rows(1..2));
    expect_failure(server.run_command("ingest t store/raw"), 1, &["row 0", "null"]);
    for line in ["ingest t store/raw --upsert", "add-files t raw"] {
        let summary = server.run_json_command(&format!("{line} --skip-null-vectors"));
        assert_eq!(summary["row_count"], 1);
    }
    server.build_index();
    server.run_json_command("verify t");
    assert_eq!(list_ids(&server), [1, 1]);
}

#[test]
fn replacement_registers_a_rewritten_file_under_every_spelling() {
    for prefix in ["raw", "./raw/a.parquet", "."] {
        for (new_ids, is_compaction) in [(10..30, true), (10..30, false), (30..40, false)] {
            let server = Server::start(&[]);
            server.create_table(4);
            let old_path = server.write_file("store/raw/a.parquet", encode_rows(10..20));
            server.write_file("store/raw/b.parquet", encode_rows(20..30));
            server.run_json_command("add-files t raw");
            let old_vectors = [10, 20].map(|seed| generate_vectors(seed, 10, 4)).concat();
            let content = match is_compaction {
                true => encode_parquet(&create_rows(10, &old_vectors)),
                false => encode_rows(new_ids.clone()),
            };
            let has_same_size = content.len() as u64 == old_path.metadata().unwrap().len();
            assert_eq!(has_same_size, new_ids.start == 30);
            fs::write(old_path, content).unwrap();
            expect_failure(server.run_command("add-files t raw"), 1, &["raw/a.parquet", "changed"]);
            let line =
                format!("add-files t {prefix} --remove raw//a.parquet --remove raw/b.parquet");
            if !is_compaction && !prefix.ends_with(".parquet") {
                // The new file lacks the rows of the unchanged one, which an export may have kept.
                expect_failure(server.run_command(&line), 1, &["raw/b.parquet", "unchanged"]);
                fs::remove_file(server.get_directory().join("store/raw/b.parquet")).unwrap();
            }
            assert_eq!(server.run_json_command(&line)["file_count"], 1);
            assert_eq!(list_ids(&server), Vec::from_iter(new_ids));
        }
    }
}

#[test]
fn directory_does_not_register_replaced_files_again() {
    assert_replaced_files_are_not_registered_again(&generate_vectors(1, 3, 4)[2..]);
}

#[test]
#[should_panic(expected = "may lack rows")]
fn directory_replacement_may_change_a_vector_beside_its_input() {
    assert_replaced_files_are_not_registered_again(&generate_vectors(3, 1, 4));
}

/// `old_vector` is that of id 3 before the replacement.
fn assert_replaced_files_are_not_registered_again(old_vector: &[Vec<f32>]) {
    let server = Server::start(&[]);
    server.create_table(4);
    server.write_file("store/raw/a.parquet", encode_rows(1..3));
    let last_row = create_rows(3, old_vector);
    server.write_file("store/raw/b.parquet", encode_parquet(&last_row));
    server.run_json_command("add-files t raw");
    server.run_json_command("delete t 2");
    server.write_file("store/raw/c.parquet", encode_rows(1..4));
    server.run_json_command("add-files t raw --remove raw/a.parquet --remove raw/b.parquet");
    server.write_file("store/raw/d.parquet", encode_rows(4..5));
    server.run_json_command("add-files t raw");
    assert_eq!(list_ids(&server), [1, 3, 4]);
    // An export with the same content would leave the same directory.
    let output = server.run_command("add-files t raw --remove raw/d.parquet");
    expect_failure(output, 1, &["raw/d.parquet", "unchanged"]);
    assert_eq!(list_ids(&server), [1, 3, 4]);
    server.run_json_command("add-files t --remove raw/d.parquet");
    assert_eq!(list_ids(&server), [1, 3]);
    // A new file of the same name and size, and a removed file that is named.
    server.write_file("store/raw/b.parquet", encode_rows(5..6));
    server.run_json_command("add-files t raw/d.parquet raw");
    assert_eq!(list_ids(&server), [1, 3, 4, 5]);
}

#[test]
fn directory_with_a_file_that_cannot_be_listed_is_refused() {
    let server = Server::start(&[]);
    server.create_table(4);
    let root = server.write_file("store/raw/a.parquet", encode_rows(1..2)).with_file_name("");
    for name in [&b"city=K\xf6ln"[..], b"city=Kiel\r"] {
        let directory = root.join(OsStr::from_bytes(name));
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("b.parquet"), encode_rows(2..3)).unwrap();
        expect_failure(server.run_command("add-files t raw"), 1, &["city=K", "rename"]);
        fs::remove_file(directory.join("b.parquet")).unwrap();
    }
    for name in ["b.parquet", "city=Ulm"] {
        std::os::unix::fs::symlink("absent", root.join(name)).unwrap();
        expect_failure(server.run_command("add-files t raw"), 1, &[name, "symbolic link"]);
        fs::remove_file(root.join(name)).unwrap();
    }
    assert_eq!(server.run_json_command("add-files t raw")["file_count"], 1);
}

#[test]
fn command_gives_up_on_a_paused_node() {
    let server = Server::start(&[]);
    send_signal(server.child.id(), Signal::STOP);
    expect_failure(server.run_command("status --timeout-seconds 1"), 3, &["timed out"]);
}

/// Serves one connection for each of `responses`, and holds it open if that is `None`. Returns the URL.
fn start_mock_node(responses: Vec<Option<&'static str>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (stream, response) in listener.incoming().zip(responses) {
            let mut stream = stream.unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            match response {
                Some(head) => {
                    let rest = "connection: close\r\ncontent-length: 2\r\n\r\n{}";
                    write!(stream, "HTTP/1.1 {head}\r\n{rest}").unwrap()
                }
                None => drop(stream.read(&mut [0])),
            }
        }
    });
    url
}

#[test]
fn stalled_request_is_sent_again_and_a_redirect_to_a_get_is_no_success() {
    let success = Some("200 OK");
    for (responses, exit_code) in [
        (vec![None, success, success], 0),
        (vec![Some("303 See Other\r\nlocation: /"), success], 1),
    ] {
        let url = start_mock_node(responses);
        let arguments =
            ["drop-table", "t", "--url", &url, "--timeout-seconds=2", "--retry-seconds=0"];
        let output = create_command(&arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    }
}
