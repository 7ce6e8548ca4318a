//! `vlake-bench paths`: the rate of each kind of search other than the main one, in process.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use serde::Serialize;
use vlake_client::{BatchSearchRequest, RowId, SearchRequest};
use vlake_cluster::Role;
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{DiskCache, S3Options, Store, open_store};
use vlake_workload::live::K;
use vlake_workload::{Dataset, QueryClass, Vectors};

use crate::data::DataArguments;
use crate::embedded::{self, TABLE};

const QUERY_COUNT: usize = 10_000;
const BATCH_SIZE: usize = 100;
const FILE_ROW_COUNT: usize = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of indexed rows.
    #[arg(long, default_value_t = 2_000_000)]
    rows: usize,
    /// The number of rows that are appended with no index node: an hour's by default.
    #[arg(long, default_value_t = 3_600_000)]
    uncovered_rows: usize,
    /// The number of the node's threads. Twice as many searches are in flight.
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    /// The length of each measurement, which follows an untimed run of the same length.
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    #[command(flatten)]
    data: DataArguments,
}

#[derive(Serialize)]
struct Measurement {
    name: &'static str,
    qps: f64,
    mean_latency_ms: f64,
    mean_read_count: f64,
}

struct Benchmark<'a> {
    arguments: &'a Arguments,
    environment: Environment,
    store: Arc<dyn Store>,
    dataset: Arc<Dataset>,
    queries: Arc<Vectors>,
    measurements: Vec<Measurement>,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let mut benchmark = Benchmark {
        arguments,
        environment: Environment::for_system(arguments.threads.get()),
        store: open_store(&directory.path().to_string_lossy(), &S3Options::default())?,
        queries: Arc::new(dataset.read_queries(QueryClass::InDistribution, QUERY_COUNT)),
        dataset,
        measurements: Vec::new(),
    };
    embedded::create_runtime(arguments.threads.get())?.block_on(benchmark.run())?;
    println!("{}", serde_json::to_string(&benchmark.measurements)?);
    Ok(())
}

