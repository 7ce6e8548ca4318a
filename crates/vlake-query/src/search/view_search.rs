//! One search on one snapshot: the index for the covered files, and an exact scan for the rest.

use std::ops::Range;
use std::sync::Arc;

use futures::future;
use vlake_core::{FileId, Neighbor, Result};
use vlake_index::{Estimate, compute_max_uncovered_distance, list_unresolved_rows};
use vlake_table::{merge_neighbors, validate_vector};

use super::Searcher;
use super::brute_force::{admit_and_search_all_files, lacks_filter_values};
use super::covered_search::search_covered_files;
use super::criteria::SearchSpec;
use super::index_search::Answer;
use super::rescore::rescore_unresolved;
use super::uncovered_scan::{find_uncovered_rows, scan_uncovered_files};
use crate::admission::Context;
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
    spec: &SearchSpec,
) -> Result<Answer> {
    let candidates = find_candidates(searcher, context, table, view, vector, spec).await?;
    candidates.select_results(searcher, context, (view, view), vector, spec).await
}

pub(super) async fn find_candidates(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &Arc<View>,
    vector: &[f32],
    spec: &SearchSpec,
) -> Result<Candidates> {
    let snapshot = &view.snapshot;
    validate_vector(snapshot.get_settings(), vector)?;
    if lacks_filter_values(context, table, view, spec).await? {
        let vectors = Arc::new(vec![vector.to_vec()]);
        let scan = admit_and_search_all_files(searcher, context, view, &vectors, spec);
        let neighbors = Box::pin(scan).await?.remove(0);
        let scanned_row_count =
            snapshot.get_row_count().saturating_sub(snapshot.get_uncovered_row_count());
        let index_answer =
            Answer { neighbors, scanned_row_count, is_exact: true, ..Answer::default() };
        return Ok(Candidates { index_answer, uncovered_rows: Vec::new() });
    }
    let search_index = || search_covered_files(searcher, context, table, view, vector, spec);
    let file_ids = snapshot.get_covered_end()..snapshot.get_next_file_id();
    // The index's k-th distance would save such a scan less than its round trip costs.
    if is_short_remote_scan(&searcher.cache, snapshot) {
        let scan =
            find_uncovered_rows(searcher, context, view, file_ids, vector, spec, f64::INFINITY);
        let (index_answer, uncovered_rows) =
            Box::pin(future::try_join(search_index(), scan)).await?;
        return Ok(Candidates { index_answer, uncovered_rows });
    }
    let mut candidates =
        Candidates { index_answer: search_index().await?, uncovered_rows: Vec::new() };
    candidates.scan_files(searcher, context, view, file_ids, vector, spec).await?;
    Ok(candidates)
}

fn get_last_distance(rows: &[Neighbor], k: usize) -> f64 {
    rows.get(k - 1).map_or(f64::INFINITY, |last| last.distance)
}

impl Candidates {
    /// The results are usually among these.
    pub fn iterate_rows(&self) -> impl Iterator<Item = &Neighbor> {
        self.index_answer.neighbors.iter().chain(&self.uncovered_rows)
    }

    /// The distance up to which the results depend on the uncovered rows.
    fn compute_max_distance(&self, k: usize) -> f64 {
        let Answer { neighbors, estimates, .. } = &self.index_answer;
        compute_max_uncovered_distance(estimates, get_last_distance(neighbors, k))
    }

    /// Adds the rows of the uncovered files `file_ids`.
    async fn scan_files(
        &mut self,
        searcher: &Arc<Searcher>,
        context: &Context<'_>,
        view: &Arc<View>,
        file_ids: Range<FileId>,
        vector: &[f32],
        spec: &SearchSpec,
    ) -> Result<()> {
        let max_distance =
            self.compute_max_distance(spec.k).min(get_last_distance(&self.uncovered_rows, spec.k));
        let scan =
            find_uncovered_rows(searcher, context, view, file_ids, vector, spec, max_distance);
        merge_neighbors(&mut self.uncovered_rows, scan.await?, spec.k);
        Ok(())
    }

    /// The candidates are those of `view`. The results also have the rows of the files that `newer_view` has added, which
    /// must be uncovered in it.
    pub async fn select_results(
        mut self,
        searcher: &Arc<Searcher>,
        context: &Context<'_>,
        (view, newer_view): (&Arc<View>, &Arc<View>),
        vector: &[f32],
        spec: &SearchSpec,
    ) -> Result<Answer> {
        let new_files = view.snapshot.get_next_file_id()..newer_view.snapshot.get_next_file_id();
        self.scan_files(searcher, context, newer_view, new_files.clone(), vector, spec).await?;
        let max_distance = self.compute_max_distance(spec.k);
        let Self { index_answer: mut answer, mut uncovered_rows } = self;
        // Only some scans return farther rows, so those must not decide whether the search rescores.
        uncovered_rows.retain(|row| row.distance <= max_distance);
        answer.max_distance_error =
            answer.estimates.iter().map(Estimate::compute_max_error).fold(0.0, f64::max);
        let (estimates, neighbors) = (std::mem::take(&mut answer.estimates), &mut answer.neighbors);
        merge_neighbors(neighbors, uncovered_rows.clone(), spec.k);
        // Uncovered rows can push the results that were certain in the index to the end, where their codes cannot order them.
        let unresolved_rows = match answer.is_ambiguous && !uncovered_rows.is_empty() {
            true => Vec::from_iter(estimates.iter().map(|it| it.get_neighbor().clone())),
            false => list_unresolved_rows(estimates, neighbors, &uncovered_rows),
        };
        if !unresolved_rows.is_empty() {
            Box::pin(rescore_unresolved(
                searcher,
                context,
                view,
                vector,
                spec,
                neighbors,
                unresolved_rows,
            ))
            .await?;
            // The rescoring has replaced the uncovered rows by those of `view`.
            let scan = scan_uncovered_files(
                searcher, context, newer_view, new_files, vector, spec, neighbors,
            );
            Box::pin(scan).await?;
        }
        Ok(answer)
    }
}
