//! Reads format version 1, which release 0.1.0 wrote.
//!
//! The types here are frozen copies of that release's. Each converts to the current type of the same
//! name, and gives the fields of later versions their defaults. A type that is imported is the same
//! in versions 1 and 2, and declares on its fields what version 3 has changed. `apply` must keep
//! accepting every entry of an earlier version, because readers replay them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use vlake_core::{FileId, RowId, SnapshotId};

use crate::log::files::{DeletionMerge, FileChunk};
use crate::log::keys::{CommitKey, Key, KeyRecord, KeyRun};
use crate::state::command;
use crate::state::tombstones;
use crate::state::{CheckpointRef, Identity, Watermarks};
use crate::{BaseExtension, BaseRun, FoldRound, ObjectRef, RunObject, TableSettings};
use crate::{log, state};

pub(crate) fn upgrade_all<T: Into<U>, U, C: FromIterator<U>>(values: Vec<T>) -> C {
    values.into_iter().map(Into::into).collect()
}

#[derive(Deserialize)]
pub(crate) struct DataFile {
    path: Arc<str>,
    size_bytes: u64,
    row_count: u32,
    layout: Bytes,
    index: Option<ObjectRef>,
}

impl From<DataFile> for crate::DataFile {
    fn from(DataFile { path, size_bytes, row_count, layout, index }: DataFile) -> Self {
        Self { path, size_bytes, row_count, layout, index, ..Self::default() }
    }
}

#[derive(Deserialize)]
pub(crate) struct DeltaRun {
    object: RunObject,
    file_ids: Range<FileId>,
    row_count: u64,
    squared_error_sum: f64,
}

