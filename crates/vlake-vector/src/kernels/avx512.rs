//! Kernels for AVX-512 with VBMI and VNNI: Ice Lake, Zen 4 and later.

use std::arch::x86_64::*;

use bytemuck::cast;

pub use super::avx2::interleave_rows;
use super::scalar::list_pairs;
use super::{Block, BlockQueue, create_array, prefetch_line, split_blocks};
use crate::ValueRange;
use crate::hits::BatchOutput;
use crate::panel::{Line, NearestLanes, ScoredTile};
use crate::scan_code::{LookupTables, ScanJob};

/// With a shorter code, the third stage of [`crate::Scanner`] takes more time than it saves.
const MIN_READ_WORD_COUNT: usize = 12;

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vnni")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,popcnt")]
pub fn run_job<T>(job: impl FnOnce() -> T) -> T {
    job()
}

/// Eight rows at a time share each load of the query and one horizontal reduction.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni")]
pub fn multiply_rows(query: &[i16], codes: &[i8], products: &mut [i32]) {
    let (query, codes) = (query.as_chunks::<32>().0, codes.as_chunks::<32>().0);
    let (groups, remainder) = products.as_chunks_mut::<8>();
    let (group_codes, remainder_codes) = codes.split_at(groups.len() * 8 * query.len());
    let mut chunks = group_codes.chunks_exact(8 * query.len());
    for group in groups {
        let codes = chunks.next().expect("each group has its codes");
        let next_codes = chunks.clone().next().unwrap_or(codes);
        *group = cast(reduce_rows(accumulate_rows(query, codes, next_codes)));
    }
    for (product, code) in remainder.iter_mut().zip(remainder_codes.chunks_exact(query.len())) {
        // Two sums halve the latency of a single row.
        let mut sums = [_mm512_setzero_si512(); 2];
        for (values, codes) in query.as_chunks::<2>().0.iter().zip(code.as_chunks::<2>().0) {
            for (sum, (&values, &code)) in sums.iter_mut().zip(values.iter().zip(codes)) {
                let products = _mm512_madd_epi16(cast(values), _mm512_cvtepi8_epi16(cast(code)));
                *sum = _mm512_add_epi32(*sum, products);
            }
        }
        *product = _mm512_reduce_add_epi32(_mm512_add_epi32(sums[0], sums[1]));
    }
}

