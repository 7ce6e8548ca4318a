//! Hides the freshness probe behind a search's other work: its wait in the start queue, and the
//! search of the cached head. See journal/catalog-freshness.md.

use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, future};
use vlake_catalog::{Generation, Snapshot, Table};
use vlake_core::Result;

use super::Searcher;
use super::criteria::Criteria;
use super::index_search::Answer;
use super::view_search::{find_candidates, search_view};
use crate::admission::{Context, Stage};
use crate::cache::{TableState, View};

/// Searches a snapshot that includes every commit that returned before the call. The outer error is
/// the probe's, and the inner one belongs to the view.
pub(crate) async fn search_fresh_head(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    vector: &[f32],
    criteria: &Criteria,
) -> Result<(Arc<View>, Result<Answer>)> {
    let mut refresh = pin!(table.handle.refresh_head());
    // The first poll requests the probe.
    let immediate_result = refresh.as_mut().now_or_never();
    context.wait_for_admission().await?;
    let mut probe = pin!(async {
        match immediate_result {
            Some(result) => result?,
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
        let head = tokio::select! {
            biased;
            head = &mut probe => head?,
            () = wait_until_outdated(&table.handle, &cached.snapshot), if may_restart => {
                may_restart = false;
                continue;
            }
            head = speculation.as_mut().then(|()| future::pending()) => head,
        };
        let view = match cached.snapshot.get_id() == head.get_id() {
            true => cached.clone(),
            false => table.get_view(&searcher.cache, &head),
        };
        if !differs_by_appends(&cached.snapshot, &head) {
            break (view, None);
        }
        speculation.as_mut().await;
        break (view, speculation.take_output().map(|found| (cached.clone(), spec.clone(), found)));
    };
    let is_repeated = !may_restart || reusable.is_none();
    context.stages.start_stage(Stage::UncoveredFiles);
    let answer = match reusable {
        Some((scanned, Ok(spec), Ok(mut candidates))) => {
            let new_files = scanned.snapshot.get_next_file_id()..view.snapshot.get_next_file_id();
            match candidates.scan_files(searcher, context, &view, new_files, vector, &spec).await {
                Ok(()) => candidates.select_results(searcher, context, &view, vector, &spec).await,
                Err(error) => Err(error),
            }
        }
        Some((scanned, _, Err(error))) if Arc::ptr_eq(&scanned, &view) => Err(error),
        // An error on an older snapshot may mean only that it has expired.
        _ => match criteria.bind(&view.snapshot) {
            Ok(spec) => Box::pin(search_view(searcher, context, table, &view, vector, &spec)).await,
            Err(error) => Err(error),
        },
    };
    context.stages.record_metrics(is_repeated);
    Ok((view, answer))
}

/// Returns when the cached head has changed so that an answer on `snapshot` cannot be reused.
async fn wait_until_outdated(table: &Table, snapshot: &Snapshot) {
    while let Ok(head) = table.get_cached_head()
        && differs_by_appends(snapshot, &head)
    {
        table.wait_for_newer_head(head.get_id()).await;
    }
}

/// Whether the answer on `newer` is the answer on `older`, merged with a scan of the new files.
fn differs_by_appends(older: &Snapshot, newer: &Snapshot) -> bool {
    // A merge of deltas changes none of these.
    fn describe_index(snapshot: &Snapshot) -> Option<impl PartialEq> {
        let Generation { model, search_effort, bases, calibration, .. } =
            &**snapshot.get_generation()?;
        Some((model, search_effort, bases, &calibration.classes, snapshot.get_covered_end()))
    }
    older.get_id() == newer.get_id()
        || older.get_id() < newer.get_id()
            && older.get_uuid() == newer.get_uuid()
            && older.get_last_delete_snapshot() == newer.get_last_delete_snapshot()
            && older.get_attributes() == newer.get_attributes()
            // The first rows can make a filter invalid, if they lack one of its attributes.
            && (older.get_row_count() > 0 || newer.get_row_count() == 0)
            && describe_index(older) == describe_index(newer)
}
