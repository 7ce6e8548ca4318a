//! The S3 store against an in-memory server with the deviations of real S3-compatible servers.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Query};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use bytes::Bytes;
use futures::TryStreamExt;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{CloudOptions, LimitedStore, Part, Store, check_put_if_absent, open_store};

/// Compares keys as the server does.
type GetSortKey = fn(&str) -> Vec<String>;

const BYTE_ORDER: GetSortKey = |key| vec![key.to_owned()];
const SEGMENT_ORDER: GetSortKey = |key| key.split('/').map(String::from).collect();
/// Passes the probe of the order, which reads the directory of the first key.
const ORDER_WITH_ONE_INVERSION: GetSortKey = |key| vec![key.replace("-v2", "0")];

#[derive(Default)]
struct Server {
    objects: BTreeMap<String, Bytes>,
    /// The ETag of the only part of the only upload.
    part_etag: String,
    queries: Vec<HashMap<String, String>>,
    get_sort_key: Option<GetSortKey>,
    /// The number of keys whose conditional puts are atomic. Those of all later keys succeed.
    atomic_key_count: Option<usize>,
    conditional_keys: Vec<String>,
    /// The status of a conditional put of an existing key, if not 412.
    conflict_status: Option<u16>,
    /// Further puts and deletes within a second get 503.
    max_writes_per_second: Option<usize>,
    write_times: Vec<Instant>,
    request_count: usize,
    has_md5_etags: bool,
    /// For the next attempt of a part.
    part_delay: Duration,
    part_count: usize,
    /// The next request with a continuation token fails.
    fails_continuation: bool,
}

impl Server {
    /// Returns the status, the ETag and the body.
    fn respond(
        &mut self,
        method: Method,
        key: &str,
        query: &HashMap<String, String>,
        headers: &HeaderMap,
        body: Bytes,
    ) -> (u16, String, Bytes) {
        self.request_count += 1;
        let (status, body) = match method {
            Method::PUT | Method::DELETE if !self.admit_write() => (503, Bytes::new()),
            _ if query.contains_key("list-type") => self.list_objects(query),
            _ if query.contains_key("uploads") => (200, "<R><UploadId>1</UploadId></R>".into()),
            Method::PUT if query.contains_key("uploadId") => {
                self.part_count += 1;
                self.part_etag = match self.has_md5_etags {
                    true => format!("{:032x}", u128::from_be_bytes(Md5::digest(body).into())),
                    false => format!("attempt{}", self.part_count),
                };
                return (200, self.part_etag.clone(), Bytes::new());
            }
            Method::POST if String::from_utf8_lossy(&body).contains(&self.part_etag) => {
                (200, "<R><ETag>1</ETag></R>".into())
            }
            Method::POST => (400, "<Error><Code>InvalidPart</Code></Error>".into()),
            Method::PUT => (self.put_object(key, headers, body), Bytes::new()),
            Method::DELETE => {
                self.objects.remove(key);
                (204, Bytes::new())
            }
            _ => match self.objects.get(key) {
                Some(content) => (200, content.clone()),
                None => (404, "<Error><Code>NoSuchKey</Code></Error>".into()),
            },
        };
        (status, "1".into(), body)
    }

    fn admit_write(&mut self) -> bool {
        self.write_times.retain(|time| time.elapsed() < Duration::from_secs(1));
        let is_admitted = self.max_writes_per_second.is_none_or(|it| self.write_times.len() < it);
        self.write_times.extend(is_admitted.then(Instant::now));
        is_admitted
    }

    fn put_object(&mut self, key: &str, headers: &HeaderMap, content: Bytes) -> u16 {
        if headers.contains_key("if-none-match") {
            if !self.conditional_keys.iter().any(|other| other == key) {
                self.conditional_keys.push(key.to_owned());
            }
            let key_index = self.conditional_keys.iter().position(|other| other == key);
            let is_atomic = self.atomic_key_count.is_none_or(|count| key_index < Some(count));
            if is_atomic && self.objects.contains_key(key) {
                // The first key is that of the race whose puts the limiter repeats until they get 412.
                return self.conflict_status.filter(|_| key_index > Some(0)).unwrap_or(412);
            }
        }
        self.objects.insert(key.to_owned(), content);
        200
    }

