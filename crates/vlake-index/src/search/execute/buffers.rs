//! The scratch buffers of a thread's rounds. They stay in its caches, which new allocations do not.

use std::cell::RefCell;

use vlake_vector::{BLOCK_ROW_COUNT, Hit, Hits};

use super::refine::Source;

/// A round with more cells or blocks of hits frees its buffers, so that a thread keeps little memory.
const MAX_KEPT_BLOCK_COUNT: usize = 1 << 12;
const MAX_KEPT_CELL_COUNT: usize = 1 << 13;

#[derive(Default)]
pub(crate) struct Buffers {
    pub hits: Hits,
    /// Some rows of `hits`.
    pub rows: Vec<Hit>,
    /// The scores and priorities of the cells that are being selected. `priorities` never shrinks.
    pub cell_scores: Hits,
    pub priorities: Vec<[f32; BLOCK_ROW_COUNT]>,
    /// The segment of each block of those cells.
    pub block_segments: Vec<u8>,
    /// The positions of the selected ones.
    pub positions: Vec<u32>,
    /// See [`super::Selection::finish`]. It never shrinks.
    pub word_ends: Vec<(u32, u64)>,
    /// For each selected cell, and for each job of a scan.
    pub bounds: Vec<[f32; 3]>,
    pub sources: Vec<Source>,
}

/// The buffers hold arbitrary values. `work` must not call this function again.
pub(crate) fn borrow_buffers<T>(work: impl FnOnce(&mut Buffers) -> T) -> T {
    thread_local!(static BUFFERS: RefCell<Buffers> = RefCell::default());
    BUFFERS.with_borrow_mut(|buffers| {
        let output = work(buffers);
        let Buffers { hits, priorities, word_ends, bounds, sources, .. } = &*buffers;
        let block_count = hits.get_capacity().max(priorities.len());
        let cell_count = word_ends.len().max(bounds.len()).max(sources.len());
        if block_count > MAX_KEPT_BLOCK_COUNT || cell_count > MAX_KEPT_CELL_COUNT {
            *buffers = Buffers::default();
        }
        output
    })
}
