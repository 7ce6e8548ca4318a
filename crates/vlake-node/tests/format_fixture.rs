//! Every release must open the tables that release 0.1.0 wrote, in format version 1.
//!
//! `examples/write_format_fixture.rs` wrote them. The tests copy them into a store with a simulated
//! clock, so neither today's date nor the files' timestamps matter.

#[path = "format_fixture/activation.rs"]
mod activation;
#[path = "format_fixture/columns.rs"]
mod columns;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use vlake_api::{BatchSearchRequest, RowFormat, SearchRequest};
use vlake_catalog::Operation;
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Environment, RowId};
use vlake_index::Model;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{MemoryStore, Store};

const K: usize = 10;

#[derive(Deserialize)]
struct ExpectedTable {
    name: String,
    queries: Vec<Vec<f32>>,
    /// One of the first generation, and the newest.
    snapshots: [ExpectedSnapshot; 2],
}

#[derive(Deserialize)]
struct ExpectedSnapshot {
    snapshot: u64,
    generation: u64,
    /// The ids of the `K` nearest rows of each query, by brute force.
    results: Vec<Vec<Value>>,
}

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1")
}

fn read_expected_tables() -> Vec<ExpectedTable> {
    let content = fs::read(get_fixture_directory().join("expected.json")).unwrap();
    serde_json::from_slice(&content).unwrap()
}

async fn copy_store() -> Arc<MemoryStore> {
    copy_directory(get_fixture_directory().join("store")).await
}

async fn copy_directory(root: PathBuf) -> Arc<MemoryStore> {
    let store = MemoryStore::new();
    let mut paths = vec![root.clone()];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let object_path = path.strip_prefix(&root).unwrap().to_str().unwrap();
            store.put(object_path, fs::read(&path).unwrap().into()).await.unwrap();
        }
    }
    Arc::new(store)
}

async fn start_node(store: Arc<MemoryStore>, roles: &[Role]) -> Node {
    let environment = Environment::for_test(3);
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let options = NodeOptions::new("node:1", roles, 1 << 30);
    Node::start(environment, store, transport, options).await.unwrap()
}

async fn search_ids(node: &Node, table: &str, request: SearchRequest) -> Vec<Value> {
    let results = node.search(table, request).await.unwrap().results.into_iter();
    let format_id = |id| match id {
        RowId::Int64(id) => json!(id),
        RowId::String(id) => json!(id),
    };
    results.map(|result| format_id(result.id)).collect()
}

/// An exact search must return `expected`, and the index at least 95% of it.
async fn check_searches(
    node: &Node,
    table: &ExpectedTable,
    snapshot: Option<u64>,
    expected: &ExpectedSnapshot,
) {
    let mut hit_count = 0;
    for (query, expected_ids) in table.queries.iter().zip(&expected.results) {
        let request = SearchRequest { snapshot, ..SearchRequest::new(query.clone(), K) };
        let exact_request = SearchRequest { exact: true, ..request.clone() };
        assert_eq!(search_ids(node, &table.name, exact_request).await, *expected_ids);
        let ids = search_ids(node, &table.name, request).await;
        hit_count += expected_ids.iter().filter(|id| ids.contains(id)).count();
    }
    assert!(100 * hit_count >= 95 * K * table.queries.len(), "{}: {hit_count}", table.name);
}

