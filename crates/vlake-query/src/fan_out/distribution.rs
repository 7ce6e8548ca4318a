//! Sends the items of one step of a query to their owners, and routes around slow or dead ones.
//!
//! One loop starts a call for each item that has none, and waits for the next reply or for a late call. The first
//! answer for an item wins, and cancels the other calls that contain it.
//!
//! | The owner | Its items also go to | From the retry budget |
//! | --- | --- | --- |
//! | is late | a replica that has them loaded | yes |
//! | refuses the call | a replica | yes |
//! | answers later calls for `fallback_delay` | a replica, or else this node and the store | yes |
//! | fails, is unreachable, or answers nothing for that long | the same | no |
//!
//! So busy owners get little additional load, and failed ones cost no refusal. A sliced call is never late, and it is not
//! lost while its owner runs slices. That of a large search does not fail over while its owner reports that it advances.
//!
//! An item that this node scans from its disk lists the node among its owners. It is the first
//! choice, and a slow disk is routed around like a slow peer.

#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_cluster::Address;
use vlake_core::{Error, ErrorKind, Priority, Result};

use super::Peers;
use super::hedge_policy::{CallStatus, HedgePolicy, Verdict};
use super::peer_loads::Call;
use super::replica_selection::ReplicaSelector;
use crate::admission::{Context, RoundPermit, Stage};

/// A costly search of this predicted CPU time is *large*: it would read hundreds of megabytes from the store in place of its
/// owners. So it asks a silent owner whether its call advances.
const MIN_HELD_CPU_TIME: Duration = Duration::from_millis(10);
/// A step whose items take less than this in the store is never large, however slow the processor or large `k` is.
const MIN_HELD_SIZE_BYTES: u64 = 32 << 20;

/// The interval of those questions.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

pub(super) fn is_large_search(context: &Context<'_>) -> bool {
    context.get_costly_cpu_time() >= Some(MIN_HELD_CPU_TIME)
}

/// Work that any node can do for any subset of its items.
pub(crate) trait Work: Sync {
    type Item: Copy + PartialEq + Send + Sync;
    type Output: Send;

    fn run_locally(
        &self,
        items: Vec<Self::Item>,
    ) -> impl Future<Output = Result<Self::Output>> + Send;

    fn run_on_peer(
        &self,
        peer: &Address,
        items: Vec<Self::Item>,
    ) -> impl Future<Output = Result<Self::Output>> + Send;

    /// As [`Self::run_on_peer`]. The peer may decline the items that it has not loaded yet, apart from
    /// `required_items`. They are returned beside the output for the others.
    fn offer_to_peer(
        &self,
        peer: &Address,
        items: Vec<Self::Item>,
        _required_items: Vec<Self::Item>,
    ) -> impl Future<Output = Result<(Self::Output, Vec<Self::Item>)>> + Send {
        self.run_on_peer(peer, items).map_ok(|output| (output, Vec::new()))
    }

    /// Whether `peer` reports progress for the call of a large search.
    fn is_advancing_on_peer(&self, _peer: &Address) -> impl Future<Output = bool> + Send {
        std::future::ready(false)
    }

    /// An upper bound on what [`Self::run_locally`] reads from the store for `items`, if one is known.
    fn measure_stored_bytes(&self, _items: impl Iterator<Item = Self::Item>) -> Option<u64> {
        None
    }

    /// If so, a call to a peer that starts earlier leaves only at this time, from which its latency counts.
    fn get_send_time(&self) -> Option<Instant> {
        None
    }

    /// The key under which a decline of `item` is remembered. `None` if no peer declines it.
    fn get_placement_key(&self, _item: Self::Item) -> Option<u64> {
        None
    }
}

/// The output, and the items that the owner has declined.
type Reply<W> = Result<(<W as Work>::Output, Vec<<W as Work>::Item>)>;

