//! The state of a table after a log entry. A checkpoint root is this struct, serialized.
//!
//! Cloning it copies no bulk data, and its size does not depend on the number of files, apart from
//! one reference for each chunk.

pub(crate) mod aliases;
pub(crate) mod apply;
pub(crate) mod attributes;
pub(crate) mod calibration;
pub(crate) mod checkpoint;
mod collections;
pub(crate) mod columns;
pub(crate) mod command;
pub(crate) mod deleted_positions;
pub(crate) mod file_tags;
mod id_filter;
pub(crate) mod id_runs;
pub(crate) mod keys;
mod late_files;
pub(crate) mod loads;
pub(crate) mod operation;
pub(crate) mod origins;
pub(crate) mod paths;
pub(crate) mod pending;
pub(crate) mod purges;
pub(crate) mod references;
pub(crate) mod removals;
pub(crate) mod replacement;
pub(crate) mod row_changes;
pub(crate) mod row_locks;
pub(crate) mod source;
pub(crate) mod tombstones;
pub(crate) mod types;
pub(crate) mod upgrade;

use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use vlake_core::{FileId, SnapshotId};

use crate::state::attributes::Attributes;
use crate::state::checkpoint::FileChunk;
use crate::state::checkpoint::TombstoneChunk;
use crate::state::id_runs::IdRuns;
use crate::state::keys::{Key, KeyRecord, KeyRun};
use crate::state::loads::Loads;
use crate::state::origins::NewRows;
use crate::state::paths::Namespace;
use crate::state::references::Reference;
use crate::state::removals::Removals;
use crate::state::tombstones::Tombstones;
use crate::{
    BacklogLimits, Build, BuildFailure, ColumnSet, DataFile, Generation, ObjectRef, PendingWrites,
    Purge, RowPosition, SourceVersion, TableSettings, WriteRoute,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub name: String,
    pub uuid: u128,
    pub created_snapshot: SnapshotId,
    pub settings: TableSettings,
}

/// The bounds that GC raises. None of them ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    /// Older snapshots are expired.
    pub oldest_snapshot: SnapshotId,
    /// No operation can add an object that was staged under an older snapshot.
    pub fence: SnapshotId,
    /// The keys of older commits are forgotten.
    pub oldest_key_snapshot: SnapshotId,
}

