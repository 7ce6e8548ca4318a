//! Deltas, merges and folds.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_catalog::TableSettings;
use vlake_core::IdType;
use vlake_indexer::IndexerOptions;
use vlake_storage::{Fault, LatencyProfile, RequestKind};

use crate::harness::{DIMENSION, Harness, count_requests, create_manual_options, is_covered};

#[tokio::test(start_paused = true)]
async fn commit_is_covered_within_a_second_at_s3_latency() {
    let mut harness = Harness::new(1).await;
    harness.append(1000).await;
    let node = harness.start_node(create_manual_options()).await;
    harness.wait_for_generation(1).await;
    node.store.set_latency(Some(LatencyProfile::S3));
    for _ in 0..20 {
        harness.append(10).await;
        let committed_at = Instant::now();
        harness.wait_until(is_covered).await;
        assert!(committed_at.elapsed() < Duration::from_secs(1), "{:?}", committed_at.elapsed());
    }
    harness.check_index().await;
}

#[tokio::test(start_paused = true)]
async fn merges_bound_the_delta_count() {
    let mut harness = Harness::new(2).await;
    harness.append(1000).await;
    let _node =
        harness.start_node(IndexerOptions { fold_ratio: 10.0, ..create_manual_options() }).await;
    harness.wait_for_generation(1).await;
    for _ in 0..40 {
        harness.append(7).await;
        sleep(Duration::from_secs(1)).await;
        assert!(harness.get_generation().deltas.len() <= 3);
        harness.check_index().await;
    }
    let deltas = &harness.get_generation().deltas;
    assert_eq!(deltas.iter().map(|delta| delta.row_count).sum::<u64>(), 280);
}

