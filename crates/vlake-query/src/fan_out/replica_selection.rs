//! Selects the owner that gets each item of a round. See journal/replica-choice.md.

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vlake_cluster::{Address, Cluster, View};

use super::peer_loads::{LoadState, PeerStatus};

/// One owner of the round's items.
struct Candidate<'s> {
    status: PeerStatus<'s>,
    is_reachable: bool,
    is_degraded: bool,
    is_in_other_zone: bool,
    is_remote: bool,
    /// Whether it gets a call for an earlier item.
    is_selected: bool,
}

/// Holds the state of one selection, so that each owner is looked up once for all its items.
pub(super) struct ReplicaSelector<'s> {
    cluster: &'s Cluster,
    view: &'s View,
    loads: &'s LoadState,
    now: Instant,
    candidates: FxHashMap<&'s str, Candidate<'s>>,
}

impl<'s> ReplicaSelector<'s> {
    pub fn new(cluster: &'s Cluster, view: &'s View, loads: &'s LoadState) -> Self {
        Self { cluster, view, loads, now: Instant::now(), candidates: FxHashMap::default() }
    }

    /// Returns the best reachable one of `owners` for the item with the placement key `key`, with its index.
    pub fn select_replica<'a: 's>(
        &mut self,
        owners: impl Iterator<Item = (usize, &'a Address)>,
        key: Option<u64>,
    ) -> Option<(usize, &'a Address)> {
        let rank_owner = |owner: (usize, &'a Address)| {
            let it = self.get_candidate(owner.1);
            let rank = (
                key.is_some_and(|key| it.status.is_cold(key)),
                it.is_degraded,
                it.status.is_penalized,
                it.is_in_other_zone,
                it.is_remote,
                it.status.estimate_cost(!it.is_selected),
            );
            it.is_reachable.then_some((rank, owner))
        };
        let (_, owner) = owners.filter_map(rank_owner).min_by_key(|(rank, _)| *rank)?;
        self.get_candidate(owner.1).is_selected = true;
        Some(owner)
    }

    fn get_candidate(&mut self, address: &'s Address) -> &mut Candidate<'s> {
        self.candidates.entry(address).or_insert_with(|| {
            let member = self.view.find_member(address);
            Candidate {
                status: self.loads.get_status(address, self.now),
                is_reachable: member.is_none_or(|it| it.is_reachable),
                is_degraded: member.is_some_and(|it| it.is_degraded),
                is_in_other_zone: member.is_some_and(|it| it.zone != *self.cluster.get_zone()),
                is_remote: address != self.cluster.get_address(),
                is_selected: false,
            }
        })
    }
}
