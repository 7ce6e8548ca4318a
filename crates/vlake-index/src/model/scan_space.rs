//! The *scan space*, in which cells and scan codes live: the subspace in which points vary most around
//! their centroids, or the whole point space.
//!
//! A sign code's error is unbiased only if the encoded vector is independent of the code's axes. A
//! row's residual from its cell's centroid depends on the axes of the cell's code, so rows have axes
//! of their own. See journal/scan-bound.md.

use serde::{Deserialize, Serialize};
use vlake_vector::{
    CodeMatrix, DIMENSION_ALIGNMENT, Panels, QuantizedQuery, Rotation, ScaledCode, ScanCodec,
    compute_dot, compute_principal_axes, measure_axis_variances, orthonormalize, train_kmeans,
};

use super::query_axes::{WeightedAxis, learn_query_axes};
use super::transform::find_median;

/// The share of the variance that the scan space keeps. See journal/scan-codes.md.
pub(crate) const RETAINED_VARIANCE: f32 = 0.93;
const MIN_DIMENSION: usize = 192;
pub(super) const MAX_DIMENSION: usize = 512;
/// A scan code has two bits a dimension if one would give fewer bits than this.
const MIN_CODE_BIT_COUNT: usize = 192;
/// Fewer rows do not determine a subspace, and more add nothing.
pub(super) const MIN_SAMPLE_ROW_COUNT: usize = 1024;
pub(super) const MAX_SAMPLE_ROW_COUNT: usize = 8192;
const PROJECTION_BATCH_ROW_COUNT: usize = 32;
/// A row is an outlier if it has this many times the typical squared norm outside the scan space.
const OUTLIER_RATIO: f32 = 1.5;
/// A share that no error of the 8-bit axes reaches, and that is too small to change a bound.
const MIN_OUTSIDE_SHARE: f32 = 0.01;
const REGION_COUNT: usize = 16;
/// A region gets an axis if it has this many sampled rows, and its centroid has this many times their typical squared
/// norm outside the scan space.
const MIN_REGION_ROW_COUNT: usize = 16;
const MIN_OFFSET_RATIO: f32 = 2.0;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanSpace {
    pub dimension: usize,
    pub bit_count: usize,
    /// Without it, the scan space is the whole point space.
    pub projection: Option<Projection>,
    /// From the axes of the cells' codes to those of the rows' codes. Format version 1 has none.
    pub row_rotation: Option<Rotation>,
    /// The [`OUTLIER_RATIO`] with which the rows were encoded.
    #[serde(skip, default = "get_default_outlier_ratio")]
    pub outlier_ratio: f32,
}

fn get_default_outlier_ratio() -> f32 {
    OUTLIER_RATIO
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Projection {
    /// Orthonormal, apart from the weights of `query_axes`.
    pub axes: CodeMatrix,
    pub query_axes: Vec<QueryAxis>,
    /// The share of a typical residual's squared norm that lies outside the scan space.
    pub outside_share: f32,
    /// The same as a squared norm. It does not fall as clusters get smaller.
    pub outside_squared_norm: f32,
}

/// A direction along which `axes` multiply a point by a weight `w`; see [`super::query_axes`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct QueryAxis {
    /// A unit vector of the scan space.
    direction: Vec<f32>,
    /// `1 - 1 / w^2`.
    discount: f32,
}

impl ScanSpace {
    /// The whole point space. With `is_precise`, it has two bits a dimension if a code can.
    pub(super) fn new(dimension: usize, is_precise: bool, seed: u64) -> Self {
        let has_two_bits = dimension < MIN_CODE_BIT_COUNT || is_precise;
        let bit_count = if has_two_bits && ScanCodec::is_valid(dimension, 2) { 2 } else { 1 };
        let row_rotation = Some(Rotation::new(dimension, !seed));
        Self { dimension, bit_count, projection: None, row_rotation, outlier_ratio: OUTLIER_RATIO }
    }

