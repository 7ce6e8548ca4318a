//! Calls multiplexed over mutually authenticated TLS connections.
//!
//! The side that connects sends requests, and the other answers each under its call id. A frame whose
//! call id has [`CANCELLATION_FLAG`] drops the handler of that call. See journal/peer-transport.md.

mod batches;
mod frames;
mod server;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;
use vlake_core::{Environment, Error, ErrorKind, Result};
use vlake_storage::Store;

use self::batches::Batches;
use self::frames::{Frame, Outbox, exchange_frames};
use self::server::serve_connection;
use crate::address::get_peer_address;
use crate::secret::{SERVER_NAME, Secret};
use crate::{Address, Delivery, Handler, Transport};

const BUFFER_SIZE_BYTES: usize = 32 << 10;
/// Larger requests use a connection of their own, so that they delay no others.
const BULK_THRESHOLD_BYTES: usize = 128 << 10;
/// Includes the handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection without acknowledgements for this long is closed. Otherwise TCP's backoff would
/// outlast a partition by up to two minutes.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CANCELLATION_FLAG: u64 = 1 << 63;
/// In the call id of a request: the next frame is a request of the same batch.
const CONTINUATION_FLAG: u64 = 1 << 62;

/// Dropping the transport closes its listener and connections.
pub struct TcpTransport {
    tasks: Tasks,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    listener: Mutex<Option<TcpListener>>,
    /// For each [`Channel`].
    connections: [Mutex<FxHashMap<Address, Arc<Connection>>>; 3],
    batches: Arc<Batches>,
}

/// A node has up to one connection of each kind to a peer, because a connection delivers in order.
#[derive(Clone, Copy, PartialEq)]
enum Channel {
    Control,
    Scan,
    Bulk,
}

/// Spawns tasks that end with the transport.
#[derive(Clone)]
struct Tasks {
    environment: Environment,
    cancellation: CancellationToken,
}

impl Tasks {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.cancellation.clone().run_until_cancelled_owned(task);
        self.environment.spawn(async move { task.await.unwrap_or_default() });
    }
}

struct Connection {
    outbox: Outbox,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    next_id: u64,
    waiters: FxHashMap<u64, oneshot::Sender<Bytes>>,
    /// Why the connection closed.
    error: Option<Error>,
}

/// Forgets a call whose future was dropped, and cancels it at the peer.
struct CallGuard<'a> {
    connection: &'a Connection,
    call_id: u64,
    delivery: Delivery,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        let is_unanswered = self.connection.calls.lock().waiters.remove(&self.call_id).is_some();
        let outbox = &self.connection.outbox;
        // If the queue is full, the handler runs to its end.
        if is_unanswered && self.delivery != Delivery::Control && !outbox.is_full() {
            outbox
                .send([Frame { call_id: self.call_id | CANCELLATION_FLAG, payload: Bytes::new() }]);
        }
    }
}

impl TcpTransport {
    /// `listener` is bound to the node's peer address. Creates the cluster's
    /// secret if `store` has none.
    pub async fn new(
        environment: Environment,
        store: &dyn Store,
        listener: TcpListener,
    ) -> Result<Self> {
        let (connector, acceptor) = Secret::load_or_create(store).await?.create_endpoints()?;
        Ok(Self {
            tasks: Tasks { environment, cancellation: CancellationToken::new() },
            connector,
            acceptor,
            listener: Mutex::new(Some(listener)),
            connections: Default::default(),
            batches: Arc::default(),
        })
    }

    fn get_connection(&self, address: &str, channel: Channel) -> Arc<Connection> {
        let mut connections = self.connections[channel as usize].lock();
        if let Some(connection) = connections.get(address).filter(|known| !known.outbox.is_closed())
        {
            return connection.clone();
        }
        connections.retain(|_, connection| !connection.outbox.is_closed());
        let connection = Arc::new(Connection { outbox: Outbox::new(), calls: Mutex::default() });
        let address = Address::from(address);
        connections.insert(address.clone(), connection.clone());
        self.tasks.spawn(connection.clone().run(self.connector.clone(), address));
        connection
    }
}

