//! The requests and the memory of a build's external sorts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use vlake_index::Entry;
use vlake_indexer::IndexerOptions;
use vlake_storage::{LatencyProfile, RequestKind};

use crate::contents::visit_entries;
use crate::harness::{Harness, count_requests, create_manual_options};

/// Returns the number of reads of each spill of a first build, and the number of shards.
async fn count_spill_reads(row_count: usize, memory_bytes: usize) -> (Vec<usize>, usize) {
    let mut harness = Harness::new(21).await;
    harness.append_files(row_count / 500, 500).await;
    let mut options = IndexerOptions { memory_bytes, ..create_manual_options() };
    options.block_size_bytes = 512;
    (options.build.max_fan_in, options.build.cell_pass_count) = (1024, 0);
    let node = harness.start_node(options).await;
    node.store.set_latency(Some(LatencyProfile::S3));
    let read_counts = Arc::new(Mutex::new(BTreeMap::<String, usize>::new()));
    let counts = read_counts.clone();
    node.store.set_fault_hook(move |request| {
        if request.kind == RequestKind::Get && request.path.ends_with(".spill") {
            *counts.lock().entry(request.path.to_owned()).or_default() += 1;
        }
        None
    });
    harness.wait_for_generation(1).await;
    let read_counts = read_counts.lock().values().copied().collect();
    (read_counts, harness.get_generation().bases.len())
}

#[tokio::test(start_paused = true)]
async fn shard_reads_a_spill_in_one_request_or_in_few_if_it_exceeds_the_memory() {
    // The store limiter can repeat a slow read.
    for (memory_bytes, max_ratio) in [(1 << 30, 1.2), (1 << 20, 3.0)] {
        let (read_counts, shard_count) = count_spill_reads(20_000, memory_bytes).await;
        let ratio =
            read_counts.iter().sum::<usize>() as f64 / (read_counts.len() * shard_count) as f64;
        assert!(
            read_counts.len() >= 6 && (1.0..max_ratio).contains(&ratio),
            "{read_counts:?} {shard_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn node_without_memory_for_the_cell_map_leaves_the_build_to_the_others() {
    let mut idle_count = 0;
    // The leader must take part, and the seed decides which node that is.
    for seed in 0..4 {
        let mut harness = Harness::new(seed).await;
        let mut options =
            IndexerOptions { max_rebuild_row_rate: Some(400.0), ..create_manual_options() };
        (options.build.index.cluster_row_count, options.build.index.cell_row_count) = (32, 1);
        harness.append_files(8, 500).await;
        let _large_node = harness.start_node(options.clone()).await;
        harness.wait_until(|head| head.get_build().is_some()).await;
        let small_node =
            harness.start_node(IndexerOptions { memory_bytes: 64 << 10, ..options }).await;
        let put_count = count_requests(&small_node, RequestKind::PutIfAbsent, "/tasks/assign");
        harness.wait_for_generation(1).await;
        assert!(harness.get_generation().cell_map.is_some());
        idle_count += usize::from(put_count.load(Ordering::Relaxed) == 0);
    }
    assert!(idle_count > 0);
}

/// Returns the cluster of each live row, and the reads of routes. Rows are deleted between the passes, and the node
/// that has written the routes is killed.
async fn build_with_routes(min_kept_routing_cost: usize) -> (BTreeMap<(u32, u32), u32>, usize) {
    let mut harness = Harness::new(22).await;
    harness.append_files(7, 400).await;
    harness.delete(100..150).await;
    let mut options =
        IndexerOptions { max_rebuild_row_rate: Some(100.0), ..create_manual_options() };
    (options.build.min_kept_routing_cost, options.build.cell_pass_count) =
        (min_kept_routing_cost, 2);
    let first_node = harness.start_node(options.clone()).await;
    let claim_count = count_requests(&first_node, RequestKind::PutIfAbsent, "/tasks/cells-0");
    harness.wait_until(|_| claim_count.load(Ordering::Relaxed) > 0).await;
    first_node.kill();
    harness.delete(1000..1300).await;
    let node = harness.start_node(options).await;
    let read_count = count_requests(&node, RequestKind::Get, ".routes");
    harness.wait_for_generation(1).await;
    let mut clusters = BTreeMap::new();
    let record_cluster = |entry: Entry<'_>| {
        clusters.insert((entry.file_id, entry.row), entry.cluster);
    };
    visit_entries(&*harness.store, &harness.get_head(), record_cluster).await;
    (clusters, read_count.load(Ordering::Relaxed))
}

#[tokio::test(start_paused = true)]
async fn later_passes_reuse_the_routes_of_the_first_and_assign_the_same_clusters() {
    let (expected_clusters, no_read_count) = build_with_routes(usize::MAX).await;
    let (clusters, read_count) = build_with_routes(0).await;
    assert_eq!([no_read_count, read_count], [0, 2 * 7]);
    assert!(clusters.len() == 2450 && clusters == expected_clusters);
}
