//! Sums the CPU time of a generation's conservative searches, which an index node weighs against a rebuild.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future;
use vlake_catalog::Snapshot;
use vlake_cluster::Service;

use super::{Cache, ObjectKey};

/// The request is the table's uuid and the model's path.
const GET_SEARCH_TIME: Service<(u128, Arc<str>), Duration> =
    Service::new("query.get_search_time.v1");
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Of the searches that this node has coordinated.
#[derive(Default)]
pub(crate) struct SearchTime {
    nanos: AtomicU64,
}

impl SearchTime {
    pub fn add_search(&self, cpu_time: Duration) {
        self.nanos.fetch_add(cpu_time.as_nanos() as u64, Ordering::Relaxed);
    }
}

/// On every node, because every node coordinates searches.
pub(super) fn register_service(cache: &Arc<Cache>) {
    let handler_cache = cache.clone();
    cache.peers.cluster.register(&GET_SEARCH_TIME, move |(table_uuid, path)| {
        let slot = handler_cache.models.get_or_default(ObjectKey { table_uuid, path });
        future::ready(Ok(Duration::from_nanos(slot.search_time.nanos.load(Ordering::Relaxed))))
    });
}

pub(crate) async fn request_search_time(cache: &Cache, seen: &Snapshot) -> Duration {
    let Some(generation) = seen.get_generation() else { return Duration::ZERO };
    let (cluster, request) =
        (&cache.peers.cluster, (seen.get_uuid(), generation.model.path.clone()));
    let view = cluster.get_view();
    let calls = view
        .members
        .iter()
        .map(|it| cluster.call(&it.address, &GET_SEARCH_TIME, &request, CALL_TIMEOUT));
    future::join_all(calls.collect::<Vec<_>>()).await.into_iter().flatten().sum()
}
