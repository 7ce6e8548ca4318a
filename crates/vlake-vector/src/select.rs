//! Selection of the largest values by vectorized counting. On a few thousand values it is several
//! times faster than a quickselect, whose branches are unpredictable.

use std::hint::black_box;

use crate::{InstructionSet, get_sort_key, vectorize};

const CHUNK_LENGTH: usize = 64;
/// Up to this many keys, comparing all pairs with vector instructions is faster than a comparison sort.
const MAX_RANK_SORT_LENGTH: usize = 4 * CHUNK_LENGTH;

/// The number of `values` that exceed `threshold`.
#[inline(always)]
pub fn count_greater(values: &[f32], threshold: f32) -> usize {
    InstructionSet::get_active().count_greater(values, threshold)
}

/// The number of pairs of one of `values` and one of `thresholds` in which the value is greater.
pub fn count_greater_pairs(values: &[f32], thresholds: &[f32]) -> usize {
    let count_chunk = |values: &[f32]| {
        let values = pad_chunk(values, f32::NEG_INFINITY);
        count_less::<_, CHUNK_LENGTH>(thresholds, &values).iter().sum::<u32>() as usize
    };
    values.chunks(CHUNK_LENGTH).map(count_chunk).sum()
}

/// For each of `values`, the number of `others` that are less.
#[inline(always)]
fn count_less<T: Copy + PartialOrd, const N: usize>(others: &[T], values: &[T; N]) -> [u32; N] {
    vectorize(
        #[inline(always)]
        move || {
            let (mut counts, values) = ([0; N], *values);
            for other in others {
                // `black_box` keeps the optimizer from vectorizing across `others`.
                let other = *black_box(other);
                for (count, &value) in counts.iter_mut().zip(&values) {
                    *count += u32::from(other < value);
                }
            }
            counts
        },
    )
}

#[inline(always)]
fn pad_chunk<T: Copy>(values: &[T], padding: T) -> [T; CHUNK_LENGTH] {
    let mut chunk = [padding; CHUNK_LENGTH];
    chunk[..values.len()].copy_from_slice(values);
    chunk
}

/// Describes the *present* values of a list: those above minus infinity.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ValueRange {
    pub min: f32,
    pub max: f32,
    pub present_count: usize,
}

/// Without present values, `min` is infinity and `max` is minus infinity. A zero of either sign counts as
/// negative in `min`, and as positive in `max`.
#[inline(always)]
pub fn measure_values(values: &[f32]) -> ValueRange {
    let range = InstructionSet::get_active().measure_values(values);
    ValueRange { min: -(0.0 - range.min), max: range.max + 0.0, ..range }
}

/// A selection may be smaller than requested by this share, which halves the passes over the values.
const TOLERANCE_DIVISOR: usize = 16;

/// Selects the `count` largest values, or up to a sixteenth fewer. Returns a bit mask for each 64
/// values. Ties go to the lower index. No value may be NaN.
pub fn select_largest(values: &[f32], count: usize) -> impl Iterator<Item = u64> {
    let (threshold, mut tie_count) = match count < values.len() {
        true => find_threshold(values, count - count / TOLERANCE_DIVISOR, count),
        false => (f32::NEG_INFINITY, values.len()),
    };
    let instruction_set = InstructionSet::get_active();
    values.chunks(64).map(move |chunk| {
        let mut mask = instruction_set.mask_greater(chunk, threshold);
        if tie_count > 0 {
            for lane in (0..chunk.len()).filter(|&lane| chunk[lane] == threshold).take(tie_count) {
                mask |= 1 << lane;
                tie_count -= 1;
            }
        }
        mask
    })
}

/// Returns a threshold of at least `min_threshold` that only the `count` largest values exceed, and those
/// that equal the last of them. No value may be NaN.
#[inline]
pub fn find_selection_threshold(values: &[f32], min_threshold: f32, count: usize) -> f32 {
    if values.len() <= count || count_greater(values, min_threshold) <= count {
        return min_threshold;
    }
    match find_threshold(values, count, count) {
        (threshold, 0) => threshold,
        (threshold, _) => threshold.next_down(),
    }
}

