//! Logs with lost entries, and logs that mix the entries of two copies of a store.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep};
use vlake_catalog::{Catalog, CatalogOptions, Operation};
use vlake_cluster::Role;
use vlake_core::{Deadline, ErrorKind};
use vlake_storage::{Fault, LatencyProfile, RequestKind, Store};

use crate::harness::*;

pub fn format_entry_path(id: u64) -> String {
    format!("{TABLE}/log/0/{:03}/{id}", id / 1000)
}

#[tokio::test(start_paused = true)]
async fn verify_reports_every_gap_in_the_log() {
    // Near the head, among the expired entries, and at the end of the log.
    for (entry_count, lost_ids) in [(7, 3..=5), (8, 3..=5), (100, 2..=2), (100, 9..=70), (6, 5..=6)]
    {
        let fixture = Fixture::new().await;
        let warm = fixture.start_node().await;
        while warm.get_head().await.get_id() < entry_count {
            warm.delete(&[1]).await;
        }
        if entry_count == 100 {
            warm.expire_history().await;
        }
        for id in lost_ids.clone() {
            fixture.store.delete(&format_entry_path(id)).await.unwrap();
        }
        let mut tables = vec![warm.table];
        if *lost_ids.end() < entry_count {
            tables.push(fixture.create_catalog().open_log(TABLE).await.unwrap());
        }
        let (first, last) = lost_ids.into_inner();
        let expected = format!("gap from entry {first} ({}) to {last}", format_entry_path(first));
        for table in tables {
            let problems = table.verify().await.unwrap().problems;
            assert!(problems.iter().any(|it| it.contains(&expected)), "{expected}: {problems:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn entry_from_a_diverged_copy_of_the_store_is_not_applied() {
    let (live, copy) = (Fixture::new().await, Fixture::new().await);
    let (live_node, copy_node) = (live.start_node().await, copy.start_node().await);
    live_node.append(&[1]).await;
    live_node.delete(&[2]).await;
    // The fixtures have the same seeds, so this node draws other nonces.
    copy.start_node().await.append(&[2]).await;
    let path = format_entry_path(3);
    copy.store.put(&path, live.store.get(&path).await.unwrap()).await.unwrap();
    assert_eq!(get_error_kind(copy_node.table.get_fresh_head().await), Some(ErrorKind::Corrupt));
    let problems = copy_node.table.verify().await.unwrap().problems;
    assert!(problems[0].contains("different copies of the store"), "{problems:?}");
}

pub async fn create_log(entry_count: u64) -> (Fixture, Node) {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let node = fixture.start_node().await;
    for _ in 1..entry_count {
        node.delete(&[1]).await;
    }
    (fixture, node)
}

pub async fn commit_delete(node: &Node) -> Option<ErrorKind> {
    get_error_kind(node.commit(Operation::Delete { ids: create_ids([1]) }).await)
}

#[tokio::test(start_paused = true)]
async fn starting_node_takes_no_gap_for_the_end_of_the_log() {
    let (fixture, _) = create_log(100).await;
    for lost_ids in (1..100).map(|id| id..id + 1).chain([9..99, 2..100, 60..90]) {
        let mut entries = Vec::new();
        for path in lost_ids.clone().map(format_entry_path) {
            entries.push((fixture.store.get(&path).await.unwrap(), path.clone()));
            fixture.store.delete(&path).await.unwrap();
        }
        let catalog = fixture.create_catalog();
        let error_kind = get_error_kind(catalog.open_table(TABLE).await);
        assert_eq!(error_kind, Some(ErrorKind::Corrupt), "{lost_ids:?}");
        for (content, path) in entries {
            fixture.store.put(&path, content).await.unwrap();
        }
        let head = catalog.open_table(TABLE).await.unwrap().get_fresh_head().await;
        assert_eq!(head.unwrap().get_id(), 100);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_is_behind_a_lost_entry_neither_answers_nor_fills_the_gap() {
    for lost_id in 6..40 {
        let (fixture, behind) = create_log(5).await;
        let writer = fixture.start_node().await;
        while writer.delete(&[1]).await.snapshot < 40 {}
        fixture.store.delete(&format_entry_path(lost_id)).await.unwrap();
        assert!(commit_delete(&behind).await.is_some(), "{lost_id}");
        assert!(!fixture.contains(&format_entry_path(lost_id)).await);
        let error_kind = get_error_kind(behind.table.get_fresh_head().await);
        assert_eq!(error_kind, Some(ErrorKind::Corrupt), "{lost_id}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_refuses_a_table_that_was_restored_under_it() {
    // The restored log is shorter than the node's, or has since grown as long or past a checkpoint.
    for (entry_count, latency_ms) in [(5, 0), (5, 30), (10, 0), (11, 0), (300, 0)] {
        let (fixture, node) = create_log(10).await;
        let latency = Duration::from_millis(latency_ms);
        node.store.set_fault_hook(move |_| Some(Fault::PauseBefore(sleep(latency).boxed())));
        for id in 6..=10 {
            fixture.store.delete(&format_entry_path(id)).await.unwrap();
        }
        let restarted = fixture.start_node().await;
        while restarted.get_head().await.get_id() < entry_count {
            restarted.delete(&[2]).await;
        }
        sleep(Duration::from_secs(1)).await;
        let entries = fixture.list_paths("/log/").await;
        assert_eq!(commit_delete(&node).await, Some(ErrorKind::Corrupt));
        if latency.is_zero() {
            assert_eq!(fixture.list_paths("/log/").await, entries);
        }
        let error = node.table.get_fresh_head().await.unwrap_err();
        assert!(error.to_string().contains("restart all nodes"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_table_under_another_name_does_not_open() {
    for file_count in [0, 1, 40] {
        let fixture = Fixture::new().await;
        let node = fixture.start_node().await;
        for id in 0..file_count {
            node.append(&[id]).await;
        }
        sleep(Duration::from_secs(1)).await;
        for path in fixture.list_paths("").await {
            let content = fixture.store.get(&path).await.unwrap();
            fixture.store.put(&path.replacen(TABLE, "copy", 1), content).await.unwrap();
        }
        let error = node.catalog.open_table("copy").await.err().unwrap();
        assert!(error.to_string().contains("is a copy of table \"media\""), "{error}");
        assert!(node.catalog.open_log("copy").await.unwrap().collect_garbage().await.is_err());
        assert_eq!(node.read_ids().await.len() as i64, file_count);
    }
}

#[tokio::test(start_paused = true)]
async fn catalog_object_with_the_content_of_another_one_is_damaged() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for id in 0..60 {
        node.append(&[id, id + 100]).await;
        node.delete(&[id]).await;
        if id % 20 == 10 {
            node.rebuild().await;
        }
    }
    sleep(Duration::from_secs(1)).await;
    node.assert_verified().await;
    for extension in [".deletions", ".keys", ".tombstones", ".checkpoint"] {
        let paths = fixture.list_paths(extension).await;
        let [.., other, path] = &paths[..] else { panic!("{extension} has {paths:?}") };
        let content = fixture.store.get(path).await.unwrap();
        fixture.store.put(path, fixture.store.get(other).await.unwrap()).await.unwrap();
        let problems = node.table.verify().await.unwrap().problems;
        let is_reported = |it: &String| it.contains(path) && it.contains("another path");
        assert!(problems.iter().any(is_reported), "{path}: {problems:?}");
        fixture.store.put(path, content).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_is_behind_two_lost_entries_does_not_answer() {
    let (fixture, behind) = create_log(5).await;
    let writer = fixture.start_node().await;
    while writer.delete(&[1]).await.snapshot < 10 {}
    for id in [6, 7] {
        fixture.store.delete(&format_entry_path(id)).await.unwrap();
    }
    if let Ok(head) = behind.table.get_fresh_head().await {
        panic!("the node answers on snapshot {}", head.get_id());
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_is_behind_a_long_gap_on_a_slow_store_neither_answers_nor_fills_it() {
    check_long_gaps(true).await;
}

#[tokio::test(start_paused = true)]
async fn long_gap_is_detected_on_a_store_whose_listings_have_no_offset() {
    check_long_gaps(false).await;
}

#[tokio::test(start_paused = true)]
async fn gap_check_does_not_read_the_whole_log_on_a_store_whose_listings_have_no_offset() {
    let (fixture, node) = create_log(4200).await;
    fixture.store.disable_listing_offsets(Duration::from_millis(1));
    sleep(Duration::from_secs(6)).await;
    Deadline::start_call().run_operation("probe", node.table.get_fresh_head()).await.unwrap();
    sleep(Duration::from_secs(6)).await;
    assert_eq!(Deadline::start_call().wait_for(commit_delete(&node)).await, Some(None));
}

async fn check_long_gaps(has_listing_offsets: bool) {
    // The last entry has a longer name than the head, or is in a later directory.
    for (head_id, lost_ids) in [
        (5, 6..10),
        (98, 99..103),
        (120, 121..140),
        (120, 122..140),
        (995, 996..1001),
        (999, 1000..1004),
    ] {
        let (fixture, behind) = create_log(head_id).await;
        if !has_listing_offsets {
            fixture.store.disable_listing_offsets(Duration::ZERO);
        }
        behind.store.set_latency(Some(LatencyProfile::S3));
        let (first_lost_id, last_id) =
            (lost_ids.start.max(behind.get_head().await.get_id() + 1), lost_ids.end);
        let writer = fixture.start_node().await;
        while writer.delete(&[1]).await.snapshot < last_id {}
        for id in first_lost_id..last_id {
            fixture.store.delete(&format_entry_path(id)).await.unwrap();
        }
        sleep(Duration::from_secs(6)).await;
        assert!(commit_delete(&behind).await.is_some(), "{head_id}");
        assert!(!fixture.contains(&format_entry_path(first_lost_id)).await);
        let error_kind = get_error_kind(behind.table.get_fresh_head().await);
        assert_eq!(error_kind, Some(ErrorKind::Corrupt), "{head_id}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_does_not_answer_before_an_entry_that_a_peer_has_announced() {
    let fixture = Fixture::new().await;
    let writer = fixture.start_member(&[Role::Ingest]).await;
    let reader = fixture.start_member(&[Role::Query]).await;
    reader.store.set_fault_hook(|_| Some(Fault::Fail));
    // The announcement lacks the side object of this delete.
    let path = format_entry_path(writer.delete(&Vec::from_iter(0..10_000)).await.snapshot);
    sleep(Duration::from_millis(100)).await;
    let content = fixture.store.get(&path).await.unwrap();
    fixture.store.delete(&path).await.unwrap();
    reader.store.set_fault_hook(|_| None);
    assert_eq!(get_error_kind(reader.table.get_fresh_head().await), Some(ErrorKind::Corrupt));
    fixture.store.put(&path, content).await.unwrap();
    assert_eq!(reader.get_head().await.get_id(), 2);
}

#[tokio::test(start_paused = true)]
async fn read_error_of_one_log_hides_no_table_from_background_work() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    for name in ["broken", "other"] {
        fixture
            .create_catalog()
            .create_table(name, create_settings(RETENTION), None)
            .await
            .unwrap();
    }
    node.store.set_fault_hook(|it| it.path.starts_with("broken/").then_some(Fault::Fail));
    assert_eq!(node.catalog.list_known_tables().await.unwrap(), ["broken", TABLE, "other"]);
    assert_eq!(node.catalog.list_tables().await.unwrap(), ["broken", TABLE, "other"]);
    node.store.set_fault_hook(|_| Some(Fault::Fail));
    assert_eq!(get_error_kind(node.catalog.list_tables().await), Some(ErrorKind::Unavailable));
}

/// On MinIO, the miss of that record takes a listing.
#[tokio::test(start_paused = true)]
async fn table_opens_if_the_miss_of_its_backup_record_exceeds_the_request_timeout() {
    let node = Fixture::new().await.start_node().await;
    node.store.declare_blocking_reads();
    node.store.set_fault_hook(|request| {
        let pause = Fault::PauseBefore(Box::pin(sleep(Duration::from_millis(2200))));
        request.path.ends_with("/backup-record").then_some(pause)
    });
    let (environment, options) = (node.environment.clone(), CatalogOptions::default());
    let catalog = Catalog::new(environment, node.store.clone(), None, options);
    let started_at = Instant::now();
    catalog.open_table(TABLE).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn table_opens_if_entries_and_side_objects_before_its_checkpoint_are_unreadable() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    node.delete(&Vec::from_iter(0..10_000)).await;
    let side_object_paths = fixture.list_paths(".change").await;
    node.force_checkpoint(&fixture.options).await;
    let entry_paths = Vec::from_iter((2..=node.get_head().await.get_id()).map(format_entry_path));
    node.force_checkpoint(&fixture.options).await;
    let count_failed_reads = async |paths: &[String], is_stalled: bool| {
        let (paths, (sender, failed_reads)) = (paths.to_vec(), std::sync::mpsc::channel());
        node.store.set_fault_hook(move |request| {
            let is_unreadable = paths.iter().any(|path| path == request.path);
            (request.kind == RequestKind::Get && is_unreadable).then(|| {
                sender.send(()).unwrap();
                if is_stalled { Fault::Hold(std::future::pending().boxed()) } else { Fault::Fail }
            })
        });
        let (environment, options) = (node.environment.clone(), fixture.options.clone());
        let catalog = Catalog::new(environment, node.store.clone(), None, options);
        let table = catalog.open_table(TABLE).await.unwrap();
        assert!(Node { table, ..node.clone() }.read_ids().await.is_empty());
        node.store.set_fault_hook(|_| None);
        failed_reads.try_iter().count()
    };
    for paths in [&entry_paths, &side_object_paths] {
        for is_stalled in [false, true] {
            assert_eq!(count_failed_reads(paths, is_stalled).await, 0);
        }
    }
}

/// A table whose ids `0..100 * chunk_count` are deleted, in that many tombstone chunks.
async fn create_tombstone_chunks(chunk_count: i64) -> (Fixture, Node) {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1, 199, 5000]).await;
    for start in (0..chunk_count).map(|index| index * 100) {
        node.delete(&Vec::from_iter(start..start + 100)).await;
    }
    for _ in 0..3 {
        node.force_checkpoint(&fixture.options).await;
    }
    // No replay can take the place of a chunk once the side objects are deleted.
    node.expire_history().await;
    assert_eq!(fixture.list_paths(".tombstones").await.len(), chunk_count as usize);
    (fixture, node)
}

async fn flip_bit(fixture: &Fixture, path: &str) {
    let mut content = fixture.store.get(path).await.unwrap().to_vec();
    content[20] ^= 1;
    fixture.store.put(path, content.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn checkpoints_find_and_replace_any_damaged_tombstone_chunk() {
    for index in 0..3 {
        let (fixture, node) = create_tombstone_chunks(3).await;
        flip_bit(&fixture, &fixture.list_paths(".tombstones").await[index]).await;
        for _ in 0..3 {
            node.force_checkpoint(&fixture.options).await;
        }
        assert_eq!(fixture.start_node().await.read_ids().await, [5000]);
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_tombstone_chunk_is_replaced_after_verify() {
    for index in 0..3 {
        let (fixture, node) = create_tombstone_chunks(3).await;
        let path = fixture.list_paths(".tombstones").await.remove(index);
        flip_bit(&fixture, &path).await;
        let damaged_paths = node.table.verify().await.unwrap().damaged_paths;
        assert!(damaged_paths.contains(&*path));
        node.table.replace_damaged_roots(&damaged_paths).await.unwrap();
        assert_eq!(fixture.start_node().await.read_ids().await, [5000]);
        node.expire_history().await;
        node.assert_verified().await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_node_notices_the_loss_of_an_entry_that_is_two_seconds_old() {
    let fixture =
        Fixture::with_options(0, CatalogOptions::default(), Duration::from_secs(86_400)).await;
    let node = fixture.start_node().await;
    for id in 0..20 {
        node.append(&[id]).await;
        sleep(Duration::from_millis(300)).await;
    }
    let snapshot = node.delete(&[1]).await.snapshot;
    sleep(Duration::from_secs(2)).await;
    let markers = fixture.list_paths(&format!("/markers/{snapshot}-")).await;
    assert!(markers.len() == 1 && fixture.list_paths(".head").await.len() <= 2, "{markers:?}");
    fixture.store.delete(&format!("{TABLE}/log/0/000/{snapshot}")).await.unwrap();
    let read_head =
        async || fixture.create_catalog().open_table(TABLE).await?.get_fresh_head().await;
    assert_eq!(get_error_kind(read_head().await), Some(ErrorKind::Corrupt));

    // A copy has another write token, and may lack the newest commits.
    let token_path = format!("{TABLE}/write-token");
    fixture.store.put(&token_path, fixture.store.get(&token_path).await.unwrap()).await.unwrap();
    assert_eq!(read_head().await.unwrap().get_id(), snapshot - 1);
}
