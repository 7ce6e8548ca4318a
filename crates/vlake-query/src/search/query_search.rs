//! One query of a request on its snapshot, which can be searched again with other conditions.

use std::sync::Arc;

use vlake_api::MAX_K;
use vlake_core::{FileId, Result};
use vlake_filter::ExcludedRows;
use vlake_index::PROMISED_K;

use super::Searcher;
use super::brute_force::search_all_files;
use super::criteria::SearchSpec;
use super::distance_limit::limit_distance;
use super::index_search::Answer;
use super::view_search::search_view;
use crate::admission::Context;
use crate::cache::uncovered_files::count_uncovered_values;
use crate::cache::{TableState, View};

/// A search whose rows were all just beyond `max_distance` is repeated for this many times the rows. After the second
/// number of such rows, it scans exactly.
const RESULT_COUNT_GROWTH: usize = 4;
const MAX_UNDECIDED_ROW_COUNT: usize = 10_000;

#[derive(Clone, Copy)]
pub(super) struct QuerySearch<'a> {
    pub searcher: &'a Arc<Searcher>,
    pub context: &'a Context<'a>,
    pub table: &'a Arc<TableState>,
    pub view: &'a Arc<View>,
    pub vector: &'a [f32],
    /// The file id and the row of a search by id, which its results leave out.
    pub query_row: Option<(FileId, u32)>,
    pub max_distance: Option<f64>,
    /// Whether it reads all data files.
    pub is_exact: bool,
}

impl QuerySearch<'_> {
    /// `searched_count` has room for the query's row.
    pub fn remove_query_row(&self, answer: &mut Answer, searched_count: usize) {
        if let Some(query_row) = self.query_row {
            answer.neighbors.retain(|row| (row.file_id, row.row) != query_row);
            answer.neighbors.truncate(searched_count - 1);
        }
    }

    /// Applies `max_distance` to the `answer` of a search for `spec`. Returns whether no further row is within it, and
    /// otherwise leaves at least one row: if all were just beyond the limit, it searches again without them.
    pub async fn limit_distance(&self, answer: &mut Answer, spec: &SearchSpec) -> Result<bool> {
        let Some(limit) = self.max_distance else { return Ok(answer.neighbors.len() < spec.k) };
        let returned_rows =
            spec.selection.get_excluded_rows().map_or(&[][..], ExcludedRows::get_positions);
        let (mut searched_count, mut excluded_rows) = (spec.k, returned_rows.to_vec());
        loop {
            let is_short = answer.neighbors.len() < searched_count;
            excluded_rows.extend(answer.neighbors.iter().map(|row| (row.file_id, row.row)));
            let is_exhausted = limit_distance(self.context, self.view, self.vector, limit, answer)
                .await?
                || is_short;
            if is_exhausted || !answer.neighbors.is_empty() {
                let has_all_rows = is_exhausted && answer.neighbors.len() <= spec.k;
                answer.neighbors.truncate(spec.k);
                return Ok(has_all_rows);
            }
            searched_count = (RESULT_COUNT_GROWTH * searched_count.max(PROMISED_K)).min(MAX_K);
            let selection =
                spec.selection.clone().with_excluded_rows(ExcludedRows::new(excluded_rows.clone()));
            // No class has measured such searches.
            let next_spec = SearchSpec {
                k: searched_count,
                selection,
                recall_target: None,
                filter_text: None,
                allows_local_correction: false,
            };
            let is_exact = self.is_exact
                || excluded_rows.len() - returned_rows.len() > MAX_UNDECIDED_ROW_COUNT;
            let mut next = Box::pin(Self { is_exact, ..*self }.search_again(next_spec)).await?;
            next.probed_cluster_count += answer.probed_cluster_count;
            next.scanned_row_count += answer.scanned_row_count;
            *answer = next;
        }
    }

    /// The nearest rows of `spec`. See [`Context::run_pass`].
    pub async fn search_again(&self, mut spec: SearchSpec) -> Result<Answer> {
        let Self { searcher, context, table, view, vector, .. } = *self;
        spec.k += usize::from(self.query_row.is_some());
        let search = async {
            if self.is_exact {
                let _scan_permit = searcher.resources.admission.admit_full_scan()?;
                let vectors = Arc::new(vec![vector.to_vec()]);
                let mut lists = search_all_files(searcher, context, view, &vectors, &spec).await?;
                return Ok(Answer {
                    neighbors: lists.remove(0),
                    is_exact: true,
                    ..Answer::default()
                });
            }
            context.expect_scan(count_uncovered_values(&view.snapshot));
            search_view(searcher, context, table, view, vector, &spec).await
        };
        let mut answer = context.run_pass(Box::pin(search)).await?;
        self.remove_query_row(&mut answer, spec.k);
        Ok(answer)
    }
}
