//! `vlake-bench live`.

pub mod cluster;
mod costly;
mod events;
mod final_checks;
pub mod load;
mod overload;
mod setup;
pub mod traffic;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use vlake_client::VectorEncoding;
use vlake_workload::live::{
    DEFAULT_POOL_SIZE, LiveTable, LoadOptions, Report, SearchSummary, Target,
};

use self::cluster::{ClusterArguments, LocalCluster, Usage};
use self::costly::{CostlyKind, send_costly_searches};
use self::events::Event;
use self::final_checks::{FileHashes, check_table};
use self::setup::SetupReport;
use self::traffic::{Counters, Traffic};
use crate::data::{DataArguments, FloatType};

/// The search for the peak rate ends when its bounds are within this factor.
const PEAK_PRECISION: f64 = 1.06;
/// Each run of `--hold-peak` that fails lowers the rate by this factor.
const HOLD_STEP_FACTOR: f64 = 0.94;
const TYPICAL_TRIAL_COUNT: u64 = 10;
/// A node that has refused searches keeps a shorter queue for a moment, which would fail the next trial.
const RECOVERY_PAUSE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The number of rows that are loaded before the run. By default 1,000,000, or nine tenths of a
    /// smaller data set.
    #[arg(long)]
    rows: Option<usize>,
    /// The number of rows in each of their files.
    #[arg(long, default_value = "1000")]
    file_rows: NonZeroUsize,
    /// Writes those files into the store and registers them in place, instead of appending.
    #[arg(long, value_name = "FLOAT_TYPE")]
    adopt: Option<FloatType>,
    /// Searches a second from the table's creation until it is indexed. They are counted, not checked.
    #[arg(long, default_value_t = 0)]
    setup_rate: u32,
    /// The table already holds exactly those rows, from `vlake-bench load`.
    #[arg(long, conflicts_with = "adopt")]
    loaded: bool,
    /// Records the writes in this file. If it exists, the run continues with the existing table.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Searches a second. With --find-peak, the first rate that is tried.
    #[arg(long, default_value = "2000")]
    rate: NonZeroUsize,
    /// First searches for the highest rate with no refusal, no failure and a p99 below this bound.
    #[arg(long, value_name = "P99_MS")]
    find_peak: Option<f64>,
    /// The length of each trial of that search.
    #[arg(long, default_value_t = 10)]
    trial_seconds: u64,
    /// The run offers this multiple of the peak rate.
    #[arg(long, default_value_t = 1.0, requires = "find_peak")]
    peak_factor: f64,
    /// Lowers the peak in steps of 6% until a trial of --seconds passes too. Reported as held_qps, and
    /// offered in the run.
    #[arg(long, requires = "find_peak")]
    hold_peak: bool,
    /// Adds searches of this kind to the run, and reports them apart.
    #[arg(long)]
    costly: Option<CostlyKind>,
    /// Their rate, relative to that of the others.
    #[arg(long, default_value_t = 0.02, requires = "costly")]
    costly_fraction: f64,
    /// In place of the run, offers three times the peak rate for --seconds and then 70% of it, first
    /// of searches and then of appends. Only the searches in between run beside rebuilds.
    #[arg(long, requires_all = ["find_peak", "no_rebuilds", "query_nodes"])]
    overload: bool,
    /// First passes this many queries of each class to `calibrate`. No search uses them.
    #[arg(long, default_value_t = 0)]
    calibration_queries: usize,
    /// Offers --rate for this long first, while the nodes move their shards. Not reported.
    #[arg(long, default_value_t = 0)]
    warmup_seconds: u64,
    /// The length of the run.
    #[arg(long, default_value_t = 300)]
    seconds: u64,
    /// Rows in the append of each second, which a delete of 10 rows follows. 0: no writes. By default
    /// 1,000, or as many as let the data set last.
    #[arg(long)]
    commit_rows: Option<usize>,
    /// Deletes random rows in place of the results of a search from the traffic. That costs later
    /// searches less, but a deleted row in an answer would hardly be noticed. See journal/main-job.md.
    #[arg(long)]
    random_deletes: bool,
    /// Does not request rebuilds back to back.
    #[arg(long)]
    no_rebuilds: bool,
    #[arg(long, default_value_t = 0.2)]
    cross_modal_fraction: f64,
    /// The share of in-distribution searches that are about one topic.
    #[arg(long, default_value_t = 0.0)]
    viral_fraction: f64,
    /// The distinct queries of each class, among which searches choose by Zipf's law. They take 8 bytes for each
    /// dimension.
    #[arg(long, default_value_t = DEFAULT_POOL_SIZE)]
    query_pool: usize,
    /// Sends vectors as JSON numbers instead of base64.
    #[arg(long)]
    json_numbers: bool,
    /// Answers of each query class that are compared with brute force.
    #[arg(long, default_value_t = 2000)]
    recall_samples: usize,
    /// Skips the checks after the run: a row of each file, the files' bytes, and `verify`.
    #[arg(long)]
    no_final_checks: bool,
    #[arg(long, default_value = "2")]
    client_threads: NonZeroUsize,
    /// The most searches in flight. Further ones wait, and the wait counts as latency.
    #[arg(long, default_value = "4000")]
    connections: NonZeroUsize,
    /// SECONDS:ACTION:NODE for a local node, counted from 0. ACTION is kill, pause, resume, slow
    /// (stopped 80% of the time for 15 s), slow-disk (10 ms for each read of the disk cache, for
    /// 15 s), drain (SIGTERM), wipe (deletes a stopped node's disk cache), start or rebuild. Repeatable.
    #[arg(long = "event", value_delimiter = ',')]
    events: Vec<Event>,
    /// Gets the result with each second's latencies, which stdout omits.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(clap::Args)]