    fn list_objects(&mut self, query: &HashMap<String, String>) -> (u16, Bytes) {
        self.queries.push(query.clone());
        let token = query.get("continuation-token");
        if token.is_some() && std::mem::take(&mut self.fails_continuation) {
            return (500, Bytes::new());
        }
        let get_sort_key = self.get_sort_key.unwrap_or(BYTE_ORDER);
        let after = token.or(query.get("start-after")).map(|key| get_sort_key(key));
        let mut keys: Vec<&String> = (self.objects.keys())
            .filter(|key| key.starts_with(&query["prefix"]) && Some(get_sort_key(key)) > after)
            .collect();
        keys.sort_by_cached_key(|key| get_sort_key(key));
        let page_size = query.get("max-keys").map_or(1000, |text| text.parse().unwrap());
        let mut text = format!("<R><IsTruncated>{}</IsTruncated>", keys.len() > page_size);
        keys.truncate(page_size);
        if let Some(key) = keys.last() {
            text += &format!("<NextContinuationToken>{key}</NextContinuationToken>");
        }
        for key in keys {
            text += &format!(
                "<Contents><Key>{key}</Key><Size>0</Size>\
                 <LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
            );
        }
        (200, (text + "</R>").into())
    }
}

async fn start_server(server: Server) -> (Arc<Mutex<Server>>, Arc<dyn Store>) {
    let server = Arc::new(Mutex::new(server));
    let shared_server = server.clone();
    let handler = async move |method, uri: Uri, Query(query), headers, body| {
        let query: HashMap<String, String> = query;
        let delay = match query.contains_key("partNumber") {
            true => std::mem::take(&mut shared_server.lock().part_delay),
            false => Duration::ZERO,
        };
        // A task, because a server also stores a part whose client has closed the connection.
        let response = tokio::runtime::Handle::current().spawn(async move {
            sleep(delay).await;
            let key = uri.path().trim_start_matches("/bucket/");
            shared_server.lock().respond(method, key, &query, &headers, body)
        });
        let (status, etag, body) = response.await.unwrap();
        let date = "Fri, 01 Jan 2027 00:00:00 GMT".to_owned();
        (StatusCode::from_u16(status).unwrap(), [("etag", etag), ("last-modified", date)], body)
    };
    let router = axum::Router::new().fallback(handler).layer(DefaultBodyLimit::disable());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    Environment::for_test(0).spawn(async { axum::serve(listener, router).await.unwrap() });
    let options = CloudOptions::for_s3_endpoint(&endpoint, "key", "secret");
    let store = open_store("s3://bucket/prefix", &options);
    (server, Arc::new(LimitedStore::new(store.unwrap(), Environment::for_test(0))))
}

#[tokio::test]
async fn server_that_has_failed_the_first_race_stays_refused() {
    let (server, store) =
        start_server(Server { atomic_key_count: Some(0), ..Server::default() }).await;
    let environment = Environment::for_test(0);
    check_put_if_absent(&*store, &environment).await.unwrap_err();
    server.lock().atomic_key_count = None;
    let error = check_put_if_absent(&*store, &environment).await.unwrap_err();
    assert!(error.to_string().contains("_checks/not-atomic"), "{error}");
}

#[tokio::test]
async fn server_that_fails_only_the_last_race_is_refused_until_its_record_is_deleted() {
    let (server, store) =
        start_server(Server { atomic_key_count: Some(64), ..Server::default() }).await;
    let environment = Environment::for_test(0);
    for atomic_key_count in [Some(64), None] {
        server.lock().atomic_key_count = atomic_key_count;
        let error = check_put_if_absent(&*store, &environment).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument);
        assert!(error.to_string().contains("_checks/not-atomic"), "{error}");
    }
    store.delete("_checks/not-atomic").await.unwrap();
    check_put_if_absent(&*store, &environment).await.unwrap();
}

#[tokio::test]
async fn atomic_server_passes_with_any_status_for_a_conflict_and_keeps_no_object() {
    for status in [412, 409, 429, 503] {
        let (server, store) =
            start_server(Server { conflict_status: Some(status), ..Server::default() }).await;
        check_put_if_absent(&*store, &Environment::for_test(0)).await.unwrap();
        let server = server.lock();
        assert_eq!((server.objects.len(), server.conditional_keys.len()), (0, 65), "{status}");
    }
}

