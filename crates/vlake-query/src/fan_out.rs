//! Sends the items of one step of a query to their owners, and routes around slow or dead ones.
//!
//! Each chosen peer gets one request. If it fails or is late, its items go to their next owners,
//! and the first complete answer wins. An item with no owner left is done on this node. The first
//! hedge goes only to owners that have the items loaded: a late answer is faster than a cold one.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::{self, BoxFuture, Either};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};
use vlake_cluster::{Address, Delivery, Member, Role, View};
use vlake_core::{ErrorKind, Priority, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::admission::Admission;
use crate::context::Context;
use crate::engine::Engine;

/// Ends calls that hang. A slow call has been hedged long before.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(1800);

/// A request is hedged when it has taken this many times the median, which a slow peer cannot raise.
const HEDGE_LATENCY_FACTOR: u32 = 4;

/// An owner that must read the store gets a hedge after this part of `fallback_delay`.
const COLD_HEDGE_DIVISOR: u32 = 4;

/// Each call moves the estimate of the median towards its latency, by one part in this many.
const LATENCY_STEP_DIVISOR: u32 = 128;
const MIN_LATENCY_STEP: Duration = Duration::from_micros(10);

/// More peers get fewer calls each, so a batch takes longer to fill. This holds a node to 4,000
/// request packets a second, in a cluster of up to 32. See journal/peer-transport.md.
const NODES_PER_BATCH_MILLISECOND: usize = 4;
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(2);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(8);

/// The same in every generation, so that a swap moves no shard to another node.
fn compute_shard_key(table_uuid: u128, shard: usize) -> u64 {
    xxh3_64_with_seed(&table_uuid.to_le_bytes(), shard as u64)
}

/// A packet costs more CPU time than a short scan. With few searches in flight, none would share it.
pub(crate) fn select_delivery(engine: &Engine, owners: &OwnerTable) -> Delivery {
    if engine.admission.get_running_count() < engine.options.min_batched_query_count {
        return Delivery::Immediate;
    }
    let milliseconds = (owners.node_count / NODES_PER_BATCH_MILLISECOND) as u64;
    Delivery::Batched(
        Duration::from_millis(milliseconds).clamp(MIN_BATCH_INTERVAL, MAX_BATCH_INTERVAL),
    )
}

/// Whether this node should have the shard or file with `key` loaded.
pub(crate) fn is_holder(engine: &Engine, members: &View, key: u64) -> bool {
    let holders = members.select_holders(Role::Query, key, engine.options.replica_count);
    holders.iter().any(|member| member.address == *engine.cluster.get_address())
}

/// The reachable owners of `key`, or none if this node is an owner itself.
pub(crate) fn select_remote_owners(engine: &Engine, members: &View, key: u64) -> Vec<Address> {
    let owners = members.select_owners(Role::Query, key, engine.options.replica_count);
    let placement = Placement::new(engine, &owners, &[]);
    if placement.is_owner { Vec::new() } else { placement.remote_owners }
}

/// Where a shard or file is, as seen from this node.
pub(crate) struct Placement {
    /// Only the reachable ones.
    pub remote_owners: Vec<Address>,
    /// Whether other nodes send their scans here.
    pub is_owner: bool,
    /// Whether this node should load it.
    pub is_assignee: bool,
}

impl Placement {
    fn new(engine: &Engine, owners: &[&Member], assignees: &[&Member]) -> Self {
        let is_local = |member: &&Member| member.address == *engine.cluster.get_address();
        let remote_owners = owners.iter().filter(|owner| owner.is_reachable && !is_local(owner));
        Self {
            remote_owners: remote_owners.map(|owner| owner.address.clone()).collect(),
            is_owner: owners.iter().any(is_local),
            is_assignee: assignees.iter().any(is_local),
        }
    }
}

/// Caches the placements of the shards of one table, for each shard count of its generations.
#[derive(Default)]
pub(crate) struct ShardOwners(ArcSwap<Vec<Arc<OwnerTable>>>);

pub(crate) struct OwnerTable {
    view_version: u64,
    table_uuid: u128,
    /// The query nodes in this node's zone.
    node_count: usize,
    pub placements: Vec<Placement>,
}

impl ShardOwners {
    pub fn get(&self, engine: &Engine, table_uuid: u128, shard_count: usize) -> Arc<OwnerTable> {
        let (members, tables) = (engine.cluster.get_view(), self.0.load());
        let current_tables = tables
            .iter()
            .filter(|it| (it.view_version, it.table_uuid) == (members.version, table_uuid));
        if let Some(table) = current_tables.clone().find(|it| it.placements.len() == shard_count) {
            return table.clone();
        }
        let keys: Vec<_> =
            (0..shard_count).map(|shard| compute_shard_key(table_uuid, shard)).collect();
        let owners = members.assign_owners(Role::Query, &keys, engine.options.replica_count);
        let assignees = members.assign_loaders(Role::Query, &keys, engine.options.replica_count);
        let placements = (owners.iter().zip(&assignees))
            .map(|(owners, assignees)| Placement::new(engine, owners, assignees))
            .collect();
        let mut nodes = members.rank_members(Role::Query, 0);
        nodes.retain(|node| node.zone == *engine.cluster.get_zone());
        let table = Arc::new(OwnerTable {
            view_version: members.version,
            table_uuid,
            node_count: nodes.len(),
            placements,
        });
        self.0.store(Arc::new(current_tables.cloned().chain([table.clone()]).collect()));
        table
    }
}

/// What this node has seen of its calls to each peer.
#[derive(Default)]
pub(crate) struct PeerLoads(Mutex<LoadState>);

#[derive(Default)]
struct LoadState {
    peers: FxHashMap<Address, PeerLoad>,
    median_latency: Duration,
}

#[derive(Default)]
struct PeerLoad {
    call_count: usize,
    penalized_until: Option<Instant>,
}

/// Counts as a call in flight until it is dropped.
struct Call<'a> {
    loads: &'a PeerLoads,
    peer: &'a Address,
    priority: Priority,
    started_at: Instant,
    hedge_delay: Duration,
}

