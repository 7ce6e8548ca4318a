//! The *calibrated path*: the rank rule and the common checks, at an effort that was measured for queries like this one.
//!
//! A search begins on it if its vector is admitted. When it is complete, its features are classified too. It then ends,
//! continues with the higher effort of an outer stratum, or starts again: in its class's margin or on the conservative
//! path. It never moves back.

use std::sync::Arc;

use super::classify::{Admission, classify_query};
use super::hidden_rows::HiddenRowRule;
use super::parameters::StopParameters;
use super::rank_rule::RankRule;
use super::{Search, SearchPath};
use crate::Model;
use crate::classes::{
    FilterRegime, MAX_CURVE_EFFORT, Membership, SearchFeatures, SearchKind, TrafficClasses,
    normalize_query,
};
use crate::search::query::Query;
use crate::search::round::Round;

/// The base effort of a search among deleted rows whose features are beyond the strata: that for which the rank rule was
/// fitted. See journal/bugs/commits/deleted-neighbors-bypass-classification.md.
const UNMEASURED_EFFORT: f32 = 1.0;
/// Filters with remote matches share their strata, but need any of a curve's efforts. So each gets the highest,
/// with its factor for hidden rows included.
const REMOTE_EFFORT: f32 = MAX_CURVE_EFFORT;
/// The least effort at a skew of 1. A stratum of skewed searches may have been measured on those that a random filter
/// gives by chance.
const SKEWED_EFFORT: f32 = 0.5;
/// Below [`RankRule::compute_seed_effort`], the seed round gives the measured recall and would absorb each factor for a harder
/// search. So a stratum has at least this share of that effort, at which a usual search still needs no further round. See
/// journal/bugs/recall/seed-round-absorbs-effort-factors.md.
const MIN_SEED_EFFORT_SHARE: f32 = 0.8;

/// The least effort of a stratum for a search that routes among all clusters of `model`.
pub fn compute_min_stratum_effort(model: &Model) -> f32 {
    let StopParameters { seed_cell_count, cell, .. } = StopParameters::CALIBRATED;
    let initial_count =
        cell.initial.0 * (model.get_cluster_count() as f32).powf(cell.size_exponent.0);
    MIN_SEED_EFFORT_SHARE * seed_cell_count.0 / initial_count
}

/// What a search needs to take the calibrated path.
#[derive(Clone)]
pub struct CalibratedPath {
    pub classes: Arc<TrafficClasses>,
    pub recall_target: f64,
    /// Multiplies the measured efforts. It is above 1 if the index has changed since their measurement.
    pub effort_factor: f32,
}

/// An admitted search whose features have not been classified yet.
pub(super) struct PendingAdmission<'a> {
    path: CalibratedPath,
    vector: Arc<[f32]>,
    vector_score: f32,
    min_stratum_effort: f32,
    conservative_effort: f32,
    conservative_parameters: &'a StopParameters,
}

