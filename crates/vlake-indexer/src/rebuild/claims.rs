//! The objects through which index nodes share the tasks of a step.
//!
//! ```text
//! tasks/STEP/ACTIVATION/INDEX.ATTEMPT   a claim: empty, and written again while its task runs
//! tasks/STEP/ACTIVATION/INDEX.done      a marker: the task's output
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, BoxFuture};
use futures::stream::{self, StreamExt};
use tokio::time::sleep;
use vlake_core::{Error, Result};
use vlake_storage::{ObjectMetadata, PutOutcome, Store};

use super::tasks::{MARKER_FORMAT, Output};
use crate::resources::REQUEST_CONCURRENCY;

pub(super) const MARKER_EXTENSION: &str = "done";

/// What the store has about the tasks of a step that a node did not know as done.
pub(super) struct Listing<T> {
    /// The latest attempt of each task, and the time of its last renewal.
    pub claims: BTreeMap<usize, (u32, Duration)>,
    pub markers: Vec<Result<(usize, T)>>,
}

pub(super) async fn read_listing<T: Output>(
    store: Arc<dyn Store>,
    directory: String,
    is_done: Vec<bool>,
) -> Result<Listing<T>> {
    let (mut claims, mut marker_reads) = (BTreeMap::new(), Vec::new());
    for ObjectMetadata { path, modified_at, .. } in store.list_all(&directory).await? {
        let Some((index, extension)) = parse_task_path(&path) else { continue };
        if is_done.get(index) != Some(&false) {
            continue;
        }
        if let Ok(attempt) = extension.parse::<u32>() {
            let latest = claims.entry(index).or_insert((attempt, modified_at));
            *latest = (attempt, modified_at).max(*latest);
        } else if extension == MARKER_EXTENSION {
            marker_reads.push(read_marker(&*store, index, path));
        }
    }
    let markers = stream::iter(marker_reads).buffer_unordered(REQUEST_CONCURRENCY).collect().await;
    Ok(Listing { claims, markers })
}

fn parse_task_path(path: &str) -> Option<(usize, &str)> {
    let (index, extension) = path.rsplit_once('/')?.1.split_once('.')?;
    Some((index.parse().ok()?, extension))
}

async fn read_marker<T: Output>(
    store: &dyn Store,
    index: usize,
    path: String,
) -> Result<(usize, T)> {
    // If a power failure undid the marker, the task would run again with another output, although
    // later steps already depend on this one.
    let ((), bytes) = futures::try_join!(store.sync(&path), store.get(&path))?;
    let output = MARKER_FORMAT.decode(&bytes).map_err(|error: Error| error.with_context(&path))?;
    Ok((index, output))
}

pub(super) async fn count_markers(store: &dyn Store, scratch_directory: &str) -> Result<usize> {
    let objects = store.list_all(&format!("{scratch_directory}/tasks")).await?;
    Ok(objects.iter().filter(|object| object.path.ends_with(MARKER_EXTENSION)).count())
}

pub(super) struct Claim {
    store: Arc<dyn Store>,
    path: String,
    marker_path: String,
    renewal_interval: Duration,
}

impl Claim {
    pub fn new(
        store: Arc<dyn Store>,
        directory: &str,
        index: usize,
        attempt: u32,
        timeout: Duration,
    ) -> Self {
        Self {
            store,
            path: format!("{directory}/{index}.{attempt}"),
            marker_path: format!("{directory}/{index}.{MARKER_EXTENSION}"),
            renewal_interval: timeout / 3,
        }
    }

    /// Returns the output of `task` if this attempt got both the claim and the marker.
    ///
    /// The task's first reads overlap with the put of the claim. Losing the claim cancels it.
    pub async fn run_task<T: Output>(self, task: BoxFuture<'_, Result<T>>) -> Result<Option<T>> {
        let mut task = std::pin::pin!(future::maybe_done(task));
        let claim = tokio::select! {
            biased;
            claim = self.store.put_if_absent(&self.path, Bytes::new()) => claim?,
            never = async { task.as_mut().await; future::pending().await } => never,
        };
        if claim == PutOutcome::Rejected {
            return Ok(None);
        }
        tokio::select! {
            biased;
            () = task.as_mut() => {}
            never = self.renew_forever() => match never {},
        }
        let output = match task.take_output().expect("the task has ended") {
            // The inputs of a step are deleted when all of its tasks have markers.
            Err(error)
                if error.is_damage() && self.store.confirm_presence(&self.marker_path).await? =>
            {
                return Ok(None);
            }
            outcome => outcome?,
        };
        let outcome =
            self.store.put_if_absent(&self.marker_path, MARKER_FORMAT.encode(&output)).await?;
        Ok((outcome == PutOutcome::Created).then_some(output))
    }

    async fn renew_forever(&self) -> std::convert::Infallible {
        loop {
            sleep(self.renewal_interval).await;
            // A failed renewal can only cause a duplicate attempt.
            self.store.put(&self.path, Bytes::new()).await.ok();
        }
    }
}
