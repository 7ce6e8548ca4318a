//! Compares the log of a copy with that of its table, repairs it and extends it.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use roaring::RoaringTreemap;
use vlake_catalog::copy::{BackupRecord, Import};
use vlake_core::{Error, Result, SnapshotId};

use crate::{REQUEST_CONCURRENCY, Round};

impl Round<'_> {
    /// Fails unless the log of the copy is a prefix of the table's. Returns the entries that are
    /// missing or damaged in the copy.
    pub(crate) async fn compare_entries(&self) -> Result<RoaringTreemap> {
        if self.copied_id > self.export.get_head().get_id() {
            return Err(self.create_history_error(self.copied_id));
        }
        let find_damage = |id| async move {
            let reads = [self.source, self.destination].map(|table| table.read_intact_entry(id));
            match &future::try_join_all(reads).await?[..] {
                [Some(entry), Some(copy)] if entry != copy => Err(self.create_history_error(id)),
                [None, Some(_)] => {
                    self.export.add_lost_entry(id);
                    Ok(None)
                }
                [_, copy] => Ok(copy.is_none().then_some(id)),
                _ => unreachable!("there are two logs"),
            }
        };
        let ids = stream::iter(1..=self.copied_id).map(find_damage).buffered(REQUEST_CONCURRENCY);
        ids.try_filter_map(future::ok).boxed().try_collect().await
    }

    pub(crate) fn create_history_error(&self, id: SnapshotId) -> Error {
        Error::invalid_argument(format!(
            "snapshot {id} of table {} in the destination is not a snapshot of this table: it belongs \
             to another table, or a node has committed to the copy. Back up to a new location",
            self.source.get_name()
        ))
    }

    /// An entry is never deleted, so the loss of one that no retained snapshot reads must not end all
    /// backups. It becomes an empty object, because a gap would hide the later entries.
    async fn read_entry(&self, id: SnapshotId) -> Result<Bytes> {
        if let Some(content) = self.source.read_intact_entry(id).await? {
            return Ok(content);
        }
        let path = self.source.get_entry_path(id);
        if self.export.needs_entry(id) {
            return Err(Error::corrupt(format!("log entry {path} is missing or damaged")));
        }
        self.export.add_lost_entry(id);
        Ok(Bytes::new())
    }

    pub(crate) async fn repair_entries(&self, ids: RoaringTreemap) -> Result<()> {
        for id in ids {
            let content = self.read_entry(id).await?;
            let size_bytes = content.len() as u64;
            if self.backup.replica.repair_entry(id, content).await? {
                self.backup.report.lock().add_object(size_bytes);
            }
        }
        Ok(())
    }

    /// Stores the entries that the copy lacks, without adding them to its log.
    pub(crate) async fn stage_entries(&self, record: BackupRecord) -> Result<Import<'_>> {
        let mut import = self.backup.replica.begin_import(record);
        let read_entry = |id| async move { Ok::<_, Error>((id, self.read_entry(id).await?)) };
        let entries = stream::iter(record.placeholder_id..=record.snapshot).map(read_entry);
        let mut entries = entries.buffered(REQUEST_CONCURRENCY).boxed();
        while let Some((id, content)) = entries.try_next().await? {
            self.backup.report.lock().add_object(content.len() as u64);
            import.add_entry(id, content).await?;
        }
        Ok(import)
    }
}
