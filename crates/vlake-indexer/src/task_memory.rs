//! How one task divides its memory, and how much it needs for an input.

use serde::{Deserialize, Serialize};

/// A merge holds one read in flight and one that it is consuming, for each of its inputs.
pub const READS_PER_SOURCE: usize = 2;
/// A merge takes memory from its jobs while its reads would be smaller than this.
const MIN_EFFICIENT_READ_SIZE_BYTES: usize = 64 << 10;
/// Larger reads are no faster.
pub const MAX_READ_SIZE_BYTES: usize = 4 << 20;
/// A merge's jobs are no faster with more memory than this, so its reads may take the rest.
const MAX_USEFUL_JOB_SIZE_BYTES: usize = 192 << 20;
/// Decoded entries have offsets and slices, which take up to one part in this many of their read-ahead.
const DECODING_OVERHEAD_DIVISOR: usize = 8;

/// How a task divides the memory that its upload leaves:
///
/// ```text
/// reading rows:  | buffer: 2/3            | row jobs: 1/3 |
/// merging runs:  | read-ahead: 1/4 | cluster jobs: 3/4    |
/// of many runs:  | read-ahead: 1/2   | cluster jobs: 1/2  |   the jobs of a large task get less
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TaskMemory {
    pub size_bytes: usize,
}

impl TaskMemory {
    /// The least memory whose buffer has `size_bytes`.
    pub fn from_buffer_size(size_bytes: usize) -> Self {
        Self { size_bytes: size_bytes.div_ceil(2).saturating_mul(3) }
    }

    /// The least memory whose jobs that train clusters have `size_bytes`.
    pub fn from_cluster_job_size(size_bytes: usize) -> Self {
        Self { size_bytes: size_bytes.div_ceil(3).saturating_mul(4) }
    }

    /// The memory with which a merge reads `input_size_bytes` from `source_count` runs in the fewest requests.
    pub fn from_merge_input(source_count: usize, input_size_bytes: usize) -> Self {
        let read_size_bytes =
            input_size_bytes.min(source_count * READS_PER_SOURCE * MAX_READ_SIZE_BYTES);
        let size_bytes = read_size_bytes + read_size_bytes / (DECODING_OVERHEAD_DIVISOR - 1);
        Self { size_bytes: size_bytes + MAX_USEFUL_JOB_SIZE_BYTES.min(3 * size_bytes) }
    }

    /// For a spill or a sample.
    pub fn get_buffer_size_bytes(self) -> usize {
        self.size_bytes / 3 * 2
    }

    pub fn get_row_job_size_bytes(self) -> usize {
        self.size_bytes / 3
    }

    fn get_read_ahead_size_bytes(self, source_count: usize) -> usize {
        let read_count = source_count * READS_PER_SOURCE;
        let spare_size_bytes = self.size_bytes.saturating_sub(MAX_USEFUL_JOB_SIZE_BYTES);
        (read_count * MIN_EFFICIENT_READ_SIZE_BYTES)
            .clamp(self.size_bytes / 4, self.size_bytes / 2)
            .max(spare_size_bytes.min(read_count * MAX_READ_SIZE_BYTES))
    }

    /// The size of each read in a merge of `source_count` runs.
    pub fn get_read_size_bytes(self, source_count: usize) -> usize {
        let size_bytes = self.get_read_ahead_size_bytes(source_count);
        let size_bytes = size_bytes - size_bytes / DECODING_OVERHEAD_DIVISOR;
        (size_bytes / (READS_PER_SOURCE * source_count)).min(MAX_READ_SIZE_BYTES)
    }

    /// For the jobs that build segments beside the read-ahead of `source_count` runs.
    pub fn get_segment_job_size_bytes(self, source_count: usize) -> usize {
        self.size_bytes - self.get_read_ahead_size_bytes(source_count)
    }

    /// For the jobs that train clusters.
    pub fn get_cluster_job_size_bytes(self) -> usize {
        self.size_bytes / 4 * 3
    }

    /// The rows that fit in the buffer, with room for their sort keys and for short string ids.
    pub fn get_spill_row_count(self, entry_size_bytes: u64) -> u64 {
        (self.get_buffer_size_bytes() as u64 / (entry_size_bytes + 24)).max(1)
    }

    /// The number of runs that can be merged at once.
    pub fn get_max_fan_in(self, block_size_bytes: usize) -> usize {
        (self.size_bytes / 2 / READS_PER_SOURCE / block_size_bytes).max(2)
    }
}
