//! A query vector in the space of one model, with the lookup tables that score codes.

use std::sync::Arc;

use vlake_core::Metric;
use vlake_vector::{LookupTables, QuantizedQuery, compute_dot};

use super::bound::{QueryNorms, ScanErrors};
use super::round::Round;
use crate::Model;
use crate::model::DistanceScale;

/// A vector prepared for one model. Every node that takes part in a search creates its own.
pub struct Query<'a> {
    pub(super) model: &'a Model,
    pub(super) point: Vec<f32>,
    pub(super) quantized_point: QuantizedQuery,
    /// `None` under dot.
    pub(super) half_squared_norm: Option<f32>,
    pub(super) distance_scale: DistanceScale,
    pub(super) scale: f32,
    /// See [`crate::Transform::compute_rarity`].
    pub(super) rarity: f32,
    pub(super) vector: Vec<f32>,
    /// The coordinates of `point` in a scan space of fewer dimensions. They take most of the time to
    /// prepare a query, so owners get them with each round.
    pub(super) projection: Option<Arc<[f32]>>,
    pub(super) cell_tables: LookupTables,
    pub(super) row_tables: LookupTables,
    pub(super) errors: ScanErrors,
    /// That of the model, which takes a division.
    pub(super) max_segment_row_count: usize,
}

impl<'a> Query<'a> {
    /// `vector` has the table's dimension, is finite, and is not zero under cosine.
    pub fn new(model: &'a Model, vector: &[f32]) -> Self {
        Self::with_scale(model, vector, 1.0, None)
    }

    /// As [`Self::new`], but faster, for the query of `round`.
    pub fn for_round(model: &'a Model, vector: &[f32], round: &Round) -> Self {
        Self::with_scale(model, vector, round.query_scale, round.projection.as_deref())
    }

    fn with_scale(
        model: &'a Model,
        vector: &[f32],
        scale: f32,
        projection: Option<&[f32]>,
    ) -> Self {
        let (mut point, mut distance_scale) = model.transform.apply_to_query(vector);
        if scale != 1.0 {
            distance_scale = model.transform.scale_query(&mut point, scale);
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
            quantized_point: QuantizedQuery::new(&point),
            point,
            distance_scale,
            scale,
            rarity,
            vector: vector.to_vec(),
            projection,
            errors: ScanErrors::new(space, [&cell_tables, &row_tables], norms, rarity),
            cell_tables,
            row_tables,
            max_segment_row_count: model.get_max_segment_row_count(),
        }
    }

    /// Gives a cosine query the length `scale`; see [`super::plan`].
    pub(super) fn set_scale(&mut self, scale: f32) {
        if scale != self.scale {
            let ScanErrors { rarity, min_outlier_share, .. } = self.errors;
            *self = Self::with_scale(self.model, &self.vector, scale, None);
            (self.errors.rarity, self.errors.min_outlier_share) = (rarity, min_outlier_share);
        }
    }

    /// Sets the scale, and whether the scan bound allows for rare rows: those on the query's rare dimensions, and
    /// outliers that point along the query.
    pub(super) fn configure_scan(&mut self, scale: f32, allows_for_rarity: bool) {
        self.set_scale(scale);
        self.errors.rarity = if allows_for_rarity { self.rarity } else { 0.0 };
        self.errors.min_outlier_share = f32::from(allows_for_rarity);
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
