//! Translates long lists of values, as `IN` has them, to the codes of a group. See journal/list-filters.md.
//!
//! A group has few of the listed ids, so its Bloom filter rejects most before a search of its dictionary.
//! The rounds of a search visit the same groups, and share the results.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use vlake_filter::{Predicate, Test, Value};

use super::IndexedColumn;
use super::bloom::{BloomFilter, BloomKey};

/// A shorter list is not worth the building of a column's Bloom filter.
const MIN_BOUNDARY_COUNT: usize = 128;
/// A range with more numbers is always searched in the dictionary.
const MAX_HASHED_RUN_LENGTH: u128 = 16;
/// Bounds the memory of a list's translations by a multiple of its own.
const CACHED_RANGES_PER_BOUNDARY: usize = 4;
/// What a cached translation takes besides its ranges, in ranges.
const ENTRY_RANGE_COUNT: usize = 4;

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
    /// The lists of the first predicate that it is called with. They match no test of another one.
    pub(crate) fn get_lists(&self, predicate: &Arc<Predicate>) -> &[ValueList] {
        let create_lists = || {
            let (mut lists, mut predicates) = (Vec::new(), vec![&**predicate]);
            while let Some(predicate) = predicates.pop() {
                match predicate {
                    Predicate::And(inner) | Predicate::Or(inner) => predicates.extend(inner),
                    Predicate::Condition { test, .. } => lists.extend(ValueList::new(test)),
                    Predicate::Comparison(_) => {}
                }
            }
            (predicate.clone(), lists)
        };
        &self.lists.get_or_init(create_lists).1
    }
}

/// A test with many boundaries. Two adjacent ones have no effect on a column without a value between them.
pub(crate) struct ValueList {
    test_address: usize,
    /// Each with the index of the boundary that it follows. If a column has the value of a key, that boundary
    /// and the next one are needed. The others have [`BloomKey::WILDCARD`].
    keys: Vec<(BloomKey, u32)>,
    translations: Mutex<Translations>,
}

struct Translations {
    /// By the address of the column, which the weak reference keeps from being reused.
    columns: BTreeMap<usize, (Weak<IndexedColumn>, Vec<Range<usize>>)>,
    free_range_count: usize,
}

impl ValueList {
    fn new(test: &Test) -> Option<Self> {
        let boundary_count = test.count_boundaries();
        let keys = match test {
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
        let free_range_count = CACHED_RANGES_PER_BOUNDARY * boundary_count;
        let translations = Translations { columns: BTreeMap::new(), free_range_count }.into();
        Some(Self { test_address: std::ptr::from_ref(test).addr(), keys, translations })
    }

    pub(super) fn is_for_test(&self, test: &Test) -> bool {
        self.test_address == std::ptr::from_ref(test).addr()
    }

    /// `search_dictionary` gets the indexes of the boundaries that can affect `column`, and returns the codes
    /// of the ranges that those form.
    pub(super) fn find_codes(
        &self,
        column: &Arc<IndexedColumn>,
        search_dictionary: impl FnOnce(&[u32]) -> Vec<Range<usize>>,
    ) -> Vec<Range<usize>> {
        let lock_translations = || self.translations.lock().expect("no holder panics");
        let address = Arc::as_ptr(column).addr();
        if let Some((_, codes)) = lock_translations().columns.get(&address) {
            return codes.clone();
        }
        let codes = search_dictionary(&self.select_boundaries(column.get_bloom_filter()));
        let mut translations = lock_translations();
        let range_count = codes.len() + ENTRY_RANGE_COUNT;
        if let Some(free_range_count) = translations.free_range_count.checked_sub(range_count) {
            translations.free_range_count = free_range_count;
            translations.columns.insert(address, (Arc::downgrade(column), codes.clone()));
        }
        codes
    }

    /// Returns their ascending indexes.
    fn select_boundaries(&self, filter: &BloomFilter) -> Vec<u32> {
        let mut indexes = Vec::new();
        filter.prefetch(self.keys.len());
        for keys in self.keys.chunks(u64::BITS as usize) {
            // Without a branch for each key, the reads of the filter overlap.
            let add_key = |word: u64, &(key, _): &_| 2 * word + u64::from(filter.may_contain(key));
            vlake_vector::visit_bits([keys.iter().rfold(0, add_key)].into_iter(), |bit| {
                let (key, index) = keys[bit];
                if indexes.last() < Some(&index) {
                    indexes.extend(index..index + 1 + u32::from(!key.is_wildcard()));
                }
            });
        }
        indexes
    }
}

/// `list_values` returns the values from one boundary to before the next, if they are few.
fn create_keys<'a, T, Values: IntoIterator<Item = Value<'a>>>(
    boundaries: &'a [T],
    list_values: impl Fn(&'a T, &'a T) -> Option<Values>,
) -> Vec<(BloomKey, u32)> {
    let (mut keys, mut index) = (Vec::with_capacity(boundaries.len() / 2 + 1), 0);
    while let Some(start) = boundaries.get(index) {
        if let Some(values) = boundaries.get(index + 1).and_then(|end| list_values(start, end)) {
            keys.extend(values.into_iter().map(|value| (BloomKey::new(value), index as u32)));
            index += 2;
        } else {
            keys.push((BloomKey::WILDCARD, index as u32));
            index += 1;
        }
    }
    keys
}

#[cfg(test)]
mod tests;
