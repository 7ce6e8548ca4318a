//! The limits of the state that every node keeps for each table.

use std::time::Duration;

use futures::{FutureExt, future};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, InactivityTimer, Result};
use vlake_node::ChangeOptions;
use vlake_storage::Fault;

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

async fn start_small_node(store: &TestStore, roles: &[Role], seed: u64) -> TestNode {
    let mut options = create_options(&format!("node-{seed}:1"), roles);
    options.cluster.tombstone_limit_bytes = 1000;
    options.query.max_concurrent_query_count = 4;
    store.start_node_with_options(options, seed).await
}

async fn count_rows(node: &TestNode, table: &str) -> Result<u64> {
    let request = serde_json::from_value(json!({"filter": "id >= 0"})).unwrap();
    Ok(node.node.count_rows(table, request).await?.row_count)
}

#[tokio::test(start_paused = true)]
async fn deleted_positions_above_their_limit_refuse_row_changes_until_a_fold_retires_them() {
    let store = TestStore::new();
    let indexer = start_small_node(&store, &Role::ALL, 2).await;
    indexer.create_table(TABLE).await;
    for start in (0..2000).step_by(200) {
        indexer.append_rows(start..start + 200).await;
    }
    indexer.rebuild_index().await;
    indexer.node.stop().await;
    let node = start_small_node(&store, &[Role::Ingest], 3).await;
    let delete_rows = |filter: &str| {
        node.node.delete_matching_rows(TABLE, filter.to_owned(), ChangeOptions::default())
    };
    delete_rows("id IN (0, 200, 400, 600, 800, 1000, 1200, 1400, 1600, 1800)").await.unwrap();
    let error = delete_rows("id = 1").await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Overloaded, "{error}");
    let _indexer = start_small_node(&store, &Role::ALL, 4).await;
    sleep(MINUTE / 6).await;
    delete_rows("id = 1").await.unwrap();
    assert_eq!(count_rows(&node, TABLE).await.unwrap(), 1989);
}

#[tokio::test(start_paused = true)]
async fn counts_are_limited_and_a_stalled_one_blocks_no_count_of_another_table() {
    let node = start_small_node(&TestStore::new(), &[Role::Ingest], 2).await;
    node.create_table(TABLE).await;
    node.create_table("scratch").await;
    for start in 0..20 {
        node.append_rows(start..start + 1).await;
        node.write_export("export.parquet", start..start + 1).await;
    }
    node.store.0.set_fault_hook(|request| {
        let is_stalled = request.path.starts_with(TABLE) && request.path.ends_with(".parquet");
        is_stalled.then(|| Fault::Hold(future::pending().boxed()))
    });
    let count_beside_stalls = async |stalled_count| {
        let stalled_counts = future::join_all((0..stalled_count).map(|_| count_rows(&node, TABLE)));
        let other_count = async {
            sleep(Duration::from_millis(100)).await;
            timeout(Duration::from_millis(1500), count_rows(&node, "scratch")).await.unwrap()
        };
        tokio::select! {
            results = stalled_counts => panic!("the stalled counts returned {results:?}"),
            result = other_count => result.map_err(|error| error.kind()),
        }
    };
    assert_eq!(count_beside_stalls(3).await, Ok(20));
    assert_eq!(count_beside_stalls(40).await, Ok(20));
    let stalled_counts = (0..3).map(|_| count_rows(&node, TABLE).boxed_local());
    let first_result = future::select_all(stalled_counts).await.0;
    assert_eq!(first_result.map_err(|error| error.kind()), Err(ErrorKind::Overloaded));
}

async fn create_counted_tables(node: &TestNode) {
    for name in ["stalled1", "stalled2", "healthy"] {
        let request = serde_json::from_value(json!({"name": name, "dimension": 2})).unwrap();
        node.node.create_table(request, None).await.unwrap();
        let rows = Vec::from_iter((-199..1).map(|id| json!({"id": id, "vector": [1, 2]})));
        let rows = json!({"rows": rows}).to_string();
        node.node.append(name, vlake_api::RowFormat::Json, rows.into(), None).await.unwrap();
    }
}

fn stall_data_files(node: &TestNode) {
    node.store.0.set_fault_hook(|request| {
        let is_stalled = request.path.starts_with("stalled") && request.path.ends_with(".parquet");
        is_stalled.then(|| Fault::Hold(future::pending().boxed()))
    });
}

