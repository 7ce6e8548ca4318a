//! Expiry, the fence, GC rounds and `verify`.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use tokio::time::sleep;
use vlake_catalog::{CatalogOptions, ObjectKind, Operation};
use vlake_core::ErrorKind;
use vlake_storage::{Fault, RequestKind, Store};

use crate::harness::*;

const SECOND: Duration = Duration::from_secs(1);

async fn collect(node: &Node) -> u64 {
    node.table.collect_garbage().await.unwrap().oldest_snapshot
}

#[tokio::test(start_paused = true)]
async fn snapshot_expires_between_its_retention_and_three_seconds_later() {
    for successor_delay_ms in [0, 300, 490, 510, 900, 5000] {
        let fixture = Fixture::new().await;
        let (writer, collector) = (fixture.start_node().await, fixture.start_node().await);
        // The age of snapshot 1 counts from its supersession, not from its commit.
        sleep(RETENTION * 5 + Duration::from_millis(successor_delay_ms * 3)).await;
        writer.append(&[1]).await;
        let successor = async {
            sleep(Duration::from_millis(successor_delay_ms)).await;
            writer.append(&[2]).await;
        };
        join(successor, sleep(RETENTION)).await;
        assert_eq!(collect(&collector).await, 1);
        sleep(3 * SECOND).await;
        assert!(collect(&collector).await >= 2);
        let error = collector.table.get_snapshot(1).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::SnapshotExpired);
        assert!(error.to_string().contains("oldest_snapshot is"));
    }
}

#[tokio::test(start_paused = true)]
async fn rounds_in_quick_succession_write_no_clock_object_twice() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for _ in 0..4 {
        collect(&node).await;
        sleep(SECOND / 10).await;
    }
    let objects = fixture.store.list_all("_cluster").await.unwrap();
    assert!(objects.iter().filter(|object| object.path.contains("/clock-")).count() >= 4);
}

#[tokio::test(start_paused = true)]
async fn round_repeats_a_failed_put_of_its_marker() {
    let fixture = Fixture::new().await;
    let (writer, collector) = (fixture.start_node().await, fixture.start_node().await);
    writer.append(&[1]).await;
    writer.store.set_outage(true);
    let injection = collector.inject_once(
        |request| request.kind == RequestKind::PutIfAbsent && request.path.contains("/markers/"),
        Fault::Fail,
    );
    assert_eq!(collect(&collector).await, 1);
    assert!(injection.is_triggered());
    sleep(RETENTION + 3 * SECOND).await;
    assert_eq!(collect(&collector).await, 2);
}

#[tokio::test(start_paused = true)]
async fn old_timestamp_of_a_log_entry_does_not_expire_its_predecessor() {
    let fixture = Fixture::new().await;
    let (writer, collector) = (fixture.start_node().await, fixture.start_node().await);
    writer.append(&[1]).await;
    writer.store.set_outage(true);
    sleep(RETENTION * 2).await;
    // Without a marker, entry 2 looks like one that a paused writer has only just linked.
    assert_eq!(collect(&collector).await, 1);
    sleep(RETENTION + 3 * SECOND).await;
    assert_eq!(collect(&collector).await, 2);
}

#[tokio::test(start_paused = true)]
async fn background_rounds_expire_snapshots_and_add_few_commits_to_an_idle_table() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), 60 * SECOND).await;
    let node = fixture.start_node().await;
    let catalog = node.catalog.clone();
    let _task =
        node.environment.spawn_scoped(async move { catalog.run_garbage_collection().await });
    node.append(&[1]).await;
    sleep((60 + 3 + 6) * SECOND).await;
    assert_eq!(node.get_head().await.get_oldest_snapshot(), 2);
    sleep(3600 * SECOND).await;
    assert!((5..=8).contains(&node.get_head().await.get_id()));
    assert!(fixture.list_paths("/markers/").await.len() <= 2);
}

