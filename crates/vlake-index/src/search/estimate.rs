//! Finds single rows that their codes cannot order against more precise ones: those with fine codes, and those of
//! uncovered files. [`super::ambiguity`] tolerates the loss from one such row, and sees only the index's top 10.

use vlake_core::{FileId, Neighbor};

use super::ambiguity::ROW_DEVIATION_COUNT;

/// A row is precise relative to one with this many times its deviation.
const PRECISE_DEVIATION_RATIO: f64 = 8.0;
/// This many precise rows within one deviation of an imprecise one are near-duplicates. Fewer coincide by chance.
const MIN_GROUP_ROW_COUNT: usize = 5;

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

/// Returns the rows of `estimates` whose exact distances decide which rows belong in `results`, or none if the
/// codes suffice. `results` are the nearest rows, in order, including those of the files from `covered_end`.
pub fn list_unresolved_rows(
    estimates: Vec<Estimate>,
    results: &[Neighbor],
    covered_end: FileId,
) -> Vec<Neighbor> {
    let Some(&Neighbor { distance: last_distance, .. }) = results.last() else { return Vec::new() };
    let exact_distances =
        results.iter().filter(|it| it.file_id >= covered_end).map(|it| it.distance);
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
    if !tied_rows.clone().any(is_excluded_by_bias)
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
