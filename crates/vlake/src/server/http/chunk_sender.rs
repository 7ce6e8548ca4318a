//! Sends the chunks of a streamed response, and tells when a slow client must give up the memory of its rows.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use futures::channel::mpsc;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};

use super::Services;

/// A client gets this long, and the time of the bytes at the minimum rate. Then it is disconnected.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: f64 = 1e6;
/// A client is slow once the node has waited this long for it. Other requests wait 1 s for memory.
pub const MAX_HOLDING_WAIT: Duration = Duration::from_millis(200);
const WAITER_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The rows that are read again are in no budget. One client that reads them is allowed for this much of
/// `--memory-limit`.
pub const MEMORY_PER_SLOW_READER_BYTES: usize = 8 << 20;

pub struct ChunkSender {
    services: Arc<Services>,
    sender: mpsc::Sender<io::Result<Bytes>>,
    /// Present once the rows are freed.
    slow_reader_permit: Option<OwnedSemaphorePermit>,
    sent_bytes: usize,
    /// How long the node has waited for the client.
    wait_duration: Duration,
}

impl ChunkSender {
    pub fn new(services: Arc<Services>) -> (Self, mpsc::Receiver<io::Result<Bytes>>) {
        let (sender, receiver) = mpsc::channel(0);
        let (sent_bytes, wait_duration) = (0, Duration::ZERO);
        (Self { services, sender, slow_reader_permit: None, sent_bytes, wait_duration }, receiver)
    }

    pub fn get_sent_bytes(&self) -> usize {
        self.sent_bytes
    }

    pub fn has_freed_rows(&self) -> bool {
        self.slow_reader_permit.is_some()
    }

    /// For the next page of a stream, which has its own reservation. Returns the wait for the last page.
    pub fn restart_waiting(&mut self) -> Duration {
        (self.slow_reader_permit, self.sent_bytes) = (None, 0);
        std::mem::take(&mut self.wait_duration)
    }

    /// Calls `free_rows` if the client is slow and another request waits for memory.
    pub async fn send_chunk(
        &mut self,
        chunk: Bytes,
        mut free_rows: impl FnMut(),
    ) -> io::Result<()> {
        self.sent_bytes += chunk.len();
        let max_wait_duration =
            SEND_TIMEOUT + Duration::from_secs_f64(self.sent_bytes as f64 / MIN_BYTES_PER_SECOND);
        let mut send = pin!(self.sender.send(Ok(chunk)));
        loop {
            let started_at = Instant::now();
            let outcome = timeout(WAITER_CHECK_INTERVAL, &mut send).await;
            self.wait_duration += started_at.elapsed();
            if self.slow_reader_permit.is_none()
                && self.wait_duration >= MAX_HOLDING_WAIT
                && self.services.node.has_waiter_for_row_memory()
            {
                let permit = self.services.slow_readers.clone().try_acquire_owned();
                self.slow_reader_permit = Some(permit.map_err(io::Error::other)?);
                free_rows();
            }
            match outcome {
                Ok(result) => return result.map_err(io::Error::other),
                Err(elapsed) if self.wait_duration > max_wait_duration => {
                    return Err(elapsed.into());
                }
                Err(_) => {}
            }
        }
    }
}
