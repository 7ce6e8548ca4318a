//! The rules of `ReplaceFiles`, and the collection of removed files.

use std::sync::Arc;

use vlake_catalog::{CarriedDeletes, DataFile, Operation, PartitionValue, RemovedFile};
use vlake_catalog::{Replacement, SourceBinding, SourceChange, SourceVersion};
use vlake_core::{ErrorKind, FileId};
use vlake_storage::Store;

use crate::harness::*;

async fn remove_file(node: &Node, id: FileId) -> Replacement {
    let head = node.get_head().await;
    let DataFile { path, row_count, .. } = head.get_files(id..id + 1).await.unwrap()[0].clone();
    Replacement {
        removed_files: vec![RemovedFile { id, path, row_count }],
        carried_deletes: Some(CarriedDeletes {
            checked_snapshot: head.get_id(),
            ids: Vec::new(),
            ambiguous_ids: Default::default(),
        }),
        ..Replacement::default()
    }
}

async fn write_export(node: &Node, name: &str, ids: &[i64]) -> DataFile {
    node.get_index().write_file(format!("lake/{name}.parquet").into(), ids).await.unwrap()
}

async fn replace_files(
    node: &Node,
    files: Vec<DataFile>,
    replacement: Replacement,
) -> Result<(), ErrorKind> {
    let replacement = Arc::new(replacement);
    let operation =
        Operation::ReplaceFiles { files, is_registration: true, replacement, limits: None };
    node.commit(operation).await.map(drop).map_err(|error| error.kind())
}

#[tokio::test(start_paused = true)]
async fn later_deletes_reach_the_added_file_until_they_retire() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1, 2]).await;
    node.append(&[3, 4]).await;
    let (first, second) = (remove_file(&node, 0).await, remove_file(&node, 1).await);
    node.delete(&[1, 3]).await;
    node.append(&[1]).await;
    let files = vec![write_export(&node, "first", &[2, 1]).await];
    replace_files(&node, files, first.clone()).await.unwrap();
    assert_eq!(node.read_ids().await, [1, 2, 4]);
    assert_eq!(replace_files(&node, Vec::new(), first).await, Err(ErrorKind::Conflict));

    node.rebuild().await;
    let files = vec![write_export(&node, "second", &[3, 4]).await];
    assert_eq!(replace_files(&node, files, second).await, Err(ErrorKind::Conflict));
    assert_eq!(node.read_ids().await, [1, 2, 4]);
}

