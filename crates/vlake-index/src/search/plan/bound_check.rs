//! Checks the width of the scan bound against the rows that a search has found. See journal/scan-bound.md.

use crate::search::bound::MAX_DEVIATION_COUNT;
use crate::search::round::Candidate;

/// The bound's failure probability is about `(1 + hidden rows per k / ratio) ^ -exponent`. The exponent
/// exceeds 1, because a missed row also stays for longer the more rows have been deleted.
const HIDDEN_ROW_RATIO: f32 = 0.7;
const HIDDEN_ROW_EXPONENT: f32 = 1.8;
/// On the calibrated path. It refines about half as many rows, and costs up to 0.007 of the recall.
const CALIBRATED_HIDDEN_ROW_EXPONENT: f32 = 1.2;

/// A valid bound lies below the score of 1 to 3% of the rows. It has failed if it does so for this many
/// of the results, and this share of them.
const MIN_VIOLATION_COUNT: usize = 2;
const MIN_VIOLATION_SHARE: f32 = 0.1;
/// A row that equals its centroid has no margin, and a score that differs from its bound by less than this.
const MIN_VIOLATION: f32 = 1e-30;
/// A failed bound is widened by this factor, until it has [`MAX_DEVIATION_COUNT`].
const WIDENING_FACTOR: f32 = 2.0;
/// A bound that was this many deviations narrower than the deleted rows require is not worth a new search.
const MAX_DEVIATION_SHORTFALL: f32 = 0.7;

/// The least width of the bound if `hidden_ratio` times k deleted rows are nearer than the k-th. When users delete
/// what searches return, each row that the bound has excluded stays behind as one of the nearest.
pub(super) fn compute_hidden_deviation_count(hidden_ratio: f32, is_conservative: bool) -> f32 {
    let exponent =
        if is_conservative { HIDDEN_ROW_EXPONENT } else { CALIBRATED_HIDDEN_ROW_EXPONENT };
    (2.0 * exponent * (hidden_ratio / HIDDEN_ROW_RATIO).ln_1p()).sqrt()
}

/// Returns the width with which the search must start again, if `used_count` deviations were too few for its
/// `results`, or far fewer than the `required_count` of its deleted rows.
pub(super) fn check_bound(
    results: &[Candidate],
    used_count: f32,
    required_count: f32,
) -> Option<f32> {
    let is_too_narrow = required_count > used_count + MAX_DEVIATION_SHORTFALL;
    widen_failed_bound(results, used_count).or(is_too_narrow.then_some(required_count))
}

/// Returns a wider `deviation_count` if the refined scores of `results` refute the bound.
fn widen_failed_bound(results: &[Candidate], deviation_count: f32) -> Option<f32> {
    let violation_count =
        results.iter().filter(|row| row.score as f32 > row.key + MIN_VIOLATION).count();
    let has_failed = violation_count >= MIN_VIOLATION_COUNT
        && violation_count as f32 >= MIN_VIOLATION_SHARE * results.len() as f32;
    (has_failed && deviation_count < MAX_DEVIATION_COUNT)
        .then_some(WIDENING_FACTOR * deviation_count)
}
