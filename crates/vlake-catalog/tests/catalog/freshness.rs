//! Freshness probes and announcements.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::{join, join_all, pending};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep};
use vlake_catalog::CatalogOptions;
use vlake_cluster::{Partition, Role};
use vlake_core::ErrorKind;
use vlake_storage::{Fault, LatencyProfile, Request, RequestKind};

use crate::harness::*;

fn is_log_read(request: &Request<'_>) -> bool {
    request.kind == RequestKind::Get && request.path.contains("/log/")
}

fn count_reads(node: &Node) -> u64 {
    node.store.get_totals(RequestKind::Get).request_count
}

/// Starts `batch_size` queries in each of 1,000 milliseconds.
async fn run_queries(node: &Node, batch_size: u64) {
    let query = async |index: u64| {
        sleep(Duration::from_millis(index / batch_size)).await;
        node.get_head().await;
    };
    join_all((0..1000 * batch_size).map(query)).await;
}

#[tokio::test(start_paused = true)]
async fn query_does_not_use_a_probe_that_started_before_it_arrived() {
    let fixture = Fixture::new().await;
    let (reader, writer) = (fixture.start_node().await, fixture.start_node().await);
    let delay = Fault::PauseAfter(sleep(Duration::from_millis(2)).boxed());
    let mut injection = reader.inject_once(is_log_read, delay);
    let later_query = async {
        injection.wait_until_triggered().await;
        writer.append(&[1]).await;
        reader.get_head().await.get_id()
    };
    assert_eq!(join(reader.get_head(), later_query).await.1, 2);
}

#[tokio::test(start_paused = true)]
async fn probe_rate_does_not_grow_with_the_query_rate() {
    let node = Fixture::new().await.start_node().await;
    node.store.set_latency(Some(LatencyProfile::S3));
    for batch_size in [1, 20] {
        let read_count = count_reads(&node);
        run_queries(&node, batch_size).await;
        assert!((100..=230).contains(&(count_reads(&node) - read_count)));
    }
}

#[tokio::test(start_paused = true)]
async fn probe_that_hangs_or_fails_is_repeated() {
    let fixture = Fixture::new().await;
    for fault in [Fault::PauseBefore(pending().boxed()), Fault::Fail] {
        let node = fixture.start_node().await;
        let (injection, started_at) = (node.inject_once(is_log_read, fault), Instant::now());
        node.get_head().await;
        assert!(injection.is_triggered());
        assert!(started_at.elapsed() < 2 * fixture.options.probe_hedge_delay);
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_reach_the_store_refuses_instead_of_serving_its_cached_head() {
    let node = Fixture::new().await.start_node().await;
    for create_fault in [|| Fault::Fail, || Fault::PauseBefore(pending().boxed())] {
        node.store.set_fault_hook(move |_| Some(create_fault()));
        let started_at = Instant::now();
        assert_eq!(get_error_kind(node.table.get_fresh_head().await), Some(ErrorKind::Unavailable));
        assert!(started_at.elapsed() < Duration::from_secs(3));
        node.store.clear_fault_hook();
        node.get_head().await;
    }
}

#[tokio::test(start_paused = true)]
async fn probes_back_off_during_a_stall_of_the_store_and_succeed_soon_after_it() {
    let node = Fixture::new().await.start_node().await;
    let probe_count = Arc::new(AtomicUsize::new(0));
    let counter = probe_count.clone();
    node.store.set_fault_hook(move |request| {
        let is_probe = is_log_read(&request) && request.path.ends_with("/2");
        counter.fetch_add(is_probe.into(), Ordering::Relaxed);
        Some(Fault::PauseBefore(pending().boxed()))
    });
    let started_at = Instant::now();
    while started_at.elapsed() < Duration::from_secs(20) {
        assert_eq!(get_error_kind(node.table.get_fresh_head().await), Some(ErrorKind::Unavailable));
    }
    let probe_count = probe_count.load(Ordering::Relaxed);
    assert!(probe_count <= 60, "{probe_count} probes in {:?}", started_at.elapsed());
    node.store.clear_fault_hook();
    let started_at = Instant::now();
    node.get_head().await;
    assert!(started_at.elapsed() < Duration::from_millis(600));
}

#[tokio::test(start_paused = true)]
async fn announcements_move_the_head_without_a_read_and_a_poll_covers_lost_ones() {
    let fixture = Fixture::new().await;
    let writer = fixture.start_member(&[Role::Ingest]).await;
    let watcher = fixture.start_member(&[Role::Query]).await;
    let (mut heads, read_count) = (watcher.table.watch_head(), count_reads(&watcher));
    writer.append(&[1]).await;
    heads.changed().await.unwrap();
    assert_eq!(count_reads(&watcher), read_count);

    let partition = Partition { blocks_incoming: true, blocks_outgoing: true };
    watcher.cluster.as_ref().unwrap().set_partition(partition);
    writer.append(&[2]).await;
    heads.changed().await.unwrap();
    assert_eq!(heads.borrow().as_ref().unwrap().get_id(), 3);
}

#[tokio::test(start_paused = true)]
async fn few_nodes_of_a_large_cluster_probe_the_store_and_all_stay_fresh() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..16).map(|_| fixture.start_member(&[Role::Query]))).await;
    let silent_writer = fixture.start_node().await;
    sleep(Duration::from_secs(6)).await;
    nodes.iter().for_each(|node| node.store.set_latency(Some(LatencyProfile::S3)));
    join_all(nodes.iter().map(|node| run_queries(node, 1))).await;
    assert_eq!(nodes.iter().filter(|node| count_reads(node) > 50).count(), 4);

    let partition = Partition { blocks_incoming: true, blocks_outgoing: true };
    for node in nodes.iter().take(12) {
        let id = silent_writer.append(&[1]).await.snapshot;
        for head in join_all(nodes.iter().map(Node::get_head)).await {
            assert_eq!(head.get_id(), id);
        }
        node.cluster.as_ref().unwrap().set_partition(partition);
    }
}

