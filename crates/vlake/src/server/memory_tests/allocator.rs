//! The allocator of this crate's unit tests. It measures the allocated bytes that no budget has reserved.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use vlake_allocator::Allocator;

/// Returns the reserved bytes, or `None` if it would have to wait. It must not allocate.
pub type ReservationGauge = Box<dyn Fn() -> Option<usize> + Send + Sync>;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
static GAUGE: OnceLock<ReservationGauge> = OnceLock::new();
static ALLOCATED_BYTES: AtomicIsize = AtomicIsize::new(0);
static PEAK_UNRESERVED_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static IS_CLIENT_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// From now on, the allocations of all other threads are counted.
pub fn start_counting(gauge: ReservationGauge) {
    IS_CLIENT_THREAD.set(true);
    assert!(GAUGE.set(gauge).is_ok(), "a process has one gauge");
}

/// Returns the peak of the unreserved bytes during `call`. What the node holds before or after it is the state
/// of its tables, which has other budgets.
pub fn measure_unreserved_bytes(call: impl FnOnce()) -> usize {
    let initial_bytes = ALLOCATED_BYTES.load(Relaxed);
    PEAK_UNRESERVED_BYTES.store(initial_bytes, Relaxed);
    call();
    let state_bytes = initial_bytes.max(ALLOCATED_BYTES.load(Relaxed));
    (PEAK_UNRESERVED_BYTES.load(Relaxed) - state_bytes).max(0) as usize
}

pub fn get_reserved_bytes() -> Option<usize> {
    GAUGE.get()?()
}

fn count_bytes(change_bytes: isize) {
    if GAUGE.get().is_none() || IS_CLIENT_THREAD.get() {
        return;
    }
    let allocated_bytes = ALLOCATED_BYTES.fetch_add(change_bytes, Relaxed) + change_bytes;
    if change_bytes > 0
        && allocated_bytes > PEAK_UNRESERVED_BYTES.load(Relaxed)
        && let Some(reserved_bytes) = get_reserved_bytes()
    {
        // Another thread may have freed a buffer and its reservation meanwhile.
        let allocated_bytes = allocated_bytes.min(ALLOCATED_BYTES.load(Relaxed));
        PEAK_UNRESERVED_BYTES.fetch_max(allocated_bytes - reserved_bytes as isize, Relaxed);
    }
}

struct CountingAllocator;

// SAFETY: each call is passed to `Allocator` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_bytes(layout.size() as isize);
        // SAFETY: the caller's contract is the same.
        unsafe { Allocator.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count_bytes(-(layout.size() as isize));
        // SAFETY: the caller's contract is the same.
        unsafe { Allocator.dealloc(pointer, layout) }
    }
}
