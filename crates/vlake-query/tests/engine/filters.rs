//! Filters on the rows of the index, wherever its parts are.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use serde_json::{Value, json};
use tokio::time::sleep;
use vlake_api::{RowFormat, SearchRequest, SearchResponse};
use vlake_cluster::Role;
use vlake_node::NodeOptions;
use vlake_storage::DiskCache;

use crate::attributes::set_attributes;
use crate::harness::{BASE_ROW_COUNT, K, TABLE, TestCluster, TestNode, list_ids};
use crate::recall::{
    BAD_EFFORT, commit_bad_effort, enable_monitor, publish_index_that_lacks_rows,
    select_hard_queries,
};

const ROW_COUNT: usize = BASE_ROW_COUNT + 1000;

type IsMatch = fn(i64) -> bool;

/// From all rows to none. Rows with an id from 4,500 to 4,599 have no attribute values.
const FILTERS: [(&str, IsMatch); 8] = [
    ("remainder >= 0 OR remainder IS NULL", |_| true),
    ("remainder < 30", |id| has_values(id) && id % 100 < 30),
    ("remainder = 7", |id| has_values(id) && id % 100 == 7),
    ("array_contains(tags, 'of 401') AND remainder != 1", |id| {
        has_values(id) && id % 401 == 0 && id % 100 != 1
    }),
    ("remainder IS NULL", |id| !has_values(id)),
    ("id IN (5, 6, 4001, 4999) OR title = 'row 4100'", |id| [5, 6, 4001, 4999, 4100].contains(&id)),
    ("id >= 3990 AND NOT array_contains(tags, 'of 2')", |id| {
        has_values(id) && id >= 3990 && id % 2 == 1
    }),
    ("title = 'absent'", |_| false),
];

fn has_values(id: i64) -> bool {
    !(4500..4600).contains(&id)
}

fn create_columns(id: i64) -> Value {
    let tags =
        Vec::from_iter([2, 401].iter().filter(|&it| id % it == 0).map(|it| format!("of {it}")));
    match has_values(id) {
        true => json!({"remainder": id % 100, "tags": tags, "title": format!("row {id}")}),
        false => json!({"remainder": null, "tags": null, "title": null}),
    }
}

async fn append_rows(cluster: &mut TestCluster, row_count: usize) {
    let ids = cluster.live_ids.last().map_or(0, |id| id + 1)..;
    let ids = Vec::from_iter(ids.take(row_count));
    let create_row = |&id: &i64| {
        let mut row = if has_values(id) { create_columns(id) } else { json!({}) };
        (row["id"], row["vector"]) = (json!(id), json!(cluster.rows.row(id as usize).to_vec()));
        row
    };
    let body = json!({"rows": Vec::from_iter(ids.iter().map(create_row))}).to_string();
    cluster.writer.node.append(TABLE, RowFormat::Json, body.into(), None).await.unwrap();
    cluster.live_ids.extend(ids);
}

/// Returns a table whose rows are all in base runs, and an index node that merges deltas but never folds.
async fn create_table() -> (TestCluster, TestNode) {
    let mut cluster = TestCluster::create_empty(3600).await;
    set_attributes(&cluster, &["remainder", "tags", "title"]).await.unwrap();
    for _ in 0..BASE_ROW_COUNT / 500 {
        append_rows(&mut cluster, 500).await;
    }
    let configure = |options: &mut NodeOptions| {
        options.indexer.fold_ratio = 10.0;
        options.indexer.max_delta_ratio = 10.0;
        options.indexer.min_rebuild_growth_factor = 10.0;
        options.indexer.max_tombstone_age = Duration::from_secs(1 << 20);
    };
    let indexer = cluster.start_node("indexer", Role::Index, configure).await;
    cluster.wait_until_covered().await;
    (cluster, indexer)
}

fn create_request(vector: &[f32], filter: &str) -> SearchRequest {
    let columns = ["remainder", "tags", "title"].map(String::from).into();
    SearchRequest { filter: Some(filter.into()), columns, ..SearchRequest::new(vector, K) }
}

