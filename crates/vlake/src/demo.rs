//! `vlake demo`: the live load of `vlake-workload` on a temporary local cluster.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, FromArgMatches};
use vlake_client::{Client, ClientOptions};
use vlake_workload::Dataset;
use vlake_workload::live::{LiveTable, LoadOptions, Report, Target};

use crate::exit::CheckFailure;
use crate::local_cluster::{LocalCluster, UpArguments};
use crate::server::StopListener;

const TABLE: &str = "demo";
const DIMENSION: usize = 64;
const FILE_ROW_COUNT: usize = 1_000;

#[derive(Args)]
pub struct DemoArguments {
    /// The rows to load before the searches start
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(50_000..))]
    rows: u32,
    /// The duration of the searches
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(5..))]
    seconds: u16,
    /// Searches a second
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(100..))]
    rate: u32,
    /// The seed of the generated vectors. By default, a random one
    #[arg(long)]
    seed: Option<u64>,
}

pub async fn run_demo(arguments: DemoArguments) -> Result<()> {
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
        result = run_job(&mut cluster, token, &arguments) => result,
    };
    cluster.stop().await;
    result
}

async fn run_job(
    cluster: &mut LocalCluster,
    token: String,
    arguments: &DemoArguments,
) -> Result<()> {
    let DemoArguments { rows, seconds, rate, seed } = *arguments;
    let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut urls = cluster.wait_until_ready().await?;
    urls.pop();
    let addresses = urls.iter().map(|url| url.trim_start_matches("http://").to_owned()).collect();
    let target = Target { addresses, token: Some(token.clone()), table: TABLE.to_owned() };

    println!("Loading {rows} vectors of {DIMENSION} dimensions (seed {seed}), and indexing them");
    let mut table = LiveTable::create(target, Arc::new(Dataset::generate(seed, DIMENSION))).await?;
    table.load_rows(0..rows as usize, FILE_ROW_COUNT).await?;
    table.wait_until_indexed().await?;

    println!(
        "Sending {rate} searches a second for {seconds} s, during appends, deletes and rebuilds"
    );
    let options = LoadOptions {
        seed,
        queries_per_second: rate.into(),
        duration: Duration::from_secs(seconds.into()),
        ..LoadOptions::default()
    };
    let recording = table.run_load(&options).await?;

    println!("Checking the answers against brute force\n");
    let report = table.check_recording(recording);
    let rows = table.find_missing_rows(FILE_ROW_COUNT).await?;
    println!("{report}acknowledged rows   {rows}\n");
    let mut failures = list_failures(&report);
    failures.extend(rows.violations);
    let client =
        Client::with_options(&urls[0], ClientOptions { token: Some(token), ..Default::default() })?;
    failures.extend(client.verify_table(TABLE).await?.problems);
    ensure!(failures.is_empty(), CheckFailure(failures.join("\n")));
    println!("Every promise held.");
    Ok(())
}

/// Latency is reported and not checked, because it depends on the machine.
fn list_failures(report: &Report) -> Vec<String> {
    let mut failures = report.violations.clone();
    if report.searches.failed_count > 0 {
        failures.push(format!("{} searches failed", report.searches.failed_count));
    }
    if report.publication_times.is_empty() {
        failures.push("no rebuild was published".to_owned());
    }
    // A low recall is among the violations.
    if report.recall.is_none() || report.cross_modal_recall.is_none() {
        failures.push("a query class has no recall sample".to_owned());
    }
    failures
}
