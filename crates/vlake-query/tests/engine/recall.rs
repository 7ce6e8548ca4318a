//! Calibration and the recall monitor agree with independent brute force, also on a bad index.

use std::sync::Arc;
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::time::sleep;
use vlake_api::{BatchSearchRequest, RecallStatus, SearchRequest};
use vlake_catalog::{
    BuildOutput, Calibration, ClassRecall, MeasuredRecall, ObjectKind, ObjectRef, Operation,
    QueryClass, RunObject, Snapshot,
};
use vlake_cluster::Role;
use vlake_core::envelope::PathTag;
use vlake_core::{Metric, RowId};
use vlake_index::StopParameters;
use vlake_node::NodeOptions;
use vlake_storage::Store;
use vlake_workload::{Generator, GroundTruth, Stream, Vectors, compute_distance};

use crate::harness::{BASE_ROW_COUNT, DIMENSION, K, TABLE, TestCluster, TestNode, list_ids};

pub const BAD_EFFORT: f32 = 0.01;
const QUERY_COUNT: usize = 200;
/// Three standard errors of the difference between two samples of [`QUERY_COUNT`] queries.
const SAMPLING_ERROR: f64 = 0.045;

/// A wrong calibration, which claims that [`BAD_EFFORT`] meets the target.
fn create_bad_measurement() -> MeasuredRecall {
    MeasuredRecall {
        search_effort: BAD_EFFORT,
        stop_rule_version: StopParameters::VERSION,
        meets_target: true,
        classes: vec![ClassRecall { class: QueryClass::Stored, query_count: 512, recall: 1.0 }],
        ..MeasuredRecall::default()
    }
}

pub async fn commit_bad_effort(cluster: &TestCluster) -> Snapshot {
    commit_measurement(cluster, Some(create_bad_measurement())).await
}

/// Replaces the queries by the hardest of four times as many, so that their recall at [`BAD_EFFORT`] is low on any index.
/// The queries are searched with each of `filters` in turn.
pub async fn select_hard_queries(cluster: &mut TestCluster, filters: &[Option<&str>]) {
    let (node, query_count) =
        (cluster.start_node("selector", Role::Query, |_| {}).await, cluster.queries.len());
    let candidates = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 0..4 * query_count);
    let mut queries_by_filter = vec![Vec::new(); filters.len()];
    for (index, vector) in candidates.outer_iter().map(|it| it.to_vec()).enumerate() {
        let filter = filters[index % filters.len()].map(String::from);
        let request = SearchRequest { filter, ..SearchRequest::new(vector.clone(), K) };
        let search =
            async |request| list_ids(&node.node.search(TABLE, request).await.unwrap().results);
        let expected = search(SearchRequest { exact: true, ..request.clone() }).await;
        let found_count = search(request).await.iter().filter(|id| expected.contains(id)).count();
        queries_by_filter[index % filters.len()].push((found_count, vector));
    }
    node.node.stop().await;
    queries_by_filter.iter_mut().for_each(|queries| queries.sort_by_key(|it| it.0));
    for (index, query) in cluster.queries.iter_mut().enumerate() {
        query.clone_from(&queries_by_filter[index % filters.len()][index / filters.len()].1);
    }
}

async fn commit_measurement(cluster: &TestCluster, recall: Option<MeasuredRecall>) -> Snapshot {
    let head = cluster.get_head().await;
    let (generation, search_effort) = (head.get_generation().unwrap().number, BAD_EFFORT);
    let operation =
        Operation::SetSearchEffort { generation, search_effort, recall, ground_truth: None };
    cluster.writer.open_table().await.commit(&head, operation).await.unwrap();
    cluster.get_head().await
}

/// Returns a table without an index node, with enough queries to estimate its recall.
async fn create_cluster() -> TestCluster {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    indexer.node.stop().await;
    let queries = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 0..QUERY_COUNT);
    cluster.queries = queries.outer_iter().map(|query| query.to_vec()).collect();
    cluster
}

