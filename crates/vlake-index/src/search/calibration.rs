//! Finds the smallest search effort that keeps the recall promise.

use vlake_core::Neighbor;

/// The `k` of the recall promise.
pub const PROMISED_K: usize = 10;

/// A search with this effort stands in for brute force.
pub const REFERENCE_EFFORT: f32 = 16.0;

/// The promise is 0.95. The rest covers the sampling error and what the reference search misses.
const TARGET_RECALL: f64 = 0.967;
/// Stored rows can be easier than real queries, for example if each has near-duplicates. See
/// journal/search-cost.md for what a lower limit would gain.
const MIN_EFFORT: f32 = 0.6;
const MAX_EFFORT: f32 = REFERENCE_EFFORT / 2.0;
/// The search ends when a passing and a failing effort are within this ratio.
const RESOLUTION: f32 = 1.2;

/// `while let Some(effort) = calibration.get_trial_effort() { calibration.record(its recall) }`.
pub struct Calibration {
    trial_effort: Option<f32>,
    max_failed_effort: Option<f32>,
    min_passed_effort: Option<f32>,
}

impl Calibration {
    pub fn new(initial_effort: f32) -> Self {
        let trial_effort = Some(initial_effort.clamp(MIN_EFFORT, MAX_EFFORT));
        Self { trial_effort, max_failed_effort: None, min_passed_effort: None }
    }

    pub fn get_trial_effort(&self) -> Option<f32> {
        self.trial_effort
    }

    /// Records the mean recall at the trial effort.
    pub fn record(&mut self, recall: f64) {
        if recall >= TARGET_RECALL {
            self.min_passed_effort = self.trial_effort;
        } else {
            self.max_failed_effort = self.trial_effort;
        }
        self.trial_effort = match (self.max_failed_effort, self.min_passed_effort) {
            (Some(failed), Some(passed)) => {
                (passed > RESOLUTION * failed).then(|| (failed * passed).sqrt())
            }
            (Some(failed), None) => (failed < MAX_EFFORT).then(|| MAX_EFFORT.min(2.0 * failed)),
            (None, Some(passed)) => (passed > MIN_EFFORT).then(|| MIN_EFFORT.max(passed / 2.0)),
            (None, None) => None,
        };
    }

    pub fn finish(self) -> f32 {
        self.min_passed_effort.unwrap_or(MAX_EFFORT)
    }
}

/// The share of `expected`, which is sorted nearest first, that `actual` matches with rows as near.
pub fn compute_recall(actual: &[Neighbor], expected: &[Neighbor]) -> f64 {
    let Some(last) = expected.last() else { return 1.0 };
    let match_count = actual.iter().filter(|neighbor| neighbor.distance <= last.distance).count();
    match_count.min(expected.len()) as f64 / expected.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calibrate(initial_effort: f32, required_effort: f32) -> f32 {
        let mut calibration = Calibration::new(initial_effort);
        while let Some(effort) = calibration.get_trial_effort() {
            calibration.record(if effort >= required_effort { 0.99 } else { 0.9 });
        }
        calibration.finish()
    }

    #[test]
    fn calibration_converges_from_either_side() {
        for initial_effort in [0.01, 1.0, 100.0] {
            assert!((3.0..=3.0 * RESOLUTION).contains(&calibrate(initial_effort, 3.0)));
            assert_eq!(calibrate(initial_effort, 0.0), MIN_EFFORT);
            assert_eq!(calibrate(initial_effort, 1000.0), MAX_EFFORT);
        }
    }
}
