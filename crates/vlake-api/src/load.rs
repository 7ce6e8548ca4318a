//! Loads: inputs that take several appends or upserts, and are committed once and in order.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::list::deserialize_truncated;

/// With [`LOAD_OFFSET_HEADER`], it makes an append or an upsert a part of the load with this epoch.
pub const LOAD_EPOCH_HEADER: &str = "vlake-load-epoch";
/// The offset in the load's input of the part's first row.
pub const LOAD_OFFSET_HEADER: &str = "vlake-load-offset";
pub const MAX_DIGEST_SIZE_BYTES: usize = 128;
pub const MAX_FINGERPRINT_COUNT: usize = 100_000;
/// Of the loads of one table that have finished with a `client_id` within 24 hours.
pub const MAX_FINISHED_LOAD_COUNT: usize = 100_000;

/// Begins a load, or resumes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OpenLoadRequest {
    /// Any text that differs between inputs with other rows or another order, such as a hash.
    pub digest: String,
    /// Of the whole input, including the rows with a null vector.
    pub row_count: u64,
    /// Whether the parts are upserts.
    #[serde(default)]
    pub upsert: bool,
    /// For an upsert: aborts the open loads that would otherwise block it.
    #[serde(default)]
    pub abort_loads: bool,
    /// For a load whose key was generated: resumes the open load with `digest`, whatever its key. An append is
    /// refused if another load with one of its fingerprints has committed rows, and an upsert if rows were
    /// deleted or replaced since the first part of that load.
    #[serde(default)]
    pub match_input: bool,
    /// For `match_input`: the load is refused if another `client_id` has finished a load with `digest` or
    /// with one of `first_row_fingerprints` within 24 hours, because only that client knows whether it has
    /// received the result.
    #[serde(default)]
    pub client_id: Option<u64>,
    /// Hashes of the input's parts, which identify it after a change.
    #[serde(default, deserialize_with = "deserialize_truncated::<MAX_FINGERPRINT_COUNT, _, _>")]
    pub fingerprints: Vec<u64>,
    /// Hashes of the paths of the input's files, which identify it in other parts.
    #[serde(default, deserialize_with = "deserialize_truncated::<MAX_FINGERPRINT_COUNT, _, _>")]
    pub path_fingerprints: Vec<u64>,
    /// Hashes of the first row of each file, which identify it in other parts and at another path.
    #[serde(default, deserialize_with = "deserialize_truncated::<MAX_FINGERPRINT_COUNT, _, _>")]
    pub first_row_fingerprints: Vec<u64>,
    /// Fails with `load_not_found` unless the load has committed rows already.
    #[serde(default)]
    pub resume_only: bool,
    /// Fails with `table_not_found` if the table was created after this snapshot. With `client_id`, a load
    /// with `digest` that has finished after this snapshot counts as the requested one.
    #[serde(default)]
    pub seen_snapshot: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishLoadRequest {
    pub digest: String,
    /// Identifies the storage in which the client keeps the load's key until it has the response.
    #[serde(default)]
    pub client_id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LoadStatus {
    pub key: String,
    pub state: LoadState,
    pub upsert: bool,
    /// The value for the header `Vlake-Load-Epoch`. Null unless the load is open.
    pub epoch: Option<u64>,
    /// The offset of the first row that is not committed.
    pub next_row: u64,
    pub row_count: u64,
    /// The last snapshot that changed the load.
    pub snapshot: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoadState {
    Open,
    /// It has been idle for 24 hours, and cannot be resumed.
    Expired,
    /// It was aborted after a commit. It is kept so that a rerun without its key is refused.
    Aborted,
    Finished,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LoadList {
    /// The unfinished ones, oldest first.
    pub loads: Vec<LoadStatus>,
}
