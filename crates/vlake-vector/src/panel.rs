//! Products of many 8-bit rows with many others, which are most of the arithmetic of a build.
//!
//! ```text
//! panel = | line 0 | line 1 | ... |                                  64 bytes each
//! line  = | dimensions 4l..4l+4 of row 0 | of row 1 | ... | of row 15 |
//! ```
//!
//! Each of a panel's 16 rows has its own SIMD lane, so neither a product nor the search for the
//! nearest centroid needs a horizontal reduction. See journal/build-speed.md.

use std::hint::black_box;
use std::ops::Range;

use crate::kernels::create_array;
use crate::{CodeMatrix, DIMENSION_ALIGNMENT, InstructionSet, quantize_i8, vectorize};

pub(crate) const LANE_COUNT: usize = 16;
/// The matrix rows of one kernel call. Their codes and products stay in the L1 cache.
pub(crate) const TILE_ROW_COUNT: usize = 32;

/// Four dimensions of each row of a panel.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct Line(pub [[i8; 4]; LANE_COUNT]);

/// Rows of 8-bit codes, each with its own scale, interleaved 16 at a time.
#[derive(Default)]
pub struct Panels {
    line_count: usize,
    row_count: usize,
    lines: Vec<Line>,
    scales: Vec<[f32; LANE_COUNT]>,
}

/// A centroid with its score, `point . centroid - |centroid|^2 / 2`. Higher is nearer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Match {
    pub index: u32,
    pub score: f32,
}

impl Match {
    /// Fills a list that has too few centroids.
    pub const ABSENT: Self = Self { index: 0, score: f32::NEG_INFINITY };
}

/// What [`Panels::find_large_products`] needs to know about a vector besides its code.
#[derive(Clone, Copy)]
pub struct ProductBound {
    pub norm: f32,
    /// Bounds the distance between the vector and its code.
    pub error: f32,
    pub limit: f32,
}

impl Panels {
    /// Quantizes the row-major `rows`.
    pub fn quantize(rows: &[f32], dimension: usize) -> Self {
        let code_length = dimension.next_multiple_of(DIMENSION_ALIGNMENT);
        let mut panels = Self::default();
        panels.resize(rows.len() / dimension, code_length);
        let mut codes = vec![0; LANE_COUNT * code_length];
        for (panel, rows) in rows.chunks(LANE_COUNT * dimension).enumerate() {
            let pairs = rows.chunks_exact(dimension).zip(codes.chunks_exact_mut(code_length));
            for (scale, (row, code)) in panels.scales[panel].iter_mut().zip(pairs) {
                *scale = quantize_i8(row, code);
            }
            panels.write_lines(panel, &codes[..rows.len() / dimension * code_length]);
        }
        panels
    }

    pub fn from_matrix(matrix: &CodeMatrix) -> Self {
        let mut panels = Self::default();
        panels.replace_rows(matrix, 0..matrix.get_row_count());
        panels
    }

    /// Replaces all rows by `rows` of `matrix`.
    pub fn replace_rows(&mut self, matrix: &CodeMatrix, rows: Range<usize>) {
        self.resize(rows.len(), matrix.get_dimension());
        for (panel, tile) in matrix.iterate_tiles(rows, LANE_COUNT).enumerate() {
            self.scales[panel][..tile.scales.len()].copy_from_slice(tile.scales);
            self.write_lines(panel, tile.codes);
        }
    }

    /// Keeps earlier values, because the results of lanes without a row are never used.
    fn resize(&mut self, row_count: usize, code_length: usize) {
        (self.row_count, self.line_count) = (row_count, code_length / 4);
        let panel_count = row_count.div_ceil(LANE_COUNT).max(self.scales.len());
        self.scales.resize(panel_count, [0.0; LANE_COUNT]);
        self.lines.resize(panel_count * self.line_count, Line([[0; 4]; LANE_COUNT]));
    }

    fn write_lines(&mut self, panel: usize, codes: &[i8]) {
        let lines = &mut self.lines[panel * self.line_count..][..self.line_count];
        InstructionSet::get_active().interleave_rows(codes, lines);
    }

    /// The number of rows, with the padding of the last panel.
    pub fn get_lane_count(&self) -> usize {
        self.row_count.next_multiple_of(LANE_COUNT)
    }

    fn iter(&self) -> impl Iterator<Item = (&[Line], &[f32; LANE_COUNT])> {
        let panels = self.lines.chunks_exact(self.line_count).zip(&self.scales);
        panels.take(self.row_count.div_ceil(LANE_COUNT))
    }

