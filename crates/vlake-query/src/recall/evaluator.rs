//! Searches one index for test queries, at background priority, and computes their recall.

use std::sync::Arc;
use std::time::Duration;

use vlake_catalog::QueryClass;
use vlake_core::{Neighbor, Result};
use vlake_filter::ID_ATTRIBUTE;
use vlake_index::{PROMISED_K, PROMISED_RECALL, RowOptions, StopParameters};
use vlake_table::TestQuery;

use crate::admission::Context;
use crate::cache::{IndexView, TableState, View};
use crate::search::{
    Answer, IndexPlan, PathChoice, Searcher, load_calibrated_path, rescore_neighbors, search_index,
    select_effort,
};

/// Fewer queries than this say too little about the recall of their class.
pub(super) const MIN_CLASS_SIZE: usize = 16;

/// A reference search has this multiple of the generation's effort, or of 1 if that is larger.
const REFERENCE_EFFORT_FACTOR: f32 = 16.0;
/// On an index with more rows, that would refine most of them. A *wide reference* leaves out the conservative checks, and
/// has this effort and its usual bound.
const MAX_EXHAUSTIVE_ROW_COUNT: u64 = 1 << 20;
pub(super) const WIDE_REFERENCE_EFFORT: f32 = 12.0;
/// The first and the last number of rows that a reference search returns for rescoring.
const MIN_REFERENCE_ROW_COUNT: usize = 2 * PROMISED_K;
const MAX_REFERENCE_ROW_COUNT: usize = 64 * PROMISED_K;

/// Splits queries of one origin into classes, whose low recall a mean over all would hide. The
/// quarter of the live queries that lies farthest from the rows holds cross-modal queries and new
/// topics. The nearest quarter of the stored rows holds those with near-duplicates. The other stored
/// rows are not a class, because without the easiest quarter they stand for no real traffic.
pub(super) fn list_classes<'a>(
    queries: impl Iterator<Item = &'a TestQuery>,
) -> Vec<(QueryClass, Vec<usize>)> {
    let (filtered, mut queries): (Vec<_>, Vec<_>) =
        queries.enumerate().partition(|(_, query)| query.selection.get_filter().is_some());
    let get_distance = |query: &TestQuery| query.get_kth_distance(PROMISED_K);
    queries.sort_by(|left, right| get_distance(left.1).total_cmp(&get_distance(right.1)));
    let [stored, mut live] = [true, false].map(|is_stored_row| {
        let selected = queries.iter().filter(|(_, query)| query.is_stored_row == is_stored_row);
        Vec::from_iter(selected.map(|(index, _)| *index))
    });
    let far_count = Some(live.len() / 4).filter(|count| *count >= MIN_CLASS_SIZE).unwrap_or(0);
    let (dense, far) =
        (stored[..stored.len() / 4].to_vec(), live.split_off(live.len() - far_count));
    let classes = [
        (QueryClass::Stored, stored),
        (QueryClass::StoredDense, dense),
        (QueryClass::Live, live),
        (QueryClass::LiveDistant, far),
        (QueryClass::Filtered, filtered.into_iter().map(|(index, _)| index).collect()),
    ];
    classes.into_iter().filter(|(_, indexes)| indexes.len() >= MIN_CLASS_SIZE).collect()
}

pub(super) struct Evaluator<'a> {
    pub searcher: &'a Searcher,
    pub context: &'a Context<'a>,
    pub table: &'a Arc<TableState>,
    /// Supplies the data files.
    pub view: &'a View,
    /// That of `view`, or a pending one.
    pub index: &'a Arc<IndexView>,
}

