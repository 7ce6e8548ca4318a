//! Which nodes own each shard and each uncovered file.

use std::sync::Arc;

use arc_swap::ArcSwap;
use vlake_cluster::{Address, Member, Role, View};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Peers;

/// Whether this node should have the shard or file with `key` loaded.
pub(crate) fn is_holder(peers: &Peers, members: &View, key: u64) -> bool {
    let holders = members.select_holders(Role::Query, key, peers.replica_count);
    holders.iter().any(|member| member.address == *peers.cluster.get_address())
}

/// The reachable owners of `key`, or none if this node is an owner itself.
pub(crate) fn select_remote_owners(peers: &Peers, members: &View, key: u64) -> Vec<Address> {
    let owners = members.select_owners(Role::Query, key, peers.replica_count);
    let placement = Placement::new(peers, key, &owners, &[]);
    if placement.is_owner { Vec::new() } else { placement.owners }
}

/// Where a shard or file is, as seen from this node.
pub(crate) struct Placement {
    /// The key of the rendezvous hash.
    pub key: u64,
    /// Only the reachable ones. This node comes last, if it is one.
    pub owners: Vec<Address>,
    /// Whether other nodes send their scans here.
    pub is_owner: bool,
    /// Whether this node should load it.
    pub is_assignee: bool,
}

impl Placement {
    fn new(peers: &Peers, key: u64, owners: &[&Member], assignees: &[&Member]) -> Self {
        let is_local = |member: &&Member| member.address == *peers.cluster.get_address();
        let remote_owners = owners.iter().filter(|owner| owner.is_reachable && !is_local(owner));
        let local_owner = owners.iter().find(|owner| is_local(owner));
        Self {
            key,
            owners: remote_owners.chain(local_owner).map(|owner| owner.address.clone()).collect(),
            is_owner: local_owner.is_some(),
            is_assignee: assignees.iter().any(is_local),
        }
    }

    pub fn get_remote_owners(&self) -> &[Address] {
        &self.owners[..self.owners.len() - usize::from(self.is_owner)]
    }
}

/// The placements of all shards of one table in one membership view. It is immutable: the residency plan loads by
/// it, and searches route by it.
pub(crate) struct PlacementMap {
    view_version: u64,
    table_uuid: u128,
    /// By shard id.
    pub placements: Vec<Placement>,
}

impl PlacementMap {
    fn new(peers: &Peers, members: &View, table_uuid: u128, shard_count: usize) -> Self {
        // The same in every generation, so that a swap moves no shard to another node.
        let compute_key = |shard| xxh3_64_with_seed(&table_uuid.to_le_bytes(), shard);
        let keys: Vec<_> = (0..shard_count as u64).map(compute_key).collect();
        let owners = members.assign_owners(Role::Query, &keys, peers.replica_count);
        let assignees = members.assign_loaders(Role::Query, &keys, peers.replica_count);
        let placements = (0..shard_count)
            .map(|shard| Placement::new(peers, keys[shard], &owners[shard], &assignees[shard]))
            .collect();
        Self { view_version: members.version, table_uuid, placements }
    }
}

/// The current [`PlacementMap`] of one table, for each shard count of its generations.
#[derive(Default)]
pub(crate) struct PlacementCache(ArcSwap<Vec<Arc<PlacementMap>>>);

impl PlacementCache {
    pub fn get_map(
        &self,
        peers: &Peers,
        table_uuid: u128,
        shard_count: usize,
    ) -> Arc<PlacementMap> {
        let (members, maps) = (peers.cluster.get_view(), self.0.load());
        let current_maps = maps
            .iter()
            .filter(|it| (it.view_version, it.table_uuid) == (members.version, table_uuid));
        if let Some(map) = current_maps.clone().find(|it| it.placements.len() == shard_count) {
            return map.clone();
        }
        let map = Arc::new(PlacementMap::new(peers, &members, table_uuid, shard_count));
        self.0.store(Arc::new(current_maps.cloned().chain([map.clone()]).collect()));
        map
    }
}