#[tokio::test(start_paused = true)]
async fn changed_retention_binds_a_round_that_began_before_it() {
    let fixture = Fixture::new().await;
    let (writer, collector) = (fixture.start_node().await, fixture.start_node().await);
    let set_retention = async |retention_seconds| {
        writer
            .commit(Operation::UpdateSettings {
                retention_seconds: Some(retention_seconds),
                attributes: None,
            })
            .await
            .unwrap()
            .snapshot
    };
    writer.append(&[1]).await;
    sleep(RETENTION * 2).await;
    let (mut injection, resume) = collector.pause_once(is_log_put);
    let raise_retention = async {
        injection.wait_until_triggered().await;
        set_retention(3600).await;
        drop(resume);
    };
    assert_eq!(futures::join!(collect(&collector), raise_retention).0, 1);
    sleep(RETENTION * 2).await;
    assert_eq!(collect(&fixture.start_node().await).await, 1);

    let snapshot = set_retention(1).await;
    sleep(4 * SECOND).await;
    assert_eq!(collect(&collector).await, snapshot);
}

#[tokio::test(start_paused = true)]
async fn writer_that_pauses_across_the_fence_and_a_gc_round_is_fenced() {
    let fixture = Fixture::new().await;
    let (writer, collector) = (fixture.start_node().await, fixture.start_node().await);
    let paused_append = writer.stage_append(&[1]).await;
    collector.append(&[2]).await;
    collector.expire_history().await;
    assert_eq!(fixture.list_paths(".parquet").await.len(), 1);
    assert_eq!(fixture.list_paths(".file-index").await.len(), 1);
    assert_eq!(get_error_kind(writer.commit(paused_append).await), Some(ErrorKind::Fenced));
    writer.append(&[1]).await;
    assert_eq!(collector.read_ids().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn slow_upload_commits_within_the_staging_grace_whatever_the_retention() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), Duration::ZERO).await;
    let (writer, collector) = (fixture.start_node().await, fixture.start_node().await);
    let slow_append = writer.stage_append(&[1]).await;
    collector.append(&[2]).await;
    collector.expire_history().await;
    assert!(collector.get_head().await.get_oldest_snapshot() > 2);
    writer.commit(slow_append).await.unwrap();
    assert_eq!(collector.read_ids().await, [1, 2]);
}

#[tokio::test(start_paused = true)]
async fn delete_whose_side_object_is_below_the_fence_stages_it_again() {
    let fixture = Fixture::new().await;
    let (stale, other) = (fixture.start_node().await, fixture.start_node().await);
    other.append(&[1, 5000]).await;
    other.expire_history().await;
    stale.commit(Operation::Delete { ids: create_ids(0..1000) }).await.unwrap();
    assert_eq!(fixture.list_paths(".change").await.len(), 2);
    other.expire_history().await;
    assert_eq!(fixture.start_node().await.read_ids().await, [5000]);
}

#[tokio::test(start_paused = true)]
async fn checkpointer_that_pauses_across_the_fence_and_a_gc_round_cannot_publish() {
    let mut fixture = Fixture::new().await;
    let checkpointer = fixture.start_node().await;
    // No other checkpoint may make the paused one conflict.
    fixture.options = CatalogOptions { staging_grace: SECOND, ..CatalogOptions::default() };
    let collector = fixture.start_node().await;
    let (mut injection, resume) = checkpointer.pause_once(|it| it.path.ends_with(".checkpoint"));
    for id in 0..16 {
        checkpointer.append(&[id]).await;
    }
    injection.wait_until_triggered().await;
    assert!(!fixture.list_paths(".files").await.is_empty());
    collector.expire_history().await;
    assert!(fixture.list_paths(".files").await.is_empty());
    let head_id = collector.get_head().await.get_id();
    drop(resume);
    sleep(SECOND).await;
    assert_eq!(collector.get_head().await.get_id(), head_id);
    collector.assert_verified().await;
    assert_eq!(fixture.start_node().await.read_ids().await.len(), 16);
}

