//! The paths of one chunk of files, compressed so that a node can cache those of 10 million files.
//!
//! Every search result names its file, and results are spread over all files. Each path is stored as
//! the lengths of the prefix and the suffix that it shares with the previous path, and the bytes
//! between them. Each block starts with a whole path.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;

use crate::objects::StoredObject;

const BLOCK_PATH_COUNT: usize = 32;

/// The prefix length, the suffix length and the bytes between them.
type Difference<'a> = (usize, usize, &'a [u8]);

#[derive(Serialize, Deserialize)]
pub(crate) struct PathTable {
    block_offsets: Vec<u32>,
    differences: Bytes,
}

impl StoredObject for PathTable {
    const FORMAT: Format = Format { name: "path table", magic: *b"VLPT", version: 1 };
    const EXTENSION: &'static str = "paths";
    const MEMORY_FACTOR: u64 = 1;
}

impl PathTable {
    pub fn new<'a>(paths: impl Iterator<Item = &'a str>) -> Self {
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
        Self { block_offsets, differences: differences.into_boxed_slice().into() }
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