#[tokio::test(start_paused = true)]
async fn source_changes_only_from_the_expected_version_and_survives_a_checkpoint() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let create_version = |version: u32| SourceVersion {
        location: "lake".into(),
        version: version.to_string(),
        ..SourceVersion::default()
    };
    let advance_source = |expected: Option<u32>, new: u32| Replacement {
        source: Some(SourceChange {
            expected: expected.map(create_version),
            new: Some(create_version(new)),
            ..SourceChange::default()
        }),
        ..Replacement::default()
    };
    let partition_values = [("user".to_owned(), PartitionValue::String("planted".into()))];
    let file = DataFile {
        partition_values: Some(partition_values.into()),
        ..write_export(&node, "0", &[1, 2, 3]).await
    };
    let first =
        Replacement { deleted_added_rows: [(0, [0].into())].into(), ..advance_source(None, 0) };
    replace_files(&node, vec![file], first).await.unwrap();
    let mut second =
        Replacement { deleted_rows: [(0, [2].into())].into(), ..advance_source(Some(0), 1) };
    second.source.as_mut().unwrap().deleted_skipped_positions = [(0, [3].into())].into();
    replace_files(&node, Vec::new(), second.clone()).await.unwrap();
    assert_eq!(replace_files(&node, Vec::new(), second).await, Err(ErrorKind::Conflict));
    let delete = node.commit(Operation::Delete { ids: create_ids([2]) }).await;
    assert_eq!(get_error_kind(delete), Some(ErrorKind::InvalidArgument));

    node.force_checkpoint(&fixture.options).await;
    let cold_node = fixture.start_node().await;
    assert_eq!(cold_node.read_ids().await, [2]);
    assert_eq!(cold_node.get_head().await.get_source(), Some(&create_version(1)));
    assert_eq!(cold_node.get_head().await.get_deleted_skipped_positions(0), [3].into());
    for path in fixture.list_paths("/log/").await {
        let entry = fixture.store.get(&path).await.unwrap();
        assert!(!entry.windows(7).any(|bytes| bytes == b"planted"), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn source_only_moves_forward_within_its_epoch() {
    use ErrorKind::{Conflict, SourceMismatch, StaleMetadata};
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    // The epoch, the UUID, the commit id and its ancestors, the sequence number and the expected error.
    let steps: [(_, _, &[u64], _, _); _] = [
        (1, "a", &[10], 5, None),
        (1, "a", &[11, 10], 5, None),
        (1, "a", &[10], 5, Some(StaleMetadata)),
        (1, "a", &[12, 10], 5, Some(StaleMetadata)),
        (1, "b", &[12, 11], 6, Some(SourceMismatch)),
        (1, "a", &[20, 19], 6, None),
        (2, "a", &[19], 6, None),
        (2, "a", &[21, 20, 19], 7, Some(StaleMetadata)),
        (2, "a", &[25, 24], 9, Some(StaleMetadata)),
        (2, "a", &[30, 19], 6, None),
        (1, "a", &[31, 30], 7, Some(Conflict)),
        (3, "b", &[1], 0, None),
    ];
    for (epoch, uuid, commit_ids, sequence_number, expected_error) in steps {
        let binding = Some(SourceBinding {
            epoch,
            uuid: uuid.into(),
            commit_id: Some(commit_ids[0]),
            sequence_number: Some(sequence_number),
            abandoned_commit_ids: Vec::from_iter((epoch == 2).then_some(20)),
            ..SourceBinding::default()
        });
        let expected = node.get_head().await.get_source().cloned();
        let new = Some(SourceVersion { binding, ..SourceVersion::default() });
        let source = Some(SourceChange {
            expected: expected.clone(),
            new: new.clone(),
            ancestor_ids: commit_ids[1..].to_vec(),
            ..SourceChange::default()
        });
        let replacement = Replacement { source, ..Replacement::default() };
        let error = replace_files(&node, Vec::new(), replacement).await.err();
        assert_eq!(error, expected_error, "{commit_ids:?}");
        let head = fixture.start_node().await.get_head().await;
        assert_eq!(head.get_source(), if error.is_none() { new } else { expected }.as_ref());
    }
}

#[tokio::test(start_paused = true)]
async fn source_change_conflicts_with_every_write_after_its_planned_snapshot() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let change_source = async |new: Option<SourceVersion>, planned_snapshot| {
        let source = Some(SourceChange { new, planned_snapshot, ..SourceChange::default() });
        replace_files(&node, Vec::new(), Replacement { source, ..Replacement::default() }).await
    };
    let attach = async |snapshot| {
        let [location, version, fingerprint] = ["lake", "0", ""].map(String::from);
        change_source(
            Some(SourceVersion { location, version, fingerprint, binding: None }),
            Some(snapshot),
        )
        .await
    };
    let snapshot = node.get_head().await.get_id();
    node.append(&[1, 2]).await;
    assert_eq!(attach(snapshot).await, Err(ErrorKind::Conflict));
    let snapshot = node.get_head().await.get_id();
    node.delete(&[1]).await;
    assert_eq!(attach(snapshot).await, Err(ErrorKind::Conflict));
    let snapshot = node.get_head().await.get_id();
    change_source(None, None).await.unwrap();
    node.force_checkpoint(&fixture.options).await;
    assert_eq!(attach(snapshot).await, Err(ErrorKind::Conflict));
    let head = fixture.start_node().await.get_head().await;
    assert_eq!(head.get_last_detach_snapshot(), snapshot + 1);
    node.rebuild().await;
    attach(head.get_id()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn removed_file_is_deleted_with_its_last_snapshot_unless_it_was_registered() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    let files = vec![write_export(&node, "0", &[2]).await];
    node.commit(Operation::RegisterFiles { files }).await.unwrap();
    node.expire_history().await;
    let old_head = node.get_head().await;
    for file_id in [0, 1] {
        replace_files(&node, Vec::new(), remove_file(&node, file_id).await).await.unwrap();
    }
    node.force_checkpoint(&fixture.options).await;

    let collector = fixture.start_node().await;
    collector.table.collect_garbage().await.unwrap();
    assert_eq!(collector.get_index().read_live_rows(&old_head).await.unwrap().len(), 2);
    collector.expire_history().await;
    assert_eq!(fixture.list_paths("/data/").await, [""; 0]);
    assert!(fixture.contains("lake/0.parquet").await);
    collector.assert_verified().await;
}

#[tokio::test(start_paused = true)]
async fn file_chunk_is_never_restored_from_another_registration_of_its_paths() {
    // The second registration is in a side object, which expires, or in the log entry.
    for layout_size_bytes in [1000, 1] {
        let fixture = Fixture::new().await;
        let node = fixture.start_node().await;
        let (mut files, mut replacement) = (Vec::new(), Replacement::default());
        for id in 0..4 {
            let file = write_export(&node, &id.to_string(), &[1]).await;
            node.commit(Operation::RegisterFiles { files: vec![file] }).await.unwrap();
            replacement.removed_files.extend(remove_file(&node, id).await.removed_files);
            let file = write_export(&node, &id.to_string(), &[2, 3]).await;
            files.push(DataFile { layout: vec![0; layout_size_bytes].into(), ..file });
        }
        replace_files(&node, files, replacement).await.unwrap();
        for _ in 0..3 {
            node.force_checkpoint(&fixture.options).await;
        }
        node.expire_history().await;
        let expected = node.get_head().await.get_files(0..8).await.unwrap();
        let paths = fixture.list_paths(".files").await;
        assert_eq!(paths.len(), 2);
        for path in &paths {
            fixture.store.delete(path).await.unwrap();
        }
        fixture.start_node().await.table.verify().await.unwrap();
        let head = fixture.start_node().await.get_head().await;
        assert_eq!(head.get_files(0..4).await.unwrap(), expected[..4]);
        let restored = head.get_files(4..8).await.ok();
        assert_eq!(restored.as_deref(), (layout_size_bytes == 1).then_some(&expected[4..]));
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_of_columns_and_a_write_that_it_has_not_seen_exclude_each_other() {
    let node = Fixture::new().await.start_node().await;
    let replace_columns = async |file_id_end| {
        let operation = Operation::ReplaceColumns { file_id_end, columns: Vec::new() };
        get_error_kind(node.commit(operation).await)
    };
    let append = async |revision| {
        let file = node.stage_append(&[1]).await.get_files()[0].clone();
        let files = vec![DataFile { column_set_revision: Some(revision), ..file }];
        get_error_kind(node.commit(Operation::Append { files }).await)
    };
    assert_eq!(append(0).await, None);
    assert_eq!(replace_columns(0).await, Some(ErrorKind::Conflict));
    assert_eq!(replace_columns(1).await, None);
    assert_eq!(append(0).await, Some(ErrorKind::Unavailable));
    assert_eq!(append(1).await, None);
}