struct TargetArguments {
    /// HOST:PORT of a node of a running cluster. Repeatable.
    #[arg(long = "address", value_delimiter = ',')]
    addresses: Vec<String>,
    #[arg(long, env = "VLAKE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[arg(long, default_value = "bench")]
    table: String,
}

impl TargetArguments {
    fn create_target(&self) -> Target {
        Target {
            addresses: self.addresses.clone(),
            token: self.token.clone(),
            table: self.table.clone(),
        }
    }
}

#[derive(Serialize)]
struct Output {
    #[serde(flatten)]
    setup: SetupReport,
    peak_qps: Option<f64>,
    held_qps: Option<f64>,
    costly_searches: Option<SearchSummary>,
    /// Each local node's usage during the run.
    usage: Vec<Usage>,
    traffic: Traffic,
    events: Vec<Event>,
    /// Of the final checks. See `RowReport`.
    approximate_miss_count: Option<usize>,
    #[serde(flatten)]
    report: Report,
}

#[tokio::main(worker_threads = 2)]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    reserve_descriptors(arguments.connections)?;
    let mut cluster = LocalCluster::start(&arguments.cluster).await?;
    let mut target = arguments.target.create_target();
    target.addresses.extend(cluster.get_query_addresses());
    ensure!(!target.addresses.is_empty(), "neither --address nor --query-node is given");
    let (mut table, setup) = setup::prepare_table(arguments, target.clone()).await?;
    table.load_query_pool(arguments.query_pool);
    table
        .calibrate_queries(
            arguments.query_pool..arguments.query_pool + arguments.calibration_queries,
        )
        .await?;
    let file_hashes = match arguments.no_final_checks {
        true => None,
        false => Some(FileHashes::compute(arguments, &table).await?),
    };
    cluster.apply_store_latency().await?;

    if arguments.warmup_seconds > 0 {
        run_trial(arguments, &mut table, arguments.rate.get() as f64, arguments.warmup_seconds)
            .await?;
    }

    let mut options = create_load_options(arguments, &table);
    let (mut peak_qps, mut held_qps) = (None, None);
    if let Some(max_p99_ms) = arguments.find_peak {
        let peak = find_peak_rate(arguments, &mut table, max_p99_ms).await?;
        peak_qps = Some(peak);
        if arguments.hold_peak {
            held_qps = Some(find_held_rate(arguments, &mut table, peak, max_p99_ms).await?);
        }
        options.queries_per_second = held_qps.unwrap_or(peak) * arguments.peak_factor;
    }
    if let Some(peak_rate) = peak_qps.filter(|_| arguments.overload) {
        let indexes = 0..cluster.get_query_addresses().len();
        let clients: Vec<_> =
            indexes.map(|index| cluster.connect_node(index)).collect::<Result<_>>()?;
        let output = overload::measure_overload(arguments, &clients, &mut table, peak_rate).await?;
        println!("{}", serde_json::to_string(&output)?);
        return Ok(());
    }
    let initial_counters = Counters::read(&cluster).await;
    let initial_usage = cluster.read_usage();
    let events = events::run_events(&arguments.events, &mut cluster, &arguments.target.table);
    let costly_searches = send_costly_searches(arguments, &target, &options);
    let (costly_searches, recording, events) =
        tokio::try_join!(biased; costly_searches, table.run_load(&options), events)?;
    let mut usage = cluster.read_usage();
    for (usage, initial) in usage.iter_mut().zip(initial_usage) {
        usage.cpu_seconds = (usage.cpu_seconds - initial.cpu_seconds).max(0.0);
    }
    let traffic = Counters::read(&cluster).await.compute_traffic(&initial_counters);
    setup::save_history(arguments, &table)?;

    let mut report = table.check_recording(recording);
    eprint!("{traffic}{report}");
    if let Some(SearchSummary { refused_count, failed_count, latency, .. }) = &costly_searches {
        eprintln!("costly searches     {latency}, {refused_count} refused, {failed_count} failed");
    }
    print_usage(&usage, &report, options.duration);
    let mut approximate_miss_count = None;
    if let Some(file_hashes) = file_hashes {
        let (violations, miss_count) = check_table(arguments, &table, &file_hashes).await?;
        report.violations.extend(violations);
        approximate_miss_count = Some(miss_count);
    }
    let mut output = Output {
        setup,
        peak_qps,
        held_qps,
        costly_searches,
        usage,
        traffic,
        events,
        approximate_miss_count,
        report,
    };
    if let Some(path) = &arguments.report {
        std::fs::write(path, serde_json::to_vec(&output)?)?;
    }
    output.report.timeline.clear();
    println!("{}", serde_json::to_string(&output)?);
    ensure!(output.report.violations.is_empty(), "{}", output.report.violations.join("\n"));
    Ok(())
}

