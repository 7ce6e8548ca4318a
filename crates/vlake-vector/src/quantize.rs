//! Fixed-point forms of vectors.

use crate::kernels::create_array;
use crate::{DIMENSION_ALIGNMENT, InstructionSet, ScaledCode, compute_dot_f64, vectorize};

const MAX_I8: f32 = 127.0;

/// Rounds to the nearest integer, for magnitudes below 2^22. Unlike `as`, which saturates, the
/// addition of a constant vectorizes to one instruction.
#[inline(always)]
pub(crate) fn round(value: f32) -> i32 {
    const SHIFT: f32 = 12_582_912.0;
    ((value + SHIFT).to_bits() as i32).wrapping_sub(SHIFT.to_bits() as i32)
}

pub fn find_max_magnitude(vector: &[f32]) -> f32 {
    // Non-negative floats order like their bits, and an integer maximum vectorizes.
    f32::from_bits(vectorize(
        #[inline(always)]
        || vector.iter().fold(0, |max_bits, value| value.abs().to_bits().max(max_bits)),
    ))
}

/// Writes `round(vector / scale)` to `code`, padded with zeros, and returns the scale.
pub fn quantize_i8(vector: &[f32], code: &mut [i8]) -> f32 {
    let scale = (find_max_magnitude(vector) / MAX_I8).max(f32::MIN_POSITIVE);
    quantize(vector, scale, code, |value| value as i8);
    scale
}

/// Quantizes to about 16 bits: `vector ~ scale * (coarse + fine / 254)`. `coarse` alone is the
/// nearest 8-bit code. The returned scale is exact as a bf16.
pub fn quantize_two_levels(vector: &[f32], coarse: &mut [i8], fine: &mut [i8]) -> f32 {
    let min_scale = (find_max_magnitude(vector) / MAX_I8).max(f32::MIN_POSITIVE);
    let scale = f32::from_bits((min_scale.to_bits() + 0xffff) & !0xffff);
    let inverse_scale = 1.0 / scale;
    vectorize(
        #[inline(always)]
        || {
            for ((value, coarse), fine) in vector.iter().zip(coarse).zip(fine) {
                let rounded = round(value * inverse_scale);
                *coarse = rounded as i8;
                *fine = round((value * inverse_scale - rounded as f32) * (2.0 * MAX_I8)) as i8;
            }
        },
    );
    scale
}

#[inline(always)]
fn quantize<T: Copy>(vector: &[f32], scale: f32, code: &mut [T], narrow: impl Fn(i32) -> T) {
    let (code, padding) = code.split_at_mut(vector.len());
    padding.fill(narrow(0));
    let inverse_scale = 1.0 / scale;
    vectorize(
        #[inline(always)]
        || {
            for (code, value) in code.iter_mut().zip(vector) {
                *code = narrow(round(value * inverse_scale));
            }
        },
    );
}

/// A vector in 16-bit fixed point, padded with zeros, for exact integer products with 8-bit rows.
#[derive(Default)]
pub struct QuantizedQuery {
    values: Vec<i16>,
    scale: f32,
    /// Of `values`.
    squared_norm: i64,
}

impl QuantizedQuery {
    pub fn new(vector: &[f32]) -> Self {
        let mut values = vec![0; vector.len().next_multiple_of(DIMENSION_ALIGNMENT)];
        // By Cauchy-Schwarz, this norm keeps the product with any 8-bit row below 2^30.
        let max_norm = f64::from(1 << 30) / (128.0 * (values.len() as f64).sqrt());
        let norm_scale = (compute_dot_f64(vector, vector).sqrt() / max_norm) as f32;
        let scale = (find_max_magnitude(vector) / 32_000.0).max(norm_scale).max(f32::MIN_POSITIVE);
        quantize(vector, scale, &mut values, |value| value as i16);
        let squared_norm = vectorize(
            #[inline(always)]
            || values.iter().map(|&value| i64::from(i32::from(value).pow(2))).sum(),
        );
        Self { values, scale, squared_norm }
    }

    /// Each component is within about `scale / 2` of `scale * value`.
    pub fn get_scale(&self) -> f32 {
        self.scale
    }

