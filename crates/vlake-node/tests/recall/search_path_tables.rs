//! One node that learns and audits several tables.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use vlake_api::{BatchSearchRequest, CreateTableRequest, SearchRequest, SearchResponse, TakenPath};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, Metric, RowId};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{Fault, InstrumentedStore, MemoryStore, RequestKind, Store};
use vlake_workload::ndarray::{ArrayView1, Axis, s};
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

use crate::search_paths::create_request;
use crate::table::append_file;

const DIMENSION: usize = 32;
const ROW_COUNT: usize = 10_000;
/// On this many rows, some calibrated searches have a low recall.
const LARGE_ROW_COUNT: usize = 80_000;

struct TestNode {
    node: Node,
    store: Arc<InstrumentedStore>,
    table_names: Vec<String>,
    generator: Generator,
    /// The snapshot that its searches name.
    snapshot: Option<u64>,
}

async fn start_node(
    environment: Environment,
    store: Arc<InstrumentedStore>,
    configure: impl FnOnce(&mut NodeOptions),
) -> Node {
    let transport = LocalNetwork::new().create_transport(&environment, "node:1");
    let mut options = NodeOptions::new("node:1", &Role::ALL, 4 << 30);
    configure(&mut options);
    Node::start(environment, store, transport, options).await.unwrap()
}

impl TestNode {
    /// All tables have the same rows.
    async fn start(table_count: usize, configure: impl FnOnce(&mut NodeOptions)) -> Self {
        Self::start_with_rows(table_count, ROW_COUNT, configure).await
    }

    async fn start_with_rows(
        table_count: usize,
        row_count: usize,
        configure: impl FnOnce(&mut NodeOptions),
    ) -> Self {
        let (environment, generator) = (Environment::for_test(1), Generator::new(81, DIMENSION));
        let store =
            Arc::new(InstrumentedStore::new(Arc::new(MemoryStore::default()), environment.clone()));
        let node = start_node(environment, store.clone(), configure).await;
        let table_names = Vec::from_iter((0..table_count).map(|index| format!("t{index}")));
        for name in &table_names {
            node.create_table(CreateTableRequest::new(name, DIMENSION), None).await.unwrap();
            append_file(&node, name, 0, generator.generate_rows(Stream::Base, 0..row_count)).await;
            node.request_rebuild(name, None).await.unwrap();
            while node.get_table_status(name).await.unwrap().generation.is_none() {
                sleep(Duration::from_millis(50)).await;
            }
        }
        Self { node, store, table_names, generator, snapshot: None }
    }

    async fn calibrate_tables(&self) {
        let samples = self.generator.generate_rows(Stream::Query, 0..600);
        for name in &self.table_names {
            self.node.calibrate_table(name, create_request(&samples, 10, None)).await.unwrap();
        }
    }

    async fn search(&self, table_name: &str, query: ArrayView1<'_, f32>) -> SearchResponse {
        let request =
            SearchRequest { snapshot: self.snapshot, ..SearchRequest::new(query.to_vec(), 10) };
        self.node.search(table_name, request).await.unwrap()
    }

    /// Divides `queries` among the tables. Returns the share that was calibrated.
    async fn send_load(&self, queries: &Vectors, interval: Duration) -> f64 {
        let mut calibrated_count = 0;
        for (query, name) in queries.outer_iter().zip(self.table_names.iter().cycle()) {
            let response = self.search(name, query).await;
            calibrated_count += usize::from(response.stats.search_path == TakenPath::Calibrated);
            sleep(interval).await;
        }
        calibrated_count as f64 / queries.nrows() as f64
    }

    /// For a table of [`LARGE_ROW_COUNT`] rows.
    async fn measure_recalls(&self, queries: &Vectors) -> Vec<f64> {
        let rows = self.generator.generate_rows(Stream::Base, 0..LARGE_ROW_COUNT);
        let (truth, mut recalls) =
            (GroundTruth::compute(&rows, queries, Metric::Cosine, 10, |_, _| true), Vec::new());
        for (index, query) in queries.outer_iter().enumerate() {
            let response = self.search("t0", query).await;
            let is_found = |id: &i64| response.results.iter().any(|it| it.id == RowId::Int64(*id));
            recalls.push(truth.get_ids(index).take(10).filter(is_found).count() as f64 / 10.0);
        }
        recalls
    }

