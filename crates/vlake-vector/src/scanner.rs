//! A scan of blocks that are scattered over RAM, as a pipeline over batches.
//!
//! 1. The first line of each block is prefetched, in a burst. A prefetch that misses the TLB stalls the core for
//!    the page walk, and walks overlap only if they are a few instructions apart.
//! 2. The other lines are prefetched at an even pace, while the previous batch is scanned.
//! 3. A tight loop reads a byte of each line. A processor drops prefetches while its miss buffers are full, and the
//!    scan would wait for those lines one block at a time. The AVX-512 kernel omits this stage for short codes.
//! 4. The batch is scanned. No branch depends on its scores.
//!
//! A batch of adjacent blocks skips the first and the third stage, which would only disturb the processor's own prefetcher.
//! journal/memory-stalls.md, journal/flat-scan.md and journal/search-on-avx512.md have the measurements.

use crate::kernels::{BATCH_BLOCK_COUNT, BlockQueue, MAX_JOB_BLOCK_COUNT};
use crate::{BLOCK_ROW_COUNT, Hits, InstructionSet, LookupTables, ScanJob};

pub struct Scanner<'a> {
    instruction_set: InstructionSet,
    queue: BlockQueue<'a>,
    threshold: Option<f32>,
    hits: &'a mut Hits,
    /// The number of blocks that have passed the first stage.
    started_count: usize,
}

impl<'a> Scanner<'a> {
    /// Appends to `hits` each block with a bound of at least `threshold`, or without one every block.
    #[inline(always)]
    pub fn new(tables: &'a LookupTables, threshold: Option<f32>, hits: &'a mut Hits) -> Self {
        Self::with_instruction_set(InstructionSet::get_active(), tables, threshold, hits)
    }

    #[inline(always)]
    pub(crate) fn with_instruction_set(
        instruction_set: InstructionSet,
        tables: &'a LookupTables,
        threshold: Option<f32>,
        hits: &'a mut Hits,
    ) -> Self {
        Self { instruction_set, queue: BlockQueue::new(tables), threshold, hits, started_count: 0 }
    }

    /// It lacks the last few batches until [`Self::finish`].
    #[inline(always)]
    pub fn get_hits(&self) -> &Hits {
        self.hits
    }

    #[inline(always)]
    pub fn push_job(&mut self, mut job: ScanJob<'a>) {
        loop {
            job.blocks = self.queue.push_job(&job);
            if self.queue.get_pushed_count() >= self.started_count + BATCH_BLOCK_COUNT {
                self.advance_stages();
            }
            if job.blocks.is_empty() {
                return;
            }
            job.first_index += (MAX_JOB_BLOCK_COUNT * BLOCK_ROW_COUNT) as u32;
        }
    }

    /// Scans the remaining blocks. No job may follow.
    pub fn finish(&mut self) {
        let block_count = self.queue.get_pushed_count();
        while block_count > 0 && self.started_count < block_count + 2 * BATCH_BLOCK_COUNT {
            self.advance_stages();
        }
    }

    fn advance_stages(&mut self) {
        let Self { instruction_set, queue, threshold, hits, started_count } = self;
        match *started_count / BATCH_BLOCK_COUNT {
            0 => queue.prefetch_batch(0, 1),
            1 => {
                queue.prefetch_batch(BATCH_BLOCK_COUNT, 1);
                queue.prefetch_batch(0, queue.get_tables().words.len() + 1);
            }
            _ => instruction_set.scan_batch(queue, *threshold, hits),
        }
        *started_count += BATCH_BLOCK_COUNT;
    }
}
