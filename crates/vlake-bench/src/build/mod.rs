//! `vlake-bench build`.

pub mod amplification;
pub mod table;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use vlake_catalog::{Snapshot, TableSettings};
use vlake_core::{Environment, IdType};
use vlake_storage::{CloudOptions, open_store};
use vlake_workload::{Dataset, RowSource, Vectors};

use self::table::{DirectTable, get_index_size_bytes, is_idle};
use crate::data::{DataArguments, FloatType};
use crate::embedded::TABLE;
use crate::live::cluster::{ClusterArguments, LocalCluster};

/// Replaced generations must not fill the disk.
const RETENTION_SECONDS: u64 = 1;
/// A table that is idle twice, this far apart, has no merge or fold pending.
const SETTLING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The rows of the table. A table that exists in the store is used as it is.
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value = "1000")]
    file_rows: NonZeroUsize,
    #[arg(long, default_value = "float32")]
    float_type: FloatType,
    /// Gives the rows string ids of this length instead of int64 ids.
    #[arg(long, value_name = "BYTES")]
    id_size: Option<usize>,
    /// Deletes this many rows of a new table before its first build.
    #[arg(long, default_value_t = 0)]
    deleted_rows: usize,
    /// Makes every third row a copy of the first.
    #[arg(long)]
    identical_rows: bool,
    /// The number of builds. The time of a table's first build includes starting the nodes.
    #[arg(long, default_value_t = 1)]
    builds: usize,
    /// Registers this many more rows afterwards, and waits for their deltas, merges and folds.
    #[arg(long, default_value_t = 0)]
    added_rows: usize,
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct Output {
    row_count: u64,
    builds: Vec<BuildReport>,
    /// The mean time of each step, as the last node saw it.
    step_seconds: BTreeMap<String, f64>,
    index_bytes_per_row: f64,
    /// From writing the added rows until the table is idle.
    maintenance_seconds: Option<f64>,
    /// The largest of the index nodes.
    peak_rss_mib: u64,
}

#[derive(Serialize)]
struct BuildReport {
    seconds: f64,
    /// Of all nodes, so a query node's calibration counts too.
    cpu_seconds: f64,
    rows_per_second: f64,
}

