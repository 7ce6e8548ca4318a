//! A sharded table learns from the searches of all its coordinators, and they all use what it has learned.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_api::{CalibrateRequest, SearchRequest, TakenPath};
use vlake_catalog::{ClassSummary, IndexState, Operation, Snapshot};
use vlake_cluster::Role;
use vlake_core::ErrorKind;
use vlake_node::NodeOptions;
use vlake_storage::{Fault, RequestKind};
use vlake_workload::{Generator, Stream};

use crate::harness::{
    BASE_ROW_COUNT, DIMENSION, K, TABLE, TestCluster, TestNode, measure_index_bytes,
};

fn get_measured_index(head: &Snapshot) -> Option<IndexState> {
    head.get_generation().unwrap().calibration.classes.as_ref().unwrap().measured_index
}

async fn count_calibrated_searches(cluster: &TestCluster, node: &TestNode) -> usize {
    let mut count = 0;
    for query in &cluster.queries {
        count += usize::from(node.search(query).await.stats.search_path == TakenPath::Calibrated);
    }
    count
}

#[tokio::test(start_paused = true)]
async fn classes_are_learned_through_any_node_and_survive_a_rebuild_and_their_learner() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let index_bytes = measure_index_bytes(&cluster.get_head().await) as usize;
    let configure = |options: &mut NodeOptions| {
        options.query.max_index_bytes = index_bytes;
        (options.query.monitor_cpu_share, options.query.learning_cpu_share) = (0.01, 1e-6);
    };
    let mut nodes = Vec::new();
    for index in 0..3 {
        nodes.push(cluster.start_node(&format!("query-{index}"), Role::Query, configure).await);
    }
    // It holds no shard, and so is never the table's calibrating node.
    let coordinator = cluster.start_node("coordinator", Role::Ingest, configure).await;
    let generator = Generator::new(7, DIMENSION);
    cluster.queries =
        generator.generate_rows(Stream::Query, 0..200).outer_iter().map(|it| it.to_vec()).collect();
    for query in generator.generate_rows(Stream::Query, 200..5200).outer_iter() {
        coordinator.search(&query.to_vec()).await;
        sleep(Duration::from_millis(10)).await;
    }
    // The last report is learned meanwhile.
    sleep(Duration::from_secs(5)).await;
    let status = coordinator.node.get_table_status(TABLE).await.unwrap().recall.unwrap();
    assert!(
        status.classes.iter().filter_map(|class| class.search_share).sum::<f64>() > 0.8,
        "{status:?}"
    );
    let expected = cluster.search_all(&cluster.writer).await;
    assert!(cluster.compute_recall(&expected) >= 0.95);
    let count = count_calibrated_searches(&cluster, &cluster.writer).await;
    assert!(count >= 180, "{count} searches are calibrated with {status:?}");

    // A commit that has not seen the current classes must not replace them.
    let head = cluster.get_head().await;
    let generation = head.get_generation().unwrap();
    let mut classes = generation.calibration.classes.clone().unwrap();
    classes.classes.path = head.create_staged_path(vlake_catalog::ObjectKind::Classes);
    classes.samples.path = head.create_staged_path(vlake_catalog::ObjectKind::ClassSamples);
    let operation =
        Operation::SetClasses { generation: generation.number, replaced_path: None, classes };
    let error = cluster.writer.open_table().await.commit(&head, operation).await.unwrap_err();
    assert!(
        error.kind() == ErrorKind::Conflict && error.to_string().contains("replaced_path"),
        "{error}"
    );

    for node in nodes {
        node.node.stop().await;
    }
    let node = cluster.start_node("query-3", Role::Query, |_| {}).await;
    sleep(Duration::from_secs(10)).await;
    cluster.rebuild_index().await;
    assert!(count_calibrated_searches(&cluster, &node).await >= 180);
    let expected = cluster.search_all(&node).await;
    assert!(cluster.compute_recall(&expected) >= 0.95);
    assert_eq!(cluster.search_all(&cluster.writer).await, expected);
}

