//! Recall through the API, with default settings, on the data that breaks vector indexes.

mod composed;
mod distribution;
mod first_classes;
mod learned_mode;
mod search_path_changes;
mod search_path_deletes;
mod search_path_evidence;
mod search_path_history;
mod search_path_margin;
mod search_path_outliers;
mod search_path_tables;
mod search_paths;
mod table;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::LogNormal;
use vlake_core::Metric;
use vlake_workload::ndarray::{Axis, concatenate, s};
use vlake_workload::{Generator, Stream, Vectors};

use crate::table::TestTable;

const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];
/// A search skips a far larger share of a large table, but its tests take minutes.
const IS_LARGE: bool = option_env!("VLAKE_LARGE_RECALL_TESTS").is_some();
const ROW_COUNT: usize = if IS_LARGE { 1_000_000 } else { 20_000 };
const QUERY_COUNT: usize = if IS_LARGE { 400 } else { 100 };
/// Brute force is quadratic in the rows that tie.
const MAX_TIED_ROW_COUNT: usize = 20_000;
/// Too few rows to start a rebuild.
const ADDED_ROW_COUNT: usize = ROW_COUNT * 3 / 20;

/// Unit vectors in topics.
struct Data {
    rows: Vectors,
    queries: Vectors,
    cross_modal_queries: Vectors,
}

impl Data {
    fn generate(seed: u64, row_count: usize) -> Self {
        Self::generate_with_dimension(seed, row_count, 64)
    }

    fn generate_with_dimension(seed: u64, row_count: usize, dimension: usize) -> Self {
        let generator = Generator::new(seed, dimension);
        Self {
            rows: generator.generate_rows(Stream::Base, 0..row_count),
            queries: generator.generate_rows(Stream::Query, 0..QUERY_COUNT),
            cross_modal_queries: generator.generate_rows(Stream::CrossModalQuery, 0..QUERY_COUNT),
        }
    }

    async fn check_recall(&self, label: &str, table: &TestTable) {
        table.check_recall(label, &self.queries, 10).await;
        table.check_recall(&format!("{label}, cross-modal"), &self.cross_modal_queries, 10).await;
    }
}

/// Uniform in -1 to 1.
fn generate_noise(seed: u64, shape: (usize, usize)) -> Vectors {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    Vectors::from_shape_simple_fn(shape, || rng.random_range(-1.0..1.0))
}

/// Repeats each of `centers` `count` times, with noise of up to `spread` on each value.
fn generate_bursts(seed: u64, centers: &Vectors, count: usize, spread: f32) -> Vectors {
    let indexes: Vec<usize> = (0..centers.nrows() * count).map(|index| index / count).collect();
    let copies = centers.select(Axis(0), &indexes);
    generate_noise(seed, copies.dim()) * spread + copies
}

