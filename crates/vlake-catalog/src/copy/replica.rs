//! The table in the destination of a backup.

use std::sync::Arc;

use bytes::Bytes;
use futures::{TryStreamExt, future};
use vlake_core::{Result, SnapshotId};
use vlake_storage::Store;

use super::{BackupRecord, Import};
use crate::state::paths;
use crate::{Catalog, CatalogOptions, Snapshot, Table};

/// A backup reads most catalog objects of the replica once.
const CACHE_SIZE_BYTES: usize = 1 << 20;

/// Its methods write to the store whether or not the table is active there.
pub struct Replica {
    table: Table,
}

impl Replica {
    /// The table of the name of `source` in `store`, which need not exist. Does no I/O.
    pub fn new(source: &Table, store: Arc<dyn Store>) -> Self {
        let options =
            CatalogOptions { cache_size_bytes: CACHE_SIZE_BYTES, ..source.get_options().clone() };
        let catalog = Catalog::new(source.get_environment().clone(), store, None, options);
        Self { table: catalog.insert_table(source.get_name()) }
    }

    pub fn get_table(&self) -> &Table {
        &self.table
    }

    /// Completes an interrupted import, and returns the id of the last entry, or 0.
    pub async fn find_last_entry(&self) -> Result<SnapshotId> {
        let log = &self.table.inner.log;
        log.complete_last_import(0).await?;
        // A search could end at an entry that the replica has lost.
        let listing = log.objects.store.list(&paths::format_log_directory(&log.table));
        let parse_id = |path: &str| paths::parse_snapshot(path, |id| log.get_path(id)).unwrap_or(0);
        listing.try_fold(0, |last: SnapshotId, it| future::ok(last.max(parse_id(&it.path)))).await
    }

    /// Writes an entry that is missing or damaged. Empty `content` only fills a gap. Returns whether it wrote.
    pub async fn repair_entry(&self, id: SnapshotId, content: Bytes) -> Result<bool> {
        let (log, store) = (&self.table.inner.log, self.table.get_store());
        let path = log.get_path(id);
        match store.head(&path).await? {
            None => log.create_entry_copy(id, content).await?,
            Some(_) if content.is_empty() => return Ok(false),
            Some(_) => store.put(&path, content).await?,
        }
        Ok(true)
    }

    /// The import takes the entries from `record.placeholder_id` to `record.snapshot`.
    pub fn begin_import(&self, record: BackupRecord) -> Import<'_> {
        Import::new(&self.table.inner.log, record)
    }

    /// For a backup that adds no entry.
    pub async fn write_record(&self, record: BackupRecord) -> Result<()> {
        self.table.inner.log.write_backup_record(record).await
    }

    /// Deletes what the snapshots of `head` do not reference. The replica has the objects of those from
    /// `complete_snapshot` on.
    pub async fn delete_garbage(
        &self,
        head: &Snapshot,
        complete_snapshot: SnapshotId,
    ) -> Result<()> {
        let log = &self.table.inner.log;
        // An earlier backup may have stopped before its sweep, so this one lists all buckets.
        let sweep_from =
            |id| self.table.sweep_with_retries(log.override_oldest_snapshot(head, id), 0);
        // The replica keeps the objects of earlier snapshots if it can, since a repair of the table needs them.
        match sweep_from(head.get_oldest_snapshot()).await {
            Err(error) if error.is_damage() && complete_snapshot > head.get_oldest_snapshot() => {
                sweep_from(complete_snapshot).await?
            }
            result => result?,
        };
        log.delete_bundles(head.get_id()).await
    }
}
