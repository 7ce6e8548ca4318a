//! Tables that are copied into a store, and the objects that make a table active.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vlake_catalog::{Catalog, Operation};
use vlake_core::envelope::Format;
use vlake_core::{Deadline, ErrorKind};
use vlake_storage::{Fault, RequestKind, Store};

use crate::harness::*;
use crate::log_damage::{commit_delete, create_log, format_entry_path};

async fn create_original() -> (Fixture, Node) {
    let original = Fixture::new().await;
    let writer = original.start_node().await;
    for id in 2..=10 {
        writer.append(&[id]).await;
    }
    (original, writer)
}

async fn copy_objects(original: &Fixture, copy: &Fixture, paths: impl IntoIterator<Item = String>) {
    for path in paths {
        copy.store.put(&path, original.store.get(&path).await.unwrap()).await.unwrap();
    }
}

/// Copies `directories`, and the log up to entry `last_id`.
async fn start_copy(original: &Fixture, directories: &[&str], last_id: u64) -> Fixture {
    // With another seed, its nodes do not repeat the operation ids of the original's log.
    let copy = Fixture::with_options(last_id, original.options.clone(), RETENTION).await;
    // The activation record of the fixture's own table stays, as in a restore over that table.
    copy.store.delete(&format!("{TABLE}/write-token")).await.unwrap();
    for directory in directories {
        copy_objects(original, &copy, original.list_paths(directory).await).await;
    }
    copy_objects(original, &copy, (1..=last_id).map(format_entry_path)).await;
    copy
}

async fn assert_commits_refused(node: &Node, pause: Duration) {
    for delay in [Duration::ZERO, pause] {
        sleep(delay).await;
        assert!(commit_delete(node).await.is_some(), "the node commits to a partial copy");
    }
}

/// Tries commits to `copy` for `pause`, and again when it is complete and when it is activated.
async fn check_paused_copy(original: &Fixture, copy: &Fixture, pause: Duration) {
    let catalog = copy.create_catalog();
    let node = match catalog.open_table(TABLE).await {
        Ok(_) => Some(copy.start_node().await),
        Err(error) => error.is_damage().then_some(None).expect("a marker follows the log's end"),
    };
    if let Some(node) = &node {
        assert_commits_refused(node, pause).await;
    }
    let registered_files = original.store.list_all("input").await.unwrap();
    copy_objects(original, copy, registered_files.into_iter().map(|it| it.path)).await;
    copy_objects(original, copy, original.list_paths("").await).await;
    let node = match node {
        Some(node) => node,
        None => copy.start_node().await,
    };
    assert_eq!(commit_delete(&node).await, Some(ErrorKind::TableInactive));
    let last_id = original.start_node().await.get_head().await.get_id();
    assert_eq!(node.table.activate(false).await.unwrap(), last_id);
    assert_eq!(node.delete(&[1]).await.snapshot, last_id + 1);
    node.assert_verified().await;
}

const LONG_PAUSE: Duration = Duration::from_secs(90);

#[tokio::test(start_paused = true)]
async fn copy_that_pauses_briefly_takes_no_commit() {
    let (original, _) = create_original().await;
    let copy = start_copy(&original, &["/data/", "/objects/"], 4).await;
    check_paused_copy(&original, &copy, Duration::from_secs(30)).await;
}

