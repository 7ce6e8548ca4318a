//! The nearest centroids of many points, of which each is compared with only some centroids.
//!
//! The centroids take the lanes of a panel here, so a few points use the kernel as fully as many. See
//! journal/build-speed.md.

use std::ops::Range;

use crate::kernels::create_array;
use crate::panel::{LANE_COUNT, TILE_ROW_COUNT};
use crate::{
    CodeMatrix, InstructionSet, Match, Panels, get_sort_key, prefetch_line, vectorize, visit_bits,
};

/// Consecutive centroids of a matrix.
pub struct CentroidRange<'a> {
    pub codes: &'a CodeMatrix,
    /// For each row of `codes`.
    pub half_squared_norms: &'a [f32],
    pub rows: Range<usize>,
}

/// The `N` nearest centroids so far of each point.
pub struct NearestLists<'a, const N: usize> {
    points: &'a CodeMatrix,
    /// The keys of each point's matches, in descending order.
    lists: Vec<[i64; N]>,
    centroids: Panels,
    tile: CodeMatrix,
    scores: Vec<f32>,
}

/// A higher score gives a higher key, and then a lower index does.
#[inline(always)]
fn encode_key(Match { index, score }: Match) -> i64 {
    i64::from(get_sort_key(score)) << 32 | i64::from(!index)
}

#[inline(always)]
fn decode_key(key: i64) -> Match {
    // `get_sort_key` is its own inverse.
    let bits = get_sort_key(f32::from_bits((key >> 32) as u32));
    Match { index: !(key as u32), score: f32::from_bits(bits as u32) }
}

#[inline(always)]
fn insert_key<const N: usize>(list: &mut [i64; N], mut key: i64) {
    for slot in list {
        (*slot, key) = (key.max(*slot), key.min(*slot));
    }
}

impl<'a, const N: usize> NearestLists<'a, N> {
    pub fn new(points: &'a CodeMatrix) -> Self {
        let lists = vec![[encode_key(Match::ABSENT); N]; points.get_row_count()];
        Self {
            points,
            lists,
            centroids: Panels::default(),
            tile: CodeMatrix::new(0),
            scores: Vec::new(),
        }
    }

    /// Compares the points `rows` with `centroids`. `get_index` converts a centroid's row to the index of its match.
    pub fn compare_points(
        &mut self,
        rows: &[u32],
        centroids: CentroidRange<'_>,
        get_index: impl Fn(usize) -> u32,
    ) {
        let Self { points, lists, centroids: panels, tile, scores } = self;
        panels.replace_rows(centroids.codes, centroids.rows.clone());
        let terms = &centroids.half_squared_norms[centroids.rows.clone()];
        let instruction_set = InstructionSet::get_active();
        vectorize(
            #[inline(always)]
            || {
                for rows in rows.chunks(TILE_ROW_COUNT) {
                    rows.iter().for_each(|&row| prefetch_line(&lists[row as usize][N - 1]));
                    tile.gather_rows(points, rows.iter().map(|&row| row as usize));
                    scores.clear();
                    panels.append_scores(tile, terms, scores);
                    for (&row, scores) in rows.iter().zip(scores.chunks(panels.get_lane_count())) {
                        let list = &mut lists[row as usize];
                        for (panel, scores) in scores.as_chunks::<LANE_COUNT>().0.iter().enumerate()
                        {
                            let mask =
                                instruction_set.mask_greater(scores, decode_key(list[N - 1]).score);
                            visit_bits([mask].into_iter(), |lane| {
                                let index =
                                    get_index(centroids.rows.start + panel * LANE_COUNT + lane);
                                insert_key(list, encode_key(Match { index, score: scores[lane] }));
                            });
                        }
                    }
                }
            },
        );
    }

    /// Each point's matches, the nearest first. [`Match::ABSENT`] fills a list.
    pub fn into_matches(self) -> Vec<[Match; N]> {
        self.lists.iter().map(|list| create_array(|rank| decode_key(list[rank]))).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn ranges_give_the_matches_of_all_their_centroids() {
        let (dimension, mut rng) = (128, Xoshiro256PlusPlus::seed_from_u64(1));
        let mut generate_matrix = |row_count: usize| {
            let values = (0..row_count * dimension).map(|_| rng.random_range(-1.0..1.0));
            CodeMatrix::quantize(&Vec::from_iter(values), dimension)
        };
        let points = generate_matrix(70);
        let odd_rows = Vec::from_iter((1..70).step_by(2));
        for ends in [&[0, 3][..], &[0, 37, 38, 54, 75]] {
            let codes = &generate_matrix(ends[ends.len() - 1]);
            let half_squared_norms = &codes.compute_half_squared_norms();
            let mut lists = NearestLists::<5>::new(&points);
            for &[start, end] in ends.array_windows() {
                let centroids = CentroidRange { codes, half_squared_norms, rows: start..end };
                lists.compare_points(&odd_rows, centroids, |row| row as u32);
            }
            let mut expected = Vec::new();
            Panels::from_matrix(&points).find_nearest(codes, half_squared_norms, &mut expected);
            expected.iter_mut().step_by(2).for_each(|list| *list = [Match::ABSENT; 5]);
            assert_eq!(lists.into_matches(), expected);
        }
    }
}
