//! Searches all data files of a snapshot: for `exact`, and for a filter whose values the index lacks.

use std::sync::Arc;

use vlake_core::{InactivityTimer, Neighbor, Priority, Result};

use super::Searcher;
use super::criteria::SearchSpec;
use super::shared_scan::search_file_range;
use crate::admission::Context;
use crate::cache::{TableState, View};

/// Whether the filter of `spec` reads an attribute that only a rebuild will store, or the index has format
/// version 1, which stores neither attributes nor a column of ids.
pub(super) async fn lacks_filter_values(
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &View,
    spec: &SearchSpec,
) -> Result<bool> {
    let (Some(filter), Some(index)) = (spec.selection.get_filter(), &view.index) else {
        return Ok(false);
    };
    if !filter.list_attribute_ids().into_iter().all(|id| view.snapshot.is_attribute_indexed(id)) {
        return Ok(true);
    }
    let attributes = view.snapshot.get_attributes();
    let is_list = |id| {
        attributes.iter().any(|it| it.id == id && it.value_type.is_some_and(|it| it.is_list()))
    };
    if !view.snapshot.has_indexed_list_lengths() && filter.tests_length(&is_list) {
        return Ok(true);
    }
    let model = index.load_model(context).await;
    let model = model.inspect_err(|it| table.report_index_error(context.resources, index, it))?;
    Ok(model.lacks_columns())
}

/// Brute force takes as long as the table is large, so other searches go first, and the deadline of `context`
/// moves with it.
pub(super) async fn search_all_files(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &View,
    vectors: &Arc<Vec<Vec<f32>>>,
    spec: &SearchSpec,
) -> Result<Vec<Vec<Neighbor>>> {
    let background = Context::new(&searcher.resources, Priority::Background);
    let file_ids = 0..view.snapshot.get_next_file_id();
    let scan = search_file_range(searcher, &background, view, file_ids, vectors, spec);
    let results =
        context.run_as_work(InactivityTimer::run_call("the scan of all files", scan)).await?;
    context.count_reads(background.get_read_count());
    Ok(results)
}

/// As [`search_all_files`], for a request without `exact`. Such requests arrive at the rate of index searches, so
/// without a limit they would take the memory of all others.
pub(super) async fn admit_and_search_all_files(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &View,
    vectors: &Arc<Vec<Vec<f32>>>,
    spec: &SearchSpec,
) -> Result<Vec<Vec<Neighbor>>> {
    let query_value_count = vectors.len() * view.snapshot.get_settings().dimension;
    let value_count = view.snapshot.get_row_count() * query_value_count as u64;
    let _scan_permit = searcher.resources.admission.admit_full_scan()?;
    let _cost_permit = searcher.resources.admission.cost_budget.admit_scan(value_count)?;
    metrics::counter!("vlake_query_exact_fallbacks_total").increment(vectors.len() as u64);
    search_all_files(searcher, context, view, vectors, spec).await
}
