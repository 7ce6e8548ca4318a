//! Tables, their snapshots and files, and their maintenance.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::list::deserialize_truncated;
use crate::vector::EncodedVector;
use crate::{AttributeType, IdType, MAX_COLUMN_COUNT, Metric, Vector, is_default};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTableRequest {
    pub name: String,
    /// 1 to 4,096.
    pub dimension: usize,
    /// `cosine`, `l2` or `dot`.
    #[serde(default)]
    #[schema(value_type = String)]
    pub metric: Metric,
    /// `int64` or `string`.
    #[serde(default)]
    #[schema(value_type = String)]
    pub id_type: IdType,
    #[serde(default = "get_default_id_column")]
    pub id_column: String,
    #[serde(default = "get_default_vector_column")]
    pub vector_column: String,
    /// How long a snapshot stays readable after the commit that superseded it.
    #[serde(default = "get_default_retention_seconds")]
    pub retention_seconds: u64,
    /// Columns that the index stores, for filters and results. At most 64.
    #[serde(default, skip_serializing_if = "is_default")]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_COLUMN_COUNT, _, _>")]
    pub attributes: Vec<String>,
    /// By name: `boolean`, `integer`, `float32`, `float64`, `date`, `timestamp`, `string`,
    /// `string_list` or `integer_list`. Other attributes take the type of their first values.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub attribute_types: BTreeMap<String, AttributeType>,
}

fn get_default_id_column() -> String {
    "id".to_owned()
}

fn get_default_vector_column() -> String {
    "vector".to_owned()
}

fn get_default_retention_seconds() -> u64 {
    86_400
}

impl CreateTableRequest {
    /// Takes the default of every other setting.
    pub fn new(name: impl Into<String>, dimension: usize) -> Self {
        Self {
            name: name.into(),
            dimension,
            metric: Metric::default(),
            id_type: IdType::default(),
            id_column: get_default_id_column(),
            vector_column: get_default_vector_column(),
            retention_seconds: get_default_retention_seconds(),
            attributes: Vec::new(),
            attribute_types: BTreeMap::new(),
        }
    }
}

/// The settings to change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateTableRequest {
    /// Applies to every snapshot that has not expired yet.
    #[serde(default, skip_serializing_if = "is_default")]
    pub retention_seconds: Option<u64>,
    /// Replaces the list. A filter on a new one reads all data files until a rebuild has stored its values.
    #[serde(default, skip_serializing_if = "is_default")]
    pub attributes: Option<Vec<String>>,
    /// As at the creation, for names in `attributes`. A changed type makes the attribute a new one.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(value_type = BTreeMap<String, String>)]
    pub attribute_types: BTreeMap<String, AttributeType>,
}

/// A table's settings and its newest snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableStatus {
    pub name: String,
    /// Distinguishes the table from others of its name.
    #[serde(default)]
    pub uuid: String,
    pub dimension: usize,
    #[schema(value_type = String)]
    pub metric: Metric,
    #[schema(value_type = String)]
    pub id_type: IdType,
    pub id_column: String,
    pub vector_column: String,
    pub retention_seconds: u64,
    #[serde(default)]
    pub attributes: Vec<String>,
    /// Of the attributes that have a declared type or a value.
    #[serde(default)]
    #[schema(value_type = BTreeMap<String, String>)]
    pub attribute_types: BTreeMap<String, AttributeType>,
    /// An attribute that is removed and added again has another id.
    #[serde(default)]
    pub attribute_ids: BTreeMap<String, u32>,
    /// The attributes whose types were not declared.
    #[serde(default)]
    pub inferred_attributes: Vec<String>,
    /// The attributes that filters read from the data files until a rebuild has stored their values.
    #[serde(default)]
    pub pending_attributes: Vec<String>,
    pub snapshot: u64,
    pub oldest_snapshot: u64,
    /// No later snapshot has deleted, replaced or removed a row.
    #[serde(default)]
    pub last_delete_snapshot: u64,
    pub file_count: u64,
    /// Rows in the data files, deleted rows included.
    pub row_count: u64,
    /// Files that the index does not cover yet. Queries scan them exactly.
    pub uncovered_file_count: u64,
    pub uncovered_row_count: u64,
    /// Rows that are saved, and become visible once they are indexed. No other count includes them.
    #[serde(default)]
    pub pending_row_count: u64,
    /// Deleted ids that the index has not applied yet.
    pub tombstone_count: u64,
    /// Null before the first index generation.
    pub generation: Option<u64>,
    pub index_size_bytes: u64,
    /// Null until a query node has measured the generation.
    pub recall: Option<RecallStatus>,
    /// Null unless a rebuild is requested or running.
    pub rebuild: Option<RebuildProgress>,
    /// The latest failure of a rebuild, until one is published. The index nodes keep trying.
    pub rebuild_error: Option<RebuildError>,
    /// Null unless the table follows a Delta or an Iceberg table.
    pub source: Option<crate::SourceStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebuildError {
    /// The snapshot that recorded it.
    pub snapshot: u64,
    pub message: String,
}