impl PeerLoads {
    fn start_call<'a>(&'a self, peer: &'a Address, priority: Priority) -> Call<'a> {
        let mut state = self.0.lock();
        state.peers.entry(peer.clone()).or_default().call_count += 1;
        let hedge_delay = state.median_latency * HEDGE_LATENCY_FACTOR;
        Call { loads: self, peer, priority, started_at: Instant::now(), hedge_delay }
    }
}

impl Call<'_> {
    fn record_success(&self, admission: &Admission) {
        if self.priority == Priority::Background {
            return;
        }
        let latency = self.started_at.elapsed();
        let median = &mut self.loads.0.lock().median_latency;
        let step = MIN_LATENCY_STEP.max(*median / LATENCY_STEP_DIVISOR);
        *median = latency.clamp(median.saturating_sub(step), *median + step);
        admission.record_median_call_latency(*median);
    }

    fn penalize_peer(&self, penalty: Duration) {
        if let Some(peer) = self.loads.0.lock().peers.get_mut(self.peer) {
            peer.penalized_until = Some(Instant::now() + penalty);
        }
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if let Some(peer) = self.loads.0.lock().peers.get_mut(self.peer) {
            peer.call_count -= 1;
        }
    }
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
}

/// An item with the peers that own it.
type OwnedItem<'a, W> = (<W as Work>::Item, &'a [Address]);

/// The items that each chosen peer gets, and those that have no owner left.
type Assignment<'a, W> = (Vec<(&'a Address, Vec<OwnedItem<'a, W>>)>, Vec<<W as Work>::Item>);

