//! Tells a waiting write whether its table is being indexed.
//!
//! Indexing makes progress if the table's leader answers, reaches the store, and has no work whose
//! latest attempt failed. Work that hangs fails by the store's timeouts or by `stall_timeout`.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vlake_catalog::{Catalog, Snapshot};
use vlake_cluster::{Cluster, Service};
use vlake_core::{Error, Result};

use crate::context::{NodeContext, select_leader};
use crate::maintenance::Work;

const CHECK_PROGRESS: Service<Arc<str>, ()> = Service::new("indexer.check_progress.v1");
/// No write waits for the id index.
const AWAITED_WORK: [Work; 4] = [Work::Delta, Work::Merge, Work::Fold, Work::Rebuild];
/// Most waits end before their first check.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(200);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_millis(700);

pub fn register_service(node: &Arc<NodeContext>, catalog: Catalog) {
    let weak_node = Arc::downgrade(node);
    // A node may have run an earlier indexer.
    node.cluster.unregister(&CHECK_PROGRESS);
    node.cluster.register(&CHECK_PROGRESS, move |name: Arc<str>| {
        let (node, catalog) = (weak_node.upgrade(), catalog.clone());
        async move {
            let node = node.ok_or_else(|| Error::unavailable("the indexer has stopped"))?;
            let uuid = catalog.open_table(&name).await?.get_fresh_head().await?.get_uuid();
            let failing_work = node.failing_work.lock();
            match AWAITED_WORK
                .map(Work::get_name)
                .iter()
                .find(|work| failing_work.contains(&(uuid, work)))
            {
                Some(work) => Err(Error::unavailable(format!("the latest {work} failed"))),
                None => Ok(()),
            }
        }
    });
}

/// Returns once the indexing of the table of `seen` has made no progress for `timeout`.
pub async fn wait_for_stall(cluster: &Cluster, seen: &Snapshot, timeout: Duration) {
    let mut progressed_at = Instant::now();
    sleep(FIRST_CHECK_DELAY).await;
    loop {
        match check_progress(cluster, seen).await {
            Ok(()) => progressed_at = Instant::now(),
            Err(error) if progressed_at.elapsed() >= timeout => {
                let table = seen.get_table_name();
                return tracing::warn!(table, %error, "a write does not wait for stalled indexing");
            }
            Err(_) => {}
        }
        sleep(CHECK_INTERVAL).await;
    }
}

async fn check_progress(cluster: &Cluster, seen: &Snapshot) -> Result<()> {
    let leader = select_leader(cluster, seen.get_uuid(), 0);
    let leader = leader.ok_or_else(|| Error::unavailable("no index node is reachable"))?;
    cluster.call(&leader, &CHECK_PROGRESS, &seen.get_table_name().into(), CHECK_TIMEOUT).await
}
