//! Merges the results of the rounds of one attempt.

use std::cmp::Reverse;

use vlake_vector::{
    find_selection_threshold, get_sort_key, select_greater, sort_by_integer, visit_bits,
};

use crate::search::cell_moments::CellMoments;
use crate::search::ranking::Node;
use crate::search::round::{
    Candidate, CellMask, MIN_REPEATED_ROW_COUNT, RoundResult, Sample, WorkCounts, concatenate,
    select_candidates,
};

/// The rank rule needs this many samples, even for a smaller `k`.
const MIN_SAMPLE_COUNT: usize = 48;

#[derive(Default)]
pub(super) struct Findings {
    k: usize,
    /// The number of `samples` that the rank rule reads.
    pub sample_count: usize,
    /// Best first.
    pub candidates: Vec<Candidate>,
    /// Rows whose bound reaches the last candidate's key. The best `sample_count` are sorted to the front.
    samples: Vec<Sample>,
    /// The keys of the rows with tombstones that reach the last candidate's key.
    pub hidden_keys: Vec<f32>,
    pub scanned_masks: Vec<CellMask>,
    /// For each round, how many of its scanned cells each sampled one stands for, and those.
    pub sampled_cells: Vec<(f32, Vec<Node>)>,
    pub moments: CellMoments,
    pub work: WorkCounts,
}

impl Findings {
    pub fn new(k: usize) -> Self {
        Self { k, sample_count: k.max(MIN_SAMPLE_COUNT), ..Self::default() }
    }

    pub fn add_result(&mut self, result: RoundResult, keeps_equal_codes: bool) {
        self.work += result.work;
        self.moments.merge(result.moments);
        let weight =
            result.work.scanned_cell_count as f32 / result.sampled_cells.len().max(1) as f32;
        self.sampled_cells.push((weight, result.sampled_cells));
        concatenate(&mut self.scanned_masks, result.scanned_masks);
        concatenate(&mut self.hidden_keys, result.hidden_keys);
        concatenate(&mut self.candidates, result.candidates);
        concatenate(&mut self.samples, result.samples);
        let threshold =
            select_candidates(&mut self.candidates, self.k, f32::MIN, keeps_equal_codes);
        self.samples.retain(|sample| sample.bound >= threshold);
        self.hidden_keys.retain(|key| *key >= threshold);
        self.sort_best_samples();
    }

    /// The key of the k-th row, if the rounds have found that many.
    pub fn get_threshold(&self) -> Option<f32> {
        self.candidates.get(self.k - 1).map(|last| last.key)
    }

    /// Up to `max_count` samples, best first. `max_count` is at most `sample_count`.
    pub fn get_best_samples(&self, max_count: usize) -> &[Sample] {
        &self.samples[..max_count.min(self.samples.len())]
    }

    pub fn count_unscanned_cells(&self) -> u64 {
        let WorkCounts { opened_cell_count, scanned_cell_count, repeated_cell_count, .. } =
            self.work;
        opened_cell_count.saturating_sub(scanned_cell_count + repeated_cell_count)
    }

    /// Whether the rounds have left out repeated cells that may hold results. They hold none if the rows from the k-th on
    /// are copies, unless so many rows are deleted that a scanned cell may have no live one.
    pub fn needs_repeated_cells(&self) -> bool {
        let has_copies = || {
            let last_key = self.samples.get(self.sample_count - 1).map(|it| it.key);
            self.k < self.sample_count && last_key.is_some() && last_key == self.get_threshold()
        };
        self.work.repeated_cell_count > 0
            && (!has_copies() || self.hidden_keys.len() + self.k > MIN_REPEATED_ROW_COUNT)
    }

    /// Rows with equal keys are ordered by their other fields, so the order does not depend on who
    /// scanned them. The best cell comes first.
    fn sort_best_samples(&mut self) {
        let describe =
            |&Sample { bound, code_step, is_outlier, cluster_node, cell, .. }: &Sample| {
                let Node { score, radius } = cell.unwrap_or(Node { score: f32::MIN, radius: 0.0 });
                Reverse((
                    [score, radius, bound, code_step].map(get_sort_key),
                    cluster_node,
                    is_outlier,
                ))
            };
        let (keys, mut count): (Vec<_>, _) = (self.samples.iter().map(|it| it.key).collect(), 0);
        let threshold = find_selection_threshold(&keys, f32::NEG_INFINITY, self.sample_count);
        visit_bits(select_greater(&keys, threshold), |index| {
            self.samples.swap(count, index);
            count += 1;
        });
        let samples = &mut self.samples[..count];
        sort_by_integer(samples, |sample| !get_sort_key(sample.key));
        let ties = samples.chunk_by_mut(|left, right| left.key.to_bits() == right.key.to_bits());
        ties.for_each(|samples| samples.sort_unstable_by_key(describe));
    }
}
