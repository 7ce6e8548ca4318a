//! The current models of the tables that a node has indexed most recently.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use vlake_catalog::ObjectRef;
use vlake_index::Model;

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
        entries.push_back(Entry { table_uuid, object, model });
        let mut size_bytes = sum_sizes(&entries);
        while size_bytes > self.capacity_bytes && entries.len() > 1 {
            size_bytes -= entries.pop_front().map_or(0, |entry| entry.object.size_bytes);
        }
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

    /// 0 if the table's model is not cached.
    pub fn get_model_size_bytes(&self, table_uuid: u128) -> u64 {
        let entries = self.entries.lock();
        entries.iter().rfind(|it| it.table_uuid == table_uuid).map_or(0, |it| it.object.size_bytes)
    }
}

fn sum_sizes(entries: &VecDeque<Entry>) -> u64 {
    entries.iter().map(|entry| entry.object.size_bytes).sum()
}
