//! Logs that take longer to load than a probe may.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{Catalog, CatalogOptions, Operation, Table, TableSettings};
use vlake_core::{Environment, ErrorKind, SnapshotId};
use vlake_storage::{Fault, InstrumentedStore, RequestKind};

use crate::harness::*;

/// Exceeds `operation_timeout`.
const READ_DURATION: Duration = Duration::from_secs(45);

fn create_cold_catalog(fixture: &Fixture) -> (Catalog, Arc<InstrumentedStore>) {
    let environment = Environment::for_test(u64::MAX);
    let store = Arc::new(InstrumentedStore::new(fixture.store.clone(), environment.clone()));
    (Catalog::new(environment, store.clone(), None, fixture.options.clone()), store)
}

fn delay_reads(store: &InstrumentedStore, extension: &'static str) {
    store.set_fault_hook(move |request| {
        request.path.ends_with(extension).then(|| Fault::Hold(sleep(READ_DURATION).boxed()))
    });
}

/// Repeats a call with a deadline of 3 s, for up to 5 minutes.
async fn wait_for_fresh_head(catalog: &Catalog) -> SnapshotId {
    let read_head = async || catalog.open_table(TABLE).await?.get_fresh_head().await;
    for _ in 0..100 {
        match timeout(Duration::from_secs(3), read_head()).await {
            Ok(Ok(head)) => return head.get_id(),
            Ok(Err(error)) => assert_eq!(error.kind(), ErrorKind::Unavailable),
            Err(_) => {}
        }
    }
    panic!("the table does not load");
}

#[tokio::test(start_paused = true)]
async fn load_that_outlasts_a_probe_completes_and_delays_no_other_table() {
    let fixture = Fixture::new().await;
    let writer = fixture.start_node().await;
    writer.force_checkpoint(&fixture.options).await;
    writer.catalog.create_table("other", TableSettings::new(4), None).await.unwrap();
    let (catalog, store) = create_cold_catalog(&fixture);
    delay_reads(&store, ".checkpoint");
    let names = timeout(Duration::from_secs(3), catalog.list_known_tables()).await;
    assert_eq!(names.unwrap().unwrap(), [TABLE, "other"]);
    assert_eq!(wait_for_fresh_head(&catalog).await, writer.get_head().await.get_id());
}

#[tokio::test(start_paused = true)]
async fn entry_that_outlasts_a_probe_is_applied() {
    let fixture = Fixture::new().await;
    let (writer, reader) = (fixture.start_node().await, fixture.start_node().await);
    delay_reads(&reader.store, ".change");
    let receipt = writer.delete(&Vec::from_iter(0..1000)).await;
    assert_eq!(wait_for_fresh_head(&reader.catalog).await, receipt.snapshot);
}

#[tokio::test(start_paused = true)]
async fn replay_keeps_its_progress_after_a_failed_read() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let writer = fixture.start_node().await;
    for id in 0..200 {
        writer.delete(&[id]).await;
    }
    let ((catalog, store), read_count) = (create_cold_catalog(&fixture), AtomicUsize::new(0));
    store.set_fault_hook(move |request| {
        (request.kind == RequestKind::Get
            && read_count.fetch_add(1, Ordering::Relaxed) % 150 == 149)
            .then_some(Fault::Fail)
    });
    assert_eq!(wait_for_fresh_head(&catalog).await, 201);
}

#[tokio::test(start_paused = true)]
async fn replays_of_small_snapshots_overlap() {
    check_replays_overlap(Fixture::with_options(0, CatalogOptions::default(), RETENTION).await)
        .await;
}

