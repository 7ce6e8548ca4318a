//! `vlake-bench static`: a real node with default settings on a directory store, without HTTP.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use serde::Serialize;
use vlake_client::{CalibrateRequest, MAX_CALIBRATION_VECTOR_COUNT};
use vlake_cluster::Role;
use vlake_core::{Environment, Metric};
use vlake_node::Node;
use vlake_storage::{CloudOptions, Store, open_store};
use vlake_workload::live::K;
use vlake_workload::ndarray::{Array2, Axis};
use vlake_workload::{Dataset, GroundTruth, QueryClass, RowSource, Vectors, npy};

use crate::embedded::{self, TABLE, search_query};

const FILE_SIZE_BYTES: usize = 16 << 20;
const QUERY_CLASSES: [QueryClass; 2] = [QueryClass::InDistribution, QueryClass::CrossModal];
/// The searches of each class that precede the rebuild of a table with --calibration-queries.
const TRAINING_SEARCH_COUNT: usize = 256;
/// At this interval, the recall monitor samples each of those searches without a long wait.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory with base.npy and queries.npy, and optionally queries_cross_modal.npy.
    #[arg(long, value_name = "DIRECTORY")]
    data: PathBuf,
    /// The number of searches in flight, and of the node's threads.
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Gets the result ids of queries.npy as an int64 .npy file.
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// As --results, for queries_cross_modal.npy.
    #[arg(long, value_name = "FILE")]
    cross_modal_results: Option<PathBuf>,
    /// The number of threads that build the table [default: --threads].
    #[arg(long)]
    build_threads: Option<NonZeroUsize>,
    /// Keeps the table in this directory, and skips the build if it is already there.
    #[arg(long, value_name = "DIRECTORY")]
    store: Option<PathBuf>,
    /// How long the queries are repeated.
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Skips the brute-force scan.
    #[arg(long)]
    no_recall: bool,
    /// The last queries of each file, which are not measured. A new table is rebuilt under their searches, and then
    /// calibrated with them.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    calibration_queries: usize,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    searches: SearchReport,
    #[serde(flatten)]
    build: BuildReport,
    /// The part of the index that must be in RAM.
    ram_bytes_per_row: f64,
    /// The rest of the index, which the node kept in spare RAM.
    cached_bytes_per_row: f64,
    store_bytes_per_row: f64,
    cross_modal: Option<SearchReport>,
}

#[derive(Serialize)]
struct SearchReport {
    qps: f64,
    recall: Option<f64>,
    /// The share of the searches that ended on the calibrated path.
    calibrated_share: f64,
    mean_probed_cluster_count: f64,
    mean_scanned_row_count: f64,
}

/// Null if the table existed.
#[derive(Default, Serialize)]
struct BuildReport {
    /// From vectors in memory, through durable Parquet files, to a published index.
    build_seconds: Option<f64>,
    /// From the Parquet files to a published index.
    index_seconds: Option<f64>,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let dataset = Arc::new(Dataset::load(&arguments.data)?);
    ensure!(
        !split_queries(&dataset, QUERY_CLASSES[0], arguments.calibration_queries).0.is_empty(),
        "queries.npy has no more rows than --calibration-queries {}",
        arguments.calibration_queries
    );
    let temporary_directory = tempfile::tempdir()?;
    let directory = arguments.store.as_deref().unwrap_or(temporary_directory.path());
    let store = open_store(&directory.to_string_lossy(), &CloudOptions::default())?;
    let build = match directory.join(TABLE).exists() {
        true => BuildReport::default(),
        false => {
            let thread_count = arguments.build_threads.unwrap_or(arguments.threads).get();
            let runtime = embedded::create_runtime(thread_count)?;
            let report = runtime.block_on(build_table(&store, &dataset, thread_count))?;
            let sample_count = arguments.calibration_queries;
            if sample_count > 0 {
                let samples = QUERY_CLASSES.map(|it| split_queries(&dataset, it, sample_count).1);
                runtime.block_on(adapt_table(&store, &samples, thread_count))?;
            }
            report
        }
    };
    let runtime = embedded::create_runtime(arguments.threads.get())?;
    let report = runtime.block_on(search_table(arguments, store, &dataset, build))?;
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}

async fn build_table(
    store: &Arc<dyn Store>,
    dataset: &Arc<Dataset>,
    thread_count: usize,
) -> Result<BuildReport> {
    let (environment, start) = (Environment::for_system(thread_count), Instant::now());
    let (row_count, row_size_bytes) = (dataset.get_row_count(), 4 * dataset.get_dimension());
    let file_row_count = FILE_SIZE_BYTES / row_size_bytes;
    embedded::ingest_rows(&environment, store.clone(), dataset, row_count, file_row_count).await?;
    eprintln!("appended {row_count} rows in {:.1?}", start.elapsed());
    let index_duration = embedded::build_index(&environment, store.clone()).await?;
    eprintln!("built the index in {index_duration:.1?}");
    Ok(BuildReport {
        build_seconds: Some(start.elapsed().as_secs_f64()),
        index_seconds: Some(index_duration.as_secs_f64()),
    })
}

