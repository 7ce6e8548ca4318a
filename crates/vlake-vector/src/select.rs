//! Selection of the largest values by vectorized counting. On a few thousand values it is several
//! times faster than a quickselect, whose branches are unpredictable.

use std::hint::black_box;

use crate::{InstructionSet, get_sort_key, vectorize};

const LANE_COUNT: usize = 16;

/// The number of pairs of one of `values` and one of `thresholds` in which the value is greater.
pub fn count_greater_pairs(values: &[f32], thresholds: &[f32]) -> usize {
    let mut count = 0;
    for thresholds in thresholds.chunks(4 * LANE_COUNT) {
        let thresholds = pad_chunk::<{ 4 * LANE_COUNT }>(thresholds, f32::INFINITY);
        count += vectorize(
            #[inline(always)]
            || {
                let mut counts = [0u32; 4 * LANE_COUNT];
                for value in values {
                    // `black_box` keeps the optimizer from vectorizing across values.
                    let value = black_box(*value);
                    for (count, &threshold) in counts.iter_mut().zip(&thresholds) {
                        *count += u32::from(value > threshold);
                    }
                }
                counts.iter().map(|&count| count as usize).sum::<usize>()
            },
        );
    }
    count
}

#[inline(always)]
fn pad_chunk<const N: usize>(values: &[f32], padding: f32) -> [f32; N] {
    let mut chunk = [padding; N];
    chunk[..values.len()].copy_from_slice(values);
    chunk
}

/// Calls `visit` with the indexes of the `count` largest values, in increasing order. Ties go to
/// the lower index. No value may be NaN.
pub fn visit_largest(values: &[f32], count: usize, mut visit: impl FnMut(usize)) {
    if count >= values.len() {
        return (0..values.len()).for_each(visit);
    }
    let (threshold, greater_count) = find_threshold(values, count);
    let mut tie_count = count - greater_count;
    let instruction_set = InstructionSet::get_active();
    for (chunk_index, chunk) in values.chunks(64).enumerate() {
        let mut mask = instruction_set.mask_at_least(chunk, threshold);
        while mask != 0 {
            let lane = mask.trailing_zeros() as usize;
            mask &= mask - 1;
            if chunk[lane] == threshold {
                let Some(remaining_count) = tie_count.checked_sub(1) else { continue };
                tie_count = remaining_count;
            }
            visit(chunk_index * 64 + lane);
        }
    }
}

/// Returns a threshold and the number of values above it. That number is `count`, or is smaller
/// and the values equal to the threshold make up the rest.
fn find_threshold(values: &[f32], count: usize) -> (f32, usize) {
    // The sort key is its own inverse.
    let get_value = |key: i64| f32::from_bits(get_sort_key(f32::from_bits(key as u32)) as u32);
    let (min_key, max_key) = vectorize(
        #[inline(always)]
        || {
            let keys = values.iter().map(|&value| get_sort_key(value));
            keys.fold((i32::MAX, i32::MIN), |(min, max), key| (min.min(key), max.max(key)))
        },
    );
    if count == 1 {
        return (get_value(max_key.into()), 0);
    }
    // More than `count` values exceed `low`, and `high_count <= count` values exceed `high`.
    let (mut low, mut high, mut high_count) = (i64::from(min_key) - 1, i64::from(max_key), 0);
    let mut step = 0;
    while high_count < count && high - low > 1 {
        // Halving the values converges faster; halving the keys bounds the number of steps.
        let middle_value = get_value(low) / 2.0 + get_value(high) / 2.0;
        let middle = if step < 16 && middle_value.is_finite() {
            i64::from(get_sort_key(middle_value)).clamp(low + 1, high - 1)
        } else {
            (low + high) / 2
        };
        match InstructionSet::get_active().count_greater(values, get_value(middle)) {
            middle_count if middle_count > count => low = middle,
            middle_count => (high, high_count) = (middle, middle_count),
        }
        step += 1;
    }
    (get_value(high), high_count)
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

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
            expected.truncate(count);
            expected.sort_unstable();
            let mut actual = Vec::new();
            visit_largest(&values, count, |index| actual.push(index));
            assert_eq!(actual, expected, "{count} of {values:?}");
        }
    }
}
