//! The cost and the recall of searches on a table that has seen much traffic like them.

use std::ops::Range;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use vlake_api::{
    BatchSearchRequest, CalibrateRequest, PurgeRequest, SearchPath, SearchRequest, SearchResponse,
    TakenPath,
};
use vlake_catalog::LearnedClasses;
use vlake_core::{ErrorKind, Metric, RowId};
use vlake_storage::Store;
use vlake_workload::ndarray::{Axis, concatenate, s};
use vlake_workload::{Generator, GroundTruth, Stream, Vectors};

use crate::generate_noise;
use crate::table::{Measurement, TestTable};

const DIMENSION: usize = 64;
const STREAMS: [Stream; 2] = [Stream::Query, Stream::CrossModalQuery];
/// The distinct queries of each stream that a table sees before it is measured.
const LOAD_QUERY_COUNT: usize = 4000;
/// At this rate, conservative searches of any table here take most of a node.
const LOAD_INTERVAL: Duration = Duration::from_millis(1);
const MEASURED_QUERY_COUNT: usize = 400;

/// Alternates between the streams.
fn generate_load(generator: &Generator) -> Vectors {
    let [stored_like, cross_modal] =
        STREAMS.map(|it| generator.generate_rows(it, 0..LOAD_QUERY_COUNT));
    let pairs = concatenate![Axis(1), stored_like, cross_modal];
    pairs.to_shape((2 * LOAD_QUERY_COUNT, generator.get_dimension())).unwrap().into_owned()
}

/// Measures queries of each stream that the table has not seen.
async fn measure_streams(table: &TestTable, generator: &Generator) -> Vec<Measurement> {
    let mut measurements = Vec::new();
    for stream in STREAMS {
        let queries = generator
            .generate_rows(stream, LOAD_QUERY_COUNT..LOAD_QUERY_COUNT + MEASURED_QUERY_COUNT);
        let measurement = table.measure_recall(&format!("{stream:?}"), &queries, 10).await;
        assert!(measurement.keeps_promise(), "{measurement}");
        measurements.push(measurement);
    }
    measurements
}

/// The factor on the scanned rows of each stream when a table of `row_count` rows grows tenfold.
async fn measure_scan_growth(seed: u64, row_count: usize) -> [f64; 2] {
    let (generator, mut tables) = (Generator::new(seed, DIMENSION), Vec::new());
    for row_count in [row_count, 10 * row_count] {
        let rows = generator.generate_rows(Stream::Base, 0..row_count);
        let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
        table.send_load(&generate_load(&generator), LOAD_INTERVAL).await;
        tables.push(measure_streams(&table, &generator).await);
    }
    [0, 1].map(|stream| {
        tables[1][stream].mean_scanned_row_count as f64
            / tables[0][stream].mean_scanned_row_count as f64
    })
}

#[tokio::test(start_paused = true)]
async fn scanned_rows_of_measured_traffic_grow_far_slower_than_the_table() {
    let growth = measure_scan_growth(41, 60_000).await;
    assert!(growth[0] <= 1.6 && growth[1] <= 3.2, "the scanned rows grew by {growth:.2?}");
}

const ROW_COUNT: usize = 100_000;

pub fn create_request(queries: &Vectors, k: usize, filter: Option<&str>) -> CalibrateRequest {
    let vectors = queries.rows().into_iter().map(|query| query.to_vec().into()).collect();
    CalibrateRequest { vectors, k, filter: filter.map(str::to_owned) }
}

async fn create_table(metric: Metric, generator: &Generator) -> TestTable {
    TestTable::build_with_default_monitor(
        metric,
        generator.generate_rows(Stream::Base, 0..ROW_COUNT),
    )
    .await
}

async fn calibrate_streams(table: &TestTable, generator: &Generator) {
    table
        .node
        .calibrate_table("t", create_request(&generate_load(generator), 10, None))
        .await
        .unwrap();
}

/// Also checks the recall of each stream.
async fn check_streams_are_calibrated(
    table: &TestTable,
    generator: &Generator,
) -> Vec<Measurement> {
    let measurements = measure_streams(table, generator).await;
    for measurement in &measurements {
        assert!(measurement.calibrated_share > 0.95, "{measurement}");
    }
    measurements
}

