//! Detects reads that do not return. See journal/hung-cache-reads.md.
//!
//! A blocking read occupies a slot, which a monitor thread polls. The monitor counts polls and not time, so a
//! paused process has no hung read.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::Mutex;
use tokio::sync::Notify;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A read is hung once this many further polls have found it running.
const MIN_HUNG_POLL_COUNT: u32 = 10;
/// More reads at once than this are not monitored. Those in the slots reveal a hang.
const SLOT_COUNT: usize = 256;

/// Zero, or the thread id and the sequence number of a running read. Each has its own cache line.
#[derive(Default)]
#[repr(align(64))]
struct Slot(AtomicU64);

type HangHandler = Box<dyn Fn() + Send>;

pub(super) struct ReadMonitor {
    slots: Vec<Slot>,
    is_hung: AtomicBool,
    hang_starts: Notify,
    hang_handler: Mutex<Option<HangHandler>>,
}

impl ReadMonitor {
    pub fn start() -> io::Result<Arc<Self>> {
        let slots = std::iter::repeat_with(Slot::default).take(SLOT_COUNT).collect();
        let (is_hung, hang_starts, hang_handler) = Default::default();
        let monitor = Arc::new(Self { slots, is_hung, hang_starts, hang_handler });
        let weak_monitor = Arc::downgrade(&monitor);
        thread::Builder::new()
            .name("read-monitor".to_owned())
            .spawn(move || poll_slots(&weak_monitor))?;
        Ok(monitor)
    }

    pub fn set_hang_handler(&self, handler: HangHandler) {
        *self.hang_handler.lock() = Some(handler);
    }

    pub fn is_hung(&self) -> bool {
        self.is_hung.load(Ordering::Acquire)
    }

    /// Runs `read`, unless another one is hung.
    pub fn run_read<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        if self.is_hung() {
            return None;
        }
        let read_id = create_read_id();
        let (before, after) = self.slots.split_at(get_thread_id(read_id) as usize % SLOT_COUNT);
        let slot = after.iter().chain(before).find(|slot| {
            slot.0.compare_exchange(0, read_id, Ordering::Relaxed, Ordering::Relaxed).is_ok()
        });
        let _guard = slot.map(SlotGuard);
        Some(read())
    }

    /// Drops `work` if a hang begins before its end. Work that begins during a hang runs no read.
    pub async fn run_until_hang<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let hang_start = self.hang_starts.notified();
        tokio::select! {
            biased;
            output = work => Some(output),
            () = hang_start => None,
        }
    }

    fn record_poll(&self, is_hung: bool) {
        if is_hung == self.is_hung() {
            return;
        }
        self.is_hung.store(is_hung, Ordering::SeqCst);
        if is_hung {
            self.hang_handler.lock().iter().for_each(|handler| handler());
            self.hang_starts.notify_waiters();
            tracing::warn!("a read of the cache disk hangs; all reads bypass it until that ends");
        }
    }
}

struct SlotGuard<'a>(&'a Slot);

impl Drop for SlotGuard<'_> {
    fn drop(&mut self) {
        self.0.0.store(0, Ordering::Relaxed);
    }
}

fn poll_slots(monitor: &Weak<ReadMonitor>) {
    // For each slot, its read at the last poll, and the number of earlier polls that found it.
    let mut observations = [(0, 0); SLOT_COUNT];
    while let Some(monitor) = monitor.upgrade() {
        let mut is_hung = false;
        for (slot, (read_id, poll_count)) in monitor.slots.iter().zip(&mut observations) {
            let previous_id = std::mem::replace(read_id, slot.0.load(Ordering::Relaxed));
            if *read_id == 0 || *read_id != previous_id {
                *poll_count = 0;
            } else if *poll_count < MIN_HUNG_POLL_COUNT && !is_runnable(get_thread_id(*read_id)) {
                *poll_count += 1;
            }
            is_hung |= *poll_count == MIN_HUNG_POLL_COUNT;
        }
        monitor.record_poll(is_hung);
        drop(monitor);
        thread::sleep(POLL_INTERVAL);
    }
}

/// Has the calling thread's id in its upper half, and is not zero.
fn create_read_id() -> u64 {
    thread_local! {
        static THREAD_ID: u32 = read_thread_id().unwrap_or_default();
        static READ_COUNT: Cell<u32> = const { Cell::new(0) };
    }
    READ_COUNT.set(READ_COUNT.get().wrapping_add(1).max(1));
    u64::from(THREAD_ID.with(|id| *id)) << 32 | u64::from(READ_COUNT.get())
}

fn get_thread_id(read_id: u64) -> u32 {
    (read_id >> 32) as u32
}

fn read_thread_id() -> Option<u32> {
    fs::read_link("/proc/thread-self").ok()?.file_name()?.to_str()?.parse().ok()
}

/// A thread of low priority can wait for a core for seconds, which is not the disk's time. Only Linux tells.
fn is_runnable(thread_id: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/self/task/{thread_id}/stat"));
    status.is_ok_and(|text| text.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R')))
}

#[cfg(target_os = "linux")]
#[test]
fn read_of_a_runnable_thread_is_not_hung() {
    let monitor = ReadMonitor::start().unwrap();
    let end = tokio::time::Instant::now() + POLL_INTERVAL * (MIN_HUNG_POLL_COUNT + 5);
    let spin = || while tokio::time::Instant::now() < end {};
    assert_eq!(monitor.run_read(|| (spin(), monitor.is_hung()).1), Some(false));
}
