//! Keeps searches whose filters need different efforts out of each other's strata.
//!
//! The outlier score says how unusual a search is, but not in which way. A filter with few matches and one that excludes
//! the query's surroundings can have equal scores, and the first needs a small part of the second's effort. So each
//! *regime* has its own range of scores. See journal/bugs/recall/filters-share-a-stratum.md.

use super::{FEATURE_COUNT, SearchFeatures, TrafficClass};

/// The last feature is the regime.
pub(super) const REGIME_INDEX: usize = FEATURE_COUNT - 1;
const REGIME_COUNT: u8 = 32;
/// The width of one regime's range of scores.
const SCORE_RANGE: f32 = 1024.0;
/// From these signals on, a search counts as sparse or as skewed.
const MIN_SPARSITY: f32 = 0.5;
const MIN_SKEW: f32 = 0.25;
/// The numbers of matches in one regime of listed searches differ by at most this factor.
const MATCH_COUNT_FACTOR: f32 = 16.0;

/// How a search has met its filter. The default is that of a search without one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FilterRegime(u8);

impl FilterRegime {
    /// Most matches lie far from the query, and a few around it.
    pub const REMOTE: Self = Self(REGIME_COUNT - 1);

    /// For a search that has routed through the centroid tree.
    pub fn for_tree(sparsity: f32, skew: f32) -> Self {
        Self(2 * u8::from(sparsity >= MIN_SPARSITY) + u8::from(skew >= MIN_SKEW))
    }

    /// For one that has listed `match_ratio` times the matches that a search scans exhaustively.
    pub fn for_listing(match_ratio: f32, skew: f32) -> Self {
        let level = (match_ratio.log(MATCH_COUNT_FACTOR).ceil() as u8).min(REGIME_COUNT / 2 - 4);
        Self(4 + 2 * level + u8::from(level > 0 && skew >= MIN_SKEW))
    }
}

impl SearchFeatures {
    pub(crate) fn with_regime(mut self, regime: FilterRegime) -> Self {
        self.0[REGIME_INDEX] = regime.0.into();
        self
    }

    pub(super) fn get_regime(&self) -> FilterRegime {
        FilterRegime(self.0[REGIME_INDEX] as u8)
    }
}

impl TrafficClass {
    /// Moves `score` to the range of `regime`. That of the regime to which the class was fitted starts at 0.
    pub(super) fn shift_score(&self, score: f32, regime: FilterRegime) -> f32 {
        if !self.kind.has_filter {
            return score;
        }
        let fitted_regime = self.feature_scales[REGIME_INDEX].median as u8;
        let range_index = regime.0.wrapping_sub(fitted_regime) % REGIME_COUNT;
        f32::from(range_index) * SCORE_RANGE + score.min(SCORE_RANGE - 2.0)
    }

    /// The highest score in the range that has `score`.
    pub(super) fn find_regime_end(&self, score: f32) -> f32 {
        match self.kind.has_filter {
            true => ((score / SCORE_RANGE).floor() + 1.0) * SCORE_RANGE - 1.0,
            false => f32::INFINITY,
        }
    }
}