    /// The dot product with `row`.
    #[inline]
    pub fn multiply_code(&self, row: ScaledCode<'_>) -> f32 {
        let mut products = [0];
        self.multiply_rows(row.code, &mut products);
        products[0] as f32 * self.scale * row.scale
    }

    /// Returns the dot product with `centroid + residual`, and the squared distance from it. The products are exact
    /// integers, so the only error is that of the query's quantization.
    #[inline(always)]
    pub fn compare_with_sum(&self, centroid: ScaledCode<'_>, residual: ScaledCode<'_>) -> [f64; 2] {
        let products =
            InstructionSet::get_active().multiply_pairs(&self.values, centroid.code, residual.code);
        let [query_centroid, query_residual, centroid_square, centroid_residual, residual_square] =
            create_array(|index| f64::from(products[index]));
        let (scale, centroid, residual) =
            (f64::from(self.scale), f64::from(centroid.scale), f64::from(residual.scale));
        let dot = scale * (centroid * query_centroid + residual * query_residual);
        let squared_norms = scale * scale * self.squared_norm as f64
            + centroid * (centroid * centroid_square + 2.0 * residual * centroid_residual)
            + residual * residual * residual_square;
        [dot, (squared_norms - 2.0 * dot).max(0.0)]
    }

    /// Writes the exact integer dot product with each row of the row-major `codes`.
    pub fn multiply_rows(&self, codes: &[i8], products: &mut [i32]) {
        InstructionSet::get_active().multiply_rows(&self.values, codes, products);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_vector(magnitude: f32) -> Vec<f32> {
        (0..100).map(|index| (index as f32 * 0.7).sin() * magnitude).collect()
    }

    #[test]
    fn codes_are_within_half_a_step_at_any_magnitude() {
        for magnitude in [0.0, 1e-42, 1e-20, 1.0, 3e38] {
            let vector = create_vector(magnitude);
            let (mut code, mut fine) = ([9; 128], [0; 100]);
            let scale = f64::from(quantize_i8(&vector, &mut code));
            assert_eq!(code[100..], [0; 28]);
            for (&value, code) in vector.iter().zip(code) {
                assert!((f64::from(value) / scale - f64::from(code)).abs() < 0.501);
            }
            let scale = f64::from(quantize_two_levels(&vector, &mut code, &mut fine));
            for ((&value, code), fine) in vector.iter().zip(code).zip(fine) {
                let decoded = f64::from(code) + f64::from(fine) / 254.0;
                assert!((f64::from(value) / scale - decoded).abs() < 0.51 / 254.0);
            }
        }
    }

    #[test]
    fn comparison_with_a_sum_has_only_the_error_of_the_query() {
        let (centroid, mut codes) = (create_vector(1.0), [[0; 128]; 2]);
        let residual = Vec::from_iter(centroid.iter().rev().map(|value| value / 10.0));
        let scales = [quantize_i8(&centroid, &mut codes[0]), quantize_i8(&residual, &mut codes[1])];
        let [centroid, residual] =
            [0, 1].map(|it| ScaledCode { scale: scales[it], code: &codes[it] });
        let mut row = centroid.decode();
        residual.add_to(&mut row);
        for offset in [0.0, 0.01, 1.0] {
            let vector = Vec::from_iter(row.iter().map(|value| value + offset));
            let query = QuantizedQuery::new(&vector);
            let [dot, squared_distance] = query.compare_with_sum(centroid, residual);
            let max_error = f64::from(query.get_scale()) / 2.0 * 128f64.sqrt();
            let row_norm = compute_dot_f64(&row, &row).sqrt();
            assert!((dot - compute_dot_f64(&vector, &row)).abs() < max_error * row_norm);
            assert!(
                (squared_distance.sqrt() - f64::from(offset) * 128f64.sqrt()).abs() < max_error
            );
        }
    }

    #[test]
    fn largest_product_does_not_overflow() {
        let (query, mut products) = (QuantizedQuery::new(&[1.0; 4096]), [0]);
        query.multiply_rows(&[-128; 4096], &mut products);
        assert!((products[0] as f32 * query.get_scale() / (-128.0 * 4096.0) - 1.0).abs() < 1e-3);
    }
}