impl Drop for TcpTransport {
    fn drop(&mut self) {
        self.tasks.cancellation.cancel();
    }
}

#[async_trait]
impl Transport for TcpTransport {
    fn listen(&self, handler: Handler) {
        let listener = self.listener.lock().take().expect("listen is called once");
        let (tasks, acceptor) = (self.tasks.clone(), self.acceptor.clone());
        self.tasks.spawn(async move {
            loop {
                let (socket, peer) = match listener.accept().await {
                    Ok(accepted) => accepted,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a peer connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                };
                let connection = serve_connection(
                    tasks.environment.clone(),
                    acceptor.clone(),
                    socket,
                    handler.clone(),
                );
                tasks.spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%peer, %error, "peer connection closed");
                    }
                });
            }
        });
    }

    async fn call(&self, address: &str, request: Bytes, delivery: Delivery) -> Result<Bytes> {
        if u32::try_from(request.len()).is_err() {
            let message = format!("request of {} bytes exceeds 4 GiB", request.len());
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        let channel = match delivery {
            _ if request.len() > BULK_THRESHOLD_BYTES => Channel::Bulk,
            Delivery::Control => Channel::Control,
            Delivery::Cancellable | Delivery::Batched(_) => Channel::Scan,
        };
        let connection = &self.get_connection(address, channel);
        let (call_id, receiver) = connection.register_call()?;
        let _guard = CallGuard { connection, call_id, delivery };
        connection.outbox.wait_for_room().await;
        // If the connection has closed, it has also dropped the sender of `receiver`.
        let frame = Frame { call_id, payload: request };
        match delivery {
            Delivery::Batched(send_at) => {
                self.batches.add_request(&self.tasks, send_at, connection.clone(), frame)
            }
            _ => connection.outbox.send([frame]),
        }
        receiver.await.map_err(|_| {
            let error = connection.calls.lock().error.clone();
            error.expect("waiters are dropped after the error is set")
        })
    }
}

impl Connection {
    /// Returns the id of a new call, and the receiver of its response.
    fn register_call(&self) -> Result<(u64, oneshot::Receiver<Bytes>)> {
        let ((sender, receiver), mut calls) = (oneshot::channel(), self.calls.lock());
        if let Some(error) = &calls.error {
            return Err(error.clone());
        }
        let call_id = calls.next_id;
        calls.next_id += 1;
        calls.waiters.insert(call_id, sender);
        Ok((call_id, receiver))
    }

    async fn run(self: Arc<Self>, connector: TlsConnector, address: Address) {
        let exchange = async {
            let stream = timeout(CONNECT_TIMEOUT, connect(connector, &address)).await??;
            exchange_frames(stream, &self.outbox, |frame| {
                // A peer of an earlier release echoes the flag.
                let call_id = frame.call_id & !CONTINUATION_FLAG;
                let waiter = self.calls.lock().waiters.remove(&call_id);
                waiter.map(|waiter| waiter.send(frame.payload));
            })
            .await
        };
        let error = exchange.await.expect_err("the exchange ends only with an error");
        self.outbox.close();
        let mut calls = self.calls.lock();
        calls.error =
            Some(Error::unavailable(format!("cannot reach {address}")).with_source(error));
        calls.waiters.clear();
    }
}

async fn connect(
    connector: TlsConnector,
    address: &str,
) -> io::Result<impl AsyncRead + AsyncWrite + use<>> {
    let peer_address =
        get_peer_address(address).ok_or_else(|| io::Error::other("address has no valid port"))?;
    let socket = configure_socket(TcpStream::connect(peer_address).await?)?;
    connector.connect(SERVER_NAME.try_into().expect("the name is valid"), socket).await
}

/// The buffer saves system calls: the TLS library reads 4 KiB at a time.
fn configure_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    let keepalive =
        TcpKeepalive::new().with_time(2 * SILENCE_TIMEOUT).with_interval(SILENCE_TIMEOUT);
    options.set_tcp_keepalive(&keepalive)?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
    Ok(BufReader::with_capacity(BUFFER_SIZE_BYTES, socket))
}
