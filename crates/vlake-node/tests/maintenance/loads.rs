//! Loads on whole nodes: the order of concurrent parts, competing clients and expiry.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{self, join_all, try_join_all};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{sleep, timeout};
use vlake_api::{
    FinishLoadRequest, LoadState, LoadStatus, MAX_FINGERPRINT_COUNT, OpenLoadRequest, RowFormat,
    SearchRequest, WriteResponse,
};
use vlake_catalog::LoadPart;
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind, Result, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, LatencyProfile};
use vlake_table::WriteOptions;

use crate::support::*;

const PART_ROW_COUNT: u64 = 5;
const ROW_COUNT: u64 = 8 * PART_ROW_COUNT;

fn create_request() -> OpenLoadRequest {
    let digest = "digest".to_owned();
    OpenLoadRequest { digest, row_count: ROW_COUNT, match_input: true, ..Default::default() }
}

async fn append_part(node: &TestNode, load: &LoadStatus, first_row: u64) -> Result<WriteResponse> {
    let rows = encode_rows(first_row as i64..(first_row + PART_ROW_COUNT) as i64);
    let load_part = load.epoch.map(|epoch| LoadPart { epoch, first_row });
    let options = WriteOptions { load_part, ..WriteOptions::default() };
    node.node.append(TABLE, RowFormat::Json, rows, options).await
}

/// The offsets of the parts that `load` lacks, last first.
fn list_offsets(load: &LoadStatus) -> impl Iterator<Item = u64> + use<> {
    (load.next_row / PART_ROW_COUNT..ROW_COUNT / PART_ROW_COUNT).rev().map(|it| it * PART_ROW_COUNT)
}

async fn assert_rows_are_in_input_order(node: &TestNode) {
    let request = SearchRequest { exact: true, ..SearchRequest::new(create_vector(1), 1000) };
    let results = node.node.search(TABLE, request).await.unwrap().results;
    let files = node.node.list_files(TABLE, Default::default()).await.unwrap().files;
    let ids = files.iter().flat_map(|file| {
        let mut rows = Vec::from_iter(results.iter().filter(|result| *result.file == *file.path));
        rows.sort_by_key(|result| result.row);
        rows.into_iter().map(|result| result.id.clone())
    });
    assert_eq!(Vec::from_iter(ids), Vec::from_iter((0..ROW_COUNT as i64).map(RowId::Int64)));
}

#[tokio::test(start_paused = true)]
async fn parts_that_arrive_in_reverse_commit_in_order_and_share_log_entries() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    node.store.0.set_latency(Some(LatencyProfile::S3));
    let load = node.node.open_load(TABLE, "job", create_request(), None).await.unwrap();
    let appends = list_offsets(&load).map(|first_row| append_part(&node, &load, first_row));
    let responses = try_join_all(appends).await.unwrap();
    assert!(responses[0].snapshot - load.snapshot <= 4, "{responses:?}");
    assert_rows_are_in_input_order(&node).await;
}

#[tokio::test(start_paused = true)]
async fn competing_clients_on_a_faulty_store_commit_each_row_once() {
    for seed in 0..20 {
        let first_node = TestNode::start(&Role::ALL).await;
        let store = first_node.store.create_handle();
        let nodes = [first_node, store.start_node_with(&[Role::Ingest], 3 + seed, true).await];
        let rng = Mutex::new(Environment::for_test(seed).create_rng());
        nodes[0].store.0.set_fault_hook(move |_| {
            let rng = &mut *rng.lock();
            let delay = Duration::from_millis(rng.random_range(0..4000));
            Some(match rng.random_range(0..40) {
                0 => Fault::Fail,
                1 => Fault::FailAfterApply,
                2 => Fault::ApplyLater(delay),
                3 | 4 => Fault::PauseBefore(sleep(delay).boxed()),
                _ => return None,
            })
        });
        let run_client = async |client_seed: u64| {
            let mut rng = Environment::for_test(100 * seed + client_seed).create_rng();
            loop {
                sleep(Duration::from_millis(rng.random_range(0..3000))).await;
                let node = &nodes[rng.random_range(0..2)].node;
                let results = match node.open_load(TABLE, "job", create_request(), None).await {
                    Ok(load) if load.next_row == ROW_COUNT => return,
                    Ok(load) => {
                        let append = |row| append_part(&nodes[rng.random_range(0..2)], &load, row);
                        join_all(list_offsets(&load).map(append)).await
                    }
                    Err(error) => vec![Err(error)],
                };
                for error in results.into_iter().filter_map(Result::err) {
                    use ErrorKind::{LoadConflict, Overloaded, PartOutOfOrder, Unavailable};
                    let kinds = [LoadConflict, Overloaded, PartOutOfOrder, Unavailable];
                    assert!(kinds.contains(&error.kind()), "seed {seed}: {error}");
                }
            }
        };
        join_all((0..2).map(run_client)).await;
        nodes[0].store.0.clear_fault_hook();
        sleep(Duration::from_secs(10)).await;
        let request = FinishLoadRequest { digest: create_request().digest, client_id: None };
        let response = nodes[0].node.finish_load(TABLE, "job", request.clone()).await.unwrap();
        assert_eq!(nodes[1].node.finish_load(TABLE, "job", request).await.unwrap(), response);
        assert_eq!(response.row_count, ROW_COUNT);
        nodes[0].node.flush_writes(TABLE).await.unwrap();
        assert_rows_are_in_input_order(&nodes[0]).await;
        join_all(nodes.iter().map(|it| it.node.stop())).await;
    }
}