async fn check_objects(node: &Node, table: &str) {
    assert_eq!(node.verify_table(table).await.unwrap().problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn stored_tables_are_verified_and_searched() {
    let store = copy_store().await;
    let node = start_node(store.clone(), &[Role::Query]).await;
    for table in read_expected_tables() {
        let head = node.get_catalog().open_table(&table.name).await.unwrap();
        let head = head.get_fresh_head().await.unwrap();
        let generation = head.get_generation().unwrap();
        assert_eq!(table.snapshots.each_ref().map(|it| it.generation), [1, generation.number]);
        assert!(generation.bases.len() > 1);
        let model = Model::decode(&store.get(&generation.model.path).await.unwrap()).unwrap();
        let has_projection = json!(model)["transform"]["scan_space"]["projection"].is_object();
        if table.name == "projected" {
            assert!(has_projection && generation.count_delta_rows() > 0);
        } else {
            assert!(!has_projection && generation.number == 2 && generation.deltas.len() > 1);
            assert!(head.get_tombstone_count() > 0 && head.get_uncovered_row_count() > 0);
            let deletion_vectors = head.get_deletion_vectors(0..head.get_covered_end()).await;
            assert!(!deletion_vectors.unwrap().is_empty());
        }

        check_objects(&node, &table.name).await;
        for expected in &table.snapshots {
            check_searches(&node, &table, Some(expected.snapshot), expected).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn stored_tables_are_filtered_before_their_rebuild() {
    let node = start_node(copy_store().await, &[Role::Query]).await;
    for ExpectedTable { name, queries, snapshots: [_, expected] } in read_expected_tables() {
        let (nearest_id, other_ids) = expected.results[0].split_first().unwrap();
        let filter = Some(format!("id != {nearest_id}").replace('"', "'"));
        let request = SearchRequest::new(queries[0].clone(), K - 1);
        let request = SearchRequest { filter: filter.clone(), ..request };
        assert_eq!(search_ids(&node, &name, request).await, other_ids);

        let batch = BatchSearchRequest { filter, ..BatchSearchRequest::new(queries, K) };
        let search_batch = async |exact| {
            let request = BatchSearchRequest { exact, ..batch.clone() };
            node.search_batch(&name, request).await.unwrap().results
        };
        assert_eq!(search_batch(false).await, search_batch(true).await);
    }
}

#[tokio::test(start_paused = true)]
async fn stored_tables_are_rebuilt_without_a_request_collected_and_appended_to() {
    let node = start_node(copy_store().await, &Role::ALL).await;
    for table in read_expected_tables() {
        let (name, expected) = (&table.name, &table.snapshots[1]);
        let retention_seconds = node.get_table_status(name).await.unwrap().retention_seconds;
        sleep(Duration::from_secs(retention_seconds + 10)).await;
        assert!(node.collect_garbage(name).await.unwrap().oldest_snapshot > expected.snapshot);
        let status = node.get_table_status(name).await.unwrap();
        assert_eq!((status.generation, status.tombstone_count), (Some(expected.generation + 1), 0));
        check_searches(&node, &table, None, expected).await;

        let id = if expected.results[0][0].is_string() { json!("new") } else { json!(-1) };
        let content = json!({"rows": [{"id": id, "vector": table.queries[0]}]}).to_string();
        node.append(name, RowFormat::Json, content.into(), None).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert_eq!(node.get_table_status(name).await.unwrap().uncovered_row_count, 0);
        let request = SearchRequest::new(table.queries[0].clone(), 1);
        assert_eq!(search_ids(&node, name, request).await, [id]);
        check_objects(&node, name).await;
    }
}

fn split_envelope(content: &[u8]) -> (&[u8], Format) {
    let (payload, trailer) = content.split_last_chunk::<TRAILER_SIZE_BYTES>().unwrap();
    let fields = trailer.as_chunks().0;
    (payload, Format { name: "", magic: fields[0], version: u32::from_le_bytes(fields[1]) })
}

#[tokio::test(start_paused = true)]
async fn every_stored_object_has_format_version_1() {
    let store = copy_store().await;
    let mut magics = BTreeSet::new();
    for table in read_expected_tables() {
        for object in store.list_all(&table.name).await.unwrap() {
            if !object.path.ends_with(".parquet") {
                let (_, format) = split_envelope(&store.get(&object.path).await.unwrap());
                assert_eq!(format.version, 1, "{}", object.path);
                magics.insert(String::from_utf8(format.magic.to_vec()).unwrap());
            }
        }
    }
    let expected = "VLBD VLCP VLDV VLFC VLFI VLKY VLMD VLMK VLOG VLPT VLSD VLSO";
    assert_eq!(Vec::from_iter(magics).join(" "), expected);
}

#[tokio::test(start_paused = true)]
async fn newer_format_version_is_named_in_the_error() {
    let table = read_expected_tables().remove(0);
    for pattern in ["/log/", ".checkpoint", ".model", ".base", ".delta"] {
        let store = copy_store().await;
        let objects = store.list_all(&table.name).await.unwrap().into_iter();
        for object in objects.filter(|object| object.path.contains(pattern)) {
            let content = store.get(&object.path).await.unwrap();
            let (payload, format) = split_envelope(&content);
            // A run's last envelope holds only its directory, whose start the test does not know.
            let is_valid = |start: &usize| format.open(&content[*start..]).is_ok();
            let start = (0..=payload.len()).find(is_valid).unwrap();
            let newer = Format { version: 99, ..format }.seal(payload[start..].to_vec());
            store.put(&object.path, [&payload[..start], &newer].concat().into()).await.unwrap();
        }
        let node = start_node(store, &[Role::Query]).await;
        let request = SearchRequest::new(table.queries[0].clone(), K);
        let message = node.search(&table.name, request).await.unwrap_err().to_string();
        let expected = "has format version 99, but this release reads version";
        assert!(message.contains(expected), "{pattern}: {message}");
        node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn columns_of_stored_files_are_read_and_an_index_node_records_their_names() {
    let store = copy_store().await;
    for roles in [&[Role::Query][..], &Role::ALL] {
        let node = start_node(store.clone(), roles).await;
        sleep(Duration::from_secs(1)).await;
        for table in read_expected_tables() {
            let search_column = async |name: &str| {
                let request = SearchRequest::new(table.queries[0].clone(), 1);
                let request = SearchRequest { columns: vec![name.to_owned()], ..request };
                let response =
                    node.search(&table.name, request).await.map_err(|error| error.kind());
                response.map(|it| {
                    it.results[0].columns.as_ref().unwrap().parse().unwrap()[name].clone()
                })
            };
            assert!(search_column("label").await.unwrap().is_u64());
            let is_recorded = roles.contains(&Role::Index);
            let expected = if is_recorded {
                Err(vlake_core::ErrorKind::InvalidArgument)
            } else {
                Ok(Value::Null)
            };
            assert_eq!(search_column("lable").await, expected);
        }
        node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn columns_are_not_recorded_while_a_file_is_absent() {
    let (store, table) = (copy_store().await, read_expected_tables().remove(0));
    let mut files = Vec::new();
    for object in store.list_all("").await.unwrap() {
        if object.path.ends_with(".parquet") {
            files.push((store.get(&object.path).await.unwrap(), object.path.clone()));
            store.delete(&object.path).await.unwrap();
        }
    }
    let node = start_node(store.clone(), &Role::ALL).await;
    sleep(Duration::from_secs(5)).await;
    for (content, path) in files {
        store.put(&path, content).await.unwrap();
    }
    sleep(Duration::from_secs(120)).await;
    let request = SearchRequest::new(table.queries[0].clone(), 1);
    let search_column = |name: &str| {
        node.search(
            &table.name,
            SearchRequest { columns: vec![name.to_owned()], ..request.clone() },
        )
    };
    search_column("label").await.unwrap();
    search_column("lable").await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn stored_tables_are_backed_up() {
    let (node, copy) = (start_node(copy_store().await, &[Role::Query]).await, MemoryStore::new());
    let copy = Arc::new(copy);
    for table in read_expected_tables() {
        let report = node.back_up_table(&table.name, copy.clone(), |_| Ok(())).await.unwrap();
        assert_eq!(report.damaged_paths, [""; 0]);
    }
    let node = start_node(copy, &[Role::Query]).await;
    for table in read_expected_tables() {
        check_objects(&node, &table.name).await;
        for expected in &table.snapshots {
            check_searches(&node, &table, Some(expected.snapshot), expected).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn build_of_an_earlier_release_is_replaced() {
    let (store, table) = (copy_store().await, read_expected_tables().remove(0));
    let (node, generation) =
        (start_node(store.clone(), &[Role::Ingest]).await, table.snapshots[1].generation);
    let handle = node.get_catalog().open_table(&table.name).await.unwrap();
    let parameters = Format { name: "", magic: *b"VLBP", version: 1 }.seal(vec![0; 16]);
    let operation = Operation::BeginBuild { replaced_generation: Some(generation), parameters };
    handle.commit(&handle.get_fresh_head().await.unwrap(), operation).await.unwrap();
    node.stop().await;

    let node = start_node(store, &Role::ALL).await;
    sleep(Duration::from_secs(60)).await;
    let status = node.get_table_status(&table.name).await.unwrap();
    assert_eq!((status.generation, status.rebuild_error), (Some(generation + 1), None));
}

#[tokio::test(start_paused = true)]
async fn columns_of_old_files_are_read_within_the_memory_for_writes() {
    let node = start_node(copy_store().await, &Role::ALL).await;
    let (_, budget) = node.get_write_resources();
    // Also the share for small requests.
    let reservations = Vec::from_iter(std::iter::from_fn(|| budget.try_reserve(1024)));
    let table = node.get_catalog().open_table(&read_expected_tables()[0].name).await.unwrap();
    let is_recorded =
        || table.get_cached_head().unwrap().get_columns().get_unrecorded_file_ids().is_empty();
    sleep(Duration::from_secs(70)).await;
    assert!(!is_recorded());
    drop(reservations);
    sleep(Duration::from_secs(70)).await;
    assert!(is_recorded());
}

#[tokio::test(start_paused = true)]
async fn query_node_commits_nothing_to_a_table_of_an_earlier_release() {
    // An index of format version 1 has no ground truth, so no node would measure it again.
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../python/tests/fixtures/format-2");
    let store = copy_directory(root.join("store")).await;
    let _earlier_node = activation::start_earlier_node(&store, activation::MEMBER_PATH).await;
    let list_entries = async || {
        let paths = store.list_all("").await.unwrap().into_iter().map(|object| object.path);
        Vec::from_iter(paths.filter(|path| path.contains("/log/")))
    };
    let expected = list_entries().await;
    let _node = start_node(store.clone(), &[Role::Query]).await;
    sleep(Duration::from_secs(700)).await;
    assert_eq!(list_entries().await, expected);
}

#[tokio::test(start_paused = true)]
async fn verify_on_a_query_node_commits_nothing_to_a_table_of_an_earlier_release() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../python/tests/fixtures/format-2");
    let mut changed_extensions = Vec::new();
    for extension in [".base", ".ids", ".checkpoint"] {
        let store = copy_directory(root.join("store")).await;
        let _earlier_node = activation::start_earlier_node(&store, activation::MEMBER_PATH).await;
        let node = start_node(store.clone(), &[Role::Query]).await;
        let snapshot = node.get_table_status("loaded").await.unwrap().snapshot;
        for object in store.list_all("loaded").await.unwrap() {
            if object.path.ends_with(extension) {
                store.delete(&object.path).await.unwrap();
            }
        }
        let problems = node.verify_table("loaded").await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains(extension)), "{extension}: {problems:?}");
        if node.get_table_status("loaded").await.unwrap().snapshot != snapshot {
            changed_extensions.push(extension);
        }
        node.stop().await;
    }
    assert_eq!(changed_extensions, [""; 0]);
}
