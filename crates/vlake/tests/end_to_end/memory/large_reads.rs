//! Reads whose size follows from the table, and not from the request.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, StringArray};

use super::*;

const LONG_ID_SIZE_BYTES: usize = 16_000;

fn replace_ids(rows: &RecordBatch, ids: ArrayRef) -> RecordBatch {
    RecordBatch::try_from_iter([("id", ids), ("vector", rows.column(1).clone())]).unwrap()
}

fn create_string_table(server: &Server) {
    let settings = json!({"name": "t", "dimension": 4, "metric": "l2", "id_type": "string"});
    server.post("/v1/tables", settings).expect_status(201);
}

fn format_long_id(number: usize) -> String {
    format!("{number:>LONG_ID_SIZE_BYTES$}")
}

fn create_rows_with_long_ids(numbers: impl ExactSizeIterator<Item = usize>) -> RecordBatch {
    let rows = create_rows(0, &generate_vectors(0, numbers.len(), 4));
    replace_ids(&rows, Arc::new(StringArray::from_iter_values(numbers.map(format_long_id))))
}

fn start_reader(writer: &Server) -> Server {
    writer.start_peer(&["--memory-limit", &format!("{LIMIT_MIB}MiB"), "--standalone"])
}

#[test]
fn gets_of_one_id_with_many_rows_stay_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    writer.create_table(WIDE_DIMENSION);
    let rows = create_rows(0, &generate_vectors(0, 3000, WIDE_DIMENSION));
    let ids = Arc::new(Int64Array::from_value(7, rows.num_rows()));
    writer.append_parquet(&replace_ids(&rows, ids)).expect_status(200);
    let server = start_reader(&writer);
    let request = json!({"ids": [7, 7]});
    let start_get = || server.create_request(Method::POST, "/v1/tables/t/get").json(&request);
    let responses = [(); 4].map(|()| send_until_admitted(start_get));
    check_resident_set(&server, LIMIT_MIB);
    for response in responses {
        assert_eq!(response.json::<vlake_api::GetResponse>().unwrap().rows.len(), 3000);
    }
}

/// The first row of each id fits, and so does the second, but both together do not.
#[test]
fn get_of_repeated_ids_does_not_wait_for_its_own_memory() {
    const DIMENSION: usize = 1536;
    let writer = Server::start(&["--roles", "ingest"]);
    writer.create_table(DIMENSION);
    let vectors = generate_vectors(0, 500, DIMENSION);
    for start in (0..4000).step_by(500).flat_map(|start| [start; 2]) {
        writer.append_parquet(&create_rows(start, &vectors)).expect_status(200);
    }
    let arguments = ["--memory-limit", "256MiB", "--standalone", "--max-rebuild-row-rate", "1"];
    let server = writer.start_peer(&arguments);
    let mut reply = None;
    wait_until("the get is neither delayed nor refused as an overload", || {
        let request = json!({"ids": Vec::from_iter(0..4000)});
        !matches!(reply.insert(server.post("/v1/tables/t/get", request)).status, 429 | 503)
    });
    reply.unwrap().expect_error(413, "too_large", "repeated or long ids");
}

#[test]
fn get_of_one_long_id_with_many_rows_is_refused_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    create_string_table(&writer);
    for _ in 0..20 {
        writer.append_parquet(&create_rows_with_long_ids([7; 300].into_iter())).expect_status(200);
    }
    let server = start_reader(&writer);
    let mut reply = None;
    wait_until("the lookup ends within its deadline", || {
        let request = json!({"ids": [format_long_id(7)]});
        !matches!(reply.insert(server.post("/v1/tables/t/get", request)).status, 429 | 503)
    });
    check_resident_set(&server, LIMIT_MIB);
    reply.unwrap().expect_error(413, "too_large", "--memory-limit");
}

/// The file has twice the memory limit in ids.
#[test]
fn tombstone_resolution_with_long_ids_stays_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    create_string_table(&writer);
    writer.write_file("store/long.parquet", encode_parquet(&create_rows_with_long_ids(0..17_000)));
    let limit = format!("{LIMIT_MIB}MiB");
    let server = writer.start_peer(&["--memory-limit", &limit, "--max-rebuild-row-rate", "1"]);
    let files = json!({"paths": ["long.parquet"]});
    writer.post("/v1/tables/t/files?defer=true", files).expect_status(200);
    // The ids of one delete stay below the limit for tombstones.
    for start in (0..1000).step_by(50) {
        let request = json!({"ids": Vec::from_iter((start..start + 50).map(format_long_id))});
        wait_until("the delete is accepted", || {
            writer.post("/v1/tables/t/delete", request.clone()).status == 200
        });
    }
    check_resident_set(&server, LIMIT_MIB);
}

