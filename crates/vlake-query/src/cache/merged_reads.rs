//! Merges the foreground reads of one object that start together, or wait for a congested store.
//!
//! The store's limiter counts a small read as much as one of [`MAX_SPAN_BYTES`]. So the read whose turn
//! has come also fetches the waiting ranges near it. See journal/merged-reads.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::yield_now;
use vlake_core::{MemoryBudget, Result};

const MAX_SPAN_BYTES: u64 = 1 << 20;

/// The path, the start of the range, and a number that tells equal reads apart.
type ReadKey = (Arc<str>, u64, u64);

#[derive(Default)]
struct State {
    /// With the end of the range.
    waiting_reads: BTreeMap<ReadKey, (u64, oneshot::Sender<Bytes>)>,
    read_count: u64,
}

pub(super) struct MergedReads {
    state: Mutex<State>,
    /// For the bytes between the ranges, which no search has reserved.
    gap_budget: MemoryBudget,
}

struct Registration<'a>(&'a MergedReads, ReadKey);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiting_reads.remove(&self.1);
    }
}

impl MergedReads {
    pub fn new(gap_budget: MemoryBudget) -> Self {
        Self { state: Mutex::default(), gap_budget }
    }

    /// Calls `read_span` while it holds the result of `acquire_permit`, unless another read returns `range`.
    pub async fn read_range<Permit: Future, Read: Future<Output = Result<Bytes>>>(
        &self,
        path: &str,
        range: Range<u64>,
        acquire_permit: impl Fn() -> Permit,
        read_span: impl FnOnce(Range<u64>) -> Read,
    ) -> Result<Bytes> {
        let (_permit, path) = loop {
            let (registration, mut receiver) = self.register_read(path, &range);
            // The loads of one search start together, each as a task of its own.
            yield_now().await;
            let content = tokio::select! {
                biased;
                content = &mut receiver => content,
                permit = acquire_permit() => {
                    if self.state.lock().waiting_reads.remove(&registration.1).is_some() {
                        break (permit, registration.1.0.clone());
                    }
                    drop(permit);
                    receiver.await
                }
            };
            // Otherwise the other read has failed or was cancelled.
            if let Ok(content) = content {
                return Ok(content);
            }
        };
        let (mut span, mut neighbors) = (range.clone(), Vec::new());
        let mut _buffer = None;
        {
            let waiting_reads = &mut self.state.lock().waiting_reads;
            let first_key = (path.clone(), range.end.saturating_sub(MAX_SPAN_BYTES), 0);
            let last_key = (path, range.end.max(range.start + MAX_SPAN_BYTES), 0);
            let candidates = waiting_reads.range(first_key..last_key);
            for (key, end) in Vec::from_iter(candidates.map(|(key, (end, _))| (key.clone(), *end)))
            {
                let merged = span.start.min(key.1)..span.end.max(end);
                if merged.end - merged.start > MAX_SPAN_BYTES {
                    continue;
                }
                _buffer = _buffer.or_else(|| self.gap_budget.try_reserve(MAX_SPAN_BYTES as usize));
                if _buffer.is_none() {
                    break;
                }
                span = merged;
                neighbors.extend(waiting_reads.remove(&key).map(|(_, it)| (key.1..end, it)));
            }
        }
        let content = read_span(span.clone()).await?;
        if neighbors.is_empty() {
            return Ok(content);
        }
        // A slice would keep the whole span in memory.
        let copy_range = |range: Range<u64>| {
            let [start, end] = [range.start, range.end].map(|it| (it - span.start) as usize);
            Bytes::copy_from_slice(&content[start..end])
        };
        for (range, sender) in neighbors {
            sender.send(copy_range(range)).ok();
        }
        Ok(copy_range(range))
    }

    fn register_read(
        &self,
        path: &str,
        range: &Range<u64>,
    ) -> (Registration<'_>, oneshot::Receiver<Bytes>) {
        let ((sender, receiver), mut state) = (oneshot::channel(), self.state.lock());
        state.read_count += 1;
        let key = (Arc::from(path), range.start, state.read_count);
        state.waiting_reads.insert(key.clone(), (range.end, sender));
        (Registration(self, key), receiver)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::sync::Semaphore;
    use tokio::time::sleep;
    use vlake_core::Error;

    use super::*;

    /// Reads 40 ranges of each of two objects, one request at a time. Returns the numbers of requests and of errors.
    async fn read_objects(budget_bytes: usize, failing_request: usize) -> (usize, usize) {
        let reads = MergedReads::new(MemoryBudget::new(budget_bytes));
        let (permits, request_count) = (Semaphore::new(1), Mutex::new(0));
        let generate_content = |object: u64, range: Range<u64>| {
            Bytes::from_iter(range.map(|offset| ((offset + object) % 251) as u8))
        };
        let read_range = async |index: u64| {
            let (object, range) = (index % 2, index * 25_000..index * 25_000 + 100);
            let read_span = async |span: Range<u64>| {
                assert!(span.end - span.start <= MAX_SPAN_BYTES);
                sleep(Duration::from_millis(100)).await;
                *request_count.lock() += 1;
                match *request_count.lock() == failing_request {
                    true => Err(Error::unavailable("injected failure")),
                    false => Ok(generate_content(object, span)),
                }
            };
            let path = object.to_string();
            let content = reads.read_range(&path, range.clone(), || permits.acquire(), read_span);
            content.await.map(|content| assert_eq!(content, generate_content(object, range)))
        };
        let results = join_all((0..80).map(read_range)).await;
        assert!(reads.state.lock().waiting_reads.is_empty());
        (request_count.into_inner(), results.iter().filter(|result| result.is_err()).count())
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_reads_share_requests_within_the_budget_and_survive_a_failure() {
        assert_eq!(read_objects(8 << 20, 0).await, (4, 0));
        let (request_count, error_count) = read_objects(8 << 20, 2).await;
        assert!(request_count <= 8 && error_count == 1, "{request_count}, {error_count}");
        assert_eq!(read_objects(1 << 10, 0).await, (80, 0));
    }
}
