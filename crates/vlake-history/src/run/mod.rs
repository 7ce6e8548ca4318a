//! Records a history: load the tables, run clients under faults, then let the cluster catch up and
//! read everything back.

mod audit;
mod burst;
mod compaction;
mod corruption;
mod deferred;
mod encoding;
mod faults;
mod files;
mod node;
mod options;
mod popular;
mod recorder;
mod row_changes;
mod row_pool;
mod selections;
mod session;
mod store;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all, try_join_all};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::history::{Episode, Fault, History, Request, Response, Status, Table, WriteKind};
use crate::vectors::Metric;
pub use corruption::record_corruption_histories;
use node::Node;
pub use options::RunOptions;
use recorder::Recorder;
use row_changes::RowChangeClients;
use store::Store;
use workload::Workload;

/// The tables that are never dropped.
const PERMANENT_TABLES: [usize; 2] = [0, 1];
const RECREATED_TABLE: usize = 2;
/// Keeps a JSON body of the initial rows within what a node with 256 MiB accepts.
const MAXIMUM_FILE_VALUE_COUNT: usize = 500_000;

/// Runs the workload under faults. Returns the history, and saves it as `history.json`.
pub async fn record_history(options: &RunOptions) -> Result<History> {
    let (workload, mut nodes) = set_up_run(options).await?;
    let result = run_phases(&workload, &mut nodes, options).await;
    let history = finish_history(&workload, &mut nodes).await?;
    let file = std::fs::File::create(options.output_directory.join("history.json"))?;
    serde_json::to_writer(std::io::BufWriter::new(file), &history)?;
    result.map(|()| history)
}

/// Opens the store and starts the nodes, as far as `options` ask for it.
async fn set_up_run(options: &RunOptions) -> Result<(Arc<Workload>, Vec<Node>)> {
    std::fs::create_dir_all(&options.output_directory)?;
    let location = options.get_store_location();
    let store = location.as_ref().map(|location| Store::open(location, options.s3.as_ref()));
    let store = store.transpose()?;
    let (nodes, urls) = if let (Some(binary), Some(store)) = (&options.local.binary, location) {
        let nodes = node::start_nodes(binary, &store, options).await?;
        let serving_nodes = nodes.iter().take(options.local.serving_node_count);
        let urls = serving_nodes.map(|node| node.url.clone()).collect();
        (nodes, urls)
    } else {
        (Vec::new(), [&options.remote.urls[..], &options.remote.faulty_urls[..]].concat())
    };
    let recorder = Recorder::new(define_tables(options), urls, options.remote.token.clone())?;
    Ok((Arc::new(Workload::new(recorder, store, options.seed)), nodes))
}

/// Kills the nodes, and returns the history with the reports of their processes.
async fn finish_history(workload: &Workload, nodes: &mut [Node]) -> Result<History> {
    try_join_all(nodes.iter_mut().map(|node| node.stop_process(Signal::KILL))).await?;
    let mut history = workload.recorder.lock_history().clone();
    history.processes = nodes.iter_mut().flat_map(|node| node.reports.drain(..)).collect();
    let stalls = nodes.iter().flat_map(|node| &node.store_proxy).flat_map(|it| it.take_stalls());
    let convert_time = |time| workload.recorder.convert_time(time);
    history.store_stalls = stalls.map(|it| convert_time(it.start)..convert_time(it.end)).collect();
    Ok(history)
}

fn define_tables(options: &RunOptions) -> Vec<Table> {
    let definitions = [
        ("main", options.dimension, Metric::Cosine),
        ("strings", 20, Metric::L2),
        ("recreated", 16, Metric::Dot),
    ];
    let define_table = |(index, (name, dimension, metric)): (usize, (&str, usize, Metric))| Table {
        name: format!("{name}-{}", options.seed),
        seed: options.seed << 2 | index as u64,
        dimension,
        metric,
        has_string_ids: metric == Metric::L2,
        retention: Duration::from_secs(options.retention_seconds),
        is_recreated: index == RECREATED_TABLE,
    };
    definitions.into_iter().enumerate().map(define_table).collect()
}

async fn run_phases(
    workload: &Arc<Workload>,
    nodes: &mut [Node],
    options: &RunOptions,
) -> Result<()> {
    let row_counts = [options.initial_row_count, 2000, 100];
    let loads = row_counts.into_iter().enumerate();
    try_join_all(loads.map(|(table, row_count)| load_table(workload, table, row_count))).await?;

    RowChangeClients::new(workload, options.seed).load_table().await?;

    let mut clients = start_clients(workload, options.client_count);
    start_further_clients(workload, options, &mut clients);
    let duration = Duration::from_secs(options.duration_seconds);
    eprintln!("the load has started");
    if nodes.is_empty() {
        wait_for_external_faults(workload, options.remote.urls.len(), duration).await?;
    } else {
        faults::inject_faults(workload, nodes, duration).await?;
    }
    let faults_ended_at = workload.recorder.get_time();
    workload.recorder.lock_history().faults_ended_at = faults_ended_at;
    eprintln!("the faults have ended at {faults_ended_at:.1?}");

    // A rebuild must publish while the writes continue.
    join_all(PERMANENT_TABLES.map(|table| rebuild_table(workload, table))).await;
    workload.stop.cancel();
    while let Some(result) = clients.join_next().await {
        result??;
    }
    workload.pending_calls.close();
    workload.pending_calls.wait().await;

    let mut session = workload.create_session();
    session.request_with_retries(RECREATED_TABLE, Request::Verify).await;
    let audits = join_all(PERMANENT_TABLES.map(|table| audit_table(workload, table)));
    join(workload.drop_table_and_wait(RECREATED_TABLE), audits).await.0?;
    for table in PERMANENT_TABLES {
        session.request_with_retries(table, Request::Verify).await;
    }
    for node in 0..workload.recorder.get_node_count() {
        let count = workload.recorder.read_counter(node, "vlake_query_peer_scans_total").await?;
        workload.recorder.lock_history().peer_scan_count += count;
    }
    workload.read_all_files().await
}