async fn start_node_with_expired_load() -> (TestNode, LoadStatus) {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    let load = node.node.open_load(TABLE, "job", create_request(), None).await.unwrap();
    append_part(&node, &load, 0).await.unwrap();
    node.append_rows(100..101).await;
    sleep(Duration::from_secs(25 * 3600)).await;
    node.node.collect_garbage(TABLE).await.unwrap();
    (node, load)
}

#[tokio::test(start_paused = true)]
async fn rerun_of_an_expired_load_is_refused_and_an_upsert_is_not() {
    let (node, load) = start_node_with_expired_load().await;
    assert_eq!(node.node.list_loads(TABLE).await.unwrap().loads[0].state, LoadState::Expired);
    for key in ["job", "generated"] {
        let error = node.node.open_load(TABLE, key, create_request(), None).await.unwrap_err();
        assert!(error.to_string().contains("over 24 hours ago"), "{error}");
    }
    let request = OpenLoadRequest { upsert: true, ..create_request() };
    node.node.open_load(TABLE, "upsert", request, None).await.unwrap();
    let error = append_part(&node, &load, PART_ROW_COUNT).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::LoadConflict);
}

#[tokio::test(start_paused = true)]
async fn expired_load_is_forgotten_when_another_has_committed_its_input() {
    let (node, _) = start_node_with_expired_load().await;
    let request = OpenLoadRequest { match_input: false, ..create_request() };
    let load = node.node.open_load(TABLE, "unused", request, None).await.unwrap();
    try_join_all(list_offsets(&load).map(|row| append_part(&node, &load, row))).await.unwrap();
    let request = FinishLoadRequest { digest: create_request().digest, client_id: None };
    node.node.finish_load(TABLE, "unused", request).await.unwrap();
    let load = node.node.open_load(TABLE, "generated", create_request(), None).await.unwrap();
    assert_eq!((load.state, load.next_row), (LoadState::Open, 0));
}

#[tokio::test(start_paused = true)]
async fn upsert_begins_when_the_pending_writes_are_visible() {
    let (store, environment) = (TestStore::new(), Environment::for_test(2));
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let mut options = NodeOptions::new("node:1", &Role::ALL, 1 << 30).with_small_thresholds();
    options.indexer.max_uncovered_value_count = 8 * 100;
    let node = Node::start(environment, store.0.clone(), transport, options).await.unwrap();
    let node = TestNode { node, store };
    node.create_table(TABLE).await;
    // A write is pending only if the node's view of the cluster has an index node.
    sleep(Duration::from_secs(1)).await;
    node.store.0.set_latency(Some(LatencyProfile::S3));
    let begin_upsert = async {
        while node.get_status().await.pending_row_count == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        let request = OpenLoadRequest { upsert: true, ..create_request() };
        node.node.open_load(TABLE, "upsert", request, None).await.unwrap();
        assert_eq!(node.get_status().await.row_count, 1000);
    };
    let calls = future::join(node.append_rows(0..1000), begin_upsert);
    timeout(Duration::from_secs(600), calls).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn input_is_refused_if_sampled_fingerprints_cannot_exclude_an_overlap() {
    let create_input = |digest: &str, first: usize, count: usize| OpenLoadRequest {
        digest: digest.into(),
        path_fingerprints: Vec::from_iter(first as u64..(first + count) as u64),
        ..create_request()
    };
    let limit = MAX_FINGERPRINT_COUNT;
    for (stopped_count, new_count) in [(limit, 1), (1, limit), (limit - 1, limit - 1)] {
        let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
        let stopped = create_input("stopped", 0, stopped_count);
        let load = node.node.open_load(TABLE, "stopped", stopped, None).await.unwrap();
        append_part(&node, &load, 0).await.unwrap();
        let request = create_input("new", limit, new_count);
        let result = node.node.open_load(TABLE, "new", request.clone(), None).await;
        let expected = (stopped_count.max(new_count) == limit).then_some(ErrorKind::LoadConflict);
        assert_eq!(result.err().map(|error| error.kind()), expected);
        let keyed_request = OpenLoadRequest { match_input: false, ..request };
        node.node.open_load(TABLE, "keyed", keyed_request, None).await.unwrap();
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn finished_input_is_refused_for_another_client_until_the_keys_expire() {
    let node = TestNode::start(&[Role::Ingest, Role::Query]).await;
    let run_load = async |key: &str, client_id: Option<u64>| {
        let request = OpenLoadRequest { client_id, row_count: PART_ROW_COUNT, ..create_request() };
        let load = node.node.open_load(TABLE, key, request, None).await?;
        append_part(&node, &load, 0).await?;
        let request = FinishLoadRequest { digest: create_request().digest, client_id };
        node.node.finish_load(TABLE, key, request).await
    };
    run_load("first", Some(1)).await.unwrap();
    run_load("second", Some(1)).await.unwrap();
    assert_eq!(run_load("third", Some(2)).await.unwrap_err().kind(), ErrorKind::LoadConflict);
    node.append_rows(100..101).await;
    sleep(Duration::from_secs(25 * 3600)).await;
    node.node.collect_garbage(TABLE).await.unwrap();
    run_load("third", Some(2)).await.unwrap();
}
