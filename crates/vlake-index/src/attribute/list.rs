//! Translates long lists of values, as `IN` has them, to the codes of a group. See journal/list-filters.md.
//!
//! A group has few of the listed ids. A [`ValueIndex`] finds those of all groups at once, and the values of a small group
//! are looked up in the list. Otherwise the group's Bloom filter rejects most before a search of its dictionary.
//! The rounds of a search visit the same groups, and share the results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use vlake_filter::{AttributeId, Predicate, Test, Value};

use super::bloom::{BloomFilter, BloomKey};
use super::hash_table::HashTable;
use super::{IndexedColumn, ValueIndex};

/// A shorter list is not worth the building of a column's Bloom filter.
const MIN_BOUNDARY_COUNT: usize = 128;
/// A range with more numbers is always searched in the dictionary.
const MAX_HASHED_RUN_LENGTH: u128 = 16;
/// Bounds the memory of a list's translations by a multiple of its own.
const CACHED_RANGES_PER_BOUNDARY: usize = 4;
/// What a cached translation takes besides its ranges, in ranges.
const ENTRY_RANGE_COUNT: usize = 4;
/// Looking up a column's value in the list takes as long as this many tests of a Bloom filter.
const TESTS_PER_LOOKUP: usize = 5;
/// Values that are in more columns of one part of a [`ValueIndex`] are searched in the groups that a round reads.
const MAX_COLUMNS_PER_VALUE: usize = 4;

/// What the rounds of one search share about the long lists of its predicate.
#[derive(Default)]
pub struct ListCache {
    /// With the predicate, which keeps the addresses of its tests valid.
    lists: OnceLock<(Arc<Predicate>, Vec<ValueList>)>,
}

impl std::fmt::Debug for ListCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ListCache").finish_non_exhaustive()
    }
}

impl ListCache {
    /// Only the first call has an effect. `get_index` is called for the attribute of each long list of `predicate`.
    pub fn initialize(
        &self,
        predicate: &Arc<Predicate>,
        get_index: impl Fn(AttributeId) -> Arc<ValueIndex>,
    ) {
        self.lists.get_or_init(|| {
            let (mut lists, mut predicates) = (Vec::new(), vec![&**predicate]);
            while let Some(predicate) = predicates.pop() {
                match predicate {
                    Predicate::And(inner) | Predicate::Or(inner) => predicates.extend(inner),
                    Predicate::Condition { attribute_id, test } => {
                        lists.extend(ValueList::new(test, || get_index(*attribute_id)));
                    }
                    Predicate::Comparison(_) => {}
                }
            }
            (predicate.clone(), lists)
        });
    }

    /// The lists of the first predicate that it is called with. They match no test of another one.
    pub(crate) fn get_lists(&self, predicate: &Arc<Predicate>) -> &[ValueList] {
        self.initialize(predicate, |_| Arc::default());
        &self.lists.get().expect("the cache is initialized").1
    }
}

/// The position of a value in a column or a part of an index, and the index of the key that it may equal.
type Candidate = (u32, u32);

/// A test with many boundaries. A *run* is two adjacent ones with few values between them. It has no effect on a
/// column without any of those.
pub(crate) struct ValueList {
    test_address: usize,
    /// One for each value of a run, with the index of the run's first boundary.
    keys: Vec<(BloomKey, u32)>,
    /// The indexes of the boundaries that are in no run.
    other_boundaries: Vec<u32>,
    /// Of `keys`.
    key_table: OnceLock<HashTable>,
    index: Arc<ValueIndex>,
    /// Sorted, for each part of `index`. `None` if they are too many.
    part_candidates: Vec<OnceLock<Option<Vec<Candidate>>>>,
    translations: Mutex<Translations>,
}

struct Translations {
    /// By the address of the column, which the weak reference keeps from being reused.
    columns: BTreeMap<usize, (Weak<IndexedColumn>, Vec<Range<usize>>)>,
    free_range_count: usize,
}

