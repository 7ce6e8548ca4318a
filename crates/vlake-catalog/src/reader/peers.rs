//! Calls between the catalogs of a cluster. Each saves store requests, and each has a fallback that
//! needs only the store.

use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use vlake_cluster::{Address, Cluster, MemberState, Role, Service};
use vlake_core::{Deadline, Result, SnapshotId};
use xxhash_rust::xxh3::xxh3_64;

use crate::TableReader;
use crate::log::Entry;
use crate::reader::entry_locks;
use crate::reader::role::{CLAIM_DURATION, ClaimMessage, LatestClaim, Selection};

/// Also takes the sender's [`Entry::writer`].
pub(crate) const ANNOUNCE: Service<(String, Update, u32), ()> = Service::new("catalog.announce.v5");
/// Takes the caller's cached head, and answers after a probe that started later.
pub(crate) const PROBE: Service<(String, SnapshotId), Update> = Service::new("catalog.probe.v4");

const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(1);

/// A probe through a peer may take this many usual probes. Otherwise every node would probe a store
/// that is slow or throttling, and make that worse.
const PEER_PROBE_TIMEOUT_FACTOR: u32 = 4;

/// A store that answers a probe faster than this is probed by every node.
const MAX_FAST_PROBE_DURATION: Duration = Duration::from_millis(2);
/// A node sends one of this many probes to the store in any case, to notice that it is fast.
const DIRECT_PROBE_PERIOD: u64 = 256;

/// The share of a call's remaining time that one wait for the committer may take.
const WAIT_DIVISOR: u32 = 3;

/// How long a call waits for its committer. Background work waits as long as a new call.
pub(crate) fn compute_committer_timeout(deadline: Deadline) -> Duration {
    deadline.get_remaining_time().min(Deadline::CALL_TIMEOUT) / WAIT_DIVISOR
}

/// A peer's head, and the durable entries that lead to it, as far as it has them in memory.
#[derive(Serialize, Deserialize)]
pub(crate) struct Update {
    head: SnapshotId,
    entries: Vec<Entry>,
    claim: Option<ClaimMessage>,
}

pub(crate) struct Peers {
    pub cluster: Cluster,
    /// Selects the preferred committer and the nodes that probe the store.
    table_hash: u64,
    /// Of the last probe that read the store.
    probe_duration: Mutex<Duration>,
    pub claim: watch::Sender<LatestClaim>,
}

impl Peers {
    pub fn new(cluster: Cluster, table: &str) -> Self {
        let (probe_duration, claim) = Default::default();
        Self { cluster, table_hash: xxh3_64(table.as_bytes()), probe_duration, claim }
    }

    pub fn select_committer(&self) -> Selection {
        let (view, own_address) = (self.cluster.get_view(), self.cluster.get_address());
        self.claim.borrow().select_committer(&view, self.table_hash, own_address, Instant::now())
    }

    /// Takes the committer's role, after this node has won `entry` with a hedged commit.
    pub fn claim_role(&self, entry: SnapshotId) {
        if self.select_committer().peer.is_none() {
            return;
        }
        metrics::counter!("vlake_catalog_role_claims_total").increment(1);
        let holder = self.cluster.get_address().clone();
        self.record_claim(ClaimMessage { entry, holder, remaining_time: CLAIM_DURATION });
    }

    fn record_claim(&self, claim: ClaimMessage) {
        self.claim.send_if_modified(|latest| latest.record_claim(claim, Instant::now()));
    }

    /// Returns once a peer is the committer by a claim after entry `known_entry`.
    pub async fn wait_for_claim_of_peer(&self, known_entry: SnapshotId) {
        let mut claims = self.claim.subscribe();
        while let selection = self.select_committer()
            && (selection.peer.is_none() || selection.claim_entry <= known_entry)
        {
            claims.changed().await.expect("this holds the sender");
        }
    }

    /// The number of available nodes with `role` that are preferred to this one.
    pub fn find_own_rank(&self, role: Role) -> usize {
        let view = self.cluster.get_view();
        let members = view.rank_members(role, self.table_hash).into_iter();
        let preferred = members.take_while(|it| it.address != *self.cluster.get_address());
        preferred.filter(|it| it.is_reachable && it.state == MemberState::Ready).count()
    }
}

impl TableReader {
    /// Handles [`ANNOUNCE`] from the node whose [`Entry::writer`] is `writer`.
    pub(crate) async fn apply_announcement(&self, update: Update, writer: u32) -> Result<()> {
        // A peer also announces the entries to which it has lost, which may come from a copy.
        if update.entries.iter().any(|entry| entry.writer == writer) {
            self.inner.activation.set_active();
        }
        self.apply_update(update).await
    }