impl Evaluator<'_> {
    /// Whether the index has the attributes that the filter of `query` reads. They may have changed since
    /// it was sampled.
    pub fn can_search(&self, query: &TestQuery) -> bool {
        let snapshot = &self.index.snapshot;
        let is_indexed = |id| {
            let exists =
                id == ID_ATTRIBUTE || snapshot.get_attributes().iter().any(|it| it.id == id);
            exists && snapshot.is_attribute_indexed(id)
        };
        query
            .selection
            .get_filter()
            .is_none_or(|filter| filter.list_attribute_ids().into_iter().all(is_indexed))
    }

    /// Leaves `queries` only the rows that the index should find.
    pub async fn retain_indexed_rows(&self, queries: &mut [TestQuery]) -> Result<()> {
        // The files that a build has skipped are visible until it is published.
        if let Some(build) = self.index.snapshot.get_build().filter(|_| self.index.is_pending) {
            queries.iter_mut().for_each(|query| query.forget_files(&build.skipped_files));
        }
        TestQuery::retain_live_rows(queries, &self.index.snapshot, self.index.covered_end).await
    }

    /// Searches as a client's request does. If brute force has not found the query's neighbors, a
    /// reference search stands in for it. Also returns the estimated CPU time of the client's search.
    pub async fn measure_recall(
        &self,
        query: &mut TestQuery,
        effort: f32,
    ) -> Result<(f64, Duration)> {
        if !query.has_neighbors(PROMISED_K) {
            query.add_neighbors(self.search_reference(query).await?);
        }
        let (metric, k) =
            (self.view.snapshot.get_settings().metric, query.get_result_count(PROMISED_K));
        let plan = (effort, &StopParameters::FITTED, PathChoice::Conservative);
        let answer = self.search_rows(query, k, plan).await?;
        let results = self.resolve_results(query, PROMISED_K, answer.neighbors).await?;
        Ok((query.compute_recall(metric, PROMISED_K, &results), answer.estimated_cpu_time))
    }

    /// Whether a client's search for `query` takes the calibrated path.
    pub async fn is_calibrated(&self, query: &TestQuery) -> Result<bool> {
        let path =
            load_calibrated_path(self.context, self.index, Some(PROMISED_RECALL), false).await?;
        let Some(path) = path else { return Ok(false) };
        let effort = select_effort(&self.index.generation);
        let plan = (effort, &StopParameters::FITTED, PathChoice::Auto(path));
        let answer = self.search_rows(query, query.get_result_count(PROMISED_K), plan).await?;
        Ok(answer.membership.is_some())
    }

    /// Returns what a client would get of the `results` of an index search, and gives `query` the exact distances that
    /// their recall at `k` needs.
    pub async fn resolve_results(
        &self,
        query: &mut TestQuery,
        k: usize,
        mut results: Vec<Neighbor>,
    ) -> Result<Vec<Neighbor>> {
        let (metric, result_count) =
            (self.view.snapshot.get_settings().metric, query.get_result_count(k));
        if results.len() > result_count {
            self.rescore_rows(query, &mut results).await?;
            results.truncate(result_count);
            query.add_neighbors(results.clone());
        }
        let mut unknown_rows = results.clone();
        unknown_rows.retain(|row| query.needs_distance(metric, k, row));
        self.rescore_rows(query, &mut unknown_rows).await?;
        query.add_neighbors(unknown_rows);
        Ok(results)
    }

    /// Returns rows with their exact distances. It asks for more of them while the index has put one
    /// of the nearest into the last quarter, which shows that its codes cannot order these rows.
    async fn search_reference(&self, query: &TestQuery) -> Result<Vec<Neighbor>> {
        let (generation, effort) =
            (&self.index.generation, self.index.generation.search_effort.max(1.0));
        let mut row_count = MIN_REFERENCE_ROW_COUNT;
        loop {
            let plan = if generation.count_encoded_rows() <= MAX_EXHAUSTIVE_ROW_COUNT {
                (
                    REFERENCE_EFFORT_FACTOR * effort,
                    &StopParameters::REFERENCE,
                    PathChoice::Conservative,
                )
            } else {
                (WIDE_REFERENCE_EFFORT * effort, &StopParameters::FITTED, PathChoice::Trial)
            };
            let mut rows = self.search_rows(query, row_count, plan).await?.neighbors;
            let last_quarter = rows.iter().skip(row_count * 3 / 4);
            let last_positions = Vec::from_iter(last_quarter.map(|row| (row.file_id, row.row)));
            self.rescore_rows(query, &mut rows).await?;
            let mut nearest = rows.iter().take(query.get_result_count(PROMISED_K));
            if row_count >= MAX_REFERENCE_ROW_COUNT
                || !nearest.any(|row| last_positions.contains(&(row.file_id, row.row)))
            {
                rows.truncate(MIN_REFERENCE_ROW_COUNT);
                return Ok(rows);
            }
            row_count *= 2;
        }
    }

    /// Returns more than `k` rows if the index cannot order them.
    async fn search_rows(
        &self,
        query: &TestQuery,
        k: usize,
        (effort, parameters, path): (f32, &'static StopParameters, PathChoice),
    ) -> Result<Answer> {
        let Self { searcher, context, table, index, .. } = *self;
        let filter = query.selection.get_filter().cloned();
        let options = RowOptions { filter, ..RowOptions::default() };
        let plan = IndexPlan { k, effort, parameters, options, path };
        search_index(&searcher.peers, context, table, index, &query.vector, plan).await
    }

    async fn rescore_rows(&self, query: &TestQuery, rows: &mut [Neighbor]) -> Result<()> {
        Box::pin(rescore_neighbors(self.context, self.view, &query.vector, rows)).await
    }
}
