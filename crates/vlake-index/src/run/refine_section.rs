//! The refine section of a segment: its entries in cell order, each readable by itself.
//!
//! ```text
//! record  = | header | code | short code, if the model has them |
//! section = | record | record | ... | fine codes or vectors of some rows | string ids | attributes | zeros |
//! attributes, if a row has any = | offset of each row's values, then of their end: u32 | values |
//! ```

use std::mem::size_of;
use std::ops::Range;

use bytemuck::cast_slice;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, ReadMode, Result};

use super::entry::Header;
use super::{DetailKind, seal_section};
use crate::{ClusterId, Entry, Model, SectionKind, SegmentInfo, SegmentReader};

const FORMAT: Format = Format { name: "refine section", magic: *b"VLRF", version: 2 };

/// What is needed to locate an entry in a refine section.
#[derive(Clone, Copy)]
pub(crate) struct RefineLayout {
    cluster: ClusterId,
    row_count: u32,
    dimension: u32,
    /// The detail in each record, which counts unless the row has a long one.
    record_kind: DetailKind,
    /// The details that follow the records.
    long_kind: DetailKind,
}

/// Verified bytes, not copied.
#[derive(Clone)]
#[repr(align(64))]
pub struct RefineSection {
    bytes: Bytes,
    layout: RefineLayout,
    attribute_table: AttributeTable,
}

/// The offset in a refine section of the offsets of its rows' attribute values; 0 if no row has any.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AttributeTable(u32);

impl AttributeTable {
    /// Returns the byte range of the values of `row`. `read_offsets` returns a range of the section.
    fn locate_values(
        self,
        row: usize,
        read_offsets: impl FnOnce(Range<usize>) -> Option<[u8; 8]>,
    ) -> Option<Range<usize>> {
        if self.0 == 0 {
            return Some(0..0);
        }
        let start = self.0 as usize + row * size_of::<u32>();
        let offsets = u64::from_le_bytes(read_offsets(start..start + 2 * size_of::<u32>())?);
        Some(offsets as u32 as usize..(offsets >> 32) as usize)
    }

    /// Reads the attribute values of one row of a section that is not in RAM.
    pub(crate) fn read_values(
        self,
        row: usize,
        reader: &dyn SegmentReader,
        mode: ReadMode,
    ) -> Option<Vec<u8>> {
        let read = |range: Range<usize>| {
            let mut bytes = Vec::new();
            (range.is_empty()
                || reader.read_ranges(SectionKind::Refine, &[range], mode, &mut bytes))
            .then_some(bytes)
        };
        read(self.locate_values(row, |range| read(range)?.try_into().ok())?)
    }
}

impl RefineLayout {
    pub fn new(model: &Model, cluster: ClusterId, row_count: u32) -> Self {
        let dimension = model.transform.get_point_dimension() as u32;
        let (record_kind, long_kind) = (model.get_record_kind(), model.get_detail_kind(cluster));
        Self { cluster, row_count, dimension, record_kind, long_kind }
    }

    #[inline]
    fn locate_record(&self, row: usize) -> Range<usize> {
        let dimension = self.dimension as usize;
        let size = size_of::<Header>() + dimension + self.record_kind.get_size_bytes(dimension);
        row * size..(row + 1) * size
    }

    /// The ranges of the long detail and of the string id; empty if the entry has none.
    #[inline]
    fn locate_extras(&self, header: &Header) -> [Range<usize>; 2] {
        let detail_range = match usize::from(header.get_detail_number()) {
            0 => 0..0,
            number => {
                let size = self.long_kind.get_size_bytes(self.dimension as usize);
                let end = self.locate_record(self.row_count as usize).start + number * size;
                end - size..end
            }
        };
        let (string_start, string_length) = header.get_string_span();
        [detail_range, string_start..string_start + string_length]
    }

    #[inline(always)]
    fn create_entry<'a>(&self, [record, long_detail, string]: [&'a [u8]; 3]) -> Option<Entry<'a>> {
        let (header, codes) = Header::split(record)?;
        let (code, record_detail) = codes.split_at(self.dimension as usize);
        let detail = match long_detail {
            [] => self.record_kind.create_detail(record_detail),
            _ => self.long_kind.create_detail(long_detail),
        };
        header.create_entry(self.cluster, code, detail, string)
    }

    /// Reads one entry of a section that is not in RAM into `buffer`.
    pub fn read_entry<'a>(
        &self,
        row: usize,
        reader: &dyn SegmentReader,
        mode: ReadMode,
        buffer: &'a mut Vec<u8>,
    ) -> Option<Entry<'a>> {
        let append = |buffer: &mut Vec<u8>, range: Range<usize>| {
            (range.is_empty() || reader.read_ranges(SectionKind::Refine, &[range], mode, buffer))
                .then_some(buffer.len())
        };
        buffer.clear();
        let record_end = append(buffer, self.locate_record(row))?;
        let header = *Header::split(buffer)?.0;
        let [detail_range, string_range] = self.locate_extras(&header);
        let detail_end = append(buffer, detail_range)?;
        append(buffer, string_range)?;
        let record = &buffer[..record_end];
        self.create_entry([record, &buffer[record_end..detail_end], &buffer[detail_end..]])
    }
}

