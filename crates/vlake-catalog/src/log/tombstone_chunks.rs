//! Keeps old tombstones out of the checkpoint root, so that a checkpoint writes each only once.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_core::envelope::Format;
use vlake_core::{Error, Result, SnapshotId};

use crate::log::Log;
use crate::log::applied_entries::ReplayPurpose;
use crate::log::objects::{FORMAT_VERSION, Objects, StoredObject, measure_content_bytes};
use crate::log::replay_queue::charge_replay;
use crate::state::State;
use crate::state::checkpoint::TombstoneChunk;
use crate::state::tombstones::{TombstoneBatch, Tombstones};

const CHUNK_CONCURRENCY: usize = 8;
/// A cached chunk takes at most one part in this many of the cache. A larger one would evict what searches of the head need.
const CACHE_DIVISOR: usize = 32;

impl StoredObject for Vec<TombstoneBatch> {
    const FORMAT: Format =
        Format { name: "tombstone chunk", magic: *b"VLTS", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "tombstones";
    const MEMORY_FACTOR: u64 = 4;
}

/// The batches of a new chunk, and the last one's snapshot.
type Group = (Vec<TombstoneBatch>, SnapshotId);

/// The leading `chunks` that a checkpoint of `snapshot` can reuse. One that reused a lost or damaged chunk
/// could not be replayed from its parent, which needs that chunk too. All must exist, and the one that
/// has gone longest without a check is read, so that the cost does not grow with the tombstones.
async fn select_reusable_chunks(
    objects: &Objects,
    chunks: &[TombstoneChunk],
    snapshot: SnapshotId,
) -> Vec<TombstoneChunk> {
    let oldest = chunks.iter().min_by_key(|it| it.checkpoint_snapshot.max(it.checked_snapshot));
    let check_chunk = move |chunk: TombstoneChunk| async move {
        if oldest.is_some_and(|oldest| oldest.path == chunk.path) {
            objects.check_envelope::<Vec<TombstoneBatch>>(&chunk.path).await.ok()?;
            return Some(TombstoneChunk { checked_snapshot: snapshot, ..chunk });
        }
        objects.store.head(&chunk.path).await.ok()?.map(|_| chunk)
    };
    let checks = stream::iter(chunks.to_vec()).map(check_chunk).buffered(CHUNK_CONCURRENCY);
    checks.scan((), |(), chunk| future::ready(chunk)).boxed().collect().await
}

/// Returns the chunks that stay, which are among `reusable_chunks`, the new ones, and the
/// remaining tombstones.
fn plan_chunks(
    state: &State,
    reusable_chunks: &[TombstoneChunk],
    min_id_count: usize,
) -> (Vec<TombstoneChunk>, Vec<Group>, Tombstones) {
    let live_batches: Vec<_> = state.tombstones.iterate_batches().collect();
    let (mut chunks, mut kept_count) = (Vec::new(), 0);
    for chunk in reusable_chunks {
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

/// Returns the chunks of a checkpoint of `state`, and the tombstones that stay in its root. It reuses
/// at most the first `max_reused_count` chunks of its parent.
pub(crate) async fn write_chunks(
    objects: &Objects,
    state: &State,
    max_reused_count: usize,
) -> Result<(Vec<TombstoneChunk>, Tombstones)> {
    let candidates = &state.tombstone_chunks[..max_reused_count.min(state.tombstone_chunks.len())];
    let reusable_chunks = select_reusable_chunks(objects, candidates, state.id).await;
    let (mut chunks, groups, rest) =
        plan_chunks(state, &reusable_chunks, objects.options.chunk_tombstone_count);
    let write_chunk = move |(group, last_snapshot): Group| async move {
        let live_batch_count = group.len();
        let last_file_id_end = group[live_batch_count - 1].file_id_end;
        let path = objects.stage(state, Arc::new(group)).await?;
        Ok::<_, Error>(TombstoneChunk {
            path,
            checkpoint_snapshot: state.id,
            checked_snapshot: 0,
            last_snapshot,
            last_file_id_end,
            live_batch_count,
        })
    };
    let writes = stream::iter(groups).map(write_chunk).buffered(CHUNK_CONCURRENCY);
    chunks.extend(writes.boxed().try_collect::<Vec<_>>().await?);
    Ok((chunks, rest))
}

async fn load_batches(log: &Log, chunk: &TombstoneChunk) -> Result<Vec<TombstoneBatch>> {
    if log.purpose != ReplayPurpose::Read {
        return chunk.read_batches(log).await;
    }
    let get_size_bytes = |batches: &Vec<TombstoneBatch>| {
        measure_content_bytes(batches) * <Vec<TombstoneBatch>>::MEMORY_FACTOR as usize
    };
    if let Some(batches) = log.objects.find_cached::<Vec<TombstoneBatch>>(&chunk.path) {
        let copy_batches = move || (get_size_bytes(&batches), batches.to_vec());
        let (size_bytes, batches) = log.objects.run_job(true, copy_batches).await;
        charge_replay(size_bytes).await;
        return Ok(batches);
    }
    let batches = chunk.read_batches(log).await?;
    let (objects, path) = (log.objects.clone(), chunk.path.clone());
    let cache_batches = move || {
        if get_size_bytes(&batches) <= objects.options.cache_size_bytes / CACHE_DIVISOR {
            objects.insert(path, Arc::new(batches.clone()));
        }
        batches
    };
    Ok(log.objects.run_job(true, cache_batches).await)
}

/// Returns all tombstones of `root`, a decoded checkpoint root.
pub(crate) async fn read_chunks(log: &Log, root: &State) -> Result<Tombstones> {
    let read_chunk = move |chunk: TombstoneChunk| async move {
        let mut batches = load_batches(log, &chunk).await?;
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