pub async fn get_classes(table: &TestTable) -> Option<LearnedClasses> {
    let head =
        table.node.get_catalog().open_table("t").await.unwrap().get_fresh_head().await.unwrap();
    head.get_generation().unwrap().calibration.classes.clone()
}

/// Sends `template` with each of `queries`.
pub async fn search_all(
    table: &TestTable,
    queries: &Vectors,
    template: &SearchRequest,
) -> Vec<SearchResponse> {
    let mut responses = Vec::new();
    for query in queries.rows() {
        let request = SearchRequest { vector: query.to_vec().into(), ..template.clone() };
        responses.push(table.node.search("t", request).await.unwrap());
    }
    responses
}

pub fn compute_recall(truth: &GroundTruth, responses: &[SearchResponse]) -> f64 {
    let list_ids = |response: &SearchResponse| {
        Vec::from_iter(response.results.iter().map(|result| match result.id {
            RowId::Int64(id) => id,
            RowId::String(_) => unreachable!("the table has int64 ids"),
        }))
    };
    truth.compute_mean_recall(responses.iter().map(list_ids))
}

pub fn compute_calibrated_share(responses: &[SearchResponse]) -> f64 {
    responses.iter().filter(|it| it.stats.search_path == TakenPath::Calibrated).count() as f64
        / responses.len() as f64
}

fn generate_unseen_queries(generator: &Generator, stream: Stream) -> Vectors {
    generator.generate_rows(stream, LOAD_QUERY_COUNT..LOAD_QUERY_COUNT + MEASURED_QUERY_COUNT)
}

pub fn normalize_rows(mut rows: Vectors) -> Vectors {
    rows.rows_mut().into_iter().for_each(|mut row| row /= row.dot(&row).sqrt());
    rows
}

#[tokio::test(start_paused = true)]
async fn lightly_used_table_stays_on_the_conservative_path() {
    let generator = Generator::new(42, DIMENSION);
    let table = create_table(Metric::Cosine, &generator).await;
    table.send_load(&generate_load(&generator), 20 * LOAD_INTERVAL).await;
    assert_eq!(get_classes(&table).await, None);
}

#[tokio::test(start_paused = true)]
async fn calibrate_teaches_each_kind_of_traffic_under_each_metric() {
    for (seed, metric) in (43..).zip(crate::METRICS) {
        let generator = Generator::new(seed, DIMENSION);
        let table = create_table(metric, &generator).await;
        calibrate_streams(&table, &generator).await;
        check_streams_are_calibrated(&table, &generator).await;
        assert_eq!(get_classes(&table).await.unwrap().summaries.len(), STREAMS.len());
    }
}

#[tokio::test(start_paused = true)]
async fn request_selects_the_path_and_the_recall() {
    let generator = Generator::new(46, DIMENSION);
    let (table, default) =
        (create_table(Metric::Cosine, &generator).await, SearchRequest::new(Vec::new(), 10));
    let queries = generate_unseen_queries(&generator, Stream::CrossModalQuery);
    let (truth, before) =
        (table.compute_truth(&queries, 10), search_all(&table, &queries, &default).await);
    calibrate_streams(&table, &generator).await;

    // That snapshot has no classes.
    let pinned = SearchRequest { snapshot: Some(before[0].snapshot), ..default.clone() };
    for template in
        [pinned, SearchRequest { search_path: SearchPath::Conservative, ..default.clone() }]
    {
        for (actual, expected) in search_all(&table, &queries, &template).await.iter().zip(&before)
        {
            assert_eq!(
                (&actual.results, actual.stats.search_path),
                (&expected.results, TakenPath::Conservative)
            );
        }
    }
    let mut scanned_row_counts = Vec::new();
    for recall_target in [0.8, 0.95, 0.99] {
        let responses = search_all(
            &table,
            &queries,
            &SearchRequest { recall_target: Some(recall_target), ..default.clone() },
        )
        .await;
        let recall = compute_recall(&truth, &responses);
        assert!(recall >= recall_target, "recall {recall} is below {recall_target}");
        scanned_row_counts.push(responses.iter().map(|it| it.stats.scanned_row_count).sum::<u64>());
    }
    assert!(scanned_row_counts.is_sorted_by(|less, more| less < more), "{scanned_row_counts:?}");
    for recall_target in [0.79, 1.0, f64::NAN] {
        let request = SearchRequest {
            recall_target: Some(recall_target),
            ..SearchRequest::new(queries.row(0).to_vec(), 10)
        };
        assert_eq!(
            table.node.search("t", request).await.unwrap_err().kind(),
            ErrorKind::InvalidArgument
        );
    }
}

