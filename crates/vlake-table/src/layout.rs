//! What the catalog records about the inside of a data file: block checksums, and the positions of
//! the ids and vectors.
//!
//! Validation has shown that every vector has the table's dimension and no null value. So readers
//! treat both columns as flat sequences of values, and do not need the footer.
//!
//! A *position* counts all rows of the Parquet file, and a *row* number leaves out the skipped ones.
//! Ids are indexed by position, and vectors by row. Only the rows that a [`LakeFile`] excludes can have
//! another number of values, for which the column has *shifts*.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_catalog::DataFile;
use vlake_core::envelope::{Format, read_version};
use vlake_core::{Error, MAX_DIMENSION, Result, SnapshotId};

use crate::attributes::AttributeSizes;
use crate::blocks::BlockChecksums;
use crate::ids::UUID_TEXT_SIZE_BYTES;
use crate::page::{Codec, ColumnType, SnappySegment, ValueType};
use crate::positions::RowPositions;
use crate::{LakeFile, legacy};

const LAYOUT_FORMAT: Format = Format { name: "file layout", magic: *b"VLFL", version: 2 };
/// The fields of version 2, then the [`LakeFile`], then the shifts of the ids and of the vectors.
const LAKE_LAYOUT_FORMAT: Format = Format { version: 3, ..LAYOUT_FORMAT };

/// Ascending by row: from that row on, the index of a row's first value is higher by this number.
pub(crate) type Shifts = Vec<(u32, i64)>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FileLayout {
    pub blocks: BlockChecksums,
    /// The position of the Parquet footer's `FileMetaData`.
    pub footer: Range<u64>,
    pub ids: ColumnLayout,
    pub vectors: ColumnLayout,
    /// For the large chunks of all columns, in file order.
    pub page_maps: Vec<PageMap>,
    pub positions: RowPositions,
    pub attribute_sizes: AttributeSizes,
    #[serde(skip)]
    pub lake_file: Option<Box<LakeFile>>,
}

