//! The requests that avoid MinIO's key locks, against writers that are cut off and late requests.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{CloudOptions, LimitedStore, PutOutcome, Store, open_store};

/// Well below the 30 s for which MinIO would keep the lock.
const TIMEOUT: Duration = Duration::from_secs(15);

/// Forwards a connection, but only the headers and one more byte of a conditional request for
/// `entry`. Reports the cut once the server reads the body, which is after it has taken any lock.
async fn forward_until_cut(client: TcpStream, address: String, cuts: mpsc::UnboundedSender<()>) {
    let (mut requests, mut client_writer) = client.into_split();
    let (mut responses, mut server) = TcpStream::connect(address).await.unwrap().into_split();
    let is_cut = Notify::new();
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(size_bytes @ 1..) = requests.read(&mut buffer).await {
            let text = String::from_utf8_lossy(&buffer[..size_bytes]);
            if let Some((headers, _)) = text.split_once("\r\n\r\n")
                && headers.contains("if-none-match")
                && headers.contains("/entry")
            {
                is_cut.notify_one();
                let start = format!("{headers}\r\nexpect: 100-continue\r\n\r\n<");
                server.write_all(start.as_bytes()).await.unwrap();
                return future::pending().await;
            }
            server.write_all(&buffer[..size_bytes]).await.ok();
        }
    };
    let forward_responses = async {
        tokio::select! {
            _ = tokio::io::copy(&mut responses, &mut client_writer) => {}
            () = is_cut.notified() => {
                let mut status = [0; 12];
                responses.read_exact(&mut status).await.unwrap();
                assert_eq!(&status, b"HTTP/1.1 100");
                cuts.send(()).unwrap();
                future::pending::<()>().await;
            }
        }
    };
    future::select(pin!(forward_requests), pin!(forward_responses)).await;
}

/// Forwards a connection, and appends the client's bytes to `chunks`.
async fn forward_and_record(client: TcpStream, address: String, chunks: Arc<Mutex<Vec<u8>>>) {
    let (mut requests, mut client_writer) = client.into_split();
    let (mut responses, mut server) = TcpStream::connect(address).await.unwrap().into_split();
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(size_bytes @ 1..) = requests.read(&mut buffer).await {
            chunks.lock().extend(&buffer[..size_bytes]);
            server.write_all(&buffer[..size_bytes]).await.ok();
        }
    };
    let forward_responses = tokio::io::copy(&mut responses, &mut client_writer);
    future::select(pin!(forward_requests), pin!(forward_responses)).await;
}

/// Returns a store that reaches MinIO directly, and one whose connections go through `forward`.
async fn open_stores<F: Future<Output = ()> + Send + 'static>(
    environment: &Environment,
    forward: impl Fn(TcpStream, String) -> F + Send + 'static,
) -> [Arc<dyn Store>; 2] {
    let location = format!("s3://lake/key-locks/{:x}", environment.generate_id());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stores = [get_address(), listener.local_addr().unwrap().to_string()].map(|address| {
        let options =
            CloudOptions::for_s3_endpoint(&format!("http://{address}"), "testkey", "testsecret");
        open_store(&location, &options).unwrap()
    });
    let spawner = environment.clone();
    environment.spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            spawner.spawn(forward(client, get_address()));
        }
    });
    stores
}

fn get_address() -> String {
    let endpoint = std::env::var("VLAKE_TEST_S3_ENDPOINT").expect("VLAKE_TEST_S3_ENDPOINT is set");
    endpoint.trim_start_matches("http://").to_owned()
}

#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_key_stays_usable_when_its_writer_is_cut_off() {
    let (environment, (sender, mut cuts)) = (Environment::for_system(1), mpsc::unbounded_channel());
    let forward = move |client, address| forward_until_cut(client, address, sender.clone());
    let [healthy, cut_off] = open_stores(&environment, forward).await;
    let cut_off = LimitedStore::new(cut_off, environment.clone());
    let healthy = LimitedStore::new(healthy, environment.clone());
    environment.spawn(async move {
        drop(cut_off.put_if_absent("entry", vec![1; 10_000].into()).await);
    });
    timeout(4 * TIMEOUT, cuts.recv()).await.unwrap();

    let use_key = async {
        assert_eq!(healthy.get_if_present("entry").await.unwrap(), None);
        let content = Bytes::from("healthy");
        let outcome = healthy.put_if_absent("entry", content.clone()).await.unwrap();
        assert_eq!((outcome, healthy.get("entry").await.unwrap()), (PutOutcome::Created, content));
    };
    timeout(TIMEOUT, use_key).await.expect("the key is not locked");
    assert!(healthy.has_blocking_reads());
}

