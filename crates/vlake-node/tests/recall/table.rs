//! A table on one node with default settings, beside a copy of its rows for brute force.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt};

use arrow_ipc::writer::StreamWriter;
use tokio::time::{sleep, timeout};
use vlake_api::{
    ClassRecallStatus, CreateTableRequest, RowFormat, SearchPath, SearchRequest, SearchStats,
    TableStatus, TakenPath,
};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, Metric, RowId};
use vlake_index::Model;
use vlake_node::{Node, NodeOptions};
use vlake_query::QueryOptions;
use vlake_storage::{MemoryStore, Store};
use vlake_table::{FileChange, WriteOptions};
use vlake_workload::live::create_record_batch;
use vlake_workload::ndarray::{ArrayView1, Axis};
use vlake_workload::{GroundTruth, Vectors};

use crate::learned_mode;

pub const MIN_RECALL: f64 = 0.95;
const FILE_ROW_COUNT: usize = 2_500;
const DELETE_ID_COUNT: usize = 50_000;
/// In simulated time.
const INDEX_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestTable {
    pub node: Node,
    pub store: Arc<MemoryStore>,
    metric: Metric,
    /// A row's id is its index.
    rows: Vectors,
    deleted_ids: BTreeSet<i64>,
    /// Maps each value that the node gets. It must keep the order of distances, because brute
    /// force runs on the original values, where it needs no extra range or precision.
    transform: fn(f32) -> f32,
    /// See [`learned_mode`]. A test that configures the monitor is never in that mode.
    is_in_learned_mode: bool,
}

impl TestTable {
    /// Creates a table of `rows` and builds its index.
    pub async fn build(metric: Metric, rows: Vectors) -> Self {
        Self::build_transformed(metric, rows, |value| value).await
    }

    pub async fn build_transformed(
        metric: Metric,
        rows: Vectors,
        transform: fn(f32) -> f32,
    ) -> Self {
        Self::build_with_options(metric, rows, transform, |_| {}).await
    }

    /// A table that is rebuilt only on request.
    pub async fn build_once(metric: Metric, rows: Vectors) -> Self {
        let disable_rebuilds = |options: &mut NodeOptions| {
            options.indexer.min_rebuild_growth_factor = f64::INFINITY;
            options.indexer.rebuild_growth_factor = f64::INFINITY;
        };
        Self::build_with_options(metric, rows, |value| value, disable_rebuilds).await
    }

    /// A table whose appends after a delta stay uncovered until a test waits for the next one.
    pub async fn build_with_delayed_deltas(metric: Metric, rows: Vectors) -> Self {
        let delay_deltas =
            |options: &mut NodeOptions| options.indexer.delta_interval = INDEX_TIMEOUT / 2;
        Self::build_with_options(metric, rows, |value| value, delay_deltas).await
    }

    /// A table whose monitor samples searches, so that a rebuild learns from them.
    pub async fn build_monitored(metric: Metric, rows: Vectors) -> Self {
        let enable_monitor = |options: &mut NodeOptions| options.query.monitor_cpu_share = 1.0;
        Self::build_with_options(metric, rows, |value| value, enable_monitor).await
    }

    /// A table with the default budget of the monitor.
    pub async fn build_with_default_monitor(metric: Metric, rows: Vectors) -> Self {
        Self::build_with_options(metric, rows, |value| value, enable_default_monitor).await
    }

    /// As [`Self::build_with_default_monitor`]. It learns a class from its rows, as a large table does.
    pub async fn build_with_row_class(metric: Metric, rows: Vectors) -> Self {
        let enable_row_class = |options: &mut NodeOptions| {
            enable_default_monitor(options);
            options.indexer.min_row_class_value_count = 0;
            // So that a test can search during a rebuild.
            options.indexer.max_rebuild_row_rate = Some(40_000.0);
        };
        Self::build_with_options(metric, rows, |value| value, enable_row_class).await
    }

