//! The paths of registered files are the user's, so the destination may have other files there: one of
//! its owner, or one that the copy of another table needs. Nothing tells such a file from a damaged
//! copy, so a backup leaves every file with other content where it is.

use futures::{StreamExt, TryStreamExt};
use vlake_core::{Error, ErrorKind, FileId, Result};
use vlake_storage::is_listed_as_upload;

use super::Round;
use super::content::{RetainedObject, stream_retained_objects};
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::{DataFile, is_managed_path};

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
            if *file_id < self.copied_file_id_end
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

    /// Fails if `object` is a registered file, whose copy has `damage`. If only earlier snapshots need
    /// it, the error is a loss, and the copy starts after them.
    pub(super) fn check_replacement(&self, object: &RetainedObject, damage: Error) -> Result<()> {
        match object.get_registered_file() {
            None => Ok(()),
            Some((file_id, _)) if self.head.get_removed_files().contains(*file_id) => Err(damage),
            Some((_, file)) => Err(create_path_error(file)),
        }
    }
}

fn create_path_error(file: &DataFile) -> Error {
    Error::invalid_argument(format!(
        "the destination has another file at {:?}, and a backup replaces no registered file. If that \
         is a damaged or outdated copy, delete it and repeat the backup. Otherwise back up to a new \
         location",
        file.path
    ))
}
