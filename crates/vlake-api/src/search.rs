//! Similarity search.

use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::id::Id;
use crate::list::deserialize_truncated;
use crate::vector::EncodedVector;
use crate::{
    ClassRecallStatus, ColumnValues, MAX_BATCH_VECTOR_COUNT, MAX_CALIBRATION_VECTOR_COUNT,
    MAX_COLUMN_COUNT, MAX_K, RowId, Vector, VectorEncoding, is_default,
};

fn get_default_k() -> usize {
    10
}

/// A value beyond the limits counts as the nearest one within them. The query engine refuses it.
fn count_results(k: usize, group_size: Option<usize>) -> usize {
    k.saturating_mul(group_size.unwrap_or(1)).clamp(1, MAX_K)
}

/// The parser of `serde_json` can be off by one unit in the last place, so a limit that equals the distance of a
/// result would leave that result out.
fn deserialize_exactly<'de, D: Deserializer<'de>>(input: D) -> Result<Option<f64>, D::Error> {
    let parse_number = |text: Box<RawValue>| {
        let number = text.get().parse().ok().filter(|number: &f64| number.is_finite());
        number.ok_or_else(|| D::Error::custom(format!("{:.40} is not a finite number", text.get())))
    };
    Option::deserialize(input)?.map(parse_number).transpose()
}

/// The paths that a search may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SearchPath {
    /// The calibrated path if the table has measured the recall of such queries, and otherwise the conservative one.
    #[default]
    Auto,
    Conservative,
}

/// The path that a search took through the indexed rows, from the cheapest to the costliest.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum TakenPath {
    Calibrated,
    #[default]
    Conservative,
    Exact,
}

/// Sample queries, from which a table learns to answer searches like them on the calibrated path.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CalibrateRequest {
    /// 1 to 10,000 distinct queries. Those of earlier requests that did not suffice count too.
    #[schema(value_type = Vec<EncodedVector>)]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_CALIBRATION_VECTOR_COUNT, _, _>")]
    pub vectors: Vec<Vector>,
    #[serde(default = "get_default_k")]
    pub k: usize,
    /// At most 32,768 bytes.
    #[serde(default, skip_serializing_if = "is_default")]
    pub filter: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CalibrateResponse {
    /// A snapshot that has all that the queries have taught.
    pub snapshot: u64,
    /// The classes that take the calibrated path there.
    pub classes: Vec<ClassRecallStatus>,
    /// The distinct queries that no class admits yet, because there are too few like them.
    pub pending_query_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    /// Required, unless `id` is given.
    #[serde(default, skip_serializing_if = "is_default")]
    #[schema(value_type = EncodedVector, required = false)]
    pub vector: Vector,
    /// Searches with the vector of the live row with this id in the newest file, and leaves that row out.
    #[serde(default, skip_serializing_if = "is_default", with = "crate::id::optional")]
    #[schema(value_type = Option<Id>)]
    pub id: Option<RowId>,
    /// The number of results, 1 to 1,000.
    #[serde(default = "get_default_k")]
    pub k: usize,
    /// A SQL boolean expression over the attributes and the id, such as `year >= 2020`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub filter: Option<String>,
    /// By default, a snapshot that has every write that returned before the search was sent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub snapshot: Option<u64>,
    /// Searches by brute force.
    #[serde(default, skip_serializing_if = "is_default")]
    pub exact: bool,
    /// Computes exact distances from the data files.
    #[serde(default, skip_serializing_if = "is_default")]
    pub rescore: bool,
    /// Columns to return with each result. If all are attributes, no data file is read.
    #[serde(default, skip_serializing_if = "is_default")]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_COLUMN_COUNT, _, _>")]
    pub columns: Vec<String>,
    /// `conservative` keeps the search off the calibrated path.
    #[serde(default, skip_serializing_if = "is_default")]
    pub search_path: SearchPath,
    /// The mean recall of a search on the calibrated path, 0.8 to 0.99. By default 0.95.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recall_target: Option<f64>,
    /// Leaves out the rows beyond this distance. Near it, the exact distance decides.
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "deserialize_exactly")]
    pub max_distance: Option<f64>,
    /// An attribute, or the id. `k` then counts groups of rows with one value, ordered by their nearest rows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub group_by: Option<String>,
    /// The most rows of a group, by default 1. `k` times it is at most 1,000.
    #[serde(default, skip_serializing_if = "is_default")]
    pub group_size: Option<usize>,
    /// Gives each result its `vector`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub include_vectors: bool,
    /// Of the results' vectors. By default `numbers`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub vector_encoding: Option<VectorEncoding>,
    /// `start`, or the `next_cursor` of the previous page.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cursor: Option<String>,
}

