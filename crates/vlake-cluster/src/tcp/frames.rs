//! Reads and writes the frames of one connection.
//!
//! ```text
//! frame: | payload size: u32 | call id: u64 | payload |     (little-endian)
//! ```
//!
//! A sender writes its frame to the socket itself, because waking another thread costs as much as the
//! system call. Frames that arrive meanwhile share the next write. The connection's task takes over
//! while the socket is full. See journal/peer-transport.md.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures::future::try_join;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::Notify;

const HEADER_SIZE_BYTES: usize = 12;
const READ_SIZE_BYTES: usize = 64 << 10;
/// A larger payload gets its memory as its bytes arrive, because the declared size can be wrong.
const MAX_INITIAL_CAPACITY_BYTES: usize = 16 << 20;
/// A sender waits while this much is queued.
const MAX_QUEUE_SIZE_BYTES: usize = 1 << 20;
/// Of one system call: a header and a payload for each frame.
const MAX_SLICE_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct Frame {
    pub call_id: u64,
    pub payload: Bytes,
}

/// The frames that wait to be written to one connection.
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    /// Only the party that has set [`Queue::is_writing`] locks it.
    writer: Mutex<Option<Writer>>,
    /// Passes the writing to the connection's task.
    handover: Notify,
    /// Signals that the queue has been emptied or closed.
    room: Notify,
}

struct Queue {
    frames: Vec<Frame>,
    size_bytes: usize,
    /// Whether a sender or the connection's task is going to write `frames`.
    is_writing: bool,
    is_closed: bool,
}

struct Writer {
    stream: Pin<Box<dyn AsyncWrite + Send>>,
    chunks: VecDeque<Bytes>,
    error: Option<io::Error>,
}

impl Outbox {
    pub fn new() -> Self {
        // The connection's task writes what is queued before the connection is established.
        let queue = Queue { frames: Vec::new(), size_bytes: 0, is_writing: true, is_closed: false };
        let (writer, handover, room) = Default::default();
        Self { queue: Mutex::new(queue), writer, handover, room }
    }

    /// Returns when the queue has room, or has closed.
    pub async fn wait_for_room(&self) {
        while self.is_full() {
            // Created first, so that it sees any signal after the second check.
            let room = self.room.notified();
            if self.is_full() {
                room.await;
            }
        }
    }

    pub fn is_full(&self) -> bool {
        let queue = self.queue.lock();
        queue.size_bytes >= MAX_QUEUE_SIZE_BYTES && !queue.is_closed
    }

    /// Writes `frames` consecutively, or drops them if the connection has closed. Call [`Self::wait_for_room`] first.
    pub fn send(&self, frames: impl IntoIterator<Item = Frame>) {
        let mut queue = self.queue.lock();
        if queue.is_closed {
            return;
        }
        for frame in frames {
            queue.size_bytes += HEADER_SIZE_BYTES + frame.payload.len();
            queue.frames.push(frame);
        }
        if std::mem::replace(&mut queue.is_writing, true) {
            return;
        }
        // Encrypting a large frame would delay the sender's other calls.
        let is_direct = queue.size_bytes <= READ_SIZE_BYTES;
        drop(queue);
        if !is_direct || self.poll_write(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.handover.notify_one();
        }
    }

    pub fn close(&self) {
        let mut queue = self.queue.lock();
        (queue.is_closed, queue.frames) = (true, Vec::new());
        drop(queue);
        self.writer.lock().take();
        self.room.notify_waiters();
    }

    pub fn is_closed(&self) -> bool {
        self.queue.lock().is_closed
    }

