//! A scan of cells that are scattered over RAM, as a pipeline over batches of jobs.
//!
//! 1. The ends of each job are prefetched, in a burst. A prefetch that misses the TLB stalls the core for
//!    the page walk, and walks overlap only if they are a few instructions apart.
//! 2. The other lines are prefetched at an even pace, while the previous batch is scanned.
//! 3. The batch is scanned.
//!
//! journal/memory-stalls.md has the measurements.

use crate::{BLOCK_ROW_COUNT, Hits, InstructionSet, LookupTables, ScanJob, prefetch_ends};

const BATCH_JOB_COUNT: usize = 16;
/// A longer job is split. Few cells have more blocks.
const MAX_JOB_BLOCK_COUNT: usize = 4;
const STAGE_COUNT: usize = 3;

/// Jobs with a flat list of their blocks. A loop over the blocks of each job would end in a mispredicted
/// branch, which takes longer than a block does.
pub(crate) struct Batch<'a> {
    jobs: [ScanJob<'a>; BATCH_JOB_COUNT],
    job_count: usize,
    /// A job's index times [`MAX_JOB_BLOCK_COUNT`], plus the index of a block in it.
    blocks: [u8; BATCH_JOB_COUNT * MAX_JOB_BLOCK_COUNT],
    block_count: usize,
}

impl Default for Batch<'_> {
    fn default() -> Self {
        Self { jobs: Default::default(), job_count: 0, blocks: [0; _], block_count: 0 }
    }
}

impl<'a> Batch<'a> {
    /// Each block as its job and its index there.
    #[inline(always)]
    pub fn list_blocks(&self) -> impl ExactSizeIterator<Item = (&ScanJob<'a>, usize)> {
        self.blocks[..self.block_count].iter().map(|&block| {
            let job_index = usize::from(block) / MAX_JOB_BLOCK_COUNT % BATCH_JOB_COUNT;
            (&self.jobs[job_index], usize::from(block) % MAX_JOB_BLOCK_COUNT)
        })
    }
}

pub struct Scanner<'a, 'j> {
    instruction_set: InstructionSet,
    tables: &'a LookupTables,
    threshold: f32,
    hits: &'a mut Hits,
    block_size_bytes: usize,
    /// Rounded up from `2^32 / block_size_bytes`, to divide by it.
    block_size_reciprocal: u64,
    /// A ring buffer. The batch after the one that is being filled is the oldest.
    batches: [Batch<'j>; STAGE_COUNT],
    filled_index: usize,
}

impl<'a, 'j> Scanner<'a, 'j> {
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
        let block_size_bytes = (tables.words.len() + 1) * 64;
        Self {
            instruction_set,
            tables,
            threshold,
            hits,
            block_size_bytes,
            block_size_reciprocal: u64::from(u32::MAX / block_size_bytes as u32 + 1),
            batches: Default::default(),
            filled_index: 0,
        }
    }

    #[inline(always)]
    pub fn push_job(&mut self, mut job: ScanJob<'j>) {
        let max_size_bytes = MAX_JOB_BLOCK_COUNT * self.block_size_bytes;
        loop {
            let (blocks, rest) = job.blocks.split_at(job.blocks.len().min(max_size_bytes));
            let batch = &mut self.batches[self.filled_index];
            let first_block = (batch.job_count * MAX_JOB_BLOCK_COUNT) as u32;
            let numbers = (0x0101_0101 * first_block + 0x0302_0100).to_le_bytes();
            batch.blocks[batch.block_count..][..MAX_JOB_BLOCK_COUNT].copy_from_slice(&numbers);
            batch.block_count +=
                ((blocks.len() as u64 * self.block_size_reciprocal) >> 32) as usize;
            batch.jobs[batch.job_count] = ScanJob { blocks, ..job };
            batch.job_count += 1;
            if batch.job_count == BATCH_JOB_COUNT {
                self.advance_stages();
            }
            if rest.is_empty() {
                return;
            }
            job.blocks = rest;
            job.first_index += (MAX_JOB_BLOCK_COUNT * BLOCK_ROW_COUNT) as u32;
        }
    }

    /// Scans the remaining blocks.
    #[inline]
    pub fn finish(&mut self) {
        (0..STAGE_COUNT).for_each(|_| self.advance_stages());
    }

    fn advance_stages(&mut self) {
        let newest_index = self.filled_index;
        self.filled_index = (newest_index + 1) % STAGE_COUNT;
        let get_batch = |offset: usize| &self.batches[(newest_index + offset) % STAGE_COUNT];
        let (newest, oldest, upcoming) = (get_batch(0), get_batch(1), get_batch(2));
        newest.jobs[..newest.job_count].iter().for_each(|job| prefetch_ends(job.blocks));
        self.instruction_set.scan_blocks(
            self.tables,
            [oldest, upcoming],
            self.threshold,
            self.hits,
        );
        let oldest = &mut self.batches[self.filled_index];
        (oldest.job_count, oldest.block_count) = (0, 0);
    }
}
