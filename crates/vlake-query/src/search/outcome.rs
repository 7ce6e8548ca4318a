//! Turns the rows that a search has found into its results: with their final order and distances, paths and columns.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, future};
use vlake_api::{ColumnValues, SearchResult, SearchStats, TakenPath, Vector};
use vlake_catalog::{ClassSummary, Snapshot};
use vlake_core::{FileId, MemoryBudget, Neighbor, Result, SnapshotId};

use super::criteria::{Criteria, SearchSpec};
use super::cursor::Cursor;
use super::data_files::{KnownRows, locate_neighbors, read_columns, rescore_neighbors};
use super::distance_limit::limit_distance;
use super::get::read_row_vectors;
use super::groups::GroupPlan;
use super::id_memory::SHORT_ATTRIBUTES_SIZE_BYTES;
use super::index_search::Answer;
use super::long_values::{measure_omitted_id, read_omitted_ids};
use super::query_search::QuerySearch;
use crate::admission::Context;
use crate::cache::View;

/// What the searches of one request have in common.
pub(super) struct Parameters {
    pub criteria: Criteria,
    pub snapshot: Option<SnapshotId>,
    pub rescore: bool,
    /// Only a single search has one.
    pub cursor: Option<Cursor>,
}

/// The searches of a request on one snapshot.
pub(super) struct Plan {
    pub vectors: Arc<Vec<Vec<f32>>>,
    /// Its `k` has room for a query's own row. With `groups`, it is that of their first pass.
    pub spec: SearchSpec,
    /// For each search by id, the file id and the row that its results leave out.
    pub query_rows: Vec<(FileId, u32)>,
    pub groups: Option<GroupPlan>,
}

pub(super) struct Outcome {
    /// Without their columns and vectors, which are read for all searches of a request together.
    pub results: Vec<SearchResult>,
    /// The file id, the row and the encoded attributes of each result, if the request has columns or `include_vectors`,
    /// or an id is omitted.
    pub rows: Vec<((FileId, u32), Option<Bytes>)>,
    pub stats: SearchStats,
    pub next_cursor: Option<String>,
}

/// `answer` is that of the search with the plan's `spec`.
pub(super) async fn select_results(
    search: QuerySearch<'_>,
    plan: &Plan,
    parameters: &Parameters,
    mut answer: Answer,
) -> Result<Outcome> {
    let (QuerySearch { context, view, vector, .. }, k) = (search, parameters.criteria.k);
    search.remove_query_row(&mut answer, plan.spec.k);
    let (mut group_keys, mut is_last_page) = (Vec::new(), false);
    if let Some(groups) = &plan.groups {
        Box::pin(groups.find_groups(search, &mut answer)).await?;
    } else if parameters.cursor.is_some() {
        let spec = SearchSpec { k, ..plan.spec.clone() };
        is_last_page = Box::pin(search.limit_distance(&mut answer, &spec)).await?;
    }
    refine_distances(context, view, vector, parameters, &mut answer).await?;
    // The next page of an empty one would be the same.
    is_last_page |= answer.neighbors.is_empty();
    if let Some(groups) = &plan.groups {
        group_keys = groups.arrange_rows(&mut answer.neighbors)?;
        is_last_page = group_keys.len() < k;
    }
    let cursor = parameters.cursor.as_ref().filter(|_| !is_last_page);
    let next_cursor =
        cursor.map(|it| it.format_next(&view.snapshot, &answer.neighbors, group_keys));
    Ok(Outcome { next_cursor, ..complete_answer(context, view, parameters, answer).await? })
}

/// Applies `rescore` and `max_distance`.
pub(super) async fn refine_distances(
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    Parameters { criteria, rescore, .. }: &Parameters,
    answer: &mut Answer,
) -> Result<()> {
    if *rescore && !criteria.is_exact {
        Box::pin(rescore_neighbors(context, view, vector, &mut answer.neighbors)).await?;
    }
    if let Some(limit) = criteria.options.max_distance {
        Box::pin(limit_distance(context, view, vector, limit, answer)).await?;
    }
    Ok(())
}

