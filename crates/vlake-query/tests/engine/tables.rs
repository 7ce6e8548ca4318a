//! Many tables on a node whose memory holds few of them.

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};
use vlake_api::{CreateTableRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_node::NodeOptions;
use vlake_storage::{Fault, LatencyProfile};

use crate::harness::{DIMENSION, K, TABLE, TestCluster, TestNode};

const TABLE_COUNT: usize = 24;

/// Returns the names of the tables, which all have the same rows.
async fn create_tables(cluster: &TestCluster, row_count: usize) -> Vec<String> {
    let create_row = |id: usize| json!({"id": id, "vector": cluster.rows.row(id).to_vec()});
    let body = json!({"rows": (0..row_count).map(create_row).collect::<Vec<_>>()}).to_string();
    let names: Vec<_> = (0..TABLE_COUNT).map(|index| format!("table-{index:02}")).collect();
    for name in &names {
        let writer = &cluster.writer.node;
        writer.create_table(CreateTableRequest::new(name, DIMENSION), None).await.unwrap();
        writer.append(name, RowFormat::Json, body.clone().into(), None).await.unwrap();
    }
    names
}

/// Returns the store reads of the search.
async fn search_table(cluster: &TestCluster, node: &TestNode, name: &str) -> u64 {
    let response = node.node.search(name, SearchRequest::new(cluster.rows.row(7).to_vec(), K));
    let response = response.await.unwrap();
    assert_eq!(response.results[0].id, vlake_core::RowId::Int64(7));
    response.stats.storage_read_count
}

/// Searches each of `names` until the planner has seen that, and then expects no store read.
async fn check_tables_become_warm(cluster: &TestCluster, node: &TestNode, names: &[String]) {
    for _ in 0..3 {
        for name in names {
            search_table(cluster, node, name).await;
        }
        sleep(Duration::from_secs(4)).await;
    }
    for name in names {
        assert_eq!(search_table(cluster, node, name).await, 0, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn models_of_many_tables_stay_within_the_memory_and_follow_the_searches() {
    const MEMORY_BYTES: usize = 384 << 10;
    let mut cluster = TestCluster::create_empty(3600).await;
    let names = create_tables(&cluster, 500).await;
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    let mut index_bytes = 0;
    for name in &names {
        while cluster.writer.node.get_table_status(name).await.unwrap().generation.is_none() {
            sleep(Duration::from_millis(100)).await;
        }
        index_bytes += cluster.writer.node.get_table_status(name).await.unwrap().index_size_bytes;
    }
    assert!(index_bytes > 3 * MEMORY_BYTES as u64, "{index_bytes}");
    let configure = |options: &mut NodeOptions| options.query.memory_bytes = MEMORY_BYTES;
    let node = cluster.start_node("query", Role::Query, configure).await;
    for name in names.iter().cycle().take(3 * TABLE_COUNT) {
        search_table(&cluster, &node, name).await;
        sleep(Duration::from_millis(1)).await;
        let usage = node.node.get_query_engine().get_memory_usage();
        let used_bytes = usage.routing_bytes + usage.overlay_bytes + node.get_resident_bytes();
        assert!(used_bytes < MEMORY_BYTES as u64 * 26 / 32, "{usage:?}");
    }
    for active_names in [&names[TABLE_COUNT - 3..], &names[..3]] {
        sleep(Duration::from_secs(70)).await;
        check_tables_become_warm(&cluster, &node, active_names).await;
    }
}

/// An open bug: see journal/bugs/memory/large-model-exceeds-memory-limit.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "routing_bytes exceeds the budget")]
async fn model_of_the_only_table_stays_within_the_memory() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let memory_bytes = cluster.get_head().await.get_generation().unwrap().model.size_bytes / 2;
    let configure = |options: &mut NodeOptions| options.query.memory_bytes = memory_bytes as usize;
    let node = cluster.start_node("query", Role::Query, configure).await;
    sleep(Duration::from_secs(10)).await;
    let usage = node.node.get_query_engine().get_memory_usage();
    assert!(usage.routing_bytes <= memory_bytes, "routing_bytes exceeds the budget: {usage:?}");
}

#[tokio::test(start_paused = true)]
async fn uncovered_files_of_idle_tables_give_way_to_those_that_are_searched() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let names = create_tables(&cluster, 100).await;
    // The files of a quarter of the tables fit with their vectors.
    let configure = |options: &mut NodeOptions| options.query.memory_bytes = 2 << 20;
    let node = cluster.start_node("query", Role::Query, configure).await;
    for active_names in names.chunks(4) {
        check_tables_become_warm(&cluster, &node, active_names).await;
        sleep(Duration::from_secs(70)).await;
    }
}

/// The view of an earlier snapshot holds its uncovered files, so store reads show that it was released.
#[tokio::test(start_paused = true)]
async fn only_one_table_keeps_an_earlier_view_with_many_tombstones() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let (names, writer) = (create_tables(&cluster, 100).await, &cluster.writer.node);
    let mut snapshots = Vec::new();
    for name in &names[..2] {
        let ids = (1000..11_000).map(vlake_core::RowId::Int64).collect();
        snapshots.push(writer.delete(name, ids, None).await.unwrap().snapshot);
        writer.request_rebuild(name, None).await.unwrap();
    }
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    sleep(Duration::from_secs(30)).await;
    let configure = |options: &mut NodeOptions| options.cluster.tombstone_limit_bytes = 64 << 10;
    let node = cluster.start_node("query", Role::Query, configure).await;
    let mut is_cached = Vec::new();
    for index in [0, 0, 1, 1, 0] {
        let request = SearchRequest::new(cluster.rows.row(7).to_vec(), K);
        let request = SearchRequest { snapshot: Some(snapshots[index]), ..request };
        let response = node.node.search(&names[index], request).await.unwrap();
        is_cached.push(response.stats.storage_read_count == 0);
    }
    assert_eq!(is_cached, [false, true, false, true, false]);
}

/// The second node's memory holds only a part of the indexes, so it has none to spare.
#[tokio::test(start_paused = true)]
async fn earlier_snapshots_with_many_tombstones_take_only_the_memory_that_the_indexes_leave() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let (names, writer) = (create_tables(&cluster, 500).await, cluster.writer.node.clone());
    let mut snapshots = Vec::new();
    for name in &names[..4] {
        let ids = (1000..3000).map(vlake_core::RowId::Int64).collect();
        snapshots.push((name, writer.delete(name, ids, None).await.unwrap().snapshot));
    }
    let _indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    sleep(Duration::from_secs(60)).await;
    for (memory_bytes, has_spare_memory) in [(64 << 20, true), (1 << 20, false)] {
        let configure = |options: &mut NodeOptions| {
            options.query.memory_bytes = memory_bytes;
            options.catalog.cache_size_bytes = 16 << 10;
        };
        let node =
            cluster.start_node(&format!("query-{memory_bytes}"), Role::Query, configure).await;
        sleep(Duration::from_secs(10)).await;
        let resident_bytes = node.get_resident_bytes();
        node.store.set_latency(Some(LatencyProfile::S3));
        let mut durations = Vec::new();
        for pause_seconds in [0, 4, 10] {
            sleep(Duration::from_secs(pause_seconds)).await;
            let started_at = Instant::now();
            for (name, id) in &snapshots {
                let table = node.node.get_catalog().open_table(name).await.unwrap();
                assert_eq!(table.get_snapshot(*id).await.unwrap().get_tombstone_count(), 2000);
            }
            durations.push(started_at.elapsed());
        }
        assert_eq!(durations[2].is_zero(), has_spare_memory, "{durations:?}");
        assert_eq!(node.get_resident_bytes(), resident_bytes);
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn unavailable_tables_delay_readiness_by_one_timeout_and_leave_no_other_table_cold() {
    let (cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    for index in 0..TABLE_COUNT {
        let request = CreateTableRequest::new(format!("broken-{index}"), DIMENSION);
        cluster.writer.node.create_table(request, None).await.unwrap();
    }
    let started_at = Instant::now();
    let nodes = cluster.start_query_nodes_together(1, 64 << 20, |store| {
        store.set_fault_hook(|request| {
            request.path.starts_with("broken-").then_some(Fault::Throttle)
        });
    });
    let nodes = nodes.await;
    assert!(started_at.elapsed() < Duration::from_secs(90), "{:?}", started_at.elapsed());
    assert_eq!(search_table(&cluster, &nodes[0], TABLE).await, 0);
}
