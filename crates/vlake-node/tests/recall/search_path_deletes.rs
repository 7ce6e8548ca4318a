//! The cost of calibrated searches whose results are deleted again and again.

use vlake_api::{SearchPath, SearchRequest, SearchResponse};
use vlake_core::{Metric, RowId};
use vlake_workload::ndarray::{Array1, Axis, s};
use vlake_workload::{Generator, Stream, Vectors};

use crate::search_path_changes::{append_without_rebuild, calibrate_table};
use crate::table::TestTable;
use crate::{generate_bursts, generate_noise};

const DIMENSION: usize = 64;
const ROW_COUNT: usize = 200_000;
const SAMPLE_QUERY_COUNT: usize = 2000;
const QUERY_COUNT: usize = 50;
const STEP_COUNT: usize = 16;

/// Returns a calibrated table, and queries like its samples.
async fn build_table(seed: u64) -> (TestTable, Vectors) {
    let generator = Generator::new(seed, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_delayed_deltas(Metric::Cosine, rows).await;
    let queries = generator.generate_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT + QUERY_COUNT);
    calibrate_table(&table, &queries.slice(s![QUERY_COUNT.., ..]).to_owned(), None).await;
    (table, queries.slice(s![..QUERY_COUNT, ..]).to_owned())
}

async fn search_all(table: &TestTable, queries: &Vectors, exact: bool) -> Vec<SearchResponse> {
    let mut responses = Vec::new();
    for query in queries.outer_iter() {
        let request = SearchRequest { exact, ..SearchRequest::new(query.to_vec(), 10) };
        responses.push(table.node.search("t", request).await.unwrap());
    }
    responses
}

fn list_result_ids(responses: &[SearchResponse]) -> impl Iterator<Item = i64> {
    responses.iter().flat_map(|it| &it.results).map(|result| match result.id {
        RowId::Int64(id) => id,
        RowId::String(_) => unreachable!("the table has int64 ids"),
    })
}

/// Deletes the results of `queries` [`STEP_COUNT`] times. Returns the mean number of store reads of those searches.
async fn delete_results(table: &mut TestTable, queries: &Vectors) -> f64 {
    let mut read_count = 0;
    for _ in 0..STEP_COUNT {
        let responses = search_all(table, queries, false).await;
        read_count += responses.iter().map(|it| it.stats.storage_read_count).sum::<u64>();
        table.delete(list_result_ids(&responses)).await;
    }
    read_count as f64 / (STEP_COUNT * QUERY_COUNT) as f64
}

#[tokio::test(start_paused = true)]
async fn searches_that_delete_their_results_scan_and_read_little_more_than_they_need() {
    let (mut table, queries) = build_table(141).await;
    let first = table.measure_recall("first results", &queries, 10).await;
    let read_count = delete_results(&mut table, &queries).await;
    let last = table.measure_recall("last results", &queries, 10).await;
    println!("{read_count:.2} store reads a search");
    assert!(last.keeps_promise() && last.calibrated_share > 0.95, "{last}");
    assert!(last.mean_scanned_row_count < 17 * first.mean_scanned_row_count, "{first}; {last}");
    assert!(read_count < 2.5, "a search has made {read_count:.2} store reads");
}

#[tokio::test(start_paused = true)]
async fn results_that_uncovered_rows_push_to_the_end_are_rescored() {
    let (mut table, queries) = build_table(142).await;
    delete_results(&mut table, &queries).await;
    // The first append is covered at once, and delays the next delta.
    table.append(&-queries.slice(s![..1, ..]).to_owned()).await;
    table.wait_until(|status| status.uncovered_row_count == 0).await;
    let copy_indexes = Vec::from_iter((0..5 * QUERY_COUNT).map(|index| index % QUERY_COUNT));
    table.append(&queries.select(Axis(0), &copy_indexes)).await;
    let responses = search_all(&table, &queries, false).await;
    assert!(responses.iter().all(|response| response.stats.uncovered_file_count > 0));
    let has_exact_distances = |(response, expected): &(&SearchResponse, SearchResponse)| {
        let mut pairs = response.results.iter().zip(&expected.results);
        pairs.all(|(result, expected)| result.distance == expected.distance)
    };
    let pairs = responses.iter().zip(search_all(&table, &queries, true).await);
    let exact_count = pairs.filter(has_exact_distances).count();
    assert!(exact_count > QUERY_COUNT / 2, "{exact_count} searches have exact distances");
}

