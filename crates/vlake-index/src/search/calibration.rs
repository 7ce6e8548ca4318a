//! Finds the smallest search effort that keeps the recall promise.

/// The `k` of the recall promise.
pub const PROMISED_K: usize = 10;

/// The promise is 0.95. The rest covers queries that differ from those that were measured.
const TARGET_RECALL: f64 = 0.963;
/// The typical standard deviation of one query's recall.
const RECALL_DEVIATION: f64 = 0.07;
/// Stored rows can be easier than real queries, for example if each has near-duplicates. See
/// journal/search-cost.md for what a lower limit would gain.
const MIN_EFFORT: f32 = 0.6;
const MAX_EFFORT: f32 = 16.0;
/// The search ends when a passing and a failing effort are within this ratio.
const RESOLUTION: f32 = 1.2;
/// If no effort reaches the target, a higher one is not worth a smaller gain in recall than this.
const MIN_RECALL_GAIN: f64 = 0.005;

/// How far the mean `recall` of `query_count` queries lies above the target, after `error_count`
/// standard errors have been added to it.
pub fn compute_recall_margin(recall: f64, query_count: usize, error_count: f64) -> f64 {
    let standard_error = RECALL_DEVIATION / (query_count as f64).sqrt();
    (recall + error_count * standard_error).min(1.0) - TARGET_RECALL
}

/// `while let Some(effort) = calibration.get_trial_effort() { calibration.record_trial(...) }`.
/// `T` is what the caller has measured in a trial.
pub struct Calibration<T> {
    min_effort: f32,
    trial_effort: Option<f32>,
    trials: Vec<Trial<T>>,
}

pub struct Trial<T> {
    pub effort: f32,
    /// Of the worst class of queries. The trial has passed unless this is negative.
    pub recall_margin: f64,
    pub measurement: T,
}

impl<T> Calibration<T> {
    pub fn new(initial_effort: f32) -> Self {
        let trial_effort = Some(initial_effort.clamp(MIN_EFFORT, MAX_EFFORT));
        Self { min_effort: MIN_EFFORT, trial_effort, trials: Vec::new() }
    }

    /// Rules out efforts below the first trial's. Call it before that trial is recorded.
    pub fn keep_initial_effort(&mut self) {
        self.min_effort = self.trial_effort.unwrap_or(MIN_EFFORT);
    }

    pub fn get_trial_effort(&self) -> Option<f32> {
        self.trial_effort
    }

    /// Records the result of the trial effort.
    pub fn record_trial(&mut self, recall_margin: f64, measurement: T) {
        let effort = self.trial_effort.expect("the calibration has not ended");
        self.trials.push(Trial { effort, recall_margin, measurement });
        let list_efforts = |has_passed: bool| {
            let trials = self.trials.iter();
            trials.filter(move |it| (it.recall_margin >= 0.0) == has_passed).map(|it| it.effort)
        };
        let efforts = (list_efforts(false).reduce(f32::max), list_efforts(true).reduce(f32::min));
        self.trial_effort = match efforts {
            (Some(failed), Some(passed)) => {
                (passed > RESOLUTION * failed).then(|| (failed * passed).sqrt())
            }
            (Some(failed), None) => (failed < MAX_EFFORT).then(|| MAX_EFFORT.min(2.0 * failed)),
            (None, Some(passed)) => {
                (passed > self.min_effort).then(|| self.min_effort.max(passed / 2.0))
            }
            (None, None) => None,
        };
    }

    /// The cheapest trial that has passed, or else the cheapest with about the best recall.
    pub fn finish(self) -> Trial<T> {
        let best_margin = self.trials.iter().map(|it| it.recall_margin).fold(f64::MIN, f64::max);
        let min_margin = if best_margin >= 0.0 { 0.0 } else { best_margin - MIN_RECALL_GAIN };
        let trials = self.trials.into_iter().filter(|trial| trial.recall_margin >= min_margin);
        trials.min_by(|left, right| left.effort.total_cmp(&right.effort)).expect("a trial has run")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the effort, and whether it has passed.
    fn calibrate(mut calibration: Calibration<()>, get_margin: fn(f32) -> f64) -> (f32, bool) {
        while let Some(effort) = calibration.get_trial_effort() {
            calibration.record_trial(get_margin(effort), ());
        }
        let trial = calibration.finish();
        (trial.effort, trial.recall_margin >= 0.0)
    }

    #[test]
    fn calibration_converges_from_either_side() {
        for initial_effort in [0.01, 1.0, 100.0] {
            let create_calibration = || Calibration::new(initial_effort);
            let (effort, has_passed) = calibrate(create_calibration(), |it| f64::from(it) - 3.0);
            assert!(has_passed && (3.0..=3.0 * RESOLUTION).contains(&effort), "{effort}");
            assert_eq!(calibrate(create_calibration(), |_| 0.0), (MIN_EFFORT, true));
        }
        let mut calibration = Calibration::new(2.0);
        calibration.keep_initial_effort();
        assert_eq!(calibrate(calibration, |_| 0.0), (2.0, true));
    }

    #[test]
    fn missed_target_is_reported_with_the_effort_from_which_recall_stops_rising() {
        let get_margin = |effort: f32| f64::from(effort.min(4.0)) / 100.0 - 0.2;
        assert_eq!(calibrate(Calibration::new(1.0), get_margin), (4.0, false));
    }
}
