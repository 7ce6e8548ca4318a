//! `vlake up`: a cluster of `vlake serve` processes on this machine.

use std::io::{self, Write};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use clap::Args;
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::time::timeout;

use crate::server::{NodeArguments, READY_PREFIX, StopListener, detect_memory_limit};

/// How long a node may take to stop before it is killed. A paused one never does.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Args)]
pub struct UpArguments {
    /// The number of query and ingest nodes. One more node has the index role. They divide
    /// --memory-limit and --cache-size
    #[arg(long, env = "VLAKE_NODES", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..1000))]
    pub nodes: u16,
    /// The nodes listen on 127.0.0.1 at this port and the following ones. 0 picks free ports
    #[arg(long, env = "VLAKE_PORT", default_value_t = 7700)]
    pub port: u16,
    #[command(flatten)]
    pub node: NodeArguments,
}

pub async fn run_cluster(arguments: UpArguments) -> Result<()> {
    let mut stop_listener = StopListener::new(false)?;
    let mut cluster = LocalCluster::spawn(&arguments)?;
    let result = tokio::select! {
        biased;
        _ = stop_listener.wait_for_request() => Ok(()),
        result = supervise_nodes(&mut cluster) => result,
    };
    cluster.stop().await;
    result
}

/// The other nodes carry on when one exits.
async fn supervise_nodes(cluster: &mut LocalCluster) -> Result<()> {
    let urls = cluster.wait_until_ready().await?;
    for (node, url) in cluster.nodes.iter().zip(&urls) {
        writeln!(io::stdout(), "pid {} {url} {}", node.process_id, node.roles)?;
    }
    writeln!(io::stdout(), "{READY_PREFIX}{}", urls[0])?;
    let exits = cluster.nodes.iter_mut().map(async |node| {
        let status = node.child.wait().await?;
        writeln!(io::stderr(), "process {} ended with {status}", node.process_id).ok();
        anyhow::Ok(())
    });
    try_join_all(exits).await?;
    bail!("every node has exited")
}

/// The nodes stop when this process ends in any way, because their standard input closes.
pub struct LocalCluster {
    /// The index node is last.
    nodes: Vec<NodeProcess>,
}

struct NodeProcess {
    child: Child,
    /// Apart from `child`, which would close it while waiting.
    stdin: Option<ChildStdin>,
    process_id: u32,
    roles: &'static str,
}

impl LocalCluster {
    pub fn spawn(arguments: &UpArguments) -> Result<Self> {
        let process_count = u64::from(arguments.nodes) + 1;
        let memory_limit = arguments.node.memory_limit.map_or_else(detect_memory_limit, Ok)?;
        let spawn_node = |index: u16| {
            let mut node = arguments.node.clone();
            node.memory_limit = Some(ByteSize(memory_limit.0 / process_count));
            node.cache_size.0 /= process_count;
            node.cache_dir = node.cache_dir.map(|directory| directory.join(index.to_string()));
            let port =
                if arguments.port == 0 { 0 } else { u32::from(arguments.port) + u32::from(index) };
            let roles = if index < arguments.nodes { "query,ingest" } else { "index" };
            NodeProcess::spawn(port, roles, node)
        };
        Ok(Self { nodes: (0..=arguments.nodes).map(spawn_node).collect::<Result<_>>()? })
    }

    /// Returns the nodes' URLs.
    pub async fn wait_until_ready(&mut self) -> Result<Vec<String>> {
        try_join_all(self.nodes.iter_mut().map(NodeProcess::read_url)).await
    }

    pub async fn stop(mut self) {
        let stops = self.nodes.iter_mut().map(async |node| {
            node.stdin = None;
            if timeout(STOP_TIMEOUT, node.child.wait()).await.is_err() {
                node.child.kill().await.ok();
            }
        });
        join_all(stops).await;
    }
}

impl NodeProcess {
    fn spawn(port: u32, roles: &'static str, arguments: NodeArguments) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["serve", "--listen", &format!("127.0.0.1:{port}"), "--roles", roles])
            .arg("--exit-on-stdin-close")
            .env_remove("VLAKE_ADVERTISE")
            .envs(arguments.into_environment())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start a node")?;
        let process_id = child.id().expect("the child has not been awaited");
        Ok(Self { stdin: child.stdin.take(), child, process_id, roles })
    }

    async fn read_url(&mut self) -> Result<String> {
        let stdout = self.child.stdout.as_mut().expect("standard output is a pipe");
        let line = BufReader::new(stdout).lines().next_line().await?;
        match line.as_deref().and_then(|line| line.strip_prefix(READY_PREFIX)) {
            Some(url) => Ok(url.to_owned()),
            None => bail!("process {} exited during its start", self.process_id),
        }
    }
}