/// See journal/bugs/searches/deleted-results-overload-a-large-table.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "deleted results have raised the scanned rows")]
async fn searches_that_delete_their_results_scan_at_most_three_times_the_rows() {
    let (mut table, queries) = build_table(143).await;
    let first = table.measure_recall("first results", &queries, 10).await;
    delete_results(&mut table, &queries).await;
    let last = table.measure_recall("last results", &queries, 10).await;
    assert!(last.keeps_promise(), "{last}");
    assert!(
        last.mean_scanned_row_count <= 3 * first.mean_scanned_row_count,
        "deleted results have raised the scanned rows: {first}; {last}"
    );
}

/// Few large topics, and variances that fall with the dimension's index. The seed round alone meets the target there.
fn generate_easy_rows(seed: u64, row_count: usize) -> Vectors {
    const TOPIC_COUNT: usize = 30;
    let topics = Vec::from_iter((0..row_count).map(|index| index % TOPIC_COUNT));
    let centers = generate_noise(1, (TOPIC_COUNT, DIMENSION)).select(Axis(0), &topics);
    let deviations = Array1::from_iter((1..=DIMENSION).map(|rank| (rank as f32).powf(-0.5)));
    (centers + 0.7 * generate_noise(seed, (row_count, DIMENSION))) * deviations
}

#[tokio::test(start_paused = true)]
async fn searches_that_need_only_the_seed_round_scan_more_among_deleted_results() {
    let rows = generate_easy_rows(2, ROW_COUNT);
    let mut table = TestTable::build_with_delayed_deltas(Metric::Cosine, rows).await;
    calibrate_table(&table, &generate_easy_rows(3, SAMPLE_QUERY_COUNT), None).await;
    let queries = generate_easy_rows(4, 200);
    let mut row_counts = Vec::new();
    for step in 0..8 {
        let measurement = table.measure_recall(&format!("step {step}"), &queries, 10).await;
        assert!(
            measurement.keeps_promise() && measurement.calibrated_share > 0.95,
            "{measurement}"
        );
        let responses = search_all(&table, &queries, false).await;
        table.delete(list_result_ids(&responses)).await;
        row_counts.push(measurement.mean_scanned_row_count);
    }
    // Seven deleted rows for each result multiply the effort by the root of 8.
    assert!(2 * row_counts[7] > 5 * row_counts[0], "the scanned rows were {row_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn measurement_without_evidence_keeps_the_work_of_a_changed_index() {
    let samples = generate_easy_rows(3, 600);
    let mut table = TestTable::build_once(Metric::Cosine, generate_easy_rows(2, ROW_COUNT)).await;
    calibrate_table(&table, &samples, None).await;
    // All neighbors of the samples are new, so they say nothing about other queries.
    append_without_rebuild(&mut table, &generate_bursts(5, &samples, 40, 0.01)).await;
    let queries = generate_easy_rows(4, 200);
    let before = table.measure_path("unmeasured change", &queries, 10, SearchPath::Auto).await;
    calibrate_table(&table, &generate_easy_rows(6, 1), None).await;
    let after = table.measure_path("measured change", &queries, 10, SearchPath::Auto).await;
    assert!(after.keeps_promise() && after.calibrated_share > 0.7, "{after}");
    assert!(
        100 * after.mean_scanned_row_count >= 95 * before.mean_scanned_row_count,
        "{before}; {after}"
    );
}
