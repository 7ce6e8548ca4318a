//! Coverage, delete and build rules, each under the race that it exists for.

use vlake_catalog::{ObjectKind, Operation};
use vlake_core::ErrorKind;

use crate::harness::*;

async fn assert_conflict(node: &Node, operation: Operation) {
    assert_eq!(get_error_kind(node.commit(operation).await), Some(ErrorKind::Conflict));
}

/// Rows 0 and 1 in the bases, and one delta each for rows 2 and 3, and 4 and 5.
async fn create_indexed_table() -> Node {
    let node = Fixture::new().await.start_node().await;
    node.append(&[0, 1]).await;
    node.rebuild().await;
    for ids in [[2, 3], [4, 5]] {
        node.append(&ids).await;
        node.publish_delta().await;
    }
    node
}

#[tokio::test(start_paused = true)]
async fn tombstone_hides_only_earlier_rows() {
    let node = Fixture::new().await.start_node().await;
    node.append(&[1, 1, 2, 3]).await;
    node.delete(&[1, 9]).await;
    node.append(&[1, 9]).await;
    let files = vec![node.get_index().stage_file(&node.get_head().await, &[2]).await.unwrap()];
    node.commit(Operation::Upsert { ids: create_ids([2]), files }).await.unwrap();
    assert_eq!(node.read_ids().await, [1, 2, 3, 9]);
}

#[tokio::test(start_paused = true)]
async fn delta_for_a_covered_interval_or_out_of_order_is_rejected() {
    let node = create_indexed_table().await;
    node.append(&[6]).await;
    node.append(&[7]).await;
    let (head, index) = (node.get_head().await, node.get_index());
    let stage = async |file_ids| index.stage_delta(&head, file_ids).await.unwrap();
    assert_conflict(&node, stage(4..5).await).await;
    assert_conflict(&node, stage(3..3).await).await;
    node.commit(stage(3..4).await).await.unwrap();
    assert_conflict(&node, stage(3..4).await).await;
    assert_conflict(&node, stage(3..5).await).await;
    node.commit(stage(4..5).await).await.unwrap();
    assert_eq!(node.read_ids().await, [0, 1, 2, 3, 4, 5, 6, 7]);
}

#[tokio::test(start_paused = true)]
async fn runs_of_the_old_generation_are_rejected_after_the_swap() {
    let node = create_indexed_table().await;
    node.begin_fold().await;
    let build_head = node.begin_build().await.unwrap();
    node.append(&[6]).await;
    let (head, index) = (node.get_head().await, node.get_index());
    let stale_operations = [
        index.stage_delta(&head, 3..4).await.unwrap(),
        index.stage_merge(&head, 0..2).await.unwrap(),
        index.stage_fold(&head, 0).await.unwrap(),
        Operation::BeginFold { generation: 1 },
        Operation::SetSearchEffort {
            generation: 1,
            search_effort: 2.0,
            recall: None,
            ground_truth: None,
        },
        Operation::BeginBuild { replaced_generation: Some(1), parameters: "".into() },
    ];
    node.commit(index.stage_generation(&build_head, &build_head).await.unwrap()).await.unwrap();
    assert_eq!(node.get_head().await.get_covered_end(), 3);
    for operation in stale_operations {
        assert_conflict(&node, operation).await;
    }
    assert_eq!(node.read_ids().await, [0, 1, 2, 3, 4, 5, 6]);
}

#[tokio::test(start_paused = true)]
async fn merge_replaces_exactly_its_inputs_and_never_crosses_a_fold_cut() {
    let node = create_indexed_table().await;
    node.begin_fold().await;
    node.append(&[6, 7]).await;
    node.publish_delta().await;
    let (head, index) = (node.get_head().await, node.get_index());
    let stage = async |indexes| index.stage_merge(&head, indexes).await.unwrap();
    assert_conflict(&node, stage(1..3).await).await;
    node.fold_shard(0).await;
    node.commit(stage(0..2).await).await.unwrap();
    assert_conflict(&node, stage(0..2).await).await;
    let after_merge = index.stage_merge(&node.get_head().await, 0..1).await.unwrap();
    assert_eq!(node.read_ids().await, [0, 1, 2, 3, 4, 5, 6, 7]);
    node.fold_shard(1).await;
    assert_conflict(&node, after_merge).await;
    assert_eq!(node.get_head().await.get_generation().unwrap().deltas.len(), 1);
    assert_eq!(node.read_ids().await, [0, 1, 2, 3, 4, 5, 6, 7]);
}

#[tokio::test(start_paused = true)]
async fn shard_folds_once_and_only_in_its_own_round() {
    let node = create_indexed_table().await;
    node.begin_fold().await;
    assert_conflict(&node, Operation::BeginFold { generation: 1 }).await;
    let duplicate = node.get_index().stage_fold(&node.get_head().await, 0).await.unwrap();
    node.fold_shard(0).await;
    assert_conflict(&node, duplicate.clone()).await;
    node.fold_shard(1).await;
    node.append(&[6]).await;
    node.publish_delta().await;
    node.begin_fold().await;
    assert_conflict(&node, duplicate).await;
}

