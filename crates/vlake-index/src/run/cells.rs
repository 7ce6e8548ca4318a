//! Encodes rows relative to a cell's centroid, in the scan space.
//!
//! With `u` and `r` for the query and the row minus that centroid, and `b` for the levels of `r`'s
//! code, `u . r` is estimated as `factor * (u . b)` with `factor = |r|^2 / (r . b)` (RaBitQ). The
//! terms that do not depend on the query go into the row's offset, so that one set of lookup tables
//! serves every cell.
//!
//! A cell's mean is encoded in the same way, relative to the cluster's centroid. That estimate ranks
//! the cell. The cell's *centroid* is the point nearest to the mean among the multiples of `b`, so
//! its score follows from the same product.
//!
//! A row's offset is computed from its rounded factor and is itself rounded up, so that neither
//! rounding can lower its bound by more than a negligible share of the margin.

use vlake_core::Metric;
use vlake_vector::{Bf16, CodeMatrix, ScaledCode, ScanCodec, compute_decoded_dot, compute_dot};

use crate::model::ScanSpace;
use crate::{ClusterId, Entry, Model};

/// A scan reports a hit as a cell's position times this, plus the row.
pub(crate) const MAX_CELL_ROW_COUNT: usize = 1024;

/// Bounds the factor of a row that lies almost wholly outside the scan space.
const MIN_CODE_COSINE: f32 = 0.1;

/// A cell's centroid is this times `factor * b` from the cluster's.
pub(crate) fn get_centroid_share(codec: ScanCodec) -> f32 {
    1.0 - codec.get_relative_error().powi(2)
}

/// Rows are encoded relative to the cluster's centroid until a cell is begun.
pub(super) struct CellEncoder<'a> {
    space: &'a ScanSpace,
    pub codec: ScanCodec,
    /// The coordinates of a query at the cluster's centroid.
    cluster_centroid: Vec<f32>,
    /// The cluster's centroid as a point, if it has a part outside the scan space that scores include.
    centroid_point: Option<Vec<f32>>,
    /// 1 if scores include `-|r|^2 / 2`, and 0 under dot, where no term depends on a centroid.
    norm_weight: f32,
    /// The current cell's centroid minus the cluster's.
    cell_offset: Vec<f32>,
    /// The coordinates of a query at the current cell's centroid, on the axes of the rows' codes.
    cell_centroid: Vec<f32>,
    /// What the score of that centroid has beyond the part that a search derives from the cell's code.
    cell_bias: f32,
    residual: Vec<f32>,
    levels: Vec<f32>,
}

impl<'a> CellEncoder<'a> {
    pub fn new(model: &'a Model, cluster: ClusterId) -> Self {
        let is_dot = model.transform.metric == Metric::Dot;
        let mut centroid = model.get_centroid(cluster).decode();
        if is_dot {
            // A score then has the product of the residual with a unit query, and no term of the centroid. For
            // `compute_outside_gain`, that is as for a centroid opposite to a query like the cluster's rows.
            let center = model.transform.get_rotated_center();
            centroid.iter_mut().zip(center).for_each(|(value, center)| *value += center);
            let norm = compute_dot(&centroid, &centroid).sqrt().max(f32::MIN_POSITIVE);
            centroid.iter_mut().for_each(|value| *value /= -norm);
        }
        Self::from_centroid(&model.transform.scan_space, centroid, is_dot)
    }

    pub fn from_centroid(space: &'a ScanSpace, centroid: Vec<f32>, is_dot: bool) -> Self {
        let mut cluster_centroid = space.project(&centroid);
        space.convert_to_query(&mut cluster_centroid);
        let mut cell_centroid = cluster_centroid.clone();
        space.rotate_to_row_axes(&mut cell_centroid);
        let zeros = vec![0.0; cluster_centroid.len()];
        Self {
            space,
            codec: space.get_codec(),
            cluster_centroid,
            centroid_point: (space.get_outside_share() > 0.0).then_some(centroid),
            norm_weight: f32::from(!is_dot),
            cell_offset: zeros.clone(),
            cell_centroid,
            cell_bias: 0.0,
            residual: zeros.clone(),
            levels: zeros,
        }
    }

