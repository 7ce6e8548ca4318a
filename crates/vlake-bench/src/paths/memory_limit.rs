//! `vlake-bench memory-limit`: the rate of default searches when the index exceeds the memory.

use std::path::PathBuf;

use anyhow::Result;
use vlake_client::BatchSearchRequest;
use vlake_cluster::Role;
use vlake_node::{MemoryPlan, NodeOptions};
use vlake_storage::DiskCache;
use vlake_workload::live::K;

use super::meter::{Meter, MeterArguments};
use super::{FILE_ROW_COUNT, Setup};
use crate::data::DataArguments;
use crate::embedded::{self, TABLE};

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 2_000_000)]
    rows: usize,
    /// Keeps the table and the disk cache here. A later run with the same data flags reuses them.
    #[arg(long, value_name = "DIRECTORY")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    meter: MeterArguments,
    #[command(flatten)]
    data: DataArguments,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    embedded::create_runtime(arguments.meter.threads.get())?.block_on(measure_limits(arguments))
}

async fn measure_limits(arguments: &Arguments) -> Result<()> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = arguments.directory.as_deref().unwrap_or(temporary_directory.path());
    let store_directory = directory.join("store");
    std::fs::create_dir_all(&store_directory)?;
    let is_new = store_directory.read_dir()?.next().is_none();
    let setup = Setup::open(&arguments.meter, &arguments.data, &store_directory)?;
    let Setup { environment, store, dataset } = &setup;
    if is_new {
        let file_row_count = 10 * FILE_ROW_COUNT;
        embedded::ingest_rows(environment, store.clone(), dataset, arguments.rows, file_row_count)
            .await?;
        embedded::build_index(environment, store.clone()).await?;
    }

    let mut meter = Meter::new(&arguments.meter, environment, dataset);
    let request = BatchSearchRequest::new([Vec::new()], K);
    let unlimited = embedded::create_node_options(&[Role::Query]);
    let node = setup.start_ready_node(unlimited.clone()).await?;
    let index_size_bytes = node.get_table_status(TABLE).await?.index_size_bytes as usize;
    let expected = meter.search_exactly(&node, K).await?;
    meter.measure_searches("whole index in memory", &node, &request, &expected).await?;
    node.stop().await;

    let disk_cache = DiskCache::open(&directory.join("cache"), 2 * index_size_bytes as u64)?;
    let limit_engine = |divisor: usize| {
        let mut options = NodeOptions { disk_cache: Some(disk_cache.clone()), ..unlimited.clone() };
        options.query.memory_bytes = index_size_bytes / divisor;
        options
    };
    let mut limited_process = limit_engine(1);
    limited_process.query.memory_bytes =
        MemoryPlan::new(&[Role::Query], index_size_bytes / 5).query_bytes;
    for (name, options) in [
        ("engine 1/3 of the index, disk cache", limit_engine(3)),
        ("engine 1/5 of the index, disk cache", limit_engine(5)),
        ("process 1/5 of the index, disk cache", limited_process),
        ("engine 1/20 of the index, disk cache", limit_engine(20)),
        (
            "engine 1/5 of the index, store only",
            NodeOptions { disk_cache: None, ..limit_engine(5) },
        ),
    ] {
        if meter.is_selected(name) {
            let node = setup.start_ready_node(options).await?;
            meter.measure_searches(name, &node, &request, &expected).await?;
            node.stop().await;
        }
    }
    println!("{}", serde_json::to_string(&meter.measurements)?);
    Ok(())
}
