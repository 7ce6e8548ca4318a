//! Accepts connections, with or without TLS, and serves HTTP/1.1 on them.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::Api;
use super::tls::TlsConfig;

/// Longer than the idle timeouts of common clients and load balancers, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that reads nothing of its response for this long is disconnected, which frees its memory.
#[cfg(target_os = "linux")]
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);
/// Bounds a request's headers, and one read of its body.
const MAX_BUFFER_SIZE_BYTES: usize = 64 << 10;

pub struct Listener {
    pub socket: TcpListener,
    pub tls: Option<TlsConfig>,
    /// Further connections wait in the kernel's queue.
    pub max_connection_count: usize,
}

impl Listener {
    /// Serves until `shutdown` is cancelled, and returns when the requests in flight have ended.
    pub async fn serve(self, api: Api, shutdown: CancellationToken) {
        let api = Arc::new(api);
        let tasks = TaskTracker::new();
        let permits = Arc::new(Semaphore::new(self.max_connection_count));
        let accept_connections = async {
            loop {
                let permit = permits.clone().acquire_owned().await;
                let stream = self.accept().await;
                let (api, tls, shutdown) = (api.clone(), self.tls.clone(), shutdown.child_token());
                tasks.spawn(async move {
                    let _permit = permit;
                    let Some(tls) = tls else {
                        return serve_connection(stream, &api, shutdown).await;
                    };
                    let tls = TlsAcceptor::from(tls.load_full());
                    if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await {
                        serve_connection(stream, &api, shutdown).await;
                    }
                });
            }
        };
        shutdown.run_until_cancelled(accept_connections).await;
        drop(self);
        tasks.close();
        tasks.wait().await;
    }

    async fn accept(&self) -> TcpStream {
        loop {
            match self.socket.accept().await {
                Ok((stream, _)) => {
                    stream.set_nodelay(true).ok();
                    #[cfg(target_os = "linux")]
                    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(WRITE_TIMEOUT)).ok();
                    return stream;
                }
                Err(error) => {
                    tracing::warn!(%error, "accepting a connection failed");
                    sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    api: &Api,
    shutdown: CancellationToken,
) {
    let service = service_fn(|request| {
        // A saturated thread never parks.
        #[cfg(target_os = "linux")]
        crate::server::core_claims::claim_core();
        api.handle_request(request).map(Ok::<_, Infallible>)
    });
    let mut connection = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_BUFFER_SIZE_BYTES)
            .serve_connection(TokioIo::new(stream), service)
    );
    let result = match shutdown.run_until_cancelled(connection.as_mut()).await {
        Some(result) => result,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "connection failed");
    }
}
