//! Calls that read the store several times end within the promised time.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{PurgeRequest, RowFormat};
use vlake_catalog::{Catalog, Operation};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{
    Fault, InstrumentedStore, Latency, LatencyProfile, MemoryStore, RequestKind, Store,
};

const TABLE: &str = "media";
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(3);

async fn start_node() -> (Node, InstrumentedStore) {
    let environment = Environment::for_test(1);
    let store = InstrumentedStore::new(Arc::new(MemoryStore::new()), environment.clone());
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let options = NodeOptions::new("node:1", &[Role::Ingest], 1 << 30);
    let node = Node::start(environment, Arc::new(store.clone()), transport, options).await.unwrap();
    let request = serde_json::from_value(json!({"name": TABLE, "dimension": 4})).unwrap();
    node.create_table(request, None).await.unwrap();
    (node, store)
}

#[tokio::test(start_paused = true)]
async fn status_does_not_wait_for_a_stalled_progress_report() {
    let (node, store) = start_node().await;
    let table = node.get_catalog().open_table(TABLE).await.unwrap();
    let operation = Operation::BeginBuild { replaced_generation: None, parameters: "".into() };
    table.commit(&table.get_cached_head().unwrap(), operation).await.unwrap();
    store.set_fault_hook(|request| {
        request.path.ends_with("/progress").then(|| Fault::Hold(future::pending().boxed()))
    });
    let status = timeout(MAX_RESPONSE_TIME, node.get_table_status(TABLE)).await;
    assert!(status.expect("the status has timed out").unwrap().rebuild.is_some());
}

#[tokio::test(start_paused = true)]
async fn write_with_a_slow_body_ends_within_one_deadline() {
    check_write_with_slow_body(1).await;
}

/// An open bug: see journal/bugs/maintenance/status-and-writes-read-outside-the-deadline.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write has timed out")]
async fn large_write_with_a_slow_body_ends_within_one_deadline() {
    check_write_with_slow_body(40_000).await;
}

async fn check_write_with_slow_body(id_count: i64) {
    let (node, store) = start_node().await;
    let miss = Latency::from_millis(1100, 1100);
    store.set_latency(Some(LatencyProfile { miss, ..LatencyProfile::S3 }));
    let write = async {
        let body = sleep(Duration::from_millis(10))
            .map(|()| Ok((0..id_count).map(RowId::Int64).collect()));
        node.delete(TABLE, node.receive_write(TABLE, body).await?, None).await
    };
    timeout(MAX_RESPONSE_TIME, write).await.expect("the write has timed out").unwrap();
}

#[tokio::test(start_paused = true)]
async fn first_write_succeeds_if_a_listing_takes_most_of_its_deadline() {
    let delete_row = async |node: &Node, id| {
        let body = node.receive_write(TABLE, future::ok(vec![RowId::Int64(id)])).await?;
        node.delete(TABLE, body, None).await
    };
    let (creator, store) = start_node().await;
    delete_row(&creator, 1).await.unwrap();
    creator.stop().await;
    let environment = Environment::for_test(2);
    let transport = LocalNetwork::new().create_transport(&environment, "node:2");
    let options = NodeOptions::new("node:2", &[Role::Ingest], 1 << 30);
    let node = Node::start(environment, Arc::new(store.clone()), transport, options).await.unwrap();
    store.set_fault_hook(|request| {
        let delay_ms = match request.kind {
            RequestKind::List if request.path.contains("/data") => 2700,
            RequestKind::PutIfAbsent => 300,
            _ => return None,
        };
        Some(Fault::Hold(sleep(Duration::from_millis(delay_ms)).boxed()))
    });
    let first_result = delete_row(&node, 2).await;
    delete_row(&node, 3).await.unwrap();
    first_result.map_err(|error| error.kind()).expect("the first write has failed");
}

#[tokio::test(start_paused = true)]
async fn query_node_gets_ready_beside_a_table_with_a_read_error() {
    let (_, store) = start_node().await;
    store.set_fault_hook(|request| request.path.ends_with("/log/0/000/1").then_some(Fault::Fail));
    let environment = Environment::for_test(2);
    let transport = LocalNetwork::new().create_transport(&environment, "node:2");
    let options = NodeOptions::new("node:2", &[Role::Query], 1 << 30);
    let node = Node::start(environment, Arc::new(store), transport, options).await.unwrap();
    timeout(Duration::from_secs(120), node.wait_until_ready())
        .await
        .expect("the node is not ready");
}

