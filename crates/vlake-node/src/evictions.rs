//! The last phase of a purge, which is the same on every node, member or standalone.
//!
//! A node that reads that GC has collected a purge ends its writes from before it, evicts its rows, and
//! acknowledges that in its cache lease. A node that then finds the acknowledgement in all live leases
//! sweeps the table again, and commits the purge's completion. A node that loses its lease clears its
//! caches. See journal/cache-leases.md and journal/purge-completion.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, RemoteHandle};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, Snapshot, Table};
use vlake_cluster::{Cluster, Role};
use vlake_core::{Environment, ErrorKind, Result, SnapshotId};
use vlake_query::QueryEngine;
use vlake_storage::LimitedStore;

use crate::cache_lease::CacheLease;

const TABLE_DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);
/// A running search or load can delay an eviction, and a failed cache disk can for a long time.
const EVICTION_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);
/// While a purge waits, the preferred node reads the leases once in this time, and so do all others together.
const COMPLETION_INTERVAL: Duration = Duration::from_secs(2);
/// The last sweep lists the whole table, so a node leaves it for this long to each that precedes it.
const STANDBY_SWEEP_DELAY: Duration = Duration::from_secs(10);
/// A node without a lease reads each table's log this often, and waits this long for it.
const HEAD_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A purge is done this long after its collection at the earliest. Within two of those intervals, a node
/// without a lease has read of it or cleared its caches. The rest is slack for its clock and that work.
const COMPLETION_DELAY: Duration = HEAD_CHECK_INTERVAL.saturating_mul(3);

pub(crate) struct Evictions {
    pub environment: Environment,
    pub catalog: Catalog,
    pub cluster: Cluster,
    pub store: Arc<LimitedStore>,
    pub query_engine: QueryEngine,
    pub lease: Arc<CacheLease>,
    /// Makes the purges that wait read the leases at once.
    pub completion_requests: Notify,
}

