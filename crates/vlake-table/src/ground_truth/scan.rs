//! Brute force for about a thousand queries at once, at a small share of the cost of a rebuild.
//!
//! A row's *residual* is `(point - center) / unit`, where the point is its vector, normalized under
//! cosine. Each query has a residual too, or under dot a direction, and
//!
//! ```text
//! distance = offset + scale * (half_squared_norms - dot(query, row))
//! ```
//!
//! where the norms count under cosine and l2 only. An 8-bit matrix product gives each dot product
//! within the quantization errors (Cauchy-Schwarz). Only the pairs whose bound reaches the query's
//! farthest neighbor so far get a distance, in `f64`. So data that 8 bits cannot resolve makes the
//! scan slower, and never wrong. See journal/ground-truth.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use vlake_core::{FileId, Metric, Neighbor, RowIdRef};
use vlake_vector::{CodeMatrix, Panels, compute_dot, compute_dot_f64, vectorize};

use super::{NEIGHBOR_COUNT, TestQuery};
use crate::DistanceFunction;
use crate::scan::{get_point_factor, subtract_center};

/// The products of this many queries with this many rows stay in the L1 cache.
const GROUP_QUERY_COUNT: usize = 128;
const TILE_ROW_COUNT: usize = 32;
/// The queries whose median is the center.
const CENTER_SAMPLE_COUNT: usize = 63;
/// Bounds the relative rounding error of an `f32` sum over the largest dimension.
const F32_TOLERANCE: f32 = 1e-4;
/// Bounds the rounding error of `f64` values relative to a point's norm, and that of underflows.
const F64_TOLERANCE: f64 = 1e-13;

/// Finds the nearest rows of some queries. Any number of threads may scan at once, in any order,
/// and a row that is scanned again is found again.
pub struct NeighborScan {
    space: ResidualSpace,
    queries: Vec<Query>,
    groups: Vec<QueryGroup>,
}

struct ResidualSpace {
    metric: Metric,
    center: Vec<f32>,
    unit: f64,
    /// The error of a residual that does not depend on its norm.
    min_error: f32,
}

struct Query {
    vector: Arc<[f32]>,
    offset: f64,
    scale: f64,
    half_squared_norm: f32,
    /// The nearest rows so far, nearest first.
    neighbors: Mutex<Vec<Neighbor>>,
    /// The bits of an `f64`. No farther row can enter `neighbors`.
    max_distance: AtomicU64,
}

struct QueryGroup {
    codes: Panels,
    norms: [f32; GROUP_QUERY_COUNT],
    errors: [f32; GROUP_QUERY_COUNT],
}

/// The terms of a bound that depend on one residual.
struct Magnitudes {
    norm: f32,
    /// Bounds the distance between the residual and its code.
    error: f32,
    /// A lower bound. Zero under dot.
    half_squared_norm: f32,
}

impl ResidualSpace {
    /// Uses medians, because one huge query would move a mean far from all rows.
    fn new(metric: Metric, queries: &[TestQuery]) -> Self {
        let sample = queries.iter().step_by(queries.len().div_ceil(CENTER_SAMPLE_COUNT));
        let points: Vec<(&[f32], f64)> =
            sample.map(|query| (&*query.vector, get_point_factor(metric, &query.vector))).collect();
        let get_value = |&(vector, factor): &(&[f32], f64), axis| f64::from(vector[axis]) * factor;
        let center: Vec<f32> = (0..queries[0].vector.len())
            .map(|axis| find_median(points.iter().map(|point| get_value(point, axis))) as f32)
            .collect();
        let measure_distance = |point| {
            let subtract = |(axis, &center)| get_value(point, axis) - f64::from(center);
            center.iter().enumerate().map(|pair| subtract(pair).powi(2)).sum::<f64>().sqrt()
        };
        let center_norm = compute_dot_f64(&center, &center).sqrt();
        let units = [find_median(points.iter().map(measure_distance)), center_norm];
        let unit = units.into_iter().find(|unit| *unit > 0.0).unwrap_or(1.0);
        let min_error = (F64_TOLERANCE * (1.0 + center_norm / unit)) as f32;
        Self { metric, center, unit, min_error }
    }

    fn write_residual(&self, vector: &[f32], residual: &mut [f32]) {
        let factor = get_point_factor(self.metric, vector);
        subtract_center(vector, factor, &self.center, 1.0 / self.unit, residual);
    }

