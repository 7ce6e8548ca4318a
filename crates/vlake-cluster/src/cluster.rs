//! A node's handle on the cluster: calls, and the view.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::{self, BoxFuture, RemoteHandle};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use vlake_core::{Environment, Error, Result};
use vlake_storage::Store;

use crate::peers::{Announcement, Peers};
use crate::service::Registry;
use crate::{
    Address, Delivery, Member, MemberState, Role, Service, Transport, View, Zone, heartbeat,
};

/// In a request, stands for whichever process listens at the address.
pub(crate) const ANY_INCARNATION: u64 = 0;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// See [`Member::zone`](crate::Member::zone). Zones give the nodes equal shares of the index, and save 11 to
    /// 19% of the peer calls. Off by default, because only the operator knows which nodes fail together. Set it
    /// if the index exceeds the memory of one node. See journal/zones.md.
    pub zone: Option<Zone>,
    /// See [`Member::tombstone_limit_bytes`](crate::Member::tombstone_limit_bytes).
    pub tombstone_limit_bytes: usize,
    pub heartbeat_interval: Duration,
    /// A node whose heartbeat is older is no member.
    pub heartbeat_timeout: Duration,
    /// The period of the failure detector. A call that is unanswered for this long causes a ping.
    pub detection_interval: Duration,
    /// Also the shortest interval between pings of a healthy peer.
    pub ping_timeout: Duration,
    /// A member that is unreachable for this long leaves the view, and its keys move.
    pub removal_timeout: Duration,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            zone: None,
            tombstone_limit_bytes: usize::MAX,
            heartbeat_interval: Duration::from_secs(5),
            heartbeat_timeout: Duration::from_secs(20),
            detection_interval: Duration::from_millis(100),
            ping_timeout: Duration::from_millis(400),
            removal_timeout: Duration::from_secs(10),
        }
    }
}

/// An injected network fault. Blocked messages are lost silently, as in a real partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Partition {
    /// Requests and responses from peers do not arrive.
    pub blocks_incoming: bool,
    /// Requests and responses to peers are not sent.
    pub blocks_outgoing: bool,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) shared: Arc<Shared>,
}

pub(crate) struct Shared {
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    transport: Arc<dyn Transport>,
    pub options: ClusterOptions,
    address: Address,
    pub incarnation: u64,
    registry: Registry,
    pub peers: Mutex<Peers>,
    view: watch::Sender<Arc<View>>,
    /// Until the first check of each peer that had a heartbeat at the start has ended.
    pub is_joining: AtomicBool,
    /// Held during a proof, for at most `ping_timeout`.
    pub proof_lock: tokio::sync::Mutex<()>,
    /// The start and the end of the last put of [`Cluster::is_store_faster_than`].
    last_test_put: tokio::sync::Mutex<Option<Range<Instant>>>,
    is_incoming_blocked: AtomicBool,
    is_outgoing_blocked: AtomicBool,
    background_task: Mutex<Option<RemoteHandle<()>>>,
}

/// Handlers usually own a clone of the cluster. This breaks that cycle when the node's tasks end.
struct HandlerGuard(Cluster);

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        self.0.shared.registry.clear();
    }
}

