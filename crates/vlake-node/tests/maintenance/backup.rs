//! A backup that succeeds restores, and one that does not leaves the earlier backup as it was.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use vlake_api::PurgeRequest;
use vlake_cluster::Role;
use vlake_core::{ErrorKind, RowId};
use vlake_storage::{Fault, Request, RequestKind, Store};

use crate::support::*;

const WRITER_ROLES: [Role; 2] = [Role::Query, Role::Ingest];

fn is_write(request: &Request<'_>) -> bool {
    matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent | RequestKind::Delete)
}

/// Fails every write after the first `write_count`.
fn stop_writes(store: &TestStore, write_count: usize) {
    let count = AtomicUsize::new(0);
    store.0.set_fault_hook(move |request| {
        (is_write(&request) && count.fetch_add(1, Ordering::Relaxed) >= write_count)
            .then_some(Fault::Fail)
    });
}

/// A table with every kind of object, whose retained snapshots have two generations and a removed file.
async fn create_indexed_table() -> TestNode {
    let source = TestNode::start(&Role::ALL).await;
    for start in (0..400).step_by(40) {
        source.append_rows(start..start + 40).await;
    }
    source.rebuild_index().await;
    source.write_export("exports/a.parquet", 400..420).await;
    source.write_export("exports/b.parquet", 400..430).await;
    source.change_files(&["exports/a.parquet"], &[]).await;
    source.delete_rows(0..200).await;
    source.change_files(&["exports/b.parquet"], &["exports/a.parquet"]).await;
    source.rebuild_index().await;
    source.append_rows(430..440).await;
    sleep(Duration::from_secs(5)).await;
    source
}

/// Takes the index role away, so that the table changes only by the test's calls.
async fn freeze_table(source: TestNode) -> TestNode {
    source.node.stop().await;
    source.store.start_node(&WRITER_ROLES, 3).await
}

