//! A cluster of `vlake serve` processes on this machine, each pinned to its cores. Linux only.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use vlake_client::{Client, LatencyProfile};

#[derive(clap::Args)]
#[command(next_help_heading = "Local cluster (VLAKE_* variables reach its nodes)")]
pub struct ClusterArguments {
    /// Starts a node with the query and ingest roles on these cores, such as 0-3. Repeatable.
    #[arg(long = "query-node", value_name = "CORES", requires = "store")]
    query_nodes: Vec<String>,
    /// Starts a node with the index role on these cores. Repeatable.
    #[arg(long = "index-node", value_name = "CORES", requires = "store")]
    index_nodes: Vec<String>,
    /// Gives the query nodes the index role too.
    #[arg(long)]
    all_roles: bool,
    /// Deals the query nodes to this many zones.
    #[arg(long)]
    zones: Option<NonZeroUsize>,
    /// The cluster's store. If it is a directory, the data files are compared after the run.
    #[arg(long)]
    pub store: Option<PathBuf>,
    /// Injects S3 latency into every node's store calls, once the table is loaded.
    #[arg(long)]
    s3_latency: bool,
    /// Gives each query node a disk cache in a subdirectory of this one.
    #[arg(long, value_name = "DIRECTORY")]
    cache_root: Option<PathBuf>,
    /// The server binary [default: vlake, beside this binary].
    #[arg(long, value_name = "FILE")]
    vlake: Option<PathBuf>,
    /// The first node's port. By default each node picks a free one.
    #[arg(long)]
    port: Option<usize>,
}

impl ClusterArguments {
    pub fn find_binary(&self) -> Result<PathBuf> {
        match &self.vlake {
            Some(path) => Ok(path.clone()),
            None => Ok(std::env::current_exe()?.with_file_name("vlake")),
        }
    }
}

/// The query nodes come first.
pub struct LocalCluster<'a> {
    arguments: &'a ClusterArguments,
    nodes: Vec<NodeProcess>,
    store_latency: LatencyProfile,
}

struct NodeProcess {
    cores: String,
    is_query_node: bool,
    address: String,
    child: Option<Child>,
}

/// The resources that one node process has used.
#[derive(Clone, Default, Serialize)]
pub struct Usage {
    pub is_query_node: bool,
    pub cpu_seconds: f64,
    /// Since the process started.
    pub peak_rss_bytes: u64,
    pub rss_bytes: u64,
}