impl Cluster {
    /// Does no I/O. Until [`Self::join`], the view holds only this node, which is `Ready`.
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        transport: Arc<dyn Transport>,
        address: &str,
        roles: &[Role],
        options: ClusterOptions,
    ) -> Self {
        let incarnation = environment.generate_u64().max(ANY_INCARNATION + 1);
        let peers = Peers::new(Announcement {
            address: address.into(),
            roles: roles.to_vec(),
            zone: options.zone.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            state: MemberState::Ready,
            is_degraded: false,
            tombstone_limit_bytes: options.tombstone_limit_bytes,
            has_heartbeat: false,
            has_left: false,
            incarnation,
            group_id: incarnation,
            sequence: 0,
        });
        let view = View { version: 0, members: peers.list_members() };
        let shared = Shared {
            environment,
            store,
            transport,
            options,
            address: address.into(),
            incarnation,
            registry: Registry::default(),
            peers: Mutex::new(peers),
            view: watch::Sender::new(Arc::new(view)),
            is_joining: AtomicBool::new(true),
            proof_lock: Default::default(),
            last_test_put: None.into(),
            is_incoming_blocked: AtomicBool::new(false),
            is_outgoing_blocked: AtomicBool::new(false),
            background_task: Mutex::new(None),
        };
        Self { shared: Arc::new(shared) }
    }

    /// Starts to serve peers, and returns when each live peer has this node in its view or has
    /// timed out. If the store is unavailable, the node joins later.
    pub async fn join(&self, state: MemberState) {
        let weak = Arc::downgrade(&self.shared);
        self.shared.transport.listen(Arc::new(move |request| match weak.upgrade() {
            Some(shared) => Self { shared }.handle_request(request),
            None => future::pending().boxed(),
        }));
        self.register_membership_services();
        let guard = HandlerGuard(self.clone());
        self.update_announcement(|local| local.state = state);
        self.contact_all_peers().await;
        let task = self.shared.environment.spawn_critical(async move {
            let guard = guard;
            future::join(guard.0.run_heartbeats(), guard.0.run_failure_detector()).await;
        });
        *self.shared.background_task.lock() = Some(task);
    }

    /// Changes the local view at once. Returns when each peer knows or has timed out.
    pub async fn set_state(&self, state: MemberState) {
        self.update_announcement(|local| local.state = state);
        self.announce_state().await;
    }

    /// As [`Self::set_state`], for [`Member::is_degraded`](crate::Member::is_degraded).
    pub async fn set_degraded(&self, is_degraded: bool) {
        self.update_announcement(|local| local.is_degraded = is_degraded);
        self.announce_state().await;
    }

    /// Leaves the views of all peers, then stops.
    pub async fn leave(&self) {
        self.update_announcement(|local| (local.has_left, local.has_heartbeat) = (true, false));
        self.announce_state().await;
        self.stop();
        let removal = heartbeat::remove(&*self.shared.store, &self.shared.address);
        // A heartbeat that stays behind expires.
        timeout(self.shared.options.heartbeat_interval, removal).await.ok();
    }

    /// Whether the store answers a small put-if-absent within `limit` now.
    pub async fn is_store_faster_than(&self, limit: Duration) -> bool {
        self.measure_put_duration(limit).await.is_some()
    }

    /// The time that a small put-if-absent takes now, unless it exceeds `limit`. Concurrent calls share
    /// the request, which is for the node's heartbeat and so changes nothing.
    pub async fn measure_put_duration(&self, limit: Duration) -> Option<Duration> {
        let Shared { store, address, peers, last_test_put, .. } = &*self.shared;
        let requested_at = Instant::now();
        let measure = async {
            let mut last_put = last_test_put.lock().await;
            let is_fast = |put: &Range<Instant>| put.end - put.start <= limit;
            let has_left = peers.lock().local.has_left;
            if !has_left && last_put.as_ref().is_none_or(|it| it.end < requested_at || !is_fast(it))
            {
                let started_at = Instant::now();
                heartbeat::write_if_absent(&**store, address).await.ok();
                *last_put = Some(started_at..Instant::now());
            }
            let duration = last_put.as_ref().map_or(Duration::ZERO, |put| put.end - put.start);
            // On MinIO, a put whose key exists ends after two of its three requests.
            if store.has_blocking_reads() { duration * 3 / 2 } else { duration }
        };
        timeout(limit, measure).await.ok()
    }

    /// Ends the heartbeats and drops all handlers without telling any peer.
    pub fn stop(&self) {
        self.shared.background_task.lock().take();
        self.shared.registry.clear();
    }

    pub fn get_address(&self) -> &Address {
        &self.shared.address
    }

    pub fn get_zone(&self) -> &Option<Zone> {
        &self.shared.options.zone
    }

    pub fn get_view(&self) -> Arc<View> {
        self.shared.view.borrow().clone()
    }

    /// Whether this node reaches every node that has a heartbeat, as far as it knows.
    pub fn is_connected(&self) -> bool {
        self.shared.peers.lock().is_connected()
    }

    pub fn watch_view(&self) -> watch::Receiver<Arc<View>> {
        self.shared.view.subscribe()
    }

    /// Serves `service`, before or after [`Self::join`]. The handler runs on an I/O thread, and
    /// for a [`Delivery::Control`] call runs to its end even if a remote caller has given up. Panics if
    /// the name is taken.
    pub fn register<Request, Response, Reply>(
        &self,
        service: &Service<Request, Response>,
        handler: impl Fn(Request) -> Reply + Send + Sync + 'static,
    ) where
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Result<Response>> + Send + 'static,
    {
        self.shared.registry.insert(service, handler);
    }

    /// Frees the name of `service`, for a component that starts again.
    pub fn unregister<Request, Response>(&self, service: &Service<Request, Response>) {
        self.shared.registry.remove(service);
    }

    /// Calls `service` on the node at `address`, which may be this one. Returns the handler's
    /// result, or `Unavailable`, after which the handler may still run, at most once.
    pub async fn call<Request: Serialize, Response: DeserializeOwned>(
        &self,
        address: &str,
        service: &Service<Request, Response>,
        request: &Request,
        call_timeout: Duration,
    ) -> Result<Response> {
        let exchange = self.call_with_delivery(address, service, request, Delivery::Control);
        let Ok(response) = timeout(call_timeout, exchange).await else {
            let name = service.name;
            let message = format!("{address} did not answer {name} within {call_timeout:?}");
            return Err(Error::unavailable(message));
        };
        response
    }

    /// As [`Self::call`], but without a timeout: a call to a paused peer never returns.
    pub async fn call_with_delivery<Request: Serialize, Response: DeserializeOwned>(
        &self,
        address: &str,
        service: &Service<Request, Response>,
        request: &Request,
        delivery: Delivery,
    ) -> Result<Response> {
        if address == &*self.shared.address {
            let request = service.encode_request(self.shared.incarnation, request);
            return service.decode_response(&self.dispatch_request(request).await);
        }
        let Some(incarnation) = self.shared.peers.lock().record_call(address) else {
            return Err(Error::unavailable(format!("{address} is not a member of the cluster")));
        };
        let request = service.encode_request(incarnation, request);
        let response = self.exchange_messages(address, request, delivery).await;
        self.update_peers(|peers| match response {
            Ok(_) => peers.record_response(address),
            Err(_) => peers.record_failure(address),
        });
        service.decode_response(&response?)
    }

    /// Runs `call`, a call to `address`, until that peer is unreachable or leaves the view. So a peer
    /// that dies or pauses costs only the time that its detection takes.
    pub async fn run_while_reachable<T>(
        &self,
        address: &str,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut views = self.watch_view();
        let is_reachable =
            |view: &View| view.find_member(address).is_some_and(|it| it.is_reachable);
        tokio::select! {
            biased;
            () = views.wait_for(|view| !is_reachable(view)).map(drop) => {
                Err(Error::unavailable(format!("{address} is unreachable")))
            }
            response = call => response,
        }
    }

    /// The fault hook of black-box tests. `Partition::default()` heals the network.
    pub fn set_partition(&self, partition: Partition) {
        self.shared.is_incoming_blocked.store(partition.blocks_incoming, Ordering::Relaxed);
        self.shared.is_outgoing_blocked.store(partition.blocks_outgoing, Ordering::Relaxed);
    }

    /// Calls the process `incarnation` at `address`, which need not be a member.
    pub(crate) async fn call_incarnation<Request: Serialize, Response: DeserializeOwned>(
        &self,
        address: &str,
        incarnation: u64,
        service: &Service<Request, Response>,
        request: &Request,
    ) -> Result<Response> {
        let request = service.encode_request(incarnation, request);
        service.decode_response(&self.exchange_messages(address, request, Delivery::Control).await?)
    }

    async fn exchange_messages(
        &self,
        address: &str,
        request: Bytes,
        delivery: Delivery,
    ) -> Result<Bytes> {
        hang_if_blocked(&self.shared.is_outgoing_blocked).await;
        let response = self.shared.transport.call(address, request, delivery).await;
        hang_if_blocked(&self.shared.is_incoming_blocked).await;
        match response? {
            response if response.is_empty() => {
                Err(Error::unavailable(format!("another process now listens at {address}")))
            }
            response => Ok(response),
        }
    }

    fn handle_request(self, request: Bytes) -> BoxFuture<'static, Bytes> {
        async move {
            hang_if_blocked(&self.shared.is_incoming_blocked).await;
            let response = self.dispatch_request(request).await;
            hang_if_blocked(&self.shared.is_outgoing_blocked).await;
            response
        }
        .boxed()
    }

    /// The response to a request for another incarnation is empty.
    async fn dispatch_request(&self, mut request: Bytes) -> Bytes {
        match request.try_get_u64_le() {
            Ok(target) if target == self.shared.incarnation || target == ANY_INCARNATION => {
                self.shared.registry.dispatch(request).await
            }
            _ => Bytes::new(),
        }
    }

    pub(crate) fn update_announcement(&self, update: impl FnOnce(&mut Announcement)) {
        self.update_peers(|peers| {
            update(&mut peers.local);
            peers.local.sequence += 1;
            true
        });
    }

    /// Publishes a new view if `update` returns true and the members differ.
    pub(crate) fn update_peers(&self, update: impl FnOnce(&mut Peers) -> bool) {
        let mut peers = self.shared.peers.lock();
        if !update(&mut peers) {
            return;
        }
        let (members, previous) = (peers.list_members(), self.get_view());
        if members == previous.members {
            return;
        }
        let unreachable_count = members.iter().filter(|member| !member.is_reachable).count();
        metrics::gauge!("vlake_cluster_members").set(members.len() as f64);
        metrics::gauge!("vlake_cluster_unreachable_members").set(unreachable_count as f64);
        let view = View { version: previous.version + 1, members };
        log_changes(&previous, &view);
        self.shared.view.send_replace(Arc::new(view));
    }
}

/// Only failures and departures are worth `info`: each node logs its own start.
fn log_changes(previous: &View, view: &View) {
    tracing::debug!(member_count = view.members.len(), "cluster view changed");
    for Member { address, is_reachable: was_reachable, .. } in &previous.members {
        match view.find_member(address) {
            None => tracing::info!(%address, "member left the cluster"),
            Some(Member { is_reachable, .. }) if is_reachable != was_reachable => {
                tracing::info!(%address, is_reachable, "member's reachability changed");
            }
            Some(_) => {}
        }
    }
}

/// Loses the message of the calling task if `is_blocked` is set.
async fn hang_if_blocked(is_blocked: &AtomicBool) {
    if is_blocked.load(Ordering::Relaxed) {
        future::pending().await
    }
}
