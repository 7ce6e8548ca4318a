//! `add-files`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use serde_json::json;
use vlake_catalog::canonicalize_registered_path;
use vlake_client::{
    AddFilesRequest, AttributeType, Client, ListStoreFilesRequest, NodeStatus, Registration,
    StoreFile, TableStatus,
};
use vlake_table::parse_partitions;

use super::Command;
use super::bulk::{BulkArguments, BulkSummary, flush_writes, retry_refusals};
use super::output::{Output, create_progress_bar, report_progress};

const MAX_BATCH_FILE_COUNT: usize = 1_000;
/// With the default `--concurrency`, a node that reads 20 MB/s answers within `--timeout-seconds`.
const BATCH_SIZE_PER_NODE: ByteSize = ByteSize::mib(256);

#[derive(Args)]
pub struct AddFiles {
    /// The table's name
    table: String,
    /// Files, or directories to search for *.parquet, relative to the store (. is all of it), or whole URLs
    /// or absolute paths below a --source of the nodes. Files
    /// that the table has already are skipped, so running the command again resumes it. So are the files of a
    /// directory that it has removed
    #[arg(required_unless_present = "remove", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// A file that leaves the table, as `vlake files` lists it. Repeatable. All files are then removed
    /// and added in one commit, and deleted rows stay deleted
    #[arg(long, value_name = "PATH")]
    remove: Vec<String>,
    /// Keep the updated rows of the removed files, with their old vectors
    #[arg(long, requires = "remove")]
    keep_updated_rows: bool,
    #[command(flatten)]
    bulk: BulkArguments,
}

/// The files under the prefixes, by path.
type Listing = BTreeMap<String, StoreFile>;

impl Command for AddFiles {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let client = &self.bulk.configure_client(client);
        if !self.remove.is_empty() {
            // Only visible files can be removed.
            flush_writes(client, &self.table).await?;
        }
        let table = client.get_table_status(&self.table).await?;
        // The pending files of an interrupted run count as registered, so both runs share one build.
        let listing = self.list_prefixes(client, &table.name).await?;
        let removed_paths: BTreeSet<String> =
            self.remove.iter().flat_map(|path| canonicalize_registered_path(path)).collect();
        let mut file_sizes = BTreeMap::new();
        for StoreFile { path, size_bytes, registration } in listing.values() {
            match registration {
                Some(Registration::Registered | Registration::Removed) => {}
                Some(Registration::Changed) if !removed_paths.contains(path) => bail!(
                    "file {path:?} has changed since its registration: add --remove {path:?} to \
                     replace its rows"
                ),
                _ => drop(file_sizes.insert(path.clone(), *size_bytes)),
            }
        }
        let mut file_count = file_sizes.len();

        let row_count =
            file_sizes.values().sum::<u64>() / (table.dimension * size_of::<f32>()) as u64;
        let writer =
            client.start_load(&table, row_count).await?.with_listed_snapshot(table.snapshot);
        let bar = create_progress_bar("files", file_count as u64);
        let is_kept =
            |path: &String| is_registered(&listing, path) && !removed_paths.contains(path);
        let mut first_batch = None;
        let batches = match self.remove.is_empty() {
            true => {
                first_batch = take_mixed_partitions(&mut file_sizes, &table);
                group_files(file_sizes, self.select_batch_size_bytes(client).await?)
            }
            // The node selects the files of a directory, by their content if their path is removed.
            false => {
                let is_added = |prefix: &&String| {
                    !canonicalize_registered_path(prefix).is_ok_and(|path| is_kept(&path))
                };
                let prefixes: BTreeSet<&String> = self.prefixes.iter().filter(is_added).collect();
                vec![prefixes.into_iter().cloned().collect()]
            }
        };
        let commit_batch = async |paths: Vec<String>| {
            let path_count = paths.len() as u64;
            let (remove, allow_field_ids) = (self.remove.clone(), self.bulk.allow_field_ids);
            let keep_updated_rows = self.keep_updated_rows;
            let request = AddFilesRequest { paths, remove, allow_field_ids, keep_updated_rows };
            let commit = || writer.change_files(&self.table, &request, None);
            let response = retry_refusals(commit).await?;
            bar.inc(path_count);
            Ok(response)
        };
        let serial_count = usize::from(first_batch.is_some());
        let commits = stream::iter(first_batch.into_iter().chain(batches)).map(&commit_batch);
        let commit_batches = self.bulk.run_commits(&table, commits, serial_count);
        let summary = tokio::select! {
            summary = commit_batches => summary,
            never = report_progress(&bar) => match never {},
        };
        let summary = summary.with_context(|| match self.remove.is_empty() {
            true => format!(
                "stopped after {} of {file_count} files; run again to resume",
                bar.position()
            ),
            false => {
                "the files are replaced wholly or not at all, as `vlake files` shows".to_owned()
            }
        })?;
        drop(bar);
        let BulkSummary { mut snapshot, row_count, .. } =
            summary.finish(&writer, &self.table).await?;
        if !writer.defers_writes() && file_count < listing.len() {
            // The skipped files may be pending.
            snapshot = snapshot.max(flush_writes(client, &self.table).await?);
        }
        if !self.remove.is_empty() {
            let later =
                self.list_prefixes(client, &table.name).await.context("the files are replaced")?;
            file_count =
                listing.keys().filter(|path| is_registered(&later, path) && !is_kept(path)).count();
        }
        let skipped_count = listing.len() - file_count;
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
            let is_removed = |file: &&StoreFile| file.registration == Some(Registration::Removed);
            let note = match listing.values().filter(is_removed).count() {
                0 => String::new(),
                count => format!(", of which {count} were removed since: name one to register it again"),
            };
            format!(
                "{removal}registered {file_count} files with {row_count} rows in snapshot {snapshot}; \
                 {skipped_count} were registered before{note}"
            )
        })
    }
}