async fn search_table(
    arguments: &Arguments,
    store: Arc<dyn Store>,
    dataset: &Dataset,
    build: BuildReport,
) -> Result<Report> {
    let environment = Environment::for_system(arguments.threads.get());
    let options = embedded::create_node_options(&[Role::Query]);
    let node = embedded::start_node(&environment, store, options).await?;
    node.wait_until_ready().await;

    let [queries, cross_modal_queries] =
        QUERY_CLASSES.map(|class| split_queries(dataset, class, arguments.calibration_queries).0);
    let searches = measure_searches(arguments, &node, dataset, queries, &arguments.results).await?;
    let (queries, results_path) = (cross_modal_queries, &arguments.cross_modal_results);
    let cross_modal = match queries.is_empty() {
        true => None,
        false => Some(measure_searches(arguments, &node, dataset, queries, results_path).await?),
    };
    let status = node.get_table_status(TABLE).await?;
    let memory = node.get_query_engine().get_memory_usage();
    let resident_bytes = memory.routing_bytes + memory.overlay_bytes + memory.scan_bytes;
    let report = Report {
        searches,
        build,
        ram_bytes_per_row: resident_bytes as f64 / status.row_count as f64,
        cached_bytes_per_row: memory.refine_bytes as f64 / status.row_count as f64,
        store_bytes_per_row: status.index_size_bytes as f64 / status.row_count as f64,
        cross_modal,
    };
    node.stop().await;
    Ok(report)
}

/// Returns the queries to measure, and the last `sample_count` ones.
fn split_queries(dataset: &Dataset, class: QueryClass, sample_count: usize) -> (Vectors, Vectors) {
    let queries = dataset.read_queries(class, usize::MAX);
    let measured_count = queries.nrows().saturating_sub(sample_count);
    (queries.read_rows(0..measured_count), queries.read_rows(measured_count..queries.nrows()))
}

/// Gives the table the state of one that has served `samples` for long: a generation that was trained on such
/// searches, and their classes.
async fn adapt_table(
    store: &Arc<dyn Store>,
    samples: &[Vectors],
    thread_count: usize,
) -> Result<()> {
    let mut options = embedded::create_node_options(&[Role::Query, Role::Index]);
    options.query.monitor_interval = SAMPLING_INTERVAL;
    let environment = Environment::for_system(thread_count);
    let node = embedded::start_node(&environment, store.clone(), options).await?;
    node.wait_until_ready().await;
    for index in 0..TRAINING_SEARCH_COUNT {
        for queries in samples.iter().filter(|queries| index < queries.nrows()) {
            search_query(&node, queries, index).await?;
            tokio::time::sleep(2 * SAMPLING_INTERVAL).await;
        }
    }
    embedded::wait_for_generation(&node, Instant::now()).await?;
    for queries in samples {
        calibrate_table(&node, queries).await?;
    }
    node.stop().await;
    Ok(())
}

async fn calibrate_table(node: &Node, samples: &Vectors) -> Result<()> {
    for batch in samples.axis_chunks_iter(Axis(0), MAX_CALIBRATION_VECTOR_COUNT) {
        let vectors = batch.outer_iter().map(|row| row.to_vec().into()).collect();
        let (request, start) = (CalibrateRequest { vectors, k: K, filter: None }, Instant::now());
        let response = node.calibrate_table(TABLE, request).await?;
        eprintln!("calibrated in {:.1?}: {}", start.elapsed(), serde_json::to_string(&response)?);
    }
    Ok(())
}

/// An untimed pass gives the result ids and the recall. Timed passes follow.
async fn measure_searches(
    arguments: &Arguments,
    node: &Node,
    dataset: &Dataset,
    queries: Vectors,
    results_path: &Option<PathBuf>,
) -> Result<SearchReport> {
    let query_count = queries.nrows();
    let mut ids = Array2::from_elem((query_count, K), -1);
    let (mut probed_cluster_count, mut scanned_row_count, mut calibrated_count) = (0, 0, 0);
    for (index, mut row) in ids.outer_iter_mut().enumerate() {
        let (result_ids, stats) = search_query(node, &queries, index).await?;
        probed_cluster_count += stats.probed_cluster_count;
        scanned_row_count += stats.scanned_row_count;
        calibrated_count += usize::from(stats.query_class.is_some());
        row.iter_mut().zip(result_ids).for_each(|(id, result_id)| *id = result_id);
    }
    if let Some(path) = results_path {
        npy::write_array(path, &ids)?;
    }
    let queries = Arc::new(queries);
    let qps = measure_qps(arguments, node, &queries).await?;
    let compute_recall = || {
        let truth = GroundTruth::compute(dataset, &queries, Metric::Cosine, K, |_, _| true);
        truth.compute_mean_recall(ids.outer_iter().map(|row| row.to_vec()))
    };
    Ok(SearchReport {
        qps,
        recall: (!arguments.no_recall).then(compute_recall),
        calibrated_share: calibrated_count as f64 / query_count as f64,
        mean_probed_cluster_count: probed_cluster_count as f64 / query_count as f64,
        mean_scanned_row_count: scanned_row_count as f64 / query_count as f64,
    })
}

/// Runs whole passes over `queries` for at least `--seconds`.
async fn measure_qps(arguments: &Arguments, node: &Node, queries: &Arc<Vectors>) -> Result<f64> {
    let (start, mut search_count) = (Instant::now(), 0);
    while search_count == 0 || start.elapsed() < Duration::from_secs(arguments.seconds) {
        let next_index = Arc::new(AtomicUsize::new(0));
        let spawn_client = |_| {
            let (node, queries, next_index) = (node.clone(), queries.clone(), next_index.clone());
            tokio::spawn(async move {
                loop {
                    let index = next_index.fetch_add(1, Ordering::Relaxed);
                    if index >= queries.nrows() {
                        return anyhow::Ok(());
                    }
                    search_query(&node, &queries, index).await?;
                    // A warm search never waits, and would starve the node's timers.
                    tokio::task::yield_now().await;
                }
            })
        };
        let results = try_join_all((0..arguments.threads.get()).map(spawn_client)).await?;
        results.into_iter().collect::<Result<()>>()?;
        search_count += queries.nrows().max(1);
    }
    Ok(search_count as f64 / start.elapsed().as_secs_f64())
}