/// Returns outputs that together cover each of `items` exactly once. Each item comes with its owners.
pub(crate) async fn distribute_work<'a, W: Work>(
    peers: &'a Peers,
    context: &'a Context<'a>,
    work: &'a W,
    items: Vec<(W::Item, &'a [Address])>,
) -> Result<Vec<W::Output>> {
    if items.iter().all(|(_, owners)| owners.is_empty()) {
        return Ok(vec![work.run_locally(items.iter().map(|(item, _)| *item).collect()).await?]);
    }
    let stage = context.stages.start_stage(Stage::Queue);
    let permit = match context.priority {
        Priority::Foreground => Some(context.resources.admission.peer_limit.acquire_permit().await),
        Priority::Background => None,
    };
    context.stages.start_stage(stage);
    let create_state =
        |(item, owners)| ItemState { item, owners, tried_owner_mask: 0, is_answered: false };
    let items = items.into_iter().map(create_state).collect();
    let (attempts, outputs) = Default::default();
    Dispatch { peers, context, work, permit, items, attempts, outputs, deferred_error: None }
        .run_loop()
        .await
}

struct ItemState<'a, Item> {
    item: Item,
    owners: &'a [Address],
    /// A bit for each of `owners` that has a call for the item, or has failed, refused or declined one.
    tried_owner_mask: u64,
    is_answered: bool,
}

impl<'a, Item> ItemState<'a, Item> {
    fn list_untried_owners(&self) -> impl Iterator<Item = (usize, &'a Address)> {
        let owners = self.owners.iter().take(u64::BITS as usize).enumerate();
        owners.filter(|(index, _)| self.tried_owner_mask & (1 << index) == 0)
    }

    fn has_untried_owner(&self) -> bool {
        self.list_untried_owners().next().is_some()
    }

    /// Lets `owner` get the item again.
    fn reset_owner(&mut self, owner: &Address) {
        let index = self.owners.iter().position(|other| other == owner);
        self.tried_owner_mask &= !index.map_or(0, |index| 1 << index);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    First,
    /// The owner may decline every item, and its errors are ignored.
    Hedge,
    Failover,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    OnTime,
    /// The owner has its penalty, and the hedge waits for the retry budget.
    Late,
    Hedged,
    /// Its items have failed over. Its answer still counts if it comes first.
    Abandoned,
}

/// A running call to one owner, or the local execution of the items that have no owner left.
struct Attempt<'a, W: Work> {
    call: Option<Call<'a>>,
    /// Indexes into [`Dispatch::items`].
    item_indexes: Vec<usize>,
    purpose: Purpose,
    progress: Progress,
    /// The call's share of its round, for the limit on rounds.
    weight: f64,
    /// The store reads of the search before the call.
    initial_read_count: u64,
    /// For the call of a large search: its start, or the last report of its progress.
    advanced_at: Option<Arc<Mutex<Instant>>>,
    reply: BoxFuture<'a, Reply<W>>,
}

/// One call of [`distribute_work`].
struct Dispatch<'a, W: Work> {
    peers: &'a Peers,
    context: &'a Context<'a>,
    work: &'a W,
    /// Released early if an owner is silent or fails: that wait puts no load on the network.
    permit: Option<RoundPermit<'a>>,
    items: Vec<ItemState<'a, W::Item>>,
    attempts: Vec<Attempt<'a, W>>,
    outputs: Vec<W::Output>,
    deferred_error: Option<DeferredError>,
}

/// The last option of some items has failed, while an earlier call for them may still be answered.
struct DeferredError {
    error: Error,
    item_indexes: Vec<usize>,
    expires_at: Instant,
}

