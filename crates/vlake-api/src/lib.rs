//! The requests, responses and limits of the HTTP API, which `docs/api.md` describes.
//!
//! The server, the client and the in-process `Node` share these types. Requests reject unknown
//! fields; responses accept them, so that an older client can read a newer server.

mod alias;
mod columns;
mod error;
mod get;
mod id;
mod list;
mod load;
mod operations;
mod purge;
mod rows;
mod search;
mod sync;
mod table;
mod vector;
mod write;

pub use alias::{Alias, AliasList, RESOLVED_TABLE_HEADER, SetAliasRequest};
pub use columns::ColumnValues;
pub use error::{ErrorBody, ErrorCode, ErrorResponse};
pub use get::{GetRequest, GetResponse, Row};
pub use id::IdFormat;
pub use load::{
    FinishLoadRequest, LOAD_EPOCH_HEADER, LOAD_OFFSET_HEADER, LoadList, LoadState, LoadStatus,
    MAX_DIGEST_SIZE_BYTES, MAX_FINGERPRINT_COUNT, MAX_FINISHED_LOAD_COUNT, OpenLoadRequest,
};
pub use operations::{
    BackupRequest, BackupResponse, ClusterStatus, Faults, LatencyProfile, NodeStatus, StoreLatency,
};
pub use purge::{PurgePhase, PurgeRequest, PurgeResponse, PurgeStatus, ReleasedNode, UnpurgedFile};
pub use rows::{CountRequest, CountResponse, ScanRequest, ScanResponse};
pub use search::{
    BatchSearchRequest, BatchSearchResponse, CalibrateRequest, CalibrateResponse,
    SEARCH_STAGE_NAMES, SearchPath, SearchRequest, SearchResponse, SearchResult, SearchStats,
    TakenPath,
};
pub use sync::{SourceStatus, SyncRequest, SyncResponse};
pub use table::{
    ActivateRequest, ActivateResponse, ClassAudit, ClassRecallStatus, CreateTableRequest, FileInfo,
    FileList, GcResponse, ListFilesRequest, ListSnapshotsRequest, ListStoreFilesRequest,
    RebuildError, RebuildProgress, RebuildResponse, RecallStatus, Registration, Sample,
    SampleRequest, SampledRow, SnapshotInfo, SnapshotList, StoreFile, StoreFileList, TableStatus,
    UpdateTableRequest, VerifyRequest, VerifyResponse,
};
pub use vector::{Vector, VectorEncoding};
pub use vlake_core::{IdType, Metric, RowFormat, RowId, SnapshotId};
pub use vlake_filter::AttributeType;
pub use write::{
    AddFilesRequest, ChangeParameters, DeleteRequest, DeleteResponse, FlushParameters,
    FlushResponse, UpdateRequest, UpdateResponse, WriteParameters, WriteResponse,
};

/// As the only element of `columns`, it stands for all columns but the vector.
pub const ALL_COLUMNS: &str = "*";
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// Selects the [`IdFormat`] of a response.
pub const ID_FORMAT_HEADER: &str = "vlake-id-format";
/// A snapshot of the table that a write is meant for.
pub const SEEN_SNAPSHOT_HEADER: &str = "vlake-seen-snapshot";
/// The [`TableStatus::uuid`] of the table that a call is meant for. On any other, the call gets `table_not_found`.
pub const TABLE_UUID_HEADER: &str = "vlake-table-uuid";
/// The alias by which the caller has found the table in the path. A key is then also scoped to that name.
pub const ALIAS_HEADER: &str = "vlake-alias";
/// For a registration, a snapshot from before the listing that has found its files to be new.
pub const LISTED_SNAPSHOT_HEADER: &str = "vlake-listed-snapshot";
pub const MAX_IDEMPOTENCY_KEY_SIZE_BYTES: usize = 256;

pub const MAX_BODY_SIZE_BYTES: usize = 256 << 20;
pub const MAX_K: usize = 1_000;
/// Of the rows or groups that the earlier pages of a search have returned.
pub const MAX_PAGED_RESULT_COUNT: usize = 20_000;
pub const MAX_CURSOR_SIZE_BYTES: usize = 4 << 20;
pub const MAX_BATCH_VECTOR_COUNT: usize = 1_000;
pub const MAX_CALIBRATION_VECTOR_COUNT: usize = 10_000;
pub const MIN_RECALL_TARGET: f64 = 0.8;
pub const MAX_RECALL_TARGET: f64 = 0.99;
pub const MAX_DELETE_ID_COUNT: usize = 1_000_000;
pub const MAX_UPDATE_ROW_COUNT: usize = 100_000;
/// Of the ids of a `get`, and of the rows that have them.
pub const MAX_GET_ROW_COUNT: usize = 10_000;
pub const MAX_PATH_COUNT: usize = 100_000;
pub const MAX_COLUMN_COUNT: usize = 1_000;
/// `verify` stops at this many.
pub const MAX_PROBLEM_COUNT: usize = 1_000;
/// The largest `limit` of a listing.
pub const MAX_PAGE_SIZE: usize = 10_000;

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests;
