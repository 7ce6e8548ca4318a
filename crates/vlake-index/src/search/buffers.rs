//! The scratch buffers of a thread's rounds. They stay in its caches, which new allocations do not.

use std::cell::RefCell;

use vlake_vector::{Bf16, Hits};

/// A round with more hits frees its buffers, so that a thread keeps little memory.
const MAX_KEPT_HIT_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Buffers {
    pub hits: Hits,
    pub radii: Vec<Bf16>,
    pub priorities: Vec<f32>,
}

/// The buffers hold arbitrary values. `work` must not call this function again.
pub(super) fn borrow_buffers<T>(work: impl FnOnce(&mut Buffers) -> T) -> T {
    thread_local!(static BUFFERS: RefCell<Buffers> = RefCell::default());
    BUFFERS.with_borrow_mut(|buffers| {
        let output = work(buffers);
        if buffers.hits.get_capacity() > MAX_KEPT_HIT_COUNT {
            *buffers = Buffers::default();
        }
        output
    })
}
