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
    /// Changes nothing if the table has a later version than the `iceberg` file. For a file that a
    /// catalog has named, since another client may have asked it later.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ignore_older: bool,
    /// The name of the `iceberg` table in its catalog, as `namespace.table`. With `ignore_older`, the
    /// file is also compared with the synced ones of other tables that had this name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub catalog_identifier: Option<String>,
    /// When the client received the catalog's response, in Unix milliseconds. Another table that gets
    /// the name needs a commit after this time, or after the node's if that is earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub catalog_response_time_ms: Option<i64>,
    /// A snapshot that the client has seen before it asked a catalog. The call fails if the table was
    /// detached or dropped after it. With `ignore_older` or `handles_superseded`, every sync after it
    /// counts as later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seen_snapshot: Option<u64>,
    /// The client repeats the call after a response with `is_superseded`. Needs `seen_snapshot`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub handles_superseded: bool,
}

/// The version of a lake table that a table is equal to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceStatus {
    /// The lake table's directory.
    pub location: String,
    /// A Delta version, or an Iceberg snapshot id.
    pub version: String,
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
    /// True if the call has changed nothing, because another sync has followed `seen_snapshot`. A repeat
    /// with this response's `snapshot` as `seen_snapshot` applies the source.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_superseded: bool,
    /// Present if `ignore_older` has prevented the sync, because `iceberg` is older than the synced
    /// metadata file. It names the possible causes and the remedy, and a client must report it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stale_metadata_message: Option<String>,
}
