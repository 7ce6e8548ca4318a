//! The failure detector: which peers exist, which answer, and which to ping next. No I/O.
//!
//! Ordinary calls do most of the detection. A peer is pinged at once when a call to it has gone
//! unanswered, and otherwise in rotation, so a node's ping rate does not grow with the cluster. When several
//! peers fail at once, all others are pinged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Address, ClusterOptions, Member, MemberState, Role, Zone};

/// The healthy peers that one round pings.
const ROTATION_PING_COUNT: usize = 2;

/// What a node says about itself in a ping and in the response to one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub address: Address,
    pub roles: Vec<Role>,
    pub zone: Option<Zone>,
    pub version: Arc<str>,
    pub state: MemberState,
    pub is_degraded: bool,
    pub tombstone_limit_bytes: usize,
    /// False after a failed heartbeat, and after the node has left.
    pub has_heartbeat: bool,
    pub has_left: bool,
    /// Random for each process.
    pub incarnation: u64,
    /// The lowest incarnation that the node knows to have used its store.
    pub group_id: u64,
    /// Orders the announcements of one incarnation.
    pub sequence: u64,
}

impl Announcement {
    fn to_member(&self, is_reachable: bool) -> Member {
        let Self {
            address, roles, zone, version, state, is_degraded, tombstone_limit_bytes, ..
        } = self.clone();
        Member {
            address,
            roles,
            zone,
            version,
            state,
            is_reachable,
            is_degraded,
            tombstone_limit_bytes,
        }
    }
}

#[derive(Default)]
struct Peer {
    /// `None` until a process at the address has passed the proof.
    announcement: Option<Announcement>,
    /// The last evidence of a live heartbeat: a listing or the peer's own word.
    confirmed_at: Option<Instant>,
    /// When the peer announced that its heartbeat fails.
    heartbeat_lost_at: Option<Instant>,
    /// Whether this node's heartbeat has succeeded since then, so that the fault is not the store's.
    is_cut_off_from_store: bool,
    /// The start of the first call since the last response.
    unanswered_since: Option<Instant>,
    unreachable_since: Option<Instant>,
    pinged_at: Option<Instant>,
    is_ping_in_flight: bool,
    is_removed: bool,
}

/// A method that returns a `bool` says whether [`Peers::list_members`] may have changed.
pub struct Peers {
    pub local: Announcement,
    peers: BTreeMap<Address, Peer>,
    /// Those that this node or a linked process has had.
    group_ids: BTreeSet<u64>,
}

impl Peers {
    pub fn new(local: Announcement) -> Self {
        Self { group_ids: [local.group_id].into(), local, peers: BTreeMap::new() }
    }

    /// `group_id` comes from a process that is known to use this node's store.
    pub fn add_group_id(&mut self, group_id: u64) {
        self.group_ids.insert(group_id);
        self.local.group_id = self.local.group_id.min(group_id);
    }

    pub fn has_group_id(&self, group_id: u64) -> bool {
        self.group_ids.contains(&group_id)
    }

    /// Applies a listing of live heartbeats that began at `listed_at`.
    pub fn record_listing(&mut self, addresses: Vec<Address>, listed_at: Instant) {
        for address in addresses {
            self.peers.entry(address).or_default().confirmed_at = Some(listed_at);
        }
        // After an outage of the store every heartbeat is old, so the first listing removes none.
        if self.local.has_heartbeat {
            self.peers.retain(|_, peer| peer.confirmed_at >= Some(listed_at));
            for peer in self.peers.values_mut() {
                peer.is_cut_off_from_store |=
                    peer.heartbeat_lost_at.is_some_and(|lost_at| lost_at <= listed_at);
            }
        }
    }

    /// Whether a peer has announced after `time` that its heartbeat fails.
    pub fn has_lost_heartbeat_after(&self, time: Instant) -> bool {
        self.peers.values().any(|peer| peer.heartbeat_lost_at > Some(time))
    }

    pub fn record_announcement(&mut self, announcement: Announcement) -> bool {
        self.add_group_id(announcement.group_id);
        let is_known = self.peers.contains_key(&announcement.address);
        if announcement.address == self.local.address || !(is_known || announcement.has_heartbeat) {
            return false;
        }
        let peer = self.peers.entry(announcement.address.clone()).or_default();
        if announcement.has_heartbeat {
            peer.confirmed_at = Some(Instant::now());
        }
        match &peer.announcement {
            Some(known) if known.incarnation == announcement.incarnation => {
                if known.sequence >= announcement.sequence {
                    return false;
                }
            }
            _ => (peer.unreachable_since, peer.is_removed) = (None, false),
        }
        if announcement.has_heartbeat {
            (peer.heartbeat_lost_at, peer.is_cut_off_from_store) = (None, false);
        } else if !announcement.has_left {
            peer.heartbeat_lost_at.get_or_insert_with(Instant::now);
        }
        peer.announcement = Some(announcement);
        true
    }

