//! The changes that a commit can make, each with the rule that admits it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_core::{FileId, RowId, SnapshotId};

use crate::{BuildOutput, Column, DataFile, DeltaRun, ObjectRef, RunObject};

/// A change to a table.
///
/// An operation whose rule does not hold fails with `Conflict`, unless another kind is named. One
/// that adds a staged object from below the fence fails with `Fenced`. Writes never conflict with
/// index operations. `generation` must be the current generation's number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Adds staged data files, which get the next file ids.
    Append { files: Vec<DataFile> },

    /// Hides all earlier rows with one of `ids`, then appends `files`.
    Upsert { ids: Arc<[RowId]>, files: Vec<DataFile> },

    /// Adds files in place. Their paths come from `Catalog::resolve_registered_paths`. A path that
    /// the table has already, or that occurs twice, fails with `InvalidArgument`.
    RegisterFiles { files: Vec<DataFile> },

    /// Hides all earlier rows with one of `ids`.
    Delete { ids: Arc<[RowId]> },

    /// Adds the columns of files of format version 1. `file_ids` is not empty, and ends where the
    /// unrecorded files end.
    RecordColumns { file_ids: Range<FileId>, columns: Vec<Column> },

    /// Extends the coverage. `delta.file_ids` starts at `covered_end` and is not empty.
    PublishDelta { generation: u64, delta: DeltaRun },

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

    /// Replaces the calibration. `search_effort` is finite and positive.
    SetSearchEffort { generation: u64, search_effort: f32 },

    /// Records a request that the next `BeginBuild` takes over.
    RequestRebuild,

    /// Registers a build of all current files. Its id is the snapshot of the commit. No build may
    /// be registered, and `replaced_generation` must be the current generation's number.
    BeginBuild { replaced_generation: Option<u64>, parameters: Bytes },

    /// Unregisters the build, which can then never publish. A request that it served is restored.
    AbandonBuild { build_id: SnapshotId },

    /// Swaps generation, runs and `covered_end`. It conflicts only with the build's abandonment.
    PublishGeneration { build_id: SnapshotId, output: BuildOutput },
}

impl Operation {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Append { .. } => "append",
            Self::Upsert { .. } => "upsert",
            Self::RegisterFiles { .. } => "register_files",
            Self::Delete { .. } => "delete",
            Self::RecordColumns { .. } => "record_columns",
            Self::PublishDelta { .. } => "publish_delta",
            Self::MergeDeltas { .. } => "merge_deltas",
            Self::BeginFold { .. } => "begin_fold",
            Self::FoldShard { .. } => "fold_shard",
            Self::SetSearchEffort { .. } => "set_search_effort",
            Self::RequestRebuild => "request_rebuild",
            Self::BeginBuild { .. } => "begin_build",
            Self::AbandonBuild { .. } => "abandon_build",
            Self::PublishGeneration { .. } => "publish_generation",
        }
    }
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
    /// The number of rows that the operation added.
    pub row_count: u64,
    /// The id of the first file that it added.
    pub first_file_id: FileId,
}
