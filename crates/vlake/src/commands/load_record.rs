//! The record of an unfinished `ingest`, from which the same command gets its idempotency key.
//!
//! A killed process prints nothing, so the record is written before the first commit. The key cannot be
//! derived from the input alone: a second load of a file that was loaded whole must commit again.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{Read, Seek, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_client::{Client, ErrorCode, RowFormat, TableStatus};

use super::bulk::{get_error_code, retry_refusals};
use super::load_appender::{format_batch_key, is_key_used};

/// How long the nodes keep an idempotency key.
const KEY_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const REVOCATION_CONCURRENCY: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct Load {
    pub key: String,
    /// The table's snapshot before the first commit.
    pub snapshot: u64,
    #[serde(default)]
    pub input: LoadInput,
}

#[derive(PartialEq, Eq)]
pub enum KeyState {
    Unused,
    /// The table has the load's first batch, visible or pending.
    Committed,
    /// The load has no commit, and can get none.
    Revoked,
}

impl Load {
    /// The repeat of a revocation succeeds, and changes nothing.
    pub async fn get_key_state(&self, client: &Client, table: &str) -> Result<KeyState> {
        if !is_key_used(client, table, &format_batch_key(&self.key, 0)).await? {
            return Ok(KeyState::Unused);
        }
        let is_revoked = self.revoke_batch(client, table, 0).await?;
        Ok(if is_revoked { KeyState::Revoked } else { KeyState::Committed })
    }

    /// No request of the load commits after this. Returns false if the load has a commit.
    pub async fn revoke_missing_batches(&self, client: &Client, table: &str) -> Result<bool> {
        // The other batches are sent only after the first has committed.
        if self.revoke_batch(client, table, 0).await? {
            return Ok(true);
        }
        stream::iter(1..self.input.batch_hashes.len())
            .map(|batch_index| self.revoke_batch(client, table, batch_index))
            .buffer_unordered(REVOCATION_CONCURRENCY)
            .try_for_each(async |_| Ok(()))
            .await?;
        Ok(false)
    }

    /// Commits an empty delete with the key of a batch, so that a request that is still in progress
    /// fails. Returns false if the batch has committed.
    pub async fn revoke_batch(
        &self,
        client: &Client,
        table: &str,
        batch_index: usize,
    ) -> Result<bool> {
        let key = format_batch_key(&self.key, batch_index);
        match retry_refusals(|| client.delete(table, Vec::new(), Some(&key))).await {
            Err(error) if get_error_code(&error) == Some(ErrorCode::IdempotencyKeyReused) => {
                Ok(false)
            }
            result => result.map(|_| true),
        }
    }
}

/// The same in every release, and for every format.
pub fn compute_content_hash(content: Bytes) -> u128 {
    vlake_table::Write::Append { format: RowFormat::Parquet, content }.compute_hash()
}

/// Identifies the rows of a load also among other files, or in other batches.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LoadInput {
    /// Canonical, and without pipes.
    pub paths: BTreeSet<String>,
    /// In the order of the commits.
    pub batch_hashes: Vec<u128>,
}

impl LoadInput {
    /// Identifies the requests of the load.
    pub fn compute_hash(&self) -> u128 {
        compute_content_hash(self.batch_hashes.iter().flat_map(|it| it.to_le_bytes()).collect())
    }

    pub fn is_overlapping(&self, other: &Self) -> bool {
        !self.paths.is_disjoint(&other.paths) || other.count_batches_in(self) > 0
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        !self.paths.is_empty() && self.paths.is_subset(&other.paths)
            || self.count_batches_in(other) == self.batch_hashes.len()
    }

    fn count_batches_in(&self, other: &Self) -> usize {
        let hashes = BTreeSet::from_iter(&other.batch_hashes);
        self.batch_hashes.iter().filter(|hash| hashes.contains(hash)).count()
    }
}

/// Locked for as long as the command runs.
pub struct LoadRecord {
    path: PathBuf,
    file: File,
    /// The load that an earlier run has left unfinished.
    pub unfinished_load: Option<Load>,
}

