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
use vlake_core::{Deadline, Error, ErrorKind, FileId, Result, SnapshotId};

use crate::commit::open_writes::OpenWrites;
use crate::commit::waiters::{CONFIRM_TIMEOUT, WaiterId, Waiters};
use crate::commit::write_window::{MAX_QUEUE_DELAY, WriteWindow};
use crate::log::checkpoint::Checkpoint;
use crate::log::head::{Head, create_table_not_found_error};
use crate::log::{Body, Entry, is_large_batch};
use crate::state::State;
use crate::state::apply::apply;
use crate::state::command::{Change, Command, StoredCommand};
use crate::{CatalogOptions, Receipt, Snapshot, Table};

const MAX_BATCH_SIZE: usize = 256;

/// A batch fails with `Unavailable` after this many attempts in a row that made no progress.
const MAX_FAILURE_COUNT: u32 = 6;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(5);

const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A competitor needs the rest of a lost put, a read and a put, which take about this many puts.
const PAUSE_PUT_COUNT: u32 = 4;

/// The first put is the first estimate of the usual one, up to this duration.
const MAX_FIRST_PUT_DURATION: Duration = Duration::from_millis(250);

/// A put that is unanswered for this many usual puts is sent again.
const HEDGE_PUT_COUNT: u32 = 3;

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
    /// The submitter did not confirm in time that it still waits.
    Unconfirmed,
    /// The pending writes that begin at these files have no open call. Release them and submit again.
    Blocked(BTreeSet<FileId>),
}

type Reply = oneshot::Sender<Result<Outcome>>;

struct QueuedSubmission {
    submission: Submission,
    deadline: Deadline,
    reply: Reply,
}

#[derive(Default)]
struct Queue {
    waiting: Vec<QueuedSubmission>,
    is_task_running: bool,
}

/// How long a node has been winning the log without a gap that a competitor could use.
pub(crate) struct Streak {
    started_at: Instant,
    last_put_end: Instant,
    mean_put_duration: Duration,
}

pub(crate) struct Committer {
    queue: Mutex<Queue>,
    /// Notified when `queue` gets a submission.
    arrival: tokio::sync::Notify,
    /// Held while the node plans and puts an entry.
    pub streak: tokio::sync::Mutex<Streak>,
    is_checkpoint_running: AtomicBool,
    pub window: Mutex<WriteWindow>,
    pub waiters: Waiters,
    pub open_writes: OpenWrites,
    /// The last entry whose key pointer this node has written, and when that put ended.
    pub last_pointer: tokio::sync::Mutex<(SnapshotId, Instant)>,
}

impl Committer {
    /// Returns once the deadline of a waiting submission is at most `margin` away.
    async fn wait_for_urgent_submission(&self, margin: Duration) {
        loop {
            let remaining_time = (self.queue.lock().waiting.iter())
                .filter(|queued| !queued.reply.is_closed())
                .map(|queued| queued.deadline.get_remaining_time())
                .min();
            let delay = remaining_time.unwrap_or(Duration::MAX).saturating_sub(margin);
            if timeout(delay, self.arrival.notified()).await.is_err() {
                return;
            }
        }
    }

    pub fn new() -> Self {
        let now = Instant::now();
        let streak =
            Streak { started_at: now, last_put_end: now, mean_put_duration: Duration::ZERO };
        Self {
            queue: Mutex::default(),
            arrival: Default::default(),
            streak: streak.into(),
            is_checkpoint_running: false.into(),
            window: Mutex::new(WriteWindow::new()),
            waiters: Waiters::default(),
            open_writes: OpenWrites::default(),
            last_pointer: (0, now).into(),
        }
    }
}

impl CatalogOptions {
    /// The time for which a committer stops, so that one competitor can win an entry.
    fn compute_gap(&self, put_duration: Duration) -> Duration {
        (put_duration * PAUSE_PUT_COUNT).min(self.max_busy_duration / 2)
    }

    /// The time within which a working committer answers: three puts and a gap.
    pub(crate) fn compute_answer_time(&self, put_duration: Duration) -> Duration {
        put_duration * 3 + self.compute_gap(put_duration)
    }

    /// The longest put with which two puts and a gap take at most `duration`.
    pub(crate) fn fit_put_duration(&self, duration: Duration) -> Duration {
        (duration - self.compute_gap(duration / (PAUSE_PUT_COUNT + 2))) / 2
    }
}