impl SearchRequest {
    pub fn new(vector: impl Into<Vector>, k: usize) -> Self {
        let vector = vector.into();
        Self {
            vector,
            id: None,
            k,
            filter: None,
            snapshot: None,
            exact: false,
            rescore: false,
            columns: Vec::new(),
            search_path: SearchPath::Auto,
            recall_target: None,
            max_distance: None,
            group_by: None,
            group_size: None,
            include_vectors: false,
            vector_encoding: None,
            cursor: None,
        }
    }

    /// The most results that the response can have.
    pub fn get_max_result_count(&self) -> usize {
        count_results(self.k, self.group_size)
    }

    pub fn for_row(id: RowId, k: usize) -> Self {
        Self { id: Some(id), ..Self::new(Vec::new(), k) }
    }
}

/// Searches of one snapshot. The other fields are those of a single search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchSearchRequest {
    /// Required, unless `ids` is given.
    #[schema(value_type = Vec<EncodedVector>)]
    #[serde(default, deserialize_with = "deserialize_truncated::<MAX_BATCH_VECTOR_COUNT, _, _>")]
    pub vectors: Vec<Vector>,
    /// In place of `vectors`. Each is like the `id` of a single search.
    #[serde(default, skip_serializing_if = "is_default", with = "crate::id::list")]
    #[schema(value_type = Vec<Id>)]
    pub ids: Vec<RowId>,
    #[serde(default = "get_default_k")]
    pub k: usize,
    #[serde(default, skip_serializing_if = "is_default")]
    pub filter: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub snapshot: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub exact: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub rescore: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    #[serde(deserialize_with = "deserialize_truncated::<MAX_COLUMN_COUNT, _, _>")]
    pub columns: Vec<String>,
    /// `conservative` keeps the search off the calibrated path.
    #[serde(default, skip_serializing_if = "is_default")]
    pub search_path: SearchPath,
    /// The mean recall of a search on the calibrated path, 0.8 to 0.99. By default 0.95.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recall_target: Option<f64>,
    /// Leaves out the rows beyond this distance. Near it, the exact distance decides.
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "deserialize_exactly")]
    pub max_distance: Option<f64>,
    /// An attribute, or the id. `k` then counts groups of rows with one value, ordered by their nearest rows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub group_by: Option<String>,
    /// The most rows of a group, by default 1. `k` times it is at most 1,000.
    #[serde(default, skip_serializing_if = "is_default")]
    pub group_size: Option<usize>,
    /// Gives each result its `vector`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub include_vectors: bool,
    /// Of the results' vectors. By default `numbers`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub vector_encoding: Option<VectorEncoding>,
}

impl BatchSearchRequest {
    /// The most `vectors` or `ids` that this request may have, which bounds the size of its response.
    pub fn get_max_vector_count(&self) -> usize {
        let has_values = !self.columns.is_empty() || self.include_vectors;
        let max_result_count = if has_values { 4_000 } else { 100_000 };
        (max_result_count / self.get_max_result_count()).clamp(1, MAX_BATCH_VECTOR_COUNT)
    }

    /// The most results that each search can have.
    pub fn get_max_result_count(&self) -> usize {
        count_results(self.k, self.group_size)
    }

    /// The single search for `vector` with the same options.
    pub fn create_search(&self, vector: Vector) -> SearchRequest {
        SearchRequest {
            filter: self.filter.clone(),
            snapshot: self.snapshot,
            exact: self.exact,
            rescore: self.rescore,
            columns: self.columns.clone(),
            search_path: self.search_path,
            recall_target: self.recall_target,
            max_distance: self.max_distance,
            group_by: self.group_by.clone(),
            group_size: self.group_size,
            include_vectors: self.include_vectors,
            vector_encoding: self.vector_encoding,
            ..SearchRequest::new(vector, self.k)
        }
    }

