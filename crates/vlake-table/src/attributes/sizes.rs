//! What a file's layout records so that a read of attributes knows its memory before any I/O.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vlake_filter::Attribute;
use xxhash_rust::xxh3::xxh3_64;

/// A column below both sizes is only added to a sum, which keeps the layouts of small files small.
const MIN_LISTED_SIZES: ColumnSizes =
    ColumnSizes { row_size_bytes: 256, page_memory_bytes: 128 << 10 };

/// Of one column, or a sum over several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ColumnSizes {
    /// The mean size of a decoded row, in the page where that is largest.
    pub row_size_bytes: u32,
    /// The largest dictionary page and data page, as stored and as opened.
    pub page_memory_bytes: u32,
}

impl ColumnSizes {
    pub fn new(row_size_bytes: usize, page_memory_bytes: usize) -> Self {
        let saturate = |size_bytes: usize| size_bytes.try_into().unwrap_or(u32::MAX);
        Self {
            row_size_bytes: saturate(row_size_bytes),
            page_memory_bytes: saturate(page_memory_bytes),
        }
    }

    fn add(self, other: Self) -> Self {
        Self {
            row_size_bytes: self.row_size_bytes.saturating_add(other.row_size_bytes),
            page_memory_bytes: self.page_memory_bytes.saturating_add(other.page_memory_bytes),
        }
    }

    /// The size of the decoded values of `rows`.
    pub fn estimate_value_bytes(self, rows: &Range<u32>) -> usize {
        (self.row_size_bytes as usize * rows.len()).min(usize::MAX / 8)
    }

    /// The memory of a read of `rows`: its first and last pages, and the values as entries and in columns.
    pub fn estimate_memory_bytes(self, rows: &Range<u32>) -> usize {
        2 * (self.page_memory_bytes as usize + self.estimate_value_bytes(rows))
    }
}

/// Of the columns of a file that can be attributes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AttributeSizes {
    pub unlisted: ColumnSizes,
    /// With the hash of each name.
    pub listed: Vec<(u16, ColumnSizes)>,
}

impl AttributeSizes {
    pub(super) fn add_column(&mut self, name: &str, sizes: ColumnSizes) {
        if sizes.row_size_bytes < MIN_LISTED_SIZES.row_size_bytes
            && sizes.page_memory_bytes < MIN_LISTED_SIZES.page_memory_bytes
        {
            self.unlisted = self.unlisted.add(sizes);
        } else {
            self.listed.push((hash_name(name), sizes));
        }
    }

    /// A sum that includes the columns of `attributes`.
    pub fn sum_columns(&self, attributes: &[Attribute]) -> ColumnSizes {
        let hashes: Vec<u16> = attributes.iter().map(|it| hash_name(&it.name)).collect();
        let listed = self.listed.iter().filter(|(hash, _)| hashes.contains(hash));
        listed.fold(self.unlisted, |sum, &(_, sizes)| sum.add(sizes))
    }
}

fn hash_name(name: &str) -> u16 {
    xxh3_64(name.as_bytes()) as u16
}
