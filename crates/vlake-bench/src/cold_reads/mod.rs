//! `vlake-bench cold-reads`: the store reads and the latency of one search at a time, with S3
//! latency and nothing cached, for several layouts of the same rows.

mod layout;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use vlake_cluster::Role;
use vlake_core::{Environment, Metric};
use vlake_index::{Branch, IndexOptions, Model, ShardMap, Transform};
use vlake_node::Node;
use vlake_storage::{
    CloudOptions, InstrumentedStore, LatencyProfile, RequestKind, Store, open_store,
};
use vlake_workload::live::{K, Latencies, LatencySummary};
use vlake_workload::{GroundTruth, QueryClass, RowSource, Vectors};

use self::layout::Layout;
use crate::data::DataArguments;
use crate::embedded::{self, TABLE};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value = "1000")]
    file_rows: NonZeroUsize,
    /// The number of objects over which the split layout spreads each cluster.
    #[arg(long, default_value = "25")]
    split_count: NonZeroUsize,
    #[arg(long, default_value_t = 100)]
    queries: usize,
    #[command(flatten)]
    data: DataArguments,
}

/// Means over the queries.
#[derive(Serialize)]
struct Report {
    layout: String,
    /// Successful reads of any object. The probe for a newer snapshot finds none.
    read_count: f64,
    read_bytes: f64,
    probed_cluster_count: f64,
    recall: f64,
    #[serde(flatten)]
    latency: LatencySummary,
}

struct Answer {
    ids: Vec<i64>,
    probed_cluster_count: u64,
    latency: Duration,
}

/// The sums over the searches of one layout.
#[derive(Default)]
struct Totals {
    read_count: u64,
    read_bytes: u64,
    probed_cluster_count: u64,
    latencies: Latencies,
    results: Vec<Vec<i64>>,
}

struct Benchmark {
    environment: Environment,
    store: Arc<InstrumentedStore>,
    queries: Vectors,
    truth: GroundTruth,
}

#[tokio::main]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let (row_count, file_row_count) =
        (arguments.rows.min(dataset.get_row_count()), arguments.file_rows.get());
    let directory = tempfile::tempdir()?;
    let environment = Environment::for_system(rayon::current_num_threads());
    let store = open_store(&directory.path().to_string_lossy(), &CloudOptions::default())?;
    let store = Arc::new(InstrumentedStore::new(store, environment.clone()));
    embedded::ingest_rows(&environment, store.clone(), &dataset, row_count, file_row_count).await?;
    embedded::build_index(&environment, store.clone()).await?;
    let queries = dataset.read_queries(QueryClass::InDistribution, arguments.queries);
    let truth =
        GroundTruth::compute(&dataset.take_rows(row_count), &queries, Metric::Cosine, K, |_, _| {
            true
        });
    let benchmark = Benchmark { environment, store: store.clone(), queries, truth };

    let node = benchmark.start_node(Role::Ingest).await?;
    let snapshot = node.get_catalog().open_table(TABLE).await?.get_fresh_head().await?;
    let generation = snapshot.get_generation().context("the table has no generation")?;
    node.stop().await;
    let global_model = Model::decode(&store.get(&generation.model.path).await?)?;
    let file_model = train_one_cluster(&dataset.read_rows(0..row_count.min(file_row_count)))?;
    let split_count = arguments.split_count.get();
    for (name, model, object_count) in [
        ("an index for each file".to_owned(), &file_model, row_count.div_ceil(file_row_count)),
        (format!("global clusters in {split_count} pieces"), &global_model, split_count),
        ("global clusters in one piece".to_owned(), &global_model, 1),
    ] {
        store.set_latency(None);
        let layout = Layout::write(&*store, model, &dataset, row_count, object_count).await?;
        store.set_latency(Some(LatencyProfile::S3));
        let totals = benchmark.search_layout(&layout, generation.search_effort).await?;
        benchmark.print_report(name, totals)?;
    }
    benchmark.print_report(
        "vlake, a new node for each query".to_owned(),
        benchmark.search_new_nodes().await?,
    )?;
    benchmark.print_report("vlake, a warm node".to_owned(), benchmark.search_warm_node().await?)
}

