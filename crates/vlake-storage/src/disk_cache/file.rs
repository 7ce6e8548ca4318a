//! The file of one cached value. It is named after the hash of the key and the size, and holds blocks:
//!
//! ```text
//! | up to 508 bytes of the value | CRC-32, seeded with the key's hash and the block's index |
//! ```
//!
//! Files are read, not mapped: see journal/disk-cache-reads.md.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use vlake_core::ReadMode;

const BLOCK_SIZE_BYTES: usize = 512;
const CHECKSUM_SIZE_BYTES: usize = 4;
const PAYLOAD_SIZE_BYTES: usize = BLOCK_SIZE_BYTES - CHECKSUM_SIZE_BYTES;
/// The allocation unit of common file systems.
const PAGE_SIZE_BYTES: u64 = 4096;
const WRITE_BUFFER_SIZE_BYTES: usize = 256 << 10;
/// Copying this many bytes from the page cache costs about as much as another system call.
const MAX_GAP_BYTES: usize = 4096;

#[derive(Clone, Copy)]
pub struct Entry {
    pub key_hash: u128,
    pub size_bytes: u64,
}

impl Entry {
    pub fn parse_file_name(name: &str) -> Option<Self> {
        let (key_hash, size_bytes) = name.split_once('-')?;
        let key_hash = u128::from_str_radix(key_hash, 16).ok()?;
        Some(Self { key_hash, size_bytes: size_bytes.parse().ok()? })
    }

    pub fn get_file_name(self) -> String {
        format!("{:032x}-{}", self.key_hash, self.size_bytes)
    }

    pub fn get_file_size_bytes(self) -> u64 {
        let block_count = self.size_bytes.div_ceil(PAYLOAD_SIZE_BYTES as u64);
        self.size_bytes.saturating_add(block_count * CHECKSUM_SIZE_BYTES as u64)
    }

    pub fn get_disk_usage_bytes(self) -> u64 {
        self.get_file_size_bytes().max(1).next_multiple_of(PAGE_SIZE_BYTES)
    }

    pub fn write_blocks(self, value: &[u8], file: &File) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_SIZE_BYTES, file);
        for (block_index, payload) in value.chunks(PAYLOAD_SIZE_BYTES).enumerate() {
            writer.write_all(payload)?;
            writer.write_all(&self.compute_checksum(block_index, payload))?;
        }
        writer.flush()
    }

    fn compute_checksum(self, block_index: usize, payload: &[u8]) -> [u8; CHECKSUM_SIZE_BYTES] {
        let seed = (self.key_hash as u32).wrapping_add(block_index as u32);
        let mut hasher = crc32fast::Hasher::new_with_initial(seed);
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }
}

pub struct ValueFile {
    pub entry: Entry,
    file: File,
}

impl ValueFile {
    pub fn open(path: &Path, entry: Entry) -> io::Result<Self> {
        Ok(Self { entry, file: File::open(path)? })
    }

    /// Disables readahead, and the update of the access time by each read.
    pub fn prepare_small_reads(&self) {
        #[cfg(target_os = "linux")]
        {
            rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random).ok();
            rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::NOATIME).ok();
        }
    }

    /// See [`super::CacheReader::read_ranges`].
    pub fn read_ranges(
        &self,
        ranges: &[Range<usize>],
        mode: ReadMode,
        output: &mut Vec<u8>,
    ) -> bool {
        assert!(ranges.iter().flat_map(|range| [range.start, range.end]).is_sorted());
        let original_size = output.len();
        let mut is_read = true;
        for group in ranges.chunk_by(|left, right| right.start - left.end <= MAX_GAP_BYTES) {
            // Continues after a failure, to start the disk reads of the other groups too.
            is_read &= self.read_group(group, mode, output);
        }
        if !is_read {
            output.truncate(original_size);
        }
        is_read
    }

    /// Reads the blocks from the first range to the last into the end of `output`, verifies those
    /// that hold a range, and moves the ranges' bytes to the front of that space.
    fn read_group(&self, ranges: &[Range<usize>], mode: ReadMode, output: &mut Vec<u8>) -> bool {
        let span = ranges[0].start..ranges[ranges.len() - 1].end;
        if span.end as u64 > self.entry.size_bytes {
            return false;
        }
        let Range { start: first_block, end: block_end } = locate_blocks(&span);
        let file_start = first_block * BLOCK_SIZE_BYTES;
        let file_end =
            (block_end * BLOCK_SIZE_BYTES).min(self.entry.get_file_size_bytes() as usize);
        let output_start = output.len();
        output.resize(output_start + file_end - file_start, 0);
        let buffer = &mut output[output_start..];
        if !self.fill_buffer(buffer, file_start as u64, mode) {
            return false;
        }

        let mut verified_end = first_block;
        for blocks in ranges.iter().map(locate_blocks) {
            for block_index in blocks.start.max(verified_end)..blocks.end {
                let block = &buffer[(block_index - first_block) * BLOCK_SIZE_BYTES..];
                let block = &block[..block.len().min(BLOCK_SIZE_BYTES)];
                let (payload, checksum) = block.split_at(block.len() - CHECKSUM_SIZE_BYTES);
                if self.entry.compute_checksum(block_index, payload) != checksum {
                    return false;
                }
            }
            verified_end = blocks.end;
        }

        let mut moved_bytes = 0;
        for range in ranges {
            for block_index in locate_blocks(range) {
                let start = range.start.max(block_index * PAYLOAD_SIZE_BYTES);
                let size = range.end.min((block_index + 1) * PAYLOAD_SIZE_BYTES) - start;
                let source = start + block_index * CHECKSUM_SIZE_BYTES - file_start;
                buffer.copy_within(source..source + size, moved_bytes);
                moved_bytes += size;
            }
        }
        output.truncate(output_start + moved_bytes);
        true
    }

    fn fill_buffer(&self, buffer: &mut [u8], offset: u64, mode: ReadMode) -> bool {
        match mode {
            ReadMode::Blocking => self.file.read_exact_at(buffer, offset).is_ok(),
            ReadMode::NonBlocking => self.try_fill_buffer(buffer, offset),
        }
    }

    #[cfg(target_os = "linux")]
    fn try_fill_buffer(&self, buffer: &mut [u8], offset: u64) -> bool {
        use rustix::fs::{Advice, fadvise};
        use rustix::io::{ReadWriteFlags, preadv2};

        let size_bytes = buffer.len();
        let slices = &mut [io::IoSliceMut::new(buffer)];
        let is_filled =
            preadv2(&self.file, slices, offset, ReadWriteFlags::NOWAIT) == Ok(size_bytes);
        if !is_filled && let Some(size_bytes) = std::num::NonZeroU64::new(size_bytes as u64) {
            fadvise(&self.file, offset, Some(size_bytes), Advice::WillNeed).ok();
        }
        is_filled
    }

    #[cfg(not(target_os = "linux"))]
    fn try_fill_buffer(&self, _: &mut [u8], _: u64) -> bool {
        false
    }
}

/// The indexes of the blocks that hold a range of the value.
fn locate_blocks(range: &Range<usize>) -> Range<usize> {
    range.start / PAYLOAD_SIZE_BYTES..range.end.div_ceil(PAYLOAD_SIZE_BYTES)
}