impl Search<'_> {
    /// Takes the calibrated path if the classes of `path` admit the query. Call it last, before the first round.
    pub fn with_calibrated_path(mut self, query: &Query<'_>, path: CalibratedPath) -> Self {
        let vector = normalize_query(query.model.transform.metric, &query.vector);
        let is_eligible = query.model.allows_calibrated_path() && !self.options.keeps_equal_codes;
        let kind = SearchKind::new(self.k, self.options.filter.is_some());
        let Some((class, vector_score)) =
            path.classes.find_class(kind, &vector).filter(|_| is_eligible)
        else {
            return self;
        };
        if path.classes.classes[class].popular_queries.is_excluded(&vector) {
            return self;
        }
        let rule = RankRule { parameters: &StopParameters::CALIBRATED, ..self.attempt.rule };
        let min_stratum_effort = MIN_SEED_EFFORT_SHARE * rule.compute_seed_effort();
        if let Some(Admission { membership, effort, vector_score, needs_bounded_checks }) =
            classify_query(&path, min_stratum_effort, (class, vector_score), None, &vector)
        {
            let conservative_parameters =
                std::mem::replace(&mut self.attempt.rule.parameters, &StopParameters::CALIBRATED);
            self.pending_admission = Some(PendingAdmission {
                path,
                vector,
                vector_score,
                min_stratum_effort,
                conservative_effort: self.base_effort,
                conservative_parameters,
            });
            self.path = SearchPath::Calibrated(membership);
            (self.base_effort, self.vector_effort) = (effort, effort);
            self.has_bounded_checks = needs_bounded_checks;
        }
        self
    }

    /// Leaves out the conservative checks, whatever the query. It is for measurements, and a client must not get its
    /// results.
    pub fn into_trial(self) -> Self {
        Self { path: SearchPath::Trial, ..self }
    }

    /// Why the search is on the calibrated path, if it is.
    pub fn get_membership(&self) -> Option<Membership> {
        match self.path {
            SearchPath::Calibrated(membership) => Some(membership),
            SearchPath::Conservative | SearchPath::Trial => None,
        }
    }

    /// What a complete search has measured.
    pub fn get_features(&self) -> SearchFeatures {
        self.attempt.features.with_regime(self.get_filter_regime())
    }

    /// Has the hidden rows that the search has met so far.
    pub(super) fn create_hidden_row_rule(&self) -> HiddenRowRule {
        HiddenRowRule {
            base_effort: self.base_effort,
            vector_effort: self.options.filter.is_none().then_some(self.vector_effort),
            met_ratio: self.count_hidden_rows() as f32 / self.attempt.rule.k as f32,
            estimated_ratio: self.estimate_hidden_ratio(),
        }
    }

    /// Classifies a complete search once, and again after a restart in the margin. Returns its next round if that makes it
    /// continue or start again.
    pub(super) fn plan_escalation(&mut self, query: &mut Query<'_>) -> Option<Round> {
        let (pending, Membership { class, .. }) =
            (self.pending_admission.take()?, self.get_membership()?);
        let PendingAdmission { ref path, ref vector, vector_score, min_stratum_effort, .. } =
            pending;
        let admission = classify_query(
            path,
            min_stratum_effort,
            (class, vector_score),
            Some(&self.get_features()),
            vector,
        );
        // Deleted neighbors make many usual queries look unusual, so the features then decide only the effort, and
        // neither the path nor the stratum. A filter's features count fully.
        if self.options.filter.is_none() && self.count_hidden_rows() >= self.attempt.rule.k {
            let admission = admission.filter(|it| !it.membership.is_margin());
            let effort = admission.map_or(path.effort_factor * UNMEASURED_EFFORT, |it| it.effort);
            return self.raise_effort(query, effort);
        }
        let Some(Admission { membership, effort, vector_score, needs_bounded_checks }) = admission
        else {
            query.set_scale(1.0);
            let (effort, parameters) =
                (pending.conservative_effort, pending.conservative_parameters);
            let mut search = Self::with_parameters(query, self.k, effort, parameters)
                .with_outlying_clusters(self.outlying_clusters.clone())
                .with_row_options(self.options.clone());
            search.take_listing(self);
            *self = Self { discarded_work: self.get_work(), ..search };
            return self.plan_round(query);
        };
        if !self.has_bounded_checks {
            self.path = SearchPath::Calibrated(membership);
        }
        let min_effort = match self.get_filter_regime() {
            FilterRegime::REMOTE => {
                REMOTE_EFFORT / self.create_hidden_row_rule().compute_max_factor()
            }
            _ => SKEWED_EFFORT * self.attempt.rule.matches.skew,
        };
        if needs_bounded_checks && !self.has_bounded_checks {
            // The narrower scan bound may have dropped results from the scanned cells.
            (self.has_bounded_checks, self.base_effort) = (true, effort.max(min_effort));
            // The rows that the checks find can show that the query is beyond the margin.
            self.pending_admission = Some(PendingAdmission { vector_score, ..pending });
            self.vector_effort = self.base_effort;
            self.create_hidden_row_rule().set_effort(&mut self.attempt.rule);
            query.configure_scan(self.attempt.query_scale, true);
            return Some(self.restart_search(query, self.attempt.query_scale));
        }
        self.raise_effort(query, effort.max(min_effort))
    }

    /// Returns the next round of a complete search, if `effort` exceeds its base effort and needs one.
    fn raise_effort(&mut self, query: &Query<'_>, effort: f32) -> Option<Round> {
        if effort <= self.base_effort {
            return None;
        }
        self.base_effort = effort;
        self.plan_wide_round(query, 0.0)
    }
}
