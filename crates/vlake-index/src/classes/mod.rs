//! Classes of queries whose recall has been measured. See journal/search-paths.md.
//!
//! A *class* describes the vectors and the [`SearchFeatures`] of one kind of live traffic. It gives each query an
//! *outlier score*, and its *strata* divide the range of that score. A stratum has a measured [`RecallCurve`], from
//! which a search takes its effort. The `margin` is a last stratum around the others. Nothing here depends on a model, so
//! a new generation only needs new curves.

mod concentric;
mod curve;
mod fit;
mod legacy;
mod margin;
mod popular;
mod regime;
mod whitening;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, Metric, Result};
use vlake_vector::{compute_dot_f64, compute_squared_distance};

pub use self::curve::{
    CURVE_EFFORTS, EffortRecalls, FULL_CURVE_QUERY_COUNT, MAX_CURVE_EFFORT, MIN_CURVE_QUERY_COUNT,
    RecallCurve,
};
pub use self::fit::{Extension, Observation};
use self::margin::{MARGIN_INDEX, Margin};
use self::popular::is_within_distance;
pub use self::popular::{PopularQueries, QueryRegion};
pub(crate) use self::regime::FilterRegime;
use self::regime::REGIME_INDEX;
use self::whitening::Whitening;
use crate::Model;

const FORMAT: Format = Format { name: "query classes", magic: *b"VLQC", version: 2 };

/// Of the object with the queries on which the classes were measured.
pub const CLASS_SAMPLES_FORMAT: Format =
    Format { name: "class samples", magic: *b"VLCS", version: 2 };

/// The largest `k` of each kind of search. Each has room for the row that a search by id leaves out.
const MAX_RESULT_COUNTS: [usize; 5] = [11, 33, 101, 333, 1001];
/// Two queries can be copies up to this squared distance, relative to that of a row from the table's center.
const NEAR_IDENTICAL_SHARE: f64 = 0.06;

pub(crate) const FEATURE_COUNT: usize = 8;

/// What a complete search has measured. Each value but the [`FilterRegime`] is higher for a query that needs more work.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SearchFeatures(pub(crate) [f32; FEATURE_COUNT]);

/// Searches of different kinds never share a class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SearchKind {
    pub max_k: usize,
    pub has_filter: bool,
}

impl SearchKind {
    pub fn new(k: usize, has_filter: bool) -> Self {
        let max_k = MAX_RESULT_COUNTS.into_iter().find(|&max_k| k <= max_k).unwrap_or(k);
        Self { max_k, has_filter }
    }
}

/// The measurement that admits a query to the calibrated path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Membership {
    pub class: usize,
    /// `None` if the query is a copy of one of the class's measured `popular_queries`.
    pub stratum: Option<usize>,
}

/// The two parts of an outlier score.
#[derive(Clone, Copy)]
pub(crate) struct OutlierScores {
    /// The scaled Mahalanobis distance of the normalized vector. It is infinite if that overflows.
    pub vector: f32,
    /// That of the [`SearchFeatures`]. It is 0 until the search is complete.
    pub features: f32,
}

impl OutlierScores {
    fn get_max(self) -> f32 {
        self.vector.max(self.features)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stratum {
    /// The stratum has the outlier scores in this range that no earlier one has. It is *detached* unless `min_score` is 0.
    min_score: f32,
    max_score: f32,
    /// Its share of the queries to which the class was fitted, and its usual share of the class's searches, which is
    /// never lower.
    fitted_share: f32,
    share: f32,
    /// Empty until it is measured, and after a failed audit.
    pub curve: RecallCurve,
}

impl Stratum {
    fn is_attached(&self) -> bool {
        self.min_score == 0.0
    }
}

/// Converts a value to how far it lies above its median, in units of the distance from there to a high quantile.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Scale {
    median: f32,
    unit: f32,
}

impl Scale {
    /// A NaN gives 0.
    fn compute_excess(self, value: f32) -> f32 {
        ((value - self.median) / self.unit).max(0.0)
    }