#[tokio::test(start_paused = true)]
async fn backup_that_stops_after_any_write_restores_the_old_or_the_new_snapshots() {
    let (source, first_copy) = (TestNode::start(&Role::ALL).await, TestStore::new());
    source.append_rows(0..200).await;
    source.rebuild_index().await;
    source.back_up(&first_copy).await.unwrap();
    let old_history = source.read_history().await.unwrap();
    // The copy never gets the side objects and checkpoints of these snapshots.
    for start in (200..300).step_by(10) {
        source.append_rows(start..start + 10).await;
        source.delete_rows(10 * start..11 * start).await;
    }
    source.rebuild_index().await;
    source.expire_history().await;
    source.delete_rows(0..10).await;
    source.append_rows(300..310).await;
    let source = freeze_table(source).await;
    let new_history = source.read_history().await.unwrap();

    let mut outcomes = Vec::new();
    for write_count in 0.. {
        let copy = first_copy.copy_objects().await;
        stop_writes(&copy, write_count);
        let result = source.back_up(&copy).await;
        let (problems, history) = copy.restore_table().await.unwrap();
        assert_eq!(problems, [""; 0], "write_count {write_count}");
        assert!(history == old_history || history == new_history, "write_count {write_count}");
        outcomes.push(history == new_history);
        if result.is_ok() {
            break;
        }
        copy.0.clear_fault_hook();
        source.back_up(&copy).await.unwrap();
        copy.assert_restores(&new_history).await;
        assert_eq!(copy.list_paths("/bundles/").await, [""; 0]);
    }
    assert!(outcomes.is_sorted() && !outcomes[0] && outcomes[outcomes.len() - 20], "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn first_backup_of_a_recreated_table_is_completed_after_any_write() {
    let source = TestNode::start(&WRITER_ROLES).await;
    for id in 0..5 {
        source.append_rows(id..id + 1).await;
    }
    source.node.drop_table(TABLE, None).await.unwrap();
    source.create_table(TABLE).await;
    source.append_rows(10..20).await;
    let history = source.read_history().await.unwrap();
    for write_count in 0.. {
        let copy = TestStore::new();
        stop_writes(&copy, write_count);
        if source.back_up(&copy).await.is_ok() {
            break;
        }
        match copy.restore_table().await {
            Ok(restored) => assert_eq!(restored, (Vec::new(), history.clone())),
            Err(error) => assert_eq!(error.kind(), ErrorKind::TableNotFound),
        }
        copy.0.clear_fault_hook();
        source.back_up(&copy).await.unwrap();
        copy.assert_restores(&history).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commit_to_the_copy_before_any_write_of_a_backup_keeps_its_table_readable() {
    let (source, first_copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..1).await;
    source.back_up(&first_copy).await.unwrap();
    for id in 1..8 {
        source.append_rows(id..id + 1).await;
    }
    let mut outcomes = Vec::new();
    for write_index in 0.. {
        let copy = first_copy.copy_objects().await;
        let standby = copy.start_node(&WRITER_ROLES, 4).await;
        // The backup has a handle of its own, whose writes wait from this one on.
        let handle = copy.create_handle();
        let (committer, count) = (standby.clone(), Arc::new(AtomicUsize::new(0)));
        let commit = async move {
            committer.activate_table().await.unwrap();
            committer.append_rows(99..100).await;
        };
        let commit = commit.boxed().shared();
        let hook_count = count.clone();
        handle.0.set_fault_hook(move |request| {
            (is_write(&request) && hook_count.fetch_add(1, Ordering::Relaxed) >= write_index)
                .then(|| Fault::Hold(commit.clone().boxed()))
        });
        let result = source.back_up(&handle).await.map(drop).map_err(|error| error.kind());
        if count.load(Ordering::Relaxed) <= write_index {
            break;
        }
        let history = standby.read_history().await.unwrap();
        let row_count = if result.is_ok() { 8 } else { 1 };
        let expected: Vec<_> = (0..row_count).chain([99]).map(RowId::Int64).collect();
        assert_eq!(history.values().last().unwrap(), &expected, "write_index {write_index}");
        copy.assert_restores(&history).await;
        standby.node.stop().await;
        outcomes.push(result);
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Err(ErrorKind::InvalidArgument), Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn backup_does_not_change_a_copy_after_its_activation_has_returned() {
    let (source, first_copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..8).await;
    source.back_up(&first_copy).await.unwrap();
    source.delete_rows(0..4).await;
    source.append_rows(8..9).await;
    for write_index in 0.. {
        let copy = first_copy.copy_objects().await;
        let standby = copy.start_node(&WRITER_ROLES, 4).await;
        let (handle, activator) = (copy.create_handle(), standby.clone());
        let activation = async move { activator.activate_table().await.unwrap() }.boxed().shared();
        let (count, hook_activation) = (AtomicUsize::new(0), activation.clone());
        handle.0.set_fault_hook(move |request| {
            (is_write(&request) && count.fetch_add(1, Ordering::Relaxed) >= write_index)
                .then(|| Fault::Hold(hook_activation.clone().map(drop).boxed()))
        });
        source.back_up(&handle).await.ok();
        let Some(snapshot) = activation.peek().copied() else { break };
        let error = source.back_up(&copy).await.unwrap_err();
        assert!(error.to_string().contains("Back up to a new location"), "{error}");
        assert_eq!(standby.get_status().await.snapshot, snapshot, "write_index {write_index}");
        standby.read_history().await.unwrap();
        standby.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn paused_backup_restores_no_file_that_the_activated_copy_has_deleted() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..8).await;
    source.back_up(&copy).await.unwrap();
    let (standby, path) =
        (copy.start_node(&WRITER_ROLES, 4).await, copy.list_paths(".parquet").await.remove(0));
    let (store, deleted_path) = (copy.clone(), path.clone());
    let activate_and_delete = async move {
        standby.activate_table().await.unwrap();
        store.0.delete(&deleted_path).await.unwrap();
    };
    let (handle, pause) = (copy.create_handle(), activate_and_delete.boxed().shared());
    handle.0.set_fault_hook(move |it| {
        it.path.ends_with(".parquet").then(|| Fault::Hold(pause.clone().boxed()))
    });
    assert_eq!(source.back_up(&handle).await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    assert_eq!(copy.0.head(&path).await.unwrap(), None);
}

/// Runs a backup whose node stops before the first write to a path with `pattern`.
async fn interrupt_backup(source: &TestNode, copy: &TestStore, pattern: String) {
    let (handle, is_stopped) = (copy.create_handle(), AtomicBool::new(false));
    handle.0.set_fault_hook(move |request| {
        is_stopped
            .fetch_or(is_write(&request) && request.path.contains(&pattern), Ordering::Relaxed);
        is_stopped.load(Ordering::Relaxed).then_some(Fault::Fail)
    });
    source.back_up(&handle).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn backup_of_a_restored_table_deletes_the_objects_of_the_lost_history() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..1).await;
    source.back_up(&copy).await.unwrap();
    for id in 1..8 {
        source.append_rows(id..id + 1).await;
    }
    interrupt_backup(&source, &copy, "/log/".to_owned()).await;
    let restored = copy.copy_objects().await.start_node(&WRITER_ROLES, 4).await;
    restored.activate_table().await.unwrap();
    restored.append_rows(100..101).await;
    assert_eq!(copy.list_paths(".parquet").await.len(), 8);
    restored.back_up(&copy).await.unwrap();
    assert_eq!(copy.list_paths(".parquet").await.len(), 2);
    copy.assert_restores(&restored.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn backup_deletes_the_objects_of_an_interrupted_backup_of_a_dropped_table() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..1).await;
    interrupt_backup(&source, &copy, "/log/".to_owned()).await;
    assert!(!copy.find_value(format_email(0).as_bytes()).await.is_empty());
    source.node.drop_table(TABLE, None).await.unwrap();
    source.create_table(TABLE).await;
    source.append_rows(1..2).await;
    source.back_up(&copy).await.unwrap();
    assert_eq!(copy.find_value(format_email(0).as_bytes()).await, [""; 0]);
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn backup_keeps_the_files_of_a_table_that_is_created_after_its_head() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..1).await;
    let snapshot = source.back_up(&copy).await.unwrap().snapshot;
    // As after an activation, a drop and a creation that a paused backup has not seen.
    let created_snapshot = snapshot + 2;
    let path = format!("{TABLE}/data/{created_snapshot}/0/{created_snapshot}-{:016x}.parquet", 1);
    copy.0.put(&path, "rows".into()).await.unwrap();
    assert_eq!(source.back_up(&copy).await.unwrap().snapshot, snapshot);
    assert_eq!(copy.0.get(&path).await.unwrap(), "rows");
}

#[tokio::test(start_paused = true)]
async fn backup_and_activation_are_not_repeatable_after_the_disk_has_lost_data() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..1).await;
    source.back_up(&copy).await.unwrap();
    let node = copy.start_node(&WRITER_ROLES, 4).await;
    copy.0.set_fault_hook(|it| {
        (it.kind == RequestKind::Sync && it.path.is_empty()).then_some(Fault::FailAsWriteback)
    });
    assert_eq!(source.back_up(&copy).await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    let error = node.node.activate_table(TABLE, Default::default()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn interrupted_backup_whose_bundles_are_absent_is_completed_by_them_or_by_a_backup() {
    let (source, first_copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..1).await;
    let snapshot = source.back_up(&first_copy).await.unwrap().snapshot;
    for id in 1..8 {
        source.append_rows(id..id + 1).await;
    }
    interrupt_backup(&source, &first_copy, format!("/log/0/000/{}", snapshot + 2)).await;
    let bundle_paths = first_copy.list_paths("/bundles/").await;
    assert!(!bundle_paths.is_empty());
    for do_bundles_arrive in [true, false] {
        let copy = first_copy.copy_objects().await;
        for path in &bundle_paths {
            copy.0.delete(path).await.unwrap();
        }
        let node = copy.start_node(&[Role::Query], 4).await;
        assert!(node.read_history().await.unwrap_err().is_damage());
        node.node.stop().await;
        if do_bundles_arrive {
            for path in &bundle_paths {
                copy.0.put(path, first_copy.0.get(path).await.unwrap()).await.unwrap();
            }
        } else {
            source.back_up(&copy).await.unwrap();
        }
        copy.assert_restores(&source.read_history().await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn verify_finds_and_the_next_backup_repairs_each_damaged_or_missing_object_of_the_copy() {
    let (source, copy) = (freeze_table(create_indexed_table().await).await, TestStore::new());
    let history = source.read_history().await.unwrap();
    source.back_up(&copy).await.unwrap();
    copy.assert_restores(&history).await;
    assert_eq!(source.back_up(&copy).await.unwrap().copied_object_count, 0);
    let mut objects = copy.read_objects().await;
    objects.retain(|path, _| !path.ends_with("/backup-record"));
    for extension in ["a.parquet", ".files", ".base", ".delta", ".checkpoint", ".change", ".keys"] {
        assert!(objects.keys().any(|path| path.ends_with(extension)), "{extension}");
    }
    for (path, content) in &objects {
        for is_missing in [true, false] {
            match is_missing {
                true => copy.0.delete(path).await.unwrap(),
                false => _ = copy.flip_bit(path).await,
            }
            if [".parquet", ".base", ".delta", ".model", ".ids"].iter().any(|it| path.ends_with(it))
            {
                // On the copy itself, to which it must not commit.
                let node = copy.start_node(&[Role::Query], 5).await.node;
                let problems = node.verify_table(TABLE).await.unwrap().problems;
                node.stop().await;
                assert!(problems.iter().any(|it| it.contains(path)), "{path}: {problems:?}");
            }
            if !is_missing && path.starts_with("exports/") {
                let message = match source.back_up(&copy).await {
                    Ok(report) => report.damaged_paths.concat(),
                    Err(error) => error.to_string(),
                };
                assert!(message.contains(path), "{path}: {message}");
                assert_ne!(copy.0.get(path).await.unwrap(), content, "{path}");
                copy.0.delete(path).await.unwrap();
            }
            let report = source.back_up(&copy).await.expect(path);
            assert_eq!(report.copied_object_count, 1, "{path}");
            assert_eq!(copy.0.get(path).await.unwrap(), content, "{path}");
        }
    }
    copy.assert_restores(&history).await;
}

#[tokio::test(start_paused = true)]
async fn verify_of_a_copy_names_each_damaged_file_index_of_its_snapshots_once() {
    let (source, copy) = (TestNode::start(&Role::ALL).await, TestStore::new());
    source.append_rows(0..200).await;
    source.rebuild_index().await;
    let source = freeze_table(source).await;
    source.append_rows(200..400).await;
    let table = source.node.get_catalog().open_table(TABLE).await.unwrap();
    let removed_file = table.get_fresh_head().await.unwrap().get_file(1).await.unwrap();
    source.change_files(&[], &[&removed_file.path]).await;
    source.append_rows(400..600).await;
    source.back_up(&copy).await.unwrap();
    // Of a covered file, of a removed one, and of one that the head reads through its index.
    let paths = copy.list_paths(".file-index").await;
    assert_eq!(paths.len(), 3);
    for path in paths {
        copy.flip_bit(&path).await;
        let node = copy.start_node(&[Role::Query], 5).await.node;
        let problems = node.verify_table(TABLE).await.unwrap().problems;
        node.stop().await;
        assert!(matches!(&problems[..], [it] if it.contains(&path)), "{path}: {problems:?}");
        assert_eq!(source.back_up(&copy).await.unwrap().copied_object_count, 1, "{path}");
    }
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn verify_of_a_copy_names_a_damaged_record_and_the_next_backup_replaces_it() {
    let (source, copy) = (freeze_table(create_indexed_table().await).await, TestStore::new());
    let verify_copy = async || {
        let node = copy.start_node(&[Role::Query], 5).await.node;
        let problems = node.verify_table(TABLE).await.unwrap().problems;
        node.stop().await;
        problems
    };
    source.back_up(&copy).await.unwrap();
    let path = format!("{TABLE}/data/backup-record");
    copy.flip_bit(&path).await;
    let problems = verify_copy().await;
    assert!(matches!(&problems[..], [it] if it.contains(&path)), "{problems:?}");
    source.back_up(&copy).await.unwrap();
    assert_eq!(verify_copy().await, Vec::<String>::new());
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_object_of_the_table_is_never_copied() {
    let source = freeze_table(create_indexed_table().await).await;
    let history = source.read_history().await.unwrap();
    let complete_copy = TestStore::new();
    source.back_up(&complete_copy).await.unwrap();
    let mut outcomes = Vec::new();
    for path in complete_copy.list_paths(".").await {
        let (content, copy) = (source.store.flip_bit(&path).await, TestStore::new());
        let result = source.back_up(&copy).await;
        assert_eq!(copy.0.head(&path).await.unwrap(), None, "{path}");
        match &result {
            Err(error) => assert!(error.to_string().contains(&path), "{path}: {error}"),
            Ok(report) => {
                assert_eq!(report.damaged_paths, [path.as_str()]);
                let restored = copy.copy_objects().await.start_node(&[Role::Query], 5).await;
                let expected = history.clone().split_off(&report.oldest_snapshot);
                assert!(restored.read_history().await.expect(&path) == expected, "{path}");
                restored.node.stop().await;
            }
        }
        outcomes.push(result.ok().map(|it| it.oldest_snapshot > 1));
        source.store.0.put(&path, content).await.unwrap();
        assert_eq!(source.back_up(&copy).await.unwrap().oldest_snapshot, 1);
        assert_eq!(copy.list_paths(".").await, complete_copy.list_paths(".").await);
    }
    assert!([None, Some(true), Some(false)].iter().all(|it| outcomes.contains(it)));
}

#[tokio::test(start_paused = true)]
async fn repaired_table_is_backed_up_without_the_snapshots_that_lost_an_object() {
    let (source, copy) = (TestNode::start(&Role::ALL).await, TestStore::new());
    source.append_rows(0..100).await;
    source.rebuild_index().await;
    let lost_paths =
        [source.store.list_paths(".base").await, source.store.list_paths("/data/").await];
    source.append_rows(100..200).await;
    for paths in &lost_paths {
        source.store.0.delete(&paths[0]).await.unwrap();
    }
    assert_eq!(source.back_up(&copy).await.unwrap_err().kind(), ErrorKind::Corrupt);
    source.change_files(&[], &[&lost_paths[1][0]]).await;
    source.rebuild_index().await;

    let report = source.back_up(&copy).await.unwrap();
    assert_eq!(report.damaged_paths.len(), 2);
    let (problems, history) = copy.restore_table().await.unwrap();
    assert_eq!(problems, [""; 0]);
    assert!(history.keys().copied().eq(report.oldest_snapshot..=report.snapshot));
    assert_eq!(history[&report.snapshot], Vec::from_iter((100..200).map(RowId::Int64)));
}

#[tokio::test(start_paused = true)]
async fn other_file_at_a_registered_path_refuses_the_backup_before_any_write() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    let path = "exports/a.parquet";
    source.append_rows(0..10).await;
    source.write_export(path, 10..20).await;
    source.change_files(&[path], &[]).await;
    copy.0.put(path, source.store.0.get(path).await.unwrap()).await.unwrap();
    copy.flip_bit(path).await;
    let objects = copy.read_objects().await;
    let error = source.back_up(&copy).await.unwrap_err();
    assert!(error.to_string().contains("has another file at"), "{error}");
    assert_eq!(copy.read_objects().await, objects);
}

#[tokio::test(start_paused = true)]
async fn file_that_the_copy_of_another_table_needs_is_not_replaced() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    let path = "exports/a.parquet";
    source.write_export(path, 0..10).await;
    source.change_files(&[path], &[]).await;
    source.back_up(&copy).await.unwrap();
    copy.0.delete(path).await.unwrap();

    let other = TestNode::start(&WRITER_ROLES).await;
    other.create_table("other").await;
    other.write_export(path, 10..20).await;
    other.node.add_files("other", vec![path.to_owned()], None).await.unwrap();
    other.node.back_up_table("other", copy.0.clone(), |_| Ok(())).await.unwrap();
    assert_eq!(source.back_up(&copy).await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    assert_eq!(copy.0.get(path).await.unwrap(), other.store.0.get(path).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn backup_after_one_that_stopped_before_its_sweep_deletes_purged_rows() {
    let (source, copy) = (TestNode::start(&Role::ALL).await, TestStore::new());
    source.append_rows(0..10).await;
    let old_path = source.store.list_paths("/data/").await.remove(0);
    source.back_up(&copy).await.unwrap();
    // Later buckets, of which a sweep lists only one at random.
    for _ in 0..4200 {
        source.delete_rows(0..1).await;
    }
    source
        .node
        .purge_table(TABLE, PurgeRequest { wait: true, ..Default::default() })
        .await
        .unwrap();
    copy.0.set_fault_hook(|request| {
        (request.kind == RequestKind::Delete && request.path.ends_with(".parquet"))
            .then_some(Fault::Fail)
    });
    source.back_up(&copy).await.unwrap_err();
    for _ in 0..5 {
        let copy = copy.copy_objects().await;
        assert!(copy.0.head(&old_path).await.unwrap().is_some());
        source.back_up(&copy).await.unwrap();
        assert_eq!(copy.0.head(&old_path).await.unwrap(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn backup_that_takes_many_retentions_of_a_busy_table_ends() {
    let (source, copy) = (create_indexed_table().await, TestStore::new());
    let request = serde_json::from_value(serde_json::json!({"retention_seconds": 2})).unwrap();
    source.node.update_table(TABLE, request, None).await.unwrap();
    // The first request for each index object is slow, so the table replaces it meanwhile.
    let seen_paths = Mutex::new(std::collections::BTreeSet::new());
    copy.0.set_fault_hook(move |request| {
        (request.path.ends_with(".base") && seen_paths.lock().insert(request.path.to_owned()))
            .then(|| Fault::Hold(sleep(Duration::from_secs(90)).boxed()))
    });
    let change_table = async {
        for id in 1000.. {
            source.append_rows(id..id + 1).await;
            source.rebuild_index().await;
        }
    };
    let report = tokio::select! {
        report = timeout(Duration::from_secs(600), source.back_up(&copy)) => report.unwrap().unwrap(),
        () = change_table => unreachable!(),
    };
    assert_eq!(report.damaged_paths, [""; 0]);
    assert!(source.get_status().await.oldest_snapshot > report.snapshot);
    assert_eq!(copy.restore_table().await.unwrap().0, [""; 0]);

    source.expire_history().await;
    for path in copy.list_paths(".base").await {
        assert_eq!(source.store.0.head(&path).await.unwrap(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn copy_without_a_record_and_with_a_gap_in_its_last_entries_is_continued() {
    let source = freeze_table(create_indexed_table().await).await;
    // What an interrupted backup of an earlier release leaves.
    let copy = source.store.copy_objects().await;
    let entry = format!("{TABLE}/log/0/000/{}", source.get_status().await.snapshot - 2);
    copy.0.delete(&entry).await.unwrap();
    source.append_rows(500..510).await;
    source.back_up(&copy).await.unwrap();
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn backup_that_waits_for_its_destination_holds_only_the_memory_of_its_objects() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..10).await;
    copy.0.set_fault_hook(|request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(std::future::pending().boxed()))
    });
    timeout(Duration::from_secs(1), source.back_up(&copy)).await.unwrap_err();
    let (_, budget) = source.node.get_write_resources();
    assert!(budget.try_reserve(budget.get_capacity_bytes() / 10 * 9).is_some());
}

#[tokio::test(start_paused = true)]
async fn request_that_needs_the_memory_of_a_stalled_backup_blocks_no_smaller_one() {
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..10).await;
    let stall = sleep(Duration::from_secs(10)).boxed().shared();
    copy.0.set_fault_hook(move |request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(stall.clone().boxed()))
    });
    let (_, budget) = source.node.get_write_resources();
    // Without the share for small requests, the small file takes its memory as a large one does.
    let small_reservations = std::iter::from_fn(|| budget.try_reserve(1));
    let is_budget_free = || budget.try_reserve(budget.get_capacity_bytes()).is_some();
    let _small_share = Vec::from_iter(small_reservations.take_while(|_| is_budget_free()));
    let reserve_after = async |delay_seconds, size_bytes| {
        sleep(Duration::from_secs(delay_seconds)).await;
        let started_at = tokio::time::Instant::now();
        budget.reserve(size_bytes).await;
        started_at.elapsed()
    };
    let (response, large_wait, small_wait) = tokio::join!(
        source.back_up(&copy),
        reserve_after(1, budget.get_capacity_bytes()),
        reserve_after(2, budget.get_capacity_bytes() / 3 * 2),
    );
    response.unwrap();
    // The backup gives up its memory after 3 s of the stall.
    assert_eq!(large_wait, Duration::from_secs(2), "the wait for the backup's memory");
    assert_eq!(small_wait, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn backup_completes_an_import_whose_placeholder_was_stored_in_part() {
    const PLACEHOLDER_PATH: &str = "media/log/0/000/3";
    let (source, copy) = (TestNode::start(&WRITER_ROLES).await, TestStore::new());
    source.append_rows(0..10).await;
    source.back_up(&copy).await.unwrap();
    source.append_rows(10..20).await;
    source.delete_rows(7..8).await;
    let destination = copy.create_handle();
    destination.0.set_fault_hook(|request| {
        (request.content.is_some() && request.path.ends_with("/000/4")).then_some(Fault::Fail)
    });
    source.back_up(&destination).await.unwrap_err();

    // As on a MinIO that was killed during the put: only listings have it, until it rejects a put.
    let (store, placeholder) = (copy.0.clone(), copy.0.get(PLACEHOLDER_PATH).await.unwrap());
    let is_repaired = AtomicBool::new(false);
    destination.0.set_fault_hook(move |request| {
        let is_placeholder = request.path == PLACEHOLDER_PATH;
        is_repaired.fetch_or(is_placeholder && request.content.is_some(), Ordering::Relaxed);
        let is_hidden = is_placeholder && !is_repaired.load(Ordering::Relaxed);
        let (store, placeholder) = (store.clone(), placeholder.clone());
        let set_visibility = async move {
            match is_hidden {
                true => store.delete(PLACEHOLDER_PATH).await.unwrap(),
                false => _ = store.put_if_absent(PLACEHOLDER_PATH, placeholder).await.unwrap(),
            }
        };
        Some(Fault::PauseBefore(set_visibility.boxed()))
    });
    source.back_up(&destination).await.unwrap();
    copy.assert_restores(&source.read_history().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn backup_across_a_drop_and_a_new_creation_keeps_the_earlier_backup() {
    let (source, copy) = (TestNode::start(&Role::ALL).await, TestStore::new());
    source.append_rows(0..10).await;
    source.back_up(&copy).await.unwrap();
    let history = source.read_history().await.unwrap();
    source.append_rows(10..20).await;
    let dropper = source.clone();
    let recreate_table = async move {
        dropper.node.drop_table(TABLE, None).await.unwrap();
        dropper.create_table(TABLE).await;
        dropper.expire_history().await;
    };
    let recreate_table = recreate_table.boxed().shared();
    copy.0.set_fault_hook(move |request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(recreate_table.clone().boxed()))
    });
    assert_eq!(source.back_up(&copy).await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    copy.assert_restores(&history).await;
}