fn assign_items<'a, W: Work>(
    engine: &Engine,
    items: Vec<OwnedItem<'a, W>>,
    tried_peers: &[&'a Address],
) -> Assignment<'a, W> {
    let mut local_items = Vec::new();
    let mut groups: Vec<(&Address, Vec<OwnedItem<'a, W>>)> = Vec::new();
    let view = engine.cluster.get_view();
    let (state, now) = (engine.peer_loads.0.lock(), Instant::now());
    for (item, owners) in items {
        // A peer that gets a request anyway is preferred, which keeps the fan-out small, unless it
        // has more than twice as many calls in flight as the other owner.
        let compute_cost = |peer: &&Address| {
            let load = state.peers.get(*peer);
            let is_penalized = load.is_some_and(|load| load.penalized_until > Some(now));
            let is_new = groups.iter().all(|(chosen, _)| chosen != peer);
            let call_count = load.map_or(0, |load| load.call_count);
            let member = view.find_member(peer);
            let is_degraded = member.is_some_and(|member| member.is_degraded);
            let is_distant = member.is_some_and(|it| it.zone != *engine.cluster.get_zone());
            let load_cost = if is_new { 2 * call_count + 3 } else { call_count };
            (is_degraded, is_penalized, is_distant, load_cost)
        };
        let untried_owners = owners.iter().filter(|peer| !tried_peers.contains(peer));
        let Some(peer) = untried_owners.min_by_key(compute_cost) else {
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
pub(crate) fn distribute_work<'a, W: Work>(
    context: &'a Context<'a>,
    work: &'a W,
    items: Vec<OwnedItem<'a, W>>,
    tried_peers: Vec<&'a Address>,
) -> BoxFuture<'a, Result<Vec<W::Output>>> {
    let (groups, local_items) = assign_items::<W>(context.engine, items, &tried_peers);
    let calls: Vec<_> = groups
        .into_iter()
        .map(|(peer, group)| call_with_hedging(context, work, peer, group, tried_peers.clone()))
        .collect();
    let run_local_items = async move {
        if local_items.is_empty() {
            Ok(None)
        } else {
            work.run_locally(local_items).await.map(Some)
        }
    };
    // The requests are sent first, so that the peers work while this node does.
    future::try_join(future::try_join_all(calls), run_local_items)
        .map(|outputs| {
            let (remote, local) = outputs?;
            Ok(remote.into_iter().flatten().chain(local).collect())
        })
        .boxed()
}

/// Never returns if an owner fails, or has not loaded one of its items.
async fn call_warm_owners<'a, W: Work>(
    context: &Context<'_>,
    work: &W,
    items: Vec<OwnedItem<'a, W>>,
    tried_peers: &[&'a Address],
) -> Result<Vec<W::Output>> {
    let (groups, _) = assign_items::<W>(context.engine, items, tried_peers);
    let mut calls = Vec::new();
    for (peer, group) in groups {
        calls.push(async move {
            let _call = context.engine.peer_loads.start_call(peer, context.priority);
            let items = group.into_iter().map(|(item, _)| item).collect();
            match work.offer_to_peer(peer, items, Vec::new()).await {
                Ok((output, declined_items)) if declined_items.is_empty() => Ok(output),
                _ => Err(()),
            }
        });
    }
    let Ok(outputs) = future::try_join_all(calls).await else { return future::pending().await };
    Ok(outputs)
}

async fn call_with_hedging<'a, W: Work>(
    context: &'a Context<'a>,
    work: &'a W,
    peer: &'a Address,
    group: Vec<OwnedItem<'a, W>>,
    mut tried_peers: Vec<&'a Address>,
) -> Result<Vec<W::Output>> {
    let options = &context.engine.options;
    tried_peers.push(peer);
    let lacks_replica =
        |(_, owners): &&OwnedItem<'a, W>| owners.iter().all(|owner| tried_peers.contains(&owner));
    let required_items: Vec<_> =
        group.iter().filter(lacks_replica).map(|(item, _)| *item).collect();
    let has_replica = required_items.is_empty();
    let call = context.engine.peer_loads.start_call(peer, context.priority);
    // All rounds of a query share one `fallback_delay`.
    let limit_delay = |delay: Duration| {
        let remaining = options.fallback_delay.saturating_sub(context.measure_fan_out_time());
        delay.min(remaining).max(options.min_hedge_delay)
    };
    let hedge_delay = match context.priority {
        Priority::Background => options.fallback_delay,
        Priority::Foreground if has_replica => limit_delay(call.hedge_delay),
        Priority::Foreground => limit_delay(options.fallback_delay),
    };
    let items = group.iter().map(|(item, _)| *item).collect();
    let mut primary = std::pin::pin!(async {
        let (output, declined_items) = work.offer_to_peer(peer, items, required_items).await?;
        call.record_success(&context.engine.admission);
        if declined_items.is_empty() {
            return Ok(vec![output]);
        }
        let declined_group = group.iter().filter(|(item, _)| declined_items.contains(item));
        let declined_group = declined_group.copied().collect();
        let mut outputs =
            distribute_work(context, work, declined_group, tried_peers.clone()).await?;
        outputs.push(output);
        Result::<_>::Ok(outputs)
    });
    let call_next_owners = || distribute_work(context, work, group.clone(), tried_peers.clone());

    let mut outcome = timeout(hedge_delay, &mut primary).await;
    if outcome.is_err() {
        metrics::counter!("vlake_query_hedges_total").increment(1);
    }
    if outcome.is_err() && context.priority == Priority::Foreground {
        call.penalize_peer(options.peer_penalty);
        if has_replica {
            let hedge = Box::pin(call_warm_owners(context, work, group.clone(), &tried_peers));
            let first = future::select(&mut primary, hedge).map(|first| first.factor_first().0);
            outcome =
                timeout(limit_delay(options.fallback_delay / COLD_HEDGE_DIVISOR), first).await;
        }
    }
    match outcome {
        Ok(Ok(outputs)) => Ok(outputs),
        // Reading the store instead would add load to a cluster that has too much.
        Ok(Err(error)) if error.kind() == ErrorKind::Overloaded && !has_replica => Err(error),
        Ok(Err(error)) => {
            tracing::debug!(%peer, %error, "owner failed");
            metrics::counter!("vlake_query_failovers_total").increment(1);
            call.penalize_peer(options.peer_penalty);
            call_next_owners().await
        }
        Err(_late) => {
            match future::select(primary, call_next_owners()).await {
                Either::Left((Ok(outputs), _)) => Ok(outputs),
                Either::Left((Err(_), hedge)) => hedge.await,
                // A replica that refuses or fails says nothing about the first owner, whose answer
                // may also never come. Any other error is about the snapshot, and is final.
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
