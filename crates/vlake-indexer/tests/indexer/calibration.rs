//! The ground truth that a rebuild gathers, and what it does with the calibration.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use tokio::time::sleep;
use vlake_catalog::{BaseRun, DeltaRun, Generation, MeasuredRecall, Snapshot, TableSettings};
use vlake_core::Metric;
use vlake_index::MAX_PRECISION;
use vlake_indexer::{IndexObserver, IndexerOptions};
use vlake_table::GroundTruth;
use vlake_workload::{Stream, compute_distance};

use crate::harness::{DIMENSION, Harness, IndexNode, create_manual_options, create_options};

const LIVE_QUERY: [f32; DIMENSION] = [0.25; DIMENSION];

/// Never answers the hints for runs.
#[derive(Default)]
struct Observer {
    /// `None` makes a calibration fail.
    calibration_time: Option<Duration>,
    /// A generation of a lower precision misses the target.
    required_precision: AtomicU8,
    search_seconds: AtomicU8,
}

#[async_trait]
impl IndexObserver for Observer {
    async fn observe_delta(&self, _: &Snapshot, _: &Generation, _: &DeltaRun) {
        std::future::pending().await
    }

    async fn observe_base(&self, _: &Snapshot, _: usize, _: &BaseRun) {
        std::future::pending().await
    }

    async fn list_live_queries(&self, _: &Snapshot, _: usize) -> Vec<Arc<[f32]>> {
        vec![LIVE_QUERY.into(); 3]
    }

    async fn measure_search_time(&self, _: &Snapshot) -> Duration {
        Duration::from_secs(self.search_seconds.load(Ordering::Relaxed).into())
    }

    async fn observe_generation(
        &self,
        _: &Snapshot,
        generation: &Generation,
    ) -> Option<MeasuredRecall> {
        sleep(self.calibration_time?).await;
        let meets_target =
            generation.calibration.precision >= self.required_precision.load(Ordering::Relaxed);
        Some(MeasuredRecall { search_effort: 2.5, meets_target, ..MeasuredRecall::default() })
    }
}

async fn start_node(
    harness: &Harness,
    calibration_time: Option<Duration>,
) -> (IndexNode, Arc<Observer>) {
    let observer = Arc::new(Observer { calibration_time, ..Observer::default() });
    (harness.start_observed_node(create_manual_options(), Some(observer.clone())).await, observer)
}

#[tokio::test(start_paused = true)]
async fn nodes_that_share_a_build_find_the_exact_live_neighbors() {
    for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
        let settings = TableSettings { metric, ..TableSettings::new(DIMENSION) };
        let mut harness = Harness::with_settings(8, settings.clone()).await;
        harness.append_files(3, 400).await;
        harness.delete(300..700).await;
        let _nodes = futures::join!(start_node(&harness, None), start_node(&harness, None));
        harness.wait_for_generation(1).await;

        let object = harness.get_generation().calibration.ground_truth.clone().unwrap();
        let bytes = harness.store.get(&object.path).await.unwrap();
        let queries = GroundTruth::decode(&bytes, &settings).unwrap().queries;
        let live_queries = queries.iter().filter(|query| !query.is_stored_row);
        assert_eq!(Vec::from_iter(live_queries.map(|query| &*query.vector)), [LIVE_QUERY]);
        assert!(queries.len() > 100, "{}", queries.len());
        let rows = harness.generator.generate_rows(Stream::Base, 0..1200);
        for query in &queries {
            let measure = |row| compute_distance(metric, (&*query.vector).into(), rows.row(row));
            let mut distances = Vec::from_iter((0..300).chain(700..1200).map(measure));
            distances.sort_by(f64::total_cmp);
            let expected = distances[query.get_result_count(10) - 1];
            assert!((query.get_kth_distance(10) - expected).abs() < 1e-12, "{metric:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn publication_takes_the_calibration_and_the_files_that_arrived_meanwhile() {
    let mut harness = Harness::new(8).await;
    harness.append(1000).await;
    let _node = start_node(&harness, Some(4 * create_options().stall_timeout)).await;
    sleep(Duration::from_secs(5)).await;
    harness.append(100).await;
    let head = harness.wait_until(|head| head.get_generation().is_some()).await;
    assert_eq!((head.get_covered_end(), harness.get_generation().search_effort), (2, 2.5));
    harness.wait_until(|head| head.get_generation().unwrap().deltas.is_empty()).await;
    harness.check_index().await;
}

#[tokio::test(start_paused = true)]
async fn publication_without_a_calibration_keeps_the_search_effort_and_reports_no_recall() {
    let mut harness = Harness::new(8).await;
    harness.append(1000).await;
    let (node, _) = start_node(&harness, Some(Duration::ZERO)).await;
    harness.wait_for_generation(1).await;
    node.kill();
    let _node = start_node(&harness, None).await;
    harness.request_rebuild().await;
    harness.wait_for_generation(2).await;
    let generation = harness.get_generation();
    assert_eq!((generation.search_effort, &generation.calibration.recall), (2.5, &None));
}

#[tokio::test(start_paused = true)]
async fn build_that_misses_the_target_is_repeated_with_more_precision() {
    let mut harness = Harness::new(8).await;
    let (_node, observer) = start_node(&harness, Some(Duration::ZERO)).await;
    let cases = [(1, 1, true), (u8::MAX, MAX_PRECISION, false), (0, 0, true)];
    for (number, (required_precision, expected_precision, meets_target)) in (1..).zip(cases) {
        observer.required_precision.store(required_precision, Ordering::Relaxed);
        match number {
            1 => harness.append(1000).await,
            _ => harness.request_rebuild().await,
        }
        harness.wait_for_generation(number).await;
        sleep(Duration::from_secs(30)).await;
        let generation = harness.get_generation();
        let calibration = &generation.calibration;
        assert_eq!(
            (generation.number, calibration.precision, !calibration.misses_target()),
            (number, expected_precision, meets_target)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn few_drifted_rows_start_a_rebuild_if_they_are_far_or_searches_are_costly() {
    // The added rows, the time of the searches, and whether a rebuild is expected.
    for (row_count, search_seconds, is_rebuilt) in
        [(400, 0, true), (150, 30, false), (150, 120, true)]
    {
        let settings = TableSettings { metric: Metric::L2, ..TableSettings::new(DIMENSION) };
        let mut harness = Harness::with_settings(6, settings).await;
        harness.append(4000).await;
        let mut options = IndexerOptions::default().with_small_thresholds(4000, DIMENSION);
        options.first_generation_row_count = 100;
        let observer = Observer { search_seconds: search_seconds.into(), ..Observer::default() };
        let _node = harness.start_observed_node(options, Some(Arc::new(observer))).await;
        harness.wait_for_generation(1).await;
        let vectors = 3.0 * harness.generator.generate_rows(Stream::Base, 4000..4000 + row_count);
        harness.append_vectors(vectors.rows().into_iter().map(|row| row.to_vec()).collect()).await;
        sleep(Duration::from_secs(120)).await;
        harness.wait_for_generation(1).await;
        assert_eq!(harness.get_generation().number, 1 + u64::from(is_rebuilt), "{row_count} rows");
    }
}