/// Returns a bit mask for each 64 values, of those that exceed `threshold`.
#[inline]
pub fn select_greater(values: &[f32], threshold: f32) -> impl Iterator<Item = u64> {
    let instruction_set = InstructionSet::get_active();
    values.chunks(64).map(move |chunk| instruction_set.mask_greater(chunk, threshold))
}

/// Appends `first_index` plus the index of each of `values` that exceeds `threshold`.
#[inline]
pub fn list_greater(values: &[f32], threshold: f32, first_index: u32, indexes: &mut Vec<u32>) {
    InstructionSet::get_active().list_greater(values, threshold, first_index, indexes)
}

/// Calls `visit` with the index of each set bit, in increasing order.
#[inline(always)]
pub fn visit_bits(masks: impl Iterator<Item = u64>, mut visit: impl FnMut(usize)) {
    for (mask_index, mut mask) in masks.enumerate() {
        while mask != 0 {
            visit(mask_index * 64 + mask.trailing_zeros() as usize);
            mask &= mask - 1;
        }
    }
}

/// A stable sort by a small key. It sorts integers without branches, and so is several times faster than a sort of
/// structs.
pub fn sort_by_integer<T: Copy>(items: &mut [T], get_key: impl Fn(&T) -> i32) {
    match items.len() {
        // A short list takes fewer vector registers.
        ..=16 => sort_by_rank::<_, 16, 16>(items, get_key),
        17..=32 => sort_by_rank::<_, 32, 32>(items, get_key),
        33..=64 => sort_by_rank::<_, 64, 64>(items, get_key),
        65..=MAX_RANK_SORT_LENGTH => {
            sort_by_rank::<_, MAX_RANK_SORT_LENGTH, CHUNK_LENGTH>(items, get_key)
        }
        _ => sort_packed_keys(items, get_key),
    }
}

/// Sorts at most `MAX_LENGTH` items by counting the lower keys, for `N` keys at a time.
fn sort_by_rank<T: Copy, const MAX_LENGTH: usize, const N: usize>(
    items: &mut [T],
    get_key: impl Fn(&T) -> i32,
) {
    let (unsorted, mut keys, mut tie_counts) =
        (items.to_vec(), [0; MAX_LENGTH], [0u16; MAX_LENGTH]);
    keys.iter_mut().zip(&*items).for_each(|(key, item)| *key = get_key(item));
    for (chunk, chunk_items) in keys.as_chunks::<N>().0.iter().zip(unsorted.chunks(N)) {
        for (&rank, &item) in count_less(&keys[..items.len()], chunk).iter().zip(chunk_items) {
            items[rank as usize + usize::from(tie_counts[rank as usize])] = item;
            tie_counts[rank as usize] += 1;
        }
    }
}

fn sort_packed_keys<T: Copy>(items: &mut [T], get_key: impl Fn(&T) -> i32) {
    let unsorted = items.to_vec();
    let pack = |(item, index): (&T, u32)| i64::from(get_key(item)) << 32 | i64::from(index);
    let mut keys: Vec<i64> = items.iter().zip(0..).map(pack).collect();
    // This sort merges runs, such as those of the clusters of consecutive branches.
    keys.sort();
    items.iter_mut().zip(keys).for_each(|(item, key)| *item = unsorted[key as u32 as usize]);
}

