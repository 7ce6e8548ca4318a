//! Decides which nodes own each shard and file, and sends them their parts of a query.

mod distribution;
mod hedge_policy;
mod long_calls;
mod peer_loads;
mod placement;
mod progress_reports;
mod replica_selection;
mod utilization;

use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use vlake_cluster::{Address, Cluster, Role, Service};
use vlake_core::Result;

pub(crate) use self::distribution::{Work, distribute_work};
use self::long_calls::LongCalls;
pub(crate) use self::long_calls::LongService;
use self::peer_loads::PeerLoads;
pub(crate) use self::peer_loads::SearchLoad;
pub(crate) use self::placement::{Placement, PlacementCache, is_holder, select_remote_owners};
pub(crate) use self::progress_reports::CallKey;
use self::progress_reports::ServedCalls;
use crate::QueryOptions;
use crate::admission::Resources;

/// Ends calls that hang. Their callers have given up long before.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(1800);

/// What an owner reports with each reply to a round.
#[derive(Serialize, Deserialize)]
pub(crate) struct OwnerLoad {
    utilization: f32,
    has_running_slices: bool,
}

/// This node's view of the query nodes.
pub(crate) struct Peers {
    pub cluster: Cluster,
    /// Every node coordinates queries, but only a query node holds shards.
    pub is_query_node: bool,
    pub replica_count: usize,
    loads: PeerLoads,
    long_calls: Arc<LongCalls>,
    served_calls: Arc<ServedCalls>,
}

impl Peers {
    pub fn new(cluster: Cluster, options: &QueryOptions) -> Self {
        let local = cluster.get_view().find_member(cluster.get_address()).cloned();
        Self {
            is_query_node: local.is_some_and(|member| member.roles.contains(&Role::Query)),
            replica_count: options.replica_count,
            loads: PeerLoads::default(),
            long_calls: LongCalls::start(&cluster),
            served_calls: Arc::default(),
            cluster,
        }
    }

    /// Of this node, for its replies to scans.
    pub fn measure_load(&self, resources: &Resources) -> OwnerLoad {
        let utilization = self.loads.lock_state().measure_local_utilization(Instant::now());
        OwnerLoad {
            utilization,
            has_running_slices: resources.admission.cpu_queue.slices.has_running_slices(),
        }
    }

    pub fn measure_search_load(&self) -> SearchLoad {
        self.loads.lock_state().measure_search_load()
    }

    pub fn record_load(&self, peer: &Address, load: OwnerLoad) {
        let mut state = self.loads.lock_state();
        state.record_utilization(peer, load.utilization);
        if load.has_running_slices {
            state.record_running_slices(peer);
        }
    }

    /// Serves `service` on a query node. `handler` gets a clone of `state` with each request.
    pub fn register_handler<State, Request, Response, Reply>(
        &self,
        service: &Service<Request, Response>,
        state: &Arc<State>,
        handler: impl Fn(Arc<State>, Request) -> Reply + Send + Sync + 'static,
    ) where
        State: Send + Sync + 'static,
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Result<Response>> + Send + 'static,
    {
        if self.is_query_node {
            let state = state.clone();
            self.cluster.register(service, move |request| handler(state.clone(), request));
        }
    }

    /// For long calls: a peer that dies or pauses costs only the time that its detection takes.
    pub async fn call_while_reachable<Request: Serialize, Response>(
        &self,
        peer: &Address,
        service: &Service<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response>
    where
        Response: DeserializeOwned,
    {
        self.cluster
            .run_while_reachable(peer, self.cluster.call(peer, service, request, timeout))
            .await
    }
}
