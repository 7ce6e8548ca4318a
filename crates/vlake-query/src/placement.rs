//! Which nodes own each shard and each uncovered file.

use std::sync::Arc;

use arc_swap::ArcSwap;
use vlake_cluster::{Address, Member, Role, View};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::engine::Engine;

/// The same in every generation, so that a swap moves no shard to another node.
fn compute_shard_key(table_uuid: u128, shard: usize) -> u64 {
    xxh3_64_with_seed(&table_uuid.to_le_bytes(), shard as u64)
}

/// Whether this node should have the shard or file with `key` loaded.
pub(crate) fn is_holder(engine: &Engine, members: &View, key: u64) -> bool {
    let holders = members.select_holders(Role::Query, key, engine.options.replica_count);
    holders.iter().any(|member| member.address == *engine.cluster.get_address())
}

/// The reachable owners of `key`, or none if this node is an owner itself.
pub(crate) fn select_remote_owners(engine: &Engine, members: &View, key: u64) -> Vec<Address> {
    let owners = members.select_owners(Role::Query, key, engine.options.replica_count);
    let placement = Placement::new(engine, &owners, &[]);
    if placement.is_owner { Vec::new() } else { placement.remote_owners }
}

/// Where a shard or file is, as seen from this node.
pub(crate) struct Placement {
    /// Only the reachable ones.
    pub remote_owners: Vec<Address>,
    /// Whether other nodes send their scans here.
    pub is_owner: bool,
    /// Whether this node should load it.
    pub is_assignee: bool,
}

impl Placement {
    fn new(engine: &Engine, owners: &[&Member], assignees: &[&Member]) -> Self {
        let is_local = |member: &&Member| member.address == *engine.cluster.get_address();
        let remote_owners = owners.iter().filter(|owner| owner.is_reachable && !is_local(owner));
        Self {
            remote_owners: remote_owners.map(|owner| owner.address.clone()).collect(),
            is_owner: owners.iter().any(is_local),
            is_assignee: assignees.iter().any(is_local),
        }
    }
}

/// Caches the placements of the shards of one table, for each shard count of its generations.
#[derive(Default)]
pub(crate) struct ShardOwners(ArcSwap<Vec<Arc<OwnerTable>>>);

pub(crate) struct OwnerTable {
    view_version: u64,
    table_uuid: u128,
    /// The query nodes in this node's zone.
    pub node_count: usize,
    pub placements: Vec<Placement>,
}

impl ShardOwners {
    pub fn get(&self, engine: &Engine, table_uuid: u128, shard_count: usize) -> Arc<OwnerTable> {
        let (members, tables) = (engine.cluster.get_view(), self.0.load());
        let current_tables = tables
            .iter()
            .filter(|it| (it.view_version, it.table_uuid) == (members.version, table_uuid));
        if let Some(table) = current_tables.clone().find(|it| it.placements.len() == shard_count) {
            return table.clone();
        }
        let keys: Vec<_> =
            (0..shard_count).map(|shard| compute_shard_key(table_uuid, shard)).collect();
        let owners = members.assign_owners(Role::Query, &keys, engine.options.replica_count);
        let assignees = members.assign_loaders(Role::Query, &keys, engine.options.replica_count);
        let placements = (owners.iter().zip(&assignees))
            .map(|(owners, assignees)| Placement::new(engine, owners, assignees))
            .collect();
        let nodes = members.filter_members(Role::Query);
        let nodes = nodes.filter(|node| node.zone == *engine.cluster.get_zone());
        let table = Arc::new(OwnerTable {
            view_version: members.version,
            table_uuid,
            node_count: nodes.count(),
            placements,
        });
        self.0.store(Arc::new(current_tables.cloned().chain([table.clone()]).collect()));
        table
    }
}
