//! The memory that calls hold while their reads of data files stall.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{FutureExt, future};
use tokio::time::{sleep, timeout};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{CloudOptions, Fault, InstrumentedStore, RequestKind, Store, add_sources};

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

#[tokio::test(start_paused = true)]
async fn stalled_registration_leaves_half_of_the_memory_for_writes() {
    check_write_memory_during_stalled_registration(|_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn registration_whose_large_reads_stall_leaves_half_of_the_memory_for_writes() {
    check_write_memory_during_stalled_registration(|store| {
        store.clear_fault_hook();
        store.set_transfer_hook(|kind, size_bytes| match kind {
            RequestKind::Get if size_bytes > 4096 => future::pending().boxed(),
            _ => future::ready(()).boxed(),
        });
    })
    .await;
}

/// Every read of a data file stalls, unless `configure_store` replaces that fault.
async fn check_write_memory_during_stalled_registration(configure_store: fn(&InstrumentedStore)) {
    let writer = TestNode::start(&[Role::Ingest]).await;
    let paths = Vec::from_iter((0..32).map(|index| format!("exports/{index}.parquet")));
    for path in &paths {
        writer.write_export(path, 0..3000).await;
    }
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    let (stalled, _) = start_stalled_node(&writer.store, 4 << 20).await;
    configure_store(&stalled.store.0);
    let (_, budget) = stalled.node.get_write_resources();
    let reservation = sleep(TIMEOUT).then(|()| timeout(TIMEOUT, budget.reserve(2 << 20)));
    tokio::select! {
        () = stalled.change_files(&paths, &[]) => panic!("the reads have not stalled"),
        result = reservation => drop(result.expect("the registration holds the memory for writes")),
    }
}

/// The requests for paths that satisfy `is_stalled` get no answer for the next `duration`.
fn stall_requests(
    store: &TestStore,
    duration: Duration,
    is_stalled: fn(RequestKind, &str) -> bool,
) {
    let stall = sleep(duration).boxed().shared();
    store.0.set_fault_hook(move |request| {
        is_stalled(request.kind, request.path).then(|| Fault::Hold(stall.clone().boxed()))
    });
}

#[tokio::test(start_paused = true)]
async fn verify_with_a_stalled_source_blocks_no_other_verify_and_resumes() {
    let (writer, directory) =
        (TestNode::start(&[Role::Ingest]).await, tempfile::tempdir().unwrap());
    // The file exceeds the budget.
    writer.write_export("export.parquet", 0..3000).await;
    let source = directory.path().to_str().unwrap().to_owned();
    let path = format!("{source}/export.parquet");
    std::fs::write(&path, writer.store.0.get("export.parquet").await.unwrap()).unwrap();
    let store = add_sources(writer.store.0.clone(), "/store", &[source], &CloudOptions::default());
    let store = TestStore(InstrumentedStore::new(store.unwrap(), Environment::for_test(1)).into());
    store.start_node_with(&[Role::Ingest], 4, true).await.change_files(&[&path], &[]).await;
    let (stalled, _) = start_stalled_node(&store, 64 << 10).await;
    stall_requests(&stalled.store, 10 * TIMEOUT, |kind, path| {
        kind == RequestKind::Get && path.starts_with('/')
    });
    let verify_other =
        sleep(TIMEOUT).then(|()| timeout(TIMEOUT, stalled.node.verify_table("scratch")));
    let (resumed, other) = tokio::join!(stalled.node.verify_table(TABLE), verify_other);
    for response in [resumed, other.expect("the stalled call holds the memory")] {
        assert_eq!(response.unwrap().problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn backup_holds_no_memory_while_its_destination_stalls_and_resumes() {
    let (source, copy) = (TestNode::start(&[Role::Ingest, Role::Query]).await, TestStore::new());
    source.append_rows(0..10).await;
    stall_requests(&copy, 10 * TIMEOUT, |_, path| {
        path.ends_with(".parquet") || path.ends_with("/probe")
    });
    let (_, budget) = source.node.get_write_resources();
    let reserve_all = |()| timeout(TIMEOUT, budget.reserve(budget.get_capacity_bytes()).map(drop));
    let (response, reservation) =
        tokio::join!(source.back_up(&copy), sleep(TIMEOUT).then(reserve_all));
    reservation.expect("the backup holds the memory for writes");
    response.unwrap();
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn registration_ends_although_every_read_is_slower_than_the_first_probe_timeout() {
    let writer = TestNode::start(&[Role::Ingest]).await;
    let paths = Vec::from_iter((0..32).map(|index| format!("exports/{index}.parquet")));
    for path in &paths {
        writer.write_export(path, 0..3000).await;
    }
    let (slow, _) = start_stalled_node(&writer.store, 4 << 20).await;
    slow.store.0.set_fault_hook(|request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(sleep(TIMEOUT).boxed()))
    });
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    timeout(100 * TIMEOUT, slow.change_files(&paths, &[])).await.unwrap();
    assert_eq!(slow.get_status().await.row_count, 32 * 3000);
}