#[tokio::test(start_paused = true)]
async fn replays_of_snapshots_whose_tombstones_fill_the_cache_overlap() {
    check_replays_overlap(create_fixture_with_many_tombstones().await.0).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_callers_get_their_own_snapshots_from_one_replay_in_any_order() {
    for first_index in [0, 7, 15] {
        let fixture = create_fixture_with_many_tombstones().await.0;
        let (writer, mut expected) = (fixture.start_node().await, Vec::new());
        for id in 0..16 {
            expected.push((writer.delete(&[id]).await.snapshot, 30_001 + id as usize));
        }
        writer.force_checkpoint(&fixture.options).await;
        expected.rotate_left(first_index);
        let (catalog, store) = create_cold_catalog(&fixture);
        let table = catalog.open_table(TABLE).await.unwrap();
        store.set_fault_hook(|_| Some(Fault::Hold(sleep(Duration::from_millis(100)).boxed())));
        let loads =
            futures::future::try_join_all(expected.iter().map(|it| table.get_snapshot(it.0)));
        let snapshots = timeout(Duration::from_secs(1), loads).await.unwrap().unwrap();
        let counts = snapshots.iter().map(|it| (it.get_id(), it.get_tombstone_count()));
        assert_eq!(Vec::from_iter(counts), expected);
    }
}

/// The tombstones have about the size of the cache. Also returns the last snapshot without them.
async fn create_fixture_with_many_tombstones() -> (Fixture, SnapshotId) {
    let options = CatalogOptions { cache_size_bytes: 1 << 20, ..Default::default() };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let writer = fixture.start_node().await;
    let small_id = writer.append(&[0]).await.snapshot;
    writer.delete(&Vec::from_iter(1000..31_000)).await;
    assert_eq!(writer.get_head().await.get_tombstone_count(), 30_000);
    writer.force_checkpoint(&fixture.options).await;
    (fixture, small_id)
}

async fn retire_tombstones(writer: &Node, options: &CatalogOptions) {
    let (head, rows) = (writer.get_head().await, Default::default());
    let retirement = Operation::ResolveTombstones {
        snapshot: head.get_id(),
        file_id_end: head.get_next_file_id(),
        rows,
    };
    writer.table.commit(&head, retirement).await.unwrap();
    writer.force_checkpoint(options).await;
}

async fn check_replays_overlap(fixture: Fixture) {
    const READ_LATENCY: Duration = Duration::from_millis(100);
    let (writer, mut ids) = (fixture.start_node().await, Vec::new());
    for id in 0..24 {
        ids.push(writer.delete(&[id]).await.snapshot);
    }
    writer.force_checkpoint(&fixture.options).await;
    let (catalog, store) = create_cold_catalog(&fixture);
    let table = catalog.open_table(TABLE).await.unwrap();
    table.get_fresh_head().await.unwrap();
    store.set_fault_hook(|_| Some(Fault::Hold(sleep(READ_LATENCY).boxed())));
    ids.reverse();
    let loads = futures::future::try_join_all(ids.iter().map(|&id| table.get_snapshot(id)));
    let snapshots = timeout(20 * READ_LATENCY, loads).await.expect("the replays do not overlap");
    assert_eq!(Vec::from_iter(snapshots.unwrap().iter().map(|it| it.get_id())), ids);
}

#[tokio::test(start_paused = true)]
async fn replays_that_are_larger_than_all_earlier_ones_load_their_tombstones_one_at_a_time() {
    const READ_LATENCY: Duration = Duration::from_millis(100);
    let (fixture, small_id) = create_fixture_with_many_tombstones().await;
    let (writer, mut ids) = (fixture.start_node().await, Vec::new());
    for id in 0..8 {
        ids.push(writer.delete(&[id]).await.snapshot);
        // One replay would serve all snapshots that are within a checkpoint interval.
        writer.force_checkpoint(&fixture.options).await;
    }
    retire_tombstones(&writer, &fixture.options).await;
    let (catalog, store) = create_cold_catalog(&fixture);
    let table = catalog.open_table(TABLE).await.unwrap();
    assert!(table.get_fresh_head().await.unwrap().get_tombstone_count() < 1000);
    table.get_snapshot(small_id).await.unwrap();
    store.set_fault_hook(|_| Some(Fault::Hold(sleep(READ_LATENCY).boxed())));
    let load_snapshot =
        async |&id: &SnapshotId| table.get_snapshot(id).await.map(|_| Instant::now());
    let mut end_times = futures::future::try_join_all(ids.iter().map(load_snapshot)).await.unwrap();
    end_times.sort();
    assert!(
        end_times.is_sorted_by(|earlier, later| *later - *earlier >= READ_LATENCY),
        "{end_times:?}"
    );
}

/// An open bug: see journal/bugs/searches/pinned-searches-of-several-tables-fail.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the replays of 12 tables exceed the search timeout")]
async fn earlier_snapshots_of_several_tables_load_concurrently_within_the_search_timeout() {
    const READ_LATENCY: Duration = Duration::from_millis(250);
    const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
    let options = CatalogOptions { cache_size_bytes: 1 << 20, ..Default::default() };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    let mut snapshots = Vec::new();
    for name in (0..12).map(|index| format!("table{index}")) {
        node.catalog.create_table(&name, create_settings(100 * RETENTION), None).await.unwrap();
        let id = create_snapshot_with_tombstones(&node, &fixture.options, &name, 30_000).await;
        snapshots.push((catalog.open_table(&name).await.unwrap(), id));
    }
    store.set_fault_hook(|_| Some(Fault::Hold(sleep(READ_LATENCY).boxed())));
    for (table, id) in &snapshots {
        timeout(SEARCH_TIMEOUT, table.get_snapshot(*id)).await.unwrap().unwrap();
    }
    // A query node watches its tables, which then release a snapshot after 5 s without a read.
    let _receivers = Vec::from_iter(snapshots.iter().map(|(table, _)| table.watch_head()));
    sleep(Duration::from_secs(10)).await;
    let loads = snapshots.iter().map(|(table, id)| table.get_snapshot(*id));
    let result = timeout(SEARCH_TIMEOUT, futures::future::try_join_all(loads)).await;
    result.expect("the replays of 12 tables exceed the search timeout").unwrap();
}

/// Returns an earlier snapshot with `tombstone_count` tombstones, which the head has retired.
async fn create_snapshot_with_tombstones(
    node: &Node,
    options: &CatalogOptions,
    table_name: &str,
    tombstone_count: i64,
) -> SnapshotId {
    let writer = Node { table: node.catalog.open_table(table_name).await.unwrap(), ..node.clone() };
    writer.append(&[0]).await;
    let id = writer.delete(&Vec::from_iter(1..=tombstone_count)).await.snapshot;
    retire_tombstones(&writer, options).await;
    id
}

#[tokio::test(start_paused = true)]
async fn earlier_snapshots_use_spare_memory_until_it_is_withdrawn() {
    const SPARE_BYTES: usize = 8 << 20;
    let options = CatalogOptions { cache_size_bytes: 1 << 20, ..Default::default() };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    assert_eq!(catalog.offer_spare_memory(SPARE_BYTES), 0);
    let mut snapshots = Vec::new();
    for name in ["a", "b", "c"] {
        node.catalog.create_table(name, create_settings(RETENTION), None).await.unwrap();
        let id = create_snapshot_with_tombstones(&node, &fixture.options, name, 30_000).await;
        let table = catalog.open_table(name).await.unwrap();
        table.get_snapshot(id).await.unwrap();
        assert_eq!(catalog.offer_spare_memory(SPARE_BYTES), SPARE_BYTES);
        snapshots.push((table, id));
    }
    store.set_fault_hook(|_| Some(Fault::Hold(futures::future::pending().boxed())));
    let is_cached =
        |(table, id): &(Table, SnapshotId)| table.get_snapshot(*id).now_or_never().is_some();
    assert_eq!(Vec::from_iter(snapshots.iter().map(is_cached)), [true, true, true]);
    assert_eq!(catalog.offer_spare_memory(0), 0);
    assert_eq!(Vec::from_iter(snapshots.iter().map(is_cached)), [false, false, true]);
}

#[tokio::test(start_paused = true)]
async fn tables_share_the_memory_for_earlier_snapshots_with_many_tombstones() {
    const READ_LATENCY: Duration = Duration::from_millis(100);
    let options = CatalogOptions { cache_size_bytes: 1 << 20, ..Default::default() };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    let mut snapshots = Vec::new();
    for (name, tombstone_count) in [("small", 10), ("a", 30_000), ("b", 30_000), ("c", 30_000)] {
        node.catalog.create_table(name, create_settings(RETENTION), None).await.unwrap();
        let id =
            create_snapshot_with_tombstones(&node, &fixture.options, name, tombstone_count).await;
        snapshots.push((catalog.open_table(name).await.unwrap(), id));
    }
    store.set_fault_hook(|_| Some(Fault::Hold(sleep(READ_LATENCY).boxed())));
    let measure_load = async |(table, id): &(Table, SnapshotId)| {
        let started_at = Instant::now();
        table.get_snapshot(*id).await.unwrap();
        started_at.elapsed()
    };
    for snapshot in &snapshots {
        measure_load(snapshot).await;
    }
    let durations = futures::future::join_all(snapshots.iter().map(measure_load)).await;
    let is_cached = Vec::from_iter(durations.iter().map(Duration::is_zero));
    let cached_large_count = is_cached[1..].iter().filter(|is_cached| **is_cached).count();
    assert!(cached_large_count <= 1, "the cached snapshots exceed cache_size_bytes: {is_cached:?}");
    assert_eq!(is_cached, [true, false, false, true]);
    assert!(durations[1].abs_diff(durations[2]) >= READ_LATENCY, "the replays overlap");
}

#[tokio::test(start_paused = true)]
async fn listing_of_snapshots_reads_large_deletes_one_at_a_time() {
    check_sequential_reads_of_large_deletes(async |table| {
        assert_eq!(table.list_snapshots(None, 8).await.unwrap().len(), 8);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_verifications_read_large_deletes_one_at_a_time() {
    check_sequential_reads_of_large_deletes(async |table| {
        for report in futures::future::join_all([table.verify(), table.verify()]).await {
            assert!(report.unwrap().problems.is_empty());
        }
    })
    .await;
}

async fn check_sequential_reads_of_large_deletes(read_log: impl AsyncFnOnce(&Table)) {
    let fixture = create_fixture_with_small_cache().await;
    let writer = fixture.start_node().await;
    for _ in 0..8 {
        writer.delete(&Vec::from_iter(0..2000)).await;
    }
    let (catalog, store) = create_cold_catalog(&fixture);
    let table = catalog.open_table(TABLE).await.unwrap();
    check_sequential_side_object_reads(&store, read_log(&table)).await;
}

#[tokio::test(start_paused = true)]
async fn first_replays_of_many_tables_read_large_deletes_one_at_a_time() {
    let fixture = create_fixture_with_small_cache().await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    let mut snapshots = Vec::new();
    for name in (0..8).map(|index| format!("table{index}")) {
        node.catalog.create_table(&name, create_settings(RETENTION), None).await.unwrap();
        let writer = Node { table: node.catalog.open_table(&name).await.unwrap(), ..node.clone() };
        writer.append(&[0]).await;
        let id = writer.delete(&Vec::from_iter(1..2000)).await.snapshot;
        retire_tombstones(&writer, &fixture.options).await;
        snapshots.push((catalog.open_table(&name).await.unwrap(), id));
    }
    let replays = snapshots.iter().map(|(table, id)| table.get_snapshot(*id));
    let replays = futures::future::try_join_all(replays).map(Result::unwrap);
    check_sequential_side_object_reads(&store, replays).await;
}

#[tokio::test(start_paused = true)]
async fn listings_and_verifications_of_many_tables_read_large_deletes_one_at_a_time() {
    let fixture = create_fixture_with_small_cache().await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    let mut tables = Vec::new();
    for name in (0..4).map(|index| format!("table{index}")) {
        node.catalog.create_table(&name, create_settings(RETENTION), None).await.unwrap();
        let writer = Node { table: node.catalog.open_table(&name).await.unwrap(), ..node.clone() };
        writer.append(&[0]).await;
        writer.delete(&Vec::from_iter(1..2000)).await;
        retire_tombstones(&writer, &fixture.options).await;
        tables.push(catalog.open_table(&name).await.unwrap());
    }
    let inspections = tables.iter().map(async |table| {
        let (snapshots, report) = tokio::join!(table.list_snapshots(None, 1000), table.verify());
        assert_eq!(snapshots.unwrap().last().unwrap().operations, ["create_table"]);
        assert!(report.unwrap().problems.is_empty());
    });
    check_sequential_side_object_reads(&store, futures::future::join_all(inspections)).await;
}

#[tokio::test(start_paused = true)]
async fn stalled_listing_of_large_deletes_blocks_no_replay_and_no_inspection_of_a_small_table() {
    let fixture = create_fixture_with_small_cache().await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    let mut snapshots = Vec::new();
    for (name, tombstone_count) in [("stalled", 2000), ("large", 2000), ("small", 1)] {
        node.catalog.create_table(name, create_settings(RETENTION), None).await.unwrap();
        let id =
            create_snapshot_with_tombstones(&node, &fixture.options, name, tombstone_count).await;
        snapshots.push((catalog.open_table(name).await.unwrap(), id));
    }
    store.set_fault_hook(|request| {
        let is_stalled = request.path.starts_with("stalled/") && request.path.ends_with(".change");
        (is_stalled && request.kind == RequestKind::Get)
            .then(|| Fault::Hold(futures::future::pending().boxed()))
    });
    let other_calls = async {
        sleep(Duration::from_millis(100)).await;
        snapshots[1].0.get_snapshot(snapshots[1].1).await.unwrap();
        snapshots[2].0.list_snapshots(None, 1000).await.unwrap();
    };
    tokio::select! {
        result = snapshots[0].0.list_snapshots(None, 1000) => panic!("the listing returned {result:?}"),
        result = timeout(Duration::from_secs(1), other_calls) => result.unwrap(),
    }
}

/// An open bug: see journal/bugs/maintenance/many-listings-delay-listing-of-other-table.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the listing waits for those of the other table")]
async fn many_long_listings_do_not_block_the_listing_of_another_table() {
    let fixture = create_fixture_with_small_cache().await;
    let node = fixture.start_node().await;
    for _ in 0..20 {
        node.delete(&Vec::from_iter(1..2000)).await;
    }
    node.catalog.create_table("other", create_settings(RETENTION), None).await.unwrap();
    create_snapshot_with_tombstones(&node, &fixture.options, "other", 2000).await;
    let (catalog, store) = create_cold_catalog(&fixture);
    let table = catalog.open_table(TABLE).await.unwrap();
    let other_table = catalog.open_table("other").await.unwrap();
    store.set_fault_hook(|request| {
        (request.kind == RequestKind::Get && request.path.ends_with(".change"))
            .then(|| Fault::Hold(sleep(Duration::from_millis(100)).boxed()))
    });
    let listings = futures::future::try_join_all((0..20).map(|_| table.list_snapshots(None, 1000)));
    let other_listing = async {
        sleep(Duration::from_millis(500)).await;
        let listing = timeout(Duration::from_secs(3), other_table.list_snapshots(None, 1000));
        listing.await.expect("the listing waits for those of the other table")
    };
    futures::future::try_join(listings, other_listing).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn long_verification_or_listing_does_not_block_the_listing_of_another_table() {
    const READ_LATENCY: Duration = Duration::from_millis(100);
    let fixture = create_fixture_with_small_cache().await;
    let node = fixture.start_node().await;
    for _ in 0..60 {
        node.delete(&Vec::from_iter(1..2000)).await;
    }
    node.catalog.create_table("other", create_settings(RETENTION), None).await.unwrap();
    create_snapshot_with_tombstones(&node, &fixture.options, "other", 2000).await;
    let (catalog, store) = create_cold_catalog(&fixture);
    let table = catalog.open_table(TABLE).await.unwrap();
    let other_table = catalog.open_table("other").await.unwrap();
    for is_verification in [true, false] {
        let inspection = async {
            match is_verification {
                true => assert!(table.verify().await.unwrap().problems.is_empty()),
                false => assert!(table.list_snapshots(None, 1000).await.unwrap().len() > 60),
            }
        };
        let other_listing = async {
            sleep(5 * READ_LATENCY).await;
            let listing = timeout(10 * READ_LATENCY, other_table.list_snapshots(None, 1000));
            listing.await.expect("the listing waits for the other table").unwrap();
        };
        let calls = futures::future::join(inspection, other_listing);
        check_sequential_side_object_reads(&store, calls).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_opening_or_listing_delays_that_of_another_large_table_only_for_seconds() {
    for is_listing in [false, true] {
        let fixture = create_fixture_with_small_cache().await;
        let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
        for name in ["stalled", "large"] {
            let table = node.catalog.create_table(name, create_settings(RETENTION), None).await;
            Node { table: table.unwrap(), ..node.clone() }.delete(&Vec::from_iter(1..2000)).await;
            if is_listing {
                catalog.open_table(name).await.unwrap();
            }
        }
        store.set_fault_hook(|request| {
            let is_stalled =
                request.path.starts_with("stalled/") && request.path.ends_with(".change");
            (is_stalled && request.kind == RequestKind::Get)
                .then(|| Fault::Hold(futures::future::pending().boxed()))
        });
        let read_table =
            async |name| catalog.open_table(name).await?.list_snapshots(None, 10).await;
        let read_other_table = async {
            sleep(Duration::from_millis(100)).await;
            timeout(Duration::from_millis(2900), read_table("large")).await
        };
        tokio::select! {
            result = read_table("stalled") => panic!("the stalled call returned {result:?}"),
            result = read_other_table => assert_eq!(result.unwrap().unwrap().len(), 2),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn opening_of_many_tables_reads_large_deletes_one_at_a_time() {
    let fixture = create_fixture_with_small_cache().await;
    let (node, (catalog, store)) = (fixture.start_node().await, create_cold_catalog(&fixture));
    let names = Vec::from_iter((0..8).map(|index| format!("table{index}")));
    for name in &names {
        node.catalog.create_table(name, create_settings(RETENTION), None).await.unwrap();
        let writer = Node { table: node.catalog.open_table(name).await.unwrap(), ..node.clone() };
        writer.append(&[0]).await;
        writer.delete(&Vec::from_iter(1..2000)).await;
    }
    let opens = futures::future::try_join_all(names.iter().map(|name| catalog.open_table(name)));
    check_sequential_side_object_reads(&store, opens.map(Result::unwrap)).await;
}

async fn create_fixture_with_small_cache() -> Fixture {
    let options = CatalogOptions {
        cache_size_bytes: 16 << 10,
        max_inline_size_bytes: 1 << 10,
        ..Default::default()
    };
    Fixture::with_options(0, options, RETENTION).await
}

async fn check_sequential_side_object_reads(store: &InstrumentedStore, operation: impl Future) {
    const READ_LATENCY: Duration = Duration::from_millis(100);
    let (sender, start_times) = std::sync::mpsc::channel();
    store.set_fault_hook(move |request| {
        (request.kind == RequestKind::Get && request.path.ends_with(".change")).then(|| {
            sender.send(Instant::now()).unwrap();
            Fault::Hold(sleep(READ_LATENCY).boxed())
        })
    });
    operation.await;
    let times = Vec::from_iter(start_times.try_iter());
    assert!(times.len() >= 8);
    assert!(
        times.is_sorted_by(|earlier, later| *later - *earlier >= READ_LATENCY),
        "the reads overlap"
    );
}
