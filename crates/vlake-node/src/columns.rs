//! Records in the catalog which columns the files of format version 1 have. Until that is done, a
//! search of such a table cannot tell a mistyped column from one that its results lack.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use tokio::time::sleep;
use vlake_catalog::{Catalog, Operation};
use vlake_core::{Environment, ErrorKind, FileId, Priority, Result};
use vlake_storage::Store;
use vlake_table::Reader;

const COMMIT_FILE_COUNT: FileId = 4096;
const CONCURRENT_READ_COUNT: usize = 16;
/// Also after a conflict, which shows that another node is doing the work.
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// Returns when all tables are done. No later commit adds a file of version 1.
pub(crate) async fn record_all_columns(
    environment: Environment,
    store: Arc<dyn Store>,
    catalog: Catalog,
) {
    let mut names = loop {
        match catalog.list_tables().await {
            Ok(names) => break names,
            Err(_) => sleep(RETRY_DELAY).await,
        }
    };
    while !names.is_empty() {
        for name in std::mem::take(&mut names) {
            match record_columns(&environment, &store, &catalog, &name).await {
                Err(error) if error.kind() != ErrorKind::TableNotFound => {
                    tracing::info!(table = name, %error, "recording the columns of old files will resume");
                    names.push(name);
                }
                _ => {}
            }
        }
        if !names.is_empty() {
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn record_columns(
    environment: &Environment,
    store: &Arc<dyn Store>,
    catalog: &Catalog,
    name: &str,
) -> Result<()> {
    let table = catalog.open_table(name).await?;
    loop {
        let head = table.get_fresh_head().await?;
        let end = head.get_columns().get_unrecorded_file_ids().end;
        let file_ids = end.saturating_sub(COMMIT_FILE_COUNT)..end;
        if file_ids.is_empty() {
            return Ok(());
        }
        let reader = &Reader::new(environment.clone(), store.clone(), head.get_settings())
            .with_priority(Priority::Background);
        let lists = stream::iter(head.get_files(file_ids.clone()).await?).map(|file| async move {
            // No search can read a column of a lost file.
            reader
                .list_columns(&file)
                .await
                .or_else(|error| if error.is_damage() { Ok(Vec::new()) } else { Err(error) })
        });
        let mut columns = BTreeSet::new();
        let add_columns = |list| {
            columns.extend(list);
            future::ok(())
        };
        lists.buffer_unordered(CONCURRENT_READ_COUNT).try_for_each(add_columns).await?;
        let columns = columns.into_iter().collect();
        table.commit_with_key(&head, Operation::RecordColumns { file_ids, columns }, None).await?;
    }
}
