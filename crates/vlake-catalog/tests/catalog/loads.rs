//! The rules of loads: epochs, row offsets, upserts, limits and expiry.

use std::time::Duration;

use futures::future::join_all;
use vlake_catalog::{
    BacklogLimits, CatalogOptions, LoadChange, LoadInput, LoadPart, MAX_OPEN_LOAD_COUNT, Operation,
};
use vlake_core::Deadline;
use vlake_core::ErrorKind::{self, Conflict, InvalidArgument, LoadConflict, PartOutOfOrder};
use vlake_storage::Store;

use crate::harness::*;

pub fn create_begin(key: &str, row_count: u64, is_upsert: bool) -> Operation {
    let (fingerprints, path_fingerprints) = ([u64::MAX].into(), [].into());
    let input = LoadInput {
        digest: "digest".into(),
        row_count,
        is_upsert,
        fingerprints,
        path_fingerprints,
        first_row_fingerprints: [].into(),
    };
    let (key, checked_snapshot) = (key.into(), None);
    Operation::ChangeLoad(LoadChange::Begin { key, input, request_id: 0, checked_snapshot })
}

async fn get_epoch(node: &Node, key: &str) -> u64 {
    node.get_head().await.find_load(key).unwrap().epoch
}

async fn begin_load(node: &Node, key: &str, row_count: u64) -> u64 {
    node.commit(create_begin(key, row_count, false)).await.unwrap();
    get_epoch(node, key).await
}

async fn change_load(node: &Node, change: LoadChange) -> Option<ErrorKind> {
    get_error_kind(node.commit(Operation::ChangeLoad(change)).await)
}

async fn append_part(node: &Node, epoch: u64, first_row: u64, ids: &[i64]) -> Option<ErrorKind> {
    let append = node.stage_append(ids).await.with_load_part(LoadPart { epoch, first_row });
    get_error_kind(node.commit(append).await)
}