/// With one cluster, a file's segment is an index of that file alone, whose lists are the cells.
fn train_one_cluster(sample: &Vectors) -> Result<Model> {
    let values = sample.as_slice().context("rows are not row-major")?;
    let transform = Transform::train(Metric::Cosine, sample.ncols(), values, &[], 0, 0);
    let branches = vec![Branch::train(&transform, &transform.apply(values), 1, 0)];
    Ok(Model::new(transform, branches, IndexOptions::default(), 1, ShardMap::default()))
}

impl Benchmark {
    async fn search_layout(&self, layout: &Layout<'_>, effort: f32) -> Result<Totals> {
        let mut totals = Totals::default();
        for query in self.queries.outer_iter() {
            self.measure_search(&mut totals, layout.search(&query.to_vec(), effort)).await?;
        }
        Ok(totals)
    }

    /// Each node knows only the catalog's head, so its reads include the model, the shards'
    /// directories and the file list. Without the query role, it loads nothing in the background.
    async fn search_new_nodes(&self) -> Result<Totals> {
        let mut totals = Totals::default();
        for index in 0..self.queries.nrows() {
            let node = self.start_node(Role::Ingest).await?;
            self.search_node(&mut totals, &node, index).await?;
            node.stop().await;
        }
        Ok(totals)
    }

    async fn search_warm_node(&self) -> Result<Totals> {
        let (node, mut totals) = (self.start_node(Role::Query).await?, Totals::default());
        for index in 0..self.queries.nrows() {
            self.search_node(&mut totals, &node, index).await?;
        }
        node.stop().await;
        Ok(totals)
    }

    async fn start_node(&self, role: Role) -> Result<Node> {
        self.store.set_latency(None);
        let mut options = embedded::create_node_options(&[role]);
        // The recall monitor repeats a node's first search, and its reads would count as that search's.
        options.query.monitor_cpu_share = 0.0;
        let node = embedded::start_node(&self.environment, self.store.clone(), options).await?;
        node.wait_until_ready().await;
        node.get_table_status(TABLE).await?;
        self.store.set_latency(Some(LatencyProfile::S3));
        Ok(node)
    }

    async fn search_node(&self, totals: &mut Totals, node: &Node, index: usize) -> Result<()> {
        let search = async {
            let start = Instant::now();
            let (ids, stats) = embedded::search_query(node, &self.queries, index).await?;
            Ok(Answer {
                ids,
                probed_cluster_count: stats.probed_cluster_count,
                latency: start.elapsed(),
            })
        };
        self.measure_search(totals, search).await
    }

    async fn measure_search(
        &self,
        totals: &mut Totals,
        search: impl Future<Output = Result<Answer>>,
    ) -> Result<()> {
        let before = self.store.get_totals(RequestKind::Get);
        let Answer { ids, probed_cluster_count, latency } = search.await?;
        totals.latencies.record(latency);
        let after = self.store.get_totals(RequestKind::Get);
        totals.read_count +=
            (after.request_count - after.miss_count) - (before.request_count - before.miss_count);
        totals.read_bytes += after.size_bytes - before.size_bytes;
        totals.probed_cluster_count += probed_cluster_count;
        totals.results.push(ids);
        Ok(())
    }

    fn print_report(&self, layout: String, totals: Totals) -> Result<()> {
        let compute_mean = |sum: u64| sum as f64 / self.queries.nrows() as f64;
        let report = Report {
            layout,
            read_count: compute_mean(totals.read_count),
            read_bytes: compute_mean(totals.read_bytes),
            probed_cluster_count: compute_mean(totals.probed_cluster_count),
            recall: self.truth.compute_mean_recall(totals.results),
            latency: totals.latencies.summarize(),
        };
        println!("{}", serde_json::to_string(&report)?);
        Ok(())
    }
}
