//! Renews this node's cache lease, and tells when the node can no longer rely on it.
//!
//! The store's clock decides when a lease has expired for a purge. The node measures the lease with its
//! own clock from before the put, and takes it for lost after three quarters of its duration. The time
//! for which its machine is suspended counts.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use vlake_cluster::{Lease, LeaseHolder, LiveLease, list_live_leases};
use vlake_core::{Environment, Error, Result, SnapshotId};
use vlake_storage::Store;

use crate::lease_lock::LeaseLocks;

/// Of the first put. A process that ends during its start then delays a purge only this long.
const STARTUP_DURATION: Duration = Duration::from_secs(20);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
const MIN_RENEWALS_PER_DURATION: u32 = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const DELETION_ATTEMPT_COUNT: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct CacheLease {
    environment: Environment,
    store: Arc<dyn Store>,
    holder: LeaseHolder,
    locks: Option<LeaseLocks>,
    lease: Mutex<Lease>,
    is_changed: Notify,
    /// On the clock of [`Self::read_clock`]. `None` while the node has no lease.
    deadline: Mutex<Option<Instant>>,
    /// The receivers are notified each time that the lease is lost.
    losses: watch::Sender<()>,
    /// The acknowledgements that the store has.
    stored_purges: watch::Sender<BTreeMap<u128, SnapshotId>>,
    /// Held during a put, which must not follow the deletion.
    is_released: tokio::sync::Mutex<bool>,
}

impl CacheLease {
    pub fn new(
        environment: &Environment,
        store: Arc<dyn Store>,
        address: &str,
        duration: Duration,
        lock_directory: Option<PathBuf>,
    ) -> Self {
        let holder = LeaseHolder::new(address, environment.generate_u64());
        Self {
            environment: environment.clone(),
            locks: lock_directory.map(|directory| LeaseLocks::new(directory, &holder)),
            holder,
            store,
            lease: Mutex::new(Lease { duration, purges: BTreeMap::new() }),
            is_changed: Notify::new(),
            deadline: Mutex::default(),
            losses: watch::Sender::default(),
            stored_purges: watch::Sender::default(),
            is_released: tokio::sync::Mutex::default(),
        }
    }

    /// After a failure, [`Self::run_renewals`] tries again.
    pub async fn acquire(&self) {
        self.write_lease(STARTUP_DURATION).await;
    }

    pub fn is_held(&self) -> bool {
        self.deadline.lock().is_some()
    }

    pub fn watch_losses(&self) -> watch::Receiver<()> {
        self.losses.subscribe()
    }

    /// Makes the node drop all that it holds.
    pub fn report_loss(&self) {
        self.losses.send_replace(());
    }

    /// Returns when the store has the acknowledgement.
    pub async fn acknowledge_purge(&self, table_uuid: u128, snapshot: SnapshotId) {
        if self.lease.lock().purges.insert(table_uuid, snapshot) != Some(snapshot) {
            self.is_changed.notify_one();
        }
        let mut stored_purges = self.stored_purges.subscribe();
        stored_purges.wait_for(|purges| purges.get(&table_uuid) >= Some(&snapshot)).await.ok();
    }

    /// For a table whose purges are done.
    pub fn remove_acknowledgement(&self, table_uuid: u128) {
        self.lease.lock().purges.remove(&table_uuid);
    }

    /// The names of the nodes for which the purge with `snapshot` waits.
    pub async fn list_waiting_nodes(
        &self,
        table_uuid: u128,
        snapshot: SnapshotId,
    ) -> Result<Vec<String>> {
        let leases = self.list_running_leases().await?.into_iter();
        let is_waiting = |it: &LiveLease| it.lease.purges.get(&table_uuid) < Some(&snapshot);
        Ok(leases.filter(is_waiting).map(|it| it.name).collect())
    }