/// Where the replay of the log starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckpointRef {
    pub snapshot: SnapshotId,
    /// `None` before the first checkpoint: `snapshot` is then the entry that created the table.
    pub root: Option<Arc<str>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    pub id: SnapshotId,
    /// The nonce of log entry `id`.
    pub entry_nonce: u64,
    /// The `rules_version` of the entry that `apply` is replaying.
    #[serde(skip)]
    pub replayed_rules_version: Option<u32>,
    /// Whether the table was created in format version 4 or later, or has had its `Upgrade`.
    #[serde(default)]
    pub is_upgraded: bool,
    /// The version in which the table was created, or to which it was upgraded. `None` before version 5.
    #[serde(default)]
    pub format_version: Option<u32>,
    /// For a drop, in case the entry that created the table is damaged. `None` in roots before version 5.
    #[serde(default)]
    pub creation_key: Option<Key>,
    /// The last entry that GC or a checkpoint did not cause.
    pub last_operation_snapshot: SnapshotId,
    pub identity: Arc<Identity>,
    pub watermarks: Watermarks,
    pub checkpoint: CheckpointRef,
    /// What a replay from the checkpoint's parent reads, in case the root is damaged. Each is kept
    /// until the parent has reached its snapshot.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    pub recovery_objects: imbl::Vector<(SnapshotId, Arc<str>)>,

    /// The files from id 0, in chunks that are loaded on demand.
    pub file_chunks: Arc<Vec<FileChunk>>,
    /// The files after the chunks, up to `next_file_id`.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    pub tail_files: imbl::Vector<Arc<DataFile>>,
    pub next_file_id: FileId,
    /// Of the visible files.
    pub row_count: u64,
    /// The file indexes of lower file ids have left the state. It only rises.
    pub file_index_start: FileId,
    pub columns: ColumnSet,
    pub attributes: Attributes,
    pub id_runs: IdRuns,
    pub files_with_skipped_rows: Arc<RoaringBitmap>,
    pub pending: PendingWrites,
    #[serde(default)]
    pub late_files: late_files::LateFiles,
    pub removals: Removals,
    pub new_rows: NewRows,
    #[serde(default)]
    pub row_lock: Option<row_locks::LegacyRowLock>,
    #[serde(default)]
    pub row_locks: row_locks::RowLocks,
    /// The last snapshot in which an update or a delete by filter took effect.
    #[serde(default)]
    pub last_row_change_snapshot: SnapshotId,
    pub source: Option<Arc<SourceVersion>>,
    /// The last entry of format version 3 that committed a write, or made one visible.
    pub last_write_snapshot: SnapshotId,
    /// The last such entry that set `source` to `None`.
    pub last_detach_snapshot: SnapshotId,
    #[serde(default)]
    pub loads: Loads,
    /// The snapshot of the last `BeginPurge`, or 0.
    #[serde(default)]
    pub purge_start_snapshot: SnapshotId,
    /// The latest.
    pub purge: Option<Purge>,
    /// Oldest first: the last one that GC has collected, and those that are ahead of `purge`.
    pub earlier_purges: Vec<Purge>,
    /// While a collected purge waits for the caches: the snapshot of the last one that is done, or 0.
    #[serde(default)]
    pub evicting_after_snapshot: Option<SnapshotId>,

    /// A stored root has only those that are not in `tombstone_chunks`.
    pub tombstones: Tombstones,
    pub tombstone_chunks: Arc<[TombstoneChunk]>,
    pub last_delete_snapshot: SnapshotId,
    /// No retired tombstone hides a row of a file at or above this id.
    pub retired_file_id_end: FileId,
    /// As `retired_file_id_end`, without removals, and only for entries of format version 3 or later.
    pub retired_tombstone_file_id_end: FileId,
    /// No delete of a later snapshot is retired.
    pub last_retired_snapshot: SnapshotId,
    /// The deletion vector objects that no checkpoint has merged into `file_chunks`.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    pub deletion_vectors: imbl::Vector<ObjectRef>,

    pub generation: Option<Arc<Generation>>,
    /// Whether the generation, and the latest build, began in format version 4 or later.
    #[serde(default)]
    pub has_indexed_list_lengths: bool,
    #[serde(default)]
    pub builds_list_lengths: bool,
    pub build: Option<Build>,
    pub is_rebuild_requested: bool,
    pub build_failure: Option<BuildFailure>,
    /// Empty, except in the table [`crate::ALIAS_LOG_NAME`].
    #[serde(default, skip_serializing_if = "std::collections::BTreeMap::is_empty")]
    pub aliases: crate::Aliases,
    /// As `aliases`. The names whose creation or drop may be in flight.
    #[serde(default, deserialize_with = "crate::state::collections::deserialize_map")]
    pub reserved_names: imbl::OrdMap<String, Arc<aliases::NameReservation>>,
    /// As `aliases`. For each one that has the name of a dropped table, the entry of that drop.
    #[serde(default, deserialize_with = "crate::state::collections::deserialize_map")]
    pub alias_drop_ids: imbl::OrdMap<String, SnapshotId>,
    /// The snapshot of the last [`crate::Operation::FenceDrops`], or 0.
    #[serde(default)]
    pub drop_fence: SnapshotId,

    /// The keys up to `checkpoint.snapshot`, oldest run first.
    pub key_runs: Arc<Vec<KeyRun>>,
    /// The keys after `checkpoint.snapshot`.
    #[serde(deserialize_with = "crate::state::collections::deserialize_map")]
    pub recent_keys: imbl::OrdMap<Key, KeyRecord>,
}

