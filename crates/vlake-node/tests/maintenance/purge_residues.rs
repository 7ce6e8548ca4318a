//! A purge is done only after the last write from before it, and after each of its deletions.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_api::{PurgePhase, PurgeRequest, RowFormat};
use vlake_cluster::Role;
use vlake_core::Environment;
use vlake_node::{ChangeOptions, NodeOptions};
use vlake_storage::{
    CacheKey, CloudOptions, DiskCache, Fault, InstrumentedStore, Request, RequestKind, Store,
    open_store,
};

use crate::purge::{WAIT, wait_for_phase};
use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const ERASED_ID: i64 = 7;

async fn start_node_with_rows() -> TestNode {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..10).await;
    node
}

async fn request_purge(node: &TestNode) {
    assert_ne!(find_erased_value(node).await, [""; 0]);
    node.delete_rows(ERASED_ID..ERASED_ID + 1).await;
    node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
}

async fn get_phase(node: &TestNode) -> PurgePhase {
    node.node.get_purge_status(TABLE).await.unwrap().phase
}

/// Data files have their vectors uncompressed.
async fn find_erased_value(node: &TestNode) -> Vec<String> {
    let vector_bytes = create_vector(ERASED_ID).into_iter().flat_map(f32::to_le_bytes);
    node.store.find_value(&Vec::from_iter(vector_bytes)).await
}

fn is_data_put(request: Request<'_>) -> bool {
    request.kind == RequestKind::Put && request.path.ends_with(".parquet")
}

