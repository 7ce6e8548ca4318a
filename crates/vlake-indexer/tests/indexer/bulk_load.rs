//! Tables that grow severalfold at once, or faster than they are built.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vlake_catalog::{
    BacklogLimits, Catalog, CatalogOptions, DataFile, ObjectKind, Operation, Snapshot,
};
use vlake_cluster::{LocalNetwork, Role};
use vlake_indexer::{IndexGate, IndexerOptions, Phase, read_progress};
use vlake_storage::{LatencyProfile, RequestKind};

use crate::harness::{
    Harness, count_requests, create_manual_options, create_options, get_generation_number,
    is_covered, join_cluster,
};

/// A build of 1,000 rows takes 10 s, and a backlog is bulk from about 500 rows. Nothing is folded.
fn create_slow_options() -> IndexerOptions {
    IndexerOptions {
        max_rebuild_row_rate: Some(100.0),
        min_rebuild_growth_factor: f64::INFINITY,
        fold_ratio: 100.0,
        ..create_options()
    }
}

async fn wait_for_phase(harness: &Harness, phase: Phase) -> Snapshot {
    loop {
        let head = harness.wait_until(|head| head.get_build().is_some()).await;
        if read_progress(&*harness.store, &head).await.unwrap().phase >= phase {
            return head;
        }
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn first_build_starts_again_when_the_table_outgrows_it() {
    let mut harness = Harness::new(1).await;
    harness.append(500).await;
    let node = harness.start_node(create_slow_options()).await;
    let delta_count = count_requests(&node, RequestKind::Put, ".delta");
    harness.wait_until(|head| head.get_build().is_some()).await;
    for _ in 0..7 {
        harness.append(500).await;
        sleep(Duration::from_millis(200)).await;
    }
    harness.wait_for_generation(1).await;
    let generation = harness.get_generation();
    assert_eq!((generation.number, generation.trained_row_count), (1, 4000));
    assert_eq!(delta_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn node_that_starts_during_a_build_does_not_restart_it() {
    let mut harness = Harness::new(1).await;
    harness.append(500).await;
    let node = harness.start_node(create_slow_options()).await;
    harness.wait_until(|head| head.get_build().is_some()).await;
    node.kill();
    sleep(create_slow_options().max_restart_duration).await;
    harness.append(1500).await;
    let _node = harness.start_node(create_slow_options()).await;
    let head = harness.wait_until(|head| head.get_generation().is_some()).await;
    assert_eq!(head.get_generation().unwrap().trained_row_count, 500);
}

#[tokio::test(start_paused = true)]
async fn files_that_arrive_before_the_finish_step_go_into_the_base_runs() {
    let mut harness = Harness::new(2).await;
    harness.append(1000).await;
    let options = IndexerOptions { restart_growth_factor: 2.0, ..create_slow_options() };
    let _nodes = [harness.start_node(options.clone()).await, harness.start_node(options).await];
    wait_for_phase(&harness, Phase::Train).await;
    harness.append_files(9, 100).await;
    harness.delete(950..1050).await;
    harness.wait_for_generation(1).await;
    let generation = harness.get_generation();
    assert_eq!((generation.trained_row_count, generation.added_row_count), (1000, 900));
    assert_eq!((generation.count_base_rows(), generation.deltas.len()), (1800, 0));
    assert!(generation.added_squared_error_sum > 0.0);
    harness.wait_until(|head| head.get_tombstone_count() == 0).await;
    harness.check_index().await;
}

#[tokio::test(start_paused = true)]
async fn bulk_backlog_is_rebuilt_and_a_small_one_becomes_deltas() {
    let mut harness = Harness::new(3).await;
    harness.append(2000).await;
    let node = harness.start_node(create_slow_options()).await;
    harness.wait_for_generation(1).await;
    let delta_count = count_requests(&node, RequestKind::Put, ".delta");
    harness.append(1000).await;
    harness.wait_for_generation(2).await;
    assert_eq!(delta_count.load(Ordering::Relaxed), 0);

    harness.append(700).await;
    harness.wait_for_generation(2).await;
    let generation = harness.get_generation();
    assert_eq!((generation.number, generation.count_delta_rows()), (2, 700));
    assert!(delta_count.load(Ordering::Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn bulk_backlog_during_the_finish_step_is_left_to_the_next_build() {
    let mut harness = Harness::new(4).await;
    harness.append(1000).await;
    let _node = harness.start_node(create_slow_options()).await;
    wait_for_phase(&harness, Phase::Finish).await;
    harness.append(900).await;
    let head = harness.wait_until(|head| head.get_generation().is_some()).await;
    assert_eq!((get_generation_number(&head), head.get_uncovered_row_count()), (1, 900));
    harness.wait_for_generation(2).await;
    assert_eq!(harness.get_generation().count_base_rows(), 1900);
}

#[tokio::test(start_paused = true)]
async fn generation_is_published_while_ingest_outruns_every_build() {
    let mut harness = Harness::new(5).await;
    harness.append(500).await;
    let options = IndexerOptions { max_rebuild_row_rate: Some(250.0), ..create_slow_options() };
    let _node = harness.start_node(options).await;
    let (started_at, mut build_ids) = (Instant::now(), Vec::new());
    while let head = harness.wait_until(|_| true).await
        && head.get_generation().is_none()
    {
        build_ids.extend(head.get_build().map(|build| build.id));
        assert!(started_at.elapsed() < Duration::from_secs(60), "builds {build_ids:?}");
        harness.append(250).await;
        sleep(Duration::from_millis(400)).await;
    }
    build_ids.dedup();
    assert!(build_ids.len() > 2, "builds {build_ids:?}");
    harness.wait_until(|head| is_covered(head) && head.get_build().is_none()).await;
    harness.check_index().await;
}

#[tokio::test(start_paused = true)]
async fn all_nodes_share_the_catch_up_deltas() {
    let mut harness = Harness::new(6).await;
    harness.append(1000).await;
    let mut options = IndexerOptions {
        max_rebuild_row_rate: Some(20.0),
        fold_ratio: 100.0,
        max_delta_count: 100,
        ..create_manual_options()
    };
    options.build.preferred_task_count = 64;
    let mut nodes = Vec::new();
    for _ in 0..2 {
        nodes.push(harness.start_node(options.clone()).await);
    }
    let count_deltas = |node| count_requests(node, RequestKind::Put, ".delta");
    let delta_counts: Vec<_> = nodes.iter().map(count_deltas).collect();
    wait_for_phase(&harness, Phase::Finish).await;
    nodes.iter().for_each(|node| node.store.set_latency(Some(LatencyProfile::S3)));
    harness.append_files(60, 100).await;
    let head = harness.wait_until(|head| head.get_generation().is_some()).await;
    assert!(is_covered(&head));
    let counts: Vec<_> = delta_counts.iter().map(|count| count.load(Ordering::Relaxed)).collect();
    assert!(!counts.contains(&0), "{counts:?}");
    harness.check_index().await;
}

/// A committer's reply need not bring its entry, which is all that tells whether the write is pending.
#[tokio::test(start_paused = true)]
async fn write_that_the_cached_head_lacks_is_acknowledged_only_when_it_is_visible() {
    let mut harness = Harness::new(3).await;
    harness.append(10).await;
    let (environment, store) = (harness.environment.clone(), harness.store.clone());
    let catalog = Catalog::new(environment, store, None, CatalogOptions::default());
    let stale_table = catalog.open_table("table").await.unwrap();

    let head = harness.get_head();
    let path = head.create_staged_path(ObjectKind::DataFile);
    let file = DataFile { path, index: None, ..head.get_file(0).await.unwrap() };
    let limits = BacklogLimits { is_acknowledged: false, ..BacklogLimits::ZERO };
    let operation = Operation::Append { files: vec![file] }.with_limits(limits);
    let receipt = harness.table.commit(&head, operation).await.unwrap();

    let network = LocalNetwork::new();
    let cluster =
        join_cluster(&harness.environment, harness.store.clone(), &network, "gate", Role::Ingest)
            .await;
    let gate = IndexGate::new(cluster, create_options());
    let answer = gate.wait_for_acknowledgement(&stale_table, receipt, false, Instant::now()).await;
    let snapshot = harness.table.get_snapshot(answer.unwrap().snapshot).await.unwrap();
    assert_eq!(snapshot.get_row_count(), 20);
}
