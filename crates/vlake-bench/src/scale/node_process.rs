//! Runs the host's `vlake serve`.

use std::fs::File;
use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::Host;
use super::control::{HostStart, POLL_INTERVAL};
use super::layout::{INDEXER_PORT, NODE_PORT, Role};
use crate::test_store::STORE_PREFIX;

/// Runs the nodes of a host with `role`.
pub async fn supervise_node(host: &Host<'_>, role: Role, fingerprint: u64) -> Result<()> {
    let (arguments, layout) = (host.arguments, &host.arguments.layout);
    let store_hosts =
        layout.get_host_indexes(Role::Record).start..layout.get_host_indexes(Role::Chunk).end;
    host.control.wait_for_hosts(store_hosts).await;
    let supervise =
        |roles, port, log_name| supervise_process(host, roles, port, log_name, fingerprint);
    match role {
        Role::Query if arguments.separate_indexers => {
            let query_node = supervise("query,ingest", NODE_PORT, "node.log");
            tokio::try_join!(query_node, supervise("index", INDEXER_PORT, "indexer.log")).map(drop)
        }
        Role::Query if arguments.build_only => {
            supervise("query,ingest,index", NODE_PORT, "node.log").await
        }
        Role::Query => supervise("query,ingest", NODE_PORT, "node.log").await,
        _ => supervise("index", NODE_PORT, "node.log").await,
    }
}

/// Starts the node again whenever it exits, and records that as a start of the host.
async fn supervise_process(
    host: &Host<'_>,
    roles: &str,
    port: u16,
    log_name: &str,
    fingerprint: u64,
) -> Result<()> {
    let (arguments, layout) = (host.arguments, &host.arguments.layout);
    let log_path = arguments.output_directory.join(log_name);
    let log = File::options().create(true).append(true).open(&log_path)?;
    let mut command = host.create_command("serve")?;
    command.args(["--exit-on-stdin-close", "--store", &format!("s3://{STORE_PREFIX}")]);
    command.args(["--listen", &layout.get_listen_address(port)]);
    command.args(["--advertise", &layout.get_own_address(port), "--roles", roles]);
    if roles != "index" {
        command.args(["--zone", &layout.get_own_zone()]);
        command.arg("--cache-dir").arg(arguments.data_directory.join("cache"));
    }
    command.args(&arguments.node_flags).envs(host.cloud_options.settings.iter().cloned());
    command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
    loop {
        let mut child = command.spawn().context("cannot run vlake")?;
        // `wait` would close it, and the node would exit.
        let _stdin = child.stdin.take();
        eprintln!("the node has ended with {}; see {log_path:?}", child.wait().await?);
        sleep(POLL_INTERVAL).await;
        host.control.record_start(&HostStart::new(layout.host_index, fingerprint)).await;
    }
}
