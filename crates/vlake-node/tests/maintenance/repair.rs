//! The objects that readers do without are repaired also on a table without writes.

use vlake_cluster::Role;
use vlake_storage::Store;

use crate::support::*;

async fn check_repair(append_count: i64, extension: &str) {
    let node = TestNode::start(&Role::ALL).await;
    for id in 0..append_count {
        node.append_rows(id..id + 1).await;
    }
    node.expire_history().await;
    for path in node.store.list_paths(extension).await {
        node.store.0.delete(&path).await.unwrap();
    }
    assert_ne!(node.node.verify_table(TABLE).await.unwrap().problems, [""; 0]);
    node.expire_history().await;
    node.expire_history().await;
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(problems.is_empty(), "the object is not repaired: {problems:?}");
}

#[tokio::test(start_paused = true)]
async fn lost_id_run_is_written_again_after_verify() {
    check_repair(40, ".ids").await;
}

#[tokio::test(start_paused = true)]
async fn lost_file_index_is_written_again_after_verify() {
    check_repair(1, ".file-index").await;
}

#[tokio::test(start_paused = true)]
async fn lost_checkpoint_roots_are_replaced_after_verify() {
    check_repair(40, ".checkpoint").await;
}
