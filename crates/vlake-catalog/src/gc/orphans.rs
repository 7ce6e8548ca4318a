//! A restored table can have *orphans*: objects whose names have a snapshot after its head. An
//! interrupted backup leaves them, and so does a copy of a table that was being written. GC takes them
//! for the uploads of writes in progress, until the log and the fence have passed that snapshot.

use vlake_core::{Deadline, Result};

use crate::TableWriter;
use crate::state::command::Change;

impl TableWriter {
    /// Afterwards, no object from before the call names a snapshot after the head.
    pub async fn delete_orphans(&self) -> Result<()> {
        let mut objects = self.inner.log.list_later_objects(&self.get_cached_head()?).await?;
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
        self.delete_objects(objects.into_iter().map(|(_, path)| path).collect()).await.map(drop)
    }
}
