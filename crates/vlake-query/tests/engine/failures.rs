//! Slow, dead and departing peers, and damaged objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use vlake_api::{GetRequest, SearchRequest, SearchResult};
use vlake_cluster::{Cluster, ClusterOptions, MemberState, Partition, Role};
use vlake_core::{Environment, ErrorKind, RowId};
use vlake_node::NodeOptions;
use vlake_storage::{DiskCache, Fault, RequestKind, Store};

use crate::harness::{K, TABLE, TestCluster, TestNode, measure_index_bytes};

const PAUSED: Partition = Partition { blocks_incoming: true, blocks_outgoing: true };

/// Searches through the node that owns nothing. Returns the highest latency and the reads.
async fn search_remotely(cluster: &TestCluster, expected: &[Vec<SearchResult>]) -> (Duration, u64) {
    let (mut max_latency, mut read_count) = (Duration::ZERO, 0);
    for (query, expected) in cluster.queries.iter().zip(expected) {
        let started_at = Instant::now();
        let response = cluster.writer.search(query).await;
        assert_eq!(&response.results, expected);
        max_latency = max_latency.max(started_at.elapsed());
        read_count += response.stats.storage_read_count;
    }
    (max_latency, read_count)
}

#[tokio::test(start_paused = true)]
async fn searches_stay_in_their_zone_until_it_fails() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let set_zone = |zone: &'static str| {
        move |options: &mut NodeOptions| options.cluster.zone = Some(zone.into())
    };
    let mut nodes = Vec::new();
    for (address, zone) in [("a-0", "a"), ("a-1", "a"), ("b-0", "b"), ("b-1", "b")] {
        nodes.push(cluster.start_node(address, Role::Query, set_zone(zone)).await);
    }
    let expected = cluster.search_all(&cluster.writer).await;
    cluster.writer = cluster.start_node("coordinator", Role::Ingest, set_zone("a")).await;
    cluster.search_all(&cluster.writer).await;
    cluster.network.set_link_hook(|source, destination| {
        let is_cross_zone = source == "coordinator" && destination.starts_with("b-");
        Some(Duration::from_millis(if is_cross_zone { 5 } else { 0 }))
    });
    assert_eq!(search_remotely(&cluster, &expected).await, (Duration::ZERO, 0));

    nodes[..2].iter().for_each(|node| node.node.get_cluster().set_partition(PAUSED));
    let (max_latency, read_count) = search_remotely(&cluster, &expected).await;
    assert!(max_latency < Duration::from_millis(100) && read_count == 0, "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn uncovered_files_of_a_large_cluster_cost_no_round_trip_of_their_own() {
    const DELAY: Duration = Duration::from_millis(2);
    let mut cluster = TestCluster::create_mixed().await;
    let _nodes = cluster.start_query_nodes(3, 64 << 20).await;
    let expected = cluster.search_all(&cluster.writer).await;
    let mut latencies = Vec::new();
    for max_broadcast_node_count in [3, 2] {
        let configure = |options: &mut NodeOptions| {
            options.query.max_broadcast_node_count = max_broadcast_node_count;
        };
        let address = format!("coordinator-{max_broadcast_node_count}");
        cluster.writer = cluster.start_node(&address, Role::Ingest, configure).await;
        cluster.network.set_link_hook(|_, _| Some(DELAY));
        cluster.search_all(&cluster.writer).await;
        latencies.push(search_remotely(&cluster, &expected).await.0);
    }
    assert_eq!(latencies[0] - latencies[1], 2 * DELAY, "{latencies:?}");
}

#[tokio::test(start_paused = true)]
async fn paused_owner_costs_one_hedge_delay() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(3, 64 << 20).await;
    let expected = cluster.search_all(&cluster.writer).await;
    let mut latencies = Vec::new();
    for node in &nodes {
        node.node.get_cluster().set_partition(PAUSED);
        let (max_latency, read_count) = search_remotely(&cluster, &expected).await;
        assert_eq!(read_count, 0);
        latencies.push(max_latency);
        node.node.get_cluster().set_partition(Partition::default());
        sleep(Duration::from_secs(5)).await;
    }
    assert_eq!(latencies.into_iter().max(), Some(Duration::from_millis(10)));
}

#[tokio::test(start_paused = true)]
async fn search_reads_the_store_when_all_owners_are_paused() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(2, 64 << 20).await;
    let expected = cluster.search_all(&cluster.writer).await;
    for node in &nodes {
        node.node.get_cluster().set_partition(PAUSED);
    }
    let (max_latency, read_count) = search_remotely(&cluster, &expected).await;
    assert!(read_count > 0 && max_latency < Duration::from_secs(3), "{max_latency:?}");
}

