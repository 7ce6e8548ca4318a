//! The classes of store requests, and every parameter in which they differ.

use std::time::Duration;

use super::attempts::Direction;

const MIB: u64 = 1 << 20;
/// What a write or a delete costs besides its bytes.
const WRITE_COST: u64 = MIB / 8;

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
    /// Rebuilds, folds, shard loads, `exact` searches and garbage collection.
    Background,
}

/// Costs and limits are in bytes.
pub(super) struct ClassParameters {
    pub label: &'static str,
    /// What a read costs besides its bytes. A small one can make the store move a whole block.
    pub read_cost: u64,
    /// The class's minimum share, with which its work ends on a store that is always congested.
    pub min_limit: u64,
    pub initial_limit: u64,
    pub max_limit: u64,
    /// The queue in the store or the network at which the class yields.
    pub target_delay: Duration,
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
    retry_timeout: Duration::from_secs(3),
    max_backoff: Duration::from_millis(500),
};

pub(super) const MAX_TARGET_DELAY: Duration = SEARCH.target_delay;

const COMMIT: ClassParameters = ClassParameters { label: "commit", ..SEARCH };

const WRITE: ClassParameters = ClassParameters {
    label: "write",
    read_cost: WRITE_COST,
    min_limit: MIB,
    initial_limit: 16 * MIB,
    max_limit: 1024 * MIB,
    target_delay: Duration::from_millis(40),
    ..SEARCH
};

const BACKGROUND: ClassParameters = ClassParameters {
    label: "background",
    initial_limit: 16 * MIB,
    max_limit: 512 * MIB,
    target_delay: Duration::from_millis(20),
    retry_timeout: Duration::from_secs(300),
    max_backoff: Duration::from_secs(5),
    ..SEARCH
};

impl StoreClass {
    pub(super) const ALL: [Self; 4] = [Self::Commit, Self::Search, Self::Write, Self::Background];

    pub(super) fn get_parameters(self) -> &'static ClassParameters {
        match self {
            Self::Commit => &COMMIT,
            Self::Search => &SEARCH,
            Self::Write => &WRITE,
            Self::Background => &BACKGROUND,
        }
    }

    pub(super) fn compute_cost(self, direction: Direction, size_bytes: u64) -> u64 {
        let parameters = self.get_parameters();
        let request_cost = match direction {
            Direction::Read => parameters.read_cost,
            Direction::Write => WRITE_COST,
        };
        request_cost.saturating_add(size_bytes).min(parameters.max_limit)
    }
}
