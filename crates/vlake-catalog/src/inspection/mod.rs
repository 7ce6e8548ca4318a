//! Which objects a snapshot needs, and whether the store has them. Nothing here commits or deletes.

pub(crate) mod objects;
pub(crate) mod reachability;
pub(crate) mod restore;

use futures::TryStreamExt;
use vlake_core::{Result, SnapshotId};

use crate::Snapshot;
use crate::log::Log;
use crate::state::paths::BUCKET_SNAPSHOT_COUNT;

impl Log {
    /// Returns `head` as if the snapshots from `id` on were retained.
    pub fn override_oldest_snapshot(&self, head: &Snapshot, id: SnapshotId) -> Snapshot {
        let mut state = head.get_state().clone();
        state.watermarks.oldest_snapshot = id;
        Snapshot::new(state, self.objects.clone())
    }

    /// The paths that name a snapshot after `head`, each with that snapshot.
    pub(crate) async fn list_later_objects(
        &self,
        head: &Snapshot,
    ) -> Result<Vec<(SnapshotId, String)>> {
        self.list_objects_after(head, head.get_id()).await
    }

    /// As [`Self::list_later_objects`], for the names with a snapshot after `last_id`.
    pub(crate) async fn list_objects_after(
        &self,
        head: &Snapshot,
        last_id: SnapshotId,
    ) -> Result<Vec<(SnapshotId, String)>> {
        let namespace = head.get_state().get_namespace();
        let mut directories =
            self.list_numbered_directories(namespace.get_data_directory()).await?;
        directories.retain(|directory| {
            let bucket = directory.rsplit('/').next().and_then(|name| name.parse().ok());
            bucket >= Some(last_id / BUCKET_SNAPSHOT_COUNT)
        });
        directories.push(namespace.get_object_directory());
        let mut objects = Vec::new();
        for directory in directories {
            let mut listing = self.objects.store.list(&directory);
            while let Some(object) = listing.try_next().await? {
                let id = namespace.parse_scope(&object.path).map(|scope| scope.get_snapshot());
                objects.extend(id.filter(|id| *id > last_id).map(|id| (id, object.path)));
            }
        }
        Ok(objects)
    }
}