    /// As [`Self::build_with_default_monitor`]. Each `index_seed` gives other centroids.
    pub async fn build_with_index_seed(metric: Metric, rows: Vectors, index_seed: u64) -> Self {
        Self::build_with_seed(metric, rows, |value| value, enable_default_monitor, index_seed).await
    }

    /// Searches for each of `queries`, with `interval` of simulated time between them.
    pub async fn send_load(&self, queries: &Vectors, interval: Duration) {
        for query in queries.rows() {
            self.search("load", query, 10, SearchPath::Auto).await;
            sleep(interval).await;
        }
    }

    /// Searches for each of `queries`, slowly enough for the monitor to sample it.
    pub async fn send_traffic(&self, queries: &Vectors) {
        self.send_load(queries, Duration::from_secs(1)).await;
    }

    pub async fn read_model(&self) -> Model {
        let table = self.node.get_catalog().open_table("t").await.unwrap();
        let head = table.get_fresh_head().await.unwrap();
        let path = &head.get_generation().unwrap().model.path;
        Model::decode(&self.store.get(path).await.unwrap()).unwrap()
    }

    pub async fn build_with_options(
        metric: Metric,
        rows: Vectors,
        transform: fn(f32) -> f32,
        configure: fn(&mut NodeOptions),
    ) -> Self {
        let index_seed = env::var("VLAKE_RECALL_INDEX_SEED").map_or(1, |it| it.parse().unwrap());
        Self::build_with_seed(metric, rows, transform, configure, index_seed).await
    }

    async fn build_with_seed(
        metric: Metric,
        rows: Vectors,
        transform: fn(f32) -> f32,
        configure: fn(&mut NodeOptions),
        index_seed: u64,
    ) -> Self {
        // A build derives its seed from the table's uuid, which comes from this generator.
        let environment = Environment::for_test(index_seed);
        let transport = LocalNetwork::new().create_transport(&environment, "node:1");
        let mut options = NodeOptions::new("node:1", &Role::ALL, 4 << 30);
        // Recall must hold from the first query on, before the monitor could correct it.
        options.query.monitor_cpu_share = 0.0;
        configure(&mut options);
        let is_in_learned_mode =
            learned_mode::is_enabled() && options.query.monitor_cpu_share == 0.0;
        if is_in_learned_mode {
            enable_default_monitor(&mut options);
        }
        let store = Arc::new(MemoryStore::default());
        let node = Node::start(environment, store.clone(), transport, options).await.unwrap();
        let request = CreateTableRequest { metric, ..CreateTableRequest::new("t", rows.ncols()) };
        node.create_table(request, None).await.unwrap();
        let no_rows = Vectors::zeros((0, rows.ncols()));
        let mut table = Self {
            node,
            store,
            metric,
            rows: no_rows,
            deleted_ids: BTreeSet::new(),
            transform,
            is_in_learned_mode,
        };
        table.append(&rows).await;
        if !rows.is_empty() {
            table.rebuild().await;
        }
        if is_in_learned_mode && !rows.is_empty() {
            table
                .learn_ordinary_queries(
                    &learned_mode::generate_ordinary_queries(&rows).mapv(transform),
                )
                .await;
        }
        table
    }

    pub async fn append(&mut self, rows: &Vectors) {
        for chunk in rows.axis_chunks_iter(Axis(0), FILE_ROW_COUNT) {
            append_file(&self.node, "t", self.rows.nrows(), chunk.mapv(self.transform)).await;
            self.rows.append(Axis(0), chunk).unwrap();
        }
    }

    pub async fn delete(&mut self, ids: impl IntoIterator<Item = i64>) {
        let ids: BTreeSet<i64> = ids.into_iter().collect();
        let row_ids: Vec<RowId> = ids.iter().copied().map(RowId::Int64).collect();
        for chunk in row_ids.chunks(DELETE_ID_COUNT) {
            self.node.delete("t", chunk.to_vec(), None).await.unwrap();
        }
        self.deleted_ids.extend(ids);
    }

