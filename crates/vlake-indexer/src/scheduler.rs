//! Finds the tables and runs each one's loops.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::RemoteHandle;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, Snapshot, Table};
use vlake_cluster::Cluster;
use vlake_core::{Environment, ErrorKind, Priority, Result};
use vlake_storage::{Store, StoreClass};

use crate::context::{Context, NodeContext, catch_panic};
use crate::models::ModelCache;
use crate::resources::ResourcePool;
use crate::{IndexObserver, IndexerOptions, delta, fold, health, id_index, merge, rebuild};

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
        let task = environment.spawn_scoped(run_discovery(node, catalog, table_created.clone()));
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
                tasks.insert(name, node.environment.spawn_scoped(run_table(node.clone(), table)));
            }
            Err(error) if error.kind() == ErrorKind::TableNotFound => {}
            Err(error) => tracing::warn!(table = name, %error, "cannot open the table"),
        }
    }
    Ok(())
}

/// Starts the loops afresh whenever a table of this name is created.
async fn run_table(node: Arc<NodeContext>, table: Table) {
    let mut head = table.watch_head();
    let get_uuid = |head: &Option<Snapshot>| head.as_ref().map(Snapshot::get_uuid);
    loop {
        let uuid = get_uuid(&head.borrow_and_update());
        let _loops = uuid.map(|uuid| {
            let context = Arc::new(Context::new(node.clone(), table.clone(), uuid));
            [
                spawn_loop(&context, "memory", count_held_memory),
                spawn_loop(&context, "delta", delta::run_deltas),
                spawn_loop(&context, "merge", merge::run_merges),
                spawn_loop(&context, "fold", fold::run_folds),
                spawn_loop(&context, "id_append", id_index::run_id_index),
                spawn_loop(&context, "rebuild", rebuild::run_rebuilds),
            ]
        });
        if head.wait_for(|head| get_uuid(head) != uuid).await.is_err() {
            return;
        }
    }
}

/// Reports a panic of `run_loop` as a failure of `work`, and starts the loop again.
fn spawn_loop<F: Future<Output = ()> + Send + 'static>(
    context: &Arc<Context>,
    work: &'static str,
    run_loop: fn(Arc<Context>) -> F,
) -> RemoteHandle<()> {
    let owner = context.clone();
    context.node.environment.spawn_scoped(async move {
        while let Err(error) = catch_panic(run_loop(owner.clone())).await {
            owner.record_failure(work, &error);
            sleep(owner.node.options.max_retry_delay).await;
        }
    })
}

/// Counts the table's tombstones and models against the memory of background work.
async fn count_held_memory(context: Arc<Context>) {
    let mut changes = context.watch_changes();
    loop {
        let size_bytes = context.get_head().map_or(0, |head| {
            if let Some(current) = head.get_generation() {
                context.node.models.remove_replaced_model(head.get_uuid(), &current.model);
            }
            // Training holds the models of two rounds, and then one with its encoded form.
            let training_size_bytes = head.get_build().map_or(0, |build| {
                let (options, dimension) =
                    (&context.node.options.build.index, head.get_settings().dimension);
                let cell_map_size_bytes =
                    options.estimate_cell_map_size_bytes(build.row_count, dimension);
                2 * options.estimate_model_size_bytes(build.row_count, dimension)
                    + cell_map_size_bytes.min(context.node.options.get_max_cell_map_size_bytes())
            });
            // A commit can rebuild the tombstones' hash table, and GC can decode their ids again.
            // Each is half of their size.
            context.table.measure_tombstone_bytes()
                + head.get_tombstone_size_bytes() / 2
                + training_size_bytes
                + context.node.models.get_model_size_bytes(head.get_uuid()) as usize
        });
        let _held = context.node.background.hold_memory(size_bytes);
        changes.wait_for_change().await;
    }
}
