//! Lets a scan read single cells and entries of a segment from the disk cache.

use std::cell::Cell;
use std::ops::Range;

use vlake_core::ReadMode;
use vlake_index::{SectionKind, SegmentInfo, SegmentReader};
use vlake_storage::DiskCache;

use super::loader::format_disk_key;
use super::shard::Shard;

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
        let SegmentInfo { scan, refine, .. } =
            &self.shard.directory.get_segments()[self.segment_index];
        let range = match section {
            SectionKind::Scan => scan,
            SectionKind::Refine => refine,
        };
        let reader = access.disk.open_reader(&format_disk_key(&self.shard.key, range), access.mode);
        reader.is_some_and(|reader| reader.read_ranges(ranges, mode, output))
    }
}
