//! A random rotation in O(d log d): rounds of sign flips and Walsh-Hadamard transforms.

use std::f32::consts::FRAC_1_SQRT_2;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::kernels::create_array;
use crate::{DIMENSION_ALIGNMENT, InstructionSet, vectorize};

const ROUND_COUNT: usize = 3;
/// A kernel transforms this many values in registers. Passes over the vector join the blocks.
const BLOCK_LENGTH: usize = 64;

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

    pub fn has_dimension(&self, dimension: usize) -> bool {
        self.signs.len() == ROUND_COUNT * dimension
    }

    /// Rounds alternate between the longest power-of-two prefix and suffix. If that is not the
    /// whole vector, they also mix its two halves.
    pub fn apply(&self, vector: &mut [f32]) {
        let dimension = vector.len();
        assert_eq!(dimension * ROUND_COUNT, self.signs.len());
        let window_length = 1 << dimension.ilog2();
        let scale = 1.0 / (window_length as f32).sqrt();
        let instruction_set = InstructionSet::get_active();
        for (round, signs) in self.signs.chunks_exact(dimension).enumerate() {
            let window_start = round % 2 * (dimension - window_length);
            let window = window_start..window_start + window_length;
            vectorize(
                #[inline(always)]
                || {
                    vector
                        .iter_mut()
                        .zip(signs)
                        .for_each(|(value, &sign)| *value *= f32::from(sign))
                },
            );
            let block_scale = if window_length == BLOCK_LENGTH { scale } else { 1.0 };
            instruction_set.apply_hadamard(vector[window.clone()].as_chunks_mut().0, block_scale);
            if dimension == BLOCK_LENGTH {
                continue;
            }
            vectorize(
                #[inline(always)]
                || {
                    let blocks = vector[window].as_chunks_mut().0;
                    let block_count = blocks.len();
                    for span in (1..=block_count.ilog2()).map(|exponent| 1 << exponent) {
                        for group in blocks.chunks_exact_mut(span) {
                            apply_butterfly::<BLOCK_LENGTH>(
                                group,
                                if span == block_count { scale } else { 1.0 },
                            );
                        }
                    }
                    if window_length < dimension {
                        apply_butterfly::<{ BLOCK_LENGTH / 2 }>(
                            vector.as_chunks_mut().0,
                            FRAC_1_SQRT_2,
                        );
                    }
                },
            );
        }
    }
}

/// Replaces the two halves by their scaled sum and difference.
#[inline(always)]
fn apply_butterfly<const N: usize>(chunks: &mut [[f32; N]], scale: f32) {
    let (first_half, second_half) = chunks.split_at_mut(chunks.len() / 2);
    for (first, second) in first_half.iter_mut().zip(second_half) {
        // `black_box` keeps the optimizer from vectorizing across chunks with gathers.
        let (left, right) = (*std::hint::black_box(&*first), *second);
        *first = create_array(|lane| (left[lane] + right[lane]) * scale);
        *second = create_array(|lane| (left[lane] - right[lane]) * scale);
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