    /// Returns the subspace in which the residuals of `points` vary most, or `self` if none is much
    /// smaller. Fits axes on three quarters of the points, and counts on the rest how many are needed.
    /// `queries` are those of [`learn_query_axes`].
    pub(super) fn reduce_dimension(
        self,
        mut points: Vec<f32>,
        queries: Vec<Vec<Vec<f32>>>,
        seed: u64,
    ) -> Self {
        let (dimension, row_count) = (self.dimension, points.len() / self.dimension);
        let max_axis_count =
            MAX_DIMENSION.min(dimension * 2 / 3 / DIMENSION_ALIGNMENT * DIMENSION_ALIGNMENT);
        if row_count < MIN_SAMPLE_ROW_COUNT || max_axis_count < MIN_DIMENSION {
            return self;
        }
        let (squared_norm, mut regions) =
            replace_by_residual_directions(&mut points, dimension, seed);
        let query_axes = learn_query_axes(queries, &points, seed);
        // The query axes are in the scan space anyway, and the others must be independent of them.
        for WeightedAxis { direction, .. } in &query_axes {
            let centroids = regions.iter_mut().map(|region| &mut region.centroid[..]);
            points
                .chunks_exact_mut(dimension)
                .chain(centroids)
                .for_each(|it| remove_component(it, direction));
        }
        let (fitted, held_out) = points.split_at(row_count * 3 / 4 * dimension);
        let axes = compute_principal_axes(fitted, dimension, max_axis_count, seed);
        let variances = measure_axis_variances(held_out, &axes, dimension);
        let total_variance = compute_dot(held_out, held_out);
        let measure_share = |count: usize| variances[..count].iter().sum::<f32>() / total_variance;
        let mut axis_counts = (MIN_DIMENSION..=max_axis_count).step_by(DIMENSION_ALIGNMENT);
        let Some(axis_count) = axis_counts.find(|&count| measure_share(count) > RETAINED_VARIANCE)
        else {
            return self;
        };
        let compute_outside_share = |count| MIN_OUTSIDE_SHARE.max(1.0 - measure_share(count));
        let axes = &axes[..axis_count * dimension];
        let offset_axes = find_offset_axes(regions, axes, compute_outside_share(axis_count));
        let outside_share = compute_outside_share(axis_count - offset_axes.len() / dimension);
        let axes = [&offset_axes, &axes[..axes.len() - offset_axes.len()]].concat();
        let (axes, query_axes) = combine_axes(&axes, &query_axes, dimension, seed);
        let projection = Projection {
            axes: CodeMatrix::quantize(&axes, dimension),
            query_axes,
            outside_share,
            outside_squared_norm: outside_share * squared_norm,
        };
        Self { projection: Some(projection), ..Self::new(axis_count, false, seed) }
    }

    pub(super) fn is_consistent(&self, point_dimension: usize) -> bool {
        let dimension = self.dimension;
        let is_projection_valid = |it: &Projection| {
            it.axes.has_shape(dimension, point_dimension)
                && it.query_axes.iter().all(|axis| axis.direction.len() == dimension)
        };
        ScanCodec::is_valid(dimension, self.bit_count)
            && self.projection.as_ref().map_or(dimension == point_dimension, is_projection_valid)
            && self.row_rotation.as_ref().is_none_or(|rotation| rotation.has_dimension(dimension))
    }

    pub fn get_codec(&self) -> ScanCodec {
        ScanCodec::new(self.dimension, self.bit_count)
    }

    /// The typical share of a residual's squared norm outside the scan space.
    pub fn get_outside_share(&self) -> f32 {
        self.projection.as_ref().map_or(0.0, |projection| projection.outside_share)
    }

    /// The squared norm that `coordinates` have without the weights of the query axes.
    pub fn measure_squared_norm(&self, coordinates: &[f32]) -> f32 {
        (compute_dot(coordinates, coordinates) - self.measure_weight_excess(coordinates)).max(0.0)
    }

