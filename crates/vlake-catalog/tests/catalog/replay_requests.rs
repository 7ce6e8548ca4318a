//! The store requests of replays, which decide their latency on a slow store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{Catalog, CatalogOptions};
use vlake_core::{Deadline, Environment};
use vlake_storage::{Fault, LimitedStore, RequestKind};

use crate::harness::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Each delete has a side object, and fills a tombstone chunk.
async fn commit_deletes(node: &Node, count: i64) {
    for index in 0..count {
        node.delete(&Vec::from_iter((0..200).map(|id| (index << 32) + id))).await;
        sleep(Duration::from_millis(10)).await;
    }
}

/// Returns the paths whose content `node` reads from now on.
fn record_reads(node: &Node) -> Arc<Mutex<Vec<String>>> {
    let paths = Arc::new(Mutex::new(Vec::new()));
    let hook_paths = paths.clone();
    node.store.set_fault_hook(move |request| {
        hook_paths
            .lock()
            .extend((request.kind == RequestKind::Get).then(|| request.path.to_owned()));
        None
    });
    paths
}

fn count_matches(paths: &Mutex<Vec<String>>, pattern: &str) -> usize {
    std::mem::take(&mut *paths.lock()).iter().filter(|path| path.contains(pattern)).count()
}

#[tokio::test(start_paused = true)]
async fn replay_of_an_earlier_snapshot_reads_no_applied_entry_and_each_chunk_once() {
    let node = Fixture::new().await.start_node().await;
    node.append(&[1]).await;
    commit_deletes(&node, 60).await;
    sleep(Duration::from_secs(1)).await;
    let (paths, head_id) = (record_reads(&node), node.get_head().await.get_id());
    paths.lock().clear();
    node.table.get_snapshot(head_id - 10).await.unwrap();
    assert!(paths.lock().iter().all(|path| !path.contains("/log/")), "{paths:?}");
    assert!(count_matches(&paths, ".tombstones") > 16);
    // An earlier snapshot cannot be replayed from the first one.
    node.table.get_snapshot(head_id - 11).await.unwrap();
    assert_eq!(count_matches(&paths, ".tombstones"), 0);
}

#[tokio::test(start_paused = true)]
async fn garbage_collection_reads_no_tombstone_chunk() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[1]).await;
    commit_deletes(&node, 40).await;
    node.expire_history().await;
    assert!(fixture.list_paths(".tombstones").await.len() > 16);
    let paths = record_reads(&node);
    node.table.collect_garbage().await.unwrap();
    assert!(!paths.lock().is_empty());
    assert_eq!(count_matches(&paths, ".tombstones"), 0);
}

#[tokio::test(start_paused = true)]
async fn node_that_is_behind_loads_the_side_objects_of_its_entries_together() {
    const ENTRY_COUNT: u32 = 24;
    let options = CatalogOptions {
        checkpoint_interval: 1000,
        ..CatalogOptions::default().with_small_thresholds()
    };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let (reader, writer) = (fixture.start_node().await, fixture.start_node().await);
    commit_deletes(&writer, ENTRY_COUNT.into()).await;
    assert_eq!(fixture.list_paths(".change").await.len(), ENTRY_COUNT as usize);
    reader.store.set_fault_hook(|_| Some(Fault::PauseBefore(sleep(ROUND_TRIP).boxed())));
    let started_at = Instant::now();
    assert_eq!(reader.get_head().await.get_id(), u64::from(ENTRY_COUNT) + 1);
    assert!(started_at.elapsed() <= ROUND_TRIP * ENTRY_COUNT / 2, "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn overlapping_probes_of_a_node_that_is_behind_read_a_distant_entry_once() {
    const ENTRY_COUNT: i64 = 20;
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let (reader, writer) = (fixture.start_node().await, fixture.start_node().await);
    for id in 0..ENTRY_COUNT {
        writer.append(&[id]).await;
    }
    let read_count = Arc::new(AtomicUsize::new(0));
    let hook_count = read_count.clone();
    reader.store.set_fault_hook(move |request| {
        let is_counted = request.kind == RequestKind::Get && request.path.ends_with("/15");
        hook_count.fetch_add(is_counted.into(), Ordering::Relaxed);
        Some(Fault::PauseBefore(sleep(ROUND_TRIP).boxed()))
    });
    let read_head = async |index| {
        sleep(ROUND_TRIP / 10 * index).await;
        assert_eq!(reader.get_head().await.get_id(), ENTRY_COUNT as u64 + 1);
    };
    join_all((0..20).map(read_head)).await;
    assert_eq!(read_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn garbage_collection_keeps_few_deletions_in_flight_on_a_congested_store() {
    // With a multiple of its update interval, the limiter would look only while no request is in flight.
    const LATENCY: Duration = Duration::from_millis(230);
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    commit_deletes(&node, 400).await;
    sleep(2 * RETENTION).await;
    let store = Arc::new(LimitedStore::new(node.store.clone(), node.environment.clone()));
    let catalog = Catalog::new(Environment::for_test(1), store, None, fixture.options.clone());
    let table = catalog.open_table(TABLE).await.unwrap();
    let deletion_times = Arc::new(Mutex::new(Vec::new()));
    let hook_times = deletion_times.clone();
    node.store.set_fault_hook(move |request| {
        hook_times.lock().extend((request.kind == RequestKind::Delete).then(Instant::now));
        Some(Fault::PauseBefore(sleep(LATENCY).boxed()))
    });
    table.collect_garbage().await.unwrap();
    let times = deletion_times.lock();
    assert!(times.len() > 300, "{} deletions", times.len());
    let round_trip_count = (times[times.len() - 1] - times[0]).div_duration_f64(LATENCY);
    let mean_count = times.len() as f64 / round_trip_count;
    assert!(mean_count < 16.0, "{mean_count} deletions were in flight");
}

/// An open bug: see journal/bugs/commits/creation-times-out-on-a-congested-store.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "has missed its deadline")]
async fn creation_and_drop_end_within_the_deadline_on_a_congested_store() {
    let node = Fixture::new().await.start_node().await;
    let catalog = &node.catalog;
    let create_table = async |deadline| {
        catalog
            .commit_reserved_creation("other", create_settings(RETENTION), &[], None, deadline)
            .await
            .map(drop)
    };
    create_table(Deadline::NONE).await.unwrap();
    node.store.set_fault_hook(|_| Some(Fault::PauseBefore(sleep(4 * ROUND_TRIP).boxed())));
    let drop_table = catalog.commit_reserved_drop("other", None, &|_| true, Deadline::start_call());
    let result = timeout(Deadline::CALL_TIMEOUT, drop_table).await;
    assert!(matches!(result, Ok(Ok(()))), "the drop has missed its deadline: {result:?}");
    let result = timeout(Deadline::CALL_TIMEOUT, create_table(Deadline::start_call())).await;
    assert!(matches!(result, Ok(Ok(()))), "the creation has missed its deadline: {result:?}");
}
