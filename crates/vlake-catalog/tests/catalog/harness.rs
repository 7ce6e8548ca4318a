//! Nodes that share one in-memory store, each with its own fault hooks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use vlake_catalog::{Catalog, CatalogOptions, IdempotencyKey, Operation, Receipt, Table};
use vlake_catalog::{Snapshot, TableSettings};
use vlake_cluster::{Cluster, ClusterOptions, LocalNetwork, MemberState, Role};
use vlake_core::{Environment, ErrorKind, Result, RowId};
use vlake_storage::{Fault, InstrumentedStore, MemoryStore, Request, RequestKind, Store};

use crate::toy_index::ToyIndex;

pub const TABLE: &str = "media";
pub const RETENTION: Duration = Duration::from_secs(10);

pub struct Fixture {
    pub store: Arc<MemoryStore>,
    pub network: LocalNetwork,
    pub options: CatalogOptions,
    next_seed: AtomicU64,
}

#[derive(Clone)]
pub struct Node {
    pub catalog: Catalog,
    pub table: Table,
    pub store: Arc<InstrumentedStore>,
    /// The cluster's handle, so that a fault of `store` leaves the node a member.
    pub heartbeat_store: Arc<InstrumentedStore>,
    pub environment: Environment,
    pub cluster: Option<Cluster>,
}

pub fn create_settings(retention: Duration) -> TableSettings {
    TableSettings { retention_seconds: retention.as_secs(), ..TableSettings::new(8) }
}

impl Fixture {
    /// A store with the empty table [`TABLE`], and small thresholds.
    pub async fn new() -> Self {
        Self::with_options(0, CatalogOptions::default().with_small_thresholds(), RETENTION).await
    }

    pub async fn with_options(seed: u64, options: CatalogOptions, retention: Duration) -> Self {
        let store = Arc::new(MemoryStore::new());
        let environment = Environment::for_test(seed << 16);
        let catalog = Catalog::new(environment, store.clone(), None, options.clone());
        catalog.create_table(TABLE, create_settings(retention), None).await.unwrap();
        Self { store, network: LocalNetwork::new(), options, next_seed: (seed << 16 | 1).into() }
    }

    /// A catalog without peers that has opened no table.
    pub fn create_catalog(&self) -> Catalog {
        let environment = Environment::for_test(self.next_seed.fetch_add(1, Ordering::Relaxed));
        Catalog::new(environment, self.store.clone(), None, self.options.clone())
    }

    /// A node without peers.
    pub async fn start_node(&self) -> Node {
        self.start(None).await
    }

    pub async fn start_member(&self, roles: &[Role]) -> Node {
        self.start(Some(roles)).await
    }

    async fn start(&self, roles: Option<&[Role]>) -> Node {
        let seed = self.next_seed.fetch_add(1, Ordering::Relaxed);
        let environment = Environment::for_test(seed);
        let store = Arc::new(InstrumentedStore::new(self.store.clone(), environment.clone()));
        let heartbeat_store =
            Arc::new(InstrumentedStore::new(self.store.clone(), Environment::for_test(seed)));
        let cluster = roles.map(|roles| {
            let address = format!("node-{seed}:1");
            let transport = self.network.create_transport(&environment, &address);
            let (store, options) = (heartbeat_store.clone(), ClusterOptions::default());
            Cluster::new(environment.clone(), store, transport, &address, roles, options)
        });
        let catalog =
            Catalog::new(environment.clone(), store.clone(), cluster.clone(), self.options.clone());
        if let Some(cluster) = &cluster {
            cluster.join(MemberState::Ready).await;
        }
        let table = catalog.open_table(TABLE).await.unwrap();
        Node { catalog, table, store, heartbeat_store, environment, cluster }
    }

    /// The sorted paths below the table's directory that contain `pattern`.
    pub async fn list_paths(&self, pattern: &str) -> Vec<String> {
        let objects = self.store.list_all(TABLE).await.unwrap().into_iter();
        let mut paths: Vec<_> =
            objects.map(|it| it.path).filter(|it| it.contains(pattern)).collect();
        paths.sort();
        paths
    }

    pub async fn contains(&self, path: &str) -> bool {
        self.store.head(path).await.unwrap().is_some()
    }
}

pub fn create_ids(ids: impl IntoIterator<Item = i64>) -> Arc<[RowId]> {
    ids.into_iter().map(RowId::Int64).collect()
}

pub fn create_key(key: &str, content_hash: u128) -> IdempotencyKey {
    IdempotencyKey { key: key.to_owned(), content_hash }
}

pub fn get_error_kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}

