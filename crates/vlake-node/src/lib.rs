//! One node without HTTP: it connects the catalog, the writer, the indexer and the query engine.
//!
//! [`Node`] has one method for each call of the API. The server, the simulator and the benchmark
//! all run it, each with its own environment, store and transport.

mod aliases;
mod attributes;
mod backup;
mod cache_lease;
mod calibration;
mod evictions;
mod file_comparison;
mod files;
mod hints;
mod index_role;
mod lease_lock;
mod legacy;
mod listing_budget;
mod loads;
mod maintenance;
mod options;
mod peer_validation;
mod purge;
mod registration;
mod rows;
mod sample;
mod search;
mod tables;
mod verify;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, RemoteHandle};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::timeout;
use vlake_api::{ClusterStatus, NodeStatus};
use vlake_catalog::{Catalog, Snapshot, Table};
use vlake_cluster::{Cluster, Member, MemberState, Role, Transport, get_api_address};
use vlake_core::{
    CallTimer, Deadline, Environment, Error, ErrorKind, MemoryBudget, PriorityBoost, Result,
    SnapshotId,
};
use vlake_indexer::IndexGate;
pub use vlake_query::FoundRows;
use vlake_query::{QueryEngine, QueryOptions};
use vlake_storage::{LimitedStore, MemoryStore, Store, StoreClass};
use vlake_table::{ColumnBudgets, Reader, Writer};

use crate::cache_lease::CacheLease;
use crate::evictions::Evictions;
use crate::hints::CacheWarmer;
use crate::index_role::{IndexRole, IndexServices};
pub use crate::options::{MemoryPlan, NodeOptions, create_request_budget};
pub use crate::rows::{ChangeOptions, ScanPage};
use crate::search::SearchCounters;
pub use crate::tables::describe_source;

/// Cheap to clone.
#[derive(Clone)]
pub struct Node {
    shared: Arc<Shared>,
}

struct Shared {
    environment: Environment,
    /// `limited_store` in the class of searches.
    store: Arc<dyn Store>,
    limited_store: Arc<LimitedStore>,
    cluster: Cluster,
    catalog: Catalog,
    writer: Writer,
    index_gate: IndexGate,
    query_engine: QueryEngine,
    evictions: Arc<Evictions>,
    /// Outlasts `tasks`, because a node that drains still has its caches.
    eviction_task: Mutex<Option<RemoteHandle<()>>>,
    max_compared_size_bytes: u64,
    attribute_surveys: legacy::AttributeSurveys,
    search_counters: SearchCounters,
    write_budget: MemoryBudget,
    verify_budget: MemoryBudget,
    listing_budget: listing_budget::ListingBudget,
    backup_lock: tokio::sync::Mutex<()>,
    result_budget: MemoryBudget,
    exact_result_budget: MemoryBudget,
    selection_limits: rows::SelectionLimits,
    delayed_refusals: Semaphore,
    is_ready: watch::Sender<bool>,
    tasks: Mutex<Option<Tasks>>,
}

/// Dropping these ends them.
struct Tasks {
    _warm_up: RemoteHandle<()>,
    _upgrade: RemoteHandle<()>,
    index_role: Option<IndexRole>,
}

