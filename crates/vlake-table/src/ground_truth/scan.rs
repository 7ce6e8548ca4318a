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
use vlake_vector::{CodeMatrix, Panels, ProductBound, compute_dot, compute_dot_f64};

use super::{NEIGHBOR_COUNT, TestQuery, compute_id_digest};
use crate::DistanceFunction;
use crate::scan::{get_point_factor, subtract_center};

/// The rows that are multiplied before the queries' limits are raised. Their codes stay in the cache.
const TILE_ROW_COUNT: usize = 128;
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
    codes: Panels,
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
    bound: ProductBound,
    /// The nearest rows so far, nearest first.
    neighbors: Mutex<Vec<Neighbor>>,
    /// The bits of an `f64`. No farther row can enter `neighbors`.
    max_distance: AtomicU64,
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

    /// Returns the codes of the row-major `residuals`, which it overwrites. Each limit is a lower
    /// bound of half the squared norm, or zero under dot.
    fn quantize_residuals(&self, residuals: &mut [f32]) -> (CodeMatrix, Vec<ProductBound>) {
        let codes = CodeMatrix::quantize(residuals, self.center.len());
        let norm_weight = if self.metric == Metric::Dot { 0.0 } else { 0.5 - F32_TOLERANCE };
        let measure_residual = |(index, residual): (usize, &mut [f32])| {
            let norm = compute_dot(residual, residual).sqrt();
            codes.get_row(index).negate().add_to(residual);
            let code_error = compute_dot(residual, residual).sqrt();
            let error = code_error + F32_TOLERANCE * norm + self.min_error;
            let min_norm = (norm - self.min_error).max(0.0);
            ProductBound { norm, error, limit: norm_weight * min_norm * min_norm }
        };
        let rows = residuals.chunks_exact_mut(self.center.len()).enumerate();
        let bounds = rows.map(measure_residual).collect();
        (codes, bounds)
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

    /// A row is too far if its dot product is below the sum of its limit and this one.
    fn compute_bound(&self) -> ProductBound {
        let slack = (self.get_max_distance() - self.offset) / self.scale;
        ProductBound { limit: self.bound.limit - slack as f32, ..self.bound }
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
        let dimension = space.center.len();
        let mut residuals = vec![0.0; test_queries.len() * dimension];
        let pairs = test_queries.iter().zip(residuals.chunks_exact_mut(dimension));
        let terms = Vec::from_iter(
            pairs.map(|(query, output)| space.transform_query(&query.vector, output)),
        );
        let (matrix, bounds) = space.quantize_residuals(&mut residuals);
        let (mut queries, codes) = (Vec::new(), Panels::from_matrix(&matrix));
        for (index, (query, (offset, scale))) in test_queries.iter().zip(terms).enumerate() {
            queries.push(Query {
                vector: query.vector.clone(),
                offset,
                scale,
                bound: bounds[index],
                neighbors: Mutex::default(),
                max_distance: query.radius.to_bits().into(),
            });
        }
        Self { space, queries, codes }
    }

    /// Scans live rows, each given by its file, position, id and vector. Returns those that are now
    /// among the nearest of a query, with the query's index.
    pub fn scan_rows<'a>(
        &self,
        rows: impl Iterator<Item = (FileId, u32, RowIdRef<'a>, &'a [f32])>,
    ) -> Vec<(usize, Neighbor)> {
        let (rows, dimension) = (Vec::from_iter(rows), self.space.center.len());
        let mut query_bounds = Vec::from_iter(self.queries.iter().map(Query::compute_bound));
        let (mut found, mut residuals) = (Vec::new(), Vec::new());
        for tile in rows.chunks(TILE_ROW_COUNT) {
            residuals.resize(tile.len() * dimension, 0.0);
            let pairs = tile.iter().zip(residuals.chunks_exact_mut(dimension));
            pairs.for_each(|((.., vector), output)| self.space.write_residual(vector, output));
            let (codes, bounds) = self.space.quantize_residuals(&mut residuals);
            for (index, query_index) in
                self.codes.find_large_products(&query_bounds, &codes, &bounds)
            {
                let (query, (file_id, row, id, vector)) = (&self.queries[query_index], tile[index]);
                let function = DistanceFunction::new(self.space.metric, &query.vector);
                let distance = function.compute_distance(vector);
                if distance <= query.get_max_distance() {
                    let id = compute_id_digest(id).unwrap_or_else(|| id.into());
                    let neighbor = Neighbor { id, file_id, row, distance, attributes: None };
                    if query.insert_neighbor(&neighbor) {
                        found.push((query_index, neighbor));
                    }
                }
                query_bounds[query_index] = query.compute_bound();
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

fn find_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}
