//! Frozen copies of the types of format version 1, each of which converts to its type of version 3.
//! A type that is imported is the same in both versions.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use vlake_core::{FileId, SnapshotId};

use super::format_v3::{
    self as v3, BaseExtension, BaseRun, CheckpointRef, CommitKey, DeletionMerge, FileChunk,
    FoldRound, Identity, Key, KeyRecord, KeyRun, ObjectRef, RowIds, RunObject, TableSettings,
    Watermarks,
};

fn upgrade_all<T: Into<U>, U>(values: Vec<T>) -> Vec<U> {
    values.into_iter().map(Into::into).collect()
}

#[derive(Deserialize)]
pub(crate) struct DataFile {
    path: String,
    size_bytes: u64,
    row_count: u32,
    layout: Bytes,
    index: Option<ObjectRef>,
}

impl From<DataFile> for v3::DataFile<3> {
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

impl From<DeltaRun> for v3::DeltaRun {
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
    bases: Vec<BaseRun>,
    deltas: Vec<DeltaRun>,
    fold_round: Option<FoldRound>,
    trained_row_count: u64,
    added_row_count: u64,
    added_squared_error_sum: f64,
}

impl From<Generation> for v3::Generation {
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

impl From<Build> for v3::Build {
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

impl From<BuildOutput> for v3::BuildOutput {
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
    Upsert(RowIds, Vec<DataFile>),
    RegisterFiles(Vec<DataFile>),
    Delete(RowIds),
    PublishDelta(u64, DeltaRun),
    MergeDeltas(u64, Vec<String>, DeltaRun),
    BeginFold(u64),
    FoldShard(u64, SnapshotId, usize, SnapshotId, RunObject, u64, Option<ObjectRef>),
    SetSearchEffort(u64, f32),
    RequestRebuild,
    BeginBuild(Option<u64>, Bytes),
    AbandonBuild(SnapshotId),
    PublishGeneration(SnapshotId, BuildOutput),
}

impl From<Operation> for v3::Operation<3> {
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

#[derive(Deserialize)]
pub(crate) struct Checkpoint {
    parent_snapshot: SnapshotId,
    snapshot: SnapshotId,
    root: String,
    new_file_chunks: Vec<FileChunk>,
    deletions: DeletionMerge,
    kept_key_run_count: usize,
    new_key_run: KeyRun,
}

impl From<Checkpoint> for v3::Checkpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        Self {
            parent_snapshot: checkpoint.parent_snapshot,
            snapshot: checkpoint.snapshot,
            root: checkpoint.root,
            new_file_chunks: checkpoint.new_file_chunks,
            deletions: checkpoint.deletions,
            kept_key_run_count: checkpoint.kept_key_run_count,
            new_key_run: checkpoint.new_key_run,
            tombstone_chunks: Vec::new(),
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct FileRecords(Vec<DataFile>);

impl From<FileRecords> for Vec<v3::DataFile<3>> {
    fn from(FileRecords(files): FileRecords) -> Self {
        upgrade_all(files)
    }
}

#[derive(Deserialize)]
pub(crate) struct PathTable(Vec<u32>, Bytes);

impl From<PathTable> for v3::PathTable<3> {
    fn from(PathTable(block_offsets, differences): PathTable) -> Self {
        Self { block_offsets, differences, record_blocks: Vec::new() }
    }
}

#[derive(Deserialize)]
pub(crate) enum Change {
    Operation(Operation),
    RaiseWatermarks(Watermarks),
    Checkpoint(Checkpoint),
}

impl From<Change> for v3::Change<3> {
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
    SideObject(String),
}

impl From<StoredCommand> for v3::StoredCommand<3> {
    fn from(StoredCommand(key, payload): StoredCommand) -> Self {
        let payload = match payload {
            Payload::Inline(change) => v3::Payload::Inline(Box::new((*change).into())),
            Payload::SideObject(path) => v3::Payload::SideObject(path),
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

impl From<Entry> for v3::Entry<3> {
    fn from(Entry(snapshot, body): Entry) -> Self {
        let body = match body {
            Body::CreateTable(key, uuid, settings) => v3::Body::CreateTable {
                key,
                uuid,
                settings,
                attributes: Vec::new(),
                name: Default::default(),
            },
            Body::DropTable(key, created_snapshot, retention_seconds) => {
                v3::Body::DropTable { key, created_snapshot, retention_seconds }
            }
            Body::Commands(checkpoint, commands) => {
                v3::Body::Commands { checkpoint, commands: upgrade_all(commands) }
            }
        };
        Self {
            snapshot,
            nonce: 0,
            parent_nonce: 0,
            writer: 0,
            rules_version: Default::default(),
            body,
        }
    }
}

#[derive(Deserialize)]
struct TombstoneBatch(SnapshotId, FileId, RowIds);

impl From<TombstoneBatch> for v3::TombstoneBatch {
    fn from(TombstoneBatch(snapshot, file_id_end, ids): TombstoneBatch) -> Self {
        Self { snapshot, file_id_end, invisible_files: Default::default(), ids }
    }
}

#[derive(Deserialize)]
pub(crate) struct State {
    id: SnapshotId,
    identity: Identity,
    watermarks: Watermarks,
    checkpoint: CheckpointRef,
    file_chunks: Vec<FileChunk>,
    tail_files: Vec<DataFile>,
    next_file_id: FileId,
    row_count: u64,
    file_index_start: FileId,
    tombstones: Vec<TombstoneBatch>,
    last_delete_snapshot: SnapshotId,
    retired_file_id_end: FileId,
    deletion_vectors: Vec<ObjectRef>,
    generation: Option<Generation>,
    build: Option<Build>,
    is_rebuild_requested: bool,
    key_runs: Vec<KeyRun>,
    recent_keys: BTreeMap<Key, KeyRecord>,
}

impl From<State> for v3::State<3> {
    fn from(state: State) -> Self {
        Self {
            id: state.id,
            entry_nonce: 0,
            last_operation_snapshot: state.id,
            identity: state.identity,
            watermarks: state.watermarks,
            checkpoint: state.checkpoint,
            recovery_objects: Vec::new(),
            file_chunks: state.file_chunks,
            tail_files: upgrade_all(state.tail_files),
            next_file_id: state.next_file_id,
            row_count: state.row_count,
            file_index_start: state.file_index_start,
            columns: v3::ColumnSet {
                unrecorded_file_end: state.next_file_id,
                ..Default::default()
            },
            attributes: Default::default(),
            id_runs: Default::default(),
            files_with_skipped_rows: Default::default(),
            pending: Default::default(),
            removals: Default::default(),
            new_rows: Default::default(),
            source: None,
            last_write_snapshot: Default::default(),
            last_detach_snapshot: Default::default(),
            load_fence_snapshot: Default::default(),
            purge: None,
            earlier_purges: Default::default(),
            tombstones: upgrade_all(state.tombstones),
            tombstone_chunks: Default::default(),
            last_delete_snapshot: state.last_delete_snapshot,
            retired_file_id_end: state.retired_file_id_end,
            retired_tombstone_file_id_end: Default::default(),
            last_retired_snapshot: state.id,
            deletion_vectors: state.deletion_vectors,
            generation: state.generation.map(Into::into),
            build: state.build.map(Into::into),
            is_rebuild_requested: state.is_rebuild_requested,
            build_failure: None,
            key_runs: state.key_runs,
            recent_keys: state.recent_keys,
        }
    }
}
