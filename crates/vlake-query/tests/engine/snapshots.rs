//! Which snapshot a search reads.

use std::time::Duration;

use futures::future;
use serde_json::json;
use tokio::time::{Instant, advance, sleep};
use vlake_api::{CreateTableRequest, SearchRequest};
use vlake_cluster::{Partition, Role};
use vlake_core::ErrorKind;
use vlake_storage::{Fault, LatencyProfile};

use crate::attributes::{append_row, set_attributes};
use crate::harness::{BASE_ROW_COUNT, DIMENSION, K, TABLE, TestCluster, TestNode, list_ids};

const ISOLATED: Partition = Partition { blocks_incoming: true, blocks_outgoing: true };

async fn assert_stale(node: &TestNode, cluster: &TestCluster) {
    let cached_head = node.open_table().await.get_cached_head().unwrap();
    assert!(cached_head.get_id() < cluster.get_head().await.get_id());
}

/// Delays the responses, so each read sees the log as it was at its start.
fn delay_log_reads(node: &TestNode, delay: Duration) {
    node.store.set_fault_hook(move |request| {
        request.path.contains("/log/").then(|| Fault::PauseAfter(Box::pin(sleep(delay))))
    });
}

#[tokio::test(start_paused = true)]
async fn search_on_a_stale_head_sees_appends_and_deletes() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster
        .start_node("query", Role::Query, |options| options.catalog.poll_interval *= 1000)
        .await;
    node.node.get_cluster().set_partition(ISOLATED);
    node.store.set_latency(Some(LatencyProfile::S3));
    let query = cluster.rows.row(5000).to_vec();

    cluster.append_rows(5000..5010).await;
    assert_stale(&node, &cluster).await;
    let response = node.search(&query).await;
    assert_eq!(list_ids(&response.results)[0], 5000);
    assert_eq!(response.results, node.search(&query).await.results);

    let deleted_ids = list_ids(&response.results);
    cluster.delete_rows(deleted_ids.clone()).await;
    assert_stale(&node, &cluster).await;
    let ids = list_ids(&node.search(&query).await.results);
    assert!(ids.len() == K && ids.iter().all(|id| !deleted_ids.contains(id)));
}

#[tokio::test(start_paused = true)]
async fn search_on_a_stale_head_orders_an_indexed_row_among_its_appended_near_duplicates() {
    const DUPLICATE_COUNT: usize = 12;
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster
        .start_node("query", Role::Query, |options| options.catalog.poll_interval *= 1000)
        .await;
    node.node.get_cluster().set_partition(ISOLATED);
    node.store.set_latency(Some(LatencyProfile::S3));
    for original_id in 1..7 {
        let original = cluster.rows.row(original_id).to_owned();
        let first_id = 5000 + original_id * DUPLICATE_COUNT;
        let duplicate_ids = first_id..first_id + DUPLICATE_COUNT;
        for id in duplicate_ids.clone() {
            let duplicate = &cluster.rows.row(id) * 1e-3 + &original;
            cluster.rows.row_mut(id).assign(&duplicate);
        }
        cluster.append_rows(duplicate_ids).await;
        assert_stale(&node, &cluster).await;
        let response = node.search(&original.to_vec()).await;
        assert_eq!(list_ids(&response.results)[0], original_id as i64);
        assert_eq!(response.results, node.search(&original.to_vec()).await.results);
    }
}

#[tokio::test(start_paused = true)]
async fn search_overlaps_the_freshness_probe() {
    let mut cluster = TestCluster::create_mixed().await;
    let _nodes = cluster.start_query_nodes(1, 64 << 20).await;
    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(2)));
    let measure_latency = async || {
        let started_at = Instant::now();
        cluster.writer.search(&cluster.queries[0]).await;
        started_at.elapsed()
    };
    measure_latency().await;
    let search_latency = measure_latency().await;
    assert!(search_latency >= Duration::from_millis(8));
    let miss = vlake_storage::Latency { median: search_latency, p99: search_latency };
    cluster.writer.store.set_latency(Some(LatencyProfile { miss, ..LatencyProfile::S3 }));
    assert!(measure_latency().await < search_latency * 3 / 2);
}

