//! Validates the pages of the id column or the vector column, and records their extents.

use parquet::basic::Encoding;
use roaring::RoaringBitmap;
use vlake_core::Result;

use super::exclusion::{Exclusion, ValueRun};
use super::rows::RowChecker;
use crate::layout::{ColumnLayout, Extent, ExtentContent, PageRange};
use crate::page::{
    ByteReader, Codec, ColumnType, Dictionary, Page, PageHeader, PageKind, split_snappy_values,
};

/// A segment of a page has about this many times the memory of the smallest extent, which makes it two blocks.
const SEGMENT_SIZE_FACTOR: usize = 4;
/// Each extent enlarges the layout, so the pages of 1 MiB that most writers make stay whole.
const MIN_SEGMENT_COUNT: usize = 4;

pub(super) struct ColumnInspector {
    /// `None` if the file has no pages of the column.
    pub leaf_index: Option<usize>,
    pub layout: ColumnLayout,
    /// The sum of the sizes of the PLAIN values.
    pub decoded_size_bytes: u64,
    pub checker: RowChecker,
    exclusion: Option<Exclusion>,
    /// Smaller pages are joined into one extent, which keeps the layout small.
    min_extent_memory_bytes: usize,
    value_count: u64,
    dictionary: Option<PageRange>,
    /// The pages of the last extent, if it is in the current chunk and may grow.
    open_pages: Option<(PageRange, bool)>,
}

impl ColumnInspector {
    pub fn new(
        leaf_index: Option<usize>,
        column_type: ColumnType,
        values_per_row: usize,
        checker: RowChecker,
        excluded_positions: Option<&RoaringBitmap>,
        min_extent_memory_bytes: usize,
    ) -> Self {
        let values_per_row = values_per_row as u64;
        Self {
            leaf_index,
            layout: ColumnLayout {
                column_type,
                values_per_row,
                extents: Vec::new(),
                shifts: Vec::new(),
            },
            decoded_size_bytes: 0,
            checker,
            exclusion: excluded_positions.map(Exclusion::new),
            min_extent_memory_bytes,
            value_count: 0,
            dictionary: None,
            open_pages: None,
        }
    }

    /// `page` has `header`, and is the start of `stored`, which is at `offset` in the file.
    pub fn inspect_page(
        &mut self,
        header: &PageHeader,
        page: &Page,
        (stored, offset): (&[u8], u64),
        codec: Codec,
        dictionary: Option<&Dictionary>,
        max_size_bytes: usize,
    ) -> Result<()> {
        let ColumnType { value_type, .. } = self.layout.column_type;
        let value_count = match &mut self.exclusion {
            _ if !header.has_rows() => 0,
            None => self.checker.check_levels(page, self.value_count)?,
            Some(exclusion) => {
                self.checker.check_included_levels(page, self.value_count, exclusion)?
            }
        };
        let plain = page.decode_values(value_type, value_count, dictionary, max_size_bytes)?;

        let is_compressed = codec != Codec::Uncompressed;
        let is_plain = page.encoding == Encoding::PLAIN;
        let memory_bytes = header.stored_size_bytes
            + if is_compressed { header.decompressed_size_bytes } else { 0 }
            + if is_plain { 0 } else { plain.len() };
        let pages = PageRange {
            range: offset..offset + header.stored_size_bytes as u64,
            codec,
            memory_bytes,
        };
        if value_count == 0 {
            // An extent holds only pages with values.
            self.open_pages = None;
            if header.kind == PageKind::Dictionary {
                self.dictionary = Some(pages);
            }
            return Ok(());
        }
        self.check_values(&plain)?;
        self.decoded_size_bytes += plain.len() as u64;
        if is_plain
            && codec == Codec::Snappy
            && self.add_segments(header, page, stored, offset, plain.len())
        {
            return Ok(());
        }
        let is_addressable = is_plain && !is_compressed && value_type.get_size_bytes().is_some();
        let plain_offset = is_addressable.then(|| pages.range.end - page.values.len() as u64);
        self.add_page(pages, value_count as u64, page.has_dictionary_indexes(), plain_offset);
        Ok(())
    }

