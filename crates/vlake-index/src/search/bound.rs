//! The scan bound: how far a row's score can lie above the estimate of its scan code, and the check
//! that a finished search makes of it. journal/scan-bound.md has the measurements.

use vlake_vector::LookupTables;

use super::round::Candidate;
use crate::model::ScanSpace;

/// The query's part outside the scan space meets only the little variance that rows have there, so
/// its squared norm adds this much to a code's error, relative to the part inside.
const OUTSIDE_ERROR_WEIGHT: f32 = 0.2;
/// The rounding of the scores of the cluster, the cell and the row adds up to at most this times the
/// rounding error of the rows' tables.
const ROUNDING_ERROR_FACTOR: f32 = 3.0;
/// A row's norm outside the scan space is at most this times its factor and the square root of the
/// scan dimension.
const MAX_OUTSIDE_NORM_RATIO: f32 = 0.4;

/// The rows of a tight cell share their error, and so do queries with a common offset. One failure of the
/// bound can then cost a class of queries all its results, so it gets up to this many more deviations.
const SHARED_ERROR_DEVIATION_COUNT: f32 = 1.5;

/// The bound's failure probability is about `(1 + hidden rows per k / ratio) ^ -exponent`. The exponent
/// exceeds 1, because a missed row also stays for longer the more rows have been deleted.
const HIDDEN_ROW_RATIO: f32 = 0.7;
const HIDDEN_ROW_EXPONENT: f32 = 1.3;

/// A valid bound lies below the score of 1 to 3% of the rows. It has failed if it does so for this many
/// of the results, and this share of them.
const MIN_VIOLATION_COUNT: usize = 3;
const MIN_VIOLATION_SHARE: f32 = 0.1;
/// A row that equals its centroid has no margin, and a score that differs from its bound by less than this.
const MIN_VIOLATION: f32 = 1e-30;
/// A failed bound is widened by this factor, at most up to the limit, where only rounding can fail it.
const WIDENING_FACTOR: f32 = 2.0;
const MAX_DEVIATION_COUNT: f32 = 64.0;

/// The errors of one query's estimates, in units of a row's factor.
pub(super) struct ScanErrors {
    code_variance: f32,
    rounding_variance: f32,
    /// Of the query's part outside the scan space.
    outside_squared_norm: f32,
    typical_outside_share: f32,
    outlier_weight: f32,
}

/// The margins for the rows of one cluster.
pub(super) struct Margins {
    deviation_count: f32,
    code_variance: f32,
    rounding_variance: f32,
    discounted_squared_norm: f32,
    /// For the part of the score that lies outside the scan space: of a typical row, and of an outlier.
    outside_margins: [f32; 2],
}

impl ScanErrors {
    pub fn new(space: &ScanSpace, row_tables: &LookupTables, outside_squared_norm: f32) -> Self {
        let codec = space.get_codec();
        Self {
            code_variance: codec.get_relative_error().powi(2),
            rounding_variance: (ROUNDING_ERROR_FACTOR * row_tables.get_rounding_error()).powi(2),
            outside_squared_norm,
            typical_outside_share: space.get_outside_share(),
            outlier_weight: MAX_OUTSIDE_NORM_RATIO * (codec.get_dimension() as f32).sqrt(),
        }
    }

    /// `squared_distance` is the query's from the cluster's centroid.
    ///
    /// Codes say nothing about the score outside the scan space. An outlier gets its Cauchy-Schwarz bound.
    /// Any other row gets that times the share of the scores' variance that lies there, beyond the share
    /// for which the row's factor allows.
    pub fn compute_margins(&self, deviation_count: f32, squared_distance: f32) -> Margins {
        let outside = self.outside_squared_norm.min(squared_distance);
        let outside_variance = outside * self.typical_outside_share;
        let variance =
            outside_variance + (squared_distance - outside) * (1.0 - self.typical_outside_share);
        let excess_share = (outside_variance / variance - self.typical_outside_share).max(0.0);
        let outlier_margin = self.outlier_weight * outside.sqrt();
        Margins {
            deviation_count,
            code_variance: self.code_variance,
            rounding_variance: self.rounding_variance,
            discounted_squared_norm: (1.0 - OUTSIDE_ERROR_WEIGHT) * outside,
            outside_margins: [excess_share * outlier_margin, outlier_margin],
        }
    }
}

impl Margins {
    /// For a typical row and for an outlier, in a cell at `squared_distance` from the query. The cell's
    /// radius is `radius_ratio` times its cluster's.
    #[inline]
    pub fn compute_for_cell(&self, squared_distance: f32, radius_ratio: f32) -> [f32; 2] {
        // What the cell's code misses of the cell's mean is in the residual of each of its rows.
        let shared_variance = self.code_variance * (1.0 - radius_ratio * radius_ratio).max(0.0);
        let correlation = shared_variance / (shared_variance + radius_ratio * radius_ratio);
        let count = self.deviation_count + SHARED_ERROR_DEVIATION_COUNT * correlation * correlation;
        let inside = squared_distance - self.discounted_squared_norm.min(0.4 * squared_distance);
        let deviation = (self.code_variance * inside + self.rounding_variance).sqrt();
        self.outside_margins.map(|margin| margin + count * deviation)
    }
}

/// The least width of the bound if `hidden_ratio` times k deleted rows are nearer than the k-th. When users delete
/// what searches return, each row that the bound has excluded stays behind as one of the nearest.
pub(super) fn compute_hidden_deviation_count(hidden_ratio: f32) -> f32 {
    (2.0 * HIDDEN_ROW_EXPONENT * (hidden_ratio / HIDDEN_ROW_RATIO).ln_1p()).sqrt()
}

/// Returns a wider `deviation_count` if the refined scores of `results` refute the bound.
pub(super) fn widen_failed_bound(results: &[Candidate], deviation_count: f32) -> Option<f32> {
    let violation_count =
        results.iter().filter(|row| row.score as f32 > row.key + MIN_VIOLATION).count();
    let has_failed = violation_count >= MIN_VIOLATION_COUNT
        && violation_count as f32 >= MIN_VIOLATION_SHARE * results.len() as f32;
    (has_failed && deviation_count < MAX_DEVIATION_COUNT)
        .then_some(WIDENING_FACTOR * deviation_count)
}
