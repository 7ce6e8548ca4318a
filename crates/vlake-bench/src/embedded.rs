//! Nodes inside the benchmark's process.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use vlake_client::{CreateTableRequest, RowFormat, RowId, SearchRequest, SearchStats};
use vlake_cluster::{LocalNetwork, Role};
use vlake_core::{Environment, ErrorKind, Priority};
use vlake_node::{Node, NodeOptions};
use vlake_storage::Store;
use vlake_workload::live::K;
use vlake_workload::{Dataset, RowSource, Vectors};

use crate::data::{FloatType, write_parquet_with_ids};

pub const TABLE: &str = "bench";
const ADDRESS: &str = "embedded:0";
/// High enough that the whole index of any static data set is cached.
const MEMORY_LIMIT_BYTES: usize = 32 << 30;

pub fn create_runtime(thread_count: usize) -> Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    // As in a server with `MEMORY_LIMIT_BYTES`.
    builder.on_thread_unpark(vlake_allocator::enable_thread_cache);
    Ok(builder.worker_threads(thread_count).enable_all().build()?)
}

pub fn create_node_options(roles: &[Role]) -> NodeOptions {
    NodeOptions::new(ADDRESS, roles, MEMORY_LIMIT_BYTES)
}

/// Starts the only node of its cluster.
pub async fn start_node(
    environment: &Environment,
    store: Arc<dyn Store>,
    options: NodeOptions,
) -> Result<Node> {
    let transport = LocalNetwork::new().create_transport(environment, ADDRESS);
    Ok(Node::start(environment.clone(), store, transport, options).await?)
}

/// Creates [`TABLE`] and appends the first `row_count` rows, with no index node running.
pub async fn ingest_rows(
    environment: &Environment,
    store: Arc<dyn Store>,
    dataset: &Arc<Dataset>,
    row_count: usize,
    file_row_count: usize,
) -> Result<()> {
    let node = &start_node(environment, store, create_node_options(&[Role::Ingest])).await?;
    node.create_table(CreateTableRequest::new(TABLE, dataset.get_dimension()), None).await?;
    let appender = Appender { environment, dataset, file_row_count, id_size_bytes: None };
    appender.append_rows(node, 0..row_count).await?;
    node.stop().await;
    Ok(())
}

/// Appends a data set's rows to [`TABLE`].
pub struct Appender<'a> {
    pub environment: &'a Environment,
    pub dataset: &'a Arc<Dataset>,
    pub file_row_count: usize,
    /// Makes the ids strings.
    pub id_size_bytes: Option<usize>,
}

impl Appender<'_> {
    /// Appends those of `rows` that the data set has.
    pub async fn append_rows(&self, node: &Node, rows: Range<usize>) -> Result<()> {
        let Self { environment, dataset, file_row_count, id_size_bytes } = *self;
        let row_end = rows.end.min(dataset.get_row_count());
        let append_file = |start: usize| async move {
            let (dataset, rows) = (dataset.clone(), start..row_end.min(start + file_row_count));
            let encode_file = move || {
                let (mut content, float_type) = (Vec::new(), FloatType::Float32);
                write_parquet_with_ids(&*dataset, rows, float_type, id_size_bytes, &mut content)
                    .map(|()| content)
            };
            let content = environment.get_compute().run(Priority::Foreground, encode_file).await?;
            let content = Bytes::from(content);
            retry_refusals(|| node.append(TABLE, RowFormat::Parquet, content.clone(), None))
                .await?;
            anyhow::Ok(())
        };
        let starts = (rows.start..row_end).step_by(file_row_count);
        let concurrency = 2 * environment.get_compute().get_thread_count();
        stream::iter(starts).map(append_file).buffer_unordered(concurrency).try_collect().await
    }
}

/// Builds the next generation of [`TABLE`], and returns the time until it is published.
pub async fn build_index(environment: &Environment, store: Arc<dyn Store>) -> Result<Duration> {
    let start = Instant::now();
    // The query role calibrates the generation.
    let options = create_node_options(&[Role::Query, Role::Index]);
    let node = start_node(environment, store, options).await?;
    // The indexer starts by itself, unless the table is so small that an exact scan is cheaper.
    wait_for_generation(&node, start + Duration::from_secs(2)).await?;
    let duration = start.elapsed();
    node.stop().await;
    Ok(duration)
}

/// Returns when `node` has the next generation of [`TABLE`]. Requests a rebuild if none runs after `request_time`.
pub async fn wait_for_generation(node: &Node, request_time: Instant) -> Result<()> {
    let previous_generation = node.get_table_status(TABLE).await?.generation;
    loop {
        let status = node.get_table_status(TABLE).await?;
        if status.generation > previous_generation {
            return Ok(());
        }
        if status.rebuild.is_none() && Instant::now() > request_time {
            node.request_rebuild(TABLE, None).await?;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// A stall of the machine or a long search can cause a refusal. The wait counts as search time.
pub async fn retry_refusals<T, Call: Future<Output = vlake_core::Result<T>>>(
    call: impl Fn() -> Call,
) -> Result<T> {
    loop {
        match call().await {
            Err(error) if error.kind() == ErrorKind::Overloaded => {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            result => return Ok(result?),
        }
    }
}

/// Returns the ids of the `K` results.
pub async fn search_query(
    node: &Node,
    queries: &Vectors,
    index: usize,
) -> Result<(Vec<i64>, SearchStats)> {
    let search = || node.search(TABLE, SearchRequest::new(queries.row(index).to_vec(), K));
    let response = retry_refusals(search).await?;
    let ids = response.results.into_iter().map(|result| get_int64(result.id));
    Ok((ids.collect::<Result<_>>()?, response.stats))
}

pub fn get_int64(id: RowId) -> Result<i64> {
    match id {
        RowId::Int64(value) => Ok(value),
        RowId::String(value) => bail!("id {value:?} is not an int64"),
    }
}
