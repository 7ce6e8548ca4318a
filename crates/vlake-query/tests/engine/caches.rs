//! What a search reads from the store, and what a node keeps in memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_api::SearchRequest;
use vlake_cluster::Role;
use vlake_node::NodeOptions;
use vlake_storage::{DiskCache, Fault, InstrumentedStore, LatencyProfile, RequestKind};

use crate::harness::{BASE_ROW_COUNT, K, TABLE, TestCluster, TestNode, measure_index_bytes};

fn count_read_bytes(node: &TestNode) -> u64 {
    node.store.get_totals(RequestKind::Get).size_bytes
}

#[tokio::test(start_paused = true)]
async fn no_search_waits_for_a_read_during_commits_deltas_folds_and_a_swap() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let nodes = cluster.start_query_nodes(3, 64 << 20).await;
    for node in nodes.iter().chain([&indexer, &cluster.writer]) {
        node.store.set_latency(Some(LatencyProfile::S3));
    }
    let is_done = Arc::new(AtomicBool::new(false));
    let queries = cluster.queries.clone();
    let run_queries = async {
        for (index, query) in queries.iter().cycle().enumerate() {
            let response = nodes[index % nodes.len()].search(query).await;
            assert_eq!(response.stats.storage_read_count, 0, "snapshot {}", response.snapshot);
            if is_done.load(Ordering::Relaxed) {
                break;
            }
        }
    };
    let change_table = async {
        let first_bases = cluster.get_head().await.get_generation().unwrap().bases.clone();
        for start in (BASE_ROW_COUNT..BASE_ROW_COUNT + 600).step_by(50) {
            cluster.append_rows(start..start + 50).await;
            cluster.delete_rows(vec![start as i64 - 3000]).await;
            sleep(Duration::from_millis(500)).await;
        }
        let head = cluster.wait_until_covered().await;
        let generation = head.get_generation().unwrap();
        assert!(generation.number == 1 && generation.bases != first_bases, "no fold happened");
        cluster.writer.node.request_rebuild(TABLE, None).await.unwrap();
        let mut start = BASE_ROW_COUNT + 600;
        while cluster.get_head().await.get_generation().unwrap().number == 1 {
            cluster.append_rows(start..start + 10).await;
            start += 10;
            sleep(Duration::from_millis(300)).await;
        }
        sleep(Duration::from_secs(1)).await;
        is_done.store(true, Ordering::Relaxed);
    };
    futures::join!(run_queries, change_table);
}