    /// Deletes the lease of another node, which an operator has declared gone.
    pub async fn release_node(&self, name: &str) -> Result<()> {
        let leases = list_live_leases(&*self.store).await?;
        let has_name = |it: &&LiveLease| it.name == name || it.holder.format_unique_name() == name;
        let Some(LiveLease { holder, .. }) = leases.iter().find(has_name) else {
            let names = Vec::from_iter(leases.iter().map(|it| &*it.name)).join(", ");
            return Err(Error::invalid_argument(format!(
                "node {name:.300?} is not one of those with a cache lease: {names}"
            )));
        };
        if *holder == self.holder {
            return Err(Error::invalid_argument(format!(
                "node {name:?} is not gone: it has received this call"
            )));
        }
        tracing::info!(node = name, "releasing the cache lease of a node that is gone");
        self.delete_lease(holder).await
    }

    /// Ends the renewals and deletes the lease. After a failure, the lease expires.
    pub async fn release(&self) {
        let release = async {
            *self.is_released.lock().await = true;
            let mut result = self.delete_lease(&self.holder).await;
            for _ in 1..DELETION_ATTEMPT_COUNT {
                if result.is_err() {
                    result = self.delete_lease(&self.holder).await;
                }
            }
            result
        };
        if !matches!(timeout(REQUEST_TIMEOUT, release).await, Ok(Ok(()))) {
            tracing::warn!(
                node = self.holder.format_unique_name(),
                "cannot delete the cache lease: purges wait until it expires, or for `vlake release-node`"
            );
        }
    }

    /// Never returns.
    pub async fn run_renewals(&self) {
        let duration = self.lease.lock().duration;
        let interval = MAX_RENEWAL_INTERVAL.min(duration / MIN_RENEWALS_PER_DURATION);
        let renew = async {
            loop {
                match self.write_lease(duration).await {
                    true => drop(timeout(interval, self.is_changed.notified()).await),
                    false => sleep(RETRY_INTERVAL).await,
                }
            }
        };
        let check_expiry = async {
            loop {
                sleep(EXPIRY_CHECK_INTERVAL).await;
                self.check_expiry();
            }
        };
        let delete_ended_leases = async {
            while self.list_running_leases().await.is_err() {
                sleep(REQUEST_TIMEOUT).await;
            }
        };
        future::join3(renew, check_expiry, delete_ended_leases).await;
    }

    /// Deletes and leaves out the leases of the processes that have ended on this machine.
    async fn list_running_leases(&self) -> Result<Vec<LiveLease>> {
        let has_ended = |lease: &LiveLease| {
            lease.holder != self.holder
                && self.locks.as_ref().is_some_and(|locks| locks.has_ended(&lease.holder))
        };
        let leases = list_live_leases(&*self.store).await?.into_iter();
        let (ended_leases, leases): (Vec<_>, _) = leases.partition(has_ended);
        for lease in ended_leases {
            self.delete_lease(&lease.holder).await?;
        }
        Ok(leases)
    }

    async fn delete_lease(&self, holder: &LeaseHolder) -> Result<()> {
        holder.delete_lease(&*self.store).await?;
        self.locks.iter().for_each(|locks| locks.remove_file(holder));
        Ok(())
    }

    /// Returns whether the store has the lease now.
    async fn write_lease(&self, max_duration: Duration) -> bool {
        let is_released = self.is_released.lock().await;
        if *is_released {
            return false;
        }
        let mut lease = self.lease.lock().clone();
        lease.duration = lease.duration.min(max_duration);
        let deadline = self.read_clock() + lease.duration * 3 / 4;
        let result = timeout(REQUEST_TIMEOUT, self.holder.write_lease(&*self.store, &lease)).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::debug!(?result, "cannot renew the cache lease");
            return false;
        }
        // A purge may have ended while the node was paused, and this put must not hide that.
        self.check_expiry();
        *self.deadline.lock() = Some(deadline);
        self.stored_purges.send_replace(lease.purges);
        true
    }

    fn read_clock(&self) -> Instant {
        Instant::now() + self.environment.get_suspended_duration()
    }

    fn check_expiry(&self) {
        if self.deadline.lock().take_if(|deadline| *deadline <= self.read_clock()).is_some() {
            tracing::warn!("the cache lease was not renewed in time: clearing the caches");
            metrics::counter!("vlake_cache_lease_losses_total").increment(1);
            self.report_loss();
        }
    }
}
