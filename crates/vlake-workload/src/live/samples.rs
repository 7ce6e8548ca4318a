//! The sampled answers of a run, for a caller that computes their ground truth itself.

use vlake_core::SnapshotId;

use super::Recording;
use super::sender::Sample;
use crate::QueryClass;

pub struct RecallSample {
    pub class: QueryClass,
    pub vector: Vec<f32>,
    pub snapshot: SnapshotId,
    /// Of the results.
    pub ids: Vec<i64>,
}

impl Recording {
    /// The check of the recording then measures no recall.
    pub fn take_samples(&mut self) -> Vec<RecallSample> {
        let convert_sample = |Sample { class, vector, answer, .. }| {
            let ids = answer.results.iter().map(|row| row.id).collect();
            RecallSample { class, vector, snapshot: answer.snapshot, ids }
        };
        self.searches.samples.drain(..).map(convert_sample).collect()
    }
}
