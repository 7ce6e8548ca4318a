//! What a build tells the operator.

use std::io::{Read, Seek};
use std::sync::Arc;

use tracing::subscriber::NoSubscriber;
use tracing::{Dispatch, Level};
use vlake_indexer::IndexerOptions;

use crate::harness::{Harness, create_manual_options};

/// Returns the warnings of a first build of `row_count` rows, and whether it has a cell map.
async fn run_logged_build(row_count: usize, options: IndexerOptions) -> (String, bool) {
    // With only one subscriber, a thread of another test could disable the event for all threads.
    let _other_subscriber = Dispatch::new(NoSubscriber::new());
    let mut log_file = Arc::new(tempfile::tempfile().unwrap());
    let subscriber = tracing_subscriber::fmt().with_max_level(Level::WARN);
    let _guard =
        tracing::subscriber::set_default(subscriber.with_writer(log_file.clone()).finish());
    let mut harness = Harness::new(8).await;
    harness.append(row_count).await;
    let _node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    let mut log = String::new();
    log_file.rewind().unwrap();
    log_file.read_to_string(&mut log).unwrap();
    (log, harness.get_generation().cell_map.is_some())
}

#[tokio::test(start_paused = true)]
async fn build_warns_if_the_cell_map_does_not_fit_its_memory() {
    // 125 clusters of 32 cells.
    for (memory_bytes, expected_action) in
        [(1 << 30, None), (256 << 10, Some("coarsens")), (128 << 10, Some("omits"))]
    {
        let mut options = IndexerOptions { memory_bytes, ..create_manual_options() };
        (options.build.index.cluster_row_count, options.build.index.cell_row_count) = (32, 1);
        let (log, has_cell_map) = run_logged_build(4000, options).await;
        assert_eq!(has_cell_map, expected_action != Some("omits"), "{log}");
        let is_logged = |action: &&str| log.contains(&format!("the build {action} the cell map"));
        assert_eq!(["coarsens", "omits"].into_iter().find(is_logged), expected_action, "{log}");
    }
}

#[tokio::test(start_paused = true)]
async fn build_warns_once_of_each_part_that_its_memory_makes_worse() {
    for (memory_bytes, expected_count) in [(1 << 30, 0), (128 << 10, 1)] {
        let mut options = IndexerOptions { memory_bytes, ..create_manual_options() };
        (options.build.index.cluster_row_count, options.build.centroid_sample_count) = (500, 500);
        let (log, _) = run_logged_build(4000, options).await;
        for action in ["trains the root on", "trains branch", "divides large clusters"] {
            assert_eq!(log.matches(action).count(), expected_count, "{log}");
        }
    }
}
