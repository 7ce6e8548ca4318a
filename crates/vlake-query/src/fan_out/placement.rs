//! Which nodes own each shard and each uncovered file.

use std::sync::Arc;

use arc_swap::ArcSwap;
use tokio::time::Instant;
use vlake_cluster::{Address, Member, Role, View};
use vlake_index::compute_shard_group_size;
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
    /// Identifies the shard or file among those of all tables.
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

    /// Whether this node is an owner, and another one is reachable that has not just declined the item.
    pub fn is_shared_with_serving_replica(&self, peers: &Peers) -> bool {
        let (now, loads) = (Instant::now(), peers.loads.lock_state());
        let is_serving = |owner| !loads.get_status(owner, now).is_cold(self.key);
        self.is_owner && self.get_remote_owners().iter().any(is_serving)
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
        // A search needs neighboring shards, which equal keys put on one owner.
        // Only zones enforce equal shares. Without them, groups would make the shares more uneven.
        let group_size =
            if members.has_zones(Role::Query) { compute_shard_group_size(shard_count) } else { 1 };
        let group_keys = Vec::from_iter((0..shard_count).map(|shard| keys[shard / group_size]));
        let owners = members.assign_owners(Role::Query, &group_keys, peers.replica_count);
        let assignees = members.assign_loaders(Role::Query, &group_keys, peers.replica_count);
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use vlake_cluster::{Cluster, ClusterOptions, LocalNetwork, MemberState};
    use vlake_core::Environment;
    use vlake_storage::MemoryStore;

    use super::*;
    use crate::QueryOptions;

    const SHARD_COUNT: usize = 1000;
    const ZONE_NODE_COUNT: usize = 25;
    const NODE_SHARD_COUNT: usize = SHARD_COUNT / ZONE_NODE_COUNT;

    fn create_cluster() -> Cluster {
        let (environment, store) = (Environment::for_test(0), Arc::new(MemoryStore::new()));
        let transport = LocalNetwork::new().create_transport(&environment, "local");
        let options = ClusterOptions::default();
        Cluster::new(environment, store, transport, "local", &[Role::Query], options)
    }

    #[tokio::test(start_paused = true)]
    async fn replica_serves_a_shard_unless_it_is_unreachable_or_declines() {
        let peers = Peers::new(create_cluster(), &QueryOptions::default());
        let local = peers.cluster.get_view().members[0].clone();
        let replica = Member { address: "replica".into(), is_reachable: true, ..local.clone() };
        let unreachable = Member { is_reachable: false, ..replica.clone() };
        let is_shared = |owners: &[&Member]| {
            Placement::new(&peers, 1, owners, owners).is_shared_with_serving_replica(&peers)
        };
        assert!(is_shared(&[&local, &replica]));
        assert!(!is_shared(&[&local]) && !is_shared(&[&replica]));
        assert!(!is_shared(&[&local, &unreachable]));
        peers.loads.start_call(&replica.address, false).record_declines([1].into_iter());
        assert!(!is_shared(&[&local, &replica]));
    }

    /// The owners of each shard, by zone. The nodes before `first_node` have left.
    fn list_owners(first_node: usize) -> Vec<Vec<Address>> {
        let cluster = create_cluster();
        let create_member = |index: usize| Member {
            address: format!("node-{index:02}").into(),
            zone: Some(["a", "b"][index / ZONE_NODE_COUNT].into()),
            state: MemberState::Ready,
            ..cluster.get_view().members[0].clone()
        };
        let members = (first_node..2 * ZONE_NODE_COUNT).map(create_member).collect();
        let peers = Peers::new(cluster, &QueryOptions::default());
        let map = PlacementMap::new(&peers, &View { version: 0, members }, 1, SHARD_COUNT);
        map.placements.into_iter().map(|placement| placement.owners).collect()
    }

    #[tokio::test]
    async fn consecutive_shards_have_few_owners_in_a_zone_with_equal_shares() {
        let owners = Vec::from_iter(list_owners(0).into_iter().map(|owners| owners[0].clone()));
        let windows = owners.chunks(20);
        let owner_count: usize = windows.clone().map(|it| BTreeSet::from_iter(it).len()).sum();
        // A placement of single shards has 14 for each window.
        assert!(owner_count < 5 * windows.len(), "{owner_count}");
        for owner in BTreeSet::from_iter(&owners) {
            assert_eq!(owners.iter().filter(|other| *other == owner).count(), NODE_SHARD_COUNT);
        }
    }

    #[tokio::test]
    async fn shards_of_a_lost_node_have_several_replicas_and_few_others_move() {
        for lost_node in 0..3 {
            let (before, after) = (list_owners(lost_node), list_owners(lost_node + 1));
            let address = format!("node-{lost_node:02}");
            let lost_shards = before.iter().filter(|owners| *owners[0] == address);
            assert!(BTreeSet::from_iter(lost_shards.map(|owners| &owners[1])).len() >= 4);
            assert!(before.iter().zip(&after).all(|(old, new)| old[1] == new[1]));
            let moved_count = before.iter().zip(&after).filter(|(old, new)| old != new).count();
            assert!(moved_count < 4 * NODE_SHARD_COUNT, "{moved_count}");
        }
    }
}
