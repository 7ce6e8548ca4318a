//! Checkpoints, time travel, cold starts and damaged log entries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use vlake_catalog::{Catalog, CatalogOptions, Operation};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{Fault, InstrumentedStore, RequestKind, Store};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn cold_node_reads_every_snapshot_as_the_writer_saw_it() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.rebuild().await;
    let mut expected = Vec::new();
    for id in 0..30 {
        node.append(&[id, id + 100]).await;
        node.delete(&[id / 2, id / 3 + 100]).await;
        node.publish_delta().await;
        node.begin_fold().await;
        for shard in 0..2 {
            node.fold_shard(shard).await;
            let head = node.get_head().await;
            expected.push((head.get_id(), node.get_index().read_live_rows(&head).await.unwrap()));
        }
    }
    assert!(fixture.list_paths(".files").await.len() >= 5);
    let cold = fixture.start_node().await;
    for (id, rows) in expected {
        let snapshot = cold.table.get_snapshot(id).await.unwrap();
        assert_eq!(cold.get_index().read_live_rows(&snapshot).await.unwrap(), rows);
    }
    let head = cold.get_head().await;
    for (file, file_id) in head.get_files(0..30).await.unwrap().iter().zip(0..) {
        assert_eq!(head.get_file_path(file_id).await.unwrap(), *file.path);
        assert_eq!(head.get_file(file_id).await.unwrap(), *file);
    }
    assert!(head.get_file(30).await.is_err() && head.get_file_path(u32::MAX).await.is_err());
    let future = cold.table.get_snapshot(head.get_id() + 1).await;
    assert_eq!(get_error_kind(future), Some(ErrorKind::SnapshotNotFound));
}

#[tokio::test(start_paused = true)]
async fn cold_start_and_commits_read_no_chunk_and_warm_path_lookups_read_nothing() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for id in 0..1500 {
        node.append(&[id]).await;
    }
    let cold = fixture.start_node().await;
    let count_reads = |node: &Node| node.store.get_totals(RequestKind::Get).request_count;
    assert!(count_reads(&cold) < 25 && cold.store.get_totals(RequestKind::Head).request_count < 70);
    // One page at each level of the log's directories, and one of the markers.
    assert_eq!(cold.store.get_totals(RequestKind::List).request_count, 4);

    cold.get_head().await.prefetch_file_paths().await.unwrap();
    let heads = [node.get_head().await, cold.get_head().await];
    let read_counts = [&node, &cold].map(count_reads);
    for file_id in 0..1500 {
        let paths = join_all(heads.iter().map(|head| head.get_file_path(file_id))).await;
        assert_eq!(paths[0].as_ref().unwrap(), paths[1].as_ref().unwrap());
    }
    assert_eq!([&node, &cold].map(count_reads), read_counts);
    // A commit reads only the entry before its own.
    node.delete(&[1]).await;
    assert_eq!(count_reads(&node), read_counts[0] + 1);
}

#[tokio::test(start_paused = true)]
async fn node_that_paused_for_longer_than_the_retention_catches_up_without_collected_objects() {
    let fixture = Fixture::new().await;
    let (paused, node) = (fixture.start_node().await, fixture.start_node().await);
    paused.append(&[1, 5000]).await;
    node.commit(Operation::Delete { ids: create_ids(0..1000) }).await.unwrap();
    let [side_object_path] = fixture.list_paths(".change").await.try_into().unwrap();
    // The first checkpoint keeps the side object in case its root is lost.
    for _ in 0..2 {
        node.force_checkpoint(&fixture.options).await;
    }
    node.expire_history().await;
    assert!(!fixture.contains(&side_object_path).await);
    assert_eq!(paused.read_ids().await, [5000]);
}

#[tokio::test(start_paused = true)]
async fn second_of_two_concurrent_checkpoints_is_rejected() {
    let fixture = Fixture::new().await;
    let (slow, fast) = (fixture.start_node().await, fixture.start_node().await);
    let (mut injection, resume) = slow.pause_once(|request| request.path.ends_with(".checkpoint"));
    for id in 0..16 {
        slow.append(&[id]).await;
    }
    injection.wait_until_triggered().await;
    fast.append(&[16]).await;
    sleep(Duration::from_secs(1)).await;
    drop(resume);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(fixture.list_paths(".checkpoint").await.len(), 2);
    let summaries = fast.table.list_snapshots(None, 100).await.unwrap();
    assert_eq!(summaries.iter().filter(|it| it.operations == ["checkpoint"]).count(), 1);
    assert_eq!(fixture.start_node().await.read_ids().await.len(), 17);
}

#[tokio::test(start_paused = true)]
async fn snapshots_are_listed_newest_first_down_to_the_oldest_retained() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    node.delete(&[1]).await;
    let list = async |end, limit| {
        let summaries = node.table.list_snapshots(end, limit).await.unwrap().into_iter();
        summaries.map(|summary| (summary.snapshot, summary.operations[0])).collect::<Vec<_>>()
    };
    assert_eq!(list(None, 2).await, [(3, "delete"), (2, "append")]);
    assert_eq!(list(Some(2), 5).await, [(1, "create_table")]);
    node.expire_history().await;
    assert_eq!(list(None, 5).await, [(5, "expire"), (4, "expire")]);
}