#[tokio::test(start_paused = true)]
async fn no_merge_of_deltas_or_spills_exceeds_the_size_limit() {
    let max_merge_size_bytes = 16 << 10;
    let mut harness = Harness::new(8).await;
    harness.append(1000).await;
    let options =
        IndexerOptions { fold_ratio: 10.0, max_merge_size_bytes, ..create_manual_options() };
    let node = harness.start_node(options).await;
    let merge_count = count_requests(&node, RequestKind::PutIfAbsent, "/tasks/merge-0/");
    harness.wait_for_generation(1).await;
    // A claim and a marker for each of two groups of spills, and each of at least five shards.
    assert!(merge_count.load(Ordering::Relaxed) >= 20, "{merge_count:?}");
    for _ in 0..60 {
        harness.append(7).await;
        sleep(Duration::from_secs(1)).await;
    }
    harness.check_index().await;
    let sizes: Vec<_> =
        harness.get_generation().deltas.iter().map(|it| it.object.size_bytes).collect();
    assert!(sizes.iter().all(|size| *size <= max_merge_size_bytes), "{sizes:?}");
    assert!(
        sizes.iter().filter(|size| **size <= max_merge_size_bytes / 2).count() <= 3,
        "{sizes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn merge_and_fold_that_outlast_the_staging_grace_period_are_not_fenced() {
    let settings = TableSettings { retention_seconds: 60, ..TableSettings::new(DIMENSION) };
    // With 7 rows a commit, the fourth delta begins a merge, and with 90 rows the first begins a fold.
    for (row_count, file_count, extension) in [(7, 4, ".delta"), (90, 1, ".base")] {
        let mut harness = Harness::with_settings(9, settings.clone()).await;
        harness.append(1000).await;
        let node = harness.start_node(create_manual_options()).await;
        harness.wait_for_generation(1).await;
        let (resumed_at, slow_path) =
            (Instant::now() + Duration::from_secs(1500), Arc::new(OnceLock::new()));
        let (path, put_count) = (slow_path.clone(), AtomicUsize::new(0));
        node.store.set_fault_hook(move |request| {
            let is_put = request.kind == RequestKind::Put && request.path.contains("/staged/");
            let is_slow = is_put
                && put_count.fetch_add(1, Ordering::Relaxed) == file_count
                && path.set(request.path.to_owned()).is_ok();
            is_slow.then(|| Fault::PauseBefore(sleep_until(resumed_at).boxed()))
        });
        for _ in 0..file_count {
            harness.append(row_count).await;
            sleep(Duration::from_secs(1)).await;
        }
        while Instant::now() < resumed_at + Duration::from_secs(10) {
            harness.delete(0..0).await;
            sleep(Duration::from_secs(10)).await;
        }
        let (generation, slow_path) = (harness.get_generation(), slow_path.get().unwrap());
        let bases = generation.bases.iter().map(|base| &base.object);
        let mut runs = bases.chain(generation.deltas.iter().map(|delta| &delta.object));
        assert!(slow_path.ends_with(extension) && runs.any(|run| *run.path == **slow_path));
        harness.check_index().await;
    }
}

#[tokio::test(start_paused = true)]
async fn folds_absorb_deltas_and_retire_tombstones() {
    for id_type in [IdType::Int64, IdType::String] {
        let settings = TableSettings { id_type, ..TableSettings::new(DIMENSION) };
        let mut harness = Harness::with_settings(3, settings).await;
        harness.append_files(4, 250).await;
        let _nodes = [
            harness.start_node(create_manual_options()).await,
            harness.start_node(create_manual_options()).await,
        ];
        harness.wait_for_generation(1).await;
        for round in 0..10 {
            harness.append(30).await;
            harness.delete(round * 125..round * 125 + 20).await;
            sleep(Duration::from_millis(500)).await;
            harness.check_index().await;
        }
        harness.wait_until(|head| head.get_tombstone_count() == 0).await;
        harness.check_index().await;
        let generation = harness.get_generation();
        let base_row_count: u64 = generation.bases.iter().map(|base| base.row_count).sum();
        assert_eq!((generation.number, base_row_count), (1, harness.live_rows.len() as u64));
    }
}

#[tokio::test(start_paused = true)]
async fn folds_that_deletes_begin_write_a_bounded_number_of_entries_for_each() {
    // With a limit of 100 tombstones, 4,000 rows stand for a table of 80 million.
    for (max_tombstone_count, max_entry_count) in [(2_000_000, 12.5), (100, 40.0)] {
        let mut harness = Harness::new(7).await;
        harness.append(4000).await;
        let max_tombstone_age = IndexerOptions::default().max_tombstone_age;
        let options =
            IndexerOptions { max_tombstone_count, max_tombstone_age, ..create_manual_options() };
        let _node = harness.start_node(options).await;
        harness.wait_for_generation(1).await;
        let (mut bases, mut entry_count) = (harness.get_generation().bases.clone(), 0);
        for start in (0..2000).step_by(10) {
            harness.delete(start..start + 10).await;
            sleep(Duration::from_secs(1)).await;
            let generation = harness.get_generation();
            assert!(generation.fold_round.is_none());
            if generation.bases != bases {
                entry_count += generation.count_base_rows();
                bases = generation.bases.clone();
            }
        }
        let mean_count = entry_count as f64 / 2000.0;
        assert!((max_entry_count / 2.0..=max_entry_count).contains(&mean_count), "{mean_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn single_tombstone_is_folded_only_when_old() {
    let mut harness = Harness::new(4).await;
    harness.append(1000).await;
    let max_tombstone_age = Duration::from_secs(100);
    let _node =
        harness.start_node(IndexerOptions { max_tombstone_age, ..create_manual_options() }).await;
    harness.wait_for_generation(1).await;
    harness.delete(5..6).await;
    let deleted_at = Instant::now();
    harness.wait_until(|head| head.get_tombstone_count() == 0).await;
    assert!(deleted_at.elapsed() >= max_tombstone_age);
    harness.check_index().await;

    let bases = harness.get_generation().bases.clone();
    sleep(3 * max_tombstone_age).await;
    harness.wait_until(|_| true).await;
    assert_eq!(harness.get_generation().bases, bases, "an idle table is folded again");
}

#[tokio::test(start_paused = true)]
async fn tombstones_retire_after_the_removal_of_an_uncovered_empty_file() {
    let mut harness = Harness::new(4).await;
    harness.append(1000).await;
    let node = harness.start_node(create_manual_options()).await;
    harness.wait_for_generation(1).await;
    node.kill();
    harness.append(0).await;
    harness.remove_file(1).await;
    harness.delete(0..500).await;
    let _node = harness.start_node(create_manual_options()).await;
    harness.wait_until(|head| head.get_tombstone_count() == 0).await;
    harness.check_index().await;
}

#[tokio::test(start_paused = true)]
async fn backlog_and_file_larger_than_memory_become_deltas() {
    let mut harness = Harness::new(5).await;
    harness.append(1000).await;
    let node = harness.start_node(create_manual_options()).await;
    harness.wait_for_generation(1).await;
    node.kill();
    harness.append_files(30, 50).await;
    harness.append(5000).await;
    harness.append_files(30, 1).await;

    let options = IndexerOptions {
        memory_bytes: 100 << 10,
        fold_ratio: 100.0,
        max_delta_count: 100,
        ..create_manual_options()
    };
    let _node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    let deltas = &harness.get_generation().deltas;
    assert!(deltas.len() > 5 && deltas.iter().any(|delta| delta.row_count == 5000), "{deltas:?}");
}

#[tokio::test(start_paused = true)]
async fn table_created_again_is_indexed_afresh() {
    let mut harness = Harness::new(6).await;
    harness.append(1000).await;
    let _node = harness.start_node(create_manual_options()).await;
    harness.wait_for_generation(1).await;
    harness.recreate_table().await;
    harness.append(300).await;
    harness.wait_for_generation(1).await;
}