impl<'a, W: Work> Dispatch<'a, W> {
    async fn run_loop(mut self) -> Result<Vec<W::Output>> {
        self.start_attempts((0..self.items.len()).collect(), Purpose::First);
        // The calls of a round share one timer.
        let mut timer =
            pin!(sleep_until(self.get_send_time() + self.create_policy().get_first_delay()));
        while !self.items.iter().all(|item| item.is_answered) {
            let next_check = async {
                timer.as_mut().await;
                // After a stall of this node, an answer may be in the socket already.
                yield_now().await;
            };
            let needs_check = tokio::select! {
                biased;
                (index, reply) = wait_for_reply(&mut self.attempts) => {
                    let attempt = self.attempts.remove(index);
                    !self.handle_reply(attempt, reply)? && self.start_failover()?
                }
                () = next_check => true,
            };
            if needs_check {
                let delay = self.check_attempts()?;
                timer.as_mut().reset(Instant::now() + delay);
            }
        }
        Ok(self.outputs)
    }

    /// Of a call to a peer that starts now.
    fn get_send_time(&self) -> Instant {
        let now = Instant::now();
        self.work.get_send_time().map_or(now, |send_at| send_at.max(now))
    }

    fn create_policy(&self) -> HedgePolicy {
        HedgePolicy::new(
            &self.context.resources.options,
            self.context.priority,
            &self.peers.loads.lock_state(),
        )
    }

    /// Gives each of `item_indexes` to its best untried owner. Unless `purpose` is a hedge, this node executes those that have none.
    fn start_attempts(&mut self, item_indexes: Vec<usize>, purpose: Purpose) {
        let (cluster, mut groups) = (&self.peers.cluster, Vec::<(_, Vec<usize>)>::new());
        {
            let (view, loads) = (cluster.get_view(), self.peers.loads.lock_state());
            let mut selector = ReplicaSelector::new(cluster, &view, &loads);
            for index in item_indexes {
                let state = &mut self.items[index];
                let key = self.work.get_placement_key(state.item);
                let replica = selector.select_replica(state.list_untried_owners(), key);
                state.tried_owner_mask |= replica.map_or(0, |(owner_index, _)| 1 << owner_index);
                let owner = replica.map(|(_, owner)| owner);
                match groups.iter_mut().find(|(other, _)| *other == owner) {
                    Some((_, group)) => group.push(index),
                    None if owner.is_none() && purpose == Purpose::Hedge => {}
                    None => groups.push((owner, vec![index])),
                }
            }
        }
        // The requests are sent first, so that the peers work while this node does.
        groups.sort_by_key(|(owner, _)| owner.is_none_or(|it| it == cluster.get_address()));
        let call_count = groups.iter().filter(|(owner, _)| owner.is_some()).count();
        let weight = if purpose == Purpose::First { 1.0 / call_count as f64 } else { 0.0 };
        let send_at = self.get_send_time();
        for (owner, item_indexes) in groups {
            let mut call =
                owner.map(|it| self.peers.loads.start_call(it, it == cluster.get_address()));
            if let Some(call) = &mut call {
                call.is_costly = self.context.is_sliced();
                if !call.is_local {
                    call.started_at = call.started_at.max(send_at);
                }
            }
            let states = item_indexes.iter().map(|&index| &self.items[index]);
            let (work, items) = (self.work, states.clone().map(|it| it.item).collect());
            let mut reply = match &call {
                Some(call) if !call.is_local => {
                    let required_states =
                        states.filter(|it| purpose != Purpose::Hedge && !it.has_untried_owner());
                    let required_items = required_states.map(|it| it.item).collect();
                    work.offer_to_peer(call.peer, items, required_items).boxed()
                }
                _ => work.run_locally(items).map_ok(|output| (output, Vec::new())).boxed(),
            };
            let mut advanced_at = None;
            if let Some(call) = call.as_ref().filter(|_| is_large_search(self.context)) {
                let time = advanced_at.insert(Arc::new(Mutex::new(call.started_at))).clone();
                reply = self.watch_progress(call, reply, time);
            }
            self.attempts.push(Attempt {
                advanced_at,
                call,
                item_indexes,
                purpose,
                progress: if purpose == Purpose::Hedge {
                    Progress::Hedged
                } else {
                    Progress::OnTime
                },
                weight,
                initial_read_count: self.context.get_read_count(),
                reply,
            });
        }
    }

