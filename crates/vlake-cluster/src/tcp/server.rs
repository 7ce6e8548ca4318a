//! The side of a connection that answers calls.

use std::io;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::future::{AbortHandle, Abortable, Aborted, BoxFuture, abortable};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use vlake_core::Environment;

use super::frames::{Frame, Outbox, exchange_frames};
use super::{CANCELLATION_FLAG, CONNECT_TIMEOUT, CONTINUATION_FLAG, configure_socket};
use crate::Handler;

struct Server {
    environment: Environment,
    outbox: Outbox,
    /// Of all calls that are being handled, by call id.
    handlers: Mutex<FxHashMap<u64, AbortHandle>>,
}

/// A call id, with the future of its handler.
type Call = (u64, Abortable<BoxFuture<'static, Bytes>>);

pub(super) async fn serve_connection(
    environment: Environment,
    acceptor: TlsAcceptor,
    socket: TcpStream,
    handler: Handler,
) -> io::Result<()> {
    let stream = timeout(CONNECT_TIMEOUT, acceptor.accept(configure_socket(socket)?)).await??;
    let server =
        Arc::new(Server { environment, outbox: Outbox::new(), handlers: Mutex::default() });
    let mut batch = Vec::new();
    exchange_frames(stream, &server.outbox, |Frame { call_id: flagged_id, payload }| {
        let call_id = flagged_id & !(CANCELLATION_FLAG | CONTINUATION_FLAG);
        if flagged_id & CANCELLATION_FLAG != 0 {
            let handle = server.handlers.lock().remove(&call_id);
            return handle.iter().for_each(AbortHandle::abort);
        }
        let (response, handle) = abortable(handler(payload));
        server.handlers.lock().insert(call_id, handle);
        let call = (call_id, response);
        match (flagged_id & CONTINUATION_FLAG != 0, batch.is_empty()) {
            (true, _) => batch.push(call),
            (false, true) => server.environment.spawn(server.clone().answer_call(call)),
            (false, false) => {
                batch.push(call);
                server.environment.spawn(server.clone().answer_batch(std::mem::take(&mut batch)));
            }
        }
    })
    .await
}

impl Server {
    async fn answer_call(self: Arc<Self>, (call_id, response): Call) {
        if let Some(frame) = self.finish_call(call_id, response.await) {
            self.outbox.wait_for_room().await;
            self.outbox.send([frame]);
        }
    }

    /// The responses that are ready at their first poll share a write. Each other call gets a task of its own.
    async fn answer_batch(self: Arc<Self>, calls: Vec<Call>) {
        let mut frames = Vec::with_capacity(calls.len());
        for (call_id, mut response) in calls {
            match futures::poll!(&mut response) {
                Poll::Ready(response) => frames.extend(self.finish_call(call_id, response)),
                Poll::Pending => {
                    self.environment.spawn(self.clone().answer_call((call_id, response)))
                }
            }
        }
        self.outbox.wait_for_room().await;
        self.outbox.send(frames);
    }

    /// Returns the frame of the response, unless the call was cancelled.
    fn finish_call(&self, call_id: u64, response: Result<Bytes, Aborted>) -> Option<Frame> {
        self.handlers.lock().remove(&call_id);
        let mut payload = response.ok()?;
        // The size of a frame has 32 bits. The caller cannot decode an empty response.
        if u32::try_from(payload.len()).is_err() {
            payload.clear();
        }
        Some(Frame { call_id, payload })
    }
}
