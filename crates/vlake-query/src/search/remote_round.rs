//! Splits a search round among the owners of its shards, and serves other coordinators' rounds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use vlake_catalog::Snapshot;
use vlake_cluster::{Address, Delivery, Service};
use vlake_core::{Deadline, Error, Priority, Result, SnapshotId};
use vlake_filter::Exclusions;
use vlake_index::{Round, RoundResult, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Searcher;
use super::executor::Executor;
use crate::admission::{Context, MeasurementPriority, Resources};
use crate::cache::{IndexView, TableState};
use crate::fan_out::{CallKey, OwnerLoad, Peers, Placement, Work, distribute_work};

const SCAN_ROUND: Service<RoundRequest, RoundReply> = Service::new("query.execute_round.v10");

/// A round with fewer shards on other nodes, such as a seed round, does not wait for a batch: it would save few writes.
const MIN_BATCHED_SHARD_COUNT: usize = 4;

/// What every request to an owner names. The owner answers for exactly this snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct QueryHeader {
    pub table: Arc<str>,
    pub snapshot: SnapshotId,
    /// Little-endian `f32` values.
    vector: Bytes,
    /// `None` for background work.
    deadline: Option<Deadline>,
    measurement_priority: Option<MeasurementPriority>,
    /// See [`Context::get_costly_cpu_time`].
    costly_cpu_time: Option<Duration>,
}

impl QueryHeader {
    pub fn new(context: &Context<'_>, snapshot: &Snapshot, vector: &[f32]) -> Self {
        let bytes: Vec<_> = vector.iter().map(|value| value.to_le_bytes()).collect();
        Self {
            table: snapshot.get_table_name().into(),
            snapshot: snapshot.get_id(),
            vector: bytes.into_flattened().into(),
            deadline: (context.priority == Priority::Foreground).then(|| context.get_deadline()),
            measurement_priority: context.measurement_priority,
            costly_cpu_time: context.get_costly_cpu_time(),
        }
    }

    /// Returns the context in which an owner serves the request.
    pub fn create_context<'a>(&self, resources: &'a Arc<Resources>) -> Context<'a> {
        let Some(deadline) = self.deadline else {
            return Context::new(resources, Priority::Background);
        };
        resources.admission.activity.record_arrival();
        match self.measurement_priority {
            Some(priority) => Context::for_measurement(resources, priority),
            None => Context::for_peer(resources, deadline, self.costly_cpu_time),
        }
    }

    /// The same for all calls of one search.
    pub fn compute_call_key(&self) -> CallKey {
        xxh3_64_with_seed(&self.vector, xxh3_64_with_seed(self.table.as_bytes(), self.snapshot))
    }

    pub fn decode_vector(&self) -> Vec<f32> {
        self.vector.as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply<T> {
    pub output: T,
    pub read_count: u64,
}

#[derive(Serialize, Deserialize)]
struct RoundRequest {
    header: QueryHeader,
    /// Selects an unpublished generation, for its calibration, in place of the snapshot's own.
    /// The owner takes its runs from the last hint, and the tombstones from the snapshot.
    pending_model: Option<Arc<str>>,
    /// The shards that have no other owner. The owner declines others that it has not loaded yet.
    required_shards: Vec<ShardId>,
    round: Round,
    exclusions: Exclusions,
}

/// With the shards that the owner has declined.
type RoundOutput = (RoundResult, Vec<ShardId>);

/// With the CPU time of a background round, and the load of the owner.
type RoundReply = (Reply<RoundOutput>, Duration, OwnerLoad);

pub(super) async fn distribute_round(
    peers: &Peers,
    context: &Context<'_>,
    table: &TableState,
    executor: &Executor,
    round: Round,
) -> Result<RoundResult> {
    let index = &executor.index;
    let map = table.placement_cache.get_map(peers, index.snapshot.get_uuid(), index.slots.len());
    let has_disk = index.loader.disk.is_some();
    let locate_shard = |shard: ShardId| {
        let (slot, placement) = (&index.slots[shard as usize], &map.placements[shard as usize]);
        let remote_owners = placement.get_remote_owners();
        let is_warm_owner = placement.is_owner && slot.is_warm();
        let is_hedged = has_disk && !remote_owners.is_empty();
        if slot.is_resident() || is_warm_owner && !is_hedged {
            (shard, &[][..])
        } else if is_warm_owner {
            (shard, &placement.owners[..])
        } else {
            (shard, remote_owners)
        }
    };
    let shards: Vec<_> = round.list_shards(&executor.model).map(locate_shard).collect();
    let remote_count = shards.iter().filter(|(_, owners)| !owners.is_empty()).count();
    let send_at =
        (remote_count >= MIN_BATCHED_SHARD_COUNT).then(|| context.select_send_time()).flatten();
    let placements = &map.placements;
    let header = QueryHeader::new(context, &index.snapshot, &executor.vector);
    let work = RoundWork { peers, placements, context, executor, header, round, send_at };
    let mut results = distribute_work(peers, context, &work, shards).await?.into_iter();
    let mut merged = results.next().unwrap_or_default();
    results.for_each(|result| merged.merge(result));
    Ok(merged)
}

struct RoundWork<'a> {
    peers: &'a Peers,
    context: &'a Context<'a>,
    executor: &'a Executor,
    placements: &'a [Placement],
    header: QueryHeader,
    round: Round,
    send_at: Option<Instant>,
}

