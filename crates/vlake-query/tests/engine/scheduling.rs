//! Costly searches beside ordinary ones, and the resource that a refusal names.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_api::SearchRequest;
use vlake_cluster::Role;
use vlake_core::{ErrorKind, Resource};
use vlake_node::NodeOptions;
use vlake_storage::{Fault, LatencyProfile};

use crate::harness::{K, TABLE, TestCluster, measure_index_bytes};

/// Every search is then costly, and each shard of its rounds is a slice.
fn slice_all_searches(options: &mut NodeOptions) {
    options.query.min_wide_cluster_count = 1;
    options.query.min_costly_cpu_time = Duration::ZERO;
}

#[tokio::test(start_paused = true)]
async fn slices_change_no_answer_on_a_whole_copy_or_on_owners() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    cluster.delete_rows((0..2000).step_by(3).collect()).await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let query = &cluster.queries[0];
    let create_request = |(k, filter): (usize, Option<&str>)| SearchRequest {
        filter: filter.map(str::to_owned),
        ..SearchRequest::new(query.clone(), k)
    };
    let requests = [(K, None), (1000, None), (K, Some("id < 100")), (200, Some("id > 500"))]
        .map(create_request);
    let mut expected = Vec::new();
    for request in &requests {
        expected.push(node.node.search(TABLE, request.clone()).await.unwrap().results);
    }
    node.node.stop().await;

    let mut nodes = vec![cluster.start_node("sliced", Role::Query, slice_all_searches).await];
    let index_bytes = measure_index_bytes(&cluster.get_head().await) as usize;
    for name in ["owner-0", "owner-1"] {
        let configure = |options: &mut NodeOptions| {
            slice_all_searches(options);
            options.query.max_index_bytes = index_bytes;
        };
        nodes.push(cluster.start_node(name, Role::Query, configure).await);
    }
    nodes.push(cluster.start_node("coordinator", Role::Ingest, slice_all_searches).await);
    for node in &nodes {
        // The second pass finds the columns in memory.
        for (request, expected) in requests.iter().zip(&expected).cycle().take(8) {
            assert_eq!(node.node.search(TABLE, request.clone()).await.unwrap().results, *expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn ordinary_searches_overtake_costly_ones_of_which_the_excess_is_refused() {
    const COSTLY_COUNT: usize = 12;
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let configure = |options: &mut NodeOptions| {
        options.query.min_costly_cpu_time = Duration::from_micros(1);
        options.query.max_admitted_cpu_time = Duration::from_micros(8);
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    // The node learns the mean cost.
    for query in cluster.queries.iter().cycle().take(1000) {
        node.search(query).await;
    }
    let outcomes = Mutex::new(Vec::new());
    let search = async |k: usize| {
        let request = SearchRequest::new(cluster.queries[1].clone(), k);
        let error = node.node.search(TABLE, request).await.err();
        outcomes.lock().push((k, error.map(|error| error.kind())));
    };
    future::join_all([1000; COSTLY_COUNT].into_iter().chain([K; 2]).map(search)).await;
    let (refusals, answers): (Vec<_>, Vec<_>) =
        outcomes.into_inner().into_iter().partition(|(_, kind)| kind.is_some());
    assert_eq!(refusals, [(1000, Some(ErrorKind::Overloaded)); COSTLY_COUNT - 8]);
    assert_eq!(answers[..2], [(K, None); 2]);
}

#[tokio::test(start_paused = true)]
async fn concurrency_limit_names_the_store_only_while_it_stalls() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let configure = |options: &mut NodeOptions| options.query.max_concurrent_query_count = 50;
    let node = cluster.start_node("query", Role::Query, configure).await;
    let list_resources = async |search_count: u32, interval: Duration| {
        let search = async |index| {
            sleep(interval * index).await;
            let request = SearchRequest::new(cluster.queries[0].clone(), K);
            node.node.search(TABLE, request).await.err()?.get_exhausted_resource()
        };
        let mut resources = future::join_all((0..search_count).map(search)).await;
        resources.retain(Option::is_some);
        resources.dedup();
        resources
    };
    node.store.set_latency(Some(LatencyProfile::S3));
    assert_eq!(list_resources(60, Duration::ZERO).await, [Some(Resource::Memory)]);
    node.store.set_fault_hook(|_| Some(Fault::Hold(future::pending().boxed())));
    assert_eq!(list_resources(700, Duration::from_millis(10)).await, [Some(Resource::Store)]);
}

#[tokio::test(start_paused = true)]
async fn queued_searches_share_a_probe_that_starts_after_their_arrival() {
    const SEARCH_COUNT: usize = 200;
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    cluster.search_all(&node).await;
    // The node then learns of a commit only by a probe.
    cluster.network.set_link_hook(|_, _| None);
    let probe_count = Arc::new(AtomicUsize::new(0));
    let counter = probe_count.clone();
    node.store.set_fault_hook(move |request| {
        counter.fetch_add(request.path.contains("/log/").into(), Ordering::Relaxed);
        None
    });
    for id in 0..3 {
        cluster.delete_rows(vec![id]).await;
        let expected_snapshot = cluster.get_head().await.get_id();
        probe_count.store(0, Ordering::Relaxed);
        let searches = (0..SEARCH_COUNT).map(|_| node.search(&cluster.queries[0]));
        let responses = future::join_all(searches).await;
        assert!(responses.iter().all(|response| response.snapshot >= expected_snapshot));
        assert!(probe_count.load(Ordering::Relaxed) < SEARCH_COUNT / 2, "{probe_count:?}");
    }
}