impl Evictions {
    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        future::join3(self.lease.run_renewals(), self.clear_after_losses(), self.follow_tables())
            .await;
    }

    async fn clear_after_losses(&self) {
        let mut losses = self.lease.watch_losses();
        while losses.changed().await.is_ok() {
            self.query_engine.clear_caches(None).await;
        }
    }

    /// Each table has its own task, so that one that cannot be read delays only its own purges.
    async fn follow_tables(self: &Arc<Self>) {
        let mut tasks: BTreeMap<String, RemoteHandle<()>> = BTreeMap::new();
        loop {
            let names = self.catalog.list_known_tables().await;
            let names =
                names.inspect_err(|error| tracing::debug!(%error, "cannot list the tables"));
            for name in names.into_iter().flatten() {
                tasks.entry(name).or_insert_with_key(|name| {
                    let (evictions, name) = (self.clone(), name.clone());
                    self.environment
                        .spawn_restartable(move || evictions.clone().follow_table(name.clone()))
                });
            }
            sleep(TABLE_DISCOVERY_INTERVAL).await;
        }
    }

    async fn follow_table(self: Arc<Self>, name: String) {
        let table = loop {
            match self.catalog.open_log(&name).await {
                Ok(table) => break table,
                Err(error) => tracing::debug!(table = name, %error, "cannot open a table"),
            }
            sleep(TABLE_DISCOVERY_INTERVAL).await;
        };
        future::join(self.follow_purges(&table), self.check_head_without_lease(&table)).await;
    }

    /// A purge waits only [`COMPLETION_DELAY`] for a node without a lease. It may refill its caches only
    /// while it can read the log, as on a store that is full, because it then learns of a purge by itself.
    async fn check_head_without_lease(&self, table: &Table) {
        let mut was_readable = false;
        loop {
            let interval = sleep(HEAD_CHECK_INTERVAL);
            let is_readable = !self.lease.is_held()
                && matches!(timeout(HEAD_CHECK_INTERVAL, table.get_fresh_head()).await, Ok(Ok(_)));
            if !is_readable && !self.lease.is_held() {
                if was_readable {
                    // The index work may have loaded rows too.
                    self.lease.report_loss();
                }
                self.query_engine.clear_caches(Some(table.get_name())).await;
            }
            was_readable = is_readable;
            interval.await;
        }
    }

    async fn follow_purges(&self, table: &Table) {
        let get_progress = |head: &Option<Snapshot>| {
            let head = head.as_ref()?;
            Some((
                head.get_uuid(),
                head.get_collected_purge()?.snapshot,
                head.get_completed_purge(),
            ))
        };
        let mut heads = table.watch_head();
        let mut losses = self.lease.watch_losses();
        // The latest purge that has waited for this node, or that was done before its start.
        let mut acknowledged_purge =
            get_progress(&heads.borrow()).map(|(uuid, _, done)| (uuid, done));
        loop {
            let head = heads.borrow_and_update().clone();
            let progress = get_progress(&head);
            let filter = head.and_then(|head| head.create_purged_path_filter());
            let finish_purge = async {
                if let Some(((uuid, snapshot, completed_snapshot), filter)) = progress.zip(filter) {
                    let completion_delay = sleep(COMPLETION_DELAY);
                    self.store.fence_writes(table.get_name(), filter).await;
                    self.evict_rows(table).await;
                    if completed_snapshot < Some(snapshot) {
                        acknowledged_purge = self.lease.is_held().then_some((uuid, Some(snapshot)));
                        self.lease.acknowledge_purge(uuid, snapshot).await;
                        completion_delay.await;
                        self.complete_purge(table, uuid, snapshot).await;
                    } else if acknowledged_purge != Some((uuid, Some(snapshot)))
                        || losses.has_changed().unwrap_or(true)
                    {
                        sweep_after_missed_purge(table).await;
                        losses.mark_unchanged();
                    }
                    self.lease.remove_acknowledgement(uuid);
                }
                future::pending().await
            };
            tokio::select! {
                biased;
                is_open = wait_for_head(&mut heads, |head| get_progress(head) != progress) => {
                    if !is_open {
                        return;
                    }
                }
                () = finish_purge => {}
            }
        }
    }

    async fn evict_rows(&self, table: &Table) {
        let mut interval = EVICTION_RETRY_INTERVAL;
        while let Ok(head) = table.get_cached_head()
            && !self.query_engine.evict_purged_rows(&head).await
        {
            sleep(interval).await;
            interval = MAX_RETRY_INTERVAL.min(interval.mul_f64(1.25));
        }
    }

    /// Returns when this node has committed the completion, or the table is dropped.
    async fn complete_purge(&self, table: &Table, uuid: u128, snapshot: SnapshotId) {
        self.wait_for_acknowledgements(uuid, snapshot).await;
        sleep(STANDBY_SWEEP_DELAY * self.find_sweep_rank(uuid)).await;
        let commit_completion = || async move {
            let head = table.get_fresh_head().await?;
            if head.get_uuid() == uuid && head.get_completed_purge() < Some(snapshot) {
                Box::pin(table.complete_purge(&head, snapshot)).await?;
            }
            Ok(())
        };
        repeat_sweep(table, usize::MAX, commit_completion).await;
    }

    async fn wait_for_acknowledgements(&self, uuid: u128, snapshot: SnapshotId) {
        loop {
            let request = self.completion_requests.notified();
            match self.lease.list_waiting_nodes(uuid, snapshot).await {
                Ok(nodes) if nodes.is_empty() => return,
                Ok(_) => {}
                Err(error) => tracing::debug!(%error, "cannot read the cache leases"),
            }
            let reader_count = match self.find_sweep_rank(uuid) {
                0 => 1,
                _ => self.cluster.get_view().members.len() as u32,
            };
            timeout(COMPLETION_INTERVAL * reader_count, request).await.ok();
        }
    }

    /// The number of reachable members that precede this node: those with the index role come first.
    fn find_sweep_rank(&self, uuid: u128) -> u32 {
        let view = self.cluster.get_view();
        let index_members = view.rank_members(Role::Index, uuid as u64);
        let other_members = view.members.iter().filter(|it| !it.roles.contains(&Role::Index));
        let members = index_members.into_iter().chain(other_members);
        let predecessors = members.take_while(|it| it.address != *self.cluster.get_address());
        predecessors.filter(|it| it.is_reachable).count() as u32
    }
}

/// A purge does not wait for a node without a lease, such as one that was paused for long. The uploads
/// that it had in flight may have ended after the purge's last sweep.
async fn sweep_after_missed_purge(table: &Table) {
    /// The node may lack the permission to write. GC deletes what it leaves.
    const MAX_ATTEMPT_COUNT: usize = 8;
    let sweep = || async move {
        if !table.is_writable().await? {
            return Ok(());
        }
        Box::pin(table.sweep_purged_objects(&table.get_fresh_head().await?)).await
    };
    repeat_sweep(table, MAX_ATTEMPT_COUNT, sweep).await;
}

/// Runs `sweep` until it succeeds.
async fn repeat_sweep<F: Future<Output = Result<()>>>(
    table: &Table,
    max_attempt_count: usize,
    sweep: impl Fn() -> F,
) {
    /// A failed sweep may have listed the whole table.
    const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(60);
    let mut interval = COMPLETION_INTERVAL;
    for _ in 0..max_attempt_count {
        let Err(error) = sweep().await else { return };
        if !matches!(error.kind(), ErrorKind::Conflict | ErrorKind::TableInactive) {
            tracing::warn!(table = table.get_name(), %error, "the last sweep of a purge failed");
        }
        sleep(interval).await;
        interval = MAX_SWEEP_INTERVAL.min(interval.mul_f64(1.25));
    }
}

/// Returns false if the table is closed.
async fn wait_for_head(
    heads: &mut watch::Receiver<Option<Snapshot>>,
    is_expected: impl FnMut(&Option<Snapshot>) -> bool,
) -> bool {
    heads.wait_for(is_expected).await.is_ok()
}
