//! Clients that send their requests, or read their responses, slowly.

use serde_json::Value;

use super::*;

/// From this limit on, the node uses transparent huge pages if the kernel offers them.
const HUGE_PAGE_LIMIT_MIB: usize = 2048;

#[test]
fn slow_upload_allocates_only_the_memory_of_its_received_bytes() {
    let server = Server::start(&["--memory-limit", &format!("{HUGE_PAGE_LIMIT_MIB}MiB")]);
    server.create_table(4);
    let (initial_kib, content) = (read_peak_kib(&server), create_append_body(0, 4_000_000));
    let (head, tail) = content.split_at(6000);
    let mut uploads = Vec::new();
    // The declared sizes of one round fit in the budget, and all together are five times as large.
    for _ in 0..20 {
        uploads.extend((0..20).map(|_| start_request(&server, "append", content.len(), head)));
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
    let growth_kib = read_peak_kib(&server) - initial_kib;
    assert!(growth_kib < 400 << 10, "400 uploads of 6,000 bytes took {growth_kib} KiB");
    uploads[0].write_all(tail).unwrap();
    assert_eq!(read_status_line(&mut uploads[0]), "HTTP/1.1 200");
}

#[test]
fn slow_delete_holds_no_memory_for_its_parsing() {
    let server = start_small_node();
    let body = json!({"ids": Vec::from_iter(1_000_000..1_130_000)}).to_string();
    let (head, tail) = body.as_bytes().split_at(1_000_000);
    let mut delete = start_request(&server, "delete", body.len(), head);
    for _ in 0..3 {
        let start_append = || server.create_request(Method::POST, "/v1/tables/t/append");
        send_until_admitted(|| start_append().body(create_append_body(0, 8_000_000)));
    }
    delete.write_all(tail).unwrap();
    assert_eq!(read_status_line(&mut delete), "HTTP/1.1 200");
}

#[test]
fn slow_reader_of_rows_blocks_no_other_client_and_gets_the_rows_of_its_snapshot() {
    let [writer, server] = start_small_reader(3000);
    let request = json!({"ids": Vec::from_iter(0..3000), "columns": ["title"]});
    let start_get = || server.create_request(Method::POST, "/v1/tables/t/get").json(&request);
    let expected = send_request(start_get()).expect_status(200);
    let slow_get = send_until_admitted(start_get);
    let batch = json!({"vectors": vec![vec![1; WIDE_DIMENSION]; 2], "k": 1000});
    // Both calls need the memory that the rows of the first one took.
    let path = "/v1/tables/t/search-batch";
    send_until_admitted(|| server.create_request(Method::POST, path).json(&batch));
    assert!(send_until_admitted(start_get).json::<Value>().unwrap() == expected);
    writer.post("/v1/tables/t/delete", json!({"ids": [2999]})).expect_status(200);
    assert!(slow_get.json::<Value>().unwrap() == expected);
    check_resident_set(&server, LIMIT_MIB);
}

#[test]
fn slow_reader_of_a_sample_blocks_no_other_client() {
    let [_writer, server] = start_small_reader(100);
    let path = "/v1/tables/t/sample?limit=1000";
    let slow_sample = server.create_request(Method::GET, path).send().unwrap();
    send_until_admitted(|| server.create_request(Method::GET, path));
    let vectors = generate_vectors(0, 100, WIDE_DIMENSION);
    let sample: vlake_api::Sample = slow_sample.json().unwrap();
    assert_eq!(sample.rows.len(), 1000);
    assert!(sample.rows.iter().all(|row| row.vector.values == vectors[row.row as usize]));
}

#[test]
fn slow_readers_of_arrow_pages_block_no_other_client_and_get_the_same_rows() {
    let writer = Server::start(&["--roles", "ingest"]);
    let settings = json!({"name": "t", "dimension": 4, "attributes": ["text"]});
    writer.post("/v1/tables", settings).expect_status(201);
    let create_row = |id: usize| {
        let (text, tags) =
            (format!("{id:>400}"), (!id.is_multiple_of(3)).then(|| vec![id; id % 7]));
        json!({"id": id, "vector": [1, 2, 3, id], "text": text, "tags": tags, "body": text.repeat(8)})
    };
    let rows = json!({"rows": Vec::from_iter((0..10_000).map(create_row))});
    writer.post("/v1/tables/t/append", rows).expect_status(200);
    let server = writer.start_peer(&["--memory-limit", "1GiB", "--standalone"]);
    for columns in [json!(["text"]), json!(["*"])] {
        let request = json!({"columns": columns, "include_vectors": true, "limit": 10_000});
        let start_scan = || {
            let scan = server.create_request(Method::POST, "/v1/tables/t/scan").json(&request);
            scan.header("accept", "application/vnd.apache.arrow.stream")
        };
        let expected = send_until_admitted(start_scan).bytes().unwrap();
        // The pages of all would exceed each budget.
        let slow_scans = [(); 8].map(|()| send_until_admitted(start_scan));
        let get = json!({"ids": Vec::from_iter(0..10_000)});
        let start_get = || server.create_request(Method::POST, "/v1/tables/t/get").json(&get);
        send_until_admitted(start_get);
        let read_table = |content: &[u8]| {
            let reader = arrow_ipc::reader::StreamReader::try_new(content, None).unwrap();
            Vec::from_iter(reader.map(Result::unwrap))
        };
        for scan in slow_scans {
            assert!(read_table(&scan.bytes().unwrap()) == read_table(&expected));
        }
    }
}
