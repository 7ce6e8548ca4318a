//! The searchable form of one cluster's delta entries.

use std::sync::Arc;

use vlake_core::FileId;
use vlake_vector::BLOCK_ROW_COUNT;

use super::cells::CellEncoder;
use crate::{Entries, Entry, Model};

/// One cluster's entries of the delta runs after a base run, scanned as one cell around the
/// cluster's centroid. It only grows, and a clone shares the entries.
#[derive(Clone, Default)]
#[repr(C, align(64))]
pub struct Overlay {
    pub(crate) blocks: Vec<u8>,
    /// The last of `prefixes`, so that the usual search reads one cache line of the overlay.
    last_prefix: Prefix,
    /// One for each entry.
    prefixes: Vec<Prefix>,
    /// The entries of each block.
    chunks: Vec<Arc<Entries>>,
}

/// Describes the entries up to one of them, because those of later files must not affect a search.
#[derive(Clone, Copy, Default)]
struct Prefix {
    last_file_id: FileId,
    /// The largest share of an entry's squared residual that lies outside the scan space.
    max_outside_share: f32,
}

impl Overlay {
    /// Entries must come in (file_id, row) order.
    pub fn push(&mut self, model: &Model, entry: Entry<'_>) {
        let Prefix { last_file_id, max_outside_share } = self.last_prefix;
        assert!(last_file_id <= entry.file_id, "entries must be sorted by file_id");
        let mut encoder = CellEncoder::new(model, entry.cluster);
        let mut coordinates = vec![0.0; encoder.codec.get_dimension()];
        let outside_squared_norm = encoder.project_entry(&entry, &mut coordinates);
        let row = self.prefixes.len();
        let squared_norm =
            encoder.push_row(&mut self.blocks, row, &coordinates, outside_squared_norm);
        let outside_share = outside_squared_norm / squared_norm.max(f32::MIN_POSITIVE);
        self.last_prefix = Prefix {
            last_file_id: entry.file_id,
            max_outside_share: max_outside_share.max(outside_share),
        };
        self.prefixes.push(self.last_prefix);
        if row.is_multiple_of(BLOCK_ROW_COUNT) {
            self.chunks.push(Arc::default());
        }
        Arc::make_mut(&mut self.chunks[row / BLOCK_ROW_COUNT]).push(entry);
    }

    pub fn get_size_bytes(&self) -> usize {
        let entry_size_bytes: usize = self.chunks.iter().map(|chunk| chunk.get_size_bytes()).sum();
        self.blocks.len() + size_of_val(self.prefixes.as_slice()) + entry_size_bytes
    }

    /// Returns the number of entries in files below `covered_end`, and the largest share of the
    /// squared residual that one of them has outside the scan space.
    #[inline]
    pub(crate) fn measure_covered(&self, covered_end: FileId) -> (usize, f32) {
        if self.last_prefix.last_file_id < covered_end {
            return (self.prefixes.len(), self.last_prefix.max_outside_share);
        }
        let count = self.prefixes.partition_point(|prefix| prefix.last_file_id < covered_end);
        (count, self.prefixes[..count].last().map_or(0.0, |prefix| prefix.max_outside_share))
    }

    /// Returns the list that holds the entry of `row`, and its index there.
    #[inline]
    pub(crate) fn get_chunk(&self, row: usize) -> (&Entries, usize) {
        (&self.chunks[row / BLOCK_ROW_COUNT], row % BLOCK_ROW_COUNT)
    }

    pub(crate) fn get(&self, row: usize) -> Entry<'_> {
        let (entries, index) = self.get_chunk(row);
        entries.get(index)
    }
}
