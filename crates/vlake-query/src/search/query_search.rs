//! One query of a request on its snapshot, which can be searched again with other conditions.

use std::sync::Arc;

use vlake_core::{FileId, Result};

use super::Searcher;
use super::brute_force::search_all_files;
use super::criteria::SearchSpec;
use super::distance_limit::limit_distance;
use super::index_search::Answer;
use super::view_search::search_view;
use crate::admission::Context;
use crate::cache::uncovered_files::count_uncovered_values;
use crate::cache::{TableState, View};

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

    /// Applies `max_distance` to the `answer` of a search for `k` rows. Returns whether no further row is within it.
    pub async fn limit_distance(&self, answer: &mut Answer, k: usize) -> Result<bool> {
        let is_short = answer.neighbors.len() < k;
        let Some(limit) = self.max_distance else { return Ok(is_short) };
        Ok(limit_distance(self.context, self.view, self.vector, limit, answer).await? || is_short)
    }

    /// The nearest rows of `spec`. Like each search of a batch, it takes a turn in the queue, and has its own deadline.
    pub async fn search_again(&self, mut spec: SearchSpec) -> Result<Answer> {
        let Self { searcher, table, view, vector, .. } = *self;
        let context =
            Context::for_search(&searcher.resources, searcher.resources.start_call(), false);
        spec.k += usize::from(self.query_row.is_some());
        let search = async {
            if self.is_exact {
                let _scan_permit = searcher.resources.admission.admit_full_scan()?;
                let vectors = Arc::new(vec![vector.to_vec()]);
                let mut lists = search_all_files(searcher, &context, view, &vectors, &spec).await?;
                return Ok(Answer {
                    neighbors: lists.remove(0),
                    is_exact: true,
                    ..Answer::default()
                });
            }
            context.expect_scan(count_uncovered_values(&view.snapshot));
            context.wait_for_admission().await?;
            search_view(searcher, &context, table, view, vector, &spec).await
        };
        let mut answer =
            self.context.run_as_work(context.run_until_deadline(Box::pin(search))).await?;
        self.context.count_reads(context.get_read_count());
        self.remove_query_row(&mut answer, spec.k);
        Ok(answer)
    }
}
