//! The checksums of a data file. A block is the smallest range that can be read and verified.
//!
//! Blocks end at the multiples of a size that suits the vectors, and also at *cuts* around the footer
//! and the pages of the other columns, so that a read of those takes no vectors along.

use std::ops::Range;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};
use vlake_catalog::DataFile;
use vlake_catalog::copy::ContentCheck;
use vlake_core::{Error, Result};

use crate::Reader;
use crate::layout::FileLayout;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BlockChecksums {
    pub max_size_bytes: u64,
    /// Ascending file offsets, none of them a multiple of `max_size_bytes`.
    pub cuts: Vec<u64>,
    /// The little-endian CRC-32 of each block.
    pub checksums: Vec<[u8; 4]>,
}

impl BlockChecksums {
    pub fn is_consistent(&self, file_size_bytes: u64) -> bool {
        (1..=u64::from(u32::MAX)).contains(&self.max_size_bytes)
            && self.cuts.is_sorted()
            && self.checksums.len() as u64
                == file_size_bytes.div_ceil(self.max_size_bytes) + self.cuts.len() as u64
    }

    /// Returns the index and the range of the block that has `offset`. The last block's range may
    /// pass the end of the file.
    fn find_block(&self, offset: u64) -> (usize, Range<u64>) {
        let (before, after) = self.cuts.split_at(self.cuts.partition_point(|&cut| cut <= offset));
        let start = offset - offset % self.max_size_bytes;
        let end = start.saturating_add(self.max_size_bytes);
        let range = start.max(before.last().copied().unwrap_or(0))
            ..end.min(after.first().copied().unwrap_or(end));
        ((offset / self.max_size_bytes) as usize + before.len(), range)
    }

    /// Widens `range` to whole blocks.
    pub fn align_range(&self, range: &Range<u64>, file_size_bytes: u64) -> Range<u64> {
        let end = self.find_block(range.end.saturating_sub(1)).1.end;
        self.find_block(range.start).1.start..end.min(file_size_bytes)
    }

    /// `content` is whole blocks, from `offset` on.
    pub fn verify(&self, mut offset: u64, mut content: &[u8]) -> Result<()> {
        while !content.is_empty() {
            let (index, range) = self.find_block(offset);
            let block;
            (block, content) = content.split_at(content.len().min((range.end - offset) as usize));
            let end = offset + block.len() as u64;
            self.verify_block(index, offset..end, crc32fast::hash(block))?;
            offset = end;
        }
        Ok(())
    }

    fn verify_block(&self, index: usize, range: Range<u64>, checksum: u32) -> Result<()> {
        if self.checksums.get(index) == Some(&checksum.to_le_bytes()) {
            return Ok(());
        }
        Err(Error::corrupt(format!(
            "bytes {range:?} do not match their checksum: the file is damaged or was replaced"
        )))
    }
}

/// Verifies a whole file in parts of any size.
struct FileCheck {
    blocks: BlockChecksums,
    size_bytes: u64,
    offset: u64,
    /// Of the current block, up to `offset`.
    hasher: Hasher,
}

impl Reader {
    pub fn create_file_check(file: &DataFile) -> Result<Box<dyn ContentCheck>> {
        let (blocks, size_bytes) = (FileLayout::decode(file)?.blocks, file.size_bytes);
        Ok(Box::new(FileCheck { blocks, size_bytes, offset: 0, hasher: Hasher::new() }))
    }
}

impl ContentCheck for FileCheck {
    fn check_part(&mut self, mut part: &[u8], _is_last: bool) -> Result<()> {
        while !part.is_empty() {
            let (index, block) = self.blocks.find_block(self.offset);
            let bytes;
            (bytes, part) = part.split_at(part.len().min((block.end - self.offset) as usize));
            self.hasher.update(bytes);
            self.offset += bytes.len() as u64;
            if self.offset == block.end.min(self.size_bytes) {
                let checksum = std::mem::take(&mut self.hasher).finalize();
                self.blocks.verify_block(index, block.start..self.offset, checksum)?;
            }
        }
        Ok(())
    }
}

/// Takes the bytes of a file in order.
pub(crate) struct BlockHasher {
    blocks: BlockChecksums,
    /// A cut must save a read this much, because it takes 8 bytes in the catalog.
    min_saving_bytes: u64,
    hasher: Hasher,
    /// The bytes that `hasher` has.
    block: Range<u64>,
}

impl BlockHasher {
    pub fn new(max_size_bytes: u64, min_saving_bytes: u64) -> Self {
        let blocks = BlockChecksums { max_size_bytes, cuts: Vec::new(), checksums: Vec::new() };
        Self { blocks, min_saving_bytes, hasher: Hasher::new(), block: 0..0 }
    }

    pub fn get_offset(&self) -> u64 {
        self.block.end
    }

    pub fn add_bytes(&mut self, mut bytes: &[u8]) {
        let max_size_bytes = self.blocks.max_size_bytes;
        while !bytes.is_empty() {
            let free_bytes = (max_size_bytes - self.block.end % max_size_bytes) as usize;
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(free_bytes));
            self.hasher.update(part);
            self.block.end += part.len() as u64;
            if part.len() == free_bytes {
                self.finish_block();
            }
        }
    }

    /// Ends the block before a section of `next_size_bytes`, unless both are small.
    pub fn cut_block(&mut self, next_size_bytes: u64) {
        let size_bytes = self.block.end - self.block.start;
        if size_bytes > 0 && size_bytes.max(next_size_bytes) >= self.min_saving_bytes {
            self.blocks.cuts.push(self.block.end);
            self.finish_block();
        }
    }

    pub fn finish(mut self) -> BlockChecksums {
        if !self.block.is_empty() {
            self.finish_block();
        }
        self.blocks
    }

    fn finish_block(&mut self) {
        self.blocks.checksums.push(std::mem::take(&mut self.hasher).finalize().to_le_bytes());
        self.block.start = self.block.end;
    }
}
