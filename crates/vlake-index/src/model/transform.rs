//! The two vector spaces of a generation.
//!
//! A *point* is a table vector that was normalized (under cosine), centered, scaled to a typical norm
//! of 1, padded and randomly rotated. Centroids and refine codes live in that space. The *scan space*
//! is the subspace in which points vary most around their centroids; cells and scan codes live there.

use serde::{Deserialize, Serialize};
use vlake_core::{MAX_DIMENSION, Metric};
use vlake_vector::{
    CodeMatrix, DIMENSION_ALIGNMENT, Panels, QuantizedQuery, Rotation, ScaledCode, ScanCodec,
    compute_dot, compute_dot_f64, compute_principal_axes, measure_axis_variances, train_kmeans,
    vectorize,
};

/// The share of the variance that the scan space keeps. See journal/scan-codes.md.
const RETAINED_VARIANCE: f32 = 0.93;
const MIN_SCAN_DIMENSION: usize = 192;
const MAX_SCAN_DIMENSION: usize = 512;
/// A scan code has two bits a dimension if one would give fewer bits than this.
const MIN_SCAN_BIT_COUNT: usize = 192;
/// Fewer rows do not determine a subspace; more add nothing.
const PROJECTION_SAMPLE_ROW_COUNTS: std::ops::Range<usize> = 1024..8192;
const PROJECTION_BATCH_ROW_COUNT: usize = 32;
const MEDIAN_SAMPLE_ROW_COUNT: usize = 255;
/// Larger coordinates are clamped, so that squares stay finite in `f32`.
const MAX_COORDINATE: f64 = 1e12;

#[derive(Clone, Serialize, Deserialize)]
pub struct Transform {
    pub(crate) metric: Metric,
    center: Vec<f32>,
    scale: f64,
    /// The median norm of the table's vectors.
    typical_norm: f64,
    rotation: Rotation,
    /// Orthonormal axes of the scan space. Without them, it is the whole point space.
    projection: Option<CodeMatrix>,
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
    pub fn get_distance(&self, score: f32) -> f64 {
        self.offset - self.factor * f64::from(score)
    }

    /// In the point space. Under dot, as if the query and the row had the typical norm.
    pub fn get_squared_point_distance(&self, score: f32) -> f32 {
        self.point_factor * (self.max_score - score)
    }
}

impl Transform {
    /// `sample` holds at least one row-major vector; 8,192 are enough.
    pub fn train(metric: Metric, dimension: usize, sample: &[f32], seed: u64) -> Self {
        let (center, scale) = measure_center_and_scale(metric, dimension, sample);
        let rotation = Rotation::new(dimension.next_multiple_of(DIMENSION_ALIGNMENT), seed);
        let rows = take_evenly(sample, dimension, MEDIAN_SAMPLE_ROW_COUNT);
        let typical_norm =
            find_median(rows.map(|row| compute_dot_f64(row, row).sqrt()).collect()).unwrap_or(1.0);
        let mut transform =
            Self { metric, center, scale, typical_norm, rotation, projection: None };
        transform.projection = transform.train_projection(sample, seed);
        transform
    }

    pub(super) fn is_consistent(&self) -> bool {
        let dimension = self.get_point_dimension();
        let is_projection_valid = |axes: &CodeMatrix| {
            let count = axes.get_row_count();
            (1..=MAX_SCAN_DIMENSION).contains(&count)
                && count.is_multiple_of(DIMENSION_ALIGNMENT)
                && axes.has_shape(count, dimension)
        };
        (1..=MAX_DIMENSION).contains(&dimension)
            && self.rotation.has_dimension(dimension)
            && self.projection.as_ref().is_none_or(is_projection_valid)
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
            vectorize(
                #[inline(always)]
                || {
                    for ((output, &value), &center) in
                        point.iter_mut().zip(vector).zip(&self.center)
                    {
                        let value = (f64::from(value) * factor - f64::from(center)) * self.scale;
                        *output = value.clamp(-MAX_COORDINATE, MAX_COORDINATE) as f32;
                    }
                },
            );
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
    pub(crate) fn compute_best_stretch(&self, centroid_score: f32, radius: f32) -> Option<f32> {
        let squared_scale = self.scale.powi(2) as f32;
        let squared_norm = 1.0 - radius * radius / squared_scale;
        let product = (1.0 + squared_norm) / 2.0 + centroid_score / squared_scale;
        (self.metric == Metric::Cosine).then(|| squared_norm / product.max(f32::MIN_POSITIVE))
    }

    /// Under cosine, turns the `point` of a query into that of a query of length `stretch`. All rows
    /// have length 1, so their order stays the same.
    pub(crate) fn stretch_query(&self, point: &mut [f32], stretch: f32) -> DistanceScale {
        let mut center: Vec<f32> =
            self.center.iter().map(|&value| (f64::from(value) * self.scale) as f32).collect();
        center.resize(point.len(), 0.0);
        self.rotation.apply(&mut center);
        for (value, center) in point.iter_mut().zip(center) {
            *value = stretch * (*value + center) - center;
        }
        let max_score = -(f64::from(stretch - 1.0) * self.scale).powi(2) / 2.0;
        let factor = 1.0 / (f64::from(stretch) * self.scale.powi(2));
        DistanceScale {
            factor,
            offset: factor * max_score,
            point_factor: 2.0 / stretch,
            max_score: max_score as f32,
        }
    }

    pub(crate) fn get_scan_codec(&self) -> ScanCodec {
        let dimension =
            self.projection.as_ref().map_or(self.get_point_dimension(), CodeMatrix::get_row_count);
        ScanCodec::new(dimension, if dimension < MIN_SCAN_BIT_COUNT { 2 } else { 1 })
    }

    /// Writes the coordinates of `point` in the scan space.
    pub(crate) fn project(&self, point: &[f32], coordinates: &mut [f32]) {
        match &self.projection {
            Some(projection) => projection.multiply(&QuantizedQuery::new(point), coordinates),
            None => coordinates.copy_from_slice(point),
        }
    }

    /// Returns the row-major coordinates of `points` in the scan space.
    pub(crate) fn project_codes<'a>(
        &self,
        points: impl ExactSizeIterator<Item = ScaledCode<'a>>,
    ) -> Vec<f32> {
        let scan_dimension = self.get_scan_codec().get_dimension();
        let mut coordinates = vec![0.0; points.len() * scan_dimension];
        let Some(projection) = &self.projection else {
            let rows = coordinates.chunks_exact_mut(scan_dimension);
            points.zip(rows).for_each(|(point, row)| point.add_to(row));
            return coordinates;
        };
        let mut axes = Panels::new(self.get_point_dimension());
        (0..scan_dimension).for_each(|axis| axes.push(projection.get_row(axis)));
        let (mut points, mut batch) = (points, CodeMatrix::new(self.get_point_dimension()));
        for rows in coordinates.chunks_mut(PROJECTION_BATCH_ROW_COUNT * scan_dimension) {
            batch.clear();
            points.by_ref().take(PROJECTION_BATCH_ROW_COUNT).for_each(|point| batch.push(point));
            axes.add_products(&batch, rows);
        }
        coordinates
    }

