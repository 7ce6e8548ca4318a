//! Updates and deletes by filter beside deferred writes, compactions and purges, and on many files.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{GetRequest, PurgeRequest, RowFormat};
use vlake_cluster::Role;
use vlake_core::RowId;
use vlake_node::{ChangeOptions, NodeOptions};
use vlake_storage::{Fault, RequestKind, Store};
use vlake_table::WriteOptions;

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);

async fn update_rows(node: &TestNode, request: Value) -> u64 {
    let request = serde_json::from_str(&request.to_string()).unwrap();
    node.node.update_rows(TABLE, request, ChangeOptions::default()).await.unwrap().row_count
}

async fn mark_all_rows(node: &TestNode) -> u64 {
    update_rows(node, json!({"filter": "true", "values": {"mark": 1}})).await
}

/// The values of `column` in the rows of `id`, in their order.
async fn read_values(node: &TestNode, id: i64, column: &str) -> Vec<Value> {
    let request =
        GetRequest { columns: vec![column.to_owned()], ..GetRequest::new(vec![RowId::Int64(id)]) };
    let rows = node.node.get_rows(TABLE, request).await.unwrap().rows;
    rows.into_iter().map(|row| row.columns.unwrap().parse().unwrap()[column].clone()).collect()
}

/// Each of `rows` is an id and the value of `column`, which also decides its vector.
fn encode_versions(column: &str, rows: &[(i64, i64)]) -> Bytes {
    let create_row = |&(id, version): &(i64, i64)| json!({"id": id, "vector": create_vector(version), "version": version, column: version});
    json!({"rows": Vec::from_iter(rows.iter().map(create_row))}).to_string().into()
}

async fn export_versions(node: &TestNode, path: &str, rows: &[(i64, i64)]) {
    node.write_encoded_export(path, encode_versions("version", rows)).await;
}

/// Runs `interference` while `mark_all_rows` is held at the put of its copies, on a node of its own.
async fn mark_all_rows_during(node: &TestNode, interference: impl Future<Output = ()>) {
    let updater = node.store.create_handle().start_node_with(&[Role::Ingest], 3, true).await;
    let resumption = sleep(10 * SECOND).boxed().shared();
    updater.store.0.set_fault_hook(move |request| {
        let is_held = request.kind == RequestKind::Put && request.path.ends_with(".parquet");
        is_held.then(|| Fault::Hold(resumption.clone().boxed()))
    });
    let interfere = async {
        sleep(SECOND).await;
        timeout(8 * SECOND, interference).await.unwrap();
    };
    tokio::join!(mark_all_rows(&updater), interfere);
    updater.node.stop().await;
}

/// A node with 200 indexed rows, each of whose further rebuilds takes 5 s.
async fn start_node_with_slow_rebuilds() -> TestNode {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..200).await;
    node.rebuild_index().await;
    node.store.0.set_fault_hook(|request| {
        let is_held = request.content.is_some() && request.path.ends_with(".model");
        is_held.then(|| Fault::Hold(sleep(5 * SECOND).boxed()))
    });
    node
}

async fn append_deferred_rows(node: &TestNode, ids: Range<i64>) {
    let options = WriteOptions { is_deferred: true, ..WriteOptions::default() };
    node.node.append(TABLE, RowFormat::Json, encode_rows(ids), options).await.unwrap();
}

/// An open bug: see journal/bugs/updates/row-change-waits-for-rebuild.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the delete waits for the rebuild")]
async fn delete_by_filter_of_a_deferred_row_does_not_wait_for_the_rebuild() {
    let node = start_node_with_slow_rebuilds().await;
    append_deferred_rows(&node, 200..300).await;
    let delete = node.node.delete_matching_rows(TABLE, "id = 201".into(), ChangeOptions::default());
    let response = timeout(3 * SECOND, delete).await.expect("the delete waits for the rebuild");
    assert_eq!(response.unwrap().row_count, Some(1));
}

#[tokio::test(start_paused = true)]
async fn without_an_index_node_a_dry_run_commits_nothing_and_a_delete_does_not_wait() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    append_deferred_rows(&node, 0..10).await;
    let snapshot = node.get_status().await.snapshot;
    let delete_row = async |is_dry_run| {
        let options = ChangeOptions { is_dry_run, ..ChangeOptions::default() };
        let delete = node.node.delete_matching_rows(TABLE, "id = 2".into(), options);
        timeout(3 * SECOND, delete).await.unwrap().unwrap()
    };
    assert_eq!(delete_row(true).await.filter_snapshot, Some(snapshot));
    let status = node.get_status().await;
    assert_eq!((status.snapshot, status.pending_row_count), (snapshot, 10));
    assert_eq!(delete_row(false).await.row_count, Some(1));
}

