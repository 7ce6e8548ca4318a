//! Sets of ordered values.

use std::borrow::Borrow;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Sorted, disjoint, half-open ranges, as the strictly ascending list of their starts and ends. The
/// last range may have no end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeSet<T>(Vec<T>);

impl<T> RangeSet<T> {
    pub fn count_ranges(&self) -> usize {
        self.0.len().div_ceil(2)
    }

    /// The starts and the ends of the ranges, in turns.
    pub fn get_boundaries(&self) -> &[T] {
        &self.0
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

    /// The union of `ranges`, which are disjoint and not empty. With a `minimum`, it is the set of the other
    /// values from that one on.
    pub(crate) fn from_ascending_ranges(
        minimum: Option<T>,
        ranges: impl ExactSizeIterator<Item = Range<T>>,
    ) -> Self {
        let mut boundaries = Vec::with_capacity(2 * ranges.len() + 1);
        boundaries.extend(minimum);
        for Range { start, end } in ranges {
            if boundaries.pop_if(|last| *last == start).is_none() {
                boundaries.push(start);
            }
            boundaries.push(end);
        }
        Self(boundaries)
    }

    /// The values that at least `min_count` of `sets` contain. `min_count` is positive.
    pub(crate) fn combine(mut sets: Vec<Self>, min_count: usize) -> Self {
        if sets.len() == 1 && min_count == 1 {
            return sets.remove(0);
        }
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
