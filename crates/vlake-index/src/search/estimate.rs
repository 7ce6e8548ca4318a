//! Finds single rows that their codes cannot order against more precise ones: those with fine codes, and those of
//! uncovered files. [`super::ambiguity`] tolerates the loss from one such row, and sees only the index's top 10.

use vlake_core::Neighbor;

use super::ambiguity::{MAX_GROUP_RECALL_LOSS, ROW_DEVIATION_COUNT, compute_tail_probability};
use super::calibration::PROMISED_K;

/// A row is precise relative to one with this many times its deviation.
const PRECISE_DEVIATION_RATIO: f64 = 8.0;
/// This many precise rows within one deviation of an imprecise one are near-duplicates. Fewer coincide by chance.
const MIN_GROUP_ROW_COUNT: usize = 5;
/// Scales the deviation of copies, so that `k` of them are rescored up to [`ROW_DEVIATION_COUNT`] deviations.
/// Without it, they would lose all results to their near-duplicates in 5% of the searches.
const COPY_DEVIATION_FACTOR: f32 = 2.0;

/// A candidate of a search, with the error of `neighbor.distance`.
pub struct Estimate {
    pub(super) neighbor: Neighbor,
    /// The mean by which the distance is too high.
    pub(super) bias: f64,
    pub(super) deviation: f64,
}

impl Estimate {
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
/// of the index's k-th result, if copies among the results can be farther.
pub fn compute_max_uncovered_distance(estimates: &[Estimate], last_distance: f64) -> f64 {
    list_copy_groups(estimates)
        .filter(|copies| copies[0].neighbor.distance <= last_distance)
        .map(|copies| copies[0].get_max_distance())
        .fold(last_distance, f64::max)
}

/// The expected number of `results` that the error of `copies` swaps with `uncovered_rows`. Copies share one
/// error, so they enter or leave the results together.
fn estimate_copy_loss(
    copies: &[Estimate],
    results: &[Neighbor],
    uncovered_rows: &[Neighbor],
) -> f32 {
    let (estimate, last) = (&copies[0], &results[results.len() - 1]);
    let is_result = |row: &Neighbor| row.compare_distance(last).is_le();
    let result_count = copies.iter().filter(|it| is_result(&it.neighbor)).count();
    let (included, excluded) = uncovered_rows.split_at(uncovered_rows.partition_point(is_result));
    (included.iter().rev().take(copies.len() - result_count))
        .chain(excluded.iter().take(result_count))
        .map(|row| (row.distance - estimate.neighbor.distance).abs() / estimate.deviation)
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
    let is_excluded_by_bias =
        |it: &Estimate| it.neighbor.distance > last_distance && it.bias > it.deviation;
    let max_loss = MAX_GROUP_RECALL_LOSS.0 * results.len().max(PROMISED_K) as f32;
    if !tied_rows.clone().any(is_excluded_by_bias)
        && !list_copy_groups(&estimates)
            .any(|copies| estimate_copy_loss(copies, results, uncovered_rows) > max_loss)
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