impl From<DeltaRun> for crate::DeltaRun {
    fn from(DeltaRun { object, file_ids, row_count, squared_error_sum }: DeltaRun) -> Self {
        Self {
            object,
            file_ids,
            omitted_files: Default::default(),
            row_count,
            squared_error_sum,
            outlying_clusters: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct Generation {
    number: u64,
    model: ObjectRef,
    search_effort: f32,
    bases: Arc<[BaseRun]>,
    deltas: Vec<DeltaRun>,
    fold_round: Option<FoldRound>,
    trained_row_count: u64,
    added_row_count: u64,
    added_squared_error_sum: f64,
}

impl From<Generation> for crate::Generation {
    fn from(generation: Generation) -> Self {
        Self {
            number: generation.number,
            model: generation.model,
            search_effort: generation.search_effort,
            calibration: Default::default(),
            bases: generation.bases,
            deltas: upgrade_all(generation.deltas),
            fold_round: generation.fold_round,
            skipped_row_count: 0,
            trained_row_count: generation.trained_row_count,
            added_row_count: generation.added_row_count,
            added_squared_error_sum: generation.added_squared_error_sum,
            outlying_clusters: Default::default(),
        }
    }
}

#[derive(Deserialize)]
struct Build {
    id: SnapshotId,
    generation: u64,
    file_id_end: FileId,
    row_count: u64,
    parameters: Bytes,
    is_requested: bool,
}

impl From<Build> for crate::Build {
    fn from(build: Build) -> Self {
        let Build { id, generation, file_id_end, row_count, parameters, is_requested } = build;
        Self { id, generation, file_id_end, row_count, parameters, is_requested, ..Self::default() }
    }
}

#[derive(Deserialize)]
pub(crate) struct BuildOutput {
    model: ObjectRef,
    search_effort: f32,
    bases: Vec<(RunObject, u64)>,
    extension: BaseExtension,
    deltas: Vec<DeltaRun>,
    deletion_vectors: Vec<ObjectRef>,
}

impl From<BuildOutput> for crate::BuildOutput {
    fn from(output: BuildOutput) -> Self {
        Self {
            model: output.model,
            search_effort: output.search_effort,
            calibration: Default::default(),
            bases: output.bases,
            extension: output.extension,
            outlying_clusters: Default::default(),
            deltas: upgrade_all(output.deltas),
            deletion_vectors: output.deletion_vectors,
        }
    }
}

/// Postcard stores a variant's fields in order, without their names.
#[derive(Deserialize)]
pub(crate) enum Operation {
    Append(Vec<DataFile>),
    Upsert(Arc<[RowId]>, Vec<DataFile>),
    RegisterFiles(Vec<DataFile>),
    Delete(Arc<[RowId]>),
    PublishDelta(u64, DeltaRun),
    MergeDeltas(u64, Vec<Arc<str>>, DeltaRun),
    BeginFold(u64),
    FoldShard(u64, SnapshotId, usize, SnapshotId, RunObject, u64, Option<ObjectRef>),
    SetSearchEffort(u64, f32),
    RequestRebuild,
    BeginBuild(Option<u64>, Bytes),
    AbandonBuild(SnapshotId),
    PublishGeneration(SnapshotId, BuildOutput),
}

impl From<Operation> for crate::Operation {
    fn from(operation: Operation) -> Self {
        match operation {
            Operation::Append(files) => Self::Append { files: upgrade_all(files) },
            Operation::Upsert(ids, files) => Self::Upsert { ids, files: upgrade_all(files) },
            Operation::RegisterFiles(files) => Self::RegisterFiles { files: upgrade_all(files) },
            Operation::Delete(ids) => Self::Delete { ids },
            Operation::PublishDelta(generation, delta) => {
                Self::PublishDeltas { generation, deltas: vec![delta.into()] }
            }
            Operation::MergeDeltas(generation, inputs, output) => {
                Self::MergeDeltas { generation, inputs, output: output.into() }
            }
            Operation::BeginFold(generation) => Self::BeginFold { generation },
            Operation::FoldShard(
                generation,
                round,
                shard,
                applied_snapshot,
                object,
                row_count,
                deletion_vectors,
            ) => Self::FoldShard {
                generation,
                round,
                shard,
                applied_snapshot,
                object,
                row_count,
                deletion_vectors,
            },
            Operation::SetSearchEffort(generation, search_effort) => Self::SetSearchEffort {
                generation,
                search_effort,
                recall: None,
                ground_truth: None,
            },
            Operation::RequestRebuild => Self::RequestRebuild,
            Operation::BeginBuild(replaced_generation, parameters) => {
                Self::BeginBuild { replaced_generation, parameters }
            }
            Operation::AbandonBuild(build_id) => Self::AbandonBuild { build_id },
            Operation::PublishGeneration(build_id, output) => {
                Self::PublishGeneration { build_id, output: output.into() }
            }
        }
    }
}

pub(crate) type Checkpoint =
    (SnapshotId, SnapshotId, Arc<str>, Vec<FileChunk>, DeletionMerge, (usize, KeyRun));

#[derive(Deserialize)]
pub(crate) enum Change {
    Operation(Operation),
    RaiseWatermarks(Watermarks),
    Checkpoint(Checkpoint),
}

impl From<Change> for command::Change {
    fn from(change: Change) -> Self {
        match change {
            Change::Operation(operation) => Self::Operation(operation.into()),
            Change::RaiseWatermarks(watermarks) => {
                Self::RaiseWatermarks { watermarks, retention_seconds: u64::MAX }
            }
            Change::Checkpoint(checkpoint) => Self::Checkpoint(checkpoint.into()),
        }
    }
}

#[derive(Deserialize)]
struct StoredCommand(CommitKey, Payload);

#[derive(Deserialize)]
enum Payload {
    Inline(Box<Change>),
    SideObject(Arc<str>),
}

impl From<StoredCommand> for command::StoredCommand {
    fn from(StoredCommand(key, payload): StoredCommand) -> Self {
        let payload = match payload {
            Payload::Inline(change) => command::Payload::Inline(Arc::new((*change).into())),
            Payload::SideObject(path) => command::Payload::SideObject(path),
        };
        Self { key, payload }
    }
}

#[derive(Deserialize)]
pub(crate) struct Entry(SnapshotId, Body);

#[derive(Deserialize)]
enum Body {
    CreateTable(CommitKey, u128, TableSettings),
    DropTable(CommitKey, SnapshotId, u64),
    Commands(CheckpointRef, Vec<StoredCommand>),
}

impl From<Entry> for log::Entry {
    fn from(Entry(snapshot, body): Entry) -> Self {
        let body = match body {
            Body::CreateTable(key, uuid, settings) => {
                log::Body::CreateTable { key, uuid, settings, attributes: Vec::new(), name: None }
            }
            Body::DropTable(key, created_snapshot, retention_seconds) => {
                log::Body::DropTable { key, created_snapshot, retention_seconds }
            }
            Body::Commands(checkpoint, commands) => {
                log::Body::Commands { checkpoint, commands: upgrade_all(commands) }
            }
        };
        Self { snapshot, nonce: 0, parent_nonce: 0, writer: 0, rules_version: 0, body }
    }
}

#[derive(Deserialize)]
struct TombstoneBatch(SnapshotId, FileId, Arc<[RowId]>);

impl From<TombstoneBatch> for tombstones::TombstoneBatch {
    fn from(TombstoneBatch(snapshot, file_id_end, ids): TombstoneBatch) -> Self {
        Self { snapshot, file_id_end, invisible_files: Default::default(), ids }
    }
}

#[derive(Deserialize)]
pub(crate) struct State {
    id: SnapshotId,
    identity: Arc<Identity>,
    watermarks: Watermarks,
    checkpoint: CheckpointRef,
    file_chunks: Arc<Vec<FileChunk>>,
    tail_files: Vec<DataFile>,
    next_file_id: FileId,
    row_count: u64,
    file_index_start: FileId,
    tombstones: Vec<TombstoneBatch>,
    last_delete_snapshot: SnapshotId,
    retired_file_id_end: FileId,
    deletion_vectors: imbl::Vector<ObjectRef>,
    generation: Option<Generation>,
    build: Option<Build>,
    is_rebuild_requested: bool,
    key_runs: Arc<Vec<KeyRun>>,
    #[serde(deserialize_with = "crate::log::objects::deserialize_map")]
    recent_keys: imbl::OrdMap<Key, KeyRecord>,
}

impl From<State> for state::State {
    fn from(state: State) -> Self {
        Self {
            id: state.id,
            entry_nonce: 0,
            is_entry_before_v3: false,
            last_operation_snapshot: state.id,
            identity: state.identity,
            watermarks: state.watermarks,
            checkpoint: state.checkpoint,
            recovery_objects: imbl::Vector::new(),
            file_chunks: state.file_chunks,
            tail_files: upgrade_all(state.tail_files),
            next_file_id: state.next_file_id,
            row_count: state.row_count,
            file_index_start: state.file_index_start,
            columns: crate::ColumnSet::with_unrecorded_files(state.next_file_id),
            attributes: Default::default(),
            id_runs: Default::default(),
            files_with_skipped_rows: Arc::default(),
            pending: Default::default(),
            removals: Default::default(),
            new_rows: Default::default(),
            source: None,
            last_write_snapshot: 0,
            last_detach_snapshot: 0,
            load_fence_snapshot: 0,
            purge: None,
            earlier_purges: Vec::new(),
            tombstones: upgrade_all::<_, tombstones::TombstoneBatch, Vec<_>>(state.tombstones)
                .into(),
            tombstone_chunks: Arc::default(),
            last_delete_snapshot: state.last_delete_snapshot,
            retired_file_id_end: state.retired_file_id_end,
            retired_tombstone_file_id_end: 0,
            last_retired_snapshot: state.id,
            deletion_vectors: state.deletion_vectors,
            generation: state.generation.map(|generation| Arc::new(generation.into())),
            build: state.build.map(Into::into),
            is_rebuild_requested: state.is_rebuild_requested,
            build_failure: None,
            key_runs: state.key_runs,
            recent_keys: state.recent_keys,
        }
    }
}
