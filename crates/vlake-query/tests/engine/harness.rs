//! A cluster with one table, and a trivial model of that table.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};
use vlake_api::{CreateTableRequest, RowFormat, SearchRequest, SearchResponse, SearchResult};
use vlake_catalog::{Snapshot, Table};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, Metric, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{InstrumentedStore, MemoryStore};
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

pub const TABLE: &str = "media";
pub const DIMENSION: usize = 32;
pub const K: usize = 10;

/// The rows of [`TestCluster::create_indexed`].
pub const BASE_ROW_COUNT: usize = 4000;
const MAX_ROW_COUNT: usize = 8000;
const FILE_ROW_COUNT: usize = 250;

#[derive(Clone)]
pub struct TestNode {
    pub node: Node,
    pub store: Arc<InstrumentedStore>,
}

impl TestNode {
    pub async fn search(&self, vector: &[f32]) -> SearchResponse {
        self.node.search(TABLE, SearchRequest::new(vector, K)).await.unwrap()
    }

    pub async fn open_table(&self) -> Table {
        self.node.get_catalog().open_table(TABLE).await.unwrap()
    }

    pub fn get_resident_bytes(&self) -> u64 {
        let usage = self.node.get_query_engine().get_memory_usage();
        usage.scan_bytes + usage.refine_bytes
    }
}

pub struct TestCluster {
    pub store: Arc<MemoryStore>,
    pub network: LocalNetwork,
    /// Has only the ingest role, so it sends all scans to their owners.
    pub writer: TestNode,
    /// A row's id is its index.
    pub rows: Vectors,
    pub queries: Vec<Vec<f32>>,
    pub live_ids: BTreeSet<i64>,
    started_count: u64,
}

impl TestCluster {
    pub async fn create_empty(retention_seconds: u64) -> Self {
        let (store, network) = (Arc::new(MemoryStore::new()), LocalNetwork::new());
        let writer =
            start_node(&store, &network, 0, create_options("writer", Role::Ingest), |_| {}).await;
        let request =
            CreateTableRequest { retention_seconds, ..CreateTableRequest::new(TABLE, DIMENSION) };
        writer.node.create_table(request, None).await.unwrap();
        let generator = Generator::new(7, DIMENSION);
        let queries = generator.generate_rows(Stream::Query, 0..40);
        Self {
            store,
            network,
            writer,
            rows: generator.generate_rows(Stream::Base, 0..MAX_ROW_COUNT),
            queries: queries.outer_iter().map(|query| query.to_vec()).collect(),
            live_ids: BTreeSet::new(),
            started_count: 0,
        }
    }

    /// Returns a table whose rows are all in base runs, and its index node.
    pub async fn create_indexed() -> (Self, TestNode) {
        let mut cluster = Self::create_empty(3600).await;
        cluster.append_rows(0..BASE_ROW_COUNT).await;
        let indexer = cluster.start_node("indexer", Role::Index, |_| {}).await;
        cluster.wait_until_covered().await;
        (cluster, indexer)
    }

    /// Returns a table with base runs, deltas, uncovered files and tombstones, and no index node.
    pub async fn create_mixed() -> Self {
        let (mut cluster, indexer) = Self::create_indexed().await;
        for start in (BASE_ROW_COUNT..BASE_ROW_COUNT + 200).step_by(100) {
            cluster.append_rows(start..start + 100).await;
            cluster.wait_until_covered().await;
        }
        indexer.node.stop().await;
        cluster.append_rows(BASE_ROW_COUNT + 200..BASE_ROW_COUNT + 800).await;
        cluster.delete_rows((0..BASE_ROW_COUNT as i64 + 800).step_by(7).collect()).await;
        let head = cluster.get_head().await;
        assert!(!head.get_generation().unwrap().deltas.is_empty());
        assert!(head.get_generation().unwrap().bases.len() > 2);
        assert!(head.get_covered_end() < head.get_next_file_id());
        cluster
    }

    /// Returns when the node is ready.
    pub async fn start_node(
        &mut self,
        address: &str,
        role: Role,
        configure: impl FnOnce(&mut NodeOptions),
    ) -> TestNode {
        let mut options = create_options(address, role);
        configure(&mut options);
        self.started_count += 1;
        start_node(&self.store, &self.network, self.started_count, options, |_| {}).await
    }

    pub async fn start_query_nodes(&mut self, count: usize, memory_bytes: usize) -> Vec<TestNode> {
        let mut nodes = Vec::new();
        for index in 0..count {
            let configure = |options: &mut NodeOptions| options.query.memory_bytes = memory_bytes;
            nodes.push(self.start_node(&format!("query-{index}"), Role::Query, configure).await);
        }
        nodes
    }

    pub async fn start_query_nodes_together(
        &self,
        count: u64,
        memory_bytes: usize,
        configure_store: impl Fn(&InstrumentedStore),
    ) -> Vec<TestNode> {
        let nodes = (0..count).map(async |index| {
            let mut options = create_options(&format!("query-{index}"), Role::Query);
            options.query.memory_bytes = memory_bytes;
            start_node(&self.store, &self.network, 1000 + index, options, &configure_store).await
        });
        futures::future::join_all(nodes).await
    }