/// Starts an update of all rows, on a node whose data files reach the store only at `resumed_at`.
async fn start_held_update(node: &TestNode, resumed_at: Instant, renews_lease: bool) {
    let updater = node.store.create_handle().start_node_with(&[Role::Ingest], 3, true).await;
    updater.store.0.set_fault_hook(move |request| match request.path.contains("/leases/") {
        true => (!renews_lease).then_some(Fault::Fail),
        false => is_data_put(request).then(|| Fault::Hold(sleep_until(resumed_at).boxed())),
    });
    let request = json!({"filter": "true", "values": {"mark": 1}}).to_string();
    let request = serde_json::from_str(&request).unwrap();
    Environment::for_test(0).spawn(async move {
        updater.node.update_rows(TABLE, request, ChangeOptions::default()).await.unwrap();
        std::future::pending::<()>().await;
    });
    sleep(SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_an_upload_from_before_it_and_deletes_that() {
    let (node, resumed_at) = (start_node_with_rows().await, Instant::now() + 3 * RETENTION);
    start_held_update(&node, resumed_at, true).await;
    request_purge(&node).await;
    sleep_until(resumed_at - SECOND).await;
    assert_eq!(get_phase(&node).await, PurgePhase::Caches);
    wait_for_phase(&node, PurgePhase::Done).await;
    assert_eq!(find_erased_value(&node).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn node_for_which_a_purge_has_not_waited_deletes_its_late_upload() {
    let (node, resumed_at) = (start_node_with_rows().await, Instant::now() + 3 * RETENTION);
    start_held_update(&node, resumed_at, false).await;
    request_purge(&node).await;
    wait_for_phase(&node, PurgePhase::Done).await;
    // No GC round runs after this.
    node.node.stop().await;
    assert!(Instant::now() < resumed_at);
    sleep_until(resumed_at + 10 * SECOND).await;
    assert_eq!(find_erased_value(&node).await, [""; 0]);
}

/// An open bug: see journal/bugs/purge/delayed-put-stores-purged-row.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a delayed put has stored the erased value")]
async fn put_that_the_store_applies_after_a_purge_stores_no_erased_value() {
    let (node, delay) = (TestNode::start(&Role::ALL).await, 3 * RETENTION);
    let applied_at = Instant::now() + delay;
    node.store.0.set_fault_hook(move |it| is_data_put(it).then_some(Fault::ApplyLater(delay)));
    node.node.append(TABLE, RowFormat::Json, encode_rows(0..10), None).await.unwrap_err();
    node.store.0.clear_fault_hook();
    node.append_rows(0..10).await;
    request_purge(&node).await;
    wait_for_phase(&node, PurgePhase::Done).await;
    node.node.stop().await;
    sleep_until(applied_at + 10 * SECOND).await;
    assert!(find_erased_value(&node).await.is_empty(), "a delayed put has stored the erased value");
}

#[tokio::test(start_paused = true)]
async fn purge_is_done_only_when_its_deletions_are_durable() {
    let (node, has_unsynced_deletion) =
        (start_node_with_rows().await, Arc::new(AtomicBool::new(false)));
    let flag = has_unsynced_deletion.clone();
    node.store.0.set_fault_hook(move |request| {
        match request.kind {
            RequestKind::Delete if request.path.ends_with(".parquet") => {
                flag.store(true, Ordering::Relaxed)
            }
            RequestKind::Sync if request.path.is_empty() => flag.store(false, Ordering::Relaxed),
            _ => {}
        }
        None
    });
    request_purge(&node).await;
    wait_for_phase(&node, PurgePhase::Caches).await;
    assert!(has_unsynced_deletion.load(Ordering::Relaxed));
    wait_for_phase(&node, PurgePhase::Done).await;
    assert!(!has_unsynced_deletion.load(Ordering::Relaxed));
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_again_what_a_power_failure_has_brought_back() {
    let node = start_node_with_rows().await;
    let path = node.store.list_paths(&format!("{TABLE}/data/")).await.remove(0);
    let content = node.store.0.get(&path).await.unwrap();
    request_purge(&node).await;
    wait_for_phase(&node, PurgePhase::Caches).await;
    node.store.0.put(&path, content).await.unwrap();
    wait_for_phase(&node, PurgePhase::Done).await;
    assert_eq!(find_erased_value(&node).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn undeletable_object_delays_a_purge_and_keeps_no_other_object() {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..200).await;
    node.rebuild_index().await;
    // A sweep lists the index objects before the data files.
    let model_path = node.store.list_paths(".model").await.pop().unwrap();
    let locked_path = model_path.clone();
    node.store.0.set_fault_hook(move |request| {
        (request.kind == RequestKind::Delete && request.path == locked_path).then_some(Fault::Fail)
    });
    request_purge(&node).await;
    sleep(3 * RETENTION).await;
    assert_eq!(get_phase(&node).await, PurgePhase::Retention);
    assert_eq!(find_erased_value(&node).await, [""; 0]);
    node.store.0.clear_fault_hook();
    wait_for_phase(&node, PurgePhase::Done).await;
    assert_eq!(node.store.list_paths(&model_path).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_a_cache_disk_that_rejects_removals() {
    let (node, directory) = (start_node_with_rows().await, tempfile::tempdir().unwrap());
    let [cache_path, moved_path] = ["cache", "moved"].map(|name| directory.path().join(name));
    let disk_cache = DiskCache::open(&cache_path, 1 << 20).unwrap();
    let options = create_options("node-3:1", &[Role::Query]);
    let options = NodeOptions { disk_cache: Some(disk_cache.clone()), ..options };
    let reader = node.store.start_node_with_options(options, 3).await;
    reader.node.wait_until_ready().await;
    let value = format_email(ERASED_ID);
    assert!(disk_cache.write_value(&CacheKey::new(1, "purged.base", 0), value.as_bytes()));
    // Each access then fails with ENOTDIR. Permissions would not stop the superuser.
    fs::rename(&cache_path, &moved_path).unwrap();
    fs::write(&cache_path, "").unwrap();

    request_purge(&node).await;
    sleep(3 * RETENTION).await;
    assert_eq!(node.node.get_purge_status(TABLE).await.unwrap().waiting_nodes, ["node-3:1"]);
    fs::remove_file(&cache_path).unwrap();
    fs::rename(&moved_path, &cache_path).unwrap();
    node.node.purge_table(TABLE, WAIT).await.unwrap();
    assert_eq!(read_cache_files(&cache_path), []);
}

#[tokio::test]
async fn purge_removes_the_staging_file_of_a_crashed_node() {
    let (directory, environment) = (tempfile::tempdir().unwrap(), Environment::for_test(0));
    let store = open_store(directory.path().to_str().unwrap(), &CloudOptions::default()).unwrap();
    let store = TestStore(Arc::new(InstrumentedStore::new(store, environment)));
    let node = store.start_node(&Role::ALL, 2).await.node;
    let request = json!({"name": TABLE, "dimension": 8, "retention_seconds": 0});
    node.create_table(serde_json::from_value(request).unwrap(), None).await.unwrap();
    let staging_path = directory.path().join("_staging/.tmp0123456789abcDEF");
    fs::write(&staging_path, format_email(ERASED_ID)).unwrap();
    node.purge_table(TABLE, WAIT).await.unwrap();
    assert!(!staging_path.exists());
}