#[tokio::test]
async fn server_that_limits_its_writes_passes_only_if_it_is_atomic_and_keeps_no_object() {
    // The second server fails only races that its limit has postponed.
    for (atomic_key_count, is_accepted) in [(None, true), (Some(45), false)] {
        let max_writes_per_second = Some(40);
        let server = Server { max_writes_per_second, atomic_key_count, ..Server::default() };
        let (server, store) = start_server(server).await;
        let result = check_put_if_absent(&*store, &Environment::for_test(0)).await;
        let expected = (!is_accepted).then_some(ErrorKind::InvalidArgument);
        assert_eq!(result.err().map(|error| error.kind()), expected);
        let server = server.lock();
        let expected = Vec::from_iter((!is_accepted).then_some("prefix/_checks/not-atomic"));
        assert_eq!(Vec::from_iter(server.objects.keys()), expected);
        assert!(server.request_count < 2000, "{}", server.request_count);
    }
}

/// Returns the paths in byte order.
async fn start_listing_server(
    get_sort_key: GetSortKey,
) -> (Arc<Mutex<Server>>, Arc<dyn Store>, Vec<String>) {
    let mut paths: Vec<String> = (0..50).map(|index| format!("a/images-v2/{index:02}")).collect();
    paths.push("a/images.parquet".into());
    paths.extend((0..1100).map(|index| format!("a/images/{index:04}")));
    let objects = paths.iter().map(|path| (format!("prefix/{path}"), Bytes::new())).collect();
    let server = Server { objects, get_sort_key: Some(get_sort_key), ..Server::default() };
    let (server, store) = start_server(server).await;
    (server, store, paths)
}

async fn list_paths(store: &dyn Store, after: Option<&str>) -> vlake_core::Result<Vec<String>> {
    store.list_after("a", after).map_ok(|object| object.path).try_collect().await
}

#[tokio::test]
async fn resumed_listing_is_complete_and_sorted_whatever_the_order_of_the_server() {
    for (get_sort_key, has_offsets) in [(BYTE_ORDER, true), (SEGMENT_ORDER, false)] {
        let (server, store, paths) = start_listing_server(get_sort_key).await;
        server.lock().fails_continuation = true;
        assert!(list_paths(&*store, None).await.unwrap() == paths);
        assert!(!server.lock().fails_continuation);
        assert_eq!(store.has_listing_offsets(), has_offsets);
        for index in [3, 50, 51, 1100] {
            let listed_paths = list_paths(&*store, Some(&paths[index])).await.unwrap();
            assert!(listed_paths == paths[index + 1..], "after {:?}", paths[index]);
        }
    }
}

#[tokio::test]
async fn listing_starts_at_its_offset_on_a_server_with_byte_order() {
    let (server, store, paths) = start_listing_server(BYTE_ORDER).await;
    list_paths(&*store, None).await.unwrap();
    server.lock().queries.clear();
    assert_eq!(list_paths(&*store, Some(&paths[1149])).await.unwrap(), paths[1150..]);
    let queries = &server.lock().queries;
    let expected = format!("prefix/{}", paths[1149]);
    assert!(queries.iter().all(|query| query.get("start-after") == Some(&expected)));
}

#[tokio::test]
async fn listing_out_of_order_fails_and_the_next_one_is_sorted() {
    let (server, store, mut paths) = start_listing_server(ORDER_WITH_ONE_INVERSION).await;
    paths.insert(0, "a/first/file".into());
    server.lock().objects.insert(format!("prefix/{}", paths[0]), Bytes::new());
    assert_eq!(list_paths(&*store, None).await.unwrap_err().kind(), ErrorKind::Unavailable);
    assert!(list_paths(&*store, None).await.unwrap() == paths);
}

/// Returns an upload whose part the server has delayed by `delay`, after one upload without a delay.
async fn put_delayed_part(
    has_md5_etags: bool,
    delay: Duration,
) -> Arc<dyn vlake_storage::Multipart> {
    let (server, store) = start_server(Server { has_md5_etags, ..Server::default() }).await;
    let part = Part { index: 0, offset: 0, content: "content".into() };
    store.start_multipart("first").await.unwrap().put_part(part.clone()).await.unwrap();
    server.lock().part_delay = delay;
    let upload = store.start_multipart("second").await.unwrap();
    let put = timeout(Duration::from_secs(20), upload.put_part(part));
    put.await.expect("the part is hedged").unwrap();
    upload
}

#[tokio::test]
async fn late_part_does_not_fail_its_upload_where_etags_are_not_md5() {
    let delay = Duration::from_secs(2);
    let upload = put_delayed_part(false, delay).await;
    // By now the server would have stored an attempt that a hedge has overtaken.
    sleep(delay).await;
    upload.complete().await.unwrap();
}

#[tokio::test]
async fn lost_part_is_hedged_where_etags_are_md5() {
    put_delayed_part(true, Duration::from_secs(3600)).await.complete().await.unwrap();
}
