//! Ambiguous puts, idempotency keys, group commit, forwarding and durability.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, join3, pending};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vlake_catalog::{CatalogOptions, Operation, Receipt};
use vlake_cluster::{Partition, Role};
use vlake_core::{Deadline, ErrorKind, Result};
use vlake_storage::{Fault, LatencyProfile, RequestKind, Store};

use crate::harness::*;

const MAX_BLOCKED_DURATION: Duration = Duration::from_secs(3);

async fn check_append_commits_once(fault: Fault) {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    let injection = node.inject_once(is_log_put, fault);
    let receipt = node.append(&[7]).await;
    sleep(Duration::from_secs(60)).await;
    assert!(injection.is_triggered());
    assert_eq!((receipt.snapshot, node.get_head().await.get_id()), (2, 2));
    assert_eq!(fixture.start_node().await.read_ids().await, [7]);
}

#[tokio::test(start_paused = true)]
async fn put_that_is_stored_but_reports_an_error_commits_once() {
    check_append_commits_once(Fault::FailAfterApply).await;
}

#[tokio::test(start_paused = true)]
async fn put_that_reports_an_error_and_is_stored_later_commits_once() {
    check_append_commits_once(Fault::ApplyLater(Duration::from_millis(2))).await;
    check_append_commits_once(Fault::ApplyLater(Duration::from_secs(30))).await;
}

#[tokio::test(start_paused = true)]
async fn put_that_is_rejected_with_nothing_stored_is_repeated_for_the_same_entry() {
    check_append_commits_once(Fault::Reject).await;
}

#[tokio::test(start_paused = true)]
async fn put_whose_response_never_arrives_commits_once() {
    check_append_commits_once(Fault::PauseAfter(futures::future::pending().boxed())).await;
}

#[tokio::test(start_paused = true)]
async fn ambiguous_put_is_resolved_after_its_key_has_moved_into_a_checkpoint() {
    let fixture = Fixture::new().await;
    let (node, other) = (fixture.start_node().await, fixture.start_node().await);
    let pause = Fault::PauseAfter(futures::future::pending().boxed());
    let mut injection = node.inject_once(is_log_put, pause);
    let checkpoint = async {
        injection.wait_until_triggered().await;
        other.force_checkpoint(&fixture.options).await;
        assert_eq!(fixture.list_paths(".checkpoint").await.len(), 1);
    };
    let (receipt, ()) = join(node.append(&[7]), checkpoint).await;
    assert_eq!(receipt.snapshot, 2);
    assert_eq!(node.read_ids().await, [7]);
}

#[tokio::test(start_paused = true)]
async fn commit_during_an_outage_reports_an_unknown_outcome_and_the_node_recovers() {
    let node = Fixture::new().await.start_node().await;
    let operation = node.stage_append(&[1]).await;
    node.store.set_outage(true);
    assert_eq!(get_error_kind(node.commit(operation).await), Some(ErrorKind::Unavailable));
    node.store.set_outage(false);
    node.append(&[2]).await;
    assert_eq!(node.read_ids().await, [2]);
}

#[tokio::test(start_paused = true)]
async fn commit_on_a_stale_head_keeps_the_appends_that_won() {
    let fixture = Fixture::new().await;
    let (stale, other) = (fixture.start_node().await, fixture.start_node().await);
    let operation = stale.stage_append(&[100]).await;
    for id in 0..40 {
        other.append(&[id]).await;
    }
    assert_eq!(stale.table.get_cached_head().unwrap().get_id(), 1);
    assert_eq!(stale.commit(operation).await.unwrap().first_file_id, 40);
    assert_eq!(other.read_ids().await.len(), 41);
}