fn stall_scans(nodes: &[TestNode]) {
    for node in nodes {
        node.store.set_fault_hook(|request| {
            let is_scan = request.path.ends_with(".base") || request.path.ends_with(".parquet");
            is_scan.then(|| Fault::PauseBefore(Box::pin(std::future::pending())))
        });
    }
}

#[tokio::test(start_paused = true)]
async fn owners_that_answer_only_pings_cost_one_fallback_delay_in_all() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(2, 16 << 10).await;
    let expected = cluster.search_all(&cluster.writer).await;
    stall_scans(&nodes);
    let (max_latency, _) = search_remotely(&cluster, &expected[..3]).await;
    assert!((1.0..1.3).contains(&max_latency.as_secs_f64()), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn silent_owners_cause_no_refusal_under_load() {
    for (is_stalled, rate) in [(false, 50), (false, 200), (false, 500), (true, 50), (true, 200)] {
        let mut cluster = TestCluster::create_mixed().await;
        let nodes =
            cluster.start_query_nodes(2, if is_stalled { 16 << 10 } else { 64 << 20 }).await;
        cluster.search_all(&cluster.writer).await;
        let search = async |index: u32| {
            sleep(Duration::from_secs(1) * index / rate).await;
            let started_at = Instant::now();
            cluster.writer.search(&cluster.queries[index as usize % cluster.queries.len()]).await;
            assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
        };
        let silence_owners = async {
            sleep(Duration::from_secs(1)).await;
            match is_stalled {
                true => stall_scans(&nodes),
                false => nodes.iter().for_each(|it| it.node.get_cluster().set_partition(PAUSED)),
            }
        };
        tokio::join!(futures::future::join_all((0..3 * rate).map(search)), silence_owners);
    }
}

#[tokio::test(start_paused = true)]
async fn search_that_finds_its_index_deleted_does_not_wait_for_silent_owners() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(2, 16 << 10).await;
    stall_scans(&nodes);
    for base in cluster.get_head().await.get_generation().unwrap().bases.iter() {
        cluster.store.delete(&base.object.path).await.unwrap();
    }
    let (request, started_at) = (SearchRequest::new(cluster.queries[0].clone(), K), Instant::now());
    let error = cluster.writer.node.search(TABLE, request).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ObjectNotFound);
    assert!(started_at.elapsed() < Duration::from_millis(1300), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn owner_that_is_behind_answers_for_the_requested_snapshot() {
    let mut cluster = TestCluster::create_mixed().await;
    let owner = cluster
        .start_node("query", Role::Query, |options| options.catalog.poll_interval *= 1000)
        .await;
    let previous = cluster.search_all(&cluster.writer).await;
    owner.node.get_cluster().set_partition(PAUSED);
    cluster
        .delete_rows(previous.iter().flat_map(|it| crate::harness::list_ids(it)).collect())
        .await;
    // The announcement is repeated until the owner has left the view.
    sleep(Duration::from_secs(13)).await;
    owner.node.get_cluster().set_partition(Partition::default());
    sleep(Duration::from_secs(2)).await;
    let owner_head = owner.open_table().await.get_cached_head().unwrap();
    assert!(owner_head.get_id() < cluster.get_head().await.get_id());

    assert!(cluster.compute_recall(&cluster.search_all(&cluster.writer).await) >= 0.9);
    assert!(owner.open_table().await.get_cached_head().unwrap().get_id() > owner_head.get_id());
}

#[tokio::test(start_paused = true)]
async fn shards_move_without_a_cold_read_when_nodes_join_and_drain() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let memory_bytes = measure_index_bytes(&cluster.get_head().await) as usize * 4 / 3;
    let nodes = cluster.start_query_nodes(7, memory_bytes).await;
    let expected = cluster.search_all(&cluster.writer).await;
    for node in &nodes {
        node.store.set_latency(Some(vlake_storage::LatencyProfile::S3));
    }
    for node in &nodes[..2] {
        node.node.drain(Duration::from_secs(60)).await;
        node.node.stop().await;
        assert_eq!(search_remotely(&cluster, &expected).await, (Duration::ZERO, 0));
    }
    let _joined =
        cluster.start_node("joined", Role::Query, |it| it.query.memory_bytes = memory_bytes).await;
    assert_eq!(search_remotely(&cluster, &expected).await, (Duration::ZERO, 0));
}

