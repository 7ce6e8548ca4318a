//! Frozen copies of the types of format versions 2 and 3, which `V` selects. Postcard stores neither
//! field names nor variant names, so the order and the types of their members must never change.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vlake_core::tagged::packed;
use vlake_core::{FileId, RowId, SnapshotId};

/// A field that version 3 has added. In version 2 it takes no bytes, and has its default.
#[derive(Default, Serialize)]
#[serde(transparent)]
pub struct SinceV3<const V: u32, T>(T);

impl<'de, const V: u32, T: Deserialize<'de> + Default> Deserialize<'de> for SinceV3<V, T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if V < 3 { Ok(Self::default()) } else { T::deserialize(input).map(Self) }
    }
}

/// Row ids, which version 4 stores as one byte string.
#[derive(Deserialize, Serialize)]
#[serde(transparent)]
pub struct RowIds(#[serde(serialize_with = "packed::serialize")] Vec<RowId>);

#[derive(Deserialize, Serialize)]
pub struct Entry<const V: u32> {
    pub snapshot: SnapshotId,
    pub nonce: u64,
    pub parent_nonce: u64,
    pub writer: u32,
    pub rules_version: SinceV3<V, u32>,
    pub body: Body<V>,
}

#[derive(Deserialize, Serialize)]
pub enum Body<const V: u32> {
    CreateTable {
        key: CommitKey,
        uuid: u128,
        settings: TableSettings,
        attributes: Vec<AttributeDefinition>,
        name: SinceV3<V, Option<String>>,
    },
    DropTable {
        key: CommitKey,
        created_snapshot: SnapshotId,
        retention_seconds: u64,
    },
    Commands {
        checkpoint: CheckpointRef,
        commands: Vec<StoredCommand<V>>,
    },
}

#[derive(Deserialize, Serialize)]
pub struct CommitKey {
    pub key: Key,
    pub content_hash: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Key([u8; 16]);

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_u128(u128::from_be_bytes(self.0))
    }
}

