//! Which nodes own each shard and each uncovered file.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tokio::time::Instant;
use vlake_cluster::{Address, Member, Role, View};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Peers;

/// An owner that has declined a shard, because it is still loading it, is not asked for this long.
const DECLINE_DURATION: Duration = Duration::from_millis(250);

/// The same in every generation, so that a swap moves no shard to another node.
fn compute_shard_key(table_uuid: u128, shard: usize) -> u64 {
    xxh3_64_with_seed(&table_uuid.to_le_bytes(), shard as u64)
}

/// Whether this node should have the shard or file with `key` loaded.
pub(crate) fn is_holder(peers: &Peers, members: &View, key: u64) -> bool {
    let holders = members.select_holders(Role::Query, key, peers.replica_count);
    holders.iter().any(|member| member.address == *peers.cluster.get_address())
}

/// The reachable owners of `key`, or none if this node is an owner itself.
pub(crate) fn select_remote_owners(peers: &Peers, members: &View, key: u64) -> Vec<Address> {
    let owners = members.select_owners(Role::Query, key, peers.replica_count);
    let placement = Placement::new(peers, &owners, &[]);
    if placement.is_owner { Vec::new() } else { placement.owners }
}

/// Where a shard or file is, as seen from this node.
pub(crate) struct Placement {
    /// Only the reachable ones. This node comes last, if it is one.
    pub owners: Vec<Address>,
    /// Whether other nodes send their scans here.
    pub is_owner: bool,
    /// Whether this node should load it.
    pub is_assignee: bool,
    last_decline: Mutex<Option<(Address, Instant)>>,
}

impl Placement {
    fn new(peers: &Peers, owners: &[&Member], assignees: &[&Member]) -> Self {
        let is_local = |member: &&Member| member.address == *peers.cluster.get_address();
        let remote_owners = owners.iter().filter(|owner| owner.is_reachable && !is_local(owner));
        let local_owner = owners.iter().find(|owner| is_local(owner));
        Self {
            owners: remote_owners.chain(local_owner).map(|owner| owner.address.clone()).collect(),
            is_owner: local_owner.is_some(),
            is_assignee: assignees.iter().any(is_local),
            last_decline: Mutex::default(),
        }
    }

    pub fn get_remote_owners(&self) -> &[Address] {
        &self.owners[..self.owners.len() - usize::from(self.is_owner)]
    }

    pub fn record_decline(&self, owner: &Address) {
        *self.last_decline.lock() = Some((owner.clone(), Instant::now()));
    }

    pub fn has_declined(&self, owner: &Address) -> bool {
        let mut last_decline = self.last_decline.lock();
        last_decline.take_if(|(_, time)| time.elapsed() >= DECLINE_DURATION);
        last_decline.as_ref().is_some_and(|(address, _)| address == owner)
    }
}

/// Caches the placements of the shards of one table, for each shard count of its generations.
#[derive(Default)]
pub(crate) struct ShardOwners(ArcSwap<Vec<Arc<OwnerTable>>>);

pub(crate) struct OwnerTable {
    view_version: u64,
    table_uuid: u128,
    pub placements: Vec<Placement>,
}

impl ShardOwners {
    pub fn get(&self, peers: &Peers, table_uuid: u128, shard_count: usize) -> Arc<OwnerTable> {
        let (members, tables) = (peers.cluster.get_view(), self.0.load());
        let current_tables = tables
            .iter()
            .filter(|it| (it.view_version, it.table_uuid) == (members.version, table_uuid));
        if let Some(table) = current_tables.clone().find(|it| it.placements.len() == shard_count) {
            return table.clone();
        }
        let keys: Vec<_> =
            (0..shard_count).map(|shard| compute_shard_key(table_uuid, shard)).collect();
        let owners = members.assign_owners(Role::Query, &keys, peers.replica_count);
        let assignees = members.assign_loaders(Role::Query, &keys, peers.replica_count);
        let placements = (owners.iter().zip(&assignees))
            .map(|(owners, assignees)| Placement::new(peers, owners, assignees))
            .collect();
        let table = Arc::new(OwnerTable { view_version: members.version, table_uuid, placements });
        self.0.store(Arc::new(current_tables.cloned().chain([table.clone()]).collect()));
        table
    }
}