#[tokio::test(start_paused = true)]
async fn replica_serves_a_shard_until_the_successor_of_a_dead_owner_has_loaded_it() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let memory_bytes = measure_index_bytes(&cluster.get_head().await) as usize * 4 / 3;
    let nodes = cluster.start_query_nodes(5, memory_bytes).await;
    let expected = cluster.search_all(&cluster.writer).await;
    sleep(Duration::from_secs(10)).await;
    let measure_searches = async || {
        cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(1)));
        let started_at = Instant::now();
        search_remotely(&cluster, &expected).await;
        cluster.network.set_link_hook(|_, _| Some(Duration::ZERO));
        started_at.elapsed()
    };
    let usual_time = measure_searches().await;
    let request_count = Arc::new(AtomicUsize::new(0));
    for node in &nodes {
        let request_count = request_count.clone();
        node.store.set_fault_hook(move |request| {
            let is_base = request.path.ends_with(".base");
            request_count.fetch_add(is_base.into(), Ordering::Relaxed);
            is_base.then(|| Fault::Hold(Box::pin(std::future::pending())))
        });
    }
    let dead_node = nodes.iter().max_by_key(|node| node.get_resident_bytes()).unwrap();
    dead_node.node.get_cluster().set_partition(PAUSED);
    sleep(Duration::from_secs(15)).await;
    assert_eq!(cluster.writer.node.get_cluster_status().nodes.len(), 6);
    assert_eq!(search_remotely(&cluster, &expected).await, (Duration::ZERO, 0));

    // A successor that has just declined a shard is not asked for it again.
    let (time, max_time) = (measure_searches().await, usual_time * 11 / 10);
    assert!(time < max_time, "{time:?} against {usual_time:?}");

    // Every call is now late, and no hedge may make a successor read the store.
    let load_request_count = request_count.load(Ordering::Relaxed);
    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(8)));
    assert_eq!(search_remotely(&cluster, &expected).await.1, 0);
    assert_eq!(request_count.load(Ordering::Relaxed), load_request_count);
}

#[tokio::test(start_paused = true)]
async fn degraded_owner_is_not_ready_and_gets_no_scan() {
    let mut cluster = TestCluster::create_mixed().await;
    let nodes = cluster.start_query_nodes(3, 64 << 20).await;
    let expected = cluster.search_all(&cluster.writer).await;
    nodes[0].node.get_cluster().set_degraded(true).await;
    assert_eq!(
        nodes.iter().map(|it| it.node.check_readiness().is_ok()).collect::<Vec<_>>(),
        [false, true, true]
    );
    cluster.network.set_link_hook(|_, target| {
        Some(if target == "query-0" { Duration::from_millis(5) } else { Duration::ZERO })
    });
    assert_eq!(search_remotely(&cluster, &expected).await, (Duration::ZERO, 0));
}

#[tokio::test(start_paused = true)]
async fn damaged_index_gives_an_error_and_is_rebuilt() {
    for damaged_kind in ["model", "base", "delta", "missing base"] {
        let mut cluster = TestCluster::create_mixed().await;
        let generation = cluster.get_head().await.get_generation().unwrap().clone();
        let path = match damaged_kind {
            "model" => &generation.model.path,
            "delta" => &generation.deltas[0].object.path,
            _ => &generation.bases[0].object.path,
        };
        let mut content = cluster.store.get(path).await.unwrap().to_vec();
        content[100] ^= 1;
        let expected_kind = if damaged_kind == "missing base" {
            cluster.store.delete(path).await.unwrap();
            ErrorKind::ObjectNotFound
        } else {
            cluster.store.put(path, content.into()).await.unwrap();
            ErrorKind::Corrupt
        };
        let node = cluster.start_node("query", Role::Query, |_| {}).await;
        // So many results that the search reads every cluster.
        let request = SearchRequest::new(cluster.queries[0].clone(), 100 * K);
        let error = node.node.search(TABLE, request.clone()).await.unwrap_err();
        assert_eq!(error.kind(), expected_kind, "{damaged_kind}: {error}");
        assert!(error.to_string().contains(&**path), "{error}");

        let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
        cluster
            .wait_for_head(|head| head.get_generation().unwrap().number > generation.number)
            .await;
        assert_eq!(node.node.search(TABLE, request).await.unwrap().results.len(), 100 * K);
    }
}