/// Starts a query node on a table with one file that is not indexed. Returns the time until it is ready, up to a minute.
async fn measure_readiness_delay(inject_faults: impl FnOnce(&InstrumentedStore)) -> Duration {
    let (writer, store) = start_node().await;
    let rows = json!({"rows": [{"id": 1, "vector": [1, 2, 3, 4]}]}).to_string();
    writer.append(TABLE, RowFormat::Json, rows.into(), None).await.unwrap();
    writer.stop().await;
    let (environment, started_at) = (Environment::for_test(2), Instant::now());
    inject_faults(&store);
    let transport = LocalNetwork::new().create_transport(&environment, "node:2");
    let options = NodeOptions::new("node:2", &[Role::Query], 1 << 30);
    let node = Node::start(environment, Arc::new(store), transport, options).await.unwrap();
    timeout(Duration::from_secs(60), node.wait_until_ready()).await.ok();
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn object_that_fails_or_hangs_delays_readiness_by_seconds() {
    let hang = || Fault::Hold(future::pending().boxed());
    let faults: [(_, fn() -> Fault); 3] =
        [("fails", || Fault::Fail), ("is throttled", || Fault::Throttle), ("hangs", hang)];
    let mut late_cases = Vec::new();
    for suffix in ["/log/0/000/1", "/log/0/000/2", ".parquet"] {
        for (fault_name, create_fault) in faults {
            let delay = measure_readiness_delay(|store| {
                store.set_fault_hook(move |it| it.path.ends_with(suffix).then(create_fault));
            });
            let delay = delay.await;
            if delay > Duration::from_secs(30) {
                late_cases.push(format!("{suffix} {fault_name}: {delay:?}"));
            }
        }
    }
    assert!(late_cases.is_empty(), "{late_cases:?}");
}

#[tokio::test(start_paused = true)]
async fn node_is_not_ready_while_the_store_fails_all_reads() {
    let (outage_time, started_at) = (Duration::from_secs(20), Instant::now());
    let delay = measure_readiness_delay(|store| {
        store.set_fault_hook(move |request| {
            let is_checked = request.path.starts_with(TABLE) || request.path == "_checks/read";
            (is_checked && started_at.elapsed() < outage_time).then_some(Fault::Fail)
        });
    });
    let delay = delay.await;
    assert!((outage_time..2 * outage_time).contains(&delay), "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn tables_are_listed_beside_a_table_with_a_read_error() {
    let (node, store) = start_node().await;
    store.set_fault_hook(|request| request.path.starts_with("media/log/").then_some(Fault::Fail));
    assert_eq!(node.list_tables().await.unwrap(), [TABLE]);
}

#[tokio::test(start_paused = true)]
async fn dropped_table_is_not_listed_while_reads_fail() {
    for failing_prefix in ["", "media/log/"] {
        let (node, store) = start_node().await;
        node.drop_table(TABLE, None).await.unwrap();
        store.set_fault_hook(move |request| {
            let is_failing =
                request.kind != RequestKind::List && request.path.starts_with(failing_prefix);
            is_failing.then_some(Fault::Fail)
        });
        let result = node.list_tables().await.map_err(|error| error.kind());
        assert_eq!(result, Err(ErrorKind::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn new_node_lists_no_dropped_table_whose_log_is_unreadable() {
    let (node, store) = start_node().await;
    node.drop_table_with_reservation(TABLE, None, |_| true).await.unwrap();
    store.set_fault_hook(|request| request.path.starts_with("media/log/").then_some(Fault::Fail));
    let catalog = Catalog::new(Environment::for_test(2), Arc::new(store), None, Default::default());
    let names = catalog.list_tables().await.unwrap_or_default();
    assert!(names.is_empty(), "the list has a dropped table");
}

/// An open bug for the drops of earlier releases: see journal/bugs/commits/list-returns-dropped-tables.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the list has a dropped table")]
async fn new_node_lists_no_table_that_was_dropped_without_a_reservation() {
    let (node, store) = start_node().await;
    node.drop_table(TABLE, None).await.unwrap();
    store.set_fault_hook(|request| request.path.starts_with("media/log/").then_some(Fault::Fail));
    let catalog = Catalog::new(Environment::for_test(2), Arc::new(store), None, Default::default());
    let names = catalog.list_tables().await.unwrap_or_default();
    assert!(names.is_empty(), "the list has a dropped table");
}

/// Returns the time of a listing that follows `stalled_count` whose directory hangs.
async fn measure_listing_beside_stalled_ones(stalled_count: usize) -> Duration {
    let (node, store) = start_node().await;
    store.put("healthy/0.parquet", "content".into()).await.unwrap();
    store.set_fault_hook(|request| {
        let is_stalled = request.kind == RequestKind::List && request.path.starts_with("stalled");
        is_stalled.then(|| Fault::Hold(future::pending().boxed()))
    });
    let list_directory = |prefix: &str| {
        let request = serde_json::from_value(json!({"prefix": prefix})).unwrap();
        node.list_store_files(request, false)
    };
    let stalled_listings = future::join_all((0..stalled_count).map(|_| list_directory("stalled")));
    let healthy_listing = async {
        sleep(Duration::from_millis(10)).await;
        let started_at = Instant::now();
        assert_eq!(list_directory("healthy").await.unwrap().files.len(), 1);
        started_at.elapsed()
    };
    future::join(stalled_listings, healthy_listing).await.1
}

#[tokio::test(start_paused = true)]
async fn listing_does_not_wait_for_the_end_of_stalled_ones() {
    let duration = measure_listing_beside_stalled_ones(2).await;
    assert!(duration < Duration::from_millis(2500), "{duration:?}");
}

/// An open bug: see journal/bugs/memory/stalled-listings-delay-others.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the listing took")]
async fn listing_beside_many_stalled_ones_ends_within_the_deadline() {
    let duration = measure_listing_beside_stalled_ones(5).await;
    assert!(duration < Duration::from_secs(3), "the listing took {duration:?}");
}

/// The table has one live row and one deleted row.
async fn start_node_with_deleted_row() -> (Node, InstrumentedStore) {
    let (node, store) = start_node().await;
    let rows = json!({"rows": ([1, 2].map(|id| json!({"id": id, "vector": [1, 2, 3, id]})))});
    node.append(TABLE, RowFormat::Json, rows.to_string().into(), None).await.unwrap();
    let body = node.receive_write(TABLE, future::ok(vec![RowId::Int64(1)])).await.unwrap();
    node.delete(TABLE, body, None).await.unwrap();
    (node, store)
}

/// Requests whose path contains `pattern` never end.
async fn start_node_with_stalled_requests(pattern: &'static str) -> Node {
    let (node, store) = start_node_with_deleted_row().await;
    store.set_fault_hook(move |request| {
        request.path.contains(pattern).then(|| Fault::Hold(future::pending().boxed()))
    });
    node
}

#[tokio::test(start_paused = true)]
async fn flush_on_a_stalled_store_fails_within_the_deadline() {
    let node = start_node_with_stalled_requests("").await;
    timeout(MAX_RESPONSE_TIME, node.flush_writes(TABLE)).await.unwrap().unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn list_of_tables_on_a_stalled_store_fails_within_the_deadline() {
    let node = start_node_with_stalled_requests("").await;
    let result = timeout(MAX_RESPONSE_TIME, node.list_tables()).await;
    result.expect("the list of tables has timed out").unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn purge_of_one_stalled_file_fails_within_the_deadline() {
    let node = start_node_with_stalled_requests(".parquet").await;
    let result = timeout(MAX_RESPONSE_TIME, node.purge_table(TABLE, PurgeRequest::default())).await;
    result.expect("the purge has timed out").unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn backup_of_one_stalled_file_fails_within_the_deadline() {
    let node = start_node_with_stalled_requests(".parquet").await;
    let backup = node.back_up_table(TABLE, Arc::new(MemoryStore::new()), |_| Ok(()));
    timeout(MAX_RESPONSE_TIME, backup).await.expect("the backup has timed out").unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn table_is_created_and_dropped_on_a_distant_minio_but_not_awaited_on_a_stalled_one() {
    let (node, store) = start_node().await;
    let (miss, write) = (Latency::from_millis(200, 200), Latency::from_millis(600, 600));
    store.declare_blocking_reads();
    store.set_latency(Some(LatencyProfile { miss, read: miss, write, ..LatencyProfile::S3 }));
    let create_table = || {
        let request = serde_json::from_value(json!({"name": "new", "dimension": 4})).unwrap();
        node.create_table_with_reservation(request, None)
    };
    let started_at = tokio::time::Instant::now();
    create_table().await.unwrap();
    assert!(started_at.elapsed() > MAX_RESPONSE_TIME, "one deadline has sufficed");
    node.drop_table_with_reservation("new", None, |_| true).await.unwrap();

    store.set_fault_hook(|_| Some(Fault::Hold(future::pending().boxed())));
    timeout(MAX_RESPONSE_TIME, create_table()).await.unwrap().unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn table_is_created_and_dropped_on_a_minio_whose_writes_are_slow() {
    let (node, store) = start_node().await;
    store.declare_blocking_reads();
    let paths = Arc::new(std::sync::Mutex::new(Vec::new()));
    let written_paths = paths.clone();
    store.set_fault_hook(move |request| {
        let is_read =
            matches!(request.kind, RequestKind::Get | RequestKind::Head | RequestKind::List);
        (!is_read).then(|| {
            written_paths.lock().unwrap().push(request.path.to_owned());
            Fault::PauseBefore(sleep(Duration::from_millis(600)).boxed())
        })
    });
    let request = serde_json::from_value(json!({"name": "new", "dimension": 4})).unwrap();
    node.create_table_with_reservation(request, None).await.unwrap();
    node.drop_table_with_reservation("new", None, |_| true).await.unwrap();

    let paths = paths.lock().unwrap();
    let find_index = |prefix| paths.iter().position(|path| path.starts_with(prefix)).unwrap();
    let is_concurrent = find_index("_aliases/") < find_index("_active/new/");
    assert!(is_concurrent, "the reservation has waited for the activation: {paths:?}");
}

#[tokio::test(start_paused = true)]
async fn panic_of_the_committer_fails_only_its_commits() {
    let (node, store) = start_node().await;
    let delete_row = async |id| {
        let body = node.receive_write(TABLE, future::ok(vec![RowId::Int64(id)])).await?;
        node.delete(TABLE, body, None).await
    };
    delete_row(1).await.unwrap();
    store.set_fault_hook(|request| {
        let is_commit = request.kind == RequestKind::PutIfAbsent && request.path.contains("/log/");
        is_commit.then(|| Fault::Hold(async { panic!("defect") }.boxed()))
    });
    assert_eq!(delete_row(2).await.unwrap_err().kind(), ErrorKind::Unavailable);
    store.clear_fault_hook();
    delete_row(2).await.expect("the committer has ended");
}

#[tokio::test(start_paused = true)]
async fn long_calls_succeed_on_a_store_that_is_slow_but_answers() {
    let (node, store) = start_node_with_deleted_row().await;
    delay_data_files(&store, Duration::from_millis(2800));
    node.sample_rows(TABLE, Default::default()).await.unwrap();
    node.list_files(TABLE, Default::default()).await.unwrap();
    node.back_up_table(TABLE, Arc::new(MemoryStore::new()), |_| Ok(())).await.unwrap();
    node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_long_call_succeeds_if_each_request_exceeds_the_timeout() {
    const LATENCY: Duration = Duration::from_secs(10);
    let (node, store) = start_node_with_deleted_row().await;
    delay_data_files(&store, LATENCY);
    let purge_table = || node.purge_table(TABLE, PurgeRequest::default());
    assert_eq!(purge_table().await.unwrap_err().kind(), ErrorKind::Unavailable);
    sleep(3 * LATENCY).await;
    assert_eq!(purge_table().await.unwrap().erased_row_count, 1);
}

#[tokio::test(start_paused = true)]
async fn third_call_succeeds_if_the_first_read_of_each_object_exceeds_the_timeout() {
    let (node, store) = start_node_with_deleted_row().await;
    for expected in [Err(ErrorKind::Unavailable), Err(ErrorKind::Unavailable), Ok(())] {
        let warm_up = sleep(Duration::from_secs(4)).boxed().shared();
        store.set_fault_hook(move |request| {
            request.path.ends_with(".parquet").then(|| Fault::Hold(warm_up.clone().boxed()))
        });
        let result = node.sample_rows(TABLE, Default::default()).await;
        assert_eq!(result.map(drop).map_err(|error| error.kind()), expected);
        sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_slow_store_of_the_node_itself_changes_deadlines() {
    let (node, store) = start_node_with_deleted_row().await;
    let delay_requests = |store: &InstrumentedStore| {
        store.set_fault_hook(|_| Some(Fault::Hold(sleep(Duration::from_millis(400)).boxed())));
    };
    let destination =
        InstrumentedStore::new(Arc::new(MemoryStore::new()), Environment::for_test(2));
    delay_requests(&destination);
    node.back_up_table(TABLE, Arc::new(destination), |_| Ok(())).await.unwrap();
    let slow_time = node.get_environment().get_slow_store_time();
    assert_eq!(slow_time.get_total(), Duration::ZERO);
    delay_requests(&store);
    for _ in 0..10 {
        node.get_table_status(TABLE).await.unwrap();
    }
    assert!(slow_time.get_total() > Duration::from_secs(1), "{slow_time:?}");
}

#[tokio::test(start_paused = true)]
async fn stall_that_has_ended_does_not_extend_the_next_timeout() {
    let (node, store) = start_node_with_deleted_row().await;
    for _ in 0..2 {
        let stall = sleep(3 * MAX_RESPONSE_TIME).boxed().shared();
        store.set_fault_hook(move |request| {
            request.path.ends_with(".parquet").then(|| Fault::Hold(stall.clone().boxed()))
        });
        let listing = timeout(MAX_RESPONSE_TIME, node.list_files(TABLE, Default::default()));
        listing.await.expect("the listing has timed out").unwrap_err();
        sleep(3 * MAX_RESPONSE_TIME).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_whose_caller_has_given_up_in_the_queue_does_not_run() {
    let (node, store) = start_node_with_deleted_row().await;
    delay_data_files(&store, Duration::from_secs(2));
    let [first, second] = [(); 2].map(|()| Arc::new(MemoryStore::new()));
    for destination in [&first, &second] {
        let backup = node.back_up_table(TABLE, destination.clone(), |_| Ok(()));
        timeout(Duration::from_millis(100), backup).await.unwrap_err();
    }
    sleep(Duration::from_secs(600)).await;
    assert!(!first.list_all("media/log").await.unwrap().is_empty());
    assert_eq!(second.list_all("").await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn backup_whose_uploads_stall_releases_its_memory_and_fails() {
    check_memory_during_stalled_uploads(1).await;
}

/// An open bug: see journal/bugs/backup/long-stall-of-uploads-delays-large-appends.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the backup holds the memory for writes")]
async fn backup_whose_uploads_stall_releases_its_memory_for_each_large_request() {
    check_memory_during_stalled_uploads(20).await;
}

async fn check_memory_during_stalled_uploads(request_count: usize) {
    let (node, _) = start_node_with_deleted_row().await;
    let destination =
        InstrumentedStore::new(Arc::new(MemoryStore::new()), Environment::for_test(2));
    destination.set_fault_hook(|request| {
        (request.kind == RequestKind::Put && request.path.ends_with(".parquet"))
            .then(|| Fault::Hold(future::pending().boxed()))
    });
    let (_, budget) = node.get_write_resources();
    let reserve_all = async {
        for _ in 0..request_count {
            sleep(Duration::from_secs(1)).await;
            let reserve = timeout(MAX_RESPONSE_TIME, budget.reserve(budget.get_capacity_bytes()));
            reserve.await.expect("the backup holds the memory for writes");
        }
    };
    let backup = node.back_up_table(TABLE, Arc::new(destination), |_| Ok(()));
    let (result, ()) = future::join(timeout(Duration::from_secs(900), backup), reserve_all).await;
    assert_eq!(
        result.expect("the backup has timed out").unwrap_err().kind(),
        ErrorKind::Unavailable
    );
}

fn delay_data_files(store: &InstrumentedStore, delay: Duration) {
    store.set_fault_hook(move |request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(sleep(delay).boxed()))
    });
}
