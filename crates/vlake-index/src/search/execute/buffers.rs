//! The scratch buffers of a thread's rounds. They stay in its caches, which new allocations do not.

use std::cell::RefCell;

use vlake_vector::{BLOCK_ROW_COUNT, Hits};

/// A round with more hits frees its buffers, so that a thread keeps little memory.
const MAX_KEPT_HIT_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Buffers {
    pub hits: Hits,
    pub cells: CellBuffers,
}

/// The scores and priorities of the cells that are being selected.
#[derive(Default)]
pub(crate) struct CellBuffers {
    /// The lists never shrink, and extend beyond `block_count`.
    scores: Vec<CellBlock>,
    priorities: Vec<CellBlock>,
    block_count: usize,
}

type CellBlock = [f32; BLOCK_ROW_COUNT];

impl CellBuffers {
    pub fn clear(&mut self) {
        self.block_count = 0;
    }

    #[inline]
    pub fn get_block_count(&self) -> usize {
        self.block_count
    }

    /// Returns the scores and priorities of `block_count` further blocks of cells.
    #[inline(always)]
    pub fn append_blocks(&mut self, block_count: usize) -> [&mut [CellBlock]; 2] {
        let blocks = self.block_count..self.block_count + block_count;
        self.block_count = blocks.end;
        if self.scores.len() < blocks.end {
            self.scores.resize(blocks.end, CellBlock::default());
            self.priorities.resize(blocks.end, CellBlock::default());
        }
        [&mut self.scores[blocks.clone()], &mut self.priorities[blocks]]
    }

    /// The scores and priorities.
    #[inline(always)]
    pub fn get_cells(&mut self) -> [&mut [f32]; 2] {
        let (scores, priorities) = (&mut self.scores, &mut self.priorities);
        [scores, priorities].map(|blocks| blocks[..self.block_count].as_flattened_mut())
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
