//! The changes that a commit can make, each with the rule that admits it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::tagged::packed;
use vlake_core::{FileId, RowId, SnapshotId};

use crate::{
    AttributeDefinition, BacklogLimits, BuildOutput, Column, DataFile, DeletionVectors, DeltaRun,
    IdRun, LoadChange, LoadPart, MeasuredRecall, ObjectRef, Replacement, RunObject,
};

/// A change to a table.
///
/// An operation whose rule does not hold fails with `Conflict`, unless another kind is named. One
/// that adds a staged object from below the fence fails with `Fenced`. Writes never conflict with
/// index operations. `generation` must be the current generation's number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "operations are few, and are moved rarely")]
pub enum Operation {
    /// Adds staged data files, which get the next file ids.
    Append { files: Vec<DataFile> },

    /// Hides all earlier rows with one of `ids`, then appends `files`.
    Upsert {
        #[serde(with = "packed")]
        ids: Arc<[RowId]>,
        files: Vec<DataFile>,
    },

    /// Adds files in place. Their paths come from `Catalog::resolve_registered_paths`. A path that
    /// the table has already, or that occurs twice, fails with `InvalidArgument`.
    RegisterFiles { files: Vec<DataFile> },

    /// Hides all earlier rows with one of `ids`.
    Delete {
        #[serde(with = "packed")]
        ids: Arc<[RowId]>,
    },

    /// Adds the columns of files of format version 1. `file_ids` is not empty, and ends where the
    /// unrecorded files end.
    RecordColumns { file_ids: Range<FileId>, columns: Vec<Column> },

    /// Adds what earlier format versions did not record about the columns of files. `file_ids` is not
    /// empty, and ends where the unverified files end.
    VerifyColumns { file_ids: Range<FileId>, columns: Vec<Column> },

    /// An append, an upsert (with `replaced_ids`) or a registration, which stays pending if searches
    /// cannot scan its rows within `limits`.
    GatedWrite {
        files: Vec<DataFile>,
        #[serde(with = "packed::option")]
        replaced_ids: Option<Arc<[RowId]>>,
        is_registration: bool,
        limits: BacklogLimits,
        /// Fails with `PartOutOfOrder` if the load lacks earlier rows, and with `LoadConflict` if it
        /// has these rows or another epoch.
        #[serde(default)]
        load_part: Option<LoadPart>,
        /// For files that a listing has found to be new in this snapshot. A path that was registered or
        /// removed after it fails with `InvalidArgument`.
        #[serde(default)]
        listed_snapshot: Option<SnapshotId>,
    },

    /// Begins, resumes or ends a load.
    ChangeLoad(LoadChange),

    /// Makes the pending write that begins at `first_file_id` visible without an index. Deltas may
    /// have skipped a deferred one, so its `files` are appended again, its first ids become void, and
    /// a registered build is abandoned. For a queued one, `files` is empty. The pending earlier parts of its
    /// load are released before it, so `files` begins with those of the deferred ones.
    ReleaseWrite { first_file_id: FileId, files: Vec<DataFile> },

    /// Extends the coverage, and makes the queued writes in it visible. The deltas are contiguous from
    /// `covered_end`, and do not end inside a pending write.
    PublishDeltas { generation: u64, deltas: Vec<DeltaRun> },

    /// Replaces the contiguous deltas with the paths `inputs` by `output`, which has the same files
    /// and row count. It must not cross the cut of a fold round.
    MergeDeltas { generation: u64, inputs: Vec<Arc<str>>, output: DeltaRun },

    /// Begins a fold round whose cut is the current `covered_end`. No round may be in progress.
    BeginFold { generation: u64 },

    /// Replaces the base of a shard that is not yet folded in the round that began at snapshot
    /// `round`. `object` holds the shard's entries below the cut, without those that a tombstone
    /// hides in `applied_snapshot`, which is `round` or later. `deletion_vectors` lists the dropped
    /// positions. If nothing changes, `object` may be the current base. The last shard ends the
    /// round: deltas below the cut go, and applied tombstones retire.
    FoldShard {
        generation: u64,
        round: SnapshotId,
        shard: usize,
        applied_snapshot: SnapshotId,
        object: RunObject,
        row_count: u64,
        deletion_vectors: Option<ObjectRef>,
    },

    /// Replaces the effort, which is finite and positive, and the recall that was measured with it.
    /// Without `ground_truth`, the current one stays.
    SetSearchEffort {
        generation: u64,
        search_effort: f32,
        recall: Option<MeasuredRecall>,
        ground_truth: Option<ObjectRef>,
    },

