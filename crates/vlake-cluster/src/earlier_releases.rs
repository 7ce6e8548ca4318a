//! The traces of the releases before format version 4. Their nodes form a cluster of their own, and
//! cannot read a table after its upgrade.

use std::time::Duration;

use futures::future;
use vlake_core::Result;
use vlake_core::envelope::TRAILER_SIZE_BYTES;
use vlake_storage::{ObjectMetadata, Store};

use crate::{heartbeat, secret};

/// Their standalone nodes rewrite an object in this directory like a heartbeat.
const STANDALONE_DIRECTORY: &str = "_cluster/standalone";
/// Each of their GC rounds writes it.
const CLOCK_PATH: &str = "_cluster/clock";

/// Their heartbeats have no payload.
pub(crate) fn is_earlier_heartbeat(object: &ObjectMetadata) -> bool {
    match object.path.rsplit_once('/') {
        Some((heartbeat::PREFIX, _)) => object.size_bytes == TRAILER_SIZE_BYTES as u64,
        Some((directory, _)) => directory == STANDALONE_DIRECTORY,
        None => false,
    }
}

/// The paths of their heartbeats that are at most `timeout` old. Writes to `store` only if it has any.
pub async fn list_earlier_nodes(store: &dyn Store, timeout: Duration) -> Result<Vec<String>> {
    let mut heartbeats = store.list_all(heartbeat::CLUSTER_DIRECTORY).await?;
    heartbeats.retain(is_earlier_heartbeat);
    if !heartbeats.is_empty() {
        let now = heartbeat::read_store_time(store).await?;
        heartbeats.retain(|it| now.saturating_sub(it.modified_at) <= timeout);
    }
    Ok(heartbeats.into_iter().map(|it| it.path).collect())
}

/// Whether one of their nodes has run on `store`, provided that no later node has committed to it.
pub async fn has_earlier_node_run(store: &dyn Store) -> Result<bool> {
    let (clock, secret) =
        future::try_join(store.head(CLOCK_PATH), store.head(secret::PATH)).await?;
    Ok(clock.is_some() || secret.is_some() && store.head(secret::ORIGIN_PATH).await?.is_none())
}