#[tokio::test(start_paused = true)]
async fn larger_k_and_filters_are_calibrated_only_by_searches_of_their_kind() {
    let generator = Generator::new(47, DIMENSION);
    let (table, rows) = (
        create_table(Metric::Cosine, &generator).await,
        generator.generate_rows(Stream::Base, 0..ROW_COUNT),
    );
    let samples = generator.generate_rows(Stream::CrossModalQuery, 0..2000);
    let queries = generate_unseen_queries(&generator, Stream::CrossModalQuery);
    for (k, id_end) in [(10, None), (100, None), (1000, None), (10, Some(13_000))] {
        let filter = id_end.map(|end| format!("id < {end}"));
        let template =
            SearchRequest { filter: filter.clone(), ..SearchRequest::new(Vec::new(), k) };
        assert_eq!(compute_calibrated_share(&search_all(&table, &queries, &template).await), 0.0);
        table
            .node
            .calibrate_table("t", create_request(&samples, k, filter.as_deref()))
            .await
            .unwrap();
        let responses = search_all(&table, &queries, &template).await;
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, k, |_, id| {
            id_end.is_none_or(|end| id < end)
        });
        let (recall, share) =
            (compute_recall(&truth, &responses), compute_calibrated_share(&responses));
        assert!(
            recall >= 0.95 && share > 0.95,
            "k {k}, {filter:?}: recall {recall}, share {share}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn filters_of_any_selectivity_batches_and_searches_by_id_are_learned() {
    let generator = Generator::new(56, DIMENSION);
    let rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    let table = create_table(Metric::Cosine, &generator).await;
    let queries = generate_unseen_queries(&generator, Stream::Query);
    // The last filter has features that no search with the first has, and about 10,000 bytes.
    for (index, (id_end, padding)) in [(90_000, 0), (1500, 10_000)].into_iter().enumerate() {
        let filter = format!("id < {id_end}{}", " ".repeat(padding));
        let samples = generator.generate_rows(Stream::Query, 1500 * index..1500 * (index + 1));
        table.node.calibrate_table("t", create_request(&samples, 10, Some(&filter))).await.unwrap();
        let template = SearchRequest { filter: Some(filter), ..SearchRequest::new(Vec::new(), 10) };
        let responses = search_all(&table, &queries, &template).await;
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |_, id| id < id_end);
        let (recall, share) =
            (compute_recall(&truth, &responses), compute_calibrated_share(&responses));
        assert!(recall >= 0.95 && share > 0.85, "id < {id_end}: recall {recall}, share {share}");
    }

    calibrate_streams(&table, &generator).await;
    let vectors = queries.outer_iter().map(|query| query.to_vec());
    let batch = table.node.search_batch("t", BatchSearchRequest::new(vectors, 10)).await.unwrap();
    let singles = search_all(&table, &queries, &SearchRequest::new(Vec::new(), 10)).await;
    assert!(compute_calibrated_share(&singles) > 0.95);
    assert!(batch.results.iter().eq(singles.iter().map(|it| &it.results)));
    let mut responses = Vec::new();
    for id in 0..MEASURED_QUERY_COUNT as i64 {
        let request =
            SearchRequest { id: Some(RowId::Int64(id)), ..SearchRequest::new(Vec::new(), 10) };
        responses.push(table.node.search("t", request).await.unwrap());
    }
    let queries = rows.slice(s![..MEASURED_QUERY_COUNT, ..]).to_owned();
    let truth =
        GroundTruth::compute(&rows, &queries, Metric::Cosine, 10, |index, id| id != index as i64);
    let (recall, share) =
        (compute_recall(&truth, &responses), compute_calibrated_share(&responses));
    assert!(recall >= 0.95 && share > 0.95, "by id: recall {recall}, share {share}");

    let own_vectors = rows.slice(s![..;25, ..]).to_owned();
    let responses = search_all(&table, &own_vectors, &SearchRequest::new(Vec::new(), 1)).await;
    let missed_count = responses.iter().filter(|it| it.results[0].distance > 1e-3).count();
    assert!(missed_count <= 4, "{missed_count} of 4,000 rows are not found by their own vectors");
    println!("own vectors: {missed_count} missed, share {}", compute_calibrated_share(&responses));
}

