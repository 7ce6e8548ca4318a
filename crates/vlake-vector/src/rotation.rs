//! A random rotation in O(d log d): rounds of sign flips and Walsh-Hadamard transforms.

use std::array;
use std::f32::consts::FRAC_1_SQRT_2;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::{DIMENSION_ALIGNMENT, vectorize};

const ROUND_COUNT: usize = 3;

/// The signs are stored, not derived from a seed, so that a new generator cannot change them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rotation {
    signs: Vec<i8>,
}

impl Rotation {
    pub fn new(dimension: usize, seed: u64) -> Self {
        assert!(dimension > 0 && dimension.is_multiple_of(DIMENSION_ALIGNMENT));
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            signs: (0..ROUND_COUNT * dimension)
                .map(|_| if rng.random() { 1 } else { -1 })
                .collect(),
        }
    }

    /// Rounds alternate between the longest power-of-two prefix and suffix. If that is not the
    /// whole vector, they also mix its two halves.
    pub fn apply(&self, vector: &mut [f32]) {
        let dimension = vector.len();
        assert_eq!(dimension * ROUND_COUNT, self.signs.len());
        let window_length = 1 << dimension.ilog2();
        vectorize(
            #[inline(always)]
            || {
                for (round, signs) in self.signs.chunks_exact(dimension).enumerate() {
                    for (value, &sign) in vector.iter_mut().zip(signs) {
                        *value *= f32::from(sign);
                    }
                    let window_start = round % 2 * (dimension - window_length);
                    apply_hadamard(&mut vector[window_start..][..window_length]);
                    if window_length < dimension {
                        apply_butterfly(vector.as_chunks_mut().0, FRAC_1_SQRT_2);
                    }
                }
            },
        );
    }
}

#[inline(always)]
fn apply_hadamard(vector: &mut [f32]) {
    let scale = 1.0 / (vector.len() as f32).sqrt();
    let chunks = vector.as_chunks_mut::<16>().0;
    for chunk in chunks.iter_mut() {
        // `black_box` keeps the optimizer from vectorizing across chunks with gathers.
        let chunk = std::hint::black_box(chunk);
        *chunk = mix_lanes::<8>(mix_lanes::<4>(mix_lanes::<2>(mix_lanes::<1>(*chunk))));
    }
    let chunk_count = chunks.len();
    for span in (1..=chunk_count.ilog2()).map(|exponent| 1 << exponent) {
        for group in chunks.chunks_exact_mut(span) {
            apply_butterfly(group, if span == chunk_count { scale } else { 1.0 });
        }
    }
}

#[inline(always)]
fn mix_lanes<const STRIDE: usize>(values: [f32; 16]) -> [f32; 16] {
    array::from_fn(|lane| {
        values[lane ^ STRIDE] + values[lane] * if lane & STRIDE == 0 { 1.0 } else { -1.0 }
    })
}

/// Replaces the two halves by their scaled sum and difference.
#[inline(always)]
fn apply_butterfly(chunks: &mut [[f32; 16]], scale: f32) {
    let (first_half, second_half) = chunks.split_at_mut(chunks.len() / 2);
    for (first, second) in first_half.iter_mut().zip(second_half) {
        let (left, right) = (*std::hint::black_box(&*first), *second);
        *first = array::from_fn(|lane| (left[lane] + right[lane]) * scale);
        *second = array::from_fn(|lane| (left[lane] - right[lane]) * scale);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{compute_dot, find_max_magnitude};

    #[test]
    fn rotation_keeps_axes_orthonormal_and_spreads_them() {
        for dimension in [64, 192, 768, 960] {
            let rotation = Rotation::new(dimension, 7);
            let [first, last] = [0, dimension - 1].map(|axis| {
                let mut vector = vec![0.0; dimension];
                vector[axis] = 1.0;
                rotation.apply(&mut vector);
                assert!((compute_dot(&vector, &vector) - 1.0).abs() < 1e-5);
                assert!(find_max_magnitude(&vector) < 6.0 / (dimension as f32).sqrt());
                vector
            });
            assert!(compute_dot(&first, &last).abs() < 1e-5);
        }
    }
}