/// Searches with each filter, and checks the results against the table's model.
async fn check_filters(
    cluster: &TestCluster,
    node: &TestNode,
) -> Vec<(SearchRequest, SearchResponse)> {
    let mut searches = Vec::new();
    let query_offset = cluster.live_ids.len();
    for ((filter, is_match), vector) in
        FILTERS.into_iter().zip(cluster.queries.iter().cycle().skip(query_offset))
    {
        let request = create_request(vector, filter);
        let response = node.node.search(TABLE, request.clone()).await.unwrap();
        let match_count = cluster.live_ids.iter().filter(|&&id| is_match(id)).count();
        assert_eq!(response.results.len(), K.min(match_count), "{filter}");
        for (result, id) in response.results.iter().zip(list_ids(&response.results)) {
            assert!(is_match(id) && cluster.live_ids.contains(&id), "{filter}: {id}");
            let columns: Value =
                serde_json::from_str(result.columns.as_ref().unwrap().get_text()).unwrap();
            assert_eq!(columns, create_columns(id));
        }
        searches.push((SearchRequest { snapshot: Some(response.snapshot), ..request }, response));
    }
    searches
}

fn count_reads(node: &TestNode, suffix: &'static str) -> Arc<AtomicUsize> {
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    node.store.set_fault_hook(move |request| {
        counter.fetch_add(request.path.ends_with(suffix).into(), Ordering::Relaxed);
        None
    });
    read_count
}

