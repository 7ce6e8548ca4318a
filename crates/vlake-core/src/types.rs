//! Identifiers and table settings that every layer names.

use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const MAX_DIMENSION: usize = 4096;

/// The number of a log entry, and of the catalog state after it.
pub type SnapshotId = u64;

/// The position of a data file in commit order. Never reused within a table.
pub type FileId = u32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// `1 - cos(query, row)`.
    #[default]
    Cosine,
    /// Squared Euclidean distance.
    L2,
    /// `-dot(query, row)`.
    Dot,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IdType {
    #[default]
    Int64,
    String,
}

/// The value of a row's id column. Ids need not be unique.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RowId {
    Int64(i64),
    String(Box<str>),
}

impl RowId {
    /// For a candidate of a search. A string of more than `max_size_bytes` is omitted: its size stands for it,
    /// which a table with string ids cannot take for an id.
    #[inline]
    pub fn copy_or_omit(id: RowIdRef<'_>, max_size_bytes: usize) -> Self {
        match id {
            RowIdRef::String(text) if text.len() > max_size_bytes => Self::Int64(text.len() as i64),
            _ => id.into(),
        }
    }
}

/// A borrowed [`RowId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RowIdRef<'a> {
    Int64(i64),
    String(&'a str),
}

impl<'a> From<&'a RowId> for RowIdRef<'a> {
    fn from(id: &'a RowId) -> Self {
        match id {
            RowId::Int64(value) => Self::Int64(*value),
            RowId::String(value) => Self::String(value),
        }
    }
}

impl From<RowIdRef<'_>> for RowId {
    fn from(id: RowIdRef<'_>) -> Self {
        match id {
            RowIdRef::Int64(value) => Self::Int64(value),
            RowIdRef::String(value) => Self::String(value.into()),
        }
    }
}

impl fmt::Display for RowIdRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Int64(value) => write!(formatter, "{value}"),
            Self::String(value) => write!(formatter, "{value:?}"),
        }
    }
}

/// One result of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbor {
    /// See [`RowId::copy_or_omit`].
    pub id: RowId,
    pub file_id: FileId,
    /// The position in the data file.
    pub row: u32,
    /// In the table's [`Metric`]. An `f64`, because squares of `f32` values overflow `f32`.
    pub distance: f64,
    /// The row's encoded attribute values, if the search has asked for them and the index has found the row.
    pub attributes: Option<Bytes>,
}

impl Neighbor {
    /// Orders nearest first, and ties by position, so that every node returns the same order.
    pub fn compare_distance(&self, other: &Self) -> Ordering {
        let positions = (self.file_id, self.row).cmp(&(other.file_id, other.row));
        self.distance.total_cmp(&other.distance).then(positions)
    }
}

/// The format of the body of an append or upsert.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFormat {
    /// Stored byte for byte.
    Parquet,
    ArrowStream,
    /// `{"rows": [{"id": 1, "vector": [...], ...}]}`
    Json,
}

impl RowFormat {
    pub const ALL: [Self; 3] = [Self::Parquet, Self::ArrowStream, Self::Json];

    pub fn get_content_type(self) -> &'static str {
        match self {
            Self::Parquet => "application/vnd.apache.parquet",
            Self::ArrowStream => "application/vnd.apache.arrow.stream",
            Self::Json => "application/json",
        }
    }
}
