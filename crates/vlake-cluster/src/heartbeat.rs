//! Discovery through the store: each node rewrites one object that is named after its address.
//!
//! A round costs one put and one listing, whatever the number of nodes. Ages are differences
//! between timestamps of one listing, so no node's clock is involved.

use std::time::Duration;

use vlake_core::Result;
use vlake_core::envelope::Format;
use vlake_storage::Store;

use crate::evictions::STANDALONE_PREFIX;
use crate::{Address, proof};

const CLUSTER_DIRECTORY: &str = "_cluster";
const PREFIX: &str = "_cluster/nodes";
const TIME_PATH: &str = "_cluster/listing-time";
const FORMAT: Format = Format { name: "heartbeat", magic: *b"VLHB", version: 1 };

/// A heartbeat or a challenge is deleted at this multiple of the timeout. A live node writes its
/// heartbeat again.
const DELETION_AGE_FACTOR: u32 = 10;

/// Writes the heartbeat of `address`, and returns the other addresses whose heartbeat is younger
/// than `timeout`. The put comes first, so of two nodes that join at once, one finds the other.
pub async fn exchange_heartbeats(
    store: &dyn Store,
    address: &str,
    timeout: Duration,
) -> Result<Vec<Address>> {
    let own_path = get_path(address);
    store.put(&own_path, FORMAT.seal(Vec::new())).await?;
    let (mut addresses, _) = select_live_nodes(store, &own_path, timeout).await?;
    addresses.retain(|other| **other != *address);
    Ok(addresses)
}

/// Returns the addresses of the live members, and the paths of the live standalone nodes' records.
pub async fn list_live_nodes(
    store: &dyn Store,
    timeout: Duration,
) -> Result<(Vec<Address>, Vec<String>)> {
    // After a failure, the time is that of an earlier put, so no live node counts as dead.
    store.put(TIME_PATH, FORMAT.seal(Vec::new())).await.ok();
    select_live_nodes(store, TIME_PATH, timeout).await
}

/// Also deletes what dead nodes have left. The caller has put `time_path`, which tells the store's time.
/// Another object's timestamp may be in the future, after a copy or a change of the clock.
async fn select_live_nodes(
    store: &dyn Store,
    time_path: &str,
    timeout: Duration,
) -> Result<(Vec<Address>, Vec<String>)> {
    let objects = store.list_all(CLUSTER_DIRECTORY).await?;
    let time_object = objects.iter().find(|object| object.path == time_path);
    let now = time_object.map_or(Duration::ZERO, |object| object.modified_at);
    let (mut addresses, mut standalone_paths) = (Vec::new(), Vec::new());
    for object in &objects {
        let age = now.saturating_sub(object.modified_at);
        match object.path.rsplit_once('/') {
            Some((PREFIX, address)) if age <= timeout => addresses.push(address.into()),
            Some((STANDALONE_PREFIX, _)) if age <= timeout => {
                standalone_paths.push(object.path.clone());
            }
            Some((PREFIX | STANDALONE_PREFIX | proof::PREFIX, _))
                if age > timeout * DELETION_AGE_FACTOR =>
            {
                store.delete(&object.path).await?;
            }
            _ => {}
        }
    }
    Ok((addresses, standalone_paths))
}

/// Whether any heartbeat is younger than `timeout`. It writes nothing, so `now` is the caller's time.
pub async fn has_live_nodes(store: &dyn Store, now: Duration, timeout: Duration) -> Result<bool> {
    let heartbeats = store.list_all(PREFIX).await?;
    Ok(heartbeats.iter().any(|heartbeat| now.saturating_sub(heartbeat.modified_at) <= timeout))
}

pub async fn write_if_absent(store: &dyn Store, address: &str) -> Result<()> {
    store.put_if_absent(&get_path(address), FORMAT.seal(Vec::new())).await.map(drop)
}

pub async fn remove(store: &dyn Store, address: &str) -> Result<()> {
    store.delete(&get_path(address)).await
}

fn get_path(address: &str) -> String {
    format!("{PREFIX}/{address}")
}