/// The listing of a repair can meet an object that only some drives have yet, and must not delete it.
#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_keeps_every_entry_that_is_probed_during_its_put() {
    const ENTRY_COUNT: usize = 200;
    let endpoint = std::env::var("VLAKE_TEST_S3_ENDPOINT").expect("VLAKE_TEST_S3_ENDPOINT is set");
    let location = format!("s3://lake/probes/{:x}", Environment::for_system(1).generate_id());
    let options = CloudOptions::for_s3_endpoint(&endpoint, "testkey", "testsecret");
    // As in a node, a request is repeated if MinIO has closed its connection after a trial of its pools.
    let store = open_store(&location, &options).unwrap();
    let (store, next_index) = (LimitedStore::new(store, Environment::for_test(0)), Cell::new(0));
    let put_entries = async {
        for index in 0..ENTRY_COUNT {
            let path = format!("log/{index}");
            let outcome = store.put_if_absent(&path, path.clone().into()).await.unwrap();
            assert_eq!(outcome, PutOutcome::Created);
            assert!(store.head(&path).await.unwrap().is_some(), "{path} is not visible");
            next_index.set(index + 1);
        }
    };
    let probe_next_entry = async |_| {
        while let index @ ..ENTRY_COUNT = next_index.get() {
            let path = format!("log/{index}");
            match store.get(&path).await {
                Ok(content) => assert_eq!(content, path),
                Err(error) => assert_eq!(error.kind(), ErrorKind::ObjectNotFound, "{error}"),
            }
        }
    };
    future::join(put_entries, future::join_all((0..4).map(probe_next_entry))).await;
    assert_eq!(store.list_all("log").await.unwrap().len(), ENTRY_COUNT);
}

/// A request that rewrites the object destroys it if it is cancelled at the wrong moment.
#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_object_is_not_rewritten_by_a_late_copy_of_any_request_of_its_put() {
    let (environment, connections) = (Environment::for_system(1), Arc::new(Mutex::new(Vec::new())));
    let recorded = connections.clone();
    let forward = move |client, address| {
        let chunks = Arc::<Mutex<Vec<u8>>>::default();
        recorded.lock().push(chunks.clone());
        forward_and_record(client, address, chunks)
    };
    let [direct, proxied] = open_stores(&environment, forward).await;
    let store = LimitedStore::new(proxied, environment);
    assert_eq!(store.put_if_absent("other", Bytes::new()).await.unwrap(), PutOutcome::Created);
    for (size_bytes, is_new_path) in [(0, false), (400_000, false), (9 << 20, false), (1000, true)]
    {
        let (path, content) = (format!("file-{size_bytes}"), Bytes::from(vec![b'.'; size_bytes]));
        let path = if is_new_path {
            let count = std::sync::atomic::AtomicUsize::new(0);
            let create_path = move || {
                format!("hedge-{}", count.fetch_add(1, std::sync::atomic::Ordering::Relaxed)).into()
            };
            let put = store.put_to_new_path(path.into(), Box::new(create_path), content.clone());
            put.await.unwrap().to_string()
        } else {
            store.put(&path, content.clone()).await.map(|()| path).unwrap()
        };
        assert!(direct.get(&path).await.unwrap() == content);
        // Another content makes a rewrite visible.
        direct.put(&path, "marker".into()).await.unwrap();
        let streams: Vec<_> = connections.lock().iter().map(|it| it.lock().split_off(0)).collect();
        let requests: Vec<_> = streams.iter().flat_map(|it| split_requests(it)).collect();
        let is_for_path = |request: &&String| request.lines().next().unwrap().contains(&path);
        assert!(requests.iter().any(|request| is_for_path(&request)));
        for request in requests.iter().filter(is_for_path) {
            let mut server = TcpStream::connect(get_address()).await.unwrap();
            // The server may answer before it has read the body.
            server.write_all(request.as_bytes()).await.ok();
            server.read_u8().await.ok();
        }
        assert!(direct.get(&path).await.unwrap() == "marker", "{path} was rewritten");
    }
}

/// The complete requests at the start of `stream`.
fn split_requests(stream: &[u8]) -> Vec<String> {
    let (mut text, mut requests) = (std::str::from_utf8(stream).unwrap(), Vec::new());
    while let Some((headers, _)) = text.split_once("\r\n\r\n") {
        let body_size = headers.lines().find_map(|line| line.strip_prefix("content-length: "));
        let size_bytes = headers.len() + 4 + body_size.map_or(0, |it| it.parse().unwrap());
        let Some((request, rest)) = text.split_at_checked(size_bytes) else { break };
        requests.push(request.to_owned());
        text = rest;
    }
    requests
}
