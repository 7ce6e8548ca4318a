//! The sizes of a build's external sorts.
//!
//! Each shard reads a part of each spill, so their number grows with the square of the table unless the spills grow
//! too. See journal/shuffle-sizing.md.

use super::plan::Parameters;
use crate::run::BlockIndex;
use crate::task_memory::TaskMemory;

/// A spill's buffer is so large that a reader with as much memory has this much for each spill.
const SOURCE_SIZE_BYTES: u128 = 1 << 20;
/// Every node holds the block indexes of all spills. The records of their blocks take at most one part in this many
/// of a buffer, and so do those of their shards.
const INDEX_MEMORY_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct ShuffleLayout {
    /// Of a task that writes spills or points.
    pub buffer_size_bytes: usize,
    pub block_size_bytes: usize,
    /// With more spills than this, a merge pass precedes the tasks of the shards.
    pub max_fan_in: usize,
    /// Whether the marker of a spill has its [`BlockIndex`].
    pub has_block_indexes: bool,
}

impl ShuffleLayout {
    /// For entries of `size_bytes` in all, in tasks of at most `max_memory`.
    pub fn new(
        parameters: &Parameters,
        max_memory: TaskMemory,
        size_bytes: u64,
        shard_count: usize,
    ) -> Self {
        let buffer_size_bytes = ((u128::from(size_bytes) * SOURCE_SIZE_BYTES).isqrt() as usize)
            .max(parameters.task_memory.get_buffer_size_bytes())
            .min(max_memory.get_buffer_size_bytes())
            .max(1);
        let create_layout = |block_size_bytes, has_block_indexes| Self {
            buffer_size_bytes,
            block_size_bytes,
            max_fan_in: max_memory
                .get_max_fan_in(block_size_bytes)
                .min(parameters.options.max_fan_in),
            has_block_indexes,
        };
        let spill_count = (size_bytes as usize).div_ceil(buffer_size_bytes);
        // A reader holds two blocks of each spill, so they are no larger than the indexes require.
        let min_block_size_bytes =
            spill_count.saturating_mul(BlockIndex::RECORD_SIZE_BYTES * INDEX_MEMORY_DIVISOR);
        let layout = create_layout(min_block_size_bytes.max(parameters.block_size_bytes), true);
        let is_feasible = spill_count <= layout.max_fan_in
            && min_block_size_bytes.saturating_mul(shard_count) <= buffer_size_bytes;
        if is_feasible { layout } else { create_layout(parameters.block_size_bytes, false) }
    }
}
