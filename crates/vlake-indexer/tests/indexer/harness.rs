//! A table with a writer, a model of its live rows, and any number of index nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::RemoteHandle;
use serde_json::json;
use tokio::time::{Instant, sleep};
use vlake_catalog::{
    Catalog, CatalogOptions, Generation, Operation, Snapshot, Table, TableSettings,
};
use vlake_cluster::{Cluster, ClusterOptions, LocalNetwork, MemberState, Partition, Role};
use vlake_core::{Environment, FileId, IdType, MemoryBudget, RowId};
use vlake_indexer::{IndexObserver, Indexer, IndexerOptions};
use vlake_storage::{InstrumentedStore, LimitedStore, MemoryStore, RequestKind, Store, StoreClass};
use vlake_table::{FileChange, RowFormat, TableOptions, Write, Writer};
use vlake_workload::{Generator, Stream};

use crate::contents;

pub const DIMENSION: usize = 16;
const WAIT_TIMEOUT: Duration = Duration::from_secs(600);

/// The id of the row at each (file, row) position.
pub type Rows = BTreeMap<(FileId, u32), RowId>;

/// Options with which 1,000 rows reach every step.
pub fn create_options() -> IndexerOptions {
    IndexerOptions::default().with_small_thresholds(1000, DIMENSION)
}

/// As [`create_options`], but only a request replaces a generation.
pub fn create_manual_options() -> IndexerOptions {
    IndexerOptions {
        rebuild_growth_factor: f64::INFINITY,
        min_rebuild_growth_factor: f64::INFINITY,
        min_bulk_size_bytes: u64::MAX,
        ..create_options()
    }
}

pub struct Harness {
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    catalog: Catalog,
    pub table: Table,
    pub live_rows: Rows,
    deleted_rows: Rows,
    pub generator: Generator,
    network: LocalNetwork,
    writer: Writer,
    next_id: usize,
    next_file_id: FileId,
}

pub struct IndexNode {
    pub store: InstrumentedStore,
    pub cluster: Cluster,
    _indexer: Indexer,
    _garbage_collection: RemoteHandle<()>,
}

impl IndexNode {
    /// Makes the node silent to its peers.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.cluster.set_partition(Partition {
            blocks_incoming: is_isolated,
            blocks_outgoing: is_isolated,
        });
    }

    pub fn kill(self) {
        self.store.set_outage(true);
        self.set_isolated(true);
        self.cluster.stop();
    }
}

impl Harness {
    pub async fn new(seed: u64) -> Self {
        Self::with_settings(seed, TableSettings::new(DIMENSION)).await
    }

    pub async fn with_settings(seed: u64, settings: TableSettings) -> Self {
        let environment = Environment::for_test(seed);
        let store: Arc<dyn Store> = Arc::new(MemoryStore::new());
        let network = LocalNetwork::new();
        let cluster =
            join_cluster(&environment, store.clone(), &network, "ingest", Role::Ingest).await;
        let catalog = Catalog::new(
            environment.clone(),
            store.clone(),
            Some(cluster),
            CatalogOptions::default(),
        );
        let generator = Generator::new(seed, settings.dimension);
        let table = catalog.create_table("table", settings, None).await.unwrap();
        let budget = MemoryBudget::new(1 << 30);
        let writer = Writer::new(
            environment.clone(),
            store.clone(),
            catalog.clone(),
            budget,
            None,
            TableOptions::default(),
        );
        Self {
            environment,
            store,
            catalog,
            table,
            live_rows: Rows::new(),
            deleted_rows: Rows::new(),
            generator,
            network,
            writer,
            next_id: 0,
            next_file_id: 0,
        }
    }

    pub async fn start_node(&self, options: IndexerOptions) -> IndexNode {
        self.start_observed_node(options, None).await
    }

    pub async fn start_observed_node(
        &self,
        options: IndexerOptions,
        observer: Option<Arc<dyn IndexObserver>>,
    ) -> IndexNode {
        let environment = &self.environment;
        let store = InstrumentedStore::new(self.store.clone(), environment.clone());
        let shared: Arc<dyn Store> =
            Arc::new(LimitedStore::new(Arc::new(store.clone()), environment.clone()));
        let address = format!("index-{}", environment.generate_u64());
        let cluster =
            join_cluster(environment, shared.clone(), &self.network, &address, Role::Index).await;
        let catalog = Catalog::new(
            environment.clone(),
            shared.clone(),
            Some(cluster.clone()),
            CatalogOptions::default(),
        );
        let indexer = Indexer::start(
            environment.clone(),
            shared.with_class(StoreClass::Write),
            catalog.clone(),
            cluster.clone(),
            observer,
            options,
        );
        let garbage_collection =
            environment.spawn_scoped(async move { catalog.run_garbage_collection().await });
        IndexNode { store, cluster, _indexer: indexer, _garbage_collection: garbage_collection }
    }

