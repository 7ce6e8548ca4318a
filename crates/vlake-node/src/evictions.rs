//! Makes a purge wait for the caches of the nodes that its node cannot call: the standalone nodes and,
//! from one of those, the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{Catalog, Snapshot};
use vlake_cluster::{
    Address, Cluster, ClusterOptions, EvictionOwner, EvictionRecord, Role, list_live_nodes,
};
use vlake_core::{ErrorKind, Result, SnapshotId};
use vlake_query::QueryEngine;
use vlake_storage::Store;

#[derive(Clone)]
pub(crate) struct Evictions {
    pub store: Arc<dyn Store>,
    pub catalog: Catalog,
    pub cluster: Cluster,
    pub query_engine: QueryEngine,
    pub owner: EvictionOwner,
    pub options: ClusterOptions,
}

/// Attempts per `heartbeat_interval` at the evictions that are due when a node starts.
const INITIAL_ATTEMPT_COUNT: u32 = 20;

/// As in [`EvictionRecord::purges`].
type Purges = Mutex<BTreeMap<u128, SnapshotId>>;

impl Evictions {
    /// Asks for the eviction of the purge with `snapshot`. Returns the nodes that have not completed it.
    pub async fn list_waiting_nodes(
        &self,
        head: &Snapshot,
        snapshot: SnapshotId,
    ) -> Result<Vec<Address>> {
        let (store, timeout) = (&*self.store, self.options.heartbeat_timeout);
        let others = self.owner.list_waiting_nodes(store, timeout, head.get_uuid(), snapshot);
        let (members, others) =
            future::join(self.query_engine.evict_purged_rows(head), others).await;
        Ok([members, others?].concat())
    }

    /// Never returns. A table that is slow to open must not make the node look dead.
    pub async fn publish_records(self) {
        let (purges, update) = (Purges::default(), Notify::new());
        future::join(self.run_evictions(&purges, &update), self.write_records(&purges, &update))
            .await;
    }

    /// Notifies `update` after the first complete round or one interval, and then when `purges` change.
    async fn run_evictions(&self, purges: &Purges, update: &Notify) {
        let interval = self.options.heartbeat_interval;
        let (mut heads, mut notified_purges) = (BTreeMap::new(), None);
        let initial_deadline = Instant::now() + interval;
        loop {
            let result = if self.is_publisher() {
                self.evict_tables(&mut heads, purges).await
            } else {
                heads.clear();
                purges.lock().clear();
                Ok(false)
            };
            if let Err(error) = &result {
                tracing::debug!(%error, "cannot list the tables for evictions");
            }
            let is_initial = notified_purges.is_none() && Instant::now() < initial_deadline;
            if is_initial && !result.unwrap_or(false) {
                sleep(interval / INITIAL_ATTEMPT_COUNT).await;
                continue;
            }
            let current_purges = Some(purges.lock().clone());
            if notified_purges != current_purges {
                notified_purges = current_purges;
                update.notify_one();
            }
            sleep(interval).await;
        }
    }

    pub async fn delete_standalone_record(&self) {
        if self.owner != EvictionOwner::Cluster {
            // A record that stays behind expires.
            let deletion = self.owner.delete_record(&*self.store);
            timeout(self.options.heartbeat_interval, deletion).await.ok();
        }
    }

    /// One member speaks for the cluster: an index node if there is one.
    fn is_publisher(&self) -> bool {
        let view = self.cluster.get_view();
        let roles = [Role::Index, Role::Query, Role::Ingest];
        let leader = roles.into_iter().find_map(|role| view.select_leader(role, 0));
        self.owner != EvictionOwner::Cluster
            || leader.is_some_and(|it| it.address == *self.cluster.get_address())
    }

    /// The receivers in `heads` make the tables poll their logs. Returns whether all evictions are complete.
    async fn evict_tables(
        &self,
        heads: &mut BTreeMap<String, watch::Receiver<Option<Snapshot>>>,
        purges: &Purges,
    ) -> Result<bool> {
        let mut is_complete = true;
        for name in self.catalog.list_known_tables().await? {
            if heads.contains_key(&name) {
                continue;
            }
            match self.catalog.open_log(&name).await {
                Err(error) if error.kind() == ErrorKind::TableNotFound => {}
                // The record omits this table, so only its own purges wait.
                Err(error) => {
                    tracing::debug!(table = name, %error, "cannot open a table for evictions");
                    is_complete = false;
                }
                Ok(table) => drop(heads.insert(name, table.watch_head())),
            }
        }
        let mut table_uuids = Vec::new();
        for receiver in heads.values() {
            let Some(head) = receiver.borrow().clone() else { continue };
            let Some(purge) = head.get_collected_purge() else { continue };
            table_uuids.push(head.get_uuid());
            if purges.lock().get(&head.get_uuid()) >= Some(&purge.snapshot) {
                continue;
            }
            if self.query_engine.evict_purged_rows(&head).await.is_empty() {
                purges.lock().insert(head.get_uuid(), purge.snapshot);
            } else {
                is_complete = false;
            }
        }
        table_uuids.sort_unstable();
        purges.lock().retain(|uuid, _| table_uuids.binary_search(uuid).is_ok());
        Ok(is_complete)
    }

    /// Even the first record waits for `update`. Without the purges from before the node's start, it
    /// would reopen them, for `heartbeat_timeout` if the node is killed.
    async fn write_records(&self, purges: &Purges, update: &Notify) {
        let is_standalone = self.owner != EvictionOwner::Cluster;
        if is_standalone {
            // This deletes the records of killed nodes from a store that has no cluster.
            list_live_nodes(&*self.store, self.options.heartbeat_timeout).await.ok();
        }
        loop {
            timeout(self.options.heartbeat_interval, update.notified()).await.ok();
            let address = self.cluster.get_address().clone();
            let record = EvictionRecord { address, purges: purges.lock().clone() };
            if (is_standalone || !record.purges.is_empty() && self.is_publisher())
                && let Err(error) = self.owner.write_record(&*self.store, &record).await
            {
                tracing::debug!(%error, "cannot write the eviction record");
            }
        }
    }
}
