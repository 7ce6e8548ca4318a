//! Appends, upserts, updates, registrations and deletes.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::id::Id;
use crate::list::deserialize_truncated;
use crate::{ColumnValues, MAX_PATH_COUNT, MAX_UPDATE_ROW_COUNT, RowId, is_default};

/// The query string of an append, an upsert or a registration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WriteParameters {
    /// Leaves out the rows whose vector is null, in place of refusing the write.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skip_null_vectors: bool,
    /// Returns once the rows are saved. They become visible with the next rebuild, which begins at
    /// once, and `flush` waits for that. For loads of over a quarter of a table.
    #[serde(default, skip_serializing_if = "is_default")]
    pub defer: bool,
    /// Validates the rows and commits nothing. The response has the current snapshot.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddFilesRequest {
    /// Parquet files that are already in the store, relative to it, or the whole URLs or absolute
    /// paths of files in a source. With `remove`, a directory stands for its files that the table lacks.
    #[serde(default, deserialize_with = "deserialize_truncated::<MAX_PATH_COUNT, _, _>")]
    pub paths: Vec<String>,
    /// Files that leave the table in the same commit. Their deleted rows stay deleted in `paths`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_PATH_COUNT, _, _>")]
    pub remove: Vec<String>,
    /// Accepts files whose columns all have field ids, as those of Iceberg tables have. All their rows
    /// are registered, also those that such a table has deleted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_field_ids: bool,
    /// Keeps the updated rows of the files of `remove`, with their old vectors.
    #[serde(default, skip_serializing_if = "is_default")]
    pub keep_updated_rows: bool,
}

/// The query string of a flush.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FlushParameters {
    /// Does not wait for the writes with `defer`, whose rows a later delete or upsert hides anyway.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skip_deferred: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FlushResponse {
    /// A snapshot that has the rows of all writes that returned before the call, except skipped ones.
    pub snapshot: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteRequest {
    /// At most 1,000,000. A request has either this or `filter`.
    #[serde(default, with = "crate::id::optional_list", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Id>>)]
    pub ids: Option<Vec<RowId>>,
    /// A SQL condition on the attributes and the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
}

/// The query string of an update or a delete.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangeParameters {
    /// Counts the selected rows and commits nothing. A delete then needs `filter`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dry_run: bool,
}

/// Has either `rows`, or both `filter` and `values`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateRequest {
    /// At most 100,000 objects, each with an id and the new values of its rows.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_rows"
    )]
    #[schema(value_type = Option<Vec<Object>>)]
    pub rows: Option<Vec<ColumnValues>>,
    /// A SQL condition on the attributes and the id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
    /// The new values of the rows that match `filter`, by column. A null clears a value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub values: Option<ColumnValues>,
    /// By column, the type of new values that the column's own type does not hold, as a response describes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub column_types: Option<ColumnValues>,
}

fn deserialize_rows<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<Vec<ColumnValues>>, D::Error> {
    deserialize_truncated::<MAX_UPDATE_ROW_COUNT, _, _>(input).map(Some)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpdateResponse {
    /// The first snapshot that has the new values.
    pub snapshot: u64,
    /// The number of live rows that were selected.
    pub row_count: u64,
    /// The snapshot on which `filter` was evaluated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter_snapshot: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WriteResponse {
    /// The first snapshot that has the rows. For a deferred write, the one that saved them.
    pub snapshot: u64,
    pub row_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeleteResponse {
    /// The first snapshot that hides the rows.
    pub snapshot: u64,
    /// With `filter`, the number of live rows that matched.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row_count: Option<u64>,
    /// The snapshot on which `filter` was evaluated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filter_snapshot: Option<u64>,
}