    /// Gives a large page an extent for each of its segments, so that a read of one row decompresses only that. The
    /// first `plain_size_bytes` of its values count. Returns false if it stays whole.
    fn add_segments(
        &mut self,
        header: &PageHeader,
        page: &Page,
        stored: &[u8],
        offset: u64,
        plain_size_bytes: usize,
    ) -> bool {
        let segment_size_bytes = SEGMENT_SIZE_FACTOR * self.min_extent_memory_bytes;
        let value_size_bytes = self.layout.column_type.value_type.get_size_bytes();
        let (Some(range), Some(value_size_bytes)) =
            (header.locate_compressed_bytes(), value_size_bytes)
        else {
            return false;
        };
        if plain_size_bytes < MIN_SEGMENT_COUNT * segment_size_bytes
            || plain_size_bytes != page.values.len()
        {
            return false;
        }
        let stream_offset = offset + range.start as u64;
        let segments = split_snappy_values(
            &stored[range],
            plain_size_bytes,
            value_size_bytes,
            segment_size_bytes,
        );
        let Some(segments) = segments.filter(|it| it.len() > 1) else { return false };
        for (range, segment) in segments {
            let memory_bytes = 2 * range.len() + segment.decompressed_size_bytes as usize;
            let range = stream_offset + range.start as u64..stream_offset + range.end as u64;
            let stored = PageRange { range, codec: Codec::Snappy, memory_bytes };
            let start = self.value_count;
            self.value_count += u64::from(segment.plain_size_bytes) / value_size_bytes as u64;
            let content = ExtentContent::Segment { stored, segment };
            self.layout.extents.push(Extent { values: start..self.value_count, content });
        }
        self.open_pages = None;
        true
    }

    /// `plain` has the values of the page whose levels were checked last.
    fn check_values(&mut self, plain: &[u8]) -> Result<()> {
        let value_type = self.layout.column_type.value_type;
        let Some(exclusion) = &mut self.exclusion else {
            return self.checker.check_values(plain, value_type, self.value_count);
        };
        let (mut reader, mut next_index) = (ByteReader(plain), self.value_count);
        for ValueRun { values, unshifted_index } in exclusion.runs.drain(..) {
            value_type.read_values(&mut reader, values.start - next_index)?;
            let plain = value_type.read_values(&mut reader, values.end - values.start)?;
            self.checker.check_values(plain, value_type, unshifted_index)?;
            next_index = values.end;
        }
        Ok(())
    }

    fn add_page(
        &mut self,
        mut pages: PageRange,
        value_count: u64,
        mut uses_dictionary: bool,
        mut plain_offset: Option<u64>,
    ) {
        let mut values = self.value_count..self.value_count + value_count;
        self.value_count = values.end;
        if let Some((open_pages, open_pages_use_dictionary)) = self.open_pages.take()
            && pages.memory_bytes < self.min_extent_memory_bytes
            && let Some(open_extent) = self.layout.extents.pop()
        {
            values.start = open_extent.values.start;
            pages.range.start = open_pages.range.start;
            pages.memory_bytes += open_pages.memory_bytes;
            uses_dictionary |= open_pages_use_dictionary;
            plain_offset = None;
        }
        if pages.memory_bytes < self.min_extent_memory_bytes {
            self.open_pages = Some((pages.clone(), uses_dictionary));
        }
        let dictionary = self.dictionary.as_ref().filter(|_| uses_dictionary);
        let content = match plain_offset {
            Some(offset) => ExtentContent::Plain { offset },
            None => ExtentContent::Pages { pages, dictionary: dictionary.cloned() },
        };
        self.layout.extents.push(Extent { values, content });
    }

    pub fn finish_chunk(&mut self) -> Result<()> {
        (self.dictionary, self.open_pages) = (None, None);
        let value_count = self.value_count;
        let value_count =
            self.exclusion.as_ref().map_or(value_count, |it| it.remove_shift(value_count));
        self.checker.check_chunk_end(value_count)
    }

    /// `row_count` is the number of positions for ids, and of rows for vectors.
    pub fn finish(mut self, row_count: u32) -> ColumnLayout {
        if let Some(mut exclusion) = self.exclusion {
            exclusion.start_row(row_count);
            self.layout.column_type.has_nulls |= exclusion.shift < 0;
            self.layout.shifts = exclusion.shifts;
        }
        self.layout
    }
}
