//! The client commands.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};
use vlake_workload::ndarray::Array2;
use vlake_workload::npy::write_array;

use crate::support::*;

fn format_lines(vectors: &[Vec<f32>]) -> String {
    let format_row = |(id, vector)| format!("{}\n", json!({"id": id, "vector": vector}));
    vectors.iter().enumerate().map(format_row).collect()
}

fn create_matrix(vectors: &[Vec<f32>]) -> Array2<f32> {
    Array2::from_shape_vec((vectors.len(), vectors[0].len()), vectors.concat()).unwrap()
}

/// The id and distance of every row of `table`, in the order of their distance from the origin.
fn list_rows(server: &Server, table: &str) -> Vec<(Value, Value)> {
    let response =
        server.run_json_command(&format!("search {table} --vector 0,0,0,0 -k 1000 --exact"));
    let results = response["results"].as_array().unwrap().iter();
    results.map(|result| (result["id"].clone(), result["distance"].clone())).collect()
}

#[test]
fn every_input_format_gives_the_same_table_whole_or_split() {
    let server = Server::start(&[]);
    let vectors = generate_vectors(3, 500, 4);
    let (matrix, lines) = (create_matrix(&vectors), format_lines(&vectors));
    server.write_file("rows.parquet", encode_parquet(&create_rows(0, &vectors)));
    server.write_file("rows.jsonl", &lines);
    let windows_lines = format!("\u{feff}{}", lines.replace('\n', "\r\n\r\n"));
    server.write_file("bom.jsonl", windows_lines.trim_end());
    server.write_file(
        "utf16.jsonl",
        windows_lines.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>(),
    );
    write_array(&server.get_directory().join("f32.npy"), &matrix).unwrap();
    let column_major = matrix.t().mapv(f64::from).as_standard_layout().into_owned().reversed_axes();
    write_array(&server.get_directory().join("fortran.npy"), &column_major).unwrap();

    let mut expected = None;
    for file in ["rows.parquet", "rows.jsonl", "bom.jsonl", "utf16.jsonl", "f32.npy", "fortran.npy"]
    {
        for batch_size in ["16MiB", "4KiB"] {
            let table = format!("{}-{batch_size}", file.replace('.', "-")).to_lowercase();
            server.run_json_command(&format!("create-table {table} --dimension 4 --metric l2"));
            let summary = server
                .run_json_command(&format!("ingest {table} {file} --batch-size {batch_size}"));
            assert_eq!(summary["row_count"], 500);
            assert_eq!(summary["commit_count"] == 1, batch_size == "16MiB", "{table}");
            let rows = list_rows(&server, &table);
            assert_eq!(&rows, expected.get_or_insert(rows.clone()), "{table}");
        }
    }
}