#[derive(Deserialize, Serialize)]
pub struct TableSettings {
    pub dimension: usize,
    pub metric: Metric,
    pub id_type: IdType,
    pub id_column: String,
    pub vector_column: String,
    pub retention_seconds: u64,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    Cosine,
    L2,
    Dot,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum IdType {
    Int64,
    String,
}

#[derive(Deserialize, Serialize)]
pub struct AttributeDefinition {
    pub name: String,
    pub value_type: Option<AttributeType>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AttributeType {
    Boolean,
    Integer,
    Float32,
    Float64,
    Date,
    Timestamp,
    String,
    StringList,
}

#[derive(Deserialize, Serialize)]
pub struct CheckpointRef {
    pub snapshot: SnapshotId,
    pub root: Option<String>,
}

#[derive(Deserialize, Serialize)]
pub struct StoredCommand<const V: u32> {
    pub key: CommitKey,
    pub payload: Payload<V>,
}

#[derive(Deserialize, Serialize)]
pub enum Payload<const V: u32> {
    Inline(Box<Change<V>>),
    SideObject(String),
}

#[derive(Deserialize, Serialize)]
pub enum Change<const V: u32> {
    Operation(Operation<V>),
    RaiseWatermarks { watermarks: Watermarks, retention_seconds: u64 },
    Checkpoint(Checkpoint),
    RecordSweep { oldest_snapshot: SnapshotId },
}

#[derive(Deserialize, Serialize)]
pub enum Operation<const V: u32> {
    Append {
        files: Vec<DataFile<V>>,
    },
    Upsert {
        ids: RowIds,
        files: Vec<DataFile<V>>,
    },
    RegisterFiles {
        files: Vec<DataFile<V>>,
    },
    Delete {
        ids: RowIds,
    },
    RecordColumns {
        file_ids: Range<FileId>,
        columns: Vec<Column>,
    },
    GatedWrite {
        files: Vec<DataFile<V>>,
        replaced_ids: Option<RowIds>,
        is_registration: bool,
        limits: BacklogLimits,
    },
    ReleaseWrite {
        first_file_id: FileId,
        files: Vec<DataFile<V>>,
    },
    PublishDeltas {
        generation: u64,
        deltas: Vec<DeltaRun>,
    },
    MergeDeltas {
        generation: u64,
        inputs: Vec<String>,
        output: DeltaRun,
    },
    BeginFold {
        generation: u64,
    },
    FoldShard {
        generation: u64,
        round: SnapshotId,
        shard: usize,
        applied_snapshot: SnapshotId,
        object: RunObject,
        row_count: u64,
        deletion_vectors: Option<ObjectRef>,
    },
    SetSearchEffort {
        generation: u64,
        search_effort: f32,
        recall: Option<MeasuredRecall>,
        ground_truth: Option<ObjectRef>,
    },
    RequestRebuild,
    UpdateSettings {
        retention_seconds: Option<u64>,
        attributes: Option<Vec<AttributeDefinition>>,
    },
    BeginBuild {
        replaced_generation: Option<u64>,
        parameters: Bytes,
    },
    AbandonBuild {
        build_id: SnapshotId,
    },
    RecordBuildFailure {
        build_id: SnapshotId,
        message: String,
    },
    PublishGeneration {
        build_id: SnapshotId,
        output: BuildOutput,
    },
    ReplaceFiles {
        files: Vec<DataFile<V>>,
        is_registration: bool,
        replacement: Replacement<V>,
        limits: Option<BacklogLimits>,
    },
    RequestPurge,
    AddIdRun {
        run: IdRun,
    },
    TruncateIdRuns {
        path: String,
    },
    ResolveTombstones {
        snapshot: SnapshotId,
        file_id_end: FileId,
        rows: BTreeMap<FileId, RoaringBitmap>,
    },
    ReplaceColumns {
        file_id_end: FileId,
        columns: Vec<Column>,
    },
}

#[derive(Default, Deserialize, Serialize)]
pub struct DataFile<const V: u32> {
    pub path: String,
    pub size_bytes: u64,
    pub row_count: u32,
    pub skipped_row_count: u32,
    pub layout: Bytes,
    pub index: Option<ObjectRef>,
    pub new_columns: Option<Vec<Column>>,
    pub partition_values: Option<Vec<(String, PartitionValue)>>,
    pub origins: SinceV3<V, Option<RowOrigins>>,
    pub modified_at: SinceV3<V, Option<(u64, u32)>>,
    pub column_set_revision: SinceV3<V, Option<u32>>,
    #[serde(skip_serializing)]
    pub load_snapshot: SinceV3<V, Option<SnapshotId>>,
}

#[derive(Deserialize, Serialize)]
pub struct ObjectRef {
    pub path: String,
    pub size_bytes: u64,
}

#[derive(Deserialize, Serialize)]
pub struct Column {
    pub name: String,
    pub is_text_partition: bool,
    pub natural_types: TypeSet,
    pub convertible_types: TypeSet,
    pub time_zone: Option<String>,
    pub arrow_type: ArrowType,
}

#[derive(Deserialize, Serialize)]
pub struct TypeSet(u8);

#[derive(Deserialize, Serialize)]
pub enum ArrowType {
    Null,
    Described(String),
    Unknown,
}

#[derive(Deserialize, Serialize)]
pub enum PartitionValue {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    String(String),
    Date(i32),
    Timestamp(i64, bool),
    Int8(i8),
    Int16(i16),
    Int32(i32),
    Float32(f32),
    Decimal(i128, u8, u8),
    Binary(Vec<u8>),
    Time(i64),
    TimestampNanos(i64, bool),
}

#[derive(Deserialize, Serialize)]
pub struct RowOrigins {
    pub start: RowPosition,
    pub exceptions: Vec<(u32, RowPosition)>,
    pub new_rows: RoaringBitmap,
    pub first_file_id: Option<FileId>,
}

#[derive(Deserialize, Serialize)]
pub struct RowPosition {
    pub file_id: FileId,
    pub row: u32,
}

#[derive(Deserialize, Serialize)]
pub struct BacklogLimits {
    pub max_uncovered_row_count: u64,
    pub max_delta_row_count: u64,
    pub is_acknowledged: bool,
}

#[derive(Deserialize, Serialize)]
pub struct DeltaRun {
    pub object: RunObject,
    pub file_ids: Range<FileId>,
    pub omitted_files: FileSet,
    pub row_count: u64,
    pub squared_error_sum: f64,
    pub outlying_clusters: OutlyingClusters,
}

#[derive(Deserialize, Serialize)]
pub struct RunObject {
    pub path: String,
    pub size_bytes: u64,
    pub directory_size_bytes: u64,
}

#[derive(Default, Deserialize, Serialize)]
pub struct FileSet(Vec<Range<FileId>>);

#[derive(Default, Deserialize, Serialize)]
pub struct OutlyingClusters {
    pub distances: Vec<(u32, f32)>,
}

#[derive(Deserialize, Serialize)]
pub struct MeasuredRecall {
    pub snapshot: SnapshotId,
    pub file_id_end: FileId,
    pub search_effort: f32,
    pub stop_rule_version: u32,
    pub meets_target: bool,
    pub classes: Vec<ClassRecall>,
}

#[derive(Deserialize, Serialize)]
pub struct ClassRecall {
    pub class: QueryClass,
    pub query_count: usize,
    pub recall: f64,
}

#[derive(Deserialize, Serialize)]
pub enum QueryClass {
    Stored,
    StoredDense,
    Live,
    LiveDistant,
    Filtered,
}

#[derive(Deserialize, Serialize)]
pub struct BuildOutput {
    pub model: ObjectRef,
    pub search_effort: f32,
    pub calibration: Calibration,
    pub bases: Vec<(RunObject, u64)>,
    pub extension: BaseExtension,
    pub outlying_clusters: OutlyingClusters,
    pub deltas: Vec<DeltaRun>,
    pub deletion_vectors: Vec<ObjectRef>,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Calibration {
    pub precision: u8,
    pub ground_truth: Option<ObjectRef>,
    pub recall: Option<MeasuredRecall>,
}

#[derive(Deserialize, Serialize)]
pub struct BaseExtension {
    pub file_count: FileId,
    pub row_count: u64,
    pub squared_error_sum: f64,
}

#[derive(Deserialize, Serialize)]
pub struct Replacement<const V: u32> {
    pub removed_files: Vec<RemovedFile>,
    pub deleted_rows: BTreeMap<FileId, RoaringBitmap>,
    pub deleted_added_rows: BTreeMap<FileId, RoaringBitmap>,
    pub carried_deletes: Option<CarriedDeletes<V>>,
    pub source: Option<SourceChange<V>>,
    pub replaced_columns: SinceV3<V, Vec<Column>>,
}

#[derive(Deserialize, Serialize)]
pub struct RemovedFile {
    pub id: FileId,
    pub path: String,
    pub row_count: u32,
}

#[derive(Deserialize, Serialize)]
pub struct CarriedDeletes<const V: u32> {
    pub checked_snapshot: SnapshotId,
    pub ids: RowIds,
    pub ambiguous_ids: SinceV3<V, IdFilter>,
}

#[derive(Default, Deserialize, Serialize)]
pub struct IdFilter(RoaringBitmap);

#[derive(Deserialize, Serialize)]
pub struct SourceChange<const V: u32> {
    pub expected: Option<SourceVersion>,
    pub new: Option<SourceVersion>,
    pub planned_snapshot: SinceV3<V, Option<SnapshotId>>,
}

#[derive(Deserialize, Serialize)]
pub struct SourceVersion {
    pub location: String,
    pub version: String,
    pub fingerprint: String,
}

#[derive(Deserialize, Serialize)]
pub struct IdRun {
    pub object: RunObject,
    pub positions: Range<RowPosition>,
    pub entry_count: u64,
    pub keys: RangeInclusive<u64>,
}

#[derive(Deserialize, Serialize)]
pub struct Watermarks {
    pub oldest_snapshot: SnapshotId,
    pub fence: SnapshotId,
    pub oldest_key_snapshot: SnapshotId,
}

#[derive(Deserialize, Serialize)]
pub struct Checkpoint {
    pub parent_snapshot: SnapshotId,
    pub snapshot: SnapshotId,
    pub root: String,
    pub new_file_chunks: Vec<FileChunk>,
    pub deletions: DeletionMerge,
    pub kept_key_run_count: usize,
    pub new_key_run: KeyRun,
    pub tombstone_chunks: Vec<TombstoneChunk>,
}

#[derive(Deserialize, Serialize)]
pub struct FileChunk {
    pub file_ids: Range<FileId>,
    pub files: String,
    pub paths: String,
    pub deletion_vectors: Option<String>,
    pub staged_snapshots: Range<SnapshotId>,
}

#[derive(Deserialize, Serialize)]
pub struct DeletionMerge {
    pub merged_count: usize,
    pub chunks: Vec<(usize, String)>,
    pub tail: Option<ObjectRef>,
}

#[derive(Deserialize, Serialize)]
pub struct KeyRun {
    pub last_snapshot: SnapshotId,
    pub record_count: usize,
    pub chunks: Vec<(Key, String)>,
}

#[derive(Deserialize, Serialize)]
pub struct TombstoneChunk {
    pub path: String,
    pub checkpoint_snapshot: SnapshotId,
    pub last_snapshot: SnapshotId,
    pub last_file_id_end: FileId,
    pub live_batch_count: usize,
}

#[derive(Deserialize, Serialize)]
pub struct State<const V: u32> {
    pub id: SnapshotId,
    pub entry_nonce: u64,
    pub last_operation_snapshot: SnapshotId,
    pub identity: Identity,
    pub watermarks: Watermarks,
    pub checkpoint: CheckpointRef,
    pub recovery_objects: Vec<(SnapshotId, String)>,
    pub file_chunks: Vec<FileChunk>,
    pub tail_files: Vec<DataFile<V>>,
    pub next_file_id: FileId,
    pub row_count: u64,
    pub file_index_start: FileId,
    pub columns: ColumnSet<V>,
    pub attributes: Attributes<V>,
    pub id_runs: IdRuns,
    pub files_with_skipped_rows: RoaringBitmap,
    pub pending: PendingWrites<V>,
    pub removals: Removals,
    pub new_rows: SinceV3<V, NewRows>,
    pub source: Option<SourceVersion>,
    pub last_write_snapshot: SinceV3<V, SnapshotId>,
    pub last_detach_snapshot: SinceV3<V, SnapshotId>,
    #[serde(skip_serializing)]
    #[expect(dead_code, reason = "only decoded")]
    pub load_fence_snapshot: SinceV3<V, SnapshotId>,
    pub purge: Option<Purge>,
    pub earlier_purges: SinceV3<V, Vec<Purge>>,
    pub tombstones: Vec<TombstoneBatch>,
    pub tombstone_chunks: Vec<TombstoneChunk>,
    pub last_delete_snapshot: SnapshotId,
    pub retired_file_id_end: FileId,
    pub retired_tombstone_file_id_end: SinceV3<V, FileId>,
    pub last_retired_snapshot: SnapshotId,
    pub deletion_vectors: Vec<ObjectRef>,
    pub generation: Option<Generation>,
    pub build: Option<Build>,
    pub is_rebuild_requested: bool,
    pub build_failure: Option<BuildFailure>,
    pub key_runs: Vec<KeyRun>,
    pub recent_keys: BTreeMap<Key, KeyRecord>,
}

#[derive(Deserialize, Serialize)]
pub struct Identity {
    pub name: String,
    pub uuid: u128,
    pub created_snapshot: SnapshotId,
    pub settings: TableSettings,
}

#[derive(Default, Deserialize, Serialize)]
pub struct ColumnSet<const V: u32> {
    pub columns: BTreeMap<String, Column>,
    pub names_size_bytes: usize,
    pub unrecorded_file_end: FileId,
    pub revision: SinceV3<V, u32>,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Attributes<const V: u32> {
    pub list: Vec<Attribute>,
    pub last_id: u32,
    pub missing_in_generation: Vec<u32>,
    pub missing_in_build: Vec<u32>,
    pub undeclared_ids: SinceV3<V, Vec<u32>>,
}

#[derive(Deserialize, Serialize)]
pub struct Attribute {
    pub id: u32,
    pub name: String,
    pub value_type: Option<AttributeType>,
}

#[derive(Default, Deserialize, Serialize)]
pub struct IdRuns(Vec<IdRun>);

#[derive(Default, Deserialize, Serialize)]
pub struct PendingWrites<const V: u32> {
    pub writes: Vec<PendingWrite<V>>,
    pub queued_row_count: u64,
    pub deferred_row_count: u64,
    pub void_files: FileSet,
    pub invisible_files: FileSet,
}

#[derive(Deserialize, Serialize)]
pub struct PendingWrite<const V: u32> {
    pub file_ids: Range<FileId>,
    pub row_count: u64,
    pub is_deferred: bool,
    pub is_acknowledged: bool,
    pub replaced_ids: Option<RowIds>,
    pub replacement: Option<Replacement<V>>,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Removals {
    pub files: FileSet,
    pub row_count: u64,
    pub rows: BTreeMap<FileId, (SnapshotId, RoaringBitmap)>,
    pub batches: Vec<Batch>,
    pub garbage: Vec<(SnapshotId, FileSet)>,
}

#[derive(Deserialize, Serialize)]
pub struct Batch {
    pub snapshot: SnapshotId,
    pub file_id_end: FileId,
    pub row_count: u64,
    pub has_files: bool,
}

#[derive(Default, Deserialize, Serialize)]
pub struct NewRows(BTreeMap<FileId, (SnapshotId, RoaringBitmap)>);

#[derive(Deserialize, Serialize)]
pub struct Purge {
    pub snapshot: SnapshotId,
    pub indexed_snapshot: Option<SnapshotId>,
    pub is_collected: bool,
}

#[derive(Deserialize, Serialize)]
pub struct TombstoneBatch {
    pub snapshot: SnapshotId,
    pub file_id_end: FileId,
    pub invisible_files: FileSet,
    pub ids: RowIds,
}

#[derive(Deserialize, Serialize)]
pub struct Generation {
    pub number: u64,
    pub model: ObjectRef,
    pub search_effort: f32,
    pub calibration: Calibration,
    pub bases: Vec<BaseRun>,
    pub deltas: Vec<DeltaRun>,
    pub fold_round: Option<FoldRound>,
    pub skipped_row_count: u64,
    pub trained_row_count: u64,
    pub added_row_count: u64,
    pub added_squared_error_sum: f64,
    pub outlying_clusters: OutlyingClusters,
}

#[derive(Deserialize, Serialize)]
pub struct BaseRun {
    pub object: RunObject,
    pub row_count: u64,
    pub file_id_end: FileId,
    pub applied_snapshot: SnapshotId,
}

#[derive(Deserialize, Serialize)]
pub struct FoldRound {
    pub snapshot: SnapshotId,
    pub file_id_end: FileId,
}

#[derive(Default, Deserialize, Serialize)]
pub struct Build {
    pub id: SnapshotId,
    pub generation: u64,
    pub file_id_end: FileId,
    pub row_count: u64,
    pub skipped_files: FileSet,
    pub skipped_row_count: u64,
    pub parameters: Bytes,
    pub is_requested: bool,
    pub purge_snapshot: Option<SnapshotId>,
}

#[derive(Deserialize, Serialize)]
pub struct BuildFailure {
    pub snapshot: SnapshotId,
    pub message: String,
}

#[derive(Deserialize, Serialize)]
pub enum KeyRecord {
    Commit { content_hash: u64, receipt: Receipt },
    Path { snapshot: SnapshotId },
    File { snapshot: SnapshotId, file_id: FileId },
}

#[derive(Deserialize, Serialize)]
pub struct Receipt {
    pub snapshot: SnapshotId,
    pub row_count: u64,
    pub first_file_id: FileId,
}

#[derive(Deserialize, Serialize)]
pub struct KeyChunk {
    other_records: Vec<(Key, KeyRecord)>,
}

#[derive(Deserialize, Serialize)]
pub struct PathTable<const V: u32> {
    pub block_offsets: Vec<u32>,
    pub differences: Bytes,
    pub record_blocks: Vec<RecordBlock<V>>,
}

#[derive(Deserialize, Serialize)]
pub struct RecordBlock<const V: u32> {
    pub byte_range: Range<u32>,
    pub checksum: u32,
    pub format_version: SinceV3<V, u32>,
}