#[tokio::test(start_paused = true)]
async fn cold_probe_costs_at_most_two_reads_and_a_repeat_none() {
    let (cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let shard_count = cluster.get_head().await.get_generation().unwrap().bases.len() as u64;
    let stats = cluster.writer.search(&cluster.queries[0]).await.stats;
    // Besides the sections: the model, and the directory of each shard.
    let max_read_count = 2 * stats.probed_cluster_count + 1 + shard_count;
    assert!((stats.probed_cluster_count..=max_read_count).contains(&stats.storage_read_count));
    assert_eq!(cluster.writer.search(&cluster.queries[0]).await.stats.storage_read_count, 0);
}

#[tokio::test(start_paused = true)]
async fn concurrent_rescores_share_one_round_of_reads() {
    const READ_TIME: Duration = Duration::from_millis(100);
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = &cluster.start_query_nodes(1, 64 << 20).await[0];
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    node.store.set_fault_hook(move |request| {
        let is_data_file = request.path.ends_with(".parquet");
        counter.fetch_add(is_data_file.into(), Ordering::Relaxed);
        is_data_file.then(|| Fault::PauseBefore(Box::pin(sleep(READ_TIME))))
    });
    let request =
        SearchRequest { rescore: true, ..SearchRequest::new(cluster.queries[0].clone(), K) };
    let started_at = tokio::time::Instant::now();
    let searches = (0..50).map(|_| node.node.search(TABLE, request.clone()));
    let responses = futures::future::try_join_all(searches).await.unwrap();
    assert!(responses.iter().all(|response| response.results == responses[0].results));
    assert!((1..=K).contains(&read_count.load(Ordering::Relaxed)), "{read_count:?}");
    assert_eq!(started_at.elapsed(), READ_TIME);
}

#[tokio::test(start_paused = true)]
async fn node_with_enough_memory_holds_everything_and_calls_no_peer() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(4, 64 << 20).await;
    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(5)));
    let started_at = tokio::time::Instant::now();
    for node in &nodes {
        assert_eq!(cluster.count_reads(node).await, 0);
    }
    assert_eq!(started_at.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn nodes_with_less_memory_share_the_shards() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let index_bytes = measure_index_bytes(&cluster.get_head().await);
    let memory_bytes = index_bytes * 4 / 3;
    let nodes = cluster.start_query_nodes(6, memory_bytes as usize).await;
    sleep(Duration::from_secs(10)).await;
    let resident_bytes: Vec<u64> = nodes.iter().map(TestNode::get_resident_bytes).collect();
    assert!(resident_bytes.iter().all(|bytes| *bytes < index_bytes), "{resident_bytes:?}");
    assert!(resident_bytes.iter().sum::<u64>() > index_bytes * 19 / 10, "{resident_bytes:?}");
    for node in &nodes {
        assert_eq!(cluster.count_reads(node).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_start_together_read_only_their_shares() {
    let (cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let head = cluster.get_head().await;
    let load_count = Arc::new(AtomicUsize::new(0));
    let count_loaded_shards = |store: &InstrumentedStore| {
        store.set_latency(Some(LatencyProfile::S3));
        let (load_count, paths) = (load_count.clone(), Arc::new(Mutex::new(BTreeSet::new())));
        store.set_fault_hook(move |request| {
            let (load_count, paths) = (load_count.clone(), paths.clone());
            let path = Some(request.path.to_string()).filter(|path| path.ends_with(".base"))?;
            Some(Fault::PauseBefore(Box::pin(async move {
                sleep(Duration::from_secs(1)).await;
                load_count.fetch_add(paths.lock().insert(path).into(), Ordering::Relaxed);
            })))
        });
    };
    let memory_bytes = measure_index_bytes(&head) as usize * 4 / 3;
    cluster.start_query_nodes_together(8, memory_bytes, count_loaded_shards).await;
    assert_eq!(load_count.load(Ordering::Relaxed), 2 * head.get_generation().unwrap().bases.len());
}

#[tokio::test(start_paused = true)]
async fn disk_cache_drops_a_replaced_generation() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let directory = tempfile::tempdir().unwrap();
    let disk_cache = DiskCache::open(directory.path(), 1 << 30).unwrap();
    let configure = |options: &mut NodeOptions| options.disk_cache = Some(disk_cache.clone());
    let _node = cluster.start_node("query", Role::Query, configure).await;
    let generation_bytes = disk_cache.get_used_bytes();
    cluster.rebuild_index().await;
    assert!(disk_cache.get_used_bytes() > generation_bytes * 3 / 2);
    sleep(Duration::from_secs(10)).await;
    let used_bytes = disk_cache.get_used_bytes();
    assert!(used_bytes.abs_diff(generation_bytes) < generation_bytes / 4, "{used_bytes}");
}

#[tokio::test(start_paused = true)]
async fn replaced_generation_is_released() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let index_bytes = measure_index_bytes(&cluster.rebuild_index().await);
    assert!(node.get_resident_bytes() > index_bytes * 3 / 2);
    sleep(Duration::from_secs(10)).await;
    assert!((index_bytes * 9 / 10..=index_bytes).contains(&node.get_resident_bytes()));
}

#[tokio::test(start_paused = true)]
async fn nodes_with_room_for_less_than_two_generations_hand_their_memory_over() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let head = cluster.get_head().await;
    let index_bytes = measure_index_bytes(&head);
    let nodes = cluster.start_query_nodes(8, index_bytes as usize * 14 / 5).await;
    cluster.rebuild_index().await;
    assert!(nodes.iter().all(|node| node.get_resident_bytes() < index_bytes * 19 / 10));
    // Any call to a peer would now take time.
    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(1)));
    for (snapshot, delay) in [(Some(head.get_id()), Duration::ZERO), (None, Duration::from_secs(1))]
    {
        sleep(delay).await;
        let started_at = tokio::time::Instant::now();
        for (node, query) in nodes.iter().cycle().zip(&cluster.queries) {
            let request = SearchRequest { snapshot, ..SearchRequest::new(query.clone(), K) };
            assert_eq!(node.node.search(TABLE, request).await.unwrap().stats.storage_read_count, 0);
        }
        assert_eq!(started_at.elapsed(), Duration::ZERO, "snapshot {snapshot:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn disk_cache_supplies_refine_sections_and_survives_a_restart() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let expected = cluster.search_all(&cluster.writer).await;
    let index_bytes = measure_index_bytes(&cluster.get_head().await);
    let directory = tempfile::tempdir().unwrap();
    let disk_cache = DiskCache::open(directory.path(), 1 << 30).unwrap();
    for is_restart in [false, true] {
        let node = cluster
            .start_node("query", Role::Query, |options| {
                options.disk_cache = Some(disk_cache.clone());
                options.query.memory_bytes = index_bytes as usize * 2 / 3;
            })
            .await;
        assert_eq!(count_read_bytes(&node) < index_bytes / 2, is_restart);
        assert!(node.get_resident_bytes() < index_bytes / 2);
        assert_eq!(cluster.count_reads(&node).await, 0);
        assert_eq!(cluster.search_all(&node).await, expected);
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disk_cache_supplies_cells_when_only_the_heads_fit() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let expected = cluster.search_all(&cluster.writer).await;
    let unlimited = cluster.start_node("query", Role::Query, |_| {}).await;
    let usage = unlimited.node.get_query_engine().get_memory_usage();
    unlimited.node.stop().await;
    let directory = tempfile::tempdir().unwrap();
    let disk_cache = DiskCache::open(directory.path(), 1 << 30).unwrap();
    let node = cluster
        .start_node("query", Role::Query, |options| {
            options.disk_cache = Some(disk_cache.clone());
            options.query.memory_bytes = (2 * usage.routing_bytes + usage.scan_bytes / 2) as usize;
        })
        .await;
    assert!((1..usage.scan_bytes).contains(&node.get_resident_bytes()));
    assert_eq!(cluster.count_reads(&node).await, 0);
    assert_eq!(cluster.search_all(&node).await, expected);

    disk_cache.prepare_removal(&[])();
    assert_eq!(cluster.search_all(&node).await, expected);
}

#[tokio::test(start_paused = true)]
async fn damaged_disk_cache_is_replaced_from_the_store() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let expected = cluster.search_all(&cluster.writer).await;
    let memory_bytes = measure_index_bytes(&cluster.get_head().await) as usize * 2 / 3;
    let directory = tempfile::tempdir().unwrap();
    let node = cluster
        .start_node("query", Role::Query, |options| {
            options.disk_cache = Some(DiskCache::open(directory.path(), 1 << 30).unwrap());
            options.query.memory_bytes = memory_bytes;
        })
        .await;
    let subdirectory = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
    for file in subdirectory.read_dir().unwrap() {
        let path = file.unwrap().path();
        let damaged: Vec<u8> = std::fs::read(&path).unwrap().iter().map(|byte| byte ^ 1).collect();
        std::fs::write(path, damaged).unwrap();
    }
    let read_bytes = count_read_bytes(&node);
    assert_eq!(cluster.search_all(&node).await, expected);
    assert!(count_read_bytes(&node) > read_bytes);
}
