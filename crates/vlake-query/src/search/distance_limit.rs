//! Applies `max_distance`. Only a row whose estimate could lie on the wrong side of it is read from its data file.

use vlake_core::{Neighbor, Result};

use super::data_files::rescore_neighbors;
use super::index_search::Answer;
use crate::admission::Context;
use crate::cache::View;

/// Even the exact distance of an indexed row has been converted to a score and back.
const RELATIVE_ROUNDING_ERROR: f64 = 1e-6;

/// Removes the neighbors of `answer` beyond `max_distance`. The others stay sorted.
///
/// Returns whether the limit also excludes the rows after those neighbors. The removal of an undecided row does not
/// show that: any number of rows with higher estimates can lie within the limit.
pub(super) async fn limit_distance(
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    max_distance: f64,
    answer: &mut Answer,
) -> Result<bool> {
    let max_error = answer.max_distance_error + RELATIVE_ROUNDING_ERROR * max_distance.abs();
    let estimated_end = if answer.is_exact { 0 } else { view.snapshot.get_covered_end() };
    let is_undecided = |row: &mut Neighbor| {
        row.file_id < estimated_end && (row.distance - max_distance).abs() <= max_error
    };
    let mut undecided_rows = Vec::from_iter(answer.neighbors.extract_if(.., is_undecided));
    rescore_neighbors(context, view, vector, &mut undecided_rows).await?;
    answer.neighbors.extend(undecided_rows);
    // A rescored row can exceed its estimate by the error, and a later row can be below its own by as much.
    let margin = if answer.is_exact { 0.0 } else { 2.0 * max_error };
    let has_distant_row = answer.neighbors.iter().any(|it| it.distance > max_distance + margin);
    answer.neighbors.retain(|row| row.distance <= max_distance);
    answer.neighbors.sort_by(Neighbor::compare_distance);
    Ok(has_distant_row)
}
