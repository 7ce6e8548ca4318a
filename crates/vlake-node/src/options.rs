//! A node's settings, and the division of its memory limit.

use std::path::PathBuf;
use std::time::Duration;

use vlake_catalog::CatalogOptions;
use vlake_cluster::{ClusterOptions, Role};
use vlake_core::MemoryBudget;
use vlake_indexer::IndexerOptions;
use vlake_query::QueryOptions;
use vlake_storage::DiskCache;
use vlake_table::TableOptions;

const MIB: usize = 1 << 20;

/// A search that waits for the store holds its candidates, outside every budget. This keeps all
/// of them within a small part of the limit.
const MEMORY_PER_SEARCH_BYTES: usize = 2 * MIB;
const MAX_CONCURRENT_SEARCH_COUNT: usize = 16_384;

/// The results of the largest batch. From 2 GiB on, the budget of `exact` searches holds them.
const MAX_BATCH_SIZE_BYTES: usize = 34 * MIB;

/// The size of table for which [`NodeOptions::with_small_thresholds`] is made.
const SMALL_TABLE_ROW_COUNT: u64 = 16_000;
const SMALL_TABLE_DIMENSION: usize = 32;

#[derive(Clone)]
pub struct NodeOptions {
    /// The advertised `HOST:PORT`.
    pub address: String,
    /// The work that other nodes send to this one. Any node answers every call of a client.
    pub roles: Vec<Role>,
    /// The node does not join the cluster of its store, and no other node calls it. Off by default, because
    /// such a node shares no shards, caches or commit batches. Turn it on for a short-lived process, such as a
    /// notebook, which would otherwise take shards away from the cluster when it stops. See journal/backup.md.
    pub is_standalone: bool,
    /// Off by default, because it needs a directory on a local SSD. Where the index exceeds the
    /// memory, it makes searches 10 to 100 times as fast. See journal/disk-cache-reads.md.
    pub disk_cache: Option<DiskCache>,
    /// A purge waits this long for a node that has stopped without notice. A node that cannot write to the
    /// store for three quarters of it clears its caches.
    pub cache_lease_duration: Duration,
    /// A node holds a lock file here, so that no purge waits for a killed node of the same machine.
    /// `None` suits a node that is not a process of its own.
    pub lock_directory: Option<PathBuf>,
    /// Bounds the decoding and encoding of all writes in flight.
    pub write_memory_bytes: usize,
    /// Bounds the results of all large searches in flight, apart from `exact` ones.
    pub result_memory_bytes: usize,
    pub exact_result_memory_bytes: usize,
    /// A page of a listing ends before it would read more bytes of registered files, unless that is its
    /// first such file. In a copy of a store, all files have another version tag.
    pub max_compared_size_bytes: u64,
    pub cluster: ClusterOptions,
    pub catalog: CatalogOptions,
    pub table: TableOptions,
    pub indexer: IndexerOptions,
    pub query: QueryOptions,
}

impl NodeOptions {
    /// Production settings, with `memory_limit_bytes` divided by [`MemoryPlan`].
    pub fn new(address: &str, roles: &[Role], memory_limit_bytes: usize) -> Self {
        let plan = MemoryPlan::new(roles, memory_limit_bytes);
        Self {
            address: address.to_owned(),
            roles: Role::ALL.into_iter().filter(|role| roles.contains(role)).collect(),
            is_standalone: false,
            disk_cache: None,
            cache_lease_duration: Duration::from_secs(3600),
            lock_directory: None,
            write_memory_bytes: plan.write_bytes,
            result_memory_bytes: plan.result_bytes,
            exact_result_memory_bytes: plan.exact_result_bytes,
            max_compared_size_bytes: 1 << 30,
            cluster: ClusterOptions {
                tombstone_limit_bytes: plan.get_tombstone_limit_bytes(),
                ..Default::default()
            },
            catalog: CatalogOptions { cache_size_bytes: plan.catalog_bytes, ..Default::default() },
            table: TableOptions::default(),
            indexer: IndexerOptions {
                memory_bytes: plan.indexer_bytes,
                max_uncovered_value_count: compute_scan_budget(memory_limit_bytes),
                ..Default::default()
            },
            query: QueryOptions {
                memory_bytes: plan.query_bytes,
                max_concurrent_query_count: (memory_limit_bytes / MEMORY_PER_SEARCH_BYTES)
                    .clamp(1, MAX_CONCURRENT_SEARCH_COUNT),
                ..Default::default()
            },
        }
    }

    /// Lowers sizes and intervals, so that some 10,000 rows reach every code path in seconds. Only for
    /// fault tests, because it multiplies the index work and the store requests. See journal/history-check.md.
    pub fn with_small_thresholds(self) -> Self {
        Self {
            cache_lease_duration: Duration::from_secs(40),
            catalog: self.catalog.with_small_thresholds(),
            table: self.table.with_small_thresholds(),
            indexer: self
                .indexer
                .with_small_thresholds(SMALL_TABLE_ROW_COUNT, SMALL_TABLE_DIMENSION),
            query: self.query.with_small_thresholds(),
            ..self
        }
    }
}