/// The p99 of the time that the queries of `node_count` nodes wait for their probes, on a store with
/// the latency of S3, and beside an append in each 300 ms.
async fn measure_probe_p99(node_count: usize) -> Duration {
    const DURATION: Duration = Duration::from_secs(20);
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..node_count).map(|_| fixture.start_member(&[Role::Query]))).await;
    let writer = fixture.start_member(&[Role::Ingest]).await;
    sleep(Duration::from_secs(6)).await;
    nodes.iter().chain([&writer]).for_each(|it| it.store.set_latency(Some(LatencyProfile::S3)));
    let append_rows = async {
        for id in 0.. {
            join(sleep(Duration::from_millis(300)), writer.append(&[id])).await;
        }
    };
    let time_query = async |index: usize| {
        let started_at = Instant::now();
        nodes[index % node_count].get_head().await;
        started_at.elapsed()
    };
    let ticks = stream::iter(0..DURATION.as_millis() as usize / 4);
    let queries = ticks.then(async |_| sleep(Duration::from_millis(3)).await);
    let queries = queries.map(|()| join_all((0..node_count).map(time_query)));
    let mut durations = tokio::select! {
        durations = queries.buffer_unordered(1000).concat() => durations,
        () = append_rows => unreachable!("the appends do not end"),
    };
    durations.sort();
    durations[durations.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn probe_that_finds_an_entry_lets_the_next_probes_ask_for_the_one_behind_it() {
    for (node_count, max_p99_ms) in [(2, 43), (12, 38)] {
        let p99 = measure_probe_p99(node_count).await;
        assert!(p99 <= Duration::from_millis(max_p99_ms), "{node_count} nodes: {p99:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_checks_of_the_head_entry_delay_no_query_of_a_busy_table() {
    const CHECK_DELAY: Duration = Duration::from_millis(100);
    let node = Fixture::new().await.start_node().await;
    let check_count = Arc::new(AtomicUsize::new(0));
    let counter = check_count.clone();
    node.store.set_fault_hook(move |request| {
        let is_check = request.kind == RequestKind::Head && request.path.ends_with("/1");
        counter.fetch_add(is_check.into(), Ordering::Relaxed);
        let delay = if is_check { CHECK_DELAY } else { Duration::from_millis(10) };
        Some(Fault::PauseAfter(sleep(delay).boxed()))
    });
    run_queries(&node, 1).await;
    let earlier_count = check_count.load(Ordering::Relaxed);
    let time_query = async |index| {
        sleep(Duration::from_millis(index)).await;
        let started_at = Instant::now();
        node.get_head().await;
        started_at.elapsed()
    };
    let max_wait = join_all((0..5000).map(time_query)).await.into_iter().max().unwrap();
    assert!(max_wait < CHECK_DELAY / 2, "{max_wait:?}");
    assert!(check_count.load(Ordering::Relaxed) - earlier_count >= 5);
}

#[tokio::test(start_paused = true)]
async fn probes_and_commits_do_not_starve_each_other_on_a_store_whose_reads_block_writes() {
    check_probes_beside_commits(true).await;
}

/// An open bug: see journal/bugs/s3-servers/searches-pause-during-commits-on-minio.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is delayed")]
async fn probes_and_commits_do_not_delay_each_other_on_a_store_whose_reads_block_writes() {
    check_probes_beside_commits(false).await;
}

/// As on MinIO, a read holds a shared lock on its key, even an absent one, and a put that meets one
/// tries again after 250 ms. A put needs the lock only after its upload.
async fn check_probes_beside_commits(allows_pauses: bool) {
    for read_time in [20, 300].map(Duration::from_millis) {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
        let nodes = join_all((0..8).map(|_| fixture.start_member(&[Role::Query]))).await;
        let writer = fixture.start_member(&[Role::Ingest]).await;
        sleep(Duration::from_secs(6)).await;
        let locks = Arc::new(Mutex::new(BTreeMap::<String, Arc<RwLock<()>>>::new()));
        let conflict_count = Arc::new(AtomicUsize::new(0));
        for node in nodes.iter().chain([&writer]) {
            node.store.declare_blocking_reads();
            let (locks, conflict_count) = (locks.clone(), conflict_count.clone());
            node.store.set_fault_hook(move |request| {
                let lock = locks.lock().entry(request.path.to_owned()).or_default().clone();
                let (kind, conflict_count) = (request.kind, conflict_count.clone());
                let hold_lock = async move {
                    let is_read = matches!(kind, RequestKind::Get | RequestKind::Head);
                    let guard = is_read.then(|| lock.try_read());
                    sleep(read_time).await;
                    drop(guard);
                    if kind == RequestKind::PutIfAbsent {
                        // An upload takes longer than a read.
                        sleep(read_time / 4).await;
                        while lock.try_write().is_err() {
                            conflict_count.fetch_add(1, Ordering::Relaxed);
                            sleep(Duration::from_millis(250)).await;
                        }
                    }
                };
                request.path.contains("/log/").then(|| Fault::PauseBefore(hold_lock.boxed()))
            });
        }
        let run_searches = |node, max_duration| async move {
            let search = async |index: u32| {
                sleep(Duration::from_millis(10) * index).await;
                let started_at = Instant::now();
                Node::get_head(node).await;
                assert!(
                    started_at.elapsed() < max_duration,
                    "a call is delayed: {:?}",
                    started_at.elapsed()
                );
            };
            join_all((0..600).map(search)).await;
        };
        let append_files = async |max_duration| {
            for id in 0..4 {
                sleep(Duration::from_millis(500)).await;
                let (operation, started_at) = (writer.stage_append(&[id]).await, Instant::now());
                let snapshot = writer.commit(operation).await.unwrap().snapshot;
                assert!(
                    started_at.elapsed() < max_duration,
                    "a call is delayed: {:?}",
                    started_at.elapsed()
                );
                assert_eq!(nodes[id as usize].get_head().await.get_id(), snapshot);
            }
        };
        let load = |max_search_duration, max_commit_duration| {
            let searches = nodes.iter().map(|node| run_searches(node, max_search_duration));
            join(join_all(searches), append_files(max_commit_duration))
        };
        load(6 * read_time, 2 * read_time).await;
        assert_eq!(conflict_count.load(Ordering::Relaxed), 0);

        // The probing nodes now get no message from the writer, and pause only for a put that is late.
        let partition = Partition { blocks_incoming: true, blocks_outgoing: true };
        writer.cluster.as_ref().unwrap().set_partition(partition);
        sleep(Duration::from_secs(2)).await;
        if allows_pauses {
            let max_search_duration = Duration::from_millis(400) + 6 * read_time;
            load(max_search_duration, Duration::from_secs(1) + 3 * read_time).await;
        } else {
            load(6 * read_time, 2 * read_time).await;
            assert_eq!(conflict_count.load(Ordering::Relaxed), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cluster_sends_fewer_probes_to_a_store_that_has_become_slow() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..12).map(|_| fixture.start_member(&[Role::Query]))).await;
    sleep(Duration::from_secs(6)).await;
    let read_counts = [10, 80, 400, 10].map(|milliseconds| {
        let nodes = &nodes;
        async move {
            let delay = Duration::from_millis(milliseconds);
            for node in nodes {
                node.store.set_fault_hook(move |_| Some(Fault::PauseBefore(sleep(delay).boxed())));
            }
            // The second of two seconds counts.
            join_all(nodes.iter().map(|node| run_queries(node, 1))).await;
            let read_count: u64 = nodes.iter().map(count_reads).sum();
            join_all(nodes.iter().map(|node| run_queries(node, 1))).await;
            nodes.iter().map(count_reads).sum::<u64>() - read_count
        }
    });
    let counts: Vec<u64> = stream::iter(read_counts).then(|count| count).collect().await;
    assert!(counts[1] < counts[0] / 2 && counts[2] < counts[0] / 4, "{counts:?}");
    assert!(counts[3] > counts[0] * 3 / 4, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_probes_share_the_sync_of_an_entry_on_a_store_whose_syncs_are_slow_writes() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let (writer, reader) = (fixture.start_node().await, fixture.start_node().await);
    reader.get_head().await;
    reader.store.declare_blocking_reads();
    let snapshot = writer.commit(writer.stage_append(&[1]).await).await.unwrap().snapshot;
    let sync_count = Arc::new(AtomicUsize::new(0));
    let counter = sync_count.clone();
    reader.store.set_fault_hook(move |request| {
        (request.kind == RequestKind::Sync).then(|| {
            counter.fetch_add(1, Ordering::Relaxed);
            Fault::PauseBefore(sleep(Duration::from_millis(400)).boxed())
        })
    });
    let read_head = async |index| {
        sleep(Duration::from_millis(10) * index).await;
        assert_eq!(reader.get_head().await.get_id(), snapshot);
    };
    join_all((0..30).map(read_head)).await;
    assert_eq!(sync_count.load(Ordering::Relaxed), 1);
}
