//! Nodes that die, pause or see store errors, and objects that are damaged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_cluster::Service;
use vlake_indexer::{IndexerOptions, RunCursor, verify_runs};
use vlake_storage::{Fault, LatencyProfile, RequestKind};

use crate::harness::{Harness, IndexNode, create_manual_options, get_generation_number};

/// Options with which a rebuild of 1,000 rows takes one node 50 s.
fn create_throttled_options() -> IndexerOptions {
    IndexerOptions { max_rebuild_row_rate: Some(20.0), ..create_manual_options() }
}

/// Counts the tasks that `node` completes from now on.
fn count_markers(node: &IndexNode) -> Arc<AtomicUsize> {
    let marker_count = Arc::new(AtomicUsize::new(0));
    let counter = marker_count.clone();
    node.store.set_fault_hook(move |request| {
        let is_marker = request.kind == RequestKind::PutIfAbsent && request.path.ends_with(".done");
        counter.fetch_add(usize::from(is_marker), Ordering::Relaxed);
        None
    });
    marker_count
}

#[tokio::test(start_paused = true)]
async fn added_nodes_share_a_running_rebuild_without_repeating_tasks() {
    let mut results = Vec::new();
    for node_count in [1, 3] {
        let mut harness = Harness::new(1).await;
        harness.append_files(10, 100).await;
        let mut nodes = vec![harness.start_node(create_throttled_options()).await];
        let mut counts = vec![count_markers(&nodes[0])];
        harness.wait_until(|head| head.get_build().is_some()).await;
        let started_at = Instant::now();
        while nodes.len() < node_count {
            nodes.push(harness.start_node(create_throttled_options()).await);
            counts.extend(nodes.last().map(count_markers));
        }
        harness.wait_for_generation(1).await;
        let counts: Vec<usize> = counts.iter().map(|count| count.load(Ordering::Relaxed)).collect();
        assert!(!counts.contains(&0), "{counts:?}");
        results.push((counts.iter().sum::<usize>(), started_at.elapsed()));
    }
    let [(single_count, single_duration), (shared_count, shared_duration)] = results[..] else {
        unreachable!()
    };
    assert!(shared_count <= single_count + 1, "{results:?}");
    assert!(shared_duration < single_duration.mul_f64(0.6), "{results:?}");
}

/// The node that began the build stops at its `request_index`-th write, and a second one starts.
async fn stop_first_node_at(request_index: usize, is_killed: bool) -> bool {
    let mut harness = Harness::new(request_index as u64).await;
    harness.append_files(10, 100).await;
    harness.delete(0..50).await;
    let first = harness.start_node(create_manual_options()).await;
    let resumed_at = Instant::now() + Duration::from_secs(30);
    let write_count = Arc::new(AtomicUsize::new(0));
    let counter = write_count.clone();
    first.store.set_fault_hook(move |request| {
        let is_write = matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent);
        let count = counter.fetch_add(usize::from(is_write), Ordering::Relaxed);
        (count >= request_index && Instant::now() < resumed_at)
            .then(|| Fault::PauseBefore(sleep_until(resumed_at).boxed()))
    });
    sleep(Duration::from_secs(2)).await;
    let head = harness.wait_until(|_| true).await;
    if head.get_generation().is_some() {
        return false;
    }
    first.set_isolated(true);
    let first = if is_killed {
        first.kill();
        None
    } else {
        Some(first)
    };

    let second = harness.start_node(create_manual_options()).await;
    let repeated_count = Arc::new(AtomicUsize::new(0));
    let counter = repeated_count.clone();
    second.store.set_fault_hook(move |request| {
        let is_later_claim = request.kind == RequestKind::PutIfAbsent
            && request.path.contains("/tasks/")
            && ![".0", ".done"].iter().any(|extension| request.path.ends_with(extension));
        counter.fetch_add(usize::from(is_later_claim), Ordering::Relaxed);
        None
    });
    harness.wait_for_generation(1).await;
    // A node with one thread runs two tasks at once.
    assert!(repeated_count.load(Ordering::Relaxed) <= 2, "{repeated_count:?} tasks were repeated");
    assert!(Instant::now() < resumed_at, "the rebuild waited for the stopped node");
    if let Some(build) = head.get_build() {
        let applied_snapshot = harness.get_generation().bases[0].applied_snapshot;
        assert_eq!(applied_snapshot, build.id, "the build was started again");
    }
    if let Some(first) = first {
        sleep_until(resumed_at).await;
        first.set_isolated(false);
        harness.append(10).await;
        sleep(Duration::from_secs(10)).await;
        harness.wait_for_generation(1).await;
        assert_eq!(harness.get_generation().number, 1);
    }
    true
}

