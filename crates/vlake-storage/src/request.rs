//! The description of a store request, and the counters that it feeds.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use metrics::{Counter, Histogram};
use vlake_core::Result;

use crate::{PutOutcome, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// Of a whole object or a range.
    Get,
    Head,
    /// Includes the completion of a multipart upload.
    Put,
    PutIfAbsent,
    /// One part of a multipart upload.
    UploadPiece,
    Sync,
    Delete,
    List,
}

impl RequestKind {
    /// In the order of the discriminants.
    pub(crate) const LABELS: [&'static str; 8] =
        ["get", "head", "put", "put_if_absent", "upload_piece", "sync", "delete", "list"];
}

#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    pub kind: RequestKind,
    /// The prefix, for a listing.
    pub path: &'a str,
    /// What the request writes.
    pub content: Option<&'a Bytes>,
}

impl Request<'_> {
    /// Sends a put, a put-if-absent or, without content, a delete to `store`.
    pub async fn apply_write(self, store: &dyn Store) -> Result<PutOutcome> {
        match (self.kind, self.content.cloned()) {
            (RequestKind::PutIfAbsent, Some(content)) => {
                return store.put_if_absent(self.path, content).await;
            }
            (_, Some(content)) => store.put(self.path, content).await?,
            (_, None) => store.delete(self.path).await?,
        }
        Ok(PutOutcome::Created)
    }
}

/// The finished requests of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestTotals {
    pub request_count: u64,
    /// The gets and heads that found no object. Most are freshness probes.
    pub miss_count: u64,
    pub error_count: u64,
    pub size_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Outcome {
    Transferred { size_bytes: usize },
    Missed,
    Failed,
}

pub(crate) struct RequestMeter {
    requests: Tally,
    misses: Tally,
    errors: Tally,
    bytes: Tally,
    duration: Histogram,
}

/// A Prometheus counter that the process can read back.
struct Tally {
    value: AtomicU64,
    counter: Counter,
}

impl Tally {
    fn new(name: &'static str, label: &'static str) -> Self {
        Self { value: AtomicU64::new(0), counter: metrics::counter!(name, "kind" => label) }
    }

    fn add(&self, amount: u64) {
        self.value.fetch_add(amount, Ordering::Relaxed);
        self.counter.increment(amount);
    }

    fn get(&self) -> u64 {
        self.value.load(Ordering::Relaxed)
    }
}

impl RequestMeter {
    pub fn new(label: &'static str) -> Self {
        Self {
            requests: Tally::new("vlake_store_requests_total", label),
            misses: Tally::new("vlake_store_misses_total", label),
            errors: Tally::new("vlake_store_errors_total", label),
            bytes: Tally::new("vlake_store_bytes_total", label),
            duration: metrics::histogram!("vlake_store_request_seconds", "kind" => label),
        }
    }

    pub fn record(&self, outcome: Outcome, duration: Duration) {
        self.requests.add(1);
        self.duration.record(duration);
        match outcome {
            Outcome::Transferred { size_bytes } => self.bytes.add(size_bytes as u64),
            Outcome::Missed => self.misses.add(1),
            Outcome::Failed => self.errors.add(1),
        }
    }

    pub fn get_totals(&self) -> RequestTotals {
        RequestTotals {
            request_count: self.requests.get(),
            miss_count: self.misses.get(),
            error_count: self.errors.get(),
            size_bytes: self.bytes.get(),
        }
    }
}
