//! Sets of ordered values.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

/// Sorted, disjoint, half-open ranges, as the strictly ascending list of their starts and ends. The
/// last range may have no end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeSet<T>(Vec<T>);

impl<T> RangeSet<T> {
    pub fn count_ranges(&self) -> usize {
        self.0.len().div_ceil(2)
    }

    /// Each range includes its start and excludes its end. The successor of a string `s` is `s + "\0"`.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = (&T, Option<&T>)> {
        self.0.chunks(2).map(|range| (&range[0], range.get(1)))
    }

    pub fn contains<Key: Ord + ?Sized>(&self, value: &Key) -> bool
    where
        T: Borrow<Key>,
    {
        self.0.partition_point(|boundary| boundary.borrow() <= value) % 2 == 1
    }
}

impl<T: Ord> RangeSet<T> {
    /// The values from `start` to before `end`.
    pub fn from_range(start: T, end: Option<T>) -> Self {
        match end {
            Some(end) if end <= start => Self(Vec::new()),
            _ => Self([start].into_iter().chain(end).collect()),
        }
    }

    /// The values that at least `min_count` of `sets` contain. `min_count` is positive.
    pub(crate) fn combine(sets: Vec<Self>, min_count: usize) -> Self {
        let changes =
            sets.into_iter().flat_map(|set| set.0.into_iter().zip([1, -1].iter().cycle()));
        let mut changes: Vec<_> = changes.collect();
        changes.sort();
        let (mut boundaries, mut count) = (Vec::new(), 0);
        let mut changes = changes.into_iter().peekable();
        while let Some((value, change)) = changes.next() {
            count += change;
            let is_last_of_value = changes.peek().is_none_or(|(next, _)| *next != value);
            if is_last_of_value && (count >= min_count as isize) != (boundaries.len() % 2 == 1) {
                boundaries.push(value);
            }
        }
        Self(boundaries)
    }
}
