//! A measurement represents the answered searches, and an effort falls only on new queries on the current index.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use vlake_api::SearchRequest;
use vlake_core::{Metric, RowId};
use vlake_workload::ndarray::{Axis, s};
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

use crate::search_path_changes::{append_without_rebuild, calibrate_table};
use crate::search_path_history::Topics;
use crate::search_paths::{
    compute_calibrated_share, compute_recall, create_request, get_classes, search_all,
};
use crate::table::TestTable;
use crate::{generate_bursts, generate_noise};

const DIMENSION: usize = 64;
const ROW_COUNT: usize = 100_000;
const SAMPLE_QUERY_COUNT: usize = 1000;
const STREAM: Stream = Stream::CrossModalQuery;
const LOAD_INTERVAL: Duration = Duration::from_millis(20);

async fn create_table(seed: u64) -> (TestTable, Generator) {
    let generator = Generator::new(seed, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    (TestTable::build_with_default_monitor(Metric::Cosine, rows).await, generator)
}

async fn get_effort(table: &TestTable) -> f32 {
    table.list_traffic_classes().await[0].search_effort
}

/// Sends too few searches for a new curve, and checks that they make the table measure its stored samples again.
async fn start_measurement(table: &TestTable, queries: &Vectors, template: &SearchRequest) {
    let previous = get_classes(table).await.unwrap().measured_index;
    search_all(table, &queries.slice(s![..20, ..]).to_owned(), template).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_ne!(get_classes(table).await.unwrap().measured_index, previous);
}

fn create_template(filter: Option<&str>) -> SearchRequest {
    SearchRequest { filter: filter.map(str::to_owned), ..SearchRequest::new(Vec::new(), 10) }
}

#[tokio::test(start_paused = true)]
async fn narrow_topics_of_unequal_sizes_keep_their_mean_recall() {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(71);
    let topics = Topics::new(rng, (5000, DIMENSION), 1.15, 0.15);
    let table =
        TestTable::build_with_default_monitor(Metric::Cosine, topics.draw_rows(rng, 300_000)).await;
    calibrate_table(&table, &topics.draw_rows(rng, 4000), None).await;
    let measurement = table.measure_recall("narrow topics", &topics.draw_rows(rng, 600), 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.9, "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn hard_query_with_many_searches_keeps_the_mean_over_all_searches() {
    let (probe, generator) = create_table(72).await;
    let samples = generator.generate_rows(STREAM, 0..SAMPLE_QUERY_COUNT);
    calibrate_table(&probe, &samples, None).await;
    let candidates = generator.generate_rows(STREAM, 5000..5400);
    let (truth, responses) = (
        probe.compute_truth(&candidates, 10),
        search_all(&probe, &candidates, &create_template(None)).await,
    );
    let is_hard = |&index: &usize| {
        let ids = Vec::from_iter(responses[index].results.iter().map(|it| it.id.clone()));
        truth.get_ids(index).take(10).filter(|&id| ids.contains(&RowId::Int64(id))).count() <= 8
    };
    let hard_indexes = Vec::from_iter((0..candidates.nrows()).filter(is_hard).take(8));
    let copies = generate_bursts(1, &candidates.select(Axis(0), &hard_indexes), 125, 0.001);

    // The same table gets as many searches for those few queries as for all others. The first ones fit its class.
    let (table, _) = create_table(72).await;
    let mut traffic = samples.slice(s![..400, ..]).to_owned();
    traffic.append(Axis(0), copies.view()).unwrap();
    traffic.append(Axis(0), samples.slice(s![400.., ..])).unwrap();
    calibrate_table(&table, &traffic, None).await;
    let measurement = table.measure_recall("all searches", &traffic, 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.7, "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn rows_for_the_sample_queries_do_not_lower_the_effort() {
    let (mut table, generator) = create_table(73).await;
    let samples = generator.generate_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT);
    calibrate_table(&table, &samples, None).await;
    let (effort, queries) =
        (get_effort(&table).await, generator.generate_rows(Stream::Query, 5000..5600));
    append_without_rebuild(&mut table, &generate_bursts(1, &samples, 12, 0.02)).await;
    start_measurement(&table, &queries, &create_template(None)).await;
    assert!(get_effort(&table).await >= effort);
    table.check_recall("after the append", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn client_that_appends_each_searched_item_keeps_its_recall() {
    const STEP_QUERY_COUNT: usize = 100;
    let (mut table, generator) = create_table(74).await;
    calibrate_table(&table, &generator.generate_rows(STREAM, 0..SAMPLE_QUERY_COUNT), None).await;
    let (effort, mut recalls) = (get_effort(&table).await, Vec::new());
    for start in (5000..6200).step_by(STEP_QUERY_COUNT) {
        let queries = generator.generate_rows(STREAM, start..start + STEP_QUERY_COUNT);
        recalls.push(table.measure_recall("new items", &queries, 10).await.recall);
        table.append(&generate_bursts(1, &queries, 12, 0.005)).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(get_effort(&table).await >= effort / 2.0);
    }
    assert!(recalls.iter().sum::<f64>() >= 0.95 * recalls.len() as f64, "{recalls:.3?}");
}

#[tokio::test(start_paused = true)]
async fn rows_that_follow_a_waiting_query_are_no_evidence() {
    let (mut table, generator) = create_table(74).await;
    // These are too few for a class, so they wait while their items are appended and indexed.
    let waiting = generator.generate_rows(STREAM, 0..520);
    let response = table.node.calibrate_table("t", create_request(&waiting, 10, None)).await;
    assert!(response.unwrap().classes.is_empty());
    table.append(&generate_bursts(1, &waiting, 12, 0.005)).await;
    table.rebuild().await;
    calibrate_table(&table, &generator.generate_rows(STREAM, 520..560), None).await;
    let queries = generator.generate_rows(STREAM, 5000..5600);
    let measurement = table.measure_recall("new items", &queries, 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.3, "{measurement}");
    assert!(get_effort(&table).await >= 1.0);
}

#[tokio::test(start_paused = true)]
async fn expired_filter_of_the_samples_does_not_lower_the_effort() {
    let (mut table, generator) = create_table(75).await;
    let samples = generator.generate_rows(STREAM, 0..SAMPLE_QUERY_COUNT);
    calibrate_table(&table, &samples, Some("id < 20000")).await;
    let (effort, queries) = (get_effort(&table).await, generator.generate_rows(STREAM, 5000..5600));
    table.delete(0..20_000).await;
    let new_rows = generator.generate_rows(Stream::Base, ROW_COUNT..ROW_COUNT + 5000);
    append_without_rebuild(&mut table, &new_rows).await;
    let template = create_template(Some("id < 40000"));
    start_measurement(&table, &queries, &template).await;
    assert!(get_effort(&table).await >= effort);
    let rows = generator.generate_rows(Stream::Base, 0..40_000);
    let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_, id| id >= 20_000);
    let recall = compute_recall(&truth, &search_all(&table, &queries, &template).await);
    assert!(recall >= 0.95, "recall {recall}");
}

#[tokio::test(start_paused = true)]
async fn fold_of_updated_results_keeps_the_recall_of_their_queries() {
    let (mut table, generator) = create_table(76).await;
    let queries = generator.generate_rows(Stream::Query, 0..700);
    calibrate_table(&table, &queries, None).await;
    let (effort, truth) = (get_effort(&table).await, table.compute_truth(&queries, 10));
    let ids = (0..queries.nrows()).flat_map(|index| truth.get_ids(index).take(10));
    table.rewrite_rows(BTreeSet::from_iter(ids)).await;
    // These suffice for a new curve, whose neighbors are all in deltas.
    table.send_load(&queries, LOAD_INTERVAL).await;
    assert!(get_effort(&table).await >= effort);
    table.delete((0..ROW_COUNT as i64).step_by(10)).await;
    table.wait_until(|status| status.tombstone_count == 0).await;
    table.check_recall("after the fold", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn fold_after_a_large_delete_raises_the_effort_until_it_is_measured() {
    let (mut table, generator) = create_table(77).await;
    calibrate_table(&table, &generator.generate_rows(STREAM, 0..SAMPLE_QUERY_COUNT), None).await;
    table.delete((0..ROW_COUNT as i64).filter(|id| id % 5 != 0)).await;
    table.wait_until(|status| status.tombstone_count == 0).await;
    let queries = generator.generate_rows(STREAM, 5000..5400);
    let before = table.measure_recall("after the fold", &queries, 10).await;
    start_measurement(&table, &queries, &create_template(None)).await;
    let after = table.measure_recall("after the measurement", &queries, 10).await;
    assert!(before.keeps_promise() && after.keeps_promise(), "{before}; {after}");
    assert!(after.mean_scanned_row_count < before.mean_scanned_row_count, "{before}; {after}");
}

#[tokio::test(start_paused = true)]
async fn further_frequent_filter_is_measured_by_itself() {
    let (table, generator) = create_table(78).await;
    let samples = generator.generate_rows(STREAM, 0..2 * SAMPLE_QUERY_COUNT);
    calibrate_table(&table, &samples, Some("id < 50000")).await;
    let (classes, filter) = (get_classes(&table).await.unwrap(), "id >= 50000");
    // The features of these searches are those of the first filter, so all their strata have their samples.
    calibrate_table(&table, &generator.generate_rows(STREAM, 3000..3150), Some(filter)).await;
    assert!(get_classes(&table).await.unwrap().samples.size_bytes > classes.samples.size_bytes);
    let (rows, queries) = (
        generator.generate_rows(Stream::Base, 0..ROW_COUNT),
        generator.generate_rows(STREAM, 5000..5400),
    );
    let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_, id| id >= 50_000);
    let responses = search_all(&table, &queries, &create_template(Some(filter))).await;
    let (recall, share) =
        (compute_recall(&truth, &responses), compute_calibrated_share(&responses));
    assert!(recall >= 0.95 && share > 0.9, "recall {recall}, share {share}");
}

#[tokio::test(start_paused = true)]
async fn one_kind_of_traffic_is_learned_although_a_direction_divides_it() {
    let generator = Generator::new(79, DIMENSION);
    let direction = generate_noise(1, (1, DIMENSION)) * 0.12;
    let draw_rows = |stream, range| {
        let mut rows = generator.generate_rows(stream, range);
        for (index, mut row) in rows.outer_iter_mut().enumerate() {
            row.scaled_add([-1.0, 1.0][index % 2], &direction.row(0));
        }
        rows
    };
    let table =
        TestTable::build_with_default_monitor(Metric::Cosine, draw_rows(Stream::Base, 0..30_000))
            .await;
    calibrate_table(&table, &draw_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT), None).await;
    let measurement =
        table.measure_recall("two halves", &draw_rows(Stream::Query, 5000..5400), 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.9, "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn new_traffic_replaces_the_least_recently_used_of_16_classes() {
    check_class_replacement(1.0).await;
    // At this distance, no margin of another class has the replaced kind.
    let replaced_share = check_class_replacement(2.0).await;
    assert!(replaced_share < 0.1, "{replaced_share} of the replaced kind are calibrated");
}

/// The values of each kind's mean have `mean_deviation`. Returns the calibrated share of the replaced kind.
async fn check_class_replacement(mean_deviation: f32) -> f64 {
    let table =
        TestTable::build_with_default_monitor(Metric::L2, generate_noise(1, (5000, 16))).await;
    let draw_queries = |kind: u64, seed: u64, count| {
        generate_noise(seed, (count, 16)) * 0.5 + generate_noise(kind, (1, 16)) * mean_deviation
    };
    let measure_share = async |kind| {
        table.measure_recall("one kind", &draw_queries(kind, 99, 100), 10).await.calibrated_share
    };
    for kind in 10..26 {
        calibrate_table(&table, &draw_queries(kind, 100 + kind, 600), None).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(table.list_traffic_classes().await.len(), 16);
    assert!(measure_share(10).await > 0.6);
    tokio::time::sleep(Duration::from_secs(3)).await;
    calibrate_table(&table, &draw_queries(26, 126, 600), None).await;
    // The margins of other classes may admit the replaced kind, which has had the second class.
    let mut shares = Vec::new();
    for (kind, class) in [(10, "traffic_1"), (11, "traffic_2"), (26, "traffic_2")] {
        let queries = draw_queries(kind, 99, 100);
        table.check_recall("one kind", &queries, 10).await;
        let responses = search_all(&table, &queries, &create_template(None)).await;
        let members = responses.iter().filter(|it| {
            it.stats.search_path == vlake_api::TakenPath::Calibrated
                && it.stats.query_class.as_deref() == Some(class)
        });
        shares.push(members.count() as f64 / responses.len() as f64);
    }
    assert!(shares[0] > 0.6 && shares[1] < 0.1 && shares[2] > 0.6, "{shares:?}");
    measure_share(11).await
}