pub fn reserve_descriptors(connection_count: NonZeroUsize) -> Result<()> {
    let max_file_count = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: max_file_count, maximum: max_file_count })?;
    // Grows the descriptor table now: during a run, each doubling would stall the senders.
    fcntl_dupfd_cloexec(std::io::stderr(), 4 * connection_count.get() as i32).ok();
    Ok(())
}

fn create_load_options(arguments: &Arguments, table: &LiveTable) -> LoadOptions {
    let trial_seconds =
        arguments.find_peak.map_or(0, |_| TYPICAL_TRIAL_COUNT * arguments.trial_seconds);
    let total_time =
        Duration::from_secs(arguments.warmup_seconds + trial_seconds + arguments.seconds);
    LoadOptions {
        seed: arguments.data.seed,
        queries_per_second: arguments.rate.get() as f64,
        duration: Duration::from_secs(arguments.seconds.max(1)),
        cross_modal_fraction: arguments.cross_modal_fraction,
        viral_fraction: arguments.viral_fraction,
        vector_encoding: match arguments.json_numbers {
            true => VectorEncoding::Numbers,
            false => VectorEncoding::Base64,
        },
        commit_row_count: arguments
            .commit_rows
            .unwrap_or(table.select_commit_row_count(total_time)),
        deletes_random_rows: arguments.random_deletes,
        rebuilds_continuously: !arguments.no_rebuilds,
        recall_sample_count: arguments.recall_samples,
        thread_count: arguments.client_threads.get(),
        max_connection_count: arguments.connections.get(),
        ..LoadOptions::default()
    }
}