#[tokio::test(start_paused = true)]
async fn part_commits_only_with_the_current_epoch_at_the_next_row() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let old_epoch = begin_load(&node, "job", 3).await;
    assert_eq!(append_part(&node, old_epoch, 2, &[2]).await, Some(PartOutOfOrder));
    assert_eq!(append_part(&node, old_epoch, 0, &[0, 1]).await, None);
    assert_eq!(append_part(&node, old_epoch, 0, &[0, 1]).await, Some(LoadConflict));
    assert_eq!(
        change_load(&node, LoadChange::Finish { epoch: old_epoch, client_id: None }).await,
        Some(LoadConflict)
    );

    node.force_checkpoint(&fixture.options).await;
    let node = fixture.start_node().await;
    assert_eq!(
        change_load(&node, LoadChange::Resume { epoch: old_epoch, request_id: 1 }).await,
        None
    );
    let epoch = get_epoch(&node, "job").await;
    assert_eq!(append_part(&node, old_epoch, 2, &[2]).await, Some(LoadConflict));
    assert_eq!(append_part(&node, epoch, 2, &[2, 3]).await, Some(InvalidArgument));
    assert_eq!(append_part(&node, epoch, 2, &[2]).await, None);
    let receipt = node
        .commit(Operation::ChangeLoad(LoadChange::Finish { epoch, client_id: None }))
        .await
        .unwrap();
    assert_eq!((receipt.row_count, node.read_ids().await), (3, vec![0, 1, 2]));
    assert_eq!(node.get_head().await.iterate_loads().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn consecutive_parts_share_a_log_entry() {
    let node = Fixture::new().await.start_node().await;
    let (epoch, mut parts) = (begin_load(&node, "job", 4).await, Vec::new());
    for first_row in 0..4 {
        let append = node.stage_append(&[first_row as i64]).await;
        parts.push(append.with_load_part(LoadPart { epoch, first_row }));
    }
    let head = node.get_head().await;
    for receipt in join_all(parts.into_iter().map(|part| node.table.commit(&head, part))).await {
        assert_eq!(receipt.unwrap().snapshot, head.get_id() + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn records_of_parts_that_were_released_together_are_restored_from_the_log() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let epoch = begin_load(&node, "job", 4).await;
    for first_row in 0..4 {
        let append = node.stage_append(&[first_row as i64]).await.with_limits(BacklogLimits::ZERO);
        node.commit(append.with_load_part(LoadPart { epoch, first_row })).await.unwrap();
    }
    node.table.release_write(&node.get_head().await, 3, Deadline::NONE).await.unwrap();
    assert_eq!(node.get_head().await.get_row_count(), 4);
    for _ in 0..3 {
        node.force_checkpoint(&fixture.options).await;
    }
    let expected = node.get_head().await.get_files(0..8).await.unwrap();
    let paths = fixture.list_paths(".files").await;
    assert_eq!(paths.len(), 2);
    for path in &paths {
        fixture.store.delete(path).await.unwrap();
    }
    fixture.start_node().await.table.verify().await.unwrap();
    let head = fixture.start_node().await.get_head().await;
    assert_eq!(head.get_files(0..8).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn upsert_begins_only_when_no_other_load_accepts_parts() {
    let node = Fixture::new().await.start_node().await;
    let begin_upsert = async || get_error_kind(node.commit(create_begin("upsert", 1, true)).await);
    let epoch = begin_load(&node, "stopped", 2).await;
    begin_load(&node, "complete", 0).await;
    assert_eq!(append_part(&node, epoch, 0, &[0]).await, None);
    assert_eq!(begin_upsert().await, Some(LoadConflict));
    for (requires_no_rows, expected) in [(true, Some(Conflict)), (false, None)] {
        assert_eq!(
            change_load(&node, LoadChange::Abort { epoch, requires_no_rows }).await,
            expected
        );
    }
    assert_eq!(begin_upsert().await, None);
    assert_eq!(append_part(&node, epoch, 1, &[1]).await, Some(LoadConflict));
    assert_eq!(
        append_part(&node, get_epoch(&node, "upsert").await, 0, &[1]).await,
        Some(InvalidArgument)
    );
}

#[tokio::test(start_paused = true)]
async fn idle_loads_expire_with_their_keys_and_free_their_capacity() {
    let options = CatalogOptions { key_retention: RETENTION, ..Fixture::new().await.options };
    let node = Fixture::with_options(0, options, Duration::ZERO).await.start_node().await;
    let keys = Vec::from_iter((0..MAX_OPEN_LOAD_COUNT).map(|index| index.to_string()));
    let epochs = join_all(keys.iter().map(|key| begin_load(&node, key, 1))).await;
    assert_eq!(
        get_error_kind(node.commit(create_begin("next", 1, false)).await),
        Some(LoadConflict)
    );
    node.append(&[0]).await;
    node.expire_history().await;

    let epoch = epochs[1];
    assert_eq!(append_part(&node, epoch, 0, &[1]).await, Some(LoadConflict));
    assert_eq!(
        change_load(&node, LoadChange::Resume { epoch, request_id: 1 }).await,
        Some(Conflict)
    );
    node.commit(create_begin("next", 1, true)).await.unwrap();
    assert_eq!(node.get_head().await.iterate_loads().count(), MAX_OPEN_LOAD_COUNT);
}

async fn check_idle_load_expires(has_later_commit: bool, round_count: usize) {
    let options = CatalogOptions { key_retention: RETENTION, ..CatalogOptions::default() };
    let node = Fixture::with_options(0, options, 100 * RETENTION).await.start_node().await;
    let epoch = begin_load(&node, "stopped", 2).await;
    assert_eq!(append_part(&node, epoch, 0, &[1]).await, None);
    if has_later_commit {
        node.append(&[0]).await;
    }
    let begin_upsert = async || get_error_kind(node.commit(create_begin("next", 1, true)).await);
    assert_eq!(begin_upsert().await, Some(LoadConflict));

    for _ in 0..round_count {
        tokio::time::sleep(RETENTION * 3 / 2).await;
        node.table.collect_garbage().await.unwrap();
    }
    let head = node.get_head().await;
    assert!(head.is_load_inactive(head.find_load("stopped").unwrap()), "the load has not expired");
    node.expire_history().await;
    assert_eq!(node.get_head().await.get_id(), head.get_id(), "an idle table gets commits");
    assert_eq!(begin_upsert().await, None);
}

#[tokio::test(start_paused = true)]
async fn idle_load_expires_before_any_snapshot_does() {
    check_idle_load_expires(true, 1).await;
    check_idle_load_expires(false, 2).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the load has not expired")]
async fn idle_load_that_made_the_head_expires_with_its_key() {
    check_idle_load_expires(false, 1).await;
}

#[tokio::test(start_paused = true)]
async fn load_with_rows_is_forgotten_only_by_an_abort() {
    let node = Fixture::new().await.start_node().await;
    for index in 0..MAX_OPEN_LOAD_COUNT {
        let epoch = begin_load(&node, &index.to_string(), 2).await;
        assert_eq!(append_part(&node, epoch, 0, &[index as i64]).await, None);
        let abort = LoadChange::Abort { epoch, requires_no_rows: false };
        assert_eq!(change_load(&node, abort).await, None);
    }
    let error = node.commit(create_begin("next", 1, false)).await.unwrap_err();
    assert!(error.kind() == LoadConflict && error.to_string().contains("--abort KEY"), "{error}");

    let abort = LoadChange::Abort { epoch: get_epoch(&node, "7").await, requires_no_rows: false };
    assert_eq!(change_load(&node, abort).await, None);
    node.commit(create_begin("next", 1, false)).await.unwrap();
    assert!(node.get_head().await.find_load("0").is_some());
}
