//! Faults that need a MinIO of several servers, on a mock of what such a deployment was seen to do.

mod power_losses;
mod slow_writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, CatalogOptions, Operation, Receipt, Table, TableSettings};
use vlake_core::{Environment, ErrorKind, Result, RowId};
use vlake_storage::{
    CloudOptions, LimitedStore, Part, PutOutcome, Store, check_put_if_absent, open_store,
};
use xxhash_rust::xxh3::xxh3_64;

type Parameters = BTreeMap<String, String>;

#[derive(Default)]
struct MockMinio {
    objects: BTreeMap<String, Bytes>,
    /// The key and the only part of each upload, by its id. `None` once the upload has ended.
    uploads: Vec<Option<(String, Bytes)>>,
    /// Too few drives of this object are online, so the condition of a write takes it for absent.
    unreadable_key: Option<String>,
    /// Until the server counts those drives as offline, reads and listings miss that object too.
    is_outage_unnoticed: bool,
    /// The server is killed before it releases the locks of its reads.
    leaks_read_locks: bool,
    locked_keys: BTreeSet<String>,
    /// As if the credentials did not allow the abort of other uploads.
    ignores_aborts: bool,
    /// A power loss would remove these objects, because no synchronous write has reached their drives since their rename.
    unsynced_keys: BTreeSet<String>,
    /// The power fails before the next flush of an unsynced key that ends with this.
    power_loss_suffix: Option<&'static str>,
    /// The server is back at once after that power loss.
    is_restart_instant: bool,
    /// What the power loss leaves at that key.
    restored_content: Option<Bytes>,
    /// Of the reads of objects below `media/`.
    read_count: usize,
    /// The start of each upload gets this error.
    start_error: Option<(StatusCode, &'static str)>,
    /// Delays the next completion of [`ENTRY_PATH`], and gets the sender that ends the delay.
    completion_delay: Option<oneshot::Sender<oneshot::Sender<()>>>,
    write_latency: Duration,
    /// Gets each write before it takes effect.
    held_requests: Option<mpsc::UnboundedSender<slow_writes::HeldRequest>>,
}

fn create_error(status: StatusCode, code: &str) -> Response {
    (status, format!("<Error><Code>{code}</Code></Error>")).into_response()
}

impl MockMinio {
    fn is_hidden(&self, key: &str) -> bool {
        self.is_outage_unnoticed && self.unreadable_key.as_deref() == Some(key)
    }

