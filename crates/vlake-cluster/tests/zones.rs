//! The assignment of keys to members that have zones.

use std::collections::{BTreeMap, BTreeSet};

use vlake_cluster::{Member, MemberState, Role, View};

const KEY_COUNT: u64 = 240;

fn create_view(member_count: usize, zone_count: usize) -> View {
    let create_member = |index| Member {
        version: "".into(),
        address: format!("host:{index:02}").into(),
        roles: vec![Role::Query],
        zone: (zone_count > 0).then(|| format!("zone-{}", index % zone_count).into()),
        state: MemberState::Ready,
        is_reachable: true,
        is_degraded: false,
        tombstone_limit_bytes: usize::MAX,
    };
    View { version: 0, members: (0..member_count).map(create_member).collect() }
}

fn assign_owners(view: &View) -> Vec<Vec<&Member>> {
    view.assign_owners(Role::Query, &Vec::from_iter(0..KEY_COUNT), 2)
}

#[test]
fn each_zone_has_one_replica_and_shares_are_equal() {
    for (member_count, zone_count, max_share) in [(16, 2, 30), (15, 2, 35), (24, 3, 30)] {
        let view = create_view(member_count, zone_count);
        let mut shares = BTreeMap::new();
        for owners in assign_owners(&view) {
            let zones: BTreeSet<_> = owners.iter().map(|owner| &owner.zone).collect();
            assert_eq!((owners.len(), zones.len()), (zone_count, zone_count));
            owners.iter().for_each(|owner| *shares.entry(&owner.address).or_insert(0) += 1);
        }
        assert!(shares.values().all(|share| *share <= max_share), "{shares:?}");
    }
}

#[test]
fn shares_of_a_zone_differ_by_at_most_one_key() {
    for (member_count, key_count) in [(9, 64), (7, 50), (25, 101), (5, 3)] {
        let view = create_view(member_count, 1);
        let owners = view.assign_owners(Role::Query, &Vec::from_iter(0..key_count), 2);
        let count_keys = |member| owners.iter().filter(|owners| owners[0] == member).count();
        let counts = BTreeSet::from_iter(view.members.iter().map(count_keys));
        let min_count = key_count as usize / member_count;
        assert_eq!(counts, [min_count, min_count + 1].into(), "{member_count} members");
    }
}

#[test]
fn removal_of_a_member_moves_few_keys_and_only_inside_its_zone() {
    for zone_count in [2, 3] {
        let before = create_view(18, zone_count);
        for removed in &before.members {
            let mut after = create_view(18, zone_count);
            after.members.retain(|member| member != removed);
            let (old_owners, new_owners) = (assign_owners(&before), assign_owners(&after));
            let pairs = old_owners.iter().flatten().zip(new_owners.iter().flatten());
            let moves: Vec<_> = pairs.filter(|(old, new)| old != new).collect();
            assert!(
                moves.iter().all(|(old, new)| old.zone == removed.zone && new.zone == old.zone)
            );
            let share = zone_count * KEY_COUNT as usize / 18;
            assert!(moves.len() < 2 * share, "{} keys moved", moves.len());
        }
    }
}

#[test]
fn warming_zone_loads_its_final_shares_while_the_other_serves() {
    let (ready, mut view) = (create_view(8, 2), create_view(8, 2));
    view.members.iter_mut().step_by(2).for_each(|member| member.state = MemberState::Warming);
    let loaders = view.assign_loaders(Role::Query, &Vec::from_iter(0..KEY_COUNT), 2);
    for ((loaders, owners), expected) in
        loaders.iter().zip(assign_owners(&view)).zip(assign_owners(&ready))
    {
        assert!(loaders.iter().map(|it| &it.address).eq(expected.iter().map(|it| &it.address)));
        assert_eq!(owners, expected[1..]);
    }
}

#[test]
fn members_without_zones_use_rendezvous_hashing() {
    let view = create_view(5, 0);
    for (key, owners) in (0..).zip(assign_owners(&view)) {
        assert_eq!(owners, view.select_owners(Role::Query, key, 2));
    }
}
