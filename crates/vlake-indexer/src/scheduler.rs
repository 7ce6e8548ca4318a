//! Finds the tables and runs each one's maintenance.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{RemoteHandle, join};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, Snapshot, Table};
use vlake_cluster::Cluster;
use vlake_core::{Environment, ErrorKind, Priority, Result};
use vlake_storage::{Store, StoreClass};

use crate::context::{Context, NodeContext, catch_panic};
use crate::maintenance::{Work, run_maintenance};
use crate::models::ModelCache;
use crate::preload::run_preloads;
use crate::resources::ResourcePool;
use crate::{IndexObserver, IndexerOptions, health};

/// The foreground pool gets one part in this many of the memory.
const FOREGROUND_MEMORY_DIVISOR: usize = 8;
const MODEL_MEMORY_DIVISOR: usize = 8;
/// A small build mostly waits for the store and for the query nodes.
const LOCAL_BUILDS_PER_THREAD: usize = 4;

/// The indexing work of one node. Dropping it stops the work.
pub struct Indexer {
    table_created: Arc<Notify>,
    _task: RemoteHandle<()>,
}

impl Indexer {
    pub fn start(
        environment: Environment,
        store: Arc<dyn Store>,
        catalog: Catalog,
        cluster: Cluster,
        observer: Option<Arc<dyn IndexObserver>>,
        options: IndexerOptions,
    ) -> Self {
        let create_pool = |store, priority, size_bytes| {
            ResourcePool::new(environment.clone(), store, priority, size_bytes)
        };
        let background_store = store.clone().with_class(StoreClass::Background);
        let foreground_size_bytes = options.memory_bytes / FOREGROUND_MEMORY_DIVISOR;
        let background_size_bytes = options.memory_bytes - foreground_size_bytes;
        let node = Arc::new(NodeContext {
            models: ModelCache::new(options.memory_bytes / MODEL_MEMORY_DIVISOR),
            preload_lock: Default::default(),
            local_builds: Arc::new(Semaphore::new(
                LOCAL_BUILDS_PER_THREAD * environment.get_compute().get_thread_count(),
            )),
            foreground: create_pool(store.clone(), Priority::Foreground, foreground_size_bytes),
            background: create_pool(background_store, Priority::Background, background_size_bytes),
            environment: environment.clone(),
            store,
            cluster,
            catalog: catalog.clone(),
            observer,
            options,
            failing_work: Default::default(),
        });
        health::register_service(&node, catalog.clone());
        let table_created = Arc::new(Notify::new());
        let task = environment.spawn_critical(run_discovery(node, catalog, table_created.clone()));
        Self { table_created, _task: task }
    }

    /// Looks for new tables now instead of after `discovery_interval`.
    pub fn discover_tables(&self) {
        self.table_created.notify_one();
    }
}

async fn run_discovery(node: Arc<NodeContext>, catalog: Catalog, table_created: Arc<Notify>) {
    let mut tasks = BTreeMap::new();
    loop {
        if let Err(error) = update_tables(&node, &catalog, &mut tasks).await {
            tracing::warn!(%error, "cannot list the tables");
        }
        timeout(node.options.discovery_interval, table_created.notified()).await.ok();
    }
}

async fn update_tables(
    node: &Arc<NodeContext>,
    catalog: &Catalog,
    tasks: &mut BTreeMap<String, RemoteHandle<()>>,
) -> Result<()> {
    let names = catalog.list_known_tables().await?;
    tasks.retain(|name, _| names.binary_search(name).is_ok());
    for name in names {
        if tasks.contains_key(&name) {
            continue;
        }
        // A table that is slow to load must not delay the others. Its load continues.
        let open = async {
            let table = catalog.open_table(&name).await?;
            Result::<_>::Ok(table.is_writable().await?.then_some(table))
        };
        let Ok(result) = timeout(node.options.discovery_interval, open).await else { continue };
        match result {
            Ok(None) => {}
            Ok(Some(table)) => {
                tasks.insert(name, node.environment.spawn_critical(run_table(node.clone(), table)));
            }
            Err(error) if error.kind() == ErrorKind::TableNotFound => {}
            Err(error) => tracing::warn!(table = name, %error, "cannot open the table"),
        }
    }
    Ok(())
}

/// Starts the maintenance afresh whenever a table of this name is created.
async fn run_table(node: Arc<NodeContext>, table: Table) {
    let mut head = table.watch_head();
    let get_uuid = |head: &Option<Snapshot>| head.as_ref().map(Snapshot::get_uuid);
    loop {
        let uuid = get_uuid(&head.borrow_and_update());
        let _maintenance = uuid.map(|uuid| {
            let context = Arc::new(Context::new(node.clone(), table.clone(), uuid));
            let preloads = run_preloads(context.clone());
            node.environment.spawn_scoped(join(repeat_maintenance(context), preloads))
        });
        if head.wait_for(|head| get_uuid(head) != uuid).await.is_err() {
            return;
        }
    }
}

/// A panic of the loop itself ends its tasks, and counts as a failure of the deltas, so that no write waits for them.
async fn repeat_maintenance(context: Arc<Context>) {
    while let Err(error) = catch_panic(run_maintenance(context.clone())).await {
        context.record_failure(Work::Delta.get_name(), &error);
        sleep(context.node.options.max_retry_delay).await;
    }
}