impl RoundWork<'_> {
    /// `shards` are sorted.
    fn create_round(&self, shards: &[ShardId]) -> Round {
        self.round.select(&self.executor.model, shards)
    }
}

impl Work for RoundWork<'_> {
    type Item = ShardId;
    type Output = RoundResult;

    async fn run_locally(&self, shards: Vec<ShardId>) -> Result<RoundResult> {
        self.executor.execute_round(self.context, self.create_round(&shards)).await
    }

    async fn run_on_peer(&self, peer: &Address, shards: Vec<ShardId>) -> Result<RoundResult> {
        Ok(self.offer_to_peer(peer, shards.clone(), shards).await?.0)
    }

    async fn offer_to_peer(
        &self,
        peer: &Address,
        shards: Vec<ShardId>,
        required_shards: Vec<ShardId>,
    ) -> Result<RoundOutput> {
        let IndexView { generation, is_pending, .. } = &*self.executor.index;
        let request = RoundRequest {
            header: self.header.clone(),
            pending_model: is_pending.then(|| generation.model.path.clone()),
            required_shards,
            round: self.create_round(&shards),
            exclusions: self.executor.exclusions.clone(),
        };
        let send_at = self.send_at.filter(|send_at| *send_at > Instant::now());
        let delivery = send_at.map_or(Delivery::Cancellable, Delivery::Batched);
        let (reply, cpu_time, load) =
            self.peers.cluster.call_with_delivery(peer, &SCAN_ROUND, &request, delivery).await?;
        self.context.count_reads(reply.read_count);
        self.context.add_cpu_time(cpu_time);
        self.peers.record_load(peer, load);
        Ok(reply.output)
    }

    async fn is_advancing_on_peer(&self, peer: &Address) -> bool {
        self.peers.is_call_advancing(peer, self.header.compute_call_key()).await
    }

    fn measure_stored_bytes(&self, shards: impl Iterator<Item = ShardId>) -> Option<u64> {
        let IndexView { generation, delta_bytes, .. } = &*self.executor.index;
        let base_sizes = shards.map(|shard| generation.bases[shard as usize].object.size_bytes);
        Some(base_sizes.sum::<u64>() + delta_bytes)
    }

    fn get_send_time(&self) -> Option<Instant> {
        self.send_at
    }

    fn get_placement_key(&self, shard: ShardId) -> Option<u64> {
        Some(self.placements[shard as usize].key)
    }
}

pub(crate) fn register_service(searcher: &Arc<Searcher>) {
    searcher.peers.register_handler(&SCAN_ROUND, searcher, serve_round);
    searcher.peers.register_progress_service(&searcher.resources);
}

async fn serve_round(searcher: Arc<Searcher>, request: RoundRequest) -> Result<RoundReply> {
    let RoundRequest { header, pending_model, required_shards, mut round, exclusions } = request;
    let context = header.create_context(&searcher.resources);
    let _call = searcher.peers.track_served_call(&context, || header.compute_call_key());
    let table = searcher.cache.open_table(&header.table).await?;
    let index = match pending_model {
        None => table.load_view(&searcher.cache, header.snapshot).await?.index.clone(),
        Some(path) => table.load_measured_index(&searcher.cache, &path, header.snapshot).await?,
    };
    let index = index.ok_or_else(|| {
        Error::unavailable(format!("node has no such generation for snapshot {}", header.snapshot))
    })?;
    let mut declined_shards = Vec::new();
    let scan = async {
        let executor =
            Executor::load(&context, &index, &header.decode_vector(), exclusions).await?;
        declined_shards = round.retain_shards(&executor.model, |shard| {
            let slot = &index.slots[shard as usize];
            slot.is_warm() || slot.is_resident() || required_shards.contains(&shard)
        });
        let _permit = context.admit_peer_round(executor.predict_cpu_time(&round))?;
        let sample_count = round.sample_count;
        let mut result = executor.execute_round(&context, round).await?;
        result.prune_samples(sample_count);
        Ok(result)
    };
    let result = context
        .run_until_deadline(scan)
        .await
        .inspect_err(|error| table.report_index_error(&searcher.resources, &index, error))?;
    metrics::counter!("vlake_query_peer_scans_total").increment(1);
    let reply = Reply { output: (result, declined_shards), read_count: context.get_read_count() };
    Ok((reply, context.get_cpu_time(), searcher.peers.measure_load(&searcher.resources)))
}
