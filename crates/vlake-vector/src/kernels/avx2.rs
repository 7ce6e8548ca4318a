//! Kernels for AVX2.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Block, BlockQueue, create_array, prefetch_line, scalar, split_blocks};
use crate::ValueRange;
use crate::hits::BatchOutput;
use crate::panel::{Line, NearestLanes, ScoredTile};
use crate::scan_code::{LookupTables, ScanJob};

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub fn run_job<T>(job: impl FnOnce() -> T) -> T {
    job()
}

/// Four rows at a time share each load of the query and one horizontal reduction.
#[target_feature(enable = "avx2")]
pub fn multiply_rows(query: &[i16], codes: &[i8], products: &mut [i32]) {
    let (query, codes) = (query.as_chunks::<16>().0, codes.as_chunks::<16>().0);
    // The shortest query stays in registers.
    match <[[i16; 16]; 4]>::try_from(query) {
        Ok(query) => multiply_chunks(&query, codes, products),
        Err(_) => multiply_chunks(&query, codes, products),
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn multiply_chunks(query: &impl AsRef<[[i16; 16]]>, codes: &[[i8; 16]], products: &mut [i32]) {
    let query = query.as_ref();
    let (groups, remainder) = products.as_chunks_mut::<4>();
    let (group_codes, remainder_codes) = codes.split_at(groups.len() * 4 * query.len());
    let mut chunks = group_codes.chunks_exact(4 * query.len());
    for group in groups {
        let codes = chunks.next().expect("each group has its codes");
        // Rows of one cache line are read in order, so the processor prefetches them itself.
        let next_codes = chunks.clone().next().filter(|_| query.len() > 4).unwrap_or_default();
        let [a, b, c, d] = accumulate_rows(query, codes, next_codes);
        let halves = _mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d));
        let [low, high]: [__m128i; 2] = cast(halves);
        *group = cast(_mm_add_epi32(low, high));
    }
    for (product, code) in remainder.iter_mut().zip(remainder_codes.chunks_exact(query.len())) {
        let lanes: [i32; 8] = cast(accumulate_rows::<1>(query, code, &[])[0]);
        *product = lanes.into_iter().fold(0, i32::wrapping_add);
    }
}

/// Meanwhile it prefetches `next_codes`. The processor does not recognize `N` short streams as one long one.
#[inline]
#[target_feature(enable = "avx2")]
fn accumulate_rows<const N: usize>(
    query: &[[i16; 16]],
    codes: &[[i8; 16]],
    next_codes: &[[i8; 16]],
) -> [__m256i; N] {
    assert_eq!(codes.len(), N * query.len());
    let mut sums = [_mm256_setzero_si256(); N];
    for (index, values) in query.iter().enumerate() {
        next_codes.get(N * index).into_iter().for_each(prefetch_line);
        for (row, sum) in sums.iter_mut().enumerate() {
            // SAFETY: row < N and index < query.len(), and the assertion above holds.
            let code = unsafe { codes.get_unchecked(row * query.len() + index) };
            let products = _mm256_madd_epi16(cast(*values), _mm256_cvtepi8_epi16(cast(*code)));
            *sum = _mm256_add_epi32(*sum, products);
        }
    }
    sums
}

#[target_feature(enable = "avx2")]
pub fn multiply_pairs(query: &[i16], first: &[i8], second: &[i8]) -> [i32; 5] {
    let mut sums = [_mm256_setzero_si256(); 5];
    let codes = first.as_chunks::<16>().0.iter().zip(second.as_chunks::<16>().0);
    for (&values, (&first, &second)) in query.as_chunks::<16>().0.iter().zip(codes) {
        let (first, second) =
            (_mm256_cvtepi8_epi16(cast(first)), _mm256_cvtepi8_epi16(cast(second)));
        let pairs = scalar::list_pairs(cast(values), first, second);
        for (sum, (left, right)) in sums.iter_mut().zip(pairs) {
            *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(left, right));
        }
    }
    sums.map(|sum| cast::<_, [i32; 8]>(sum).into_iter().fold(0, i32::wrapping_add))
}

#[target_feature(enable = "avx2")]
pub fn count_greater(values: &[f32], threshold: f32) -> usize {
    scalar::count_greater(values, threshold)
}

