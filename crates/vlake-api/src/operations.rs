//! The state of the cluster, backups, and latency and fault injection.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The live nodes, as the answering node sees them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The advertised `HOST:PORT` of its HTTP API.
    pub address: String,
    /// Any of `query`, `ingest` and `index`.
    pub roles: Vec<String>,
    /// `warming`, `ready`, `degraded`, `draining` or `unreachable`.
    pub state: String,
    /// The release that it runs, such as `0.2.0`.
    #[serde(default)]
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BackupRequest {
    /// Another store: an absolute path on the node, or `s3://BUCKET/PREFIX`.
    pub to: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupResponse {
    /// The newest snapshot of the copy.
    pub snapshot: u64,
    /// The copy has the objects of all snapshots from this one on.
    #[serde(default)]
    pub oldest_snapshot: u64,
    /// What the copy lacked before this call.
    pub copied_object_count: u64,
    pub copied_size_bytes: u64,
    /// Up to 1,000 objects that the table has lost. The snapshots of the copy can be read without them.
    #[serde(default)]
    pub damaged_paths: Vec<String>,
}

/// The latency that one node adds to each of its store calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoreLatency {
    pub profile: LatencyProfile,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum LatencyProfile {
    #[default]
    None,
    /// Lognormal delays and a bandwidth limit like those of Amazon S3.
    S3,
}

/// The faults that one node injects into itself. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Every store call fails.
    pub store_unreachable: bool,
    /// The share of store calls that fail, 0 to 1. A failed write may still take effect.
    pub store_error_rate: f64,
    /// This node's requests and responses to other nodes are lost.
    pub drop_outgoing_peer_calls: bool,
    /// Other nodes' requests and responses to this node are lost.
    pub drop_incoming_peer_calls: bool,
    /// Added to this node's wall clock.
    pub clock_offset_seconds: i64,
    /// Added to each read of the disk cache.
    pub disk_read_delay_ms: u16,
    /// No write to the disk cache ends.
    pub disk_writes_hang: bool,
}
