//! `add-files`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, stream};
use serde_json::json;
use vlake_client::{Client, ListFilesRequest, ListStoreFilesRequest, MAX_PAGE_SIZE};

use super::Command;
use super::bulk::{BulkArguments, BulkSummary, flush_writes, retry_refusals};
use super::output::{Output, create_progress_bar};
use super::tables::list_all_files;

const MAX_BATCH_FILE_COUNT: usize = 1_000;

#[derive(Args)]
pub struct AddFiles {
    /// The table's name
    table: String,
    /// Files, or directories to search for *.parquet, relative to the store (. is all of it), or whole URLs
    /// or absolute paths below a --source of the nodes. Files
    /// that the table has already are skipped, so running the command again resumes it
    #[arg(required_unless_present = "remove", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// A file that leaves the table, as `vlake files` lists it. Repeatable. All files are then removed
    /// and added in one commit, and deleted rows stay deleted
    #[arg(long, value_name = "PATH")]
    remove: Vec<String>,
    #[command(flatten)]
    bulk: BulkArguments,
}

impl Command for AddFiles {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let client = &self.bulk.configure_client(client);
        // The pending files of an interrupted run are not listed until they are visible.
        flush_writes(client, &self.table).await?;
        let table = client.get_table_status(&self.table).await?;
        let mut file_sizes = BTreeMap::new();
        for prefix in &self.prefixes {
            file_sizes.extend(list_prefix(client, prefix).await?);
        }
        let found_count = file_sizes.len();
        let registered = list_registered_paths(client, &self.table).await?;
        let is_replaced =
            |path: &String| self.remove.contains(path) && self.prefixes.contains(path);
        file_sizes.retain(|path, _| !registered.contains(path) || is_replaced(path));
        let (file_count, skipped_count) = (file_sizes.len(), found_count - file_sizes.len());

        let row_count =
            file_sizes.values().sum::<u64>() / (table.dimension * size_of::<f32>()) as u64;
        let writer = client.start_load(&table, row_count).await?;
        let bar = create_progress_bar("files", file_count as u64);
        let batches = match self.remove.is_empty() {
            true => group_files(file_sizes, self.bulk.get_batch_size_bytes() as u64),
            false => vec![file_sizes.into_keys().collect()],
        };
        let commits = stream::iter(batches).map(async |paths: Vec<String>| {
            let path_count = paths.len() as u64;
            let commit =
                || writer.replace_files(&self.table, paths.clone(), self.remove.clone(), None);
            let response = retry_refusals(commit).await?;
            bar.inc(path_count);
            Ok(response)
        });
        let summary = self.bulk.run_commits(&table, commits).await.with_context(|| {
            format!("stopped after {} of {file_count} files; run again to resume", bar.position())
        })?;
        drop(bar);
        let BulkSummary { snapshot, row_count, .. } = summary.finish(&writer, &self.table).await?;
        let value = json!({
            "snapshot": snapshot,
            "row_count": row_count,
            "file_count": file_count,
            "skipped_file_count": skipped_count,
            "removed_file_count": self.remove.len(),
        });
        output.print(&value, |_| {
            let removal = match self.remove.len() {
                0 => String::new(),
                count => format!("removed {count} files and "),
            };
            format!(
                "{removal}registered {file_count} files with {row_count} rows in snapshot {snapshot}; \
                 {skipped_count} were registered before"
            )
        })
    }
}

async fn list_prefix(client: &Client, prefix: &str) -> Result<Vec<(String, u64)>> {
    let mut request = ListStoreFilesRequest { prefix: prefix.to_owned(), after: None };
    let mut files = Vec::new();
    loop {
        let page = client.list_store_files(&request).await?;
        files.extend(page.files.into_iter().map(|file| (file.path, file.size_bytes)));
        request.after = page.next_after;
        if request.after.is_none() {
            ensure!(!files.is_empty(), "the store has no Parquet file under prefix {prefix:?}");
            return Ok(files);
        }
    }
}

async fn list_registered_paths(client: &Client, table: &str) -> Result<BTreeSet<String>> {
    let limit = Some(MAX_PAGE_SIZE);
    let request = ListFilesRequest { limit, omit_deleted_rows: true, ..Default::default() };
    let list = list_all_files(client, table, request).await?;
    Ok(list.files.into_iter().map(|file| file.path).collect())
}

fn group_files(file_sizes: BTreeMap<String, u64>, batch_size_bytes: u64) -> Vec<Vec<String>> {
    let mut batches: Vec<Vec<String>> = Vec::new();
    let mut free_bytes = 0;
    for (path, size_bytes) in file_sizes {
        match batches.last_mut() {
            Some(batch) if size_bytes <= free_bytes && batch.len() < MAX_BATCH_FILE_COUNT => {
                batch.push(path);
            }
            _ => {
                batches.push(vec![path]);
                free_bytes = batch_size_bytes;
            }
        }
        free_bytes = free_bytes.saturating_sub(size_bytes);
    }
    batches
}
