//! The tasks that keep the view current: heartbeats, pings, and the proof that admits a peer.
//!
//! Every request names the incarnation of the process that it is for, and no other process serves
//! it. A node names an incarnation only after the proof, or after a ping from it, which follows that
//! peer's proof. So no call is ever served by a process on another store.

use futures::future;
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{Error, Result};

use crate::cluster::ANY_INCARNATION;
use crate::peers::Announcement;
use crate::proof::Challenge;
use crate::{Cluster, Delivery, Service, heartbeat};

/// Answers with the incarnation. It is the only service that is called without a proof, so its
/// version keeps the nodes of different releases from calling each other.
const IDENTIFY: Service<(), u64> = Service::new("cluster.identify.v2");
/// Takes the nonce of a [`Challenge`].
const RESPOND: Service<u128, ()> = Service::new("cluster.respond.v1");
const PING: Service<Announcement, Announcement> = Service::new("cluster.ping.v4");

/// A joining node waits this many `ping_timeout`s for its proofs, which take four store requests.
const JOIN_TIMEOUT_FACTOR: u32 = 4;

impl Cluster {
    pub(crate) fn register_membership_services(&self) {
        let incarnation = self.shared.incarnation;
        self.register(&IDENTIFY, move |()| future::ready(Ok(incarnation)));
        let store = self.shared.store.clone();
        self.register(&RESPOND, move |nonce| {
            let store = store.clone();
            async move { Challenge { nonce }.respond(&*store).await }
        });
        let cluster = self.clone();
        self.register(&PING, move |announcement| {
            cluster.update_peers(|peers| peers.record_announcement(announcement));
            future::ready(Ok(cluster.shared.peers.lock().local.clone()))
        });
    }

    /// Returns when each peer with a live heartbeat knows this node or has timed out.
    pub(crate) async fn contact_all_peers(&self) {
        self.exchange_heartbeats().await;
        let addresses = self.shared.peers.lock().list_addresses();
        let checks = future::join_all(addresses.iter().map(|address| self.check_peer(address)));
        timeout(self.shared.options.ping_timeout * JOIN_TIMEOUT_FACTOR, checks).await.ok();
    }

    /// A heartbeat is early when that of a peer fails, to find out whether the store is at fault. If it
    /// only rejects writes, as when it is full, the peers must keep serving their shards.
    pub(crate) async fn run_heartbeats(&self) {
        let (options, mut started_at) = (&self.shared.options, Instant::now());
        loop {
            let wait_for_peer_failure = async {
                while !self.shared.peers.lock().has_lost_heartbeat_after(started_at) {
                    sleep(options.detection_interval).await;
                }
            };
            timeout(options.heartbeat_interval, wait_for_peer_failure).await.ok();
            started_at = Instant::now();
            self.exchange_heartbeats().await;
        }
    }

    async fn exchange_heartbeats(&self) {
        let (store, options) = (&*self.shared.store, &self.shared.options);
        let started_at = Instant::now();
        let exchange =
            heartbeat::exchange_heartbeats(store, self.get_address(), options.heartbeat_timeout);
        let listing = timeout(options.heartbeat_interval, exchange)
            .await
            .unwrap_or_else(|_| Err(Error::unavailable("store did not answer")));
        let has_heartbeat = listing.is_ok();
        match listing {
            Ok(addresses) => self.update_peers(|peers| {
                peers.record_listing(addresses, started_at);
                true
            }),
            Err(error) => tracing::warn!(%error, "heartbeat failed"),
        }
        if self.shared.peers.lock().local.has_heartbeat != has_heartbeat {
            self.update_announcement(|local| local.has_heartbeat = has_heartbeat);
            self.announce_state().await;
        }
    }

    pub(crate) async fn run_failure_detector(&self) {
        let options = &self.shared.options;
        loop {
            sleep(options.detection_interval).await;
            self.update_peers(|peers| peers.remove_unreachable(options));
            let targets = self.shared.peers.lock().select_ping_targets(options);
            for address in targets {
                let cluster = self.clone();
                self.shared.environment.spawn(async move {
                    cluster.check_peer(&address).await;
                    cluster.shared.peers.lock().record_check_end(&address);
                });
            }
        }
    }

    /// Pings the peers that have passed the proof.
    pub(crate) async fn announce_state(&self) {
        let addresses = self.shared.peers.lock().list_addresses();
        future::join_all(addresses.iter().map(|address| self.ping_known_peer(address))).await;
    }

    /// Pings the peer at `address`, after a proof if another process runs there now.
    async fn check_peer(&self, address: &str) {
        if self.ping_known_peer(address).await {
            return;
        }
        let options = &self.shared.options;
        let identify = self.call_incarnation(address, ANY_INCARNATION, &IDENTIFY, &());
        let Ok(Ok(incarnation)) = timeout(options.ping_timeout, identify).await else { return };
        if self.shared.peers.lock().find_incarnation(address) == Some(incarnation) {
            return;
        }
        match timeout(options.heartbeat_interval, self.run_proof(address, incarnation)).await {
            Ok(Ok(true)) => {
                let local = self.shared.peers.lock().local.clone();
                let ping = self.call_incarnation(address, incarnation, &PING, &local);
                if let Ok(Ok(announcement)) = timeout(options.ping_timeout, ping).await {
                    self.update_peers(|peers| peers.record_announcement(announcement));
                }
            }
            Ok(Ok(false)) => {
                tracing::warn!(%address, "ignoring a node that uses another copy of the store");
                self.update_peers(|peers| peers.remove(address));
            }
            Ok(Err(_)) | Err(_) => {}
        }
    }

    /// Returns false if the process at `address` may be one that this node does not know.
    async fn ping_known_peer(&self, address: &str) -> bool {
        let local = {
            let mut peers = self.shared.peers.lock();
            if peers.record_call(address).is_none() {
                return false;
            }
            peers.local.clone()
        };
        let started_at = Instant::now();
        let ping = self.call_with_delivery(address, &PING, &local, Delivery::Control);
        let response = timeout(self.shared.options.ping_timeout, ping).await;
        let is_refused = matches!(response, Ok(Err(_)));
        self.update_peers(|peers| {
            let is_changed = match response {
                Ok(Ok(announcement)) => peers.record_announcement(announcement),
                _ => false,
            };
            is_changed | peers.record_ping_end(address, started_at)
        });
        !is_refused
    }

    /// Returns whether the process `incarnation` at `address` uses this node's store.
    async fn run_proof(&self, address: &str, incarnation: u64) -> Result<bool> {
        let store = &*self.shared.store;
        let challenge = Challenge { nonce: self.shared.environment.generate_id() };
        challenge.write(store).await?;
        let result = async {
            self.call_incarnation(address, incarnation, &RESPOND, &challenge.nonce).await?;
            challenge.has_response(store).await
        };
        let (result, store) = (result.await, self.shared.store.clone());
        // A heartbeat round deletes a challenge that stays behind.
        self.shared.environment.spawn(async move { drop(challenge.remove(&*store).await) });
        result
    }
}
