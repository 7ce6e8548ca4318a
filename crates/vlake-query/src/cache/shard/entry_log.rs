//! The entries of a shard's overlays, in the order in which this node loaded them.
//!
//! They take 5 to 30 times the space of their scan codes, and a search refines few of them. So the
//! log is divided into pages, which stay in memory only while it has room, and are also in the disk
//! cache. The layout is the node's own, so neither a new delta nor a merge changes a page.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use vlake_core::{Error, ErrorKind, ReadMode, Result};
use vlake_index::{Entry, EntryReader};
use vlake_storage::{CacheKey, DiskCache};
use xxhash_rust::xxh3::xxh3_64;

use crate::cache::ObjectKey;

/// A page is full at one part in this many of the log's size. That bounds both the number of files
/// and the share of the open page, which is always in memory.
const PAGE_SIZE_DIVISOR: usize = 128;
/// A smaller file takes as much of the disk, and as long to create.
const MIN_PAGE_SIZE_BYTES: usize = 4 << 10;

/// Pages for the disk cache.
pub(super) type FullPages = Vec<(CacheKey, Bytes)>;

/// What all versions of a log have in common.
#[derive(Clone)]
pub(super) struct LogSettings {
    /// Pages are cached as parts of the base run, and so are removed with it.
    pub base: ObjectKey,
    pub disk: Option<DiskCache>,
    /// Of the entries' codes.
    pub dimension: usize,
    pub max_page_bytes: usize,
}

/// A clone shares the full pages.
#[derive(Clone)]
pub(crate) struct EntryLog {
    settings: Arc<LogSettings>,
    pages: Arc<Vec<Page>>,
    /// The `extent.end` of each page. A binary search of `pages` would miss the processor's cache at each step.
    page_ends: Arc<Vec<u32>>,
    /// The size of `pages`, in memory or not.
    page_bytes: u64,
    is_in_memory: bool,
    open_page: Arc<OpenPage>,
    /// By number. Only the copy of one search has any.
    restored: BTreeMap<u32, Arc<Vec<u8>>>,
}

#[derive(Clone)]
struct Page {
    extent: Extent,
    /// Derived from the content: another process may have cached other pages for the same base run.
    key: CacheKey,
    bytes: Option<Bytes>,
}

#[derive(Clone, Default)]
struct OpenPage {
    extent: Extent,
    bytes: Vec<u8>,
}

/// The numbers of a page's entries.
#[derive(Clone, Copy, Default)]
struct Extent {
    start: u32,
    end: u32,
    /// Of the largest entry. One read of this length finds any of them.
    max_length: u32,
}

impl Extent {
    #[inline]
    fn locate_entry(self, number: u32, unit_bytes: usize) -> Range<usize> {
        let start = (number - self.start) as usize * unit_bytes;
        start..start + self.max_length.min(self.end - number) as usize * unit_bytes
    }
}

impl EntryLog {
    pub(super) fn new(settings: LogSettings) -> Self {
        let (settings, (pages, page_ends, open_page, restored)) =
            (Arc::new(settings), Default::default());
        Self { settings, pages, page_ends, page_bytes: 0, is_in_memory: true, open_page, restored }
    }

    pub(super) fn create_empty(&self) -> Self {
        Self::new(LogSettings::clone(&self.settings))
    }

    pub(super) fn get_disk(&self) -> Option<&DiskCache> {
        self.settings.disk.as_ref()
    }

