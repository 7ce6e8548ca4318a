//! A prepared query, and the parts of the index on which it executes a round.

use std::sync::Arc;

use vlake_core::{FileId, Metric, RowIdRef};
use vlake_vector::{LookupTables, compute_dot};

use super::bound::{QueryNorms, ScanErrors};
use super::round::{Round, RoundResult};
use super::selection::Selection;
use crate::model::DistanceScale;
use crate::{EntryReader, Model, Overlay, RefineSection, ScanSection, SegmentReader};

/// A segment or overlay of the cluster `round.probes[probe_index]`.
pub struct Part<'a> {
    pub probe_index: usize,
    pub rows: Rows<'a>,
}

pub enum Rows<'a> {
    Segment {
        scan: &'a ScanSection,
        refine: Refine<'a>,
    },
    /// Only entries with `file_id < covered_end` count, so one overlay serves older snapshots too.
    Overlay {
        overlay: &'a Overlay,
        covered_end: FileId,
        entries: &'a dyn EntryReader,
        /// Whether a read of `entries` may wait for the disk.
        may_block: bool,
    },
}

/// Where a segment's refine section is.
pub enum Refine<'a> {
    Resident(&'a RefineSection),
    /// The reader also supplies the cells if the scan section is only a head.
    Cached(&'a dyn SegmentReader),
    Absent,
}

/// The parts with a section that is needed and was not readable.
#[derive(Debug, Default)]
pub struct MissingSections {
    pub part_indexes: Vec<usize>,
    /// The part and row of each such entry of an overlay, highest bound first.
    pub overlay_rows: Vec<(usize, usize)>,
}

/// A vector prepared for one model. Every node that takes part in a search creates its own.
pub struct Query<'a> {
    pub(super) model: &'a Model,
    pub(super) point: Vec<f32>,
    /// `None` under dot.
    pub(super) half_squared_norm: Option<f32>,
    pub(super) distance_scale: DistanceScale,
    pub(super) stretch: f32,
    /// See [`crate::Transform::compute_rarity`].
    pub(super) rarity: f32,
    pub(super) vector: Vec<f32>,
    /// The coordinates of `point` in a scan space of fewer dimensions. They take most of the time to
    /// prepare a query, so owners get them with each round.
    pub(super) projection: Option<Arc<[f32]>>,
    pub(super) cell_tables: LookupTables,
    pub(super) row_tables: LookupTables,
    pub(super) errors: ScanErrors,
}

impl<'a> Query<'a> {
    /// `vector` has the table's dimension, is finite, and is not zero under cosine.
    pub fn new(model: &'a Model, vector: &[f32]) -> Self {
        Self::with_stretch(model, vector, 1.0, None)
    }

    /// As [`Self::new`], but faster, for the query of `round`.
    pub fn for_round(model: &'a Model, vector: &[f32], round: &Round) -> Self {
        Self::with_stretch(model, vector, round.stretch, round.projection.as_deref())
    }

    fn with_stretch(
        model: &'a Model,
        vector: &[f32],
        stretch: f32,
        projection: Option<&[f32]>,
    ) -> Self {
        let (mut point, mut distance_scale) = model.transform.apply_to_query(vector);
        if stretch != 1.0 {
            distance_scale = model.transform.stretch_query(&mut point, stretch);
        }
        let (space, squared_norm) = (&model.transform.scan_space, compute_dot(&point, &point));
        let mut coordinates = projection.map_or_else(|| space.project(&point), <[f32]>::to_vec);
        let projection = (coordinates.len() < point.len()).then(|| coordinates[..].into());
        let norms = QueryNorms::convert_to_query(space, squared_norm, &mut coordinates);
        let cell_tables = space.get_codec().create_tables(&coordinates);
        space.rotate_to_row_axes(&mut coordinates);
        let row_tables = space.get_codec().create_tables(&coordinates);
        let rarity = model.transform.compute_rarity(vector);
        Self {
            model,
            half_squared_norm: (model.transform.metric != Metric::Dot)
                .then_some(squared_norm / 2.0),
            point,
            distance_scale,
            stretch,
            rarity,
            vector: vector.to_vec(),
            projection,
            errors: ScanErrors::new(space, [&cell_tables, &row_tables], norms, rarity),
            cell_tables,
            row_tables,
        }
    }

    /// Gives a cosine query the length `stretch`; see [`super::stretch`].
    pub(super) fn set_stretch(&mut self, stretch: f32) {
        if stretch != self.stretch {
            *self = Self::with_stretch(self.model, &self.vector, stretch, None);
        }
    }

    /// Executes `round` on `parts`: all segments and overlays of its clusters. After an error, load
    /// the sections and call again.
    pub fn execute(
        &mut self,
        round: &Round,
        parts: &[Part<'_>],
        is_hidden: &dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    ) -> Result<RoundResult, MissingSections> {
        let mut selection = Selection::default();
        self.open(round, parts, &mut selection);
        let opened = selection.finish(self.model, round);
        let mut result = self.scan(round, &selection, parts, is_hidden)?;
        result.merge(opened);
        Ok(result)
    }

    pub(super) fn is_dot(&self) -> bool {
        self.half_squared_norm.is_none()
    }

    /// A code's error in a score grows with the query's distance from the point that has `score`, or
    /// under dot with the query's norm, which is 1. Returns the square of that factor.
    pub(super) fn get_squared_error_scale(&self, score: f32) -> f32 {
        self.half_squared_norm.map_or(1.0, |_| (-2.0 * score).max(0.0))
    }

    /// The standard deviation of the error in `score` from a code with the step `code_step`. That
    /// includes the rounding of `f32` arithmetic, except for a stored vector, whose step is zero.
    #[inline]
    pub(super) fn compute_code_deviation(&self, code_step: f32, score: f32) -> f32 {
        let rounding = if code_step > 0.0 { f32::EPSILON * score.abs() } else { 0.0 };
        code_step * (self.get_squared_error_scale(score) / 12.0).sqrt() + rounding
    }

    /// The mean by which a `score` with `deviation` is too low: half the squared norm of the code's error, or zero
    /// under dot. It exceeds `deviation` only for a row that almost equals the query.
    #[inline]
    pub(super) fn compute_code_bias(&self, deviation: f32, score: f32) -> f32 {
        if self.is_dot() || score >= 0.0 {
            return 0.0;
        }
        (self.point.len() as f32 / 4.0 * deviation * (deviation / -score)).min(-score)
    }
}