impl ValueList {
    fn new(test: &Test, get_index: impl FnOnce() -> Arc<ValueIndex>) -> Option<Self> {
        let boundary_count = test.count_boundaries();
        let (keys, other_boundaries) = match test {
            _ if boundary_count < MIN_BOUNDARY_COUNT => return None,
            Test::Numbers(set) => create_keys(set.get_boundaries(), |&start, &end| {
                let length = Some(end.abs_diff(start)).filter(|&it| it <= MAX_HASHED_RUN_LENGTH)?;
                Some((0..length as u8).map(move |offset| Value::Number(start + i128::from(offset))))
            }),
            Test::Strings(set) => create_keys(set.get_boundaries(), |start, end| {
                (end.strip_suffix('\0') == Some(start)).then_some([Value::String(start)])
            }),
            _ => return None,
        };
        let (free_range_count, index) = (CACHED_RANGES_PER_BOUNDARY * boundary_count, get_index());
        Some(Self {
            test_address: std::ptr::from_ref(test).addr(),
            keys,
            other_boundaries,
            key_table: OnceLock::new(),
            part_candidates: vec![OnceLock::new(); index.parts.len()],
            index,
            translations: Translations { columns: BTreeMap::new(), free_range_count }.into(),
        })
    }

    pub(super) fn is_for_test(&self, test: &Test) -> bool {
        self.test_address == std::ptr::from_ref(test).addr()
    }

    /// `test` is that of the list. `search_dictionary` gets the ascending indexes of some of its boundaries, and
    /// returns the codes of the ranges that those form.
    pub(super) fn find_codes(
        &self,
        test: &Test,
        column: &Arc<IndexedColumn>,
        search_dictionary: impl FnOnce(&[u32]) -> Vec<Range<usize>>,
    ) -> Vec<Range<usize>> {
        let lock_translations = || self.translations.lock().expect("no holder panics");
        let address = Arc::as_ptr(column).addr();
        if let Some((_, codes)) = lock_translations().columns.get(&address) {
            return codes.clone();
        }
        let codes = match self.find_in_index(column).or_else(|| self.find_in_keys(column)) {
            Some(mut candidates) => {
                self.verify_candidates(test, column, &mut candidates);
                let codes = candidates.iter().map(|&(code, _)| code as usize);
                toggle_codes(search_dictionary(&self.other_boundaries), codes)
            }
            None => {
                let indexes = self.select_boundaries(column.get_bloom_filter());
                if self.index.locate_column(column).is_none() {
                    self.index.record_miss(column, self.keys.len().saturating_sub(indexes.len()));
                }
                search_dictionary(&indexes)
            }
        };
        let mut translations = lock_translations();
        let range_count = codes.len() + ENTRY_RANGE_COUNT;
        if let Some(free_range_count) = translations.free_range_count.checked_sub(range_count) {
            translations.free_range_count = free_range_count;
            translations.columns.insert(address, (Arc::downgrade(column), codes.clone()));
        }
        codes
    }

    fn list_hashes(&self) -> Vec<u32> {
        self.keys.iter().map(|(key, _)| key.get_hash()).collect()
    }

    /// Returns them by ascending code, if the index has `column`.
    fn find_in_index(&self, column: &Arc<IndexedColumn>) -> Option<Vec<Candidate>> {
        let location = self.index.locate_column(column)?;
        let candidates = self.part_candidates[location.part_index].get_or_init(|| {
            let (table, hashes) =
                (&self.index.parts[location.part_index].table, self.list_hashes());
            let mut candidates =
                table.find_positions(&hashes, MAX_COLUMNS_PER_VALUE * hashes.len())?;
            candidates.sort_unstable_by_key(|&(position, _)| position);
            Some(candidates)
        });
        let (candidates, Range { start, end }) = (candidates.as_ref()?, location.positions.clone());
        let candidates = candidates[candidates.partition_point(|it| it.0 < start)..].iter();
        Some(candidates.take_while(|it| it.0 < end).map(|it| (it.0 - start, it.1)).collect())
    }

