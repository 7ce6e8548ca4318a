//! Records in the catalog which columns the files of format version 1 have, and which attributes
//! without values the files of versions 2 and 3 have. Until that is done, a search of such a table
//! cannot tell a mistyped column from one that its results lack.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::time::sleep;
use vlake_catalog::{Catalog, Column, Operation, Snapshot};
use vlake_core::{Environment, ErrorKind, FileId, Priority, Result};
use vlake_storage::Store;
use vlake_table::{Reader, SurveyBudget};

const COMMIT_FILE_COUNT: FileId = 4096;
/// The record of a large file is large too.
const PAGE_FILE_COUNT: FileId = 128;
const CONCURRENT_READ_COUNT: usize = 16;
/// Also after a conflict, which shows that another node is doing the work.
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// Never returns, because a table of version 1 may be copied into the store at any time.
pub(crate) async fn record_all_columns(
    environment: Environment,
    store: Arc<dyn Store>,
    catalog: Catalog,
    budget: SurveyBudget,
) {
    loop {
        for name in catalog.list_known_tables().await.unwrap_or_default() {
            match record_columns(&environment, &store, &catalog, &budget, &name).await {
                Err(error) if error.is_damage() => {
                    tracing::warn!(table = name, %error, "recording the columns of old files waits for a repair");
                }
                Err(error) if error.kind() == ErrorKind::TooLarge => {
                    tracing::warn!(table = name, %error, "recording the columns of old files waits for a larger index node");
                }
                Err(error)
                    if !matches!(
                        error.kind(),
                        ErrorKind::TableNotFound | ErrorKind::TableInactive
                    ) =>
                {
                    tracing::info!(table = name, %error, "recording the columns of old files will resume");
                }
                _ => {}
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn record_columns(
    environment: &Environment,
    store: &Arc<dyn Store>,
    catalog: &Catalog,
    budget: &SurveyBudget,
    name: &str,
) -> Result<()> {
    let table = catalog.open_table(name).await?;
    while !table.get_cached_head()?.get_columns().get_unrecorded_file_ids().is_empty() {
        table.ensure_writable().await?;
        let head = &table.get_fresh_head().await?;
        let end = head.get_columns().get_unrecorded_file_ids().end;
        let file_ids = end.saturating_sub(COMMIT_FILE_COUNT)..end;
        if file_ids.is_empty() {
            return Ok(());
        }
        let columns = survey_files(environment, store, budget, head, file_ids.clone()).await?;
        let columns = columns.into_iter().collect();
        table.commit_with_key(head, Operation::RecordColumns { file_ids, columns }, None).await?;
    }
    if !table.get_cached_head()?.get_columns().get_unverified_names().is_empty() {
        let head = &table.get_fresh_head().await?;
        let present_names = find_unverified_columns(environment, store, budget, head).await?;
        table.commit_with_key(head, Operation::VerifyAbsentColumns { present_names }, None).await?;
    }
    Ok(())
}

/// Returns those of the unverified names that a file has.
async fn find_unverified_columns(
    environment: &Environment,
    store: &Arc<dyn Store>,
    budget: &SurveyBudget,
    head: &Snapshot,
) -> Result<Vec<Arc<str>>> {
    let names = head.get_columns().get_unverified_names();
    let (mut present_names, mut end) = (BTreeSet::new(), head.get_next_file_id());
    while end > 0 && present_names.len() < names.len() {
        let start = end.saturating_sub(PAGE_FILE_COUNT);
        let columns = survey_files(environment, store, budget, head, start..end).await?;
        present_names.extend(columns.into_iter().map(|it| it.name).filter(|it| names.contains(it)));
        end = start;
    }
    Ok(present_names.into_iter().collect())
}

async fn survey_files(
    environment: &Environment,
    store: &Arc<dyn Store>,
    budget: &SurveyBudget,
    head: &Snapshot,
    file_ids: Range<FileId>,
) -> Result<BTreeSet<Column>> {
    let end = file_ids.end;
    let reader = &Reader::new(environment.clone(), store.clone(), head.get_settings())
        .with_priority(Priority::Background);
    let read_page = |start: FileId| async move {
        let files = head.get_files(start..end.min(start + PAGE_FILE_COUNT)).await?;
        Result::Ok(stream::iter((start..).zip(files).map(Result::Ok)))
    };
    let pages = stream::iter(file_ids.step_by(PAGE_FILE_COUNT as usize)).then(read_page);
    let lists = pages.try_flatten().map_ok(|(file_id, file)| async move {
        match reader.survey_columns(&file, head.get_settings(), budget).await {
            // Any other file may be restored, and its columns would then be missing for good.
            Err(error)
                if (error.is_damage() || error.kind() == ErrorKind::TooLarge)
                    && head.get_removed_files().contains(file_id) =>
            {
                Ok(Vec::new())
            }
            list => list,
        }
    });
    let mut columns = BTreeSet::new();
    let add_columns = |list| {
        columns.extend(list);
        future::ok(())
    };
    lists.try_buffer_unordered(CONCURRENT_READ_COUNT).boxed().try_for_each(add_columns).await?;
    Ok(columns)
}