    /// Replaces `matches` by the `N` nearest `centroids` of each row, the nearest first. Ties go to
    /// the lower index. With fewer than `N` centroids, the rest have a score of minus infinity.
    pub fn find_nearest<const N: usize>(
        &self,
        centroids: &CodeMatrix,
        half_squared_norms: &[f32],
        matches: &mut Vec<[Match; N]>,
    ) {
        assert_eq!(centroids.get_row_count(), half_squared_norms.len());
        let instruction_set = InstructionSet::get_active();
        let mut products = [[0; LANE_COUNT]; TILE_ROW_COUNT];
        matches.clear();
        for (lines, point_scales) in self.iter() {
            let mut nearest = NearestLanes::<N>::EMPTY;
            for tile in centroids.iterate_tiles(0..centroids.get_row_count(), TILE_ROW_COUNT) {
                let products = &mut products[..tile.scales.len()];
                instruction_set.multiply_panel(lines, tile.codes, tile.sums, products);
                let tile = ScoredTile {
                    first_index: tile.first_row as u32,
                    products,
                    point_scales,
                    centroid_scales: tile.scales,
                    half_squared_norms: &half_squared_norms[tile.first_row..],
                };
                instruction_set.update_nearest(&tile, &mut nearest);
            }
            matches.extend((0..LANE_COUNT).map(|lane| {
                create_array(|rank| Match {
                    index: nearest.indexes[rank][lane],
                    score: nearest.scores[rank][lane],
                })
            }));
        }
        matches.truncate(self.row_count);
    }

    /// Returns each `(i, j)` for which the product of row `i` of `matrix` and row `j` of `self` may
    /// reach the sum of their limits, given their errors. A NaN counts as reaching it.
    pub fn find_large_products(
        &self,
        bounds: &[ProductBound],
        matrix: &CodeMatrix,
        matrix_bounds: &[ProductBound],
    ) -> Vec<(usize, usize)> {
        assert_eq!((bounds.len(), matrix_bounds.len()), (self.row_count, matrix.get_row_count()));
        let (instruction_set, mut pairs) = (InstructionSet::get_active(), Vec::new());
        let mut products = [[0; LANE_COUNT]; TILE_ROW_COUNT];
        for (panel, ((lines, lane_scales), bounds)) in
            self.iter().zip(bounds.chunks(LANE_COUNT)).enumerate()
        {
            let get_lanes = |get: fn(&ProductBound) -> f32| -> [f32; LANE_COUNT] {
                create_array(|lane| get(&bounds[lane.min(bounds.len() - 1)]))
            };
            let (norms, errors, limits) =
                (get_lanes(|it| it.norm), get_lanes(|it| it.error), get_lanes(|it| it.limit));
            for tile in matrix.iterate_tiles(0..matrix.get_row_count(), TILE_ROW_COUNT) {
                let products = &mut products[..tile.scales.len()];
                instruction_set.multiply_panel(lines, tile.codes, tile.sums, products);
                let rows = products.iter().zip(tile.scales).zip(&matrix_bounds[tile.first_row..]);
                vectorize(
                    #[inline(always)]
                    || {
                        for (offset, ((products, scale), row)) in rows.enumerate() {
                            let are_small: [bool; LANE_COUNT] = create_array(|lane| {
                                let product = products[lane] as f32 * (lane_scales[lane] * scale);
                                let error =
                                    norms[lane] * row.error + errors[lane] * (row.norm + row.error);
                                product + error - limits[lane] < row.limit
                            });
                            if are_small != [true; LANE_COUNT] {
                                for lane in (0..bounds.len()).filter(|&lane| !are_small[lane]) {
                                    pairs
                                        .push((tile.first_row + offset, panel * LANE_COUNT + lane));
                                }
                            }
                        }
                    },
                );
            }
        }
        pairs
    }

    /// Appends a list for each row of `matrix`: its product with each row `j` of `self`, minus `terms[j]`. Minus
    /// infinity pads it to [`Self::get_lane_count`] values.
    pub fn append_scores(&self, matrix: &CodeMatrix, terms: &[f32], scores: &mut Vec<f32>) {
        assert_eq!(terms.len(), self.row_count);
        let (instruction_set, start) = (InstructionSet::get_active(), scores.len());
        let panel_count = self.row_count.div_ceil(LANE_COUNT);
        scores.resize(start + matrix.get_row_count() * self.get_lane_count(), 0.0);
        let scores = scores[start..].as_chunks_mut::<LANE_COUNT>().0;
        let mut products = [[0; LANE_COUNT]; TILE_ROW_COUNT];
        for tile in matrix.iterate_tiles(0..matrix.get_row_count(), TILE_ROW_COUNT) {
            let products = &mut products[..tile.scales.len()];
            let panels = self.iter().zip(terms.chunks(LANE_COUNT));
            for (panel, ((lines, lane_scales), terms)) in panels.enumerate() {
                let mut lane_terms = [f32::INFINITY; LANE_COUNT];
                lane_terms[..terms.len()].copy_from_slice(terms);
                instruction_set.multiply_panel(lines, tile.codes, tile.sums, products);
                let rows =
                    scores[tile.first_row * panel_count + panel..].iter_mut().step_by(panel_count);
                vectorize(
                    #[inline(always)]
                    || {
                        let (scales, terms) = (*lane_scales, lane_terms);
                        for ((products, &scale), scores) in
                            products.iter().zip(tile.scales).zip(rows)
                        {
                            // `black_box` keeps the optimizer from vectorizing across rows.
                            let products = *black_box(products);
                            *scores = create_array(|lane| {
                                products[lane] as f32 * (scales[lane] * scale) - terms[lane]
                            });
                        }
                    },
                );
            }
        }
    }
}

