//! Calls between the catalogs of a cluster. Each saves store requests, and each has a fallback that
//! needs only the store.

use std::pin::pin;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{RwLock, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use vlake_cluster::{Address, Cluster, Delivery, MemberState, Role, Service};
use vlake_core::{Error, Result, SnapshotId};
use xxhash_rust::xxh3::xxh3_64;

use crate::command::StoredCommand;
use crate::committer::{Outcome, Submission};
use crate::log::Entry;
use crate::{Catalog, Table};

const ANNOUNCE: Service<(String, Update), ()> = Service::new("catalog.announce.v1");
const COMMIT: Service<(String, Submission<StoredCommand>), (Outcome, Update)> =
    Service::new("catalog.commit.v1");
/// Answers with the time since the peer last stored a log entry.
const PROGRESS: Service<String, Option<Duration>> = Service::new("catalog.progress.v1");
/// Takes the caller's cached head, and answers after a probe that started later.
const PROBE: Service<(String, SnapshotId), Update> = Service::new("catalog.probe.v1");
/// Takes the entry that the caller is about to put, and answers when no probe reads the store.
const PAUSE_PROBES: Service<(String, SnapshotId), ()> = Service::new("catalog.pause_probes.v1");

const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Searches wait meanwhile. But a put that meets a probe waits 250 ms or more on MinIO.
const PAUSE_CALL_TIMEOUT: Duration = Duration::from_millis(80);
/// A pause must outlast the probes in flight and the put's next attempt, or the put never gets its
/// lock. So on a slow store it may last this many probes, up to this many `max_probe_pause`.
const SLOW_PAUSE_FACTOR: u32 = 4;

/// A store that answers a probe faster than this is probed by every node.
const MAX_FAST_PROBE_DURATION: Duration = Duration::from_millis(2);
/// A node sends one of this many probes to the store in any case, to notice that it is fast.
const DIRECT_PROBE_PERIOD: u64 = 256;

/// A peer's head, and the durable entries that lead to it, as far as it has them in memory.
#[derive(Serialize, Deserialize)]
struct Update {
    head: SnapshotId,
    entries: Vec<Entry>,
}

pub(crate) struct Peers {
    pub cluster: Cluster,
    /// Selects the preferred committer and the nodes that probe the store.
    table_hash: u64,
    /// Of the last probe that read the store.
    probe_duration: Mutex<Duration>,
    /// Shared by the probes that read the store, and exclusive during a pause.
    probe_lock: RwLock<()>,
}

impl Peers {
    pub fn new(cluster: Cluster, table: &str) -> Self {
        Self {
            cluster,
            table_hash: xxh3_64(table.as_bytes()),
            probe_duration: Mutex::default(),
            probe_lock: RwLock::default(),
        }
    }

    /// The number of available nodes with `role` that are preferred to this one.
    pub fn find_own_rank(&self, role: Role) -> usize {
        let view = self.cluster.get_view();
        let members = view.rank_members(role, self.table_hash).into_iter();
        let preferred = members.take_while(|it| it.address != *self.cluster.get_address());
        preferred.filter(|it| it.is_reachable && it.state == MemberState::Ready).count()
    }

    /// The node with `role` that should do the table's work, unless it is this one.
    pub fn find_other_leader(&self, role: Role) -> Option<Address> {
        let leader = self.cluster.get_view().select_leader(role, self.table_hash)?.address.clone();
        (leader != *self.cluster.get_address()).then_some(leader)
    }
}

pub(crate) fn register_services(cluster: &Cluster, catalog: &Catalog) {
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&ANNOUNCE, move |(name, update)| {
        let table = get_catalog().map(|catalog| catalog.find_open_table(&name));
        async move {
            match table? {
                Some(table) => table.apply_update(update).await,
                None => Ok(()),
            }
        }
    });
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&COMMIT, move |(name, submission)| {
        let catalog = get_catalog();
        async move {
            let table = catalog?.open_log(&name).await?;
            let command = table.inner.log.load_command(submission.command.clone()).await?;
            let outcome = table.commit_locally(submission.replace_command(command)).await?;
            Ok((outcome, table.create_update(submission.checked_snapshot)))
        }
    });
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&PROGRESS, move |name| {
        let table = get_catalog().map(|catalog| catalog.find_open_table(&name));
        future::ready(table.map(|table| table?.inner.committer.get_last_entry_age()))
    });
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&PAUSE_PROBES, move |(name, id)| {
        let table = get_catalog().map(|catalog| catalog.find_open_table(&name));
        async move {
            if let Some(table) = table? {
                table.pause_own_probes(id).await;
            }
            Ok(())
        }
    });
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&PROBE, move |(name, known)| {
        let catalog = get_catalog();
        async move {
            let table = catalog?.open_log(&name).await?;
            table.refresh_head().await?;
            Ok(table.create_update(known))
        }
    });
}

