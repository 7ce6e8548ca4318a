//! What the state records of a checkpoint and of its chunks. `log::checkpoint` writes them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, FileId, Result, SnapshotId};

use crate::ObjectRef;
use crate::state::keys::KeyRun;
use crate::state::{CheckpointRef, ObjectUse, State};

/// The change that publishes a checkpoint of `snapshot`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub parent_snapshot: SnapshotId,
    pub snapshot: SnapshotId,
    /// The state at `snapshot`, with this checkpoint installed.
    pub root: Arc<str>,
    pub new_file_chunks: Vec<FileChunk>,
    pub deletions: DeletionMerge,
    pub kept_key_run_count: usize,
    pub new_key_run: KeyRun,
    /// All of them, with those of the parent that still have live tombstones.
    pub tombstone_chunks: Vec<TombstoneChunk>,
}

impl Checkpoint {
    pub fn get_snapshot(&self) -> SnapshotId {
        self.snapshot
    }

    /// Whether `state` comes from this checkpoint's root.
    pub fn is_installed(&self, state: &State) -> bool {
        state.checkpoint.root.as_ref() == Some(&self.root)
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

/// Consecutive files. Only `deletion_vectors` is ever replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileChunk {
    pub file_ids: Range<FileId>,
    pub files: Arc<str>,
    pub paths: Arc<str>,
    pub deletion_vectors: Option<Arc<str>>,
    /// Covers the snapshots under which these files and their indexes were staged. GC reads the
    /// chunk only to decide about an object in this range.
    pub staged_snapshots: Range<SnapshotId>,
    /// Of all its files, also those that are not visible. `None` before format version 5.
    #[serde(default)]
    pub row_count: Option<u64>,
}

impl FileChunk {
    pub fn list_objects(&self) -> impl Iterator<Item = ObjectUse> {
        [&self.files, &self.paths].into_iter().chain(&self.deletion_vectors).map(Into::into)
    }

    /// Whether it may have an object that was staged under one of `snapshots`. `None` stands for any.
    pub fn may_have_staged(&self, snapshots: Option<&BTreeSet<SnapshotId>>) -> bool {
        snapshots.is_none_or(|it| it.range(self.staged_snapshots.clone()).next().is_some())
    }
}

/// The objects that replace the first `merged_count` of `State::deletion_vectors`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DeletionMerge {
    pub merged_count: usize,
    /// The index of each chunk that gained positions, and the union of its old and new positions.
    pub chunks: Vec<(usize, Arc<str>)>,
    /// The positions in files that are not in a chunk yet.
    pub tail: Option<ObjectRef>,
}

/// The batches of consecutive snapshots, as of the latest checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TombstoneChunk {
    pub path: Arc<str>,
    /// Of the checkpoint that wrote the object.
    pub checkpoint_snapshot: SnapshotId,
    /// Of the last later checkpoint that found the object intact, or 0.
    #[serde(default)]
    pub checked_snapshot: SnapshotId,
    pub last_snapshot: SnapshotId,
    pub last_file_id_end: FileId,
    /// The object's earlier batches are retired.
    pub live_batch_count: usize,
}
