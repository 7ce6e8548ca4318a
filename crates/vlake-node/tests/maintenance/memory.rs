//! The memory that calls hold while their reads of data files stall.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{FutureExt, future};
use tokio::time::{sleep, timeout};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, RequestKind};

use crate::support::*;

const TIMEOUT: Duration = Duration::from_secs(3);

/// Also returns the number of the reads that have stalled.
async fn start_stalled_node(
    store: &TestStore,
    write_memory_bytes: usize,
) -> (TestNode, Arc<AtomicUsize>) {
    let (store, environment) = (store.create_handle(), Environment::for_test(3));
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    store.0.set_fault_hook(move |request| {
        (request.kind == RequestKind::Get && request.path.ends_with(".parquet")).then(|| {
            counter.fetch_add(1, Ordering::Relaxed);
            Fault::Hold(future::pending().boxed())
        })
    });
    let transport = LocalNetwork::new().create_transport(&environment, "node-3:1");
    let options = NodeOptions::new("node-3:1", &[Role::Ingest], 1 << 30);
    let options = NodeOptions { write_memory_bytes, is_standalone: true, ..options };
    let node = Node::start(environment, store.0.clone(), transport, options).await.unwrap();
    (TestNode { node, store }, read_count)
}

#[tokio::test(start_paused = true)]
async fn concurrent_verifications_share_one_memory_budget() {
    let writer = TestNode::start(&[Role::Ingest]).await;
    // The file exceeds the budget.
    writer.append_rows(0..3000).await;
    let (stalled, read_count) = start_stalled_node(&writer.store, 64 << 10).await;
    let calls = future::join_all((0..4).map(|_| stalled.node.verify_table(TABLE)));
    assert!(timeout(TIMEOUT, calls).await.is_err());
    assert_eq!(read_count.load(Ordering::Relaxed), 1);
}

/// An open bug: see journal/bug-stalled-source-blocks-appends.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the registration holds the memory for writes")]
async fn stalled_registration_leaves_half_of_the_memory_for_writes() {
    let writer = TestNode::start(&[Role::Ingest]).await;
    let paths = Vec::from_iter((0..32).map(|index| format!("exports/{index}.parquet")));
    for path in &paths {
        writer.write_export(path, 0..3000).await;
    }
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    let (stalled, _) = start_stalled_node(&writer.store, 4 << 20).await;
    let (_, budget) = stalled.node.get_write_resources();
    let reservation = sleep(TIMEOUT).then(|()| timeout(TIMEOUT, budget.reserve(2 << 20)));
    tokio::select! {
        () = stalled.change_files(&paths, &[]) => panic!("the reads have not stalled"),
        result = reservation => drop(result.expect("the registration holds the memory for writes")),
    }
}
