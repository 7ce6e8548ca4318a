//! Checkpoints. One moves the bulk of the state into chunks, and stores the rest as a root from
//! which the log can be replayed. It writes only what changed since its parent.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_core::envelope::Format;
use vlake_core::{FileId, Result};

use crate::CatalogOptions;
use crate::log::keys;
use crate::log::objects::{FORMAT_VERSION, Objects, StoredObject};
use crate::log::tombstone_chunks;
use crate::state::State;
use crate::state::checkpoint::Checkpoint;
use crate::state::checkpoint::{DeletionMerge, FileChunk};

impl StoredObject for State {
    const FORMAT: Format =
        Format { name: "checkpoint root", magic: *b"VLCP", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "checkpoint";
    const MEMORY_FACTOR: u64 = 4;
}

/// How many leading key runs and tombstone chunks of its parent a checkpoint may keep.
#[derive(Clone, Copy)]
pub(crate) struct ReuseLimits {
    pub key_run_count: usize,
    pub tombstone_chunk_count: usize,
    /// It must keep this many key runs, because the last of them cannot be read.
    pub unmerged_key_run_count: usize,
}

impl ReuseLimits {
    pub const ALL: Self = Self {
        key_run_count: usize::MAX,
        tombstone_chunk_count: usize::MAX,
        unmerged_key_run_count: 0,
    };

    /// Keeps exactly the first `key_run_count` key runs, and no tombstone chunk.
    pub fn for_upgrade(key_run_count: usize) -> Self {
        Self { key_run_count, tombstone_chunk_count: 0, unmerged_key_run_count: key_run_count }
    }
}

impl Checkpoint {
    pub fn is_due(state: &State, options: &CatalogOptions) -> bool {
        state.id - state.checkpoint.snapshot >= options.checkpoint_interval
            || state.tail_files.len() >= 4 * options.chunk_file_count
            || state.recent_keys.len() >= 8 * options.chunk_key_count
    }

    /// Stages all objects of a checkpoint of `state`.
    pub async fn write(objects: &Objects, state: &State) -> Result<Self> {
        Self::write_with(objects, state, ReuseLimits::ALL).await
    }

    pub async fn write_with(objects: &Objects, state: &State, limits: ReuseLimits) -> Result<Self> {
        let kept_counts = limits.unmerged_key_run_count..=limits.key_run_count;
        let write_keys = keys::write_run(objects, state, kept_counts);
        let ((new_file_chunks, deletions), (kept_key_run_count, new_key_run)) =
            future::try_join(write_files(objects, state), write_keys).await?;
        let (tombstone_chunks, tombstones) =
            tombstone_chunks::write_chunks(objects, state, limits.tombstone_chunk_count).await?;
        let checkpoint = Self {
            parent_snapshot: state.checkpoint.snapshot,
            snapshot: state.id,
            root: objects.create_path::<State>(state),
            new_file_chunks,
            deletions,
            kept_key_run_count,
            new_key_run,
            tombstone_chunks,
        };
        let mut root = State { tombstones, ..state.clone() };
        checkpoint.install(&mut root)?;
        objects.write(&checkpoint.root, Arc::new(root)).await?;
        Ok(checkpoint)
    }
}

async fn write_files(objects: &Objects, state: &State) -> Result<(Vec<FileChunk>, DeletionMerge)> {
    let chunk_size = objects.options.chunk_file_count;
    // The newest files stay in the tail: they are uncovered, so every query needs them.
    let chunk_count = state.tail_files.len().saturating_sub(chunk_size / 8) / chunk_size;
    let get_start = move |index: usize| state.get_tail_start() + (index * chunk_size) as FileId;
    let write =
        move |index| FileChunk::write(objects, state, get_start(index)..get_start(index + 1));
    let new_chunks: Vec<FileChunk> =
        stream::iter(0..chunk_count).map(write).buffered(8).boxed().try_collect().await?;
    let mut deletions = DeletionMerge::default();
    if state.deletion_vectors.len() >= objects.options.deletion_merge_count {
        let chunks = [&state.file_chunks[..], &new_chunks].concat();
        deletions = DeletionMerge::write(objects, state, &chunks).await?;
    }
    Ok((new_chunks, deletions))
}
