//! Sends the items of one step of a query to their owners, and routes around slow or dead ones.
//!
//! Each chosen peer gets one request, and the first complete answer for its items wins:
//!
//! | The owner | Its items also go to | From the retry budget |
//! | --- | --- | --- |
//! | is late | a replica that has them loaded | yes |
//! | refuses the call | a replica | yes |
//! | answers later calls for `fallback_delay` | a replica, or else this node and the store | yes |
//! | fails, or answers nothing for that long | the same | no |
//!
//! So busy owners get little additional load, and failed ones cost no refusal.
//!
//! An item that this node scans from its disk lists the node among its owners. It is the first
//! choice, and a slow disk is routed around like a slow peer.

#[cfg(test)]
mod tests;

use std::pin::pin;
use std::time::Duration;

use futures::future::{self, BoxFuture, Either};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_cluster::Address;
use vlake_core::{ErrorKind, Priority, Result};

use super::Peers;
use super::peer_loads::Call;
use crate::admission::{Context, RoundPermit, Stage};

/// Ends calls that hang. Their callers have given up long before.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(1800);

/// A request is hedged when it has taken this many times the median, which a slow peer cannot raise.
const HEDGE_LATENCY_FACTOR: u32 = 4;

/// A late call is examined this many times in each `fallback_delay`.
const CHECKS_PER_FALLBACK_DELAY: u32 = 8;

/// Background work waits this many times `fallback_delay` for an owner that answers later calls.
const BACKGROUND_WAIT_FACTOR: u32 = 10;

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

    /// Whether `peer` is expected to decline `item`.
    fn is_cold(&self, _peer: &Address, _item: Self::Item) -> bool {
        false
    }
}

/// An item with the peers that own it.
type OwnedItem<'a, W> = (<W as Work>::Item, &'a [Address]);

type Outputs<W> = Result<Vec<<W as Work>::Output>>;

/// The items that each chosen peer gets, and those that have no owner left.
type Assignment<'a, W> = (Vec<(&'a Address, Vec<OwnedItem<'a, W>>)>, Vec<<W as Work>::Item>);

fn assign_items<'a, W: Work>(
    peers: &Peers,
    work: &W,
    items: Vec<OwnedItem<'a, W>>,
    tried_peers: &[&'a Address],
) -> Assignment<'a, W> {
    let mut local_items = Vec::new();
    let mut groups: Vec<(&Address, Vec<OwnedItem<'a, W>>)> = Vec::new();
    let view = peers.cluster.get_view();
    let (state, now) = (peers.loads.lock_state(), Instant::now());
    for (item, owners) in items {
        let compute_cost = |peer: &&Address| {
            let needs_call = groups.iter().all(|(chosen, _)| chosen != peer);
            let member = view.find_member(peer);
            let is_degraded = member.is_some_and(|member| member.is_degraded);
            let is_distant = member.is_some_and(|it| it.zone != *peers.cluster.get_zone());
            let is_remote = *peer != peers.cluster.get_address();
            let (is_cold, is_penalized) = (work.is_cold(peer, item), state.is_penalized(peer, now));
            let load_cost = state.estimate_cost(peer, needs_call, now);
            (is_cold, is_degraded, is_penalized, is_distant, is_remote, load_cost)
        };
        let untried_owners = owners.iter().filter(|peer| !tried_peers.contains(peer));
        let first_owner = untried_owners.clone().next();
        let has_choice = untried_owners.clone().nth(1).is_some();
        let peer = if has_choice { untried_owners.min_by_key(compute_cost) } else { first_owner };
        let Some(peer) = peer else {
            local_items.push(item);
            continue;
        };
        match groups.iter_mut().find(|(chosen, _)| *chosen == peer) {
            Some((_, group)) => group.push((item, owners)),
            None => groups.push((peer, vec![(item, owners)])),
        }
    }
    (groups, local_items)
}

/// Returns outputs that together cover each of `items` exactly once.
pub(crate) async fn distribute_work<'a, W: Work>(
    peers: &'a Peers,
    context: &'a Context<'a>,
    work: &'a W,
    items: Vec<OwnedItem<'a, W>>,
) -> Outputs<W> {
    if items.iter().all(|(_, owners)| owners.is_empty()) {
        return Ok(vec![work.run_locally(list_items::<W>(&items)).await?]);
    }
    let stage = context.stages.start_stage(Stage::Queue);
    let permit = match context.priority {
        Priority::Foreground => Some(context.resources.admission.peer_limit.acquire_permit().await),
        Priority::Background => None,
    };
    context.stages.start_stage(stage);
    let distribution = Distribution { peers, context, work, permit: Mutex::new(permit) };
    distribution.call_owners(items, Vec::new(), Attempt::First).await
}

