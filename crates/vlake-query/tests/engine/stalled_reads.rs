//! Calls whose reads from the store never end.

use std::time::Duration;

use futures::{FutureExt, future};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_api::{CreateTableRequest, GetRequest, SampleRequest, SearchRequest};
use vlake_cluster::Role;
use vlake_core::RowId;
use vlake_node::Node;
use vlake_storage::Fault;

use crate::attributes::set_attributes;
use crate::harness::{BASE_ROW_COUNT, K, TABLE, TestCluster};

const MAX_RESPONSE_TIME: Duration = Duration::from_secs(3);

/// The table has a tombstone, so a listing reads the ids of its file.
async fn start_node_with_stalled_data_files() -> Node {
    let mut cluster = TestCluster::create_empty(3600).await;
    cluster.append_rows(0..10).await;
    cluster.delete_rows(vec![0]).await;
    cluster.writer.store.set_fault_hook(|request| {
        let is_stalled = request.path.starts_with(TABLE) && request.path.ends_with(".parquet");
        is_stalled.then(|| Fault::Hold(future::pending().boxed()))
    });
    cluster.writer.node
}

#[tokio::test(start_paused = true)]
async fn sample_of_a_stalled_file_fails_within_the_deadline() {
    let node = start_node_with_stalled_data_files().await;
    let request = SampleRequest { limit: Some(1), ..Default::default() };
    let result = timeout(MAX_RESPONSE_TIME, node.sample_rows(TABLE, request)).await;
    result.expect("the sample has timed out").unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn listing_of_a_stalled_file_fails_within_the_deadline() {
    let node = start_node_with_stalled_data_files().await;
    let result = timeout(MAX_RESPONSE_TIME, node.list_files(TABLE, Default::default())).await;
    result.expect("the listing has timed out").unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn stalled_samples_leave_the_memory_for_reads_of_other_tables() {
    let node = start_node_with_stalled_data_files().await;
    node.create_table(CreateTableRequest::new("healthy", 256), None).await.unwrap();
    let get_rows = async || {
        let request = GetRequest::new((0..5000).map(RowId::Int64).collect());
        node.get_rows("healthy", request).await.map(drop).map_err(|error| error.kind())
    };
    get_rows().await.unwrap();
    let samples = future::join_all((0..64).map(|_| node.sample_rows(TABLE, Default::default())));
    let later_get = sleep(10 * MAX_RESPONSE_TIME).then(|()| get_rows());
    let (_, result) = future::join(timeout(20 * MAX_RESPONSE_TIME, samples), later_get).await;
    result.expect("the get beside stalled samples has failed");
}

#[tokio::test(start_paused = true)]
async fn passes_of_a_grouped_search_share_one_deadline() {
    const READ_TIME: Duration = Duration::from_millis(10);
    let mut cluster = TestCluster::create_empty(3600).await;
    set_attributes(&cluster, &["title"]).await.unwrap();
    cluster.append_rows(0..BASE_ROW_COUNT).await;
    let indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
    cluster.wait_until_covered().await;
    indexer.node.stop().await;
    // Each pass reads the store. Each title has one row, so a second pass looks for more.
    let reader =
        cluster.start_node("reader", Role::Ingest, |it| it.query.max_index_bytes = 0).await;
    let request = SearchRequest::new(cluster.queries[0].clone(), K);
    let request = SearchRequest { group_by: Some("title".into()), group_size: Some(3), ..request };
    let search = || reader.node.search(TABLE, request.clone());
    reader.store.set_fault_hook(|_| Some(Fault::Hold(sleep(READ_TIME).boxed())));
    search().await.unwrap();
    let started_at = Instant::now();
    search().await.unwrap();
    let search_time = started_at.elapsed();

    // The first pass takes a part of the deadline, and the last read of the last pass stalls.
    let resumed_at = Instant::now() + Duration::from_millis(800);
    let stalled_at = resumed_at + search_time - READ_TIME * 3 / 2;
    reader.store.set_fault_hook(move |_| {
        Some(Fault::Hold(match Instant::now() {
            now if now < stalled_at => sleep_until(now.max(resumed_at) + READ_TIME).boxed(),
            _ => future::pending().boxed(),
        }))
    });
    let result = timeout(MAX_RESPONSE_TIME, search()).await;
    result.expect("the grouped search has timed out").unwrap_err();
}
