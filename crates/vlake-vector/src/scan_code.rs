//! Scan codes: one or two bits a dimension, scored by table lookups, 16 rows at a time.
//!
//! ```text
//! block = | word 0 | word 1 | ... | factors |                       64 bytes each
//! word  = | code byte 4w of rows 0..16 | byte 4w+1 | byte 4w+2 | byte 4w+3 |
//! factors = | row 0: factor bf16, offset bf16 | row 1 | ... | row 15 |
//! ```
//!
//! Dimensions fill a code from its lowest bit. A code stands for a vector of *levels* with a mean
//! square of about 1, and a row's bound is
//! `base_score + offset + |factor| * (dot(query, levels) + margin)`. A negative factor marks an
//! *outlier*, for which a scan has a second margin.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::kernels::create_array;
use crate::{DIMENSION_ALIGNMENT, Hits, InstructionSet, Scanner, compute_dot, vectorize};

pub const BLOCK_ROW_COUNT: usize = 16;

/// Two entries must add up within a byte.
const MAX_TABLE_ENTRY: f32 = 127.0;

/// The two-bit Lloyd-Max quantizer of a standard normal value, with levels scaled to unit variance.
const TWO_BIT_THRESHOLD: f32 = 0.9816;
const TWO_BIT_LEVELS: [f32; 4] = [-0.482, 0.482, -1.608, 1.608];
const ONE_BIT_LEVELS: [f32; 2] = [-1.0, 1.0];

/// A factor of 0 and an offset of minus infinity, which no finite threshold admits.
const PADDING_FACTORS: u32 = f32::NEG_INFINITY.to_bits();

/// The high half of an `f32`, little-endian.
#[derive(Clone, Copy, Debug, Pod, Zeroable, Serialize, Deserialize)]
#[repr(transparent)]
pub struct Bf16(pub [u8; 2]);

impl Bf16 {
    #[inline]
    pub fn round(value: f32) -> Self {
        Self(((value.to_bits().wrapping_add(0x8000) >> 16) as u16).to_le_bytes())
    }

    /// The least value that is not below `value`.
    #[inline]
    pub fn round_up(value: f32) -> Self {
        let increment = if value > 0.0 { 0xffff } else { 0 };
        Self((((value.to_bits() + increment) >> 16) as u16).to_le_bytes())
    }

    #[inline(always)]
    pub fn widen(self) -> f32 {
        f32::from_bits(u32::from(u16::from_le_bytes(self.0)) << 16)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ScanCodec {
    dimension: usize,
    bit_count: usize,
}

/// For each nibble of a code, its 16 possible contributions to the dot product with one query.
pub struct LookupTables {
    /// For each word, the tables of the low and of the high nibbles of its four code bytes.
    pub(crate) words: Vec<[[u8; 64]; 2]>,
    pub(crate) scale: f32,
    pub(crate) bias: f32,
}

/// Consecutive blocks that share a centroid.
#[derive(Clone, Copy, Default)]
pub struct ScanJob<'a> {
    pub blocks: &'a [u8],
    /// The index that hits report for the first row.
    pub first_index: u32,
    pub base_score: f32,
    pub margin: f32,
    pub outlier_margin: f32,
}

impl ScanCodec {
    #[inline]
    pub fn new(dimension: usize, bit_count: usize) -> Self {
        assert!(Self::is_valid(dimension, bit_count));
        Self { dimension, bit_count }
    }

    /// A longer code would overflow the kernels' 16-bit sums.
    #[inline]
    pub fn is_valid(dimension: usize, bit_count: usize) -> bool {
        matches!(bit_count, 1 | 2)
            && dimension.is_multiple_of(DIMENSION_ALIGNMENT)
            && (1..=4096 >> (bit_count - 1)).contains(&dimension)
    }

    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    #[inline]
    pub fn get_block_size_bytes(&self) -> usize {
        (self.dimension * self.bit_count / 8 + 4) * BLOCK_ROW_COUNT
    }

    /// The sine of the angle between a randomly rotated vector and its levels.
    #[inline]
    pub fn get_relative_error(&self) -> f32 {
        if self.bit_count == 1 { 0.603 } else { 0.343 }
    }

    /// Appends the code of `residual` as row `row` of its cell. `compute_factors` gets the levels and
    /// returns the row's factor and offset, which are also the result.
    pub fn push_row(
        &self,
        blocks: &mut Vec<u8>,
        row: usize,
        residual: &[f32],
        levels: &mut [f32],
        compute_factors: impl FnOnce(&[f32]) -> (Bf16, Bf16),
    ) -> (Bf16, Bf16) {
        let (code_bytes, factors) = self.append_row(blocks, row);
        if self.bit_count == 1 {
            encode_levels::<8>(residual, f32::INFINITY, levels, code_bytes);
        } else {
            let deviation = (compute_dot(residual, residual) / self.dimension as f32).sqrt();
            encode_levels::<4>(residual, TWO_BIT_THRESHOLD * deviation, levels, code_bytes);
        }
        let (factor, offset) = compute_factors(levels);
        *factors = [factor, offset];
        (factor, offset)
    }