    /// Forgets a peer until a listing has it again.
    pub fn remove(&mut self, address: &str) -> bool {
        self.peers.remove(address).is_some()
    }

    /// The process at `address` that has passed the proof.
    pub fn find_incarnation(&self, address: &str) -> Option<u64> {
        Some(self.peers.get(address)?.announcement.as_ref()?.incarnation)
    }

    /// Returns the incarnation to call.
    pub fn record_call(&mut self, address: &str) -> Option<u64> {
        let peer = self.peers.get_mut(address)?;
        let incarnation = peer.announcement.as_ref()?.incarnation;
        peer.unanswered_since.get_or_insert_with(Instant::now);
        Some(incarnation)
    }

    pub fn record_response(&mut self, address: &str) -> bool {
        let Some(peer) = self.peers.get_mut(address) else { return false };
        (peer.unanswered_since, peer.is_removed) = (None, false);
        peer.unreachable_since.take().is_some()
    }

    pub fn record_failure(&mut self, address: &str) -> bool {
        let Some(peer) = self.peers.get_mut(address) else { return false };
        let was_reachable = peer.unreachable_since.is_none();
        peer.unreachable_since.get_or_insert_with(Instant::now);
        was_reachable
    }

    /// A ping that timed out is no failure if another call was answered meanwhile.
    pub fn record_ping_end(&mut self, address: &str, started_at: Instant) -> bool {
        let Some(peer) = self.peers.get_mut(address) else { return false };
        peer.unanswered_since.is_some_and(|since| since <= started_at)
            && self.record_failure(address)
    }

    /// Lets [`Self::select_ping_targets`] choose the peer again.
    pub fn record_check_end(&mut self, address: &str) {
        if let Some(peer) = self.peers.get_mut(address) {
            peer.is_ping_in_flight = false;
        }
    }

    pub fn remove_unreachable(&mut self, options: &ClusterOptions) -> bool {
        let mut is_changed = false;
        for peer in self.peers.values_mut().filter(|peer| !peer.is_removed) {
            peer.is_removed = peer
                .unreachable_since
                .is_some_and(|since| since.elapsed() >= options.removal_timeout);
            is_changed |= peer.is_removed;
        }
        is_changed
    }

    /// Chooses the peers to ping in this round, and marks their pings as in flight.
    pub fn select_ping_targets(&mut self, options: &ClusterOptions) -> Vec<Address> {
        let now = Instant::now();
        let is_older = |instant: Option<Instant>, age| instant.is_some_and(|at| now - at >= age);
        // If this node is cut off, its callers would otherwise try one undetected peer after another.
        let is_new_failure =
            |peer: &&Peer| peer.unreachable_since.is_some_and(|at| now - at < options.ping_timeout);
        let is_partition =
            self.peers.values().filter(is_new_failure).count() >= ROTATION_PING_COUNT;
        let rotation_count = if is_partition { usize::MAX } else { ROTATION_PING_COUNT };
        let (mut targets, mut healthy): (Vec<_>, Vec<_>) =
            self.peers.iter_mut().filter(|(_, peer)| !peer.is_ping_in_flight).partition(
                |(_, peer)| {
                    peer.announcement.is_none()
                        || peer.unreachable_since.is_some()
                        || is_older(peer.unanswered_since, options.detection_interval)
                },
            );
        healthy.retain(|(_, peer)| {
            peer.pinged_at.is_none() || is_older(peer.pinged_at, options.ping_timeout)
        });
        healthy.sort_by_key(|(_, peer)| peer.pinged_at);
        targets.extend(healthy.into_iter().take(rotation_count));
        for (_, peer) in &mut targets {
            (peer.pinged_at, peer.is_ping_in_flight) = (Some(now), true);
        }
        targets.into_iter().map(|(address, _)| address.clone()).collect()
    }

    /// Marks the pings of all peers as in flight, and returns their addresses.
    pub fn select_all_peers(&mut self) -> Vec<Address> {
        self.peers.values_mut().for_each(|peer| peer.is_ping_in_flight = true);
        self.list_addresses()
    }

    pub fn is_connected(&self) -> bool {
        let is_connected = |peer: &Peer| {
            peer.announcement
                .as_ref()
                .is_some_and(|it| it.has_left || peer.unreachable_since.is_none())
        };
        self.local.has_heartbeat && self.peers.values().all(is_connected)
    }

    pub fn list_addresses(&self) -> Vec<Address> {
        self.peers.keys().cloned().collect()
    }

    /// Sorted by address.
    pub fn list_members(&self) -> Vec<Member> {
        let mut members = vec![self.local.to_member(true)];
        members.extend(self.peers.values().filter(|peer| !peer.is_removed).filter_map(|peer| {
            let announcement = peer.announcement.as_ref().filter(|known| !known.has_left)?;
            Some(
                announcement
                    .to_member(!peer.is_cut_off_from_store && peer.unreachable_since.is_none()),
            )
        }));
        members.sort_by(|left, right| left.address.cmp(&right.address));
        members
    }
}
