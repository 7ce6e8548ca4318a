//! Rows by their ids.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::id::Id;
use crate::list::deserialize_truncated;
use crate::vector::EncodedVector;
use crate::{ColumnValues, MAX_COLUMN_COUNT, RowId, Vector, VectorEncoding, is_default};

pub(crate) fn get_true() -> bool {
    true
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GetRequest {
    /// At most 10,000.
    #[serde(with = "crate::id::list")]
    #[schema(value_type = Vec<Id>)]
    pub ids: Vec<RowId>,
    /// By default, a snapshot that has every write that returned before the request was sent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub snapshot: Option<u64>,
    /// Columns of the data files to return with each row.
    #[serde(default, skip_serializing_if = "is_default")]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_COLUMN_COUNT, _, _>")]
    pub columns: Vec<String>,
    /// False saves the reads of the vectors.
    #[serde(default = "get_true")]
    #[schema(default = true)]
    pub include_vectors: bool,
    /// By default `numbers`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub vector_encoding: Option<VectorEncoding>,
}

impl GetRequest {
    pub fn new(ids: Vec<RowId>) -> Self {
        Self {
            ids,
            snapshot: None,
            columns: Vec::new(),
            include_vectors: true,
            vector_encoding: None,
        }
    }

    /// The memory of one returned row, without its columns.
    pub fn estimate_row_size_bytes(&self, dimension: usize) -> usize {
        (1 << 10) + if self.include_vectors { size_of::<f32>() * dimension } else { 0 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GetResponse {
    pub snapshot: u64,
    /// The live rows, in the order of `ids`. Rows with one id are in the order of their files.
    pub rows: Vec<Row>,
    /// Describes the type of each of `columns` that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub column_types: Option<ColumnValues>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    #[serde(with = "crate::id")]
    #[schema(value_type = Id)]
    pub id: RowId,
    /// The data file, relative to the store.
    #[schema(value_type = String)]
    pub file: Arc<str>,
    /// The position in the data file.
    pub row: u32,
    /// Absent if `include_vectors` is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<EncodedVector>)]
    pub vector: Option<Vector>,
    /// Present if the request named columns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub columns: Option<ColumnValues>,
}
