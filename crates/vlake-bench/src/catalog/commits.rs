//! `vlake-bench commits`: many writers append over HTTP while rebuilds run back to back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::time::sleep;
use vlake_client::{Client, RowFormat};
use vlake_workload::live::{LatencySummary, LiveTable, Target};

use super::measure_open_loop;
use crate::data::{DataArguments, FloatType, write_parquet};
use crate::embedded::TABLE;
use crate::live::cluster::{ClusterArguments, LocalCluster};
use crate::live::traffic::{Counters, Traffic};

#[derive(clap::Args)]
pub struct Arguments {
    /// Appends a second, each with an idempotency key.
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// The most appends in flight. Further ones wait, and the wait counts as latency.
    #[arg(long, default_value_t = 64)]
    writers: usize,
    #[arg(long, default_value_t = 1000)]
    commit_rows: usize,
    /// The number of rows that are indexed before the run.
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Serialize)]
struct Output {
    commits_per_second: f64,
    latency: LatencySummary,
    log_entries_per_second: f64,
    published_generation_count: u64,
    max_uncovered_file_count: u64,
    traffic: Traffic,
}

#[tokio::main]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let mut cluster = LocalCluster::start(&arguments.cluster).await?;
    let addresses = cluster.get_query_addresses();
    ensure!(!addresses.is_empty(), "--query-node is required");
    let clients = (0..addresses.len()).map(|index| cluster.connect_node(index));
    let clients: Vec<Client> = clients.collect::<Result<_>>()?;
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let target = Target { addresses, token: None, table: TABLE.to_owned() };
    let mut table = LiveTable::create(target, dataset.clone()).await?;
    table.load_rows(0..arguments.rows, 1000).await?;
    let before = table.wait_until_indexed().await?;
    cluster.apply_store_latency().await?;

    let append = async |index: usize| {
        let (dataset, start) = (dataset.clone(), arguments.rows + index * arguments.commit_rows);
        let rows = start..start + arguments.commit_rows;
        let encode = move || {
            let mut content = Vec::new();
            write_parquet(&*dataset, rows, FloatType::Float32, &mut content).map(|()| content)
        };
        let (content, key) =
            (tokio::task::spawn_blocking(encode).await??, format!("commit-{index}"));
        let client = &clients[index % clients.len()];
        client.append(TABLE, RowFormat::Parquet, content.into(), Some(&key)).await?;
        Ok(())
    };
    let (counters, start) = (Counters::read(&cluster).await, Instant::now());
    let duration = Duration::from_secs(arguments.seconds);
    let mut max_uncovered_file_count = 0;
    let latency = tokio::select! {
        latency = measure_open_loop(arguments.rate, duration, arguments.writers, append) => latency?,
        result = request_rebuilds(&table, &mut max_uncovered_file_count) => return result,
    };
    let (seconds, after) = (start.elapsed().as_secs_f64(), table.get_status().await?);
    let traffic = Counters::read(&cluster).await.compute_traffic(&counters);

    let commit_count = (arguments.rate * duration.as_secs_f64()) as u64;
    let file_count = after.file_count - before.file_count;
    ensure!(file_count == commit_count, "{commit_count} appends added {file_count} files");
    eprintln!("{traffic}commit latency      {latency}");
    let problems = clients[0].verify_table(TABLE).await?.problems;
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    let output = Output {
        commits_per_second: commit_count as f64 / seconds,
        latency,
        log_entries_per_second: (after.snapshot - before.snapshot) as f64 / seconds,
        published_generation_count: after.generation.unwrap_or(0) - before.generation.unwrap_or(0),
        max_uncovered_file_count,
        traffic,
    };
    println!("{}", serde_json::to_string(&output)?);
    Ok(())
}

/// Ends only with an error.
async fn request_rebuilds(table: &LiveTable, max_uncovered_file_count: &mut u64) -> Result<()> {
    loop {
        let status = table.get_status().await?;
        *max_uncovered_file_count = status.uncovered_file_count.max(*max_uncovered_file_count);
        if status.rebuild.is_none() {
            table.request_rebuild().await?;
        }
        sleep(Duration::from_millis(500)).await;
    }
}
