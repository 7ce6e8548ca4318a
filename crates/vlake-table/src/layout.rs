//! What the catalog records about the inside of a data file: block checksums, and the positions of
//! the ids and vectors.
//!
//! Validation has shown that no value is null and that every vector has the table's dimension. So
//! readers treat both columns as flat sequences of values, and need neither the footer nor levels.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vlake_catalog::DataFile;
use vlake_core::envelope::Format;
use vlake_core::{Error, MAX_DIMENSION, Result};

use crate::page::{Codec, ColumnType, ValueType};

pub(crate) const LAYOUT_FORMAT: Format =
    Format { name: "file layout", magic: *b"VLFL", version: 1 };

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FileLayout {
    pub block_size_bytes: u64,
    /// The little-endian CRC-32 of each block of the file. The last block may be shorter.
    pub checksums: Vec<[u8; 4]>,
    /// The position of the Parquet footer's `FileMetaData`.
    pub footer: Range<u64>,
    pub ids: ColumnLayout,
    pub vectors: ColumnLayout,
    /// For the large chunks of all columns, in file order.
    pub page_maps: Vec<PageMap>,
}

/// The data pages of one column chunk. It stands in for the offset index, which most writers omit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PageMap {
    /// The position of the first data page.
    pub offset: u64,
    /// The stored size and the row count of each page.
    pub pages: Vec<(u32, u32)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ColumnLayout {
    pub column_type: ColumnType,
    pub values_per_row: u64,
    pub extents: Vec<Extent>,
}

/// A byte range that holds consecutive values of a column.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub values: Range<u64>,
    pub content: ExtentContent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ExtentContent {
    /// Uncompressed numbers from this file offset on, of which any part can be read.
    Plain { offset: u64 },
    /// Pages that are decoded together, with the dictionary page if they refer to it.
    Pages { pages: PageRange, dictionary: Option<PageRange> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PageRange {
    pub range: Range<u64>,
    pub codec: Codec,
    /// The memory that the stored and the decoded pages take.
    pub memory_bytes: usize,
}

impl FileLayout {
    pub fn decode(file: &DataFile) -> Result<Self> {
        let layout: Self = LAYOUT_FORMAT.decode(&file.layout)?;
        let is_valid = (1..=u64::from(u32::MAX)).contains(&layout.block_size_bytes)
            && layout.checksums.len() as u64 == file.size_bytes.div_ceil(layout.block_size_bytes)
            && layout.ids.values_per_row == 1
            && (layout.vectors.column_type.value_type.is_float() || file.row_count == 0)
            && [&layout.ids, &layout.vectors].iter().all(|column| column.is_consistent(file));
        let create_error = || Error::corrupt("file layout does not match its size or row count");
        is_valid.then_some(layout).ok_or_else(create_error)
    }

    /// Widens `range` to whole blocks.
    pub fn align_range(&self, range: &Range<u64>, file_size_bytes: u64) -> Range<u64> {
        let start = range.start - range.start % self.block_size_bytes;
        start..range.end.next_multiple_of(self.block_size_bytes).min(file_size_bytes)
    }
}

impl ColumnLayout {
    /// Whether the extents lie in `file` and hold each of its values once.
    fn is_consistent(&self, file: &DataFile) -> bool {
        let is_inside = |PageRange { range, memory_bytes, .. }: &PageRange| {
            range.start < range.end && range.end <= file.size_bytes && *memory_bytes < 1 << 48
        };
        let value_end = self.extents.iter().try_fold(0, |start, Extent { values, content }| {
            let is_inside = match content {
                ExtentContent::Plain { offset } => *offset <= file.size_bytes,
                ExtentContent::Pages { pages, dictionary } => {
                    dictionary.iter().chain([pages]).all(is_inside)
                }
            };
            (is_inside && values.start == start && start <= values.end).then_some(values.end)
        });
        (1..=MAX_DIMENSION as u64).contains(&self.values_per_row)
            && value_end == Some(self.get_values(&(0..file.row_count)).end)
    }

    pub fn get_values(&self, rows: &Range<u32>) -> Range<u64> {
        u64::from(rows.start) * self.values_per_row..u64::from(rows.end) * self.values_per_row
    }

    /// Yields the extents that hold `rows`, each with its values that belong to them.
    pub fn find_extents(&self, rows: &Range<u32>) -> impl Iterator<Item = (&Extent, Range<u64>)> {
        let values = self.get_values(rows);
        let first_index = self.extents.partition_point(|extent| extent.values.end <= values.start);
        self.extents[first_index..]
            .iter()
            .map(move |extent| (extent, intersect(&extent.values, &values)))
            .take_while(|(_, overlap)| !overlap.is_empty())
    }

    /// The first row from `row` on that can be read without decoding earlier rows. `row` is not 0.
    pub fn find_split_row(&self, row: u32) -> u32 {
        match self.find_extents(&(row - 1..row)).last() {
            Some((Extent { values, content: ExtentContent::Pages { .. } }, _)) => {
                (values.end / self.values_per_row) as u32
            }
            _ => row,
        }
    }

    pub fn is_plain(&self, rows: &Range<u32>) -> bool {
        self.find_extents(rows)
            .all(|(extent, _)| matches!(extent.content, ExtentContent::Plain { .. }))
    }

    /// Without dictionaries, and without the headers of uncompressed pages.
    pub fn get_stored_size_bytes(&self) -> u64 {
        let value_size_bytes = self.column_type.value_type.get_size_bytes().unwrap_or(0) as u64;
        let sizes = self.extents.iter().map(|Extent { values, content }| match content {
            ExtentContent::Plain { .. } => (values.end - values.start) * value_size_bytes,
            ExtentContent::Pages { pages, .. } => pages.range.end - pages.range.start,
        });
        sizes.fold(0, u64::saturating_add)
    }

    pub fn get_max_pages_memory_bytes(&self) -> usize {
        let sizes = self.extents.iter().map(|extent| match &extent.content {
            ExtentContent::Plain { .. } => 0,
            ExtentContent::Pages { pages, .. } => pages.memory_bytes,
        });
        sizes.max().unwrap_or(0)
    }

    /// An upper bound on the text of `rows`. Zero unless the column holds strings.
    pub fn estimate_string_size_bytes(&self, rows: &Range<u32>) -> usize {
        let is_string = self.column_type.value_type == ValueType::String;
        if is_string { self.estimate_memory_bytes(rows) } else { 0 }
    }

    /// The memory that a read of `rows` takes, before the conversion of its values.
    pub fn estimate_memory_bytes(&self, rows: &Range<u32>) -> usize {
        let value_size_bytes = self.column_type.value_type.get_size_bytes().unwrap_or(0);
        let mut last_dictionary_offset = None;
        let estimate_extent = |(extent, overlap): (&Extent, Range<u64>)| match &extent.content {
            ExtentContent::Plain { .. } => {
                (overlap.end - overlap.start) as usize * value_size_bytes
            }
            ExtentContent::Pages { pages, dictionary: None } => pages.memory_bytes,
            ExtentContent::Pages { pages, dictionary: Some(dictionary) } => {
                let offset = dictionary.range.start;
                let is_counted = last_dictionary_offset.replace(offset) == Some(offset);
                pages.memory_bytes + if is_counted { 0 } else { dictionary.memory_bytes }
            }
        };
        self.find_extents(rows).map(estimate_extent).sum()
    }
}

pub(crate) fn intersect(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}
