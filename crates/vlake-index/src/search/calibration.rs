//! Finds the smallest search effort that keeps the recall promise.

/// The `k` of the recall promise.
pub const PROMISED_K: usize = 10;

pub const PROMISED_RECALL: f64 = 0.95;
/// The difference from the promise covers the sampling error, and queries unlike the measured ones.
pub const TARGET_RECALL: f64 = 0.965;
/// Stored rows often pass with less, but say nothing about the classes of queries that no calibration has seen.
pub const MIN_EFFORT: f32 = 1.0;
const MAX_EFFORT: f32 = 16.0;
/// The search ends when a passing and a failing effort are within this ratio.
const RESOLUTION: f32 = 1.12;
/// Until there are both, each trial changes the effort by at least this to the power of its number,
/// and by at most `MAX_STEP`.
const MIN_STEP: f32 = 1.11;
const MAX_STEP: f32 = 2.0;
/// If no effort reaches the target, a higher one is not worth a smaller gain in recall than this.
const MIN_RECALL_GAIN: f64 = 0.005;
/// A class's standard error is the square root of the miss rate times the overlap. This power of the overlap, as
/// an effort, keeps that about constant.
const OVERLAP_EXPONENT: f64 = 2.0 / 3.0;

/// See [`Calibration::allow_for_overlap`].
pub fn compute_min_effort(overlap: f64) -> f32 {
    MAX_EFFORT * overlap.powf(OVERLAP_EXPONENT) as f32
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
    /// Of the worst class of queries.
    pub recall: f64,
    pub measurement: T,
}

impl<T> Trial<T> {
    pub fn meets_target(&self) -> bool {
        self.recall >= TARGET_RECALL
    }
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

    /// Rules out efforts that are too low for queries of which any two have the share `overlap` of their
    /// neighbors in common. Call it before the first trial.
    ///
    /// If a few rows answer all queries, as under dot with a large offset, each missed row costs a class of
    /// queries much of its recall. A sample cannot show that this is rare enough, however large it is.
    pub fn allow_for_overlap(&mut self, overlap: f64) {
        self.min_effort = self.min_effort.max(compute_min_effort(overlap));
        self.trial_effort = self.trial_effort.map(|effort| effort.max(self.min_effort));
    }

    pub fn get_trial_effort(&self) -> Option<f32> {
        self.trial_effort
    }

    /// Records the result of the trial effort.
    pub fn record_trial(&mut self, recall: f64, measurement: T) {
        let effort = self.trial_effort.expect("the calibration has not ended");
        self.trials.push(Trial { effort, recall, measurement });
        let list_efforts = |has_passed: bool| {
            self.trials.iter().filter(move |it| it.meets_target() == has_passed).map(|it| it.effort)
        };
        // The share of missed rows is about inversely proportional to the effort.
        let miss_ratio = ((1.0 - recall) / (1.0 - TARGET_RECALL)) as f32;
        let min_step = MIN_STEP.powi(self.trials.len() as i32);
        let step = miss_ratio.max(miss_ratio.recip()).max(min_step).min(MAX_STEP);
        let efforts = (list_efforts(false).reduce(f32::max), list_efforts(true).reduce(f32::min));
        self.trial_effort = match efforts {
            (Some(failed), Some(passed)) => {
                (passed > RESOLUTION * failed).then(|| (failed * passed).sqrt())
            }
            (Some(failed), None) => (failed < MAX_EFFORT).then(|| MAX_EFFORT.min(step * failed)),
            (None, Some(passed)) => {
                (passed > self.min_effort).then(|| self.min_effort.max(passed / step))
            }
            (None, None) => None,
        };
    }

    /// The cheapest trial that has passed, or else the cheapest with about the best recall.
    pub fn finish(self) -> Trial<T> {
        let best_recall = self.trials.iter().map(|trial| trial.recall).fold(0.0, f64::max);
        let min_recall = if best_recall >= TARGET_RECALL {
            TARGET_RECALL
        } else {
            best_recall - MIN_RECALL_GAIN
        };
        let trials = self.trials.into_iter().filter(|trial| trial.recall >= min_recall);
        trials.min_by(|left, right| left.effort.total_cmp(&right.effort)).expect("a trial has run")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the effort, whether it has passed, and the number of trials.
    fn calibrate(
        mut calibration: Calibration<()>,
        get_recall: fn(f64) -> f64,
    ) -> (f32, bool, usize) {
        while let Some(effort) = calibration.get_trial_effort() {
            calibration.record_trial(get_recall(effort.into()), ());
        }
        let (trial_count, trial) = (calibration.trials.len(), calibration.finish());
        (trial.effort, trial.meets_target(), trial_count)
    }

    #[test]
    fn calibration_converges_from_either_side_and_fast_from_nearby() {
        let get_recall = |effort| 1.0 - (1.0 - TARGET_RECALL) * 3.0 / effort;
        for (initial_effort, max_trial_count) in [(0.01, 8), (2.8, 2), (3.2, 2), (100.0, 8)] {
            let (effort, has_passed, trial_count) =
                calibrate(Calibration::new(initial_effort), get_recall);
            assert!(has_passed && (2.999..=3.0 * RESOLUTION).contains(&effort), "{effort}");
            assert!(trial_count <= max_trial_count, "{initial_effort}: {trial_count}");
            assert_eq!(calibrate(Calibration::new(initial_effort), |_| 1.0).0, MIN_EFFORT);
        }
        let mut calibration = Calibration::new(2.0);
        calibration.keep_initial_effort();
        assert_eq!(calibrate(calibration, |_| 1.0), (2.0, true, 1));
    }

    #[test]
    fn missed_target_is_reported_with_the_effort_from_which_recall_stops_rising() {
        let get_recall = |effort: f64| 0.8 + effort.min(4.0) / 100.0;
        assert_eq!(calibrate(Calibration::new(1.0), get_recall), (4.0, false, 5));
    }
}
