//! Selects the owner that gets each item of a round. See journal/replica-choice.md.

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vlake_cluster::{Address, Cluster, View};

use super::peer_loads::{LoadState, PeerStatus};
use super::utilization::compute_spill_share;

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

/// An owner of one item.
struct Choice<'a> {
    /// With its index.
    owner: (usize, &'a Address),
    /// The reasons to avoid it, worst first.
    impairments: [bool; 3],
    cost: (bool, u64),
    utilization: f32,
}

/// Holds the state of one selection, so that each owner is looked up once for all its items.
pub(super) struct ReplicaSelector<'s> {
    cluster: &'s Cluster,
    view: &'s View,
    loads: &'s LoadState,
    now: Instant,
    /// An owner whose spill share exceeds this passes all its items to other zones, which saves its call.
    spill_threshold: f32,
    candidates: FxHashMap<&'s str, Candidate<'s>>,
}

impl<'s> ReplicaSelector<'s> {
    pub fn new(cluster: &'s Cluster, view: &'s View, loads: &'s LoadState) -> Self {
        let (now, spill_threshold) = (Instant::now(), loads.draw_fraction());
        Self { cluster, view, loads, now, spill_threshold, candidates: FxHashMap::default() }
    }

    /// Returns the best reachable one of `owners` for the item with the placement key `key`, with its index.
    pub fn select_replica<'a: 's>(
        &mut self,
        owners: impl Iterator<Item = (usize, &'a Address)>,
        key: Option<u64>,
    ) -> Option<(usize, &'a Address)> {
        // The best owner of this node's zone, and the best of the others.
        let mut choices: [Option<Choice<'a>>; 2] = [None, None];
        for owner in owners {
            let it = self.get_candidate(owner.1);
            let is_cold = key.is_some_and(|key| it.status.is_cold(key));
            let choice = Choice {
                owner,
                impairments: [is_cold, it.is_degraded, it.status.is_penalized],
                cost: (it.is_remote, it.status.estimate_cost(!it.is_selected)),
                utilization: it.status.utilization,
            };
            let best = &mut choices[usize::from(it.is_in_other_zone)];
            let get_rank = |choice: &Choice<'_>| (choice.impairments, choice.cost);
            if it.is_reachable && best.as_ref().is_none_or(|it| get_rank(&choice) < get_rank(it)) {
                *best = Some(choice);
            }
        }
        let Choice { owner, .. } = match choices {
            [Some(near), Some(far)] => {
                let share = compute_spill_share(near.utilization, far.utilization);
                let is_spilled =
                    far.impairments == near.impairments && share > self.spill_threshold;
                if is_spilled || far.impairments < near.impairments { far } else { near }
            }
            [near, far] => near.or(far)?,
        };
        self.get_candidate(owner.1).is_selected = true;
        Some(owner)
    }

    fn get_candidate(&mut self, address: &'s Address) -> &mut Candidate<'s> {
        self.candidates.entry(address).or_insert_with(|| {
            let member = self.view.find_member(address);
            let is_remote = address != self.cluster.get_address();
            let mut status = self.loads.get_status(address, self.now);
            if !is_remote {
                status.utilization = self.loads.measure_local_utilization(self.now);
            }
            Candidate {
                status,
                is_reachable: member.is_none_or(|it| it.is_reachable),
                is_degraded: member.is_some_and(|it| it.is_degraded),
                is_in_other_zone: member.is_some_and(|it| it.zone != *self.cluster.get_zone()),
                is_remote,
                is_selected: false,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use vlake_cluster::{ClusterOptions, LocalNetwork, Member, Role};
    use vlake_core::Environment;
    use vlake_storage::MemoryStore;

    use super::*;

    /// The number of 100 rounds that go to the owner in the other zone.
    fn count_spilled_rounds(loads: &LoadState) -> usize {
        let (environment, store) = (Environment::for_test(0), Arc::new(MemoryStore::new()));
        let transport = LocalNetwork::new().create_transport(&environment, "local");
        let options = ClusterOptions { zone: Some("near".into()), ..ClusterOptions::default() };
        let cluster = Cluster::new(environment, store, transport, "local", &[Role::Query], options);
        let owners = ["far", "near"].map(Address::from);
        let create_member = |name: &Address| Member {
            address: name.clone(),
            zone: Some(name.clone()),
            ..cluster.get_view().members[0].clone()
        };
        let view = View { version: 0, members: owners.iter().map(create_member).collect() };
        let select_owner = |_| {
            let mut selector = ReplicaSelector::new(&cluster, &view, loads);
            selector.select_replica(owners.iter().enumerate(), None).unwrap().0
        };
        (0..100).map(select_owner).filter(|&index| index == 0).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_busy_owner_spills_and_only_to_a_less_busy_replica() {
        let mut loads = LoadState::default();
        for (near, far, expected) in
            [(0.7, 0.1, 0..1), (0.95, 0.92, 0..1), (0.9, 0.75, 28..33), (0.9, 0.5, 58..63)]
        {
            loads.record_utilization(&"near".into(), near);
            loads.record_utilization(&"far".into(), far);
            let round_count = count_spilled_rounds(&loads);
            assert!(expected.contains(&round_count), "{round_count} at {near} and {far}");
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(count_spilled_rounds(&loads), 0);
    }
}
