//! The scratch buffers of a thread's rounds. They stay in its caches, which new allocations do not.

use std::cell::RefCell;

use vlake_vector::{BLOCK_ROW_COUNT, Hits};

/// A round with more hits frees its buffers, so that a thread keeps little memory.
const MAX_KEPT_HIT_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Buffers {
    pub hits: Hits,
    /// Of the cells that are being selected. The lists never shrink, and extend beyond `cell_count`.
    scores: Vec<CellBlock>,
    priorities: Vec<CellBlock>,
    cell_count: usize,
}

pub(super) type CellBlock = [f32; BLOCK_ROW_COUNT];

impl Buffers {
    pub fn clear_cells(&mut self) {
        self.cell_count = 0;
    }

    /// Returns the scores and priorities of `block_count` further blocks of cells.
    #[inline]
    pub fn append_cells(&mut self, block_count: usize) -> [&mut [CellBlock]; 2] {
        let start = self.cell_count / BLOCK_ROW_COUNT;
        self.cell_count += block_count * BLOCK_ROW_COUNT;
        [&mut self.scores, &mut self.priorities].map(|blocks| {
            if blocks.len() < start + block_count {
                blocks.resize(start + block_count, CellBlock::default());
            }
            &mut blocks[start..start + block_count]
        })
    }

    /// The scores and priorities.
    #[inline]
    pub fn get_cells(&self) -> [&[f32]; 2] {
        [&self.scores, &self.priorities].map(|blocks| &blocks.as_flattened()[..self.cell_count])
    }
}

/// The buffers hold arbitrary values. `work` must not call this function again.
pub(crate) fn borrow_buffers<T>(work: impl FnOnce(&mut Buffers) -> T) -> T {
    thread_local!(static BUFFERS: RefCell<Buffers> = RefCell::default());
    BUFFERS.with_borrow_mut(|buffers| {
        let output = work(buffers);
        if buffers.hits.get_capacity() > MAX_KEPT_HIT_COUNT {
            *buffers = Buffers::default();
        }
        output
    })
}
