//! Compares the log of a copy with that of its table, repairs it and extends it.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use roaring::RoaringTreemap;
use vlake_core::{Error, Result, SnapshotId};

use super::Round;
use super::import::{BackupRecord, Import};
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::log::paths;
use crate::log::{Log, decode_entry};

/// The id of the last entry, or 0. A search could end at an entry that the copy has lost.
pub(super) async fn find_last_entry(log: &Log) -> Result<SnapshotId> {
    let listing = log.objects.store.list(&paths::format_log_directory(&log.table));
    let parse_id = |path: &str| paths::parse_snapshot(path, |id| log.get_path(id)).unwrap_or(0);
    listing.try_fold(0, |last: SnapshotId, it| future::ok(last.max(parse_id(&it.path)))).await
}

/// `None` if the entry is missing or damaged.
async fn read_intact_entry(log: &Log, id: SnapshotId) -> Result<Option<Bytes>> {
    let read = async {
        let content = log.objects.store.get_or_confirm_absence(&log.get_path(id)).await?;
        let Some(content) = log.resolve_placeholder(content).await? else { return Ok(None) };
        decode_entry(id, &content).map(|_| Some(content))
    };
    read.await.or_else(|error| if error.is_damage() { Ok(None) } else { Err(error) })
}

impl Round<'_> {
    /// Fails unless the log of the copy is a prefix of the table's. Returns the entries that are
    /// missing or damaged in the copy.
    pub(super) async fn compare_entries(&self) -> Result<RoaringTreemap> {
        if self.copied_id > self.head.get_id() {
            return Err(self.create_history_error(self.copied_id));
        }
        let find_damage = |id| async move {
            let reads = [self.source, self.destination].map(|log| read_intact_entry(log, id));
            match &future::try_join_all(reads).await?[..] {
                [Some(entry), Some(copy)] if entry != copy => Err(self.create_history_error(id)),
                [None, Some(_)] => {
                    self.losses.lock().report_path(&self.source.get_path(id).into());
                    Ok(None)
                }
                [_, copy] => Ok(copy.is_none().then_some(id)),
                _ => unreachable!("there are two logs"),
            }
        };
        let ids = stream::iter(1..=self.copied_id).map(find_damage).buffered(REQUEST_CONCURRENCY);
        ids.try_filter_map(future::ok).boxed().try_collect().await
    }

    pub(super) fn create_history_error(&self, id: SnapshotId) -> Error {
        Error::invalid_argument(format!(
            "snapshot {id} of table {} in the destination is not a snapshot of this table: it belongs \
             to another table, or a node has committed to the copy. Back up to a new location",
            self.source.table
        ))
    }

    /// An entry is never deleted, so the loss of one that no retained snapshot reads must not end all
    /// backups. It becomes an empty object, because a gap would hide the later entries.
    async fn read_entry(&self, id: SnapshotId) -> Result<Bytes> {
        if let Some(content) = read_intact_entry(self.source, id).await? {
            return Ok(content);
        }
        let path = self.source.get_path(id);
        if id > self.reachability.checkpoint_snapshot {
            return Err(Error::corrupt(format!("log entry {path} is missing or damaged")));
        }
        self.losses.lock().report_path(&path.into());
        Ok(Bytes::new())
    }

    pub(super) async fn repair_entries(&self, ids: RoaringTreemap) -> Result<()> {
        let store = &self.destination.objects.store;
        for id in ids {
            let (path, content) = (self.destination.get_path(id), self.read_entry(id).await?);
            let size_bytes = content.len() as u64;
            match store.head(&path).await? {
                None => self.destination.create_entry_copy(id, content).await?,
                Some(_) if content.is_empty() => continue,
                Some(_) => store.put(&path, content).await?,
            }
            self.backup.report.lock().add_object(size_bytes);
        }
        Ok(())
    }

    /// Stores the entries that the copy lacks, without adding them to its log.
    pub(super) async fn stage_entries(&self, record: BackupRecord) -> Result<Import<'_>> {
        let mut import = Import::new(self.destination, record);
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
