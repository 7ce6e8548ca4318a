//! Writes that are invisible until an index operation or a release.

use std::sync::Arc;

use vlake_catalog::{
    BacklogLimits, CatalogOptions, Operation, Receipt, RowOrigins, RowPosition, Snapshot,
};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, RowIdRef};

use crate::harness::*;

const LIMITS: BacklogLimits =
    BacklogLimits { max_uncovered_row_count: 2, max_delta_row_count: 4, is_acknowledged: false };

/// Upserts `ids`, with one file for each.
async fn upsert_gated(node: &Node, ids: &[i64]) -> Receipt {
    let mut files = Vec::new();
    for id in ids {
        files.push(node.get_index().stage_file(&node.get_head().await, &[*id]).await.unwrap());
    }
    let operation = Operation::Upsert { ids: create_ids(ids.iter().copied()), files };
    node.commit(operation.with_limits(LIMITS)).await.unwrap()
}

fn is_hidden(head: &Snapshot, id: i64, file_id: u32) -> bool {
    head.is_hidden(RowIdRef::Int64(id), file_id, 0)
}

#[tokio::test(start_paused = true)]
async fn queued_write_takes_effect_with_the_delta_that_covers_all_of_it() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    node.rebuild().await;
    let receipt = upsert_gated(&node, &[1, 2, 3]).await;
    node.delete(&[2]).await;
    node.append(&[3]).await;
    node.force_checkpoint(&fixture.options).await;

    let node = fixture.start_node().await;
    let head = node.get_head().await;
    assert_eq!((head.get_row_count(), head.list_visible_ranges(0..5)), (2, vec![0..1, 4..5]));
    assert!(!is_hidden(&head, 1, 0));
    assert_eq!(node.table.find_visible_receipt(&head, receipt).await.unwrap(), None);
    let split = node.get_index().stage_delta(&head, 1..3).await.unwrap();
    assert_eq!(get_error_kind(node.commit(split).await), Some(ErrorKind::Conflict));

    let delta = node.get_index().stage_delta(&head, 1..4).await.unwrap();
    let snapshot = node.commit(delta).await.unwrap().snapshot;
    node.force_checkpoint(&fixture.options).await;
    let visible = node.table.find_visible_receipt(&head, receipt).await.unwrap();
    assert_eq!(visible, Some(Receipt { snapshot, ..receipt }));
    // The upsert replaces the rows of files 0 and 4, and the earlier delete does not hide its own.
    let rows = node.get_index().read_live_rows(&node.get_head().await).await.unwrap();
    assert_eq!(rows.iter().map(|row| row.file_id).collect::<Vec<_>>(), [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn new_rows_of_a_pending_replacement_follow_a_delete_only_while_their_call_is_open() {
    for is_open in [true, false] {
        let fixture = Fixture::new().await;
        let writer = fixture.start_member(&[Role::Ingest]).await;
        let other = fixture.start_member(&[Role::Ingest]).await;
        tokio::time::sleep(RETENTION).await;
        let mut file =
            writer.get_index().stage_file(&writer.get_head().await, &[1, 2, 3]).await.unwrap();
        let new_rows = Arc::new((0..3).collect());
        file.origins = Some(Arc::new(RowOrigins { new_rows, ..RowOrigins::default() }));
        let replacement = Operation::ReplaceFiles {
            files: vec![file],
            is_registration: false,
            replacement: Arc::default(),
            limits: Some(LIMITS),
        };
        let call = writer.table.begin_write_call();
        call.run_commit(writer.commit(replacement)).await.unwrap();
        let _open_call = is_open.then_some(call);

        let delete = other.commit(Operation::Delete { ids: create_ids([2]) });
        other.table.begin_write_call().run_commit(delete).await.unwrap();
        let head = other.get_head().await;
        assert_eq!(head.get_pending_writes().get_row_count(), if is_open { 3 } else { 0 });
        // The release gives the deferred file the next id.
        assert_eq!(head.is_hidden(RowIdRef::Int64(2), u32::from(!is_open), 1), !is_open);
    }
}

#[tokio::test(start_paused = true)]
async fn delete_in_the_batch_of_a_release_hides_the_new_rows_of_its_replacement() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    let mut file = node.get_index().stage_file(&node.get_head().await, &[1, 2, 3]).await.unwrap();
    let new_rows = Arc::new((0..3).collect());
    file.origins = Some(Arc::new(RowOrigins { new_rows, ..RowOrigins::default() }));
    let replacement = Operation::ReplaceFiles {
        files: vec![file.clone()],
        is_registration: false,
        replacement: Arc::default(),
        limits: Some(LIMITS),
    };
    node.commit(replacement).await.unwrap();

    let head = node.get_head().await;
    let release = Operation::ReleaseWrite { first_file_id: 0, files: vec![file] };
    let delete = Operation::Delete { ids: create_ids([2]) };
    futures::try_join!(node.table.commit(&head, release), node.table.commit(&head, delete))
        .unwrap();
    assert!(node.get_head().await.is_hidden(RowIdRef::Int64(2), 1, 1));
}

#[tokio::test(start_paused = true)]
async fn deferred_writes_take_effect_in_order_with_the_build_that_holds_them() {
    let node = Fixture::new().await.start_node().await;
    upsert_gated(&node, &[1, 2, 3]).await;
    upsert_gated(&node, &[3, 4, 5]).await;
    assert_eq!(node.get_head().await.get_pending_writes().get_deferred_row_count(), 6);
    node.rebuild().await;
    let rows = node.get_index().read_live_rows(&node.get_head().await).await.unwrap();
    assert_eq!(rows.iter().map(|row| row.file_id).collect::<Vec<_>>(), [0, 1, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn released_deferred_write_gets_new_ids_and_ends_the_build_that_has_its_old_ones() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    upsert_gated(&node, &[1, 2, 3]).await;
    let head = node.begin_build().await.unwrap();
    let publication = node.get_index().stage_generation(&head, &head).await.unwrap();
    let files = head.get_files(0..3).await.unwrap();
    let release = Operation::ReleaseWrite { first_file_id: 0, files };
    node.commit(release.clone()).await.unwrap();
    for operation in [release, publication] {
        assert_eq!(get_error_kind(node.commit(operation).await), Some(ErrorKind::Conflict));
    }
    let head = node.get_head().await;
    assert_eq!((head.get_row_count(), head.count_visible_files(0)), (3, 3));
    assert!(head.get_pending_writes().get_void_files().contains(2) && !is_hidden(&head, 1, 3));
    node.force_checkpoint(&fixture.options).await;
    node.expire_history().await;
    node.assert_verified().await;
}

#[tokio::test(start_paused = true)]
async fn delete_hides_an_acknowledged_write_whether_it_is_built_or_released() {
    for is_released in [false, true] {
        let fixture = Fixture::new().await;
        let node = fixture.start_node().await;
        node.append(&[0]).await;
        node.rebuild().await;
        let file = node.get_index().stage_file(&node.get_head().await, &[7, 8, 9]).await.unwrap();
        let files = vec![file];
        let append = Operation::Append { files: files.clone() };
        node.commit(append.with_limits(BacklogLimits::ZERO)).await.unwrap();
        node.delete(&Vec::from_iter([7, 8].into_iter().chain(100..120))).await;
        node.append(&[8]).await;
        node.force_checkpoint(&fixture.options).await;
        if is_released {
            node.commit(Operation::ReleaseWrite { first_file_id: 1, files }).await.unwrap();
        } else {
            // A fold that passes the deferred file must not retire its tombstones.
            let mut delta =
                node.get_index().stage_delta(&node.get_head().await, 2..3).await.unwrap();
            let Operation::PublishDeltas { deltas, .. } = &mut delta else { unreachable!() };
            deltas[0].file_ids.start = 1;
            node.commit(delta).await.unwrap();
            node.begin_fold().await;
            for shard in 0..2 {
                node.fold_shard(shard).await;
            }
            assert!(is_hidden(&node.get_head().await, 7, 1));
            node.rebuild().await;
            assert_eq!(node.read_ids().await, [0, 8, 9]);
            continue;
        }
        for _ in 0..2 {
            node.force_checkpoint(&fixture.options).await;
        }
        let head = fixture.start_node().await.get_head().await;
        let hidden = [(7, 3), (8, 3), (9, 3), (8, 2)].map(|(id, file)| is_hidden(&head, id, file));
        assert_eq!(hidden, [true, true, false, false]);
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoints_write_old_tombstones_once_and_drop_the_retired_ones() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&Vec::from_iter(0..100)).await;
    for start in [0, 20, 40] {
        node.delete(&Vec::from_iter(start..start + 20)).await;
        node.force_checkpoint(&fixture.options).await;
    }
    assert_eq!(fixture.list_paths(".tombstones").await.len(), 3);
    node.expire_history().await;
    assert_eq!(fixture.start_node().await.read_ids().await, Vec::from_iter(60..100));

    node.rebuild().await;
    node.force_checkpoint(&fixture.options).await;
    node.force_checkpoint(&fixture.options).await;
    node.expire_history().await;
    assert_eq!(fixture.list_paths(".tombstones").await, [""; 0]);
    assert_eq!(fixture.start_node().await.read_ids().await, Vec::from_iter(60..100));
}

#[tokio::test(start_paused = true)]
async fn release_shares_the_hash_tables_of_the_tombstones() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    for id in 0..20 {
        node.commit(node.stage_append(&[id]).await.with_limits(BacklogLimits::ZERO)).await.unwrap();
    }
    node.delete(&Vec::from_iter(1..10_000)).await;
    let (head, size_bytes) = (node.get_head().await, node.table.measure_tombstone_bytes());
    for first_file_id in 0..20 {
        let files = head.get_files(first_file_id..first_file_id + 1).await.unwrap();
        node.commit(Operation::ReleaseWrite { first_file_id, files }).await.unwrap();
    }
    // The recent snapshots would each hold a table that a release had rebuilt.
    assert!(node.table.measure_tombstone_bytes() < size_bytes + size_bytes / 10);
    let head = node.get_head().await;
    assert!((0..20).all(|id| is_hidden(&head, id, 20 + id as u32) == (id > 0)));
}

/// An open bug: see journal/bugs/commits/standalone-write-releases-pending-write.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write of an open call is released")]
async fn write_of_a_node_without_peers_leaves_the_write_of_an_open_call_pending() {
    let fixture = Fixture::new().await;
    let (node, other) = (fixture.start_node().await, fixture.start_node().await);
    node.append(&[1]).await;
    node.rebuild().await;
    let call = node.table.begin_write_call();
    call.run_commit(async { Ok(upsert_gated(&node, &[1, 2, 3]).await) }).await.unwrap();
    assert_eq!(other.get_head().await.get_pending_writes().get_row_count(), 3);
    other
        .table
        .begin_write_call()
        .run_commit(async { Ok(other.delete(&[9]).await) })
        .await
        .unwrap();
    let row_count = other.get_head().await.get_pending_writes().get_row_count();
    assert_eq!(row_count, 3, "the write of an open call is released");
}

#[tokio::test(start_paused = true)]
async fn release_keeps_the_new_rows_of_a_deferred_replacement_before_later_rows() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let mut file = node.get_index().stage_file(&node.get_head().await, &[1, 2, 3]).await.unwrap();
    let new_rows = Arc::new((0..3).collect());
    file.origins = Some(Arc::new(RowOrigins { new_rows, ..RowOrigins::default() }));
    let replacement = Operation::ReplaceFiles {
        files: vec![file],
        is_registration: false,
        replacement: Arc::default(),
        limits: Some(BacklogLimits { max_delta_row_count: 0, is_acknowledged: true, ..LIMITS }),
    };
    node.commit(replacement).await.unwrap();
    node.append(&[1]).await;
    node.table.release_write(&node.get_head().await, 0, vlake_core::Deadline::NONE).await.unwrap();
    node.force_checkpoint(&fixture.options).await;

    let files = fixture.start_node().await.get_head().await.get_files(0..3).await.unwrap();
    let [appended, released] =
        [1, 2].map(|id| files[id as usize].find_origin(RowPosition::at_file(id)));
    assert!(released < appended, "{released:?} is after {appended:?}");
}
