//! Finds the nodes of releases with an earlier format version. They form a cluster of their own, and cannot
//! read a table after its upgrade.
//!
//! Each rewrites a *trace*: its heartbeat or, if it is a standalone node of version 4, its cache lease. An old
//! trace does not prove that its node has stopped, because the store may have been down. So a trace expires only
//! once a node has watched the store accept writes for long enough. See journal/format-5.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{self, RemoteHandle};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{Environment, Error, Result};
use vlake_storage::{ObjectMetadata, Store};

use crate::{LeaseHolder, get_api_address, heartbeat, secret};

/// Standalone nodes of version 3 rewrite an object in this directory like a heartbeat.
const STANDALONE_DIRECTORY: &str = "_cluster/standalone";
/// Each GC round of versions 1 to 3 writes it.
const CLOCK_PATH: &str = "_cluster/clock";
/// The traces that are older than this object have expired.
const EXPIRY_PATH: &str = "_cluster/earlier-nodes-expired";

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const MAX_LEASE_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const MIN_RENEWALS_PER_LEASE: u32 = 8;
/// A node whose trace is overdue rewrites it within this time after an outage: it waits for the timeout of its
/// last request, for its interval, and for the next request.
const RECOVERY_DURATION: Duration = Duration::from_secs(15);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two successful rounds of a watch counts as an outage.
const MAX_WATCH_GAP: Duration = Duration::from_secs(6);

struct Trace {
    object: ObjectMetadata,
    renewal_interval: Duration,
}

pub struct EarlierNodes {
    environment: Environment,
    store: Arc<dyn Store>,
    /// Held by the running watch.
    watch_lock: Arc<tokio::sync::Mutex<()>>,
    watch_task: Mutex<Option<RemoteHandle<()>>>,
}

impl EarlierNodes {
    pub fn new(environment: Environment, store: Arc<dyn Store>) -> Self {
        Self { environment, store, watch_lock: Arc::default(), watch_task: Mutex::default() }
    }

    /// Fails with `Unavailable` while one may be running. Writes to the store only in that case.
    pub async fn check_stopped(&self) -> Result<()> {
        let traces = list_traces(&*self.store).await?;
        let Some(trace) = traces.iter().max_by_key(|trace| trace.object.modified_at) else {
            return Ok(());
        };
        if let Ok(guard) = self.watch_lock.clone().try_lock_owned() {
            let store = self.store.clone();
            *self.watch_task.lock() = Some(self.environment.spawn_scoped(async move {
                watch_until_expired(&*store).await;
                drop(guard);
            }));
        }
        Err(Error::unavailable(format!(
            "the upgrade waits until all nodes of earlier releases have stopped, and {} is the \
             heartbeat of one",
            trace.object.path
        )))
    }
}

async fn watch_until_expired(store: &dyn Store) {
    // The end of the first and of the last round since the last outage.
    let mut rounds: Option<(Instant, Instant)> = None;
    loop {
        let round = async {
            let now = heartbeat::read_store_time(store).await?;
            let traces = list_traces(store).await?;
            let ended_at = Instant::now();
            let recent_rounds = rounds.filter(|(_, last)| ended_at - *last <= MAX_WATCH_GAP);
            let first = recent_rounds.map_or(ended_at, |(first, _)| first);
            rounds = Some((first, ended_at));
            let is_expired = |trace: &Trace| {
                let age = now.saturating_sub(trace.object.modified_at);
                ended_at - first >= RECOVERY_DURATION
                    && age > trace.renewal_interval + RECOVERY_DURATION
            };
            let is_done = traces.iter().all(is_expired);
            if is_done && !traces.is_empty() {
                store.put(EXPIRY_PATH, Bytes::new()).await?;
            }
            Ok::<_, Error>(is_done)
        };
        match timeout(MAX_WATCH_GAP, round).await {
            Ok(Ok(true)) => return,
            Ok(Ok(false)) => {}
            _ => rounds = None,
        }
        sleep(WATCH_INTERVAL).await;
    }
}

/// Those that have not expired.
async fn list_traces(store: &dyn Store) -> Result<Vec<Trace>> {
    let objects = store.list_all(heartbeat::CLUSTER_DIRECTORY).await?;
    let expiry_time = find_expiry_time(&objects);
    let member_addresses: BTreeSet<&str> = (objects.iter())
        .filter_map(|object| object.path.strip_prefix(heartbeat::PREFIX)?.strip_prefix('/'))
        .map(get_api_address)
        .collect();
    let mut traces = Vec::new();
    for object in objects.iter().filter(|object| object.modified_at >= expiry_time) {
        let renewal_interval = match LeaseHolder::parse_path(&object.path) {
            Some(holder) if !member_addresses.contains(&*holder.address) => {
                let Some(lease) = holder.read_earlier_lease(store).await? else { continue };
                MAX_LEASE_RENEWAL_INTERVAL.min(lease.duration / MIN_RENEWALS_PER_LEASE)
            }
            _ if is_earlier_heartbeat(object) => HEARTBEAT_INTERVAL,
            _ => continue,
        };
        traces.push(Trace { object: object.clone(), renewal_interval });
    }
    Ok(traces)
}

/// The store's time before which the traces in `objects`, a listing of the cluster's directory, have expired.
pub(crate) fn find_expiry_time(objects: &[ObjectMetadata]) -> Duration {
    let expiry = objects.iter().find(|object| object.path == EXPIRY_PATH);
    expiry.map_or(Duration::ZERO, |object| object.modified_at)
}

pub(crate) fn is_earlier_heartbeat(object: &ObjectMetadata) -> bool {
    match object.path.rsplit_once('/') {
        Some((heartbeat::PREFIX, _)) => object.size_bytes < heartbeat::SIZE_BYTES,
        Some((directory, _)) => directory == STANDALONE_DIRECTORY,
        None => false,
    }
}

/// Whether a node of versions 1 to 3 has run on `store`, provided that no later node has committed to it.
pub async fn has_earlier_node_run(store: &dyn Store) -> Result<bool> {
    let (clock, secret) =
        future::try_join(store.head(CLOCK_PATH), store.head(secret::PATH)).await?;
    Ok(clock.is_some() || secret.is_some() && store.head(secret::ORIGIN_PATH).await?.is_none())
}