/// Checks that each of 60 stalled counts ends after one timeout. Returns the time of a healthy count beside them.
async fn run_stalled_counts(write_memory_bytes: usize, healthy_delay: Duration) -> Duration {
    let store = TestStore::new();
    create_counted_tables(&start_small_node(&store, &[Role::Ingest], 2).await).await;
    let mut options = create_options("node-3:1", &[Role::Ingest]);
    (options.write_memory_bytes, options.query.max_concurrent_query_count) =
        (write_memory_bytes, 200);
    let node = store.start_node_with_options(options, 3).await;
    stall_data_files(&node);
    let run_count = async |name, delay| {
        sleep(delay).await;
        let started_at = Instant::now();
        let result = InactivityTimer::run_call("the count", count_rows(&node, name)).await;
        (result.map_err(|error| error.kind()), started_at.elapsed())
    };
    let stalled_counts = (0..60).map(|index| run_count("stalled1", index * SECOND / 60));
    let (stalled_outcomes, (healthy_result, healthy_duration)) =
        future::join(future::join_all(stalled_counts), run_count("healthy", healthy_delay)).await;
    for (result, duration) in stalled_outcomes {
        assert_eq!(result, Err(ErrorKind::Unavailable));
        assert!(duration < 7 * SECOND / 2, "a stalled count took {duration:?}");
    }
    assert_eq!(healthy_result, Ok(1));
    healthy_duration
}

#[tokio::test(start_paused = true)]
async fn counts_that_wait_for_the_memory_of_stalled_ones_end_within_their_own_timeout() {
    // The store's limiter has not noticed the stall yet, so only the memory could delay the healthy count.
    let healthy_duration = run_stalled_counts(256 << 10, SECOND * 2 / 5).await;
    assert!(healthy_duration < SECOND, "{healthy_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn counts_whose_reads_queue_behind_stalled_ones_end_within_their_own_timeout() {
    let healthy_duration = run_stalled_counts(64 << 20, SECOND).await;
    assert!(healthy_duration < 7 * SECOND / 2, "{healthy_duration:?}");
}

/// An open bug: see journal/bugs/commits/concurrent-counts-outlast-inactivity-timeout.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the healthy count took")]
async fn stalled_reads_of_one_table_delay_no_count_of_another() {
    let healthy_duration = run_stalled_counts(64 << 20, SECOND).await;
    assert!(healthy_duration < SECOND, "the healthy count took {healthy_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn stalled_counts_of_two_tables_block_no_count_of_a_third() {
    let node = start_small_node(&TestStore::new(), &[Role::Ingest], 2).await;
    create_counted_tables(&node).await;
    stall_data_files(&node);
    let names = ["stalled1", "stalled1", "stalled2", "stalled2"];
    let count_healthy_table = async {
        sleep(Duration::from_millis(100)).await;
        count_rows(&node, "healthy").await.map_err(|error| error.kind())
    };
    let stalled_counts = future::join_all(names.map(|name| count_rows(&node, name)));
    tokio::select! {
        results = stalled_counts => panic!("the stalled counts returned {results:?}"),
        result = count_healthy_table => assert_eq!(result, Ok(1)),
    }
}

#[tokio::test(start_paused = true)]
async fn creation_above_the_limit_of_tables_is_refused_until_one_is_dropped() {
    let node = start_small_node(&TestStore::new(), &[Role::Ingest], 2).await;
    let create_table = async |index: usize| {
        let request = json!({"name": format!("table{index}"), "dimension": 2});
        let result = node.node.create_table(serde_json::from_value(request).unwrap(), None).await;
        result.map(drop).map_err(|error| error.kind())
    };
    for index in 0..256 {
        create_table(index).await.unwrap();
    }
    assert_eq!(create_table(256).await, Err(ErrorKind::TooLarge));
    assert_eq!(create_table(0).await, Err(ErrorKind::TableExists));
    node.node.get_catalog().drop_table("table0", None).await.unwrap();
    assert_eq!(create_table(256).await, Ok(()));
}

/// An open bug: see journal/bugs/memory/dropped-tables-keep-memory.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the dropped tables take")]
async fn dropped_tables_stay_within_the_memory_for_tables() {
    let node = start_small_node(&TestStore::new(), &[Role::Ingest], 2).await;
    for name in (0..300).map(|index| format!("table{index}")) {
        let request = serde_json::from_value(json!({"name": name, "dimension": 2})).unwrap();
        node.node.create_table(request, None).await.unwrap();
        node.node.drop_table(&name, None).await.unwrap();
    }
    sleep(MINUTE / 6).await;
    let size_bytes = node.node.get_catalog().measure_table_bytes();
    assert!(size_bytes <= 2000, "the dropped tables take {size_bytes} bytes");
}