impl Table {
    fn create_update(&self, after: SnapshotId) -> Update {
        let (head, entries) = self.inner.head.list_entries(after);
        Update { head, entries }
    }

    /// On success, the cached head is at least the peer's.
    async fn apply_update(&self, update: Update) -> Result<()> {
        for entry in update.entries {
            if self.inner.head.advance(entry).await.is_err() {
                break;
            }
        }
        match self.inner.head.get_id() {
            id if id >= update.head => Ok(()),
            id => self.inner.head.read_ahead(id, None).await,
        }
    }

    /// Sends a durable entry to all peers, so that their next probe finds nothing new.
    pub(crate) fn announce_entry(&self, entry: Entry) {
        let Some(peers) = &self.inner.peers else { return };
        let cluster = peers.cluster.clone();
        let update = Update { head: entry.snapshot, entries: vec![entry] };
        let request = (self.get_name().to_owned(), update);
        self.get_environment().spawn(async move {
            let view = cluster.get_view();
            let others = view.members.iter().filter(|it| it.address != *cluster.get_address());
            let send = |address| cluster.call(address, &ANNOUNCE, &request, ANNOUNCE_TIMEOUT);
            let calls: Vec<_> =
                others.filter(|it| it.is_reachable).map(|it| send(&it.address)).collect();
            future::join_all(calls).await;
        });
    }

    /// Runs `put`, the put of entry `id`. On a store whose reads block writes, it pauses the probes
    /// meanwhile: they all read that entry, and overlap without a gap. See
    /// journal/catalog-freshness.md.
    pub(crate) async fn run_without_probes<T>(
        &self,
        id: SnapshotId,
        put: impl Future<Output = T>,
    ) -> T {
        let has_blocking_reads = self.inner.log.objects.store.has_blocking_reads();
        let Some(peers) = self.inner.peers.as_ref().filter(|_| has_blocking_reads) else {
            return put.await;
        };
        self.pause_all_probes(&peers.cluster, id).await;
        // A put that has met a read tries again later, and must not meet the next one.
        let renew_pause = async {
            loop {
                sleep(self.get_options().max_probe_pause).await;
                self.pause_all_probes(&peers.cluster, id).await;
            }
        };
        future::select(pin!(put), pin!(renew_pause)).await.factor_first().0
    }

    /// Waits only for the query nodes. The others seldom probe.
    async fn pause_all_probes(&self, cluster: &Cluster, id: SnapshotId) {
        let mut calls = Vec::new();
        for member in cluster.get_view().members.iter().filter(|member| member.is_reachable) {
            let (cluster, address) = (cluster.clone(), member.address.clone());
            let request = (self.get_name().to_owned(), id);
            let call = async move {
                cluster.call(&address, &PAUSE_PROBES, &request, PAUSE_CALL_TIMEOUT).await.ok();
            };
            match member.roles.contains(&Role::Query) {
                true => calls.push(call),
                false => self.get_environment().spawn(call),
            }
        }
        future::join_all(calls).await;
    }

    /// Returns when the probes in flight have ended. New ones wait until the head reaches `id`.
    async fn pause_own_probes(&self, id: SnapshotId) {
        let (table, (sender, has_paused)) = (self.clone(), oneshot::channel());
        self.get_environment().spawn(async move {
            let Some(peers) = &table.inner.peers else { return };
            let pause = async {
                let _guard = peers.probe_lock.write().await;
                sender.send(()).ok();
                future::pending::<()>().await;
            };
            let end = table.inner.head.wait_for_id(id);
            let usual_duration = table.get_options().max_probe_pause;
            let max_duration = (*peers.probe_duration.lock() * SLOW_PAUSE_FACTOR)
                .clamp(usual_duration, usual_duration * SLOW_PAUSE_FACTOR);
            timeout(max_duration, future::select(pin!(end), pin!(pause))).await.ok();
        });
        has_paused.await.ok();
    }

