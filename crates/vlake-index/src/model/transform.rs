//! The vector space of a generation.
//!
//! A *point* is a table vector that was normalized (under cosine), centered, scaled to a typical norm
//! of 1, padded and randomly rotated. Centroids and refine codes live in that space.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use vlake_core::{MAX_DIMENSION, Metric};
use vlake_vector::{
    DIMENSION_ALIGNMENT, Rotation, ScanCodec, compute_dot, compute_dot_f64, vectorize,
};

use super::scan_space::{MAX_SAMPLE_ROW_COUNT, ScanSpace};
use super::tails::{Tails, compute_shares};

/// The greatest length at which a cosine query is searched.
pub(crate) const MAX_QUERY_SCALE: f32 = 4.0;
const MEDIAN_SAMPLE_ROW_COUNT: usize = 255;
/// A longer point is clamped to this norm, so that squares stay finite in `f32`. It keeps its direction.
/// Before format version 3, each coordinate was clamped instead.
const MAX_NORM: f64 = 1e12;
/// A clamped point has ten times this norm, at least.
pub(crate) const MAX_RELIABLE_NORM: f64 = MAX_NORM / 10.0;

#[derive(Clone, Serialize, Deserialize)]
pub struct Transform {
    pub(crate) metric: Metric,
    pub(crate) center: Vec<f32>,
    pub(crate) scale: f64,
    /// The median norm of the table's vectors.
    pub(crate) typical_norm: f64,
    pub(crate) rotation: Rotation,
    pub(crate) scan_space: ScanSpace,
    pub(crate) tails: Tails,
    /// See [`Self::get_rotated_center`].
    #[serde(skip)]
    pub(crate) rotated_center: OnceLock<Vec<f32>>,
}

/// Converts a query's scores to distances.
#[derive(Clone, Copy)]
pub(crate) struct DistanceScale {
    factor: f64,
    offset: f64,
    /// The squared distance in the point space is this times the score's gap to `max_score`.
    point_factor: f32,
    max_score: f32,
}

impl DistanceScale {
    /// In the table's metric.
    pub fn get_distance(&self, score: f64) -> f64 {
        self.offset - self.factor * score
    }

    /// The inverse of [`Self::get_distance`].
    pub fn get_score(&self, distance: f64) -> f64 {
        (self.offset - distance) / self.factor
    }

    /// The difference between the distances of two scores that are `difference` apart.
    pub fn convert_score_difference(&self, difference: f32) -> f64 {
        self.factor * f64::from(difference)
    }

    /// What a row's score gains for each unit that it moves along a part of the query with `norm` in the point space.
    pub fn compute_score_slope(&self, norm: f32) -> f32 {
        2.0 * norm / self.point_factor
    }

    /// In the point space. Under dot, as if the query and the row had the typical norm.
    pub fn get_squared_point_distance(&self, score: f32) -> f32 {
        self.point_factor * (self.max_score - score)
    }
}

impl Transform {
    /// `sample` holds at least one row-major vector; 8,192 are enough. `queries` are any number of
    /// recent ones, for which the scan codes are made more precise. `precision` is that of
    /// [`crate::IndexOptions`].
    pub fn train(
        metric: Metric,
        dimension: usize,
        sample: &[f32],
        queries: &[f32],
        precision: u8,
        seed: u64,
    ) -> Self {
        let (center, scale) = measure_center_and_scale(metric, dimension, sample);
        let point_dimension = dimension.next_multiple_of(DIMENSION_ALIGNMENT);
        let rotation = Rotation::new(point_dimension, seed);
        let rows = take_evenly(sample, dimension, MEDIAN_SAMPLE_ROW_COUNT);
        let typical_norm =
            find_median(rows.map(|row| compute_dot_f64(row, row).sqrt()).collect()).unwrap_or(1.0);
        let scan_space = ScanSpace::new(point_dimension, precision > 0, seed);
        let center_row = |row| compute_shares(row, get_normalization(metric, row), &center);
        let tails = Tails::measure(
            take_evenly(sample, dimension, MAX_SAMPLE_ROW_COUNT).map(center_row),
            take_evenly(sample, dimension, MEDIAN_SAMPLE_ROW_COUNT)
                .map(|row| compute_query_shares(metric, &center, row)),
            dimension,
        );
        let rotated_center = OnceLock::new();
        let mut transform = Self {
            metric,
            center,
            scale,
            typical_norm,
            rotation,
            scan_space,
            tails,
            rotated_center,
        };
        if precision == 0 {
            let rows = take_evenly(sample, dimension, MAX_SAMPLE_ROW_COUNT);
            let points = transform.apply_to_rows(rows);
            let queries = queries
                .chunks_exact(dimension)
                .map(|query| transform.list_query_points(query))
                .collect();
            transform.scan_space = transform.scan_space.reduce_dimension(points, queries, seed);
        }
        transform
    }

