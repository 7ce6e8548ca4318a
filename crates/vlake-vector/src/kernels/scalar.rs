//! The portable reference kernels.

use super::{Block, BlockQueue, split_blocks};
use crate::ValueRange;
use crate::hits::BatchOutput;
use crate::panel::{Line, NearestLanes, ScoredTile};
use crate::scan_code::{BLOCK_ROW_COUNT, LookupTables, ScanJob};

pub fn run_job<T>(job: impl FnOnce() -> T) -> T {
    job()
}

pub fn multiply_rows(query: &[i16], codes: &[i8], products: &mut [i32]) {
    for (code, product) in codes.chunks_exact(query.len()).zip(products) {
        let terms =
            query.iter().zip(code).map(|(&left, &right)| i32::from(left) * i32::from(right));
        *product = terms.fold(0, i32::wrapping_add);
    }
}

pub fn multiply_pairs(query: &[i16], first: &[i8], second: &[i8]) -> [i32; 5] {
    let mut sums = [0i32; 5];
    for ((&query, &first), &second) in query.iter().zip(first).zip(second) {
        let pairs = list_pairs(i32::from(query), i32::from(first), i32::from(second));
        for (sum, (left, right)) in sums.iter_mut().zip(pairs) {
            *sum = sum.wrapping_add(left * right);
        }
    }
    sums
}

/// The operands of each product of [`multiply_pairs`].
#[inline(always)]
pub fn list_pairs<T: Copy>(query: T, first: T, second: T) -> [(T, T); 5] {
    [(query, first), (query, second), (first, first), (first, second), (second, second)]
}

pub fn multiply_panel(panel: &[Line], codes: &[[i8; 4]], _: &[i32], products: &mut [[i32; 16]]) {
    for (row, products) in codes.chunks_exact(panel.len()).zip(products) {
        *products = [0; 16];
        for (line, code) in panel.iter().zip(row) {
            for (product, values) in products.iter_mut().zip(&line.0) {
                let terms = values.iter().zip(code);
                *product +=
                    terms.map(|(&left, &right)| i32::from(left) * i32::from(right)).sum::<i32>();
            }
        }
    }
}

pub fn interleave_rows(rows: &[&[i8]; 16], panel: &mut [Line]) {
    for (lane, row) in rows.iter().enumerate() {
        for (line, values) in panel.iter_mut().zip(row.as_chunks().0) {
            line.0[lane] = *values;
        }
    }
}

pub fn update_nearest<const N: usize>(tile: &ScoredTile<'_>, nearest: &mut NearestLanes<N>) {
    for (index, products, scale, bias) in tile.iter() {
        for (lane, (&product, point_scale)) in products.iter().zip(tile.point_scales).enumerate() {
            let score = product as f32 * (point_scale * scale) - bias;
            for rank in (0..N).rev() {
                if score > nearest.scores[rank][lane] {
                    if rank + 1 < N {
                        nearest.scores[rank + 1][lane] = nearest.scores[rank][lane];
                        nearest.indexes[rank + 1][lane] = nearest.indexes[rank][lane];
                    }
                    (nearest.scores[rank][lane], nearest.indexes[rank][lane]) = (score, index);
                } else {
                    break;
                }
            }
        }
    }
}

pub fn apply_hadamard(blocks: &mut [[f32; 64]], scale: f32) {
    for block in blocks {
        for stride in [1, 2, 4, 8, 16, 32] {
            for group in block.chunks_exact_mut(2 * stride) {
                let (first_half, second_half) = group.split_at_mut(stride);
                for (first, second) in first_half.iter_mut().zip(second_half) {
                    (*first, *second) = (*first + *second, *first - *second);
                }
            }
        }
        block.iter_mut().for_each(|value| *value *= scale);
    }
}

#[inline(always)]
pub fn count_greater(values: &[f32], threshold: f32) -> usize {
    values.iter().map(|&value| u32::from(value > threshold)).sum::<u32>() as usize
}

