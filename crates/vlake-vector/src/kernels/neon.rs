//! Kernels for NEON, which every AArch64 processor has. The compiler vectorizes the others.

use std::arch::aarch64::*;

use bytemuck::cast;

pub use super::scalar::{
    apply_hadamard, count_greater, interleave_rows, list_greater, mask_greater, measure_values,
    multiply_pairs, multiply_rows, run_job, update_nearest,
};
use super::{Block, BlockQueue, scalar, split_blocks};
use crate::hits::BatchOutput;
use crate::panel::Line;
use crate::scan_code::{LookupTables, ScanJob};

#[target_feature(enable = "neon")]
pub fn scan_batch<const N: usize>(
    queue: &mut BlockQueue<'_>,
    threshold: f32,
    output: BatchOutput<'_>,
) -> usize {
    let (tables, mut writer) = (queue.get_tables(), output.into_writer());
    for (job, block, first_index) in queue.pop_batch::<N>(true) {
        let bounds = compute_bounds(tables, job, block);
        writer.push_block(bounds, first_index, scalar::has_hit(bounds, threshold));
    }
    writer.kept_count
}

#[target_feature(enable = "neon")]
pub fn score_blocks<const N: usize>(
    tables: &LookupTables,
    job: &ScanJob<'_>,
    bounds: &mut [[f32; 16]],
) {
    for (index, block) in split_blocks::<N>(tables, job).enumerate() {
        bounds[index] = compute_bounds(tables, job, block);
    }
}

/// Sums are kept in 16 bits, each over half of the code bytes: at most 256 times 254.
#[inline]
#[target_feature(enable = "neon")]
fn compute_bounds(tables: &LookupTables, job: &ScanJob<'_>, block: Block<'_>) -> [f32; 16] {
    let split_lanes = cast::<[u8; 64], [uint8x16_t; 4]>;
    let mut sums = [[vdupq_n_u16(0); 2]; 2];
    for (word, [low_tables, high_tables]) in block.words.iter().zip(block.tables) {
        for (lane, codes) in split_lanes(*word).into_iter().enumerate() {
            let values = vaddq_u8(
                vqtbl1q_u8(split_lanes(*low_tables)[lane], vandq_u8(codes, vdupq_n_u8(15))),
                vqtbl1q_u8(split_lanes(*high_tables)[lane], vshrq_n_u8::<4>(codes)),
            );
            let [first_rows, last_rows] = sums[lane % 2];
            sums[lane % 2] =
                [vaddw_u8(first_rows, vget_low_u8(values)), vaddw_high_u8(last_rows, values)];
        }
    }
    let [even, odd]: [[u16; 16]; 2] = cast(sums);
    let sums = std::array::from_fn(|row| u32::from(even[row]) + u32::from(odd[row]));
    scalar::convert_sums(tables, job, block, sums)
}

/// Each sum holds two lanes of the panel, each as two partial sums.
#[target_feature(enable = "neon")]
pub fn multiply_panel(panel: &[Line], codes: &[[i8; 4]], _: &[i32], products: &mut [[i32; 16]]) {
    for (row, products) in codes.chunks_exact(panel.len()).zip(products) {
        let mut totals = [vdupq_n_s32(0); 8];
        for (line, &code) in panel.iter().zip(row) {
            let code: int8x8_t = cast([code; 2]);
            for (total, values) in totals.iter_mut().zip(cast::<_, [int8x8_t; 8]>(line.0)) {
                *total = vpadalq_s16(*total, vmull_s8(values, code));
            }
        }
        *products = cast::<_, [[i32; 2]; 16]>(totals).map(|[first, second]| first + second);
    }
}
