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

use vlake_core::Metric;
use vlake_vector::{ScanCodec, compute_dot, compute_squared_distance};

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
    model: &'a Model,
    pub codec: ScanCodec,
    /// The cluster's centroid in the scan space. Zero under dot, where no term depends on it.
    cluster_centroid: Vec<f32>,
    /// 1 if scores include `-|r|^2 / 2`, else 0.
    norm_weight: f32,
    /// The current cell's centroid minus the cluster's.
    cell_offset: Vec<f32>,
    /// What the score of that centroid has beyond the part that a search derives from the cell's code.
    cell_bias: f32,
    residual: Vec<f32>,
    levels: Vec<f32>,
}

impl<'a> CellEncoder<'a> {
    pub fn new(model: &'a Model, cluster: ClusterId) -> Self {
        let codec = model.transform.get_scan_codec();
        let mut cluster_centroid = vec![0.0; codec.get_dimension()];
        let is_dot = model.transform.metric == Metric::Dot;
        if !is_dot {
            model.transform.project(&model.get_centroid(cluster).decode(), &mut cluster_centroid);
        }
        Self {
            model,
            codec,
            cluster_centroid,
            norm_weight: f32::from(!is_dot),
            cell_offset: vec![0.0; codec.get_dimension()],
            cell_bias: 0.0,
            residual: vec![0.0; model.transform.get_point_dimension()],
            levels: vec![0.0; codec.get_dimension()],
        }
    }

    /// Writes the entry's offset from the cluster's centroid in the scan space, and returns the
    /// squared norm of the part outside that space.
    pub fn project_entry(&mut self, entry: &Entry<'_>, coordinates: &mut [f32]) -> f32 {
        entry.decode_residual(&mut self.residual);
        self.model.transform.project(&self.residual, coordinates);
        self.measure_outside(compute_dot(&self.residual, &self.residual), coordinates)
    }

    /// The squared norm outside the scan space of a vector with `squared_norm` and `coordinates`.
    pub fn measure_outside(&self, squared_norm: f32, coordinates: &[f32]) -> f32 {
        if coordinates.len() == self.residual.len() {
            return 0.0;
        }
        (squared_norm - compute_dot(coordinates, coordinates)).max(0.0)
    }

    /// Appends the code of `mean`, an offset from the cluster's centroid, as cell `cell_index`.
    /// Returns the squared distance between the mean and the cell's centroid.
    pub fn begin_cell(&mut self, blocks: &mut Vec<u8>, cell_index: usize, mean: &[f32]) -> f32 {
        self.cell_offset.fill(0.0);
        self.cell_bias = 0.0;
        let (_, (factor, offset)) = self.push_code(blocks, cell_index, mean, 0.0);
        let share = get_centroid_share(self.codec);
        for (value, level) in self.cell_offset.iter_mut().zip(&self.levels) {
            *value = share * factor * level;
        }
        let cell_offset = &self.cell_offset;
        self.cell_bias = -compute_dot(&self.cluster_centroid, cell_offset)
            - self.norm_weight * compute_dot(cell_offset, cell_offset) / 2.0
            - share * offset;
        compute_squared_distance(mean, cell_offset)
    }

    /// Appends row `row` of the current cell, given the results of [`Self::project_entry`]. Returns
    /// the row's squared distance from the cell's centroid.
    pub fn push_row(
        &mut self,
        blocks: &mut Vec<u8>,
        row: usize,
        coordinates: &[f32],
        outside_squared_norm: f32,
    ) -> f32 {
        self.push_code(blocks, row, coordinates, outside_squared_norm).0
    }

    /// Also returns the stored factor and offset.
    fn push_code(
        &mut self,
        blocks: &mut Vec<u8>,
        row: usize,
        coordinates: &[f32],
        outside_squared_norm: f32,
    ) -> (f32, (f32, f32)) {
        let (residual, cell_offset) = (&mut self.residual[..coordinates.len()], &self.cell_offset);
        for ((residual, value), offset) in residual.iter_mut().zip(coordinates).zip(cell_offset) {
            *residual = value - offset;
        }
        let squared_norm = compute_dot(residual, residual) + outside_squared_norm;
        let factors = self.codec.push_row(blocks, row, residual, &mut self.levels, |levels| {
            let min_overlap = MIN_CODE_COSINE * (squared_norm * levels.len() as f32).sqrt();
            let factor = squared_norm
                / compute_dot(residual, levels).max(min_overlap).max(f32::MIN_POSITIVE);
            let centroid_term =
                compute_dot(&self.cluster_centroid, levels) + compute_dot(cell_offset, levels);
            (
                factor,
                self.cell_bias - self.norm_weight * (factor * centroid_term + squared_norm / 2.0),
            )
        });
        (squared_norm, factors)
    }
}
