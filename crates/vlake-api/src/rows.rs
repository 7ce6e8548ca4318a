//! Counts and scans of the rows that match a filter.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::get::get_true;
use crate::list::deserialize_truncated;
use crate::{ColumnValues, MAX_COLUMN_COUNT, Row, is_default};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CountRequest {
    /// A SQL condition on the attributes and the id. By default, all rows match.
    #[serde(default, skip_serializing_if = "is_default")]
    pub filter: Option<String>,
    /// By default, a snapshot that has every write that returned before the request was sent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub snapshot: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CountResponse {
    pub snapshot: u64,
    /// The exact number of live rows that match.
    pub row_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ScanRequest {
    /// A SQL condition on the attributes and the id. By default, all rows match.
    #[serde(default, skip_serializing_if = "is_default")]
    pub filter: Option<String>,
    /// Columns of the data files to return with each row. `["*"]` stands for all but the vector.
    #[serde(default, skip_serializing_if = "is_default")]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_COLUMN_COUNT, _, _>")]
    pub columns: Vec<String>,
    /// False saves the reads of the vectors.
    #[serde(default = "get_true")]
    #[schema(default = true)]
    pub include_vectors: bool,
    /// By default, a snapshot that has every write that returned before the request was sent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub snapshot: Option<u64>,
    /// The most rows of the page: 1 to 10,000, by default 1,000. Without it, an Arrow stream has all rows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub limit: Option<usize>,
    /// `start`, or the `next_cursor` of the previous page.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

impl Default for ScanRequest {
    fn default() -> Self {
        let (filter, columns, snapshot, limit, cursor) = Default::default();
        Self { filter, columns, include_vectors: true, snapshot, limit, cursor }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScanResponse {
    pub snapshot: u64,
    /// In the order of their files. Any page may have fewer than `limit` rows.
    pub rows: Vec<Row>,
    /// Null after the last page.
    pub next_cursor: Option<String>,
    /// Describes the type of each of `columns` that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub column_types: Option<ColumnValues>,
}