    /// Replaces every file by a copy. Returns the status once the copies are visible.
    pub async fn replace_files(&self, is_deferred: bool) -> TableStatus {
        let files = self.node.list_files("t", Default::default()).await.unwrap().files;
        let paths: Vec<String> = files.into_iter().map(|file| file.path).collect();
        let copies: Vec<String> = (0..paths.len()).map(|index| format!("copy{index}")).collect();
        for (path, copy) in paths.iter().zip(&copies) {
            self.store.put(copy, self.store.get(path).await.unwrap()).await.unwrap();
        }
        let options = WriteOptions { is_deferred, ..WriteOptions::default() };
        self.node.change_files("t", FileChange::from_paths(copies, paths), options).await.unwrap();
        self.wait_until(|status| status.pending_row_count == 0).await
    }

    pub async fn rebuild(&self) {
        self.node.request_rebuild("t", None).await.unwrap();
        self.wait_until(|status| status.rebuild.is_none() && status.uncovered_row_count == 0).await;
    }

    pub async fn wait_until(&self, is_done: impl Fn(&TableStatus) -> bool) -> TableStatus {
        let poll_status = async {
            loop {
                let status = self.node.get_table_status("t").await.unwrap();
                if is_done(&status) {
                    return status;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(INDEX_TIMEOUT, poll_status).await.expect("the index did not reach the state")
    }

    pub fn list_live_ids(&self) -> Vec<i64> {
        (0..self.rows.nrows() as i64).filter(|id| !self.deleted_ids.contains(id)).collect()
    }

    /// Replaces rows by copies with new ids, which the index holds as it does updated rows.
    pub async fn rewrite_rows(&mut self, ids: BTreeSet<i64>) {
        let rows = self.rows.select(Axis(0), &Vec::from_iter(ids.iter().map(|&id| id as usize)));
        self.delete(ids).await;
        self.append(&rows).await;
        self.wait_until(|status| status.uncovered_row_count == 0).await;
    }

    /// The classes on the calibrated path.
    pub async fn list_traffic_classes(&self) -> Vec<ClassRecallStatus> {
        let classes = self.node.get_table_status("t").await.unwrap().recall.unwrap().classes;
        classes.into_iter().filter(|class| class.search_share.is_some()).collect()
    }

    pub fn compute_truth(&self, queries: &Vectors, k: usize) -> GroundTruth {
        GroundTruth::compute(&self.rows, queries, self.metric, k, |_, id| {
            !self.deleted_ids.contains(&id)
        })
    }

    pub async fn check_recall(&self, label: &str, queries: &Vectors, k: usize) {
        let measurement = self.measure_recall(label, queries, k).await;
        assert!(measurement.keeps_promise(), "{measurement}");
    }

    pub async fn measure_recall(&self, label: &str, queries: &Vectors, k: usize) -> Measurement {
        if self.is_in_learned_mode {
            self.check_default_path(label, queries, k).await;
        }
        self.measure_path(label, queries, k, self.get_tested_path()).await
    }

    fn get_tested_path(&self) -> SearchPath {
        if self.is_in_learned_mode { SearchPath::Conservative } else { SearchPath::Auto }
    }

    pub async fn measure_path(
        &self,
        label: &str,
        queries: &Vectors,
        k: usize,
        path: SearchPath,
    ) -> Measurement {
        let mut answers = Vec::new();
        for query in queries.rows() {
            answers.push(self.search(label, query, k, path).await);
        }
        Measurement::new(label, self.metric, &self.compute_truth(queries, k), answers)
    }

    /// Searches for the single row of `query` and deletes the results, `step_count` times.
    pub async fn measure_delete_loop(
        &mut self,
        label: &str,
        query: &Vectors,
        step_count: usize,
    ) -> Measurement {
        // Each id's first step without the row.
        let mut end_steps: BTreeMap<i64, usize> =
            self.deleted_ids.iter().map(|&id| (id, 0)).collect();
        let mut answers = Vec::new();
        for step in 0..step_count {
            let (ids, stats) = self.search(label, query.row(0), 10, self.get_tested_path()).await;
            end_steps.extend(ids.iter().map(|&id| (id, step + 1)));
            self.delete(ids.clone()).await;
            answers.push((ids, stats));
        }
        let queries = query.select(Axis(0), &vec![0; step_count]);
        let is_visible = |step, id| end_steps.get(&id).is_none_or(|end_step| step < *end_step);
        let truth = GroundTruth::compute(&self.rows, &queries, self.metric, 10, is_visible);
        Measurement::new(label, self.metric, &truth, answers)
    }

    /// Checks that the answer has as many distinct live rows as it can, nearest first.
    async fn search(
        &self,
        label: &str,
        query: ArrayView1<'_, f32>,
        k: usize,
        search_path: SearchPath,
    ) -> Answer {
        let vector = query.mapv(self.transform).to_vec();
        let request = SearchRequest { search_path, ..SearchRequest::new(vector, k) };
        let response = self.node.search("t", request).await.unwrap();
        let results = &response.results;
        assert!(results.iter().all(|result| result.distance.is_finite()), "{label}");
        assert!(results.is_sorted_by_key(|result| result.distance), "{label}");
        let ids = results.iter().map(|result| match result.id {
            RowId::Int64(id) => id,
            RowId::String(_) => unreachable!("the table has int64 ids"),
        });
        let ids: Vec<i64> = ids.collect();
        let live_ids = &BTreeSet::from_iter(ids.clone()) - &self.deleted_ids;
        let expected_count = k.min(self.rows.nrows() - self.deleted_ids.len());
        assert_eq!((ids.len(), live_ids.len()), (expected_count, expected_count), "{label}");
        (ids, response.stats)
    }
}

fn enable_default_monitor(options: &mut NodeOptions) {
    options.query.monitor_cpu_share = QueryOptions::default().monitor_cpu_share;
}

pub async fn append_file(node: &Node, table_name: &str, first_id: usize, rows: Vectors) {
    let batch = create_record_batch(first_id, rows);
    let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    let content = writer.into_inner().unwrap().into();
    node.append(table_name, RowFormat::ArrowStream, content, None).await.unwrap();
}

type Answer = (Vec<i64>, SearchStats);

/// The recall and the cost of one class of queries.
pub struct Measurement {
    label: String,
    pub recall: f64,
    pub mean_scanned_row_count: u64,
    /// The share of the searches that read the store.
    pub read_share: f64,
    pub calibrated_share: f64,
}

impl Measurement {
    fn new(label: &str, metric: Metric, truth: &GroundTruth, answers: Vec<Answer>) -> Self {
        let (ids, stats): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let scanned_row_count: u64 = stats.iter().map(|stats| stats.scanned_row_count).sum();
        let read_count = stats.iter().filter(|stats| stats.storage_read_count > 0).count();
        let calibrated_count =
            stats.iter().filter(|it| it.search_path == TakenPath::Calibrated).count();
        let measurement = Self {
            calibrated_share: calibrated_count as f64 / stats.len() as f64,
            label: format!("{label}, {metric:?}"),
            recall: truth.compute_mean_recall(ids),
            mean_scanned_row_count: scanned_row_count / stats.len() as u64,
            read_share: read_count as f64 / stats.len() as f64,
        };
        println!("{measurement}");
        measurement
    }

    pub fn keeps_promise(&self) -> bool {
        self.recall >= MIN_RECALL
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { label, recall, mean_scanned_row_count, read_share, calibrated_share } = self;
        write!(
            formatter,
            "{label}: recall {recall:.3}, {mean_scanned_row_count} rows scanned, \
             {read_share:.2} of the searches read the store, {calibrated_share:.3} are calibrated"
        )
    }
}
