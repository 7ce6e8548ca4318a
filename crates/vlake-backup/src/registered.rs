//! The paths of registered files are the user's, so the destination may have other files there: one of
//! its owner, or one that the copy of another table needs. Nothing tells such a file from a damaged
//! copy, so a backup leaves every file with other content where it is.

use futures::{StreamExt, TryStreamExt};
use vlake_catalog::copy::RetainedObject;
use vlake_catalog::{DataFile, is_managed_path};
use vlake_core::{Error, ErrorKind, FileId, Result};
use vlake_storage::is_listed_as_upload;

use crate::content::{check_content, confirm_miss, is_loss};
use crate::{REQUEST_CONCURRENCY, Round};

fn get_registered_file(object: &RetainedObject) -> Option<&(FileId, DataFile)> {
    object.file.as_ref().filter(|(_, file)| !is_managed_path(&file.path))
}

/// Whether the backup may overwrite a copy of `object` that it cannot read because of `error`.
pub(crate) fn is_replaceable(object: &RetainedObject, error: &Error) -> bool {
    get_registered_file(object).is_none() && is_loss(object, error)
}

impl Round<'_> {
    /// As [`check_content`] in the destination. A false miss of a registered file would let the
    /// backup overwrite another file, and that of a managed object only repeats its copy. An unreadable
    /// file counts as absent if its ETag is that of a backup's copy.
    pub(crate) async fn check_copy(&self, object: &RetainedObject) -> Result<u64> {
        let (copy, create_check) = (self.destination, self.backup.create_check);
        let start_check = || check_content(object, copy, create_check);
        let Some((_, file)) = get_registered_file(object) else { return start_check().await };
        let error = match confirm_miss(object, &**copy.get_store(), start_check).await {
            Err(error) if !error.is_damage() && is_loss(object, &error) => error,
            result => return result,
        };
        let (source, destination) = (&**self.source.get_store(), &**copy.get_store());
        let DataFile { path, size_bytes, .. } = file;
        match is_listed_as_upload(copy.get_environment(), source, destination, path, *size_bytes)
            .await
        {
            // A new copy has the same content, so it destroys nothing.
            Ok(true) => Err(Error::new(ErrorKind::ObjectNotFound, error.to_string())),
            Err(error) if !is_loss(object, &error) => Err(error),
            _ => Err(error.with_context(
                "the destination has an unreadable file at the path of a registered file. Restore \
                 its drives, or delete it if a backup has written it",
            )),
        }
    }

    /// Refuses the destination if it has another file at the path of a new file of the head.
    pub(crate) async fn check_registered_files(&self) -> Result<()> {
        let check = |it: RetainedObject| async move {
            let Some((file_id, file)) = get_registered_file(&it) else { return Ok(()) };
            (self.backup.check_path)(&file.path)?;
            if *file_id < self.copied_file_id_end
                || self.export.get_head().get_removed_files().contains(*file_id)
            {
                return Ok(());
            }
            match self.backup.run_with_memory(&it, || self.check_copy(&it)).await {
                Err(error) if error.kind() == ErrorKind::Corrupt => Err(create_path_error(file)),
                Err(error) if error.kind() != ErrorKind::ObjectNotFound => Err(error),
                _ => Ok(()),
            }
        };
        let checks = self.export.stream_objects().map_ok(check);
        checks.try_buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
    }

    /// Fails if `object` is a registered file, whose copy has `damage`. If only earlier snapshots need
    /// it, the error is a loss, and the copy starts after them.
    pub(crate) fn check_replacement(&self, object: &RetainedObject, damage: Error) -> Result<()> {
        match get_registered_file(object) {
            None => Ok(()),
            Some((file_id, _)) if self.export.get_head().get_removed_files().contains(*file_id) => {
                Err(damage)
            }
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
