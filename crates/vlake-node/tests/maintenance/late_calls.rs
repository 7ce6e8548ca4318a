//! Open bugs in which a healthy node answers late, or with 503. See journal/open-bugs.md.

use std::time::Duration;

use futures::{FutureExt, future};
use serde_json::json;
use tokio::time::{sleep, timeout};
use vlake_api::RowFormat;
use vlake_cluster::Role;
use vlake_core::{ErrorKind, RowId, SlowStorePolicy};
use vlake_storage::{Fault, Latency, LatencyProfile, RequestKind};

use crate::support::*;

const MAX_RESPONSE_TIME: Duration = Duration::from_secs(3);

/// An open bug: see journal/bugs/s3-servers/creation-misses-deadline-on-distant-minio.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the creation has timed out")]
async fn creation_ends_within_the_deadline_on_a_minio_that_is_120_ms_away() {
    let TestNode { node, store } = TestNode::start(&[Role::Ingest]).await;
    // A put on MinIO takes three requests in sequence.
    let (miss, write) = (Latency::from_millis(120, 120), Latency::from_millis(360, 360));
    store.0.declare_blocking_reads();
    store.0.set_latency(Some(LatencyProfile { miss, read: miss, write, ..LatencyProfile::S3 }));
    let request = serde_json::from_value(json!({"name": "new", "dimension": 4})).unwrap();
    let creation = timeout(MAX_RESPONSE_TIME, node.create_table_with_reservation(request, None));
    creation.await.expect("the creation has timed out").unwrap();
}

/// An open bug: see journal/bugs/commits/hung-commit-passes-as-slow-store.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write has no response")]
async fn write_whose_commit_hangs_fails_at_its_deadline_on_a_slow_store() {
    const REQUEST_TIME: Duration = Duration::from_millis(500);
    let TestNode { node, store } = TestNode::start(&[Role::Ingest]).await;
    store.0.set_fault_hook(|request| {
        (request.kind == RequestKind::PutIfAbsent).then(|| Fault::Hold(future::pending().boxed()))
    });
    let answer_other_requests = async {
        loop {
            sleep(REQUEST_TIME).await;
            node.get_environment().get_slow_store_time().record_wait(REQUEST_TIME);
        }
    };
    let write = node.delete(TABLE, vec![RowId::Int64(1)], None);
    let write = SlowStorePolicy::new(node.get_environment(), false).attach(write);
    let result = tokio::select! {
        result = timeout(MAX_RESPONSE_TIME, write) => result.expect("the write has no response"),
        never = answer_other_requests => never,
    };
    assert_eq!(result.unwrap_err().kind(), ErrorKind::Unavailable);
}

/// An open bug: see journal/bugs/filters/attribute-change-fails-concurrent-writes.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the concurrent append has failed: Unavailable")]
async fn append_succeeds_beside_a_change_of_attributes_after_a_removal() {
    let writer = TestNode::start(&[Role::Ingest]).await;
    let encode_row = |id: i64, year| {
        json!({"rows": [{"id": id, "vector": create_vector(id), "year": year}]}).to_string().into()
    };
    let append_row =
        |id, year| writer.node.append(TABLE, RowFormat::Json, encode_row(id, year), None);
    writer.write_encoded_export("exports/a.parquet", encode_row(1, json!("2020"))).await;
    writer.change_files(&["exports/a.parquet"], &[]).await;
    writer.change_files(&[], &["exports/a.parquet"]).await;
    append_row(1, json!(2020)).await.unwrap();
    writer.store.0.set_fault_hook(|request| {
        (request.kind != RequestKind::Get && request.path.ends_with(".parquet"))
            .then(|| Fault::Hold(sleep(Duration::from_millis(500)).boxed()))
    });
    let change_attributes = async {
        sleep(Duration::from_millis(100)).await;
        let request = serde_json::from_value(json!({"attributes": ["year"]})).unwrap();
        writer.node.update_table(TABLE, request, None).await.unwrap();
    };
    let (result, ()) = future::join(append_row(2, json!(2021)), change_attributes).await;
    result.map_err(|error| error.kind()).expect("the concurrent append has failed");
}
