//! Freshness probes and announcements.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, pending};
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

#[tokio::test(start_paused = true)]
async fn no_probe_overlaps_a_commit_on_a_store_whose_reads_block_writes() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..8).map(|_| fixture.start_member(&[Role::Query]))).await;
    let writer = fixture.start_member(&[Role::Ingest]).await;
    sleep(Duration::from_secs(6)).await;
    let (key_lock, conflict_count) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    for node in nodes.iter().chain([&writer]) {
        node.store.declare_blocking_reads();
        let (key_lock, conflict_count) = (key_lock.clone(), conflict_count.clone());
        node.store.set_fault_hook(move |request| {
            let guard: Option<Box<dyn Send>> = match (is_log_read(&request), is_log_put(&request)) {
                (true, _) => key_lock.clone().try_read_owned().ok().map(|it| Box::new(it) as _),
                (_, true) => key_lock.clone().try_write_owned().ok().map(|it| Box::new(it) as _),
                _ => return None,
            };
            conflict_count.fetch_add(guard.is_none().into(), Ordering::Relaxed);
            Some(Fault::PauseBefore(sleep(Duration::from_millis(20)).map(|()| drop(guard)).boxed()))
        });
    }
    let append_files = async {
        for id in 0..5 {
            sleep(Duration::from_millis(100)).await;
            let snapshot = writer.append(&[id]).await.snapshot;
            assert_eq!(nodes[id as usize].get_head().await.get_id(), snapshot);
        }
    };
    let started_at = Instant::now();
    join(join_all(nodes.iter().map(|node| run_queries(node, 1))), append_files).await;
    assert_eq!(conflict_count.load(Ordering::Relaxed), 0);
    assert!(started_at.elapsed() < Duration::from_millis(1200), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn commit_gets_its_lock_although_probes_take_longer_than_the_usual_pause() {
    const READ_TIME: Duration = Duration::from_millis(300);
    const LOCK_RETRY_DELAY: Duration = Duration::from_millis(250);
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..4).map(|_| fixture.start_member(&[Role::Query]))).await;
    let writer = fixture.start_member(&[Role::Ingest]).await;
    sleep(Duration::from_secs(6)).await;
    let key_lock = Arc::new(RwLock::new(()));
    for node in nodes.iter().chain([&writer]) {
        node.store.declare_blocking_reads();
        let key_lock = key_lock.clone();
        node.store.set_fault_hook(move |request| {
            let (key_lock, is_read) = (key_lock.clone(), is_log_read(&request));
            let hold_lock = async move {
                if is_read {
                    let _guard = key_lock.read().await;
                    return sleep(READ_TIME).await;
                }
                while key_lock.try_write().is_err() {
                    sleep(LOCK_RETRY_DELAY).await;
                }
            };
            (is_read || is_log_put(&request)).then(|| Fault::PauseBefore(hold_lock.boxed()))
        });
    }
    let run_searches = |node| async move {
        let search = async |index: u32| {
            sleep(Duration::from_millis(10) * index).await;
            let started_at = Instant::now();
            Node::get_head(node).await;
            assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
        };
        join_all((0..1000).map(search)).await;
    };
    let append_files = async {
        for id in 0..4 {
            sleep(Duration::from_secs(1)).await;
            let started_at = Instant::now();
            writer.append(&[id]).await;
            assert!(started_at.elapsed() < Duration::from_secs(1), "{:?}", started_at.elapsed());
        }
    };
    join(join_all(nodes.iter().map(run_searches)), append_files).await;
}