#[tokio::test(start_paused = true)]
async fn damaged_or_misplaced_log_entry_is_an_error_and_is_never_skipped() {
    let fixture = Fixture::new().await;
    let (node, behind) = (fixture.start_node().await, fixture.start_node().await);
    node.append(&[1]).await;
    node.append(&[2]).await;
    let paths = fixture.list_paths("/log/").await;
    let content = fixture.store.get(&paths[1]).await.unwrap();
    let other_entry = fixture.store.get(&paths[2]).await.unwrap();
    for damaged in [content.slice(..0), content.slice(1..), vec![0; 99].into(), other_entry] {
        fixture.store.put(&paths[1], damaged).await.unwrap();
        let error = behind.table.get_fresh_head().await.unwrap_err();
        assert!(error.kind() == ErrorKind::Corrupt && error.to_string().contains(&paths[1]));
        assert!(behind.commit(Operation::RequestRebuild).await.is_err());
    }
    fixture.store.put(&paths[1], content).await.unwrap();
    assert_eq!(behind.read_ids().await, [1, 2]);
}

/// Appends one file for each of `ids`, and leaves time for the checkpoints in between.
async fn append_files(node: &Node, ids: Range<i64>) {
    for id in ids {
        node.append(&[id]).await;
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_whose_root_could_not_be_stored_is_not_published() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let injection = node.inject_once(|it| it.path.ends_with(".checkpoint"), Fault::Fail);
    for id in 0..60 {
        node.append(&[id]).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.start_node().await.read_ids().await, Vec::from_iter(0..=id));
    }
    assert!(injection.is_triggered() && !fixture.list_paths(".checkpoint").await.is_empty());
    node.assert_verified().await;
}

#[tokio::test(start_paused = true)]
async fn torn_or_lost_checkpoint_roots_are_replaced_by_a_replay() {
    // The replay starts at the parent checkpoint, or after an expiry at the table's creation.
    for is_expired in [false, true] {
        let options = CatalogOptions::default().with_small_thresholds();
        let options = CatalogOptions { max_inline_size_bytes: 16 << 10, ..options };
        let fixture = Fixture::with_options(0, options, RETENTION).await;
        let node = fixture.start_node().await;
        append_files(&node, 0..55).await;
        if is_expired {
            node.expire_history().await;
        }
        let roots = fixture.list_paths(".checkpoint").await;
        assert_eq!(roots.len(), if is_expired { 2 } else { 3 });
        for root in roots.iter().rev() {
            let content = fixture.store.get(root).await.unwrap();
            fixture.store.put(root, content.slice(..content.len() / 2)).await.unwrap();
            assert_eq!(fixture.start_node().await.read_ids().await, Vec::from_iter(0..55));
            fixture.store.delete(root).await.unwrap();
            assert_eq!(fixture.start_node().await.read_ids().await, Vec::from_iter(0..55));
        }
        let cold = fixture.start_node().await;
        append_files(&cold, 55..91).await;
        cold.expire_history().await;
        cold.assert_verified().await;
    }
}

#[tokio::test(start_paused = true)]
async fn root_whose_reads_fail_is_replaced_by_a_replay_and_then_by_a_checkpoint() {
    let options = CatalogOptions::default().with_small_thresholds();
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    append_files(&fixture.start_node().await, 0..55).await;
    let root = fixture.list_paths(".checkpoint").await.pop().unwrap();
    let (environment, unreadable_path) = (Environment::for_test(1000), root.clone());
    let store = Arc::new(InstrumentedStore::new(fixture.store.clone(), environment.clone()));
    store.set_fault_hook(move |it| {
        (it.kind == RequestKind::Get && it.path == unreadable_path)
            .then_some(Fault::FailAsUnreadable)
    });
    let catalog = Catalog::new(environment, store, None, fixture.options.clone());
    let table = catalog.open_table(TABLE).await.unwrap();
    assert_eq!(table.get_fresh_head().await.unwrap().get_next_file_id(), 55);

    let damaged_paths = table.verify().await.unwrap().damaged_paths;
    assert_eq!(Vec::from_iter(damaged_paths.iter().map(|path| &**path)), [root]);
    table.replace_damaged_roots(&damaged_paths).await.unwrap();
    fixture.start_node().await.expire_history().await;
    assert_eq!(table.verify().await.unwrap().problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn lost_root_is_replaced_although_its_side_objects_and_its_parent_have_expired() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1, 1000]).await;
    for _ in 0..40 {
        node.delete(&Vec::from_iter(0..500)).await;
        sleep(Duration::from_millis(10)).await;
    }
    node.expire_history().await;
    let roots = fixture.list_paths(".checkpoint").await;
    assert!(roots.len() == 2 && fixture.list_paths(".change").await.len() < 40);
    fixture.store.delete(&roots[1]).await.unwrap();
    assert_eq!(fixture.start_node().await.read_ids().await, [1000]);
}

