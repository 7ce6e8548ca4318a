//! Tells a slow or failing disk from a healthy one. See journal/slow-nodes.md.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// A healthy SSD reads several times as fast.
const MIN_SLOW_READ_TIME: Duration = Duration::from_millis(2);
/// The store returns a whole section in less than this.
const MIN_STALLED_READ_TIME: Duration = Duration::from_millis(50);
/// A fault needs this many stalled reads, or failed writes, in a row.
const MIN_FAULT_COUNT: u32 = 3;
/// A fault ends this long after the last such operation, so that the disk is tried again.
const FAULT_DURATION: Duration = Duration::from_secs(5);
/// The disk is hung once it has completed none of its running writes and removals for this long.
const MIN_HUNG_TIME: Duration = Duration::from_secs(1);
/// A thread reads its scheduler statistics at most once in this interval, unless a read is slow.
const SCHEDULER_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Health {
    slow_read_micros: AtomicU64,
    pub stalled_reads: FaultDetector,
    pub failed_writes: FaultDetector,
    changes: Mutex<RunningChanges>,
}

/// The writes and removals in flight.
#[derive(Default)]
struct RunningChanges {
    count: usize,
    /// `None` while `count` is zero.
    progressed_at: Option<Instant>,
}

/// Counts the successive bad operations of one kind.
#[derive(Default)]
pub(super) struct FaultDetector {
    count: AtomicU32,
    last_time: Mutex<Option<Instant>>,
}

impl FaultDetector {
    /// Returns whether a fault has just begun.
    fn record_operation(&self, is_bad: bool) -> bool {
        if is_bad {
            *self.last_time.lock() = Some(Instant::now());
            return self.count.fetch_add(1, Ordering::Relaxed) == MIN_FAULT_COUNT - 1;
        }
        // An unconditional store would move the cache line between cores.
        if self.count.load(Ordering::Relaxed) > 0 {
            self.count.store(0, Ordering::Relaxed);
        }
        false
    }

    pub fn has_fault(&self) -> bool {
        self.count.load(Ordering::Relaxed) >= MIN_FAULT_COUNT
            && self.last_time.lock().is_some_and(|time| time.elapsed() < FAULT_DURATION)
    }
}

impl Health {
    pub fn get_slow_read_time(&self) -> Duration {
        Duration::from_micros(self.slow_read_micros.load(Ordering::Relaxed))
    }

    /// Runs `read`. The time in which its thread waits for a core is not the disk's.
    pub fn time_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let initial_core_wait = get_core_wait_time(started_at);
        let (result, ended_at) = (read(), Instant::now());
        let core_wait = match ended_at - started_at >= MIN_SLOW_READ_TIME {
            true => get_core_wait_time(ended_at).saturating_sub(initial_core_wait),
            false => Duration::ZERO,
        };
        self.record_read(ended_at - started_at, core_wait);
        result
    }

    fn record_read(&self, duration: Duration, core_wait: Duration) {
        let disk_time = duration.saturating_sub(core_wait);
        if disk_time >= MIN_SLOW_READ_TIME {
            self.slow_read_micros.fetch_add(disk_time.as_micros() as u64, Ordering::Relaxed);
        }
        if self.stalled_reads.record_operation(disk_time >= MIN_STALLED_READ_TIME) {
            tracing::warn!(
                ?disk_time,
                "the cache disk is slower than the store; searches bypass it"
            );
        }
    }

    /// Runs `change`, a write or a removal.
    pub fn time_change<T>(&self, change: impl FnOnce() -> T) -> T {
        let mut changes = self.changes.lock();
        changes.count += 1;
        changes.progressed_at.get_or_insert_with(Instant::now);
        let result = MutexGuard::unlocked(&mut changes, change);
        changes.count -= 1;
        changes.progressed_at = (changes.count > 0).then(Instant::now);
        result
    }

    pub fn is_hung(&self) -> bool {
        self.changes.lock().progressed_at.is_some_and(|time| time.elapsed() >= MIN_HUNG_TIME)
    }

    pub fn record_write(&self, result: &io::Result<()>) {
        if self.failed_writes.record_operation(result.is_err())
            && let Err(error) = result
        {
            tracing::warn!(%error, "the cache disk rejects writes; searches read the store");
        }
    }
}

/// The total time for which the calling thread has been runnable without a core, as of at most
/// [`SCHEDULER_SAMPLE_INTERVAL`] before `now`. It is zero on a system without Linux's scheduler statistics.
fn get_core_wait_time(now: Instant) -> Duration {
    thread_local! {
        static FILE: Option<File> = File::open("/proc/thread-self/schedstat").ok();
        static LAST_SAMPLE: RefCell<Option<(Instant, Duration)>> = const { RefCell::new(None) };
    }
    let read_statistics = |file: &Option<File>| {
        let mut buffer = [0; 64];
        let size_bytes = file.as_ref()?.read_at(&mut buffer, 0).ok()?;
        parse_core_wait_time(str::from_utf8(&buffer[..size_bytes]).ok()?)
    };
    LAST_SAMPLE.with_borrow_mut(|sample| {
        sample.take_if(|(time, _)| now - *time >= SCHEDULER_SAMPLE_INTERVAL);
        sample.get_or_insert_with(|| (now, FILE.with(read_statistics).unwrap_or_default())).1
    })
}

/// The fields of `statistics` are the nanoseconds on a core, those in the run queue, and the count of time slices.
fn parse_core_wait_time(statistics: &str) -> Option<Duration> {
    Some(Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn wait_for_a_core_does_not_count_as_disk_time() {
        let (health, core_wait) =
            (Health::default(), parse_core_wait_time("570946 90000000 7\n").unwrap());
        (0..10).for_each(|_| health.record_read(Duration::from_millis(91), core_wait));
        assert_eq!(
            (health.get_slow_read_time(), health.stalled_reads.has_fault()),
            (Duration::ZERO, false)
        );
        health.record_read(Duration::from_millis(100), core_wait);
        assert_eq!(health.get_slow_read_time(), Duration::from_millis(10));
    }

    #[tokio::test(start_paused = true)]
    async fn successive_stalled_reads_are_a_fault_until_a_later_read_is_fast() {
        let health = Health::default();
        let record_read = |millis| {
            health.record_read(Duration::from_millis(millis), Duration::ZERO);
            health.stalled_reads.has_fault()
        };
        assert_eq!(
            [60, 60, 1, 60, 60, 60].map(record_read),
            [false, false, false, false, false, true]
        );
        tokio::time::sleep(FAULT_DURATION).await;
        assert!(!health.stalled_reads.has_fault());
        assert_eq!([60, 1, 60].map(record_read), [true, false, false]);
    }
}
