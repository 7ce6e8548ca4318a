//! The paths of registered files are the user's, so the destination may have other files there: one of
//! its owner, or one that the copy of another table needs. A backup never destroys such a file.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future};
use vlake_core::{Error, ErrorKind, FileId, Result};
use vlake_storage::is_listed_as_upload;

use super::content::{RetainedObject, copy_unchecked, stream_retained_objects};
use super::{Round, create_intermittent_miss_error};
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::{DataFile, FileSet, Table, is_managed_path};

const PAGE_FILE_COUNT: FileId = 1024;
/// A file of another size counts as a damaged copy if this many of its first bytes are right.
const COMPARED_SIZE_BYTES: u64 = 1 << 20;

/// The files that an earlier backup has certainly stored: those of the copy's complete snapshots.
#[derive(Default)]
pub(super) struct CopiedFiles {
    file_id_end: FileId,
    /// The backup may have found other files at their paths.
    removed_files: FileSet,
}

impl CopiedFiles {
    pub async fn read(copy: &Table) -> Result<Self> {
        let Ok(head) = copy.get_cached_head() else { return Ok(Self::default()) };
        let oldest = match copy.get_snapshot(head.get_oldest_snapshot()).await {
            Err(error) if error.is_damage() => head.clone(),
            oldest => oldest?,
        };
        let removed_files = oldest.get_removed_files().clone();
        Ok(Self { file_id_end: head.get_next_file_id(), removed_files })
    }

    fn contains(&self, file_id: FileId) -> bool {
        file_id < self.file_id_end && !self.removed_files.contains(file_id)
    }
}

impl RetainedObject {
    fn get_registered_file(&self) -> Option<&(FileId, DataFile)> {
        self.file.as_ref().filter(|(_, file)| !is_managed_path(&file.path))
    }

    /// Whether the backup may overwrite a copy that it cannot read because of `error`.
    pub(super) fn is_replaceable(&self, error: &Error) -> bool {
        self.get_registered_file().is_none() && self.is_loss(error)
    }
}

impl Round<'_> {
    /// As [`RetainedObject::check`] in the destination. A false miss of a registered file would let the
    /// backup overwrite another file, and that of a managed object only repeats its copy. An unreadable
    /// file counts as absent if its ETag is that of a backup's copy.
    pub(super) async fn check_copy(&self, object: &RetainedObject) -> Result<u64> {
        let (objects, create_check) = (&*self.destination.objects, self.backup.create_check);
        let start_check = || object.check(objects, create_check);
        let Some((_, file)) = object.get_registered_file() else { return start_check().await };
        let error = match object.confirm_miss(&*objects.store, start_check).await {
            Err(error) if !error.is_damage() && object.is_loss(&error) => error,
            result => return result,
        };
        let (source, destination) = (&*self.source.objects.store, &*objects.store);
        let DataFile { path, size_bytes, .. } = file;
        match is_listed_as_upload(&objects.environment, source, destination, path, *size_bytes)
            .await
        {
            // A new copy has the same content, so it destroys nothing.
            Ok(true) => Err(Error::new(ErrorKind::ObjectNotFound, error.to_string())),
            Err(error) if !object.is_loss(&error) => Err(error),
            _ => Err(error.with_context(
                "the destination has an unreadable file at the path of a registered file. Restore \
                 its drives, or delete it if a backup has written it",
            )),
        }
    }

    /// Refuses the destination if it has another file at the path of a new file of the head.
    pub(super) async fn check_registered_files(&self) -> Result<()> {
        let check = |it: RetainedObject| async move {
            let Some((file_id, file)) = it.get_registered_file() else { return Ok(()) };
            (self.backup.destination.check_path)(&file.path)?;
            if self.copied_files.contains(*file_id)
                || self.head.get_removed_files().contains(*file_id)
            {
                return Ok(());
            }
            match self.backup.run_with_memory(&it, || self.check_copy(&it)).await {
                Err(error) if error.kind() == ErrorKind::Corrupt => Err(create_path_error(file)),
                Err(error) if error.kind() != ErrorKind::ObjectNotFound => Err(error),
                _ => Ok(()),
            }
        };
        let checks = stream_retained_objects(&self.reachability).map_ok(check);
        checks.try_buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
    }

    /// Fails unless the `damage` can be to a copy of `object`. No check tells that for certain, so what
    /// the destination has at the path of a registered file is saved beside it.
    pub(super) async fn prepare_replacement(
        &self,
        object: &RetainedObject,
        damage: Error,
    ) -> Result<()> {
        let Some((file_id, file)) = object.get_registered_file() else { return Ok(()) };
        let destination = &*self.destination.objects;
        let Some(found) = destination.store.head(&file.path).await? else {
            return Err(create_intermittent_miss_error(damage));
        };
        if !self.copied_files.contains(*file_id)
            || !self.may_be_damaged_copy(file, found.size_bytes).await?
            || self.is_path_in_use(&file.path).await?
        {
            let is_removed = self.head.get_removed_files().contains(*file_id);
            return Err(if is_removed { damage } else { create_path_error(file) });
        }
        let start_check = || object.check(&self.source.objects, self.backup.create_check);
        object.confirm_miss(&*self.source.objects.store, start_check).await?;
        let saved_path =
            format!("{}.replaced-{:016x}", file.path, destination.environment.generate_u64());
        tracing::warn!(%damage, saved_path, "replacing the copy of a registered file");
        copy_unchecked(destination, &found, &saved_path).await
    }

    /// Damage keeps the size of a file, or else its start.
    async fn may_be_damaged_copy(&self, file: &DataFile, size_bytes: u64) -> Result<bool> {
        if size_bytes == file.size_bytes || size_bytes == 0 {
            return Ok(true);
        }
        let end = size_bytes.min(file.size_bytes).min(COMPARED_SIZE_BYTES);
        let [source, destination] = [self.source, self.destination]
            .map(|it| it.objects.store.get_range(&file.path, 0..end));
        future::try_join(source, destination).await.map(|(left, right)| left == right)
    }

    /// Whether the destination's file at `path` is one that a table there has or once had.
    async fn is_path_in_use(&self, path: &Arc<str>) -> Result<bool> {
        for name in self.backup.catalog.list_tables().await? {
            match self.has_intact_file(&name, path).await {
                Err(error) if error.is_damage() => {}
                Ok(false) => {}
                result => return result,
            }
        }
        Ok(false)
    }

    async fn has_intact_file(&self, table: &str, path: &Arc<str>) -> Result<bool> {
        let head = self.backup.catalog.open_table(table).await?.get_cached_head()?;
        let end = head.get_next_file_id();
        for start in (0..end).step_by(PAGE_FILE_COUNT as usize) {
            let files = head.get_files(start..end.min(start + PAGE_FILE_COUNT)).await?;
            for (file_id, file) in (start..).zip(files).filter(|(_, file)| file.path == *path) {
                let object = RetainedObject::from_file(file_id, file);
                match self.check_copy(&object).await {
                    Err(error) if error.is_damage() => {}
                    result => return result.map(|_| true),
                }
            }
        }
        Ok(false)
    }
}

fn create_path_error(file: &DataFile) -> Error {
    Error::invalid_argument(format!(
        "the destination has another file at {:?}. If that path was registered again with other \
         content, delete the earlier file from the destination, or back up to a new location",
        file.path
    ))
}
