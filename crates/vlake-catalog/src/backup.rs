//! Copies a table to another store: first the objects of its retained snapshots, then its log up to
//! the newest of them. The copy is a prefix of the same log, so copying again only adds to it.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_core::{Error, ErrorKind, FileId, MemoryBudget, Result, SnapshotId};
use vlake_storage::{PutOutcome, Store, Upload, split_source_path};

use crate::files::find_file_ids;
use crate::log::Log;
use crate::objects::REQUEST_CONCURRENCY;
use crate::reachability::{Extent, Reachability};
use crate::state::ObjectUse;
use crate::{Catalog, CatalogOptions, Snapshot, Table, is_managed_path};

/// A larger object is copied in parts of this size.
const PART_SIZE_BYTES: u64 = 8 << 20;
/// The part that is read, and the parts that its upload holds.
const BUFFERED_PART_COUNT: u64 = 3;
/// A round starts again if GC deletes an object under it. Each has less to copy than the last.
const MAX_ROUND_COUNT: usize = 16;
const FILE_PAGE_SIZE: FileId = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BackupReport {
    pub snapshot: SnapshotId,
    /// What this call has written, with the log entries.
    pub object_count: u64,
    pub size_bytes: u64,
}

impl BackupReport {
    fn add_object(&mut self, size_bytes: u64) {
        self.object_count += 1;
        self.size_bytes += size_bytes;
    }
}

struct Backup<'a> {
    source: &'a Log,
    destination: Log,
    memory: MemoryBudget,
}

impl Table {
    /// Never replaces an object of `destination`. Files in read-only sources are not copied.
    pub async fn back_up(
        &self,
        destination: Arc<dyn Store>,
        memory_bytes: usize,
    ) -> Result<BackupReport> {
        let environment = self.get_environment().clone();
        let options =
            CatalogOptions { cache_size_bytes: memory_bytes / 2, ..self.get_options().clone() };
        let copy =
            Catalog::new(environment, destination, None, options).insert_table(self.get_name());
        let backup = Backup {
            source: &self.inner.log,
            destination: copy.inner.log.clone(),
            memory: MemoryBudget::new(memory_bytes / 2),
        };
        let copied_id = backup.destination.find_head(0).await?;
        let mut head = self.get_fresh_head().await?;
        backup.check_history(copied_id, &head).await?;
        // The log is copied last, so the files that it names are there.
        let copied_head = copy.get_fresh_head().await.ok();
        let copied_chunk_count =
            copied_head.as_ref().map_or(0, |it| it.get_state().file_chunks.len());

        let mut report = BackupReport::default();
        if let Some(copied_head) =
            copied_head.as_ref().filter(|_| !head.get_removed_files().is_empty())
        {
            backup.check_registered_paths(copied_head, &head).await?;
        }
        for round in 1.. {
            let Err(error) = backup.copy_objects(&head, copied_chunk_count, &mut report).await
            else {
                break;
            };
            let oldest_snapshot = head.get_oldest_snapshot();
            head = self.get_fresh_head().await?;
            if error.kind() != ErrorKind::ObjectNotFound
                || head.get_oldest_snapshot() == oldest_snapshot
            {
                return Err(error);
            }
            if round == MAX_ROUND_COUNT {
                return Err(Error::unavailable(
                    "snapshots expire faster than the backup copies them",
                ));
            }
        }
        backup.copy_entries(copied_id, head.get_id(), &mut report).await?;
        // This also shows that the copy opens.
        let swept_fence = copied_head.map_or(head.get_fence(), |copied| {
            // The log records the deletions of the source's GC, so the copy must find them by listing.
            let has_garbage = copied.get_removed_files() != head.get_removed_files()
                || !copied.get_state().removals.list_garbage(SnapshotId::MAX).is_empty()
                || copied.get_purge() != head.get_purge();
            if has_garbage { 0 } else { copied.get_fence() }
        });
        copy.sweep_with_retries(copy.get_fresh_head().await?, swept_fence).await?;
        Ok(BackupReport { snapshot: head.get_id(), ..report })
    }
}

