//! Assigns a set of keys to members that have zones: one replica in each zone, in equal shares.
//!
//! Equal shares make a change of membership move some keys between other members too. They move
//! only inside the changed zone, so each keeps a loaded replica. Without zones nothing guarantees
//! that, and plain rendezvous hashing is used. See journal/zones.md.

use std::collections::BTreeMap;

use crate::view::compute_rank;
use crate::{Member, MemberState, Role, View};

impl View {
    /// As [`Self::select_owners`], for each of `keys`. Zones override `replica_count`.
    pub fn assign_owners(
        &self,
        role: Role,
        keys: &[u64],
        replica_count: usize,
    ) -> Vec<Vec<&Member>> {
        self.assign_by_zone(role, MemberState::Warming, keys).unwrap_or_else(|| {
            keys.iter().map(|&key| self.select_owners(role, key, replica_count)).collect()
        })
    }

    /// As [`Self::select_assignees`], for each of `keys`. Zones override `replica_count`.
    pub fn assign_loaders(
        &self,
        role: Role,
        keys: &[u64],
        replica_count: usize,
    ) -> Vec<Vec<&Member>> {
        self.assign_by_zone(role, MemberState::Draining, keys).unwrap_or_else(|| {
            keys.iter().map(|&key| self.select_assignees(role, key, replica_count)).collect()
        })
    }

    /// If so, the members without a zone form one. Equal keys then have the same members, as far as their shares allow.
    pub fn has_zones(&self, role: Role) -> bool {
        self.filter_members(role).any(|member| member.zone.is_some())
    }

    /// Returns `None` unless [`Self::has_zones`].
    fn assign_by_zone(
        &self,
        role: Role,
        excluded_state: MemberState,
        keys: &[u64],
    ) -> Option<Vec<Vec<&Member>>> {
        let members = self.has_zones(role).then(|| self.filter_members(role))?;
        let mut zones: BTreeMap<_, Vec<&Member>> = BTreeMap::new();
        for member in members.filter(|member| member.state != excluded_state) {
            zones.entry(&member.zone).or_default().push(member);
        }
        let matches: Vec<_> = zones.values().map(|members| share_equally(members, keys)).collect();
        Some(
            (0..keys.len()).map(|index| matches.iter().map(|zone| zone[index]).collect()).collect(),
        )
    }
}

/// Returns a member for each key. Pairs are matched best rank first, while the member has capacity.
/// The key counts of the members differ by at most one.
fn share_equally<'a>(members: &[&'a Member], keys: &[u64]) -> Vec<&'a Member> {
    let mut pairs = Vec::with_capacity(members.len() * keys.len());
    for (member_index, member) in members.iter().enumerate() {
        for (key_index, key) in keys.iter().enumerate() {
            pairs.push((compute_rank(&member.address, *key), key_index, member_index));
        }
    }
    pairs.sort_unstable();
    let (min_count, mut remainder) = (keys.len() / members.len(), keys.len() % members.len());
    let mut counts = vec![0; members.len()];
    let mut matches = vec![None; keys.len()];
    for (_, key_index, member_index) in pairs {
        let count = &mut counts[member_index];
        if matches[key_index].is_none() && *count < min_count + usize::from(remainder > 0) {
            *count += 1;
            remainder -= usize::from(*count > min_count);
            matches[key_index] = Some(members[member_index]);
        }
    }
    matches.into_iter().map(|member| member.expect("the capacities cover all keys")).collect()
}
