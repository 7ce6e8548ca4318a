//! One node's knowledge of the cluster, and rendezvous hashing over it.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Address;

pub type Zone = Arc<str>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Query,
    Ingest,
    Index,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Query, Self::Ingest, Self::Index];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    /// Loads what it will own, and owns nothing yet.
    Warming,
    Ready,
    /// Still serves what it owns, while its successors load it.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub address: Address,
    pub roles: Vec<Role>,
    /// The members of a zone hold one replica of each shard, and prefer to call each other.
    pub zone: Option<Zone>,
    /// The release that it runs.
    pub version: Arc<str>,
    pub state: MemberState,
    /// False from the first failed call or ping until the next response. An unreachable member
    /// keeps its keys for `ClusterOptions::removal_timeout`, so a short outage moves no data.
    pub is_reachable: bool,
    /// The member has found its own machine slow. It keeps its keys, but is the last choice.
    pub is_degraded: bool,
    /// The memory that the member has for the tombstones of all tables. Every node holds them all.
    pub tombstone_limit_bytes: usize,
}

/// `key` prefers the name with the lowest rank.
pub(crate) fn compute_rank(name: &str, key: u64) -> Reverse<u64> {
    Reverse(xxh3_64_with_seed(name.as_bytes(), key))
}

/// Immutable. A change of membership, state or reachability makes a new view.
#[derive(Debug, PartialEq, Eq)]
pub struct View {
    /// Rises with each change. Local to one node.
    pub version: u64,
    /// Sorted by address. Includes the local node.
    pub members: Vec<Member>,
}

impl View {
    /// The least [`Member::tombstone_limit_bytes`].
    pub fn get_tombstone_limit_bytes(&self) -> usize {
        self.members.iter().map(|member| member.tombstone_limit_bytes).min().unwrap_or(usize::MAX)
    }

    pub fn find_member(&self, address: &str) -> Option<&Member> {
        let index = self.members.binary_search_by(|member| (*member.address).cmp(address)).ok()?;
        Some(&self.members[index])
    }

    pub fn filter_members(&self, role: Role) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(move |member| member.roles.contains(&role))
    }

    /// All members with `role`, in their order of preference for `key`. Adding or removing a member
    /// does not change the order of the others. Hot paths should cache the result by `version`.
    pub fn rank_members(&self, role: Role, key: u64) -> Vec<&Member> {
        let mut members: Vec<&Member> = self.filter_members(role).collect();
        members.sort_by_cached_key(|member| compute_rank(&member.address, key));
        members
    }

    /// The members that serve `key` now: the first `replica_count` that are not warming, with the
    /// unreachable ones last.
    pub fn select_owners(&self, role: Role, key: u64, replica_count: usize) -> Vec<&Member> {
        let mut owners = self.rank_members(role, key);
        owners.retain(|member| member.state != MemberState::Warming);
        owners.truncate(replica_count);
        owners.sort_by_key(|member| !member.is_reachable);
        owners
    }

    /// The members that own `key` once all have finished warming or draining. Only these load it,
    /// so a member's share is the same whether the others started before it or with it.
    pub fn select_assignees(&self, role: Role, key: u64, replica_count: usize) -> Vec<&Member> {
        let mut assignees = self.rank_members(role, key);
        assignees.retain(|member| member.state != MemberState::Draining);
        assignees.truncate(replica_count);
        assignees
    }

    /// The owners of `key`, then its other assignees.
    pub fn select_holders(&self, role: Role, key: u64, replica_count: usize) -> Vec<&Member> {
        let mut holders = self.select_owners(role, key, replica_count);
        let mut assignees = self.select_assignees(role, key, replica_count);
        assignees.retain(|assignee| !holders.contains(assignee));
        holders.append(&mut assignees);
        holders
    }

    /// Whether clients should avoid the member at `address`: it is degraded, and at most a third of
    /// the members with `role` are degraded or unavailable. A common cause thus removes none of them.
    pub fn is_outlier(&self, role: Role, address: &str) -> bool {
        let members = self.filter_members(role);
        let is_impaired = |member: &&Member| {
            member.is_degraded || !member.is_reachable || member.state != MemberState::Ready
        };
        self.find_member(address).is_some_and(|member| member.is_degraded)
            && 3 * members.clone().filter(is_impaired).count() <= members.count()
    }

    /// The one member that should do the work named by `key`, such as committing for a table: the
    /// first that is reachable and ready.
    pub fn select_leader(&self, role: Role, key: u64) -> Option<&Member> {
        let mut members = self.rank_members(role, key).into_iter();
        members.find(|member| member.is_reachable && member.state == MemberState::Ready)
    }
}
