//! Records in the catalog what earlier format versions omitted: the columns of the files of version 1,
//! and in later files the extension types and the attributes with only nulls. Until that is done, a
//! search cannot tell a mistyped column from one that its results lack, and reads footers for the rest.

mod absent_attributes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::time::sleep;
use vlake_catalog::{ArrowType, Catalog, Column, Extensions, Operation, Snapshot};
use vlake_core::{Environment, ErrorKind, FileId, Priority, Result};
use vlake_storage::Store;
use vlake_table::{Reader, SurveyBudget};

pub(crate) use self::absent_attributes::{AttributeSurveys, FilterCheck};

#[derive(Clone, Copy)]
enum SurveyScope {
    Footers,
    Values,
}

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
    let create_reader = |head: &Snapshot| {
        Reader::new(environment.clone(), store.clone(), head.get_settings())
            .with_priority(Priority::Background)
    };
    while !table.get_cached_head()?.get_columns().get_unrecorded_file_ids().is_empty() {
        table.ensure_writable().await?;
        let head = &table.get_fresh_head().await?;
        let end = head.get_columns().get_unrecorded_file_ids().end;
        let file_ids = end.saturating_sub(COMMIT_FILE_COUNT)..end;
        if file_ids.is_empty() {
            return Ok(());
        }
        let reader = &create_reader(head);
        let columns =
            survey_files(reader, budget, head, file_ids.clone(), SurveyScope::Values).await?;
        let columns = columns.into_iter().collect();
        table.commit_with_key(head, Operation::RecordColumns { file_ids, columns }, None).await?;
    }
    // Only searches that name an attribute depend on the verification.
    let needs_verification = |head: &Snapshot| {
        !head.get_attributes().is_empty()
            && !head.get_columns().get_unverified_file_ids().is_empty()
    };
    while needs_verification(&table.get_cached_head()?) {
        table.ensure_writable().await?;
        let head = &table.get_fresh_head().await?;
        let end = head.get_columns().get_unverified_file_ids().end;
        let file_ids = end.saturating_sub(COMMIT_FILE_COUNT)..end;
        if file_ids.is_empty() {
            return Ok(());
        }
        let reader = &create_reader(head);
        let columns =
            survey_files(reader, budget, head, file_ids.clone(), SurveyScope::Footers).await?;
        let corrections = columns.into_iter().filter_map(|it| find_correction(head, it));
        let columns = BTreeSet::from_iter(corrections).into_iter().collect();
        table.commit_with_key(head, Operation::VerifyColumns { file_ids, columns }, None).await?;
    }
    Ok(())
}

/// What the catalog lacks about `column`. It has the types of the values already.
fn find_correction(head: &Snapshot, column: Column) -> Option<Column> {
    let recorded = head.get_columns().get_column(&column.name)?;
    if column.extensions != Extensions::None {
        return Some(Column { extensions: Extensions::Undescribed, ..Column::new(column.name) });
    }
    (recorded.arrow_type == ArrowType::Absent).then(|| Column::new(column.name))
}

async fn survey_files(
    reader: &Reader,
    budget: &SurveyBudget,
    head: &Snapshot,
    file_ids: Range<FileId>,
    scope: SurveyScope,
) -> Result<BTreeSet<Column>> {
    let end = file_ids.end;
    let read_page = |start: FileId| async move {
        let files = head.get_files(start..end.min(start + PAGE_FILE_COUNT)).await?;
        Result::Ok(stream::iter((start..).zip(files).map(Result::Ok)))
    };
    let pages = stream::iter(file_ids.step_by(PAGE_FILE_COUNT as usize)).then(read_page);
    let lists = pages.try_flatten().map_ok(|(file_id, file)| async move {
        let list = match scope {
            SurveyScope::Footers => reader.survey_footer(&file, budget).await,
            SurveyScope::Values => reader.survey_columns(&file, head.get_settings(), budget).await,
        };
        match list {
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
