//! The TCP transport on loopback.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use vlake_cluster::{Delivery, Handler, PEER_PORT_OFFSET, TcpTransport, Transport};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::MemoryStore;

struct Endpoint {
    transport: TcpTransport,
    address: String,
    peer_port: u16,
}

async fn create_endpoint(store: &MemoryStore, peer_port: u16, handler: Handler) -> Endpoint {
    let listener = TcpListener::bind(("127.0.0.1", peer_port)).await.unwrap();
    let peer_port = listener.local_addr().unwrap().port();
    let transport = TcpTransport::new(Environment::for_test(0), store, listener).await.unwrap();
    transport.listen(handler);
    Endpoint {
        transport,
        address: format!("127.0.0.1:{}", peer_port - PEER_PORT_OFFSET),
        peer_port,
    }
}

async fn create_echo_endpoint(store: &MemoryStore) -> Endpoint {
    create_endpoint(store, 0, Arc::new(|request| async { request }.boxed())).await
}

/// Reports each request, and answers it when `gate` has a permit.
fn create_gated_handler(gate: &Arc<Semaphore>) -> (Handler, mpsc::UnboundedReceiver<Bytes>) {
    let (gate, (sender, requests)) = (gate.clone(), mpsc::unbounded_channel());
    let handler: Handler = Arc::new(move |request: Bytes| {
        sender.send(request.clone()).ok();
        let gate = gate.clone();
        async move {
            if request == "gated" {
                gate.acquire().await.unwrap().forget();
            }
            request
        }
        .boxed()
    });
    (handler, requests)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_calls_of_every_size_get_their_own_responses() {
    let store = MemoryStore::new();
    let (client, server) = tokio::join!(create_echo_endpoint(&store), create_echo_endpoint(&store));
    let sizes = (0..2000).chain([16_383, 16_384, 32_768, 131_072, 131_073, 5_000_000, 5_000_001]);
    join_all(sizes.map(async |size: usize| {
        let request: Bytes = (0..size).map(|index| (index * 31 + size) as u8).collect();
        let delivery =
            if size.is_multiple_of(7) { Delivery::Control } else { Delivery::Cancellable };
        assert!(
            client.transport.call(&server.address, request.clone(), delivery).await.unwrap()
                == request
        );
    }))
    .await;
}

#[tokio::test]
async fn slow_and_cancelled_calls_do_not_delay_others() {
    let delivery = Delivery::Cancellable;
    let (store, gate) = (MemoryStore::new(), Arc::new(Semaphore::new(0)));
    let (handler, mut requests) = create_gated_handler(&gate);
    let (client, server) =
        (create_echo_endpoint(&store).await, create_endpoint(&store, 0, handler).await);
    let call =
        |request: &'static str| client.transport.call(&server.address, request.into(), delivery);

    let (mut slow, mut cancelled) = (call("gated"), call("gated"));
    tokio::select! {
        biased;
        _ = &mut slow => panic!("the gate is closed"),
        _ = &mut cancelled => panic!("the gate is closed"),
        _ = async { (requests.recv().await, requests.recv().await) } => drop(cancelled),
    }
    assert_eq!(call("fast").await.unwrap(), "fast");
    gate.add_permits(2);
    assert_eq!(slow.await.unwrap(), "gated");
    assert_eq!(call("later").await.unwrap(), "later");
}

#[tokio::test]
async fn dropped_call_ends_its_handler_unless_it_is_a_control_call() {
    let (store, gate) = (MemoryStore::new(), Arc::new(Semaphore::new(0)));
    let (handler, mut requests) = create_gated_handler(&gate);
    let (client, server) =
        (create_echo_endpoint(&store).await, create_endpoint(&store, 0, handler).await);
    for (delivery, expected_count) in [(Delivery::Cancellable, 1), (Delivery::Control, 0)] {
        let call = |request: &'static str| {
            client.transport.call(&server.address, request.into(), delivery)
        };
        tokio::select! {
            biased;
            _ = call("gated") => panic!("the gate is closed"),
            _ = requests.recv() => {}
        }
        // The connection delivers in order, so the server has then seen the cancellation.
        assert_eq!(call("fast").await.unwrap(), requests.recv().await.unwrap());
        gate.add_permits(1);
        assert_eq!(gate.forget_permits(1), expected_count, "{delivery:?}");
    }
}