#[tokio::test(start_paused = true)]
async fn generation_keeps_the_classes_if_their_measurement_stalls() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let samples = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 200..1200);
    let vectors = samples.outer_iter().map(|query| query.to_vec().into()).collect();
    let request = CalibrateRequest { vectors, k: K, filter: None };
    node.node.calibrate_table(TABLE, request).await.unwrap();
    // The samples need new references for these rows, which read the data files.
    cluster.append_rows(BASE_ROW_COUNT..BASE_ROW_COUNT + 250).await;
    cluster.wait_until_covered().await;
    node.store.set_fault_hook(|request| {
        request.path.ends_with(".parquet").then(|| Fault::Hold(future::pending().boxed()))
    });
    node.node.get_query_engine().clear_caches(None).await;
    let head = cluster.rebuild_index().await;
    assert_eq!(get_measured_index(&head), None);

    node.store.clear_fault_hook();
    assert!(count_calibrated_searches(&cluster, &node).await >= 36);
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) >= 0.95);
}

#[tokio::test(start_paused = true)]
async fn generation_keeps_the_classes_if_their_measurement_fails() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let samples = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 200..1200);
    let vectors = samples.outer_iter().map(|query| query.to_vec().into()).collect();
    node.node
        .calibrate_table(TABLE, CalibrateRequest { vectors, k: K, filter: None })
        .await
        .unwrap();
    node.store.set_fault_hook(|request| {
        (request.kind == RequestKind::Put && request.path.contains(".class")).then_some(Fault::Fail)
    });
    assert_eq!(get_measured_index(&cluster.rebuild_index().await), None);
    assert!(count_calibrated_searches(&cluster, &node).await >= 36);
}

#[tokio::test(start_paused = true)]
async fn publication_does_not_wait_for_a_stalled_step_of_the_learner() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let create_request = |k| {
        let samples = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 200..1200);
        let vectors = samples.outer_iter().map(|query| query.to_vec().into()).collect();
        CalibrateRequest { vectors, k, filter: None }
    };
    node.node.calibrate_table(TABLE, create_request(K)).await.unwrap();
    // The step for another `k` holds the learner while it stores its result.
    node.store.set_fault_hook(|request| {
        let is_staged = request.path.contains("/staged/") && request.kind == RequestKind::Put;
        is_staged.then(|| Fault::Hold(future::pending().boxed()))
    });
    let rebuild = async {
        sleep(Duration::from_secs(1)).await;
        cluster.rebuild_index().await
    };
    let head = tokio::select! {
        response = node.node.calibrate_table(TABLE, create_request(3 * K)) => panic!("{response:?}"),
        head = rebuild => head,
    };
    assert_eq!(get_measured_index(&head), None);
    assert!(count_calibrated_searches(&cluster, &node).await >= 36);
}

#[tokio::test(start_paused = true)]
async fn table_learns_from_searches_that_are_refused_before_parsing() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let configure = |options: &mut NodeOptions| {
        (options.query.monitor_cpu_share, options.query.learning_cpu_share) = (0.01, 1e-9);
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    let engine = node.node.get_query_engine();
    assert!(!engine.needs_refusal_samples(TABLE));
    assert_eq!(count_calibrated_searches(&cluster, &node).await, 0);
    sleep(Duration::from_millis(1500)).await;
    assert!(!engine.needs_refusal_samples("other"));

    let queries = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 200..2200);
    let mut sample_count = 0;
    for query in queries.outer_iter().take_while(|_| engine.needs_refusal_samples(TABLE)) {
        engine.record_refused_search(TABLE, SearchRequest::new(query.to_vec(), K)).await;
        sample_count += 1;
    }
    // One report bounds the requests that the server parses.
    assert_eq!(sample_count, 1024);
    sleep(Duration::from_secs(10)).await;
    let count = count_calibrated_searches(&cluster, &node).await;
    assert!(count >= 32, "{count} of 40 searches are calibrated");
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) >= 0.95);
}

