//! The background work of an index node.

use std::sync::{Arc, Weak};

use futures::future::{self, RemoteHandle};
use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_catalog::Catalog;
use vlake_cluster::{Cluster, ClusterOptions, HeartbeatObserver};
use vlake_core::{Environment, MemoryBudget};
use vlake_indexer::{Indexer, IndexerOptions};
use vlake_storage::Store;
use vlake_table::SurveyBudget;

use crate::cache_lease::CacheLease;
use crate::hints::CacheWarmer;
use crate::legacy::record_all_columns;

/// A survey may take this fraction of the indexer's memory from the part of the limit that has no budget.
const SURVEY_EXCESS_DIVISOR: usize = 8;

pub(crate) struct IndexServices {
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    pub catalog: Catalog,
    pub cluster: Cluster,
    pub warmer: Arc<CacheWarmer>,
    pub lease: Arc<CacheLease>,
    pub write_budget: MemoryBudget,
    pub options: IndexerOptions,
}

/// Dropping it ends the work.
pub(crate) struct IndexRole {
    /// `None` while the work is paused.
    tasks: Arc<Mutex<Option<Tasks>>>,
    _supervision: RemoteHandle<()>,
}

struct Tasks {
    indexer: Indexer,
    _garbage_collection: RemoteHandle<()>,
    _column_recording: RemoteHandle<()>,
}

impl IndexRole {
    pub fn start(services: IndexServices) -> Self {
        let tasks = Arc::new(Mutex::new(Some(services.start_tasks())));
        let (environment, weak_tasks) = (services.environment.clone(), Arc::downgrade(&tasks));
        let supervise = async move { services.restart_after_lease_losses(&weak_tasks).await };
        Self { tasks, _supervision: environment.spawn_critical(supervise) }
    }

    /// For a node outside the store's cluster. It works only while that has no live node, whose work
    /// it would repeat.
    pub fn start_standalone(services: IndexServices, options: ClusterOptions) -> Self {
        let tasks = Arc::new(Mutex::new(None));
        let (environment, weak_tasks) = (services.environment.clone(), Arc::downgrade(&tasks));
        let supervise = async move {
            let follow_cluster = async {
                let mut observer = HeartbeatObserver::default();
                loop {
                    let now = services.environment.get_unix_time();
                    if let Ok(has_cluster) = observer
                        .has_live_nodes(&*services.store, now, options.heartbeat_timeout)
                        .await
                        && let Some(tasks) = weak_tasks.upgrade()
                    {
                        let mut tasks = tasks.lock();
                        *tasks = (!has_cluster)
                            .then(|| tasks.take().unwrap_or_else(|| services.start_tasks()));
                    }
                    sleep(options.heartbeat_interval).await;
                }
            };
            future::join(follow_cluster, services.restart_after_lease_losses(&weak_tasks)).await;
        };
        Self { tasks, _supervision: environment.spawn_critical(supervise) }
    }

    pub fn discover_tables(&self) {
        if let Some(tasks) = &*self.tasks.lock() {
            tasks.indexer.discover_tables();
        }
    }
}

impl IndexServices {
    /// The work holds models and rows in memory, for which a purge no longer waits then.
    async fn restart_after_lease_losses(&self, tasks: &Weak<Mutex<Option<Tasks>>>) {
        let mut losses = self.lease.watch_losses();
        while losses.changed().await.is_ok()
            && let Some(tasks) = tasks.upgrade()
        {
            let mut tasks = tasks.lock();
            *tasks = tasks.take().map(drop).map(|()| self.start_tasks());
        }
    }

    fn start_tasks(&self) -> Tasks {
        let Self { environment, store, catalog, cluster, warmer, write_budget, options, .. } = self;
        let collected_catalog = catalog.clone();
        let collect_garbage = async move { collected_catalog.run_garbage_collection().await };
        let budget =
            SurveyBudget::new(write_budget.clone(), options.memory_bytes / SURVEY_EXCESS_DIVISOR);
        let record_columns =
            record_all_columns(environment.clone(), store.clone(), catalog.clone(), budget);
        Tasks {
            _garbage_collection: environment.spawn_critical(collect_garbage),
            _column_recording: environment.spawn_scoped(record_columns),
            indexer: Indexer::start(
                environment.clone(),
                store.clone(),
                catalog.clone(),
                cluster.clone(),
                Some(warmer.clone()),
                options.clone(),
            ),
        }
    }
}
