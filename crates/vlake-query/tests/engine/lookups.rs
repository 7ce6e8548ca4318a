//! Rows by their ids, and searches with the vector of a row.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use vlake_api::{CreateTableRequest, GetRequest, RowFormat, SearchRequest};
use vlake_catalog::RowPosition;
use vlake_cluster::Role;
use vlake_core::{ErrorKind, RowId};
use vlake_storage::Store;

use crate::harness::{K, TABLE, TestCluster, TestNode, list_ids};

fn create_request(ids: impl IntoIterator<Item = i64>) -> GetRequest {
    let ids = ids.into_iter().map(RowId::Int64).collect();
    GetRequest { columns: vec!["title".into()], ..GetRequest::new(ids) }
}

async fn assert_all_rows(cluster: &TestCluster, node: &TestNode) {
    let rows = node.node.get_rows(TABLE, create_request((-5..5000).rev())).await.unwrap().rows;
    assert_eq!(rows.len(), cluster.live_ids.len());
    for (row, &id) in rows.iter().zip(cluster.live_ids.iter().rev()) {
        assert_eq!(row.id, RowId::Int64(id));
        assert_eq!(row.vector.as_ref().unwrap().values, cluster.rows.row(id as usize).to_vec());
        assert_eq!(row.columns.as_ref().unwrap().parse().unwrap()["title"], format!("row {id}"));
    }
}