    /// Fits axes on three quarters of the sample, and counts on the rest how many are needed.
    fn train_projection(&self, sample: &[f32], seed: u64) -> Option<CodeMatrix> {
        let dimension = self.get_point_dimension();
        let row_count = (sample.len() / self.get_dimension()).min(PROJECTION_SAMPLE_ROW_COUNTS.end);
        let max_axis_count =
            MAX_SCAN_DIMENSION.min(dimension * 2 / 3 / DIMENSION_ALIGNMENT * DIMENSION_ALIGNMENT);
        if row_count < PROJECTION_SAMPLE_ROW_COUNTS.start || max_axis_count < MIN_SCAN_DIMENSION {
            return None;
        }
        let rows = take_evenly(sample, self.get_dimension(), row_count);
        let mut directions = Vec::with_capacity(row_count * dimension);
        rows.for_each(|row| directions.extend(self.apply(row)));
        replace_by_residual_directions(&mut directions, dimension, seed);
        let (fitted, held_out) = directions.split_at(row_count * 3 / 4 * dimension);
        let axes = compute_principal_axes(fitted, dimension, max_axis_count, seed);
        let variances = measure_axis_variances(held_out, &axes, dimension);
        let required_variance = RETAINED_VARIANCE * compute_dot(held_out, held_out);
        let axis_count = (MIN_SCAN_DIMENSION..=max_axis_count)
            .step_by(DIMENSION_ALIGNMENT)
            .find(|&count| variances[..count].iter().sum::<f32>() > required_variance)?;
        Some(CodeMatrix::quantize(
            &mix_axes(&axes[..axis_count * dimension], dimension, seed),
            dimension,
        ))
    }
}

fn get_normalization(metric: Metric, vector: &[f32]) -> f64 {
    match metric {
        Metric::Cosine => 1.0 / compute_dot_f64(vector, vector).sqrt().max(f64::MIN_POSITIVE),
        Metric::L2 | Metric::Dot => 1.0,
    }
}

fn take_evenly(rows: &[f32], dimension: usize, max_count: usize) -> impl Iterator<Item = &[f32]> {
    let row_count = rows.len() / dimension;
    let count = max_count.min(row_count);
    (0..count).map(move |index| &rows[index * row_count / count * dimension..][..dimension])
}

fn find_median(mut values: Vec<f64>) -> Option<f64> {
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

/// Scan codes describe residuals, so variation between clusters must not count, nor one huge row.
fn replace_by_residual_directions(points: &mut [f32], dimension: usize, seed: u64) {
    let clustering = train_kmeans(points, dimension, 16, 3, seed);
    for (point, cluster) in points.chunks_exact_mut(dimension).zip(clustering.assignments) {
        let centroid = &clustering.centroids[cluster as usize * dimension..];
        point.iter_mut().zip(centroid).for_each(|(value, centroid)| *value -= centroid);
        let norm = compute_dot(point, point).sqrt().max(1e-9);
        point.iter_mut().for_each(|value| *value /= norm);
    }
}

/// Rotates the axes within their span, so that each has the same variance and a sign bit is worth
/// the same on each.
fn mix_axes(axes: &[f32], dimension: usize, seed: u64) -> Vec<f32> {
    let rotation = Rotation::new(axes.len() / dimension, seed);
    let mut mixed = axes.to_vec();
    for column_index in 0..dimension {
        let mut column: Vec<f32> =
            axes[column_index..].iter().step_by(dimension).copied().collect();
        rotation.apply(&mut column);
        mixed[column_index..]
            .iter_mut()
            .step_by(dimension)
            .zip(column)
            .for_each(|(slot, value)| *slot = value);
    }
    mixed
}
