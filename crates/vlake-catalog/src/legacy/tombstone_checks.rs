//! Compares a tombstone chunk of format version 2, which has no hash of its path, with the log.

use vlake_core::{Error, Result};

use crate::Operation;
use crate::log::Log;
use crate::state::checkpoint::TombstoneChunk;
use crate::state::command::Change;
use crate::state::references::Reference;
use crate::state::tombstones::TombstoneBatch;

/// The number of an old chunk's last batches that a read compares with the log, and that `verify` does.
const READ_COMPARED_BATCH_COUNT: usize = 2;
const VERIFY_COMPARED_BATCH_COUNT: usize = 64;

impl TombstoneChunk {
    /// Returns the batches, and whether the chunk has the hash of its path.
    async fn read_with_hash_flag(&self, log: &Log) -> Result<(Vec<TombstoneBatch>, bool)> {
        log.objects.read_with_hash_flag(&self.path, Reference::Tombstones(self.clone())).await
    }

    pub async fn read_batches(&self, log: &Log) -> Result<Vec<TombstoneBatch>> {
        let (batches, has_path_hash) = self.read_with_hash_flag(log).await?;
        if !has_path_hash {
            let comparison = self.compare_with_log(log, &batches, READ_COMPARED_BATCH_COUNT);
            match log.run_request(&self.path, Box::pin(comparison)).await {
                // The checkpoint does not depend on the entries before it, or on their side objects.
                Err(error) if !error.is_damage() => {
                    tracing::warn!(%error, "could not compare a tombstone chunk with the log");
                }
                result => result?,
            }
        }
        Ok(batches)
    }

    /// Fails if the chunk is damaged, or if it has no hash and the store cannot read the log.
    pub async fn verify_batches(&self, log: &Log) -> Result<()> {
        let (batches, has_path_hash) = self.read_with_hash_flag(log).await?;
        if !has_path_hash {
            self.compare_with_log(log, &batches, VERIFY_COMPARED_BATCH_COUNT).await?;
        }
        Ok(())
    }

    /// Compares the last `compared_count` of `batches` with their log entries.
    /// See journal/bugs/lake-tables/replaced-deletion-vectors-return-deleted-rows.md.
    async fn compare_with_log(
        &self,
        log: &Log,
        batches: &[TombstoneBatch],
        compared_count: usize,
    ) -> Result<()> {
        for batch in batches.iter().rev().take(compared_count) {
            if contradicts_log(log, batch).await? {
                let (path, entry_path) = (&self.path, log.get_path(batch.snapshot));
                return Err(Error::corrupt(format!(
                    "{path}: tombstone chunk does not have the ids of log entry {entry_path}"
                )));
            }
        }
        Ok(())
    }
}

/// Whether the entry of `batch` cannot have added it. False if that entry's ids are no longer stored.
async fn contradicts_log(log: &Log, batch: &TombstoneBatch) -> Result<bool> {
    let commands = match async { log.load_entry(log.read(batch.snapshot).await?).await }.await {
        Err(error) if error.is_damage() => return Ok(false),
        loaded => loaded?.commands,
    };
    let may_add_batch = |change: &Change| match change {
        Change::Operation(Operation::Delete { ids } | Operation::Upsert { ids, .. }) => {
            *ids == batch.ids
        }
        Change::Operation(Operation::GatedWrite { replaced_ids, .. }) => {
            replaced_ids.as_ref() == Some(&batch.ids)
        }
        // Several other operations add the ids of earlier entries.
        Change::Operation(_) => true,
        _ => false,
    };
    Ok(!commands.iter().any(|command| may_add_batch(&command.change)))
}
