//! Which tables of earlier releases a node activates and upgrades by itself, and when.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::RemoteHandle;
use tokio::time::sleep;
use vlake_api::{ActivateRequest, CreateTableRequest, SearchRequest};
use vlake_cluster::{Lease, LocalNetwork, Role};
use vlake_core::envelope::Format;
use vlake_core::{Environment, ErrorKind, Result, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, InstrumentedStore, MemoryStore, Store};

use crate::{check_objects, copy_directory, copy_store, start_node};

pub const MEMBER_PATH: &str = "_cluster/nodes/earlier:1";
const TABLE: &str = "loaded";
const FIXTURES: [&str; 2] = ["format-2", "format-3"];

pub async fn copy_fixture(fixture: &str, directory: &str) -> Arc<MemoryStore> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../python/tests/fixtures");
    copy_directory(root.join(fixture).join(directory)).await
}

/// Writes the heartbeat of a node of an earlier release to `path`, until the handle is dropped.
pub async fn start_earlier_node(store: &Arc<MemoryStore>, path: &'static str) -> RemoteHandle<()> {
    let content = Format { name: "", magic: *b"VLHB", version: 1 }.seal(Vec::new());
    store.put(path, content.clone()).await.unwrap();
    let store = store.clone();
    Environment::for_test(9).spawn_scoped(async move {
        loop {
            sleep(Duration::from_secs(5)).await;
            store.put(path, content.clone()).await.unwrap();
        }
    })
}

async fn list_table_paths(store: &MemoryStore) -> Vec<String> {
    store.list_all(TABLE).await.unwrap().into_iter().map(|object| object.path).collect()
}

async fn search_ids(node: &Node, snapshot: Option<u64>) -> Vec<RowId> {
    let request = SearchRequest { exact: true, snapshot, ..SearchRequest::new(vec![1.0; 8], 1000) };
    node.search(TABLE, request).await.unwrap().results.into_iter().map(|it| it.id).collect()
}

async fn commit_change(node: &Node) -> Result<()> {
    node.request_rebuild(TABLE, None).await.map(drop)
}

async fn is_writable(node: &Node) -> bool {
    let table = node.get_catalog().open_table(TABLE).await.unwrap();
    table.refresh_head().await.unwrap();
    table.is_writable().await.unwrap()
}

async fn assert_inactive(node: &Node, store: &MemoryStore) {
    let expected = list_table_paths(store).await;
    sleep(Duration::from_secs(600)).await;
    assert_eq!(commit_change(node).await.unwrap_err().kind(), ErrorKind::TableInactive);
    assert_eq!(list_table_paths(store).await, expected);
    node.activate_table(TABLE, ActivateRequest::default()).await.unwrap();
    commit_change(node).await.unwrap();
}

async fn copy_table(source: &MemoryStore, destination: &MemoryStore) {
    for path in list_table_paths(source).await {
        destination.put(&path, source.get(&path).await.unwrap()).await.unwrap();
    }
    copy_registered_files(source, destination).await;
}

