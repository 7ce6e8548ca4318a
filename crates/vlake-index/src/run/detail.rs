//! What an entry stores beyond its 8-bit code, so that its precision can follow the data.

use bytemuck::{cast, cast_slice};
use vlake_vector::{DIMENSION_ALIGNMENT, ScaledCode, vectorize};

/// A step of the 8-bit code is this many steps of a fine code, and of a short code.
const FINE_STEP_COUNT: f32 = 254.0;
const SHORT_STEP_COUNT: f32 = 4.0;
/// A group of a short code has two bits of each of 64 dimensions: byte `i` has dimensions `i`,
/// `i + 16`, `i + 32` and `i + 48`, from its lowest bits.
const SHORT_GROUP_SIZE_BYTES: usize = 16;
/// The vector's hash and the rounding of the transform raise a fine code's error by up to this factor.
const FINE_ERROR_FACTOR: f32 = 1.5;

#[derive(Clone, Copy)]
pub(crate) enum Detail<'a> {
    None,
    /// Eight more bits of each value of the residual.
    Fine(&'a [u8]),
    /// The first two of those bits.
    Short(&'a [u8]),
    /// The row's `f32` values, padded with zeros to the length of the code.
    Vector(&'a [u8]),
}

/// The stored number of a kind of [`Detail`].
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DetailKind {
    None,
    Fine,
    Short,
    Vector,
}

impl DetailKind {
    pub(super) fn from_number(number: u16) -> Option<Self> {
        [Self::None, Self::Fine, Self::Short, Self::Vector].get(usize::from(number)).copied()
    }

    /// For a code of `dimension` values.
    #[inline]
    pub fn get_size_bytes(self, dimension: usize) -> usize {
        [0, dimension, dimension / 4, dimension * size_of::<f32>()][self as usize]
    }

    #[inline]
    pub(super) fn create_detail(self, bytes: &[u8]) -> Detail<'_> {
        match self {
            Self::None => Detail::None,
            Self::Fine => Detail::Fine(bytes),
            Self::Short => Detail::Short(bytes),
            Self::Vector => Detail::Vector(bytes),
        }
    }

    /// The quantization step of a residual whose 8-bit code has the step `scale`.
    #[inline]
    pub fn compute_step(self, scale: f32) -> f32 {
        const FINE_SHARE: f32 = FINE_ERROR_FACTOR / FINE_STEP_COUNT;
        scale * [1.0, FINE_SHARE, 1.0 / SHORT_STEP_COUNT, 0.0][self as usize]
    }
}

impl<'a> Detail<'a> {
    #[inline]
    pub fn split(self) -> (DetailKind, &'a [u8]) {
        match self {
            Self::None => (DetailKind::None, &[]),
            Self::Fine(bytes) => (DetailKind::Fine, bytes),
            Self::Short(bytes) => (DetailKind::Short, bytes),
            Self::Vector(bytes) => (DetailKind::Vector, bytes),
        }
    }

    /// Subtracts from `values` what a fine or short code adds to an 8-bit code with the step `scale`.
    #[inline(always)]
    pub fn subtract_from(self, scale: f32, values: &mut [f32]) {
        match self {
            Self::None | Self::Vector(_) => {}
            Self::Fine(code) => scale_fine_code(code, scale).negate().add_to(values),
            Self::Short(code) => vectorize(
                #[inline(always)]
                || {
                    let groups = values.as_chunks_mut().0.iter_mut();
                    for (group, bytes) in groups.zip(code.as_chunks().0) {
                        *group = subtract_short_group(group, bytes, scale);
                    }
                },
            ),
        }
    }

    /// Writes `point` to `differences`, less what [`Self::subtract_from`] subtracts.
    #[inline(always)]
    pub fn write_differences(self, scale: f32, point: &[f32], differences: &mut [f32]) {
        let Self::Short(code) = self else {
            differences.copy_from_slice(point);
            return self.subtract_from(scale, differences);
        };
        let groups = differences.as_chunks_mut().0.iter_mut().zip(point.as_chunks().0);
        for ((differences, values), bytes) in groups.zip(code.as_chunks().0) {
            *differences = subtract_short_group(values, bytes, scale);
        }
    }

    /// Appends the short code for `dimension` values: zeros, unless this is a fine or short code.
    pub(super) fn write_short_code(self, dimension: usize, output: &mut Vec<u8>) {
        match self {
            Self::Short(code) => output.extend_from_slice(code),
            Self::Fine(code) => {
                for group in code.as_chunks::<SHORT_GROUP_SIZE_BYTES>().0.as_chunks::<4>().0 {
                    let pack = |lane: usize| {
                        let levels = group.iter().rev().map(|values| (values[lane] ^ 0x80) >> 6);
                        levels.fold(0, |byte, level| byte << 2 | level)
                    };
                    output.extend(std::array::from_fn::<u8, SHORT_GROUP_SIZE_BYTES, _>(pack));
                }
            }
            Self::None | Self::Vector(_) => {
                output.resize(output.len() + DetailKind::Short.get_size_bytes(dimension), 0)
            }
        }
    }
}

/// What the fine `code` adds to an 8-bit code with the step `scale`.
#[inline(always)]
pub(crate) fn scale_fine_code(code: &[u8], scale: f32) -> ScaledCode<'_> {
    ScaledCode { scale: scale / FINE_STEP_COUNT, code: cast_slice(code) }
}

/// As [`Detail::subtract_from`], for one group of a short code.
#[inline(always)]
fn subtract_short_group(
    values: &[f32; DIMENSION_ALIGNMENT],
    bytes: &[u8; SHORT_GROUP_SIZE_BYTES],
    scale: f32,
) -> [f32; DIMENSION_ALIGNMENT] {
    // The optimizer leaves a loop over the four shifts scalar.
    let (step, levels) = (scale / SHORT_STEP_COUNT, bytes.map(i32::from));
    let [first, second, third, fourth] = cast(*values);
    cast([
        subtract_levels::<0>(first, levels, step),
        subtract_levels::<2>(second, levels, step),
        subtract_levels::<4>(third, levels, step),
        subtract_levels::<6>(fourth, levels, step),
    ])
}

/// Subtracts the two bits at `SHIFT` of each of `levels`.
#[inline(always)]
fn subtract_levels<const SHIFT: u32>(
    mut values: [f32; SHORT_GROUP_SIZE_BYTES],
    levels: [i32; SHORT_GROUP_SIZE_BYTES],
    step: f32,
) -> [f32; SHORT_GROUP_SIZE_BYTES] {
    for lane in 0..SHORT_GROUP_SIZE_BYTES {
        values[lane] -= step * ((levels[lane] >> SHIFT & 3) as f32 - 1.5);
    }
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_code_is_within_half_its_step_of_the_fine_code() {
        let fine_code: Vec<u8> =
            (0..192).map(|index: i32| (index * 37 % 255 - 127) as u8).collect();
        let (mut short_code, mut errors) = (Vec::new(), vec![0.0; 192]);
        Detail::Fine(&fine_code).write_short_code(192, &mut short_code);
        Detail::Fine(&fine_code).subtract_from(-1.0, &mut errors);
        Detail::Short(&short_code).subtract_from(1.0, &mut errors);
        assert!(errors.iter().all(|error| error.abs() < 0.51 / SHORT_STEP_COUNT), "{errors:?}");
    }
}