    /// Appends one file of generated rows with new ids.
    pub async fn append(&mut self, row_count: usize) {
        let vectors =
            self.generator.generate_rows(Stream::Base, self.next_id..self.next_id + row_count);
        self.append_vectors(vectors.rows().into_iter().map(|row| row.to_vec()).collect()).await;
    }

    pub async fn append_files(&mut self, file_count: usize, row_count: usize) {
        for _ in 0..file_count {
            self.append(row_count).await;
        }
    }

    pub async fn append_vectors(&mut self, vectors: Vec<Vec<f32>>) {
        let mut rows = Vec::new();
        for (row, vector) in vectors.into_iter().enumerate() {
            let id = self.create_id(self.next_id);
            rows.push(match &id {
                RowId::Int64(id) => json!({"id": id, "vector": vector}),
                RowId::String(id) => json!({"id": id, "vector": vector}),
            });
            self.live_rows.insert((self.next_file_id, row as u32), id);
            self.next_id += 1;
        }
        self.next_file_id += 1;
        let content = json!({"rows": rows}).to_string().into();
        let write = Write::Append { format: RowFormat::Json, content };
        self.writer.write(&self.table, write, None).await.unwrap();
    }

    /// Deletes rows by their positions in append order.
    pub async fn delete(&mut self, row_numbers: Range<usize>) {
        let ids: Vec<RowId> = row_numbers.map(|number| self.create_id(number)).collect();
        self.deleted_rows.extend(self.live_rows.extract_if(.., |_, id| ids.contains(id)));
        self.writer.write(&self.table, Write::Delete { ids }, None).await.unwrap();
    }

    pub async fn remove_file(&mut self, file_id: FileId) {
        let files = self.get_head().get_files(file_id..file_id + 1).await.unwrap();
        self.live_rows.retain(|(id, _), _| *id != file_id);
        let change = FileChange { remove: vec![files[0].path.to_string()], ..Default::default() };
        self.writer.write(&self.table, Write::ChangeFiles(change), None).await.unwrap();
    }

    fn create_id(&self, number: usize) -> RowId {
        match self.get_head().get_settings().id_type {
            IdType::Int64 => RowId::Int64(number as i64),
            IdType::String => RowId::String(format!("{}{number}", "x".repeat(number % 300)).into()),
        }
    }

    pub async fn recreate_table(&mut self) {
        let settings = self.get_head().get_settings().clone();
        self.catalog.drop_table("table", None).await.unwrap();
        self.table = self.catalog.create_table("table", settings, None).await.unwrap();
        (self.live_rows, self.deleted_rows, self.next_file_id) = Default::default();
    }

    pub async fn request_rebuild(&self) {
        self.table.commit(&self.get_head(), Operation::RequestRebuild).await.unwrap();
    }

    pub fn get_head(&self) -> Snapshot {
        self.table.get_cached_head().unwrap()
    }

    pub fn get_generation(&self) -> Arc<Generation> {
        self.get_head().get_generation().unwrap().clone()
    }

    pub async fn wait_until(&self, condition: impl Fn(&Snapshot) -> bool) -> Snapshot {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let head = self.table.get_fresh_head().await.unwrap();
            if condition(&head) {
                return head;
            }
            assert!(
                Instant::now() < deadline,
                "timed out at {:?} {:?}",
                head.get_build(),
                head.get_generation()
            );
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Waits for generation `number` or a later one, with all files covered, and checks it.
    pub async fn wait_for_generation(&self, number: u64) {
        self.wait_until(|head| get_generation_number(head) >= number && is_covered(head)).await;
        self.check_index().await;
    }

    /// Asserts that the head's index and deletion vectors agree with the live rows.
    pub async fn check_index(&self) {
        let head = self.table.get_fresh_head().await.unwrap();
        contents::check_snapshot(&*self.store, &head, &self.live_rows, &self.deleted_rows).await;
    }
}

/// Counts the requests of `kind` by `node` whose paths contain `pattern`.
pub fn count_requests(
    node: &IndexNode,
    kind: RequestKind,
    pattern: &'static str,
) -> Arc<AtomicUsize> {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    node.store.set_fault_hook(move |request| {
        let is_match = request.kind == kind && request.path.contains(pattern);
        counter.fetch_add(usize::from(is_match), Ordering::Relaxed);
        None
    });
    request_count
}

pub fn get_generation_number(head: &Snapshot) -> u64 {
    head.get_generation().map_or(0, |generation| generation.number)
}

pub fn is_covered(head: &Snapshot) -> bool {
    head.get_covered_end() == head.get_next_file_id()
}

pub async fn join_cluster(
    environment: &Environment,
    store: Arc<dyn Store>,
    network: &LocalNetwork,
    address: &str,
    role: Role,
) -> Cluster {
    let transport = network.create_transport(environment, address);
    let cluster = Cluster::new(
        environment.clone(),
        store,
        transport,
        address,
        &[role],
        ClusterOptions::default(),
    );
    cluster.join(MemberState::Ready).await;
    cluster
}