#[tokio::test(start_paused = true)]
async fn queries_of_a_pending_class_are_not_measured_alone_after_two_searches() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let calibrate_table = async |queries: Vec<Vec<f32>>| {
        let vectors = queries.into_iter().map(Into::into).collect();
        let request = CalibrateRequest { vectors, k: K, filter: None };
        node.node.calibrate_table(TABLE, request).await.unwrap();
    };
    // The two kinds of queries use disjoint halves of the dimensions, so no stratum has both.
    let generate_queries = |rows, zeroed_start: usize| {
        let queries = Generator::new(7, DIMENSION).generate_rows(Stream::Query, rows);
        let mut queries = Vec::from_iter(queries.outer_iter().map(|it| it.to_vec()));
        queries.iter_mut().for_each(|it| it[zeroed_start..][..DIMENSION / 2].fill(0.0));
        queries
    };
    calibrate_table(generate_queries(0..1500, 0)).await;
    // These are too few for a second class.
    cluster.queries = generate_queries(1500..1900, DIMENSION / 2);
    calibrate_table([cluster.queries.clone(), cluster.queries.clone()].concat()).await;
    let count = count_calibrated_searches(&cluster, &node).await;
    assert!(count <= 100, "{count} of 400 queries are calibrated");

    cluster.queries.truncate(10);
    calibrate_table(vec![cluster.queries.clone(); 6].concat()).await;
    assert_eq!(count_calibrated_searches(&cluster, &node).await, 10);
}

/// Calibrates a table that three nodes share, and rebuilds it. Returns its classes after each step, with the number of
/// nodes that have read exact vectors for it.
async fn measure_on_three_nodes(min_wide_cluster_count: usize) -> Vec<(Vec<ClassSummary>, usize)> {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let index_bytes = measure_index_bytes(&cluster.get_head().await) as usize;
    let (mut nodes, readers) = (Vec::new(), Arc::new(Mutex::new(BTreeSet::new())));
    for index in 0..3 {
        let configure = |options: &mut NodeOptions| {
            options.query.max_index_bytes = index_bytes;
            options.query.min_wide_cluster_count = min_wide_cluster_count;
        };
        let node = cluster.start_node(&format!("query-{index}"), Role::Query, configure).await;
        let readers = readers.clone();
        node.store.set_fault_hook(move |request| {
            readers.lock().extend(request.path.ends_with(".parquet").then_some(index));
            None
        });
        nodes.push(node);
    }
    sleep(Duration::from_secs(10)).await;
    let describe_step = |head: Snapshot| {
        let classes = head.get_generation().unwrap().calibration.classes.clone().unwrap();
        (classes.summaries, std::mem::take(&mut *readers.lock()).len())
    };
    let samples = Generator::new(7, DIMENSION).generate_rows(Stream::Query, 200..1200);
    let vectors = samples.outer_iter().map(|query| query.to_vec().into()).collect();
    let request = CalibrateRequest { vectors, k: K, filter: None };
    readers.lock().clear();
    nodes[0].node.calibrate_table(TABLE, request).await.unwrap();
    let calibrated = describe_step(cluster.get_head().await);

    // The samples need new references for these rows.
    cluster.append_rows(BASE_ROW_COUNT..BASE_ROW_COUNT + 250).await;
    cluster.wait_until_covered().await;
    readers.lock().clear();
    let head = cluster.rebuild_index().await;
    let change = IndexState::new(&head, head.get_generation().unwrap())
        .compute_change(&get_measured_index(&head).unwrap());
    assert!(change.added_share < 0.01, "{change:?}");
    let rebuilt = describe_step(head);
    assert!(count_calibrated_searches(&cluster, &nodes[1]).await >= 36);
    assert!(cluster.compute_recall(&cluster.search_all(&nodes[2]).await) >= 0.95);
    vec![calibrated, rebuilt]
}

#[tokio::test(start_paused = true)]
async fn all_query_nodes_measure_a_large_table_with_the_results_of_one() {
    let (small, large) =
        (measure_on_three_nodes(usize::MAX).await, measure_on_three_nodes(1).await);
    for ((expected, small_count), (actual, large_count)) in small.into_iter().zip(large) {
        assert_eq!((actual, small_count, large_count), (expected, 1, 3));
    }
}
