//! `vlake-bench bulk-load`: searches at a fixed rate while a table is loaded or multiplied.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tokio::process::Command;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_client::{
    BatchSearchRequest, Client, ClientOptions, CreateTableRequest, ErrorCode, RowFormat, RowId,
    SearchRequest, SearchStats,
};
use vlake_workload::live::{K, Latencies};
use vlake_workload::{Dataset, QueryClass, Vectors};

use crate::data::{DataArguments, FloatType};
use crate::import::{IMPORT_DIRECTORY, ImportFiles};
use crate::live::cluster::{ClusterArguments, LocalCluster};

const TABLE: &str = "bench";
const INITIAL_DIRECTORY: &str = "initial";
const INITIAL_FILE_ROW_COUNT: NonZeroUsize = NonZeroUsize::new(100_000).unwrap();
const QUERY_COUNT: usize = 2000;
const APPEND_CLIENT_COUNT: usize = 64;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_DURATION: Duration = Duration::from_secs(5);
/// Up to 32 answers on each of this many snapshots are compared with an exact search.
const RECALL_SNAPSHOT_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The rows that are indexed before the searches begin. 0 measures a first load.
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 2_000_000)]
    added_rows: usize,
    #[arg(long, value_enum, default_value = "add-files")]
    method: Method,
    /// The rows of one added file or append.
    #[arg(long, default_value = "10000")]
    file_rows: NonZeroUsize,
    /// The store already has the files of a first load, from `vlake-bench write-files`.
    #[arg(long, conflicts_with_all = ["method", "file_rows"])]
    written: bool,
    /// Must be long enough for the exact searches that measure the recall afterwards.
    #[arg(long, default_value_t = 3600)]
    retention_seconds: u64,
    /// HOST:PORT of a node of a running cluster. Repeatable.
    #[arg(long = "address", value_delimiter = ',')]
    addresses: Vec<String>,
    #[arg(long, env = "VLAKE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Searches a second, open-loop, a fifth of them cross-modal.
    #[arg(long, default_value_t = 500)]
    rate: u32,
    #[command(flatten)]
    data: DataArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Method {
    /// The command `vlake add-files`.
    AddFiles,
    /// The command `vlake ingest`.
    Ingest,
    /// 64 clients that append without a pause, and retry after 429.
    Append,
    /// One HTTP call that registers all files.
    Register,
}

enum Outcome {
    Answered { query: usize, snapshot: u64, ids: Vec<RowId>, stats: SearchStats },
    Refused,
    Failed,
}

