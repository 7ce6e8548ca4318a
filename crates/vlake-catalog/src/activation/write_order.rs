//! Tells a table of format version 2 from its backup. A standalone node of that release leaves no other
//! object in the store before its first GC round, and the backups have no record, so both have the same
//! paths and contents. Only the order in which their objects were written differs.

use futures::{StreamExt, TryStreamExt};
use vlake_core::Result;
use vlake_storage::ObjectMetadata;

use crate::TableWriter;
use crate::log::objects::REQUEST_CONCURRENCY;

impl TableWriter {
    /// Whether the store's timestamps show objects and log entries in turn. A writer stages an object after
    /// the entry that its name has. A backup writes all objects before their entries, and a copying tool
    /// writes the log before or after them. Equal timestamps prove nothing.
    pub(crate) async fn was_written_in_place(&self) -> Result<bool> {
        let Some(head) = self.inner.head.get().snapshot else { return Ok(false) };
        let (log, namespace) = (&self.inner.log, head.get_state().get_namespace());
        let store = &*log.objects.store;
        let read_entry_time = |id| async move {
            Result::Ok(store.head(&log.get_path(id)).await?.map(|entry| entry.modified_at))
        };
        let head_time = read_entry_time(head.get_id()).await?;
        let read_times = |object: ObjectMetadata| async move {
            let Some(scope) = namespace.parse_scope(&object.path) else { return Ok(None) };
            let entry_time = read_entry_time(scope.get_snapshot()).await?;
            Ok(entry_time.map(|entry_time| (entry_time, object.modified_at)))
        };
        let mut is_interleaved = false;
        for directory in [namespace.get_data_directory(), namespace.get_object_directory()] {
            let listing = store.list(&directory).map_ok(read_times);
            let mut times = listing.try_buffered(REQUEST_CONCURRENCY).boxed();
            while let Some(pair) = times.try_next().await? {
                let Some((entry_time, object_time)) = pair else { continue };
                if object_time < entry_time {
                    return Ok(false);
                }
                is_interleaved |= entry_time < object_time && Some(object_time) < head_time;
            }
        }
        Ok(is_interleaved)
    }
}
