//! Writes an object of any size as a stream, in concurrent parts.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use vlake_core::{Environment, Error, ErrorKind, Result, TimerSet};

use crate::{Multipart, Part, Store};

/// The limits of S3.
const MAX_PART_COUNT: usize = 10_000;
const MAX_PART_SIZE_BYTES: usize = 5 << 30;
/// Parts keep the store's minimum size for this long, because small parts need little memory and
/// some compatible servers require equal ones. With 8 MiB, that is 39 GiB.
const EQUAL_PART_COUNT: usize = 5_000;
/// Later, the size doubles after this many parts, which reaches the 5 TiB of S3's largest object.
const DOUBLING_PART_COUNT: usize = 500;

/// An object that is written in pieces. It is invisible until [`Upload::finish`]. Dropping the upload
/// discards it, as the caller must after a write that failed or was cancelled.
pub struct Upload {
    environment: Environment,
    store: Arc<dyn Store>,
    path: String,
    buffer_size_bytes: usize,
    /// `None` until the first part is full. A smaller object takes a single put.
    multipart: Option<Arc<dyn Multipart>>,
    next_part: Vec<u8>,
    sent_part_count: usize,
    sent_size_bytes: u64,
    /// Each is a task, so that it proceeds while the caller computes. It returns its part's size.
    transfers: FuturesUnordered<RemoteHandle<Result<usize>>>,
    in_flight_size_bytes: usize,
}

impl Upload {
    /// Between writes, the upload holds at most `buffer_size_bytes`, or one part if that is larger.
    /// What the part that is being filled leaves of the buffer is in flight concurrently.
    pub fn new(
        environment: &Environment,
        store: Arc<dyn Store>,
        path: &str,
        buffer_size_bytes: usize,
    ) -> Self {
        Self {
            environment: environment.clone(),
            store,
            path: path.to_owned(),
            buffer_size_bytes,
            multipart: None,
            next_part: Vec::new(),
            sent_part_count: 0,
            sent_size_bytes: 0,
            transfers: FuturesUnordered::new(),
            in_flight_size_bytes: 0,
        }
    }

    pub fn get_path(&self) -> &str {
        &self.path
    }

    /// Appends `content`, of any size.
    pub async fn write(&mut self, mut content: Bytes) -> Result<()> {
        while !content.is_empty() {
            let part_size_bytes = match self.get_part_size_bytes()? {
                0 => content.len(),
                size_bytes => size_bytes,
            };
            let missing_size_bytes = part_size_bytes - self.next_part.len();
            let piece = content.split_to(content.len().min(missing_size_bytes));
            if piece.len() == part_size_bytes {
                self.send_part(piece).await?;
                continue;
            }
            // Grows by doubling, as `Vec` does, but not beyond the part.
            let capacity = (self.next_part.len() + piece.len()).next_power_of_two();
            self.next_part.reserve_exact(capacity.min(part_size_bytes) - self.next_part.len());
            self.next_part.extend_from_slice(&piece);
            if piece.len() == missing_size_bytes {
                let part = std::mem::take(&mut self.next_part);
                self.send_part(part.into()).await?;
            }
        }
        Ok(())
    }

    /// Creates or replaces the object, durably.
    pub async fn finish(mut self) -> Result<()> {
        let last_part = Bytes::from(std::mem::take(&mut self.next_part));
        let Some(multipart) = self.multipart.clone() else {
            return self.store.put(&self.path, last_part).await;
        };
        if !last_part.is_empty() {
            self.send_part(last_part).await?;
        }
        self.wait_for_transfers(0).await?;
        multipart.complete().await
    }

    /// Zero if the store accepts parts of any size and number.
    fn get_part_size_bytes(&self) -> Result<usize> {
        let min_size_bytes = self.store.get_min_part_size_bytes();
        compute_part_size_bytes(min_size_bytes, self.sent_part_count).ok_or_else(|| {
            let message = format!("object {:?} exceeds {} bytes", self.path, self.sent_size_bytes);
            Error::new(ErrorKind::TooLarge, message)
        })
    }

    /// Returns once the buffer has room for the next part.
    async fn send_part(&mut self, content: Bytes) -> Result<()> {
        let multipart = match &self.multipart {
            Some(multipart) => multipart.clone(),
            None => self.multipart.insert(self.store.start_multipart(&self.path).await?).clone(),
        };
        let size_bytes = content.len();
        let part = Part { index: self.sent_part_count, offset: self.sent_size_bytes, content };
        let transfer = async move { multipart.put_part(part).await.map(|()| size_bytes) };
        self.transfers
            .push(self.environment.spawn_scoped(TimerSet::get_current().attach(transfer)));
        self.sent_part_count += 1;
        self.sent_size_bytes += size_bytes as u64;
        self.in_flight_size_bytes += size_bytes;
        let next_size_bytes = self.get_part_size_bytes().unwrap_or(0);
        self.wait_for_transfers(self.buffer_size_bytes.saturating_sub(next_size_bytes)).await
    }

    async fn wait_for_transfers(&mut self, max_in_flight_size_bytes: usize) -> Result<()> {
        while self.in_flight_size_bytes > max_in_flight_size_bytes {
            let transfer = self.transfers.next().await.expect("a failed upload is not used again");
            self.in_flight_size_bytes -= transfer?;
        }
        Ok(())
    }
}

/// `None` beyond the last part.
pub(crate) fn compute_part_size_bytes(min_size_bytes: usize, part_index: usize) -> Option<usize> {
    if min_size_bytes == 0 || part_index < EQUAL_PART_COUNT {
        return Some(min_size_bytes);
    }
    let doubling_count = 1 + (part_index - EQUAL_PART_COUNT) / DOUBLING_PART_COUNT;
    (part_index < MAX_PART_COUNT)
        .then(|| (min_size_bytes << doubling_count).min(MAX_PART_SIZE_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_reach_the_largest_object_of_s3_within_its_limits() {
        let sizes: Vec<usize> =
            (0..).map_while(|index| compute_part_size_bytes(8 << 20, index)).collect();
        assert_eq!(sizes.len(), 10_000);
        assert!(sizes.iter().all(|size_bytes| (5 << 20..=5 << 30).contains(size_bytes)));
        assert!(sizes.iter().sum::<usize>() >= 5 << 40);
    }
}