async fn load_table(workload: &Workload, table: usize, row_count: usize) -> Result<()> {
    let mut session = workload.create_session();
    let response = session.request_with_retries(table, Request::Create).await;
    ensure!(matches!(response, Some(Response::Accepted)), "cannot create a table: {response:?}");
    session.request_with_retries(table, Request::Status).await;
    let maximum_file_row_count =
        MAXIMUM_FILE_VALUE_COUNT / workload.recorder.tables[table].dimension;
    let file_row_count = row_count.div_ceil(10).min(maximum_file_row_count);
    for _ in 0..row_count.div_ceil(file_row_count.max(1)) {
        let (kind, rng) = (WriteKind::Append, &mut session.rng);
        let write = workload.prepare_write(table, kind, file_row_count, true, rng).await?;
        let response = session.send_with_retries(&write.message).await;
        let response = response.context("the initial append timed out")?;
        ensure!(response.is_success(), "the initial append failed: {response:?}");
    }
    rebuild_table(workload, table).await;
    Ok(())
}

async fn rebuild_table(workload: &Workload, table: usize) {
    workload.create_session().request_with_retries(table, Request::Rebuild).await;
    workload.wait_for_requested_rebuilds(table).await;
}

fn start_clients(workload: &Arc<Workload>, client_count: usize) -> JoinSet<Result<()>> {
    let mut clients = JoinSet::new();
    let create_context = || (workload.clone(), workload.create_session());
    for _ in 0..client_count {
        let (workload, session) = create_context();
        clients.spawn(async move { workload.run_writer(session).await });
        let (workload, session) = create_context();
        clients.spawn(async move { workload.run_searcher(session).await });
    }
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_operator(session).await });
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_recreator(session, RECREATED_TABLE).await });
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_file_reader(session).await });
    clients
}

/// These have their own seeds, so that the faults of a seed do not depend on the load.
fn start_further_clients(
    workload: &Arc<Workload>,
    options: &RunOptions,
    clients: &mut JoinSet<Result<()>>,
) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let mut create_context = || (workload.clone(), workload.create_session_from(rng.fork()));
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_inspector(session).await });
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_popular_searcher(session).await });
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_result_deleter(session).await });
    for _ in 0..options.load_client_count {
        let (workload, session) = create_context();
        clients.spawn(async move { workload.run_load_client(session).await });
    }
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_pinned_lister(session).await });
    let ((workload, session), append_count) = (create_context(), options.burst_append_count);
    clients.spawn(async move { workload.run_burst_writer(session, append_count).await });
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_deferred_writer(session).await });
    for table in PERMANENT_TABLES {
        let (workload, session) = create_context();
        clients.spawn(async move { workload.run_compactor(session, table).await });
    }
    let (workload, session) = create_context();
    clients.spawn(async move { workload.run_selector(session).await });
    let ((workload, _), seed) = (create_context(), options.seed);
    clients.spawn(async move {
        RowChangeClients::new(&workload, seed).run_clients().await;
        Ok(())
    });
}

/// Records one episode in which the nodes from `first_faulty_node` on may fail in any way.
async fn wait_for_external_faults(
    workload: &Workload,
    first_faulty_node: usize,
    duration: Duration,
) -> Result<()> {
    let recorder = &workload.recorder;
    let faulty_nodes = first_faulty_node..recorder.get_node_count();
    let started_at = recorder.get_time();
    tokio::time::sleep(duration).await;
    faults::probe_nodes(workload, 0..recorder.get_node_count()).await?;
    let recovered_at = recorder.get_time();
    let faults = faulty_nodes.map(|node| (node, Fault::External)).collect();
    let episode = Episode { faults, started_at, held: started_at..recovered_at, recovered_at };
    recorder.lock_history().episodes.push(episode);
    Ok(())
}

async fn audit_table(workload: &Workload, table: usize) {
    let mut session = workload.create_session();
    let response = session.request_with_retries(table, Request::Flush).await;
    let last_snapshot = response.and_then(|response| response.get_snapshot()).unwrap_or(0);
    workload.wait_for_requested_rebuilds(table).await;
    workload.wait_for_status(table, |status| status.uncovered_file_count == 0).await;
    workload.search_all_rows(table).await;
    // A few tombstones would otherwise wait for their maximum age.
    rebuild_table(workload, table).await;
    let is_clean =
        |status: &Status| status.oldest_snapshot >= last_snapshot && status.tombstone_count == 0;
    workload.wait_for_status(table, is_clean).await;
}
