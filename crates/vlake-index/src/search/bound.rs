//! The scan bound: how far a row's score can lie above the estimate of its scan code.
//! journal/scan-bound.md has the measurements.

use vlake_vector::{LookupTables, compute_dot};

use crate::model::ScanSpace;
use crate::run::get_centroid_share;

/// The query's part outside the scan space meets only the little variance that rows have there, so
/// its squared norm adds this much to a code's error, relative to the part inside.
const OUTSIDE_ERROR_WEIGHT: f32 = 0.2;
/// That lowers a code's variance by at most this share.
const MAX_DISCOUNT_SHARE: f32 = 0.4;
/// Multiplies the rounding error of the tables, and covers that of the cluster's score. Where rounding
/// dominates, all rows of a cluster get one draw of the error, so the bound must hardly ever fail.
const ROUNDING_ERROR_FACTOR: f32 = 4.0;
/// A row's norm outside the scan space is at most this times its factor and the square root of the
/// scan dimension.
const MAX_OUTSIDE_NORM_RATIO: f32 = 0.4;

/// The bound allows for this share of the most that a row which is no outlier can gain outside the scan space.
/// The margin for the code's error covers the rest.
const OUTSIDE_GAIN_SHARE: f32 = 0.9;

/// On the calibrated path, each deviation of the bound allows for this share of the most that an outlier can gain outside
/// the scan space. A tenth of real images are outliers, and with the full gain they are four fifths of the rows that a
/// caption refines. See journal/outlier-bound.md.
const OUTLIER_SHARE_PER_DEVIATION: f32 = 0.1;

/// The rows of a tight cell share their error, and so do queries with a common offset. One failure of the
/// bound can then cost a class of queries all its results, so it gets up to this many more deviations.
const SHARED_ERROR_DEVIATION_COUNT: f32 = 1.5;

/// The widest bound, in standard deviations. Only rounding can fail it.
pub(crate) const MAX_DEVIATION_COUNT: f32 = 64.0;

pub(crate) struct QueryNorms {
    pub squared_norm: f32,
    /// The same after the division along the query axes.
    pub scanned_squared_norm: f32,
    /// Of the part outside the scan space.
    pub outside_squared_norm: f32,
}

impl QueryNorms {
    /// Converts the `coordinates` of a point with `squared_norm` as a row to those as a query.
    pub fn convert_to_query(space: &ScanSpace, squared_norm: f32, coordinates: &mut [f32]) -> Self {
        let outside_squared_norm = space.measure_outside(squared_norm, coordinates);
        space.convert_to_query(coordinates);
        let scanned_squared_norm = compute_dot(coordinates, coordinates) + outside_squared_norm;
        Self { squared_norm, scanned_squared_norm, outside_squared_norm }
    }

    /// What remains of the query's `squared_distance` from a centroid after the division along the query
    /// axes. Most centroids lie near zero there, but those of a query's neighbors may not.
    #[inline]
    fn reduce_distance(&self, squared_distance: f32) -> f32 {
        let reduced = squared_distance - (self.squared_norm - self.scanned_squared_norm);
        reduced.max(self.scanned_squared_norm).min(squared_distance)
    }
}

/// The errors of one query's estimates, in units of a row's factor.
pub(crate) struct ScanErrors {
    code_variance: f32,
    row_rounding_variance: f32,
    /// For a row that equals its cell's mean.
    cell_rounding_variance: f32,
    /// The norm of a vector is this times its factor.
    norm_ratio: f32,
    norms: QueryNorms,
    /// The query's rarity if the bound allows for it, and otherwise 0.
    pub rarity: f32,
    /// The least share of an outlier's greatest gain outside the scan space for which the bound allows.
    pub min_outlier_share: f32,
    typical_outside_share: f32,
    outlier_weight: f32,
}

/// The margins for the rows of one cluster.
pub(crate) struct Margins<'a> {
    errors: &'a ScanErrors,
    deviation_count: f32,
    discounted_squared_norm: f32,
    /// For the part of the score that lies outside the scan space: of a typical row, and of an outlier.
    outside_margins: [f32; 2],
}