#[tokio::test(start_paused = true)]
async fn repetitions_of_few_queries_teach_nothing() {
    let generator = Generator::new(48, DIMENSION);
    let table = create_table(Metric::Cosine, &generator).await;
    let copies =
        crate::generate_bursts(1, &generator.generate_rows(Stream::Query, 0..100), 40, 0.02);
    let response =
        table.node.calibrate_table("t", create_request(&copies, 10, None)).await.unwrap();
    assert_eq!((response.classes.len(), response.pending_query_count), (0, 100));
}

#[tokio::test(start_paused = true)]
async fn popular_outlier_is_measured_by_itself_and_admits_no_other() {
    let generator = Generator::new(49, DIMENSION);
    let table = create_table(Metric::Cosine, &generator).await;
    calibrate_streams(&table, &generator).await;
    let outliers = normalize_rows(generate_noise(1, (40, DIMENSION)));
    let responses = search_all(&table, &outliers, &SearchRequest::new(Vec::new(), 10)).await;
    let rejected =
        Vec::from_iter((0..40).filter(|&index| responses[index].stats.query_class.is_none()));
    let (popular, others) =
        (outliers.select(Axis(0), &rejected[..1]), outliers.select(Axis(0), &rejected[1..]));
    let copies = crate::generate_bursts(2, &popular, 4000, 0.01);
    table.send_load(&copies, LOAD_INTERVAL).await;
    let measurement =
        table.measure_recall("copies", &copies.slice(s![..100, ..]).to_owned(), 10).await;
    assert!(measurement.keeps_promise() && measurement.calibrated_share == 1.0, "{measurement}");
    assert_eq!(table.measure_recall("others", &others, 10).await.calibrated_share, 0.0);
}

#[tokio::test(start_paused = true)]
async fn rare_concepts_keep_their_recall_beside_calibrated_traffic() {
    const CONCEPT_COUNT: usize = 24;
    let (generator, rng) = (Generator::new(50, 192), &mut Xoshiro256PlusPlus::seed_from_u64(1));
    let concepts = normalize_rows(generate_noise(2, (CONCEPT_COUNT, 192)));
    let mut rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    for index in 0..20 * CONCEPT_COUNT {
        rows.row_mut(rng.random_range(0..ROW_COUNT))
            .scaled_add(0.5, &concepts.row(index % CONCEPT_COUNT));
    }
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    calibrate_streams(&table, &generator).await;
    check_streams_are_calibrated(&table, &generator).await;
    for (stream, weight) in STREAMS.into_iter().flat_map(|it| [(it, 0.35), (it, 0.75), (it, 1.5)]) {
        let offsets = concepts.select(
            Axis(0),
            &Vec::from_iter((0..MEASURED_QUERY_COUNT).map(|index| index % CONCEPT_COUNT)),
        );
        let queries = generate_unseen_queries(&generator, stream) + offsets * weight;
        table
            .check_recall(&format!("{stream:?} with a concept of weight {weight}"), &queries, 10)
            .await;
    }
}