/// The `N` highest scores of each lane, in descending order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct NearestLanes<const N: usize> {
    pub scores: [[f32; LANE_COUNT]; N],
    pub indexes: [[u32; LANE_COUNT]; N],
}

impl<const N: usize> NearestLanes<N> {
    pub const EMPTY: Self =
        Self { scores: [[f32::NEG_INFINITY; LANE_COUNT]; N], indexes: [[0; LANE_COUNT]; N] };
}

/// The products of a panel's points with consecutive centroids.
pub(crate) struct ScoredTile<'a> {
    pub first_index: u32,
    pub products: &'a [[i32; LANE_COUNT]],
    pub point_scales: &'a [f32; LANE_COUNT],
    pub centroid_scales: &'a [f32],
    pub half_squared_norms: &'a [f32],
}

impl ScoredTile<'_> {
    /// Yields each centroid's index, products, scale and half squared norm.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (u32, &[i32; LANE_COUNT], f32, f32)> {
        let terms = self.centroid_scales.iter().zip(self.half_squared_norms);
        self.products.iter().zip(terms).enumerate().map(|(offset, (products, (&scale, &bias)))| {
            (self.first_index + offset as u32, products, scale, bias)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::compute_dot;

    const DIMENSION: usize = 128;

    fn generate_rows(row_count: usize, seed: u64) -> Vec<f32> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        (0..row_count * DIMENSION).map(|_| rng.random_range(-1.0..1.0)).collect()
    }

    fn multiply_rows(left: &CodeMatrix, i: usize, right: &CodeMatrix, j: usize) -> f32 {
        compute_dot(&left.get_row(i).decode(), &right.get_row(j).decode())
    }

    #[test]
    fn nearest_centroids_match_a_sort() {
        let rows = generate_rows(37, 1);
        let (panels, points) =
            (Panels::quantize(&rows, DIMENSION), CodeMatrix::quantize(&rows, DIMENSION));
        for centroid_count in [1, 2, 9, 75] {
            let centroids = CodeMatrix::quantize(&generate_rows(centroid_count, 2), DIMENSION);
            let half_squared_norms = centroids.compute_half_squared_norms();
            let mut matches = Vec::new();
            panels.find_nearest::<3>(&centroids, &half_squared_norms, &mut matches);
            assert_eq!(matches.len(), 37);
            for (row, actual) in matches.iter().enumerate() {
                let compute_score = |index: usize| {
                    multiply_rows(&points, row, &centroids, index) - half_squared_norms[index]
                };
                let mut expected: Vec<usize> = (0..centroid_count).collect();
                expected.sort_by(|&i, &j| compute_score(j).total_cmp(&compute_score(i)));
                for (rank, actual) in actual.iter().enumerate() {
                    let Some(&index) = expected.get(rank) else {
                        assert_eq!(actual.score, f32::NEG_INFINITY);
                        continue;
                    };
                    assert_eq!(actual.index as usize, index);
                    assert!((actual.score - compute_score(index)).abs() < 1e-3);
                }
            }
        }
    }

    #[test]
    fn scores_are_appended_in_row_major_order() {
        let axis_rows = generate_rows(43, 3);
        let axes = CodeMatrix::quantize(&axis_rows, DIMENSION);
        let matrix = CodeMatrix::quantize(&generate_rows(41, 4), DIMENSION);
        let (terms, mut scores) = (Vec::from_iter((0..43u8).map(f32::from)), vec![1.0]);
        Panels::quantize(&axis_rows, DIMENSION).append_scores(&matrix, &terms, &mut scores);
        assert_eq!((scores[0], scores.len()), (1.0, 1 + 41 * 48));
        for (row, scores) in scores[1..].chunks(48).enumerate() {
            for (axis, term) in terms.iter().enumerate() {
                let expected = multiply_rows(&matrix, row, &axes, axis) - term;
                assert!((scores[axis] - expected).abs() < 1e-3);
            }
            assert_eq!(scores[43..], [f32::NEG_INFINITY; 5]);
        }
    }
}
