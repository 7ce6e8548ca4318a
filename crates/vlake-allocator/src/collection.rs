//! Makes the threads return the free pages that they own. mimalloc lets no other thread do that, and each keeps
//! about 2 MiB. See journal/bugs/memory/small-node-overload.md.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};

/// An allocation of at least this size checks for a request.
pub(crate) const MIN_CHECKED_SIZE_BYTES: usize = 4 << 10;

static REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SEEN_REQUEST_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Each thread then collects at its next large allocation, or when it calls [`collect_if_requested`].
pub fn request_collection() {
    REQUEST_COUNT.fetch_add(1, Ordering::Relaxed);
}

#[inline]
pub fn collect_if_requested() {
    let request_count = REQUEST_COUNT.load(Ordering::Relaxed);
    if request_count != 0 && SEEN_REQUEST_COUNT.replace(request_count) != request_count {
        mimalloc::collect(true);
    }
}