    pub(crate) fn create_update(&self, after: SnapshotId) -> Update {
        let (head, entries) = self.inner.head.list_entries(after);
        let peers = self.inner.peers.as_ref();
        let claim = peers.and_then(|peers| peers.claim.borrow().create_message(Instant::now()));
        Update { head, entries, claim }
    }

    /// On success, the cached head is at least the peer's.
    pub(crate) async fn apply_update(&self, update: Update) -> Result<()> {
        if let Some((peers, claim)) = self.inner.peers.as_ref().zip(update.claim) {
            peers.record_claim(claim);
        }
        self.inner.head.record_reported_head(update.head);
        let (log, head) = (&self.inner.log, &self.inner.head);
        let paths = log.list_prefetch_paths(&update.entries, head.get_id());
        let apply_entries = async {
            for entry in update.entries {
                if head.advance(entry).await.is_err() {
                    break;
                }
            }
        };
        log.run_with_prefetch(paths, apply_entries).await;
        if head.get_id() < update.head {
            head.read_ahead(head.get_id(), None).await?;
        }
        if head.get_id() < update.head {
            // An entry in between is lost.
            head.catch_up(update.head).await?;
        }
        Ok(())
    }

    /// Sends the entries after `after` to all peers, so that their next probe finds nothing new. Tries
    /// again until a later announcement replaces this one, because idle peers seldom poll.
    pub(crate) fn announce_entries(&self, after: SnapshotId) {
        let Some(peers) = &self.inner.peers else { return };
        let (table, cluster) = (Arc::downgrade(&self.inner), peers.cluster.clone());
        let sender = self.inner.log.objects.writer;
        let request = (self.get_name().to_owned(), self.create_update(after), sender);
        let mut pending: Vec<Address> =
            cluster.get_view().members.iter().map(|member| member.address.clone()).collect();
        pending.retain(|address| address != cluster.get_address());
        self.get_environment().spawn(async move {
            loop {
                let (view, retry_at) = (cluster.get_view(), Instant::now() + ANNOUNCE_TIMEOUT);
                let (view, cluster, request) = (&view, &cluster, &request);
                // A node that has left the view has noticed that itself, and polls.
                let find_failure = |address: Address| async move {
                    let is_sent = view.find_member(&address)?.is_reachable
                        && cluster
                            .call(&address, &ANNOUNCE, request, ANNOUNCE_TIMEOUT)
                            .await
                            .is_ok();
                    (!is_sent).then_some(address)
                };
                let failures = future::join_all(pending.into_iter().map(find_failure)).await;
                pending = failures.into_iter().flatten().collect();
                if pending.is_empty() {
                    return;
                }
                sleep_until(retry_at).await;
                if table.upgrade().is_none_or(|table| table.head.get_id() > request.1.head) {
                    return;
                }
            }
        });
    }

    /// One freshness probe. In a large cluster on a slow store, a few nodes probe for all others.
    pub(crate) async fn probe_head(&self, probe_number: u64) -> Result<()> {
        let Some(peers) = &self.inner.peers else { return self.probe_between_puts().await };
        if *peers.probe_duration.lock() > MAX_FAST_PROBE_DURATION
            && !probe_number.is_multiple_of(DIRECT_PROBE_PERIOD)
            && let Some(address) = self.select_probing_peer(peers, probe_number)
            && Box::pin(self.probe_peer(peers, &address)).await.is_ok()
        {
            return Ok(());
        }
        let started_at = Instant::now();
        self.probe_between_puts().await?;
        *peers.probe_duration.lock() = started_at.elapsed();
        Ok(())
    }

    async fn probe_peer(&self, peers: &Peers, address: &str) -> Result<()> {
        let request = (self.get_name().to_owned(), self.inner.head.get_id());
        let mut call_timeout = (self.inner.prober.get_usual_duration() * PEER_PROBE_TIMEOUT_FACTOR)
            .min(compute_committer_timeout(Deadline::NONE))
            .max(self.get_options().peer_probe_timeout);
        // The peer may be waiting for a put. All nodes would then read its entry at once.
        if self.has_entry_locks() {
            call_timeout += entry_locks::MAX_PROBE_PAUSE;
        }
        self.apply_update(peers.cluster.call(address, &PROBE, &request, call_timeout).await?).await
    }

    /// Successive probes go to successive peers, so that a slow one delays no caller for long.
    fn select_probing_peer(&self, peers: &Peers, probe_number: u64) -> Option<Address> {
        let (view, options) = (peers.cluster.get_view(), self.get_options());
        let mut probing = view.rank_members(Role::Query, peers.table_hash);
        probing.retain(|member| member.is_reachable && member.state == MemberState::Ready);
        let count = probing.len().div_ceil(options.nodes_per_prober).max(options.min_prober_count);
        let own_address = peers.cluster.get_address();
        if probing.len() <= count || probing[..count].iter().any(|it| it.address == *own_address) {
            return None;
        }
        Some(probing[probe_number as usize % count].address.clone())
    }
}
