//! Damage to the parts of the log that the newest snapshot does not need.

use vlake_api::PurgeRequest;
use vlake_cluster::Role;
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
        store.0.delete(&path).await.unwrap();
        let node = store.start_node(&[Role::Query], 5).await;
        assert_eq!(node.read_history().await.expect(&path), history);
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
    let purge = node.node.purge_table(TABLE, PurgeRequest { cursor: None, wait: true });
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
async fn damaged_key_pointer_does_not_stop_a_creation() {
    let node = TestNode::start(&Role::ALL).await;
    node.node.drop_table(TABLE, None).await.unwrap();
    node.store.flip_bit(&node.store.list_paths("/log/keys/").await[0]).await;
    node.create_table(TABLE).await;
    node.node.drop_table(TABLE, None).await.unwrap();
}
