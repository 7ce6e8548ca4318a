//! One search on one snapshot: the index for the covered files, and an exact scan for the rest.

use std::sync::Arc;

use futures::future;
use vlake_core::Result;
use vlake_index::{RowOptions, StopParameters};
use vlake_table::{merge_neighbors, validate_vector};

use super::Searcher;
use super::criteria::Goal;
use super::data_files::rescore_neighbors;
use super::index_search::{Answer, search_index};
use super::uncovered_scan::scan_uncovered_files;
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
    let (snapshot, k, selection) = (&view.snapshot, goal.k, &goal.selection);
    validate_vector(snapshot.get_settings(), vector)?;
    let search_covered_files = || async {
        let Some(index) = &view.index else { return Ok(Answer::default()) };
        let (filter, returns_attributes) =
            (selection.get_filter().cloned(), selection.returns_attributes());
        let effort = (
            index.generation.search_effort,
            &StopParameters::FITTED,
            RowOptions { filter, returns_attributes },
        );
        let mut answer =
            search_index(&searcher.peers, context, table, index, vector, k, effort).await?;
        if answer.is_ambiguous {
            context.stages.start_stage(Stage::Rescoring);
            Box::pin(rescore_neighbors(context, view, vector, &mut answer.neighbors)).await?;
            answer.neighbors.truncate(k);
        }
        context.stages.start_stage(Stage::UncoveredFiles);
        Ok(answer)
    };
    let file_ids = snapshot.get_covered_end()..snapshot.get_next_file_id();
    // The index's k-th distance would save such a scan less than its round trip costs.
    if is_short_remote_scan(&searcher.cache, snapshot) {
        let mut others = Vec::new();
        let scan =
            scan_uncovered_files(searcher, context, view, file_ids, vector, goal, &mut others);
        let (mut answer, ()) = Box::pin(future::try_join(search_covered_files(), scan)).await?;
        merge_neighbors(&mut answer.neighbors, others, k);
        return Ok(answer);
    }
    let mut answer = search_covered_files().await?;
    scan_uncovered_files(searcher, context, view, file_ids, vector, goal, &mut answer.neighbors)
        .await?;
    Ok(answer)
}