/// Appends half as many rows again, and publishes a copy of the index that claims to cover them. No
/// search of that index finds them, whatever its effort.
pub async fn publish_index_that_lacks_rows(cluster: &mut TestCluster) {
    cluster.append_rows(BASE_ROW_COUNT..BASE_ROW_COUNT * 3 / 2).await;
    let (table, head) = (cluster.writer.open_table().await, cluster.get_head().await);
    let generation = head.get_generation().unwrap();
    let replaced_generation = Some(generation.number);
    let begin = Operation::BeginBuild { replaced_generation, parameters: Default::default() };
    let build_id = table.commit(&head, begin).await.unwrap().snapshot;
    let copy_object = async |path: &Arc<str>, kind| {
        let (bytes, path) =
            (cluster.store.get(path).await.unwrap(), head.create_build_path(build_id, kind));
        let bytes = PathTag::from_path(&path).bind_object(&bytes);
        cluster.store.put(&path, bytes.clone()).await.unwrap();
        ObjectRef { path, size_bytes: bytes.len() as u64 }
    };
    let mut bases = Vec::new();
    for base in generation.bases.iter() {
        let path = copy_object(&base.object.path, ObjectKind::BaseRun).await.path;
        bases.push((RunObject { path, ..base.object }, base.row_count));
    }
    let truth = &generation.calibration.ground_truth.as_ref().unwrap().path;
    let ground_truth = Some(copy_object(truth, ObjectKind::GroundTruth).await);
    let output = BuildOutput {
        model: copy_object(&generation.model.path, ObjectKind::Model).await,
        cell_map: None,
        search_effort: 1.0,
        outlying_clusters: Default::default(),
        calibration: Calibration { ground_truth, ..Calibration::default() },
        bases,
        extension: Default::default(),
        deltas: Vec::new(),
        deletion_vectors: Vec::new(),
    };
    table.commit(&head, Operation::PublishGeneration { build_id, output }).await.unwrap();
}

pub fn enable_monitor(options: &mut NodeOptions) {
    options.query.monitor_cpu_share = 0.5;
    options.query.calibration_interval = Duration::from_secs(20);
}

/// Uses brute force. No calibration repairs the index during a measurement.
fn enable_monitor_without_repair(options: &mut NodeOptions) {
    enable_monitor(options);
    options.query.max_brute_force_read_count = 100;
    options.query.monitor_window_size = 100 * QUERY_COUNT;
    options.query.table_discovery_interval = Duration::from_secs(3600);
}

async fn wait_for_measurement(cluster: &TestCluster) -> RecallStatus {
    let min_snapshot = cluster.get_head().await.get_id();
    let is_measured = |head: &Snapshot| {
        let recall = &head.get_generation().unwrap().calibration.recall;
        recall.as_ref().is_some_and(|recall| recall.snapshot >= min_snapshot)
    };
    cluster.wait_for_head(is_measured).await;
    cluster.writer.node.get_table_status(TABLE).await.unwrap().recall.unwrap()
}

/// Sends each query once, and returns the monitor's estimate with the recall by brute force.
async fn run_monitor(
    cluster: &TestCluster,
    node: &TestNode,
    metrics: &PrometheusHandle,
) -> (f64, f64) {
    let mut results = Vec::new();
    for query in &cluster.queries {
        results.push(node.search(query).await.results);
        sleep(Duration::from_millis(250)).await;
    }
    (read_measured_recall(metrics), cluster.compute_recall(&results))
}

