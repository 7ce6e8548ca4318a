//! Hands a submission to the table's preferred committer, and hedges with a direct commit.
//!
//! A direct commit keeps a node from being blocked by its committer. But on a slow store it only races
//! with the committer and slows it further, so the hedge waits until the store is fast compared with
//! the time that has passed. See journal/commit-forwarding.md.

use std::pin::pin;
use std::time::Duration;

use futures::future;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use vlake_cluster::{Address, Cluster, Delivery, Role, Service};
use vlake_core::{Deadline, Result, SnapshotId};

use crate::command::StoredCommand;
use crate::committer::{Outcome, Submission};
use crate::peers::{Peers, Update};
use crate::{Catalog, Table};

const COMMIT: Service<(String, Submission<StoredCommand>, Deadline), (Outcome, Update)> =
    Service::new("catalog.commit.v3");

/// The share of a call's remaining time that one wait for the committer may take.
const WAIT_DIVISOR: u32 = 3;

/// How long a call waits for its committer. Background work waits as long as a new call.
pub(crate) fn compute_committer_timeout(deadline: Deadline) -> Duration {
    deadline.get_remaining_time().min(Deadline::CALL_TIMEOUT) / WAIT_DIVISOR
}

/// The times that all attempts of one commit share.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    deadline: Deadline,
    started_at: Instant,
    /// The cached head at `started_at`.
    first_snapshot: SnapshotId,
    hedge_delay: Duration,
}

impl Schedule {
    pub fn start(deadline: Deadline, first_snapshot: SnapshotId) -> Self {
        let hedge_delay = compute_committer_timeout(deadline);
        Self { deadline, started_at: Instant::now(), first_snapshot, hedge_delay }
    }

    /// Returns after `hedge_delay`, once the time since the start exceeds three of this node's puts and
    /// a pause. A committer on the same store needs at most two puts and a pause. If the log has
    /// advanced meanwhile, the committer is probably working, and gets a second `hedge_delay`.
    async fn wait_until_hedge_is_due(&self, table: &Table, cluster: &Cluster) {
        let mut hedge_at = self.started_at + self.hedge_delay;
        sleep_until(hedge_at - self.hedge_delay / 3).await;
        loop {
            // The check itself takes the third put.
            let limit = table.get_options().fit_put_duration(self.started_at.elapsed());
            if cluster.is_store_faster_than(limit.max(Duration::from_millis(1))).await {
                break;
            }
        }
        sleep_until(hedge_at).await;
        if table.inner.head.get_id() > self.first_snapshot {
            hedge_at += self.hedge_delay;
            sleep_until(hedge_at).await;
        }
    }
}

pub(crate) fn register_service(cluster: &Cluster, catalog: &Catalog) {
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&COMMIT, move |(name, submission, deadline)| {
        let catalog = get_catalog();
        deadline.run_operation("forwarded commit", async move {
            let table = catalog?.open_log(&name).await?;
            let command = table.inner.log.load_command(submission.command.clone()).await?;
            let outcome = table.commit_locally(submission.replace_command(command)).await?;
            Ok((outcome, table.create_update(submission.checked_snapshot)))
        })
    });
}

impl Table {
    /// Returns the first outcome from any committer. The others may still commit `submission` too.
    pub(crate) async fn commit_through_any_node(
        &self,
        submission: Submission,
        schedule: Schedule,
    ) -> Result<Outcome> {
        let Some(peers) = &self.inner.peers else { return self.commit_locally(submission).await };
        let Some(committer) = peers.find_other_leader(Role::Ingest) else {
            return self.commit_locally(submission).await;
        };
        let no_committer = Notify::new();
        let forward = self.forward_commit(peers, committer, &submission, schedule, &no_committer);
        let commit_directly = async {
            let hedge = schedule.wait_until_hedge_is_due(self, &peers.cluster);
            future::select(pin!(no_committer.notified()), pin!(hedge)).await;
            metrics::counter!("vlake_catalog_forward_failures_total").increment(1);
            self.commit_locally(submission.clone()).await
        };
        tokio::select! {
            biased;
            outcome = forward => Ok(outcome),
            outcome = commit_directly => outcome,
        }
    }

    /// Forwards to `committer` and then to each of its successors, until one answers. Notifies
    /// `no_committer` whenever a call has failed and there is no successor.
    async fn forward_commit(
        &self,
        peers: &Peers,
        mut committer: Address,
        submission: &Submission,
        schedule: Schedule,
        no_committer: &Notify,
    ) -> Outcome {
        let stored = submission.replace_command(StoredCommand::from(&submission.command));
        let request = (self.get_name().to_owned(), stored, schedule.deadline);
        let (cluster, mut views) = (&peers.cluster, peers.cluster.watch_view());
        loop {
            let call = cluster.call_with_delivery(&committer, &COMMIT, &request, Delivery::Control);
            match cluster.run_while_reachable(&committer, call).await {
                Ok((outcome, update)) => {
                    // The outcome holds even if this node cannot read the log.
                    self.apply_update(update).await.ok();
                    return outcome;
                }
                Err(error) => tracing::debug!(%committer, %error, "forwarded commit failed"),
            }
            committer = loop {
                match peers.find_other_leader(Role::Ingest).filter(|it| *it != committer) {
                    Some(successor) => break successor,
                    None => no_committer.notify_one(),
                }
                views.changed().await.expect("the cluster holds the sender");
            };
        }
    }
}
