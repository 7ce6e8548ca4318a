//! Dot products and distances in floating point. The order of additions is fixed, so that the
//! compiler may vectorize them and every instruction set gives the same result.

use std::hint::black_box;
use std::ops::Add;

use crate::kernels::create_array;
use crate::vectorize;

const LANE_COUNT: usize = 32;

/// The vector `scale * code`.
#[derive(Clone, Copy)]
pub struct ScaledCode<'a> {
    pub scale: f32,
    pub code: &'a [i8],
}

impl ScaledCode<'_> {
    pub fn add_to(&self, vector: &mut [f32]) {
        vectorize(
            #[inline(always)]
            || {
                for (value, &code) in vector.iter_mut().zip(self.code) {
                    *value += self.scale * f32::from(code);
                }
            },
        );
    }

    pub fn compute_squared_norm(&self) -> f32 {
        let sum: i32 = vectorize(
            #[inline(always)]
            || self.code.iter().map(|&value| i32::from(value) * i32::from(value)).sum(),
        );
        sum as f32 * self.scale * self.scale
    }

    pub fn negate(self) -> Self {
        Self { scale: -self.scale, ..self }
    }

    pub fn decode(&self) -> Vec<f32> {
        let mut vector = vec![0.0; self.code.len()];
        self.add_to(&mut vector);
        vector
    }
}

/// An integer that orders like `value`.
#[inline]
pub fn get_sort_key(value: f32) -> i32 {
    let bits = value.to_bits() as i32;
    bits ^ (bits >> 31 & i32::MAX)
}

pub fn compute_dot(left: &[f32], right: &[f32]) -> f32 {
    sum_pairs(left, right, |left, right| left * right)
}

pub fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    sum_pairs(left, right, |left, right| (left - right) * (left - right))
}

/// Accumulates in `f64`, so that no finite input overflows.
pub fn compute_dot_f64(left: &[f32], right: &[f32]) -> f64 {
    sum_pairs(left, right, |left, right| f64::from(left) * f64::from(right))
}

/// Accumulates in `f64`, so that no finite input overflows.
pub fn compute_squared_distance_f64(left: &[f32], right: &[f32]) -> f64 {
    sum_pairs(left, right, |left, right| {
        let difference = f64::from(left) - f64::from(right);
        difference * difference
    })
}

/// As [`compute_squared_distance_f64`], after each vector is multiplied by its factor.
pub fn compute_scaled_squared_distance_f64(left: &[f32], right: &[f32], factors: [f64; 2]) -> f64 {
    sum_pairs(left, right, |left, right| {
        let difference = f64::from(left) * factors[0] - f64::from(right) * factors[1];
        difference * difference
    })
}

/// The dot product of `query` and `centroid + residual`.
#[inline(always)]
pub fn compute_decoded_dot(query: &[f32], centroid: ScaledCode, residual: ScaledCode) -> f32 {
    sum_decoded(query, centroid, residual, |query, centroid, residual| {
        query * (centroid + residual)
    })
}

/// The squared distance between `query` and `centroid + residual`.
#[inline(always)]
pub fn compute_decoded_squared_distance(
    query: &[f32],
    centroid: ScaledCode,
    residual: ScaledCode,
) -> f32 {
    sum_decoded(query, centroid, residual, |query, centroid, residual| {
        let difference = query - centroid - residual;
        difference * difference
    })
}

/// The squared distance between `query` and the sum of three `codes`. It subtracts them in their order, so that the
/// last one is not rounded away, and accumulates in `f64`.
#[inline(always)]
pub fn compute_fine_squared_distance(query: &[f32], codes: [ScaledCode; 3]) -> f64 {
    assert!(query.len().is_multiple_of(LANE_COUNT));
    assert!(codes.iter().all(|code| code.code.len() == query.len()));
    let [first, second, third] = codes.map(|code| code.code.as_chunks::<LANE_COUNT>().0);
    vectorize(
        #[inline(always)]
        || {
            let chunks = first.iter().zip(second).zip(third);
            let mut sums = [0.0; LANE_COUNT];
            for (query, ((first, second), third)) in
                query.as_chunks::<LANE_COUNT>().0.iter().zip(chunks)
            {
                for lane in 0..LANE_COUNT {
                    let difference = query[lane]
                        - codes[0].scale * f32::from(first[lane])
                        - codes[1].scale * f32::from(second[lane])
                        - codes[2].scale * f32::from(third[lane]);
                    sums[lane] += f64::from(difference) * f64::from(difference);
                }
            }
            add_lanes(sums)
        },
    )
}

