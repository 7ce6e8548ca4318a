//! The bytes that all nodes together may be staging for one table. No I/O.
//!
//! Uploads and log entries share the store's queues, so the duration of a log put measures those
//! queues. The limit follows AIMD on it, and on the uploads' own duration, because a link that is shared
//! fairly between connections delays a small put far less than an upload. See journal/write-admission-by-the-committer.md.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

/// The store is congested if a put takes this much longer than one without load.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// An upload over a full link shows congestion if it takes this long, plus its size at this rate.
const MAX_UPLOAD_DELAY: Duration = Duration::from_millis(500);
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 8e6;
/// How long a congestion is remembered.
const HISTORY_DURATION: Duration = Duration::from_secs(10);
const INITIAL_LIMIT_BYTES: u64 = 16 << 20;
const MIN_LIMIT_BYTES: u64 = 1 << 20;
/// An upload starts with one part in flight, whatever its size. So one upload never fills the initial limit.
const MAX_COUNTED_SIZE_BYTES: u64 = 8 << 20;

/// Random, and chosen by the writer.
pub(crate) type PermitId = u64;

/// Smaller writes go first, so that a bulk load does not get them refused. Writes within a factor of
/// two go in their order of arrival.
type QueuePosition = (u32, Instant, PermitId);

struct Upload {
    size_bytes: u64,
    admitted_at: Instant,
}

fn count_bytes(size_bytes: u64) -> u64 {
    size_bytes.clamp(1, MAX_COUNTED_SIZE_BYTES)
}

pub(crate) struct WriteWindow {
    limit_bytes: u64,
    admitted: BTreeMap<PermitId, Upload>,
    admitted_bytes: u64,
    queue: BTreeMap<QueuePosition, (u64, oneshot::Sender<()>)>,
    /// The end and the size of each upload of the last [`MAX_QUEUE_DELAY`].
    completions: VecDeque<(Instant, u64)>,
    /// Only a put without load raises it, so that a standing queue does not pass for a slow store.
    base_put_duration: Duration,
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
            base_put_duration: Duration::ZERO,
            congested_at: None,
        }
    }

    /// The receiver completes when the write is admitted. Dropping it leaves the queue.
    pub fn request_permit(&mut self, id: PermitId, size_bytes: u64) -> oneshot::Receiver<()> {
        if self.admitted.is_empty() && !self.is_congested() {
            self.limit_bytes = INITIAL_LIMIT_BYTES;
        }
        let (sender, receiver) = oneshot::channel();
        self.queue
            .insert((count_bytes(size_bytes).ilog2(), Instant::now(), id), (size_bytes, sender));
        self.admit_waiting_writes();
        receiver
    }

    /// Also cancels a request that still waits. `is_link_full` is the writer's measurement, without which
    /// a late upload may be that of a slow or paused writer.
    pub fn release_permit(&mut self, id: PermitId, is_link_full: bool) {
        match self.admitted.remove(&id) {
            Some(Upload { size_bytes, admitted_at }) => {
                let transfer_time =
                    Duration::from_secs_f64(size_bytes as f64 / MIN_UPLOAD_BYTES_PER_SECOND);
                // An upload that began before the last decrease says nothing about the new limit.
                if is_link_full
                    && admitted_at.elapsed() > MAX_UPLOAD_DELAY + transfer_time
                    && self.congested_at < Some(admitted_at)
                {
                    self.record_congestion();
                }
                self.admitted_bytes -= count_bytes(size_bytes);
                self.forget_old_completions();
                self.completions.push_back((Instant::now(), count_bytes(size_bytes)));
                self.admit_waiting_writes();
            }
            None => self.queue.retain(|(_, _, other), _| *other != id),
        }
    }

    pub fn is_admitted(&self, id: PermitId) -> bool {
        self.admitted.contains_key(&id)
    }

    /// Whether the cluster uploads no more than the limit always permits.
    pub fn is_unloaded(&self) -> bool {
        self.admitted.len() <= 1 || self.admitted_bytes <= MIN_LIMIT_BYTES
    }

    pub fn is_congested(&self) -> bool {
        self.congested_at.is_some_and(|at| at.elapsed() < HISTORY_DURATION)
    }

    /// A put that takes this long shows congestion.
    pub fn get_put_duration_limit(&self) -> Duration {
        self.base_put_duration + MAX_QUEUE_DELAY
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
    /// recent congestion. `was_unloaded` is [`Self::is_unloaded`] at the start of the put.
    pub fn record_put(&mut self, duration: Duration, was_unloaded: bool) {
        if duration < self.base_put_duration || was_unloaded && self.is_unloaded() {
            self.base_put_duration = duration;
        }
        // What was admitted under a higher limit must drain first. One upload may always exceed it.
        let sizes = self.admitted.values().map(|upload| count_bytes(upload.size_bytes));
        let has_excess = self.admitted_bytes >= self.limit_bytes + sizes.max().unwrap_or(0);
        if duration < self.get_put_duration_limit() && !self.queue.is_empty() && !has_excess {
            let used_bytes = self.limit_bytes.max(self.admitted_bytes);
            self.limit_bytes = used_bytes + used_bytes / if self.is_congested() { 8 } else { 1 };
            self.admit_waiting_writes();
        }
    }

    fn forget_old_completions(&mut self) {
        while self.completions.pop_front_if(|(at, _)| at.elapsed() > MAX_QUEUE_DELAY).is_some() {}
    }

    /// Larger writes never take the minimum limit from a small one, which would otherwise wait for
    /// them to drain after each decrease.
    fn has_room(&self, size_bytes: u64) -> bool {
        let size_bytes = count_bytes(size_bytes);
        let sizes = self.admitted.values().map(|upload| count_bytes(upload.size_bytes));
        let smaller_sizes = sizes.filter(|other| other.ilog2() <= size_bytes.ilog2());
        self.admitted_bytes < self.limit_bytes
            || smaller_sizes.sum::<u64>() + size_bytes < MIN_LIMIT_BYTES
    }

    fn admit_waiting_writes(&mut self) {
        while self
            .queue
            .first_key_value()
            .is_some_and(|(_, (size_bytes, _))| self.has_room(*size_bytes))
            && let Some(((_, _, id), (size_bytes, sender))) = self.queue.pop_first()
        {
            if sender.send(()).is_ok() {
                self.admitted.insert(id, Upload { size_bytes, admitted_at: Instant::now() });
                self.admitted_bytes += count_bytes(size_bytes);
            }
        }
    }
}