#[tokio::test(start_paused = true)]
async fn search_that_a_delete_outdates_is_repeated_while_the_probe_is_in_flight() {
    const PROBE_TIME: Duration = Duration::from_millis(500);
    let mut cluster = TestCluster::create_mixed().await;
    let _nodes = cluster.start_query_nodes(1, 64 << 20).await;
    let coordinator = cluster.start_node("coordinator", Role::Ingest, |_| {}).await;
    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(2)));
    let query = cluster.queries[0].clone();
    let deleted_id = list_ids(&coordinator.search(&query).await.results)[0];
    delay_log_reads(&coordinator, PROBE_TIME);

    let search = async {
        let started_at = Instant::now();
        (coordinator.search(&query).await, started_at.elapsed())
    };
    let ((response, latency), ()) = tokio::join!(search, cluster.delete_rows(vec![deleted_id]));
    assert!(!list_ids(&response.results).contains(&deleted_id));
    assert_eq!(response.stats.storage_read_count, 0);
    assert_eq!(latency, PROBE_TIME);
}

#[tokio::test(start_paused = true)]
async fn wait_in_the_start_queue_overlaps_the_freshness_probe() {
    const PROBE_TIME: Duration = Duration::from_millis(500);
    const STALL_TIME: Duration = Duration::from_millis(10);
    let mut cluster = TestCluster::create_mixed().await;
    let node = &cluster.start_query_nodes(1, 64 << 20).await[0];
    let measure_burst_latency = async || {
        let search = async {
            // This search starts the admission's delay probe, which the stalls then make late.
            node.search(&cluster.queries[0]).await;
            let started_at = Instant::now();
            future::join_all(cluster.queries.iter().map(|query| node.search(query))).await;
            started_at.elapsed()
        };
        let stall_runtime = async {
            loop {
                advance(STALL_TIME).await;
            }
        };
        tokio::select! {
            biased;
            latency = search => latency,
            () = stall_runtime => unreachable!(),
        }
    };
    delay_log_reads(node, STALL_TIME);
    let queue_time = measure_burst_latency().await;
    assert!((PROBE_TIME / 4..PROBE_TIME).contains(&queue_time), "{queue_time:?}");
    delay_log_reads(node, PROBE_TIME);
    let latency = measure_burst_latency().await;
    assert!(latency < PROBE_TIME + queue_time / 2, "{latency:?}, {queue_time:?}");
}

