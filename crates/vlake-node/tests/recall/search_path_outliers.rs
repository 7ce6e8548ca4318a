//! What the queries outside a table's strata cost it while it learns. See journal/outlier-cost.md.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use vlake_api::{SearchRequest, SearchStats, TakenPath};
use vlake_core::{ErrorKind, Metric, SnapshotId};
use vlake_node::NodeOptions;
use vlake_query::QueryOptions;
use vlake_workload::ndarray::{Axis, concatenate, s};
use vlake_workload::{Generator, Stream, Vectors};

use crate::search_path_changes::calibrate_table;
use crate::search_paths::normalize_rows;
use crate::table::TestTable;
use crate::{generate_bursts, generate_noise};

const ROW_COUNT: usize = 100_000;
const SAMPLE_QUERY_COUNT: usize = 2400;
const LOAD_INTERVAL: Duration = Duration::from_millis(1);

async fn create_calibrated_table(
    generator: &Generator,
    stream: Stream,
    row_count: usize,
) -> TestTable {
    let rows = generator.generate_rows(Stream::Base, 0..row_count);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    calibrate_table(&table, &generator.generate_rows(stream, 0..SAMPLE_QUERY_COUNT), None).await;
    table
}

async fn get_snapshot_id(table: &TestTable) -> SnapshotId {
    let handle = table.node.get_catalog().open_table("t").await.unwrap();
    handle.get_fresh_head().await.unwrap().get_id()
}

async fn list_stats(
    table: &TestTable,
    queries: &Vectors,
    snapshot: SnapshotId,
) -> Vec<SearchStats> {
    let mut stats = Vec::new();
    for query in queries.rows() {
        let request =
            SearchRequest { snapshot: Some(snapshot), ..SearchRequest::new(query.to_vec(), 10) };
        stats.push(table.node.search("t", request).await.unwrap().stats);
    }
    stats
}

async fn count_conservative_searches(
    table: &TestTable,
    queries: &Vectors,
    snapshot: SnapshotId,
) -> usize {
    let stats = list_stats(table, queries, snapshot).await;
    stats.iter().filter(|it| it.search_path == TakenPath::Conservative).count()
}

#[tokio::test(start_paused = true)]
async fn margin_returns_once_the_traffic_of_its_burst_has_a_class() {
    let generator = Generator::new(151, 64);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_row_class(Metric::Cosine, rows).await;
    let cross_modal = generator.generate_rows(Stream::CrossModalQuery, 0..4000);
    table.send_load(&cross_modal, LOAD_INTERVAL).await;
    sleep(Duration::from_secs(2)).await;
    assert_eq!(table.list_traffic_classes().await.len(), 2);
    let queries = generator.generate_rows(Stream::Query, 0..1000);
    let measurement = table.measure_recall("like the rows", &queries, 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share >= 0.995, "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn concentric_class_makes_no_query_of_the_inner_margin_conservative() {
    let (generator, stream) = (Generator::new(152, 768), Stream::CrossModalQuery);
    let table = create_calibrated_table(&generator, stream, 10_000).await;
    let noise = normalize_rows(generate_noise(1, (800, 768))) * 0.12;
    let queries = generator.generate_rows(stream, 5000..5800) + noise;
    let first_id = get_snapshot_id(&table).await;
    calibrate_table(&table, &queries.slice(s![200.., ..]).to_owned(), None).await;
    assert_eq!(table.list_traffic_classes().await.len(), 2);
    let unseen = queries.slice(s![..200, ..]).to_owned();
    for id in first_id..=get_snapshot_id(&table).await {
        let count = count_conservative_searches(&table, &unseen, id).await;
        assert!(count <= 2, "{count} searches are conservative after {} commits", id - first_id);
    }
}

#[tokio::test(start_paused = true)]
async fn frequent_outlier_is_measured_before_the_strata_of_a_new_generation() {
    let generator = Generator::new(153, 64);
    let table = create_calibrated_table(&generator, Stream::CrossModalQuery, ROW_COUNT).await;
    table.rebuild().await;
    let (outlier, first_id) =
        (normalize_rows(generate_noise(2, (1, 64))), get_snapshot_id(&table).await);
    assert_eq!(count_conservative_searches(&table, &outlier, first_id).await, 1);
    let ordinary = generator.generate_rows(Stream::CrossModalQuery, 5000..7000);
    let queries = concatenate![Axis(0), generate_bursts(3, &outlier, 20, 0.001), ordinary];
    calibrate_table(&table, &queries, None).await;
    assert!(get_snapshot_id(&table).await > first_id + 2, "the strata were not measured");
    assert_eq!(count_conservative_searches(&table, &outlier, first_id + 1).await, 0);
}

/// Only urgent learning samples the searches that were refused before they began.
#[tokio::test(start_paused = true)]
async fn refusals_make_the_learning_urgent_although_calibrated_searches_take_most_of_the_time() {
    const ORDINARY_QUERIES_PER_OUTLIER: usize = 13;
    let generator = Generator::new(154, 64);
    let table = create_calibrated_table(&generator, Stream::Query, ROW_COUNT).await;
    let ordinary = generator.generate_rows(Stream::Query, 5000..10_000);
    let cross_modal = generator.generate_rows(Stream::CrossModalQuery, 0..2500);
    let record_refusal = async |index: usize| {
        let request = SearchRequest::new(cross_modal.row(index).to_vec(), 10);
        table.node.get_query_engine().record_refused_search("t", request).await;
    };
    // These outliers are too few for a class.
    for (index, chunk) in
        ordinary.axis_chunks_iter(Axis(0), ORDINARY_QUERIES_PER_OUTLIER).enumerate()
    {
        let queries = concatenate![Axis(0), chunk, cross_modal.select(Axis(0), &[index])];
        table.send_load(&queries, LOAD_INTERVAL).await;
        record_refusal(index).await;
    }
    assert_eq!(table.list_traffic_classes().await.len(), 1);
    for index in 500..cross_modal.nrows() {
        record_refusal(index).await;
    }
    sleep(Duration::from_secs(2)).await;
    assert_eq!(table.list_traffic_classes().await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn excess_of_searches_in_a_margin_is_refused_as_costly() {
    let generator = Generator::new(155, 64);
    let scale_budget = |options: &mut NodeOptions| {
        options.query.monitor_cpu_share = QueryOptions::default().monitor_cpu_share;
        options.query.min_costly_cpu_time = Duration::from_micros(50);
        options.query.max_admitted_cpu_time = Duration::from_millis(1);
    };
    let rows = generator.generate_rows(Stream::Base, 0..3 * ROW_COUNT);
    let table =
        TestTable::build_with_options(Metric::Cosine, rows, |value| value, scale_budget).await;
    calibrate_table(&table, &generator.generate_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT), None)
        .await;
    let queries = generator.generate_rows(Stream::Query, 5000..6000);
    let stats = list_stats(&table, &queries, get_snapshot_id(&table).await).await;
    // The margin has the highest effort.
    let calibrated =
        stats.iter().enumerate().filter(|(_, it)| it.search_path == TakenPath::Calibrated);
    let (margin_index, _) = calibrated.max_by_key(|(_, it)| it.scanned_row_count).unwrap();
    let search =
        |index: usize| table.node.search("t", SearchRequest::new(queries.row(index).to_vec(), 10));
    let results = join_all((0..100).map(|_| search(margin_index))).await;
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    assert!(
        errors.any(|it| it.kind() == ErrorKind::Overloaded && it.to_string().contains("costly"))
    );
}
