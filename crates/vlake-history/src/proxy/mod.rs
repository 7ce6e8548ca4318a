//! A proxy between one node and an S3 server, which injects the faults of a real network.
//!
//! It forwards HTTP/1.1 byte for byte, so signatures stay valid. It parses only the head of each
//! request, to find its end.

mod link;
mod stalls;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub use self::link::Link;
use self::stalls::{StallLog, is_lock_free_write};

/// Of the requests that a fault of the network hits. A call can then meet several.
const NETWORK_FAULT_RATE: f64 = 0.03;
const THROTTLING_RATE: f64 = 0.2;
/// Beyond the timeouts of a call and of a forwarded commit.
const MAX_DELAY_MILLIS: u64 = 5_000;
const CHUNK_SIZE_BYTES: usize = 64 << 10;
const SLOW_DOWN_BODY: &str = "<Error><Code>SlowDown</Code></Error>";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum ProxyFault {
    /// A request takes effect, and its response is lost or breaks off.
    LostResponses,
    /// The server gets half of a request, and the connection then stays silent or is closed.
    CutRequests,
    /// A request arrives up to 5 s late, also if its sender has given up.
    LateRequests,
    /// A request gets 503 `SlowDown`.
    Throttling,
    /// The node is cut off halfway through its next conditional write.
    Partition,
}

pub struct Proxy {
    pub address: SocketAddr,
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

struct Shared {
    server_address: String,
    link: Link,
    fault: watch::Sender<Option<ProxyFault>>,
    is_partitioned: AtomicBool,
    rng: Mutex<Xoshiro256PlusPlus>,
    stall_log: StallLog,
}

struct Request {
    bytes: Bytes,
    head_size_bytes: usize,
    is_conditional: bool,
    /// Whether only a stall of the server makes its response late.
    is_timed: bool,
}

/// What happens to one request.
#[derive(Clone, Copy, PartialEq)]
enum Action {
    Forward,
    Delay(Duration),
    Throttle,
    /// The server gets this many bytes of the request, and the client this many of the response.
    Cut {
        request_size_bytes: usize,
        response_size_bytes: usize,
        is_silent: bool,
    },
}

impl Proxy {
    /// `endpoint` is the `http://` URL of the server. The proxy stops when it is dropped.
    pub async fn start(listen: SocketAddr, endpoint: &str, link: Link, seed: u64) -> Result<Self> {
        let server_address =
            endpoint.strip_prefix("http://").map(|rest| rest.trim_end_matches('/'));
        let shared = Arc::new(Shared {
            server_address: server_address
                .context("the proxy needs an http:// endpoint")?
                .to_owned(),
            link,
            fault: watch::Sender::new(None),
            is_partitioned: false.into(),
            rng: Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)),
            stall_log: StallLog::default(),
        });
        let (listener, task_shared) = (TcpListener::bind(listen).await?, shared.clone());
        let address = listener.local_addr()?;
        let task = tokio::spawn(async move {
            loop {
                if let Ok((client, _)) = listener.accept().await {
                    tokio::spawn(task_shared.clone().serve_connection(client));
                }
            }
        });
        Ok(Self { address, shared, _task: AbortOnDropHandle::new(task) })
    }

    /// The times at which the server was late with a small write that the proxy had passed unchanged.
    pub fn take_stalls(&self) -> Vec<Range<Instant>> {
        self.shared.stall_log.take_stalls()
    }

    /// Also closes the connections that the previous fault has left silent.
    pub fn set_fault(&self, fault: Option<ProxyFault>) {
        self.shared.fault.send_replace(fault);
        self.shared.is_partitioned.store(false, Ordering::Relaxed);
    }
}

