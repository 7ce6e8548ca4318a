//! The calibrated path on a table whose rows or searches change after it has measured its traffic.

use std::time::Duration;

use vlake_api::{CalibrateRequest, SearchRequest, SearchResponse};
use vlake_core::{Metric, RowId};
use vlake_workload::ndarray::{ArrayView1, Axis, s};
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

use crate::generate_noise;
use crate::search_paths::{compute_calibrated_share, compute_recall};
use crate::table::TestTable;

const DIMENSION: usize = 64;
const ROW_COUNT: usize = 100_000;
const SAMPLE_QUERY_COUNT: usize = 2000;

pub async fn calibrate_table(table: &TestTable, queries: &Vectors, filter: Option<&str>) {
    let vectors = queries.outer_iter().map(|query| query.to_vec().into()).collect();
    let request = CalibrateRequest { vectors, k: 10, filter: filter.map(str::to_owned) };
    assert!(!table.node.calibrate_table("t", request).await.unwrap().classes.is_empty());
}

/// Returns after an index run covers `rows`.
pub async fn append_without_rebuild(table: &mut TestTable, rows: &Vectors) {
    let generation = table.node.get_table_status("t").await.unwrap().generation;
    table.append(rows).await;
    let status = table.wait_until(|status| status.uncovered_row_count == 0).await;
    assert!(status.generation == generation && status.rebuild.is_none(), "a rebuild has begun");
}

