//! The S3 store against a scripted server, for the responses that a healthy server does not give.

use std::sync::Arc;

use axum::http::{Method, StatusCode, Uri};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{PutOutcome, S3Options, Store, check_put_if_absent, open_store};

const UPLOAD_STARTED: &str =
    "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>";

/// `respond` maps a request's method, URI and body to a status and a body.
async fn open_scripted_store(
    respond: impl FnMut(Method, Uri, Bytes) -> (u16, Bytes) + Send + 'static,
) -> Arc<dyn Store> {
    let respond = Arc::new(Mutex::new(respond));
    let handler = async move |method, uri, body| {
        let (status, body) = respond.lock()(method, uri, body);
        let headers = [("etag", "\"1\""), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")];
        (StatusCode::from_u16(status).unwrap(), headers, body)
    };
    let router =
        axum::Router::new().fallback(handler).layer(axum::extract::DefaultBodyLimit::disable());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    Environment::for_test(0).spawn(async { axum::serve(listener, router).await.unwrap() });
    open_store("s3://bucket/prefix", &S3Options::for_endpoint(&endpoint, "key", "secret")).unwrap()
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
async fn put_if_absent_is_rejected_when_it_may_have_collided_with_itself_or_with_nothing() {
    for statuses in [&[500, 412][..], &[409]] {
        let store = open_store_with_statuses(statuses).await;
        assert_eq!(store.put_if_absent("entry", Bytes::new()).await.unwrap(), PutOutcome::Rejected);
    }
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
    let mut upload = store.start_upload("large").await.unwrap();
    upload.write(vec![0; 9 << 20].into()).await.unwrap();
    drop(upload);
    while requests.recv().await.unwrap() != "DELETE /bucket/prefix/large?uploadId=7" {}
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
