//! The objects that readers do without are repaired also on a table without writes.

use std::collections::BTreeSet;

use tokio::time::sleep;
use vlake_api::{GetRequest, SearchRequest};
use vlake_cluster::Role;
use vlake_core::RowId;
use vlake_core::envelope::PathTag;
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

/// Gives one of `paths` the bytes of another one of the same size.
async fn overwrite_run(store: &TestStore, paths: &[&str]) {
    let mut contents = store.read_objects().await;
    contents.retain(|path, _| paths.contains(&path.as_str()));
    let mut pairs =
        contents.iter().flat_map(|left| contents.values().map(move |right| (left, right)));
    let ((path, _), other_content) =
        pairs.find(|((_, left), right)| left.len() == right.len() && left != right).unwrap();
    store.0.put(path, other_content.clone()).await.unwrap();
}

/// The deltas have the ids 1000 and 1001.
async fn create_overwritten_delta() -> TestNode {
    let node = TestNode::start(&Role::ALL).await;
    node.append_rows(0..1000).await;
    node.rebuild_index().await;
    for id in [1000, 1001] {
        node.append_rows(id..id + 1).await;
        sleep(RETENTION / 20).await;
    }
    let paths = node.store.list_paths(".delta").await;
    overwrite_run(&node.store, &Vec::from_iter(paths.iter().map(String::as_str))).await;
    node
}

#[tokio::test(start_paused = true)]
async fn delta_that_is_overwritten_with_another_of_its_size_fails_verify() {
    let node = create_overwritten_delta().await;
    let problems = node.node.verify_table(TABLE).await.unwrap().problems;
    assert!(!problems.is_empty(), "verify accepts the bytes of another delta");
}

#[tokio::test(start_paused = true)]
async fn delta_that_is_overwritten_with_another_of_its_size_gives_no_wrong_search() {
    check_searches_of_deltas(create_overwritten_delta().await).await;
}

/// An open bug: see journal/bugs/maintenance/overwritten-run-gives-wrong-answers.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a search misses the row of an overwritten delta")]
async fn delta_that_is_overwritten_with_one_of_an_earlier_release_gives_no_wrong_search() {
    let node = create_overwritten_delta().await;
    for path in node.store.list_paths(".delta").await {
        let content = PathTag::default().bind_object(&node.store.0.get(&path).await.unwrap());
        node.store.0.put(&path, content).await.unwrap();
    }
    check_searches_of_deltas(node).await;
}

/// The two tables have the same ids, files and row counts.
#[tokio::test(start_paused = true)]
async fn index_object_that_is_overwritten_with_that_of_another_table_is_damaged() {
    for extension in [".base", ".model", ".ids"] {
        let node = TestNode::start(&Role::ALL).await;
        node.append_rows(0..4200).await;
        node.rebuild_index().await;
        sleep(RETENTION / 5).await;
        let paths = node.store.list_paths(extension).await;
        assert_ne!(paths, [""; 0], "{extension}");
        for path in paths {
            let other_tag = PathTag::from_path(&path.replacen(TABLE, "other", 1));
            let content = other_tag.bind_object(&node.store.0.get(&path).await.unwrap());
            node.store.0.put(&path, content).await.unwrap();
        }
        node.node.stop().await;
        let node = node.store.start_node(&[Role::Query], 2).await;
        if extension != ".ids" {
            let search = node.node.search(TABLE, SearchRequest::new(create_vector(1), 10)).await;
            assert!(search.is_err_and(|error| error.is_damage()), "{extension}");
        }
        assert_ne!(node.node.verify_table(TABLE).await.unwrap().problems, [""; 0], "{extension}");
    }
}

async fn check_searches_of_deltas(node: TestNode) {
    node.node.stop().await;
    let node = node.store.start_node(&Role::ALL, 2).await;
    for id in [1000, 1001] {
        match node.node.search(TABLE, SearchRequest::new(create_vector(id), 10)).await {
            Ok(response) => assert!(
                response.results.iter().any(|result| result.id == RowId::Int64(id)),
                "a search misses the row of an overwritten delta"
            ),
            Err(error) => assert!(error.is_damage(), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn id_run_that_is_overwritten_with_another_of_its_size_fails_verify_and_gives_no_wrong_get() {
    // The second run has other ids, or the same ones.
    for (second_start, is_verified) in [(5000, true), (5000, false), (1000, false)] {
        let node = TestNode::start(&Role::ALL).await;
        for start in [1000, second_start] {
            node.append_rows(start..start + 2100).await;
            sleep(RETENTION / 5).await;
        }
        let table = node.node.get_catalog().open_table(TABLE).await.unwrap();
        let head = table.get_fresh_head().await.unwrap();
        let paths = Vec::from_iter(head.get_id_runs().iter().map(|run| &*run.object.path));
        overwrite_run(&node.store, &paths).await;
        node.node.stop().await;
        let node = node.store.start_node(&Role::ALL, 2).await;
        if is_verified {
            assert_eq!(node.node.verify_table(TABLE).await.unwrap().problems.len(), 1);
        }
        let ids = BTreeSet::from([1001, second_start + 1]);
        let request = GetRequest::new(ids.into_iter().map(RowId::Int64).collect());
        assert_eq!(node.node.get_rows(TABLE, request).await.unwrap().rows.len(), 2);
    }
}
