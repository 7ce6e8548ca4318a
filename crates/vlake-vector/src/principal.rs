//! Principal axes by subspace iteration.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::matrix::{multiply_column_pairs, multiply_row_pairs};
use crate::{compute_dot, vectorize};

const ITERATION_COUNT: usize = 5;

/// Added to the covariance's diagonal, relative to its trace, so that the axes stay independent
/// when the points span fewer dimensions.
const REGULARIZATION: f32 = 1e-4;

/// Returns `axis_count` orthonormal rows. Each prefix of them approximates the subspace of that
/// dimension in which the centered `points` vary most.
pub fn compute_principal_axes(
    points: &[f32],
    dimension: usize,
    axis_count: usize,
    seed: u64,
) -> Vec<f32> {
    let mut covariance = multiply_column_pairs(points, dimension);
    let trace = covariance.iter().step_by(dimension + 1).sum::<f32>().max(f32::MIN_POSITIVE);
    covariance.iter_mut().for_each(|value| *value /= trace);
    covariance.iter_mut().step_by(dimension + 1).for_each(|value| *value += REGULARIZATION);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut axes: Vec<f32> =
        (0..axis_count * dimension).map(|_| rng.random_range(-1.0..1.0)).collect();
    for _ in 0..ITERATION_COUNT {
        axes = multiply_row_pairs(&axes, &covariance, dimension);
        orthonormalize(&mut axes, dimension);
    }
    axes
}

/// Returns the sum of the squared coordinates of `points` along each of `axes`.
pub fn measure_axis_variances(points: &[f32], axes: &[f32], dimension: usize) -> Vec<f32> {
    let coordinates = multiply_row_pairs(axes, points, dimension);
    coordinates.chunks_exact(points.len() / dimension).map(|axis| compute_dot(axis, axis)).collect()
}

/// Modified Gram-Schmidt on linearly independent rows.
pub fn orthonormalize(rows: &mut [f32], dimension: usize) {
    for start in (0..rows.len()).step_by(dimension) {
        let (axis, later_rows) = rows[start..].split_at_mut(dimension);
        let norm = compute_dot(axis, axis).sqrt();
        axis.iter_mut().for_each(|value| *value /= norm);
        for row in later_rows.chunks_exact_mut(dimension) {
            let overlap = compute_dot(row, axis);
            vectorize(
                #[inline(always)]
                || row.iter_mut().zip(&*axis).for_each(|(value, axis)| *value -= overlap * axis),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leading_axes_hold_the_variance_and_the_rest_stay_orthonormal() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(4);
        let points: Vec<f32> = (0..200 * 64)
            .map(|index| if index % 16 == 3 { rng.random_range(-1.0..1.0) } else { 0.0 })
            .collect();
        let axes = compute_principal_axes(&points, 64, 8, 0);
        let leading: f32 = measure_axis_variances(&points, &axes, 64)[..4].iter().sum();
        assert!(leading > 0.999 * compute_dot(&points, &points));
        for (index, product) in multiply_row_pairs(&axes, &axes, 64).into_iter().enumerate() {
            assert!((product - f32::from(index % 9 == 0)).abs() < 1e-3);
        }
    }
}