impl Node {
    /// Joins the cluster and starts the background tasks. The node answers at once.
    pub async fn start(
        environment: Environment,
        store: Arc<dyn Store>,
        transport: Arc<dyn Transport>,
        options: NodeOptions,
    ) -> Result<Self> {
        let NodeOptions { address, roles, .. } = options;
        if roles.is_empty() {
            return Err(Error::invalid_argument("roles is empty"));
        }
        let store = Arc::new(LimitedStore::new(store, environment.clone()));
        let search_store = store.clone().with_class(StoreClass::Search);
        let write_store = store.clone().with_class(StoreClass::Write);
        // A standalone node is the only member of a cluster that exists in its memory.
        let cluster_store: Arc<dyn Store> =
            if options.is_standalone { Arc::new(MemoryStore::new()) } else { store.clone() };
        let cluster = Cluster::new(
            environment.clone(),
            cluster_store,
            transport,
            &address,
            &roles,
            options.cluster.clone(),
        );
        let catalog = Catalog::new(
            environment.clone(),
            store.clone(),
            Some(cluster.clone()),
            options.catalog,
        );
        let result_budget = create_request_budget(options.result_memory_bytes);
        let background_bytes = options.write_memory_bytes / backup::MEMORY_DIVISOR;
        let write_budget = create_request_budget(options.write_memory_bytes)
            .with_background_share(background_bytes);
        let column_budgets =
            ColumnBudgets { results: result_budget.clone(), overflow: write_budget.clone() };
        let selection_limits =
            rows::SelectionLimits::new(options.query.max_concurrent_query_count, background_bytes);
        let boost = PriorityBoost::default();
        let query_engine = QueryEngine::start(
            environment.with_boost(&boost),
            search_store.clone(),
            catalog.clone(),
            cluster.clone(),
            options.disk_cache,
            QueryOptions { column_budgets, ..options.query },
        );
        let warmer = Arc::new(CacheWarmer(query_engine.clone()));
        let writer = Writer::new(
            environment.clone(),
            write_store.clone(),
            catalog.clone(),
            write_budget.clone(),
            Some(warmer.clone()),
            options.table,
        )
        .with_validation_peers(peer_validation::IngestPeers(cluster.clone()));
        let index_gate = IndexGate::new(cluster.clone(), options.indexer.clone());
        let lease = Arc::new(CacheLease::new(
            &environment,
            store.clone(),
            &address,
            options.cache_lease_duration,
            options.lock_directory,
        ));
        future::join(lease.acquire(), cluster.join(MemberState::Warming)).await;

        let is_ready = watch::Sender::new(false);
        let warm_up = warm_up(query_engine.clone(), cluster.clone(), is_ready.clone(), boost);
        let _warm_up = environment.spawn_scoped(warm_up);
        let evictions = Arc::new(Evictions {
            environment: environment.clone(),
            catalog: catalog.clone(),
            cluster: cluster.clone(),
            store: store.clone(),
            query_engine: query_engine.clone(),
            lease: lease.clone(),
            completion_requests: Notify::new(),
        });
        let eviction_task = Mutex::new(Some(environment.spawn_critical(evictions.clone().run())));
        let services = IndexServices {
            environment: environment.clone(),
            store: write_store,
            catalog: catalog.clone(),
            cluster: cluster.clone(),
            warmer,
            lease,
            write_budget: write_budget.clone(),
            options: options.indexer,
        };
        let index_role = roles.contains(&Role::Index).then(|| match options.is_standalone {
            true => IndexRole::start_standalone(services, options.cluster),
            false => IndexRole::start(services),
        });
        let upgraded_catalog = catalog.clone();
        let _upgrade =
            environment.spawn_scoped(async move { upgraded_catalog.upgrade_tables().await });
        let tasks = Tasks { _warm_up, _upgrade, index_role };
        let tasks = Mutex::new(Some(tasks));
        let thread_count = environment.get_compute().get_thread_count();
        let shared = Shared {
            environment,
            store: search_store,
            limited_store: store,
            cluster,
            catalog,
            writer,
            index_gate,
            query_engine,
            evictions,
            eviction_task,
            max_compared_size_bytes: options.max_compared_size_bytes,
            attribute_surveys: Default::default(),
            search_counters: SearchCounters::register(),
            verify_budget: MemoryBudget::new(
                write_budget.get_capacity_bytes() / verify::MEMORY_DIVISOR,
            ),
            listing_budget: listing_budget::ListingBudget::new(write_budget.clone()),
            write_budget,
            backup_lock: Default::default(),
            result_budget,
            exact_result_budget: MemoryBudget::new(options.exact_result_memory_bytes),
            selection_limits,
            delayed_refusals: Semaphore::new(search::DELAYED_REFUSALS_PER_THREAD * thread_count),
            is_ready,
            tasks,
        };
        let node = Self { shared: Arc::new(shared) };
        node.register_validation_service();
        Ok(node)
    }

    /// Succeeds once the node has loaded its shards, until it drains. Fails also while all its store
    /// requests fail, and while it is degraded and the other query nodes can take its traffic.
    pub fn check_readiness(&self) -> Result<()> {
        let cluster = &self.shared.cluster;
        let cause = if !*self.shared.is_ready.borrow() {
            "is loading its shards, or draining"
        } else if self.shared.limited_store.is_failing() {
            "fails to reach the store"
        } else if cluster.get_view().is_outlier(Role::Query, cluster.get_address()) {
            "is degraded: its process stalls, or its cache disk is slow or rejects writes"
        } else {
            return Ok(());
        };
        Err(Error::unavailable(format!("the node {cause}")))
    }

    pub async fn wait_until_ready(&self) {
        self.shared.is_ready.subscribe().wait_for(|is_ready| *is_ready).await.ok();
    }

    /// Ends the background work, and returns when other nodes have loaded this node's shards or
    /// after `timeout`. The node keeps answering.
    pub async fn drain(&self, timeout: Duration) {
        self.end_tasks();
        self.shared.cluster.set_state(MemberState::Draining).await;
        self.shared.query_engine.hand_over_shards(timeout).await;
    }