    /// Appends row `source_row` of `source_blocks` as row `row` of `blocks`.
    pub fn copy_row(
        &self,
        blocks: &mut Vec<u8>,
        row: usize,
        source_blocks: &[u8],
        source_row: usize,
    ) {
        let (code_bytes, factors) = self.append_row(blocks, row);
        let start = source_row / BLOCK_ROW_COUNT * self.get_block_size_bytes();
        let source_bytes = source_blocks[start + source_row % BLOCK_ROW_COUNT..].iter();
        code_bytes
            .zip(source_bytes.step_by(BLOCK_ROW_COUNT))
            .for_each(|(byte, source)| *byte = *source);
        *factors = self.get_factors(source_blocks, source_row);
    }

    /// Begins a block if row `row` needs one. Returns the row's code bytes, and its factor and offset.
    #[inline]
    fn append_row<'a>(
        &self,
        blocks: &'a mut Vec<u8>,
        row: usize,
    ) -> (impl Iterator<Item = &'a mut u8> + use<'a>, &'a mut [Bf16; 2]) {
        let (block_size, row) = (self.get_block_size_bytes(), row % BLOCK_ROW_COUNT);
        if row == 0 {
            blocks.resize(blocks.len() + block_size - 64, 0);
            blocks.extend([PADDING_FACTORS.to_le_bytes(); BLOCK_ROW_COUNT].as_flattened());
        }
        let block_start = blocks.len() - block_size;
        let (words, factors) = blocks[block_start..].split_at_mut(block_size - 64);
        let words = words.as_chunks_mut::<BLOCK_ROW_COUNT>().0.iter_mut();
        (words.map(move |rows| &mut rows[row]), &mut bytemuck::cast_slice_mut(factors)[row])
    }

    /// The factor and the offset of row `row` of `blocks`.
    #[inline]
    pub fn get_factors(&self, blocks: &[u8], row: usize) -> [Bf16; 2] {
        let block_end = (row / BLOCK_ROW_COUNT + 1) * self.get_block_size_bytes();
        let start = block_end - 4 * (BLOCK_ROW_COUNT - row % BLOCK_ROW_COUNT);
        bytemuck::cast(blocks[start..].as_chunks::<4>().0[0])
    }

    /// The factors of each of `blocks`.
    #[inline(always)]
    pub fn list_factors(&self, blocks: &[u8]) -> impl Iterator<Item = [f32; BLOCK_ROW_COUNT]> {
        let (block_size, mut blocks) = (self.get_block_size_bytes(), blocks);
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let line: [u8; 64] = *blocks.split_off(..block_size)?.last_chunk()?;
                let pairs: [u32; BLOCK_ROW_COUNT] = bytemuck::cast(line);
                Some(create_array(|row| f32::from_bits(pairs[row] << 16)))
            },
        )
    }

    /// The norm of the vector that a row encodes is about this times the magnitude of its factor.
    #[inline]
    pub fn compute_norm_ratio(&self) -> f32 {
        (self.dimension as f32 * (1.0 - self.get_relative_error().powi(2))).sqrt()
    }

    pub fn create_tables(&self, query: &[f32]) -> LookupTables {
        assert_eq!(query.len(), self.dimension);
        match self.bit_count {
            1 => create_tables::<4>(query, &ONE_BIT_LEVELS),
            _ => create_tables::<2>(query, &TWO_BIT_LEVELS),
        }
    }
}

/// Encodes `N` dimensions a byte. The low bit of a dimension is its sign; the high bit, if there is
/// one, tells whether its magnitude exceeds `threshold`.
fn encode_levels<'a, const N: usize>(
    residual: &[f32],
    threshold: f32,
    levels: &mut [f32],
    mut code_bytes: impl Iterator<Item = &'a mut u8>,
) {
    let [small, large] = if N == 8 { [1.0; 2] } else { [TWO_BIT_LEVELS[1], TWO_BIT_LEVELS[3]] };
    vectorize(
        #[inline(always)]
        || {
            for (level, value) in levels.iter_mut().zip(residual) {
                *level = if value.abs() > threshold { large } else { small }.copysign(*value);
            }
        },
    );
    let instruction_set = InstructionSet::get_active();
    for levels in levels.chunks_exact(8 * N) {
        let mut bits = instruction_set.mask_greater(levels, 0.0);
        if N == 4 {
            let is_large = instruction_set.mask_greater(levels, small)
                | !instruction_set.mask_greater(levels, -large);
            bits = spread_bits(bits as u32) | spread_bits(is_large as u32) << 1;
        }
        bits.to_le_bytes().into_iter().zip(&mut code_bytes).for_each(|(bits, byte)| *byte = bits);
    }
}