/// Meanwhile it prefetches `next_codes`. The processor does not recognize eight short streams as one long one.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni")]
fn accumulate_rows(
    query: &[[i16; 32]],
    codes: &[[i8; 32]],
    next_codes: &[[i8; 32]],
) -> [__m512i; 8] {
    assert_eq!(codes.len(), 8 * query.len());
    let mut sums = [_mm512_setzero_si512(); 8];
    for (index, (values, upcoming)) in query.iter().zip(next_codes.as_chunks::<8>().0).enumerate() {
        upcoming.as_chunks::<2>().0.iter().for_each(prefetch_line);
        for (row, sum) in sums.iter_mut().enumerate() {
            // SAFETY: row < 8 and index < query.len(), and the assertion above holds.
            let code = unsafe { codes.get_unchecked(row * query.len() + index) };
            *sum = _mm512_dpwssd_epi32(*sum, cast(*values), _mm512_cvtepi8_epi16(cast(*code)));
        }
    }
    sums
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni")]
pub fn multiply_pairs(query: &[i16], first: &[i8], second: &[i8]) -> [i32; 5] {
    let mut sums = [_mm512_setzero_si512(); 8];
    let codes = first.as_chunks::<32>().0.iter().zip(second.as_chunks::<32>().0);
    for (&values, (&first, &second)) in query.as_chunks::<32>().0.iter().zip(codes) {
        let (first, second) =
            (_mm512_cvtepi8_epi16(cast(first)), _mm512_cvtepi8_epi16(cast(second)));
        for (sum, (left, right)) in sums.iter_mut().zip(list_pairs(cast(values), first, second)) {
            *sum = _mm512_dpwssd_epi32(*sum, left, right);
        }
    }
    let [products @ .., _, _, _]: [i32; 8] = cast(reduce_rows(sums));
    products
}

/// Returns the sum of the lanes of each of `sums`.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl")]
fn reduce_rows(sums: [__m512i; 8]) -> __m256i {
    let even: __m512i = cast(create_array::<i32, 16>(|lane| 2 * lane as i32));
    let odd = _mm512_add_epi32(even, _mm512_set1_epi32(1));
    let add_pairs = |left, right| {
        let evens = _mm512_permutex2var_epi32(left, even, right);
        _mm512_add_epi32(evens, _mm512_permutex2var_epi32(left, odd, right))
    };
    let [a, b, c, d, e, f, g, h] = sums;
    let first_half = add_pairs(add_pairs(a, b), add_pairs(c, d));
    let all = add_pairs(first_half, add_pairs(add_pairs(e, f), add_pairs(g, h)));
    _mm512_castsi512_si256(add_pairs(all, all))
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,popcnt")]
pub fn count_greater(values: &[f32], threshold: f32) -> usize {
    let (chunks, remainder) = values.as_chunks::<64>();
    let count_chunk = |chunk: &[f32]| mask_greater(chunk, threshold).count_ones() as usize;
    chunks.iter().fold(count_chunk(remainder), |count, chunk| count + count_chunk(chunk))
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,popcnt")]
pub fn measure_values(values: &[f32]) -> ValueRange {
    let absent = _mm512_set1_ps(f32::NEG_INFINITY);
    let (mut minima, mut maxima, mut present_count) = (_mm512_set1_ps(f32::INFINITY), absent, 0);
    let mut add_chunk = |chunk: __m512| {
        let mask = _mm512_cmp_ps_mask::<_CMP_GT_OQ>(chunk, absent);
        minima = _mm512_mask_min_ps(minima, mask, chunk, minima);
        maxima = _mm512_max_ps(chunk, maxima);
        present_count += mask.count_ones() as usize;
    };
    let (chunks, remainder) = values.as_chunks::<16>();
    chunks.iter().for_each(|&chunk| add_chunk(cast(chunk)));
    // SAFETY: a masked load reads only the lanes of its mask, which are the elements of `remainder`.
    add_chunk(unsafe {
        _mm512_mask_loadu_ps(absent, (1 << remainder.len()) - 1, remainder.as_ptr())
    });
    let (min, max) = (_mm512_reduce_min_ps(minima), _mm512_reduce_max_ps(maxima));
    ValueRange { min, max, present_count }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl")]
pub fn mask_greater(values: &[f32], threshold: f32) -> u64 {
    let lanes = u64::MAX.unbounded_shr(64 - values.len() as u32);
    let compare = |start: usize| {
        let mask = (lanes >> start) as u16;
        // SAFETY: a masked load reads only the lanes of `mask`, which are elements of `values`.
        let values = unsafe { _mm512_maskz_loadu_ps(mask, values.as_ptr().wrapping_add(start)) };
        let mask = _mm512_mask_cmp_ps_mask::<_CMP_GT_OQ>(mask, values, _mm512_set1_ps(threshold));
        u64::from(mask) << start
    };
    compare(0) | compare(16) | compare(32) | compare(48)
}

/// No branch depends on the values.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,popcnt")]
pub fn list_greater(values: &[f32], threshold: f32, first_index: u32, indexes: &mut Vec<u32>) {
    let mut lanes: __m512i = cast(create_array::<u32, 16>(|lane| first_index + lane as u32));
    for values in values.chunks(64) {
        indexes.reserve(64);
        let (mask, mut length) = (mask_greater(values, threshold), indexes.len());
        for start in (0..values.len()).step_by(16) {
            let mask = (mask >> start) as u16;
            let selected = _mm512_maskz_compress_epi32(mask, lanes);
            // SAFETY: at most `start` indexes precede these 16 in the room that was reserved.
            unsafe { _mm512_storeu_si512(indexes.as_mut_ptr().add(length).cast(), selected) };
            length += mask.count_ones() as usize;
            lanes = _mm512_add_epi32(lanes, _mm512_set1_epi32(16));
        }
        // SAFETY: the stores have initialized the indexes up to `length`.
        unsafe { indexes.set_len(length) };
    }
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,popcnt")]
pub fn scan_batch<const N: usize>(
    queue: &mut BlockQueue<'_>,
    threshold: f32,
    output: BatchOutput<'_>,
) -> usize {
    let (tables, mut writer) = (queue.get_tables(), output.into_writer());
    let reads_lines = Block::get_word_tables::<N>(tables).len() >= MIN_READ_WORD_COUNT;
    for (job, block, first_index) in queue.pop_batch::<N>(reads_lines) {
        let bounds = compute_bounds(tables, job, block);
        let mask = _mm512_cmp_ps_mask::<_CMP_GE_OQ>(bounds, _mm512_set1_ps(threshold));
        writer.push_block(cast(bounds), first_index, mask != 0);
    }
    writer.kept_count
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,popcnt")]
pub fn score_blocks<const N: usize>(
    tables: &LookupTables,
    job: &ScanJob<'_>,
    bounds: &mut [[f32; 16]],
) {
    for (index, block) in split_blocks::<N>(tables, job).enumerate() {
        bounds[index] = cast(compute_bounds(tables, job, block));
    }
}

/// A word has one 128-bit lane for each code byte. After the lookups, a byte permutation gathers
/// the four values of each row into one 32-bit lane, where a dot product with ones adds them.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni,popcnt")]
fn compute_bounds(tables: &LookupTables, job: &ScanJob<'_>, block: Block<'_>) -> __m512 {
    const TRANSPOSE: [u8; 64] = {
        let (mut indexes, mut byte) = ([0; 64], 0);
        while byte < 64 {
            indexes[byte] = (byte % 4 * 16 + byte / 4) as u8;
            byte += 1;
        }
        indexes
    };
    let (nibble_mask, ones) = (_mm512_set1_epi8(15), _mm512_set1_epi8(1));
    let mut sums = _mm512_setzero_si512();
    for (word, [low_tables, high_tables]) in block.words.iter().zip(block.tables) {
        let low = _mm512_and_si512(cast(*word), nibble_mask);
        let high = _mm512_and_si512(_mm512_srli_epi16::<4>(cast(*word)), nibble_mask);
        let values = _mm512_add_epi8(
            _mm512_shuffle_epi8(cast(*low_tables), low),
            _mm512_shuffle_epi8(cast(*high_tables), high),
        );
        sums = _mm512_dpbusd_epi32(sums, _mm512_permutexvar_epi8(cast(TRANSPOSE), values), ones);
    }
    let packed: __m512i = cast(*block.factors);
    let factors = _mm512_slli_epi32::<16>(packed);
    let offsets = cast(_mm512_and_si512(packed, _mm512_set1_epi32(!0xffff)));
    let products = _mm512_mul_ps(_mm512_cvtepi32_ps(sums), _mm512_set1_ps(tables.scale));
    let biases = _mm512_mask_blend_ps(
        _mm512_movepi32_mask(factors),
        _mm512_set1_ps(tables.bias + job.margin),
        _mm512_set1_ps(tables.bias + job.outlier_margin),
    );
    let products = _mm512_add_ps(products, biases);
    let bounds = _mm512_add_ps(_mm512_mul_ps(products, _mm512_abs_ps(cast(factors))), offsets);
    _mm512_add_ps(bounds, _mm512_set1_ps(job.base_score))
}

/// Eight rows at a time share each load of the panel, and hide the latency of the sums.
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni")]
pub fn multiply_panel(panel: &[Line], codes: &[[i8; 4]], sums: &[i32], products: &mut [[i32; 16]]) {
    let mut row = 0;
    while row < products.len() {
        let (codes, sums, products) =
            (&codes[row * panel.len()..], &sums[row..], &mut products[row..]);
        row += match products.len() {
            8.. => multiply_tile::<8>(panel, codes, sums, products),
            4.. => multiply_tile::<4>(panel, codes, sums, products),
            2.. => multiply_tile::<2>(panel, codes, sums, products),
            _ => multiply_tile::<1>(panel, codes, sums, products),
        };
    }
}

/// Multiplies the first `N` rows, and returns `N`. The instruction takes one unsigned operand, so
/// 128 is added to the panel's values, and 128 times each row's sum is subtracted.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni")]
fn multiply_tile<const N: usize>(
    panel: &[Line],
    codes: &[[i8; 4]],
    sums: &[i32],
    products: &mut [[i32; 16]],
) -> usize {
    assert!(codes.len() >= N * panel.len());
    let mut totals = [_mm512_setzero_si512(); N];
    for (total, sum) in totals.iter_mut().zip(&sums[..N]) {
        *total = _mm512_set1_epi32(sum.wrapping_mul(-128));
    }
    for (index, line) in panel.iter().enumerate() {
        let values = _mm512_xor_si512(cast(line.0), _mm512_set1_epi8(-128));
        for (row, total) in totals.iter_mut().enumerate() {
            // SAFETY: row < N and index < panel.len(), and the assertion above holds.
            let code = unsafe { *codes.get_unchecked(row * panel.len() + index) };
            *total = _mm512_dpbusd_epi32(*total, values, _mm512_set1_epi32(cast(code)));
        }
    }
    for (product, total) in products[..N].iter_mut().zip(totals) {
        *product = cast(total);
    }
    N
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl")]
pub fn update_nearest<const N: usize>(tile: &ScoredTile<'_>, nearest: &mut NearestLanes<N>) {
    let mut scores: [__m512; N] = nearest.scores.map(cast);
    let mut indexes: [__m512i; N] = nearest.indexes.map(cast);
    let point_scales: __m512 = cast(*tile.point_scales);
    for (index, products, scale, bias) in tile.iter() {
        let scales = _mm512_mul_ps(point_scales, _mm512_set1_ps(scale));
        let score = _mm512_mul_ps(_mm512_cvtepi32_ps(cast(*products)), scales);
        let score = _mm512_sub_ps(score, _mm512_set1_ps(bias));
        for rank in (0..N).rev() {
            let is_higher = _mm512_cmp_ps_mask::<_CMP_GT_OQ>(score, scores[rank]);
            if rank + 1 < N {
                scores[rank + 1] = _mm512_min_ps(scores[rank + 1], scores[rank]);
                indexes[rank + 1] =
                    _mm512_mask_mov_epi32(indexes[rank + 1], is_higher, indexes[rank]);
            }
            scores[rank] = _mm512_max_ps(score, scores[rank]);
            indexes[rank] = _mm512_mask_set1_epi32(indexes[rank], is_higher, index as i32);
        }
    }
    *nearest = NearestLanes { scores: scores.map(cast), indexes: indexes.map(cast) };
}

#[target_feature(enable = "avx512bw,avx512dq,avx512vl")]
pub fn apply_hadamard(blocks: &mut [[f32; 64]], scale: f32) {
    // The lanes of `mask` get the difference, and the others the sum.
    let mix = |values, partners, mask| {
        _mm512_mask_sub_ps(_mm512_add_ps(values, partners), mask, partners, values)
    };
    let mix_lanes = |values| {
        let values = mix(values, _mm512_permute_ps::<0b10_11_00_01>(values), 0xaaaa);
        let values = mix(values, _mm512_permute_ps::<0b01_00_11_10>(values), 0xcccc);
        let values = mix(values, _mm512_shuffle_f32x4::<0b10_11_00_01>(values, values), 0xf0f0);
        mix(values, _mm512_shuffle_f32x4::<0b01_00_11_10>(values, values), 0xff00)
    };
    let mix_pair = |left, right| (_mm512_add_ps(left, right), _mm512_sub_ps(left, right));
    let apply_scale = |values| _mm512_mul_ps(values, _mm512_set1_ps(scale));
    for block in blocks {
        let [a, b, c, d]: [__m512; 4] = cast(*block);
        let ((a, b), (c, d)) =
            (mix_pair(mix_lanes(a), mix_lanes(b)), mix_pair(mix_lanes(c), mix_lanes(d)));
        let ((a, c), (b, d)) = (mix_pair(a, c), mix_pair(b, d));
        *block = cast([apply_scale(a), apply_scale(b), apply_scale(c), apply_scale(d)]);
    }
}
