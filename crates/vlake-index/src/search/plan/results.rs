//! What a complete search returns: its rows, their errors, and its work.

use vlake_core::Neighbor;

use super::{Attempt, Search};
use crate::search::query::Query;
use crate::search::rescore::{self, Estimate};
use crate::search::round::{Candidate, WorkCounts};

impl Search<'_> {
    pub fn get_probed_cluster_count(&self) -> usize {
        self.attempt.routes.get_clusters().get_visited_nodes().len()
    }

    /// The centroids that were scored from their 8-bit form, and from their scan code.
    pub fn count_centroids(&self) -> [usize; 2] {
        self.attempt.routes.count_centroids()
    }

    pub fn get_work(&self) -> WorkCounts {
        let mut work = self.attempt.findings.work;
        work += self.discarded_work;
        work
    }

    /// Whether the query or the results are so large that their norms may have been clamped. The estimates then
    /// do not tell which rows are the nearest, and only an exact scan finds them.
    pub fn is_out_of_range(&self, query: &Query<'_>) -> bool {
        rescore::is_out_of_range(query, &self.attempt.findings.candidates, self.k)
    }

    /// Under dot, the long candidates whose distances must come from the data files. They need not be among the results.
    pub fn list_imprecise_rows(&self, query: &Query<'_>) -> Vec<Neighbor> {
        let candidates = self.attempt.findings.candidates.iter();
        let rows = candidates.filter(|row| query.is_dot() && rescore::is_imprecise(row));
        rows.map(|row| self.create_neighbor(row.clone())).collect()
    }

    /// All candidates, best first, for [`rescore::list_unresolved_rows`].
    pub fn list_estimates(&self, query: &Query<'_>) -> Vec<Estimate> {
        let convert_error =
            |error: f32| self.attempt.distance_scale.convert_score_difference(error);
        let create_estimate = |row: &Candidate| Estimate {
            neighbor: self.create_neighbor(row.clone()),
            bias: convert_error(query.compute_code_bias(row.deviation, row.score as f32)),
            deviation: convert_error(row.deviation),
        };
        self.attempt.findings.candidates.iter().map(create_estimate).collect()
    }

    /// If [`Self::finish`] returns more than `k` rows, those below this distance are results without a rescoring.
    /// `estimates` are those of [`Self::list_estimates`].
    ///
    /// Only a calibrated search among deleted rows has such rows. Its results are dense without being near-duplicates, and
    /// a `k` below the calibrated one needs their order.
    pub fn compute_certain_distance(&self, query: &Query<'_>, estimates: &[Estimate]) -> f64 {
        let is_among_hidden_rows =
            self.count_hidden_rows() >= self.k && self.k == self.attempt.rule.k;
        match is_among_hidden_rows && self.get_membership().is_some() && !query.is_dot() {
            true => rescore::compute_certain_distance(estimates, self.k),
            false => f64::NEG_INFINITY,
        }
    }

    /// The nearest `k` live rows, or all if the index has fewer, with estimated distances.
    ///
    /// Around a deleted region the best rows lie too close together for their codes to order them.
    /// The result then has more than `k` rows, which must be rescored from the data files.
    pub fn finish(mut self, query: &mut Query<'_>) -> Vec<Neighbor> {
        query.set_scale(self.attempt.query_scale);
        let mut candidates = std::mem::take(&mut self.attempt.findings.candidates);
        let Attempt { rule, findings, .. } = &self.attempt;
        let samples = findings.get_best_samples(findings.sample_count);
        // Deleted neighbors make any query look out of distribution.
        let score = if self.count_hidden_rows() < rule.k {
            rule.rows.out_of_distribution_score
        } else {
            0.0
        };
        let strictness = rule.compute_order_strictness();
        let is_ambiguous =
            rescore::is_ambiguous(query, samples, &candidates, rule.k, score, strictness);
        if is_ambiguous {
            rescore::retain_ambiguous(query, &mut candidates, rule.k);
        }
        let mut neighbors =
            Vec::from_iter(candidates.into_iter().map(|row| self.create_neighbor(row)));
        neighbors.sort_by(Neighbor::compare_distance);
        neighbors.truncate(if is_ambiguous { usize::MAX } else { self.k });
        neighbors
    }

    fn create_neighbor(&self, candidate: Candidate) -> Neighbor {
        let Candidate { score, id, file_id, row, attributes, .. } = candidate;
        let distance = self.attempt.distance_scale.get_distance(score);
        Neighbor { attributes, id, file_id, row, distance }
    }
}