    /// What the weights of the query axes add to the squared norm of `coordinates`.
    pub fn measure_weight_excess(&self, coordinates: &[f32]) -> f32 {
        let measure =
            |axis: &QueryAxis| axis.discount * compute_dot(&axis.direction, coordinates).powi(2);
        self.get_query_axes().iter().map(measure).sum()
    }

    /// Converts the `coordinates` of a point as a row to those as a query. The dot product of a query's
    /// and a row's coordinates is that of the points, inside the scan space.
    pub fn convert_to_query(&self, coordinates: &mut [f32]) {
        for QueryAxis { direction, discount } in self.get_query_axes() {
            add_multiple(coordinates, -discount * compute_dot(direction, coordinates), direction);
        }
    }

    fn get_query_axes(&self) -> &[QueryAxis] {
        self.projection.as_ref().map_or(&[], |projection| &projection.query_axes)
    }

    /// The squared norm outside the scan space of a vector with `squared_norm` and `coordinates`.
    pub fn measure_outside(&self, squared_norm: f32, coordinates: &[f32]) -> f32 {
        let measure = |_| (squared_norm - self.measure_squared_norm(coordinates)).max(0.0);
        self.projection.as_ref().map_or(0.0, measure)
    }

    /// Whether `residual`, which has `coordinates`, has far more outside the scan space than those of the
    /// training rows.
    pub fn is_outlier(&self, residual: ScaledCode<'_>, coordinates: &[f32]) -> bool {
        self.projection.as_ref().is_some_and(|typical| {
            let squared_norm = residual.compute_squared_norm();
            let limit = typical.outside_squared_norm.max(typical.outside_share * squared_norm);
            self.measure_outside(squared_norm, coordinates) > self.outlier_ratio * limit
        })
    }

    /// Returns the coordinates of `point` as a row, on the axes of the cells' codes.
    pub fn project(&self, point: &[f32]) -> Vec<f32> {
        let Some(Projection { axes, .. }) = &self.projection else { return point.to_vec() };
        let mut coordinates = vec![0.0; self.dimension];
        axes.multiply(&QuantizedQuery::new(point), 0, &mut coordinates);
        coordinates
    }

    /// As [`Self::project`] for many points. The result is row-major.
    pub fn project_codes<'a>(
        &self,
        mut points: impl ExactSizeIterator<Item = ScaledCode<'a>>,
    ) -> Vec<f32> {
        let Some(Projection { axes, .. }) = &self.projection else {
            let mut coordinates = vec![0.0; points.len() * self.dimension];
            let rows = coordinates.chunks_exact_mut(self.dimension);
            points.zip(rows).for_each(|(point, row)| point.add_to(row));
            return coordinates;
        };
        let mut coordinates = Vec::with_capacity(points.len() * self.dimension);
        let (panels, mut batch) =
            (Panels::from_matrix(axes), CodeMatrix::new(axes.get_dimension()));
        let zeros = vec![0.0; self.dimension];
        while points.len() > 0 {
            batch.clear();
            points.by_ref().take(PROJECTION_BATCH_ROW_COUNT).for_each(|point| batch.push(point));
            panels.append_scores(&batch, &zeros, &mut coordinates);
        }
        coordinates
    }

    /// Converts `coordinates` from the axes of the cells' codes to those of the rows' codes.
    pub fn rotate_to_row_axes(&self, coordinates: &mut [f32]) {
        if let Some(rotation) = &self.row_rotation {
            rotation.apply(coordinates);
        }
    }
}

/// One of a few clusters of the sample.
struct Region {
    centroid: Vec<f32>,
    row_count: usize,
    /// Of its rows' residuals.
    squared_norm_sum: f32,
}

