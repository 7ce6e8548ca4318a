//! Leases, which keep the fence below the objects of work that outlasts the staging grace period.
//!
//! A lease is an object beside the markers that its holder puts again while it works. It affects only
//! when GC raises the fence. A holder that is paused or cut off loses it, and is then fenced.

use std::time::Duration;

use bytes::Bytes;
use futures::future::RemoteHandle;
use tokio::time::sleep;
use vlake_core::SnapshotId;
use vlake_storage::ObjectMetadata;

use crate::{Snapshot, Table, paths};

const EXTENSION: &str = ".lease";
const RENEWALS_PER_GRACE_PERIOD: u32 = 4;

/// Dropping it ends the renewals.
pub struct FenceLease {
    _renewals: RemoteHandle<()>,
}

impl Table {
    /// Keeps the objects that are staged under `seen` from being fenced. Work that ends within a
    /// quarter of `staging_grace` makes no request for it.
    pub fn hold_fence(&self, seen: &Snapshot) -> FenceLease {
        let directory = paths::format_marker_directory(self.get_name());
        let random = self.get_environment().generate_u64();
        let path = format!("{directory}/{}-{random:016x}{EXTENSION}", seen.get_id());
        let store = self.inner.log.objects.store.clone();
        let interval = self.get_options().staging_grace / RENEWALS_PER_GRACE_PERIOD;
        let renew = async move {
            loop {
                sleep(interval).await;
                if let Err(error) = store.put(&path, Bytes::new()).await {
                    tracing::debug!(path, %error, "cannot renew a lease");
                }
            }
        };
        FenceLease { _renewals: self.get_environment().spawn_scoped(renew) }
    }
}

/// The leases in a listing of the marker directory.
pub(crate) struct Leases {
    /// The fence must not pass this snapshot.
    pub max_fence: SnapshotId,
    pub expired_paths: Vec<String>,
}

impl Leases {
    /// Leases that were last renewed before `expiry_time` are expired.
    pub fn from_listing(objects: &[ObjectMetadata], expiry_time: Duration) -> Self {
        let parse_snapshot = |path: &str| -> Option<SnapshotId> {
            let (seen, random) =
                path.strip_suffix(EXTENSION)?.rsplit_once('/')?.1.split_once('-')?;
            u64::from_str_radix(random, 16).ok().filter(|_| random.len() == 16)?;
            seen.parse().ok()
        };
        let mut leases = Self { max_fence: SnapshotId::MAX, expired_paths: Vec::new() };
        for object in objects {
            let Some(snapshot) = parse_snapshot(&object.path) else { continue };
            if object.modified_at < expiry_time {
                leases.expired_paths.push(object.path.clone());
            } else {
                leases.max_fence = leases.max_fence.min(snapshot);
            }
        }
        leases
    }
}