    /// Returns them by ascending code, if `column` has far fewer values than the list.
    fn find_in_keys(&self, column: &IndexedColumn) -> Option<Vec<Candidate>> {
        if TESTS_PER_LOOKUP * column.dictionary.count_values() > self.keys.len() {
            return None;
        }
        let table = self.key_table.get_or_init(|| HashTable::new(&self.list_hashes()));
        let found =
            table.find_positions(&Vec::from_iter(column.iterate_hashes()), self.keys.len())?;
        Some(found.into_iter().map(|(key_index, code)| (code, key_index)).collect())
    }

    /// Keeps one of `candidates` for each value of `column` that lies in a run.
    fn verify_candidates(
        &self,
        test: &Test,
        column: &IndexedColumn,
        candidates: &mut Vec<Candidate>,
    ) {
        candidates.iter().for_each(|&(code, _)| column.prefetch_value(code as usize));
        candidates.retain(|&(code, key_index)| {
            let start = self.keys[key_index as usize].1 as usize;
            match (test, column.dictionary.get_value(code as usize)) {
                (Test::Numbers(set), Value::Number(number)) => {
                    (set.get_boundaries()[start]..set.get_boundaries()[start + 1]).contains(&number)
                }
                (Test::Strings(set), Value::String(text)) => *set.get_boundaries()[start] == *text,
                _ => false,
            }
        });
        candidates.dedup_by_key(|&mut (code, _)| code);
    }

    /// Returns the ascending indexes of those that can affect a column with this `filter`.
    fn select_boundaries(&self, filter: &BloomFilter) -> Vec<u32> {
        let mut indexes = Vec::new();
        filter.prefetch(self.keys.len());
        for keys in self.keys.chunks(u64::BITS as usize) {
            // Without a branch for each key, the reads of the filter overlap.
            let add_key = |word: u64, &(key, _): &_| 2 * word + u64::from(filter.may_contain(key));
            vlake_vector::visit_bits([keys.iter().rfold(0, add_key)].into_iter(), |bit| {
                let index = keys[bit].1;
                if indexes.last() < Some(&index) {
                    indexes.extend([index, index + 1]);
                }
            });
        }
        indexes.extend(&self.other_boundaries);
        // This sort merges the two ascending parts.
        indexes.sort();
        indexes
    }
}

/// Removes from `ranges` each of the ascending `codes` that they have, and adds the others.
fn toggle_codes(
    ranges: Vec<Range<usize>>,
    codes: impl ExactSizeIterator<Item = usize>,
) -> Vec<Range<usize>> {
    let mut boundaries = Vec::with_capacity(2 * (ranges.len() + codes.len()));
    codes.for_each(|code| boundaries.extend([code, code + 1]));
    if !ranges.is_empty() {
        boundaries.extend(ranges.into_iter().flat_map(|range| [range.start, range.end]));
        boundaries.sort();
    }
    let ranges = boundaries.as_chunks().0.iter().map(|&[start, end]| start..end);
    ranges.filter(|range| !range.is_empty()).collect()
}

/// `list_values` returns the values from one boundary to before the next, if they are few. Returns the keys, and
/// the indexes of the other boundaries.
fn create_keys<'a, T, Values: IntoIterator<Item = Value<'a>>>(
    boundaries: &'a [T],
    list_values: impl Fn(&'a T, &'a T) -> Option<Values>,
) -> (Vec<(BloomKey, u32)>, Vec<u32>) {
    let (mut keys, mut index) = (Vec::with_capacity(boundaries.len() / 2 + 1), 0);
    let mut other_boundaries = Vec::new();
    while let Some(start) = boundaries.get(index) {
        if let Some(values) = boundaries.get(index + 1).and_then(|end| list_values(start, end)) {
            keys.extend(values.into_iter().map(|value| (BloomKey::new(value), index as u32)));
            index += 2;
        } else {
            other_boundaries.push(index as u32);
            index += 1;
        }
    }
    (keys, other_boundaries)
}

#[cfg(test)]
mod tests;
