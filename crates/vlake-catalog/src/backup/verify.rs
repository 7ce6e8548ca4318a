//! Reads the objects that a copy keeps only for its earlier snapshots.
//!
//! A live table may lack them: its repairs leave the earlier snapshots unreadable, and the owner of a
//! removed file may delete it. A backup records from which snapshot on its copy is complete.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future};
use vlake_core::{Error, ErrorKind, Result};

use super::content::{CreateFileCheck, RetainedObject, stream_retained_objects};
use crate::gc::reachability::{Extent, Reachability};
use crate::{ObjectRef, Table};

const CHECK_CONCURRENCY: usize = 4;
const PART_OBJECT_COUNT: u32 = 4096;

impl Table {
    /// Whether a backup has written the table.
    pub async fn is_copy(&self) -> Result<bool> {
        Ok(self.inner.log.read_backup_record().await?.is_some())
    }

    /// Checks the size and the checksums of `object`, and holds only one part of it at a time.
    pub async fn verify_checksums(
        &self,
        object: &ObjectRef,
        create_check: CreateFileCheck,
    ) -> Result<()> {
        let object = RetainedObject::new(object.into());
        object.check(&self.inner.log.objects, create_check).await.map(drop)
    }

    /// Checks those objects from the one with index `start` on, until they reach `max_size_bytes`.
    /// Returns each damaged object's path and error, and the index of the next object.
    pub async fn verify_copied_snapshots(
        &self,
        start: u32,
        max_size_bytes: u64,
        create_check: CreateFileCheck,
    ) -> Result<(Vec<(Arc<str>, Error)>, Option<u32>)> {
        let (log, head) = (&self.inner.log, self.get_fresh_head().await?);
        let retained_ids = head.get_oldest_snapshot()..=head.get_id();
        let record = log.read_backup_record().await?;
        let Some(record) = record.filter(|it| retained_ids.contains(&it.snapshot)) else {
            return Ok((Vec::new(), None));
        };
        let copied_head = self.get_snapshot(record.snapshot).await?;
        let reachability = Reachability::compute(log, &head, Extent::Head).await?;
        let current_objects = head.get_state().list_objects().into_iter();
        let current_paths: BTreeSet<_> = current_objects.map(|it| it.path).collect();
        let is_selected = |it: &RetainedObject| match (&it.file, it.indexed_file_id) {
            (Some((file_id, _)), _) => copied_head.get_removed_files().contains(*file_id),
            (None, Some(file_id)) => {
                file_id < head.get_state().file_index_start
                    || head.get_removed_files().contains(file_id)
                    || head.get_pending_writes().get_void_files().contains(file_id)
            }
            (None, None) => {
                it.object.size_bytes.is_some()
                    && reachability.objects.contains_key(it.get_path())
                    && !current_paths.contains(it.get_path())
            }
        };
        let objects = stream_retained_objects(&reachability);
        let objects = objects.try_filter(|it| future::ready(is_selected(it))).skip(start as usize);
        let check = |it: RetainedObject| async move {
            Ok((it.check(&log.objects, create_check).await, it.object.path))
        };
        let mut outcomes = objects.map_ok(check).try_buffered(CHECK_CONCURRENCY).boxed();
        let (mut failures, mut size_bytes) = (Vec::new(), 0);
        for index in start..start.saturating_add(PART_OBJECT_COUNT) {
            if size_bytes >= max_size_bytes {
                return Ok((failures, Some(index)));
            }
            match outcomes.try_next().await? {
                None => return Ok((failures, None)),
                Some((Ok(object_size_bytes), _)) => size_bytes += object_size_bytes,
                Some((Err(error), path)) => {
                    match self.explain_missing_object(head.get_oldest_snapshot(), error).await {
                        error if error.is_damage() => failures.push((path, error)),
                        error if error.kind() == ErrorKind::SnapshotExpired => {}
                        error => return Err(error),
                    }
                }
            }
        }
        Ok((failures, start.checked_add(PART_OBJECT_COUNT)))
    }
}
