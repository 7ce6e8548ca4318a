//! Group commit: the submissions that arrive during one put go into the next log entry.
//!
//! A put that does not report success has an unknown outcome. The committer then reads the log and
//! plans the batch again: if its entry was stored, every command finds its own key in the state.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{
    Deadline, Error, ErrorKind, FileId, Result, SnapshotId, WaitingCalls, catch_panic,
};

use crate::commit::Attempt;
use crate::commit::dropped_keys::DroppedKeys;
use crate::commit::flush::{Flush, LostObjects, join_flushes};
use crate::commit::helping::contention::{Contender, Intent, Observations};
use crate::commit::helping::inbox::PostedBatch;
use crate::commit::helping::round::compute_gather_timeout;
use crate::commit::open_writes::OpenWrites;
use crate::commit::plan::{Plan, PlanInput, create_commands_entry, plan_batch};
use crate::commit::waiters::{CONFIRM_TIMEOUT, WaiterId, Waiters};
use crate::commit::write_window::{MAX_QUEUE_DELAY, WriteWindow};
use crate::log::head::Head;
use crate::log::{Entry, is_large_batch};
use crate::state::State;
use crate::state::checkpoint::Checkpoint;
use crate::state::command::{Change, Command};
use crate::{Receipt, Snapshot, TableWriter};

const MAX_BATCH_SIZE: usize = 256;

/// A batch fails with `Unavailable` after this many attempts in a row that made no progress.
const MAX_FAILURE_COUNT: u32 = 6;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(5);

const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A put that is unanswered for this many usual puts is sent again.
const HEDGE_PUT_COUNT: u32 = 3;

/// How often a put on MinIO checks whether a queued submission needs the upload of the next entry.
const PREPARATION_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Submission<C = Command> {
    pub table_uuid: u128,
    pub waiter: WaiterId,
    /// The head when the command was first submitted. Its key cannot be in an older entry, unless
    /// it is a client's.
    pub first_snapshot: SnapshotId,
    /// The submitter has searched this snapshot for the command's key and registered paths.
    pub checked_snapshot: SnapshotId,
    /// Whether it is the write of a [`crate::WriteCall`], which no abandoned write may follow.
    pub is_client_write: bool,
    pub command: C,
}