impl AddFiles {
    /// All ingest nodes share the validation of a batch, so its duration does not depend on their number.
    async fn select_batch_size_bytes(&self, client: &Client) -> Result<u64> {
        let nodes = client.get_cluster_status().await?.nodes;
        let is_usable = |node: &&NodeStatus| {
            node.state == "ready" && node.roles.iter().any(|it| it == "ingest")
        };
        let node_count = nodes.iter().filter(is_usable).count().max(1);
        Ok(self.bulk.get_batch_size_bytes(BATCH_SIZE_PER_NODE * node_count as u64) as u64)
    }

    async fn list_prefixes(&self, client: &Client, table: &str) -> Result<Listing> {
        let (mut listing, bar) = (Listing::new(), create_progress_bar("listed", 0));
        for prefix in &self.prefixes {
            for file in list_prefix(client, table, prefix, &bar).await? {
                // A removed file is new if another prefix names it.
                if file.registration != Some(Registration::Removed)
                    || !listing.contains_key(&file.path)
                {
                    listing.insert(file.path.clone(), file);
                }
            }
        }
        Ok(listing)
    }
}

fn is_registered(listing: &Listing, path: &str) -> bool {
    listing.get(path).is_some_and(|file| file.registration == Some(Registration::Registered))
}

async fn list_prefix(
    client: &Client,
    table: &str,
    prefix: &str,
    bar: &ProgressBar,
) -> Result<Vec<StoreFile>> {
    let (prefix, table) = (prefix.to_owned(), Some(table.to_owned()));
    let mut request = ListStoreFilesRequest { prefix, after: None, table };
    let mut files = Vec::new();
    loop {
        let page = client.list_store_files(&request).await?;
        bar.inc_length(page.files.len() as u64);
        bar.inc(page.files.len() as u64);
        files.extend(page.files);
        request.after = page.next_after;
        if request.after.is_none() {
            let prefix = request.prefix;
            ensure!(!files.is_empty(), "the store has no Parquet file under prefix {prefix:?}");
            return Ok(files);
        }
    }
}

/// The first commit fixes the type of an attribute that has none, and an inferred type may refuse a file.
/// For each such attribute whose partitions suggest several types, this removes a file of each type from
/// `file_sizes`, to be committed first.
fn take_mixed_partitions(
    file_sizes: &mut BTreeMap<String, u64>,
    table: &TableStatus,
) -> Option<Vec<String>> {
    let mut examples: BTreeMap<String, Vec<(AttributeType, String)>> = (table.attributes.iter())
        .filter(|name| {
            !table.attribute_types.contains_key(*name) || table.inferred_attributes.contains(name)
        })
        .map(|name| (name.clone(), Vec::new()))
        .collect();
    for path in file_sizes.keys() {
        for partition in parse_partitions(path) {
            if let Some(examples) = examples.get_mut(&partition.name)
                && let Some(value_type) = partition.find_natural_type()
                && examples.iter().all(|(other, _)| *other != value_type)
            {
                examples.push((value_type, path.clone()));
            }
        }
    }
    let examples = examples.into_values().filter(|examples| examples.len() > 1).flatten();
    let paths = examples.map(|(_, path)| path);
    let paths = paths.filter(|path| file_sizes.remove(path).is_some());
    Some(Vec::from_iter(paths)).filter(|paths| !paths.is_empty())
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