/// The pages of one column chunk, from its first data page on. It stands in for the offset index,
/// which most writers omit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PageMap {
    pub offset: u64,
    /// The pages from this index on do not refer to the chunk's dictionary.
    pub dictionary_page_end: usize,
    pub pages: Vec<MappedPage>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MappedPage {
    pub size_bytes: u32,
    /// The rows that start in the page.
    pub row_count: u32,
    /// Whether the page starts with the rest of an earlier page's row.
    pub is_continuation: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ColumnLayout {
    pub column_type: ColumnType,
    pub values_per_row: u64,
    pub extents: Vec<Extent>,
    #[serde(skip)]
    pub shifts: Shifts,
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
    /// The int64 ids `start + position * step`, which the file does not store.
    Sequence { start: i64, step: i64 },
    /// A part of a large page of PLAIN numbers that Snappy has compressed.
    Segment { stored: PageRange, segment: SnappySegment },
}

impl ExtentContent {
    /// What a read must decode whole, and its dictionary page.
    pub fn get_pages(&self) -> Option<(&PageRange, Option<&PageRange>)> {
        match self {
            Self::Plain { .. } | Self::Sequence { .. } => None,
            Self::Pages { pages, dictionary } => Some((pages, dictionary.as_ref())),
            Self::Segment { stored, .. } => Some((stored, None)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PageRange {
    pub range: Range<u64>,
    pub codec: Codec,
    /// The memory that the stored and the decoded pages take.
    pub memory_bytes: usize,
}

/// What a replacement needs to tell whether the id of a skipped row was deleted. It follows the fields of a
/// layout of version 2, where other readers ignore it. Hashes are the second half of `hash_id`, and ascend.
#[derive(Serialize, Deserialize)]
pub(crate) struct SkippedIds {
    /// Only the deletes and upserts of later log entries concern these rows, and `deleted_hashes`.
    pub start_snapshot: SnapshotId,
    /// One for each row. `None` stands for any id.
    pub hashes: Option<Vec<u64>>,
    /// The ids of the rows that may be copies of deleted rows that had a vector. `None` stands for any id.
    pub deleted_hashes: Option<Vec<u64>>,
    /// For a registered file without `hashes`: the wrapping sum of the whole hashes, which tells whether another
    /// file has the same skipped ids. It follows the other fields, where earlier releases ignore it.
    #[serde(skip)]
    pub digest: Option<u128>,
}

impl SkippedIds {
    /// Without a record, the rows may have any id, and every delete of the table may concern them.
    pub fn from_file(file: &DataFile) -> Self {
        Self::decode_record(file).unwrap_or_else(Self::with_unknown_ids)
    }

    pub fn with_unknown_ids() -> Self {
        Self { start_snapshot: 0, hashes: None, deleted_hashes: Some(Vec::new()), digest: None }
    }

    /// Returns `None` for a file that an earlier release added.
    pub fn decode_record(file: &DataFile) -> Option<Self> {
        match LAYOUT_FORMAT.decode::<(FileLayout, Self, u128)>(&file.layout) {
            Ok((_, ids, digest)) => Some(Self { digest: Some(digest), ..ids }),
            Err(_) => LAYOUT_FORMAT.decode::<(FileLayout, Self)>(&file.layout).ok().map(|it| it.1),
        }
    }

    /// `file` has no [`LakeFile`].
    pub fn write_to_layout(&self, file: &mut DataFile) -> Result<()> {
        let layout: FileLayout = LAYOUT_FORMAT.decode(&file.layout)?;
        file.layout = match self.digest {
            Some(digest) => LAYOUT_FORMAT.encode(&(layout, self, digest)),
            None => LAYOUT_FORMAT.encode(&(layout, self)),
        };
        Ok(())
    }
}

/// Returns 0 for a damaged layout, which a read of `file` reports.
pub fn measure_footer_size_bytes(file: &DataFile) -> u64 {
    FileLayout::decode(file).map_or(0, |layout| layout.footer.end - layout.footer.start)
}

impl FileLayout {
    pub fn encode(&self) -> Bytes {
        match &self.lake_file {
            None => LAYOUT_FORMAT.encode(self),
            Some(lake_file) => LAKE_LAYOUT_FORMAT.encode(&(
                self,
                lake_file,
                &self.ids.shifts,
                &self.vectors.shifts,
            )),
        }
    }

    pub fn decode(file: &DataFile) -> Result<Self> {
        let layout = if read_version(&file.layout) > Some(LAYOUT_FORMAT.version) {
            let (mut layout, lake_file, id_shifts, vector_shifts): (Self, _, _, _) =
                LAKE_LAYOUT_FORMAT.decode(&file.layout)?;
            (layout.ids.shifts, layout.vectors.shifts) = (id_shifts, vector_shifts);
            Self { lake_file: Some(lake_file), ..layout }
        } else {
            LAYOUT_FORMAT.decode_or_upgrade(&file.layout, legacy::upgrade_layout)?
        };
        let position_count = file.row_count.checked_add(file.skipped_row_count);
        let is_valid = layout.blocks.is_consistent(file.size_bytes)
            && layout.positions.get_skipped_count() == file.skipped_row_count
            && layout.ids.values_per_row == 1
            && layout.vectors.column_type.value_type.is_number()
            && position_count.is_some_and(|count| layout.ids.is_consistent(file, count))
            && layout.vectors.is_consistent(file, file.row_count);
        let create_error = || Error::corrupt("file layout does not match its size or row count");
        is_valid.then_some(layout).ok_or_else(create_error)
    }

    pub fn get_field_names(&self) -> &[(Vec<String>, String)] {
        self.lake_file.as_ref().map_or(&[], |lake_file| &lake_file.field_names)
    }

    /// The memory that a read of the ids and vectors of `rows` takes, before their conversion.
    pub fn estimate_memory_bytes(&self, rows: &Range<u32>) -> usize {
        self.ids.estimate_memory_bytes(&self.positions.locate_range(rows))
            + self.vectors.estimate_memory_bytes(rows)
    }

    /// An upper bound on the text of the ids of `rows`. Zero unless they are strings.
    pub fn estimate_id_size_bytes(&self, rows: &Range<u32>) -> usize {
        match self.ids.column_type.value_type {
            ValueType::String => self.ids.estimate_memory_bytes(&self.positions.locate_range(rows)),
            ValueType::Uuid => rows.len() * UUID_TEXT_SIZE_BYTES,
            _ => 0,
        }
    }
}

impl ColumnLayout {
    /// Whether the extents lie in `file` and hold each value of `row_count` rows once.
    fn is_consistent(&self, file: &DataFile, row_count: u32) -> bool {
        let is_inside = |PageRange { range, memory_bytes, .. }: &PageRange| {
            range.start < range.end && range.end <= file.size_bytes && *memory_bytes < 1 << 48
        };
        let value_end = self.extents.iter().try_fold(0, |start, Extent { values, content }| {
            let is_inside = match content {
                ExtentContent::Plain { offset } => *offset <= file.size_bytes,
                ExtentContent::Sequence { .. } => self.column_type.value_type == ValueType::Int64,
                ExtentContent::Pages { pages, dictionary } => {
                    dictionary.iter().chain([pages]).all(is_inside)
                }
                ExtentContent::Segment { stored, .. } => {
                    is_inside(stored) && self.column_type.value_type.is_number()
                }
            };
            (is_inside && values.start == start && start <= values.end).then_some(values.end)
        });
        (1..=MAX_DIMENSION as u64).contains(&self.values_per_row)
            && self.shifts.is_sorted_by(|left, right| left.0 < right.0)
            && value_end == Some(self.locate_first_value(row_count))
    }

    fn locate_first_value(&self, row: u32) -> u64 {
        let shifts = &self.shifts[..self.shifts.partition_point(|(start, _)| *start <= row)];
        (u64::from(row) * self.values_per_row)
            .saturating_add_signed(shifts.last().map_or(0, |(_, shift)| *shift))
    }

    /// From the first value of `rows` to their last, with those of excluded rows between them.
    pub fn get_values(&self, rows: &Range<u32>) -> Range<u64> {
        let start = self.locate_first_value(rows.start);
        match rows.is_empty() {
            true => start..start,
            false => start..self.locate_first_value(rows.end - 1) + self.values_per_row,
        }
    }

    /// The values of `rows`, as ranges without a value of an excluded row.
    pub fn iterate_values(&self, rows: &Range<u32>) -> impl Iterator<Item = Range<u64>> {
        let Range { mut start, end } = *rows;
        let shifts = &self.shifts[self.shifts.partition_point(|(row, _)| *row <= start)..];
        let ends = shifts.iter().map(|(row, _)| *row).take_while(move |row| *row < end);
        ends.chain([end])
            .map(move |end| self.get_values(&(std::mem::replace(&mut start, end)..end)))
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
            Some((Extent { values, content }, _))
                if content.get_pages().is_some() && self.shifts.is_empty() =>
            {
                (values.end / self.values_per_row) as u32
            }
            _ => row,
        }
    }

    pub fn is_plain(&self, rows: &Range<u32>) -> bool {
        self.find_extents(rows)
            .all(|(extent, _)| matches!(extent.content, ExtentContent::Plain { .. }))
    }

    /// The file offset after the last value.
    pub fn get_end_offset(&self) -> u64 {
        let value_size_bytes = self.column_type.value_type.get_size_bytes().unwrap_or(0) as u64;
        self.extents.last().map_or(0, |Extent { values, content }| match content {
            ExtentContent::Plain { offset } => {
                offset + (values.end - values.start) * value_size_bytes
            }
            _ => content.get_pages().map_or(0, |(pages, _)| pages.range.end),
        })
    }

    pub fn get_max_pages_memory_bytes(&self) -> usize {
        let sizes =
            self.extents.iter().filter_map(|it| Some(it.content.get_pages()?.0.memory_bytes));
        sizes.max().unwrap_or(0)
    }

    /// The memory that a read of `rows` takes, before the conversion of its values.
    pub fn estimate_memory_bytes(&self, rows: &Range<u32>) -> usize {
        let value_size_bytes = self.column_type.value_type.get_size_bytes().unwrap_or(0);
        let mut last_dictionary_offset = None;
        let estimate_extent =
            |(extent, overlap): (&Extent, Range<u64>)| match extent.content.get_pages() {
                None => (overlap.end - overlap.start) as usize * value_size_bytes,
                Some((pages, None)) => pages.memory_bytes,
                Some((pages, Some(dictionary))) => {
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
