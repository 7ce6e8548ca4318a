//! What the work on one node, and on one table, shares.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::{sleep, timeout};
use vlake_catalog::{Catalog, Generation, ObjectRef, Operation, Snapshot, Table};
use vlake_cluster::{Address, Cluster, Role, View};
pub use vlake_core::catch_panic;
use vlake_core::{Environment, Error, ErrorKind, Result};
use vlake_index::Model;
use vlake_storage::{Store, is_damaged_or_unreadable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::maintenance::Observations;
use crate::models::ModelCache;
use crate::rebuild::request_repair;
use crate::resources::ResourcePool;
use crate::run::{Encoder, read_cell_map, read_model};
use crate::{IndexObserver, IndexerOptions};

/// Conditions that depend on time, such as a tombstone's age, are checked this often.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);

pub struct NodeContext {
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    pub cluster: Cluster,
    pub catalog: Catalog,
    pub observer: Option<Arc<dyn IndexObserver>>,
    pub options: IndexerOptions,
    /// For small deltas and merges, which therefore never wait for a rebuild or a fold.
    pub foreground: ResourcePool,
    /// Its transfers yield to a congested store.
    pub background: ResourcePool,
    pub models: ModelCache,
    /// Held from a preload's check of the capacity of `models` until it has filled that capacity.
    pub preload_lock: Mutex<()>,
    /// Bounds the builds that this node runs alone, each of which holds a model between its steps.
    pub local_builds: Arc<Semaphore>,
    /// The table uuid and name of each kind of work whose latest attempt failed.
    pub failing_work: parking_lot::Mutex<BTreeSet<(u128, &'static str)>>,
}

impl NodeContext {
    /// The number of runs that a background task can merge at once.
    pub fn get_max_fan_in(&self) -> usize {
        self.background.get_task_memory().get_max_fan_in(self.options.block_size_bytes)
    }

    pub fn count_index_nodes(&self) -> usize {
        let view = self.cluster.get_view();
        view.filter_members(Role::Index).count()
    }

    /// The pool for work that reads `input_size_bytes`.
    pub fn select_pool(&self, input_size_bytes: u64) -> &ResourcePool {
        let is_small =
            input_size_bytes <= self.foreground.get_task_memory().get_buffer_size_bytes() as u64;
        if is_small { &self.foreground } else { &self.background }
    }
}

/// One table, from its creation until it is dropped.
pub struct Context {
    pub node: Arc<NodeContext>,
    pub table: Table,
    uuid: u128,
    /// Held from a rebuild's last catch-up to its publication. A queued write that became visible in
    /// that time would be uncovered in the new generation.
    pub swap_lock: Mutex<()>,
    /// A generation's number, and its precision after a build of it has missed the recall target here.
    pub retry_precision: parking_lot::Mutex<Option<(u64, u8)>>,
    /// The model object and the encoder of the generation that this node is publishing. Its first delta would
    /// otherwise wait for a read of the cell map.
    pub built_encoder: parking_lot::Mutex<Option<(ObjectRef, Encoder)>>,
    pub observations: parking_lot::Mutex<Observations>,
    /// Lets concurrent work share one read of the model.
    model_lock: Mutex<()>,
    /// The same for the cell map.
    cell_map_lock: Mutex<()>,
}

impl Drop for Context {
    fn drop(&mut self) {
        self.node.models.remove_table(self.uuid);
        self.node.failing_work.lock().retain(|(uuid, _)| *uuid != self.uuid);
    }
}

impl Context {
    pub fn new(node: Arc<NodeContext>, table: Table, uuid: u128) -> Self {
        Self {
            node,
            table,
            uuid,
            swap_lock: Mutex::new(()),
            retry_precision: None.into(),
            built_encoder: None.into(),
            observations: Default::default(),
            model_lock: Mutex::new(()),
            cell_map_lock: Mutex::new(()),
        }
    }

    /// The cached head. Fails if the name now belongs to another table.
    pub fn get_head(&self) -> Result<Snapshot> {
        get_head(&self.table, self.uuid)
    }

    /// Reads lazily loaded catalog state from the head, and starts again if that snapshot expires.
    pub async fn read_head<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Snapshot) -> F,
    ) -> Result<T> {
        loop {
            let head = self.get_head()?;
            let error = match read(head.clone()).await {
                Ok(value) => return Ok(value),
                Err(error) => self.table.explain_read_error(&head, error).await,
            };
            if error.kind() != ErrorKind::SnapshotExpired {
                return Err(error);
            }
        }
    }

    pub async fn commit(&self, operation: Operation) -> Result<()> {
        let name = operation.get_name();
        self.table.commit(&self.get_head()?, operation).await?;
        metrics::counter!("vlake_indexer_commits_total", "operation" => name).increment(1);
        Ok(())
    }

    /// Whether this node should do the table's work that only one node does.
    pub fn is_leader(&self) -> bool {
        self.is_leader_for(0)
    }

    pub fn is_shard_leader(&self, shard: usize) -> bool {
        self.is_leader_for(shard as u64 + 1)
    }

    fn is_leader_for(&self, seed: u64) -> bool {
        let cluster = &self.node.cluster;
        select_leader(cluster, self.uuid, seed)
            .is_none_or(|leader| leader == *cluster.get_address())
    }

    pub fn record_failure(&self, work: &'static str, error: &Error) {
        tracing::warn!(table = self.table.get_name(), work, %error, "indexing work failed");
        metrics::counter!("vlake_indexer_failures_total", "work" => work).increment(1);
        self.node.failing_work.lock().insert((self.uuid, work));
    }

    pub fn record_success(&self, work: &'static str) {
        self.node.failing_work.lock().remove(&(self.uuid, work));
    }

    pub fn watch_changes(&self) -> Changes {
        Changes { head: self.table.watch_head(), view: self.node.cluster.watch_view() }
    }

    pub async fn wait_until(&self, condition: impl Fn() -> bool) {
        let mut changes = self.watch_changes();
        while !condition() {
            changes.wait_for_change().await;
        }
    }

    /// Moves `built_encoder` to the node's cache if its generation is published.
    pub fn adopt_built_encoder(&self) {
        let generation = self.get_head().ok().and_then(|head| head.get_generation().cloned());
        let mut built_encoder = self.built_encoder.lock();
        if let Some((object, Encoder { model, cell_map })) =
            built_encoder.take_if(|(object, _)| generation.is_some_and(|it| it.model == *object))
        {
            self.node.models.insert_model(self.uuid, object.clone(), model);
            self.node.models.insert_cell_map(&object, cell_map);
        }
    }

    /// Returns the model of the current generation, which is stored as `object`.
    pub async fn get_model(&self, object: &ObjectRef) -> Result<Arc<Model>> {
        let _guard = self.model_lock.lock().await;
        self.adopt_built_encoder();
        if let Some(model) = self.node.models.get_model(object) {
            return Ok(model);
        }
        let model = self.read_model(object).await;
        let model = self.check_damage(model, std::slice::from_ref(&object.path)).await?;
        self.node.models.insert_model(self.uuid, object.clone(), model.clone());
        Ok(model)
    }

    /// Returns the model and the cell map of `generation`, which is the current one. A damaged cell map
    /// requests a rebuild, and rows go to their nearest clusters until then.
    pub async fn get_encoder(&self, generation: &Generation) -> Result<Encoder> {
        let (node, model) = (&self.node, self.get_model(&generation.model).await?);
        let Some(object) = &generation.cell_map else {
            return Ok(Encoder { model, cell_map: None });
        };
        let _guard = self.cell_map_lock.lock().await;
        if let Some(cell_map) = node.models.get_cell_map(&generation.model) {
            return Ok(Encoder { model, cell_map });
        }
        let cell_map = read_cell_map(&node.environment, &*node.store, &model, object).await;
        let cell_map = match self.check_damage(cell_map, std::slice::from_ref(&object.path)).await {
            Err(error) if is_damaged_or_unreadable(&error) => {
                tracing::warn!(table = self.table.get_name(), %error, "cannot read the cell map");
                None
            }
            outcome => Some(outcome?),
        };
        node.models.insert_cell_map(&generation.model, cell_map.clone());
        Ok(Encoder { model, cell_map })
    }

    pub async fn read_model(&self, object: &ObjectRef) -> Result<Arc<Model>> {
        read_model(&self.node.environment, &*self.node.store, object).await
    }

    /// Returns `result`, the outcome of reading the index objects `paths`. If they are missing or
    /// corrupt although the current generation still has them all, requests a rebuild.
    pub async fn check_damage<T>(&self, result: Result<T>, paths: &[Arc<str>]) -> Result<T> {
        let error = match result {
            Err(error) if is_damaged_or_unreadable(&error) => error,
            result => return result,
        };
        let head = self.table.get_fresh_head().await?;
        let generation = head.get_generation().filter(|generation| {
            let bases = generation.bases.iter().map(|base| &base.object.path);
            let deltas = generation.deltas.iter().map(|delta| &delta.object.path);
            let models = generation.cell_map.iter().chain([&generation.model]);
            let current: Vec<_> = bases.chain(deltas).chain(models.map(|it| &it.path)).collect();
            paths.iter().all(|path| current.contains(&path))
        });
        let Some(generation) = generation else {
            return Err(Error::conflict("an input run was replaced").with_source(error));
        };
        request_repair(&self.table, &generation.model.path).await?;
        Err(error)
    }

    /// Calls the observer, if there is one. Returns `None` after `duration`.
    pub async fn notify_observer<'a, F: Future>(
        &'a self,
        duration: Duration,
        call: impl FnOnce(&'a dyn IndexObserver) -> F,
    ) -> Option<F::Output> {
        timeout(duration, call(self.node.observer.as_deref()?)).await.ok()
    }
}

