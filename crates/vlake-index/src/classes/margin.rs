//! The *margin* of a class: a last stratum for the queries just beyond the others. Too few of those arrive to wait for
//! them, so it is measured on samples that are moved to its outer edge. See journal/class-margin.md.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::fit::MAX_STRATUM_COUNT;
use super::{Membership, OutlierScores, Stratum, TrafficClass};
use crate::PROMISED_RECALL;

/// The margin's index in a [`Membership`]. No other stratum has it.
pub(super) const MARGIN_INDEX: usize = MAX_STRATUM_COUNT;
/// Moved samples have unusual vectors, but not the unusual results of live outliers. So the margin has at least this
/// times the effort of each stratum that it surrounds.
const MIN_EFFORT_FACTOR: f32 = 3.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Margin {
    /// Its `max_score` limits the sum of the two [`OutlierScores`], without the tolerated noise.
    pub(super) stratum: Stratum,
    /// What the tolerated noise adds to a squared Mahalanobis distance.
    squared_noise_distance: f32,
}

impl Membership {
    pub fn for_margin(class: usize) -> Self {
        Self { class, stratum: Some(MARGIN_INDEX) }
    }

    pub fn is_margin(self) -> bool {
        self.stratum == Some(MARGIN_INDEX)
    }

    /// Whether the query is in the margin or beyond it, so that a further stratum or class can take it.
    pub fn is_outlier(self) -> bool {
        self.stratum.is_none_or(|index| index == MARGIN_INDEX)
    }
}

impl TrafficClass {
    /// Whether the margin was placed around the present strata.
    pub fn has_current_margin(&self) -> bool {
        self.margin.stratum.max_score == self.find_stratum_limit(self.get_max_attached_score())
    }

    /// Whether it has never had a margin, or that was removed.
    pub(super) fn awaits_margin(&self) -> bool {
        self.margin.stratum.max_score == 0.0
    }

    /// Removes a margin without a curve, which then is no longer current.
    pub fn remove_disabled_margin(&mut self) {
        if !self.margin.stratum.curve.is_measured() {
            self.margin = Margin::default();
        }
    }

    /// Places the margin around the present strata, and keeps its curve. It tolerates the noise by which copies of a
    /// query differ: two of those lie within the squared `max_copy_distance`, and so each within half of it.
    pub fn place_margin(&mut self, max_copy_distance: f32) {
        let share = (1.0 - self.strata.iter().map(|it| it.fitted_share).sum::<f32>()).max(0.0);
        let max_score = self.find_stratum_limit(self.get_max_attached_score());
        let curve = std::mem::take(&mut self.margin.stratum.curve);
        self.margin.stratum = Stratum { curve, ..Stratum::new(0.0, max_score, share) };
        self.margin.squared_noise_distance =
            max_copy_distance / 2.0 * self.whitening.compute_noise_gain(self.mean.len());
    }

    /// Returns `vector` with the isotropic noise that takes it to the margin's outer edge.
    pub fn move_to_margin(&self, vector: &[f32], seed: u64) -> Vec<f32> {
        let max_distance = self.distance_scale.restore_value(self.margin.stratum.max_score);
        let missing_distance = max_distance.powi(2) + self.margin.squared_noise_distance
            - self.whitening.compute_distance(vector, &self.mean).powi(2);
        let gain = self.whitening.compute_noise_gain(vector.len()) * vector.len() as f32;
        let (step, mut rng) =
            ((missing_distance.max(0.0) / gain).sqrt(), Xoshiro256PlusPlus::seed_from_u64(seed));
        vector.iter().map(|value| if rng.random() { value + step } else { value - step }).collect()
    }

    /// The score that a vector with `vector_score` has without the tolerated noise.
    pub(super) fn discount_noise(&self, vector_score: f32) -> f32 {
        let squared_distance = self.distance_scale.restore_value(vector_score).powi(2);
        let distance = (squared_distance - self.margin.squared_noise_distance).max(0.0).sqrt();
        self.distance_scale.compute_excess(distance)
    }

    /// Returns the stratum that has `scores` without the tolerated noise.
    pub(crate) fn find_noiseless_stratum(&self, scores: OutlierScores) -> Option<usize> {
        self.find_stratum(OutlierScores { vector: self.discount_noise(scores.vector), ..scores })
    }

    /// No stratum has `scores`. Returns `None` if they are beyond the margin too, and otherwise the strata that it
    /// extends for them: the attached ones, and a detached one that has their features.
    fn list_surrounded_strata(
        &self,
        scores: OutlierScores,
    ) -> Option<impl Iterator<Item = &Stratum>> {
        let matching = self.find_noiseless_stratum(scores).map(|index| &self.strata[index]);
        let attached = self.strata.iter().filter(|stratum| stratum.is_attached());
        // A class's own outliers are rarely far out in both ways, and foreign queries are.
        let total_score = self.discount_noise(scores.vector) + scores.features;
        (matching.is_some() || total_score <= self.margin.stratum.max_score)
            .then(|| attached.chain(matching))
    }

    /// No stratum has `scores`. Returns whether the margin does, and is measured.
    pub(super) fn is_in_margin(&self, scores: OutlierScores) -> bool {
        self.margin.stratum.curve.is_measured() && self.list_surrounded_strata(scores).is_some()
    }

    /// The effort that a search of `membership` has for the promised recall, whatever its own curve says. Each stratum
    /// counts with at least `min_effort`.
    pub fn find_least_effort(&self, membership: Membership, min_effort: f32) -> f32 {
        if !membership.is_margin() {
            return min_effort;
        }
        let attached = self.strata.iter().filter(|stratum| stratum.is_attached());
        let efforts = attached.filter_map(|stratum| stratum.curve.find_effort(PROMISED_RECALL));
        MIN_EFFORT_FACTOR * efforts.map(|(effort, _)| effort).fold(min_effort, f32::max)
    }

    /// Returns `None` if `scores` are beyond the margin, or if it or a stratum that it extends has no effort for
    /// `recall_target`. Each of them counts with at least `min_effort`.
    pub(crate) fn find_margin_effort(
        &self,
        scores: OutlierScores,
        recall_target: f64,
        min_effort: f32,
    ) -> Option<f32> {
        let find_effort =
            |stratum: &Stratum| Some(stratum.curve.find_effort(recall_target)?.0.max(min_effort));
        let measured_effort = find_effort(&self.margin.stratum)?;
        self.list_surrounded_strata(scores)?.try_fold(measured_effort, |effort, stratum| {
            Some(effort.max(MIN_EFFORT_FACTOR * find_effort(stratum)?))
        })
    }
}