#[inline(always)]
fn sum_pairs<S: Copy + Default + Add<Output = S>>(
    left: &[f32],
    right: &[f32],
    compute_term: impl Fn(f32, f32) -> S,
) -> S {
    assert_eq!(left.len(), right.len());
    vectorize(
        #[inline(always)]
        || {
            let (left_chunks, left_remainder) = left.as_chunks::<LANE_COUNT>();
            let (right_chunks, right_remainder) = right.as_chunks::<LANE_COUNT>();
            let mut sums = [S::default(); LANE_COUNT];
            for (left, right) in left_chunks.iter().zip(right_chunks) {
                for lane in 0..LANE_COUNT {
                    sums[lane] = sums[lane] + compute_term(left[lane], right[lane]);
                }
            }
            let remainder = left_remainder.iter().zip(right_remainder);
            remainder.fold(add_lanes(sums), |sum, (&left, &right)| sum + compute_term(left, right))
        },
    )
}

#[inline(always)]
fn sum_decoded(
    query: &[f32],
    centroid: ScaledCode,
    residual: ScaledCode,
    compute_term: impl Fn(f32, f32, f32) -> f32,
) -> f32 {
    assert!(query.len().is_multiple_of(LANE_COUNT));
    assert!(query.len() == centroid.code.len() && query.len() == residual.code.len());
    vectorize(
        #[inline(always)]
        || {
            let centroid_chunks = centroid.code.as_chunks::<LANE_COUNT>().0;
            let codes = centroid_chunks.iter().zip(residual.code.as_chunks::<LANE_COUNT>().0);
            let mut sums = [0.0; LANE_COUNT];
            for (query, (first, second)) in query.as_chunks::<LANE_COUNT>().0.iter().zip(codes) {
                for lane in 0..LANE_COUNT {
                    let first = centroid.scale * f32::from(first[lane]);
                    let second = residual.scale * f32::from(second[lane]);
                    sums[lane] += compute_term(query[lane], first, second);
                }
            }
            add_lanes(sums)
        },
    )
}

/// `black_box` keeps the optimizer from narrowing the callers' loops to the width of the last steps.
#[inline(always)]
fn add_lanes<S: Copy + Default + Add<Output = S>>(sums: [S; LANE_COUNT]) -> S {
    sum_lanes(black_box(create_array(|lane| sums[lane] + sums[lane + 16])))
}

/// Adds `sums` in pairs, which has a quarter of the latency of a sequential sum.
#[inline(always)]
pub fn sum_lanes<S: Copy + Default + Add<Output = S>>(sums: [S; 16]) -> S {
    let sums: [S; 4] = black_box(create_array(|lane| {
        (sums[lane] + sums[lane + 8]) + (sums[lane + 4] + sums[lane + 12])
    }));
    (sums[0] + sums[2]) + (sums[1] + sums[3])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_cover_every_component() {
        for dimension in [1, 31, 32, 100] {
            let ramp: Vec<f32> = (1..=dimension).map(|value| value as f32).collect();
            let ones = vec![1.0; dimension];
            assert_eq!(compute_dot(&ramp, &ones), (dimension * (dimension + 1) / 2) as f32);
            let expected: usize = (0..dimension).map(|value| value * value).sum();
            assert_eq!(compute_squared_distance(&ramp, &ones), expected as f32);
        }
    }

    #[test]
    fn f64_sums_do_not_overflow() {
        let expected = f64::from(f32::MAX).powi(2);
        assert_eq!(compute_dot_f64(&[f32::MAX; 2], &[f32::MAX; 2]), 2.0 * expected);
        assert_eq!(compute_squared_distance_f64(&[f32::MAX], &[f32::MIN]), 4.0 * expected);
    }

    #[test]
    fn fine_distance_keeps_a_code_that_a_sum_would_round_away() {
        let codes = [(1e6, &[1; 64]), (0.5, &[2; 64]), (1e-3, &[4; 64])];
        let codes = codes.map(|(scale, code)| ScaledCode { scale, code });
        let expected = 64.0 * f64::from(4e-3_f32).powi(2);
        assert_eq!(compute_fine_squared_distance(&[1e6 + 1.0; 64], codes), expected);
    }

    #[test]
    fn decoded_sums_use_both_codes() {
        let centroid = ScaledCode { scale: 0.5, code: &[4; 64] };
        let residual = ScaledCode { scale: 0.25, code: &[-4; 64] };
        assert_eq!(compute_decoded_dot(&[3.0; 64], centroid, residual), 64.0 * 3.0);
        assert_eq!(compute_decoded_squared_distance(&[3.0; 64], centroid, residual), 64.0 * 4.0);
    }
}