impl<C> Submission<C> {
    pub fn replace_command<D>(&self, command: D) -> Submission<D> {
        let Self { table_uuid, first_snapshot, checked_snapshot, is_client_write, .. } = *self;
        let waiter = self.waiter.clone();
        Submission {
            table_uuid,
            waiter,
            first_snapshot,
            checked_snapshot,
            is_client_write,
            command,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// By this submission or by an earlier one with the same key.
    Committed(Receipt),
    Rejected(Error),
    /// Keys newer than `checked_snapshot` have moved into the key index. Search it and submit again.
    Stale,
    /// The submitter did not confirm in time that it still waits, or the role has moved. Submit again.
    Unconfirmed,
    /// The pending writes that begin at these files have no open call. Release them and submit again.
    Blocked(BTreeSet<FileId>),
}

type Reply = oneshot::Sender<Result<Outcome>>;

struct QueuedSubmission {
    submission: Submission,
    deadline: Deadline,
    /// Whether the committer of the table has been late for it.
    is_hedge: bool,
    /// The entry of the latest claim of the committer's role, at its arrival.
    claim_entry: SnapshotId,
    /// The number of submissions that this node had queued before it.
    arrival_number: u64,
    flush: Option<Flush>,
    reply: Reply,
}

#[derive(Default)]
struct Queue {
    /// In the order of their arrival.
    waiting: Vec<QueuedSubmission>,
    arrival_count: u64,
    is_task_running: bool,
}

pub(crate) struct Committer {
    queue: Mutex<Queue>,
    /// Held while the node plans and puts an entry.
    pub put_lock: tokio::sync::Mutex<()>,
    pub observations: Observations,
    is_checkpoint_running: AtomicBool,
    pub window: Mutex<WriteWindow>,
    pub waiters: Waiters,
    pub open_writes: OpenWrites,
    /// The last entry whose key pointer this node has written, and when that put ended.
    pub last_pointer: tokio::sync::Mutex<(SnapshotId, Instant)>,
    pub dropped_keys: tokio::sync::Mutex<DroppedKeys>,
    /// The activation or the upgrade that is running.
    pub activation_attempt: Mutex<Option<Attempt>>,
    pub activation_calls: WaitingCalls,
}

impl Committer {
    pub fn new() -> Self {
        Self {
            queue: Mutex::default(),
            put_lock: Default::default(),
            observations: Observations::default(),
            is_checkpoint_running: false.into(),
            window: Mutex::new(WriteWindow::new()),
            waiters: Waiters::default(),
            open_writes: OpenWrites::default(),
            last_pointer: (0, Instant::now()).into(),
            dropped_keys: Default::default(),
            activation_attempt: Mutex::default(),
            activation_calls: WaitingCalls::default(),
        }
    }

    pub fn get_arrival_count(&self) -> u64 {
        self.queue.lock().arrival_count
    }

    /// Removes a submission from the queue, unless a batch has taken it.
    fn withdraw_submission(&self, arrival_number: u64) -> Option<QueuedSubmission> {
        self.queue.lock().waiting.extract_if(.., |it| it.arrival_number == arrival_number).next()
    }

    /// Fills `batch` from the queue, and removes the submissions whose calls have ended.
    fn refill_batch(&self, batch: &mut Vec<QueuedSubmission>) {
        let waiting = &mut self.queue.lock().waiting;
        let count = waiting.len().min(MAX_BATCH_SIZE - batch.len());
        batch.extend(waiting.drain(..count));
        batch.retain(|it| !it.reply.is_closed());
    }

    /// Until the earliest deadline of the submissions in `batch` and in the queue.
    fn find_remaining_time(&self, batch: &[QueuedSubmission]) -> Duration {
        let queue = self.queue.lock();
        let submissions = batch.iter().chain(&queue.waiting).filter(|it| !it.reply.is_closed());
        submissions.map(|it| it.deadline.get_remaining_time()).min().unwrap_or(Duration::MAX)
    }

    /// The number of the first submissions of `batch` that were queued before entry `id` was created.
    fn count_queued_before(&self, batch: &[QueuedSubmission], id: SnapshotId) -> usize {
        let arrival_count = self.observations.count_arrivals_before(id);
        batch.partition_point(|it| it.arrival_number < arrival_count)
    }
}

/// Whether `outcome` depends on the planned entry, which follows entry `head_id`.
fn is_in_planned_entry(outcome: &Outcome, head_id: SnapshotId) -> bool {
    matches!(outcome, Outcome::Committed(receipt) if receipt.snapshot > head_id)
}

/// Counts the attempts of one commit that made no progress.
#[derive(Default)]
pub(crate) struct Backoff {
    failure_count: u32,
}

impl Backoff {
    /// Waits before the next attempt, or returns `error` if there must be none.
    pub async fn record_failure(&mut self, error: Error) -> Result<()> {
        self.failure_count += 1;
        if self.failure_count >= MAX_FAILURE_COUNT || error.kind() != ErrorKind::Unavailable {
            return Err(error);
        }
        sleep(FIRST_RETRY_DELAY * 2u32.pow(self.failure_count - 1)).await;
        Ok(())
    }
}

impl TableWriter {
    /// Commits through this node's queue. After an error the outcome is unknown.
    pub(crate) async fn commit_locally(
        &self,
        submission: Submission,
        deadline: Deadline,
        is_hedge: bool,
    ) -> Result<Outcome> {
        let (reply, outcome) = oneshot::channel();
        let claim_entry = self.inner.peers.as_ref().map_or(0, |it| it.claim.borrow().get_entry());
        let flush = self.inner.log.create_flush(&submission.command);
        let arrival_number = self.enqueue_submission(QueuedSubmission {
            submission,
            deadline,
            is_hedge,
            claim_entry,
            arrival_number: 0,
            flush: flush.clone(),
            reply,
        });
        let run_flush = async {
            let Some(flush) = flush else { return future::pending().await };
            // A flush takes a third of a put. A late one would delay a whole batch, so it waits outside the queue.
            let late_delay = self.committer.observations.get_mean_put_duration() / 2;
            let is_late = timeout(late_delay, flush.clone()).await.is_err();
            let withdrawn = is_late.then(|| self.committer.withdraw_submission(arrival_number));
            flush.await?;
            if let Some(queued) = withdrawn.flatten() {
                self.enqueue_submission(queued);
            }
            future::pending().await
        };
        tokio::select! {
            biased;
            outcome = outcome => {
                outcome.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down")))
            }
            failure = run_flush => failure,
        }
    }

    /// Returns the arrival number that it has assigned.
    fn enqueue_submission(&self, queued: QueuedSubmission) -> u64 {
        let (arrival_number, was_running) = {
            let mut queue = self.committer.queue.lock();
            let arrival_number = queue.arrival_count;
            queue.arrival_count += 1;
            queue.waiting.push(QueuedSubmission { arrival_number, ..queued });
            (arrival_number, std::mem::replace(&mut queue.is_task_running, true))
        };
        if !was_running {
            self.get_environment().spawn(self.clone().run_committer());
        }
        arrival_number
    }

    async fn run_committer(self) {
        let mut contender = Contender::default();
        loop {
            let _put_guard = self.committer.put_lock.lock().await;
            {
                let mut queue = self.committer.queue.lock();
                queue.waiting.retain(|it| !it.reply.is_closed());
                queue.is_task_running = !queue.waiting.is_empty();
                if !queue.is_task_running {
                    return;
                }
            }
            let mut batch = Vec::new();
            // The same table would end the next process too. As after any error, the entry may exist.
            let result = catch_panic(self.commit_batch(&mut contender, &mut batch)).await;
            let result = result.unwrap_or_else(|panic| {
                contender = Contender::default();
                Err(Error::unavailable("the committer has failed").with_source(panic))
            });
            let outcomes: Vec<_> = match result {
                Ok(outcomes) => outcomes.into_iter().map(Ok).collect(),
                Err(error) => batch.iter().map(|_| Err(error.clone())).collect(),
            };
            let postponed = batch.split_off(outcomes.len());
            self.committer.queue.lock().waiting.splice(..0, postponed);
            for (queued, outcome) in batch.into_iter().zip(outcomes) {
                queued.reply.send(outcome).ok();
            }
        }
    }

    /// Takes submissions from the queue, and returns [`Plan::outcomes`] for those that it leaves in `batch`.
    async fn commit_batch(
        &self,
        contender: &mut Contender,
        batch: &mut Vec<QueuedSubmission>,
    ) -> Result<Vec<Outcome>> {
        let (committer, mut backoff) = (&self.committer, Backoff::default());
        // Whether the cached head was probed after the last submission joined the batch.
        let mut is_fresh = false;
        // A silent peer costs the batch one timeout, not one in each plan.
        let mut abandoned_writes = BTreeSet::new();
        let mut lost_objects = LostObjects::default();
        loop {
            match is_fresh {
                true => batch.retain(|it| !it.reply.is_closed()),
                false => committer.refill_batch(batch),
            }
            let (head, mut flushes) = (self.inner.head.get(), Vec::new());
            let mut plan = self
                .plan_confirmed_batch(&head, &[], batch, &mut abandoned_writes, &lost_objects)
                .await;
            if let Some(snapshot) = head.snapshot.as_ref().filter(|_| plan.entry.is_some())
                && self.is_contended(contender, false)
            {
                is_fresh = false;
                let head_state = snapshot.get_state();
                let turn = self.compete_for_entry(
                    contender,
                    head_state,
                    batch,
                    plan.outcomes,
                    &abandoned_writes,
                );
                let Some(collected) = turn.await else { continue };
                flushes = self.inner.log.create_posted_flushes(&collected, &lost_objects);
                committer.refill_batch(batch);
                plan = self
                    .plan_confirmed_batch(
                        &head,
                        &collected,
                        batch,
                        &mut abandoned_writes,
                        &lost_objects,
                    )
                    .await;
            }
            let Plan { outcomes, entry } = plan;
            let Some((entry, state)) = entry else {
                if is_fresh || outcomes.iter().all(|it| matches!(it, Outcome::Committed(_))) {
                    return Ok(outcomes);
                }
                self.refresh_head().await?;
                is_fresh = true;
                continue;
            };
            let is_hedge = batch.iter().any(|queued| queued.is_hedge);
            let intact = batch
                .iter()
                .filter(|it| lost_objects.check_command(&it.submission.command).is_ok());
            flushes.extend(intact.filter_map(|queued| queued.flush.clone()));
            if self.put_entry(entry, &flushes, Some(state), is_hedge, &mut backoff).await? {
                metrics::histogram!("vlake_catalog_batch_size").record(batch.len() as f64);
                *contender = Contender::default();
                return Ok(outcomes);
            }
            lost_objects.record_flushes(&flushes);
            contender.record_loss();
            self.return_submissions_after_claim(batch);
            is_fresh = false;
        }
    }

    /// The winner of the last entry may have claimed the committer's role. The submitters then forward to it.
    fn return_submissions_after_claim(&self, batch: &mut Vec<QueuedSubmission>) {
        let selection = self.inner.peers.as_ref().map(|peers| peers.select_committer());
        let claim_entry = selection.filter(|it| it.peer.is_some()).map_or(0, |it| it.claim_entry);
        self.committer.refill_batch(batch);
        for queued in batch.extract_if(.., |queued| queued.claim_entry < claim_entry) {
            queued.reply.send(Ok(Outcome::Unconfirmed)).ok();
        }
    }

    /// Answers the submissions whose `outcomes` hold without a further entry, posts the others and waits for
    /// this node's turn. Returns the batches that other writers have posted, or `None` if the entry
    /// after `head` exists.
    async fn compete_for_entry(
        &self,
        contender: &mut Contender,
        head: &State,
        batch: &mut Vec<QueuedSubmission>,
        outcomes: Vec<Outcome>,
        abandoned_writes: &BTreeSet<FileId>,
    ) -> Option<Vec<PostedBatch>> {
        let committer = &self.committer;
        let concurrent_count = committer.count_queued_before(batch, head.id);
        // A refusal holds if its head was fresh, and no command of the planned entry precedes it.
        let decided_count =
            (outcomes.iter().take(committer.count_queued_before(batch, head.id + 1)))
                .take_while(|outcome| !is_in_planned_entry(outcome, head.id))
                .count();
        let (mut outcomes, mut posted) = (outcomes.into_iter(), Vec::new());
        for (index, queued) in std::mem::take(batch).into_iter().enumerate() {
            match outcomes.next() {
                Some(outcome) if is_in_planned_entry(&outcome, head.id) => {
                    posted.extend((index < concurrent_count).then(|| queued.submission.clone()));
                    batch.push(queued);
                }
                Some(outcome)
                    if index < decided_count || matches!(outcome, Outcome::Committed(_)) =>
                {
                    queued.reply.send(Ok(outcome)).ok();
                }
                _ => batch.push(queued),
            }
        }
        let get_remaining_time = || committer.find_remaining_time(batch);
        let posted =
            PostedBatch { submissions: posted, abandoned_writes: abandoned_writes.clone() };
        let intent = Intent::Commands(&posted);
        let posts = self.wait_for_turn(contender, head, intent, get_remaining_time).await?;
        let read_timeout = compute_gather_timeout(committer.observations.get_mean_put_duration());
        let read_timeout = read_timeout.min(get_remaining_time()) / 2;
        let collected = self.inner.log.collect_batches(head, posts, sleep(read_timeout)).await;
        metrics::counter!("vlake_catalog_collected_commands_total")
            .increment(collected.iter().map(|it| it.submissions.len() as u64).sum());
        Some(collected).filter(|_| self.inner.head.get_id() == head.id)
    }

    /// Plans on `head`. Removes each submission that its submitter does not confirm for the planned
    /// entry, and plans the rest again. So it does if the head has abandoned writes.
    async fn plan_confirmed_batch(
        &self,
        head: &Head,
        collected: &[PostedBatch],
        batch: &mut Vec<QueuedSubmission>,
        abandoned_writes: &mut BTreeSet<FileId>,
        lost_objects: &LostObjects,
    ) -> Plan {
        let (mut unchecked_head, mut confirmed) = (head.snapshot.as_ref(), BTreeSet::new());
        loop {
            let input = PlanInput {
                head: head.clone(),
                collected: collected.to_vec(),
                submissions: batch.iter().map(|it| it.submission.clone()).collect(),
                concurrent_count: self.committer.count_queued_before(batch, head.id),
                abandoned_writes: abandoned_writes.clone(),
                lost_objects: lost_objects.clone(),
            };
            let posted = collected.iter().flat_map(|it| &it.submissions);
            let commands = posted.chain(&input.submissions).map(|it| &it.command);
            let is_large =
                head.snapshot.as_ref().is_some_and(|it| is_large_batch(it.get_state(), commands));
            let log = self.inner.log.clone();
            let plan =
                self.inner.log.objects.run_job(is_large, move || plan_batch(&log, &input)).await;
            if plan.entry.is_none() {
                return plan;
            }
            let accepted = (batch.iter().zip(&plan.outcomes))
                .filter(|(_, outcome)| is_in_planned_entry(outcome, head.id))
                .map(|(queued, _)| &queued.submission);
            let has_client_write = accepted.clone().any(|it| it.is_client_write);
            let mut missing: BTreeSet<WaiterId> = (accepted.map(|it| it.waiter.clone()))
                .filter(|waiter| !confirmed.contains(waiter))
                .collect();
            let check = (unchecked_head.take_if(|_| has_client_write))
                .map(|it| self.find_abandoned_writes(it.get_state(), CONFIRM_TIMEOUT));
            let confirmations = self.request_confirmations(head.id + 1, &missing);
            let (waiters, file_ids) =
                future::join(confirmations, future::OptionFuture::from(check)).await;
            let file_ids = file_ids.unwrap_or_default();
            confirmed.extend(waiters);
            missing.retain(|waiter| !confirmed.contains(waiter));
            if missing.is_empty() && file_ids.is_empty() {
                return plan;
            }
            abandoned_writes.extend(file_ids);
            for queued in batch.extract_if(.., |it| missing.contains(&it.submission.waiter)) {
                queued.reply.send(Ok(Outcome::Unconfirmed)).ok();
            }
        }
    }

    /// Returns once entry `id` exists, and puts entries without commands up to it if no one else does.
    pub(crate) async fn fill_log(&self, id: SnapshotId) -> Result<()> {
        let put_entries = async {
            let (_put_guard, mut backoff) =
                (self.committer.put_lock.lock().await, Backoff::default());
            self.refresh_head().await?;
            while let head = self.inner.head.get()
                && let Some(snapshot) = head.snapshot.as_ref().filter(|_| head.id < id)
            {
                let state = State { id: head.id + 1, ..snapshot.get_state().clone() };
                let (entry, state) =
                    create_commands_entry(&self.inner.log, &head, state, Vec::new());
                self.put_entry(entry, &[], Some(state), false, &mut backoff).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = self.inner.head.wait_for_id(id) => Ok(()),
            result = put_entries => result,
        }
    }

    /// Puts the entry that follows the cached head and leads to `state`, after `flushes`. Returns false if the caller
    /// must plan again on the cached head, which may include this very entry.
    pub(crate) async fn put_entry(
        &self,
        entry: Entry,
        flushes: &[Flush],
        state: Option<State>,
        claims_role: bool,
        backoff: &mut Backoff,
    ) -> Result<bool> {
        let (id, head, started_at) = (entry.snapshot, &self.inner.head, Instant::now());
        let checks =
            future::join(head.check_for_gap(self.inner.peers.is_some()), self.check_active());
        if self.committer.observations.is_busy() {
            self.start_listing_if_due();
            self.inner.log.prepare_put(id + 1);
        }
        let put = match checks.await {
            (Err(error), _) if error.is_damage() => Err(error),
            _ if head.get_id() >= id => Ok(false),
            (_, Err(error)) => Err(error),
            _ => self.put_with_hedge(&entry, flushes).await,
        };
        let is_won = matches!(put, Ok(true));
        let elapsed = started_at.elapsed();
        tracing::debug!(table = self.get_name(), id, ?put, ?elapsed, "put of a log entry ended");
        if is_won {
            metrics::counter!("vlake_catalog_log_entries_total").increment(1);
            head.install(id, state, Some(entry));
            if claims_role {
                self.inner.peers.iter().for_each(|peers| peers.claim_role(id));
            }
            self.start_checkpoint_if_due();
        } else {
            metrics::counter!("vlake_catalog_commit_retries_total").increment(1);
            let is_known = head.get_id() >= id;
            let mut read = if is_known { Ok(()) } else { head.read_ahead(id - 1, None).await };
            // A killed writer may have left a partial entry, which only `Store::get` repairs.
            if matches!(put, Ok(false)) && head.get_id() < id && self.has_entry_locks() {
                match self.inner.log.confirm_listed_entry(id).await {
                    Ok(true) => read = head.read_ahead(head.get_id(), None).await,
                    result => read = read.and(result.map(drop)),
                }
            }
            if head.get_id() < id {
                let error = put.and(read).err();
                let error = error.unwrap_or_else(|| Error::unavailable("store rejected a put"));
                return backoff.record_failure(error).await.map(|()| false);
            }
            *backoff = Backoff::default();
        }
        // Also after a loss: the entry may be this node's own, or that of a node without peers.
        self.announce_entries(id - 1);
        self.schedule_age_marker();
        self.inner.log.schedule_head_marker(id);
        Ok(is_won)
    }

    /// Sends the put twice more while it is late, because a request or a reply may be lost. All have
    /// the same content, so any result is as good. Reports the duration to the write window.
    async fn put_with_hedge(&self, entry: &Entry, flushes: &[Flush]) -> Result<bool> {
        let (log, window, started_at) = (&self.inner.log, &self.committer.window, Instant::now());
        let (limit, was_unloaded) = {
            let window = window.lock();
            (window.get_put_duration_limit(), window.is_unloaded())
        };
        let observations = &self.committer.observations;
        let hedge_delay = limit.max(observations.get_mean_put_duration() * HEDGE_PUT_COUNT);
        let put_after = async |delay| {
            // The store hedges each request of such a put, so a second put would only add load.
            if self.has_entry_locks() {
                future::pending::<()>().await;
            }
            sleep(delay).await;
            log.put(entry, join_flushes(flushes)).await
        };
        // On a slow store, the upload that was prepared at the start of this put expires before its end.
        let prepare_next_put = async {
            if !self.has_entry_locks() {
                future::pending::<()>().await;
            }
            loop {
                sleep(PREPARATION_INTERVAL).await;
                if !self.committer.queue.lock().waiting.is_empty() {
                    log.prepare_put(entry.snapshot + 1);
                }
            }
        };
        let report_congestion = async {
            sleep(limit).await;
            loop {
                window.lock().record_congestion();
                sleep(MAX_QUEUE_DELAY).await;
            }
        };
        let wait_for_loss = async {
            self.inner.head.wait_for_id(entry.snapshot).await;
            let snapshot = self.inner.head.find_recent(entry.snapshot);
            if snapshot.is_none_or(|it| it.get_state().entry_nonce == entry.nonce) {
                future::pending::<()>().await;
            }
        };
        let put = async {
            tokio::select! {
                biased;
                result = log.put(entry, join_flushes(flushes)) => result,
                result = put_after(hedge_delay) => result,
                result = put_after(hedge_delay * 3) => result,
                () = wait_for_loss => Ok(false),
                never = report_congestion => never,
                never = prepare_next_put => never,
            }
        };
        let result = self.run_between_probes(entry.snapshot, put).await;
        if matches!(result, Ok(true)) {
            window.lock().record_put(started_at.elapsed(), was_unloaded);
            observations.record_put(started_at.elapsed());
        }
        result
    }

    fn start_checkpoint_if_due(&self) {
        let Ok(head) = self.get_cached_head() else { return };
        if !Checkpoint::is_due(head.get_state(), self.get_options())
            || self.committer.is_checkpoint_running.swap(true, Ordering::Relaxed)
        {
            return;
        }
        let table = self.clone();
        self.get_environment().spawn(async move {
            match catch_panic(table.write_checkpoint(&head)).await.flatten() {
                Ok(_) => metrics::counter!("vlake_catalog_checkpoints_total").increment(1),
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                Err(error) => {
                    tracing::warn!(table = table.get_name(), %error, "checkpoint failed");
                    metrics::counter!("vlake_catalog_checkpoint_failures_total").increment(1);
                    sleep(CHECKPOINT_RETRY_DELAY).await;
                }
            }
            table.committer.is_checkpoint_running.store(false, Ordering::Relaxed);
        });
    }

    pub(crate) async fn write_checkpoint(&self, head: &Snapshot) -> Result<Receipt> {
        let checkpoint = Checkpoint::write(&self.inner.log.objects, head.get_state()).await?;
        self.submit(head, Change::Checkpoint(checkpoint), None, Deadline::NONE).await
    }
}