#[target_feature(enable = "avx2")]
pub fn measure_values(values: &[f32]) -> ValueRange {
    let (chunks, remainder) = values.as_chunks::<8>();
    let ValueRange { min, max, present_count } = scalar::measure_values(remainder);
    let (mut minima, mut maxima) = (_mm256_set1_ps(min), _mm256_set1_ps(max));
    let mut counts = _mm256_setzero_si256();
    for &chunk in chunks {
        let is_present = _mm256_cmp_ps::<_CMP_GT_OQ>(cast(chunk), cast([f32::NEG_INFINITY; 8]));
        let present_values = _mm256_blendv_ps(cast([f32::INFINITY; 8]), cast(chunk), is_present);
        minima = _mm256_min_ps(present_values, minima);
        maxima = _mm256_max_ps(cast(chunk), maxima);
        counts = _mm256_sub_epi32(counts, cast(is_present));
    }
    ValueRange {
        min: cast::<_, [f32; 8]>(minima).into_iter().fold(min, f32::min),
        max: cast::<_, [f32; 8]>(maxima).into_iter().fold(max, f32::max),
        present_count: present_count + cast::<_, [u32; 8]>(counts).iter().sum::<u32>() as usize,
    }
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn mask_greater(values: &[f32], threshold: f32) -> u64 {
    let compare = |chunk: [f32; 8]| -> __m256i {
        cast(_mm256_cmp_ps::<_CMP_GT_OQ>(cast(chunk), _mm256_set1_ps(threshold)))
    };
    if let Ok(values) = <&[f32; 64]>::try_from(values) {
        let mut mask = 0;
        for (half, &[a, b, c, d]) in values.as_chunks::<8>().0.as_chunks().0.iter().enumerate() {
            let bytes = _mm256_packs_epi16(
                _mm256_packs_epi32(compare(a), compare(b)),
                _mm256_packs_epi32(compare(c), compare(d)),
            );
            let bytes = _mm256_permutevar8x32_epi32(bytes, cast([0, 4, 1, 5, 2, 6, 3, 7]));
            mask |= u64::from(_mm256_movemask_epi8(bytes) as u32) << (32 * half);
        }
        return mask;
    }
    let mask_chunk = |chunk| _mm256_movemask_ps(cast(compare(chunk))) as u64;
    let Some(&last_chunk) = values.last_chunk() else {
        return scalar::mask_greater(values, threshold);
    };
    // The last chunk may overlap the one before it.
    let chunks = values.as_chunks().0.iter();
    chunks.rfold(0, |mask, &chunk| mask << 8 | mask_chunk(chunk))
        | mask_chunk(last_chunk) << (values.len() - 8)
}

#[inline]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub fn list_greater(values: &[f32], threshold: f32, first_index: u32, indexes: &mut Vec<u32>) {
    for (start, values) in (first_index..).step_by(64).zip(values.chunks(64)) {
        scalar::append_bit_indexes(mask_greater(values, threshold), start, indexes);
    }
}

#[target_feature(enable = "avx2")]
pub fn scan_batch<const N: usize>(
    queue: &mut BlockQueue<'_>,
    threshold: f32,
    output: BatchOutput<'_>,
) -> usize {
    let (tables, mut writer) = (queue.get_tables(), output.into_writer());
    for (job, block, first_index) in queue.pop_batch::<N>(true) {
        let bounds = compute_bounds(tables, job, block);
        let compare = |half| _mm256_cmp_ps::<_CMP_GE_OQ>(half, _mm256_set1_ps(threshold));
        let mask = _mm256_movemask_ps(_mm256_or_ps(compare(bounds[0]), compare(bounds[1])));
        writer.push_block(cast(bounds), first_index, mask != 0);
    }
    writer.kept_count
}

#[target_feature(enable = "avx2")]
pub fn score_blocks<const N: usize>(
    tables: &LookupTables,
    job: &ScanJob<'_>,
    bounds: &mut [[f32; 16]],
) {
    for (index, block) in split_blocks::<N>(tables, job).enumerate() {
        bounds[index] = cast(compute_bounds(tables, job, block));
    }
}

