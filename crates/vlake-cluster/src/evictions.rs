//! A standalone node and the cluster of its store cannot call each other, so each tells through the store
//! for which purges it has evicted its caches.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::{Result, SnapshotId};
use vlake_storage::Store;

use crate::{Address, heartbeat};

/// A standalone node rewrites its record like a heartbeat.
pub(crate) const STANDALONE_PREFIX: &str = "_cluster/standalone-nodes";
const CLUSTER_PATH: &str = "_cluster/evictions";
const FORMAT: Format = Format { name: "eviction record", magic: *b"VLEV", version: 1 };

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionRecord {
    /// Of its writer.
    pub address: Address,
    /// By table uuid, the snapshot of the latest purge whose rows are evicted.
    pub purges: BTreeMap<u128, SnapshotId>,
}

/// Who has a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EvictionOwner {
    /// All members of the store's cluster.
    Cluster,
    /// The id is random, because standalone nodes on different machines can have the same address.
    Standalone(u64),
}

impl EvictionOwner {
    fn get_path(self) -> String {
        match self {
            Self::Cluster => CLUSTER_PATH.to_owned(),
            Self::Standalone(id) => format!("{STANDALONE_PREFIX}/{id:016x}"),
        }
    }

    pub async fn write_record(self, store: &dyn Store, record: &EvictionRecord) -> Result<()> {
        let path = self.get_path();
        if self == Self::Cluster && read_record(store, &path).await?.as_ref() == Some(record) {
            return Ok(());
        }
        store.put(&path, FORMAT.encode(record)).await
    }

    pub async fn delete_record(self, store: &dyn Store) -> Result<()> {
        store.delete(&self.get_path()).await
    }

    /// The live nodes of all other owners that have not evicted the rows of the purge with `snapshot`.
    pub async fn list_waiting_nodes(
        self,
        store: &dyn Store,
        timeout: Duration,
        table_uuid: u128,
        snapshot: SnapshotId,
    ) -> Result<Vec<Address>> {
        let is_evicted = |it: &EvictionRecord| it.purges.get(&table_uuid) >= Some(&snapshot);
        let (mut members, standalone_paths) = heartbeat::list_live_nodes(store, timeout).await?;
        if self == Self::Cluster
            || members.is_empty()
            || read_record(store, CLUSTER_PATH).await?.as_ref().is_some_and(is_evicted)
        {
            members.clear();
        }
        for path in standalone_paths.into_iter().filter(|path| *path != self.get_path()) {
            match read_record(store, &path).await? {
                Some(record) if is_evicted(&record) => {}
                Some(record) => members.push(record.address),
                None => members.push(path.into()),
            }
        }
        Ok(members)
    }
}

/// `None` if it is missing or damaged. Its owner then writes it again.
async fn read_record(store: &dyn Store, path: &str) -> Result<Option<EvictionRecord>> {
    Ok(store.get_if_present(path).await?.and_then(|content| FORMAT.decode(&content).ok()))
}