    async fn check_recall(&self, label: &str, queries: &Vectors) {
        let recall =
            self.measure_recalls(queries).await.iter().sum::<f64>() / queries.nrows() as f64;
        assert!(recall >= 0.95, "{label}: recall {recall}");
    }

    async fn select_hard_queries(&self) -> Vectors {
        let candidates = self.generator.generate_rows(Stream::Query, 1000..6000);
        let recalls = self.measure_recalls(&candidates).await;
        let indexes = Vec::from_iter((0..recalls.len()).filter(|&index| recalls[index] <= 0.8));
        assert!(indexes.len() >= 10, "only {} queries have a low recall", indexes.len());
        candidates.select(Axis(0), &indexes)
    }

    async fn send_repeated_queries(&self, queries: &Vectors) {
        for _ in 0..100usize.div_ceil(queries.nrows()) {
            self.send_load(queries, Duration::from_secs(1)).await;
        }
    }

    async fn get_audited_recall(&self) -> f64 {
        let classes = self.node.get_table_status("t0").await.unwrap().recall.unwrap().classes;
        classes.last().unwrap().audit.unwrap().recall
    }

    /// Shifts the traffic to queries with a low recall, checks that the status reports it, and returns them.
    async fn send_hard_queries(&self) -> Vectors {
        let queries = self.select_hard_queries().await;
        self.send_repeated_queries(&queries).await;
        let recall = self.get_audited_recall().await;
        assert!(recall < 0.93, "the status reports a recall of {recall}");
        queries
    }

    /// For each table, the audits that its status reports.
    async fn count_audits(&self) -> Vec<u64> {
        let mut counts = Vec::new();
        for name in &self.table_names {
            let classes = self.node.get_table_status(name).await.unwrap().recall.unwrap().classes;
            counts.push(classes.iter().filter_map(|class| Some(class.audit?.search_count)).sum());
        }
        counts
    }
}

#[tokio::test(start_paused = true)]
async fn tables_share_one_audit_budget_and_keep_their_audits_without_a_learner() {
    let mut totals = Vec::new();
    for table_count in [1, 20] {
        // The budget has room for the learners of about half of the tables.
        let node =
            TestNode::start(table_count, |options| options.query.memory_bytes = 24 << 20).await;
        node.calibrate_tables().await;
        let queries = node.generator.generate_rows(Stream::Query, 1000..3000);
        node.send_load(&queries, Duration::from_millis(50)).await;
        let counts = node.count_audits().await;
        assert!(counts.iter().all(|&count| count >= 2), "{counts:?}");
        totals.push(counts.iter().sum::<u64>());
    }
    assert!(totals[0] < 256 && totals[1] < 2 * totals[0], "{totals:?}");
}

#[tokio::test(start_paused = true)]
async fn tables_that_overload_a_node_only_together_are_learned() {
    const INTERVAL: Duration = Duration::from_millis(2);
    // The searches of all tables take about twice this share, so those of one take a third of it.
    let node = TestNode::start(6, |options| options.query.learning_cpu_share = 0.012).await;
    node.send_load(&node.generator.generate_rows(Stream::Query, 0..12_000), INTERVAL).await;
    let share = node
        .send_load(&node.generator.generate_rows(Stream::Query, 12_000..12_600), INTERVAL)
        .await;
    assert!(share > 0.5, "calibrated share {share}");
}

#[tokio::test(start_paused = true)]
async fn failed_audits_raise_the_effort_once_the_store_accepts_their_commit() {
    let node = TestNode::start_with_rows(1, LARGE_ROW_COUNT, |_| {}).await;
    node.calibrate_tables().await;
    node.store.set_fault_hook(|request| (request.kind == RequestKind::Put).then_some(Fault::Fail));
    let queries = node.send_hard_queries().await;
    // No further search brings new evidence.
    node.store.clear_fault_hook();
    sleep(Duration::from_secs(30)).await;
    node.check_recall("after the commit", &queries).await;
}