    /// Appends the code of `mean`, an offset from the cluster's centroid, as cell `cell_index`.
    /// Returns the squared distance between the mean and the cell's centroid.
    pub fn begin_cell(&mut self, blocks: &mut Vec<u8>, cell_index: usize, mean: &[f32]) -> f32 {
        let (space, centroid, weight) = (self.space, &self.cluster_centroid, self.norm_weight);
        let (factor, offset) =
            self.codec.push_row(blocks, cell_index, mean, &mut self.levels, |levels| {
                let factor = fit_factor(mean, compute_dot(mean, mean), levels);
                let term =
                    factor * compute_dot(centroid, levels) + space.measure_squared_norm(mean) / 2.0;
                (Bf16::round(factor), Bf16::round(-weight * term))
            });
        let share = get_centroid_share(self.codec);
        for (index, level) in self.levels.iter().enumerate() {
            self.cell_offset[index] = share * factor.widen() * level;
            self.cell_centroid[index] = self.cell_offset[index];
            self.residual[index] = mean[index] - self.cell_offset[index];
        }
        space.convert_to_query(&mut self.cell_centroid);
        self.cell_centroid
            .iter_mut()
            .zip(centroid)
            .for_each(|(value, centroid)| *value += centroid);
        space.rotate_to_row_axes(&mut self.cell_centroid);
        let term = compute_dot(centroid, &self.cell_offset)
            + space.measure_squared_norm(&self.cell_offset) / 2.0;
        self.cell_bias = -weight * term - share * offset.widen();
        space.measure_squared_norm(&self.residual)
    }

    /// Appends `entry` as row `row` of the current cell.
    pub fn push_entry(&mut self, blocks: &mut Vec<u8>, row: usize, entry: &Entry<'_>) {
        let coordinates = self.space.project(&entry.residual.decode());
        let is_outlier = self.space.is_outlier(entry.residual, &coordinates);
        self.push_row(blocks, row, &Entry { is_outlier, ..*entry }, &coordinates);
    }

    /// As [`Self::push_entry`], given `is_outlier` and the `coordinates` of the entry's 8-bit code.
    /// Returns the row's squared distance from the cell's centroid.
    pub fn push_row(
        &mut self,
        blocks: &mut Vec<u8>,
        row: usize,
        entry: &Entry<'_>,
        coordinates: &[f32],
    ) -> f32 {
        self.push_residual(blocks, row, entry.residual, entry.is_outlier, coordinates)
    }

    fn push_residual(
        &mut self,
        blocks: &mut Vec<u8>,
        row: usize,
        code: ScaledCode<'_>,
        is_outlier: bool,
        coordinates: &[f32],
    ) -> f32 {
        let entry_squared_norm = code.compute_squared_norm();
        let outside_squared_norm = self.space.measure_outside(entry_squared_norm, coordinates);
        let bias = self.cell_bias + self.compute_outside_gain(code, coordinates);
        let residual = &mut self.residual;
        for ((residual, value), offset) in
            residual.iter_mut().zip(coordinates).zip(&self.cell_offset)
        {
            *residual = value - offset;
        }
        let weight_excess = self.space.measure_weight_excess(residual);
        self.space.rotate_to_row_axes(residual);
        let weighted_squared_norm = compute_dot(residual, residual) + outside_squared_norm;
        let squared_norm = weighted_squared_norm - weight_excess;
        self.codec.push_row(blocks, row, residual, &mut self.levels, |levels| {
            let factor = fit_factor(residual, weighted_squared_norm, levels);
            let term = factor * compute_dot(&self.cell_centroid, levels) + squared_norm / 2.0;
            let offset = Bf16::round_up(bias - self.norm_weight * term);
            (Bf16::round(if is_outlier { -factor } else { factor }), offset)
        });
        squared_norm
    }

    /// Outside the scan space, a score has the product of the row's `residual` with the query minus the
    /// cluster's centroid. The bound allows only for the query's part, so the offset gets the centroid's.
    /// A query near the centroid cancels that part, so it must not lower the offset.
    fn compute_outside_gain(&self, residual: ScaledCode<'_>, coordinates: &[f32]) -> f32 {
        let Some(point) = &self.centroid_point else { return 0.0 };
        let product = compute_decoded_dot(point, ScaledCode { scale: 0.0, ..residual }, residual);
        (compute_dot(&self.cluster_centroid, coordinates) - product).max(0.0)
    }
}

/// Appends the scan codes of `points` relative to `centroid`, for Euclidean scores.
pub(crate) fn encode_residuals<'a>(
    space: &ScanSpace,
    centroid: ScaledCode<'_>,
    points: impl Iterator<Item = ScaledCode<'a>>,
    blocks: &mut Vec<u8>,
) {
    let mut encoder = CellEncoder::from_centroid(space, centroid.decode(), false);
    for (row, point) in points.enumerate() {
        let mut residual = point.decode();
        centroid.negate().add_to(&mut residual);
        let coordinates = space.project(&residual);
        let codes = CodeMatrix::quantize(&residual, residual.len());
        let is_outlier = space.is_outlier(codes.get_row(0), &coordinates);
        encoder.push_residual(blocks, row, codes.get_row(0), is_outlier, &coordinates);
    }
}

/// The result is exact as a bf16. `squared_norm` includes the part of `residual` outside the scan space.
fn fit_factor(residual: &[f32], squared_norm: f32, levels: &[f32]) -> f32 {
    let min_overlap = MIN_CODE_COSINE * (squared_norm * levels.len() as f32).sqrt();
    let overlap = compute_dot(residual, levels).max(min_overlap).max(f32::MIN_POSITIVE);
    Bf16::round(squared_norm / overlap).widen()
}