    /// The highest value that has `excess`.
    fn restore_value(self, excess: f32) -> f32 {
        self.median + excess * self.unit
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TrafficClass<Queries = PopularQueries, ClassMargin = Margin> {
    pub kind: SearchKind,
    mean: Vec<f32>,
    /// The mean squared distance of the members from `mean`.
    variance: f32,
    whitening: Whitening,
    distance_scale: Scale,
    feature_scales: [Scale; FEATURE_COUNT],
    /// For the norm of the features' excesses.
    excess_scale: Scale,
    pub strata: Vec<Stratum>,
    pub popular_queries: Queries,
    margin: ClassMargin,
}

impl TrafficClass {
    /// `index` is that of a [`Membership`], so it can name the margin.
    pub fn get_stratum(&self, index: usize) -> Option<&Stratum> {
        if index == MARGIN_INDEX { Some(&self.margin.stratum) } else { self.strata.get(index) }
    }

    /// As [`Self::get_stratum`], for one that exists.
    pub fn get_stratum_mut(&mut self, index: usize) -> &mut Stratum {
        if index == MARGIN_INDEX { &mut self.margin.stratum } else { &mut self.strata[index] }
    }

    /// Includes that of the margin.
    pub fn list_stratum_indexes(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.strata.len()).chain([MARGIN_INDEX])
    }

    /// See [`OutlierScores::vector`].
    fn score_vector(&self, vector: &[f32]) -> f32 {
        self.score_distance(self.whitening.compute_distance(vector, &self.mean))
    }

    fn score_distance(&self, distance: f32) -> f32 {
        if distance.is_finite() {
            self.distance_scale.compute_excess(distance)
        } else {
            f32::INFINITY
        }
    }

    /// See [`OutlierScores::features`].
    pub(crate) fn score_features(&self, features: &SearchFeatures) -> f32 {
        let score = self.excess_scale.compute_excess(self.measure_excess_norm(features));
        self.shift_score(score, features.get_regime())
    }

    fn measure_excess_norm(&self, features: &SearchFeatures) -> f32 {
        let pairs = self.feature_scales[..REGIME_INDEX].iter().zip(features.0);
        pairs.map(|(scale, value)| scale.compute_excess(value).powi(2)).sum::<f32>().sqrt()
    }

    /// The highest score that a stratum has, apart from the detached ones.
    fn get_max_attached_score(&self) -> f32 {
        let attached = self.strata.iter().filter(|stratum| stratum.is_attached());
        attached.map(|stratum| stratum.max_score).fold(0.0, f32::max)
    }

    /// Returns `None` if no stratum but the margin can have `scores`. A detached one is for usual vectors whose searches have
    /// unusual features, such as those with a far more selective filter.
    pub(crate) fn find_stratum(&self, scores: OutlierScores) -> Option<usize> {
        let score = scores.get_max();
        let index =
            self.strata.iter().position(|it| (it.min_score..=it.max_score).contains(&score));
        index.filter(|_| scores.vector <= self.get_max_attached_score())
    }

    /// The share of the class's admitted searches that the stratum at `index` usually has.
    pub fn compute_usual_share(&self, index: usize) -> f32 {
        self.get_stratum(index).map_or(0.0, |stratum| stratum.share) / self.sum_measured_shares()
    }

    /// The inverse of [`Self::compute_usual_share`].
    pub fn set_usual_share(&mut self, index: usize, share: f32) {
        let (share, stratum) = (share * self.sum_measured_shares(), self.get_stratum_mut(index));
        stratum.share = share.max(stratum.fitted_share);
    }

    /// Whether the stratum at `index` has changed, if it holds `share` of the class's admitted distinct queries.
    pub fn is_burst(&self, index: usize, share: f32) -> bool {
        /// The share may rise by the first, plus twice its usual value up to the second.
        const MIN_RISE: f32 = 0.05;
        const MAX_PROPORTIONAL_RISE: f32 = 0.2;
        /// The first stratum has little room to rise. It has a burst if the share of the others falls by this factor, from
        /// at least the second value.
        const OUTER_SHARE_DIVISOR: f32 = 4.0;
        const MIN_OUTER_SHARE: f32 = 0.1;
        let usual_share = self.compute_usual_share(index);
        if index == 0 {
            let outer_share = 1.0 - usual_share;
            return outer_share >= MIN_OUTER_SHARE
                && 1.0 - share < outer_share / OUTER_SHARE_DIVISOR;
        }
        share > usual_share + MIN_RISE + (2.0 * usual_share).min(MAX_PROPORTIONAL_RISE)
    }

    /// As [`Self::is_burst`], for a rise that ordinary changes of the traffic can also cause.
    pub fn is_moderate_burst(&self, index: usize, share: f32) -> bool {
        const MIN_RISE: f32 = 0.13;
        self.is_burst(index, share)
            || index > 0 && share > self.compute_usual_share(index) + MIN_RISE
    }

    /// Whether the normalized `vector` by itself belongs to the first stratum.
    pub fn is_usual_vector(&self, vector: &[f32]) -> bool {
        self.score_vector(vector) <= self.strata[0].max_score
    }

    /// Whether only the noise that the margin tolerates keeps the normalized `vector` out of the first stratum.
    pub fn is_noisy_vector(&self, vector: &[f32]) -> bool {
        let (score, max_score) = (self.score_vector(vector), self.strata[0].max_score);
        score > max_score && self.discount_noise(score) <= max_score
    }

    fn sum_measured_shares(&self) -> f32 {
        let strata = self.strata.iter().chain([&self.margin.stratum]);
        let measured = strata.filter(|stratum| stratum.curve.is_measured());
        measured.map(|stratum| stratum.fitted_share).sum::<f32>().max(f32::EPSILON)
    }
}

/// The classes of one generation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TrafficClasses<Queries = PopularQueries, ClassMargin = Margin> {
    pub classes: Vec<TrafficClass<Queries, ClassMargin>>,
    /// The squared distance up to which two normalized queries can be copies.
    pub max_copy_distance: f32,
}

impl TrafficClasses {
    /// Has no class yet.
    pub fn new(model: &Model) -> Self {
        let max_copy_distance =
            (NEAR_IDENTICAL_SHARE * model.transform.compute_query_space_variance()) as f32;
        Self { classes: Vec::new(), max_copy_distance }
    }