/// The cached head of `table`, if it still has `uuid`.
pub fn get_head(table: &Table, uuid: u128) -> Result<Snapshot> {
    let head = table.get_cached_head()?;
    if head.get_uuid() != uuid {
        let message = format!("table {:?} was dropped", table.get_name());
        return Err(Error::new(ErrorKind::TableNotFound, message));
    }
    Ok(head)
}

/// The index node that does a table's work with `seed`: 0 for the whole table, and then each shard.
pub fn select_leader(cluster: &Cluster, table_uuid: u128, seed: u64) -> Option<Address> {
    let key = xxh3_64_with_seed(&table_uuid.to_le_bytes(), seed);
    cluster.get_view().select_leader(Role::Index, key).map(|leader| leader.address.clone())
}

/// The events that can create work.
pub struct Changes {
    head: watch::Receiver<Option<Snapshot>>,
    view: watch::Receiver<Arc<View>>,
}

impl Changes {
    /// Returns at once if the head or the membership has changed since the previous call.
    pub async fn wait_for_change(&mut self) {
        tokio::select! {
            biased;
            Ok(()) = self.head.changed() => {}
            Ok(()) = self.view.changed() => {}
            () = sleep(IDLE_INTERVAL) => {}
        }
    }
}

/// Reports the failures of one kind of work, and delays its retries.
pub struct Backoff<'a> {
    context: &'a Context,
    work: &'static str,
    delay: Duration,
}

impl<'a> Backoff<'a> {
    pub fn new(context: &'a Context, work: &'static str) -> Self {
        Self { context, work, delay: context.node.options.retry_delay }
    }

    /// Records `outcome`, and returns the time until the next attempt.
    pub fn compute_delay(&mut self, outcome: Result<()>) -> Duration {
        let options = &self.context.node.options;
        let Err(error) = outcome else {
            self.delay = options.retry_delay;
            self.context.record_success(self.work);
            return Duration::ZERO;
        };
        let (table, work) = (self.context.table.get_name(), self.work);
        if matches!(error.kind(), ErrorKind::Conflict | ErrorKind::TableNotFound) {
            tracing::debug!(table, work, %error, "indexing work was superseded");
            return options.retry_delay;
        }
        self.context.record_failure(work, &error);
        let next_delay = (2 * self.delay).min(options.max_retry_delay);
        std::mem::replace(&mut self.delay, next_delay)
    }
}
