//! The paths of one chunk of files, compressed so that a node can cache those of 10 million files.
//!
//! Every search result names its file, and results are spread over all files. Each path is stored as
//! the lengths of the prefix and the suffix that it shares with the previous path, and the bytes
//! between them. Each block starts with a whole path. The table also locates each block's records in
//! the file chunk, so that one record costs a small read.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::tagged;
use xxhash_rust::xxh3::xxh3_64;

use crate::DataFile;
use crate::legacy::{self, FIRST_TAGGED_VERSION};
use crate::log::objects::{FORMAT_VERSION, StoredObject};

pub(crate) const BLOCK_PATH_COUNT: usize = 32;

/// The prefix length, the suffix length and the bytes between them.
type Difference<'a> = (usize, usize, &'a [u8]);

#[derive(Serialize, Deserialize)]
pub(crate) struct PathTable {
    block_offsets: Vec<u32>,
    differences: Bytes,
    /// Empty in version 1.
    record_blocks: Vec<RecordBlock>,
}

/// The encoded records of one block of files, within their file chunk.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecordBlock {
    pub byte_range: Range<u32>,
    checksum: u32,
    /// Of the records. 0 before version 3.
    format_version: u32,
}

impl RecordBlock {
    /// Whether `files` are the block's records.
    pub fn has_files(&self, files: &[DataFile]) -> bool {
        let content = match self.format_version {
            FORMAT_VERSION => Some(encode_records(files)),
            version => legacy::encode_records(version, files),
        };
        content.is_some_and(|content| xxh3_64(&content) as u32 == self.checksum)
    }

    /// Returns `None` if `content` is damaged, or comes from a chunk of another format version.
    pub fn decode(&self, mut content: &[u8]) -> Option<Vec<DataFile>> {
        (xxh3_64(content) as u32 == self.checksum).then_some(())?;
        if self.format_version < FIRST_TAGGED_VERSION {
            return legacy::decode_records(self.format_version, content);
        }
        let mut files = Vec::new();
        while !content.is_empty() {
            files.push(tagged::deserialize_prefix("file record", &mut content).ok()?);
        }
        Some(files)
    }
}

fn encode_records(files: &[DataFile]) -> Vec<u8> {
    files.iter().flat_map(tagged::serialize).collect()
}

impl StoredObject for PathTable {
    const FORMAT: Format = Format { name: "path table", magic: *b"VLPT", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "paths";
    const MEMORY_FACTOR: u64 = 1;
}

impl PathTable {
    /// `files` are all of one chunk.
    pub fn new(files: &[DataFile]) -> Self {
        // The chunk starts with the number of its records.
        let mut end = tagged::measure_array_header_bytes(files.len()) as u32;
        let describe_block = |files: &[DataFile]| {
            let content = encode_records(files);
            let start = end;
            end += content.len() as u32;
            RecordBlock {
                byte_range: start..end,
                checksum: xxh3_64(&content) as u32,
                format_version: FORMAT_VERSION,
            }
        };
        let record_blocks = files.chunks(BLOCK_PATH_COUNT).map(describe_block).collect();
        Self { record_blocks, ..Self::from_paths(files.iter().map(|file| &*file.path)) }
    }

    pub fn from_paths<'a>(paths: impl Iterator<Item = &'a str>) -> Self {
        let (mut block_offsets, mut differences) = (Vec::new(), Vec::new());
        let mut previous: &[u8] = &[];
        for (index, path) in paths.map(str::as_bytes).enumerate() {
            if index % BLOCK_PATH_COUNT == 0 {
                block_offsets.push(differences.len() as u32);
                previous = &[];
            }
            let prefix_length = path.iter().zip(previous).take_while(|(a, b)| a == b).count();
            let (rest, previous_rest) = (&path[prefix_length..], &previous[prefix_length..]);
            let suffix = rest.iter().rev().zip(previous_rest.iter().rev());
            let suffix_length = suffix.take_while(|(a, b)| a == b).count();
            let difference = (prefix_length, suffix_length, &rest[..rest.len() - suffix_length]);
            differences = postcard::to_extend(&difference, differences).expect("a vector grows");
            previous = path;
        }
        Self {
            block_offsets,
            differences: differences.into_boxed_slice().into(),
            record_blocks: Vec::new(),
        }
    }

    /// The block of the record at `index`, and the record's index within it.
    pub fn find_record(&self, index: usize) -> Option<(&RecordBlock, usize)> {
        Some((self.record_blocks.get(index / BLOCK_PATH_COUNT)?, index % BLOCK_PATH_COUNT))
    }

    /// 0 if it is unknown.
    pub fn get_chunk_size_bytes(&self) -> u64 {
        self.record_blocks.last().map_or(0, |block| block.byte_range.end.into())
    }

    /// Returns `None` if `index` is out of range or the table is malformed.
    pub fn get_path(&self, index: usize) -> Option<String> {
        let offset = *self.block_offsets.get(index / BLOCK_PATH_COUNT)?;
        let mut input = self.differences.get(offset as usize..)?;
        let mut path: Vec<u8> = Vec::with_capacity(96);
        for _ in 0..=index % BLOCK_PATH_COUNT {
            let ((prefix_length, suffix_length, middle), rest) =
                postcard::take_from_bytes::<Difference<'_>>(input).ok()?;
            let replaced = prefix_length..path.len().checked_sub(suffix_length)?;
            let target = path.get_mut(replaced.clone())?;
            if target.len() == middle.len() {
                target.copy_from_slice(middle);
            } else {
                path.splice(replaced, middle.iter().copied());
            }
            input = rest;
        }
        String::from_utf8(path).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_block_of_version_2_matches_the_records_that_it_decodes() {
        // The path "a", 9 bytes, 1 row, no skipped row, an empty layout, and three absent fields.
        let content = [1, b'a', 9, 1, 0, 0, 0, 0, 0].repeat(2);
        let (byte_range, checksum) = (0..content.len() as u32, xxh3_64(&content) as u32);
        let block = RecordBlock { byte_range, checksum, format_version: 2 };
        let mut files = block.decode(&content).unwrap();
        assert_eq!(files.len(), 2);
        assert!(block.has_files(&files));
        files[1].size_bytes += 1;
        assert!(!block.has_files(&files));
    }
}