    pub async fn append_rows(&mut self, rows: Range<usize>) {
        for start in rows.clone().step_by(FILE_ROW_COUNT) {
            let ids = start..rows.end.min(start + FILE_ROW_COUNT);
            let create_row = |id: usize| json!({"id": id, "vector": self.rows.row(id).to_vec(), "title": format!("row {id}")});
            let body = json!({"rows": ids.clone().map(create_row).collect::<Vec<_>>()}).to_string();
            self.writer.node.append(TABLE, RowFormat::Json, body.into(), None).await.unwrap();
            self.live_ids.extend(ids.map(|id| id as i64));
        }
    }

    pub async fn delete_rows(&mut self, ids: Vec<i64>) {
        for id in &ids {
            self.live_ids.remove(id);
        }
        let ids = ids.into_iter().map(RowId::Int64).collect();
        self.writer.node.delete(TABLE, ids, None).await.unwrap();
    }

    pub async fn get_head(&self) -> Snapshot {
        self.writer.open_table().await.get_fresh_head().await.unwrap()
    }

    pub async fn wait_for_head(&self, is_expected: impl Fn(&Snapshot) -> bool) -> Snapshot {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let head = self.get_head().await;
            if is_expected(&head) {
                return head;
            }
            assert!(Instant::now() < deadline, "unexpected head after the timeout: {head:?}");
            sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn wait_until_covered(&self) -> Snapshot {
        self.wait_for_head(|head| {
            head.get_covered_end() == head.get_next_file_id() && head.get_build().is_none()
        })
        .await
    }

    pub async fn rebuild_index(&self) -> Snapshot {
        let previous = self.get_head().await.get_generation().unwrap().number;
        self.writer.node.request_rebuild(TABLE, None).await.unwrap();
        self.wait_for_head(|head| head.get_generation().unwrap().number > previous).await
    }

    pub async fn search_all(&self, node: &TestNode) -> Vec<Vec<SearchResult>> {
        let mut results = Vec::new();
        for query in &self.queries {
            results.push(node.search(query).await.results);
        }
        results
    }

    pub async fn count_reads(&self, node: &TestNode) -> u64 {
        let mut read_count = 0;
        for query in &self.queries {
            read_count += node.search(query).await.stats.storage_read_count;
        }
        read_count
    }

    /// Also checks that each result has `K` distinct live rows, nearest first.
    pub fn compute_recall(&self, results: &[Vec<SearchResult>]) -> f64 {
        for result in results {
            let ids: BTreeSet<i64> = list_ids(result).into_iter().collect();
            assert_eq!((result.len(), ids.len()), (K, K));
            assert!(ids.is_subset(&self.live_ids), "{ids:?} holds a row that is not live");
            assert!(result.is_sorted_by(|left, right| left.distance <= right.distance));
        }
        let shape = (self.queries.len(), DIMENSION);
        let queries = Vectors::from_shape_vec(shape, self.queries.concat()).unwrap();
        let is_live = |_, id| self.live_ids.contains(&id);
        let truth = GroundTruth::compute(&self.rows, &queries, Metric::Cosine, K, is_live);
        truth.compute_mean_recall(results.iter().map(|result| list_ids(result)))
    }
}

pub fn list_ids(results: &[SearchResult]) -> Vec<i64> {
    let get_id = |result: &SearchResult| match &result.id {
        RowId::Int64(id) => *id,
        RowId::String(id) => panic!("id {id:?} is not an integer"),
    };
    results.iter().map(get_id).collect()
}

pub fn measure_index_bytes(snapshot: &Snapshot) -> u64 {
    // The column of ids is stored, but not resident.
    const ID_COLUMN_BYTES_PER_ROW: u64 = 4;
    let bases = snapshot.get_generation().unwrap().bases.iter();
    bases.map(|base| base.object.size_bytes - ID_COLUMN_BYTES_PER_ROW * base.row_count).sum()
}

pub fn create_options(address: &str, role: Role) -> NodeOptions {
    let mut options = NodeOptions::new(address, &[role], 1 << 30);
    options.indexer = options.indexer.with_small_thresholds(BASE_ROW_COUNT as u64, DIMENSION);
    options.query.read_size_bytes = 32 << 10;
    options.query.min_read_buffer_bytes = 0;
    options.query.monitor_cpu_share = 0.0;
    options
}

async fn start_node(
    store: &Arc<MemoryStore>,
    network: &LocalNetwork,
    seed: u64,
    options: NodeOptions,
    configure_store: impl Fn(&InstrumentedStore),
) -> TestNode {
    let environment = Environment::for_test(seed);
    let store = Arc::new(InstrumentedStore::new(store.clone(), environment.clone()));
    configure_store(&store);
    let transport = network.create_transport(&environment, &options.address);
    let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
    node.get_query_engine().wait_until_warm().await;
    while node.check_readiness().is_err() {
        sleep(Duration::from_millis(1)).await;
    }
    TestNode { node, store }
}