#[test]
fn searches_whose_long_ids_do_not_fit_are_refused_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    create_string_table(&writer);
    writer.append_parquet(&create_rows_with_long_ids(0..100)).expect_status(200);
    let server = start_reader(&writer);
    for is_exact in [false, true] {
        let send_batch = |count: usize| {
            let body = json!({"vectors": vec![[1, 2, 3, 4]; count], "k": 100, "exact": is_exact});
            server.post("/v1/tables/t/search-batch", body)
        };
        let reply = send_batch(120);
        check_resident_set(&server, LIMIT_MIB);
        reply.expect_error(413, "too_large", "--memory-limit");
        let results = send_batch(2).expect_status(200)["results"].take();
        assert_eq!(results[1].as_array().unwrap().len(), 100);
    }
}

/// One page could have all rows, whose ids take 48 MB.
#[test]
fn scan_of_long_ids_returns_all_rows_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    create_string_table(&writer);
    for start in (0..3000).step_by(500) {
        writer.append_parquet(&create_rows_with_long_ids(start..start + 500)).expect_status(200);
    }
    let server = writer.start_peer(&["--memory-limit", "256MiB", "--standalone"]);
    let scan_ids = || {
        let (mut cursor, mut row_count) = (json!("start"), 0);
        while !cursor.is_null() {
            let request = json!({"limit": 10_000, "cursor": cursor});
            let start_scan =
                || server.create_request(Method::POST, "/v1/tables/t/scan").json(&request);
            let page: vlake_api::ScanResponse = send_until_admitted(start_scan).json().unwrap();
            for row in page.rows {
                assert!(row.id == vlake_api::RowId::String(format_long_id(row_count).into()));
                row_count += 1;
            }
            cursor = json!(page.next_cursor);
        }
        assert_eq!(row_count, 3000);
    };
    std::thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(scan_ids))));
    check_resident_set(&server, 256);
}

fn start_writer_with_attributes() -> Server {
    let writer = Server::start(&["--roles", "ingest"]);
    let settings = json!({"name": "t", "dimension": 4, "attributes": ["year", "text"]});
    writer.post("/v1/tables", settings).expect_status(201);
    writer
}

fn append_rows_with_text(writer: &Server, row_count: usize, text_size_bytes: usize) {
    let create_row = |(id, vector)| json!({"id": id, "vector": vector, "year": 2020, "text": format!("{id:>text_size_bytes$}")});
    let rows = generate_vectors(0, row_count, 4).into_iter().enumerate().map(create_row);
    writer.post("/v1/tables/t/append", json!({"rows": Vec::from_iter(rows)})).expect_status(200);
}

#[test]
fn batches_that_return_attributes_of_rows_with_long_values_stay_within_the_limit() {
    let writer = start_writer_with_attributes();
    append_rows_with_text(&writer, 100, 64_000);
    let server = start_reader(&writer);
    for is_exact in [false, true] {
        let send_batch = |count: usize, k: usize, column: &str| {
            let vectors = vec![[1, 2, 3, 4]; count];
            let body = json!({"vectors": vectors, "k": k, "exact": is_exact, "columns": [column]});
            let reply = server.post("/v1/tables/t/search-batch", body);
            check_resident_set(&server, LIMIT_MIB);
            reply
        };
        assert_eq!(
            send_batch(40, 100, "year").expect_status(200)["results"][39][99]["columns"]["year"],
            2020
        );
        send_batch(40, 100, "text").expect_error(413, "too_large", "memory");
        send_batch(2, 10, "text").expect_status(200);
    }
}