impl Backup<'_> {
    /// Fails unless the log of the copy, which ends at `copied_id`, is an earlier state of `head`.
    async fn check_history(&self, copied_id: SnapshotId, head: &Snapshot) -> Result<()> {
        if copied_id == 0 {
            return Ok(());
        }
        let path = self.source.get_path(copied_id);
        let entry = self.source.objects.store.get_if_present(&path).await?;
        let is_same_entry = entry == Some(self.destination.objects.store.get(&path).await?);
        if is_same_entry && copied_id >= head.get_created_snapshot() {
            return Ok(());
        }
        Err(self.create_history_error(copied_id))
    }

    fn create_history_error(&self, id: SnapshotId) -> Error {
        Error::invalid_argument(format!(
            "snapshot {id} of table {} in the destination is not a snapshot of this table: it belongs \
             to another table, or a node has committed to the copy. Back up to a new location",
            self.source.table
        ))
    }

    /// Fails if the destination has an earlier file at a path that was registered again.
    async fn check_registered_paths(&self, copied_head: &Snapshot, head: &Snapshot) -> Result<()> {
        let new_ids = copied_head.get_next_file_id()..head.get_next_file_id();
        for start in new_ids.clone().step_by(FILE_PAGE_SIZE as usize) {
            let mut files = head
                .get_files(start..new_ids.end.min(start.saturating_add(FILE_PAGE_SIZE)))
                .await?;
            files.retain(|file| {
                !is_managed_path(&file.path) && split_source_path(&file.path).is_none()
            });
            let paths = Vec::from_iter(files.iter().map(|file| file.path.to_string()));
            let old_ids =
                find_file_ids(&self.destination.objects, copied_head.get_state(), &paths).await?;
            for (file, old_id) in files.iter().zip(old_ids) {
                if let Some(old_id) = old_id
                    && copied_head.get_file(old_id).await?.layout != file.layout
                    && self.destination.objects.store.head(&file.path).await?.is_some()
                {
                    return Err(Error::invalid_argument(format!(
                        "path {:?} was registered again with other content: delete the earlier file \
                         from the destination, or back up to a new location",
                        file.path
                    )));
                }
            }
        }
        Ok(())
    }

    async fn copy_objects(
        &self,
        head: &Snapshot,
        copied_chunk_count: usize,
        report: &mut BackupReport,
    ) -> Result<()> {
        let reachability = Reachability::compute(self.source, head, Extent::Head).await?;
        let objects = reachability.objects.iter();
        let objects =
            objects.map(|(path, size)| (ObjectUse { path: path.clone(), size_bytes: *size }, true));
        // GC may delete any of the first batch, but no data file, so a further round is short.
        let file_batches = reachability.stream_file_objects(None).skip(copied_chunk_count);
        let mut batches = stream::iter([Ok(objects.collect::<Vec<_>>())]).chain(file_batches);
        while let Some(batch) = batches.try_next().await? {
            let is_copied = |(object, is_retained): (ObjectUse, bool)| {
                (is_retained && split_source_path(&object.path).is_none()).then_some(object)
            };
            let objects: Vec<ObjectUse> = batch.into_iter().filter_map(is_copied).collect();
            let copies = stream::iter(objects).map(|object| self.copy_object(object));
            let mut copies = copies.buffer_unordered(REQUEST_CONCURRENCY).boxed();
            while let Some(size_bytes) = copies.try_next().await? {
                size_bytes.into_iter().for_each(|size_bytes| report.add_object(size_bytes));
            }
        }
        Ok(())
    }

    /// Returns the object's size, or `None` if the destination has it already.
    async fn copy_object(&self, ObjectUse { path, size_bytes }: ObjectUse) -> Result<Option<u64>> {
        let (source, destination) = (&self.source.objects, &self.destination.objects.store);
        if let Some(existing) = destination.head(&path).await? {
            if size_bytes.is_some_and(|size_bytes| size_bytes != existing.size_bytes) {
                return Err(Error::invalid_argument(format!(
                    "the destination has another file at {path:?}"
                )));
            }
            return Ok(None);
        }
        let buffer_bytes =
            size_bytes.unwrap_or(PART_SIZE_BYTES).min(BUFFERED_PART_COUNT * PART_SIZE_BYTES);
        let _reservation = self.memory.reserve(buffer_bytes as usize).await;
        let Some(size_bytes) = size_bytes.filter(|&size_bytes| size_bytes > 0) else {
            let content = source.store.get(&path).await?;
            let size_bytes = content.len() as u64;
            return destination.put(&path, content).await.map(|()| Some(size_bytes));
        };
        let upload_bytes = (BUFFERED_PART_COUNT - 1) * PART_SIZE_BYTES;
        let mut upload =
            Upload::new(&source.environment, destination.clone(), &path, upload_bytes as usize);
        for start in (0..size_bytes).step_by(PART_SIZE_BYTES as usize) {
            let range = start..size_bytes.min(start + PART_SIZE_BYTES);
            upload.write(source.store.get_range(&path, range).await?).await?;
        }
        upload.finish().await.map(|()| Some(size_bytes))
    }

    /// Reads each batch before it writes any of it, so the loss of the source leaves no gap. A crash
    /// can leave one in the last batch, which the next backup therefore writes again.
    async fn copy_entries(
        &self,
        copied_id: SnapshotId,
        last_id: SnapshotId,
        report: &mut BackupReport,
    ) -> Result<()> {
        let (source, destination) = (&self.source.objects.store, &self.destination.objects.store);
        let first_id = copied_id.saturating_sub(REQUEST_CONCURRENCY as u64) + 1;
        for start in (first_id..=last_id).step_by(REQUEST_CONCURRENCY) {
            let ids = (start..=last_id).take(REQUEST_CONCURRENCY);
            let read_entry = |id| async move {
                Ok::<_, Error>((id, source.get(&self.source.get_path(id)).await?))
            };
            let entries = future::try_join_all(ids.map(read_entry)).await?;
            let write_entry = |(id, content): (SnapshotId, Bytes)| async move {
                let path = self.source.get_path(id);
                match destination.put_if_absent(&path, content.clone()).await? {
                    PutOutcome::Created => Ok(Some(content.len() as u64)),
                    PutOutcome::Rejected if destination.get(&path).await? == content => Ok(None),
                    PutOutcome::Rejected => Err(self.create_history_error(id)),
                }
            };
            let sizes = future::try_join_all(entries.into_iter().map(write_entry)).await?;
            sizes.into_iter().flatten().for_each(|size_bytes| report.add_object(size_bytes));
        }
        Ok(())
    }
}