/// Returns a threshold, and how many values that equal it are selected besides the greater ones.
/// The selection has between `min_count` and `count` values.
fn find_threshold(values: &[f32], min_count: usize, count: usize) -> (f32, usize) {
    let ValueRange { min, max, present_count } = measure_values(values);
    if present_count <= count {
        return (f32::NEG_INFINITY, count - present_count);
    }
    // The sort key is its own inverse.
    let get_value = |key: i64| f32::from_bits(get_sort_key(f32::from_bits(key as u32)) as u32);
    let (min_key, max_key) = (get_sort_key(min), get_sort_key(max));
    // Nearly linear in the threshold for a bell-shaped distribution.
    let get_logit = |count: usize| {
        approximate_log(((present_count - count) as f32 + 0.5) / (count as f32 + 0.5))
    };
    let target_logit = get_logit(count.midpoint(min_count));
    // `low_count > count` values exceed `low`, and `high_count <= count` values exceed `high`.
    let (mut low, mut low_count) = (i64::from(min_key) - 1, present_count);
    let (mut high, mut high_count) = (i64::from(max_key), 0);
    let mut step = 0;
    while high_count < min_count {
        if high - low == 1 {
            return (get_value(high), count - high_count);
        }
        // Interpolation converges fastest; halving the keys bounds the number of steps.
        let share = match step < 6 {
            true => {
                (target_logit - get_logit(low_count))
                    / (get_logit(high_count) - get_logit(low_count))
            }
            false => 0.5,
        };
        let middle_value = get_value(low) * (1.0 - share) + get_value(high) * share;
        let middle = if step < 20 && middle_value.is_finite() {
            i64::from(get_sort_key(middle_value)).clamp(low + 1, high - 1)
        } else {
            (low + high) / 2
        };
        match count_greater(values, get_value(middle)) {
            middle_count if middle_count > count => (low, low_count) = (middle, middle_count),
            middle_count => (high, high_count) = (middle, middle_count),
        }
        step += 1;
    }
    (get_value(high), 0)
}

/// A piecewise linear logarithm with an arbitrary base and offset.
fn approximate_log(value: f32) -> f32 {
    value.to_bits() as f32
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn sort_by_integer_is_stable() {
        let mut items = vec![(3, 'a'), (i32::MIN, 'b'), (3, 'c'), (-1, 'd'), (i32::MAX, 'e')];
        sort_by_integer(&mut items, |item| item.0);
        assert_eq!(items.iter().map(|item| item.1).collect::<String>(), "bdace");
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(5);
        for length in 0..2 * MAX_RANK_SORT_LENGTH {
            let mut items =
                Vec::from_iter((0..length).map(|index| (rng.random_range(-9..9), index)));
            let mut expected = items.clone();
            expected.sort_unstable();
            sort_by_integer(&mut items, |item| item.0);
            assert_eq!(items, expected);
        }
    }

    #[test]
    fn selection_matches_a_stable_sort() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(6);
        for _ in 0..2000 {
            let values: Vec<f32> = (0..rng.random_range(0..100))
                .map(|_| {
                    let choices =
                        [rng.random(), rng.random(), -1e30, 0.0, -0.0, 1e-30, f32::NEG_INFINITY];
                    *choices.choose(&mut rng).unwrap()
                })
                .collect();
            let count = rng.random_range(0..110);
            let mut expected: Vec<usize> = (0..values.len()).collect();
            expected.sort_by(|&left, &right| values[right].partial_cmp(&values[left]).unwrap());
            let mut actual = Vec::new();
            visit_bits(select_largest(&values, count), |index| actual.push(index));
            let min_count = values.len().min(count - count / TOLERANCE_DIVISOR);
            assert!((min_count..=count).contains(&actual.len()), "{count} of {values:?}");
            expected.truncate(actual.len());
            expected.sort_unstable();
            assert_eq!(actual, expected, "{count} of {values:?}");

            let mut sorted = values.clone();
            sorted.sort_by(|left, right| right.total_cmp(left));
            let last = sorted.get(count).map_or(f32::NEG_INFINITY, |_| sorted[count.max(1) - 1]);
            let threshold = find_selection_threshold(&values, -1.0, count.max(1));
            for value in values {
                assert_eq!(
                    value > threshold,
                    value > -1.0 && value >= last,
                    "{count} of {sorted:?}"
                );
            }
        }
    }
}
