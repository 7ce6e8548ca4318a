//! The searchable form of one cluster's delta entries.

use vlake_core::{FileId, ReadMode};
use vlake_vector::prefetch_line;

use super::cells::CellEncoder;
use crate::{Entries, Entry, Model};

/// The scan codes of one cluster's rows in the delta runs after a base run, scanned as one cell around
/// the cluster's centroid. It only grows. The rows' entries are in an [`EntryReader`].
#[derive(Clone, Default)]
#[repr(C, align(64))]
pub struct Overlay {
    pub(crate) blocks: Vec<u8>,
    rows: Vec<Row>,
    /// The last row's file, so that the usual search reads one cache line.
    last_file_id: FileId,
}

#[derive(Clone, Copy)]
struct Row {
    file_id: FileId,
    entry_number: u32,
}

/// Holds the entries of overlays, under numbers of its own choice.
pub trait EntryReader {
    /// Returns `None` if the entry is not available. One that is not in RAM is read into `buffer`.
    fn read_entry<'a>(
        &'a self,
        number: u32,
        mode: ReadMode,
        buffer: &'a mut Vec<u8>,
    ) -> Option<Entry<'a>>;

    /// Starts to load the entry into the processor's cache.
    fn prefetch_entry(&self, number: u32);
}

/// An entry's number is its index.
impl EntryReader for Entries {
    fn read_entry<'a>(&'a self, number: u32, _: ReadMode, _: &'a mut Vec<u8>) -> Option<Entry<'a>> {
        Some(self.get(number as usize))
    }

    fn prefetch_entry(&self, number: u32) {
        self.prefetch(number as usize);
    }
}

impl Overlay {
    /// `entries` are of one cluster, and serve as the overlay's [`EntryReader`].
    pub fn from_entries(model: &Model, entries: &Entries) -> Self {
        let mut overlay = Self::default();
        overlay.extend(model, (0..).zip(entries.iter()));
        overlay
    }

    /// Adds entries of the overlay's cluster with their numbers, in (file_id, row) order.
    pub fn extend<'a>(&mut self, model: &Model, entries: impl Iterator<Item = (u32, Entry<'a>)>) {
        let mut entries = entries.peekable();
        let Some((_, first)) = entries.peek() else { return };
        let mut encoder = CellEncoder::new(model, first.cluster);
        for (entry_number, entry) in entries {
            let (file_id, row) = (entry.file_id, self.rows.len());
            assert!(self.last_file_id <= file_id, "entries must be sorted by file_id");
            encoder.push_entry(&mut self.blocks, row, &entry);
            self.rows.push(Row { file_id, entry_number });
            self.last_file_id = file_id;
        }
        self.blocks.shrink_to_fit();
        self.rows.shrink_to_fit();
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + self.blocks.len() + size_of_val(&*self.rows)
    }

    /// The number of rows in the files below `file_id_end`.
    #[inline]
    pub fn count_rows(&self, file_id_end: FileId) -> usize {
        if self.last_file_id < file_id_end {
            return self.rows.len();
        }
        self.rows.partition_point(|row| row.file_id < file_id_end)
    }

    pub fn get_file_id(&self, row: usize) -> FileId {
        self.rows[row].file_id
    }

    #[inline]
    pub(crate) fn prefetch_entry_number(&self, row: usize) {
        prefetch_line(&self.rows[row]);
    }

    #[inline]
    pub fn get_entry_number(&self, row: usize) -> u32 {
        self.rows[row].entry_number
    }
}
