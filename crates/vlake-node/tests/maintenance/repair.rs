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

/// An open bug: see journal/bugs/maintenance/overwritten-run-gives-wrong-answers.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "verify accepts the bytes of another delta")]
async fn delta_that_is_overwritten_with_another_of_its_size_fails_verify() {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..1000).await;
    node.rebuild_index().await;
    for id in [1000, 1001] {
        node.append_rows(id..id + 1).await;
        tokio::time::sleep(RETENTION / 20).await;
    }
    let mut contents = node.store.read_objects().await;
    contents.retain(|path, _| path.ends_with(".delta"));
    let mut pairs =
        contents.iter().flat_map(|left| contents.values().map(move |right| (left, right)));
    let ((path, _), other_content) =
        pairs.find(|((_, left), right)| left.len() == right.len() && left != right).unwrap();
    node.store.0.put(path, other_content.clone()).await.unwrap();
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(!problems.is_empty(), "verify accepts the bytes of another delta");
}
