//! Delta and spill objects: blocks of sorted entries, each within one shard, then their directory.

use std::mem;

use bytes::Bytes;
use vlake_core::envelope::{Format, PathTag, TRAILER_SIZE_BYTES};
use vlake_core::{Error, Result};

use crate::{BlockDirectory, BlockInfo, ClusterId, Entries, Entry, Model};

const BLOCK_FORMAT: Format = Format { name: "entry block", magic: *b"VLEB", version: 3 };

pub struct BlockWriter {
    block_size_bytes: usize,
    /// The last one describes `payload`, unless that is empty.
    blocks: Vec<BlockInfo>,
    payload: Vec<u8>,
    /// The first cluster after the shard of the open block.
    shard_end: ClusterId,
    path_tag: PathTag,
}

impl BlockWriter {
    pub fn new(block_size_bytes: usize, path_tag: PathTag) -> Self {
        Self { block_size_bytes, blocks: Vec::new(), payload: Vec::new(), shard_end: 0, path_tag }
    }

    /// Entries must come in (cluster, file_id, row) order. Returns the next bytes of the object when
    /// a block is complete.
    pub fn push(&mut self, model: &Model, entry: Entry<'_>) -> Option<Bytes> {
        let cluster = entry.cluster;
        let mut sealed = None;
        if cluster >= self.shard_end || self.payload.len() >= self.block_size_bytes {
            sealed = self.seal_block();
            // Room for the entry that completes the block, and for the trailer.
            let margin_bytes = model.get_entry_size_bytes() + TRAILER_SIZE_BYTES;
            self.payload.reserve_exact(self.block_size_bytes + margin_bytes);
            self.shard_end = model.get_shard_clusters(model.get_shard(cluster)).end;
            let start = self.blocks.last().map_or(0, |block| block.range.end);
            self.blocks.push(BlockInfo {
                first_cluster: cluster,
                last_cluster: cluster,
                row_count: 0,
                range: start..start,
            });
        }
        let block = self.blocks.last_mut().expect("a block is open");
        assert!(cluster >= block.last_cluster, "entries must be sorted by cluster");
        block.last_cluster = cluster;
        block.row_count += 1;
        entry.write(&mut self.payload);
        sealed
    }

    /// Returns the rest of the object, and the size of the directory at its end.
    pub fn finish(mut self) -> (Bytes, u64) {
        let last_block = self.seal_block().unwrap_or_default();
        let directory = BlockDirectory::encode(&self.blocks, self.path_tag);
        ([&last_block[..], &directory[..]].concat().into(), directory.len() as u64)
    }

    fn seal_block(&mut self) -> Option<Bytes> {
        let block = self.blocks.last_mut()?;
        let sealed = self.path_tag.bind_envelope(BLOCK_FORMAT.seal(mem::take(&mut self.payload)));
        block.range.end += sealed.len() as u64;
        Some(sealed)
    }
}

impl Entries {
    /// Verifies and parses one block of a delta or spill object.
    pub fn decode_block(model: &Model, block: Bytes) -> Result<Self> {
        let payload_size = BLOCK_FORMAT.open_any_version(&block)?.1.len();
        let mut payload = Vec::from(block);
        payload.truncate(payload_size);
        Self::parse(payload, model.transform.get_point_dimension(), model.get_cluster_count())
            .ok_or_else(|| Error::corrupt("entry block does not match the index model"))
    }
}
