//! The objects through which the hosts of a run wait for each other and exchange data.
//!
//! Every call is repeated until the store answers, because a store host may be restarting.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use vlake_storage::{CloudOptions, PutOutcome, Store, open_store};

pub const POLL_INTERVAL: Duration = Duration::from_secs(1);
const READ_CONCURRENCY: usize = 32;
const STARTS_DIRECTORY: &str = "starts";
const END_PATH: &str = "end";

/// One start of a host's process.
#[derive(Serialize, Deserialize)]
pub struct HostStart {
    pub host_index: usize,
    pub unix_time: f64,
    /// Of the files that the host generates.
    pub fingerprint: u64,
}

impl HostStart {
    pub fn new(host_index: usize, fingerprint: u64) -> Self {
        Self { host_index, unix_time: get_unix_time(), fingerprint }
    }
}

/// In seconds.
pub fn get_unix_time() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// One directory of postcard values, outside the nodes' store.
pub struct Control(Arc<dyn Store>);

impl Control {
    pub fn open(run_name: &str, cloud_options: &CloudOptions) -> Result<Self> {
        Ok(Self(
            open_store(&format!("s3://lake/runs/{run_name}"), cloud_options).context("--name")?,
        ))
    }

    /// For the values that all runs on one table share.
    pub fn open_shared(cloud_options: &CloudOptions) -> Result<Self> {
        Ok(Self(open_store("s3://lake/shared", cloud_options)?))
    }

    pub async fn write_value(&self, path: &str, value: &impl Serialize) {
        let content = bytes::Bytes::from(postcard::to_stdvec(value).expect("it is serializable"));
        retry_call(|| self.0.put(path, content.clone())).await
    }

    pub async fn read_value<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let content = retry_call(|| self.0.get_if_present(path)).await;
        let value = content.map(|content| postcard::from_bytes(&content)).transpose();
        value.with_context(|| format!("cannot decode the control object {path:?}"))
    }

    pub async fn wait_for_value<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        loop {
            match self.read_value(path).await? {
                Some(value) => return Ok(value),
                None => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// At most one call for a `path` returns true.
    pub async fn claim_path(&self, path: &str) -> bool {
        retry_call(|| self.0.put_if_absent(path, Default::default())).await == PutOutcome::Created
    }

    pub async fn list_paths(&self, directory: &str) -> BTreeSet<String> {
        let objects = retry_call(|| self.0.list_all(directory)).await;
        objects.into_iter().map(|object| object.path).collect()
    }

    pub async fn record_start(&self, start: &HostStart) {
        let path = format!("{}{}", format_start_prefix(start.host_index), start.unix_time);
        self.write_value(&path, start).await;
    }

    /// Sorted by host, and then by time.
    pub async fn read_starts(&self) -> Result<Vec<HostStart>> {
        let paths = self.list_paths(STARTS_DIRECTORY).await;
        let reads = stream::iter(&paths).map(|path| self.wait_for_value(path));
        reads.buffered(READ_CONCURRENCY).try_collect().await
    }

    pub async fn wait_for_hosts(&self, host_indexes: Range<usize>) {
        let mut prefixes = Vec::from_iter(host_indexes.map(format_start_prefix));
        loop {
            let paths = self.list_paths(STARTS_DIRECTORY).await;
            prefixes.retain(|prefix| !paths.iter().any(|path| path.starts_with(prefix)));
            if prefixes.is_empty() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn has_ended(&self) -> bool {
        retry_call(|| self.0.get_if_present(END_PATH)).await.is_some()
    }

    pub async fn end_run(&self) {
        self.write_value(END_PATH, &()).await;
    }

    pub async fn wait_for_end(&self) {
        while !self.has_ended().await {
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn format_start_prefix(host_index: usize) -> String {
    format!("{STARTS_DIRECTORY}/{host_index:06}-")
}

async fn retry_call<T, F: Future<Output = vlake_core::Result<T>>>(call: impl Fn() -> F) -> T {
    loop {
        match call().await {
            Ok(output) => return output,
            Err(error) => eprintln!("repeating a store call: {:#}", anyhow::Error::from(error)),
        }
        sleep(POLL_INTERVAL).await;
    }
}
