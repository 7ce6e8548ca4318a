//! The local records from which an `ingest` without a key gets that of an earlier run.
//!
//! The table cannot tell whether a command has outlived the commit that finished its load. So the
//! command keeps a record during that commit. Before format version 4, it kept one for the whole load.
//! The table keeps the id of the directory that has the record, and refuses the same files from any other.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use vlake_client::TableStatus;

/// How long the nodes keep an idempotency key.
const KEY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const ID_FILE_NAME: &str = ".id";

#[derive(Serialize, Deserialize)]
struct StoredRecord {
    key: String,
    /// The table's snapshot before the first commit of the run.
    snapshot: u64,
    input: RecordedInput,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RecordedInput {
    pub paths: Vec<String>,
    pub batch_hashes: Vec<u128>,
    /// Of each file. Empty in a record from before format version 4, whose key the node refuses.
    #[serde(default)]
    pub first_row_hashes: Vec<u64>,
}

struct LoadRecord {
    path: PathBuf,
    stored: StoredRecord,
    is_expired: bool,
    /// Whether the new input has all its files or all its batches.
    is_included: bool,
}

/// The records of a table that share a file or a batch with a new input.
pub struct LoadRecords<'a> {
    table: &'a TableStatus,
    input: RecordedInput,
    records: Vec<LoadRecord>,
}

impl<'a> LoadRecords<'a> {
    pub fn read_overlapping(table: &'a TableStatus, input: RecordedInput) -> Self {
        let paths = HashSet::<_>::from_iter(&input.paths);
        let hashes = HashSet::<_>::from_iter(&input.batch_hashes);
        let first_rows = HashSet::<_>::from_iter(&input.first_row_hashes);
        let read_record = |path: PathBuf| {
            // A run that did not complete its record has sent no request that depends on it.
            let stored: StoredRecord = serde_json::from_slice(&fs::read(&path).ok()?).ok()?;
            let age = fs::metadata(&path).ok()?.modified().ok()?.elapsed().unwrap_or_default();
            let input = &stored.input;
            let path_count = input.paths.iter().filter(|it| paths.contains(it)).count();
            let batch_count = input.batch_hashes.iter().filter(|it| hashes.contains(it)).count();
            let shares_first_row = input.first_row_hashes.iter().any(|it| first_rows.contains(it));
            let is_included = path_count > 0 && path_count == input.paths.len()
                || batch_count == input.batch_hashes.len();
            let record = LoadRecord { path, stored, is_expired: age > KEY_LIFETIME, is_included };
            (path_count + batch_count > 0 || shares_first_row).then_some(record)
        };
        let prefix = format_prefix(table);
        let entries = get_record_directory().ok().and_then(|it| fs::read_dir(it).ok());
        let entries = (entries.into_iter().flatten().flatten())
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
        let records = entries.filter_map(|entry| read_record(entry.path())).collect();
        Self { table, input, records }
    }

    fn find_same_input(&self) -> Option<&StoredRecord> {
        let mut records = self.records.iter().map(|record| &record.stored);
        records.find(|record| record.input.batch_hashes == self.input.batch_hashes)
    }

    /// Returns the key of the run with the same input. Fails if an append without a key could omit
    /// rows or repeat them.
    pub fn find_key(&self) -> Result<Option<String>> {
        let same_key = self.find_same_input().map(|record| &record.key);
        for LoadRecord { path, stored: StoredRecord { key, snapshot, .. }, is_expired, .. } in
            &self.records
        {
            let has_same_input = same_key == Some(key);
            let cause = if *is_expired {
                "it is over 24 hours old:".to_owned()
            } else if has_same_input && self.table.last_delete_snapshot > *snapshot {
                format!(
                    "rows were deleted since it began: add --idempotency-key {key} to commit only \
                     what it has not, or"
                )
            } else if !has_same_input {
                "the input or --batch-size has changed since: finish it with its own input, or"
                    .into()
            } else {
                continue;
            };
            bail!(
                "{} records a stopped load with some of these files or rows, and {cause} add \
                 --upsert to load each id once, or an unused --idempotency-key to append all rows",
                path.display()
            );
        }
        Ok(same_key.cloned())
    }

    /// Records `key` for the new input, which has `digest`. The record is durable when this returns.
    pub fn save_key(&mut self, key: &str, digest: &str) -> Result<()> {
        if self.input.first_row_hashes.is_empty() {
            return Ok(());
        }
        let directory = get_record_directory()?;
        create_directory_id(&directory)
            .with_context(|| format!("cannot write to {directory:?}"))?;
        if self.find_same_input().is_some() {
            return Ok(());
        }
        let input = self.input.clone();
        let stored = StoredRecord { key: key.into(), snapshot: self.table.snapshot, input };
        let path = directory.join(format_prefix(self.table) + digest);
        let write_file = || {
            let mut file = File::create(&path)?;
            file.write_all(&serde_json::to_vec(&stored)?)?;
            file.sync_all()?;
            sync_directory(&directory)
        };
        write_file().with_context(|| format!("cannot record the load in {path:?}"))?;
        self.records.push(LoadRecord { path, stored, is_expired: false, is_included: true });
        Ok(())
    }

    /// Call it as the last step, when the table has all rows of the new input. The removal is durable when
    /// this returns.
    pub fn remove_included(self) -> Result<()> {
        let remove_file = |LoadRecord { path, .. }: &LoadRecord| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => (result.and_then(|()| path.parent().map_or(Ok(()), sync_directory)))
                .with_context(|| format!("cannot remove {path:?}")),
        };
        self.records.iter().filter(|record| record.is_included).try_for_each(remove_file)
    }
}

/// The random text that identifies the directory of the records. It is absent until a record is saved.
pub fn read_directory_id() -> Option<String> {
    let text = fs::read_to_string(get_record_directory().ok()?.join(ID_FILE_NAME)).ok()?;
    text.lines().next().map(str::to_owned)
}

/// Concurrent commands may each append a line, and agree on the first. The id is durable when this returns.
fn create_directory_id(directory: &Path) -> std::io::Result<()> {
    let new_directories = Vec::from_iter(directory.ancestors().take_while(|it| !it.exists()));
    fs::create_dir_all(directory)?;
    let mut file = File::options().append(true).create(true).open(directory.join(ID_FILE_NAME))?;
    if file.metadata()?.len() == 0 {
        file.write_all(format!("{:032x}\n", rand::random::<u128>()).as_bytes())?;
    }
    file.sync_all()?;
    let parents = new_directories.into_iter().filter_map(Path::parent);
    parents.chain([directory]).try_for_each(sync_directory)
}

fn sync_directory(path: &Path) -> std::io::Result<()> {
    // The parent of a relative path with one component is empty.
    File::open(path.join("."))?.sync_all()
}

fn format_prefix(table: &TableStatus) -> String {
    format!("{}-{}-", table.name, table.uuid)
}

fn get_record_directory() -> Result<PathBuf> {
    let directory = std::env::var_os("XDG_STATE_HOME")
        .filter(|directory| !directory.is_empty())
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
        .context("neither XDG_STATE_HOME nor HOME is set")?;
    Ok(directory.join("vlake/loads"))
}