#[tokio::test(start_paused = true)]
async fn one_record_of_a_file_list_that_exceeds_the_cache_costs_a_small_read() {
    let options = CatalogOptions {
        chunk_file_count: 1024,
        cache_size_bytes: 256 << 10,
        ..Default::default()
    };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let node = fixture.start_node().await;
    append_files(&node, 0..3500).await;
    let expected = node.get_head().await.get_files(0..3500).await.unwrap();
    let cold = fixture.start_node().await;
    let head = cold.get_head().await;
    head.prefetch_file_paths().await.unwrap();
    let count_bytes = || cold.store.get_totals(RequestKind::Get).size_bytes;
    let chunk = fixture.store.head(&fixture.list_paths(".files").await[0]).await.unwrap().unwrap();
    for id in (0..3000).step_by(37) {
        let size_bytes = count_bytes();
        assert_eq!(head.get_file(id).await.unwrap(), expected[id as usize]);
        assert!((1..chunk.size_bytes / 16).contains(&(count_bytes() - size_bytes)));
    }

    let mut content = fixture.store.get(&chunk.path).await.unwrap().to_vec();
    content[20] ^= 1;
    fixture.store.put(&chunk.path, content.into()).await.unwrap();
    let head = fixture.start_node().await.get_head().await;
    let results = join_all([0, 1024, 2048].map(|id| head.get_file(id))).await;
    let kinds: Vec<_> = results.into_iter().filter_map(get_error_kind).collect();
    assert_eq!(kinds, [ErrorKind::Corrupt]);
}

#[tokio::test(start_paused = true)]
async fn damaged_path_tables_and_file_chunks_are_restored_by_verify() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    append_files(&node, 0..60).await;
    node.expire_history().await;
    let expected = node.get_head().await.get_files(0..60).await.unwrap();
    for extension in [".paths", ".files"] {
        let paths = fixture.list_paths(extension).await;
        for path in &paths {
            fixture.store.put(path, "torn".into()).await.unwrap();
        }
        let cold = fixture.start_node().await;
        assert_eq!(cold.get_head().await.get_file_path(0).await.unwrap(), *expected[0].path);
        assert!(
            paths.len() > 5 && cold.table.verify().await.unwrap().problems.len() == paths.len()
        );
        cold.assert_verified().await;
        assert_eq!(cold.get_head().await.get_files(0..60).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn recent_snapshots_hold_a_bounded_size_of_replaced_tombstones() {
    let mut sizes = Vec::new();
    for cache_size_bytes in [1 << 30, 100 << 10] {
        let options = CatalogOptions { cache_size_bytes, ..CatalogOptions::default() };
        let node = Fixture::with_options(0, options, RETENTION).await.start_node().await;
        node.append(&[-1]).await;
        for start in (0..60_000).step_by(1000) {
            node.delete(&Vec::from_iter(start..start + 1000)).await;
        }
        for _ in 0..4 {
            node.append(&[-1]).await;
        }
        let head_size_bytes = node.get_head().await.get_tombstone_size_bytes();
        sizes.push(node.table.measure_tombstone_bytes() - head_size_bytes);
    }
    assert!(sizes[0] > 4 << 20 && sizes[1] <= 100 << 10, "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn slow_side_object_causes_no_timeout_of_other_requests_in_a_listing() {
    let fixture = Fixture::new().await;
    let (writer, reader) = (fixture.start_node().await, fixture.start_node().await);
    writer.delete(&Vec::from_iter(0..10_000)).await;
    let last_id = writer.delete(&[1]).await.snapshot;
    writer.force_checkpoint(&fixture.options).await;
    let (store, options) = (reader.store.clone(), fixture.options.clone());
    let catalog = vlake_catalog::Catalog::new(reader.environment.clone(), store, None, options);
    let table = catalog.open_table(TABLE).await.unwrap();
    let read_latency = fixture.options.request_timeout * 2;
    reader.store.set_fault_hook(move |request| {
        if request.kind == RequestKind::Get && request.path.ends_with(".change") {
            return Some(Fault::Hold(Box::pin(sleep(read_latency))));
        }
        // A retry starts only when the request is polled after its first attempt.
        let (attempt_count, latency_ms) =
            if request.path.ends_with(&format!("/{last_id}")) { (2, 200) } else { (1, 10) };
        Some(Fault::Hold(Box::pin(async move {
            for _ in 0..attempt_count {
                sleep(Duration::from_millis(latency_ms)).await;
            }
        })))
    });
    let summaries = table.list_snapshots(Some(last_id + 1), 10).await.unwrap();
    assert_eq!(Vec::from_iter(summaries.iter().map(|it| it.snapshot)), [3, 2, 1]);
}