    /// [`Self::train`] fits no projection to fewer rows.
    pub const MIN_PROJECTED_ROW_COUNT: usize = super::scan_space::MIN_SAMPLE_ROW_COUNT;

    /// What fitting a projection takes beside the sample: a covariance matrix, and two sets of axes.
    pub fn estimate_projection_bytes(point_dimension: usize) -> usize {
        let row_count = point_dimension + 2 * super::scan_space::MAX_DIMENSION;
        row_count * point_dimension * size_of::<f32>()
    }

    /// Applies [`crate::IndexOptions::has_two_scan_bits`], which changes nothing else that is trained.
    pub fn with_two_scan_bits(mut self, has_two_bits: bool) -> Self {
        if has_two_bits && ScanCodec::is_valid(self.scan_space.dimension, 2) {
            self.scan_space.bit_count = 2;
        }
        self
    }

    /// The point of `query`, and under cosine also that at the greatest length that a search gives it.
    fn list_query_points(&self, query: &[f32]) -> Vec<Vec<f32>> {
        let mut points = vec![self.apply_to_query(query).0];
        if self.metric == Metric::Cosine {
            points.push(points[0].clone());
            self.scale_query(&mut points[1], MAX_QUERY_SCALE);
        }
        points
    }

    pub(super) fn is_consistent(&self) -> bool {
        let dimension = self.get_point_dimension();
        (1..=MAX_DIMENSION).contains(&dimension)
            && self.rotation.has_dimension(dimension)
            && self.scan_space.is_consistent(dimension)
            && self.tails.has_dimension(self.get_dimension())
    }

    pub fn get_dimension(&self) -> usize {
        self.center.len()
    }

    pub fn get_point_dimension(&self) -> usize {
        self.center.len().next_multiple_of(DIMENSION_ALIGNMENT)
    }

    /// Returns row-major points, the input of k-means.
    pub fn apply(&self, vectors: &[f32]) -> Vec<f32> {
        self.apply_to_rows(vectors.chunks_exact(self.get_dimension()))
    }

    pub(super) fn apply_to_rows<'a>(
        &self,
        vectors: impl ExactSizeIterator<Item = &'a [f32]>,
    ) -> Vec<f32> {
        let point_dimension = self.get_point_dimension();
        let mut points = vec![0.0; vectors.len() * point_dimension];
        for (vector, point) in vectors.zip(points.chunks_exact_mut(point_dimension)) {
            let factor = get_normalization(self.metric, vector);
            let offsets = (vector.iter().zip(&self.center))
                .map(|(&value, &center)| f64::from(value) * factor - f64::from(center));
            let scale_offsets = |point: &mut [f32], scale: f64| {
                let pairs = point.iter_mut().zip(offsets.clone());
                vectorize(
                    #[inline(always)]
                    || pairs.for_each(|(output, offset)| *output = (offset * scale) as f32),
                );
            };
            scale_offsets(point, self.scale);
            if f64::from(compute_dot(point, point)) > MAX_NORM * MAX_NORM {
                let squared_norm: f64 = offsets.clone().map(|offset| offset * offset).sum();
                scale_offsets(point, MAX_NORM / squared_norm.sqrt());
            }
            self.rotation.apply(point);
        }
        points
    }

    /// Under dot, the query is a direction: it is normalized and not centered.
    pub(crate) fn apply_to_query(&self, vector: &[f32]) -> (Vec<f32>, DistanceScale) {
        assert_eq!(vector.len(), self.get_dimension());
        if self.metric != Metric::Dot {
            let factor = if self.metric == Metric::L2 { 2.0 } else { 1.0 } / self.scale.powi(2);
            return (
                self.apply(vector),
                DistanceScale { factor, offset: 0.0, point_factor: 2.0, max_score: 0.0 },
            );
        }
        let norm = compute_dot_f64(vector, vector).sqrt().max(f64::MIN_POSITIVE);
        let mut point: Vec<f32> =
            vector.iter().map(|&value| (f64::from(value) / norm) as f32).collect();
        point.resize(self.get_point_dimension(), 0.0);
        self.rotation.apply(&mut point);
        let offset = -compute_dot_f64(vector, &self.center);
        let max_score = (self.typical_norm + offset / norm) * self.scale;
        let (point_factor, max_score) =
            ((2.0 * self.typical_norm * self.scale) as f32, max_score as f32);
        (point, DistanceScale { factor: norm / self.scale, offset, point_factor, max_score })
    }

    /// Under cosine, the length of a query that brings it nearest to a cluster's centroid, relative
    /// to that length. The centroid is a mean of unit vectors, so its norm follows from `radius`.
    pub(crate) fn compute_best_query_scale(&self, centroid_score: f32, radius: f32) -> Option<f32> {
        let squared_scale = self.scale.powi(2) as f32;
        let squared_norm = 1.0 - radius * radius / squared_scale;
        let product = (1.0 + squared_norm) / 2.0 + centroid_score / squared_scale;
        (self.metric == Metric::Cosine).then(|| squared_norm / product.max(f32::MIN_POSITIVE))
    }

    /// The typical squared distance of a row from the center, in the units of [`crate::normalize_query`].
    pub(crate) fn compute_query_space_variance(&self) -> f64 {
        let norm = if self.metric == Metric::Dot { self.typical_norm } else { 1.0 };
        (self.scale * norm).powi(-2)
    }

    /// The point of the table's center as a query.
    pub(crate) fn apply_to_center(&self) -> Vec<f32> {
        self.apply_to_query(&self.center).0
    }

    /// What the centering has subtracted from each point.
    pub(crate) fn get_rotated_center(&self) -> &[f32] {
        self.rotated_center.get_or_init(|| {
            let mut center: Vec<f32> =
                self.center.iter().map(|&value| (f64::from(value) * self.scale) as f32).collect();
            center.resize(self.get_point_dimension(), 0.0);
            self.rotation.apply(&mut center);
            center
        })
    }

    /// Under cosine, turns the `point` of a query into that of a query of length `query_scale`. All rows
    /// have length 1, so their order stays the same.
    pub(crate) fn scale_query(&self, point: &mut [f32], query_scale: f32) -> DistanceScale {
        for (value, center) in point.iter_mut().zip(self.get_rotated_center()) {
            *value = query_scale * (*value + center) - center;
        }
        let max_score = -(f64::from(query_scale - 1.0) * self.scale).powi(2) / 2.0;
        let factor = 1.0 / (f64::from(query_scale) * self.scale.powi(2));
        DistanceScale {
            factor,
            offset: factor * max_score,
            point_factor: 2.0 / query_scale,
            max_score: max_score as f32,
        }
    }

    /// From 0 to 1, how much `query` lies on dimensions that few rows use; see [`super::tails`].
    pub(crate) fn compute_rarity(&self, query: &[f32]) -> f32 {
        let get_offset_share = |axis: usize| match self.metric {
            Metric::Dot => (f64::from(self.center[axis]) / self.typical_norm).powi(2) as f32,
            Metric::Cosine | Metric::L2 => 0.0,
        };
        let shares = compute_query_shares(self.metric, &self.center, query);
        self.tails.compute_rarity(&shares, get_offset_share)
    }

    pub(crate) fn get_scan_codec(&self) -> ScanCodec {
        self.scan_space.get_codec()
    }
}

