//! Checkpoints. One moves the bulk of the state into chunks, and stores the rest as a root from
//! which the log can be replayed. It writes only what changed since its parent.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Deadline, Error, ErrorKind, FileId, Result, SnapshotId};

use crate::log::files::{DeletionMerge, FileChunk};
use crate::log::keys::{self, KeyRun};
use crate::log::objects::{FORMAT_VERSION, Objects, StoredObject};
use crate::log::tombstone_chunks::{self, TombstoneChunk};
use crate::state::command::Change;
use crate::state::{CheckpointRef, ObjectUse, State};
use crate::{CatalogOptions, Operation, Snapshot, Table};

impl StoredObject for State {
    const FORMAT: Format =
        Format { name: "checkpoint root", magic: *b"VLCP", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "checkpoint";
    const MEMORY_FACTOR: u64 = 4;
}

/// The change that publishes a checkpoint of `snapshot`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    parent_snapshot: SnapshotId,
    snapshot: SnapshotId,
    /// The state at `snapshot`, with this checkpoint installed.
    root: Arc<str>,
    new_file_chunks: Vec<FileChunk>,
    deletions: DeletionMerge,
    kept_key_run_count: usize,
    new_key_run: KeyRun,
    /// All of them, with those of the parent that still have live tombstones.
    tombstone_chunks: Vec<TombstoneChunk>,
}

/// How many leading key runs and tombstone chunks of its parent a checkpoint may keep.
#[derive(Clone, Copy)]
pub(crate) struct ReuseLimits {
    key_run_count: usize,
    tombstone_chunk_count: usize,
    /// It must keep this many key runs, because the last of them cannot be read.
    unmerged_key_run_count: usize,
}

impl ReuseLimits {
    const ALL: Self = Self {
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
    pub fn get_snapshot(&self) -> SnapshotId {
        self.snapshot
    }

    /// Whether `state` comes from this checkpoint's root.
    pub fn is_installed(&self, state: &State) -> bool {
        state.checkpoint.root.as_ref() == Some(&self.root)
    }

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

    /// Replaces parts of `state`, which is at `self.snapshot` or later, by references to chunks.
    pub fn install(&self, state: &mut State) -> Result<()> {
        if self.is_installed(state) {
            // A replay that started from this checkpoint's root has reached its publication.
            return Ok(());
        }
        let (parent, latest) = (self.parent_snapshot, state.checkpoint.snapshot);
        if parent != latest {
            let message = format!("parent checkpoint {parent} is not the latest, {latest}");
            return Err(Error::conflict(message));
        }
        state.recovery_objects.retain(|(snapshot, _)| *snapshot > parent);
        let tombstone_chunks = state.tombstone_chunks.iter().map(|chunk| &chunk.path);
        let parent_objects = state.checkpoint.root.iter().chain(tombstone_chunks);
        state.recovery_objects.extend(parent_objects.map(|path| (self.snapshot, path.clone())));
        state.checkpoint = CheckpointRef { snapshot: self.snapshot, root: Some(self.root.clone()) };

        let sealed_count = self.new_file_chunks.iter().map(|chunk| chunk.file_ids.len()).sum();
        state.tail_files = state.tail_files.skip(sealed_count);
        let chunks = Arc::make_mut(&mut state.file_chunks);
        chunks.extend_from_slice(&self.new_file_chunks);
        for (index, path) in &self.deletions.chunks {
            chunks[*index].deletion_vectors = Some(path.clone());
        }
        state.deletion_vectors = state.deletion_vectors.skip(self.deletions.merged_count);
        state.deletion_vectors.extend(self.deletions.tail.clone());
        state.tombstone_chunks = self.tombstone_chunks.as_slice().into();

        let key_runs = Arc::make_mut(&mut state.key_runs);
        key_runs.truncate(self.kept_key_run_count);
        key_runs.push(self.new_key_run.clone());
        let recent_keys = state.recent_keys.iter().map(|(key, record)| (*key, *record));
        state.recent_keys =
            recent_keys.filter(|(_, record)| record.get_snapshot() > self.snapshot).collect();
        Ok(())
    }

    /// The objects that the checkpoint adds to those of its parent.
    pub fn list_objects(&self) -> impl Iterator<Item = ObjectUse> {
        let deletions = self.deletions.chunks.iter().map(|(_, path)| path);
        let is_new = |chunk: &&TombstoneChunk| chunk.checkpoint_snapshot == self.snapshot;
        (deletions.chain([&self.root]).map(ObjectUse::from))
            .chain(self.deletions.tail.iter().map(|object| (&object.path).into()))
            .chain(self.new_file_chunks.iter().flat_map(FileChunk::list_objects))
            .chain(self.new_key_run.list_objects())
            .chain(self.tombstone_chunks.iter().filter(is_new).map(|it| (&it.path).into()))
    }
}

impl Table {
    /// Commits checkpoints until the head needs no root or tombstone chunk in `damaged_paths`. That takes
    /// two, because a checkpoint keeps its parent.
    pub async fn replace_damaged_roots(&self, damaged_paths: &BTreeSet<Arc<str>>) -> Result<()> {
        let needs_damaged_object = |head: &Snapshot| {
            let State { checkpoint, recovery_objects, tombstone_chunks, .. } = head.get_state();
            (checkpoint.root.iter().chain(recovery_objects.iter().map(|it| &it.1)))
                .chain(tombstone_chunks.iter().map(|chunk| &chunk.path))
                .any(|path| !path.ends_with(Change::EXTENSION) && damaged_paths.contains(path))
        };
        let mut head = self.get_cached_head()?;
        if !needs_damaged_object(&head) || !self.is_writable().await? {
            return Ok(());
        }
        while needs_damaged_object(&head) {
            let (objects, state) = (&self.inner.log.objects, head.get_state());
            let chunks = state.tombstone_chunks.iter();
            let intact_count = chunks.take_while(|it| !damaged_paths.contains(&it.path)).count();
            let limits = ReuseLimits { tombstone_chunk_count: intact_count, ..ReuseLimits::ALL };
            let checkpoint = Checkpoint::write_with(objects, state, limits).await?;
            match self.submit(&head, Change::Checkpoint(checkpoint), None, Deadline::NONE).await {
                Err(error) if error.kind() != ErrorKind::Conflict => return Err(error),
                _ => head = self.get_fresh_head().await?,
            }
        }
        // An idle table expires only the snapshots before its last operation.
        let operation = Operation::UpdateSettings { retention_seconds: None, attributes: None };
        self.commit(&head, operation).await.map(drop)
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
