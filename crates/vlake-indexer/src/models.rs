//! The current models of the tables that a node has indexed most recently.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use vlake_catalog::ObjectRef;
use vlake_index::{CellMap, Model};

/// Beside an entry that fills the cache, the others may take one part in this many of the capacity. Otherwise each delta
/// of a small table would evict the cell map of a large one.
const SMALL_ENTRY_DIVISOR: u64 = 8;

/// Evicts the least recently used, but keeps the latest one whatever its size.
pub struct ModelCache {
    capacity_bytes: u64,
    /// Oldest first, with one entry for each table.
    entries: Mutex<VecDeque<Entry>>,
}

struct Entry {
    table_uuid: u128,
    object: ObjectRef,
    model: Arc<Model>,
    /// `None` until it is read, and `Some(None)` if it is damaged.
    cell_map: Option<Option<Arc<CellMap>>>,
}

impl Entry {
    fn get_size_bytes(&self) -> u64 {
        let cell_map = self.cell_map.iter().flatten().map(|it| it.get_size_bytes() as u64);
        self.object.size_bytes + cell_map.sum::<u64>()
    }
}

impl ModelCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes: capacity_bytes as u64, entries: Mutex::default() }
    }

    pub fn get_model(&self, object: &ObjectRef) -> Option<Arc<Model>> {
        let mut entries = self.entries.lock();
        let index = entries.iter().rposition(|entry| entry.object == *object)?;
        let entry = entries.remove(index)?;
        let model = entry.model.clone();
        entries.push_back(entry);
        Some(model)
    }

    pub fn insert_model(&self, table_uuid: u128, object: ObjectRef, model: Arc<Model>) {
        self.remove_table(table_uuid);
        let mut entries = self.entries.lock();
        entries.push_back(Entry { table_uuid, object, model, cell_map: None });
        self.evict_entries(&mut entries);
    }

    /// Returns what [`Self::insert_cell_map`] has stored with the model `object`.
    pub fn get_cell_map(&self, object: &ObjectRef) -> Option<Option<Arc<CellMap>>> {
        self.entries.lock().iter().rfind(|entry| entry.object == *object)?.cell_map.clone()
    }

    /// Does nothing unless the model `object` is cached.
    pub fn insert_cell_map(&self, object: &ObjectRef, cell_map: Option<Arc<CellMap>>) {
        let mut entries = self.entries.lock();
        if let Some(entry) = entries.iter_mut().rfind(|entry| entry.object == *object) {
            entry.cell_map = Some(cell_map);
        }
        self.evict_entries(&mut entries);
    }

    fn evict_entries(&self, entries: &mut VecDeque<Entry>) {
        while !self.fits_sizes(entries.iter().map(Entry::get_size_bytes)) {
            entries.pop_front();
        }
    }

    fn fits_sizes(&self, sizes: impl Iterator<Item = u64>) -> bool {
        let (sum_bytes, max_bytes) = sizes.fold((0, 0), |(sum, max), it| (sum + it, it.max(max)));
        sum_bytes <= self.capacity_bytes.max(max_bytes + self.capacity_bytes / SMALL_ENTRY_DIVISOR)
    }

    /// Whether an entry of `size_bytes` for the table would evict no other table's.
    pub fn has_capacity_for(&self, table_uuid: u128, size_bytes: u64) -> bool {
        let entries = self.entries.lock();
        let other_entries = entries.iter().filter(|entry| entry.table_uuid != table_uuid);
        self.fits_sizes(other_entries.map(Entry::get_size_bytes).chain([size_bytes]))
    }

    pub fn remove_table(&self, table_uuid: u128) {
        self.entries.lock().retain(|entry| entry.table_uuid != table_uuid);
    }

    /// Drops the table's model unless it is `current`. A replaced one may derive from purged rows.
    pub fn remove_replaced_model(&self, table_uuid: u128, current: &ObjectRef) {
        self.entries
            .lock()
            .retain(|entry| entry.table_uuid != table_uuid || entry.object == *current);
    }

    /// With its cell map. 0 if the table's model is not cached.
    pub fn get_model_size_bytes(&self, table_uuid: u128) -> u64 {
        let entries = self.entries.lock();
        entries.iter().rfind(|it| it.table_uuid == table_uuid).map_or(0, Entry::get_size_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_entries_fit_beside_one_that_exceeds_the_capacity() {
        let cache = ModelCache::new(800);
        for (sizes, expected) in [
            (&[1000][..], true),
            (&[1000, 50, 50], true),
            (&[1000, 101], false),
            (&[400, 400], true),
            (&[400, 401], false),
        ] {
            assert_eq!(cache.fits_sizes(sizes.iter().copied()), expected, "{sizes:?}");
        }
    }
}