fn list_items<W: Work>(items: &[OwnedItem<'_, W>]) -> Vec<W::Item> {
    items.iter().map(|(item, _)| *item).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    First,
    /// Never returns if an owner fails, or has not loaded one of its items.
    WarmHedge,
    Failover,
}

/// One call of [`distribute_work`].
struct Distribution<'a, W> {
    peers: &'a Peers,
    context: &'a Context<'a>,
    work: &'a W,
    /// Released early if an owner is silent or fails: that wait puts no load on the network.
    permit: Mutex<Option<RoundPermit<'a>>>,
}

impl<'a, W: Work> Distribution<'a, W> {
    fn call_owners(
        &self,
        items: Vec<OwnedItem<'a, W>>,
        tried_peers: Vec<&'a Address>,
        attempt: Attempt,
    ) -> BoxFuture<'_, Outputs<W>> {
        let (groups, local_items) = assign_items(self.peers, self.work, items, &tried_peers);
        let weight = if attempt == Attempt::First { 1.0 / groups.len() as f64 } else { 0.0 };
        let call_owner = |(peer, group)| {
            let tried_peers = tried_peers.iter().copied().chain([peer]).collect();
            match attempt {
                Attempt::WarmHedge => self.call_warm_owner(peer, group).left_future(),
                _ => self.call_with_hedging(peer, group, tried_peers, weight).right_future(),
            }
        };
        let calls = future::try_join_all(groups.into_iter().map(call_owner));
        let run_local_items = async move {
            if local_items.is_empty() {
                Ok(None)
            } else {
                self.work.run_locally(local_items).await.map(Some)
            }
        };
        // The requests are sent first, so that the peers work while this node does.
        future::try_join(calls, run_local_items)
            .map_ok(|(remote, local)| remote.into_iter().flatten().chain(local).collect())
            .boxed()
    }

    fn start_call(&self, peer: &'a Address) -> Call<'a> {
        let peers = self.peers;
        peers.loads.start_call(peer, peer == peers.cluster.get_address())
    }

    async fn offer_items(
        &self,
        call: &Call<'_>,
        group: &[OwnedItem<'a, W>],
        required_items: Vec<W::Item>,
    ) -> Result<(W::Output, Vec<W::Item>)> {
        let items = list_items::<W>(group);
        match call.is_local {
            true => Ok((Box::pin(self.work.run_locally(items)).await?, Vec::new())),
            false => self.work.offer_to_peer(call.peer, items, required_items).await,
        }
    }

    async fn call_warm_owner(&self, peer: &'a Address, group: Vec<OwnedItem<'a, W>>) -> Outputs<W> {
        let call = self.start_call(peer);
        match self.offer_items(&call, &group, Vec::new()).await {
            Ok((output, declined_items)) if declined_items.is_empty() => {
                call.record_answer(Priority::Foreground);
                Ok(vec![output])
            }
            _ => {
                drop(call);
                future::pending().await
            }
        }
    }

    /// `weight` is the call's share of its round. `tried_peers` includes `peer`.
    async fn call_with_hedging(
        &self,
        peer: &'a Address,
        group: Vec<OwnedItem<'a, W>>,
        tried_peers: Vec<&'a Address>,
        weight: f64,
    ) -> Outputs<W> {
        let context = self.context;
        let (options, limit) =
            (&context.resources.options, &context.resources.admission.peer_limit);
        let is_foreground = context.priority == Priority::Foreground;
        let lacks_replica = |(_, owners): &&OwnedItem<'a, W>| {
            owners.iter().all(|owner| tried_peers.contains(&owner))
        };
        let required_items: Vec<_> =
            group.iter().filter(lacks_replica).map(|(item, _)| *item).collect();
        let has_replica = required_items.is_empty();
        let call_next_owners =
            |items, attempt| self.call_owners(items, tried_peers.clone(), attempt);

        let call = self.start_call(peer);
        let mut primary = pin!(async {
            let read_count = context.get_read_count();
            let reply = self.offer_items(&call, &group, required_items).await;
            if reply.is_err() {
                call.record_error();
            }
            let queue_delay = match &reply {
                Err(error) if error.kind() == ErrorKind::Overloaded => Duration::MAX,
                Err(error) => return Err(error.clone()),
                Ok(_) => call.record_answer(context.priority),
            };
            if is_foreground && !call.is_local {
                limit.record_call(queue_delay, weight, context.get_read_count() > read_count);
            }
            let (output, declined_items) = reply?;
            if declined_items.is_empty() {
                return Ok(vec![output]);
            }
            let declined_group = group.iter().filter(|(item, _)| declined_items.contains(item));
            let mut outputs =
                call_next_owners(declined_group.copied().collect(), Attempt::Failover).await?;
            outputs.push(output);
            Result::<_>::Ok(outputs)
        });

        let call_warm_owners = || call_next_owners(group.clone(), Attempt::WarmHedge);
        let outcome = tokio::select! {
            biased;
            result = &mut primary => Some(result),
            outputs = self.hedge_call(&call, has_replica, call_warm_owners) => outputs?.map(Ok),
        };
        match outcome {
            Some(Ok(outputs)) => Ok(outputs),
            // Reading the store instead would add load to a cluster that has too much.
            Some(Err(error))
                if error.kind() == ErrorKind::Overloaded
                    && !(has_replica && self.peers.loads.try_retry()) =>
            {
                Err(error)
            }
            Some(Err(error)) => {
                tracing::debug!(%peer, %error, "owner failed");
                metrics::counter!("vlake_query_failovers_total").increment(1);
                call.penalize_peer(options.peer_penalty);
                self.permit.lock().take();
                call_next_owners(group.clone(), Attempt::Failover).await
            }
            None => {
                let failover = call_next_owners(group.clone(), Attempt::Failover);
                match future::select(primary, failover).await {
                    Either::Left((Ok(outputs), _)) => Ok(outputs),
                    Either::Left((Err(_), failover)) => failover.await,
                    // A replica that refuses or fails says nothing about the first owner, whose
                    // answer may also never come. Any other error is about the snapshot, and is final.
                    Either::Right((Err(error), primary))
                        if has_replica
                            && matches!(
                                error.kind(),
                                ErrorKind::Overloaded | ErrorKind::Unavailable
                            ) =>
                    {
                        let outputs = timeout(options.fallback_delay, primary).await;
                        outputs.ok().and_then(Result::ok).ok_or(error)
                    }
                    Either::Right((outputs, _)) => outputs,
                }
            }
        }
    }

    /// The delay grows with the median, so calls that queue together are not hedged.
    fn get_hedge_delay(&self) -> Duration {
        let delay = self.peers.loads.lock_state().median_latency * HEDGE_LATENCY_FACTOR;
        let options = &self.context.resources.options;
        delay.min(options.fallback_delay).max(options.min_hedge_delay)
    }

    /// Runs beside `call`. Returns the outputs of the warm owners, or `None` when the items should
    /// go to their next owners or the store.
    async fn hedge_call<'s>(
        &self,
        call: &Call<'_>,
        has_replica: bool,
        call_warm_owners: impl FnOnce() -> BoxFuture<'s, Outputs<W>>,
    ) -> Result<Option<Vec<W::Output>>> {
        let count_hedge = || metrics::counter!("vlake_query_hedges_total").increment(1);
        while call.started_at.elapsed() < self.get_hedge_delay() {
            sleep_until(call.started_at + self.get_hedge_delay()).await;
            // After a stall of this node, the answer may be in the socket already.
            yield_now().await;
        }
        let options = &self.context.resources.options;
        let hedge = async {
            if !has_replica || self.context.priority == Priority::Background {
                return future::pending().await;
            }
            call.penalize_late_peer(options.peer_penalty);
            while !self.peers.loads.try_retry() {
                sleep(options.fallback_delay / CHECKS_PER_FALLBACK_DELAY).await;
            }
            count_hedge();
            call_warm_owners().await
        };
        tokio::select! {
            biased;
            outputs = hedge => outputs.map(Some),
            () = self.wait_until_stalled(call) => {
                count_hedge();
                Ok(None)
            }
        }
    }

    /// Returns when `call` is not just waiting in a queue that advances.
    async fn wait_until_stalled(&self, call: &Call<'_>) {
        let options = &self.context.resources.options;
        let check_interval = options.fallback_delay / CHECKS_PER_FALLBACK_DELAY;
        let (max_wait, max_silence) = match self.context.priority {
            // All calls of a search share one `fallback_delay`, which leaves it time to read the store.
            Priority::Foreground => {
                let age = call.started_at - self.context.started_at;
                (options.fallback_delay, options.fallback_delay.saturating_sub(age))
            }
            Priority::Background => {
                (options.fallback_delay * BACKGROUND_WAIT_FACTOR, options.fallback_delay)
            }
        };
        loop {
            let (silence, usual_silence) =
                (call.get_peer_silence(), check_interval.max(self.get_hedge_delay()));
            if silence >= usual_silence {
                self.permit.lock().take();
            }
            let Some(remaining_time) =
                max_silence.max(usual_silence).checked_sub(silence).filter(|time| !time.is_zero())
            else {
                return call.penalize_peer(options.peer_penalty);
            };
            let is_lost = call.started_at.elapsed() >= max_wait && call.is_overtaken();
            if is_lost && self.peers.loads.try_retry() {
                return;
            }
            sleep(check_interval.min(remaining_time)).await;
        }
    }
}
