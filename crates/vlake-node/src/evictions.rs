//! The last phase of a purge, which is the same on every node, member or standalone.
//!
//! A node that reads that GC has collected a purge evicts its rows, and acknowledges that in its cache
//! lease. A node that then finds the acknowledgement in all live leases commits the purge's completion.
//! A node that loses its lease clears its caches. See journal/cache-leases.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, RemoteHandle};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, Snapshot, Table};
use vlake_cluster::Cluster;
use vlake_core::{Environment, ErrorKind, Result, SnapshotId};
use vlake_query::QueryEngine;

use crate::cache_lease::CacheLease;

const TABLE_DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);
/// A running search or load can delay an eviction.
const EVICTION_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The members of a cluster together read the leases about once in this time while a purge waits.
const COMPLETION_INTERVAL: Duration = Duration::from_secs(2);
/// A node without a lease reads each table's log this often, and waits this long for it.
const HEAD_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A purge is done this long after its collection at the earliest. Within two of those intervals, a node
/// without a lease has read of it or cleared its caches. The rest is slack for its clock and that work.
const COMPLETION_DELAY: Duration = HEAD_CHECK_INTERVAL.saturating_mul(3);

pub(crate) struct Evictions {
    pub environment: Environment,
    pub catalog: Catalog,
    pub cluster: Cluster,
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
        loop {
            let progress = get_progress(&heads.borrow_and_update());
            let finish_purge = async {
                if let Some((uuid, snapshot, completed_snapshot)) = progress {
                    let completion_delay = sleep(COMPLETION_DELAY);
                    self.evict_rows(table).await;
                    if completed_snapshot < Some(snapshot) {
                        self.lease.acknowledge_purge(uuid, snapshot).await;
                        completion_delay.await;
                        self.complete_purge(table, uuid, snapshot).await;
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
        while let Ok(head) = table.get_cached_head()
            && !self.query_engine.evict_purged_rows(&head).await
        {
            sleep(EVICTION_RETRY_INTERVAL).await;
        }
    }

    /// Returns when this node has committed the completion, or the table is dropped.
    async fn complete_purge(&self, table: &Table, uuid: u128, snapshot: SnapshotId) {
        loop {
            let request = self.completion_requests.notified();
            match self.try_completion(table, uuid, snapshot).await {
                Ok(true) => return,
                Err(error) if error.kind() != ErrorKind::Conflict => {
                    tracing::debug!(table = table.get_name(), %error, "cannot complete a purge");
                }
                _ => {}
            }
            let member_count = self.cluster.get_view().members.len().max(1);
            timeout(COMPLETION_INTERVAL * member_count as u32, request).await.ok();
        }
    }

    async fn try_completion(
        &self,
        table: &Table,
        uuid: u128,
        snapshot: SnapshotId,
    ) -> Result<bool> {
        if !self.lease.list_waiting_nodes(uuid, snapshot).await?.is_empty() {
            return Ok(false);
        }
        let head = table.get_fresh_head().await?;
        if head.get_uuid() == uuid && head.get_completed_purge() < Some(snapshot) {
            table.complete_purge(&head, snapshot).await?;
        }
        Ok(true)
    }
}

/// Returns false if the table is closed.
async fn wait_for_head(
    heads: &mut watch::Receiver<Option<Snapshot>>,
    is_expected: impl FnMut(&Option<Snapshot>) -> bool,
) -> bool {
    heads.wait_for(is_expected).await.is_ok()
}
