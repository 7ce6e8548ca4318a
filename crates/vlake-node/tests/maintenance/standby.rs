//! Nodes on a backup, on a restored copy with objects above its head, and on a store that rejects writes.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::sleep;
use vlake_api::{PurgeRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::ErrorKind;
use vlake_core::envelope::TRAILER_SIZE_BYTES;
use vlake_storage::{Fault, RequestKind, Store};

use crate::support::*;

const WRITER_ROLES: [Role; 2] = [Role::Query, Role::Ingest];

/// A table with an index and the deleted id 7.
async fn create_indexed_table() -> TestNode {
    let source = TestNode::start(&Role::ALL).await;
    source.append_rows(0..200).await;
    source.rebuild_index().await;
    source.delete_rows(7..8).await;
    source
}

#[tokio::test(start_paused = true)]
async fn query_node_on_a_backup_does_not_block_the_next_backup() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    let snapshot = source.back_up(&copy).await.unwrap().snapshot;
    let standby = copy.start_node(&[Role::Query], 4).await;
    standby.read_history().await.unwrap();
    sleep(Duration::from_secs(700)).await;
    assert_eq!(standby.get_status().await.snapshot, snapshot);
    source.back_up(&copy).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_role_and_no_call_changes_a_damaged_backup() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    for id in 200..270 {
        source.append_rows(id..id + 1).await;
    }
    source.back_up(&copy).await.unwrap();
    for extension in [".checkpoint", ".base", ".file-index", ".paths"] {
        let copy = copy.copy_objects().await;
        for path in copy.list_paths(extension).await.iter().rev().take(1) {
            copy.flip_bit(path).await;
        }
        let read_table = async || {
            let mut objects = copy.read_objects().await;
            objects.retain(|path, _| path.starts_with(TABLE));
            objects
        };
        let expected = read_table().await;
        let standby = copy.start_node(&Role::ALL, 4).await;
        let node = &standby.node;
        assert!(!node.verify_table(TABLE).await.unwrap().problems.is_empty(), "{extension}");
        standby.read_history().await.ok();
        sleep(3 * RETENTION).await;
        let errors = [
            node.append(TABLE, RowFormat::Json, encode_rows(0..1), None).await.err(),
            node.request_rebuild(TABLE, None).await.err(),
            node.collect_garbage(TABLE).await.err(),
            node.purge_table(TABLE, PurgeRequest::default()).await.err(),
            node.drop_table(TABLE, None).await.err(),
        ];
        for error in errors.map(Option::unwrap) {
            assert_eq!(error.kind(), ErrorKind::TableInactive, "{error}");
            assert!(error.to_string().contains("`vlake activate media`"), "{error}");
        }
        assert!(read_table().await == expected, "{extension}");
        node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_that_replaces_an_active_table_is_read_only_until_it_is_activated() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    let snapshot = source.back_up(&copy).await.unwrap().snapshot;
    source.delete_rows(0..100).await;
    source.node.stop().await;
    let store = source.store;
    for object in store.0.list_all(TABLE).await.unwrap() {
        store.0.delete(&object.path).await.unwrap();
    }
    for (path, content) in copy.read_objects().await {
        store.0.put(&path, content).await.unwrap();
    }
    let restored = store.start_node(&Role::ALL, 4).await;
    assert_eq!(try_append(&restored, 1000).await, Err(ErrorKind::TableInactive));
    for _ in 0..2 {
        assert_eq!(restored.activate_table().await.unwrap(), snapshot);
    }
    assert_eq!(try_append(&restored, 1000).await, Ok(()));
    restored.rebuild_index().await;
}

/// The second of two backups has copied its objects, and stops before its entries.
async fn create_interrupted_backup() -> (TestNode, TestStore) {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    for id in 200..300 {
        source.append_rows(id..id + 1).await;
    }
    source.rebuild_index().await;
    let destination = copy.create_handle();
    destination.0.set_fault_hook(|request| {
        (request.content.is_some() && request.path.contains("/log/")).then_some(Fault::Fail)
    });
    source.back_up(&destination).await.unwrap_err();
    (source, copy)
}

async fn try_append(node: &TestNode, id: i64) -> Result<(), ErrorKind> {
    let result = node.node.append(TABLE, RowFormat::Json, encode_rows(id..id + 1), None).await;
    result.map(drop).map_err(|error| error.kind())
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_restored_table_erases_the_objects_above_its_head() {
    let (_, copy) = create_interrupted_backup().await;
    let restored = copy.start_node(&Role::ALL, 4).await;
    restored.activate_table().await.unwrap();
    restored.delete_rows(8..9).await;
    restored
        .node
        .purge_table(TABLE, PurgeRequest { wait: true, ..Default::default() })
        .await
        .unwrap();
    assert_eq!(copy.find_value(format_email(8).as_bytes()).await, [""; 0]);
    assert_eq!(restored.node.verify_table(TABLE).await.unwrap().problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn objects_of_a_copy_in_progress_are_not_deleted_as_orphans() {
    let (source, copy) = create_interrupted_backup().await;
    let paths = copy.list_paths(TABLE).await;
    let standby = copy.start_node(&WRITER_ROLES, 4).await;
    let table = standby.node.get_catalog().open_table(TABLE).await.unwrap();
    assert_eq!(table.delete_orphans().await.unwrap_err().kind(), ErrorKind::TableInactive);
    for path in paths {
        assert!(copy.0.head(&path).await.unwrap().is_some(), "{path}");
    }
    source.back_up(&copy).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restored_table_with_objects_above_its_head_is_activated_once_for_all_nodes() {
    let (_, copy) = create_interrupted_backup().await;
    let nodes = [copy.start_node(&WRITER_ROLES, 4).await, copy.start_node(&WRITER_ROLES, 5).await];
    for node in &nodes {
        assert_eq!(try_append(node, 1000).await, Err(ErrorKind::TableInactive));
    }
    nodes[0].activate_table().await.unwrap();
    for node in &nodes {
        assert_eq!(try_append(node, 1000).await, Ok(()));
    }
    for node in &nodes {
        node.node.stop().await;
    }
    assert_eq!(try_append(&copy.start_node(&WRITER_ROLES, 6).await, 1001).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn earlier_snapshot_is_read_without_an_index_node_on_a_store_that_rejects_writes() {
    check_earlier_snapshot_with_put_fault(|| Fault::Fail).await;
}

/// The S3 client retries a put that gets 507 for longer than a call's deadline.
#[tokio::test(start_paused = true)]
async fn earlier_snapshot_is_read_without_an_index_node_on_a_store_whose_writes_do_not_return() {
    check_earlier_snapshot_with_put_fault(|| Fault::Hold(Box::pin(std::future::pending()))).await;
}

async fn check_earlier_snapshot_with_put_fault(create_fault: fn() -> Fault) {
    let node = TestNode::start(&WRITER_ROLES).await;
    node.append_rows(0..1).await;
    let snapshot = Some(node.get_status().await.snapshot);
    node.append_rows(1..2).await;
    node.store.0.set_fault_hook(move |request| {
        matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent).then(create_fault)
    });
    let request = SearchRequest { snapshot, ..SearchRequest::new(create_vector(1), 10) };
    assert_eq!(node.node.search(TABLE, request).await.unwrap().results.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn snapshot_expires_without_an_index_node_on_a_store_with_slow_writes() {
    for (latency_ms, expected) in [
        (1000, ErrorKind::SnapshotExpired),
        (1500, ErrorKind::SnapshotExpired),
        (2500, ErrorKind::SnapshotExpired),
        (60_000, ErrorKind::Unavailable),
    ] {
        let node = TestNode::start(&WRITER_ROLES).await;
        node.append_rows(0..1).await;
        let expired = node.get_status().await.snapshot;
        node.append_rows(1..2).await;
        sleep(2 * RETENTION).await;
        let retained = node.get_status().await.snapshot;
        node.append_rows(2..3).await;
        sleep(Duration::from_secs(1)).await;
        node.store.0.set_fault_hook(move |request| {
            let create_fault = || Fault::Hold(Box::pin(sleep(Duration::from_millis(latency_ms))));
            matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent).then(create_fault)
        });
        let search_snapshot = async |id| {
            let request =
                SearchRequest { snapshot: Some(id), ..SearchRequest::new(create_vector(1), 10) };
            node.node.search(TABLE, request).await.err().map(|error| error.kind())
        };
        for _ in 0..2 {
            let errors = tokio::join!(search_snapshot(expired), search_snapshot(retained));
            assert_eq!(errors, (Some(expected), None), "with a put latency of {latency_ms} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn expiry_error_names_the_current_oldest_snapshot_without_an_index_node() {
    let node = TestNode::start(&WRITER_ROLES).await;
    node.append_rows(0..1).await;
    let snapshot = Some(node.get_status().await.snapshot);
    let request = SearchRequest { snapshot, ..SearchRequest::new(create_vector(1), 10) };
    for id in 1..3 {
        node.append_rows(id..id + 1).await;
        let expected = format!("oldest_snapshot is {}", node.get_status().await.snapshot);
        sleep(2 * RETENTION).await;
        let error = node.node.search(TABLE, request.clone()).await.unwrap_err();
        assert!(error.to_string().ends_with(&expected), "expected {expected}, got {error}");
    }
    // The last reading still proves the expiry if the store's time is unavailable.
    let faults: [fn() -> Fault; 2] =
        [|| Fault::Fail, || Fault::Hold(Box::pin(std::future::pending()))];
    for create_fault in faults {
        sleep(RETENTION).await;
        node.store.0.set_fault_hook(move |request| {
            matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent).then(create_fault)
        });
        let error = node.node.search(TABLE, request.clone()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::SnapshotExpired);
    }
}

#[tokio::test(start_paused = true)]
async fn lease_of_a_killed_node_on_a_backup_does_not_keep_purged_rows_there() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    let lease_path = format!("{TABLE}/markers/1-0123456789abcdef.backup-lease");
    copy.0.put(&lease_path, "".into()).await.unwrap();
    source.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    source.expire_history().await;
    source.back_up(&copy).await.unwrap();
    assert_eq!(copy.find_value(format_email(7).as_bytes()).await, [""; 0]);
    assert_eq!(copy.list_paths("lease").await, [""; 0]);
}

/// The paths of the writes and deletions that `store` gets from now on. A sync of all objects has an empty one.
fn record_changes(store: &TestStore) -> Arc<Mutex<Vec<(RequestKind, String)>>> {
    let changes = Arc::new(Mutex::new(Vec::new()));
    let recorded = changes.clone();
    store.0.set_fault_hook(move |request| {
        let is_change = request.content.is_some()
            || request.kind == RequestKind::Delete
            || request.kind == RequestKind::Sync && request.path.is_empty();
        if is_change && !request.path.starts_with('_') {
            recorded.lock().unwrap().push((request.kind, request.path.to_owned()));
        }
        None
    });
    changes
}

#[tokio::test(start_paused = true)]
async fn activation_syncs_the_copy_before_its_first_write() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    let node = copy.start_node(&WRITER_ROLES, 4).await;
    sleep(Duration::from_secs(1)).await;
    let changes = record_changes(&copy);
    node.activate_table().await.unwrap();
    assert_eq!(changes.lock().unwrap()[0], (RequestKind::Sync, String::new()));
}

#[tokio::test(start_paused = true)]
async fn backup_syncs_its_destination_before_its_commit_and_after_its_deletions() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    let snapshot = source.back_up(&copy).await.unwrap().snapshot;
    source.rebuild_index().await;
    source.expire_history().await;
    let changes = record_changes(&copy);
    source.back_up(&copy).await.unwrap();
    let changes = changes.lock().unwrap();
    let find_first = |kind| changes.iter().position(|change| change.0 == kind).unwrap();
    let entry_path = format!("{TABLE}/log/0/000/{}", snapshot + 1);
    let commit_index = changes.iter().position(|change| change.1 == entry_path).unwrap();
    assert!(find_first(RequestKind::Sync) < commit_index, "{changes:?}");
    assert!(find_first(RequestKind::Delete) > commit_index, "{changes:?}");
    assert_eq!(changes.last().unwrap().0, RequestKind::Sync, "{changes:?}");
}

#[tokio::test(start_paused = true)]
async fn backup_succeeds_if_a_standby_replaces_its_placeholder_before_the_put_returns() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    let standby = copy.start_node(&[Role::Query], 4).await;
    source.append_rows(200..201).await;
    source.append_rows(201..202).await;
    let (sender, mut puts) = tokio::sync::mpsc::unbounded_channel();
    copy.0.set_fault_hook(move |request| {
        let content = request.content.filter(|_| request.kind == RequestKind::PutIfAbsent)?;
        content.last_chunk::<TRAILER_SIZE_BYTES>().filter(|it| it.starts_with(b"VLPH"))?;
        let (release, is_released) = tokio::sync::oneshot::channel::<()>();
        sender.send((request.path.to_owned(), content.clone(), release)).unwrap();
        Some(Fault::Hold(Box::pin(async { drop(is_released.await) })))
    });
    let resolve_placeholders = async {
        for id in 300.. {
            let (path, content, _release) = puts.recv().await.unwrap();
            copy.0.put(&path, content).await.unwrap();
            standby.get_status().await;
            source.append_rows(id..id + 1).await;
        }
    };
    tokio::select! {
        report = source.back_up(&copy) => {
            assert_eq!(report.unwrap().snapshot, standby.get_status().await.snapshot);
        }
        () = resolve_placeholders => unreachable!(),
    }
    standby.read_history().await.unwrap();
}
