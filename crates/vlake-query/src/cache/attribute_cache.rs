//! Decoded attributes and ids of data files, for the calls that select or return rows without a search.
//!
//! The index orders its attributes by cluster, and so cannot tell the value at a position of a file. This cache holds
//! each attribute of a *piece* of a file as one item of the section cache. See journal/row-changes.md.

use std::ops::Range;
use std::sync::Arc;

use vlake_catalog::{DataFile, Snapshot, Table};
use vlake_core::{FileId, Result};
use vlake_filter::{Attribute, AttributeBatch, Column, ID_ATTRIBUTE};
use vlake_table::Reader;

use super::memory_cache::Key;
use super::{Item, Loader, ObjectKey};

const PIECE_ROW_COUNT: u32 = 1 << 15;
/// Bounds the memory of a piece. The callers have also reserved this much for each row that they return.
const MAX_ROW_SIZE_BYTES: usize = 512;
/// The attributes that one call needs of a whole table may take this fraction of the section cache. A pass over
/// larger ones would evict them before their next use, and parts of the index with them.
const CAPACITY_DIVISOR: u64 = 4;

/// The part of the cache that one snapshot sees. Cheap to clone. An attribute may also be the id.
#[derive(Clone)]
pub struct AttributeCache {
    loader: Arc<Loader>,
    table: Table,
    snapshot: Snapshot,
}

impl AttributeCache {
    pub(crate) fn new(loader: &Arc<Loader>, table: &Table, snapshot: &Snapshot) -> Self {
        Self { loader: loader.clone(), table: table.clone(), snapshot: snapshot.clone() }
    }

    /// Whether the table's `attributes` would fit if all its rows were like those of `file`.
    pub fn can_hold(&self, file: &DataFile, attributes: &[Attribute]) -> Result<bool> {
        let row_size_bytes = Reader::estimate_attribute_row_bytes(file, attributes)?;
        let capacity_bytes = self.loader.sections.get_capacity_bytes() / CAPACITY_DIVISOR;
        Ok(row_size_bytes <= MAX_ROW_SIZE_BYTES
            && row_size_bytes as u64 * self.snapshot.get_row_count() <= capacity_bytes)
    }

    /// The rows of the piece that has `row`.
    pub fn find_piece(file: &DataFile, row: u32) -> Range<u32> {
        let start = row - row % PIECE_ROW_COUNT;
        start..file.row_count.min(start.saturating_add(PIECE_ROW_COUNT))
    }

    /// Splits `rows`, which reach to the end of `file`, where a piece ends.
    pub fn split_rows(file: &DataFile, mut rows: Range<u32>) -> Vec<Range<u32>> {
        let mut parts = Vec::new();
        while !rows.is_empty() {
            let end = Self::find_piece(file, rows.start).end;
            parts.push(std::mem::replace(&mut rows.start, end)..end);
        }
        parts
    }

    /// Returns `None` unless the cache has all of `attributes`.
    pub fn get_batch(
        &self,
        file_id: FileId,
        piece: &Range<u32>,
        attributes: &[Attribute],
    ) -> Option<AttributeBatch> {
        let mut columns = Vec::with_capacity(attributes.len());
        for attribute in attributes {
            let key = self.create_key(file_id, piece, attribute);
            let column = self.loader.sections.get::<Option<Column>>(&key)?;
            columns.extend(Option::clone(&column).map(|column| (attribute.id, column)));
        }
        Some(AttributeBatch::new(piece.len(), columns))
    }

    /// Reads the batch with `reader`, which has the `attributes` besides the id, and caches it.
    pub async fn load_batch(
        &self,
        reader: &Reader,
        (file_id, file): (FileId, &DataFile),
        piece: &Range<u32>,
        attributes: &[Attribute],
    ) -> Result<AttributeBatch> {
        let includes_ids = attributes.iter().any(|attribute| attribute.id == ID_ATTRIBUTE);
        let batch = reader.read_attribute_batch(file, piece.clone(), includes_ids).await?;
        // A purge may have evicted the table's items since the snapshot, whose files can have erased rows.
        if self.table.get_cached_head().is_ok_and(|it| it.get_purge() == self.snapshot.get_purge())
        {
            for attribute in attributes {
                let column = batch.get_column(attribute.id).cloned();
                let size_bytes = column.as_ref().map_or(0, Column::get_size_bytes) as u64;
                let key = self.create_key(file_id, piece, attribute);
                self.loader.sections.insert(key, Arc::new(column), size_bytes);
            }
        }
        Ok(batch)
    }

    /// By file id, because a path may be registered again with other content.
    fn create_key(&self, file_id: FileId, piece: &Range<u32>, attribute: &Attribute) -> Key {
        (
            ObjectKey { table_uuid: self.snapshot.get_uuid(), path: Arc::default() },
            Item::Attribute(file_id, piece.start, attribute.id, attribute.value_type),
        )
    }
}