#[test]
fn batch_that_returns_long_attributes_of_one_file_among_many_stays_within_the_limit() {
    let writer = start_writer_with_attributes();
    for file_index in 0..16 {
        let (row_count, text_size_bytes) = if file_index == 1 { (100, 64_000) } else { (1, 1) };
        append_rows_with_text(&writer, row_count, text_size_bytes);
    }
    let server = start_reader(&writer);
    let body = json!({"vectors": vec![[1, 2, 3, 4]; 40], "k": 100, "columns": ["year"]});
    let reply = server.post("/v1/tables/t/search-batch", body);
    check_resident_set(&server, LIMIT_MIB);
    assert_eq!(reply.expect_status(200)["results"][39][99]["columns"]["year"], 2020);
    let body = json!({"vectors": vec![[1, 2, 3, 4]; 40], "k": 100, "columns": ["text"]});
    let reply = server.post("/v1/tables/t/search-batch", body);
    check_resident_set(&server, LIMIT_MIB);
    reply.expect_error(413, "too_large", "memory");
}

/// The index exceeds the node's memory, so the search scans it in many batches.
#[test]
fn cold_search_that_returns_attributes_of_rows_with_long_values_stays_within_the_limit() {
    let writer = start_writer_with_attributes();
    for _ in 0..18 {
        append_rows_with_text(&writer, 250, 60_000);
    }
    writer.start_peer(&["--roles", "index"]).build_index();
    let server = start_reader(&writer);
    let request = json!({"vector": [1, 2, 3, 4], "k": 8, "columns": ["year"]});
    let path = "/v1/tables/t/search";
    let response = send_until_admitted(|| server.create_request(Method::POST, path).json(&request));
    check_resident_set(&server, LIMIT_MIB);
    let response: serde_json::Value = response.json().unwrap();
    assert_eq!(response["results"][7]["columns"]["year"], 2020);
}

#[test]
fn batch_that_returns_long_ids_of_one_file_among_many_stays_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    create_string_table(&writer);
    for file_index in 0..16 {
        let short_row = json!({"rows": [{"id": "a", "vector": [1, 2, 3, 4]}]});
        let reply = match file_index {
            1 => writer.append_parquet(&create_rows_with_long_ids(0..1000)),
            _ => writer.post("/v1/tables/t/append", short_row),
        };
        reply.expect_status(200);
    }
    let server = start_reader(&writer);
    // One pass holds the results of all vectors, which have 384 MB of ids.
    let request = json!({"vectors": vec![[1, 2, 3, 4]; 24], "k": 1000, "exact": true});
    wait_until("the batch is admitted", || {
        !matches!(server.post("/v1/tables/t/search-batch", request.clone()).status, 429 | 503)
    });
    check_resident_set(&server, LIMIT_MIB);
}

/// The estimates of the sizes of ids and attributes miss the second of 16 files.
#[test]
fn searches_return_the_long_values_of_one_file_among_many() {
    let server = Server::start(&["--roles", "ingest,query"]);
    let settings = json!({"name": "t", "dimension": 2, "metric": "l2", "id_type": "string", "attributes": ["year", "text"]});
    server.post("/v1/tables", settings).expect_status(201);
    let format_text = |number: usize| format!("{number:>60000}");
    for file_index in 0..16 {
        let create_row = |number: usize| match file_index {
            1 => {
                json!({"id": format_long_id(number), "vector": [number, 0], "year": number, "text": format_text(number)})
            }
            _ => {
                json!({"id": format!("{file_index}-{number}"), "vector": [1000 * (file_index + 1), number], "year": 0, "text": "a"})
            }
        };
        let rows = json!({"rows": Vec::from_iter((0..20).map(create_row))});
        server.post("/v1/tables/t/append", rows).expect_status(200);
    }
    let check_searches = || {
        for (group_by, is_exact) in [None, Some("id"), Some("text"), Some("year")]
            .into_iter()
            .flat_map(|name| [(name, false), (name, true)])
        {
            for columns in [&[][..], &["id"], &["year"], &["year", "text"]] {
                let request = json!({"vector": [0, 0], "k": 100, "columns": columns, "group_by": group_by, "exact": is_exact});
                // Each snapshot starts with its own estimates.
                server.post("/v1/tables/t/delete", json!({"ids": ["absent"]})).expect_status(200);
                let response = server.post("/v1/tables/t/search", request).expect_status(200);
                for (number, result) in
                    response["results"].as_array().unwrap()[..20].iter().enumerate()
                {
                    let expected = json!({"id": format_long_id(number), "year": number, "text": format_text(number)});
                    let case = format!("{group_by:?}, {is_exact}, {columns:?}, row {number}");
                    assert!(result["id"] == expected["id"], "{case}");
                    assert!(
                        columns.iter().all(|it| result["columns"][it] == expected[it]),
                        "{case}"
                    );
                }
            }
        }
    };
    check_searches();
    server.start_peer(&["--roles", "index"]).build_index();
    check_searches();
}