/// Returns a table, and queries that each have results in unrelated clusters.
async fn create_table_with_aligned_rows(generator: &Generator) -> (TestTable, Vectors) {
    const ALIGNED_ROW_COUNT: usize = 10;
    const QUERY_COUNT: usize = 1000;
    let queries = generator.generate_rows(Stream::CrossModalQuery, 10_000..10_000 + QUERY_COUNT);
    let offsets = normalize_rows(&queries - &queries.mean_axis(Axis(0)).unwrap());
    let mut rows = generator.generate_rows(Stream::Base, 0..ROW_COUNT);
    for index in 0..QUERY_COUNT * ALIGNED_ROW_COUNT {
        let row = index * (ROW_COUNT / QUERY_COUNT / ALIGNED_ROW_COUNT);
        rows.row_mut(row).scaled_add(0.8, &offsets.row(index % QUERY_COUNT));
    }
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    (table, queries)
}

/// Returns a table after ordinary traffic, and up to `max_query_count` queries of its first stratum that each have a low
/// recall there.
async fn prepare_first_stratum_burst(max_query_count: usize) -> (TestTable, Vectors) {
    let generator = Generator::new(51, DIMENSION);
    let (table, queries) = create_table_with_aligned_rows(&generator).await;
    // These suffice only for the first stratum.
    let samples = generator.generate_rows(Stream::CrossModalQuery, 0..4000);
    let create_part = |rows| create_request(&samples.slice(rows).to_owned(), 10, None);
    table.node.calibrate_table("t", create_part(s![..560, ..])).await.unwrap();
    assert_eq!(get_classes(&table).await.unwrap().summaries[0].stratum_count, 1);
    let responses = search_all(&table, &queries, &SearchRequest::new(Vec::new(), 10)).await;
    let truth = table.compute_truth(&queries, 10);
    let mut hard_indexes = Vec::from_iter((0..queries.nrows()).filter(|&index| {
        let SearchResponse { results, stats, .. } = &responses[index];
        let is_found = |id: &i64| results.iter().any(|result| result.id == RowId::Int64(*id));
        stats.query_class.is_some() && truth.get_ids(index).take(10).filter(is_found).count() <= 7
    }));
    assert!(hard_indexes.len() >= 32, "only {} queries have a low recall", hard_indexes.len());
    table.node.calibrate_table("t", create_part(s![560.., ..])).await.unwrap();
    let ordinary = generator.generate_rows(Stream::CrossModalQuery, 20_000..21_000);
    hard_indexes.truncate(max_query_count);
    table.send_load(&ordinary, LOAD_INTERVAL).await;
    (table, queries.select(Axis(0), &hard_indexes))
}

/// Sends 500 searches for `queries`.
async fn send_burst(table: &TestTable, queries: &Vectors) {
    let burst = queries.select(Axis(0), &Vec::from_iter((0..queries.nrows()).cycle().take(500)));
    table.send_load(&crate::generate_bursts(1, &burst, 1, 0.001), LOAD_INTERVAL).await;
}