    /// Writes until the queue is empty, and then clears `is_writing`. Returns `Pending` if the socket
    /// is full, and after an error, which it leaves in the writer.
    fn poll_write(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut writer = self.writer.lock();
        let Some(writer) = writer.as_mut().filter(|writer| writer.error.is_none()) else {
            return Poll::Pending;
        };
        loop {
            if let Err(error) = ready!(writer.poll_write_chunks(context)) {
                writer.error = Some(error);
                return Poll::Pending;
            }
            let mut queue = self.queue.lock();
            if queue.frames.is_empty() {
                queue.is_writing = false;
                return Poll::Ready(());
            }
            for Frame { call_id, payload } in queue.frames.drain(..) {
                let size_bytes = u32::try_from(payload.len()).expect("senders check the size");
                let header = [&size_bytes.to_le_bytes()[..], &call_id.to_le_bytes()].concat();
                writer.chunks.extend([header.into(), payload]);
            }
            if std::mem::take(&mut queue.size_bytes) >= MAX_QUEUE_SIZE_BYTES {
                self.room.notify_waiters();
            }
        }
    }

    async fn write_frames(&self) -> io::Result<()> {
        loop {
            let write = |context: &mut Context<'_>| match self.poll_write(context) {
                Poll::Ready(()) => Poll::Ready(Ok(())),
                Poll::Pending => {
                    let error = self.writer.lock().as_mut().and_then(|writer| writer.error.take());
                    error.map_or(Poll::Pending, |error| Poll::Ready(Err(error)))
                }
            };
            poll_fn(write).await?;
            self.handover.notified().await;
        }
    }
}

impl Writer {
    fn poll_write_chunks(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.chunks.is_empty() {
            let chunks = self.chunks.iter().take(MAX_SLICE_COUNT);
            let slices: Vec<_> = chunks.map(|chunk| IoSlice::new(chunk)).collect();
            let mut size_bytes =
                ready!(self.stream.as_mut().poll_write_vectored(context, &slices))?;
            if size_bytes == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= size_bytes) {
                size_bytes -= chunk.len();
            }
            if let Some(chunk) = self.chunks.front_mut() {
                chunk.advance(size_bytes);
            }
        }
        self.stream.as_mut().poll_flush(context)
    }
}

/// Closes the outbox, and with it the socket, also when the connection's task is cancelled.
struct CloseGuard<'a>(&'a Outbox);

impl Drop for CloseGuard<'_> {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Writes the frames of `outbox` and passes incoming ones to `deliver`, until the stream fails.
pub(super) async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    outbox: &Outbox,
    deliver: impl FnMut(Frame),
) -> io::Result<()> {
    let (reader, writer) = tokio::io::split(stream);
    let _guard = CloseGuard(outbox);
    *outbox.writer.lock() =
        Some(Writer { stream: Box::pin(writer), chunks: VecDeque::new(), error: None });
    try_join(read_frames(reader, deliver), outbox.write_frames()).await.map(drop)
}

async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    mut deliver: impl FnMut(Frame),
) -> io::Result<()> {
    let mut buffer = BytesMut::with_capacity(READ_SIZE_BYTES);
    loop {
        while buffer.len() < HEADER_SIZE_BYTES {
            buffer.reserve(READ_SIZE_BYTES / 2);
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        let (size_bytes, call_id) = (buffer.get_u32_le() as usize, buffer.get_u64_le());
        let (mut payload, buffered_size) = (
            Vec::with_capacity(size_bytes.min(MAX_INITIAL_CAPACITY_BYTES)),
            size_bytes.min(buffer.len()),
        );
        payload.extend_from_slice(&buffer[..buffered_size]);
        buffer.advance(buffered_size);
        while let missing_size @ 1.. = size_bytes - payload.len() {
            if payload.len() == payload.capacity() {
                payload.reserve_exact(missing_size.min(payload.len()));
            }
            if (&mut reader).take(missing_size as u64).read_buf(&mut payload).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        deliver(Frame { call_id, payload: payload.into() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn payload_grows_with_the_bytes_that_arrive() {
        let payload = Vec::from_iter((0..2 * MAX_INITIAL_CAPACITY_BYTES + 1).map(|it| it as u8));
        let encode_header = |size: u32| [&size.to_le_bytes()[..], &[0; 8]].concat();
        let headers = [payload.len() as u32, u32::MAX].map(encode_header);
        let (content, mut payloads) = ([&headers[0][..], &payload, &headers[1]].concat(), vec![]);
        let result = read_frames(&content[..], |frame| payloads.push(frame.payload)).await;
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        assert!(payloads == [payload]);
    }
}
