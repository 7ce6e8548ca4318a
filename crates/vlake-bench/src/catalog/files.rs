//! `vlake-bench files`: commits, searches, a cold start and a GC round on a table with many files.
//!
//! The nodes run in this process on an in-memory store with S3 latency. The rows are in at most
//! 10,000 files, which are spread evenly over the file list. The other files have no rows and empty
//! objects, but their records have the size of real ones and take the same path through the catalog.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::{try_join, try_join_all};
use serde::Serialize;
use tokio::time::sleep;
use vlake_catalog::{DataFile, IdempotencyKey, ObjectKind, Operation, Table};
use vlake_client::{CreateTableRequest, RowFormat};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::Environment;
use vlake_node::{Node, NodeOptions};
use vlake_storage::{InstrumentedStore, LatencyProfile, MemoryStore, RequestKind, Store};
use vlake_workload::live::{K, LatencySummary};
use vlake_workload::{Dataset, QueryClass};

use super::measure_open_loop;
use crate::data::{FloatType, write_parquet};
use crate::embedded::{TABLE, create_runtime, search_query};

const MAX_ROW_FILE_COUNT: usize = 10_000;
const FILES_PER_COMMIT: usize = 10;
const COMMIT_ROW_COUNT: usize = 100;
/// Short, so that the fence and expiry pass the files as they would in a table that grew slowly.
const RETENTION: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 10_000_000)]
    files: usize,
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 500.0)]
    search_rate: f64,
    #[arg(long, default_value_t = 10.0)]
    commit_rate: f64,
    /// The length of the run, which a warm-up of a quarter of that precedes.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

#[derive(Serialize)]
struct Output {
    file_count: u64,
    log_entry_count: u64,
    /// From the start of a new node until its first answer.
    cold_start: Cost,
    search_latency: LatencySummary,
    commit_latency: LatencySummary,
    /// What the serving node's catalog has cached after the run.
    catalog_cache_bytes: u64,
    largest_checkpoint_root_bytes: u64,
    gc_round: Cost,
}

#[derive(Serialize)]
struct Cost {
    seconds: f64,
    read_count: u64,
    read_bytes: u64,
    list_count: u64,
}

struct Lake {
    environment: Environment,
    store: Arc<MemoryStore>,
    network: LocalNetwork,
    dataset: Dataset,
}

impl Lake {
    fn create_store(&self, latency: Option<LatencyProfile>) -> Arc<InstrumentedStore> {
        let store = InstrumentedStore::new(self.store.clone(), self.environment.clone());
        store.set_latency(latency);
        Arc::new(store)
    }

    async fn start_node(&self, name: &str, roles: &[Role], store: Arc<dyn Store>) -> Result<Node> {
        let mut options = NodeOptions::new(name, roles, 16 << 30);
        options.catalog.staging_grace = RETENTION;
        let transport = self.network.create_transport(&self.environment, name);
        Ok(Node::start(self.environment.clone(), store, transport, options).await?)
    }

    async fn append_rows(&self, node: &Node, start: usize, row_count: usize) -> Result<()> {
        let mut content = Vec::new();
        write_parquet(&self.dataset, start..start + row_count, FloatType::Float32, &mut content)?;
        node.append(TABLE, RowFormat::Parquet, content.into(), Some(start.to_string())).await?;
        Ok(())
    }

    /// The records have the layout of `template`, so that they have a real size. No reader opens them.
    async fn append_empty_files(
        &self,
        table: &Table,
        template: &DataFile,
        count: usize,
    ) -> Result<()> {
        let (head, mut files) = (table.get_cached_head()?, Vec::new());
        for _ in 0..count {
            let path = head.create_staged_path(ObjectKind::DataFile);
            self.store.put(&path, Default::default()).await?;
            files.push(DataFile {
                path,
                size_bytes: 0,
                row_count: 0,
                index: None,
                ..template.clone()
            });
        }
        let key = IdempotencyKey { key: files[0].path.to_string(), content_hash: 0 };
        table.commit_with_key(&head, Operation::Append { files }, Some(&key)).await?;
        Ok(())
    }

    async fn fill_table(&self, arguments: &Arguments) -> Result<()> {
        let node = self.start_node("loader:1", &[Role::Ingest], self.create_store(None)).await?;
        let mut request = CreateTableRequest::new(TABLE, self.dataset.get_dimension());
        request.retention_seconds = RETENTION.as_secs();
        node.create_table(request, None).await?;
        let table = node.get_catalog().open_table(TABLE).await?;
        let catalog = node.get_catalog().clone();
        let _gc =
            self.environment.spawn_scoped(async move { catalog.run_garbage_collection().await });

        let row_file_count = arguments.files.min(arguments.rows).min(MAX_ROW_FILE_COUNT);
        let (row_count, empty_count) =
            (arguments.rows / row_file_count, arguments.files / row_file_count - 1);
        for index in 0..row_file_count {
            self.append_rows(&node, index * row_count, row_count).await?;
            let head = table.get_cached_head()?;
            let template = head.get_file(head.get_next_file_id() - 1).await?;
            let counts = (0..empty_count).step_by(FILES_PER_COMMIT);
            let counts: Vec<_> =
                counts.map(|start| FILES_PER_COMMIT.min(empty_count - start)).collect();
            for batch in counts.chunks(4) {
                try_join_all(
                    batch.iter().map(|it| self.append_empty_files(&table, &template, *it)),
                )
                .await?;
            }
        }
        node.stop().await;
        Ok(())
    }

