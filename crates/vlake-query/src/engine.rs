//! The public interface, and the state that all queries of a node share.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};
use vlake_api::{BatchSearchRequest, BatchSearchResponse, SearchRequest, SearchResponse};
use vlake_catalog::{BaseRun, Catalog, DataFile, DeltaRun, Generation, Snapshot};
use vlake_cluster::{Cluster, Role, Service};
use vlake_core::{Environment, ErrorKind, FileId, MemoryBudget, Result};
use vlake_storage::{DiskCache, Pacer, Pacing, Store};

use crate::admission::Admission;
use crate::backlog_history::BacklogHistory;
use crate::hints::Change;
use crate::index_view::ModelSlot;
use crate::loader::Loader;
use crate::memory_usage::MemoryUsage;
use crate::peer_loads::PeerLoads;
use crate::read_budget::ReadBudget;
use crate::recall_monitor::Sampler;
use crate::residency::{Need, Planner};
use crate::shard::ShardSlot;
use crate::shared_scan::SharedScans;
use crate::table::TableState;
use crate::uncovered::FileSlot;
use crate::weak_map::{ObjectKey, WeakMap};
use crate::{
    QueryOptions, admission, calibration, coordinator, hints, memory_usage, recall_monitor,
    remote_round, residency, table, uncovered,
};

/// Cheap to clone. Its background tasks end when the last clone is dropped.
#[derive(Clone)]
pub struct QueryEngine {
    pub(crate) engine: Arc<Engine>,
    _shutdown_guard: Arc<DropGuard>,
}

impl QueryEngine {
    /// Every node runs an engine, but only a node with the query role holds shards.
    pub fn start(
        environment: Environment,
        store: Arc<dyn Store>,
        catalog: Catalog,
        cluster: Cluster,
        disk_cache: Option<DiskCache>,
        options: QueryOptions,
    ) -> Self {
        let local = cluster.get_view().find_member(cluster.get_address()).cloned();
        let memory = options.split_memory();
        let thread_count = environment.get_compute().get_thread_count();
        let engine = Arc::new(Engine {
            is_query_node: local.is_some_and(|member| member.roles.contains(&Role::Query)),
            point_read_pacer: Pacer::new(Pacing::for_point_reads(&*store)),
            loader: Loader::new(store, disk_cache, &options),
            tables: ArcSwap::default(),
            models: WeakMap::default(),
            shards: WeakMap::default(),
            files: WeakMap::default(),
            file_vector_budget: MemoryBudget::new(memory.file_vector_bytes),
            file_code_budget: MemoryBudget::new(memory.file_code_bytes),
            overlay_budget: MemoryBudget::new(memory.max_overlay_bytes),
            warm_up_budget: MemoryBudget::new(memory.warm_up_buffer_bytes),
            read_budget: ReadBudget::new(memory.read_buffer_bytes),
            shared_scans: SharedScans::new(),
            planner: Planner::new(options.max_load_bytes_per_thread * thread_count),
            pacer: Pacer::new(Pacing::SHARD_LOADS),
            peer_loads: PeerLoads::default(),
            admission: Admission::new(&options, thread_count),
            backlog_history: BacklogHistory::default(),
            sampler: Sampler::default(),
            shutdown: CancellationToken::new(),
            environment,
            catalog,
            cluster,
            options,
        });
        engine.spawn_background(admission::run_delay_probes(engine.clone()));
        engine.spawn_background(recall_monitor::run_monitor(engine.clone()));
        engine.spawn_background(residency::run_planner(engine.clone()));
        engine.spawn_background(engine.clone().run_pacers());
        if engine.is_query_node {
            remote_round::register_service(&engine);
            uncovered::register_service(&engine);
            hints::register_services(&engine);
            calibration::register_service(&engine);
            engine.spawn_background(engine.clone().run_table_discovery());
        }
        Self { _shutdown_guard: Arc::new(engine.shutdown.clone().drop_guard()), engine }
    }