#[tokio::test(start_paused = true)]
async fn operation_is_not_rejected_on_a_stale_head() {
    let fixture = Fixture::new().await;
    let (stale, other) = (fixture.start_node().await, fixture.start_node().await);
    other.rebuild().await;
    stale.commit(Operation::BeginFold { generation: 1 }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn repeated_key_returns_the_first_receipt_until_its_retention_ends() {
    let key_retention = Duration::from_secs(3600);
    let options =
        CatalogOptions { key_retention, ..CatalogOptions::default().with_small_thresholds() };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let (first, second) = (fixture.start_node().await, fixture.start_node().await);
    let append = async |node: &Node, content_hash| {
        let (operation, key) = (node.stage_append(&[1, 2]).await, create_key("key", content_hash));
        node.table.commit_with_key(&node.get_head().await, operation, Some(&key)).await
    };
    let (receipt, concurrent) = join(append(&first, 1), append(&second, 1)).await;
    let receipt = receipt.unwrap();
    assert_eq!((concurrent.unwrap(), receipt.row_count), (receipt, 2));
    for _ in 0..12 {
        assert_eq!(get_error_kind(append(&second, 2).await), Some(ErrorKind::IdempotencyKeyReused));
        first.force_checkpoint(&fixture.options).await;
        first.expire_history().await;
        let cold = fixture.start_node().await;
        assert_eq!(append(&cold, 1).await.unwrap(), receipt);
        let found = cold.table.find_receipt(&cold.get_head().await, &create_key("key", 1)).await;
        assert_eq!(found.unwrap(), Some(receipt));
    }
    assert_eq!(first.read_ids().await, [1, 2]);

    sleep(key_retention).await;
    first.expire_history().await;
    assert_ne!(append(&second, 2).await.unwrap(), receipt);
}

#[tokio::test(start_paused = true)]
async fn key_lookup_that_pauses_across_expiry_and_gc_starts_again_on_the_head() {
    let fixture = Fixture::new().await;
    let (other, key) = (fixture.start_node().await, create_key("key", 1));
    let head = other.get_head().await;
    let receipt = other.table.commit_with_key(&head, Operation::RequestRebuild, Some(&key)).await;
    other.force_checkpoint(&fixture.options).await;
    let paused = fixture.start_node().await;
    let old_chunks = fixture.list_paths(".keys").await;
    other.force_checkpoint(&fixture.options).await;
    other.expire_history().await;
    assert!(!fixture.contains(&old_chunks[0]).await);
    let old_head = paused.table.get_cached_head().unwrap();
    assert_eq!(paused.table.find_receipt(&old_head, &key).await.unwrap(), receipt.ok());
}

#[tokio::test(start_paused = true)]
async fn path_cannot_be_registered_twice_before_or_after_a_checkpoint() {
    let fixture = Fixture::new().await;
    let (node, stale) = (fixture.start_node().await, fixture.start_node().await);
    let register = async |node: &Node, names: &[u32]| {
        let index = node.get_index();
        let write = |name: &u32| index.write_file(format!("raw/{name}.parquet").into(), &[1]);
        let files = join_all(names.iter().map(write)).await.into_iter().flatten().collect();
        get_error_kind(node.commit(Operation::RegisterFiles { files }).await)
    };
    assert_eq!(register(&node, &[0, 0]).await, Some(ErrorKind::InvalidArgument));
    for name in 0..200 {
        assert_eq!(register(&node, &[name]).await, None);
        assert_eq!(register(&node, &[1000, name / 2]).await, Some(ErrorKind::InvalidArgument));
    }
    assert!(fixture.list_paths(".keys").await.len() > 10);
    assert_eq!(register(&stale, &[3]).await, Some(ErrorKind::InvalidArgument));
    assert_eq!(node.get_head().await.get_next_file_id(), 200);
}

#[tokio::test(start_paused = true)]
async fn concurrent_commits_through_three_nodes_share_log_entries() {
    let fixture = Fixture::new().await;
    let nodes = join_all((0..3).map(|_| fixture.start_member(&Role::ALL))).await;
    sleep(Duration::from_secs(6)).await;
    nodes.iter().for_each(|node| node.store.set_latency(Some(LatencyProfile::S3)));
    join_all((0..60).map(|id| nodes[id as usize % 3].delete(&[1]).map(drop))).await;
    assert!(nodes[0].get_head().await.get_id() <= 4);
    let has_put = |node: &&Node| node.store.get_totals(RequestKind::PutIfAbsent).request_count > 0;
    assert_eq!(nodes.iter().filter(has_put).count(), 1);
}

/// As on a saturated MinIO, each put takes 1.2 s, and holds the lock of its path meanwhile.
fn serialize_puts(nodes: &[Node]) {
    serialize_puts_for(nodes, Duration::from_millis(1200));
}

fn serialize_puts_for(nodes: &[Node], put_duration: Duration) {
    let locks = Arc::new(Mutex::new(BTreeMap::<String, Arc<tokio::sync::Mutex<()>>>::new()));
    for store in nodes.iter().flat_map(|node| [&node.store, &node.heartbeat_store]) {
        let locks = locks.clone();
        store.set_fault_hook(move |request| {
            let lock = matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent)
                .then(|| locks.lock().entry(request.path.to_string()).or_default().clone())?;
            Some(Fault::PauseBefore(Box::pin(async move {
                let _guard = lock.lock().await;
                sleep(put_duration).await;
            })))
        });
    }
}

async fn start_ingest_nodes_on_slow_store(fixture: &Fixture, count: usize) -> Vec<Node> {
    let nodes = join_all((0..count).map(|_| fixture.start_member(&[Role::Ingest]))).await;
    sleep(Duration::from_secs(6)).await;
    serialize_puts(&nodes);
    nodes
}

#[tokio::test(start_paused = true)]
async fn forty_senders_keep_forwarding_when_a_put_outlasts_the_forward_timeout() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = start_ingest_nodes_on_slow_store(&fixture, 40).await;
    let started_at = Instant::now();
    join_all(nodes.iter().map(async |node| {
        for id in 0..30 {
            node.delete(&[id]).await;
        }
    }))
    .await;
    let count_puts = |node: &Node| node.store.get_totals(RequestKind::PutIfAbsent).request_count;
    let put_count: u64 = nodes.iter().map(count_puts).sum();
    assert!(put_count < 300, "{put_count} puts for 1,200 commits");
    assert!(started_at.elapsed() < Duration::from_secs(100), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn senders_do_not_race_with_a_busy_committer_that_stores_entries() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..4).map(|_| fixture.start_member(&[Role::Ingest]))).await;
    sleep(Duration::from_secs(6)).await;
    serialize_puts_for(&nodes, Duration::from_millis(450));
    let delete_row = async |id: u32| {
        sleep(Duration::from_millis(50) * id).await;
        nodes[id as usize % nodes.len()].delete(&[id.into()]).await;
    };
    join_all((0..200).map(delete_row)).await;
    let has_put = |node: &&Node| node.store.get_totals(RequestKind::PutIfAbsent).request_count > 0;
    assert_eq!(nodes.iter().filter(has_put).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn late_stale_answer_and_lost_second_attempt_share_one_timeout() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    let sender_address = sender.cluster.as_ref().unwrap().get_address().clone();
    let started_at = Instant::now();
    fixture.network.set_link_hook(move |source, _| match started_at.elapsed().as_millis() {
        0..10 if *source == *sender_address => Some(Duration::from_millis(1500)),
        1500..1600 if *source == *sender_address => None,
        _ => Some(Duration::ZERO),
    });
    // These cause a checkpoint before the first attempt arrives, and show that the committer works.
    let delete_row = async |id: u32| {
        sleep(Duration::from_millis(50) * (id + 1)).await;
        committer.delete(&[id.into()]).await;
    };
    let measure_delete = sender.delete(&[100]).map(|_| started_at.elapsed());
    let (duration, _) = join(measure_delete, join_all((0..100).map(delete_row))).await;
    assert!(duration < MAX_BLOCKED_DURATION, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn wait_on_a_slow_store_ends_when_the_committer_becomes_unreachable() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    serialize_puts(&[committer.clone(), sender.clone()]);
    let started_at = Instant::now();
    sender.delete(&[1]).await;
    // The sender has waited beyond the usual hedge, because its own test puts are slow too.
    assert!(started_at.elapsed() > Deadline::CALL_TIMEOUT / 3);
    assert_eq!(sender.store.get_totals(RequestKind::PutIfAbsent).request_count, 0);
    sender.store.clear_fault_hook();
    let partition = Partition { blocks_outgoing: true, blocks_incoming: true };
    committer.cluster.as_ref().unwrap().set_partition(partition);
    let started_at = Instant::now();
    sender.delete(&[2]).await;
    assert!(started_at.elapsed() < MAX_BLOCKED_DURATION);
}

#[tokio::test(start_paused = true)]
async fn sender_whose_store_is_fast_again_does_not_wait_for_a_committer_without_a_store() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    serialize_puts(&[committer.clone(), sender.clone()]);
    sender.delete(&[1]).await;
    sender.store.clear_fault_hook();
    sender.heartbeat_store.clear_fault_hook();
    committer.store.set_fault_hook(|request| {
        is_log_put(&request).then(|| Fault::PauseBefore(Box::pin(std::future::pending())))
    });
    let started_at = Instant::now();
    sender.delete(&[2]).await;
    assert!(started_at.elapsed() < MAX_BLOCKED_DURATION);
}

