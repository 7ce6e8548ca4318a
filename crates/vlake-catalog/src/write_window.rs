//! The bytes that all nodes together may be staging for one table. No I/O.
//!
//! Uploads and log entries share the store's queues, so the duration of a log put measures those
//! queues. The limit follows AIMD on it. See journal/write-admission-by-the-committer.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

/// The store is congested if a put takes this much longer than the fastest recent one.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// How long the fastest put and a congestion are remembered.
const HISTORY_DURATION: Duration = Duration::from_secs(10);
const INITIAL_LIMIT_BYTES: u64 = 32 << 20;
const MIN_LIMIT_BYTES: u64 = 1 << 20;
/// An upload has about this much in flight, whatever its size.
const MAX_COUNTED_SIZE_BYTES: u64 = 16 << 20;

/// Random, and chosen by the writer.
pub(crate) type PermitId = u64;

/// Smaller writes go first, so that a bulk load does not get them refused. Writes within a factor of
/// two go in their order of arrival.
type QueuePosition = (u32, Instant, PermitId);

pub(crate) struct WriteWindow {
    limit_bytes: u64,
    admitted: BTreeMap<PermitId, u64>,
    admitted_bytes: u64,
    queue: BTreeMap<QueuePosition, (u64, oneshot::Sender<()>)>,
    /// The end and the size of each upload of the last [`MAX_QUEUE_DELAY`].
    completions: VecDeque<(Instant, u64)>,
    /// The end and the duration of recent puts, without those that a later and faster one follows.
    fastest_puts: VecDeque<(Instant, Duration)>,
    congested_at: Option<Instant>,
}

impl WriteWindow {
    pub fn new() -> Self {
        Self {
            limit_bytes: INITIAL_LIMIT_BYTES,
            admitted: BTreeMap::new(),
            admitted_bytes: 0,
            queue: BTreeMap::new(),
            completions: VecDeque::new(),
            fastest_puts: VecDeque::new(),
            congested_at: None,
        }
    }

    /// The receiver completes when the write is admitted. Dropping it leaves the queue.
    pub fn request_permit(&mut self, id: PermitId, size_bytes: u64) -> oneshot::Receiver<()> {
        let (size_bytes, now) = (size_bytes.clamp(1, MAX_COUNTED_SIZE_BYTES), Instant::now());
        if self.admitted.is_empty() && !self.is_congested() {
            self.limit_bytes = INITIAL_LIMIT_BYTES;
        }
        let (sender, receiver) = oneshot::channel();
        self.queue.insert((size_bytes.ilog2(), now, id), (size_bytes, sender));
        self.admit_waiting_writes();
        receiver
    }

    /// Also cancels a request that still waits.
    pub fn release_permit(&mut self, id: PermitId) {
        match self.admitted.remove(&id) {
            Some(size_bytes) => {
                self.admitted_bytes -= size_bytes;
                self.forget_old_completions();
                self.completions.push_back((Instant::now(), size_bytes));
                self.admit_waiting_writes();
            }
            None => self.queue.retain(|(_, _, other), _| *other != id),
        }
    }

    pub fn is_admitted(&self, id: PermitId) -> bool {
        self.admitted.contains_key(&id)
    }

    pub fn is_congested(&self) -> bool {
        self.congested_at.is_some_and(|at| at.elapsed() < HISTORY_DURATION)
    }

    /// A put that takes this long shows congestion.
    pub fn get_put_duration_limit(&self) -> Duration {
        self.fastest_puts.front().map_or(Duration::ZERO, |(_, fastest)| *fastest) + MAX_QUEUE_DELAY
    }

    /// Halves the limit. It stays above what the writers have just uploaded within the permitted
    /// queue delay, so a committer that is slow by itself does not throttle them.
    pub fn record_congestion(&mut self) {
        if self.admitted.is_empty() {
            return;
        }
        self.forget_old_completions();
        let completed_bytes: u64 = self.completions.iter().map(|(_, size_bytes)| size_bytes).sum();
        self.limit_bytes = (self.limit_bytes / 2).max(completed_bytes).max(MIN_LIMIT_BYTES);
        self.congested_at = Some(Instant::now());
    }

    /// Raises the limit if writes wait and the put was fast: by an eighth, or twofold without a
    /// recent congestion.
    pub fn record_put(&mut self, duration: Duration) {
        if duration < self.get_put_duration_limit() && !self.queue.is_empty() {
            self.limit_bytes += self.limit_bytes / if self.is_congested() { 8 } else { 1 };
            self.admit_waiting_writes();
        }
        self.fastest_puts
            .retain(|(at, other)| *other < duration && at.elapsed() < HISTORY_DURATION);
        self.fastest_puts.push_back((Instant::now(), duration));
    }

    fn forget_old_completions(&mut self) {
        while self.completions.pop_front_if(|(at, _)| at.elapsed() > MAX_QUEUE_DELAY).is_some() {}
    }

    fn admit_waiting_writes(&mut self) {
        while self.admitted_bytes < self.limit_bytes
            && let Some(((_, _, id), (size_bytes, sender))) = self.queue.pop_first()
        {
            if sender.send(()).is_ok() {
                self.admitted.insert(id, size_bytes);
                self.admitted_bytes += size_bytes;
            }
        }
    }
}