#[tokio::test(start_paused = true)]
async fn two_shards_fold_deletes_of_one_file_and_the_tombstones_retire_after_the_last() {
    let node = create_indexed_table().await;
    node.delete(&[2, 3]).await;
    node.begin_fold().await;
    node.fold_shard(0).await;
    assert_eq!(node.get_head().await.get_tombstone_count(), 2);
    node.fold_shard(1).await;
    let head = node.get_head().await;
    assert_eq!(head.get_tombstone_count(), 0);
    assert_eq!(head.get_deletion_vectors(0..3).await.unwrap()[&1].len(), 2);
    assert_eq!(node.read_ids().await, [0, 1, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn tombstone_stays_while_a_shard_has_not_applied_it() {
    let node = create_indexed_table().await;
    node.begin_fold().await;
    let staged_before = node.get_index().stage_fold(&node.get_head().await, 0).await.unwrap();
    node.delete(&[2]).await;
    node.commit(staged_before).await.unwrap();
    node.fold_shard(1).await;
    assert_eq!(node.get_head().await.get_tombstone_count(), 1);
    assert_eq!(node.read_ids().await, [0, 1, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn tombstone_stays_while_its_row_is_in_an_uncovered_file() {
    let node = create_indexed_table().await;
    node.append(&[6]).await;
    node.delete(&[6]).await;
    node.begin_fold().await;
    node.fold_shard(0).await;
    node.fold_shard(1).await;
    assert_eq!(node.get_head().await.get_tombstone_count(), 1);
    node.publish_delta().await;
    assert_eq!(node.read_ids().await, [0, 1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn deletes_during_a_rebuild_survive_a_fold_of_the_old_generation_and_the_publication() {
    let node = create_indexed_table().await;
    node.delete(&[0]).await;
    let build_head = node.begin_build().await.unwrap();
    let publication = node.get_index().stage_generation(&build_head, &build_head).await.unwrap();
    node.append(&[6, 7]).await;
    node.delete(&[3, 6]).await;
    node.publish_delta().await;
    node.begin_fold().await;
    node.fold_shard(0).await;
    node.fold_shard(1).await;
    assert_eq!(node.get_head().await.get_tombstone_count(), 3);
    node.commit(publication).await.unwrap();
    let head = node.get_head().await;
    assert_eq!((head.get_tombstone_count(), head.get_covered_end()), (2, 3));
    assert!(head.get_file(3).await.unwrap().index.is_some());
    assert_eq!(node.read_ids().await, [1, 2, 4, 5, 7]);
}

#[tokio::test(start_paused = true)]
async fn abandoned_build_cannot_publish_over_its_replacement() {
    let node = create_indexed_table().await;
    node.commit(Operation::RequestRebuild).await.unwrap();
    let paused = node.begin_build().await.unwrap();
    assert!(!paused.is_rebuild_requested());
    assert_eq!(get_error_kind(node.begin_build().await), Some(ErrorKind::Conflict));
    let publication = node.get_index().stage_generation(&paused, &paused).await.unwrap();
    let abandonment = Operation::AbandonBuild { build_id: paused.get_id() };
    node.commit(abandonment.clone()).await.unwrap();
    assert!(node.get_head().await.is_rebuild_requested());
    let replacement = node.begin_build().await.unwrap();
    assert_conflict(&node, publication).await;
    assert_conflict(&node, abandonment).await;
    assert_eq!(node.get_head().await.get_build(), replacement.get_build());
}

#[tokio::test(start_paused = true)]
async fn rebuild_request_during_a_build_outlasts_it() {
    let node = create_indexed_table().await;
    let head = node.begin_build().await.unwrap();
    node.commit(Operation::RequestRebuild).await.unwrap();
    node.commit(node.get_index().stage_generation(&head, &head).await.unwrap()).await.unwrap();
    let head = node.get_head().await;
    assert!(head.is_rebuild_requested() && head.get_generation().unwrap().number == 2);
}

#[tokio::test(start_paused = true)]
async fn file_ids_are_not_reused_after_every_row_is_deleted() {
    let node = create_indexed_table().await;
    node.delete(&[0, 1, 2, 3, 4, 5]).await;
    node.rebuild().await;
    assert_eq!(node.read_ids().await, [0; 0]);
    assert_eq!(node.append(&[0]).await.first_file_id, 3);
    assert_eq!(node.read_ids().await, [0]);
}

#[tokio::test(start_paused = true)]
async fn search_effort_must_be_a_positive_number() {
    let node = create_indexed_table().await;
    let set = |search_effort| {
        node.commit(Operation::SetSearchEffort {
            generation: 1,
            search_effort,
            recall: None,
            ground_truth: None,
        })
    };
    for search_effort in [0.0, -1.0, f32::NAN, f32::INFINITY] {
        assert_eq!(get_error_kind(set(search_effort).await), Some(ErrorKind::InvalidArgument));
    }
    set(2.5).await.unwrap();
    assert_eq!(node.get_head().await.get_generation().unwrap().search_effort, 2.5);
}

#[tokio::test(start_paused = true)]
async fn object_whose_path_would_not_protect_it_from_gc_is_rejected() {
    let node = create_indexed_table().await;
    let head = node.begin_build().await.unwrap();
    let scratch = format!("{}/file.parquet", head.get_scratch_directory(head.get_id()));
    let other_table = "other/data/1/0/1-0123456789abcdef.parquet";
    let delta = head.create_staged_path(ObjectKind::DeltaRun);
    for path in ["raw/file.parquet", &scratch, other_table, &delta] {
        let files = vec![node.get_index().write_file(path.into(), &[1]).await.unwrap()];
        let result = node.commit(Operation::Append { files }).await;
        assert_eq!(get_error_kind(result), Some(ErrorKind::Internal), "{path}");
    }
}