#[tokio::test(start_paused = true)]
async fn sender_commits_directly_when_the_committer_pauses_before_its_put() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    let (injection, resume) = committer.pause_once(is_log_put);
    let started_at = Instant::now();
    sender.append(&[7]).await;
    assert!(injection.is_triggered() && started_at.elapsed() < MAX_BLOCKED_DURATION);
    drop(resume);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(committer.read_ids().await, [7]);
}

#[tokio::test(start_paused = true)]
async fn sender_commits_once_if_all_messages_of_the_committer_are_lost() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    let partition = Partition { blocks_outgoing: true, blocks_incoming: false };
    committer.cluster.as_ref().unwrap().set_partition(partition);
    let started_at = Instant::now();
    assert_eq!(sender.append(&[7]).await.snapshot, 2);
    assert!(started_at.elapsed() < MAX_BLOCKED_DURATION);
    assert!(sender.store.get_totals(RequestKind::PutIfAbsent).request_count > 0);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(sender.read_ids().await, [7]);
    assert_eq!(committer.read_ids().await, [7]);
}

#[tokio::test(start_paused = true)]
async fn sender_finds_the_commit_of_a_committer_that_died_after_its_put() {
    // Otherwise a probe finds the entry before the sender puts its own.
    for is_entry_read_after_put in [true, false] {
        let fixture = Fixture::new().await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let sender = fixture.start_member(&[Role::Index]).await;
        let cluster = committer.cluster.clone().unwrap();
        committer.store.set_fault_hook(move |request| {
            if is_log_put(&request) {
                cluster.set_partition(Partition { blocks_outgoing: true, blocks_incoming: false });
            }
            None
        });
        let append = sender.stage_append(&[7]).await;
        let is_readable = AtomicBool::new(!is_entry_read_after_put);
        sender.store.set_fault_hook(move |request| {
            is_readable.fetch_or(is_log_put(&request), Ordering::Relaxed);
            let is_entry = request.path.ends_with("/log/0/000/2");
            (is_entry && !is_readable.load(Ordering::Relaxed)).then_some(Fault::Fail)
        });
        assert_eq!(sender.commit(append).await.unwrap().snapshot, 2);
        assert_eq!(committer.table.get_cached_head().unwrap().get_id(), 2);
        let count_puts =
            |node: &Node| node.store.get_totals(RequestKind::PutIfAbsent).request_count;
        assert!(count_puts(&committer) > 0);
        assert!(count_puts(&sender) > 0 || !is_entry_read_after_put);
        assert_eq!(sender.read_ids().await, [7]);
    }
}

/// The forwarded copy arrives while its key is in the state, in the key index, and forgotten.
#[tokio::test(start_paused = true)]
async fn paused_committer_does_not_replay_a_delete_over_a_newer_row() {
    for (checkpoint_count, is_key_forgotten) in [(0, false), (1, false), (12, true)] {
        let key_retention = Duration::from_secs(if is_key_forgotten { 1 } else { 86_400 });
        let options =
            CatalogOptions { key_retention, ..CatalogOptions::default().with_small_thresholds() };
        let fixture = Fixture::with_options(0, options, RETENTION).await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let sender = fixture.start_member(&[Role::Index]).await;
        sender.append(&[7]).await;
        let delay = Mutex::new(Some(Duration::from_secs(1000)));
        let sender_address = sender.cluster.as_ref().unwrap().get_address().clone();
        sleep(Duration::from_millis(10)).await;
        fixture.network.set_link_hook(move |source, _| {
            Some(delay.lock().take_if(|_| source == &*sender_address).unwrap_or_default())
        });
        sender.delete(&[7]).await;
        assert!(sender.store.get_totals(RequestKind::PutIfAbsent).request_count > 0);
        sender.append(&[7]).await;
        for _ in 0..checkpoint_count {
            sender.force_checkpoint(&fixture.options).await;
            sender.expire_history().await;
        }
        let read_count = committer.store.get_totals(RequestKind::Get).request_count;
        sleep(Duration::from_secs(1000)).await;
        // Only a rejection is confirmed by a probe.
        let has_probed = committer.store.get_totals(RequestKind::Get).request_count > read_count;
        assert_eq!(has_probed, checkpoint_count > 0);
        assert_eq!(sender.read_ids().await, [7]);
    }
}

