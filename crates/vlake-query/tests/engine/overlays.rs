//! Where the rows of deltas are kept, and what a new delta costs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use serde_json::json;
use tokio::time::{sleep, timeout};
use vlake_api::{CreateTableRequest, PurgeRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::envelope::PathTag;
use vlake_node::NodeOptions;
use vlake_storage::{DiskCache, Fault, Store};
use vlake_table::FileChange;

use crate::harness::{BASE_ROW_COUNT, DIMENSION, K, TABLE, TestCluster, TestNode, list_ids};

const DELTA_ROW_COUNT: usize = 3000;
const COMMIT_ROW_COUNT: usize = 100;
/// Holds the scan codes of the delta rows, but not their entries.
const SMALL_MEMORY_BYTES: usize = 280 << 10;

/// Returns a table whose index node merges deltas, but never folds or rebuilds.
async fn create_table(max_delta_count: usize) -> (TestCluster, TestNode) {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let indexer =
        cluster.start_node("other-indexer", Role::Index, keep_deltas(max_delta_count)).await;
    (cluster, indexer)
}

fn keep_deltas(max_delta_count: usize) -> impl FnOnce(&mut NodeOptions) {
    move |options| {
        options.indexer.fold_ratio = 10.0;
        options.indexer.max_delta_ratio = 10.0;
        options.indexer.min_rebuild_growth_factor = 10.0;
        options.indexer.max_delta_count = max_delta_count;
    }
}

async fn commit_delta(cluster: &mut TestCluster) {
    let start = cluster.live_ids.len();
    cluster.append_rows(start..start + COMMIT_ROW_COUNT).await;
    cluster.wait_until_covered().await;
}

async fn commit_deltas(cluster: &mut TestCluster) {
    while cluster.live_ids.len() < BASE_ROW_COUNT + DELTA_ROW_COUNT {
        commit_delta(cluster).await;
    }
}

async fn start_small_node(cluster: &mut TestCluster, disk_cache: Option<DiskCache>) -> TestNode {
    let configure = |options: &mut NodeOptions| {
        options.disk_cache = disk_cache;
        options.query.memory_bytes = SMALL_MEMORY_BYTES;
        options.query.read_size_bytes = 512 << 10;
    };
    cluster.start_node("query", Role::Query, configure).await
}

fn count_delta_reads(node: &TestNode) -> Arc<AtomicUsize> {
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    node.store.set_fault_hook(move |request| {
        counter.fetch_add(request.path.ends_with(".delta").into(), Ordering::Relaxed);
        None
    });
    read_count
}

#[tokio::test(start_paused = true)]
async fn delta_rows_take_the_memory_of_base_rows_and_no_search_reads_the_store() {
    let (mut cluster, _indexer) = create_table(3).await;
    let directory = tempfile::tempdir().unwrap();
    let disk_cache = DiskCache::open(directory.path(), 1 << 30).unwrap();
    let node = start_small_node(&mut cluster, Some(disk_cache)).await;
    while cluster.live_ids.len() < BASE_ROW_COUNT + DELTA_ROW_COUNT {
        commit_delta(&mut cluster).await;
        assert_eq!(cluster.count_reads(&node).await, 0, "{} rows", cluster.live_ids.len());
    }
    sleep(Duration::from_secs(10)).await;
    let usage = node.node.get_query_engine().get_memory_usage();
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) >= 0.95);
    let large_node = cluster.start_node("large", Role::Query, |_| {}).await;
    let scan_bytes = large_node.node.get_query_engine().get_memory_usage().scan_bytes;
    let base_row_bytes = scan_bytes as f64 / BASE_ROW_COUNT as f64;
    let delta_row_bytes = usage.overlay_bytes as f64 / DELTA_ROW_COUNT as f64;
    assert!(delta_row_bytes < 2.0 * base_row_bytes, "{delta_row_bytes} and {base_row_bytes}");
    let generation = cluster.get_head().await.get_generation().unwrap().clone();
    let delta_bytes: u64 = generation.deltas.iter().map(|delta| delta.object.size_bytes).sum();
    assert!(usage.refine_bytes < delta_bytes / 2, "{usage:?} and {delta_bytes}");
}