#[test]
fn filter_that_compares_a_long_literal_with_many_elements_stays_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    create_string_table(&writer);
    writer.append_parquet(&create_rows_with_long_ids(0..1)).expect_status(200);
    let server = start_reader(&writer);
    let filter = format!("'{}' NOT IN (id{})", "x".repeat(60_000), ",ID,id".repeat(900));
    assert_eq!(server.search_ids(json!({"vector": [1, 2, 3, 4], "filter": filter})).len(), 1);
    check_resident_set(&server, LIMIT_MIB);
}

#[test]
fn filters_that_compare_a_long_literal_with_many_attributes_stay_within_the_limit() {
    let server = Server::start(&["--memory-limit", "256MiB", "--threads", "2"]);
    let names = Vec::from_iter((0..64).map(|index| format!("text{index}")));
    let settings = json!({"name": "t", "dimension": 4, "attributes": names});
    server.post("/v1/tables", settings).expect_status(201);
    let mut row = json!({"id": 0, "vector": [1, 2, 3, 4]});
    names.iter().for_each(|name| row[name] = json!("a"));
    server.post("/v1/tables/t/append", json!({"rows": [row]})).expect_status(200);
    let literal = "x".repeat(255_000);
    let filter = format!("'{literal}' NOT IN ({})", names.join(","));
    for _ in 0..1000 {
        let ids = server.search_ids(json!({"vector": [1, 2, 3, 4], "filter": filter}));
        check_resident_set(&server, 256);
        assert_eq!(ids.len(), 1);
    }
}

#[test]
fn searches_of_many_earlier_snapshots_stay_within_the_limit() {
    let writer = Server::start(&["--roles", "ingest"]);
    writer.create_table(4);
    writer.append_parquet(&create_rows(0, &generate_vectors(0, 100, 4))).expect_status(200);
    let delete_ids = |ids: std::ops::Range<usize>| {
        let request = json!({"ids": Vec::from_iter(ids)});
        writer.post("/v1/tables/t/delete", request).expect_status(200)["snapshot"].take()
    };
    delete_ids(1000..501_000);
    let snapshots = Vec::from_iter((0..24).map(|id| delete_ids(id..id + 1)));
    let server = writer.start_peer(&["--memory-limit", "256MiB", "--standalone"]);
    // In this order, no snapshot shares its tombstones with one that was loaded before.
    for (index, snapshot) in snapshots.iter().enumerate().rev() {
        let request = json!({"vector": [1, 2, 3, 4], "k": 100, "snapshot": snapshot});
        let path = "/v1/tables/t/search";
        let response =
            send_until_admitted(|| server.create_request(Method::POST, path).json(&request));
        assert_eq!(response.json::<vlake_api::SearchResponse>().unwrap().results.len(), 99 - index);
    }
    check_resident_set(&server, 256);
}

/// The first generation has three clusters, and a slow rebuild leaves all later rows in its deltas.
#[test]
fn search_of_clusters_with_many_delta_rows_stays_within_the_limit() {
    const DIMENSION: usize = 128;
    let writer = Server::start(&["--max-rebuild-row-rate", "2000"]);
    writer.create_table(DIMENSION);
    for start in (0..125_000).step_by(5000) {
        let rows = create_rows(start, &generate_vectors(start as u64, 5000, DIMENSION));
        writer.append_parquet(&rows).expect_status(200);
        if start == 0 {
            writer.build_index();
        }
    }
    wait_until("deltas cover the rows", || writer.get_status()["uncovered_row_count"] == 0);
    let server = start_reader(&writer);
    drop(writer);
    let request = json!({"vector": generate_vectors(1, 1, DIMENSION)[0], "k": 1000});
    let path = "/v1/tables/t/search";
    send_until_admitted(|| server.create_request(Method::POST, path).json(&request));
    check_resident_set(&server, LIMIT_MIB);
}
