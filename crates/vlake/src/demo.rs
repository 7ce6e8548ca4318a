//! `vlake demo`: the live load of `vlake-workload` on a temporary local cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use vlake_client::{Client, ClientOptions};
use vlake_workload::live::{LiveTable, LoadOptions, Report, Target};
use vlake_workload::{Dataset, QueryClass};

use crate::exit::CheckFailure;
use crate::local_cluster::{LocalCluster, UpArguments};
use crate::server::StopListener;

const TABLE: &str = "demo";
const DIMENSION: usize = 64;
const DEFAULT_ROW_COUNT: usize = 200_000;
const FILE_ROW_COUNT: usize = 1_000;

#[derive(Args)]
pub struct DemoArguments {
    /// A directory of embeddings: base.npy, queries.npy and optionally queries_cross_modal.npy, each
    /// a float32 matrix. By default, vectors are generated
    #[arg(long, value_name = "DIRECTORY")]
    data: Option<PathBuf>,
    /// The rows to load before the searches start. By default 200,000, or nine tenths of a smaller
    /// data set
    #[arg(long, value_parser = clap::value_parser!(u32).range(5_000..))]
    rows: Option<u32>,
    /// The duration of the searches
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(5..))]
    seconds: u16,
    /// Searches a second
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(100..))]
    rate: u32,
    /// The seed of the generated vectors and of the traffic. By default, a random one
    #[arg(long)]
    seed: Option<u64>,
}

pub async fn run_demo(arguments: DemoArguments) -> Result<()> {
    let seed = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let dataset = match &arguments.data {
        Some(directory) => Dataset::load(directory)?,
        None => Dataset::generate(seed, DIMENSION),
    };
    let mut stop_listener = StopListener::new(false)?;
    let store = tempfile::Builder::new().prefix("vlake-demo-").tempdir()?;
    let store_path = store.path().to_str().context("the temporary directory is not UTF-8")?;
    let flags = ["up", "--store", store_path, "--nodes", "3", "--port", "0", "--log-level", "warn"];
    let matches =
        UpArguments::augment_args(clap::Command::new("up")).try_get_matches_from(flags)?;
    let mut up_arguments = UpArguments::from_arg_matches(&matches)?;
    // The variables of a real deployment must not reach its cache or lock the demo out.
    let token = format!("{:032x}", rand::random::<u128>());
    (up_arguments.node.cache_dir, up_arguments.node.tokens) = (None, vec![token.clone()]);

    println!("Starting three query nodes and an index node on {store_path}");
    let mut cluster = LocalCluster::spawn(&up_arguments)?;
    let result = tokio::select! {
        biased;
        _ = stop_listener.wait_for_request() => Err(anyhow::anyhow!("interrupted")),
        result = run_job(&mut cluster, token, &arguments, dataset, seed) => result,
    };
    cluster.stop().await;
    result
}

async fn run_job(
    cluster: &mut LocalCluster,
    token: String,
    arguments: &DemoArguments,
    dataset: Dataset,
    seed: u64,
) -> Result<()> {
    let DemoArguments { rows, seconds, rate, .. } = *arguments;
    let row_count =
        dataset.select_initial_row_count(rows.map(|rows| rows as usize), DEFAULT_ROW_COUNT)?;
    let (dimension, has_cross_modal_queries) =
        (dataset.get_dimension(), !dataset.read_queries(QueryClass::CrossModal, 1).is_empty());
    let mut urls = cluster.wait_until_ready().await?;
    urls.pop();
    let addresses = urls.iter().map(|url| url.trim_start_matches("http://").to_owned()).collect();
    let target = Target { addresses, token: Some(token.clone()), table: TABLE.to_owned() };

    println!(
        "Loading {row_count} vectors of {dimension} dimensions (seed {seed}), and indexing them"
    );
    let mut table = LiveTable::create(target, Arc::new(dataset)).await?;
    table.load_rows(0..row_count, FILE_ROW_COUNT).await?;
    table.wait_until_indexed().await?;

    println!(
        "Sending {rate} searches a second for {seconds} s, during appends, deletes and rebuilds"
    );
    let duration = Duration::from_secs(seconds.into());
    let options = LoadOptions {
        seed,
        queries_per_second: rate.into(),
        duration,
        commit_row_count: table.select_commit_row_count(duration),
        ..LoadOptions::default()
    };
    let recording = table.run_load(&options).await?;

    println!("Checking the answers against brute force\n");
    let report = table.check_recording(recording);
    let rows = table.find_missing_rows(FILE_ROW_COUNT).await?;
    println!("{report}acknowledged rows   {rows}\n");
    let mut failures = list_failures(&report, has_cross_modal_queries);
    failures.extend(rows.violations);
    let client =
        Client::with_options(&urls[0], ClientOptions { token: Some(token), ..Default::default() })?;
    failures.extend(client.verify_table(TABLE).await?.problems);
    ensure!(failures.is_empty(), CheckFailure(failures.join("\n")));
    println!("Every promise held.");
    Ok(())
}

/// Latency is reported and not checked, because it depends on the machine.
fn list_failures(report: &Report, has_cross_modal_queries: bool) -> Vec<String> {
    let mut failures = report.violations.clone();
    if report.searches.failed_count > 0 {
        failures.push(format!("{} searches failed", report.searches.failed_count));
    }
    if report.publication_times.is_empty() {
        failures.push("no rebuild was published".to_owned());
    }
    // A low recall is among the violations.
    if report.recall.is_none() || has_cross_modal_queries && report.cross_modal_recall.is_none() {
        failures.push("a query class has no recall sample".to_owned());
    }
    failures
}