#[inline(always)]
pub fn measure_values(values: &[f32]) -> ValueRange {
    let mut range = ValueRange { min: f32::INFINITY, max: f32::NEG_INFINITY, present_count: 0 };
    for &value in values {
        let is_present = value > f32::NEG_INFINITY;
        range.min = range.min.min(if is_present { value } else { f32::INFINITY });
        range.max = range.max.max(value);
        range.present_count += usize::from(is_present);
    }
    range
}

#[inline(always)]
pub fn mask_greater(values: &[f32], threshold: f32) -> u64 {
    values.iter().enumerate().map(|(index, &value)| u64::from(value > threshold) << index).sum()
}

pub fn list_greater(values: &[f32], threshold: f32, first_index: u32, indexes: &mut Vec<u32>) {
    for (start, values) in (first_index..).step_by(64).zip(values.chunks(64)) {
        append_bit_indexes(mask_greater(values, threshold), start, indexes);
    }
}

/// Appends `start` plus the index of each set bit. It writes them in groups, so that the length of its loop is easier
/// to predict.
#[inline(always)]
pub fn append_bit_indexes(mut mask: u64, start: u32, indexes: &mut Vec<u32>) {
    let length = indexes.len() + mask.count_ones() as usize;
    loop {
        let mut group = [0; 8];
        for index in &mut group {
            (*index, mask) = (start + mask.trailing_zeros(), mask & mask.wrapping_sub(1));
        }
        indexes.extend_from_slice(&group);
        if mask == 0 {
            return indexes.truncate(length);
        }
    }
}

pub fn scan_batch<const N: usize>(
    queue: &mut BlockQueue<'_>,
    threshold: f32,
    output: BatchOutput<'_>,
) -> usize {
    let (tables, mut writer) = (queue.get_tables(), output.into_writer());
    for (job, block, first_index) in queue.pop_batch::<N>(true) {
        let bounds = compute_bounds(tables, job, block);
        writer.push_block(bounds, first_index, has_hit(bounds, threshold));
    }
    writer.kept_count
}

pub fn score_blocks<const N: usize>(
    tables: &LookupTables,
    job: &ScanJob<'_>,
    bounds: &mut [[f32; 16]],
) {
    for (index, block) in split_blocks::<N>(tables, job).enumerate() {
        bounds[index] = compute_bounds(tables, job, block);
    }
}

#[inline(always)]
fn compute_bounds(tables: &LookupTables, job: &ScanJob<'_>, block: Block<'_>) -> [f32; 16] {
    let mut sums = [0u32; BLOCK_ROW_COUNT];
    for (word, [low_tables, high_tables]) in block.words.iter().zip(block.tables) {
        for (position, &byte) in word.iter().enumerate() {
            let table_start = position / 16 * 16;
            let low = low_tables[table_start + usize::from(byte & 15)];
            let high = high_tables[table_start + usize::from(byte >> 4)];
            sums[position % 16] += u32::from(low) + u32::from(high);
        }
    }
    convert_sums(tables, job, block, sums)
}

/// Turns a block's sums of table entries into bounds.
#[inline(always)]
pub fn convert_sums(
    tables: &LookupTables,
    job: &ScanJob<'_>,
    block: Block<'_>,
    sums: [u32; BLOCK_ROW_COUNT],
) -> [f32; BLOCK_ROW_COUNT] {
    std::array::from_fn(|row| {
        let packed = u32::from_le_bytes(block.factors.as_chunks().0[row]);
        let (factor, offset) = (f32::from_bits(packed << 16), f32::from_bits(packed & !0xffff));
        let margin = if factor.is_sign_negative() { job.outlier_margin } else { job.margin };
        let product = sums[row] as f32 * tables.scale + (tables.bias + margin);
        product * factor.abs() + offset + job.base_score
    })
}

/// Whether one of `bounds` is at least `threshold`.
#[inline(always)]
pub fn has_hit(bounds: [f32; BLOCK_ROW_COUNT], threshold: f32) -> bool {
    bounds.iter().fold(false, |has_hit, &bound| has_hit | (bound >= threshold))
}