#[tokio::test(start_paused = true)]
async fn node_without_peers_commits_while_a_committer_puts_back_to_back() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let (busy, isolated) = (fixture.start_node().await, fixture.start_node().await);
    busy.store.set_latency(Some(LatencyProfile::S3));
    isolated.store.set_latency(Some(LatencyProfile::S3));
    let _writers: Vec<_> = (0..8)
        .map(|_| {
            let node = busy.clone();
            busy.environment.spawn_scoped(async move {
                loop {
                    node.delete(&[1]).await;
                }
            })
        })
        .collect();
    for _ in 0..200 {
        sleep(Duration::from_millis(700)).await;
        let started_at = Instant::now();
        isolated.delete(&[2]).await;
        assert!(started_at.elapsed() < MAX_BLOCKED_DURATION, "{:?}", started_at.elapsed());
    }
    assert!(isolated.store.get_totals(RequestKind::PutIfAbsent).request_count > 400);
}

#[tokio::test(start_paused = true)]
async fn busy_nodes_whose_links_are_all_cut_take_turns() {
    for node_count in [2, 3, 5, 8] {
        check_turns(node_count, Duration::from_secs(300)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn many_busy_nodes_whose_links_are_all_cut_take_turns() {
    check_turns(24, Duration::from_secs(300)).await;
}

#[tokio::test(start_paused = true)]
async fn sixty_four_busy_nodes_whose_links_are_all_cut_share_entries() {
    check_turns(64, Duration::from_secs(40)).await;
}

async fn check_turns(node_count: usize, duration: Duration) {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..node_count).map(|_| fixture.start_member(&Role::ALL))).await;
    sleep(Duration::from_secs(6)).await;
    nodes.iter().for_each(|node| node.store.set_latency(Some(LatencyProfile::S3)));
    fixture.network.set_link_hook(|_, _| None);
    let ends_at = Instant::now() + duration;
    let run_client = async |node: &Node| {
        let mut longest = Duration::ZERO;
        while Instant::now() < ends_at {
            let started_at = Instant::now();
            node.delete(&[1]).await;
            longest = longest.max(started_at.elapsed());
        }
        longest
    };
    let longest = join_all(nodes.iter().chain(&nodes).map(run_client)).await.into_iter().max();
    println!("{node_count} nodes wait for {longest:?}");
    assert!(longest < Some(MAX_BLOCKED_DURATION), "{node_count} nodes wait for {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn lost_request_or_reply_of_a_log_put_costs_a_fraction_of_the_deadline() {
    for create_fault in [Fault::PauseBefore, Fault::PauseAfter] {
        let fixture = Fixture::new().await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let watcher = fixture.start_member(&[Role::Query]).await;
        let injection = committer.inject_once(is_log_put, create_fault(pending().boxed()));
        let started_at = Instant::now();
        assert_eq!(committer.delete(&[1]).await.snapshot, 2);
        assert!(injection.is_triggered() && started_at.elapsed() < Duration::from_millis(300));
        sleep(Duration::from_millis(1)).await;
        assert_eq!(watcher.table.get_cached_head().unwrap().get_id(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_put_and_lost_hedge_cost_a_fraction_of_the_deadline() {
    for create_fault in [Fault::PauseBefore, Fault::PauseAfter] {
        let fixture = Fixture::new().await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let put_count = AtomicUsize::new(0);
        committer.store.set_fault_hook(move |request| {
            let is_lost = is_log_put(&request) && put_count.fetch_add(1, Ordering::Relaxed) < 2;
            is_lost.then(|| create_fault(pending().boxed()))
        });
        let started_at = Instant::now();
        assert_eq!(committer.delete(&[1]).await.snapshot, 2);
        assert!(started_at.elapsed() < Deadline::CALL_TIMEOUT / 3, "{:?}", started_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn last_entry_of_a_committer_that_loses_the_store_does_not_double_the_wait() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    let (injection, resume) = committer.pause_once(is_log_put);
    let cut_off_committer = async {
        sleep(Duration::from_millis(100)).await;
        assert!(injection.is_triggered());
        committer.store.set_fault_hook(|request| {
            is_log_put(&request).then(|| Fault::PauseBefore(pending().boxed()))
        });
        drop(resume);
    };
    let measure_delete = async {
        sleep(Duration::from_millis(50)).await;
        let started_at = Instant::now();
        (sender.delete(&[2]).await.snapshot, started_at.elapsed())
    };
    let (_, (), (snapshot, duration)) =
        futures::join!(committer.delete(&[1]), cut_off_committer, measure_delete);
    assert_eq!(snapshot, 3);
    assert!(duration < Deadline::CALL_TIMEOUT / 2, "{duration:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the commit took")]
async fn sender_commits_in_time_without_its_committer_if_a_put_takes_a_second() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    serialize_puts_for(std::slice::from_ref(&sender), Duration::from_secs(1));
    committer.store.set_fault_hook(|_| Some(Fault::PauseBefore(pending().boxed())));
    let started_at = Instant::now();
    sender.delete(&[1]).await;
    let duration = started_at.elapsed();
    assert!(duration < MAX_BLOCKED_DURATION, "the commit took {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn commit_with_little_time_left_hedges_in_time_for_its_deadline() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    committer.store.set_fault_hook(|_| Some(Fault::PauseBefore(pending().boxed())));
    let (head, deadline) =
        (sender.get_head().await, Deadline::expire_after(Duration::from_millis(300)));
    sender
        .table
        .commit_with_deadline(&head, Operation::RequestRebuild, None, deadline)
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn sender_whose_direct_commit_does_not_win_forwards_to_the_next_committer() {
    let mut direct_commit_count = 0;
    // One of the two is the preferred committer.
    for failing_index in 0..2 {
        let fixture = Fixture::new().await;
        let committers = join_all((0..2).map(|_| fixture.start_member(&[Role::Ingest]))).await;
        let (sender, failing) =
            (fixture.start_member(&[Role::Index]).await, &committers[failing_index]);
        sleep(Duration::from_secs(6)).await;
        let has_put = Arc::new(Mutex::new(false));
        failing.store.set_fault_hook(|_| Some(Fault::PauseBefore(pending().boxed())));
        let (cluster, hook_has_put) = (failing.cluster.clone().unwrap(), has_put.clone());
        // The committer becomes unreachable only once the sender has begun its own put.
        sender.store.set_fault_hook(move |request| {
            is_log_put(&request).then(|| {
                *hook_has_put.lock() = true;
                cluster.set_partition(Partition { blocks_incoming: true, blocks_outgoing: true });
                Fault::PauseBefore(pending().boxed())
            })
        });
        let started_at = Instant::now();
        sender.append(&[7]).await;
        assert!(started_at.elapsed() < MAX_BLOCKED_DURATION, "{:?}", started_at.elapsed());
        assert_eq!(sender.read_ids().await, [7]);
        direct_commit_count += usize::from(*has_put.lock());
    }
    assert_eq!(direct_commit_count, 1);
}

#[tokio::test(start_paused = true)]
async fn sender_that_would_lose_a_direct_commit_forwards_to_the_next_committer() {
    let mut direct_put_count = 0;
    // One of the two is the preferred committer.
    for isolated_index in 0..2 {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
        let (mut committers, mut writers) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let node = fixture.start_member(&[Role::Ingest]).await;
            node.store.set_latency(Some(LatencyProfile::S3));
            committers.push(node.clone());
            writers.push(node.environment.clone().spawn_scoped(async move {
                loop {
                    node.delete(&[1]).await;
                }
            }));
        }
        let sender = fixture.start_member(&[Role::Index]).await;
        sleep(Duration::from_secs(5)).await;
        // The sender's puts are slower than the pauses of the committers.
        sender.store.set_fault_hook(|request| {
            let delay = Duration::from_millis(500);
            is_log_put(&request).then(|| Fault::PauseBefore(Box::pin(sleep(delay))))
        });
        let partition = Partition { blocks_incoming: true, blocks_outgoing: false };
        committers[isolated_index].cluster.as_ref().unwrap().set_partition(partition);
        let started_at = Instant::now();
        sender.append(&[7]).await;
        assert!(started_at.elapsed() < MAX_BLOCKED_DURATION, "{:?}", started_at.elapsed());
        sleep(Duration::from_secs(5)).await;
        assert_eq!(sender.read_ids().await, [7]);
        direct_put_count += sender.store.get_totals(RequestKind::PutIfAbsent).request_count;
    }
    assert_eq!(direct_put_count, 0);
}

#[tokio::test(start_paused = true)]
async fn retry_acknowledged_from_an_unsynced_entry_survives_a_power_failure() {
    let fixture = Fixture::new().await;
    let (crashed, other) = (fixture.start_node().await, fixture.start_node().await);
    let (head, operation, key) =
        (other.get_head().await, other.stage_append(&[7]).await, create_key("key", 1));
    let store = fixture.store.clone();
    let crash = std::sync::OnceLock::new();
    crashed.store.set_fault_hook(move |request| {
        if is_log_put(&request) {
            let _ = store.put_if_absent_unsynced(request.path, request.content.unwrap().clone());
            crash.set(()).ok();
        }
        crash.get().map(|()| Fault::Fail)
    });
    assert!(crashed.table.commit_with_key(&head, operation.clone(), Some(&key)).await.is_err());
    assert_eq!(fixture.list_paths("/log/").await.len(), 2);

    assert_eq!(
        other.table.commit_with_key(&head, operation, Some(&key)).await.unwrap().snapshot,
        2
    );
    assert_eq!(fixture.store.lose_unsynced_objects(), [""; 0]);
    assert_eq!(fixture.start_node().await.read_ids().await, [7]);
}

#[tokio::test(start_paused = true)]
async fn cold_node_syncs_the_head_before_it_serves_it() {
    let fixture = Fixture::new().await;
    fixture.start_node().await.append(&[7]).await;
    let path = fixture.list_paths("/log/").await.remove(1);
    let content = fixture.store.get(&path).await.unwrap();
    fixture.store.delete(&path).await.unwrap();
    let _ = fixture.store.put_if_absent_unsynced(&path, content);
    assert_eq!(fixture.start_node().await.table.get_cached_head().unwrap().get_id(), 2);
    assert_eq!(fixture.store.lose_unsynced_objects(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn bulky_operation_leaves_the_log_entry_small() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    node.append(&[5, 1_000_000]).await;
    node.commit(Operation::Delete { ids: create_ids(0..100_000) }).await.unwrap();
    let entries = fixture.store.list_all("media/log").await.unwrap();
    assert!(entries.iter().all(|entry| entry.size_bytes < 700), "{entries:?}");
    assert_eq!(fixture.start_node().await.read_ids().await, [1_000_000]);
}

/// Delays the requests of `sender` in the next millisecond by `delay`, as a paused committer does.
fn delay_next_requests(fixture: &Fixture, sender: &Node, delay: Duration) {
    let address = sender.cluster.as_ref().unwrap().get_address().clone();
    let ends_at = Instant::now() + Duration::from_millis(1);
    fixture.network.set_link_hook(move |source, _| {
        Some(if *source == *address && Instant::now() < ends_at { delay } else { Duration::ZERO })
    });
}

#[tokio::test(start_paused = true)]
async fn late_copy_of_a_refused_commit_is_not_applied_once_its_rule_holds() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    let build_id = committer.begin_build().await.unwrap().get_build().unwrap().id;
    let operation = Operation::BeginBuild { replaced_generation: None, parameters: "toy".into() };
    sleep(Duration::from_millis(10)).await;
    delay_next_requests(&fixture, &sender, Duration::from_secs(10));
    assert_eq!(get_error_kind(sender.commit(operation).await), Some(ErrorKind::Conflict));
    let snapshot = sender.commit(Operation::AbandonBuild { build_id }).await.unwrap().snapshot;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(sender.get_head().await.get_id(), snapshot);
}

/// The committer accepts the second command only because the first one precedes it in the entry.
#[tokio::test(start_paused = true)]
async fn refusal_is_final_although_a_committer_has_begun_to_put_the_command() {
    let fixture = Fixture::new().await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Index]).await;
    let build_id = committer.begin_build().await.unwrap().get_build().unwrap().id;
    let begin = Operation::BeginBuild { replaced_generation: None, parameters: "toy".into() };
    // The first put keeps the next two commands in the queue. The second outlasts the sender's hedge.
    let put_count = Mutex::new(0);
    committer.store.set_fault_hook(move |request| {
        let mut put_count = put_count.lock();
        *put_count += usize::from(is_log_put(&request));
        let delay = Duration::from_millis(if *put_count == 1 { 50 } else { 1900 });
        is_log_put(&request).then(|| Fault::PauseBefore(sleep(delay).boxed()))
    });
    let commit_later = async |node: &Node, milliseconds, operation| {
        sleep(Duration::from_millis(milliseconds)).await;
        let (head, deadline) =
            (node.get_head().await, Deadline::expire_after(Duration::from_secs(1)));
        node.table.commit_with_deadline(&head, operation, None, deadline).await
    };
    let abandon = commit_later(&committer, 10, Operation::AbandonBuild { build_id });
    let begin = commit_later(&sender, 20, begin);
    let deadline = Deadline::expire_after(Duration::from_secs(30));
    let commits = deadline.wait_for(join3(committer.delete(&[1]), abandon, begin));
    let (_, abandoned, begun) = commits.await.unwrap();
    abandoned.unwrap();
    assert_eq!(get_error_kind(begun), Some(ErrorKind::Conflict));
    sleep(Duration::from_secs(20)).await;
    assert!(sender.get_head().await.get_build().is_none());
}

/// The copy waits on the way to the committer, or in a put of the committer or of its sender.
#[tokio::test(start_paused = true)]
async fn abandoned_delete_does_not_follow_a_later_append() {
    for (is_request_late, is_sender_the_committer) in [(true, false), (false, false), (false, true)]
    {
        let fixture = Fixture::new().await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let other = fixture.start_member(&[Role::Index]).await;
        let sender = if is_sender_the_committer { &committer } else { &other };
        let delay = Duration::from_millis(1500);
        if is_request_late {
            delay_next_requests(&fixture, sender, delay);
        } else {
            committer.store.set_fault_hook(move |request| {
                is_log_put(&request).then(|| Fault::PauseBefore(sleep(delay).boxed()))
            });
        }
        let deadline = Deadline::expire_after(Duration::from_millis(100));
        assert!(deadline.wait_for(sender.delete(&[7])).await.is_none());
        fixture.start_node().await.append(&[7]).await;
        sleep(Duration::from_secs(20)).await;
        assert_eq!(committer.read_ids().await, [7]);
    }
}

/// A read takes one round trip, and a put three, as on MinIO. The first is hidden after an own put.
fn set_round_trip(node: &Node, round_trip: Duration) {
    set_request_delays(node, round_trip, UploadStart::InAdvance);
}

/// When the upload of an entry starts that follows the node's last put. On MinIO, it is `WithPut`.
#[derive(Clone, Copy, PartialEq)]
enum UploadStart {
    InAdvance,
    WithPut,
}

/// Returns the number of log puts that the node has started. The store counts none that is cancelled.
fn set_request_delays(
    node: &Node,
    round_trip: Duration,
    upload_start: UploadStart,
) -> Arc<AtomicUsize> {
    let put_count = Arc::new(AtomicUsize::new(0));
    for store in [&node.store, &node.heartbeat_store] {
        let (last_put, put_count) = (Mutex::new(0), put_count.clone());
        store.set_fault_hook(move |request| {
            put_count.fetch_add(is_log_put(&request).into(), Ordering::Relaxed);
            let mut trip_count = if request.content.is_some() { 3 } else { 1 };
            if is_log_put(&request) && upload_start == UploadStart::InAdvance {
                let id: u64 = request.path.rsplit('/').next().unwrap()[..].parse().unwrap();
                trip_count -= u32::from(std::mem::replace(&mut *last_put.lock(), id) + 1 == id);
            }
            Some(Fault::PauseBefore(sleep(round_trip * trip_count).boxed()))
        });
    }
    put_count
}

/// Commits as a call does that has spent `used_time` on its upload.
#[tokio::test(start_paused = true)]
async fn commit_with_little_time_left_ends_the_pause_for_competitors() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = join_all((0..4).map(|_| fixture.start_member(&Role::ALL))).await;
    sleep(Duration::from_secs(6)).await;
    nodes.iter().for_each(|node| set_round_trip(node, Duration::from_millis(60)));
    fixture.network.set_link_hook(|_, _| None);
    sleep(Duration::from_secs(6)).await;
    for remaining_time in [300, 650].map(Duration::from_millis) {
        for node in &nodes {
            node.delete(&[1]).await;
        }
        assert_commit_in_time(&nodes[3], Deadline::CALL_TIMEOUT - remaining_time).await;
    }
}

async fn assert_commit_in_time(node: &Node, used_time: Duration) {
    commit_before_deadline(node, used_time).await.unwrap();
}

async fn commit_before_deadline(node: &Node, used_time: Duration) -> Result<Receipt> {
    let deadline = Deadline::expire_after(Deadline::CALL_TIMEOUT - used_time);
    let head = node.table.get_cached_head().unwrap();
    let operation = Operation::Delete { ids: create_ids([1]) };
    let commit = node.table.commit_with_deadline(&head, operation, None, deadline);
    deadline.run_operation("commit", commit).await
}

#[tokio::test(start_paused = true)]
async fn many_senders_commit_in_time_when_the_committer_loses_a_distant_store() {
    check_senders_without_committer(UploadStart::InAdvance).await;
}

#[tokio::test(start_paused = true)]
async fn many_senders_commit_in_time_without_their_committer_if_each_put_takes_three_trips() {
    check_senders_without_committer(UploadStart::WithPut).await;
}

async fn check_senders_without_committer(upload_start: UploadStart) {
    for round_trip in [10, 50, 120].map(Duration::from_millis) {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let senders = join_all((0..24).map(|_| fixture.start_member(&[Role::Query]))).await;
        sleep(Duration::from_secs(6)).await;
        let put_counts: Vec<_> = senders
            .iter()
            .map(|sender| set_request_delays(sender, round_trip, upload_start))
            .collect();
        committer.store.set_fault_hook(|_| Some(Fault::PauseBefore(pending().boxed())));
        let commit_later = async |sender| {
            sleep(Duration::from_millis(600)).await;
            assert_commit_in_time(sender, 4 * round_trip).await;
        };
        let early_commit = assert_commit_in_time(&senders[0], 4 * round_trip);
        join(early_commit, join_all(senders.iter().map(commit_later))).await;
        join_all(senders.iter().map(commit_later)).await;

        // Once the claim has expired, all hedge at once. Their direct puts lose, and they forward to the winner.
        sleep(Duration::from_secs(30)).await;
        let count_puts = || put_counts.iter().map(|it| it.load(Ordering::Relaxed)).sum::<usize>();
        let (snapshot, put_count) = (senders[0].get_head().await.get_id(), count_puts());
        join_all(senders.iter().map(commit_later)).await;
        assert!(count_puts() >= put_count + 24);
        assert!(senders[0].get_head().await.get_id() <= snapshot + 4);
    }
}

#[tokio::test(start_paused = true)]
async fn sender_commits_in_time_when_both_the_committer_and_the_last_writer_stall() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let writer = fixture.start_member(&[Role::Query]).await;
    let sender = fixture.start_member(&[Role::Query]).await;
    sleep(Duration::from_secs(6)).await;
    // The sender's first direct put, which begins while it looks for the last writer, fails.
    let first_fault = Mutex::new(Some(Fault::Fail));
    sender.store.set_fault_hook(move |request| {
        let delay = Fault::PauseBefore(sleep(Duration::from_millis(30)).boxed());
        is_log_put(&request).then(|| first_fault.lock().take().unwrap_or(delay))
    });
    // Each stores one entry. That of the committer doubles the wait of the sender, which has begun.
    for node in [&committer, &writer] {
        let first_delay = Mutex::new(Some(Duration::from_millis(20)));
        node.store.set_fault_hook(move |request| {
            is_log_put(&request).then(|| {
                let delay = first_delay.lock().take().unwrap_or(Duration::from_secs(60));
                Fault::PauseBefore(sleep(delay).boxed())
            })
        });
    }
    let send = async {
        sleep(Duration::from_millis(10)).await;
        assert_commit_in_time(&sender, Duration::ZERO).await;
    };
    let write = async {
        sleep(Duration::from_millis(200)).await;
        writer.delete(&[3]).await;
    };
    join3(committer.delete(&[2]), send, write).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_is_cut_off_from_a_busy_committer_commits_in_time_on_a_distant_store() {
    for upload_start in [UploadStart::InAdvance, UploadStart::WithPut] {
        check_commits_during_partition(Duration::from_millis(120), upload_start).await;
    }
}

/// An open bug: see journal/bugs/commits/cut-off-node-starves-behind-busy-committer.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "did not complete before its deadline")]
async fn node_that_is_cut_off_from_a_busy_committer_commits_in_time_with_a_round_trip_of_150_ms() {
    check_commits_during_partition(Duration::from_millis(150), UploadStart::WithPut).await;
}

async fn check_commits_during_partition(round_trip: Duration, upload_start: UploadStart) {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let committer = fixture.start_member(&[Role::Ingest]).await;
    let sender = fixture.start_member(&[Role::Query]).await;
    for node in [&committer, &sender] {
        set_request_delays(node, round_trip, upload_start);
    }
    fixture.network.set_link_hook(|_, _| None);
    sleep(Duration::from_secs(6)).await;
    let commit_busily = async |index: u32| {
        sleep(Duration::from_millis(100) * index).await;
        assert_commit_in_time(&committer, 4 * round_trip).await;
    };
    let commit_seldom = async {
        for index in 0..60 {
            sleep(Duration::from_millis(index * 370 % 4000)).await;
            let started_at = Instant::now();
            sender.get_head().await;
            sleep(3 * round_trip).await;
            assert_commit_in_time(&sender, started_at.elapsed()).await;
        }
    };
    join(join_all((0..2400).map(commit_busily)), commit_seldom).await;
}

#[tokio::test(start_paused = true)]
async fn drop_on_another_node_commits_in_time_beside_a_busy_committer_on_a_distant_store() {
    for delay in (0..20).map(|index| Duration::from_millis(3000 + 70 * index)) {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
        let committer = fixture.start_member(&[Role::Ingest]).await;
        let other = fixture.start_member(&[Role::Query]).await;
        for node in [&committer, &other] {
            set_round_trip(node, Duration::from_millis(120));
        }
        let commit_busily = async |index: u32| {
            sleep(Duration::from_millis(100) * index).await;
            committer.commit(Operation::Delete { ids: create_ids([1]) }).await.ok();
        };
        let drop_table = async {
            sleep(delay).await;
            let call = other.catalog.drop_table(TABLE, None);
            Deadline::start_call().run_operation("drop", call).await.unwrap();
        };
        join(join_all((0..100).map(commit_busily)), drop_table).await;
    }
}

#[tokio::test(start_paused = true)]
async fn creations_of_an_existing_table_delay_neither_each_other_nor_a_commit() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node().await;
    set_round_trip(&node, Duration::from_millis(30));
    let create_table = async |index| {
        let key = create_key(&format!("key-{index}"), 1);
        let call = node.catalog.create_table(TABLE, create_settings(RETENTION), Some(&key));
        assert_eq!(get_error_kind(call.await), Some(ErrorKind::TableExists));
    };
    let commit = async {
        sleep(Duration::from_millis(100)).await;
        node.delete(&[1]).await;
    };
    let started_at = Instant::now();
    join(join_all((0..40).map(create_table)), commit).await;
    assert!(started_at.elapsed() < Duration::from_millis(500), "{:?}", started_at.elapsed());
}

/// The slow node is the preferred committer, and takes writes too.
#[tokio::test(start_paused = true)]
async fn slow_committer_hands_its_role_over_and_gets_it_back_when_it_is_fast_again() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let slow = fixture.start_member(&[Role::Ingest]).await;
    let senders = join_all((0..4).map(|_| fixture.start_member(&[Role::Query]))).await;
    sleep(Duration::from_secs(6)).await;
    let round_trip = Duration::from_millis(60);
    for sender in &senders {
        set_request_delays(sender, round_trip, UploadStart::WithPut);
    }
    let slow_put_count =
        set_request_delays(&slow, Duration::from_millis(350), UploadStart::WithPut);
    let measure_commit = async |index: u32| {
        sleep(Duration::from_millis(70) * index).await;
        let started_at = Instant::now();
        match senders.get(index as usize % 5) {
            Some(sender) => assert_commit_in_time(sender, 4 * round_trip).await,
            None => drop(slow.delete(&[1]).await),
        }
        started_at.elapsed()
    };
    let durations = join_all((0..1000).map(measure_commit)).await;
    // Only the commits in flight at the start and at the expiry of each claim wait for the slow node.
    let late_count = durations.iter().filter(|duration| **duration > 7 * round_trip).count();
    assert!(late_count < 100, "{late_count} of 1,000 commits waited for more than two puts");
    assert!(slow_put_count.load(Ordering::Relaxed) < 20);

    let put_count = set_request_delays(&slow, round_trip, UploadStart::WithPut);
    sleep(Duration::from_secs(30)).await;
    senders[0].delete(&[1]).await;
    assert_eq!(put_count.load(Ordering::Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn cut_off_nodes_commit_in_time_beside_cut_off_nodes_with_a_slow_link_to_the_store() {
    commit_on_cut_off_nodes_with_slow_links(false).await;
}

/// An open bug: see journal/bugs/commits/distant-cut-off-writers-miss-deadline.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a slow node has missed its deadline")]
async fn cut_off_nodes_with_a_slow_link_to_the_store_commit_in_time() {
    commit_on_cut_off_nodes_with_slow_links(true).await;
}

/// Each round waits for the posts of the slow nodes, and often for their put.
async fn commit_on_cut_off_nodes_with_slow_links(requires_slow_commits: bool) {
    let round_trip = Duration::from_millis(60);
    for (slow_round_trip_ms, interval_ms) in [(200, 100), (130, 200)] {
        let fixture = Fixture::with_options(3, CatalogOptions::default(), RETENTION).await;
        let nodes = join_all((0..6).map(|_| fixture.start_member(&Role::ALL))).await;
        sleep(Duration::from_secs(6)).await;
        let (healthy_nodes, slow_nodes) = nodes.split_at(3);
        healthy_nodes.iter().for_each(|node| set_round_trip(node, round_trip));
        for node in slow_nodes {
            set_request_delays(
                node,
                Duration::from_millis(slow_round_trip_ms),
                UploadStart::WithPut,
            );
        }
        fixture.network.set_link_hook(|_, _| None);
        let commit_later = async |index: u64| {
            sleep(Duration::from_millis(index * interval_ms + index * 7919 % interval_ms)).await;
            let node_index = (index + index / 11) as usize % nodes.len();
            let result = commit_before_deadline(&nodes[node_index], 3 * round_trip).await;
            assert!(result.is_ok() || node_index >= healthy_nodes.len(), "{index}: {result:?}");
            assert!(
                result.is_ok() || !requires_slow_commits,
                "a slow node has missed its deadline at commit {index}: {result:?}"
            );
        };
        join_all((0..90_000 / interval_ms).map(commit_later)).await;
    }
}
