//! Admission by the committer: a node asks it before it uploads a write's files.
//!
//! No node alone can tell how much the others upload, and together they can fill the store's queues
//! until commits time out. A permit affects only latency: a write proceeds without one whenever the
//! committer does not answer.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use vlake_cluster::{Address, Service};
use vlake_core::{Deadline, Error, Resource, Result};

use crate::TableWriter;
use crate::commit::write_window::PermitId;
use crate::reader::peers::compute_committer_timeout;

/// Takes the size of the write and the longest wait.
pub(crate) const ADMIT: Service<(String, PermitId, u64, Duration), Admission> =
    Service::new("catalog.admit.v1");
/// Takes whether the writer's link to the store is full.
pub(crate) const RELEASE: Service<(String, PermitId, bool), ()> =
    Service::new("catalog.release.v1");

/// The part of a write's timeout that admission leaves for its uploads and its commit.
const TRANSFER_TIME: Duration = Duration::from_millis(1900);
/// For the committer's answer to arrive.
const REPLY_TIME: Duration = Duration::from_millis(240);

#[derive(Serialize, Deserialize)]
pub(crate) enum Admission {
    Granted,
    /// The window stayed full. That may be the fault of a paused writer, so the write is refused only
    /// if the committer or the writer itself finds the store congested.
    TimedOut {
        is_congested: bool,
    },
}

/// Dropping it tells the committer that the write's uploads have ended.
pub struct WritePermit {
    table: TableWriter,
    id: PermitId,
    /// `None` for this node.
    committer: Option<Address>,
}

impl TableWriter {
    /// Waits until the cluster may upload `size_bytes` more, while the rest of the write still has two
    /// thirds of a call's timeout before `deadline`. So earlier waits shorten this one. Fails only with
    /// `Overloaded`.
    pub async fn admit_write(&self, size_bytes: u64, deadline: Deadline) -> Result<WritePermit> {
        let (id, peers) = (self.get_environment().generate_u64(), self.inner.peers.as_ref());
        let committer = peers.and_then(|peers| peers.select_committer().peer);
        let permit = WritePermit { table: self.clone(), id, committer };
        let spare_time = deadline.get_remaining_time().saturating_sub(TRANSFER_TIME);
        let call_timeout = spare_time.clamp(REPLY_TIME, compute_committer_timeout(Deadline::NONE));
        let max_wait = call_timeout - REPLY_TIME;
        let result = match peers.zip(permit.committer.as_ref()) {
            None => Ok(self.grant_permit(id, size_bytes, max_wait).await),
            Some((peers, committer)) => {
                let request = (self.get_name().to_owned(), id, size_bytes, max_wait);
                let call = peers.cluster.call(committer, &ADMIT, &request, call_timeout);
                peers.cluster.run_while_reachable(committer, call).await
            }
        };
        if let Ok(Admission::TimedOut { is_congested }) = result
            && (is_congested || self.inner.log.objects.store.is_link_full())
        {
            let message = format!(
                "a write of {size_bytes} bytes waited {max_wait:.1?} for the cluster's earlier writes \
                 to reach the store"
            );
            return Err(Error::overloaded(Resource::Committer, message));
        }
        Ok(permit)
    }

    /// Starts the first requests of the next put, so that they run beside the upload of a write.
    fn prepare_commit(&self) {
        let (head, has_peers) = (self.inner.head.clone(), self.inner.peers.is_some());
        if self.committer.put_lock.try_lock().is_ok() {
            self.inner.log.prepare_put(head.get_id() + 1);
        }
        self.get_environment().spawn(async move { drop(head.check_for_gap(has_peers).await) });
    }

    /// Handles [`ADMIT`].
    pub(crate) async fn grant_permit(
        &self,
        id: PermitId,
        size_bytes: u64,
        max_wait: Duration,
    ) -> Admission {
        self.prepare_commit();
        let window = &self.committer.window;
        let admission = window.lock().request_permit(id, size_bytes);
        // At the start of a burst no upload has ended, so no log put has measured the store yet.
        let measure_store = async {
            sleep(max_wait / 3).await;
            while let Some(peers) =
                self.inner.peers.as_ref().filter(|_| !window.lock().is_congested())
            {
                let limit = window.lock().get_put_duration_limit();
                if peers.cluster.is_store_faster_than(limit).await {
                    sleep(limit).await;
                } else if !window.lock().is_congested() {
                    window.lock().record_congestion();
                }
            }
            future::pending::<()>().await;
        };
        timeout(max_wait, future::select(admission, pin!(measure_store))).await.ok();
        let mut window = window.lock();
        if window.is_admitted(id) {
            // The permit of a writer that has died expires.
            let committer = Arc::downgrade(&self.committer);
            self.get_environment().spawn(async move {
                sleep(Deadline::CALL_TIMEOUT).await;
                if let Some(committer) = committer.upgrade() {
                    committer.window.lock().release_permit(id, false);
                }
            });
            return Admission::Granted;
        }
        window.release_permit(id, false);
        Admission::TimedOut { is_congested: window.is_congested() }
    }
}

impl Drop for WritePermit {
    fn drop(&mut self) {
        let is_link_full = self.table.inner.log.objects.store.is_link_full();
        let Some((peers, committer)) = self.table.inner.peers.as_ref().zip(self.committer.take())
        else {
            return self.table.committer.window.lock().release_permit(self.id, is_link_full);
        };
        let (cluster, request) =
            (peers.cluster.clone(), (self.table.get_name().into(), self.id, is_link_full));
        self.table.get_environment().spawn(async move {
            cluster.call(&committer, &RELEASE, &request, Deadline::CALL_TIMEOUT).await.ok();
        });
    }
}
