//! The load of a generation or a fold that is not published yet.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vlake_catalog::{Generation, Operation, Snapshot};
use vlake_cluster::Role;
use vlake_node::NodeOptions;
use vlake_storage::{DiskCache, Fault};

use crate::harness::{TestCluster, measure_index_bytes};

/// Returns a generation with the runs of `head`, which a node nevertheless loads again.
fn copy_generation(head: &Snapshot) -> Generation {
    let mut generation = Generation::clone(head.get_generation().unwrap());
    Arc::make_mut(&mut generation.bases).iter_mut().for_each(|base| base.file_id_end += 1);
    generation
}

/// Returns how long the hint waits if each read of a base run takes `read_time`, and the node's share
/// of the generation that is then loaded.
async fn measure_generation_hint(read_time: Duration) -> (Duration, f64) {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let read_single_segments = |options: &mut NodeOptions| options.query.read_size_bytes = 1 << 10;
    let node = cluster.start_node("query", Role::Query, read_single_segments).await;
    let (head, generation_bytes) = (cluster.get_head().await, node.get_resident_bytes());
    let turn = Arc::new(tokio::sync::Mutex::new(()));
    node.store.set_fault_hook(move |request| {
        let turn = turn.clone();
        let wait = async move {
            let _turn = turn.lock().await;
            sleep(read_time).await;
        };
        request.path.ends_with(".base").then(|| Fault::Hold(Box::pin(wait)))
    });
    let started_at = Instant::now();
    cluster.writer.node.get_query_engine().warm_generation(&head, &copy_generation(&head)).await;
    (started_at.elapsed(), node.get_resident_bytes() as f64 / generation_bytes as f64 - 1.0)
}

#[tokio::test(start_paused = true)]
async fn hint_waits_for_as_long_as_the_load_progresses() {
    let (wait, loaded_share) = measure_generation_hint(Duration::from_secs(55)).await;
    assert!(wait > Duration::from_secs(1800), "{wait:?}");
    assert_eq!(loaded_share, 1.0);
}

#[tokio::test(start_paused = true)]
async fn hint_ends_when_the_load_stalls() {
    let (wait, loaded_share) = measure_generation_hint(Duration::from_secs(86_400)).await;
    assert!(wait < Duration::from_secs(125), "{wait:?}");
    assert_eq!(loaded_share, 0.0);
}

#[tokio::test(start_paused = true)]
async fn hint_ends_when_its_response_is_lost() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    node.store.set_fault_hook(|request| {
        let pause = || Fault::Hold(Box::pin(sleep(Duration::from_millis(10))));
        request.path.ends_with(".base").then(pause)
    });
    // The outage is too short for the membership to notice.
    let started_at = Instant::now();
    cluster.network.set_link_hook(move |source, _| {
        let is_lost = source == "query" && started_at.elapsed() < Duration::from_millis(200);
        (!is_lost).then_some(Duration::ZERO)
    });
    let head = cluster.get_head().await;
    cluster.writer.node.get_query_engine().warm_generation(&head, &copy_generation(&head)).await;
    let wait = started_at.elapsed();
    assert!(wait < Duration::from_secs(30), "{wait:?}");
}

#[tokio::test(start_paused = true)]
async fn hint_that_arrives_after_its_build_has_ended_loads_nothing() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let (head, resident_bytes) = (cluster.get_head().await, node.get_resident_bytes());
    let replaced_generation = head.get_generation().map(|generation| generation.number);
    let begin = Operation::BeginBuild { replaced_generation, parameters: Default::default() };
    let table = cluster.writer.open_table().await;
    let build_id = table.commit(&head, begin).await.unwrap().snapshot;
    let seen = cluster.get_head().await;
    table.commit(&seen, Operation::AbandonBuild { build_id }).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    cluster.writer.node.get_query_engine().warm_generation(&seen, &copy_generation(&seen)).await;
    assert_eq!(node.get_resident_bytes(), resident_bytes);
}