    /// Fails with `Overloaded` if a search would be refused now. A server calls this before it
    /// parses a request, which makes a refusal much cheaper than an answer.
    pub fn check_admission(&self) -> Result<()> {
        self.engine.admission.check_capacity()
    }

    /// The memory that the index takes on this node, as of the last change.
    pub fn get_memory_usage(&self) -> MemoryUsage {
        memory_usage::measure_memory(&self.engine)
    }

    pub async fn search(&self, table: &str, request: SearchRequest) -> Result<SearchResponse> {
        coordinator::search(&self.engine, table, request).await
    }

    pub async fn search_batch(
        &self,
        table: &str,
        request: BatchSearchRequest,
    ) -> Result<BatchSearchResponse> {
        coordinator::search_batch(&self.engine, table, request).await
    }

    /// Returns when this node has loaded its share of every table, as far as its memory allows.
    /// Queries are answered meanwhile. Does not return while the store is unavailable.
    pub async fn wait_for_own_shards(&self) {
        self.engine.wait_until_warm(Need::Owned).await;
    }

    /// As [`Self::wait_for_own_shards`], and also for all other shards if the whole index fits.
    pub async fn wait_until_warm(&self) {
        self.engine.wait_until_warm(Need::Optional).await;
    }

    /// Returns when the other query nodes have loaded their shares, or after `timeout`. A node
    /// calls this after it has announced that it is draining.
    pub async fn hand_over_shards(&self, timeout: Duration) {
        hints::wait_for_peers(&self.engine, timeout).await;
    }

    /// Sends a data file that is about to be committed to the nodes that will scan it.
    ///
    /// Like all `warm_` methods, it returns when the reachable nodes are done, and never fails.
    /// The caller bounds the wait; the nodes carry on if it stops waiting. `seen` is a snapshot
    /// on which the operation could be committed.
    pub async fn warm_file(&self, seen: &Snapshot, file: &DataFile, content: Bytes) {
        hints::send_file(&self.engine, seen, file, content).await;
    }

    /// Has the query nodes load the next delta run of `generation`, which is current or was passed
    /// to [`Self::warm_generation`]. A merged run needs no hint.
    pub async fn warm_delta(&self, seen: &Snapshot, generation: &Generation, delta: &DeltaRun) {
        let change = Change::Delta { model: generation.model.clone(), delta: delta.clone() };
        hints::send_change(&self.engine, seen, change).await;
    }

    /// Has the query nodes load the result of a fold of `seen`'s generation.
    pub async fn warm_base(&self, seen: &Snapshot, shard: usize, base: &BaseRun) {
        let Some(generation) = seen.get_generation() else { return };
        let change = Change::Base { model: generation.model.clone(), shard, base: base.clone() };
        hints::send_change(&self.engine, seen, change).await;
    }

    /// Has the query nodes load the generation of `seen`'s build.
    pub async fn warm_generation(&self, seen: &Snapshot, generation: &Generation) {
        hints::send_change(&self.engine, seen, Change::Generation(generation.clone())).await;
    }

    /// Has a query node find the `search_effort` of a generation, best after
    /// [`Self::warm_generation`]. Fails with `Unavailable` if no query node answers.
    pub async fn calibrate_generation(
        &self,
        seen: &Snapshot,
        generation: &Generation,
    ) -> Result<f32> {
        calibration::request_calibration(&self.engine, seen, generation).await
    }
}

