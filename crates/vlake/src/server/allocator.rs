//! Keeps the allocator's free pages from taking the process over its memory limit.
//!
//! Returning each freed page to the kernel at once doubles the CPU time of an index build, and
//! keeping them doubles its resident set. So they are kept only while there is headroom. See
//! journal/build-memory.md.
//!
//! With headroom, they are kept for up to an hour, and only this module's thread returns them. Left to itself
//! the allocator does so after seconds, on any thread, and the next generation of the index then
//! takes page faults of milliseconds on the cores that serve searches. See journal/stalls.md.
//!
//! Each thread also owns free pages, which only it can return. A small node has it do so near the limit.

use std::ffi::c_long;
use std::sync::OnceLock;
use std::time::Duration;

use bytesize::GIB;
use memory_stats::memory_stats;
use mimalloc::sys::mi_option_purge_delay;
use vlake_allocator::{collect_if_requested, request_collection};
use vlake_core::Compute;

/// Below this limit, partly used huge pages would be a large part of it.
const MIN_HUGE_PAGE_LIMIT_BYTES: u64 = 2 * GIB;
/// Below this limit, the pages that the cached blocks of a thread keep in use would be a large part of the headroom.
const MIN_THREAD_CACHE_LIMIT_BYTES: u64 = 2 * GIB;
/// Free pages are returned at once while the resident set is closer than this to the limit.
const MIN_HEADROOM_BYTES: u64 = 96 << 20;
/// A bound on how fast the resident set grows, which sets the interval between measurements.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 16e9;
const MIN_INTERVAL: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_secs(1);
/// How long the pages are returned at once before the next measurement.
const PURGE_INTERVAL: Duration = Duration::from_millis(100);
/// How often free pages are returned while there is headroom. Longer than a large rebuild.
const RETENTION_INTERVAL: Duration = Duration::from_secs(3600);
/// As the allocator's purge delay in milliseconds, this never expires.
const UNBOUNDED_DELAY: c_long = i32::MAX as c_long;

/// The pools whose threads return their free pages even if they allocate nothing. Only a small node has them here.
static COLLECTED_POOLS: OnceLock<Compute> = OnceLock::new();

/// Best effort: if the resident set cannot be measured, free pages are always returned at once.
pub fn configure_allocator(limit_bytes: u64) {
    if limit_bytes < MIN_HUGE_PAGE_LIMIT_BYTES {
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
    }
    mimalloc::option_set(mi_option_purge_delay, 0);
    let threshold_bytes = limit_bytes.saturating_sub(MIN_HEADROOM_BYTES.max(limit_bytes / 8));
    let control = move || control_purging(threshold_bytes);
    std::thread::Builder::new().name("allocator".to_owned()).spawn(control).ok();
}

/// From now on, all threads of a small node return their own free pages near the limit.
pub fn enable_thread_collection(limit_bytes: u64, compute: &Compute) {
    if limit_bytes < MIN_THREAD_CACHE_LIMIT_BYTES {
        COLLECTED_POOLS.set(compute.clone()).ok();
    }
}

/// Call it on each thread that runs searches.
pub fn configure_worker_thread(limit_bytes: u64) {
    if limit_bytes >= MIN_THREAD_CACHE_LIMIT_BYTES {
        vlake_allocator::enable_thread_cache();
    }
}

/// Returns only if a measurement fails.
fn control_purging(threshold_bytes: u64) -> Option<()> {
    // One read of `/proc/self/statm`. A small node measures a hundred times a second.
    let measure_free_bytes =
        || Some(threshold_bytes.saturating_sub(memory_stats()?.physical_mem as u64));
    let mut retention_time = Duration::ZERO;
    loop {
        if retention_time >= RETENTION_INTERVAL {
            mimalloc::collect(true);
            retention_time = Duration::ZERO;
        }
        let mut free_bytes = measure_free_bytes();
        if free_bytes.unwrap_or(0) == 0 {
            mimalloc::option_set(mi_option_purge_delay, 0);
            mimalloc::collect(true);
            free_bytes = measure_free_bytes();
        }
        let interval = match free_bytes? {
            0 => {
                if let Some(compute) = COLLECTED_POOLS.get() {
                    request_collection();
                    compute.broadcast_job(collect_if_requested);
                }
                PURGE_INTERVAL
            }
            free_bytes => {
                mimalloc::option_set(mi_option_purge_delay, UNBOUNDED_DELAY);
                Duration::from_secs_f64(free_bytes as f64 / MAX_GROWTH_BYTES_PER_SECOND)
            }
        };
        let interval = interval.clamp(MIN_INTERVAL, MAX_INTERVAL);
        std::thread::sleep(interval);
        retention_time += interval;
    }
}
