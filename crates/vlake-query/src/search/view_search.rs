//! One search on one snapshot: the index for the covered files, and an exact scan for the rest.

use std::sync::Arc;

use futures::future;
use vlake_core::Result;
use vlake_index::{compute_max_uncovered_distance, list_unresolved_rows};
use vlake_table::{merge_neighbors, validate_vector};

use super::Searcher;
use super::brute_force::{admit_and_search_all_files, lacks_filter_values};
use super::covered_search::{merge_rescored, search_covered_files};
use super::criteria::Goal;
use super::data_files::rescore_neighbors;
use super::index_search::Answer;
use super::uncovered_scan::{find_uncovered_rows, scan_uncovered_files};
use crate::admission::{Context, Stage};
use crate::cache::uncovered_files::is_short_remote_scan;
use crate::cache::{TableState, View};

pub(crate) async fn search_view(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &Arc<View>,
    vector: &[f32],
    goal: &Goal,
) -> Result<Answer> {
    let (snapshot, k) = (&view.snapshot, goal.k);
    validate_vector(snapshot.get_settings(), vector)?;
    if lacks_filter_values(context, table, view, goal).await? {
        let vectors = Arc::new(vec![vector.to_vec()]);
        let scan = admit_and_search_all_files(searcher, context, view, &vectors, goal);
        let neighbors = Box::pin(scan).await?.remove(0);
        let scanned_row_count =
            snapshot.get_row_count().saturating_sub(snapshot.get_uncovered_row_count());
        return Ok(Answer { neighbors, scanned_row_count, ..Answer::default() });
    }
    let search_index = || search_covered_files(searcher, context, table, view, vector, goal);
    let file_ids = snapshot.get_covered_end()..snapshot.get_next_file_id();
    let scan_files = |max_distance| {
        find_uncovered_rows(searcher, context, view, file_ids.clone(), vector, goal, max_distance)
    };
    // The index's k-th distance would save such a scan less than its round trip costs.
    let (mut answer, uncovered_rows) = if is_short_remote_scan(&searcher.cache, snapshot) {
        Box::pin(future::try_join(search_index(), scan_files(f64::INFINITY))).await?
    } else {
        let answer = search_index().await?;
        let last_distance = answer.neighbors.get(k - 1).map_or(f64::INFINITY, |last| last.distance);
        let max_distance = compute_max_uncovered_distance(&answer.estimates, last_distance);
        (answer, scan_files(max_distance).await?)
    };
    let (estimates, neighbors) = (std::mem::take(&mut answer.estimates), &mut answer.neighbors);
    merge_neighbors(neighbors, uncovered_rows.clone(), k);
    let mut unresolved_rows = list_unresolved_rows(estimates, neighbors, &uncovered_rows);
    if !unresolved_rows.is_empty() {
        context.stages.start_stage(Stage::Rescoring);
        Box::pin(rescore_neighbors(context, view, vector, &mut unresolved_rows)).await?;
        // The estimates may have displaced uncovered rows, so their scan is repeated.
        neighbors.retain(|row| row.file_id < file_ids.start);
        merge_rescored(neighbors, unresolved_rows);
        neighbors.truncate(k);
        context.stages.start_stage(Stage::UncoveredFiles);
        Box::pin(scan_uncovered_files(searcher, context, view, file_ids, vector, goal, neighbors))
            .await?;
    }
    Ok(answer)
}
