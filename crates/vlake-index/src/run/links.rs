//! Links from a row of a base run to near rows in other cells.
//!
//! A link names its target by its cluster and a 16-bit hash of its position in the table, so it survives a
//! fold, which moves rows within their cluster. Each segment has a *key table* that finds a row by that
//! hash: for each row in the order of the keys, its key and its index in the segment (u16 each).

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vlake_core::FileId;
use xxhash_rust::xxh3::xxh3_64;

use crate::ClusterId;

pub(crate) const LINK_SIZE_BYTES: usize = 6;
pub(super) const KEY_RECORD_SIZE_BYTES: usize = 4;
/// Fills the unused links of a record.
pub(super) const PADDING_BYTE: u8 = 0xff;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    pub(crate) cluster: ClusterId,
    pub(crate) key: u16,
}

impl Link {
    pub(crate) fn new(cluster: ClusterId, file_id: FileId, row: u32) -> Self {
        let position = u64::from(file_id) << 32 | u64::from(row);
        Self { cluster, key: xxh3_64(&position.to_le_bytes()) as u16 }
    }

    pub(crate) fn encode(self) -> [u8; LINK_SIZE_BYTES] {
        let ([a, b, c, d], [e, f]) = (self.cluster.to_le_bytes(), self.key.to_le_bytes());
        [a, b, c, d, e, f]
    }

    /// Leaves out the links to clusters that do not exist, such as the padding.
    pub(crate) fn decode_all(bytes: &[u8], cluster_count: usize) -> Vec<Self> {
        let decode = |&[a, b, c, d, e, f]: &[u8; LINK_SIZE_BYTES]| Self {
            cluster: ClusterId::from_le_bytes([a, b, c, d]),
            key: u16::from_le_bytes([e, f]),
        };
        let links = bytes.as_chunks().0.iter().map(decode);
        links.filter(|link| (link.cluster as usize) < cluster_count).collect()
    }
}

/// `links` lead to the rows of a segment, in order.
pub(super) fn write_key_table(links: impl Iterator<Item = Link>, payload: &mut Vec<u8>) {
    let mut records: Vec<[u16; 2]> = links.zip(0..).map(|(link, row)| [link.key, row]).collect();
    records.sort_unstable();
    payload.extend_from_slice(bytemuck::cast_slice(&records));
}

/// The bytes of a key table that hold `key`, unless it lies over 4 standard deviations from its expected rank.
pub(super) fn locate_key(key: u16, row_count: usize) -> Range<usize> {
    let (expected, margin) = ((usize::from(key) * row_count) >> 16, 2 * row_count.isqrt() + 2);
    let (start, end) = (expected.saturating_sub(margin), row_count.min(expected + margin));
    start * KEY_RECORD_SIZE_BYTES..end * KEY_RECORD_SIZE_BYTES
}

/// The rows with `key` in a part of a key table. It is searched from the middle, where the key is expected.
pub(crate) fn find_rows(window: &[u8], key: u16) -> impl Iterator<Item = u32> {
    let records = window.as_chunks::<KEY_RECORD_SIZE_BYTES>().0;
    let get_key = |record: &[u8; 4]| u16::from_le_bytes([record[0], record[1]]);
    let (lower, upper) = records.split_at(records.len() / 2);
    let start = lower.len() - lower.iter().rev().take_while(|it| get_key(it) >= key).count()
        + upper.iter().take_while(|it| get_key(it) < key).count();
    let matches = records.iter().skip(start).take_while(move |record| get_key(record) == key);
    matches.map(|record| u16::from_le_bytes([record[2], record[3]]).into())
}