#[tokio::test(start_paused = true)]
async fn results_on_every_snapshot_are_the_same_wherever_the_entries_are() {
    let (mut cluster, _indexer) = create_table(3).await;
    let large_node = cluster.start_node("large", Role::Query, |_| {}).await;
    let mut expected = Vec::new();
    while cluster.live_ids.len() < BASE_ROW_COUNT + DELTA_ROW_COUNT {
        commit_delta(&mut cluster).await;
        for query in cluster.queries.iter().take(4) {
            expected.push((query.clone(), large_node.search(query).await));
        }
    }
    large_node.node.stop().await;
    // The later nodes see only merged deltas, inside which the snapshots end.
    let check_results = async |node: &TestNode| {
        for (query, response) in &expected {
            let snapshot = Some(response.snapshot);
            let request = SearchRequest { snapshot, ..SearchRequest::new(query.clone(), K) };
            let actual = node.node.search(TABLE, request).await.unwrap();
            assert_eq!(actual.results, response.results, "snapshot {snapshot:?}");
            assert_eq!(actual.stats.scanned_row_count, response.stats.scanned_row_count);
        }
    };
    check_results(&cluster.writer).await;
    let node = start_small_node(&mut cluster, None).await;
    check_results(&node).await;
    node.node.stop().await;

    let directory = tempfile::tempdir().unwrap();
    let disk_cache = DiskCache::open(directory.path(), 1 << 30).unwrap();
    let node = start_small_node(&mut cluster, Some(disk_cache.clone())).await;
    let read_count = count_delta_reads(&node);
    check_results(&node).await;
    assert_eq!(read_count.load(Ordering::Relaxed), 0);
    disk_cache.prepare_removal(&[])();
    check_results(&node).await;
    assert!(read_count.load(Ordering::Relaxed) > 0);
}

/// Returns the reads of deltas by the same searches on a table with 2 deltas, and on one with 30.
async fn count_entry_reads() -> Vec<usize> {
    let mut entry_read_counts = Vec::new();
    for max_delta_count in [2, 100] {
        let (mut cluster, _indexer) = create_table(max_delta_count).await;
        commit_deltas(&mut cluster).await;
        let delta_count = cluster.get_head().await.get_generation().unwrap().deltas.len();
        assert_eq!(delta_count, max_delta_count.min(DELTA_ROW_COUNT / COMMIT_ROW_COUNT));
        let node = start_small_node(&mut cluster, None).await;
        let read_count = count_delta_reads(&node);
        cluster.search_all(&node).await;
        entry_read_counts.push(read_count.load(Ordering::Relaxed));
    }
    assert!(entry_read_counts[0] > 0);
    entry_read_counts
}

#[tokio::test(start_paused = true)]
async fn reads_of_entries_from_the_store_do_not_grow_with_the_number_of_deltas() {
    let entry_read_counts = count_entry_reads().await;
    // The second table has 15 times the deltas, in which a third as many rows share a block.
    assert!(2 * entry_read_counts[1] < 7 * entry_read_counts[0], "{entry_read_counts:?}");
}