/// Sums are kept in 16 bits. A lane gains at most 2 * 254 a word, and a code has at most 128 words.
#[inline]
#[target_feature(enable = "avx2")]
fn compute_bounds(tables: &LookupTables, job: &ScanJob<'_>, block: Block<'_>) -> [__m256; 2] {
    let nibble_mask = _mm256_set1_epi8(15);
    let scale = _mm256_set1_ps(tables.scale);
    let split_halves = cast::<[u8; 64], [__m256i; 2]>;
    // A lane of `pair_sums` wraps: it holds an even row's sum plus 256 times the next row's.
    let (mut pair_sums, mut odd_sums) = (_mm256_setzero_si256(), _mm256_setzero_si256());
    for (word, [low_tables, high_tables]) in block.words.iter().zip(block.tables) {
        for (half, codes) in split_halves(*word).into_iter().enumerate() {
            let low = _mm256_and_si256(codes, nibble_mask);
            let high = _mm256_and_si256(_mm256_srli_epi16::<4>(codes), nibble_mask);
            let values = _mm256_add_epi8(
                _mm256_shuffle_epi8(split_halves(*low_tables)[half], low),
                _mm256_shuffle_epi8(split_halves(*high_tables)[half], high),
            );
            pair_sums = _mm256_add_epi16(pair_sums, values);
            odd_sums = _mm256_add_epi16(odd_sums, _mm256_srli_epi16::<8>(values));
        }
    }
    let even_sums = _mm256_sub_epi16(pair_sums, _mm256_slli_epi16::<8>(odd_sums));
    let interleaved =
        [_mm256_unpacklo_epi16(even_sums, odd_sums), _mm256_unpackhi_epi16(even_sums, odd_sums)];
    let compute_half = |half: usize| {
        let [low, high]: [__m128i; 2] = cast(interleaved[half]);
        let sums = _mm256_add_epi32(_mm256_cvtepu16_epi32(low), _mm256_cvtepu16_epi32(high));
        let packed = split_halves(*block.factors)[half];
        let factors = cast(_mm256_slli_epi32::<16>(packed));
        let offsets = cast(_mm256_and_si256(packed, _mm256_set1_epi32(!0xffff)));
        let products = _mm256_mul_ps(_mm256_cvtepi32_ps(sums), scale);
        let biases = _mm256_blendv_ps(
            _mm256_set1_ps(tables.bias + job.margin),
            _mm256_set1_ps(tables.bias + job.outlier_margin),
            factors,
        );
        let products = _mm256_add_ps(products, biases);
        let factors = _mm256_andnot_ps(_mm256_set1_ps(-0.0), factors);
        let bounds = _mm256_add_ps(_mm256_mul_ps(products, factors), offsets);
        _mm256_add_ps(bounds, _mm256_set1_ps(job.base_score))
    };
    [compute_half(0), compute_half(1)]
}

/// Four rows at a time share each load of the panel.
#[target_feature(enable = "avx2")]
pub fn multiply_panel(panel: &[Line], codes: &[[i8; 4]], _: &[i32], products: &mut [[i32; 16]]) {
    let (groups, remainder) = products.as_chunks_mut::<4>();
    let (group_codes, remainder_codes) = codes.split_at(groups.len() * 4 * panel.len());
    for (group, codes) in groups.iter_mut().zip(group_codes.chunks_exact(4 * panel.len())) {
        multiply_tile(panel, codes, group);
    }
    for (product, code) in remainder.iter_mut().zip(remainder_codes.chunks_exact(panel.len())) {
        multiply_tile(panel, code, std::array::from_mut(product));
    }
}

/// The instruction takes one unsigned operand, so the panel's signs move to the other one. Two
/// products of at most 127 * 127 do not saturate its 16 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_tile<const N: usize>(panel: &[Line], codes: &[[i8; 4]], products: &mut [[i32; 16]; N]) {
    assert_eq!(codes.len(), N * panel.len());
    let mut totals = [[_mm256_setzero_si256(); 2]; N];
    for (index, line) in panel.iter().enumerate() {
        let halves: [__m256i; 2] = cast(line.0);
        for (row, totals) in totals.iter_mut().enumerate() {
            // SAFETY: row < N and index < panel.len(), and the assertion above holds.
            let code = unsafe { *codes.get_unchecked(row * panel.len() + index) };
            let code = _mm256_set1_epi32(cast(code));
            for (total, values) in totals.iter_mut().zip(halves) {
                let pairs =
                    _mm256_maddubs_epi16(_mm256_abs_epi8(values), _mm256_sign_epi8(code, values));
                *total = _mm256_add_epi32(*total, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
            }
        }
    }
    for (product, totals) in products.iter_mut().zip(&totals) {
        *product = cast(*totals);
    }
}

