//! Damage to the parts of the log that the newest snapshot does not need.

use vlake_api::{PurgeRequest, SearchRequest};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, RowId};
use vlake_storage::Store;

use crate::support::*;

async fn create_table_with_checkpoints() -> TestNode {
    let node = TestNode::start(&[Role::Query, Role::Ingest]).await;
    for id in 0..70 {
        node.append_rows(id..id + 1).await;
    }
    node.node.stop().await;
    node
}

#[tokio::test(start_paused = true)]
async fn each_snapshot_is_read_without_any_one_checkpoint_root() {
    let original = create_table_with_checkpoints().await;
    let (history, roots) =
        (original.read_history().await.unwrap(), original.store.list_paths(".checkpoint").await);
    assert!(roots.len() > 2);
    for path in roots {
        let store = original.store.copy_objects().await;
        let activator = store.start_node(&[Role::Query], 4).await;
        activator.activate_table().await.unwrap();
        let expected = activator.read_history().await.unwrap();
        assert!(history.iter().all(|(id, rows)| expected.get(id) == Some(rows)));
        activator.node.stop().await;
        store.0.delete(&path).await.unwrap();
        let node = store.start_node(&[Role::Query], 5).await;
        assert_eq!(node.read_history().await.expect(&path), expected);
        node.expire_history().await;
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn lost_first_entry_is_reported_and_does_not_stop_a_purge() {
    let store = create_table_with_checkpoints().await.store;
    let path = format!("{TABLE}/log/0/000/1");
    store.0.delete(&path).await.unwrap();
    let node = store.start_node(&Role::ALL, 5).await;
    node.delete_rows(7..8).await;
    let purge = node.node.purge_table(TABLE, PurgeRequest { wait: true, ..Default::default() });
    tokio::time::timeout(3 * RETENTION, purge).await.unwrap().unwrap();
    assert_eq!(store.find_value(format_email(7).as_bytes()).await, [""; 0]);
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(problems.iter().any(|it| it.contains(&path)), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn verify_reports_a_damaged_creation_that_has_expired() {
    let node = create_table_with_checkpoints().await.store.start_node(&Role::ALL, 5).await;
    node.expire_history().await;
    node.expire_history().await;
    let path = format!("{TABLE}/log/0/000/1");
    node.store.flip_bit(&path).await;
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(problems.iter().any(|it| it.contains(&path)), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn damaged_first_entry_does_not_keep_a_node_from_opening_the_table() {
    let store = create_table_with_checkpoints().await.store;
    let path = format!("{TABLE}/log/0/000/1");
    store.flip_bit(&path).await;
    let node = store.start_node(&[Role::Query, Role::Ingest], 5).await;
    let response = node.node.search(TABLE, SearchRequest::new(create_vector(1), 1)).await;
    assert_eq!(response.unwrap().results[0].id, RowId::Int64(1));
    node.append_rows(70..71).await;
    assert_eq!(node.back_up(&TestStore::new()).await.unwrap().damaged_paths, [path.as_str()]);
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(problems.iter().any(|it| it.contains(&path)), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn table_with_a_damaged_first_entry_can_be_dropped() {
    let store = create_table_with_checkpoints().await.store;
    store.flip_bit(&format!("{TABLE}/log/0/000/1")).await;
    let node = store.start_node(&[Role::Query, Role::Ingest], 5).await;
    match node.node.drop_table(TABLE, None).await {
        Err(error) if error.is_damage() => panic!("the drop needs log entry 1: {error}"),
        result => result.unwrap(),
    }
    // The creation's key keeps its pointer, so a late repeat cannot create the table again.
    assert_eq!(store.list_paths(&format!("{TABLE}/log/keys/")).await.len(), 1);
    let node = store.start_node(&[Role::Query, Role::Ingest], 6).await;
    node.create_table(TABLE).await;
    node.append_rows(0..1).await;
}

/// Returns a new node on a table whose last entry, the delete of id 1, is lost and has a marker.
async fn start_node_without_last_entry() -> TestNode {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..3).await;
    tokio::time::sleep(RETENTION / 10).await;
    node.delete_rows(1..2).await;
    let snapshot = node.get_status().await.snapshot;
    tokio::time::sleep(RETENTION / 10).await;
    assert_eq!(node.get_status().await.snapshot, snapshot);
    node.node.stop().await;
    node.store.0.get(&format!("{TABLE}/markers/{snapshot}")).await.unwrap();
    node.store.0.delete(&format!("{TABLE}/log/0/000/{snapshot}")).await.unwrap();
    node.store.start_node(&[Role::Query, Role::Ingest], 5).await
}

#[tokio::test(start_paused = true)]
async fn lost_last_entry_with_a_marker_fails_verify_and_backups() {
    let node = start_node_without_last_entry().await;
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(matches!(&problems[..], [it] if it.contains("its log ends with")), "{problems:?}");
    assert_eq!(node.back_up(&TestStore::new()).await.unwrap_err().kind(), ErrorKind::Corrupt);
    // The remedy that the message names.
    for marker in node.store.0.list_all(&format!("{TABLE}/markers")).await.unwrap() {
        node.store.0.delete(&marker.path).await.unwrap();
    }
    assert_eq!(node.node.verify_table(TABLE).await.unwrap().problems, [""; 0]);
    node.back_up(&TestStore::new()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lost_last_entry_with_a_marker_gives_no_stale_answer() {
    let node = start_node_without_last_entry().await;
    let response = node.node.search(TABLE, SearchRequest::new(create_vector(1), 1)).await;
    assert_eq!(response.unwrap_err().kind(), ErrorKind::Corrupt);
}

#[tokio::test(start_paused = true)]
async fn damaged_key_pointer_does_not_stop_a_creation() {
    let node = TestNode::start(&Role::ALL).await;
    node.node.drop_table(TABLE, None).await.unwrap();
    node.store.flip_bit(&node.store.list_paths("/log/keys/").await[0]).await;
    node.create_table(TABLE).await;
    node.node.drop_table(TABLE, None).await.unwrap();
}