#[tokio::test(start_paused = true)]
async fn filtered_results_on_every_snapshot_do_not_depend_on_the_node_and_read_no_data_file() {
    let (mut cluster, indexer) = create_table().await;
    let large_node = cluster.start_node("large", Role::Query, |_| {}).await;
    let mut searches = check_filters(&cluster, &large_node).await;
    for start in (BASE_ROW_COUNT as i64..ROW_COUNT as i64).step_by(100) {
        append_rows(&mut cluster, 100).await;
        cluster.delete_rows((start / 100..start).step_by(487).collect()).await;
        cluster.wait_until_covered().await;
        searches.extend(check_filters(&cluster, &large_node).await);
    }
    assert!(cluster.get_head().await.get_generation().unwrap().count_delta_rows() >= 1000);
    indexer.node.stop().await;
    large_node.node.stop().await;

    let directory = tempfile::tempdir().unwrap();
    // From nothing resident, through the heads and the scan sections, to everything.
    for (memory_bytes, has_disk) in [
        (16 << 10, false),
        (300 << 10, false),
        (200 << 10, true),
        (500 << 10, true),
        (64 << 20, false),
    ] {
        let mut nodes = vec![cluster.writer.clone()];
        for index in 0..3 {
            let path = directory.path().join(format!("{memory_bytes}-{index}"));
            let configure = |options: &mut NodeOptions| {
                options.query.memory_bytes = memory_bytes;
                options.disk_cache = has_disk.then(|| DiskCache::open(&path, 1 << 30).unwrap());
            };
            nodes.push(cluster.start_node(&format!("query-{index}"), Role::Query, configure).await);
        }
        let read_counts = Vec::from_iter(nodes.iter().map(|node| count_reads(node, ".parquet")));
        // The later nodes see only merged deltas, inside which the snapshots end.
        for ((request, expected), node) in searches.iter().zip(nodes[..3].iter().cycle()) {
            let actual = node.node.search(TABLE, request.clone()).await.unwrap();
            assert_eq!(actual.results, expected.results, "{:?}, {memory_bytes}", request.filter);
            assert_eq!(actual.stats.scanned_row_count, expected.stats.scanned_row_count);
        }
        assert!(read_counts.iter().all(|count| count.load(Ordering::Relaxed) == 0));
        for node in &nodes[1..] {
            node.node.stop().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn attributes_survive_folds_and_rebuilds_and_a_warm_node_reads_none_from_the_store() {
    let (mut cluster, indexer) = create_table().await;
    append_rows(&mut cluster, ROW_COUNT - BASE_ROW_COUNT).await;
    cluster.delete_rows((0..ROW_COUNT as i64 - 1).step_by(9).collect()).await;
    cluster.wait_until_covered().await;
    indexer.node.stop().await;
    let disable_rebuilds =
        |options: &mut NodeOptions| options.indexer.min_rebuild_growth_factor = 10.0;
    let _indexer = cluster.start_node("folder", Role::Index, disable_rebuilds).await;
    let directory = tempfile::tempdir().unwrap();
    let configure = |options: &mut NodeOptions| {
        options.query.memory_bytes = 500 << 10;
        options.disk_cache = Some(DiskCache::open(directory.path(), 1 << 30).unwrap());
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    let head = cluster.wait_for_head(|head| head.get_tombstone_count() == 0).await;
    let generation = head.get_generation().unwrap();
    assert_eq!((generation.number, generation.deltas.len()), (1, 0));
    for is_rebuilt in [false, true] {
        if is_rebuilt {
            cluster.rebuild_index().await;
        }
        sleep(Duration::from_secs(10)).await;
        for (request, response) in check_filters(&cluster, &node).await {
            let reads_ids = request.filter.unwrap().starts_with("id");
            assert!(reads_ids || response.stats.storage_read_count == 0, "{response:?}");
        }
    }
}

/// Searches for each query with one of `filters`. Returns the monitor's recall of that class, and the true one.
async fn run_filtered_monitor(
    cluster: &mut TestCluster,
    metrics: &PrometheusHandle,
    filters: [&str; 2],
    uses_brute_force: bool,
) -> (f64, f64) {
    // The monitor first decides after a quarter of its window.
    let window_size = 4 * cluster.queries.len();
    let configure = |options: &mut NodeOptions| {
        enable_monitor(options);
        options.query.max_brute_force_read_count = if uses_brute_force { 100 } else { 0 };
        options.query.monitor_window_size = window_size;
        options.query.table_discovery_interval = Duration::from_secs(3600);
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    let mut found_count = 0;
    for (vector, filter) in cluster.queries.iter().zip(filters.iter().cycle()) {
        let request = create_request(vector, filter);
        let search =
            async |request| list_ids(&node.node.search(TABLE, request).await.unwrap().results);
        let expected = search(SearchRequest { exact: true, ..request.clone() }).await;
        found_count += search(request).await.iter().filter(|id| expected.contains(id)).count();
        sleep(Duration::from_millis(250)).await;
    }
    let text = metrics.render();
    let line = text.lines().find(|line| line.starts_with("vlake_query_min_class_recall"));
    let actual: f64 = line.unwrap().rsplit(' ').next().unwrap().parse().unwrap();
    let expected = found_count as f64 / (K * cluster.queries.len()) as f64;
    (actual, expected)
}

#[tokio::test(start_paused = true)]
async fn monitor_raises_the_effort_for_filtered_searches_with_low_recall() {
    for uses_brute_force in [true, false] {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let (mut cluster, indexer) = create_table().await;
        indexer.node.stop().await;
        commit_bad_effort(&cluster).await;
        let filters = ["remainder < 60", "remainder < 80"];
        select_hard_queries(&mut cluster, &filters.map(Some)).await;
        let (actual, expected) =
            run_filtered_monitor(&mut cluster, &recorder.handle(), filters, uses_brute_force).await;
        assert!(
            expected < 0.9 && (actual - expected).abs() < 0.01,
            "{actual}, expected {expected}"
        );

        cluster
            .wait_for_head(|head| head.get_generation().unwrap().search_effort > BAD_EFFORT)
            .await;
        let status = cluster.writer.node.get_table_status(TABLE).await.unwrap().recall.unwrap();
        let class = status.classes.iter().find(|class| class.name == "filtered").unwrap();
        assert!(
            class.recall >= 0.95 && class.query_count == cluster.queries.len() as u64,
            "{status:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn monitor_measures_filtered_searches_against_their_matches_as_a_class() {
    // A reference search cannot see lost rows, so it gets the sound index.
    for uses_brute_force in [true, false] {
        let recorder = PrometheusBuilder::new().build_recorder();
        let _guard = metrics::set_default_local_recorder(&recorder);
        let (mut cluster, indexer) = create_table().await;
        indexer.node.stop().await;
        if uses_brute_force {
            publish_index_that_lacks_rows(&mut cluster).await;
        }
        // The lost rows have no remainder.
        let filters = ["remainder < 30 OR remainder IS NULL", "remainder = 7"];
        let (actual, expected) =
            run_filtered_monitor(&mut cluster, &recorder.handle(), filters, uses_brute_force).await;
        assert_eq!(expected < 0.75, uses_brute_force, "{expected}");
        assert!((actual - expected).abs() < 0.005, "{actual}, expected {expected}");
        if uses_brute_force {
            // The low recall starts a calibration, which reports the class.
            cluster
                .wait_for_head(|head| head.get_generation().unwrap().calibration.recall.is_some())
                .await;
            let status = cluster.writer.node.get_table_status(TABLE).await.unwrap().recall.unwrap();
            let class = status.classes.iter().find(|class| class.name == "filtered").unwrap();
            assert!(!status.meets_target && (class.recall - expected).abs() < 0.02, "{status:?}");
        }
    }
}

fn format_exclusion(ids: impl Iterator<Item = i64>) -> String {
    format!("id NOT IN ({})", Vec::from_iter(ids.map(|id| id.to_string())).join(", "))
}

#[tokio::test(start_paused = true)]
async fn excluded_ids_far_from_the_query_add_no_scanned_rows() {
    let (mut cluster, _indexer) = create_table().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let filter = format_exclusion((0..10_000).map(|index| ROW_COUNT as i64 + 7 * index));
    for vector in &cluster.queries {
        let request =
            SearchRequest { filter: Some(filter.clone()), ..SearchRequest::new(&vector[..], K) };
        let actual = node.node.search(TABLE, request).await.unwrap();
        let expected = node.search(vector).await;
        assert_eq!(actual.results, expected.results);
        assert_eq!(actual.stats.scanned_row_count, expected.stats.scanned_row_count);
    }
}

#[tokio::test(start_paused = true)]
async fn owners_omit_the_excluded_ids_of_base_runs_and_deltas() {
    let (mut cluster, _indexer) = create_table().await;
    append_rows(&mut cluster, 400).await;
    cluster.wait_until_covered().await;
    let nodes = cluster.start_query_nodes(3, 300 << 10).await;
    let (mut found_count, mut expected_count) = (0, 0);
    for (index, vector) in cluster.queries.iter().enumerate() {
        let search = async |request| {
            list_ids(&nodes[index % nodes.len()].node.search(TABLE, request).await.unwrap().results)
        };
        let nearest_ids = search(SearchRequest::new(&vector[..], 500)).await;
        let condition = ["", " AND remainder < 30"][index % 2];
        let filter = format_exclusion(nearest_ids.iter().copied()) + condition;
        let actual = search(create_request(vector, &filter)).await;
        let expected =
            search(SearchRequest { exact: true, ..create_request(vector, &filter) }).await;
        assert_eq!(actual.len(), K);
        assert!(
            actual.iter().all(|id| !nearest_ids.contains(id) && (index % 2 == 0 || id % 100 < 30))
        );
        found_count += actual.iter().filter(|id| expected.contains(id)).count();
        expected_count += expected.len();
    }
    assert!(found_count * 100 >= expected_count * 95, "{found_count} of {expected_count}");
}

#[tokio::test(start_paused = true)]
async fn long_lists_build_a_value_index_that_changes_no_answer() {
    let recorder = PrometheusBuilder::new().build_recorder();
    let _guard = metrics::set_default_local_recorder(&recorder);
    let (mut cluster, _indexer) = create_table().await;
    append_rows(&mut cluster, 500).await;
    cluster.wait_until_covered().await;
    let node = cluster.start_node("query", Role::Query, |_| {}).await;
    let ids = Vec::from_iter((0..4500).step_by(20));
    let id_list = Vec::from_iter(ids.iter().map(i64::to_string)).join(",");
    let title_list = Vec::from_iter(ids.iter().map(|id| format!("'row {id}'"))).join(",");
    let filters = [format!("id IN ({id_list})"), format!("title IN ({title_list})")];
    for (update_count, filter) in (1..).zip(filters) {
        let request = SearchRequest { k: 1000, ..create_request(&cluster.queries[0], &filter) };
        for _ in 0..60 {
            let response = node.node.search(TABLE, request.clone()).await.unwrap();
            let mut result_ids = list_ids(&response.results);
            result_ids.sort_unstable();
            assert_eq!(result_ids, ids);
            sleep(Duration::from_millis(1)).await;
        }
        let expected_line = format!("vlake_query_value_index_updates_total {update_count}\n");
        assert!(recorder.handle().render().contains(&expected_line), "{expected_line}");
    }
}