    /// Replaces the generation's classes, whose first object must be at `replaced_path`.
    SetClasses { generation: u64, replaced_path: Option<Arc<str>>, classes: crate::LearnedClasses },

    /// Records a request that the next `BeginBuild` takes over.
    RequestRebuild,

    /// Changes the retention of all snapshots that have not expired yet, and replaces the attributes.
    /// It requests a rebuild if the index lacks values of one, and fails with `InvalidArgument` if
    /// the values of one do not have a common type.
    UpdateSettings { retention_seconds: Option<u64>, attributes: Option<Vec<AttributeDefinition>> },

    /// Registers a build of all current files. Its id is the snapshot of the commit. No build may
    /// be registered, and `replaced_generation` must be the current generation's number.
    BeginBuild { replaced_generation: Option<u64>, parameters: Bytes },

    /// Unregisters the build, which can then never publish. A request that it served is restored.
    AbandonBuild { build_id: SnapshotId },

    /// Records why the registered build makes no progress, until a generation is published.
    RecordBuildFailure { build_id: SnapshotId, message: Arc<str> },

    /// Swaps generation, runs and `covered_end`, and makes the pending writes in those runs visible.
    /// It conflicts only with the build's abandonment.
    PublishGeneration { build_id: SnapshotId, output: BuildOutput },

    /// Adds staged or registered `files`, and applies `replacement` in the snapshot that makes them
    /// visible. With `limits` they may stay pending, and later tombstones then hide their rows. The
    /// files that it changes are visible, and no pending write changes them. No delete after its
    /// `checked_snapshot` is retired. While a table follows a source, every other change of its rows
    /// fails with `InvalidArgument`.
    ReplaceFiles {
        files: Vec<DataFile>,
        is_registration: bool,
        replacement: Arc<Replacement>,
        limits: Option<BacklogLimits>,
    },

    /// Begins a [`crate::Purge`], and requests a rebuild if the table has an index.
    RequestPurge,

    /// Appends `run` at the end of the id index, or replaces the runs whose positions it has.
    AddIdRun { run: IdRun },

    /// Removes the damaged id run at `path`, and all later ones.
    TruncateIdRuns { path: Arc<str> },

    /// Retires the tombstones up to `snapshot` whose files are below `file_id_end`, and deletes by
    /// position the `rows` that they hide there. Unlike a fold, it also works during a build.
    ResolveTombstones { snapshot: SnapshotId, file_id_end: FileId, rows: DeletionVectors },

    /// Replaces the summaries of `columns` by those of the files that are not removed, and abandons a
    /// registered build, which may read removed files. `file_id_end` must be the next file id.
    ReplaceColumns { file_id_end: FileId, columns: Vec<Column> },

    /// Records, for each file id, a `version_tag` under which the file's object has passed all checksums.
    /// It replaces the tag that an earlier such operation recorded, and changes no row.
    UpdateFileTags { tags: Vec<(FileId, u64)> },

    /// Only in entries of format version 4, whose lock covered the table.
    LockRows { owner: u64, timeout_ms: u32, expired_snapshot: Option<SnapshotId> },

    /// Points `alias` to `table`, or deletes it. Only entries of format version 4 have it.
    SetAlias { alias: String, table: Option<Arc<str>> },

    /// Adds a row lock to the queue, or renews that of its owner.
    AcquireRowLock(crate::RowLockRequest),

    /// Releases the row locks of `owners`, except those that were taken or renewed after `snapshot`.
    ReleaseRowLocks { owners: Vec<u64>, snapshot: SnapshotId },

    /// Precedes the rewrites of a purge. No later `ReplaceFiles` adds a copy of a row that is deleted now.
    BeginPurge,

    /// Changes an alias, or the reservation of a table's name. Only for the table [`crate::ALIAS_LOG_NAME`].
    ChangeName(crate::NameChange),

    /// Makes each drop that has read an earlier snapshot reserve the table's name again.
    FenceDrops,
}