async fn copy_registered_files(source: &MemoryStore, destination: &MemoryStore) {
    for object in source.list_all("").await.unwrap() {
        if object.path.ends_with(".parquet") && !object.path.contains("/data/") {
            destination.put(&object.path, source.get(&object.path).await.unwrap()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn table_is_only_read_until_the_last_earlier_node_has_stopped() {
    for (fixture, path) in FIXTURES.into_iter().zip([MEMBER_PATH, "_cluster/standalone/1"]) {
        let store = copy_fixture(fixture, "store").await;
        let (earlier_node, paths) =
            (start_earlier_node(&store, path).await, list_table_paths(&store).await);
        let node = start_node(store.clone(), &Role::ALL).await;
        sleep(Duration::from_secs(600)).await;
        let expected = search_ids(&node, None).await;
        let snapshot = node.get_table_status(TABLE).await.unwrap().snapshot;
        let activation = node.activate_table(TABLE, ActivateRequest::default()).await;
        for error in [commit_change(&node).await.unwrap_err(), activation.unwrap_err()] {
            assert_eq!(error.kind(), ErrorKind::Unavailable);
            assert!(error.to_string().contains(path), "{error}");
        }
        assert_eq!(list_table_paths(&store).await, paths);
        assert_eq!(node.get_cluster_status().nodes.len(), 1);

        drop(earlier_node);
        sleep(Duration::from_secs(30)).await;
        assert!(is_writable(&node).await);
        assert_eq!(search_ids(&node, Some(snapshot)).await, expected);
        node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_of_an_earlier_release_is_not_activated_automatically() {
    for fixture in FIXTURES {
        let store = copy_fixture(fixture, "backup").await;
        let node = start_node(store.clone(), &Role::ALL).await;
        assert_inactive(&node, &store).await;
        node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn table_that_is_copied_in_or_restored_after_the_upgrade_is_not_activated_automatically() {
    let original = copy_fixture("format-3", "store").await;
    for store in [Arc::new(MemoryStore::new()), copy_fixture("format-3", "store").await] {
        let node = start_node(store.clone(), &[Role::Query]).await;
        sleep(Duration::from_secs(5)).await;
        node.stop().await;
        for path in list_table_paths(&store).await {
            store.delete(&path).await.unwrap();
        }
        drop(node);
        copy_table(&original, &store).await;
        let node = start_node(store.clone(), &Role::ALL).await;
        assert_inactive(&node, &store).await;
        node.stop().await;
    }
}

/// The release of format version 2 wrote this backup: it has no record and no markers.
#[tokio::test(start_paused = true)]
async fn backup_that_ends_with_an_entry_of_version_1_is_not_activated_automatically() {
    let store = copy_store().await;
    for object in store.list_all("narrow/markers").await.unwrap() {
        store.delete(&object.path).await.unwrap();
    }
    let node = start_node(store, &Role::ALL).await;
    sleep(Duration::from_secs(600)).await;
    let error = node.request_rebuild("narrow", None).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TableInactive);
}

/// An open bug: see journal/bugs/backup/old-backup-on-which-a-node-has-run-is-upgraded.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the backup is upgraded")]
async fn backup_of_version_2_on_which_an_earlier_node_has_run_is_not_activated_automatically() {
    let store = copy_fixture("format-2", "backup").await;
    store.put("_cluster/clock", "".into()).await.unwrap();
    let node = start_node(store, &[Role::Query]).await;
    sleep(Duration::from_secs(600)).await;
    assert!(!is_writable(&node).await, "the backup is upgraded");
}

/// A standalone node of version 2 leaves no marker and no object in `_cluster` before its first GC round.
#[tokio::test(start_paused = true)]
async fn table_of_version_2_is_told_from_its_backup_by_the_order_of_its_writes() {
    // An entry is named after its snapshot, and any other object after the one that its writer had read.
    fn parse_snapshot(path: &str) -> u64 {
        let mut names = path.rsplit('/').map(|name| name.split('-').next().unwrap());
        names.find_map(|name| name.parse().ok()).unwrap()
    }
    type GetRank = fn(bool, u64) -> (u64, bool);
    let write_orders: [(&str, GetRank); 4] = [
        ("live", |is_entry, id| (id, !is_entry)),
        ("one backup", |is_entry, _| (0, is_entry)),
        ("backups from the creation on", |is_entry, id| (u64::from(!is_entry || id > 1), is_entry)),
        ("copy of the log first", |is_entry, _| (0, !is_entry)),
    ];
    let original = copy_fixture("format-2", "store").await;
    for (order, get_rank) in write_orders {
        let (store, mut paths) = (Arc::new(MemoryStore::new()), list_table_paths(&original).await);
        paths.retain(|path| !path.contains("/log/keys/"));
        paths.sort_by_key(|path| get_rank(path.contains("/log/"), parse_snapshot(path)));
        for path in paths {
            sleep(Duration::from_millis(10)).await;
            store.put(&path, original.get(&path).await.unwrap()).await.unwrap();
        }
        copy_registered_files(&original, &store).await;
        let node = start_node(store, &[Role::Query]).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(is_writable(&node).await, order == "live", "{order}");
        node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn table_that_is_still_being_copied_when_the_first_node_starts_is_not_upgraded() {
    let original = copy_fixture("format-3-c75ed3f", "store").await;
    let store = copy_fixture("format-3-c75ed3f", "store").await;
    let mut entry_paths = list_table_paths(&store).await;
    entry_paths.retain(|path| path.contains("/log/0/"));
    let missing_paths =
        Vec::from_iter((8..=entry_paths.len()).map(|id| format!("{TABLE}/log/0/000/{id}")));
    for path in &missing_paths {
        store.delete(path).await.unwrap();
    }
    let paths = list_table_paths(&store).await;
    let node = start_node(store.clone(), &Role::ALL).await;
    sleep(Duration::from_secs(600)).await;
    let error = commit_change(&node).await.expect_err("the node commits to a partial copy");
    assert!(error.to_string().contains("`vlake activate loaded`"), "{error}");
    assert_eq!(list_table_paths(&store).await, paths);
    for path in &missing_paths {
        store.put(path, original.get(path).await.unwrap()).await.unwrap();
    }
    commit_change(&node).await.unwrap();
    check_objects(&node, TABLE).await;
}

/// An open bug: see journal/bugs/backup/partial-copy-with-its-activation-takes-commits.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the partial copy is upgraded")]
async fn copy_that_lacks_only_its_last_entry_when_the_first_node_starts_is_not_upgraded() {
    let store = copy_fixture("format-3-c75ed3f", "store").await;
    let entry_count = store.list_all(&format!("{TABLE}/log/0")).await.unwrap().len();
    store.delete(&format!("{TABLE}/log/0/000/{entry_count}")).await.unwrap();
    let node = start_node(store, &[Role::Query]).await;
    sleep(Duration::from_secs(600)).await;
    assert!(!is_writable(&node).await, "the partial copy is upgraded");
}

#[tokio::test(start_paused = true)]
async fn upgrade_waits_for_a_missing_data_file() {
    let store = copy_fixture("format-3", "store").await;
    let mut files = Vec::new();
    for path in list_table_paths(&store).await.into_iter().filter(|it| it.ends_with(".parquet")) {
        files.push((store.get(&path).await.unwrap(), path.clone()));
        store.delete(&path).await.unwrap();
    }
    let node = start_node(store.clone(), &Role::ALL).await;
    let error = commit_change(&node).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(error.to_string().contains("`vlake activate loaded --force`"), "{error}");
    for (content, path) in files {
        store.put(&path, content).await.unwrap();
    }
    commit_change(&node).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn table_that_is_restored_after_a_failed_upgrade_is_not_activated_automatically() {
    let original = copy_fixture("format-3-c75ed3f", "store").await;
    let store = copy_fixture("format-3-c75ed3f", "store").await;
    for path in list_table_paths(&store).await.into_iter().filter(|it| it.ends_with(".parquet")) {
        store.delete(&path).await.unwrap();
    }
    let node = start_node(store.clone(), &Role::ALL).await;
    commit_change(&node).await.unwrap_err();
    node.stop().await;
    drop(node);
    sleep(Duration::from_secs(5)).await;
    for path in list_table_paths(&store).await {
        store.delete(&path).await.unwrap();
    }
    copy_table(&original, &store).await;
    let node = start_node(store.clone(), &Role::ALL).await;
    assert_inactive(&node, &store).await;
}

#[tokio::test(start_paused = true)]
async fn upgrade_that_stops_after_any_write_is_completed_by_the_next_node() {
    for write_count in 0.. {
        let store = copy_fixture("format-2", "store").await;
        let environment = Environment::for_test(7);
        let handle = Arc::new(InstrumentedStore::new(store.clone(), environment.clone()));
        let remaining_count = AtomicI32::new(write_count);
        handle.set_fault_hook(move |request| {
            let is_stopped = request.content.is_some()
                && (request.path.starts_with(TABLE) || request.path.starts_with("_active"))
                && remaining_count.fetch_sub(1, Ordering::Relaxed) <= 0;
            is_stopped.then(|| Fault::Hold(std::future::pending().boxed()))
        });
        let transport = LocalNetwork::new().create_transport(&environment, "stopped:1");
        let options = NodeOptions::new("stopped:1", &[Role::Query], 1 << 30);
        let stopped = Node::start(environment, handle, transport, options).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let (expected, was_complete) =
            (search_ids(&stopped, None).await, is_writable(&stopped).await);
        stopped.stop().await;

        let node = start_node(store, &[Role::Query]).await;
        sleep(Duration::from_secs(1)).await;
        assert!(is_writable(&node).await, "write_count {write_count}");
        assert_eq!(search_ids(&node, None).await, expected);
        check_objects(&node, TABLE).await;
        node.stop().await;
        if was_complete {
            return assert!(write_count >= 3);
        }
    }
}

/// The path, the content and the renewal interval of what a member and a standalone node of version 4 write.
fn list_traces_of_version_4() -> [(&'static str, Bytes, Duration); 2] {
    let heartbeat = Format { name: "", magic: *b"VLHB", version: 1 }.seal(vec![0]);
    let lease = Lease { duration: Duration::from_secs(3600), purges: Default::default() };
    let lease = Format { name: "", magic: *b"VLCL", version: 1 }.encode_tagged(&lease);
    [
        (MEMBER_PATH, heartbeat, Duration::from_secs(5)),
        ("_cluster/leases/standalone:1@0123456789abcdef", lease, Duration::from_secs(60)),
    ]
}

/// The fixture of version 4, in which [`TABLE`] is active, as in the store that its release has written.
async fn create_active_store_of_version_4() -> Arc<MemoryStore> {
    let store = copy_fixture("format-4", "store").await;
    let node = start_node(store.clone(), &[Role::Query]).await;
    let upgrade_id = node.activate_table(TABLE, ActivateRequest::default()).await.unwrap().snapshot;
    node.stop().await;
    drop(node);
    for object in store.list_all("").await.unwrap() {
        let is_new = object.path.starts_with("_cluster")
            || object.path.ends_with("_upgrade-5")
            || object.path.starts_with(TABLE) && object.path.ends_with(&format!("/{upgrade_id}"));
        if is_new {
            store.delete(&object.path).await.unwrap();
        }
    }
    store
}

async fn create_table(node: &Node) -> Result<()> {
    let request: CreateTableRequest =
        serde_json::from_str(r#"{"name": "new", "dimension": 8}"#).unwrap();
    node.create_table(request, None).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn no_table_is_upgraded_or_created_until_the_last_node_of_version_4_has_stopped() {
    for (path, content, interval) in list_traces_of_version_4() {
        let store = create_active_store_of_version_4().await;
        store.put(path, content.clone()).await.unwrap();
        let node = start_node(store.clone(), &Role::ALL).await;
        let expected = search_ids(&node, None).await;
        for _ in 0..10 {
            sleep(interval).await;
            for result in [commit_change(&node).await, create_table(&node).await] {
                let error = result.unwrap_err();
                assert_eq!(error.kind(), ErrorKind::Unavailable);
                assert!(error.to_string().contains(path), "{error}");
            }
            store.put(path, content.clone()).await.unwrap();
        }
        assert_eq!(search_ids(&node, None).await, expected);

        sleep(interval + Duration::from_secs(17)).await;
        create_table(&node).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        assert!(is_writable(&node).await, "{path}");
        node.stop().await;
    }
}

/// An open bug: see journal/bugs/upgrade/killed-earlier-node-delays-first-writes.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the first write is refused: Unavailable")]
async fn first_node_takes_writes_an_hour_after_an_earlier_node_was_killed() {
    let store = create_active_store_of_version_4().await;
    let [(path, heartbeat, _), _] = list_traces_of_version_4();
    store.put(path, heartbeat).await.unwrap();
    sleep(Duration::from_secs(3600)).await;
    // The node that activated the fixture has meanwhile marked the entry that the setup has deleted.
    for object in store.list_all(TABLE).await.unwrap() {
        if object.path.ends_with(".head") {
            store.delete(&object.path).await.unwrap();
        }
    }
    let node = start_node(store, &Role::ALL).await;
    sleep(Duration::from_secs(5)).await;
    commit_change(&node).await.map_err(|error| error.kind()).expect("the first write is refused");
}

#[tokio::test(start_paused = true)]
async fn outage_of_the_store_does_not_start_the_upgrade_beside_an_earlier_node() {
    for (path, content, _) in list_traces_of_version_4() {
        for (outage_seconds, starts_during_outage) in [(25, false), (300, false), (300, true)] {
            let store = create_active_store_of_version_4().await;
            store.put(path, content.clone()).await.unwrap();
            let environment = Environment::for_test(7);
            let handle = Arc::new(InstrumentedStore::new(store.clone(), environment.clone()));
            let transport = LocalNetwork::new().create_transport(&environment, "new:1");
            let options = NodeOptions::new("new:1", &Role::ALL, 1 << 30);
            handle.set_outage(starts_during_outage);
            let node = Node::start(environment, handle.clone(), transport, options).await.unwrap();
            sleep(Duration::from_secs(1)).await;
            handle.set_outage(true);
            sleep(Duration::from_secs(outage_seconds)).await;
            handle.set_outage(false);
            // The earlier node waits for a timeout and for its interval before each put.
            for _ in 0..4 {
                for _ in 0..10 {
                    commit_change(&node).await.expect_err("the table is upgraded");
                    sleep(Duration::from_secs(1)).await;
                }
                store.put(path, content.clone()).await.unwrap();
            }
            node.stop().await;
        }
    }
}