/// Returns the duration of a calibration on query nodes with 500 ms for each read of a base run.
async fn measure_calibration(is_hint_missed: bool) -> Duration {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let generation = cluster.get_head().await.get_generation().unwrap().clone();
    let head = cluster.rebuild_index().await;
    indexer.node.stop().await;
    let (directory, mut nodes) = (tempfile::tempdir().unwrap(), Vec::new());
    for address in ["query-0", "query-1", "query-2"] {
        let disk_cache = DiskCache::open(&directory.path().join(address), 1 << 30).unwrap();
        let configure = |options: &mut NodeOptions| {
            options.disk_cache = Some(disk_cache);
            options.query.memory_bytes = measure_index_bytes(&head) as usize / 4;
        };
        nodes.push(cluster.start_node(address, Role::Query, configure).await);
    }
    for node in &nodes {
        node.store.set_fault_hook(|request| {
            let pause = || Fault::Hold(Box::pin(sleep(Duration::from_millis(500))));
            request.path.ends_with(".base").then(pause)
        });
    }
    let engine = cluster.writer.node.get_query_engine();
    if !is_hint_missed {
        engine.warm_generation(&head, &generation).await;
    }
    let started_at = Instant::now();
    assert!(engine.calibrate_generation(&head, &generation).await.unwrap().meets_target);
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn owners_that_missed_the_hint_load_the_generation_during_its_calibration() {
    let (warm, cold) = (measure_calibration(false).await, measure_calibration(true).await);
    // Without a load, the reads of the searches take over 30 s.
    assert!(cold < warm + Duration::from_secs(22), "{cold:?} without the hint, {warm:?} with it");
}

#[tokio::test(start_paused = true)]
async fn rows_deleted_after_the_hint_do_not_lower_the_measured_recall() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let head = cluster.get_head().await;
    let _nodes = cluster.start_query_nodes(6, measure_index_bytes(&head) as usize * 4 / 3).await;
    let generation = head.get_generation().unwrap();
    cluster.writer.node.get_query_engine().warm_generation(&head, generation).await;

    cluster.delete_rows((0..head.get_row_count() as i64).step_by(5).collect()).await;
    let (head, engine) = (cluster.get_head().await, cluster.writer.node.get_query_engine());
    let recall = engine.calibrate_generation(&head, generation).await.unwrap();
    assert!(recall.meets_target && !recall.classes.is_empty(), "{recall:?}");
}

#[tokio::test(start_paused = true)]
async fn next_generation_does_not_evict_the_current_one_from_the_disk_cache() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let other_generation = cluster.get_head().await.get_generation().unwrap().clone();
    let head = cluster.rebuild_index().await;
    indexer.node.stop().await;
    let directory = tempfile::tempdir().unwrap();
    let mut capacity_bytes = 1 << 30;
    // The first node shows what one generation takes on the disk.
    for name in ["large", "small"] {
        let disk_cache = DiskCache::open(&directory.path().join(name), capacity_bytes).unwrap();
        let configure = |options: &mut NodeOptions| {
            options.disk_cache = Some(disk_cache.clone());
            options.query.memory_bytes = measure_index_bytes(&head) as usize;
        };
        let node = cluster.start_node("query", Role::Query, configure).await;
        let generation_bytes = disk_cache.get_used_bytes();
        capacity_bytes = generation_bytes * 5 / 4;
        cluster.writer.node.get_query_engine().warm_generation(&head, &other_generation).await;
        assert!(disk_cache.get_used_bytes() > generation_bytes);
        assert_eq!(cluster.count_reads(&node).await, 0);
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn search_time_sums_all_coordinators_and_begins_again_with_a_generation() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let (head, engine) = (cluster.get_head().await, indexer.node.get_query_engine());
    assert_eq!(engine.measure_search_time(&head).await, Duration::ZERO);
    cluster.search_all(&node).await;
    let time = engine.measure_search_time(&head).await;
    assert!(time > Duration::ZERO);
    cluster.search_all(&cluster.writer).await;
    assert!(engine.measure_search_time(&head).await > time * 3 / 2);
    assert_eq!(engine.measure_search_time(&cluster.rebuild_index().await).await, Duration::ZERO);
}