#[tokio::test(start_paused = true)]
async fn registered_build_keeps_its_objects_and_publishes_after_its_base_has_expired() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1, 2]).await;
    let head = node.begin_build().await.unwrap();
    let publication = node.get_index().stage_generation(&head, &head).await.unwrap();
    node.append(&[3]).await;
    node.expire_history().await;
    assert!(node.get_head().await.get_fence() > head.get_id());
    assert_eq!(fixture.list_paths("/scratch/").await.len(), 1);
    node.commit(publication).await.unwrap();
    collect(&node).await;
    assert_eq!(fixture.list_paths("/scratch/").await.len(), 0);
    node.expire_history().await;
    assert_eq!(node.read_ids().await, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn replaced_objects_stay_for_the_retention_and_then_go_without_waiting_for_the_fence() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    node.rebuild().await;
    node.append(&[2]).await;
    node.publish_delta().await;
    // The retention counts from the commit that removes an object, not from its upload.
    sleep(RETENTION * 5).await;
    let pinned = node.get_head().await;
    node.rebuild().await;
    sleep(RETENTION).await;
    collect(&node).await;
    assert_eq!(node.get_index().read_live_rows(&pinned).await.unwrap().len(), 2);

    sleep(3 * SECOND).await;
    collect(&node).await;
    assert_eq!(node.get_head().await.get_fence(), 1);
    let kinds = [".model", ".base", ".delta", ".file-index", ".parquet"];
    let counts = futures::future::join_all(kinds.map(|kind| fixture.list_paths(kind))).await;
    assert_eq!(counts.iter().map(Vec::len).collect::<Vec<_>>(), [1, 2, 0, 0, 2]);
    let error = node.get_index().read_live_rows(&pinned).await.unwrap_err();
    assert_eq!(
        node.table.explain_read_error(&pinned, error).await.kind(),
        ErrorKind::SnapshotExpired
    );
}

#[tokio::test(start_paused = true)]
async fn file_index_of_a_retained_snapshot_stays_after_its_file_has_moved_into_a_chunk() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for id in 0..6 {
        node.append(&[id]).await;
    }
    sleep(RETENTION * 2).await;
    let pinned = node.get_head().await;
    node.rebuild().await;
    node.force_checkpoint(&fixture.options).await;
    assert_eq!(collect(&node).await, pinned.get_id());
    assert_eq!(node.get_index().read_live_rows(&pinned).await.unwrap().len(), 6);
}

#[tokio::test(start_paused = true)]
async fn every_retained_snapshot_can_be_replayed_after_each_round() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for id in 0..60 {
        node.append(&[id]).await;
        node.commit(Operation::Delete { ids: create_ids(1000..1400) }).await.unwrap();
        sleep(SECOND).await;
        let oldest = collect(&node).await;
        let cold = fixture.start_node().await;
        let snapshot = cold.table.get_snapshot(oldest).await.unwrap();
        let rows = cold.get_index().read_live_rows(&snapshot).await.unwrap();
        assert_eq!(rows.len() as u64, snapshot.get_row_count());
        cold.assert_verified().await;
    }
    assert!(fixture.list_paths(".checkpoint").await.len() <= 4);
    assert!(fixture.list_paths(".change").await.len() < 25);
}

#[tokio::test(start_paused = true)]
async fn collector_that_pauses_before_its_deletes_harms_nothing() {
    let fixture = Fixture::new().await;
    let (paused, node) = (fixture.start_node().await, fixture.start_node().await);
    node.append(&[1]).await;
    node.rebuild().await;
    node.rebuild().await;
    let (mut injection, resume) = paused.pause_once(|request| {
        request.kind == RequestKind::List && request.path.contains("objects")
    });
    sleep(RETENTION * 2).await;
    let later_work = async {
        injection.wait_until_triggered().await;
        node.append(&[2]).await;
        node.rebuild().await;
        node.append(&[3]).await;
        node.publish_delta().await;
        let head = node.begin_build().await.unwrap();
        let publication = node.get_index().stage_generation(&head, &head).await.unwrap();
        drop(resume);
        publication
    };
    let (report, publication) = join(paused.table.collect_garbage(), later_work).await;
    assert!(report.unwrap().deleted_object_count > 0);
    node.commit(publication).await.unwrap();
    node.assert_verified().await;
}