fn get_normalization(metric: Metric, vector: &[f32]) -> f64 {
    match metric {
        Metric::Cosine => 1.0 / compute_dot_f64(vector, vector).sqrt().max(f64::MIN_POSITIVE),
        Metric::L2 | Metric::Dot => 1.0,
    }
}

fn compute_query_shares(metric: Metric, center: &[f32], query: &[f32]) -> Vec<f32> {
    let center = if metric == Metric::Dot { &[] } else { center };
    compute_shares(query, get_normalization(metric, query), center)
}

fn take_evenly(
    rows: &[f32],
    dimension: usize,
    max_count: usize,
) -> impl ExactSizeIterator<Item = &[f32]> {
    let row_count = rows.len() / dimension;
    let count = max_count.min(row_count);
    (0..count).map(move |index| &rows[index * row_count / count * dimension..][..dimension])
}

pub(super) fn find_median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// Uses medians, because one huge row would move a mean far from all others.
fn measure_center_and_scale(metric: Metric, dimension: usize, sample: &[f32]) -> (Vec<f32>, f64) {
    let rows: Vec<Vec<f64>> = take_evenly(sample, dimension, MEDIAN_SAMPLE_ROW_COUNT)
        .map(|row| {
            let factor = get_normalization(metric, row);
            row.iter().map(|&value| f64::from(value) * factor).collect()
        })
        .collect();
    let center: Vec<f32> = (0..dimension)
        .map(|axis| find_median(rows.iter().map(|row| row[axis]).collect()).unwrap_or(0.0) as f32)
        .collect();
    let squared_distances = rows.iter().map(|row| {
        row.iter().zip(&center).map(|(value, &center)| (value - f64::from(center)).powi(2)).sum()
    });
    // If all rows are equal, their norm is the only hint at the scale of later rows.
    let squared_norm = compute_dot_f64(&center, &center);
    let squared_radius =
        find_median(squared_distances.filter(|&value| value > 1e-14 * squared_norm).collect())
            .unwrap_or(if squared_norm > 0.0 { squared_norm } else { 1.0 });
    (center, 1.0 / squared_radius.sqrt())
}
