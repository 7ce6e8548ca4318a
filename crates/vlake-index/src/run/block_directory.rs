//! The directory at the end of a delta or spill object.
//!
//! A small one is a single *page*: the list of all blocks. A large one is several pages and a *root*
//! of fixed size that lists them, so that the reader of one shard needs only that shard's pages.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::{Format, PathTag, TRAILER_SIZE_BYTES};
use vlake_core::{Error, Result};

use crate::ClusterId;

const PAGE_FORMAT: Format = Format { name: "block directory", magic: *b"VLBD", version: 1 };
const ROOT_FORMAT: Format = Format { name: "block directory root", magic: *b"VLBR", version: 1 };

const MIN_PAGE_BLOCK_COUNT: usize = 1024;
const MAX_PAGE_COUNT: usize = 256;
/// Holds [`MAX_PAGE_COUNT`] records of the largest size, 35 bytes.
const ROOT_SIZE_BYTES: usize = 9 << 10;
/// A directory up to this size costs less to read whole than a second request does.
const MAX_WHOLE_READ_BYTES: u64 = 128 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockInfo {
    pub first_cluster: ClusterId,
    pub last_cluster: ClusterId,
    pub row_count: u32,
    pub range: Range<u64>,
}

/// All blocks of an object, or an interval of them. The root has this type too: its blocks are pages.
pub struct BlockDirectory {
    blocks: Vec<BlockInfo>,
}

impl BlockDirectory {
    pub(super) fn encode(blocks: &[BlockInfo], path_tag: PathTag) -> Bytes {
        let page_block_count = blocks.len().div_ceil(MAX_PAGE_COUNT).max(MIN_PAGE_BLOCK_COUNT);
        if blocks.len() <= page_block_count {
            return path_tag.bind_envelope(PAGE_FORMAT.encode(blocks));
        }
        let directory_start = blocks[blocks.len() - 1].range.end;
        let (mut bytes, mut pages) = (Vec::new(), Vec::new());
        for page in blocks.chunks(page_block_count) {
            let start = directory_start + bytes.len() as u64;
            bytes.extend_from_slice(&path_tag.bind_envelope(PAGE_FORMAT.encode(page)));
            pages.push(BlockInfo {
                first_cluster: page[0].first_cluster,
                last_cluster: page[page.len() - 1].last_cluster,
                row_count: page.iter().map(|block| block.row_count).fold(0, u32::saturating_add),
                range: start..directory_start + bytes.len() as u64,
            });
        }
        let mut root = Vec::from(ROOT_FORMAT.encode(&pages));
        root.truncate(root.len() - TRAILER_SIZE_BYTES);
        root.resize(ROOT_SIZE_BYTES - TRAILER_SIZE_BYTES, 0);
        bytes.extend_from_slice(&path_tag.bind_envelope(ROOT_FORMAT.seal(root)));
        bytes.into()
    }

    /// Decodes a whole directory.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if !has_root(bytes) {
            return Self::validate(PAGE_FORMAT.decode(bytes)?);
        }
        let (pages, root) = bytes.split_at(bytes.len().saturating_sub(ROOT_SIZE_BYTES));
        Self::decode_pages(&Self::validate(ROOT_FORMAT.decode(root)?)?.blocks, pages)
    }

    /// Whether [`Self::read`] returns all blocks of a directory of `size_bytes`, for any clusters.
    pub fn is_read_whole(size_bytes: u64) -> bool {
        size_bytes <= MAX_WHOLE_READ_BYTES
    }

    /// Returns at least the blocks of `clusters`, from the directory at `range` of an object.
    pub async fn read<Read: Future<Output = Result<Bytes>>>(
        range: Range<u64>,
        clusters: Range<ClusterId>,
        read_range: impl Fn(Range<u64>) -> Read,
    ) -> Result<Self> {
        if Self::is_read_whole(range.end - range.start) {
            return Self::decode(&read_range(range).await?);
        }
        let root = read_range(range.end - ROOT_SIZE_BYTES as u64..range.end).await?;
        let directory = if has_root(&root) {
            let root = Self::validate(ROOT_FORMAT.decode(&root)?)?;
            let pages = root.get_blocks(clusters.clone());
            let Some(span) = BlockInfo::join_ranges(pages) else {
                return Ok(Self { blocks: Vec::new() });
            };
            Self::decode_pages(pages, &read_range(span).await?)?
        } else {
            // Release 0.1.0 wrote one page of any size.
            Self::decode(&read_range(range).await?)?
        };
        Ok(Self { blocks: directory.get_blocks(clusters).to_vec() })
    }

    /// The blocks that may hold entries of `clusters`; they are adjacent in the object. For a
    /// shard's clusters, they hold no others.
    pub fn get_blocks(&self, clusters: Range<ClusterId>) -> &[BlockInfo] {
        let blocks = &self.blocks
            [self.blocks.partition_point(|block| block.last_cluster < clusters.start)..];
        &blocks[..blocks.partition_point(|block| block.first_cluster < clusters.end)]
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(self.blocks.as_slice())
    }

    /// `bytes` starts with the first of `pages`.
    fn decode_pages(pages: &[BlockInfo], mut bytes: &[u8]) -> Result<Self> {
        let mut blocks = Vec::new();
        for BlockInfo { range, .. } in pages {
            let page = bytes.split_off(..(range.end - range.start) as usize).ok_or_else(|| {
                Error::corrupt(format!("block directory ends before its page at {range:?}"))
            })?;
            blocks.extend(PAGE_FORMAT.decode::<Vec<BlockInfo>>(page)?);
        }
        Self::validate(blocks)
    }

    fn validate(blocks: Vec<BlockInfo>) -> Result<Self> {
        let is_ordered = blocks.iter().all(|block| block.range.start < block.range.end)
            && blocks.array_windows().all(|[block, next]| block.range.end == next.range.start);
        if !is_ordered {
            return Err(Error::corrupt("block directory has byte ranges that are not adjacent"));
        }
        Ok(Self { blocks })
    }
}

