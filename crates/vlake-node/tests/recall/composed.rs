//! The recall promise as a property of every distribution and every class of queries.
//!
//! `VLAKE_RECALL_SEEDS=0..500` selects the random distributions, and `VLAKE_RECALL_SCALE=10`
//! multiplies the rows of every test.

use std::env;
use std::ops::Range;

use vlake_core::Metric;
use vlake_workload::Vectors;
use vlake_workload::ndarray::s;

use crate::distribution::{Distribution, LargeComponent, PLAIN, RareDimensions, Sampler};
use crate::table::{Measurement, TestTable};

const QUERY_COUNT: usize = 100;
/// At a scale of 1, a table has this many values, or [`MAX_ROW_COUNT`] rows.
const VALUE_COUNT: usize = 8 << 20;
const MAX_ROW_COUNT: usize = 30_000;
/// Too few rows to start a fold.
const DELTA_ROW_SHARE: f64 = 0.05;
const DELETED_NEIGHBOR_COUNT: usize = 100;
const LOOP_STEP_COUNT: usize = 100;

fn get_scale() -> usize {
    env::var("VLAKE_RECALL_SCALE").map_or(1, |scale| scale.parse().unwrap())
}

pub fn get_seeds() -> Range<u64> {
    let Ok(seeds) = env::var("VLAKE_RECALL_SEEDS") else { return 0..6 };
    let (start, end) = seeds.split_once("..").expect("VLAKE_RECALL_SEEDS has the form 0..500");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Also returns the number of rows of its table.
pub fn create_sampler(distribution: Distribution, seed: u64, scale: usize) -> (Sampler, usize) {
    let row_count = scale * MAX_ROW_COUNT.min(VALUE_COUNT / distribution.dimension);
    (Sampler::new(distribution, row_count, seed), row_count)
}

/// Measures each class of queries on the first generation, with deltas, among deleted rows, and after
/// a rebuild. The last measurement is that of the delete loop.
async fn measure_classes(distribution: Distribution, seed: u64, scale: usize) -> Vec<Measurement> {
    println!("seed {seed}: {distribution:?}");
    let (mut sampler, row_count) = create_sampler(distribution, seed, scale);
    let table = TestTable::build(distribution.metric, sampler.draw_rows(row_count)).await;
    measure_table_classes(table, sampler, seed, scale).await
}

/// As [`measure_classes`], for a `table` with the first rows of `sampler`.
pub async fn measure_table_classes(
    mut table: TestTable,
    mut sampler: Sampler,
    seed: u64,
    scale: usize,
) -> Vec<Measurement> {
    let row_count = table.list_live_ids().len();
    let queries = sampler.draw_rows(QUERY_COUNT);
    let mut measurements = Vec::new();
    let mut measure = async |table: &TestTable, class: &str, queries: &Vectors| {
        let label = format!("seed {seed}, {class}");
        measurements.push(table.measure_recall(&label, queries, 10).await);
    };
    measure(&table, "like the rows", &queries).await;
    let foreign_queries = sampler.draw_foreign_queries(QUERY_COUNT);
    measure(&table, "foreign", &foreign_queries).await;
    measure(&table, "rare dimensions", &sampler.draw_rare_queries(QUERY_COUNT)).await;

    let added_row_count = (DELTA_ROW_SHARE * row_count as f64) as usize;
    let added_rows = sampler.draw_new_groups(added_row_count + QUERY_COUNT);
    table.append(&added_rows.slice(s![QUERY_COUNT.., ..]).to_owned()).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    measure(&table, "new groups", &added_rows.slice(s![..QUERY_COUNT, ..]).to_owned()).await;

    let queries = queries.slice(s![..QUERY_COUNT / 2, ..]).to_owned();
    let truth = table.compute_truth(&queries, DELETED_NEIGHBOR_COUNT.min(row_count / 200));
    table.delete((0..queries.nrows()).flat_map(|index| truth.get_ids(index))).await;
    measure(&table, "nearest rows deleted", &queries).await;

    let (label, query) = (format!("seed {seed}, results deleted"), sampler.draw_rows(1));
    let step_count = scale.isqrt() * LOOP_STEP_COUNT;
    let loop_measurement = table.measure_delete_loop(&label, &query, step_count).await;

    // No tombstone marks the deleted rows any more.
    table.rebuild().await;
    measure(&table, "foreign after a rebuild", &foreign_queries).await;
    measure(&table, "nearest rows deleted before a rebuild", &queries).await;
    measurements.push(loop_measurement);
    measurements
}

async fn check_distributions(cases: impl IntoIterator<Item = (u64, Distribution)>) {
    let mut failures = Vec::new();
    for (seed, distribution) in cases {
        let measurements = measure_classes(distribution, seed, get_scale()).await;
        let failed = measurements.iter().filter(|measurement| !measurement.keeps_promise());
        failures.extend(failed.map(Measurement::to_string));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Checks each distribution with its seed, and with that seed plus 1,000.
async fn check_with_two_seeds(cases: impl IntoIterator<Item = (u64, Distribution)>) {
    let list_cases = |(seed, distribution)| [(seed, distribution), (seed + 1000, distribution)];
    check_distributions(cases.into_iter().flat_map(list_cases)).await;
}

async fn check_seeds(seeds: impl IntoIterator<Item = u64>) {
    check_distributions(seeds.into_iter().map(|seed| (seed, Distribution::draw(seed)))).await;
}

#[tokio::test(start_paused = true)]
async fn random_distributions() {
    check_seeds(get_seeds()).await;
}

#[tokio::test(start_paused = true)]
async fn rare_rows_that_their_cells_or_the_scan_space_hide() {
    check_seeds([609, 844, 854]).await;
}

#[tokio::test(start_paused = true)]
async fn few_rows_that_answer_all_queries() {
    check_seeds([826, 873]).await;
}

#[tokio::test(start_paused = true)]
async fn scores_that_rounding_or_the_codes_cannot_order() {
    check_seeds([610, 2198, 2246, 2810, 6239]).await;
}

/// The delete loop scans every row near its query, so only the order of the codes can cost it a result.
async fn check_delete_loop_order(seed: u64, scale: usize) {
    let measurements = measure_classes(Distribution::draw(seed), seed, scale).await;
    let loop_measurement = measurements.last().unwrap();
    assert!(loop_measurement.recall >= 0.998, "{loop_measurement}");
}

/// Only at this scale do some clusters near the query keep their vectors, and others not.
#[tokio::test(start_paused = true)]
async fn exact_rows_beside_rows_with_codes() {
    check_delete_loop_order(70033, 10).await;
}

#[tokio::test(start_paused = true)]
async fn rounding_errors_that_exceed_those_of_fine_codes() {
    check_delete_loop_order(70033, 1).await;
}

#[tokio::test(start_paused = true)]
async fn centroids_far_outside_the_scan_space() {
    check_seeds([4479]).await;
}

#[tokio::test(start_paused = true)]
async fn cells_of_unlike_radii_that_rank_in_the_wrong_order() {
    check_seeds([6003, 6398]).await;
}

#[tokio::test(start_paused = true)]
async fn stored_rows_that_need_less_effort_than_other_queries() {
    check_seeds([9450, 11153]).await;
}

#[tokio::test(start_paused = true)]
async fn small_groups_in_many_dimensions() {
    let groups = Distribution { group_size: 30, spread: 0.3, ..PLAIN };
    check_with_two_seeds([
        (1, Distribution { metric: Metric::Cosine, dimension: 768, ..groups }),
        (2, Distribution { metric: Metric::Dot, dimension: 1024, ..groups }),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn groups_of_near_duplicates() {
    let groups = Distribution { dimension: 128, group_size: 50, spread: 1e-4, ..PLAIN };
    check_with_two_seeds([
        (3, groups),
        (4, Distribution { group_size: 12, spread: 1e-6, ..groups }),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn one_component_of_a_much_larger_scale() {
    let plain = Distribution { dimension: 32, ..PLAIN };
    check_with_two_seeds([
        (5, Distribution { large_component: LargeComponent::Discrete(2e5), ..plain }),
        (6, Distribution { large_component: LargeComponent::Normal(1e3), ..plain }),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn few_distinct_vectors() {
    check_with_two_seeds([(
        7,
        Distribution { group_size: 6000 * get_scale(), spread: 0.0, ..PLAIN },
    )])
    .await;
}

#[tokio::test(start_paused = true)]
async fn rarely_used_dimensions() {
    let rare = Distribution { dimension: 384, decay: 1.0, ..PLAIN };
    check_with_two_seeds([
        (
            8,
            Distribution {
                metric: Metric::Cosine,
                rare_dimensions: RareDimensions::FewRows,
                ..rare
            },
        ),
        (9, Distribution { metric: Metric::Dot, rare_dimensions: RareDimensions::Sparse, ..rare }),
    ])
    .await;
}

#[tokio::test(start_paused = true)]
async fn query_axes_from_foreign_traffic() {
    for (seed, metric) in [(1010, Metric::Cosine), (1011, Metric::L2)] {
        let distribution =
            Distribution { metric, dimension: 384, group_size: 15, decay: 1.0, ..PLAIN };
        let row_count = get_scale() * VALUE_COUNT / 2 / distribution.dimension;
        let mut sampler = Sampler::new(distribution, row_count, seed);
        let table =
            TestTable::build_monitored(distribution.metric, sampler.draw_rows(row_count)).await;
        let foreign_queries = sampler.draw_foreign_queries(2 * QUERY_COUNT);
        table.send_traffic(&foreign_queries.slice(s![QUERY_COUNT.., ..]).to_owned()).await;
        table.rebuild().await;
        let model = serde_json::json!(table.read_model().await);
        let axes = model["transform"]["scan_space"]["projection"]["query_axes"].as_array();
        assert!(axes.is_some_and(|axes| !axes.is_empty()), "seed {seed}: {axes:?}");
        for (class, queries) in [
            ("foreign", foreign_queries.slice(s![..QUERY_COUNT, ..]).to_owned()),
            ("foreign with another offset", sampler.draw_foreign_queries(QUERY_COUNT)),
            ("like the rows", sampler.draw_rows(QUERY_COUNT)),
            ("rare dimensions", sampler.draw_rare_queries(QUERY_COUNT)),
        ] {
            table.check_recall(&format!("seed {seed}, {class}"), &queries, 10).await;
        }
    }
}