    /// Updates `advanced_at` while it waits for `reply`.
    fn watch_progress(
        &self,
        call: &Call<'a>,
        reply: BoxFuture<'a, Reply<W>>,
        advanced_at: Arc<Mutex<Instant>>,
    ) -> BoxFuture<'a, Reply<W>> {
        let (work, peer) = (self.work, call.peer);
        let slices = &self.context.resources.admission.cpu_queue.slices;
        let local_progress = call.is_local.then(|| self.context.track_progress());
        let poll_reports = async move {
            loop {
                sleep(PROGRESS_INTERVAL).await;
                let is_advancing = match local_progress {
                    Some(progress) => progress.is_advancing(slices.has_running_slices()),
                    None => work.is_advancing_on_peer(peer).await,
                };
                if is_advancing {
                    *advanced_at.lock() = Instant::now();
                }
            }
        };
        Box::pin(async move {
            tokio::select! {
                biased;
                reply = reply => reply,
                never = poll_reports => never,
            }
        })
    }

    /// Starts an attempt for each item without an answer whose attempts have all ended or been abandoned. Returns
    /// whether there was such an item.
    fn start_failover(&mut self) -> Result<bool> {
        let mut is_served: Vec<_> = self.items.iter().map(|item| item.is_answered).collect();
        for attempt in self.attempts.iter().filter(|it| it.progress != Progress::Abandoned) {
            attempt.item_indexes.iter().for_each(|&index| is_served[index] = true);
        }
        if let Some(mut deferred) = self.deferred_error.take() {
            deferred.item_indexes.retain(|&index| !self.items[index].is_answered);
            if !deferred.item_indexes.is_empty() {
                if deferred.expires_at <= Instant::now()
                    || !self.has_attempts(&deferred.item_indexes)
                {
                    return Err(deferred.error);
                }
                deferred.item_indexes.iter().for_each(|&index| is_served[index] = true);
                self.deferred_error = Some(deferred);
            }
        }
        let item_indexes: Vec<_> =
            (0..self.items.len()).filter(|&index| !is_served[index]).collect();
        if item_indexes.is_empty() {
            return Ok(false);
        }
        self.start_attempts(item_indexes, Purpose::Failover);
        Ok(true)
    }

    /// Whether each of `item_indexes` is in a running attempt.
    fn has_attempts(&self, item_indexes: &[usize]) -> bool {
        item_indexes
            .iter()
            .all(|index| self.attempts.iter().any(|it| it.item_indexes.contains(index)))
    }

    /// Returns true if no item can need a failover: `attempt` has answered all its items, and no other was cancelled.
    fn handle_reply(&mut self, attempt: Attempt<'a, W>, reply: Reply<W>) -> Result<bool> {
        self.record_reply(&attempt, &reply);
        let Attempt { call, item_indexes, purpose, .. } = attempt;
        match (reply, call) {
            (Ok((output, declined_items)), _)
                if declined_items.is_empty() || purpose != Purpose::Hedge =>
            {
                for index in item_indexes {
                    let state = &mut self.items[index];
                    state.is_answered = !declined_items.contains(&state.item);
                }
                self.outputs.push(output);
                return Ok(!self.cancel_overlapping_attempts() && declined_items.is_empty());
            }
            (_, Some(call)) if purpose == Purpose::Hedge => {
                item_indexes.iter().for_each(|&index| self.items[index].reset_owner(call.peer));
            }
            (Err(error), Some(call))
                if error.kind() != ErrorKind::Overloaded
                    || self.has_replicas(&item_indexes) && call.try_retry() =>
            {
                tracing::debug!(peer = %call.peer, %error, "owner failed");
                metrics::counter!("vlake_query_failovers_total").increment(1);
                // An owner that refuses a costly call still has capacity for the others.
                if !call.is_costly || error.kind() != ErrorKind::Overloaded {
                    call.penalize_peer(self.context.resources.options.peer_penalty);
                }
                self.permit = None;
            }
            // After a refusal, reading the store would add load to a cluster that has too much.
            (Err(error), _) => self.defer_error(error, item_indexes)?,
            (Ok(_), _) => {
                unreachable!("only a hedge's output is discarded, and a hedge has a call")
            }
        }
        Ok(false)
    }

    /// Updates what this node knows about the owner, and the limit on rounds.
    fn record_reply(&self, attempt: &Attempt<'a, W>, reply: &Reply<W>) {
        let (Some(call), context) = (&attempt.call, self.context) else { return };
        // A costly call yields to the others on its owner, so its latency says nothing about theirs.
        let priority = if context.is_sliced() { Priority::Background } else { context.priority };
        let queue_delay = match reply {
            Ok((_, declined_items)) => {
                if !declined_items.is_empty() {
                    let keys = declined_items.iter().map(|&item| self.work.get_placement_key(item));
                    call.record_declines(keys.flatten());
                }
                call.record_answer(priority)
            }
            Err(error) => {
                call.record_error();
                if error.kind() != ErrorKind::Overloaded {
                    return;
                }
                Duration::MAX
            }
        };
        if priority == Priority::Foreground && !call.is_local && attempt.purpose != Purpose::Hedge {
            let has_read_store = context.get_read_count() > attempt.initial_read_count;
            context.resources.admission.peer_limit.record_call(
                queue_delay,
                attempt.weight,
                has_read_store,
            );
        }
    }

    fn has_replicas(&self, item_indexes: &[usize]) -> bool {
        item_indexes.iter().all(|&index| self.items[index].has_untried_owner())
    }

    /// An output cannot be split, so an attempt that has an answered item is useless. Returns whether there was one.
    fn cancel_overlapping_attempts(&mut self) -> bool {
        let (items, attempt_count) = (&mut self.items, self.attempts.len());
        self.attempts.retain(|attempt| {
            let is_useful = attempt.item_indexes.iter().all(|&index| !items[index].is_answered);
            if !is_useful
                && attempt.progress != Progress::Abandoned
                && let Some(call) = &attempt.call
            {
                attempt.item_indexes.iter().for_each(|&index| items[index].reset_owner(call.peer));
            }
            is_useful
        });
        self.attempts.len() < attempt_count
    }

    /// A refusal, or a failure of the store, says nothing about the other running calls for `item_indexes`, which get one
    /// more `fallback_delay`. Any other error is about the snapshot, and is final.
    fn defer_error(&mut self, error: Error, item_indexes: Vec<usize>) -> Result<()> {
        let is_transient = matches!(error.kind(), ErrorKind::Overloaded | ErrorKind::Unavailable);
        if !is_transient || !self.has_attempts(&item_indexes) {
            return Err(error);
        }
        let expires_at = Instant::now() + self.context.resources.options.fallback_delay;
        let deferred = DeferredError { error, item_indexes: Vec::new(), expires_at };
        self.deferred_error.get_or_insert(deferred).item_indexes.extend(item_indexes);
        Ok(())
    }

    /// Applies the [`HedgePolicy`] to each running call. Returns the time until the next check.
    fn check_attempts(&mut self) -> Result<Duration> {
        let (policy, view, context) =
            (self.create_policy(), self.peers.cluster.get_view(), self.context);
        let (peer_penalty, attempt_count) =
            (context.resources.options.peer_penalty, self.attempts.len());
        let mut next_delay = policy.get_check_interval();
        for index in 0..attempt_count {
            let Attempt { call: Some(call), item_indexes, progress, advanced_at, .. } =
                &self.attempts[index]
            else {
                continue;
            };
            if *progress == Progress::Abandoned {
                continue;
            }
            if call.is_local && context.resources.admission.cpu_queue.slices.has_running_slices() {
                self.peers.loads.lock_state().record_running_slices(call.peer);
            }
            let elapsed_time = call.started_at.elapsed();
            // Measurements age in their queues, and a short stall of an owner must not send them all to the store.
            let max_age = if call.is_costly {
                context.resources.options.fallback_delay / 2
            } else {
                Duration::MAX
            };
            let status = CallStatus {
                elapsed_time,
                search_age: max_age.min(call.started_at - context.started_at),
                time_to_deadline: context
                    .get_deadline()
                    .get_remaining_time()
                    .saturating_add(elapsed_time),
                peer_silence: call.get_peer_silence(),
                is_overtaken: call.is_overtaken(),
                is_peer_reachable: view.find_member(call.peer).is_none_or(|it| it.is_reachable),
            };
            let (mut verdict, mut delay) = policy.judge_call(status);
            if !call.is_local && policy.is_owner_busy(status) {
                context.record_busy_owner();
            }
            // The wait in an owner's queue looks like silence if this node has no other calls to it, and reading the
            // store would cost many times the scan. So the call of a large search only gets a hedge while it advances.
            let max_stall_time = policy.get_max_stall_time(status).max(2 * PROGRESS_INTERVAL);
            let is_held =
                advanced_at.as_ref().is_some_and(|it| it.lock().elapsed() < max_stall_time)
                    && status.is_peer_reachable
                    && matches!(verdict, Verdict::Lost | Verdict::Stalled)
                    && (self.work.measure_stored_bytes(self.items.iter().map(|it| it.item)))
                        .is_none_or(|size_bytes| size_bytes >= MIN_HELD_SIZE_BYTES);
            if is_held {
                (verdict, delay) = (Verdict::Late, policy.get_check_interval());
            }
            // A costly call is late by itself, so only the silence of its owner counts.
            let (is_costly, is_silent) = (context.is_sliced(), policy.is_silent(status));
            if verdict == Verdict::Stalled || is_silent || is_costly && verdict != Verdict::OnTime {
                self.permit = None;
            }
            let may_hedge = *progress != Progress::Hedged
                && context.priority == Priority::Foreground
                && (!is_costly || is_silent || is_held)
                && self.has_replicas(item_indexes);
            let new_progress = match verdict {
                Verdict::OnTime => *progress,
                Verdict::Stalled => {
                    call.penalize_peer(peer_penalty);
                    Progress::Abandoned
                }
                Verdict::Lost if call.try_retry() => Progress::Abandoned,
                Verdict::Late | Verdict::Lost if may_hedge => {
                    if *progress == Progress::OnTime && !is_costly {
                        call.penalize_late_peer(peer_penalty);
                    }
                    if call.try_retry() { Progress::Hedged } else { Progress::Late }
                }
                Verdict::Late | Verdict::Lost => *progress,
            };
            if new_progress != Progress::Abandoned {
                next_delay = next_delay.min(delay);
            }
            let is_changed =
                std::mem::replace(&mut self.attempts[index].progress, new_progress) != new_progress;
            if is_changed && new_progress != Progress::Late {
                metrics::counter!("vlake_query_hedges_total").increment(1);
            }
            if is_changed && new_progress == Progress::Hedged {
                self.start_attempts(self.attempts[index].item_indexes.clone(), Purpose::Hedge);
            }
        }
        self.start_failover()?;
        let has_new_attempts = self.attempts.len() > attempt_count;
        Ok(if has_new_attempts { next_delay.min(policy.get_first_delay()) } else { next_delay })
    }
}

/// Polls `attempts` in order. Returns the first reply, with the index of its attempt.
async fn wait_for_reply<W: Work>(attempts: &mut [Attempt<'_, W>]) -> (usize, Reply<W>) {
    poll_fn(|task| {
        for (index, attempt) in attempts.iter_mut().enumerate() {
            if let Poll::Ready(reply) = attempt.reply.poll_unpin(task) {
                return Poll::Ready((index, reply));
            }
        }
        Poll::Pending
    })
    .await
}