#[tokio::test(start_paused = true)]
async fn burst_in_the_first_stratum_is_back_at_the_promise_within_500_searches() {
    let (table, queries) = prepare_first_stratum_burst(usize::MAX).await;
    send_burst(&table, &queries).await;
    table.check_recall("after the burst", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn burst_of_one_query_leaves_its_stratum_enabled() {
    let (table, query) = prepare_first_stratum_burst(1).await;
    // The first stratum has four fifths of these, so without it at most a fifth is calibrated.
    let ordinary =
        Generator::new(51, DIMENSION).generate_rows(Stream::CrossModalQuery, 30_000..30_200);
    let before = table.measure_recall("ordinary queries before the burst", &ordinary, 10).await;
    send_burst(&table, &query).await;
    let after = table.measure_recall("ordinary queries after the burst", &ordinary, 10).await;
    assert!(after.calibrated_share >= 0.9, "{after}");
    assert_eq!(after.calibrated_share, before.calibrated_share, "{before}; {after}");
    // Its recall was at most 0.7, and it has had all of the traffic.
    table.check_recall("after the burst", &query, 10).await;
}

#[tokio::test(start_paused = true)]
async fn audits_notice_queries_whose_neighbors_the_calibrated_path_misses() {
    let generator = Generator::new(51, DIMENSION);
    let (table, queries) = create_table_with_aligned_rows(&generator).await;
    calibrate_streams(&table, &generator).await;
    table.send_load(&queries, 1000 * LOAD_INTERVAL).await;
    table.check_recall("after the audits", &queries, 10).await;
}

/// See journal/bugs/recall/rare-queries-resemble-measured-traffic.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "before any audit")]
async fn rare_queries_that_resemble_measured_traffic_keep_their_recall() {
    let generator = Generator::new(51, DIMENSION);
    let (table, queries) = create_table_with_aligned_rows(&generator).await;
    calibrate_streams(&table, &generator).await;
    table.check_recall("before any audit", &queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn calibrate_measures_later_samples_that_a_stratum_admits() {
    check_sorted_samples(6000).await;
}

#[tokio::test(start_paused = true)]
async fn calibrate_measures_the_samples_of_later_small_calls() {
    check_sorted_samples(60).await;
}

/// An open bug: see journal/bugs/recall/calibrate-forgets-samples-after-growth.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "earlier samples, Cosine: recall")]
async fn calibrate_keeps_the_harder_samples_from_before_an_append() {
    let mut draw_vectors = create_topic_source();
    let rows = draw_vectors(7 * ROW_COUNT, 0..TOPIC_COUNT);
    let mut table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    for (index, topics) in [30..TOPIC_COUNT, 0..30, 30..TOPIC_COUNT].into_iter().enumerate() {
        if index == 2 {
            table.append(&draw_vectors(ROW_COUNT / 4, 0..TOPIC_COUNT)).await;
            table.wait_until(|status| status.uncovered_row_count == 0).await;
        }
        let request = create_request(&draw_vectors(2000, topics), 10, None);
        table.node.calibrate_table("t", request).await.unwrap();
    }
    table.check_recall("earlier samples", &draw_vectors(250, 0..30), 10).await;
}

const TOPIC_COUNT: usize = 3000;

/// Draws vectors from a range of topics, whose sizes fall with their index.
fn create_topic_source() -> impl FnMut(usize, Range<usize>) -> Vectors {
    let (centers, mut rng) =
        (generate_noise(61, (TOPIC_COUNT, DIMENSION)), Xoshiro256PlusPlus::seed_from_u64(62));
    move |count, topics| {
        let weights =
            WeightedIndex::new(topics.clone().map(|it| (it as f64 + 1.0).powf(-1.15))).unwrap();
        let indexes = Vec::from_iter((0..count).map(|_| topics.start + rng.sample(&weights)));
        centers.select(Axis(0), &indexes) + 0.2 * generate_noise(rng.random(), (count, DIMENSION))
    }
}

/// The samples are 3,000 queries of small topics and then 3,000 of large ones, in calls of `call_size`.
async fn check_sorted_samples(call_size: usize) {
    let mut draw_vectors = create_topic_source();
    let rows = draw_vectors(7 * ROW_COUNT, 0..TOPIC_COUNT);
    let [samples, queries] = [3000, 250].map(|count| {
        concatenate![Axis(0), draw_vectors(count, 30..TOPIC_COUNT), draw_vectors(count, 0..30)]
    });
    let table = TestTable::build_with_default_monitor(Metric::Cosine, rows).await;
    for samples in samples.axis_chunks_iter(Axis(0), call_size) {
        table
            .node
            .calibrate_table("t", create_request(&samples.to_owned(), 10, None))
            .await
            .unwrap();
    }
    table.check_recall("after sorted samples", &queries, 10).await;
    let large_topic_queries = queries.slice(s![250.., ..]).to_owned();
    table.check_recall("large topics after sorted samples", &large_topic_queries, 10).await;
}

#[tokio::test(start_paused = true)]
async fn calibrate_teaches_queries_of_few_effective_dimensions() {
    for (seed, rank) in [(70, 2), (74, 3), (78, 6)] {
        let basis = generate_noise(seed, (rank, DIMENSION));
        let draw_vectors = |seed, count| generate_noise(seed, (count, rank)).dot(&basis);
        let table =
            TestTable::build_with_default_monitor(Metric::L2, draw_vectors(seed + 1, 50_000)).await;
        let request = create_request(&draw_vectors(seed + 2, 1000), 10, None);
        table.node.calibrate_table("t", request).await.unwrap();
        let measurement =
            table.measure_recall(&format!("rank {rank}"), &draw_vectors(seed + 3, 400), 10).await;
        assert!(measurement.keeps_promise() && measurement.calibrated_share > 0.8, "{measurement}");
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_keeps_the_classes_and_purge_erases_them() {
    let generator = Generator::new(52, DIMENSION);
    let mut table = create_table(Metric::Cosine, &generator).await;
    calibrate_streams(&table, &generator).await;
    let learned = get_classes(&table).await.unwrap();
    table.append(&generator.generate_rows(Stream::Base, ROW_COUNT..2 * ROW_COUNT)).await;
    table.delete((0..ROW_COUNT as i64).step_by(9)).await;
    table.rebuild().await;
    assert_ne!(get_classes(&table).await.unwrap().classes, learned.classes);
    check_streams_are_calibrated(&table, &generator).await;

    table.node.purge_table("t", PurgeRequest::default()).await.unwrap();
    table.wait_until(|status| status.rebuild.is_none()).await;
    assert_eq!(get_classes(&table).await, None);
    let one_query = generator.generate_rows(Stream::Query, 0..1);
    let response =
        table.node.calibrate_table("t", create_request(&one_query, 10, None)).await.unwrap();
    assert_eq!(response.pending_query_count, 1);
}

#[tokio::test(start_paused = true)]
async fn lost_classes_make_searches_conservative_until_they_are_learned_again() {
    let generator = Generator::new(53, DIMENSION);
    let table = create_table(Metric::Cosine, &generator).await;
    calibrate_streams(&table, &generator).await;
    table.store.delete(&get_classes(&table).await.unwrap().classes.path).await.unwrap();
    table.node.get_query_engine().clear_caches(None).await;
    assert!(measure_streams(&table, &generator).await.iter().all(|it| it.calibrated_share == 0.0));
    calibrate_streams(&table, &generator).await;
    check_streams_are_calibrated(&table, &generator).await;
}

#[tokio::test(start_paused = true)]
async fn calibrate_refuses_invalid_requests() {
    let generator = Generator::new(54, DIMENSION);
    let table =
        TestTable::build(Metric::Cosine, generator.generate_rows(Stream::Base, 0..5000)).await;
    let (queries, long_filter) =
        (generator.generate_rows(Stream::Query, 0..3), format!("id < 5{}", " ".repeat(33_000)));
    for (request, expected) in [
        (create_request(&Vectors::zeros((0, DIMENSION)), 10, None), "number of vectors"),
        (create_request(&Vectors::ones((10_001, DIMENSION)), 10, None), "number of vectors"),
        (create_request(&Vectors::ones((2, 3)), 10, None), "vectors[0]"),
        (create_request(&queries, 0, None), "k is not"),
        (create_request(&queries, 10, Some("color = 1")), "color"),
        (create_request(&queries, 10, Some(&long_filter)), "length of filter"),
    ] {
        let error = table.node.calibrate_table("t", request).await.unwrap_err();
        assert!(
            error.kind() == ErrorKind::InvalidArgument && error.to_string().contains(expected),
            "{error}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn grown_table_has_more_effort_until_its_traffic_has_it_measured_again() {
    let generator = Generator::new(55, DIMENSION);
    let mut table = create_table(Metric::Cosine, &generator).await;
    calibrate_streams(&table, &generator).await;
    table.append(&generator.generate_rows(Stream::Base, ROW_COUNT..ROW_COUNT * 11 / 10)).await;
    let generation = table.wait_until(|status| status.uncovered_row_count == 0).await.generation;
    let before = check_streams_are_calibrated(&table, &generator).await;
    table.send_load(&generate_load(&generator), LOAD_INTERVAL).await;
    for (after, before) in check_streams_are_calibrated(&table, &generator).await.iter().zip(before)
    {
        assert!(after.mean_scanned_row_count < before.mean_scanned_row_count, "{after}; {before}");
    }
    assert_eq!(table.node.get_table_status("t").await.unwrap().generation, generation);
}
