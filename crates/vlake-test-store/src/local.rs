//! A whole store in one process, for tests and for benchmarks on one machine.

use std::path::Path;

use anyhow::Result;
use tokio::net::TcpListener;
use vlake_storage::CloudOptions;

use crate::{DelayedKeys, Gateway, GeneratedFiles, StoreAddresses, StoreNode};

const NODE_COUNT: usize = 3;

/// Starts a gateway and several nodes on loopback, with their data below `directory`. They end with
/// the current runtime. Returns the options of a client.
pub async fn start_local_store(
    directory: &Path,
    generated_files: Option<GeneratedFiles>,
    delayed_keys: DelayedKeys,
) -> Result<CloudOptions> {
    let mut nodes = Vec::new();
    for index in 0..NODE_COUNT {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        nodes.push(listener.local_addr()?.to_string());
        tokio::spawn(StoreNode::open(&directory.join(index.to_string()))?.serve(listener));
    }
    let addresses = StoreAddresses { record_nodes: nodes.clone(), chunk_nodes: nodes };
    Gateway::new(addresses, generated_files, delayed_keys)?.start().await
}
