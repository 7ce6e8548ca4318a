//! Times echo calls between two transports on loopback, each end on one thread.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::time::Instant;
use vlake_cluster::{Delivery, PEER_PORT_OFFSET, TcpTransport, Transport};
use vlake_core::Environment;
use vlake_storage::MemoryStore;

const DURATION: Duration = Duration::from_secs(1);

async fn start_endpoint(store: &MemoryStore) -> (Arc<TcpTransport>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port() - PEER_PORT_OFFSET);
    let transport = TcpTransport::new(Environment::for_test(0), store, listener).await.unwrap();
    transport.listen(Arc::new(|request| async { request }.boxed()));
    (Arc::new(transport), address)
}

fn main() {
    let create_runtime =
        || Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (store, server_runtime) = (MemoryStore::new(), create_runtime());
    let (_server, address) = server_runtime.block_on(start_endpoint(&store));
    create_runtime().block_on(async {
        let (client, _) = start_endpoint(&store).await;
        for (size_bytes, caller_count) in [(1024, 1), (1024, 8), (1024, 64), (4 << 20, 2)] {
            let deadline = Instant::now() + DURATION;
            let callers = (0..caller_count).map(|_| {
                let (client, address) = (client.clone(), address.clone());
                Environment::for_test(0).spawn_scoped(async move {
                    let (request, mut call_count) = (Bytes::from(vec![1; size_bytes]), 0);
                    while Instant::now() < deadline {
                        client
                            .call(&address, request.clone(), Delivery::Cancellable)
                            .await
                            .unwrap();
                        call_count += 1;
                    }
                    call_count
                })
            });
            let call_count: u64 = join_all(callers).await.into_iter().sum();
            println!(
                "{size_bytes} bytes, {caller_count} callers: {call_count} calls in {DURATION:?}"
            );
        }
    });
}
