//! Runs the host's `vlake serve`.

use std::fs::File;
use std::process::Stdio;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::Host;
use super::control::{HostStart, POLL_INTERVAL};
use super::layout::{NODE_PORT, Role};
use crate::test_store::STORE_PREFIX;

/// Starts the node again whenever it exits, and records that as a start of the host.
pub async fn supervise_node(host: &Host<'_>, role: Role, fingerprint: u64) -> Result<()> {
    let (arguments, layout) = (host.arguments, &host.arguments.layout);
    let store_hosts =
        layout.get_host_indexes(Role::Record).start..layout.get_host_indexes(Role::Chunk).end;
    host.control.wait_for_hosts(store_hosts).await;
    let log_path = arguments.output_directory.join("node.log");
    let log = File::options().create(true).append(true).open(&log_path)?;
    let mut command = host.create_command("serve")?;
    command.args(["--exit-on-stdin-close", "--store", &format!("s3://{STORE_PREFIX}")]);
    command.args(["--listen", &layout.get_listen_address(NODE_PORT)]);
    command.args(["--advertise", &layout.get_own_address(NODE_PORT)]);
    if role == Role::Query {
        let roles = if arguments.build_only { "query,ingest,index" } else { "query,ingest" };
        command.args(["--roles", roles, "--zone", &layout.get_own_zone()]);
        command.arg("--cache-dir").arg(arguments.data_directory.join("cache"));
    } else {
        command.args(["--roles", "index"]);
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
