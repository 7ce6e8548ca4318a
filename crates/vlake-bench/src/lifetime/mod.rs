//! `vlake-bench lifetime`: a scale model of the production table, through many compressed days.
//!
//! Each day writes its commits under open-loop searches, and lasts until the merges, folds and
//! rebuilds that they cause have ended. The CPU time of a search is then measured on the idle table.

mod cluster;
mod searches;
mod table;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_catalog::Snapshot;
use vlake_client::CreateTableRequest;
use vlake_cluster::Role;
use vlake_core::Environment;
use vlake_node::Node;
use vlake_storage::Store;
use vlake_workload::live::{DEFAULT_POOL_SIZE, QueryMix, QueryPool};
use vlake_workload::{Dataset, RowSource, Vectors};

use self::cluster::Cluster;
use self::searches::{LiveSearches, SearchCost, measure_cost, search_during};
use self::table::{Commit, TableModel};
use crate::build::table::is_idle;
use crate::embedded::{self, Appender, TABLE};
use crate::import::open_store;

const PRODUCTION_ROW_COUNT: f64 = 4e9;
/// Production adds 30 million rows a day. They come in a thousandth of its 30,000 commits.
const DAILY_GROWTH: f64 = 30e6 / PRODUCTION_ROW_COUNT;
const DAILY_COMMIT_COUNT: usize = 30;
const CROSS_MODAL_FRACTION: f64 = 0.2;
const RETENTION_SECONDS: u64 = 20;
const RECALL_QUERY_COUNT: usize = 200;
/// Longer than a query node keeps a replaced run.
const RELEASE_DELAY: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Arguments {
    /// The rows on day 0. The default is a thousandth of the production table.
    #[arg(long, default_value_t = 4_000_000)]
    rows: usize,
    #[arg(long, default_value = "768")]
    dimension: NonZeroUsize,
    #[arg(long, default_value_t = 150)]
    days: usize,
    /// The shortest duration of a day's writes.
    #[arg(long, default_value_t = 2.0)]
    day_seconds: f64,
    /// The share of the daily rows that replace a random earlier row.
    #[arg(long, default_value_t = 0.01)]
    upsert_share: f64,
    /// The random rows that are deleted, for each row that is written.
    #[arg(long, default_value_t = 0.01)]
    delete_share: f64,
    /// They share the memory and the disks of a zone of 8.
    #[arg(long, default_value = "8")]
    query_nodes: NonZeroUsize,
    /// Multiplies the memory of the query nodes.
    #[arg(long, default_value_t = 1.0)]
    memory_factor: f64,
    /// Searches a second beside the writes.
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    /// The searches of each day's measurement of CPU time.
    #[arg(long, default_value = "500")]
    queries: NonZeroUsize,
    /// How often that measurement is repeated.
    #[arg(long, default_value = "3")]
    passes: NonZeroUsize,
    /// Recall is measured against brute force on every such day, and on the last.
    #[arg(long, default_value = "30")]
    recall_interval: NonZeroUsize,
    /// Of all query nodes together.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    #[arg(long, default_value = "4")]
    index_threads: NonZeroUsize,
    /// Holds a temporary directory for the store and the disk caches: 15 KB for each of --rows at 768
    /// dimensions.
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    directory: PathBuf,
    /// An empty store to use instead, such as s3://BUCKET/PREFIX. The run leaves its objects there.
    #[arg(long)]
    store: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Serialize)]
struct Day {
    day: usize,
    live_row_count: usize,
    generation: u64,
    base_row_count: u64,
    delta_count: usize,
    delta_row_count: u64,
    tombstone_count: usize,
    cost: SearchCost,
    /// The CPU time of a search on a fresh build of this size. See [`add_fresh_costs`].
    fresh_cpu_ms: f64,
    recall: Option<f64>,
    live: LiveSearches,
    /// Sums over the query nodes.
    scan_bytes: u64,
    overlay_bytes: u64,
    /// Data files and index objects.
    stored_bytes: u64,
    written_bytes: u64,
}

#[derive(Serialize)]
struct Report {
    upsert_share: f64,
    /// For the index on one query node.
    memory_limit_bytes: usize,
    disk_limit_bytes: u64,
    /// The highest and the mean ratio of a day's CPU time to that of a fresh build.
    max_cpu_ratio: f64,
    mean_cpu_ratio: f64,
    max_p99_ms: f64,
    min_recall: f64,
    store_read_count: u64,
    search_error_count: u64,
    /// Of deltas, merges, folds and rebuilds.
    indexing_failure_count: u64,
    days: Vec<Day>,
}

