//! Deltas, merges and folds.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use vlake_catalog::TableSettings;
use vlake_core::IdType;
use vlake_indexer::IndexerOptions;
use vlake_storage::LatencyProfile;

use crate::harness::{DIMENSION, Harness, create_manual_options, is_covered};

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