#[tokio::test(start_paused = true)]
async fn objects_that_a_failed_round_or_a_late_upload_left_go_in_a_later_round() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let late_path = node.get_head().await.create_staged_path(ObjectKind::DataFile);
    node.stage_append(&[1]).await;
    node.append(&[2]).await;
    sleep(RETENTION * 2).await;
    let injection = node.inject_once(|request| request.kind == RequestKind::Delete, Fault::Fail);
    assert!(node.table.collect_garbage().await.is_err() && injection.is_triggered());
    node.get_index().write_file(late_path, &[3]).await.unwrap();
    collect(&fixture.start_node().await).await;
    assert_eq!(fixture.list_paths(".parquet").await.len(), 1);
    assert_eq!(fixture.list_paths(".file-index").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn registered_files_and_foreign_objects_are_never_deleted() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let paths = ["raw/a.parquet", "media/a.parquet", "media/data/1/0/notes.txt"];
    let index = node.get_index();
    let files =
        futures::future::join_all(paths.map(|path| index.write_file(path.into(), &[1]))).await;
    let files = files.into_iter().flatten().take(2).collect();
    node.commit(Operation::RegisterFiles { files }).await.unwrap();
    node.expire_history().await;
    node.catalog.drop_table(TABLE, None).await.unwrap();
    node.catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
    node.expire_history().await;
    for path in paths {
        assert!(fixture.contains(path).await, "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn foreign_objects_with_names_like_the_tables_own_are_neither_changed_nor_believed() {
    let fixture = Fixture::new().await;
    // The content has the size of a marker.
    let content = Bytes::from("hello world\n");
    let paths = [
        "media/clock",
        "media/markers/3",
        "media/markers/02",
        "media/data/1/0/1-0123456789abcdef.parquet.bak",
        "media/data/1/0/1-0123456789abcdef.csv",
        "media/data/1/copy/1-0123456789abcdef.parquet",
        "media/objects/1/staged/1-0123456789abcdef.model.orig",
        "media/objects/1/builds/1/notes.txt",
    ];
    for path in paths {
        fixture.store.put(path, content.clone()).await.unwrap();
    }
    sleep(RETENTION * 2).await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    node.append(&[2]).await;
    assert_eq!(node.table.collect_garbage().await.unwrap().oldest_snapshot, 1);
    for _ in 0..2 {
        node.append(&[3]).await;
        node.expire_history().await;
        node.catalog.drop_table(TABLE, None).await.unwrap();
        node.catalog.create_table(TABLE, create_settings(RETENTION), None).await.unwrap();
    }
    for path in paths {
        assert_eq!(fixture.store.get(path).await.unwrap(), content, "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn round_reads_and_lists_no_more_with_ten_times_the_files() {
    let mut costs = Vec::new();
    for file_count in [2000, 20_000] {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
        let node = fixture.start_node().await;
        node.rebuild().await;
        for id in 0..file_count {
            let path = node.get_head().await.create_staged_path(ObjectKind::DataFile);
            let files = vec![node.get_index().write_file(path, &[id]).await.unwrap()];
            node.commit(Operation::Append { files }).await.unwrap();
        }
        sleep(fixture.options.staging_grace).await;
        node.expire_history().await;
        let collector = fixture.start_node().await;
        let count_requests = || {
            let kinds = [RequestKind::Get, RequestKind::Head, RequestKind::List];
            kinds.map(|kind| collector.store.get_totals(kind).request_count).iter().sum::<u64>()
        };
        let before = count_requests();
        collector.expire_history().await;
        costs.push(count_requests() - before);
        assert_eq!(fixture.list_paths(".parquet").await.len() as i64, file_count);
    }
    // Each of the two rounds replays at most one checkpoint interval.
    assert!(costs.iter().all(|cost| *cost < 2 * (256 + 40)), "{costs:?}");
}

#[tokio::test(start_paused = true)]
async fn verify_names_each_missing_or_damaged_object() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for id in 0..8 {
        node.append(&[id, id + 100]).await;
    }
    node.delete(&[1]).await;
    node.rebuild().await;
    node.append(&[9]).await;
    node.force_checkpoint(&fixture.options).await;
    node.publish_delta().await;
    node.append(&[10]).await;
    node.commit(Operation::Delete { ids: create_ids(1000..1400) }).await.unwrap();
    node.expire_history().await;
    let paths =
        [fixture.list_paths("/objects/").await, fixture.list_paths("/data/").await].concat();
    assert_eq!(node.table.verify().await.unwrap().object_count, paths.len() as u64);
    for path in paths {
        let (verifier, content) =
            (fixture.start_node().await, fixture.store.get(&path).await.unwrap());
        fixture.store.put(&path, content.slice(1..)).await.unwrap();
        let damaged = verifier.table.verify().await.unwrap().problems;
        fixture.store.delete(&path).await.unwrap();
        let missing = verifier.table.verify().await.unwrap().problems;
        for problems in [damaged, missing] {
            assert!(problems.len() == 1 && problems[0].contains(&path), "{path}: {problems:?}");
        }
        fixture.store.put(&path, content).await.unwrap();
    }
}
