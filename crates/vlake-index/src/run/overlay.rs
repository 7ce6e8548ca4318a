//! The searchable form of one cluster's delta entries.

use std::sync::Arc;

use vlake_core::FileId;
use vlake_vector::BLOCK_ROW_COUNT;

use super::cells::CellEncoder;
use crate::{Entries, Entry, Model};

/// One cluster's entries of the delta runs after a base run, scanned as one cell around the
/// cluster's centroid. It only grows, and a clone shares the entries.
#[derive(Clone, Default)]
#[repr(C)]
pub struct Overlay {
    pub(crate) blocks: Vec<u8>,
    /// Spares the usual search a cache miss in `file_ids`.
    last_file_id: FileId,
    file_ids: Vec<FileId>,
    /// The entries of each block.
    chunks: Vec<Arc<Entries>>,
}

impl Overlay {
    /// Entries must come in (file_id, row) order.
    pub fn push(&mut self, model: &Model, entry: Entry<'_>) {
        assert!(self.last_file_id <= entry.file_id, "entries must be sorted by file_id");
        let mut encoder = CellEncoder::new(model, entry.cluster);
        let mut coordinates = vec![0.0; encoder.codec.get_dimension()];
        let outside_squared_norm = encoder.project_entry(&entry, &mut coordinates);
        let row = self.file_ids.len();
        encoder.push_row(&mut self.blocks, row, &coordinates, outside_squared_norm);
        self.file_ids.push(entry.file_id);
        self.last_file_id = entry.file_id;
        if row.is_multiple_of(BLOCK_ROW_COUNT) {
            self.chunks.push(Arc::default());
        }
        Arc::make_mut(&mut self.chunks[row / BLOCK_ROW_COUNT]).push(entry);
    }

    pub fn get_size_bytes(&self) -> usize {
        let entry_size_bytes: usize = self.chunks.iter().map(|chunk| chunk.get_size_bytes()).sum();
        self.blocks.len() + size_of_val(self.file_ids.as_slice()) + entry_size_bytes
    }

    /// The number of entries in files below `covered_end`.
    pub(crate) fn count_covered(&self, covered_end: FileId) -> usize {
        if self.last_file_id < covered_end {
            return self.file_ids.len();
        }
        self.file_ids.partition_point(|&file_id| file_id < covered_end)
    }

    pub(crate) fn get(&self, row: usize) -> Entry<'_> {
        self.chunks[row / BLOCK_ROW_COUNT].get(row % BLOCK_ROW_COUNT)
    }
}
