//! Decides which rows need their exact distances from the data files, because their codes cannot order them.
//!
//! | Case | Test |
//! | --- | --- |
//! | Many of the best rows lie close together | [`is_ambiguous`] |
//! | Single rows tie with more precise ones: those with fine codes, or those of uncovered files | [`list_unresolved_rows`] |
//! | Under dot, a long row's score is mostly the error of its code | [`is_imprecise`] |
//! | Norms were clamped, so that only an exact scan finds the results | [`is_out_of_range`] |

use vlake_core::Neighbor;

use super::calibration::PROMISED_K;
use super::plan::ByDistribution;
use super::query::Query;
use super::round::{Candidate, Sample};
use crate::model::MAX_RELIABLE_NORM;

/// A row is rescored up to this many deviations of the codes' errors below the k-th row's true score.
const ROW_DEVIATION_COUNT: f32 = 3.0;
/// The same below the k-th row's estimate, if that is the best of as many rows as a search keeps.
pub(super) const CODE_DEVIATION_COUNT: f32 = 12.0;
/// Added for each e-fold of the tied rows. The errors of rows along one line have heavier tails than normal ones.
const TIE_DEVIATION_COUNT: f32 = 2.0;
/// Codes may cost this much recall before a query is rescored. The scores of an out-of-distribution query are always
/// close together, and most such queries must not wait for the store.
const MAX_CODE_RECALL_LOSS: ByDistribution = ByDistribution(0.022, 0.033);
/// The same for the rows that one search has found. It exceeds the loss from a pair of them, which
/// ordinary tables have too often.
const MAX_GROUP_RECALL_LOSS: ByDistribution = ByDistribution(0.055, 0.08);
/// A normal distribution function is near the logistic one of this times its argument.
const LOGISTIC_SLOPE: f32 = 1.7;

/// A row is precise relative to one with this many times its deviation.
const PRECISE_DEVIATION_RATIO: f64 = 8.0;
/// This many precise rows within one deviation of an imprecise one are near-duplicates. Fewer coincide by chance.
const MIN_GROUP_ROW_COUNT: usize = 5;
/// Scales a deviation that rows share, so that `k` of them are rescored up to [`ROW_DEVIATION_COUNT`] deviations.
/// Without it, they would lose all results to their near-duplicates in 5% of the searches.
const COPY_DEVIATION_FACTOR: f32 = 2.0;

/// A row with a clamped norm scores that norm times its cosine with the query. Up to this k-th score it is a result
/// from a cosine of 0.001, which is about the error of its code.
const MAX_LAST_DOT_SCORE: f64 = MAX_RELIABLE_NORM / 100.0;
/// The score of such a row at a cosine of 0.000001.
const MIN_CLAMPED_DOT_SCORE: f64 = MAX_LAST_DOT_SCORE / 1000.0;
/// Under dot, rows of the typical norm score up to about this.
const MAX_TYPICAL_DOT_SCORE: f64 = 1.0;
/// Only a row that is many times longer than those has an error with this deviation in its score.
const MIN_LONG_ROW_DEVIATION: f32 = 0.05;
/// Such a row's true score may be a typical one if its estimate is within this many deviations of them.
const LONG_ROW_DEVIATION_COUNT: f32 = 6.0;

/// Whether the query or its `k` results are so large that their norms may have been clamped. `candidates` are sorted
/// best first.
pub(super) fn is_out_of_range(query: &Query<'_>, candidates: &[Candidate], k: usize) -> bool {
    if query.is_dot() && !query.model.limitations.clamps_coordinates {
        let last = candidates.iter().take(k.max(PROMISED_K)).next_back();
        return last.is_some_and(|row| row.score.abs() > MAX_LAST_DOT_SCORE);
    }
    let max_score = if query.is_dot() { MAX_RELIABLE_NORM } else { MAX_RELIABLE_NORM.powi(2) };
    query.half_squared_norm.is_some_and(|it| f64::from(it) > max_score)
        || candidates.iter().take(k).any(|row| row.score.abs() > max_score)
}