struct Run<'a> {
    arguments: &'a Arguments,
    store: Arc<dyn Store>,
    cluster: Cluster,
    table: TableModel,
    cost_queries: Vectors,
    written_bytes: u64,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let metrics = PrometheusBuilder::new().install_recorder()?;
    std::fs::create_dir_all(&arguments.directory)?;
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let writer_runtime = embedded::create_runtime(arguments.index_threads.get())?;
    let measure = measure_lifetime(arguments, directory.path(), writer_runtime.handle(), &metrics);
    let report = embedded::create_runtime(arguments.threads.get())?.block_on(measure)?;
    println!("{}", serde_json::to_string(&report)?);
    // Ends the tasks that still write to the directory.
    drop(writer_runtime);
    Ok(directory.close()?)
}

async fn measure_lifetime(
    arguments: &Arguments,
    directory: &Path,
    writer_runtime: &Handle,
    metrics: &PrometheusHandle,
) -> Result<Report> {
    let store = open_store(&arguments.store.clone().unwrap_or_else(|| directory.join("store")))?;
    let dataset = Arc::new(Dataset::generate(arguments.seed, arguments.dimension.get()));
    load_table(arguments, store.clone(), &dataset).await?;

    let queries =
        QueryMix::new(QueryPool::read(&dataset, DEFAULT_POOL_SIZE), CROSS_MODAL_FRACTION, 0.0)?;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(arguments.seed);
    let values = (0..arguments.queries.get()).flat_map(|_| queries.sample_query(&mut rng).1);
    let shape = (arguments.queries.get(), arguments.dimension.get());
    let mut run = Run {
        arguments,
        cost_queries: Vectors::from_shape_vec(shape, values.collect())?,
        cluster: Cluster::start(arguments, store.clone(), directory, writer_runtime).await?,
        table: TableModel::new(dataset, arguments.rows, arguments.seed),
        written_bytes: 0,
        store,
    };
    // Its searches give the next build live queries, as every later build has them.
    run.measure_fresh_build().await?;
    let first_cost = run.measure_fresh_build().await?;
    let mut days = vec![run.measure_day(0, LiveSearches::default()).await?];
    let row_count = (arguments.rows as f64 * DAILY_GROWTH / DAILY_COMMIT_COUNT as f64).ceil();
    for day in 1..=arguments.days {
        let Arguments { upsert_share, delete_share, day_seconds, rate, .. } = *arguments;
        let commits = run.table.plan_commits(
            DAILY_COMMIT_COUNT,
            row_count as usize,
            upsert_share,
            delete_share,
        )?;
        let writes =
            writer_runtime.spawn(write_day(run.cluster.writer.clone(), commits, day_seconds));
        let (live, written) = search_during(&run.cluster, &queries, &mut rng, rate, writes).await;
        written??;
        days.push(run.measure_day(day, live).await?);
    }
    add_fresh_costs(&mut days, first_cost, run.measure_fresh_build().await?);
    for node in run.cluster.query_nodes.iter().chain([&run.cluster.writer]) {
        node.stop().await;
    }
    Ok(run.summarize_days(days, metrics))
}

/// Appends the rows of day 0, with no index node running.
async fn load_table(
    arguments: &Arguments,
    store: Arc<dyn Store>,
    dataset: &Arc<Dataset>,
) -> Result<()> {
    let environment = &Environment::for_system(arguments.index_threads.get());
    let options = embedded::create_node_options(&[Role::Ingest]);
    let node = embedded::start_node(environment, store, options).await?;
    let request = CreateTableRequest::new(TABLE, dataset.get_dimension());
    node.create_table(CreateTableRequest { retention_seconds: RETENTION_SECONDS, ..request }, None)
        .await?;
    let appender = Appender { environment, dataset, file_row_count: 5000, id_size_bytes: None };
    appender.append_rows(&node, 0..arguments.rows).await?;
    node.stop().await;
    Ok(())
}

/// Each commit becomes a delta of its own, as in production.
async fn write_day(writer: Node, commits: Vec<Commit>, seconds: f64) -> Result<()> {
    let (started_at, interval) = (Instant::now(), seconds / commits.len() as f64);
    for (number, commit) in (1..).zip(commits) {
        commit.write(&writer).await?;
        wait_for_head(&writer, |head| head.get_uncovered_row_count() == 0).await?;
        sleep_until(started_at + Duration::from_secs_f64(interval * f64::from(number))).await;
    }
    wait_for_head(&writer, is_idle).await.map(drop)
}

async fn wait_for_head(node: &Node, is_expected: impl Fn(&Snapshot) -> bool) -> Result<Snapshot> {
    let table = node.get_catalog().open_table(TABLE).await?;
    loop {
        let head = table.get_fresh_head().await?;
        if is_expected(&head) {
            return Ok(head);
        }
        table.wait_for_newer_head(head.get_id()).await;
    }
}

/// Interpolates the CPU time between fresh builds of the first and the last day, as a power of the
/// row count.
fn add_fresh_costs(days: &mut [Day], first_cpu_ms: f64, last_cpu_ms: f64) {
    let first_count = days[0].live_row_count as f64;
    let get_growth = |day: &Day| (day.live_row_count as f64 / first_count).ln();
    let total_growth = get_growth(&days[days.len() - 1]).max(f64::MIN_POSITIVE);
    for day in days {
        let fraction = get_growth(day) / total_growth;
        day.fresh_cpu_ms = first_cpu_ms * (last_cpu_ms / first_cpu_ms).powf(fraction);
    }
}

