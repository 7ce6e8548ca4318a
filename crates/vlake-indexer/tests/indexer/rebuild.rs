//! When rebuilds start, and what they publish.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vlake_catalog::TableSettings;
use vlake_core::Metric;
use vlake_index::Entry;
use vlake_indexer::{IndexerOptions, Phase, read_progress};
use vlake_storage::{Fault, LatencyProfile, RequestKind};
use vlake_workload::{Generator, Stream};

use crate::contents::{read_model, visit_entries};
use crate::harness::{
    DIMENSION, Harness, create_manual_options, create_options, get_generation_number, is_covered,
};

#[tokio::test(start_paused = true)]
async fn tiny_tables_are_indexed_on_request() {
    for (row_count, dimension, metric) in
        [(1, 1, Metric::Cosine), (1, 3, Metric::L2), (9, 100, Metric::Dot)]
    {
        let mut harness =
            Harness::with_settings(1, TableSettings { metric, ..TableSettings::new(dimension) })
                .await;
        let _node = harness.start_node(IndexerOptions::default()).await;
        harness.request_rebuild().await;
        sleep(Duration::from_secs(10)).await;
        let head = harness.wait_until(|_| true).await;
        assert!(head.get_generation().is_none() && head.is_rebuild_requested());
        harness
            .append_vectors((1..=row_count).map(|row| vec![row as f32; dimension]).collect())
            .await;
        harness.wait_for_generation(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn small_table_is_rebuilt_within_a_second_at_s3_latency() {
    let mut harness = Harness::new(2).await;
    harness.append_files(5, 1000).await;
    let node = harness.start_node(IndexerOptions::default()).await;
    harness.wait_for_generation(1).await;
    node.store.set_latency(Some(LatencyProfile::S3));
    harness.request_rebuild().await;
    let requested_at = Instant::now();
    harness.wait_for_generation(2).await;
    assert!(requested_at.elapsed() < Duration::from_secs(1), "{:?}", requested_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn table_with_every_row_deleted_is_rebuilt_and_grows_again() {
    let mut harness = Harness::new(3).await;
    harness.append_files(4, 250).await;
    harness.delete(0..1000).await;
    let _node = harness.start_node(create_manual_options()).await;
    harness.wait_for_generation(1).await;
    harness.wait_until(|head| head.get_tombstone_count() == 0).await;
    harness.request_rebuild().await;
    harness.wait_for_generation(2).await;
    harness.append(100).await;
    harness.wait_for_generation(2).await;
}

#[tokio::test(start_paused = true)]
async fn rebuild_in_little_memory_keeps_every_row_of_a_skewed_table() {
    let mut harness = Harness::new(4).await;
    harness.append(3000).await;
    harness.append_vectors(vec![vec![1.0; DIMENSION]; 1500]).await;
    harness.append_files(100, 1).await;
    harness.delete(2900..3100).await;
    let _node = harness
        .start_node(IndexerOptions { memory_bytes: 400 << 10, ..create_manual_options() })
        .await;
    harness.wait_for_generation(1).await;
    // The distinct rows fill about 97 clusters of 31. The identical ones must attract no more.
    let model = read_model(&*harness.store, &harness.get_head()).await;
    assert!((70..=110).contains(&model.get_cluster_count()), "{}", model.get_cluster_count());
    assert!(model.get_shard_count() > 1);
}

/// The second file has copies of the rows of the first. Returns the cluster of each row, by file.
async fn list_clusters_of_copies(cell_pass_count: usize) -> [Vec<u32>; 2] {
    let mut harness = Harness::new(8).await;
    let rows = Generator::new(8, DIMENSION).generate_rows(Stream::Base, 0..2000);
    let vectors: Vec<Vec<f32>> = rows.outer_iter().map(|row| row.to_vec()).collect();
    harness.append_vectors(vectors.clone()).await;
    let mut options = create_manual_options();
    options.build.cell_pass_count = cell_pass_count;
    let _node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    assert_eq!(harness.get_generation().cell_map.is_some(), cell_pass_count > 0);
    harness.append_vectors(vectors[..400].to_vec()).await;
    harness
        .wait_until(|head| is_covered(head) && head.get_generation().unwrap().deltas.is_empty())
        .await;
    let mut clusters = [vec![u32::MAX; 2000], vec![u32::MAX; 400]];
    let record_cluster =
        |entry: Entry<'_>| clusters[entry.file_id as usize][entry.row as usize] = entry.cluster;
    visit_entries(&*harness.store, &harness.get_head(), record_cluster).await;
    clusters
}

#[tokio::test(start_paused = true)]
async fn deltas_assign_rows_by_the_cell_map_of_the_rebuild() {
    let [nearest_clusters, _] = list_clusters_of_copies(0).await;
    let [base_clusters, delta_clusters] = list_clusters_of_copies(2).await;
    assert_eq!(delta_clusters, base_clusters[..400]);
    let moved_count =
        base_clusters.iter().zip(&nearest_clusters).filter(|(left, right)| left != right).count();
    assert!((100..1000).contains(&moved_count), "{moved_count} rows moved");
}

#[tokio::test(start_paused = true)]
async fn restarted_leader_reads_the_cell_map_once_and_before_the_first_write() {
    const READ_DURATION: Duration = Duration::from_secs(40);
    for (idle_seconds, expected_lag_seconds) in [(90, 0), (30, 20)] {
        let mut harness = Harness::new(8).await;
        harness.append(2000).await;
        let create_options =
            || IndexerOptions { min_preload_size_bytes: 0, ..create_manual_options() };
        let node = harness.start_node(create_options()).await;
        harness.wait_for_generation(1).await;
        node.kill();
        let node = harness.start_node(create_options()).await;
        let path = harness.get_generation().cell_map.as_ref().unwrap().path.clone();
        let read_count = Arc::new(AtomicUsize::new(0));
        let counter = read_count.clone();
        node.store.set_fault_hook(move |request| {
            (request.kind == RequestKind::Get && *request.path == *path).then(|| {
                counter.fetch_add(1, Ordering::Relaxed);
                Fault::Hold(Box::pin(sleep(READ_DURATION)))
            })
        });
        sleep(Duration::from_secs(idle_seconds)).await;
        harness.append(10).await;
        let appended_at = Instant::now();
        harness.wait_until(is_covered).await;
        // The killed node can stay the leader until it leaves the view.
        let lag = appended_at.elapsed();
        assert!(lag < Duration::from_secs(expected_lag_seconds + 5), "{lag:?}");
        assert_eq!(read_count.load(Ordering::Relaxed), 1);
        harness.check_index().await;
    }
}

#[tokio::test(start_paused = true)]
async fn doubling_starts_a_rebuild() {
    let mut harness = Harness::new(5).await;
    harness.append(1000).await;
    let options = IndexerOptions {
        max_drift_factor: f64::INFINITY,
        max_delta_ratio: 1.0,
        ..create_options()
    };
    let _node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    harness.append(999).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(get_generation_number(&harness.wait_until(|_| true).await), 1);
    harness.append(1).await;
    harness.wait_for_generation(2).await;
}

/// Returns whether a table of 4,000 rows is rebuilt after `create_vector` has made 1,600 more.
async fn is_rebuilt_after_growth(
    options: IndexerOptions,
    create_vector: impl Fn(Vec<f32>) -> Vec<f32>,
) -> bool {
    let settings = TableSettings { metric: Metric::L2, ..TableSettings::new(DIMENSION) };
    let mut harness = Harness::with_settings(6, settings).await;
    harness.append(4000).await;
    let _node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    let vectors = harness.generator.generate_rows(Stream::Base, 4000..5600);
    harness
        .append_vectors(vectors.rows().into_iter().map(|row| create_vector(row.to_vec())).collect())
        .await;
    sleep(Duration::from_secs(60)).await;
    harness.wait_for_generation(1).await;
    let number = harness.get_generation().number;
    assert!(number <= 2, "rebuilt {number} times");
    number == 2
}

#[tokio::test(start_paused = true)]
async fn drift_and_imbalance_each_start_one_rebuild() {
    let mut options = IndexerOptions::default().with_small_thresholds(4000, DIMENSION);
    options.build.centroid_sample_count = 64;
    options.max_delta_ratio = 1.0;
    assert!(!is_rebuilt_after_growth(options.clone(), |vector| vector).await);

    let drift_options = IndexerOptions { max_imbalance_factor: f64::INFINITY, ..options.clone() };
    let scale = |vector: Vec<f32>| vector.iter().map(|value| 3.0 * value).collect();
    assert!(is_rebuilt_after_growth(drift_options, scale).await);

    let imbalance_options = IndexerOptions { max_drift_factor: f64::INFINITY, ..options };
    let concentrate = |vector: Vec<f32>| vector.iter().map(|value| 0.2 + 1e-3 * value).collect();
    assert!(is_rebuilt_after_growth(imbalance_options, concentrate).await);
}

#[tokio::test(start_paused = true)]
async fn drift_starts_a_rebuild_of_a_table_of_constant_size() {
    // One file is too few rows for their distance to count, so each rebuild needs the full growth.
    assert!((2..=4).contains(&replace_files_with_distant_rows(Some(1000)).await));
    // Otherwise each of the 8 files can start one rebuild.
    let generation_number = replace_files_with_distant_rows(None).await;
    assert!((2..=9).contains(&generation_number), "{generation_number}");
}

/// Returns the number of the last generation.
async fn replace_files_with_distant_rows(first_generation_row_count: Option<u64>) -> u64 {
    let settings = TableSettings { metric: Metric::L2, ..TableSettings::new(DIMENSION) };
    let mut harness = Harness::with_settings(6, settings).await;
    harness.append_files(8, 500).await;
    let mut options = IndexerOptions::default().with_small_thresholds(4000, DIMENSION);
    options.first_generation_row_count =
        first_generation_row_count.unwrap_or(options.first_generation_row_count);
    let _node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    for file_id in 0..8 {
        harness.remove_file(file_id).await;
        let start = 4000 + 500 * file_id as usize;
        let vectors = 3.0 * harness.generator.generate_rows(Stream::Base, start..start + 500);
        harness.append_vectors(vectors.rows().into_iter().map(|row| row.to_vec()).collect()).await;
        sleep(Duration::from_secs(20)).await;
    }
    // The last model must have been trained mostly on the new rows.
    let generation = harness.get_generation();
    assert!(generation.added_row_count <= 2000);
    generation.number
}

#[tokio::test(start_paused = true)]
async fn request_during_a_rebuild_starts_another_and_progress_rises() {
    let mut harness = Harness::new(7).await;
    harness.append(1000).await;
    let _node = harness
        .start_node(IndexerOptions { max_rebuild_row_rate: Some(10.0), ..create_manual_options() })
        .await;
    harness.wait_until(|head| head.get_build().is_some()).await;
    harness.request_rebuild().await;
    let mut reports = Vec::new();
    while let Some(progress) =
        read_progress(&*harness.store, &harness.wait_until(|_| true).await).await
        && harness.get_head().get_generation().is_none()
    {
        assert!(reports.len() < 200, "{progress:?}");
        reports.push((Instant::now(), progress));
        sleep(Duration::from_secs(1)).await;
    }
    assert!(reports.is_sorted_by_key(|(_, progress)| (progress.phase, progress.fraction)));
    let (reported_at, progress) = reports[reports.len() * 3 / 4];
    assert_eq!(progress.phase, Phase::Finish);
    let ratio = progress.remaining_time.unwrap().div_duration_f64(reported_at.elapsed());
    assert!((0.5..2.0).contains(&ratio), "{progress:?} with {:?} left", reported_at.elapsed());
    harness.wait_for_generation(2).await;
}

#[tokio::test(start_paused = true)]
async fn rebuild_keeps_few_reads_in_flight_while_the_store_is_congested() {
    // After 90 s, or about 390 reads, the limiter takes the delay for the idle latency.
    check_reads_under_congestion(200, 0).await;
    check_reads_under_congestion(100, 1).await;
}

async fn check_reads_under_congestion(file_count: usize, cell_pass_count: usize) {
    let mut harness = Harness::new(8).await;
    harness.append_files(file_count, 1000 / file_count).await;
    let mut options = create_manual_options();
    options.build.cell_pass_count = cell_pass_count;
    let node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    let mut max_counts = Vec::new();
    for (generation, head_latency) in [(2, Duration::ZERO), (3, Duration::from_millis(200))] {
        let (read_count, max_count) =
            (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
        // The limiter needs this long to find the limit.
        let (task_max_count, settled_at) =
            (max_count.clone(), Instant::now() + Duration::from_secs(3));
        node.store.set_fault_hook(move |request| {
            if request.kind == RequestKind::Head {
                return Some(Fault::PauseBefore(Box::pin(sleep(head_latency))));
            }
            let (read_count, max_count) = (read_count.clone(), task_max_count.clone());
            let read = async move {
                let count = read_count.fetch_add(1, Ordering::Relaxed) + 1;
                if Instant::now() > settled_at {
                    max_count.fetch_max(count, Ordering::Relaxed);
                }
                sleep(Duration::from_secs(1)).await;
                read_count.fetch_sub(1, Ordering::Relaxed);
            };
            request.path.ends_with(".parquet").then(|| Fault::Hold(Box::pin(read)))
        });
        harness.request_rebuild().await;
        harness.wait_for_generation(generation).await;
        max_counts.push(max_count.load(Ordering::Relaxed));
    }
    assert_eq!(harness.get_generation().cell_map.is_some(), cell_pass_count > 0);
    assert!(max_counts[0] > 4 && max_counts[1] == 4, "{max_counts:?}");
    harness.check_index().await;
}

#[tokio::test(start_paused = true)]
async fn lone_node_spills_to_the_store_only_if_memory_is_short() {
    for (memory_bytes, is_spill_expected) in [(1 << 30, false), (64 << 20, true)] {
        let mut harness = Harness::new(9).await;
        let mut options = IndexerOptions { memory_bytes, ..create_manual_options() };
        options.build.local_spill_size_bytes = 16 << 20;
        let node = harness.start_node(options).await;
        let has_spilled = Arc::new(AtomicBool::new(false));
        let flag = has_spilled.clone();
        node.store.set_fault_hook(move |request| {
            flag.fetch_or(request.path.contains("/spills/"), Ordering::Relaxed);
            None
        });
        harness.append(1000).await;
        harness.wait_for_generation(1).await;
        assert_eq!(has_spilled.load(Ordering::Relaxed), is_spill_expected);
    }
}

#[tokio::test(start_paused = true)]
async fn strided_sample_skips_rows_and_keeps_the_cluster_count() {
    let mut harness = Harness::new(10).await;
    harness.append_files(10, 15_000).await;
    let mut options = IndexerOptions::default();
    options.build.index.cluster_row_count = 3000;
    options.build.centroid_sample_count = 32;
    let cell_pass_count = options.build.cell_pass_count as f64;
    let node = harness.start_node(options).await;
    harness.wait_for_generation(1).await;
    let cluster_count = read_model(&*harness.store, &harness.get_head()).await.get_cluster_count();
    assert!((45..=55).contains(&cluster_count), "{cluster_count}");
    let files = harness.get_head().get_files(0..10).await.unwrap();
    let data_size_bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
    let pass_count =
        node.store.get_totals(RequestKind::Get).size_bytes as f64 / data_size_bytes as f64;
    assert!(pass_count - cell_pass_count < 1.95, "{pass_count}");
}

#[tokio::test(start_paused = true)]
async fn nodes_rarely_list_a_step_of_many_tasks_or_claim_the_same_task() {
    let mut harness = Harness::new(12).await;
    harness.append_files(300, 10).await;
    let mut options = IndexerOptions { max_rebuild_row_rate: Some(2.0), ..create_manual_options() };
    (options.build.preferred_task_count, options.build.min_task_size_bytes) = (300, 1);
    let start_node = || harness.start_node(options.clone());
    let nodes = futures::future::join_all([(); 4].map(|()| start_node())).await;
    let paths = std::sync::Arc::new(parking_lot::Mutex::new(Vec::new()));
    for node in &nodes {
        let paths = paths.clone();
        node.store.set_fault_hook(move |request| {
            paths.lock().extend(
                request
                    .path
                    .contains("/tasks/assign")
                    .then(|| (request.kind, request.path.to_owned())),
            );
            None
        });
    }
    while harness.wait_until(|_| true).await.get_generation().is_none() {
        sleep(Duration::from_secs(10)).await;
    }
    let count_requests = |kind, suffix| {
        paths.lock().iter().filter(|it| it.0 == kind && it.1.ends_with(suffix)).count()
    };
    let task_count = count_requests(vlake_storage::RequestKind::PutIfAbsent, ".done");
    let claim_count = count_requests(vlake_storage::RequestKind::PutIfAbsent, ".0");
    let listing_count = count_requests(vlake_storage::RequestKind::List, "");
    println!("{task_count} tasks, {claim_count} claims, {listing_count} listings");
    assert!(task_count >= 128 && claim_count <= task_count + 12 && listing_count <= 250);
}
