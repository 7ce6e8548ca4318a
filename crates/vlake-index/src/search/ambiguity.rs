//! Decides whether the best rows lie too close together for their codes to order them.

use super::parameters::ByNovelty;
use super::query::Query;
use super::round::{Candidate, Sample};
use super::stop_rule::StopRule;

/// A row is rescored up to this many deviations of the codes' errors below the k-th row's true score.
pub(super) const ROW_DEVIATION_COUNT: f32 = 3.0;
/// The same below the k-th row's estimate, if that is the best of as many rows as a search keeps.
pub(super) const CODE_DEVIATION_COUNT: f32 = 12.0;
/// Added for each e-fold of the tied rows. The errors of rows along one line have heavier tails than normal ones.
const TIE_DEVIATION_COUNT: f32 = 2.0;
/// Codes may cost this much recall before a query is rescored. The scores of a novel query are always
/// close together, and most such queries must not wait for the store.
const MAX_CODE_RECALL_LOSS: ByNovelty = ByNovelty(0.022, 0.033);
/// The same for the rows that one search has found. It exceeds the loss from a pair of them, which
/// ordinary tables have too often.
pub(super) const MAX_GROUP_RECALL_LOSS: ByNovelty = ByNovelty(0.055, 0.08);
/// A normal distribution function is near the logistic one of this times its argument.
const LOGISTIC_SLOPE: f32 = 1.7;

/// Whether the codes' errors cost the top `k` too much recall. `samples` and `candidates` are sorted best
/// first. Rows with equal scores are copies, and any of them is a right result.
pub(super) fn is_ambiguous(
    query: &Query<'_>,
    samples: &[Sample],
    candidates: &[Candidate],
    rule: &StopRule<'_>,
    novelty: f32,
) -> bool {
    let k = rule.k;
    let Some((results, others)) = candidates.split_at_checked(k).filter(|it| !it.1.is_empty())
    else {
        return false;
    };
    let (scale, last_score) = (query.distance_scale, results[k - 1].score);
    let tie_limit = query.model.transform.metric.compute_tie_limit(scale.get_distance(last_score));
    let tie_width = (last_score - scale.get_score(tie_limit)) as f32;
    let get_limit =
        |loss: ByNovelty| loss.interpolate(novelty) * k as f32 / rule.get_order_strictness();
    estimate_density_loss(query, &samples[k / 2..], tie_width) > get_limit(MAX_CODE_RECALL_LOSS)
        || estimate_group_loss(results, others, tie_width) > get_limit(MAX_GROUP_RECALL_LOSS)
}

/// Drops the `candidates` beyond the best `k` that no error of the codes could bring among them.
pub(super) fn retain_ambiguous(query: &Query<'_>, candidates: &mut Vec<Candidate>, k: usize) {
    let deviation = candidates[..k].iter().map(|row| row.deviation).fold(0.0, f32::max);
    let threshold = candidates[k - 1].key;
    let is_within = |row: &Candidate, count: f32| {
        let bias = query.compute_code_bias(row.deviation, row.score as f32);
        row.key + bias + count * row.deviation.max(deviation) >= threshold
    };
    // The more rows tie with the k-th, the farther its estimate lies above its true score.
    let tied_count = candidates.iter().filter(|row| is_within(row, ROW_DEVIATION_COUNT)).count();
    let count = ROW_DEVIATION_COUNT + TIE_DEVIATION_COUNT * (tied_count as f32 / k as f32).ln();
    candidates.retain(|row| is_within(row, count));
}

/// The mean number of wrong results of a query whose rows are as dense as `samples`. They start at the
/// middle of the top k, so that a few much nearer rows do not hide that density.
fn estimate_density_loss(query: &Query<'_>, samples: &[Sample], tie_width: f32) -> f32 {
    let [first, .., last] = samples else { return 0.0 };
    let distinct_samples = samples.chunk_by(|left, right| left.key == right.key).skip(1);
    let deviations =
        distinct_samples.map(|it| query.compute_code_deviation(it[0].code_step, last.key));
    let deviation_sum: f32 = deviations.map(|deviation| (deviation - tie_width).max(0.0)).sum();
    // With normal errors, 1 / sqrt(2 pi) of the rows in one deviation cross a threshold each way.
    0.4 * deviation_sum / (first.key - last.key).max(f32::MIN_POSITIVE)
}

/// The expected number of `results` that belong behind a row of `others`. A small
/// group hardly changes the density, but can hold most of the results.
fn estimate_group_loss(results: &[Candidate], others: &[Candidate], tie_width: f32) -> f32 {
    let compute_swap_probability = |result: &Candidate, other: &Candidate| {
        let deviation = result.deviation.hypot(other.deviation);
        compute_tail_probability((result.key - other.key + tie_width) / deviation)
    };
    let count_exits = |result: &Candidate| {
        let other = others.iter().find(|other| other.score != result.score);
        Some(compute_swap_probability(result, other?))
    };
    let count_entries = |other: &Candidate| {
        let result = results.iter().rfind(|result| result.score != other.score);
        Some(compute_swap_probability(result?, other))
    };
    let exit_count: f32 = results.iter().filter_map(count_exits).sum();
    let entry_count: f32 = others.iter().filter_map(count_entries).sum();
    // A swap needs one of each. For a group in random order, this mean is exact.
    2.0 * exit_count * entry_count / (exit_count + entry_count).max(f32::MIN_POSITIVE)
}

/// The probability that an error exceeds `deviation_count` deviations in one direction.
pub(super) fn compute_tail_probability(deviation_count: f32) -> f32 {
    1.0 / (1.0 + (LOGISTIC_SLOPE * deviation_count).exp())
}
