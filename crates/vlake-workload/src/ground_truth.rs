//! Brute-force neighbors and recall.
//!
//! A result is correct if its true distance is at most the true k-th distance, or ties with it by
//! [`Metric::compute_tie_limit`].

use ndarray::{ArrayView1, Axis};
use rayon::prelude::*;
use vlake_core::Metric;

use crate::{CHUNK_ROW_COUNT, RowSource, Vectors};

/// Bounds the error of a cosine computed in `f32`.
const FILTER_MARGIN: f64 = 1e-4;
/// The number of queries in one matrix product, whose output then fits in the L2 cache.
const QUERY_BLOCK_SIZE: usize = 128;

/// The correct results of each query.
pub struct GroundTruth {
    metric: Metric,
    k: usize,
    candidates: Vec<Candidates>,
}

/// The rows that reach or tie with the k-th distance so far. The first `k` are the nearest, in order.
/// The others are not sorted, because a whole table may tie.
#[derive(Clone)]
struct Candidates {
    rows: Vec<(f64, i64)>,
    max_distance: f64,
}

impl Candidates {
    fn insert_row(&mut self, metric: Metric, k: usize, row: (f64, i64)) {
        if row.0 > self.max_distance {
            return;
        }
        let index = self.rows[..k.min(self.rows.len())].partition_point(|other| *other < row);
        if index == k {
            return self.rows.push(row);
        }
        self.rows.insert(index, row);
        if let Some((kth_distance, _)) = self.rows.get(k - 1) {
            self.max_distance = metric.compute_tie_limit(*kth_distance);
            self.rows.retain(|row| row.0 <= self.max_distance);
        }
    }
}

impl GroundTruth {
    /// Scans `rows` once, on all cores. A query sees the rows for which
    /// `is_visible(query_index, id)` holds.
    pub fn compute(
        rows: &impl RowSource,
        queries: &Vectors,
        metric: Metric,
        k: usize,
        is_visible: impl Fn(usize, i64) -> bool + Sync,
    ) -> Self {
        let row_count = rows.get_row_count();
        let read_chunk =
            |start: usize| rows.read_rows(start..row_count.min(start + CHUNK_ROW_COUNT));
        let mut truth = Self::create_empty(metric, k, queries.nrows());

        let scan = Scan { queries, filter_queries: scale_rows(queries).0, metric, k, is_visible };
        let thread_count = rayon::current_num_threads();
        let scan_stripe = |stripe: usize| {
            let mut candidates = truth.candidates.clone();
            let starts = stripe * CHUNK_ROW_COUNT..row_count;
            for start in starts.step_by(thread_count * CHUNK_ROW_COUNT) {
                scan.scan_chunk(&read_chunk(start), start as i64, &mut candidates);
            }
            candidates
        };
        let stripes: Vec<_> = (0..thread_count).into_par_iter().map(scan_stripe).collect();
        for stripe in stripes {
            truth.add_candidates(stripe.into_iter().map(|candidates| candidates.rows));
        }
        truth
    }

    /// The ground truth of a table without rows.
    pub fn create_empty(metric: Metric, k: usize, query_count: usize) -> Self {
        let candidates = Candidates { rows: Vec::new(), max_distance: f64::INFINITY };
        Self { metric, k, candidates: vec![candidates; query_count] }
    }

    /// `rows` has each query's [`Self::get_candidates`] in another part of the table.
    pub fn add_candidates(&mut self, rows: impl IntoIterator<Item = Vec<(f64, i64)>>) {
        for (candidates, rows) in self.candidates.iter_mut().zip(rows) {
            rows.into_iter().for_each(|row| candidates.insert_row(self.metric, self.k, row));
        }
    }

    /// The distance and the id of the `k` nearest rows, and of those that tie with the last one.
    pub fn get_candidates(&self, query_index: usize) -> &[(f64, i64)] {
        &self.candidates[query_index].rows
    }

    /// The `k` nearest ids, nearest first; fewer if fewer rows are visible.
    pub fn get_ids(&self, query_index: usize) -> impl Iterator<Item = i64> {
        self.candidates[query_index].rows.iter().take(self.k).map(|&(_, id)| id)
    }

    /// The share of the expected results that `result_ids` holds. A repeated id counts once.
    pub fn compute_recall(
        &self,
        query_index: usize,
        result_ids: impl IntoIterator<Item = i64>,
    ) -> f64 {
        let rows = &self.candidates[query_index].rows;
        let result_ids: Vec<i64> = result_ids.into_iter().take(self.k).collect();
        let results = rows.iter().filter(|(_, id)| result_ids.contains(id));
        self.metric.compute_recall(self.k, rows.iter().map(|row| row.0), results.map(|row| row.0))
    }

