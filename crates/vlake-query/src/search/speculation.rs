//! Hides the freshness probe behind a search's other work: its wait in the start queue, and the
//! search of the cached head. See journal/catalog-freshness.md.

use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, future};
use vlake_catalog::{Snapshot, Table};
use vlake_core::{Result, SnapshotId};

use super::Searcher;
use super::criteria::Criteria;
use super::index_search::Answer;
use super::snapshot_change::{SnapshotChange, has_hidden_row};
use super::view_search::{Candidates, find_candidates, search_view};
use crate::admission::{Context, Stage};
use crate::cache::{TableState, View};

pub(super) struct FreshAnswer {
    /// Includes every commit that returned before the call.
    pub view: Arc<View>,
    pub answer: Result<Answer>,
    /// See [`vlake_api::SearchStats::searched_snapshot`].
    pub searched_snapshot: Option<SnapshotId>,
}

/// The error is the probe's. Any other belongs to the view, and is in the [`FreshAnswer`].
pub(super) async fn search_fresh_head(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    vector: &[f32],
    criteria: &Criteria,
) -> Result<FreshAnswer> {
    let mark = table.handle.defer_probe();
    let mut refresh = pin!(table.handle.refresh_head());
    // The first poll requests the probe.
    let immediate_result = mark.is_none().then(|| refresh.as_mut().now_or_never()).flatten();
    context.wait_for_admission().await?;
    let mut probe = pin!(async {
        match immediate_result {
            Some(result) => result?,
            None if mark.is_some_and(|mark| table.handle.has_probed_since(mark)) => {}
            None => refresh.await?,
        }
        table.handle.get_cached_head()
    });

    // One restart only: otherwise a node whose probes hang repeats all searches after each commit.
    let mut may_restart = true;
    let (view, reusable) = loop {
        let Some(cached) = table.get_head_view(&searcher.cache) else {
            break (table.get_view(&searcher.cache, &probe.await?), None);
        };
        // It is dropped with this iteration: it may hold locks that the next search needs.
        let spec = criteria.bind(&cached.snapshot);
        let search = async {
            find_candidates(
                searcher,
                context,
                table,
                &cached,
                vector,
                spec.as_ref().map_err(Clone::clone)?,
            )
            .await
        };
        let search = search.inspect(|_| _ = context.stages.start_stage(Stage::Probe));
        let mut speculation = pin!(future::maybe_done(search));
        let wait_for_restart = async {
            let (handle, snapshot) = (&table.handle, &cached.snapshot);
            tokio::select! {
                biased;
                () = wait_until_outdated(handle, snapshot, None), if may_restart => return,
                () = speculation.as_mut() => {}
            }
            let candidates = speculation.as_mut().output_mut().and_then(|it| it.as_ref().ok());
            match may_restart {
                true => wait_until_outdated(handle, snapshot, candidates).await,
                false => future::pending().await,
            }
        };
        let head = tokio::select! {
            biased;
            head = &mut probe => head?,
            () = wait_for_restart => {
                may_restart = false;
                continue;
            }
        };
        let view = match cached.snapshot.get_id() == head.get_id() {
            true => cached.clone(),
            false => table.get_view(&searcher.cache, &head),
        };
        let change = SnapshotChange::classify(&cached.snapshot, &head);
        if change == SnapshotChange::Incompatible {
            break (view, None);
        }
        speculation.as_mut().await;
        let candidates = speculation.take_output().expect("the search has ended");
        break (view, Some((cached.clone(), change, spec.clone(), candidates)));
    };
    context.stages.start_stage(Stage::UncoveredFiles);
    if let Some((searched, change, spec, candidates)) = reusable {
        let select_results = async {
            candidates?.select_results(searcher, context, (&searched, &view), vector, &spec?).await
        };
        let (answer, is_checked) = (select_results.await, change == SnapshotChange::Checkable);
        let is_valid = match &answer {
            Ok(answer) => !(is_checked && has_hidden_row(&view.snapshot, answer.neighbors.iter())),
            // An error on an older snapshot may mean only that it has expired.
            Err(_) => Arc::ptr_eq(&searched, &view),
        };
        if is_valid {
            context.stages.record_metrics(!may_restart);
            if is_checked {
                metrics::counter!("vlake_query_kept_answers_total").increment(1);
            }
            let searched_snapshot = is_checked.then(|| searched.snapshot.get_id());
            return Ok(FreshAnswer { view, answer, searched_snapshot });
        }
    }
    let answer = match criteria.bind(&view.snapshot) {
        Ok(spec) => Box::pin(search_view(searcher, context, table, &view, vector, &spec)).await,
        Err(error) => Err(error),
    };
    context.stages.record_metrics(true);
    Ok(FreshAnswer { view, answer, searched_snapshot: None })
}

/// Returns when the cached head has changed so that the search of `snapshot` must be repeated. `candidates` are those
/// that it has found, if it has ended.
async fn wait_until_outdated(table: &Table, snapshot: &Snapshot, candidates: Option<&Candidates>) {
    while let Ok(head) = table.get_cached_head() {
        let is_outdated = match SnapshotChange::classify(snapshot, &head) {
            SnapshotChange::Appends => false,
            SnapshotChange::Checkable => {
                candidates.is_some_and(|it| has_hidden_row(&head, it.iterate_rows()))
            }
            SnapshotChange::Incompatible => true,
        };
        if is_outdated {
            return;
        }
        table.wait_for_newer_head(head.get_id()).await;
    }
}
