//! The blocks of a [`crate::Scanner`] that are being loaded, as a flat list. A loop over the blocks of each job would
//! end in a mispredicted branch, which takes longer than a block does.

use std::hint::black_box;
use std::slice;

use super::{Block, CACHE_LINE_SIZE_BYTES, create_array, prefetch_address};
use crate::scan_code::{BLOCK_ROW_COUNT, LookupTables, ScanJob};

pub(crate) const BATCH_BLOCK_COUNT: usize = 16;
/// The caller splits a longer job. Few cells have more blocks.
pub(crate) const MAX_JOB_BLOCK_COUNT: usize = 4;
/// A sequential batch lies within this many blocks.
const MAX_SEQUENTIAL_BLOCK_COUNT: usize = BATCH_BLOCK_COUNT + BATCH_BLOCK_COUNT / 2;
/// A ring buffer for three batches, and for the one that is being filled.
const CAPACITY: usize = 4 * BATCH_BLOCK_COUNT;

pub(crate) struct BlockQueue<'a> {
    tables: &'a LookupTables,
    block_size_bytes: usize,
    /// Rounded up from `2^32 / block_size_bytes`, to divide by it.
    block_size_reciprocal: u64,
    /// Each job writes [`MAX_JOB_BLOCK_COUNT`] entries of these two lists, and so they extend beyond the ring.
    addresses: [*const u8; CAPACITY + MAX_JOB_BLOCK_COUNT],
    /// A job's index in `jobs` times [`MAX_JOB_BLOCK_COUNT`], plus the index of a block in it.
    numbers: [u16; CAPACITY + MAX_JOB_BLOCK_COUNT],
    jobs: [ScanJob<'a>; CAPACITY],
    /// These three only grow.
    job_count: usize,
    pushed_count: usize,
    popped_count: usize,
}

impl<'a> BlockQueue<'a> {
    #[inline(always)]
    pub fn new(tables: &'a LookupTables) -> Self {
        let block_size_bytes = (tables.words.len() + 1) * CACHE_LINE_SIZE_BYTES;
        Self {
            tables,
            block_size_bytes,
            block_size_reciprocal: u64::from(u32::MAX / block_size_bytes as u32 + 1),
            addresses: [tables.words.as_ptr().cast(); _],
            numbers: [0; _],
            jobs: [ScanJob::default(); _],
            job_count: 0,
            pushed_count: 0,
            popped_count: 0,
        }
    }