#[tokio::test(start_paused = true)]
async fn rows_with_norms_over_two_orders_of_magnitude() {
    let data = Data::generate(1, ROW_COUNT);
    let norms = generate_noise(1, (ROW_COUNT, 1)).mapv(|exponent| 10f32.powf(exponent));
    for metric in METRICS {
        data.check_recall("unnormalized", &TestTable::build(metric, &data.rows * &norms).await)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_far_from_the_origin() {
    let data = Data::generate(2, ROW_COUNT);
    let table = TestTable::build_transformed(Metric::L2, data.rows.clone(), |value| value + 100.0);
    data.check_recall("offset 100", &table.await).await;
    for metric in [Metric::Cosine, Metric::Dot] {
        let table = TestTable::build(metric, &data.rows + 0.5).await;
        table.check_recall("offset rows and queries", &(&data.queries + 0.5), 10).await;
        table.check_recall("offset rows", &data.queries, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn values_whose_squares_leave_the_range_of_f32() {
    let data = Data::generate(3, ROW_COUNT / 2);
    for metric in METRICS {
        let table = TestTable::build_transformed(metric, data.rows.clone(), |value| value * 1e-30);
        data.check_recall("tiny", &table.await).await;
        let table = TestTable::build_transformed(metric, data.rows.clone(), |value| value * 1e38);
        data.check_recall("huge", &table.await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_few_rows_a_million_times_longer_than_the_others() {
    let mut data = Data::generate(4, ROW_COUNT);
    data.rows.slice_mut(s![..;ROW_COUNT / 4, ..]).mapv_inplace(|value| value * 1e6);
    let table = TestTable::build(Metric::L2, data.rows.clone()).await;
    data.check_recall("outliers", &table).await;
}

#[tokio::test(start_paused = true)]
async fn one_dimension_with_most_of_the_variance() {
    let mut data = Data::generate(5, ROW_COUNT);
    for vectors in [&mut data.rows, &mut data.queries, &mut data.cross_modal_queries] {
        vectors.column_mut(0).mapv_inplace(|value| value * 100.0);
    }
    for metric in METRICS {
        data.check_recall("anisotropic", &TestTable::build(metric, data.rows.clone()).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn low_dimensions() {
    for dimension in [1, 3] {
        let queries = generate_noise(6, (QUERY_COUNT, dimension));
        for metric in METRICS {
            let table =
                TestTable::build(metric, generate_noise(7, (MAX_TIED_ROW_COUNT, dimension))).await;
            table.check_recall(&format!("dimension {dimension}"), &queries, 10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn high_dimensions_and_one_that_is_no_multiple_of_64() {
    let data = Data::generate(8, ROW_COUNT / 2);
    let shapes =
        [(100, 10_000, Metric::Dot), (1536, 5_000, Metric::Cosine), (4096, 2_000, Metric::L2)];
    for (dimension, row_count, metric) in shapes {
        let projection = generate_noise(9, (64, dimension));
        let rows = data.rows.slice(s![..row_count, ..]).dot(&projection);
        let table = TestTable::build(metric, generate_bursts(10, &rows, 1, 0.2)).await;
        table
            .check_recall(&format!("dimension {dimension}"), &data.queries.dot(&projection), 10)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_without_any_structure() {
    let table = TestTable::build(Metric::Cosine, generate_noise(11, (ROW_COUNT, 100))).await;
    table.check_recall("uniform", &generate_noise(12, (QUERY_COUNT, 100)), 10).await;
}

#[tokio::test(start_paused = true)]
async fn tables_with_few_rows() {
    let data = Data::generate(13, 1000);
    for row_count in [0, 1, 9, 1000] {
        for metric in METRICS {
            let table =
                TestTable::build(metric, data.rows.slice(s![..row_count, ..]).to_owned()).await;
            data.check_recall(&format!("{row_count} rows"), &table).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_of_all_files_after_sampled_searches() {
    let data = Data::generate(41, ROW_COUNT);
    let table = TestTable::build_monitored(Metric::L2, data.rows.clone()).await;
    table.send_traffic(&data.queries).await;
    let recall = table.replace_files(true).await.recall.unwrap();
    assert!(recall.classes.iter().any(|class| class.name.starts_with("live")), "{recall:?}");
    assert!(recall.meets_target && recall.precision == 0, "{recall:?}");
    data.check_recall("replaced files", &table).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_within_the_scan_budget_becomes_visible_with_its_index() {
    let data = Data::generate(42, 40_000);
    let table = TestTable::build(Metric::L2, data.rows.clone()).await;
    // The appends count as a load for a while.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    assert_eq!(table.replace_files(false).await.uncovered_row_count, 0);
    data.check_recall("replaced files", &table).await;
}

#[tokio::test(start_paused = true)]
async fn every_k() {
    let data = Data::generate(14, ROW_COUNT);
    let table = TestTable::build(Metric::Cosine, data.rows).await;
    for k in [1, 100, 1000] {
        table.check_recall("k", &data.queries, k).await;
        table.check_recall("k, cross-modal", &data.cross_modal_queries, k).await;
    }
}

#[tokio::test(start_paused = true)]
async fn identical_rows_and_zero_vectors() {
    let data = Data::generate(15, ROW_COUNT / 2);
    let center = data.rows.slice(s![..1, ..]).to_owned();
    let duplicates = generate_bursts(0, &center, MAX_TIED_ROW_COUNT / 2, 0.0);
    for metric in METRICS {
        data.check_recall("all identical", &TestTable::build(metric, duplicates.clone()).await)
            .await;
        let table = TestTable::build(metric, concatenate![Axis(0), duplicates, data.rows]).await;
        data.check_recall("half identical", &table).await;
    }
    for metric in [Metric::L2, Metric::Dot] {
        data.check_recall("all zero", &TestTable::build(metric, &duplicates * 0.0).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn search_near_many_copies_scans_few_of_them_unless_those_are_deleted() {
    const COPY_COUNT: usize = 60_000;
    let data = Data::generate(53, ROW_COUNT / 2);
    let center = data.queries.slice(s![..1, ..]).to_owned();
    let rows = concatenate![Axis(0), generate_bursts(0, &center, COPY_COUNT, 0.0), data.rows];
    let mut table = TestTable::build_once(Metric::Cosine, rows).await;
    let queries = generate_bursts(54, &center, 5, 0.05);
    let measurement = table.measure_recall("near the copies", &queries, 10).await;
    let max_row_count = (COPY_COUNT / 10 + ROW_COUNT / 2) as u64;
    assert!(
        measurement.recall == 1.0 && measurement.mean_scanned_row_count < max_row_count,
        "{measurement}"
    );
    table.delete((0..COPY_COUNT as i64).filter(|id| id % 10_000 != 5000)).await;
    table.check_recall("six copies are left", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn bursts_of_near_duplicates() {
    check_bursts(&[3e-2, 3e-3]).await;
}

#[tokio::test(start_paused = true)]
async fn bursts_of_almost_identical_rows() {
    check_bursts(&[3e-4]).await;
}

/// The smaller group has about 256 distinct codes. The larger one has more rows than a search rescores.
#[tokio::test(start_paused = true)]
async fn appended_rows_that_differ_by_rounding_or_by_a_few_steps_of_their_codes() {
    let data = Data::generate(26, ROW_COUNT);
    let center = data.queries.slice(s![..1, ..]).to_owned();
    for (row_count, spread) in [(12_000, 3e-8), (70_000, 3e-8), (70_000, 3e-6)] {
        let mut table = TestTable::build_once(Metric::L2, data.rows.clone()).await;
        let group = generate_bursts(27, &center, row_count, spread);
        table.append(&group).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        let queries = group.slice(s![..;row_count / 20, ..]).to_owned();
        table.check_recall(&format!("{row_count} rows of spread {spread}"), &queries, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn indexed_row_is_ordered_among_its_appended_near_duplicates() {
    let mut failures = Vec::new();
    for (metric, dimension) in [(Metric::L2, 64), (Metric::Cosine, 1024), (Metric::Dot, 256)] {
        let data = Data::generate_with_dimension(40, 2_000, dimension);
        let mut table = TestTable::build_with_delayed_deltas(metric, data.rows.clone()).await;
        table.append(&data.cross_modal_queries).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        let mut classes = Vec::new();
        for (index, (k, count, spread)) in
            [(10, 12, 1e-4), (10, 40, 1e-5), (1, 1, 1e-5)].into_iter().enumerate()
        {
            let originals = data.rows.slice(s![index..;100, ..]).to_owned();
            let duplicates = generate_bursts(41, &originals, count, spread);
            table.append(&duplicates).await;
            // Under dot, the scores of a single pair are those of an ordinary near tie.
            if metric != Metric::Dot || count > 1 {
                classes.push((k, duplicates.slice(s![..;count, ..]).to_owned()));
                classes.push((k, originals));
            }
        }
        for is_covered in [false, true] {
            table.wait_until(|status| is_covered == (status.uncovered_row_count == 0)).await;
            for (index, (k, queries)) in classes.iter().enumerate() {
                let label = format!("class {index}, is_covered {is_covered}");
                let measurement = table.measure_recall(&label, queries, *k).await;
                failures.extend((measurement.recall < 0.98).then(|| measurement.to_string()));
            }
        }
        let measurement = table.measure_recall("other queries", &data.queries, 1).await;
        assert!(measurement.keeps_promise() && measurement.read_share < 0.2, "{measurement}");
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn unrelated_precise_rows_cause_no_rescoring_for_a_large_k() {
    let pairs = generate_bursts(41, &generate_noise(42, (3_000, 64)), 2, 1e-3);
    let rows = concatenate![Axis(0), generate_noise(43, (6_000, 64)), pairs];
    let mut table = TestTable::build_with_delayed_deltas(Metric::Cosine, rows).await;
    table.append(&generate_noise(44, (1, 64))).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    table.append(&generate_bursts(45, &generate_noise(46, (750, 64)), 2, 1e-3)).await;
    let queries = generate_noise(47, (20, 64));
    for is_covered in [false, true] {
        table.wait_until(|status| is_covered == (status.uncovered_row_count == 0)).await;
        table.measure_recall("cache warm-up", &queries, 10).await;
        let measurement = table.measure_recall("large k", &queries, 1000).await;
        assert!(measurement.keeps_promise() && measurement.read_share == 0.0, "{measurement}");
    }
}

#[tokio::test(start_paused = true)]
async fn indexed_copies_are_ordered_against_uncovered_copies_of_a_near_duplicate() {
    check_recall_beside_uncovered_copies(0.0).await;
}

#[tokio::test(start_paused = true)]
async fn indexed_near_duplicates_are_ordered_against_uncovered_copies() {
    for spread in [2e-7, 2e-6, 2e-5] {
        check_recall_beside_uncovered_copies(spread).await;
    }
}

#[tokio::test(start_paused = true)]
async fn indexed_copies_are_ordered_against_a_few_uncovered_near_duplicates() {
    for metric in [Metric::Cosine, Metric::L2] {
        let data = Data::generate(51, 4_000);
        let originals = data.rows.slice(s![..;100, ..]).to_owned();
        let rows = concatenate![Axis(0), data.rows, generate_bursts(0, &originals, 14, 0.0)];
        let mut table = TestTable::build_with_delayed_deltas(metric, rows).await;
        table.append(&data.cross_modal_queries).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        let measurement = table.measure_recall("only copies", &originals, 10).await;
        assert!(measurement.keeps_promise() && measurement.read_share < 0.2, "{measurement}");
        table.append(&generate_bursts(52, &originals, 4, 5e-7)).await;
        table.check_recall("uncovered near-duplicates", &originals, 10).await;
        assert!(table.wait_until(|_| true).await.uncovered_row_count > 0);
    }
}

/// The indexed groups have ten rows, whose values differ by up to `indexed_spread`.
async fn check_recall_beside_uncovered_copies(indexed_spread: f32) {
    let mut failures = Vec::new();
    for metric in METRICS {
        let data = Data::generate(48, 4_000);
        let originals = data.rows.slice(s![..;100, ..]).to_owned();
        let groups = generate_bursts(0, &originals, 9, indexed_spread);
        let rows = concatenate![Axis(0), data.rows, groups];
        let mut table = TestTable::build_with_delayed_deltas(metric, rows).await;
        table.append(&data.cross_modal_queries).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        let mut duplicates = generate_bursts(49, &originals, 1, 2e-4);
        for mut row in duplicates.rows_mut() {
            row /= row.dot(&row).sqrt();
        }
        table.append(&generate_bursts(0, &duplicates, 10, 0.0)).await;
        let nearby_queries = generate_bursts(50, &originals, 1, 0.05);
        for (label, queries) in
            [("originals", originals), ("duplicates", duplicates), ("nearby", nearby_queries)]
        {
            let measurement = table.measure_recall(label, &queries, 10).await;
            failures.extend((!measurement.keeps_promise()).then(|| measurement.to_string()));
        }
        assert!(table.wait_until(|_| true).await.uncovered_row_count > 0);
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn short_rows_under_a_model_that_was_trained_without_rows() {
    let data = Data::generate(28, ROW_COUNT);
    for metric in [Metric::L2, Metric::Dot] {
        let mut table = TestTable::build_once(metric, &data.rows * 1e-5).await;
        table.delete(0..ROW_COUNT as i64).await;
        table.rebuild().await;
        table.append(&(&data.rows * 1e-5)).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        table.check_recall("appended to an emptied table", &(&data.queries * 1e-5), 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn appended_rows_beyond_the_range_of_the_coordinates() {
    let data = Data::generate(29, ROW_COUNT);
    for (metric, query_norm) in [(Metric::L2, 1e15), (Metric::Dot, 1.0)] {
        let mut table = TestTable::build_once(metric, data.rows.clone()).await;
        table.append(&(&data.rows.slice(s![..ADDED_ROW_COUNT, ..]) * 1e15)).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        table.check_recall("clamped rows", &(&data.queries * query_norm), 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_row_beyond_the_range_of_the_coordinates_causes_no_exact_scan() {
    let data = Data::generate(30, ROW_COUNT);
    let mut table = TestTable::build_once(Metric::Dot, data.rows.clone()).await;
    table.append(&(&data.rows.slice(s![..1, ..]) * 1e13)).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    let measurement = table.measure_recall("one clamped row", &data.queries, 10).await;
    assert!(measurement.keeps_promise(), "{measurement}");
    // A rescoring of that row would read it once, and then find it in the cache.
    assert!(measurement.read_share < 0.2, "searches scan the data files: {measurement}");
}

/// The index has these rows with one norm, so only the data files can order them.
#[tokio::test(start_paused = true)]
async fn few_rows_beyond_the_range_of_the_coordinates_are_ordered_by_their_true_scores() {
    let data = Data::generate(31, ROW_COUNT);
    let mut table = TestTable::build_once(Metric::Dot, data.rows.clone()).await;
    for (index, factor) in [1e13, 1e15, 1e17, 1e19, 1e21, 1e23].into_iter().enumerate() {
        table.append(&(&data.rows.slice(s![index..=index, ..]) * factor)).await;
    }
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    for label in ["clamped rows in a delta", "clamped rows in a base run"] {
        for k in [1, 3, 10] {
            let measurement =
                table.measure_recall(&format!("{label}, k {k}"), &data.queries, k).await;
            assert!(measurement.recall >= 0.98 && measurement.read_share < 0.2, "{measurement}");
        }
        table.rebuild().await;
    }
}

/// The errors of these rows' codes exceed the true scores of all rows.
#[tokio::test(start_paused = true)]
async fn long_rows_that_are_orthogonal_to_the_queries_displace_no_result() {
    let mut data = Data::generate(32, ROW_COUNT);
    let mut table = TestTable::build_once(Metric::Dot, data.rows.clone()).await;
    let mut long_rows = data.rows.slice(s![..12, ..]).to_owned();
    for (index, value) in [1e5, 1e6, 1e7, 1e13].repeat(3).into_iter().enumerate() {
        long_rows[[index, index]] = value;
    }
    data.queries.slice_mut(s![.., ..12]).fill(0.0);
    table.append(&long_rows).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    for label in ["long rows in a delta", "long rows in a base run"] {
        for k in [1, 10] {
            let measurement =
                table.measure_recall(&format!("{label}, k {k}"), &data.queries, k).await;
            assert!(measurement.recall >= 0.96, "{measurement}");
        }
        table.rebuild().await;
    }
}

/// The true results score about 0, which is within the error of most rows' codes.
#[tokio::test(start_paused = true)]
async fn rows_with_heavy_tailed_components_displace_no_result_of_a_negative_weight() {
    const DIMENSION: usize = 64;
    let (mut rng, weights) =
        (Xoshiro256PlusPlus::seed_from_u64(1), LogNormal::new(0.0, 2.0).unwrap());
    let rows =
        Vectors::from_shape_simple_fn((MAX_TIED_ROW_COUNT, DIMENSION), || rng.sample(weights));
    let queries = -Vectors::eye(DIMENSION).slice_move(s![..20, ..]);
    TestTable::build_once(Metric::Dot, rows)
        .await
        .check_recall("negative weight", &queries, 10)
        .await;
}

async fn check_bursts(spreads: &[f32]) {
    let data = Data::generate(16, ROW_COUNT / 2);
    let centers = data.rows.slice(s![..20, ..]).to_owned();
    for &spread in spreads {
        let label = format!("bursts of spread {spread}");
        let (bursts, queries) = [(17, 200), (18, 5)]
            .map(|(seed, count)| generate_bursts(seed, &centers, count, spread))
            .into();
        let mut table = TestTable::build(Metric::Cosine, data.rows.clone()).await;
        table.append(&bursts).await;
        table.wait_until(|status| status.uncovered_row_count == 0).await;
        table.check_recall(&format!("{label}, appended"), &queries, 10).await;
        table.rebuild().await;
        table.check_recall(&label, &queries, 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_neighborhoods_down_to_an_empty_table() {
    let data = Data::generate(19, ROW_COUNT);
    let queries = data.queries.slice(s![..QUERY_COUNT / 5, ..]).to_owned();
    let mut table = TestTable::build(Metric::Cosine, data.rows.clone()).await;
    let truth = table.compute_truth(&queries, 500);
    table.delete((0..queries.nrows()).flat_map(|index| truth.get_ids(index))).await;
    table.check_recall("nearest 500 deleted", &queries, 10).await;
    if IS_LARGE {
        // These deletes are too small a share of a large table to start a fold.
        table.rebuild().await;
    }
    table.wait_until(|status| status.tombstone_count == 0).await;
    table.check_recall("nearest 500 deleted and folded", &queries, 10).await;
    for (label, stride) in [("99% deleted", 100), ("fewer than k left", ROW_COUNT as i64 / 5)] {
        table.delete((0..ROW_COUNT as i64).filter(|id| id % stride != 0)).await;
        data.check_recall(label, &table).await;
    }
    table.delete(0..ROW_COUNT as i64).await;
    table.rebuild().await;
    data.check_recall("all deleted", &table).await;
    table.append(&data.rows.slice(s![..ADDED_ROW_COUNT, ..]).to_owned()).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    data.check_recall("appended after all were deleted", &table).await;
}

#[tokio::test(start_paused = true)]
async fn growth_by_new_topics_before_and_after_the_automatic_rebuild() {
    let (old, new) = (Data::generate(20, ROW_COUNT), Data::generate(21, ROW_COUNT));
    let mut table = TestTable::build(Metric::Cosine, old.rows.clone()).await;
    let generation = table.wait_until(|_| true).await.generation;
    table.append(&new.rows.slice(s![..ADDED_ROW_COUNT, ..]).to_owned()).await;
    let status = table.wait_until(|status| status.uncovered_row_count == 0).await;
    assert_eq!(status.generation, generation);
    new.check_recall("new topics", &table).await;
    table.append(&new.rows.slice(s![ADDED_ROW_COUNT.., ..]).to_owned()).await;
    table
        .wait_until(|status| status.generation > generation && status.uncovered_row_count == 0)
        .await;
    new.check_recall("new topics, rebuilt", &table).await;
    old.check_recall("old topics, rebuilt", &table).await;
}

#[tokio::test(start_paused = true)]
async fn doubling_by_new_topics_without_a_rebuild() {
    for (dimension, row_count) in [(64, ROW_COUNT), (768, ROW_COUNT / 2)] {
        let [old, new] =
            [23, 24].map(|seed| Data::generate_with_dimension(seed, row_count, dimension));
        let mut table = TestTable::build_once(Metric::Cosine, old.rows.clone()).await;
        let generation = table.wait_until(|_| true).await.generation;
        for (index, rows) in new.rows.axis_chunks_iter(Axis(0), row_count / 10).enumerate() {
            table.append(&rows.to_owned()).await;
            let status = table.wait_until(|status| status.uncovered_row_count == 0).await;
            assert_eq!(status.generation, generation);
            if [0, 9].contains(&index) {
                let label = format!("{}0% more rows of dimension {dimension}", index + 1);
                new.check_recall(&format!("new topics, {label}"), &table).await;
                old.check_recall(&format!("old topics, {label}"), &table).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_of_another_scale_than_the_training_rows() {
    let data = Data::generate(22, ROW_COUNT);
    let mut table = TestTable::build(Metric::L2, &data.rows * 1e-6).await;
    table.append(&data.rows.slice(s![..ADDED_ROW_COUNT, ..]).to_owned()).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    data.check_recall("a million times longer than the training rows", &table).await;
}

#[tokio::test(start_paused = true)]
async fn new_rows_far_outside_the_radius_of_their_cluster() {
    let data = Data::generate(25, 4 * ROW_COUNT);
    let mut table = TestTable::build_once(Metric::Dot, data.rows.clone()).await;
    let offset = generate_noise(25, (1, 64)) * 3.0;
    table.append(&(&data.rows.slice(s![..100, ..]) + &offset)).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    data.check_recall("outlying rows in a delta", &table).await;
    table.rebuild().await;
    data.check_recall("outlying rows in a base run", &table).await;
}