/// Under dot, whether the norm of `row` may have been clamped, or its score may be mostly the error of its code.
pub(super) fn is_imprecise(row: &Candidate) -> bool {
    let max_error = f64::from(LONG_ROW_DEVIATION_COUNT * row.deviation);
    row.score > MIN_CLAMPED_DOT_SCORE
        || row.deviation > MIN_LONG_ROW_DEVIATION
            && row.score.abs() < MAX_TYPICAL_DOT_SCORE + max_error
}

/// Whether the codes' errors cost the top `k` too much recall. `samples` and `candidates` are sorted best
/// first. Rows with equal scores are copies, and any of them is a right result. The tolerated loss is
/// divided by `strictness`.
pub(super) fn is_ambiguous(
    query: &Query<'_>,
    samples: &[Sample],
    candidates: &[Candidate],
    k: usize,
    out_of_distribution_score: f32,
    strictness: f32,
) -> bool {
    let Some((results, others)) = candidates.split_at_checked(k).filter(|it| !it.1.is_empty())
    else {
        return false;
    };
    let (scale, last_score) = (query.distance_scale, results[k - 1].score);
    let tie_limit = query.model.transform.metric.compute_tie_limit(scale.get_distance(last_score));
    let tie_width = (last_score - scale.get_score(tie_limit)) as f32;
    let get_limit =
        |loss: ByDistribution| loss.interpolate(out_of_distribution_score) * k as f32 / strictness;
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

/// The distance below which a row is among the best `k` whatever the errors of the codes. `estimates` are sorted best first.
pub(super) fn compute_certain_distance(estimates: &[Estimate], k: usize) -> f64 {
    let deviation = estimates.iter().map(|it| it.deviation).fold(0.0, f64::max);
    let other_distances = estimates.iter().skip(k).map(|it| it.neighbor.distance - it.bias);
    other_distances.fold(f64::INFINITY, f64::min) - f64::from(ROW_DEVIATION_COUNT) * deviation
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
fn compute_tail_probability(deviation_count: f32) -> f32 {
    1.0 / (1.0 + (LOGISTIC_SLOPE * deviation_count).exp())
}

/// A candidate of a search, with the error of `neighbor.distance`.
pub struct Estimate {
    pub(super) neighbor: Neighbor,
    /// The mean by which the distance is too high.
    pub(super) bias: f64,
    pub(super) deviation: f64,
}

impl Estimate {
    pub fn get_neighbor(&self) -> &Neighbor {
        &self.neighbor
    }

    /// Bounds the error of the distance, with the margin that a search keeps below its k-th row.
    pub fn compute_max_error(&self) -> f64 {
        self.bias + f64::from(CODE_DEVIATION_COUNT) * self.deviation
    }

    fn get_min_distance(&self) -> f64 {
        self.neighbor.distance - self.bias - f64::from(ROW_DEVIATION_COUNT) * self.deviation
    }

    fn get_max_distance(&self) -> f64 {
        self.neighbor.distance + f64::from(ROW_DEVIATION_COUNT) * self.deviation
    }
}

fn list_copy_groups(estimates: &[Estimate]) -> impl Iterator<Item = &[Estimate]> {
    let groups =
        estimates.chunk_by(|left, right| left.neighbor.distance == right.neighbor.distance);
    groups.filter(|rows| rows.len() > 1)
}

/// The distance up to which [`list_unresolved_rows`] needs the uncovered rows. It exceeds `last_distance`, that
/// of the index's k-th result, if several results can be farther. The loss from one row causes no rescoring.
pub fn compute_max_uncovered_distance(estimates: &[Estimate], last_distance: f64) -> f64 {
    let max_distances = (estimates.iter())
        .filter(|it| it.neighbor.distance <= last_distance)
        .map(Estimate::get_max_distance)
        .filter(|distance| *distance > last_distance);
    match max_distances.clone().nth(1) {
        Some(_) => max_distances.fold(last_distance, f64::max),
        None => last_distance,
    }
}

/// The expected number of `results` that are swapped with `uncovered_rows` if the sorted `estimates` share one
/// error. Copies and near-duplicates do, so they enter or leave the results together.
fn estimate_shared_error_loss(
    estimates: &[Estimate],
    results: &[Neighbor],
    uncovered_rows: &[Neighbor],
) -> f32 {
    let is_result = |row: &Neighbor| row.compare_distance(&results[results.len() - 1]).is_le();
    let (included, excluded) = uncovered_rows.split_at(uncovered_rows.partition_point(is_result));
    let entries = estimates.iter().filter(|it| !is_result(&it.neighbor)).zip(included.iter().rev());
    let exits = estimates.iter().rev().filter(|it| is_result(&it.neighbor)).zip(excluded);
    (entries.chain(exits))
        .filter(|(estimate, _)| estimate.deviation > 0.0)
        .map(|(it, row)| (row.distance - it.neighbor.distance).abs() / it.deviation)
        .map(|deviation_count| {
            compute_tail_probability(deviation_count as f32 / COPY_DEVIATION_FACTOR)
        })
        .sum()
}

/// Returns the rows of `estimates` whose exact distances decide which rows belong in `results`, or none if the
/// codes suffice. `results` are the nearest rows, in order, including those of the sorted `uncovered_rows`.
pub fn list_unresolved_rows(
    estimates: Vec<Estimate>,
    results: &[Neighbor],
    uncovered_rows: &[Neighbor],
) -> Vec<Neighbor> {
    let Some(last) = results.last() else { return Vec::new() };
    let last_distance = last.distance;
    let exact_distances = uncovered_rows
        .iter()
        .take_while(|it| it.compare_distance(last).is_le())
        .map(|it| it.distance);
    // The number of unrelated rows within one deviation of the k-th grows with k.
    let min_group_row_count = MIN_GROUP_ROW_COUNT.max(results.len() / 2);
    let has_precise_group = |deviation: f64| {
        let precise_rows =
            estimates.iter().filter(|it| PRECISE_DEVIATION_RATIO * it.deviation < deviation);
        let distances = precise_rows.map(|it| it.neighbor.distance).chain(exact_distances.clone());
        // Copies count once.
        let mut previous = f64::NAN;
        distances
            .filter(|distance| (distance - last_distance).abs() < deviation)
            .filter(|&distance| std::mem::replace(&mut previous, distance) != distance)
            .count()
            >= min_group_row_count
    };
    let tied_rows = (estimates.iter())
        .filter(|it| (it.get_min_distance()..it.get_max_distance()).contains(&last_distance));
    let is_excluded_by_bias = |it: &Estimate| {
        // A copy of the k-th result is excluded wrongly only if an uncovered result can be farther.
        let is_displaced_copy = || {
            it.neighbor.compare_distance(last).is_gt()
                && exact_distances.clone().any(|distance| distance > it.get_min_distance())
        };
        it.bias > it.deviation && (it.neighbor.distance > last_distance || is_displaced_copy())
    };
    let max_loss = MAX_GROUP_RECALL_LOSS.0 * results.len().max(PROMISED_K) as f32;
    // Estimates do not show which rows are near-duplicates, so all of them count as one further group.
    let exceeds_max_loss = (list_copy_groups(&estimates).chain([&estimates[..]]))
        .any(|group| estimate_shared_error_loss(group, results, uncovered_rows) > max_loss);
    if !tied_rows.clone().any(is_excluded_by_bias)
        && !exceeds_max_loss
        && !has_precise_group(tied_rows.map(|it| it.deviation).fold(0.0, f64::max))
    {
        return Vec::new();
    }
    let mut max_distances =
        Vec::from_iter(estimates.iter().map(Estimate::get_max_distance).chain(exact_distances));
    max_distances.sort_by(f64::total_cmp);
    let limit =
        max_distances.get(results.len() - 1).map_or(f64::INFINITY, |it| it.max(last_distance));
    estimates
        .into_iter()
        .filter(|it| it.get_min_distance() <= limit)
        .map(|it| it.neighbor)
        .collect()
}