/// Moves bit `i` to bit `2 * i`.
fn spread_bits(bits: u32) -> u64 {
    // The mask of each step has runs of `shift` ones and zeros.
    let spread =
        |bits: u64, shift: u32| (bits | bits << shift) & (u64::MAX / ((1u64 << shift) + 1));
    [16, 8, 4, 2, 1].into_iter().fold(bits.into(), spread)
}

/// Builds one table for each `N` dimensions.
fn create_tables<const N: usize>(query: &[f32], levels: &[f32]) -> LookupTables {
    let patterns: [[f32; 16]; N] = create_array(|index| {
        create_array(|nibble| levels[(nibble >> (index * 4 / N)) % levels.len()])
    });
    let groups = query.as_chunks::<N>().0;
    let magnitudes = groups.iter().map(|group| group.iter().map(|value| value.abs()).sum::<f32>());
    let max_entry = magnitudes.fold(f32::MIN_POSITIVE, f32::max) * levels[levels.len() - 1];
    let scale = 2.0 * max_entry / MAX_TABLE_ENTRY;
    let mut words = vec![[[0; 64]; 2]; groups.len() / 8];
    vectorize(
        #[inline(always)]
        || {
            for (nibble_index, group) in groups.iter().enumerate() {
                let mut entries = [MAX_TABLE_ENTRY / 2.0; 16];
                for (value, pattern) in group.iter().zip(&patterns) {
                    let value = value / scale;
                    entries = create_array(|nibble| entries[nibble] + value * pattern[nibble]);
                }
                let tables = words[nibble_index / 8][nibble_index % 2].as_chunks_mut::<16>().0;
                tables[nibble_index / 2 % 4] =
                    create_array(|nibble| crate::quantize::round(entries[nibble]) as u8);
            }
        },
    );
    LookupTables { words, scale, bias: -max_entry * groups.len() as f32 }
}

impl LookupTables {
    /// The standard deviation of the rounding error in `dot(query, levels)`.
    pub fn get_rounding_error(&self) -> f32 {
        self.scale * (8.0 * self.words.len() as f32 / 12.0).sqrt()
    }

    /// Appends the blocks of `jobs` that have a bound of at least `threshold`, which must be finite.
    pub fn scan(&self, jobs: &[ScanJob<'_>], threshold: f32, hits: &mut Hits) {
        let mut scanner = Scanner::new(self, Some(threshold), hits);
        jobs.iter().for_each(|job| scanner.push_job(*job));
        scanner.finish();
    }

    /// Writes the bounds of each block of `job`, which the caller has prefetched. Those of the padding
    /// are minus infinity.
    #[inline]
    pub fn score_rows(&self, job: &ScanJob<'_>, bounds: &mut [[f32; BLOCK_ROW_COUNT]]) {
        InstructionSet::get_active().score_blocks(self, job, bounds)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn rounding_up_never_lowers_a_value() {
        for value in [-3.3, -1.0, -1e-30, 0.0, 1e-30, 1.0, 1.001, 3.3f32] {
            let excess = Bf16::round_up(value).widen() - value;
            assert!((0.0..=value.abs() / 128.0).contains(&excess), "{value}");
        }
    }

    #[test]
    fn scan_returns_the_dot_product_with_the_levels() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(3);
        let mut sample = || (0..128).map(|_| rng.random_range(-1.0..1.0)).collect::<Vec<f32>>();
        for bit_count in [1, 2] {
            let (codec, query) = (ScanCodec::new(128, bit_count), sample());
            let (mut blocks, mut levels, mut expected) = (Vec::new(), vec![0.0; 128], Vec::new());
            for row in 0..40 {
                let residual = sample();
                let (factor, margin) = if row % 3 == 0 { (-2.0, 30.0) } else { (2.0, 0.5) };
                let factors = (Bf16::round(factor), Bf16::round(1.0));
                codec.push_row(&mut blocks, row, &residual, &mut levels, |_| factors);
                assert!(levels.iter().zip(&residual).all(|(level, value)| level * value >= 0.0));
                expected.push(10.0 + 1.0 + 2.0 * (compute_dot(&query, &levels) + margin));
            }
            let (tables, mut hits) = (codec.create_tables(&query), Hits::default());
            let job = ScanJob {
                blocks: &blocks,
                first_index: 0,
                base_score: 10.0,
                margin: 0.5,
                outlier_margin: 30.0,
            };
            tables.scan(&[job], f32::MIN, &mut hits);
            let mut rows = Vec::new();
            hits.take_best(usize::MAX, f32::MIN, &mut rows);
            assert_eq!(rows.len(), 40);
            for (bound, row) in rows {
                assert!((bound - expected[row as usize]).abs() < 8.0 * tables.get_rounding_error());
            }
        }
    }
}