impl Operation {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Append { .. } => "append",
            Self::Upsert { .. } => "upsert",
            Self::RegisterFiles { .. } => "register_files",
            Self::Delete { .. } => "delete",
            Self::RecordColumns { .. } | Self::VerifyColumns { .. } => "record_columns",
            Self::GatedWrite { is_registration: true, .. } => "register_files",
            Self::GatedWrite { replaced_ids: Some(_), .. } => "upsert",
            Self::GatedWrite { .. } => "append",
            Self::ChangeLoad(_) => "change_load",
            Self::ReleaseWrite { .. } => "release_write",
            Self::PublishDeltas { .. } => "publish_delta",
            Self::MergeDeltas { .. } => "merge_deltas",
            Self::BeginFold { .. } => "begin_fold",
            Self::FoldShard { .. } => "fold_shard",
            Self::SetClasses { .. } => "set_classes",
            Self::SetSearchEffort { .. } => "set_search_effort",
            Self::RequestRebuild => "request_rebuild",
            Self::UpdateSettings { .. } => "update_settings",
            Self::AddIdRun { .. } => "add_id_run",
            Self::TruncateIdRuns { .. } => "truncate_id_runs",
            Self::BeginBuild { .. } => "begin_build",
            Self::AbandonBuild { .. } => "abandon_build",
            Self::RecordBuildFailure { .. } => "record_build_failure",
            Self::PublishGeneration { .. } => "publish_generation",
            Self::ReplaceFiles { replacement, .. } => match replacement.row_change {
                Some(crate::RowChange::Delete) => "delete",
                Some(crate::RowChange::Update) => "update",
                None => "replace_files",
            },
            Self::LockRows { .. } | Self::AcquireRowLock(_) => "lock_rows",
            Self::ReleaseRowLocks { .. } => "release_row_locks",
            Self::BeginPurge => "begin_purge",
            Self::SetAlias { .. } => "set_alias",
            Self::ChangeName(change) => change.get_name(),
            Self::FenceDrops => "fence_drops",
            Self::RequestPurge => "request_purge",
            Self::ResolveTombstones { .. } => "resolve_tombstones",
            Self::ReplaceColumns { .. } => "replace_columns",
            Self::UpdateFileTags { .. } => "update_file_tags",
        }
    }

    /// Lets a write that adds files stay pending. Other operations stay as they are.
    pub fn with_limits(self, limits: BacklogLimits) -> Self {
        let (files, replaced_ids, is_registration) = match self {
            Self::Append { files } => (files, None, false),
            Self::Upsert { ids, files } => (files, Some(ids), false),
            Self::RegisterFiles { files } => (files, None, true),
            Self::ReplaceFiles { files, is_registration, replacement, .. } => {
                return Self::ReplaceFiles {
                    files,
                    is_registration,
                    replacement,
                    limits: Some(limits),
                };
            }
            operation => return operation,
        };
        let (load_part, listed_snapshot) = (None, None);
        Self::GatedWrite {
            files,
            replaced_ids,
            is_registration,
            limits,
            load_part,
            listed_snapshot,
        }
    }

    /// Makes an append or an upsert a part of a load. Call it after [`Self::with_limits`].
    pub fn with_load_part(self, part: LoadPart) -> Self {
        let mut operation = self.with_limits(BacklogLimits::UNLIMITED);
        if let Self::GatedWrite { load_part, .. } = &mut operation {
            *load_part = Some(part);
        }
        operation
    }

    /// Sets the `listed_snapshot` of a registration. Call it after [`Self::with_limits`].
    pub fn with_listed_snapshot(self, snapshot: SnapshotId) -> Self {
        let mut operation = match self {
            Self::RegisterFiles { .. } => self.with_limits(BacklogLimits::UNLIMITED),
            operation => operation,
        };
        match &mut operation {
            Self::GatedWrite { listed_snapshot, .. } => *listed_snapshot = Some(snapshot),
            Self::ReplaceFiles { replacement, .. } => {
                Arc::make_mut(replacement).listed_snapshot = Some(snapshot);
            }
            _ => {}
        }
        operation
    }

    /// The data files that the operation adds to the table.
    pub fn get_files(&self) -> &[DataFile] {
        match self {
            Self::Append { files }
            | Self::Upsert { files, .. }
            | Self::RegisterFiles { files }
            | Self::GatedWrite { files, .. }
            | Self::ReplaceFiles { files, .. } => files,
            _ => &[],
        }
    }

    pub fn count_rows(&self) -> u64 {
        count_rows(self.get_files())
    }
}

pub(crate) fn count_rows(files: &[DataFile]) -> u64 {
    files.iter().map(|file| u64::from(file.row_count)).sum()
}

/// A client's `Idempotency-Key`, with a hash of the request that carried it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdempotencyKey {
    pub key: String,
    pub content_hash: u128,
}

/// The result of a commit. A repeat of an idempotency key gets the first one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub snapshot: SnapshotId,
    /// The number of rows that the operation added, visible or pending.
    pub row_count: u64,
    /// The id of the first file that it added.
    pub first_file_id: FileId,
}