#[tokio::test(start_paused = true)]
async fn search_fails_when_freshness_cannot_be_checked() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    node.node.get_cluster().set_partition(ISOLATED);
    node.store.set_outage(true);
    let request = SearchRequest::new(cluster.queries[0].clone(), K);
    assert_eq!(node.node.search(TABLE, request).await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn pinned_search_repeats_its_result_after_deltas_and_a_rebuild() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(2, 64 << 20).await;
    let snapshot = Some(cluster.get_head().await.get_id());
    let expected = cluster.search_all(&nodes[0]).await;
    let assert_unchanged = async |cluster: &TestCluster| {
        for node in [&nodes[0], &cluster.writer] {
            for (query, expected) in cluster.queries.iter().zip(&expected) {
                let request = SearchRequest { snapshot, ..SearchRequest::new(query.clone(), K) };
                let response = node.node.search(TABLE, request).await.unwrap();
                assert_eq!((Some(response.snapshot), &response.results), (snapshot, expected));
            }
        }
    };
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.delete_rows(expected.iter().map(|results| list_ids(results)[0]).collect()).await;
    cluster.append_rows(5000..5100).await;
    cluster.wait_until_covered().await;
    assert_unchanged(&cluster).await;
    cluster.rebuild_index().await;
    sleep(Duration::from_secs(30)).await;
    assert_unchanged(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn pinned_search_is_refused_outside_the_retained_snapshots() {
    let mut cluster = TestCluster::create_empty(1).await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    cluster.append_rows(0..100).await;
    let old_snapshot = node.search(&cluster.queries[0]).await.snapshot;
    cluster.append_rows(100..200).await;
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    let head = cluster.wait_for_head(|head| head.get_oldest_snapshot() > old_snapshot).await;
    for (snapshot, expected) in [
        (old_snapshot, ErrorKind::SnapshotExpired),
        (head.get_id() + 1000, ErrorKind::SnapshotNotFound),
    ] {
        let request = SearchRequest::new(cluster.queries[0].clone(), K);
        let request = SearchRequest { snapshot: Some(snapshot), ..request };
        assert_eq!(node.node.search(TABLE, request).await.unwrap_err().kind(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn table_that_was_created_again_shares_nothing_with_the_dropped_one() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    cluster.writer.node.drop_table(TABLE, None).await.unwrap();
    let request = SearchRequest::new(cluster.queries[0].clone(), K);
    let error = node.node.search(TABLE, request).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TableNotFound);
    sleep(Duration::from_secs(10)).await;
    assert_eq!(node.get_resident_bytes(), 0);

    cluster
        .writer
        .node
        .create_table(CreateTableRequest::new(TABLE, DIMENSION), None)
        .await
        .unwrap();
    cluster.live_ids.clear();
    cluster.append_rows(6000..6100).await;
    assert_eq!(cluster.compute_recall(&cluster.search_all(&node).await), 1.0);
}

const BASE_READ_TIME: Duration = Duration::from_secs(30);

/// Searches a table whose snapshots expire during each read of a base run. Returns the time until
/// the search fails, and the message.
async fn search_beyond_the_retention(call_timeout: Duration) -> (Duration, String) {
    let mut cluster = TestCluster::create_empty(1).await;
    cluster.append_rows(0..BASE_ROW_COUNT).await;
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.wait_until_covered().await;
    let reader =
        cluster.start_node("reader", Role::Ingest, |it| it.query.call_timeout = call_timeout).await;
    reader.store.set_fault_hook(|request| {
        request.path.ends_with(".base").then(|| Fault::PauseBefore(Box::pin(sleep(BASE_READ_TIME))))
    });
    let rebuild_repeatedly = async {
        loop {
            cluster.rebuild_index().await;
            sleep(BASE_READ_TIME / 3).await;
        }
    };
    let (request, started_at) = (SearchRequest::new(cluster.queries[0].clone(), K), Instant::now());
    let error = tokio::select! {
        response = reader.node.search(TABLE, request) => response.unwrap_err(),
        () = rebuild_repeatedly => unreachable!(),
    };
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
    (started_at.elapsed(), error.to_string())
}

#[tokio::test(start_paused = true)]
async fn search_that_is_longer_than_the_retention_fails_at_its_deadline() {
    let (time, _) = search_beyond_the_retention(vlake_core::Deadline::CALL_TIMEOUT).await;
    assert!(time < Duration::from_secs(3), "{time:?}");
}

#[tokio::test(start_paused = true)]
async fn search_with_a_late_deadline_is_repeated_only_three_times_after_an_expiry() {
    let (time, message) = search_beyond_the_retention(100 * BASE_READ_TIME).await;
    assert!(message.contains("retention_seconds"), "{message}");
    assert_eq!(time.as_secs() / BASE_READ_TIME.as_secs(), 4);
}

#[tokio::test(start_paused = true)]
async fn search_of_all_columns_on_a_stale_head_returns_a_new_column() {
    let mut cluster = TestCluster::create_empty(3600).await;
    set_attributes(&cluster, &["title"]).await.unwrap();
    append_row(&cluster, 0, json!({"title": "first"})).await.unwrap();
    let node = cluster
        .start_node("query", Role::Query, |options| options.catalog.poll_interval *= 1000)
        .await;
    node.node.get_cluster().set_partition(ISOLATED);
    node.store.set_latency(Some(LatencyProfile::S3));
    let request = SearchRequest::new(&cluster.rows.row(1).to_vec()[..], 1);
    let request = SearchRequest { columns: vec!["*".into()], ..request };
    node.node.search(TABLE, request.clone()).await.unwrap();

    append_row(&cluster, 1, json!({"title": "second", "year": 2024})).await.unwrap();
    assert_stale(&node, &cluster).await;
    let results = node.node.search(TABLE, request).await.unwrap().results;
    let expected = r#"{"id":1,"title":"second","year":2024}"#;
    assert_eq!(results[0].columns.as_ref().unwrap().get_text(), expected);
}
