//! Backups with foreign files in the destination, stale leases and incomplete logs.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::sleep;
use vlake_api::{RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::{ErrorKind, RowId};
use vlake_storage::{CloudOptions, Fault, RequestKind, Store, open_store};

use crate::support::*;

const WRITER_ROLES: [Role; 2] = [Role::Query, Role::Ingest];
const EXPORT_PATH: &str = "exports/a.parquet";

fn format_entry_path(id: u64) -> String {
    format!("{TABLE}/log/0/000/{id}")
}

/// A table in which only an earlier snapshot has the file at [`EXPORT_PATH`].
async fn create_table_with_removed_file() -> TestNode {
    let source = TestNode::start(&WRITER_ROLES).await;
    source.write_export(EXPORT_PATH, 0..10).await;
    source.write_export("exports/b.parquet", 0..20).await;
    source.change_files(&[EXPORT_PATH], &[]).await;
    source.change_files(&["exports/b.parquet"], &[EXPORT_PATH]).await;
    source
}

#[tokio::test(start_paused = true)]
async fn repeated_backup_keeps_a_foreign_file_at_the_path_of_a_removed_file() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    copy.0.put(EXPORT_PATH, Bytes::from_static(b"foreign")).await.unwrap();
    for id in 20..23 {
        assert_eq!(source.back_up(&copy).await.unwrap().damaged_paths, [EXPORT_PATH]);
        assert_eq!(copy.0.get(EXPORT_PATH).await.unwrap(), "foreign");
        source.append_rows(id..id + 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_backup_keeps_a_file_that_an_earlier_snapshot_of_another_table_needs() {
    for has_earlier_backup in [false, true] {
        let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
        let other = TestNode::start(&WRITER_ROLES).await;
        other.create_table("other").await;
        other.write_export(EXPORT_PATH, 30..40).await;
        other.node.add_files("other", vec![EXPORT_PATH.to_owned()], None).await.unwrap();
        let back_up_other = || other.node.back_up_table("other", copy.0.clone(), |_| Ok(()));
        let change = vlake_table::FileChange::from_paths(Vec::new(), vec![EXPORT_PATH.to_owned()]);
        other.node.change_files("other", change, None).await.unwrap();
        if has_earlier_backup {
            back_up_other().await.unwrap();
            copy.0.delete(EXPORT_PATH).await.unwrap();
        }
        source.back_up(&copy).await.unwrap();
        for _ in 0..2 {
            assert_eq!(back_up_other().await.unwrap().damaged_paths, [EXPORT_PATH]);
        }
        copy.assert_restores(&source.read_history().await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn foreign_file_that_has_replaced_the_copy_of_a_file_is_never_lost() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    for path in [EXPORT_PATH, "exports/b.parquet"] {
        let content = copy.0.get(path).await.unwrap();
        let same_size = Bytes::from(vec![7; content.len()]);
        for found in [same_size, content.slice(..100), Bytes::new(), "foreign".into()] {
            copy.0.put(path, found.clone()).await.unwrap();
            // Only an earlier snapshot needs the file at `EXPORT_PATH`.
            match source.back_up(&copy).await {
                Ok(report) => assert!(path == EXPORT_PATH && report.damaged_paths == [path]),
                Err(error) => assert!(path != EXPORT_PATH && error.to_string().contains(path)),
            }
            assert_eq!(copy.0.get(path).await.unwrap(), found);
            assert_eq!(copy.list_paths("exports/").await, [EXPORT_PATH, "exports/b.parquet"]);
        }
        copy.0.delete(path).await.unwrap();
        assert_eq!(source.back_up(&copy).await.unwrap().damaged_paths, [""; 0]);
        assert_eq!(copy.0.get(path).await.unwrap(), content);
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_backup_keeps_a_foreign_file_of_the_size_of_its_copy() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    let expected = Bytes::from(vec![7; copy.0.get(EXPORT_PATH).await.unwrap().len()]);
    copy.0.put(EXPORT_PATH, expected.clone()).await.unwrap();
    source.back_up(&copy).await.unwrap();
    assert!(copy.0.get(EXPORT_PATH).await.unwrap() == expected, "the foreign file is replaced");
}

fn make_unreadable(store: &TestStore, path: &'static str) {
    store.0.set_fault_hook(move |it| {
        (it.kind == RequestKind::Get && it.path == path).then_some(Fault::FailAsUnreadable)
    });
}

#[tokio::test(start_paused = true)]
async fn unreadable_file_fails_a_backup_only_if_the_head_needs_it() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    make_unreadable(&source.store, "exports/b.parquet");
    let error = source.back_up(&TestStore::new()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    make_unreadable(&source.store, EXPORT_PATH);
    let report = source.back_up(&copy).await.unwrap();
    assert_eq!(report.damaged_paths, [EXPORT_PATH]);
    assert!(report.oldest_snapshot > 2, "{report:?}");
    source.store.0.clear_fault_hook();
    source.back_up(&copy).await.unwrap();
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

/// Like a file on half of MinIO's drives, `path` is unreadable until it is written again.
fn make_unreadable_until_put(store: &TestStore, path: &'static str) {
    let is_written = AtomicBool::new(false);
    store.0.set_fault_hook(move |it| {
        let is_partial =
            it.path == path && !is_written.fetch_or(it.kind == RequestKind::Put, Ordering::Relaxed);
        (is_partial && it.kind == RequestKind::Get).then_some(Fault::FailAsUnreadable)
    });
}

#[tokio::test(start_paused = true)]
async fn unreadable_foreign_file_that_has_replaced_the_copy_of_a_file_is_never_lost() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    let path = "exports/b.parquet";
    source.back_up(&copy).await.unwrap();
    let expected = Bytes::from(vec![7; copy.0.get(path).await.unwrap().len()]);
    copy.0.put(path, expected.clone()).await.unwrap();
    make_unreadable_until_put(&copy, path);
    assert_eq!(source.back_up(&copy).await.unwrap_err().kind(), ErrorKind::Unavailable);
    copy.0.clear_fault_hook();
    assert_eq!(copy.0.get(path).await.unwrap(), expected);
}

/// An open bug: see journal/bugs/backup/partial-encrypted-copy-blocks-backups.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the partial copy blocks the backup: Unavailable")]
async fn backup_replaces_its_unreadable_copy_on_a_store_without_content_etags() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    make_unreadable_until_put(&copy, "exports/b.parquet");
    let result = source.back_up(&copy).await.map_err(|error| error.kind());
    result.expect("the partial copy blocks the backup");
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn lease_that_is_renewed_after_its_snapshot_was_swept_does_not_stop_garbage_collection() {
    let (source, mut oldest_snapshots) = (TestNode::start(&Role::ALL).await, Vec::new());
    for start in [0, 1000, 2000] {
        for id in (start..start + 400).step_by(10) {
            source.append_rows(id..id + 10).await;
        }
        source.delete_rows(start..start + 200).await;
        source.rebuild_index().await;
        source.expire_history().await;
        oldest_snapshots.push(source.get_status().await.oldest_snapshot);
    }
    let path = format!("{TABLE}/markers/{}-{:016x}.backup-lease", oldest_snapshots[0], 1);
    source.store.0.put(&path, Bytes::new()).await.unwrap();
    source.node.collect_garbage(TABLE).await.unwrap();
    sleep(Duration::from_secs(45)).await;
    source.node.collect_garbage(TABLE).await.unwrap();
    assert_eq!(source.store.list_paths(".backup-lease").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn copy_without_its_last_entry_fails_until_the_next_backup() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..3).await;
    let running = copy.start_node(&[Role::Query], 4).await;
    source.back_up(&copy).await.unwrap();
    running.get_status().await;
    source.delete_rows(0..1).await;
    let path = format_entry_path(source.back_up(&copy).await.unwrap().snapshot);
    copy.0.delete(&path).await.unwrap();

    let started = copy.copy_objects().await.start_node(&[Role::Query], 5).await;
    for node in [&running.node, &started.node] {
        let problems = node.verify_table(TABLE).await.unwrap().problems;
        assert!(problems.iter().any(|it| it.contains(&path)), "{problems:?}");
    }
    let response = started.node.search(TABLE, SearchRequest::new(create_vector(1), 10)).await;
    assert_eq!(response.unwrap_err().kind(), ErrorKind::Corrupt);
    source.back_up(&copy).await.unwrap();
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

/// Returns whether a node activates a store that has only `objects`. It must commit only after that.
async fn try_activation(objects: impl IntoIterator<Item = (String, Bytes)>) -> bool {
    let store = TestStore::new();
    for (path, content) in objects {
        store.0.put(&path, content).await.unwrap();
    }
    let node = store.start_node(&WRITER_ROLES, 5).await;
    let append = || node.node.append(TABLE, RowFormat::Json, encode_rows(99..100), None);
    append().await.expect_err("the node commits to a copy");
    let is_activated = node.activate_table().await.is_ok();
    assert_eq!(append().await.is_ok(), is_activated);
    node.node.stop().await;
    is_activated
}

#[tokio::test(start_paused = true)]
async fn partial_copy_of_a_backup_of_registered_files_refuses_writes() {
    let (source, copy) = (create_table_with_removed_file().await, TestStore::new());
    source.back_up(&copy).await.unwrap();
    // In the order of the paths, as `rsync` and `aws s3 sync` copy.
    let objects = Vec::from_iter(copy.read_objects().await);
    for count in 0..=objects.len() {
        let is_complete = count == objects.len();
        assert_eq!(try_activation(objects[..count].to_vec()).await, is_complete, "count {count}");
    }
}

#[tokio::test(start_paused = true)]
async fn partial_copy_of_a_live_table_of_registered_files_refuses_writes() {
    let source = create_table_with_removed_file().await;
    sleep(Duration::from_secs(5)).await;
    for entry_count in 1..source.get_status().await.snapshot {
        // These include the activation record, as in a copy of the whole store.
        let mut objects = source.store.read_objects().await;
        let entry_paths = Vec::from_iter((1..=entry_count).map(format_entry_path));
        objects.retain(|path, _| !path.contains("/log/") || entry_paths.contains(path));
        assert!(!try_activation(objects).await, "entry_count {entry_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn backup_starts_after_a_lost_object_of_the_log_that_only_earlier_snapshots_need() {
    let (source, complete_copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.delete_rows(1000..3000).await;
    for id in 0..40 {
        source.append_rows(id..id + 1).await;
    }
    let history = source.read_history().await.unwrap();
    source.back_up(&complete_copy).await.unwrap();
    let side_object = source.store.list_paths(".change").await.remove(0);
    for path in [1, 2, 10].map(format_entry_path).into_iter().chain([side_object]) {
        let store = source.store.copy_objects().await;
        let content = store.0.get(&path).await.unwrap();
        store.0.delete(&path).await.unwrap();
        let source = store.start_node(&WRITER_ROLES, 5).await;
        let ids = source.node.search(TABLE, SearchRequest::new(create_vector(1), 1)).await;
        assert_eq!(ids.unwrap().results[0].id, RowId::Int64(1));
        let copies = [TestStore::new(), complete_copy.copy_objects().await];
        for copy in [&copies, &copies].into_iter().flatten() {
            let report = source.back_up(copy).await.expect(&path);
            assert_eq!(report.damaged_paths, [path.as_str()]);
            assert!(report.oldest_snapshot < report.snapshot, "{path}: {report:?}");
            let restored = copy.copy_objects().await.start_node(&[Role::Query], 6).await;
            let expected = history.clone().split_off(&report.oldest_snapshot);
            assert_eq!(restored.read_history().await.expect(&path), expected, "{path}");
            // A checkpoint keeps its side objects, in case its root gets damaged, and a drop reads entry 1.
            let problems = restored.node.verify_table(TABLE).await.unwrap().problems;
            let is_still_used = path.ends_with(".change") || path == format_entry_path(1);
            assert!(problems.iter().all(|it| is_still_used && it.contains(&path)), "{problems:?}");
            restored.node.stop().await;
        }
        // The repair of the table needs it.
        assert_eq!(copies[1].0.get(&path).await.unwrap(), content);
        store.0.put(&path, content).await.unwrap();
        for copy in &copies {
            source.back_up(copy).await.unwrap();
            copy.assert_restores(&history).await;
        }
        source.node.stop().await;
    }
}

/// Returns a node, a copy that lacks its last commits, and the history of that copy. Those commits are
/// a delete of `deleted_id_count` ids and `append_count` appends.
async fn create_table_after_backup(
    deleted_id_count: i64,
    append_count: i64,
) -> (TestNode, TestStore, History) {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..10).await;
    source.back_up(&copy).await.unwrap();
    let history = source.read_history().await.unwrap();
    source.delete_rows(5..5 + deleted_id_count).await;
    append_single_rows(&source, 10_000..10_000 + append_count).await;
    (source, copy, history)
}

async fn delete_objects(store: &TestStore, pattern: &str) {
    let paths = store.list_paths(pattern).await;
    assert!(!paths.is_empty(), "no path contains {pattern}");
    for path in paths {
        store.0.delete(&path).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn lost_tombstone_chunk_whose_side_object_has_expired_keeps_the_earlier_backup() {
    let (source, copy, history) = create_table_after_backup(2000, 60).await;
    source.expire_history().await;
    delete_objects(&source.store, ".tombstones").await;
    assert!(source.back_up(&copy).await.unwrap_err().is_damage());
    copy.assert_restores(&history).await;
}

#[tokio::test(start_paused = true)]
async fn lost_tombstone_chunk_whose_side_object_is_only_cached_keeps_the_earlier_backup() {
    let (source, copy, history) = create_table_after_backup(2000, 20).await;
    // The replay of this backup caches the side object of the delete, which snapshot 2 has staged.
    source.back_up(&TestStore::new()).await.unwrap();
    delete_objects(&source.store, ".tombstones").await;
    delete_objects(&source.store, "/staged/2-").await;
    let result = source.back_up(&copy).await;
    copy.assert_restores(&history).await;
    assert!(result.unwrap_err().is_damage());
}

/// The replay starts at the parent checkpoint in the first case, and at the creation in the second.
#[tokio::test(start_paused = true)]
async fn backup_succeeds_if_the_copy_can_replay_a_lost_tombstone_chunk() {
    for (deleted_id_count, append_count) in [(2000, 20), (20, 40)] {
        let (source, copy, _) = create_table_after_backup(deleted_id_count, append_count).await;
        let mut history = source.read_history().await.unwrap();
        delete_objects(&source.store, ".tombstones").await;
        let report = source.back_up(&copy).await.unwrap();
        let restored = copy.start_node(&[Role::Query], 6).await;
        let expected = history.split_off(&report.oldest_snapshot);
        assert_eq!(restored.read_history().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn backup_removes_the_recent_staging_file_of_a_crashed_backup() {
    let (source, directory) = (TestNode::start(&WRITER_ROLES).await, tempfile::tempdir().unwrap());
    let destination =
        open_store(directory.path().to_str().unwrap(), &CloudOptions::default()).unwrap();
    let staging_path = directory.path().join("_staging/.tmp0123456789abcDEF");
    std::fs::write(&staging_path, "erased row").unwrap();
    source.node.back_up_table(TABLE, destination, |_| Ok(())).await.unwrap();
    assert!(!staging_path.exists());
}

async fn append_single_rows(node: &TestNode, ids: Range<i64>) {
    for id in ids {
        node.append_rows(id..id + 1).await;
    }
    sleep(Duration::from_secs(1)).await;
}

/// The side object of the first delete has expired, so no replay can start at the table's creation.
#[tokio::test(start_paused = true)]
async fn next_checkpoint_replaces_a_lost_tombstone_chunk() {
    for is_restored in [true, false] {
        let (source, copy, _) = create_table_after_backup(2000, 60).await;
        source.expire_history().await;
        let earlier_paths = source.store.list_paths(".tombstones").await;
        source.delete_rows(10_050..12_050).await;
        append_single_rows(&source, 20_000..20_016).await;
        let mut lost_paths = source.store.list_paths(".tombstones").await;
        lost_paths.retain(|path| !earlier_paths.contains(path));
        assert_eq!(lost_paths.len(), 1);
        source.store.0.delete(&lost_paths[0]).await.unwrap();
        let writer = if is_restored {
            source.back_up(&copy).await.unwrap();
            let restored = copy.start_node(&WRITER_ROLES, 6).await;
            restored.activate_table().await.unwrap();
            restored
        } else {
            source
        };
        append_single_rows(&writer, 30_000..30_040).await;
        let expected = writer.read_history().await.unwrap();
        let reader = writer.store.start_node(&[Role::Query], 7).await;
        assert_eq!(reader.read_history().await.unwrap(), expected, "is_restored: {is_restored}");
        writer.expire_history().await;
        assert_eq!(writer.node.verify_table(TABLE).await.unwrap().problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn backup_whose_lease_has_lapsed_reports_no_loss() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..200).await;
    let paused = source.store.create_handle().start_node_with(&WRITER_ROLES, 3, true).await;
    paused.store.0.set_fault_hook(|it| it.path.ends_with(".backup-lease").then_some(Fault::Fail));
    let resumption = sleep(3 * RETENTION).boxed().shared();
    copy.0.set_fault_hook(move |request| {
        request.path.ends_with(".file-index").then(|| Fault::Hold(resumption.clone().boxed()))
    });
    let collect_file_index = async {
        sleep(Duration::from_secs(1)).await;
        source.node.stop().await;
        let indexer = source.store.start_node(&Role::ALL, 4).await;
        indexer.rebuild_index().await;
        indexer.expire_history().await;
        assert_eq!(source.store.list_paths(".file-index").await, [""; 0]);
        indexer
    };
    let (response, indexer) = tokio::join!(paused.back_up(&copy), collect_file_index);
    assert_eq!(response.unwrap().damaged_paths, [""; 0]);
    copy.assert_restores(&indexer.read_history().await.unwrap()).await;
}