fn make_unreadable(node: &TestNode, path: Arc<str>) {
    node.store.set_fault_hook(move |it| {
        (it.kind == RequestKind::Get && it.path == &*path).then_some(Fault::FailAsUnreadable)
    });
}

#[tokio::test(start_paused = true)]
async fn unreadable_index_objects_are_rebuilt_after_a_read_or_verify() {
    for uses_verify in [false, true] {
        let (cluster, _indexer) = TestCluster::create_indexed().await;
        let node = &cluster.writer;
        let assert_reported = async |path: &str| {
            let problems = node.node.verify_table(TABLE).await.unwrap().problems;
            assert!(matches!(&problems[..], [problem] if problem.contains(path)), "{problems:?}");
        };
        let head = cluster.wait_for_head(|head| !head.get_id_runs().is_empty()).await;
        let path = &head.get_id_runs()[0].object.path;
        make_unreadable(node, path.clone());
        if uses_verify {
            assert_reported(path).await;
        } else {
            let request = GetRequest::new(vec![RowId::Int64(1)]);
            assert_eq!(node.node.get_rows(TABLE, request).await.unwrap().rows.len(), 1);
        }
        cluster
            .wait_for_head(|it| it.get_id_runs().first().is_some_and(|it| it.object.path != *path))
            .await;

        let generation = head.get_generation().unwrap();
        let path = &generation.bases[0].object.path;
        make_unreadable(node, path.clone());
        if uses_verify {
            assert_reported(path).await;
        } else {
            let request = SearchRequest::new(cluster.queries[0].clone(), 100 * K);
            let error = node.node.search(TABLE, request).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
        }
        cluster
            .wait_for_head(|head| head.get_generation().unwrap().number > generation.number)
            .await;
        assert_eq!(node.search(&cluster.queries[0]).await.results.len(), K);
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_exact_search_does_not_hold_the_read_buffers_of_other_searches() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    // The read of one data file exceeds the read buffers.
    let node = cluster.start_query_nodes(1, 64 << 10).await.remove(0);
    node.store.set_fault_hook(|request| {
        let is_data_file = request.path.ends_with(".parquet");
        is_data_file.then(|| Fault::PauseBefore(Box::pin(std::future::pending())))
    });
    let request =
        SearchRequest { exact: true, ..SearchRequest::new(cluster.queries[0].clone(), K) };
    let search_later = async {
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(1), node.search(&cluster.queries[1])).await
    };
    tokio::select! {
        _ = node.node.search(TABLE, request) => panic!("the exact search read no data file"),
        response = search_later => assert!(response.unwrap().stats.storage_read_count > 0),
    }
}

/// Returns the store reads of searches on one of six query nodes, none of which can hold the index.
/// `earlier_node_count` of them serve no scan of this release.
async fn count_reads_beside_earlier_nodes(earlier_node_count: usize) -> u64 {
    const NODE_COUNT: usize = 6;
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let mut earlier_nodes = Vec::new();
    for index in NODE_COUNT - earlier_node_count..NODE_COUNT {
        let (environment, address) =
            (Environment::for_test(100 + index as u64), format!("query-{index}"));
        let transport = cluster.network.create_transport(&environment, &address);
        let (store, options) = (cluster.store.clone(), ClusterOptions::default());
        let node = Cluster::new(environment, store, transport, &address, &[Role::Query], options);
        node.join(MemberState::Ready).await;
        earlier_nodes.push(node);
    }
    let memory_bytes = measure_index_bytes(&cluster.get_head().await) as usize;
    let (directory, mut nodes) = (tempfile::tempdir().unwrap(), Vec::new());
    for index in 0..NODE_COUNT - earlier_node_count {
        let address = format!("query-{index}");
        let configure = |options: &mut NodeOptions| {
            options.query.memory_bytes = memory_bytes;
            options.disk_cache =
                Some(DiskCache::open(&directory.path().join(&address), 1 << 30).unwrap());
        };
        nodes.push(cluster.start_node(&address, Role::Query, configure).await);
    }
    sleep(Duration::from_secs(10)).await;
    cluster.count_reads(&nodes[0]).await
}

/// An open bug: see journal/bugs/upgrade/rolling-upgrade-refuses-searches.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a ready node reads the shards of the earlier release")]
async fn first_upgraded_node_searches_without_store_reads() {
    assert_eq!(count_reads_beside_earlier_nodes(0).await, 0);
    let read_count = count_reads_beside_earlier_nodes(5).await;
    assert_eq!(read_count, 0, "a ready node reads the shards of the earlier release");
}