/// An open bug: see journal/bugs/searches/entry-reads-grow-with-delta-count.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reads grow by a factor of 2 or more")]
async fn reads_of_entries_from_the_store_grow_by_a_factor_below_2() {
    let entry_read_counts = count_entry_reads().await;
    assert!(
        entry_read_counts[1] < 2 * entry_read_counts[0],
        "the reads grow by a factor of 2 or more: {entry_read_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn new_delta_extends_the_overlays_of_a_node_that_holds_no_shard() {
    let (mut cluster, _indexer) = create_table(100).await;
    commit_deltas(&mut cluster).await;
    // No delta is small enough to be cached whole.
    let configure = |options: &mut NodeOptions| options.query.read_size_bytes = 4 << 10;
    let node = cluster.start_node("coordinator", Role::Ingest, configure).await;
    cluster.search_all(&node).await;
    commit_delta(&mut cluster).await;
    let read_count = count_delta_reads(&node);
    let results = cluster.search_all(&node).await;
    let shard_count = cluster.get_head().await.get_generation().unwrap().bases.len();
    assert!((1..=1 + shard_count).contains(&read_count.load(Ordering::Relaxed)), "{read_count:?}");
    assert_eq!(results, cluster.search_all(&cluster.writer).await);
}

#[tokio::test(start_paused = true)]
async fn idle_node_loads_nothing_again_whatever_its_memory() {
    let (mut cluster, indexer) = create_table(3).await;
    commit_deltas(&mut cluster).await;
    indexer.node.stop().await;
    for memory_bytes in (64 << 10..800 << 10).step_by(24 << 10) {
        let configure = |options: &mut NodeOptions| options.query.memory_bytes = memory_bytes;
        let start =
            timeout(Duration::from_secs(60), cluster.start_node("query", Role::Query, configure));
        let node = start.await.unwrap_or_else(|_| panic!("not warm with {memory_bytes} bytes"));
        let read_count = count_delta_reads(&node);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(read_count.load(Ordering::Relaxed), 0, "{memory_bytes} bytes");
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn search_does_not_wait_for_the_deltas_of_an_older_snapshot() {
    let (mut cluster, indexer) = create_table(100).await;
    for _ in 0..4 {
        commit_delta(&mut cluster).await;
    }
    let old_head = cluster.get_head().await;
    indexer.node.stop().await;
    let configure = |options: &mut NodeOptions| {
        options.indexer.fold_ratio = 10.0;
        options.indexer.max_delta_count = 1;
    };
    let _indexer = cluster.start_node("merging-indexer", Role::Index, configure).await;
    cluster.wait_for_head(|head| head.get_generation().unwrap().deltas.len() == 1).await;
    let (node, query) = (&cluster.writer, &cluster.queries[0]);
    let old_deltas = old_head.get_generation().unwrap().deltas.clone();
    node.store.set_fault_hook(move |request| {
        let is_old = old_deltas.iter().any(|delta| *delta.object.path == *request.path);
        is_old.then(|| Fault::Hold(Box::pin(std::future::pending())))
    });
    let snapshot = Some(old_head.get_id());
    let pinned =
        node.node.search(TABLE, SearchRequest { snapshot, ..SearchRequest::new(query.clone(), K) });
    timeout(Duration::from_millis(100), pinned).await.unwrap_err();
    timeout(Duration::from_millis(100), node.search(query)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn search_on_the_snapshot_before_a_fold_reads_no_delta_on_a_full_node() {
    let (mut cluster, indexer) = create_table(100).await;
    commit_deltas(&mut cluster).await;
    indexer.node.stop().await;
    let directory = tempfile::tempdir().unwrap();
    let configure = |options: &mut NodeOptions| {
        options.disk_cache = Some(DiskCache::open(directory.path(), 1 << 30).unwrap());
        // Refine sections take all that the scan codes leave.
        options.query.memory_bytes = 640 << 10;
        options.query.read_size_bytes = 512 << 10;
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    let snapshot = Some(cluster.get_head().await.get_id());
    let request = SearchRequest { snapshot, ..SearchRequest::new(cluster.queries[0].clone(), K) };
    let only_fold = |options: &mut NodeOptions| options.indexer.min_rebuild_growth_factor = 10.0;
    let _indexer = cluster.start_node("folding-indexer", Role::Index, only_fold).await;
    for _ in 0..200 {
        let stats = node.node.search(TABLE, request.clone()).await.unwrap().stats;
        assert_eq!(stats.storage_read_count, 0);
        sleep(Duration::from_millis(20)).await;
    }
    assert!(cluster.get_head().await.get_generation().unwrap().deltas.is_empty());
}

#[tokio::test(start_paused = true)]
async fn loaded_fold_follows_the_deltas_until_it_is_published() {
    let (mut cluster, _indexer) = create_table(100).await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let head = cluster.get_head().await;
    // A copy of a base run stands in for the result of a fold.
    for (shard, base) in head.get_generation().unwrap().bases.iter().enumerate() {
        let path = format!("{}.copy", base.object.path);
        let content = cluster.store.get(&base.object.path).await.unwrap();
        cluster.store.put(&path, PathTag::from_path(&path).bind_object(&content)).await.unwrap();
        let mut base = base.clone();
        base.object.path = path.into();
        cluster.writer.node.get_query_engine().warm_base(&head, shard, &base).await;
    }
    commit_delta(&mut cluster).await;
    let both_bytes = get_overlay_bytes(&node);
    let other_node = cluster.start_node("other", Role::Query, |_| {}).await;
    assert_eq!(both_bytes, 2 * get_overlay_bytes(&other_node));
}

#[tokio::test(start_paused = true)]
async fn overlays_drop_an_unpublished_delta_whose_file_the_published_one_omits() {
    let (mut cluster, indexer) = create_table(100).await;
    commit_deltas(&mut cluster).await;
    let node = start_small_node(&mut cluster, None).await;
    // The index node stops after the query node has loaded its delta, and before the commit.
    fail_delta_commits(&[&indexer, &cluster.writer]);
    let (start, loaded_bytes) = (cluster.live_ids.len(), get_overlay_bytes(&node));
    cluster.append_rows(start..start + 200).await;
    sleep(Duration::from_secs(5)).await;
    let head = cluster.get_head().await;
    assert!(get_overlay_bytes(&node) > loaded_bytes && head.get_uncovered_row_count() == 200);
    indexer.node.stop().await;
    sleep(Duration::from_secs(60)).await;
    cluster.writer.store.set_fault_hook(|_| None);

    let path = head.get_file_path(head.get_covered_end()).await.unwrap();
    let removal = FileChange::from_paths(Vec::new(), vec![path]);
    cluster.writer.node.change_files(TABLE, removal, None).await.unwrap();
    cluster.live_ids.retain(|id| *id < start as i64);
    cluster.append_rows(start + 200..start + 400).await;
    let _indexer = cluster.start_node("third-indexer", Role::Index, keep_deltas(100)).await;
    let head = cluster.wait_until_covered().await;
    assert!(!head.get_generation().unwrap().deltas.last().unwrap().omitted_files.is_empty());

    // The small node reads each entry from the store, by its position in the delta.
    for id in start + 200..start + 400 {
        let results = node.search(&cluster.rows.row(id).to_vec()).await.results;
        assert_eq!(list_ids(&results)[0], id as i64);
    }
}

/// Returns a table that has had a purge, and its index node.
async fn create_purged_table() -> (TestCluster, TestNode) {
    let (cluster, indexer) = create_table(3).await;
    let number = cluster.get_head().await.get_generation().unwrap().number;
    cluster.writer.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
    cluster.wait_for_head(|head| head.get_generation().unwrap().number > number).await;
    (cluster, indexer)
}

/// Registers a copy of the Parquet file that an append of `ids` to another table writes.
async fn register_rows(cluster: &TestCluster, ids: Range<usize>) {
    let (node, path) = (&cluster.writer.node, "exports/added.parquet");
    node.create_table(CreateTableRequest::new("source", DIMENSION), None).await.unwrap();
    let create_row = |id| json!({"id": id, "vector": cluster.rows.row(id).to_vec()});
    let body = json!({"rows": Vec::from_iter(ids.map(create_row))}).to_string();
    node.append("source", RowFormat::Json, body.into(), None).await.unwrap();
    let source = node.get_catalog().open_table("source").await.unwrap();
    let source_path = source.get_fresh_head().await.unwrap().get_file_path(0).await.unwrap();
    cluster.store.put(path, cluster.store.get(&source_path).await.unwrap()).await.unwrap();
    let change = FileChange::from_paths(vec![path.into()], Vec::new());
    node.change_files(TABLE, change, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn overlays_drop_an_unpublished_delta_whose_rows_the_published_one_erases() {
    // With `is_merged`, the query node first sees the published delta as a part of a merged one.
    for is_merged in [false, true] {
        let (mut cluster, indexer) = create_purged_table().await;
        let node = cluster.start_node("query", Role::Query, |_| {}).await;
        fail_delta_commits(&[&indexer, &cluster.writer]);
        let (ids, loaded_bytes) = (7000..8000, get_overlay_bytes(&node));
        register_rows(&cluster, ids.clone()).await;
        sleep(Duration::from_secs(5)).await;
        let head = cluster.get_head().await;
        assert!(get_overlay_bytes(&node) > loaded_bytes && head.get_uncovered_row_count() == 1000);
        indexer.node.stop().await;
        sleep(Duration::from_secs(60)).await;
        cluster.writer.store.set_fault_hook(|_| None);

        cluster.delete_rows(ids.clone().step_by(10).map(|id| id as i64).collect()).await;
        node.store.set_fault_hook(move |request| {
            (is_merged && request.path.ends_with(".delta")).then_some(Fault::Fail)
        });
        let _indexer = cluster.start_node("third-indexer", Role::Index, keep_deltas(1)).await;
        cluster.wait_until_covered().await;
        if is_merged {
            commit_delta(&mut cluster).await;
            cluster.wait_for_head(|head| head.get_generation().unwrap().deltas.len() == 1).await;
            node.store.set_fault_hook(|_| None);
        }

        for id in ids.step_by(5) {
            let request = SearchRequest::new(cluster.rows.row(id).to_vec(), K);
            let request = SearchRequest { filter: Some(format!("id = {id}")), ..request };
            let results = node.node.search(TABLE, request).await.unwrap().results;
            let expected = Vec::from_iter((id % 10 != 0).then_some(id as i64));
            assert_eq!(list_ids(&results), expected, "is_merged is {is_merged}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn overlays_of_a_purged_table_keep_the_deltas_that_are_published_and_merged() {
    let (mut cluster, _indexer) = create_purged_table().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let read_count = count_delta_reads(&node);
    for _ in 0..10 {
        commit_delta(&mut cluster).await;
    }
    cluster.wait_for_head(|head| head.get_generation().unwrap().deltas.len() <= 3).await;
    cluster.search_all(&node).await;
    assert_eq!(read_count.load(Ordering::Relaxed), 10);
}

fn fail_delta_commits(nodes: &[&TestNode]) {
    for node in nodes {
        node.store.set_fault_hook(|request| {
            let content = String::from_utf8_lossy(request.content.map_or(&[], |it| it));
            (request.path.contains("/log/") && content.contains(".delta")).then_some(Fault::Fail)
        });
    }
}

fn get_overlay_bytes(node: &TestNode) -> u64 {
    node.node.get_query_engine().get_memory_usage().overlay_bytes
}