    /// Ends the background work, leaves the cluster and releases the cache lease.
    pub async fn stop(&self) {
        self.end_tasks();
        future::join(self.shared.cluster.leave(), self.shared.evictions.lease.release()).await;
        self.shared.eviction_task.lock().take();
    }

    pub fn get_cluster_status(&self) -> ClusterStatus {
        let view = self.shared.cluster.get_view();
        ClusterStatus { nodes: view.members.iter().map(describe_member).collect() }
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.shared.cluster
    }

    pub fn get_catalog(&self) -> &Catalog {
        &self.shared.catalog
    }

    pub fn get_query_engine(&self) -> &QueryEngine {
        &self.shared.query_engine
    }

    pub fn get_environment(&self) -> &Environment {
        &self.shared.environment
    }

    /// The store and the memory budget for work that prepares a write.
    pub fn get_write_resources(&self) -> (Arc<dyn Store>, MemoryBudget) {
        let store = self.shared.limited_store.clone().with_class(StoreClass::Write);
        (store, self.shared.write_budget.clone())
    }

    fn end_tasks(&self) {
        self.shared.tasks.lock().take();
        self.shared.is_ready.send_replace(false);
    }

    /// Without `id`, a snapshot that has every commit that returned before this call.
    async fn open_snapshot(
        &self,
        table: &str,
        id: Option<SnapshotId>,
    ) -> Result<(Table, Snapshot)> {
        let open = async {
            let table = self.shared.catalog.open_table(table).await?;
            let head = table.get_fresh_head().await?;
            head.check_binding()?;
            let snapshot = match id {
                Some(id) => {
                    table.check_snapshot_age(id).await?;
                    table.get_snapshot(id).await?
                }
                None => head,
            };
            Ok((table, snapshot))
        };
        run_call("reading the snapshot", open).await
    }

    fn create_reader(&self, snapshot: &Snapshot) -> Reader {
        let Shared { environment, store, .. } = &*self.shared;
        Reader::new(environment.clone(), store.clone(), snapshot.get_settings())
    }
}

/// Runs a call, or a step of one, whose work is small.
async fn run_call<T>(operation: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
    CallTimer::new(Deadline::start_call()).run_operation(operation, call).await
}

/// If the caller has pinned no snapshot, an expiry under its call is a reason to retry.
fn explain_expiry(error: Error, pinned: Option<SnapshotId>) -> Error {
    if error.kind() != ErrorKind::SnapshotExpired || pinned.is_some() {
        return error;
    }
    Error::unavailable("the call outlasted retention_seconds").with_source(error)
}

/// `boost` gives the first loads foreground priority: the node has no searches to yield to yet, and at a
/// lower priority they would not keep up with the table's changes on saturated cores.
async fn warm_up(
    query_engine: QueryEngine,
    cluster: Cluster,
    is_ready: watch::Sender<bool>,
    boost: PriorityBoost,
) {
    /// Without its optional shards a node calls their owners, which costs more CPU time.
    const OPTIONAL_SHARD_TIMEOUT: Duration = Duration::from_secs(30);
    /// After this, the disk cache loses the objects of the tables that are not open yet.
    const DISK_CACHE_TIMEOUT: Duration = Duration::from_secs(60);
    // No purge has waited for the disk cache of an earlier process.
    let is_loaded = timeout(DISK_CACHE_TIMEOUT, query_engine.wait_for_own_shards()).await.is_ok();
    query_engine.remove_unused_disk_objects().await;
    if !is_loaded {
        query_engine.wait_for_own_shards().await;
    }
    drop(boost);
    cluster.set_state(MemberState::Ready).await;
    timeout(OPTIONAL_SHARD_TIMEOUT, query_engine.wait_for_optional_shards()).await.ok();
    is_ready.send_replace(true);
}

fn describe_member(member: &Member) -> NodeStatus {
    let get_role_name = |role: &Role| match role {
        Role::Query => "query",
        Role::Ingest => "ingest",
        Role::Index => "index",
    };
    let state = match member.state {
        _ if !member.is_reachable => "unreachable",
        MemberState::Warming => "warming",
        MemberState::Ready if member.is_degraded => "degraded",
        MemberState::Ready => "ready",
        MemberState::Draining => "draining",
    };
    NodeStatus {
        address: get_api_address(&member.address).to_owned(),
        version: member.version.to_string(),
        roles: member.roles.iter().map(get_role_name).map(String::from).collect(),
        state: state.to_owned(),
    }
}

fn resolve_limit(limit: Option<usize>, default: usize, max_limit: usize) -> Result<usize> {
    match limit.unwrap_or(default) {
        limit if (1..=max_limit).contains(&limit) => Ok(limit),
        limit => {
            Err(Error::invalid_argument(format!("limit {limit} is not between 1 and {max_limit}")))
        }
    }
}