    /// Also lets the history of the load expire.
    async fn build_index(&self) -> Result<()> {
        let node = self.start_node("builder:1", &[Role::Index], self.create_store(None)).await?;
        while node.get_table_status(TABLE).await?.uncovered_file_count > 0 {
            sleep(Duration::from_millis(200)).await;
        }
        let covered_snapshot = node.get_table_status(TABLE).await?.snapshot;
        while node.collect_garbage(TABLE).await?.oldest_snapshot < covered_snapshot {
            sleep(Duration::from_secs(1)).await;
        }
        node.stop().await;
        Ok(())
    }
}

async fn measure_cost<T>(
    store: &InstrumentedStore,
    work: impl Future<Output = Result<T>>,
) -> Result<(T, Cost)> {
    let start = Instant::now();
    let value = work.await?;
    let [gets, heads, lists] =
        [RequestKind::Get, RequestKind::Head, RequestKind::List].map(|kind| store.get_totals(kind));
    let cost = Cost {
        seconds: start.elapsed().as_secs_f64(),
        read_count: gets.request_count + heads.request_count,
        read_bytes: gets.size_bytes,
        list_count: lists.request_count,
    };
    Ok((value, cost))
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    // The load is a chain of small commits, which is fastest without any thread handoff.
    let loading_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (store, dataset) = (Arc::new(MemoryStore::new()), Dataset::generate(0, 64));
    let environment = Environment::for_test(0);
    let lake = Lake { environment, store, network: LocalNetwork::new(), dataset };
    let start = Instant::now();
    loading_runtime.block_on(lake.fill_table(arguments))?;
    drop(loading_runtime);
    eprintln!("loaded after {:.1?}", start.elapsed());
    let lake = Lake { environment: Environment::for_system(arguments.threads), ..lake };
    create_runtime(arguments.threads)?.block_on(measure_table(&lake, arguments))
}

async fn measure_table(lake: &Lake, arguments: &Arguments) -> Result<()> {
    let start = Instant::now();
    lake.build_index().await?;
    eprintln!("indexed and collected after {:.1?}", start.elapsed());

    let create_store = || lake.create_store(Some(LatencyProfile::S3));
    let (store, queries) =
        (create_store(), lake.dataset.read_queries(QueryClass::InDistribution, 20_000));
    let search = async |node: &Node, index: usize| {
        // A refused search is repeated, and its wait counts as latency.
        while node.get_query_engine().check_admission().is_err() {
            sleep(Duration::from_millis(1)).await;
        }
        let (ids, _) = search_query(node, &queries, index % queries.nrows()).await?;
        ensure!(ids.len() == K, "a search returned {} results", ids.len());
        Ok(())
    };
    let start_cold_node = async {
        let node = lake.start_node("query:1", &[Role::Query, Role::Ingest], store.clone()).await?;
        search(&node, 0).await.map(|()| node)
    };
    let (node, cold_start) = measure_cost(&store, start_cold_node).await?;
    let indexer = lake.start_node("indexer:1", &[Role::Index], create_store()).await?;
    node.wait_until_ready().await;

    let duration = Duration::from_secs(arguments.seconds);
    let warm_up = async |index| search(&node, queries.nrows() - 1 - index % queries.nrows()).await;
    measure_open_loop(arguments.search_rate, duration / 4, 1000, warm_up).await?;
    let append = async |index| {
        lake.append_rows(&node, arguments.rows + index * COMMIT_ROW_COUNT, COMMIT_ROW_COUNT).await
    };
    let (search_latency, commit_latency) = try_join(
        measure_open_loop(arguments.search_rate, duration, 1000, async |it| {
            search(&node, it).await
        }),
        measure_open_loop(arguments.commit_rate, duration, 64, append),
    )
    .await?;
    let status = node.get_table_status(TABLE).await?;
    let catalog_cache_bytes = node.get_catalog().get_cache_size_bytes();
    indexer.stop().await;
    node.stop().await;

    let store = create_store();
    let collector = vlake_catalog::Catalog::new(
        lake.environment.clone(),
        store.clone(),
        None,
        Default::default(),
    );
    let collect = async { Ok(collector.open_table(TABLE).await?.collect_garbage().await?) };
    let (_, gc_round) = measure_cost(&store, collect).await?;
    let objects = lake.store.list_all(&format!("{TABLE}/objects")).await?;
    let roots = objects.iter().filter(|object| object.path.ends_with(".checkpoint"));
    let output = Output {
        file_count: status.file_count,
        log_entry_count: status.snapshot,
        cold_start,
        search_latency,
        commit_latency,
        catalog_cache_bytes,
        largest_checkpoint_root_bytes: roots.map(|root| root.size_bytes).max().unwrap_or(0),
        gc_round,
    };
    println!("{}", serde_json::to_string(&output)?);
    Ok(())
}
