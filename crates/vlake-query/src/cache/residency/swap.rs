//! Divides the memory between two generations while one replaces the other. See journal/generation-swap.md.
//!
//! Each shard of each generation has one *primary* among its owners. Just before the commit, a node gives
//! its memory to its primary shards of both generations, and *yields* its other shards to their primaries if
//! they no longer fit. With two replicas, that takes the memory of one generation. A shard's only reachable
//! owner is its primary, and a node that cannot hold all those divides the shortage equally between the
//! generations.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vlake_cluster::Address;

use crate::cache::{Cache, IndexView, TableState};
use crate::fan_out::Placement;

/// If no commit follows within this time, the current generation gets its memory back.
const SWAP_TIMEOUT: Duration = Duration::from_secs(300);

/// For each shard, its primary, unless this node is that.
type Primaries = Vec<Option<Address>>;

/// A swap that an index node is about to commit.
pub(in crate::cache) struct Swap {
    /// Of the current and the pending generation, by the path of the model. They are chosen once: a later
    /// owner of a shard may not have loaded it.
    primaries: [(Arc<str>, Primaries); 2],
    expires_at: Instant,
}

impl Swap {
    pub fn new(cache: &Cache, table: &TableState, indexes: [&IndexView; 2]) -> Self {
        let select = |index: &IndexView| {
            (index.generation.model.path.clone(), select_primaries(cache, table, index))
        };
        Self { primaries: indexes.map(select), expires_at: Instant::now() + SWAP_TIMEOUT }
    }

    pub fn is_active(&self, pending: &IndexView) -> bool {
        Instant::now() < self.expires_at && self.primaries[1].0 == pending.generation.model.path
    }

    pub fn find_primaries(&self, index: &IndexView) -> Option<&Primaries> {
        let (_, primaries) =
            self.primaries.iter().find(|(path, _)| *path == index.generation.model.path)?;
        Some(primaries)
    }
}

/// The shards that have the same owners take turns among them, so each node is the primary of an equal part of
/// its shards. The next generation begins with the next owner, which evens out the remainders.
pub(super) fn select_primaries(cache: &Cache, table: &TableState, index: &IndexView) -> Primaries {
    let (peers, mut shard_counts) = (&cache.peers, FxHashMap::default());
    let owners = table.placement_cache.get_map(peers, index.snapshot.get_uuid(), index.slots.len());
    let select_primary = |placement: &Placement| {
        let mut owners = placement.owners.clone();
        owners.sort_unstable();
        let shard_count = shard_counts.entry(owners.clone()).or_insert(index.generation.number);
        *shard_count += 1;
        let primary = owners.get((*shard_count as usize).checked_rem(owners.len())?)?;
        (primary != peers.cluster.get_address()).then(|| primary.clone())
    };
    owners.placements.iter().map(select_primary).collect()
}