impl BlockInfo {
    /// The byte range of adjacent `blocks`, unless there are none.
    pub fn join_ranges(blocks: &[Self]) -> Option<Range<u64>> {
        Some(blocks.first()?.range.start..blocks.last()?.range.end)
    }
}

fn has_root(directory_end: &[u8]) -> bool {
    let trailer = directory_end.last_chunk::<TRAILER_SIZE_BYTES>();
    trailer.is_some_and(|trailer| trailer.starts_with(&ROOT_FORMAT.magic))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    const BLOCK_SIZE_BYTES: u64 = 32 << 10;

    /// The last cluster of each block continues in the next.
    fn create_blocks(block_count: u32) -> Vec<BlockInfo> {
        let create_block = |index: u32| BlockInfo {
            first_cluster: 8 * index,
            last_cluster: 8 * index + 8,
            row_count: 21,
            range: u64::from(index) * BLOCK_SIZE_BYTES..u64::from(index + 1) * BLOCK_SIZE_BYTES,
        };
        (0..block_count).map(create_block).collect()
    }

    /// Returns the blocks of `clusters`, and the bytes that were read for them.
    fn read_blocks(
        directory: &Bytes,
        start: u64,
        clusters: Range<ClusterId>,
    ) -> (Vec<BlockInfo>, u64) {
        let read_bytes = Cell::new(0);
        let read_range = |range: Range<u64>| {
            read_bytes.set(read_bytes.get() + range.end - range.start);
            ready(Ok(directory.slice((range.start - start) as usize..(range.end - start) as usize)))
        };
        let range = start..start + directory.len() as u64;
        let read = pin!(BlockDirectory::read(range, clusters.clone(), read_range));
        let Poll::Ready(result) = read.poll(&mut Context::from_waker(Waker::noop())) else {
            panic!("every read is ready");
        };
        (result.unwrap().get_blocks(clusters).to_vec(), read_bytes.get())
    }

    #[test]
    fn shard_of_a_large_directory_is_read_without_the_rest() {
        for block_count in [0, 1024, 1025, 300_000] {
            let blocks = create_blocks(block_count);
            let start = u64::from(block_count) * BLOCK_SIZE_BYTES;
            let (paged, unpaged) =
                (BlockDirectory::encode(&blocks, PathTag::default()), PAGE_FORMAT.encode(&blocks));
            let whole = BlockDirectory::decode(&paged).unwrap();
            assert_eq!(whole.blocks, blocks);
            // The second interval starts in the last block of a page.
            for clusters in [0..2000, 8 * 1172..12_000, 2_399_000..2_400_001, 3_000_000..3_000_001]
            {
                let expected = whole.get_blocks(clusters.clone());
                let (actual, read_bytes) = read_blocks(&paged, start, clusters.clone());
                assert_eq!(actual, expected);
                assert!(read_bytes <= 64 << 10, "{read_bytes} bytes for {clusters:?}");
                assert_eq!(read_blocks(&unpaged, start, clusters).0, expected);
            }
        }
    }

    #[test]
    fn damage_to_a_page_or_the_root_is_detected() {
        let directory = BlockDirectory::encode(&create_blocks(3000), PathTag::default());
        for position in
            (0..directory.len()).step_by(97).chain(directory.len() - 12..directory.len())
        {
            let mut damaged = directory.to_vec();
            damaged[position] ^= 1;
            assert!(BlockDirectory::decode(&damaged).is_err_and(|error| error.is_damage()));
            assert!(BlockDirectory::decode(&directory[position + 1..]).is_err());
        }
    }
}
