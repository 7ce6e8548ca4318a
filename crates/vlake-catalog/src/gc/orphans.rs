//! A restored table can have *orphans*: objects whose names have a snapshot after its head. An
//! interrupted backup leaves them, and so does a copy of a table that was being written. GC takes them
//! for the uploads of writes in progress, until the log and the fence have passed that snapshot.

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Deadline, Result, SnapshotId};

use crate::log::objects::REQUEST_CONCURRENCY;
use crate::state::command::Change;
use crate::state::paths::BUCKET_SNAPSHOT_COUNT;
use crate::{Snapshot, Table};

impl Table {
    /// Afterwards, no object from before the call names a snapshot after the head.
    pub async fn delete_orphans(&self) -> Result<()> {
        let mut objects = self.list_later_objects(&self.get_cached_head()?).await?;
        if objects.is_empty() {
            return Ok(());
        }
        let head = self.get_fresh_head().await?;
        if objects.iter().all(|(id, _)| *id <= head.get_id()) {
            return Ok(());
        }
        // A backup in progress has such objects too. This commit changes nothing, but it either follows
        // the entries of that backup, or makes the backup fail before it adds them.
        let change = Change::RecordSweep { oldest_snapshot: 0 };
        let receipt = self.submit(&head, change, None, Deadline::NONE).await?;
        objects.retain(|(id, _)| *id > receipt.snapshot);
        let store = &self.inner.log.objects.store;
        let delete =
            move |(_, path): (SnapshotId, String)| async move { store.delete(&path).await };
        let deletions = stream::iter(objects).map(delete).buffer_unordered(REQUEST_CONCURRENCY);
        deletions.boxed().try_collect().await
    }

    /// The paths that name a snapshot after `head`, each with that snapshot.
    pub(crate) async fn list_later_objects(
        &self,
        head: &Snapshot,
    ) -> Result<Vec<(SnapshotId, String)>> {
        let (log, namespace) = (&self.inner.log, head.get_state().get_namespace());
        let mut directories = log.list_numbered_directories(namespace.get_data_directory()).await?;
        directories.retain(|directory| {
            let bucket = directory.rsplit('/').next().and_then(|name| name.parse().ok());
            bucket >= Some(head.get_id() / BUCKET_SNAPSHOT_COUNT)
        });
        directories.push(namespace.get_object_directory());
        let mut objects = Vec::new();
        for directory in directories {
            let mut listing = log.objects.store.list(&directory);
            while let Some(object) = listing.try_next().await? {
                let id = namespace.parse_scope(&object.path).map(|scope| scope.get_snapshot());
                objects.extend(id.filter(|id| *id > head.get_id()).map(|id| (id, object.path)));
            }
        }
        Ok(objects)
    }
}