    pub fn new(vectors: impl IntoIterator<Item = impl Into<Vector>>, k: usize) -> Self {
        let vectors = vectors.into_iter().map(Into::into).collect();
        Self {
            vectors,
            ids: Vec::new(),
            k,
            filter: None,
            snapshot: None,
            exact: false,
            rescore: false,
            columns: Vec::new(),
            search_path: SearchPath::Auto,
            recall_target: None,
            max_distance: None,
            group_by: None,
            group_size: None,
            include_vectors: false,
            vector_encoding: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse {
    pub snapshot: u64,
    /// Null before the table's first index generation.
    pub generation: Option<u64>,
    /// Nearest first, or group by group.
    pub results: Vec<SearchResult>,
    /// Null after the last page, and without `cursor`.
    #[serde(default)]
    pub next_cursor: Option<String>,
    /// Describes the type of each of `columns` that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub column_types: Option<ColumnValues>,
    pub stats: SearchStats,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchSearchResponse {
    pub snapshot: u64,
    pub generation: Option<u64>,
    /// One list for each vector of the request, in its order.
    pub results: Vec<Vec<SearchResult>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub column_types: Option<ColumnValues>,
    /// Sums over the batch, except for `uncovered_file_count`.
    pub stats: SearchStats,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchResult {
    #[serde(with = "crate::id")]
    #[schema(value_type = Id)]
    pub id: RowId,
    /// `1 - cos`, squared Euclidean distance or `-dot`.
    pub distance: f64,
    /// The data file, relative to the store.
    #[schema(value_type = String)]
    pub file: Arc<str>,
    /// The position in the data file.
    pub row: u32,
    /// Present with `include_vectors`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<EncodedVector>)]
    pub vector: Option<Vector>,
    /// Present if the request named columns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub columns: Option<ColumnValues>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchStats {
    pub probed_cluster_count: u64,
    pub scanned_row_count: u64,
    pub uncovered_file_count: u64,
    /// Reads of index or data objects that the query waited for, on all nodes.
    pub storage_read_count: u64,
    /// In a batch, the costliest path of any search.
    #[serde(default)]
    pub search_path: TakenPath,
    /// The class that admitted the query to the calibrated path. In a batch, the class of all searches, or null.
    #[serde(default)]
    pub query_class: Option<String>,
    /// The time in the HTTP server, from the parsed request to the complete answer.
    #[serde(default)]
    pub elapsed_ms: f64,
    /// Present only if the answer was computed on this earlier snapshot, and then checked against `snapshot`. It is a valid
    /// answer for `snapshot`, but a repeat on `snapshot` may return other approximate results. It equals `snapshot` if the
    /// search had more effort than a read-only table could commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub searched_snapshot: Option<u64>,
    /// The time in each of [`SEARCH_STAGE_NAMES`], for the server's log. Only a single search of the newest snapshot
    /// by a vector has them.
    #[serde(skip)]
    pub stage_microseconds: [u32; SEARCH_STAGE_NAMES.len()],
}

pub const SEARCH_STAGE_NAMES: [&str; 7] =
    ["queue", "local", "seed_round", "later_rounds", "rescoring", "uncovered_files", "probe"];

impl SearchStats {
    /// The statistics of the searches of both, which have read the same snapshot.
    pub fn combine(self, other: Self) -> Self {
        Self {
            probed_cluster_count: self.probed_cluster_count + other.probed_cluster_count,
            scanned_row_count: self.scanned_row_count + other.scanned_row_count,
            uncovered_file_count: self.uncovered_file_count,
            storage_read_count: self.storage_read_count + other.storage_read_count,
            search_path: self.search_path.max(other.search_path),
            query_class: self.query_class.filter(|name| Some(name) == other.query_class.as_ref()),
            elapsed_ms: self.elapsed_ms + other.elapsed_ms,
            searched_snapshot: self.searched_snapshot.or(other.searched_snapshot),
            stage_microseconds: Default::default(),
        }
    }
}
