//! The Azure store against a scripted server, for the behavior that the emulator lacks.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode, Uri};
use futures::TryStreamExt;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use tokio::net::TcpListener;
use vlake_core::Environment;
use vlake_storage::{CloudOptions, LimitedStore, Store, is_access_denied, open_store};

const BLOB_COUNT: usize = 40;

type Query = HashMap<String, String>;

/// `respond` maps a request's query and headers to a status and a body.
async fn open_scripted_store(
    respond: impl FnMut(Query, HeaderMap) -> (u16, String) + Send + 'static,
) -> Arc<dyn Store> {
    let respond = Arc::new(Mutex::new(respond));
    let handler = async move |uri: Uri, headers| {
        let pairs = uri.query().unwrap_or_default().split('&').filter_map(|it| it.split_once('='));
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let query = pairs.map(|(name, value)| (decode(name), decode(value))).collect();
        let (status, body) = respond.lock()(query, headers);
        (StatusCode::from_u16(status).unwrap(), body)
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(handler);
    Environment::for_test(0).spawn(async { axum::serve(listener, router).await.unwrap() });
    let options = CloudOptions::for_azure_endpoint(&endpoint, "account", "a2V5");
    open_store("az://lake", &options).unwrap()
}

fn format_path(index: usize) -> String {
    format!("log/{index:04}.json")
}

/// A page has one blob.
fn format_page(query: &Query) -> String {
    let start = query.get("marker").or(query.get("startFrom")).cloned().unwrap_or_default();
    let mut paths = (0..BLOB_COUNT).map(format_path).filter(|path| *path >= start);
    let (name, marker) = (paths.next().unwrap(), paths.next().unwrap_or_default());
    format_entries(&format_blob(&name), &marker)
}

fn format_entries(entries: &str, marker: &str) -> String {
    format!(
        "<EnumerationResults><Blobs>{entries}</Blobs><NextMarker>{marker}</NextMarker></EnumerationResults>"
    )
}

fn format_blob(name: &str) -> String {
    format!(
        "<Blob><Name>{name}</Name><Properties>\
         <Last-Modified>Fri, 01 Jan 2027 00:00:00 GMT</Last-Modified><Etag>1</Etag>\
         <Content-Length>1</Content-Length><Content-Type>text/plain</Content-Type>\
         </Properties></Blob>"
    )
}

async fn list_paths(store: &dyn Store, after: Option<&str>) -> Vec<String> {
    store.list_after("log", after).map_ok(|object| object.path).try_collect().await.unwrap()
}

#[tokio::test]
async fn listing_resumes_from_its_marker_after_a_throttled_page() {
    let mut request_count = 0;
    let store = open_scripted_store(move |query, _| {
        request_count += 1;
        if request_count % 10 == 0 { (503, String::new()) } else { (200, format_page(&query)) }
    });
    let paths = list_paths(&*store.await, None).await;
    assert_eq!(paths, Vec::from_iter((0..BLOB_COUNT).map(format_path)));
}

#[tokio::test]
async fn listing_starts_at_its_offset() {
    let request_count = Arc::new(Mutex::new(0));
    let counter = request_count.clone();
    let store = open_scripted_store(move |query, _| {
        *counter.lock() += 1;
        (200, format_page(&query))
    });
    let paths = list_paths(&*store.await, Some(&format_path(37))).await;
    assert_eq!(paths, [38, 39].map(format_path));
    assert_eq!(*request_count.lock(), 3);
}

#[tokio::test]
async fn listing_skips_the_names_that_are_no_paths() {
    let store = open_scripted_store(|_, _| {
        let blobs =
            ["log/", "log/./a", "log/_runs//b", "log/c", "log/d/", "log/e "].map(format_blob);
        let prefixes = ["log//", "log/./", "log/f/"]
            .map(|name| format!("<BlobPrefix><Name>{name}</Name></BlobPrefix>"));
        let directory =
            format_blob("log/f").replace("<Etag>", "<ResourceType>directory</ResourceType><Etag>");
        (200, format_entries(&[blobs.concat(), prefixes.concat(), directory].concat(), ""))
    });
    let store = store.await;
    assert_eq!(list_paths(&*store, None).await, ["log/c", "log/e "]);
    assert_eq!(store.list_directories("log").await.unwrap(), ["f"]);
}

#[tokio::test]
async fn deletion_includes_the_snapshots_of_a_blob() {
    let store = open_scripted_store(|_, headers| {
        let is_included = headers.get("x-ms-delete-snapshots").is_some_and(|it| it == "include");
        (if is_included { 202 } else { 409 }, String::new())
    });
    store.await.delete("log/0").await.unwrap();
}

#[tokio::test]
async fn only_a_missing_permission_is_denied_access() {
    let cases = [
        (403, "AuthorizationPermissionMismatch", true),
        (401, "InvalidAuthenticationInfo", false),
        (403, "ExpiredToken", false),
        (400, "InvalidInput", false),
    ];
    for (status, code, expected) in cases {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let store = open_scripted_store(move |_, _| (status, body.clone())).await;
        let store = LimitedStore::new(store, Environment::for_test(0));
        let error = store.list("log").try_next().await.unwrap_err();
        assert_eq!(is_access_denied(&error), expected, "{code}");
    }
}
