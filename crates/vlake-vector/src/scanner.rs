//! A scan of cells that are scattered over RAM, as a pipeline over batches of blocks.
//!
//! 1. One line of each block is prefetched, in a burst. A prefetch that misses the TLB stalls the core for
//!    the page walk, and walks overlap only if they are a few instructions apart.
//! 2. The other lines are prefetched at an even pace, while the previous batch is scanned.
//! 3. The batch is scanned.
//!
//! journal/memory-stalls.md has the measurements.

use crate::kernels::Batch;
use crate::{
    BLOCK_ROW_COUNT, Hits, InstructionSet, LookupTables, ScanJob, prefetch, prefetch_line,
};

const BATCH_BLOCK_COUNT: usize = 32;
const STAGE_COUNT: usize = 3;

pub struct Scanner<'a> {
    instruction_set: InstructionSet,
    tables: &'a LookupTables,
    threshold: f32,
    hits: &'a mut Hits,
    /// A ring buffer of the stages' batches, with a job for each block.
    batches: [[ScanJob<'a>; BATCH_BLOCK_COUNT]; STAGE_COUNT],
    /// For each stage, the index and the length of its batch. The first one is being filled.
    stages: [(usize, usize); STAGE_COUNT],
}

impl<'a> Scanner<'a> {
    /// Appends to `hits` the rows whose bound is at least `threshold`, which must be finite.
    #[inline]
    pub fn new(tables: &'a LookupTables, threshold: f32, hits: &'a mut Hits) -> Self {
        Self::with_instruction_set(InstructionSet::get_active(), tables, threshold, hits)
    }

    #[inline]
    pub(crate) fn with_instruction_set(
        instruction_set: InstructionSet,
        tables: &'a LookupTables,
        threshold: f32,
        hits: &'a mut Hits,
    ) -> Self {
        let (batches, stages) = (Default::default(), std::array::from_fn(|index| (index, 0)));
        Self { instruction_set, tables, threshold, hits, batches, stages }
    }

    #[inline(always)]
    pub fn push_job(&mut self, mut job: ScanJob<'a>) {
        let block_size_bytes = (self.tables.words.len() + 1) * 64;
        while let Some(blocks) = job.blocks.split_off(..block_size_bytes) {
            let (index, length) = &mut self.stages[0];
            self.batches[*index][*length] = ScanJob { blocks, ..job };
            *length += 1;
            job.first_index += BLOCK_ROW_COUNT as u32;
            if *length == BATCH_BLOCK_COUNT {
                self.advance_stages();
            }
        }
    }

    /// Scans the remaining blocks.
    #[inline]
    pub fn finish(&mut self) {
        (0..STAGE_COUNT).for_each(|_| self.advance_stages());
    }

    fn advance_stages(&mut self) {
        let [new_jobs, upcoming_jobs, jobs] =
            self.stages.map(|(index, length)| &self.batches[index][..length]);
        new_jobs.iter().for_each(|job| prefetch_line(&job.blocks[0]));
        upcoming_jobs.iter().skip(jobs.len()).for_each(|job| prefetch(job.blocks));
        let batch = Batch { jobs, upcoming_jobs };
        self.instruction_set.scan_blocks(self.tables, batch, self.threshold, self.hits);
        self.stages = [(self.stages[2].0, 0), self.stages[0], self.stages[1]];
    }
}