impl State {
    pub fn new(identity: Identity) -> Self {
        let id = identity.created_snapshot;
        Self {
            id,
            entry_nonce: 0,
            replayed_rules_version: None,
            is_upgraded: true,
            format_version: Some(upgrade::FORMAT_VERSION),
            creation_key: None,
            last_operation_snapshot: id,
            identity: Arc::new(identity),
            watermarks: Watermarks { oldest_snapshot: id, fence: id, oldest_key_snapshot: id },
            checkpoint: CheckpointRef { snapshot: id, root: None },
            recovery_objects: imbl::Vector::new(),
            file_chunks: Arc::default(),
            tail_files: imbl::Vector::new(),
            next_file_id: 0,
            row_count: 0,
            file_index_start: 0,
            columns: ColumnSet::default(),
            attributes: Attributes::default(),
            id_runs: IdRuns::default(),
            files_with_skipped_rows: Arc::default(),
            pending: PendingWrites::default(),
            late_files: Default::default(),
            removals: Removals::default(),
            new_rows: NewRows::default(),
            row_lock: None,
            row_locks: Default::default(),
            last_row_change_snapshot: 0,
            source: None,
            last_write_snapshot: 0,
            last_detach_snapshot: 0,
            loads: Loads::default(),
            purge_start_snapshot: 0,
            purge: None,
            earlier_purges: Vec::new(),
            evicting_after_snapshot: None,
            tombstones: Tombstones::default(),
            tombstone_chunks: Arc::default(),
            last_delete_snapshot: id,
            retired_file_id_end: 0,
            retired_tombstone_file_id_end: 0,
            last_retired_snapshot: 0,
            deletion_vectors: imbl::Vector::new(),
            generation: None,
            has_indexed_list_lengths: false,
            builds_list_lengths: false,
            build: None,
            is_rebuild_requested: false,
            build_failure: None,
            aliases: Arc::default(),
            reserved_names: imbl::OrdMap::new(),
            alias_drop_ids: imbl::OrdMap::new(),
            drop_fence: 0,
            key_runs: Arc::default(),
            recent_keys: imbl::OrdMap::new(),
        }
    }

    /// Whether a decoded root has the invariants that readers index by.
    pub fn is_consistent(&self) -> bool {
        let chunk_end = self.file_chunks.iter().try_fold(0, |start, FileChunk { file_ids, .. }| {
            (file_ids.start == start && !file_ids.is_empty()).then_some(file_ids.end)
        });
        let file_count = chunk_end.map(|end| end as usize + self.tail_files.len());
        file_count == Some(self.next_file_id as usize)
            && self.identity.settings.validate().is_ok()
            && self.id_runs.get_end() <= RowPosition::at_file(self.next_file_id)
            && self.generation.as_ref().is_none_or(|generation| {
                generation.search_effort > 0.0
                    && !generation.bases.is_empty()
                    && generation.get_covered_end() <= self.next_file_id
            })
    }

    /// Whether `apply` is replaying an entry from before format `version`, which must lead to the state
    /// that its writer derived.
    pub fn is_entry_before(&self, version: u32) -> bool {
        self.replayed_rules_version.is_some_and(|replayed| replayed < version)
    }

