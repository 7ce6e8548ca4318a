//! `vlake-bench paths`: the rate of each kind of search other than the main one, in process.

pub mod memory_limit;
mod meter;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use vlake_client::{BatchSearchRequest, CreateTableRequest, MAX_K, RowId};
use vlake_cluster::Role;
use vlake_core::{Environment, IdType};
use vlake_node::{Node, NodeOptions};
use vlake_storage::{CloudOptions, Store, open_store};
use vlake_workload::Dataset;
use vlake_workload::live::K;

use self::meter::{Meter, MeterArguments};
use crate::data::{DataArguments, format_string_id};
use crate::embedded::{self, Appender, TABLE};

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
    /// Makes the ids strings of this length.
    #[arg(long, value_name = "BYTES")]
    string_id_size: Option<usize>,
    #[command(flatten)]
    meter: MeterArguments,
    #[command(flatten)]
    data: DataArguments,
}

/// The store, threads and data of a benchmark's nodes.
struct Setup {
    environment: Environment,
    store: Arc<dyn Store>,
    dataset: Arc<Dataset>,
}

impl Setup {
    fn open(meter: &MeterArguments, data: &DataArguments, store_directory: &Path) -> Result<Self> {
        Ok(Self {
            environment: Environment::for_system(meter.threads.get()),
            store: open_store(&store_directory.to_string_lossy(), &CloudOptions::default())?,
            dataset: Arc::new(data.open_dataset()?),
        })
    }

    async fn start_ready_node(&self, options: NodeOptions) -> Result<Node> {
        let node = embedded::start_node(&self.environment, self.store.clone(), options).await?;
        node.wait_until_ready().await;
        Ok(node)
    }
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    embedded::create_runtime(arguments.meter.threads.get())?.block_on(measure_paths(arguments))
}

async fn measure_paths(arguments: &Arguments) -> Result<()> {
    let Arguments { rows, uncovered_rows, string_id_size: id_size_bytes, .. } = *arguments;
    let directory = tempfile::tempdir()?;
    let setup = Setup::open(&arguments.meter, &arguments.data, directory.path())?;
    let Setup { environment, store, dataset } = &setup;
    let appender = Appender { environment, dataset, file_row_count: FILE_ROW_COUNT, id_size_bytes };
    let start_node = |role| setup.start_ready_node(embedded::create_node_options(&[role]));

    let node = start_node(Role::Ingest).await?;
    let id_type = id_size_bytes.map_or(IdType::Int64, |_| IdType::String);
    let table = CreateTableRequest::new(TABLE, dataset.get_dimension());
    node.create_table(CreateTableRequest { id_type, ..table }, None).await?;
    appender.append_rows(&node, 0..rows).await?;
    node.stop().await;
    embedded::build_index(environment, store.clone()).await?;

    let mut meter = Meter::new(&arguments.meter, environment, dataset);
    let node = start_node(Role::Query).await?;
    let snapshot = node.get_table_status(TABLE).await?.snapshot;
    let original = meter.search_exactly(&node, MAX_K).await?;
    let default = BatchSearchRequest::new([Vec::new()], K);
    let largest = BatchSearchRequest { k: MAX_K, ..default.clone() };
    let batch = BatchSearchRequest::new(vec![Vec::new(); BATCH_SIZE], K);
    let pinned = BatchSearchRequest { snapshot: Some(snapshot), ..default.clone() };
    for (name, request) in [
        ("default", default.clone()),
        ("k=100", BatchSearchRequest { k: 100, ..default.clone() }),
        ("k=1000", largest.clone()),
        ("batch", batch.clone()),
        ("rescore", BatchSearchRequest { rescore: true, ..default.clone() }),
        ("columns", BatchSearchRequest { columns: vec!["id".to_owned()], ..default.clone() }),
        ("exact", BatchSearchRequest { exact: true, ..default.clone() }),
        ("exact batch", BatchSearchRequest { exact: true, ..batch }),
    ] {
        meter.measure_searches(name, &node, &request, &original).await?;
    }

    let create_id = |number: usize| match id_size_bytes {
        None => RowId::Int64(number as i64),
        Some(size_bytes) => RowId::String(format_string_id(number, size_bytes).into()),
    };
    node.delete(TABLE, (0..rows).step_by(2).take(1_000_000).map(create_id).collect(), None).await?;
    let remaining = meter.search_exactly(&node, K).await?;
    meter.measure_searches("tombstones on every second row", &node, &default, &remaining).await?;
    meter.measure_searches("pinned, same generation", &node, &pinned, &original).await?;
    node.request_rebuild(TABLE, None).await?;
    node.stop().await;
    embedded::build_index(environment, store.clone()).await?;

    // The node loads only the new generation, so these searches take the cold path.
    let node = start_node(Role::Query).await?;
    meter.measure_searches("pinned, replaced generation", &node, &pinned, &original).await?;
    let pinned = BatchSearchRequest { snapshot: Some(snapshot), ..largest };
    meter
        .measure_searches("pinned, replaced generation, k=1000", &node, &pinned, &original)
        .await?;
    appender.append_rows(&node, rows..rows + uncovered_rows).await?;
    let extended = meter.search_exactly(&node, K).await?;
    meter.measure_searches("no index node", &node, &default, &extended).await?;
    println!("{}", serde_json::to_string(&meter.measurements)?);
    Ok(())
}
