//! Keeps old tombstones out of the checkpoint root, so that a checkpoint writes each only once.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, FileId, Result, SnapshotId};

use crate::Operation;
use crate::legacy::references::Reference;
use crate::log::Log;
use crate::log::objects::{FORMAT_VERSION, Objects, StoredObject};
use crate::state::State;
use crate::state::command::Change;
use crate::state::tombstones::{TombstoneBatch, Tombstones};

const CHUNK_CONCURRENCY: usize = 8;
/// The number of an old chunk's last batches that a read compares with the log, and that `verify` does.
const READ_COMPARED_BATCH_COUNT: usize = 2;
const VERIFY_COMPARED_BATCH_COUNT: usize = 64;

impl StoredObject for Vec<TombstoneBatch> {
    const FORMAT: Format =
        Format { name: "tombstone chunk", magic: *b"VLTS", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "tombstones";
    const MEMORY_FACTOR: u64 = 4;
}

/// The batches of consecutive snapshots, as of the latest checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TombstoneChunk {
    pub path: Arc<str>,
    /// Of the checkpoint that wrote the object.
    pub checkpoint_snapshot: SnapshotId,
    last_snapshot: SnapshotId,
    last_file_id_end: FileId,
    /// The object's earlier batches are retired.
    live_batch_count: usize,
}

impl TombstoneChunk {
    pub fn matches_batches(&self, batches: &[TombstoneBatch]) -> bool {
        let last = batches.last().map(|batch| (batch.snapshot, batch.file_id_end));
        last == Some((self.last_snapshot, self.last_file_id_end))
    }

    /// Returns the batches, and whether the chunk has the hash of its path.
    async fn read_batches(&self, objects: &Objects) -> Result<(Vec<TombstoneBatch>, bool)> {
        objects.read_with_hash_flag(&self.path, Reference::Tombstones(self.clone())).await
    }

    /// Compares a chunk that has no hash of its path with the log. Fails if the store cannot read the log.
    pub async fn verify_batches(&self, log: &Log) -> Result<()> {
        let (batches, has_path_hash) = self.read_batches(&log.objects).await?;
        if !has_path_hash {
            self.compare_with_log(log, &batches, VERIFY_COMPARED_BATCH_COUNT).await?;
        }
        Ok(())
    }

    /// Compares the last `compared_count` of `batches` with their log entries.
    /// See journal/bug-replaced-deletion-vectors-return-deleted-rows.md.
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

/// The batches of a new chunk, and the last one's snapshot.
type Group = (Vec<TombstoneBatch>, SnapshotId);

/// The number of leading `chunks` that the store confirms to exist. A checkpoint that reused a lost chunk
/// could not be replayed from its parent, which needs that chunk too.
async fn count_reusable_chunks(objects: &Objects, chunks: Vec<TombstoneChunk>) -> usize {
    let check_presence = move |chunk: TombstoneChunk| async move {
        matches!(objects.store.head(&chunk.path).await, Ok(Some(_)))
    };
    let presence = stream::iter(chunks).map(check_presence).buffered(CHUNK_CONCURRENCY);
    presence.take_while(|is_present| future::ready(*is_present)).boxed().count().await
}

/// Returns the chunks that stay, which are among the first `reusable_count`, the new ones, and the
/// remaining tombstones.
fn plan_chunks(
    state: &State,
    reusable_count: usize,
    min_id_count: usize,
) -> (Vec<TombstoneChunk>, Vec<Group>, Tombstones) {
    let live_batches: Vec<_> = state.tombstones.iterate_batches().collect();
    let (mut chunks, mut kept_count) = (Vec::new(), 0);
    for chunk in &state.tombstone_chunks[..reusable_count] {
        let is_stored = |batch: &&TombstoneBatch| batch.snapshot <= chunk.last_snapshot;
        let stored = &live_batches[kept_count..];
        let stored = &stored[..stored.partition_point(is_stored)];
        // A release extends the last batches, which are then written again.
        if stored.last().is_some_and(|batch| batch.file_id_end != chunk.last_file_id_end) {
            break;
        }
        let live_batch_count = stored.len();
        kept_count += live_batch_count;
        if live_batch_count > 0 {
            chunks.push(TombstoneChunk { live_batch_count, ..chunk.clone() });
        }
    }
    let (mut groups, mut group, mut id_count) = (Vec::new(), Vec::new(), 0);
    let mut batches = live_batches[kept_count..].iter().copied().peekable();
    while let Some(batch) = batches.next() {
        group.push(batch.clone());
        id_count += batch.ids.len();
        let ends_snapshot = batches.peek().is_none_or(|next| next.snapshot > batch.snapshot);
        if ends_snapshot && id_count >= min_id_count {
            groups.push((std::mem::take(&mut group), batch.snapshot));
            id_count = 0;
        }
    }
    (chunks, groups, group.into())
}

/// Returns the chunks of a checkpoint of `state`, and the tombstones that stay in its root.
pub(crate) async fn write_chunks(
    objects: &Objects,
    state: &State,
) -> Result<(Vec<TombstoneChunk>, Tombstones)> {
    let reusable_count = count_reusable_chunks(objects, state.tombstone_chunks.to_vec()).await;
    let (mut chunks, groups, rest) =
        plan_chunks(state, reusable_count, objects.options.chunk_tombstone_count);
    let write_chunk = move |(group, last_snapshot): Group| async move {
        let live_batch_count = group.len();
        let last_file_id_end = group[live_batch_count - 1].file_id_end;
        let path = objects.stage(state, Arc::new(group)).await?;
        Ok::<_, Error>(TombstoneChunk {
            path,
            checkpoint_snapshot: state.id,
            last_snapshot,
            last_file_id_end,
            live_batch_count,
        })
    };
    let writes = stream::iter(groups).map(write_chunk).buffered(CHUNK_CONCURRENCY);
    chunks.extend(writes.boxed().try_collect::<Vec<_>>().await?);
    Ok((chunks, rest))
}

/// Returns all tombstones of `root`, a decoded checkpoint root.
pub(crate) async fn read_chunks(log: &Log, root: &State) -> Result<Tombstones> {
    let read_chunk = move |chunk: TombstoneChunk| async move {
        let (mut batches, has_path_hash) = chunk.read_batches(&log.objects).await?;
        if !has_path_hash {
            let comparison = chunk.compare_with_log(log, &batches, READ_COMPARED_BATCH_COUNT);
            match log.run_request(&chunk.path, Box::pin(comparison)).await {
                // The checkpoint does not depend on the entries before it, or on their side objects.
                Err(error) if !error.is_damage() => {
                    tracing::warn!(%error, "could not compare a tombstone chunk with the log");
                }
                result => result?,
            }
        }
        let retired_count = batches.len().checked_sub(chunk.live_batch_count).ok_or_else(|| {
            Error::corrupt(format!("{} has fewer batches than its checkpoint records", chunk.path))
        })?;
        Ok::<_, Error>(batches.split_off(retired_count))
    };
    let reads = stream::iter(root.tombstone_chunks.to_vec()).map(read_chunk);
    let mut batches = reads.buffered(CHUNK_CONCURRENCY).boxed().try_concat().await?;
    batches.extend(root.tombstones.iterate_batches().cloned());
    Ok(batches.into())
}