impl Benchmark<'_> {
    async fn run(&mut self) -> Result<()> {
        let Arguments { rows, uncovered_rows, .. } = *self.arguments;
        let (environment, store) = (self.environment.clone(), self.store.clone());
        embedded::ingest_rows(&environment, store.clone(), &self.dataset, rows, FILE_ROW_COUNT)
            .await?;
        embedded::build_index(&environment, store.clone()).await?;

        let node = self.start_node(embedded::create_node_options(&[Role::Query])).await?;
        let status = node.get_table_status(TABLE).await?;
        let default = BatchSearchRequest::new([Vec::new()], K);
        let batch = BatchSearchRequest::new(vec![Vec::new(); BATCH_SIZE], K);
        let pinned = BatchSearchRequest { snapshot: Some(status.snapshot), ..default.clone() };
        for (name, request) in [
            ("default", default.clone()),
            ("k=100", BatchSearchRequest { k: 100, ..default.clone() }),
            ("k=1000", BatchSearchRequest { k: 1000, ..default.clone() }),
            ("batch", batch.clone()),
            ("rescore", BatchSearchRequest { rescore: true, ..default.clone() }),
            ("columns", BatchSearchRequest { columns: vec!["id".to_owned()], ..default.clone() }),
            ("exact", BatchSearchRequest { exact: true, ..default.clone() }),
            ("exact batch", BatchSearchRequest { exact: true, ..batch }),
        ] {
            self.measure(name, &node, &request).await?;
        }
        node.stop().await;
        self.measure_memory_limits(status.index_size_bytes as usize, &default).await?;

        let node = self.start_node(embedded::create_node_options(&[Role::Query])).await?;
        let deleted_ids = (0..rows as i64).step_by(2).take(1_000_000).map(RowId::Int64);
        node.delete(TABLE, deleted_ids.collect(), None).await?;
        self.measure("tombstones on every second row", &node, &default).await?;
        self.measure("pinned, same generation", &node, &pinned).await?;
        node.request_rebuild(TABLE, None).await?;
        node.stop().await;
        embedded::build_index(&environment, store).await?;

        let node = self.start_node(embedded::create_node_options(&[Role::Query])).await?;
        self.measure("pinned, replaced generation", &node, &pinned).await?;
        let new_rows = rows..rows + uncovered_rows;
        embedded::append_rows(&environment, &node, &self.dataset, new_rows, FILE_ROW_COUNT).await?;
        self.measure("no index node", &node, &default).await
    }

    async fn measure_memory_limits(
        &mut self,
        index_size_bytes: usize,
        request: &BatchSearchRequest,
    ) -> Result<()> {
        let cache_directory = tempfile::tempdir()?;
        let disk_cache = DiskCache::open(cache_directory.path(), 2 * index_size_bytes as u64)?;
        for (name, divisor, disk_cache) in [
            ("memory 1/2 of the index, disk cache", 2, Some(disk_cache.clone())),
            ("memory 1/3 of the index, disk cache", 3, Some(disk_cache.clone())),
            ("memory 1/4 of the index, disk cache", 4, Some(disk_cache.clone())),
            ("memory 1/5 of the index, disk cache", 5, Some(disk_cache.clone())),
            ("memory 1/20 of the index, disk cache", 20, Some(disk_cache)),
            ("memory 1/5 of the index, no disk cache", 5, None),
        ] {
            let mut options = embedded::create_node_options(&[Role::Query]);
            (options.query.memory_bytes, options.disk_cache) =
                (index_size_bytes / divisor, disk_cache);
            let node = self.start_node(options).await?;
            self.measure(name, &node, request).await?;
            node.stop().await;
        }
        Ok(())
    }

    async fn start_node(&self, options: NodeOptions) -> Result<Node> {
        let node = embedded::start_node(&self.environment, self.store.clone(), options).await?;
        node.wait_until_ready().await;
        Ok(node)
    }

    /// `template` has one placeholder for each vector of a call.
    async fn measure(
        &mut self,
        name: &'static str,
        node: &Node,
        template: &BatchSearchRequest,
    ) -> Result<()> {
        let client_count = 2 * self.arguments.threads.get();
        let duration = Duration::from_secs(self.arguments.seconds);
        let run_clients = || {
            try_join_all((0..client_count).map(|client| {
                let first_query = client * self.queries.nrows() / client_count;
                let (node, queries, template) =
                    (node.clone(), self.queries.clone(), template.clone());
                self.environment.spawn_scoped(run_client(
                    node,
                    queries,
                    first_query,
                    template,
                    duration,
                ))
            }))
        };
        run_clients().await?;
        let start = Instant::now();
        let (call_counts, read_counts): (Vec<u64>, Vec<u64>) =
            run_clients().await?.into_iter().unzip();
        let (seconds, call_count) =
            (start.elapsed().as_secs_f64(), call_counts.iter().sum::<u64>() as f64);
        let query_count = call_count * template.vectors.len() as f64;
        let measurement = Measurement {
            name,
            qps: query_count / seconds,
            mean_latency_ms: 1e3 * seconds * client_count as f64 / call_count,
            mean_read_count: read_counts.iter().sum::<u64>() as f64 / query_count,
        };
        let Measurement { qps, mean_latency_ms, mean_read_count, .. } = measurement;
        eprintln!(
            "{name:<40}{qps:>9.0}/s {mean_latency_ms:>9.2} ms a call {mean_read_count:>8.1} reads"
        );
        self.measurements.push(measurement);
        Ok(())
    }
}

/// Returns the number of calls, and of the store reads that they waited for.
async fn run_client(
    node: Node,
    queries: Arc<Vectors>,
    first_query: usize,
    template: BatchSearchRequest,
    duration: Duration,
) -> Result<(u64, u64)> {
    let (start, mut call_count, mut read_count) = (Instant::now(), 0, 0);
    let mut vectors =
        (first_query..).map(|index| queries.row(index % queries.nrows()).to_vec().into());
    while start.elapsed() < duration {
        let mut request = template.clone();
        request.vectors = vectors.by_ref().take(template.vectors.len()).collect();
        let stats = if let [_] = request.vectors[..] {
            let BatchSearchRequest { mut vectors, k, snapshot, exact, rescore, columns } = request;
            let vector = vectors.remove(0);
            let request = SearchRequest { vector, k, snapshot, exact, rescore, columns };
            embedded::retry_refusals(|| node.search(TABLE, request.clone())).await?.stats
        } else {
            embedded::retry_refusals(|| node.search_batch(TABLE, request.clone())).await?.stats
        };
        (call_count, read_count) = (call_count + 1, read_count + stats.storage_read_count);
        // A warm search never waits, so this task would keep the thread to itself.
        tokio::task::yield_now().await;
    }
    Ok((call_count, read_count))
}
