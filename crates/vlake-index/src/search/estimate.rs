//! Finds single rows that their codes cannot order against more precise ones: those with fine codes, and those of
//! uncovered files. [`super::ambiguity`] tolerates the loss from one such row, and sees only the index's top 10.

use vlake_core::Neighbor;

use super::ambiguity::{MAX_GROUP_RECALL_LOSS, ROW_DEVIATION_COUNT, compute_tail_probability};
use super::calibration::PROMISED_K;

/// A row is precise relative to one with this many times its deviation.
const PRECISE_DEVIATION_RATIO: f64 = 8.0;
/// This many precise rows within one deviation of an imprecise one are near-duplicates. Fewer coincide by chance.
const MIN_GROUP_ROW_COUNT: usize = 5;
/// Scales a deviation that rows share, so that `k` of them are rescored up to [`ROW_DEVIATION_COUNT`] deviations.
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