    /// Returns the codes of the row-major `residuals`, which it overwrites.
    fn quantize_residuals(&self, residuals: &mut [f32]) -> (CodeMatrix, Vec<Magnitudes>) {
        let codes = CodeMatrix::quantize(residuals, self.center.len());
        let norm_weight = if self.metric == Metric::Dot { 0.0 } else { 0.5 - F32_TOLERANCE };
        let measure_residual = |(index, residual): (usize, &mut [f32])| {
            let norm = compute_dot(residual, residual).sqrt();
            codes.get_row(index).negate().add_to(residual);
            let code_error = compute_dot(residual, residual).sqrt();
            let error = code_error + F32_TOLERANCE * norm + self.min_error;
            let min_norm = (norm - self.min_error).max(0.0);
            Magnitudes { norm, error, half_squared_norm: norm_weight * min_norm * min_norm }
        };
        let rows = residuals.chunks_exact_mut(self.center.len()).enumerate();
        let magnitudes = rows.map(measure_residual).collect();
        (codes, magnitudes)
    }

    /// Writes the query's residual or direction, and returns its offset and scale.
    fn transform_query(&self, vector: &[f32], residual: &mut [f32]) -> (f64, f64) {
        if self.metric != Metric::Dot {
            self.write_residual(vector, residual);
            return (0.0, self.unit.powi(2) * if self.metric == Metric::L2 { 2.0 } else { 1.0 });
        }
        let norm = compute_dot_f64(vector, vector).sqrt().max(f64::MIN_POSITIVE);
        let pairs = residual.iter_mut().zip(vector);
        pairs.for_each(|(output, &value)| *output = (f64::from(value) / norm) as f32);
        (-compute_dot_f64(vector, &self.center), norm * self.unit)
    }
}

impl Query {
    fn get_max_distance(&self) -> f64 {
        f64::from_bits(self.max_distance.load(Ordering::Relaxed))
    }

    /// A row is too far if its dot product, less half its squared norm, is below this.
    fn compute_min_score(&self) -> f32 {
        self.half_squared_norm - ((self.get_max_distance() - self.offset) / self.scale) as f32
    }

    /// Returns whether `neighbor` is among the nearest rows so far.
    fn insert_neighbor(&self, neighbor: &Neighbor) -> bool {
        let mut neighbors = self.neighbors.lock();
        let position = neighbors.binary_search_by(|other| other.compare_distance(neighbor));
        if let Err(index @ ..NEIGHBOR_COUNT) = position {
            neighbors.truncate(NEIGHBOR_COUNT - 1);
            neighbors.insert(index, neighbor.clone());
            if let Some(farthest) = neighbors.get(NEIGHBOR_COUNT - 1) {
                let max_distance = self.get_max_distance().min(farthest.distance);
                self.max_distance.store(max_distance.to_bits(), Ordering::Relaxed);
            }
        }
        position != Err(NEIGHBOR_COUNT)
    }
}

impl NeighborScan {
    /// Looks for rows within each query's radius. There must be at least one query.
    pub fn new(metric: Metric, test_queries: &[TestQuery]) -> Self {
        let space = ResidualSpace::new(metric, test_queries);
        let (dimension, mut queries) = (space.center.len(), Vec::new());
        let create_group = |test_queries: &[TestQuery]| {
            let mut residuals = vec![0.0; GROUP_QUERY_COUNT * dimension];
            let pairs = test_queries.iter().zip(residuals.chunks_exact_mut(dimension));
            let terms: Vec<_> =
                pairs.map(|(query, output)| space.transform_query(&query.vector, output)).collect();
            let (matrix, magnitudes) = space.quantize_residuals(&mut residuals);
            for (index, (offset, scale)) in terms.into_iter().enumerate() {
                queries.push(Query {
                    vector: test_queries[index].vector.clone(),
                    offset,
                    scale,
                    half_squared_norm: magnitudes[index].half_squared_norm,
                    neighbors: Mutex::default(),
                    max_distance: test_queries[index].radius.to_bits().into(),
                });
            }
            let mut codes = Panels::new(dimension);
            (0..GROUP_QUERY_COUNT).for_each(|index| codes.push(matrix.get_row(index)));
            let norms = std::array::from_fn(|index| magnitudes[index].norm);
            let errors = std::array::from_fn(|index| magnitudes[index].error);
            QueryGroup { codes, norms, errors }
        };
        let groups = test_queries.chunks(GROUP_QUERY_COUNT).map(create_group).collect();
        Self { space, queries, groups }
    }