    fn list_objects(&self, parameters: &Parameters) -> Response {
        let prefix = parameters.get("prefix").map_or("", String::as_str);
        let format_item = |(key, content): (&String, &Bytes)| {
            let directory =
                key.strip_prefix(prefix).filter(|_| !self.is_hidden(key))?.split_once('/');
            Some(match directory.filter(|_| parameters.contains_key("delimiter")) {
                Some((name, _)) => {
                    format!("<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
                }
                None => format!(
                    "<Contents><Key>{key}</Key><Size>{}</Size><ETag>{}</ETag>\
                     <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
                    content.len(),
                    xxh3_64(content)
                ),
            })
        };
        let items =
            String::from_iter(BTreeSet::from_iter(self.objects.iter().filter_map(format_item)));
        format!("<ListBucketResult><IsTruncated>false</IsTruncated>{items}</ListBucketResult>")
            .into_response()
    }

    fn list_uploads(&self) -> Response {
        let items =
            String::from_iter(self.uploads.iter().enumerate().filter_map(|(id, upload)| {
                let (key, _) = upload.as_ref()?;
                Some(format!("<Upload><Key>{key}</Key><UploadId>{id}</UploadId></Upload>"))
            }));
        format!("<Result><IsTruncated>false</IsTruncated>{items}</Result>").into_response()
    }

    /// The only range that these tests read is the first byte.
    fn read_object(&mut self, key: &str, has_range: bool) -> Response {
        self.read_count += usize::from(key.starts_with("media/"));
        if self.leaks_read_locks {
            self.locked_keys.insert(key.into());
        }
        match self.objects.get(key).filter(|_| !self.is_hidden(key)) {
            None => create_error(StatusCode::NOT_FOUND, "NoSuchKey"),
            Some(content) if !has_range => content.clone().into_response(),
            Some(content) if content.is_empty() => {
                StatusCode::RANGE_NOT_SATISFIABLE.into_response()
            }
            Some(content) => {
                let headers = [("content-range", format!("bytes 0-0/{}", content.len()))];
                (StatusCode::PARTIAL_CONTENT, headers, content.slice(..1)).into_response()
            }
        }
    }

    fn complete_upload(&mut self, key: &str, upload_id: usize, may_replace: bool) -> Response {
        let Some((_, content)) = self.uploads[upload_id].clone() else {
            return create_error(StatusCode::NOT_FOUND, "NoSuchUpload");
        };
        if self.locked_keys.contains(key) {
            return create_error(StatusCode::SERVICE_UNAVAILABLE, "RequestTimeout");
        }
        let is_taken =
            self.objects.contains_key(key) && self.unreadable_key.as_deref() != Some(key);
        if is_taken && !may_replace {
            return create_error(StatusCode::PRECONDITION_FAILED, "PreconditionFailed");
        }
        self.objects.insert(key.into(), content);
        self.unsynced_keys.insert(key.into());
        self.uploads[upload_id] = None;
        "<Result><ETag>1</ETag></Result>".into_response()
    }
}

async fn handle_request(
    State(server): State<Arc<Mutex<MockMinio>>>,
    Query(parameters): Query<Parameters>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> impl IntoResponse {
    let key = uri.path().trim_start_matches("/lake/");
    let upload_id = parameters.get("uploadId").map(|id| id.parse::<usize>().unwrap());
    let is_completion = method == Method::POST && upload_id.is_some() && key == ENTRY_PATH;
    let delay = server.lock().await.completion_delay.take_if(|_| is_completion);
    if let Some(delay) = delay {
        let (sender, receiver) = oneshot::channel();
        delay.send(sender).unwrap();
        receiver.await.ok();
    }
    if method == Method::POST && upload_id.is_none() {
        power_losses::interrupt_flush(&server, key).await;
    }
    slow_writes::delay_request(&server, &method, key, &parameters).await;
    let mut server = server.lock().await;
    let mut response = StatusCode::OK.into_response();
    match (method, upload_id) {
        (Method::POST, Some(id)) => {
            let may_replace = headers.get("if-none-match").is_some_and(|value| value != "*");
            response = server.complete_upload(key, id, may_replace);
        }
        (Method::POST, None) if let Some((status, code)) = server.start_error => {
            response = create_error(status, code);
        }
        (Method::POST, None) => {
            server.unsynced_keys.remove(key);
            let id = server.uploads.len();
            server.uploads.push(Some((key.into(), Bytes::new())));
            response = format!("<Result><UploadId>{id}</UploadId></Result>").into_response();
        }
        (Method::DELETE, Some(_)) if server.ignores_aborts => {}
        (method, Some(id)) => {
            server.uploads[id] = (method == Method::PUT).then(|| (key.into(), body))
        }
        (Method::PUT, None) => {
            server.objects.insert(key.into(), body);
            server.unsynced_keys.insert(key.into());
        }
        (Method::DELETE, None) => drop(server.objects.remove(key)),
        _ if parameters.contains_key("uploads") => response = server.list_uploads(),
        _ if parameters.contains_key("list-type") => response = server.list_objects(&parameters),
        _ => response = server.read_object(key, headers.contains_key("range")),
    }
    let modified_at = "Fri, 01 Jan 2027 00:00:00 GMT";
    let etag = server.objects.get(key).map_or(0, |content| xxh3_64(content));
    ([("server", "MinIO"), ("last-modified", modified_at)], [("etag", etag.to_string())], response)
}

/// Adds the wrapper through which a node reaches its store.
fn limit_store(store: &Arc<dyn Store>) -> Arc<dyn Store> {
    Arc::new(LimitedStore::new(store.clone(), Environment::for_system(1)))
}

async fn start_server() -> (Arc<Mutex<MockMinio>>, Arc<dyn Store>) {
    let (server, environment) = (Arc::default(), Environment::for_system(1));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(handle_request).with_state(Arc::clone(&server));
    environment.spawn(async { axum::serve(listener, router).await.unwrap() });
    let options = CloudOptions::for_s3_endpoint(&endpoint, "key", "secret");
    let store = open_store("s3://lake", &options).unwrap();
    check_put_if_absent(&*store, &environment).await.unwrap();
    (server, store)
}

/// See journal/bugs/s3-servers/killed-minio-server-blocks-writes.md.
#[tokio::test]
#[should_panic(expected = "a leaked read lock blocks the commit")]
async fn table_takes_commits_after_a_server_is_killed_during_a_probe() {
    let (server, store) = start_server().await;
    let catalog = Catalog::new(Environment::for_system(1), store, None, CatalogOptions::default());
    let table = catalog.create_table("media", TableSettings::new(8), None).await.unwrap();
    let operation = Operation::Delete { ids: [RowId::Int64(1)].into() };
    table.commit(&table.get_fresh_head().await.unwrap(), operation.clone()).await.unwrap();
    server.lock().await.leaks_read_locks = true;
    let head = table.get_fresh_head().await.unwrap();
    server.lock().await.leaks_read_locks = false;
    table.commit(&head, operation).await.expect("a leaked read lock blocks the commit");
}

const ENTRY_PATH: &str = "media/log/0/000/2";

/// Returns one table on two nodes without peers.
async fn open_two_writers(store: &Arc<dyn Store>) -> (Table, Table) {
    let create_catalog = || {
        Catalog::new(
            Environment::for_system(1),
            limit_store(store),
            None,
            CatalogOptions::default(),
        )
    };
    let catalog = create_catalog();
    let table = catalog.create_table("media", TableSettings::new(8), None).await.unwrap();
    (table, create_catalog().open_table("media").await.unwrap())
}

async fn delete_row(table: &Table, id: i64) -> Result<Receipt> {
    let operation = Operation::Delete { ids: [RowId::Int64(id)].into() };
    table.commit(&table.get_cached_head()?, operation).await
}

#[tokio::test]
async fn put_that_is_delayed_over_two_outages_replaces_no_entry() {
    let ((server, store), (sender, receiver)) = (start_server().await, oneshot::channel());
    let (writer, _) = open_two_writers(&store).await;
    server.lock().await.completion_delay = Some(sender);
    let commit_during_delay = async {
        let _delay = receiver.await.unwrap();
        assert_eq!(delete_row(&writer, 1).await.unwrap().snapshot, 2);
        // The second outage follows the return of a server, which takes longer than two requests.
        let wait_for_abort = async {
            while server.lock().await.uploads.iter().flatten().any(|(key, _)| key == ENTRY_PATH) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(15), wait_for_abort).await.ok();
        server.lock().await.unreadable_key = Some(ENTRY_PATH.into());
        store.get(ENTRY_PATH).await.unwrap()
    };
    let (_, expected) =
        tokio::join!(store.put_if_absent(ENTRY_PATH, "late".into()), commit_during_delay);
    let content = store.get(ENTRY_PATH).await.unwrap();
    assert_eq!(content, expected, "the late request has replaced the entry");
}

#[tokio::test]
async fn delayed_put_replaces_no_entry_whose_writer_died_before_its_abort() {
    let ((server, store), (sender, receiver)) = (start_server().await, oneshot::channel());
    let (writer, reader) = open_two_writers(&store).await;
    delete_row(&writer, 1).await.unwrap();
    let expected = server.lock().await.objects.remove(ENTRY_PATH).unwrap();
    server.lock().await.completion_delay = Some(sender);
    let read_during_delay = async {
        let _delay = receiver.await.unwrap();
        server.lock().await.objects.insert(ENTRY_PATH.into(), expected.clone());
        // From now on, this node acknowledges a repeat of that write.
        assert_eq!(reader.get_fresh_head().await.unwrap().get_id(), 2);
        server.lock().await.unreadable_key = Some(ENTRY_PATH.into());
    };
    let (outcome, ()) =
        tokio::join!(store.put_if_absent(ENTRY_PATH, "late".into()), read_during_delay);
    assert_eq!(outcome.unwrap(), PutOutcome::Rejected);
    let content = store.get(ENTRY_PATH).await.unwrap();
    assert_eq!(content, expected, "the late request has replaced the entry");
}

#[tokio::test]
async fn each_kind_of_write_survives_a_power_loss_once_it_has_returned() {
    let (server, store) = start_server().await;
    let (store, content) = (limit_store(&store), Bytes::from("rows"));
    let assert_durable = async |key: &str| {
        let server = server.lock().await;
        assert!(server.objects.contains_key(key) && !server.unsynced_keys.contains(key), "{key}");
    };
    store.put("replaced", content.clone()).await.unwrap();
    assert_durable("replaced").await;
    assert_eq!(store.put_if_absent("created", content.clone()).await.unwrap(), PutOutcome::Created);
    assert_durable("created").await;
    let put = store.put_to_new_path("new".into(), Box::new(|| "hedged".into()), content.clone());
    assert_durable(&put.await.unwrap()).await;
    let upload = store.start_multipart("uploaded").await.unwrap();
    upload.put_part(Part { index: 0, offset: 0, content }).await.unwrap();
    upload.complete().await.unwrap();
    assert_durable("uploaded").await;
}

#[tokio::test]
async fn entry_whose_writer_died_after_its_put_is_durable_once_a_node_has_read_it() {
    let (server, store) = start_server().await;
    let (writer, reader) = open_two_writers(&store).await;
    delete_row(&writer, 1).await.unwrap();
    assert!(server.lock().await.unsynced_keys.insert(ENTRY_PATH.into()));
    assert_eq!(reader.get_fresh_head().await.unwrap().get_id(), 2);
    assert!(!server.lock().await.unsynced_keys.contains(ENTRY_PATH));
}

#[tokio::test]
async fn node_reads_new_entries_from_a_server_that_refuses_its_writes() {
    let (server, store) = start_server().await;
    let (writer, reader) = open_two_writers(&store).await;
    for error in [
        (StatusCode::FORBIDDEN, "AccessDenied"),
        (StatusCode::INSUFFICIENT_STORAGE, "XMinioStorageFull"),
        (StatusCode::SERVICE_UNAVAILABLE, "SlowDownWrite"),
    ] {
        let expected = delete_row(&writer, 1).await.unwrap().snapshot;
        server.lock().await.start_error = Some(error);
        assert_eq!(reader.get_fresh_head().await.unwrap().get_id(), expected);
        server.lock().await.start_error = None;
    }
}

/// See journal/bugs/s3-servers/rolling-restart-of-minio-loses-acknowledged-writes.md.
#[tokio::test]
#[should_panic(expected = "the second commit has replaced the entry")]
async fn commit_before_the_server_notices_a_second_outage_replaces_no_entry() {
    let (server, store) = start_server().await;
    let (writer, behind) = open_two_writers(&store).await;
    delete_row(&behind, 1).await.unwrap();
    let path = format!("media/log/0/000/{}", delete_row(&writer, 2).await.unwrap().snapshot);
    let expected = store.get(&path).await.unwrap();
    server.lock().await.unreadable_key = Some(path.clone());
    server.lock().await.is_outage_unnoticed = true;
    drop(delete_row(&behind, 3).await);
    let content = server.lock().await.objects[&path].clone();
    assert_eq!(content, expected, "the second commit has replaced the entry");
}

/// While the previous test fails, the loss must at least be detected.
#[tokio::test]
async fn entry_that_is_replaced_before_the_server_notices_an_outage_is_reported_by_its_writer() {
    let (server, store) = start_server().await;
    let (writer, behind) = open_two_writers(&store).await;
    delete_row(&behind, 1).await.unwrap();
    let path = format!("media/log/0/000/{}", delete_row(&writer, 2).await.unwrap().snapshot);
    let acknowledged = store.get(&path).await.unwrap();
    server.lock().await.unreadable_key = Some(path.clone());
    server.lock().await.is_outage_unnoticed = true;
    delete_row(&behind, 3).await.unwrap();
    server.lock().await.unreadable_key = None;
    assert_ne!(store.get(&path).await.unwrap(), acknowledged, "the mock has kept the entry");

    let error = delete_row(&writer, 4).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Corrupt, "{error}");
    let wait_for_failed_read = async {
        loop {
            match writer.get_fresh_head().await {
                Ok(head) => {
                    assert_eq!(head.get_id(), 3, "the writer has followed the other history")
                }
                Err(error) => return error,
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let error = timeout(Duration::from_secs(30), wait_for_failed_read).await.unwrap();
    assert!(error.kind() == ErrorKind::Corrupt && error.to_string().contains(&path), "{error}");
}

/// The server ignores the aborts. No node that has read the entry is left, but its successor has its nonce.
#[tokio::test]
async fn entry_that_a_delayed_put_replaces_is_reported_if_it_has_a_successor() {
    let ((server, store), (sender, receiver)) = (start_server().await, oneshot::channel());
    let (writer, late_writer) = open_two_writers(&store).await;
    delete_row(&late_writer, 1).await.unwrap();
    let late_entry = server.lock().await.objects.remove(ENTRY_PATH).unwrap();
    server.lock().await.completion_delay = Some(sender);
    server.lock().await.ignores_aborts = true;
    let commit_during_delay = async {
        let _delay = receiver.await.unwrap();
        assert_eq!(delete_row(&writer, 2).await.unwrap().snapshot, 2);
        assert_eq!(delete_row(&writer, 3).await.unwrap().snapshot, 3);
        server.lock().await.unreadable_key = Some(ENTRY_PATH.into());
    };
    let (outcome, ()) =
        tokio::join!(store.put_if_absent(ENTRY_PATH, late_entry), commit_during_delay);
    assert_eq!(outcome.unwrap(), PutOutcome::Created, "the mock has kept the entry");
    server.lock().await.unreadable_key = None;

    let catalog = Catalog::new(Environment::for_system(1), store, None, CatalogOptions::default());
    let read_head = async { catalog.open_table("media").await?.get_fresh_head().await };
    let error = read_head.await.expect_err("a new node answers without the delete");
    assert_eq!(error.kind(), ErrorKind::Corrupt, "{error}");
}

/// An open bug: see journal/bugs/s3-servers/failed-drives-deny-an-entry.md.
#[tokio::test]
#[should_panic(expected = "the head lacks an acknowledged commit")]
async fn read_is_not_stale_while_the_drives_deny_the_last_entry() {
    let (server, store) = start_server().await;
    let (writer, reader) = open_two_writers(&store).await;
    let expected = delete_row(&writer, 1).await.unwrap().snapshot;
    server.lock().await.unreadable_key = Some(ENTRY_PATH.into());
    server.lock().await.is_outage_unnoticed = true;
    if let Ok(head) = reader.get_fresh_head().await {
        assert_eq!(head.get_id(), expected, "the head lacks an acknowledged commit");
    }
}
