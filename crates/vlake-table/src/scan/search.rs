//! The exact top `k` of loaded files.
//!
//! With the point `center + unit * residual`, each metric's distance has the form
//!
//! ```text
//! base + norm_weight * |residual|^2 - product_weight * dot(direction, residual)
//! ```
//!
//! where `direction` is a unit vector. The codes give that dot product within the sum of the row's
//! and the direction's quantization errors (Cauchy-Schwarz), so each row has a lower and an upper
//! bound. A row is rescored only if its lower bound is at most the k-th smallest upper bound.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use vlake_core::{FileId, Metric, Neighbor, RowId, RowIdRef};
pub use vlake_vector::DistanceFunction;
use vlake_vector::{QuantizedQuery, compute_dot_f64, compute_squared_distance_f64, vectorize};

use super::codes::{CodeBlock, get_code_size_bytes, subtract_center};
use crate::{LoadedFile, VectorBatch};

/// The rows whose bounds are computed together.
const TILE_ROW_COUNT: usize = 256;
/// Bounds the relative rounding error of the few `f32` operations in a score.
const F32_TOLERANCE: f32 = 2e-6;
/// Bounds the error of `f32` values that underflow.
const UNDERFLOW_TOLERANCE: f32 = 1e-30;
/// Bounds the relative rounding error of an `f64` sum over the largest dimension.
const F64_TOLERANCE: f64 = 1e-12;

/// Keeps the `k` nearest of both lists, nearest first.
pub fn merge_neighbors(neighbors: &mut Vec<Neighbor>, others: Vec<Neighbor>, k: usize) {
    if !others.is_empty() {
        neighbors.extend(others);
        neighbors.sort_by(Neighbor::compare_distance);
        neighbors.truncate(k);
    }
}

/// The exact top `k` over any number of loaded files. Synchronous.
pub struct ExactSearch<'a> {
    function: DistanceFunction<'a>,
    k: usize,
    max_id_bytes: usize,
    /// No row beyond this distance is in the result.
    threshold: f64,
    /// The `k` smallest upper bounds of live rows.
    upper_bounds: BinaryHeap<Distance>,
    candidates: Vec<Candidate<'a>>,
    /// Under cosine and dot it is the same for all blocks, and is computed once.
    direction: Option<QuantizedQuery>,
}

pub struct ExactResult {
    /// At most `k`, nearest first, with exact distances.
    pub neighbors: Vec<Neighbor>,
    /// Rows of files without resident vectors that may be among the `k` nearest. Their distances
    /// are lower bounds.
    pub unscored: Vec<Neighbor>,
}

struct Candidate<'a> {
    /// A lower bound, until the row is rescored.
    distance: f64,
    file_id: FileId,
    row: u32,
    id: RowIdRef<'a>,
    vector: Option<&'a [f32]>,
}

/// Maps a block's rows to `f32` scores, with `distance = base + score * score_unit`.
struct ScoreFunction {
    base: f64,
    base_tolerance: f64,
    score_unit: f64,
    norm_weight: f32,
    product_weight: f32,
    direction_scale: f32,
    /// Bounds the norm of the direction's quantization error.
    direction_error: f32,
}

impl ScoreFunction {
    /// Returns a row's score, and the largest error of that.
    #[inline(always)]
    fn compute_score(&self, product: i32, scale: f32, norm: f32, error: f32) -> (f32, f32) {
        let dot = product as f32 * self.direction_scale * scale;
        let dot_error = error + (self.direction_error + F32_TOLERANCE) * (norm + error);
        let norm_term = self.norm_weight * norm * norm;
        let score_error = self.product_weight * dot_error + F32_TOLERANCE * norm_term;
        (norm_term - self.product_weight * dot, score_error + UNDERFLOW_TOLERANCE)
    }

    /// A score that is at least that of any row within `distance`.
    fn convert_distance(&self, distance: f64) -> f32 {
        (((distance - self.base + self.base_tolerance) / self.score_unit) as f32).next_up()
    }

    fn convert_score(&self, score: f32) -> f64 {
        self.base + f64::from(score) * self.score_unit
    }
}