    /// Returns the numbers of `entries`, and the pages that they have filled.
    pub(super) fn extend(&mut self, entries: &[Entry<'_>]) -> Result<(Vec<u32>, FullPages)> {
        let (mut numbers, mut full_pages) = (Vec::with_capacity(entries.len()), Vec::new());
        let (unit_bytes, max_page_bytes) = (self.get_unit_bytes(), self.settings.max_page_bytes);
        for entry in entries {
            let OpenPage { extent, bytes } = Arc::make_mut(&mut self.open_page);
            entry.write(bytes);
            bytes.resize(bytes.len().next_multiple_of(unit_bytes), 0);
            let end =
                extent.start.checked_add((bytes.len() / unit_bytes) as u32).ok_or_else(|| {
                    let (path, limit) = (&self.settings.base.path, (unit_bytes as u64) << 32);
                    Error::new(
                        ErrorKind::TooLarge,
                        format!("deltas after {path:?} exceed {limit} bytes"),
                    )
                })?;
            numbers.push(extent.end);
            (extent.max_length, extent.end) = (extent.max_length.max(end - extent.end), end);
            let page_size_bytes = (self.page_bytes as usize / PAGE_SIZE_DIVISOR)
                .max(2 * max_page_bytes / PAGE_SIZE_DIVISOR)
                .max(MIN_PAGE_SIZE_BYTES)
                .min(max_page_bytes);
            if bytes.len() >= page_size_bytes {
                full_pages.push(self.close_page());
            }
        }
        if let Some(page) = Arc::get_mut(&mut self.open_page) {
            page.bytes.shrink_to_fit();
        }
        Ok((numbers, full_pages))
    }

    /// Supplies an entry whose page is neither in memory nor in the disk cache.
    pub(super) fn restore_entry(&mut self, number: u32, bytes: Arc<Vec<u8>>) {
        self.restored.insert(number, bytes);
    }

    /// Frees the full pages, and keeps no later ones.
    pub(super) fn release_pages(&mut self) {
        if std::mem::take(&mut self.is_in_memory) {
            Arc::make_mut(&mut self.pages).iter_mut().for_each(|page| page.bytes = None);
        }
    }

    pub fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    pub fn is_on_disk(&self) -> bool {
        !self.is_in_memory && self.settings.disk.is_some()
    }

    /// The memory that [`Self::release_pages`] frees, or has freed.
    pub fn get_page_bytes(&self) -> u64 {
        self.page_bytes
    }

    /// The memory that remains after that.
    pub(super) fn get_fixed_bytes(&self) -> u64 {
        (self.pages.len() * (size_of::<Page>() + size_of::<u32>()) + self.open_page.bytes.len())
            as u64
    }

    /// An entry's number is its offset in the log in this unit, which suffices for 100 million entries.
    #[inline]
    fn get_unit_bytes(&self) -> usize {
        self.settings.dimension / 8 + 1
    }

    fn close_page(&mut self) -> (CacheKey, Bytes) {
        let (extent, bytes) =
            (self.open_page.extent, Bytes::copy_from_slice(&self.open_page.bytes));
        let ObjectKey { table_uuid, path } = &self.settings.base;
        let key = CacheKey::new(*table_uuid, path, xxh3_64(&bytes));
        self.page_bytes += bytes.len() as u64;
        let page = Page { extent, key, bytes: self.is_in_memory.then(|| bytes.clone()) };
        Arc::make_mut(&mut self.pages).push(page);
        Arc::make_mut(&mut self.page_ends).push(extent.end);
        let extent = Extent { start: extent.end, end: extent.end, max_length: 0 };
        self.open_page = Arc::new(OpenPage { extent, bytes: Vec::new() });
        (key, bytes)
    }

    /// Returns bytes that start with the entry if they are in memory, and else their page and range.
    #[inline]
    fn locate_entry(&self, number: u32) -> Result<&[u8], (&CacheKey, Range<usize>)> {
        let OpenPage { extent, bytes } = &*self.open_page;
        if number >= extent.start {
            return Ok(&bytes[extent.locate_entry(number, self.get_unit_bytes())]);
        }
        let page = &self.pages[self.page_ends.partition_point(|&end| end <= number)];
        let range = page.extent.locate_entry(number, self.get_unit_bytes());
        match &page.bytes {
            Some(bytes) => Ok(&bytes[range]),
            None => self.restored.get(&number).map(|bytes| &bytes[..]).ok_or((&page.key, range)),
        }
    }
}

impl EntryReader for EntryLog {
    fn read_entry<'a>(
        &'a self,
        number: u32,
        mode: ReadMode,
        buffer: &'a mut Vec<u8>,
    ) -> Option<Entry<'a>> {
        let bytes = match self.locate_entry(number) {
            Ok(bytes) => bytes,
            Err((key, range)) => {
                buffer.clear();
                let reader = self.settings.disk.as_ref()?.open_reader(key, mode)?;
                reader.read_ranges(&[range], mode, buffer).then_some(&buffer[..])?
            }
        };
        Some(Entry::parse(bytes, self.settings.dimension)?.0)
    }

    fn prefetch_entry(&self, number: u32) {
        if self.is_in_memory
            && let Ok(bytes) = self.locate_entry(number)
        {
            Entry::prefetch(bytes);
        }
    }
}