#[tokio::main(worker_threads = 2)]
pub async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let store = arguments.cluster.store.as_ref().context("--store is missing")?;
    let dataset = Arc::new(arguments.data.open_dataset()?);
    let added_rows = arguments.rows..arguments.rows + arguments.added_rows;
    let files = ImportFiles::new(store, dataset.clone(), FloatType::Float32)?;
    files.write(INITIAL_DIRECTORY, 0..arguments.rows, INITIAL_FILE_ROW_COUNT).await?;
    let paths = match arguments.written {
        true => Vec::new(),
        false => files.write(IMPORT_DIRECTORY, added_rows.clone(), arguments.file_rows).await?,
    };
    let queries = Arc::new(create_queries(&dataset));

    let mut cluster = LocalCluster::start(&arguments.cluster).await?;
    let options = ClientOptions { token: arguments.token.clone(), ..Default::default() };
    let addresses = arguments.addresses.iter().cloned().chain(cluster.get_query_addresses());
    let urls: Vec<_> = addresses.map(|it| format!("http://{it}")).collect();
    let writer = Client::with_options(
        urls.first().context("neither --address nor --query-node is given")?,
        ClientOptions { retry_timeout: Duration::from_secs(3600), ..options.clone() },
    )?;
    let searchers = urls.iter().map(|url| Client::with_options(url, options.clone()));
    let searchers = searchers.collect::<Result<Vec<_>, _>>()?;
    let request = CreateTableRequest::new(TABLE, queries.ncols());
    let request = CreateTableRequest { retention_seconds: arguments.retention_seconds, ..request };
    writer.create_table(&request).await?;
    if arguments.rows > 0 {
        run_command(arguments, &writer, "add-files", [INITIAL_DIRECTORY.into()]).await?;
        wait_until_indexed(&writer, arguments.rows).await?;
    }
    cluster.apply_store_latency().await?;

    let (idle, ()) =
        search_during(&searchers, &queries, arguments.rate, sleep(IDLE_DURATION)).await;
    let (started_at, initial_usage) = (Instant::now(), cluster.read_usage());
    let load = async {
        load_files(arguments, &writer, store, paths).await?;
        let load_seconds = started_at.elapsed().as_secs_f64();
        wait_until_indexed(&writer, added_rows.end).await.map(|()| load_seconds)
    };
    let (searches, load_seconds) = search_during(&searchers, &queries, arguments.rate, load).await;
    let (load_seconds, indexed_seconds) = (load_seconds?, started_at.elapsed().as_secs_f64());
    let mut usage = cluster.read_usage();
    usage
        .iter_mut()
        .zip(initial_usage)
        .for_each(|(it, initial)| it.cpu_seconds -= initial.cpu_seconds);
    for (second, searches) in searches.chunks(arguments.rate as usize).enumerate() {
        eprintln!("second {second}: {}", summarize_searches(searches));
    }
    let output = json!({
        "load_seconds": load_seconds,
        "indexed_seconds": indexed_seconds,
        "before": summarize_searches(&idle),
        "during": summarize_searches(&searches),
        "recall": measure_recall(&writer, &queries, &searches).await?,
        "generation": writer.get_table_status(TABLE).await?.generation,
        "usage": usage,
    });
    println!("{output}");
    Ok(())
}

/// Every fifth is cross-modal, if the data set has such queries.
fn create_queries(dataset: &Dataset) -> Vectors {
    let mut queries = dataset.read_queries(QueryClass::InDistribution, QUERY_COUNT);
    let cross_modal = dataset.read_queries(QueryClass::CrossModal, QUERY_COUNT / 5);
    let targets = queries.rows_mut().into_iter().step_by(5);
    targets.zip(cross_modal.rows()).for_each(|(mut target, query)| target.assign(&query));
    queries
}

async fn run_command(
    arguments: &Arguments,
    client: &Client,
    name: &str,
    inputs: impl IntoIterator<Item = PathBuf>,
) -> Result<()> {
    let mut command = Command::new(arguments.cluster.find_binary()?);
    command.args([name, TABLE]).args(inputs).env("VLAKE_URL", client.get_url());
    command.envs(arguments.token.iter().map(|token| ("VLAKE_TOKEN", token)));
    let status = command.stdout(Stdio::null()).kill_on_drop(true).status().await?;
    ensure!(status.success(), "vlake {name} ended with {status}");
    Ok(())
}

async fn load_files(
    arguments: &Arguments,
    client: &Client,
    store: &Path,
    paths: Vec<String>,
) -> Result<()> {
    let local_paths: Vec<_> = paths.iter().map(|path| store.join(path)).collect();
    match arguments.method {
        Method::AddFiles => {
            run_command(arguments, client, "add-files", [IMPORT_DIRECTORY.into()]).await
        }
        Method::Ingest => run_command(arguments, client, "ingest", local_paths).await,
        Method::Register => Ok(client.add_files(TABLE, paths, None).await.map(drop)?),
        Method::Append => {
            let append = |path| async move {
                let content = tokio::fs::read(path).await?.into();
                Ok(client.append(TABLE, RowFormat::Parquet, content, None).await.map(drop)?)
            };
            stream::iter(local_paths)
                .map(append)
                .buffer_unordered(APPEND_CLIENT_COUNT)
                .try_collect()
                .await
        }
    }
}

