//! Finds the groups that have a value, so that a long list need not test each value in each group.
//!
//! The index only saves time: a column that it lacks is searched through its Bloom filter. It grows to include such
//! columns once they have cost as much as that takes. See journal/list-filters.md.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use super::IndexedColumn;
use super::hash_table::{HashTable, MAX_HASH_COUNT};

/// Indexing a value takes as long as this many tests of a Bloom filter.
const BUILD_TESTS_PER_VALUE: u64 = 8;
/// A column's entries in the lists of the index, and the allocation that its weak reference keeps.
const COLUMN_SIZE_BYTES: usize = 64 + size_of::<IndexedColumn>();

/// The distinct values of one attribute in some columns that are in memory. It keeps none of them alive.
#[derive(Default)]
pub struct ValueIndex {
    pub(super) parts: Vec<Arc<Part>>,
    /// By the address of a column, which its part's weak reference keeps from being reused.
    locations: BTreeMap<usize, Location>,
    misses: Mutex<Misses>,
}

/// The position of a value is its code plus the number of values in the earlier columns.
pub(super) struct Part {
    columns: Vec<ColumnEntry>,
    pub table: HashTable,
}

#[derive(Clone)]
struct ColumnEntry {
    column: Weak<IndexedColumn>,
    value_count: usize,
}

pub(super) struct Location {
    pub part_index: usize,
    pub positions: Range<u32>,
}

/// The columns that lists have not found in the index.
#[derive(Default)]
struct Misses {
    columns: BTreeMap<usize, ColumnEntry>,
    /// The tests that the index would have saved.
    test_count: u64,
    /// [`ValueIndex::plan_update`] need not count the columns before there are this many.
    min_test_count: u64,
}

/// The work of replacing a [`ValueIndex`].
pub struct ValueIndexUpdate {
    kept_parts: Vec<Arc<Part>>,
    columns: Vec<ColumnEntry>,
}

impl ColumnEntry {
    fn is_alive(&self) -> bool {
        self.column.strong_count() > 0
    }
}

fn count_values<'a>(columns: impl IntoIterator<Item = &'a ColumnEntry>) -> usize {
    columns.into_iter().map(|entry| entry.value_count).sum()
}

fn measure_bytes<'a>(columns: impl IntoIterator<Item = &'a ColumnEntry>) -> usize {
    let measure =
        |it: &ColumnEntry| COLUMN_SIZE_BYTES + HashTable::compute_size_bytes(it.value_count);
    columns.into_iter().map(measure).sum()
}

impl ValueIndex {
    pub fn get_size_bytes(&self) -> usize {
        measure_bytes(self.parts.iter().flat_map(|part| &part.columns))
    }

    pub(super) fn locate_column(&self, column: &Arc<IndexedColumn>) -> Option<&Location> {
        self.locations.get(&Arc::as_ptr(column).addr())
    }

    /// Records that the Bloom filter of `column`, which the index lacks, has rejected `test_count` values.
    pub(super) fn record_miss(&self, column: &Arc<IndexedColumn>, test_count: usize) {
        let mut misses = self.lock_misses();
        misses.test_count += test_count as u64;
        let value_count = column.dictionary.count_values();
        let entry = ColumnEntry { column: Arc::downgrade(column), value_count };
        let is_new = misses.columns.insert(Arc::as_ptr(column).addr(), entry).is_none();
        if is_new && misses.columns.len().is_power_of_two() {
            misses.columns.retain(|_, entry| entry.is_alive());
        }
    }

    /// Returns `None` until the missing columns have cost as much as the update, or if none of them fits in
    /// `max_size_bytes`. It returns at most one update.
    pub fn plan_update(&self, max_size_bytes: usize) -> Option<ValueIndexUpdate> {
        let mut misses = self.lock_misses();
        if misses.test_count <= misses.min_test_count {
            return None;
        }
        // Each part costs a list one lookup for each value, so only one that is mostly full and alive stays.
        let (kept_parts, other_parts): (Vec<_>, Vec<_>) =
            self.parts.iter().cloned().partition(|part| {
                2 * count_values(part.columns.iter().filter(|it| it.is_alive())) > MAX_HASH_COUNT
            });
        let old_columns = other_parts.iter().flat_map(|part| &part.columns);
        let mut columns = Vec::from_iter(old_columns.filter(|it| it.is_alive()).cloned());
        let mut size_bytes =
            measure_bytes(kept_parts.iter().flat_map(|part| &part.columns).chain(&columns));
        let (old_count, new_columns) = (columns.len(), misses.columns.values());
        columns.extend(new_columns.filter(|it| it.is_alive()).cloned().take_while(|entry| {
            size_bytes += measure_bytes([entry]);
            size_bytes <= max_size_bytes
        }));
        misses.min_test_count = BUILD_TESTS_PER_VALUE * count_values(&columns) as u64;
        if columns.len() == old_count {
            misses.test_count = 0;
        }
        if misses.test_count <= misses.min_test_count {
            return None;
        }
        misses.min_test_count = u64::MAX;
        Some(ValueIndexUpdate { kept_parts, columns })
    }

    fn lock_misses(&self) -> MutexGuard<'_, Misses> {
        self.misses.lock().expect("no holder panics")
    }
}

impl ValueIndexUpdate {
    /// The memory of the new parts, and of the hashes from which one is built.
    pub fn estimate_build_size_bytes(&self) -> usize {
        let hash_count = count_values(&self.columns).min(MAX_HASH_COUNT);
        measure_bytes(&self.columns) + hash_count * size_of::<u32>()
    }

    /// Builds the next part, in a fraction of a second. Returns whether another one remains.
    pub fn build_part(&mut self) -> bool {
        let (mut columns, mut hashes) = (Vec::new(), Vec::new());
        hashes.reserve_exact(count_values(&self.columns).min(MAX_HASH_COUNT));
        while let Some(entry) =
            self.columns.pop_if(|it| hashes.len() + it.value_count <= MAX_HASH_COUNT)
        {
            let Some(column) = entry.column.upgrade() else { continue };
            hashes.extend(column.iterate_hashes());
            columns.push(entry);
        }
        self.kept_parts.push(Arc::new(Part { columns, table: HashTable::new(&hashes) }));
        !self.columns.is_empty()
    }

    pub fn finish(self) -> ValueIndex {
        let mut locations = BTreeMap::new();
        for (part_index, part) in self.kept_parts.iter().enumerate() {
            let mut end = 0;
            for ColumnEntry { column, value_count } in &part.columns {
                let positions = end..end + *value_count as u32;
                end = positions.end;
                locations.insert(column.as_ptr().addr(), Location { part_index, positions });
            }
        }
        ValueIndex { parts: self.kept_parts, locations, misses: Mutex::default() }
    }
}
