//! The tasks that keep the view current: heartbeats, pings, and the proof that admits a peer.
//!
//! Every request names the incarnation of the process that it is for, and no other process serves
//! it. A node names an incarnation only after a ping from it, or once a chain of proofs links the two
//! processes. So no call is ever served by a process on another store.
//!
//! Linked processes form a *group*. Each process begins with its incarnation as its group id, and adopts any
//! lower one of a linked peer. Group ids exist only in memory, so a process that names one of this node's is
//! linked to it, and needs no proof of its own. See journal/store-proofs.md.

use std::pin::pin;
use std::sync::atomic::Ordering;

use futures::future;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use vlake_core::{Error, Result};

use crate::cluster::ANY_INCARNATION;
use crate::peers::Announcement;
use crate::proof::Challenge;
use crate::{Address, Cluster, Delivery, Service, heartbeat};

/// The only service that is called without a proof, so its version keeps the nodes of different releases from
/// calling each other.
const IDENTIFY: Service<(), Identity> = Service::new("cluster.identify.v4");
/// Takes the nonce of a [`Challenge`].
const RESPOND: Service<u128, ()> = Service::new("cluster.respond.v1");
const PING: Service<Announcement, Announcement> = Service::new("cluster.ping.v5");

/// A joining node waits this many `ping_timeout`s for its proofs, which take four store requests.
const JOIN_TIMEOUT_FACTOR: u32 = 4;

#[derive(Serialize, Deserialize)]
struct Identity {
    incarnation: u64,
    group_id: u64,
    is_joining: bool,
}

impl Cluster {
    pub(crate) fn register_membership_services(&self) {
        let cluster = self.clone();
        self.register(&IDENTIFY, move |()| {
            future::ready(Ok(Identity {
                incarnation: cluster.shared.incarnation,
                group_id: cluster.shared.peers.lock().local.group_id,
                is_joining: cluster.is_joining(),
            }))
        });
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
        let targets = self.shared.peers.lock().select_all_peers();
        let cluster = self.clone();
        let mut checks = self.shared.environment.spawn_scoped(async move {
            future::join_all(targets.into_iter().map(|it| cluster.clone().check_peer(it))).await;
            cluster.shared.is_joining.store(false, Ordering::Relaxed);
        });
        timeout(self.shared.options.ping_timeout * JOIN_TIMEOUT_FACTOR, &mut checks).await.ok();
        checks.forget();
    }

    fn is_joining(&self) -> bool {
        self.shared.is_joining.load(Ordering::Relaxed)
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
                self.shared.environment.spawn(self.clone().check_peer(address));
            }
        }
    }

    /// Pings the peers that have passed the proof.
    pub(crate) async fn announce_state(&self) {
        let addresses = self.shared.peers.lock().list_addresses();
        future::join_all(addresses.iter().map(|address| self.ping_known_peer(address))).await;
    }

    /// Pings the peer at `address`, and admits it first if another process runs there now.
    async fn check_peer(self, address: Address) {
        if !self.ping_known_peer(&address).await
            && let Some(incarnation) = self.admit_process(&address).await
        {
            let local = self.shared.peers.lock().local.clone();
            let ping = self.call_incarnation(&address, incarnation, &PING, &local);
            if let Ok(Ok(announcement)) = timeout(self.shared.options.ping_timeout, ping).await {
                self.update_peers(|peers| peers.record_announcement(announcement));
            }
        }
        self.shared.peers.lock().record_check_end(&address);
    }

    /// Returns the incarnation of the process at `address`, if it is new to this node and uses its store.
    async fn admit_process(&self, address: &str) -> Option<u64> {
        let (ping_timeout, peers) = (self.shared.options.ping_timeout, &self.shared.peers);
        let (identity, proof_guard) = loop {
            let identify = self.call_incarnation(address, ANY_INCARNATION, &IDENTIFY, &());
            let identity = timeout(ping_timeout, identify).await.ok()?.ok()?;
            if peers.lock().find_incarnation(address) == Some(identity.incarnation) {
                return None;
            } else if peers.lock().has_group_id(identity.group_id) {
                return Some(identity.incarnation);
            } else if identity.is_joining && !self.is_joining() {
                // Its own proof with any member links it to all.
                return None;
            }
            match self.shared.proof_lock.try_lock() {
                Ok(guard) => break (identity, guard),
                // The running proof may link this process too.
                Err(_) => drop(self.shared.proof_lock.lock().await),
            }
        };
        let mut proof = pin!(self.run_proof(address, &identity));
        let result = match timeout(ping_timeout, &mut proof).await {
            Ok(result) => result,
            // A peer that is cut off from the store must not delay the proofs with the others.
            Err(_) => {
                drop(proof_guard);
                proof.await
            }
        };
        if !result.ok()? {
            tracing::warn!(%address, "ignoring a node that uses another copy of the store");
            self.update_peers(|peers| peers.remove(address));
            return None;
        }
        Some(identity.incarnation)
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

    /// Returns whether the process `identity` at `address` uses this node's store, and links the two if so.
    async fn run_proof(&self, address: &str, identity: &Identity) -> Result<bool> {
        let (store, environment) = (self.shared.store.clone(), &self.shared.environment);
        let challenge = Challenge { nonce: environment.generate_id() };
        let exchange = async {
            challenge.write(&*store).await?;
            self.call_incarnation(address, identity.incarnation, &RESPOND, &challenge.nonce)
                .await?;
            challenge.has_response(&*store).await
        };
        let result = timeout(self.shared.options.heartbeat_interval, exchange).await;
        // A heartbeat round deletes a challenge that stays behind.
        environment.spawn(async move { drop(challenge.remove(&*store).await) });
        let is_proved = result.map_err(|_| Error::unavailable("the proof timed out"))??;
        if is_proved {
            self.shared.peers.lock().add_group_id(identity.group_id);
        }
        Ok(is_proved)
    }
}
