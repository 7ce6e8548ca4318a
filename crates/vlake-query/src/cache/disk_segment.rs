//! Lets a scan read single cells and entries of a segment from the disk cache.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use vlake_core::ReadMode;
use vlake_index::{SectionKind, SegmentReader};
use vlake_storage::DiskCache;

use super::loader::Loader;
use super::shard::{FilePart, Shard};

/// A scan that misses the page cache on an I/O thread is repeated on the compute pool. Above this share of
/// misses, that costs more than the handoff of all scans.
const MAX_INLINE_MISS_SHARE: f32 = 0.2;
/// The share is a moving average over about this many scans.
const MISS_WINDOW_SIZE: f32 = 32.0;

/// The share of the recent scans that needed more than the page cache, as the bits of an `f32`.
#[derive(Default)]
pub(crate) struct MissShare(AtomicU32);

impl MissShare {
    fn get_share(&self) -> f32 {
        f32::from_bits(self.0.load(Ordering::Relaxed))
    }

    pub fn allows_inline_scans(&self) -> bool {
        self.get_share() <= MAX_INLINE_MISS_SHARE
    }

    /// Concurrent updates may overwrite each other, which only drops samples.
    pub fn record_scan(&self, has_missed: bool) {
        let share = self.get_share();
        // An unconditional store would move the cache line between cores.
        if has_missed || share > MAX_INLINE_MISS_SHARE / MISS_WINDOW_SIZE {
            let share = share + (f32::from(has_missed) - share) / MISS_WINDOW_SIZE;
            self.0.store(share.to_bits(), Ordering::Relaxed);
        }
    }
}

impl Loader {
    /// Waits for `work`, whose pool jobs may read the disk cache. Returns `None` if a read hangs meanwhile.
    pub async fn run_disk_reads<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match &self.disk {
            Some(disk) => disk.run_until_read_hangs(work).await,
            None => Some(work.await),
        }
    }
}

/// The disk cache as one scan uses it.
pub(crate) struct DiskAccess<'a> {
    disk: &'a DiskCache,
    /// `NonBlocking` on an I/O thread, where a scan succeeds only from the page cache.
    mode: ReadMode,
    /// Whether the scan has needed a blocking read. If `mode` forbids that, it will be repeated on the
    /// compute pool, so its remaining reads are skipped.
    has_missed: Cell<bool>,
}

impl<'a> DiskAccess<'a> {
    pub fn new(disk: &'a DiskCache, mode: ReadMode) -> Self {
        Self { disk, mode, has_missed: Cell::new(false) }
    }

    pub fn has_missed(&self) -> bool {
        self.has_missed.get()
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
        if mode == ReadMode::Blocking {
            access.has_missed.set(true);
        }
        if access.has_missed() && access.mode == ReadMode::NonBlocking || access.disk.is_stalled() {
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

#[test]
fn scans_leave_the_io_threads_only_while_many_miss_the_page_cache() {
    let share = MissShare::default();
    for (miss_interval, expected) in [(10, true), (1, false), (3, false), (20, true)] {
        (1..=200).for_each(|index| share.record_scan(index % miss_interval == 0));
        assert_eq!(share.allows_inline_scans(), expected, "one miss in {miss_interval}");
    }
}