pub(crate) struct Engine {
    pub environment: Environment,
    pub catalog: Catalog,
    pub cluster: Cluster,
    pub options: QueryOptions,
    pub is_query_node: bool,
    pub loader: Loader,
    tables: ArcSwap<FxHashMap<Arc<str>, Arc<TableState>>>,
    pub models: WeakMap<ObjectKey, ModelSlot>,
    /// By base run and its `file_id_end`: a fold may keep the object and move its end.
    pub shards: WeakMap<(ObjectKey, FileId), ShardSlot>,
    pub files: WeakMap<ObjectKey, FileSlot>,
    pub file_vector_budget: MemoryBudget,
    pub file_code_budget: MemoryBudget,
    pub overlay_budget: MemoryBudget,
    pub read_budget: ReadBudget,
    /// Apart from `read_budget`, so that a cold probe does not wait behind the load of a shard.
    pub warm_up_budget: MemoryBudget,
    pub shared_scans: SharedScans,
    pub planner: Planner,
    pub pacer: Pacer,
    pub point_read_pacer: Pacer,
    pub peer_loads: PeerLoads,
    pub admission: Admission,
    pub backlog_history: BacklogHistory,
    pub sampler: Sampler,
    shutdown: CancellationToken,
}

impl Engine {
    pub fn spawn_background(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.shutdown.clone().run_until_cancelled_owned(task);
        self.environment.spawn(async move {
            task.await;
        });
    }

    /// Returns `None` if the background tasks have ended, on which `wait` may depend.
    pub async fn run_until_shutdown<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        self.shutdown.run_until_cancelled(wait).await
    }

    pub fn register_handler<Request, Response, Reply>(
        self: &Arc<Self>,
        service: &Service<Request, Response>,
        handler: impl Fn(Arc<Self>, Request) -> Reply + Send + Sync + 'static,
    ) where
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Result<Response>> + Send + 'static,
    {
        let engine = self.clone();
        self.cluster.register(service, move |request| handler(engine.clone(), request));
    }

    /// Follows the table from now until it is dropped.
    pub async fn open_table(self: &Arc<Self>, name: &str) -> Result<Arc<TableState>> {
        if let Some(table) = self.tables.load().get(name) {
            return Ok(table.clone());
        }
        let mut table = Arc::new(TableState::new(Box::pin(self.catalog.open_table(name)).await?));
        let previous = self.tables.rcu(|tables| {
            let mut tables = FxHashMap::clone(tables);
            tables.entry(name.into()).or_insert_with(|| table.clone());
            tables
        });
        match previous.get(name) {
            Some(existing) => table = existing.clone(),
            None => self.spawn_background(table::follow_head(self.clone(), table.clone())),
        }
        Ok(table)
    }

    pub fn close_table(&self, name: &str) {
        self.tables.rcu(|tables| {
            let mut tables = FxHashMap::clone(tables);
            tables.remove(name);
            tables
        });
    }

    pub fn list_open_tables(&self) -> Vec<Arc<TableState>> {
        self.tables.load().values().cloned().collect()
    }

    pub async fn wait_until_warm(self: &Arc<Self>, need: Need) {
        if !self.is_query_node {
            return;
        }
        while let Err(error) = self.open_all_tables().await {
            tracing::warn!(%error, "could not list the tables to warm");
            sleep(self.options.retry_interval).await;
        }
        self.planner.wait_until_loaded(need).await;
        for table in self.list_open_tables() {
            table.load_head(self).await;
        }
    }

    async fn run_pacers(self: Arc<Self>) {
        let [uncovered, exact] = self.shared_scans.get_pacers();
        let pacers = [&self.pacer, &self.point_read_pacer, uncovered, exact];
        vlake_storage::run_pacers(&**self.loader.get_store(), &pacers).await;
    }

    async fn run_table_discovery(self: Arc<Self>) {
        loop {
            sleep(self.options.table_discovery_interval).await;
            if let Err(error) = self.open_all_tables().await {
                tracing::warn!(%error, "could not list the tables");
            }
        }
    }

    async fn open_all_tables(self: &Arc<Self>) -> Result<()> {
        let mut is_complete = true;
        for name in self.catalog.list_tables().await? {
            // One table that is damaged or was dropped meanwhile must not keep the others cold.
            if let Err(error) = self.open_table(&name).await {
                tracing::warn!(table = name, %error, "could not open a table");
                is_complete &= error.kind() != ErrorKind::Unavailable;
            }
        }
        self.planner.record_table_listing(is_complete);
        Ok(())
    }
}