/// Adds what comes from the catalog: paths and positions.
pub(super) async fn complete_answer(
    context: &Context<'_>,
    view: &View,
    parameters: &Parameters,
    answer: Answer,
) -> Result<Outcome> {
    let Answer {
        mut neighbors, probed_cluster_count, scanned_row_count, membership, is_exact, ..
    } = answer;
    let snapshot = &view.snapshot;
    let mut rows = Vec::new();
    if !parameters.criteria.columns.is_empty()
        || parameters.criteria.options.vector_encoding.is_some()
        || neighbors.iter().any(|it| measure_omitted_id(snapshot, &it.id).is_some())
    {
        let encoded_rows = neighbors.iter().filter_map(|it| it.attributes.as_ref());
        if let Some(size_bytes) = parameters.criteria.measure_omitted_rows(snapshot, encoded_rows) {
            // Brute force has read the data files already, so it loses nothing by reading `columns` there.
            if !is_exact && parameters.criteria.returns_attributes(snapshot) {
                return Err(parameters.criteria.value_limit.record_need(size_bytes));
            }
            neighbors.iter_mut().for_each(|it| it.attributes = None);
        }
        rows.extend(neighbors.iter_mut().map(|it| ((it.file_id, it.row), it.attributes.take())));
        let encoded_rows = rows.iter_mut().filter_map(|(_, attributes)| attributes.as_mut());
        let long_rows = encoded_rows.filter(|row| row.len() > SHORT_ATTRIBUTES_SIZE_BYTES);
        parameters.criteria.retain_requested_attributes(snapshot, long_rows);
    }
    if neighbors.iter().any(|neighbor| snapshot.has_skipped_rows(neighbor.file_id)) {
        Box::pin(locate_neighbors(view, &mut neighbors)).await?;
    }
    let paths = neighbors.iter().map(|neighbor| snapshot.get_file_path(neighbor.file_id));
    let paths = future::try_join_all(paths).await?;
    let mut results = Vec::with_capacity(neighbors.len());
    for (Neighbor { id, row, distance, .. }, path) in neighbors.into_iter().zip(paths) {
        let file = path.into();
        results.push(SearchResult { id, distance, file, row, vector: None, columns: None });
    }
    let scanned_row_count = scanned_row_count + snapshot.get_uncovered_row_count();
    let search_path = match membership {
        Some(_) => TakenPath::Calibrated,
        None if is_exact || view.index.is_none() => TakenPath::Exact,
        None => TakenPath::Conservative,
    };
    let query_class = membership.map(|it| ClassSummary::format_name(it.class));
    let is_locally_corrected = parameters.criteria.allows_local_correction
        && view.index.as_ref().is_some_and(|index| index.get_corrected_classes().is_some());
    let stats = SearchStats {
        searched_snapshot: is_locally_corrected.then(|| snapshot.get_id()),
        probed_cluster_count,
        scanned_row_count,
        search_path,
        query_class,
        ..create_stats(context, snapshot)
    };
    Ok(Outcome { results, rows, stats, next_cursor: None })
}

/// Also adds the vectors and the omitted ids. Returns the description of the columns' types.
pub(super) async fn add_columns(
    context: &Context<'_>,
    view: &View,
    parameters: &Parameters,
    outcomes: &mut [Outcome],
    get_budget: impl FnOnce() -> MemoryBudget,
) -> Result<Option<ColumnValues>> {
    let mut results = outcomes.iter().flat_map(|outcome| &outcome.results);
    if results.any(|result| measure_omitted_id(&view.snapshot, &result.id).is_some()) {
        read_omitted_ids(context, view, outcomes).boxed().await?;
    }
    if let Some(encoding) = parameters.criteria.options.vector_encoding {
        let positions = outcomes.iter().flat_map(|it| &it.rows).map(|(position, _)| *position);
        let vectors = read_row_vectors(context, view, positions.collect()).boxed().await?;
        for (result, values) in outcomes.iter_mut().flat_map(|it| &mut it.results).zip(vectors) {
            result.vector = Some(Vector { values, encoding });
        }
    }
    let columns = &parameters.criteria.columns;
    if columns.is_empty() {
        return Ok(None);
    }
    let rows = outcomes.iter().flat_map(|outcome| outcome.results.iter().zip(&outcome.rows));
    let positions: Vec<_> = rows.clone().map(|(_, (position, _))| *position).collect();
    let is_id_alone = columns.iter().all(|name| *name == view.snapshot.get_settings().id_column);
    let get_known_row = |(result, (_, attributes)): (&SearchResult, &(_, Option<Bytes>))| {
        Some((result.id.clone(), attributes.clone().or(is_id_alone.then(Bytes::new))?))
    };
    // The search may have begun on an earlier snapshot, on which `*` stood for fewer columns.
    let has_only_attributes = is_id_alone || parameters.criteria.returns_attributes(&view.snapshot);
    let known_rows: Option<Vec<_>> =
        has_only_attributes.then(|| rows.map(get_known_row).collect()).flatten();
    let (values, types) = Box::pin(read_columns(
        context,
        view,
        &positions,
        known_rows.map(KnownRows::Encoded),
        (columns, false),
        get_budget(),
    ))
    .await?;
    let results = outcomes.iter_mut().flat_map(|outcome| &mut outcome.results);
    results.zip(values).for_each(|(result, values)| result.columns = Some(values));
    Ok(Some(types))
}

pub(super) fn create_stats(context: &Context<'_>, snapshot: &Snapshot) -> SearchStats {
    SearchStats {
        uncovered_file_count: snapshot.count_visible_files(snapshot.get_covered_end()),
        storage_read_count: context.get_read_count(),
        ..SearchStats::default()
    }
}
