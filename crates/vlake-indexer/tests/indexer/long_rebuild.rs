//! A 40-minute rebuild against a commit every second.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use vlake_catalog::TableSettings;
use vlake_indexer::IndexerOptions;
use vlake_storage::LatencyProfile;

use crate::harness::{DIMENSION, Harness, create_manual_options, get_generation_number};

const REBUILD_DURATION: Duration = Duration::from_secs(40 * 60);
const MAX_INDEX_LAG_SECONDS: u32 = 5;

#[tokio::test(start_paused = true)]
async fn rebuild_of_40_minutes_publishes_at_the_first_attempt_under_constant_change() {
    let settings = TableSettings { retention_seconds: 60, ..TableSettings::new(DIMENSION) };
    let mut harness = Harness::with_settings(1, settings).await;
    harness.append_files(10, 200).await;
    let node = harness.start_node(create_manual_options()).await;
    harness.wait_for_generation(1).await;
    node.kill();
    let options = IndexerOptions {
        // The steps before the publication are 97% of a rebuild.
        max_rebuild_row_rate: Some(0.97 * 2000.0 / REBUILD_DURATION.as_secs_f64()),
        stall_timeout: IndexerOptions::default().stall_timeout,
        ..create_manual_options()
    };
    let node = harness.start_node(options).await;
    node.store.set_latency(Some(LatencyProfile::S3));
    let first_base_path = harness.get_generation().bases[0].object.path.clone();
    harness.request_rebuild().await;
    let mut head = harness.wait_until(|head| head.get_build().is_some()).await;
    let build_id = head.get_build().unwrap().id;

    let started_at = Instant::now();
    let mut fold_ends = BTreeSet::new();
    let mut second = 0;
    while get_generation_number(&head) == 1 {
        assert_eq!(head.get_build().map(|build| build.id), Some(build_id));
        fold_ends.insert(head.get_generation().unwrap().bases[0].file_id_end);
        harness.append(2).await;
        harness.delete(2 * second..2 * second + 1).await;
        second += 1;
        sleep_until(started_at + Duration::from_secs(second as u64)).await;
        head = harness.wait_until(|_| true).await;
        let lag_seconds = head.get_next_file_id() - head.get_covered_end();
        assert!(
            lag_seconds < MAX_INDEX_LAG_SECONDS,
            "{lag_seconds} files are uncovered at {second} s"
        );
        if second % 300 == 0 {
            harness.check_index().await;
        }
    }
    assert!(started_at.elapsed() >= REBUILD_DURATION, "{:?}", started_at.elapsed());
    assert!(fold_ends.len() > 5, "folded at {fold_ends:?}");
    assert!(head.get_oldest_snapshot() > build_id, "the build's base snapshot has not expired");
    assert_eq!(harness.store.head(&first_base_path).await.unwrap(), None);
    harness.wait_until(|head| head.get_tombstone_count() == 0).await;
    harness.wait_for_generation(2).await;
}