/// Scan codes describe residuals, so variation between clusters must not count, nor one huge row.
/// Returns the median squared norm of the residuals, and the regions to which they are relative.
fn replace_by_residual_directions(
    points: &mut [f32],
    dimension: usize,
    seed: u64,
) -> (f32, Vec<Region>) {
    let clustering = train_kmeans(points, dimension, REGION_COUNT, 3, seed);
    let create_region = |centroid: &[f32]| Region {
        centroid: centroid.to_vec(),
        row_count: 0,
        squared_norm_sum: 0.0,
    };
    let mut regions =
        Vec::from_iter(clustering.centroids.chunks_exact(dimension).map(create_region));
    let mut squared_norms = Vec::with_capacity(clustering.assignments.len());
    for (point, cluster) in points.chunks_exact_mut(dimension).zip(clustering.assignments) {
        let region = &mut regions[cluster as usize];
        add_multiple(point, -1.0, &region.centroid);
        let norm = compute_dot(point, point).sqrt().max(1e-9);
        point.iter_mut().for_each(|value| *value /= norm);
        squared_norms.push(f64::from(norm).powi(2));
        region.row_count += 1;
        region.squared_norm_sum += norm * norm;
    }
    (find_median(squared_norms).unwrap_or(0.0) as f32, regions)
}

/// Returns a unit vector for each of `regions` that lies far outside the span of `axes`, as the rows of another
/// embedding model do. The bound of a query near such rows would allow for that whole offset, although the rows share
/// it. See journal/maintenance-plan.md.
fn find_offset_axes(regions: Vec<Region>, axes: &[f32], outside_share: f32) -> Vec<f32> {
    let mut offset_axes = Vec::new();
    for Region { centroid: mut offset, row_count, squared_norm_sum } in regions {
        // Below this share, the rest is the rounding error of the projection.
        let min_squared_norm = MIN_OUTSIDE_SHARE * compute_dot(&offset, &offset);
        let all_axes =
            axes.chunks_exact(offset.len()).chain(offset_axes.chunks_exact(offset.len()));
        all_axes.for_each(|axis| remove_component(&mut offset, axis));
        let squared_norm = compute_dot(&offset, &offset);
        let row_squared_norm = outside_share * squared_norm_sum / row_count as f32;
        if row_count >= MIN_REGION_ROW_COUNT
            && squared_norm > min_squared_norm.max(MIN_OFFSET_RATIO * row_squared_norm)
        {
            offset_axes.extend(offset.iter().map(|value| value / squared_norm.sqrt()));
        }
    }
    offset_axes
}

fn remove_component(vector: &mut [f32], unit_vector: &[f32]) {
    add_multiple(vector, -compute_dot(vector, unit_vector), unit_vector);
}

fn add_multiple(vector: &mut [f32], factor: f32, other: &[f32]) {
    vector.iter_mut().zip(other).for_each(|(value, other)| *value += factor * other);
}

/// Replaces the last of the principal `axes` by the weighted `query_axes`. Then rotates all within their
/// span, so that each has the same variance and a sign bit is worth the same on each.
fn combine_axes(
    axes: &[f32],
    query_axes: &[WeightedAxis],
    dimension: usize,
    seed: u64,
) -> (Vec<f32>, Vec<QueryAxis>) {
    let axis_count = axes.len() / dimension;
    let values = query_axes.iter().flat_map(|axis| &axis.direction).chain(axes);
    let mut axes: Vec<f32> = values.copied().take(axes.len()).collect();
    orthonormalize(&mut axes, dimension);
    let rotation = Rotation::new(axis_count, seed);
    let mut rotated_axes = Vec::new();
    for (index, &WeightedAxis { squared_weight, .. }) in query_axes.iter().enumerate() {
        axes[index * dimension..][..dimension]
            .iter_mut()
            .for_each(|value| *value *= squared_weight.sqrt());
        let mut direction = vec![0.0; axis_count];
        direction[index] = 1.0;
        rotation.apply(&mut direction);
        rotated_axes.push(QueryAxis { direction, discount: 1.0 - squared_weight.recip() });
    }
    for column_index in 0..dimension {
        let mut column: Vec<f32> =
            axes[column_index..].iter().step_by(dimension).copied().collect();
        rotation.apply(&mut column);
        let slots = axes[column_index..].iter_mut().step_by(dimension);
        slots.zip(column).for_each(|(slot, value)| *slot = value);
    }
    (axes, rotated_axes)
}