impl LoadRecord {
    /// `input_hash` identifies the requests of the load.
    pub fn open(table: &TableStatus, input_hash: u128) -> Result<Self> {
        let name = format!("{}-{}-{input_hash:032x}", table.name, table.uuid);
        Self::open_path(get_record_directory()?.join(name))
    }

    /// The records of the table's stopped loads that share a file or a batch with `input`, except
    /// those that are open.
    pub fn list_overlapping(table: &TableStatus, input: &LoadInput) -> Vec<Self> {
        let prefix = format!("{}-{}-", table.name, table.uuid);
        let entries = get_record_directory().ok().and_then(|it| fs::read_dir(it).ok());
        // Locking the record of an unrelated load would keep its command from opening it.
        let is_overlapping = |path: &PathBuf| {
            let load = fs::read(path).ok().and_then(|it| serde_json::from_slice::<Load>(&it).ok());
            load.is_some_and(|load| load.input.is_overlapping(input))
        };
        (entries.into_iter().flatten().flatten())
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
            .map(|entry| entry.path())
            .filter(is_overlapping)
            .filter_map(|path| Self::open_path(path).ok())
            .collect()
    }

    fn open_path(path: PathBuf) -> Result<Self> {
        let open_file = || {
            path.parent().map(fs::create_dir_all).transpose()?;
            let mut options = File::options();
            let mut file =
                options.read(true).write(true).create(true).truncate(false).open(&path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => bail!("another command is loading the same rows"),
                result => result?,
            }
            let mut content = Vec::new();
            file.read_to_end(&mut content)?;
            // A run that did not complete its record has committed nothing.
            Ok((file, serde_json::from_slice(&content).ok()))
        };
        let (file, unfinished_load) =
            open_file().with_context(|| format!("cannot record the load in {path:?}"))?;
        Ok(Self { path, file, unfinished_load })
    }

    /// The key of the unfinished load. Fails if resuming it could omit rows or repeat them.
    pub fn find_key(&self, table: &TableStatus) -> Result<Option<&str>> {
        let Some(Load { key, snapshot, .. }) = &self.unfinished_load else { return Ok(None) };
        if table.snapshot != *snapshot && self.is_expired()? {
            bail!(
                "an earlier run with these rows stopped over 24 hours ago, and may have committed some: \
                 add --upsert to load each id once, or an unused --idempotency-key to append all rows"
            );
        }
        if table.last_delete_snapshot > *snapshot {
            bail!(
                "an earlier run with these rows has stopped, and rows were deleted since it began: add \
                 --idempotency-key {key} to commit only what it has not, or an unused key to append all rows"
            );
        }
        Ok(Some(key))
    }

    /// Whether the nodes may have forgotten the load's key.
    pub fn is_expired(&self) -> Result<bool> {
        Ok(self.file.metadata()?.modified()?.elapsed().unwrap_or_default() > KEY_LIFETIME)
    }

    /// Durable when it returns.
    pub fn save(&mut self, load: &Load) -> Result<()> {
        let mut write_file = || {
            self.file.set_len(0)?;
            self.file.rewind()?;
            self.file.write_all(&serde_json::to_vec(load)?)?;
            self.file.sync_all()?;
            File::open(self.path.with_file_name("."))?.sync_all()
        };
        write_file().with_context(|| format!("cannot record the load in {:?}", self.path))
    }

    pub fn remove(self) -> Result<()> {
        // A command that has opened the file already must not read the load either.
        let result = self.file.set_len(0).and_then(|()| fs::remove_file(&self.path));
        result.with_context(|| format!("cannot remove {:?}", self.path))
    }
}

fn get_record_directory() -> Result<PathBuf> {
    let directory = std::env::var_os("XDG_STATE_HOME")
        .filter(|directory| !directory.is_empty())
        .map(PathBuf::from)
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
        .context("neither XDG_STATE_HOME nor HOME is set")?;
    Ok(directory.join("vlake/loads"))
}