/// The generation's recall@10 against brute force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecallStatus {
    /// The snapshot that was measured.
    pub snapshot: u64,
    /// False if no search effort brought every class safely above 0.95.
    pub meets_target: bool,
    /// The work of a search is about proportional to it.
    pub search_effort: f32,
    /// 0 by default. A higher level has larger codes, which the rows needed to reach the target.
    pub precision: u8,
    /// The classes of queries that had at least 16 queries.
    pub classes: Vec<ClassRecallStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClassRecallStatus {
    /// `stored`, `stored_dense`, `live`, `live_distant` or `filtered`, which are measured on the conservative path, or
    /// `traffic_1` and so on, which take the calibrated path.
    pub name: String,
    pub query_count: u64,
    pub recall: f64,
    /// The effort of most of its searches.
    #[serde(default)]
    pub search_effort: f32,
    /// For a class on the calibrated path, its share of the table's recent searches on the node that answers.
    #[serde(default)]
    pub search_share: Option<f64>,
    /// For a class on the calibrated path, the recall of its live searches. It is null until one is audited.
    #[serde(default)]
    pub audit: Option<ClassAudit>,
}

/// What the audits have found in a uniform sample of the recently answered searches of one class.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClassAudit {
    /// An estimate of the mean over all those searches.
    pub recall: f64,
    /// The audited searches in that estimate.
    pub search_count: u64,
    /// The time since the last audit.
    pub age_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RebuildProgress {
    /// `requested` until an index node begins it, then the name of the running phase.
    pub phase: String,
    /// The finished share of the whole rebuild, 0 to 1.
    pub progress: f64,
    /// An estimate; null while there is too little progress for one.
    pub remaining_seconds: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RebuildResponse {
    /// The snapshot that recorded the request.
    pub snapshot: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActivateRequest {
    /// Activates the table even if objects are missing, or a node of an earlier release seems to be live.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActivateResponse {
    /// The newest snapshot.
    pub snapshot: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GcResponse {
    pub oldest_snapshot: u64,
    pub deleted_object_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VerifyRequest {
    /// `start`, or the `next_cursor` of the previous part. Without it, one call checks everything.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerifyResponse {
    pub snapshot: u64,
    pub checked_object_count: u64,
    /// Each names a missing or corrupt object, or a broken invariant. Empty if the table is intact.
    pub problems: Vec<String>,
    /// Null after the last part.
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListSnapshotsRequest {
    /// The newest snapshot to list. By default, the newest of the table.
    pub snapshot: Option<u64>,
    /// 20 by default.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotList {
    pub oldest_snapshot: u64,
    /// Newest first.
    pub snapshots: Vec<SnapshotInfo>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotInfo {
    pub snapshot: u64,
    /// Seconds since the Unix epoch, on the store's clock.
    pub written_at: f64,
    /// The kinds of the commit's operations, such as `append` or `publish_delta`.
    pub operations: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListFilesRequest {
    /// By default, the newest. Pass the first page's snapshot for the later pages.
    pub snapshot: Option<u64>,
    /// The `next_offset` of the previous page.
    pub offset: Option<u64>,
    /// 1,000 by default.
    pub limit: Option<usize>,
    /// Leaves `deleted_rows` empty, which can save a read of every file.
    #[serde(default)]
    pub omit_deleted_rows: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileList {
    pub snapshot: u64,
    /// In commit order.
    pub files: Vec<FileInfo>,
    /// Null on the last page.
    pub next_offset: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FileInfo {
    /// Relative to the store.
    pub path: String,
    pub size_bytes: u64,
    pub row_count: u64,
    /// The positions of the rows that the snapshot hides or that were skipped, ascending.
    pub deleted_rows: Vec<u32>,
    /// Why the file could not be read. `deleted_rows` then lacks the rows that tombstones hide.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SampleRequest {
    /// By default, the newest.
    pub snapshot: Option<u64>,
    /// 100 by default, and at most 1,000.
    pub limit: Option<usize>,
}

/// Random live rows, drawn with replacement. Empty if the snapshot has none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    pub snapshot: u64,
    pub rows: Vec<SampledRow>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SampledRow {
    pub file: String,
    pub row: u32,
    #[schema(value_type = EncodedVector)]
    pub vector: Vector,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListStoreFilesRequest {
    /// A directory or a file, relative to the store.
    pub prefix: String,
    /// The `next_after` of the previous page.
    pub after: Option<String>,
    /// The table for which each file reports its `registration`.
    pub table: Option<String>,
}

/// Up to 100,000 Parquet files of the store, sorted by path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreFileList {
    pub files: Vec<StoreFile>,
    /// Null on the last page.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoreFile {
    pub path: String,
    pub size_bytes: u64,
    /// Only if the request has `table`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registration: Option<Registration>,
}

/// The relation of a file in the store to a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Registration {
    /// The table lacks the path, and has not removed this content from it.
    New,
    /// The table has a visible or pending file of this path and content.
    Registered,
    /// The table has a file of this path and other content.
    Changed,
    /// The table has removed this file, whose content is unchanged. Only reported for a file that
    /// was found in a directory: a `prefix` that names it gives `new`.
    Removed,
}