#[test]
fn invalid_row_late_in_a_split_input_is_named_and_nothing_is_committed() {
    let server = Server::start(&[]);
    server.create_table(4);
    let mut vectors = generate_vectors(4, 500, 4);
    let lines = format_lines(&vectors);
    vectors[450][2] = f32::NAN;
    server.write_file("rows.parquet", encode_parquet(&create_rows(0, &vectors)));
    write_array(&server.get_directory().join("rows.npy"), &create_matrix(&vectors)).unwrap();
    server.write_file("null.jsonl", format!("\n{}", format_lines(&vectors)));
    server.write_file("truncated.jsonl", &lines[..lines.len() - 5]);
    server.write_file("text.jsonl", r#"{"id": 1, "vector": [1, "n/a", 1, 1]}"#);
    server.write_file("rows.jsonl.gz", b"\x1f\x8b\x08\x00");
    server.write_file("rows.feather", "ARROW1\0\0");
    server.write_file("valid.jsonl", lines);
    let cases = [
        ("rows.parquet", "row 450"),
        ("rows.npy", "row 450"),
        ("null.jsonl", "line 452"),
        ("truncated.jsonl", "line 500"),
        ("text.jsonl", r#"line 1: vector value 1: invalid type: string "n/a""#),
        ("rows.jsonl.gz", "is compressed"),
        ("rows.feather", "is Arrow IPC"),
        ("absent.jsonl", "cannot read"),
        ("store", "has no Parquet file"),
    ];
    for (file, location) in cases {
        let output = server.run_command(&format!("ingest t valid.jsonl {file} --batch-size 4KiB"));
        expect_failure(output, 1, &[file, location]);
    }
    assert_eq!(server.get_status()["file_count"], 0);
}

#[test]
fn npy_rows_get_ids_that_the_user_chose() {
    let server = Server::start(&[]);
    server.run_json_command("create-table t --dimension 4 --metric l2 --id-type string");
    write_array(
        &server.get_directory().join("a.npy"),
        &create_matrix(&[vec![1.0; 4], vec![2.0; 4]]),
    )
    .unwrap();
    server.write_file("ids.txt", "x y\r\nz\r\n");
    server.run_json_command("ingest t a.npy --ids-file ids.txt");
    expect_failure(server.run_command("ingest t a.npy"), 1, &["--first-id"]);
    expect_failure(server.run_command("ingest t a.npy a.npy --ids-file ids.txt"), 1, &["2 ids"]);
    // The repeat of a key commits nothing more.
    for _ in 0..2 {
        server.run_json_command("ingest t a.npy --first-id -1 --idempotency-key first");
    }
    server.run_json_command("delete t z -1");
    assert_eq!(list_rows(&server, "t"), [(json!("x y"), json!(4.0)), (json!("0"), json!(16.0))]);
}

#[test]
fn ingest_takes_more_files_than_it_can_keep_open() {
    let server = Server::start(&[]);
    server.create_table(1);
    for id in 0..100 {
        server.write_file(&format!("{id}.jsonl"), json!({"id": id, "vector": [id]}).to_string());
    }
    let mut command = Command::new("/bin/sh");
    command.args(["-c", r#"ulimit -n 64 && "$0" ingest t *.jsonl"#, BINARY]);
    command.env_clear().env("VLAKE_URL", &server.url).current_dir(server.get_directory());
    assert!(command.status().unwrap().success());
    assert_eq!(server.get_status()["row_count"], 100);
}

#[test]
fn stopped_ingest_of_a_npy_file_resumes_with_the_flags_that_it_printed() {
    let server = Server::start(&["--allow-fault-injection"]);
    server.create_table(4);
    let matrix = create_matrix(&generate_vectors(7, 300, 4));
    write_array(&server.get_directory().join("a.npy"), &matrix).unwrap();
    let set_faults = |faults: Value| {
        send_request(server.create_request(Method::PUT, "/v1/node/faults").json(&faults))
            .expect_status(200)
    };
    let line = "ingest t a.npy --batch-size 1 --concurrency 1 --retry-seconds 0";
    // Keeps the command from finishing before the fault.
    server.run_json_command("set-latency s3");
    let output = std::thread::scope(|scope| {
        let ingest = scope.spawn(|| server.run_command(line));
        wait_until("a row is committed", || server.get_status()["row_count"] != 0);
        set_faults(json!({"store_error_rate": 1.0}));
        ingest.join().unwrap()
    });
    set_faults(json!({}));
    server.run_json_command("set-latency none");

    let message = String::from_utf8(output.stderr).unwrap();
    let flags = message.split("to resume, add ").nth(1).unwrap().split(':').next().unwrap();
    server.run_json_command(&format!("{line} {flags}"));
    assert_eq!(server.get_status()["row_count"], 300);
}

#[test]
fn ambiguous_string_id_in_a_file_is_refused() {
    let server = Server::start(&[]);
    server.run_json_command("create-table t --dimension 1 --id-type string");
    for line in ["b ", "b\rc", "b\tc", "\"b\""] {
        server.write_file("ids.txt", format!("a\n{line}\n"));
        expect_failure(
            server.run_command("delete t --ids-file ids.txt"),
            1,
            &["line 2", "ambiguous"],
        );
    }
    assert_eq!(server.get_status()["tombstone_count"], 0);
}

#[test]
fn ids_file_may_start_with_a_magic_number_and_be_a_concatenation() {
    let server = Server::start(&[]);
    server.run_json_command("create-table t --dimension 1 --id-type string");
    let ids = ["PARENT-001", "PAR1", "ARROW1", "a", "b", "c", "kept"];
    let rows = ids.map(|id| json!({"id": id, "vector": [1]}));
    server.post("/v1/tables/t/append", json!({"rows": rows})).expect_status(200);
    server.write_file("ids.txt", "\u{feff}a\u{feff}b\n");
    expect_failure(server.run_command("delete t --ids-file ids.txt"), 1, &["line 1", "ambiguous"]);
    for text in ["PARENT-001\n", "PAR1", "ARROW1\r\n", "\u{feff}a\r\n\u{feff}b\r\n\u{feff}\r\nc"] {
        server.write_file("ids.txt", text);
        server.run_json_command("delete t --ids-file ids.txt");
    }
    assert_eq!(server.search_ids(json!({"vector": [1]})), ["kept"]);
}

#[test]
fn every_query_format_gives_the_same_results() {
    let server = Server::start(&[]);
    server.create_table(4);
    let vectors = generate_vectors(8, 1500, 4);
    server.write_file("rows.parquet", encode_parquet(&create_rows(0, &vectors)));
    server.write_file("rows.jsonl", format_lines(&vectors));
    write_array(&server.get_directory().join("rows.npy"), &create_matrix(&vectors)).unwrap();
    server.run_json_command("ingest t rows.parquet");
    for file in ["rows.parquet", "rows.jsonl", "rows.npy"] {
        let response = server.run_json_command(&format!("search t --queries {file} -k 1"));
        let results = response["results"].as_array().unwrap().iter();
        assert!(results.map(|rows| rows[0]["id"].as_i64().unwrap()).eq(0..1500), "{file}");
    }
}

#[test]
fn add_files_stops_at_an_invalid_file_and_resumes() {
    let server = Server::start(&[]);
    server.create_table(4);
    let write_part = |index: i64| {
        let rows = create_rows(index * 10, &generate_vectors(index as u64, 10, 4));
        server.write_file(&format!("store/raw/day={index}/part.parquet"), encode_parquet(&rows));
    };
    (0..4).for_each(write_part);
    server.write_file("store/raw/_SUCCESS", "");
    server.write_file("store/raw/_temporary/part.parquet", "unfinished");
    server.write_file("store/raw/day=2/part.parquet", "truncated");
    let output = server.run_command("add-files t raw/ --batch-size 1 --concurrency 1");
    expect_failure(output, 1, &["raw/day=2/part.parquet", "2 of 4"]);

    write_part(2);
    let summary = server.run_json_command("add-files t raw");
    assert_eq!((&summary["file_count"], &summary["skipped_file_count"]), (&json!(2), &json!(2)));
    assert_eq!(list_rows(&server, "t").len(), 40);
    expect_failure(server.run_command("add-files t absent"), 1, &["absent"]);

    // The whole store also holds a data file of the table itself.
    let rows = create_rows(40, &generate_vectors(4, 10, 4));
    server.append_parquet(&rows).expect_status(200);
    server.write_file("store/top.parquet", encode_parquet(&rows));
    let summary = server.run_json_command("add-files t .");
    assert_eq!((&summary["file_count"], &summary["skipped_file_count"]), (&json!(1), &json!(4)));
}

#[test]
fn recall_and_verify_report_through_their_exit_codes() {
    let server = Server::start(&["--small-thresholds"]);
    server.create_table(4);
    let vectors = generate_vectors(5, 3000, 4);
    server.append_parquet(&create_rows(0, &vectors)).expect_status(200);
    assert!(server.run_json_command("rebuild t --wait")["generation"].is_u64());
    server.write_file("queries.jsonl", format_lines(&generate_vectors(6, 300, 4)));
    assert_eq!(server.run_json_command("recall t --queries queries.jsonl")["query_count"], 300);
    assert!(server.run_json_command("recall t")["recall"].as_f64().unwrap() <= 1.0);
    expect_failure(server.run_command("recall t --min-recall 1.01"), 4, &["below 1.01"]);
    expect_failure(server.run_command("recall t -k 1000"), 1, &["needs --queries"]);

    server.run_json_command("verify t");
    let file = server.run_json_command("files t")["files"][0]["path"].as_str().unwrap().to_owned();
    let path = server.get_directory().join("store").join(&file);
    let mut content = fs::read(&path).unwrap();
    content[30_000] ^= 1;
    fs::write(path, content).unwrap();
    let output = server.run_command("verify t");
    assert!(String::from_utf8_lossy(&output.stdout).contains(&file));
    expect_failure(output, 4, &["damaged"]);
}

#[test]
fn failed_check_has_its_exit_code_if_the_output_is_closed() {
    let server = Server::start(&[]);
    server.create_table(4);
    server.append_parquet(&create_rows(0, &generate_vectors(5, 100, 4))).expect_status(200);
    let get_exit_code = |line| {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut command = server.create_client_command(line);
        command.stdout(pipe.try_clone().unwrap()).stderr(pipe).status().unwrap().code()
    };
    assert_eq!(["verify t", "recall t"].map(get_exit_code), [Some(0); 2]);
    assert_eq!(get_exit_code("recall t --min-recall 1.01"), Some(4));
    fs::remove_file(find_file(&server.get_directory().join("store/t"), "parquet").unwrap())
        .unwrap();
    assert_eq!(get_exit_code("verify t"), Some(4));
}

#[test]
fn verify_reports_each_missing_object_once() {
    let server = Server::start(&["--small-thresholds"]);
    server.create_table(4);
    server.append_parquet(&create_rows(0, &generate_vectors(5, 3000, 4))).expect_status(200);
    server.build_index();
    // Without an index node, no rebuild replaces a missing index object.
    let verifier = server.start_peer(&["--roles", "ingest"]);
    drop(server);
    let hidden_path = verifier.get_directory().join("hidden");
    for extension in ["parquet", "base", "model"] {
        let path = find_file(&verifier.get_directory().join("store/t"), extension).unwrap();
        fs::rename(&path, &hidden_path).unwrap();
        let report = verifier.post("/v1/tables/t/verify", json!({})).expect_status(200);
        assert_eq!(report["problems"].as_array().unwrap().len(), 1, "{report}");
        // The command verifies in parts.
        let output = verifier.run_command("verify t");
        assert!(String::from_utf8_lossy(&output.stdout).contains(": 1 problems"), "{output:?}");
        fs::rename(&hidden_path, &path).unwrap();
    }
}

fn find_file(path: &Path, extension: &str) -> Option<PathBuf> {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.find_map(|entry| find_file(&entry.unwrap().path(), extension)),
        Err(_) => (path.extension()? == extension).then(|| path.to_owned()),
    }
}

#[test]
fn exit_code_tells_a_refusal_from_an_outage() {
    let mut server = Server::start(&[]);
    expect_failure(server.run_command("status absent"), 1, &["absent"]);
    expect_failure(server.run_command("search t"), 2, &["--vector"]);
    server.child.kill().unwrap();
    server.child.wait().unwrap();
    expect_failure(server.run_command("status --retry-seconds 0"), 3, &[&server.url]);
}