impl Streak {
    /// Leaves a gap for each competitor that has just won an entry, so that all take turns. Without
    /// any, it leaves one gap after `max_busy_duration`, for a node that has not won yet. A submission
    /// with no more than that time left ends the pause.
    async fn pause_if_due(&mut self, table: &Table) {
        let (options, competitor_count) = (table.get_options(), table.count_competitors());
        let pause = self.compute_pause(options, competitor_count);
        if self.last_put_end.elapsed() < pause {
            if competitor_count.unwrap_or(0) == 0
                && self.started_at.elapsed() < options.max_busy_duration
            {
                return;
            }
            let duration = pause.saturating_sub(self.last_put_end.elapsed());
            let gap = async {
                // On a distant store, the rest of a used gap and a lost put would take most of a deadline.
                if competitor_count.is_some_and(|it| it <= 1) && pause > options.max_busy_duration {
                    timeout(duration, table.wait_for_competitor(self.mean_put_duration / 8))
                        .await
                        .ok();
                } else {
                    sleep(duration).await;
                }
            };
            tokio::select! {
                biased;
                () = gap => {}
                () = table.inner.committer.wait_for_urgent_submission(options.max_busy_duration) => {}
            }
        }
        self.started_at = Instant::now();
    }

    /// `competitor_count` is `None` on a connected node. Its peers can forward, so it shortens its gap
    /// on a slow store.
    pub fn compute_pause(
        &self,
        options: &CatalogOptions,
        competitor_count: Option<usize>,
    ) -> Duration {
        let Some(count) = competitor_count else {
            return options.compute_gap(self.mean_put_duration);
        };
        // On a slow store the gap has no slack, because this node's own writes wait for it.
        let gap = (self.mean_put_duration * (PAUSE_PUT_COUNT - 1))
            .max(options.compute_gap(self.mean_put_duration));
        (gap * count.max(1) as u32).min(options.max_busy_duration * 3 / 2)
    }

    fn record_put(&mut self, started_at: Instant, is_won: bool) {
        self.last_put_end = Instant::now();
        if self.mean_put_duration.is_zero() {
            self.mean_put_duration = started_at.elapsed().min(MAX_FIRST_PUT_DURATION);
        }
        self.mean_put_duration = (self.mean_put_duration * 7 + started_at.elapsed()) / 8;
        if !is_won {
            self.started_at = self.last_put_end;
        }
    }
}

/// The outcomes of a batch on one head. They hold once `entry` is in the log or, without an entry,
/// if that head was fresh.
struct Plan {
    /// Those of the first submissions. The others must wait for the next entry.
    outcomes: Vec<Outcome>,
    entry: Option<(Entry, State)>,
}

fn plan_batch(
    table: &Table,
    head: &Head,
    submissions: &[Submission],
    abandoned_writes: &BTreeSet<FileId>,
) -> Plan {
    let id = head.id + 1;
    let mut state = head.snapshot.as_ref().map(|it| State { id, ..it.get_state().clone() });
    let mut commands: Vec<StoredCommand> = Vec::new();
    let mut admit = |submission: &Submission| {
        let state = state.as_mut().filter(|state| state.identity.uuid == submission.table_uuid);
        let state = state.ok_or_else(|| create_table_not_found_error(table.get_name()))?;
        let command = &submission.command;
        let record = state.recent_keys.get(&command.key.key);
        if let Some(receipt) = command.key.get_receipt(record, state)? {
            return Ok(Some(Outcome::Committed(receipt)));
        }
        if submission.first_snapshot < state.watermarks.oldest_key_snapshot {
            return Err(Error::unavailable("commit is older than the retention of its key"));
        }
        if submission.checked_snapshot < state.checkpoint.snapshot {
            return Ok(Some(Outcome::Stale));
        }
        if submission.is_client_write
            && abandoned_writes.iter().any(|id| state.pending.find_write(*id).is_some())
        {
            return Ok(Some(Outcome::Blocked(abandoned_writes.clone())));
        }
        let (next_state, receipt) = apply(state, command)?;
        // A tombstone does not hide the new rows of a replacement that takes effect in its own entry.
        if next_state.tombstones.count_ids() > state.tombstones.count_ids()
            && state.new_rows.has_rows_of_snapshot(id)
        {
            return Ok(None);
        }
        *state = next_state;
        commands.push(command.into());
        Ok(Some(Outcome::Committed(receipt)))
    };
    let outcomes = submissions.iter().map_while(|it| admit(it).transpose());
    let outcomes = outcomes.map(|it| it.unwrap_or_else(Outcome::Rejected)).collect();
    let state = state.filter(|_| !commands.is_empty());
    Plan { outcomes, entry: state.map(|state| create_commands_entry(table, head, state, commands)) }
}