impl RefineSection {
    /// Each of `rows` is an entry, and whether to keep its fine code or vector.
    pub(super) fn encode<'a>(
        layout: RefineLayout,
        rows: impl Iterator<Item = (Entry<'a>, bool)> + Clone,
    ) -> (Bytes, AttributeTable) {
        let get_long_detail = |(entry, keeps_detail): (Entry<'a>, bool)| {
            let (kind, bytes) = entry.detail.split();
            (keeps_detail && kind == layout.long_kind).then_some(bytes)
        };
        let long_details = rows.clone().filter_map(get_long_detail);
        let mut string_offset = layout.locate_record(layout.row_count as usize).start
            + long_details.clone().map(<[u8]>::len).sum::<usize>();
        let mut payload = Vec::with_capacity(string_offset + 128);
        let mut detail_count = 0;
        for row @ (entry, _) in rows.clone() {
            let has_long_detail = u16::from(get_long_detail(row).is_some());
            detail_count += has_long_detail;
            let header = Header::new(&entry, has_long_detail * detail_count, string_offset);
            payload.extend_from_slice(bytemuck::bytes_of(&header));
            payload.extend_from_slice(cast_slice(entry.residual.code));
            if layout.record_kind == DetailKind::Short {
                entry.detail.write_short_code(layout.dimension as usize, &mut payload);
            }
            string_offset += entry.get_string_bytes().len();
        }
        long_details.for_each(|detail| payload.extend_from_slice(detail));
        rows.clone().for_each(|(entry, _)| payload.extend_from_slice(entry.get_string_bytes()));
        let attributes = rows.map(|(entry, _)| entry.attributes);
        let mut table = AttributeTable::default();
        if attributes.clone().any(|values| !values.is_empty()) {
            table = AttributeTable(payload.len() as u32);
            let mut offset = table.0 + (layout.row_count + 1) * size_of::<u32>() as u32;
            for size_bytes in attributes.clone().map(<[u8]>::len).chain([0]) {
                payload.extend_from_slice(&offset.to_le_bytes());
                offset += size_bytes as u32;
            }
            attributes.for_each(|values| payload.extend_from_slice(values));
        }
        (seal_section(&FORMAT, payload, &[]), table)
    }

    /// A section of version 1 is one of version 2 whose model has neither short codes nor vectors.
    pub fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        FORMAT.open_any_version(&bytes)?;
        let layout = RefineLayout::new(model, info.cluster, info.row_count);
        let section = Self { bytes, layout, attribute_table: info.attribute_table };
        if (0..info.row_count as usize).any(|row| section.get_with_attributes(row).is_none()) {
            return Err(Error::corrupt(format!(
                "refine section does not match cluster {}",
                info.cluster
            )));
        }
        Ok(section)
    }

    /// The segment's entries, for a fold.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Entry<'_>> {
        (0..self.layout.row_count as usize)
            .map(|row| self.get_with_attributes(row).expect("`open` validated each entry"))
    }

    pub(crate) fn get_with_attributes(&self, row: usize) -> Option<Entry<'_>> {
        let read_offsets = |range| self.bytes.get(range).and_then(<[u8]>::first_chunk).copied();
        let attributes = self.bytes.get(self.attribute_table.locate_values(row, read_offsets)?)?;
        Some(Entry { attributes, ..self.get(row)? })
    }

    #[inline]
    pub(crate) fn get_record_bytes(&self, row: usize) -> Option<&[u8]> {
        self.bytes.get(self.layout.locate_record(row))
    }

    #[inline(always)]
    pub(crate) fn get(&self, row: usize) -> Option<Entry<'_>> {
        let record = self.get_record_bytes(row)?;
        let [detail_range, string_range] = self.layout.locate_extras(Header::split(record)?.0);
        let (long_detail, string) = (self.bytes.get(detail_range)?, self.bytes.get(string_range)?);
        self.layout.create_entry([record, long_detail, string])
    }
}