#[tokio::test(start_paused = true)]
async fn copy_without_markers_that_pauses_for_over_a_minute_takes_no_commit() {
    let (original, _) = create_original().await;
    let copy = start_copy(&original, &["/data/", "/objects/"], 4).await;
    check_paused_copy(&original, &copy, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_that_writes_the_log_last_takes_no_commit_during_a_long_pause() {
    let (original, _writer) = create_original().await;
    sleep(Duration::from_secs(1)).await;
    let copy = start_copy(&original, &["/data/", "/markers/", "/objects/"], 4).await;
    check_paused_copy(&original, &copy, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_in_path_order_takes_no_commit_during_a_long_pause() {
    let (original, writer) = create_log(1).await;
    writer.append(&[2]).await;
    writer.rebuild().await;
    for id in 5..=7 {
        writer.append(&[id]).await;
    }
    check_paused_copy(&original, &start_copy(&original, &["/data/"], 4).await, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_that_writes_the_log_first_takes_no_commit() {
    let (original, _) = create_original().await;
    let copy = start_copy(&original, &[], 1).await;
    let early_node = copy.start_node().await;
    copy_objects(&original, &copy, (2..=4).map(format_entry_path)).await;
    // The upload of a refused append is no file of the table.
    let append = early_node.stage_append(&[1]).await;
    assert!(early_node.commit(append).await.is_err(), "the node commits to a partial copy");
    check_paused_copy(&original, &copy, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_registered_files_that_writes_the_log_first_takes_no_commit() {
    let (original, writer) = create_log(1).await;
    for id in 2..=10 {
        let file = writer.get_index().write_file(format!("input/{id}").into(), &[id]).await;
        writer.commit(Operation::RegisterFiles { files: vec![file.unwrap()] }).await.unwrap();
    }
    let copy = start_copy(&original, &[], 4).await;
    check_paused_copy(&original, &copy, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn copy_in_path_order_whose_missing_entries_add_no_file_takes_no_commit() {
    let (original, writer) = create_log(1).await;
    writer.append(&[1, 2]).await;
    writer.rebuild().await;
    let last_id = writer.delete(&[2]).await.snapshot;
    let copy = start_copy(&original, &["/data/"], last_id - 1).await;
    check_paused_copy(&original, &copy, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn copy_whose_markers_arrive_after_the_first_read_of_its_log_takes_no_commit() {
    let (original, _writer) = create_log(6).await;
    sleep(Duration::from_secs(1)).await;
    let copy = start_copy(&original, &[], 1).await;
    let node = copy.start_node().await;
    copy_objects(&original, &copy, original.list_paths("/markers/").await).await;
    copy_objects(&original, &copy, (2..=4).map(format_entry_path)).await;
    assert_commits_refused(&node, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_restored_table_takes_no_commit() {
    let (original, _) = create_original().await;
    let restored = start_copy(&original, &["/data/", "/objects/"], 2).await;
    let writer = restored.start_node().await;
    writer.table.activate(false).await.unwrap();
    while writer.delete(&[1]).await.snapshot < 6 {}
    let copy = start_copy(&restored, &["/data/", "/objects/", "/write-token"], 4).await;
    check_paused_copy(&restored, &copy, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_that_returns_from_the_store_in_which_it_was_activated_takes_no_commit() {
    let (original, writer) = create_original().await;
    let moved = start_copy(&original, &["/data/", "/objects/", "/write-token"], 10).await;
    drop(writer);
    for path in original.list_paths("").await {
        original.store.delete(&path).await.unwrap();
    }
    let writer = moved.start_node().await;
    writer.table.activate(false).await.unwrap();
    while writer.delete(&[1]).await.snapshot < 14 {}
    for directory in ["/data/", "/objects/", "/write-token"] {
        copy_objects(&moved, &original, moved.list_paths(directory).await).await;
    }
    copy_objects(&moved, &original, (1..=12).map(format_entry_path)).await;
    check_paused_copy(&moved, &original, LONG_PAUSE).await;
}

/// As [`start_copy`], for the copy of a whole store, which has the token and its record.
async fn start_store_copy(original: &Fixture, last_id: u64) -> Fixture {
    let copy = start_copy(original, &["/data/", "/objects/", "/write-token"], last_id).await;
    let records = original.store.list_all("_active").await.unwrap();
    copy_objects(original, &copy, records.into_iter().map(|it| it.path)).await;
    copy
}

#[tokio::test(start_paused = true)]
async fn copy_that_brings_its_activation_and_lacks_only_its_last_entry_takes_no_commit() {
    let (original, writer) = create_original().await;
    let last_id = writer.delete(&[2]).await.snapshot;
    let copy = start_store_copy(&original, last_id - 1).await;
    check_paused_copy(&original, &copy, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn copy_that_brings_its_activation_before_the_end_of_its_log_takes_no_commit() {
    let (original, _) = create_original().await;
    check_paused_copy(&original, &start_store_copy(&original, 4).await, LONG_PAUSE).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_token_is_reported_and_replaced_by_an_activation() {
    let (fixture, _) = create_original().await;
    fixture.store.put(&format!("{TABLE}/write-token"), "damaged".into()).await.unwrap();
    let node = fixture.start_node().await;
    assert_eq!(commit_delete(&node).await, Some(ErrorKind::Corrupt));
    node.table.activate(false).await.unwrap();
    assert_eq!(commit_delete(&fixture.start_node().await).await, None);
}

#[tokio::test(start_paused = true)]
async fn verify_checks_the_other_objects_beside_a_damaged_token() {
    let (fixture, _) = create_original().await;
    fixture.store.put(&format!("{TABLE}/write-token"), "damaged".into()).await.unwrap();
    let lost_path = fixture.list_paths("/data/").await.remove(0);
    fixture.store.delete(&lost_path).await.unwrap();
    let problems = fixture.start_node().await.table.verify().await.unwrap().problems;
    assert_eq!(problems.len(), 2, "{problems:?}");
    assert!(problems[0].contains("`vlake activate") && problems[1].contains(&lost_path));
}

#[tokio::test(start_paused = true)]
async fn activation_on_a_node_that_ran_during_the_restore_is_stored() {
    let (fixture, node) = create_original().await;
    // A backup of the head differs from its table only in this object.
    fixture.store.delete(&format!("{TABLE}/write-token")).await.unwrap();
    node.table.activate(false).await.unwrap();
    assert_eq!(commit_delete(&fixture.start_node().await).await, None);
}

#[tokio::test(start_paused = true)]
async fn copy_with_thousands_of_files_before_its_head_takes_no_commit() {
    // The name of the only later file has as many digits as the head, or one more.
    for head_id in [20, 99] {
        let (original, writer) = create_log(1).await;
        for _ in 0..1100 {
            writer.stage_append(&[1]).await;
        }
        while writer.delete(&[1]).await.snapshot <= head_id {}
        writer.append(&[2]).await;
        let copy = start_copy(&original, &["/data/"], head_id).await;
        check_paused_copy(&original, &copy, Duration::ZERO).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_whose_later_files_are_in_another_bucket_takes_no_commit() {
    let (original, writer) = create_log(1030).await;
    writer.append(&[2]).await;
    let copy = start_copy(&original, &["/data/"], 4).await;
    assert_commits_refused(&copy.start_node().await, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn first_commit_of_a_node_waits_for_one_round_of_slow_listings() {
    for file_count in [1, 1100] {
        let (fixture, writer) = create_log(1).await;
        for _ in 0..file_count {
            writer.stage_append(&[1]).await;
        }
        let node = fixture.start_node().await;
        node.store.set_fault_hook(|request| {
            let pause = Fault::PauseBefore(Box::pin(sleep(Duration::from_millis(1600))));
            (request.kind == RequestKind::List).then_some(pause)
        });
        let started_at = Instant::now();
        assert_eq!(commit_delete(&node).await, None);
        assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn log_that_ends_before_a_marker_opens_once_the_markers_are_deleted() {
    let (original, _writer) = create_log(6).await;
    sleep(Duration::from_secs(1)).await;
    let copy = start_copy(&original, &[], 4).await;
    let node = copy.start_node().await;
    copy_objects(&original, &copy, original.list_paths("/markers/").await).await;
    let error_kind = get_error_kind(copy.create_catalog().open_table(TABLE).await);
    assert_eq!(error_kind, Some(ErrorKind::Corrupt));
    assert_eq!(get_error_kind(node.table.activate(true).await), Some(ErrorKind::Corrupt));
    assert_commits_refused(&node, LONG_PAUSE).await;
    for path in copy.list_paths("/markers/").await {
        copy.store.delete(&path).await.unwrap();
    }
    copy.start_node().await.table.activate(false).await.unwrap();
    assert_eq!(node.delete(&[1]).await.snapshot, 5);
}

#[tokio::test(start_paused = true)]
async fn activation_names_each_missing_object_of_the_head_unless_it_is_forced() {
    let (original, writer) = create_original().await;
    writer.rebuild().await;
    let last_id = writer.get_head().await.get_id();
    let mut paths = original.list_paths("/data/").await;
    paths.extend(original.list_paths(".base").await);
    for path in paths {
        let copy = start_copy(&original, &["/data/", "/objects/"], last_id).await;
        copy.store.delete(&path).await.unwrap();
        let node = copy.start_node().await;
        let error = node.table.activate(false).await.unwrap_err();
        assert!(error.is_damage() && error.to_string().contains(&path), "{error}");
        assert_eq!(commit_delete(&node).await, Some(ErrorKind::TableInactive));
        node.table.activate(true).await.unwrap();
        assert_eq!(commit_delete(&node).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn copy_that_ends_with_a_drop_takes_no_creation_until_it_is_activated() {
    let (original, writer) = create_log(3).await;
    writer.catalog.drop_table(TABLE, None).await.unwrap();
    let catalog = start_copy(&original, &[], 4).await.create_catalog();
    let create_table = || catalog.create_table(TABLE, create_settings(RETENTION), None);
    assert_eq!(get_error_kind(create_table().await), Some(ErrorKind::TableInactive));
    catalog.open_log(TABLE).await.unwrap().activate(false).await.unwrap();
    create_table().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn creation_that_stops_after_any_write_leaves_no_inactive_table() {
    for write_count in 0.. {
        let fixture = Fixture::new().await;
        let node = fixture.start_node().await;
        let remaining_count = std::sync::atomic::AtomicI32::new(write_count);
        node.store.set_fault_hook(move |request| {
            let is_stopped =
                request.content.is_some() && remaining_count.fetch_sub(1, Ordering::Relaxed) <= 0;
            is_stopped.then_some(Fault::Fail)
        });
        let create_table = async |catalog: &Catalog| {
            catalog.create_table("new", create_settings(RETENTION), None).await
        };
        let is_created = create_table(&node.catalog).await.is_ok();
        let catalog = fixture.create_catalog();
        assert_eq!(create_table(&catalog).await.is_ok(), !is_created);
        let table = fixture.create_catalog().open_table("new").await.unwrap();
        assert!(table.is_writable().await.unwrap(), "write_count {write_count}");
        if is_created {
            return assert_eq!(write_count, 3);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commit_to_an_open_table_does_not_read_the_activation() {
    let (_, node) = create_log(1).await;
    node.store.set_fault_hook(|request| {
        assert!(!request.path.contains("_active") && !request.path.contains("write-token"));
        None
    });
    sleep(LONG_PAUSE).await;
    assert_eq!(commit_delete(&node).await, None);
}

#[tokio::test(start_paused = true)]
async fn activation_after_a_copy_into_the_directory_of_a_dropped_table_fails() {
    // A backup has no token, and a plain copy overwrites it.
    for has_token in [false, true] {
        let (fixture, writer) = create_original().await;
        let copy = start_copy(&fixture, &["/data/", "/objects/", "/write-token"], 10).await;
        writer.catalog.drop_table(TABLE, None).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let mut paths = copy.list_paths("").await;
        paths.retain(|path| has_token || !path.contains("write-token"));
        copy_objects(&copy, &fixture, paths).await;

        let catalog = fixture.create_catalog();
        let log = catalog.open_log(TABLE).await.unwrap();
        let error = log.activate(false).await.unwrap_err();
        assert!(error.to_string().contains("was dropped in snapshot 11"), "{error}");
        log.activate(true).await.unwrap();
        catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn late_put_of_any_attempt_of_an_activation_leaves_the_table_active() {
    let (original, _) = create_original().await;
    let copy = start_copy(&original, &["/data/", "/objects/", "/write-token"], 10).await;
    let (node, puts) = (copy.start_node().await, Arc::new(Mutex::new(Vec::new())));
    let recorded_puts = puts.clone();
    node.store.set_fault_hook(move |request| {
        let content = request.content.filter(|_| request.kind == RequestKind::Put)?;
        let mut puts = recorded_puts.lock().unwrap();
        puts.push((request.path.to_owned(), content.clone()));
        (puts.len() == 1).then_some(Fault::Fail)
    });
    node.table.activate(false).await.unwrap_err();
    node.table.activate(false).await.unwrap();
    let puts = puts.lock().unwrap().clone();
    assert_eq!(puts.len(), 2);
    for (path, content) in puts.into_iter().rev() {
        sleep(Duration::from_secs(3)).await;
        copy.store.put(&path, content).await.unwrap();
        assert_eq!(commit_delete(&copy.start_node().await).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn activation_deletes_the_posts_and_leases_of_the_original() {
    let (original, _) = create_original().await;
    let copy = start_copy(&original, &["/data/", "/objects/"], 10).await;
    let paths = [
        "objects/1/inbox/10-0123456789abcdef.commands",
        "markers/3-0123456789abcdef.lease",
        "markers/1-0123456789abcdef.backup-lease",
    ];
    for path in paths {
        copy.store.put(&format!("{TABLE}/{path}"), "".into()).await.unwrap();
    }
    copy.start_node().await.table.activate(false).await.unwrap();
    assert_eq!(copy.list_paths("0123456789abcdef").await, [""; 0]);
}

/// Returns a store without the table, and a node's catalog whose creation of it has failed at its log entry.
async fn fail_creation(original: &Fixture, has_copied_token: bool) -> (Fixture, Catalog) {
    let copy = Fixture::with_options(77, original.options.clone(), RETENTION).await;
    let node = copy.start_node().await;
    for path in copy.list_paths("").await {
        copy.store.delete(&path).await.unwrap();
    }
    if has_copied_token {
        copy_objects(original, &copy, original.list_paths("/write-token").await).await;
    }
    node.store.set_fault_hook(|request| {
        (request.content.is_some() && request.path.contains("/log/")).then_some(Fault::Fail)
    });
    let (environment, options) = (node.table.get_environment().clone(), copy.options.clone());
    let catalog = Catalog::new(environment, node.table.get_store().clone(), None, options);
    assert!(catalog.create_table(TABLE, create_settings(RETENTION), None).await.is_err());
    assert_eq!(copy.list_paths("/write-token").await.len(), 1);
    node.store.set_fault_hook(|_| None);
    (copy, catalog)
}

#[tokio::test(start_paused = true)]
async fn copy_under_the_name_of_a_failed_creation_takes_no_commit() {
    for has_copied_token in [false, true] {
        let (original, _) = create_original().await;
        let (copy, creator) = fail_creation(&original, has_copied_token).await;
        copy_objects(&original, &copy, (1..=4).map(format_entry_path)).await;
        assert!(!creator.open_table(TABLE).await.unwrap().is_writable().await.unwrap());
        check_paused_copy(&original, &copy, Duration::ZERO).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_under_the_name_of_a_failed_creation_takes_no_creation_after_its_drop() {
    let (original, writer) = create_log(3).await;
    writer.catalog.drop_table(TABLE, None).await.unwrap();
    let (copy, creator) = fail_creation(&original, false).await;
    copy_objects(&original, &copy, (1..=4).map(format_entry_path)).await;
    let creation = creator.create_table(TABLE, create_settings(RETENTION), None).await;
    assert_eq!(get_error_kind(creation), Some(ErrorKind::TableInactive));
}

#[tokio::test(start_paused = true)]
async fn table_that_other_nodes_drop_and_create_again_stays_active() {
    let fixture = Fixture::new().await;
    for _ in 0..2 {
        fixture.create_catalog().drop_table(TABLE, None).await.unwrap();
        fixture
            .create_catalog()
            .create_table(TABLE, create_settings(RETENTION), None)
            .await
            .unwrap();
        assert_eq!(commit_delete(&fixture.start_node().await).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn copy_under_the_name_of_a_failed_creation_of_an_earlier_release_takes_no_commit() {
    let (original, _) = create_original().await;
    let (copy, _) = fail_creation(&original, false).await;
    let format = Format { name: "activation record", magic: *b"VLAR", version: 3 };
    for record in copy.store.list_all(&format!("_active/{TABLE}")).await.unwrap() {
        let content = copy.store.get(&record.path).await.unwrap();
        let payload = format.open_any_version(&content).unwrap().1.to_vec();
        copy.store.put(&record.path, Format { version: 2, ..format }.seal(payload)).await.unwrap();
    }
    copy.create_catalog().upgrade_tables().await;
    copy_objects(&original, &copy, (1..=4).map(format_entry_path)).await;
    check_paused_copy(&original, &copy, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn reserved_creation_is_not_completed_in_a_copy_that_has_no_entry_yet() {
    let (original, _) = create_original().await;
    let copy = Fixture::with_options(77, original.options.clone(), RETENTION).await;
    let node = copy.start_node().await;
    node.store.set_fault_hook(|request| {
        (request.content.is_some() && request.path.starts_with("new/log/")).then_some(Fault::Fail)
    });
    let settings = create_settings(RETENTION);
    let creation =
        node.catalog.commit_reserved_creation("new", settings, &[], None, Deadline::NONE);
    assert!(creation.await.is_err());
    copy.store.put("new/data/1/0/1-0123456789abcdef.parquet", "rows".into()).await.unwrap();
    let catalog = copy.create_catalog();
    let change = catalog.change_alias("alias", Some("new"), None, &|_| Ok(())).await;
    assert_eq!(get_error_kind(change), Some(ErrorKind::InvalidArgument));
    assert!(copy.store.list_all("new/log").await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn creation_is_refused_once_a_copy_has_brought_any_object_that_the_table_manages() {
    let (original, writer) = create_original().await;
    writer.rebuild().await;
    sleep(Duration::from_secs(1)).await;
    for path in original.list_paths("").await.into_iter().filter(|it| !it.ends_with("/write-token"))
    {
        let copy = Fixture::with_options(77, original.options.clone(), RETENTION).await;
        for path in copy.list_paths("").await {
            copy.store.delete(&path).await.unwrap();
        }
        copy_objects(&original, &copy, [path.clone()]).await;
        let catalog = copy.create_catalog();
        let settings = create_settings(RETENTION);
        let creation = catalog.commit_reserved_creation(TABLE, settings, &[], None, Deadline::NONE);
        assert!(creation.await.is_err(), "a table is created beside {path}");
        assert_eq!(copy.list_paths("").await, [path]);
    }
}

/// An open bug: see journal/bugs/backup/replica-or-overwritten-table-takes-writes.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy has replaced an acknowledged entry")]
async fn table_that_is_created_before_a_copy_over_it_keeps_its_writes() {
    let (original, _) = create_original().await;
    let copy = Fixture::with_options(77, original.options.clone(), RETENTION).await;
    copy_objects(&original, &copy, original.list_paths("/data/").await).await;
    if commit_delete(&copy.start_node().await).await.is_none() {
        let expected = copy.store.get(&format_entry_path(2)).await.unwrap();
        copy_objects(&original, &copy, original.list_paths("").await).await;
        let entry = copy.store.get(&format_entry_path(2)).await.unwrap();
        assert!(entry == expected, "the copy has replaced an acknowledged entry");
    }
}

/// An open bug: see journal/bugs/backup/replica-or-overwritten-table-takes-writes.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the node commits to a partial copy")]
async fn replica_that_keeps_all_metadata_and_lacks_the_last_entry_takes_no_commit() {
    let (replica, writer) = create_original().await;
    sleep(Duration::from_secs(1)).await;
    let replicated_paths = replica.list_paths("").await;
    writer.delete(&[2]).await;
    writer.store.set_fault_hook(|_| Some(Fault::Fail));
    for path in replica.list_paths("").await.iter().filter(|it| !replicated_paths.contains(it)) {
        replica.store.delete(path).await.unwrap();
    }
    assert_commits_refused(&replica.start_node().await, Duration::ZERO).await;
}

/// Returns a store whose log of aliases is inactive, and a node whose entries for `table` wait for two seconds.
async fn create_store_with_copied_aliases(table: &'static str) -> (Fixture, Node) {
    let fixture = Fixture::new().await;
    let catalog = fixture.create_catalog();
    for target in [Some(TABLE), None] {
        catalog.change_alias("alias", target, None, &|_| Ok(())).await.unwrap();
    }
    fixture.store.delete("_aliases/write-token").await.unwrap();
    let node = fixture.start_node().await;
    node.store.set_fault_hook(move |request| {
        (is_log_put(&request) && request.path.starts_with(table))
            .then(|| Fault::Hold(Box::pin(sleep(Duration::from_secs(2)))))
    });
    (fixture, node)
}

async fn activate_and_set_alias(fixture: &Fixture, alias: &str) -> Option<ErrorKind> {
    sleep(Duration::from_secs(1)).await;
    let catalog = fixture.create_catalog();
    catalog.open_log("_aliases").await.unwrap().activate(false).await.unwrap();
    get_error_kind(catalog.change_alias(alias, Some(TABLE), None, &|_| Ok(())).await)
}

#[tokio::test(start_paused = true)]
async fn paused_creation_in_a_copied_store_is_ordered_against_a_new_alias() {
    let (fixture, node) = create_store_with_copied_aliases("new").await;
    let settings = create_settings(RETENTION);
    let creation =
        node.catalog.commit_reserved_creation("new", settings, &[], None, Deadline::NONE);
    let (creation, change) = tokio::join!(creation, activate_and_set_alias(&fixture, "new"));
    assert_eq!([get_error_kind(creation), change], [None, Some(ErrorKind::TableExists)]);
    assert!(fixture.store.list_all("_active/_intents").await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn paused_drop_in_a_copied_store_is_ordered_against_a_new_alias() {
    let (fixture, node) = create_store_with_copied_aliases(TABLE).await;
    let drop = node.catalog.commit_reserved_drop(TABLE, None, &|_| true, Deadline::NONE);
    let (drop, change) = tokio::join!(drop, activate_and_set_alias(&fixture, "alias"));
    assert_eq!([get_error_kind(drop), change], [Some(ErrorKind::InvalidArgument), None]);
}
