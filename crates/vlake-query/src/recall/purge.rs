//! Once the snapshots before a purge have expired, each node evicts what it holds of them, with the
//! queries that it has sampled: a client may have searched with the vector of a purged row.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future;
use tokio::time::sleep;
use vlake_catalog::Snapshot;
use vlake_cluster::{Address, Service};
use vlake_core::Result;

use super::RecallMonitor;
use crate::cache::TableState;
use crate::cache::hints::Origin;
use crate::fan_out::Peers;

/// Returns whether the eviction is complete.
const EVICT: Service<Origin, bool> = Service::new("query.evict_purged_rows.v1");
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the nodes that have not completed the eviction for the purge of `head`.
pub(crate) async fn request_eviction(peers: &Peers, head: &Snapshot) -> Vec<Address> {
    let (origin, view) = (&Origin::new(head), peers.cluster.get_view());
    let call_node = |address: Address| async move {
        let reply = peers.call_while_reachable(&address, &EVICT, origin, EVICTION_TIMEOUT).await;
        (!reply.unwrap_or(false)).then_some(address)
    };
    let calls = Vec::from_iter(view.members.iter().map(|member| call_node(member.address.clone())));
    future::join_all(calls).await.into_iter().flatten().collect()
}

/// On nodes of all roles, because any of them may coordinate a search.
pub(super) fn register_service(monitor: &Arc<RecallMonitor>) {
    let weak_monitor = Arc::downgrade(monitor);
    monitor.searcher.peers.cluster.register(&EVICT, move |origin: Origin| {
        let monitor = weak_monitor.upgrade();
        async move {
            let Some(monitor) = monitor else { return Result::Ok(true) };
            let (table, view) = origin.load_head(&monitor.searcher.cache).await?;
            Ok(monitor.evict_purged_rows(&table, &view.snapshot).await)
        }
    });
}

impl RecallMonitor {
    /// For the purges that no client waits for.
    pub(super) async fn run_evictions(self: Arc<Self>) {
        loop {
            sleep(self.searcher.resources.options.table_discovery_interval).await;
            for table in self.searcher.cache.list_open_tables() {
                if let Ok(head) = table.handle.get_cached_head() {
                    self.evict_purged_rows(&table, &head).await;
                }
            }
        }
    }

    async fn evict_purged_rows(&self, table: &TableState, head: &Snapshot) -> bool {
        let Some(purge) = head.get_collected_purge() else { return false };
        if table.evicted_purge.load(Ordering::Relaxed) >= purge.snapshot {
            return true;
        }
        self.samples.lock().remove_table(head);
        let is_complete = self.searcher.cache.evict_purged_objects(table, head).await;
        if is_complete {
            table.evicted_purge.fetch_max(purge.snapshot, Ordering::Relaxed);
        }
        is_complete
    }
}
