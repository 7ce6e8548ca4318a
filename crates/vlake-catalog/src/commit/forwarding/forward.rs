//! Runs the actions of a [`Router`]: calls to committers, the local commit and the hedge timer.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, select_all};
use tokio::time::{Instant, sleep_until};
use vlake_cluster::{Address, Cluster, Delivery, Service};
use vlake_core::{Deadline, Error, Result, SnapshotId};

use crate::TableWriter;
use crate::commit::committer::{Outcome, Submission};
use crate::commit::forwarding::router::{Action, Event, Router};
use crate::reader::peers::{Peers, Update, compute_committer_timeout};
use crate::state::command::StoredCommand;

/// Also takes the entry of the latest claim that the sender knows. There is no outcome if another node has
/// a later claim, which the update then holds.
pub(crate) const COMMIT: Service<CommitRequest, (Option<Outcome>, Update)> =
    Service::new("catalog.commit.v5");
type CommitRequest = (String, Submission<StoredCommand>, Deadline, SnapshotId);

/// A committer on the same store needs at most two puts. A hedge before this many would only race with it.
const ANSWER_PUT_COUNT: u32 = 3;

/// The check of the store is not cancelled sooner, because it would start again on a distant store.
const MIN_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

/// A submission is sent to one committer this often while it gets no final outcome.
const MAX_SEND_COUNT: usize = 2;

/// The times that all attempts of one commit share.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    deadline: Deadline,
    started_at: Instant,
    hedge_delay: Duration,
}

impl Schedule {
    pub fn start(deadline: Deadline) -> Self {
        let hedge_delay = compute_committer_timeout(deadline);
        Self { deadline, started_at: Instant::now(), hedge_delay }
    }

    /// Returns after `hedge_delay`, once the time since the start exceeds [`ANSWER_PUT_COUNT`] puts of
    /// this node.
    async fn wait_until_hedge_is_due(self, cluster: &Cluster) {
        let hedge_at = self.started_at + self.hedge_delay;
        sleep_until(hedge_at - self.hedge_delay / 3).await;
        let put_duration = loop {
            // The check itself takes one of those puts.
            let limit = (self.started_at.elapsed() / (ANSWER_PUT_COUNT - 1)).max(MIN_CHECK_TIMEOUT);
            if let Some(duration) = cluster.measure_put_duration(limit).await {
                break duration;
            }
        };
        sleep_until(hedge_at.max(self.started_at + put_duration * ANSWER_PUT_COUNT)).await;
    }
}

/// Polls `futures` in their order. `FuturesUnordered` polls in the order of the wake-ups, which a `watch`
/// channel draws at random, so a seed would not reproduce a simulation.
async fn remove_first_completed<F: Future + Unpin>(futures: &mut Vec<F>) -> F::Output {
    let (output, index, _) = select_all(futures.iter_mut()).await;
    futures.remove(index);
    output
}

impl TableWriter {
    /// Handles [`COMMIT`].
    pub(crate) async fn commit_for_peer(
        &self,
        submission: Submission<StoredCommand>,
        deadline: Deadline,
        claim_entry: SnapshotId,
    ) -> Result<(Option<Outcome>, Update)> {
        let peers = self.inner.peers.as_ref().expect("the catalog has a cluster");
        let command = self.inner.log.load_command(submission.command.clone()).await?;
        let commit = self.commit_locally(submission.replace_command(command), deadline, false);
        let outcome = tokio::select! {
            biased;
            () = peers.wait_for_claim_of_peer(claim_entry) => None,
            outcome = commit => Some(outcome?),
        };
        Ok((outcome, self.create_update(submission.checked_snapshot)))
    }

    /// Returns the first outcome from any committer. The others may still commit `submission` too,
    /// in the entries that its waiter confirms.
    pub(crate) async fn commit_through_any_node(
        &self,
        submission: &Submission,
        schedule: &mut Schedule,
    ) -> Result<Outcome> {
        let deadline = schedule.deadline;
        let commit_locally = |is_hedge| self.commit_locally(submission.clone(), deadline, is_hedge);
        let Some(peers) = &self.inner.peers else { return commit_locally(false).await };
        let forward = async |peer: Address| {
            (self.send_submission(peers, &peer, submission, deadline).await, peer)
        };
        let (mut views, mut claims) = (peers.cluster.watch_view(), peers.claim.subscribe());
        let (mut router, mut calls, mut event) = (Router::default(), Vec::new(), None);
        let mut local_commit = pin!(Fuse::terminated());
        let mut hedge_timer = pin!(schedule.wait_until_hedge_is_due(&peers.cluster).fuse());
        loop {
            // The selection comes first, because a call also fails when its peer loses the role.
            let mut actions =
                router.handle_event(Event::CommitterSelected(peers.select_committer()));
            if !actions.contains(&Action::RestartHedgeTimer) {
                actions.extend(event.map(|event| router.handle_event(event)).unwrap_or_default());
            }
            for action in actions {
                let (table, change) = (self.get_name(), submission.command.change.get_name());
                let remaining_time = deadline.get_remaining_time().min(Deadline::CALL_TIMEOUT);
                tracing::debug!(table, change, ?remaining_time, ?action, "routing a commit");
                match action {
                    Action::Forward(peer) => calls.push(Box::pin(forward(peer))),
                    Action::CommitLocally { is_hedge } => {
                        metrics::counter!("vlake_catalog_forward_failures_total")
                            .increment(is_hedge.into());
                        local_commit.set(commit_locally(is_hedge).fuse());
                        hedge_timer.set(Fuse::terminated());
                    }
                    Action::RestartHedgeTimer => {
                        *schedule = Schedule::start(deadline);
                        local_commit.set(Fuse::terminated());
                        hedge_timer.set(schedule.wait_until_hedge_is_due(&peers.cluster).fuse());
                    }
                }
            }
            event = tokio::select! {
                biased;
                _ = claims.changed() => None,
                (result, peer) = remove_first_completed(&mut calls), if !calls.is_empty() => match result {
                    Ok(outcome) => return Ok(outcome),
                    Err(error) => {
                        tracing::debug!(%peer, %error, "forwarded commit failed");
                        Some(Event::CallFailed(peer))
                    }
                },
                outcome = &mut local_commit, if !local_commit.is_terminated() => return outcome,
                () = &mut hedge_timer, if !hedge_timer.is_terminated() => {
                    Some(Event::HedgeTimerExpired)
                }
                _ = views.changed() => None,
            };
        }
    }

    async fn send_submission(
        &self,
        peers: &Peers,
        committer: &Address,
        submission: &Submission,
        deadline: Deadline,
    ) -> Result<Outcome> {
        let cluster = &peers.cluster;
        for _ in 0..MAX_SEND_COUNT {
            let stored = submission.replace_command(StoredCommand::from(&submission.command));
            let claim_entry = peers.claim.borrow().get_entry();
            let request = (self.get_name().to_owned(), stored, deadline, claim_entry);
            let call = cluster.call_with_delivery(committer, &COMMIT, &request, Delivery::Control);
            let (outcome, update) = cluster.run_while_reachable(committer, call).await?;
            // The outcome holds even if this node cannot read the log.
            self.apply_update(update).await.ok();
            match outcome {
                None | Some(Outcome::Unconfirmed) => {}
                Some(outcome) => return Ok(outcome),
            }
            if peers.select_committer().peer.as_ref() != Some(committer) {
                break;
            }
        }
        Err(Error::unavailable(format!("{committer} did not commit the forwarded submission")))
    }
}
