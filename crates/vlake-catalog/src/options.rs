//! Thresholds and intervals. Nodes of one cluster may use different values.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct CatalogOptions {
    /// The capacity of the cache of checkpoint chunks, deletion vectors and side objects.
    pub cache_size_bytes: usize,
    /// The number of snapshots before the head that stay in memory. Fewer do while the tombstones and deleted positions
    /// that only they hold exceed `cache_size_bytes`, or those of all tables do.
    pub recent_snapshot_count: usize,

    /// The number of log entries between checkpoints.
    pub checkpoint_interval: u64,
    /// The number of files in a checkpoint chunk.
    pub chunk_file_count: usize,
    /// The number of records in a chunk of the key index.
    pub chunk_key_count: usize,
    /// A checkpoint moves tombstones out of its root once there are this many.
    pub chunk_tombstone_count: usize,
    /// A checkpoint merges the new deletion vector objects if there are at least this many.
    pub deletion_merge_count: usize,
    /// A larger operation goes into a side object, because log entries are never deleted. The size does
    /// not include the names of fields.
    pub max_inline_size_bytes: usize,

    /// The timeout of one read or write of a log entry.
    pub request_timeout: Duration,
    /// The timeout of a commit or a freshness probe, with all retries.
    pub operation_timeout: Duration,

    /// The shortest time between the starts of overlapping probes. It bounds the request rate.
    pub probe_interval: Duration,
    /// A probe that is unanswered for this long is repeated.
    pub probe_hedge_delay: Duration,
    /// On a slow store, one query node in this many probes it, and the others ask that one.
    pub nodes_per_prober: usize,
    pub min_prober_count: usize,
    /// A node probes the store itself if its peer has not answered within this time. It waits
    /// longer while its probes are slow.
    pub peer_probe_timeout: Duration,
    /// The interval at which background work reads the store while announcements may be lost.
    pub poll_interval: Duration,
    /// The same for the whole cluster, while all its nodes reach each other.
    pub idle_poll_interval: Duration,

    /// The time that a writer has between reading a head and committing what it staged under it.
    pub staging_grace: Duration,
    /// How long idempotency keys and operation ids are remembered.
    pub key_retention: Duration,
    /// GC runs every tenth of the retention, within these bounds.
    pub min_gc_interval: Duration,
    pub max_gc_interval: Duration,
}

impl Default for CatalogOptions {
    fn default() -> Self {
        Self {
            cache_size_bytes: 256 << 20,
            recent_snapshot_count: 64,
            checkpoint_interval: 256,
            chunk_file_count: 4096,
            chunk_key_count: 4096,
            chunk_tombstone_count: 1 << 18,
            deletion_merge_count: 16,
            max_inline_size_bytes: 16 << 10,
            request_timeout: Duration::from_secs(2),
            operation_timeout: Duration::from_secs(30),
            probe_interval: Duration::from_millis(5),
            probe_hedge_delay: Duration::from_millis(20),
            nodes_per_prober: 16,
            min_prober_count: 4,
            peer_probe_timeout: Duration::from_millis(60),
            poll_interval: Duration::from_secs(1),
            idle_poll_interval: Duration::from_secs(60),
            staging_grace: Duration::from_secs(600),
            key_retention: Duration::from_secs(86_400),
            min_gc_interval: Duration::from_secs(5),
            max_gc_interval: Duration::from_secs(300),
        }
    }
}

impl CatalogOptions {
    /// Thresholds with which a few dozen commits reach every code path.
    pub fn with_small_thresholds(self) -> Self {
        Self {
            recent_snapshot_count: 4,
            checkpoint_interval: 16,
            chunk_file_count: 4,
            chunk_key_count: 8,
            chunk_tombstone_count: 16,
            deletion_merge_count: 2,
            max_inline_size_bytes: 400,
            staging_grace: Duration::from_secs(5),
            min_prober_count: 2,
            ..self
        }
    }
}