async fn wait_until_indexed(client: &Client, row_count: usize) -> Result<()> {
    loop {
        let status = client.get_table_status(TABLE).await?;
        ensure!(
            status.row_count == row_count as u64,
            "the table has {} rows, not {row_count}",
            status.row_count
        );
        if status.uncovered_row_count == 0 && status.rebuild.is_none() {
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// Returns the searches that were scheduled until `work` ended, with their latencies from that time.
async fn search_during<T>(
    clients: &[Client],
    queries: &Arc<Vectors>,
    rate: u32,
    work: impl Future<Output = T>,
) -> (Vec<(Duration, Outcome)>, T) {
    let (mut tasks, started_at) = (Vec::new(), Instant::now());
    let schedule = async {
        for index in 0.. {
            let scheduled_at = started_at + Duration::from_secs(index as u64) / rate;
            sleep_until(scheduled_at).await;
            let (client, query) = (clients[index % clients.len()].clone(), index % queries.nrows());
            let request = SearchRequest::new(queries.row(query).to_vec(), K);
            tasks.push(tokio::spawn(async move {
                let outcome = match timeout(SEARCH_TIMEOUT, client.search(TABLE, &request)).await {
                    Ok(Ok(response)) => {
                        let ids = response.results.into_iter().map(|result| result.id).collect();
                        Outcome::Answered {
                            query,
                            snapshot: response.snapshot,
                            ids,
                            stats: response.stats,
                        }
                    }
                    Ok(Err(error)) if error.get_code() == Some(ErrorCode::Overloaded) => {
                        Outcome::Refused
                    }
                    _ => Outcome::Failed,
                };
                (scheduled_at.elapsed(), outcome)
            }));
        }
    };
    let output = tokio::select! {
        output = work => output,
        () = schedule => unreachable!("the schedule has no end"),
    };
    (futures::future::try_join_all(tasks).await.expect("no search panics"), output)
}

fn summarize_searches(searches: &[(Duration, Outcome)]) -> serde_json::Value {
    let (mut latencies, mut refused_count, mut failed_count) = (Latencies::default(), 0, 0);
    for (latency, outcome) in searches {
        match outcome {
            Outcome::Refused => refused_count += 1,
            _ => latencies.record(*latency),
        }
        failed_count += usize::from(matches!(outcome, Outcome::Failed));
    }
    let stats = searches.iter().filter_map(|(_, outcome)| match outcome {
        Outcome::Answered { stats, .. } => Some(stats),
        _ => None,
    });
    json!({
        "cold_answer_count": stats.clone().filter(|it| it.storage_read_count > 0).count(),
        "max_scanned_row_count": stats.map(|it| it.scanned_row_count).max(),
        "count": searches.len(),
        "refused_count": refused_count,
        "failed_count": failed_count,
        "latency": latencies.summarize(),
    })
}

/// `None` if no sampled snapshot had rows.
async fn measure_recall(
    client: &Client,
    queries: &Vectors,
    searches: &[(Duration, Outcome)],
) -> Result<Option<f64>> {
    let mut answers: BTreeMap<u64, Vec<(usize, &[RowId])>> = BTreeMap::new();
    for (_, outcome) in searches {
        if let Outcome::Answered { query, snapshot, ids, .. } = outcome {
            answers.entry(*snapshot).or_default().push((*query, ids));
        }
    }
    let (mut hit_count, mut expected_count) = (0, 0);
    for (snapshot, answers) in
        answers.iter().rev().step_by(answers.len().div_ceil(RECALL_SNAPSHOT_COUNT).max(1))
    {
        let answers = &answers[..answers.len().min(32)];
        let vectors = answers.iter().map(|(query, _)| queries.row(*query).to_vec());
        let request = BatchSearchRequest {
            snapshot: Some(*snapshot),
            exact: true,
            ..BatchSearchRequest::new(vectors, K)
        };
        for (expected, (_, ids)) in
            client.search_batch(TABLE, &request).await?.results.iter().zip(answers)
        {
            hit_count += expected.iter().filter(|result| ids.contains(&result.id)).count();
            expected_count += expected.len();
        }
    }
    Ok((expected_count > 0).then(|| hit_count as f64 / expected_count as f64))
}