#[tokio::test]
async fn control_call_does_not_wait_for_the_connection_of_scans() {
    let store = MemoryStore::new();
    let (client, server) = (create_echo_endpoint(&store).await, create_echo_endpoint(&store).await);
    // A proxy that never reads its first connection, and forwards the second.
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("127.0.0.1:{}", proxy.local_addr().unwrap().port() - PEER_PORT_OFFSET);
    let mut scan = client.transport.call(&address, "scan".into(), Delivery::Cancellable);
    let _stalled = tokio::select! {
        biased;
        _ = &mut scan => panic!("the proxy has forwarded nothing"),
        accepted = proxy.accept() => accepted.unwrap(),
    };
    let forward = async {
        let mut source = proxy.accept().await.unwrap().0;
        let mut target = TcpStream::connect(("127.0.0.1", server.peer_port)).await.unwrap();
        tokio::io::copy_bidirectional(&mut source, &mut target).await
    };
    tokio::select! {
        biased;
        response = client.transport.call(&address, "ping".into(), Delivery::Control) => {
            assert_eq!(response.unwrap(), "ping");
        }
        _ = forward => panic!("the control connection has closed"),
    }
}

#[tokio::test]
async fn call_fails_when_the_peer_stops_and_succeeds_after_its_restart() {
    let store = MemoryStore::new();
    let (handler, mut requests) = create_gated_handler(&Arc::new(Semaphore::new(0)));
    let client = create_echo_endpoint(&store).await;
    let Endpoint { transport, address, peer_port } =
        create_endpoint(&store, 0, handler.clone()).await;

    let stop_server = async {
        requests.recv().await;
        drop(transport);
    };
    let (response, ()) = tokio::join!(
        client.transport.call(&address, "gated".into(), Delivery::Cancellable),
        stop_server
    );
    let error = response.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(error.to_string().contains(&address), "{error}");

    let _restarted = create_endpoint(&store, peer_port, handler).await;
    assert_eq!(
        client.transport.call(&address, "again".into(), Delivery::Cancellable).await.unwrap(),
        "again"
    );
}

#[tokio::test]
async fn clients_without_the_secret_never_reach_the_handler() {
    let (handler, mut requests) = create_gated_handler(&Arc::new(Semaphore::new(0)));
    let server = create_endpoint(&MemoryStore::new(), 0, handler).await;

    let other_cluster = create_echo_endpoint(&MemoryStore::new()).await;
    let error = other_cluster
        .transport
        .call(&server.address, "request".into(), Delivery::Cancellable)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("certificate"), "{error}");

    let mut plaintext = TcpStream::connect(("127.0.0.1", server.peer_port)).await.unwrap();
    plaintext.write_all(&[[1, 0, 0, 0].as_slice(), &[0; 8], b"x"].concat()).await.unwrap();
    plaintext.read_to_end(&mut Vec::new()).await.ok();
    assert!(requests.try_recv().is_err());
}

#[tokio::test]
async fn batch_leaves_at_its_time_without_cancelled_calls_and_a_slow_handler_delays_no_other() {
    let (store, gate) = (MemoryStore::new(), Arc::new(Semaphore::new(0)));
    let (handler, mut requests) = create_gated_handler(&gate);
    let (client, server) =
        (create_echo_endpoint(&store).await, create_endpoint(&store, 0, handler).await);
    let send_at = Instant::now() + Duration::from_millis(50);
    let call = |request: String| {
        client.transport.call(&server.address, request.into(), Delivery::Batched(send_at))
    };
    let mut slow = call("gated".into());
    assert!((&mut slow).now_or_never().is_none());
    assert!(call("cancelled".into()).now_or_never().is_none());
    let expected: Vec<_> = (0..20).map(|index| index.to_string()).collect();
    assert_eq!(try_join_all(expected.iter().cloned().map(call)).await.unwrap(), expected);
    assert!(Instant::now() >= send_at);
    gate.add_permits(1);
    assert_eq!(slow.await.unwrap(), "gated");
    while let Ok(request) = requests.try_recv() {
        assert_ne!(request, "cancelled");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batched_calls_to_several_peers_get_their_own_responses_beside_other_calls() {
    let store = MemoryStore::new();
    let client = create_echo_endpoint(&store).await;
    let start_server = |index: u8| {
        let append_index =
            move |request: Bytes| async move { [&request[..], &[index]].concat().into() };
        create_endpoint(&store, 0, Arc::new(move |request| append_index(request).boxed()))
    };
    let (servers, started_at) = (join_all((0..3).map(start_server)).await, Instant::now());
    join_all((0..3000).chain([131_072, 131_073, 3_000_000]).map(async |size: usize| {
        let request: Vec<u8> = (0..size).map(|index| (index * 31 + size) as u8).collect();
        let send_at = started_at + Duration::from_millis(size as u64 % 5 * 20);
        let delivery =
            if size.is_multiple_of(7) { Delivery::Cancellable } else { Delivery::Batched(send_at) };
        let call =
            client.transport.call(&servers[size % 3].address, request.clone().into(), delivery);
        assert!(call.await.unwrap() == [request, vec![(size % 3) as u8]].concat());
    }))
    .await;
}