impl<'a> ExactSearch<'a> {
    /// `query` passes `validate_vector`. Rows farther than `max_distance`, which may be infinite,
    /// are left out.
    pub fn new(metric: Metric, query: &'a [f32], k: usize, max_distance: f64) -> Self {
        Self {
            function: DistanceFunction::new(metric, query),
            k,
            max_id_bytes: usize::MAX,
            threshold: max_distance,
            upper_bounds: BinaryHeap::new(),
            candidates: Vec::new(),
            direction: None,
        }
    }

    /// The results omit longer ids. See [`RowId::copy_or_omit`].
    pub fn with_max_id_bytes(self, size_bytes: Option<usize>) -> Self {
        Self { max_id_bytes: size_bytes.unwrap_or(usize::MAX), ..self }
    }

    /// `is_hidden` gets a row's id and position, only for rows that could enter the result.
    pub fn scan_file(
        &mut self,
        file_id: FileId,
        file: &'a LoadedFile,
        is_hidden: impl Fn(RowIdRef<'_>, u32) -> bool,
    ) {
        for block in &file.blocks {
            self.scan_block(file_id, block, &is_hidden);
        }
    }

    pub(crate) fn scan_block(
        &mut self,
        file_id: FileId,
        block: &'a CodeBlock,
        is_hidden: &dyn Fn(RowIdRef<'_>, u32) -> bool,
    ) {
        let (function, direction) = self.prepare_block(block);
        let dimension = block.center.len();
        let code_size_bytes = get_code_size_bytes(dimension);
        vlake_core::record_cpu_work((block.codes.len() / code_size_bytes * dimension) as u64);
        let mut max_score = function.convert_distance(self.threshold);
        let (mut products, mut lower_scores) = ([0; TILE_ROW_COUNT], [0.0; TILE_ROW_COUNT]);
        let tiles = bytemuck::cast_slice(&block.codes).chunks(TILE_ROW_COUNT * code_size_bytes);
        for (start, codes) in (0..).step_by(TILE_ROW_COUNT).zip(tiles) {
            let count = codes.len() / code_size_bytes;
            direction.multiply_rows(codes, &mut products[..count]);
            let [scales, norms, errors] = [&block.scales, &block.norms, &block.errors]
                .map(|values| &values[start..][..count]);
            let has_candidate = vectorize(
                #[inline(always)]
                || {
                    let mut has_candidate = false;
                    for index in 0..count.min(TILE_ROW_COUNT) {
                        let (score, error) = function.compute_score(
                            products[index],
                            scales[index],
                            norms[index],
                            errors[index],
                        );
                        lower_scores[index] = score - error;
                        has_candidate |= score - error <= max_score;
                    }
                    has_candidate
                },
            );
            if !has_candidate {
                continue;
            }
            for (index, &lower_score) in lower_scores[..count].iter().enumerate() {
                if lower_score > max_score {
                    continue;
                }
                let (id, row) =
                    (block.ids.get(start + index), block.first_row + (start + index) as u32);
                if is_hidden(id, row) {
                    continue;
                }
                let (score, error) = function.compute_score(
                    products[index],
                    scales[index],
                    norms[index],
                    errors[index],
                );
                let distance = function.convert_score(lower_score) - function.base_tolerance;
                let vectors = block.vectors.as_ref();
                let vector =
                    vectors.map(|vectors| &vectors[(start + index) * dimension..][..dimension]);
                self.add_candidate(
                    Candidate { distance, file_id, row, id, vector },
                    function.convert_score(score + error) + function.base_tolerance,
                );
                max_score = function.convert_distance(self.threshold);
            }
        }
        self.direction = Some(direction).filter(|_| self.function.metric != Metric::L2);
    }

    fn prepare_block(&mut self, block: &CodeBlock) -> (ScoreFunction, QuantizedQuery) {
        let DistanceFunction { metric, query, query_norm } = self.function;
        let (base, base_magnitude, norm_weight, direction_norm, product_weight) = match metric {
            Metric::Cosine => {
                let base = 1.0 - compute_dot_f64(query, &block.center) / query_norm;
                (base, 2.0, 0.0, query_norm, block.unit)
            }
            Metric::Dot => {
                let base = -compute_dot_f64(query, &block.center);
                (base, query_norm * block.center_norm, 0.0, query_norm, block.unit * query_norm)
            }
            Metric::L2 => {
                let base = compute_squared_distance_f64(query, &block.center);
                (base, base, block.unit * block.unit, base.sqrt(), 2.0 * block.unit * base.sqrt())
            }
        };
        let direction = self.direction.take().unwrap_or_else(|| {
            let mut direction = vec![0.0; query.len()];
            let factor = if direction_norm > 0.0 { 1.0 / direction_norm } else { 0.0 };
            if metric == Metric::L2 {
                subtract_center(query, 1.0, &block.center, factor, &mut direction);
            } else {
                let pairs = direction.iter_mut().zip(query);
                pairs.for_each(|(output, &value)| *output = (f64::from(value) * factor) as f32);
            }
            QuantizedQuery::new(&direction)
        });
        let score_unit = product_weight.max(norm_weight).max(f64::MIN_POSITIVE);
        let function = ScoreFunction {
            base,
            base_tolerance: F64_TOLERANCE * base_magnitude,
            score_unit,
            norm_weight: (norm_weight / score_unit) as f32,
            product_weight: (product_weight / score_unit) as f32,
            direction_scale: direction.get_scale(),
            direction_error: 0.51 * direction.get_scale() * (query.len() as f32).sqrt(),
        };
        (function, direction)
    }

    /// Computes the distance of every row, which is cheaper than encoding it for one query.
    pub(crate) fn scan_batch(
        &mut self,
        file_id: FileId,
        batch: &'a VectorBatch,
        is_hidden: &dyn Fn(RowIdRef<'_>, u32) -> bool,
    ) {
        for (row, id, vector) in batch.iter() {
            let distance = self.function.compute_distance(vector);
            if distance <= self.threshold && !is_hidden(id, row) {
                let candidate = Candidate { distance, file_id, row, id, vector: Some(vector) };
                self.add_candidate(candidate, distance);
            }
        }
    }

    fn add_candidate(&mut self, candidate: Candidate<'a>, upper_bound: f64) {
        if self.candidates.len() == self.candidates.capacity() {
            self.candidates.retain(|candidate| candidate.distance <= self.threshold);
            self.candidates.reserve(self.candidates.len().max(64));
        }
        self.candidates.push(candidate);
        if self.upper_bounds.len() < self.k {
            self.upper_bounds.push(Distance(upper_bound));
        } else if let Some(mut largest) = self.upper_bounds.peek_mut()
            && upper_bound < largest.0
        {
            *largest = Distance(upper_bound);
        }
        if let Some(largest) =
            self.upper_bounds.peek().filter(|_| self.upper_bounds.len() == self.k)
        {
            self.threshold = self.threshold.min(largest.0);
        }
    }

    pub fn finish(self) -> ExactResult {
        let Self { function, k, max_id_bytes, mut threshold, mut candidates, .. } = self;
        let mut unscored = Vec::new();
        candidates.retain_mut(|candidate| {
            if candidate.distance > threshold {
                return false;
            }
            let Some(vector) = candidate.vector else {
                unscored.push(candidate.to_neighbor(max_id_bytes));
                return false;
            };
            candidate.distance = function.compute_distance(vector);
            candidate.distance <= threshold
        });
        candidates.sort_unstable_by(|left, right| {
            let positions = (left.file_id, left.row).cmp(&(right.file_id, right.row));
            left.distance.total_cmp(&right.distance).then(positions)
        });
        candidates.truncate(k);
        if let Some(last) = candidates.last().filter(|_| candidates.len() == k) {
            threshold = last.distance;
        }
        unscored.retain(|neighbor| neighbor.distance <= threshold);
        let neighbors = candidates.iter().map(|it| it.to_neighbor(max_id_bytes)).collect();
        ExactResult { neighbors, unscored }
    }
}

impl Candidate<'_> {
    fn to_neighbor(&self, max_id_bytes: usize) -> Neighbor {
        let Self { distance, file_id, row, id, .. } = *self;
        Neighbor {
            id: RowId::copy_or_omit(id, max_id_bytes),
            file_id,
            row,
            distance,
            attributes: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Distance(f64);

impl Eq for Distance {}

impl Ord for Distance {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.total_cmp(&other.0)
    }
}

impl PartialOrd for Distance {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
