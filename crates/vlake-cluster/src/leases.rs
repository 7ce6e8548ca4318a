//! The cache leases in the store. Each running node has one, whether it is a member or standalone.
//!
//! A lease says that its node may hold rows in its caches until `duration` after the store's timestamp of
//! the lease, and which purges it has acknowledged. See journal/cache-leases.md.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Result, SnapshotId, tagged};
use vlake_storage::Store;

use crate::{get_api_address, heartbeat};

/// Also the duration of a lease whose content is damaged.
pub const MAX_LEASE_DURATION: Duration = Duration::from_secs(86_400);

const PREFIX: &str = "_cluster/leases/";
const FORMAT: Format = Format { name: "cache lease", magic: *b"VLCL", version: 1 };
/// Follows the value from format version 5 on. Nodes of version 4 read the leases too, and ignore it.
const RELEASE_SUFFIX: [u8; 1] = [5];
/// An expired lease is deleted at this multiple of its duration.
const DELETION_AGE_FACTOR: u32 = 10;
const READ_CONCURRENCY: usize = 16;

/// One process. Nodes on different machines can have the same address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaseHolder {
    /// The address of its API.
    pub address: String,
    /// Random.
    pub id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub duration: Duration,
    /// By table uuid, the snapshot of the latest purge whose rows the node has evicted. A purge is left
    /// out once it is done.
    pub purges: BTreeMap<u128, SnapshotId>,
}

/// A lease that has not expired.
pub struct LiveLease {
    pub holder: LeaseHolder,
    /// The holder's address, with its id if another live lease has that address.
    pub name: String,
    pub lease: Lease,
}

impl LeaseHolder {
    pub fn new(cluster_address: &str, id: u64) -> Self {
        Self { address: get_api_address(cluster_address).to_owned(), id }
    }

    pub(crate) fn parse_path(path: &str) -> Option<Self> {
        let (address, id) = path.strip_prefix(PREFIX)?.rsplit_once('@')?;
        Some(Self { address: address.to_owned(), id: u64::from_str_radix(id, 16).ok()? })
    }

    pub fn format_unique_name(&self) -> String {
        format!("{}@{:016x}", self.address, self.id)
    }

    fn get_path(&self) -> String {
        format!("{PREFIX}{}", self.format_unique_name())
    }

    pub async fn write_lease(&self, store: &dyn Store, lease: &Lease) -> Result<()> {
        let mut payload = tagged::serialize(lease);
        payload.extend(RELEASE_SUFFIX);
        store.put(&self.get_path(), FORMAT.seal(payload)).await
    }

    /// Returns `None` unless the holder is a node of format version 4, and its lease is intact.
    pub(crate) async fn read_earlier_lease(&self, store: &dyn Store) -> Result<Option<Lease>> {
        let content = store.get_or_confirm_absence(&self.get_path()).await?;
        Ok(content.and_then(|content| {
            let mut payload = FORMAT.open(&content).ok()?;
            let lease = tagged::deserialize_prefix(FORMAT.name, &mut payload).ok()?;
            payload.is_empty().then_some(lease)
        }))
    }

    pub async fn delete_lease(&self, store: &dyn Store) -> Result<()> {
        store.delete(&self.get_path()).await
    }
}

/// Ages are differences between the store's timestamps. Also deletes the leases that have long expired.
pub async fn list_live_leases(store: &dyn Store) -> Result<Vec<LiveLease>> {
    let objects = heartbeat::list_object_ages(store).await?.into_iter();
    let holders = objects.filter_map(|(it, age)| Some((LeaseHolder::parse_path(&it.path)?, age)));
    let read_lease = async |(holder, age): (LeaseHolder, Duration)| {
        let Some(content) = store.get_or_confirm_absence(&holder.get_path()).await? else {
            return Result::Ok(None);
        };
        let lease = FORMAT
            .decode_tagged(&content)
            .unwrap_or(Lease { duration: MAX_LEASE_DURATION, purges: BTreeMap::new() });
        if age > lease.duration.saturating_mul(DELETION_AGE_FACTOR) {
            holder.delete_lease(store).await?;
        }
        Ok((age <= lease.duration).then_some((holder, lease)))
    };
    let reads = Vec::from_iter(holders.map(read_lease));
    let leases: Vec<_> = stream::iter(reads).buffered(READ_CONCURRENCY).try_collect().await?;
    let leases = Vec::from_iter(leases.into_iter().flatten());
    let name_lease = |(holder, lease): &(LeaseHolder, Lease)| {
        let is_shared = leases.iter().any(|(it, _)| it.address == holder.address && it != holder);
        let name = if is_shared { holder.format_unique_name() } else { holder.address.clone() };
        LiveLease { holder: holder.clone(), name, lease: lease.clone() }
    };
    Ok(leases.iter().map(name_lease).collect())
}