#[tokio::test(start_paused = true)]
async fn queries_on_a_new_topic_keep_their_recall_when_its_rows_arrive() {
    let generator = Generator::new(61, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let mean = rows.mean_axis(Axis(0)).unwrap();
    // The reflection has other topics, and about the same mean and covariance.
    let generate_reflected = |stream, range| 2.0 * &mean - generator.generate_rows(stream, range);
    let mut table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    calibrate_table(&table, &generator.generate_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT), None)
        .await;
    calibrate_table(&table, &generate_reflected(Stream::Query, 0..SAMPLE_QUERY_COUNT), None).await;
    let new_rows = generate_reflected(Stream::Base, 0..ROW_COUNT * 3 / 20);
    append_without_rebuild(&mut table, &new_rows).await;
    let queries = generate_reflected(Stream::Query, SAMPLE_QUERY_COUNT..SAMPLE_QUERY_COUNT + 1000);
    table.check_recall("new topic", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn audits_notice_new_rows_that_repeated_queries_miss() {
    const ALIGNED_ROW_COUNT: usize = 10;
    const REPEATED_QUERY_COUNT: usize = 100;
    const LOAD_INTERVAL: Duration = Duration::from_secs(2);
    let generator = Generator::new(51, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let mut table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    let samples = generator.generate_rows(Stream::CrossModalQuery, 0..SAMPLE_QUERY_COUNT);
    calibrate_table(&table, &samples, None).await;
    let queries = generator.generate_rows(Stream::CrossModalQuery, 10_000..11_000);
    let repeated = queries.slice(s![..REPEATED_QUERY_COUNT, ..]).to_owned();
    let send_repetitions = async |table: &TestTable| {
        for _ in 0..5 {
            table.send_load(&repeated, LOAD_INTERVAL).await;
        }
    };
    send_repetitions(&table).await;
    table.check_recall("before the append", &repeated, 10).await;

    // Each of `queries` gets results in unrelated clusters.
    let indexes = (0..queries.nrows()).flat_map(|index| [index; ALIGNED_ROW_COUNT]);
    let mut offsets = &queries - &samples.mean_axis(Axis(0)).unwrap();
    offsets.outer_iter_mut().for_each(|mut offset| offset *= 0.8 / offset.dot(&offset).sqrt());
    let offsets = offsets.select(Axis(0), &Vec::from_iter(indexes));
    let new_rows = generator.generate_rows(Stream::Base, ROW_COUNT..ROW_COUNT + offsets.nrows());
    append_without_rebuild(&mut table, &(new_rows + offsets)).await;
    send_repetitions(&table).await;
    table.check_recall("after the audits", &repeated, 10).await;
}

#[tokio::test(start_paused = true)]
async fn pages_that_exclude_earlier_results_keep_their_recall() {
    let generator = Generator::new(62, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows.clone()).await;
    let samples = generator.generate_rows(Stream::CrossModalQuery, 0..SAMPLE_QUERY_COUNT);
    calibrate_table(&table, &samples, Some("id < 90000")).await;
    calibrate_table(&table, &samples, None).await;
    let queries = generator.generate_rows(Stream::CrossModalQuery, 10_000..10_500);
    // No row has this id. It gives the first page a filter too.
    let mut seen_ids = vec![vec![-1]; queries.nrows()];
    for page_number in 1..=4 {
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |index, id| {
            !seen_ids[index].contains(&id)
        });
        let (mut pages, mut calibrated_count) = (Vec::new(), 0);
        for (query, ids) in queries.outer_iter().zip(&mut seen_ids) {
            let list = Vec::from_iter(ids.iter().map(i64::to_string)).join(", ");
            let filter = Some(format!("id NOT IN ({list})"));
            let request = SearchRequest { filter, ..SearchRequest::new(query.to_vec(), 10) };
            let SearchResponse { results, stats, .. } =
                table.node.search("t", request).await.unwrap();
            calibrated_count += usize::from(stats.query_class.is_some());
            let page = Vec::from_iter(results.iter().map(|result| match result.id {
                RowId::Int64(id) => id,
                RowId::String(_) => unreachable!("the table has int64 ids"),
            }));
            ids.extend(&page);
            pages.push(page);
        }
        let recall = truth.compute_mean_recall(pages);
        println!("page {page_number}: recall {recall:.3}, {calibrated_count} are calibrated");
        assert!(recall >= 0.95, "recall {recall:.3} of page {page_number} is below 0.95");
        assert!(
            calibrated_count > 450,
            "page {page_number} has {calibrated_count} calibrated searches"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn calibrated_searches_that_delete_their_results_keep_their_recall() {
    let generator = Generator::new(63, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let mut table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    let mut recalls = Vec::new();
    for stream in [Stream::Query, Stream::CrossModalQuery] {
        calibrate_table(&table, &generator.generate_rows(stream, 0..SAMPLE_QUERY_COUNT), None)
            .await;
        for index in SAMPLE_QUERY_COUNT..SAMPLE_QUERY_COUNT + 8 {
            let query = generator.generate_rows(stream, index..index + 1);
            recalls.push(table.measure_delete_loop("delete loop", &query, 12).await.recall);
        }
    }
    assert!(recalls.iter().sum::<f64>() >= 0.95 * recalls.len() as f64, "{recalls:.3?}");
}

#[tokio::test(start_paused = true)]
async fn queries_between_topics_keep_their_recall_among_deleted_rows() {
    const TOPIC_COUNT: usize = 20_000;
    // The sum of three uniform values is nearly standard normal.
    let generate_normal = |seed: u64, shape| {
        let [first, second, third] = [0, 1, 2].map(|index| generate_noise(3 * seed + index, shape));
        first + second + third
    };
    let centers = generate_normal(66, (TOPIC_COUNT, 48));
    let spreads = generate_normal(67, (TOPIC_COUNT, 1)).mapv(|it| 0.2 * (0.3 * it).exp());
    let generate_rows = |seed: u64, row_count: usize| {
        let topics = Vec::from_iter((0..row_count).map(|index| index % TOPIC_COUNT));
        let noise = generate_normal(seed, (row_count, 48)) * spreads.select(Axis(0), &topics);
        let norms = generate_normal(seed + 1, (row_count, 1)).mapv(|it| (0.1 * it).exp());
        (noise + centers.select(Axis(0), &topics)) * norms
    };
    let rows = generate_rows(68, 400_000);
    let mut table = TestTable::build_with_default_monitor(Metric::L2, rows.clone()).await;
    let usual_queries = generate_rows(70, 5000);
    let select_queries =
        |start, count| usual_queries.slice(s![start..start + count, ..]).to_owned();
    calibrate_table(&table, &select_queries(0, 1200), None).await;
    // The class admits these vectors, so only the features of their searches tell them from its samples.
    let queries =
        (select_queries(2000, 200) + select_queries(3000, 200) + select_queries(4000, 200)) / 3.0;
    let find_nearest_ids = |query: ArrayView1<'_, f32>| {
        let compute_distance = |row: ArrayView1<'_, f32>| {
            row.iter().zip(query).map(|(left, right)| (left - right).powi(2)).sum::<f32>()
        };
        let mut neighbors = Vec::from_iter(rows.outer_iter().map(compute_distance).zip(0..));
        neighbors.select_nth_unstable_by(10, |left, right| left.0.total_cmp(&right.0));
        Vec::from_iter(neighbors[..10].iter().map(|(_, id)| *id))
    };
    table.delete(Vec::<i64>::from_iter(queries.outer_iter().flat_map(find_nearest_ids))).await;
    let measurement = table.measure_recall("the nearest rows are deleted", &queries, 10).await;
    assert!(measurement.keeps_promise(), "{measurement}");
}

#[tokio::test(start_paused = true)]
async fn dot_table_with_many_long_rows_is_calibrated_and_finds_appended_ones() {
    let generator = Generator::new(64, DIMENSION);
    let norms = generate_noise(1, (ROW_COUNT, 1)).mapv(|exponent| (0.3 * exponent).exp());
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT) * norms;
    let mut table = TestTable::build_with_default_monitor(Metric::Dot, rows).await;
    let head = table.node.get_catalog().open_table("t").await.unwrap().get_cached_head().unwrap();
    assert!(head.get_generation().unwrap().outlying_clusters.is_long());
    calibrate_table(&table, &generator.generate_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT), None)
        .await;
    let queries = generator.generate_rows(Stream::Query, 10_000..10_400);
    let measurement = table.measure_recall("unequal norms", &queries, 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.95, "{measurement}");
    let long_rows = generator.generate_rows(Stream::Base, ROW_COUNT..ROW_COUNT + 60) * 2.5;
    append_without_rebuild(&mut table, &long_rows).await;
    table.check_recall("appended long rows", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn burst_in_an_outer_stratum_returns_it_to_the_conservative_path_within_500_searches() {
    const INTERVAL: Duration = Duration::from_micros(500);
    let generator = Generator::new(65, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    let stream = Stream::CrossModalQuery;
    calibrate_table(&table, &generator.generate_rows(stream, 0..SAMPLE_QUERY_COUNT), None).await;
    let count_strata = async || {
        let table = table.node.get_catalog().open_table("t").await.unwrap();
        let head = table.get_fresh_head().await.unwrap();
        head.get_generation().unwrap().calibration.classes.as_ref().unwrap().summaries[0]
            .stratum_count
    };
    let stratum_count = count_strata().await;
    // More noise moves most of these into the second stratum.
    let unusual =
        generator.generate_rows(stream, 5000..5400) + generate_noise(1, (400, DIMENSION)) * 0.15;
    table.send_load(&generator.generate_rows(stream, 3000..4000), INTERVAL).await;
    table
        .send_load(&unusual.select(Axis(0), &Vec::from_iter((0..1000).map(|it| it % 8))), INTERVAL)
        .await;
    assert_eq!(count_strata().await, stratum_count, "ordinary or repeated queries are a burst");
    table.send_load(&unusual, INTERVAL).await;
    assert!(count_strata().await < stratum_count);
}

#[tokio::test(start_paused = true)]
async fn moderate_burst_keeps_its_recall_and_gets_more_effort_within_500_searches() {
    const INTERVAL: Duration = Duration::from_micros(500);
    let generator = Generator::new(65, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    let stream = Stream::CrossModalQuery;
    calibrate_table(&table, &generator.generate_rows(stream, 0..SAMPLE_QUERY_COUNT), None).await;
    // This noise moves about 42% of the queries into the second stratum.
    let unusual =
        generator.generate_rows(stream, 5000..5400) + generate_noise(1, (400, DIMENSION)) * 0.1;
    table.send_load(&generator.generate_rows(stream, 3000..4000), INTERVAL).await;
    let before = table.measure_recall("the first searches", &unusual, 10).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let after = table.measure_recall("after the burst", &unusual, 10).await;
    assert!(before.keeps_promise() && after.keeps_promise(), "{before}; {after}");
    assert!(
        10 * after.mean_scanned_row_count > 11 * before.mean_scanned_row_count,
        "{before}; {after}"
    );
}

#[tokio::test(start_paused = true)]
async fn change_of_the_filters_is_measured_without_a_return_to_the_conservative_path() {
    const STEP_QUERY_COUNT: usize = 400;
    let generator = Generator::new(66, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows.clone()).await;
    let mut next_row = 0;
    let mut generate_queries = |count| {
        next_row += count;
        generator.generate_rows(Stream::Query, next_row - count..next_row)
    };
    for filter in ["id < 90000", "id < 13000"] {
        calibrate_table(&table, &generate_queries(SAMPLE_QUERY_COUNT), Some(filter)).await;
    }
    let mut scanned_row_counts = Vec::new();
    for _ in 0..6 {
        let (queries, mut responses) = (generate_queries(STEP_QUERY_COUNT), Vec::new());
        for query in queries.outer_iter() {
            let filter = Some("id < 13000".to_owned());
            let request = SearchRequest { filter, ..SearchRequest::new(query.to_vec(), 10) };
            responses.push(table.node.search("t", request).await.unwrap());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_, id| id < 13_000);
        let (recall, share) =
            (compute_recall(&truth, &responses), compute_calibrated_share(&responses));
        assert!(recall >= 0.95 && share > 0.95, "recall {recall}, share {share}");
        scanned_row_counts.push(responses.iter().map(|it| it.stats.scanned_row_count).sum::<u64>());
    }
    // The raised effort ends with the new measurement.
    assert!(10 * scanned_row_counts[5] < 8 * scanned_row_counts[0], "{scanned_row_counts:?}");
}

/// On 5 million rows, the effort of a sparse filter gave an anti-correlated one a recall of 0.8.
#[tokio::test(start_paused = true)]
async fn anti_correlated_filter_is_admitted_only_by_its_own_measurements() {
    let generator = Generator::new(67, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let direction = &rows.row(0) - &rows.row(1);
    let sort_by_direction = |vectors: &Vectors| {
        let (scores, mut indexes) = (vectors.dot(&direction), Vec::from_iter(0..vectors.nrows()));
        indexes.sort_by(|&left, &right| scores[left].total_cmp(&scores[right]));
        indexes
    };
    // The ids below 2,000 are random rows, and the others ascend along the direction.
    let sorted_indexes = sort_by_direction(&rows).into_iter().filter(|&index| index >= 2000);
    let rows = rows.select(Axis(0), &Vec::from_iter((0..2000).chain(sorted_indexes)));
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows.clone()).await;
    let samples = generator.generate_rows(Stream::Query, 0..SAMPLE_QUERY_COUNT);
    calibrate_table(&table, &samples, Some("id < 2000")).await;

    let queries = generator.generate_rows(Stream::Query, SAMPLE_QUERY_COUNT..22_000);
    let mut high_indexes = sort_by_direction(&queries).split_off(19_000);
    high_indexes.sort_unstable();
    let [queries, samples] =
        [&high_indexes[..200], &high_indexes[200..]].map(|it| queries.select(Axis(0), it));
    let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_, id| {
        (2000..17_000).contains(&id)
    });
    let filter = "id >= 2000 AND id < 17000".to_owned();
    for expected_shares in [0.0..0.2, 0.8..1.01] {
        let mut responses = Vec::new();
        for query in queries.outer_iter() {
            let filter = Some(filter.clone());
            let request = SearchRequest { filter, ..SearchRequest::new(query.to_vec(), 10) };
            responses.push(table.node.search("t", request).await.unwrap());
        }
        let (recall, share) =
            (compute_recall(&truth, &responses), compute_calibrated_share(&responses));
        assert!(
            recall >= 0.95 && expected_shares.contains(&share),
            "recall {recall}, share {share}, expected {expected_shares:?}"
        );
        calibrate_table(&table, &samples, Some(&filter)).await;
    }
}
