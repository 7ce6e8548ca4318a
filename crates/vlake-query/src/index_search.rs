//! Drives the rounds of one index search, and serves the rounds of other coordinators.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_cluster::{Address, Service};
use vlake_core::{Error, Neighbor, Priority, Result, SnapshotId};
use vlake_index::{Model, Probe, Query, Round, RoundResult, Search};

use crate::engine::{Context, Engine};
use crate::fan_out::{CALL_TIMEOUT, Work, distribute_work};
use crate::index_view::IndexView;
use crate::resident_scan::DiskReaders;
use crate::table::TableState;

const SCAN_ROUND: Service<RoundRequest, Reply<RoundResult>> = Service::new("query.scan_round.v1");

/// What every request to an owner names. The owner answers for exactly this snapshot.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct QueryHeader {
    pub table: Arc<str>,
    pub snapshot: SnapshotId,
    /// Little-endian `f32` values.
    vector: Bytes,
}

impl QueryHeader {
    pub fn new(table: &str, snapshot: SnapshotId, vector: &[f32]) -> Self {
        let bytes: Vec<_> = vector.iter().map(|value| value.to_le_bytes()).collect();
        Self { table: table.into(), snapshot, vector: bytes.into_flattened().into() }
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
    /// The owner uses its last hint of it, which is close enough to measure recall.
    pending_model: Option<Arc<str>>,
    is_background: bool,
    round: Round,
}

#[derive(Default)]
pub(crate) struct Answer {
    /// Nearest first.
    pub neighbors: Vec<Neighbor>,
    pub probed_cluster_count: u64,
    pub scanned_row_count: u64,
    /// See [`Search::get_rescore_count`].
    pub rescore_count: Option<usize>,
}

pub(crate) async fn search_index(
    context: &Context<'_>,
    table: &Arc<TableState>,
    index: &Arc<IndexView>,
    vector: &[f32],
    k: usize,
    effort: f32,
) -> Result<Answer> {
    let report_error = |error: &Error| table.report_index_error(context.engine, index, error);
    let model = index.load_model(context).await.inspect_err(report_error)?;
    let mut query = Query::new(model, vector);
    let mut search = Search::new(&query, k, effort);
    while let Some(mut round) = search.plan_round(&query) {
        if context.is_inline(index.estimate_value_count(model, &round))
            && let Some(result) = index.scan_resident(model, &mut query, &round, None)
        {
            search.absorb(result);
            continue;
        }
        if index.is_round_resident(model, &round, context.engine.loader.disk.is_some()) {
            let job = PoolJob::new(context, index, model, vector);
            let remaining_round;
            (remaining_round, search) =
                context.compute(move || (job.continue_search(&mut search, round), search)).await;
            let Some(remaining_round) = remaining_round else { break };
            round = remaining_round;
        }
        let probes = std::mem::take(&mut round.probes);
        let work = RoundWork { context, index, model, vector, round, probes };
        search.absorb(Box::pin(work.distribute(table)).await.inspect_err(report_error)?);
    }
    Ok(Answer {
        probed_cluster_count: search.get_probed_cluster_count() as u64,
        scanned_row_count: search.get_scanned_row_count(),
        rescore_count: search.get_rescore_count(&query),
        neighbors: search.finish(&query),
    })
}

/// A scan of resident sections that is too long for an I/O thread, or reads the disk cache.
struct PoolJob {
    index: Arc<IndexView>,
    model: Arc<Model>,
    vector: Vec<f32>,
    disk: DiskReaders,
}

impl PoolJob {
    fn new(
        context: &Context<'_>,
        index: &Arc<IndexView>,
        model: &Arc<Model>,
        vector: &[f32],
    ) -> Self {
        let disk = DiskReaders::new(context.engine.loader.disk.clone());
        Self { index: index.clone(), model: model.clone(), vector: vector.to_vec(), disk }
    }

    fn scan_round(self, round: &Round) -> Option<RoundResult> {
        let mut query = Query::new(&self.model, &self.vector);
        self.index.scan_resident(&self.model, &mut query, round, Some(&self.disk))
    }