#[tokio::test(start_paused = true)]
async fn row_change_reaches_the_rows_of_an_earlier_deferred_append() {
    let node = start_node_with_slow_rebuilds().await;
    let delete_row = async |id: i64, is_dry_run| {
        let options = ChangeOptions { is_dry_run, ..ChangeOptions::default() };
        let response = node.node.delete_matching_rows(TABLE, format!("id = {id}"), options).await;
        response.unwrap().row_count.unwrap()
    };

    append_deferred_rows(&node, 200..300).await;
    // A change of other rows does not wait for the append.
    assert_eq!(delete_row(1, false).await, 1);
    assert_eq!(update_rows(&node, json!({"rows": [{"id": 2, "mark": 1}]})).await, 1);
    assert_eq!(node.get_status().await.pending_row_count, 100);
    assert_eq!(delete_row(201, false).await, 1);

    append_deferred_rows(&node, 300..400).await;
    assert_eq!(update_rows(&node, json!({"rows": [{"id": 301, "mark": 1}]})).await, 1);
    append_deferred_rows(&node, 400..500).await;
    assert_eq!(delete_row(401, true).await, 1);
    node.node.flush_writes(TABLE).await.unwrap();
    assert_eq!(read_values(&node, 201, "email").await, Vec::<Value>::new());
    assert_eq!(read_values(&node, 301, "mark").await, [1]);
}

#[tokio::test(start_paused = true)]
async fn update_keeps_the_order_of_rows_that_a_compaction_has_shuffled() {
    let node = TestNode::start(&Role::ALL).await;
    export_versions(&node, "a.parquet", &[(1, 1), (2, 11), (1, 2)]).await;
    export_versions(&node, "b.parquet", &[(1, 4), (1, 5), (2, 13)]).await;
    export_versions(&node, "c.parquet", &[(2, 14), (1, 5), (2, 13), (1, 2)]).await;
    export_versions(&node, "d.parquet", &[(1, 4), (2, 11), (1, 1)]).await;
    node.change_files(&["a.parquet"], &[]).await;
    let rows = encode_versions("other", &[(1, 3), (2, 12)]);
    node.node.append(TABLE, RowFormat::Json, rows, None).await.unwrap();
    node.change_files(&["b.parquet"], &[]).await;
    node.change_files(&["c.parquet", "d.parquet"], &["a.parquet", "b.parquet"]).await;
    let read_versions =
        async || (read_values(&node, 1, "version").await, read_values(&node, 2, "version").await);
    let expected = read_versions().await;
    assert_eq!(expected.0, [1, 2, 3, 4, 5]);
    assert_eq!(expected.1.len(), 4);
    assert_eq!(mark_all_rows(&node).await, 9);
    assert_eq!(read_versions().await, expected);
}

#[tokio::test(start_paused = true)]
async fn update_keeps_the_order_of_rows_of_which_a_purge_moves_one_meanwhile() {
    let node = TestNode::start(&Role::ALL).await;
    // The files have different columns, so their rows get separate copies.
    for (column, rows) in [("a", &[(1, 1), (2, 2)][..]), ("b", &[(1, 3)]), ("c", &[(3, 4)])] {
        let rows = encode_versions(column, rows);
        node.node.append(TABLE, RowFormat::Json, rows, None).await.unwrap();
    }
    node.delete_rows(2..3).await;
    let purge = async {
        let response = node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
        assert_eq!(response.rewritten_file_count, 1);
    };
    mark_all_rows_during(&node, purge).await;
    assert_eq!(read_values(&node, 1, "version").await, [1, 3]);
    assert_eq!(read_values(&node, 1, "mark").await, [1, 1]);
    assert_eq!(read_values(&node, 3, "mark").await, [1]);
}

#[tokio::test(start_paused = true)]
async fn purge_erases_a_row_that_a_concurrent_update_has_copied() {
    let node = TestNode::start(&Role::ALL).await;
    node.write_export("exports/a.parquet", 0..10).await;
    node.change_files(&["exports/a.parquet"], &[]).await;
    let purge = async {
        node.delete_rows(7..8).await;
        node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
    };
    mark_all_rows_during(&node, purge).await;
    node.expire_history().await;
    assert_eq!(read_values(&node, 6, "mark").await, [1]);
    let encode_vector =
        |id| Vec::from_iter(create_vector(id).iter().flat_map(|it| it.to_le_bytes()));
    assert_ne!(node.store.find_value(&encode_vector(6)).await, [""; 0]);
    assert_eq!(node.store.find_value(&encode_vector(7)).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn update_of_rows_in_many_files_reads_them_concurrently_in_little_memory() {
    const FILE_COUNT: usize = 400;
    let options = NodeOptions::new("node-2:1", &[Role::Query, Role::Ingest], 256 << 20);
    let node = TestStore::new().start_node_with_options(options, 2).await;
    node.create_table(TABLE).await;
    node.create_table("scratch").await;
    node.write_export("exports/first.parquet", 0..5000).await;
    let content = node.store.0.get("exports/first.parquet").await.unwrap();
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("exports/{index}.parquet")));
    for path in &paths {
        node.store.0.put(path, content.clone()).await.unwrap();
    }
    node.change_files(&Vec::from_iter(paths.iter().map(String::as_str)), &[]).await;
    node.store.0.set_fault_hook(|request| {
        let create_delay = || Fault::Hold(sleep(SECOND / 100).boxed());
        request.path.starts_with("exports/").then(create_delay)
    });
    let started_at = Instant::now();
    let request = json!({"filter": "id = 7", "values": {"mark": 1}});
    assert_eq!(update_rows(&node, request).await, FILE_COUNT as u64);
    // The clock is simulated. One read after the other would take at least this long.
    assert!(started_at.elapsed() < SECOND / 100 * FILE_COUNT as u32);
}