    /// Returns `None` if this node must commit directly. The peer may then still commit it too.
    /// All attempts of a commit share twice the `forward_timeout`, from `first_attempt_at`.
    pub(crate) async fn forward_commit(
        &self,
        submission: &Submission,
        first_attempt_at: Instant,
    ) -> Option<Outcome> {
        let peers = self.inner.peers.as_ref()?;
        let address = peers.find_other_leader(Role::Ingest)?;
        let stored = submission.replace_command(StoredCommand::from(&submission.command));
        let request = (self.get_name().to_owned(), stored);
        let call = peers.cluster.call_with_delivery(&address, &COMMIT, &request, Delivery::Control);
        let wait_for_timeout = async {
            let forward_timeout = self.get_options().forward_timeout;
            let deadline = first_attempt_at + 2 * forward_timeout;
            timeout_at(deadline, self.wait_for_committer(&peers.cluster, &address)).await.ok();
            let extension = self.inner.committer.compute_timeout_extension(self.get_options());
            let mut views = peers.cluster.watch_view();
            let leader_change = views.wait_for(|view| {
                let leader = view.select_leader(Role::Ingest, peers.table_hash);
                leader.is_none_or(|leader| leader.address != address)
            });
            // The slow commit may have had a cause that has ended. Then it is the committer that is
            // slow, and this node must not wait for it.
            if !extension.is_zero() && peers.cluster.is_store_slower_than(forward_timeout / 4).await
            {
                timeout(extension, leader_change).await.ok();
            }
            Err(Error::unavailable("committer did not answer within forward_timeout"))
        };
        match future::select(pin!(call), pin!(wait_for_timeout)).await.factor_first().0 {
            Ok((outcome, update)) => {
                // The outcome holds even if this node cannot read the log.
                self.apply_update(update).await.ok();
                Some(outcome)
            }
            Err(error) => {
                tracing::debug!(%address, %error, "forwarded commit failed");
                metrics::counter!("vlake_catalog_forward_failures_total").increment(1);
                None
            }
        }
    }

    /// Returns after `forward_timeout`, which starts again once if the committer at `address` stores an
    /// entry meanwhile. The commit then waits for the next entry, which a direct commit would only delay.
    async fn wait_for_committer(&self, cluster: &Cluster, address: &str) {
        let forward_timeout = self.get_options().forward_timeout;
        let (deadline, call_timeout) = (Instant::now() + forward_timeout, forward_timeout / 10);
        sleep(forward_timeout - call_timeout).await;
        let (name, called_at) = (self.get_name().to_owned(), Instant::now());
        let age = cluster.call(address, &PROGRESS, &name, call_timeout).await.ok().flatten();
        let remaining_time = forward_timeout.saturating_sub(age.unwrap_or(forward_timeout));
        sleep_until(deadline.max(called_at + remaining_time)).await;
    }

    /// Forwards `submission` once another peer has replaced the committer that did not answer. That one
    /// may still commit its own clients' writes, and a direct commit can lose to both for seconds.
    pub(crate) async fn forward_to_successor(
        &self,
        committer: Option<&Address>,
        submission: &Submission,
    ) -> Option<Outcome> {
        let (peers, committer) = self.inner.peers.as_ref().zip(committer)?;
        let mut views = peers.cluster.watch_view();
        let leader_change = views.wait_for(|view| {
            let leader = view.select_leader(Role::Ingest, peers.table_hash);
            leader.is_some_and(|leader| leader.address != *committer)
        });
        leader_change.await.ok()?;
        self.forward_commit(submission, Instant::now()).await
    }

    /// One freshness probe. In a large cluster on a slow store, a few nodes probe for all others.
    pub(crate) async fn probe_head(&self, probe_number: u64) -> Result<()> {
        let Some(peers) = &self.inner.peers else { return self.inner.head.probe_store().await };
        if *peers.probe_duration.lock() > MAX_FAST_PROBE_DURATION
            && !probe_number.is_multiple_of(DIRECT_PROBE_PERIOD)
            && let Some(address) = self.select_probing_peer(peers, probe_number)
            && Box::pin(self.probe_peer(peers, &address)).await.is_ok()
        {
            return Ok(());
        }
        let _guard = peers.probe_lock.read().await;
        let started_at = Instant::now();
        self.inner.head.probe_store().await?;
        *peers.probe_duration.lock() = started_at.elapsed();
        Ok(())
    }

    async fn probe_peer(&self, peers: &Peers, address: &str) -> Result<()> {
        let request = (self.get_name().to_owned(), self.inner.head.get_id());
        let mut call_timeout = self.get_options().peer_probe_timeout;
        if self.inner.log.objects.store.has_blocking_reads() {
            // The peer may be pausing for a commit. If all nodes then probed the store, their locks
            // would block that commit, and so prolong the pause.
            call_timeout += self.get_options().max_probe_pause * SLOW_PAUSE_FACTOR;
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