impl Shared {
    /// An error ends the connection, as it would without the proxy.
    async fn serve_connection(self: Arc<Self>, mut client: TcpStream) -> Result<()> {
        let mut server = TcpStream::connect(&self.server_address).await?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        let (mut input, mut chunk) = (BytesMut::new(), vec![0; CHUNK_SIZE_BYTES]);
        let mut timer = None;
        loop {
            // A client sends its next request only after the whole response to the previous one.
            let request = tokio::select! {
                size_bytes = server.read(&mut chunk) => {
                    drop(timer.take());
                    let response = &chunk[..size_bytes?];
                    ensure!(!response.is_empty(), "the server has closed the connection");
                    self.link.download.transmit(response.len()).await;
                    client.write_all(response).await?;
                    continue;
                }
                request = read_request(&mut client, &mut input) => request?,
            };
            let mut fault = self.fault.subscribe();
            let action = self.choose_action(*fault.borrow_and_update(), &request);
            match action {
                Action::Forward => tokio::select! {
                    biased;
                    result = self.send_request(&mut server, &request.bytes) => {
                        result?;
                        timer = request.is_timed.then(|| self.stall_log.start_timer());
                    }
                    // The client has given up, so the rest would not cross the link.
                    _ = client.peek(&mut chunk) => return Ok(()),
                },
                Action::Delay(delay) => {
                    sleep(delay).await;
                    self.send_request(&mut server, &request.bytes).await?;
                    // The server would abandon the request of a closed connection.
                    server.peek(&mut chunk).await?;
                }
                Action::Throttle => {
                    let head = "HTTP/1.1 503 Slow Down\r\ncontent-length";
                    let response =
                        format!("{head}: {}\r\n\r\n{SLOW_DOWN_BODY}", SLOW_DOWN_BODY.len());
                    client.write_all(response.as_bytes()).await?;
                }
                Action::Cut { request_size_bytes, response_size_bytes, is_silent } => {
                    self.send_request(&mut server, &request.bytes[..request_size_bytes]).await?;
                    if request_size_bytes == request.bytes.len() {
                        // At least the last byte is lost.
                        let size_bytes = server.read(&mut chunk).await?.saturating_sub(1);
                        client.write_all(&chunk[..size_bytes.min(response_size_bytes)]).await?;
                    }
                    if is_silent {
                        fault.changed().await?;
                    }
                    return Ok(());
                }
            }
        }
    }

    async fn send_request(&self, server: &mut TcpStream, bytes: &[u8]) -> Result<()> {
        for chunk in bytes.chunks(CHUNK_SIZE_BYTES) {
            self.link.upload.transmit(chunk.len()).await;
            server.write_all(chunk).await?;
        }
        Ok(())
    }

    fn choose_action(&self, fault: Option<ProxyFault>, request: &Request) -> Action {
        let (rng, size_bytes) = (&mut *self.rng.lock(), request.bytes.len());
        // Half of the body, or all but the last byte of a request without one.
        let half_size_bytes = request.head_size_bytes.midpoint(size_bytes).min(size_bytes - 1);
        let cut = |request_size_bytes, response_size_bytes, is_silent| Action::Cut {
            request_size_bytes,
            response_size_bytes,
            is_silent,
        };
        match fault {
            Some(ProxyFault::Partition) if self.is_partitioned.load(Ordering::Relaxed) => {
                cut(0, 0, true)
            }
            Some(ProxyFault::Partition) if request.is_conditional => {
                self.is_partitioned.store(true, Ordering::Relaxed);
                cut(half_size_bytes, 0, true)
            }
            Some(ProxyFault::LostResponses) if rng.random_bool(NETWORK_FAULT_RATE) => {
                let response_size_bytes = if rng.random() { 0 } else { CHUNK_SIZE_BYTES };
                cut(size_bytes, response_size_bytes, rng.random_bool(0.75))
            }
            Some(ProxyFault::CutRequests) if rng.random_bool(NETWORK_FAULT_RATE) => {
                cut(half_size_bytes, 0, rng.random_bool(0.75))
            }
            Some(ProxyFault::LateRequests) if rng.random_bool(NETWORK_FAULT_RATE) => {
                Action::Delay(Duration::from_millis(rng.random_range(0..MAX_DELAY_MILLIS)))
            }
            Some(ProxyFault::Throttling) if rng.random_bool(THROTTLING_RATE) => Action::Throttle,
            _ => Action::Forward,
        }
    }
}

/// Can be cancelled: what it has read stays in `input`.
async fn read_request(client: &mut TcpStream, input: &mut BytesMut) -> Result<Request> {
    loop {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut head = httparse::Request::new(&mut headers);
        if let httparse::Status::Complete(head_size_bytes) = head.parse(input)? {
            let find_header =
                |name| head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
            let is_conditional = find_header("if-none-match").is_some();
            let body_size_bytes: usize = match find_header("content-length") {
                Some(header) => str::from_utf8(header.value)?.parse()?,
                None => 0,
            };
            let is_timed = body_size_bytes <= CHUNK_SIZE_BYTES
                && is_lock_free_write(head.method.unwrap_or(""), head.path.unwrap_or(""));
            if input.len() >= head_size_bytes + body_size_bytes {
                let bytes = input.split_to(head_size_bytes + body_size_bytes).freeze();
                return Ok(Request { bytes, head_size_bytes, is_conditional, is_timed });
            }
        }
        input.reserve(CHUNK_SIZE_BYTES);
        ensure!(client.read_buf(input).await? > 0, "the client has closed the connection");
    }
}