/// Doubles or halves the rate until the peak is bracketed, then bisects.
async fn find_peak_rate(
    arguments: &Arguments,
    table: &mut LiveTable,
    max_p99_ms: f64,
) -> Result<f64> {
    let (mut rate, mut passed_rate, mut failed_rate) =
        (arguments.rate.get() as f64, 0.0, f64::INFINITY);
    while failed_rate > passed_rate * PEAK_PRECISION {
        match is_rate_served(arguments, table, rate, arguments.trial_seconds, max_p99_ms).await? {
            true => passed_rate = rate,
            false => failed_rate = rate,
        }
        rate = f64::min(2.0 * rate, (passed_rate + failed_rate) / 2.0);
    }
    Ok(passed_rate)
}

/// A short trial can miss a rebuild's load, and passes at a few percent above the capacity.
async fn find_held_rate(
    arguments: &Arguments,
    table: &mut LiveTable,
    mut rate: f64,
    max_p99_ms: f64,
) -> Result<f64> {
    while !is_rate_served(arguments, table, rate, arguments.seconds, max_p99_ms).await? {
        rate *= HOLD_STEP_FACTOR;
    }
    Ok(rate)
}

async fn is_rate_served(
    arguments: &Arguments,
    table: &mut LiveTable,
    rate: f64,
    seconds: u64,
    max_p99_ms: f64,
) -> Result<bool> {
    ensure!(
        rate >= 10.0,
        "no rate of 10 searches a second or more has a p99 below {max_p99_ms} ms"
    );
    let searches = run_trial(arguments, table, rate, seconds).await?;
    Ok(searches.refused_count + searches.failed_count == 0 && searches.latency.p99_ms < max_p99_ms)
}

/// Checks the answers, but not their recall.
async fn run_trial(
    arguments: &Arguments,
    table: &mut LiveTable,
    rate: f64,
    seconds: u64,
) -> Result<SearchSummary> {
    let options = LoadOptions {
        seed: arguments.data.seed.wrapping_add(rate as u64),
        queries_per_second: rate,
        duration: Duration::from_secs(seconds.max(1)),
        recall_sample_count: 0,
        ..create_load_options(arguments, table)
    };
    let recording = table.run_load(&options).await?;
    setup::save_history(arguments, table)?;
    let Report { searches, violations, calibrated_offered_fraction, .. } =
        table.check_recording(recording);
    ensure!(violations.is_empty(), "{}", violations.join("\n"));
    let unanswered_count = searches.refused_count + searches.failed_count;
    eprintln!(
        "trial at {rate:.0}/s: {}, {unanswered_count} unanswered, {:.3}% of the offered calibrated",
        searches.latency,
        100.0 * calibrated_offered_fraction
    );
    if searches.refused_count > 0 {
        tokio::time::sleep(RECOVERY_PAUSE).await;
    }
    Ok(searches)
}

fn print_usage(usage: &[Usage], report: &Report, duration: Duration) {
    for (index, node) in usage.iter().enumerate() {
        let (core_count, size_mib) =
            (node.cpu_seconds / duration.as_secs_f64(), node.peak_rss_bytes >> 20);
        eprintln!("node {index:<15}{core_count:.2} cores busy, peak RSS {size_mib} MiB");
    }
    let cpu_seconds: f64 =
        usage.iter().filter(|node| node.is_query_node).map(|node| node.cpu_seconds).sum();
    if cpu_seconds > 0.0 {
        let rate = report.searches.answered_count as f64 / cpu_seconds;
        eprintln!("serving efficiency  {rate:.0} searches a CPU second");
    }
}