#[tokio::test(start_paused = true)]
async fn rebuild_survives_a_kill_or_pause_at_every_write() {
    let mut request_index = 0;
    while stop_first_node_at(request_index, request_index % 2 == 0).await {
        request_index += 1;
    }
    assert!(request_index > 50, "the rebuild made only {request_index} writes");
}

#[tokio::test(start_paused = true)]
async fn all_work_completes_under_store_errors() {
    for seed in 0..4 {
        let mut harness = Harness::new(seed).await;
        harness.append_files(10, 100).await;
        let mut nodes = Vec::new();
        for _ in 0..2 {
            let node = harness.start_node(create_manual_options()).await;
            let environment = harness.environment.clone();
            node.store.set_latency(Some(LatencyProfile::S3));
            node.store.set_fault_hook(move |_| match environment.generate_u64() % 200 {
                0 => Some(Fault::Fail),
                1 => Some(Fault::FailAfterApply),
                2 => Some(Fault::ApplyLater(Duration::from_secs(2))),
                3 => Some(Fault::Reject),
                _ => None,
            });
            nodes.push(node);
        }
        harness.wait_for_generation(1).await;
        harness.request_rebuild().await;
        for round in 0..30 {
            harness.append(10).await;
            harness.delete(round * 40..round * 40 + 5).await;
            sleep(Duration::from_secs(1)).await;
            harness.check_index().await;
        }
        harness.wait_for_generation(2).await;
        harness.wait_until(|head| head.get_tombstone_count() == 0).await;
        harness.check_index().await;
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_build_is_abandoned_and_replaced() {
    let mut harness = Harness::new(2).await;
    harness.append(1000).await;
    let node = harness.start_node(create_manual_options()).await;
    node.store.set_fault_hook(|request| request.path.ends_with(".spill").then_some(Fault::Fail));
    let head = harness.wait_until(|head| head.get_build().is_some()).await;
    let stalled_id = head.get_build().unwrap().id;
    harness.wait_until(|head| head.get_build().is_some_and(|build| build.id != stalled_id)).await;
    node.store.clear_fault_hook();
    harness.wait_for_generation(1).await;
}

#[tokio::test(start_paused = true)]
async fn slow_build_is_not_abandoned() {
    // The smaller build runs on the leader alone. Each task of the larger one waits for minutes.
    for row_count in [200, 1000] {
        let mut harness = Harness::new(2).await;
        harness.append(row_count).await;
        let options = IndexerOptions {
            max_rebuild_row_rate: Some(row_count as f64 / 400.0),
            stall_timeout: Duration::from_secs(6),
            ..create_manual_options()
        };
        let _nodes = [harness.start_node(options.clone()).await, harness.start_node(options).await];
        let head = harness
            .wait_until(|head| {
                head.get_generation().is_some() || head.get_build_failure().is_some()
            })
            .await;
        assert_eq!(head.get_build_failure(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn work_that_panics_is_repeated() {
    let mut harness = Harness::new(2).await;
    let node = harness.start_node(create_manual_options()).await;
    for (extension, row_count) in [(".base", 200), (".delta", 10)] {
        let put_count = Arc::new(AtomicUsize::new(0));
        let counter = put_count.clone();
        node.store.set_fault_hook(move |request| {
            if request.path.ends_with(extension) && counter.fetch_add(1, Ordering::Relaxed) == 0 {
                panic!("the first request for {extension} panics");
            }
            None
        });
        harness.append(row_count).await;
        harness.wait_for_generation(1).await;
        assert!(put_count.load(Ordering::Relaxed) > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn lasting_failure_is_recorded_until_a_generation_is_published() {
    // The smaller build runs on the leader alone, and repeats its first steps after each failure.
    for row_count in [200, 1000] {
        let mut harness = Harness::new(5).await;
        harness.append(row_count).await;
        let node = harness.start_node(create_manual_options()).await;
        node.store.set_fault_hook(|request| request.path.ends_with(".base").then_some(Fault::Fail));
        let started_at = Instant::now();
        let head = harness.wait_until(|head| head.get_build_failure().is_some()).await;
        assert!((15..40).contains(&started_at.elapsed().as_secs()), "{:?}", started_at.elapsed());
        assert!(head.get_build_failure().unwrap().message.contains(".base"));
        node.store.clear_fault_hook();
        harness.wait_for_generation(1).await;
        assert_eq!(harness.get_head().get_build_failure(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_merge_does_not_count_as_a_stall_after_a_rebuild_has_replaced_its_inputs() {
    let mut harness = Harness::new(5).await;
    harness.append(1000).await;
    let options = IndexerOptions { min_fold_row_count: 1000, ..create_manual_options() };
    let node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    // A waiting write asks this.
    let is_stalled = async || {
        let service = Service::<Arc<str>, ()>::new("indexer.check_progress.v1");
        let (address, name) = (node.cluster.get_address(), "table".into());
        node.cluster.call(address, &service, &name, Duration::from_secs(1)).await.is_err()
    };
    node.store.set_fault_hook(|request| {
        (request.kind == RequestKind::Get && request.path.ends_with(".delta"))
            .then_some(Fault::Fail)
    });
    for _ in 0..6 {
        harness.append(1).await;
        sleep(Duration::from_secs(1)).await;
    }
    sleep(Duration::from_secs(400)).await;
    assert!(is_stalled().await);
    harness.request_rebuild().await;
    harness.wait_until(|head| get_generation_number(head) == 2).await;
    sleep(Duration::from_secs(400)).await;
    assert!(!is_stalled().await);
}

#[tokio::test(start_paused = true)]
async fn late_attempt_whose_inputs_are_deleted_does_not_abandon_the_build() {
    let mut harness = Harness::new(3).await;
    harness.append(1000).await;
    let first = harness.start_node(create_throttled_options()).await;
    let head = harness.wait_until(|head| head.get_build().is_some()).await;
    let build_id = head.get_build().unwrap().id;
    let (resume, resumed) = watch::channel(false);
    let (pause, mut paused) = watch::channel(false);
    first.store.set_fault_hook(move |request| {
        let is_input = request.kind == RequestKind::Get && request.path.ends_with(".sample");
        pause.send_modify(|is_paused| *is_paused |= is_input);
        let mut resumed = resumed.clone();
        let wait = async move { drop(resumed.wait_for(|is_resumed| *is_resumed).await) };
        pause.borrow().then(|| Fault::PauseBefore(wait.boxed()))
    });
    paused.wait_for(|is_paused| *is_paused).await.unwrap();
    first.set_isolated(true);

    let _second = harness.start_node(create_throttled_options()).await;
    let directory = format!("{}/spills", head.get_scratch_directory(build_id));
    loop {
        assert!(harness.wait_until(|_| true).await.get_generation().is_none());
        let objects = harness.store.list_all(&directory).await.unwrap();
        if objects.iter().all(|object| object.path.ends_with(".spill")) {
            break;
        }
        sleep(Duration::from_millis(100)).await;
    }
    resume.send_replace(true);
    harness.wait_for_generation(1).await;
    assert_eq!(harness.get_generation().bases[0].applied_snapshot, build_id);
}

async fn damage_object(harness: &Harness, path: &str) {
    let mut content = harness.store.get(path).await.unwrap().to_vec();
    let index = content.len() / 3;
    content[index] ^= 1;
    harness.store.put(path, Bytes::from(content)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn build_with_a_damaged_scratch_object_starts_again() {
    for extension in [".sample", ".points", ".spill"] {
        let mut harness = Harness::new(3).await;
        harness.append(1000).await;
        let _node = harness.start_node(create_throttled_options()).await;
        let head = harness.wait_until(|head| head.get_build().is_some()).await;
        let build_id = head.get_build().unwrap().id;
        loop {
            let objects =
                harness.store.list_all(&head.get_scratch_directory(build_id)).await.unwrap();
            if let Some(object) = objects.iter().find(|object| object.path.ends_with(extension)) {
                break damage_object(&harness, &object.path).await;
            }
            sleep(Duration::from_millis(100)).await;
        }
        harness.wait_for_generation(1).await;
        assert!(harness.get_generation().bases[0].applied_snapshot > build_id, "{extension}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_takes_over_a_damaged_build_publishes_a_correct_index() {
    let extensions = [".done", ".sample", ".points", ".spill", "progress"];
    for seed in 0..42 {
        // From seed 30 on, the first node has deleted the inputs of its finished steps.
        let keeps_inputs = seed < 30;
        let extension = if keeps_inputs { extensions[seed % 5] } else { extensions[3 + seed % 2] };
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed as u64);
        let mut harness = Harness::new(seed as u64).await;
        harness.append(1000).await;
        let first = harness.start_node(create_throttled_options()).await;
        first.store.set_fault_hook(move |request| {
            (keeps_inputs && request.kind == RequestKind::Delete).then_some(Fault::Fail)
        });
        let head = harness.wait_until(|head| head.get_build().is_some()).await;
        let directory = head.get_scratch_directory(head.get_build().unwrap().id);
        let path = loop {
            sleep(Duration::from_millis(rng.random_range(0..8000))).await;
            let objects = harness.store.list_all(&directory).await.unwrap().into_iter();
            let objects = objects.filter(|object| object.path.ends_with(extension));
            if let Some(object) = objects.choose(&mut rng) {
                break object.path;
            }
        };
        first.kill();
        let mut content = harness.store.get(&path).await.unwrap().to_vec();
        let position = rng.random_range(0..content.len());
        match seed % 3 {
            0 => content[position] ^= 1 << rng.random_range(0..8),
            1 => content.truncate(position),
            _ => rng.fill(&mut content[..]),
        }
        harness.store.put(&path, content.into()).await.unwrap();
        let _second = harness.start_node(create_manual_options()).await;
        harness.wait_for_generation(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_artifact_is_found_and_rebuilt() {
    for (target, is_verified) in (0..4).flat_map(|target| [(target, false), (target, true)]) {
        let mut harness = Harness::new(4).await;
        harness.append(1000).await;
        let node = harness.start_node(create_manual_options()).await;
        harness.wait_for_generation(1).await;
        harness.append(20).await;
        harness.wait_for_generation(1).await;
        node.kill();
        let (head, generation) = (harness.get_head(), harness.get_generation());
        // Each part ends after about two runs.
        let verify = async || {
            let Harness { environment, store, table, .. } = &harness;
            let (mut problems, mut cursor) = (BTreeMap::new(), Some(RunCursor::Base(0)));
            while let Some(start) = cursor {
                let found;
                (found, cursor) =
                    verify_runs(environment, store, table, &head, start, 40_000).await.unwrap();
                problems.extend(found);
            }
            Vec::from_iter(problems)
        };
        assert!(verify().await.is_empty());

        let path = [
            &generation.model.path,
            &generation.bases[1].object.path,
            &generation.deltas[0].object.path,
            &generation.cell_map.as_ref().unwrap().path,
        ][target];
        damage_object(&harness, path).await;
        if is_verified {
            let problems = verify().await;
            let [(damaged_path, error)] = &problems[..] else { panic!("{problems:?}") };
            assert!(damaged_path == path && error.to_string().contains(&**path), "{problems:?}");
        } else {
            // The delta and the fold of these rows read every object.
            harness.append(100).await;
        }
        let _node = harness.start_node(create_manual_options()).await;
        harness.wait_for_generation(2).await;
    }
}
