//! Following a Delta or an Iceberg table.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::is_default;

/// Has either `delta` or `iceberg`. A location is relative to the store, or a whole URL or an absolute
/// path in the store or in a source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SyncRequest {
    /// The directory of a Delta table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta: Option<String>,
    /// An Iceberg metadata file, or the directory of an Iceberg table that has no catalog.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub iceberg: Option<String>,
    /// Leaves out the rows whose vector is null, in place of refusing the version.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skip_null_vectors: bool,
    /// Accepts another source than the one that the table follows, or an earlier version. It always
    /// commits, and begins a new epoch. Needs `expected_epoch`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replace_source: bool,
    /// The `source.epoch` of the table's status, or 0 if it has no source. With another epoch, a call with
    /// `replace_source` changes nothing and fails with `source_mismatch`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_epoch: Option<u64>,
    /// A snapshot that the client has seen. The call fails if the table was detached or dropped after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen_snapshot: Option<u64>,
}

/// The version of a lake table that a table is equal to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceStatus {
    /// The lake table's directory.
    pub location: String,
    /// A Delta version, or an Iceberg snapshot id.
    pub version: String,
    /// Increases with each first sync and each `replace_source`.
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SyncResponse {
    /// A snapshot that is equal to `source`.
    pub snapshot: u64,
    pub source: SourceStatus,
    /// False if the table had that version before the call.
    pub is_changed: bool,
    pub added_file_count: u64,
    pub removed_file_count: u64,
    /// Rows that were deleted from files that stay.
    pub deleted_row_count: u64,
}
