//! The gate of writes beside a commit that stalls.

use std::time::Duration;

use futures::{FutureExt, future};
use tokio::time::sleep;
use vlake_api::RowFormat;
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, RequestKind};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn write_behind_a_stalled_commit_is_not_refused_while_the_index_is_idle() {
    const SCAN_BUDGET_ROW_COUNT: i64 = 300;
    let (store, environment) = (TestStore::new(), Environment::for_test(2));
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let mut options = NodeOptions::new("node:1", &Role::ALL, 1 << 30).with_small_thresholds();
    options.indexer.max_uncovered_value_count = 8 * SCAN_BUDGET_ROW_COUNT as u64;
    let node = Node::start(environment, store.0.clone(), transport, options).await.unwrap();
    let node = TestNode { node, store };
    node.create_table(TABLE).await;
    node.append_rows(0..200).await;
    node.rebuild_index().await;
    node.store.0.set_fault_hook(|request| {
        let is_commit = request.kind == RequestKind::PutIfAbsent && request.path.contains("/log/");
        is_commit.then(|| Fault::PauseBefore(sleep(Duration::from_secs(1)).boxed()))
    });
    // Each is above the reserved rate, and together they are within the scan budget.
    let row_count = SCAN_BUDGET_ROW_COUNT / 4;
    let appends = (0..3).map(|index| {
        let start = 1000 + index * row_count;
        node.node.append(TABLE, RowFormat::Json, encode_rows(start..start + row_count), None)
    });
    future::try_join_all(appends).await.unwrap();
}