impl<'a> LocalCluster<'a> {
    pub async fn start(arguments: &'a ClusterArguments) -> Result<Self> {
        let mut cluster =
            Self { arguments, nodes: Vec::new(), store_latency: LatencyProfile::None };
        for (index, cores) in arguments.query_nodes.iter().chain(&arguments.index_nodes).enumerate()
        {
            cluster.nodes.push(NodeProcess {
                cores: cores.clone(),
                is_query_node: index < arguments.query_nodes.len(),
                address: format!("127.0.0.1:{}", arguments.port.map_or(0, |port| port + index)),
                child: None,
            });
            cluster.spawn_node(index)?;
        }
        for index in 0..cluster.nodes.len() {
            cluster.wait_until_ready(index).await?;
        }
        Ok(cluster)
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_query_addresses(&self) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|node| node.is_query_node);
        nodes.map(|node| node.address.clone()).collect()
    }

    /// Returns once the node is ready. A node that starts again keeps its address.
    pub async fn start_node(&mut self, index: usize) -> Result<()> {
        self.spawn_node(index)?;
        self.wait_until_ready(index).await
    }

    fn spawn_node(&mut self, index: usize) -> Result<()> {
        let (binary, cache_directory) = (self.arguments.find_binary()?, self.find_cache(index));
        let node = &mut self.nodes[index];
        let roles = match (node.is_query_node, self.arguments.all_roles) {
            (true, true) => "query,ingest,index",
            (true, false) => "query,ingest",
            (false, _) => "index",
        };
        let mut command = Command::new("taskset");
        command.args(["--cpu-list", &node.cores]).arg(&binary);
        command.args(["serve", "--exit-on-stdin-close", "--allow-fault-injection"]);
        command.args(["--listen", &node.address]);
        command.args(["--roles", roles, "--store"]).args(&self.arguments.store);
        if let Some(directory) = cache_directory {
            command.arg("--cache-dir").arg(directory);
        }
        if let Some(zone_count) = self.arguments.zones.filter(|_| node.is_query_node) {
            command.args(["--zone", &format!("zone-{}", index % zone_count)]);
        }
        if self.store_latency == LatencyProfile::S3 {
            command.args(["--store-latency", "s3"]);
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        node.child = Some(command.spawn().context("cannot run taskset")?);
        Ok(())
    }

    async fn wait_until_ready(&mut self, index: usize) -> Result<()> {
        let node = &mut self.nodes[index];
        let child = node.child.as_mut().expect("the node was spawned");
        let mut lines = BufReader::new(child.stdout.as_mut().expect("stdout is piped")).lines();
        loop {
            let line = lines.next_line().await?;
            let line = line.with_context(|| format!("node {index} exited before it was ready"))?;
            if let Some(address) = line.strip_prefix("ready http://") {
                node.address = address.to_owned();
                return Ok(());
            }
        }
    }

    /// The directory of the node's disk cache, if it has one.
    fn find_cache(&self, index: usize) -> Option<PathBuf> {
        let root =
            self.arguments.cache_root.as_ref().filter(|_| self.nodes[index].is_query_node)?;
        Some(root.join(index.to_string()))
    }

    pub async fn delete_cache(&self, index: usize) -> Result<()> {
        ensure!(self.nodes[index].child.is_none(), "node {index} is running");
        let directory = self.find_cache(index);
        let directory = directory.with_context(|| format!("node {index} has no disk cache"))?;
        Ok(tokio::fs::remove_dir_all(directory).await?)
    }

    pub async fn measure_cache_bytes(&self, index: usize) -> Result<Option<u64>> {
        let metrics = self.connect_node(index)?.get_metrics().await?;
        let value = metrics.lines().find_map(|line| line.strip_prefix("vlake_disk_cache_bytes "));
        Ok(value.map(str::parse::<f64>).transpose()?.map(|size_bytes| size_bytes as u64))
    }

    pub fn connect_node(&self, index: usize) -> Result<Client> {
        Ok(Client::new(&format!("http://{}", self.nodes[index].address))?)
    }

    pub fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let id = self.nodes[index].child.as_ref().and_then(Child::id);
        let pid = id.and_then(|id| Pid::from_raw(id as i32));
        Ok(kill_process(pid.with_context(|| format!("node {index} is not running"))?, signal)?)
    }

    pub async fn stop_node(&mut self, index: usize, signal: Signal) -> Result<()> {
        self.send_signal(index, signal)?;
        let mut child = self.nodes[index].child.take().expect("the node got a signal");
        // `wait` would close stdin, and the node would exit without draining.
        let _stdin = child.stdin.take();
        child.wait().await?;
        Ok(())
    }

    pub async fn apply_store_latency(&mut self) -> Result<()> {
        if self.arguments.s3_latency {
            self.store_latency = LatencyProfile::S3;
            for index in 0..self.nodes.len() {
                self.connect_node(index)?.set_store_latency(self.store_latency).await?;
            }
        }
        Ok(())
    }

    /// A node that is not running has zero usage.
    pub fn read_usage(&self) -> Vec<Usage> {
        let read_node = |node: &NodeProcess| {
            let usage = node.child.as_ref().and_then(Child::id).and_then(read_process_usage);
            Usage { is_query_node: node.is_query_node, ..usage.unwrap_or_default() }
        };
        self.nodes.iter().map(read_node).collect()
    }
}

fn read_process_usage(pid: u32) -> Option<Usage> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // utime and stime are the 12th and 13th fields after the command name.
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let read_size_bytes = |name| {
        Some(status.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    Some(Usage {
        cpu_seconds: tick_count as f64 / rustix::param::clock_ticks_per_second() as f64,
        peak_rss_bytes: read_size_bytes("VmHWM:")?,
        rss_bytes: read_size_bytes("VmRSS:")?,
        ..Usage::default()
    })
}