/// `state` is the one after `commands`.
fn create_commands_entry(
    table: &Table,
    head: &Head,
    state: State,
    commands: Vec<StoredCommand>,
) -> (Entry, State) {
    let body = Body::Commands { checkpoint: state.checkpoint.clone(), commands };
    let entry = head.create_entry(&table.inner.log.objects, body);
    let state = State { entry_nonce: entry.nonce, ..state };
    (entry, state)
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

impl Table {
    /// Commits through this node's queue. After an error the outcome is unknown.
    pub(crate) async fn commit_locally(
        &self,
        submission: Submission,
        deadline: Deadline,
    ) -> Result<Outcome> {
        let (reply, outcome) = oneshot::channel();
        let was_running = {
            let mut queue = self.inner.committer.queue.lock();
            queue.waiting.push(QueuedSubmission { submission, deadline, reply });
            std::mem::replace(&mut queue.is_task_running, true)
        };
        self.inner.committer.arrival.notify_waiters();
        if !was_running {
            self.get_environment().spawn(self.clone().run_committer());
        }
        outcome.await.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down")))
    }

    async fn run_committer(self) {
        loop {
            let mut streak = self.inner.committer.streak.lock().await;
            {
                let mut queue = self.inner.committer.queue.lock();
                queue.waiting.retain(|it| !it.reply.is_closed());
                queue.is_task_running = !queue.waiting.is_empty();
                if !queue.is_task_running {
                    return;
                }
            }
            streak.pause_if_due(&self).await;
            let mut batch = Vec::new();
            let outcomes: Vec<_> = match self.commit_batch(&mut streak, &mut batch).await {
                Ok(outcomes) => outcomes.into_iter().map(Ok).collect(),
                Err(error) => batch.iter().map(|_| Err(error.clone())).collect(),
            };
            let postponed = batch.split_off(outcomes.len());
            self.inner.committer.queue.lock().waiting.splice(..0, postponed);
            for (queued, outcome) in batch.into_iter().zip(outcomes) {
                queued.reply.send(outcome).ok();
            }
        }
    }

    /// `None` on a connected node. A peer that has hedged is also waiting for this one, so yielding
    /// would not help it.
    fn count_competitors(&self) -> Option<usize> {
        let is_connected = self.inner.peers.as_ref().is_some_and(|it| it.cluster.is_connected());
        (!is_connected).then(|| self.inner.head.count_competitors())
    }

    /// Takes submissions from the queue, and returns [`Plan::outcomes`] for those that it leaves in `batch`.
    async fn commit_batch(
        &self,
        streak: &mut Streak,
        batch: &mut Vec<QueuedSubmission>,
    ) -> Result<Vec<Outcome>> {
        let mut backoff = Backoff::default();
        // Whether the cached head was probed after the last submission joined the batch.
        let mut is_fresh = false;
        // A silent peer costs the batch one timeout, not one in each plan.
        let mut abandoned_writes = BTreeSet::new();
        loop {
            if !is_fresh {
                let waiting = &mut self.inner.committer.queue.lock().waiting;
                let count = waiting.len().min(MAX_BATCH_SIZE - batch.len());
                batch.extend(waiting.drain(..count));
            }
            batch.retain(|it| !it.reply.is_closed());
            let Plan { outcomes, entry } =
                self.plan_confirmed_batch(batch, &mut abandoned_writes).await;
            match entry {
                Some((entry, state)) => {
                    if self.put_entry(entry, Some(state), streak, &mut backoff).await? {
                        metrics::histogram!("vlake_catalog_batch_size").record(batch.len() as f64);
                        return Ok(outcomes);
                    }
                    is_fresh = false;
                }
                None if is_fresh
                    || outcomes.iter().all(|it| matches!(it, Outcome::Committed(_))) =>
                {
                    return Ok(outcomes);
                }
                None => {
                    self.refresh_head().await?;
                    is_fresh = true;
                }
            }
        }
    }

    /// Plans on the cached head. Removes each submission that its submitter does not confirm for the
    /// planned entry, and plans the rest again. So it does if the head has abandoned writes.
    async fn plan_confirmed_batch(
        &self,
        batch: &mut Vec<QueuedSubmission>,
        abandoned_writes: &mut BTreeSet<FileId>,
    ) -> Plan {
        let (head, mut confirmed) = (self.inner.head.get(), BTreeSet::new());
        let mut unchecked_head = head.snapshot.as_ref();
        loop {
            let submissions: Vec<_> = batch.iter().map(|it| it.submission.clone()).collect();
            let commands = submissions.iter().map(|submission| &submission.command);
            let is_large =
                head.snapshot.as_ref().is_some_and(|it| is_large_batch(it.get_state(), commands));
            let (table, job_head, file_ids) =
                (self.clone(), head.clone(), abandoned_writes.clone());
            let job = move || plan_batch(&table, &job_head, &submissions, &file_ids);
            let plan = self.inner.log.objects.run_job(is_large, job).await;
            if plan.entry.is_none() {
                return plan;
            }
            let mut missing: BTreeSet<WaiterId> = (batch.iter().zip(&plan.outcomes))
                .filter(|(_, outcome)| matches!(outcome, Outcome::Committed(_)))
                .map(|(queued, _)| queued.submission.waiter.clone())
                .filter(|waiter| !confirmed.contains(waiter))
                .collect();
            let has_client_write = batch.iter().zip(&plan.outcomes).any(|(queued, outcome)| {
                queued.submission.is_client_write && matches!(outcome, Outcome::Committed(_))
            });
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
            let (mut streak, mut backoff) =
                (self.inner.committer.streak.lock().await, Backoff::default());
            self.refresh_head().await?;
            while let head = self.inner.head.get()
                && let Some(snapshot) = head.snapshot.as_ref().filter(|_| head.id < id)
            {
                let state = State { id: head.id + 1, ..snapshot.get_state().clone() };
                let (entry, state) = create_commands_entry(self, &head, state, Vec::new());
                self.put_entry(entry, Some(state), &mut streak, &mut backoff).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = self.inner.head.wait_for_id(id) => Ok(()),
            result = put_entries => result,
        }
    }

    /// Puts the entry that follows the cached head and leads to `state`. Returns false if the caller
    /// must plan again on the cached head, which may include this very entry.
    pub(crate) async fn put_entry(
        &self,
        entry: Entry,
        state: Option<State>,
        streak: &mut Streak,
        backoff: &mut Backoff,
    ) -> Result<bool> {
        let (id, head) = (entry.snapshot, &self.inner.head);
        let checks =
            future::join(head.check_for_gap(self.inner.peers.is_some()), self.check_active());
        let (checks, started_at) = (checks.await, Instant::now());
        let put = match checks {
            (Err(error), _) if error.is_damage() => Err(error),
            _ if head.get_id() >= id => Ok(false),
            (_, Err(error)) => Err(error),
            _ => self.put_with_hedge(&entry, streak.mean_put_duration).await,
        };
        let is_won = matches!(put, Ok(true));
        streak.record_put(started_at, is_won);
        if is_won {
            metrics::counter!("vlake_catalog_log_entries_total").increment(1);
            head.install(id, state, Some(entry));
            self.start_checkpoint_if_due();
        } else {
            metrics::counter!("vlake_catalog_commit_retries_total").increment(1);
            let mut read = head.read_ahead(head.get_id(), None).await;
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
        Ok(is_won)
    }

    /// Sends the put twice more while it is late, because a request or a reply may be lost. All have
    /// the same content, so any result is as good. Reports the duration to the write window.
    async fn put_with_hedge(&self, entry: &Entry, usual_duration: Duration) -> Result<bool> {
        let (log, window, started_at) =
            (&self.inner.log, &self.inner.committer.window, Instant::now());
        let (limit, was_unloaded) = {
            let window = window.lock();
            (window.get_put_duration_limit(), window.is_unloaded())
        };
        let hedge_delay = limit.max(usual_duration * HEDGE_PUT_COUNT);
        let put_after = async |delay| {
            sleep(delay).await;
            log.put(entry).await
        };
        let report_congestion = async {
            sleep(limit).await;
            loop {
                window.lock().record_congestion();
                sleep(MAX_QUEUE_DELAY).await;
            }
        };
        let put = async {
            tokio::select! {
                biased;
                result = log.put(entry) => result,
                result = put_after(hedge_delay) => result,
                result = put_after(hedge_delay * 3) => result,
                never = report_congestion => never,
            }
        };
        let result = self.run_between_probes(entry.snapshot, put).await;
        if matches!(result, Ok(true)) {
            window.lock().record_put(started_at.elapsed(), was_unloaded);
        }
        result
    }

    fn start_checkpoint_if_due(&self) {
        let Ok(head) = self.get_cached_head() else { return };
        if !Checkpoint::is_due(head.get_state(), self.get_options())
            || self.inner.committer.is_checkpoint_running.swap(true, Ordering::Relaxed)
        {
            return;
        }
        let table = self.clone();
        self.get_environment().spawn(async move {
            match table.write_checkpoint(&head).await {
                Ok(_) => metrics::counter!("vlake_catalog_checkpoints_total").increment(1),
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                Err(error) => {
                    tracing::warn!(table = table.get_name(), %error, "checkpoint failed");
                    metrics::counter!("vlake_catalog_checkpoint_failures_total").increment(1);
                    sleep(CHECKPOINT_RETRY_DELAY).await;
                }
            }
            table.inner.committer.is_checkpoint_running.store(false, Ordering::Relaxed);
        });
    }

    pub(crate) async fn write_checkpoint(&self, head: &Snapshot) -> Result<Receipt> {
        let checkpoint = Checkpoint::write(&self.inner.log.objects, head.get_state()).await?;
        self.submit(head, Change::Checkpoint(checkpoint), None, Deadline::NONE).await
    }
}
