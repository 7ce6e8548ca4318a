//! One search on one snapshot: the index for the covered files, and an exact scan for the rest.

use std::ops::Range;
use std::sync::Arc;

use futures::future;
use vlake_core::{FileId, Neighbor, Result};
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

/// The rows that a search has found, before those of the index are ordered against the uncovered ones.
pub(super) struct Candidates {
    index_answer: Answer,
    /// At most `k`, nearest first.
    uncovered_rows: Vec<Neighbor>,
}

pub(crate) async fn search_view(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &Arc<View>,
    vector: &[f32],
    goal: &Goal,
) -> Result<Answer> {
    let candidates = find_candidates(searcher, context, table, view, vector, goal).await?;
    candidates.select_results(searcher, context, view, vector, goal).await
}

pub(super) async fn find_candidates(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &Arc<View>,
    vector: &[f32],
    goal: &Goal,
) -> Result<Candidates> {
    let snapshot = &view.snapshot;
    validate_vector(snapshot.get_settings(), vector)?;
    if lacks_filter_values(context, table, view, goal).await? {
        let vectors = Arc::new(vec![vector.to_vec()]);
        let scan = admit_and_search_all_files(searcher, context, view, &vectors, goal);
        let neighbors = Box::pin(scan).await?.remove(0);
        let scanned_row_count =
            snapshot.get_row_count().saturating_sub(snapshot.get_uncovered_row_count());
        let index_answer = Answer { neighbors, scanned_row_count, ..Answer::default() };
        return Ok(Candidates { index_answer, uncovered_rows: Vec::new() });
    }
    let search_index = || search_covered_files(searcher, context, table, view, vector, goal);
    let file_ids = snapshot.get_covered_end()..snapshot.get_next_file_id();
    // The index's k-th distance would save such a scan less than its round trip costs.
    if is_short_remote_scan(&searcher.cache, snapshot) {
        let scan =
            find_uncovered_rows(searcher, context, view, file_ids, vector, goal, f64::INFINITY);
        let (index_answer, uncovered_rows) =
            Box::pin(future::try_join(search_index(), scan)).await?;
        return Ok(Candidates { index_answer, uncovered_rows });
    }
    let mut candidates =
        Candidates { index_answer: search_index().await?, uncovered_rows: Vec::new() };
    candidates.scan_files(searcher, context, view, file_ids, vector, goal).await?;
    Ok(candidates)
}

fn get_last_distance(rows: &[Neighbor], k: usize) -> f64 {
    rows.get(k - 1).map_or(f64::INFINITY, |last| last.distance)
}

impl Candidates {
    /// The distance up to which the results depend on the uncovered rows.
    fn compute_max_distance(&self, k: usize) -> f64 {
        let Answer { neighbors, estimates, .. } = &self.index_answer;
        compute_max_uncovered_distance(estimates, get_last_distance(neighbors, k))
    }

    /// Adds the rows of the uncovered files `file_ids`.
    pub async fn scan_files(
        &mut self,
        searcher: &Arc<Searcher>,
        context: &Context<'_>,
        view: &Arc<View>,
        file_ids: Range<FileId>,
        vector: &[f32],
        goal: &Goal,
    ) -> Result<()> {
        let max_distance =
            self.compute_max_distance(goal.k).min(get_last_distance(&self.uncovered_rows, goal.k));
        let scan =
            find_uncovered_rows(searcher, context, view, file_ids, vector, goal, max_distance);
        merge_neighbors(&mut self.uncovered_rows, scan.await?, goal.k);
        Ok(())
    }

    /// The candidates must include those of all uncovered files of `view`.
    pub async fn select_results(
        self,
        searcher: &Arc<Searcher>,
        context: &Context<'_>,
        view: &Arc<View>,
        vector: &[f32],
        goal: &Goal,
    ) -> Result<Answer> {
        let max_distance = self.compute_max_distance(goal.k);
        let Self { index_answer: mut answer, mut uncovered_rows } = self;
        // Only some scans return farther rows, so those must not decide whether the search rescores.
        uncovered_rows.retain(|row| row.distance <= max_distance);
        let (estimates, neighbors) = (std::mem::take(&mut answer.estimates), &mut answer.neighbors);
        merge_neighbors(neighbors, uncovered_rows.clone(), goal.k);
        let mut unresolved_rows = list_unresolved_rows(estimates, neighbors, &uncovered_rows);
        if !unresolved_rows.is_empty() {
            context.stages.start_stage(Stage::Rescoring);
            Box::pin(rescore_neighbors(context, view, vector, &mut unresolved_rows)).await?;
            // The estimates may have displaced uncovered rows, so their scan is repeated.
            let file_ids = view.snapshot.get_covered_end()..view.snapshot.get_next_file_id();
            neighbors.retain(|row| row.file_id < file_ids.start);
            merge_rescored(neighbors, unresolved_rows);
            neighbors.truncate(goal.k);
            context.stages.start_stage(Stage::UncoveredFiles);
            let scan =
                scan_uncovered_files(searcher, context, view, file_ids, vector, goal, neighbors);
            Box::pin(scan).await?;
        }
        Ok(answer)
    }
}