/// The vector components of uncovered files that a node of this size with all roles can cache. A node
/// that writes takes the query nodes to be like itself.
fn compute_scan_budget(memory_limit_bytes: usize) -> u64 {
    const QUERY_BYTES_PER_VALUE: usize = 48;
    let query_bytes = MemoryPlan::new(&Role::ALL, memory_limit_bytes).query_bytes;
    IndexerOptions::default()
        .max_uncovered_value_count
        .min((query_bytes / QUERY_BYTES_PER_VALUE) as u64)
}

/// The budgets of a node's components. They are separate, so that no kind of work waits for memory
/// that another kind holds. What they leave of the limit is for code, stacks, connections,
/// snapshots and the allocator's free pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    pub request_body_bytes: usize,
    /// For the bodies of single searches.
    pub search_body_bytes: usize,
    pub write_bytes: usize,
    pub result_bytes: usize,
    pub exact_result_bytes: usize,
    /// For responses that their clients have not read yet.
    pub response_bytes: usize,
    pub catalog_bytes: usize,
    pub indexer_bytes: usize,
    pub query_bytes: usize,
}

impl MemoryPlan {
    pub fn new(roles: &[Role], limit_bytes: usize) -> Self {
        let usable_bytes = (limit_bytes - limit_bytes / 6).saturating_sub(32 * MIB);
        let is_index_only = roles.iter().all(|role| *role == Role::Index);
        let (body_divisor, write_divisor) = if is_index_only { (32, 32) } else { (6, 4) };
        let minor_bytes = (usable_bytes / 64).min(16 * MIB + usable_bytes / 512);
        let mut plan = Self {
            request_body_bytes: (usable_bytes / body_divisor).min(256 * MIB + usable_bytes / 64),
            search_body_bytes: minor_bytes,
            write_bytes: (usable_bytes / write_divisor).min(512 * MIB + usable_bytes / 32),
            result_bytes: (usable_bytes / 32).min(512 * MIB),
            exact_result_bytes: minor_bytes
                .max((usable_bytes.saturating_sub(1024 * MIB) / 16).min(MAX_BATCH_SIZE_BYTES)),
            response_bytes: minor_bytes,
            catalog_bytes: usable_bytes / 32,
            indexer_bytes: 0,
            query_bytes: 0,
        };
        let remaining_bytes = usable_bytes.saturating_sub(plan.sum_budgets());
        // Without the query role, the query engine only coordinates.
        plan.indexer_bytes = match (roles.contains(&Role::Index), roles.contains(&Role::Query)) {
            (false, _) => 0,
            (true, false) => remaining_bytes - remaining_bytes / 8,
            (true, true) => (remaining_bytes / 2).min(256 * MIB + remaining_bytes / 8),
        };
        plan.query_bytes = remaining_bytes - plan.indexer_bytes;
        plan
    }

    /// In addition to `request_body_bytes`.
    pub fn get_small_body_share_bytes(&self) -> usize {
        get_small_share_bytes(self.request_body_bytes)
    }

    /// Tombstones have no memory of their own. The query engine and the indexer leave them theirs.
    fn get_tombstone_limit_bytes(&self) -> usize {
        (self.indexer_bytes + self.query_bytes) / 4
    }

    /// With the shares for small requests.
    fn sum_budgets(&self) -> usize {
        let add_share = |capacity_bytes| capacity_bytes + get_small_share_bytes(capacity_bytes);
        let body_bytes = add_share(self.request_body_bytes) + self.search_body_bytes;
        let result_bytes =
            add_share(self.result_bytes) + self.exact_result_bytes + add_share(self.response_bytes);
        let table_bytes = self.catalog_bytes + self.indexer_bytes + self.query_bytes;
        body_bytes + add_share(self.write_bytes) + result_bytes + table_bytes
    }
}

/// A budget of `capacity_bytes` for requests of any size, with a further share for small ones.
pub fn create_request_budget(capacity_bytes: usize) -> MemoryBudget {
    MemoryBudget::new(capacity_bytes).with_small_share(get_small_share_bytes(capacity_bytes))
}

fn get_small_share_bytes(capacity_bytes: usize) -> usize {
    (capacity_bytes / 16).clamp(2 * MIB, 16 * MIB)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budgets_leave_headroom_and_serve_every_role() {
        for role_mask in 1..8 {
            let is_selected = |role: &Role| role_mask >> *role as u8 & 1 == 1;
            let roles: Vec<Role> = Role::ALL.into_iter().filter(is_selected).collect();
            for limit_bytes in (7..20).map(|exponent| MIB << exponent) {
                let plan = MemoryPlan::new(&roles, limit_bytes);
                let budgets = [
                    plan.request_body_bytes,
                    plan.write_bytes,
                    plan.result_bytes,
                    plan.catalog_bytes,
                    plan.query_bytes,
                ];
                assert!(budgets.iter().all(|bytes| *bytes >= 2 * MIB), "{plan:?}");
                assert_eq!(plan.indexer_bytes > 0, roles.contains(&Role::Index));
                assert!(plan.sum_budgets() <= limit_bytes / 6 * 5, "{plan:?}");
            }
        }
    }

    #[test]
    fn two_gibibytes_admit_the_largest_body() {
        let plan = MemoryPlan::new(&Role::ALL, 2048 * MIB);
        assert!(plan.request_body_bytes >= vlake_api::MAX_BODY_SIZE_BYTES);
    }
}
