//! Which objects a table needs. GC deletes by this, and `verify` checks by it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, FileId, Result, SnapshotId};

use crate::log::Log;
use crate::state::checkpoint::FileChunk;
use crate::state::command::Command;
use crate::state::paths::Scope;
use crate::state::references::Reference;
use crate::state::tombstones::Tombstones;
use crate::state::{ObjectUse, State};
use crate::{DataFile, FileSet, Snapshot, is_managed_path};

/// File chunks are large, so few are read at a time.
const CHUNK_CONCURRENCY: usize = 8;

/// How far after `oldest_snapshot` the log is replayed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Extent {
    /// Until the fence has reached `oldest_snapshot`. No later entry can add an object that was
    /// staged under an expired snapshot, so the cost does not depend on the retention.
    Fence,
    Head,
}

pub(crate) struct Reachability {
    log: Log,
    head: Snapshot,
    /// The last state that was replayed, without its tombstones.
    horizon: State,
    /// What the snapshots from `oldest_snapshot` to the horizon reference, and what their replay
    /// reads, with the recorded sizes. Data files and file indexes are not in it.
    pub objects: BTreeMap<Arc<str>, Option<u64>>,
    /// Objects that an expired snapshot referenced. No operation can add them a second time.
    expired_objects: BTreeSet<Arc<str>>,
    /// The file index watermark of `oldest_snapshot`.
    file_index_start: FileId,
    /// The files that no retained snapshot has.
    removed_files: FileSet,
    /// The ids that are void in `oldest_snapshot`. Their second ids have no file index.
    void_files: FileSet,
    /// The snapshot from which `oldest_snapshot` is replayed.
    pub checkpoint_snapshot: SnapshotId,
}

/// An object of a data file, and whether a retained snapshot references it.
pub(crate) type FileObject = (ObjectUse, bool);

impl Reachability {
    pub async fn compute(log: &Log, head: &Snapshot, extent: Extent) -> Result<Self> {
        let oldest = head.get_oldest_snapshot();
        let start = log.load_start(oldest, None).await?;
        let start = start.ok_or_else(|| Error::corrupt(format!("{oldest} is not a snapshot")))?;
        let (checkpoint_snapshot, mut state) = (start.id, drop_tombstones(start));
        let mut needed: Vec<ObjectUse> = state.checkpoint.root.iter().map(Into::into).collect();

        let mut expired = state.list_objects();
        let mut entries = log.stream_entries(state.id + 1..=oldest);
        while let Some(loaded) = entries.try_next().await? {
            state = drop_tombstones(log.replay(state, &loaded).await?);
            expired.extend(loaded.commands.iter().flat_map(Command::list_objects));
            needed.extend(loaded.commands.iter().flat_map(|it| &it.side_object).map(Into::into));
        }
        needed.extend(state.list_objects());
        let (file_index_start, removed_files) =
            (state.file_index_start, state.removals.files.clone());
        let void_files = state.pending.get_void_files().clone();

        let mut entries = log.stream_entries(oldest + 1..=head.get_id());
        while (extent == Extent::Head || state.watermarks.fence < oldest)
            && let Some(loaded) = entries.try_next().await?
        {
            state = drop_tombstones(log.replay(state, &loaded).await?);
            needed.extend(loaded.commands.iter().flat_map(Command::list_objects));
        }
        Ok(Self {
            log: log.clone(),
            head: head.clone(),
            horizon: state,
            objects: needed.into_iter().map(|object| (object.path, object.size_bytes)).collect(),
            expired_objects: expired.into_iter().map(|object| object.path).collect(),
            file_index_start,
            removed_files,
            void_files,
            checkpoint_snapshot,
        })
    }

