//! The S3 store against a scripted server, for the responses that a healthy server does not give.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{Method, StatusCode, Uri};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{
    CloudOptions, LimitedStore, PutOutcome, Store, Upload, check_put_if_absent, open_store,
};

const UPLOAD_STARTED: &str =
    "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>";

/// `respond` maps a request's method, URI and body to a status and a body.
async fn open_scripted_store(
    respond: impl FnMut(Method, Uri, Bytes) -> (u16, Bytes) + Send + 'static,
) -> Arc<dyn Store> {
    let respond = Arc::new(Mutex::new(respond));
    let handler = async move |method, uri, body| {
        // The only HEAD request asks which server this is.
        let (status, body) = match method {
            Method::HEAD => (404, Bytes::new()),
            _ => respond.lock()(method, uri, body),
        };
        let headers = [("etag", "\"1\""), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")];
        (StatusCode::from_u16(status).unwrap(), headers, body)
    };
    open_served_store(axum::Router::new().fallback(handler)).await
}

async fn open_served_store(router: axum::Router) -> Arc<dyn Store> {
    let router = router.layer(axum::extract::DefaultBodyLimit::disable());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    Environment::for_test(0).spawn(async { axum::serve(listener, router).await.unwrap() });
    let options = CloudOptions::for_s3_endpoint(&endpoint, "key", "secret");
    let store = open_store("s3://bucket/prefix", &options).unwrap();
    Arc::new(LimitedStore::new(store, Environment::for_test(0)))
}

/// Answers with `statuses` in order, and then repeats the last one.
async fn open_store_with_statuses(statuses: &'static [u16]) -> Arc<dyn Store> {
    let mut statuses = statuses.iter().chain(statuses.last().into_iter().cycle());
    open_scripted_store(move |_, _, _| (*statuses.next().unwrap(), Bytes::new())).await
}

#[tokio::test]
async fn put_if_absent_retries_throttling_and_conflicts() {
    let store = open_store_with_statuses(&[503, 409, 429, 200]).await;
    assert_eq!(store.put_if_absent("entry", Bytes::new()).await.unwrap(), PutOutcome::Created);
}

#[tokio::test]
async fn put_if_absent_that_may_have_collided_with_itself_or_with_nothing_is_not_created() {
    let store = open_store_with_statuses(&[500, 412]).await;
    assert_eq!(store.put_if_absent("entry", Bytes::new()).await.unwrap(), PutOutcome::Rejected);
    let store = open_store_with_statuses(&[409]).await;
    let error = store.put_if_absent("entry", Bytes::new()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn failed_probe_is_an_error_and_never_a_miss() {
    for statuses in [&[503][..], &[403]] {
        let store = open_store_with_statuses(statuses).await;
        let (get, head) = tokio::join!(store.get_if_present("entry"), store.head("entry"));
        assert_eq!(get.unwrap_err().kind(), ErrorKind::Unavailable);
        assert_eq!(head.unwrap_err().kind(), ErrorKind::Unavailable);
    }
}

#[tokio::test]
async fn dropped_multipart_upload_is_aborted() {
    let (sender, mut requests) = mpsc::unbounded_channel();
    let store = open_scripted_store(move |method, uri, _| {
        sender.send(format!("{method} {uri}")).unwrap();
        (200, UPLOAD_STARTED.into())
    })
    .await;
    let mut upload = Upload::new(&Environment::for_test(0), store, "large", 0);
    upload.write(vec![0; 9 << 20].into()).await.unwrap();
    drop(upload);
    let wait_for_abort = async {
        while requests.recv().await.unwrap() != "DELETE /bucket/prefix/large?uploadId=7" {}
    };
    timeout(Duration::from_secs(60), wait_for_abort).await.expect("the upload is aborted");
}

/// A MinIO whose first upload of `large` takes `part_delay` for each part. It loses a part that arrives twice.
async fn open_minio_with_slow_parts(part_delay: Duration) -> Arc<dyn Store> {
    const UPLOAD_COMPLETED: &str =
        "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>";
    #[derive(Default)]
    struct Uploads {
        started_count: usize,
        slow_id: Option<String>,
        part_queries: BTreeSet<String>,
        has_lost_part: bool,
    }
    let uploads = Arc::new(Mutex::new(Uploads::default()));
    let respond = move |method: Method, uri: Uri| {
        let (mut uploads, query) = (uploads.lock(), uri.query().unwrap_or_default());
        let id = query.split('&').find_map(|pair| pair.strip_prefix("uploadId="));
        let (status, body) = match id {
            _ if !uri.path().ends_with("/large") => (403, String::new()),
            None => {
                uploads.started_count += 1;
                (200, UPLOAD_STARTED.replace('7', &uploads.started_count.to_string()))
            }
            Some(id) if method == Method::PUT => {
                uploads.has_lost_part |= !uploads.part_queries.insert(query.into());
                return (uploads.slow_id.get_or_insert(id.into()) == id, 200, String::new());
            }
            _ if uploads.has_lost_part => (400, "<Error><Code>InvalidPart</Code></Error>".into()),
            _ => (200, UPLOAD_COMPLETED.into()),
        };
        (false, status, body)
    };
    let handler = async move |method, uri, _: Bytes| {
        let (is_slow, status, body) = respond(method, uri);
        sleep(part_delay * u32::from(is_slow)).await;
        (StatusCode::from_u16(status).unwrap(), [("server", "MinIO"), ("etag", "\"1\"")], body)
    };
    let store = open_served_store(axum::Router::new().fallback(handler)).await;
    // The first conditional put detects the server.
    store.put_if_absent("entry", Bytes::new()).await.unwrap_err();
    assert!(store.has_blocking_reads());
    store
}

#[tokio::test]
async fn hedge_of_a_large_put_has_its_own_upload_on_minio() {
    let store = open_minio_with_slow_parts(Duration::from_secs(3600)).await;
    let put = store.put("large", vec![0; 9 << 20].into());
    timeout(Duration::from_secs(30), put).await.expect("a second upload starts").unwrap();
}

#[tokio::test]
async fn slow_part_of_a_streamed_upload_is_sent_once_to_minio() {
    let store = open_minio_with_slow_parts(Duration::from_secs(2)).await;
    let mut upload = Upload::new(&Environment::for_test(0), store, "large", 32 << 20);
    upload.write(vec![0; (8 << 20) + 1].into()).await.unwrap();
    upload.finish().await.unwrap();
}

#[tokio::test]
async fn store_that_ignores_the_condition_of_a_put_is_refused() {
    let mut stored = Bytes::new();
    let store = open_scripted_store(move |method, _, body| {
        if method == Method::PUT {
            stored = body;
        }
        (200, stored.clone())
    })
    .await;
    let error = check_put_if_absent(&*store, &Environment::for_test(0)).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidArgument);
    assert!(error.to_string().contains("If-None-Match"), "{error}");
}

#[tokio::test]
async fn only_no_such_key_means_absent() {
    let bodies = [
        ("<Error><Code>NoSuchKey</Code></Error>", true),
        ("<Error><Code>NoSuchBucket</Code></Error>", false),
        ("<html>404 page not found</html>", false),
        ("", false),
    ];
    for (body, is_absent) in bodies {
        let store = open_scripted_store(move |_, _, _| (404, body.into())).await;
        let errors = [
            store.get_if_present("entry").await.err(),
            store.head("entry").await.err(),
            store.delete("entry").await.err(),
            store.get_range("entry", 0..1).await.err(),
            store.list_all("log").await.err(),
        ];
        let unavailable = Some(ErrorKind::Unavailable);
        let expected = match is_absent {
            true => [None, None, None, Some(ErrorKind::ObjectNotFound), unavailable],
            false => [unavailable; 5],
        };
        assert_eq!(errors.map(|error| error.map(|error| error.kind())), expected, "{body}");
    }
}

#[tokio::test]
async fn page_of_a_proxy_is_no_empty_listing() {
    let store = open_scripted_store(|_, _, _| (200, "<html><p>Welcome</p></html>".into())).await;
    assert_eq!(store.list_all("log").await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn truncated_page_without_a_token_fails_the_listing() {
    let page = "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>";
    let store = open_scripted_store(|_, _, _| (200, page.into())).await;
    let errors = [store.list_all("log").await.err(), store.list_directories("").await.err()];
    for error in errors {
        assert!(error.is_some_and(|error| error.to_string().contains("NextContinuationToken")));
    }
}

#[tokio::test]
async fn listed_object_that_a_range_read_misses_is_not_lost_behind_a_proxy_of_minio() {
    let handler = async |method: Method, uri: Uri| {
        let (status, body) = match uri.query() {
            Some(_) => (
                StatusCode::OK,
                "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>prefix/file</Key>\
                 <Size>1</Size><ETag>1</ETag><LastModified>2027-01-01T00:00:00.000Z</LastModified>\
                 </Contents></ListBucketResult>",
            ),
            None => (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>"),
        };
        // The proxy replaces the header `Server`, and MinIO sends its own header only for HEAD.
        let header = match method {
            Method::HEAD => ("x-minio-error-code", "NoSuchKey"),
            _ => ("server", "nginx"),
        };
        (status, [header], body)
    };
    let store = open_served_store(axum::Router::new().fallback(handler)).await;
    for (path, expected) in [("file", ErrorKind::Unavailable), ("other", ErrorKind::ObjectNotFound)]
    {
        assert_eq!(store.get_range(path, 0..1).await.unwrap_err().kind(), expected, "{path}");
    }
}

#[tokio::test]
async fn range_read_reports_an_absent_object_if_the_credentials_allow_no_other_key() {
    let handler = async |uri: Uri| match uri.path() {
        "/bucket/prefix/exports/file" => {
            (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>")
        }
        _ => (StatusCode::FORBIDDEN, "<Error><Code>AccessDenied</Code></Error>"),
    };
    let store = open_served_store(axum::Router::new().fallback(handler)).await;
    let error = store.get_range("exports/file", 0..1).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ObjectNotFound, "{error}");
}

#[tokio::test]
async fn listing_skips_invalid_keys_and_markers() {
    let store = open_scripted_store(|_, uri, _| {
        let query = uri.query().unwrap();
        let (keys, end): (&[&str], _) = if query.contains("continuation-token=next") {
            (
                &["b/../c", "b/bell&#7;", "b/day.parquet/", "b/day.parquet/0 &amp; 1"],
                "false</IsTruncated>",
            )
        } else {
            (
                &["b/", "b//notes.txt"],
                "true</IsTruncated><NextContinuationToken>next</NextContinuationToken>",
            )
        };
        let mut body = format!("<ListBucketResult><IsTruncated>{end}");
        for key in keys {
            body += &format!(
                "<Contents><Key>prefix/{key}</Key><Size>0</Size>\
                 <LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
            );
        }
        for name in if keys.len() == 2 { ["", "."] } else { ["..", "b"] } {
            body += &format!("<CommonPrefixes><Prefix>prefix/{name}/</Prefix></CommonPrefixes>");
        }
        (200, (body + "</ListBucketResult>").into())
    })
    .await;
    let paths = store.list_after("", Some("a")).map_ok(|object| object.path);
    assert_eq!(paths.try_collect::<Vec<_>>().await.unwrap(), ["b/day.parquet/0 & 1"]);
    assert_eq!(store.list_directories("").await.unwrap(), ["b"]);
}

#[tokio::test]
async fn abandoned_reads_of_a_paused_minio_are_bounded() {
    // A request without a response fails by itself after 30 s.
    const TIMEOUT: Duration = Duration::from_secs(15);
    // This process holds both ends of 1,280 connections.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    let (sender, mut requests) = mpsc::unbounded_channel();
    let handler = async move |method: Method| {
        if method == Method::GET {
            // The receiver completes when the client closes the connection.
            let (_connection, receiver) = oneshot::channel::<()>();
            sender.send(receiver).ok();
            std::future::pending::<()>().await;
        }
        (StatusCode::NOT_FOUND, [("server", "MinIO")])
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(handler);
    Environment::for_test(0).spawn(async { axum::serve(listener, router).await.unwrap() });
    let store =
        open_store("s3://bucket", &CloudOptions::for_s3_endpoint(&endpoint, "key", "secret"))
            .unwrap();
    // The first put detects the server.
    tokio::select! {
        _ = store.put_if_absent("entry", Bytes::new()) => panic!("the server is paused"),
        _ = requests.recv() => {}
    }
    let mut receivers = Vec::new();
    for _ in 0..300 {
        tokio::select! {
            _ = timeout(TIMEOUT, store.get_if_present("entry")) => panic!("abandoned reads block a new one"),
            receiver = requests.recv() => receivers.extend(receiver),
        }
    }
    let cancellations = FuturesUnordered::from_iter(receivers).take(300 - 256).count();
    timeout(TIMEOUT, cancellations).await.expect("over 256 abandoned reads are in flight");

    let mut reads = FuturesUnordered::new();
    for read_count in 1..=1025 {
        reads.push(store.get_if_present("entry"));
        let is_expected = read_count <= 1024;
        let duration = if is_expected { TIMEOUT } else { Duration::from_millis(300) };
        tokio::select! {
            result = reads.next() => panic!("the server is paused: {result:?}"),
            request = timeout(duration, requests.recv()) => {
                assert_eq!(request.is_ok(), is_expected, "whether read {read_count} is sent");
            }
        }
    }
}