    /// `results` holds the result ids of each query, in order.
    pub fn compute_mean_recall(&self, results: impl IntoIterator<Item = Vec<i64>>) -> f64 {
        let recalls =
            results.into_iter().enumerate().map(|(index, ids)| self.compute_recall(index, ids));
        recalls.sum::<f64>() / self.candidates.len() as f64
    }
}

struct Scan<'a, F> {
    queries: &'a Vectors,
    filter_queries: Vectors,
    metric: Metric,
    k: usize,
    is_visible: F,
}

impl<F: Fn(usize, i64) -> bool> Scan<'_, F> {
    /// Filters on `f32` cosines from a matrix product, and scores the remaining rows in `f64`.
    fn scan_chunk(&self, rows: &Vectors, first_id: i64, candidates: &mut [Candidates]) {
        let (filter_rows, row_norms) = scale_rows(rows);
        let min_norm = row_norms.iter().copied().fold(f64::INFINITY, f64::min);
        let max_norm = row_norms.iter().copied().fold(0.0, f64::max);
        let blocks = self.filter_queries.axis_chunks_iter(Axis(0), QUERY_BLOCK_SIZE);
        for (block_index, block) in blocks.enumerate() {
            for (offset, cosines) in block.dot(&filter_rows.t()).outer_iter().enumerate() {
                let query_index = block_index * QUERY_BLOCK_SIZE + offset;
                let (query, candidates) =
                    (self.queries.row(query_index), &mut candidates[query_index]);
                let query_norm = compute_dot(query, query).sqrt();
                let compute_min_cosine = |max_distance: f64| {
                    let min_dot = match self.metric {
                        Metric::Cosine => return (1.0 - max_distance - FILTER_MARGIN) as f32,
                        Metric::L2 => (query_norm.powi(2) + min_norm.powi(2) - max_distance) / 2.0,
                        Metric::Dot => -max_distance,
                    };
                    let row_norm = if min_dot > 0.0 { max_norm } else { min_norm };
                    (min_dot / (query_norm * row_norm) - FILTER_MARGIN) as f32
                };
                let mut min_cosine = compute_min_cosine(candidates.max_distance);
                let cosines = cosines.as_slice().expect("a product is row-major");
                // A zero vector gives a NaN, which passes the filter.
                if cosines.iter().fold(true, |is_far, &cosine| is_far & (cosine < min_cosine)) {
                    continue;
                }
                for (index, &cosine) in cosines.iter().enumerate() {
                    let id = first_id + index as i64;
                    if cosine < min_cosine || !(self.is_visible)(query_index, id) {
                        continue;
                    }
                    let distance = compute_distance(self.metric, query, rows.row(index));
                    candidates.insert_row(self.metric, self.k, (distance, id));
                    min_cosine = compute_min_cosine(candidates.max_distance);
                }
            }
        }
    }
}

/// Returns the rows scaled to unit norm, whose products cannot overflow, and their norms.
fn scale_rows(rows: &Vectors) -> (Vectors, Vec<f64>) {
    let norms: Vec<f64> = rows.outer_iter().map(|row| compute_dot(row, row).sqrt()).collect();
    let mut scaled = rows.clone();
    for (mut row, norm) in scaled.outer_iter_mut().zip(&norms) {
        let scale = 1.0 / norm;
        row.mapv_inplace(|value| (f64::from(value) * scale) as f32);
    }
    (scaled, norms)
}

fn compute_dot(left: ArrayView1<f32>, right: ArrayView1<f32>) -> f64 {
    left.iter().zip(right).map(|(&x, &y)| f64::from(x) * f64::from(y)).sum()
}

pub fn compute_distance(metric: Metric, query: ArrayView1<f32>, row: ArrayView1<f32>) -> f64 {
    match metric {
        // Half the squared distance of the unit vectors, because `1 - cos` cancels for small angles.
        Metric::Cosine => {
            let query_factor = compute_dot(query, query).sqrt().recip();
            let row_factor = compute_dot(row, row).sqrt().recip();
            let subtract = |(&x, &y)| f64::from(x) * query_factor - f64::from(y) * row_factor;
            query.iter().zip(row).map(|pair| subtract(pair).powi(2)).sum::<f64>() / 2.0
        }
        Metric::L2 => {
            query.iter().zip(row).map(|(&x, &y)| (f64::from(x) - f64::from(y)).powi(2)).sum()
        }
        Metric::Dot => -compute_dot(query, row),
    }
}