    /// Runs `round` and all that follow. Returns the first one that this node cannot complete.
    fn continue_search(self, search: &mut Search, mut round: Round) -> Option<Round> {
        let mut query = Query::new(&self.model, &self.vector);
        while let Some(result) =
            self.index.scan_resident(&self.model, &mut query, &round, Some(&self.disk))
        {
            search.absorb(result);
            round = search.plan_round(&query)?;
        }
        Some(round)
    }
}

struct RoundWork<'a> {
    context: &'a Context<'a>,
    index: &'a Arc<IndexView>,
    model: &'a Model,
    vector: &'a [f32],
    /// Without its `probes`.
    round: Round,
    probes: Vec<Probe>,
}

impl RoundWork<'_> {
    async fn distribute(self, table: &TableState) -> Result<RoundResult> {
        let (engine, index) = (self.context.engine, self.index);
        let shards = table.shard_owners.get(engine, index.snapshot.get_uuid(), index.slots.len());
        let locate_probe = |(probe_index, probe): (usize, &Probe)| {
            let shard = self.model.get_shard(probe.cluster) as usize;
            let is_resident = index.slots[shard].is_resident();
            (probe_index, if is_resident { &[] } else { &shards.owners[shard][..] })
        };
        let probes = self.probes.iter().enumerate().map(locate_probe).collect();
        let mut merged = RoundResult::default();
        for result in distribute_work(self.context, &self, probes, Vec::new()).await? {
            merged.merge(result);
        }
        Ok(merged)
    }

    fn create_round(&self, probe_indexes: Vec<usize>) -> Round {
        let mut round = self.round.clone();
        round.probes = probe_indexes.into_iter().map(|index| self.probes[index].clone()).collect();
        round
    }
}

impl Work for RoundWork<'_> {
    /// An index into `probes`.
    type Item = usize;
    type Output = RoundResult;

    async fn run_locally(&self, probes: Vec<usize>) -> Result<RoundResult> {
        scan_round(self.context, self.index, self.vector, self.create_round(probes)).await
    }

    async fn run_on_peer(&self, peer: &Address, probes: Vec<usize>) -> Result<RoundResult> {
        let IndexView { snapshot, generation, is_pending, .. } = &**self.index;
        let request = RoundRequest {
            header: QueryHeader::new(snapshot.get_table_name(), snapshot.get_id(), self.vector),
            pending_model: is_pending.then(|| generation.model.path.clone()),
            is_background: self.context.priority == Priority::Background,
            round: self.create_round(probes),
        };
        let cluster = &self.context.engine.cluster;
        let reply = cluster.call(peer, &SCAN_ROUND, &request, CALL_TIMEOUT).await?;
        self.context.count_reads(reply.read_count);
        Ok(reply.output)
    }
}

async fn scan_round(
    context: &Context<'_>,
    index: &Arc<IndexView>,
    vector: &[f32],
    mut round: Round,
) -> Result<RoundResult> {
    let model = index.load_model(context).await?;
    let result;
    if context.is_inline(index.estimate_value_count(model, &round))
        && index.is_round_resident(model, &round, false)
    {
        result = index.scan_resident(model, &mut Query::new(model, vector), &round, None);
    } else if index.is_round_resident(model, &round, context.engine.loader.disk.is_some()) {
        let job = PoolJob::new(context, index, model, vector);
        (result, round) = context.compute(move || (job.scan_round(&round), round)).await;
    } else {
        result = None;
    }
    match result {
        Some(result) => Ok(result),
        None => Box::pin(index.load_and_scan(context, vector, round)).await,
    }
}

pub(crate) fn register_service(engine: &Arc<Engine>) {
    engine.register_handler(&SCAN_ROUND, serve_round);
}

async fn serve_round(engine: Arc<Engine>, request: RoundRequest) -> Result<Reply<RoundResult>> {
    let RoundRequest { header, pending_model, is_background, round } = request;
    engine.admission.admit_peer_request()?;
    let table = engine.open_table(&header.table).await?;
    let index = match pending_model {
        None => table.load_view(&engine, header.snapshot).await?.index.clone(),
        Some(path) => {
            table.get_pending_generation().filter(|index| index.generation.model.path == path)
        }
    };
    let index = index.ok_or_else(|| {
        Error::unavailable(format!("node has no such generation for snapshot {}", header.snapshot))
    })?;
    let priority = if is_background { Priority::Background } else { Priority::Foreground };
    let context = Context::new(&engine, priority);
    let output = scan_round(&context, &index, &header.decode_vector(), round)
        .await
        .inspect_err(|error| table.report_index_error(&engine, &index, error))?;
    metrics::counter!("vlake_query_peer_scans_total").increment(1);
    Ok(Reply { output, read_count: context.get_read_count() })
}
