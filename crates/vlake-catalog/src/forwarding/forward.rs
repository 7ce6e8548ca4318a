//! Hands a submission to the table's preferred committer, and hedges with a direct commit.
//!
//! A direct commit keeps a node from being blocked by its committer. But on a slow store it only races
//! with the committer and slows it further, so the hedge waits until the store is fast compared with
//! the time that has passed. Senders that hedge together would need an entry each, so the losers forward
//! to the winner. See journal/commit-forwarding.md.

use std::pin::pin;
use std::time::Duration;

use futures::future;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};
use vlake_cluster::{Address, Cluster, Delivery, Role, Service};
use vlake_core::{Deadline, Error, Result, SnapshotId};

use crate::commit::committer::{Outcome, Submission};
use crate::forwarding::peers::{Peers, Update};
use crate::forwarding::turns;
use crate::state::command::StoredCommand;
use crate::{Catalog, Table};

const COMMIT: Service<(String, Submission<StoredCommand>, Deadline), (Outcome, Update)> =
    Service::new("catalog.commit.v4");

/// The share of a call's remaining time that one wait for the committer may take.
const WAIT_DIVISOR: u32 = 3;

/// The check of the store is not cancelled sooner, because it would start again on a distant store.
const MIN_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

/// A submission is sent to one committer this often while its confirmation is late.
const MAX_SEND_COUNT: usize = 2;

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
    /// a pause. A committer on the same store needs at most two puts and a pause. Each entry that
    /// `committer` writes meanwhile restarts `hedge_delay`, up to twice that delay in total.
    async fn wait_until_hedge_is_due(&self, table: &Table, peers: &Peers, committer: &Address) {
        let (options, hedge_at) = (table.get_options(), self.started_at + self.hedge_delay);
        sleep_until(hedge_at - self.hedge_delay / 3).await;
        let put_duration = loop {
            // The check itself takes the third put.
            let limit = options.fit_put_duration(self.started_at.elapsed()).max(MIN_CHECK_TIMEOUT);
            if let Some(duration) = peers.cluster.measure_put_duration(limit).await {
                break duration;
            }
        };
        sleep_until(hedge_at.max(self.started_at + options.compute_answer_time(put_duration)))
            .await;
        let is_committer = |writer| peers.find_writer(writer).as_ref() == Some(committer);
        while let Some(time) = table.inner.head.find_install_time(self.first_snapshot, is_committer)
            && let due_at = time.min(hedge_at) + self.hedge_delay
            && Instant::now() < due_at
        {
            sleep_until(due_at).await;
        }
    }
}

pub(crate) fn register_service(cluster: &Cluster, catalog: &Catalog) {
    turns::register_service(cluster, catalog);
    let get_catalog = catalog.create_weak_accessor();
    cluster.register(&COMMIT, move |(name, submission, deadline)| {
        let catalog = get_catalog();
        deadline.run_operation("forwarded commit", async move {
            let table = catalog?.open_log(&name).await?;
            let command = table.inner.log.load_command(submission.command.clone()).await?;
            let outcome =
                table.commit_locally(submission.replace_command(command), deadline).await?;
            Ok((outcome, table.create_update(submission.checked_snapshot)))
        })
    });
}

impl Table {
    /// Returns the first outcome from any committer. The others may still commit `submission` too,
    /// in the entries that its waiter confirms.
    pub(crate) async fn commit_through_any_node(
        &self,
        submission: &Submission,
        schedule: Schedule,
    ) -> Result<Outcome> {
        let peers = self.inner.peers.as_ref();
        let Some((peers, committer)) =
            peers.zip(peers.and_then(|it| it.find_other_leader(Role::Ingest)))
        else {
            return self.commit_locally(submission.clone(), schedule.deadline).await;
        };
        let no_committer = Notify::new();
        let forward =
            self.forward_commit(peers, committer.clone(), submission, schedule, &no_committer);
        let commit_directly = async {
            let hedge = schedule.wait_until_hedge_is_due(self, peers, &committer);
            future::select(pin!(no_committer.notified()), pin!(hedge)).await;
            metrics::counter!("vlake_catalog_forward_failures_total").increment(1);
            self.commit_without(peers, committer.clone(), submission, schedule).await
        };
        tokio::select! {
            biased;
            outcome = forward => Ok(outcome),
            outcome = commit_directly => outcome,
        }
    }

    /// Commits directly, except while a peer other than `committer` has written the newest entry. Such
    /// a peer reaches the store, and gets the submission once.
    async fn commit_without(
        &self,
        peers: &Peers,
        committer: Address,
        submission: &Submission,
        schedule: Schedule,
    ) -> Result<Outcome> {
        let mut excluded = vec![committer];
        loop {
            let winner = tokio::select! {
                biased;
                winner = self.wait_for_winner(peers, schedule.first_snapshot, &excluded) => winner,
                outcome = self.commit_locally(submission.clone(), schedule.deadline) => return outcome,
            };
            let call = self.send_submission(&peers.cluster, &winner, submission, schedule);
            // Leaves time for a direct commit, also after a second `hedge_delay`.
            let call_timeout = schedule.hedge_delay.min(schedule.deadline.get_remaining_time() / 2);
            if let Ok(Ok(outcome)) = timeout(call_timeout, call).await {
                return Ok(outcome);
            }
            excluded.push(winner);
        }
    }

    /// Returns a peer that answers calls and has written the newest entry, which follows entry `after`.
    async fn wait_for_winner(
        &self,
        peers: &Peers,
        after: SnapshotId,
        excluded: &[Address],
    ) -> Address {
        let head = &self.inner.head;
        loop {
            let (id, entries) = head.list_entries(after.max(head.get_id().saturating_sub(1)));
            if let Some(winner) = entries.last().and_then(|entry| peers.find_writer(entry.writer))
                && !excluded.contains(&winner)
                && self.is_peer_responsive(&winner).await
            {
                return winner;
            }
            head.wait_for_id(id + 1).await;
        }
    }

    async fn send_submission(
        &self,
        cluster: &Cluster,
        committer: &str,
        submission: &Submission,
        schedule: Schedule,
    ) -> Result<Outcome> {
        let stored = submission.replace_command(StoredCommand::from(&submission.command));
        let request = (self.get_name().to_owned(), stored, schedule.deadline);
        for _ in 0..MAX_SEND_COUNT {
            let call = cluster.call_with_delivery(committer, &COMMIT, &request, Delivery::Control);
            let (outcome, update) = cluster.run_while_reachable(committer, call).await?;
            // The outcome holds even if this node cannot read the log.
            self.apply_update(update).await.ok();
            if !matches!(outcome, Outcome::Unconfirmed) {
                return Ok(outcome);
            }
        }
        Err(Error::unavailable(format!("{committer} got no confirmation from this node")))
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
        let mut views = peers.cluster.watch_view();
        loop {
            match self.send_submission(&peers.cluster, &committer, submission, schedule).await {
                Ok(outcome) => return outcome,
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
