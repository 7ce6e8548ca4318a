//! The *calibrated path*: the rank rule and the common checks, at an effort that was measured for queries like this one.
//!
//! A search begins on it if its vector is admitted. When it is complete, its features are classified too. It then ends,
//! continues with the higher effort of an outer stratum, or starts again on the conservative path. It never moves back.

use std::sync::Arc;

use super::classify::{Admission, classify_query};
use super::parameters::ByDistribution;
use super::{Search, SearchPath};
use crate::classes::{Membership, SearchFeatures, SearchKind, TrafficClasses, normalize_query};
use crate::search::query::Query;
use crate::search::round::Round;

/// A round after the second runs only if a target exceeds the work so far by this share.
pub(super) const MIN_GROWTH: f32 = 1.4;

/// Few of a stratum's samples lie among deleted rows, where the rows that earlier searches have missed stay behind. With
/// `k` such rows, a search gets this times its effort, and at least that for which the rank rule was fitted.
const HIDDEN_EFFORT_FACTOR: f32 = 2.0;

/// An admitted search whose features have not been classified yet.
pub(super) struct PendingAdmission {
    classes: Arc<TrafficClasses>,
    vector: Vec<f32>,
    vector_score: f32,
    recall_target: f64,
    conservative_effort: f32,
}

impl Search<'_> {
    /// Takes the calibrated path if the `classes` of `kind` admit the query. Call it last, before the first round.
    pub fn with_classes(
        mut self,
        query: &Query<'_>,
        classes: &Arc<TrafficClasses>,
        kind: SearchKind,
        recall_target: f64,
    ) -> Self {
        let vector = normalize_query(query.model.transform.metric, &query.vector);
        let is_eligible = query.model.allows_calibrated_path(&self.outlying_clusters)
            && !self.options.keeps_equal_codes;
        let Some(class) = classes.find_nearest_class(kind, &vector).filter(|_| is_eligible) else {
            return self;
        };
        let vector_score = classes.classes[class].score_vector(&vector);
        if let Some(admission) =
            classify_query(classes, class, vector_score, &vector, recall_target)
        {
            let (classes, conservative_effort) = (classes.clone(), self.attempt.rule.effort.0);
            self.pending_admission = Some(PendingAdmission {
                classes,
                vector,
                vector_score,
                recall_target,
                conservative_effort,
            });
            self.apply_admission(admission);
        }
        self
    }

    /// Takes the calibrated path at the search's own effort, whatever the query. It is for measurements, and a
    /// client must not get its results.
    pub fn into_trial(mut self) -> Self {
        let effort = &mut self.attempt.rule.effort;
        (*effort, self.path) = (ByDistribution(effort.0, effort.0), SearchPath::Trial);
        self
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
        self.attempt.features
    }

    fn apply_admission(&mut self, Admission { membership, effort }: Admission) {
        self.path = SearchPath::Calibrated(membership);
        self.attempt.rule.effort = ByDistribution(effort, effort);
    }

    /// Classifies a complete search once. Returns its next round if that makes it continue or start again.
    pub(super) fn plan_escalation(&mut self, query: &mut Query<'_>) -> Option<Round> {
        let (pending, Membership { class, .. }) =
            (self.pending_admission.take()?, self.get_membership()?);
        let score = pending.classes.classes[class]
            .score_features(&self.attempt.features)
            .max(pending.vector_score);
        let Some(mut admission) =
            classify_query(&pending.classes, class, score, &pending.vector, pending.recall_target)
        else {
            query.set_scale(1.0);
            let search = Self::with_parameters(
                query,
                self.k,
                pending.conservative_effort,
                self.attempt.rule.parameters,
            )
            .with_outlying_clusters(self.outlying_clusters.clone())
            .with_row_options(self.options.clone());
            *self = Self { discarded_work: self.get_work(), ..search };
            return self.plan_round(query);
        };
        if self.count_hidden_rows() >= self.attempt.rule.k {
            admission.effort = (HIDDEN_EFFORT_FACTOR * admission.effort).max(crate::MIN_EFFORT);
        }
        let used_effort = self.attempt.rule.effort.0;
        self.apply_admission(Admission { effort: admission.effort.max(used_effort), ..admission });
        (admission.effort > used_effort).then(|| self.plan_wide_round(query, 0.0)).flatten()
    }
}
