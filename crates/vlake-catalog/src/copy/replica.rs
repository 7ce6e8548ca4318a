//! The table in the destination of a backup.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{TryStreamExt, future};
use vlake_core::{Error, Result, SnapshotId};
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

    /// Fails if the table is active in this store, where it is no longer a backup.
    pub async fn check_inactive(&self) -> Result<()> {
        if !self.table.has_intact_activation().await? {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "table {} in the destination is active, so it is no backup. Back up to a new location",
            self.table.get_name()
        )))
    }

    /// The objects that a sweep keeps as uploads in progress, since the fence of `head` has not passed them.
    pub async fn list_unfenced_objects(&self, head: &Snapshot) -> Result<BTreeSet<String>> {
        let log = &self.table.inner.log;
        let objects = log.list_objects_after(head, head.get_fence() - 1).await?;
        Ok(objects.into_iter().map(|(_, path)| path).collect())
    }

    /// Deletes objects that no retained snapshot of `head` references, unless an earlier snapshot is leased.
    pub async fn delete_orphans(&self, head: &Snapshot, paths: BTreeSet<String>) -> Result<()> {
        if !paths.is_empty() && self.table.list_leased_snapshots(head).await?.is_empty() {
            self.table.delete_objects(Vec::from_iter(paths)).await?;
        }
        Ok(())
    }

    /// Completes an interrupted import, and returns the id of the last entry, or 0.
    pub async fn find_last_entry(&self) -> Result<SnapshotId> {
        let log = &self.table.inner.log;
        match log.complete_last_import(0).await {
            Err(error) if error.is_damage() => log.discard_placeholder().await?,
            result => drop(result?),
        }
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

    /// Lets an activation accept the absence of the lost objects among `lost_paths` that `head` references.
    /// The caller has checked that `head` can be read without them.
    pub async fn record_omissions(&self, head: &Snapshot, lost_paths: &[Arc<str>]) -> Result<()> {
        for path in head.list_object_paths().iter().filter(|path| lost_paths.contains(path)) {
            let omission_path = paths::format_omission_path(self.table.get_name(), path);
            self.table.get_store().put_if_absent(&omission_path, Bytes::new()).await.map(drop)?;
        }
        Ok(())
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
        self.table.delete_expired_leases().await?;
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
        self.empty_other_namespaces(head).await?;
        log.delete_bundles(head.get_id()).await
    }

    /// An interrupted backup of another table of this name leaves its objects. No such backup can commit, now
    /// that the replica has the table of `head`.
    async fn empty_other_namespaces(&self, head: &Snapshot) -> Result<()> {
        let (log, table) = (&self.table.inner.log, self.table.get_name());
        let mut created_snapshots: BTreeSet<SnapshotId> = BTreeSet::new();
        for parent in ["data", "objects"] {
            let directories = log.list_numbered_directories(format!("{table}/{parent}")).await?;
            let names = directories.iter().filter_map(|path| path.rsplit('/').next());
            created_snapshots.extend(names.filter_map(|name| name.parse::<SnapshotId>().ok()));
        }
        // The replica may have been activated meanwhile, and a later namespace is then that of a live table.
        created_snapshots.retain(|id| *id <= head.get_id() && *id != head.get_created_snapshot());
        for created_snapshot in created_snapshots {
            let namespace = paths::Namespace { table, created_snapshot };
            self.table.empty_namespace(namespace).await?.into_result()?;
        }
        Ok(())
    }
}