impl ScanErrors {
    pub fn new(
        space: &ScanSpace,
        [cell_tables, row_tables]: [&LookupTables; 2],
        norms: QueryNorms,
        rarity: f32,
    ) -> Self {
        let codec = space.get_codec();
        let cell_weight = get_centroid_share(codec) / codec.get_relative_error();
        let compute_variance = |error: f32| (ROUNDING_ERROR_FACTOR * error).powi(2);
        Self {
            code_variance: codec.get_relative_error().powi(2),
            row_rounding_variance: compute_variance(row_tables.get_rounding_error()),
            cell_rounding_variance: compute_variance(
                cell_weight * cell_tables.get_rounding_error(),
            ),
            norm_ratio: codec.compute_norm_ratio(),
            norms,
            rarity,
            min_outlier_share: 1.0,
            typical_outside_share: space.get_outside_share(),
            outlier_weight: MAX_OUTSIDE_NORM_RATIO * (codec.get_dimension() as f32).sqrt(),
        }
    }

    /// `squared_distance` is the query's from the cluster's centroid.
    ///
    /// Codes say nothing about the score outside the scan space. An outlier gets its Cauchy-Schwarz bound, or
    /// on the calibrated path a share of it. Any other row gets that bound times the share of the scores' variance that
    /// lies there, beyond the share for which the row's factor allows, or times the query's rarity.
    #[inline(always)]
    pub fn compute_margins(&self, deviation_count: f32, squared_distance: f32) -> Margins<'_> {
        let squared_distance = self.norms.reduce_distance(squared_distance);
        let (outside, share) =
            (self.norms.outside_squared_norm.min(squared_distance), self.typical_outside_share);
        let variance = outside * share + (squared_distance - outside) * (1.0 - share);
        let excess_share = (outside * share / variance - share).max(self.rarity);
        let outlier_share = (excess_share + OUTLIER_SHARE_PER_DEVIATION * deviation_count)
            .max(self.min_outlier_share)
            .min(1.0);
        let max_gain = self.outlier_weight * outside.sqrt();
        Margins {
            errors: self,
            deviation_count,
            discounted_squared_norm: (1.0 - OUTSIDE_ERROR_WEIGHT) * outside,
            outside_margins: [excess_share * max_gain, outlier_share * max_gain],
        }
    }

    /// What a row can gain by pointing along a part of the query outside the scan space, in deviations of its code's
    /// error. That part has at most `max_norm`. `squared_distance` is the query's from the nearest centroid.
    pub fn compute_outside_deviation_count(
        &self,
        space: &ScanSpace,
        max_norm: f32,
        squared_distance: f32,
    ) -> f32 {
        let squared_norm = self.norms.outside_squared_norm.min(max_norm * max_norm);
        let row_share = (space.outlier_ratio - 1.0) * self.typical_outside_share;
        let variance = self.code_variance * self.norms.reduce_distance(squared_distance);
        let squared_count = squared_norm * row_share / variance.max(f32::MIN_POSITIVE);
        (OUTSIDE_GAIN_SHARE * self.norm_ratio * squared_count.sqrt()).min(MAX_DEVIATION_COUNT)
    }

    /// The standard deviation of the error in the score of a cell whose mean is `mean_norm` from the cluster's
    /// centroid. `squared_distance` is the query's from that centroid.
    pub fn compute_cell_deviation(&self, squared_distance: f32, mean_norm: f32) -> f32 {
        let variance = self.code_variance
            * (self.norms.reduce_distance(squared_distance) + self.cell_rounding_variance);
        mean_norm / self.norm_ratio * variance.sqrt()
    }

    /// The share of a row's squared residual that all rows of its cell have: what the cell's code misses
    /// of their mean. `mean_norm` is that mean's distance from the cluster's centroid.
    #[inline]
    pub fn compute_correlation(&self, mean_norm: f32, radius: f32) -> f32 {
        let shared_variance = self.code_variance * mean_norm * mean_norm;
        shared_variance / (shared_variance + radius * radius).max(f32::MIN_POSITIVE)
    }
}

impl Margins<'_> {
    /// For a typical row and for an outlier, in a cell at `squared_distance` from the query.
    #[inline(always)]
    pub fn compute_for_cell(&self, squared_distance: f32, correlation: f32) -> [f32; 2] {
        let count = self.deviation_count + SHARED_ERROR_DEVIATION_COUNT * correlation * correlation;
        let squared_distance = self.errors.norms.reduce_distance(squared_distance);
        let discount = self.discounted_squared_norm.min(MAX_DISCOUNT_SHARE * squared_distance);
        let variance = self.errors.code_variance * (squared_distance - discount)
            + self.errors.row_rounding_variance
            + self.errors.cell_rounding_variance * correlation;
        let (margin, [typical, outlier]) = (count * variance.sqrt(), self.outside_margins);
        [typical + margin, outlier + margin]
    }
}
