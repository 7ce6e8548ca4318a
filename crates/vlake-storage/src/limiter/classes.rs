//! The classes of store requests, and every parameter in which they differ.

use std::time::Duration;

const MIB: u64 = 1 << 20;
/// What a request costs besides its bytes, unless it reads the content of an object.
const REQUEST_COST: u64 = MIB / 8;

/// In the order of priority. A lower class yields at a shorter queue in the store, so the order also
/// holds between nodes, without any message between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreClass {
    /// Commits, freshness probes and heartbeats. They never wait.
    Commit,
    /// Reads that a search waits for.
    Search,
    /// Appends, the validation of registered files, and deltas.
    Write,
    /// Rebuilds, folds, shard loads and `exact` searches.
    Background,
    /// The deletions and reads of garbage collection and `verify`, whose callers expect an error within seconds.
    Maintenance,
}

/// Costs and limits are in bytes.
pub(super) struct ClassParameters {
    pub label: &'static str,
    /// What a read of content costs besides its bytes. A small one can make the store move a whole block.
    pub read_cost: u64,
    /// The class's minimum share, with which its work ends on a store that is always congested.
    pub min_limit: u64,
    pub initial_limit: u64,
    pub max_limit: u64,
    /// The queue in the store or the network at which the class yields.
    pub target_delay: Duration,
    /// The share of late or throttled requests, in this class or a higher one, at which it yields.
    pub max_congested_share: f64,
    /// Added to the class's idle latency with each sample that is late at its minimum limit, in case
    /// the store has become slower for good. A lower class takes longer to accept that.
    pub drift: Duration,
    /// Whether late reads lower the limit although the samples are prompt. They must if calls wait for them.
    /// Otherwise only stalled reads do.
    pub yields_to_late_reads: bool,
    /// How long a request is repeated after failures.
    pub retry_timeout: Duration,
    pub max_backoff: Duration,
}

const SEARCH: ClassParameters = ClassParameters {
    label: "search",
    read_cost: MIB,
    min_limit: 4 * MIB,
    initial_limit: 64 * MIB,
    max_limit: 4096 * MIB,
    target_delay: Duration::from_millis(80),
    max_congested_share: 0.5,
    drift: Duration::from_millis(25),
    yields_to_late_reads: true,
    retry_timeout: Duration::from_secs(3),
    max_backoff: Duration::from_millis(500),
};

const COMMIT: ClassParameters = ClassParameters { label: "commit", ..SEARCH };

const WRITE: ClassParameters = ClassParameters {
    label: "write",
    read_cost: REQUEST_COST,
    min_limit: MIB,
    initial_limit: 9 * MIB / 2,
    max_limit: 1024 * MIB,
    target_delay: Duration::from_millis(40),
    max_congested_share: 0.25,
    drift: Duration::from_millis(1),
    ..SEARCH
};

const BACKGROUND: ClassParameters = ClassParameters {
    label: "background",
    initial_limit: 16 * MIB,
    max_limit: 512 * MIB,
    target_delay: Duration::from_millis(20),
    max_congested_share: 0.08,
    drift: Duration::from_micros(200),
    yields_to_late_reads: false,
    retry_timeout: Duration::from_secs(300),
    max_backoff: Duration::from_secs(5),
    ..SEARCH
};

const MAINTENANCE: ClassParameters = ClassParameters {
    label: "maintenance",
    min_limit: MIB / 2,
    retry_timeout: SEARCH.retry_timeout,
    max_backoff: SEARCH.max_backoff,
    ..BACKGROUND
};

impl StoreClass {
    pub(super) const ALL: [Self; 5] =
        [Self::Commit, Self::Search, Self::Write, Self::Background, Self::Maintenance];

    pub(super) fn get_parameters(self) -> &'static ClassParameters {
        match self {
            Self::Commit => &COMMIT,
            Self::Search => &SEARCH,
            Self::Write => &WRITE,
            Self::Background => &BACKGROUND,
            Self::Maintenance => &MAINTENANCE,
        }
    }

    pub(super) fn compute_cost(self, reads_content: bool, size_bytes: u64) -> u64 {
        let parameters = self.get_parameters();
        let request_cost = if reads_content { parameters.read_cost } else { REQUEST_COST };
        request_cost.saturating_add(size_bytes).min(parameters.max_limit)
    }
}