fn read_measured_recall(metrics: &PrometheusHandle) -> f64 {
    let text = metrics.render();
    let line = text.lines().find(|line| line.starts_with("vlake_query_measured_recall")).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

#[tokio::test(start_paused = true)]
async fn search_effort_counts_only_if_a_current_calibration_has_met_the_target() {
    let mut cluster = create_cluster().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let trusted = create_bad_measurement();
    for recall in [
        None,
        Some(MeasuredRecall { meets_target: false, ..trusted.clone() }),
        Some(MeasuredRecall { classes: Vec::new(), ..trusted.clone() }),
        Some(MeasuredRecall { stop_rule_version: 3, ..trusted.clone() }),
        Some(trusted.clone()),
    ] {
        commit_measurement(&cluster, recall.clone()).await;
        let actual = cluster.compute_recall(&cluster.search_all(&node).await);
        assert_eq!(actual < 0.95, recall.as_ref() == Some(&trusted), "{actual} with {recall:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn monitor_samples_whole_batches_searches_by_id_and_long_filters() {
    for kind in ["batch", "id", "filter"] {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let mut cluster = create_cluster().await;
        publish_index_that_lacks_rows(&mut cluster).await;
        let node = cluster.start_node("query", Role::Query, enable_monitor_without_repair).await;
        let search = async |request| node.node.search(TABLE, request).await.unwrap().results;
        let mut found_count = 0;
        for (index, vector) in cluster.queries.iter().enumerate() {
            let mut request = SearchRequest::new(vector.clone(), K);
            match kind {
                "id" => {
                    (request.vector.values, request.id) =
                        (Vec::new(), Some(RowId::Int64(index as i64)))
                }
                // It excludes the rows that the index lacks.
                "filter" => {
                    request.filter = Some(format!("id < {BASE_ROW_COUNT}{}", " ".repeat(5000)))
                }
                _ => {}
            }
            let expected = search(SearchRequest { exact: true, ..request.clone() }).await;
            let results = if kind == "batch" {
                // The first vector is always the same.
                let mut vectors = vec![vector.clone(); 50];
                vectors[0].clone_from(&cluster.queries[0]);
                let response =
                    node.node.search_batch(TABLE, BatchSearchRequest::new(vectors, K)).await;
                response.unwrap().results.remove(1)
            } else {
                search(request).await
            };
            found_count +=
                results.iter().filter(|row| expected.iter().any(|it| it.id == row.id)).count();
            sleep(Duration::from_millis(250)).await;
        }
        let (actual, expected) = (
            read_measured_recall(&recorder.handle()),
            found_count as f64 / (K * QUERY_COUNT) as f64,
        );
        assert!((actual - expected).abs() < 0.01, "{kind}: {actual}, expected {expected}");
    }
}

#[tokio::test(start_paused = true)]
async fn calibration_reports_the_rows_that_the_index_lacks_and_starts_a_rebuild() {
    let mut cluster = create_cluster().await;
    publish_index_that_lacks_rows(&mut cluster).await;
    assert_eq!(cluster.writer.node.get_table_status(TABLE).await.unwrap().recall, None);
    let node = cluster.start_node("query", Role::Query, enable_monitor).await;
    let status = wait_for_measurement(&cluster).await;
    let expected = cluster.compute_recall(&cluster.search_all(&node).await);
    assert!(expected < 0.75 && !status.meets_target, "{status:?}, expected {expected}");
    assert!((status.classes[0].recall - expected).abs() < SAMPLING_ERROR, "{status:?}, {expected}");
    assert!(status.search_effort <= 2.0, "more effort gains nothing: {status:?}");

    let _indexer = cluster.start_node("indexer-2", Role::Index, |_| {}).await;
    cluster.wait_for_head(|head| head.get_generation().unwrap().number == 3).await;
    let status = cluster.writer.node.get_table_status(TABLE).await.unwrap().recall.unwrap();
    assert!(status.meets_target && status.precision == 1, "{status:?}");
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) >= 0.95);
}

#[tokio::test(start_paused = true)]
async fn monitor_equals_brute_force_on_a_bad_index() {
    // A reference search cannot see lost rows, so it gets an index with too little effort.
    for uses_brute_force in [true, false] {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let mut cluster = create_cluster().await;
        match uses_brute_force {
            true => publish_index_that_lacks_rows(&mut cluster).await,
            false => drop(commit_bad_effort(&cluster).await),
        }
        cluster.delete_rows((0..BASE_ROW_COUNT as i64).step_by(3).collect()).await;
        let configure = |options: &mut NodeOptions| {
            enable_monitor_without_repair(options);
            options.query.max_brute_force_read_count = if uses_brute_force { 100 } else { 0 };
        };
        let node = cluster.start_node("query", Role::Query, configure).await;
        let (actual, expected) = run_monitor(&cluster, &node, &recorder.handle()).await;
        assert!(
            expected < 0.9 && (actual - expected).abs() < 0.005,
            "{actual}, expected {expected}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn build_gets_no_queries_from_before_a_purge_while_a_later_purge_is_pending() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, enable_monitor).await;
    node.search(&cluster.queries[0]).await;
    sleep(Duration::from_secs(1)).await;
    let count_queries = async || {
        node.node.get_query_engine().list_live_queries(&cluster.get_head().await, 10).await.len()
    };
    assert_eq!(count_queries().await, 1);
    let table = cluster.writer.open_table().await;
    table.commit(&cluster.get_head().await, Operation::RequestPurge).await.unwrap();
    cluster.wait_for_head(|head| head.get_purge().unwrap().indexed_snapshot.is_some()).await;
    assert_eq!(count_queries().await, 0);
    indexer.node.stop().await;
    table.commit(&cluster.get_head().await, Operation::RequestPurge).await.unwrap();
    assert_eq!(count_queries().await, 0);
}

#[tokio::test(start_paused = true)]
async fn ground_truth_has_live_queries_and_follows_appends_and_deletes() {
    let mut cluster = create_cluster().await;
    let node = cluster.start_node("query", Role::Query, enable_monitor).await;
    for query in &cluster.queries {
        node.search(query).await;
        sleep(Duration::from_millis(25)).await;
    }
    let _indexer = cluster.start_node("indexer-2", Role::Index, |_| {}).await;
    cluster.delete_rows((0..BASE_ROW_COUNT as i64).step_by(5).collect()).await;
    let generation = cluster.rebuild_index().await.get_generation().unwrap().clone();
    let classes = generation.calibration.recall.iter().flat_map(|recall| &recall.classes);
    let names = Vec::from_iter(classes.map(|class| class.class.get_name()));
    assert_eq!(names, ["stored", "stored_dense", "live", "live_distant"]);

    // Enough deletes for a fold, which turns them into deletion vectors.
    cluster.delete_rows((1..BASE_ROW_COUNT as i64).step_by(9).collect()).await;
    cluster.wait_for_head(|head| head.get_tombstone_count() == 0).await;
    cluster.append_rows(BASE_ROW_COUNT..BASE_ROW_COUNT + 600).await;
    cluster.wait_until_covered().await;
    let is_current = |head: &Snapshot| {
        let recall = head.get_generation().unwrap().calibration.recall.as_ref();
        recall.unwrap().file_id_end == head.get_next_file_id()
    };
    let head = cluster.wait_for_head(is_current).await;
    let Calibration { ground_truth, recall, .. } = &head.get_generation().unwrap().calibration;
    assert_eq!(head.get_generation().unwrap().number, generation.number);
    assert!(recall.as_ref().unwrap().meets_target, "{recall:?}");
    let bytes = cluster.store.get(&ground_truth.as_ref().unwrap().path).await.unwrap();
    let queries = vlake_table::GroundTruth::decode(&bytes, head.get_settings()).unwrap().queries;
    let vectors = Vectors::from_shape_fn((queries.len(), DIMENSION), |(i, j)| queries[i].vector[j]);
    let is_live = |_, id| cluster.live_ids.contains(&id);
    let truth = GroundTruth::compute(&cluster.rows, &vectors, Metric::Cosine, K + 1, is_live);
    for (index, query) in queries.iter().enumerate() {
        let id = truth.get_ids(index).nth(query.get_result_count(K) - 1).unwrap();
        let expected =
            compute_distance(Metric::Cosine, vectors.row(index), cluster.rows.row(id as usize));
        assert!((query.get_kth_distance(K) - expected).abs() < 1e-12, "query {index}");
    }

    sleep(Duration::from_secs(60)).await;
    let snapshot = cluster.get_head().await.get_id();
    sleep(Duration::from_secs(100)).await;
    assert_eq!(cluster.get_head().await.get_id(), snapshot, "an idle table is not measured again");
}