/// Returns two nodes of a calibrated table that has lost its write token.
async fn start_read_only_nodes() -> [TestNode; 2] {
    let original = TestNode::start_with_rows(1, LARGE_ROW_COUNT, |_| {}).await;
    original.calibrate_tables().await;
    original.node.stop().await;
    let TestNode { store, table_names, .. } = original;
    store.delete("t0/write-token").await.unwrap();
    let (network, mut nodes) = (LocalNetwork::new(), Vec::new());
    for (seed, address) in [(2, "node:1"), (3, "node:2")] {
        let environment = Environment::for_test(seed);
        let transport = network.create_transport(&environment, address);
        let options = NodeOptions::new(address, &Role::ALL, 4 << 30);
        let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
        let (store, table_names) = (store.clone(), table_names.clone());
        nodes.push(TestNode {
            node,
            store,
            table_names,
            generator: Generator::new(81, DIMENSION),
            snapshot: None,
        });
    }
    sleep(Duration::from_secs(30)).await;
    nodes.try_into().ok().unwrap()
}

#[tokio::test(start_paused = true)]
async fn read_only_table_keeps_its_recall_when_its_traffic_shifts() {
    let [first, second] = start_read_only_nodes().await;
    let queries = first.select_hard_queries().await;
    let request = SearchRequest::new(queries.row(0).to_vec(), 10);
    let before = first.node.search("t0", request.clone()).await.unwrap();
    assert_eq!(before.stats.searched_snapshot, None);
    first.send_repeated_queries(&queries).await;
    // One of the nodes gets the correction from the other, with the response to its first report.
    second.send_load(&queries.slice(s![..3, ..]).to_owned(), Duration::from_secs(1)).await;
    for TestNode { node, .. } in [&first, &second] {
        let corrected = node.search("t0", request.clone()).await.unwrap();
        assert_eq!(corrected.stats.searched_snapshot, Some(before.snapshot));
        let pinned = SearchRequest { snapshot: Some(before.snapshot), ..request.clone() };
        let pinned = node.search("t0", pinned).await.unwrap();
        let batch = BatchSearchRequest::new([queries.row(0).to_vec()], 10);
        let batch = node.search_batch("t0", batch).await.unwrap();
        assert_eq!([&pinned.results, &batch.results[0]], [&before.results; 2]);
        assert_eq!([pinned.stats.searched_snapshot, batch.stats.searched_snapshot], [None; 2]);
    }
    first.check_recall("read-only table, first node", &queries).await;
    second.check_recall("read-only table, second node", &queries).await;
    assert!(first.get_audited_recall().await >= 0.95);
}

#[tokio::test(start_paused = true)]
async fn activation_commits_the_correction_of_a_read_only_table() {
    let [mut node, _other] = start_read_only_nodes().await;
    let queries = node.select_hard_queries().await;
    node.send_repeated_queries(&queries).await;
    node.node.activate_table("t0", Default::default()).await.unwrap();
    node.send_load(&queries.slice(s![..5, ..]).to_owned(), Duration::from_secs(1)).await;
    node.snapshot = Some(node.node.get_table_status("t0").await.unwrap().snapshot);
    node.check_recall("after the activation", &queries).await;
}

/// The results on a named snapshot never change. See journal/bugs/recall/read-only-table-cannot-correct-its-effort.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "named snapshot: recall")]
async fn named_snapshot_of_a_read_only_table_keeps_its_recall_when_its_traffic_shifts() {
    let [mut node, _other] = start_read_only_nodes().await;
    node.snapshot = Some(node.node.get_table_status("t0").await.unwrap().snapshot);
    let queries = node.send_hard_queries().await;
    node.check_recall("named snapshot", &queries).await;
}