pub fn is_log_put(request: &Request<'_>) -> bool {
    request.kind == RequestKind::PutIfAbsent && request.path.contains("/log/")
}

impl Node {
    pub fn get_index(&self) -> ToyIndex {
        ToyIndex { store: self.store.clone() }
    }

    pub async fn get_head(&self) -> Snapshot {
        self.table.get_fresh_head().await.unwrap()
    }

    pub async fn commit(&self, operation: Operation) -> Result<Receipt> {
        self.table.commit(&self.table.get_cached_head()?, operation).await
    }

    pub async fn stage_append(&self, ids: &[i64]) -> Operation {
        let file = self.get_index().stage_file(&self.get_head().await, ids).await.unwrap();
        Operation::Append { files: vec![file] }
    }

    pub async fn append(&self, ids: &[i64]) -> Receipt {
        self.commit(self.stage_append(ids).await).await.unwrap()
    }

    pub async fn delete(&self, ids: &[i64]) -> Receipt {
        self.commit(Operation::Delete { ids: create_ids(ids.iter().copied()) }).await.unwrap()
    }

    /// The sorted ids of the live rows.
    pub async fn read_ids(&self) -> Vec<i64> {
        let rows = self.get_index().read_live_rows(&self.get_head().await).await.unwrap();
        let mut ids: Vec<i64> = rows.iter().map(|row| row.id).collect();
        ids.sort();
        ids
    }

    pub async fn begin_build(&self) -> Result<Snapshot> {
        let head = self.table.get_fresh_head().await?;
        let replaced_generation = head.get_generation().map(|generation| generation.number);
        let operation = Operation::BeginBuild { replaced_generation, parameters: "toy".into() };
        self.table.commit(&head, operation).await?;
        self.table.get_cached_head()
    }

    pub async fn rebuild(&self) {
        let head = self.begin_build().await.unwrap();
        let operation = self.get_index().stage_generation(&head, &head).await.unwrap();
        self.commit(operation).await.unwrap();
    }

    pub async fn publish_delta(&self) {
        let head = self.get_head().await;
        let file_ids = head.get_covered_end()..head.get_next_file_id();
        self.commit(self.get_index().stage_delta(&head, file_ids).await.unwrap()).await.unwrap();
    }

    pub async fn begin_fold(&self) {
        let generation = self.get_head().await.get_generation().unwrap().number;
        self.commit(Operation::BeginFold { generation }).await.unwrap();
    }

    pub async fn fold_shard(&self, shard: usize) {
        let operation = self.get_index().stage_fold(&self.get_head().await, shard).await.unwrap();
        self.commit(operation).await.unwrap();
    }

    /// Commits until a new checkpoint is published.
    pub async fn force_checkpoint(&self, options: &CatalogOptions) {
        for _ in 0..options.checkpoint_interval {
            self.commit(Operation::RequestRebuild).await.unwrap();
        }
        sleep(Duration::from_millis(100)).await;
    }

    /// Lets every existing snapshot expire and the fence pass it, and deletes the garbage.
    pub async fn expire_history(&self) {
        for _ in 0..2 {
            sleep(RETENTION + Duration::from_secs(3)).await;
            self.table.collect_garbage().await.unwrap();
        }
    }

    pub async fn assert_verified(&self) {
        assert_eq!(self.table.verify().await.unwrap().problems, [""; 0]);
    }

    /// Injects `fault` into the first request that `is_target` selects.
    pub fn inject_once(&self, is_target: fn(&Request<'_>) -> bool, fault: Fault) -> Injection {
        let (fault, (sender, receiver)) = (Mutex::new(Some(fault)), watch::channel(false));
        self.store.set_fault_hook(move |request| {
            let fault = fault.lock().take_if(|_| is_target(&request))?;
            sender.send_replace(true);
            Some(fault)
        });
        Injection(receiver)
    }

    /// Holds the first request that `is_target` selects until the returned sender is dropped.
    pub fn pause_once(
        &self,
        is_target: fn(&Request<'_>) -> bool,
    ) -> (Injection, watch::Sender<()>) {
        let (resume, mut resumed) = watch::channel(());
        let pause = async move { resumed.changed().await.unwrap_or_default() };
        (self.inject_once(is_target, Fault::PauseBefore(pause.boxed())), resume)
    }
}

pub struct Injection(watch::Receiver<bool>);

impl Injection {
    pub fn is_triggered(&self) -> bool {
        *self.0.borrow()
    }

    pub async fn wait_until_triggered(&mut self) {
        let wait = self.0.wait_for(|is_triggered| *is_triggered);
        tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap().unwrap();
    }
}