#[tokio::main(worker_threads = 4)]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let directory = arguments.cluster.store.as_ref().context("build needs --store")?;
    let source = Rows {
        dataset: arguments.data.open_dataset()?,
        has_identical_rows: arguments.identical_rows,
    };
    let environment = Environment::for_system(rayon::current_num_threads());
    let settings = TableSettings {
        retention_seconds: RETENTION_SECONDS,
        id_type: if arguments.id_size.is_some() { IdType::String } else { IdType::Int64 },
        ..TableSettings::new(source.dataset.get_dimension())
    };
    let store = open_store(&directory.to_string_lossy(), &CloudOptions::default())?;
    let table = DirectTable::open(&environment, store, settings).await?;
    let import_rows = |rows: Range<usize>| {
        let rows = rows.start..rows.end.min(source.get_row_count());
        table.import_rows(
            directory,
            &source,
            rows,
            arguments.file_rows.get(),
            arguments.float_type,
            arguments.id_size,
        )
    };
    if table.get_head().await?.get_row_count() == 0 {
        import_rows(0..arguments.rows).await?;
        table.delete_rows(arguments.deleted_rows, arguments.rows, arguments.id_size).await?;
    }
    let mut head = table.get_head().await?;
    let row_count = head.get_row_count();

    let mut started_at = Instant::now();
    let mut cluster = LocalCluster::start(&arguments.cluster).await?;
    cluster.apply_store_latency().await?;
    let last_node = cluster.get_node_count().checked_sub(1).context("build needs --index-node")?;
    let client = cluster.connect_node(last_node)?;
    let read_cpu_seconds =
        || cluster.read_usage().iter().map(|usage| usage.cpu_seconds).sum::<f64>();
    let mut builds = Vec::new();
    for _ in 0..arguments.builds {
        let (number, mut initial_cpu_seconds) = (get_generation_number(&head), 0.0);
        if number > 0 {
            (started_at, initial_cpu_seconds) = (Instant::now(), read_cpu_seconds());
            client.request_rebuild(TABLE).await?;
        }
        head = table.wait_until(|head| get_generation_number(head) > number).await?;
        let seconds = started_at.elapsed().as_secs_f64();
        let cpu_seconds = read_cpu_seconds() - initial_cpu_seconds;
        eprintln!("generation {} took {seconds:.2} s and {cpu_seconds:.1} CPU s", number + 1);
        builds.push(BuildReport {
            seconds,
            cpu_seconds,
            rows_per_second: row_count as f64 / seconds,
        });
        client.collect_garbage(TABLE).await?;
    }
    let step_seconds = parse_step_seconds(&client.get_metrics().await?);
    let index_bytes_per_row = get_index_size_bytes(&head) as f64 / row_count as f64;

    let mut maintenance_seconds = None;
    if arguments.added_rows > 0 {
        let started_at = Instant::now();
        import_rows(row_count as usize..row_count as usize + arguments.added_rows).await?;
        while {
            let idle_head = table.wait_until(is_idle).await?;
            maintenance_seconds = Some(started_at.elapsed().as_secs_f64());
            tokio::time::sleep(SETTLING_INTERVAL).await;
            head = table.get_head().await?;
            head.get_generation() != idle_head.get_generation() || !is_idle(&head)
        } {}
    }
    let generation = head.get_generation().context("the table has no generation")?;
    let base_row_count: u64 = generation.bases.iter().map(|base| base.row_count).sum();
    let entry_count =
        base_row_count + generation.deltas.iter().map(|delta| delta.row_count).sum::<u64>();
    ensure!(
        entry_count + arguments.deleted_rows as u64 == head.get_row_count(),
        "the index has {entry_count} of {} rows",
        head.get_row_count()
    );
    eprintln!(
        "{base_row_count} of {entry_count} entries are in {} base runs",
        generation.bases.len()
    );

    let index_nodes = cluster.read_usage().into_iter().filter(|usage| !usage.is_query_node);
    let peak_rss_mib = index_nodes.map(|usage| usage.peak_rss_bytes >> 20).max().unwrap_or(0);
    let output = Output {
        row_count,
        builds,
        step_seconds,
        index_bytes_per_row,
        maintenance_seconds,
        peak_rss_mib,
    };
    println!("{}", serde_json::to_string(&output)?);
    Ok(())
}

fn get_generation_number(head: &Snapshot) -> u64 {
    head.get_generation().map_or(0, |generation| generation.number)
}

fn parse_step_seconds(metrics: &str) -> BTreeMap<String, f64> {
    let parse_series = |suffix: &str| -> BTreeMap<&str, f64> {
        let prefix = format!("vlake_indexer_step_seconds_{suffix}{{step=\"");
        let samples =
            metrics.lines().filter_map(|line| line.strip_prefix(&prefix)?.split_once("\"} "));
        samples.filter_map(|(step, value)| Some((step, value.parse().ok()?))).collect()
    };
    let counts = parse_series("count");
    let compute_mean =
        |(step, sum): (&str, f64)| (step.to_owned(), (1e3 * sum / counts[step]).round() / 1e3);
    parse_series("sum").into_iter().map(compute_mean).collect()
}

struct Rows {
    dataset: Dataset,
    has_identical_rows: bool,
}

impl RowSource for Rows {
    fn get_row_count(&self) -> usize {
        self.dataset.get_row_count()
    }

    fn read_rows(&self, rows: Range<usize>) -> Vectors {
        let mut vectors = self.dataset.read_rows(rows.clone());
        if self.has_identical_rows {
            let first = self.dataset.read_rows(0..1);
            for row in rows.clone().filter(|row| row % 3 == 0) {
                vectors.row_mut(row - rows.start).assign(&first.row(0));
            }
        }
        vectors
    }
}