    /// Whether no retained snapshot references the object, and no operation ever can. Once true, it
    /// stays true, so a collector may pause for any time before it deletes. Not for the objects of
    /// [`Self::stream_file_objects`].
    pub fn is_garbage(&self, path: &str, scope: Scope) -> bool {
        let is_ended = |state: &State, id| id <= state.id && !state.is_build_registered(id);
        let is_closed = match scope {
            Scope::Staged(seen) => seen < self.horizon.watermarks.fence,
            Scope::Build(id) => is_ended(&self.horizon, id),
            Scope::Scratch(id) => is_ended(self.head.get_state(), id),
        };
        (is_closed || self.expired_objects.contains(path)) && !self.objects.contains_key(path)
    }

    pub fn list_objects(&self) -> Vec<ObjectUse> {
        let mut references = BTreeMap::from_iter(self.head.get_state().list_references());
        let create_use = |(path, size_bytes): (&Arc<str>, &Option<u64>)| {
            let reference = references.remove(path).unwrap_or(Reference::Path);
            ObjectUse { path: path.clone(), size_bytes: *size_bytes, reference }
        };
        self.objects.iter().map(create_use).collect()
    }

    /// The file records of the head, which has those of all earlier snapshots. With `staged_snapshots`,
    /// only chunks that may hold an object staged under one of them are read.
    pub fn stream_files(
        &self,
        staged_snapshots: Option<&BTreeSet<SnapshotId>>,
    ) -> BoxStream<'_, Result<Vec<(FileId, DataFile)>>> {
        let state = self.head.get_state();
        let is_selected = |chunk: &&FileChunk| chunk.may_have_staged(staged_snapshots);
        let chunks: Vec<FileChunk> =
            state.file_chunks.iter().filter(is_selected).cloned().collect();
        let read_chunk = move |chunk: FileChunk| async move {
            let files: Vec<DataFile> = self
                .log
                .objects
                .read_for_maintenance(&chunk.files, Reference::Files(chunk.clone()))
                .await?;
            Ok(chunk.file_ids.zip(files).collect())
        };
        let tail = (state.get_tail_start()..)
            .zip(state.tail_files.iter().map(|it| DataFile::clone(it)))
            .collect();
        let chunks = stream::iter(chunks).map(read_chunk).buffered(CHUNK_CONCURRENCY);
        chunks.chain(stream::iter([Ok(tail)])).boxed()
    }

    /// The data files and file indexes of [`Self::stream_files`].
    pub fn stream_file_objects(
        &self,
        staged_snapshots: Option<&BTreeSet<SnapshotId>>,
    ) -> BoxStream<'_, Result<Vec<FileObject>>> {
        self.stream_files(staged_snapshots).map_ok(|files| self.list_file_objects(&files)).boxed()
    }

    /// A void file has a second id, which decides.
    fn is_void(&self, file_id: FileId) -> bool {
        self.head.get_pending_writes().get_void_files().contains(file_id)
    }

    pub fn is_file_retained(&self, file_id: FileId) -> bool {
        !self.removed_files.contains(file_id) && !self.is_void(file_id)
    }

    pub fn is_file_index_retained(&self, file_id: FileId) -> bool {
        file_id >= self.file_index_start
            && !self.removed_files.contains(file_id)
            && !self.void_files.contains(file_id)
    }

    fn list_file_objects(&self, files: &[(FileId, DataFile)]) -> Vec<FileObject> {
        let mut objects = Vec::new();
        for &(file_id, ref file) in files {
            // The owner of a registered file may delete it as soon as it is removed.
            let is_released =
                self.head.get_removed_files().contains(file_id) && !is_managed_path(&file.path);
            if !self.is_void(file_id) {
                objects.push((file.into(), self.is_file_retained(file_id) && !is_released));
            }
            let has_index = self.is_file_index_retained(file_id);
            objects.extend(file.index.iter().map(|index| (index.into(), has_index)));
        }
        objects
    }
}

/// Tombstones reference no object and reject no change, and a second copy of them may not fit.
pub(crate) fn drop_tombstones(state: State) -> State {
    State { tombstones: Tombstones::default(), ..state }
}
