//! Keeps old tombstones out of the checkpoint root, so that a checkpoint writes each only once.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result, SnapshotId};

use crate::objects::{Objects, StoredObject};
use crate::state::State;
use crate::tombstones::{TombstoneBatch, Tombstones};

const CHUNK_CONCURRENCY: usize = 8;

impl StoredObject for Vec<TombstoneBatch> {
    const FORMAT: Format = Format { name: "tombstone chunk", magic: *b"VLTS", version: 2 };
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
    /// The object's earlier batches are retired.
    live_batch_count: usize,
}

/// Returns the chunks of a checkpoint of `state`, and the tombstones that stay in its root.
pub(crate) async fn write_chunks(
    objects: &Objects,
    state: &State,
) -> Result<(Vec<TombstoneChunk>, Tombstones)> {
    let mut batches = state.tombstones.iterate_batches().peekable();
    let mut chunks = Vec::new();
    for chunk in state.tombstone_chunks.iter() {
        let take_batch = || batches.next_if(|batch| batch.snapshot <= chunk.last_snapshot);
        let live_batch_count = std::iter::from_fn(take_batch).count();
        if live_batch_count > 0 {
            chunks.push(TombstoneChunk { live_batch_count, ..chunk.clone() });
        }
    }
    let (mut groups, mut group, mut id_count) = (Vec::new(), Vec::new(), 0);
    while let Some(batch) = batches.next() {
        group.push(batch.clone());
        id_count += batch.ids.len();
        let ends_snapshot = batches.peek().is_none_or(|next| next.snapshot > batch.snapshot);
        if ends_snapshot && id_count >= objects.options.chunk_tombstone_count {
            groups.push((std::mem::take(&mut group), batch.snapshot));
            id_count = 0;
        }
    }
    let write_chunk = move |(group, last_snapshot): (Vec<TombstoneBatch>, _)| async move {
        let live_batch_count = group.len();
        let path = objects.stage(state, Arc::new(group)).await?;
        Ok::<_, Error>(TombstoneChunk {
            path,
            checkpoint_snapshot: state.id,
            last_snapshot,
            live_batch_count,
        })
    };
    let writes = stream::iter(groups).map(write_chunk).buffered(CHUNK_CONCURRENCY);
    chunks.extend(writes.boxed().try_collect::<Vec<_>>().await?);
    Ok((chunks, group.into()))
}

/// Returns all tombstones of `root`, a decoded checkpoint root.
pub(crate) async fn read_chunks(objects: &Objects, root: &State) -> Result<Tombstones> {
    let read_chunk = move |chunk: TombstoneChunk| async move {
        let mut batches: Vec<TombstoneBatch> = objects.read(&chunk.path).await?;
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