impl Run<'_> {
    /// Returns the CPU time of a search on a new generation.
    async fn measure_fresh_build(&self) -> Result<f64> {
        let writer = &self.cluster.writer;
        let get_number = |head: &Snapshot| head.get_generation().map(|it| it.number);
        let previous_number = get_number(&wait_for_head(writer, |_| true).await?);
        writer.request_rebuild(TABLE, None).await?;
        let is_done = |head: &Snapshot| is_idle(head) && !head.is_rebuild_requested();
        wait_for_head(writer, |head| get_number(head) > previous_number && is_done(head)).await?;
        sleep(RELEASE_DELAY).await;
        Ok(self.measure_cost().await?.0.cpu_ms)
    }

    /// Returns the cheapest of several passes, because other programs can only add CPU time.
    async fn measure_cost(&self) -> Result<(SearchCost, Vec<Vec<i64>>)> {
        let concurrency = 2 * self.arguments.threads.get();
        let measure = || measure_cost(&self.cluster, &self.cost_queries, concurrency);
        let (mut cost, results) = measure().await?;
        for _ in 1..self.arguments.passes.get() {
            let other = measure().await?.0;
            cost.cpu_ms = cost.cpu_ms.min(other.cpu_ms);
            cost.store_read_count += other.store_read_count;
        }
        Ok((cost, results))
    }

    async fn measure_day(&mut self, day: usize, live: LiveSearches) -> Result<Day> {
        let (cost, results) = self.measure_cost().await?;
        let rows = results.iter().map(|ids| self.table.find_rows(ids));
        let rows = rows.collect::<Result<Vec<_>>>()?;
        let has_recall = day % self.arguments.recall_interval == 0 || day == self.arguments.days;
        let recall = has_recall.then(|| {
            let count = RECALL_QUERY_COUNT.min(rows.len());
            let queries = self.cost_queries.read_rows(0..count);
            self.table.compute_truth(&queries).compute_mean_recall(rows.into_iter().take(count))
        });
        let head = wait_for_head(&self.cluster.writer, |_| true).await?;
        let generation = head.get_generation().expect("the table is indexed");
        let nodes = self.cluster.query_nodes.iter();
        let usages: Vec<_> = nodes.map(|node| node.get_query_engine().get_memory_usage()).collect();
        let previous_bytes =
            std::mem::replace(&mut self.written_bytes, self.cluster.count_written_bytes());
        let day = Day {
            day,
            live_row_count: self.table.count_live_rows(),
            generation: generation.number,
            base_row_count: generation.count_base_rows(),
            delta_count: generation.deltas.len(),
            delta_row_count: generation.count_delta_rows(),
            tombstone_count: head.get_tombstone_count(),
            cost,
            fresh_cpu_ms: 0.0,
            recall,
            live,
            scan_bytes: usages.iter().map(|usage| usage.scan_bytes).sum(),
            overlay_bytes: usages.iter().map(|usage| usage.overlay_bytes).sum(),
            stored_bytes: self.store.list_all("").await?.iter().map(|it| it.size_bytes).sum(),
            written_bytes: self.written_bytes - previous_bytes,
        };
        eprintln!("{}", serde_json::to_string(&day)?);
        Ok(day)
    }

    fn summarize_days(&self, days: Vec<Day>, metrics: &PrometheusHandle) -> Report {
        let cpu_ratios = days.iter().map(|day| day.cost.cpu_ms / day.fresh_cpu_ms);
        let metrics = metrics.render();
        let failures =
            metrics.lines().filter(|line| line.starts_with("vlake_indexer_failures_total"));
        let parse_count = |line: &str| line.rsplit(' ').next()?.parse::<u64>().ok();
        let count_reads = |day: &Day| day.live.store_read_count + day.cost.store_read_count;
        Report {
            upsert_share: self.arguments.upsert_share,
            memory_limit_bytes: self.cluster.memory_bytes,
            disk_limit_bytes: self.cluster.disk_caches[0].get_capacity_bytes(),
            max_cpu_ratio: cpu_ratios.clone().fold(0.0, f64::max),
            mean_cpu_ratio: cpu_ratios.sum::<f64>() / days.len() as f64,
            max_p99_ms: days.iter().map(|day| day.live.p99_ms).fold(0.0, f64::max),
            min_recall: days.iter().filter_map(|day| day.recall).fold(1.0, f64::min),
            store_read_count: days.iter().map(count_reads).sum(),
            search_error_count: days.iter().map(|day| day.live.error_count).sum(),
            indexing_failure_count: failures.filter_map(parse_count).sum(),
            days,
        }
    }
}