    /// About its size in memory, and when encoded.
    pub fn estimate_size_bytes(&self) -> usize {
        let measure_class = |class: &TrafficClass| {
            class.whitening.get_size_bytes()
                + (1 + class.popular_queries.count_vectors()) * size_of_val(&class.mean[..])
        };
        self.classes.iter().map(measure_class).sum()
    }

    pub fn encode(&self) -> Bytes {
        FORMAT.encode(self)
    }

    pub fn decode(bytes: &[u8], dimension: usize) -> Result<Self> {
        let is_consistent = |class: &TrafficClass| {
            class.mean.len() == dimension
                && class.whitening.has_dimension(dimension)
                && class.strata.iter().all(|stratum| stratum.curve.is_consistent())
                && class.margin.stratum.curve.is_consistent()
                && class.popular_queries.is_consistent(dimension)
        };
        let classes = FORMAT.decode_or_upgrade(bytes, legacy::upgrade_classes)?;
        let classes = Some(classes).filter(|it| it.classes.iter().all(is_consistent));
        classes.ok_or_else(|| {
            Error::corrupt(format!("query classes do not fit dimension {dimension}"))
        })
    }

    /// The class of `kind` whose mean is nearest to the normalized `vector`.
    fn find_nearest_class(&self, kind: SearchKind, vector: &[f32]) -> Option<usize> {
        let classes = self.classes.iter().enumerate().filter(|(_, class)| class.kind == kind);
        let distances =
            classes.map(|(index, class)| (index, compute_squared_distance(vector, &class.mean)));
        distances.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(index, _)| index)
    }

    /// The squared distance of two normalized queries, if it is low enough for copies. They are copies only if they also
    /// share their results: all queries of a narrow topic are this near.
    pub fn measure_near_distance(&self, left: &[f32], right: &[f32]) -> Option<f32> {
        is_within_distance(left, right, self.max_copy_distance)
            .then(|| compute_squared_distance(left, right))
    }
}

/// Gives `vector` a norm of 1, unless its norm changes its results.
pub fn normalize_query(metric: Metric, vector: &[f32]) -> Arc<[f32]> {
    let norm = match metric {
        Metric::L2 => 1.0,
        Metric::Cosine | Metric::Dot => {
            compute_dot_f64(vector, vector).sqrt().max(f64::MIN_POSITIVE)
        }
    };
    vector.iter().map(|&value| (f64::from(value) / norm) as f32).collect()
}
