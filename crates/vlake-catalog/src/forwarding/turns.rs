//! Lets a commit that is not forwarded win an entry beside a busy committer. It affects only latency.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use vlake_cluster::{Cluster, Role, Service};
use vlake_core::{Deadline, Error, SnapshotId};

use crate::forwarding::forward::compute_committer_timeout;
use crate::forwarding::peers::Update;
use crate::{Catalog, Table};

/// Takes the caller's cached head. The committer answers once it has stopped, and resumes after the
/// next entry.
const YIELD: Service<(String, SnapshotId), Update> = Service::new("catalog.yield.v1");

pub(crate) fn register_service(cluster: &Cluster, catalog: &Catalog) {
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&YIELD, move |(name, known)| {
        let catalog = get_catalog();
        async move {
            let (table, (sender, update)) = (catalog?.open_log(&name).await?, oneshot::channel());
            table.get_environment().spawn(table.clone().yield_entry(known, sender));
            update.await.map_err(|_| Error::unavailable("the committer is busy"))
        }
    });
}

impl Table {
    /// Asks the table's committer to leave the next entry to this node.
    pub(crate) async fn request_turn(&self) {
        let Some(peers) = &self.inner.peers else { return };
        let Some(committer) = peers.find_other_leader(Role::Ingest) else { return };
        let request = (self.get_name().to_owned(), self.inner.head.get_id());
        let call_timeout = compute_committer_timeout(Deadline::NONE);
        if let Ok(update) = peers.cluster.call(&committer, &YIELD, &request, call_timeout).await {
            self.apply_update(update).await.ok();
        }
    }

    /// Reads the log at `interval` until another writer has created the next entry.
    pub(crate) async fn wait_for_competitor(&self, interval: Duration) {
        let (log, head) = (&self.inner.log, &self.inner.head);
        let id = head.get_id() + 1;
        while head.get_id() < id {
            match log.read_if_present(id).await {
                Ok(Some(entry)) if log.sync(id).await.is_ok() => {
                    return head.advance(entry).await.unwrap_or_default();
                }
                _ => sleep(interval).await,
            }
        }
    }

    async fn yield_entry(self, known: SnapshotId, reply: oneshot::Sender<Update>) {
        let call_timeout = compute_committer_timeout(Deadline::NONE);
        let Ok(streak) = timeout(call_timeout, self.inner.committer.streak.lock()).await else {
            return;
        };
        let (head, gap) = (&self.inner.head, streak.compute_pause(self.get_options(), Some(1)));
        let next_id = head.get_id() + 1;
        if reply.send(self.create_update(known)).is_ok() {
            timeout(gap, head.wait_for_id(next_id)).await.ok();
        }
    }
}