    #[inline(always)]
    pub fn get_tables(&self) -> &'a LookupTables {
        self.tables
    }

    /// The number of all blocks that were pushed.
    #[inline(always)]
    pub fn get_pushed_count(&self) -> usize {
        self.pushed_count
    }

    /// Appends the first [`MAX_JOB_BLOCK_COUNT`] blocks of `job`, and returns the bytes of the others.
    #[inline(always)]
    pub fn push_job(&mut self, job: &ScanJob<'a>) -> &'a [u8] {
        assert!(self.pushed_count - self.popped_count <= CAPACITY - MAX_JOB_BLOCK_COUNT);
        let size_bytes = job.blocks.len().min(MAX_JOB_BLOCK_COUNT * self.block_size_bytes);
        let block_count = ((size_bytes as u64 * self.block_size_reciprocal) >> 32) as usize;
        let (start, job_index) = (self.pushed_count % CAPACITY, self.job_count % CAPACITY);
        let addresses: [usize; MAX_JOB_BLOCK_COUNT] =
            create_array(|index| index * self.block_size_bytes);
        for (address, offset) in self.addresses[start..].iter_mut().zip(addresses) {
            *address = job.blocks.as_ptr().wrapping_add(offset);
        }
        let numbers =
            0x1_0001_0001_0001 * (job_index * MAX_JOB_BLOCK_COUNT) as u64 + 0x3_0002_0001_0000;
        self.numbers[start..][..MAX_JOB_BLOCK_COUNT]
            .copy_from_slice(&bytemuck::cast::<_, [u16; 4]>(numbers));
        self.jobs[job_index] = *job;
        if start + block_count > CAPACITY {
            self.addresses.copy_within(CAPACITY.., 0);
            self.numbers.copy_within(CAPACITY.., 0);
        }
        self.job_count += usize::from(block_count > 0);
        self.pushed_count += block_count;
        &job.blocks[size_bytes..]
    }

    /// The blocks from the `start`-th on, which is a multiple of the batch size. Those after the last one are arbitrary.
    #[inline(always)]
    fn get_batch(&self, start: usize) -> &[*const u8] {
        &self.addresses[start % CAPACITY / BATCH_BLOCK_COUNT * BATCH_BLOCK_COUNT..]
            [..BATCH_BLOCK_COUNT]
    }

    /// Whether the blocks of the batch at `start` seem to be adjacent, so that the processor prefetches them by itself.
    #[inline(always)]
    fn is_sequential(&self, start: usize) -> bool {
        let batch = self.get_batch(start);
        let span_bytes = batch[BATCH_BLOCK_COUNT - 1].addr().wrapping_sub(batch[0].addr());
        span_bytes < MAX_SEQUENTIAL_BLOCK_COUNT * self.block_size_bytes
    }

    /// Starts to load the first `line_count` cache lines of each block of the batch at `start`.
    #[inline(always)]
    pub fn prefetch_batch(&self, start: usize, line_count: usize) {
        self.get_batch(start).iter().for_each(|&address| prefetch_lines(address, line_count));
    }

    /// Removes the oldest batch, and lists each of its blocks with its job and the index of its first row. Meanwhile it
    /// prefetches the next two batches. `N` is the number of words of a code, or 0 if that is not a constant.
    /// `reads_lines` enables the third stage of [`crate::Scanner`].
    #[inline(always)]
    pub(super) fn pop_batch<const N: usize>(
        &mut self,
        reads_lines: bool,
    ) -> impl Iterator<Item = (&ScanJob<'a>, Block<'a>, u32)> {
        let start = self.popped_count;
        assert!(start.is_multiple_of(BATCH_BLOCK_COUNT));
        let count = BATCH_BLOCK_COUNT.min(self.pushed_count - start);
        self.popped_count += count;
        let tables = Block::get_word_tables::<N>(self.tables);
        let line_count = tables.len() + 1;
        let get_lines = move |address: *const u8| -> &'a [[u8; CACHE_LINE_SIZE_BYTES]] {
            // SAFETY: the entries between `popped_count` and `pushed_count` are the addresses of whole blocks
            // in the `blocks` of jobs, which live for `'a`. `push_job` asserts that it overwrites none of them.
            unsafe { slice::from_raw_parts(address.cast(), line_count) }
        };
        let addresses = &self.get_batch(start)[..count];
        // See `Scanner` for these two stages.
        if reads_lines && !self.is_sequential(start) {
            let mut checksum = 0;
            for &address in addresses {
                get_lines(address).iter().for_each(|line| checksum |= line[0]);
            }
            black_box(checksum);
        }
        if !self.is_sequential(start + 2 * BATCH_BLOCK_COUNT) {
            self.prefetch_batch(start + 2 * BATCH_BLOCK_COUNT, 1);
        }

        let (numbers, jobs) = (&self.numbers[start % CAPACITY..][..count], &self.jobs);
        let (upcoming, mut index) = (self.get_batch(start + BATCH_BLOCK_COUNT), 0);
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let (lines, number) = (get_lines(*addresses.get(index)?), numbers[index]);
                prefetch_lines(upcoming[index], line_count);
                index += 1;
                let job = &jobs[usize::from(number) / MAX_JOB_BLOCK_COUNT % CAPACITY];
                let first_row = usize::from(number) % MAX_JOB_BLOCK_COUNT * BLOCK_ROW_COUNT;
                Some((job, Block::new(tables, lines), job.first_index + first_row as u32))
            },
        )
    }
}

#[inline(always)]
fn prefetch_lines(address: *const u8, line_count: usize) {
    for line in 0..line_count {
        prefetch_address(address.wrapping_add(line * CACHE_LINE_SIZE_BYTES));
    }
}
