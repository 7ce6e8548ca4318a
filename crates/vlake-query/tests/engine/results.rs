//! What a search returns.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use vlake_api::{BatchSearchRequest, CreateTableRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, Metric};
use vlake_workload::compute_distance;

use crate::harness::{DIMENSION, K, TABLE, TestCluster, list_ids};

#[tokio::test(start_paused = true)]
async fn search_finds_live_rows_in_bases_deltas_and_uncovered_files() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) >= 0.95);
    for id in [1, 4050, 4150, 4700] {
        let response = node.search(&cluster.rows.row(id).to_vec()).await;
        assert_eq!(list_ids(&response.results)[0], id as i64);
        assert_eq!(response.stats.uncovered_file_count, 3);
        assert!(response.stats.probed_cluster_count > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn result_does_not_depend_on_the_node_or_its_memory() {
    let mut cluster = TestCluster::create_mixed().await;
    let expected = cluster.search_all(&cluster.writer).await;
    assert!(cluster.compute_recall(&expected) >= 0.95);
    for memory_bytes in [16 << 10, 128 << 10, 700 << 10, 64 << 20] {
        let nodes = cluster.start_query_nodes(3, memory_bytes).await;
        for node in nodes.iter().chain([&cluster.writer]) {
            assert_eq!(cluster.search_all(node).await, expected, "memory_bytes {memory_bytes}");
        }
        for node in nodes {
            node.node.stop().await;
        }
    }
}

/// The uncovered rows are shorter copies of indexed ones, by factors around the error of the codes.
#[tokio::test(start_paused = true)]
async fn rescoring_does_not_depend_on_whether_a_node_holds_the_uncovered_files() {
    const QUERY_COUNT: usize = 400;
    let mut cluster = TestCluster::create_empty(3600).await;
    let (writer, vectors) = (cluster.writer.node.clone(), cluster.rows.clone());
    let request =
        CreateTableRequest { metric: Metric::Dot, ..CreateTableRequest::new("dot", DIMENSION) };
    writer.create_table(request, None).await.unwrap();
    let append_copies = async |first_id: usize, compute_scale: fn(usize) -> f32| {
        let create_row = |index: usize| {
            let vector = &vectors.row(index / K) * compute_scale(index / K);
            json!({"id": first_id + index, "vector": vector.to_vec()})
        };
        let body = json!({"rows": Vec::from_iter((0..QUERY_COUNT * K).map(create_row))});
        writer.append("dot", RowFormat::Json, body.to_string().into(), None).await.unwrap();
    };
    append_copies(0, |_| 1.0).await;
    let indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    while writer.get_table_status("dot").await.unwrap().uncovered_row_count > 0 {
        sleep(Duration::from_millis(100)).await;
    }
    indexer.node.stop().await;
    append_copies(QUERY_COUNT * K, |index| 1.0 - 1e-7 * 1.03f32.powi(index as i32)).await;
    let mut results = Vec::new();
    for memory_bytes in [64 << 20, 128 << 10] {
        let node = cluster.start_query_nodes(1, memory_bytes).await.remove(0).node;
        for vector in vectors.rows().into_iter().take(QUERY_COUNT) {
            let response = node.search("dot", SearchRequest::new(vector.to_vec(), K)).await;
            results.push(response.unwrap().results);
        }
        node.stop().await;
    }
    let is_different = |index: &usize| results[*index] != results[QUERY_COUNT + index];
    assert_eq!((0..QUERY_COUNT).filter(is_different).count(), 0);
}

#[tokio::test(start_paused = true)]
async fn table_without_an_index_is_scanned_exactly_within_any_memory() {
    let mut cluster = TestCluster::create_empty(3600).await;
    assert_eq!(cluster.writer.search(&cluster.queries[0]).await.results, []);
    cluster.append_rows(0..3000).await;
    cluster.delete_rows((0..3000).step_by(3).collect()).await;
    // The files fit with their vectors, partly and with codes only, or not at all.
    for memory_bytes in [64 << 20, 1 << 20, 16 << 10] {
        let node = cluster
            .start_node("query", Role::Query, |options| {
                options.query.memory_bytes = memory_bytes;
                options.query.max_cached_file_count = 10;
            })
            .await;
        assert_eq!(cluster.compute_recall(&cluster.search_all(&node).await), 1.0);
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn exact_search_applies_deletes_after_their_tombstones_retire() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    cluster.delete_rows((0..4000).step_by(2).collect()).await;
    cluster.wait_for_head(|head| head.get_tombstone_count() == 0).await;
    let request = BatchSearchRequest::new(cluster.queries.clone(), K);
    let request = BatchSearchRequest { exact: true, ..request };
    let response = cluster.writer.node.search_batch(TABLE, request).await.unwrap();
    assert_eq!(cluster.compute_recall(&response.results), 1.0);
    assert_eq!(response.stats.probed_cluster_count, 0);
}

#[tokio::test(start_paused = true)]
async fn rescore_and_columns_come_from_the_data_files() {
    let cluster = TestCluster::create_mixed().await;
    let query = &cluster.queries[0];
    let request = SearchRequest::new(query.clone(), 100);
    let request = SearchRequest { rescore: true, columns: vec!["title".into()], ..request };
    let results = cluster.writer.node.search(TABLE, request).await.unwrap().results;
    assert_eq!(results.len(), 100);
    for (result, id) in results.iter().zip(list_ids(&results)) {
        let expected =
            compute_distance(Metric::Cosine, query.into(), cluster.rows.row(id as usize));
        assert!((result.distance - expected).abs() < 1e-9, "{} is not {expected}", result.distance);
        assert_eq!(result.columns.as_ref().unwrap().parse().unwrap()["title"], format!("row {id}"));
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_rescore_reads_no_data_file() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let request = SearchRequest::new(cluster.queries[0].clone(), K);
    let request = SearchRequest { rescore: true, ..request };
    let first = node.node.search(TABLE, request.clone()).await.unwrap();
    let second = node.node.search(TABLE, request).await.unwrap();
    assert!(first.stats.storage_read_count > 0);
    assert_eq!(second.stats.storage_read_count, 0);
    assert_eq!(second.results, first.results);
}

#[tokio::test(start_paused = true)]
async fn batch_returns_what_single_searches_do() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let request = BatchSearchRequest::new(cluster.queries.clone(), K);
    let response = node.node.search_batch(TABLE, request).await.unwrap();
    assert_eq!(response.results, cluster.search_all(&node).await);
}

#[tokio::test(start_paused = true)]
async fn invalid_requests_are_refused() {
    let node = TestCluster::create_empty(3600).await.writer.node;
    for (vector, k) in [
        (vec![1.0; DIMENSION], 0),
        (vec![1.0; DIMENSION], 1001),
        (vec![1.0; DIMENSION + 1], K),
        (vec![0.0; DIMENSION], K),
        (vec![f32::NAN; DIMENSION], K),
    ] {
        let error = node.search(TABLE, SearchRequest::new(vector.clone(), k)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
        let batch = BatchSearchRequest::new([vec![1.0; DIMENSION], vector], k);
        let error = node.search_batch(TABLE, batch).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
    }
    let error = node.search("absent", SearchRequest::new(vec![1.0], K)).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TableNotFound);
}
