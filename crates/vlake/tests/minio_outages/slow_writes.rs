//! The writes that a commit sends in sequence, on a MinIO whose writes are slow or lost.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use axum::http::Method;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, CatalogOptions, Snapshot, Table, TableSettings};
use vlake_core::{Environment, MemoryBudget, Result, RowFormat};
use vlake_storage::SyncCaller;
use vlake_table::{CommitPermit, TableOptions, Write, WriteGate, Writer};

use crate::{
    ENTRY_PATH, MockMinio, Parameters, delete_row, limit_store, open_two_writers, start_server,
};

/// Only a failing test waits for this long.
const TIMEOUT: Duration = Duration::from_secs(30);

/// A request that takes effect once this is dropped.
pub struct HeldRequest {
    /// The operation, and the extension of the key or `entry`.
    step: String,
    upload_id: Option<String>,
    _release: oneshot::Sender<()>,
}

/// Applies `write_latency` and `held_requests` to the writes and to the listings of uploads.
pub async fn delay_request(
    server: &Mutex<MockMinio>,
    method: &Method,
    key: &str,
    parameters: &Parameters,
) {
    let server = server.lock().await;
    let upload_id = parameters.get("uploadId").cloned();
    let operation = match (method.as_str(), &upload_id) {
        ("PUT", None) => "put",
        ("POST", None) if server.objects.contains_key(key) => "flush",
        ("POST", None) => "start",
        ("PUT", Some(_)) => "part",
        ("POST", Some(_)) => "complete",
        ("DELETE", Some(_)) => "abort",
        ("GET", _) if parameters.contains_key("uploads") => "list",
        _ => return,
    };
    let key = parameters.get("prefix").map_or(key, String::as_str);
    let object = if key == ENTRY_PATH { "entry" } else { key.rsplit(['.', '-']).next().unwrap() };
    let (_release, released) = oneshot::channel();
    let request = HeldRequest { step: format!("{operation} {object}"), upload_id, _release };
    drop(server.held_requests.as_ref().map(move |sender| sender.send(request)));
    let latency = server.write_latency;
    drop(server);
    released.await.ok();
    if !latency.is_zero() && operation != "list" {
        sleep(latency).await;
    }
}

struct Requests(mpsc::UnboundedReceiver<HeldRequest>);

impl Requests {
    async fn intercept(server: &Mutex<MockMinio>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        server.lock().await.held_requests = Some(sender);
        Self(receiver)
    }

    /// Releases the requests before the next one that matches `is_expected`.
    async fn find_request(&mut self, is_expected: impl Fn(&str) -> bool) -> HeldRequest {
        loop {
            let request = self.0.recv().await.unwrap();
            if is_expected(&request.step) {
                return request;
            }
        }
    }

    /// Holds each round's requests until all of them have arrived. No request of a later round may arrive earlier.
    /// A step that is also in the next round stays held.
    async fn run_rounds(mut self, rounds: &[&[&str]]) {
        let mut held = Vec::<HeldRequest>::new();
        for (index, round) in rounds.iter().enumerate() {
            let is_pending = |step: &str| rounds[index..].iter().any(|it| it.contains(&step));
            held.retain(|request| round.contains(&&*request.step));
            let mut missing = BTreeSet::from_iter(round.iter().copied());
            missing.retain(|step| held.iter().all(|request| request.step != *step));
            loop {
                let duration = if missing.is_empty() { Duration::from_millis(50) } else { TIMEOUT };
                let Ok(request) = timeout(duration, self.find_request(is_pending)).await else {
                    assert!(missing.is_empty(), "{missing:?} did not arrive in round {index}");
                    break;
                };
                assert!(round.contains(&&*request.step), "{} is in round {index}", request.step);
                missing.remove(&*request.step);
                held.push(request);
            }
        }
    }
}

#[tokio::test]
async fn upsert_takes_five_rounds_of_writes_and_its_objects_are_durable_before_its_entry() {
    check_rounds_of_upsert("flush parquet").await;
    check_rounds_of_upsert("flush change").await;
}

/// `last_flush` ends after the other requests of its round, and the completion must wait for it.
async fn check_rounds_of_upsert(last_flush: &str) {
    let ((server, store), environment) = (start_server().await, Environment::for_system(1));
    let store = limit_store(&store);
    let options = CatalogOptions { max_inline_size_bytes: 0, ..CatalogOptions::default() };
    let catalog = Catalog::new(environment.clone(), store.clone(), None, options);
    let table = catalog.create_table("media", TableSettings::new(2), None).await.unwrap();
    let options = TableOptions { call_timeout: 2 * TIMEOUT, ..TableOptions::default() };
    let writer =
        Writer::new(environment, store, catalog, MemoryBudget::new(1 << 30), None, options);
    let content = r#"{"rows": [{"id": 1, "vector": [1, 2]}]}"#.into();
    let write = writer.write(&table, Write::Upsert { format: RowFormat::Json, content }, None);
    // On a slow store, the start of the entry's upload runs beside the first round.
    let rounds: [&[&str]; 6] = [
        &["put parquet"],
        &["put change"],
        &["part entry", "flush parquet", "flush change"],
        &[last_flush],
        &["complete entry"],
        &["flush entry", "list entry"],
    ];
    let (receipt, ()) = tokio::join!(write, Requests::intercept(&server).await.run_rounds(&rounds));
    assert_eq!(receipt.unwrap().snapshot, 2);
}

