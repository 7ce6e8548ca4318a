//! Lets a scan read single cells and entries of a segment from the disk cache.

use std::cell::Cell;
use std::ops::Range;

use vlake_core::ReadMode;
use vlake_index::{SectionKind, SegmentReader};
use vlake_storage::DiskCache;

use super::shard::{FilePart, Shard};

/// The disk cache as one scan uses it.
pub(crate) struct DiskAccess<'a> {
    disk: &'a DiskCache,
    /// `NonBlocking` on an I/O thread, where a scan succeeds only from the page cache.
    mode: ReadMode,
    /// Whether the scan needed a blocking read that `mode` forbids. It will be repeated on the
    /// compute pool, so its remaining reads are skipped.
    is_abandoned: Cell<bool>,
}

impl<'a> DiskAccess<'a> {
    pub fn new(disk: &'a DiskCache, mode: ReadMode) -> Self {
        Self { disk, mode, is_abandoned: Cell::new(false) }
    }
}

pub(crate) struct DiskSegment<'a> {
    pub access: &'a DiskAccess<'a>,
    pub shard: &'a Shard,
    pub segment_index: usize,
}

impl SegmentReader for DiskSegment<'_> {
    fn read_ranges(
        &self,
        section: SectionKind,
        ranges: &[Range<usize>],
        mode: ReadMode,
        output: &mut Vec<u8>,
    ) -> bool {
        let access = self.access;
        if (mode, access.mode) == (ReadMode::Blocking, ReadMode::NonBlocking) {
            access.is_abandoned.set(true);
        }
        if access.is_abandoned.get() || access.disk.is_stalled() {
            return false;
        }
        let FilePart { key, range: part } = self.shard.locate_section(self.segment_index, section);
        if ranges.last().is_some_and(|range| range.end > part.len()) {
            return false;
        }
        let Some(reader) = access.disk.open_reader(&key, access.mode) else {
            let key = self.shard.format_section_key(self.segment_index, section);
            let reader = access.disk.open_reader(&key, access.mode);
            return reader.is_some_and(|reader| reader.read_ranges(ranges, mode, output));
        };
        let shift_range = |range: &Range<usize>| part.start + range.start..part.start + range.end;
        match ranges {
            [range] => reader.read_ranges(&[shift_range(range)], mode, output),
            _ => reader.read_ranges(&Vec::from_iter(ranges.iter().map(shift_range)), mode, output),
        }
    }
}
