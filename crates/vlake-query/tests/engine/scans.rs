//! Searches that read much from the store, and their effect on the other calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_api::{SampleRequest, SearchRequest, SearchResponse};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, SnapshotId};
use vlake_node::NodeOptions;
use vlake_query::QueryOptions;
use vlake_storage::{DiskCache, Fault};

use crate::harness::{BASE_ROW_COUNT, DIMENSION, K, TABLE, TestCluster, TestNode, list_ids};

const READ_LATENCY: Duration = Duration::from_millis(50);
/// The searches of [`create_backlog`]'s rows that its node runs at once.
const ADMITTED_COUNT: usize = 10;

/// Returns a table whose base runs cover `file_count` files.
async fn create_small_files(file_count: usize) -> TestCluster {
    let mut cluster = TestCluster::create_empty(3600).await;
    let file_row_count = BASE_ROW_COUNT / file_count;
    for start in (0..BASE_ROW_COUNT).step_by(file_row_count) {
        cluster.append_rows(start..start + file_row_count).await;
    }
    let indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.wait_until_covered().await;
    indexer.node.stop().await;
    cluster
}

/// Returns uncovered files, a node that must stream them, and a snapshot with only the first 10 rows.
async fn create_backlog() -> (TestCluster, TestNode, SnapshotId) {
    let mut cluster = TestCluster::create_empty(3600).await;
    cluster.append_rows(0..10).await;
    let small_snapshot = cluster.get_head().await.get_id();
    cluster.append_rows(10..BASE_ROW_COUNT).await;
    let configure = |options: &mut NodeOptions| {
        options.query.memory_bytes = 64 << 10;
        options.query.max_inline_value_count = 1 << 16;
        // A scan is predicted to take a nanosecond for 8 vector components.
        options.query.max_admitted_cpu_time =
            Duration::from_nanos((ADMITTED_COUNT * BASE_ROW_COUNT * DIMENSION / 8) as u64);
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    (cluster, node, small_snapshot)
}

/// Returns a table with one delta, each of whose blocks holds all clusters of a shard.
async fn create_delta_with_large_blocks() -> TestCluster {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let use_large_blocks = |options: &mut NodeOptions| options.indexer.block_size_bytes = 32 << 10;
    let indexer = cluster.start_node("other-indexer", Role::Index, use_large_blocks).await;
    cluster.append_rows(BASE_ROW_COUNT..BASE_ROW_COUNT + 200).await;
    let head = cluster.wait_until_covered().await;
    indexer.node.stop().await;
    assert_eq!(head.get_generation().unwrap().deltas.len(), 1);
    cluster
}

/// Returns the counter of the node's data file reads.
fn delay_data_file_reads(node: &TestNode) -> Arc<AtomicUsize> {
    delay_reads(node, ".parquet")
}

fn delay_reads(node: &TestNode, suffix: &'static str) -> Arc<AtomicUsize> {
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    node.store.set_fault_hook(move |request| {
        request.path.ends_with(suffix).then(|| {
            counter.fetch_add(1, Ordering::Relaxed);
            Fault::PauseBefore(Box::pin(sleep(READ_LATENCY)))
        })
    });
    read_count
}

fn create_exact_request(vector: &[f32], k: usize) -> SearchRequest {
    SearchRequest { exact: true, ..SearchRequest::new(vector, k) }
}

async fn measure_search(node: &TestNode, request: SearchRequest) -> (SearchResponse, Duration) {
    let started_at = Instant::now();
    (node.node.search(TABLE, request).await.unwrap(), started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn concurrent_exact_searches_share_a_pass_and_keep_their_own_snapshots() {
    const FILE_COUNT: usize = 400;
    let mut cluster = create_small_files(FILE_COUNT).await;
    let old_snapshot = cluster.get_head().await.get_id();
    cluster.delete_rows((0..BASE_ROW_COUNT as i64).step_by(2).collect()).await;
    cluster.append_rows(BASE_ROW_COUNT..BASE_ROW_COUNT + 500).await;
    let node = &cluster.start_query_nodes(1, 64 << 20).await[0];
    let create_request = |index: usize| SearchRequest {
        snapshot: index.is_multiple_of(2).then_some(old_snapshot),
        ..create_exact_request(&cluster.queries[index], 1 + index)
    };
    let mut expected = Vec::new();
    for index in 0..cluster.queries.len() {
        expected.push(measure_search(node, create_request(index)).await.0.results);
    }

    let read_count = delay_data_file_reads(node);
    let search = async |index: usize| {
        sleep(Duration::from_millis(5) * index as u32).await;
        measure_search(node, create_request(index)).await.0.results
    };
    // The first search starts the pass, and is cancelled in the middle of it.
    let cancelled_search = timeout(2 * READ_LATENCY, search(0));
    let searches = future::join_all((0..cluster.queries.len()).map(search));
    let (cancelled_results, results) = future::join(cancelled_search, searches).await;
    assert!(cancelled_results.is_err());
    assert_eq!(results, expected);
    let read_count = read_count.load(Ordering::Relaxed);
    assert!((FILE_COUNT..2 * FILE_COUNT).contains(&read_count), "{read_count} reads");
}

#[tokio::test(start_paused = true)]
async fn failed_read_fails_the_searches_that_share_it_and_no_later_one() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = &cluster.start_query_nodes(1, 64 << 20).await[0];
    let damaged_path = cluster.get_head().await.get_file_path(3).await.unwrap();
    node.store.set_fault_hook(move |request| (request.path == damaged_path).then_some(Fault::Fail));
    let search = |query: &Vec<f32>| node.node.search(TABLE, create_exact_request(query, K));
    for response in future::join_all(cluster.queries.iter().map(search)).await {
        assert_eq!(response.unwrap_err().kind(), ErrorKind::Unavailable);
    }
    node.store.clear_fault_hook();
    let responses = future::try_join_all(cluster.queries.iter().map(search)).await.unwrap();
    let results: Vec<_> = responses.into_iter().map(|response| response.results).collect();
    assert_eq!(cluster.compute_recall(&results), 1.0);
}

#[tokio::test(start_paused = true)]
async fn exact_searches_leave_a_short_queue_at_a_saturated_store() {
    const SERVICE_TIME: Duration = Duration::from_millis(5);
    let mut cluster = create_small_files(400).await;
    let node = &cluster.start_query_nodes(1, 64 << 20).await[0];
    // The store serves one request at a time.
    let idle_at = Mutex::new(Instant::now());
    node.store.set_fault_hook(move |_| {
        let mut idle_at = idle_at.lock();
        *idle_at = Instant::now().max(*idle_at) + SERVICE_TIME;
        Some(Fault::PauseBefore(Box::pin(sleep_until(*idle_at))))
    });
    let repeat_exact_search = async |query: &Vec<f32>| {
        for _ in 0..5 {
            measure_search(node, create_exact_request(query, K)).await;
        }
    };
    let search_meanwhile = async {
        sleep(Duration::from_secs(2)).await;
        for query in &cluster.queries {
            let (_, latency) = measure_search(node, SearchRequest::new(query.clone(), K)).await;
            assert!(latency < 20 * SERVICE_TIME, "{latency:?}");
            sleep(Duration::from_millis(100)).await;
        }
    };
    let exact_searches = future::join_all(cluster.queries[..8].iter().map(repeat_exact_search));
    future::join(exact_searches, search_meanwhile).await;
}

#[tokio::test(start_paused = true)]
async fn search_with_many_reads_takes_turns_with_others_for_the_read_buffers() {
    let mut cluster = create_small_files(200).await;
    // The read buffers hold two reads.
    let _owners = cluster.start_query_nodes(1, 64 << 20).await;
    let limit_memory = |options: &mut NodeOptions| options.query.memory_bytes = 64 << 10;
    let node = &cluster.start_node("coordinator", Role::Ingest, limit_memory).await;
    delay_data_file_reads(node);
    let create_request = |index: usize, k| SearchRequest {
        columns: vec!["title".into()],
        ..SearchRequest::new(cluster.queries[index].clone(), k)
    };
    let search_later = async {
        sleep(4 * READ_LATENCY).await;
        measure_search(node, create_request(1, 1)).await
    };
    let ((_, long_latency), (_, short_latency)) =
        future::join(measure_search(node, create_request(0, 1000)), search_later).await;
    assert!(long_latency > 64 * READ_LATENCY, "{long_latency:?}");
    assert!(short_latency < 5 * READ_LATENCY, "{short_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn rescore_does_not_wait_for_the_other_rows_of_a_search_that_shares_one() {
    let mut cluster = create_small_files(400).await;
    let node = &cluster.start_query_nodes(1, 64 << 20).await[0];
    delay_data_file_reads(node);
    let create_request =
        |k| SearchRequest { rescore: true, ..SearchRequest::new(cluster.queries[0].clone(), k) };
    let search_later = async {
        sleep(READ_LATENCY / 2).await;
        measure_search(node, create_request(K)).await
    };
    let ((long_response, long_latency), (short_response, short_latency)) =
        future::join(measure_search(node, create_request(1000)), search_later).await;
    assert_eq!(short_response.results[0], long_response.results[0]);
    assert!(long_latency > 4 * READ_LATENCY, "{long_latency:?}");
    assert!(short_latency < 2 * READ_LATENCY, "{short_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn column_reads_reserve_no_buffers_for_the_vectors() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let use_small_blocks = |options: &mut NodeOptions| options.table.min_block_size_bytes = 256;
    cluster.writer = cluster.start_node("other-writer", Role::Ingest, use_small_blocks).await;
    cluster.append_rows(0..BASE_ROW_COUNT).await;
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    let file_count = cluster.wait_until_covered().await.get_next_file_id();
    let _owners = cluster.start_query_nodes(1, 64 << 20).await;
    // The read buffers have twice the size of two files.
    let limit_memory = |options: &mut NodeOptions| options.query.memory_bytes = 2 << 20;
    let node = &cluster.start_node("coordinator", Role::Ingest, limit_memory).await;
    let read_count = delay_data_file_reads(node);
    let request = SearchRequest {
        columns: vec!["title".into()],
        ..SearchRequest::new(cluster.queries[0].clone(), 1000)
    };
    let (_, latency) = measure_search(node, request).await;
    let read_count = read_count.load(Ordering::Relaxed) as u32;
    assert!(read_count >= file_count);
    assert!(latency < READ_LATENCY * read_count / 3, "{latency:?} for {read_count} reads");
}

#[tokio::test(start_paused = true)]
async fn node_with_the_smallest_caches_still_overlaps_its_reads() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let _owners = cluster.start_query_nodes(1, 64 << 20).await;
    let limit_memory = |options: &mut NodeOptions| {
        options.query = QueryOptions { memory_bytes: 64 << 10, ..QueryOptions::default() };
    };
    let node = &cluster.start_node("coordinator", Role::Ingest, limit_memory).await;
    let read_count = delay_data_file_reads(node);
    let request =
        SearchRequest { rescore: true, ..SearchRequest::new(cluster.queries[0].clone(), 100) };
    let (_, latency) = measure_search(node, request).await;
    assert!(read_count.load(Ordering::Relaxed) > 8);
    assert!(latency < 2 * READ_LATENCY, "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn searches_without_memory_for_overlays_share_their_reads_of_deltas() {
    let mut cluster = create_delta_with_large_blocks().await;
    // No cache holds the delta's directory, or any of its blocks.
    let limit_memory = |options: &mut NodeOptions| {
        options.query = QueryOptions { memory_bytes: 1 << 10, ..QueryOptions::default() };
        // Its background searches have reads of their own.
        options.query.monitor_cpu_share = 0.0;
    };
    let node = &cluster.start_node("coordinator", Role::Ingest, limit_memory).await;
    let expected = cluster.search_all(node).await;
    let read_count = delay_reads(node, ".delta");
    let search = |query: &Vec<f32>| measure_search(node, SearchRequest::new(query.clone(), K));
    let (_, single_latency) = search(&cluster.queries[0]).await;
    assert!(single_latency <= 8 * READ_LATENCY, "{single_latency:?}");
    let single_read_count = read_count.swap(0, Ordering::Relaxed);
    let outcomes = future::join_all(cluster.queries.iter().map(search)).await;
    let read_count = read_count.load(Ordering::Relaxed);
    for ((response, latency), expected) in outcomes.into_iter().zip(expected) {
        assert_eq!(response.results, expected);
        assert!(latency < 3 * single_latency, "{latency:?}, and {single_latency:?} alone");
    }
    assert!(read_count < 3 * single_read_count, "{read_count}, and {single_read_count} alone");
}

#[tokio::test(start_paused = true)]
async fn deltas_that_do_not_fit_in_memory_come_from_the_disk_cache() {
    let mut cluster = create_delta_with_large_blocks().await;
    let expected = cluster.search_all(&cluster.writer).await;
    let directory = tempfile::tempdir().unwrap();
    let configure = |options: &mut NodeOptions| {
        options.disk_cache = Some(DiskCache::open(directory.path(), 1 << 30).unwrap());
        // The delta's directory fits.
        options.query.memory_bytes = 32 << 10;
    };
    let node = &cluster.start_node("query", Role::Query, configure).await;
    let read_count = delay_reads(node, ".delta");
    assert_eq!(cluster.search_all(node).await, expected);
    assert!(read_count.swap(0, Ordering::Relaxed) > 0);
    assert_eq!(cluster.search_all(node).await, expected);
    assert_eq!(read_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn scans_of_a_bulk_backlog_share_a_pass_and_the_excess_is_refused_at_once() {
    let (cluster, node, small_snapshot) = create_backlog().await;
    let (node, file_count) = (&node, cluster.get_head().await.get_next_file_id() as usize);
    let expected = cluster.search_all(node).await;
    assert_eq!(cluster.compute_recall(&expected), 1.0);

    let read_count = delay_data_file_reads(node);
    let search = async |index: usize, snapshot| {
        sleep(Duration::from_millis(index as u64)).await;
        let request =
            SearchRequest { snapshot, ..SearchRequest::new(cluster.queries[index].clone(), K) };
        let started_at = Instant::now();
        let response = node.node.search(TABLE, request).await;
        response.map_err(|error| (error.kind(), started_at.elapsed()))
    };
    let searches = future::join_all((0..expected.len()).map(|index| search(index, None)));
    let pinned_search = search(expected.len() - 1, Some(small_snapshot));
    let (responses, pinned_response) = future::join(searches, pinned_search).await;
    pinned_response.unwrap();
    for (index, response) in responses.into_iter().enumerate() {
        match index < ADMITTED_COUNT {
            true => assert_eq!(list_ids(&response.unwrap().results), list_ids(&expected[index])),
            false => assert_eq!(response.unwrap_err(), (ErrorKind::Overloaded, Duration::ZERO)),
        }
    }
    let read_count = read_count.load(Ordering::Relaxed);
    assert!(read_count < 2 * file_count, "{read_count} reads of {file_count} files");
    search(0, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn stalled_scan_of_a_bulk_backlog_does_not_hold_the_read_buffers_of_other_searches() {
    let (cluster, node, small_snapshot) = create_backlog().await;
    let small_path = cluster.get_head().await.get_file_path(0).await.unwrap();
    node.store.set_fault_hook(move |request| {
        let is_backlog = request.path.ends_with(".parquet") && request.path != small_path;
        is_backlog.then(|| Fault::PauseBefore(Box::pin(future::pending())))
    });
    let request = SearchRequest {
        snapshot: Some(small_snapshot),
        columns: vec!["title".into()],
        ..SearchRequest::new(cluster.queries[1].clone(), K)
    };
    let search_later = async {
        sleep(READ_LATENCY).await;
        timeout(READ_LATENCY, measure_search(&node, request)).await
    };
    tokio::select! {
        _ = node.search(&cluster.queries[0]) => panic!("the search streamed no data file"),
        outcome = search_later => assert_eq!(outcome.unwrap().0.results.len(), K),
    }
}

#[tokio::test(start_paused = true)]
async fn sample_overlaps_its_reads_of_the_checkpoint() {
    let mut cluster = TestCluster::create_empty(3600).await;
    cluster.writer.node.stop().await;
    let use_small_chunks = |options: &mut NodeOptions| {
        (options.catalog.checkpoint_interval, options.catalog.chunk_file_count) = (16, 1);
    };
    cluster.writer = cluster.start_node("other-writer", Role::Ingest, use_small_chunks).await;
    for id in 0..200 {
        cluster.append_rows(id..id + 1).await;
    }
    let node = cluster.start_node("reader", Role::Ingest, |_| {}).await;
    node.open_table().await;
    let (read_count, started_at) = (delay_reads(&node, ".files"), Instant::now());
    let request = SampleRequest { limit: Some(1000), snapshot: None };
    assert_eq!(node.node.sample_rows(TABLE, request).await.unwrap().rows.len(), 1000);
    assert!(read_count.load(Ordering::Relaxed) > 150);
    assert!(started_at.elapsed() < 10 * READ_LATENCY, "{:?}", started_at.elapsed());
}