    pub fn get_namespace(&self) -> Namespace<'_> {
        Namespace { table: &self.identity.name, created_snapshot: self.identity.created_snapshot }
    }

    /// The id of the first of `tail_files`.
    pub fn get_tail_start(&self) -> FileId {
        self.file_chunks.last().map_or(0, |chunk| chunk.file_ids.end)
    }

    pub fn get_covered_end(&self) -> FileId {
        self.generation.as_ref().map_or(0, |generation| generation.get_covered_end())
    }

    /// Includes the rows of removed files that no delta has passed yet.
    pub fn get_uncovered_row_count(&self) -> u64 {
        let Some(generation) = &self.generation else { return self.row_count };
        let covered = generation.skipped_row_count
            + generation.trained_row_count
            + generation.added_row_count;
        (self.row_count + self.removals.row_count).saturating_sub(covered)
    }

    pub fn is_file_visible(&self, file_id: FileId) -> bool {
        file_id < self.next_file_id
            && !self.pending.get_invisible_files().contains(file_id)
            && !self.removals.files.contains(file_id)
    }

    /// The source after all pending writes.
    pub fn get_latest_source(&self) -> Option<&SourceVersion> {
        let pending = self.pending.iterate_replacements().find_map(|it| it.source.as_ref());
        pending.map_or(self.source.as_deref(), |change| change.new.as_ref())
    }

    pub fn route_write(&self, limits: &BacklogLimits, row_count: u64) -> WriteRoute {
        let scan_budget = limits.max_uncovered_row_count;
        let delta_budget = self.generation.as_ref().map_or(0, |_| limits.max_delta_row_count);
        if row_count > scan_budget.max(delta_budget) {
            WriteRoute::Deferred
        } else if row_count > scan_budget.saturating_sub(self.get_uncovered_row_count()) {
            WriteRoute::Queued
        } else {
            WriteRoute::Direct
        }
    }

    pub fn record_write(&mut self) {
        if !self.is_entry_before(3) {
            self.last_write_snapshot = self.id;
        }
    }

    /// Whether the table has no pending write, and has the files and the deletes that it had in `snapshot`.
    pub fn is_unchanged_since(&self, snapshot: SnapshotId) -> bool {
        self.last_write_snapshot.max(self.identity.created_snapshot) <= snapshot
            && self.pending.iter().next().is_none()
    }

    pub fn is_build_registered(&self, build_id: SnapshotId) -> bool {
        self.build.as_ref().is_some_and(|build| build.id == build_id)
    }

    /// The paths of all objects that the state references, apart from data files and file indexes.
    pub fn list_objects(&self) -> Vec<ObjectUse> {
        let mut objects: Vec<ObjectUse> = self.checkpoint.root.iter().map(Into::into).collect();
        objects.extend(self.recovery_objects.iter().map(|(_, path)| path.into()));
        let references = self.list_references().into_iter();
        objects.extend(references.map(|(path, reference)| ObjectUse {
            path,
            size_bytes: None,
            reference,
        }));
        objects.extend(self.id_runs.0.iter().map(|run| (&run.object).into()));
        if let Some(generation) = &self.generation {
            objects.push((&generation.model).into());
            objects.extend(generation.cell_map.iter().map(Into::into));
            objects.extend(generation.calibration.list_objects().map(Into::into));
            objects.extend(generation.bases.iter().map(|base| (&base.object).into()));
            objects.extend(generation.deltas.iter().map(|delta| (&delta.object).into()));
        }
        objects
    }
}

/// A reference to an object of any kind.
#[derive(Clone, Debug)]
pub(crate) struct ObjectUse {
    pub path: Arc<str>,
    /// `None` for the catalog's own objects, which are always read whole and checksummed.
    pub size_bytes: Option<u64>,
    pub reference: Reference,
}

impl From<&Arc<str>> for ObjectUse {
    fn from(path: &Arc<str>) -> Self {
        Self { path: path.clone(), size_bytes: None, reference: Reference::Path }
    }
}

impl From<&ObjectRef> for ObjectUse {
    fn from(object: &ObjectRef) -> Self {
        Self {
            path: object.path.clone(),
            size_bytes: Some(object.size_bytes),
            reference: Reference::Path,
        }
    }
}

impl From<&crate::RunObject> for ObjectUse {
    fn from(object: &crate::RunObject) -> Self {
        Self {
            path: object.path.clone(),
            size_bytes: Some(object.size_bytes),
            reference: Reference::Path,
        }
    }
}

impl From<&DataFile> for ObjectUse {
    fn from(file: &DataFile) -> Self {
        Self {
            path: file.path.clone(),
            size_bytes: Some(file.size_bytes),
            reference: Reference::Path,
        }
    }
}