/// Transposes 8 rows by 8 lines at a time.
#[target_feature(enable = "avx2")]
pub fn interleave_rows(rows: &[&[i8]; 16], panel: &mut [Line]) {
    for (chunk, lines) in panel.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        for (half, rows) in rows.as_chunks::<8>().0.iter().enumerate() {
            let mut parts = [_mm256_setzero_si256(); 8];
            for (part, row) in parts.iter_mut().zip(rows) {
                *part = cast(row.as_chunks::<32>().0[chunk]);
            }
            for [a, b, c, d] in parts.as_chunks_mut().0 {
                let (low_ab, high_ab) =
                    (_mm256_unpacklo_epi32(*a, *b), _mm256_unpackhi_epi32(*a, *b));
                let (low_cd, high_cd) =
                    (_mm256_unpacklo_epi32(*c, *d), _mm256_unpackhi_epi32(*c, *d));
                (*a, *b) =
                    (_mm256_unpacklo_epi64(low_ab, low_cd), _mm256_unpackhi_epi64(low_ab, low_cd));
                (*c, *d) = (
                    _mm256_unpacklo_epi64(high_ab, high_cd),
                    _mm256_unpackhi_epi64(high_ab, high_cd),
                );
            }
            for index in 0..4 {
                let (first, second) = (parts[index], parts[index + 4]);
                lines[index].0.as_chunks_mut::<8>().0[half] =
                    cast(_mm256_permute2x128_si256::<0x20>(first, second));
                lines[index + 4].0.as_chunks_mut::<8>().0[half] =
                    cast(_mm256_permute2x128_si256::<0x31>(first, second));
            }
        }
    }
}

#[target_feature(enable = "avx2")]
pub fn update_nearest<const N: usize>(tile: &ScoredTile<'_>, nearest: &mut NearestLanes<N>) {
    let mut scores: [[__m256; 2]; N] = nearest.scores.map(cast);
    let mut indexes: [[__m256; 2]; N] = nearest.indexes.map(cast);
    let point_scales: [__m256; 2] = cast(*tile.point_scales);
    for (index, products, scale, bias) in tile.iter() {
        for (half, products) in cast::<_, [__m256i; 2]>(*products).into_iter().enumerate() {
            let scales = _mm256_mul_ps(point_scales[half], _mm256_set1_ps(scale));
            let score = _mm256_mul_ps(_mm256_cvtepi32_ps(products), scales);
            let score = _mm256_sub_ps(score, _mm256_set1_ps(bias));
            for rank in (0..N).rev() {
                let (old_score, old_index) = (scores[rank][half], indexes[rank][half]);
                let is_higher = _mm256_cmp_ps::<_CMP_GT_OQ>(score, old_score);
                if rank + 1 < N {
                    scores[rank + 1][half] = _mm256_min_ps(scores[rank + 1][half], old_score);
                    indexes[rank + 1][half] =
                        _mm256_blendv_ps(indexes[rank + 1][half], old_index, is_higher);
                }
                scores[rank][half] = _mm256_max_ps(score, old_score);
                indexes[rank][half] = _mm256_blendv_ps(old_index, cast([index; 8]), is_higher);
            }
        }
    }
    *nearest = NearestLanes { scores: scores.map(cast), indexes: indexes.map(cast) };
}

#[target_feature(enable = "avx2")]
pub fn apply_hadamard(blocks: &mut [[f32; 64]], scale: f32) {
    // The second lane of each pair at a distance of `stride` gets the difference.
    let mix_lanes = |part, swapped, stride: usize| {
        let signs: [f32; 8] = create_array(|lane| if lane & stride == 0 { 0.0 } else { -0.0 });
        _mm256_add_ps(swapped, _mm256_xor_ps(part, cast(signs)))
    };
    for block in blocks {
        let mut parts: [__m256; 8] = cast(*block);
        for part in &mut parts {
            *part = mix_lanes(*part, _mm256_permute_ps::<0b10_11_00_01>(*part), 1);
            *part = mix_lanes(*part, _mm256_permute_ps::<0b01_00_11_10>(*part), 2);
            *part = mix_lanes(*part, _mm256_permute2f128_ps::<1>(*part, *part), 4);
        }
        // Each round mixes neighbors and moves the lowest bit of a part's index to the top, so three restore the order.
        for _ in 0..3 {
            let [a, b, c, d, e, f, g, h] = parts;
            let (add, subtract) = (|x, y| _mm256_add_ps(x, y), |x, y| _mm256_sub_ps(x, y));
            parts = [
                add(a, b),
                add(c, d),
                add(e, f),
                add(g, h),
                subtract(a, b),
                subtract(c, d),
                subtract(e, f),
                subtract(g, h),
            ];
        }
        for part in &mut parts {
            *part = _mm256_mul_ps(*part, _mm256_set1_ps(scale));
        }
        *block = cast(parts);
    }
}
