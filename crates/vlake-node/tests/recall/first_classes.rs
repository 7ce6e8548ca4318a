//! The classes that a generation learns before its publication, if it can keep none.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use vlake_api::{PurgeRequest, SearchRequest};
use vlake_core::Metric;
use vlake_storage::Store;
use vlake_workload::ndarray::{Axis, s};
use vlake_workload::{Generator, Stream, Vectors};

use crate::generate_noise;
use crate::search_paths::{create_request, get_classes, normalize_rows};
use crate::table::{Measurement, TestTable};

const ROW_COUNT: usize = 100_000;
const QUERY_COUNT: usize = 400;

/// Adds isotropic noise of a tenth of the norm to the unit vectors `rows`.
fn add_noise(seed: u64, rows: &Vectors) -> Vectors {
    rows + normalize_rows(generate_noise(seed, rows.dim())) * 0.1
}

async fn check_calibrated(table: &TestTable, label: &str, queries: &Vectors) -> Measurement {
    let measurement = table.measure_recall(label, queries, 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.95, "{measurement}");
    measurement
}

#[tokio::test(start_paused = true)]
async fn first_searches_like_the_rows_are_calibrated() {
    for (seed, metric) in (71..).zip([Metric::Cosine, Metric::L2, Metric::Dot]) {
        let generator = Generator::new(seed, 64);
        let mut rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
        let own_vectors = rows.slice(s![..;ROW_COUNT / QUERY_COUNT, ..]).to_owned();
        if metric == Metric::Dot {
            rows *= &generate_noise(seed, (ROW_COUNT, 1)).mapv(|it| 3.0 + 0.3 * it);
        }
        let table = TestTable::build_with_row_class(metric, rows).await;
        let held_out = generator.generate_rows(Stream::Query, 0..QUERY_COUNT);
        check_calibrated(&table, "held-out rows", &held_out).await;
        check_calibrated(&table, "own vectors", &own_vectors).await;
        check_calibrated(&table, "rows with noise", &add_noise(seed, &held_out)).await;
        let cross_modal = generator.generate_rows(Stream::CrossModalQuery, 0..QUERY_COUNT);
        table.check_recall("cross-modal", &cross_modal, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn live_queries_lower_the_effort_of_a_class_of_rows() {
    let generator = Generator::new(75, 64);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_row_class(Metric::Cosine, rows).await;
    let queries = generator.generate_rows(Stream::Query, 0..QUERY_COUNT);
    let before = check_calibrated(&table, "first searches", &queries).await;
    let load = generator.generate_rows(Stream::Query, QUERY_COUNT..3000);
    table.send_load(&load, Duration::from_millis(10)).await;
    let after = check_calibrated(&table, "after live queries", &queries).await;
    assert!(after.mean_scanned_row_count < before.mean_scanned_row_count, "{after}; {before}");
}

#[tokio::test(start_paused = true)]
async fn purge_keeps_the_speed_of_the_classes_and_none_of_their_erased_samples() {
    let generator = Generator::new(76, 64);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    // Under this metric, a sample has the bytes of its row.
    let mut table = TestTable::build_with_row_class(Metric::L2, rows.clone()).await;
    let cross_modal = generator.generate_rows(Stream::CrossModalQuery, 0..3000);
    let samples = cross_modal.slice(s![..1000, ..]).to_owned();
    table.node.calibrate_table("t", create_request(&samples, 10, None)).await.unwrap();
    let erased_ids = list_sampled_rows(&table, &rows).await;
    assert!(erased_ids.len() >= 300, "only {} rows are samples", erased_ids.len());
    table.delete(erased_ids.iter().map(|&id| id as i64)).await;

    table.node.purge_table("t", PurgeRequest::default()).await.unwrap();
    table
        .send_load(&cross_modal.slice(s![1000..2000, ..]).to_owned(), Duration::from_millis(2))
        .await;
    table.wait_until(|status| status.rebuild.is_none()).await;
    let erased_rows = rows.select(Axis(0), &erased_ids);
    assert_eq!(list_sampled_rows(&table, &erased_rows).await, [0; 0]);
    let stored_like = generator.generate_rows(Stream::Query, 0..QUERY_COUNT);
    check_calibrated(&table, "stored-like", &stored_like).await;
    let cross_modal = cross_modal.slice(s![2000..2000 + QUERY_COUNT, ..]).to_owned();
    check_calibrated(&table, "cross-modal", &cross_modal).await;
}

/// The indexes of the `rows` whose first values are in the samples of the table's classes.
async fn list_sampled_rows(table: &TestTable, rows: &Vectors) -> Vec<usize> {
    let bytes = table.store.get(&get_classes(table).await.unwrap().samples.path).await.unwrap();
    let windows = BTreeSet::from_iter(bytes.windows(16));
    let is_sampled = |&index: &usize| {
        let prefix = rows.slice(s![index, ..4]).into_iter().flat_map(|it| it.to_le_bytes());
        windows.contains(&Vec::from_iter(prefix)[..])
    };
    (0..rows.nrows()).filter(is_sampled).collect()
}

/// A covariance of the full size would need 1,824 queries.
#[tokio::test(start_paused = true)]
async fn overloaded_table_learns_distinct_traffic_of_many_dimensions_from_a_thousand_queries() {
    const DIMENSION: usize = 768;
    let generator = Generator::new(77, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT / 2);
    let table = TestTable::build_with_row_class(Metric::Cosine, rows).await;
    let held_out = generator.generate_rows(Stream::Query, 0..QUERY_COUNT);
    check_calibrated(&table, "held-out rows", &held_out).await;
    check_calibrated(&table, "rows with noise", &add_noise(1, &held_out)).await;
    let queries = add_noise(2, &generator.generate_rows(Stream::CrossModalQuery, 0..1100));
    for _ in 0..4 {
        table.send_load(&queries, Duration::from_millis(1)).await;
    }
    sleep(Duration::from_secs(2)).await;
    let unseen = generator.generate_rows(Stream::CrossModalQuery, 2000..2000 + QUERY_COUNT);
    check_calibrated(&table, "cross-modal", &add_noise(3, &unseen)).await;
    let concepts = normalize_rows(generate_noise(4, unseen.dim())) * 0.35;
    let measurement = table.measure_recall("rare concepts", &(unseen + concepts), 10).await;
    assert!(measurement.calibrated_share < 0.02, "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn refused_searches_enable_each_stratum_before_any_gets_its_full_sample() {
    let generator = Generator::new(78, 64);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    let queries = generator.generate_rows(Stream::CrossModalQuery, 0..2000);
    // These overload the node, and are copies of one query.
    table.send_load(&queries.select(Axis(0), &[0; 3500]), Duration::from_micros(500)).await;
    for query in queries.rows() {
        let request = SearchRequest::new(query.to_vec(), 10);
        table.node.get_query_engine().record_refused_search("t", request).await;
    }
    sleep(Duration::from_secs(2)).await;

    let handle = table.node.get_catalog().open_table("t").await.unwrap();
    let mut counts = Vec::new();
    for id in 1..=handle.get_fresh_head().await.unwrap().get_id() {
        let snapshot = handle.get_snapshot(id).await.unwrap();
        let classes = snapshot.get_generation().and_then(|it| it.calibration.classes.as_ref());
        counts
            .extend(classes.map(|it| (it.summaries[0].stratum_count, it.summaries[0].query_count)));
    }
    assert!(counts.starts_with(&[(1, 80), (2, 160)]), "{counts:?}");
    let unseen = generator.generate_rows(Stream::CrossModalQuery, 2000..2000 + QUERY_COUNT);
    check_calibrated(&table, "cross-modal", &unseen).await;
}

/// The rows are in topics whose sizes follow a power law, and each set of queries has topics of one size.
#[tokio::test(start_paused = true)]
async fn class_of_rows_keeps_the_recall_of_searches_for_a_part_of_them() {
    const TOPIC_COUNT: usize = 3000;
    let (centers, mut rng) =
        (generate_noise(79, (TOPIC_COUNT, 64)), Xoshiro256PlusPlus::seed_from_u64(80));
    let mut draw_vectors = |count: usize, topics: Range<usize>| {
        let weights =
            WeightedIndex::new(topics.clone().map(|it| (it as f64 + 1.0).powf(-1.15))).unwrap();
        let indexes = Vec::from_iter((0..count).map(|_| topics.start + rng.sample(&weights)));
        centers.select(Axis(0), &indexes) + 0.2 * generate_noise(rng.random(), (count, 64))
    };
    let rows = draw_vectors(4 * ROW_COUNT, 0..TOPIC_COUNT);
    let table = TestTable::build_with_row_class(Metric::Cosine, rows).await;
    assert!(get_classes(&table).await.is_some());
    for topics in [0..1, 1..30, 30..300, 300..TOPIC_COUNT] {
        table.check_recall(&format!("topics {topics:?}"), &draw_vectors(200, topics), 10).await;
    }
}