#[tokio::test(start_paused = true)]
async fn get_returns_the_live_rows_before_and_after_their_tombstones_retire() {
    let mut cluster = TestCluster::create_mixed().await;
    let head = cluster.get_head().await;
    assert!(!head.get_id_runs().is_empty());
    assert!(head.get_id_index_end() < RowPosition::at_file(head.get_next_file_id()));
    assert_all_rows(&cluster, &cluster.writer).await;

    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.wait_for_head(|head| head.get_tombstone_count() == 0).await;
    assert_all_rows(&cluster, &cluster.writer).await;
    let pinned = GetRequest { snapshot: Some(head.get_id() - 1), ..create_request([0, 7]) };
    assert_eq!(cluster.writer.node.get_rows(TABLE, pinned).await.unwrap().rows.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn get_finds_the_live_row_among_any_number_of_deleted_rows_of_its_id() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    let node = &cluster.writer.node;
    node.create_table(CreateTableRequest::new("versions", 1), None).await.unwrap();
    let encode_rows = |row_count| {
        format!(r#"{{"rows": [{}]}}"#, vec![r#"{"id": 1, "vector": [1]}"#; row_count].join(","))
    };
    node.append("versions", RowFormat::Json, encode_rows(270_000).into(), None).await.unwrap();
    // The id index takes the rows while they are live.
    sleep(Duration::from_secs(60)).await;
    node.upsert("versions", RowFormat::Json, encode_rows(1).into(), None).await.unwrap();
    while node.get_table_status("versions").await.unwrap().tombstone_count > 0 {
        sleep(Duration::from_secs(1)).await;
    }
    let request = GetRequest::new(vec![RowId::Int64(1)]);
    assert_eq!(node.get_rows("versions", request).await.unwrap().rows.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn merges_keep_few_runs_and_drop_deleted_rows() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    for start in (0..4500).step_by(500) {
        cluster.append_rows(start..start + 500).await;
        if start == 0 {
            cluster.delete_rows((0..300).collect()).await;
            cluster.wait_for_head(|head| head.get_tombstone_count() == 0).await;
        }
        sleep(Duration::from_secs(1)).await;
    }
    let head = cluster.get_head().await;
    assert!(head.get_id_runs().len() <= 4, "{:?}", head.get_id_runs());
    assert_eq!(head.get_id_runs().iter().map(|run| run.entry_count).sum::<u64>(), 4200);
    assert_all_rows(&cluster, &cluster.writer).await;

    // A cold lookup reads the three levels of one run.
    let node = cluster.start_node("cold", Role::Ingest, |_| {}).await;
    let request = GetRequest { include_vectors: false, ..GetRequest::new(vec![RowId::Int64(777)]) };
    let paths = Arc::new(Mutex::new(Vec::new()));
    let recorded_paths = paths.clone();
    node.store.set_fault_hook(move |request| {
        recorded_paths.lock().unwrap().push(request.path.to_owned());
        None
    });
    assert_eq!(node.node.get_rows(TABLE, request).await.unwrap().rows.len(), 1);
    let count_reads =
        |extension| paths.lock().unwrap().iter().filter(|it| it.ends_with(extension)).count();
    assert_eq!((count_reads(".ids"), count_reads(".parquet")), (3, 0));
}

#[tokio::test(start_paused = true)]
async fn lost_id_run_is_bypassed_and_written_again() {
    let (cluster, _indexer) = TestCluster::create_indexed().await;
    let head = cluster.wait_for_head(|head| !head.get_id_runs().is_empty()).await;
    let path = &head.get_id_runs()[0].object.path;
    cluster.store.delete(path).await.unwrap();
    let problems = cluster.writer.node.verify_table(TABLE).await.unwrap().problems;
    assert_eq!(problems, [format!("{path} does not exist")]);
    assert_all_rows(&cluster, &cluster.writer).await;
    cluster
        .wait_for_head(|head| head.get_id_runs().first().is_some_and(|it| it.object.path != *path))
        .await;
    assert_all_rows(&cluster, &cluster.writer).await;
}

#[tokio::test(start_paused = true)]
async fn search_by_id_uses_the_newest_live_row_and_leaves_it_out() {
    let cluster = TestCluster::create_mixed().await;
    let node = &cluster.writer;
    let search_by_id =
        async |id| node.node.search(TABLE, SearchRequest::for_row(RowId::Int64(id), K)).await;
    for id in [1, 4150, 4700] {
        let request = SearchRequest::new(cluster.rows.row(id).to_vec(), K + 1);
        let expected = node.node.search(TABLE, request).await.unwrap().results;
        assert_eq!(search_by_id(id as i64).await.unwrap().results, expected[1..]);
    }
    for id in [7, 9999] {
        assert_eq!(search_by_id(id).await.unwrap_err().kind(), ErrorKind::RowNotFound);
    }

    let body =
        || json!({"rows": [{"id": 1, "vector": cluster.rows.row(2).to_vec()}]}).to_string().into();
    node.node.append(TABLE, RowFormat::Json, body(), None).await.unwrap();
    let rows = node.node.get_rows(TABLE, create_request([1, 1])).await.unwrap().rows;
    let vectors: Vec<_> = rows.into_iter().map(|row| row.vector.unwrap().values).collect();
    assert_eq!(vectors, [1, 2].map(|index| cluster.rows.row(index).to_vec()));
    assert_eq!(list_ids(&search_by_id(1).await.unwrap().results)[0], 2);
    node.node.upsert(TABLE, RowFormat::Json, body(), None).await.unwrap();
    assert_eq!(node.node.get_rows(TABLE, create_request([1])).await.unwrap().rows.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn batch_by_id_uses_the_last_row_of_each_id_among_more_rows_than_a_get_returns() {
    const ID_COUNT: usize = 100;
    const FILE_COUNT: usize = 3;
    const FILE_ROW_COUNT: usize = 120 * ID_COUNT;
    let cluster = TestCluster::create_empty(3600).await;
    let node = &cluster.writer.node;
    for id_type in ["int64", "string"] {
        let settings = json!({"name": id_type, "dimension": 1, "metric": "l2", "id_type": id_type});
        node.create_table(serde_json::from_value(settings).unwrap(), None).await.unwrap();
        let create_id = |index: usize| match id_type {
            "string" => json!(format!("id-{index}")),
            _ => json!(index),
        };
        let append_rows = async |rows: Vec<_>| {
            let body = json!({"rows": rows}).to_string().into();
            node.append(id_type, RowFormat::Json, body, None).await.unwrap();
        };
        for start in (0..FILE_COUNT).map(|index| index * FILE_ROW_COUNT) {
            let create_row = |row| json!({"id": create_id(row % ID_COUNT), "vector": [2 * row]});
            append_rows((start..start + FILE_ROW_COUNT).map(create_row).collect()).await;
        }
        // The nearest other row of each id's last row.
        let last_start = FILE_COUNT * FILE_ROW_COUNT - ID_COUNT;
        let create_neighbor = |index| json!({"id": create_id(ID_COUNT + index), "vector": [2 * (last_start + index)]});
        append_rows((0..ID_COUNT).map(create_neighbor).collect()).await;

        let ids = Vec::from_iter((0..ID_COUNT).map(create_id));
        let request = serde_json::from_value(json!({"ids": ids, "k": 1, "exact": true})).unwrap();
        let results = node.search_batch(id_type, request).await.unwrap().results;
        let found_ids = Vec::from_iter(results.iter().map(|it| json!(it[0])["id"].take()));
        assert_eq!(found_ids, Vec::from_iter((ID_COUNT..2 * ID_COUNT).map(create_id)));
    }
}
