//! Discovery through the store: each node rewrites one object that is named after its address.
//!
//! A round costs one put and one listing, whatever the number of nodes. Ages are differences
//! between timestamps of one listing, so no node's clock is involved.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tokio::time::Instant;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Error, Result};
use vlake_storage::{ObjectMetadata, Store};

use crate::earlier_releases::{find_expiry_time, is_earlier_heartbeat};
use crate::{Address, proof};

pub(crate) const CLUSTER_DIRECTORY: &str = "_cluster";
pub(crate) const PREFIX: &str = "_cluster/nodes";
const TIME_PATH: &str = "_cluster/listing-time";
const FORMAT: Format = Format { name: "heartbeat", magic: *b"VLHB", version: 1 };
/// Each format version from 4 on adds a byte, so that a listing tells the releases apart.
const PAYLOAD: [u8; 2] = [0; 2];
pub(crate) const SIZE_BYTES: u64 = (PAYLOAD.len() + TRAILER_SIZE_BYTES) as u64;

/// A heartbeat or a challenge is deleted at this multiple of the timeout. A live node writes its
/// heartbeat again.
const DELETION_AGE_FACTOR: u32 = 10;
/// The most objects that one round deletes. It waits for them, so more could make the heartbeat fail.
const MAX_DELETION_COUNT: usize = 32;

/// Writes the heartbeat of `address`, and returns the other addresses whose heartbeat is younger
/// than `timeout`. The put comes first, so of two nodes that join at once, one finds the other.
pub async fn exchange_heartbeats(
    store: &dyn Store,
    address: &str,
    timeout: Duration,
) -> Result<Vec<Address>> {
    let own_path = get_path(address);
    store.put(&own_path, create_content()).await?;
    let (mut addresses, expired_paths) = classify_objects(store, &own_path, timeout).await?;
    // The live node with the lowest address deletes what dead nodes have left.
    if addresses.iter().all(|other| **other >= *address) {
        let paths = expired_paths.iter().take(MAX_DELETION_COUNT);
        future::join_all(paths.map(|path| store.delete(path))).await;
    }
    addresses.retain(|other| **other != *address);
    Ok(addresses)
}

/// Each object of the cluster, with its age.
pub async fn list_object_ages(store: &dyn Store) -> Result<Vec<(ObjectMetadata, Duration)>> {
    // After a failure, the time is that of an earlier put, so no object seems older than it is.
    store.put(TIME_PATH, create_content()).await.ok();
    Ok(compute_ages(store.list_all(CLUSTER_DIRECTORY).await?, TIME_PATH))
}

/// The caller has put `time_path`, which tells the store's time. Another object's timestamp may be in the
/// future, after a copy or a change of the clock.
fn compute_ages(objects: Vec<ObjectMetadata>, time_path: &str) -> Vec<(ObjectMetadata, Duration)> {
    let time_object = objects.iter().find(|object| object.path == time_path);
    let now = time_object.map_or(Duration::ZERO, |object| object.modified_at);
    let ages = Vec::from_iter(objects.iter().map(|it| now.saturating_sub(it.modified_at)));
    objects.into_iter().zip(ages).collect()
}

/// Returns the addresses of the live nodes, and the paths of the expired heartbeats and challenges.
async fn classify_objects(
    store: &dyn Store,
    time_path: &str,
    timeout: Duration,
) -> Result<(Vec<Address>, Vec<String>)> {
    let (mut addresses, mut expired_paths) = (Vec::new(), Vec::new());
    let objects = store.list_all(CLUSTER_DIRECTORY).await?;
    let expiry_time = find_expiry_time(&objects);
    for (object, age) in compute_ages(objects, time_path) {
        match object.path.rsplit_once('/') {
            _ if is_earlier_heartbeat(&object) && object.modified_at >= expiry_time => {}
            Some((PREFIX, address)) if age <= timeout => addresses.push(address.into()),
            Some((PREFIX | proof::PREFIX, _)) if age > timeout * DELETION_AGE_FACTOR => {
                expired_paths.push(object.path);
            }
            _ => {}
        }
    }
    Ok((addresses, expired_paths))
}

/// Follows the heartbeats from outside the cluster. It writes nothing, so it cannot read the store's time.
#[derive(Default)]
pub struct HeartbeatObserver {
    /// By the path and the timestamp of each heartbeat of the last listing, when it was first listed.
    first_listed_at: BTreeMap<(String, Duration), Instant>,
}

impl HeartbeatObserver {
    /// Whether any heartbeat is younger than `timeout`. `now` is the caller's wall clock, which may be behind
    /// the store's, so a heartbeat is also at least as old as the first listing that had it.
    pub async fn has_live_nodes(
        &mut self,
        store: &dyn Store,
        now: Duration,
        timeout: Duration,
    ) -> Result<bool> {
        let started_at = Instant::now();
        let heartbeats = store.list_all(PREFIX).await?;
        let entries = heartbeats.into_iter().map(|heartbeat| {
            let key = (heartbeat.path, heartbeat.modified_at);
            let listed_at = self.first_listed_at.get(&key).copied().unwrap_or_else(Instant::now);
            (key, listed_at)
        });
        self.first_listed_at = entries.collect();
        Ok(self.first_listed_at.iter().any(|((_, modified_at), listed_at)| {
            let observed_age = started_at.saturating_duration_since(*listed_at);
            now.saturating_sub(*modified_at).max(observed_age) <= timeout
        }))
    }
}

pub async fn write_if_absent(store: &dyn Store, address: &str) -> Result<()> {
    store.put_if_absent(&get_path(address), create_content()).await.map(drop)
}

pub async fn remove(store: &dyn Store, address: &str) -> Result<()> {
    store.delete(&get_path(address)).await
}

/// The store's time, from a put that begins after the call.
pub(crate) async fn read_store_time(store: &dyn Store) -> Result<Duration> {
    store.put(TIME_PATH, create_content()).await?;
    let time = store.head(TIME_PATH).await?.map(|object| object.modified_at);
    time.ok_or_else(|| Error::unavailable(format!("{TIME_PATH} is missing")))
}

fn create_content() -> Bytes {
    FORMAT.seal(PAYLOAD.to_vec())
}

fn get_path(address: &str) -> String {
    format!("{PREFIX}/{address}")
}
