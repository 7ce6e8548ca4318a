//! The requests that avoid MinIO's key locks, against writers that are cut off and concurrent probes.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use vlake_core::Environment;
use vlake_storage::{PutOutcome, S3Options, open_store};

/// Well below the 30 s for which MinIO would keep the lock.
const TIMEOUT: Duration = Duration::from_secs(15);

/// Forwards a connection, but only the headers and one more byte of a conditional request.
async fn forward_until_cut(client: TcpStream, address: String, cuts: mpsc::UnboundedSender<()>) {
    let (mut requests, mut client_writer) = client.into_split();
    let (mut responses, mut server) = TcpStream::connect(address).await.unwrap().into_split();
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(size_bytes @ 1..) = requests.read(&mut buffer).await {
            let text = String::from_utf8_lossy(&buffer[..size_bytes]);
            if let Some((headers, _)) = text.split_once("\r\n\r\n")
                && headers.contains("if-none-match")
            {
                server.write_all(&buffer[..size_bytes.min(headers.len() + 5)]).await.unwrap();
                cuts.send(()).unwrap();
                return future::pending().await;
            }
            server.write_all(&buffer[..size_bytes]).await.unwrap();
        }
    };
    drop(future::join(forward_requests, tokio::io::copy(&mut responses, &mut client_writer)).await);
}

#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_key_stays_usable_when_its_writer_is_cut_off() {
    let endpoint = std::env::var("VLAKE_TEST_S3_ENDPOINT").expect("VLAKE_TEST_S3_ENDPOINT is set");
    let environment = Environment::for_system(1);
    let location = format!("s3://lake/key-locks/{:x}", environment.generate_id());
    let open = |endpoint: &str| {
        open_store(&location, &S3Options::for_endpoint(endpoint, "testkey", "testsecret")).unwrap()
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (healthy, cut_off) =
        (open(&endpoint), open(&format!("http://{}", listener.local_addr().unwrap())));
    let ((sender, mut cuts), spawner) = (mpsc::unbounded_channel(), environment.clone());
    environment.spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let address = endpoint.trim_start_matches("http://").to_owned();
            spawner.spawn(forward_until_cut(client, address, sender.clone()));
        }
    });
    environment.spawn(async move {
        drop(cut_off.put_if_absent("entry", vec![1; 10_000].into()).await);
    });
    timeout(TIMEOUT, cuts.recv()).await.unwrap();
    // Lets the server start on the request.
    sleep(Duration::from_millis(200)).await;

    let use_key = async {
        assert_eq!(healthy.get_if_present("entry").await.unwrap(), None);
        let content = Bytes::from("healthy");
        let outcome = healthy.put_if_absent("entry", content.clone()).await.unwrap();
        assert_eq!((outcome, healthy.get("entry").await.unwrap()), (PutOutcome::Created, content));
    };
    timeout(TIMEOUT, use_key).await.expect("the key is not locked");
    assert!(healthy.has_blocking_reads());
}

/// A lookup without a lock can meet an object that only some drives have yet, and delete it as debris.
#[tokio::test]
#[ignore = "needs the S3 server that .ci/run starts"]
async fn minio_keeps_every_entry_that_is_probed_during_its_put() {
    const ENTRY_COUNT: usize = 200;
    let endpoint = std::env::var("VLAKE_TEST_S3_ENDPOINT").expect("VLAKE_TEST_S3_ENDPOINT is set");
    let location = format!("s3://lake/probes/{:x}", Environment::for_system(1).generate_id());
    let options = S3Options::for_endpoint(&endpoint, "testkey", "testsecret");
    let (store, next_index) = (open_store(&location, &options).unwrap(), Cell::new(0));
    let put_entries = async {
        for index in 0..ENTRY_COUNT {
            let path = format!("log/{index}");
            let outcome = store.put_if_absent(&path, path.clone().into()).await.unwrap();
            assert_eq!(outcome, PutOutcome::Created);
            assert!(
                store.head_without_lock(&path).await.unwrap().is_some(),
                "{path} is not visible"
            );
            next_index.set(index + 1);
        }
    };
    let probe_next_entry = async |_| {
        while let index @ ..ENTRY_COUNT = next_index.get() {
            let path = format!("log/{index}");
            if store.head_without_lock(&path).await.unwrap().is_some() {
                assert_eq!(store.get(&path).await.unwrap(), path);
            }
        }
    };
    future::join(put_entries, future::join_all((0..4).map(probe_next_entry))).await;
    assert_eq!(store.list_all("log").await.unwrap().len(), ENTRY_COUNT);
}
