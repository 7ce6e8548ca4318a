//! `vlake-bench scale`: one host's part of a run on many machines. See docs/performance/scale.md.
//!
//! All hosts run the same command line, apart from `--host-index`. Each does what its role in the
//! [`Layout`] prescribes, and they wait for each other through objects in the store.

mod control;
mod coordinator;
mod counters;
mod ground_truth;
mod layout;
mod node_process;
mod phases;
mod recall;
mod setup;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::net::TcpListener;
use tokio::time::sleep;
use vlake_storage::CloudOptions;
use vlake_test_store::{Gateway, StoreNode};
use vlake_workload::Dataset;

use self::control::{Control, HostStart};
use self::layout::{Layout, Role, STORE_PORT};
use crate::generated_parquet::GeneratedParquet;
use crate::live::reserve_descriptors;
use crate::test_store::StoreArguments;

/// A store host serves this long after the end of the run, so that all hosts can read that it has ended.
const STORE_EXIT_DELAY: Duration = Duration::from_secs(8);
/// They run a store node's disk calls, and each keeps some megabytes of the allocator.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    layout: Layout,
    /// Holds a chunk host's objects and a query host's disk cache. A later run continues with its table.
    #[arg(long)]
    data_directory: PathBuf,
    /// Holds a record host's objects [default: --data-directory].
    #[arg(long)]
    record_directory: Option<PathBuf>,
    /// Gets the node's log, and on host 0 the files `results.json` and `step`.
    #[arg(long)]
    output_directory: PathBuf,
    /// Tells this run from earlier ones on the same store.
    #[arg(long, default_value = "run")]
    name: String,
    /// The nodes' bearer token.
    #[arg(long, env = "VLAKE_TOKEN", hide_env_values = true)]
    token: String,
    /// The run fails if it takes longer.
    #[arg(long, default_value_t = 120)]
    timeout_minutes: u64,
    #[arg(long, default_value = "64")]
    dimension: NonZeroUsize,
    /// Of the rows and of the traffic.
    #[arg(long)]
    seed: u64,
    #[command(flatten)]
    store: StoreArguments,
    /// Gives the query hosts the index role too, and ends the run when the table is built. A later
    /// run measures it, and needs only one index host.
    #[arg(long)]
    build_only: bool,
    /// Gives that role to a second process on each query host. Its indexer has about six times the memory, and so a
    /// finer cell map and fewer reads. It is off because both processes have the host's memory limit. Use it for a
    /// first build, which leaves the query nodes empty until it ends. See journal/shuffle-sizing.md.
    #[arg(long, requires = "build_only")]
    separate_indexers: bool,
    /// The queries of each class that `calibrate` gets. The measured searches use none of them.
    #[arg(long, default_value_t = 10_000)]
    calibration_queries: usize,
    #[command(flatten)]
    phases: phases::PhaseArguments,
    /// Further flags of `vlake serve`, for all nodes.
    #[arg(last = true)]
    node_flags: Vec<String>,
}

/// What all parts of one host's process share.
struct Host<'a> {
    arguments: &'a Arguments,
    dataset: Arc<Dataset>,
    /// For the gateway of this host.
    cloud_options: CloudOptions,
    control: Control,
}

pub fn run_host(arguments: &Arguments) -> Result<()> {
    reserve_descriptors(arguments.phases.connections)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.enable_all().max_blocking_threads(MAX_BLOCKING_THREAD_COUNT).build()?;
    let result = runtime.block_on(run_role(arguments));
    // After a timeout, threads may still send searches or scan rows.
    runtime.shutdown_background();
    result
}

async fn run_role(arguments: &Arguments) -> Result<()> {
    let Arguments { layout, store, .. } = arguments;
    let role = layout.get_own_role()?;
    std::fs::create_dir_all(&arguments.output_directory)?;
    if matches!(role, Role::Record | Role::Chunk) {
        let directory = arguments.record_directory.as_ref().filter(|_| role == Role::Record);
        let node = StoreNode::open(&directory.unwrap_or(&arguments.data_directory).join("store"))?;
        let address = layout.get_listen_address(STORE_PORT);
        let listener = TcpListener::bind(&address).await;
        tokio::spawn(node.serve(listener.with_context(|| format!("cannot listen on {address}"))?));
    }
    let dataset = Arc::new(Dataset::generate(arguments.seed, arguments.dimension.get()));
    let generator = GeneratedParquet::new(dataset.clone(), store.file_rows.get())?;
    let start = HostStart::new(layout.host_index, generator.compute_fingerprint());
    let files = Some(store.create_files(generator)?);
    let gateway = Gateway::new(layout.get_store_addresses(), files, store.get_delayed_keys())?;
    let cloud_options = gateway.start().await?;
    let control = Control::open(&arguments.name, &cloud_options)?;
    let host = Host { arguments, dataset, cloud_options, control };
    eprintln!("host {} has the role {role:?}", layout.host_index);

    if role == Role::Coordinator {
        return coordinator::coordinate_run(&host, &start).await;
    }
    let play_role = async {
        host.control.record_start(&start).await;
        match role {
            Role::Query | Role::Index => {
                let node = node_process::supervise_node(&host, role, start.fingerprint);
                tokio::try_join!(node, ground_truth::run_tasks(&host)).map(drop)
            }
            _ => std::future::pending().await,
        }
    };
    let wait_for_end = tokio::time::timeout(arguments.get_timeout(), host.control.wait_for_end());
    tokio::select! {
        result = play_role => result?,
        result = wait_for_end => result.context("host 0 has not ended the run in --timeout-minutes")?,
    }
    if matches!(role, Role::Record | Role::Chunk) {
        sleep(STORE_EXIT_DELAY).await;
    }
    Ok(())
}

impl Arguments {
    fn get_timeout(&self) -> Duration {
        Duration::from_secs(60 * self.timeout_minutes)
    }
}

impl Host<'_> {
    /// A command of the `vlake` binary that is beside this one.
    fn create_command(&self, name: &str) -> Result<tokio::process::Command> {
        let mut command =
            tokio::process::Command::new(std::env::current_exe()?.with_file_name("vlake"));
        command.arg(name).env("VLAKE_TOKEN", &self.arguments.token).kill_on_drop(true);
        Ok(command)
    }
}
