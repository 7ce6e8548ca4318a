//! The recall of a stratum's queries on the calibrated path, as a function of the effort.

use serde::{Deserialize, Serialize};

use crate::{PROMISED_RECALL, TARGET_RECALL};

/// The efforts at which a curve is measured.
pub const CURVE_EFFORTS: [f32; 13] =
    [0.06, 0.09, 0.125, 0.18, 0.25, 0.35, 0.5, 0.7, 1.0, 1.4, 2.0, 4.0, 8.0];
pub const MAX_CURVE_EFFORT: f32 = CURVE_EFFORTS[CURVE_EFFORTS.len() - 1];

/// One query's recall at each of [`CURVE_EFFORTS`].
pub type EffortRecalls = [f64; CURVE_EFFORTS.len()];

/// A stratum is enabled on this many distinct queries, and its effort falls once it has the second number.
pub const MIN_CURVE_QUERY_COUNT: usize = 80;
pub const FULL_CURVE_QUERY_COUNT: usize = 224;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecallCurve {
    /// The distinct queries that were measured.
    pub query_count: usize,
    /// For each of [`CURVE_EFFORTS`], the lowest of their mean recalls, under each weighting that must reach the target.
    recalls: Vec<f64>,
    /// A search gets at least this effort.
    min_effort: f32,
}

impl RecallCurve {
    /// Each of `query_recalls` has one query's recall at all [`CURVE_EFFORTS`]. There is at least one.
    pub fn new(query_recalls: &[EffortRecalls], min_effort: f32) -> Self {
        let error_count = if query_recalls.len() > 2 * MIN_CURVE_QUERY_COUNT { 1.0 } else { 2.0 };
        let recalls = vec![1.0; CURVE_EFFORTS.len()];
        let mut curve = Self { query_count: query_recalls.len(), recalls, min_effort };
        curve.limit_to_mean(query_recalls.iter().map(|recalls| (1.0, recalls)), error_count);
        curve
    }

    /// Lowers each recall to the weighted mean of `weighted_recalls`, less `error_count` standard errors. It does
    /// nothing if all weights are 0.
    pub fn limit_to_mean<'a>(
        &mut self,
        weighted_recalls: impl Iterator<Item = (f64, &'a EffortRecalls)> + Clone,
        error_count: f64,
    ) {
        let weight_sum: f64 = weighted_recalls.clone().map(|(weight, _)| weight).sum();
        if weight_sum == 0.0 {
            return;
        }
        for (index, limit) in self.recalls.iter_mut().enumerate() {
            let terms =
                weighted_recalls.clone().map(|(weight, it)| (weight / weight_sum, it[index]));
            let mean: f64 = terms.clone().map(|(weight, recall)| weight * recall).sum();
            let variance: f64 =
                terms.map(|(weight, recall)| (weight * (recall - mean)).powi(2)).sum();
            *limit = limit.min(mean - error_count * variance.sqrt());
        }
    }

    /// Whether the mean of `query_recalls` at the effort for the promised recall lies over `error_count` standard errors
    /// below the target.
    pub fn is_refuted_by<'a>(
        &self,
        query_recalls: impl Iterator<Item = &'a EffortRecalls> + Clone,
        error_count: f64,
    ) -> bool {
        let Some((effort, _)) = self.find_effort(PROMISED_RECALL) else { return false };
        let mut upper_bound = Self { recalls: vec![1.0; CURVE_EFFORTS.len()], ..Self::default() };
        upper_bound.limit_to_mean(query_recalls.map(|recalls| (1.0, recalls)), -error_count);
        upper_bound
            .find_effort(PROMISED_RECALL)
            .is_none_or(|(needed_effort, _)| needed_effort > effort)
    }

    pub fn is_measured(&self) -> bool {
        !self.recalls.is_empty()
    }

    pub(super) fn is_consistent(&self) -> bool {
        [0, CURVE_EFFORTS.len()].contains(&self.recalls.len())
    }

    /// Multiplies the effort for the promised recall by `factor`, and raises it to `min_effort`. The result is at most
    /// [`MAX_CURVE_EFFORT`].
    pub fn raise_effort(&mut self, factor: f32, min_effort: f32) {
        if let Some((effort, _)) = self.find_effort(PROMISED_RECALL) {
            self.min_effort = (factor * effort).max(min_effort).min(MAX_CURVE_EFFORT).max(effort);
        }
    }

    /// Afterwards no target has a lower effort than in `other`.
    pub fn limit_to(&mut self, other: &Self) {
        self.recalls
            .iter_mut()
            .zip(&other.recalls)
            .for_each(|(recall, other)| *recall = recall.min(*other));
        self.min_effort = self.min_effort.max(other.min_effort);
    }

    /// The least effort that keeps `recall_target`, with the recall that it gives. Returns `None` if no measured one
    /// does. A target gets the same share of slack as the promise.
    pub fn find_effort(&self, recall_target: f64) -> Option<(f32, f64)> {
        let max_miss_rate = (1.0 - recall_target) * (1.0 - TARGET_RECALL) / (1.0 - PROMISED_RECALL);
        let get_miss_rate = |index: usize| 1.0 - self.recalls[index];
        let index = (0..self.recalls.len()).find(|&index| get_miss_rate(index) <= max_miss_rate)?;
        let Some(previous) = index.checked_sub(1) else {
            return Some((CURVE_EFFORTS[0].max(self.min_effort), self.recalls[0]));
        };
        // The miss rate is convex in the effort, so a straight line overstates it.
        let weight = (get_miss_rate(previous) - max_miss_rate)
            / (get_miss_rate(previous) - get_miss_rate(index));
        let effort = CURVE_EFFORTS[previous]
            + weight as f32 * (CURVE_EFFORTS[index] - CURVE_EFFORTS[previous]);
        Some((effort.max(self.min_effort), 1.0 - max_miss_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECALLS: [f64; 13] =
        [0.9, 0.9, 0.9, 0.9, 0.9, 0.9, 0.93, 0.95, 0.98, 0.99, 0.99, 0.99, 0.99];

    #[test]
    fn effort_rises_with_the_target_and_ends_with_the_curve() {
        let curve = RecallCurve::new(&[RECALLS; 200], 0.0);
        let find_effort =
            |target| curve.find_effort(target).map(|(effort, _)| (effort * 100.0).round());
        assert_eq!([0.8, 0.95, 0.99].map(find_effort), [Some(6.0), Some(85.0), None]);
        assert_eq!(RecallCurve::new(&[RECALLS; 200], 3.0).find_effort(0.95).unwrap().0, 3.0);
        assert_eq!(RecallCurve::default().find_effort(0.8), None);
    }

    #[test]
    fn frequent_query_raises_the_effort_of_its_stratum() {
        let mut recalls = [[1.0; 13]; 200];
        recalls[0] = RECALLS;
        let mut curve = RecallCurve::new(&recalls, 0.0);
        assert_eq!(curve.find_effort(0.95).unwrap().0, CURVE_EFFORTS[0]);
        let weights = std::iter::once(199.0).chain(std::iter::repeat(1.0));
        curve.limit_to_mean(weights.zip(&recalls), 0.0);
        assert!((0.49..0.51).contains(&curve.find_effort(0.95).unwrap().0));
    }

    #[test]
    fn uncertain_mean_does_not_meet_the_target() {
        let mut recalls = [[1.0; 13]; 30];
        recalls[0] = [0.0; 13];
        assert_eq!(RecallCurve::new(&recalls, 0.0).find_effort(0.95), None);
    }
}
