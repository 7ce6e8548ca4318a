//! A spill or delta, with the locations of its blocks if its writer has passed them on.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_catalog::RunObject;
use vlake_core::{Error, Result};
use vlake_index::{BlockInfo, ClusterId, Model};

#[derive(Clone, Serialize, Deserialize)]
pub struct BlockRun {
    pub object: RunObject,
    /// Without it, a reader first reads the object's directory, in one or two requests.
    pub index: Option<Arc<BlockIndex>>,
}

impl From<RunObject> for BlockRun {
    fn from(object: RunObject) -> Self {
        Self { object, index: None }
    }
}

/// The byte ranges of each shard's blocks, in [`Self::RECORD_SIZE_BYTES`] for each block and each shard.
#[derive(Serialize, Deserialize)]
pub struct BlockIndex {
    block_sizes: Box<[u32]>,
    /// For each shard, the number of blocks up to its end.
    shard_ends: Box<[u32]>,
}

impl BlockIndex {
    pub const RECORD_SIZE_BYTES: usize = size_of::<u32>();

    /// `blocks` are all of one object.
    pub(super) fn new(model: &Model, blocks: &[BlockInfo]) -> Self {
        let find_end = |shard: usize| {
            let is_included = |it: &BlockInfo| model.get_shard(it.first_cluster) as usize <= shard;
            blocks.partition_point(is_included) as u32
        };
        Self {
            block_sizes: blocks.iter().map(|it| (it.range.end - it.range.start) as u32).collect(),
            shard_ends: (0..model.get_shard_count()).map(find_end).collect(),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.block_sizes) + size_of_val(&*self.shard_ends)
    }

    /// `clusters` are those of one or more whole shards.
    pub(super) fn list_blocks(
        &self,
        model: &Model,
        clusters: &Range<ClusterId>,
    ) -> Result<Vec<Range<u64>>> {
        let get_end =
            |cluster| Some(*self.shard_ends.get(model.get_shard(cluster) as usize)? as usize);
        let split_sizes = || {
            let start = clusters.start.checked_sub(1).map_or(Some(0), get_end)?;
            self.block_sizes.get(..get_end(clusters.end - 1)?)?.split_at_checked(start)
        };
        let (earlier_sizes, sizes) = split_sizes().ok_or_else(|| {
            Error::corrupt(format!("block index has no blocks for the clusters {clusters:?}"))
        })?;
        let mut end: u64 = earlier_sizes.iter().copied().map(u64::from).sum();
        let locate_block = |&size_bytes: &u32| {
            let start = end;
            end += u64::from(size_bytes);
            start..end
        };
        Ok(sizes.iter().map(locate_block).collect())
    }
}