/// Admits no write.
struct ClosedGate;

#[async_trait]
impl WriteGate for ClosedGate {
    fn try_admit(&self, _: &Snapshot, _: u64) -> Option<CommitPermit> {
        None
    }

    async fn admit_commit(&self, _: &Table, _: &Snapshot, _: u64) -> Result<CommitPermit> {
        std::future::pending().await
    }
}

#[tokio::test]
async fn file_of_a_write_is_durable_before_the_write_waits() {
    let ((server, store), environment) = (start_server().await, Environment::for_system(1));
    let store = limit_store(&store);
    let catalog = Catalog::new(environment.clone(), store.clone(), None, CatalogOptions::default());
    let table = catalog.create_table("media", TableSettings::new(2), None).await.unwrap();
    let options = TableOptions { call_timeout: 2 * TIMEOUT, ..TableOptions::default() };
    let writer =
        Writer::new(environment, store, catalog, MemoryBudget::new(1 << 30), None, options);
    let content = r#"{"rows": [{"id": 1, "vector": [1, 2]}]}"#.into();
    let write = Write::Append { format: RowFormat::Json, content };
    let mut requests = Requests::intercept(&server).await;
    let flush = timeout(TIMEOUT, requests.find_request(|step| step == "flush parquet"));
    tokio::select! {
        result = writer.write_through_gate(&table, write, Default::default(), &ClosedGate) => panic!("the write has ended with {result:?}"),
        flush = flush => assert!(flush.is_ok(), "the data file is not flushed"),
    }
}

#[tokio::test]
async fn commit_succeeds_if_two_writes_exceed_the_timeout_of_one_request() {
    let (server, store) = start_server().await;
    let (writer, _) = open_two_writers(&store).await;
    server.lock().await.write_latency = CatalogOptions::default().request_timeout * 11 / 20;
    assert_eq!(delete_row(&writer, 1).await.unwrap().snapshot, 2);
}

#[tokio::test]
async fn lost_completion_of_an_entry_is_repeated_without_another_upload() {
    let (server, store) = start_server().await;
    let (writer, _) = open_two_writers(&store).await;
    let mut requests = Requests::intercept(&server).await;
    let lose_completion = async move {
        let lost = requests.find_request(|step| step == "complete entry").await;
        let repeated = requests.find_request(|step| step == "complete entry").await;
        assert_eq!(repeated.upload_id, lost.upload_id);
        lost
    };
    let (receipt, _lost) = tokio::join!(delete_row(&writer, 1), lose_completion);
    assert_eq!(receipt.unwrap().snapshot, 2);
}

#[tokio::test]
async fn sync_of_an_entry_does_not_wait_for_the_abort_of_its_own_upload() {
    let (server, store) = start_server().await;
    store.put(ENTRY_PATH, "entry".into()).await.unwrap();
    let mut requests = Requests::intercept(&server).await;
    let list_after_flush = async {
        let mut held = [requests.0.recv().await.unwrap(), requests.0.recv().await.unwrap()];
        held.sort_by(|left, right| left.step.cmp(&right.step));
        let [flush, listing] = held;
        drop(flush);
        let abort = requests.find_request(|step| step == "abort entry").await;
        drop(listing);
        abort
    };
    let sync = store.sync_immutable(ENTRY_PATH, SyncCaller::Writer);
    let steps = timeout(TIMEOUT, async { tokio::join!(sync, list_after_flush) });
    steps.await.expect("the sync waits for an abort").0.unwrap();
}

/// The store has no limiter, which would repeat the whole call.
#[tokio::test]
async fn lost_listing_beside_a_write_is_repeated_by_itself() {
    let (server, store) = start_server().await;
    let mut requests = Requests::intercept(&server).await;
    let lose_listing = async move { requests.find_request(|step| step == "list entry").await };
    let sync = timeout(TIMEOUT / 2, store.sync_immutable(ENTRY_PATH, SyncCaller::Writer));
    let (result, _lost) = tokio::join!(sync, lose_listing);
    result.expect("the listing was not repeated").unwrap();
}

#[tokio::test]
async fn post_of_a_writer_that_has_lost_an_entry_is_one_request() {
    let (server, store) = start_server().await;
    let (writer, behind) = open_two_writers(&store).await;
    delete_row(&writer, 1).await.unwrap();
    let mut requests = Requests::intercept(&server).await;
    let find_post = async move {
        let is_post = |step: &str| step.ends_with(" waiting") || step.ends_with(" commands");
        timeout(TIMEOUT, requests.find_request(is_post)).await.unwrap().step
    };
    let (receipt, step) = tokio::join!(delete_row(&behind, 2), find_post);
    assert!(step.starts_with("put "), "{step}");
    assert_eq!(receipt.unwrap().snapshot, 3);
}
