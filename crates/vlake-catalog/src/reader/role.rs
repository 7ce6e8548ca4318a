//! Which node commits for a table. No I/O.
//!
//! The role belongs to an ingest node that rendezvous hashing selects. A node that wins a log entry with a
//! hedged commit has been faster than that committer, and takes the role for [`CLAIM_DURATION`]. The log
//! orders these claims, so all nodes that have heard of one select the same committer, and so does the
//! slow committer itself. See journal/committer-hand-over.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use vlake_cluster::{Address, Member, MemberState, Role, View};
use vlake_core::SnapshotId;

/// If the preferred committer is still slow after this time, the writes in flight hedge once more.
pub(crate) const CLAIM_DURATION: Duration = Duration::from_secs(30);

/// A claim as it is sent to peers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClaimMessage {
    /// The log entry that `holder` has won.
    pub entry: SnapshotId,
    pub holder: Address,
    pub remaining_time: Duration,
}

/// The claim with the highest entry that a node has heard of.
#[derive(Default)]
pub(crate) struct LatestClaim {
    entry: SnapshotId,
    /// With the time at which the claim expires.
    holder: Option<(Address, Instant)>,
}

/// The node that should commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Selection {
    /// `None` for this node.
    pub peer: Option<Address>,
    /// The entry of the claim that has selected it, or 0.
    pub claim_entry: SnapshotId,
}

impl LatestClaim {
    pub fn get_entry(&self) -> SnapshotId {
        self.entry
    }

    /// Returns whether `claim` has replaced an earlier one.
    pub fn record_claim(&mut self, claim: ClaimMessage, now: Instant) -> bool {
        let is_later = claim.entry > self.entry;
        if is_later {
            let expires_at = now + claim.remaining_time.min(CLAIM_DURATION);
            *self = Self { entry: claim.entry, holder: Some((claim.holder, expires_at)) };
        }
        is_later
    }

    /// `None` once the claim has expired.
    pub fn create_message(&self, now: Instant) -> Option<ClaimMessage> {
        let (holder, expires_at) = self.holder.clone().filter(|(_, end)| now < *end)?;
        Some(ClaimMessage { entry: self.entry, holder, remaining_time: expires_at - now })
    }

    /// Selects the claim's holder if it is available, and otherwise the first available ingest node for
    /// `table_hash`. Without either, the node at `own_address` commits for itself.
    pub fn select_committer(
        &self,
        view: &View,
        table_hash: u64,
        own_address: &str,
        now: Instant,
    ) -> Selection {
        let is_available = |member: &&Member| {
            member.is_reachable
                && member.state == MemberState::Ready
                && !view.is_outlier(Role::Ingest, &member.address)
        };
        let claim = self.create_message(now);
        let holder = claim.and_then(|claim| view.find_member(&claim.holder)).filter(is_available);
        let committer = holder
            .or_else(|| view.rank_members(Role::Ingest, table_hash).into_iter().find(is_available));
        Selection {
            peer: committer.map(|it| it.address.clone()).filter(|it| **it != *own_address),
            claim_entry: if holder.is_some() { self.entry } else { 0 },
        }
    }
}
