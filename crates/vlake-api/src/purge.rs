//! The erasure of deleted rows.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::is_default;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PurgeRequest {
    /// `start` or a `next_cursor`: rewrites only one part of the files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// After the last part, returns only when the purge is done.
    #[serde(default, skip_serializing_if = "is_default")]
    pub wait: bool,
    /// States that the parameters of unknown Arrow extension types hold no value of a deleted row.
    #[serde(default, skip_serializing_if = "is_default")]
    pub keep_extension_parameters: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PurgeResponse {
    /// Its data files lack the erased rows.
    pub snapshot: u64,
    pub rewritten_file_count: u64,
    pub erased_row_count: u64,
    /// The files that were registered in place and have deleted rows. Their owner must rewrite them.
    pub registered_files: Vec<UnpurgedFile>,
    /// Null after the last part.
    pub next_cursor: Option<String>,
}

impl PurgeResponse {
    pub fn add_part(&mut self, part: Self) {
        self.rewritten_file_count += part.rewritten_file_count;
        self.erased_row_count += part.erased_row_count;
        self.add_registered_files(part.registered_files);
        (self.snapshot, self.next_cursor) = (part.snapshot, part.next_cursor);
    }

    /// `files` replace the entries with their paths. A pending file is listed again if its write is released.
    pub fn add_registered_files(&mut self, files: Vec<UnpurgedFile>) {
        let paths = BTreeSet::from_iter(files.iter().map(|file| &file.path));
        self.registered_files.retain(|file| !paths.contains(&file.path));
        self.registered_files.extend(files);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnpurgedFile {
    pub path: String,
    pub deleted_row_count: u64,
}

/// The progress of a table's latest purge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PurgeStatus {
    /// The snapshot that recorded the purge. Null if the table has had none.
    pub snapshot: Option<u64>,
    pub phase: PurgePhase,
    /// The nodes whose cache leases delay this purge, in the phase `caches`, or an earlier one.
    pub waiting_nodes: Vec<String>,
    /// The purges up to this snapshot are done, also while a later one is not.
    #[serde(default)]
    pub completed_snapshot: Option<u64>,
}

/// A node that is gone for good, with its caches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleasedNode {
    /// As `waiting_nodes` of a purge's status names it.
    pub node: String,
}

/// What a purge waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum PurgePhase {
    None,
    /// A new index generation.
    Rebuild,
    /// The expiry of the earlier snapshots, and the deletion of their objects.
    Retention,
    /// The nodes' caches.
    Caches,
    Done,
}
