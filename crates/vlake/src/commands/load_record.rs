//! The record of an unfinished `ingest`, from which the same command gets its idempotency key.
//!
//! A killed process prints nothing, so the record is written before the first commit. The key cannot be
//! derived from the input alone: a second load of a file that was loaded whole must commit again.

use std::fs::{self, File, TryLockError};
use std::io::{Read, Seek, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use vlake_client::TableStatus;

/// How long the nodes keep an idempotency key.
const KEY_LIFETIME: Duration = Duration::from_secs(24 * 3600);

#[derive(Serialize, Deserialize)]
pub struct Load {
    pub key: String,
    /// The table's snapshot before the first commit.
    pub snapshot: u64,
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
        let directory = std::env::var_os("XDG_STATE_HOME")
            .filter(|directory| !directory.is_empty())
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))
            .context("neither XDG_STATE_HOME nor HOME is set")?
            .join("vlake/loads");
        let path = directory.join(format!("{}-{}-{input_hash:032x}", table.name, table.uuid));
        let open_file = || {
            fs::create_dir_all(&directory)?;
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
        let Some(Load { key, snapshot }) = &self.unfinished_load else { return Ok(None) };
        let age = self.file.metadata()?.modified()?.elapsed().unwrap_or_default();
        if table.snapshot != *snapshot && age > KEY_LIFETIME {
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