    /// Scans live rows, each given by its file, position, id and vector. Returns those that are now
    /// among the nearest of a query, with the query's index.
    pub fn scan_rows<'a>(
        &self,
        rows: impl Iterator<Item = (FileId, u32, RowIdRef<'a>, &'a [f32])>,
    ) -> Vec<(usize, Neighbor)> {
        let (rows, dimension) = (Vec::from_iter(rows), self.space.center.len());
        // The padding of the last group stays infinite, so that no row reaches it.
        let mut min_scores = vec![[f32::INFINITY; GROUP_QUERY_COUNT]; self.groups.len()];
        let pairs = min_scores.as_flattened_mut().iter_mut().zip(&self.queries);
        pairs.for_each(|(min_score, query)| *min_score = query.compute_min_score());
        let (mut found, mut residuals) = (Vec::new(), vec![0.0; TILE_ROW_COUNT * dimension]);
        let mut products = [[0.0; GROUP_QUERY_COUNT]; TILE_ROW_COUNT];
        for tile in rows.chunks(TILE_ROW_COUNT) {
            let residuals = &mut residuals[..tile.len() * dimension];
            let pairs = tile.iter().zip(residuals.chunks_exact_mut(dimension));
            pairs.for_each(|((.., vector), output)| self.space.write_residual(vector, output));
            let (codes, magnitudes) = self.space.quantize_residuals(residuals);
            let products = &mut products[..tile.len()];
            for (group_index, group) in self.groups.iter().enumerate() {
                products.as_flattened_mut().fill(0.0);
                group.codes.add_products(&codes, products.as_flattened_mut());
                let min_scores = &mut min_scores[group_index];
                for (row, lane) in group.find_candidates(products, &magnitudes, min_scores) {
                    let query_index = group_index * GROUP_QUERY_COUNT + lane;
                    let Some(query) = self.queries.get(query_index) else { continue };
                    let (file_id, row, id, vector) = tile[row];
                    let function = DistanceFunction::new(self.space.metric, &query.vector);
                    let distance = function.compute_distance(vector);
                    if distance <= query.get_max_distance() {
                        let neighbor = Neighbor { id: id.into(), file_id, row, distance };
                        if query.insert_neighbor(&neighbor) {
                            found.push((query_index, neighbor));
                        }
                    }
                    min_scores[lane] = query.compute_min_score();
                }
            }
        }
        self.retain_nearest(&mut found);
        found
    }

    /// Removes the results of [`Self::scan_rows`] that nearer rows have displaced since.
    pub fn retain_nearest(&self, found: &mut Vec<(usize, Neighbor)>) {
        found.retain(|(query_index, neighbor)| {
            let neighbors = self.queries[*query_index].neighbors.lock();
            neighbors.last().is_some_and(|farthest| neighbor.compare_distance(farthest).is_le())
        });
    }
}

impl QueryGroup {
    /// Returns the row and the query of each pair whose upper bound reaches the query's `min_score`.
    fn find_candidates(
        &self,
        products: &[[f32; GROUP_QUERY_COUNT]],
        rows: &[Magnitudes],
        min_scores: &[f32; GROUP_QUERY_COUNT],
    ) -> Vec<(usize, usize)> {
        let mut candidates = Vec::new();
        vectorize(
            #[inline(always)]
            || {
                for (row_index, (products, row)) in products.iter().zip(rows).enumerate() {
                    let code_norm = row.norm + row.error;
                    // An overflow gives NaN, which is not too far.
                    let is_too_far = |lane: usize| {
                        let error = self.norms[lane] * row.error + self.errors[lane] * code_norm;
                        products[lane] + error - min_scores[lane] < row.half_squared_norm
                    };
                    let lanes = 0..GROUP_QUERY_COUNT;
                    if !lanes.clone().fold(true, |are_too_far, lane| are_too_far & is_too_far(lane))
                    {
                        let near_lanes = lanes.filter(|&lane| !is_too_far(lane));
                        candidates.extend(near_lanes.map(|lane| (row_index, lane)));
                    }
                }
            },
        );
        candidates
    }
}

fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}
