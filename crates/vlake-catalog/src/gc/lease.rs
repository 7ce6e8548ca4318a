//! Leases, which hold GC back for work that takes long.
//!
//! A lease is an object beside the markers that its holder puts again while it works. A holder that is
//! paused or cut off loses it, and its work then starts again. A fence lease affects only when GC raises
//! the fence. A backup lease affects only when GC deletes the objects of expired snapshots.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::time::sleep;
use vlake_core::{Result, SnapshotId};
use vlake_storage::{ObjectMetadata, Store};

use crate::state::paths::{self, BACKUP_LEASE_EXTENSION, FENCE_LEASE_EXTENSION, parse_lease_path};
use crate::{Snapshot, TableWriter};

const RENEWALS_PER_DURATION: u32 = 4;
/// Short, because the lease of a backup that has crashed delays a purge.
const BACKUP_LEASE_DURATION: Duration = Duration::from_secs(40);

/// Dropping it ends the renewals.
pub struct FenceLease {
    _renewals: RemoteHandle<()>,
}

/// Keeps GC from deleting the objects that a backup copies.
pub struct BackupLease {
    store: Arc<dyn Store>,
    path: String,
    renewals: Mutex<Option<RemoteHandle<()>>>,
}

impl BackupLease {
    pub async fn release(&self) {
        if self.renewals.lock().take().is_some() {
            // Otherwise it expires.
            self.store.delete(&self.path).await.ok();
        }
    }
}

impl TableWriter {
    /// Keeps the objects that are staged under `seen` from being fenced. Work that ends within a
    /// quarter of `staging_grace` makes no request for it.
    pub fn hold_fence(&self, seen: &Snapshot) -> FenceLease {
        let path = self.create_lease_path(seen.get_id(), FENCE_LEASE_EXTENSION);
        FenceLease { _renewals: self.start_renewals(path, self.get_options().staging_grace) }
    }

    /// Returns a fresh head, the objects of whose retained snapshots stay while the lease is held. A
    /// round that has seen a later expiry lists the leases after this one was put.
    pub async fn lease_retained_snapshots(&self) -> Result<(Snapshot, BackupLease)> {
        let oldest_snapshot = self.get_fresh_head().await?.get_oldest_snapshot();
        let lease = self.create_backup_lease(oldest_snapshot).await;
        let head = self.get_fresh_head().await?;
        if head.get_oldest_snapshot() == oldest_snapshot {
            return Ok((head, lease));
        }
        // GC may have deleted the objects of that snapshot, and cannot sweep from it.
        let next_lease = self.create_backup_lease(head.get_oldest_snapshot()).await;
        lease.release().await;
        Ok((head, next_lease))
    }

    /// A store that refuses writes, such as a full one, must still be backed up.
    async fn create_backup_lease(&self, oldest_snapshot: SnapshotId) -> BackupLease {
        let path = self.create_lease_path(oldest_snapshot, BACKUP_LEASE_EXTENSION);
        let store = self.inner.log.objects.store.clone();
        put_lease(&*store, &path).await;
        let renewals = Some(self.start_renewals(path.clone(), BACKUP_LEASE_DURATION)).into();
        BackupLease { store, path, renewals }
    }

    /// The expired snapshots of `head` from which running backups copy, in ascending order.
    pub(crate) async fn list_leased_snapshots(
        &self,
        head: &Snapshot,
    ) -> Result<BTreeSet<SnapshotId>> {
        let directory = paths::format_marker_directory(self.get_name());
        let listing = self.inner.log.objects.store.list_all(&directory).await?;
        let leases = listing.iter().filter_map(|object| parse_lease_path(&object.path));
        let expired_ids = head.get_created_snapshot()..head.get_oldest_snapshot();
        let leases =
            leases.filter(|(id, it)| *it == BACKUP_LEASE_EXTENSION && expired_ids.contains(id));
        Ok(leases.map(|(id, _)| id).collect())
    }

    /// For a table on which no GC round runs.
    pub(crate) async fn delete_expired_leases(&self) -> Result<()> {
        let objects = &self.inner.log.objects;
        let directory = paths::format_marker_directory(self.get_name());
        let mut listing = objects.store.list_all(&directory).await?;
        listing.retain(|object| parse_lease_path(&object.path).is_some());
        if listing.is_empty() {
            return Ok(());
        }
        let now = objects.read_clock().await?.modified_at;
        let leases = Leases::from_listing(&listing, now, objects.options.staging_grace);
        self.delete_objects(leases.expired_paths).await.map(drop)
    }

    fn create_lease_path(&self, snapshot: SnapshotId, extension: &str) -> String {
        let directory = paths::format_marker_directory(self.get_name());
        let random = self.get_environment().generate_u64();
        format!("{directory}/{snapshot}-{random:016x}.{extension}")
    }

    fn start_renewals(&self, path: String, duration: Duration) -> RemoteHandle<()> {
        let store = self.inner.log.objects.store.clone();
        self.get_environment().spawn_scoped(async move {
            loop {
                sleep(duration / RENEWALS_PER_DURATION).await;
                put_lease(&*store, &path).await;
            }
        })
    }
}

async fn put_lease(store: &dyn Store, path: &str) {
    if let Err(error) = store.put(path, Bytes::new()).await {
        tracing::debug!(path, %error, "cannot renew a lease");
    }
}

/// The leases in a listing of the marker directory.
pub(crate) struct Leases {
    /// The fence must not pass this snapshot.
    pub max_fence: SnapshotId,
    pub expired_paths: Vec<String>,
}

impl Leases {
    /// `now` is the store's time.
    pub fn from_listing(
        objects: &[ObjectMetadata],
        now: Duration,
        staging_grace: Duration,
    ) -> Self {
        let mut leases = Self { max_fence: SnapshotId::MAX, expired_paths: Vec::new() };
        for object in objects {
            let age = now.saturating_sub(object.modified_at);
            match parse_lease_path(&object.path) {
                Some((snapshot, FENCE_LEASE_EXTENSION)) if age <= staging_grace => {
                    leases.max_fence = leases.max_fence.min(snapshot);
                }
                Some((_, BACKUP_LEASE_EXTENSION)) if age <= BACKUP_LEASE_DURATION => {}
                Some((_, FENCE_LEASE_EXTENSION | BACKUP_LEASE_EXTENSION)) => {
                    leases.expired_paths.push(object.path.clone());
                }
                _ => {}
            }
        }
        leases
    }
}
