//! The refine section of a segment: its entries in cell order, each readable by itself.
//!
//! ```text
//! | header, code | header, code | ... | fine codes of near-duplicate rows | string ids | zeros |
//! ```

use std::mem::size_of;
use std::ops::Range;

use bytemuck::cast_slice;
use bytes::Bytes;
use vlake_core::envelope::Format;
use vlake_core::{Error, ReadMode, Result};

use super::entry::Header;
use super::seal_section;
use crate::{ClusterId, Entry, Model, SectionKind, SegmentInfo, SegmentReader};

const FORMAT: Format = Format { name: "refine section", magic: *b"VLRF", version: 1 };

/// What is needed to locate an entry in a refine section.
#[derive(Clone, Copy)]
pub(crate) struct RefineLayout {
    pub cluster: ClusterId,
    pub row_count: u32,
    pub dimension: u32,
}

/// Verified bytes, not copied.
#[derive(Clone)]
#[repr(align(64))]
pub struct RefineSection {
    bytes: Bytes,
    layout: RefineLayout,
}

impl RefineLayout {
    #[inline]
    fn locate_record(&self, row: usize) -> Range<usize> {
        let size = size_of::<Header>() + self.dimension as usize;
        row * size..(row + 1) * size
    }

    /// The ranges of the fine code and of the string id; empty if the entry has none.
    #[inline]
    fn locate_extras(&self, header: &Header) -> [Range<usize>; 2] {
        let (records_end, dimension) =
            (self.locate_record(self.row_count as usize).start, self.dimension as usize);
        let locate_fine =
            |index| records_end + index * dimension..records_end + (index + 1) * dimension;
        let (string_start, string_length) = header.get_string_span();
        [
            header.get_fine_index().map_or(0..0, locate_fine),
            string_start..string_start + string_length,
        ]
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
        let [fine_range, string_range] = self.locate_extras(&header);
        let fine_end = append(buffer, fine_range)?;
        append(buffer, string_range)?;
        let code = &buffer[size_of::<Header>()..record_end];
        header
            .create_entry(self.cluster, [code, &buffer[record_end..fine_end], &buffer[fine_end..]])
    }
}

impl RefineSection {
    pub(super) fn encode(entries: &[Entry<'_>]) -> Bytes {
        let get_size = |entry: &Entry<'_>| {
            size_of::<Header>() + entry.residual.code.len() + entry.fine_code.len()
        };
        let mut string_offset: usize = entries.iter().map(get_size).sum();
        let mut payload = Vec::with_capacity(string_offset + 128);
        let mut fine_count = 0;
        for entry in entries {
            let has_fine_code = u16::from(!entry.fine_code.is_empty());
            fine_count += has_fine_code;
            payload.extend_from_slice(bytemuck::bytes_of(&Header::new(
                entry,
                has_fine_code * fine_count,
                string_offset,
            )));
            payload.extend_from_slice(cast_slice(entry.residual.code));
            string_offset += entry.get_string_bytes().len();
        }
        entries.iter().for_each(|entry| payload.extend_from_slice(cast_slice(entry.fine_code)));
        entries.iter().for_each(|entry| payload.extend_from_slice(entry.get_string_bytes()));
        seal_section(&FORMAT, payload, &[])
    }

    pub fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        FORMAT.open(&bytes)?;
        let dimension = model.transform.get_point_dimension() as u32;
        let section = Self {
            bytes,
            layout: RefineLayout { cluster: info.cluster, row_count: info.row_count, dimension },
        };
        if (0..info.row_count as usize).any(|row| section.get(row).is_none()) {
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
            .map(|row| self.get(row).expect("`open` validated each entry"))
    }

    #[inline]
    pub(crate) fn get_record_bytes(&self, row: usize) -> Option<&[u8]> {
        self.bytes.get(self.layout.locate_record(row))
    }

    #[inline]
    pub(crate) fn get(&self, row: usize) -> Option<Entry<'_>> {
        let (header, code) = Header::split(self.get_record_bytes(row)?)?;
        let [fine_range, string_range] = self.layout.locate_extras(header);
        header.create_entry(
            self.layout.cluster,
            [code, self.bytes.get(fine_range)?, self.bytes.get(string_range)?],
        )
    }
}
