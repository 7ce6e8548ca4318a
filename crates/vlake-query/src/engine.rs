//! The public interface, which joins the layers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use tokio_util::sync::DropGuard;
use vlake_api::{
    BatchSearchRequest, BatchSearchResponse, CalibrateRequest, ClassAudit, GetRequest,
    MAX_BATCH_VECTOR_COUNT, SearchRequest, SearchResponse,
};
use vlake_catalog::{
    BaseRun, Catalog, DataFile, DeltaRun, Generation, LearnedClasses, MeasuredRecall, Snapshot,
    Table,
};
use vlake_cluster::Cluster;
use vlake_core::{Deadline, Environment, Reservation, Result};
use vlake_storage::{DiskCache, Store};

use crate::QueryOptions;
use crate::admission::Resources;
use crate::cache::hints::{self, Change};
use crate::cache::{
    AttributeCache, Cache, MemoryUsage, ResidencyPriority, measure_memory, search_time,
};
use crate::fan_out::Peers;
use crate::recall::{
    RecallMonitor, request_audits, request_calibration, request_class_measurement,
    request_learning, request_live_queries,
};
use crate::search::{self, GetOutput, Searcher};

/// Cheap to clone. Its background tasks end when the last clone is dropped.
#[derive(Clone)]
pub struct QueryEngine {
    searcher: Arc<Searcher>,
    monitor: Arc<RecallMonitor>,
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
        if let Some(disk_cache) = &disk_cache {
            let compute = environment.get_compute().clone();
            disk_cache.set_read_hang_handler(move || {
                if let Err(error) = compute.replace_threads() {
                    tracing::error!(%error, "hung reads of the cache disk keep their threads");
                }
            });
        }
        let peers = Arc::new(Peers::new(cluster, &options));
        let (resources, shutdown_guard) = Resources::start(environment, options);
        let cache = Cache::start(resources.clone(), peers.clone(), store, catalog, disk_cache);
        let searcher = Searcher::start(resources, peers, cache);
        let monitor = RecallMonitor::start(searcher.clone());
        Self { searcher, monitor, _shutdown_guard: Arc::new(shutdown_guard) }
    }

    /// Fails with `Overloaded` if a search would be refused now. A server calls this before it
    /// parses a request, which makes a refusal much cheaper than an answer.
    pub fn check_admission(&self) -> Result<()> {
        self.searcher.resources.admission.check_capacity()
    }

    /// Whether `table` has to learn from the searches that [`Self::check_admission`] refuses. In an
    /// overload they are most of its traffic. Call it for each of them.
    pub fn needs_refusal_samples(&self, table: &str) -> bool {
        self.searcher.traffic.needs_refusal_samples(table)
    }

    /// Samples `request` for the learner of `table`, without a search. An invalid one is ignored.
    pub async fn record_refused_search(&self, table: &str, request: SearchRequest) {
        self.searcher.traffic.record_refused_request(table, request).await;
    }

    /// The memory that the index takes on this node, as of the last change.
    pub fn get_memory_usage(&self) -> MemoryUsage {
        measure_memory(&self.searcher.cache)
    }

    /// The memory of the buffers of the reads in flight.
    pub fn get_reserved_read_bytes(&self) -> usize {
        self.searcher.resources.read_budget.get_reserved_bytes()
    }

    /// The deadline of a search that arrives now.
    pub fn start_call(&self) -> Deadline {
        self.searcher.resources.start_call()
    }

    /// Adds the memory of the results' long ids to `reservations`.
    pub async fn search(
        &self,
        table: &str,
        request: SearchRequest,
        deadline: Deadline,
        reservations: &mut Vec<Reservation>,
    ) -> Result<SearchResponse> {
        search::search(&self.searcher, table, request, deadline, reservations).await
    }

    pub async fn search_batch(
        &self,
        table: &str,
        request: BatchSearchRequest,
        deadline: Deadline,
        reservations: &mut Vec<Reservation>,
    ) -> Result<BatchSearchResponse> {
        search::search_batch(&self.searcher, table, request, deadline, reservations).await
    }

    /// `reservations` are those that the caller holds for the rows.
    pub async fn get_rows(
        &self,
        table: &str,
        request: GetRequest,
        deadline: Deadline,
        reservations: &[Reservation],
    ) -> Result<GetOutput> {
        Box::pin(search::get_rows(&self.searcher, table, request, deadline, reservations)).await
    }

    /// The undeleted rows with `ids` in `files`, which are pending in `snapshot`. Has the row limit of a `get`.
    pub async fn find_pending_rows(
        &self,
        snapshot: &Snapshot,
        files: &vlake_catalog::FileSet,
        ids: &[vlake_core::RowId],
    ) -> Result<Vec<vlake_catalog::RowPosition>> {
        Box::pin(search::find_pending_rows(&self.searcher, snapshot, files, ids)).await
    }

    /// `snapshot` is one of `table`.
    pub fn open_attribute_cache(&self, table: &Table, snapshot: &Snapshot) -> AttributeCache {
        AttributeCache::new(&self.searcher.cache.loader, table, snapshot)
    }

    /// The rows at `positions`, which are live in the snapshot of `request`. Its ids are ignored.
    pub fn locate_rows(
        &self,
        table: &str,
        request: GetRequest,
        positions: Vec<(vlake_core::FileId, u32)>,
    ) -> search::FoundRows {
        search::FoundRows::new(&self.searcher, table, request, positions)
    }

    /// Returns when this node serves its share of every table's current index, from memory as far as that allows.
    /// Queries are answered meanwhile. Does not return while the store is unavailable.
    pub async fn wait_for_own_shards(&self) {
        self.searcher.cache.wait_until_serving(ResidencyPriority::Owned).await;
    }

    /// As [`Self::wait_for_own_shards`], and also for all other shards if the whole index fits.
    pub async fn wait_for_optional_shards(&self) {
        self.searcher.cache.wait_until_serving(ResidencyPriority::Optional).await;
    }

    /// Returns when nothing is left to load, which a table under constant maintenance may never reach.
    pub async fn wait_until_warm(&self) {
        self.searcher.cache.wait_until_warm(ResidencyPriority::Optional).await;
    }

    /// Returns when the other query nodes have loaded their shares, or after `timeout`. A node
    /// calls this after it has announced that it is draining.
    pub async fn hand_over_shards(&self, timeout: Duration) {
        hints::wait_for_peers(&self.searcher.cache, timeout).await;
    }

    /// Sends a data file that is about to be committed to the nodes that will scan it.
    ///
    /// Like all `warm_` methods, it returns when the reachable nodes are done, and never fails.
    /// The caller bounds the wait; the nodes carry on if it stops waiting. `seen` is a snapshot
    /// on which the operation could be committed.
    pub async fn warm_file(&self, seen: &Snapshot, file: &DataFile, content: Bytes) {
        hints::send_file(&self.searcher.cache, seen, file, content).await;
    }

    /// Has the query nodes load the next delta run of `generation`, which is current or was passed
    /// to [`Self::warm_generation`]. A merged run needs no hint.
    pub async fn warm_delta(&self, seen: &Snapshot, generation: &Generation, delta: &DeltaRun) {
        let change = Change::Delta { model: generation.model.clone(), delta: delta.clone() };
        hints::send_change(&self.searcher.cache, seen, change).await;
    }

    /// Has the query nodes load the result of a fold of `seen`'s generation.
    pub async fn warm_base(&self, seen: &Snapshot, shard: usize, base: &BaseRun) {
        let Some(generation) = seen.get_generation() else { return };
        let (model, round) = (generation.model.clone(), generation.fold_round);
        let change = Change::Base { model, round, shard, base: base.clone() };
        hints::send_change(&self.searcher.cache, seen, change).await;
    }

    /// Has the query nodes load the generation of `seen`'s build.
    pub async fn warm_generation(&self, seen: &Snapshot, generation: &Generation) {
        let build_id = seen.get_build().map(|build| build.id);
        let change = Change::Generation { build_id, generation: Box::new(generation.clone()) };
        hints::send_change(&self.searcher.cache, seen, change).await;
    }

    /// Has the query nodes that lack the memory for two generations divide it between the current one and
    /// `generation`, whose commit should follow at once.
    pub async fn prepare_swap(&self, seen: &Snapshot, generation: &Generation) {
        // A node that has replaced a lost one must have its shards before their replicas yield them.
        self.warm_generation(seen, generation).await;
        let change = Change::Swap { model: generation.model.clone() };
        hints::send_change(&self.searcher.cache, seen, change).await;
    }

    /// The estimated CPU time of the conservative searches of `seen`'s generation, on the nodes that answer.
    pub async fn measure_search_time(&self, seen: &Snapshot) -> Duration {
        search_time::request_search_time(&self.searcher.cache, seen).await
    }

    /// Returns up to `max_count` of the table's queries that the query nodes have sampled.
    pub async fn list_live_queries(&self, seen: &Snapshot, max_count: usize) -> Vec<Arc<[f32]>> {
        request_live_queries(&self.searcher.peers, seen, max_count).await
    }

    /// Evicts what this node holds from before the latest purge that GC has collected in `head`. Returns
    /// false if a running search or load still uses some of it, or if the cache disk fails.
    pub async fn evict_purged_rows(&self, head: &Snapshot) -> bool {
        self.monitor.evict_purged_rows(head).await
    }

    /// Drops all that this node holds of one table, or of all tables, in memory and on its disk.
    pub async fn clear_caches(&self, table_name: Option<&str>) {
        self.monitor.clear_caches(table_name).await;
    }

    /// Removes from the disk cache each object that no open table refers to.
    pub async fn remove_unused_disk_objects(&self) {
        self.searcher.cache.remove_unused_disk_objects().await;
    }

    /// Has a query node find the `search_effort` of a generation, best after
    /// [`Self::warm_generation`]. Fails with `Unavailable` if no query node answers.
    pub async fn calibrate_generation(
        &self,
        seen: &Snapshot,
        generation: &Generation,
    ) -> Result<MeasuredRecall> {
        let calibration = request_calibration(&self.searcher.peers, seen, generation);
        self.keep_generation_warm(seen, generation, calibration).await
    }

    /// Has a query node measure the classes of `head` on the pending `generation`, and returns the classes for it.
    /// Without classes to keep, it learns new ones, also from the rows at `row_sample_path`.
    pub async fn measure_classes(
        &self,
        head: &Snapshot,
        generation: &Generation,
        row_sample_path: Option<Arc<str>>,
    ) -> Result<Option<LearnedClasses>> {
        let measurement =
            request_class_measurement(&self.searcher, head, generation, row_sample_path);
        self.keep_generation_warm(head, generation, measurement).await
    }

    /// Has a query node learn from the sample queries of `request`. Returns the number of distinct queries that it keeps
    /// until there are enough like them.
    pub async fn learn_queries(&self, head: &Snapshot, request: CalibrateRequest) -> Result<usize> {
        /// A larger call would delay the searches on its connection.
        const MAX_CALL_SIZE_BYTES: usize = 4 << 20;
        let (queries, mut pending_count) = (search::parse_sample_queries(head, request)?, 0);
        let query_count =
            (MAX_CALL_SIZE_BYTES / size_of_val(&*queries[0].vector)).min(MAX_BATCH_VECTOR_COUNT);
        for queries in queries.chunks(query_count) {
            pending_count = request_learning(&self.searcher.peers, head, queries.to_vec()).await?;
        }
        Ok(pending_count)
    }

    /// The share of this node's recent searches of the table that the class at `index` has admitted.
    pub fn get_class_share(&self, head: &Snapshot, index: usize) -> f64 {
        self.searcher.traffic.get_class_share(head, index)
    }

    /// What the audits of each class have found, by its index.
    pub async fn request_class_audits(&self, head: &Snapshot) -> BTreeMap<usize, ClassAudit> {
        request_audits(&self.searcher.peers, head).await
    }

    async fn keep_generation_warm<T>(
        &self,
        seen: &Snapshot,
        generation: &Generation,
        work: impl Future<Output = T>,
    ) -> T {
        // Each search reads the store for the shards of an owner that has missed the hint.
        const HINT_INTERVAL: Duration = Duration::from_secs(3);
        let repeat_hint = async {
            loop {
                sleep(HINT_INTERVAL).await;
                self.warm_generation(seen, generation).await;
            }
        };
        tokio::select! {
            biased;
            output = work => output,
            never = repeat_hint => never,
        }
    }
}
